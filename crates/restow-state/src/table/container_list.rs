//! The container entries of a table version, in chunks that successive versions share.
//!
//! A client sees a new version with almost every query. With chunks, copying a version, finding its changes and
//! pruning it all skip the containers that are unchanged or out of range.

use std::hash::{Hash, Hasher};
use std::iter::Sum;
use std::ops::{Index, Range};
use std::sync::{Arc, OnceLock};

use restow_types::{Statistics, StoredSize, TableVersion};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::ContainerEntry;

const CHUNK_LENGTH: usize = 64;

/// Indexed by container id.
#[derive(Clone, Debug, Default)]
pub struct ContainerList {
    /// None is empty, and all but the last are full.
    chunks: Vec<Arc<ContainerChunk>>,
}

/// The entries of consecutive containers.
#[derive(Clone, Debug, Default)]
pub struct ContainerChunk {
    entries: Vec<Arc<ContainerEntry>>,
    /// The greatest `changed_at` of `entries`.
    changed_at: TableVersion,
    statistics: OnceLock<Statistics>,
    totals: OnceLock<ContainerTotals>,
}

/// Sums over some containers.
#[derive(Clone, Copy, Debug, Default)]
pub struct ContainerTotals {
    pub row_count: u64,
    pub size: StoredSize,
    pub unplaced_count: usize,
}

impl Sum for ContainerTotals {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        parts.fold(Self::default(), |total, part| Self {
            row_count: total.row_count + part.row_count,
            size: StoredSize {
                data_bytes: total.size.data_bytes + part.size.data_bytes,
                index_bytes: total.size.index_bytes + part.size.index_bytes,
            },
            unplaced_count: total.unplaced_count + part.unplaced_count,
        })
    }
}

impl ContainerChunk {
    /// Returns the statistics of the rows of all the chunk's containers.
    pub fn get_statistics(&self) -> &Statistics {
        self.statistics.get_or_init(|| {
            let mut statistics = Statistics::default();
            self.entries.iter().for_each(|entry| statistics.merge(&entry.publication.statistics));
            statistics
        })
    }

    fn get_totals(&self) -> ContainerTotals {
        let describe_entry = |entry: &Arc<ContainerEntry>| ContainerTotals {
            row_count: entry.publication.statistics.row_count,
            size: entry.publication.size,
            unplaced_count: entry.needs_placement().into(),
        };
        *self.totals.get_or_init(|| self.entries.iter().map(describe_entry).sum())
    }
}

impl ContainerList {
    pub fn len(&self) -> usize {
        self.chunks.last().map_or(0, |last| (self.chunks.len() - 1) * CHUNK_LENGTH + last.entries.len())
    }

    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    pub fn get(&self, index: usize) -> Option<&Arc<ContainerEntry>> {
        self.chunks.get(index / CHUNK_LENGTH)?.entries.get(index % CHUNK_LENGTH)
    }

    pub fn iter(&self) -> Iter<'_> {
        Iter { list: self, indexes: 0..self.len() }
    }

    /// Returns each chunk with the indexes of its containers.
    pub fn iter_chunks(&self) -> impl Iterator<Item = (Range<usize>, &ContainerChunk)> {
        let starts = (0..).step_by(CHUNK_LENGTH);
        starts.zip(&self.chunks).map(|(start, chunk)| (start..start + chunk.entries.len(), &**chunk))
    }

    pub fn iter_changed_after(&self, version: TableVersion) -> impl Iterator<Item = &Arc<ContainerEntry>> {
        let chunks = self.chunks.iter().filter(move |chunk| chunk.changed_at > version);
        chunks.flat_map(|chunk| &chunk.entries).filter(move |entry| entry.changed_at > version)
    }

    pub fn iter_unplaced(&self) -> impl Iterator<Item = &Arc<ContainerEntry>> {
        let chunks = self.chunks.iter().filter(|chunk| chunk.get_totals().unplaced_count > 0);
        chunks.flat_map(|chunk| &chunk.entries).filter(|entry| entry.needs_placement())
    }

    pub fn compute_totals(&self) -> ContainerTotals {
        self.chunks.iter().map(|chunk| chunk.get_totals()).sum()
    }

    /// Replaces the entry with the same container id, or else adds `entry` at the end.
    pub fn insert(&mut self, entry: Arc<ContainerEntry>) {
        let index = (entry.definition.id.0 as usize).min(self.len());
        if index / CHUNK_LENGTH == self.chunks.len() {
            self.chunks.push(Arc::default());
        }
        let chunk = self.change_chunk(index, entry.changed_at);
        match chunk.entries.get_mut(index % CHUNK_LENGTH) {
            Some(existing) => *existing = entry,
            None => chunk.entries.push(entry),
        }
    }

    /// Returns the existing entry at `index` for a change in `version`.
    pub(super) fn change_entry(&mut self, index: usize, version: TableVersion) -> &mut ContainerEntry {
        let entry = Arc::make_mut(&mut self.change_chunk(index, version).entries[index % CHUNK_LENGTH]);
        entry.changed_at = version;
        entry
    }

    fn change_chunk(&mut self, index: usize, version: TableVersion) -> &mut ContainerChunk {
        let chunk = Arc::make_mut(&mut self.chunks[index / CHUNK_LENGTH]);
        chunk.changed_at = chunk.changed_at.max(version);
        chunk.statistics.take();
        chunk.totals.take();
        chunk
    }
}

#[derive(Clone)]
pub struct Iter<'a> {
    list: &'a ContainerList,
    indexes: Range<usize>,
}

impl<'a> Iterator for Iter<'a> {
    type Item = &'a Arc<ContainerEntry>;

    fn next(&mut self) -> Option<Self::Item> {
        self.list.get(self.indexes.next()?)
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        self.indexes.size_hint()
    }
}

impl DoubleEndedIterator for Iter<'_> {
    fn next_back(&mut self) -> Option<Self::Item> {
        self.list.get(self.indexes.next_back()?)
    }
}

impl ExactSizeIterator for Iter<'_> {}

impl<'a> IntoIterator for &'a ContainerList {
    type Item = &'a Arc<ContainerEntry>;
    type IntoIter = Iter<'a>;

    fn into_iter(self) -> Iter<'a> {
        self.iter()
    }
}

impl Index<usize> for ContainerList {
    type Output = Arc<ContainerEntry>;

    fn index(&self, index: usize) -> &Self::Output {
        &self.chunks[index / CHUNK_LENGTH].entries[index % CHUNK_LENGTH]
    }
}

impl PartialEq for ContainerList {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other)
    }
}

impl Eq for ContainerList {}

impl Hash for ContainerList {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.iter().for_each(|entry| entry.hash(state));
    }
}

impl Serialize for ContainerList {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self)
    }
}

impl<'de> Deserialize<'de> for ContainerList {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut list = Self::default();
        Vec::deserialize(deserializer)?.into_iter().for_each(|entry| list.insert(entry));
        Ok(list)
    }
}
