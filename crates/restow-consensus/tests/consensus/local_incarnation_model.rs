//! A table's log that continues with and without the directory, checked with the real [`IncarnationLists`].
//!
//! As in `history_model`, a commit is one step of two replicas. The first two reboot together, from their own disks or
//! from old copies. The third may be silent, and may hold a lost history. Any replica may start a local incarnation,
//! and the directory may commit its own at any later time.

use std::collections::BTreeMap;

use restow_types::directory::{HistoryDifference, Incarnation, IncarnationLists, TableBranch};
use restow_types::{GroupId, LogPosition, NodeId, TableId};
use stateright::{Checker, HasDiscoveries, Model, Property};

const TABLE: TableId = TableId(0);
const NODE_COUNT: usize = 3;
const REBOOTED_NODES: [usize; 2] = [0, 1];
const MAX_COMMIT_COUNT: u8 = 2;
const MAX_INCARNATION_COUNT: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    NoHandshake,
    /// The directory's incarnation applies although a local one has followed its poll.
    KeepLateIncarnation,
    /// Of two lists, the one with the lower id wins.
    OrderById,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    /// The ids of its commits.
    log: Vec<u8>,
    lists: IncarnationLists,
    /// The runs that its disk has seen, the current one last.
    run_ids: Vec<u64>,
    is_non_voting: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    nodes: [Node; NODE_COUNT],
    old_disks: Option<Vec<Node>>,
    directory: Vec<Incarnation>,
    /// Polled, and not committed yet.
    proposal: Option<Incarnation>,
    /// The log of the last commit, unless a rollback has followed it.
    newer_history: Vec<u8>,
    commit_count: u8,
    reboot_count: u8,
    incarnation_count: u8,
    has_lost_newer_history: bool,
    has_quarantined: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Commit { leader: usize, follower: usize },
    CopyDisks,
    Reboot { is_rollback: bool },
    Poll { node: usize, is_local: bool, is_third_silent: bool },
    CommitProposal,
    ReadDirectory(usize),
    Connect { node: usize, peer: usize },
    Vote(usize),
}

struct LocalIncarnationModel {
    bug: Option<Bug>,
    max_reboot_count: u8,
}

impl State {
    fn list_runs(&self, nodes: &[usize]) -> BTreeMap<NodeId, u64> {
        nodes.iter().map(|node| (NodeId(*node as u32), *self.nodes[*node].run_ids.last().unwrap())).collect()
    }

    /// Quarantines as `BranchLimits` of the node does.
    fn adopt_lists(&mut self, index: usize, lists: IncarnationLists) {
        let node = &mut self.nodes[index];
        let shared = HistoryDifference::new(&node.lists.directory, &lists.directory);
        let difference = node.lists.compare_tables(&lists).remove(&TABLE).unwrap_or(shared);
        let is_missed = |it: &&&Incarnation| {
            it.participants.get(&NodeId(index as u32)).is_none_or(|run| !node.run_ids.contains(run))
        };
        let missed = Vec::from_iter(difference.missed.iter().filter(is_missed));
        let own = difference.own.iter().filter(|_| !missed.is_empty());
        let limit = own.chain(missed.iter().copied()).map(|it| it.tables[&TABLE].position.index).min();
        if limit.is_some_and(|limit| node.log.len() as u64 > limit) {
            self.has_lost_newer_history |= !self.newer_history.is_empty() && node.log == self.newer_history;
            self.has_quarantined = true;
            node.log.clear();
        }
        node.lists = lists;
    }
}

impl LocalIncarnationModel {
    fn is_connected(&self, state: &State, first: usize, second: usize) -> bool {
        self.bug == Some(Bug::NoHandshake)
            || state.nodes[first].lists.compute_id() == state.nodes[second].lists.compute_id()
    }

    fn poll_nodes(
        &self,
        state: &mut State,
        node: usize,
        is_local: bool,
        participants: &[usize],
    ) -> Option<()> {
        let runs = state.list_runs(participants);
        let Node { lists, log, is_non_voting, .. } = state.nodes[node].clone();
        let is_allowed = |other: &usize| {
            self.is_connected(state, node, *other) && state.nodes[*other].log.len() <= log.len()
        };
        (is_non_voting && participants.iter().all(is_allowed) && !lists.covers_runs(TABLE, &runs))
            .then_some(())?;
        state.incarnation_count += 1;
        let is_late = !is_local && self.bug == Some(Bug::KeepLateIncarnation);
        let branch = TableBranch {
            position: LogPosition { term: 1, index: log.len() as u64 },
            local_count: if is_late { usize::MAX } else { lists.count_local(TABLE) },
            ..TableBranch::default()
        };
        let mut incarnation = Incarnation {
            // `Bug::OrderById` thus prefers the earlier one.
            id: [5, 7][usize::from(state.incarnation_count) - 1],
            participants: runs,
            tables: [(TABLE, branch)].into(),
            ..Incarnation::default()
        };
        if is_local {
            incarnation.local_replicas.insert(TABLE, incarnation.participants.keys().copied().collect());
            state.nodes[node].lists = lists.with_local_incarnation(&incarnation);
        } else {
            // The directory's rounds do not overlap.
            (state.proposal.is_none() && lists.directory == state.directory).then_some(())?;
            state.proposal = Some(incarnation);
        }
        Some(())
    }
}

impl Model for LocalIncarnationModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let nodes = std::array::from_fn(|_| Node { run_ids: vec![0], ..Node::default() });
        vec![State { nodes, ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::CopyDisks, Action::CommitProposal]);
        actions.extend([false, true].map(|is_rollback| Action::Reboot { is_rollback }));
        for node in 0..NODE_COUNT {
            actions.extend([Action::ReadDirectory(node), Action::Vote(node)]);
            for peer in (0..NODE_COUNT).filter(|peer| *peer != node) {
                actions.extend([
                    Action::Connect { node, peer },
                    Action::Commit { leader: node, follower: peer },
                ]);
            }
            for variant in (0..4).filter(|_| state.incarnation_count < MAX_INCARNATION_COUNT) {
                actions.push(Action::Poll {
                    node,
                    is_local: variant & 1 == 1,
                    is_third_silent: variant & 2 == 2,
                });
            }
        }
    }

    fn next_state(&self, old: &State, action: Action) -> Option<State> {
        let mut state = old.clone();
        match action {
            Action::Commit { leader, follower } => {
                let [source, target] = [leader, follower].map(|node| &old.nodes[node]);
                let is_allowed = !source.is_non_voting
                    && !target.is_non_voting
                    && self.is_connected(old, leader, follower)
                    && source.log.len() >= target.log.len();
                (is_allowed && old.commit_count < MAX_COMMIT_COUNT).then_some(())?;
                state.has_lost_newer_history |= !source.log.starts_with(&old.newer_history);
                state.commit_count += 1;
                state.newer_history = [&source.log[..], &[state.commit_count]].concat();
                for node in [leader, follower] {
                    state.nodes[node].log = state.newer_history.clone();
                }
            }
            Action::CopyDisks if old.old_disks.is_none() => {
                state.old_disks = Some(REBOOTED_NODES.map(|node| old.nodes[node].clone()).into())
            }
            Action::Reboot { is_rollback } if old.reboot_count < self.max_reboot_count => {
                state.reboot_count += 1;
                for node in REBOOTED_NODES {
                    if is_rollback {
                        state.nodes[node] = old.old_disks.as_ref()?[node].clone();
                        state.newer_history.clear();
                    }
                    state.nodes[node].run_ids.push(state.reboot_count.into());
                    state.nodes[node].is_non_voting = true;
                }
            }
            Action::Poll { node, is_local, is_third_silent } => self.poll_nodes(
                &mut state,
                node,
                is_local,
                &[0, 1, 2][..NODE_COUNT - usize::from(is_third_silent)],
            )?,
            Action::CommitProposal => state.directory.push(state.proposal.take()?),
            Action::ReadDirectory(node) => {
                state.adopt_lists(node, old.nodes[node].lists.with_directory_list(old.directory.clone()))
            }
            Action::Connect { node, peer } => {
                let [own, other] = [node, peer].map(|node| &old.nodes[node].lists);
                let has_incarnation = |holder: NodeId, id: (GroupId, u64)| match self.bug {
                    Some(Bug::OrderById) => own.iter_table(TABLE).all(|it| id.1 < it.id),
                    _ => own.list_first_missed_ids(&old.nodes[holder.0 as usize].lists).contains(&id),
                };
                state.adopt_lists(node, own.merge_lists(other, has_incarnation));
            }
            Action::Vote(node) => {
                let latest = old.nodes[node].lists.iter_table(TABLE).next_back()?;
                let participants = Vec::from_iter(latest.participants.keys().map(|node| node.0 as usize));
                latest.covers_runs(&old.list_runs(&participants)).then_some(())?;
                state.nodes[node].is_non_voting = false;
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the newer history is neither replaced nor quarantined", |_, state: &State| {
                !state.has_lost_newer_history
            }),
            Property::sometimes(
                "a node joins a history that began without the directory",
                |_, state: &State| {
                    state.has_quarantined
                        && state.directory.is_empty()
                        && !state.newer_history.is_empty()
                        && state.nodes[2].log == state.newer_history
                },
            ),
        ]
    }
}

fn check_model(max_reboot_count: u8) {
    let checker = LocalIncarnationModel { bug: None, max_reboot_count }.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn a_log_continues_safely_with_and_without_the_directory() {
    check_model(1);
}

#[test]
#[ignore = "takes minutes"]
fn a_log_continues_safely_after_two_reboots() {
    check_model(2);
}

#[test]
fn each_rule_of_local_incarnations_is_needed() {
    for bug in [Bug::NoHandshake, Bug::KeepLateIncarnation, Bug::OrderById] {
        let checker = LocalIncarnationModel { bug: Some(bug), max_reboot_count: 2 }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        assert!(
            checker.discovery("the newer history is neither replaced nor quarantined").is_some(),
            "{bug:?}"
        );
    }
}
