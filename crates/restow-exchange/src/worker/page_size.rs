//! Chooses the size of a thread's pages of partial groups. See journal/exchanges.md.
//!
//! A small page stays in the CPU's cache and reuses its memory. A large one is worth its misses only if it merges groups that
//! small ones would repeat.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arrow::array::ArrayRef;
use restow_format::find_min_max;
use restow_types::{Result, Value};

const FIRST_PAGE_BYTES: u64 = 1 << 20;
const GROWTH_FACTOR: u64 = 8;
/// One hash in this many is sampled.
const SAMPLE_DIVISOR: u32 = 256;
const MAX_SAMPLE_SIZE: usize = 1 << 16;
/// Pages grow once this share of the groups of one were in earlier ones.
const MIN_REPEATED_FRACTION: f64 = 0.4;
/// Keys with at most this many integers for each group are found by their position, which is fast at any size.
const MAX_KEYS_PER_GROUP: u64 = 16;

pub(super) struct PageSize {
    /// The scan reads it before each page.
    pub byte_count: Arc<AtomicU64>,
    max_byte_count: u64,
    /// The index of a stream, and the hash of a row's keys.
    sample: HashSet<(usize, u32)>,
    /// Those of the current page.
    sampled_count: usize,
    repeated_count: usize,
}

fn is_dense(keys: &[ArrayRef]) -> Result<bool> {
    let [key] = keys else { return Ok(false) };
    Ok(key.data_type().is_integer()
        && matches!(find_min_max(key)?, Some((Value::Int(min), Value::Int(max)))
            if max.abs_diff(min) < MAX_KEYS_PER_GROUP * key.len() as u64))
}

impl PageSize {
    pub fn new(max_byte_count: u64) -> Self {
        Self {
            byte_count: Arc::new(FIRST_PAGE_BYTES.min(max_byte_count).into()),
            max_byte_count,
            sample: HashSet::new(),
            sampled_count: 0,
            repeated_count: 0,
        }
    }

    pub fn record_hashes(&mut self, stream_index: usize, hashes: &[u32]) {
        for hash in hashes.iter().filter(|hash| hash.is_multiple_of(SAMPLE_DIVISOR)) {
            self.sampled_count += 1;
            self.repeated_count += usize::from(self.sample.contains(&(stream_index, *hash)));
            if self.sample.len() < MAX_SAMPLE_SIZE {
                self.sample.insert((stream_index, *hash));
            }
        }
    }

    /// `keys` are those of the page's groups.
    pub fn finish_page(&mut self, keys: &[ArrayRef]) -> Result<()> {
        let is_repeated = self.repeated_count as f64 > MIN_REPEATED_FRACTION * self.sampled_count as f64;
        let mut byte_count = self.byte_count.load(Ordering::Relaxed);
        if is_dense(keys)? {
            byte_count = self.max_byte_count;
        } else if is_repeated {
            byte_count = self.max_byte_count.min(byte_count * GROWTH_FACTOR);
        }
        self.byte_count.store(byte_count, Ordering::Relaxed);
        self.sampled_count = 0;
        self.repeated_count = 0;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;

    use super::*;

    #[test]
    fn pages_grow_only_for_repeated_or_dense_keys() {
        let mut size = PageSize::new(20 << 20);
        let mut add_page = |first_key: u32, step: i64| {
            let keys = first_key..first_key + 50_000;
            size.record_hashes(0, &Vec::from_iter(keys.clone()));
            size.finish_page(&[Arc::new(Int64Array::from_iter_values(
                keys.map(|key| i64::from(key) * step),
            ))])
            .unwrap();
            size.byte_count.load(Ordering::Relaxed) >> 20
        };
        assert_eq!(
            [0, 50_000, 90_000, 10_000, 500_000].map(|first_key| add_page(first_key, 99)),
            [1, 1, 1, 8, 8]
        );
        assert_eq!(add_page(900_000, 2), 20);
    }
}
