//! Stops a quorum of a table's log before an incarnation of that log is stored anywhere; see [`Promise`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use restow_consensus::GroupHandle;
use restow_protocol::messages::history::{ContinueTableLog, PromiseIncarnation};
use restow_types::directory::{Incarnation, Promise};
use restow_types::{Error, GroupId, LogPosition, NodeId, Result, TableId};
use tokio::time::timeout;

use super::History;
use super::poll::call_until_answered;
use crate::Node;
use crate::node::CALL_TIMEOUT;
use crate::replicas::ReplicaManager;

/// Returns the tables of `requests` of which a quorum has promised `incarnation`, with no entry past its branch.
///
/// It waits only for quorums, so a replica with a stalled disk delays nothing.
pub async fn collect_promises(
    node: &Node,
    incarnation: &Incarnation,
    requests: &BTreeMap<TableId, &ContinueTableLog>,
) -> BTreeSet<TableId> {
    let mut node_promises = BTreeMap::<NodeId, BTreeMap<TableId, Promise>>::new();
    for (table, request) in requests {
        for id in &request.replicas {
            node_promises.entry(*id).or_default().insert(*table, incarnation.create_promise(*table));
        }
    }
    let call_node = async |(id, promises)| {
        (id, timeout(CALL_TIMEOUT, call_until_answered(node, id, &PromiseIncarnation { promises })).await)
    };
    let mut calls = FuturesUnordered::from_iter(node_promises.into_iter().map(call_node));
    let mut promised_replicas = BTreeSet::new();
    let mut promised_tables = BTreeSet::new();
    while promised_tables.len() < requests.len()
        && let Some((id, result)) = calls.next().await
    {
        let Ok(Some(last_positions)) = result else { continue };
        for (table, last) in last_positions {
            let Some(request) = requests.get(&table).filter(|it| last <= it.branch.position) else {
                continue;
            };
            promised_replicas.insert((table, id));
            let has_majority = |voters: &BTreeSet<NodeId>| {
                voters.iter().filter(|voter| promised_replicas.contains(&(table, **voter))).count()
                    > voters.len() / 2
            };
            if request.voter_sets.iter().all(has_majority) {
                promised_tables.insert(table);
            }
        }
    }
    promised_tables
}

impl History {
    pub fn has_promise(&self, table: TableId) -> bool {
        self.promises.lock().contains_key(&table)
    }

    pub(super) fn list_promises(&self, logs: &[GroupId]) -> BTreeMap<TableId, Promise> {
        let promises = self.promises.lock();
        let tables = logs.iter().filter_map(|log| log.get_table());
        tables.filter_map(|table| Some((table, promises.get(&table)?.clone()))).collect()
    }

    /// Lets the replica of `table` vote, unless it has an outstanding promise.
    pub(super) async fn release_replica(&self, table: TableId, group: &GroupHandle) {
        let stored = self.stored.lock().await;
        if !stored.promises.contains_key(&table) {
            group.confirm_incarnation();
        }
    }

    /// Called once the log has committed the removal of this node's replica.
    pub async fn forget_promise(&self, table: TableId) -> Result<()> {
        if !self.has_promise(table) {
            return Ok(());
        }
        let mut stored = self.stored.lock().await;
        let mut changed = stored.clone();
        changed.promises.remove(&table);
        self.store_history(&mut stored, changed).await
    }
}

impl ReplicaManager {
    /// The end of the caller's connection does not stop it.
    pub(super) async fn promise_incarnation(
        self: Arc<Self>,
        request: PromiseIncarnation,
    ) -> Result<BTreeMap<TableId, LogPosition>> {
        let task = tokio::spawn(async move {
            let history = &self.node.history;
            let mut stored = history.stored.lock().await;
            let mut changed = stored.clone();
            let mut replicas = Vec::new();
            for (group, handle) in self.list_replica_handles() {
                if let (GroupId::Table(table), Some(handle)) = (group, handle)
                    && let Some(promise) = request.promises.get(&table)
                    && stored.incarnations.allows_promise(table, stored.promises.get(&table), promise)
                {
                    changed.promises.insert(table, promise.clone());
                    replicas.push((table, handle));
                }
            }
            if !replicas.is_empty() {
                history.store_history(&mut stored, changed).await?;
            }
            let stop_replica = async |(table, handle): (TableId, GroupHandle)| {
                Some((table, handle.await_incarnation().await.ok()?))
            };
            Ok(join_all(replicas.into_iter().map(stop_replica)).await.into_iter().flatten().collect())
        });
        task.await.map_err(Error::internal)?
    }
}
