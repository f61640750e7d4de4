//! A deleted row does not return when containers expire or tables are replaced, and no deletion names a later row.

use std::ops::Bound::Included;

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use restow_client::{
    ErrorKind, GlobalIndexChange, ReorganizationRequest, ScanOptions, SqlOptions, TableOptions, TableView,
};
use restow_format::{RowIdBitmap, encode_deletion_blocks};
use restow_protocol::messages::container::{
    AppendPurpose, OpenUpload, OpenUploadResponse, UploadPurpose, WriteBlock,
};
use restow_protocol::messages::purge::StartPurge;
use restow_protocol::messages::workload::SetTableLayout;
use restow_rewrite::{PurgedRows, plan_copy};
use restow_scan::{ScanOutput, ScanPlan};
use restow_testkit::ClusterOptions;
use restow_types::container::{CommitId, SourceRange};
use restow_types::table::CHANGE_SOURCE;
use restow_types::{
    BlockId, ColumnId, ContainerId, Error, GlobalIndexDefinition, GroupId, KdTreeLayout, KeyAxis, RangeTest,
    SplitPoint, TableLayout, Value, WeightedPredicate,
};

use super::run_sql;
use crate::support::{run_restow_json, start_cluster, start_cluster_with, wait_until};
use crate::values::{TABLE, append_batches, create_table, get_schema};

#[tokio::test]
async fn a_holder_outlasts_the_rows_that_it_deletes_and_running_queries_keep_their_deletions() {
    let mut cluster = start_cluster().await;
    let client = cluster.create_client();
    let options = TableOptions { write_streams: 2, container_rows: 20, ..TableOptions::default() };
    client.create_table(TABLE, get_schema(), options).await.unwrap();
    let idle_key = ["0", "1"][usize::from(options.create_stream_filter(CHANGE_SOURCE)(0))];
    let append_options =
        restow_client::AppendOptions { id: "idle".into(), routing_key: Some(idle_key.into()) };
    client
        .append_reader(TABLE, [Ok(crate::values::create_batch(0..10))].into_iter(), &append_options)
        .await
        .unwrap();
    // It seals the holder, while the container of the deleted rows stays open.
    let merge = "MERGE INTO events USING generate_series(5, 29) n ON value = n WHEN MATCHED THEN DELETE \
                 WHEN NOT MATCHED THEN INSERT VALUES (n)";
    assert_eq!(run_sql(&cluster, merge, &[]).await, "25");
    let view = TableView::from(client.get_table_snapshot(TABLE).await.unwrap());
    run_sql(&cluster, "ALTER TABLE events SET (retention = '1s')", &[]).await;
    wait_until("both containers expire", async || {
        let counts = "SELECT count(*), count(*) FILTER (WHERE value BETWEEN 5 AND 9) FROM events";
        let counts = run_sql(&cluster, counts, &[]).await;
        assert!(counts.ends_with(",0"), "deleted rows have returned: {counts}");
        counts == "0,0"
    })
    .await;

    let output = ScanOutput::Rows { projection: vec![ColumnId(1)], top_k: None };
    let plan = ScanPlan { columns: get_schema().columns, filter: None, output, use_pruning: true };
    let batches = client.scan(&view, plan, Vec::new(), ScanOptions::default()).unwrap();
    let batches: Vec<_> = futures::TryStreamExt::try_collect(batches).await.unwrap();
    let mut values =
        Vec::from_iter(batches.iter().flat_map(|it| it.column(0).as_primitive::<Int64Type>().values()));
    values.sort();
    assert!(values.into_iter().copied().eq((0..5).chain(10..30)));

    // Restarted nodes have cached no deletions, and have no snapshot that names the holder.
    (0..cluster.get_nodes().len()).for_each(|index| cluster.kill_node(index));
    cluster.restart_stopped_nodes().await.unwrap();
    run_sql(&cluster, "SELECT count(*) FROM events", &[]).await;
    let group_keys = vec![restow_scan::Expression::Column(ColumnId(1))];
    let output = ScanOutput::Aggregates { group_keys, aggregates: Vec::new(), limit: None, unnest: None };
    let plan = ScanPlan { columns: get_schema().columns, filter: None, output, use_pruning: true };
    let client = cluster.create_client().with_exchange_policy(restow_client::ExchangePolicy::Always);
    let groups = client.scan(&view, plan, Vec::new(), ScanOptions::default()).unwrap();
    let groups: Vec<_> = futures::TryStreamExt::try_collect(groups).await.unwrap();
    assert_eq!(groups.iter().map(|batch| batch.num_rows()).sum::<usize>(), 25);
}

#[tokio::test]
async fn a_deletion_changes_the_hash_that_a_replacement_compares() {
    let cluster = start_cluster().await;
    let client = cluster.create_client();
    create_table(&client, 1000).await;
    append_batches(&client, 0..10).await;
    let mut hashes = std::collections::HashSet::new();
    for value in 0..3 {
        assert!(hashes.insert(client.get_table_snapshot(TABLE).await.unwrap().compute_contents_hash()));
        client
            .sql(&format!("DELETE FROM events WHERE value = {value}"), &SqlOptions::default())
            .await
            .unwrap();
    }
}

#[tokio::test]
async fn a_deletion_block_needs_a_change_and_names_only_published_rows() {
    let cluster = start_cluster().await;
    let client = cluster.create_client();
    create_table(&client, 1000).await;
    append_batches(&client, 0..10).await;
    let snapshot = client.get_table_snapshot(TABLE).await.unwrap();
    let key = snapshot.get_container_key(ContainerId(0));
    let write_deletion = async |source, row_id| {
        let purpose =
            UploadPurpose::Append(AppendPurpose { column_count: 1, source, ..AppendPurpose::default() });
        let commit_id = CommitId::for_append(CHANGE_SOURCE, "id");
        let request =
            OpenUpload { key, request_id: rand::random(), commit_id, purpose, description: String::new() };
        let pool = client.get_pool();
        let replicas = &snapshot.containers[0].replicas;
        let call = pool.call_leader(GroupId::Container(key), replicas, &request, client.get_call_deadline());
        let (OpenUploadResponse::Opened(upload), leader) = call.await.unwrap() else {
            panic!("the upload is not open")
        };
        let block = BlockId { upload, index: 0 };
        let request = WriteBlock { key, block, preceding_row_count: 0, covered_blocks: Vec::new() };
        let bytes = encode_deletion_blocks(RowIdBitmap::from_iter([row_id])).unwrap().remove(0).bytes;
        pool.call_with_payload(leader, &request, bytes)
            .await
            .map(drop)
            .map_err(|error| Error::from(error).kind)
    };
    let change = || Some(SourceRange::for_change(0));
    assert_eq!(write_deletion(change(), 9).await, Ok(()));
    assert_eq!(write_deletion(change(), 10).await, Err(ErrorKind::Conflict));
    assert_eq!(write_deletion(change(), 1 << 40).await, Err(ErrorKind::Conflict));
    assert_eq!(write_deletion(None, 9).await, Err(ErrorKind::InvalidInput));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reorganization_can_leave_out_only_the_rows_of_a_purge_that_has_begun() {
    let cluster = start_cluster().await;
    let client = cluster.create_client();
    create_table(&client, 1000).await;
    let options = restow_client::AppendOptions::with_id("rows");
    client
        .append_reader(TABLE, [Ok(crate::values::create_batch(0..10))].into_iter(), &options)
        .await
        .unwrap();
    let drop_rows = async |row_ids: &[u64]| {
        let snapshot = client.get_table_snapshot(TABLE).await.unwrap();
        let base_version = snapshot.containers[0].publication.version;
        let base = client.open_container(&snapshot, ContainerId(0), base_version).await.unwrap();
        let purged_rows = PurgedRows {
            container: base.id,
            rows: (&RowIdBitmap::from_iter(row_ids.iter().copied())).into(),
        };
        let id = format!("{row_ids:?} {}", snapshot.version);
        let request = ReorganizationRequest {
            description: id.clone(),
            id,
            request_digest: 0,
            base_version,
            reserved_blocks: Vec::new(),
        };
        let blocks = base.manifest.blocks.iter().map(|block| block.id).collect();
        let outcome = client.rewrite_container(&base, request, blocks, |view, sink| {
            plan_copy(view)?.unwrap().without_rows(purged_rows).execute(view, &Default::default(), sink)
        });
        outcome.await.result.map(drop).map_err(|error| error.kind)
    };
    run_sql(&cluster, "DELETE FROM events WHERE value IN (0, 3)", &[]).await;
    assert_eq!(drop_rows(&[0, 3]).await, Err(ErrorKind::InvalidInput));
    let snapshot = client.get_table_snapshot(TABLE).await.unwrap();
    let request = StartPurge { table: snapshot.id };
    client
        .get_pool()
        .call_leader(GroupId::Table(snapshot.id), &[], &request, client.get_call_deadline())
        .await
        .unwrap();
    run_sql(&cluster, "DELETE FROM events WHERE value = 5", &[]).await;
    for row_ids in [&[0, 4][..], &[4], &[0, 5], &[0, 3, 5], &[0, 1, 2, 3, 4, 5, 6, 7, 8, 9]] {
        assert_eq!(drop_rows(row_ids).await, Err(ErrorKind::InvalidInput), "{row_ids:?}");
    }
    assert_eq!(drop_rows(&[0, 3]).await, Ok(()));
    assert_eq!(run_sql(&cluster, "SELECT count(*), sum(value) FROM events", &[]).await, "7,37");
    let publication = client.get_table_snapshot(TABLE).await.unwrap().containers[0].publication.clone();
    assert_eq!((publication.purged_row_count, publication.get_next_offset()), (2, 10));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_purge_replaces_the_purged_constants_of_an_order_and_of_the_layout() {
    // A node's organizer would remove the layout while a global index on its column is being built.
    let cluster = start_cluster_with(ClusterOptions { no_merge: true, ..ClusterOptions::default() }).await;
    let client = cluster.create_client();
    create_table(&client, 1000).await;
    append_batches(&client, 0..100).await;
    let create_order = |ranges: [(i64, i64); 2]| {
        let create_predicate = |(start, end)| WeightedPredicate {
            weight: 1,
            tests: vec![RangeTest {
                column: ColumnId(1),
                ranges: vec![(Included(Value::Int(start)), Included(Value::Int(end)))],
            }],
        };
        KdTreeLayout {
            columns: vec![ColumnId(1)],
            zone_rows: 1024,
            predicates: ranges.map(create_predicate).into(),
        }
    };
    let order = create_order([(10, 20), (30, 40)]);
    let snapshot = client.get_table_snapshot(TABLE).await.unwrap();
    let layout = TableLayout { kd_tree: Some(order.clone()), ..TableLayout::default() };
    let request = SetTableLayout { table: snapshot.id, layout, base_version: snapshot.version };
    client
        .get_pool()
        .call_leader(GroupId::Table(snapshot.id), &[], &request, client.get_call_deadline())
        .await
        .unwrap();
    let axes = vec![KeyAxis { column: ColumnId(1), is_hashed: false }];
    let definition = GlobalIndexDefinition { axes, columns: vec![ColumnId(1)], order: Some(order) };
    let creation = client.plan_global_index(&snapshot.clone().into(), definition).await.unwrap();
    client.change_global_indexes(snapshot.id, snapshot.version, vec![creation]).await.unwrap();
    client.activate_global_indexes(snapshot.id).await.unwrap();
    let before = client.get_table_snapshot(TABLE).await.unwrap();
    let [split_key] = before.global_indexes.indexes[0].list_split_keys(0)[..] else {
        panic!("expected two partitions")
    };

    // Another row keeps the value 30.
    run_sql(&cluster, &format!("DELETE FROM events WHERE value IN (10, 30, {split_key})"), &[]).await;
    run_sql(&cluster, "INSERT INTO events VALUES (30)", &[]).await;
    run_restow_json(&cluster, &["merge", TABLE]).await;
    client.purge_table(TABLE, &Default::default()).await.unwrap();
    let after = client.get_table_snapshot(TABLE).await.unwrap();
    let index = &after.global_indexes.indexes[0];
    let expected = Some(create_order([(11, 20), (30, 40)]));
    assert_eq!((&after.layout.kd_tree, &index.definition.order), (&expected, &expected));
    assert_eq!(index.list_split_keys(0), [split_key - 1]);
    let query =
        format!("SELECT count(*) FROM events WHERE value BETWEEN {split_key} - 2 AND {split_key} + 2");
    assert_eq!(run_sql(&cluster, &query, &[]).await, "4");

    let split = GlobalIndexChange::Split {
        partition: index.partitions[1].id,
        point: SplitPoint { axis: 0, key: split_key },
    };
    let error = client.change_global_indexes(before.id, before.version, vec![split]).await.unwrap_err();
    assert!(error.kind == ErrorKind::Conflict && error.message.contains("purge"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_purge_replaces_a_split_point_whose_deleted_row_has_expired() {
    let cluster = start_cluster_with(ClusterOptions { no_merge: true, ..ClusterOptions::default() }).await;
    let client = cluster.create_client();
    create_table(&client, 60).await;
    append_batches(&client, 0..100).await;
    let base_version = client.get_table_snapshot(TABLE).await.unwrap().version.to_string();
    run_restow_json(&cluster, &["global-index", "create", TABLE, "--key", "value"]).await;
    let list_split_keys =
        async || client.get_table_snapshot(TABLE).await.unwrap().global_indexes.indexes[0].list_split_keys(0);
    let [split_key @ ..60] = list_split_keys().await[..] else { panic!("expected one split key below 60") };
    run_sql(&cluster, &format!("DELETE FROM events WHERE value = {split_key}"), &[]).await;
    run_sql(&cluster, "ALTER TABLE events SET (retention = '1s')", &[]).await;
    let count_rows = async || run_sql(&cluster, "SELECT count(*) FROM events WHERE value < 70", &[]).await;
    wait_until("the sealed container expires", async || count_rows().await == "10").await;

    client.purge_table(TABLE, &Default::default()).await.unwrap();
    assert_eq!(list_split_keys().await, [60]);
    assert_eq!(count_rows().await, "10");
    // The constant of a remaining row stays.
    client.purge_table(TABLE, &Default::default()).await.unwrap();
    assert_eq!(list_split_keys().await, [60]);
    // The command samples the current rows, so its base version may precede the purge.
    let options = ["--key", "value", "--hash", "--base-version", &base_version];
    run_restow_json(&cluster, &[&["global-index", "create", TABLE], &options[..]].concat()).await;
}

/// Purges begin back to back, so most runs have one between the command's read of the table and its commit.
#[tokio::test(flavor = "multi_thread")]
async fn the_creation_of_an_index_is_planned_again_after_each_purge() {
    let cluster = start_cluster_with(ClusterOptions { no_merge: true, ..ClusterOptions::default() }).await;
    let client = cluster.create_client();
    let table = create_table(&client, 1000).await;
    append_batches(&client, 0..100).await;
    let start_purges = async {
        for value in 0..30 {
            client
                .sql(&format!("DELETE FROM events WHERE value = {value}"), &SqlOptions::default())
                .await
                .unwrap();
            let request = StartPurge { table };
            let call = client.get_pool().call_leader(
                GroupId::Table(table),
                &[],
                &request,
                client.get_call_deadline(),
            );
            call.await.unwrap();
        }
    };
    let arguments = ["global-index", "create", TABLE, "--key", "value"];
    let (report, ()) = tokio::join!(run_restow_json(&cluster, &arguments), start_purges);
    assert_eq!(report["partition_count"], 2);
    assert_eq!(
        run_sql(&cluster, "SELECT count(*) FROM events WHERE value BETWEEN 20 AND 39", &[]).await,
        "10"
    );
}
