//! Short histories, each just inside or just outside a promise.

use super::ViolationKind::{self, *};
use super::check_history;
use crate::history::rows::ExpectedAnswers;
use crate::history::{
    Entry, Error, ErrorKind, Event, Filter, Output, Query, RacingStatement, Receipt, Reorganization, Reply,
    Request, Row,
};

const RETENTION_US: u64 = 1_000_000;
const BATCH_ROW_COUNT: u64 = 3;

/// Runs one operation at a time.
#[derive(Clone)]
struct History(Vec<Entry>);

fn create_receipt(version: u64) -> Result<Reply, Error> {
    Ok(Reply::Committed(Receipt {
        version,
        container: 0,
        container_version: version,
        row_count: BATCH_ROW_COUNT,
    }))
}

fn create_error(kind: ErrorKind) -> Result<Reply, Error> {
    Err(Error::new(kind, "expected by the test"))
}

fn create_query(at_version: Option<u64>) -> Request {
    Request::Query(Query {
        filter: Filter::All,
        output: Output::Rows,
        at_version,
        no_pushdown: false,
        no_index: false,
    })
}

fn create_answer(version: u64, batches: &[u64], row_id_checksum: u64) -> Result<Reply, Error> {
    let mut answers = ExpectedAnswers::default();
    for batch in batches {
        (0..BATCH_ROW_COUNT).for_each(|position| answers.add_row(&Row::generate(*batch, position)));
    }
    Ok(Reply::Answered { version, answer: answers.get_answer(Output::Rows), row_id_checksum })
}

impl History {
    /// Has batch 1 at version 1, and batch 2 at version 2.
    fn new() -> Self {
        let event =
            Event::Start { seed: 0, version_retention_ms: RETENTION_US / 1000, wall_clock: String::new() };
        Self(vec![Entry { time_us: 0, event }])
            .add_append(1, create_receipt(1))
            .add_append(2, create_receipt(2))
    }

    fn add_operation(mut self, request: Request, duration_us: u64, result: Result<Reply, Error>) -> Self {
        let operation = self.0.len() as u64;
        let time_us = self.0[self.0.len() - 1].time_us + 1;
        self.0.push(Entry {
            time_us,
            event: Event::Request { operation, client: "test".to_owned(), request, has_short_timeout: false },
        });
        self.0.push(Entry { time_us: time_us + duration_us, event: Event::Reply { operation, result } });
        self
    }

    fn add_append(self, batch: u64, result: Result<Reply, Error>) -> Self {
        self.add_operation(Request::Append { batch, row_count: BATCH_ROW_COUNT }, 1, result)
    }

    fn add_query(self, version: u64, batches: &[u64]) -> Self {
        self.add_operation(create_query(None), 1, create_answer(version, batches, 0))
    }

    fn add_reorganization(self, base_version: u64, blocks: &str, result: Result<Reply, Error>) -> Self {
        self.add_reorganization_with(base_version, blocks, false, result)
    }

    fn add_reorganization_with(
        self,
        base_version: u64,
        blocks: &str,
        uses_reservation: bool,
        result: Result<Reply, Error>,
    ) -> Self {
        let reorganization = Reorganization {
            id: self.0.len() as u64,
            description: String::new(),
            plan_time_us: 0,
            container: 0,
            base_version,
            touched_blocks: blocks.chars().map(String::from).collect(),
            uses_reservation,
        };
        self.add_operation(Request::Reorganize(reorganization), 1, result)
    }

    fn add_verification(self, version: u64) -> Self {
        let reply = Reply::Verified { version, container_versions: vec![version], problems: Vec::new() };
        self.add_operation(Request::Verify { expects_corruption: false }, 1, Ok(reply))
    }

    #[track_caller]
    fn assert_violations(self, expected: &[ViolationKind]) {
        let verdict = check_history(&self.0);
        assert_eq!(
            verdict.violations.iter().map(|violation| violation.kind).collect::<Vec<_>>(),
            expected,
            "{verdict}"
        );
    }
}

#[test]
fn answer_must_hold_exactly_the_rows_of_its_version() {
    History::new().add_query(2, &[2, 1]).assert_violations(&[]);
    for batches in [&[1][..], &[1, 1], &[1, 2, 2], &[1, 2, 3]] {
        History::new().add_query(2, batches).assert_violations(&[WrongAnswer]);
    }
    History::new()
        .add_query(2, &[1, 2, 3])
        .add_append(3, create_receipt(3))
        .assert_violations(&[WrongAnswer]);
    let other_row_ids = create_answer(2, &[1, 2], 1);
    History::new()
        .add_query(2, &[1, 2])
        .add_operation(create_query(None), 1, other_row_ids)
        .assert_violations(&[WrongAnswer]);
}

#[test]
fn row_counts_name_lost_partial_and_repeated_appends() {
    for (row_count, expected) in [(3, &[][..]), (0, &[LostAppend]), (2, &[WrongAnswer]), (6, &[WrongAnswer])]
    {
        let reply = Reply::Counted { version: 2, row_counts: vec![(1, 3), (2, row_count)] };
        History::new().add_operation(Request::CountBatches, 1, Ok(reply)).assert_violations(expected);
    }
}

#[test]
fn append_of_unknown_outcome_may_appear_and_a_rejected_one_may_not() {
    let unknown = History::new().add_append(3, create_error(ErrorKind::OutcomeUnknown));
    unknown.clone().add_query(2, &[1, 2]).add_query(3, &[1, 2, 3]).assert_violations(&[]);
    unknown.add_query(3, &[1, 2, 3]).add_append(3, create_receipt(3)).assert_violations(&[]);
    let rejected =
        History::new().add_append(3, create_error(ErrorKind::Unavailable)).add_query(3, &[1, 2, 3]);
    rejected.clone().assert_violations(&[WrongAnswer]);
    rejected.add_append(3, create_receipt(3)).assert_violations(&[StaleVersion]);
}

#[test]
fn only_a_query_that_names_a_version_may_read_an_old_one() {
    History::new().add_query(1, &[1]).assert_violations(&[StaleVersion]);
    History::new().add_operation(create_query(Some(1)), 1, create_answer(1, &[1], 0)).assert_violations(&[]);
    History::new()
        .add_operation(create_query(Some(1)), 1, create_answer(2, &[1, 2], 0))
        .assert_violations(&[WrongAnswer]);
}

#[test]
fn retry_must_return_the_first_receipt() {
    History::new().add_append(1, create_receipt(1)).assert_violations(&[]);
    History::new().add_append(1, create_receipt(3)).assert_violations(&[InconsistentReceipt]);
    History::new()
        .add_operation(Request::ReuseId { batch: 1 }, 1, create_receipt(1))
        .assert_violations(&[InconsistentReceipt]);
}

#[test]
fn concurrent_reorganizations_conflict_exactly_when_they_overlap() {
    let history = History::new().add_reorganization(2, "ab", create_receipt(3));
    for (base_version, blocks, expected) in
        [(2, "c", &[][..]), (3, "bc", &[]), (2, "bc", &[OverlappingCommits])]
    {
        history
            .clone()
            .add_reorganization(base_version, blocks, create_receipt(4))
            .assert_violations(expected);
    }
    let add_conflict = |base_version, blocks| {
        history.clone().add_reorganization(base_version, blocks, create_error(ErrorKind::Conflict))
    };
    add_conflict(2, "bc").add_verification(3).assert_violations(&[]);
    add_conflict(2, "c").add_verification(3).assert_violations(&[UnjustifiedConflict]);
    add_conflict(3, "bc").add_verification(3).assert_violations(&[UnjustifiedConflict]);
    // No receipt names version 4, so a node has merged blocks.
    add_conflict(2, "c").add_verification(4).assert_violations(&[]);
    add_conflict(2, "c")
        .add_append(3, create_receipt(4))
        .add_verification(5)
        .assert_violations(&[UnjustifiedConflict]);
}

#[test]
fn reservation_of_an_organizer_justifies_a_conflict_only_on_a_block_that_both_reserve() {
    for (blocks, uses_reservation, holder, expected) in [
        ("ab", true, "organize: sort by key", &[][..]),
        ("bc", true, "organize: sort by key", &[UnjustifiedConflict]),
        ("ab", false, "organize: sort by key", &[UnjustifiedConflict]),
        ("ab", true, "reorganization 7", &[UnjustifiedConflict]),
    ] {
        let message = format!("block a of container 0 is reserved by another reorganization ({holder})");
        History::new()
            .add_reorganization_with(2, blocks, uses_reservation, Err(Error::conflict(message)))
            .add_verification(2)
            .assert_violations(expected);
    }
}

#[test]
fn table_is_listed_from_its_creation_until_its_drop() {
    let name = "table".to_owned();
    let created = History::new().add_operation(Request::Create { name: name.clone() }, 1, Ok(Reply::Done));
    let dropped = created.clone().add_operation(Request::Drop { name: name.clone() }, 1, Ok(Reply::Done));
    for (history, names) in [(&created, vec![name.clone()]), (&dropped, vec![])] {
        history
            .clone()
            .add_operation(Request::ListNames, 1, Ok(Reply::Listed { names }))
            .assert_violations(&[]);
    }
    for (history, names) in [(created, vec![]), (dropped, vec![name])] {
        history
            .add_operation(Request::ListNames, 1, Ok(Reply::Listed { names }))
            .assert_violations(&[WrongCatalog]);
    }
}

#[test]
fn query_may_fail_only_with_the_promised_errors() {
    for (kind, duration_us, expected) in [
        (ErrorKind::Overloaded, 1, &[][..]),
        (ErrorKind::VersionExpired, RETENTION_US, &[]),
        (ErrorKind::VersionExpired, RETENTION_US - 1, &[EarlyExpiry]),
        (ErrorKind::Corruption, 1, &[UnexpectedError]),
        (ErrorKind::OutcomeUnknown, 1, &[UnexpectedError]),
    ] {
        History::new()
            .add_operation(create_query(None), duration_us, create_error(kind))
            .assert_violations(expected);
    }
}

#[test]
fn request_may_be_unavailable_only_while_availability_is_not_required() {
    let add_event = |mut history: History, is_required| {
        let time_us = history.0[history.0.len() - 1].time_us + 1;
        history.0.push(Entry { time_us, event: Event::AvailabilityRequired(is_required) });
        history
    };
    for kind in [ErrorKind::Unavailable, ErrorKind::Overloaded, ErrorKind::OutcomeUnknown] {
        let history = add_event(History::new(), true);
        history.clone().add_append(3, create_error(kind)).assert_violations(&[UnjustifiedFailure]);
        add_event(history, false).add_append(3, create_error(kind)).assert_violations(&[]);
    }
}

#[test]
fn racing_statements_need_a_serial_order() {
    use RacingStatement::{Create, Drop, Insert, Rename, Select};

    let is_linearizable = |statements: Vec<(RacingStatement, Result<Reply, Error>)>| {
        let first = (Create { name: 0, value: 1 }, Ok(Reply::Done));
        let history =
            [first].into_iter().chain(statements).fold(History::new(), |history, (statement, result)| {
                history.add_operation(Request::Race { round: 0, statement }, 1, result)
            });
        !check_history(&history.0).has_violation(NoSerialOrder)
    };
    let rename = || (Rename { name: 0 }, Ok(Reply::Done));
    let select = |values: &[u64]| (Select { name: 1 }, Ok(Reply::Selected { values: values.to_vec() }));
    assert!(is_linearizable(vec![
        rename(),
        (Drop { name: 0 }, create_error(ErrorKind::InvalidInput)),
        select(&[1])
    ]));
    assert!(!is_linearizable(vec![rename(), (Drop { name: 0 }, Ok(Reply::Done))]));
    assert!(!is_linearizable(vec![rename(), (Select { name: 1 }, create_error(ErrorKind::InvalidInput))]));

    let insert = |kind| (Insert { name: 0, value: 2 }, create_error(kind));
    assert!(is_linearizable(vec![insert(ErrorKind::OutcomeUnknown), rename(), select(&[1])]));
    assert!(is_linearizable(vec![insert(ErrorKind::OutcomeUnknown), rename(), select(&[1, 2])]));
    assert!(!is_linearizable(vec![
        insert(ErrorKind::OutcomeUnknown),
        rename(),
        select(&[1]),
        select(&[1, 2])
    ]));
    assert!(!is_linearizable(vec![insert(ErrorKind::Unavailable), rename(), select(&[1, 2])]));
}

#[test]
fn changes_of_partitions_conflict_exactly_if_they_overlap() {
    let commit = |base_version, partitions: &[u64]| Request::CommitPartitions {
        base_version,
        partitions: partitions.to_vec(),
    };
    let history =
        History::new().add_operation(commit(2, &[1, 2]), 1, Ok(Reply::PartitionsCommitted { version: 3 }));
    let committed = || Ok(Reply::PartitionsCommitted { version: 4 });
    for (request, result, expected) in [
        (commit(2, &[3]), committed(), &[][..]),
        (commit(3, &[2]), committed(), &[]),
        (commit(2, &[2]), committed(), &[OverlappingCommits]),
        (commit(2, &[2]), Ok(Reply::PartitionsRejected { has_changed: true }), &[]),
        (commit(2, &[3]), Ok(Reply::PartitionsRejected { has_changed: false }), &[UnjustifiedConflict]),
        (Request::ChangePartitions, create_error(ErrorKind::Conflict), &[UnexpectedError]),
    ] {
        history.clone().add_operation(request, 1, result).assert_violations(expected);
    }
}
