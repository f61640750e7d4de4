//! Times typical scans of one container in memory, on one core. See journal/scan-engine.md.
//!
//! `cargo run --release -p restow-scan --example scan_benchmark [NAME_FILTER]`

use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch, StringArray};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use restow_format::*;
use restow_scan::ComparisonOperator::*;
use restow_scan::*;
use restow_types::*;

/// Each block is one cell of a grid of this width and height, in time order.
const GRID_SIZE: usize = 8;
const BLOCK_ROWS: usize = 1 << 16;
const ROWS_PER_SHIPMENT: usize = 300;
const SHIPMENT_COUNT: usize = GRID_SIZE * GRID_SIZE * BLOCK_ROWS / ROWS_PER_SHIPMENT;
const COLUMN_NAMES: [&str; 6] = ["time", "x", "y", "shipment", "status", "temperature"];

#[derive(Clone)]
struct Container {
    schema: TableSchema,
    manifest: Arc<Manifest>,
    store: MemoryBlockStore,
}

fn generate_block(cell: usize, random: &mut ChaCha8Rng) -> Result<RecordBatch> {
    let mut generate_floats = |start: usize, width: f64, scale: f64| -> ArrayRef {
        let values = (0..BLOCK_ROWS)
            .map(|_| ((start as f64 + random.random::<f64>() * width) * scale).round() / scale);
        Arc::new(Float64Array::from_iter_values(values))
    };
    let (x, y) = (generate_floats(cell % GRID_SIZE, 1.0, 1e5), generate_floats(cell / GRID_SIZE, 1.0, 1e5));
    let temperatures = generate_floats(2, 20.0, 1e2);
    // A shipment has readings in 4 cells, and in 4 zones of each.
    let shipments = (0..BLOCK_ROWS).map(|row| {
        let group = cell % 16 * 4 + row * 4 / BLOCK_ROWS;
        format!("S{:08}", 2 * (random.random_range(0..SHIPMENT_COUNT / 64) * 64 + group))
    });
    let shipments = Arc::new(StringArray::from_iter_values(shipments));
    let statuses =
        (0..BLOCK_ROWS).map(|_| ["moving", "idle", "loading", "delivered"][random.random_range(0..4)]);
    let times = Arc::new(Int64Array::from_iter_values(0..BLOCK_ROWS as i64));
    let columns: [ArrayRef; 6] =
        [times, x, y, shipments, Arc::new(StringArray::from_iter_values(statuses)), temperatures];
    Ok(RecordBatch::try_from_iter(COLUMN_NAMES.into_iter().zip(columns))?)
}

impl Container {
    fn generate() -> Result<Self> {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let schema = TableSchema::from_arrow(generate_block(0, &mut random)?.schema_ref())?;
        let mut writer =
            BlockStreamWriter::new(StoredColumn::list_from_schema(&schema), StreamOptions::default());
        let mut container = Self { schema, manifest: Arc::default(), store: MemoryBlockStore::default() };
        for cell in 0..GRID_SIZE * GRID_SIZE {
            writer.write_batch(generate_block(cell, &mut random)?.columns())?;
            let block = writer.flush_blocks()?.remove(0);
            let data = validate_data_block(&block, &container.schema, BlockOrigin::Append, |_| Ok(()))?;
            let row_offsets = (cell * BLOCK_ROWS) as u64..((cell + 1) * BLOCK_ROWS) as u64;
            container.add_block(
                &block,
                BlockContent::Data(DataBlockInfo { row_offset_base: row_offsets.start, row_offsets, ..data }),
            );
        }
        Ok(container)
    }

    fn add_block(&mut self, block: &EncodedBlock, content: BlockContent) {
        let manifest = Arc::make_mut(&mut self.manifest);
        let id = BlockId { upload: UploadId::default(), index: manifest.blocks.len() as u32 };
        manifest.blocks.push(Arc::new(BlockDescriptor { id, fingerprint: block.fingerprint, content }));
        self.store.insert_block(block);
    }

    fn build_index(&self, definition: IndexDefinition) -> Result<Self> {
        let open_block = |(block, data): (&Arc<BlockDescriptor>, &DataBlockInfo)| {
            let reader = DataBlockReader::open(self.store.open_block(block)?, &block.fingerprint)?;
            Ok(CoveredBlock { reader, row_offset_base: data.row_offset_base })
        };
        let covered: Vec<_> = self.manifest.iter_data_blocks().map(open_block).collect::<Result<_>>()?;
        let row_count = (covered.len() * BLOCK_ROWS) as f64;
        let start_time = Instant::now();
        let ranges = (0..covered.len()).map(|position| position..position + 1);
        let blocks = ranges
            .map(|range| Ok((build_index_block(&definition, &self.schema, &covered[range.clone()])?, range)))
            .collect::<Result<Vec<_>>>()?;
        let build_time = start_time.elapsed();
        let mut indexed = self.clone();
        for (block, range) in &blocks {
            let definition =
                validate_index_block(block, &self.schema, &covered[range.clone()], &RowHasher::new([1; 32]))?;
            let covered_blocks = self.manifest.blocks[range.clone()].iter().map(|block| block.id).collect();
            indexed.add_block(block, BlockContent::Index(IndexBlockInfo { definition, covered_blocks }));
        }
        println!(
            "{definition:?}: {} blocks; per row {:.2} bytes, {:.0} ns to build, {:.0} ns to validate",
            blocks.len(),
            blocks.iter().map(|(block, _)| block.bytes.len()).sum::<usize>() as f64 / row_count,
            build_time.as_nanos() as f64 / row_count,
            (start_time.elapsed() - build_time).as_nanos() as f64 / row_count,
        );
        Ok(indexed)
    }

    /// Prints the median time to compile and scan, over 64 plans, in the fastest and the slowest of 5 rounds.
    fn time_plans(
        &self,
        name: &str,
        create_filter: impl Fn(usize) -> Expression,
        output: &ScanOutput,
    ) -> Result<()> {
        if std::env::args().nth(1).is_some_and(|filter| !name.contains(&filter)) {
            return Ok(());
        }
        let cache = ScanCache::new(Arc::new(BlockCache::new(1 << 30)));
        let options = PageOptions { max_duration: Duration::MAX, ..PageOptions::default() };
        let target =
            ScanTarget::new(ContainerId(0), &self.manifest, &self.store, restow_scan::DeletedRows::NONE);
        let mut medians = Vec::new();
        let mut statistics = ScanStatistics::default();
        for round in 0..5 {
            let mut times = Vec::new();
            for index in 0..64 {
                let filter = Some(create_filter(round * 64 + index));
                let plan = ScanPlan {
                    columns: self.schema.columns.clone(),
                    filter,
                    output: output.clone(),
                    use_pruning: true,
                };
                let start_time = Instant::now();
                let scan = CompiledScan::new(&plan, Vec::new())?;
                let compile_time = start_time.elapsed();
                statistics += black_box(scan.scan_page(&[target], &cache, &options)?).statistics;
                times.push((start_time.elapsed() - compile_time, compile_time));
            }
            times.sort();
            medians.push(times[times.len() / 2]);
        }
        medians.sort();
        println!(
            "{name:<32} {:>9.1?} to {:>9.1?} + {:>6.1?} to compile {:>8} rows scanned {:>8} matched",
            medians[0].0,
            medians[4].0,
            medians[0].1,
            statistics.rows_scanned / 320,
            statistics.rows_matched / 320,
        );
        Ok(())
    }
}

fn main() -> Result<()> {
    let container = Container::generate()?;
    let [time, x, y, shipment, status, temperature] =
        std::array::from_fn(|index| &container.schema.columns[index]);
    let included = vec![time.id, x.id, y.id, temperature.id];
    let secondary = container.build_index(IndexDefinition::Secondary { key: shipment.id })?;
    let covering =
        container.build_index(IndexDefinition::Covering { key: shipment.id, included: included.clone() })?;

    let compare = Expression::compare_column;
    let select_region = |seed: usize, duration: usize| {
        let left = (seed * 37 % 70) as f64 / 10.0;
        let bottom = (seed * 11 % 67) as f64 / 10.0;
        let start = seed * 977 % (BLOCK_ROWS - duration);
        Expression::And(vec![
            compare(x, GreaterOrEqual, Value::Float(left)),
            compare(x, Less, Value::Float(left + 0.8)),
            compare(y, GreaterOrEqual, Value::Float(bottom)),
            compare(y, Less, Value::Float(bottom + 0.8)),
            compare(time, GreaterOrEqual, Value::Int(start as i64)),
            compare(time, Less, Value::Int((start + duration) as i64)),
        ])
    };
    let select_shipment = |seed: usize, parity: usize| {
        compare(shipment, Equal, Value::Bytes(format!("S{:08}", seed * 613 % 13_000 * 2 + parity).into()))
    };
    let select_all = |_| Expression::from_boolean(true);
    let product = Expression::Arithmetic {
        operator: ArithmeticOperator::Multiply,
        left: Expression::Column(x.id).into(),
        right: Expression::Column(y.id).into(),
    };
    let select_by_arithmetic = |_| Expression::Compare {
        operator: Greater,
        left: product.clone().into(),
        right: Expression::Column(temperature.id).into(),
    };
    let aggregate = |keys: &[&Column], functions: &[AggregateFunction]| ScanOutput::Aggregates {
        unnest: None,
        limit: None,
        group_keys: keys.iter().map(|key| Expression::Column(key.id)).collect(),
        aggregates: (functions.iter())
            .map(|function| Aggregate {
                function: *function,
                argument: (*function != AggregateFunction::Count)
                    .then_some(Expression::Column(temperature.id)),
            })
            .collect(),
    };
    use AggregateFunction::{Avg, Count, Max, Sum};
    let rows = ScanOutput::Rows { projection: included.clone(), top_k: None };
    let sort_keys =
        vec![SortKey { expression: Expression::Column(time.id), descending: true, nulls_first: false }];
    let latest_rows =
        ScanOutput::Rows { projection: included, top_k: Some(TopK { sort_keys, row_count: 10 }) };

    container.time_plans("region", |seed| select_region(seed, 4700), &rows)?;
    container.time_plans("region, no match", |_| compare(x, Less, Value::Float(-1.0)), &rows)?;
    container.time_plans("region, latest 10", |seed| select_region(seed, 60_000), &latest_rows)?;
    container.time_plans(
        "region, grouped",
        |seed| select_region(seed, 32_000),
        &aggregate(&[status], &[Count, Avg, Max]),
    )?;
    container.time_plans("key, no index", |seed| select_shipment(seed, 0), &rows)?;
    secondary.time_plans("key, secondary index", |seed| select_shipment(seed, 0), &rows)?;
    covering.time_plans("key, covering index", |seed| select_shipment(seed, 0), &rows)?;
    covering.time_plans("key, absent", |seed| select_shipment(seed, 1), &rows)?;
    container.time_plans("all rows, max", select_all, &aggregate(&[], &[Max]))?;
    container.time_plans("all rows, sum", select_all, &aggregate(&[], &[Sum]))?;
    container.time_plans("all rows, grouped sum", select_all, &aggregate(&[status], &[Count, Sum]))?;
    container.time_plans("all rows, x * y > temperature", select_by_arithmetic, &aggregate(&[], &[Count]))
}
