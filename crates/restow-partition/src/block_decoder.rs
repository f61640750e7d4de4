//! Decodes all the rows of blocks straight into one array for each column.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BooleanArray, Int64Array, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::datatypes::Int64Type;
use restow_format::ColumnBuilder;
use restow_types::{Column, ColumnId, Result, RowIdSet};

use crate::SourceBlock;

pub(crate) struct BlockDecoder {
    /// The first is `_row_id`.
    column_ids: Vec<ColumnId>,
    row_ids: Vec<i64>,
    /// For the other columns.
    builders: Vec<ColumnBuilder>,
}

impl BlockDecoder {
    /// The first of `columns` is `_row_id`. It has room for `row_count` rows.
    pub fn new(columns: &[Column], row_count: usize) -> Self {
        let mut builders = Vec::from_iter(columns[1..].iter().map(|it| ColumnBuilder::new(&it.column_type)));
        builders.iter_mut().for_each(|builder| builder.reserve_rows(row_count));
        let column_ids = columns.iter().map(|column| column.id).collect();
        Self { column_ids, row_ids: Vec::with_capacity(row_count), builders }
    }

    pub fn add_block(&mut self, block: &SourceBlock) -> Result<()> {
        for zones in block.iter_zone_groups(0) {
            let zone_chunks = block.read_zone_chunks(&Vec::from_iter(zones.clone()), &self.column_ids)?;
            for (zone, chunks) in zones.zip(zone_chunks) {
                let rows = block.reader.get_zone_rows(zone);
                // Only a reordered block stores the offsets of its rows.
                match &chunks[0] {
                    Some(chunk) => {
                        let offsets = chunk.decode_all()?;
                        let offsets = offsets.as_primitive::<Int64Type>().values();
                        self.row_ids.extend(offsets.iter().map(|offset| block.row_id_base + offset));
                    }
                    None => self.row_ids.extend(rows.clone().map(|row| block.row_id_base + row as i64)),
                }
                for (builder, chunk) in self.builders.iter_mut().zip(&chunks[1..]) {
                    match chunk {
                        Some(chunk) => builder.append_chunk(chunk.as_view(), None)?,
                        None => builder.append_nulls(rows.len())?,
                    }
                }
            }
        }
        Ok(())
    }

    pub fn into_arrays(mut self) -> Vec<ArrayRef> {
        let row_ids: ArrayRef = Arc::new(Int64Array::from(self.row_ids));
        [row_ids].into_iter().chain(self.builders.iter_mut().map(ColumnBuilder::take_array)).collect()
    }
}

/// Returns the rows of `batch`, whose first column is `_row_id`, that have one of `row_ids`.
pub(crate) fn filter_rows(batch: &RecordBatch, row_ids: &RowIdSet) -> Result<RecordBatch> {
    let ids = batch.column(0).as_primitive::<Int64Type>();
    Ok(filter_record_batch(batch, &BooleanArray::from_unary(ids, |id| row_ids.contains_row(id as u64)))?)
}
