//! Replays the changes of the table of accounts in the order of their versions, and compares each count and each read.

use std::collections::BTreeMap;

use super::{Verdict, ViolationKind};
use crate::history::{Operation, Reply, Request, RowChange};

type Accounts = BTreeMap<i64, i64>;

/// Returns the number of changed rows.
fn apply_change(accounts: &mut Accounts, change: &RowChange) -> u64 {
    let row_count = match change.clone() {
        RowChange::Append { keys } => return apply_change(accounts, &RowChange::Replace { keys, value: 0 }),
        RowChange::Delete { keys } => keys.filter_map(|key| accounts.remove(&key)).count(),
        RowChange::Increment { keys } => accounts.range_mut(keys).fold(0, |count, (_, value)| {
            *value += 1;
            count + 1
        }),
        RowChange::Merge { keys, value } => {
            keys.clone().for_each(|key| *accounts.entry(key).or_default() += value);
            keys.count()
        }
        RowChange::Replace { keys, value } => {
            accounts.extend(keys.clone().map(|key| (key, value)));
            keys.count()
        }
    };
    row_count as u64
}

pub(super) fn check_changes(operations: &[Operation], verdict: &mut Verdict) {
    let mut receipts = BTreeMap::new();
    let mut events = Vec::new();
    for operation in operations {
        match (operation.request, operation.get_reply()) {
            (Request::Change { id, .. }, Some(&Reply::Changed { version, row_count })) => {
                match receipts.insert(*id, (version, row_count)) {
                    None => events.push((version, false, operation)),
                    Some(earlier) if earlier == (version, row_count) => {}
                    Some(earlier) => {
                        let message = format!("change {id} got {:?} after {earlier:?}", (version, row_count));
                        verdict.add_violation(ViolationKind::InconsistentReceipt, operation, message);
                    }
                }
            }
            (_, Some(&Reply::AccountsRead { version, .. })) => events.push((version, true, operation)),
            _ => {}
        }
    }
    // Only an unfinished history has a change without a receipt. It can be in any version from then on.
    let is_unresolved = |operation: &&Operation| matches!(operation.request, Request::Change { id, .. } if !receipts.contains_key(id));
    let unresolved_time_us =
        operations.iter().find(is_unresolved).map_or(u64::MAX, |operation| operation.start_us);
    check_versions(&events, verdict);

    events.sort_by_key(|(version, is_read, _)| (*version, *is_read));
    let mut accounts = Accounts::new();
    for (version, _, operation) in events {
        let violation = match (operation.request, operation.get_reply()) {
            (Request::Change { change, .. }, Some(Reply::Changed { row_count, .. })) => {
                let expected = apply_change(&mut accounts, change);
                let message = || format!("{change:?} changed {row_count} rows, expected {expected}");
                (*row_count != expected).then(|| (ViolationKind::LostUpdate, message()))
            }
            (Request::ReadAccounts { keys, .. }, Some(Reply::AccountsRead { rows, .. })) => {
                verdict.checked_answer_count += usize::from(operation.end_us < unresolved_time_us);
                verdict.unchecked_answer_count += usize::from(operation.end_us >= unresolved_time_us);
                compare_rows(
                    rows,
                    &Vec::from_iter(accounts.range(keys.clone()).map(|(key, value)| (*key, *value))),
                )
            }
            _ => None,
        };
        if let Some((kind, message)) = violation.filter(|_| operation.end_us < unresolved_time_us) {
            verdict.add_violation(kind, operation, format!("in version {version}, {message}"));
        }
    }
}

/// Returns whether a purge can have ended the retention of the version that `operation` read.
pub(super) fn is_expired_by_purge(operation: &Operation, operations: &[Operation]) -> bool {
    let reads_earlier_version = match operation.request {
        Request::ReadAccounts { at_version, .. } => at_version.is_some(),
        Request::Change { .. } | Request::MaintainAccounts | Request::PurgeAccounts => false,
        _ => return false,
    };
    operations.iter().any(|purge| {
        // The nodes can go on with a purge that has failed.
        matches!(purge.request, Request::PurgeAccounts)
            && purge.start_us < operation.end_us
            && (reads_earlier_version || purge.end_us > operation.start_us || purge.get_error().is_some())
    })
}

/// A read has the version that it names, or else every commit that was acknowledged before it began (promise P3).
pub(super) fn check_versions(events: &[(u64, bool, &Operation)], verdict: &mut Verdict) {
    let mut replies =
        Vec::from_iter(events.iter().map(|(version, _, operation)| (operation.end_us, *version)));
    replies.sort_unstable();
    (1..replies.len()).for_each(|index| replies[index].1 = replies[index].1.max(replies[index - 1].1));
    for (version, _, operation) in events {
        let at_version = match operation.request {
            Request::ReadAccounts { at_version, .. } => *at_version,
            Request::ReadExpiring { .. } | Request::ListExpiring => None,
            _ => continue,
        };
        let earlier_replies = &replies[..replies.partition_point(|(end_us, _)| *end_us < operation.start_us)];
        let known_version = earlier_replies.last().map_or(0, |(_, version)| *version);
        if at_version.map_or(*version < known_version, |expected| *version != expected) {
            let message =
                format!("read version {version} for {at_version:?}, after a reply with {known_version}");
            verdict.add_violation(ViolationKind::StaleVersion, operation, message);
        }
    }
}

/// Both are sorted.
fn compare_rows(rows: &[(i64, i64)], expected: &[(i64, i64)]) -> Option<(ViolationKind, String)> {
    if let Some(pair) = rows.windows(2).find(|pair| pair[0].0 == pair[1].0) {
        return Some((ViolationKind::DuplicateKey, format!("a key has the rows {pair:?}")));
    }
    if let Some(row) = rows.iter().find(|row| expected.binary_search_by_key(&row.0, |it| it.0).is_err()) {
        return Some((ViolationKind::ReturnedRow, format!("the deleted row {row:?} was read")));
    }
    let missing_row = expected.iter().find(|row| rows.binary_search(row).is_err())?;
    Some((ViolationKind::LostUpdate, format!("the row {missing_row:?} is missing or has another value")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_kind_of_wrong_row_is_reported() {
        let expected = [(1, 5), (3, 7)];
        let find_kind = |rows: &[(i64, i64)]| compare_rows(rows, &expected).map(|(kind, _)| kind);
        assert_eq!(find_kind(&expected), None);
        assert_eq!(find_kind(&[(1, 4), (1, 5), (3, 7)]), Some(ViolationKind::DuplicateKey));
        assert_eq!(find_kind(&[(1, 5), (2, 0), (3, 7)]), Some(ViolationKind::ReturnedRow));
        assert_eq!(find_kind(&[(1, 4), (3, 7)]), Some(ViolationKind::LostUpdate));
        assert_eq!(find_kind(&[(1, 5)]), Some(ViolationKind::LostUpdate));
    }
}
