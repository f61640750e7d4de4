//! Lets only a few of a table's clients organize it at a time, and one of them its global indexes.
//!
//! A client without a lease reads no list of containers and polls no node, so hundreds can start at once.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use restow_protocol::messages::global_index::{ClaimOrganizerLease, LeaseOutcome};
use restow_types::{Error, ErrorKind, Result, TableId};
use tokio::time::{Instant, sleep, sleep_until};

use super::OrganizeStep;
use super::review::Reviewer;
use crate::global_index::IndexReviewer;

/// The interval between the renewals of a lease, and between the reviews of the global indexes.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(1500);
/// A large table without an index is reviewed this often in the first seconds of its queries, which may be an overload.
const FIRST_REVIEW_INTERVAL: Duration = Duration::from_millis(400);
const FIRST_REVIEW_PERIOD: Duration = Duration::from_secs(5);

impl Reviewer {
    /// Returns once `is_active` is false and no review is running.
    pub async fn watch_table(
        &self,
        table: TableId,
        is_active: impl Fn() -> bool,
        mut report_step: impl FnMut(OrganizeStep),
        report_index_failure: impl Fn(Error),
    ) -> Result<()> {
        let request = ClaimOrganizerLease { table, claimant: rand::random() };
        while is_active() {
            let is_primary = match self.claim_lease(&request).await? {
                LeaseOutcome::Granted { is_primary } => AtomicBool::new(is_primary),
                LeaseOutcome::RetryAfter(delay) => {
                    sleep(delay).await;
                    continue;
                }
            };
            let has_lease = AtomicBool::new(true);
            let may_start = || is_active() && has_lease.load(Ordering::Relaxed);
            tokio::select! {
                result = self.watch_containers(table, may_start, &mut report_step) => result?,
                error = self.renew_lease(&request, &has_lease, &is_primary) => return Err(error),
                never = self.watch_global_indexes(table, &is_primary, &report_index_failure) => match never {},
            }
        }
        Ok(())
    }

    /// Fails only with an error that waiting cannot cure.
    async fn claim_lease(&self, request: &ClaimOrganizerLease) -> Result<LeaseOutcome> {
        let handle = self.client.get_table_handle(request.table)?;
        match handle.call_leader(request, self.client.get_call_deadline()).await {
            Err(error) if !matches!(error.kind, ErrorKind::PermissionDenied | ErrorKind::InvalidInput) => {
                Ok(LeaseOutcome::RetryAfter(RENEWAL_INTERVAL))
            }
            result => result,
        }
    }

    async fn renew_lease(
        &self,
        request: &ClaimOrganizerLease,
        has_lease: &AtomicBool,
        is_primary: &AtomicBool,
    ) -> Error {
        loop {
            sleep(RENEWAL_INTERVAL).await;
            let outcome = match self.claim_lease(request).await {
                Ok(outcome) => outcome,
                Err(error) => return error,
            };
            has_lease.store(matches!(outcome, LeaseOutcome::Granted { .. }), Ordering::Relaxed);
            is_primary.store(outcome == LeaseOutcome::Granted { is_primary: true }, Ordering::Relaxed);
        }
    }

    async fn watch_global_indexes(
        &self,
        table: TableId,
        is_primary: &AtomicBool,
        report_failure: impl Fn(Error),
    ) -> Infallible {
        let mut reviewer = IndexReviewer::new(
            self.client.clone(),
            table,
            self.options.advisor.clone(),
            self.change_log.clone(),
        );
        let first_reviews_end = Instant::now() + FIRST_REVIEW_PERIOD;
        loop {
            let start_time = Instant::now();
            let mut interval = RENEWAL_INTERVAL;
            if is_primary.load(Ordering::Relaxed) && !self.options.is_dry_run {
                match Box::pin(reviewer.review_indexes()).await {
                    Ok(review) if review.is_unindexed && start_time < first_reviews_end => {
                        interval = FIRST_REVIEW_INTERVAL;
                    }
                    Ok(_) => {}
                    // The next review plans again, after the change of another client or a purge.
                    Err(error) if error.kind == ErrorKind::Conflict => {}
                    Err(error) => report_failure(error.with_context("cannot organize the global indexes")),
                }
            }
            sleep_until(start_time + interval).await;
        }
    }
}
