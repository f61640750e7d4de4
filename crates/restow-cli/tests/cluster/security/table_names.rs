//! Tables are renamed and replaced while clients read them, and rights follow the names.

use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use futures::StreamExt;
use futures::future::join_all;
use restow_client::{SqlOptions, StatementCommit};
use restow_protocol::messages::query::{ManifestReference, ReadManifest};

use super::*;
use crate::support::wait_until;

/// Returns the first row, whose values are integers.
async fn run_statement(client: &Client, statement: &str) -> Result<Vec<i64>> {
    let batches = client.sql(statement, &SqlOptions::default()).await?.collect_batches().await?;
    let columns = batches.iter().take(1).flat_map(RecordBatch::columns);
    Ok(columns.map(|column| column.as_primitive::<Int64Type>().value(0)).collect())
}

async fn count_rows(client: &Client, table: &str) -> Result<i64> {
    Ok(run_statement(client, &format!("SELECT count(*) FROM {table}")).await?[0])
}

fn create_replacement(generation: i64) -> String {
    format!("CREATE OR REPLACE TABLE rates AS SELECT value, {generation} AS generation FROM sales")
}

#[tokio::test(flavor = "multi_thread")]
async fn readers_see_each_replacement_whole_and_in_order_while_nodes_restart() {
    let mut fixture = Fixture::start(|_| {}).await;
    let clients = [(); 3].map(|()| fixture.cluster.create_client());
    let writer = fixture.root.clone();
    let cluster_file = fixture.cluster.get_cluster_file().clone();
    run_statement(&writer, &create_replacement(0)).await.unwrap();
    // The greatest generation that was acknowledged or read.
    let latest = AtomicI64::new(0);
    let is_done = AtomicBool::new(false);
    let read_table = async |(index, client): (usize, &Client)| {
        while !is_done.load(Ordering::SeqCst) {
            let client =
                if index == 0 { Client::connect(&cluster_file).await.unwrap() } else { client.clone() };
            let expected = latest.load(Ordering::SeqCst);
            let query = "SELECT count(*), min(generation), max(generation) FROM rates WHERE value <> 1";
            let row = run_statement(&client, query).await.unwrap();
            assert!(row[0] == 100 && row[1] == row[2] && row[1] >= expected, "{row:?} after {expected}");
            latest.fetch_max(row[1], Ordering::SeqCst);
        }
    };
    let replace_table = async {
        while !is_done.load(Ordering::SeqCst) {
            let generation = latest.load(Ordering::SeqCst) + 1;
            run_statement(&writer, &create_replacement(generation)).await.unwrap();
            latest.fetch_max(generation, Ordering::SeqCst);
        }
    };
    let restart_nodes = async {
        for index in 0..4 {
            let expected = latest.load(Ordering::SeqCst) + 4;
            wait_until("the table is replaced", async || latest.load(Ordering::SeqCst) >= expected).await;
            if index < 3 {
                fixture.cluster.kill_node(index);
                fixture.cluster.restart_stopped_nodes().await.unwrap();
            }
        }
        is_done.store(true, Ordering::SeqCst);
    };
    tokio::join!(join_all(clients.iter().enumerate().map(read_table)), replace_table, restart_nodes);
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_replacements_all_succeed_and_one_concurrent_rename_does() {
    let fixture = Fixture::start(|_| {}).await;
    let client = &fixture.root;
    join_all((0..6).map(async |index| run_statement(client, &create_replacement(index)).await.unwrap()))
        .await;
    assert_eq!(count_rows(client, "rates").await.unwrap(), 100);
    let results =
        join_all(["rates", TABLE, OTHER_TABLE].map(|name| client.rename_table(name, "final"))).await;
    let errors = Vec::from_iter(results.into_iter().filter_map(Result::err));
    assert!(errors.len() == 2 && errors.iter().all(|it| it.message.contains("already exists")), "{errors:?}");
    assert_eq!(client.list_tables().await.unwrap().len(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn cached_names_and_rights_follow_a_rename_across_a_restart() {
    let mut fixture = Fixture::start(|_| {}).await;
    let old_admin = fixture.create_user("ada", grant_on_table(Right::Admin)).await;
    let new_reader =
        fixture.create_user("bob", Permissions::default().with_table("archive", Right::Reader)).await;
    let cached = fixture.cluster.create_client();
    let root = fixture.root.clone();
    append_rows(&cached, TABLE, "second", 0..5).await.unwrap();
    let table = old_admin.get_table_snapshot(TABLE).await.unwrap().id;
    let denied = Some(ErrorKind::PermissionDenied);
    assert_eq!(get_error_kind(old_admin.rename_table(TABLE, "archive").await), denied);

    root.rename_table(TABLE, "Archive").await.unwrap();
    assert_eq!(count_rows(&new_reader, "archive").await.unwrap(), 105);
    assert_eq!(get_error_kind(old_admin.refresh_table_snapshot(table).await), denied);
    assert_eq!(count_rows(&cached, "archive").await.unwrap(), 105);
    assert!(count_rows(&cached, TABLE).await.unwrap_err().message.contains("does not exist"));

    // The administrator of the old name has cached it for a table that it can no longer read.
    root.rename_table(OTHER_TABLE, TABLE).await.unwrap();
    append_rows(&old_admin, TABLE, "third", 0..1).await.unwrap();
    fixture.cluster.kill_all_nodes();
    fixture.cluster.restart_stopped_nodes().await.unwrap();
    assert_eq!(count_rows(&old_admin, TABLE).await.unwrap(), 101);
    assert_eq!(count_rows(&new_reader, "archive").await.unwrap(), 105);
    assert_eq!(get_error_kind(old_admin.refresh_table_snapshot(table).await), denied);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_staged_table_of_a_dead_client_is_deleted_and_that_of_a_slow_one_is_kept() {
    let version_retention = Some(std::time::Duration::from_millis(200));
    let options = ClusterOptions { version_retention, ..ClusterOptions::default() };
    let fixture =
        Fixture::start_with(options, |config| config.settings.staged_table_timeout_seconds = 4).await;
    let directory = fixture.cluster.get_data_directory(0).join("replicas");
    let has_table = async |id: u32| directory.join(format!("table-{id}-log.json")).exists();
    // A restarted directory need not number its tables from 2.
    let wait_for_new_table = async |known_ids: &[u32]| {
        let mut new_id = None;
        wait_until("a table is staged", async || {
            let parse_id = |name: &str| name.strip_prefix("table-")?.strip_suffix("-log.json")?.parse().ok();
            let entries = std::fs::read_dir(&directory).unwrap().flatten();
            let mut ids = entries.filter_map(|entry| parse_id(entry.file_name().to_str()?));
            new_id = ids.find(|id| !known_ids.contains(id));
            new_id.is_some()
        })
        .await;
        new_id.unwrap()
    };
    let other_id = fixture.root.get_table_snapshot(OTHER_TABLE).await.unwrap().id.0;
    let schema = create_batch(0..0).schema();
    let replace_table = async |name: &str, last_batch: futures::future::BoxFuture<'static, _>| {
        let batches = stream::iter([Ok(create_batch(0..3))]).chain(stream::once(last_batch));
        let commit = StatementCommit::new(None);
        fixture
            .root
            .create_table_with_commit(name, &schema, batches, TableOptions::default(), true, &commit)
            .await
    };
    let (sender, receiver) = tokio::sync::oneshot::channel();
    let slow_replacement = replace_table(TABLE, Box::pin(async { Ok(receiver.await.unwrap()) }));
    let abandon_replacement = async {
        let known_ids = [0, other_id, wait_for_new_table(&[0, other_id]).await];
        let second_id = tokio::select! {
            _ = replace_table(OTHER_TABLE, Box::pin(std::future::pending())) => unreachable!(),
            id = wait_for_new_table(&known_ids) => id,
        };
        wait_until("the second table is deleted", async || !has_table(second_id).await).await;
        assert_eq!(count_rows(&fixture.root, TABLE).await.unwrap(), 100);
        sender.send(create_batch(0..4)).unwrap();
    };
    tokio::join!(slow_replacement, abandon_replacement).0.unwrap();
    assert_eq!(count_rows(&fixture.root, TABLE).await.unwrap(), 7);
    assert_eq!(count_rows(&fixture.root, OTHER_TABLE).await.unwrap(), 100);
    wait_until("the replaced table is deleted", async || !has_table(0).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replaced_table_stays_readable_only_for_the_tokens_that_existed_then() {
    let mut fixture = Fixture::start(|_| {}).await;
    let earlier_reader = fixture.create_user("ada", grant_on_table(Right::Reader)).await;
    let snapshot = fixture.root.get_table_snapshot(TABLE).await.unwrap();
    run_statement(&fixture.root, "CREATE OR REPLACE TABLE sales AS SELECT 0 AS value").await.unwrap();
    let later_reader = fixture.create_user("bob", grant_on_table(Right::Reader)).await;
    let entry = snapshot.containers.iter().next().unwrap();
    let request =
        ReadManifest { table: snapshot.id, manifest: ManifestReference::for_published_version(entry) };
    let read_manifest = async |client: &Client| {
        get_error_kind(client.get_pool().call(entry.replicas[0], &request).await.map_err(Into::into))
    };
    let is_denied = async || read_manifest(&later_reader).await == Some(ErrorKind::PermissionDenied);
    wait_until("the later token is denied", is_denied).await;
    assert_eq!(read_manifest(&earlier_reader).await, None);
    assert_eq!(count_rows(&later_reader, TABLE).await.unwrap(), 1);

    fixture.cluster.kill_all_nodes();
    fixture.cluster.restart_stopped_nodes().await.unwrap();
    wait_until("the later token is denied after a restart", is_denied).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pause_of_the_directory_discards_no_staged_table() {
    let options = ClusterOptions { node_count: 1, ..ClusterOptions::default() };
    let fixture =
        Fixture::start_with(options, |config| config.settings.staged_table_timeout_seconds = 4).await;
    let last_batch = async {
        // The leader has seen the table by then.
        tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        fixture.cluster.pause_node(0).unwrap();
        tokio::time::sleep(std::time::Duration::from_secs(5)).await;
        fixture.cluster.resume_node(0).unwrap();
        Ok(create_batch(0..4))
    };
    let batches = stream::iter([Ok(create_batch(0..3))]).chain(stream::once(last_batch));
    let (schema, commit) = (create_batch(0..0).schema(), StatementCommit::new(None));
    let options = TableOptions::default();
    fixture.root.create_table_with_commit(TABLE, &schema, batches, options, true, &commit).await.unwrap();
    assert_eq!(count_rows(&fixture.root, TABLE).await.unwrap(), 7);
}
