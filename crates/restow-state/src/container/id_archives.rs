//! Id archives: blocks with the append ids that the state has discarded (invariant I6).
//!
//! Retries are looked up in the table log. Only a log that has lost entries reads these, so an id survives with its rows.

use restow_types::{BlockFingerprint, BlockId, ContainerVersion};
use serde::{Deserialize, Serialize};

use super::{COMMIT_ID_RETENTION_MS, ContainerState, Rejection};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IdArchive {
    pub id: BlockId,
    pub fingerprint: BlockFingerprint,
    /// It has the appends up to this version that no earlier archive has.
    pub last_version: ContainerVersion,
    /// The container's clock at or after the last of them.
    pub clock_ms: u64,
}

impl ContainerState {
    /// Sorted by id.
    pub fn get_id_archives(&self) -> &[IdArchive] {
        &self.id_archives
    }

    pub fn find_id_archive(&self, id: BlockId) -> Option<&IdArchive> {
        Some(&self.id_archives[self.id_archives.binary_search_by_key(&id, |archive| archive.id).ok()?])
    }

    pub(super) fn add_id_archive(&mut self, archive: IdArchive) -> Result<(), Rejection> {
        if !self.closed_uploads.close(archive.id.upload) {
            return Err(Rejection::UploadClosed(archive.id.upload));
        }
        self.discard_appends(archive.last_version);
        let index = self.id_archives.partition_point(|existing| existing.id < archive.id);
        self.id_archives.insert(index, archive);
        Ok(())
    }

    pub(super) fn discard_appends(&mut self, last_version: ContainerVersion) {
        self.forgotten_version = self.forgotten_version.max(last_version);
        self.commit_records.remove_appends(self.definition.id, last_version);
        self.compact_source_appends(last_version);
    }

    pub(super) fn remove_expired_id_archives(&mut self) {
        let is_expired = |archive: &&IdArchive| archive.clock_ms + COMMIT_ID_RETENTION_MS < self.clock_ms;
        let expired_count = self.id_archives.iter().take_while(is_expired).count();
        self.id_archives.drain(..expired_count);
    }
}
