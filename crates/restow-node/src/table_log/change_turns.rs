//! Lets the changes of a table run one at a time, in the order of their arrival.
//!
//! Nothing here is replicated, and safety does not depend on it. Without it, concurrent changes would all read the table
//! and all but one would be rejected, so a long one might never commit.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use restow_protocol::HandlerError;
use restow_protocol::messages::change::{
    CHANGE_TURN_RENEWAL_INTERVAL, CHANGE_TURN_TIMEOUT, ClaimChangeTurn, UpdateChangeTurn,
};
use restow_state::table::{TableCommand, TableState, create_dropped_table_error};
use restow_types::{Error, InjectedBug, Result, TableId};
use tokio::sync::Notify;

use super::TableLogService;

const MAX_CLAIM_COUNT: usize = 1024;

struct Claim {
    claimant: u64,
    end_time: Instant,
    /// The table's number of changes when the turn began.
    change_count: Option<u64>,
}

#[derive(Default)]
pub(super) struct ChangeTurns {
    /// The first claim of a table has its turn.
    claims: Mutex<HashMap<TableId, Vec<Claim>>>,
    has_ended: Notify,
}

impl ChangeTurns {
    /// Returns whether it is the turn of `claimant`.
    fn claim_turn(&self, table: TableId, claimant: u64, change_count: u64, now: Instant) -> Result<bool> {
        let mut tables = self.claims.lock();
        let claims = tables.entry(table).or_default();
        claims.retain(|claim| {
            claim.claimant == claimant
                || (now < claim.end_time && claim.change_count.is_none_or(|count| count >= change_count))
        });
        let index = claims.iter().position(|claim| claim.claimant == claimant).unwrap_or(claims.len());
        if index >= MAX_CLAIM_COUNT {
            return Err(Error::overloaded(format!(
                "{MAX_CLAIM_COUNT} changes of the table are waiting; retry later"
            )));
        }
        let claim = Claim {
            claimant,
            end_time: now + CHANGE_TURN_TIMEOUT,
            change_count: (index == 0).then_some(change_count),
        };
        claims.splice(index..claims.len().min(index + 1), [claim]);
        Ok(index == 0)
    }

    fn update_claim(&self, UpdateChangeTurn { table, claimant, is_ended }: UpdateChangeTurn, now: Instant) {
        let mut tables = self.claims.lock();
        if let Some(claim) =
            tables.get_mut(&table).into_iter().flatten().find(|claim| claim.claimant == claimant)
        {
            claim.end_time = if is_ended { now } else { now + CHANGE_TURN_TIMEOUT };
        }
        if is_ended {
            self.has_ended.notify_waiters();
        }
    }
}

impl TableLogService {
    pub(super) async fn claim_change_turn(
        self: Arc<Self>,
        ClaimChangeTurn { table, claimant }: ClaimChangeTurn,
    ) -> Result<Option<u64>, HandlerError> {
        if self.is_dropped(table) {
            return Err(create_dropped_table_error(table).into());
        }
        let log = self.get_log(table)?;
        let deadline = tokio::time::Instant::now() + CHANGE_TURN_RENEWAL_INTERVAL;
        loop {
            log.check_leadership()?;
            // An outdated count only makes the change fail with a conflict.
            let Some(change_count) = log.read_applied(TableState::get_change_count) else {
                self.propose(table, TableCommand::EnableChanges).await?;
                continue;
            };
            let has_ended = self.change_turns.has_ended.notified();
            if self.change_turns.claim_turn(table, claimant, change_count, Instant::now())?
                || InjectedBug::SkipChangeOrder.is_active()
            {
                return Ok(Some(change_count));
            }
            tokio::select! {
                () = has_ended => {}
                result = log.wait_until(|state| state.get_change_count() != Some(change_count)) => result?,
                () = tokio::time::sleep_until(deadline) => return Ok(None),
            }
        }
    }

    pub(super) async fn update_change_turn(
        self: Arc<Self>,
        request: UpdateChangeTurn,
    ) -> Result<(), HandlerError> {
        self.get_log(request.table)?.check_leadership()?;
        self.change_turns.update_claim(request, Instant::now());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TABLE: TableId = TableId(1);

    #[test]
    fn a_turn_ends_with_a_change_a_release_or_a_timeout_and_passes_in_arrival_order() {
        let turns = ChangeTurns::default();
        let start = Instant::now();
        let list_holders = |change_count, claimants: &[u64], now| {
            let has_turn = |claimant: &u64| turns.claim_turn(TABLE, *claimant, change_count, now).unwrap();
            Vec::from_iter(claimants.iter().copied().filter(has_turn))
        };
        assert_eq!(list_holders(0, &[1, 2, 3, 4, 1], start), [1, 1]);
        assert_eq!(list_holders(1, &[4, 3, 2], start), [2]);
        turns.update_claim(UpdateChangeTurn { table: TABLE, claimant: 2, is_ended: true }, start);
        assert_eq!(list_holders(1, &[4, 3], start), [3]);
        let renewal_time = start + CHANGE_TURN_TIMEOUT / 2;
        turns.update_claim(UpdateChangeTurn { table: TABLE, claimant: 3, is_ended: false }, renewal_time);
        assert!(list_holders(1, &[4], start + CHANGE_TURN_TIMEOUT).is_empty());
        assert_eq!(list_holders(1, &[4], renewal_time + CHANGE_TURN_TIMEOUT), [4]);
    }
}
