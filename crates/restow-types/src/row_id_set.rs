//! Sets of `_row_id`s, which describe table versions and the coverage of global index partitions.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{ContainerId, MAX_CONTAINER_ROWS};

/// The exclusive upper limit of a `_row_id`.
const ROW_ID_LIMIT: u64 = (ContainerId::MAX.0 as u64 + 1) * MAX_CONTAINER_ROWS;

/// A set of row ids. An id need not have a row: a sealed container contributes all its ids, so a table version has
/// about one range for each write stream, whatever its number of containers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Vec<Range<u64>>")]
pub struct RowIdSet(
    /// Sorted. None is empty, and no two touch.
    Vec<Range<u64>>,
);

impl From<Vec<Range<u64>>> for RowIdSet {
    fn from(mut ranges: Vec<Range<u64>>) -> Self {
        ranges.iter_mut().for_each(|range| range.end = range.end.min(ROW_ID_LIMIT));
        ranges.retain(|range| !range.is_empty());
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(|next, previous| {
            let is_adjacent = next.start <= previous.end;
            if is_adjacent {
                previous.end = previous.end.max(next.end);
            }
            is_adjacent
        });
        Self(ranges)
    }
}

impl FromIterator<Range<u64>> for RowIdSet {
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(ranges: I) -> Self {
        Vec::from_iter(ranges).into()
    }
}

impl<'a> FromIterator<&'a RowIdSet> for RowIdSet {
    fn from_iter<I: IntoIterator<Item = &'a RowIdSet>>(sets: I) -> Self {
        sets.into_iter().flat_map(|set| &set.0).cloned().collect()
    }
}

impl RowIdSet {
    /// Returns the ids of the rows of `container` whose offsets are in `row_offsets`.
    pub fn for_container(container: ContainerId, row_offsets: Range<u64>) -> Self {
        let get_row_id = |offset: u64| container.get_first_row_id() as u64 + offset.min(MAX_CONTAINER_ROWS);
        std::iter::once(get_row_id(row_offsets.start)..get_row_id(row_offsets.end)).collect()
    }

    /// Returns all the ids of `containers`.
    pub fn for_containers(containers: impl IntoIterator<Item = ContainerId>) -> Self {
        let first_row_ids = containers.into_iter().map(|container| container.get_first_row_id() as u64);
        first_row_ids.map(|row_id| row_id..row_id + MAX_CONTAINER_ROWS).collect()
    }

    pub fn get_ranges(&self) -> &[Range<u64>] {
        &self.0
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains_row(&self, row_id: u64) -> bool {
        self.find_range_after(row_id).is_some_and(|range| range.start <= row_id)
    }

    pub fn contains_range(&self, row_ids: &Range<u64>) -> bool {
        let range = self.find_range_after(row_ids.start);
        range.is_some_and(|range| range.start <= row_ids.start && row_ids.end <= range.end)
    }

    pub fn overlaps_range(&self, row_ids: &Range<u64>) -> bool {
        self.find_range_after(row_ids.start).is_some_and(|range| range.start < row_ids.end)
    }

    pub fn contains_set(&self, other: &Self) -> bool {
        other.0.iter().all(|range| self.contains_range(range))
    }

    pub fn overlaps_set(&self, other: &Self) -> bool {
        other.0.iter().any(|range| self.overlaps_range(range))
    }

    pub fn to_union(&self, other: &Self) -> Self {
        [self, other].into_iter().collect()
    }

    pub fn to_intersection(&self, other: &Self) -> Self {
        if other.contains_set(self) { self.clone() } else { self.to_difference(&other.to_complement()) }
    }

    pub fn to_difference(&self, other: &Self) -> Self {
        if other.is_empty() {
            return self.clone();
        }
        if other.contains_set(self) {
            return Self::default();
        }
        self.to_complement().to_union(other).to_complement()
    }

    /// Returns all the ids of each container that has one of these.
    pub fn to_whole_containers(&self) -> Self {
        let widen_range = |range: &Range<u64>| {
            range.start - range.start % MAX_CONTAINER_ROWS..range.end.next_multiple_of(MAX_CONTAINER_ROWS)
        };
        self.0.iter().map(widen_range).collect()
    }

    /// Returns the ranges split at the boundaries between containers, as row offsets.
    pub fn iter_container_ranges(&self) -> impl Iterator<Item = (ContainerId, Range<u64>)> {
        self.0.iter().flat_map(|range| {
            (range.start / MAX_CONTAINER_ROWS..range.end.div_ceil(MAX_CONTAINER_ROWS)).map(|container| {
                let first_row_id = container * MAX_CONTAINER_ROWS;
                let end = (range.end - first_row_id).min(MAX_CONTAINER_ROWS);
                (ContainerId(container as u32), range.start.saturating_sub(first_row_id)..end)
            })
        })
    }

    fn to_complement(&self) -> Self {
        let starts = std::iter::once(0).chain(self.0.iter().map(|range| range.end));
        let ends = self.0.iter().map(|range| range.start).chain([ROW_ID_LIMIT]);
        starts.zip(ends).map(|(start, end)| start..end).collect()
    }

    /// Returns the first range that ends after `row_id`.
    fn find_range_after(&self, row_id: u64) -> Option<&Range<u64>> {
        self.0.get(self.0.partition_point(|range| range.end <= row_id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const BIT_COUNT: u64 = 7;

    fn create_set(bits: u32) -> RowIdSet {
        (0..BIT_COUNT).rev().filter(|bit| bits >> bit & 1 == 1).map(|bit| bit..bit + 1).collect()
    }

    #[test]
    fn operations_equal_those_of_bit_sets() {
        for left_bits in 0..1 << BIT_COUNT {
            for right_bits in 0..1 << BIT_COUNT {
                let (left, right) = (create_set(left_bits), create_set(right_bits));
                assert_eq!(left.to_union(&right), create_set(left_bits | right_bits));
                assert_eq!(left.to_intersection(&right), create_set(left_bits & right_bits));
                assert_eq!(left.to_difference(&right), create_set(left_bits & !right_bits));
                assert_eq!(left.contains_set(&right), right_bits & !left_bits == 0);
                assert_eq!(left.overlaps_set(&right), left_bits & right_bits != 0);
            }
        }
    }

    #[test]
    fn sealed_containers_join_into_one_range() {
        let parts = [(3, 5..u64::MAX), (4, 0..u64::MAX), (5, 0..9)]
            .map(|(container, row_offsets)| RowIdSet::for_container(ContainerId(container), row_offsets));
        let set = RowIdSet::from_iter(&parts);
        assert_eq!(set.get_ranges().len(), 1);
        assert_eq!(set.to_whole_containers(), RowIdSet::for_containers([3, 4, 5].map(ContainerId)));
        let expected = [(3, 5..MAX_CONTAINER_ROWS), (4, 0..MAX_CONTAINER_ROWS), (5, 0..9)];
        assert!(set.iter_container_ranges().map(|(container, range)| (container.0, range)).eq(expected));
    }

    #[test]
    fn a_decoded_set_is_normalized() {
        let bytes = crate::serialize(&vec![8..u64::MAX, 3..3, 2..4, 0..2]);
        assert_eq!(crate::deserialize::<RowIdSet>(&bytes).unwrap().get_ranges(), [0..4, 8..ROW_ID_LIMIT]);
    }
}
