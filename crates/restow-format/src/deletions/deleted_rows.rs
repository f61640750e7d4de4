//! The deleted rows of one table version.
//!
//! Queries read many successive versions at once, and test the ids of scattered rows. So the set is a radix tree whose
//! versions share their unchanged pages, and a page finds an id without a search. journal/deletions.md compares it with a
//! Roaring bitmap.

use std::ops::Range;
use std::sync::Arc;

use super::RowIdBitmap;
use crate::Bitmask;

const WORD_BITS: u64 = u64::BITS as u64;
const PAGE_WORDS: u64 = 1024;
const PAGE_ROWS: u64 = PAGE_WORDS * WORD_BITS;
const GROUP_PAGES: usize = 256;
const GROUP_ROWS: u64 = GROUP_PAGES as u64 * PAGE_ROWS;

type Group = [Option<Arc<Page>>; GROUP_PAGES];
/// Sorted by their numbers.
type Groups = Vec<(u64, Arc<Group>)>;

/// A bit for each of [`PAGE_ROWS`] ids, without the words that have always been zero.
#[derive(Clone, Debug, Default)]
struct Page {
    /// A bit for each word that is in `words`.
    stored: [u64; (PAGE_WORDS / WORD_BITS) as usize],
    /// The number of set bits before each element of `stored`.
    ranks: [u16; (PAGE_WORDS / WORD_BITS) as usize],
    words: Vec<u64>,
}

impl Page {
    /// Returns the index in `words` that the word has or would have, and whether it is stored.
    #[inline]
    fn find_word(&self, word_number: u64) -> (usize, bool) {
        let index = (word_number % PAGE_WORDS / WORD_BITS) as usize;
        let bit = 1 << (word_number % WORD_BITS);
        let rank = usize::from(self.ranks[index]) + (self.stored[index] & (bit - 1)).count_ones() as usize;
        (rank, self.stored[index] & bit != 0)
    }

    #[inline]
    fn get_word(&self, word_number: u64) -> u64 {
        let (rank, is_stored) = self.find_word(word_number);
        // Without a branch, since about half of the words are stored if 1% of the rows are deleted.
        self.words[rank.min(self.words.len() - 1)] & u64::from(is_stored).wrapping_neg()
    }

    fn get_word_mut(&mut self, word_number: u64) -> &mut u64 {
        let (rank, is_stored) = self.find_word(word_number);
        if !is_stored {
            let index = (word_number % PAGE_WORDS / WORD_BITS) as usize;
            self.stored[index] |= 1 << (word_number % WORD_BITS);
            self.ranks[index + 1..].iter_mut().for_each(|rank| *rank += 1);
            // A page is copied at its exact size, which doubling would then waste.
            if self.words.len() == self.words.capacity() {
                self.words.reserve_exact(4 + self.words.len() / 8);
            }
            self.words.insert(rank, 0);
        }
        &mut self.words[rank]
    }
}

/// A set of `_row_id`s. A clone is cheap, and a change copies only the pages that it touches.
#[derive(Clone, Debug, Default)]
pub struct DeletedRows {
    /// `None` costs a table without deletions no allocation.
    groups: Option<Arc<Groups>>,
}

impl DeletedRows {
    /// For rows that belong to no table, and for a version without deletions.
    pub const NONE: &'static Self = &Self { groups: None };

    pub fn add_rows(&mut self, row_ids: &RowIdBitmap) {
        self.change_words(row_ids, |word, bits| *word |= bits);
    }

    pub fn remove_rows(&mut self, row_ids: &RowIdBitmap) {
        self.change_words(row_ids, |word, bits| *word &= !bits);
    }

    #[inline]
    pub fn contains_row(&self, row_id: u64) -> bool {
        self.get_word(row_id / WORD_BITS) >> (row_id % WORD_BITS) & 1 == 1
    }

    /// Returns false only if none of `row_ids` is deleted.
    pub fn may_overlap(&self, row_ids: Range<u64>) -> bool {
        self.iter_pages(row_ids).next().is_some()
    }

    /// Returns a bit for each of `row_ids`, set unless it is deleted.
    pub fn mark_live_rows(&self, row_ids: &[i64]) -> Bitmask {
        Bitmask::from_values(row_ids, |row_id| !self.contains_row(row_id as u64))
    }

    /// The same for `length` consecutive ids.
    pub fn mark_live_range(&self, first_row_id: u64, length: usize) -> Bitmask {
        let first_word = first_row_id / WORD_BITS;
        let mut low_word = self.get_word(first_word);
        let get_shifted_word = |word_number| {
            let high_word = self.get_word(word_number);
            let pair =
                u128::from(high_word) << WORD_BITS | u128::from(std::mem::replace(&mut low_word, high_word));
            (pair >> (first_row_id % WORD_BITS)) as u64
        };
        let words =
            (first_word + 1..).take(length.div_ceil(WORD_BITS as usize)).map(get_shifted_word).collect();
        let mut mask = Bitmask { words, length };
        mask.invert_bits();
        mask
    }

    /// Returns the deleted ones of `row_ids`.
    pub fn list_rows(&self, row_ids: Range<u64>) -> RowIdBitmap {
        RowIdBitmap::from_sorted_iter(self.iter_rows(row_ids)).expect("pages are in order")
    }

    /// Iterates over the deleted ones of `row_ids`, in order.
    pub fn iter_rows(&self, row_ids: Range<u64>) -> impl Iterator<Item = u64> {
        let words = self.iter_pages(row_ids.clone()).flat_map(|(page_number, page)| {
            (page_number * PAGE_WORDS..(page_number + 1) * PAGE_WORDS)
                .map(|number| (number, page.get_word(number)))
        });
        let deleted_ids = words.flat_map(|(number, word)| {
            let remainders = std::iter::successors(Some(word), |word| Some(word & word.wrapping_sub(1)));
            remainders
                .take_while(|word| *word != 0)
                .map(move |it| number * WORD_BITS + u64::from(it.trailing_zeros()))
        });
        deleted_ids.filter(move |row_id| row_ids.contains(row_id))
    }

    /// Counts the deleted ones of `row_ids`.
    pub fn count_rows(&self, row_ids: Range<u64>) -> u64 {
        let count_page = |(number, page): (u64, &Page)| {
            let page_ids = number * PAGE_ROWS..(number + 1) * PAGE_ROWS;
            match row_ids.start.max(page_ids.start)..row_ids.end.min(page_ids.end) {
                part if part == page_ids => page.words.iter().map(|word| u64::from(word.count_ones())).sum(),
                part => self.list_rows(part).len(),
            }
        };
        self.iter_pages(row_ids.clone()).map(count_page).sum()
    }

    #[inline]
    fn get_groups(&self) -> &[(u64, Arc<Group>)] {
        self.groups.as_ref().map_or(&[], |groups| groups)
    }

    #[inline]
    fn get_word(&self, word_number: u64) -> u64 {
        let groups = self.get_groups();
        let page_number = word_number / PAGE_WORDS;
        let Ok(index) =
            groups.binary_search_by_key(&(page_number / GROUP_PAGES as u64), |(number, _)| *number)
        else {
            return 0;
        };
        groups[index].1[page_number as usize % GROUP_PAGES]
            .as_ref()
            .map_or(0, |page| page.get_word(word_number))
    }

    /// Iterates over the pages that overlap `row_ids`, with their numbers.
    fn iter_pages(&self, row_ids: Range<u64>) -> impl Iterator<Item = (u64, &Page)> {
        let Range { start, end } = row_ids;
        let groups = self.get_groups();
        let later_groups = &groups[groups.partition_point(|(number, _)| *number < start / GROUP_ROWS)..];
        later_groups.iter().take_while(move |(number, _)| number * GROUP_ROWS < end).flat_map(
            move |(number, group)| {
                let first_page = number * GROUP_PAGES as u64;
                let pages = first_page.max(start / PAGE_ROWS)
                    ..end.div_ceil(PAGE_ROWS).min(first_page + GROUP_PAGES as u64);
                pages.filter_map(|number| Some((number, group[number as usize % GROUP_PAGES].as_deref()?)))
            },
        )
    }

    fn change_words(&mut self, row_ids: &RowIdBitmap, change: impl Fn(&mut u64, u64)) {
        let mut row_ids = row_ids.iter().peekable();
        while let Some(page_number) = row_ids.peek().map(|row_id| row_id / PAGE_ROWS) {
            let page = self.get_page_mut(page_number);
            while let Some(row_id) = row_ids.next_if(|row_id| row_id / PAGE_ROWS == page_number) {
                change(page.get_word_mut(row_id / WORD_BITS), 1 << (row_id % WORD_BITS));
            }
        }
    }

    /// The caller must store a word in a new page.
    fn get_page_mut(&mut self, page_number: u64) -> &mut Page {
        let groups = Arc::make_mut(self.groups.get_or_insert_default());
        let group_number = page_number / GROUP_PAGES as u64;
        let index =
            groups.binary_search_by_key(&group_number, |(number, _)| *number).unwrap_or_else(|index| {
                groups.insert(index, (group_number, Arc::new([const { None }; GROUP_PAGES])));
                index
            });
        Arc::make_mut(
            Arc::make_mut(&mut groups[index].1)[page_number as usize % GROUP_PAGES].get_or_insert_default(),
        )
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

    use super::*;

    #[test]
    fn every_version_equals_its_bitmap() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let draw_range = |random: &mut ChaCha8Rng| {
            let start =
                [0, PAGE_ROWS, GROUP_ROWS, 5 << 40][random.random_range(0..4)] + random.random_range(0..2000);
            start.saturating_sub(1000)..start + [1, 70, 3000, 70_000][random.random_range(0..4)]
        };
        let mut versions = vec![(DeletedRows::default(), RowIdBitmap::new())];
        for step in 0..60 {
            let (mut rows, mut expected) = versions[step].clone();
            let range = draw_range(&mut random);
            let row_ids = RowIdBitmap::from_iter((0..200).map(|_| random.random_range(range.clone())));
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
            assert_eq!(rows.mark_live_rows(&row_ids), live_rows);
            assert_eq!(rows.mark_live_range(range.start, row_ids.len()), live_rows);
            let deleted_count = row_ids.len() - live_rows.count_set_bits();
            assert_eq!(rows.list_rows(range.clone()).len(), deleted_count as u64);
            assert_eq!(rows.count_rows(range.clone()), deleted_count as u64);
            assert!(rows.may_overlap(range) || deleted_count == 0);
            assert!(!rows.may_overlap(1 << 40..4 << 40));
        }
    }
}
