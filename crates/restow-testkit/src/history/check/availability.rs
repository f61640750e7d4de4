//! Checks that no request fails while at most one node has a fault.

use super::{Verdict, ViolationKind};
use crate::history::{Entry, ErrorKind, Event, Operation, Request};

pub(super) fn check_availability(entries: &[Entry], operations: &[Operation], verdict: &mut Verdict) {
    let mut periods: Vec<std::ops::Range<u64>> = Vec::new();
    for Entry { time_us, event } in entries {
        match (event, periods.last_mut().filter(|period| period.end == u64::MAX)) {
            (Event::AvailabilityRequired(true), None) => periods.push(*time_us..u64::MAX),
            (Event::AvailabilityRequired(false), Some(period)) => period.end = *time_us,
            _ => {}
        }
    }
    for operation in operations {
        // A verification needs every replica, a new partition needs its node, and the organizer has one timeout for
        // any amount of work. The final check requires the first two to succeed.
        let may_fail = operation.has_short_timeout
            || matches!(
                operation.request,
                Request::Verify { .. }
                    | Request::Organize
                    | Request::ChangePartitions
                    | Request::MaintainAccounts
                    | Request::PurgeAccounts
            );
        if may_fail || !periods.iter().any(|it| it.start <= operation.start_us && operation.end_us < it.end) {
            continue;
        }
        verdict.required_request_count += 1;
        if let Some(error) = operation.get_error()
            && matches!(
                error.kind,
                ErrorKind::Unavailable | ErrorKind::Overloaded | ErrorKind::OutcomeUnknown
            )
        {
            let duration_ms = (operation.end_us - operation.start_us) / 1000;
            let message = format!("{:?} after {duration_ms} ms: {error}", error.kind);
            verdict.add_violation(ViolationKind::UnjustifiedFailure, operation, message);
        }
    }
}
