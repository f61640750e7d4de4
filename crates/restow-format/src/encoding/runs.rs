//! A sequence whose deltas are zero except at its patches. Sorted keys and the columns that follow them are such runs.
//!
//! Filtering or selecting them takes time for each run, and decoding the deltas would take it for each row.

use std::ops::RangeInclusive;

use super::Selection;
use super::bitmask::{Bitmask, filter_keys};
use super::frame::KeyFunction;
use super::patches::Patches;

/// With shorter runs, on average, the vectorized passes over all rows are as fast.
const MIN_MEAN_RUN_LENGTH: usize = 8;

pub(super) struct Runs<'a> {
    /// Each starts a run. The run before the first may be empty.
    patches: Patches<'a>,
    /// One for each run.
    values: Vec<i64>,
    row_count: usize,
}

impl<'a> Runs<'a> {
    /// `patches` hold the only deltas that are not zero. Returns `None` if they are many.
    pub fn from_deltas(origin: i64, patches: Patches<'a>, row_count: usize) -> Option<Self> {
        if patches.get_count() * MIN_MEAN_RUN_LENGTH > row_count {
            return None;
        }
        let mut values = Vec::with_capacity(patches.get_count() + 1);
        values.push(origin);
        patches.append_values(&mut values);
        values.iter_mut().fold(0_i64, |sum, value| {
            *value = sum.wrapping_add(*value);
            *value
        });
        Some(Self { patches, values, row_count })
    }

    /// Returns the first row after the run at `index`.
    #[inline]
    fn get_end(&self, index: usize) -> usize {
        self.patches.find_index(index).unwrap_or(self.row_count)
    }

    pub fn append_values<T: Copy>(
        &self,
        output: &mut Vec<T>,
        selection: Selection,
        convert: impl Fn(i64) -> T,
    ) {
        let start = output.len();
        let mut ends = Vec::from_iter((0..self.values.len()).map(|index| self.get_end(index)));
        match selection {
            Selection::All => {}
            Selection::Mask(mask) => mask.convert_to_ranks(&mut ends),
            Selection::Indexes(rows) => {
                let find_value = |row: u32| self.values[ends.partition_point(|end| *end <= row as usize)];
                return output.extend(rows.iter().map(|row| convert(find_value(*row))));
            }
        }
        output.reserve(ends[ends.len() - 1]);
        for (end, value) in ends.into_iter().zip(&self.values) {
            if start + end > output.len() {
                output.resize(start + end, convert(*value));
            }
        }
    }

    /// Marks the rows whose key is in `ranges`.
    pub fn filter_values(&self, get_key: impl KeyFunction, ranges: &[RangeInclusive<i64>]) -> Bitmask {
        let mut mask = Bitmask::new_unset(self.row_count);
        filter_keys(&self.values, get_key, ranges).for_each_set_bit(|index| {
            let start = index.checked_sub(1).map_or(0, |previous| self.get_end(previous));
            mask.set_range(start..self.get_end(index));
        });
        mask
    }
}
