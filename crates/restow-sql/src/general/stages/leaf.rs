//! A leaf of a stage, or of the client's remainder. Whoever runs the plan provides its rows.

use std::fmt;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::stats::Precision;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DFSchemaRef, Result, Statistics, TableReference, internal_datafusion_err};
use datafusion::datasource::provider_as_source;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{Expr, LogicalPlan, TableScan, TableType};
use datafusion::physical_expr::{EquivalenceProperties, Partitioning, PhysicalExpr};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::statistics::StatisticsArgs;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::StreamExt;
use parking_lot::Mutex;

use super::join::SharedTables;
use crate::BatchStream;
use crate::exchange::StageStatistics;
use crate::general::bounded::coalesce_batches;
use crate::general::pushdown::RowDecoder;
use crate::general::scan_exec::decode_scan_batch;
use crate::general::wrap_error;

/// The chunks of an exchange are short, and are joined up to this size.
const MAX_BATCH_BYTES: usize = 2 << 20;

#[derive(Clone)]
pub(super) struct Leaf {
    /// Its position in [`LeafStreams`].
    pub index: usize,
    /// `None` for a scan.
    pub source_stage: Option<usize>,
    /// Whether every run of the stage gets the same rows.
    pub is_broadcast: bool,
    pub schema: DFSchemaRef,
    pub row_decoders: Vec<(usize, RowDecoder)>,
    /// It selects the side of a join that is held in memory.
    pub estimated_row_count: u64,
    /// In the client's remainder, those of the source stage, which has ended when the operators are planned.
    pub source_statistics: Option<Arc<Mutex<StageStatistics>>>,
}

/// The rows of each leaf, as an extension of the task's context.
pub(super) struct LeafStreams {
    streams: Mutex<Vec<Option<BatchStream>>>,
    pub shared_tables: Arc<SharedTables>,
}

#[derive(Debug)]
pub(in crate::general) struct LeafExec {
    leaf: Leaf,
    properties: Arc<PlanProperties>,
}

impl LeafStreams {
    pub fn new(streams: Vec<BatchStream>, shared_tables: Arc<SharedTables>) -> Arc<Self> {
        Arc::new(Self { streams: Mutex::new(streams.into_iter().map(Some).collect()), shared_tables })
    }
}

impl Leaf {
    pub fn into_plan(self) -> LogicalPlan {
        LogicalPlan::TableScan(TableScan {
            table_name: TableReference::bare(format!("Input{}", self.index)),
            projected_schema: self.schema.clone(),
            source: provider_as_source(Arc::new(self)),
            projection: None,
            filters: Vec::new(),
            fetch: None,
            skip: None,
            statistics_requests: Box::default(),
        })
    }
}

impl fmt::Debug for Leaf {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Leaf({})", self.index)
    }
}

#[async_trait]
impl TableProvider for Leaf {
    fn schema(&self) -> SchemaRef {
        self.schema.inner().clone()
    }

    fn table_type(&self) -> TableType {
        TableType::Temporary
    }

    async fn scan(
        &self,
        _session: &dyn Session,
        _projection: Option<&[usize]>,
        _filters: &[Expr],
        _limit: Option<usize>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        let properties = PlanProperties::new(
            EquivalenceProperties::new(self.schema()),
            Partitioning::UnknownPartitioning(1),
            EmissionType::Incremental,
            Boundedness::Bounded,
        );
        Ok(Arc::new(LeafExec { leaf: self.clone(), properties: Arc::new(properties) }))
    }
}

impl LeafExec {
    pub fn get_index(&self) -> usize {
        self.leaf.index
    }

    pub fn is_broadcast(&self) -> bool {
        self.leaf.is_broadcast
    }

    pub fn is_scan(&self) -> bool {
        self.leaf.source_stage.is_none()
    }

    /// Returns the number of rows that the client has received for this leaf, or `None` on a node.
    pub fn get_received_row_count(&self) -> Option<u64> {
        self.leaf.source_statistics.as_ref().map(|statistics| statistics.lock().row_count)
    }
}

impl DisplayAs for LeafExec {
    fn fmt_as(&self, _format: DisplayFormatType, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.leaf.source_stage {
            Some(stage) => write!(formatter, "Stage {stage}"),
            None => formatter.write_str("Scan"),
        }
    }
}

impl ExecutionPlan for LeafExec {
    fn name(&self) -> &str {
        Self::static_name()
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Arc<dyn ExecutionPlan>> {
        Vec::new()
    }

    fn with_new_children(
        self: Arc<Self>,
        _children: Vec<Arc<dyn ExecutionPlan>>,
    ) -> Result<Arc<dyn ExecutionPlan>> {
        Ok(self)
    }

    fn apply_expressions(
        &self,
        _visit: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn statistics_from_inputs(
        &self,
        _inputs: &[Arc<Statistics>],
        _arguments: &StatisticsArgs,
    ) -> Result<Arc<Statistics>> {
        let row_count = self.get_received_row_count().unwrap_or(self.leaf.estimated_row_count);
        Ok(Arc::new(
            Statistics::new_unknown(&self.schema()).with_num_rows(Precision::Inexact(row_count as usize)),
        ))
    }

    fn execute(&self, _partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let index = self.leaf.index;
        let streams = context.session_config().get_extension::<LeafStreams>();
        let batches = streams.and_then(|streams| streams.streams.lock().get_mut(index)?.take());
        let batches =
            batches.ok_or_else(|| internal_datafusion_err!("input {index} is absent, or has been read"))?;
        let decoders = self.leaf.row_decoders.clone();
        let schema = self.schema();
        let batches = batches.map(move |batch| {
            batch.and_then(|it| decode_scan_batch(it, &decoders, &schema)).map_err(wrap_error)
        });
        Ok(coalesce_batches(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)), MAX_BATCH_BYTES))
    }
}
