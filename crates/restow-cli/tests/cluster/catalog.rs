//! Tables are created, changed and dropped.

use std::time::Duration;

use futures::future::join_all;
use futures::stream;
use restow_client::{AppendOptions, ErrorKind, SchemaChange, TableOptions};
use restow_testkit::ClusterOptions;
use restow_types::{ColumnId, ColumnType, TableVersion};

use crate::support::{start_cluster, start_cluster_with, wait_until};
use crate::values::{
    TABLE, append_batches, append_values, assert_values, create_batch, create_table, get_schema,
};

#[tokio::test(flavor = "multi_thread")]
async fn one_of_many_concurrent_creations_succeeds() {
    let cluster = start_cluster().await;
    let options = TableOptions { write_streams: 4, ..TableOptions::default() };
    let results = join_all(
        (0..8).map(async |_| cluster.create_client().create_table("Trips", get_schema(), options).await),
    )
    .await;
    let (created, rejected): (Vec<_>, Vec<_>) = results.into_iter().partition(Result::is_ok);
    assert_eq!(created.len(), 1, "{rejected:?}");
    assert!(rejected.into_iter().all(|result| result.unwrap_err().message.contains("already exists")));

    let client = cluster.create_client();
    assert_eq!(client.list_tables().await.unwrap(), ["Trips"]);
    let snapshot = client.get_table_snapshot("TRIPS").await.unwrap();
    assert_eq!(snapshot.containers.iter().map(|entry| entry.replicas.len()).collect::<Vec<_>>(), [3; 4]);
    for name in ["", "line\nbreak", &"x".repeat(5 << 20)] {
        assert_eq!(
            client.create_table(name, get_schema(), options).await.unwrap_err().kind,
            ErrorKind::InvalidInput
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cached_table_follows_other_clients_changes_and_keeps_its_old_versions() {
    // A merge would add a version between two reads that this test compares.
    let cluster = start_cluster_with(ClusterOptions { no_merge: true, ..ClusterOptions::default() }).await;
    let writer = cluster.create_client();
    let reader = cluster.create_client();
    create_table(&writer, 20).await;
    let old_version = append_values(&writer, 0..10).await.unwrap().version;
    assert_eq!(reader.get_table_snapshot(TABLE).await.unwrap().get_row_count(), 10);

    append_batches(&writer, 10..50).await;
    let add_note =
        SchemaChange::AddColumn { name: "note".into(), column_type: ColumnType::String, logical_type: None };
    writer.alter_table(TABLE, add_note.clone()).await.unwrap();
    assert_eq!(writer.alter_table(TABLE, add_note).await.unwrap_err().kind, ErrorKind::InvalidInput);
    writer
        .alter_table(TABLE, SchemaChange::RenameColumn { column: ColumnId(1), name: "amount".into() })
        .await
        .unwrap();

    let snapshot = reader.get_table_snapshot(TABLE).await.unwrap();
    assert_eq!(snapshot, cluster.create_client().get_table_snapshot(TABLE).await.unwrap());
    assert_eq!(snapshot.get_row_count(), 50);
    assert_eq!(
        snapshot.schema.columns.iter().map(|column| &column.name).collect::<Vec<_>>(),
        ["amount", "note"]
    );

    let (_, cut) = reader.get_table_cut(TABLE, old_version).await.unwrap();
    assert_eq!(*cut.schema, get_schema());
    assert_eq!(cut.containers.values().map(|position| position.row_count).sum::<u64>(), 10);
    let error = reader.get_table_cut(TABLE, TableVersion(snapshot.version.0 + 1)).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::InvalidInput);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_append_that_started_under_a_stale_schema_is_repeated_with_all_its_input() {
    let cluster = start_cluster().await;
    let writer = cluster.create_client();
    let owner = cluster.create_client();
    create_table(&writer, 1 << 30).await;
    let rename_column = async |name: &str| {
        let change = SchemaChange::RenameColumn { column: ColumnId(1), name: name.into() };
        owner.alter_table(TABLE, change).await.unwrap()
    };
    rename_column("amount").await;
    assert_eq!(append_values(&writer, 0..10).await.unwrap_err().kind, ErrorKind::InvalidInput);

    // The cached schema now rejects the input, and the current one accepts it.
    rename_column("value").await;
    append_values(&writer, 0..10).await.unwrap();

    // Both accept it, and it is larger than what an append reads before its version is confirmed.
    let add_note =
        SchemaChange::AddColumn { name: "note".into(), column_type: ColumnType::String, logical_type: None };
    owner.alter_table(TABLE, add_note).await.unwrap();
    let batches = (0..5).map(|index| Ok(create_batch(10 + index * 1_000_000..10 + (index + 1) * 1_000_000)));
    writer.append(TABLE, stream::iter(batches), &AppendOptions::default()).await.unwrap();
    assert_values(&cluster, 0..5_000_010).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dropped_table_frees_its_name_and_its_files_even_on_a_node_that_was_down() {
    let options =
        ClusterOptions { version_retention: Some(Duration::from_millis(200)), ..ClusterOptions::default() };
    let mut cluster = start_cluster_with(options).await;
    let client = cluster.create_client();
    let stale_client = cluster.create_client();
    let dropped_table = create_table(&client, 20).await;
    append_batches(&stale_client, 100..130).await;

    cluster.kill_node(2);
    client.drop_table(TABLE).await.unwrap();
    assert_eq!(client.list_tables().await.unwrap(), [""; 0]);
    assert_eq!(client.drop_table(TABLE).await.unwrap_err().kind, ErrorKind::InvalidInput);
    cluster.restart_stopped_nodes().await.unwrap();
    let is_empty = |index, name| {
        let mut entries = std::fs::read_dir(cluster.get_data_directory(index).join(name)).unwrap();
        entries.all(|entry| entry.unwrap().file_name() == "directory.json")
    };
    let are_files_deleted =
        async || (0..3).all(|index| is_empty(index, "containers") && is_empty(index, "replicas"));
    wait_until("the table's files are deleted", are_files_deleted).await;

    assert_ne!(create_table(&client, 20).await, dropped_table);
    append_batches(&stale_client, 0..10).await;
    assert_values(&cluster, 0..10).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_directory_and_a_table_log_survive_compaction_of_their_raft_logs() {
    let mut cluster = start_cluster().await;
    let client = cluster.create_client();
    create_table(&client, 20).await;
    let old_version = append_values(&client, 0..10).await.unwrap().version;
    append_batches(&client, 10..30).await;

    // A state machine's rejection is a log entry too. These exceed the checkpoint interval and the retained entries.
    let name = "x".repeat(4096);
    let submit_rejected_commands = async |_| {
        client.create_table(&name, get_schema(), TableOptions::default()).await.unwrap_err();
        let change = SchemaChange::RenameColumn { column: ColumnId(1), name: name.clone() };
        client.alter_table(TABLE, change).await.unwrap_err();
    };
    for _ in 0..20 {
        join_all((0..30).map(&submit_rejected_commands)).await;
    }
    for index in 0..3 {
        cluster.wipe_node(index).unwrap();
        cluster.restart_stopped_nodes().await.unwrap();
    }
    cluster.kill_all_nodes();
    cluster.restart_stopped_nodes().await.unwrap();

    append_batches(&cluster.create_client(), 30..60).await;
    assert_values(&cluster, 0..60).await;
    let (_, cut) = client.get_table_cut(TABLE, old_version).await.unwrap();
    assert_eq!(cut.get_position(restow_types::ContainerId(0)).row_count, 10);
}
