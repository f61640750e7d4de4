//! Write streams that follow the load, and source offsets, on the real state machines.
//!
//! One model is checked exhaustively with few steps, and at random with many. Each log is one ordered sequence, and a
//! leader that fails is a client that starts again.

use std::collections::BTreeSet;
use std::ops::Range;

use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use restow_state::container::{
    AppendRecord, Commit, CommitId, CommitKind, ContainerCommand, ContainerState, SourceCheck, SourceRange,
};
use restow_state::table::{
    HashRange, RecoveryCommand, RecoveryStep, SchemaChange, StreamCommand, TableCommand, TableInventory,
    TableOptions, TableState, hash_routing_key,
};
use restow_types::{ContainerId, ContainerVersion, ErrorKind, Lineage, LogPosition, TableId};
use stateright::{Checker, Model, Property};

use crate::fixtures::*;

const ROW_LIMIT: u64 = 2;
const FIRST_OFFSET: u64 = 10;
const POSITION: LogPosition = LogPosition { term: TERM, index: 1 };

/// An append of one row. Two with the same id are attempts of one.
#[derive(Clone, Debug)]
pub(crate) struct Request {
    pub key: &'static str,
    pub id: u32,
    pub offsets: Option<Range<u64>>,
}

impl Request {
    pub fn get_commit_id(&self) -> CommitId {
        CommitId::for_append(self.key, &self.id.to_string())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Phase {
    Unsent,
    Checked { container: usize, version: ContainerVersion, source_end: Option<u64> },
    Committed { container: usize },
    Acknowledged,
    Rejected,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct State {
    pub table: TableState,
    /// What a forced recovery of the table log returns to.
    pub old_table: TableState,
    pub containers: Vec<ContainerState>,
    pub phases: Vec<Phase>,
    event_count: usize,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Action {
    /// The client's snapshot can be of any age.
    CheckId {
        request: usize,
        container: usize,
    },
    Commit(usize),
    Publish(usize),
    SealEarly(ContainerId),
    ChangeStreams(StreamCommand),
    SaveTable,
    RecoverTable,
}

/// A rule that the model leaves out, to show that the check needs it.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Rule {
    RejectPendingContainers,
    RouteBySource,
    CutAtRepeatedOffsets,
    OutdateChecksInRecovery,
}

pub(crate) struct StreamModel {
    pub requests: Vec<Request>,
    pub max_event_count: usize,
    pub has_recoveries: bool,
    pub omitted_rule: Option<Rule>,
}

impl State {
    fn apply_to_table(&mut self, command: TableCommand) -> bool {
        let is_applied = self.table.apply(command).is_ok();
        for id in self.containers.len() as u32..self.table.get_container_count() {
            self.containers
                .push(ContainerState::new(self.table.get_container(ContainerId(id)).unwrap().definition));
        }
        is_applied
    }

    /// The container follows an early seal if the table log rejects it.
    fn publish_container(&mut self, index: usize) {
        let container = ContainerId(index as u32);
        let published = self.table.get_container(container).unwrap().publication.clone();
        let state = &self.containers[index];
        let is_published = self.apply_to_table(TableCommand::PublishDescendant {
            container,
            publication: state.get_publication_after(published.version),
            base_hash: published.manifest_hash,
            position: POSITION,
            appends: state.list_unpublished_appends(published.version),
        });
        if !is_published && published.is_sealed {
            self.containers[index].apply(TERM, ContainerCommand::Seal(Box::new(published))).unwrap();
        }
        for phase in self.phases.iter_mut().filter(|it| **it == Phase::Committed { container: index }) {
            *phase = if is_published { Phase::Acknowledged } else { Phase::Unsent };
        }
    }

    /// In the order of their row ids.
    pub fn list_published_appends(&self) -> Vec<AppendRecord> {
        let mut appends = Vec::new();
        for entry in &self.table.get_snapshot().containers {
            let records = self.containers[entry.definition.id.0 as usize].iter_append_records(None);
            appends.extend(records.filter(|it| it.receipt.version <= entry.publication.version));
        }
        appends.sort_by_key(|append| (append.receipt.container, append.receipt.version));
        appends
    }
}

impl StreamModel {
    fn check_id(&self, state: &State, request: usize, container: usize) -> Option<Phase> {
        let Request { key, offsets, .. } = &self.requests[request];
        let id = ContainerId(container as u32);
        let entry = state.table.get_container(id).ok()?;
        let is_routed = state.table.get_snapshot().options.create_stream_filter(key)(entry.stream);
        if self.omitted_rule != Some(Rule::RejectPendingContainers) {
            state.table.check_opened(id).ok()?;
        }
        let source_end = match (offsets, self.omitted_rule) {
            (None, _) => is_routed.then_some(None)?,
            (_, Some(Rule::RouteBySource)) => state.table.list_source_ends().get(*key).copied(),
            _ => state.table.check_source(id, key).ok()?,
        };
        if state.table.get_append_ids().find_recent_append(self.requests[request].get_commit_id()).is_some() {
            return Some(Phase::Acknowledged);
        }
        let version = entry.publication.version;
        (!state.containers[container].is_sealed()).then_some(Phase::Checked {
            container,
            version,
            source_end,
        })
    }

    fn commit_append(&self, state: &mut State, index: usize) -> Option<Phase> {
        let Phase::Checked { container, version, source_end } = state.phases[index] else { return None };
        let request = &self.requests[index];
        let source = request.offsets.clone().map(|offsets| SourceCheck {
            range: SourceRange { source: request.key.to_owned(), offsets },
            published_end: source_end,
        });
        let container_state = &mut state.containers[container];
        let mut sequences =
            (0..).map(|sequence| create_commit(sequence, CommitKind::Append, vec![describe_data(1)]));
        let commit = sequences.find(|commit| !container_state.is_upload_closed(commit.upload))?;
        let commit = Box::new(Commit { id: request.get_commit_id(), ..commit });
        let command = ContainerCommand::CommitAppend { commit, checked_version: version, source };
        Some(match container_state.apply(TERM, command).map_err(restow_types::Error::from) {
            Ok(_) => Phase::Committed { container },
            Err(error) if error.kind == ErrorKind::Conflict => Phase::Rejected,
            Err(_) => Phase::Unsent,
        })
    }

    /// Takes the steps of the table log's leader.
    fn recover_table(&self, state: &mut State) {
        let lineage = Lineage(state.event_count as u64);
        let definitions =
            state.containers.iter().map(|it| (it.get_definition().id, (*it.get_definition(), POSITION)));
        let container_count = state.containers.len() as u32;
        let inventory =
            TableInventory { container_count, containers: definitions.collect(), ..Default::default() };
        state.table = state.old_table.clone();
        if self.omitted_rule != Some(Rule::OutdateChecksInRecovery) {
            let checked_phases = state.phases.iter_mut().filter(|it| matches!(it, Phase::Checked { .. }));
            checked_phases.for_each(|phase| *phase = Phase::Unsent);
        }
        assert!(state.apply_to_table(TableCommand::Recover(RecoveryCommand::Start { lineage, inventory })));
        while let Some(recovery) = state.table.get_recovery().cloned() {
            for &container in recovery.pending_containers.iter().rev() {
                let published = state.table.get_container(container).unwrap().publication.clone();
                let container_state = &state.containers[container.0 as usize];
                let mut appends = container_state.list_unpublished_appends(published.version);
                let mut publication = container_state.get_publication();
                let is_retried = |append: &&AppendRecord| {
                    let recorded = state.table.get_append_ids().find_recent_append(append.id);
                    recorded.is_some_and(|it| it.append.receipt.container > container)
                };
                let repeated_version =
                    (state.table.find_repeated_offsets(container, publication.source_appends.iter()))
                        .filter(|_| self.omitted_rule != Some(Rule::CutAtRepeatedOffsets));
                let retried_versions = appends.iter().filter(is_retried).map(|it| it.receipt.version);
                if let Some(version) = retried_versions.chain(repeated_version).min() {
                    publication =
                        container_state.describe_early_seal(ContainerVersion(version.0 - 1)).unwrap();
                }
                let last_version = if published.is_sealed { published.version } else { publication.version };
                appends.retain(|append| append.receipt.version <= last_version);
                state.apply_to_table(TableCommand::ImportAppends { container, appends, is_last_page: false });
                let publication = Box::new(publication);
                let columns = Default::default();
                let step =
                    RecoveryStep::AdoptContainer { container, publication, position: POSITION, columns };
                state.apply_to_table(TableCommand::ContinueRecovery { lineage, step });
            }
            state.apply_to_table(TableCommand::ContinueRecovery {
                lineage,
                step: RecoveryStep::CompleteAndSeal,
            });
        }
        state.old_table = state.table.clone();
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        let snapshot = state.table.get_snapshot();
        let appends = state.list_published_appends();
        let ids = BTreeSet::from_iter(appends.iter().map(|append| append.id));
        if ids.len() != appends.len() || snapshot.get_row_count() != ids.len() as u64 {
            return Some("an append is stored twice");
        }
        let mut requests = self.requests.iter().zip(&state.phases);
        if requests
            .any(|(request, phase)| *phase == Phase::Acknowledged && !ids.contains(&request.get_commit_id()))
        {
            return Some("an acknowledged append is lost");
        }
        let mut ends = std::collections::BTreeMap::new();
        for append in &appends {
            let request = self.requests.iter().find(|request| request.get_commit_id() == append.id)?;
            let Some(offsets) = &request.offsets else { continue };
            if ends.insert(request.key.to_owned(), offsets.end).is_some_and(|end| end != offsets.start) {
                return Some("a source has a gap or a repeat");
            }
        }
        if ends != state.table.list_source_ends() {
            return Some("the stored offsets differ from the rows");
        }
        for hash in (0..8).map(|prefix| prefix << 29) {
            let mut owners =
                snapshot.containers.iter().rev().filter(|it| HashRange(it.stream).contains_hash(hash));
            if owners.next().is_none_or(|it| it.publication.is_sealed)
                || owners.any(|it| !it.publication.is_sealed)
            {
                return Some("a hash has other open containers than its last one");
            }
        }
        let range_count = snapshot.containers.list_row_ids().get_ranges().len();
        (range_count > snapshot.iter_open_containers().count() + 1)
            .then_some("sealed containers leave a hole")
    }
}

impl Model for StreamModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let options = TableOptions { container_rows: ROW_LIMIT, ..TableOptions::default() };
        let table = TableState::new(TableId(0), create_schema(), options);
        let phases = vec![Phase::Unsent; self.requests.len()];
        let containers = vec![create_container(ROW_LIMIT)];
        let mut state = State { old_table: table.clone(), table, containers, phases, event_count: 0 };
        state.apply_to_table(TableCommand::ChangeStreams(StreamCommand::ReserveContainers {
            pending_count: 1,
        }));
        state.apply_to_table(TableCommand::ChangeStreams(StreamCommand::PlanSplit {
            stream: 0,
            part_count: 2,
        }));
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (request, phase) in state.phases.iter().enumerate() {
            match phase {
                Phase::Unsent => {
                    actions.extend(
                        (0..state.containers.len()).map(|container| Action::CheckId { request, container }),
                    );
                }
                Phase::Checked { .. } => actions.push(Action::Commit(request)),
                Phase::Committed { container } => actions.push(Action::Publish(*container)),
                Phase::Acknowledged | Phase::Rejected => {}
            }
        }
        if state.event_count >= self.max_event_count {
            return;
        }
        let mut commands = vec![StreamCommand::Merge { stream: 0 }];
        for entry in state.table.get_snapshot().iter_open_containers() {
            actions.push(Action::SealEarly(entry.definition.id));
            if self.max_event_count > 3 && entry.stream < 7 {
                commands.push(StreamCommand::Split { container: entry.definition.id });
                commands.push(StreamCommand::PlanSplit { stream: entry.stream, part_count: 2 });
                commands.push(StreamCommand::Merge { stream: entry.stream.saturating_sub(1) / 2 });
            }
        }
        if self.max_event_count > 3 {
            commands.extend([
                StreamCommand::ReserveContainers { pending_count: 2 },
                StreamCommand::DiscardPending,
            ]);
            actions.push(Action::SaveTable);
        }
        actions.extend(commands.into_iter().map(Action::ChangeStreams));
        actions.extend(self.has_recoveries.then_some(Action::RecoverTable));
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        if let Action::CheckId { request, container } = action {
            let phase = self.check_id(previous, request, container)?;
            let mut state = previous.clone();
            state.phases[request] = phase;
            return Some(state);
        }
        let mut state = previous.clone();
        state.event_count += usize::from(!matches!(action, Action::Commit(_) | Action::Publish(_)));
        match action {
            Action::CheckId { .. } => unreachable!("handled above"),
            Action::Commit(request) => state.phases[request] = self.commit_append(&mut state, request)?,
            Action::Publish(container) => state.publish_container(container),
            Action::SealEarly(container) => _ = state.apply_to_table(TableCommand::SealEarly { container }),
            Action::ChangeStreams(command) => {
                state.apply_to_table(TableCommand::ChangeStreams(command));
                (state.table != previous.table).then_some(())?;
            }
            Action::SaveTable => state.old_table = state.table.clone(),
            Action::RecoverTable => self.recover_table(&mut state),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("promises hold", |model: &Self, state| model.find_violation(state).is_none())]
    }
}

/// Two attempts of one append, or the first batches of two consumers of one source.
fn create_model(has_source: bool, max_event_count: usize, omitted_rule: Option<Rule>) -> StreamModel {
    let requests = match has_source {
        true => [1, 2].map(|id| Request {
            key: "a",
            id,
            offsets: Some(FIRST_OFFSET..FIRST_OFFSET + u64::from(id)),
        }),
        false => [1, 1].map(|id| Request { key: "a", id, offsets: None }),
    };
    StreamModel { requests: requests.into(), max_event_count, has_recoveries: true, omitted_rule }
}

fn find_violation(model: StreamModel) -> Option<&'static str> {
    let checker = model.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    let path = checker.discovery("promises hold")?;
    println!("{:?}", path.clone().into_actions());
    checker.model().find_violation(path.last_state())
}

#[test]
fn no_order_of_splits_merges_seals_and_recoveries_repeats_or_loses_an_append() {
    assert_eq!(find_violation(create_model(false, 3, None)), None);
}

#[test]
fn no_order_of_them_lets_two_consumers_store_an_offset_twice() {
    assert_eq!(find_violation(create_model(true, 3, None)), None);
}

#[test]
fn no_order_of_them_leaves_a_gap_when_two_consumers_begin_at_different_offsets() {
    let find_gap = |omitted_rule| {
        let mut model = create_model(true, 3, omitted_rule);
        model.requests[1].offsets = Some(2 * FIRST_OFFSET..2 * FIRST_OFFSET + 1);
        find_violation(model)
    };
    assert_eq!(find_gap(None), None);
    assert_eq!(find_gap(Some(Rule::CutAtRepeatedOffsets)), Some("a source has a gap or a repeat"));
}

#[test]
fn each_rule_is_needed() {
    let find_omission = |has_source, rule| find_violation(create_model(has_source, 3, Some(rule)));
    assert_eq!(find_omission(false, Rule::RejectPendingContainers), Some("an append is stored twice"));
    assert_eq!(find_omission(false, Rule::OutdateChecksInRecovery), Some("an append is stored twice"));
    assert_eq!(find_omission(true, Rule::RouteBySource), Some("a source has a gap or a repeat"));
    assert_eq!(find_omission(true, Rule::CutAtRepeatedOffsets), Some("a source has a gap or a repeat"));
}

#[test]
fn long_random_histories_keep_the_promises() {
    let keys = ["a", "b", "c", "d", "e", "f"];
    assert!(BTreeSet::from_iter(keys.map(|key| hash_routing_key(key) >> 30)).len() > 2);
    let attempts =
        (0..24).map(|index| Request { key: keys[index % 6], id: index as u32 % 12, offsets: None });
    let batches = (0..24).map(|index: u32| {
        let start = FIRST_OFFSET + u64::from(index / 4);
        Request {
            key: keys[index as usize % 2],
            id: 100 + index,
            offsets: Some(start..start + 1 + u64::from(index / 2 % 2)),
        }
    });
    let requests = attempts.chain(batches).collect();
    let model = StreamModel { requests, max_event_count: 16, has_recoveries: true, omitted_rule: None };
    for seed in 0..300 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let mut state = model.init_states().remove(0);
        let mut history = Vec::new();
        loop {
            let mut actions = Vec::new();
            model.actions(&state, &mut actions);
            actions.shuffle(&mut random);
            let Some((next, action)) =
                actions.into_iter().find_map(|it| Some((model.next_state(&state, it.clone())?, it)))
            else {
                break;
            };
            state = next;
            history.push(action);
            assert_eq!(model.find_violation(&state), None, "seed {seed}: {history:?}");
        }
        assert!(state.phases[..24].iter().all(|phase| *phase == Phase::Acknowledged), "seed {seed}");
    }
}

fn create_split_table(part_count: u32) -> State {
    let mut state = create_model(false, 0, None).init_states().remove(0);
    for command in [
        StreamCommand::PlanSplit { stream: 0, part_count },
        StreamCommand::Split { container: ContainerId(0) },
    ] {
        assert!(state.apply_to_table(TableCommand::ChangeStreams(command)));
    }
    state
}

fn list_open_streams(table: &TableState) -> Vec<u32> {
    table.get_snapshot().iter_open_containers().map(|entry| entry.stream).collect()
}

#[test]
fn one_command_merges_idle_streams_and_their_empty_containers_leave_no_hole() {
    let mut state = create_split_table(8);
    assert_eq!(list_open_streams(&state.table), Vec::from_iter(7..15));
    state.apply_to_table(TableCommand::ChangeStreams(StreamCommand::Merge { stream: 1 }));
    assert_eq!(list_open_streams(&state.table), [11, 12, 13, 14, 1]);
    state.apply_to_table(TableCommand::ChangeStreams(StreamCommand::Merge { stream: 0 }));
    assert_eq!(list_open_streams(&state.table), [0]);
    assert_eq!(state.table.get_snapshot().containers.list_row_ids().get_ranges().len(), 1);
}

#[test]
fn a_seal_opens_a_placed_container_unless_that_shares_the_failed_nodes() {
    let mut state = create_model(false, 0, None).init_states().remove(0);
    state.apply_to_table(TableCommand::ChangeStreams(StreamCommand::PlanSplit { stream: 0, part_count: 1 }));
    state.apply_to_table(TableCommand::ChangeStreams(StreamCommand::ReserveContainers { pending_count: 2 }));
    for (container, nodes) in [(0, [1, 2, 3]), (1, [2, 3, 4]), (2, [3, 4, 5])] {
        let replicas = nodes.map(restow_types::NodeId).into();
        state.apply_to_table(TableCommand::SetReplicas {
            container: ContainerId(container),
            replicas,
            placement_version: 1,
        });
    }
    assert_eq!(
        state.table.get_snapshot().containers.count_entries(),
        1,
        "no reader sees a pending container"
    );
    state.apply_to_table(TableCommand::SealEarly { container: ContainerId(0) });
    let open_entry = state.table.get_snapshot().route_append("a").unwrap();
    assert_eq!((open_entry.definition.id, open_entry.needs_placement()), (ContainerId(2), false));
}

#[test]
fn a_fixed_number_of_streams_changes_only_from_one_and_on_request() {
    for (write_streams, expected) in [(1, vec![1, 2]), (2, vec![0, 1])] {
        let options = TableOptions { write_streams, ..TableOptions::default() };
        let mut table = TableState::new(TableId(0), create_schema(), options);
        let split_stream = |table: &mut TableState| {
            for command in [
                StreamCommand::PlanSplit { stream: 0, part_count: 2 },
                StreamCommand::Split { container: ContainerId(0) },
            ] {
                _ = table.apply(TableCommand::ChangeStreams(command));
            }
        };
        split_stream(&mut table);
        assert_eq!(list_open_streams(&table), Vec::from_iter(0..write_streams));
        let result =
            table.apply(TableCommand::Alter { change: SchemaChange::SetAutomaticStreams, request_id: 1 });
        assert_eq!(result.is_ok(), write_streams == 1);
        split_stream(&mut table);
        assert_eq!(list_open_streams(&table), expected);
    }
}

#[test]
fn offsets_outlast_an_expiry_and_return_with_lost_rows() {
    let requests =
        (0..3).map(|id| Request { key: "a", id, offsets: Some(u64::from(id + 10)..u64::from(id + 11)) });
    let model = StreamModel { requests: requests.collect(), ..create_model(true, 0, None) };
    let mut state = model.init_states().remove(0);
    for request in 0..3 {
        let container = state.table.get_snapshot().route_append("a").unwrap().definition.id.0 as usize;
        for action in
            [Action::CheckId { request, container }, Action::Commit(request), Action::Publish(container)]
        {
            state = model.next_state(&state, action).unwrap();
        }
    }
    state.apply_to_table(TableCommand::Recover(RecoveryCommand::ExpireContainer(ContainerId(0))));
    assert_eq!(state.table.list_source_ends()["a"], 13);
    let container = state.table.get_snapshot().route_append("a").unwrap().definition.id;
    state.apply_to_table(TableCommand::Recover(RecoveryCommand::DiscardContainer {
        container,
        lineage: Lineage(1),
    }));
    assert_eq!(state.table.list_source_ends()["a"], 12);
}
