//! A constant table that maps combinations of keys to values.
//!
//! Each page's request carries it, and a client compiles its plan many times. So it stays in its packed form, and all
//! copies of an expression share what has been decoded.

use std::fmt;
use std::sync::{Arc, OnceLock};

use arrow::array::{ArrayRef, UInt32Array};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::compute::take;
use restow_format::{WireEncoding, read_wire_array, write_wire_array};
use restow_types::{ColumnType, Error, Result};
use serde::{Deserialize, Serialize};

use super::WorkBudget;
use crate::aggregate::GroupTable;
use crate::gather::{measure_longest_value, take_values};

/// The values of a [`crate::Expression::Lookup`], or one of its keys.
#[derive(Serialize, Deserialize)]
pub struct LookupColumn {
    pub column_type: ColumnType,
    row_count: u32,
    packed: Vec<u8>,
    #[serde(skip)]
    array: OnceLock<Result<ArrayRef>>,
}

#[derive(Serialize, Deserialize)]
pub struct LookupKeys {
    pub columns: Vec<LookupColumn>,
    #[serde(skip)]
    index: OnceLock<Result<GroupTable>>,
}

/// The checked form of a [`crate::Expression::Lookup`].
pub struct LookupTable {
    keys: Arc<LookupKeys>,
    values: ArrayRef,
    max_value_bytes: usize,
}

impl LookupColumn {
    /// Fails unless `values` have the Arrow type of a [`ColumnType`].
    pub fn new(values: &ArrayRef) -> Result<Self> {
        let column_type =
            ColumnType::from_arrow(values.data_type()).filter(|it| it.to_arrow() == *values.data_type());
        let column_type = column_type.ok_or_else(|| {
            Error::invalid_input(format!("a lookup cannot have the type {}", values.data_type()))
        })?;
        let mut packed = Vec::new();
        write_wire_array(&mut packed, values, WireEncoding::Packed)?;
        Ok(Self { column_type, row_count: values.len() as u32, packed, array: Ok(values.clone()).into() })
    }

    pub fn get_row_count(&self) -> usize {
        self.row_count as usize
    }

    /// The caller has limited the row count.
    pub fn decode_values(&self) -> Result<&ArrayRef> {
        let decode = || {
            self.column_type.validate()?;
            read_wire_array(&mut &self.packed[..], &self.column_type, self.get_row_count())
                .map_err(|error| Error::invalid_input(format!("a lookup is malformed: {error}")))
        };
        self.array.get_or_init(decode).as_ref().map_err(Error::clone)
    }
}

impl LookupKeys {
    pub fn new(keys: &[ArrayRef]) -> Result<Self> {
        Ok(Self {
            columns: keys.iter().map(LookupColumn::new).collect::<Result<_>>()?,
            index: OnceLock::new(),
        })
    }

    pub fn list_types(&self) -> Vec<ColumnType> {
        self.columns.iter().map(|column| column.column_type.clone()).collect()
    }

    fn get_index(&self) -> Result<&GroupTable> {
        let build_index = || {
            let arrays = self.columns.iter().map(|column| column.decode_values().cloned());
            let arrays: Vec<_> = arrays.collect::<Result<_>>()?;
            let mut index = GroupTable::new(&self.list_types());
            index.expect_lookups();
            index.add_rows(&arrays)?;
            Ok(index)
        };
        self.index.get_or_init(build_index).as_ref().map_err(Error::clone)
    }
}

impl LookupTable {
    pub fn new(keys: Arc<LookupKeys>, values: &LookupColumn) -> Result<Self> {
        if keys.columns.is_empty()
            || keys.columns.iter().any(|key| key.row_count != values.row_count)
            || keys.get_index()?.get_group_count() != values.get_row_count()
        {
            return Err(Error::invalid_input(
                "a lookup needs one or more inputs, and one distinct key per value",
            ));
        }
        let values = values.decode_values()?.clone();
        Ok(Self { keys, max_value_bytes: measure_longest_value(&values), values })
    }

    pub fn find_values(&self, keys: &[ArrayRef], budget: &WorkBudget) -> Result<ArrayRef> {
        self.take_values(&self.find_indices(keys)?, budget)
    }

    /// Returns the index that stands for a missing key. All others are less.
    pub(crate) fn get_missing_index(&self) -> u32 {
        self.values.len() as u32
    }

    /// The result is also valid for another table with the same keys.
    pub(super) fn find_indices(&self, keys: &[ArrayRef]) -> Result<UInt32Array> {
        let missing_index = self.get_missing_index();
        let mut indices = self.keys.get_index()?.find_groups(keys)?;
        indices.iter_mut().for_each(|index| *index = missing_index.min(*index));
        Ok(indices.into())
    }

    pub(crate) fn take_values(&self, indices: &UInt32Array, budget: &WorkBudget) -> Result<ArrayRef> {
        budget.charge_work((indices.len() * self.max_value_bytes) as u64)?;
        let (missing_index, indices) = (self.get_missing_index(), indices.values());
        if !indices.contains(&missing_index) {
            return take_values(&self.values, &UInt32Array::new(indices.clone(), None));
        }
        let nulls =
            NullBuffer::new(BooleanBuffer::collect_bool(indices.len(), |row| indices[row] != missing_index));
        let valid_indices = indices.iter().map(|index| if *index == missing_index { 0 } else { *index });
        Ok(take(&self.values, &UInt32Array::new(valid_indices.collect(), Some(nulls)), None)?)
    }
}

impl PartialEq for LookupColumn {
    fn eq(&self, other: &Self) -> bool {
        (&self.column_type, self.row_count, &self.packed)
            == (&other.column_type, other.row_count, &other.packed)
    }
}

impl PartialEq for LookupKeys {
    fn eq(&self, other: &Self) -> bool {
        self.columns == other.columns
    }
}

impl fmt::Debug for LookupColumn {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "LookupColumn({} rows of {})", self.row_count, self.column_type)
    }
}

impl fmt::Debug for LookupKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.columns.fmt(formatter)
    }
}
