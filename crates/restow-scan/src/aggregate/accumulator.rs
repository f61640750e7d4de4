//! One aggregate function over many groups.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, Float64Array, Int64Array};
use arrow::compute::filter;
use arrow::datatypes::Int64Type;
use restow_format::{build_array, find_min_max};
use restow_types::{ColumnType, Error, Result};

use super::extreme_bytes::ExtremeBytes;
use super::few_groups::{count_values, find_extreme_keys};
use super::keys::{
    build_array_from_keys, get_bytes_accessor, has_variable_width, visit_keys, visit_valid_rows, visit_values,
};
use super::sum::{FloatGroupSum, GroupState, IntegerGroupSum, merge_states, serialize_states};
use super::variance::GroupMoments;
use crate::AggregateFunction;
use crate::expression::compile::describe_operand_error;

/// Less than the key of any value, inverted or not.
const NO_KEY: i128 = i128::MIN;
const NO_NARROW_KEY: i64 = i64::MIN;

/// One exact aggregate over any number of groups. Its results do not depend on the order of the input.
pub struct Accumulator {
    function: AggregateFunction,
    input_type: ColumnType,
    result_type: ColumnType,
    states: States,
}

/// One state per group.
enum States {
    Counts(Vec<i64>),
    IntegerSums(Vec<IntegerGroupSum>),
    FloatSums(Vec<FloatGroupSum>),
    Moments(Vec<GroupMoments>),
    /// The greatest key, or [`NO_KEY`]. For `min`, the bits of each key are inverted, which reverses their order.
    ExtremeKeys(Vec<i128>),
    /// The same in half the memory, for keys of 64 bits, until one of them equals [`NO_NARROW_KEY`].
    NarrowExtremeKeys(Vec<i64>),
    ExtremeBytes(ExtremeBytes),
}

impl Accumulator {
    /// Fails if `function` does not apply to `input_type`. `CountDistinct` counts like `Count`, so the caller removes
    /// the duplicates.
    pub fn new(function: AggregateFunction, input_type: &ColumnType) -> Result<Self> {
        let (result_type, states) = match function {
            AggregateFunction::Count | AggregateFunction::CountDistinct => {
                (ColumnType::Int64, States::Counts(Vec::new()))
            }
            AggregateFunction::Variance { .. } | AggregateFunction::StandardDeviation { .. } => {
                if *input_type != ColumnType::Float64 {
                    return Err(describe_operand_error(function, input_type));
                }
                (ColumnType::Float64, States::Moments(Vec::new()))
            }
            AggregateFunction::Min | AggregateFunction::Max if has_variable_width(input_type) => {
                (input_type.clone(), States::ExtremeBytes(ExtremeBytes::default()))
            }
            AggregateFunction::Min | AggregateFunction::Max => {
                let states = match input_type {
                    ColumnType::Decimal { .. } | ColumnType::UInt64 => States::ExtremeKeys(Vec::new()),
                    _ => States::NarrowExtremeKeys(Vec::new()),
                };
                (input_type.clone(), states)
            }
            AggregateFunction::Sum | AggregateFunction::Avg => {
                let data_type = input_type.to_arrow();
                let sum_type = match input_type {
                    ColumnType::Decimal { scale, .. } => ColumnType::Decimal { precision: 38, scale: *scale },
                    _ if data_type.is_signed_integer() => ColumnType::Int64,
                    _ if data_type.is_unsigned_integer() => ColumnType::UInt64,
                    _ if data_type.is_floating() => ColumnType::Float64,
                    _ => return Err(describe_operand_error(function, input_type)),
                };
                let states = if data_type.is_floating() {
                    States::FloatSums(Vec::new())
                } else {
                    States::IntegerSums(Vec::new())
                };
                (if function == AggregateFunction::Sum { sum_type } else { ColumnType::Float64 }, states)
            }
        };
        Ok(Self { function, input_type: input_type.clone(), result_type, states })
    }

    /// `count` is `Int64`, `avg` and the variances are `Float64`, and `min` and `max` have the input's type. `sum` is `Int64`,
    /// `UInt64`, `Float64` or a decimal of precision 38.
    pub fn get_result_type(&self) -> &ColumnType {
        &self.result_type
    }

    /// The type of the arrays of [`Self::take_states`].
    pub fn get_state_type(&self) -> ColumnType {
        match self.states {
            States::IntegerSums(_) | States::FloatSums(_) | States::Moments(_) => ColumnType::Binary,
            _ => self.result_type.clone(),
        }
    }

    /// Adds each non-null value to the group at the same position of `group_indices`, or to group 0 if
    /// that is `None`. Every index must be below `group_count`.
    pub fn update(
        &mut self,
        values: &ArrayRef,
        group_indices: Option<&[usize]>,
        group_count: usize,
    ) -> Result<()> {
        if !matches!(self.states, States::Counts(_)) {
            check_array_type(values, &self.input_type)?;
        }
        // A `FILTER` often leaves few values.
        if let (Some(indices), Some(nulls)) = (group_indices, values.nulls())
            && nulls.null_count() > values.len() / 2
        {
            let indices = Vec::from_iter(nulls.valid_indices().map(|row| indices[row]));
            let values = filter(values, &BooleanArray::new(nulls.inner().clone(), None))?;
            return self.update(&values, Some(&indices), group_count);
        }
        self.reserve_groups(group_count);
        let is_min = self.function == AggregateFunction::Min;
        let better = if is_min { Ordering::Less } else { Ordering::Greater };
        let get_group = |row: usize| group_indices.map_or(0, |indices| indices[row]);
        match (&mut self.states, group_indices) {
            (States::Counts(counts), None) => counts[0] += (values.len() - values.null_count()) as i64,
            (States::Counts(counts), Some(indices)) => {
                count_values(values, indices, group_count, |group, count| counts[group] += count as i64)
            }
            (States::IntegerSums(sums), _) => GroupState::add_values(sums, values, group_indices)?,
            (States::FloatSums(sums), _) => GroupState::add_values(sums, values, group_indices)?,
            (States::Moments(moments), _) => GroupState::add_values(moments, values, group_indices)?,
            (States::ExtremeKeys(_) | States::NarrowExtremeKeys(_), None) => {
                if let Some((min, max)) = find_min_max(values)? {
                    let extreme = build_array(&self.input_type, [Some(if is_min { &min } else { &max })])?;
                    self.update(&extreme, Some(&[0]), group_count)?;
                }
            }
            (States::ExtremeKeys(keys), Some(indices)) => {
                let inversion = -i128::from(is_min);
                let add_key = |group: usize, key: i128| keys[group] = keys[group].max(key ^ inversion);
                visit_extreme_keys(values, indices, group_count, is_min, add_key)?;
            }
            (States::NarrowExtremeKeys(keys), Some(indices)) => {
                let inversion = -i64::from(is_min);
                let narrow_keys = &mut keys[..];
                let mut needs_wide_keys = false;
                visit_extreme_keys(values, indices, group_count, is_min, |group, key| {
                    let key = key as i64 ^ inversion;
                    needs_wide_keys |= key == NO_NARROW_KEY;
                    narrow_keys[group] = narrow_keys[group].max(key);
                })?;
                if needs_wide_keys {
                    let widen_key = |key: &i64| if *key == NO_NARROW_KEY { NO_KEY } else { (*key).into() };
                    self.states = States::ExtremeKeys(keys.iter().map(widen_key).collect());
                    return self.update(values, group_indices, group_count);
                }
            }
            (States::ExtremeBytes(extremes), _) => {
                let get_bytes = get_bytes_accessor(values);
                visit_valid_rows(values, |row| extremes.add_value(get_group(row), get_bytes(row), better));
            }
        }
        Ok(())
    }

    /// Like [`Self::update`], for the output of [`Self::take_states`].
    pub fn merge(
        &mut self,
        states: &ArrayRef,
        group_indices: Option<&[usize]>,
        group_count: usize,
    ) -> Result<()> {
        check_array_type(states, &self.get_state_type())?;
        self.reserve_groups(group_count);
        match &mut self.states {
            States::Counts(counts) => visit_values::<Int64Type>(states, |row, count| {
                let total = &mut counts[group_indices.map_or(0, |indices| indices[row])];
                *total = total.wrapping_add(count);
            }),
            States::IntegerSums(sums) => merge_states(sums, states, group_indices)?,
            States::FloatSums(sums) => merge_states(sums, states, group_indices)?,
            States::Moments(moments) => merge_states(moments, states, group_indices)?,
            States::ExtremeKeys(_) | States::NarrowExtremeKeys(_) | States::ExtremeBytes(_) => {
                self.update(states, group_indices, group_count)?
            }
        }
        Ok(())
    }

    /// Removes the first `group_count` groups and returns their partial states.
    pub fn take_states(&mut self, group_count: usize) -> Result<ArrayRef> {
        self.reserve_groups(group_count);
        match &mut self.states {
            States::Counts(counts) => Ok(Arc::new(Int64Array::from_iter_values(counts.drain(..group_count)))),
            States::IntegerSums(sums) => serialize_states(sums.drain(..group_count)),
            States::FloatSums(sums) => serialize_states(sums.drain(..group_count)),
            States::Moments(moments) => serialize_states(moments.drain(..group_count)),
            States::ExtremeKeys(keys) => {
                let inversion = -i128::from(self.function == AggregateFunction::Min);
                let removed = keys.drain(..group_count);
                let removed =
                    removed.as_slice().iter().map(|key| (*key != NO_KEY).then_some(key ^ inversion));
                build_array_from_keys(&self.result_type, removed)
            }
            States::NarrowExtremeKeys(keys) => {
                let inversion = -i64::from(self.function == AggregateFunction::Min);
                let removed = keys.drain(..group_count);
                let restore_key = |key: &i64| (*key != NO_NARROW_KEY).then_some((key ^ inversion).into());
                build_array_from_keys(&self.result_type, removed.as_slice().iter().map(restore_key))
            }
            States::ExtremeBytes(extremes) => extremes.take_values(group_count, &self.result_type),
        }
    }

    /// Removes the first `group_count` groups and returns their results. Fails if a sum is out of range.
    pub fn take_results(&mut self, group_count: usize) -> Result<ArrayRef> {
        self.reserve_groups(group_count);
        let is_average = self.function == AggregateFunction::Avg;
        let scale = match self.input_type {
            ColumnType::Decimal { scale, .. } => 10f64.powi(scale.into()),
            _ => 1.0,
        };
        let compute_mean = |sum: f64, count: u64| (count > 0).then(|| sum / (scale * count as f64));
        let finish_float = |sum: FloatGroupSum| {
            let count = sum.get_count();
            (count > 0).then(|| if is_average { sum.sum.compute_mean(count) } else { sum.sum.round() })
        };
        let results: Float64Array = match (&mut self.states, self.function) {
            (States::IntegerSums(sums), AggregateFunction::Sum) => {
                let sums = sums.drain(..group_count);
                IntegerGroupSum::check_range(sums.as_slice(), &self.result_type)?;
                let get_key = |sum: &IntegerGroupSum| (sum.get_count() > 0).then_some(sum.get_integer());
                return build_array_from_keys(&self.result_type, sums.as_slice().iter().map(get_key));
            }
            (States::IntegerSums(sums), _) => {
                sums.drain(..group_count).map(|sum| compute_mean(sum.to_float(), sum.get_count())).collect()
            }
            (States::FloatSums(sums), _) => sums.drain(..group_count).map(finish_float).collect(),
            (States::Moments(moments), AggregateFunction::Variance { is_sample }) => {
                moments.drain(..group_count).map(|moments| moments.compute_variance(is_sample)).collect()
            }
            (States::Moments(moments), AggregateFunction::StandardDeviation { is_sample }) => moments
                .drain(..group_count)
                .map(|moments| moments.compute_standard_deviation(is_sample))
                .collect(),
            _ => return self.take_states(group_count),
        };
        Ok(Arc::new(results))
    }

    /// Returns the result of each of `sums`. The accumulator sums integers or decimals, and has no group.
    pub(super) fn finish_integer_sums(
        &mut self,
        sums: impl Iterator<Item = IntegerGroupSum>,
    ) -> Result<ArrayRef> {
        let sums = Vec::from_iter(sums);
        let group_count = sums.len();
        self.states = States::IntegerSums(sums);
        self.take_results(group_count)
    }

    /// Leaves out the 280 bytes of a float sum whose terms differ greatly in magnitude.
    pub fn get_memory_size(&self) -> usize {
        match &self.states {
            States::Counts(counts) => size_of_val(&counts[..]),
            States::IntegerSums(sums) => size_of_val(&sums[..]),
            States::FloatSums(sums) => size_of_val(&sums[..]),
            States::Moments(moments) => size_of_val(&moments[..]),
            States::ExtremeKeys(keys) => size_of_val(&keys[..]),
            States::NarrowExtremeKeys(keys) => size_of_val(&keys[..]),
            States::ExtremeBytes(extremes) => extremes.get_memory_size(),
        }
    }

    /// Avoids growing in steps, for a caller that expects about `group_count` more groups.
    pub(super) fn reserve_capacity(&mut self, group_count: usize) {
        match &mut self.states {
            States::Counts(counts) => counts.reserve(group_count),
            States::IntegerSums(sums) => sums.reserve(group_count),
            States::FloatSums(sums) => sums.reserve(group_count),
            States::Moments(moments) => moments.reserve(group_count),
            States::ExtremeKeys(keys) => keys.reserve(group_count),
            States::NarrowExtremeKeys(keys) => keys.reserve(group_count),
            States::ExtremeBytes(extremes) => extremes.reserve_capacity(group_count),
        }
    }

    fn reserve_groups(&mut self, group_count: usize) {
        fn extend_states<T: Default>(states: &mut Vec<T>, group_count: usize) {
            states.resize_with(states.len().max(group_count), T::default);
        }
        match &mut self.states {
            States::Counts(counts) => extend_states(counts, group_count),
            States::IntegerSums(sums) => extend_states(sums, group_count),
            States::FloatSums(sums) => extend_states(sums, group_count),
            States::Moments(moments) => extend_states(moments, group_count),
            States::ExtremeKeys(keys) => keys.resize(keys.len().max(group_count), NO_KEY),
            States::NarrowExtremeKeys(keys) => keys.resize(keys.len().max(group_count), NO_NARROW_KEY),
            States::ExtremeBytes(extremes) => extremes.reserve_groups(group_count),
        }
    }
}

/// Calls `visit` with a group and a key, for at least the least or the greatest value of each group.
#[inline(always)]
fn visit_extreme_keys(
    values: &ArrayRef,
    group_indices: &[usize],
    group_count: usize,
    is_min: bool,
    mut visit: impl FnMut(usize, i128),
) -> Result<()> {
    let Some(keys) = find_extreme_keys(values, group_indices, group_count, is_min) else {
        return visit_keys(values, |row, key| visit(group_indices[row], key));
    };
    let keys = keys.into_iter().enumerate().filter_map(|(group, key)| Some((group, key?)));
    keys.for_each(|(group, key)| visit(group, key));
    Ok(())
}

fn check_array_type(array: &ArrayRef, expected: &ColumnType) -> Result<()> {
    if *array.data_type() != expected.to_arrow() {
        return Err(Error::internal(format!(
            "an aggregate's input has the type {}, expected {expected}",
            array.data_type()
        )));
    }
    Ok(())
}
