//! A purge of one deleted row and one dropped column, beside a replica's move, a partition's fill, a late append and a
//! query of the version before the deletion.
//!
//! The table log is the real state machine. Of a node's files, the model keeps only whether they have a purged value.

use restow_state::table::{
    DeletionSummary, Publication, PurgeStep, SchemaChange, TableCommand, TableOptions, TableState,
};
use restow_types::{ColumnId, ColumnType, ContainerId, ContainerVersion, LogPosition, TableId, TableVersion};
use stateright::{Checker, Model, Property};

use crate::fixtures::*;

const NODE_COUNT: usize = 3;
/// It leads the container, and has the partition.
const LEADER: usize = 0;
const WRONG_ANSWER: &str = "a query misses a row of its version";
const REMAINING_VALUE: &str = "a finished purge has left a value";

/// A broken variant leaves out one of these.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    StartBeforeRewrite,
    ReplaceConstantsBeforeRewrite,
    FillReadsVersion,
    ErasureWaitsForFill,
    ErasureWaitsForUploads,
    RejectLateAppend,
    CheckLiveColumns,
    RepeatRounds,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Start,
    ReplaceConstants,
    Rewrite,
    Erase { has_answered: [bool; NODE_COUNT], has_erased: bool },
    Finished,
}

const NEW_ROUND: Phase = Phase::Erase { has_answered: [false; NODE_COUNT], has_erased: false };

/// It has the dropped column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum LateAppend {
    Unsent,
    Staged,
    Ended,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Partition {
    Empty,
    Filling { has_row: bool },
    Filled { has_row: bool },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Replica {
    has_replaced_value: bool,
    has_seen_attempt: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    table: TableState,
    phase: Phase,
    has_live_row: bool,
    has_live_column: bool,
    /// Whether a split point is the row's key.
    has_constant: bool,
    replicas: [Option<Replica>; NODE_COUNT],
    append: LateAppend,
    partition: Partition,
    /// What the leader has last read of the table log.
    knows_purged_version: bool,
    knows_purged_column: bool,
    has_wrong_answer: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    StartPurge,
    ReplaceConstants,
    Rewrite,
    Erase(usize),
    MoveReplica,
    ContinueAppend,
    ContinueFill,
    QueryPartition,
}

struct PurgeModel {
    broken_rule: Option<Rule>,
}

fn has_purged_first_version(table: &TableState) -> bool {
    table.get_snapshot().is_purged_since(TableVersion(0))
}

impl PurgeModel {
    fn follows(&self, rule: Rule) -> bool {
        self.broken_rule != Some(rule)
    }

    /// Returns `None` while the node waits.
    fn erase_node(&self, state: &mut State, node: usize) -> Option<()> {
        let Phase::Erase { mut has_answered, mut has_erased } = state.phase else { return None };
        if std::mem::replace(&mut has_answered[node], true) {
            return None;
        }
        if node == LEADER {
            if (state.append == LateAppend::Staged && self.follows(Rule::ErasureWaitsForUploads))
                || (!matches!(state.partition, Partition::Filled { .. })
                    && self.follows(Rule::ErasureWaitsForFill))
            {
                return None;
            }
            // A commit that has passed its check is not stopped by what the node reads later.
            state.knows_purged_column |= state.append != LateAppend::Staged
                && !state.table.get_snapshot().get_purged_columns().is_empty();
            state.knows_purged_version = has_purged_first_version(&state.table);
            if state.partition == (Partition::Filled { has_row: true }) {
                state.partition = Partition::Filled { has_row: false };
                has_erased = true;
            }
        }
        if let Some(replica) = state.replicas[node].as_mut().filter(|replica| !replica.has_seen_attempt) {
            *replica = Replica { has_replaced_value: false, has_seen_attempt: true };
            has_erased = true;
        }
        state.phase = if state.replicas[node].is_some()
            && state.has_live_column
            && self.follows(Rule::CheckLiveColumns)
        {
            Phase::Rewrite
        } else if has_answered.contains(&false) {
            Phase::Erase { has_answered, has_erased }
        } else if has_erased && self.follows(Rule::RepeatRounds) {
            NEW_ROUND
        } else {
            Phase::Finished
        };
        Some(())
    }
}

impl State {
    fn find_violation(&self) -> Option<&'static str> {
        let has_value = self.has_live_row
            || self.has_live_column
            || self.has_constant
            || self.replicas.iter().flatten().any(|replica| replica.has_replaced_value)
            || self.partition == (Partition::Filled { has_row: true });
        if self.has_wrong_answer {
            Some(WRONG_ANSWER)
        } else {
            (self.phase == Phase::Finished && has_value).then_some(REMAINING_VALUE)
        }
    }
}

impl Model for PurgeModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut table = TableState::new(TableId(0), create_schema(), TableOptions::default());
        let version = ContainerVersion(1);
        let deletions = Some(Box::new(DeletionSummary { version, targets: Default::default() }));
        let addition = SchemaChange::AddColumn {
            name: "y".to_owned(),
            column_type: ColumnType::Int64,
            logical_type: None,
        };
        for command in [
            TableCommand::Publish {
                container: ContainerId(0),
                publication: Publication { version, deletions, ..Publication::default() },
                position: LogPosition { term: TERM, index: 1 },
                appends: Vec::new(),
            },
            TableCommand::Alter { change: addition, request_id: 1 },
            TableCommand::Alter {
                change: SchemaChange::DropColumns { columns: vec![ColumnId(2)] },
                request_id: 2,
            },
        ] {
            table.apply(command).unwrap();
        }
        let replica = Some(Replica { has_replaced_value: false, has_seen_attempt: false });
        vec![State {
            table,
            phase: Phase::Start,
            has_live_row: true,
            has_live_column: true,
            has_constant: true,
            replicas: [replica, replica, None],
            append: LateAppend::Unsent,
            partition: Partition::Empty,
            knows_purged_version: false,
            knows_purged_column: false,
            has_wrong_answer: false,
        }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::StartPurge, Action::ReplaceConstants, Action::Rewrite, Action::MoveReplica]);
        actions.extend([Action::ContinueAppend, Action::ContinueFill, Action::QueryPartition]);
        actions.extend((0..NODE_COUNT).map(Action::Erase));
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match (action, state.phase) {
            (Action::StartPurge, Phase::Start) => {
                state.table.apply(TableCommand::Purge(PurgeStep::Start)).unwrap();
                state.phase = Phase::ReplaceConstants;
            }
            (Action::ReplaceConstants, Phase::ReplaceConstants) => {
                // Only the stored row shows that the constant is its key.
                state.has_constant &= !state.has_live_row;
                state.phase = Phase::Rewrite;
            }
            (Action::Rewrite, phase) => {
                let is_verified = state.table.get_snapshot().get_purged_view().is_some();
                match phase {
                    Phase::Rewrite if is_verified => state.phase = NEW_ROUND,
                    Phase::Start if !self.follows(Rule::StartBeforeRewrite) => state.has_constant = false,
                    Phase::ReplaceConstants if !self.follows(Rule::ReplaceConstantsBeforeRewrite) => {}
                    _ => return None,
                }
                let has_value =
                    std::mem::take(&mut state.has_live_row) | std::mem::take(&mut state.has_live_column);
                for replica in state.replicas.iter_mut().flatten() {
                    *replica = Replica {
                        has_replaced_value: replica.has_replaced_value || has_value,
                        has_seen_attempt: false,
                    };
                }
            }
            (Action::Erase(node), _) => self.erase_node(&mut state, node)?,
            (Action::MoveReplica, _) => {
                state.replicas[2] = Some(Replica { has_seen_attempt: false, ..state.replicas[1].take()? });
            }
            (Action::ContinueAppend, _) => {
                state.append = match state.append {
                    LateAppend::Unsent
                        if state.knows_purged_column && self.follows(Rule::RejectLateAppend) =>
                    {
                        LateAppend::Ended
                    }
                    LateAppend::Unsent => LateAppend::Staged,
                    LateAppend::Staged => {
                        state.has_live_column = true;
                        LateAppend::Ended
                    }
                    LateAppend::Ended => return None,
                };
            }
            (Action::ContinueFill, _) => {
                state.partition = match state.partition {
                    Partition::Empty => Partition::Filling { has_row: state.has_live_row },
                    Partition::Filling { has_row } => {
                        state.knows_purged_version |=
                            self.follows(Rule::FillReadsVersion) && has_purged_first_version(&state.table);
                        Partition::Filled { has_row }
                    }
                    Partition::Filled { .. } => return None,
                };
            }
            (Action::QueryPartition, _) if !state.knows_purged_version => {
                state.has_wrong_answer |= state.partition == (Partition::Filled { has_row: false });
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("promises hold", |_, state: &State| state.find_violation().is_none()),
            Property::sometimes("the purge finishes", |_, state: &State| {
                state.phase == Phase::Finished && state.append == LateAppend::Ended
            }),
        ]
    }
}

fn find_violation(broken_rule: Option<Rule>) -> Option<&'static str> {
    let checker = PurgeModel { broken_rule }.checker().spawn_bfs().join();
    println!("{broken_rule:?}: {} states", checker.unique_state_count());
    checker.assert_any_discovery("the purge finishes");
    checker.discovery("promises hold")?.last_state().find_violation()
}

#[test]
fn a_finished_purge_has_left_no_value_and_has_changed_no_answer() {
    assert_eq!(find_violation(None), None);
}

#[test]
fn each_rule_of_purges_is_needed() {
    for (rule, expected) in [
        (Rule::StartBeforeRewrite, WRONG_ANSWER),
        (Rule::FillReadsVersion, WRONG_ANSWER),
        (Rule::ReplaceConstantsBeforeRewrite, REMAINING_VALUE),
        (Rule::ErasureWaitsForFill, REMAINING_VALUE),
        (Rule::ErasureWaitsForUploads, REMAINING_VALUE),
        (Rule::RejectLateAppend, REMAINING_VALUE),
        (Rule::CheckLiveColumns, REMAINING_VALUE),
        (Rule::RepeatRounds, REMAINING_VALUE),
    ] {
        assert_eq!(find_violation(Some(rule)), Some(expected), "{rule:?}");
    }
}
