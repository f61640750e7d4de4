//! The parsed footer and column directories of a data block.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use restow_types::{BlockFingerprint, ColumnId, ColumnStatistics, ColumnType, Error, Result, deserialize};
use smallvec::SmallVec;

use super::layout::{ColumnLocation, DirectoryEntry, Footer, MAX_DIRECTORY_ENTRY_BYTES, MAX_FOOTER_BYTES};
use crate::chunk_cache::{DictionarySlot, SegmentSlot};
use crate::encoding::{IndexedDictionary, prefetch_start, prefetch_value};
use crate::{BlockKind, BlockSource, Section, StoredColumn, ZoneStatistics, read_footer, read_sections};

/// With fewer zones, the statistics take too little memory to be worth a second read.
const MIN_ZONES_FOR_LAZY_STATISTICS: usize = 128;
/// The mean size of a segment is at most this, unless it has one chunk.
const TARGET_SEGMENT_BYTES: u64 = 16 << 10;
/// A stripe's offset, and its part of their count.
const MAX_STRIPE_ENTRY_BYTES: usize = 8;
/// Applies to every segment of more than one chunk.
const MAX_SEGMENT_BYTES: u64 = 256 << 10;
/// The starts of 256 zones.
const MAX_PREFETCHED_START_BYTES: usize = 1024;

/// One column's chunks, one per zone.
pub(super) struct ColumnDirectory {
    pub chunks: Vec<Section>,
    /// They take half of the memory, and a column that scans only return does not need them.
    pub statistics: OnceLock<ZoneStatistics>,
    /// A segment of a local block has `1 << segment_shift` zones.
    pub segment_shift: u32,
    /// One for each such segment.
    pub segment_slots: Arc<[SegmentSlot]>,
    pub dictionary_slot: DictionarySlot,
    /// Replaces that slot in a resident block.
    pub resident_dictionary: OnceLock<Arc<IndexedDictionary>>,
}

/// The footer of a block and its lazily loaded zone statistics. It holds no source, so it can be cached.
pub struct DataBlockMetadata {
    /// Those of `footer.columns`, in a form that a search reads without another miss of the CPU's caches.
    column_ids: SmallVec<[ColumnId; 16]>,
    pub(super) footer: Footer,
    pub(super) stripe_shift: Option<u32>,
    /// The position of the first row of each zone, then the row count.
    zone_starts: Vec<u32>,
    directories: Vec<OnceLock<ColumnDirectory>>,
    /// Called after directories were loaded.
    pub(crate) growth_listener: Option<Box<dyn Fn() + Send + Sync>>,
}

impl DataBlockMetadata {
    pub fn read(source: &dyn BlockSource, fingerprint: &BlockFingerprint, kind: BlockKind) -> Result<Self> {
        if fingerprint.footer_length as usize > MAX_FOOTER_BYTES {
            return Err(Error::corruption(format!(
                "the footer has {} bytes and the limit is {MAX_FOOTER_BYTES}",
                fingerprint.footer_length
            )));
        }
        let footer: Footer =
            deserialize(&read_footer(source, fingerprint, kind)?).map_err(Error::corruption)?;
        footer.check_limits().map_err(Error::corruption)?;
        let mut zone_starts = vec![0];
        zone_starts.extend(footer.zone_row_counts.iter().scan(0, |end, row_count| {
            *end += u32::from(*row_count);
            Some(*end)
        }));
        Ok(Self {
            column_ids: footer.columns.iter().map(|column| column.id).collect(),
            zone_starts,
            stripe_shift: footer.get_stripe_shift(kind),
            directories: footer.columns.iter().map(|_| OnceLock::new()).collect(),
            footer,
            growth_listener: None,
        })
    }

    pub fn get_row_count(&self) -> usize {
        self.zone_starts[self.get_zone_count()] as usize
    }

    #[inline]
    pub fn get_zone_count(&self) -> usize {
        self.footer.zone_row_counts.len()
    }

    /// Returns the positions in the block of the rows of `zone`, which is below the zone count.
    #[inline]
    pub fn get_zone_rows(&self, zone: usize) -> Range<usize> {
        self.zone_starts[zone] as usize..self.zone_starts[zone + 1] as usize
    }

    /// Returns the zone that holds the row at `position`.
    pub fn find_zone(&self, position: usize) -> Option<usize> {
        (position < self.get_row_count())
            .then(|| self.zone_starts.partition_point(|start| *start as usize <= position) - 1)
    }

    /// Sorted by id.
    pub fn get_columns(&self) -> &[StoredColumn] {
        &self.footer.columns
    }

    /// Returns `None` for a column that the block lacks, which reads as null.
    pub fn get_column_type(&self, column: ColumnId) -> Option<&ColumnType> {
        Some(&self.footer.columns[self.find_column(column)?].column_type)
    }

    /// Returns the size of the whole block as Arrow arrays, validity bitmaps excluded.
    pub fn get_decoded_size(&self) -> u64 {
        self.footer.decoded_size
    }

    /// Returns where the dictionaries and directories of a striped block start. They end at its footer.
    pub fn find_metadata_offset(&self) -> Option<u64> {
        let locations = self.footer.locations.iter().filter(|_| self.stripe_shift.is_some());
        let sections = locations.map(|it| it.dictionary.as_ref().map_or(it.directory, |it| it.section));
        sections.map(|section| u64::from(section.offset)).min()
    }

    pub fn get_index_header(&self) -> &[u8] {
        &self.footer.index_header
    }

    /// Returns the index of `column` in [`Self::get_columns`].
    pub(super) fn find_column(&self, column: ColumnId) -> Option<usize> {
        self.column_ids.binary_search(&column).ok()
    }

    /// Starts loading into the CPU's caches what a scan of `read_columns` needs before its first chunk. That includes
    /// the zone statistics of `filter_columns`, which are among them.
    pub fn prefetch_directories(&self, read_columns: &[ColumnId], filter_columns: &[ColumnId]) {
        prefetch_value(self);
        prefetch_start(&self.zone_starts, MAX_PREFETCHED_START_BYTES);
        for index in read_columns.iter().filter_map(|column| self.find_column(*column)) {
            prefetch_value(&self.directories[index]);
            prefetch_value(&self.footer.columns[index]);
            prefetch_value(&self.footer.locations[index].dictionary);
        }
        let directories =
            filter_columns.iter().filter_map(|it| self.directories[self.find_column(*it)?].get());
        directories.filter_map(|it| it.statistics.get()).for_each(ZoneStatistics::prefetch_bounds);
    }

    /// Loads the directories at `column_indexes` that are not yet loaded, with one read.
    pub(super) fn load_directories(
        &self,
        source: &dyn BlockSource,
        column_indexes: impl Iterator<Item = usize>,
        needs_statistics: bool,
    ) -> Result<()> {
        let needs_statistics = needs_statistics || self.get_zone_count() < MIN_ZONES_FOR_LAZY_STATISTICS;
        let is_missing = |index: &usize| {
            self.directories[*index]
                .get()
                .is_none_or(|directory| needs_statistics && directory.statistics.get().is_none())
        };
        let mut missing: Vec<_> = column_indexes.filter(is_missing).collect();
        if missing.is_empty() {
            return Ok(());
        }
        missing.sort_unstable();
        missing.dedup();
        let sections: Vec<_> = missing.iter().map(|index| self.footer.locations[*index].directory).collect();
        for (index, bytes) in missing.into_iter().zip(read_sections(source, &sections)?) {
            let column = &self.footer.columns[index];
            let add_column_context =
                |error| Error::corruption(format!("the directory of column {}: {error}", column.id));
            let (directory, zones) =
                self.parse_directory(&self.footer.locations[index], &bytes).map_err(add_column_context)?;
            let directory = self.directories[index].get_or_init(|| directory);
            if needs_statistics {
                let statistics =
                    ZoneStatistics::new(&column.column_type, zones).map_err(add_column_context)?;
                directory.statistics.get_or_init(|| statistics);
            }
        }
        self.growth_listener.iter().for_each(|listener| listener());
        Ok(())
    }

    pub(super) fn get_directory(
        &self,
        source: &dyn BlockSource,
        column_index: usize,
    ) -> Result<&ColumnDirectory> {
        loop {
            match self.directories[column_index].get() {
                Some(directory) => return Ok(directory),
                None => self.load_directories(source, [column_index].into_iter(), false)?,
            }
        }
    }

    pub(super) fn get_statistics(
        &self,
        source: &dyn BlockSource,
        column_index: usize,
    ) -> Result<&ZoneStatistics> {
        loop {
            match self.directories[column_index].get().and_then(|directory| directory.statistics.get()) {
                Some(statistics) => return Ok(statistics),
                None => self.load_directories(source, [column_index].into_iter(), true)?,
            }
        }
    }

    fn parse_directory(
        &self,
        location: &ColumnLocation,
        bytes: &[u8],
    ) -> Result<(ColumnDirectory, Vec<ColumnStatistics>)> {
        let zone_count = self.get_zone_count();
        if bytes.len()
            > zone_count
                * (MAX_DIRECTORY_ENTRY_BYTES + self.stripe_shift.map_or(0, |_| MAX_STRIPE_ENTRY_BYTES))
        {
            return Err(Error::corruption(format!(
                "{} bytes are too many for {zone_count} zones",
                bytes.len()
            )));
        }
        let (entries, stripe_offsets): (Vec<DirectoryEntry>, Vec<u32>) = match self.stripe_shift {
            Some(_) => deserialize(bytes)?,
            None => (deserialize(bytes)?, Vec::new()),
        };
        let stripe_length = self.stripe_shift.map_or(usize::MAX, |shift| 1 << shift);
        if entries.len() != zone_count {
            return Err(Error::corruption(format!(
                "it lists {} zones, expected {zone_count}",
                entries.len()
            )));
        }
        let mut offset = location.chunks_offset;
        let locate_chunk = |(zone, entry): (usize, &DirectoryEntry)| {
            if zone > 0 && zone % stripe_length == 0 {
                offset = stripe_offsets.get(zone / stripe_length).copied().unwrap_or(u32::MAX);
            }
            let section =
                Section { offset, length: entry.length, checksum: u64::from_le_bytes(entry.checksum) };
            // A saturated offset is past the block size limit, so reading the chunk fails.
            offset = offset.saturating_add(entry.length);
            section
        };
        let chunks = entries.iter().enumerate().map(locate_chunk).collect();
        let lengths = || entries.iter().map(|entry| u64::from(entry.length).max(1));
        let segment_zones = (TARGET_SEGMENT_BYTES * zone_count as u64 / lengths().sum::<u64>())
            .min(MAX_SEGMENT_BYTES / lengths().fold(1, u64::max));
        let segment_shift = segment_zones.clamp(1, stripe_length as u64).ilog2();
        let zones = entries.into_iter().map(|entry| entry.statistics).collect();
        let segment_slots =
            (0..zone_count.div_ceil(1 << segment_shift)).map(|_| SegmentSlot::default()).collect();
        Ok((
            ColumnDirectory {
                chunks,
                statistics: OnceLock::new(),
                segment_shift,
                segment_slots,
                dictionary_slot: DictionarySlot::default(),
                resident_dictionary: OnceLock::new(),
            },
            zones,
        ))
    }

    /// Counts only the directories that are loaded.
    pub(crate) fn get_memory_size(&self) -> usize {
        let zone_count = self.get_zone_count();
        let get_directory_size = |index: usize| {
            let directory = self.directories[index].get()?;
            let stored_bytes = self.footer.locations[index].directory.length as usize;
            let statistics_size = directory.statistics.get().map_or(0, |_| {
                ZoneStatistics::estimate_size(
                    &self.footer.columns[index].column_type,
                    zone_count,
                    stored_bytes,
                )
            });
            Some(size_of_val(&*directory.chunks) + size_of_val(&*directory.segment_slots) + statistics_size)
        };
        size_of::<Self>()
            + self.footer.index_header.len()
            + zone_count * (size_of::<u16>() + size_of::<u32>())
            + self.directories.len() * size_of::<(StoredColumn, ColumnLocation, OnceLock<ColumnDirectory>)>()
            + (0..self.directories.len()).filter_map(get_directory_size).sum::<usize>()
    }
}
