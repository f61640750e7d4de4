//! Positional reads of one block of a container file.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use bytes::Bytes;
use restow_types::{BlockId, Error, Result};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::device::Device;
use super::layout::Extent;
use super::read_scheduler::{MAX_PACED_READ_BYTES, find_read_time, get_max_coalesced_gap};
use crate::BlockSource;

pub(super) type CorruptionListener = Arc<OnceLock<Box<dyn Fn(BlockId) + Send + Sync>>>;

/// A block in a container file. Reads take no lock, and fail with `VersionExpired` once the block is freed.
pub struct StoredBlock {
    pub(super) id: BlockId,
    pub(super) extent: Extent,
    pub(super) device: Arc<dyn Device>,
    pub(super) corruption_listener: CorruptionListener,
    /// Set before the extent is erased or reused.
    pub(super) is_freed: AtomicBool,
}

impl StoredBlock {
    pub fn get_length(&self) -> u64 {
        self.extent.length
    }

    /// Reads the whole block and checks it against the checksum taken when it was written.
    pub fn read_all(&self) -> Result<Bytes> {
        let bytes = self.read_range(0..self.extent.length)?;
        if xxh3_64(&bytes) != self.extent.checksum {
            return Err(Error::corruption(format!(
                "block {} at offset {} of its container file fails its checksum",
                self.id, self.extent.offset
            )));
        }
        Ok(bytes)
    }

    /// Returns the stored bytes and, if they are corrupt, the checksum of the intact ones.
    pub fn read_unchecked(&self) -> Result<(Bytes, Option<u64>)> {
        let bytes = self.read_range(0..self.extent.length)?;
        let checksum = Some(self.extent.checksum).filter(|checksum| *checksum != xxh3_64(&bytes));
        Ok((bytes, checksum))
    }

    /// Like [`Self::read_all`], but reads the disk and leaves nothing in the page cache.
    pub fn check_disk_bytes(&self) -> Result<()> {
        self.evict_cached_pages();
        let result = self.read_all();
        self.evict_cached_pages();
        result.map(drop)
    }

    fn read_paced(&self, range: Range<u64>) -> std::io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        loop {
            let start = range.start + bytes.len() as u64;
            let read_time = find_read_time();
            read_time.inspect(|time| std::thread::sleep(time.saturating_duration_since(Instant::now())));
            let end = read_time.map_or(range.end, |_| range.end.min(start + MAX_PACED_READ_BYTES));
            let piece = self.device.read_range(start..end)?;
            if bytes.is_empty() {
                bytes = piece
            } else {
                bytes.extend(piece)
            }
            if end == range.end {
                return Ok(bytes);
            }
        }
    }

    fn read_range(&self, range: Range<u64>) -> Result<Bytes> {
        let result = self.read_paced(self.extent.offset + range.start..self.extent.offset + range.end);
        // The check follows the read: if the flag is still clear, the extent was intact during the read.
        if self.is_freed.load(Ordering::SeqCst) {
            return Err(Error::version_expired(format!(
                "block {} was freed by garbage collection; run the query again",
                self.id
            )));
        }
        result.map(Bytes::from).map_err(|error| {
            self.report_corruption();
            Error::corruption(format!("cannot read block {}: {error}", self.id))
        })
    }
}

impl BlockSource for StoredBlock {
    fn read_ranges(&self, ranges: &[Range<u64>]) -> Result<Vec<Bytes>> {
        if let Some(range) =
            ranges.iter().find(|range| range.start > range.end || range.end > self.extent.length)
        {
            return Err(Error::invalid_input(format!(
                "range {range:?} is outside block {}, which has {} bytes",
                self.id, self.extent.length
            )));
        }
        // The columns of a striped block are interleaved.
        let mut order = SmallVec::<[usize; 16]>::from_iter(0..ranges.len());
        order.sort_by_key(|index| ranges[*index].start);
        let max_gap = get_max_coalesced_gap();
        let is_near = |left: &usize, right: &usize| {
            (ranges[*left].end..=ranges[*left].end + max_gap).contains(&ranges[*right].start)
        };
        let mut results = vec![Bytes::new(); ranges.len()];
        for group in order.chunk_by(is_near) {
            let start = ranges[group[0]].start;
            let bytes = self.read_range(start..ranges[group[group.len() - 1]].end)?;
            for &index in group {
                let range = &ranges[index];
                results[index] = bytes.slice((range.start - start) as usize..(range.end - start) as usize);
            }
        }
        Ok(results)
    }

    fn is_local(&self) -> bool {
        true
    }

    fn prefetch_range(&self, range: Range<u64>) {
        if find_read_time().is_some() {
            return;
        }
        let Extent { offset, length, .. } = self.extent;
        self.device.prefetch_pages(offset + range.start.min(length)..offset + range.end.min(length));
    }

    fn evict_cached_pages(&self) {
        self.device.evict_cached_pages(self.extent.get_pages_range());
    }

    fn report_corruption(&self) -> bool {
        self.corruption_listener.get().inspect(|listener| listener(self.id));
        false
    }
}
