//! A container in memory, with the real state machine and the real verification.

use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch, StringArray, TimestampMicrosecondArray};
use arrow::compute::{concat_batches, sort_to_indices, take_record_batch};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use restow_format::quad_tree::BoundingBox;
use restow_format::{
    BlockOrigin, BlockStore, BlockStreamWriter, DataBlockReader, EncodedBlock, MemoryBlockStore,
    StoredColumn, StreamOptions, validate_data_block,
};
use restow_rewrite::{
    BlockSink, ContainerView, Plan, PurgedRows, QuadTree, Reorganization, RewriteOptions, UploadedBlock,
    convert_zone, plan_reorganization, read_quad_trees, verify_committed_block, verify_reorganization,
};
use restow_state::container::{
    Commit, CommitId, CommitKind, ContainerCommand, ContainerDefinition, ContainerState,
};
use restow_types::{
    BlockContent, BlockDescriptor, BlockId, ColumnId, ContainerId, Manifest, Result, TableSchema, UploadId,
};

pub const X: ColumnId = ColumnId(1);
pub const Y: ColumnId = ColumnId(2);
pub const TIME: ColumnId = ColumnId(3);
pub const KEY: ColumnId = ColumnId(4);
pub const NAME: ColumnId = ColumnId(5);

pub fn create_split(x_min: f64, y_min: f64, x_max: f64, y_max: f64) -> Reorganization {
    Reorganization::Split { x: X, y: Y, region: BoundingBox { x_min, y_min, x_max, y_max } }
}

pub fn create_whole_split() -> Reorganization {
    create_split(f64::NEG_INFINITY, f64::NEG_INFINITY, f64::INFINITY, f64::INFINITY)
}

/// Returns rows with the given coordinates, and seeded values in the other columns.
pub fn create_rows(x: ArrayRef, y: ArrayRef, seed: u64) -> RecordBatch {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let row_count = x.len() as i64;
    let times =
        TimestampMicrosecondArray::from_iter_values((0..row_count).map(|row| seed as i64 * 1_000_000 + row));
    let keys: Int64Array =
        (0..row_count).map(|_| Some(random.random_range(0..500)).filter(|key| *key > 9)).collect();
    let names: StringArray = (0..row_count)
        .map(|_| {
            random
                .random_bool(0.9)
                .then(|| format!("a-long-common-prefix-{:03}", random.random_range(0..999)))
        })
        .collect();
    let arrays: [ArrayRef; 5] = [x, y, Arc::new(times), Arc::new(keys), Arc::new(names)];
    RecordBatch::try_from_iter(["x", "y", "time", "key", "name"].into_iter().zip(arrays)).unwrap()
}

pub fn create_points(points: impl IntoIterator<Item = (Option<f64>, Option<f64>)>) -> RecordBatch {
    let (x, y): (Vec<_>, Vec<_>) = points.into_iter().unzip();
    create_rows(Arc::new(Float64Array::from(x)), Arc::new(Float64Array::from(y)), 0)
}

pub fn create_uniform_rows(row_count: usize, seed: u64) -> RecordBatch {
    let mut random = ChaCha8Rng::seed_from_u64(!seed);
    let mut create_axis = |limit: f64| {
        Arc::new(Float64Array::from_iter_values((0..row_count).map(|_| random.random_range(-limit..limit))))
    };
    create_rows(create_axis(180.0), create_axis(90.0), seed)
}

pub fn encode_blocks(columns: Vec<StoredColumn>, arrays: &[ArrayRef]) -> Vec<EncodedBlock> {
    let mut writer = BlockStreamWriter::new(columns, StreamOptions::default());
    [writer.write_batch(arrays).unwrap(), writer.flush_blocks().unwrap()].concat()
}

pub struct Upload {
    id: UploadId,
    pub blocks: Vec<(EncodedBlock, Vec<BlockId>)>,
}

impl Upload {
    fn list_blocks(&self) -> Vec<UploadedBlock> {
        let convert =
            |((block, covered_blocks), index): (&(EncodedBlock, Vec<BlockId>), u32)| UploadedBlock {
                id: BlockId { upload: self.id, index },
                fingerprint: block.fingerprint,
                source: Arc::new(block.bytes.clone()),
                covered_blocks: covered_blocks.clone(),
            };
        self.blocks.iter().zip(0..).map(convert).collect()
    }
}

impl BlockSink for Upload {
    fn write_block(&mut self, block: EncodedBlock, covered_blocks: Vec<BlockId>) -> Result<BlockId> {
        self.blocks.push((block, covered_blocks));
        Ok(BlockId { upload: self.id, index: self.blocks.len() as u32 - 1 })
    }
}

pub struct TestContainer {
    pub schema: TableSchema,
    pub options: RewriteOptions,
    pub manifest: Arc<Manifest>,
    /// The rows that a reorganization may leave out.
    pub purged_rows: PurgedRows,
    state: ContainerState,
    store: MemoryBlockStore,
    upload_count: u64,
}

impl TestContainer {
    /// Appends each batch. The schema is that of the last one, whose columns extend those of the others.
    pub fn new(batches: &[RecordBatch]) -> Self {
        let definition = ContainerDefinition { id: ContainerId(0), row_limit: u64::MAX, predecessor: None };
        let mut container = Self {
            schema: TableSchema::from_arrow(&batches.last().unwrap().schema()).unwrap(),
            options: RewriteOptions::default(),
            manifest: Arc::default(),
            purged_rows: PurgedRows::default(),
            state: ContainerState::new(definition),
            store: MemoryBlockStore::default(),
            upload_count: 0,
        };
        batches.iter().for_each(|batch| container.append_batch(batch));
        container
    }

    pub fn get_view<'a>(&'a self, manifest: &'a Manifest) -> ContainerView<'a> {
        ContainerView { schema: &self.schema, manifest, store: &self.store }
    }

    pub fn open_upload(&mut self) -> Upload {
        self.upload_count += 1;
        Upload { id: UploadId { term: 1, sequence: self.upload_count }, blocks: Vec::new() }
    }

    pub fn append_batch(&mut self, batch: &RecordBatch) {
        let mut upload = self.open_upload();
        let columns = StoredColumn::list_from_schema(&self.schema)[..batch.num_columns()].to_vec();
        upload.blocks =
            encode_blocks(columns, batch.columns()).into_iter().map(|block| (block, Vec::new())).collect();
        let describe_block = |((block, _), index): (&(EncodedBlock, _), u32)| BlockDescriptor {
            id: BlockId { upload: upload.id, index },
            fingerprint: block.fingerprint,
            content: BlockContent::Data(
                validate_data_block(block, &self.schema, BlockOrigin::Append, |_| Ok(())).unwrap(),
            ),
        };
        let descriptors = upload.blocks.iter().zip(0..).map(describe_block).collect();
        self.apply_commit(&upload, CommitKind::Append, descriptors).unwrap();
    }

    pub fn create_plan(&self, reorganization: &Reorganization) -> Option<Plan> {
        plan_reorganization(&self.get_view(&self.manifest), reorganization, &|_| true).unwrap()
    }

    pub fn execute_plan(&mut self, plan: &Plan, base: &Manifest) -> Upload {
        let mut upload = self.open_upload();
        plan.execute(&self.get_view(base), &self.options, &mut upload).unwrap();
        upload
    }

    pub fn commit_upload(
        &mut self,
        base: &Manifest,
        removed_blocks: Vec<BlockId>,
        upload: &Upload,
    ) -> Result<()> {
        let descriptors =
            verify_reorganization(&self.get_view(base), &removed_blocks, &upload.list_blocks(), 2, || {
                Ok(self.purged_rows.clone())
            })?;
        self.apply_commit(
            upload,
            CommitKind::Reorganization { base_version: base.version, removed_blocks },
            descriptors,
        )
    }

    pub fn commit_plan(&mut self, plan: &Plan, base: &Manifest) -> Result<()> {
        let upload = self.execute_plan(plan, base);
        self.commit_upload(base, plan.get_removed_blocks(), &upload)
    }

    /// Returns whether there was anything to do. Asserts that the rows stay the same.
    pub fn reorganize(&mut self, reorganization: &Reorganization) -> bool {
        let Some(plan) = self.create_plan(reorganization) else { return false };
        let expected_rows = self.read_sorted_rows();
        self.commit_plan(&plan, &self.manifest.clone()).unwrap();
        assert!(self.read_sorted_rows() == expected_rows, "{reorganization:?} changed the rows");
        for block in &self.manifest.blocks {
            verify_committed_block(&self.get_view(&self.manifest), block).unwrap();
        }
        true
    }

    fn apply_commit(
        &mut self,
        upload: &Upload,
        kind: CommitKind,
        added_blocks: Vec<BlockDescriptor>,
    ) -> Result<()> {
        upload.blocks.iter().for_each(|(block, _)| self.store.insert_block(block));
        let id = CommitId::for_reorganization(&upload.id.to_string());
        let commit = Commit {
            change: None,
            id,
            content_digest: Default::default(),
            upload: upload.id,
            kind,
            added_blocks,
            clock_ms: Default::default(),
            annotation: Default::default(),
        };
        let is_purge = self.purged_rows.count_rows() > 0;
        let create_command = if is_purge { ContainerCommand::CommitPurge } else { ContainerCommand::Commit };
        self.state.apply(1, create_command(Box::new(commit)))?;
        self.manifest = Arc::new(self.state.get_manifest(self.state.get_version())?);
        Ok(())
    }

    pub fn open_reader(&self, block: &BlockDescriptor) -> DataBlockReader {
        DataBlockReader::open(self.store.open_block(block).unwrap(), &block.fingerprint).unwrap()
    }

    /// Returns every zone in manifest order. The index of each column is its id.
    pub fn read_zones(&self) -> Vec<RecordBatch> {
        let mut zones = Vec::new();
        for (block, data) in self.manifest.iter_data_blocks() {
            for zone in self.open_reader(block).iter_zones() {
                let arrays = convert_zone(&self.schema, &zone.unwrap(), data.row_offset_base);
                let columns = arrays.into_iter().zip(0..).map(|(array, id)| (id.to_string(), array, true));
                zones.push(RecordBatch::try_from_iter_with_nullable(columns).unwrap());
            }
        }
        zones
    }

    pub fn read_rows(&self) -> RecordBatch {
        let zones = self.read_zones();
        concat_batches(&zones[0].schema(), &zones).unwrap()
    }

    pub fn read_sorted_rows(&self) -> RecordBatch {
        let rows = self.read_rows();
        take_record_batch(&rows, &sort_to_indices(rows.column(0), None, None).unwrap()).unwrap()
    }

    pub fn read_tree(&self) -> QuadTree {
        let mut trees = read_quad_trees(&self.get_view(&self.manifest)).unwrap();
        assert_eq!(trees.len(), 1);
        trees.remove(0)
    }

    pub fn list_data_blocks(&self) -> Vec<BlockId> {
        self.manifest.iter_data_blocks().map(|(block, _)| block.id).collect()
    }

    /// Returns the row count of each leaf.
    pub fn count_leaf_rows(&self) -> Vec<u64> {
        let count_rows = |block: &Arc<BlockDescriptor>| block.as_data().unwrap().statistics.row_count;
        self.read_tree().leaves.values().map(|blocks| blocks.iter().map(count_rows).sum()).collect()
    }
}
