//! Follows a seal that the table log made without the container's replicas (invariant I6).

use std::time::Duration;

use restow_types::{ContainerVersion, ContentHash, Result};

use crate::table::Publication;

use super::purge::compute_statistics;
use super::{COMMIT_ID_RETENTION_MS, ContainerState, Rejection};

impl ContainerState {
    /// Returns the version up to which the state has been collected or archived, which has thus been published.
    pub fn get_first_recent_version(&self) -> ContainerVersion {
        self.first_recent_version
    }

    /// Returns the version up to which an append's id in a later container does not prove an early seal.
    ///
    /// An id may be reused once it has expired, which a long `version_retention` lets happen before its version is
    /// collected. Half of the id's lifetime allows for this container's clock, which lags after changes of leader.
    pub fn get_min_seal_version(&self, version_retention: Duration) -> ContainerVersion {
        let max_age_ms = COMMIT_ID_RETENTION_MS / 2;
        let has_long_retention = version_retention > Duration::from_millis(max_age_ms);
        let old_records = self.commit_records.by_id.values().filter(|record| {
            has_long_retention
                && record.receipt.container == self.definition.id
                && record.clock_ms + max_age_ms < self.clock_ms
        });
        old_records.map(|record| record.receipt.version).fold(self.first_recent_version, Ord::max)
    }

    /// Returns whether the state includes the published `version`, which has `manifest_hash`.
    pub fn descends_from(&self, version: ContainerVersion, manifest_hash: ContentHash) -> bool {
        // A version is collected or archived only after a later one was published.
        version <= self.get_version()
            && self.get_manifest(version).ok().is_none_or(|it| it.hash == manifest_hash)
    }

    /// Describes a seal at `version`, which must be from [`Self::get_first_recent_version`] to the current one.
    pub fn describe_early_seal(&self, version: ContainerVersion) -> Result<Publication> {
        let manifest = self.get_manifest(version)?;
        let (statistics, purged_row_count) = compute_statistics(&manifest);
        let seal = Publication {
            version,
            manifest_hash: manifest.hash,
            statistics,
            purged_row_count,
            ..self.get_publication()
        };
        let mut state = self.clone();
        state.seal_at_publication(seal)?;
        Ok(state.get_publication())
    }

    /// Returns to the version of `publication`, and takes no more appends.
    ///
    /// The later commits were never published, so nobody has read them or holds their receipts, and their retries may
    /// have committed in the successor. Collection and archives stop at published versions, so their removals can be
    /// undone.
    pub(super) fn seal_at_publication(&mut self, publication: Publication) -> Result<(), Rejection> {
        let Publication { version, term, manifest_hash, statistics, purged_row_count, .. } = publication;
        if self.is_sealed() && self.get_row_count() == statistics.row_count {
            return Ok(());
        }
        let offset = version.0.checked_sub(self.first_recent_version.0).map(|offset| offset as usize);
        let Some(offset) = offset
            .filter(|offset| self.versions.get(*offset).is_some_and(|it| it.manifest_hash == manifest_hash))
        else {
            return Err(Rejection::Invalid(format!(
                "container {} was sealed at version {version} with manifest hash {manifest_hash}, which it lacks",
                self.definition.id
            )));
        };
        self.versions.truncate(offset + 1);
        self.version_term = term;
        self.is_seal_deferred = false;
        self.statistics = statistics;
        self.purged_row_count = purged_row_count;
        self.purge_version = self.purge_version.min(version);
        self.definition.row_limit = self.get_next_offset();
        self.source_appends.retain(|append| append.version <= version);
        self.deletion_blocks.retain(|block| *block.versions.start() <= version);
        self.blocks.revert_to_version(version);
        self.commit_records.remove_later_commits(self.definition.id, version);
        self.history.retain(|summary| summary.receipt.version <= version);
        Ok(())
    }
}
