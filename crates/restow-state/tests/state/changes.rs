//! Concurrent changes of one key, on the real state machines, while streams split, merge, seal and recover.
//!
//! The model of `streams` has the steps of an append. This one adds what a change reads and deletes. No change waits for a
//! turn, since safety must not depend on one.

use std::collections::BTreeMap;

use restow_state::container::{
    Change, Commit, CommitKind, ContainerCommand, DeletionBlock, SourceCheck, SourceRange,
};
use restow_state::table::{CHANGE_SOURCE, DeletionPosition, Publication, TableCommand};
use restow_types::{ContainerId, ContainerVersion, ErrorKind, Lineage, RowIdSet};
use stateright::{Checker, Model, Property};

use crate::fixtures::*;
use crate::streams::{self, Phase, Request, Rule, StreamModel};

#[derive(Clone, Copy, PartialEq)]
enum Statement {
    /// Adds 1 to the key's value, or inserts the value 1.
    Merge,
    Delete,
}

/// A row is named by the commit that has added it.
type Row = (DeletionPosition, u64);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Reads {
    change_count: Option<u64>,
    rows: Option<Vec<Row>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    appends: streams::State,
    reads: Vec<Reads>,
    /// The rows that each commit deletes, and the value that it adds.
    effects: BTreeMap<DeletionPosition, (Vec<Row>, Option<u64>)>,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    ReadCount(usize),
    ReadRows(usize),
    Append(streams::Action),
}

struct ChangeModel {
    streams: StreamModel,
    /// The first has committed in the initial state.
    statements: [Statement; 3],
    /// The rule is that a change reads the count first.
    reads_rows_first: bool,
}

impl State {
    /// Reads as a query does: the published rows, less the deletion blocks up to the snapshot's position.
    fn list_rows(&self) -> Vec<Row> {
        let snapshot = self.appends.table.get_snapshot();
        let is_published = |position: &DeletionPosition| {
            snapshot
                .get_container(position.container)
                .is_some_and(|it| position.version <= it.publication.version)
        };
        let published = self.effects.iter().filter(|(position, _)| is_published(position));
        let mut rows =
            Vec::from_iter(published.filter_map(|(position, (_, value))| Some((*position, (*value)?))));
        for entry in snapshot.iter_deletion_holders() {
            let container = entry.definition.id;
            for block in self.appends.containers[container.0 as usize].get_deletion_blocks() {
                let position = DeletionPosition { container, version: *block.versions.start() };
                if is_published(&position)
                    && Some(position) <= snapshot.get_deletion_view().map(|it| it.position)
                {
                    rows.retain(|row| !self.effects[&position].0.contains(row));
                }
            }
        }
        rows
    }
}

impl ChangeModel {
    fn new(statements: [Statement; 2], omitted_rule: Option<Rule>, reads_rows_first: bool) -> Self {
        let requests = (0..3).map(|id| Request { key: CHANGE_SOURCE, id, offsets: Some(0..1) }).collect();
        let streams = StreamModel { requests, max_event_count: 2, has_recoveries: true, omitted_rule };
        Self { streams, statements: [Statement::Merge, statements[0], statements[1]], reads_rows_first }
    }

    fn commit_change(&self, state: &mut State, index: usize) -> Option<()> {
        let Phase::Checked { container, version, source_end } = state.appends.phases[index] else {
            return None;
        };
        let Reads { change_count, rows } = state.reads[index].clone();
        let rows = rows?;
        let value =
            (self.statements[index] == Statement::Merge).then(|| rows.first().map_or(1, |row| row.1 + 1));
        let container_state = &mut state.appends.containers[container];
        let create = |sequence| {
            create_commit(sequence, CommitKind::Append, Vec::from_iter(value.map(|_| describe_data(1))))
        };
        let commit = (0..).map(create).find(|commit| !container_state.is_upload_closed(commit.upload))?;
        let deletion_block = (!rows.is_empty()).then(|| DeletionBlock {
            id: get_block_id(commit.upload.sequence, 1),
            fingerprint: Default::default(),
            versions: ContainerVersion(0)..=ContainerVersion(0),
            targets: RowIdSet::for_containers(rows.iter().map(|row| row.0.container)),
            is_merged: false,
        });
        let change = Some(Change { deletion_blocks: Vec::from_iter(deletion_block), row_count: 1 });
        let commit = Box::new(Commit { id: self.streams.requests[index].get_commit_id(), change, ..commit });
        let source =
            Some(SourceCheck { range: SourceRange::for_change(change_count?), published_end: source_end });
        let earlier_version = container_state.get_version();
        let command = ContainerCommand::CommitAppend { commit, checked_version: version, source };
        state.appends.phases[index] =
            match container_state.apply(TERM, command).map_err(restow_types::Error::from) {
                Ok(_) => Phase::Committed { container },
                Err(error) if error.kind == ErrorKind::Conflict => Phase::Rejected,
                Err(_) => Phase::Unsent,
            };
        let version = container_state.get_version();
        if version > earlier_version {
            state.effects.insert(
                DeletionPosition { container: ContainerId(container as u32), version },
                (rows, value),
            );
        }
        Some(())
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        let published = state.appends.list_published_appends();
        let find_request =
            |id| self.streams.requests.iter().position(|request| request.get_commit_id() == id);
        let order = Vec::from_iter(published.iter().filter_map(|append| find_request(append.id)));
        let expected = order.iter().fold(None, |value: Option<u64>, index| {
            (self.statements[*index] == Statement::Merge).then(|| value.unwrap_or(0) + 1)
        });
        let is_lost =
            |(index, phase): (usize, &Phase)| *phase == Phase::Acknowledged && !order.contains(&index);
        match (&state.list_rows()[..], expected) {
            _ if state.appends.phases.iter().enumerate().any(is_lost) => {
                Some("an acknowledged change is lost")
            }
            ([_, _, ..], _) => Some("the key has two rows"),
            ([_], None) => Some("a deleted row has returned"),
            (rows, expected) if rows.first().map(|row| row.1) != expected => Some("an update is lost"),
            _ => None,
        }
    }
}

impl Model for ChangeModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut appends = self.streams.init_states().remove(0);
        appends.table.apply(TableCommand::EnableChanges).unwrap();
        appends.old_table = appends.table.clone();
        let state = State { appends, reads: vec![Reads::default(); 3], effects: BTreeMap::new() };
        let steps = [
            Action::ReadCount(0),
            Action::ReadRows(0),
            Action::Append(streams::Action::CheckId { request: 0, container: 0 }),
            Action::Append(streams::Action::Commit(0)),
            Action::Append(streams::Action::Publish(0)),
        ];
        vec![steps.into_iter().fold(state, |state, action| self.next_state(&state, action).unwrap())]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let mut append_actions = Vec::new();
        self.streams.actions(&state.appends, &mut append_actions);
        actions.extend(append_actions.into_iter().map(Action::Append));
        for (index, reads) in state.reads.iter().enumerate() {
            match (reads.change_count, &reads.rows) {
                (None, None) if self.reads_rows_first => actions.push(Action::ReadRows(index)),
                (None, _) => actions.push(Action::ReadCount(index)),
                (Some(_), None) => actions.push(Action::ReadRows(index)),
                _ => {}
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::ReadCount(index) => {
                state.reads[index].change_count = state.appends.table.get_change_count()
            }
            Action::ReadRows(index) => state.reads[index].rows = Some(previous.list_rows()),
            Action::Append(streams::Action::Commit(index)) => self.commit_change(&mut state, index)?,
            Action::Append(action) => state.appends = self.streams.next_state(&previous.appends, action)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("promises hold", |model: &Self, state| model.find_violation(state).is_none()),
            Property::sometimes("all commit", |_, state: &State| {
                state.appends.phases.iter().all(|phase| *phase == Phase::Acknowledged)
            }),
        ]
    }
}

fn find_violation(model: ChangeModel) -> Option<&'static str> {
    let checker = model.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_any_discovery("all commit");
    checker.model().find_violation(checker.discovery("promises hold")?.last_state())
}

#[test]
fn no_order_of_changes_seals_and_recoveries_loses_an_update_or_repeats_a_key() {
    for statements in [[Statement::Merge; 2], [Statement::Merge, Statement::Delete]] {
        assert_eq!(find_violation(ChangeModel::new(statements, None, false)), None);
    }
}

#[test]
fn each_rule_of_changes_is_needed() {
    let merges = [Statement::Merge; 2];
    assert_eq!(find_violation(ChangeModel::new(merges, None, true)), Some("the key has two rows"));
    let model = ChangeModel::new(merges, Some(Rule::CutAtRepeatedOffsets), false);
    assert_eq!(find_violation(model), Some("the key has two rows"));
}

#[test]
fn a_container_that_loses_rows_is_sealed_so_that_no_deletion_names_a_new_row() {
    let mut table =
        ChangeModel::new([Statement::Merge; 2], None, false).init_states().remove(0).appends.table;
    let container = ContainerId(0);
    let fence_term = table.get_witness_record(container).unwrap().fence_term;
    let publication = Publication::default();
    table.apply(TableCommand::Rewind { container, publication, fence_term, lineage: Lineage(7) }).unwrap();
    assert!(table.get_snapshot().containers[0].publication.is_sealed);
    assert_eq!(table.get_change_count(), Some(0));
    assert!(
        table.get_snapshot().route_append(CHANGE_SOURCE).is_some_and(|entry| !entry.publication.is_sealed)
    );
}
