//! The rows that a copy should hold, those that it answers for, and the extension of its coverage to older rows.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use restow_partition::PartitionContents;
use restow_protocol::messages::index_shuffle::ShuffleId;
use restow_types::{GlobalIndex, RowIdSet};
use tokio::task::JoinSet;

use super::fill::{Fill, RETRY_DELAY};
use super::{FollowerState, IndexFollower, PartitionCopy};

impl FollowerState {
    pub(super) fn find_index(&self, copy: &PartitionCopy) -> Option<&GlobalIndex> {
        self.outline.global_indexes.indexes.iter().find(|index| index.id == copy.index)
    }

    /// Returns the rows of this version that the index of `copy` does not leave out.
    pub(super) fn list_indexed_rows(&self, copy: &PartitionCopy) -> RowIdSet {
        let row_ids = &self.outline.summary.row_ids;
        self.find_index(copy).map_or(row_ids.clone(), |index| row_ids.to_difference(&index.excluded_row_ids))
    }

    /// Returns those of `row_ids` that `copy` must hold to count as built, and that its queries therefore wait for.
    pub fn select_required_rows(&self, copy: &PartitionCopy, row_ids: &RowIdSet) -> RowIdSet {
        // No fill brings back rows that have expired since a query's version.
        let row_ids = row_ids
            .to_intersection(&self.outline.summary.row_ids)
            .to_difference(&copy.optional_row_ids.lock());
        match self.find_index(copy) {
            Some(index) => row_ids.to_difference(&index.excluded_row_ids),
            None => row_ids,
        }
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

impl IndexFollower {
    /// Starts to read the older rows that an index no longer leaves out. Its copies go on serving meanwhile.
    pub(super) fn extend_coverage(self: &Arc<Self>, state: &Arc<FollowerState>, fills: &mut JoinSet<()>) {
        for index in &state.outline.global_indexes.indexes {
            let mut groups: Vec<Fill> = Vec::new();
            for copy in state.copies.values().filter(|copy| copy.index == index.id) {
                let mut optional = copy.optional_row_ids.lock();
                if *optional == index.excluded_row_ids || copy.is_extending.load(Ordering::Relaxed) {
                    continue;
                }
                let added = optional.to_intersection(&state.list_indexed_rows(copy));
                let row_ids = added.to_difference(copy.store.get_contents().get_coverage());
                *optional = index.excluded_row_ids.to_union(&row_ids);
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
            let shuffle = state.create_shuffle_id(index);
            groups.into_iter().for_each(|fill| _ = fills.spawn(fill.add_older_rows(shuffle)));
        }
    }
}

impl Fill {
    async fn add_older_rows(self, shuffle: ShuffleId) {
        let permits = &self.follower.service.build_permits;
        if let Err(error) = self.read_containers(&self.copies, Some(shuffle), permits).await {
            tracing::warn!("cannot extend partitions of table {}; retrying: {error}", self.follower.table);
        }
        // Rows that have expired meanwhile stay missing until the next version arrives.
        tokio::time::sleep(RETRY_DELAY).await;
        self.copies.iter().for_each(|copy| copy.is_extending.store(false, Ordering::Relaxed));
    }
}
