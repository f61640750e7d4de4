//! Finds the group of one integer key by its position in an array, while the keys lie close together.

use arrow::array::{Array, AsArray};
use arrow::datatypes::{DataType, Date32Type, Int32Type, Int64Type};

use super::few_groups::visit_null_rows;

/// It is also the result for a key that has no group here.
pub(super) const NO_GROUP: u32 = u32::MAX;
/// Keeps the array within about the size of the hash index.
const MAX_SLOTS_PER_GROUP: usize = 8;
const MAX_SLOT_COUNT: usize = 1 << 22;

/// It has some of the groups of a hash table.
pub(super) struct DenseIndex {
    first_key: i64,
    groups: Vec<u32>,
    null_group: u32,
    group_count: usize,
}

/// Evaluates `$body` with `$keys` as an iterator over the values of `$array`, null rows included.
macro_rules! match_keys {
    ($array:expr, $keys:ident => $body:expr) => {
        match $array.data_type() {
            DataType::Int32 => {
                let $keys = $array.as_primitive::<Int32Type>().values().iter().map(|key| i64::from(*key));
                $body
            }
            DataType::Date32 => {
                let $keys = $array.as_primitive::<Date32Type>().values().iter().map(|key| i64::from(*key));
                $body
            }
            _ => {
                let $keys = $array.as_primitive::<Int64Type>().values().iter().copied();
                $body
            }
        }
    };
}

impl DenseIndex {
    pub fn for_type(data_type: &DataType) -> Option<Self> {
        matches!(data_type, DataType::Int32 | DataType::Date32 | DataType::Int64).then(|| Self {
            first_key: 0,
            groups: Vec::new(),
            null_group: NO_GROUP,
            group_count: 0,
        })
    }

    pub fn get_group_count(&self) -> usize {
        self.group_count
    }

    pub fn find_groups(&self, array: &dyn Array) -> Vec<u32> {
        let (first_key, groups) = (self.first_key, &self.groups[..]);
        let find_group =
            move |key: i64| groups.get(key.wrapping_sub(first_key) as usize).copied().unwrap_or(NO_GROUP);
        let mut found: Vec<_> = match_keys!(array, keys => keys.map(find_group).collect());
        visit_null_rows(array, |row| found[row] = self.null_group);
        found
    }

    /// Records the group of each row of `array`, unless that would make the index sparse for a table of `group_count`.
    /// Returns false if it always would.
    pub fn add_groups(&mut self, array: &dyn Array, groups: &[usize], group_count: usize) -> bool {
        let nulls = array.nulls();
        let is_valid = |row: usize| nulls.is_none_or(|nulls| nulls.is_valid(row));
        let mut bounds = (i64::MAX, i64::MIN);
        match_keys!(array, keys => for (_, key) in keys.enumerate().filter(|(row, _)| is_valid(*row)) {
            bounds = (bounds.0.min(key), bounds.1.max(key));
        });
        if bounds.0 <= bounds.1 {
            if self.groups.is_empty() {
                self.first_key = bounds.0;
            }
            let first_key = self.first_key.min(bounds.0);
            let last_key = bounds.1.max(self.first_key + self.groups.len().saturating_sub(1) as i64);
            let Some(slot_count) =
                Some(last_key.abs_diff(first_key)).filter(|it| *it < MAX_SLOT_COUNT as u64)
            else {
                return false;
            };
            let slot_count = slot_count as usize + 1;
            if slot_count > MAX_SLOTS_PER_GROUP * group_count {
                return true;
            }
            self.groups.splice(..0, std::iter::repeat_n(NO_GROUP, (self.first_key - first_key) as usize));
            self.groups.resize(slot_count, NO_GROUP);
            self.first_key = first_key;
        }
        match_keys!(array, keys => for (row, (key, group)) in keys.zip(groups).enumerate() {
            let slot = match is_valid(row) {
                true => &mut self.groups[(key - self.first_key) as usize],
                false => &mut self.null_group,
            };
            self.group_count += usize::from(*slot == NO_GROUP);
            *slot = *group as u32;
        });
        true
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Int64Array};
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;
    use restow_types::ColumnType;

    use super::*;
    use crate::aggregate::GroupTable;

    #[test]
    fn groups_are_numbered_by_their_first_rows_however_the_keys_spread() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        for round in 0..300 {
            let center = [0, -5000, i64::MAX, i64::MIN][round % 4];
            let mut table = GroupTable::new(&[ColumnType::Int64]);
            let mut expected = HashMap::new();
            for _ in 0..8 {
                let spread = 1 << [3, 9, 9, 12, 12, 15, 62][random.random_range(0..=round % 7)];
                let mut generate_keys = || {
                    let row_count = random.random_range(0..1500);
                    let generate_key = |_| {
                        random
                            .random_bool(0.99)
                            .then(|| center.saturating_add(random.random_range(-spread..spread)))
                    };
                    Vec::from_iter((0..row_count).map(generate_key))
                };
                let create_array =
                    |keys: &[Option<i64>]| [Arc::new(Int64Array::from(keys.to_vec())) as ArrayRef];
                let keys = generate_keys();
                let assign_group = |key: &Option<i64>| {
                    let next_group = expected.len();
                    *expected.entry(*key).or_insert(next_group)
                };
                assert_eq!(
                    table.add_rows(&create_array(&keys)).unwrap(),
                    Some(keys.iter().map(assign_group).collect())
                );
                let keys = generate_keys();
                let find_group = |key| expected.get(key).map_or(NO_GROUP, |group| *group as u32);
                assert_eq!(
                    table.find_groups(&create_array(&keys)).unwrap(),
                    Vec::from_iter(keys.iter().map(find_group))
                );
            }
        }
    }
}
