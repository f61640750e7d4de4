//! Checks that concurrent creations, replacements, renames, drops, insertions and queries are linearizable.
//!
//! A round has about ten statements, so every order that real time allows can be tried.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use super::{Verdict, ViolationKind};
use crate::history::{ErrorKind, Operation, RacingStatement, Reply, Request};

/// The rows of the table that has each name.
type Tables = [Option<BTreeSet<u64>>; 2];

pub(super) fn check_races(operations: &[Operation], verdict: &mut Verdict) {
    let mut rounds: BTreeMap<u64, Vec<_>> = BTreeMap::new();
    for operation in operations {
        let Request::Race { round, statement } = *operation.request else { continue };
        // A statement with rows is also rejected if its table loses the name while it runs.
        let is_informative_rejection = is_rejected(operation)
            && !matches!(statement, RacingStatement::Insert { .. } | RacingStatement::Rebuild { .. });
        if operation.may_have_committed() || is_informative_rejection {
            rounds.entry(round).or_default().push((statement, operation));
        }
    }
    for (round, statements) in rounds {
        let pending = (0..statements.len()).collect();
        if !has_serial_order(&statements, pending, Tables::default(), &mut HashSet::new()) {
            let ids = Vec::from_iter(statements.iter().map(|(_, operation)| operation.id));
            let message = format!("the operations {ids:?} of round {round} have no serial order");
            verdict.add_violation(ViolationKind::NoSerialOrder, statements[0].1, message);
        }
    }
}

/// A replacement that reads its own table may conflict only if another statement can have changed a table meanwhile.
pub(super) fn is_justified_conflict(operation: &Operation, operations: &[Operation]) -> bool {
    let Request::Race { round, statement: RacingStatement::Rebuild { .. } } = *operation.request else {
        return false;
    };
    operations.iter().any(|other| {
        matches!(*other.request, Request::Race { round: other_round, statement }
            if other_round == round && !matches!(statement, RacingStatement::Select { .. }))
            && other.id != operation.id
            && other.start_us <= operation.end_us
            && (other.end_us >= operation.start_us || other.get_reply().is_none())
    })
}

fn is_rejected(operation: &Operation) -> bool {
    operation.get_error().is_some_and(|error| error.kind == ErrorKind::InvalidInput)
}

/// Any other statement can take effect at any later time, or never.
fn has_outcome(operation: &Operation) -> bool {
    operation.get_reply().is_some() || is_rejected(operation)
}

/// `pending` has the indexes of the statements that have yet to be applied to `tables`.
fn has_serial_order(
    statements: &[(RacingStatement, &Operation)],
    pending: BTreeSet<usize>,
    tables: Tables,
    visited: &mut HashSet<(BTreeSet<usize>, Tables)>,
) -> bool {
    let required =
        pending.iter().map(|index| statements[*index].1).filter(|operation| has_outcome(operation));
    let Some(first_end_us) = required.map(|operation| operation.end_us).min() else { return true };
    if !visited.insert((pending.clone(), tables.clone())) {
        return false;
    }
    pending.iter().any(|index| {
        let (statement, operation) = statements[*index];
        let mut tables = tables.clone();
        let is_accepted = apply_statement(&mut tables, statement);
        let is_explained = match (statement, operation.get_reply()) {
            (RacingStatement::Select { name }, Some(Reply::Selected { values })) => {
                tables[name].as_ref().is_some_and(|rows| rows.iter().eq(values))
            }
            _ => is_accepted != is_rejected(operation),
        };
        operation.start_us <= first_end_us
            && is_explained
            && has_serial_order(statements, &pending - &[*index].into(), tables, visited)
    })
}

/// Returns `false`, and changes nothing, for a statement that must be rejected.
fn apply_statement(tables: &mut Tables, statement: RacingStatement) -> bool {
    match statement {
        RacingStatement::Create { name, .. } if tables[name].is_some() => false,
        RacingStatement::Create { name, value } | RacingStatement::Replace { name, value } => {
            tables[name] = Some([value].into());
            true
        }
        RacingStatement::Insert { name, value } | RacingStatement::Rebuild { name, value } => {
            tables[name].as_mut().is_some_and(|rows| rows.insert(value))
        }
        RacingStatement::Rename { name } if tables[name].is_none() || tables[1 - name].is_some() => false,
        RacingStatement::Rename { .. } => {
            tables.swap(0, 1);
            true
        }
        RacingStatement::Drop { name } => tables[name].take().is_some(),
        RacingStatement::Select { name } => tables[name].is_some(),
    }
}
