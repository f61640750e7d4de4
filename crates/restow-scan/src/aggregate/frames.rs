//! Exact aggregates over the frames of a window, in time that does not depend on their length.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, Float64Array, Int64Array, UInt32Array};
use arrow::compute::take;
use restow_types::{ColumnType, Error, Result};

use super::Accumulator;
use super::float_sum::FloatSum;
use super::keys::{build_array_from_keys, visit_keys};
use super::sum::{FloatGroupSum, GroupState, IntegerGroupSum, convert_to_floats, merge_states};
use crate::AggregateFunction;

/// Bounds the states that are held before they become results.
const MAX_HELD_STATES: usize = 4096;

/// An aggregate from which rows can be removed, in the order in which they were added.
trait SlidingState: Default {
    type Value: Copy;

    fn add_value(&mut self, value: Self::Value);
    fn remove_value(&mut self, value: Self::Value);
}

/// Infinities and NaNs cannot be subtracted, so they are counted.
#[derive(Default)]
struct SlidingFloatSum {
    finite_sum: FloatSum,
    count: u64,
    /// Those of the NaNs, and of the positive and the negative infinities.
    non_finite_counts: [u64; 3],
}

/// The keys that can still become the greatest, in descending order.
#[derive(Default)]
struct SlidingMaximum(VecDeque<i128>);

/// Returns `function` of the values in each frame, with the bits that an [`Accumulator`] gives. Neither the starts nor the
/// ends of `frames` decrease. `values` have a type of fixed width.
///
/// `initial_states` has a result of [`Accumulator::take_states`] for each row, and each frame also includes that of its first
/// row. Frames are then not empty, and those with different starts are disjoint.
pub fn aggregate_frames(
    function: AggregateFunction,
    values: &ArrayRef,
    frames: &[Range<u32>],
    initial_states: Option<&ArrayRef>,
) -> Result<ArrayRef> {
    use AggregateFunction::{Avg, Count, Max, Min, Sum};
    let column_type = ColumnType::from_arrow(values.data_type());
    let column_type =
        column_type.ok_or_else(|| Error::internal(format!("no column has type {}", values.data_type())))?;
    let list_keys = |array: &ArrayRef, inversion: i128| {
        let mut keys = vec![0; array.len()];
        visit_keys(array, |row, key| keys[row] = key ^ inversion).map(|()| keys)
    };
    let take_first_states = |states: &ArrayRef| {
        let starts = frames.chunk_by(|left, right| left.start == right.start).map(|run| run[0].start);
        take(states, &UInt32Array::from_iter_values(starts), None)
    };
    match function {
        Count => {
            let mut counts = vec![0; values.len() + 1];
            (0..values.len()).for_each(|row| counts[row + 1] = counts[row] + i64::from(values.is_valid(row)));
            let initial_counts = initial_states.map(|states| list_keys(states, 0)).transpose()?;
            let count_frame = |frame: &Range<u32>| {
                let initial_count = initial_counts.as_ref().map_or(0, |counts| counts[frame.start as usize]);
                initial_count as i64 + counts[frame.end as usize] - counts[frame.start as usize]
            };
            Ok(Arc::new(Int64Array::from_iter_values(frames.iter().map(count_frame))))
        }
        Min | Max => {
            let inversion = -i128::from(function == Min);
            let mut first_states = Vec::new();
            if let Some(states) = initial_states.map(take_first_states).transpose()? {
                first_states.resize_with(states.len(), SlidingMaximum::default);
                visit_keys(&states, |row, key| first_states[row].add_value(key ^ inversion))?;
            }
            let get_extreme = |state: &SlidingMaximum| state.0.front().map(|key| key ^ inversion);
            let keys = list_keys(values, inversion)?;
            let extremes = Vec::from_iter(slide_frames(values, &keys, frames, first_states, get_extreme));
            build_array_from_keys(&column_type, extremes.into_iter())
        }
        Sum | Avg if values.data_type().is_floating() => {
            let floats = convert_to_floats(values);
            let sums = parse_states(initial_states.map(take_first_states).transpose()?)?;
            let first_states = sums.into_iter().map(SlidingFloatSum::from_sum).collect();
            let finish_sum = |sum: &SlidingFloatSum| sum.finish(function == Avg);
            Ok(Arc::new(Float64Array::from_iter(slide_frames(
                values,
                &floats,
                frames,
                first_states,
                finish_sum,
            ))))
        }
        Sum | Avg => {
            let keys = list_keys(values, 0)?;
            let first_states = parse_states(initial_states.map(take_first_states).transpose()?)?;
            let mut sums = slide_frames(values, &keys, frames, first_states, IntegerGroupSum::clone);
            let mut accumulator = Accumulator::new(function, &column_type)?;
            let finish_sums =
                |part: &[Range<u32>]| accumulator.finish_integer_sums(sums.by_ref().take(part.len()));
            let parts: Vec<_> = frames.chunks(MAX_HELD_STATES).map(finish_sums).collect::<Result<_>>()?;
            Ok(arrow::compute::concat(&Vec::from_iter(parts.iter().map(AsRef::as_ref)))?)
        }
        _ => Err(Error::internal(format!("{function} has no sliding state"))),
    }
}

fn parse_states<T: GroupState>(states: Option<ArrayRef>) -> Result<Vec<T>> {
    let Some(states) = states else { return Ok(Vec::new()) };
    let mut parsed = Vec::from_iter((0..states.len()).map(|_| T::default()));
    merge_states(&mut parsed, &states, Some(&Vec::from_iter(0..states.len())))?;
    Ok(parsed)
}

/// Returns `finish` of the state of each frame. `inputs` has an element for each row of `array`, which has the nulls. A
/// frame that shares no row with the previous one starts from the next of `first_states`, if there is one.
fn slide_frames<'a, S: SlidingState + 'a, R>(
    array: &'a ArrayRef,
    inputs: &'a [S::Value],
    frames: &'a [Range<u32>],
    first_states: Vec<S>,
    finish: impl Fn(&S) -> R + 'a,
) -> impl Iterator<Item = R> + 'a {
    let nulls = array.nulls();
    let list_values = move |rows: Range<u32>| {
        let rows = rows.start as usize..rows.end as usize;
        rows.filter(move |row| nulls.is_none_or(|nulls| nulls.is_valid(*row))).map(|row| inputs[row])
    };
    let mut first_states = first_states.into_iter();
    let mut state = S::default();
    let mut current = 0..0;
    frames.iter().map(move |frame| {
        if frame.start >= current.end {
            state = first_states.next().unwrap_or_default();
            current = frame.start..frame.start;
        }
        list_values(current.start..frame.start).for_each(|value| state.remove_value(value));
        list_values(current.end..frame.end).for_each(|value| state.add_value(value));
        current = frame.clone();
        finish(&state)
    })
}

impl SlidingState for IntegerGroupSum {
    type Value = i128;

    fn add_value(&mut self, value: i128) {
        self.add(value, 1);
    }

    /// No value of a column is `i128::MIN`, and the count wraps.
    fn remove_value(&mut self, value: i128) {
        self.add(value.wrapping_neg(), u64::MAX);
    }
}

impl SlidingFloatSum {
    fn from_sum(mut group: FloatGroupSum) -> Self {
        let mut sum = Self::default();
        sum.add_value(group.sum.take_non_finite());
        Self { count: group.get_count(), finite_sum: group.sum, ..sum }
    }

    fn change_sum(&mut self, value: f64, sign: i64) {
        self.count = self.count.wrapping_add_signed(sign);
        if value.is_finite() {
            return self.finite_sum.add(value * sign as f64);
        }
        let count =
            &mut self.non_finite_counts[if value.is_nan() { 0 } else { 1 + usize::from(value < 0.0) }];
        *count = count.wrapping_add_signed(sign);
    }

    fn finish(&self, is_average: bool) -> Option<f64> {
        Some(match self.non_finite_counts {
            _ if self.count == 0 => return None,
            [0, 0, 0] if is_average => self.finite_sum.compute_mean(self.count),
            [0, 0, 0] => self.finite_sum.round(),
            [0, _, 0] => f64::INFINITY,
            [0, 0, _] => f64::NEG_INFINITY,
            _ => f64::NAN,
        })
    }
}

impl SlidingState for SlidingFloatSum {
    type Value = f64;

    fn add_value(&mut self, value: f64) {
        self.change_sum(value, 1);
    }

    fn remove_value(&mut self, value: f64) {
        self.change_sum(value, -1);
    }
}

impl SlidingState for SlidingMaximum {
    type Value = i128;

    fn add_value(&mut self, key: i128) {
        while self.0.pop_back_if(|last| *last < key).is_some() {}
        self.0.push_back(key);
    }

    fn remove_value(&mut self, key: i128) {
        self.0.pop_front_if(|first| *first == key);
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::Decimal128Array;
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn each_frame_has_the_bits_of_its_own_accumulator() {
        use AggregateFunction::{Avg, Count, Max, Min, Sum};
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let floats = [
            0.1,
            -0.1,
            7.5,
            0.0,
            -0.0,
            1e300,
            -1e300,
            f64::MAX,
            5e-324,
            f64::INFINITY,
            f64::NEG_INFINITY,
            f64::NAN,
        ];
        for round in 0..600 {
            let indices = Vec::from_iter(
                (0..60).map(|_| random.random_bool(0.8).then(|| random.random_range(0..=round % 12))),
            );
            let values: ArrayRef = match round / 12 % 3 {
                0 => {
                    Arc::new(indices.iter().map(|index| index.map(|it| floats[it])).collect::<Float64Array>())
                }
                1 => Arc::new(
                    indices.iter().map(|index| index.map(|it| (it as i64 - 5) << 53)).collect::<Int64Array>(),
                ),
                _ => Arc::new(
                    indices
                        .iter()
                        .map(|index| index.map(|it| (it as i128 - 5) << 99))
                        .collect::<Decimal128Array>(),
                ),
            };
            let mut frames = vec![Range { start: 0, end: 0 }];
            while let Some(last) = frames.last().filter(|last| last.end < 56) {
                let start = last.start + *[0, 0, 1, 4].choose(&mut random).unwrap();
                frames.push(start..start.max(last.end + random.random_range(0..3)));
            }
            for function in [Count, Sum, Avg, Min, Max] {
                let results = aggregate_frames(function, &values, &frames, None).unwrap();
                for (index, frame) in frames.iter().enumerate() {
                    let column_type = ColumnType::from_arrow(values.data_type()).unwrap();
                    let mut accumulator = Accumulator::new(function, &column_type).unwrap();
                    accumulator.update(&values.slice(frame.start as usize, frame.len()), None, 1).unwrap();
                    assert_eq!(
                        &results.slice(index, 1),
                        &accumulator.take_results(1).unwrap(),
                        "{function} {frame:?}"
                    );
                }
            }
        }
    }
}
