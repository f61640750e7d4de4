//! The rows that a copy should hold, those that it answers for, and the extension of its coverage to older rows.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use restow_advisor::global::QueryExample;
use restow_partition::{PartitionContents, Segment, compute_region};
use restow_protocol::messages::index_shuffle::ShuffleId;
use restow_scan::CompiledScan;
use restow_types::{GlobalIndex, RowIdSet, TableId};
use tokio::task::JoinSet;

use super::fill::{Fill, RETRY_DELAY};
use super::{FollowerState, GlobalIndexService, IndexFollower, PartitionCopy};

impl FollowerState {
    pub(super) fn find_index(&self, copy: &PartitionCopy) -> Option<&GlobalIndex> {
        self.outline.global_indexes.indexes.iter().find(|index| index.id == copy.index)
    }

    pub(super) fn is_in_first_build_of(&self, copy: &PartitionCopy) -> bool {
        !copy.is_built() && self.find_index(copy).is_some_and(|index| !index.is_readable())
    }

    pub(super) fn has_new_range_index(&self) -> bool {
        self.copies.values().any(|copy| copy.store.layout.order.is_some() && self.is_in_first_build_of(copy))
    }

    fn list_excluded_rows(&self, copy: &PartitionCopy) -> RowIdSet {
        let is_primary = copy.is_primary.load(Ordering::Relaxed);
        self.find_index(copy).map(|index| index.list_excluded_rows(is_primary)).unwrap_or_default()
    }

    /// Returns the rows of this version that `copy` does not leave out.
    pub(super) fn list_indexed_rows(&self, copy: &PartitionCopy) -> RowIdSet {
        self.outline.summary.row_ids.to_difference(&self.list_excluded_rows(copy))
    }

    /// Returns a segment that has mostly expired, or that has rows which `copy` now leaves out, as the input of a merge
    /// that keeps only its other rows. This state must be at least as new as `contents`.
    pub(super) fn choose_segment_to_trim(
        &self,
        copy: &PartitionCopy,
        contents: &PartitionContents,
    ) -> Option<Segment> {
        let indexed_row_ids = self.list_indexed_rows(copy);
        contents.choose_mostly_expired_segment(&indexed_row_ids).or_else(|| {
            let excluded_row_ids = self.list_excluded_rows(copy);
            let Segment { row_ids, blocks } = contents.get_segments().iter().find(|segment| {
                segment.row_ids.overlaps_set(&excluded_row_ids)
                    && segment.row_ids.overlaps_set(&indexed_row_ids)
            })?;
            Some(Segment { row_ids: row_ids.to_intersection(&indexed_row_ids), blocks: blocks.clone() })
        })
    }

    /// Returns those of `row_ids` that `copy` must hold to count as built, and that its queries therefore wait for.
    pub fn select_required_rows(&self, copy: &PartitionCopy, row_ids: &RowIdSet) -> RowIdSet {
        // No fill brings back rows that have expired since a query's version.
        row_ids.to_intersection(&self.list_indexed_rows(copy)).to_difference(&copy.optional_row_ids.lock())
    }

    pub(super) fn create_shuffle_id(&self, index: &GlobalIndex) -> ShuffleId {
        let version = index.created_at.max(index.coverage_changed_at);
        ShuffleId { lineage: self.outline.summary.lineage, index: index.id, version }
    }
}

/// Returns `skipped_row_ids`, and each container of which one of `copies` lacks some of `row_ids` (invariant I12).
pub fn list_uncovered_rows(
    copies: &[(Arc<PartitionCopy>, Arc<PartitionContents>)],
    row_ids: &RowIdSet,
    skipped_row_ids: &RowIdSet,
) -> RowIdSet {
    let missing = copies.iter().map(|(_, contents)| row_ids.to_difference(contents.get_coverage()));
    missing.fold(skipped_row_ids.clone(), |total, ids| total.to_union(&ids)).to_whole_containers()
}

impl GlobalIndexService {
    /// Returns the keys and the oldest container that a scan of `copy` can match.
    pub fn describe_query(
        &self,
        table: TableId,
        copy: &PartitionCopy,
        scan: &CompiledScan,
    ) -> Option<QueryExample> {
        let region = compute_region(&copy.store.layout.axes, |id| scan.find_column_ranges(id))?;
        let state = self.find_state(table)?;
        let chunks = state.snapshot.containers.iter_chunks();
        let chunks = chunks.filter(|chunk| scan.may_match_any(chunk.get_ids(), chunk.get_statistics()));
        let mut entries = chunks.flat_map(|chunk| chunk.get_entries());
        let first_entry =
            entries.find(|entry| scan.may_match(entry.definition.id, &entry.publication.statistics));
        Some(QueryExample { region, first_container: first_entry.map(|entry| entry.definition.id) })
    }
}

impl IndexFollower {
    /// Starts to read the older rows that copies no longer leave out. They go on serving meanwhile.
    pub(super) fn extend_coverage(self: &Arc<Self>, state: &Arc<FollowerState>, fills: &mut JoinSet<()>) {
        for index in &state.outline.global_indexes.indexes {
            let mut groups: Vec<Fill> = Vec::new();
            for copy in state.copies.values().filter(|copy| copy.index == index.id) {
                let excluded_row_ids = state.list_excluded_rows(copy);
                let mut optional = copy.optional_row_ids.lock();
                if *optional == excluded_row_ids || copy.is_extending.load(Ordering::Relaxed) {
                    continue;
                }
                let added = optional.to_intersection(&state.list_indexed_rows(copy));
                let row_ids = added.to_difference(copy.store.get_contents().get_coverage());
                *optional = excluded_row_ids.to_union(&row_ids);
                if row_ids.is_empty() {
                    continue;
                }
                copy.is_extending.store(true, Ordering::Relaxed);
                let copies = vec![copy.clone()];
                match groups.iter_mut().find(|fill| fill.row_ids == row_ids) {
                    Some(fill) => fill.copies.extend(copies),
                    None => {
                        groups.push(Fill { follower: self.clone(), state: state.clone(), copies, row_ids })
                    }
                }
            }
            for fill in groups {
                let mut shuffle = state.create_shuffle_id(index);
                // The copies that one change has made primary, as after the loss of a rack, have a shuffle of their own.
                if let Some(partition) = index.get_partition(fill.copies[0].id) {
                    shuffle.version = shuffle.version.max(partition.changed_at);
                }
                fills.spawn(fill.add_older_rows(shuffle));
            }
        }
    }
}

impl Fill {
    async fn add_older_rows(self, shuffle: ShuffleId) {
        if let Err(error) = self.read_copies_or_containers(Some(shuffle)).await {
            tracing::warn!("cannot extend partitions of table {}; retrying: {error}", self.follower.table);
        }
        // Rows that have expired meanwhile stay missing until the next version arrives.
        tokio::time::sleep(RETRY_DELAY).await;
        self.copies.iter().for_each(|copy| copy.is_extending.store(false, Ordering::Relaxed));
    }
}
