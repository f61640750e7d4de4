//! Gives a join a batch size that suits the width of its rows.
//!
//! The batch size of a partition is fixed when it starts, before any row is known. So each partition runs as one
//! partition for each class of rows, all with the same build side. A batch of the probe side goes to the class of its
//! widest row plus the widest row of the build side that it can meet.

use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use arrow::array::RecordBatch;
use datafusion::common::Result;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::Partitioning;
use datafusion::physical_plan::ExecutionPlanProperties;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::joins::{
    AsOfJoinExec, CrossJoinExec, HashJoinExec, NestedLoopJoinExec, PartitionMode,
};
use futures::{StreamExt, stream};
use parking_lot::{Mutex, RwLock};

use super::build_widths::BuildWidths;
use super::row_sizes::measure_widest_row;
use super::streams::{StreamExec, create_stream, limit_rows};
use super::{BoundedExec, CLASS_BATCH_ROWS, Plan, create_class_context, select_class};
use crate::general::wrap_error;
use crate::work_limits::{check_interruption, reserve_memory};

const CLASS_COUNT: usize = CLASS_BATCH_ROWS.len();

/// A copy of a join, which has [`CLASS_COUNT`] partitions for each original one that shares its build side.
#[derive(Debug)]
pub(super) struct SharedJoin {
    join: Plan,
    probe_input: Arc<StreamExec>,
    /// It is final before the join reads its probe side.
    build_widths: Arc<RwLock<BuildWidths>>,
}

/// Distributes the probe side of one partition to the classes. Only the current class reads it.
struct Dispatcher {
    /// `None` after its end.
    input: Option<SendableRecordBatchStream>,
    /// The parts of the latest batch that have no class yet, each with the size of the widest build row that it can meet.
    parts: Vec<(RecordBatch, usize)>,
    /// The rows that the current class has not taken yet.
    remainder: Option<RecordBatch>,
    current_class: usize,
    wakers: [Option<Waker>; CLASS_COUNT],
    has_ended: [bool; CLASS_COUNT],
    /// Whether the output must keep the order of the input. A class then ends before the next one starts.
    is_ordered: bool,
    build_widths: Arc<RwLock<BuildWidths>>,
    batch_bytes: usize,
}

/// Returns the index of the input that `plan` reads completely first, if it is a join.
pub(super) fn find_build_index(plan: &Plan) -> Option<usize> {
    if plan.is::<HashJoinExec>() || plan.is::<NestedLoopJoinExec>() || plan.is::<CrossJoinExec>() {
        Some(0)
    } else {
        plan.is::<AsOfJoinExec>().then_some(1)
    }
}

pub(super) fn execute_join(
    node: &BoundedExec,
    build_index: usize,
    partition: usize,
    context: Arc<TaskContext>,
    batch_bytes: usize,
) -> Result<SendableRecordBatchStream> {
    let operator = &node.operator;
    let is_partitioned = |join: &HashJoinExec| *join.partition_mode() == PartitionMode::Partitioned;
    let mut first_partition = 0;
    let shared = if operator.downcast_ref().is_some_and(is_partitioned) {
        SharedJoin::new(operator, build_index, partition, 1, &context, batch_bytes)?
    } else {
        first_partition = partition * CLASS_COUNT;
        let partition_count = operator.output_partitioning().partition_count();
        match &mut *node.wrapper.shared_join.lock() {
            Some(shared) => shared.clone(),
            slot => slot
                .insert(SharedJoin::new(operator, build_index, 0, partition_count, &context, batch_bytes)?)
                .clone(),
        }
    };
    let dispatcher = Arc::new(Mutex::new(Dispatcher {
        input: Some(operator.children()[1 - build_index].execute(partition, context.clone())?),
        parts: Vec::new(),
        remainder: None,
        current_class: 0,
        wakers: Default::default(),
        has_ended: Default::default(),
        is_ordered: operator.output_ordering().is_some(),
        build_widths: shared.build_widths.clone(),
        batch_bytes,
    }));
    let probe_schema = operator.children()[1 - build_index].schema();
    let mut outputs = Vec::new();
    for class in 0..CLASS_COUNT {
        let dispatcher = dispatcher.clone();
        let input = stream::poll_fn(move |task| dispatcher.lock().poll_batch(class, task));
        shared.probe_input.set_stream(first_partition + class, create_stream(probe_schema.clone(), input));
        outputs.push(shared.join.execute(first_partition + class, create_class_context(&context, class))?);
    }
    let batches = stream::poll_fn(move |task| poll_outputs(&mut outputs, task));
    Ok(limit_rows(create_stream(operator.schema(), batches), operator.fetch()))
}

/// Returns a batch of the first stream that has one, and removes the streams that have ended.
fn poll_outputs(
    outputs: &mut Vec<SendableRecordBatchStream>,
    task: &mut Context,
) -> Poll<Option<Result<RecordBatch>>> {
    let mut index = 0;
    while let Some(output) = outputs.get_mut(index) {
        match output.poll_next_unpin(task) {
            Poll::Ready(None) => drop(outputs.remove(index)),
            Poll::Pending => index += 1,
            item => return item,
        }
    }
    if outputs.is_empty() { Poll::Ready(None) } else { Poll::Pending }
}

impl SharedJoin {
    fn new(
        operator: &Plan,
        build_index: usize,
        build_partition: usize,
        probe_partition_count: usize,
        context: &Arc<TaskContext>,
        batch_bytes: usize,
    ) -> Result<Arc<Self>> {
        let inputs = operator.children();
        let create_leaf = |input: &Plan, partition_count| {
            let partitioning = Partitioning::UnknownPartitioning(partition_count);
            StreamExec::new(Arc::new(input.properties().as_ref().clone().with_partitioning(partitioning)))
        };
        let build_widths = Arc::new(RwLock::new(BuildWidths::new(operator, batch_bytes)));
        let widths = build_widths.clone();
        let batches = inputs[build_index]
            .execute(build_partition, context.clone())?
            .map(move |batch| batch.and_then(|batch| widths.write().record_batch(&batch).map(|()| batch)));
        let build_input = create_leaf(inputs[build_index], 1);
        build_input.set_stream(0, create_stream(inputs[build_index].schema(), batches));
        let probe_input = create_leaf(inputs[1 - build_index], probe_partition_count * CLASS_COUNT);
        let mut leaves: Vec<Plan> = vec![build_input, probe_input.clone()];
        leaves.swap(0, build_index);
        let join = match operator.downcast_ref::<HashJoinExec>() {
            Some(join) => {
                let builder = join.builder().reset_state().with_partition_mode(PartitionMode::CollectLeft);
                builder.with_new_children(leaves)?.build_exec()?
            }
            None => replace_children_if_necessary(operator.clone(), leaves)?,
        };
        Ok(Arc::new(Self { join, probe_input, build_widths }))
    }
}

impl Dispatcher {
    fn poll_batch(&mut self, class: usize, task: &mut Context) -> Poll<Option<Result<RecordBatch>>> {
        while class == self.current_class
            && let Some(input) = &mut self.input
        {
            check_interruption().map_err(wrap_error)?;
            if let Some(batch) = self.remainder.take() {
                // A cross join and a nested loop join copy one row to a whole batch of the probe side.
                let row_count = batch.num_rows().min(CLASS_BATCH_ROWS[class]);
                self.remainder = (row_count < batch.num_rows())
                    .then(|| batch.slice(row_count, batch.num_rows() - row_count));
                return Poll::Ready(Some(Ok(batch.slice(0, row_count))));
            }
            if let Some((batch, build_row_bytes)) = self.parts.pop() {
                self.assign_batch(batch, build_row_bytes)?;
                continue;
            }
            match ready!(input.poll_next_unpin(task)?) {
                Some(batch) => self.parts = self.build_widths.read().split_batch(batch, self.is_ordered)?,
                None => {
                    self.input = None;
                    // The unmatched rows of the build side follow, and can be of any width.
                    let row_bytes = self.build_widths.read().get_max_row_bytes();
                    self.current_class = self.current_class.max(select_class(row_bytes, self.batch_bytes));
                    self.wake_classes();
                }
            }
        }
        // The class that ends last returns the unmatched rows of the build side, so it should be the current one.
        let is_last = (0..CLASS_COUNT).all(|other| other == class || self.has_ended[other]);
        let has_ended = self.is_ordered && class < self.current_class
            || self.input.is_none() && (class != self.current_class || is_last);
        if !has_ended {
            self.wakers[class] = Some(task.waker().clone());
            return Poll::Pending;
        }
        self.has_ended[class] = true;
        self.wake_classes();
        Poll::Ready(None)
    }

    fn assign_batch(&mut self, batch: RecordBatch, build_row_bytes: usize) -> Result<()> {
        let row_bytes = build_row_bytes + measure_widest_row(&batch);
        if row_bytes > self.batch_bytes {
            reserve_memory("one row of a join", row_bytes)?;
        }
        let class = select_class(row_bytes, self.batch_bytes);
        if class > self.current_class || class < self.current_class && !self.is_ordered {
            self.current_class = class;
            self.wake_classes();
        }
        self.remainder = Some(batch);
        Ok(())
    }

    fn wake_classes(&mut self) {
        self.wakers.iter_mut().filter_map(Option::take).for_each(Waker::wake);
    }
}
