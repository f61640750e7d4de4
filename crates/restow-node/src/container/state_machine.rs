//! Connects a container's state and file to its Raft group.

use std::sync::Arc;
use std::time::{Duration, Instant};

use restow_consensus::{Checkpoint, CheckpointStore, LogPosition, SnapshotEncoder, StateMachine};
use restow_format::ContainerFile;
use restow_state::container::{CommitReceipt, ContainerCommand, ContainerState, Rejection};
use restow_types::{ContainerVersion, NodeId, Result, deserialize_record, serialize_record};

use super::ContainerReplica;
use super::replica::ReplicaStorage;
use crate::replicas::stored_record::decode_or_exit;

/// A replica stores a checkpoint once it has had no commit for this long.
const IDLE_CHECKPOINT_DELAY: Duration = Duration::from_secs(2);
/// Each such checkpoint is followed by a pause of this many times its duration, which bounds their cost.
const IDLE_CHECKPOINT_PAUSE_FACTOR: u32 = 20;

pub(super) type ApplyOutcome = Result<Option<CommitReceipt>, Rejection>;

pub(super) struct ContainerStateMachine(pub Arc<ReplicaStorage>);

impl StateMachine for ContainerStateMachine {
    type Output = ApplyOutcome;

    fn apply(&mut self, position: LogPosition, command: &[u8]) -> ApplyOutcome {
        let command = decode_or_exit(position, command);
        if let ContainerCommand::AddArchive { archived_blocks, .. } = &command {
            self.0.record_archived_blocks(archived_blocks);
        }
        let discards_versions = matches!(command, ContainerCommand::Seal(_));
        let added_blocks = Vec::from_iter(command.list_added_blocks());
        let outcome = self.0.update_state(position, |state| {
            if discards_versions {
                self.0.clear_manifests();
            }
            state.apply(position.term, command)
        });
        self.0.check_applied_blocks(added_blocks);
        outcome
    }

    fn create_snapshot(&self) -> Vec<u8> {
        serialize_record(&*self.0.state.read())
    }

    fn capture_snapshot(&self) -> Option<SnapshotEncoder> {
        let state = self.0.state.read().clone();
        Some(Box::new(move || serialize_record(&state)))
    }

    fn restore_snapshot(&mut self, position: LogPosition, snapshot: &[u8]) -> Result<()> {
        self.0.restore_state(position, decode_or_exit(position, snapshot));
        let stored_blocks = self.0.state.read().iter_stored_blocks().collect();
        self.0.check_applied_blocks(stored_blocks);
        Ok(())
    }

    fn has_entry_payload(&mut self, source: NodeId, position: LogPosition, command: &[u8]) -> bool {
        let command: ContainerCommand = decode_or_exit(position, command);
        if matches!(command, ContainerCommand::RecordVersionAges(_)) {
            *self.0.age_arrival_time.lock() = Instant::now();
        }
        self.0.require_blocks(Some(source), command.list_added_blocks())
    }

    fn is_payload_lost(&self, position: LogPosition, command: &[u8]) -> bool {
        let command: ContainerCommand = decode_or_exit(position, command);
        command.list_added_blocks().into_iter().any(|(id, _)| self.0.is_staged_block_lost(id))
    }

    fn has_snapshot_payload(&mut self, source: NodeId, position: LogPosition, snapshot: &[u8]) -> bool {
        // The question returns at every tick of a copy that can take minutes, and the end of a fetch repeats it.
        if self.0.missing_blocks.is_fetching() {
            return false;
        }
        let state: ContainerState = decode_or_exit(position, snapshot);
        self.0.require_blocks(Some(source), state.iter_stored_blocks())
    }
}

impl CheckpointStore for ReplicaStorage {
    fn load_checkpoint(&self) -> Result<Option<Checkpoint>> {
        let bytes = self.file.read_checkpoint()?;
        Ok((!bytes.is_empty()).then(|| decode_or_exit("a container file's checkpoint", &bytes)))
    }

    fn store_checkpoint(&self, checkpoint: &Checkpoint) -> Result<()> {
        self.file.write_checkpoint(serialize_record(checkpoint).into())
    }
}

impl ContainerReplica {
    /// Keeps the file of an idle container complete without the Raft log, for copies and offline inspection.
    pub(super) async fn store_checkpoints_when_idle(&self) {
        let mut version = ContainerVersion(0);
        loop {
            self.storage.wait_for_state(|state| state.get_version() > version).await;
            loop {
                version = self.storage.state.read().get_version();
                tokio::time::sleep(IDLE_CHECKPOINT_DELAY).await;
                if self.storage.state.read().get_version() == version {
                    break;
                }
            }
            let start = Instant::now();
            if let Err(error) = self.group.store_checkpoint().await {
                tracing::warn!("{}: cannot store a checkpoint: {error}", self.key);
            }
            tokio::time::sleep(start.elapsed() * IDLE_CHECKPOINT_PAUSE_FACTOR).await;
        }
    }
}

/// Returns the state at the file's last checkpoint, or `None` if it has none. Later commits are in the
/// node's Raft log.
pub fn read_container_state(file: &ContainerFile) -> Result<Option<ContainerState>> {
    let bytes = file.read_checkpoint()?;
    (!bytes.is_empty())
        .then(|| deserialize_record(&deserialize_record::<Checkpoint>(&bytes)?.state))
        .transpose()
}

#[cfg(test)]
mod tests {
    use restow_state::container::{Commit, CommitId, CommitKind, ContainerDefinition};
    use restow_types::{BlockContent, BlockDescriptor, BlockId, ContainerId, DataBlockInfo, UploadId};

    use super::*;

    /// Otherwise its acknowledgement of the snapshot would let the commit complete with the leader's copy alone.
    #[test]
    fn diverged_replica_accepts_no_snapshot_without_the_blocks_of_an_upload_that_it_had_closed() {
        let definition = ContainerDefinition { id: ContainerId(0), row_limit: 10, predecessor: None };
        let upload = UploadId { term: 2, sequence: 0 };
        let data = DataBlockInfo { statistics: Default::default(), row_offset_base: 0, row_offsets: 0..0 };
        let id = BlockId { upload, index: 0 };
        let commit = Commit {
            change: None,
            id: CommitId::default(),
            content_digest: 0,
            upload,
            kind: CommitKind::Append,
            added_blocks: vec![BlockDescriptor {
                id,
                fingerprint: Default::default(),
                content: BlockContent::Data(data),
            }],
            clock_ms: 0,
            annotation: Default::default(),
        };
        let mut leader_state = ContainerState::new(definition);
        leader_state.apply(2, ContainerCommand::Commit(Box::new(commit))).unwrap();

        let directory = tempfile::tempdir().unwrap();
        let file = ContainerFile::create(&directory.path().join("container"), Default::default()).unwrap();
        let mut diverged = ContainerStateMachine(Arc::new(ReplicaStorage::new(file, definition)));
        let lost_command = serialize_record(&ContainerCommand::CloseUploads(Vec::new()));
        diverged.apply(LogPosition { term: 3, index: 2 }, &lost_command).unwrap();
        let position = LogPosition { term: 2, index: 2 };
        assert!(!diverged.has_snapshot_payload(NodeId(1), position, &serialize_record(&leader_state)));
    }
}
