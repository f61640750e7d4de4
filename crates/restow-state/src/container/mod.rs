//! The state of one container: its versions, blocks, commit ids and closed uploads.

mod appended_rows;
mod archives;
mod blocks;
mod closed_uploads;
mod command;
mod commit;
mod commit_records;
mod deletions;
mod early_seal;
mod id_archives;
mod large_commits;
mod manifest_hash;
mod migration;
mod purge;
mod source_offsets;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use restow_types::{
    BlockDescriptor, BlockFingerprint, BlockId, ContainerVersion, ContentHash, Error, Manifest, Result,
    Statistics, StoredSize, UploadId,
};

pub use archives::{Archive, ArchiveIndex, MAX_ARCHIVED_BLOCK_BYTES};
pub use blocks::{BlockEntry, BlockUsage};
pub use command::{Commit, CommitKind, ContainerCommand, VersionAge};
pub use commit_records::{COMMIT_ID_RETENTION_MS, CommitRecord};
pub use deletions::{Change, DeletionBlock};
pub use id_archives::IdArchive;
pub use restow_types::container::*;
pub use source_offsets::SourceCheck;

use crate::table::Publication;
use blocks::RetainedBlocks;
use closed_uploads::ClosedUploads;
use commit_records::CommitRecords;

/// Limits the ids that one publication hands to the table log.
pub const MAX_UNPUBLISHED_VERSIONS: u64 = 16_384;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct VersionRecord {
    manifest_hash: ContentHash,
    row_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ContainerState {
    definition: ContainerDefinition,
    /// Whether [`ContainerCommand::Inherit`] has no more effect.
    has_inherited_ids: bool,
    oldest_readable_version: ContainerVersion,
    /// The readable versions before this one are in `archives`.
    first_recent_version: ContainerVersion,
    /// One record per version from `first_recent_version` to the current one, so never empty.
    versions: VecDeque<VersionRecord>,
    /// Sorted by id.
    archives: Vec<Archive>,
    /// The term of the log entry that made the current version.
    version_term: u64,
    /// Describes every appended row, and a purged one as nulls. Other reorganizations keep the statistics.
    statistics: Statistics,
    blocks: RetainedBlocks,
    closed_uploads: ClosedUploads,
    commit_records: CommitRecords,
    /// Only the table log and `id_archives` have the ids of the appends up to this version.
    forgotten_version: ContainerVersion,
    clock_ms: u64,
    history: VecDeque<CommitSummary>,
    version_ages: Vec<VersionAge>,
    /// See [`ContainerCommand::StageDescriptors`].
    staged_descriptors: BTreeMap<UploadId, Vec<Arc<BlockDescriptor>>>,
    id_archives: Vec<IdArchive>,
    /// Never true for a sealed container.
    is_seal_deferred: bool,
    /// See [`Publication::purged_row_count`].
    #[serde(default, deserialize_with = "restow_types::deserialize_since_v4")]
    purged_row_count: u64,
    /// In order of version.
    #[serde(default, deserialize_with = "restow_types::deserialize_since_v4")]
    source_appends: Vec<SourceAppend>,
    #[serde(default, deserialize_with = "restow_types::deserialize_since_v4")]
    deletion_blocks: Vec<DeletionBlock>,
    /// That of the latest purge, or 0.
    #[serde(default, deserialize_with = "restow_types::deserialize_since_v4")]
    purge_version: ContainerVersion,
}

impl ContainerState {
    pub fn new(definition: ContainerDefinition) -> Self {
        Self {
            definition,
            has_inherited_ids: definition.predecessor.is_none(),
            oldest_readable_version: ContainerVersion(0),
            first_recent_version: ContainerVersion(0),
            versions: VecDeque::from([VersionRecord::default()]),
            archives: Vec::new(),
            version_term: 0,
            statistics: Statistics::default(),
            blocks: RetainedBlocks::default(),
            closed_uploads: ClosedUploads::default(),
            commit_records: CommitRecords::default(),
            forgotten_version: ContainerVersion(0),
            clock_ms: 0,
            history: VecDeque::new(),
            version_ages: Vec::new(),
            is_seal_deferred: false,
            staged_descriptors: BTreeMap::new(),
            id_archives: Vec::new(),
            purged_row_count: 0,
            source_appends: Vec::new(),
            deletion_blocks: Vec::new(),
            purge_version: ContainerVersion(0),
        }
    }

    /// Applies a committed log entry of `term`. Only a commit has a receipt.
    pub fn apply(
        &mut self,
        term: u64,
        command: ContainerCommand,
    ) -> Result<Option<CommitReceipt>, Rejection> {
        self.closed_uploads.close_earlier_terms(term);
        match command {
            ContainerCommand::Commit(commit) => return self.apply_commit(term, *commit).map(Some),
            ContainerCommand::CommitPurge(commit) => {
                return self.apply_commit_or_purge(term, *commit, true).map(Some);
            }
            ContainerCommand::CommitV1(commit) => {
                let receipt = self.apply_commit(term, *commit)?;
                // A converted checkpoint has none. No early seal precedes the publication of this commit.
                self.blocks.drop_replaced_touches(receipt.version);
                return Ok(Some(receipt));
            }
            ContainerCommand::CommitAppend { commit, checked_version, source } => {
                if !self.is_id_check_current(checked_version) {
                    self.closed_uploads.close(commit.upload);
                    return Err(Rejection::IdCheckOutdated);
                }
                return match source {
                    Some(check) => self.apply_source_append(term, *commit, check).map(Some),
                    None => self.apply_commit(term, *commit).map(Some),
                };
            }
            ContainerCommand::CloseUploads(uploads) => {
                for upload in uploads {
                    self.closed_uploads.close(upload);
                }
            }
            ContainerCommand::FinalizeEarlierTerms => self.closed_uploads.finalize_earlier_terms(),
            ContainerCommand::AdvanceClock { clock_ms } => self.advance_clock(clock_ms),
            ContainerCommand::Collect { oldest_readable_version } => {
                let version = oldest_readable_version.clamp(self.oldest_readable_version, self.get_version());
                self.oldest_readable_version = version;
                self.drop_versions_before(version);
                self.collect_archives();
                self.blocks.collect(version);
                self.version_ages.retain(|age| age.version > version);
            }
            ContainerCommand::RecordVersionAges(ages) => self.version_ages = ages,
            ContainerCommand::Inherit { .. } if self.has_inherited_ids => {}
            ContainerCommand::Inherit { records, clock_ms, is_last_page } => {
                self.has_inherited_ids = is_last_page;
                records.into_iter().for_each(|(id, record)| self.commit_records.insert(id, record));
                self.clock_ms = self.clock_ms.max(clock_ms);
            }
            ContainerCommand::AddArchive { archive, archived_blocks } => {
                self.add_archive(archive, &archived_blocks)?;
            }
            ContainerCommand::DiscardAppends { last_version } => self.discard_appends(last_version),
            ContainerCommand::ArchiveAppends(archive) => self.add_id_archive(archive)?,
            ContainerCommand::SetSealDeferred(_) if self.is_sealed() => {}
            ContainerCommand::SetSealDeferred(is_deferred) => {
                // A version that has been published as open must stay so.
                self.definition.row_limit = self.definition.row_limit.max(self.get_next_offset() + 1);
                self.is_seal_deferred = is_deferred;
            }
            ContainerCommand::MergeDeletions { block, replaced_blocks } => {
                self.merge_deletion_blocks(block, &replaced_blocks)?
            }
            ContainerCommand::EraseConstants { last_version } => self.erase_constants(last_version),
            ContainerCommand::Seal(publication) => self.seal_at_publication(*publication)?,
            ContainerCommand::StageDescriptors { upload, blocks } => {
                self.stage_descriptors(upload, blocks)?
            }
            ContainerCommand::CommitStaged { staged_blocks, command } => {
                return self.commit_staged(term, &staged_blocks, *command);
            }
        }
        self.discard_closed_descriptors();
        Ok(None)
    }

    fn advance_clock(&mut self, clock_ms: u64) {
        self.clock_ms = self.clock_ms.max(clock_ms);
        self.commit_records.remove_expired(self.clock_ms);
        self.remove_expired_id_archives();
    }

    fn drop_versions_before(&mut self, version: ContainerVersion) {
        let version = version.clamp(self.first_recent_version, self.get_version());
        self.versions.drain(..(version.0 - self.first_recent_version.0) as usize);
        self.first_recent_version = version;
        self.blocks.drop_replaced_touches(version);
    }

    pub fn get_definition(&self) -> &ContainerDefinition {
        &self.definition
    }

    pub fn get_version(&self) -> ContainerVersion {
        ContainerVersion(self.first_recent_version.0 + self.versions.len() as u64 - 1)
    }

    pub fn get_oldest_readable_version(&self) -> ContainerVersion {
        self.oldest_readable_version
    }

    pub fn get_version_ages(&self) -> &[VersionAge] {
        &self.version_ages
    }

    pub fn get_row_count(&self) -> u64 {
        self.statistics.row_count
    }

    /// See [`Publication::get_next_offset`].
    pub fn get_next_offset(&self) -> u64 {
        self.get_row_count()
    }

    /// Returns the clock that the next leader continues; see [`Commit::clock_ms`].
    pub fn get_clock_ms(&self) -> u64 {
        self.clock_ms
    }

    pub fn is_sealed(&self) -> bool {
        !self.is_seal_deferred && self.is_full()
    }

    pub fn is_full(&self) -> bool {
        self.get_next_offset() >= self.definition.row_limit
    }

    pub fn is_seal_deferred(&self) -> bool {
        self.is_seal_deferred
    }

    /// Returns what the table log records about the current version.
    pub fn get_publication(&self) -> Publication {
        self.get_publication_after(ContainerVersion(0))
    }

    /// Like [`Self::get_publication`], for a table log that has published `published_version` or a later one.
    pub fn get_publication_after(&self, published_version: ContainerVersion) -> Publication {
        Publication {
            version: self.get_version(),
            term: self.version_term,
            manifest_hash: self.get_current_record().manifest_hash,
            statistics: self.statistics.clone(),
            is_sealed: self.is_sealed(),
            size: StoredSize {
                data_bytes: self.blocks.usage.live_bytes - self.blocks.live_index_bytes,
                index_bytes: self.blocks.live_index_bytes,
            },
            purged_row_count: self.purged_row_count,
            source_appends: self.list_source_appends_after(published_version).to_vec(),
            appended_rows: None,
            deletions: self.summarize_deletions(),
        }
    }

    /// Fails with `VersionExpired` if `version` is too old, and `Unavailable` if it is not applied yet.
    pub fn check_readable(&self, version: ContainerVersion) -> Result<()> {
        let id = self.definition.id;
        if version < self.oldest_readable_version {
            return Err(Error::version_expired(format!(
                "version expired: version {version} of container {id} is older than the oldest readable \
                 version, {}; run the query again",
                self.oldest_readable_version
            )));
        }
        if version > self.get_version() {
            return Err(Error::unavailable(format!(
                "this replica of container {id} is at version {}, behind version {version}",
                self.get_version()
            )));
        }
        Ok(())
    }

    /// Builds the manifest of a version that is not archived, in time linear in [`Self::iter_blocks`].
    pub fn get_manifest(&self, version: ContainerVersion) -> Result<Manifest> {
        self.get_archived_manifest(version, &[])
    }

    /// Iterates, by id, over the live blocks and the retained blocks that are not archived.
    pub fn iter_blocks(&self) -> impl Iterator<Item = &BlockEntry> {
        self.blocks.entries.values()
    }

    pub fn get_block(&self, id: BlockId) -> Option<&BlockEntry> {
        self.blocks.entries.get(&id)
    }

    /// Iterates over what a replica's file must hold: [`Self::iter_blocks`], the archives and the deletions.
    pub fn iter_stored_blocks(&self) -> impl Iterator<Item = (BlockId, ContentHash)> {
        let blocks = self.iter_blocks().map(|entry| (entry.descriptor.id, entry.descriptor.fingerprint.hash));
        let archives = self.archives.iter().map(|archive| (archive.id, archive.fingerprint.hash));
        blocks
            .chain(archives)
            .chain(self.deletion_blocks.iter().map(|block| (block.id, block.fingerprint.hash)))
            .chain(self.id_archives.iter().map(|archive| (archive.id, archive.fingerprint.hash)))
    }

    /// Returns `None` unless `id` is in [`Self::iter_stored_blocks`].
    pub fn find_fingerprint(&self, id: BlockId) -> Option<BlockFingerprint> {
        let fingerprint = self.get_block(id).map(|entry| entry.descriptor.fingerprint);
        let fingerprint = fingerprint.or_else(|| Some(self.find_deletion_block(id)?.fingerprint));
        fingerprint.or_else(|| Some(self.find_id_archive(id)?.fingerprint)).or_else(|| {
            let index = self.archives.binary_search_by_key(&id, |archive| archive.id).ok()?;
            Some(self.archives[index].fingerprint)
        })
    }

    /// An archive counts as one retained block.
    pub fn get_block_usage(&self) -> BlockUsage {
        let usage = self.blocks.usage;
        let archive_bytes: u64 = self.archives.iter().map(|archive| archive.fingerprint.length).sum();
        BlockUsage {
            retained_bytes: usage.retained_bytes + archive_bytes,
            retained_block_count: usage.retained_block_count + self.archives.len() as u64,
            ..usage
        }
    }

    pub fn is_upload_closed(&self, upload: UploadId) -> bool {
        self.closed_uploads.contains(upload)
    }

    /// Returns whether no replica needs the block in an extent of its own, even if unpublished entries are lost. One
    /// of [`Self::iter_block_archives`] can still hold it.
    pub fn is_block_garbage(&self, id: BlockId) -> bool {
        self.closed_uploads.is_final(id.upload) && self.find_fingerprint(id).is_none()
    }

    pub fn has_commit_ids(&self) -> bool {
        !self.commit_records.by_id.is_empty() || !self.id_archives.is_empty()
    }

    /// Returns the receipt of an earlier commit with this id, if its contents were the same.
    pub fn find_receipt(
        &self,
        id: CommitId,
        content_digest: u128,
    ) -> Result<Option<CommitReceipt>, Rejection> {
        match self.commit_records.by_id.get(&id) {
            Some(record) if record.content_digest != content_digest => Err(Rejection::IdReused),
            record => Ok(record.map(|record| record.receipt)),
        }
    }

    pub fn find_append_record(&self, id: CommitId) -> Option<AppendRecord> {
        let record = self.commit_records.by_id.get(&id).filter(|record| record.is_append)?;
        Some(AppendRecord {
            id,
            content_digest: record.content_digest.to_le_bytes(),
            receipt: record.receipt,
        })
    }

    pub fn count_append_records(&self) -> u64 {
        self.commit_records.append_count
    }

    /// Iterates, in id order, over the appends that the container has not forgotten.
    pub fn iter_append_records(&self, after: Option<CommitId>) -> impl Iterator<Item = AppendRecord> {
        use std::ops::Bound::{Excluded, Unbounded};
        let records = self.commit_records.by_id.range((after.map_or(Unbounded, Excluded), Unbounded));
        records.filter(|(_, record)| record.is_append).map(|(id, record)| AppendRecord {
            id: *id,
            content_digest: record.content_digest.to_le_bytes(),
            receipt: record.receipt,
        })
    }

    /// Returns the appends that a publication of the current version hands to the table log, which has published
    /// `published_version` or a later one.
    pub fn list_unpublished_appends(&self, published_version: ContainerVersion) -> Vec<AppendRecord> {
        let after = published_version.0.max(self.get_version().0.saturating_sub(MAX_UNPUBLISHED_VERSIONS));
        let is_unpublished = |AppendRecord { receipt, .. }: &AppendRecord| {
            receipt.container == self.definition.id && receipt.version.0 > after
        };
        self.iter_append_records(None).filter(is_unpublished).collect()
    }

    /// Returns whether an append may commit, given that the table log lacked its id when it had published
    /// `checked_version`: this state must know the id of every append since then.
    pub fn is_id_check_current(&self, checked_version: ContainerVersion) -> bool {
        checked_version >= self.forgotten_version
            && self.get_version().0 < checked_version.0 + MAX_UNPUBLISHED_VERSIONS
    }

    /// Applies the commit rule without committing, and returns the touched blocks.
    ///
    /// `named_blocks` are the blocks to remove, and the existing blocks that added indexes cover.
    pub fn check_reorganization(
        &self,
        named_blocks: impl IntoIterator<Item = BlockId>,
        base_version: ContainerVersion,
    ) -> Result<BTreeSet<BlockId>, Rejection> {
        if base_version > self.get_version() {
            return Err(Rejection::Invalid(format!(
                "base_version {base_version} is after the container's version, {}",
                self.get_version()
            )));
        }
        let touched = self.blocks.find_touched(named_blocks, base_version);
        if !restow_types::InjectedBug::SkipConflictCheck.is_active() {
            self.blocks.check_conflicts(&touched, base_version)?;
        }
        // A collected block may have been live at an expired base version, in which case its removal is a conflict.
        if base_version < self.oldest_readable_version && self.blocks.covers_collected_block(&touched) {
            return Err(Rejection::BaseExpired(base_version));
        }
        Ok(touched)
    }

    /// Iterates over the latest commits, oldest first.
    pub fn iter_history(&self) -> impl Iterator<Item = &CommitSummary> {
        self.history.iter()
    }

    fn get_current_record(&self) -> VersionRecord {
        self.versions[self.versions.len() - 1]
    }
}
