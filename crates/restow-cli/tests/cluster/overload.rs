//! Busy nodes may delay or reject queries, but stay correct, bounded and writable (promise P5).

use std::sync::Arc;
use std::time::Duration;

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use bytes::Bytes;
use futures::future::select_all;
use futures::{FutureExt, TryStreamExt};
use restow_client::{
    AppendOptions, Client, ClusterFile, ErrorKind, Result, ScanOptions, ScanSummary, SqlOptions, TableOptions,
};
use restow_protocol::messages::query::{ManifestReference, ScanPage, ScanTask};
use restow_protocol::page_payload::decode_batches;
use restow_sandbox::{Program, convert_to_binary};
use restow_scan::{Expression, PageOptions, ScanCursor, ScanOutput, ScanPlan, Stripe};
use restow_testkit::{ClusterOptions, ProcessCluster};
use restow_types::{ColumnId, DiskFault};
use tokio::task::JoinSet;

use crate::support::{assert_failure, run_restow, send_http_request, start_cluster_with, wait_until};
use crate::values::{TABLE, append_batches, append_values, create_batch, create_table, get_schema};

const MEMORY_LIMIT_BYTES: u64 = 256 << 20;

/// Starts nodes with the least memory limit, and appends the values below `row_count` at once.
async fn start_with_rows(node_count: usize, row_count: i64) -> (ProcessCluster, Client) {
    let memory_limit_bytes = Some(MEMORY_LIMIT_BYTES);
    let mut cluster =
        start_cluster_with(ClusterOptions { node_count, memory_limit_bytes, ..ClusterOptions::default() })
            .await;
    let client = cluster.create_client();
    create_table(&client, 100_000_000).await;
    append_values(&client, 0..row_count).await.unwrap();
    cluster.wait_until_ready().await.unwrap();
    (cluster, client)
}

/// Keeps the even values, after looping `loop_count` times.
fn create_slow_program(loop_count: u32) -> String {
    format!(
        r#"(module (func (export "filter") (param $value i64) (result i32) (local $index i32)
            (loop $again (br_if $again (i32.lt_u
                (local.tee $index (i32.add (local.get $index) (i32.const 1))) (i32.const {loop_count}))))
            (i64.eqz (i64.rem_s (local.get $value) (i64.const 2)))))"#
    )
}

fn load_slow_program(loop_count: u32) -> Arc<Program> {
    Program::load(&convert_to_binary(create_slow_program(loop_count).as_bytes()).unwrap()).unwrap()
}

/// Counts the even values below `end` with a slow program, and checks the answer.
async fn count_even_values(client: &Client, end: i64, loop_count: u32) -> Result<()> {
    let mut options = SqlOptions::default();
    options.add_program("is_even", create_slow_program(loop_count).as_bytes())?;
    let query = format!("SELECT count(*) FROM {TABLE} WHERE value < {end} AND is_even(value)");
    let batches = client.sql(&query, &options).await?.collect_batches().await?;
    assert_eq!(batches[0].column(0).as_primitive::<Int64Type>().value(0), (end + 1) / 2);
    Ok(())
}

fn create_plan(has_program: bool) -> ScanPlan {
    let call = Expression::Program { program_index: 0, arguments: vec![Expression::Column(ColumnId(1))] };
    let output = ScanOutput::Rows { projection: vec![ColumnId(1)], top_k: None };
    ScanPlan { columns: get_schema().columns, filter: has_program.then_some(call), output, use_pruning: true }
}

/// Reads the even values with a slow program, and checks that each of those below `row_count` arrives once.
async fn scan_even_values(client: &Client, row_count: i64, loop_count: u32) -> Result<ScanSummary> {
    scan_even_values_with(client, row_count, loop_count, || ()).await
}

/// Also calls `on_batch` for each batch that arrives.
async fn scan_even_values_with(
    client: &Client,
    row_count: i64,
    loop_count: u32,
    mut on_batch: impl FnMut(),
) -> Result<ScanSummary> {
    let view = client.get_table_view(TABLE, None).await?;
    let programs = vec![load_slow_program(loop_count)];
    let mut scan = client.scan(&view, create_plan(true), programs, ScanOptions::default())?;
    let mut values = Vec::new();
    while let Some(batch) = scan.try_next().await? {
        on_batch();
        values.extend_from_slice(batch.column(0).as_primitive::<Int64Type>().values());
    }
    values.sort_unstable();
    assert_eq!(values, (0..row_count).step_by(2).collect::<Vec<_>>());
    Ok(scan.get_statistics())
}

async fn create_first_page_request(client: &Client) -> ScanPage {
    create_page_request(client, TABLE).await
}

async fn create_page_request(client: &Client, table: &str) -> ScanPage {
    let snapshot = client.get_table_snapshot(table).await.unwrap();
    let entry = &snapshot.containers[0];
    let version = entry.publication.version;
    let hash = Some(entry.publication.manifest_hash);
    let manifest = ManifestReference { container: entry.definition.id, version, hash };
    ScanPage {
        table: snapshot.id,
        plan: restow_types::serialize(&create_plan(false)).into(),
        programs: Vec::new(),
        tasks: vec![ScanTask {
            manifest,
            stripe: Stripe::WHOLE,
            cursor: ScanCursor::default(),
            row_count_limit: None,
            deletions: None,
        }],
        options: PageOptions::default(),
        service_time: Duration::ZERO,
        timeout: None,
        assumed_version: None,
        fan_out: 1,
        read_cache_sources: Vec::new(),
    }
}

async fn list_terms(client: &Client) -> Vec<Vec<u64>> {
    let statuses = client.get_status().await.into_iter().map(|report| report.status.unwrap());
    let list_node_terms = |mut status: restow_protocol::messages::node::NodeStatus| {
        status.replicas.sort_by_key(|replica| replica.group);
        status.replicas.iter().map(|replica| replica.term).collect()
    };
    statuses.map(list_node_terms).collect()
}

async fn assert_memory_is_within_the_limit(client: &Client) {
    for report in client.get_status().await {
        let memory = report.status.unwrap().memory;
        assert_eq!(memory.limit_bytes, MEMORY_LIMIT_BYTES);
        assert!(memory.peak_resident_bytes <= MEMORY_LIMIT_BYTES, "{}: {memory:?}", report.node.name);
    }
}

/// Without a budget over all connections, the node would hold 300 times 8 pages of 4 MiB.
#[tokio::test(flavor = "multi_thread")]
async fn filters_whose_clients_stop_reading_hold_bounded_memory_while_appends_continue() {
    const ROW_COUNT: i64 = 1_000_000;
    let (cluster, client) = start_with_rows(1, ROW_COUNT).await;
    // A page of consecutive values would be packed to a seventh of its size.
    let random_values =
        create_batch((0..ROW_COUNT).map(|value| value.wrapping_mul(0x1e37_79b9_7f4a_7c15) ^ value >> 3));
    client.create_table("random_values", get_schema(), TableOptions::default()).await.unwrap();
    let options = AppendOptions { id: "random_values".into(), routing_key: None };
    client.append_reader("random_values", std::iter::once(Ok(random_values)), &options).await.unwrap();
    let request = create_page_request(&client, "random_values").await;
    let node = cluster.get_nodes()[0].id;
    let (response, payload) =
        client.get_pool().call_with_payload(node, &request, Bytes::new()).await.unwrap();
    assert!(payload.len() as u64 >= response.statistics.rows_matched.max(1) * 8);
    let cluster_file = ClusterFile::read(&cluster.get_cluster_file()).unwrap();
    // Nothing reads the sockets of a single-threaded runtime once `block_on` has returned.
    let stop_clients = move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let clients = runtime.block_on(async {
            let clients: Vec<_> = (0..300).map(|_| Client::new(cluster_file.clone())).collect();
            let empty_request = ScanPage { tasks: Vec::new(), ..request.clone() };
            for client in &clients {
                client.get_pool().call(node, &empty_request).await.unwrap();
            }
            for client in clients.iter().flat_map(|client| [client; 8]) {
                let client = client.clone();
                let request = request.clone();
                tokio::spawn(async move { client.get_pool().call(node, &request).await });
            }
            for _ in 0..200 {
                tokio::task::yield_now().await;
            }
            clients
        });
        (runtime, clients)
    };
    let (stopped_runtime, _stopped_clients) = tokio::task::spawn_blocking(stop_clients).await.unwrap();

    append_batches(&client, ROW_COUNT..ROW_COUNT + 200).await;
    let scan = async || scan_even_values(&client, ROW_COUNT + 200, 1).await.is_ok();
    wait_until("a client that reads gets its rows", scan).await;
    assert_memory_is_within_the_limit(&client).await;
    stopped_runtime.shutdown_background();
}

#[tokio::test(flavor = "multi_thread")]
async fn scans_that_saturate_every_core_start_no_election_and_fail_no_append() {
    const ROW_COUNT: i64 = 20_000;
    let (cluster, client) = start_with_rows(3, ROW_COUNT).await;
    let terms = list_terms(&client).await;
    let mut analysts = JoinSet::new();
    for index in 0..100 {
        let client = cluster.create_client();
        analysts.spawn(async move {
            loop {
                match count_even_values(&client, ROW_COUNT - index, 20_000).await {
                    Err(error) if error.kind != ErrorKind::Overloaded => return error,
                    _ => {}
                }
            }
        });
    }
    // Longer than two election timeouts.
    let mut row_count = ROW_COUNT;
    let end_time = tokio::time::Instant::now() + Duration::from_secs(3);
    while tokio::time::Instant::now() < end_time {
        append_batches(&client, row_count..row_count + 10).await;
        row_count += 10;
    }
    count_even_values(&client, 100, 1).await.unwrap();
    assert!(analysts.try_join_next().is_none());
    assert_eq!(list_terms(&client).await, terms);
    assert_memory_is_within_the_limit(&client).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_program_is_scanned_in_pages_smaller_than_a_zone() {
    const ROW_COUNT: i64 = 1000;
    let (_cluster, client) = start_with_rows(1, ROW_COUNT).await;
    let summary = scan_even_values(&client, ROW_COUNT, 500_000).await.unwrap();
    assert!(summary.request_count > 2, "{summary:?}");
    assert_eq!((summary.scan.zones_read, summary.scan.rows_scanned), (1, ROW_COUNT as u64));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_page_whose_deadline_has_passed_is_not_scanned() {
    let (cluster, client) = start_with_rows(1, 100).await;
    let request = ScanPage { timeout: Some(Duration::ZERO), ..create_first_page_request(&client).await };
    let response = client.get_pool().call(cluster.get_nodes()[0].id, &request).await.unwrap();
    assert_eq!(response.outcomes[0].as_ref().unwrap_err().kind, ErrorKind::Overloaded);
    assert_eq!(response.statistics.rows_scanned, 0);
}

/// Sends scans until `is_done` accepts the summary of one. Each answer is checked.
async fn scan_until(client: &Client, concurrency: usize, loop_count: u32, is_done: fn(ScanSummary) -> bool) {
    let analysts = (0..concurrency).map(|_| {
        async move {
            loop {
                match scan_even_values(client, 1000, loop_count).await {
                    Ok(summary) if is_done(summary) => return,
                    Ok(_) => {}
                    Err(error) => assert_eq!(error.kind, ErrorKind::Overloaded, "{error}"),
                }
            }
        }
        .boxed()
    });
    tokio::time::timeout(Duration::from_secs(120), select_all(analysts)).await.map(drop).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn nodes_without_a_replica_answer_for_a_hot_container() {
    let (_cluster, client) = start_with_rows(5, 1000).await;
    scan_until(&client, 100, 1000, |summary| {
        summary.read_cache_request_count > 0 && summary.retry_count == 0
    })
    .await;
}

/// Makes the first node reject the new scans of `client`, until the returned tasks are aborted.
///
/// They keep 1,000 pages in its queue of short queries. Whole scans would soon move to the queue of long ones.
async fn fill_scan_queue(cluster: &ProcessCluster, client: &Client) -> JoinSet<()> {
    let node = cluster.get_nodes()[0].id;
    let request = ScanPage {
        plan: restow_types::serialize(&create_plan(true)).into(),
        programs: vec![convert_to_binary(create_slow_program(100_000).as_bytes()).unwrap().to_vec().into()],
        // A node does not reject the page of a query that has started.
        service_time: Duration::from_millis(1),
        ..create_first_page_request(client).await
    };
    let mut tasks = JoinSet::new();
    for _ in 0..1000 {
        let client = client.clone();
        let request = request.clone();
        tasks.spawn(async move {
            loop {
                _ = client.get_pool().call(node, &request).await;
            }
        });
    }
    wait_until("the queue is longer than a new scan may wait", async || {
        let status = client.get_status().await.remove(0).status;
        status.is_ok_and(|status| status.queue.waiting_count > 900 && status.queue.delay_ms > 2000.0)
    })
    .await;
    tasks
}

/// The queue empties after the first batch, so that the node can continue the scan.
#[tokio::test(flavor = "multi_thread")]
async fn a_rejected_scan_is_filtered_locally() {
    let (cluster, client) = start_with_rows(1, 1000).await;
    let mut tasks = fill_scan_queue(&cluster, &client).await;
    wait_until("a scan gets a permit for local filtering, which all tests share", async || {
        match scan_even_values_with(&client, 1000, 100_000, || tasks.abort_all()).await {
            Ok(summary) => assert!(summary.fallback_request_count > 0, "{summary:?}"),
            Err(error) => {
                assert_eq!(error.kind, ErrorKind::Overloaded, "{error}");
                return false;
            }
        }
        true
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn queries_that_keep_arriving_too_fast_are_rejected_until_they_stop() {
    let (_cluster, client) = start_with_rows(1, 1000).await;
    let mut queries = JoinSet::new();
    let error = loop {
        for _ in 0..20 {
            let client = client.clone();
            queries.spawn(async move { count_even_values(&client, 1000, 100_000).await });
        }
        tokio::time::sleep(Duration::from_millis(10)).await;
        if let Some(error) = std::iter::from_fn(|| queries.try_join_next()).find_map(|it| it.unwrap().err()) {
            break error;
        }
    };
    assert_eq!(error.kind, ErrorKind::Overloaded, "{error}");
    queries.shutdown().await;
    wait_until("the client is admitted again", async || count_even_values(&client, 1000, 1).await.is_ok())
        .await;
}

/// The node is idle. The backlog is in the runtime of the clients, whose callers block it for 5 ms after each answer.
#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn clients_whose_process_lacks_cpu_time_reject_the_excess_and_still_append() {
    let (cluster, producer) = start_with_rows(1, 10).await;
    let run_query = async |client: Client| {
        let mut result = client.sql(&format!("SELECT value FROM {TABLE}"), &SqlOptions::default()).await?;
        result.collect_batches().await.map(|_| std::thread::sleep(Duration::from_millis(5)))
    };
    let clients = [(); 8].map(|()| cluster.create_client());
    let mut queries = JoinSet::new();
    let mut rejection_count = 0;
    let send_queries = async {
        while rejection_count < 100 {
            assert!(queries.len() < 20_000, "no query is rejected");
            clients.iter().for_each(|client| _ = queries.spawn(run_query(client.clone())));
            std::thread::sleep(Duration::from_millis(10));
            tokio::task::yield_now().await;
            for error in std::iter::from_fn(|| queries.try_join_next()).filter_map(|it| it.unwrap().err()) {
                assert_eq!(error.kind, ErrorKind::Overloaded, "{error}");
                rejection_count += 1;
            }
        }
    };
    let (_, append) =
        tokio::join!(send_queries, tokio::spawn(async move { append_batches(&producer, 10..60).await }));
    append.unwrap();
    queries.shutdown().await;
    for client in clients {
        assert!(!client.get_pool().is_suspected(cluster.get_nodes()[0].id));
        assert_eq!(run_query(client).await, Ok(()));
    }
}

/// The node answers pings, and never finishes a read.
#[tokio::test(flavor = "multi_thread")]
async fn a_page_on_a_stalled_disk_is_answered_by_another_replica() {
    let options = ClusterOptions { enable_disk_faults: true, no_merge: true, ..ClusterOptions::default() };
    let cluster = start_cluster_with(options).await;
    let client = cluster.create_client();
    create_table(&client, 1000).await;
    for start in [0, 1000, 2000] {
        append_values(&client, start..start + 1000).await.unwrap();
    }
    let fault = DiskFault::Slow { read_delay: Duration::from_secs(3600), sync_delay: Duration::ZERO };
    cluster.set_disk_fault(0, Some(fault)).unwrap();
    wait_until("a scan that chose the stalled node is hedged", async || {
        scan_even_values(&cluster.create_client(), 3000, 1).await.unwrap().hedged_request_count > 0
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_memory_limit_that_is_too_small_is_rejected() {
    let (cluster, _client) = start_with_rows(1, 10).await;
    let arguments = ["node", "--config", "nodes.json", "--name", "node1", "--memory-limit", "10MiB"];
    assert_failure(&run_restow(&cluster, &arguments).await, 2, "must be at least 256 MiB");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_page_that_starts_on_a_network_thread_has_all_the_rows_that_it_passed() {
    const ROW_COUNT: i64 = 400_000;
    let (cluster, client) = start_with_rows(3, ROW_COUNT).await;
    let node = &cluster.get_nodes()[0];
    let pool = client.get_pool();
    let token = ClusterFile::read(&cluster.get_cluster_file()).unwrap().token;
    let mut request = create_first_page_request(&client).await;
    // Its 3 MB take several times the duration of a page on a network thread.
    let check_page = async |request: &ScanPage| {
        let (response, payload) = pool.call_with_payload(node.id, request, Bytes::new()).await.unwrap();
        let batches = decode_batches(&get_schema().to_arrow(), payload).unwrap();
        let values = batches.iter().flat_map(|batch| batch.column(0).as_primitive::<Int64Type>().values());
        let row_count = response.statistics.rows_matched as i64;
        assert!(values.copied().eq(0..row_count));
        assert_eq!(response.outcomes[0].clone().unwrap().is_none(), row_count == ROW_COUNT);
    };
    wait_until("cached chunks are scanned on a network thread", async || {
        check_page(&request).await;
        let metrics = send_http_request(&node.address, "/metrics", Some(&token)).await;
        metrics.contains("restow_page_cpu_seconds_count{thread=\"network\"}")
    })
    .await;
    for max_bytes in (0..24).map(|shift| 1 << shift) {
        request.options.max_bytes = max_bytes;
        check_page(&request).await;
    }
}
