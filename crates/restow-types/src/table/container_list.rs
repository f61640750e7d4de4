//! The container entries of a table version, in chunks that successive versions share.
//!
//! A client sees a new version with almost every query. With chunks, copying a version, finding its changes and
//! pruning it all skip the containers that are unchanged or out of range.

use std::hash::{Hash, Hasher};
use std::iter::FlatMap;
use std::iter::Sum;
use std::ops::{Index, Range, RangeInclusive};
use std::slice;
use std::sync::{Arc, OnceLock};

use crate::{ContainerId, RowIdSet, Statistics, StoredSize, TableVersion};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{ContainerEntry, DeletionPosition};

/// A chunk has the containers whose ids have the same quotient by this.
const CHUNK_LENGTH: u32 = 64;

/// The containers that have not expired, in the order of their ids.
#[derive(Clone, Debug, Default)]
pub struct ContainerList {
    /// None is empty.
    chunks: Vec<Arc<ContainerChunk>>,
}

#[derive(Clone, Debug, Default)]
pub struct ContainerChunk {
    entries: Vec<Arc<ContainerEntry>>,
    /// The greatest `changed_at` of `entries`.
    changed_at: TableVersion,
    statistics: OnceLock<Statistics>,
    totals: OnceLock<ContainerTotals>,
    row_ids: OnceLock<RowIdSet>,
}

/// Sums over some containers.
#[derive(Clone, Copy, Debug, Default)]
pub struct ContainerTotals {
    pub row_count: u64,
    pub size: StoredSize,
    pub unplaced_count: usize,
    pub open_count: usize,
    /// The greatest.
    pub deletion_position: Option<DeletionPosition>,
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
            open_count: total.open_count + part.open_count,
            deletion_position: total.deletion_position.max(part.deletion_position),
        })
    }
}

impl ContainerChunk {
    pub fn get_entries(&self) -> &[Arc<ContainerEntry>] {
        &self.entries
    }

    /// Returns the ids of the first and the last entry.
    pub fn get_ids(&self) -> RangeInclusive<ContainerId> {
        self.entries[0].definition.id..=self.entries[self.entries.len() - 1].definition.id
    }

    fn find_position(&self, id: ContainerId) -> Result<usize, usize> {
        self.entries.binary_search_by_key(&id, |entry| entry.definition.id)
    }

    /// Returns the statistics of the rows of all the chunk's containers.
    pub fn get_statistics(&self) -> &Statistics {
        self.statistics.get_or_init(|| {
            let mut statistics = Statistics::default();
            self.entries.iter().for_each(|entry| statistics.merge(&entry.publication.statistics));
            statistics.columns.compact();
            statistics
        })
    }

    fn get_row_ids(&self) -> &RowIdSet {
        self.row_ids.get_or_init(|| {
            let sets =
                self.entries.iter().map(|entry| entry.list_row_ids(entry.publication.get_next_offset()));
            Vec::from_iter(sets).iter().collect()
        })
    }

    fn get_totals(&self) -> ContainerTotals {
        let describe_entry = |entry: &Arc<ContainerEntry>| ContainerTotals {
            row_count: entry.publication.statistics.row_count,
            size: entry.publication.size,
            unplaced_count: entry.needs_placement().into(),
            open_count: (!entry.publication.is_sealed).into(),
            deletion_position: entry.get_deletion_position(),
        };
        *self.totals.get_or_init(|| self.entries.iter().map(describe_entry).sum())
    }
}

impl ContainerList {
    pub fn count_entries(&self) -> usize {
        self.chunks.iter().map(|chunk| chunk.entries.len()).sum()
    }

    /// Returns the number of containers that the table has had. The latest one never expires, so every id is below it.
    pub fn get_id_count(&self) -> usize {
        self.iter().next_back().map_or(0, |entry| entry.definition.id.0 as usize + 1)
    }

    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    pub fn get(&self, id: ContainerId) -> Option<&Arc<ContainerEntry>> {
        let chunk = &self.chunks[self.find_chunk(id).ok()?];
        Some(&chunk.entries[chunk.find_position(id).ok()?])
    }

    pub fn iter(&self) -> Iter<'_> {
        self.chunks.iter().flat_map(|chunk| &chunk.entries[..])
    }

    pub fn iter_chunks(&self) -> impl ExactSizeIterator<Item = &ContainerChunk> {
        self.chunks.iter().map(|chunk| &**chunk)
    }

    /// Returns the ids of all entries, as sorted ranges.
    pub fn list_id_ranges(&self) -> Vec<Range<u32>> {
        let mut ranges: Vec<Range<u32>> = Vec::new();
        for ContainerId(id) in self.iter().map(|entry| entry.definition.id) {
            match ranges.last_mut() {
                Some(range) if range.end == id => range.end += 1,
                _ => ranges.push(id..id + 1),
            }
        }
        ranges
    }

    pub fn iter_changed_after(&self, version: TableVersion) -> impl Iterator<Item = &Arc<ContainerEntry>> {
        let chunks = self.chunks.iter().filter(move |chunk| chunk.changed_at > version);
        chunks.flat_map(|chunk| &chunk.entries).filter(move |entry| entry.changed_at > version)
    }

    pub fn iter_unplaced(&self) -> impl Iterator<Item = &Arc<ContainerEntry>> {
        let chunks = self.chunks.iter().filter(|chunk| chunk.get_totals().unplaced_count > 0);
        chunks.flat_map(|chunk| &chunk.entries).filter(|entry| entry.needs_placement())
    }

    pub(super) fn iter_open(&self) -> impl Iterator<Item = &Arc<ContainerEntry>> {
        let chunks = self.chunks.iter().filter(|chunk| chunk.get_totals().open_count > 0);
        chunks.flat_map(|chunk| &chunk.entries).filter(|entry| !entry.publication.is_sealed)
    }

    /// Returns the ids of the published rows.
    pub fn list_row_ids(&self) -> RowIdSet {
        self.chunks.iter().map(|chunk| chunk.get_row_ids()).collect()
    }

    pub fn compute_totals(&self) -> ContainerTotals {
        self.chunks.iter().map(|chunk| chunk.get_totals()).sum()
    }

    /// Adds `entry`, in place of any with the same container id.
    pub fn insert(&mut self, entry: Arc<ContainerEntry>) {
        let id = entry.definition.id;
        let index = self.find_chunk(id).unwrap_or_else(|index| {
            self.chunks.insert(index, Arc::default());
            index
        });
        let chunk = self.change_chunk(index, entry.changed_at);
        match chunk.find_position(id) {
            Ok(position) => chunk.entries[position] = entry,
            Err(position) => chunk.entries.insert(position, entry),
        }
    }

    pub fn remove(&mut self, id: ContainerId) -> Option<Arc<ContainerEntry>> {
        let index = self.find_chunk(id).ok()?;
        let position = self.chunks[index].find_position(id).ok()?;
        let entry = self.change_chunk(index, TableVersion(0)).entries.remove(position);
        if self.chunks[index].entries.is_empty() {
            self.chunks.remove(index);
        }
        Some(entry)
    }

    /// Removes the entries whose ids are not in the sorted `ranges`.
    pub(super) fn retain_ids(&mut self, ranges: &[Range<u32>]) {
        let is_listed = |ContainerId(id): &ContainerId| {
            ranges
                .get(ranges.partition_point(|range| range.end <= *id))
                .is_some_and(|range| range.contains(id))
        };
        let expired_ids: Vec<_> =
            self.iter().map(|entry| entry.definition.id).filter(|id| !is_listed(id)).collect();
        for id in expired_ids {
            self.remove(id);
        }
    }

    /// Returns the entry of `id` for a change in `version`.
    pub fn change_entry(&mut self, id: ContainerId, version: TableVersion) -> Option<&mut ContainerEntry> {
        let chunk = self.change_chunk(self.find_chunk(id).ok()?, version);
        let position = chunk.find_position(id).ok()?;
        let entry = Arc::make_mut(&mut chunk.entries[position]);
        entry.changed_at = version;
        Some(entry)
    }

    fn find_chunk(&self, id: ContainerId) -> Result<usize, usize> {
        let get_quotient = |chunk: &Arc<ContainerChunk>| chunk.get_ids().start().0 / CHUNK_LENGTH;
        self.chunks.binary_search_by_key(&(id.0 / CHUNK_LENGTH), get_quotient)
    }

    fn change_chunk(&mut self, index: usize, version: TableVersion) -> &mut ContainerChunk {
        let chunk = Arc::make_mut(&mut self.chunks[index]);
        chunk.changed_at = chunk.changed_at.max(version);
        chunk.statistics.take();
        chunk.totals.take();
        chunk.row_ids.take();
        chunk
    }
}

pub type Iter<'a> = FlatMap<
    slice::Iter<'a, Arc<ContainerChunk>>,
    &'a [Arc<ContainerEntry>],
    fn(&'a Arc<ContainerChunk>) -> &'a [Arc<ContainerEntry>],
>;

impl<'a> IntoIterator for &'a ContainerList {
    type Item = &'a Arc<ContainerEntry>;
    type IntoIter = Iter<'a>;

    fn into_iter(self) -> Iter<'a> {
        self.iter()
    }
}

/// Indexes by container id, and panics if the container does not exist or has expired.
impl Index<usize> for ContainerList {
    type Output = Arc<ContainerEntry>;

    fn index(&self, index: usize) -> &Self::Output {
        self.get(ContainerId(index as u32)).expect("the container is in the list")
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
        self.iter().collect::<Vec<_>>().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for ContainerList {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut list = Self::default();
        Vec::deserialize(deserializer)?.into_iter().for_each(|entry| list.insert(entry));
        Ok(list)
    }
}
