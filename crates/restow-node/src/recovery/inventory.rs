//! Asks the nodes what they hold. A recovered group takes that over, because its own state may be stale.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use restow_protocol::messages::directory::ListContainers;
use restow_protocol::messages::recovery::{NodeInventory, ReadInventory};
use restow_state::directory::{Assignment, ClusterInventory, InitialReplica, Placement};
use restow_state::table::TableInventory;
use restow_types::{Error, GroupId, NodeId, Result, TableId};

use super::cached_deletions::list_cached_deletions;
use crate::Node;

pub(super) type Inventories = Vec<(NodeId, NodeInventory)>;

/// Fails unless every one of `nodes` answers, since any can have the only replica of a group.
pub(super) async fn read_inventories(
    node: &Node,
    nodes: &[NodeId],
    table: Option<TableId>,
) -> Result<Inventories> {
    node.pool.discover_nodes(nodes).await;
    let read_inventory = async |id: &NodeId| match node.pool.call(*id, &ReadInventory { table }).await {
        Ok(inventory) => Ok((*id, inventory)),
        Err(error) => {
            let name = node.pool.get_node_name(*id);
            Err(Error::from(error).with_context(format_args!(
                "cannot list the replicas of node {name:?}; start it, or name it as lost"
            )))
        }
    };
    try_join_all(nodes.iter().map(read_inventory)).await
}

/// Keeps the latest of each fact. The result has no `survivors` and no `lost_nodes`.
pub(super) fn merge_inventories(inventories: &Inventories) -> ClusterInventory {
    let mut cluster = ClusterInventory::default();
    let mut token_version = 0;
    for (node, inventory) in inventories {
        for replica in &inventory.replicas {
            let Assignment { group, table, table_log_replicas, placement } = &replica.assignment;
            cluster.holders.entry(*group).or_default().push(*node);
            let latest = cluster.placements.entry(*group).or_insert_with(|| placement.clone());
            if latest.version <= placement.version {
                *latest = placement.clone();
            }
            let Some(table) = table else { continue };
            // A table that one node has seen with its name is no longer staged.
            cluster.tables.entry(table.id).or_insert_with(|| table.clone()).is_dropped &= table.is_dropped;
            // It stands in for the placement of a log that has no replica left.
            let replicas = table_log_replicas.iter().map(|&node| InitialReplica { node, boot_nonce: None });
            cluster
                .placements
                .entry(GroupId::Table(table.id))
                .or_insert_with(|| Placement::new(replicas.collect()));
        }
        let Some(copy) = &inventory.directory_copy else { continue };
        cluster.table_count = cluster.table_count.max(copy.table_count);
        cluster.dropped_tables.extend(&copy.dropped_tables);
        cluster.released_containers.extend(&copy.released_containers);
        cluster.topology.apply_delta(copy.topology.clone());
        if copy.renames.get_version() > cluster.renames.get_version() {
            cluster.renames = copy.renames.clone();
        }
        if copy.token_version > token_version {
            token_version = copy.token_version;
            cluster.tokens = copy.tokens.clone();
        }
    }
    cluster
}

pub async fn collect_cluster_inventory(node: &Node, live_nodes: &[NodeId]) -> Result<ClusterInventory> {
    Ok(merge_inventories(&read_inventories(node, live_nodes, None).await?))
}

/// The directory must be available. It has every container that has a replica, even after its own recovery.
pub async fn collect_table_inventory(
    node: &Node,
    table: TableId,
    live_nodes: &[NodeId],
) -> Result<TableInventory> {
    let directory = node.call_directory(&ListContainers { table }).await?;
    let holders = BTreeSet::from_iter(directory.placements.values().flat_map(Placement::list_holders));
    let mut nodes = &holders - &directory.lost_nodes;
    nodes.extend(live_nodes);
    let nodes = Vec::from_iter(nodes);
    let container_count = directory.count_container_ids();
    let mut containers = BTreeMap::new();
    for (holder, inventory) in read_inventories(node, &nodes, Some(table)).await? {
        for replica in inventory.replicas {
            let Some(definition) = replica.definition else { continue };
            if !holders.contains(&holder) || definition.id.0 >= container_count {
                continue;
            }
            let (_, position) = containers.entry(definition.id).or_insert((definition, Default::default()));
            *position = replica.applied.map(|it| it.log_position).unwrap_or_default().max(*position);
        }
    }
    let cached = list_cached_deletions(node, table, &nodes).await?;
    let has_cached_deletions = cached.iter().any(|it| !it.views.is_empty());
    Ok(TableInventory {
        // A forced directory can have forgotten a container, and a later recovery would repeat its deletions.
        container_count: cached.iter().map(|it| it.container_count).fold(container_count, u32::max),
        containers,
        is_restored: directory.is_confirmed,
        has_cached_deletions,
    })
}
