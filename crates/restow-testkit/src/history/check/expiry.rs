//! Checks the reads of the expiring table. A version has each container with all its appends so far, or not at all.
//!
//! No reply says in which version a container expired. So every read and listing that has it must have an earlier version
//! than every one that lacks it.

use std::collections::BTreeMap;
use std::ops::Range;

use super::changes::check_versions;
use super::{Verdict, ViolationKind};
use crate::history::{Operation, Reply, Request};

#[derive(Default)]
struct Container<'a> {
    /// The version of each batch.
    batches: BTreeMap<u64, u64>,
    /// The retention after the first request of its last append.
    min_expiry_time_us: u64,
    /// The latest version that has it, and the earliest later than an append that lacks it.
    last_presence: Option<(u64, &'a Operation<'a>)>,
    first_absence: Option<(u64, &'a Operation<'a>)>,
}

impl<'a> Container<'a> {
    fn iter_batches(&self, version: u64) -> impl Iterator<Item = u64> {
        self.batches
            .iter()
            .filter(move |(_, first_version)| **first_version <= version)
            .map(|(batch, _)| *batch)
    }

    fn record_presence(&mut self, is_present: bool, version: u64, operation: &'a Operation) {
        if is_present && self.last_presence.is_none_or(|(other, _)| other < version) {
            self.last_presence = Some((version, operation));
        } else if !is_present
            && self.iter_batches(version).next().is_some()
            && self.first_absence.is_none_or(|(other, _)| version < other)
        {
            self.first_absence = Some((version, operation));
        }
    }
}

pub(super) fn check_expiring_table(operations: &[Operation], verdict: &mut Verdict) {
    let mut containers: BTreeMap<u32, Container> = BTreeMap::new();
    // For each batch, the time of its first request, and its receipt.
    let mut appends = BTreeMap::new();
    let mut versions = Vec::new();
    for operation in operations {
        let &Request::AppendExpiring { batch, retention_ms, .. } = operation.request else { continue };
        let (start_us, receipt) = appends.entry(batch).or_insert((operation.start_us, None));
        let Some(&Reply::ExpiringAppended { version, container }) = operation.get_reply() else { continue };
        if *receipt.get_or_insert((version, container)) != (version, container) {
            let message = format!("batch {batch} got {:?} after {receipt:?}", (version, container));
            verdict.add_violation(ViolationKind::InconsistentReceipt, operation, message);
        }
        let container = containers.entry(container).or_default();
        container.batches.insert(batch, version);
        container.min_expiry_time_us = container.min_expiry_time_us.max(*start_us + 1000 * retention_ms);
        versions.push((version, false, operation));
    }
    // Only an unfinished history has an append without a receipt. It can be in any version from then on.
    let unresolved = appends.values().filter(|(_, receipt)| receipt.is_none());
    let unresolved_time_us = unresolved.map(|(start_us, _)| *start_us).min().unwrap_or(u64::MAX);
    for operation in operations {
        match (operation.request, operation.get_reply()) {
            (Request::ReadExpiring { .. }, Some(_)) if operation.end_us >= unresolved_time_us => {
                verdict.unchecked_answer_count += 1
            }
            (Request::ReadExpiring { positions }, Some(Reply::ExpiringRead { version, batches })) => {
                verdict.checked_answer_count += 1;
                versions.push((*version, true, operation));
                if let Err(message) = check_read(&mut containers, operation, positions, *version, batches) {
                    let message = format!("in version {version}, {message}");
                    verdict.add_violation(ViolationKind::WrongAnswer, operation, message);
                }
            }
            (_, Some(Reply::ExpiringListed { version, containers: ids })) => {
                versions.push((*version, true, operation));
                for (id, container) in &mut containers {
                    container.record_presence(ids.contains(id), *version, operation);
                }
            }
            _ => {}
        }
    }
    check_versions(&versions, verdict);
    containers.iter().for_each(|(id, container)| check_expiry(*id, container, verdict));
}

fn check_read<'a>(
    containers: &mut BTreeMap<u32, Container<'a>>,
    operation: &'a Operation,
    positions: &Range<u64>,
    version: u64,
    batches: &[(u64, u64, u64)],
) -> Result<(), String> {
    let expected = (positions.end - positions.start, positions.clone().sum());
    if let Some((batch, count, sum)) = batches.iter().find(|(_, count, sum)| (*count, *sum) != expected) {
        return Err(format!("batch {batch} has the count and sum {:?}, expected {expected:?}", (count, sum)));
    }
    let has_batch = |batch: &u64| batches.binary_search_by_key(batch, |(batch, ..)| *batch).is_ok();
    let mut explained_count = 0;
    for (id, container) in containers {
        let (found, missing): (Vec<_>, Vec<_>) = container.iter_batches(version).partition(has_batch);
        if !found.is_empty() && !missing.is_empty() {
            return Err(format!("container {id} has the batches {found:?} and lacks {missing:?}"));
        }
        container.record_presence(!found.is_empty(), version, operation);
        explained_count += found.len();
    }
    match batches.len() - explained_count {
        0 => Ok(()),
        count => Err(format!("{count} of the batches {batches:?} were appended later or never")),
    }
}

fn check_expiry(id: u32, container: &Container, verdict: &mut Verdict) {
    let Some((absent_version, absence)) = container.first_absence else { return };
    if absence.end_us < container.min_expiry_time_us {
        let message =
            format!("version {absent_version} lacks container {id}, whose retention has not passed");
        verdict.add_violation(ViolationKind::LostAppend, absence, message);
    } else if let Some((version, presence)) = container.last_presence.filter(|it| it.0 >= absent_version) {
        let message = format!(
            "container {id} is in version {version} for operation {}, and not in version {absent_version} for \
             operation {}",
            presence.id, absence.id
        );
        // A listing shows the table log's own state, so the read is at fault.
        match presence.request {
            Request::ListExpiring => verdict.add_violation(ViolationKind::LostAppend, absence, message),
            _ => verdict.add_violation(ViolationKind::ReturnedRow, presence, message),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use ViolationKind::*;

    /// A time in seconds, a version, and the batches of a read or else the containers of a listing.
    type Read<'a> = (u64, u64, Result<&'a [u64], &'a [u32]>);

    /// Container 0 has the batches 0 and 1, and container 1 has batch 2.
    fn list_violations(reads: &[Read]) -> Vec<ViolationKind> {
        let appends = (0..3).map(|batch| {
            let request = Request::AppendExpiring { batch, row_count: 4, retention_ms: 5000 };
            (0, request, Ok(Reply::ExpiringAppended { version: batch + 1, container: batch as u32 / 2 }))
        });
        let reads = reads.iter().map(|&(seconds, version, contents)| match contents {
            Ok(batches) => {
                let batches = batches.iter().map(|batch| (*batch, 2, 3)).collect();
                (
                    seconds,
                    Request::ReadExpiring { positions: 1..3 },
                    Ok(Reply::ExpiringRead { version, batches }),
                )
            }
            Err(ids) => (
                seconds,
                Request::ListExpiring,
                Ok(Reply::ExpiringListed { version, containers: ids.to_vec() }),
            ),
        });
        let calls = Vec::from_iter(appends.chain(reads));
        let operations = Vec::from_iter(calls.iter().map(|(seconds, request, result)| Operation {
            id: 0,
            client: "test",
            request,
            has_short_timeout: false,
            start_us: seconds * 1_000_000,
            end_us: seconds * 1_000_000,
            result: Some(result),
            known_version: 0,
        }));
        let mut verdict = Verdict::default();
        check_expiring_table(&operations, &mut verdict);
        verdict.violations.iter().map(|violation| violation.kind).collect()
    }

    #[test]
    fn a_container_must_be_whole_until_its_retention_has_passed_and_never_return() {
        assert_eq!(list_violations(&[(0, 1, Ok(&[0])), (1, 3, Ok(&[0, 1, 2])), (6, 4, Ok(&[2]))]), []);
        assert_eq!(list_violations(&[(6, 4, Ok(&[1, 2]))]), [WrongAnswer]);
        assert_eq!(list_violations(&[(0, 1, Ok(&[0, 1]))]), [WrongAnswer]);
        assert_eq!(list_violations(&[(1, 3, Ok(&[2]))]), [LostAppend]);
        assert_eq!(list_violations(&[(6, 4, Ok(&[2])), (7, 4, Err(&[0, 1]))]), [LostAppend]);
        assert_eq!(list_violations(&[(6, 4, Err(&[1])), (7, 5, Ok(&[0, 1, 2]))]), [ReturnedRow]);
        assert_eq!(list_violations(&[(1, 2, Ok(&[0, 1]))]), [StaleVersion]);
    }
}
