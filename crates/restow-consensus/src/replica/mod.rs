//! One replica of one group.
//!
//! raft-rs decides votes, log matching, flow control and commitment. The modules here add everything that
//! involves time, storage or the recovery gate, each as an `impl` block of [`Replica`].

mod checkpoint;
mod copy;
mod divergence;
mod election;
mod forced_recovery;
mod gate;
mod idle;
mod inbound;
mod installation;
mod log;
mod lost_payload;
mod membership;
mod open;
mod outbound;
mod payload;
mod peer_commit;
mod persistence;
mod read;
mod request;
mod session;
mod slow_replicas;
mod snapshot;
mod witness;

use std::collections::{BTreeMap, BTreeSet};

use raft::{GetEntriesContext, Raft, StateRole, eraftpb};
use rand_chacha::ChaCha8Rng;
use restow_types::{GroupId, NodeId};

pub use self::open::ReplicaOptions;
use crate::effects::{Effects, Outcome, RequestId};
use crate::settings::SizeLimits;
use crate::storage::GroupWrite;
use crate::{GroupStatus, LogPosition, Membership, Role, StateMachine};

/// raft-rs reserves the id 0.
fn to_raft_id(node: NodeId) -> u64 {
    u64::from(node.0) + 1
}

fn from_raft_id(raft_id: u64) -> Option<NodeId> {
    raft_id.checked_sub(1).map(|id| NodeId(id as u32))
}

/// What a replica remembers about another one.
#[derive(Default)]
struct Peer {
    session: u64,
    /// The nonce of the peer's latest recovery probe.
    probe_nonce: u64,
    /// The ticks since the peer answered this leader.
    ticks_since_contact: u32,
    /// The last index at which the peer confirmed that it is idle.
    idle_index: Option<u64>,
    /// The latest read round that the peer confirmed.
    read_round: u64,
    /// The peer's bound in that round. It counts once this leader has committed as far.
    read_bound: LogPosition,
    /// The ticks since the peer asked for a snapshot chunk.
    snapshot_ticks: u32,
    lag: slow_replicas::Lag,
}

pub struct Replica<M: StateMachine> {
    node_id: NodeId,
    group_id: GroupId,
    limits: SizeLimits,
    random: ChaCha8Rng,
    raft: Raft<log::MemoryLog>,
    state_machine: M,
    /// The position of `state_machine`.
    applied: LogPosition,
    /// The membership at `applied`, or that of a snapshot which is being synced.
    membership: Membership,
    /// The entry of this leader that must be published before it leaves joint consensus.
    joint_marker: Option<LogPosition>,
    peer_hints: BTreeSet<NodeId>,
    peers: BTreeMap<NodeId, Peer>,
    /// The number of ticks while awake.
    tick_count: u64,
    session: session::Session,
    /// `Some` while the replica is non-voting.
    gate: Option<gate::Gate>,
    witness: Option<witness::WitnessClient>,
    needs_incarnation: bool,
    /// The last entry when the embedder confirmed an incarnation.
    branch_position: Option<LogPosition>,
    silent_voter_ticks: u64,
    has_current_disk: bool,
    payload_check: lost_payload::PayloadCheck,
    election: election::Election,
    idleness: idle::Idleness,
    slowness: slow_replicas::Slowness,
    reads: read::Reads,
    peer_commit: peer_commit::PeerCommit,
    requests: request::Requests,
    snapshots: snapshot::Snapshots,
    checkpoints: checkpoint::Checkpoints,
    persistence: persistence::Persistence,
    blocked_appends: payload::BlockedAppends,
    outbox: Vec<outbound::OutboundMessage>,
    outcomes: Vec<(RequestId, Outcome<M::Output>)>,
    /// Set when committed state cannot be applied. The replica then ignores all messages.
    fatal_failure: Option<String>,
    published_status: Option<GroupStatus>,
}

impl<M: StateMachine> Replica<M> {
    pub fn get_state_machine(&self) -> &M {
        &self.state_machine
    }

    pub fn tick(&mut self) {
        self.tick_count += 1;
        self.expire_requests();
        self.tick_reads();
        self.peer_commit.allow_probe();
        if self.fatal_failure.is_some() {
            return;
        }
        self.tick_gate();
        self.tick_snapshots();
        self.retry_blocked_input();
        self.check_uncommitted_payloads();
        if self.is_leader() {
            self.tick_leader();
        } else {
            self.tick_follower();
            self.read_witness_if_due();
        }
    }

    /// Acts on the inputs since the last call. The returned write belongs to the batch `write_sequence`.
    pub fn flush(&mut self, write_sequence: u64, effects: &mut Effects<M::Output>) -> Option<GroupWrite> {
        if self.fatal_failure.is_none() {
            self.advance_peer_commit();
            self.apply_committed_entries();
            self.open_gate_if_caught_up();
            self.campaign_if_due();
            self.advance_joint_membership();
            self.advance_requests();
            self.advance_reads();
            self.start_checkpoint_if_due(effects);
            self.send_witness_call(effects);
        }
        self.collect_raft_messages(self.session.challenge);
        let write = self.take_write(write_sequence);
        self.release_messages(effects);
        let status = self.get_status();
        if self.published_status.as_ref() != Some(&status) {
            self.published_status = Some(status.clone());
            effects.statuses.push((self.group_id, status));
        }
        self.publish_voter_log(effects);
        effects.outcomes.append(&mut self.outcomes);
        write
    }

    /// Returns the outcome of every pending request.
    pub fn close(mut self) -> Vec<(RequestId, Outcome<M::Output>)> {
        self.tick_count = u64::MAX;
        self.expire_requests();
        self.expire_reads();
        self.outcomes
    }

    fn get_status(&self) -> GroupStatus {
        GroupStatus {
            role: match self.raft.state {
                StateRole::Follower => Role::Follower,
                StateRole::PreCandidate | StateRole::Candidate => Role::Candidate,
                StateRole::Leader => Role::Leader,
            },
            term: self.raft.term,
            leader: self.get_leader(),
            is_ready_leader: self.is_ready_leader(),
            membership: self.membership.clone(),
            non_voting_reason: self.get_non_voting_reason(),
            failure: self.get_failure().cloned(),
            is_lagging: self.slowness.is_lagging,
        }
    }

    fn get_failure(&self) -> Option<&String> {
        self.fatal_failure.as_ref().or(self.persistence.failure.as_ref())
    }

    fn halt(&mut self, reason: String) {
        tracing::error!(group = %self.group_id, "the replica stops: {reason}");
        self.raft.become_follower(self.raft.term, raft::INVALID_ID);
        self.fatal_failure = Some(reason);
    }

    fn is_leader(&self) -> bool {
        self.raft.state == StateRole::Leader
    }

    fn is_ready_leader(&self) -> bool {
        self.is_leader() && self.applied.term == self.raft.term
    }

    pub fn get_leader(&self) -> Option<NodeId> {
        from_raft_id(self.raft.leader_id)
    }

    /// Returns the other members, including learners.
    fn get_other_members(&self) -> BTreeSet<NodeId> {
        let mut members = self.membership.get_nodes();
        members.remove(&self.node_id);
        members
    }

    /// Returns whether this replica and the peers that satisfy `predicate` form a quorum.
    fn has_quorum(&self, predicate: impl Fn(&Peer) -> bool) -> bool {
        self.membership
            .is_quorum(|node| node == self.node_id || self.peers.get(&node).is_some_and(&predicate))
    }

    fn get_matched_index(&self, peer: NodeId) -> u64 {
        self.raft.prs().get(to_raft_id(peer)).map_or(0, |progress| progress.matched)
    }

    /// Returns the position of the entry at `index`, or the default position if the log does not hold it.
    fn get_position(&self, index: u64) -> LogPosition {
        match self.raft.raft_log.term(index) {
            Ok(term) if term > 0 => LogPosition { term, index },
            _ => LogPosition::default(),
        }
    }

    fn get_last_position(&self) -> LogPosition {
        self.get_position(self.raft.raft_log.last_index())
    }

    fn get_commit_position(&self) -> LogPosition {
        self.get_position(self.raft.raft_log.committed)
    }

    fn has_position(&self, position: LogPosition) -> bool {
        self.get_position(position.index) == position
    }

    /// Returns the entries from `first_index` to `last_index`, or none if the log starts later.
    fn get_entries(&self, first_index: u64, last_index: u64, max_bytes: Option<u64>) -> Vec<eraftpb::Entry> {
        let context = GetEntriesContext::empty(false);
        self.raft.raft_log.slice(first_index, last_index + 1, max_bytes, context).unwrap_or_default()
    }

    /// Commits up to `commit` if this replica is a follower whose log holds that entry.
    ///
    /// The leader's record of this log may predate a disk rollback, so its index alone proves nothing.
    fn learn_commit(&mut self, commit: LogPosition) {
        // raft-rs assumes that a candidate's membership is fixed, and panics if one that was removed wins.
        if self.has_position(commit) && self.raft.state == StateRole::Follower {
            self.raft.raft_log.commit_to(commit.index);
        }
    }

    /// Applies entries even before they are synced locally: a majority has them, and a read must not wait for
    /// the local disk.
    fn apply_committed_entries(&mut self) {
        if self.is_restoring() {
            return;
        }
        for entry in self.get_entries(self.applied.index + 1, self.raft.raft_log.committed, None) {
            let position = LogPosition { term: entry.term, index: entry.index };
            let mut output = None;
            if entry.get_entry_type() != eraftpb::EntryType::EntryNormal {
                if let Err(error) = self.apply_membership(&entry.data) {
                    return self.halt(format!("cannot apply the membership at {position}: {error}"));
                }
            } else if !entry.data.is_empty() {
                output = Some(self.state_machine.apply(position, &entry.data));
            }
            self.applied = position;
            self.raft.raft_log.applied = position.index;
            self.checkpoints.bytes_since_checkpoint += log::get_entry_bytes(&entry);
            self.resolve_proposals(output);
        }
    }
}
