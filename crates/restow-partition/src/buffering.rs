//! Decides when new rows are encoded and written.
//!
//! While rows keep arriving, a full tail is **flushed** into a buffered segment, which stays in memory. Many of those are
//! **spilled** together, as one segment with a file. So a row is encoded twice and written once. A restart fetches the
//! rows that were only in memory again. journal/index-upkeep.md has the measurements.
//!
//! The partitions of an index fill at about the same rate, so all nodes would encode at the same moments. A copy's first
//! flush and spill after a pause therefore come early, by its **phase**.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use restow_format::DeletedRows;
use restow_types::{KeyAxis, PartitionId, Result};

use crate::merge::MIN_GROWTH_FACTOR;
use crate::segment_writer::needs_file;
use crate::store::MAX_ORDERED_SEGMENT_BYTES;
use crate::{PartitionContents, PartitionStore, Segment};

/// A tail that queries seldom read grows to a size between these.
pub(crate) const MIN_FULL_TAIL_BYTES: usize = 1 << 20;
const MAX_FULL_TAIL_BYTES: usize = 4 << 20;
/// No queries pay for the flush of a smaller tail.
const MIN_FLUSH_BYTES: usize = 32 << 10;
/// Rows that are enough for a file get one once no more have arrived for this long.
const IDLE_TIME: Duration = Duration::from_secs(5);
/// They stay in the tail, and then in buffered segments, at most this long each.
const MAX_BUFFER_TIME: Duration = Duration::from_secs(60);
/// An early spill has at least this share of the usual size.
const MIN_SPILL_SHARE: f64 = 0.25;
/// The small segments, which have no file, exceed this in all only while their merges are behind.
const MAX_SMALL_SEGMENT_BYTES: usize = 4 << 20;
/// A query tests this many rows of a tail in the time that it needs for one more segment.
pub(crate) const SEGMENT_QUERY_COST_ROWS: usize = 4096;
/// Testing a string takes as long as testing this many numbers.
const STRING_TEST_COST: usize = 4;
/// Flushing a row, with the merges that an early flush adds, costs as much as this many tests of it. A tail is flushed
/// once that would have saved its queries as much.
pub(crate) const ROW_FLUSH_COST: usize = 512;

pub(crate) struct BufferPolicy {
    /// The tests of rows that a flush would have spared the queries since the last one.
    tail_query_cost: AtomicUsize,
    /// The limit of the buffered segments. That of the tail is half of it.
    budget_bytes: AtomicUsize,
    arrival_time: Mutex<Instant>,
    /// When the tail was first seen with [`MIN_FULL_TAIL_BYTES`], since the last flush.
    tail_growth_time: Mutex<Option<Instant>>,
    /// From 0 to 1, which is not early.
    phase: Mutex<f64>,
    /// The end of the first flush since rows began to arrive after a pause.
    first_flush_time: Mutex<Option<Instant>>,
}

impl Default for BufferPolicy {
    fn default() -> Self {
        Self {
            tail_query_cost: AtomicUsize::new(0),
            budget_bytes: AtomicUsize::new(2 * MIN_FULL_TAIL_BYTES),
            arrival_time: Mutex::new(Instant::now()),
            tail_growth_time: Mutex::default(),
            phase: Mutex::new(1.0),
            first_flush_time: Mutex::default(),
        }
    }
}

impl BufferPolicy {
    pub fn record_new_rows(&self) {
        let now = Instant::now();
        if now - std::mem::replace(&mut *self.arrival_time.lock(), now) >= IDLE_TIME {
            *self.first_flush_time.lock() = None;
        }
    }

    pub fn record_flush(&self) {
        self.tail_query_cost.store(0, Ordering::Relaxed);
        *self.tail_growth_time.lock() = None;
        self.first_flush_time.lock().get_or_insert_with(Instant::now);
    }

    fn get_due_tail_bytes(&self) -> usize {
        let phase = if self.first_flush_time.lock().is_none() { *self.phase.lock() } else { 1.0 };
        MIN_FULL_TAIL_BYTES + (phase * (self.get_full_tail_bytes() - MIN_FULL_TAIL_BYTES) as f64) as usize
    }

    /// Returns the share of its usual size at which the spill of `inputs` is due.
    fn get_due_spill_share(&self, inputs: &[Segment]) -> f64 {
        let first_flush_time = *self.first_flush_time.lock();
        let is_first = inputs.iter().any(|it| it.blocks.buffer_time <= first_flush_time);
        if is_first { MIN_SPILL_SHARE + (1.0 - MIN_SPILL_SHARE) * *self.phase.lock() } else { 1.0 }
    }

    fn is_idle(&self) -> bool {
        self.arrival_time.lock().elapsed() >= IDLE_TIME
    }

    fn get_budget_bytes(&self) -> usize {
        self.budget_bytes.load(Ordering::Relaxed)
    }

    fn get_full_tail_bytes(&self) -> usize {
        (self.get_budget_bytes() / 2).min(MAX_FULL_TAIL_BYTES)
    }
}

impl PartitionStore {
    /// Lets the buffered segments grow toward `byte_count`, and the tail toward half of it.
    pub fn set_buffer_budget(&self, byte_count: usize) {
        self.policy.budget_bytes.store(byte_count.max(2 * MIN_FULL_TAIL_BYTES), Ordering::Relaxed);
    }

    /// Gives all copies of `partition` the same phase, and partitions with close ids distant ones.
    pub fn set_buffer_phase(&self, partition: PartitionId) {
        *self.policy.phase.lock() = (partition.0 as f64 * std::f64::consts::SQRT_2).fract();
    }

    /// Counts a query of `contents` toward a flush.
    pub fn record_tail_scan(&self, contents: &PartitionContents) {
        let is_string = |axis: &KeyAxis| {
            self.layout.columns.iter().any(|it| it.id == axis.column && it.column_type.has_bytes())
        };
        let row_cost = if self.layout.axes.iter().any(is_string) { STRING_TEST_COST } else { 1 };
        if let cost @ 1.. = (contents.tail.count_rows() * row_cost).saturating_sub(SEGMENT_QUERY_COST_ROWS) {
            self.policy.tail_query_cost.fetch_add(cost, Ordering::Relaxed);
        }
    }

    pub fn get_tail_bytes(&self) -> usize {
        self.get_contents().tail.estimate_bytes()
    }

    /// Returns the bytes in memory beyond those that a copy keeps when it has no flush or merge to do.
    pub fn get_backlog_bytes(&self) -> usize {
        let contents = self.get_contents();
        contents.tail.estimate_bytes().saturating_sub(self.policy.get_full_tail_bytes())
            + contents.buffered_bytes.saturating_sub(self.policy.get_budget_bytes())
            + contents.small_segment_bytes.saturating_sub(MAX_SMALL_SEGMENT_BYTES)
    }

    pub fn is_flush_due(&self) -> bool {
        let policy = &self.policy;
        let tail = self.get_contents().tail.clone();
        let byte_count = tail.estimate_bytes();
        let is_old =
            || policy.tail_growth_time.lock().get_or_insert_with(Instant::now).elapsed() >= MAX_BUFFER_TIME;
        byte_count >= policy.get_due_tail_bytes()
            || (byte_count >= MIN_FULL_TAIL_BYTES && (is_old() || policy.is_idle()))
            || (byte_count >= MIN_FLUSH_BYTES
                && policy.tail_query_cost.load(Ordering::Relaxed) >= tail.count_rows() * ROW_FLUSH_COST)
    }

    /// Like [`Self::flush_tail`], but buffers the segment if a spill of `spill_bytes` would take several such.
    pub fn flush_new_rows(&self, spill_bytes: u64) -> Result<()> {
        let contents = self.get_contents();
        let is_buffered = contents.tail.estimate_bytes() as u64 * MIN_GROWTH_FACTOR <= spill_bytes
            && (contents.buffered_bytes > 0 || !self.policy.is_idle());
        self.flush_tail_with(is_buffered.then(Instant::now))
    }

    /// Returns the first buffered segments, of about `max_bytes` decoded.
    pub fn list_spill_inputs(&self, max_bytes: u64) -> Vec<Segment> {
        let max_bytes = self.limit_spill_bytes(max_bytes);
        let mut total_bytes = 0;
        let contents = self.get_contents();
        let segments = contents.get_segments().iter().filter(|it| it.blocks.buffer_time.is_some());
        let inputs = segments.take_while(|it| {
            let has_room = total_bytes < max_bytes;
            total_bytes += it.blocks.decoded_bytes;
            has_room
        });
        inputs.cloned().collect()
    }

    /// Returns [`Self::list_spill_inputs`], once their spill is due.
    pub fn choose_spill(&self, max_bytes: u64) -> Option<Vec<Segment>> {
        let encoded_bytes = Some(self.get_contents().buffered_bytes).filter(|count| *count > 0)?;
        let inputs = self.list_spill_inputs(max_bytes);
        let decoded_bytes = inputs.iter().map(|it| it.blocks.decoded_bytes).sum();
        let is_old =
            |it: &Segment| it.blocks.buffer_time.is_some_and(|time| time.elapsed() >= MAX_BUFFER_TIME);
        // The rest of the budget is for the rows that arrive meanwhile.
        let fill_share = (encoded_bytes as f64 / (self.policy.get_budget_bytes() / 4 * 3) as f64)
            .max(decoded_bytes as f64 / self.limit_spill_bytes(max_bytes) as f64);
        let is_due = fill_share >= 1.0
            || (needs_file(&self.layout, encoded_bytes, decoded_bytes)
                && (fill_share >= self.policy.get_due_spill_share(&inputs)
                    || inputs.iter().any(is_old)
                    || (self.policy.is_idle() && !self.is_flush_due())));
        Some(inputs).filter(|inputs| is_due && !inputs.is_empty())
    }

    /// Replaces `inputs` by one segment that is not buffered. It holds all their rows at once.
    pub fn spill_segments(&self, inputs: &[Segment]) -> Result<()> {
        self.rewrite_segments(inputs, None, DeletedRows::NONE, u64::MAX)
    }

    fn limit_spill_bytes(&self, max_bytes: u64) -> u64 {
        if self.layout.order.is_some() { max_bytes.min(MAX_ORDERED_SEGMENT_BYTES) } else { max_bytes }
    }
}
