//! One aggregate function over many groups.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array};
use arrow::datatypes::Int64Type;
use restow_format::{build_array, find_min_max};
use restow_types::{ColumnType, Error, Result, Value};

use super::few_groups::{count_values, find_extreme_keys};
use super::keys::{
    build_array_from_keys, build_array_from_values, get_bytes_accessor, has_variable_width, visit_keys,
    visit_valid_rows, visit_values,
};
use super::sum::{FloatGroupSum, GroupSum, IntegerGroupSum, merge_sums, serialize_sums};
use crate::AggregateFunction;
use crate::expression::compile::describe_operand_error;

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
    ExtremeKeys(Vec<Option<i128>>),
    ExtremeBytes { values: Vec<Option<Vec<u8>>>, byte_count: usize },
}

impl Accumulator {
    /// Fails if `function` does not apply to `input_type`.
    pub fn new(function: AggregateFunction, input_type: &ColumnType) -> Result<Self> {
        let (result_type, states) = match function {
            AggregateFunction::Count => (ColumnType::Int64, States::Counts(Vec::new())),
            AggregateFunction::Min | AggregateFunction::Max if has_variable_width(input_type) => {
                (input_type.clone(), States::ExtremeBytes { values: Vec::new(), byte_count: 0 })
            }
            AggregateFunction::Min | AggregateFunction::Max => {
                (input_type.clone(), States::ExtremeKeys(Vec::new()))
            }
            AggregateFunction::Sum | AggregateFunction::Avg => {
                let data_type = input_type.to_arrow();
                let sum_type = match input_type {
                    ColumnType::Decimal { scale, .. } => ColumnType::Decimal { precision: 38, scale: *scale },
                    _ if data_type.is_signed_integer() => ColumnType::Int64,
                    _ if data_type.is_unsigned_integer() => ColumnType::UInt64,
                    _ if data_type.is_floating() => ColumnType::Float64,
                    _ => return Err(describe_operand_error(format_args!("{function:?}"), input_type)),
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

    /// `count` is `Int64`, `avg` is `Float64`, and `min` and `max` have the input's type. `sum` is `Int64`,
    /// `UInt64`, `Float64` or a decimal of precision 38.
    pub fn get_result_type(&self) -> &ColumnType {
        &self.result_type
    }

    /// The type of the arrays of [`Self::take_states`].
    pub fn get_state_type(&self) -> ColumnType {
        match self.states {
            States::IntegerSums(_) | States::FloatSums(_) => ColumnType::Binary,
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
        if self.function != AggregateFunction::Count {
            check_array_type(values, &self.input_type)?;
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
            (States::IntegerSums(sums), _) => GroupSum::add_values(sums, values, group_indices)?,
            (States::FloatSums(sums), _) => GroupSum::add_values(sums, values, group_indices)?,
            (States::ExtremeKeys(_), None) => {
                if let Some((min, max)) = find_min_max(values)? {
                    let extreme = build_array(&self.input_type, [Some(if is_min { &min } else { &max })])?;
                    self.update(&extreme, Some(&[0]), group_count)?;
                }
            }
            (States::ExtremeKeys(keys), Some(indices)) => {
                let add_key = |extreme: &mut Option<i128>, key: i128| {
                    if extreme.is_none_or(|extreme| key.cmp(&extreme) == better) {
                        *extreme = Some(key);
                    }
                };
                match find_extreme_keys(values, indices, group_count, is_min) {
                    Some(found) => keys
                        .iter_mut()
                        .zip(found)
                        .for_each(|(extreme, key)| key.into_iter().for_each(|key| add_key(extreme, key))),
                    None => visit_keys(values, |row, key| add_key(&mut keys[indices[row]], key))?,
                }
            }
            (States::ExtremeBytes { values: extremes, byte_count }, _) => {
                let get_bytes = get_bytes_accessor(values);
                visit_valid_rows(values, |row| {
                    let (bytes, extreme) = (get_bytes(row), &mut extremes[get_group(row)]);
                    if extreme.as_deref().is_none_or(|extreme| bytes.cmp(extreme) == better) {
                        *byte_count += bytes.len();
                        *byte_count -= extreme.replace(bytes.to_vec()).map_or(0, |previous| previous.len());
                    }
                });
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
            States::IntegerSums(sums) => merge_sums(sums, states, group_indices)?,
            States::FloatSums(sums) => merge_sums(sums, states, group_indices)?,
            States::ExtremeKeys(_) | States::ExtremeBytes { .. } => {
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
            States::IntegerSums(sums) => Ok(serialize_sums(sums.drain(..group_count))),
            States::FloatSums(sums) => Ok(serialize_sums(sums.drain(..group_count))),
            States::ExtremeKeys(keys) => build_array_from_keys(&self.result_type, keys.drain(..group_count)),
            States::ExtremeBytes { values, byte_count } => {
                *byte_count -= values[..group_count].iter().flatten().map(Vec::len).sum::<usize>();
                build_array_from_values(
                    &self.result_type,
                    values.drain(..group_count).map(|value| value.map(Value::Bytes)),
                )
            }
        }
    }

    /// Removes the first `group_count` groups and returns their results. Fails if a sum is out of range.
    pub fn take_results(&mut self, group_count: usize) -> Result<ArrayRef> {
        self.reserve_groups(group_count);
        let average_divisor = (self.function == AggregateFunction::Avg).then(|| match self.input_type {
            ColumnType::Decimal { scale, .. } => 10f64.powi(scale.into()),
            _ => 1.0,
        });
        match &mut self.states {
            States::IntegerSums(sums) => {
                finish_sums(sums.drain(..group_count), &self.result_type, average_divisor)
            }
            States::FloatSums(sums) => {
                finish_sums(sums.drain(..group_count), &self.result_type, average_divisor)
            }
            _ => self.take_states(group_count),
        }
    }

    /// Leaves out the 280 bytes of a float sum whose terms differ greatly in magnitude.
    pub fn get_memory_size(&self) -> usize {
        match &self.states {
            States::Counts(counts) => size_of_val(&counts[..]),
            States::IntegerSums(sums) => size_of_val(&sums[..]),
            States::FloatSums(sums) => size_of_val(&sums[..]),
            States::ExtremeKeys(keys) => size_of_val(&keys[..]),
            States::ExtremeBytes { values, byte_count } => size_of_val(&values[..]) + byte_count,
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
            States::ExtremeKeys(keys) => extend_states(keys, group_count),
            States::ExtremeBytes { values, .. } => extend_states(values, group_count),
        }
    }
}

/// `average_divisor` is `None` for `sum`. For `avg`, it converts an unscaled decimal to its value.
fn finish_sums<T: GroupSum>(
    sums: impl Iterator<Item = T>,
    result_type: &ColumnType,
    average_divisor: Option<f64>,
) -> Result<ArrayRef> {
    let finish_sum = |sum: T| match (sum.get_count(), average_divisor) {
        (0, _) => Ok(None),
        (count, Some(divisor)) => Ok(Some(Value::Float(sum.to_float() / (divisor * count as f64)))),
        (_, None) => sum.to_value(result_type).map(Some),
    };
    build_array_from_values(result_type, sums.map(finish_sum).collect::<Result<Vec<_>>>()?.into_iter())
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
