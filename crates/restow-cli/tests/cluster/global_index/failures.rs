//! A lost, old or corrupt copy is bypassed and built again.

use std::path::Path;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use restow_client::TableView;
use restow_scan::{ComparisonOperator, Expression, ScanOutput, ScanPlan};
use restow_testkit::faults::{Endpoint, FaultCluster};
use restow_types::{ColumnType, ErrorKind, Value};

use super::*;
use crate::support::BINARY;

/// Enough for a file in each partition.
const ROW_COUNT: i64 = 300_000;
/// Reads every block of the second partition.
const SECOND_PARTITION: &str =
    "SELECT count(*), sum(id), max(noise % 1001) FROM events WHERE key BETWEEN 251 AND 498";

fn flip_bytes(path: &Path) {
    let mut bytes = std::fs::read(path).unwrap();
    let length = bytes.len();
    bytes[length / 4..length * 3 / 4].iter_mut().step_by(97).for_each(|byte| *byte ^= 0x55);
    // The node has the file open.
    let file = std::fs::OpenOptions::new().write(true).open(path).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&file, &bytes, 0).unwrap();
}

fn truncate_file(path: &Path) {
    let file = std::fs::OpenOptions::new().write(true).open(path).unwrap();
    file.set_len(file.metadata().unwrap().len() / 2).unwrap();
}

fn empty_file(path: &Path) {
    std::fs::write(path, []).unwrap();
}

fn create_lookup_plan(view: &TableView) -> ScanPlan {
    let column = view.get_schema().find_column("key").unwrap().clone();
    let literal = Expression::Literal { value: Some(Value::Int(260)), column_type: ColumnType::Int64 };
    ScanPlan {
        filter: Some(Expression::Compare {
            operator: ComparisonOperator::Equal,
            left: Box::new(Expression::Column(column.id)),
            right: Box::new(literal),
        }),
        output: ScanOutput::Rows { projection: vec![column.id], top_k: None },
        columns: vec![column],
        use_pruning: true,
    }
}

pub(super) fn corrupt_files(fixture: &Fixture, node_index: usize) {
    let files = fixture.list_segment_files(node_index);
    assert!(!files.is_empty());
    files.iter().for_each(|path| flip_bytes(path));
}

#[tokio::test(flavor = "multi_thread")]
async fn files_that_are_corrupted_under_a_running_node_are_built_again() {
    let fixture = Fixture::start_with_index(ROW_COUNT).await;
    // No query has run, so no cache hides the files.
    corrupt_files(&fixture, 1);
    fixture.list_segment_files(2).iter().for_each(|path| truncate_file(path));
    fixture.list_segment_files(3).iter().for_each(|path| empty_file(path));
    check_indexed_query(&fixture.client, SECOND_PARTITION).await;
    check_indexed_query(
        &fixture.client,
        "SELECT count(*), sum(id), max(noise % 1001) FROM events WHERE key > 0",
    )
    .await;
    fixture.assert_copies_are_exact().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restart_keeps_intact_files_and_replaces_old_corrupt_and_empty_ones() {
    let mut fixture = Fixture::start_with_index(ROW_COUNT).await;
    let read_file = |path: PathBuf| (std::fs::read(&path).unwrap(), path);
    let old_files = Vec::from_iter(fixture.list_segment_files(3).into_iter().map(read_file));
    fixture.append_ids(ROW_COUNT..2 * ROW_COUNT).await;
    fixture.append_ids(2 * ROW_COUNT..2 * ROW_COUNT + 1000).await;
    fixture.assert_copies_are_exact().await;
    fixture.cluster.kill_all_nodes();

    let intact_files = fixture.list_segment_files(0);
    corrupt_files(&fixture, 1);
    fixture.list_segment_files(2).iter().for_each(|path| empty_file(path));
    fixture.list_segment_files(3).iter().for_each(|path| std::fs::remove_file(path).unwrap());
    old_files.iter().for_each(|(bytes, path)| std::fs::write(path, bytes).unwrap());
    fixture.cluster.restart_stopped_nodes().await.unwrap();

    check_indexed_query(&fixture.client, SECOND_PARTITION).await;
    check_indexed_query(&fixture.client, RANGE).await;
    fixture.assert_copies_are_exact().await;
    assert!(intact_files.iter().any(|path| path.exists()), "{intact_files:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn no_query_fails_beside_organizers_after_a_restart_with_corrupt_copies_and_a_dead_node() {
    let mut fixture = Fixture::start_with_organized_index(ROW_COUNT).await;
    wait_until("an organizer has added second copies", async || {
        fixture.list_partitions().await.iter().all(|partition| partition.nodes.len() > 1)
    })
    .await;
    fixture.assert_copies_are_exact().await;
    let holder = fixture.list_partitions().await[1].nodes[0].0 as usize - 1;
    fixture.cluster.kill_all_nodes();
    corrupt_files(&fixture, holder);
    fixture.cluster.restart_stopped_nodes().await.unwrap();
    check_indexed_query(&fixture.client, SECOND_PARTITION).await;

    fixture.cluster.kill_node((holder + 1) % 4);
    fixture.append_ids(ROW_COUNT..ROW_COUNT + KEY_COUNT).await;
    let options = SqlOptions::default();
    for answer in join_all((0..30).map(|_| run_query(&fixture.client, LOOKUP, &options))).await {
        assert_eq!(answer.unwrap().rows.len() as i64, ROW_COUNT / KEY_COUNT + 1);
    }
    fixture.cluster.restart_stopped_nodes().await.unwrap();
    check_indexed_query(&fixture.client, RANGE).await;
    // A verification reports the corrupt copies that no query has read, and has them built again.
    wait_until("every copy is exact", async || {
        let snapshot = fixture.get_snapshot().await;
        let copies = fixture.client.verify_global_index(&snapshot, &snapshot.global_indexes.indexes[0]).await;
        copies.unwrap().iter().all(|copy| matches!(copy.result, Ok(Some(_))))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn another_copy_answers_for_a_node_that_is_paused_dead_or_emptied() {
    let mut fixture = Fixture::start_with_fixed_layout(ClusterOptions::default()).await;
    fixture.create_table(4000).await;
    fixture.append_ids(0..5000).await;
    fixture.create_index([1, 3, 4, 1].map(|id| vec![NodeId(2), NodeId(id)])).await;
    fixture.assert_copies_are_exact().await;
    check_indexed_query(&fixture.client, RANGE).await;

    fixture.cluster.pause_node(1).unwrap();
    fixture.append_ids(5000..6000).await;
    check_indexed_query(&fixture.client, RANGE).await;
    fixture.cluster.resume_node(1).unwrap();
    // The resumed node must not answer from the version that it had.
    for _ in 0..10 {
        assert_eq!(check_query(&fixture.cluster.create_client(), LOOKUP).await.rows.len(), 6);
    }
    fixture.cluster.wipe_node(1).unwrap();
    fixture.append_ids(6000..7000).await;
    check_indexed_query(&fixture.client, RANGE).await;
    fixture.cluster.restart_stopped_nodes().await.unwrap();
    fixture.assert_copies_are_exact().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn without_a_copy_concurrent_queries_take_turns_at_the_containers_and_all_succeed() {
    let mut fixture = Fixture::start_with_index(5000).await;
    let expected = check_indexed_query(&fixture.client, LOOKUP).await.rows;
    fixture.cluster.kill_node(1);
    let options = SqlOptions::default();
    for answer in join_all((0..30).map(|_| run_query(&fixture.client, LOOKUP, &options))).await {
        let answer = answer.unwrap();
        assert_eq!((&answer.rows, answer.summary.partitions_scanned), (&expected, 0));
    }
    // While one scan reads the containers, the client starts no second one there.
    let view = fixture.client.get_table_view(TABLE, None).await.unwrap();
    let start_lookup =
        |client: &Client| client.scan(&view, create_lookup_plan(&view), Vec::new(), Default::default());
    // Otherwise the scan could end within one poll.
    [0, 2, 3].into_iter().for_each(|index| fixture.cluster.pause_node(index).unwrap());
    let mut first = start_lookup(&fixture.client).unwrap();
    wait_until("the first scan has fallen back", async || {
        assert!(futures::poll!(first.try_next()).is_pending());
        first.get_statistics().containers_scanned > 0
    })
    .await;
    [0, 2, 3].into_iter().for_each(|index| fixture.cluster.resume_node(index).unwrap());
    let mut second = start_lookup(&fixture.client).unwrap();
    assert!(tokio::time::timeout(Duration::from_secs(2), second.try_next()).await.is_err());
    assert_eq!(second.get_statistics().containers_scanned, 0);
    for scan in [first, second] {
        assert_eq!(scan.try_fold(0, async |count, batch| Ok(count + batch.num_rows())).await, Ok(5));
    }
    // Both sides of a join fall back, and neither may wait for the other's turn.
    let join = "SELECT count(*) FROM events a JOIN events b ON a.id = b.id WHERE a.key = 260 AND b.key < 300";
    assert_eq!(check_query(&fixture.client, join).await.rows, ["5"]);
    // The partitions of the other nodes go on serving.
    check_indexed_query(&fixture.client, "SELECT * FROM events WHERE key = 900").await;

    fixture.cluster.restart_stopped_nodes().await.unwrap();
    check_indexed_query(&fixture.client, LOOKUP).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_container_with_too_large_a_result_for_one_reply_is_read_in_parts_with_no_row_twice() {
    let fixture = Fixture::start_with_index(ROW_COUNT).await;
    let rows = RecordBatch::try_from_iter([
        ("id", create_rows(ROW_COUNT..4 * ROW_COUNT)["id"].clone()),
        ("key", Arc::new(Int64Array::from_value(260, 3 * ROW_COUNT as usize))),
        ("noise", create_rows(0..3 * ROW_COUNT)["noise"].clone()),
    ]);
    append_batch(&fixture.client, rows.unwrap()).await;
    fixture.assert_copies_are_exact().await;
    let statement = "SELECT * FROM events WHERE key BETWEEN 240 AND 260";
    wait_until("the index returns every part", async || {
        let mut result = fixture.client.sql(statement, &SqlOptions::default()).await.unwrap();
        let row_count: usize =
            result.collect_batches().await.unwrap().iter().map(RecordBatch::num_rows).sum();
        assert_eq!(row_count as i64, 21 * 300 + 3 * ROW_COUNT);
        result.get_scan_summary().containers_scanned == 0
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_containers_answer_for_an_only_copy_whose_node_is_paused() {
    let fixture = Fixture::start_with_index(5000).await;
    check_indexed_query(&fixture.client, LOOKUP).await;
    fixture.cluster.pause_node(1).unwrap();
    for client in [fixture.client.clone(), fixture.cluster.create_client()] {
        let answer = check_query(&client.with_timeout(Duration::from_secs(60)), LOOKUP).await;
        assert_eq!((answer.rows.len(), answer.summary.partitions_scanned), (5, 0));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn queries_bypass_a_node_that_only_clients_reach() {
    let options = ClusterOptions { node_count: 4, no_merge: true, ..ClusterOptions::default() };
    let FaultCluster { processes, network, .. } =
        FaultCluster::start(BINARY.as_ref(), options, &[]).await.unwrap();
    let fixture = Fixture { client: processes.create_client(), cluster: processes };
    fixture.create_table(4000).await;
    fixture.append_ids(0..5000).await;
    fixture
        .create_index(
            [&[1][..], &[2], &[3], &[2, 4]].map(|ids| Vec::from_iter(ids.iter().copied().map(NodeId))),
        )
        .await;
    fixture.assert_copies_are_exact().await;

    [0, 2, 3]
        .into_iter()
        .for_each(|index| network.separate_endpoints(Endpoint::Node(1), Endpoint::Node(index)));
    fixture.append_ids(5000..6000).await;
    for (statement, expected_partition_count) in [(LOOKUP, 0), ("SELECT * FROM events WHERE key = 900", 1)] {
        // No query may fail, not even the first, which finds the node isolated.
        for _ in 0..3 {
            let client = fixture.client.with_timeout(super::node_faults::QUERY_TIMEOUT);
            assert_eq!(run_query(&client, statement, &SqlOptions::default()).await.unwrap().rows.len(), 6);
        }
        // Each later one must end before the isolated node's version read would time out.
        wait_until("a query takes the expected path", async || {
            let client = fixture.client.with_timeout(Duration::from_secs(4));
            let answer = run_query(&client, statement, &SqlOptions::default()).await.unwrap();
            assert_eq!(answer.rows.len(), 6);
            answer.summary.partitions_scanned == expected_partition_count
        })
        .await;
    }
    network.heal_partitions();
    check_indexed_query(&fixture.client, LOOKUP).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn many_large_results_from_one_partition_stay_within_the_memory_limit() {
    const MEMORY_LIMIT_BYTES: u64 = 256 << 20;
    let options =
        ClusterOptions { memory_limit_bytes: Some(MEMORY_LIMIT_BYTES), ..ClusterOptions::default() };
    let fixture = Fixture::start_with_fixed_layout(options).await;
    fixture.create_table(1 << 20).await;
    fixture.append_ids(0..2 * ROW_COUNT).await;
    fixture.create_index([1, 1, 1, 1].map(|id| vec![NodeId(id)])).await;
    // Each result has 14 MB.
    let count_rows = async |_| {
        let client = fixture.cluster.create_client();
        loop {
            let result =
                client.sql("SELECT * FROM events WHERE key >= 0", &SqlOptions::default()).await.unwrap();
            match result.try_fold(0, async |count, batch| Ok(count + batch.num_rows() as i64)).await {
                Err(error) if error.kind == ErrorKind::Overloaded => {}
                result => return result.unwrap(),
            }
        }
    };
    assert_eq!(join_all((0..60).map(count_rows)).await, [2 * ROW_COUNT; 60]);
    let memory = fixture.client.get_status().await.remove(0).status.unwrap().memory;
    assert!(memory.peak_resident_bytes <= MEMORY_LIMIT_BYTES, "{memory:?}");
}
