//! A constant table that maps combinations of keys to values.

use arrow::array::{ArrayRef, UInt32Array};
use arrow::compute::take;
use restow_format::build_array;
use restow_types::{ColumnType, Error, Result, Value};

use super::WorkBudget;
use crate::aggregate::GroupTable;

/// See [`crate::Expression::Lookup`].
pub struct LookupTable {
    keys: GroupTable,
    /// One value per key, then a null.
    values: ArrayRef,
    max_value_bytes: usize,
}

impl LookupTable {
    pub fn new(
        key_types: &[ColumnType],
        keys: &[Vec<Option<Value>>],
        value_type: &ColumnType,
        values: &[Option<Value>],
    ) -> Result<Self> {
        let create_error =
            || Error::invalid_input("a lookup needs one or more inputs, and one distinct key per value");
        if keys.is_empty()
            || keys.len() != key_types.len()
            || keys.iter().any(|key| key.len() != values.len())
        {
            return Err(create_error());
        }
        let arrays = key_types
            .iter()
            .zip(keys)
            .map(|(key_type, key)| build_array(key_type, key.iter().map(Option::as_ref)));
        let mut keys = GroupTable::new(key_types);
        keys.expect_lookups();
        keys.add_rows(&arrays.collect::<Result<Vec<_>>>()?)?;
        if keys.get_group_count() != values.len() {
            return Err(create_error());
        }
        let get_length = |value: &Value| if let Value::Bytes(bytes) = value { bytes.len() } else { 0 };
        Ok(Self {
            keys,
            values: build_array(value_type, values.iter().map(Option::as_ref).chain([None]))?,
            max_value_bytes: values.iter().flatten().map(get_length).max().unwrap_or(0),
        })
    }

    pub fn find_values(&self, keys: &[ArrayRef], budget: &WorkBudget) -> Result<ArrayRef> {
        self.take_values(&self.find_indices(keys)?, budget)
    }

    /// The result is also valid for another table with the same keys.
    pub(super) fn find_indices(&self, keys: &[ArrayRef]) -> Result<UInt32Array> {
        let null_index = self.values.len() as u32 - 1;
        let mut indices = self.keys.find_groups(keys)?;
        indices.iter_mut().for_each(|index| *index = null_index.min(*index));
        Ok(indices.into())
    }

    pub(super) fn take_values(&self, indices: &UInt32Array, budget: &WorkBudget) -> Result<ArrayRef> {
        budget.charge_work((indices.len() * self.max_value_bytes) as u64)?;
        // Without the null, `take` has no validity bits to gather.
        let null_index = self.values.len() - 1;
        let has_miss = indices.values().contains(&(null_index as u32));
        Ok(take(&self.values.slice(0, null_index + usize::from(has_miss)), indices, None)?)
    }
}
