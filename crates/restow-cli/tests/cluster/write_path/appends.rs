use arrow::array::StringArray;
use restow_client::{Error, ErrorKind, SchemaChange};
use restow_types::ColumnType;

use super::*;

#[tokio::test]
async fn retry_returns_the_first_receipt_after_a_seal_a_recluster_and_a_failover() {
    let table_options = TableOptions { container_rows: 1000, ..TableOptions::default() };
    let mut fixture =
        Fixture::start_with(ClusterOptions { no_merge: true, ..ClusterOptions::default() }, table_options)
            .await;
    let first = fixture.append_rows("first", 0..600).await;
    assert_eq!((first.row_count, first.container), (600, ContainerId(0)));
    assert_eq!(fixture.append_rows("first", 0..600).await, first);
    fixture.recluster_table().await;
    assert_eq!(fixture.append_rows("first", 0..600).await, first);

    let sealing = fixture.append_rows("sealing", 600..1200).await;
    assert_eq!(fixture.append_rows("sealing", 600..1200).await, sealing);
    assert_eq!(fixture.append_rows("second seal", 1200..2200).await.container, ContainerId(1));
    assert_eq!(fixture.append_rows("last", 2200..2300).await.container, ContainerId(2));

    fixture.cluster.wait_until_ready().await.unwrap();
    let open_container = GroupId::Container(ContainerKey { container: ContainerId(2), ..fixture.key });
    let leader = fixture.cluster.find_leader(open_container).await.unwrap();
    fixture.cluster.kill_node(leader);
    let retry = append_rows(&fixture.cluster.create_client(), "first", 0..600).await.unwrap();
    assert_eq!(Receipt { bytes_written: first.bytes_written, ..retry }, first);
    fixture.assert_rows(0..2300).await;
}

#[tokio::test]
async fn id_identifies_rows_and_not_their_batches() {
    let fixture = Fixture::start().await;
    let options = AppendOptions::with_id("id");
    let append_batches = async |ranges: &[Range<i64>], options: &AppendOptions| {
        let batches = stream::iter(ranges.iter().map(|range| Ok(create_batch(range.clone()))));
        fixture.client.append(TABLE, batches, options).await
    };
    let first = fixture.append_rows("id", 0..10_000).await;
    assert_eq!(append_batches(&[0..1, 1..1, 1..10_000], &options).await.unwrap(), first);
    for other_rows in [&[0..9_999, 10_000..10_001][..], &[5_000..10_000, 0..5_000], &[]] {
        let error = append_batches(other_rows, &options).await.unwrap_err();
        assert!(
            error.kind == ErrorKind::InvalidInput && error.message.contains("different contents"),
            "{error}"
        );
    }
    let other_key = AppendOptions { routing_key: Some("other".to_owned()), ..options };
    append_batches(&[10_000..10_001, 10_001..10_002], &other_key).await.unwrap();
    fixture.assert_rows(0..10_002).await;
}

#[tokio::test]
async fn append_of_many_blocks_is_atomic_and_keeps_the_row_order() {
    const ROW_COUNT: i64 = 2_500_000;
    let fixture = Fixture::start_with_retention(SHORT_RETENTION).await;
    let create_batches =
        || (0..ROW_COUNT).step_by(100_000).map(|start| Ok(create_batch(start..start + 100_000)));
    let options = AppendOptions::with_id("id");
    let failing_batches = create_batches().chain([Err(Error::invalid_input("truncated file"))]);
    let error = fixture.client.append_reader(TABLE, failing_batches, &options).await.unwrap_err();
    assert_eq!(error.message, "truncated file");
    let panicking_batches =
        create_batches().take(2).chain(std::iter::from_fn(|| panic!("expected by the test")));
    fixture.client.append_reader(TABLE, panicking_batches, &options).await.unwrap_err();
    fixture.assert_rows(0..0).await;

    let receipt = fixture.client.append_reader(TABLE, create_batches(), &options).await.unwrap();
    assert_eq!(receipt.row_count, ROW_COUNT as u64);
    fixture.assert_rows(0..ROW_COUNT).await;
    fixture.wait_for_collection(ALL_NODES).await;
    assert_eq!(fixture.get_replica_status(0).await.unwrap().live_bytes, receipt.bytes_written);
}

#[tokio::test]
async fn concurrent_appends_across_seals_each_commit_once() {
    let table_options = TableOptions { container_rows: 700, write_streams: 2, ..TableOptions::default() };
    let fixture = Fixture::start_with(ClusterOptions::default(), table_options).await;
    let start_append = |index: i64| {
        let client = fixture.client.clone();
        tokio::spawn(
            async move { append_rows(&client, &index.to_string(), index * 100..(index + 1) * 100).await },
        )
    };
    // Each append races with its own retry.
    let tasks: Vec<_> = (0..40).map(|index| (index, start_append(index), start_append(index))).collect();
    for (index, first, second) in tasks {
        let (first, second) = (first.await.unwrap().unwrap(), second.await.unwrap().unwrap());
        assert_eq!(Receipt { bytes_written: first.bytes_written, ..second }, first);
        let value = generate_values(index * 100..index * 100 + 1)[0];
        for (version, is_expected) in [(first.version.0, true), (first.version.0 - 1, false)] {
            let view = fixture
                .client
                .get_table_view(TABLE, Some(restow_types::TableVersion(version)))
                .await
                .unwrap();
            assert_eq!(fixture.read_values(&view).await.unwrap().contains(&value), is_expected);
        }
    }
    let mut values = fixture.read_values(&fixture.get_view().await).await.unwrap();
    let mut expected = generate_values(0..4000);
    values.sort_unstable();
    expected.sort_unstable();
    assert_eq!(values, expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backlog_of_many_containers_is_not_uploaded_to_each_of_them() {
    let table_options = TableOptions { container_rows: 1000, ..TableOptions::default() };
    let fixture = Fixture::start_with(ClusterOptions::default(), table_options).await;
    let append_bytes = fixture.append_rows("first", 0..100).await.bytes_written;
    let appends = (1..200)
        .map(async |index| fixture.append_rows(&index.to_string(), index * 100..(index + 1) * 100).await);
    let uploaded_bytes: u64 =
        futures::future::join_all(appends).await.iter().map(|it| it.bytes_written).sum();
    // Without admission, each append would go to about half of the 20 containers.
    assert!(uploaded_bytes < 2 * 200 * append_bytes, "{uploaded_bytes} bytes for appends of {append_bytes}");
    assert_eq!(fixture.get_view().await.get_snapshot().get_row_count(), 20_000);
}

#[tokio::test]
async fn input_needs_the_original_columns_and_may_lack_added_ones() {
    let fixture = Fixture::start().await;
    assert_eq!(fixture.append_rows("empty", 0..0).await.row_count, 0);
    let first = fixture.append_rows("first", 0..2).await;
    let change = SchemaChange::AddColumn {
        name: "note".to_owned(),
        column_type: ColumnType::String,
        logical_type: None,
    };
    fixture.client.alter_table(TABLE, change).await.unwrap();
    assert_eq!(fixture.append_rows("first", 0..2).await.version, first.version);

    let (values, notes): (_, ArrayRef) =
        (create_batch(2..3).column(0).clone(), Arc::new(StringArray::from(vec!["a"])));
    let append_columns = async |columns: &[(&str, &ArrayRef)]| {
        let batch = RecordBatch::try_from_iter(columns.iter().map(|(name, array)| (name, Arc::clone(array))));
        fixture.client.append(TABLE, stream::iter([Ok(batch.unwrap())]), &AppendOptions::default()).await
    };
    append_columns(&[("NOTE", &notes), ("Value", &values)]).await.unwrap();
    for (columns, expected_message) in [
        (&[("note", &notes)][..], "lacks column \"value\""),
        (&[("value", &values), ("extra", &notes)], "no column is named \"extra\""),
        (&[("value", &notes)], "has type Utf8 in the input"),
    ] {
        let error = append_columns(columns).await.unwrap_err();
        assert!(error.kind == ErrorKind::InvalidInput && error.message.contains(expected_message), "{error}");
    }
    fixture.assert_rows(0..3).await;
}

#[tokio::test]
async fn nodes_merge_tiny_appends_with_bounded_rewriting() {
    const APPEND_COUNT: i64 = 400;
    let fixture = Fixture::start_with(ClusterOptions::default(), TableOptions::default()).await;
    for index in 0..APPEND_COUNT {
        fixture.append_rows(&index.to_string(), index * 10..(index + 1) * 10).await;
        // Spreads the appends over several merges.
        tokio::time::sleep(Duration::from_millis(15)).await;
    }
    let mut history = Vec::new();
    wait_until("the blocks are merged", async || {
        let snapshot = fixture.client.get_table_snapshot(TABLE).await.unwrap();
        history = fixture.client.get_container_history(&snapshot, ContainerId(0)).await.unwrap();
        let added_count: usize = history.iter().map(|commit| commit.added_block_count).sum();
        added_count - history.iter().map(|commit| commit.removed_block_count).sum::<usize>() < 30
    })
    .await;
    let merges = history.iter().filter(|commit| !commit.is_append);
    let rewritten_row_count: u64 = merges.map(|commit| commit.receipt.row_count).sum();
    // Each merge at least quadruples a row's block, from 10 rows to at most 4,000.
    assert!(rewritten_row_count <= 4 * 10 * APPEND_COUNT as u64, "{rewritten_row_count}");
    fixture.assert_rows(0..APPEND_COUNT * 10).await;
}

#[tokio::test]
async fn version_read_that_is_not_polled_blocks_no_other() {
    let fixture = Fixture::start().await;
    let mut suspended_read = std::pin::pin!(fixture.client.refresh_table_snapshot(fixture.key.table));
    assert!(futures::poll!(&mut suspended_read).is_pending());
    fixture.append_rows("id", 0..10).await;
    fixture.assert_rows(0..10).await;
    suspended_read.await.unwrap();
}

#[tokio::test]
async fn slow_append_continues_after_its_container_has_been_deleted() {
    let options = ClusterOptions { version_retention: Some(SHORT_RETENTION), ..ClusterOptions::default() };
    let table_options =
        TableOptions { container_rows: 10, retention_ms: Some(1000), ..TableOptions::default() };
    let fixture = Fixture::start_with(options, table_options).await;
    let snapshot = fixture.client.get_table_snapshot(TABLE).await.unwrap();
    let mut upload = fixture.client.open_append(&snapshot, "slow", "").await.unwrap();
    fixture.append_rows("sealing", 100..110).await;
    for &index in ALL_NODES {
        wait_until("the container is deleted", async || !fixture.get_file_path(index).exists()).await;
    }
    upload.write_block(encode_block(0..5), Vec::new()).await.unwrap();
    upload.commit(Vec::new()).await.unwrap();
    fixture.assert_rows(0..5).await;
}

#[tokio::test]
async fn append_ids_are_found_after_the_open_container_has_been_deleted() {
    let options = ClusterOptions { version_retention: Some(SHORT_RETENTION), ..ClusterOptions::default() };
    let table_options = TableOptions { container_rows: 10, ..TableOptions::default() };
    let fixture = Fixture::start_with(options, table_options).await;
    let client = &fixture.client;
    // After an ALTER TABLE, an append looks up its id when its first row arrives.
    let statement = format!("ALTER TABLE {TABLE} SET (retention = '1s')");
    client.sql(&statement, &Default::default()).await.unwrap();
    let snapshot = client.get_table_snapshot(TABLE).await.unwrap();
    fixture.append_rows("sealing", 100..110).await;
    for &index in ALL_NODES {
        wait_until("the container is deleted", async || !fixture.get_file_path(index).exists()).await;
    }
    let appends = ["sealing", "slow"].map(restow_client::AppendOptions::with_id);
    let commit = restow_client::StatementCommit::for_append(appends[1].clone(), false);
    let batches = std::iter::once(Ok(create_batch(0..5)));
    assert_eq!(client.find_used_append_ids(&snapshot, &appends).await.unwrap(), [true, false]);
    client.append_parsed_rows(TABLE, Some(&snapshot), batches, &commit).await.unwrap();
    fixture.assert_rows(0..5).await;
}
