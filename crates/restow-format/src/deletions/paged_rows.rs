//! A large set of row ids that reads one cache line to test an id. Its versions share their unchanged pages.

use std::ops::Range;
use std::sync::Arc;

use crate::encoding::prefetch_address;

pub(super) const WORD_BITS: u64 = u64::BITS as u64;
pub(super) const PAGE_ROWS: u64 = 1 << u16::BITS;
pub(super) const HASH_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
const PAGE_WORDS: usize = (PAGE_ROWS / WORD_BITS) as usize;
const LINE_LENGTH: usize = 32;
/// A page with this many lines is a bitmap.
const BITMAP_LINE_COUNT: usize = PAGE_ROWS as usize / LINE_LENGTH / u16::BITS as usize;

/// The offsets of one part of a page, padded with the last of them. A line without any has an offset of another line.
#[derive(Clone, Copy, Debug)]
#[repr(align(64))]
struct Line([u16; LINE_LENGTH]);

/// Some of [`PAGE_ROWS`] ids, by their offsets. Its lines cover equal parts, and their number is the least power of two
/// with which none overflows.
#[derive(Clone, Debug)]
struct Page(Arc<[Line]>);

type PageWords = [u64; PAGE_WORDS];

fn iter_set_bits(words: PageWords) -> impl Iterator<Item = u16> {
    words.into_iter().enumerate().flat_map(|(index, word)| {
        let remainders = std::iter::successors(Some(word), |word| Some(word & word.wrapping_sub(1)));
        remainders
            .take_while(|word| *word != 0)
            .map(move |it| (index as u32 * u64::BITS + it.trailing_zeros()) as u16)
    })
}

impl Page {
    /// Returns `None` if no bit is set.
    fn from_words(words: &PageWords) -> Option<Self> {
        let count_bits = |words: &[u64]| words.iter().map(|word| word.count_ones() as usize).sum::<usize>();
        let counts = Vec::from_iter(words.chunks(PAGE_WORDS / BITMAP_LINE_COUNT).map(count_bits));
        counts.iter().find(|count| **count > 0)?;
        let fits_lines = |line_count: &usize| {
            counts
                .chunks(BITMAP_LINE_COUNT / line_count)
                .all(|counts| counts.iter().sum::<usize>() <= LINE_LENGTH)
        };
        let Some(line_count) = (0..BITMAP_LINE_COUNT.ilog2()).map(|exponent| 1 << exponent).find(fits_lines)
        else {
            let pack_line = |words: &[u64]| {
                Line(std::array::from_fn(|index| (words[index / 4] >> (index % 4 * 16)) as u16))
            };
            return Some(Self(words.chunks(PAGE_WORDS / BITMAP_LINE_COUNT).map(pack_line).collect()));
        };
        let line_rows = PAGE_ROWS as usize / line_count;
        let mut offsets = iter_set_bits(*words).peekable();
        let fill_line = |index: usize| {
            let mut offset = ((index + 1) * line_rows) as u16;
            Line(std::array::from_fn(|_| {
                offset =
                    offsets.next_if(|next| usize::from(*next) < (index + 1) * line_rows).unwrap_or(offset);
                offset
            }))
        };
        Some(Self((0..line_count).map(fill_line).collect()))
    }

    fn from_offset(offset: u16) -> Self {
        Self(Arc::new([Line([offset; LINE_LENGTH])]))
    }

    #[inline(always)]
    fn get_line_index(&self, offset: u16) -> usize {
        usize::from(offset) * self.0.len() / PAGE_ROWS as usize
    }

    #[inline(always)]
    fn is_bitmap(&self) -> bool {
        self.0.len() == BITMAP_LINE_COUNT
    }

    /// Sets the bits of the ids from word `first_word` of the page on.
    fn copy_words(&self, first_word: usize, words: &mut [u64]) {
        if self.is_bitmap() {
            for (word, index) in words.iter_mut().zip(first_word..) {
                let parts = &self.0[index * 4 / LINE_LENGTH].0[index * 4 % LINE_LENGTH..][..4];
                *word = parts.iter().rfold(0, |word, part| word << u16::BITS | u64::from(*part));
            }
            return;
        }
        let line_words = PAGE_WORDS / self.0.len();
        for index in first_word / line_words..(first_word + words.len()).div_ceil(line_words) {
            for offset in self.0[index].0.into_iter().filter(|offset| self.get_line_index(*offset) == index) {
                if let Some(word) =
                    words.get_mut((usize::from(offset) / WORD_BITS as usize).wrapping_sub(first_word))
                {
                    *word |= 1 << (u64::from(offset) % WORD_BITS);
                }
            }
        }
    }

    /// Returns false, without an effect, unless this is a list whose line has space.
    fn insert_offset(&mut self, offset: u16) -> bool {
        let index = self.get_line_index(offset);
        let line = &self.0[index].0;
        let is_empty = self.get_line_index(line[0]) != index;
        let length =
            if is_empty { 0 } else { 1 + line.windows(2).take_while(|pair| pair[0] != pair[1]).count() };
        if self.is_bitmap() || length == LINE_LENGTH {
            return false;
        }
        if !line.contains(&offset) {
            Arc::make_mut(&mut self.0)[index].0[length..].fill(offset);
        }
        true
    }

    fn to_words(&self) -> PageWords {
        let mut words = [0; PAGE_WORDS];
        self.copy_words(0, &mut words);
        words
    }

    #[inline(always)]
    fn get_line(&self, offset: u16) -> &Line {
        &self.0[self.get_line_index(offset)]
    }

    /// Returns a bit for each of up to 64 `offsets`. The loops have no branch, so their cache misses overlap.
    #[inline(always)]
    fn test_offsets(&self, offsets: &[u16]) -> u64 {
        let mut word = 0;
        if self.is_bitmap() {
            for offset in offsets.iter().rev() {
                let bits = self.get_line(*offset).0[usize::from(offset / u16::BITS as u16) % LINE_LENGTH];
                word = word << 1 | u64::from(bits >> (offset % u16::BITS as u16) & 1);
            }
        } else {
            for offset in offsets.iter().rev() {
                let line = &self.get_line(*offset).0;
                word =
                    word << 1 | u64::from(line.iter().fold(false, |found, other| found | (other == offset)));
            }
        }
        word
    }
}

/// The ids whose results form one word. A loop of this fixed length vectorizes without a remainder.
pub(super) type RowGroup = [u64; WORD_BITS as usize];

/// Iterates over the runs of the first `length` ids of a group. `starts` has a bit for the first id of each.
#[inline(always)]
fn iter_runs(mut starts: u64, length: usize) -> impl Iterator<Item = Range<usize>> {
    std::iter::from_fn(move || {
        let start = (starts != 0).then_some(starts.trailing_zeros() as usize)?;
        starts &= starts - 1;
        Some(start..length.min(starts.trailing_zeros() as usize))
    })
}

#[derive(Debug)]
pub(super) struct PagedRows {
    /// Sorted.
    page_numbers: Vec<u64>,
    /// A hash table of the pages by their numbers, with linear probing. It is at most half full, and its length is a
    /// power of two.
    slots: Vec<Option<(u64, Page)>>,
}

impl Default for PagedRows {
    fn default() -> Self {
        Self::from_pages(Vec::new())
    }
}

/// Returns an index below `length`, which is a power of two.
#[inline(always)]
fn hash_to_index(number: u64, length: usize) -> usize {
    (number.wrapping_mul(HASH_MULTIPLIER).rotate_left(length.ilog2()) as usize) & (length - 1)
}

impl PagedRows {
    fn from_pages(pages: Vec<(u64, Page)>) -> Self {
        let page_numbers = pages.iter().map(|(number, _)| *number).collect();
        let mut slots = vec![None; (2 * pages.len()).next_power_of_two()];
        for (number, page) in pages {
            let mut index = hash_to_index(number, slots.len());
            while slots[index].is_some() {
                index = (index + 1) & (slots.len() - 1);
            }
            slots[index] = Some((number, page));
        }
        Self { page_numbers, slots }
    }

    #[inline(always)]
    fn find_page(&self, page_number: u64) -> Option<&Page> {
        let mut index = hash_to_index(page_number, self.slots.len());
        loop {
            let (number, page) = self.slots[index].as_ref()?;
            if *number == page_number {
                return Some(page);
            }
            index = (index + 1) & (self.slots.len() - 1);
        }
    }

    #[inline]
    pub fn contains_row(&self, row_id: u64) -> bool {
        self.find_page(row_id / PAGE_ROWS).is_some_and(|page| page.test_offsets(&[row_id as u16]) == 1)
    }

    /// Returns a bit for each of the first `length` of `row_ids`. The others repeat the last of those.
    ///
    /// A zone's rows are in order of time, so its ids form long runs within one page, and a run finds its page once.
    /// Each pass starts the loads of the next, so that the misses of short runs overlap.
    #[inline(always)]
    pub fn test_rows(&self, row_ids: &RowGroup, length: usize) -> u64 {
        if self.page_numbers.is_empty() {
            return 0;
        }
        let mut offsets = [0; WORD_BITS as usize];
        for (offset, row_id) in offsets.iter_mut().zip(row_ids) {
            *offset = *row_id as u16;
        }
        let mut previous_ids = [!row_ids[0]; WORD_BITS as usize];
        previous_ids[1..].copy_from_slice(&row_ids[..row_ids.len() - 1]);
        let mut starts = 0;
        for (index, (row_id, previous_id)) in row_ids.iter().zip(&previous_ids).enumerate() {
            starts |= u64::from(row_id ^ previous_id >= PAGE_ROWS) << index;
        }
        for run in iter_runs(starts, length) {
            prefetch_address(&self.slots[hash_to_index(row_ids[run.start] / PAGE_ROWS, self.slots.len())]);
        }
        let mut pages = [None; WORD_BITS as usize];
        for (page, run) in pages.iter_mut().zip(iter_runs(starts, length)) {
            *page = self.find_page(row_ids[run.start] / PAGE_ROWS);
            page.inspect(|page| prefetch_address(page.get_line(offsets[run.start])));
        }
        let mut word = 0;
        for (page, run) in pages.iter().zip(iter_runs(starts, length)) {
            if let Some(page) = page {
                word |= page.test_offsets(&offsets[run.clone()]) << run.start;
            }
        }
        word
    }

    /// Returns a bit for each id of `word_numbers`.
    pub fn list_words(&self, word_numbers: Range<u64>) -> Vec<u64> {
        let Range { start, end } = word_numbers;
        let mut words = vec![0; (end - start) as usize];
        for (number, page) in self.iter_pages(start * WORD_BITS..end * WORD_BITS) {
            let page_start = number * PAGE_WORDS as u64;
            let part = start.max(page_start)..end.min(page_start + PAGE_WORDS as u64);
            page.copy_words(
                (part.start - page_start) as usize,
                &mut words[(part.start - start) as usize..(part.end - start) as usize],
            );
        }
        words
    }

    pub fn may_overlap(&self, row_ids: Range<u64>) -> bool {
        !self.slice_page_numbers(row_ids).is_empty()
    }

    /// Iterates over those of `row_ids` that the set has, in order.
    pub fn iter_rows(&self, row_ids: Range<u64>) -> impl Iterator<Item = u64> {
        let iter_page = |(number, page): (u64, &Page)| {
            iter_set_bits(page.to_words()).map(move |offset| number * PAGE_ROWS + u64::from(offset))
        };
        self.iter_pages(row_ids.clone()).flat_map(iter_page).filter(move |row_id| row_ids.contains(row_id))
    }

    pub fn count_rows(&self, row_ids: Range<u64>) -> u64 {
        let count_page = |(number, page): (u64, &Page)| {
            let page_ids = number * PAGE_ROWS..(number + 1) * PAGE_ROWS;
            match row_ids.start.max(page_ids.start)..row_ids.end.min(page_ids.end) {
                part if part == page_ids => {
                    page.to_words().iter().map(|word| u64::from(word.count_ones())).sum()
                }
                part => self.iter_rows(part).count() as u64,
            }
        };
        self.iter_pages(row_ids.clone()).map(count_page).sum()
    }

    /// Returns the numbers of the pages that overlap `row_ids`.
    fn slice_page_numbers(&self, Range { start, end }: Range<u64>) -> &[u64] {
        let later_numbers =
            &self.page_numbers[self.page_numbers.partition_point(|number| *number < start / PAGE_ROWS)..];
        &later_numbers[..later_numbers.partition_point(|number| number * PAGE_ROWS < end)]
    }

    fn iter_pages(&self, row_ids: Range<u64>) -> impl Iterator<Item = (u64, &Page)> {
        self.slice_page_numbers(row_ids).iter().filter_map(|number| Some((*number, self.find_page(*number)?)))
    }

    /// Returns this set with the sorted `row_ids`, or with `is_added` false without them.
    pub fn change_rows(&self, row_ids: impl Iterator<Item = u64>, is_added: bool) -> Self {
        let mut row_ids = row_ids.peekable();
        let mut earlier_pages =
            self.iter_pages(0..u64::MAX).map(|(number, page)| (number, page.clone())).peekable();
        let mut pages = Vec::with_capacity(self.page_numbers.len());
        while let Some(page_number) = row_ids.peek().map(|row_id| row_id / PAGE_ROWS) {
            pages.extend(std::iter::from_fn(|| earlier_pages.next_if(|(number, _)| *number < page_number)));
            let mut page = earlier_pages.next_if(|(number, _)| *number == page_number).map(|(_, page)| page);
            let offsets = std::iter::from_fn(|| row_ids.next_if(|row_id| row_id / PAGE_ROWS == page_number));
            let mut offsets = offsets.map(|row_id| row_id as u16).peekable();
            if is_added && let Some(first_offset) = offsets.peek() {
                let page = page.get_or_insert_with(|| Page::from_offset(*first_offset));
                while offsets.next_if(|offset| page.insert_offset(*offset)).is_some() {}
            }
            if offsets.peek().is_some() {
                let mut words = page.map_or([0; PAGE_WORDS], |page| page.to_words());
                for offset in offsets.map(u64::from) {
                    let word = &mut words[(offset / WORD_BITS) as usize];
                    *word =
                        *word & !(1 << (offset % WORD_BITS)) | u64::from(is_added) << (offset % WORD_BITS);
                }
                page = Page::from_words(&words);
            }
            pages.extend(page.map(|page| (page_number, page)));
        }
        pages.extend(earlier_pages);
        Self::from_pages(pages)
    }
}
