//! Chooses whether a thread groups its next page, and the size of that page. See journal/exchanges.md and
//! journal/ungrouped-rows.md.
//!
//! A small page stays in the CPU's cache and reuses its memory. A large one is worth its misses only if it merges groups that
//! small ones would repeat. If neither merges any, the rows are exchanged as they are.

use std::collections::HashSet;

use arrow::array::ArrayRef;
use restow_format::find_min_max;
use restow_types::{Result, Value};

use super::partition_writer::select_partition;

const FIRST_PAGE_BYTES: u64 = 1 << 20;
const GROWTH_FACTOR: u64 = 8;
/// One hash in this many is sampled.
const SAMPLE_DIVISOR: u32 = 256;
const MAX_SAMPLE_SIZE: usize = 1 << 16;
/// Pages grow once this share of the groups of one were in earlier ones.
const MIN_REPEATED_FRACTION: f64 = 0.4;
/// Keys with at most this many integers for each group are found by their position, which is fast at any size.
const MAX_KEYS_PER_GROUP: u64 = 16;
/// Grouping pays while a page has fewer groups than this for each row.
const MAX_GROUPS_PER_ROW: f64 = 0.75;
/// All ungrouped rows of a frequent key reach one thread. So pages are grouped again, for good, once a partition has this many
/// times the mean of those rows, and [`MAX_RANDOM_EXCESS_ROWS`] more.
const MAX_SKEW_FACTOR: u64 = 2;
const MAX_RANDOM_EXCESS_ROWS: u64 = 64;

pub(super) struct PageChoice {
    pub byte_count: u64,
    pub is_grouped: bool,
    max_byte_count: u64,
    /// The index of a stream, and the hash of a row's keys.
    sample: HashSet<(usize, u32)>,
    /// Those of the current page.
    sampled_count: usize,
    repeated_count: usize,
    /// The ungrouped rows of each partition.
    partition_row_counts: Vec<u64>,
}

fn is_dense(keys: &[ArrayRef]) -> Result<bool> {
    let [key] = keys else { return Ok(false) };
    Ok(key.data_type().is_integer()
        && matches!(find_min_max(key)?, Some((Value::Int(min), Value::Int(max)))
            if max.abs_diff(min) < MAX_KEYS_PER_GROUP * key.len() as u64))
}

impl PageChoice {
    pub fn new(max_byte_count: u64, partition_count: u32) -> Self {
        Self {
            byte_count: FIRST_PAGE_BYTES.min(max_byte_count),
            is_grouped: true,
            max_byte_count,
            sample: HashSet::new(),
            sampled_count: 0,
            repeated_count: 0,
            partition_row_counts: vec![0; partition_count as usize],
        }
    }

    pub fn record_hashes(&mut self, stream_index: usize, hashes: &[u32]) {
        for hash in hashes.iter().filter(|hash| hash.is_multiple_of(SAMPLE_DIVISOR)) {
            if self.sample.len() == MAX_SAMPLE_SIZE {
                self.sample.clear();
            }
            self.sampled_count += 1;
            self.repeated_count += usize::from(!self.sample.insert((stream_index, *hash)));
        }
        if !self.is_grouped {
            let counts = &mut self.partition_row_counts[..];
            hashes.iter().for_each(|hash| counts[select_partition(*hash, counts.len()) as usize] += 1);
        }
    }

    fn is_skewed(&self) -> bool {
        let counts = &self.partition_row_counts;
        let mean = counts.iter().sum::<u64>() / counts.len() as u64;
        counts.iter().any(|count| *count > MAX_SKEW_FACTOR * mean + MAX_RANDOM_EXCESS_ROWS)
    }

    /// `keys` are those of some groups of the page. It had `row_count` rows, and its longest stream had `output_count`.
    pub fn finish_page(&mut self, keys: &[ArrayRef], row_count: u64, output_count: usize) -> Result<()> {
        let is_repeated = self.repeated_count as f64 > MIN_REPEATED_FRACTION * self.sampled_count as f64;
        let is_reduced = self.is_grouped && output_count as f64 <= MAX_GROUPS_PER_ROW * row_count as f64;
        let is_dense = is_dense(keys)?;
        if is_dense {
            self.byte_count = self.max_byte_count;
        } else if is_repeated {
            self.byte_count = self.max_byte_count.min(self.byte_count * GROWTH_FACTOR);
        }
        self.is_grouped = is_dense || is_repeated || is_reduced || self.is_skewed();
        self.sampled_count = 0;
        self.repeated_count = 0;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::Int64Array;

    use super::*;

    #[test]
    fn pages_grow_only_for_repeated_or_dense_keys() {
        let mut choice = PageChoice::new(20 << 20, 1);
        let mut add_page = |first_key: u32, step: i64| {
            let keys = first_key..first_key + 50_000;
            choice.record_hashes(0, &Vec::from_iter(keys.clone()));
            let keys = Int64Array::from_iter_values(keys.map(|key| i64::from(key) * step));
            choice.finish_page(&[Arc::new(keys)], 500_000, 50_000).unwrap();
            choice.byte_count >> 20
        };
        assert_eq!(
            [0, 50_000, 90_000, 10_000, 500_000].map(|first_key| add_page(first_key, 99)),
            [1, 1, 1, 8, 8]
        );
        assert_eq!(add_page(900_000, 2), 20);
    }

    #[test]
    fn rows_stay_ungrouped_until_their_keys_repeat_or_one_is_frequent() {
        let mut choice = PageChoice::new(20 << 20, 512);
        // Returns whether the next page is grouped. Key 1 is not sampled.
        let mut add_page = |page_index: u32, frequent_count: usize| {
            let keys = (0..50_000).map(|row| 2 + page_index * 50_000 + row);
            let keys = keys.chain(std::iter::repeat_n(1, frequent_count));
            let hashes = Vec::from_iter(keys.map(|key| key.wrapping_mul(0x9e37_79b9)));
            choice.record_hashes(0, &hashes);
            choice.finish_page(&[], hashes.len() as u64, hashes.len()).unwrap();
            choice.is_grouped
        };
        let pages = [(0, 0), (1, 0), (1, 0), (2, 0), (3, 20), (4, 2000), (5, 0)];
        assert_eq!(
            pages.map(|(page_index, frequent_count)| add_page(page_index, frequent_count)),
            [false, false, true, false, false, true, true]
        );
    }
}
