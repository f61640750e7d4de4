//! A log of three replicas whose majority returns to old disks or is forced, and a node that returns with the lost history.
//!
//! `recovery_model` checks votes and acknowledgements, so here a commit is one step of two nodes. Any two may continue
//! without the third, which is weaker than the real gate. Each node also has a copy of the log's state, such as the table
//! names, which it takes from any peer that has a longer one.

use stateright::{Model, Property};

const NODE_COUNT: usize = 3;
/// The node that keeps its disk in a rollback.
const SPARED_NODE: usize = 2;
const TERMS_PER_EPOCH: u8 = 64;
const TERM_GAP: u8 = 6;

#[derive(Clone, Copy, PartialEq)]
pub enum HistoryDesign {
    /// A continuation skips terms, and a forced recovery starts an epoch. A follower that notices a contradicted commit
    /// stops the log, but a snapshot does not show the entries that it replaces.
    TermGaps,
    Incarnations,
    /// Nodes with different incarnations still exchange messages.
    NoHandshake,
    /// A log continues although a node that answers knows a later commit.
    NoVeto,
    /// Of two histories that both have incarnations, the one with the later time wins, and clocks can be set back.
    ClockDecides,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Entry {
    term: u8,
    leader: u8,
    /// Unique, so that equal logs have equal contents.
    id: u8,
}

type Position = (u8, usize);

fn get_last_position(log: &[Entry]) -> Position {
    (log.last().map_or(0, |entry| entry.term), log.len())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Incarnation {
    id: u8,
    branch: Position,
    is_forced: bool,
    /// A bit mask.
    participants: u8,
    time: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    term: u8,
    log: Vec<Entry>,
    copy: Vec<Entry>,
    incarnations: Vec<Incarnation>,
    /// It has restarted or stopped, and waits for a continuation or a forced recovery.
    is_non_voting: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    nodes: [Node; NODE_COUNT],
    old_disks: Option<Vec<Node>>,
    /// The log of the last commit since the latest rollback, continuation or forced recovery.
    newer_history: Option<Vec<Entry>>,
    commit_count: u8,
    copy_count: u8,
    continuation_count: u8,
    has_rolled_back: bool,
    has_quarantined: bool,
    /// The term of the lost log that has replaced the newer history.
    replacing_term: Option<u8>,
    has_forced_lost_history: bool,
    has_copied_lost_entry: bool,
    has_quarantined_newer_history: bool,
    /// Nodes that a forced recovery has named as lost have continued without its survivors. Neither history is the lost
    /// one then, and either may be quarantined.
    has_continued_beside_recovery: bool,
}

impl State {
    fn holds_newer_history(&self, node: usize) -> bool {
        self.newer_history.as_ref().is_some_and(|history| self.nodes[node].log.starts_with(history))
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Commit {
        leader: usize,
        follower: usize,
        is_new_term: bool,
    },
    CopyState {
        node: usize,
        source: usize,
    },
    CopyDisks,
    /// The first two nodes restart from their old disks.
    RollBack,
    /// `nodes` have restarted together, and the others are silent.
    Continue {
        nodes: u8,
        variant: u8,
    },
    Force {
        nodes: u8,
    },
    Connect {
        node: usize,
        peer: usize,
    },
}

#[derive(Clone, Copy)]
pub struct HistoryModel {
    pub design: HistoryDesign,
    pub max_commits: u8,
    pub max_copies: u8,
    /// Forced recoveries count too.
    pub max_continuations: u8,
}

fn iter_members(nodes: u8) -> impl Iterator<Item = usize> + Clone {
    (0..NODE_COUNT).filter(move |node| nodes >> node & 1 == 1)
}

impl HistoryModel {
    fn is_connected(&self, state: &State, first: usize, second: usize) -> bool {
        self.design == HistoryDesign::NoHandshake
            || state.nodes[first].incarnations == state.nodes[second].incarnations
    }

    fn commit(&self, state: &mut State, leader: usize, follower: usize, is_new_term: bool) -> Option<()> {
        let [source, target] = [leader, follower].map(|node| state.nodes[node].clone());
        let last = source.log.last()?;
        let is_leading = usize::from(last.leader) == leader && last.term == source.term.max(target.term);
        let may_commit = !source.is_non_voting
            && !target.is_non_voting
            && self.is_connected(state, leader, follower)
            && get_last_position(&source.log) >= get_last_position(&target.log)
            && (is_new_term || is_leading);
        may_commit.then_some(())?;
        if state.newer_history.as_ref().is_some_and(|history| !source.log.starts_with(history)) {
            state.replacing_term = Some(last.term);
        }
        let term = source.term.max(target.term) + u8::from(is_new_term);
        state.commit_count += 1;
        let log = [&source.log[..], &[Entry { term, leader: leader as u8, id: state.commit_count }]].concat();
        for node in [leader, follower] {
            state.nodes[node].term = term;
            state.nodes[node].log = log.clone();
        }
        state.newer_history = Some(log);
        Some(())
    }

    /// Returns the member with the best log, if all of `nodes` are connected.
    fn find_source(&self, state: &State, nodes: u8) -> Option<Node> {
        let source = iter_members(nodes).max_by_key(|node| get_last_position(&state.nodes[*node].log))?;
        iter_members(nodes)
            .all(|node| self.is_connected(state, node, source))
            .then(|| state.nodes[source].clone())
    }

    fn start_incarnation(&self, state: &mut State, nodes: u8, mut source: Node, is_clock_set_back: bool) {
        state.continuation_count += 1;
        if self.design != HistoryDesign::TermGaps {
            let id = state.continuation_count;
            let time = if is_clock_set_back { 0 } else { id };
            let branch = get_last_position(&source.log);
            source.incarnations.push(Incarnation { id, branch, is_forced: false, participants: nodes, time });
        }
        for node in iter_members(nodes) {
            let copy = std::mem::take(&mut state.nodes[node].copy);
            state.nodes[node] = Node { copy, is_non_voting: false, ..source.clone() };
        }
        state.newer_history = None;
    }

    /// `variant` selects the random part of the term gap, or whether the clock has been set back.
    fn continue_log(&self, state: &mut State, nodes: u8, variant: u8) -> Option<()> {
        let mut source = self.find_source(state, nodes)?;
        let members = iter_members(nodes).map(|node| &state.nodes[node]);
        source.term = members.clone().map(|node| node.term).max()?;
        let is_vetoed =
            members.clone().any(|node| get_last_position(&node.copy) > get_last_position(&source.log));
        match self.design {
            HistoryDesign::TermGaps => source.term += TERM_GAP * (1 + variant),
            HistoryDesign::NoVeto => {}
            _ if is_vetoed => return None,
            _ => {}
        }
        // Two majorities share a node, so only a forced recovery can have none of `nodes`.
        let mut incarnations = state.nodes.iter().flat_map(|node| &node.incarnations);
        state.has_continued_beside_recovery |=
            incarnations.any(|it| it.participants & nodes == 0 && !source.incarnations.contains(it));
        self.start_incarnation(state, nodes, source, variant == 1);
        Some(())
    }

    /// The log takes over the longest copy of its state.
    fn force_log(&self, state: &mut State, nodes: u8) -> Option<()> {
        let mut source = self.find_source(state, nodes)?;
        let members = iter_members(nodes).map(|node| &state.nodes[node]);
        let terms = members.clone().map(|node| node.term.max(get_last_position(&node.copy).0));
        source.term = (terms.max()? / TERMS_PER_EPOCH + 1) * TERMS_PER_EPOCH;
        let copy = members.map(|node| node.copy.clone()).max_by_key(Vec::len)?;
        if copy.len() > source.log.len() {
            source.log = copy;
        }
        if iter_members(nodes).any(|node| state.holds_newer_history(node)) {
            state.has_forced_lost_history |= !source.log.starts_with(state.newer_history.as_ref()?);
        }
        let entry = Entry { term: source.term, leader: NODE_COUNT as u8, id: 100 + state.continuation_count };
        self.start_incarnation(state, nodes, source, false);
        for node in iter_members(nodes) {
            state.nodes[node].log.push(entry);
            state.nodes[node].incarnations.last_mut().into_iter().for_each(|it| it.is_forced = true);
        }
        // The nodes that the operator names as lost are down.
        iter_members(!nodes).for_each(|node| state.nodes[node].is_non_voting = true);
        Some(())
    }

    /// Decides between two histories as `restow_types::directory::HistoryDifference::is_superseded` does.
    fn is_superseded(&self, state: &State, own: &[Incarnation], other: &[Incarnation]) -> bool {
        let Some(last) = own.last() else { return true };
        // A forced recovery names the other nodes as lost.
        let list_participants = |list: &[Incarnation]| {
            list.iter()
                .fold(0, |nodes, it| if it.is_forced { it.participants } else { nodes | it.participants })
        };
        let common = list_participants(own) & list_participants(other);
        if common == 0 || self.design == HistoryDesign::ClockDecides {
            return other.last().is_some_and(|it| (last.time, last.id) < (it.time, it.id));
        }
        let moved = iter_members(common).filter(|node| state.nodes[*node].incarnations.contains(&other[0]));
        moved.count() > common.count_ones() as usize / 2
    }

    fn connect(&self, state: &mut State, node: usize, peer: usize) -> Option<()> {
        let [own, other] = [node, peer].map(|node| state.nodes[node].incarnations.clone());
        let common_count = own.iter().zip(&other).take_while(|(left, right)| left == right).count();
        let [lost, missed] = [&own, &other].map(|list| &list[common_count..]);
        (!missed.is_empty() && self.is_superseded(state, lost, missed)).then_some(())?;
        let limit = lost.iter().chain(missed).map(|incarnation| incarnation.branch).min()?;
        let Node { log, copy, .. } = &state.nodes[node];
        let is_past_branch = get_last_position(log).max(get_last_position(copy)) > limit;
        if is_past_branch || missed.iter().any(|incarnation| incarnation.is_forced) {
            state.has_quarantined |= is_past_branch;
            if state.holds_newer_history(node) {
                state.has_quarantined_newer_history |= !state.has_continued_beside_recovery;
                state.newer_history = None;
            }
            // The emptied replica votes once it has the best log. Beside another non-voting one, the gate requires a
            // continuation; the model does so only after a rollback.
            let sources = state.nodes.iter().filter(|source| source.incarnations == other);
            let is_non_voting = state.has_rolled_back
                && (0..NODE_COUNT).any(|other| other != node && state.nodes[other].is_non_voting);
            let source = sources.max_by_key(|source| get_last_position(&source.log))?;
            state.nodes[node] = Node {
                copy: Vec::new(),
                is_non_voting: is_non_voting || source.is_non_voting,
                ..source.clone()
            };
        }
        state.nodes[node].incarnations = other;
        Some(())
    }

    fn copy_state(&self, state: &mut State, node: usize, source: usize) -> Option<()> {
        let Node { log, copy, is_non_voting, .. } = &state.nodes[source];
        let copy = if log.len() > copy.len() && !is_non_voting { log } else { copy }.clone();
        (self.is_connected(state, node, source) && copy.len() > state.nodes[node].copy.len()).then_some(())?;
        if state.holds_newer_history(node) {
            state.has_copied_lost_entry |= !state.newer_history.as_ref()?.starts_with(&copy);
        }
        state.nodes[node].copy = copy;
        state.copy_count += 1;
        Some(())
    }
}

impl Model for HistoryModel {
    type State = State;
    type Action = Action;

    /// Node 0 leads term 1, and every node has its first entry.
    fn init_states(&self) -> Vec<State> {
        let log = vec![Entry { term: 1, leader: 0, id: 0 }];
        let node = Node { term: 1, copy: log.clone(), log, ..Node::default() };
        vec![State { nodes: std::array::from_fn(|_| node.clone()), ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for first in 0..NODE_COUNT {
            for second in (0..NODE_COUNT).filter(|second| *second != first) {
                if state.copy_count < self.max_copies {
                    actions.push(Action::CopyState { node: first, source: second });
                }
                actions.push(Action::Connect { node: first, peer: second });
                if state.commit_count < self.max_commits {
                    let commit =
                        |is_new_term| Action::Commit { leader: first, follower: second, is_new_term };
                    actions.extend([false, true].map(commit));
                }
            }
        }
        if !state.has_rolled_back {
            actions.push(if state.old_disks.is_some() { Action::RollBack } else { Action::CopyDisks });
        }
        for nodes in (1..1 << NODE_COUNT).filter(|_| state.continuation_count < self.max_continuations) {
            actions.push(Action::Force { nodes });
            if iter_members(nodes).count() > NODE_COUNT / 2 {
                let has_variant = self.design == HistoryDesign::TermGaps || state.continuation_count > 0;
                actions
                    .extend((0..=u8::from(has_variant)).map(|variant| Action::Continue { nodes, variant }));
            }
        }
    }

    fn next_state(&self, old: &State, action: Action) -> Option<State> {
        let mut state = old.clone();
        match action {
            Action::Commit { leader, follower, is_new_term } => {
                self.commit(&mut state, leader, follower, is_new_term)?
            }
            Action::CopyState { node, source } => self.copy_state(&mut state, node, source)?,
            Action::CopyDisks => state.old_disks = Some(old.nodes[..SPARED_NODE].to_vec()),
            Action::RollBack => {
                for (node, disk) in state.old_disks.take()?.into_iter().enumerate() {
                    state.nodes[node] = Node { is_non_voting: true, ..disk };
                }
                state.has_rolled_back = true;
                state.newer_history = None;
            }
            Action::Continue { nodes, variant } => self.continue_log(&mut state, nodes, variant)?,
            Action::Force { nodes } => self.force_log(&mut state, nodes)?,
            Action::Connect { node, peer } => self.connect(&mut state, node, peer)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always("no lost log wins an election", |_, state: &State| {
                state.replacing_term.is_none_or(|term| term >= TERMS_PER_EPOCH)
            }),
            Property::always("no lost forced recovery is followed", |_, state: &State| {
                state.replacing_term.is_none_or(|term| term < TERMS_PER_EPOCH)
            }),
            Property::always("no forced recovery adopts a lost history", |_, state: &State| {
                !state.has_forced_lost_history
            }),
            Property::always("no node copies a lost entry", |_, state: &State| !state.has_copied_lost_entry),
        ];
        if self.design != HistoryDesign::TermGaps {
            properties.push(Property::always("no newer history is quarantined", |_, state: &State| {
                !state.has_quarantined_newer_history
            }));
            properties.push(Property::sometimes("a node joins after its quarantine", |_, state: &State| {
                state.has_quarantined && (0..NODE_COUNT).all(|node| state.holds_newer_history(node))
            }));
        }
        properties
    }
}
