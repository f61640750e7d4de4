//! Two deletions in two holders, either of which a forced recovery can lose at any step of their repetition, while the
//! table log's leader can fail. The table log is the real state machine, and a node has both ids in memory.

use restow_state::table::{
    DeletionSummary, Publication, RecoveryCommand, RepetitionStep, TableCommand, TableOptions, TableState,
};
use restow_types::{ContainerId, ContainerVersion, ContentHash, Lineage, LogPosition, TableId};
use stateright::{Checker, Model, Property};

use crate::fixtures::create_schema;

const ROW_COUNT: usize = 2;
const MAX_LOSS_COUNT: u64 = 3;
const MAX_FAILURE_COUNT: u8 = 2;
const NO_RETURNED_ROW: &str = "no readable version has a deleted row";

type RowFlags = [bool; ROW_COUNT];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Idle,
    Examined(Lineage, RowFlags),
    Started(Lineage, RowFlags),
    Committed(Lineage),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    table: TableState,
    /// The rows that each container deletes, by its id.
    held_rows: Vec<RowFlags>,
    phase: Phase,
    loss_count: u64,
    failure_count: u8,
}

impl State {
    fn list_returned_rows(&self) -> RowFlags {
        std::array::from_fn(|row| self.held_rows.iter().all(|rows| !rows[row]))
    }

    /// Each change fills its container.
    fn commit_deletion(&mut self, rows: RowFlags) {
        let container = self.table.get_snapshot().iter_open_containers().next().unwrap().definition.id;
        let version = ContainerVersion(1);
        let publication = Publication {
            version,
            manifest_hash: ContentHash::compute(b"change"),
            is_sealed: true,
            deletions: Some(Box::new(DeletionSummary { version, ..DeletionSummary::default() })),
            ..Publication::default()
        };
        let position = LogPosition { term: 1, index: 1 };
        self.table
            .apply(TableCommand::Publish { container, publication, position, appends: Vec::new() })
            .unwrap();
        assert_eq!(container.0 as usize, self.held_rows.len());
        self.held_rows.push(rows);
    }

    fn apply_step(&mut self, step: RepetitionStep) {
        self.table.apply(TableCommand::Recover(RecoveryCommand::RepeatDeletions(step))).unwrap();
    }
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Rewind(usize),
    Discard(usize),
    ContinueRepetition,
    FailLeader,
}

struct FenceModel {
    /// The broken variant removes the fence in whichever lineage is current.
    checks_lineage: bool,
}

impl Model for FenceModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let table = TableState::new(TableId(0), create_schema(), TableOptions::default());
        let mut state =
            State { table, held_rows: Vec::new(), phase: Phase::Idle, loss_count: 0, failure_count: 0 };
        state.table.apply(TableCommand::EnableChanges).unwrap();
        state.commit_deletion([true, false]);
        state.commit_deletion([false, true]);
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.push(Action::ContinueRepetition);
        actions.extend((state.failure_count < MAX_FAILURE_COUNT).then_some(Action::FailLeader));
        for (holder, rows) in state.held_rows.iter().enumerate() {
            if rows.contains(&true) && state.loss_count < MAX_LOSS_COUNT {
                actions.extend([Action::Rewind(holder), Action::Discard(holder)]);
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        let current_lineage = state.table.get_snapshot().lineage;
        match (&action, state.phase) {
            (&Action::Rewind(holder) | &Action::Discard(holder), _) => {
                state.loss_count += 1;
                state.held_rows[holder] = RowFlags::default();
                let container = ContainerId(holder as u32);
                let lineage = Lineage(state.loss_count);
                let fence_term = state.table.get_witness_record(container).unwrap().fence_term;
                let command = match action {
                    Action::Rewind(_) => TableCommand::Rewind {
                        container,
                        publication: Publication::default(),
                        fence_term,
                        lineage,
                    },
                    _ => TableCommand::Recover(RecoveryCommand::DiscardContainer { container, lineage }),
                };
                state.table.apply(command).unwrap();
            }
            (Action::FailLeader, _) => {
                state.failure_count += 1;
                state.phase = Phase::Idle;
            }
            (_, Phase::Idle) if !state.table.has_deletion_fence() => return None,
            (_, Phase::Idle) => state.phase = Phase::Examined(current_lineage, state.list_returned_rows()),
            (_, Phase::Examined(lineage, [false, false])) => state.phase = Phase::Committed(lineage),
            (_, Phase::Examined(lineage, rows)) => {
                state.apply_step(RepetitionStep::Start { row_count: rows.map(u64::from).iter().sum() });
                state.phase = Phase::Started(lineage, rows);
            }
            (_, Phase::Started(lineage, rows)) => {
                state.commit_deletion(rows);
                state.phase = Phase::Committed(lineage);
            }
            (_, Phase::Committed(lineage)) => {
                let lineage = if self.checks_lineage { lineage } else { current_lineage };
                state.apply_step(RepetitionStep::Finish { lineage });
                state.phase = Phase::Idle;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_RETURNED_ROW, |_, state: &State| {
                !state.table.is_readable() || !state.list_returned_rows().contains(&true)
            }),
            Property::sometimes("the table serves after every loss and failure", |_, state: &State| {
                state.table.is_readable()
                    && (state.loss_count, state.failure_count) == (MAX_LOSS_COUNT, MAX_FAILURE_COUNT)
            }),
        ]
    }
}

#[test]
fn no_order_of_losses_and_leader_failures_lets_a_deleted_row_be_read() {
    let checker = FenceModel { checks_lineage: true }.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn a_repetition_must_not_remove_the_fence_of_a_later_loss() {
    FenceModel { checks_lineage: false }.checker().spawn_bfs().join().assert_any_discovery(NO_RETURNED_ROW);
}
