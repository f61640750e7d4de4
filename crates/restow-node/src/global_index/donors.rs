//! Copies segments from a donor: another copy that holds the cell. It has both sides of the calls.
//!
//! A copy that is added during its index's first build is a dependent. It takes each slice from a donor, since a pass of its
//! own over the containers would cost as much as copying every partition of the index.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::seq::SliceRandom;
use restow_protocol::FailoverPolicy;
use restow_protocol::messages::index_feed::{DonorState, ListSegments, ReadSegmentBlock, SegmentListing};
use restow_types::{
    BlockId, Error, GlobalIndex, NodeId, Partition, PartitionId, Result, RowIdSet, SegmentHeader,
};
use tokio::time::{sleep, sleep_until, timeout};

use super::copy::BuildRole;
use super::disk_health::REPLACEMENT_DELAY;
use super::fill::{Fill, RETRY_DELAY};
use super::merge::SMALL_MERGE_DIVISOR;
use super::{GlobalIndexService, IndexFollower, PartitionCopy};
use crate::node::CALL_TIMEOUT;

/// A fill asks a donor that fails for this long, before it reads the containers.
const DONOR_RETRY_PERIOD: Duration = Duration::from_secs(5);
/// A block has at most 24 MiB.
const BLOCK_TIMEOUT: Duration = Duration::from_secs(60);
/// A listing ends with the segment that brings it to this many blocks, whose descriptors take a few megabytes.
const MAX_LISTED_BLOCK_COUNT: usize = 4096;
const SLICE_POLL_INTERVAL: Duration = Duration::from_millis(150);
/// The copies of a first build form a tree below the primary, so that a hot node sends each slice only this many times.
const MAX_DEPENDENT_COUNT: usize = 3;

/// The outcome of copying the segments of one listing.
struct Transfer {
    /// `None` if the call has failed.
    listing: Option<SegmentListing>,
    has_added_rows: bool,
    has_failed: bool,
}

impl GlobalIndexService {
    pub(super) async fn list_segments(self: Arc<Self>, request: ListSegments) -> Result<SegmentListing> {
        let create_error = || self.create_missing_copy_error(request.partition);
        let follower = self.find_follower(request.table).ok_or_else(create_error)?;
        let state = follower.get_state().filter(|state| state.outline.summary.lineage == request.lineage);
        let copy =
            state.and_then(|it| it.copies.get(&request.partition).cloned()).ok_or_else(create_error)?;
        let is_stalled = copy.is_fill_rejected.load(Ordering::Relaxed)
            || self.check_disk_failure_duration().is_err()
            || follower.is_version_read_late(REPLACEMENT_DELAY);
        let state = match (is_stalled, copy.is_joining()) {
            (true, _) => DonorState::Stalled,
            (false, true) => DonorState::Joining,
            (false, false) => DonorState::Current,
        };
        let contents = copy.store.get_contents();
        let segments = contents.get_segments().iter().rev();
        let mut headers = Vec::new();
        let mut block_count = 0;
        for segment in segments.filter(|segment| segment.row_ids.overlaps_set(&request.row_ids)) {
            headers.push(segment.to_header());
            block_count += segment.blocks.manifest.blocks.len();
            if block_count >= MAX_LISTED_BLOCK_COUNT {
                break;
            }
        }
        Ok(SegmentListing { headers, tail_row_ids: contents.get_tail_row_ids().clone(), state })
    }

    pub(super) async fn read_segment_block(
        self: Arc<Self>,
        request: ReadSegmentBlock,
    ) -> Result<((), Bytes)> {
        let copy = self.find_copy(request.table, request.partition)?;
        let contents = copy.store.get_contents();
        let mut segments = contents.get_segments().iter().map(|segment| &segment.blocks);
        let blocks = segments.find(|blocks| blocks.manifest.hash == request.segment);
        let (blocks, block) = blocks
            .and_then(|blocks| Some((blocks.clone(), blocks.manifest.find_block(request.block)?.clone())))
            .ok_or_else(|| Error::unavailable(format!("segment {} has been merged", request.segment)))?;
        // Another copy's tail waits for a buffered segment, which needs no disk.
        let workers = if blocks.buffer_time.is_some() { &self.urgent_workers } else { &self.source_workers };
        workers.run_job(move || Ok(((), blocks.read_block(&block)?.bytes))).await
    }
}

/// Returns the nodes of `partition` whose copies are no dependents.
pub(super) fn list_building_nodes(index: &GlobalIndex, partition: &Partition) -> Vec<NodeId> {
    match !index.is_readable() && partition.changed_at > index.created_at {
        true => vec![partition.get_primary_node()],
        false => partition.nodes.clone(),
    }
}

/// Returns the node from which the copy on `node` takes the slices of a first build.
fn choose_slice_donor(partition: &Partition, node: NodeId) -> NodeId {
    let primary = partition.get_primary_node();
    let secondaries = Vec::from_iter(partition.nodes.iter().copied().filter(|other| *other != primary));
    let rank = secondaries.iter().position(|other| *other == node).unwrap_or(0);
    (rank / MAX_DEPENDENT_COUNT).checked_sub(1).map_or(primary, |parent| secondaries[parent])
}

impl Fill {
    /// Takes what a donor has built of the rows of a dependent copy, and leaves the others to the next fill. Returns false if
    /// the primary has stopped, so that the copy must read the containers.
    pub(super) async fn take_donor_slices(&self, copy: &Arc<PartitionCopy>) -> Result<bool> {
        let partition = self.state.find_index(copy).and_then(|index| index.get_partition(copy.id));
        let Some(partition) = partition else { return Ok(false) };
        let mut donor = choose_slice_donor(partition, self.follower.service.node.id);
        let mut deadline = None;
        let (listing, has_added_rows) = loop {
            let Transfer { listing, has_added_rows, has_failed } =
                self.copy_segments(copy, partition, donor).await;
            if let Some(listing) =
                listing.filter(|it| has_added_rows || !(has_failed || it.state == DonorState::Stalled))
            {
                break (listing, has_added_rows);
            }
            self.check_writable(0)?;
            if std::mem::replace(&mut donor, partition.get_primary_node()) == donor {
                if Instant::now() >= *deadline.get_or_insert(Instant::now() + DONOR_RETRY_PERIOD) {
                    return Ok(false);
                }
                sleep(RETRY_DELAY).await;
            }
        };
        // They were appended before the feed had this copy's node.
        let row_ids = listing.tail_row_ids.to_intersection(&self.list_missing_rows(copy));
        if !row_ids.is_empty() {
            let Fill { follower, state, .. } = self;
            Fill { follower: follower.clone(), state: state.clone(), copies: vec![copy.clone()], row_ids }
                .catch_up()
                .await?;
        }
        if listing.state != DonorState::Joining {
            copy.set_build_role(BuildRole::Dependent);
        }
        if !has_added_rows {
            sleep(SLICE_POLL_INTERVAL).await;
        }
        Ok(true)
    }

    /// Copies segments from a partition whose cell contains that of `copy`. Returns whether that added any rows.
    pub(super) async fn read_other_copy(&self, copy: &Arc<PartitionCopy>) -> Result<bool> {
        let node = &self.follower.service.node;
        let partitions = self.state.outline.global_indexes.iter_partitions();
        let partitions = partitions
            .filter(|(index, it)| index.id == copy.index && it.cell.contains_cell(&copy.store.cell));
        let mut donors =
            Vec::from_iter(partitions.flat_map(|(_, it)| it.nodes.iter().map(move |node| (it, *node))));
        donors.retain(|(it, donor)| it.is_readable() && (it.id, *donor) != (copy.id, node.id));
        donors.shuffle(&mut rand::rng());
        donors.sort_by_key(|(_, donor)| (*donor != node.id, node.pool.is_suspected(*donor)));
        let deadline = Instant::now() + DONOR_RETRY_PERIOD;
        let mut donors = VecDeque::from_iter(donors.into_iter().map(|donor| (donor, Instant::now())));
        while let Some(((partition, donor), call_time)) = donors.pop_front() {
            sleep_until(call_time.into()).await;
            let transfer = self.copy_segments(copy, partition, donor).await;
            if transfer.has_added_rows {
                return Ok(true);
            }
            self.check_writable(0)?;
            if transfer.has_failed && !node.pool.is_suspected(donor) && Instant::now() < deadline {
                donors.push_back(((partition, donor), Instant::now() + RETRY_DELAY));
            }
        }
        Ok(false)
    }

    fn list_missing_rows(&self, copy: &PartitionCopy) -> RowIdSet {
        self.row_ids.to_difference(copy.store.get_contents().get_coverage())
    }

    async fn copy_segments(
        &self,
        copy: &Arc<PartitionCopy>,
        partition: &Partition,
        donor: NodeId,
    ) -> Transfer {
        let request = ListSegments {
            table: self.follower.table,
            lineage: self.state.outline.summary.lineage,
            partition: partition.id,
            row_ids: self.list_missing_rows(copy),
        };
        let call = self.follower.service.node.pool.call(donor, &request);
        let listing = timeout(CALL_TIMEOUT, call).await.ok().and_then(Result::ok);
        let mut has_added_rows = false;
        let mut has_failed = listing.is_none();
        for header in listing.iter().flat_map(|listing| &listing.headers) {
            let row_ids = header.row_ids.to_intersection(&self.list_missing_rows(copy));
            // The next listing has the rows of a segment that the donor has just merged.
            if !row_ids.is_empty() {
                let is_copied = self.copy_segment(copy, partition, donor, header, row_ids).await.is_ok();
                has_added_rows |= is_copied;
                has_failed |= !is_copied;
            }
        }
        Transfer { listing, has_added_rows, has_failed }
    }

    async fn copy_segment(
        &self,
        copy: &Arc<PartitionCopy>,
        partition: &Partition,
        donor: NodeId,
        header: &SegmentHeader,
        row_ids: RowIdSet,
    ) -> Result<()> {
        let service = &self.follower.service;
        let is_verbatim = partition.id == copy.id && row_ids == header.row_ids;
        // The newest segments overlap the rows that the copy has been fed, and must not wait for another copy's build.
        let is_small = header.decoded_bytes <= service.build_bytes as u64 / SMALL_MERGE_DIVISOR;
        let _permit = if is_verbatim || is_small { None } else { service.acquire_build_memory().await };
        let mut writer = copy.store.create_writer();
        for descriptor in &header.manifest.blocks {
            self.check_writable(descriptor.fingerprint.length as usize)?;
            let bytes = self.follower.read_segment_block(partition.id, donor, header, descriptor.id).await?;
            let copy = copy.clone();
            let descriptor = descriptor.clone();
            let row_ids = row_ids.clone();
            let add_block = move || {
                match is_verbatim {
                    true => writer.copy_block(&descriptor, bytes)?,
                    false => writer.copy_block_rows(&descriptor, bytes, &copy.store.cell, &row_ids)?,
                }
                Ok(writer)
            };
            writer = self.run_write_job(add_block).await?;
            if writer.get_pending_bytes() >= service.build_bytes {
                writer = self.write_run(writer).await?;
            }
        }
        self.finish_segments(std::slice::from_ref(copy), vec![writer], &row_ids).await
    }
}

impl IndexFollower {
    pub(super) async fn read_segment_block(
        &self,
        partition: PartitionId,
        donor: NodeId,
        header: &SegmentHeader,
        block: BlockId,
    ) -> Result<Bytes> {
        let request = ReadSegmentBlock { table: self.table, partition, segment: header.manifest.hash, block };
        let pool = &self.service.node.pool;
        let donors = [donor];
        let call = pool.call_any_node(&donors, FailoverPolicy::default(), &request);
        Ok(timeout(BLOCK_TIMEOUT, call).await.map_err(Error::unavailable)??.0.1)
    }
}

#[cfg(test)]
mod tests {
    use restow_types::{KeyCell, PartitionState, TableVersion};

    use super::*;

    #[test]
    fn slices_reach_each_copy_from_the_primary_and_no_donor_has_many_dependents() {
        let primary = NodeId(7);
        let partition = Partition {
            id: PartitionId(1),
            cell: KeyCell::for_whole_space(1),
            nodes: (0..40).map(NodeId).collect(),
            state: PartitionState::Building(PartitionId(1)),
            changed_at: TableVersion(1),
            primary_node: Some(primary),
        };
        let find_donor = |node: &NodeId| (*node != primary).then(|| choose_slice_donor(&partition, *node));
        for node in &partition.nodes {
            assert_eq!(std::iter::successors(Some(*node), find_donor).take(4).last(), Some(primary));
            let dependents = partition.nodes.iter().filter(|other| find_donor(other) == Some(*node));
            assert!(dependents.count() <= MAX_DEPENDENT_COUNT);
        }
    }
}
