//! Reads one column of a block for a scan, through the chunk cache.
//!
//! The unit of reading and caching is a **segment**: the chunks of a few consecutive zones. So small zones cost
//! no more lookups, reference counts or allocations than large ones, and a long scan reads memory in order.
//!
//! Filling the cache costs a copy and fresh memory, so a segment of a local block is cached only once it has been
//! read a few times. Until then, a scan reads just the part of it that it needs. A resident block needs no cache.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use restow_types::{ColumnId, ColumnType, Error, Result};
use smallvec::SmallVec;

use super::metadata::ColumnDirectory;
use crate::chunk_cache::{CachedSegment, Entry, Key, SegmentSlot};
use crate::encoding::{EntryFilter, IndexedDictionary, prefetch_address, prefetch_start, prefetch_value};
use crate::envelope::{get_run_range, read_section_runs};
use crate::{Bitmask, ChunkView, DataBlockReader, Section, ValueSet};

/// A top-k scan tests ever new sets, so only the latest are remembered.
const MAX_ENTRY_FILTERS: usize = 8;
/// Decoding and testing a row costs about as much as testing this many entries of a shared dictionary.
const ENTRIES_PER_ROW: usize = 2;
/// Looking up one string in a shared dictionary costs at most as much as testing this many rows.
const ROWS_PER_LOOKUP: usize = 32;
/// Where the bounds of a zone leave this few ranges of a longer list, the kernels for short lists apply.
const MAX_CLIPPED_RANGES: usize = 4;
/// A disk delivers about this much in the time that another request costs.
const MAX_PREFETCHED_GAP_BYTES: u32 = 32 << 10;
/// Past this, the CPU's own prefetcher has found the stream.
const MAX_PREFETCHED_CHUNK_BYTES: usize = 4096;
/// Most headers of chunks are shorter.
const CHUNK_HEADER_BYTES: usize = 64;

struct Segment {
    /// All the zones of the segment, or those around the needed ones.
    zones: Range<usize>,
    bytes: SegmentBytes,
}

enum SegmentBytes {
    Cached(Arc<[u8]>),
    Read(Bytes),
}

struct SegmentRead {
    /// Identifies the column among those being loaded.
    position: usize,
    zones: Range<usize>,
    fills_cache: bool,
}

pub struct ColumnReader<'a> {
    block: &'a DataBlockReader,
    /// The position among the columns of the block.
    index: usize,
    column_type: &'a ColumnType,
    directory: &'a ColumnDirectory,
    /// A segment has `1 << segment_shift` zones.
    segment_shift: u32,
    is_local: bool,
    has_dictionary: bool,
    /// Sorted by zone, and empty in a resident block.
    segments: SmallVec<[Segment; 2]>,
    dictionary: Option<Arc<IndexedDictionary>>,
    entry_filters: Vec<(Arc<ValueSet>, EntryFilter)>,
    /// The rows that were decoded for a test, because the shared dictionary was much longer.
    tested_row_count: usize,
}

impl DataBlockReader {
    /// Returns `None` for a column that the block lacks.
    pub fn open_column(&self, column: ColumnId) -> Result<Option<ColumnReader<'_>>> {
        let Some(index) = self.find_column(column) else { return Ok(None) };
        let directory = self.get_directory(self.source.as_ref(), index)?;
        let is_local = self.resident_bytes.is_some() || self.source.is_local();
        Ok(Some(ColumnReader {
            block: self,
            index,
            column_type: &self.get_columns()[index].column_type,
            directory,
            segment_shift: if is_local { directory.segment_shift } else { 0 },
            is_local,
            has_dictionary: self.footer.locations[index].dictionary.is_some(),
            segments: SmallVec::new(),
            dictionary: None,
            entry_filters: Vec::new(),
            tested_row_count: 0,
        }))
    }

    /// Makes the chunks of `zones` available in `columns`, which this block opened. The chunks that are not
    /// cached are read with one call to the source. Each zone is below the zone count.
    pub fn load_chunks(&self, columns: &mut [&mut ColumnReader], zones: &[usize]) -> Result<()> {
        self.load_chunks_with(columns, zones, || {})
    }

    /// Like [`Self::load_chunks`]. Calls `before_read` if a chunk is not cached.
    pub fn load_chunks_with(
        &self,
        columns: &mut [&mut ColumnReader],
        zones: &[usize],
        before_read: impl FnOnce(),
    ) -> Result<()> {
        if self.resident_bytes.is_some() {
            return columns.iter_mut().try_for_each(|column| column.load_dictionary());
        }
        self.take_cached_chunks(columns, zones);
        let mut missing = Vec::new();
        for (position, column) in columns.iter_mut().enumerate() {
            column.load_dictionary()?;
            let mut previous_zones = 0..0;
            for zone in zones {
                if !previous_zones.contains(zone) && column.find_segment(*zone).is_err() {
                    previous_zones = column.get_segment_zones(*zone);
                    missing.push(column.plan_read(position, previous_zones.clone(), zones));
                }
            }
        }
        if missing.is_empty() {
            return Ok(());
        }
        before_read();
        self.read_segments(columns, missing)
    }

    /// Like [`Self::load_chunks`], but leaves out what is not cached.
    ///
    /// Taking a cached segment updates its slot and then its reference count. Each misses the CPU's caches, and an
    /// atomic update overlaps with no other miss, so all of them are requested first.
    pub fn take_cached_chunks(&self, columns: &mut [&mut ColumnReader], zones: &[usize]) {
        // The position of a column, and a zone of a segment that it lacks.
        let mut requests = SmallVec::<[(usize, usize); 32]>::new();
        for (position, column) in columns.iter().enumerate() {
            let ColumnReader { directory, segment_shift, .. } = **column;
            if self.resident_bytes.is_some() {
                zones.iter().for_each(|zone| prefetch_address(&directory.chunks[*zone]));
                directory.resident_dictionary.get().inspect(|it| prefetch_value(&it.entries));
                continue;
            }
            for run in zones.chunk_by(|left, right| left >> segment_shift == right >> segment_shift) {
                if run.iter().any(|zone| column.find_segment(*zone).is_err()) {
                    requests.push((position, run[0]));
                    prefetch_address(&directory.chunks[run[0] >> segment_shift << segment_shift]);
                    run.iter().for_each(|zone| prefetch_address(&directory.chunks[*zone]));
                    column.find_slot(run[0]).inspect(|slot| prefetch_value(*slot));
                }
            }
        }
        if requests.is_empty() {
            return;
        }
        for column in columns.iter().filter(|column| column.has_dictionary && column.dictionary.is_none()) {
            column.directory.dictionary_slot.prefetch_dictionary();
        }
        let slots = requests.iter().filter_map(|(position, zone)| columns[*position].find_slot(*zone));
        slots.for_each(SegmentSlot::prefetch_reference_count);
        for (position, zone) in requests {
            let column = &mut columns[position];
            let zones = column.get_segment_zones(zone);
            if let Some(bytes) = column.find_cached_segment(zones.clone()) {
                column.add_segment(zones, SegmentBytes::Cached(bytes));
            }
        }
    }

    /// Starts reading the chunks of `column` in `zones` from the disk, so that later reads wait less or not at all.
    /// `zones` are sorted and below the zone count.
    fn prefetch_zones(&self, column: ColumnId, zones: &[usize]) {
        let Ok(Some(column)) = self.open_column(column) else { return };
        let sections = &column.directory.chunks;
        let is_near = |left: &usize, right: &usize| {
            sections[*right].offset - sections[*left].offset
                <= sections[*left].length.saturating_add(MAX_PREFETCHED_GAP_BYTES)
        };
        for run in zones.chunk_by(is_near) {
            let is_cached =
                |zone: &usize| column.find_cached_segment(column.get_segment_zones(*zone)).is_some();
            let (first, last) = (run[0], run[run.len() - 1]);
            if ![first, last].iter().all(is_cached) {
                self.source.prefetch_range(get_run_range(&sections[first..=last]));
            }
        }
    }

    /// Like [`Self::prefetch_zones`] for each of `columns`. A striped block takes one request for each run of stripes.
    pub fn prefetch_columns(&self, columns: &[ColumnId], zones: &[usize]) {
        let Some(shift) = self.stripe_shift else {
            return columns.iter().for_each(|column| self.prefetch_zones(*column, zones));
        };
        let columns = Vec::from_iter(columns.iter().filter_map(|column| self.open_column(*column).ok()?));
        let mut pending: Option<Range<u64>> = None;
        for stripe in zones.chunk_by(|left, right| left >> shift == right >> shift) {
            let segments = columns
                .iter()
                .flat_map(|it| stripe.iter().map(move |zone| (it, it.get_segment_zones(*zone))));
            let missing =
                segments.filter(|(column, zones)| column.find_cached_segment(zones.clone()).is_none());
            let ranges = missing.map(|(column, zones)| get_run_range(column.get_sections(zones)));
            let Some(range) =
                ranges.reduce(|left, right| left.start.min(right.start)..left.end.max(right.end))
            else {
                continue;
            };
            match &mut pending {
                Some(run) if range.start <= run.end + u64::from(MAX_PREFETCHED_GAP_BYTES) => {
                    run.end = range.end
                }
                _ => pending.replace(range).into_iter().for_each(|run| self.source.prefetch_range(run)),
            }
        }
        pending.into_iter().for_each(|run| self.source.prefetch_range(run));
    }

    fn read_segments(&self, columns: &mut [&mut ColumnReader], reads: Vec<SegmentRead>) -> Result<()> {
        let runs: Vec<_> =
            reads.iter().map(|read| columns[read.position].get_sections(read.zones.clone())).collect();
        for (read, bytes) in reads.into_iter().zip(read_section_runs(self.source.as_ref(), &runs)?) {
            let column = &mut columns[read.position];
            // The cache gets a copy, because a slice would keep its whole read buffer alive.
            let bytes = match read.fills_cache {
                true => SegmentBytes::Cached(column.cache_segment(read.zones.clone(), bytes[..].into())),
                false => SegmentBytes::Read(bytes),
            };
            column.add_segment(read.zones, bytes);
        }
        Ok(())
    }
}

impl<'a> ColumnReader<'a> {
    pub fn get_column_type(&self) -> &'a ColumnType {
        self.column_type
    }

    fn get_segment_zones(&self, zone: usize) -> Range<usize> {
        let start = zone >> self.segment_shift << self.segment_shift;
        start..self.directory.chunks.len().min(start + (1 << self.segment_shift))
    }

    fn find_slot(&self, zone: usize) -> Option<&'a SegmentSlot> {
        self.is_local.then(|| &self.directory.segment_slots[zone >> self.segment_shift])
    }

    fn get_sections(&self, zones: Range<usize>) -> &'a [Section] {
        &self.directory.chunks[zones]
    }

    /// Returns the position of the segment with `zone`, or else where it belongs.
    #[inline]
    fn find_segment(&self, zone: usize) -> Result<usize, usize> {
        let position = self.segments.partition_point(|segment| segment.zones.end <= zone);
        self.segments
            .get(position)
            .filter(|segment| segment.zones.start <= zone)
            .map(|_| position)
            .ok_or(position)
    }

    /// `needed_zones` include one of `segment`.
    fn plan_read(&self, position: usize, segment: Range<usize>, needed_zones: &[usize]) -> SegmentRead {
        let is_read_often = || self.directory.segment_slots[segment.start >> self.segment_shift].count_read();
        if self.block.chunk_cache.is_some() && (!self.is_local || is_read_often()) {
            return SegmentRead { position, zones: segment, fills_cache: true };
        }
        // The new part replaces one that is already loaded.
        let loaded_zones = self.segments.iter().flat_map(|loaded| [loaded.zones.start, loaded.zones.end - 1]);
        let zones = needed_zones.iter().copied().chain(loaded_zones).filter(|zone| segment.contains(zone));
        let (start, end) = zones
            .fold((segment.end, segment.start), |(start, end), zone| (start.min(zone), end.max(zone + 1)));
        SegmentRead { position, zones: start..end, fills_cache: false }
    }

    /// Replaces the loaded part of the same segment, unless that has more zones.
    fn add_segment(&mut self, zones: Range<usize>, bytes: SegmentBytes) {
        let get_index = |zones: &Range<usize>| zones.start >> self.segment_shift;
        match self.segments.binary_search_by_key(&get_index(&zones), |segment| get_index(&segment.zones)) {
            Ok(position) if self.segments[position].zones.len() > zones.len() => {}
            Ok(position) => self.segments[position] = Segment { zones, bytes },
            Err(position) => self.segments.insert(position, Segment { zones, bytes }),
        }
    }

    /// `sections` are consecutive, and not empty.
    fn get_cache_key(&self, sections: &[Section]) -> Option<Key> {
        let ((_, hash), last) = (self.block.chunk_cache.as_ref()?, sections.last()?);
        Some((*hash, sections[0].offset, last.offset.saturating_add(last.length)))
    }

    #[inline]
    fn find_cached_segment(&self, zones: Range<usize>) -> Option<Arc<[u8]>> {
        if !self.is_local {
            let Entry::Segment(segment) = self.find_cached_entry(self.get_sections(zones))? else {
                return None;
            };
            return Some(segment.bytes.clone());
        }
        let (bytes, is_reported) =
            self.directory.segment_slots[zones.start >> self.segment_shift].get_bytes()?;
        if is_reported {
            self.find_cached_entry(self.get_sections(zones));
        }
        Some(bytes)
    }

    fn cache_segment(&self, zones: Range<usize>, bytes: Arc<[u8]>) -> Arc<[u8]> {
        let slot = self.is_local.then(|| (&self.directory.segment_slots, zones.start >> self.segment_shift));
        self.cache_entry(
            self.get_sections(zones),
            Entry::Segment(CachedSegment::new(bytes.clone(), slot).into()),
        );
        bytes
    }

    fn find_cached_entry(&self, sections: &[Section]) -> Option<Entry> {
        self.block.chunk_cache.as_ref()?.0.get(&self.get_cache_key(sections)?)
    }

    fn cache_entry(&self, sections: &[Section], entry: Entry) {
        if let Some(((cache, _), key)) = self.block.chunk_cache.as_ref().zip(self.get_cache_key(sections)) {
            cache.insert(key, entry);
        }
    }

    fn load_dictionary(&mut self) -> Result<()> {
        if !self.has_dictionary || self.dictionary.is_some() {
            return Ok(());
        }
        let ColumnDirectory { resident_dictionary, dictionary_slot, .. } = self.directory;
        self.dictionary = resident_dictionary.get().cloned().or_else(|| dictionary_slot.get_dictionary());
        let location = self.block.footer.locations[self.index].dictionary.as_ref();
        let Some(location) = location.filter(|_| self.dictionary.is_none()) else { return Ok(()) };
        if let Some(Entry::Dictionary(dictionary)) = self.find_cached_entry(&[location.section]) {
            self.dictionary = Some(dictionary);
        } else if let Some(array) = self.block.get_dictionary(self.index)? {
            let dictionary = Arc::new(IndexedDictionary::new(array));
            self.cache_entry(&[location.section], Entry::Dictionary(dictionary.clone()));
            self.dictionary = Some(dictionary);
        }
        match &self.dictionary {
            Some(it) if self.block.resident_bytes.is_some() => _ = resident_dictionary.set(it.clone()),
            Some(it) => dictionary_slot.set_dictionary(it),
            None => {}
        }
        Ok(())
    }

    /// Drops the loaded chunks, except for those that share a segment with `next_zone`.
    pub fn release_chunks(&mut self, next_zone: usize) {
        self.segments.retain(|segment| segment.zones.contains(&next_zone));
    }

    /// Returns `None` unless the chunk is loaded.
    #[inline]
    fn find_chunk_bytes(&self, zone: usize) -> Option<&[u8]> {
        let sections = &self.directory.chunks;
        let (bytes, first_offset): (&[u8], _) = match &self.block.resident_bytes {
            Some(bytes) => (bytes, 0),
            None => match &self.segments[self.find_segment(zone).ok()?] {
                Segment { zones, bytes: SegmentBytes::Cached(bytes) } => {
                    (bytes, sections[zones.start].offset)
                }
                Segment { zones, bytes: SegmentBytes::Read(bytes) } => (bytes, sections[zones.start].offset),
            },
        };
        let start = (sections[zone].offset - first_offset) as usize;
        bytes.get(start..start + sections[zone].length as usize)
    }

    /// Fails unless [`DataBlockReader::load_chunks`] loaded the chunk.
    #[inline]
    pub fn get_chunk(&self, zone: usize) -> Result<ChunkView<'_>> {
        let bytes = self.find_chunk_bytes(zone);
        Ok(ChunkView {
            column_type: self.column_type,
            row_count: self.block.get_zone_rows(zone).len(),
            bytes: bytes.ok_or_else(|| Error::internal(format!("the chunk of zone {zone} is not loaded")))?,
            dictionary: self.dictionary.as_ref().map(|dictionary| &dictionary.entries),
        })
    }

    /// Starts loading into the CPU's caches the header of a loaded chunk, and its last bytes, which list its patches.
    #[inline]
    pub fn prefetch_header(&self, zone: usize) {
        if let Some(bytes) = self.find_chunk_bytes(zone) {
            prefetch_start(bytes, CHUNK_HEADER_BYTES);
            bytes.last().inspect(|byte| prefetch_address(*byte));
        }
    }

    /// Starts loading into the CPU's caches about the part of a loaded chunk that holds `rows`, or all rows.
    #[inline]
    pub fn prefetch_chunk(&self, zone: usize, rows: Option<&Bitmask>) {
        let Some(bytes) = self.find_chunk_bytes(zone) else { return };
        let words = rows.map_or(&[1][..], |rows| &rows.words);
        let first_word = words.iter().position(|word| *word != 0).unwrap_or(0);
        let end_word = words.iter().rposition(|word| *word != 0).map_or(0, |index| index + 1);
        let [start, end] = [first_word, end_word].map(|index| bytes.len() * index / words.len());
        if start > 0 || end < bytes.len() {
            self.prefetch_header(zone);
        }
        prefetch_start(&bytes[start..bytes.len().min(end + CHUNK_HEADER_BYTES)], MAX_PREFETCHED_CHUNK_BYTES);
    }

    /// Like [`ChunkView::filter_rows`], but tests a shared dictionary once for all zones.
    pub fn filter_rows(&mut self, zone: usize, set: &Arc<ValueSet>) -> Result<Bitmask> {
        let find_filter = |filters: &[(Arc<ValueSet>, EntryFilter)]| {
            filters.iter().position(|(other, _)| Arc::ptr_eq(other, set))
        };
        if let Some(dictionary) =
            self.dictionary.as_ref().filter(|_| find_filter(&self.entry_filters).is_none())
        {
            self.tested_row_count += self.block.get_zone_rows(zone).len();
            let mut entries = dictionary.look_up_keys(set, self.tested_row_count / ROWS_PER_LOOKUP);
            if entries.is_none() && self.tested_row_count * ENTRIES_PER_ROW >= dictionary.entries.len() {
                entries = Some(EntryFilter::from_array(&dictionary.entries, set)?);
            }
            if let Some(entries) = entries {
                self.entry_filters.truncate(MAX_ENTRY_FILTERS - 1);
                self.entry_filters.insert(0, (set.clone(), entries));
                self.tested_row_count = 0;
            }
        }
        let entries = find_filter(&self.entry_filters).map(|position| &self.entry_filters[position].1);
        let is_clipped = entries.is_none() && set.get_ranges().len() > MAX_CLIPPED_RANGES;
        let statistics = self.directory.statistics.get().filter(|_| is_clipped);
        let clipped_set =
            statistics.and_then(|statistics| statistics.clip_set(zone, set, MAX_CLIPPED_RANGES));
        self.get_chunk(zone)?.filter_rows_with(clipped_set.as_ref().unwrap_or(set), entries)
    }
}
