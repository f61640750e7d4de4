//! The states of `sum` and `avg`.

use std::borrow::Cow;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::{Float32Type, Float64Type, Int64Type, i256};
use multiversion::multiversion;
use restow_types::{ColumnType, Error, Result};

use super::few_groups::{count_values, has_few_groups, visit_null_rows};
use super::float_split::sum_batch;
use super::float_sum::FloatSum;
use super::interner::build_byte_array;
use super::keys::{get_bytes_accessor, visit_keys};
use super::varint::{read_signed, read_unsigned, write_signed, write_unsigned};

/// The state of one group, which a page holds as a binary value. That of a group without values is empty.
pub(super) trait GroupState: Default {
    /// Adds each non-null value to the state at the same position of `group_indices`, or else to `states[0]`.
    fn add_values(states: &mut [Self], values: &dyn Array, group_indices: Option<&[usize]>) -> Result<()>;
    fn write_state(&self, output: &mut Vec<u8>);
    fn merge_state(&mut self, state: &[u8]) -> Result<()>;
    fn get_count(&self) -> u64;
}

pub(super) fn serialize_states<T: GroupState>(states: impl ExactSizeIterator<Item = T>) -> Result<ArrayRef> {
    let mut offsets = Vec::with_capacity(states.len() + 1);
    let mut bytes = Vec::with_capacity(states.len() * 4);
    offsets.push(0);
    for state in states {
        if state.get_count() > 0 {
            state.write_state(&mut bytes);
        }
        offsets.push(bytes.len());
    }
    build_byte_array(&ColumnType::Binary, &offsets, bytes, None)
}

pub(super) fn merge_states<T: GroupState>(
    totals: &mut [T],
    states: &dyn Array,
    group_indices: Option<&[usize]>,
) -> Result<()> {
    for (row, state) in (0..states.len()).map(get_bytes_accessor(states)).enumerate() {
        if !state.is_empty() && states.is_valid(row) {
            totals[group_indices.map_or(0, |indices| indices[row])].merge_state(state)?;
        }
    }
    Ok(())
}

/// The sum is `low + carry * 2^128`, so no sum of up to 2^63 values overflows.
#[derive(Clone, Default)]
pub(super) struct IntegerGroupSum {
    low: i128,
    carry: i64,
    count: u64,
}

impl IntegerGroupSum {
    #[inline(always)]
    pub fn add(&mut self, value: i128, count: u64) {
        let has_overflowed;
        (self.low, has_overflowed) = self.low.overflowing_add(value);
        if has_overflowed {
            self.carry = self.carry.wrapping_add(value.signum() as i64);
        }
        self.count = self.count.wrapping_add(count);
    }
}

/// The halves of up to 2^31 values sum without overflow, in a loop that vectorizes.
#[multiversion(targets = "simd")]
fn sum_integers(values: &dyn Array) -> Result<i128> {
    let mut low = 0i64;
    let mut high = 0i64;
    if let Some(values) = values.as_primitive_opt::<Int64Type>().filter(|values| values.null_count() == 0) {
        for value in values.values() {
            low = low.wrapping_add(value & 0xffff_ffff);
            high = high.wrapping_add(value >> 32);
        }
    } else {
        visit_keys(values, |_, value| {
            low = low.wrapping_add(i64::from(value as u32));
            high = high.wrapping_add((value >> 32) as i64);
        })?;
    }
    Ok((i128::from(high) << 32) + i128::from(low))
}

impl GroupState for IntegerGroupSum {
    fn add_values(sums: &mut [Self], values: &dyn Array, group_indices: Option<&[usize]>) -> Result<()> {
        if let Some(indices) = group_indices {
            return visit_keys(values, |row, value| sums[indices[row]].add(value, 1));
        }
        if values.data_type().is_decimal() {
            return visit_keys(values, |_, value| sums[0].add(value, 1));
        }
        sums[0].add(sum_integers(values)?, (values.len() - values.null_count()) as u64);
        Ok(())
    }

    #[inline]
    fn write_state(&self, output: &mut Vec<u8>) {
        write_unsigned(output, self.count);
        write_signed(output, self.low);
        if self.carry != 0 {
            write_signed(output, self.carry.into());
        }
    }

    #[inline(always)]
    fn merge_state(&mut self, mut state: &[u8]) -> Result<()> {
        let count = read_unsigned(&mut state)?;
        self.add(read_signed(&mut state)?, count);
        if !state.is_empty() {
            self.carry = self.carry.wrapping_add(read_signed(&mut state)? as i64);
        }
        Ok(())
    }

    fn get_count(&self) -> u64 {
        self.count
    }
}

impl IntegerGroupSum {
    fn to_wide_integer(&self) -> i256 {
        i256::from_i128(self.low).wrapping_add(i256::from_parts(0, self.carry.into()))
    }

    /// Returns the sum, which must be in range.
    pub fn get_integer(&self) -> i128 {
        self.low
    }

    /// Fails if one of `sums` is out of the range of `result_type`.
    pub fn check_range(sums: &[Self], result_type: &ColumnType) -> Result<()> {
        let range = match result_type {
            ColumnType::Int64 => i64::MIN.into()..=i64::MAX.into(),
            ColumnType::UInt64 => 0..=u64::MAX.into(),
            _ => 1 - 10i128.pow(38)..=10i128.pow(38) - 1,
        };
        sums.iter().find(|sum| sum.carry != 0 || !range.contains(&sum.low)).map_or(Ok(()), |sum| {
            Err(Error::invalid_input(format!(
                "the sum {} overflows {result_type}; cast the argument to a wider decimal or to DOUBLE",
                sum.to_wide_integer()
            )))
        })
    }

    pub fn to_float(&self) -> f64 {
        match (self.carry, i64::try_from(self.low)) {
            (0, Ok(sum)) => sum as f64,
            (0, Err(_)) => self.low as f64,
            _ => {
                let (low, high) = self.to_wide_integer().to_parts();
                high as f64 * u128::MAX as f64 + low as f64
            }
        }
    }
}

#[derive(Default)]
pub(super) struct FloatGroupSum {
    pub sum: FloatSum,
    count: u64,
}

/// Returns the values as `f64`, with 0.0 for each null.
pub(super) fn convert_to_floats(array: &dyn Array) -> Cow<'_, [f64]> {
    let mut floats: Cow<[f64]> = match array.as_primitive_opt::<Float32Type>() {
        Some(array) => array.values().iter().map(|value| f64::from(*value)).collect(),
        None => Cow::Borrowed(array.as_primitive::<Float64Type>().values()),
    };
    visit_null_rows(array, |row| floats.to_mut()[row] = 0.0);
    floats
}

pub(super) fn count_floats<T>(
    states: &mut [T],
    values: &dyn Array,
    group_indices: Option<&[usize]>,
    get_count: impl Fn(&mut T) -> &mut u64,
) {
    match group_indices {
        Some(indices) => count_values(values, indices, states.len(), |group, count| {
            *get_count(&mut states[group]) += count
        }),
        None => *get_count(&mut states[0]) += (values.len() - values.null_count()) as u64,
    }
}

pub(super) fn add_floats<T>(
    states: &mut [T],
    floats: &[f64],
    group_indices: Option<&[usize]>,
    get_sum: impl Fn(&mut T) -> &mut FloatSum,
) {
    if has_few_groups(floats.len(), states.len())
        && let Some(parts) = sum_batch(floats, group_indices, states.len())
    {
        for (state, parts) in states.iter_mut().zip(parts) {
            parts.into_iter().for_each(|part| get_sum(state).add(part));
        }
    } else {
        for (row, value) in floats.iter().enumerate() {
            get_sum(&mut states[group_indices.map_or(0, |indices| indices[row])]).add(*value);
        }
    }
}

impl GroupState for FloatGroupSum {
    fn add_values(sums: &mut [Self], values: &dyn Array, group_indices: Option<&[usize]>) -> Result<()> {
        count_floats(sums, values, group_indices, |state| &mut state.count);
        add_floats(sums, &convert_to_floats(values), group_indices, |state| &mut state.sum);
        Ok(())
    }

    fn write_state(&self, output: &mut Vec<u8>) {
        write_unsigned(output, self.count);
        self.sum.write_state(output);
    }

    fn merge_state(&mut self, mut state: &[u8]) -> Result<()> {
        self.count = self.count.wrapping_add(read_unsigned(&mut state)?);
        self.sum.merge_state(&mut state)
    }

    fn get_count(&self) -> u64 {
        self.count
    }
}
