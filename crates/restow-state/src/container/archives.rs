//! Archives: the older versions of a container, and their small replaced blocks, packed into blocks of their own.
//!
//! Each small append adds a version and a block that must stay readable for the version retention (invariant I9).
//! Archived, a thousand of them cost one entry in the state and one extent in the file.

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use restow_types::{BlockFingerprint, BlockId, ContainerVersion, Error, Manifest, Result};

use super::{BlockEntry, ContainerState, Rejection, VersionRecord};

/// This many of the latest versions are not archived. An archive is due once the state has twice as many.
const RECENT_VERSION_COUNT: u64 = 1024;
/// A larger block is retained in its own extent.
pub const MAX_ARCHIVED_BLOCK_BYTES: u64 = 64 << 10;
const MAX_ARCHIVE_BYTES: u64 = 8 << 20;
const MAX_ARCHIVE_BLOCK_COUNT: usize = 4096;

/// What the state records about an archive block.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Archive {
    pub id: BlockId,
    pub fingerprint: BlockFingerprint,
    /// Contains each version whose record or blocks it holds.
    pub(super) versions: Range<ContainerVersion>,
    /// Contains the id of each block that it holds.
    block_ids: Option<RangeInclusive<BlockId>>,
}

/// The contents of an archive block, apart from the bytes of the blocks in it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveIndex {
    first_version: ContainerVersion,
    versions: Vec<VersionRecord>,
    /// Sorted by id. Each was removed at or before the end of `versions`.
    pub entries: Vec<BlockEntry>,
}

impl ArchiveIndex {
    fn get_end_version(&self) -> ContainerVersion {
        ContainerVersion(self.first_version.0 + self.versions.len() as u64)
    }

    fn find_record(&self, version: ContainerVersion) -> Option<VersionRecord> {
        self.versions.get(version.0.checked_sub(self.first_version.0)? as usize).copied()
    }

    /// Describes this index as the contents of block `id`.
    pub fn describe_archive(&self, id: BlockId, fingerprint: BlockFingerprint) -> Archive {
        let first_version =
            self.entries.iter().map(|entry| entry.added_at).fold(self.first_version, Ord::min);
        let id_bounds = self.entries.first().zip(self.entries.last());
        Archive {
            id,
            fingerprint,
            versions: first_version..self.get_end_version(),
            block_ids: id_bounds.map(|(first, last)| first.descriptor.id..=last.descriptor.id),
        }
    }
}

impl ContainerState {
    pub fn needs_archive(&self) -> bool {
        self.versions.len() as u64 >= 2 * RECENT_VERSION_COUNT
    }

    /// Chooses the contents of the next archive. Recovery can lose the versions after `published_version`, which
    /// would make their removed blocks live again, so those are left out.
    pub fn plan_archive(&self, published_version: ContainerVersion) -> ArchiveIndex {
        let first_version = self.first_recent_version;
        let version_count = (self.versions.len() as u64)
            .saturating_sub(RECENT_VERSION_COUNT)
            .min(published_version.0.saturating_sub(first_version.0))
            .min(MAX_ARCHIVE_BLOCK_COUNT as u64);
        let mut end_version = ContainerVersion(first_version.0 + version_count);

        // The commit rule needs the entry of each block that a live index covers.
        let indexed_blocks = self.blocks.list_indexed_blocks();
        let is_candidate = |entry: &&BlockEntry| {
            entry.removed_at.is_some_and(|version| version <= end_version)
                && entry.descriptor.fingerprint.length <= MAX_ARCHIVED_BLOCK_BYTES
                && !indexed_blocks.contains(&entry.descriptor.id)
        };
        let mut candidates: Vec<_> = self.iter_blocks().filter(is_candidate).collect();
        candidates.sort_by_key(|entry| entry.removed_at);
        let mut entries = Vec::new();
        let mut byte_count = 0;
        for entry in candidates {
            byte_count += entry.descriptor.fingerprint.length;
            if byte_count > MAX_ARCHIVE_BYTES || entries.len() == MAX_ARCHIVE_BLOCK_COUNT {
                end_version = entry.removed_at.unwrap_or(end_version).max(first_version);
                break;
            }
            entries.push(entry.clone());
        }
        entries.sort_by_key(|entry| entry.descriptor.id);
        let versions = self.versions.range(..(end_version.0 - first_version.0) as usize).copied().collect();
        ArchiveIndex { first_version, versions, entries }
    }

    pub(super) fn add_archive(
        &mut self,
        archive: Archive,
        archived_blocks: &[BlockId],
    ) -> Result<(), Rejection> {
        if !self.closed_uploads.close(archive.id.upload) {
            return Err(Rejection::UploadClosed(archive.id.upload));
        }
        self.drop_versions_before(archive.versions.end);
        archived_blocks.iter().for_each(|id| self.blocks.drop_removed_block(*id));
        if archive.versions.end > self.oldest_readable_version {
            let index = self.archives.partition_point(|existing| existing.id < archive.id);
            self.archives.insert(index, archive);
        }
        Ok(())
    }

    pub(super) fn collect_archives(&mut self) {
        self.archives.retain(|archive| archive.versions.end > self.oldest_readable_version);
    }

    /// Iterates over the archives that [`Self::get_archived_manifest`] needs. A recent version needs none.
    pub fn iter_version_archives(&self, version: ContainerVersion) -> impl Iterator<Item = &Archive> {
        let archives = if version < self.first_recent_version { &self.archives[..] } else { &[] };
        archives.iter().filter(move |archive| archive.versions.contains(&version))
    }

    /// Iterates over the archives that may hold block `id`, the likeliest first.
    pub fn iter_block_archives(&self, id: BlockId) -> impl Iterator<Item = &Archive> {
        let may_hold =
            move |archive: &&Archive| archive.block_ids.as_ref().is_some_and(|ids| ids.contains(&id));
        self.archives.iter().filter(may_hold)
    }

    /// Builds the manifest of `version`, given the index of each of [`Self::iter_version_archives`].
    pub fn get_archived_manifest(
        &self,
        version: ContainerVersion,
        indexes: &[&ArchiveIndex],
    ) -> Result<Manifest> {
        self.check_readable(version)?;
        let record = match version.0.checked_sub(self.first_recent_version.0) {
            Some(offset) => self.versions[offset as usize],
            None => indexes.iter().find_map(|index| index.find_record(version)).ok_or_else(|| {
                Error::internal(format!("version {version} is in an archive that has not been read"))
            })?,
        };
        let entries = self.iter_blocks().chain(indexes.iter().flat_map(|index| &index.entries));
        let live_entries = entries.filter(|entry| entry.is_live_at(version));
        let mut blocks: Vec<_> = live_entries.map(|entry| Arc::clone(&entry.descriptor)).collect();
        if !indexes.is_empty() {
            blocks.sort_by_key(|block| block.id);
            // A proposal with an unknown outcome is repeated, so two archives can hold one block.
            blocks.dedup_by_key(|block| block.id);
        }
        Ok(Manifest { version, hash: record.manifest_hash, row_count: record.row_count, blocks })
    }
}
