//! Converts a container's stored types from earlier versions, under the rules in [`crate::v1`].

use std::collections::VecDeque;

use restow_types::{ContainerVersion, Record, Result, Statistics, deserialize};
use serde::Deserialize;

use super::blocks::RetainedBlocks;
use super::closed_uploads::ClosedUploads;
use super::commit_records::CommitRecords;
use super::{
    Archive, Commit, CommitId, CommitSummary, ContainerCommand, ContainerDefinition, ContainerState,
    VersionAge, VersionRecord,
};
use crate::v1::{container as v1, convert_unchanged};

impl Record for ContainerState {
    const NAME: &'static str = "the container's state";
    type V1 = v1::ContainerState;

    fn deserialize_v2(body: &[u8]) -> Result<Self> {
        deserialize::<ContainerStateV2>(body).map(Into::into)
    }
}

/// A field has a current type only while that keeps its encoding.
#[derive(Deserialize)]
struct ContainerStateV2 {
    definition: ContainerDefinition,
    has_inherited_ids: bool,
    oldest_readable_version: ContainerVersion,
    first_recent_version: ContainerVersion,
    versions: VecDeque<VersionRecord>,
    archives: Vec<Archive>,
    version_term: u64,
    statistics: Statistics,
    blocks: RetainedBlocks,
    closed_uploads: ClosedUploads,
    commit_records: CommitRecords,
    forgotten_version: ContainerVersion,
    clock_ms: u64,
    history: VecDeque<CommitSummary>,
    version_ages: Vec<VersionAge>,
}

impl From<ContainerStateV2> for ContainerState {
    fn from(old: ContainerStateV2) -> Self {
        Self {
            definition: old.definition,
            has_inherited_ids: old.has_inherited_ids,
            oldest_readable_version: old.oldest_readable_version,
            first_recent_version: old.first_recent_version,
            versions: old.versions,
            archives: old.archives,
            version_term: old.version_term,
            statistics: old.statistics,
            blocks: old.blocks,
            closed_uploads: old.closed_uploads,
            commit_records: old.commit_records,
            forgotten_version: old.forgotten_version,
            clock_ms: old.clock_ms,
            history: old.history,
            version_ages: old.version_ages,
            staged_descriptors: Default::default(),
            id_archives: Vec::new(),
            is_seal_deferred: false,
            purged_row_count: 0,
            source_appends: Vec::new(),
            deletion_blocks: Vec::new(),
            purge_version: Default::default(),
        }
    }
}

impl Record for ContainerCommand {
    const NAME: &'static str = "the container's command";
    type V1 = v1::ContainerCommand;
}

impl From<v1::ContainerState> for ContainerState {
    fn from(old: v1::ContainerState) -> Self {
        let mut commit_records = CommitRecords::default();
        for (id, record) in old.commit_records.by_id {
            commit_records.insert(CommitId(id), convert_unchanged(record));
        }
        Self {
            definition: old.definition.into(),
            has_inherited_ids: old.is_open,
            oldest_readable_version: old.oldest_readable_version,
            first_recent_version: old.oldest_readable_version,
            archives: Vec::new(),
            versions: convert_unchanged(old.versions),
            version_term: old.version_term,
            statistics: old.statistics,
            blocks: RetainedBlocks {
                entries: convert_unchanged(old.blocks.entries),
                usage: convert_unchanged(old.blocks.usage),
                live_index_bytes: old.blocks.live_index_bytes,
                replaced_touches: Default::default(),
            },
            closed_uploads: convert_unchanged(old.closed_uploads),
            commit_records,
            forgotten_version: Default::default(),
            clock_ms: old.clock_ms,
            history: convert_unchanged(old.history),
            version_ages: convert_unchanged(old.version_ages),
            staged_descriptors: Default::default(),
            id_archives: Vec::new(),
            is_seal_deferred: false,
            purged_row_count: 0,
            source_appends: Vec::new(),
            deletion_blocks: Vec::new(),
            purge_version: Default::default(),
        }
    }
}

impl From<v1::ContainerDefinition> for ContainerDefinition {
    fn from(old: v1::ContainerDefinition) -> Self {
        Self { id: old.id, row_limit: old.row_limit, predecessor: old.predecessor }
    }
}

impl From<v1::ContainerCommand> for ContainerCommand {
    fn from(old: v1::ContainerCommand) -> Self {
        match old {
            v1::ContainerCommand::Commit(commit) => Self::CommitV1(Box::new(Commit {
                change: None,
                id: convert_unchanged(commit.id),
                content_digest: commit.content_digest,
                upload: commit.upload,
                kind: convert_unchanged(commit.kind),
                added_blocks: commit.added_blocks,
                clock_ms: commit.clock_ms,
                annotation: convert_unchanged(commit.annotation),
            })),
            unchanged => convert_unchanged(unchanged),
        }
    }
}
