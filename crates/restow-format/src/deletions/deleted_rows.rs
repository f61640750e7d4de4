//! The deleted rows of one table version.
//!
//! Queries read many successive versions at once, and test the ids of scattered rows. So the versions share one large
//! set, and each has only its own short list of the latest ids. journal/deletions.md has the alternatives.

use std::ops::Range;
use std::sync::Arc;

use multiversion::multiversion;

use super::RowIdBitmap;
use super::paged_rows::{HASH_MULTIPLIER, PagedRows, RowGroup, WORD_BITS};
use crate::Bitmask;

/// Each change copies the list, and moving the list into the pages copies each page that it touches.
const MAX_RECENT_ROW_COUNT: usize = 1 << 15;
/// With these, under 1% of the ids that the list lacks need a search.
const FILTER_BITS_PER_ROW: usize = 16;

#[derive(Debug)]
struct Parts {
    paged: Arc<PagedRows>,
    /// Sorted. `paged` has none of them.
    recent: Vec<u64>,
    /// A Bloom filter of `recent`. Its length is a power of two.
    filter: Vec<u64>,
}

/// Returns the index of the word of `row_id` in a filter of `word_count` words, and its three bits in that word.
#[inline(always)]
fn locate_filter_bits(row_id: u64, word_count: usize) -> (usize, u64) {
    let product = row_id.wrapping_mul(HASH_MULTIPLIER);
    let hash = product ^ product >> 29;
    let get_bit = |shift: u32| 1 << ((hash >> shift) % WORD_BITS);
    // The minimum changes nothing, but removes the bounds check that would keep a loop from vectorizing.
    let index = ((hash >> 48) as usize & (word_count - 1)).min(word_count - 1);
    (index, get_bit(18) | get_bit(24) | get_bit(42))
}

impl Parts {
    fn new(paged: Arc<PagedRows>, recent: Vec<u64>) -> Self {
        let mut filter =
            vec![0; (recent.len() * FILTER_BITS_PER_ROW).div_ceil(WORD_BITS as usize).next_power_of_two()];
        for row_id in &recent {
            let (index, bits) = locate_filter_bits(*row_id, filter.len());
            filter[index] |= bits;
        }
        Self { paged, recent, filter }
    }

    #[inline(always)]
    fn may_be_recent(&self, row_id: u64) -> bool {
        let (index, bits) = locate_filter_bits(row_id, self.filter.len());
        self.filter[index] & bits == bits
    }

    #[inline]
    fn is_recent(&self, row_id: u64) -> bool {
        self.may_be_recent(row_id) && self.recent.binary_search(&row_id).is_ok()
    }

    fn slice_recent(&self, row_ids: &Range<u64>) -> &[u64] {
        let later_ids = &self.recent[self.recent.partition_point(|row_id| *row_id < row_ids.start)..];
        &later_ids[..later_ids.partition_point(|row_id| *row_id < row_ids.end)]
    }
}

#[allow(unsafe_code)]
#[multiversion(targets = "simd")]
fn mark_deleted_rows(parts: &Parts, base: i64, offsets: &[i64]) -> Vec<u64> {
    assert!(!parts.filter.is_empty());
    let mut words = Vec::with_capacity(offsets.len().div_ceil(WORD_BITS as usize));
    for offsets in offsets.chunks(WORD_BITS as usize) {
        let mut row_ids: RowGroup = [base.wrapping_add(offsets[offsets.len() - 1]) as u64; _];
        for (row_id, offset) in row_ids.iter_mut().zip(offsets) {
            *row_id = base.wrapping_add(*offset) as u64;
        }
        let mut candidates = 0_u64;
        if !parts.recent.is_empty() {
            for (index, row_id) in row_ids.iter().enumerate() {
                candidates |= u64::from(parts.may_be_recent(*row_id)) << index;
            }
            candidates &= u64::MAX >> (row_ids.len() - offsets.len());
        }
        let mut word = parts.paged.test_rows(&row_ids, offsets.len());
        while candidates != 0 {
            let index = candidates.trailing_zeros();
            word |= u64::from(parts.recent.binary_search(&row_ids[index as usize]).is_ok()) << index;
            candidates &= candidates - 1;
        }
        words.push(word);
    }
    words
}

/// Merges two sorted sequences.
fn merge_row_ids(
    left: impl Iterator<Item = u64>,
    right: impl Iterator<Item = u64>,
) -> impl Iterator<Item = u64> {
    let mut left = left.peekable();
    let mut right = right.peekable();
    std::iter::from_fn(move || {
        left.next_if(|row_id| right.peek().is_none_or(|other| row_id < other)).or_else(|| right.next())
    })
}

/// A set of `_row_id`s. A clone is cheap, and so is adding a few ids to it.
#[derive(Clone, Debug, Default)]
pub struct DeletedRows {
    /// `None` costs a table without deletions no allocation.
    parts: Option<Arc<Parts>>,
}

impl DeletedRows {
    /// For rows that belong to no table, and for a version without deletions.
    pub const NONE: &'static Self = &Self { parts: None };

    pub fn add_rows(&mut self, row_ids: &RowIdBitmap) {
        if row_ids.is_empty() {
            return;
        }
        let parts = self.parts.take().unwrap_or_else(|| Arc::new(Parts::new(Arc::default(), Vec::new())));
        let recent = parts.recent.iter().copied();
        self.parts = Some(Arc::new(if parts.recent.len() + row_ids.len() as usize > MAX_RECENT_ROW_COUNT {
            let paged = parts.paged.change_rows(merge_row_ids(recent, row_ids.iter()), true);
            Parts::new(Arc::new(paged), Vec::new())
        } else {
            let earlier = Self { parts: Some(parts.clone()) };
            let new_ids = Vec::from_iter(row_ids.iter().filter(|row_id| !earlier.contains_row(*row_id)));
            Parts::new(parts.paged.clone(), merge_row_ids(recent, new_ids.into_iter()).collect())
        }));
    }

    pub fn remove_rows(&mut self, row_ids: &RowIdBitmap) {
        let Some(parts) = self.parts.as_ref().filter(|_| !row_ids.is_empty()) else { return };
        let mut paged_ids = row_ids.iter().filter(|row_id| !parts.is_recent(*row_id)).peekable();
        let paged = match paged_ids.peek() {
            None => parts.paged.clone(),
            Some(_) => Arc::new(parts.paged.change_rows(paged_ids, false)),
        };
        let mut removed_ids = row_ids.iter().peekable();
        let mut recent = parts.recent.clone();
        recent.retain(|row_id| {
            while removed_ids.next_if(|removed| removed < row_id).is_some() {}
            removed_ids.peek() != Some(row_id)
        });
        self.parts = Some(Arc::new(Parts::new(paged, recent)));
    }

    #[inline]
    pub fn contains_row(&self, row_id: u64) -> bool {
        self.parts.as_ref().is_some_and(|parts| parts.paged.contains_row(row_id) || parts.is_recent(row_id))
    }

    /// Returns false only if none of `row_ids` is deleted.
    pub fn may_overlap(&self, row_ids: Range<u64>) -> bool {
        (self.parts.as_ref()).is_some_and(|parts| {
            parts.paged.may_overlap(row_ids.clone()) || !parts.slice_recent(&row_ids).is_empty()
        })
    }

    /// Returns a bit for each of `offsets`, set unless the row with the id `base + offset` is deleted.
    pub fn mark_live_rows(&self, base: i64, offsets: &[i64]) -> Bitmask {
        let Some(parts) = &self.parts else { return Bitmask::new_filled(offsets.len(), true) };
        let mut mask = Bitmask { words: mark_deleted_rows(parts, base, offsets), length: offsets.len() };
        mask.invert_bits();
        mask
    }

    /// The same for `length` consecutive ids.
    pub fn mark_live_range(&self, first_row_id: u64, length: usize) -> Bitmask {
        let Some(parts) = &self.parts else { return Bitmask::new_filled(length, true) };
        let first_word = first_row_id / WORD_BITS;
        let aligned_words =
            parts.paged.list_words(first_word..first_word + 1 + length.div_ceil(WORD_BITS as usize) as u64);
        let shift_word = |pair: &[u64]| {
            ((u128::from(pair[1]) << WORD_BITS | u128::from(pair[0])) >> (first_row_id % WORD_BITS)) as u64
        };
        let words = aligned_words.windows(2).map(shift_word).collect();
        let mut mask = Bitmask { words, length };
        mask.invert_bits();
        for row_id in parts.slice_recent(&(first_row_id..first_row_id + length as u64)) {
            mask.set_bit((row_id - first_row_id) as usize, false);
        }
        mask
    }

    /// Returns the deleted ones of `row_ids`.
    pub fn list_rows(&self, row_ids: Range<u64>) -> RowIdBitmap {
        RowIdBitmap::from_sorted_iter(self.iter_rows(row_ids))
            .expect("both parts are sorted, and have no id in common")
    }

    /// Iterates over the deleted ones of `row_ids`, in order.
    pub fn iter_rows(&self, row_ids: Range<u64>) -> impl Iterator<Item = u64> {
        self.parts.iter().flat_map(move |parts| {
            merge_row_ids(
                parts.paged.iter_rows(row_ids.clone()),
                parts.slice_recent(&row_ids).iter().copied(),
            )
        })
    }

    /// Counts the deleted ones of `row_ids`.
    pub fn count_rows(&self, row_ids: Range<u64>) -> u64 {
        (self.parts.as_ref())
            .map_or(0, |parts| parts.slice_recent(&row_ids).len() as u64 + parts.paged.count_rows(row_ids))
    }
}

impl From<&RowIdBitmap> for DeletedRows {
    fn from(row_ids: &RowIdBitmap) -> Self {
        let mut rows = Self::default();
        rows.add_rows(row_ids);
        rows
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::super::paged_rows::PAGE_ROWS;
    use super::*;

    #[test]
    fn every_version_equals_its_bitmap() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let draw_range = |random: &mut ChaCha8Rng| {
            let start =
                [0, PAGE_ROWS, 1 << 24, 5 << 40][random.random_range(0..4)] + random.random_range(0..2000);
            start.saturating_sub(1000)..start + [1, 70, 3000, 70_000][random.random_range(0..4)]
        };
        let mut versions = vec![(DeletedRows::default(), RowIdBitmap::new())];
        for step in 0..60 {
            let (mut rows, mut expected) = versions[step].clone();
            let range = draw_range(&mut random);
            // The larger count can move the recent ids into the pages.
            let id_count = [200, MAX_RECENT_ROW_COUNT][step % 2];
            let row_ids = RowIdBitmap::from_iter((0..id_count).map(|_| random.random_range(range.clone())));
            if step % 3 == 2 {
                rows.remove_rows(&row_ids);
                expected -= row_ids;
            } else {
                rows.add_rows(&row_ids);
                expected |= row_ids;
            }
            versions.push((rows, expected));
        }
        for (rows, expected) in &versions {
            assert_eq!(rows.list_rows(0..u64::MAX >> 1), *expected);
            assert_eq!(rows.count_rows(0..u64::MAX >> 1), expected.len());
            let range = draw_range(&mut random);
            let row_ids = Vec::from_iter(range.clone().map(|row_id| row_id as i64));
            let live_rows = Bitmask::from_values(&row_ids, |row_id| !expected.contains(row_id as u64));
            assert_eq!(rows.mark_live_rows(0, &row_ids), live_rows);
            // Runs of every length up to a word and beyond, in no order.
            let draw_run =
                |length| Vec::from_iter(draw_range(&mut random).take(length).map(|it| it as i64 - 7));
            let offsets =
                Vec::from_iter((0..300).map(|index| 1 + index % 3 * (index % 41)).flat_map(draw_run));
            let live_offsets =
                Bitmask::from_values(&offsets, |offset| !expected.contains((offset + 7) as u64));
            assert_eq!(rows.mark_live_rows(7, &offsets), live_offsets);
            assert_eq!(rows.mark_live_range(range.start, row_ids.len()), live_rows);
            let deleted_count = row_ids.len() - live_rows.count_set_bits();
            assert_eq!(rows.list_rows(range.clone()).len(), deleted_count as u64);
            assert_eq!(rows.count_rows(range.clone()), deleted_count as u64);
            assert!(rows.may_overlap(range) || deleted_count == 0);
            assert!(!rows.may_overlap(1 << 40..4 << 40));
        }
    }
}
