//! Finds and removes the deleted rows of stored blocks, for purges.

use arrow::array::{AsArray, BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::datatypes::Int64Type;
use restow_types::{ColumnId, Result};

use super::DeletedRows;
use crate::DataBlockReader;

const ZONES_PER_READ: usize = 64;

impl DeletedRows {
    /// Returns whether a row of the block is deleted. `row_id_base` plus a row's local offset is its id.
    pub fn overlaps_block(&self, reader: &DataBlockReader, row_id_base: i64) -> Result<bool> {
        if reader.get_column_type(ColumnId::ROW_ID).is_none() {
            return Ok(self
                .count_rows(row_id_base as u64..row_id_base as u64 + reader.get_row_count() as u64)
                > 0);
        }
        let requests = Vec::from_iter((0..reader.get_zone_count()).map(|zone| (zone, ColumnId::ROW_ID)));
        for requests in requests.chunks(ZONES_PER_READ) {
            for chunk in reader.read_chunks(requests)?.into_iter().flatten() {
                let offsets = chunk.decode_all()?;
                let is_deleted = |offset: &i64| self.contains_row((row_id_base + offset) as u64);
                if offsets.as_primitive::<Int64Type>().values().iter().any(is_deleted) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Returns a value for each of `offsets`, true unless that offset plus `row_id_base` is deleted.
    pub fn create_live_filter(&self, offsets: &[i64], row_id_base: i64) -> BooleanArray {
        BooleanArray::from(self.mark_live_rows(row_id_base, offsets).into_buffer())
    }

    /// Returns the live rows of `batch`, whose first column has their offsets.
    pub fn filter_batch(&self, batch: RecordBatch, row_id_base: i64) -> Result<RecordBatch> {
        if !self.may_overlap(0..u64::MAX) {
            return Ok(batch);
        }
        let is_live =
            self.create_live_filter(batch.column(0).as_primitive::<Int64Type>().values(), row_id_base);
        Ok(filter_record_batch(&batch, &is_live)?)
    }
}
