//! The commands of a table log.

use restow_types::{ContainerId, ContentHash, Lineage, LogPosition, NodeId, TableLayout, TableVersion};
use serde::{Deserialize, Serialize};

use super::{
    GlobalIndexChange, Publication, PurgeStep, RecoveryCommand, RecoveryStep, RestoreStep, SchemaChange,
    Segment, SegmentContents, StreamCommand, WitnessUpdate,
};
use crate::container::AppendRecord;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TableCommand {
    /// Only in a log of format version 1: [`Self::Publish`] without the appends.
    PublishV1 {
        container: ContainerId,
        publication: Publication,
        position: LogPosition,
    },
    /// Changes the container's [`WitnessRecord`], and makes no table version.
    Witness {
        container: ContainerId,
        update: WitnessUpdate,
    },
    /// Copies a placement from the directory. One that is older than the recorded one has no effect.
    SetReplicas {
        container: ContainerId,
        replicas: Vec<NodeId>,
        placement_version: u64,
    },
    /// Prepares the forced recovery of a container from a survivor that has `publication`: withdraws the later
    /// versions. It has an effect only while the fence is `fence_term`, and starts the next epoch.
    Rewind {
        container: ContainerId,
        publication: Publication,
        fence_term: u64,
        /// Replaces the table's lineage if a version is withdrawn.
        lineage: Lineage,
    },
    /// A repeated `request_id` has no effect, and returns the version of the first change.
    Alter {
        change: SchemaChange,
        request_id: u128,
    },
    /// Only in a log of format version 1: [`Self::AdvanceClock`] for containers alone.
    AdvanceClockV1 {
        start_ms: u64,
        elapsed_ms: u64,
    },
    /// Records that the directory has released an expired container.
    ConfirmRelease {
        container: ContainerId,
    },
    Restore(RestoreStep),
    /// Replaces the layout that new rows get.
    SetLayout(TableLayout),
    Drop,
    /// Only in a log of format version 2: [`RecoveryCommand::Start`] without an inventory.
    StartRecovery {
        lineage: Lineage,
        lost_nodes: Vec<NodeId>,
    },
    /// Publishes a committed container version. One that is not newer than the published one has no effect.
    /// A seal adds the stream's next container, without replicas.
    ///
    /// `position` is the leader's applied position, in its own term. A fenced leader gets `Unavailable`, and so does
    /// one whose state has yet to follow the container's seal.
    Publish {
        container: ContainerId,
        publication: Publication,
        position: LogPosition,
        /// Includes every append that this publishes.
        appends: Vec<AppendRecord>,
    },
    /// Advances the table's clock, and expires what is then too old. The proposer has seen the clock at `start_ms`
    /// at least `elapsed_ms` ago. It has no effect if the clock has moved since.
    AdvanceClock {
        start_ms: u64,
        elapsed_ms: u64,
    },
    /// Records published appends whose ids `container` stored in format version 1.
    ImportAppends {
        container: ContainerId,
        appends: Vec<AppendRecord>,
        is_last_page: bool,
    },
    /// Moves part of the state to a segment. It has no effect if the segment is of an earlier generation.
    AddSegment {
        segment: Segment,
        contents: SegmentContents,
    },
    /// Commits all the changes or none. A repeated `request_id` has no effect, and returns the version of the first.
    ChangeGlobalIndexes {
        request_id: u64,
        base_version: TableVersion,
        changes: Vec<GlobalIndexChange>,
        /// The version from whose rows the new split points were chosen.
        #[serde(default, deserialize_with = "restow_types::deserialize_since_v4")]
        sample_version: TableVersion,
    },
    /// Seals an open container at its published version, without its replicas, and adds its successor.
    SealEarly {
        container: ContainerId,
    },
    /// Has an effect only during the recovery that started `lineage`.
    ContinueRecovery {
        lineage: Lineage,
        step: RecoveryStep,
    },
    /// Starts a new schema version with the same schema, so that clients look up the table's name again.
    InvalidateName,
    /// Applies `command` unless what it relies on has changed since `base_version`.
    IfCurrent {
        base_version: TableVersion,
        command: Box<TableCommand>,
    },
    Recover(RecoveryCommand),
    /// [`Self::Publish`], which has no effect and fails unless [`TableState::is_descendant`](super::TableState) holds.
    PublishDescendant {
        container: ContainerId,
        publication: Publication,
        /// The manifest hash of a version that `publication` descends from.
        base_hash: ContentHash,
        position: LogPosition,
        appends: Vec<AppendRecord>,
    },
    /// [`Self::Drop`], unless the table no longer has `contents_hash`. No later copy of it can then take effect.
    DropUnchanged {
        contents_hash: ContentHash,
    },
    ChangeStreams(StreamCommand),
    /// Precedes the table's first change. From then on, a container that loses rows is sealed.
    EnableChanges,
    Purge(PurgeStep),
}
