//! The table log's requests about global indexes: their changes, their definitions, and their organizer's lease.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use restow_protocol::messages::global_index::{
    ChangeGlobalIndexes, ClaimOrganizerLease, LeaseOutcome, ReadStaleOutline,
};
use restow_protocol::{Authenticated, HandlerError, Router};
use restow_state::table::{TableCommand, TableOutline};
use restow_types::{TableId, TableVersion};

use super::TableLogService;

/// Several times the interval between renewals.
const LEASE_PERIOD: Duration = Duration::from_secs(6);
/// The claimants that are turned away come back this far apart, within the longest delay.
const CLAIM_INTERVAL: Duration = Duration::from_millis(50);
const MAX_CLAIM_DELAY: Duration = Duration::from_secs(40);
const MAX_HOLDER_COUNT: usize = 16;
/// Nodes may exceed that limit by this many, because short-lived clients can hold every lease and do no work.
const NODE_HOLDER_COUNT: usize = 4;

#[derive(Default)]
struct TableLeases {
    /// Each holder with the end of its lease, the oldest first.
    holders: Vec<(u64, Instant)>,
    /// When the claimant that was turned away last will come back.
    last_retry_time: Option<Instant>,
}

#[derive(Default)]
pub(super) struct OrganizerLeases(Mutex<HashMap<TableId, TableLeases>>);

impl OrganizerLeases {
    fn claim_lease(&self, table: TableId, claimant: u64, is_node: bool, now: Instant) -> LeaseOutcome {
        let mut tables = self.0.lock();
        let TableLeases { holders, last_retry_time } = tables.entry(table).or_default();
        holders.retain(|(_, end_time)| now < *end_time);
        let max_count = MAX_HOLDER_COUNT + if is_node { NODE_HOLDER_COUNT } else { 0 };
        if holders.len() < max_count && holders.iter().all(|(holder, _)| *holder != claimant) {
            holders.push((claimant, now));
        }
        if let Some(position) = holders.iter().position(|(holder, _)| *holder == claimant) {
            holders[position].1 = now + LEASE_PERIOD;
            return LeaseOutcome::Granted { is_primary: position == 0 };
        }
        let retry_time = last_retry_time.unwrap_or(now).max(now + LEASE_PERIOD) + CLAIM_INTERVAL;
        LeaseOutcome::RetryAfter(*last_retry_time.insert(retry_time.min(now + MAX_CLAIM_DELAY)) - now)
    }
}

impl TableLogService {
    /// Returns the tables whose logs this node leads, and that have a global index but no organizer.
    pub fn list_unattended_tables(&self) -> Vec<TableId> {
        let logs = self.logs.read();
        let leases = self.organizer_leases.0.lock();
        let now = Instant::now();
        let has_organizer =
            |table| leases.get(table).is_some_and(|it| it.holders.iter().any(|(_, end)| now < *end));
        let unattended = logs.iter().filter(|(table, log)| {
            log.log.get_group().get_status().is_ready_leader
                && !has_organizer(*table)
                && log.log.read_applied(|it| {
                    !it.is_dropped() && !it.get_snapshot().global_indexes.indexes.is_empty()
                })
        });
        unattended.map(|(table, _)| *table).collect()
    }

    pub(super) fn register_index_handlers(self: &Arc<Self>, router: &mut Router) {
        router.register(self, Self::read_stale_outline);
        router.register(self, Self::change_global_indexes);
        router.register(self, Self::claim_organizer_lease);
    }

    async fn read_stale_outline(
        self: Arc<Self>,
        ReadStaleOutline { table }: ReadStaleOutline,
    ) -> Result<Option<TableOutline>, HandlerError> {
        if self.is_dropped(table) {
            return Ok(None);
        }
        Ok(self
            .get_log(table)?
            .read_applied(|state| (!state.is_dropped()).then(|| state.get_snapshot().to_outline())))
    }

    async fn change_global_indexes(
        self: Arc<Self>,
        request: ChangeGlobalIndexes,
    ) -> Result<TableVersion, HandlerError> {
        let ChangeGlobalIndexes { table, request_id, base_version, changes, sample_version } = request;
        let command = TableCommand::ChangeGlobalIndexes { request_id, base_version, changes, sample_version };
        self.propose_if_current(table, base_version, command).await
    }

    async fn claim_organizer_lease(
        self: Arc<Self>,
        Authenticated { caller, request }: Authenticated<ClaimOrganizerLease>,
    ) -> Result<LeaseOutcome, HandlerError> {
        if self.is_dropped(request.table) {
            return Err(restow_types::table::create_dropped_table_error(request.table).into());
        }
        self.get_log(request.table)?.check_leadership()?;
        Ok(self.organizer_leases.claim_lease(
            request.table,
            request.claimant,
            caller.node.is_some(),
            Instant::now(),
        ))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn few_claimants_hold_a_lease_and_the_others_return_one_by_one() {
        let leases = OrganizerLeases::default();
        let now = Instant::now();
        let claim_lease =
            |claimant: usize, time| leases.claim_lease(TableId(1), claimant as u64, false, time);
        for claimant in 0..MAX_HOLDER_COUNT {
            assert_eq!(claim_lease(claimant, now), LeaseOutcome::Granted { is_primary: claimant == 0 });
        }
        for rank in 1..100 {
            let expected_delay = LEASE_PERIOD + CLAIM_INTERVAL * rank as u32;
            assert_eq!(claim_lease(MAX_HOLDER_COUNT + rank, now), LeaseOutcome::RetryAfter(expected_delay));
        }
        assert_eq!(claim_lease(3, now + LEASE_PERIOD / 2), LeaseOutcome::Granted { is_primary: false });
        assert_eq!(claim_lease(99, now + LEASE_PERIOD), LeaseOutcome::Granted { is_primary: false });
        assert_eq!(claim_lease(3, now + LEASE_PERIOD), LeaseOutcome::Granted { is_primary: true });
    }
}
