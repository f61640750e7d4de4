//! Measures the time, the rows and the bytes of each operator of a physical plan, for `EXPLAIN ANALYZE`.

use std::cell::Cell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use datafusion::common::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use restow_types::OperatorMetrics;

use super::measure_batch;
use super::wrapper_exec::{Wrapper, WrapperExec};

type Plan = Arc<dyn ExecutionPlan>;

thread_local! {
    /// The time of the inputs that the operator on top of this thread's stack has polled.
    static INPUT_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

type MeasuredExec = WrapperExec<Measurement>;

/// Copies of an operator add to the same metrics.
#[derive(Clone, Debug, Default)]
struct Measurement(Arc<Mutex<OperatorMetrics>>);

/// Returns a plan that counts what its operators do. No rule may follow.
pub(super) fn measure_operators(plan: Plan) -> Result<Plan> {
    let is_merge = plan.name() == "SortPreservingMergeExec";
    // A merge runs the sorts below it itself.
    let measure_input = |input: &Plan| {
        if is_merge {
            measure_inputs(input.clone(), &measure_operators)
        } else {
            measure_operators(input.clone())
        }
    };
    let operator = measure_inputs(plan, &|input| measure_input(&input))?;
    Ok(MeasuredExec::wrap_operator(operator))
}

fn measure_inputs(plan: Plan, measure_input: &dyn Fn(Plan) -> Result<Plan>) -> Result<Plan> {
    let inputs = plan.children().into_iter().cloned().map(measure_input).collect::<Result<_>>()?;
    replace_children_if_necessary(plan, inputs)
}

/// Returns the operator at the root of `plan`, and its metrics if it is measured.
pub(super) fn inspect_operator(plan: &Plan) -> (&Plan, Option<OperatorMetrics>) {
    plan.downcast_ref::<MeasuredExec>().map_or((plan, None), |it| (&it.operator, Some(*it.wrapper.0.lock())))
}

/// Adds the metrics of the operators of `plan` to `totals`, parents first.
pub(super) fn add_metrics(plan: &Plan, totals: &mut Vec<OperatorMetrics>) {
    let mut pending = vec![plan];
    let mut index = 0;
    while let Some(node) = pending.pop() {
        totals.resize(totals.len().max(index + 1), OperatorMetrics::default());
        totals[index] += inspect_operator(node).1.unwrap_or_default();
        pending.extend(node.children().into_iter().rev());
        index += 1;
    }
}

impl Wrapper for Measurement {
    fn create_copy(&self) -> Self {
        self.clone()
    }

    fn execute_operator(
        node: &MeasuredExec,
        partition: usize,
        context: Arc<TaskContext>,
    ) -> Result<SendableRecordBatchStream> {
        let mut batches = node.operator.execute(partition, context)?;
        let metrics = node.wrapper.0.clone();
        let batches = stream::poll_fn(move |context| {
            let start_time = Instant::now();
            let earlier_time = INPUT_TIME.take();
            let item = batches.poll_next_unpin(context);
            let elapsed = start_time.elapsed();
            let mut metrics = metrics.lock();
            metrics.time += elapsed.saturating_sub(INPUT_TIME.replace(earlier_time + elapsed));
            if let std::task::Poll::Ready(Some(Ok(batch))) = &item {
                metrics.row_count += batch.num_rows() as u64;
                metrics.byte_count += measure_batch(batch) as u64;
            }
            item
        });
        Ok(Box::pin(RecordBatchStreamAdapter::new(node.schema(), batches)))
    }
}
