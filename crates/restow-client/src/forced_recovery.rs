//! Starts the recovery of groups that cannot prove that they hold every acknowledged commit.

use futures::future::try_join_all;
use restow_protocol::NodeEntry;
use restow_protocol::messages::recovery::{ExchangeNodes, RecoverCluster, RecoveryReport, RecoveryScope};
use restow_types::directory::NodeInfo;
use restow_types::{Error, ErrorKind, GroupId, NodeId, Result};

use crate::{Client, NodeReport};

impl Client {
    /// Recovers each group in `scope` that cannot proceed without `lost_nodes` or without the data of emptied disks,
    /// and returns what they may have lost. A node does the work, and finishes it even if this call ends early.
    /// Only the intact rows of a container with lost blocks pass through this client.
    ///
    /// Every other node must answer, because it could hold later commits, and no lost node may.
    pub async fn recover_cluster(
        &self,
        lost_nodes: &[NodeId],
        scope: RecoveryScope,
    ) -> Result<RecoveryReport> {
        let live_nodes = self.list_live_nodes(lost_nodes).await?;
        // Every caller chooses the same node, which runs one recovery at a time.
        let coordinator = *live_nodes.iter().min().ok_or_else(|| {
            Error::invalid_input(
                "every node of the cluster file is named as lost; add a surviving node to the file",
            )
        })?;
        let request = RecoverCluster { scope, live_nodes, lost_nodes: lost_nodes.to_vec() };
        let call = async { Ok(self.get_pool().call(coordinator, &request).await) };
        match self.run_until_deadline(call).await {
            Ok(result) if scope == RecoveryScope::Cluster => Ok(self.salvage_tables(result?).await),
            Ok(result) => Ok(result?),
            Err(error) if scope == RecoveryScope::Estimate => Err(error),
            Err(error) => {
                let name = self.get_pool().get_node_name(coordinator);
                let context = format!("node {name:?} continues the recovery, and logs what it loses");
                Err(error.with_context(context).with_kind(ErrorKind::OutcomeUnknown))
            }
        }
    }

    /// Adds the failures to `report`.
    async fn salvage_tables(&self, mut report: RecoveryReport) -> RecoveryReport {
        for loss in report.groups.iter().filter(|loss| !loss.lost_blocks.is_empty()) {
            let GroupId::Container(key) = loss.group else { continue };
            if !report.reconciled_tables.contains(&key.table) {
                continue;
            }
            report.has_changes = true;
            let result = self.salvage_container(&loss.table_name, key, &report.groups).await;
            report.failures.extend(result.err().map(|error| error.with_context(loss.group)));
        }
        report
    }

    /// Like [`Self::get_status`], with the nodes that only the configuration of another one lists.
    ///
    /// Fails if a node has had a connection from one whose address nobody knows.
    pub async fn discover_all_nodes(&self) -> Result<Vec<NodeReport>> {
        let pool = self.get_pool();
        loop {
            let reports = self.get_status().await;
            let live_nodes =
                reports.iter().filter(|it| it.status.is_ok() && !it.is_removed).map(|it| it.node.clone());
            let nodes = live_nodes.map(|NodeEntry { id, name, address, rack, .. }| NodeInfo {
                id,
                name,
                address,
                rack,
            });
            let request = &ExchangeNodes { nodes: nodes.collect() };
            let calls = try_join_all(request.nodes.iter().map(|node| pool.call(node.id, request)));
            let responses = self.run_until_deadline(async { Ok(calls.await?) }).await?;
            responses.iter().for_each(|response| pool.add_configured_nodes(&response.configured));
            let is_unknown =
                |id: &NodeId| !pool.is_removed(*id) && reports.iter().all(|it| it.node.id != *id);
            if pool.list_nodes().iter().any(|node| is_unknown(&node.id)) {
                continue;
            }
            for (node, response) in request.nodes.iter().zip(responses) {
                if let Some(id) = response.connected.into_iter().find(is_unknown) {
                    return Err(Error::invalid_input(format!(
                        "the node with id {id} has connected to node {:?}, and may have later commits; add it to the \
                         cluster file, as the latest nodes.json lists it",
                        node.name
                    )));
                }
            }
            return Ok(reports);
        }
    }

    async fn list_live_nodes(&self, lost_nodes: &[NodeId]) -> Result<Vec<NodeId>> {
        let mut live_nodes = Vec::new();
        for report in self.discover_all_nodes().await?.into_iter().filter(|report| !report.is_removed) {
            let id = report.node.id;
            let name = &report.node.name;
            match (lost_nodes.contains(&id), report.status) {
                (true, Ok(_)) => {
                    return Err(Error::invalid_input(format!(
                        "node {name:?} answers, so it is not lost; a node that runs with an emptied disk needs no --lost"
                    )));
                }
                (true, Err(_)) => {}
                (false, Ok(_)) => live_nodes.push(id),
                (false, Err(error)) => {
                    return Err(error.with_context(format_args!("start node {name:?}, or name it as lost")));
                }
            }
        }
        Ok(live_nodes)
    }
}
