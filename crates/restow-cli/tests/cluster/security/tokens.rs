use std::os::unix::fs::PermissionsExt;

use restow_protocol::messages::node::Ping;
use restow_testkit::faults::{Endpoint, FaultCluster};
use restow_types::{ContainerId, NodeId};

use super::*;
use crate::support::{BINARY, assert_exit_code, assert_failure, run_restow, run_restow_json, wait_until};

async fn ping_node(client: &Client, node: u32) -> Option<ErrorKind> {
    get_error_kind(client.get_pool().call(NodeId(node), &Ping).await.map_err(Into::into))
}

#[tokio::test]
async fn an_analyst_reads_and_organizes_until_the_token_is_revoked() {
    let fixture = Fixture::start(|_| {}).await;
    let cluster = &fixture.cluster;
    let creation = ["token", "create", "ada", "--grant", "organizer:sales", "--output", "ada.json"];
    let created = run_restow_json(cluster, &creation).await;
    assert!(created["token"].is_null());
    assert_failure(&run_restow(cluster, &creation).await, 2, "exists");
    let file = cluster.get_directory().join("ada.json");
    assert_eq!(file.metadata().unwrap().permissions().mode() & 0o777, 0o600);

    let run_as_analyst = async |arguments: &[&str]| {
        run_restow(cluster, &[arguments, &["--cluster", "ada.json"]].concat()).await
    };
    let query = ["sql", "SELECT sum(value % 7) FROM sales"];
    assert_exit_code(&run_as_analyst(&query).await, 0);
    assert_exit_code(&run_as_analyst(&[&query[..], &["--no-pushdown"]].concat()).await, 0);
    assert_exit_code(&run_as_analyst(&["recluster", TABLE, "--by", "value"]).await, 0);
    for command in ["history", "inspect", "verify"] {
        assert_exit_code(&run_as_analyst(&[command, TABLE]).await, 0);
    }
    assert_failure(&run_as_analyst(&["sql", "SELECT * FROM salaries"]).await, 8, "the reader right");
    assert_failure(&run_as_analyst(&["sql", "DROP TABLE sales"]).await, 8, "the admin right");
    assert_failure(&run_as_analyst(&["token", "create", "eve"]).await, 8, "the admin right on all tables");
    let analyst = Client::connect(&file).await.unwrap();
    assert_eq!(
        get_error_kind(append_rows(&analyst, TABLE, "id", 0..1).await),
        Some(ErrorKind::PermissionDenied)
    );
    let snapshot = analyst.get_table_snapshot(TABLE).await.unwrap();
    let history = analyst.get_container_history(&snapshot, ContainerId(0)).await.unwrap();
    assert_eq!(history.iter().map(|commit| &commit.annotation.author).collect::<Vec<_>>(), ["root", "ada"]);

    let default_token = run_restow_json(cluster, &["token", "create", "bob"]).await;
    assert_eq!(default_token["permissions"]["all_tables"], "organizer");
    for node in 1..=3 {
        wait_until("the connection opens", async || ping_node(&analyst, node).await.is_none()).await;
    }
    run_restow_json(cluster, &["token", "revoke", &created["id"].to_string()]).await;
    for node in 1..=3 {
        let is_denied = async || ping_node(&analyst, node).await == Some(ErrorKind::PermissionDenied);
        wait_until("the open connection is closed", is_denied).await;
    }
    assert_failure(&run_as_analyst(&query).await, 8, "revoked");
    let tokens = run_restow_json(cluster, &["token", "list"]).await;
    assert_eq!(tokens["tokens"].as_array().unwrap().len(), 1);
    assert_eq!(tokens["tokens"][0]["user"], "bob");
}

#[tokio::test]
async fn an_id_is_rejected_until_it_is_issued() {
    async fn check_next_ids(cluster: &ProcessCluster, first_id: u64) {
        let connect =
            |token| Client::new(ClusterFile::read(&cluster.get_cluster_file()).unwrap().with_token(token));
        let root = cluster.create_client();
        for id in first_id..first_id + 3 {
            let unissued = connect(Token::generate().with_id(restow_types::TokenId(id)));
            assert_eq!(get_error_kind(unissued.list_tables().await), Some(ErrorKind::PermissionDenied));
            let token = root.create_token("ada", grant_on_table(Right::Reader)).await.unwrap();
            assert_eq!(token.get_id().0, id);
            assert_eq!(connect(token).list_tables().await.unwrap(), [TABLE]);
        }
    }
    let new_cluster = start_cluster_with(ClusterOptions::default()).await;
    new_cluster.create_client().create_table(TABLE, get_schema(), TableOptions::default()).await.unwrap();
    check_next_ids(&new_cluster, 1).await;
    drop(new_cluster);

    // A restarted directory can skip ids before its first token.
    let fixture = Fixture::start(|_| {}).await;
    let token = fixture.root.create_token("ada", grant_on_table(Right::Reader)).await.unwrap();
    check_next_ids(&fixture.cluster, token.get_id().0 + 1).await;
}

#[tokio::test]
async fn a_restarted_node_decides_alone_while_the_directory_is_unreachable() {
    let mut fixture = Fixture::start(|_| {}).await;
    let revoked = fixture.root.create_token("eve", grant_on_table(Right::Reader)).await.unwrap();
    fixture.root.revoke_token(revoked.get_id()).await.unwrap();
    let valid = fixture.root.create_token("last-user", grant_on_table(Right::Reader)).await.unwrap();
    let access_file = fixture.cluster.get_data_directory(0).join("access.json");
    let is_saved =
        async || std::fs::read_to_string(&access_file).is_ok_and(|text| text.contains("last-user"));
    wait_until("node 1 saves the token", is_saved).await;
    let key = fixture.root.get_table_snapshot(TABLE).await.unwrap().get_container_key(ContainerId(0));

    fixture.cluster.kill_all_nodes();
    fixture.cluster.spawn_node(0).unwrap();
    let reader = fixture.connect_with_token(valid.clone());
    wait_until("node 1 serves the reader", async || reader.get_replica_status(key, NodeId(1)).await.is_ok())
        .await;
    let forged = Token::generate().with_id(valid.get_id());
    let future = valid.with_id(restow_types::TokenId(valid.get_id().0 + 100));
    for (token, expected) in [
        (revoked, ErrorKind::PermissionDenied),
        (forged, ErrorKind::PermissionDenied),
        (future, ErrorKind::Unavailable),
    ] {
        assert_eq!(ping_node(&fixture.connect_with_token(token), 1).await, Some(expected));
    }
}

#[tokio::test]
async fn a_node_that_reaches_no_peer_accepts_only_root_until_the_directory_returns() {
    let mut fixture = Fixture::start(|config| config.settings.isolation_timeout_seconds = 3).await;
    let reader = fixture.create_user("ada", grant_on_table(Right::Reader)).await;
    wait_until("node 1 serves the reader", async || ping_node(&reader, 1).await.is_none()).await;

    fixture.cluster.kill_node(1);
    fixture.cluster.kill_node(2);
    let is_rejected = async || ping_node(&reader, 1).await == Some(ErrorKind::Unavailable);
    wait_until("node 1 rejects the reader", is_rejected).await;
    assert_eq!(ping_node(&fixture.root, 1).await, None);

    fixture.cluster.restart_stopped_nodes().await.unwrap();
    wait_until("node 1 serves the reader again", async || ping_node(&reader, 1).await.is_none()).await;
}

#[tokio::test]
async fn a_node_learns_a_revocation_from_a_peer_while_no_directory_replica_runs() {
    let mut cluster = start_cluster_with(ClusterOptions { node_count: 7, ..ClusterOptions::default() }).await;
    let root = cluster.create_client();
    let token = root.create_token("eve", grant_on_table(Right::Reader)).await.unwrap();
    let revoked =
        Client::new(ClusterFile::read(&cluster.get_cluster_file()).unwrap().with_token(token.clone()));
    root.get_pool().refresh_topology().await;
    let replicas = root.get_pool().get_directory_replicas();
    let others: Vec<u32> = (1..=7).filter(|id| !replicas.contains(&NodeId(*id))).collect();
    let [stale, informed] = others[..] else { panic!("the directory's replicas are {replicas:?}") };
    let access_file = cluster.get_data_directory(stale as usize - 1).join("access.json");
    let is_saved = async || std::fs::read_to_string(&access_file).is_ok_and(|text| text.contains("eve"));
    wait_until("the node saves the token", is_saved).await;

    cluster.kill_node(stale as usize - 1);
    root.revoke_token(token.get_id()).await.unwrap();
    let is_denied = async |node| ping_node(&revoked, node).await == Some(ErrorKind::PermissionDenied);
    wait_until("the running node rejects the token", async || is_denied(informed).await).await;
    replicas.iter().for_each(|replica| cluster.kill_node(replica.0 as usize - 1));
    cluster.spawn_node(stale as usize - 1).unwrap();
    wait_until("the restarted node rejects the token", async || is_denied(stale).await).await;
}

/// Returns a client that the nodes outside the directory serve, the directory's replicas, and those other nodes.
async fn restart_with_short_isolation_timeout(
    cluster: &mut ProcessCluster,
) -> (Client, Vec<NodeId>, Vec<u32>) {
    cluster.kill_all_nodes();
    let config_path = cluster.get_directory().join("nodes.json");
    let mut config = ClusterConfig::read(&config_path).unwrap();
    config.settings.isolation_timeout_seconds = 3;
    restow_protocol::write_private_json_file(&config_path, &config).unwrap();
    cluster.restart_stopped_nodes().await.unwrap();
    let root = cluster.create_client();
    let token = root.create_token("ada", grant_on_table(Right::Reader)).await.unwrap();
    let reader = Client::new(ClusterFile::read(&cluster.get_cluster_file()).unwrap().with_token(token));
    root.get_pool().refresh_topology().await;
    let replicas = root.get_pool().get_directory_replicas();
    let others: Vec<u32> = (1..=7).filter(|id| !replicas.contains(&NodeId(*id))).collect();
    for &node in &others {
        wait_until("the node serves the reader", async || ping_node(&reader, node).await.is_none()).await;
    }
    (reader, replicas, others)
}

#[tokio::test]
async fn nodes_that_reach_only_each_other_accept_only_root() {
    let options = ClusterOptions { node_count: 7, ..ClusterOptions::default() };
    let mut cluster = start_cluster_with(options).await;
    let (reader, replicas, others) = restart_with_short_isolation_timeout(&mut cluster).await;
    let root = cluster.create_client();

    replicas.iter().for_each(|replica| cluster.kill_node(replica.0 as usize - 1));
    for &node in &others {
        let is_rejected = async || ping_node(&reader, node).await == Some(ErrorKind::Unavailable);
        wait_until("the node rejects the reader", is_rejected).await;
        assert_eq!(ping_node(&root, node).await, None);
    }
    cluster.restart_stopped_nodes().await.unwrap();
    for &node in &others {
        wait_until("the node serves the reader again", async || ping_node(&reader, node).await.is_none())
            .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bare_majority_of_the_directory_confirms_tokens_directly_and_through_a_peer() {
    let options = ClusterOptions { node_count: 7, ..ClusterOptions::default() };
    let mut cluster = FaultCluster::start(BINARY.as_ref(), options, &[]).await.unwrap();
    let (reader, replicas, others) = restart_with_short_isolation_timeout(&mut cluster.processes).await;
    let replica_indexes: Vec<_> = replicas.iter().map(|replica| replica.0 as usize - 1).collect();
    assert_eq!(replica_indexes.len(), 5);
    for &index in &replica_indexes {
        cluster.network.reject_link(Endpoint::Node(others[1] as usize - 1), Endpoint::Node(index));
    }
    // A paused replica resumes as a voter. A restarted one would wait for the stopped ones.
    cluster.processes.pause_node(replica_indexes[0]).unwrap();
    replica_indexes[1..3].iter().for_each(|index| cluster.processes.kill_node(*index));
    for &node in &others {
        let is_rejected = async || ping_node(&reader, node).await == Some(ErrorKind::Unavailable);
        wait_until("the node rejects the reader", is_rejected).await;
    }

    cluster.processes.resume_node(replica_indexes[0]).unwrap();
    for &node in &others {
        wait_until("the node serves the reader again", async || ping_node(&reader, node).await.is_none())
            .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_may_have_missed_a_rename_denies_no_reader_of_the_new_name() {
    let cluster = FaultCluster::start(BINARY.as_ref(), ClusterOptions::default(), &[]).await.unwrap();
    let root = cluster.processes.create_client();
    root.create_table(TABLE, get_schema(), TableOptions::default()).await.unwrap();
    append_rows(&root, TABLE, "first", 0..100).await.unwrap();
    let key = root.get_table_snapshot(TABLE).await.unwrap().get_container_key(ContainerId(0));
    let permissions = Permissions::default().with_table("archive", Right::Reader);
    let token = root.create_token("ada", permissions).await.unwrap();
    let cluster_file = ClusterFile::read(&cluster.processes.get_cluster_file()).unwrap();
    let reader = Client::new(cluster_file.with_token(token));
    let read_first_node = async || get_error_kind(reader.get_replica_status(key, NodeId(1)).await);
    wait_until("the node denies the old name", async || {
        read_first_node().await == Some(ErrorKind::PermissionDenied)
    })
    .await;

    (1..3).for_each(|index| cluster.network.reject_link(Endpoint::Node(0), Endpoint::Node(index)));
    root.rename_table(TABLE, "archive").await.unwrap();
    assert_eq!(read_first_node().await, Some(ErrorKind::Unavailable));
    assert_eq!(reader.get_table_snapshot("archive").await.unwrap().get_row_count(), 100);
    cluster.network.heal_partitions();
    wait_until("the node serves the new name", async || read_first_node().await.is_none()).await;
}

/// A restarted directory skips token ids, so most lower ids have never been issued.
#[tokio::test]
async fn revoking_an_id_that_was_never_issued_fails_after_a_restart() {
    let mut cluster = start_cluster_with(ClusterOptions::default()).await;
    cluster.kill_all_nodes();
    cluster.restart_stopped_nodes().await.unwrap();
    let root = cluster.create_client();
    let id = root.create_token("ada", grant_on_table(Right::Reader)).await.unwrap().get_id();
    let result = root.revoke_token(restow_types::TokenId(id.0 + 1)).await;
    assert_eq!(get_error_kind(result), Some(ErrorKind::InvalidInput));
    let result = root.revoke_token(restow_types::TokenId(id.0 / 10)).await;
    assert_eq!(get_error_kind(result), Some(ErrorKind::InvalidInput));
    root.revoke_token(id).await.unwrap();
    root.revoke_token(id).await.unwrap();
}
