//! The free space of a container file. It is derived from the extents in use and never stored.

use std::collections::BTreeMap;
use std::ops::Range;

use super::layout::{FIRST_EXTENT_OFFSET, round_to_pages};

pub(super) struct Allocator {
    /// Start to end of each free range. No two are adjacent, and none is adjacent to `end`.
    free_ranges: BTreeMap<u64, u64>,
    /// Everything from this offset on is free.
    end: u64,
}

impl Allocator {
    /// Returns `None` if two of `used_ranges` overlap.
    pub fn from_used_ranges(mut used_ranges: Vec<Range<u64>>) -> Option<Self> {
        used_ranges.sort_by_key(|range| range.start);
        let mut allocator = Self { free_ranges: BTreeMap::new(), end: FIRST_EXTENT_OFFSET };
        for range in used_ranges {
            if range.start < allocator.end {
                return None;
            }
            if range.start > allocator.end {
                allocator.free_ranges.insert(allocator.end, range.start);
            }
            allocator.end = range.end;
        }
        Some(allocator)
    }

    /// Allocates whole pages at the lowest offset that fits, which lets the end of the file become free.
    pub fn allocate_range(&mut self, length: u64) -> Range<u64> {
        let length = round_to_pages(length);
        let Some((&start, &end)) = self.free_ranges.iter().find(|(start, end)| *end - *start >= length)
        else {
            self.end += length;
            return self.end - length..self.end;
        };
        self.free_ranges.remove(&start);
        if start + length < end {
            self.free_ranges.insert(start + length, end);
        }
        start..start + length
    }

    pub fn release_range(&mut self, Range { mut start, mut end }: Range<u64>) {
        if let Some(next_end) = self.free_ranges.remove(&end) {
            end = next_end;
        }
        if let Some((&previous_start, &previous_end)) = self.free_ranges.range(..start).next_back()
            && previous_end == start
        {
            self.free_ranges.remove(&previous_start);
            start = previous_start;
        }
        if end == self.end {
            self.end = start;
        } else {
            self.free_ranges.insert(start, end);
        }
    }

    pub fn get_end(&self) -> u64 {
        self.end
    }

    pub fn iter_free_ranges(&self) -> impl Iterator<Item = Range<u64>> {
        self.free_ranges.iter().map(|(&start, &end)| start..end)
    }
}
