//! Adapters of the streams between operators.

use std::fmt;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use arrow::datatypes::SchemaRef;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::common::{Result, internal_datafusion_err};
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::PhysicalExpr;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::limit::LimitStream;
use datafusion::physical_plan::metrics::{BaselineMetrics, ExecutionPlanMetricsSet};
use datafusion::physical_plan::stream::RecordBatchStreamAdapter;
use datafusion::physical_plan::{DisplayAs, DisplayFormatType, ExecutionPlan, PlanProperties};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::{BATCH_ROWS, Plan};
use crate::general::wrap_error;
use crate::work_limits::check_interruption;

/// A leaf whose partitions return the streams that they were given.
pub(super) struct StreamExec {
    properties: Arc<PlanProperties>,
    streams: Mutex<Vec<Option<SendableRecordBatchStream>>>,
}

pub(super) fn create_stream(
    schema: SchemaRef,
    batches: impl Stream<Item = Result<RecordBatch>> + Send + 'static,
) -> SendableRecordBatchStream {
    Box::pin(RecordBatchStreamAdapter::new(schema, batches))
}

/// Runs one partition of `operator` with `input` in place of its only input.
pub(super) fn execute_on_stream(
    operator: &Plan,
    input: SendableRecordBatchStream,
    partition: usize,
    context: Arc<TaskContext>,
) -> Result<SendableRecordBatchStream> {
    let leaf = StreamExec::new(operator.children()[0].properties().clone());
    leaf.set_stream(partition, input);
    replace_children_if_necessary(operator.clone(), vec![leaf])?.execute(partition, context)
}

/// Replaces each batch with the slices that `slice_batch` returns. One batch can stand for hours of work.
pub(super) fn slice_batches<I: Iterator<Item = Result<RecordBatch>> + Send + 'static>(
    input: SendableRecordBatchStream,
    slice_batch: impl Fn(RecordBatch) -> I + Send + 'static,
) -> SendableRecordBatchStream {
    let schema = input.schema();
    let slices = input.map_ok(move |batch| stream::iter(slice_batch(batch))).try_flatten();
    create_stream(schema, slices.map(|slice| check_interruption().map_err(wrap_error).and(slice)))
}

pub(super) fn limit_rows(
    input: SendableRecordBatchStream,
    limit: Option<usize>,
) -> SendableRecordBatchStream {
    if limit.is_none() {
        return input;
    }
    Box::pin(LimitStream::new(input, 0, limit, BaselineMetrics::new(&ExecutionPlanMetricsSet::new(), 0)))
}

/// Concatenates consecutive batches, up to [`BATCH_ROWS`] and `max_bytes`.
pub(in crate::general) fn coalesce_batches(
    input: SendableRecordBatchStream,
    max_bytes: usize,
) -> SendableRecordBatchStream {
    let schema = input.schema();
    let read_batch = move |(mut input, mut next): (stream::Fuse<SendableRecordBatchStream>, Option<_>)| async move {
        let mut parts: Vec<RecordBatch> = Vec::new();
        let mut row_count = 0;
        let mut byte_count = 0;
        while row_count < BATCH_ROWS / 2 && byte_count < max_bytes / 2 {
            if next.is_none() {
                next = input.try_next().await?;
            }
            let Some(part) = next.take() else { break };
            if part.num_rows() == 0 {
                continue;
            }
            row_count += part.num_rows();
            // A slice keeps its whole buffers.
            byte_count += part.get_array_memory_size();
            if !parts.is_empty() && (row_count > BATCH_ROWS || byte_count > max_bytes) {
                next = Some(part);
                break;
            }
            parts.push(part);
        }
        let batch = match parts.len() {
            0 | 1 => parts.pop(),
            _ => Some(concat_batches(&input.get_ref().schema(), &parts)?),
        };
        Ok(batch.map(|batch| (batch, (input, next))))
    };
    create_stream(schema, stream::try_unfold((input.fuse(), None), read_batch).fuse())
}

impl StreamExec {
    pub fn new(properties: Arc<PlanProperties>) -> Arc<Self> {
        let streams = (0..properties.partitioning.partition_count()).map(|_| None).collect();
        Arc::new(Self { properties, streams: Mutex::new(streams) })
    }

    pub fn set_stream(&self, partition: usize, stream: SendableRecordBatchStream) {
        self.streams.lock()[partition] = Some(stream);
    }
}

impl fmt::Debug for StreamExec {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

impl DisplayAs for StreamExec {
    fn fmt_as(&self, _format: DisplayFormatType, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(self.name())
    }
}

impl ExecutionPlan for StreamExec {
    fn name(&self) -> &str {
        Self::static_name()
    }

    fn properties(&self) -> &Arc<PlanProperties> {
        &self.properties
    }

    fn children(&self) -> Vec<&Plan> {
        Vec::new()
    }

    fn with_new_children(self: Arc<Self>, _children: Vec<Plan>) -> Result<Plan> {
        Ok(self)
    }

    fn apply_expressions(
        &self,
        _visit: &mut dyn FnMut(&Arc<dyn PhysicalExpr>) -> Result<TreeNodeRecursion>,
    ) -> Result<TreeNodeRecursion> {
        Ok(TreeNodeRecursion::Continue)
    }

    fn execute(&self, partition: usize, _context: Arc<TaskContext>) -> Result<SendableRecordBatchStream> {
        let stream = self.streams.lock()[partition].take();
        stream.ok_or_else(|| {
            internal_datafusion_err!("partition {partition} of an input has already been read")
        })
    }
}
