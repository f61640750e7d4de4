//! One node's copy of one partition.
//!
//! Each change replaces the whole [`PartitionContents`] under one lock, so rows and coverage never disagree. The row
//! ids of the segments and of the tail are disjoint, so no row is stored twice.

use std::cmp::Reverse;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use parking_lot::Mutex;
use restow_format::{DEFAULT_ZONE_ROWS, DeletedRows};
use restow_types::{
    ColumnId, ColumnStatistics, ContainerId, InjectedBug, KeyCell, PartitionSize, Result, RowIdSet,
    Statistics,
};

use crate::block_decoder::filter_rows;
use crate::block_tree::merge_statistics;
use crate::buffering::{BufferPolicy, MIN_FULL_TAIL_BYTES, ROW_FLUSH_COST, SEGMENT_QUERY_COST_ROWS};
use crate::merge::{
    MIN_GROWTH_FACTOR, MergeInput, choose_merge, choose_paid_merge, sample_rows, write_merged_segment,
};
use crate::tail::{RowSlice, Tail};
use crate::{IndexLayout, PartitionFingerprint, Segment, SegmentWriter, compute_keys};

/// A query in a k-d order opens each segment of its period, so those grow to this decoded size, or to this share of the
/// partition if that is more.
pub(crate) const MAX_ORDERED_SEGMENT_BYTES: u64 = 32 << 20;
const ORDERED_SEGMENT_DIVISOR: u64 = 2;
/// A lookup reads one zone of each segment, so sorted segments grow to this many times a merge's memory, or to this
/// share of the partition if that is more. A segment keeps up to half its size in expired rows.
const SORTED_SEGMENT_MEMORY_FACTOR: u64 = 16;
const SORTED_SEGMENT_DIVISOR: u64 = 3;

const SEGMENT_GROUP_LENGTH: usize = 32;
/// A sample of keys is used until the number of rows has changed by this share.
const RESAMPLING_DIVISOR: u64 = 16;

#[derive(Clone, Default)]
pub struct PartitionContents {
    /// Sorted by their first row ids.
    segments: Arc<[Segment]>,
    /// The merged statistics of each [`SEGMENT_GROUP_LENGTH`] of them, apart from a shorter last group.
    group_statistics: Arc<[Arc<Statistics>]>,
    pub(crate) tail: Arc<Tail>,
    pub(crate) tail_row_ids: RowIdSet,
    coverage: RowIdSet,
    /// The size of the buffered segments.
    pub(crate) buffered_bytes: usize,
    /// The size of the other segments without a file.
    pub(crate) small_segment_bytes: usize,
}

impl PartitionContents {
    /// Returns the row ids for which the partition holds every row of its cell.
    pub fn get_coverage(&self) -> &RowIdSet {
        &self.coverage
    }

    pub fn get_tail_row_ids(&self) -> &RowIdSet {
        &self.tail_row_ids
    }

    /// Returns the rows of the tail, newest first, as parts of batches that a scan takes as its zones.
    pub fn list_tail_zones(&self) -> Vec<(&RecordBatch, Range<usize>)> {
        self.tail.list_zones()
    }

    /// Returns the statistics of the tail's column at `position` in the layout.
    pub fn find_tail_statistics(&self, position: usize) -> Option<&ColumnStatistics> {
        self.tail.find_statistics(position)
    }

    /// Leaves out the tail.
    pub fn get_segments(&self) -> &[Segment] {
        &self.segments
    }

    pub fn iter_paths(&self) -> impl Iterator<Item = &Path> {
        self.segments.iter().filter_map(|segment| segment.blocks.path.as_deref())
    }

    /// Returns at least the segments whose statistics pass `may_match`. It tests each group of them first.
    pub fn iter_matching_segments(
        &self,
        may_match: impl Fn(&Statistics) -> bool + Copy,
    ) -> impl Iterator<Item = &Segment> {
        let groups = self.segments.chunks(SEGMENT_GROUP_LENGTH).enumerate();
        let groups =
            groups.filter(move |(index, _)| self.group_statistics.get(*index).is_none_or(|it| may_match(it)));
        let groups = groups.map(|(_, group)| group).inspect(|group| Segment::prefetch_headers(group));
        groups.flatten().filter(move |segment| may_match(&segment.blocks.statistics))
    }

    /// Returns the oldest container of the segments that were read or opened within `period`.
    pub fn find_oldest_used_container(&self, period: Duration) -> Option<ContainerId> {
        let mut used =
            self.segments.iter().filter(|segment| segment.blocks.usage.lock().time.elapsed() < period);
        used.find_map(|segment| Some(segment.row_ids.iter_container_ranges().next()?.0))
    }

    /// Returns whether a read of a segment has failed.
    fn has_reported_segment(&self) -> bool {
        self.segments.iter().any(|segment| segment.blocks.is_corrupt.load(Ordering::Relaxed))
    }

    pub fn measure_size(&self) -> PartitionSize {
        let blocks = || self.segments.iter().map(|segment| &segment.blocks);
        PartitionSize {
            row_count: blocks().map(|blocks| blocks.manifest.row_count).sum::<u64>()
                + self.tail.count_rows() as u64,
            byte_count: blocks().map(|blocks| blocks.sum_encoded_bytes()).sum(),
            segment_count: self.segments.len() as u64,
        }
    }

    /// Returns a segment of which at least half the containers have expired, as the input of a merge that keeps only
    /// `live_row_ids`. Otherwise the rows of an open container could keep expired ones on disk for ever.
    pub fn choose_mostly_expired_segment(&self, live_row_ids: &RowIdSet) -> Option<Segment> {
        let is_live = |container| live_row_ids.overlaps_set(&RowIdSet::for_container(container, 0..u64::MAX));
        let mut segments =
            self.segments.iter().filter(|segment| !live_row_ids.contains_set(&segment.row_ids));
        segments.find_map(|Segment { row_ids, blocks }| {
            let (live, expired): (Vec<_>, Vec<_>) =
                row_ids.iter_container_ranges().partition(|(container, _)| is_live(*container));
            (1..=expired.len())
                .contains(&live.len())
                .then(|| Segment { row_ids: row_ids.to_intersection(live_row_ids), blocks: blocks.clone() })
        })
    }

    pub(crate) fn replace_segments(&mut self, removed: &[Segment], added: impl IntoIterator<Item = Segment>) {
        let kept = self.segments.iter().filter(|segment| !removed.iter().any(|it| it.is_same_as(segment)));
        let mut segments = Vec::from_iter(kept.cloned().chain(added));
        segments.sort_by_key(|segment| segment.row_ids.get_ranges().first().map(|range| range.start));
        self.coverage = segments.iter().map(|segment| &segment.row_ids).chain([&self.tail_row_ids]).collect();
        let sum_resident_bytes = |is_buffered: bool| {
            let blocks = segments.iter().map(|segment| &segment.blocks);
            let blocks = blocks.filter(|it| it.path.is_none() && it.buffer_time.is_some() == is_buffered);
            blocks.map(|it| it.sum_encoded_bytes() as usize).sum()
        };
        self.buffered_bytes = sum_resident_bytes(true);
        self.small_segment_bytes = sum_resident_bytes(false);
        let mut old_groups = self.segments.chunks_exact(SEGMENT_GROUP_LENGTH).zip(&*self.group_statistics);
        let describe_group = |group: &[Segment]| match old_groups.next() {
            Some((old, statistics)) if old.iter().zip(group).all(|(left, right)| left.is_same_as(right)) => {
                statistics.clone()
            }
            _ => Arc::new(merge_statistics(group.iter().map(|segment| &segment.blocks.statistics))),
        };
        self.group_statistics = segments.chunks_exact(SEGMENT_GROUP_LENGTH).map(describe_group).collect();
        self.segments = segments.into();
    }
}

struct KeySample {
    /// The requested number of rows, and the copy's at that time.
    row_count: u64,
    total_count: u64,
    /// `_row_id`, and the column of each axis.
    rows: RecordBatch,
}

pub struct PartitionStore {
    pub layout: Arc<IndexLayout>,
    pub cell: KeyCell,
    fingerprint: Mutex<PartitionFingerprint>,
    /// The fingerprints of earlier lineages, each with the row ids that a file of it must not have.
    inherited_fingerprints: Mutex<Vec<(PartitionFingerprint, RowIdSet)>>,
    directory: PathBuf,
    contents: Mutex<Arc<PartitionContents>>,
    needs_full_check: AtomicBool,
    key_sample: Mutex<Option<KeySample>>,
    /// Held during a flush or an adoption, which alone remove rows from the tail.
    pub(crate) flush_lock: Mutex<()>,
    /// See [`Self::get_generation`].
    pub(crate) generation: Mutex<u64>,
    pub(crate) policy: BufferPolicy,
}

impl PartitionStore {
    /// Returns an empty store that keeps its files in `directory`, which no other cell ever uses.
    pub fn new(
        layout: Arc<IndexLayout>,
        cell: KeyCell,
        fingerprint: PartitionFingerprint,
        directory: PathBuf,
    ) -> Self {
        Self {
            layout,
            cell,
            fingerprint: Mutex::new(fingerprint),
            inherited_fingerprints: Mutex::default(),
            directory,
            contents: Mutex::default(),
            needs_full_check: AtomicBool::new(false),
            key_sample: Mutex::default(),
            flush_lock: Mutex::default(),
            generation: Mutex::default(),
            policy: BufferPolicy::default(),
        }
    }

    /// Moves the store to a lineage that has inherited all its rows.
    pub fn set_fingerprints(
        &self,
        current: PartitionFingerprint,
        inherited: Vec<(PartitionFingerprint, RowIdSet)>,
    ) {
        *self.inherited_fingerprints.lock() = inherited;
        let is_changed = std::mem::replace(&mut *self.fingerprint.lock(), current) != current;
        *self.generation.lock() += u64::from(is_changed);
    }

    fn accepts_file(&self, fingerprint: PartitionFingerprint, row_ids: &RowIdSet) -> bool {
        let is_inherited = |(other, free_row_ids): &(_, RowIdSet)| {
            *other == fingerprint && !free_row_ids.overlaps_set(row_ids)
        };
        let is_current = fingerprint == *self.fingerprint.lock();
        is_current || self.inherited_fingerprints.lock().iter().any(is_inherited)
    }

    /// Adds the segments in the directory, and deletes the files that are corrupt or not accepted.
    pub fn load_files(&self) {
        let mut segments = Vec::new();
        for entry in std::fs::read_dir(&self.directory).into_iter().flatten().flatten() {
            match Segment::open_file(&entry.path(), &self.layout, |it, row_ids| {
                self.accepts_file(it, row_ids)
            }) {
                Ok(segment) => segments.push(segment),
                Err(_) => _ = std::fs::remove_file(entry.path()),
            }
        }
        // A crash can leave the inputs of a merge beside its output.
        segments.sort_by_key(|segment| Reverse(segment.blocks.decoded_bytes));
        let rejected = self.update_contents(|contents| {
            let mut coverage = contents.coverage.clone();
            let (added, rejected): (Vec<_>, Vec<_>) = segments.into_iter().partition(|segment| {
                let is_new = !coverage.overlaps_set(&segment.row_ids);
                if is_new {
                    coverage = coverage.to_union(&segment.row_ids);
                }
                is_new
            });
            contents.replace_segments(&[], added);
            rejected
        });
        rejected.iter().for_each(Segment::delete_file);
    }

    pub fn get_contents(&self) -> Arc<PartitionContents> {
        self.contents.lock().clone()
    }

    pub fn create_writer(&self) -> SegmentWriter {
        SegmentWriter::new(self.layout.clone(), *self.fingerprint.lock(), &self.directory)
    }

    /// `rows` are all the rows of the cell that have one of `row_ids`. Those that are covered already are ignored.
    pub fn append_rows(&self, row_ids: &RowIdSet, rows: Vec<impl Into<RowSlice>>) -> Result<()> {
        let mut rows = Vec::from_iter(rows.into_iter().map(Into::into));
        if InjectedBug::PartitionMissesAppend.is_active() && rand::random_ratio(1, 4) {
            rows.clear();
        }
        self.update_contents(|contents| {
            let mut new_row_ids = row_ids.clone();
            if contents.coverage.overlaps_set(row_ids) {
                new_row_ids = row_ids.to_difference(&contents.coverage);
                let filter_slice =
                    |slice: &RowSlice| Ok(filter_rows(&slice.to_batch(), &new_row_ids)?.into());
                rows = rows.iter().map(filter_slice).collect::<Result<_>>()?;
            }
            rows.retain(|slice| slice.count_rows() > 0);
            if !rows.is_empty() {
                contents.tail = contents.tail.with_rows(rows)?;
                self.policy.record_new_rows();
            }
            contents.tail_row_ids = contents.tail_row_ids.to_union(&new_row_ids);
            contents.coverage = contents.coverage.to_union(&new_row_ids);
            Ok(())
        })
    }

    /// Discards `segment` if any of its row ids are covered already.
    pub fn add_segment(&self, segment: Segment) {
        if segment.blocks.buffer_time.is_some() {
            self.policy.record_new_rows();
        }
        let is_added = self.update_contents(|contents| {
            let is_new = !contents.coverage.overlaps_set(&segment.row_ids);
            if is_new {
                contents.replace_segments(&[], Some(segment.clone()));
            }
            is_new
        });
        if !is_added {
            segment.delete_file();
        }
    }

    /// Discards segments that are corrupt or expired. Their row ids are no longer covered.
    pub fn remove_segments(&self, segments: &[Segment]) {
        self.update_contents(|contents| contents.replace_segments(segments, None));
        segments.iter().for_each(Segment::delete_file);
    }

    /// Records that a scan of these contents has failed with `Corruption`. Unless a read has named the segment, the next
    /// [`Self::remove_reported_segments`] of each store reads every block.
    pub fn record_failed_scan(scanned: &[(&Self, &PartitionContents)]) {
        if !scanned.iter().any(|(_, contents)| contents.has_reported_segment()) {
            scanned.iter().for_each(|(store, _)| store.needs_full_check.store(true, Ordering::Relaxed));
        }
    }

    /// Discards the segments of which a read has failed, and returns their number.
    pub fn remove_reported_segments(&self) -> usize {
        let mut segments = self.get_contents().segments.to_vec();
        segments.retain(|segment| segment.blocks.is_corrupt.load(Ordering::Relaxed));
        self.remove_segments(&segments);
        let needs_full_check = self.needs_full_check.swap(false, Ordering::Relaxed);
        segments.len() + if needs_full_check { self.remove_corrupt_segments() } else { 0 }
    }

    /// Reads every block, discards the segments that are corrupt, and returns their number.
    pub fn remove_corrupt_segments(&self) -> usize {
        let mut segments = self.get_contents().segments.to_vec();
        segments.retain(|Segment { blocks, .. }| {
            blocks.manifest.blocks.iter().any(|block| {
                _ = blocks.store.open_block(block).map(|source| source.evict_cached_pages());
                blocks.read_block(block).is_err()
            })
        });
        self.remove_segments(&segments);
        segments.len()
    }

    /// Returns the keys of about `row_count` rows, for each axis.
    ///
    /// Each row costs a read of the disk, and organizers ask at every review while the partition is hot. So the rows
    /// are sampled again only once the copy's size has changed.
    pub fn sample_keys(&self, row_count: u64, deleted_rows: &DeletedRows) -> Result<Vec<Vec<i64>>> {
        let IndexLayout { axes, columns, .. } = &*self.layout;
        let mut cached = self.key_sample.lock();
        let contents = self.get_contents();
        let total_count = contents.measure_size().row_count;
        let is_current = |sample: &KeySample| {
            sample.row_count == row_count
                && sample.total_count.abs_diff(total_count) <= total_count / RESAMPLING_DIVISOR
        };
        let rows = match cached.take().filter(is_current) {
            Some(sample) => &cached.insert(sample).rows,
            None => {
                let segments = [contents.get_segments(), &[self.encode_tail(&contents)?]].concat();
                let ids = [ColumnId::ROW_ID].into_iter().chain(axes.iter().map(|axis| axis.column));
                let columns = ids.map(|id| Ok(columns[self.layout.find_position(id)?].clone()));
                let rows = sample_rows(&segments, &columns.collect::<Result<Vec<_>>>()?, row_count)?;
                &cached.insert(KeySample { row_count, total_count, rows }).rows
            }
        };
        let rows = deleted_rows.filter_batch(rows.clone(), 0)?;
        axes.iter().zip(&rows.columns()[1..]).map(|(axis, values)| compute_keys(*axis, values)).collect()
    }

    /// Returns the tail of `contents` as a segment.
    pub fn encode_tail(&self, contents: &PartitionContents) -> Result<Segment> {
        let mut writer = self.create_writer();
        let mut block_writer = self.layout.create_block_writer(DEFAULT_ZONE_ROWS);
        writer.write_unordered_rows(&contents.tail.list_batches()?, &mut block_writer)?;
        writer.assemble_segment(contents.tail_row_ids.clone())
    }

    /// Turns the tail into a segment. After a failure its rows are no longer covered, so they take no memory.
    pub fn flush_tail(&self) -> Result<()> {
        self.flush_tail_with(None)
    }

    /// With `buffer_time`, the segment is buffered.
    pub(crate) fn flush_tail_with(&self, buffer_time: Option<Instant>) -> Result<()> {
        let _guard = self.flush_lock.lock();
        let before = self.get_contents();
        let mut writer = self.create_writer().with_buffer_time(buffer_time);
        let segment = before.tail.list_batches().and_then(|batches| {
            batches.into_iter().for_each(|batch| writer.add_rows(batch));
            writer.finish(before.tail_row_ids.clone())
        });
        self.update_contents(|contents| {
            contents.tail = contents.tail.without_first_rows(before.tail.count_rows());
            contents.tail_row_ids = contents.tail_row_ids.to_difference(&before.tail_row_ids);
            contents.replace_segments(&[], segment.as_ref().ok().cloned());
        });
        self.policy.record_flush();
        segment.map(drop)
    }

    /// Returns the segments to merge next, among those that need at most `sizes.end` bytes of memory for it and would
    /// not be chosen with `sizes.start`. So merges for adjacent ranges can run at the same time.
    pub fn choose_merge(&self, sizes: Range<u64>) -> Option<Vec<Segment>> {
        let mut segments = self.get_contents().segments.to_vec();
        let total_bytes: u64 = segments.iter().map(|segment| segment.blocks.decoded_bytes).sum();
        let max_ordered_bytes = MAX_ORDERED_SEGMENT_BYTES.max(total_bytes / ORDERED_SEGMENT_DIVISOR);
        let max_bytes = match self.layout.order {
            Some(_) if sizes.start > 0 => max_ordered_bytes,
            Some(_) => sizes.end.min(max_ordered_bytes),
            None if sizes.start > 0 => {
                (sizes.end * SORTED_SEGMENT_MEMORY_FACTOR).max(total_bytes / SORTED_SEGMENT_DIVISOR)
            }
            None => sizes.end,
        };
        segments.retain(|it| sizes.start == 0 || it.blocks.decoded_bytes > sizes.start / MIN_GROWTH_FACTOR);
        // Unless queries pay for it, a full tail's rows are encoded again only when they are spilled.
        let awaits_spill = |Segment { blocks, .. }: &Segment| {
            blocks.buffer_time.is_some()
                && (sizes.start > 0 || blocks.decoded_bytes >= MIN_FULL_TAIL_BYTES as u64)
        };
        let byte_counts = Vec::from_iter(
            segments.iter().map(|it| if awaits_spill(it) { max_bytes } else { it.blocks.decoded_bytes }),
        );
        let describe_segment = |Segment { blocks, .. }: &Segment| MergeInput {
            byte_count: blocks.decoded_bytes,
            row_count: blocks.manifest.row_count,
            scan_count: blocks.usage.lock().scan_count,
            has_file: blocks.path.is_some(),
        };
        let range = choose_merge(&byte_counts, max_bytes).or_else(|| {
            let inputs = Vec::from_iter(segments.iter().filter(|_| sizes.start == 0).map(describe_segment));
            choose_paid_merge(&inputs, max_bytes, (SEGMENT_QUERY_COST_ROWS / ROW_FLUSH_COST) as u64)
        });
        Some(segments[range?].to_vec())
    }

    /// Replaces `inputs` by one segment, and holds about `memory_bytes` of rows at a time. After a failure the inputs
    /// are discarded, since one of them may be corrupt.
    pub fn merge_segments(&self, inputs: &[Segment], memory_bytes: u64) -> Result<()> {
        self.rewrite_segments(inputs, find_buffer_time(inputs), DeletedRows::NONE, memory_bytes)
    }

    /// Rewrites the segments that have any of `purged_rows` without them. Returns whether there was one.
    pub fn purge_rows(&self, purged_rows: &DeletedRows, memory_bytes: u64) -> Result<bool> {
        *self.generation.lock() += 1;
        if !self.get_contents().tail_row_ids.is_empty() {
            self.flush_tail()?;
        }
        let mut has_purged = false;
        // A concurrent merge can replace a segment first.
        loop {
            let mut is_clean = true;
            for segment in self.get_contents().get_segments() {
                let segments = std::slice::from_ref(segment);
                if segment.has_any_row(purged_rows).inspect_err(|_| self.remove_segments(segments))? {
                    self.rewrite_segments(segments, find_buffer_time(segments), purged_rows, memory_bytes)?;
                    is_clean = false;
                }
            }
            if is_clean {
                *self.key_sample.lock() = None;
                return Ok(has_purged);
            }
            has_purged = true;
        }
    }

    pub(crate) fn rewrite_segments(
        &self,
        inputs: &[Segment],
        buffer_time: Option<Instant>,
        purged_rows: &DeletedRows,
        memory_bytes: u64,
    ) -> Result<()> {
        let writer = self.create_writer().with_buffer_time(buffer_time);
        let output = write_merged_segment(writer, &self.layout, inputs, purged_rows, memory_bytes);
        let output = output.inspect_err(|_| self.remove_segments(inputs))?;
        let is_replaced = self.update_contents(|contents| {
            let are_present =
                inputs.iter().all(|input| contents.segments.iter().any(|it| it.is_same_as(input)));
            if are_present {
                contents.replace_segments(inputs, Some(output.clone()));
            }
            are_present
        });
        if is_replaced { inputs } else { std::slice::from_ref(&output) }
            .iter()
            .for_each(Segment::delete_file);
        Ok(())
    }

    pub(crate) fn update_contents<T>(&self, update: impl FnOnce(&mut PartitionContents) -> T) -> T {
        update(Arc::make_mut(&mut self.contents.lock()))
    }
}

/// The output of a merge is buffered if one of `inputs` is, unless another has a file.
fn find_buffer_time(inputs: &[Segment]) -> Option<Instant> {
    let buffer_time = inputs.iter().filter_map(|input| input.blocks.buffer_time).min();
    buffer_time.filter(|_| inputs.iter().all(|input| input.blocks.path.is_none()))
}
