//! Runs the large operators of a physical plan on several cores.
//!
//! A join, a grouping and a window have no defined output order, since [`super::row_order`] sorts their output where
//! the order can show. So their inputs can be partitioned by hash, and their outputs interleaved by timing. A
//! partition keeps the order of its input, which is all that a group or a window sees.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::physical_expr::{Partitioning, PhysicalExpr};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::aggregates::{AggregateExec, AggregateMode};
use datafusion::physical_plan::coalesce_partitions::CoalescePartitionsExec;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::filter::FilterExec;
use datafusion::physical_plan::joins::{HashJoinExec, NestedLoopJoinExec, PartitionMode};
use datafusion::physical_plan::projection::ProjectionExec;
use datafusion::physical_plan::repartition::RepartitionExec;
use datafusion::physical_plan::windows::{BoundedWindowAggExec, WindowAggExec};

use super::scan_exec::ScanExec;
use super::stages::LeafExec;

/// It is constant, so that the batches that an order-sensitive function sees are the same on every machine.
const PARTITION_COUNT: usize = 8;
/// Below this, starting and feeding the partitions costs more than it saves.
const MIN_PARALLEL_ROW_COUNT: u64 = 200_000;

type Plan = Arc<dyn ExecutionPlan>;

/// Returns true if a scan or a stage under `plan` is expected to return many rows to this process.
pub(super) fn is_large(plan: &Plan) -> bool {
    let scanned_count = plan.downcast_ref::<ScanExec>().map(|scan| scan.source.estimate_row_count());
    match scanned_count.or_else(|| plan.downcast_ref::<LeafExec>()?.source.get_received_row_count()) {
        Some(row_count) => row_count >= MIN_PARALLEL_ROW_COUNT,
        None => plan.children().into_iter().any(is_large),
    }
}

/// Returns the partitions that `plan` interleaves, if it does.
fn find_partitions(plan: &Plan) -> Option<Plan> {
    plan.downcast_ref::<CoalescePartitionsExec>().map(|coalesce| coalesce.input().clone())
}

/// Distributes the batches of `plan` in turn.
pub(super) fn distribute_batches(plan: &Plan) -> Result<Plan> {
    match find_partitions(plan) {
        Some(partitions) => Ok(partitions),
        None => Ok(Arc::new(RepartitionExec::try_new(
            plan.clone(),
            Partitioning::RoundRobinBatch(PARTITION_COUNT),
        )?)),
    }
}

fn partition_rows(plan: &Plan, keys: Vec<Arc<dyn PhysicalExpr>>) -> Result<Plan> {
    let input = find_partitions(plan).unwrap_or_else(|| plan.clone());
    Ok(Arc::new(RepartitionExec::try_new(input, Partitioning::Hash(keys, PARTITION_COUNT))?))
}

/// Returns true if a projection or a filter over `input` may reorder its rows, and has more to do than select columns.
fn can_map_in_parallel(plan: &Plan, input: &Plan) -> bool {
    let computes_values = plan.is::<FilterExec>()
        || plan
            .downcast_ref::<ProjectionExec>()
            .is_some_and(|node| node.expr().iter().any(|item| !item.expr.children().is_empty()));
    let is_unordered_scan =
        input.downcast_ref::<ScanExec>().is_some_and(|scan| !scan.source.is_in_row_id_order);
    (computes_values && is_unordered_scan)
        || (plan.is::<FilterExec>() || plan.is::<ProjectionExec>()) && find_partitions(input).is_some()
}

/// The inputs of `plan` have one partition each, and so does the result.
pub(super) fn parallelize_operator(plan: Plan) -> Result<Plan> {
    let inputs: Vec<_> = plan.children().into_iter().cloned().collect();
    if !inputs.iter().any(is_large) {
        return Ok(plan);
    }
    let window_keys = (plan.downcast_ref::<BoundedWindowAggExec>().map(BoundedWindowAggExec::partition_keys))
        .or_else(|| plan.downcast_ref::<WindowAggExec>().map(WindowAggExec::partition_keys));
    let partitions: Plan = if let Some(keys) = window_keys.filter(|keys| !keys.is_empty()) {
        replace_children_if_necessary(plan, vec![partition_rows(&inputs[0], keys)?])?
    } else if let Some(node) = plan.downcast_ref::<AggregateExec>()
        && *node.mode() == AggregateMode::Single
        && node.group_expr().is_single()
        && !node.group_expr().is_empty()
    {
        Arc::new(AggregateExec::try_new(
            AggregateMode::SinglePartitioned,
            node.group_expr().clone(),
            node.aggr_expr().to_vec(),
            node.filter_expr().to_vec(),
            partition_rows(&inputs[0], node.group_expr().input_exprs())?,
            node.input_schema(),
        )?)
    } else if let Some(node) = plan.downcast_ref::<HashJoinExec>().filter(|node| !node.null_aware) {
        let (left_keys, right_keys) = node.on().iter().cloned().unzip();
        let (mode, inputs) = match is_large(node.left()) {
            true => (
                PartitionMode::Partitioned,
                vec![partition_rows(node.left(), left_keys)?, partition_rows(node.right(), right_keys)?],
            ),
            false => {
                (PartitionMode::CollectLeft, vec![node.left().clone(), distribute_batches(node.right())?])
            }
        };
        node.builder()
            .with_partition_mode(mode)
            .with_new_children(inputs)?
            .recompute_properties()
            .build_exec()?
    } else if plan.is::<NestedLoopJoinExec>() {
        replace_children_if_necessary(plan, vec![inputs[0].clone(), distribute_batches(&inputs[1])?])?
    } else if can_map_in_parallel(&plan, &inputs[0]) {
        replace_children_if_necessary(plan, vec![distribute_batches(&inputs[0])?])?
    } else {
        return Ok(plan);
    };
    Ok(Arc::new(CoalescePartitionsExec::new(partitions)))
}
