//! Reads a container's history, and inspects and verifies its replicas.

use std::collections::BTreeSet;

use futures::TryFutureExt;
use futures::future::join_all;
use restow_protocol::messages::container::{
    GetReplicaStatus, ReadHistory, ReplicaStatus, ReplicaVerification, VerifyReplica,
};
use restow_protocol::messages::placement::GetPlacement;
use restow_protocol::messages::table::VerifyLogs;
use restow_types::container::CommitSummary;
use restow_types::{ContainerId, ContainerKey, Error, ErrorKind, GroupId, NodeId, Result};

use crate::{Client, ContainerEntry, TableSnapshot};

/// Bounds the verifications of a container that keeps changing.
const MAX_VERIFICATION_RETRY_COUNT: usize = 4;

impl Client {
    /// Lists the container's commits up to its version in `snapshot`, oldest first. A container keeps its last
    /// 1,000.
    pub async fn get_container_history(
        &self,
        snapshot: &TableSnapshot,
        container: ContainerId,
    ) -> Result<Vec<CommitSummary>> {
        let (key, entry) = find_container(snapshot, container)?;
        let request = ReadHistory { key, version: entry.publication.version };
        if request.version.0 == 0 {
            return Ok(Vec::new());
        }
        let deadline = self.get_call_deadline();
        Ok(self.get_pool().call_leader(GroupId::Container(key), &entry.replicas, &request, deadline).await?.0)
    }

    pub async fn get_replica_status(&self, key: ContainerKey, node: NodeId) -> Result<ReplicaStatus> {
        self.run_until_deadline(async { Ok(self.get_pool().call(node, &GetReplicaStatus { key }).await?) })
            .await
    }

    /// Makes every replica read and validate all blocks of the container's version in `snapshot`.
    ///
    /// A replica whose manifest differs from the first intact replica's has that as a problem. If the container has
    /// moved or that version has expired, its current replicas and version are checked. An expired container has none.
    pub async fn verify_container(
        &self,
        snapshot: &TableSnapshot,
        container: ContainerId,
    ) -> Result<Vec<(NodeId, Result<ReplicaVerification>)>> {
        let mut replicas = find_container(snapshot, container)?.1.replicas.clone();
        let mut results = self.verify_replicas(snapshot, container).await?;
        for _ in 0..MAX_VERIFICATION_RETRY_COUNT {
            let has_error = |kind| results.iter().any(|(_, it)| it.as_ref().is_err_and(|it| it.kind == kind));
            // A replica repairs what it has found, so another attempt would hide that.
            let has_problem = has_error(ErrorKind::Corruption)
                || results.iter().flat_map(|(_, result)| result).any(|it| !it.problems.is_empty());
            if has_problem || results.iter().all(|(_, result)| result.is_ok()) {
                break;
            }
            let latest = self.refresh_table_snapshot(snapshot.id).await;
            let Some(latest) = latest.ok().filter(|latest| latest.shares_history_with(snapshot)) else {
                break;
            };
            let Some(entry) = latest.get_container(container) else { return Ok(Vec::new()) };
            if entry.replicas == replicas && !has_error(ErrorKind::VersionExpired) {
                break;
            }
            replicas.clone_from(&entry.replicas);
            results = self.verify_replicas(&latest, container).await?;
        }
        Ok(results)
    }

    async fn verify_replicas(
        &self,
        snapshot: &TableSnapshot,
        container: ContainerId,
    ) -> Result<Vec<(NodeId, Result<ReplicaVerification>)>> {
        let (key, entry) = find_container(snapshot, container)?;
        let publication = &entry.publication;
        let request =
            VerifyReplica { key, version: publication.version, manifest_hash: publication.manifest_hash };
        self.get_pool().discover_nodes(&entry.replicas).await;
        let mut calls = Vec::new();
        for &node in &entry.replicas {
            let call = self.get_pool().call(node, &request).err_into();
            calls.push(self.run_until_deadline(call));
        }
        let mut results: Vec<_> = entry.replicas.iter().copied().zip(join_all(calls).await).collect();

        let mut intact_replicas = (results.iter_mut())
            .filter_map(|(node, result)| Some((*node, result.as_mut().ok()?)))
            .filter(|(_, verification)| verification.problems.is_empty());
        if let Some((first_node, first)) = intact_replicas.next() {
            for (_, other) in intact_replicas.filter(|(_, other)| other.content_hash != first.content_hash) {
                let name = self.get_pool().get_node_name(first_node);
                other.problems.push(format!("its manifest differs from the manifest on {name}"));
            }
        }
        Ok(results)
    }

    /// Makes each node that holds a part of the table read and repair its logs, and returns what was wrong on each.
    ///
    /// A node's commits wait while it reads, so the nodes take turns.
    pub async fn verify_logs(&self, snapshot: &TableSnapshot) -> Result<Vec<(NodeId, Result<Vec<String>>)>> {
        let placement = self.call_directory(&GetPlacement { group: GroupId::Table(snapshot.id) }).await?;
        let mut nodes = BTreeSet::from_iter(placement.into_iter().flat_map(|placement| placement.replicas));
        nodes.extend(snapshot.containers.iter().flat_map(|entry| entry.replicas.iter().copied()));
        let nodes = Vec::from_iter(nodes);
        self.get_pool().discover_nodes(&nodes).await;
        let request = VerifyLogs { table: snapshot.id };
        let mut results = Vec::new();
        for node in nodes {
            results
                .push((node, self.run_until_deadline(self.get_pool().call(node, &request).err_into()).await));
        }
        Ok(results)
    }
}

fn find_container(
    snapshot: &TableSnapshot,
    container: ContainerId,
) -> Result<(ContainerKey, &ContainerEntry)> {
    let key = snapshot.get_container_key(container);
    let entry = snapshot
        .get_container(container)
        .ok_or_else(|| Error::invalid_input(format!("{key} does not exist")))?;
    Ok((key, entry))
}
