//! Keeps a container's published versions in one line of descent (invariant I1).

use restow_types::{ContainerId, ContainerVersion, ContentHash, LogPosition, Result};

use super::{AppendedRows, Publication, TableState};

impl TableState {
    /// Removes and returns the blocks of `publication` that `container` has not published yet.
    pub(super) fn take_appended_rows(
        &self,
        container: ContainerId,
        publication: &mut Publication,
    ) -> Result<Option<AppendedRows>> {
        let Some(mut rows) = publication.appended_rows.take() else { return Ok(None) };
        let next_offset = self.get_container(container)?.publication.get_next_offset();
        rows.blocks.retain(|block| next_offset <= block.row_offsets.start);
        Ok((!rows.blocks.is_empty()).then_some(*rows))
    }

    /// Returns whether `container` may publish `version` with `manifest_hash`, which descends from `base_hash`.
    ///
    /// The manifest hash covers every earlier commit, so an equal hash proves an equal history.
    pub fn is_descendant(
        &self,
        container: ContainerId,
        version: ContainerVersion,
        manifest_hash: ContentHash,
        base_hash: ContentHash,
    ) -> bool {
        // No query reads an expired container, and a forced recovery does not rewind it.
        let Some(entry) = self.snapshot.get_container(container) else { return true };
        let published = &entry.publication;
        // The operator has accepted whatever survives.
        let follows_forced_recovery =
            self.get_witness_record(container).is_ok_and(|it| it.published == LogPosition::default());
        manifest_hash == published.manifest_hash
            || (version > published.version
                && (base_hash == published.manifest_hash || follows_forced_recovery))
    }
}
