//! The physical optimizer: stable sorts, and one partition between operators, so that the order of the output is a
//! function of the order of the input wherever it can show.

use std::fmt;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::config::ConfigOptions;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::{
    EquivalenceProperties, LexOrdering, OrderingRequirements, Partitioning, PhysicalExpr, PhysicalSortExpr,
    ScalarFunctionExpr,
};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::combine_partial_final_agg::CombinePartialFinalAggregate;
use datafusion::physical_optimizer::ensure_coop::EnsureCooperative;
use datafusion::physical_optimizer::join_selection::JoinSelection;
use datafusion::physical_optimizer::limit_pushdown::LimitPushdown;
use datafusion::physical_plan::coop::CooperativeExec;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::limit::LocalLimitExec;
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::sorts::sort_preserving_merge::SortPreservingMergeExec;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{
    DisplayAs, DisplayFormatType, ExecutionPlan, ExecutionPlanProperties, PlanProperties,
};
use futures::{StreamExt, TryStreamExt, stream};

use super::asof_join::replace_asof_join;
use super::bounded::bound_batches;
use super::ordinal::ORDINAL;
use super::ordinal_sorts::merge_ordinal_sort;
use super::parallel::{distribute_batches, is_large, parallelize_operator};
use super::probe_slices::slice_probe_input;
use super::session::SESSION;
use super::stages::{is_order_column, replace_stage_join};
use crate::work_limits::get_query_limit_bytes;

/// The size of an entry of a top-k's heap, without its key.
const HEAP_ENTRY_BYTES: usize = 40;
/// A larger heap, as for a large `OFFSET`, is slower than sorting all rows on several cores.
pub(super) const MAX_TOP_K_ROWS: usize = 1 << 20;

type Plan = Arc<dyn ExecutionPlan>;

/// Applies a function to each node, from the leaves up.
#[derive(Debug)]
struct NodeRule {
    name: &'static str,
    rewrite_node: fn(Plan) -> Result<Plan>,
}

/// Reads the partitions of its input one after another. DataFusion's own operator interleaves them by timing.
#[derive(Debug)]
struct ConcatenateExec {
    input: Plan,
    properties: Arc<PlanProperties>,
}

pub(super) fn create_physical_rules() -> Vec<Arc<dyn PhysicalOptimizerRule + Send + Sync>> {
    vec![
        Arc::new(NodeRule { name: "concatenate_partitions", rewrite_node: concatenate_partitions }),
        Arc::new(JoinSelection::new()),
        Arc::new(CombinePartialFinalAggregate::new()),
        Arc::new(NodeRule { name: "parallelize_operator", rewrite_node: parallelize_operator }),
        Arc::new(NodeRule { name: "replace_asof_join", rewrite_node: replace_asof_join }),
        Arc::new(NodeRule { name: "replace_stage_join", rewrite_node: replace_stage_join }),
        Arc::new(NodeRule { name: "add_required_sorts", rewrite_node: add_required_sorts }),
        Arc::new(LimitPushdown::new()),
        Arc::new(NodeRule { name: "merge_ordinal_sort", rewrite_node: merge_ordinal_sort }),
        Arc::new(NodeRule { name: "stabilize_sort", rewrite_node: stabilize_sort }),
        Arc::new(EnsureCooperative::new()),
        Arc::new(NodeRule { name: "slice_probe_input", rewrite_node: slice_probe_input }),
        Arc::new(NodeRule { name: "yield_after_join", rewrite_node: yield_after_join }),
        Arc::new(NodeRule { name: "bound_batches", rewrite_node: bound_batches }),
    ]
}

fn concatenate_partitions(plan: Plan) -> Result<Plan> {
    Ok(if plan.output_partitioning().partition_count() > 1 {
        ConcatenateExec::wrap_input(plan)
    } else {
        plan
    })
}

/// DataFusion yields only when it reads a table, and a join can turn one batch into billions of rows. Until its
/// task yields, a query notices neither a cancellation nor its deadline.
fn yield_after_join(plan: Plan) -> Result<Plan> {
    Ok(if plan.name().ends_with("JoinExec") { Arc::new(CooperativeExec::new(plan)) } else { plan })
}

fn add_required_sorts(plan: Plan) -> Result<Plan> {
    let mut inputs = Vec::new();
    for (input, requirements) in plan.children().into_iter().zip(plan.required_input_ordering()) {
        inputs.push(match requirements.map(OrderingRequirements::into_single) {
            Some(required)
                if !input.equivalence_properties().ordering_satisfy_requirement(required.clone())? =>
            {
                sort_input(LexOrdering::from(required), input)?
            }
            _ => input.clone(),
        });
    }
    replace_children_if_necessary(plan, inputs)
}

/// A sort by an order column only breaks the ties of `keys`, so it becomes their last one.
fn sort_input(mut keys: LexOrdering, mut input: &Plan) -> Result<Plan> {
    if let Some(sort) = input.downcast_ref::<SortExec>()
        && sort.fetch().is_none()
        && is_order_column(sort.expr().first())
    {
        keys.push(sort.expr().first().clone());
        input = sort.input();
        if input.equivalence_properties().ordering_satisfy(keys.clone())? {
            return Ok(input.clone());
        }
    }
    Ok(Arc::new(SortExec::new(keys, input.clone()).with_preserve_partitioning(true)))
}

/// Adds the position in the input as the last key.
fn stabilize_sort(plan: Plan) -> Result<Plan> {
    let Some(sort) = plan.downcast_ref::<SortExec>() else { return Ok(plan) };
    if sort.fetch().is_none() && sort.expr().last().is_some_and(is_order_column) && !is_large(&plan) {
        return Ok(plan);
    }
    let schema = sort.input().schema();
    let create_column =
        |name: &str, index| (Arc::new(Column::new(name, index)) as Arc<dyn PhysicalExpr>, name.to_owned());
    let columns: Vec<_> =
        schema.fields().iter().enumerate().map(|(index, field)| create_column(field.name(), index)).collect();
    let (ordinal_column, ordinal_name) = create_column("Position", columns.len());
    let ordinal =
        ScalarFunctionExpr::try_new(ORDINAL.clone(), Vec::new(), &schema, SESSION.config_options().clone())?;
    let numbered_columns = columns.iter().cloned().chain([(Arc::new(ordinal) as _, ordinal_name)]);
    let numbered = ProjectionExec::try_new(numbered_columns, sort.input().clone())?;
    let mut keys = sort.expr().clone();
    keys.push(PhysicalSortExpr::new_default(ordinal_column));
    let numbered: Plan = Arc::new(numbered);
    // A top-k that is huge or cannot fit in memory becomes a full sort and a limit. Any other starts as a top-k.
    let min_row_bytes: usize =
        schema.fields().iter().filter_map(|field| field.data_type().primitive_width()).sum();
    let max_top_k_rows = MAX_TOP_K_ROWS.min(get_query_limit_bytes() / (HEAP_ENTRY_BYTES + min_row_bytes));
    let fetch = sort.fetch().filter(|row_count| *row_count <= max_top_k_rows);
    let is_parallel =
        fetch.is_none() && is_large(&numbered) && numbered.output_partitioning().partition_count() == 1;
    let input = if is_parallel { distribute_batches(&numbered)? } else { numbered };
    let mut sorted: Plan =
        Arc::new(SortExec::new(keys.clone(), input).with_preserve_partitioning(true).with_fetch(fetch));
    if is_parallel {
        sorted = Arc::new(SortPreservingMergeExec::new(keys, sorted));
    }
    if let (Some(row_count), None) = (sort.fetch(), fetch) {
        sorted = Arc::new(LocalLimitExec::new(sorted, row_count));
    }
    Ok(Arc::new(ProjectionExec::try_new(columns, sorted)?))
}

impl PhysicalOptimizerRule for NodeRule {
    fn optimize(&self, plan: Plan, _config: &ConfigOptions) -> Result<Plan> {
        Ok(plan.transform_up(|node| (self.rewrite_node)(node).map(Transformed::yes))?.data)
    }

    fn name(&self) -> &str {
        self.name
    }

    fn schema_check(&self) -> bool {
        true
    }
}

impl ConcatenateExec {
    fn wrap_input(input: Plan) -> Plan {
        let properties = PlanProperties::new(
            EquivalenceProperties::new(input.schema()),
            Partitioning::UnknownPartitioning(1),
            input.pipeline_behavior(),
            input.boundedness(),
        );
        Arc::new(Self { input, properties: Arc::new(properties) })
    }
}

impl DisplayAs for ConcatenateExec {
    fn fmt_as(&self, _format: DisplayFormatType, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

impl ExecutionPlan for ConcatenateExec {
    fn name(&self) -> &str {
        Self::static_name()
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        vec![&self.input]
    }

    fn with_new_children(self: Arc<Self>, mut children: Vec<Plan>) -> Result<Plan> {
        Ok(Self::wrap_input(children.swap_remove(0)))
    }

    fn apply_expressions(
        &self,
        _visit: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(&self, _partition: usize, context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let input = self.input.clone();
        let partitions = stream::iter(0..input.output_partitioning().partition_count());
        let batches =
            partitions.map(move |partition| input.execute(partition, context.clone())).try_flatten();
        Ok(Box::pin(RecordBatchStreamAdapter::new(self.schema(), batches)))
    }
}
