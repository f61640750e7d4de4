//! The changes of a table's global indexes since a version.
//!
//! Both the partitions and the readers of a change grow with the cluster, so a delta has only the partitions that changed.

use std::collections::HashMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{GlobalIndex, GlobalIndexes, Partition, PartitionId, TableVersion};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GlobalIndexesDelta {
    /// The new indexes, each with only those of its partitions that have changed, and only the new requests.
    changes: GlobalIndexes,
    /// For each index, the ids of all its partitions in their order.
    partition_ids: Vec<Vec<Range<u64>>>,
    recent_request_count: usize,
}

impl GlobalIndexes {
    /// Returns `None` if nothing has changed after `known_version`.
    pub fn get_delta(&self, known_version: TableVersion) -> Option<GlobalIndexesDelta> {
        if self.changed_at <= known_version {
            return None;
        }
        let select_changes = |index: &GlobalIndex| GlobalIndex {
            definition: index.definition.clone(),
            partitions: index.partitions.iter().filter(|it| it.changed_at > known_version).cloned().collect(),
            excluded_row_ids: index.excluded_row_ids.clone(),
            primary_only_rows: index.primary_only_rows.clone(),
            ..*index
        };
        let changes = Self {
            indexes: self.indexes.iter().map(select_changes).collect(),
            recent_requests: self
                .recent_requests
                .iter()
                .take_while(|it| it.version > known_version)
                .cloned()
                .collect(),
            ..*self
        };
        Some(GlobalIndexesDelta {
            changes,
            partition_ids: self.indexes.iter().map(list_id_ranges).collect(),
            recent_request_count: self.recent_requests.len(),
        })
    }
}

fn list_id_ranges(index: &GlobalIndex) -> Vec<Range<u64>> {
    let mut ranges: Vec<Range<u64>> = Vec::new();
    for &Partition { id: PartitionId(id), .. } in &index.partitions {
        match ranges.last_mut() {
            Some(range) if range.end == id => range.end += 1,
            _ => ranges.push(id..id + 1),
        }
    }
    ranges
}

impl GlobalIndexesDelta {
    /// Returns the new indexes. `known` is of the delta's lineage, and of a version from the one that the delta was
    /// requested for up to the delta's own.
    ///
    /// # Panics
    /// If `known` lacks a partition that has not changed.
    pub fn apply_to(self, known: &GlobalIndexes) -> GlobalIndexes {
        let Self { mut changes, partition_ids, recent_request_count } = self;
        changes.recent_requests.retain(|it| it.version > known.changed_at);
        changes.recent_requests.extend(known.recent_requests.iter().cloned());
        changes.recent_requests.truncate(recent_request_count);
        let known = HashMap::<_, _>::from_iter(known.iter_partitions().map(|(_, it)| (it.id, it)));
        for (index, ids) in changes.indexes.iter_mut().zip(partition_ids) {
            let mut changed = std::mem::take(&mut index.partitions).into_iter().peekable();
            let find_partition = |id| {
                let partition =
                    changed.next_if(|it| it.id == id).or_else(|| known.get(&id).copied().cloned());
                partition.expect("a partition that has not changed is in every version since its change")
            };
            index.partitions = ids.into_iter().flatten().map(PartitionId).map(find_partition).collect();
        }
        changes
    }
}
