//! Creates, changes and describes global indexes.

use std::time::Duration;

use futures::future::join_all;
use restow_advisor::global::{
    ClusterReport, IndexDesign, choose_isolating_split, choose_median_split, choose_table_sample_split,
    order_by_copy_count, place_index,
};
use restow_protocol::FailoverPolicy;
use restow_protocol::messages::global_index::{ChangeGlobalIndexes, ReadIndexReport, SamplePartition};
use restow_types::table::GlobalIndexChange;
use restow_types::{
    CopyReport, Error, GlobalIndex, GlobalIndexDefinition, NodeId, NodeIndexReport, Partition, Result,
    SplitPoint, TableId, TableVersion,
};

use crate::{Client, TableSnapshot, TableView};

const REPORT_TIMEOUT: Duration = Duration::from_secs(2);
/// A client that waits for a build asks for at most one report in this time, on average.
pub(super) const REPORT_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// One global index, with what its nodes report.
pub struct GlobalIndexStatus {
    pub index: GlobalIndex,
    /// For each partition, the copies whose nodes answered.
    pub copies: Vec<Vec<(NodeId, CopyReport)>>,
}

impl GlobalIndexStatus {
    pub fn sum_bytes(&self) -> u64 {
        self.copies.iter().flatten().map(|(_, copy)| copy.size.byte_count).sum()
    }

    /// Returns whether every copy is built, and no creation, split or merge is in progress.
    pub fn is_complete(&self) -> bool {
        self.index.partitions.iter().zip(&self.copies).all(|(partition, copies)| {
            partition.is_readable()
                && copies.iter().filter(|(_, copy)| copy.is_built).count() == partition.nodes.len()
        })
    }
}

impl Client {
    /// Commits all of `changes`, or fails with `Conflict` if a partition that one of them touches has changed since
    /// `base_version` (promise P4). Nodes then build what is new, and an organizer activates it.
    pub async fn change_global_indexes(
        &self,
        table: TableId,
        base_version: TableVersion,
        changes: Vec<GlobalIndexChange>,
    ) -> Result<TableVersion> {
        self.change_sampled_indexes(table, base_version, base_version, changes).await
    }

    /// Like [`Self::change_global_indexes`], for split points that were chosen from the rows of `sample_version`. A
    /// creation or a split fails with `Conflict` if a purge has begun since that version.
    pub async fn change_sampled_indexes(
        &self,
        table: TableId,
        base_version: TableVersion,
        sample_version: TableVersion,
        changes: Vec<GlobalIndexChange>,
    ) -> Result<TableVersion> {
        let request =
            ChangeGlobalIndexes { table, request_id: rand::random(), base_version, changes, sample_version };
        self.get_table_handle(table)?.call_leader(&request, self.get_call_deadline()).await
    }

    /// Returns the change that creates an index with `definition`, in cells with equal numbers of rows.
    pub async fn plan_global_index(
        &self,
        view: &TableView,
        definition: GlobalIndexDefinition,
    ) -> Result<GlobalIndexChange> {
        let snapshot = view.get_snapshot();
        let mut nodes = list_target_nodes(&self.read_index_reports(snapshot, false).await)?;
        let sample = self
            .sample_table(snapshot, &Vec::from_iter(definition.axes.iter().map(|axis| axis.column)))
            .await?;
        let design = IndexDesign::for_definition(definition, &sample, snapshot.get_row_count(), nodes.len())?;
        order_by_copy_count(&mut nodes, &snapshot.global_indexes);
        Ok(place_index(design, &mut nodes))
    }

    /// Returns a split of `partition` into halves of equal size, or with `isolates_queries` one that separates most
    /// rows from its recent queries. Returns `None` if there is none.
    pub async fn choose_partition_split(
        &self,
        table: TableId,
        partition: &Partition,
        isolates_queries: bool,
    ) -> Result<Option<SplitPoint>> {
        let request = SamplePartition { table, partition: partition.id };
        let call = self.get_pool().call_any_node(&partition.nodes, FailoverPolicy::default(), &request);
        let ((sample, _), _) = self.run_until_deadline(call).await?;
        let choose_split = if isolates_queries { choose_isolating_split } else { choose_median_split };
        Ok(choose_split(&partition.cell, &sample))
    }

    /// Like [`Self::choose_partition_split`] into halves, but it reads the containers instead of a copy.
    pub async fn choose_split_from_containers(
        &self,
        snapshot: &TableSnapshot,
        definition: &GlobalIndexDefinition,
        partition: &Partition,
    ) -> Result<Option<SplitPoint>> {
        let columns = Vec::from_iter(definition.axes.iter().map(|axis| axis.column));
        let sample = self.sample_table(snapshot, &columns).await?;
        choose_table_sample_split(&definition.axes, &partition.cell, &sample)
    }

    pub async fn describe_global_indexes(&self, snapshot: &TableSnapshot) -> Vec<GlobalIndexStatus> {
        if snapshot.global_indexes.indexes.is_empty() {
            return Vec::new();
        }
        let reports = self.read_index_reports(snapshot, false).await;
        let list_copies = |partition: &Partition| {
            let find_copy = |node: &NodeId| {
                let copies = &reports.get(node)?.as_ref()?.copies;
                Some((*node, copies.iter().find(|copy| copy.partition == partition.id)?.clone()))
            };
            partition.nodes.iter().filter_map(find_copy).collect()
        };
        let describe_index = |index: &GlobalIndex| GlobalIndexStatus {
            index: index.clone(),
            copies: index.partitions.iter().map(list_copies).collect(),
        };
        snapshot.global_indexes.indexes.iter().map(describe_index).collect()
    }

    /// Asks every node. Those that have yet to learn of the indexes of `snapshot` start to build their partitions.
    pub(super) async fn read_index_reports(
        &self,
        snapshot: &TableSnapshot,
        lists_classes: bool,
    ) -> ClusterReport {
        let pool = self.get_pool();
        let indexes = &snapshot.global_indexes;
        let hosts = indexes.list_nodes();
        let nodes = pool.list_nodes().into_iter().map(|node| node.id).filter(|node| !pool.is_removed(*node));
        let read_report = async |node| {
            let indexes_version = hosts.binary_search(&node).is_ok().then_some(indexes.changed_at);
            let request = ReadIndexReport { table: snapshot.id, indexes_version, lists_classes };
            let response = tokio::time::timeout(REPORT_TIMEOUT, pool.call(node, &request)).await;
            (node, response.ok().and_then(Result::ok))
        };
        join_all(Vec::from_iter(nodes.map(read_report))).await.into_iter().collect()
    }
}

/// Returns the nodes that may get new copies. Impaired ones are left out unless they are the majority, as on slow disks.
///
/// If no node reports `has_space`, it returns those above their reserve, since the rejected fills may have been larger.
pub(super) fn list_target_nodes(reports: &ClusterReport) -> Result<Vec<NodeId>> {
    select_target_nodes(reports, |report| report.has_space)
        .or_else(|_| select_target_nodes(reports, |report| report.is_above_reserve))
}

/// Like [`list_target_nodes`], but considers only the nodes for whose report `is_eligible` is true.
pub(super) fn select_target_nodes(
    reports: &ClusterReport,
    is_eligible: fn(&NodeIndexReport) -> bool,
) -> Result<Vec<NodeId>> {
    let nodes = reports.iter().filter(|(_, report)| report.as_ref().is_some_and(is_eligible));
    let nodes = Vec::from_iter(nodes.map(|(node, _)| *node));
    if nodes.is_empty() {
        return Err(Error::overloaded("no node that answered has disk space for a global index"));
    }
    let is_healthy = |node: &NodeId| reports[node].as_ref().is_some_and(|report| !report.is_impaired);
    let healthy_nodes = Vec::from_iter(nodes.iter().copied().filter(is_healthy));
    Ok(if 2 * healthy_nodes.len() > nodes.len() { healthy_nodes } else { nodes })
}
