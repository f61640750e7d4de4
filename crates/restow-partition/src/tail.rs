//! The newest rows of a partition, unsorted and not encoded.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use arrow::array::{Array, MutableArrayData, RecordBatch, make_array};
use arrow::compute::concat_batches;
use restow_format::{MAX_ZONE_ROWS, compute_statistics};
use restow_types::{ColumnStatistics, Result};

use crate::segment_writer::measure_batch;

/// Appended rows are copied out of their shared batches once they have this size, or this many slices.
const MIN_BATCH_BYTES: usize = 128 << 10;
const MAX_SLICE_COUNT: usize = 8;
/// Each batch has a fixed cost for a query, so smaller ones are joined.
const MAX_JOINED_BATCH_BYTES: usize = 256 << 10;
/// A slice of a larger batch is copied at once, so that a few rows do not keep it in memory.
const MAX_SHARED_BATCH_BYTES: usize = 1 << 20;

/// Some rows of a batch that holds the new rows of many partitions. An append gives each partition of a large cluster
/// only a few rows, whose own arrays would cost far more than their values.
#[derive(Clone)]
pub struct RowSlice {
    batch: Arc<RecordBatch>,
    batch_bytes: usize,
    rows: Range<usize>,
}

impl From<RecordBatch> for RowSlice {
    fn from(batch: RecordBatch) -> Self {
        Self { batch_bytes: measure_batch(&batch), rows: 0..batch.num_rows(), batch: Arc::new(batch) }
    }
}

impl RowSlice {
    pub fn count_rows(&self) -> usize {
        self.rows.len()
    }

    /// Takes each row to have the mean size of the batch's.
    pub fn estimate_bytes(&self) -> usize {
        self.batch_bytes * self.rows.len() / self.batch.num_rows().max(1)
    }

    /// Removes and returns the first `row_count` rows, or `None` if there are fewer.
    pub fn split_first_rows(&mut self, row_count: usize) -> Option<Self> {
        let start = self.rows.start;
        self.rows.start = Some(start + row_count).filter(|end| *end <= self.rows.end)?;
        Some(Self { rows: start..self.rows.start, ..self.clone() })
    }

    /// Copies `slices`, which have the same columns, into one batch. Returns `None` if there are none.
    pub fn join_slices<'a>(slices: impl Iterator<Item = &'a Self> + Clone) -> Result<Option<RecordBatch>> {
        let Some(first) = slices.clone().next() else { return Ok(None) };
        let row_count = slices.clone().map(Self::count_rows).sum();
        if row_count == first.rows.len() && row_count == first.batch.num_rows() {
            return Ok(Some(RecordBatch::clone(&first.batch)));
        }
        let join_column = |column: usize| {
            let arrays = Vec::from_iter(slices.clone().map(|slice| slice.batch.column(column).to_data()));
            let mut output = MutableArrayData::new(arrays.iter().collect(), false, row_count);
            for (index, slice) in slices.clone().enumerate() {
                output.try_extend(index, slice.rows.start, slice.rows.end)?;
            }
            let mut array = make_array(output.freeze());
            array.shrink_to_fit();
            Ok(array)
        };
        let columns = (0..first.batch.num_columns()).map(join_column).collect::<Result<_>>()?;
        Ok(Some(RecordBatch::try_new(first.batch.schema(), columns)?))
    }

    fn compute_statistics(&self, position: usize) -> Result<ColumnStatistics> {
        compute_statistics(&self.batch.column(position).slice(self.rows.start, self.rows.len()))
    }

    pub fn to_batch(&self) -> RecordBatch {
        self.batch.slice(self.rows.start, self.rows.len())
    }
}

#[derive(Default)]
pub(crate) struct Tail {
    batches: Arc<[RecordBatch]>,
    batch_bytes: usize,
    /// The rows after those of `batches`.
    slices: Vec<RowSlice>,
    /// For each column. Those that a query has asked for are kept current as rows are added.
    statistics: Vec<OnceLock<ColumnStatistics>>,
}

impl Tail {
    fn from_batches(batches: Vec<RecordBatch>) -> Self {
        Self {
            batch_bytes: batches.iter().map(measure_batch).sum(),
            batches: batches.into(),
            ..Self::default()
        }
    }

    pub fn count_rows(&self) -> usize {
        let batch_row_counts = self.batches.iter().map(RecordBatch::num_rows);
        batch_row_counts.chain(self.slices.iter().map(RowSlice::count_rows)).sum()
    }

    pub fn estimate_bytes(&self) -> usize {
        self.batch_bytes + self.slices.iter().map(RowSlice::estimate_bytes).sum::<usize>()
    }

    pub fn list_batches(&self) -> Result<Vec<RecordBatch>> {
        Ok(self.batches.iter().cloned().chain(RowSlice::join_slices(self.slices.iter())?).collect())
    }

    pub fn with_rows(&self, rows: Vec<RowSlice>) -> Result<Arc<Self>> {
        let has_large_batch = rows.iter().any(|slice| slice.batch_bytes > MAX_SHARED_BATCH_BYTES);
        let mut statistics = self.statistics.clone();
        statistics.resize_with(rows.first().map_or(0, |slice| slice.batch.num_columns()), OnceLock::new);
        for (position, statistics) in statistics.iter_mut().enumerate() {
            if let Some(statistics) = statistics.get_mut() {
                rows.iter()
                    .try_for_each(|it| it.compute_statistics(position).map(|it| statistics.merge(&it)))?;
            }
        }
        let slices = self.slices.iter().cloned().chain(rows).collect();
        let mut tail = Self { batches: self.batches.clone(), slices, statistics, ..*self };
        if has_large_batch
            || tail.slices.len() >= MAX_SLICE_COUNT
            || tail.estimate_bytes() - tail.batch_bytes >= MIN_BATCH_BYTES
        {
            let mut batches = tail.list_batches()?;
            tail.slices.clear();
            tail.batch_bytes += batches.last().map_or(0, measure_batch);
            // The sizes halve toward the end, so the batches and the copies of each row are both few.
            while let [.., previous, last] = &batches[..]
                && previous.num_rows() < 2 * last.num_rows()
                && measure_batch(previous) + measure_batch(last) <= MAX_JOINED_BATCH_BYTES
            {
                let joined = concat_batches(last.schema_ref(), [previous, last])?;
                batches.splice(batches.len() - 2.., [joined]);
            }
            tail.batches = batches.into();
        }
        Ok(Arc::new(tail))
    }

    pub fn without_first_rows(&self, mut row_count: usize) -> Arc<Self> {
        let mut skip_rows = |length: usize| {
            let skipped_count = row_count.min(length);
            row_count -= skipped_count;
            (skipped_count < length).then_some(skipped_count)
        };
        let batches = Vec::from_iter(self.batches.iter().filter_map(|batch| {
            skip_rows(batch.num_rows()).map(|count| batch.slice(count, batch.num_rows() - count))
        }));
        let slices = self.slices.iter().filter_map(|slice| {
            let count = skip_rows(slice.count_rows())?;
            Some(RowSlice { rows: slice.rows.start + count..slice.rows.end, ..slice.clone() })
        });
        let statistics = vec![OnceLock::new(); self.statistics.len()];
        Arc::new(Self { slices: slices.collect(), statistics, ..Self::from_batches(batches) })
    }

    /// Replaces the first `row_count` rows by `batches`.
    pub fn with_first_batches(&self, row_count: usize, mut batches: Vec<RecordBatch>) -> Arc<Self> {
        let rest = self.without_first_rows(row_count);
        batches.retain(|batch| batch.num_rows() > 0);
        batches.extend(rest.batches.iter().cloned());
        Arc::new(Self {
            slices: rest.slices.clone(),
            statistics: rest.statistics.clone(),
            ..Self::from_batches(batches)
        })
    }

    /// Returns the statistics of the column at `position`, over all rows.
    pub fn find_statistics(&self, position: usize) -> Option<&ColumnStatistics> {
        let slot = self.statistics.get(position)?;
        if slot.get().is_none() {
            let mut statistics = ColumnStatistics::default();
            let parts = self.batches.iter().map(|batch| compute_statistics(batch.column(position)));
            for part in parts.chain(self.slices.iter().map(|slice| slice.compute_statistics(position))) {
                statistics.merge(&part.ok()?);
            }
            _ = slot.set(statistics);
        }
        slot.get()
    }

    pub fn list_zones(&self) -> Vec<(&RecordBatch, Range<usize>)> {
        let batches = self.batches.iter().map(|batch| (batch, 0..batch.num_rows()));
        let slices = self.slices.iter().map(|slice| (&*slice.batch, slice.rows.clone()));
        let zones = batches.chain(slices).flat_map(|(batch, Range { start, end })| {
            (start..end)
                .step_by(MAX_ZONE_ROWS)
                .map(move |start| (batch, start..end.min(start + MAX_ZONE_ROWS)))
        });
        zones.rev().collect()
    }
}
