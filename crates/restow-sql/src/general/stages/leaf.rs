//! A leaf of a stage, or of the client's remainder. Whoever runs the plan provides its rows.

use std::fmt;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use datafusion::catalog::{Session, TableProvider};
use datafusion::common::{DFSchemaRef, Result, internal_datafusion_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{Expr, LogicalPlan, TableType};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::StreamExt;
use parking_lot::Mutex;

use super::join::SharedTables;
use crate::BatchStream;
use crate::exchange::StageStatistics;
use crate::general::bounded::coalesce_batches;
use crate::general::pushdown::RowDecoder;
use crate::general::scan_exec::decode_scan_batch;
use crate::general::source_exec::{Source, SourceExec, create_table_scan};
use crate::general::wrap_error;

/// The chunks of an exchange are short, and are joined up to this size.
const MAX_BATCH_BYTES: usize = 2 << 20;

#[derive(Clone)]
pub(in crate::general) struct Leaf {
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

pub(in crate::general) type LeafExec = SourceExec<Leaf>;

impl LeafStreams {
    pub fn new(streams: Vec<BatchStream>, shared_tables: Arc<SharedTables>) -> Arc<Self> {
        Arc::new(Self { streams: Mutex::new(streams.into_iter().map(Some).collect()), shared_tables })
    }
}

impl Leaf {
    pub fn into_plan(self) -> LogicalPlan {
        create_table_scan(format!("Input{}", self.index), self.schema.clone(), self)
    }

    pub fn is_scan(&self) -> bool {
        self.source_stage.is_none()
    }

    /// Returns the number of rows that the client has received for this leaf, or `None` on a node.
    pub fn get_received_row_count(&self) -> Option<u64> {
        self.source_statistics.as_ref().map(|statistics| statistics.lock().row_count)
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
        Ok(Arc::new(LeafExec::new(self.clone())))
    }
}

impl fmt::Display for Leaf {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.source_stage {
            Some(stage) => write!(formatter, "Stage {stage}"),
            None => formatter.write_str("Scan"),
        }
    }
}

impl Source for Leaf {
    const OPERATOR_NAME: &str = "LeafExec";

    fn get_schema(&self) -> SchemaRef {
        self.schema()
    }

    fn estimate_row_count(&self) -> u64 {
        self.get_received_row_count().unwrap_or(self.estimated_row_count)
    }

    fn read_rows(&self, context: &TaskContext) -> Result<SendableRecordBatchStream> {
        let index = self.index;
        let streams = context.session_config().get_extension::<LeafStreams>();
        let batches = streams.and_then(|streams| streams.streams.lock().get_mut(index)?.take());
        let batches =
            batches.ok_or_else(|| internal_datafusion_err!("input {index} is absent, or has been read"))?;
        let decoders = self.row_decoders.clone();
        let schema = self.schema();
        let batches = batches.map(move |batch| {
            batch.and_then(|it| decode_scan_batch(it, &decoders, &schema)).map_err(wrap_error)
        });
        Ok(coalesce_batches(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)), MAX_BATCH_BYTES))
    }
}
