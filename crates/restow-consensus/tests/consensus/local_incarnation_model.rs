//! A table's log that continues with and without the directory, checked with the real [`IncarnationLists`].
//!
//! As in `history_model`, a commit is one step of two replicas. The first reboots alone, or with the second, and those two
//! can return to old copies. The third may be silent in a poll, may hold a lost history, and may commit with the second.
//! Any replica, or the directory, may propose an incarnation. Each later step of that proposal can happen at any time or
//! never, which covers crashes and pauses.

use std::collections::BTreeMap;

use restow_types::directory::{HistoryDifference, Incarnation, IncarnationLists, Promise, TableBranch};
use restow_types::{GroupId, LogPosition, NodeId, TableId};
use stateright::{Checker, HasDiscoveries, Model, Property};

const TABLE: TableId = TableId(0);
const NODE_COUNT: usize = 3;
const ROLLED_BACK_NODES: [usize; 2] = [0, 1];
const NO_LOSS: &str = "the newer history is neither replaced nor quarantined";
const NO_SPLIT: &str = "without a rollback, any two nodes connect without the help of others";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    NoHandshake,
    /// A replica stores its local incarnation right after its poll.
    NoLocalPromises,
    /// The directory commits its incarnation without promises.
    NoDirectoryPromises,
    /// A replica that has promised votes again if its peers confirm its log.
    BreakPromise,
    /// A replica promises an incarnation that does not follow its latest one.
    IgnorePreviousId,
    /// The directory's incarnation applies although a local one has followed its poll.
    KeepLateIncarnation,
    /// Of two lists that no promise orders, the one with the lower id wins.
    OrderById,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    /// The ids of its commits.
    log: Vec<u8>,
    lists: IncarnationLists,
    promise: Option<Promise>,
    /// The runs that its disk has seen, the current one last.
    run_ids: Vec<u64>,
    is_non_voting: bool,
}

/// An incarnation that has been polled, and is not stored yet.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Proposal {
    incarnation: Incarnation,
    known: IncarnationLists,
    /// The replica that stores it, unless the directory does.
    replica: Option<usize>,
    has_promised: [bool; NODE_COUNT],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    nodes: [Node; NODE_COUNT],
    old_disks: Option<Vec<Node>>,
    directory: Vec<Incarnation>,
    /// What the directory's leader had when it polled for its latest incarnation. Its replicas were connected to it.
    leader_lists: IncarnationLists,
    proposals: Vec<Proposal>,
    /// The log of the last commit, unless a rollback has followed it.
    newer_history: Vec<u8>,
    commit_count: u8,
    reboot_count: u8,
    incarnation_count: u8,
    has_rolled_back: bool,
    has_lost_newer_history: bool,
    has_quarantined: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Commit {
        leader: usize,
        follower: usize,
    },
    CopyDisks,
    Reboot {
        node_count: usize,
    },
    RollBack,
    Poll {
        node: usize,
        is_local: bool,
        is_third_silent: bool,
    },
    Promise {
        proposal: usize,
        node: usize,
    },
    Store {
        proposal: usize,
    },
    ReadDirectory(usize),
    Connect {
        node: usize,
        peer: usize,
    },
    /// The latest incarnation covers the replica.
    Vote(usize),
    /// Both peers answer the replica and are voting, so it needs no incarnation.
    Confirm(usize),
}

#[derive(Clone, Copy)]
struct LocalIncarnationModel {
    bug: Option<Bug>,
    has_rollbacks: bool,
    max_reboot_count: u8,
    max_commit_count: u8,
    max_incarnation_count: u8,
}

const CRASHES: LocalIncarnationModel = LocalIncarnationModel {
    bug: None,
    has_rollbacks: false,
    max_reboot_count: 1,
    max_commit_count: 2,
    max_incarnation_count: 2,
};
const ROLLBACKS: LocalIncarnationModel = LocalIncarnationModel { has_rollbacks: true, ..CRASHES };

impl State {
    fn list_runs(&self, nodes: &[usize]) -> BTreeMap<NodeId, u64> {
        nodes.iter().map(|node| (NodeId(*node as u32), *self.nodes[*node].run_ids.last().unwrap())).collect()
    }

    fn reboot_nodes(&mut self, node_count: usize) {
        self.reboot_count += 1;
        for node in &mut self.nodes[..node_count] {
            node.run_ids.push(self.reboot_count.into());
            node.is_non_voting = true;
        }
        self.proposals.retain(|proposal| proposal.replica.is_none_or(|replica| replica >= node_count));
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
            self.has_lost_newer_history |=
                !self.has_rolled_back || (!self.newer_history.is_empty() && node.log == self.newer_history);
            self.has_quarantined = true;
            node.log.clear();
        }
        node.promise.take_if(|promise| lists.fulfills_promise(TABLE, promise));
        node.lists = lists;
    }

    fn can_connect(&self, first: usize, second: usize) -> bool {
        let mut lists = [first, second].map(|node| self.nodes[node].lists.clone());
        for _ in 0..2 {
            lists = [0, 1].map(|index| lists[index].merge_lists(&lists[1 - index], |_, _| false));
        }
        lists[0].compute_id() == lists[1].compute_id()
    }
}

impl LocalIncarnationModel {
    fn is_connected(&self, state: &State, first: usize, second: usize) -> bool {
        self.bug == Some(Bug::NoHandshake)
            || state.nodes[first].lists == state.nodes[second].lists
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
        let promises = participants.iter().filter_map(|node| state.nodes[*node].promise.as_ref());
        let superseded_ids = Vec::from_iter(promises.flat_map(|promise| promise.ids.iter().copied()));
        let is_covered = superseded_ids.is_empty() && lists.covers_runs(TABLE, &runs);
        (is_non_voting && participants.contains(&node) && participants.iter().all(is_allowed) && !is_covered)
            .then_some(())?;
        state.incarnation_count += 1;
        let branch = TableBranch {
            position: LogPosition { term: 1, index: log.len() as u64 },
            previous_id: lists.get_latest_id(TABLE),
            ..TableBranch::default()
        };
        let incarnation = Incarnation {
            // `Bug::OrderById` thus prefers the earlier one.
            id: 4 + u64::from(state.incarnation_count),
            participants: runs,
            tables: [(TABLE, branch)].into(),
            superseded_ids: [(TABLE, superseded_ids.into_iter().collect())].into(),
            ..Incarnation::default()
        };
        let skipping_bug = if is_local { Bug::NoLocalPromises } else { Bug::NoDirectoryPromises };
        let has_promised = [self.bug == Some(skipping_bug); NODE_COUNT];
        state.proposals.push(Proposal {
            incarnation,
            known: lists,
            replica: is_local.then_some(node),
            has_promised,
        });
        Some(())
    }

    fn promise_incarnation(&self, state: &mut State, proposal: usize, index: usize) -> Option<()> {
        let Proposal { incarnation, has_promised, .. } = &mut state.proposals[proposal];
        let node = &mut state.nodes[index];
        let mut promise = incarnation.create_promise(TABLE);
        if self.bug == Some(Bug::IgnorePreviousId) {
            promise.previous_id = node.lists.get_latest_id(TABLE);
        }
        let is_asked = !has_promised[index] && incarnation.participants.contains_key(&NodeId(index as u32));
        (is_asked && node.lists.allows_promise(TABLE, node.promise.as_ref(), &promise)).then_some(())?;
        node.promise = Some(promise);
        node.is_non_voting = true;
        has_promised[index] = node.log.len() as u64 <= incarnation.tables[&TABLE].position.index;
        Some(())
    }

    fn store_proposal(&self, state: &mut State, proposal: usize) -> Option<()> {
        let Proposal { incarnation, known, replica, has_promised } = state.proposals.remove(proposal);
        (has_promised.iter().filter(|it| **it).count() > NODE_COUNT / 2).then_some(())?;
        match replica {
            Some(node) => self.merge_lists(state, node, &known.with_local_incarnation(&incarnation)),
            None if known.directory == state.directory => {
                state.directory.push(incarnation);
                state.leader_lists = known;
            }
            None => {}
        }
        Some(())
    }

    fn merge_lists(&self, state: &mut State, node: usize, other: &IncarnationLists) {
        let own = &state.nodes[node].lists;
        let has_incarnation = |holder: NodeId, id: (GroupId, u64)| match self.bug {
            Some(Bug::OrderById) => own.iter_table(TABLE).all(|it| id.1 < it.id),
            _ => own.list_first_missed_ids(&state.nodes[holder.0 as usize].lists).contains(&id),
        };
        let lists = own.merge_lists(other, has_incarnation);
        state.adopt_lists(node, lists);
    }

    fn read_directory(&self, state: &mut State, node: usize) {
        self.merge_lists(state, node, &state.leader_lists.clone());
        let own = &state.nodes[node].lists;
        let mut directory = state.directory.clone();
        if let Some(last) = directory.last_mut().filter(|_| self.bug == Some(Bug::KeepLateIncarnation)) {
            last.is_forced = true;
        }
        let lists = own.with_directory_list(directory);
        state.adopt_lists(node, lists);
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
        if state.reboot_count < self.max_reboot_count {
            actions.extend([1, 2].map(|node_count| Action::Reboot { node_count }));
            let action = if state.old_disks.is_some() { Action::RollBack } else { Action::CopyDisks };
            actions.extend(self.has_rollbacks.then_some(action));
        }
        for proposal in 0..state.proposals.len() {
            actions.push(Action::Store { proposal });
            actions.extend((0..NODE_COUNT).map(|node| Action::Promise { proposal, node }));
        }
        for (node, Node { lists, is_non_voting, .. }) in state.nodes.iter().enumerate() {
            actions.extend(
                (lists.directory.len() < state.directory.len()).then_some(Action::ReadDirectory(node)),
            );
            for peer in (0..NODE_COUNT).filter(|peer| *peer != node) {
                actions.extend((*lists != state.nodes[peer].lists).then_some(Action::Connect { node, peer }));
                let may_commit = !is_non_voting && state.commit_count < self.max_commit_count;
                actions.extend(may_commit.then_some(Action::Commit { leader: node, follower: peer }));
            }
            if !is_non_voting {
                continue;
            }
            actions.extend([Action::Vote(node), Action::Confirm(node)]);
            for variant in (0..4).filter(|_| state.incarnation_count < self.max_incarnation_count) {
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
                (!target.is_non_voting
                    && self.is_connected(old, leader, follower)
                    && source.log.len() >= target.log.len())
                .then_some(())?;
                state.has_lost_newer_history |= !source.log.starts_with(&old.newer_history);
                state.commit_count += 1;
                state.newer_history = [&source.log[..], &[state.commit_count]].concat();
                for node in [leader, follower] {
                    state.nodes[node].log = state.newer_history.clone();
                }
            }
            Action::CopyDisks => {
                state.old_disks = Some(ROLLED_BACK_NODES.map(|node| old.nodes[node].clone()).into())
            }
            Action::Reboot { node_count } => state.reboot_nodes(node_count),
            Action::RollBack => {
                state.nodes[..ROLLED_BACK_NODES.len()].clone_from_slice(old.old_disks.as_ref()?);
                state.newer_history.clear();
                state.has_rolled_back = true;
                state.reboot_nodes(ROLLED_BACK_NODES.len());
            }
            Action::Poll { node, is_local, is_third_silent } => self.poll_nodes(
                &mut state,
                node,
                is_local,
                &[0, 1, 2][..NODE_COUNT - usize::from(is_third_silent)],
            )?,
            Action::Promise { proposal, node } => self.promise_incarnation(&mut state, proposal, node)?,
            Action::Store { proposal } => self.store_proposal(&mut state, proposal)?,
            Action::ReadDirectory(node) => self.read_directory(&mut state, node),
            Action::Connect { node, peer } => self.merge_lists(&mut state, node, &old.nodes[peer].lists),
            Action::Vote(node) => {
                let latest = old.nodes[node].lists.iter_table(TABLE).next_back()?;
                let participants = Vec::from_iter(latest.participants.keys().map(|node| node.0 as usize));
                (old.nodes[node].promise.is_none() && latest.covers_runs(&old.list_runs(&participants)))
                    .then_some(())?;
                state.nodes[node].is_non_voting = false;
            }
            Action::Confirm(node) => {
                let is_confirming = |peer: usize| {
                    peer == node || (!old.nodes[peer].is_non_voting && self.is_connected(old, node, peer))
                };
                let is_free = old.nodes[node].promise.is_none() || self.bug == Some(Bug::BreakPromise);
                (is_free && (0..NODE_COUNT).all(is_confirming)).then_some(())?;
                state.nodes[node].log =
                    old.nodes.iter().map(|node| &node.log).max_by_key(|log| log.len())?.clone();
                state.nodes[node].is_non_voting = false;
            }
        }
        // Only a later rollback reads them.
        state.old_disks.take_if(|_| state.reboot_count == self.max_reboot_count);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(NO_LOSS, |_, state: &State| !state.has_lost_newer_history),
            Property::always(NO_SPLIT, |_, state: &State| {
                let can_connect = |(first, second): (usize, usize)| {
                    state.nodes[first].lists == state.nodes[second].lists || state.can_connect(first, second)
                };
                state.has_rolled_back || [(0, 1), (0, 2), (1, 2)].into_iter().all(can_connect)
            }),
            Property::sometimes(
                "the log commits while a replica has a superseded incarnation",
                |_, state: &State| {
                    let [first, second, third] = &state.nodes;
                    let is_newer =
                        |it: &Incarnation| first.lists.get_latest_id(TABLE).is_some_and(|id| it.id > id);
                    second.lists.iter_table(TABLE).next().is_some_and(|it| {
                        is_newer(it) && third.log.len() as u64 > it.tables[&TABLE].position.index
                    })
                },
            ),
        ];
        if self.has_rollbacks {
            properties.push(Property::sometimes(
                "a node joins a history that began without the directory",
                |_, state: &State| {
                    state.has_quarantined
                        && state.directory.is_empty()
                        && !state.newer_history.is_empty()
                        && state.nodes[2].log == state.newer_history
                },
            ));
        }
        properties
    }
}

fn check_model(model: LocalIncarnationModel, thread_count: usize) {
    let checker = model.checker().threads(thread_count).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn a_log_continues_safely_with_and_without_the_directory() {
    check_model(ROLLBACKS, 2);
}

#[test]
#[ignore = "takes minutes"]
fn a_log_continues_safely_after_two_reboots() {
    check_model(LocalIncarnationModel { max_reboot_count: 2, ..ROLLBACKS }, 4);
}

#[test]
#[ignore = "takes minutes"]
fn a_log_continues_safely_after_three_proposals() {
    check_model(LocalIncarnationModel { max_incarnation_count: 3, max_commit_count: 1, ..CRASHES }, 4);
}

#[test]
fn each_rule_of_local_incarnations_is_needed() {
    for (bug, model, property) in [
        (Bug::NoLocalPromises, CRASHES, NO_LOSS),
        (Bug::NoLocalPromises, CRASHES, NO_SPLIT),
        (Bug::NoDirectoryPromises, CRASHES, NO_LOSS),
        (Bug::BreakPromise, CRASHES, NO_LOSS),
        (Bug::IgnorePreviousId, CRASHES, NO_SPLIT),
        (Bug::KeepLateIncarnation, CRASHES, NO_SPLIT),
        (Bug::NoHandshake, ROLLBACKS, NO_LOSS),
    ] {
        let checker = LocalIncarnationModel { bug: Some(bug), ..model }.checker();
        let checker = checker.finish_when(HasDiscoveries::AnyOf([property].into())).spawn_bfs().join();
        let path = checker.discovery(property).unwrap_or_else(|| panic!("{bug:?} keeps: {property}"));
        println!("{bug:?}, {} states: {:?}", checker.unique_state_count(), path.into_actions());
    }
}

/// A search takes minutes to reach this depth.
#[test]
fn the_common_participants_decide_between_two_incarnations_if_a_rollback_has_lost_the_promises() {
    let continue_log = |is_third_silent| {
        [
            Action::Poll { node: 0, is_local: true, is_third_silent },
            Action::Promise { proposal: 0, node: 0 },
            Action::Promise { proposal: 0, node: 1 },
            Action::Store { proposal: 0 },
            Action::Vote(0),
        ]
    };
    let actions = [
        &[Action::CopyDisks, Action::Reboot { node_count: 2 }][..],
        &continue_log(false),
        &[Action::Connect { node: 2, peer: 0 }, Action::Commit { leader: 0, follower: 2 }, Action::RollBack],
        &continue_log(true),
        &[Action::Connect { node: 1, peer: 0 }, Action::Vote(1), Action::Commit { leader: 0, follower: 1 }],
        &[0, 1].map(|node| Action::Connect { node, peer: 2 }),
        &[Action::Commit { leader: 2, follower: 0 }],
    ];
    for bug in [None, Some(Bug::OrderById)] {
        let model = LocalIncarnationModel { bug, max_reboot_count: 2, ..ROLLBACKS };
        let take_step = |state: State, action| model.next_state(&state, action).unwrap_or(state);
        let state = actions.concat().into_iter().fold(model.init_states().remove(0), take_step);
        assert_eq!(state.has_lost_newer_history, bug.is_some());
    }
}
