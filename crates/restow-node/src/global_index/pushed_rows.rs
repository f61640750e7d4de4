//! Keeps the parts that the row feed has pushed to this node, and adds each to its partitions once it is published.
//!
//! A part counts only when a table version that this node has read names the hash of its block. That version also gives
//! its rows their ids (invariant I12). The part of a block that is never published expires.

use std::collections::{HashMap, VecDeque};
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::try_join_all;
use restow_partition::{PreparedSegment, RowSlice};
use restow_protocol::messages::index_feed::{BlockPart, PushRows};
use restow_protocol::page_payload::get_decoded_size;
use restow_state::table::AppendedBlock;
use restow_types::{ContainerId, ContentHash, NodeId, PartitionId, Result, RowIdSet, TableId};

use super::feed::start_feed_timer;
use super::{FollowerState, GlobalIndexService, IndexFollower, PartitionCopy};
use crate::process::metrics::metric;

/// Longer than most uploads take from a block to their commit.
const PART_LIFETIME: Duration = Duration::from_secs(120);
/// The thread that has read a version adds parts of this size in all. Larger ones go to a worker.
const MAX_INLINE_BYTES: usize = 256 << 10;
/// Published parts wait this long for room in the tails, and are then left to `fill`.
const MAX_FLUSH_WAIT: Duration = Duration::from_secs(5);
const FLUSH_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A node is congested at this share of the unflushed bytes at which it takes no more rows. The busiest nodes must not
/// reach those before most are congested.
const CONGESTION_DIVISOR: usize = 8;
/// A part counts toward that from its arrival, so that its sender learns of it in the response. An older one that is still
/// not published can belong to an aborted append.
const EXPECTED_PUBLICATION_TIME: Duration = Duration::from_millis(500);
/// The parts of a large append become segments only if those have this many rows on average.
const MIN_PREPARED_SEGMENT_ROW_COUNT: usize = 512;

fn fills_segments(part: &BlockPart) -> bool {
    let row_counts = || part.batches.iter().flat_map(|it| &it.row_counts).map(|(_, count)| *count as usize);
    row_counts().sum::<usize>() >= row_counts().count() * MIN_PREPARED_SEGMENT_ROW_COUNT
}

struct StagedPart {
    /// Without its payloads once `segments` replace them.
    rows: BlockPart,
    segments: Option<Vec<(PartitionId, PreparedSegment)>>,
}

impl From<BlockPart> for StagedPart {
    fn from(rows: BlockPart) -> Self {
        Self { rows, segments: None }
    }
}

impl StagedPart {
    fn sum_bytes(&self) -> usize {
        self.rows.sum_bytes() + self.segments.iter().flatten().map(|(_, it)| it.sum_bytes()).sum::<usize>()
    }

    /// Returns the bytes that it adds to the tails.
    fn sum_decoded_bytes(&self) -> usize {
        self.rows.batches.iter().map(|batch| get_decoded_size(&batch.payload)).sum()
    }

    /// Returns `None` if `state` lacks one of the partitions.
    fn prepare_segments(mut rows: BlockPart, state: &FollowerState) -> Result<Option<Self>> {
        let mut segments = Vec::new();
        for batch in &mut rows.batches {
            for (id, slice) in state.decode_partition_rows(batch, 0)? {
                let Some(copy) = state.copies.get(&id) else { return Ok(None) };
                let mut writer = copy.store.create_writer();
                writer.add_rows(slice.to_batch());
                segments.push((id, writer.prepare_segment()?));
            }
            batch.payload = Bytes::new();
        }
        let partition_count: usize = rows.batches.iter().map(|batch| batch.row_counts.len()).sum();
        let is_complete = rows.lineage == state.snapshot.lineage && segments.len() == partition_count;
        Ok(is_complete.then_some(Self { rows, segments: Some(segments) }))
    }
}

/// The parts of all tables whose blocks this node has not seen published.
#[derive(Default)]
pub(super) struct StagedParts {
    parts: HashMap<(TableId, ContentHash), (Instant, StagedPart)>,
    byte_count: usize,
    /// The arrival time, key and decoded size of the latest parts, apart from those of large appends.
    recent_parts: VecDeque<(Instant, (TableId, ContentHash), usize)>,
}

impl StagedParts {
    /// Returns the decoded size of the parts that are about to be published.
    fn sum_expected_bytes(&mut self) -> usize {
        let Self { parts, recent_parts, .. } = self;
        while recent_parts
            .pop_front_if(|(time, key, _)| {
                !parts.contains_key(key) || time.elapsed() >= EXPECTED_PUBLICATION_TIME
            })
            .is_some()
        {}
        recent_parts.iter().filter(|(_, key, _)| parts.contains_key(key)).map(|(.., size)| size).sum()
    }

    /// Evicts the oldest parts beyond `max_bytes`.
    fn add_part(&mut self, part: StagedPart, max_bytes: usize) {
        let key = (part.rows.table, part.rows.block_hash);
        self.take_part(key);
        self.byte_count += part.sum_bytes();
        self.parts.insert(key, (Instant::now(), part));
        if self.byte_count > max_bytes {
            let mut keys = Vec::from_iter(self.parts.iter().map(|(key, (time, _))| (*time, *key)));
            keys.sort_unstable_by_key(|(time, _)| *time);
            // Evicting an eighth more spares the next parts this sort.
            for (_, key) in keys {
                if self.byte_count <= max_bytes - max_bytes / 8 {
                    break;
                }
                self.take_part(key);
            }
        }
    }

    fn take_part(&mut self, key: (TableId, ContentHash)) -> Option<StagedPart> {
        let (_, part) = self.parts.remove(&key)?;
        self.byte_count -= part.sum_bytes();
        Some(part)
    }

    /// Removes the parts that have expired, and all those of `unused_table`.
    pub fn remove_parts(&mut self, unused_table: Option<TableId>) {
        let is_removed =
            |table, time: Instant| Some(table) == unused_table || time.elapsed() >= PART_LIFETIME;
        let removed = self.parts.extract_if(|(table, _), (time, _)| is_removed(*table, *time));
        self.byte_count -= removed.map(|(_, (_, part))| part.sum_bytes()).sum::<usize>();
    }
}

/// A part with its row ids. No fill takes those ids for `copies` until it is dropped.
pub(super) struct PublishedPart {
    part: StagedPart,
    row_ids: RowIdSet,
    copies: Vec<Arc<PartitionCopy>>,
}

impl PublishedPart {
    /// Returns the copies of `part` that lack `row_ids`.
    fn list_copies(state: &FollowerState, part: &BlockPart, row_ids: &RowIdSet) -> Vec<Arc<PartitionCopy>> {
        let ids = part.batches.iter().flat_map(|batch| &batch.row_counts).map(|(id, _)| id);
        let copies =
            ids.filter(|_| part.lineage == state.snapshot.lineage).filter_map(|id| state.copies.get(id));
        copies
            .filter(|copy| !copy.store.get_contents().get_coverage().contains_set(row_ids))
            .cloned()
            .collect()
    }

    fn new(state: &FollowerState, part: StagedPart, container: ContainerId, block: &AppendedBlock) -> Self {
        let row_ids = RowIdSet::for_container(container, block.row_offsets.clone());
        let mut copies = Self::list_copies(state, &part.rows, &row_ids);
        copies.retain(|copy| {
            let mut claimed = copy.claimed_row_ids.lock();
            // A build would lose its whole segment to a few rows that the copy has got meanwhile.
            let is_free = copy.is_built() || !claimed.overlaps_set(&row_ids);
            if is_free {
                *claimed = claimed.to_union(&row_ids);
            }
            is_free
        });
        Self { part, row_ids, copies }
    }

    fn add_rows(mut self, state: &FollowerState) -> Result<()> {
        let Some(ids) = self.row_ids.get_ranges().first() else { return Ok(()) };
        let is_prepared = self.part.segments.is_some();
        for (id, segment) in self.part.segments.take().into_iter().flatten() {
            if let Some(copy) = self.copies.iter().find(|copy| copy.id == id) {
                copy.store.add_segment(segment.into_segment(self.row_ids.clone())?);
            }
        }
        let rows = &self.part.rows;
        for batch in rows.batches.iter().filter(|_| !is_prepared && rows.lineage == state.snapshot.lineage) {
            for (id, rows) in state.decode_partition_rows(batch, ids.start as i64)? {
                if let Some(copy) = self.copies.iter().find(|copy| copy.id == id) {
                    copy.store.append_rows(&self.row_ids, vec![rows])?;
                }
            }
        }
        metric!(IntCounterVec, "restow_index_feed_parts_total", "Pushed parts that were added to partitions")
            .inc();
        Ok(())
    }
}

impl Drop for PublishedPart {
    fn drop(&mut self) {
        for copy in &self.copies {
            let mut claimed = copy.claimed_row_ids.lock();
            *claimed = claimed.to_difference(&self.row_ids);
        }
    }
}

/// The published parts that wait for a worker, each since the given time.
pub(super) type PartQueue = VecDeque<(Instant, PublishedPart)>;

impl GlobalIndexService {
    pub(super) async fn receive_rows(
        self: Arc<Self>,
        PushRows { parts, is_bulk, has_waiting_appends }: PushRows,
    ) -> Result<Vec<NodeId>> {
        if has_waiting_appends {
            self.links.poll_for_sender();
        }
        let (own_parts, other_parts): (Vec<_>, Vec<_>) =
            parts.into_iter().partition(|part| part.destination == self.node.id);
        other_parts.into_iter().for_each(|part| self.links.send_to_group([part], &[], None));
        let bulk_parts = Vec::from_iter(own_parts.iter().filter(|it| is_bulk && fills_segments(it)).cloned());
        own_parts.into_iter().for_each(|part| self.get_follower(part.table).stage_part(part, is_bulk));
        try_join_all(bulk_parts.into_iter().map(|part| self.prepare_part(part))).await?;
        let mut congested_nodes = self.links.backlog.borrow().list_congested_links(Instant::now());
        congested_nodes.retain(|node| *node != self.node.id);
        // One slow primary must not make the nodes of all its secondaries look congested.
        let unflushed_bytes =
            self.sum_unflushed_bytes(|it| it.waiting_job_count.load(Ordering::Relaxed) == 0);
        let unflushed_bytes = unflushed_bytes + self.staged_parts.lock().sum_expected_bytes();
        // A node whose disk has failed would never drain.
        if unflushed_bytes > self.new_row_bytes / CONGESTION_DIVISOR && self.check_disk().is_ok() {
            congested_nodes.push(self.node.id);
        }
        Ok(congested_nodes)
    }

    /// Replaces a staged part by segments, unless it is published first. Queries would otherwise wait at its commit,
    /// until all the parts of the append have been decoded and flushed.
    async fn prepare_part(self: &Arc<Self>, part: BlockPart) -> Result<()> {
        let Some(state) = self.find_state(part.table) else { return Ok(()) };
        let service = self.clone();
        let prepare = move || {
            let key = (part.table, part.block_hash);
            if !service.staged_parts.lock().parts.contains_key(&key) {
                return Ok(());
            }
            let _timer = start_feed_timer("prepare");
            let Some(prepared) = StagedPart::prepare_segments(part, &state)? else { return Ok(()) };
            let mut staged = service.staged_parts.lock();
            if staged.parts.contains_key(&key) {
                staged.add_part(prepared, service.new_row_bytes);
            }
            Ok(())
        };
        self.source_workers.run_job(prepare).await
    }
}

impl IndexFollower {
    fn stage_part(&self, part: BlockPart, is_bulk: bool) {
        let _update_guard = self.is_stopped.lock();
        let state = self.get_state();
        // A part that arrives before its publication finds every copy complete.
        let publication = state.as_ref().filter(|state| state.needs_fill()).and_then(|state| {
            let appends = state.snapshot.recent_appends.iter();
            let mut blocks = appends.flat_map(|it| it.rows.blocks.iter().map(|block| (it.container, block)));
            // An earlier append may have had the same block.
            let (container, block) = blocks.find(|(_, block)| block.hash == part.block_hash)?;
            let row_ids = RowIdSet::for_container(container, block.row_offsets.clone());
            (!PublishedPart::list_copies(state, &part, &row_ids).is_empty())
                .then_some((state, container, block))
        });
        match publication {
            Some((state, container, block)) => {
                self.add_parts(state, vec![PublishedPart::new(state, part.into(), container, block)]);
                self.report_new_rows(state);
            }
            None => {
                let key = (part.table, part.block_hash);
                let part = StagedPart::from(part);
                let mut staged = self.service.staged_parts.lock();
                staged
                    .recent_parts
                    .extend((!is_bulk).then(|| (Instant::now(), key, part.sum_decoded_bytes())));
                staged.add_part(part, self.service.new_row_bytes);
                self.read_wakeup.notify_one();
            }
        }
    }

    /// Adds what `state` publishes after `previous`, which has the same lineage. Returns whether each of its new rows was
    /// pushed, so that those which are missing are probably on their way.
    pub(super) fn add_published_rows(&self, state: &FollowerState, previous: &FollowerState) -> Result<bool> {
        let snapshot = &state.snapshot;
        let new_ids = state.outline.summary.row_ids.to_difference(&previous.outline.summary.row_ids);
        // A seal adds the ids that follow a container's last row.
        let list_unused_ids = |container| {
            let next_offset = snapshot.get_container(container)?.publication.get_next_offset();
            Some(RowIdSet::for_container(container, next_offset..u64::MAX).to_intersection(&new_ids))
        };
        let unused_ids =
            Vec::from_iter(new_ids.iter_container_ranges().filter_map(|(id, _)| list_unused_ids(id)));
        let mut known_ids = RowIdSet::from_iter(&unused_ids);
        for copy in state.copies.values().filter(|_| !known_ids.is_empty()) {
            copy.store.append_rows(&known_ids, Vec::<RowSlice>::new())?;
        }
        let mut parts = Vec::new();
        let appends = Vec::from_iter(snapshot.recent_appends.iter_after(previous.snapshot.version));
        for append in appends.into_iter().rev().filter(|it| snapshot.get_container(it.container).is_some()) {
            known_ids = known_ids.to_union(&append.list_row_ids());
            for block in &append.rows.blocks {
                let part = self.service.staged_parts.lock().take_part((self.table, block.hash));
                parts.extend(part.map(|part| PublishedPart::new(state, part, append.container, block)));
            }
        }
        self.add_parts(state, parts);
        Ok(known_ids.contains_set(&new_ids))
    }

    fn add_parts(&self, state: &FollowerState, parts: Vec<PublishedPart>) {
        let mut inline_bytes = 0;
        let are_tails_full = !parts.is_empty() && self.service.are_tails_full(state.copies.values());
        for part in parts {
            let byte_count = if part.part.segments.is_some() { 0 } else { part.part.sum_bytes() };
            if are_tails_full || inline_bytes + byte_count > MAX_INLINE_BYTES {
                self.queue_part(part);
            } else {
                inline_bytes += byte_count;
                self.add_part_or_warn(state, part);
            }
        }
    }

    /// Leaves `part` to `fill` if the queue is full.
    fn queue_part(&self, part: PublishedPart) {
        let mut queue = self.part_queue.lock();
        if queue.iter().map(|(_, part)| part.part.sum_bytes()).sum::<usize>() < self.service.new_row_bytes {
            queue.push_back((Instant::now(), part));
            self.part_wakeup.notify_one();
        }
    }

    /// Returns the decoded size.
    pub(super) fn sum_queued_bytes(&self) -> usize {
        self.part_queue.lock().iter().map(|(_, part)| part.part.sum_decoded_bytes()).sum()
    }

    fn add_part_or_warn(&self, state: &FollowerState, part: PublishedPart) {
        if let Err(error) = part.add_rows(state) {
            tracing::warn!("cannot add pushed rows to the partitions of table {}: {error}", self.table);
        }
    }

    /// Adds the parts that are large, or that had no room in the tails.
    pub(super) async fn add_queued_parts(self: &Arc<Self>) -> Infallible {
        let service = &self.service;
        loop {
            let Some((queue_time, part)) = self.part_queue.lock().pop_front() else {
                self.part_wakeup.notified().await;
                continue;
            };
            let may_wait = || queue_time.elapsed() < MAX_FLUSH_WAIT && service.check_disk().is_ok();
            while service.are_tails_full(part.copies.iter()) && may_wait() {
                self.merge_wakeup.notify_one();
                tokio::time::sleep(FLUSH_POLL_INTERVAL).await;
            }
            let Some(state) = self.get_state() else { continue };
            if !service.are_tails_full(part.copies.iter()) {
                let _timer = start_feed_timer("add");
                let follower = self.clone();
                let state = state.clone();
                let add_part = move || {
                    follower.add_part_or_warn(&state, part);
                    Ok(())
                };
                _ = service.urgent_workers.run_job(add_part).await;
            } else {
                drop(part);
            }
            self.report_new_rows(&state);
        }
    }
}
