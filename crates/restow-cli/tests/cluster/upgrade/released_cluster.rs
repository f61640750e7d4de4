//! The upgrade procedure of docs/deployment.md, on a cluster that was killed with one node behind the others.

use restow_protocol::{ClusterFile, write_private_json_file};

use super::*;

async fn assert_released_rows(fixture: &Fixture, cluster: &ProcessCluster) {
    let summary = fixture.read_json("expected/summary.json");
    for table in &fixture.list_tables() {
        let version = summary["table_versions"][table].to_string();
        let rows = read_table(cluster, table, &["--at-version", &version]).await;
        assert_same_rows(&rows, &fixture.read_expected_rows(table));
        wait_until("the replicas agree", async || {
            run_restow(cluster, &["verify", table]).await.status.success()
        })
        .await;
    }
}

async fn assert_retries_return_the_first_outcome(fixture: &Fixture, cluster: &ProcessCluster) {
    for append in fixture.read_json("expected/summary.json")["appends"].as_array().unwrap() {
        let [table, file, id] = ["table", "file", "id"].map(|field| append[field].as_str().unwrap());
        let receipt =
            run_restow_json(cluster, &["append", table, &fixture.get_argument(file), "--id", id]).await;
        assert_eq!(receipt["version"], append["version"], "{append}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_row_append_id_and_token_survives_the_upgrade_from_format_1() {
    assert_contents_survive(Fixture::extract(1), true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_row_append_id_and_token_survives_the_upgrade_from_format_2() {
    assert_contents_survive(Fixture::extract(2), false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn every_row_append_id_and_token_survives_the_upgrade_from_format_3() {
    assert_contents_survive(Fixture::extract(3), false).await;
}

async fn assert_contents_survive(fixture: Fixture, has_learned_indexes: bool) {
    let cluster = fixture.start_cluster().await;
    let client = cluster.create_client();
    assert_eq!(client.list_tables().await.unwrap(), fixture.list_tables());
    assert_retries_return_the_first_outcome(&fixture, &cluster).await;
    for table in &fixture.list_tables() {
        assert_same_rows(&read_table(&cluster, table, &[]).await, &fixture.read_expected_rows(table));
    }
    assert_released_rows(&fixture, &cluster).await;

    for table in fixture.list_tables().iter().filter(|table| *table != "typed") {
        for predicate in ["key = 'key-7'", "x = 3", "x < 4 AND y < 4", "n = 36005"] {
            let query = format!("SELECT _row_id, n FROM {table} WHERE {predicate} ORDER BY _row_id");
            let expected = query_rows(&cluster, &query, &["--no-index"]).await;
            assert_same_rows(&query_rows(&cluster, &query, &[]).await, &expected);
        }
    }
    let layout = client.get_table_snapshot("learned").await.unwrap().layout.clone();
    assert!(layout.kd_tree.is_some() && layout.indexes.is_empty() != has_learned_indexes, "{layout:?}");

    let current = ClusterFile::read(&cluster.get_cluster_file()).unwrap();
    for (name, table, expected_code) in
        [("analyst", "indexed", 0), ("analyst", "typed", 8), ("former", "typed", 8)]
    {
        let token = ClusterFile::read(&fixture.get_path(&format!("{name}.json"))).unwrap().token;
        write_private_json_file(&cluster.get_directory().join("user.json"), &current.with_token(token))
            .unwrap();
        let query = format!("SELECT count(*) FROM {table}");
        assert_exit_code(
            &run_restow(&cluster, &["sql", &query, "--cluster", "user.json"]).await,
            expected_code,
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upgraded_cluster_appends_seals_reorganizes_restarts_and_rebuilds_a_node_from_format_1() {
    assert_cluster_works(Fixture::extract(1)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upgraded_cluster_appends_seals_reorganizes_restarts_and_rebuilds_a_node_from_format_2() {
    assert_cluster_works(Fixture::extract(2)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upgraded_cluster_appends_seals_reorganizes_restarts_and_rebuilds_a_node_from_format_3() {
    assert_cluster_works(Fixture::extract(3)).await;
}

async fn assert_cluster_works(fixture: Fixture) {
    let mut cluster = fixture.start_cluster().await;
    let large_file = fixture.get_input("indexed", 0);
    let small_file = fixture.get_input("learned", 1);
    for arguments in [
        &["append", "indexed", &large_file, &large_file, &large_file][..],
        &["append", "learned", &small_file],
        &["append", "expired", &small_file],
        &["append", "dropped", &small_file, "--create"],
        &["split", "indexed", "--columns", "x,y", "--box=0,0,4,4"],
        &["index", "indexed", "--column", "y"],
        &["recluster", "learned", "--by", "n"],
        &["merge", "typed"],
    ] {
        run_restow_json(&cluster, arguments).await;
    }

    cluster.kill_all_nodes();
    cluster.wipe_node(0).unwrap();
    cluster.restart_stopped_nodes().await.unwrap();
    assert_released_rows(&fixture, &cluster).await;
    cluster.kill_node(1);
    assert_retries_return_the_first_outcome(&fixture, &cluster).await;
    let client = cluster.create_client();
    for (table, row_count) in [("indexed", 54_020), ("learned", 100_200), ("expired", 130), ("dropped", 100)]
    {
        assert_eq!(client.get_table_snapshot(table).await.unwrap().get_row_count(), row_count, "{table}");
    }
}
