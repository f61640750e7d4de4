//! The real directory commits incarnations at any time after their polls, while its log may continue without them.

use restow_state::directory::{
    DirectoryBranch, DirectoryCommand, DirectoryState, Incarnation, RecoveryCommand, StartIncarnation,
    TableBranch,
};
use restow_types::{LogPosition, NodeId, TableId};
use stateright::{Checker, Model, Property};

use crate::directory::create_directory;

const NO_QUARANTINE: &str = "a node that was silent in the polls is past no branch that it adopts";
const MAX_ENTRY_COUNT: u64 = 5;
const MAX_POLL_COUNT: u64 = 2;

fn wrap_command(command: StartIncarnation) -> DirectoryCommand {
    DirectoryCommand::Recover(RecoveryCommand::StartIncarnation(Box::new(command), None))
}

fn create_command(directory: &DirectoryState, incarnation: Incarnation) -> StartIncarnation {
    StartIncarnation {
        known: directory.get_incarnations().to_vec(),
        replica_runs: incarnation.participants.clone(),
        incarnation,
        copied_versions: Default::default(),
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    directory: DirectoryState,
    last: LogPosition,
    proposals: Vec<StartIncarnation>,
    poll_count: u64,
    /// What the silent node has read.
    known_position: LogPosition,
    known_incarnation_count: usize,
    has_quarantined: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Poll,
    CommitProposal(usize),
    CommitOtherCommand,
    ReadDirectory,
}

struct DirectoryModel {
    rejects_late_incarnations: bool,
}

impl DirectoryModel {
    fn commit_command(&self, state: &mut State, command: DirectoryCommand) {
        state.last.index += 1;
        state.directory.apply(command).unwrap();
        if self.rejects_late_incarnations {
            state.directory.record_command_position(state.last);
        }
    }
}

impl Model for DirectoryModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            directory: create_directory(3),
            last: LogPosition { term: 1, index: 0 },
            proposals: Vec::new(),
            poll_count: 0,
            known_position: LogPosition::default(),
            known_incarnation_count: 0,
            has_quarantined: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.push(Action::ReadDirectory);
        actions.extend((state.poll_count < MAX_POLL_COUNT).then_some(Action::Poll));
        if state.last.index < MAX_ENTRY_COUNT {
            actions.push(Action::CommitOtherCommand);
            actions.extend((0..state.proposals.len()).map(Action::CommitProposal));
        }
    }

    fn next_state(&self, old: &State, action: Action) -> Option<State> {
        let mut state = old.clone();
        match action {
            Action::Poll => {
                state.poll_count += 1;
                let incarnation = Incarnation {
                    id: state.poll_count,
                    participants: [0, 1].map(|node| (NodeId(node), state.poll_count)).into(),
                    directory: Some(DirectoryBranch { position: old.last, ..DirectoryBranch::default() }),
                    ..Incarnation::default()
                };
                state.proposals.push(create_command(&old.directory, incarnation));
            }
            Action::CommitProposal(index) => {
                self.commit_command(&mut state, wrap_command(old.proposals[index].clone()))
            }
            Action::CommitOtherCommand => self.commit_command(
                &mut state,
                DirectoryCommand::SetNodeLiveness { node: NodeId(0), is_dead: false },
            ),
            Action::ReadDirectory => {
                let incarnations = old.directory.get_incarnations();
                let mut branches =
                    incarnations[old.known_incarnation_count..].iter().filter_map(|it| it.directory);
                state.has_quarantined |= branches.any(|branch| old.known_position > branch.position);
                state.known_incarnation_count = incarnations.len();
                state.known_position = old.last;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_QUARANTINE, |_, state: &State| !state.has_quarantined),
            Property::sometimes("the node adopts two incarnations", |_, state: &State| {
                state.known_incarnation_count == 2
            }),
        ]
    }
}

#[test]
fn an_incarnation_of_the_directory_must_be_the_first_command_after_its_branch() {
    let check_model =
        |rejects_late_incarnations| DirectoryModel { rejects_late_incarnations }.checker().spawn_bfs().join();
    check_model(true).assert_properties();
    check_model(false).assert_any_discovery(NO_QUARANTINE);
}

#[test]
fn an_incarnation_is_void_for_a_table_that_has_had_another_since_its_poll_unless_it_is_forced() {
    for (is_forced, expected_tables) in [(false, vec![TableId(1)]), (true, vec![TableId(0), TableId(1)])] {
        let mut directory = create_directory(3);
        let commands = [1, 2].map(|table_count| {
            let tables = (0..table_count).map(|id| (TableId(id), TableBranch::default())).collect();
            create_command(
                &directory,
                Incarnation { id: table_count.into(), tables, is_forced, ..Incarnation::default() },
            )
        });
        commands.into_iter().for_each(|command| directory.apply(wrap_command(command)).unwrap());
        assert_eq!(Vec::from_iter(directory.get_incarnations()[1].tables.keys().copied()), expected_tables);
    }
}
