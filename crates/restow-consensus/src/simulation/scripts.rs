//! Races that need an exact order of messages, as scripts over the real core.

use std::collections::BTreeMap;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use restow_types::{GroupId, NodeId, TableId};

use super::ChecksumWorkload;

use super::disk::Disk;
use super::node::{GROUP, SILENT_VOTER_TICKS};
use crate::effects::{Outcome, Request, RequestId};
use crate::message::{Body, Envelope, Message};
use crate::multi_raft::MultiRaft;
use crate::replica::ReplicaOptions;
use crate::settings::{ELECTION_TIMEOUT_TICKS, IDLE_DELAY_TICKS, MAX_LAG_TICKS, RETRY_TICKS, SizeLimits};
use crate::storage::StoredGroup;
use crate::{GroupStatus, LogPosition, NonVotingReason, StateMachine};

type Delivery = (u32, u32, Message);

/// Nodes whose writes are durable at once, and whose messages wait until the script delivers them.
#[derive(Default)]
struct Script {
    voter_count: u32,
    boot_count: u8,
    cores: BTreeMap<u32, MultiRaft<ChecksumWorkload>>,
    statuses: BTreeMap<u32, GroupStatus>,
    messages: Vec<Delivery>,
    outcomes: BTreeMap<RequestId, Outcome<()>>,
    write_count: usize,
    is_sync_stalled: bool,
    /// Whether a replica that starts empty knows that its disk was replaced.
    marks_empty_disks: bool,
    needs_incarnation: bool,
    promised_nodes: Vec<u32>,
    /// The nodes that start with a proof that their disks are current.
    proven_nodes: Vec<u32>,
    disks: BTreeMap<u32, Disk>,
    /// How many of a node's ticks its syncs take.
    sync_ticks: BTreeMap<u32, u32>,
    /// The node, the sequence number and the remaining ticks of each write.
    slow_syncs: Vec<(u32, u64, u32)>,
}

impl Script {
    /// Returns an established group that node 0 leads.
    fn start(voter_count: u32) -> Self {
        let mut script = Self { voter_count, ..Self::default() };
        (0..voter_count).for_each(|node| script.start_with_empty_disk(node, true));
        script.deliver_among(&Vec::from_iter(0..voter_count));
        assert!(script.statuses[&0].is_ready_leader, "a new group needs no tick to elect its first voter");
        script
    }

    fn start_with_empty_disk(&mut self, node: u32, is_trusted: bool) {
        let mut disk = Disk::default();
        disk.log.header.is_corrupt = self.marks_empty_disks;
        self.start_with_disk(node, disk, is_trusted);
    }

    fn start_with_disk(&mut self, node: u32, disk: Disk, is_trusted: bool) {
        self.disks.insert(node, disk);
        self.boot_count += 1;
        self.cores.insert(node, MultiRaft::new(NodeId(node), SizeLimits::default(), [self.boot_count; 32]));
        self.open_group(node, GROUP, is_trusted);
    }

    fn open_group(&mut self, node: u32, group_id: GroupId, is_trusted: bool) {
        let options = ReplicaOptions {
            group_id,
            initial_voters: (0..self.voter_count).map(NodeId).collect(),
            peer_hints: Vec::new(),
            skips_recovery_gate: is_trusted,
            has_witness: false,
            needs_incarnation: self.needs_incarnation,
            has_promise: self.promised_nodes.contains(&node),
            silent_voter_ticks: SILENT_VOTER_TICKS,
            has_current_disk: self.proven_nodes.contains(&node),
            stored: if group_id == GROUP { self.disks[&node].log.clone() } else { StoredGroup::default() },
            has_external_checkpoints: false,
            external_checkpoint: None,
        };
        self.run_on(node, |core| core.open_group(options, ChecksumWorkload::default()).unwrap());
    }

    fn run_on(&mut self, node: u32, input: impl FnOnce(&mut MultiRaft<ChecksumWorkload>)) {
        let core = self.cores.get_mut(&node).unwrap();
        input(core);
        loop {
            let effects = core.take_effects();
            self.messages.extend(effects.messages.into_iter().map(|(to, message)| (node, to.0, message)));
            self.statuses.extend(
                effects
                    .statuses
                    .into_iter()
                    .filter(|(group_id, _)| *group_id == GROUP)
                    .map(|(_, status)| (node, status)),
            );
            self.outcomes.extend(effects.outcomes);
            self.write_count += usize::from(effects.write_batch.is_some());
            let Some(mut batch) = effects.write_batch.filter(|_| !self.is_sync_stalled) else { return };
            batch.writes.retain(|write| write.group_id == GROUP);
            self.disks.get_mut(&node).unwrap().store_batch(batch.clone());
            match self.sync_ticks.get(&node) {
                Some(tick_count) => self.slow_syncs.push((node, batch.sequence, *tick_count)),
                None => core.complete_writes(batch.sequence),
            }
        }
    }

    fn submit(&mut self, node: u32, id: RequestId, request: Request) {
        self.run_on(node, |core| core.submit_request(GROUP, id, request));
    }

    fn propose(&mut self, node: u32, id: RequestId) {
        self.submit(node, id, Request::Propose { command: "command".into(), required_term: None });
    }

    fn take_messages(&mut self, from: u32, to: u32) -> Vec<Delivery> {
        self.messages.extract_if(.., |message| (message.0, message.1) == (from, to)).collect()
    }

    fn deliver(&mut self, messages: Vec<Delivery>) {
        for (from, to, message) in messages {
            self.run_on(to, |core| core.receive_message(NodeId(from), message));
        }
    }

    /// Delivers messages between `nodes` until there are none. Other messages stay queued.
    fn deliver_among(&mut self, nodes: &[u32]) {
        let is_inside = |message: &Delivery| nodes.contains(&message.0) && nodes.contains(&message.1);
        while let Some(offset) = self.messages.iter().position(is_inside) {
            let message = self.messages.remove(offset);
            self.deliver(vec![message]);
        }
    }

    fn tick_among(&mut self, nodes: &[u32]) {
        nodes.iter().for_each(|&node| self.run_on(node, MultiRaft::tick));
        self.slow_syncs.iter_mut().for_each(|(_, _, tick_count)| *tick_count -= 1);
        for (node, sequence, _) in Vec::from_iter(self.slow_syncs.extract_if(.., |sync| sync.2 == 0)) {
            self.run_on(node, |core| core.complete_writes(sequence));
        }
        self.deliver_among(nodes);
    }

    /// Ticks `nodes` until one of them is a ready leader, and returns it with the number of ticks.
    fn elect_among(&mut self, nodes: &[u32]) -> (u32, u32) {
        for tick_count in 1..1200 {
            self.tick_among(nodes);
            if let Some(&leader) = nodes.iter().find(|node| self.statuses[node].is_ready_leader) {
                return (leader, tick_count);
            }
        }
        panic!("nodes {nodes:?} elected no leader");
    }

    fn read_state(&self, node: u32) -> Vec<u8> {
        self.cores[&node].get_state_machine(GROUP).unwrap().create_snapshot()
    }

    fn has_succeeded(&self, id: RequestId) -> bool {
        self.outcomes.get(&id).is_some_and(Result::is_ok)
    }
}

#[test]
fn delayed_confirmation_does_not_let_a_deposed_leader_serve_a_retried_read() {
    let mut script = Script::start(3);
    script.submit(0, 1, Request::ReadBarrier);
    let probes = script.take_messages(0, 1);
    script.deliver(probes);
    let delayed = script.take_messages(1, 0);
    let (leader, _) = script.elect_among(&[1, 2]);
    script.propose(leader, 2);
    script.deliver_among(&[1, 2]);
    assert!(script.has_succeeded(2));

    script.submit(0, 3, Request::ReadBarrier);
    script.run_on(0, MultiRaft::tick);
    script.deliver([delayed.clone(), delayed].concat());
    assert!(script.has_succeeded(1), "the first read started before the commit");
    assert!(!script.has_succeeded(3));
}

#[test]
fn acknowledgement_from_before_a_wipe_does_not_count_toward_a_commit() {
    let mut script = Script::start(5);
    script.propose(0, 1);
    script.deliver_among(&[0, 1]);
    script.start_with_empty_disk(1, false);
    // Node 1 learns its minimum log position from peers that lack the entry, and the leader hears nothing of it.
    script.deliver_among(&[1, 2, 3, 4]);
    let append = script.take_messages(0, 2);
    script.deliver(append);
    script.deliver_among(&[0, 2]);
    assert!(!script.has_succeeded(1), "only nodes 0 and 2 hold the entry");
    script.deliver_among(&[0, 2, 3]);
    assert!(script.has_succeeded(1));
}

#[test]
fn any_emptied_disks_either_keep_a_commit_or_elect_no_leader() {
    for voter_count in [3, 5] {
        let nodes = Vec::from_iter(0..voter_count);
        let majority = &nodes[..=nodes.len() / 2];
        for mask in 1_u32..1 << voter_count {
            let mut script = Script { marks_empty_disks: true, ..Script::start(voter_count) };
            script.propose(0, 1);
            script.deliver_among(majority);
            assert!(script.has_succeeded(1));
            let expected_state = script.read_state(0);
            script.messages.clear();
            let (emptied, kept): (Vec<u32>, Vec<u32>) =
                nodes.iter().partition(|node| mask >> **node & 1 == 1);
            emptied.iter().for_each(|node| script.start_with_empty_disk(*node, false));
            (0..200).for_each(|_| script.tick_among(&nodes));

            let leader = nodes.iter().find(|node| script.statuses[node].is_ready_leader).copied();
            if emptied.len() > kept.len() {
                let reason = &script.statuses[&emptied[0]].non_voting_reason;
                assert!(
                    matches!(reason, Some(NonVotingReason::MajorityCorrupt { .. })),
                    "{emptied:?}: {reason:?}"
                );
                nodes
                    .iter()
                    .for_each(|node| script.submit(*node, 2 + u64::from(*node), Request::ReadBarrier));
                (0..200).for_each(|_| script.tick_among(&nodes));
                assert!(!(2..7).any(|id| script.has_succeeded(id)), "{emptied:?}");
            } else {
                assert_eq!(script.read_state(leader.unwrap()), expected_state, "{emptied:?}");
            }
        }
    }
}

/// Returns a group of five whose nodes 0 to 3 have restarted without its last commits, and the state with them.
fn restart_four_old_disks(needs_incarnation: bool) -> (Script, Vec<u8>) {
    let mut script = Script { needs_incarnation, ..Script::start(5) };
    let old_disks = script.disks.clone();
    (1..4).for_each(|id| script.propose(0, id));
    script.deliver_among(&[0, 1, 2, 3, 4]);
    let expected_state = script.read_state(0);
    assert_eq!(script.read_state(4), expected_state);
    (0..4).for_each(|node| script.start_with_disk(node, old_disks[&node].clone(), false));
    (script, expected_state)
}

#[test]
fn restarted_replicas_wait_for_a_silent_voter_that_has_their_lost_commits() {
    let (mut script, expected_state) = restart_four_old_disks(false);
    (1..SILENT_VOTER_TICKS).for_each(|_| script.tick_among(&[0, 1, 2, 3]));
    let expected_reason = Some(NonVotingReason::AwaitingPeers { missing: vec![NodeId(4)] });
    assert!((0..4).all(|node| script.statuses[&node].non_voting_reason == expected_reason));
    script.deliver_among(&[0, 1, 2, 3, 4]);
    let (leader, _) = script.elect_among(&[0, 1, 2, 3, 4]);
    assert_eq!(script.read_state(leader), expected_state);
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Restart {
    Never,
    Silent,
    Proven,
    Reboot,
    Rollback,
}

/// Nodes 0 to 2 commit alone. Then each node takes each of the five courses, and no incarnation is ever confirmed.
#[test]
fn proofs_of_current_disks_end_the_wait_and_lose_no_commit_in_any_combination_of_restarts() {
    use Restart::*;
    for code in 0..5_usize.pow(5) {
        let restarts = [0, 1, 2, 3, 4]
            .map(|node| [Never, Silent, Proven, Reboot, Rollback][code / 5_usize.pow(node) % 5]);
        let list_nodes = |kinds: &[Restart]| {
            Vec::from_iter((0..5).filter(|node| kinds.contains(&restarts[*node as usize])))
        };
        let running = list_nodes(&[Never, Proven, Reboot, Rollback]);
        // Nodes 1 and 2 are alike, and so are nodes 3 and 4.
        if running.len() < 3 || restarts[1] as u8 > restarts[2] as u8 || restarts[3] as u8 > restarts[4] as u8
        {
            continue;
        }
        let mut script =
            Script { needs_incarnation: true, proven_nodes: list_nodes(&[Proven]), ..Script::start(5) };
        let old_disks = script.disks.clone();
        script.propose(0, 1);
        script.deliver_among(&[0, 1, 2]);
        assert!(script.has_succeeded(1));
        let expected_state = script.read_state(0);
        script.messages.clear();
        for node in list_nodes(&[Proven, Reboot, Rollback]) {
            let disks = if restarts[node as usize] == Rollback { &old_disks } else { &script.disks };
            script.start_with_disk(node, disks[&node].clone(), false);
        }
        running.iter().for_each(|node| script.run_on(*node, |core| core.wake_group(GROUP)));
        (1..SILENT_VOTER_TICKS).for_each(|_| script.tick_among(&running));

        let leader = running.iter().find(|node| script.statuses[node].is_ready_leader);
        if let Some(leader) = leader {
            assert_eq!(script.read_state(*leader), expected_state, "{restarts:?}");
        }
        if running.len() >= 4 && list_nodes(&[Never, Proven]).len() >= 3 {
            assert!(leader.is_some(), "{restarts:?}");
        }
    }
}

#[test]
fn a_dead_voter_that_returns_with_lost_commits_keeps_them_and_stops_the_group_until_a_forced_recovery() {
    let nodes = [0, 1, 2, 3, 4];
    for proposal_count in [0, 3, 10] {
        let (mut script, expected_state) = restart_four_old_disks(false);
        let (leader, _) = script.elect_among(&nodes[..4]);
        (0..proposal_count).for_each(|id| script.propose(leader, 10 + id));
        script.deliver_among(&nodes[..4]);
        script.messages.clear();
        (0..100).for_each(|_| script.tick_among(&nodes));
        assert!(script.statuses.values().all(|it| it.non_voting_reason == Some(NonVotingReason::Diverged)));
        assert_eq!(script.read_state(4), expected_state);

        script.submit(leader, 100, Request::PreviewForcedRecovery);
        let expected_last = script.outcomes[&100].as_ref().unwrap().position;
        script.submit(leader, 101, Request::ForceRecovery { expected_last, command: "recover".into() });
        (0..100).for_each(|_| script.tick_among(&nodes));
        assert!(script.statuses.values().all(|status| status.non_voting_reason.is_none()));
        assert_eq!(script.read_state(4), script.read_state(leader));
    }
}

/// The node with the lost commits can copy from a peer that has yet to follow the recovery.
#[test]
fn lost_commits_do_not_stop_a_group_again_after_its_forced_recovery() {
    let nodes = [0, 1, 2, 3, 4];
    for seed in 0..100 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let (mut script, _) = restart_four_old_disks(false);
        let (leader, _) = script.elect_among(&nodes[..4]);
        script.messages.clear();
        (0..100).for_each(|_| script.tick_among(&nodes));
        script.submit(leader, 100, Request::PreviewForcedRecovery);
        let expected_last = script.outcomes[&100].as_ref().unwrap().position;
        script.submit(leader, 101, Request::ForceRecovery { expected_last, command: "recover".into() });
        for _ in 0..100 {
            nodes.iter().for_each(|node| script.run_on(*node, MultiRaft::tick));
            for _ in 0..script.messages.len() {
                let message = script.messages.remove(random.random_range(0..script.messages.len()));
                if random.random_ratio(2, 3) {
                    script.deliver(vec![message]);
                }
            }
        }
        (0..200).for_each(|_| script.tick_among(&nodes));
        assert!(script.statuses.values().all(|status| status.non_voting_reason.is_none()), "seed {seed}");
    }
}

#[test]
fn restarted_replicas_elect_no_leader_below_an_observed_position() {
    let (mut script, expected_state) = restart_four_old_disks(true);
    (0..2 * SILENT_VOTER_TICKS).for_each(|_| script.tick_among(&[0, 1, 2, 3]));
    let position = LogPosition { term: script.statuses[&4].term, index: 4 };
    for node in 0..4 {
        let reason = &script.statuses[&node].non_voting_reason;
        assert!(matches!(reason, Some(NonVotingReason::AwaitingIncarnation { .. })), "{reason:?}");
        script.run_on(node, |core| core.report_observation(GROUP, position));
    }
    (0..200).for_each(|_| script.tick_among(&[0, 1, 2, 3]));
    let expected_reason = Some(NonVotingReason::CatchingUp { min_log_position: position });
    assert!((0..4).all(|node| script.statuses[&node].non_voting_reason == expected_reason));
    let nodes = [0, 1, 2, 3, 4];
    (0..100).for_each(|_| script.tick_among(&nodes));
    (0..4).for_each(|node| script.run_on(node, |core| core.confirm_incarnation(GROUP)));
    let (leader, _) = script.elect_among(&nodes);
    assert_eq!(script.read_state(leader), expected_state);
}

#[test]
fn reads_share_a_round_and_need_no_disk() {
    let mut script = Script::start(3);
    script.is_sync_stalled = true;
    script.propose(0, 1);
    script.deliver_among(&[0, 1, 2]);
    let write_count = script.write_count;
    script.run_on(0, |core| (2..100).for_each(|id| core.submit_request(GROUP, id, Request::ReadBarrier)));
    assert_eq!(script.messages.len(), 2);
    script.submit(1, 100, Request::ReadBarrier);
    script.deliver_among(&[0, 1, 2]);
    assert!((2..=100).all(|id| script.has_succeeded(id)));
    assert!(!script.has_succeeded(1));
    assert_eq!(script.write_count, write_count);
}

#[test]
fn failover_takes_at_most_one_election_timeout() {
    let mut script = Script::start(3);
    let (_, tick_count) = script.elect_among(&[1, 2]);
    assert!(tick_count <= ELECTION_TIMEOUT_TICKS.end, "{tick_count} ticks");
}

#[test]
fn slow_syncs_delay_an_election_and_do_not_prevent_it() {
    for (first_ticks, second_ticks) in [(10, 10), (20, 20), (40, 40), (1, 40), (60, 20)] {
        let mut script = Script::start(3);
        script.sync_ticks = [(1, first_ticks), (2, second_ticks)].into();
        let (_, tick_count) = script.elect_among(&[1, 2]);
        println!("syncs of {first_ticks} and {second_ticks} ticks: a leader after {tick_count}");
        assert!(tick_count <= 15 * first_ticks.max(second_ticks));
    }
}

#[test]
fn late_read_index_does_not_remove_a_candidate_from_its_own_election() {
    let mut script = Script::start(3);
    let voters = [0, 1].map(NodeId).into();
    script.submit(0, 1, Request::ChangeMembership { voters, learners: Default::default() });
    script.submit(2, 2, Request::ReadBarrier);
    let read_request = script.take_messages(2, 0);
    script.deliver_among(&[0, 1]);
    // Node 2 gets both membership entries, and not the commit of the second.
    let appends = script.take_messages(0, 2);
    let has_entries = |(.., message): &Delivery| matches!(message, Message::Group(_, Envelope { body: Body::Append(segment), .. }) if !segment.entries.is_empty());
    script.deliver(appends.into_iter().filter(has_entries).collect());
    assert!(script.has_succeeded(1) && script.statuses[&2].membership.is_joint());
    script.deliver(read_request);
    script.deliver_among(&[0, 1]);
    let read_response = script.take_messages(0, 2);

    let term = script.statuses[&2].term;
    let timeout_now = Envelope { term, session: 0, challenge: 0, body: Body::TimeoutNow };
    script.deliver(vec![(0, 2, Message::Group(GROUP, timeout_now))]);
    script.deliver(read_response);
    script.deliver_among(&[0, 1, 2]);
    assert!(!script.statuses[&2].is_ready_leader);
    script.elect_among(&[0, 1]);
}

#[test]
fn closed_connection_starts_an_election_at_once_and_a_false_report_changes_no_leader() {
    let mut script = Script::start(3);
    let term = script.statuses[&0].term;
    for _ in 0..IDLE_DELAY_TICKS / 2 {
        script.run_on(1, |core| core.report_connection_failure(NodeId(0)));
        script.tick_among(&[0, 1, 2]);
    }
    (0..RETRY_TICKS).for_each(|_| script.tick_among(&[0, 1, 2]));
    assert!(script.statuses[&0].is_ready_leader && script.statuses[&0].term == term);

    (1..3).for_each(|node| script.run_on(node, |core| core.report_connection_failure(NodeId(0))));
    let (_, tick_count) = script.elect_among(&[1, 2]);
    assert!(tick_count <= RETRY_TICKS, "{tick_count} ticks");
}

#[test]
fn only_the_first_idle_group_waits_a_full_timeout_for_a_dead_leader() {
    let mut script = Script::start(3);
    let first_group = GroupId::Table(TableId(1));
    (0..3).for_each(|node| script.open_group(node, first_group, true));
    (0..50).for_each(|_| script.tick_among(&[0, 1, 2]));
    assert!(script.cores.values().all(|core| !core.needs_ticks()));

    script.run_on(1, |core| core.wake_group(first_group));
    (0..ELECTION_TIMEOUT_TICKS.end).for_each(|_| script.tick_among(&[1, 2]));
    script.run_on(1, |core| core.wake_group(GROUP));
    let (_, tick_count) = script.elect_among(&[1, 2]);
    assert!(tick_count <= RETRY_TICKS, "{tick_count} ticks");
}

#[test]
fn inconsistent_messages_are_ignored() {
    let mut script = Script::start(3);
    script.propose(0, 1);
    let Some((_, _, Message::Group(_, append))) = script.take_messages(0, 1).pop() else {
        panic!("no append")
    };
    let Body::Append(mut segment) = append.body.clone() else { panic!("no append") };
    segment.previous = LogPosition { term: 0, index: 99 };
    let far = LogPosition { term: append.term, index: 99 };
    let bodies = [
        (0, 1, Body::Append(segment)),
        (0, 1, Body::Heartbeat { commit: far, is_idle: true, is_lagging: true }),
        (0, 1, Body::Heartbeat { commit: LogPosition { term: 0, ..far }, is_idle: false, is_lagging: false }),
        (1, 0, Body::AppendResponse { index: 99, rejection_hint: None }),
        (1, 0, Body::AppendResponse { index: 2, rejection_hint: Some(far) }),
        (1, 0, Body::CopyRequest { min_log_position: LogPosition::default(), next_index: u64::MAX }),
    ];
    for (from, to, body) in bodies {
        script.deliver(vec![(from, to, Message::Group(GROUP, Envelope { body, ..append.clone() }))]);
    }
    assert!(!script.has_succeeded(1));
    script.deliver_among(&[0, 1, 2]);
    assert!(script.has_succeeded(1));
}

#[test]
fn an_idle_leader_with_a_stalled_disk_hands_over_only_to_peers_that_can_sync() {
    let mut script = Script::start(3);
    (0..3 * IDLE_DELAY_TICKS).for_each(|_| script.tick_among(&[0, 1, 2]));
    for node in [0, 1] {
        script.sync_ticks.insert(node, u32::MAX);
        script.run_on(node, |core| core.set_disk_stall(true));
    }
    (0..100).for_each(|_| script.tick_among(&[0, 1, 2]));
    script.submit(0, 1, Request::ReadBarrier);
    script.deliver_among(&[0, 1, 2]);
    assert!(script.has_succeeded(1), "the leader stays while no other could be elected");

    script.sync_ticks.remove(&1);
    script.slow_syncs.iter_mut().filter(|sync| sync.0 == 1).for_each(|sync| sync.2 = 1);
    script.run_on(1, |core| core.set_disk_stall(false));
    (0..ELECTION_TIMEOUT_TICKS.start).for_each(|_| script.tick_among(&[0, 1, 2]));
    assert!(script.statuses[&1].is_ready_leader || script.statuses[&2].is_ready_leader);
}

#[test]
fn a_follower_is_lagging_from_a_while_after_a_missed_commit_until_it_has_caught_up() {
    let mut script = Script::start(3);
    script.run_on(2, |core| core.set_disk_stall(true));
    script.propose(0, 1);
    (0..MAX_LAG_TICKS / 2).for_each(|_| script.tick_among(&[0, 1, 2]));
    assert!(script.has_succeeded(1) && !script.statuses[&2].is_lagging);
    (0..MAX_LAG_TICKS).for_each(|_| script.tick_among(&[0, 1, 2]));
    assert!(script.statuses[&2].is_lagging && !script.statuses[&1].is_lagging);

    script.run_on(2, |core| core.set_disk_stall(false));
    (0..IDLE_DELAY_TICKS).for_each(|_| script.tick_among(&[0, 1, 2]));
    assert!(!script.statuses[&2].is_lagging);
}

/// Node 2 is cut off while node 3 replaces node 1, and node 0 then dies.
#[test]
fn a_voter_that_has_missed_a_move_elects_the_new_member() {
    let mut script = Script::start(3);
    script.start_with_empty_disk(3, true);
    for (id, voters, learners) in [(1, [0, 1, 2], vec![3]), (2, [0, 2, 3], Vec::new())] {
        let learners = learners.into_iter().map(NodeId).collect();
        script.submit(0, id, Request::ChangeMembership { voters: voters.map(NodeId).into(), learners });
        (0..IDLE_DELAY_TICKS).for_each(|_| script.tick_among(&[0, 1, 3]));
        assert!(script.has_succeeded(id));
    }
    script.messages.clear();
    assert!(!script.statuses[&2].membership.get_nodes().contains(&NodeId(3)));
    assert_eq!(script.elect_among(&[2, 3]).0, 3);
}

/// Node 0 has kept running, but an election that only the lost disks and node 4 knew may have deposed it.
#[test]
fn restarted_replicas_neither_vote_nor_follow_a_leader_before_their_incarnation() {
    let mut script = Script { needs_incarnation: true, ..Script::start(5) };
    let disks = script.disks.clone();
    (1..4).for_each(|node| script.start_with_disk(node, disks[&node].clone(), false));
    let nodes = [0, 1, 2, 3];
    for id in 0..3 * SILENT_VOTER_TICKS {
        script.propose(0, id);
        script.tick_among(&nodes);
    }
    assert!(script.outcomes.values().all(|outcome| outcome.is_err()));
    for node in 1..4 {
        let reason = &script.statuses[&node].non_voting_reason;
        assert!(matches!(reason, Some(NonVotingReason::AwaitingIncarnation { .. })), "{reason:?}");
        script.run_on(node, |core| core.confirm_incarnation(GROUP));
    }
    script.elect_among(&nodes);
}

/// All five answer, and at most one has restarted, so only the promises keep the gates closed.
#[test]
fn a_quorum_that_has_promised_an_incarnation_commits_nothing_until_it_is_confirmed() {
    for promised_nodes in [[0, 1, 2], [2, 3, 4]] {
        let mut script = Script { needs_incarnation: true, promised_nodes: vec![2], ..Script::start(5) };
        for node in promised_nodes {
            script.submit(node, u64::MAX, Request::AwaitIncarnation);
        }
        script.outcomes.clear();
        script.start_with_disk(2, script.disks[&2].clone(), false);
        let nodes = [0, 1, 2, 3, 4];
        for id in 0..3 * SILENT_VOTER_TICKS {
            script.propose((id % 5) as u32, id);
            script.tick_among(&nodes);
        }
        assert!(script.outcomes.values().all(|outcome| outcome.is_err()));
        for node in promised_nodes {
            let reason = &script.statuses[&node].non_voting_reason;
            assert!(matches!(reason, Some(NonVotingReason::AwaitingIncarnation { .. })), "{reason:?}");
            script.run_on(node, |core| core.confirm_incarnation(GROUP));
        }
        script.elect_among(&nodes);
    }
}

#[test]
fn followers_commit_without_their_leader_whose_reads_then_wait_for_that_commit() {
    let mut script = Script::start(5);
    let old_state = script.read_state(0);
    script.propose(0, 1);
    for follower in [1, 2, 3] {
        let append = script.take_messages(0, follower);
        script.deliver(append);
    }
    let acknowledgements = [1, 2, 3].map(|follower| script.take_messages(follower, 0)).concat();
    script.submit(1, 2, Request::CommitWithPeers);
    script.deliver_among(&[1, 2]);
    assert_eq!(script.read_state(1), old_state, "two of five voters have confirmed the entry");
    script.deliver_among(&[1, 3]);
    assert_ne!(script.read_state(1), old_state);

    script.submit(0, 3, Request::ReadBarrier);
    script.deliver_among(&[0, 2]);
    script.deliver_among(&[0, 3]);
    assert!(!script.has_succeeded(3), "the leader's state is behind that of node 1");
    script.deliver(acknowledgements);
    assert!(script.has_succeeded(1) && script.has_succeeded(3));
}

#[test]
fn confirmation_from_before_a_wipe_does_not_count_toward_a_commit_of_followers() {
    let mut script = Script::start(5);
    let old_state = script.read_state(0);
    script.propose(0, 1);
    for follower in [1, 2] {
        let append = script.take_messages(0, follower);
        script.deliver(append);
    }
    script.submit(1, 2, Request::CommitWithPeers);
    script.deliver_among(&[1, 2]);
    script.start_with_empty_disk(2, false);
    script.deliver_among(&[2, 3, 4]);
    let append = script.take_messages(0, 3);
    script.deliver(append);
    script.deliver_among(&[1, 3]);
    assert_eq!(script.read_state(1), old_state, "of the followers, only nodes 1 and 3 hold the entry");
    let append = script.take_messages(0, 4);
    script.deliver(append);
    script.deliver_among(&[1, 3, 4]);
    assert_ne!(script.read_state(1), old_state);
}
