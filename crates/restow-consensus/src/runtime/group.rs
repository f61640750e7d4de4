//! The async handle of one replica.

use std::collections::BTreeSet;
use std::marker::PhantomData;
use std::ops::Deref;
use std::sync::mpsc::Sender;

use bytes::Bytes;
use restow_types::{NodeId, Result, VoterLog};
use tokio::sync::{oneshot, watch};

use super::create_shutdown_error;
use super::driver::{GroupWatches, Input, ReplicaKey};
use super::erased::AnyOutput;
use crate::effects::{Outcome, Request};
use crate::{ConsensusError, GroupStatus, LogPosition};

/// One replica, whose state machine returns `O`. It adds proposals to [`GroupHandle`].
pub struct Group<O> {
    handle: GroupHandle,
    output: PhantomData<fn() -> O>,
}

/// One replica of any kind. Dropping the handle does not close the replica.
///
/// Every request wakes an idle group and ends by itself within a few seconds.
#[derive(Clone)]
pub struct GroupHandle {
    key: ReplicaKey,
    inputs: Sender<Input>,
    watches: GroupWatches,
}

impl<O> Clone for Group<O> {
    fn clone(&self) -> Self {
        Self { handle: self.handle.clone(), output: PhantomData }
    }
}

impl<O> Deref for Group<O> {
    type Target = GroupHandle;

    fn deref(&self) -> &GroupHandle {
        &self.handle
    }
}

impl<O: Send + 'static> Group<O> {
    pub(super) fn new(key: ReplicaKey, inputs: Sender<Input>, watches: GroupWatches) -> Self {
        Self { handle: GroupHandle { key, inputs, watches }, output: PhantomData }
    }

    async fn submit_proposal(&self, command: Bytes, required_term: Option<u64>) -> Result<O, ConsensusError> {
        let reply = self.submit_request(Request::Propose { command, required_term }).await?;
        let output = reply.output.and_then(|output| output.downcast().ok());
        Ok(*output.expect("the key names a replica whose state machine returns an O for each command"))
    }

    /// Replicates `command`, which must not be empty, and returns the output of applying it on this replica.
    pub async fn propose(&self, command: impl Into<Bytes>) -> Result<O, ConsensusError> {
        self.submit_proposal(command.into(), None).await
    }

    /// Like `propose`, but fails with `NotLeader` unless the entry gets the term `term`.
    pub async fn propose_in_term(&self, term: u64, command: impl Into<Bytes>) -> Result<O, ConsensusError> {
        self.submit_proposal(command.into(), Some(term)).await
    }
}

impl GroupHandle {
    async fn submit_request(&self, request: Request) -> Outcome<AnyOutput> {
        let (reply, outcome) = oneshot::channel();
        let input = Input::Request { key: self.key, request, reply };
        self.inputs.send(input).map_err(|_| ConsensusError::NotSubmitted(create_shutdown_error()))?;
        outcome.await.map_err(|_| ConsensusError::OutcomeUnknown(create_shutdown_error().message))?
    }

    /// Replaces [`GroupOptions::peer_hints`](crate::GroupOptions::peer_hints).
    pub fn set_peer_hints(&self, peer_hints: Vec<NodeId>) {
        let _ = self.inputs.send(Input::PeerHints(self.key.group_id, peer_hints));
    }

    /// Waits until the local state machine has applied every command that committed before this call.
    ///
    /// It works on any replica; a follower asks the leader. Returns the applied position.
    pub async fn wait_for_read_barrier(&self) -> Result<LogPosition, ConsensusError> {
        Ok(self.submit_request(Request::ReadBarrier).await?.position)
    }

    /// Makes an idle replica contact its leader and catch up, or start an election if the leader is gone.
    pub fn wake(&self) {
        let _ = self.inputs.send(Input::Wake(self.key.group_id));
    }

    /// Repeats the pending `has_entry_payload` or `has_snapshot_payload` question.
    pub fn notify_payload_arrived(&self) {
        let _ = self.inputs.send(Input::PayloadArrived(self.key.group_id));
    }

    /// Stores a checkpoint of the applied state now, and waits until it is durable.
    pub async fn store_checkpoint(&self) -> Result<()> {
        self.submit_request(Request::StoreCheckpoint).await?;
        Ok(())
    }

    /// Like `store_checkpoint`, but also if the stored checkpoint is current, because it is corrupt.
    pub async fn rewrite_checkpoint(&self) -> Result<()> {
        self.submit_request(Request::RewriteCheckpoint).await?;
        Ok(())
    }

    /// Replaces every applied entry with a checkpoint. [`Consensus::rewrite_log`](crate::Consensus) then erases them.
    pub async fn compact_log(&self) -> Result<()> {
        self.store_checkpoint().await?;
        self.submit_request(Request::CompactLog).await?;
        Ok(())
    }

    /// Reports that the witness rejected a publication. The group then elects a leader that can publish.
    pub fn observe_fence(&self, fence_term: u64) {
        let _ = self.inputs.send(Input::FenceObserved { group_id: self.key.group_id, fence_term });
    }

    /// Makes the replica acknowledge and vote for nothing until [`Self::confirm_incarnation`], whichever peers answer
    /// it. Returns its last position. After a restart, [`GroupOptions::has_promise`](crate::GroupOptions) does the same.
    pub async fn await_incarnation(&self) -> Result<LogPosition> {
        Ok(self.submit_request(Request::AwaitIncarnation).await?.position)
    }

    /// Answers [`NonVotingReason::AwaitingIncarnation`](crate::NonVotingReason): no node that has answered knows a later
    /// commit, and no other can reach the group with one.
    pub fn confirm_incarnation(&self) {
        let _ = self.inputs.send(Input::Incarnation(self.key));
    }

    /// The other answer: a node knows the commit at `position`. The replica votes only once its log has reached it.
    pub fn report_observation(&self, position: LogPosition) {
        let _ = self.inputs.send(Input::Observation(self.key, position));
    }

    /// Reports that the leader of `term` lacks a published state. The group then stops until a forced recovery.
    pub fn report_divergence(&self, term: u64) {
        let _ = self.inputs.send(Input::Divergence { key: self.key, term });
    }

    /// Returns the last entry that `force_recovery` on this replica would keep. Every later commit would be lost,
    /// so choose the survivor with the greatest position. Fails while the replica knows a leader.
    pub async fn preview_forced_recovery(&self) -> Result<LogPosition> {
        Ok(self.submit_request(Request::PreviewForcedRecovery).await?.position)
    }

    /// Applies the whole log, so that the state shows what [`Self::force_recovery`] keeps.
    ///
    /// The replica must have observed a fence. A later leader that lacks these entries then replaces the state.
    pub async fn force_commit(&self, expected_last: LogPosition) -> Result<()> {
        self.submit_request(Request::ForceCommit { expected_last }).await?;
        Ok(())
    }

    /// Makes this replica the only voter and the other members learners, and waits until it leads.
    ///
    /// It breaks every promise if a majority of the old voters is still running. `expected_last` is the result of
    /// the preview, and any other gives `Conflict`. `command`, unless it is empty, is applied before any read.
    pub async fn force_recovery(&self, expected_last: LogPosition, command: Bytes) -> Result<()> {
        self.submit_request(Request::ForceRecovery { expected_last, command }).await?;
        Ok(())
    }

    /// Returns the log if this replica counts in a quorum read. It sends no message and wakes no thread.
    pub fn get_voter_log(&self) -> Option<VoterLog> {
        self.watches.voter_log.borrow().clone()
    }

    /// Waits until this replica has applied the entry at `position`, or counts in no quorum read. A follower commits it
    /// with the other followers. The caller sets the timeout.
    pub async fn commit_with_peers(&self, position: LogPosition) {
        let is_applied = |log: &Option<VoterLog>| log.as_ref().is_none_or(|log| log.applied >= position);
        if self.submit_request(Request::CommitWithPeers).await.is_ok() {
            _ = self.watches.voter_log.clone().wait_for(is_applied).await;
        }
    }

    pub fn get_status(&self) -> GroupStatus {
        self.watches.status.borrow().clone()
    }

    /// Returns a channel of status changes. It closes when the replica is removed.
    pub fn subscribe_to_status(&self) -> watch::Receiver<GroupStatus> {
        self.watches.status.clone()
    }

    /// Hands the leadership to the voter `target`, and waits until this replica sees it lead.
    pub async fn transfer_leadership(&self, target: NodeId) -> Result<(), ConsensusError> {
        self.submit_request(Request::TransferLeadership(target)).await.map(drop)
    }

    /// Changes the membership by joint consensus, and waits until the change is complete. It is idempotent.
    ///
    /// A new voter must be a learner that has caught up, or the call fails with `Unavailable`: add it to
    /// `learners` first, then retry. A leader that is not in `voters` transfers the leadership and returns
    /// `NotLeader`.
    pub async fn change_membership(
        &self,
        voters: BTreeSet<NodeId>,
        learners: BTreeSet<NodeId>,
    ) -> Result<(), ConsensusError> {
        self.submit_request(Request::ChangeMembership { voters, learners }).await.map(drop)
    }
}
