//! An operator without inputs, whose rows come from outside the plan.

use std::fmt;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use datafusion::catalog::TableProvider;
use datafusion::common::stats::Precision;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{DFSchemaRef, Result, Statistics, TableReference};
use datafusion::datasource::provider_as_source;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::logical_expr::{LogicalPlan, TableScan};
use datafusion::physical_expr::{EquivalenceProperties, Partitioning, PhysicalExpr};
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::statistics::StatisticsArgs;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};

/// The rows of a [`SourceExec`], which are one partition in no declared order. It is displayed as that operator.
pub(super) trait Source: fmt::Debug + fmt::Display + Send + Sync + 'static {
    const OPERATOR_NAME: &str;

    fn get_schema(&self) -> SchemaRef;
    fn estimate_row_count(&self) -> u64;
    fn read_rows(&self, context: &TaskContext) -> Result<SendableRecordBatchStream>;
}

#[derive(Debug)]
pub(super) struct SourceExec<S> {
    pub source: S,
    properties: Arc<PlanProperties>,
}

/// Returns a logical leaf with all the rows and columns of `provider`.
pub(super) fn create_table_scan(
    name: String,
    schema: DFSchemaRef,
    provider: impl TableProvider,
) -> LogicalPlan {
    LogicalPlan::TableScan(TableScan {
        table_name: TableReference::bare(name),
        projected_schema: schema,
        source: provider_as_source(Arc::new(provider)),
        projection: None,
        filters: Vec::new(),
        fetch: None,
        skip: None,
        statistics_requests: Box::default(),
    })
}

impl<S: Source> SourceExec<S> {
    pub fn new(source: S) -> Self {
        let properties = PlanProperties::new(
            EquivalenceProperties::new(source.get_schema()),
            Partitioning::UnknownPartitioning(1),
            EmissionType::Incremental,
            Boundedness::Bounded,
        );
        Self { source, properties: Arc::new(properties) }
    }
}

impl<S: Source> DisplayAs for SourceExec<S> {
    fn fmt_as(&self, _format: DisplayFormatType, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(&self.source, formatter)
    }
}

impl<S: Source> ExecutionPlan for SourceExec<S> {
    fn name(&self) -> &str {
        S::OPERATOR_NAME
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
        let row_count = Precision::Inexact(self.source.estimate_row_count() as usize);
        Ok(Arc::new(Statistics::new_unknown(&self.schema()).with_num_rows(row_count)))
    }

    fn execute(&self, _partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        self.source.read_rows(&context)
    }
}
