//! Finds the distinct values of a chunk.

use std::hash::Hash;

use ahash::RandomState;

use crate::MAX_ZONE_ROWS;

const EMPTY_SLOT: u16 = u16::MAX;
/// A sparse table makes the first probe almost always the last, so its branch is predictable.
const SLOTS_PER_ENTRY: usize = 4;

const _: () = assert!(MAX_ZONE_ROWS < EMPTY_SLOT as usize);

/// Returns the distinct values in order of first appearance and the code of each value, or `None` if there
/// are more than `max_entries`, which is at most [`MAX_ZONE_ROWS`].
///
/// A table of two-byte codes stays in the L1 cache, and a general hash map of the entries does not.
pub(super) fn build_dictionary<T: Copy + Eq + Hash>(
    values: impl ExactSizeIterator<Item = T>,
    max_entries: usize,
) -> Option<(Vec<T>, Vec<i64>)> {
    let hasher = RandomState::new();
    let mut slots = vec![EMPTY_SLOT; ((max_entries + 1) * SLOTS_PER_ENTRY).next_power_of_two()];
    let slot_mask = slots.len() - 1;
    let (mut entries, mut codes) = (Vec::with_capacity(max_entries), Vec::with_capacity(values.len()));
    for value in values {
        let mut index = hasher.hash_one(value) as usize & slot_mask;
        while entries.get(usize::from(slots[index])).is_some_and(|entry| *entry != value) {
            index = (index + 1) & slot_mask;
        }
        if slots[index] == EMPTY_SLOT {
            if entries.len() == max_entries {
                return None;
            }
            slots[index] = entries.len() as u16;
            entries.push(value);
        }
        codes.push(slots[index].into());
    }
    Some((entries, codes))
}
