//! Containers in memory, and a client that scans them page by page.

use std::sync::{Arc, LazyLock};

use arrow::array::RecordBatch;
use restow_format::{
    BlockCache, BlockOrigin, BlockStreamWriter, CoveredBlock, DataBlockReader, EncodedBlock, EntryLayout,
    MemoryBlockStore, RowHasher, StoredColumn, StreamOptions, build_array, build_index_block,
    digest_stored_entries, get_array_value, validate_data_block, validate_index_block,
};
use restow_sandbox::{Program, convert_to_binary};
use restow_scan::*;
use restow_types::*;

pub type Row = Vec<Option<Value>>;

/// Program 0 of every scan: `100 / x > 3`, which traps on zero.
/// The sandbox finds it slow for odd values, so that some scans end their pages inside zones. Each iteration counts
/// as a thousand steps but takes no time.
static PROGRAM: LazyLock<Arc<Program>> = LazyLock::new(|| {
    let source = format!(
        r#"(module (func (export "filter") (param i64) (result i32) (local $index i32)
        (loop $again {} (br_if $again (i32.lt_u
            (local.tee $index (i32.add (local.get $index) (i32.const 1)))
            (i32.mul (i32.const 2500) (i32.and (i32.wrap_i64 (local.get 0)) (i32.const 1))))))
        (i64.gt_s (i64.div_s (i64.const 100) (local.get 0)) (i64.const 3))))"#,
        "nop ".repeat(1000)
    );
    Program::load(&convert_to_binary(source.as_bytes()).unwrap()).unwrap()
});

pub fn create_schema(types: &[ColumnType]) -> TableSchema {
    let create_column = |(column_type, id): (&ColumnType, u32)| Column {
        id: ColumnId(id),
        name: format!("c{id}"),
        column_type: column_type.clone(),
        logical_type: None,
    };
    TableSchema::new(types.iter().zip(1..).map(create_column).collect())
}

pub struct Container {
    pub id: ContainerId,
    pub schema: TableSchema,
    /// By row offset. A row that was appended before a column was added is shorter than the schema.
    pub rows: Vec<Row>,
    pub manifest: Arc<Manifest>,
    pub store: MemoryBlockStore,
    /// The live data blocks with their row offsets.
    data_blocks: Vec<(Arc<BlockDescriptor>, Vec<usize>)>,
    block_count: u32,
}

impl Container {
    pub fn new(id: u32, schema: &TableSchema) -> Self {
        Self {
            id: ContainerId(id),
            schema: schema.clone(),
            rows: Default::default(),
            manifest: Default::default(),
            store: Default::default(),
            data_blocks: Default::default(),
            block_count: 0,
        }
    }

    /// Appends one block, in the order of `rows`.
    pub fn append_rows(&mut self, rows: Vec<Row>, zone_rows: usize) {
        self.append_sorted_rows(rows, ColumnId::ROW_ID, zone_rows);
    }

    /// Appends one block that is sorted by `column`, and so may store a permutation of row offsets.
    pub fn append_sorted_rows(&mut self, rows: Vec<Row>, column: ColumnId, zone_rows: usize) {
        let mut offsets: Vec<usize> = (self.rows.len()..self.rows.len() + rows.len()).collect();
        self.rows.extend(rows);
        offsets.sort_by_key(|offset| self.get_value(*offset, column));
        Arc::make_mut(&mut self.manifest).row_count = self.rows.len() as u64;
        self.write_block(offsets, BlockOrigin::Append, zone_rows);
    }

    /// Rewrites the data blocks whose positions `is_selected` accepts as two, sorted by `column`. Index
    /// blocks stay, so some of their entries name removed blocks.
    pub fn recluster_blocks(
        &mut self,
        mut is_selected: impl FnMut(usize) -> bool,
        column: ColumnId,
        zone_rows: usize,
    ) {
        let mut positions = 0..;
        let removed: Vec<_> =
            self.data_blocks.extract_if(.., |_| is_selected(positions.next().unwrap())).collect();
        Arc::make_mut(&mut self.manifest)
            .blocks
            .retain(|block| removed.iter().all(|(other, _)| other.id != block.id));
        let mut offsets: Vec<usize> = removed.into_iter().flat_map(|(_, offsets)| offsets).collect();
        offsets.sort_by_key(|offset| self.get_value(*offset, column));
        for offsets in offsets.chunks(offsets.len() / 2 + 1) {
            self.write_block(offsets.to_vec(), BlockOrigin::Rewrite, zone_rows);
        }
    }

    /// Indexes the data blocks whose positions `is_selected` accepts.
    pub fn add_index(&mut self, definition: &IndexDefinition, mut is_selected: impl FnMut(usize) -> bool) {
        let blocks = self.data_blocks.iter().enumerate().filter(|(position, _)| is_selected(*position));
        let blocks: Vec<_> = blocks.map(|(_, (block, _))| block.clone()).collect();
        let open_block = |block: &Arc<BlockDescriptor>| CoveredBlock {
            reader: BlockCache::new(1 << 20).open_data_block(&self.store, block).unwrap(),
            row_offset_base: block.as_data().unwrap().row_offset_base,
        };
        let covered: Vec<_> = blocks.iter().map(open_block).collect();
        if covered.is_empty() {
            return;
        }
        let block = build_index_block(definition, &self.schema, &covered).unwrap();
        let hasher = RowHasher::new([7; 32]);
        let definition = validate_index_block(&block, &self.schema, &covered, &hasher).unwrap();
        let covered_blocks = blocks.iter().map(|block| block.id).collect();
        let parts = if blocks.len() % 2 == 0 { self.split_index(&definition, &block) } else { vec![block] };
        self.add_block(&parts[0], BlockContent::Index(IndexBlockInfo { definition, covered_blocks }));
        let root = self.manifest.blocks.last().unwrap().id;
        for part in &parts[1..] {
            let statistics = digest_stored_entries(part, &self.schema, &hasher).unwrap().statistics;
            self.add_block(part, BlockContent::IndexPart(IndexPartInfo { root, statistics }));
        }
    }

    /// Returns a part for each zone of `block`, with smaller zones.
    fn split_index(&self, definition: &IndexDefinition, block: &EncodedBlock) -> Vec<EncodedBlock> {
        let layout = EntryLayout::new(definition, &self.schema).unwrap();
        let reader = DataBlockReader::from_block(block).unwrap();
        let encode_zone = |zone| {
            let chunks =
                reader.read_chunks(&Vec::from_iter(layout.columns.iter().map(|column| (zone, column.id))));
            let columns = chunks.unwrap().into_iter().map(|chunk| chunk.unwrap().decode_all().unwrap());
            layout.encode_entries(&Vec::from_iter(columns), None, 256, false).unwrap()
        };
        (0..reader.get_zone_count()).flat_map(encode_zone).collect()
    }

    pub fn get_value(&self, offset: usize, column: ColumnId) -> Option<Value> {
        match column {
            ColumnId::ROW_ID => Some(Value::Int(self.id.get_first_row_id() + offset as i64)),
            ColumnId(id) => self.rows[offset].get(id as usize - 1).cloned().flatten(),
        }
    }

    pub fn compute_statistics(&self) -> Statistics {
        let mut statistics = Statistics::default();
        self.manifest.iter_data_blocks().for_each(|(_, data)| statistics.merge(&data.statistics));
        statistics
    }

    fn write_block(&mut self, offsets: Vec<usize>, origin: BlockOrigin, zone_rows: usize) {
        let column_count = offsets.iter().map(|offset| self.rows[*offset].len()).max().unwrap();
        let mut columns = StoredColumn::list_from_schema(&self.schema)[..column_count].to_vec();
        let build_column = |column: &StoredColumn| {
            let values: Vec<_> = offsets.iter().map(|offset| self.get_value(*offset, column.id)).collect();
            build_array(&column.column_type, values.iter().map(Option::as_ref)).unwrap()
        };
        let mut arrays: Vec<_> = columns.iter().map(build_column).collect();
        let base = if origin == BlockOrigin::Append { self.rows.len() - offsets.len() } else { 0 };
        if origin == BlockOrigin::Rewrite || !offsets.is_sorted() {
            columns.push(StoredColumn::for_row_offsets());
            arrays.push(Arc::new(arrow::array::Int64Array::from_iter_values(
                offsets.iter().map(|offset| (offset - base) as i64),
            )));
        }
        let mut writer =
            BlockStreamWriter::new(columns, StreamOptions { zone_rows, ..StreamOptions::default() });
        assert!(writer.write_batch(&arrays).unwrap().is_empty());
        let block = writer.flush_blocks().unwrap().remove(0);
        let mut data = validate_data_block(&block, &self.schema, origin, |_| Ok(())).unwrap();
        if origin == BlockOrigin::Append {
            data.row_offset_base = base as u64;
            data.row_offsets = data.row_offset_base..data.row_offset_base + offsets.len() as u64;
        }
        let descriptor = self.add_block(&block, BlockContent::Data(data));
        self.data_blocks.push((descriptor, offsets));
    }

    fn add_block(&mut self, block: &EncodedBlock, content: BlockContent) -> Arc<BlockDescriptor> {
        self.block_count += 1;
        let id = BlockId { upload: UploadId::default(), index: self.block_count };
        let descriptor = Arc::new(BlockDescriptor { id, fingerprint: block.fingerprint, content });
        self.store.insert_block(block);
        Arc::make_mut(&mut self.manifest).blocks.push(descriptor.clone());
        descriptor
    }
}

#[derive(Debug, Default)]
pub struct RunOptions {
    pub page: PageOptions,
    /// The number of unfinished stripes that the client splits.
    pub split_count: usize,
    pub row_count_limit: Option<u64>,
    pub deleted_rows: DeletedRows,
}

#[derive(Debug, Default)]
pub struct RunResult {
    pub rows: Vec<Row>,
    pub statistics: ScanStatistics,
    pub page_count: usize,
}

pub fn compile_plan(plan: &ScanPlan) -> Result<CompiledScan> {
    CompiledScan::new(&deserialize(&serialize(plan))?, vec![PROGRAM.clone()])
}

/// Scans as a client does. Successive pages go to different replicas, of which one has a cold cache.
pub fn run_scan(containers: &[Container], plan: &ScanPlan, options: &RunOptions) -> Result<RunResult> {
    run_scan_with_caches(containers, &compile_plan(plan)?, options, &[64 << 20, 1].map(create_cache))
}

pub fn create_cache(capacity_bytes: u64) -> ScanCache {
    ScanCache::new(Arc::new(BlockCache::new(capacity_bytes).with_chunk_cache(capacity_bytes)))
}

/// Successive pages use successive `caches`.
pub fn run_scan_with_caches(
    containers: &[Container],
    scan: &CompiledScan,
    options: &RunOptions,
    caches: &[ScanCache],
) -> Result<RunResult> {
    // The small limit makes the merger partition and spill its groups.
    let mut merger = match options.page.max_bytes {
        3000 => ResultMerger::with_memory_limit(scan, 3000)?,
        _ => ResultMerger::new(scan)?,
    };
    let mut result = RunResult::default();
    let mut batches = Vec::new();
    let mut targets: Vec<_> = (containers.iter())
        .filter(|container| scan.may_match(container.id, &container.compute_statistics()))
        .map(|container| ScanTarget {
            row_count_limit: options.row_count_limit,
            ..ScanTarget::new(container.id, &container.manifest, &container.store, &options.deleted_rows)
        })
        .collect();
    let mut remaining_splits = options.split_count;
    while !targets.is_empty() {
        let page_options = PageOptions { top_k_bound: merger.get_top_k_bound(), ..options.page.clone() };
        let page = scan.scan_page(&targets, &caches[result.page_count % caches.len()], &page_options)?;
        assert!(page.cursors[0].is_none_or(|cursor| cursor > targets[0].cursor), "the page did not advance");
        result.page_count += 1;
        result.statistics += page.statistics;
        for batch in page.batches {
            assert_eq!(batch.schema_ref(), scan.get_page_schema());
            batches.extend(merger.add_batch(batch)?);
        }
        let unfinished = targets.iter().zip(page.cursors);
        targets = unfinished
            .filter_map(|(target, cursor)| Some(ScanTarget { cursor: cursor?, ..*target }))
            .collect();
        if let Some(bound) = merger.get_top_k_bound() {
            targets.retain(|target| {
                let container = containers.iter().find(|container| container.id == target.container).unwrap();
                scan.may_match_within(container.id, &container.compute_statistics(), &bound)
            });
        }
        if remaining_splits > 0 && !targets.is_empty() {
            remaining_splits -= 1;
            let target = targets.remove(0);
            targets.extend(target.stripe.split(target.cursor).map(|(stripe, cursor)| ScanTarget {
                stripe,
                cursor,
                ..target
            }));
        }
    }
    batches.extend(merger.finish()?);
    assert!(batches.iter().all(|batch| batch.schema_ref() == scan.get_result_schema()));
    result.rows = batches.iter().flat_map(convert_to_rows).collect();
    Ok(result)
}

/// Scans the same rows as arrays, in zones of several lengths that share one batch.
pub fn run_array_scan(containers: &[Container], plan: &ScanPlan, options: &RunOptions) -> Result<RunResult> {
    let scan = compile_plan(plan)?;
    let cache = ScanCache::new(Arc::new(BlockCache::new(1)));
    let mut merger = ResultMerger::new(&scan)?;
    let mut batches = Vec::new();
    for container in containers {
        let columns = [&[Column::for_row_id()], &container.schema.columns[..]].concat();
        let row_count = container.rows.len();
        let build_column = |column: &Column| {
            let values = Vec::from_iter((0..row_count).map(|offset| container.get_value(offset, column.id)));
            ("", build_array(&column.column_type, values.iter().map(Option::as_ref)).unwrap())
        };
        let batch = RecordBatch::try_from_iter(columns.iter().map(build_column)).unwrap();
        let statistics =
            Vec::from_iter(batch.columns().iter().map(|it| restow_format::compute_statistics(it).unwrap()));
        let mut end = 0;
        let zones = Vec::from_iter([1, 70, 700, 3].into_iter().cycle().map_while(|length| {
            let start = end;
            end = row_count.min(start + length);
            (start < end).then_some((&batch, start..end))
        }));
        let visible_row_ids = options.row_count_limit.map(|it| RowIdSet::for_container(container.id, 0..it));
        let mut next_cursor = Some(ScanCursor::default());
        while let Some(cursor) = next_cursor {
            let target = ArrayTarget {
                columns: &columns,
                zones: &zones,
                statistics: &Vec::from_iter(columns.iter().map(|column| column.id).zip(&statistics)),
                cursor,
                deleted_rows: &options.deleted_rows,
                visible_row_ids: visible_row_ids.as_ref(),
            };
            let page_options = PageOptions { top_k_bound: merger.get_top_k_bound(), ..options.page.clone() };
            let page = scan.scan_page_with_arrays(&[target], &[], &cache, &page_options)?;
            next_cursor = page.cursors[0];
            assert!(next_cursor.is_none_or(|next| next > cursor), "the page did not advance");
            for batch in page.batches {
                batches.extend(merger.add_batch(batch)?);
            }
        }
    }
    batches.extend(merger.finish()?);
    Ok(RunResult { rows: batches.iter().flat_map(convert_to_rows).collect(), ..RunResult::default() })
}

pub fn convert_to_rows(batch: &RecordBatch) -> impl Iterator<Item = Row> {
    (0..batch.num_rows())
        .map(|row| batch.columns().iter().map(|column| get_array_value(column, row).unwrap()).collect())
}

/// Serializes each row, so that rows compare by bits, and sorts them unless the plan defines their order.
pub fn convert_to_comparable(plan: &ScanPlan, rows: &[Row]) -> Vec<Vec<u8>> {
    let mut rows: Vec<_> = rows.iter().map(serialize).collect();
    if !matches!(
        plan.output,
        ScanOutput::Rows { top_k: Some(_), .. } | ScanOutput::Aggregates { limit: Some(_), .. }
    ) {
        rows.sort();
    }
    rows
}

/// Returns the plan for `SELECT * WHERE filter`.
pub fn create_select_plan(schema: &TableSchema, filter: Expression) -> ScanPlan {
    let output =
        ScanOutput::Rows { projection: schema.columns.iter().map(|column| column.id).collect(), top_k: None };
    ScanPlan { columns: schema.columns.clone(), filter: Some(filter), output, use_pruning: true }
}

pub fn create_column(id: u32) -> Box<Expression> {
    Box::new(Expression::Column(ColumnId(id)))
}
