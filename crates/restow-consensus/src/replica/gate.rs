//! The recovery gate (I11). Any restart may have been from an old copy of the disk, so a replica starts non-voting.
//!
//! It probes its peers with a fresh nonce until the replies intersect every quorum that it may have been part
//! of. It then adopts their highest term with its vote spent, and their best log position as a minimum log position.
//! From then on it accepts entries, and it votes once its durable log has reached the minimum log position.
//!
//! Several disks can be old at once. If the replicas that are recovering or silent form a majority, the replies are
//! *unconfirmed*: a container then asks its witness, and a log waits for the silent voters and for an incarnation. A
//! restarted replica does not count as recovering if its node proves that its disk is current (`LogMarker`).
//!
//! A replica that has promised an incarnation waits for it even if the replies are confirmed.

use std::collections::{BTreeMap, BTreeSet};

use raft::eraftpb::EntryType;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use restow_types::{NodeId, WitnessRecord, deserialize_record};

use super::copy::CopyProgress;
use super::witness::get_state_order;
use super::{Replica, to_raft_id};
use crate::effects::WitnessCall;
use crate::message::{Body, ReplicaReport};
use crate::settings::{QUORUM_TIMEOUT_TICKS, RETRY_TICKS, WITNESS_DELAY_TICKS};
use crate::{LogPosition, Membership, NonVotingReason, StateMachine};

pub struct Gate {
    nonce: u64,
    reports: BTreeMap<NodeId, ReplicaReport>,
    /// Whether `reports` is incomplete.
    is_probing: bool,
    /// Set by the first complete round of probes.
    pub min_log_position: Option<LogPosition>,
    pub copy: CopyProgress,
    is_corrupt: bool,
    /// The published position at the fence that this replica requested.
    witness_min_log_position: Option<LogPosition>,
    continuation: Continuation,
    /// Whether only [`Replica::confirm_incarnation`] opens the gate.
    has_promise: bool,
    /// The greatest commit that a node outside the group has recorded.
    observed_position: LogPosition,
    /// Whether the group has lost acknowledged entries; see `divergence`.
    pub is_diverged: bool,
    /// The ticks since the gate's creation or its last progress.
    pub stalled_ticks: u32,
}

/// Whether the replica may continue from its minimum log position.
#[derive(PartialEq)]
enum Continuation {
    Confirmed,
    /// The reports of these replicas are unconfirmed. The replica follows no leader, which may be a deposed one.
    AwaitingIncarnation {
        replicas: Vec<NodeId>,
        voter_sets: Vec<BTreeSet<NodeId>>,
    },
    /// The embedder has confirmed an incarnation.
    Granted,
}

impl Gate {
    pub fn new(is_corrupt: bool, random: &mut ChaCha8Rng) -> Self {
        Self {
            nonce: random.random(),
            reports: BTreeMap::new(),
            is_probing: true,
            min_log_position: None,
            copy: CopyProgress::default(),
            is_corrupt,
            witness_min_log_position: None,
            continuation: Continuation::Confirmed,
            has_promise: false,
            observed_position: LogPosition::default(),
            is_diverged: false,
            stalled_ticks: 0,
        }
    }

    /// Returns a gate that never opens.
    pub fn for_divergence(is_corrupt: bool, random: &mut ChaCha8Rng) -> Self {
        Self { is_probing: false, is_diverged: true, ..Self::new(is_corrupt, random) }
    }
}

/// The reports of one round of probes, including that of the probing replica.
pub struct Evidence {
    prober: NodeId,
    pub reports: BTreeMap<NodeId, ReplicaReport>,
}

impl Evidence {
    pub fn get_best_position(&self) -> LogPosition {
        self.reports.values().map(|report| report.last).max().unwrap_or_default()
    }

    pub fn get_highest_term(&self) -> u64 {
        self.reports.values().map(|report| report.term).max().unwrap_or_default()
    }

    /// Returns the latest applied membership and those that may have committed since.
    ///
    /// The reports intersect a quorum of each, so the best log holds the next one if it committed.
    pub fn get_memberships(&self) -> Vec<&Membership> {
        let latest = self.reports.values().max_by_key(|report| get_state_order(report.applied));
        let best = self.reports.values().max_by_key(|report| report.last);
        let (Some(latest), Some(best)) = (latest, best) else { return Vec::new() };
        let pending = best.pending_memberships.iter().filter(|(index, _)| *index > latest.applied.index);
        pending.map(|(_, membership)| membership).chain([&latest.membership]).collect()
    }

    pub fn get_voter_sets(&self) -> Vec<&BTreeSet<NodeId>> {
        self.get_memberships().into_iter().flat_map(Membership::get_voter_sets).collect()
    }

    fn create_pending_continuation(&self) -> Continuation {
        Continuation::AwaitingIncarnation {
            replicas: self.reports.keys().copied().collect(),
            voter_sets: self.get_voter_sets().into_iter().cloned().collect(),
        }
    }

    /// Returns the voters that have not answered.
    fn get_missing_voters(&self) -> BTreeSet<NodeId> {
        let voters = self.get_voter_sets().into_iter().flatten();
        voters.filter(|voter| !self.reports.contains_key(voter)).copied().collect()
    }

    /// Returns the voters that are known to have lost writes, if they form a majority.
    fn find_corrupt_majority(&self) -> Option<Vec<NodeId>> {
        self.get_voter_sets().into_iter().find_map(|voters| {
            let is_corrupt = |voter: &NodeId| self.reports.get(voter).is_some_and(|report| report.is_corrupt);
            let corrupt: Vec<NodeId> = voters.iter().copied().filter(is_corrupt).collect();
            (corrupt.len() > voters.len() / 2).then_some(corrupt)
        })
    }

    /// Returns whether the replicas that answered could elect a leader.
    fn is_quorum(&self) -> bool {
        self.get_memberships()
            .iter()
            .all(|membership| membership.is_quorum(|node| self.reports.contains_key(&node)))
    }

    /// Returns whether every quorum has a member that answered and is not recovering itself.
    fn is_confirmed(&self) -> bool {
        let is_suspect = |voter: &&NodeId| self.reports.get(voter).is_none_or(|report| report.is_recovering);
        self.get_voter_sets()
            .iter()
            .all(|voters| voters.iter().filter(is_suspect).count() <= voters.len() / 2)
    }

    /// Returns whether every quorum has a member that answered from a disk with no sign of loss.
    ///
    /// When all voters have answered, no more can be learned: this is how a group of empty replicas starts.
    fn is_sufficient(&self) -> bool {
        let is_suspect = |voter: &&NodeId| {
            **voter == self.prober
                || self.reports.get(voter).is_none_or(|report| report.is_empty || report.is_corrupt)
        };
        self.find_corrupt_majority().is_none()
            && self.get_voter_sets().into_iter().all(|voters| {
                voters.iter().all(|voter| self.reports.contains_key(voter))
                    || voters.iter().filter(is_suspect).count() <= voters.len() / 2
            })
    }
}

impl<M: StateMachine> Replica<M> {
    /// Returns whether the replica does not know its term yet.
    pub(super) fn is_awaiting_peers(&self) -> bool {
        self.gate.as_ref().is_some_and(|gate| gate.min_log_position.is_none())
    }

    pub(super) fn is_awaiting_incarnation(&self) -> bool {
        self.gate
            .as_ref()
            .is_some_and(|gate| matches!(gate.continuation, Continuation::AwaitingIncarnation { .. }))
    }

    pub(super) fn is_corrupt(&self) -> bool {
        self.gate.as_ref().is_some_and(|gate| gate.is_corrupt)
    }

    pub(super) fn get_non_voting_reason(&self) -> Option<NonVotingReason> {
        let gate = self.gate.as_ref()?;
        if gate.is_diverged {
            return Some(NonVotingReason::Diverged);
        }
        if let Some(min_log_position) = gate.min_log_position {
            let is_caught_up = self.get_last_position() >= min_log_position;
            return Some(match &gate.continuation {
                Continuation::AwaitingIncarnation { replicas, voter_sets } if is_caught_up => {
                    NonVotingReason::AwaitingIncarnation {
                        last: self.get_last_position(),
                        replicas: replicas.clone(),
                        voter_sets: voter_sets.clone(),
                    }
                }
                _ => NonVotingReason::CatchingUp { min_log_position },
            });
        }
        let evidence = self.get_evidence()?;
        Some(match evidence.find_corrupt_majority() {
            Some(corrupt) => NonVotingReason::MajorityCorrupt { corrupt },
            None => {
                let mut missing = evidence.get_missing_voters();
                // A sole voter waits for a hinted peer; see `advance_gate`.
                if missing.is_empty() && gate.reports.is_empty() {
                    missing.extend(self.peer_hints.iter().filter(|hint| **hint != self.node_id));
                }
                NonVotingReason::AwaitingPeers { missing: missing.into_iter().collect() }
            }
        })
    }

    fn create_report(&self) -> ReplicaReport {
        let log = &self.raft.raft_log;
        let pending_memberships = self
            .get_entries(log.applied + 1, log.last_index(), None)
            .iter()
            .filter(|entry| entry.get_entry_type() != EntryType::EntryNormal)
            .filter_map(|entry| Some((entry.index, deserialize_record(&entry.data).ok()?)))
            .collect();
        let is_unproven = |gate: &Gate| !self.has_current_disk || gate.is_corrupt || gate.is_diverged;
        ReplicaReport {
            term: self.raft.term,
            last: self.get_last_position(),
            applied: self.get_position(log.applied),
            membership: self.membership.clone(),
            pending_memberships,
            is_empty: self.gate.is_some() && log.last_index() == 0,
            is_corrupt: self.is_corrupt(),
            // Until a leader has committed, each restarted peer must ask for the incarnation too, since it may win.
            is_recovering: self.gate.as_ref().is_some_and(is_unproven)
                || self.branch_position.is_some_and(|branch| self.applied <= branch),
        }
    }

    pub(super) fn get_evidence(&self) -> Option<Evidence> {
        let mut reports = self.gate.as_ref()?.reports.clone();
        reports.insert(self.node_id, self.create_report());
        Some(Evidence { prober: self.node_id, reports })
    }

    pub fn set_peer_hints(&mut self, peer_hints: Vec<NodeId>) {
        self.peer_hints = peer_hints.into_iter().collect();
        self.send_recovery_probes();
    }

    pub(super) fn send_recovery_probes(&mut self) {
        let Some(nonce) = self.gate.as_ref().filter(|gate| gate.is_probing).map(|gate| gate.nonce) else {
            return;
        };
        let Some(evidence) = self.get_evidence() else { return };
        let mut targets = evidence.get_missing_voters();
        targets.extend(self.peer_hints.iter().filter(|hint| !evidence.reports.contains_key(hint)));
        for target in targets {
            self.send_request(target, Body::RecoveryProbe { nonce });
        }
    }

    pub(super) fn answer_recovery_probe(&mut self, from: NodeId, nonce: u64) {
        if std::mem::replace(&mut self.peers.entry(from).or_default().probe_nonce, nonce) != nonce {
            self.change_session();
            if self.get_leader() == Some(from) {
                self.become_follower(self.raft.term);
                self.schedule_early_election();
            }
            // The peer has just opened its replica, so it dropped the earlier probes of this one.
            if let Some(gate) =
                self.gate.as_ref().filter(|gate| gate.is_probing && !gate.reports.contains_key(&from))
            {
                self.send_request(from, Body::RecoveryProbe { nonce: gate.nonce });
            }
        }
        self.record_activity();
        let report = Box::new(self.create_report());
        self.send_request(from, Body::RecoveryProbeResponse { nonce, report });
    }

    pub(super) fn receive_report(&mut self, from: NodeId, nonce: u64, report: ReplicaReport) {
        let Some(gate) = self.gate.as_mut().filter(|gate| gate.is_probing && gate.nonce == nonce) else {
            return;
        };
        if report.term <= u64::MAX / 2 {
            gate.reports.insert(from, report);
            self.advance_gate();
        }
    }

    pub(super) fn advance_gate(&mut self) {
        let Some(evidence) = self.get_evidence() else { return };
        let Some(gate) = self.gate.as_ref().filter(|gate| gate.is_probing) else { return };
        // A sole voter is its own quorum, so only the hints show that the group has grown since its disk was written.
        if gate.reports.is_empty() && self.peer_hints.iter().any(|hint| *hint != self.node_id) {
            return;
        }
        let best_position = evidence.get_best_position();
        let term = evidence.get_highest_term();
        if let Some(published) = gate.witness_min_log_position.filter(|_| evidence.is_quorum()) {
            self.adopt_min_log_position(term, best_position.max(published));
        } else if evidence.is_sufficient() && evidence.is_confirmed() {
            let continuation = if gate.has_promise {
                evidence.create_pending_continuation()
            } else {
                Continuation::Confirmed
            };
            self.set_continuation(continuation);
            self.adopt_min_log_position(term, best_position);
        } else if self.witness.is_none() {
            self.adopt_unconfirmed_evidence(&evidence);
        } else if evidence.is_quorum()
            && (gate.stalled_ticks >= WITNESS_DELAY_TICKS || evidence.get_missing_voters().is_empty())
        {
            self.call_witness(WitnessCall::Fence);
        }
    }

    /// A silent voter may be the only one whose disk is current, so it gets the time after which it counts as dead.
    fn adopt_unconfirmed_evidence(&mut self, evidence: &Evidence) {
        let has_silent_voter = !evidence.get_missing_voters().is_empty();
        if !evidence.is_sufficient() || (has_silent_voter && self.tick_count < self.silent_voter_ticks) {
            return;
        }
        if self.needs_incarnation
            && self.gate.as_ref().is_some_and(|gate| gate.continuation != Continuation::Granted)
        {
            self.set_continuation(evidence.create_pending_continuation());
        }
        self.adopt_min_log_position(evidence.get_highest_term(), evidence.get_best_position());
    }

    fn set_continuation(&mut self, continuation: Continuation) {
        if let Some(gate) = &mut self.gate {
            gate.continuation = continuation;
        }
    }

    /// Closes the gate of a replica that has promised an incarnation.
    pub(super) fn await_incarnation(&mut self) {
        if !self.is_awaiting_peers() && !self.is_awaiting_incarnation() {
            self.has_current_disk |= self.gate.is_none();
            self.stop_participation(self.raft.term, "the log waits for an incarnation");
            let observed_position = self.gate.as_ref().map(|gate| gate.observed_position).unwrap_or_default();
            self.gate = Some(Gate { observed_position, ..Gate::new(self.is_corrupt(), &mut self.random) });
            self.send_recovery_probes();
        }
        self.gate.iter_mut().for_each(|gate| gate.has_promise = true);
    }

    /// Precedes the replacement of the gate.
    pub(super) fn stop_participation(&mut self, term: u64, reason: &str) {
        self.become_follower(term);
        self.abandon_proposals(reason);
        self.blocked_appends.clear();
        self.snapshots.incoming = None;
    }

    pub fn confirm_incarnation(&mut self) {
        if self.is_awaiting_incarnation() {
            self.set_continuation(Continuation::Granted);
            self.gate.iter_mut().for_each(|gate| gate.has_promise = false);
            self.branch_position = Some(self.get_last_position());
            self.wake_peers();
        }
    }

    /// Records that the entry at `position` had committed before this replica opened, or since.
    pub fn receive_observation(&mut self, position: LogPosition) {
        let Some(gate) = self.gate.as_mut().filter(|gate| gate.min_log_position.is_some()) else { return };
        gate.observed_position = gate.observed_position.max(position);
        gate.min_log_position = gate.min_log_position.max(Some(position));
    }

    pub(super) fn receive_fence(&mut self, record: WitnessRecord) {
        self.observe_fence(record.fence_term);
        if let Some(gate) = &mut self.gate {
            gate.witness_min_log_position = Some(record.published);
            gate.min_log_position =
                gate.min_log_position.map(|min_log_position| min_log_position.max(record.published));
            self.advance_gate();
        }
    }

    fn adopt_min_log_position(&mut self, term: u64, min_log_position: LogPosition) {
        let Some(gate) = &mut self.gate else { return };
        gate.is_probing = false;
        gate.min_log_position = Some(min_log_position.max(gate.observed_position));
        gate.stalled_ticks = 0;
        self.observe_term(term);
        if self.raft.vote == raft::INVALID_ID {
            self.raft.vote = to_raft_id(self.node_id);
        }
        // A leader answers with a heartbeat.
        self.wake_peers();
    }

    pub(super) fn open_gate_if_caught_up(&mut self) {
        let gate = self.gate.as_ref().filter(|_| !self.is_awaiting_incarnation());
        let Some(min_log_position) = gate.and_then(|gate| gate.min_log_position) else { return };
        if self.get_position(self.raft.raft_log.persisted) < min_log_position
            || self.is_restoring()
            || self.persistence.durable_header.term < self.raft.term
        {
            return;
        }
        if let Some(gate) = &mut self.gate {
            gate.is_corrupt = false;
        }
        // Otherwise a crash would bring the mark back, and it could add up with that of a later bad disk.
        if self.persistence.durable_header.is_corrupt {
            return;
        }
        self.peer_commit.bound = self.get_peer_commit_bound();
        self.gate = None;
        if self.get_leader().is_none() {
            self.schedule_early_election();
            self.campaign_if_first_candidate();
            // The first voter may be waiting for this vote.
            self.wake_peers();
        }
    }

    pub(super) fn tick_gate(&mut self) {
        let has_leader = self.get_leader().is_some();
        let Some(gate) = self.gate.as_mut().filter(|gate| !gate.is_diverged) else { return };
        gate.stalled_ticks = gate.stalled_ticks.saturating_add(1);
        let stalled_ticks = gate.stalled_ticks;
        // Reports go stale: a peer may recover, or crash before it syncs the entry at the minimum log position.
        let is_waiting = matches!(gate.continuation, Continuation::AwaitingIncarnation { .. });
        let probe_interval_ticks =
            if is_waiting { QUORUM_TIMEOUT_TICKS / 2 } else { 2 * QUORUM_TIMEOUT_TICKS };
        if !has_leader && stalled_ticks.is_multiple_of(probe_interval_ticks) {
            if !gate.is_probing {
                gate.nonce = self.random.random();
                gate.reports.clear();
            }
            gate.is_probing = true;
            let nonce = gate.nonce;
            for peer in gate.reports.keys().copied().collect::<Vec<_>>() {
                self.send_request(peer, Body::RecoveryProbe { nonce });
            }
        }
        if stalled_ticks < RETRY_TICKS || stalled_ticks.is_multiple_of(RETRY_TICKS) {
            self.advance_gate();
            self.send_recovery_probes();
            self.request_copy_from_any_peer();
        }
    }
}
