//! The states of `sum` and `avg`.

use std::borrow::Cow;

use arrow::array::{Array, ArrayRef, AsArray, BinaryBuilder};
use arrow::datatypes::{Float32Type, Float64Type, i256};
use restow_types::{ColumnType, Error, Result, Value, deserialize, serialize};

use super::few_groups::{count_values, has_few_groups, visit_null_rows};
use super::float_split::sum_batch;
use super::float_sum::{FloatSum, FloatSumState};
use super::keys::visit_keys;

/// An exact sum of the values of one group, and their number.
pub(super) trait GroupSum: Default {
    /// Adds each non-null value to the sum at the same position of `group_indices`, or else to `sums[0]`.
    fn add_values(sums: &mut [Self], values: &dyn Array, group_indices: Option<&[usize]>) -> Result<()>;
    fn serialize_state(&self) -> Vec<u8>;
    fn merge_state(&mut self, state: &[u8]) -> Result<()>;
    fn get_count(&self) -> u64;
    fn to_value(&self, result_type: &ColumnType) -> Result<Value>;
    fn to_float(&self) -> f64;
}

pub(super) fn serialize_sums<T: GroupSum>(sums: impl Iterator<Item = T>) -> ArrayRef {
    let mut builder = BinaryBuilder::with_capacity(0, 0);
    for sum in sums {
        builder.append_option((sum.get_count() > 0).then(|| sum.serialize_state()));
    }
    std::sync::Arc::new(builder.finish())
}

pub(super) fn merge_sums<T: GroupSum>(
    sums: &mut [T],
    states: &dyn Array,
    group_indices: Option<&[usize]>,
) -> Result<()> {
    for (row, state) in states.as_binary::<i32>().iter().enumerate() {
        if let Some(state) = state {
            sums[group_indices.map_or(0, |indices| indices[row])].merge_state(state)?;
        }
    }
    Ok(())
}

/// 256 bits hold the sum of 2^64 values of 128 bits, so no intermediate sum overflows.
#[derive(Default)]
pub(super) struct IntegerGroupSum {
    sum: i256,
    count: u64,
}

impl IntegerGroupSum {
    #[inline]
    fn add(&mut self, sum: i256, count: u64) {
        self.sum = self.sum.wrapping_add(sum);
        self.count = self.count.wrapping_add(count);
    }
}

impl GroupSum for IntegerGroupSum {
    fn add_values(sums: &mut [Self], values: &dyn Array, group_indices: Option<&[usize]>) -> Result<()> {
        if let Some(indices) = group_indices {
            return visit_keys(values, |row, value| sums[indices[row]].add(i256::from_i128(value), 1));
        }
        // Summing the halves separately shortens the carry chain.
        let (mut low, mut high) = (0u128, 0i128);
        visit_keys(values, |_, value| {
            low += u128::from(value as u64);
            high += value >> 64;
        })?;
        let sum = (i256::from_i128(high) << 64u8).wrapping_add(i256::from_parts(low, 0));
        sums[0].add(sum, (values.len() - values.null_count()) as u64);
        Ok(())
    }

    fn serialize_state(&self) -> Vec<u8> {
        serialize(&(self.sum.to_parts(), self.count))
    }

    fn merge_state(&mut self, state: &[u8]) -> Result<()> {
        let ((low, high), count) = deserialize(state)?;
        self.add(i256::from_parts(low, high), count);
        Ok(())
    }

    fn get_count(&self) -> u64 {
        self.count
    }

    fn to_value(&self, result_type: &ColumnType) -> Result<Value> {
        let value = self.sum.to_i128().and_then(|sum| match result_type {
            ColumnType::Int64 => sum.try_into().ok().map(Value::Int),
            ColumnType::UInt64 => sum.try_into().ok().map(Value::UInt),
            _ => (sum.unsigned_abs() < 10u128.pow(38)).then_some(Value::Decimal(sum)),
        });
        value.ok_or_else(|| {
            Error::invalid_input(format!(
                "the sum {} overflows {result_type}; cast the argument to a wider decimal or to DOUBLE",
                self.sum
            ))
        })
    }

    fn to_float(&self) -> f64 {
        let (low, high) = self.sum.to_parts();
        self.sum.to_i128().map_or_else(|| high as f64 * u128::MAX as f64 + low as f64, |sum| sum as f64)
    }
}

#[derive(Default)]
pub(super) struct FloatGroupSum {
    sum: FloatSum,
    count: u64,
}

/// Returns the values as `f64`, with 0.0 for each null.
fn convert_to_floats(array: &dyn Array) -> Cow<'_, [f64]> {
    let mut floats: Cow<[f64]> = match array.as_primitive_opt::<Float32Type>() {
        Some(array) => array.values().iter().map(|value| f64::from(*value)).collect(),
        None => Cow::Borrowed(array.as_primitive::<Float64Type>().values()),
    };
    visit_null_rows(array, |row| floats.to_mut()[row] = 0.0);
    floats
}

impl GroupSum for FloatGroupSum {
    fn add_values(sums: &mut [Self], values: &dyn Array, group_indices: Option<&[usize]>) -> Result<()> {
        match group_indices {
            Some(indices) => {
                count_values(values, indices, sums.len(), |group, count| sums[group].count += count)
            }
            None => sums[0].count += (values.len() - values.null_count()) as u64,
        }
        let floats = convert_to_floats(values);
        if has_few_groups(floats.len(), sums.len())
            && let Some(parts) = sum_batch(&floats, group_indices, sums.len())
        {
            for (group, parts) in sums.iter_mut().zip(parts) {
                parts.into_iter().for_each(|part| group.sum.add(part));
            }
        } else {
            for (row, value) in floats.iter().enumerate() {
                sums[group_indices.map_or(0, |indices| indices[row])].sum.add(*value);
            }
        }
        Ok(())
    }

    fn serialize_state(&self) -> Vec<u8> {
        serialize(&(self.sum.to_state(), self.count))
    }

    fn merge_state(&mut self, state: &[u8]) -> Result<()> {
        let (sum, count): (FloatSumState, u64) = deserialize(state)?;
        self.count = self.count.wrapping_add(count);
        self.sum.merge(&sum)
    }

    fn get_count(&self) -> u64 {
        self.count
    }

    fn to_value(&self, _: &ColumnType) -> Result<Value> {
        Ok(Value::Float(self.sum.round()))
    }

    fn to_float(&self) -> f64 {
        self.sum.round()
    }
}
