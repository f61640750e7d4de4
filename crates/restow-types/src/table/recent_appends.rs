//! Tells the copies of global index partitions which of the blocks that were pushed to them have been published.
//!
//! A block's rows are pushed before its commit, under the block's hash. A hash determines the rows, and only a
//! publication gives them ids. So the rows of a commit that is aborted, discarded or repeated never count.

use std::collections::VecDeque;
use std::hash::{Hash, Hasher};
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::TableSnapshot;
use crate::{ContainerId, ContentHash, RowIdSet, Statistics, TableVersion};

/// A node that has missed more publications than this fetches their rows from the containers.
const MAX_RECENT_APPEND_COUNT: usize = 1024;
const CHUNK_LENGTH: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AppendedBlock {
    pub hash: ContentHash,
    pub row_offsets: Range<u64>,
}

/// Some of the blocks that one publication adds to a container. It need not list all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AppendedRows {
    pub blocks: Vec<AppendedBlock>,
    /// Describes at least the rows of `blocks`.
    pub statistics: Option<Statistics>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublishedAppend {
    pub version: TableVersion,
    pub container: ContainerId,
    pub rows: AppendedRows,
}

impl PublishedAppend {
    pub fn list_row_ids(&self) -> RowIdSet {
        let get_ids =
            |block: &AppendedBlock| RowIdSet::for_container(self.container, block.row_offsets.clone());
        Vec::from_iter(self.rows.blocks.iter().map(get_ids)).iter().collect()
    }
}

/// Some of a table's latest publications, the oldest first. It is a cache: it is not stored, and no part of a
/// snapshot's identity.
#[derive(Clone, Debug, Default)]
pub struct RecentAppends {
    /// Each version of a snapshot is a clone of the last, and shares these with it.
    full_chunks: Arc<VecDeque<Arc<[Arc<PublishedAppend>]>>>,
    last_chunk: Vec<Arc<PublishedAppend>>,
}

impl RecentAppends {
    pub fn add_append(&mut self, append: Arc<PublishedAppend>) {
        self.last_chunk.push(append);
        if self.last_chunk.len() == CHUNK_LENGTH {
            let chunks = Arc::make_mut(&mut self.full_chunks);
            if chunks.len() * CHUNK_LENGTH >= MAX_RECENT_APPEND_COUNT {
                chunks.pop_front();
            }
            chunks.push_back(std::mem::take(&mut self.last_chunk).into());
        }
    }

    /// Returns those that follow `version`, the newest first.
    pub fn iter_after(&self, version: TableVersion) -> impl Iterator<Item = &Arc<PublishedAppend>> {
        self.iter().take_while(move |append| append.version > version)
    }

    /// Returns all, the newest first.
    pub fn iter(&self) -> impl Iterator<Item = &Arc<PublishedAppend>> {
        self.full_chunks.iter().flat_map(|chunk| chunk.iter()).chain(&self.last_chunk).rev()
    }
}

impl PartialEq for RecentAppends {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for RecentAppends {}

impl Hash for RecentAppends {
    fn hash<H: Hasher>(&self, _: &mut H) {}
}

impl TableSnapshot {
    /// Returns false only if each row with one of `row_ids` is in this version, within bounds that fail `may_match`.
    pub fn may_match_rows(
        &self,
        row_ids: &RowIdSet,
        may_match: impl Fn(ContainerId, &Statistics) -> bool,
    ) -> bool {
        row_ids.iter_container_ranges().any(|(container, offsets)| {
            let Some(entry) = self.get_container(container) else { return true };
            let statistics = &entry.publication.statistics;
            let next_offset = entry.publication.get_next_offset();
            if offsets.end > next_offset && !entry.publication.is_sealed {
                return true;
            }
            if !may_match(container, statistics) {
                return false;
            }
            let mut remaining =
                RowIdSet::for_container(container, offsets.start..offsets.end.min(next_offset));
            for append in self.recent_appends.iter().filter(|append| append.container == container) {
                let append_ids = append.list_row_ids();
                if remaining.is_empty() {
                    break;
                } else if remaining.overlaps_set(&append_ids) {
                    if append.rows.statistics.as_ref().is_none_or(|bounds| may_match(container, bounds)) {
                        return true;
                    }
                    remaining = remaining.to_difference(&append_ids);
                }
            }
            !remaining.is_empty()
        })
    }
}
