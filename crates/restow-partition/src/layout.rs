//! The columns of an index's rows, and their order within a segment.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, UInt32Array};
use arrow::compute::{LexicographicalComparator, SortColumn};
use arrow::datatypes::{Int64Type, Schema, SchemaRef};
use restow_format::{BlockStreamWriter, StoredColumn, StreamOptions, get_array_value};
use restow_rewrite::kd_tree::order_rows;
use restow_types::{
    Column, ColumnId, Error, GlobalIndexDefinition, KdTreeLayout, KeyAxis, Result, TableSchema, Value,
};

use crate::compute_keys;

/// A selective query reads about one zone of each segment, so small segments get small zones.
const ZONE_ROWS: std::ops::RangeInclusive<usize> = 256..=1024;
const MIN_ZONES_PER_SEGMENT: usize = 64;

/// A query with cold caches reads all the directories of each block that it opens, which are about 2% of it.
const BLOCK_BYTES: usize = 2 << 20;
/// About 40 kB, which a disk delivers in the time of one more request.
const STRIPE_ROWS: usize = 2048;

/// A definition with the types of its columns. Rows are batches of `columns`, the first of which is `_row_id`.
#[derive(Clone, Debug)]
pub struct IndexLayout {
    pub axes: Vec<KeyAxis>,
    pub columns: Vec<Column>,
    pub order: Option<KdTreeLayout>,
}

impl IndexLayout {
    pub fn new(definition: &GlobalIndexDefinition, schema: &TableSchema) -> Result<Self> {
        let mut columns = vec![Column::for_row_id()];
        for id in &definition.columns {
            let column = schema.get_column(*id).ok_or_else(|| create_missing_column_error(*id))?;
            columns.push(column.clone());
        }
        Ok(Self { axes: definition.axes.clone(), columns, order: definition.order.clone() })
    }

    pub fn create_schema(&self) -> SchemaRef {
        Arc::new(Schema::new(Vec::from_iter(self.columns.iter().map(Column::to_arrow))))
    }

    pub(crate) fn find_position(&self, id: ColumnId) -> Result<usize> {
        self.columns.iter().position(|column| column.id == id).ok_or_else(|| create_missing_column_error(id))
    }

    pub(crate) fn create_block_writer(&self, zone_rows: usize) -> BlockStreamWriter {
        let columns = self.columns.iter().map(StoredColumn::from).collect();
        let options = StreamOptions { zone_rows, block_bytes: BLOCK_BYTES, ..StreamOptions::default() };
        BlockStreamWriter::with_stripes(columns, options, STRIPE_ROWS)
    }

    pub(crate) fn choose_zone_rows(row_count: usize) -> usize {
        (row_count / MIN_ZONES_PER_SEGMENT).next_power_of_two().clamp(*ZONE_ROWS.start(), *ZONE_ROWS.end())
    }

    /// Returns the positions of `rows` in the order in which to store them.
    pub(crate) fn order_rows(&self, rows: &RecordBatch, zone_rows: usize) -> Result<UInt32Array> {
        let get_column = |id| -> Result<ArrayRef> { Ok(rows.column(self.find_position(id)?).clone()) };
        match &self.order {
            Some(order) => Ok(order_rows(order, zone_rows, get_column)?.into()),
            None => self.sort_rows(rows),
        }
    }

    /// Sorts by the columns of the axes, nulls first, and then by `_row_id`.
    fn sort_rows(&self, rows: &RecordBatch) -> Result<UInt32Array> {
        let get_column = |axis: &KeyAxis| Ok(rows.column(self.find_position(axis.column)?).clone());
        let columns = self.axes.iter().map(get_column).collect::<Result<Vec<_>>>()?;
        let keys = compute_keys(KeyAxis { is_hashed: false, ..self.axes[0] }, &columns[0])?;
        let row_ids = rows.column(0).as_primitive::<Int64Type>().values();
        let mut entries = Vec::from_iter((0..keys.len()).map(|row| (keys[row], row_ids[row], row as u32)));
        entries.sort_unstable_by_key(|(key, row_id, _)| i128::from(*key) << 64 | i128::from(*row_id));
        // Different strings and decimals can share a key.
        if columns.len() > 1 || columns[0].data_type().primitive_width().is_none_or(|width| width > 8) {
            let columns =
                Vec::from_iter(columns.into_iter().map(|values| SortColumn { values, options: None }));
            let comparator = LexicographicalComparator::try_new(&columns)?;
            for ties in entries.chunk_by_mut(|left, right| left.0 == right.0) {
                ties.sort_by(|left, right| comparator.compare(left.2 as usize, right.2 as usize));
            }
        }
        Ok(UInt32Array::from_iter_values(entries.into_iter().map(|(.., row)| row)))
    }

    /// Returns the value by which `row` is sorted first, if there is no `order`.
    pub(crate) fn get_sort_value(&self, rows: &RecordBatch, row: usize) -> Result<Option<Value>> {
        get_array_value(rows.column(self.find_position(self.axes[0].column)?), row)
    }
}

fn create_missing_column_error(id: ColumnId) -> Error {
    Error::invalid_input(format!("the global index names column id {id}, which it or its table lacks"))
}
