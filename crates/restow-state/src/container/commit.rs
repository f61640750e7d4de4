//! How an append or a reorganization becomes a container version.

use std::collections::BTreeSet;

use restow_types::{BlockContent, BlockDescriptor, BlockId, ContainerVersion, MAX_CONTAINER_ROWS};

use super::manifest_hash::compute_manifest_hash;
use super::{
    Commit, CommitId, CommitKind, CommitReceipt, CommitRecord, CommitSummary, ContainerState, Rejection,
    VersionRecord,
};

const MAX_HISTORY_LENGTH: usize = 1000;
/// Appends and merges do not evict this many other commits from the history.
const MAX_PINNED_SUMMARY_COUNT: usize = 100;

impl ContainerState {
    pub(super) fn apply_commit(&mut self, term: u64, commit: Commit) -> Result<CommitReceipt, Rejection> {
        self.apply_commit_or_purge(term, commit, false)
    }

    /// Closes the commit's upload whatever the outcome, and changes nothing else unless it commits.
    pub(super) fn apply_commit_or_purge(
        &mut self,
        term: u64,
        commit: Commit,
        is_purge: bool,
    ) -> Result<CommitReceipt, Rejection> {
        let was_upload_open = self.closed_uploads.close(commit.upload);
        if let Some(receipt) = self.find_receipt(commit.id, commit.content_digest)? {
            return Ok(receipt);
        }
        if !was_upload_open {
            return Err(Rejection::UploadClosed(commit.upload));
        }

        let covered_blocks = find_existing_covered_blocks(&commit)?;
        let row_count = count_rows(&commit.added_blocks);
        let (touched, removed_blocks) = match &commit.kind {
            CommitKind::Append => {
                self.check_append(row_count, &covered_blocks)?;
                (BTreeSet::new(), &[][..])
            }
            CommitKind::Reorganization { base_version, removed_blocks } => {
                let named_blocks = removed_blocks.iter().chain(&covered_blocks).copied();
                let touched = self.check_reorganization(named_blocks, *base_version)?;
                self.check_removed_blocks(removed_blocks, &covered_blocks, row_count, is_purge)?;
                (touched, &removed_blocks[..])
            }
        };

        let is_append = commit.kind == CommitKind::Append;
        let version = ContainerVersion(self.get_version().0 + 1);
        let fingerprints = commit.added_blocks.iter().map(|block| block.fingerprint);
        let fingerprints =
            fingerprints.chain(commit.get_deletion_blocks().iter().map(|block| block.fingerprint));
        let byte_count = fingerprints.map(|fingerprint| fingerprint.length).sum();
        let row_count = commit.change.as_ref().map_or(row_count, |change| change.row_count);
        let receipt = CommitReceipt { container: self.definition.id, version, row_count, byte_count };
        let previous_hash = self.get_current_record().manifest_hash;
        let manifest_hash = compute_manifest_hash(previous_hash, &commit);
        self.record_summary(CommitSummary {
            receipt,
            is_append,
            added_block_count: commit.added_blocks.len(),
            removed_block_count: removed_blocks.len(),
            annotation: commit.annotation,
        });

        for mut block in commit.added_blocks {
            if is_append && let BlockContent::Data(data) = &mut block.content {
                let base = self.get_next_offset();
                data.row_offset_base = base;
                data.row_offsets = base..base + data.statistics.row_count;
                self.statistics.merge(&data.statistics);
            }
            self.blocks.add(block, version);
        }
        self.statistics.columns.compact();
        if let Some(change) = commit.change {
            assert!(is_append, "only an append deletes rows");
            self.add_deletion_blocks(change.deletion_blocks, version);
        }
        for id in touched {
            self.blocks.touch(id, version);
        }
        for id in removed_blocks {
            self.blocks.remove(*id, version);
        }
        if !removed_blocks.is_empty() {
            self.blocks.remove_empty_indexes(version);
        }
        self.versions.push_back(VersionRecord { manifest_hash, row_count: self.get_row_count() });
        self.version_term = term;
        if is_purge {
            self.record_purge();
        }

        self.advance_clock(commit.clock_ms);
        let record = CommitRecord {
            receipt,
            content_digest: commit.content_digest,
            clock_ms: self.clock_ms,
            is_append,
        };
        if is_append || commit.id != CommitId::FOR_MERGE {
            self.commit_records.insert(commit.id, record);
        }
        Ok(receipt)
    }

    fn check_append(&self, row_count: u64, covered_blocks: &BTreeSet<BlockId>) -> Result<(), Rejection> {
        if self.is_sealed() {
            return Err(Rejection::Sealed);
        }
        if let Some(id) = covered_blocks.first() {
            return Err(Rejection::Invalid(format!("an append's index covers block {id} of another upload")));
        }
        if row_count > MAX_CONTAINER_ROWS - self.get_next_offset() {
            return Err(Rejection::Invalid(format!(
                "appending {row_count} rows exceeds the limit of {MAX_CONTAINER_ROWS} rows in a container"
            )));
        }
        Ok(())
    }

    /// Checks what needs no block bytes. The leader has compared the rows themselves (invariant I5).
    fn check_removed_blocks(
        &self,
        removed_blocks: &[BlockId],
        covered_blocks: &BTreeSet<BlockId>,
        added_row_count: u64,
        is_purge: bool,
    ) -> Result<(), Rejection> {
        let removed: BTreeSet<_> = removed_blocks.iter().collect();
        if removed.len() != removed_blocks.len() {
            return Err(Rejection::Invalid("removed_blocks lists a block twice".to_owned()));
        }
        let is_part = |id| self.get_block(id).is_some_and(|entry| entry.descriptor.as_index_part().is_some());
        if let Some(id) = removed_blocks.iter().find(|id| is_part(**id)) {
            return Err(Rejection::Invalid(format!(
                "removed_blocks lists the index part {id}; list only the root block of its index"
            )));
        }
        let is_data = |id| self.get_block(id).is_some_and(|entry| entry.descriptor.as_data().is_some());
        if let Some(id) = covered_blocks.iter().find(|id| removed.contains(id) || !is_data(**id)) {
            return Err(Rejection::Invalid(format!(
                "an added index covers {id}, which is not a live data block"
            )));
        }
        let removed_entries = removed_blocks.iter().filter_map(|id| self.get_block(*id));
        let removed_row_count = count_rows(removed_entries.map(|entry| &*entry.descriptor));
        if removed_row_count != added_row_count && !(is_purge && removed_row_count > added_row_count) {
            return Err(Rejection::Invalid(format!(
                "the removed blocks hold {removed_row_count} rows, but the added blocks hold {added_row_count}"
            )));
        }
        Ok(())
    }

    fn record_summary(&mut self, summary: CommitSummary) {
        if self.history.len() == MAX_HISTORY_LENGTH {
            let mut oldest = self.history.iter().take(MAX_PINNED_SUMMARY_COUNT + 1);
            let evicted_index = oldest.position(CommitSummary::is_routine).unwrap_or(0);
            self.history.remove(evicted_index);
        }
        self.history.push_back(summary);
    }
}

fn count_rows<'a>(blocks: impl IntoIterator<Item = &'a BlockDescriptor>) -> u64 {
    blocks.into_iter().filter_map(BlockDescriptor::as_data).map(|data| data.statistics.row_count).sum()
}

/// Checks the ids of the added blocks, and returns the blocks outside the upload that its indexes cover.
fn find_existing_covered_blocks(commit: &Commit) -> Result<BTreeSet<BlockId>, Rejection> {
    let mut added_ids = BTreeSet::new();
    let mut added_data_ids = BTreeSet::new();
    for block in &commit.added_blocks {
        if block.id.upload != commit.upload || !added_ids.insert(block.id) {
            return Err(Rejection::Invalid(format!(
                "added block {} is repeated or is not part of upload {}",
                block.id, commit.upload
            )));
        }
        if block.as_data().is_some() {
            added_data_ids.insert(block.id);
        }
    }
    let indexes = commit.added_blocks.iter().filter_map(BlockDescriptor::as_index);
    let covered_ids = indexes.flat_map(|index| &index.covered_blocks);
    Ok(covered_ids.filter(|id| !added_data_ids.contains(id)).copied().collect())
}
