//! Completes changes that were made by hand, without an organizer's other decisions.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use restow_advisor::global::ClusterReport;
use restow_types::{
    ErrorKind, GlobalIndexes, NodeId, Partition, PartitionState, Result, TableId, TableVersion,
};

use super::changes::{REPORT_POLL_INTERVAL, list_target_nodes};
use super::replacement::plan_replacements;
use crate::{Client, GlobalIndexChange};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A partition that is being built moves once none of its nodes has sent a report for this long.
const REPLACEMENT_DELAY: Duration = Duration::from_secs(5);

impl Client {
    /// Waits until the partitions that are being created, split or merged are built, and makes queries read them.
    ///
    /// Returns the first version in which no such change is in progress.
    pub async fn activate_global_indexes(&self, table: TableId) -> Result<TableVersion> {
        let mut failure_times = BTreeMap::new();
        self.run_until_deadline(async {
            loop {
                let snapshot = self.refresh_table_snapshot(table).await?;
                let indexes = &snapshot.global_indexes;
                let request_time = Instant::now();
                // It also makes the nodes read the latest change, which they then send to their clients.
                let reports = self.read_index_reports(&snapshot, false).await;
                if indexes.iter_partitions().all(|(_, partition)| partition.is_readable()) {
                    return Ok(snapshot.version);
                }
                failure_times.retain(|node, _| reports.get(node).is_some_and(Option::is_none));
                for (node, _) in reports.iter().filter(|(_, report)| report.is_none()) {
                    failure_times.entry(*node).or_insert(request_time);
                }
                let mut changes = plan_activations(indexes, &reports);
                if changes.is_empty() {
                    changes = plan_moves(indexes, &reports, &failure_times);
                }
                if changes.is_empty() {
                    tokio::time::sleep(POLL_INTERVAL.max(REPORT_POLL_INTERVAL * reports.len() as u32)).await;
                    continue;
                }
                match self.change_global_indexes(table, snapshot.version, changes).await {
                    Err(error) if error.kind != ErrorKind::Conflict => return Err(error),
                    _ => {}
                }
            }
        })
        .await
    }
}

fn plan_activations(indexes: &GlobalIndexes, reports: &ClusterReport) -> Vec<GlobalIndexChange> {
    let mut are_built = BTreeMap::new();
    for (_, partition) in indexes.iter_partitions() {
        if let PartitionState::Building(change) = partition.state {
            let reports = partition.nodes.iter().filter_map(|node| reports.get(node)?.as_ref());
            let mut copies = reports.flat_map(|report| &report.copies);
            *are_built.entry(change).or_insert(true) &=
                copies.any(|copy| copy.partition == partition.id && copy.is_built);
        }
    }
    are_built.retain(|_, is_built| *is_built);
    are_built.into_keys().map(|partition| GlobalIndexChange::Activate { partition }).collect()
}

/// `failure_times` has the first of each node's consecutive missed reports.
fn plan_moves(
    indexes: &GlobalIndexes,
    reports: &ClusterReport,
    failure_times: &BTreeMap<NodeId, Instant>,
) -> Vec<GlobalIndexChange> {
    // Many missed reports usually mean an overload, which new copies would add to.
    if 2 * failure_times.len() >= reports.len() {
        return Vec::new();
    }
    let has_failed = |node: &NodeId| {
        !reports.contains_key(node)
            || failure_times.get(node).is_some_and(|time| time.elapsed() >= REPLACEMENT_DELAY)
    };
    let is_fill_rejected = |partition: &Partition, node: &NodeId| {
        let mut copies = reports.get(node).into_iter().flatten().flat_map(|report| &report.copies);
        copies.any(|copy| copy.partition == partition.id && copy.is_fill_rejected)
    };
    let is_lost = |partition: &Partition, _| {
        !partition.is_readable()
            && partition.nodes.iter().all(|node| has_failed(node) || is_fill_rejected(partition, node))
    };
    plan_replacements(indexes, &list_target_nodes(reports).unwrap_or_default(), is_lost)
}
