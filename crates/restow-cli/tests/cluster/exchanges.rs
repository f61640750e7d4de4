//! Large queries that run on the nodes, under failures, cancellation and memory limits.

use std::pin::pin;
use std::process::Stdio;
use std::time::Duration;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::Int64Type;
use futures::future::join_all;
use restow_client::{Client, ClusterFile, ExchangePolicy, Permissions, Right, ScanSummary, SqlOptions};
use restow_protocol::messages::exchange::{
    ExchangeId, ReadExchangeOutput, RunExchangeTask, TaskId, TaskWork, UpdateExchangeLease,
};
use restow_protocol::messages::node::{GetNodeStatus, NodeStatus};
use restow_scan::{Aggregate, AggregateFunction, ScanOutput, ScanPlan};
use restow_testkit::{ClusterOptions, ProcessCluster};
use restow_types::{DiskFault, Error, ErrorKind, serialize};

use crate::support::{start_cluster_with, wait_until};
use crate::values::{TABLE, append_values, create_table};

const CONTAINER_ROWS: i64 = 50_000;
const ROW_COUNT: i64 = 12 * CONTAINER_ROWS;
/// It has three stages: the scan, the window, and the merge of the groups.
const WINDOW_QUERY: &str = "SELECT count(*), sum(n), sum(steps) FROM (SELECT value % 5000, count(*) AS n, sum(step) AS \
    steps FROM (SELECT value, value - lag(value) OVER (PARTITION BY value % 1000) AS step FROM events) GROUP BY 1)";
const WINDOW_RESULT: [i64; 3] = [5000, ROW_COUNT, (ROW_COUNT - 1000) * 1000];
/// It would take hours.
const ENDLESS_QUERY: &str =
    "SELECT sum(a.value - b.value) FROM events a JOIN events b ON a.value % 7 = b.value % 7 + 0 * b.value";

async fn start_loaded_cluster(options: ClusterOptions) -> (ProcessCluster, Client) {
    let cluster = start_cluster_with(options).await;
    let client = cluster.create_client().with_exchange_policy(ExchangePolicy::Always);
    create_table(&client, CONTAINER_ROWS as u64).await;
    for start in (0..ROW_COUNT).step_by(CONTAINER_ROWS as usize) {
        append_values(&client, start..start + CONTAINER_ROWS).await.unwrap();
    }
    (cluster, client)
}

async fn run_query(client: &Client, statement: &str) -> (Vec<RecordBatch>, ScanSummary) {
    let mut result = client.sql(statement, &SqlOptions::default()).await.unwrap();
    (result.collect_batches().await.unwrap(), result.get_scan_summary())
}

fn read_first_row(batches: &[RecordBatch]) -> Vec<i64> {
    batches[0].columns().iter().map(|column| column.as_primitive::<Int64Type>().value(0)).collect()
}

async fn read_status(cluster: &ProcessCluster, client: &Client, index: usize) -> NodeStatus {
    client.get_pool().call(cluster.get_nodes()[index].id, &GetNodeStatus).await.unwrap()
}

async fn count_tasks(cluster: &ProcessCluster, client: &Client, index: usize) -> u64 {
    read_status(cluster, client, index).await.request_counts.get("exchange.run_task").copied().unwrap_or(0)
}

/// A node has these threads exactly while it holds an exchange.
async fn count_working_nodes(cluster: &ProcessCluster, client: &Client) -> usize {
    let mut count = 0;
    for index in 0..cluster.get_nodes().len() {
        let process_id = read_status(cluster, client, index).await.pid;
        let mut threads = std::fs::read_dir(format!("/proc/{process_id}/task")).unwrap().flatten();
        let read_name = |thread: std::fs::DirEntry| std::fs::read_to_string(thread.path().join("comm"));
        count +=
            usize::from(threads.any(|thread| read_name(thread).is_ok_and(|name| name.trim() == "exchange")));
    }
    count
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_fails_after_any_stage_changes_no_answer() {
    let (mut cluster, _) = start_loaded_cluster(ClusterOptions { node_count: 4, ..Default::default() }).await;
    for (finished_count, is_paused) in [(1, false), (2, false), (1, true)] {
        cluster.restart_stopped_nodes().await.unwrap();
        let client = cluster.create_client().with_exchange_policy(ExchangePolicy::Always);
        let earlier_count = count_tasks(&cluster, &client, 0).await;
        let mut query = pin!(run_query(&client, WINDOW_QUERY));
        // A stage starts only while the query is polled, so the node fails before the result is read.
        while count_tasks(&cluster, &client, 0).await < earlier_count + finished_count {
            assert!(futures::poll!(query.as_mut()).is_pending());
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        if is_paused {
            cluster.pause_node(0).unwrap()
        } else {
            cluster.kill_node(0)
        }
        let (batches, summary) = query.await;
        assert_eq!(read_first_row(&batches), WINDOW_RESULT);
        assert!(summary.retry_count > 0 && summary.exchange_task_count > 0, "{summary:?}");
        assert!(summary.bytes_received < 10_000, "{summary:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_fails_while_its_blocks_are_copied_costs_an_insert_no_row() {
    let (mut cluster, client) =
        start_loaded_cluster(ClusterOptions { node_count: 5, ..Default::default() }).await;
    let count_copies = async |cluster: &ProcessCluster, index| {
        read_status(cluster, &client, index)
            .await
            .request_counts
            .get("container.copy_block")
            .copied()
            .unwrap_or(0)
    };
    for (round, is_leader) in [(1, false), (2, true)] {
        cluster.restart_stopped_nodes().await.unwrap();
        let writer = cluster.create_client().with_exchange_policy(ExchangePolicy::Always);
        run_query(&writer, &format!("CREATE TABLE copy{round} (value BIGINT)")).await;
        let earlier_counts = join_all((0..5).map(|index| count_copies(&cluster, index))).await;
        let statement = format!("INSERT INTO copy{round} SELECT value FROM events ORDER BY value DESC");
        let mut insert = pin!(run_query(&writer, &statement));
        // Few of the blocks are requested in each poll.
        let leader = loop {
            assert!(futures::poll!(insert.as_mut()).is_pending());
            let counts = join_all((0..5).map(|index| count_copies(&cluster, index))).await;
            if let Some(index) = (0..5).find(|index| counts[*index] > earlier_counts[*index]) {
                break index;
            }
        };
        cluster.kill_node(if is_leader { leader } else { (leader + 1) % 5 });
        assert_eq!(insert.await.1.bytes_received, 0);
        let steps = format!(
            "SELECT count(*), sum(abs(value + n - {ROW_COUNT})) FROM (SELECT value, row_number() OVER () AS n FROM copy{round})"
        );
        assert_eq!(read_first_row(&run_query(&writer, &steps).await.0), [ROW_COUNT, 0]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_stops_on_every_node_when_it_is_cancelled_or_its_client_dies() {
    let (cluster, client) = start_loaded_cluster(ClusterOptions::default()).await;
    let wait_for_count = async |expected: usize| {
        let has_count = async || count_working_nodes(&cluster, &client).await == expected;
        wait_until(&format!("{expected} nodes have an exchange"), has_count).await;
    };
    tokio::select! {
        _ = run_query(&client, ENDLESS_QUERY) => panic!("the query has ended"),
        () = wait_for_count(3) => {}
    }
    wait_for_count(0).await;

    let mut command = cluster.create_command();
    let mut process = command.args(["sql", ENDLESS_QUERY]).stdout(Stdio::null()).spawn().unwrap();
    wait_for_count(3).await;
    process.kill().unwrap();
    process.wait().unwrap();
    wait_for_count(0).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_task_of_a_node_whose_disk_hangs_also_runs_on_others() {
    let options = ClusterOptions { node_count: 4, enable_disk_faults: true, ..Default::default() };
    let (cluster, client) = start_loaded_cluster(options).await;
    cluster.set_disk_fault(0, Some(DiskFault::HungRead)).unwrap();
    let (batches, summary) = run_query(&client, WINDOW_QUERY).await;
    assert_eq!(read_first_row(&batches), WINDOW_RESULT);
    assert!(summary.stage_count > 1 && summary.finished_stage_count == summary.stage_count, "{summary:?}");
    assert!(summary.hedged_request_count > 0 && summary.bytes_received < 10_000, "{summary:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_that_others_would_make_late_is_rejected() {
    const TIMEOUT: Duration = Duration::from_secs(2);
    let (cluster, client) = start_loaded_cluster(ClusterOptions::default()).await;
    // Nodes learn from it how long an exchange takes.
    assert!(tokio::time::timeout(TIMEOUT, run_query(&client, ENDLESS_QUERY)).await.is_err());
    wait_until("no node has an exchange", async || count_working_nodes(&cluster, &client).await == 0).await;
    let timed_client = client.with_timeout(TIMEOUT);
    let is_rejected = async || {
        let run_statement =
            async { timed_client.sql(ENDLESS_QUERY, &SqlOptions::default()).await?.collect_batches().await };
        let error = run_statement.await.unwrap_err();
        error.kind == ErrorKind::Overloaded && error.message.contains("other large queries")
    };
    tokio::select! {
        _ = join_all((0..8).map(|_| run_query(&client, ENDLESS_QUERY))) => panic!("the queries have ended"),
        () = wait_until("a query with a timeout is rejected", is_rejected) => {}
    }
    assert_eq!(read_first_row(&run_query(&client, WINDOW_QUERY).await.0), WINDOW_RESULT);
}

#[tokio::test(flavor = "multi_thread")]
async fn outputs_that_exceed_the_memory_of_the_nodes_spill() {
    let options = ClusterOptions { memory_limit_bytes: Some(256 << 20), ..Default::default() };
    let (_cluster, client) = start_loaded_cluster(options).await;
    // 150 MB of incompressible text, against 32 MiB for the outputs of each node.
    let statement = "SELECT count(*), sum(length(text)) FROM (SELECT lag(text) OVER (PARTITION BY value % 1000) AS text \
        FROM (SELECT value, lpad(value::TEXT, 250, (value * 7919)::TEXT) AS text FROM events))";
    assert_eq!(read_first_row(&run_query(&client, statement).await.0), [ROW_COUNT, (ROW_COUNT - 1000) * 250]);
    let (batches, _) = run_query(&client, &format!("EXPLAIN ANALYZE {statement}")).await;
    let mut lines = batches[0].column(0).as_string::<i32>().iter().flatten();
    assert!(
        lines.any(|line| line.contains("spilled_bytes=") && !line.ends_with("spilled_bytes=0")),
        "{batches:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_token_reaches_only_its_own_tables_and_exchanges() {
    let (cluster, root) = start_loaded_cluster(ClusterOptions::default()).await;
    let create_user = async |user: &str, table: &str| {
        let token =
            root.create_token(user, Permissions::default().with_table(table, Right::Reader)).await.unwrap();
        let cluster_file = ClusterFile::read(&cluster.get_cluster_file()).unwrap().with_token(token);
        Client::new(cluster_file).with_exchange_policy(ExchangePolicy::Always)
    };
    let (reader, stranger) = (create_user("reader", TABLE).await, create_user("stranger", "other").await);
    assert_eq!(read_first_row(&run_query(&reader, WINDOW_QUERY).await.0), WINDOW_RESULT);

    let aggregates = vec![Aggregate { function: AggregateFunction::Count, argument: None }];
    let output = ScanOutput::Aggregates { unnest: None, group_keys: Vec::new(), aggregates, limit: None };
    let plan = serialize(&ScanPlan { columns: Vec::new(), filter: None, output, use_pruning: true });
    // The first step of a scan without programs, operators or deleted rows.
    let definition = serialize(&(Some((0_u32, plan, Vec::<()>::new())), None::<()>, Vec::<()>::new()));
    let (exchange, task) = (ExchangeId(1), TaskId(1));
    let table = root.get_table_snapshot(TABLE).await.unwrap().id;
    let work = TaskWork::Containers(Vec::new());
    let run_task = RunExchangeTask {
        exchange,
        task,
        table,
        work,
        inputs: Vec::new(),
        partition_count: 1,
        timeout: None,
    };
    let node = cluster.get_nodes()[0].id;
    let run_as = async |client: &Client| {
        let result = client.get_pool().call_with_payload(node, &run_task, definition.clone().into()).await;
        result.map(drop).map_err(|error| Error::from(error).kind)
    };
    assert_eq!(run_as(&stranger).await, Err(ErrorKind::PermissionDenied));
    assert_eq!(run_as(&root).await, Ok(()));
    let owner = Some(restow_types::TokenId::ROOT);
    let read_output = ReadExchangeOutput { exchange, owner, tasks: vec![task], partitions: 0..1, offset: 0 };
    assert!(reader.get_pool().call(node, &read_output).await.is_err());
    reader.get_pool().call(node, &UpdateExchangeLease { exchange, is_ended: true }).await.unwrap();
    assert!(root.get_pool().call(node, &read_output).await.unwrap().is_last);
}
