//! Numbers the columns that a plan reads.

use arrow::array::ArrayRef;
use arrow::compute::FilterPredicate;
use restow_format::SOURCE_BLOCK_COLUMN;
use restow_types::{Column, ColumnId, ColumnType, Error, LogicalType, MAX_COLUMN_COUNT, Result};

use crate::expression::compile::check_limit;

/// A position in the list of the columns that a scan reads.
pub(crate) type Slot = usize;

pub(crate) const ROW_ID_SLOT: Slot = 0;
/// Only a scan of a covering index reads this slot.
pub(crate) const SOURCE_BLOCK_SLOT: Slot = 1;
pub(crate) const FIRST_STORED_SLOT: Slot = 2;

pub(crate) struct SlotTable<'a> {
    declared_columns: &'a [Column],
    columns: Vec<Column>,
}

impl<'a> SlotTable<'a> {
    pub fn new(declared_columns: &'a [Column]) -> Result<Self> {
        check_limit("columns", declared_columns.len(), MAX_COLUMN_COUNT + 1)?;
        let mut columns = Vec::with_capacity(FIRST_STORED_SLOT + declared_columns.len());
        columns.push(Column::for_row_id());
        columns.push(Column {
            id: SOURCE_BLOCK_COLUMN,
            name: String::new(),
            column_type: ColumnType::UInt32,
            logical_type: None,
        });
        Ok(Self { declared_columns, columns })
    }

    /// Returns the slot of column `id`, which is new on the first call for that column.
    pub fn assign_slot(&mut self, id: ColumnId) -> Result<Slot> {
        let has_id = |column: &Column| column.id == id && id.0 as usize <= MAX_COLUMN_COUNT;
        if let Some(slot) =
            self.columns.iter().position(|column| column.id == id && id != SOURCE_BLOCK_COLUMN)
        {
            return Ok(slot);
        }
        let column = self.declared_columns.iter().find(|column| has_id(column)).ok_or_else(|| {
            Error::invalid_input(format!("the scan plan uses column {id}, which is not among its columns"))
        })?;
        column.column_type.validate()?;
        if let Some(LogicalType::Array(element_type)) = &column.logical_type {
            element_type.validate()?;
        }
        self.columns.push(column.clone());
        Ok(self.columns.len() - 1)
    }

    /// Returns the slot of a new column that no block stores.
    pub fn add_computed_column(&mut self, id: ColumnId, column_type: ColumnType) -> Slot {
        self.columns.push(Column::new(id, "", column_type));
        self.columns.len() - 1
    }

    pub fn get_column(&self, slot: Slot) -> &Column {
        &self.columns[slot]
    }

    /// Indexed by slot.
    pub fn get_columns(&self) -> &[Column] {
        &self.columns
    }

    pub fn into_columns(self) -> Vec<Column> {
        self.columns
    }
}

/// Some columns, in order of their slots.
pub(crate) struct ColumnList {
    pub slots: Vec<Slot>,
    pub ids: Vec<ColumnId>,
}

impl ColumnList {
    /// `columns` is indexed by slot.
    pub fn new(slots: Vec<Slot>, columns: &[Column]) -> Self {
        let slots = deduplicate_slots(slots);
        Self { ids: slots.iter().map(|slot| columns[*slot].id).collect(), slots }
    }
}

/// The decoded values of some rows of one zone.
pub(crate) struct DecodedRows {
    pub row_count: usize,
    /// Indexed by slot. The array of a [`crate::function_input::FunctionInput`] can have another than the stored type.
    pub arrays: Vec<Option<ArrayRef>>,
}

impl DecodedRows {
    pub fn get_array(&self, slot: Slot) -> Result<&ArrayRef> {
        self.arrays[slot].as_ref().ok_or_else(|| Error::internal(format!("slot {slot} is not decoded")))
    }

    pub fn filter_rows(&self, filter: &FilterPredicate) -> Result<Self> {
        let arrays =
            self.arrays.iter().map(|array| array.as_ref().map(|array| filter.filter(array)).transpose());
        Ok(Self { row_count: filter.count(), arrays: arrays.collect::<Result<_, _>>()? })
    }
}

pub(crate) fn deduplicate_slots(mut slots: Vec<Slot>) -> Vec<Slot> {
    slots.sort_unstable();
    slots.dedup();
    slots
}
