//! What a replica does while its disk is full or failing: a leader hands over, and a follower frees garbage.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use restow_protocol::CallError;
use restow_protocol::messages::container::{CheckDisk, CheckVoter, FindGarbage, TransferClass};
use restow_protocol::messages::node::HealthLevel;
use restow_protocol::messages::placement::ProbeNode;
use restow_protocol::messages::table::CheckOpenContainer;
use restow_types::{BlockId, ContainerKey, Error, ErrorKind, GroupId, NodeId, Result};

use super::leadership::{Leadership, get_call_deadline};
use super::workers::run_blocking;
use super::{ContainerReplica, ContainerService};
use crate::process::disk::WriteKind;

const PEER_TIMEOUT: Duration = Duration::from_millis(500);

/// Returns whether a peer is only slow, or has yet to open its replica. `Overloaded` is final for a client, so it takes
/// disks that reject and nodes that are down.
pub(super) fn may_accept_soon(error: &CallError) -> bool {
    matches!(error, CallError::Failed(error) if error.kind == ErrorKind::Unavailable)
}

impl ContainerReplica {
    /// Fails with `Overloaded` unless this replica can store `byte_count` bytes of blocks and log their commit.
    pub(super) fn check_disk(&self, kind: WriteKind, byte_count: u64) -> Result<()> {
        let node = &self.shared.node;
        node.disk.check_write(kind, byte_count)?;
        match &self.group.subscribe_to_status().borrow().failure {
            Some(failure) => {
                Err(Error::overloaded(format!("node {}: {failure}", node.pool.get_node_name(node.id))))
            }
            None => Ok(()),
        }
    }

    /// Returns the error for a write to a group without a leader, if the disks of most voters reject writes.
    pub(super) async fn find_majority_rejection(&self, class: TransferClass) -> Option<Error> {
        let error = self.check_disk(WriteKind::Append, 0).err()?;
        let node = &self.shared.node;
        let request = CheckDisk { key: self.key, byte_count: 0 };
        let voters = self.group.get_status().membership.voters;
        let is_rejecting = async |voter: &NodeId| {
            let result = tokio::time::timeout(PEER_TIMEOUT, node.pool.call(*voter, &request)).await;
            matches!(result, Ok(Err(CallError::Failed(error))) if error.kind == ErrorKind::Overloaded)
        };
        let rejections = join_all(voters.iter().map(is_rejecting)).await;
        if rejections.into_iter().filter(|it| *it).count() <= voters.len() / 2 {
            return None;
        }
        Some(self.request_early_seal(error, class).await)
    }

    /// Returns the error for a write that most of the disks rejected with `error`. If the table log seals the container
    /// for that, the error makes the client retry in its successor.
    pub async fn request_early_seal(&self, error: Error, class: TransferClass) -> Error {
        let ContainerKey { table, container } = self.key;
        let check_container = async {
            let request = CheckOpenContainer { table, container };
            self.shared.node.get_table(table)?.call_leader(&request, get_call_deadline()).await
        };
        if class == TransferClass::Append && check_container.await == Ok(true) {
            error.with_kind(ErrorKind::Unavailable)
        } else {
            error
        }
    }

    /// Frees the stored blocks that a peer has collected.
    ///
    /// A follower without room for the blocks of one entry cannot apply the later entries that would give it
    /// room. A peer's applied state is committed, so the retention of these blocks has ended (invariant I9).
    pub(super) async fn free_garbage_of_peers(&self, missing_blocks: Vec<BlockId>) -> Result<()> {
        let stored_blocks = self.storage.file.list_blocks().into_iter().map(|(id, _)| id);
        let request = FindGarbage { key: self.key, blocks: stored_blocks.chain(missing_blocks).collect() };
        let pool = &self.shared.node.pool;
        let calls = self.list_peers().into_iter().map(|peer| pool.call(peer, &request));
        let garbage: Vec<BlockId> = join_all(calls).await.into_iter().flatten().flatten().collect();
        self.storage.missing_blocks.add_known_garbage(garbage.iter().copied());
        let storage = self.storage.clone();
        run_blocking(move || storage.file.free_blocks(&garbage)).await
    }
}

impl Leadership {
    /// Returns the error for a write that failed with `error`. If this node's disk rejects `byte_count` bytes and a
    /// majority's disks accept them, one of those leads first, and the error makes the client retry there.
    pub async fn hand_over_after_rejection(
        &self,
        error: Error,
        class: TransferClass,
        byte_count: u64,
    ) -> Error {
        let replica = &self.replica;
        if error.kind != ErrorKind::Overloaded {
            return error;
        }
        if replica.check_disk(WriteKind::Append, byte_count).is_ok() {
            let is_moving = class == TransferClass::Reorganization && self.has_healthier_voter().await;
            return if is_moving { error.with_kind(ErrorKind::Unavailable) } else { error };
        }
        let node = &replica.shared.node;
        let request = CheckDisk { key: replica.key, byte_count };
        let voters = replica.group.get_status().membership.voters;
        let check_peer =
            async |peer: NodeId| match tokio::time::timeout(PEER_TIMEOUT, node.pool.call(peer, &request))
                .await
            {
                Ok(Ok(())) => Some((peer, true)),
                Ok(Err(error)) => may_accept_soon(&error).then_some((peer, false)),
                Err(_) => (!node.pool.is_suspected(peer)).then_some((peer, false)),
            };
        let checks = voters.iter().copied().filter(|voter| *voter != node.id).map(check_peer);
        // The peers that may have room, each with whether it has said so.
        let mut candidates: BTreeMap<NodeId, bool> = join_all(checks).await.into_iter().flatten().collect();
        let may_have_majority = candidates.len() > voters.len() / 2;
        candidates.retain(|_, has_room| *has_room);
        if candidates.len() <= voters.len() / 2 {
            let error = replica.request_early_seal(error, class).await;
            return if may_have_majority { error.with_kind(ErrorKind::Unavailable) } else { error };
        }
        // Concurrent requests choose the same candidate, and different containers different ones.
        let index = replica.key.container.0 as usize % candidates.len();
        for candidate in candidates.keys().cycle().skip(index).take(candidates.len()) {
            if replica.group.transfer_leadership(*candidate).await.is_ok() {
                break;
            }
        }
        error.with_kind(ErrorKind::Unavailable)
    }

    /// Returns whether the node may be about to hand over for its health, so that a retry finds a leader with more space.
    async fn has_healthier_voter(&self) -> bool {
        let node = &self.replica.shared.node;
        let health = node.disk.report_health();
        if health.level == HealthLevel::Healthy {
            return false;
        }
        let group = GroupId::Container(self.replica.key);
        let is_healthier =
            async |peer: NodeId| match tokio::time::timeout(PEER_TIMEOUT, node.pool.call(peer, &ProbeNode))
                .await
            {
                Ok(result) => result.is_ok_and(|condition| {
                    condition.health.is_better_than(&health) && !condition.lagging_groups.contains(&group)
                }),
                Err(_) => !node.pool.is_suspected(peer),
            };
        let voters = self.replica.group.get_status().membership.voters;
        join_all(voters.into_iter().filter(|voter| *voter != node.id).map(is_healthier)).await.contains(&true)
    }
}

pub(super) async fn handle_check_disk(service: Arc<ContainerService>, request: CheckDisk) -> Result<()> {
    service.shared.node.disk.check_stall()?;
    service.get_replica(request.key)?.check_disk(WriteKind::Append, request.byte_count)
}

pub(super) async fn handle_check_voter(
    service: Arc<ContainerService>,
    request: CheckVoter,
) -> Result<Vec<BTreeSet<NodeId>>> {
    let disk = &service.shared.node.disk;
    disk.check_stall()?;
    let Ok(replica) = service.get_replica(request.key) else {
        return disk
            .check_write(WriteKind::Append, 0)
            .and_then(|()| disk.check_descriptors())
            .map(|()| Vec::new());
    };
    replica.check_disk(WriteKind::Append, 0)?;
    let status = replica.group.get_status();
    status.non_voting_reason.map_or(Ok(()), |reason| Err(Error::unavailable(reason)))?;
    Ok(status.membership.get_voter_sets().cloned().collect())
}

pub(super) async fn handle_find_garbage(
    service: Arc<ContainerService>,
    mut request: FindGarbage,
) -> Result<Vec<BlockId>> {
    let replica = service.get_replica(request.key)?;
    let state = replica.storage.state.read();
    request
        .blocks
        .retain(|id| state.is_block_garbage(*id) && state.iter_block_archives(*id).next().is_none());
    Ok(request.blocks)
}
