//! Exports and backups of earlier releases.

use super::*;

fn drop_row_ids(mut rows: RecordBatch) -> RecordBatch {
    rows.remove_column(0);
    rows
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_and_backups_load_into_a_new_cluster_from_format_1() {
    assert_files_load(Fixture::extract(1)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_and_backups_load_into_a_new_cluster_from_format_2() {
    assert_files_load(Fixture::extract(2)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_and_backups_load_into_a_new_cluster_from_format_3() {
    assert_files_load(Fixture::extract(3)).await;
}

async fn assert_files_load(fixture: Fixture) {
    let cluster = start_cluster().await;
    for (backup, table) in [("indexed", "indexed"), ("expired", "restored")] {
        run_restow_json(&cluster, &["restore", table, &fixture.get_argument(&format!("backup/{backup}"))])
            .await;
        assert_same_rows(&read_table(&cluster, table, &[]).await, &fixture.read_expected_rows(table));
    }

    for container in 0..4 {
        let file = fixture.get_argument(&format!("export/container-{container:07}.restow"));
        run_restow_json(&cluster, &["import", "imported", &file]).await;
    }
    let imported = drop_row_ids(read_table(&cluster, "imported", &[]).await);
    assert_same_rows(&imported, &drop_row_ids(fixture.read_expected_rows("indexed")));

    let replica_files = std::fs::read_dir(fixture.get_path("cluster/node1/containers")).unwrap();
    let replica_files = replica_files.map(|entry| entry.unwrap().path().to_str().unwrap().to_owned());
    let replica_file = replica_files.filter(|path| path.ends_with("-1.restow")).min().unwrap();
    for file in [fixture.get_argument("export/container-0000001.restow"), replica_file] {
        run_restow_json(&cluster, &["inspect", &file]).await;
    }
    for table in ["indexed", "imported"] {
        run_restow_json(&cluster, &["append", table, &fixture.get_input("indexed", 5)]).await;
        run_restow_json(&cluster, &["recluster", table, "--by", "x"]).await;
        assert_eq!(read_table(&cluster, table, &[]).await.num_rows(), 36_030);
    }
}
