//! One organizer's periodic review of a table's global indexes.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use rand::seq::SliceRandom;
use restow_advisor::global::{
    BalancePlan, Balancer, MIN_INDEXED_NODE_COUNT, compute_secondary_share, is_worth_spreading,
};
use restow_types::table::{GlobalIndexChange, MAX_GLOBAL_INDEX_CHANGES};
use restow_types::{ErrorKind, Result, TableId};

use super::changes::REPORT_POLL_INTERVAL;
use super::creation::CreationPlanner;
use super::space::{compute_copy_budget, count_covered_containers};
use crate::{AdvisorOptions, Client, OrganizeChangeLog, TableSnapshot};

const BUILD_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Each reads a sample of its partition.
const MAX_SPLITS_PER_REVIEW: usize = 4;
/// A node's organizer completes what takes longer, as it does for any table that no client organizes.
const MAX_BUILD_WAIT: Duration = Duration::from_secs(60);

pub(crate) struct IndexReviewer {
    client: Client,
    table: TableId,
    options: AdvisorOptions,
    balancer: Balancer,
    planner: CreationPlanner,
    change_log: Option<OrganizeChangeLog>,
}

pub(crate) struct IndexReview {
    has_committed: bool,
    /// Whether a copy is being built.
    is_building: bool,
    /// Whether the table has no index, although it is large enough for one.
    pub is_unindexed: bool,
}

impl IndexReviewer {
    pub fn new(
        client: Client,
        table: TableId,
        options: AdvisorOptions,
        change_log: Option<OrganizeChangeLog>,
    ) -> Self {
        Self { client, table, options, balancer: Default::default(), planner: Default::default(), change_log }
    }

    /// Reviews until nothing is left to change or to build, or for [`MAX_BUILD_WAIT`]. Returns whether work remains.
    pub async fn review_until_built(&mut self) -> Result<bool> {
        let deadline = Instant::now() + MAX_BUILD_WAIT;
        while Instant::now() < deadline {
            let rejected_class_count = self.planner.count_rejected_classes();
            match self.review_indexes().await {
                // A review tries a few classes, so the next may create an index for another.
                Ok(_) if self.planner.count_rejected_classes() > rejected_class_count => {}
                Ok(review) if !review.has_committed && !review.is_building => return Ok(false),
                Ok(_) => {}
                // The next review starts from the change of another organizer, or from a purge.
                Err(error) if matches!(error.kind, ErrorKind::Conflict | ErrorKind::VersionExpired) => {}
                Err(error) => return Err(error),
            }
            let node_count = self.client.get_pool().list_nodes().len() as u32;
            tokio::time::sleep(BUILD_POLL_INTERVAL.max(REPORT_POLL_INTERVAL * node_count)).await;
        }
        Ok(true)
    }

    pub async fn review_indexes(&mut self) -> Result<IndexReview> {
        let snapshot = self.client.refresh_table_snapshot(self.table).await?;
        let nodes = self.client.get_pool().list_nodes();
        if snapshot.global_indexes.indexes.is_empty() && !is_worth_spreading(&snapshot, nodes.len()) {
            let holders: HashSet<_> = snapshot.containers.iter().flat_map(|entry| &entry.replicas).collect();
            if holders.len() < MIN_INDEXED_NODE_COUNT {
                return Ok(IndexReview { has_committed: false, is_building: false, is_unindexed: false });
            }
        }
        let indexes = &snapshot.global_indexes;
        let reports = self.client.read_index_reports(&snapshot, true).await;
        let max_share = self.options.max_index_share;
        let max_bytes = compute_copy_budget(&snapshot, max_share);
        self.balancer.racks = nodes.into_iter().filter_map(|node| Some((node.id, node.rack?))).collect();
        self.balancer.secondary_shares =
            indexes.indexes.iter().map(|it| (it.id, compute_secondary_share(&snapshot, it))).collect();
        self.balancer.container_counts = (indexes.indexes.iter().filter(|index| !index.is_readable()))
            .map(|index| (index.id, count_covered_containers(&snapshot, index)))
            .collect();
        let plan = self.balancer.plan_changes(indexes, &reports, max_bytes as u64, Instant::now());

        // Creations come first, so that the ids of their indexes are known.
        let (creations, splits) = tokio::join!(
            self.planner.plan_changes(&self.client, &snapshot, &reports, &plan, &self.options),
            plan_splits(&self.client, &snapshot, &plan),
        );
        let mut changes = match creations {
            Ok(changes) => changes,
            Err(error) if splits.is_empty() && plan.changes.is_empty() => return Err(error),
            // The existing indexes do not depend on the creation, which the next review tries again.
            Err(_) => Vec::new(),
        };
        // The other changes may touch an index that a new one evicts.
        if !changes.iter().any(|change| matches!(change, GlobalIndexChange::Drop { .. })) {
            changes.extend(splits);
            changes.extend(plan.changes);
        }
        changes.truncate(MAX_GLOBAL_INDEX_CHANGES);
        if !changes.is_empty() {
            self.change_log.iter().for_each(OrganizeChangeLog::record_submission);
            let result =
                self.client.change_global_indexes(self.table, snapshot.version, changes.clone()).await;
            self.change_log.iter().for_each(|log| log.record_outcome(&result));
            let version = result?;
            self.change_log.iter().for_each(|log| log.add_global_index_changes(version, &changes));
        }
        self.client.limit_learned_indexes(&snapshot, max_share).await?;
        let usable_reports = reports.values().flatten().filter(|report| report.has_space);
        let is_building = usable_reports.flat_map(|report| &report.copies).any(|copy| !copy.is_built);
        let is_unindexed = indexes.indexes.is_empty() && is_worth_spreading(&snapshot, reports.len());
        Ok(IndexReview { has_committed: !changes.is_empty(), is_building, is_unindexed })
    }
}

async fn plan_splits(
    client: &Client,
    snapshot: &TableSnapshot,
    plan: &BalancePlan,
) -> Vec<GlobalIndexChange> {
    let oversized = plan.oversized_partitions.iter().map(|id| (*id, false));
    let mut candidates = Vec::from_iter(oversized.chain(plan.hot_partitions.iter().map(|id| (*id, true))));
    candidates.shuffle(&mut rand::rng());
    let mut changes = Vec::new();
    for (id, is_hot) in candidates.into_iter().take(MAX_SPLITS_PER_REVIEW) {
        let partition = snapshot.global_indexes.indexes.iter().find_map(|index| index.get_partition(id));
        if let Some(partition) = partition
            && let Ok(Some(point)) = client.choose_partition_split(snapshot.id, partition, is_hot).await
        {
            changes.push(GlobalIndexChange::Split { partition: id, point });
        }
    }
    changes
}
