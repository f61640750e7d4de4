//! Reorganizations that leave out deleted rows.

use restow_types::{ContainerVersion, Manifest, Statistics};

use super::ContainerState;

/// Returns the statistics of a container with the blocks of `manifest`, and the number of its purged rows.
pub(super) fn compute_statistics(manifest: &Manifest) -> (Statistics, u64) {
    let mut statistics = Statistics::default();
    manifest.iter_data_blocks().for_each(|(_, data)| statistics.merge(&data.statistics));
    let purged_row_count = manifest.row_count - statistics.row_count;
    statistics.merge(&Statistics { row_count: purged_row_count, ..Statistics::default() });
    statistics.columns.compact();
    (statistics, purged_row_count)
}

impl ContainerState {
    /// Follows the commit of a purge. The container's bounds can be values of the purged rows.
    pub(super) fn record_purge(&mut self) {
        self.purge_version = self.get_version();
        let manifest = self.get_manifest(self.purge_version).expect("the current version is readable");
        (self.statistics, self.purged_row_count) = compute_statistics(&manifest);
    }

    /// Returns whether [`ContainerCommand::EraseConstants`](super::ContainerCommand) would have an effect.
    pub fn has_constants(&self, last_version: ContainerVersion) -> bool {
        let mut summaries = self.history.iter().filter(|summary| summary.receipt.version <= last_version);
        summaries.any(|summary| summary.annotation.find_constants().is_some())
    }

    pub(super) fn erase_constants(&mut self, last_version: ContainerVersion) {
        for summary in self.history.iter_mut().filter(|summary| summary.receipt.version <= last_version) {
            if let Some(index) = summary.annotation.find_constants() {
                summary.annotation.description.truncate(index);
            }
        }
    }

    /// Returns the number of purged rows in `version`, or `None` if a later version has purged more.
    pub fn find_purged_row_count(&self, version: ContainerVersion) -> Option<u64> {
        (version >= self.purge_version).then_some(self.purged_row_count)
    }

    /// Returns the version up to which the state must be collected before no block or archive has a purged row.
    pub fn get_erasure_version(&self) -> ContainerVersion {
        let archived_versions = self.archives.iter().map(|archive| &archive.versions);
        let earlier_versions = archived_versions.filter(|versions| versions.start < self.purge_version);
        earlier_versions.map(|versions| versions.end).fold(self.purge_version, Ord::max)
    }
}
