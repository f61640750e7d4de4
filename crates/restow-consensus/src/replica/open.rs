//! Builds a replica from what its node has stored.

use std::collections::BTreeMap;

use raft::eraftpb::HardState;
use raft::{Raft, RaftState, Storage};
use rand_chacha::ChaCha8Rng;
use restow_types::{Error, GroupId, NodeId, Result};

use super::checkpoint::Checkpoints;
use super::gate::Gate;
use super::log::MemoryLog;
use super::membership::to_conf_state;
use super::persistence::Persistence;
use super::read::Reads;
use super::session::Session;
use super::witness::get_state_order;
use super::{Replica, to_raft_id};
use crate::settings::{LEADER_STICKINESS_TICKS, MAX_INFLIGHT_APPENDS, SizeLimits};
use crate::storage::StoredGroup;
use crate::{Checkpoint, LogPosition, Membership, StateMachine};

pub struct ReplicaOptions {
    pub group_id: GroupId,
    pub initial_voters: Vec<NodeId>,
    pub peer_hints: Vec<NodeId>,
    /// Safe only if the replica has never existed.
    pub skips_recovery_gate: bool,
    pub has_witness: bool,
    /// See [`GroupOptions`](crate::GroupOptions).
    pub needs_incarnation: bool,
    pub has_promise: bool,
    pub silent_voter_ticks: u64,
    pub has_current_disk: bool,
    pub stored: StoredGroup,
    /// Whether checkpoints are stored through `Effects::checkpoints`, and not in the log store.
    pub has_external_checkpoints: bool,
    pub external_checkpoint: Option<Checkpoint>,
}

fn has_position(log: &MemoryLog, position: LogPosition) -> bool {
    log.term(position.index) == Ok(position.term)
}

fn load_log(stored: &StoredGroup) -> MemoryLog {
    let start = stored.header.start;
    let mut log = MemoryLog::new(start);
    for (index, entry) in (start.index + 1..).zip(&stored.entries) {
        log.append_entry(entry.to_raft(index));
    }
    log
}

pub fn create_raft(
    node_id: NodeId,
    mut log: MemoryLog,
    hard_state: HardState,
    membership: &Membership,
    limits: SizeLimits,
) -> Result<Raft<MemoryLog>> {
    log.initial_state = RaftState::new(hard_state, to_conf_state(membership));
    let config = raft::Config {
        id: to_raft_id(node_id),
        election_tick: LEADER_STICKINESS_TICKS,
        check_quorum: true,
        pre_vote: true,
        max_size_per_msg: limits.message_bytes as u64,
        max_inflight_msgs: MAX_INFLIGHT_APPENDS,
        ..Default::default()
    };
    Raft::new(&config, log, &slog::Logger::root(slog::Discard, slog::o!())).map_err(Error::internal)
}

impl<M: StateMachine> Replica<M> {
    pub fn open(
        node_id: NodeId,
        options: ReplicaOptions,
        mut state_machine: M,
        limits: SizeLimits,
        mut random: ChaCha8Rng,
    ) -> Result<Self> {
        let ReplicaOptions { group_id, stored, .. } = &options;
        let log = load_log(stored);
        // A checkpoint that the log does not contain is ahead of a lost write, or holds entries that were lost.
        let checkpoint = [&options.external_checkpoint, &stored.checkpoint].into_iter().flatten().max_by_key(
            |checkpoint| (has_position(&log, checkpoint.position), get_state_order(checkpoint.position)),
        );
        let (applied, membership) = match checkpoint {
            Some(checkpoint) => {
                state_machine
                    .restore_snapshot(checkpoint.position, &checkpoint.state)
                    .map_err(|error| error.with_context(format!("the checkpoint of {group_id}")))?;
                (checkpoint.position, checkpoint.membership.clone())
            }
            None => (LogPosition::default(), Membership::from_voters(options.initial_voters.clone())),
        };
        membership.validate().map_err(|error| error.with_context(group_id))?;

        let header = stored.header;
        let log = if has_position(&log, applied) { log } else { MemoryLog::new(applied) };
        let hard_state = HardState {
            // raft-rs panics when it rejects a pre-vote in term 0.
            term: header.term.max(applied.term).max(1),
            vote: header.vote.map_or(raft::INVALID_ID, to_raft_id),
            commit: header.commit_index.clamp(applied.index, log.get_last_index()),
            ..Default::default()
        };

        let mut raft = create_raft(node_id, log, hard_state, &membership, limits)?;
        raft.raft_log.applied = applied.index;

        // A log that starts after the checkpoint proves that a later checkpoint was lost.
        let is_corrupt = header.is_corrupt || header.start.index > applied.index;
        let is_trusted =
            options.skips_recovery_gate || restow_types::InjectedBug::VoteWithOldDisk.is_active();
        let mut replica = Self {
            node_id,
            group_id: *group_id,
            limits,
            raft,
            state_machine,
            applied,
            membership,
            peer_hints: options.peer_hints.iter().copied().collect(),
            peers: BTreeMap::new(),
            tick_count: 0,
            session: Session::new(is_trusted, &mut random),
            gate: (!is_trusted).then(|| Gate::new(is_corrupt, &mut random)),
            witness: options.has_witness.then(Default::default),
            needs_incarnation: options.needs_incarnation,
            silent_voter_ticks: options.silent_voter_ticks,
            has_current_disk: options.has_current_disk,
            branch_position: None,
            payload_check: Default::default(),
            joint_marker: None,
            election: Default::default(),
            slowness: Default::default(),
            idleness: Default::default(),
            reads: Reads::new(&mut random),
            peer_commit: Default::default(),
            requests: Default::default(),
            snapshots: Default::default(),
            checkpoints: Checkpoints::new(&options, checkpoint),
            persistence: Persistence::new(header),
            blocked_appends: Default::default(),
            outbox: Vec::new(),
            outcomes: Vec::new(),
            fatal_failure: None,
            published_status: None,
            random,
        };
        replica.apply_committed_entries();
        if options.has_promise {
            replica.await_incarnation();
        }
        replica.start_election_timer(options.initial_voters.first().copied());
        replica.advance_gate();
        replica.send_recovery_probes();
        Ok(replica)
    }
}
