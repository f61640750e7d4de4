//! Reads the rows of the blocks that a rewrite replaces.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch, new_null_array};
use arrow::compute::kernels::substring::substring;
use arrow::compute::{cast, concat};
use arrow::datatypes::{DataType, Schema, SchemaRef};
use restow_format::{DecodedZone, StoredColumn};
use restow_types::{BlockDescriptor, Column, ColumnId, Result, TableSchema};

use crate::plan::{create_missing_column_error, get_column, get_row_count};
use crate::{ContainerView, PurgedRows};

const SAMPLE_ROW_COUNT: u64 = 1 << 14;
/// A sample reads about this many rows' chunks at most, in zones spread evenly over the input.
const MAX_SAMPLE_SCAN_ROWS: u64 = 1 << 22;
const SAMPLE_ZONES_PER_READ: usize = 32;
/// Sampled strings are truncated to this length, which bounds the memory of a sample.
const MAX_SAMPLE_VALUE_BYTES: usize = 256;

/// Returns the columns of a rewritten block: the row offset, then the table's columns.
pub fn list_rewritten_columns(schema: &TableSchema) -> Vec<StoredColumn> {
    [vec![StoredColumn::for_row_offsets()], StoredColumn::list_from_schema(schema)].concat()
}

/// Returns the arrays of [`list_rewritten_columns`] for a zone of a block with `row_offset_base`.
pub fn convert_zone(schema: &TableSchema, zone: &DecodedZone, row_offset_base: u64) -> Vec<ArrayRef> {
    let offsets = zone.row_offsets.iter().map(|offset| offset + row_offset_base as i64);
    let columns =
        schema.columns.iter().map(|column| zone.get_column_or_nulls(column.id, &column.column_type));
    std::iter::once(Arc::new(Int64Array::from_iter_values(offsets)) as ArrayRef).chain(columns).collect()
}

/// Returns the index of `column` in [`list_rewritten_columns`].
pub fn find_rewritten_column(schema: &TableSchema, column: ColumnId) -> Result<usize> {
    match schema.find_position(column) {
        None if column != ColumnId::ROW_ID => Err(create_missing_column_error(column)),
        position => Ok(position.map_or(0, |index| index + 1)),
    }
}

pub(super) struct InputRows<'a> {
    pub view: &'a ContainerView<'a>,
    pub blocks: &'a [Arc<BlockDescriptor>],
    pub arrow_schema: SchemaRef,
    /// [`Self::for_each_batch`] leaves them out.
    pub purged_rows: PurgedRows,
}

impl<'a> InputRows<'a> {
    pub fn new(view: &'a ContainerView<'a>, blocks: &'a [Arc<BlockDescriptor>]) -> Self {
        let row_offsets = Column::for_row_id();
        let fields = std::iter::once(&row_offsets).chain(&view.schema.columns).map(Column::to_stored_arrow);
        let arrow_schema = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
        Self { view, blocks, arrow_schema, purged_rows: PurgedRows::default() }
    }

    /// Returns a column of a batch that starts with [`list_rewritten_columns`].
    pub fn get_array<'b>(&self, batch: &'b RecordBatch, column: ColumnId) -> Result<&'b ArrayRef> {
        Ok(batch.column(find_rewritten_column(self.view.schema, column)?))
    }

    /// Passes each zone to `visit_batch`, with the columns of [`list_rewritten_columns`].
    pub fn for_each_batch(&self, mut visit_batch: impl FnMut(RecordBatch) -> Result<()>) -> Result<()> {
        for block in self.blocks {
            let base = block.as_data().map_or(0, |data| data.row_offset_base);
            for zone in self.view.open_data_block(block)?.iter_zones() {
                let arrays = convert_zone(self.view.schema, &zone?, base);
                let PurgedRows { container, rows } = &self.purged_rows;
                let batch = RecordBatch::try_new(self.arrow_schema.clone(), arrays)?;
                let batch = rows.filter_batch(batch, container.get_first_row_id())?;
                if batch.num_rows() > 0 {
                    visit_batch(batch)?;
                }
            }
        }
        Ok(())
    }

    /// Returns `columns` at evenly spaced rows, the first row included, in their own types or as binary.
    pub fn sample_columns(&self, columns: &[ColumnId]) -> Result<Vec<ArrayRef>> {
        let row_count: u64 = self.blocks.iter().map(|block| get_row_count(block)).sum();
        let zone_stride = row_count.div_ceil(MAX_SAMPLE_SCAN_ROWS) as usize;
        // An odd stride does not resonate with data that repeats every 2^n rows.
        let row_stride = (row_count / zone_stride as u64 / SAMPLE_ROW_COUNT) as usize | 1;
        let mut parts = vec![Vec::new(); columns.len()];
        let mut zone_counter = 0..;
        for block in self.blocks {
            let reader = self.view.open_data_block(block)?;
            let is_sampled = |_: &usize| zone_counter.next().is_some_and(|count| count % zone_stride == 0);
            let zones: Vec<_> = (0..reader.get_zone_count()).filter(is_sampled).collect();
            for zones in zones.chunks(SAMPLE_ZONES_PER_READ) {
                for (id, column_parts) in columns.iter().zip(&mut parts) {
                    let data_type = get_column(self.view.schema, *id)?.column_type.to_arrow();
                    let chunks =
                        reader.read_chunks(&zones.iter().map(|zone| (*zone, *id)).collect::<Vec<_>>())?;
                    for (zone, chunk) in zones.iter().zip(chunks) {
                        let zone_row_count = reader.get_zone_rows(*zone).len() as u32;
                        let rows: Vec<_> = (0..zone_row_count).step_by(row_stride).collect();
                        column_parts.push(truncate_values(&match chunk {
                            Some(chunk) => chunk.decode_rows(&rows)?,
                            None => new_null_array(&data_type, rows.len()),
                        })?);
                    }
                }
            }
        }
        let concatenate =
            |arrays: &Vec<ArrayRef>| Ok(concat(&arrays.iter().map(AsRef::as_ref).collect::<Vec<_>>())?);
        parts.iter().map(concatenate).collect()
    }
}

/// Converts strings to binary values, and keeps their first `MAX_SAMPLE_VALUE_BYTES`. Keeps other arrays.
pub fn truncate_values(array: &ArrayRef) -> Result<ArrayRef> {
    if !matches!(array.data_type(), DataType::Utf8 | DataType::Binary) {
        return Ok(array.clone());
    }
    Ok(substring(&cast(array, &DataType::Binary)?, 0, Some(MAX_SAMPLE_VALUE_BYTES as u64))?)
}
