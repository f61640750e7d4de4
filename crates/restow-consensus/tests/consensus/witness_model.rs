//! An exhaustive check of recovery through the witness, on an abstract Raft.
//!
//! A vote or an acknowledgement is recorded by its receiver at once and stays there, so it can count after its
//! sender has lost it. A publication stays in flight for any time. A recovering replica trusts the witness alone,
//! which is weaker than the real gate. Each variant of the design removes one rule, and must fail.

use stateright::{Checker, Model, Property};

const TERMS_PER_EPOCH: u8 = 16;
/// Sets of nodes, as bit masks. The membership change replaces node 2 with node 3.
const OLD_VOTERS: u8 = 0b0111;
const NEW_VOTERS: u8 = 0b1011;

#[derive(Clone, Copy, PartialEq)]
enum Design {
    Complete,
    /// The replica reads the published position and fences nothing.
    NoFence,
    /// The fence is one term above what the replica and a peer have seen.
    FenceWithoutEpoch,
    /// The leader leaves joint consensus without publishing anything.
    UnpublishedJointEntry,
    /// The leader publishes the joint entry itself, and no entry after it.
    NoEntryAfterJointEntry,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Kind {
    Command,
    EnterJoint,
    LeaveJoint,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Entry {
    term: u8,
    kind: Kind,
    /// The leader's commit index at the time, which every holder of the entry knows.
    commit_count: u8,
}

type Position = (u8, usize);

fn get_last_position(log: &[Entry]) -> Position {
    (log.last().map_or(0, |entry| entry.term), log.len())
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum Role {
    #[default]
    Follower,
    Restarted,
    CatchingUp(Position),
    /// Holds the set of nodes that voted.
    Candidate(u8),
    /// Holds the set of nodes that acknowledged the last entry.
    Leader(u8),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    term: u8,
    role: Role,
    log: Vec<Entry>,
    commit_count: usize,
}

impl Node {
    fn has_applied(&self, kind: Kind) -> bool {
        self.log[..self.commit_count].iter().any(|entry| entry.kind == kind)
    }

    fn is_quorum(&self, nodes: u8) -> bool {
        let has_majority = |voters: u8| (nodes & voters).count_ones() >= 2;
        (self.has_applied(Kind::LeaveJoint) || has_majority(OLD_VOTERS))
            && (!self.has_applied(Kind::EnterJoint) || has_majority(NEW_VOTERS))
    }

    fn is_muted(&self) -> bool {
        matches!(self.role, Role::Restarted | Role::CatchingUp(_))
    }

    fn append_entry(&mut self, id: usize, kind: Kind) {
        self.log.push(Entry { term: self.term, kind, commit_count: self.commit_count as u8 });
        self.role = Role::Leader(1 << id);
    }

    fn copy_log(&mut self, source: &Self) {
        (self.log, self.commit_count) = (source.log.clone(), source.commit_count);
        self.term = self.term.max(source.term);
        if !matches!(self.role, Role::CatchingUp(floor) if get_last_position(&self.log) < floor) {
            self.role = Role::Follower;
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    nodes: Vec<Node>,
    fence_term: u8,
    published: Vec<Entry>,
    /// The latest committed log of the old leader and of any later one, on their way to the witness.
    publications: [Vec<Entry>; 2],
    /// A bit mask of the terms that have had a leader.
    led_terms: u64,
    election_count: u8,
    rollback_count: u8,
    has_duplicate_leader: bool,
    has_conflicting_publication: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Campaign(usize),
    Vote { voter: usize, candidate: usize },
    Append(usize, Kind),
    Replicate { leader: usize, follower: usize },
    Publish(usize),
    RollBack { node: usize, entry_count: usize },
    Fence { node: usize, peer: usize },
    Copy { node: usize, source: usize },
    ObserveFence(usize),
}

#[derive(Clone, Copy)]
struct WitnessModel {
    design: Design,
    has_membership_change: bool,
    max_elections: u8,
    max_rollbacks: u8,
}

impl WitnessModel {
    fn may_append(&self, state: &State, leader: &Node, id: usize, kind: Kind) -> bool {
        let joint_offset = leader.log.iter().position(|entry| entry.kind == Kind::EnterJoint);
        let is_after_joint =
            |entry: &Entry| joint_offset.is_some_and(|offset| offset < entry.commit_count.into());
        let has_marker = |log: &[Entry]| log.iter().any(is_after_joint);
        let may_leave = match self.design {
            Design::UnpublishedJointEntry => true,
            Design::NoEntryAfterJointEntry => {
                joint_offset.is_some_and(|offset| offset < state.published.len())
            }
            _ => has_marker(&state.published),
        };
        leader.commit_count == leader.log.len()
            && match (kind, joint_offset) {
                (Kind::Command, None) => !self.has_membership_change && leader.log.len() < 2,
                (Kind::Command, Some(_)) => !has_marker(&leader.log),
                (Kind::EnterJoint, None) => self.has_membership_change,
                (Kind::LeaveJoint, Some(_)) => {
                    may_leave && !leader.has_applied(kind) && NEW_VOTERS >> id & 1 == 1
                }
                _ => false,
            }
    }

    fn fence_terms(&self, state: &mut State, node: usize, peer: &Node) {
        let seen_term = state.nodes[node].term.max(peer.term);
        state.fence_term = match self.design {
            Design::NoFence => 0,
            Design::FenceWithoutEpoch => state.fence_term.max(seen_term) + 1,
            _ => (state.fence_term / TERMS_PER_EPOCH + 1) * TERMS_PER_EPOCH,
        };
        let node = &mut state.nodes[node];
        let floor = get_last_position(&state.published);
        node.term = seen_term.max(state.fence_term);
        node.role =
            if get_last_position(&node.log) < floor { Role::CatchingUp(floor) } else { Role::Follower };
    }
}

impl Model for WitnessModel {
    type State = State;
    type Action = Action;

    /// Node 0 leads term 1, and every node has its first entry.
    fn init_states(&self) -> Vec<State> {
        let log = vec![Entry { term: 1, kind: Kind::Command, commit_count: 0 }];
        let node = Node { term: 1, role: Role::Follower, log, commit_count: 1 };
        let mut nodes = vec![node; if self.has_membership_change { 4 } else { 3 }];
        nodes[0].role = Role::Leader(0);
        vec![State { nodes, led_terms: 1 << 1, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend((0..2).filter(|&slot| !state.publications[slot].is_empty()).map(Action::Publish));
        for (id, node) in state.nodes.iter().enumerate() {
            let is_leader = matches!(node.role, Role::Leader(_));
            if is_leader {
                let kinds = [Kind::Command, Kind::EnterJoint, Kind::LeaveJoint].into_iter();
                actions.extend(
                    kinds
                        .filter(|&kind| self.may_append(state, node, id, kind))
                        .map(|kind| Action::Append(id, kind)),
                );
            } else if !node.is_muted() && state.election_count < self.max_elections {
                actions.push(Action::Campaign(id));
            }
            if !node.is_muted() && node.term < state.fence_term {
                actions.push(Action::ObserveFence(id));
            }
            if state.rollback_count < self.max_rollbacks {
                actions.extend(
                    (0..=node.log.len()).map(|entry_count| Action::RollBack { node: id, entry_count }),
                );
            }
            for (other_id, other) in state.nodes.iter().enumerate().filter(|&(other_id, _)| other_id != id) {
                let is_up_to_date = get_last_position(&other.log) >= get_last_position(&node.log);
                match node.role {
                    Role::Restarted => actions.push(Action::Fence { node: id, peer: other_id }),
                    Role::CatchingUp(floor) if get_last_position(&other.log) >= floor => {
                        actions.push(Action::Copy { node: id, source: other_id });
                    }
                    _ => {}
                }
                match other.role {
                    Role::Candidate(_) if !node.is_muted() && node.term < other.term && is_up_to_date => {
                        actions.push(Action::Vote { voter: id, candidate: other_id });
                    }
                    Role::Leader(_) if node.role != Role::Restarted && node.term <= other.term => {
                        actions.push(Action::Replicate { leader: other_id, follower: id });
                    }
                    _ => {}
                }
            }
        }
    }

    fn next_state(&self, old: &State, action: Action) -> Option<State> {
        let mut state = old.clone();
        match action {
            Action::Campaign(id) => {
                state.election_count += 1;
                state.nodes[id].term += 1;
                state.nodes[id].role = Role::Candidate(1 << id);
            }
            Action::Vote { voter, candidate } => {
                let Node { term, role: Role::Candidate(votes), .. } = old.nodes[candidate] else {
                    return None;
                };
                (state.nodes[voter].term, state.nodes[voter].role) = (term, Role::Follower);
                let node = &mut state.nodes[candidate];
                node.role = Role::Candidate(votes | 1 << voter);
                if node.is_quorum(votes | 1 << voter) {
                    node.append_entry(candidate, Kind::Command);
                    state.has_duplicate_leader |= state.led_terms >> term & 1 == 1;
                    state.led_terms |= 1 << term;
                }
            }
            Action::Append(id, kind) => state.nodes[id].append_entry(id, kind),
            Action::Replicate { leader, follower } => {
                state.nodes[follower].copy_log(&old.nodes[leader]);
                let node = &mut state.nodes[leader];
                let Role::Leader(acknowledgements) = node.role else { return None };
                if node.is_quorum(acknowledgements | 1 << follower) && node.commit_count < node.log.len() {
                    (node.commit_count, node.role) = (node.log.len(), Role::Leader(0));
                    state.publications[usize::from(node.term > 1)] = node.log.clone();
                } else if node.commit_count < node.log.len() {
                    node.role = Role::Leader(acknowledgements | 1 << follower);
                }
            }
            Action::Publish(slot) => {
                let log = std::mem::take(&mut state.publications[slot]);
                if get_last_position(&log).0 >= state.fence_term && !state.published.starts_with(&log) {
                    state.has_conflicting_publication |= !log.starts_with(&state.published);
                    state.published = log;
                }
            }
            Action::RollBack { node, entry_count } => {
                state.rollback_count += 1;
                let log = old.nodes[node].log[..entry_count].to_vec();
                let (term, commit_count) =
                    log.last().map_or((0, 0), |entry| (entry.term, entry.commit_count.into()));
                state.nodes[node] = Node { term, role: Role::Restarted, log, commit_count };
            }
            Action::Fence { node, peer } => self.fence_terms(&mut state, node, &old.nodes[peer]),
            Action::Copy { node, source } => state.nodes[node].copy_log(&old.nodes[source]),
            Action::ObserveFence(id) => {
                (state.nodes[id].term, state.nodes[id].role) = (old.fence_term, Role::Follower)
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            // A term with two leaders would repeat upload ids. A conflicting publication loses an acknowledged
            // commit, or gives one container version two manifests.
            Property::always("safe", |_, state: &State| {
                !state.has_duplicate_leader && !state.has_conflicting_publication
            }),
            Property::sometimes("publishes while the old leader is dead", |_, state: &State| {
                state.nodes[0].term == 1 && get_last_position(&state.published).0 > TERMS_PER_EPOCH
            }),
            Property::sometimes("loses an unpublished commit", |_, state: &State| {
                let applied = &state.nodes[0].log[..state.nodes[0].commit_count];
                !state.published.starts_with(applied) && !applied.starts_with(&state.published)
            }),
        ]
    }
}

fn check_model(has_membership_change: bool, max_elections: u8, max_rollbacks: u8) {
    let model =
        WitnessModel { design: Design::Complete, has_membership_change, max_elections, max_rollbacks };
    let checker = model.checker().threads(4).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

fn expect_counterexample(design: Design, has_membership_change: bool) {
    let model = WitnessModel { design, has_membership_change, max_elections: 2, max_rollbacks: 1 };
    let checker =
        model.checker().threads(4).finish_when(stateright::HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{:?}", checker.assert_any_discovery("safe").into_actions());
}

#[test]
fn witness_is_safe_with_one_bad_disk() {
    check_model(false, 2, 1);
}

#[test]
#[ignore = "visits millions of states; run it with --release"]
fn witness_is_safe_with_more_faults() {
    check_model(false, 2, 2);
    check_model(false, 3, 1);
    check_model(true, 2, 1);
}

#[test]
fn witness_is_unsafe_without_a_fence() {
    expect_counterexample(Design::NoFence, false);
}

#[test]
fn witness_is_unsafe_if_the_fence_starts_no_epoch() {
    expect_counterexample(Design::FenceWithoutEpoch, false);
}

#[test]
fn witness_is_unsafe_if_a_membership_change_is_not_published() {
    expect_counterexample(Design::UnpublishedJointEntry, true);
}

#[test]
fn witness_is_unsafe_if_only_the_joint_entry_is_published() {
    expect_counterexample(Design::NoEntryAfterJointEntry, true);
}
