//! Coordinates a forced recovery: of the directory, then of each table log, then of that table's containers.
//!
//! Each round starts from what the nodes report, and every step is idempotent. So a recovery that was interrupted is
//! completed by the next one.

mod cached_deletions;
mod estimate;
mod inventory;
mod plan;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use futures::{StreamExt, stream};
use restow_protocol::Router;
use restow_protocol::messages::placement::{ForceRecovery, ResetPlacement, Resynchronize};
use restow_protocol::messages::recovery::{
    AbandonFile, ExchangeNodes, KnownNodes, ListPlacements, MarkNodesLost, ReconcileTable, Reconciliation,
    RecoverCluster, RecoveryReport, RecoveryScope,
};
use restow_state::directory::Placement;
use restow_types::{ContainerKey, Error, ErrorKind, GroupId, NodeId, Result, TableId};
use tokio::sync::Mutex;

pub use self::cached_deletions::read_cached_deletions;
use self::estimate::{LossEstimate, Survey};
pub use self::inventory::{collect_cluster_inventory, collect_table_inventory};
use self::inventory::{merge_inventories, read_inventories};
use self::plan::Plan;
use crate::Node;
use crate::directory::describe_node;
use crate::node::CALL_TIMEOUT;

const MAX_CONCURRENT_GROUPS: usize = 32;
const ROUND_DELAY: Duration = Duration::from_millis(200);
/// Longer than the pool reports an earlier connection failure of a node that has just started.
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Longer than a node waits between two attempts to open a replica, and a replica before it calls its witness.
const SETTLING_TIMEOUT: Duration = Duration::from_secs(15);
/// The recovery ends with its failures once no round has made progress for this long.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(45);

/// Runs one recovery at a time.
pub struct RecoveryService {
    node: Arc<Node>,
    lock: Mutex<()>,
    connected_nodes: ConnectedNodes,
}

type ConnectedNodes = Arc<parking_lot::Mutex<BTreeSet<NodeId>>>;

impl RecoveryService {
    pub fn register_handlers(node: &Arc<Node>, connected_nodes: ConnectedNodes, router: &mut Router) {
        let service = Arc::new(Self { node: node.clone(), lock: Mutex::default(), connected_nodes });
        router.register(&service, Self::exchange_nodes);
        router.register(&service, Self::recover_cluster);
        router.register(&service, Self::list_cached_deletions);
        router.register_with_payload(&service, |service, request, _| service.read_cached_deletions(request));
    }

    async fn exchange_nodes(self: Arc<Self>, request: ExchangeNodes) -> Result<KnownNodes> {
        self.node.pool.read_topology_from_unknown_nodes(&request.nodes).await;
        let configured = self.node.config.cluster.nodes.iter().map(describe_node).collect();
        Ok(KnownNodes { configured, connected: self.connected_nodes.lock().clone() })
    }

    /// The end of the caller's connection does not stop it, since a table is unavailable between two of its steps.
    async fn recover_cluster(self: Arc<Self>, request: RecoverCluster) -> Result<RecoveryReport> {
        let task = tokio::spawn(async move {
            let _guard = self.lock.lock().await;
            let RecoverCluster { scope, live_nodes, lost_nodes } = &request;
            self.node.pool.discover_nodes(live_nodes).await;
            let has_changes = AtomicBool::new(false);
            Recovery { node: &self.node, scope: *scope, live_nodes, lost_nodes, has_changes }
                .run_rounds()
                .await
        });
        task.await.map_err(Error::internal)?
    }
}

struct Recovery<'a> {
    node: &'a Node,
    scope: RecoveryScope,
    live_nodes: &'a [NodeId],
    lost_nodes: &'a [NodeId],
    /// Set before a change is submitted, since a call that fails can still take effect.
    has_changes: AtomicBool,
}

#[derive(Default)]
struct RoundOutcome {
    /// The groups that the round has changed.
    changed_groups: Vec<GroupId>,
    is_provisional: bool,
    /// The number of containers that recovering table logs wait for.
    pending_container_count: usize,
    leaderless_copy_count: u64,
    reconciled_tables: BTreeSet<TableId>,
    failures: Vec<Error>,
}

impl Recovery<'_> {
    async fn run_rounds(&self) -> Result<RecoveryReport> {
        let mut estimate = LossEstimate::default();
        let mut changed_groups = BTreeSet::new();
        let mut progress_counts = BTreeSet::new();
        let start_time = Instant::now();
        let mut progress_time = start_time;
        let is_retryable =
            |error: &Error| error.kind == ErrorKind::Unavailable && start_time.elapsed() < RECONNECT_TIMEOUT;
        loop {
            let outcome = match self.run_round(&mut estimate).await {
                Err(error) if changed_groups.is_empty() && !is_retryable(&error) => {
                    let has_changes = self.has_changes.load(Ordering::Relaxed);
                    return Err(if has_changes { error.with_kind(ErrorKind::OutcomeUnknown) } else { error });
                }
                Err(error) => RoundOutcome { failures: vec![error], ..RoundOutcome::default() },
                Ok(outcome) => outcome,
            };
            let RoundOutcome {
                changed_groups: changes,
                is_provisional,
                pending_container_count,
                leaderless_copy_count,
                reconciled_tables,
                mut failures,
            } = outcome;
            // A group that keeps changing is no progress.
            let known_count = changed_groups.len();
            changed_groups.extend(changes.iter().copied());
            if progress_counts.insert((pending_container_count, leaderless_copy_count))
                || changed_groups.len() > known_count
            {
                progress_time = Instant::now();
            }
            failures
                .extend(changes.iter().map(|group| Error::unavailable(format!("{group} keeps changing"))));
            let is_settled = !is_provisional || progress_time.elapsed() > SETTLING_TIMEOUT;
            if (failures.is_empty() && is_settled) || progress_time.elapsed() > PROGRESS_TIMEOUT {
                let groups = Vec::from_iter(estimate.groups.into_values());
                for loss in groups.iter().filter(|_| self.scope != RecoveryScope::Estimate) {
                    tracing::warn!("a forced recovery has accepted this loss: {loss:?}");
                }
                let has_changes = self.has_changes.load(Ordering::Relaxed);
                let repeated_deletions = estimate.repeated_deletions;
                return Ok(RecoveryReport {
                    groups,
                    failures,
                    has_changes,
                    repeated_deletions,
                    reconciled_tables,
                });
            }
            tokio::time::sleep(ROUND_DELAY).await;
        }
    }

    fn record_change(&self) {
        self.has_changes.store(true, Ordering::Relaxed);
    }

    async fn run_round(&self, estimate: &mut LossEstimate) -> Result<RoundOutcome> {
        let plan = self.plan_groups().await?;
        let directory_plan = plan.groups.get(&GroupId::Directory);
        let placements = match directory_plan {
            Some(_) => None,
            None => match self.read_placements().await {
                Err(error) if self.may_directory_need_force(&plan).await => {
                    return Ok(RoundOutcome { failures: vec![error], ..RoundOutcome::default() });
                }
                placements => Some(placements?),
            },
        };
        let inventories = read_inventories(self.node, self.live_nodes, None).await?;
        let placements = placements.unwrap_or_else(|| merge_inventories(&inventories).placements);
        let survey = Survey::new(self.node, &plan, &placements, &inventories);
        // A table log can be unavailable only because its emptied voters wait for the directory.
        let can_defer_reads = directory_plan.is_some() && self.scope != RecoveryScope::Estimate;
        estimate.add_survey(&survey, can_defer_reads).await;
        let mut outcome = RoundOutcome::default();
        if self.scope == RecoveryScope::Estimate {
            outcome.failures = estimate.add_lost_blocks(&survey).await;
            return Ok(outcome);
        }
        if directory_plan.is_some() {
            let group = GroupId::Directory;
            self.run_steps(&mut outcome, [(group, self.force_group(&plan, &survey, group))]).await;
            return Ok(outcome);
        }
        if !self.lost_nodes.is_empty() {
            self.record_change();
        }
        self.node.call_directory(&MarkNodesLost { nodes: self.lost_nodes.to_vec() }).await?;
        let resets = placements.iter().filter_map(|(group, placement)| {
            Some((
                *group,
                self.reset_placement(*group, placement, self.find_new_voter(&survey, *group, placement)?),
            ))
        });
        self.run_steps(&mut outcome, resets).await;
        if self.scope == RecoveryScope::Cluster {
            let files = survey.list_unreadable_files();
            let steps =
                files.iter().map(|(key, nodes)| (GroupId::Container(*key), self.abandon_files(*key, nodes)));
            self.run_steps(&mut outcome, steps).await;
        }
        let due_groups = plan.groups.keys().copied().filter(|group| self.is_due(&plan, *group));
        self.run_steps(
            &mut outcome,
            due_groups.map(|group| (group, self.force_group(&plan, &survey, group))),
        )
        .await;
        if outcome.changed_groups.is_empty() && self.scope == RecoveryScope::Cluster {
            outcome.is_provisional = plan.is_provisional;
            outcome.leaderless_copy_count = plan.leaderless_copy_count;
            outcome.failures.extend(estimate.add_lost_blocks(&survey).await);
            self.reconcile_tables(&mut outcome, &survey, estimate).await;
            let waiting_groups = plan.waiting_groups.iter().filter(|group| placements.contains_key(group));
            let describe_wait =
                |group| Error::unavailable(format!("{group} still waits for its other replicas"));
            outcome.failures.extend(waiting_groups.map(describe_wait));
        }
        Ok(outcome)
    }

    /// A replica can show that only once it is open, which may be after `plan` was made.
    async fn may_directory_need_force(&self, plan: &Plan) -> bool {
        plan.unexamined_replicas.iter().any(|(group, ..)| *group == GroupId::Directory)
            || self.plan_groups().await.is_ok_and(|plan| plan.groups.contains_key(&GroupId::Directory))
    }

    async fn read_placements(&self) -> Result<BTreeMap<GroupId, Placement>> {
        let replicas = self.node.pool.get_directory_replicas();
        self.node.call_directory(&ListPlacements).await.map_err(|error| {
            if !replicas.iter().all(|node| self.lost_nodes.contains(node)) {
                return error;
            }
            Error::invalid_input(
                "every replica of the directory is on a lost node; start one of those nodes with an empty data \
                 directory, and leave it out of --lost",
            )
        })
    }

    /// The recovery of a table log changes what its containers need, so they wait for the next round.
    fn is_due(&self, plan: &Plan, group: GroupId) -> bool {
        let GroupId::Container(key) = group else { return true };
        self.scope == RecoveryScope::Cluster && !plan.groups.contains_key(&GroupId::Table(key.table))
    }

    /// A failure of one group does not stop the others.
    async fn run_steps<F: Future<Output = Result<()>>>(
        &self,
        outcome: &mut RoundOutcome,
        steps: impl IntoIterator<Item = (GroupId, F)>,
    ) {
        let (groups, steps): (Vec<_>, Vec<_>) = steps.into_iter().unzip();
        let results: Vec<_> = stream::iter(steps).buffered(MAX_CONCURRENT_GROUPS).collect().await;
        for (group, result) in groups.into_iter().zip(results) {
            match result {
                Ok(()) => outcome.changed_groups.push(group),
                Err(error) => outcome.failures.push(error.with_context(group)),
            }
        }
    }

    async fn force_group(&self, plan: &Plan, survey: &Survey<'_>, group: GroupId) -> Result<()> {
        self.check_examined(plan, survey, group)?;
        let plan = &plan.groups[&group];
        if let GroupId::Table(_) = group {
            self.resynchronize_nodes(group).await?;
        }
        let request = ForceRecovery {
            group,
            expected_last_position: plan.replica.last_position,
            other_survivors: plan.other_survivors.clone(),
            live_nodes: self.live_nodes.to_vec(),
            lost_nodes: self.lost_nodes.to_vec(),
        };
        self.record_change();
        self.node.pool.call(plan.source, &request).await?;
        if group == GroupId::Directory {
            // A node that misses this notices the recovery in the directory's next answer.
            _ = self.resynchronize_nodes(group).await;
        }
        Ok(())
    }

    async fn abandon_files(&self, key: ContainerKey, nodes: &[NodeId]) -> Result<()> {
        let request = &AbandonFile { key };
        self.record_change();
        Ok(try_join_all(nodes.iter().map(|node| self.node.pool.call(*node, request))).await.map(drop)?)
    }

    async fn resynchronize_nodes(&self, group: GroupId) -> Result<()> {
        let request = &Resynchronize { group };
        Ok(try_join_all(self.live_nodes.iter().map(|node| self.node.pool.call(*node, request)))
            .await
            .map(drop)?)
    }

    /// Returns the node that the directory must record as the group's only voter: the source of a recovery that was
    /// interrupted, or a node to rebuild a table log that has no survivor.
    fn find_new_voter(&self, survey: &Survey, group: GroupId, placement: &Placement) -> Option<NodeId> {
        let holders = placement.list_holders();
        if let GroupId::Table(table) = group
            && holders.iter().all(|node| self.lost_nodes.contains(node))
        {
            return Some(self.live_nodes[table.0 as usize % self.live_nodes.len()]);
        }
        let (voter, _) = survey.get_replicas(group).iter().find(|(_, replica)| replica.is_sole_voter)?;
        (placement.replicas != [*voter]).then_some(*voter)
    }

    async fn reset_placement(&self, group: GroupId, placement: &Placement, voter: NodeId) -> Result<()> {
        let mut survivors = vec![voter];
        survivors.extend(
            placement.list_holders().iter().filter(|it| **it != voter && !self.lost_nodes.contains(it)),
        );
        let request = ResetPlacement { group, placement_version: placement.version, voter, survivors };
        self.record_change();
        self.node.call_directory(&request).await.map(drop)
    }

    async fn reconcile_tables(
        &self,
        outcome: &mut RoundOutcome,
        survey: &Survey<'_>,
        estimate: &mut LossEstimate,
    ) {
        let calls = Vec::from_iter(survey.placements.iter().filter_map(|(&group, placement)| {
            let table = group
                .get_table()
                .filter(|_| !group.is_container() && !survey.plan.groups.contains_key(&group))?;
            let holders = placement.list_holders();
            let lost_blocks = estimate.list_lost_deletion_blocks(table);
            Some(async move {
                let request = ReconcileTable { table, live_nodes: self.live_nodes.to_vec(), lost_blocks };
                let deadline = Instant::now() + CALL_TIMEOUT;
                (table, self.node.pool.call_leader(group, &holders, &request, deadline).await)
            })
        }));
        let mut results = stream::iter(calls).buffer_unordered(MAX_CONCURRENT_GROUPS);
        while let Some((table, result)) = results.next().await {
            match result {
                Ok((Reconciliation::Complete { repeated_row_count }, _)) => {
                    outcome.reconciled_tables.insert(table);
                    if repeated_row_count > 0 {
                        self.record_change();
                        let name = survey.get_table_name(table);
                        *estimate.repeated_deletions.entry(name).or_default() += repeated_row_count;
                    }
                }
                Ok((Reconciliation::Recovering { pending_count, error }, _)) => {
                    outcome.pending_container_count += pending_count;
                    outcome.failures.push(error);
                }
                Err(error) => outcome.failures.push(error),
            }
        }
    }
}
