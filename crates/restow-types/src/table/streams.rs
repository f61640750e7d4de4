//! Which open container takes an append.
//!
//! A table with a fixed number of write streams numbers them from 0. In any other table, a stream owns a [`HashRange`]
//! of the routing keys, and the ranges of the open containers tile all hashes in every table version.

use std::sync::Arc;

use super::{ContainerEntry, TableOptions, TableSnapshot};
use crate::ContentHash;

/// The hashes that share a prefix of bits. The number is that of a node of a binary tree, counted level by level, so 0
/// has all hashes and the halves of `n` are `2n + 1` and `2n + 2`. It is stored as [`ContainerEntry::stream`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct HashRange(pub u32);

impl HashRange {
    pub const ALL: Self = Self(0);

    /// Returns how many ranges of this size tile all hashes.
    pub fn count_peers(self) -> u32 {
        1 << self.get_prefix_length()
    }

    pub fn contains_hash(self, hash: u32) -> bool {
        (1 << u32::BITS | u64::from(hash)) >> (u32::BITS - self.get_prefix_length()) == u64::from(self.0) + 1
    }

    pub fn contains_range(self, other: Self) -> bool {
        let extra_length = other.get_prefix_length().checked_sub(self.get_prefix_length());
        extra_length.is_some_and(|length| (other.0 + 1) >> length == self.0 + 1)
    }

    /// Iterates over `count` equal parts. `count` is a power of two.
    pub fn iter_parts(self, count: u32) -> impl Iterator<Item = Self> {
        assert!(count.is_power_of_two(), "a range cannot be split into {count} parts");
        (0..count).map(move |index| Self((self.0 + 1) * count + index - 1))
    }

    fn get_prefix_length(self) -> u32 {
        (self.0 + 1).ilog2()
    }
}

pub fn hash_routing_key(routing_key: &str) -> u32 {
    let hash = ContentHash::compute(routing_key.as_bytes());
    u32::from_le_bytes(std::array::from_fn(|index| hash.0[index]))
}

impl TableOptions {
    pub fn has_automatic_streams(&self) -> bool {
        self.write_streams == Self::AUTOMATIC_WRITE_STREAMS
    }

    /// Returns the number of streams that the table starts with, also after a restore or a recovery of its log.
    pub fn get_initial_stream_count(&self) -> u32 {
        self.write_streams.max(1)
    }

    /// Returns whether some routing key belongs to both streams.
    pub fn do_streams_overlap(&self, first: u32, second: u32) -> bool {
        let [larger, smaller] = [first.min(second), first.max(second)].map(HashRange);
        first == second || (self.has_automatic_streams() && larger.contains_range(smaller))
    }

    /// Returns a test of whether a stream takes the appends with `routing_key`.
    pub fn create_stream_filter(&self, routing_key: &str) -> impl Fn(u32) -> bool + use<> {
        let hash = hash_routing_key(routing_key);
        let count = self.write_streams;
        // Hashing could put two distant regions in one stream, whose bounds would then span both.
        let fixed_stream =
            routing_key.parse().ok().filter(|stream| *stream < count).or(hash.checked_rem(count));
        move |stream| fixed_stream.map_or_else(|| HashRange(stream).contains_hash(hash), |it| it == stream)
    }
}

impl TableSnapshot {
    /// Returns the open container of the stream that `routing_key` selects.
    pub fn route_append(&self, routing_key: &str) -> Option<&Arc<ContainerEntry>> {
        let is_selected = self.options.create_stream_filter(routing_key);
        self.containers.iter().rev().find(|entry| is_selected(entry.stream))
    }

    pub fn iter_open_containers(&self) -> impl Iterator<Item = &Arc<ContainerEntry>> {
        self.containers.iter_open()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_parts_of_a_range_tile_it() {
        let hashes =
            Vec::from_iter((0..256).flat_map(|prefix: u32| [prefix << 24, prefix << 24 | 0xff_ffff]));
        for (range, count) in (0..15).flat_map(|range| [1, 2, 16].map(|count| (HashRange(range), count))) {
            let member_count = hashes.iter().filter(|hash| range.contains_hash(**hash)).count();
            assert_eq!(member_count * range.count_peers() as usize, hashes.len());
            for &hash in &hashes {
                let part_count = range.iter_parts(count).filter(|part| part.contains_hash(hash)).count();
                assert_eq!(part_count, usize::from(range.contains_hash(hash)));
            }
            for other in (0..63).map(HashRange) {
                let is_subset = hashes.iter().all(|it| !other.contains_hash(*it) || range.contains_hash(*it));
                assert_eq!(range.contains_range(other), is_subset);
            }
        }
    }
}
