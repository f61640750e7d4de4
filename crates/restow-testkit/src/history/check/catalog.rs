//! Checks that acknowledged changes of tables and columns last.

use std::collections::HashMap;

use super::{Verdict, ViolationKind};
use crate::history::{Operation, Reply, Request};

#[derive(Default)]
struct NameHistory {
    creation_reply_us: Option<u64>,
    drop_request_us: Option<u64>,
    drop_reply_us: Option<u64>,
    /// A creation of unknown outcome can still take effect after the drop.
    has_unresolved_creation: bool,
}

pub(super) fn check_listings(operations: &[Operation], verdict: &mut Verdict) {
    let mut histories: HashMap<&String, NameHistory> = HashMap::new();
    for operation in operations {
        let reply_us = operation.get_reply().map(|_| operation.end_us);
        match operation.request {
            Request::Create { name } => {
                let history = histories.entry(name).or_default();
                history.creation_reply_us = history.creation_reply_us.or(reply_us);
                history.has_unresolved_creation |= reply_us.is_none() && operation.may_have_committed();
            }
            Request::Drop { name } => {
                let history = histories.entry(name).or_default();
                history.drop_request_us.get_or_insert(operation.start_us);
                history.drop_reply_us = history.drop_reply_us.or(reply_us);
            }
            _ => {}
        }
    }
    for operation in operations {
        let Some(Reply::Listed { names }) = operation.get_reply() else { continue };
        let is_earlier = |time_us: Option<u64>| time_us.is_some_and(|time_us| time_us <= operation.start_us);
        for (name, history) in &histories {
            let may_be_dropped = history.drop_request_us.is_some_and(|time_us| time_us <= operation.end_us);
            let problem = match names.contains(name) {
                false if is_earlier(history.creation_reply_us) && !may_be_dropped => "is missing",
                true if is_earlier(history.drop_reply_us) && !history.has_unresolved_creation => {
                    "exists after its drop"
                }
                _ => continue,
            };
            verdict.add_violation(ViolationKind::WrongCatalog, operation, format!("{name} {problem}"));
        }
    }
}
