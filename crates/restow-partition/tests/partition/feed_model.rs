//! A model of overlapping version reads and of the row feed, checked in every interleaving.
//!
//! A node reads through a relay, and either can have two reads in flight. A container stages two blocks, of one row each,
//! and commits them in any order. An early seal can discard a commit, whose offset the other block then takes. Parts
//! arrive at any time or never, and may have been split by a map that lacks the node's partition. One query runs.

use stateright::{Checker, HasDiscoveries, Model, Property};

const BLOCK_COUNT: usize = 2;
const READ_COUNT: usize = 2;
const PROPERTY: &str = "an answer is exact and current";

/// Each removes one rule of the design, and the checker must find a wrong answer.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    EarlierReadAnswersLaterQuery,
    RelayAnswersFromEarlierRead,
    AddPartAtItsCommit,
    AddAnyPart,
    CoverPartitionsThatPartOmits,
}

/// A table version is its number of rows.
type Version = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Read {
    #[default]
    NotStarted,
    Sent,
    /// With the first of the relay's reads that may answer it.
    AtRelay(usize),
    Answered(Version),
    Ended,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Part {
    #[default]
    Absent,
    Staged {
        names_partition: bool,
    },
    Added,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Query {
    #[default]
    NotStarted,
    /// With the first of the node's reads that may answer it.
    Waiting(usize),
    Confirmed(Version),
    Answered(Version, [Option<u8>; BLOCK_COUNT]),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// The block at each row offset. The first `version` are published.
    committed_blocks: [Option<u8>; BLOCK_COUNT],
    version: Version,
    relay_reads: [Read; READ_COUNT],
    node_reads: [Read; READ_COUNT],
    node_version: Version,
    parts: [Part; BLOCK_COUNT],
    /// For each covered offset, the block whose row the copy holds, if any.
    copy: [Option<Option<u8>>; BLOCK_COUNT],
    query: Query,
    /// The table's version when the query started.
    min_version: Version,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Commit(u8),
    Discard,
    Publish,
    Push { block: u8, names_partition: bool },
    AddPart { block: u8, offset: usize },
    Fill(usize),
    StartRelayRead,
    ReadTableLog(usize),
    StartNodeRead,
    AskRelay(usize),
    AnswerFromRelay { node_read: usize, relay_read: usize },
    EndNodeRead(usize),
    StartQuery,
    Scan,
}

fn count_started(reads: &[Read]) -> usize {
    reads.iter().filter(|read| **read != Read::NotStarted).count()
}

struct FeedModel(Option<Bug>);

impl FeedModel {
    fn has_bug(&self, bug: Bug) -> bool {
        self.0 == Some(bug)
    }

    fn find_first_read(&self, reads: &[Read], bug: Bug) -> usize {
        if self.has_bug(bug) { 0 } else { count_started(reads) }
    }
}

impl Model for FeedModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::Discard, Action::Publish, Action::StartRelayRead, Action::StartNodeRead]);
        actions.extend([Action::StartQuery, Action::Scan]);
        for block in 0..BLOCK_COUNT as u8 {
            actions.extend([Action::Commit(block), Action::Fill(block.into())]);
            actions.extend([false, true].map(|names_partition| Action::Push { block, names_partition }));
            actions.extend((0..BLOCK_COUNT).map(|offset| Action::AddPart { block, offset }));
        }
        for read in 0..READ_COUNT {
            actions.extend([Action::ReadTableLog(read), Action::AskRelay(read), Action::EndNodeRead(read)]);
            actions.extend(
                (0..READ_COUNT).map(|relay_read| Action::AnswerFromRelay { node_read: read, relay_read }),
            );
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        let committed_count = state.committed_blocks.iter().flatten().count();
        match action {
            Action::Commit(block) if !state.committed_blocks.contains(&Some(block)) => {
                next.committed_blocks[committed_count] = Some(block);
            }
            Action::Discard => next.committed_blocks[state.version as usize..].fill(None),
            Action::Publish => next.version = committed_count as Version,
            Action::Push { block, names_partition } if state.parts[block as usize] == Part::Absent => {
                next.parts[block as usize] = Part::Staged { names_partition };
            }
            Action::AddPart { block, offset } if state.copy[offset].is_none() => {
                let Part::Staged { names_partition } = state.parts[block as usize] else { return None };
                let is_published =
                    offset < state.node_version as usize || self.has_bug(Bug::AddPartAtItsCommit);
                let has_hash = state.committed_blocks[offset] == Some(block) || self.has_bug(Bug::AddAnyPart);
                if !(is_published
                    && has_hash
                    && (names_partition || self.has_bug(Bug::CoverPartitionsThatPartOmits)))
                {
                    return None;
                }
                next.copy[offset] = Some(names_partition.then_some(block));
                next.parts[block as usize] = Part::Added;
            }
            Action::Fill(offset) if offset < state.node_version as usize && state.copy[offset].is_none() => {
                next.copy[offset] = Some(state.committed_blocks[offset]);
            }
            Action::StartRelayRead => {
                *next.relay_reads.get_mut(count_started(&state.relay_reads))? = Read::Sent
            }
            Action::ReadTableLog(read) if state.relay_reads[read] == Read::Sent => {
                next.relay_reads[read] = Read::Answered(state.version);
            }
            Action::StartNodeRead => *next.node_reads.get_mut(count_started(&state.node_reads))? = Read::Sent,
            Action::AskRelay(read) if state.node_reads[read] == Read::Sent => {
                let first_read = self.find_first_read(&state.relay_reads, Bug::RelayAnswersFromEarlierRead);
                next.node_reads[read] = Read::AtRelay(first_read);
            }
            Action::AnswerFromRelay { node_read, relay_read } => {
                match (state.node_reads[node_read], state.relay_reads[relay_read]) {
                    (Read::AtRelay(first_read), answer @ Read::Answered(_)) if first_read <= relay_read => {
                        next.node_reads[node_read] = answer;
                    }
                    _ => return None,
                }
            }
            Action::EndNodeRead(read) => {
                let Read::Answered(version) = state.node_reads[read] else { return None };
                next.node_reads[read] = Read::Ended;
                next.node_version = state.node_version.max(version);
                if matches!(state.query, Query::Waiting(first_read) if first_read <= read) {
                    next.query = Query::Confirmed(next.node_version);
                }
            }
            Action::StartQuery if state.query == Query::NotStarted => {
                next.query = Query::Waiting(
                    self.find_first_read(&state.node_reads, Bug::EarlierReadAnswersLaterQuery),
                );
                next.min_version = state.version;
            }
            Action::Scan => {
                let Query::Confirmed(version) = state.query else { return None };
                let mut rows = [None; BLOCK_COUNT];
                for (row, covered) in rows.iter_mut().zip(state.copy).take(version.into()) {
                    *row = covered?;
                }
                next.query = Query::Answered(version, rows);
            }
            _ => return None,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(PROPERTY, |_, state: &State| match state.query {
                Query::Answered(version, rows) => {
                    version >= state.min_version
                        && rows[..version.into()] == state.committed_blocks[..version.into()]
                }
                _ => true,
            }),
            Property::sometimes(
                "pushed rows answer after a later read has overtaken one",
                |_, state: &State| {
                    matches!(state.query, Query::Answered(2, _))
                        && state.parts == [Part::Added; BLOCK_COUNT]
                        && state.node_reads == [Read::Sent, Read::Ended]
                },
            ),
        ]
    }
}

#[test]
fn every_answer_from_pushed_rows_is_exact_and_current() {
    let checker = FeedModel(None).checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_rule_of_the_feed_is_needed() {
    for bug in [
        Bug::EarlierReadAnswersLaterQuery,
        Bug::RelayAnswersFromEarlierRead,
        Bug::AddPartAtItsCommit,
        Bug::AddAnyPart,
        Bug::CoverPartitionsThatPartOmits,
    ] {
        let checker =
            FeedModel(Some(bug)).checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        assert!(checker.discovery(PROPERTY).is_some(), "{bug:?}");
    }
}
