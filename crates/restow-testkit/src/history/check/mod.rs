//! Checks a history against the promises P1 to P5 and the invariant I6.
//!
//! The receipts say which appends each table version holds, so the check needs no search over orders.

mod answers;
mod availability;
mod catalog;
mod changes;
mod commits;
mod expiry;
mod partitions;
mod races;
mod reorganizations;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fmt;

use super::{Entry, ErrorKind, Event, Operation, Reply, Request};

const MAX_PRINTED_VIOLATIONS_PER_KIND: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ViolationKind {
    /// P1: a version at or after an append's receipt lacks all its rows.
    LostAppend,
    /// P2: an answer is not that of the version that the query read.
    WrongAnswer,
    /// P3: a read returned, or a new commit took, a version that an earlier reply had passed.
    StaleVersion,
    /// P4: two concurrent reorganizations of one block both committed.
    OverlappingCommits,
    /// P4: a reorganization got `Conflict` without a conflicting commit.
    UnjustifiedConflict,
    /// P5: `VersionExpired` before the retention had passed.
    EarlyExpiry,
    /// I6: a retry got another receipt, two commits got the same one, or an id was accepted with other rows.
    InconsistentReceipt,
    /// A listing lacks a table or column that was created, or has a table that was dropped.
    WrongCatalog,
    /// No serial order of concurrent statements on tables explains their replies.
    NoSerialOrder,
    /// A key has two rows, as after two concurrent merges.
    DuplicateKey,
    /// A read has a row that was deleted, or that had expired.
    ReturnedRow,
    /// A row or a row count is not what the changes give in the order of their versions.
    LostUpdate,
    /// An error kind that the request may not get.
    UnexpectedError,
    /// A request failed or timed out while at most one node had a fault.
    UnjustifiedFailure,
    /// A replica was corrupt, a node crashed, or the cluster did not recover.
    UnhealthyCluster,
}

#[derive(Clone, Debug)]
pub struct Violation {
    pub kind: ViolationKind,
    pub time_us: u64,
    pub message: String,
}

#[derive(Clone, Debug, Default)]
pub struct Verdict {
    /// In the order of time.
    pub violations: Vec<Violation>,
    pub checked_answer_count: usize,
    /// The answers that depend on too many appends of unknown outcome. A run that ends normally has none.
    pub unchecked_answer_count: usize,
    /// The conflicts for which the history names a conflicting commit with a common block.
    pub proven_conflict_count: usize,
    /// The conflicts that a node's merge or self-organization can explain. Their blocks are not recorded.
    pub unproven_conflict_count: usize,
    /// The requests that were not allowed to fail for lack of a node or of capacity.
    pub required_request_count: usize,
}

impl Verdict {
    pub fn has_violation(&self, kind: ViolationKind) -> bool {
        self.violations.iter().any(|violation| violation.kind == kind)
    }

    fn add_violation(&mut self, kind: ViolationKind, operation: &Operation, message: impl fmt::Display) {
        let message = format!("operation {} of {}: {message}", operation.id, operation.client);
        self.violations.push(Violation { kind, time_us: operation.end_us, message });
    }
}

pub fn check_history(entries: &[Entry]) -> Verdict {
    let mut verdict = Verdict::default();
    let mut retention_us = 0;
    for Entry { time_us, event } in entries {
        match event {
            Event::Start { version_retention_ms, .. } => {
                retention_us = version_retention_ms.saturating_mul(1000)
            }
            Event::Problem(message) => {
                let kind = ViolationKind::UnhealthyCluster;
                let message = message.clone();
                verdict.violations.push(Violation { kind, time_us: *time_us, message });
            }
            _ => {}
        }
    }
    let operations = Operation::list_from_entries(entries);
    for operation in &operations {
        check_error(operation, &operations, retention_us, &mut verdict);
        check_reply(operation, &mut verdict);
    }
    let commits = commits::check_commits(&operations, &mut verdict);
    answers::check_answers(&operations, &commits, &mut verdict);
    reorganizations::check_reorganizations(&operations, &commits, &mut verdict);
    partitions::check_partition_changes(&operations, &mut verdict);
    catalog::check_listings(&operations, &mut verdict);
    races::check_races(&operations, &mut verdict);
    changes::check_changes(&operations, &mut verdict);
    expiry::check_expiring_table(&operations, &mut verdict);
    availability::check_availability(entries, &operations, &mut verdict);
    verdict.violations.sort_by_key(|violation| violation.time_us);
    verdict
}

fn check_error(operation: &Operation, operations: &[Operation], retention_us: u64, verdict: &mut Verdict) {
    let Some(error) = operation.get_error() else { return };
    let request = operation.request;
    let is_append =
        matches!(request, Request::Append { .. } | Request::ReuseId { .. } | Request::AppendExpiring { .. });
    let is_reorganization = matches!(request, Request::Reorganize(_) | Request::Organize);
    let is_permitted = match error.kind {
        ErrorKind::OutcomeUnknown | ErrorKind::Conflict
            if matches!(request, Request::Change { .. } | Request::MaintainAccounts) =>
        {
            true
        }
        ErrorKind::Unavailable | ErrorKind::Overloaded => true,
        // A node has set a corrupt file or a lost history aside.
        ErrorKind::InvalidInput if matches!(request, Request::PurgeAccounts) => {
            error.message.contains("set aside")
        }
        ErrorKind::OutcomeUnknown => {
            is_append
                || is_reorganization
                || matches!(request, Request::Create { .. } | Request::Drop { .. } | Request::Race { .. })
                || matches!(request, Request::ChangePartitions | Request::CommitPartitions { .. })
        }
        ErrorKind::Conflict => is_reorganization || races::is_justified_conflict(operation, operations),
        ErrorKind::InvalidInput => matches!(request, Request::ReuseId { .. } | Request::Race { .. }),
        ErrorKind::VersionExpired => !is_append,
        _ => false,
    };
    if !is_permitted {
        let message = format!("{:?}: {error}", error.kind);
        return verdict.add_violation(ViolationKind::UnexpectedError, operation, message);
    }
    // The layout was current at some time after it was requested, so it was replaced even later.
    let read_time_us =
        if let Request::Reorganize(request) = request { request.plan_time_us } else { operation.start_us };
    let age_us = operation.end_us.saturating_sub(read_time_us);
    if error.kind == ErrorKind::VersionExpired
        && age_us < retention_us
        && !changes::is_expired_by_purge(operation, operations)
    {
        let message = format!("expired after {age_us} µs of a retention of {retention_us} µs: {error}");
        verdict.add_violation(ViolationKind::EarlyExpiry, operation, message);
    }
}

fn check_reply(operation: &Operation, verdict: &mut Verdict) {
    let Some(reply) = operation.get_reply() else { return };
    if let (Request::Verify { expects_corruption: false }, Reply::Verified { problems, .. }) =
        (operation.request, reply)
    {
        for problem in problems {
            verdict.add_violation(ViolationKind::UnhealthyCluster, operation, problem);
        }
    }
    let Some(version) = reply.get_version() else { return };
    match operation.request {
        Request::Append { .. } | Request::Reorganize(_) => {}
        Request::ReuseId { batch } => {
            let message = format!("the id of batch {batch} was accepted with other rows");
            verdict.add_violation(ViolationKind::InconsistentReceipt, operation, message);
        }
        Request::Query(query) if query.at_version == Some(version) => {}
        Request::Query(query) if query.at_version.is_some() => {
            let message = format!("{query:?} read version {version}");
            verdict.add_violation(ViolationKind::WrongAnswer, operation, message);
        }
        _ if version < operation.known_version => {
            let message =
                format!("read version {version} after a reply with version {}", operation.known_version);
            verdict.add_violation(ViolationKind::StaleVersion, operation, message);
        }
        _ => {}
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "answers: {} checked, {} unchecked",
            self.checked_answer_count, self.unchecked_answer_count
        )?;
        writeln!(
            formatter,
            "conflicts: {} with a recorded conflicting commit, {} beside a merge or self-organization",
            self.proven_conflict_count, self.unproven_conflict_count
        )?;
        writeln!(formatter, "availability: {} requests had to succeed", self.required_request_count)?;
        let mut counts = BTreeMap::new();
        for Violation { kind, time_us, message } in &self.violations {
            let count = counts.entry(kind).or_insert(0);
            *count += 1;
            if *count <= MAX_PRINTED_VIOLATIONS_PER_KIND {
                writeln!(formatter, "VIOLATION {kind:?} at {:.3} s: {message}", *time_us as f64 / 1e6)?;
            }
        }
        if counts.is_empty() {
            write!(formatter, "violations: none")
        } else {
            write!(formatter, "violations: {counts:?}")
        }
    }
}
