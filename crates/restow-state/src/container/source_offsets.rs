//! The source offsets of a container's appends.
//!
//! A source's name routes its appends, so one container at a time takes them. That container's own record decides, and
//! before it has one, the end that the table log had: every earlier container of the source was sealed by then.

use std::collections::BTreeMap;

use restow_types::ContainerVersion;
use serde::{Deserialize, Serialize};

use super::{Commit, CommitReceipt, ContainerState, Rejection, SourceAppend, SourceRange};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SourceCheck {
    pub range: SourceRange,
    /// What the table log had at the check of the append's id. The first append of a source may start anywhere.
    pub published_end: Option<u64>,
}

impl ContainerState {
    /// The id is checked first, so a retry gets its receipt although the source has advanced.
    pub(super) fn apply_source_append(
        &mut self,
        term: u64,
        commit: Commit,
        SourceCheck { range, published_end }: SourceCheck,
    ) -> Result<CommitReceipt, Rejection> {
        if self.is_sealed() || self.find_receipt(commit.id, commit.content_digest) != Ok(None) {
            return self.apply_commit(term, commit);
        }
        let latest = self.source_appends.iter().rfind(|append| append.range.source == range.source);
        let stored_end = latest.map(|append| append.range.offsets.end).or(published_end);
        let is_unchecked = range.is_change() && restow_types::InjectedBug::SkipChangeOrder.is_active();
        if let Some(stored_end) = stored_end.filter(|end| *end != range.offsets.start && !is_unchecked) {
            self.closed_uploads.close(commit.upload);
            return Err(Rejection::OffsetMismatch { range, stored_end });
        }
        let receipt = self.apply_commit(term, commit)?;
        self.source_appends.push(SourceAppend {
            version: receipt.version,
            range,
            begins_source: stored_end.is_none(),
        });
        Ok(receipt)
    }

    pub(super) fn list_source_appends_after(&self, version: ContainerVersion) -> &[SourceAppend] {
        &self.source_appends[self.source_appends.partition_point(|append| append.version <= version)..]
    }

    /// Keeps one record for each source up to `last_version`, which is published, so no seal can return before it.
    pub(super) fn compact_source_appends(&mut self, last_version: ContainerVersion) {
        let count = self.source_appends.partition_point(|append| append.version <= last_version);
        let mut by_source = BTreeMap::<_, SourceAppend>::new();
        for append in self.source_appends.drain(..count) {
            let (version, end) = (append.version, append.range.offsets.end);
            let combined = by_source.entry(append.range.source.clone()).or_insert(append);
            combined.version = version;
            combined.range.offsets.end = end;
        }
        self.source_appends.extend(by_source.into_values());
        self.source_appends.sort_by_key(|append| append.version);
    }
}
