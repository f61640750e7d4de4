//! Write streams that follow the load, and source offsets.

use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};

use futures::future::join_all;
use restow_client::{ErrorKind, SourceRange, StatementCommit};
use restow_protocol::messages::append_stages::AppendStage;

use super::*;

async fn count_streams(client: &Client) -> usize {
    client.get_table_snapshot(TABLE).await.unwrap().iter_open_containers().count()
}

async fn append_offsets(
    client: &Client,
    table: &str,
    id: Option<&str>,
    offsets: Range<u64>,
) -> Result<Receipt> {
    let batch = create_batch(offsets.start as i64..offsets.end as i64);
    let source = SourceRange { source: "orders/3".to_owned(), offsets };
    let commit = StatementCommit::for_source(source, id.map(str::to_owned))?;
    client.append_with_commit(table, stream::iter([Ok(batch)]), &commit).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_load_splits_a_default_table_and_its_streams_merge_afterwards() {
    const BATCH_ROWS: i64 = 200_000;
    let options = ClusterOptions { node_count: 4, no_merge: true, ..ClusterOptions::default() };
    let table_options = TableOptions { container_rows: BATCH_ROWS as u64, ..TableOptions::default() };
    let fixture = Fixture::start_with(options, table_options).await;
    let append_batch = async |index: i64| {
        fixture.append_rows(&index.to_string(), index * BATCH_ROWS..(index + 1) * BATCH_ROWS).await
    };
    let next_index = AtomicI64::new(0);
    let is_split = AtomicBool::new(false);
    let run_producer = async |_| {
        let mut receipts = Vec::new();
        while !is_split.load(Ordering::Relaxed) {
            let index = next_index.fetch_add(1, Ordering::Relaxed);
            receipts.push((index, append_batch(index).await));
        }
        receipts
    };
    let wait_for_split = async {
        wait_until("the stream splits", async || count_streams(&fixture.client).await > 1).await;
        is_split.store(true, Ordering::Relaxed);
    };
    let receipts = tokio::join!(join_all((0..12).map(run_producer)), wait_for_split).0.concat();

    let retry_appends = async || {
        for (index, receipt) in receipts.iter().step_by(receipts.len().div_ceil(4)) {
            assert_eq!(
                Receipt { bytes_written: receipt.bytes_written, ..append_batch(*index).await },
                *receipt
            );
        }
    };
    retry_appends().await;
    wait_until("the streams merge", async || count_streams(&fixture.client).await == 1).await;
    retry_appends().await;
    let snapshot = fixture.client.get_table_snapshot(TABLE).await.unwrap();
    assert_eq!(snapshot.get_row_count(), (receipts.len() as i64 * BATCH_ROWS) as u64);
    let last = fixture.append_rows("last", -1..0).await;
    assert!(receipts.iter().all(|(_, receipt)| receipt.container < last.container));
}

#[tokio::test]
async fn offsets_continue_across_seals_failovers_and_a_backup() {
    let table_options = TableOptions { container_rows: 20, ..TableOptions::default() };
    let mut fixture = Fixture::start_with(ClusterOptions::default(), table_options).await;
    let client = &fixture.cluster.create_client();
    let first = append_offsets(client, TABLE, Some("first"), 0..10).await.unwrap();
    fixture.cluster.kill_node(fixture.find_leader().await);
    for offsets in [10..25, 25..26] {
        for wrong_offsets in [0..10, offsets.start - 1..offsets.end, offsets.start + 1..offsets.end + 1] {
            assert_eq!(
                append_offsets(client, TABLE, None, wrong_offsets).await.unwrap_err().kind,
                ErrorKind::Conflict
            );
        }
        append_offsets(client, TABLE, None, offsets).await.unwrap();
    }
    let retry = append_offsets(client, TABLE, Some("first"), 0..10).await.unwrap();
    assert_eq!(Receipt { bytes_written: first.bytes_written, ..retry }, first);
    assert_eq!(
        append_offsets(client, TABLE, Some("first"), 26..27).await.unwrap_err().kind,
        ErrorKind::InvalidInput
    );

    let attempts = join_all((27..35).map(|end| append_offsets(client, TABLE, None, 26..end))).await;
    let [winner] = Vec::from_iter(attempts.iter().flatten())[..] else { panic!("{attempts:?}") };
    let end = 26 + winner.row_count;
    fixture.assert_rows(0..end as i64).await;

    let directory = tempfile::tempdir().unwrap();
    client.back_up_table(TABLE, directory.path()).await.unwrap();
    client.restore_table("restored", directory.path()).await.unwrap();
    for table in [TABLE, "restored"] {
        assert_eq!(client.get_offsets(table).await.unwrap(), [("orders/3".to_owned(), end)].into());
        assert_eq!(append_offsets(client, table, None, 26..99).await.unwrap_err().kind, ErrorKind::Conflict);
        append_offsets(client, table, None, end..99).await.unwrap();
    }
}

#[tokio::test]
async fn a_small_append_takes_one_call_also_after_a_seal_and_a_large_one_opens_an_upload() {
    let table_options = TableOptions { container_rows: 20, ..TableOptions::default() };
    let fixture = Fixture::start_with(ClusterOptions::default(), table_options).await;
    let list_stages = async |indexes: Range<i64>| {
        let commit = StatementCommit::new(None);
        let batches = stream::iter([Ok(create_batch(indexes))]);
        fixture.client.append_with_commit(TABLE, batches, &commit).await.unwrap();
        Vec::from_iter(commit.get_trace().unwrap().stages.iter().map(|(stage, _)| *stage))
    };
    let mut end = 0;
    // On a busy machine, any one append can fall back.
    for _ in 0..4 {
        wait_until("an append takes one call", async || {
            end += 10;
            let stages = list_stages(end - 10..end).await;
            stages.contains(&AppendStage::Publication) && !stages.contains(&AppendStage::Upload)
        })
        .await;
    }
    assert_eq!(list_stages(end..600_000).await, [AppendStage::Encoding, AppendStage::Upload]);
    fixture.assert_rows(0..600_000).await;
}

#[tokio::test]
async fn a_producer_of_several_streams_follows_seals_and_column_names_with_reads_of_its_route() {
    let table_options = TableOptions { container_rows: 20, write_streams: 2, ..TableOptions::default() };
    let fixture = Fixture::start_with(ClusterOptions::default(), table_options).await;
    let other_client = fixture.cluster.create_client();
    // Each producer's cached version falls many seals behind.
    for (index, start) in (0..400).step_by(10).enumerate() {
        let client = if index % 8 == 0 { &fixture.client } else { &other_client };
        append_rows(client, &start.to_string(), start..start + 10).await.unwrap();
    }
    fixture.append_rows("large", 400..600_000).await;
    let mut values = fixture.read_values(&fixture.get_view().await).await.unwrap();
    let mut expected = generate_values(0..600_000);
    values.sort_unstable();
    expected.sort_unstable();
    assert!(values == expected, "{} rows", values.len());
    let statuses = other_client.get_status().await.into_iter().map(|report| report.status.unwrap());
    assert!(
        statuses.filter_map(|it| it.request_counts.get("table.read_append_route").copied()).sum::<u64>() > 0
    );

    let statement = format!("ALTER TABLE {TABLE} RENAME COLUMN value TO renamed");
    fixture.client.sql(&statement, &Default::default()).await.unwrap();
    assert_eq!(append_rows(&other_client, "late", 0..1).await.unwrap_err().kind, ErrorKind::InvalidInput);
}

#[tokio::test]
async fn a_new_producer_reads_only_the_open_containers_also_for_an_upload_of_several_blocks() {
    let table_options = TableOptions { container_rows: 20, ..TableOptions::default() };
    let fixture = Fixture::start_with(ClusterOptions::default(), table_options).await;
    for start in (0..200).step_by(20) {
        fixture.append_rows(&start.to_string(), start..start + 20).await;
    }
    let count_version_reads = async || {
        let statuses = fixture.client.get_status().await.into_iter().map(|report| report.status.unwrap());
        let methods = ["table.read", "table.read_replica", "table.relay_read"];
        statuses
            .flat_map(|it| methods.map(|method| it.request_counts.get(method).copied()))
            .flatten()
            .sum::<u64>()
    };
    let read_count = count_version_reads().await;
    let producer = fixture.cluster.create_client();
    for rows in [200..220, 220..600_000, 600_000..600_001] {
        append_rows(&producer, &rows.start.to_string(), rows).await.unwrap();
    }
    let view = producer.get_append_view(TABLE, &StatementCommit::new(None)).await.unwrap();
    assert_eq!(Vec::from_iter(view.containers.iter().map(|entry| entry.definition.id.0)), [12]);
    assert_eq!(count_version_reads().await, read_count);
    fixture.assert_rows(0..600_001).await;
    assert!(count_version_reads().await > read_count);
}
