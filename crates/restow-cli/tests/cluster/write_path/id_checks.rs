//! The followers of a table's log answer most id checks, so that appends do not load its leader.

use restow_protocol::messages::table::{FindAppends, FindAppendsResponse};
use restow_protocol::{CallError, ClusterConfig, ConnectionPool, Credentials};
use restow_types::container::CommitId;
use restow_types::{Lineage, NodeId, TableVersion};

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_answers_only_for_an_unused_id_and_a_version_that_it_has() {
    let fixture = Fixture::start().await;
    let version = fixture.append_rows("used", 0..1).await.version;
    let lineage = fixture.client.get_table_snapshot(TABLE).await.unwrap().lineage;
    let config = ClusterConfig::read(&fixture.cluster.get_directory().join("nodes.json")).unwrap();
    let pool = ConnectionPool::new(Credentials::for_node(&config, NodeId(1)), &config.cluster.nodes);
    let ContainerKey { table, container } = fixture.key;
    let find_append = async |node: NodeId, id: &str, min_version| {
        let ids = vec![CommitId::for_append(id, id)];
        match pool.call(node, &FindAppends { table, container, ids, source: None, min_version }).await {
            Ok(Some(FindAppendsResponse::Checked(found))) => Some(Ok(found.appends.len())),
            Err(CallError::NotLeader { .. }) => Some(Err("redirected")),
            _ => None,
        }
    };
    let cases = [
        ("unused", Some((lineage, version)), Ok(0)),
        ("unused", None, Err("redirected")),
        ("unused", Some((lineage, TableVersion(u64::MAX))), Err("redirected")),
        ("unused", Some((Lineage(lineage.0 ^ 1), version)), Err("redirected")),
        ("used", Some((lineage, version)), Err("redirected")),
    ];
    wait_until("both followers give the expected responses", async || {
        let Some(leader) = fixture.cluster.find_leader(GroupId::Table(table)).await else { return false };
        for node in list_other_nodes(leader).map(|index| fixture.cluster.get_nodes()[index].id) {
            for (id, min_version, expected) in cases {
                if find_append(node, id, min_version).await != Some(expected) {
                    return false;
                }
            }
        }
        true
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_append_checks_its_id_without_the_leader_of_the_log_and_its_retry_is_still_found() {
    let options = ClusterOptions { node_count: 6, no_merge: true, ..ClusterOptions::default() };
    let fixture =
        Fixture::start_with(options, TableOptions { container_rows: 4, ..Default::default() }).await;
    let count_lookups = async |index: usize| {
        let status = fixture.client.get_status().await.swap_remove(index).status.unwrap();
        status.request_counts.get("table.find_appends").copied()
    };
    let mut receipts = Vec::new();
    wait_until("an append makes no lookup on the leader", async || {
        let Some(leader) = fixture.cluster.find_leader(GroupId::Table(fixture.key.table)).await else {
            return false;
        };
        let lookup_count = count_lookups(leader).await;
        let index = receipts.len() as i64;
        receipts.push(fixture.append_rows(&index.to_string(), index..index + 1).await);
        receipts.len() > 4 && count_lookups(leader).await == lookup_count
    })
    .await;
    for (index, receipt) in (0..).zip(&receipts) {
        let retry = fixture.append_rows(&index.to_string(), index..index + 1).await;
        assert_eq!(Receipt { bytes_written: receipt.bytes_written, ..retry }, *receipt);
    }
    fixture.assert_rows(0..receipts.len() as i64).await;
}
