//! Bitmasks, and the vectorized comparisons that produce them.

use std::ops::{Range, RangeInclusive};

use arrow::buffer::{BooleanBuffer, Buffer};
use multiversion::multiversion;

use super::member_filter::MemberFilter;
use super::scatter::{deposit_words, extract_words};

/// Up to this many ranges are each tested in a vectorized pass. More are searched per value.
pub(super) const MAX_VECTORIZED_RANGES: usize = 12;
/// Filling a larger table of keys takes longer than searching for each value.
const MAX_TABLE_KEYS_PER_VALUE: u64 = 32;

/// One bit per value. Bits past `length` are zero.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Bitmask {
    pub(crate) words: Vec<u64>,
    pub(crate) length: usize,
}

impl Bitmask {
    #[inline]
    pub fn new_unset(length: usize) -> Self {
        Self { words: vec![0; length.div_ceil(64)], length }
    }

    #[inline]
    pub fn new_filled(length: usize, is_set: bool) -> Self {
        let mut mask = Self { words: vec![u64::from(is_set).wrapping_neg(); length.div_ceil(64)], length };
        mask.clear_padding();
        mask
    }

    pub fn from_values<T: Copy>(values: &[T], test: impl Fn(T) -> bool) -> Self {
        let mut mask = Self::new_unset(values.len());
        set_matching_bits(&mut mask.words, values, test);
        mask
    }

    pub fn from_buffer(buffer: &BooleanBuffer) -> Self {
        let mut words = Vec::with_capacity(buffer.len() / 64 + 1);
        words.extend(buffer.bit_chunks().iter_padded());
        words.truncate(buffer.len().div_ceil(64));
        Self { words, length: buffer.len() }
    }

    #[inline]
    pub(super) fn clear_padding(&mut self) {
        if let Some(last) = self.words.last_mut() {
            *last &= u64::MAX >> (self.length.wrapping_neg() % 64);
        }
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

    pub(super) fn set_range(&mut self, Range { start, end }: Range<usize>) {
        let word_indexes = start / 64..end.div_ceil(64);
        for (index, word) in word_indexes.clone().zip(&mut self.words[word_indexes]) {
            let get_bits_from = |bit: usize| u64::MAX.unbounded_shl(bit.saturating_sub(64 * index) as u32);
            *word |= get_bits_from(start) & !get_bits_from(end);
        }
    }

    /// Replaces each of `indexes`, which ascend and are at most the length, by the number of set bits before it.
    pub(super) fn convert_to_ranks(&self, indexes: &mut [usize]) {
        rank_indexes(&self.words, indexes);
    }

    /// Returns the index after the last set bit, or 0.
    pub(super) fn find_end(&self) -> usize {
        let index = self.words.iter().rposition(|word| *word != 0);
        index.map_or(0, |index| 64 * (index + 1) - self.words[index].leading_zeros() as usize)
    }

    pub fn count_set_bits(&self) -> usize {
        count_bits(&self.words)
    }

    /// Returns `convert` of the index of each set bit.
    #[inline]
    pub fn map_set_bits<T>(&self, mut convert: impl FnMut(usize) -> T) -> Vec<T> {
        let mut output = Vec::with_capacity(self.count_set_bits());
        self.for_each_set_bit(|index| output.push(convert(index)));
        output
    }

    #[inline]
    pub(super) fn for_each_set_bit(&self, mut visit: impl FnMut(usize)) {
        for (word_index, mut word) in self.words.iter().copied().enumerate() {
            while word != 0 {
                visit(word_index * 64 + word.trailing_zeros() as usize);
                word &= word - 1;
            }
        }
    }

    /// `other` has the same length.
    #[inline]
    pub fn intersect_with(&mut self, other: &Self) {
        self.words.iter_mut().zip(&other.words).for_each(|(word, other)| *word &= other);
    }

    /// `other` has the same length.
    pub fn unite_with(&mut self, other: &Self) {
        self.words.iter_mut().zip(&other.words).for_each(|(word, other)| *word |= other);
        self.clear_padding();
    }

    /// Clears the bit of each of `values` that fails `test`. Few of those whose bit is clear are read.
    pub(crate) fn retain_values<T>(&mut self, values: &[T], test: impl Fn(&T) -> bool) {
        retain_matching_bits(&mut self.words, values, test);
    }

    /// Clears each set bit whose index fails `test`.
    pub(crate) fn retain_set_bits(&mut self, test: impl Fn(usize) -> bool) {
        for (word_index, word) in self.words.iter_mut().enumerate() {
            let mut remaining = *word;
            while remaining != 0 {
                let bit = remaining.trailing_zeros();
                *word ^= u64::from(!test(word_index * 64 + bit as usize)) << bit;
                remaining &= remaining - 1;
            }
        }
    }

    pub fn invert_bits(&mut self) {
        self.words.iter_mut().for_each(|word| *word = !*word);
        self.clear_padding();
    }

    /// Replaces the set bits by consecutive bits of `source` from `offset`. Returns the next offset.
    pub fn deposit_bits(&mut self, source: &Self, offset: usize) -> usize {
        deposit_words(&mut self.words, &source.words, offset)
    }

    /// Returns the bits at the set bits of `selector`, which has the same length.
    pub(super) fn extract_bits(&self, selector: &Self) -> Self {
        let (words, length) = extract_words(&self.words, &selector.words);
        Self { words, length }
    }

    pub(super) fn append_bits(&mut self, other: &Self) {
        let shift = self.length % 64;
        self.length += other.length;
        match self.words.pop_if(|_| shift > 0) {
            None => self.words.extend(&other.words),
            Some(mut carry) => {
                self.words.reserve(other.words.len() + 1);
                let shift_word =
                    |word: &u64| std::mem::replace(&mut carry, word >> (64 - shift)) | word << shift;
                self.words.extend(other.words.iter().map(shift_word));
                self.words.push(carry);
                self.words.truncate(self.length.div_ceil(64));
            }
        }
    }

    pub fn into_buffer(self) -> BooleanBuffer {
        BooleanBuffer::new(Buffer::from_vec(self.words), 0, self.length)
    }
}

#[multiversion(targets("x86_64+popcnt"))]
fn count_bits(words: &[u64]) -> usize {
    words.iter().map(|word| word.count_ones() as usize).sum()
}

#[multiversion(targets("x86_64+popcnt+bmi1+bmi2"))]
fn rank_indexes(words: &[u64], indexes: &mut [usize]) {
    let mut word_count = 0;
    let mut rank = 0;
    for index in indexes {
        while word_count < *index / 64 {
            rank += words[word_count].count_ones();
            word_count += 1;
        }
        let bits_before = words.get(word_count).map_or(0, |word| word & !(u64::MAX << (*index % 64)));
        *index = (rank + bits_before.count_ones()) as usize;
    }
}

#[multiversion(targets("x86_64+avx512f+avx512bw+avx512dq+avx512vl", "x86_64+avx2"))]
fn retain_matching_bits<T, F: Fn(&T) -> bool>(words: &mut [u64], values: &[T], test: F) {
    for (word, values) in words.iter_mut().zip(values.chunks(64)).filter(|(word, _)| **word != 0) {
        let (start, end) =
            (word.trailing_zeros() as usize, values.len().min(64 - word.leading_zeros() as usize));
        let mut matches = 0;
        for (bit, value) in (start..end).zip(&values[start..end]) {
            matches |= u64::from(test(value)) << bit;
        }
        *word &= matches;
    }
}

/// Sets bit `i` of `words` if `test(values[i])`, and leaves the other bits unchanged.
#[multiversion(targets = "simd")]
pub(super) fn set_matching_bits<T: Copy, F: Fn(T) -> bool>(words: &mut [u64], values: &[T], test: F) {
    let (chunks, last_values) = values.as_chunks::<64>();
    for (word, values) in words.iter_mut().zip(chunks) {
        let mut flags = [0u8; 64];
        for (flag, value) in flags.iter_mut().zip(values) {
            *flag = if test(*value) { u8::MAX } else { 0 };
        }
        *word |= pack_flags(&flags);
    }
    for (bit, value) in last_values.iter().enumerate() {
        words[chunks.len()] |= u64::from(test(*value)) << bit;
    }
}

/// Packs 64 bytes, each 0 or 255, into bits.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn pack_flags(flags: &[u8; 64]) -> u64 {
    use std::arch::x86_64::{_mm_loadu_si128, _mm_movemask_epi8};
    let mut word = 0;
    for (index, flags) in flags.as_chunks::<16>().0.iter().enumerate() {
        // SAFETY: every x86-64 CPU has SSE2, and `flags` has 16 bytes.
        word |= (unsafe { _mm_movemask_epi8(_mm_loadu_si128(flags.as_ptr().cast())) } as u64) << (16 * index);
    }
    word
}

#[cfg(not(target_arch = "x86_64"))]
use pack_flags_portably as pack_flags;

#[cfg(any(test, not(target_arch = "x86_64")))]
#[inline(always)]
fn pack_flags_portably(flags: &[u8; 64]) -> u64 {
    let mut word = 0;
    for (index, flags) in flags.as_chunks::<8>().0.iter().enumerate() {
        // The product moves bit 0 of byte `i` to bit `56 + i`.
        let bits = u64::from_le_bytes(*flags) & 0x0101_0101_0101_0101;
        word |= (bits.wrapping_mul(0x0102_0408_1020_4080) >> 56) << (8 * index);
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
        if let Some((min, table)) = tabulate_ranges(values, get_key, ranges) {
            return Bitmask::from_values(values, |value| table[get_key(value).wrapping_sub(min) as usize]);
        }
        let is_list = ranges.len() <= values.len() && ranges.iter().all(|range| range.start() == range.end());
        if !is_list {
            return search_ranges(values, get_key, ranges);
        }
        let filter = MemberFilter::new(ranges.iter().map(|range| *range.start() as u64));
        let mut mask = Bitmask::from_values(values, |value| filter.may_contain(get_key(value) as u64));
        mask.retain_set_bits(|index| contains_key(ranges, get_key(values[index])));
        return mask;
    }
    let mut mask = Bitmask::new_unset(values.len());
    for range in ranges {
        let start = *range.start();
        let span = range.end().wrapping_sub(*range.start()) as u64;
        set_matching_bits(&mut mask.words, values, move |value| {
            get_key(value).wrapping_sub(start) as u64 <= span
        });
    }
    mask
}

/// Runs the binary searches of many values in lockstep, so that their loads overlap and no branch depends on one.
fn search_ranges<T: Copy>(
    values: &[T],
    get_key: impl Fn(T) -> i64 + Copy,
    ranges: &[RangeInclusive<i64>],
) -> Bitmask {
    let mut mask = Bitmask::new_unset(values.len());
    for (word, values) in mask.words.iter_mut().zip(values.chunks(64)) {
        let mut keys = [get_key(values[0]); 64];
        keys.iter_mut().zip(values).for_each(|(key, value)| *key = get_key(*value));
        let (min, max) =
            keys.iter().fold((i64::MAX, i64::MIN), |(min, max), key| (min.min(*key), max.max(*key)));
        let ranges = &ranges[ranges.partition_point(|range| *range.end() < min)..];
        let ranges = &ranges[..ranges.partition_point(|range| *range.start() <= max)];
        if ranges.is_empty() {
            continue;
        }
        // For each key, the last range that starts at or below it, or else the first.
        let mut positions = [0; 64];
        let mut length = ranges.len();
        while length > 1 {
            let half = length / 2;
            for (position, key) in positions.iter_mut().zip(&keys) {
                let middle = *position + half;
                *position = std::hint::select_unpredictable(ranges[middle].start() <= key, middle, *position);
            }
            length -= half;
        }
        for (bit, (position, key)) in positions.iter().zip(&keys).take(values.len()).enumerate() {
            let range = &ranges[*position];
            *word |= u64::from((range.start() <= key) & (key <= range.end())) << bit;
        }
    }
    mask
}

/// Returns the least key of `values`, and whether `ranges` have each key from it to the greatest, if those are few.
fn tabulate_ranges<T: Copy>(
    values: &[T],
    get_key: impl Fn(T) -> i64 + Copy,
    ranges: &[RangeInclusive<i64>],
) -> Option<(i64, Vec<bool>)> {
    let (min, max) = crate::find_key_bounds(values, get_key)?;
    let ranges = &ranges[ranges.partition_point(|range| *range.end() < min)..];
    let ranges = &ranges[..ranges.partition_point(|range| *range.start() <= max)];
    if max.abs_diff(min) >= values.len() as u64 * MAX_TABLE_KEYS_PER_VALUE || ranges.len() > values.len() * 2
    {
        return None;
    }
    let mut table = vec![false; max.abs_diff(min) as usize + 1];
    for range in ranges {
        let [start, end] =
            [range.start(), range.end()].map(|key| (*key).clamp(min, max).abs_diff(min) as usize);
        table[start] = true;
        if start < end {
            table[start..=end].fill(true);
        }
    }
    Some((min, table))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn searches_in_lockstep_equal_single_ones() {
        let values = Vec::from_iter((0..1000).map(|row: i64| row * row % (7 + row) * 3 - 40));
        for range_count in [0, 1, 2, 3, 50, 700] {
            let ranges = Vec::from_iter((0..range_count).map(|index| index * 4..=index * 4 + index % 3));
            let mask = search_ranges(&values, |value| value, &ranges);
            assert!(
                values.iter().enumerate().all(|(row, key)| mask.get_bit(row) == contains_key(&ranges, *key))
            );
        }
    }

    #[test]
    fn both_flag_packers_invert_bit_expansion() {
        for word in (0..1000u64).map(|seed| seed.wrapping_mul(0x9e37_79b9_7f4a_7c15)).chain([u64::MAX]) {
            let flags = std::array::from_fn(|bit| (word >> bit & 1).wrapping_neg() as u8);
            assert_eq!((pack_flags(&flags), pack_flags_portably(&flags)), (word, word));
        }
    }
}
