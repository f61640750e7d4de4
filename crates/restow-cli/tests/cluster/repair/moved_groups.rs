//! A forced recovery of a container whose survivor knows only the nodes that the container has left.

use restow_types::{ContainerId, ContainerKey};

use super::scenario::Scenario;
use super::*;

/// Moves the replicas of the first container, except that of a stale node, and then destroys the new ones.
async fn check_recovery_after_moves(has_stale_node: bool) {
    let mut scenario = Scenario::start_with_kept_voters(8, 0).await;
    scenario.append_batches(3).await;
    let group = GroupId::Container(ContainerKey { table: scenario.table, container: ContainerId(0) });
    let first_nodes = scenario.list_holders(group).await;
    let (stale_nodes, drained_nodes) = first_nodes.split_at(has_stale_node.into());
    scenario.stop_nodes(stale_nodes).await;
    for index in drained_nodes {
        let name = &scenario.cluster.get_nodes()[*index].name;
        run_restow_json(&scenario.cluster, &["cluster", "drain", name, "--timeout", "120s"]).await;
    }
    let mut new_nodes = scenario.list_holders(group).await;
    new_nodes.retain(|index| !stale_nodes.contains(index));
    let (emptied_nodes, lost_nodes) = new_nodes.split_at(new_nodes.len() - 2);
    scenario.destroy_disks(emptied_nodes, lost_nodes).await;
    scenario.recover_cluster().await;
    scenario.retry_appends().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_container_that_has_moved_is_recovered_from_a_stale_replica() {
    check_recovery_after_moves(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_container_that_has_moved_is_recovered_from_an_emptied_disk() {
    check_recovery_after_moves(false).await;
}
