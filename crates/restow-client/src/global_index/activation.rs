//! Completes changes that were made by hand, without an organizer's other decisions.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use restow_advisor::global::ClusterReport;
use restow_types::{
    ErrorKind, GlobalIndexes, NodeId, Partition, PartitionState, Result, TableId, TableVersion,
};

use super::changes::{REPORT_POLL_INTERVAL, select_target_nodes};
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
    // Without `has_space`, a partition that fits on no node would move at every poll.
    let targets = select_target_nodes(reports, |report| report.has_space).unwrap_or_default();
    plan_replacements(indexes, &targets, is_lost)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use restow_types::{
        CopyReport, GlobalIndex, GlobalIndexDefinition, GlobalIndexId, KeyCell, NodeIndexReport, PartitionId,
    };

    use super::*;

    /// Expected failure: node 3 gets all six partitions, although each other node has rejected a fill of three.
    #[test]
    #[should_panic(expected = "more partitions than any node has rejected")]
    fn a_move_does_not_collect_all_rejected_partitions_on_one_node() {
        let partitions = Vec::from_iter((0..6).map(|id| Partition {
            id: PartitionId(id),
            cell: KeyCell::for_whole_space(1),
            nodes: vec![NodeId(1 + id as u32 % 2)],
            state: PartitionState::Building(PartitionId(0)),
            changed_at: TableVersion(0),
            primary_node: None,
        }));
        let reports = ClusterReport::from_iter([1, 2, 3].map(NodeId).map(|node| {
            let copies = partitions.iter().filter(|partition| partition.nodes == [node]).map(|partition| {
                CopyReport { partition: partition.id, is_fill_rejected: true, ..Default::default() }
            });
            let copies = Vec::from_iter(copies);
            let has_space = copies.is_empty();
            (node, Some(NodeIndexReport { copies, has_space, is_above_reserve: true, ..Default::default() }))
        }));
        let definition = Arc::new(GlobalIndexDefinition { axes: vec![], columns: vec![], order: None });
        let index = GlobalIndex::new(GlobalIndexId(0), definition, TableVersion(0), partitions);
        let indexes = GlobalIndexes { indexes: vec![index], ..Default::default() };
        let move_count = plan_moves(&indexes, &reports, &BTreeMap::new()).len();
        assert!(move_count <= 3, "node 3 gets more partitions than any node has rejected: {move_count}");
    }
}
