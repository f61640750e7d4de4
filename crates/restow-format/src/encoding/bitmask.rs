//! Bitmasks, and the vectorized comparisons that produce them.

use std::ops::RangeInclusive;

use arrow::buffer::{BooleanBuffer, Buffer};
use multiversion::multiversion;

/// Up to this many ranges are each tested in a vectorized pass. More are searched per value.
pub(super) const MAX_VECTORIZED_RANGES: usize = 12;

/// One bit per value. Bits past `length` are zero.
#[derive(Clone, Debug)]
pub(crate) struct Bitmask {
    pub words: Vec<u64>,
    pub length: usize,
}

impl Bitmask {
    pub fn new_unset(length: usize) -> Self {
        Self { words: vec![0; length.div_ceil(64)], length }
    }

    pub fn from_values<T: Copy>(values: &[T], test: impl Fn(T) -> bool) -> Self {
        let mut mask = Self::new_unset(values.len());
        set_matching_bits(&mut mask.words, values, test);
        mask
    }

    #[inline]
    pub fn get_bit(&self, index: usize) -> bool {
        self.words[index / 64] >> (index % 64) & 1 == 1
    }

    #[inline]
    pub fn set_bit(&mut self, index: usize, is_set: bool) {
        let word = &mut self.words[index / 64];
        *word = *word & !(1 << (index % 64)) | u64::from(is_set) << (index % 64);
    }

    pub fn into_buffer(self) -> BooleanBuffer {
        BooleanBuffer::new(Buffer::from_vec(self.words), 0, self.length)
    }
}

/// Sets bit `i` of `words` if `test(values[i])`, and leaves the other bits unchanged.
#[multiversion(targets = "simd")]
pub(super) fn set_matching_bits<T: Copy, F: Fn(T) -> bool>(words: &mut [u64], values: &[T], test: F) {
    let (full_words, tail) = values.as_chunks::<64>();
    for (word, values) in words.iter_mut().zip(full_words) {
        let mut flags = [0u8; 64];
        for (flag, value) in flags.iter_mut().zip(values) {
            *flag = u8::from(test(*value));
        }
        *word |= pack_flags(&flags);
    }
    for (bit, value) in tail.iter().enumerate() {
        words[full_words.len()] |= u64::from(test(*value)) << bit;
    }
}

/// Packs 64 bytes, each 0 or 1, into bits.
#[inline(always)]
fn pack_flags(flags: &[u8; 64]) -> u64 {
    let mut word = 0;
    for (index, flags) in flags.as_chunks::<8>().0.iter().enumerate() {
        // The product moves bit 0 of byte `i` to bit `56 + i`.
        word |= (u64::from_le_bytes(*flags).wrapping_mul(0x0102_0408_1020_4080) >> 56) << (8 * index);
    }
    word
}

/// Returns the ranges that overlap `min..=max`. `ranges` are sorted and disjoint.
#[inline]
pub(crate) fn find_overlapping_ranges(
    ranges: &[RangeInclusive<i64>],
    min: i64,
    max: i64,
) -> &[RangeInclusive<i64>] {
    let ranges = &ranges[ranges.partition_point(|range| *range.end() < min)..];
    &ranges[..ranges.partition_point(|range| *range.start() <= max)]
}

#[inline]
pub(super) fn contains_key(ranges: &[RangeInclusive<i64>], key: i64) -> bool {
    ranges.get(ranges.partition_point(|range| *range.end() < key)).is_some_and(|range| *range.start() <= key)
}

/// Marks the values whose key is in one of `ranges`, which are sorted and disjoint.
pub(crate) fn filter_keys<T: Copy>(
    values: &[T],
    get_key: impl Fn(T) -> i64 + Copy,
    ranges: &[RangeInclusive<i64>],
) -> Bitmask {
    if ranges.len() > MAX_VECTORIZED_RANGES {
        return Bitmask::from_values(values, |value| contains_key(ranges, get_key(value)));
    }
    let mut mask = Bitmask::new_unset(values.len());
    for range in ranges {
        let (start, span) = (*range.start(), range.end().wrapping_sub(*range.start()) as u64);
        set_matching_bits(&mut mask.words, values, move |value| {
            get_key(value).wrapping_sub(start) as u64 <= span
        });
    }
    mask
}
