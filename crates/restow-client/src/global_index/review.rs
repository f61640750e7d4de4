//! One organizer's periodic review of a table's global indexes.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::seq::SliceRandom;
use restow_advisor::global::{
    BalancePlan, Balancer, ClusterReport, MIN_INDEXED_FAN_OUT, choose_classes, design_index, place_index,
};
use restow_types::table::{GlobalIndexChange, MAX_GLOBAL_INDEX_CHANGES, MAX_GLOBAL_INDEX_COUNT};
use restow_types::{ColumnId, ErrorKind, Result, TableId};

use super::changes::{REPORT_POLL_INTERVAL, list_target_nodes};
use super::space::{compute_copy_budget, compute_first_copy_budget, estimate_bytes};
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
    /// The CPU seconds that a class had used when no index was found for it. It is tried again at twice as many.
    rejected_classes: HashMap<Vec<ColumnId>, f64>,
    change_log: Option<OrganizeChangeLog>,
}

pub(crate) struct IndexReview {
    has_committed: bool,
    /// Whether a copy is being built.
    is_building: bool,
}

impl IndexReviewer {
    pub fn new(
        client: Client,
        table: TableId,
        options: AdvisorOptions,
        change_log: Option<OrganizeChangeLog>,
    ) -> Self {
        Self {
            client,
            table,
            options,
            balancer: Default::default(),
            rejected_classes: Default::default(),
            change_log,
        }
    }

    /// Reviews until nothing is left to change or to build, or for [`MAX_BUILD_WAIT`]. Returns whether work remains.
    pub async fn review_until_built(&mut self) -> Result<bool> {
        let deadline = Instant::now() + MAX_BUILD_WAIT;
        while Instant::now() < deadline {
            let rejected_class_count = self.rejected_classes.len();
            match self.review_indexes().await {
                // A review tries one class, so the next may create an index for another.
                Ok(_) if self.rejected_classes.len() > rejected_class_count => {}
                Ok(review) if !review.has_committed && !review.is_building => return Ok(false),
                Ok(_) => {}
                // Another organizer has made a change, and the next review starts from it.
                Err(error) if error.kind == ErrorKind::Conflict => {}
                Err(error) => return Err(error),
            }
            let node_count = self.client.get_pool().list_nodes().len() as u32;
            tokio::time::sleep(BUILD_POLL_INTERVAL.max(REPORT_POLL_INTERVAL * node_count)).await;
        }
        Ok(true)
    }

    pub async fn review_indexes(&mut self) -> Result<IndexReview> {
        let snapshot = self.client.refresh_table_snapshot(self.table).await?;
        if snapshot.global_indexes.indexes.is_empty() {
            let nodes: HashSet<_> = snapshot.containers.iter().flat_map(|entry| &entry.replicas).collect();
            if nodes.len() < MIN_INDEXED_FAN_OUT as usize {
                return Ok(IndexReview { has_committed: false, is_building: false });
            }
        }
        let indexes = &snapshot.global_indexes;
        let may_create = indexes.indexes.len() < MAX_GLOBAL_INDEX_COUNT;
        let reports = self.client.read_index_reports(&snapshot, may_create).await;
        let max_share = self.options.max_index_share;
        let max_bytes = compute_copy_budget(&snapshot, max_share);
        let plan = self.balancer.plan_changes(indexes, &reports, max_bytes as u64, Instant::now());

        let mut changes = self.plan_splits(&snapshot, &plan).await;
        if may_create {
            let unbuilt_indexes = indexes.indexes.iter().filter(|index| !index.is_readable());
            let unbuilt_bytes: f64 =
                unbuilt_indexes.map(|it| estimate_bytes(&snapshot, &it.definition)).sum();
            let free_bytes = compute_first_copy_budget(&snapshot, max_share)
                - plan.single_copy_bytes as f64
                - unbuilt_bytes;
            match self.plan_creation(&snapshot, &reports, free_bytes).await {
                Ok(creation) => changes.extend(creation),
                Err(error) if changes.is_empty() && plan.changes.is_empty() => return Err(error),
                // The existing indexes do not depend on the creation, which the next review tries again.
                Err(_) => {}
            }
        }
        changes.extend(plan.changes);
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
        let reports = reports.values().flatten().filter(|report| report.has_space);
        let is_building = reports.flat_map(|report| &report.copies).any(|copy| !copy.is_built);
        Ok(IndexReview { has_committed: !changes.is_empty(), is_building })
    }

    async fn plan_splits(&self, snapshot: &TableSnapshot, plan: &BalancePlan) -> Vec<GlobalIndexChange> {
        let oversized = plan.oversized_partitions.iter().map(|id| (*id, false));
        let mut candidates =
            Vec::from_iter(oversized.chain(plan.hot_partitions.iter().map(|id| (*id, true))));
        candidates.shuffle(&mut rand::rng());
        let mut changes = Vec::new();
        for (id, is_hot) in candidates.into_iter().take(MAX_SPLITS_PER_REVIEW) {
            let partition = snapshot.global_indexes.indexes.iter().find_map(|index| index.get_partition(id));
            if let Some(partition) = partition
                && let Ok(Some(point)) =
                    self.client.choose_partition_split(self.table, partition, is_hot).await
            {
                changes.push(GlobalIndexChange::Split { partition: id, point });
            }
        }
        changes
    }

    /// The first copy of a new index may take the space of container indexes, and of other indexes' further copies.
    async fn plan_creation(
        &mut self,
        snapshot: &Arc<TableSnapshot>,
        reports: &ClusterReport,
        max_bytes: f64,
    ) -> Result<Option<GlobalIndexChange>> {
        let indexes = &snapshot.global_indexes;
        let row_count = snapshot.get_row_count();
        let classes = reports.values().flatten().flat_map(|report| &report.classes);
        let class =
            choose_classes(classes, indexes, row_count, self.options.recurrence).into_iter().find(|class| {
                self.rejected_classes
                    .get(&class.tested_columns)
                    .is_none_or(|seconds| class.cpu_seconds >= 2.0 * seconds)
            });
        let Some(class) = class else { return Ok(None) };
        let nodes = list_target_nodes(reports)?;
        let design = match self.client.sample_table(snapshot, &class.tested_columns).await {
            Ok(sample) => design_index(&class, &sample, indexes, row_count, nodes.len(), &mut rand::rng())?,
            // The values of `tested_columns` exceed the size limit of a sample, so they cannot be keys.
            Err(error) if error.kind == ErrorKind::InvalidInput => None,
            Err(error) => return Err(error),
        };
        let design = design.filter(|design| estimate_bytes(snapshot, &design.definition) <= max_bytes);
        if design.is_none() {
            self.rejected_classes.insert(class.tested_columns, class.cpu_seconds);
        }
        Ok(design.map(|design| place_index(design, &nodes, indexes)))
    }
}
