//! Sorts each class of rows with a batch size of its own, and merges the results.
//!
//! A merge holds a few batches of each sorted run in memory, so a sort can spill only if its batches are small. The
//! keys of every sort are unique, so the order does not depend on the classes.

use std::sync::Arc;

use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::{concat_batches, take_record_batch};
use arrow::datatypes::SchemaRef;
use datafusion::common::runtime::JoinSet;
use datafusion::common::utils::memory::get_record_batch_memory_size;
use datafusion::common::{DataFusionError, Result};
use datafusion::execution::memory_pool::MemoryConsumer;
use datafusion::execution::{SendableRecordBatchStream, TaskContext};
use datafusion::physical_expr::expressions::{DynamicFilterPhysicalExpr, lit};
use datafusion::physical_expr::{EquivalenceProperties, LexOrdering, Partitioning};
use datafusion::physical_plan::common::spawn_buffered;
use datafusion::physical_plan::execution_plan::{Boundedness, EmissionType};
use datafusion::physical_plan::metrics::{BaselineMetrics, ExecutionPlanMetricsSet};
use datafusion::physical_plan::sorts::sort::SortExec;
use datafusion::physical_plan::sorts::sort_preserving_merge::SortPreservingMergeExec;
use datafusion::physical_plan::sorts::streaming_merge::StreamingMergeBuilder;
use datafusion::physical_plan::{
    ExecutionPlan, ExecutionPlanProperties, PlanProperties, TopK, TopKDynamicFilters,
};
use futures::channel::mpsc;
use futures::{SinkExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use restow_scan::take_rows;

use super::packed_sort::sort_to_indices;
use super::row_sizes::{group_rows, measure_rows, measure_widest_row};
use super::streams::{StreamExec, create_stream, limit_rows};
use super::{
    BATCH_SHARE_DIVISOR, BoundedExec, CLASS_BATCH_ROWS, create_class_context, get_limit_bytes, select_class,
    try_hold_bytes,
};
use crate::general::wrap_error;

/// Each of eight partitions can merge 16 runs, and holds four batches of each. That is half of the query's memory.
const SORTED_BATCH_SHARE_DIVISOR: usize = 1024;
/// A sorter reserves twice the size of an input batch, and cannot spill before it has one.
const INPUT_BATCH_SHARE_DIVISOR: usize = 256;
/// A row stays in the class of its batch's average row unless it is this many times too wide for it.
const WIDTH_TOLERANCE_FACTOR: usize = 4;
/// A sort whose input is within this share of the query's memory, and this size, needs no runs and no merge.
const PACKED_SHARE_DIVISOR: usize = 16;
const MAX_PACKED_BYTES: usize = 64 << 20;
/// A larger one needs none either while the whole query is within this share.
const IDLE_SHARE_DIVISOR: usize = 3;
/// Such a sort holds this many bytes of keys and indices for each row.
const PACKED_ROW_BYTES: usize = 20;

/// A top-k also holds the keys of its rows, the entries of its heap, and about as many replaced rows as current ones.
const TOP_K_OVERHEAD_FACTOR: usize = 4;
/// The start of the name under which a [`TopK`] reserves memory.
const TOP_K_CONSUMER_PREFIX: &str = "TopK[";

/// A sorted stream whose input has been read completely.
struct SortedRows {
    batches: SendableRecordBatchStream,
    /// The class whose batch size suits a merge with other rows.
    class: usize,
}

#[derive(Clone)]
struct Sorter {
    schema: SchemaRef,
    keys: LexOrdering,
    context: Arc<TaskContext>,
}

pub(super) fn execute_sort(
    sort: &SortExec,
    partition: usize,
    context: Arc<TaskContext>,
    output_bytes: usize,
) -> Result<SendableRecordBatchStream> {
    let input = sort.input().execute(partition, context.clone())?;
    let sorter = Sorter { schema: sort.schema(), keys: sort.expr().clone(), context };
    if let Some(row_count) = sort.fetch() {
        let batches = sorter.select_first_rows(input, row_count, output_bytes);
        return Ok(create_stream(sort.schema(), batches.try_flatten_stream()));
    }
    let batches = sorter.sort_rows(input).map_ok(move |rows| rows.join_short_batches(output_bytes).batches);
    Ok(create_stream(sort.schema(), batches.try_flatten_stream()))
}

pub(super) fn execute_merge(
    merge: &SortPreservingMergeExec,
    context: Arc<TaskContext>,
    output_bytes: usize,
) -> Result<SendableRecordBatchStream> {
    let input = merge.input().downcast_ref::<BoundedExec>();
    let Some(sort) = input.and_then(|input| input.operator.downcast_ref::<SortExec>()) else {
        return merge.execute(0, context);
    };
    let partitions = 0..sort.input().output_partitioning().partition_count();
    let inputs: Vec<_> = partitions
        .map(|partition| sort.input().execute(partition, context.clone()))
        .collect::<Result<_>>()?;
    let sorter = Sorter { schema: sort.schema(), keys: sort.expr().clone(), context };
    let merge_partitions = async move {
        let mut tasks = JoinSet::new();
        for input in inputs {
            tasks.spawn(sorter.clone().sort_rows(input));
        }
        let mut parts = Vec::new();
        while let Some(result) = tasks.join_next().await {
            let rows = result.map_err(|error| DataFusionError::ExecutionJoin(error.into()))??;
            parts.push(SortedRows { batches: spawn_buffered(rows.batches, 1), ..rows });
        }
        Ok(sorter.merge_rows(parts)?.join_short_batches(output_bytes).batches)
    };
    Ok(create_stream(merge.schema(), merge_partitions.try_flatten_stream()))
}

impl Sorter {
    fn get_batch_bytes(&self) -> usize {
        get_limit_bytes(&self.context) / SORTED_BATCH_SHARE_DIVISOR
    }

    /// Runs a top-k, which cannot spill. If it fills the query's memory, its rows and the rest of `input` are sorted.
    async fn select_first_rows(
        self,
        mut input: SendableRecordBatchStream,
        row_count: usize,
        output_bytes: usize,
    ) -> Result<SendableRecordBatchStream> {
        let key_values = self.keys.iter().map(|key| key.expr.clone()).collect();
        let bound = Arc::new(DynamicFilterPhysicalExpr::new(key_values, lit(true)));
        let mut top_k = TopK::try_new(
            0,
            input.schema(),
            Vec::new(),
            self.keys.clone(),
            row_count,
            self.context.session_config().batch_size(),
            self.context.runtime_env(),
            &ExecutionPlanMetricsSet::new(),
            Arc::new(TopKDynamicFilters::new(bound).into()),
        )?;
        while let Some(batch) = input.try_next().await? {
            let must_spill = match top_k.insert_batch(batch.clone()) {
                // It reserves the memory for a batch after it has inserted the rows.
                Err(DataFusionError::ResourcesExhausted(cause))
                    if cause.starts_with(TOP_K_CONSUMER_PREFIX) =>
                {
                    true
                }
                result => result.map(|()| self.starves_input(&batch, row_count))?,
            };
            if must_spill {
                let remaining = create_stream(input.schema(), top_k.emit()?.chain(input));
                let sorted = self.sort_rows(remaining).await?.join_short_batches(output_bytes);
                return Ok(limit_rows(sorted.batches, Some(row_count)));
            }
        }
        drop(input);
        top_k.emit()
    }

    /// Returns whether the operators below a top-k of `row_count` rows like those of `batch` may lack the memory for their
    /// next batch, and the top-k can be what holds it.
    fn starves_input(&self, batch: &RecordBatch, row_count: usize) -> bool {
        let limit_bytes = get_limit_bytes(&self.context);
        if self.context.memory_pool().reserved() <= limit_bytes - limit_bytes / BATCH_SHARE_DIVISOR {
            return false;
        }
        let byte_count: usize = measure_rows(batch.columns(), batch.num_rows()).iter().sum();
        let row_bytes = byte_count / batch.num_rows().max(1);
        row_count.saturating_mul(row_bytes * TOP_K_OVERHEAD_FACTOR) > limit_bytes / 2
    }

    async fn sort_rows(self, input: SendableRecordBatchStream) -> Result<SortedRows> {
        let max_bytes = MAX_PACKED_BYTES.min(get_limit_bytes(&self.context) / PACKED_SHARE_DIVISOR);
        let reservation = MemoryConsumer::new("a sort").register(self.context.memory_pool());
        let mut input = input.fuse();
        let mut batches = Vec::new();
        while let Some(batch) = input.try_next().await? {
            let byte_count = get_record_batch_memory_size(&batch) + batch.num_rows() * PACKED_ROW_BYTES;
            let is_narrow =
                select_class(measure_widest_row(&batch), self.get_batch_bytes() * WIDTH_TOLERANCE_FACTOR)
                    == 0;
            batches.push(batch);
            let byte_count = reservation.size() + byte_count;
            let try_hold_rows = || match byte_count <= max_bytes {
                true => reservation.try_resize(byte_count).is_ok(),
                false => try_hold_bytes(&reservation, byte_count, &self.context, IDLE_SHARE_DIVISOR),
            };
            if !is_narrow || !try_hold_rows() {
                drop(reservation);
                let rows = create_stream(self.schema.clone(), stream::iter(batches).map(Ok).chain(input));
                return self.sort_in_runs(rows).await;
            }
        }
        let rows = concat_batches(&self.schema, &std::mem::take(&mut batches))?;
        let mut order = UInt32Array::from(Vec::<u32>::new());
        if rows.num_rows() > 0 {
            let keys = self.keys.iter().map(|key| key.evaluate_to_sort_column(&rows));
            order = sort_to_indices(&keys.collect::<Result<Vec<_>>>()?)?;
        }
        let starts = stream::iter((0..order.len()).step_by(CLASS_BATCH_ROWS[0]));
        let take_batch = move |start: usize| {
            let _held = &reservation;
            take_rows(&rows, &order.slice(start, CLASS_BATCH_ROWS[0].min(order.len() - start)))
                .map_err(wrap_error)
        };
        Ok(SortedRows { batches: create_stream(self.schema.clone(), starts.map(take_batch)), class: 0 })
    }

    async fn sort_in_runs(self, mut input: SendableRecordBatchStream) -> Result<SortedRows> {
        let (class_sender, class_receiver) = mpsc::unbounded();
        let sorter = &self;
        let distribute_rows = async move {
            let mut senders = CLASS_BATCH_ROWS.map(|_| None);
            let mut class_bytes = CLASS_BATCH_ROWS.map(|_| 0);
            while let Some(batch) = input.try_next().await? {
                for (class, rows, byte_count) in sorter.split_batch(&batch) {
                    let sender = senders[class].get_or_insert_with(|| {
                        let (sender, receiver) = mpsc::channel(0);
                        _ = class_sender.unbounded_send(sorter.sort_class(class, receiver));
                        sender
                    });
                    class_bytes[class] += byte_count;
                    let part = rows.map_or(Ok(batch.clone()), |rows| take_record_batch(&batch, &rows))?;
                    // It fails only if the sorter has, whose error then ends the sort.
                    _ = sender.send(part).await;
                }
            }
            Ok::<_, DataFusionError>(class_bytes)
        };
        let sort_classes = class_receiver.buffer_unordered(CLASS_BATCH_ROWS.len()).try_collect::<Vec<_>>();
        let (class_bytes, mut parts) = futures::try_join!(distribute_rows, sort_classes)?;
        // A few wide rows fit in any batch.
        for part in parts.iter_mut().filter(|part| class_bytes[part.class] <= self.get_batch_bytes()) {
            part.class = 0;
        }
        self.merge_rows(parts)
    }

    /// Returns the class, the rows and the size of each part of `batch`. `None` stands for all rows.
    fn split_batch(&self, batch: &RecordBatch) -> Vec<(usize, Option<UInt32Array>, usize)> {
        let sizes = measure_rows(batch.columns(), batch.num_rows());
        let Some(max_row_bytes) = sizes.iter().copied().max() else { return Vec::new() };
        let byte_count: usize = sizes.iter().sum();
        let batch_bytes = self.get_batch_bytes();
        let batch_class = select_class(byte_count / sizes.len(), batch_bytes);
        let classify_row =
            |size: usize| select_class(size / WIDTH_TOLERANCE_FACTOR, batch_bytes).max(batch_class);
        let max_part_bytes = get_limit_bytes(&self.context) / INPUT_BATCH_SHARE_DIVISOR;
        if classify_row(max_row_bytes) == batch_class && get_record_batch_memory_size(batch) <= max_part_bytes
        {
            return vec![(batch_class, None, byte_count)];
        }
        let mut class_rows = CLASS_BATCH_ROWS.map(|_| Vec::new());
        for (row, size) in sizes.iter().enumerate() {
            class_rows[classify_row(*size)].push(row as u32);
        }
        let mut parts = Vec::new();
        for (class, rows) in class_rows.iter().enumerate() {
            let sizes = Vec::from_iter(rows.iter().map(|row| sizes[*row as usize]));
            for (range, byte_count) in group_rows(&sizes, max_part_bytes) {
                parts.push((class, Some(rows[range].to_vec().into()), byte_count));
            }
        }
        parts
    }

    async fn sort_class(&self, class: usize, input: mpsc::Receiver<RecordBatch>) -> Result<SortedRows> {
        let leaf = StreamExec::new(Arc::new(PlanProperties::new(
            EquivalenceProperties::new(self.schema.clone()),
            Partitioning::UnknownPartitioning(1),
            EmissionType::Incremental,
            Boundedness::Bounded,
        )));
        leaf.set_stream(0, create_stream(self.schema.clone(), input.map(Ok)));
        let context = create_class_context(&self.context, class);
        let mut batches = SortExec::new(self.keys.clone(), leaf).execute(0, context)?.fuse();
        let first = stream::iter(batches.try_next().await?.map(Ok));
        Ok(SortedRows { batches: create_stream(self.schema.clone(), first.chain(batches)), class })
    }

    fn merge_rows(&self, parts: Vec<SortedRows>) -> Result<SortedRows> {
        let class = parts.iter().map(|part| part.class).max().unwrap_or(0);
        let mut streams = Vec::from_iter(parts.into_iter().map(|part| part.batches));
        if streams.len() <= 1 {
            let batches =
                streams.pop().unwrap_or_else(|| create_stream(self.schema.clone(), stream::empty()));
            return Ok(SortedRows { batches, class });
        }
        let builder = StreamingMergeBuilder::new()
            .with_streams(streams)
            .with_schema(self.schema.clone())
            .with_expressions(&self.keys)
            .with_metrics(BaselineMetrics::new(&ExecutionPlanMetricsSet::new(), 0))
            .with_batch_size(CLASS_BATCH_ROWS[class])
            .with_reservation(
                MemoryConsumer::new("the merge of a sort").register(self.context.memory_pool()),
            );
        Ok(SortedRows { batches: builder.build()?, class }.join_short_batches(self.get_batch_bytes()))
    }
}

impl SortedRows {
    /// The batches have the size of the widest class. This joins consecutive ones up to `max_bytes`.
    fn join_short_batches(self, max_bytes: usize) -> Self {
        if self.class == 0 {
            return self;
        }
        let schema = self.batches.schema();
        let sized_batches = self.batches.map_ok(|batch| {
            let byte_count: usize = measure_rows(batch.columns(), batch.num_rows()).iter().sum();
            (batch, byte_count)
        });
        let joined =
            stream::try_unfold((sized_batches.fuse(), None), move |(mut input, mut next)| async move {
                let (mut batches, mut row_count, mut byte_count) = (Vec::<RecordBatch>::new(), 0, 0);
                loop {
                    if next.is_none() {
                        next = input.try_next().await?;
                    }
                    let Some((batch, bytes)) = next.take_if(|(batch, bytes)| {
                        batches.is_empty()
                            || (row_count + batch.num_rows() <= CLASS_BATCH_ROWS[0]
                                && byte_count + *bytes <= max_bytes)
                    }) else {
                        break;
                    };
                    row_count += batch.num_rows();
                    byte_count += bytes;
                    batches.push(batch);
                }
                let Some(first) = batches.first() else { return Ok::<_, DataFusionError>(None) };
                Ok(Some((concat_batches(first.schema_ref(), &batches)?, (input, next))))
            });
        Self { batches: create_stream(schema, joined), class: self.class }
    }
}
