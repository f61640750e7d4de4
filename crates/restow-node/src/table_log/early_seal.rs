//! Seals an open container whose replicas cannot commit, so that its write stream continues in a successor.
//!
//! Safety never depends on the probes: a needless seal only leaves a small container.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, Shared, WeakShared, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use restow_protocol::HandlerError;
use restow_protocol::messages::container::CheckVoter;
use restow_protocol::messages::directory::CanPlaceContainer;
use restow_protocol::messages::table::CheckOpenContainer;
use restow_state::table::TableCommand;
use restow_types::{ContainerKey, NodeId};
use tokio::time::{sleep, timeout};

use super::TableLogService;

/// A container is sealed once most of its replicas have failed every probe for this long. A restarted replica
/// recovers sooner.
const FAILURE_PERIOD: Duration = Duration::from_secs(1);
const PROBE_INTERVAL: Duration = Duration::from_millis(100);

type Check = BoxFuture<'static, Result<bool, HandlerError>>;

/// The running checks, each of which all the appenders of its container share.
#[derive(Default)]
pub(super) struct ContainerChecks(Mutex<HashMap<ContainerKey, WeakShared<Check>>>);

impl ContainerChecks {
    fn join_check(&self, key: ContainerKey, create_check: impl FnOnce() -> Check) -> Shared<Check> {
        let mut checks = self.0.lock();
        checks.retain(|_, check| check.upgrade().is_some_and(|check| check.peek().is_none()));
        checks.get(&key).and_then(WeakShared::upgrade).unwrap_or_else(|| {
            let check = create_check().shared();
            checks.extend(check.downgrade().map(|check| (key, check)));
            check
        })
    }
}

impl TableLogService {
    pub(super) async fn check_open_container(
        self: Arc<Self>,
        CheckOpenContainer { table, container }: CheckOpenContainer,
    ) -> Result<bool, HandlerError> {
        let key = ContainerKey { table, container };
        self.container_checks.join_check(key, || self.clone().seal_if_stalled(key).boxed()).await
    }

    /// Returns whether the container is sealed.
    async fn seal_if_stalled(self: Arc<Self>, key: ContainerKey) -> Result<bool, HandlerError> {
        let log = self.get_log(key.table)?;
        let entry = log.read_linearizable(|state| state.get_container(key.container).cloned()).await??;
        if entry.publication.is_sealed {
            return Ok(true);
        }
        if entry.needs_placement()
            || log.read_applied(|state| state.check_early_seal(key.container)).is_err()
            || self.has_usable_majority(key, &entry.replicas).await
            || !self.node.call_directory(&CanPlaceContainer).await?
        {
            return Ok(false);
        }
        self.propose(key.table, TableCommand::SealEarly { container: key.container }).await?;
        tracing::warn!("sealed {key} early, because most of its replicas cannot store appends");
        Ok(true)
    }

    /// During a move, the voters differ from `replicas`, and a commit can need a majority of two sets.
    async fn has_usable_majority(&self, key: ContainerKey, replicas: &[NodeId]) -> bool {
        let placed_voters = BTreeSet::from_iter(replicas.iter().copied());
        let Some(mut voter_sets) = self.probe_majority(key, &placed_voters).await else { return false };
        voter_sets.remove(&placed_voters);
        join_all(voter_sets.iter().map(|voters| self.probe_majority(key, voters)))
            .await
            .iter()
            .all(Option::is_some)
    }

    /// Returns the voter sets that a usable majority of `voters` reports, or `None` if there is no such majority.
    async fn probe_majority(
        &self,
        key: ContainerKey,
        voters: &BTreeSet<NodeId>,
    ) -> Option<BTreeSet<BTreeSet<NodeId>>> {
        let wait_for_voter = async |node: &NodeId| loop {
            match self.node.pool.call(*node, &CheckVoter { key }).await {
                Ok(voter_sets) => return voter_sets,
                Err(_) => sleep(PROBE_INTERVAL).await,
            }
        };
        let reports = voters.iter().map(wait_for_voter).collect::<FuturesUnordered<_>>();
        let reports = timeout(FAILURE_PERIOD, reports.take(voters.len() / 2 + 1).concat()).await.ok()?;
        Some(BTreeSet::from_iter(reports))
    }
}
