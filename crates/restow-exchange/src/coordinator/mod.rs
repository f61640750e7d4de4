//! A client's side of an exchange: builds its stages, runs them, and returns the output of the last one.

mod assignment;
mod leases;
mod scheduler;
mod stragglers;

use std::sync::Arc;
use std::time::Instant;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use restow_format::{DeletedRows, encode_deletion_blocks};
use restow_protocol::ConnectionPool;
use restow_protocol::messages::container::AppendSize;
use restow_protocol::messages::exchange::{BlockSource, MAX_PARTITION_COUNT};
use restow_protocol::messages::query::ScanTask;
use restow_scan::{CompiledScan, PartialGroups, ScanSummary};
use restow_sql::{BatchStream, StageInput, StageStatistics};
use restow_types::{Error, NodeId, Result, TableId, deserialize, serialize};

use self::leases::Leases;
use self::scheduler::Scheduler;
use crate::chunk_codec::decode_chunk;
use crate::definition::{OperatorDefinition, ScanDefinition, ScanStep, StageDefinition};
use crate::output::{Chunk, OutputSpace};

/// A partition of this many rows is about the largest slice.
const PARTITION_ROWS: u64 = 1 << 17;
/// The finer partitions are, the more evenly slices can be made of them.
const MIN_PARTITIONS_PER_NODE: u64 = 8;

/// A container that a scan may match.
pub struct ContainerPart {
    pub task: ScanTask,
    pub replicas: Vec<NodeId>,
    pub row_count: u64,
}

/// A scan of one table version.
pub struct TableScan<'a> {
    pub table: TableId,
    /// In the order of their ids.
    pub containers: Vec<ContainerPart>,
    pub compiled: &'a CompiledScan,
    /// The serialized plan of `compiled`, and the binaries of its programs.
    pub plan: Bytes,
    pub programs: Vec<Bytes>,
    /// Returns the deleted rows of the version. It is polled only if a node cannot, since a container has expired.
    pub load_deleted_rows: BoxFuture<'static, Result<DeletedRows>>,
    /// Receives the work of the stages that read the containers.
    pub summary: Arc<Mutex<ScanSummary>>,
}

#[derive(Clone)]
pub struct JobOptions {
    pub pool: Arc<ConnectionPool>,
    /// Gives every partition a slice of its own, however small, so that tests exchange rows between all nodes.
    pub is_forced: bool,
    /// That of the query. Nodes reject a job that they cannot finish by then.
    pub deadline: Option<Instant>,
    /// Receives the tasks, the retries and the bytes of the whole job.
    pub summary: Arc<Mutex<ScanSummary>>,
}

/// The blocks of a job's result, in their order. The nodes keep them until this is dropped.
pub struct StoredBlocks {
    pub blocks: Vec<(BlockSource, AppendSize)>,
    _leases: Leases,
}

struct ContainerScan {
    table: TableId,
    containers: Vec<ContainerPart>,
    summary: Arc<Mutex<ScanSummary>>,
    /// `None` once the definition of the stage has them.
    load_deleted_rows: Option<Mutex<BoxFuture<'static, Result<DeletedRows>>>>,
}

struct Stage {
    /// A serialized [`StageDefinition`].
    definition: Bytes,
    /// `None` unless the stage reads containers.
    scan: Option<ContainerScan>,
    inputs: Vec<StageInput>,
    is_partitioned: bool,
    statistics: Arc<Mutex<StageStatistics>>,
}

/// Stages, each of which follows its inputs. The last one has the result.
pub struct Job {
    options: JobOptions,
    stages: Vec<Stage>,
}

impl Stage {
    /// Adds the deleted rows to the definition. Only a snapshot from before an expiry names their holders, and a node has just the
    /// latest.
    async fn attach_deleted_rows(&mut self) -> Result<()> {
        let Some(load) = self.scan.as_mut().and_then(|scan| scan.load_deleted_rows.take()) else {
            return Ok(());
        };
        let blocks = encode_deletion_blocks(load.into_inner().await?.list_rows(0..i64::MAX as u64))?;
        let deleted_rows = blocks.into_iter().map(|block| block.bytes).collect();
        self.definition =
            serialize(&StageDefinition { deleted_rows, ..deserialize(&self.definition)? }).into();
        Ok(())
    }
}

impl Job {
    pub fn new(options: JobOptions) -> Self {
        Self { options, stages: Vec::new() }
    }

    /// Returns the result of `scan`, which aggregates.
    pub async fn run_aggregation(options: JobOptions, scan: TableScan<'_>) -> Result<BatchStream> {
        let groups =
            PartialGroups::new(scan.compiled)?.ok_or_else(|| Error::internal("the scan has no groups"))?;
        let schema = scan.compiled.get_result_schema().clone();
        let mut job = Self::new(options);
        job.add_stages(Some(scan), None, Vec::new(), false, Arc::default())?;
        let batches = job.run_stages(schema).await?;
        if !groups.has_limit() {
            return Ok(batches);
        }
        let merge_batch = |first: Option<RecordBatch>, batch: RecordBatch| {
            let batches = Vec::from_iter(first.into_iter().chain([batch]));
            std::future::ready(groups.limit_results(&batches).map(Some))
        };
        Ok(stream::iter(batches.try_fold(None, merge_batch).await?.map(Ok)).boxed())
    }

    /// Adds the stage `stage_id` of `statement`, and returns the index by which later stages name it as their input.
    /// The last stage of [`Self::encode_blocks`] has a `block_format`.
    pub fn add_operators(
        &mut self,
        statement: &Bytes,
        stage: &restow_sql::StageDescription,
        scan: Option<TableScan<'_>>,
        inputs: Vec<StageInput>,
        block_format: Option<Bytes>,
    ) -> Result<usize> {
        let operators = OperatorDefinition { statement: statement.clone(), stage_id: stage.id, block_format };
        self.add_stages(scan, Some(operators), inputs, stage.is_partitioned, stage.statistics.clone())
    }

    /// A scan that aggregates needs one or two stages before the one that has its groups.
    fn add_stages(
        &mut self,
        scan: Option<TableScan<'_>>,
        operators: Option<OperatorDefinition>,
        mut inputs: Vec<StageInput>,
        is_partitioned: bool,
        statistics: Arc<Mutex<StageStatistics>>,
    ) -> Result<usize> {
        let mut last_step = None;
        let mut containers = None;
        if let Some(scan) = scan {
            let definition = ScanDefinition { plan: scan.plan, programs: scan.programs };
            containers = Some(ContainerScan {
                table: scan.table,
                containers: scan.containers,
                summary: scan.summary,
                load_deleted_rows: Some(scan.load_deleted_rows.into()),
            });
            last_step = Some((ScanStep::ReadContainers, definition.clone()));
            if let Some(groups) = PartialGroups::new(scan.compiled)? {
                let counts_values = groups.has_distinct_values().then_some(ScanStep::CountDistinctValues);
                let mut partial_groups = None;
                for step in [ScanStep::ReadContainers].into_iter().chain(counts_values) {
                    let definition = StageDefinition {
                        scan: Some((step, definition.clone())),
                        operators: None,
                        deleted_rows: Vec::new(),
                    };
                    self.stages.push(Stage {
                        definition: serialize(&definition).into(),
                        scan: containers.take(),
                        inputs: Vec::from_iter(partial_groups),
                        is_partitioned: true,
                        statistics: Arc::default(),
                    });
                    partial_groups = Some(StageInput { stage: self.stages.len() - 1, is_broadcast: false });
                }
                inputs.splice(..0, partial_groups);
                last_step = Some((ScanStep::MergeGroups, definition));
            }
        }
        let definition =
            serialize(&StageDefinition { scan: last_step, operators, deleted_rows: Vec::new() }).into();
        self.stages.push(Stage { definition, scan: containers, inputs, is_partitioned, statistics });
        Ok(self.stages.len() - 1)
    }

    fn choose_partition_count(&self, node_count: usize) -> u32 {
        let parts = self.stages.iter().flat_map(|stage| &stage.scan).flat_map(|scan| &scan.containers);
        let row_count: u64 = parts.map(|part| part.row_count).sum();
        let partition_count = (row_count / PARTITION_ROWS).max(node_count as u64 * MIN_PARTITIONS_PER_NODE);
        partition_count.clamp(1, MAX_PARTITION_COUNT.into()) as u32
    }

    /// Leaves the result on the nodes, so it is lost if one of them fails.
    pub async fn encode_blocks(self) -> Result<StoredBlocks> {
        Scheduler::new(self)?.list_blocks().await
    }

    /// Returns the rows of the last stage, in the order of its partitions. This process has received all of them by then, so no
    /// failure of a node can interrupt them.
    pub async fn run_stages(self, schema: SchemaRef) -> Result<BatchStream> {
        let space = OutputSpace::new(restow_sql::get_merge_limit_bytes(), restow_sql::get_spill_budget());
        let chunks = Scheduler::new(self)?.fetch_chunks(space).await?;
        let read_chunk = move |chunk: Chunk| {
            Result::<_>::Ok(stream::iter(decode_chunk(&schema, chunk.read_bytes()?)?).map(Ok))
        };
        Ok(stream::iter(chunks).map(read_chunk).try_flatten().boxed())
    }
}
