//! The rows of an append are pushed to the copies before its commit, and count only once they are published.

use std::cell::Cell;
use std::time::Duration;

use restow_client::Upload;
use restow_format::{BlockStreamWriter, StoredColumn, StreamOptions};
use restow_protocol::messages::index_feed::PushRows;
use restow_protocol::messages::node::GetMetrics;
use restow_protocol::{ClusterConfig, ConnectionPool, Credentials};
use restow_types::{ContainerId, DiskFault, GroupId, Partition};

use super::*;

const SUM: &str = "SELECT count(*), sum(id), sum(_row_id % 1000) FROM events WHERE key >= 0";

impl Fixture {
    async fn sum_requests(&self, method: &str) -> u64 {
        self.count_requests(method).await.iter().sum()
    }

    /// Returns the value of a node's counter, or the count of its histogram. `series` is the name and the label values.
    pub(super) async fn read_metric(&self, index: usize, series: &str) -> f64 {
        let metrics = self.client.get_pool().call(self.cluster.get_nodes()[index].id, &GetMetrics).await;
        metrics.unwrap().get(series).map_or(0.0, |series| series.count)
    }

    async fn find_container_leader(&self) -> usize {
        let group = GroupId::Container(self.get_snapshot().await.get_container_key(ContainerId(0)));
        let mut leader = None;
        wait_until("the container has a leader", async || {
            leader = self.cluster.find_leader(group).await;
            leader.is_some()
        })
        .await;
        leader.unwrap()
    }

    async fn assert_row_count(&self, expected: i64) {
        let answer = check_indexed_query(&self.client, SUM).await;
        assert!(answer.rows[0].starts_with(&format!("{expected}|")), "{answer:?}");
    }

    /// Appends until a query sees one append although no node has fetched rows for it. A busy machine can delay any push.
    async fn wait_for_pushed_append(&self, next_id: &mut i64, row_count: i64) {
        let end = Cell::new(*next_id);
        wait_until("an append reaches all copies without a fetch", async || {
            let fetch_count = self.sum_requests("index.extract_rows").await;
            self.append_ids(end.replace(end.get() + row_count)..end.get()).await;
            let answer = check_query(&self.client, SUM).await;
            assert!(answer.rows[0].starts_with(&format!("{}|", end.get())), "{answer:?}");
            answer.summary.partitions_scanned == 4
                && self.sum_requests("index.extract_rows").await == fetch_count
        })
        .await;
        *next_id = end.get();
    }

    /// Returns once the block has been split. The part for a node that has missed a ping is dropped.
    async fn stage_rows(&self, ids: Range<i64>, append_id: &str) -> Upload {
        let push_count = self.sum_requests("index.push_rows").await;
        let snapshot = self.get_snapshot().await;
        let mut writer = BlockStreamWriter::new(
            StoredColumn::list_from_schema(&snapshot.schema),
            StreamOptions::default(),
        );
        assert!(writer.write_batch(create_rows(ids).columns()).unwrap().is_empty());
        let mut upload = self.client.open_append(&snapshot, append_id, "").await.unwrap();
        upload.write_block(writer.flush_blocks().unwrap().remove(0), Vec::new()).await.unwrap();
        wait_until("the block is staged", async || upload.get_bytes_written() > 0).await;
        wait_until("a part has arrived", async || self.sum_requests("index.push_rows").await > push_count)
            .await;
        upload
    }
}

async fn start_with_fed_index(container_rows: u64, next_id: &mut i64) -> Fixture {
    start_with_fed_index_on(ClusterOptions::default(), container_rows, next_id).await
}

async fn start_with_fed_index_on(options: ClusterOptions, container_rows: u64, next_id: &mut i64) -> Fixture {
    let fixture = Fixture::start_with_fixed_layout(options).await;
    fixture.create_table(container_rows).await;
    fixture.create_index([1, 2, 3, 4].map(|id| vec![NodeId(id)])).await;
    fixture.wait_for_pushed_append(next_id, KEY_COUNT).await;
    fixture
}

#[tokio::test(flavor = "multi_thread")]
async fn small_large_and_sealing_appends_reach_every_copy_without_a_fetch() {
    let mut next_id = 0;
    let fixture = start_with_fed_index(100_000, &mut next_id).await;
    // One row leaves three partitions without any, and the last append seals its container.
    for row_count in [1, 40_000, 300_000] {
        fixture.wait_for_pushed_append(&mut next_id, row_count).await;
    }
    fixture.assert_copies_are_exact().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_nodes_of_a_large_cluster_forward_rows_within_their_groups() {
    const NODE_COUNT: u32 = 17;
    let options = ClusterOptions { node_count: NODE_COUNT as usize, ..ClusterOptions::default() };
    let fixture = Fixture::start_with_fixed_layout(options).await;
    fixture.create_table(100_000).await;
    fixture
        .create_index([1, 2, 3, 4].map(|first| (first..=NODE_COUNT).step_by(4).map(NodeId).collect()))
        .await;
    let mut next_id = 0;
    fixture.wait_for_pushed_append(&mut next_id, KEY_COUNT).await;
    fixture.assert_copies_are_exact().await;

    // The groups have five nodes. The leader sends to its own, and the first node of each other forwards.
    let leader = fixture.find_container_leader().await;
    let forwarder = if leader / 5 == 1 { 10 } else { 5 };
    let read_part_count = async || fixture.read_metric(forwarder + 2, "restow_index_feed_parts_total").await;
    let end = Cell::new(next_id);
    wait_until("the part that was sent to a paused forwarder arrives through another", async || {
        let part_count = read_part_count().await;
        let rerouted_count = fixture.read_metric(leader, "restow_index_feed_rerouted_parts_total").await;
        fixture.cluster.pause_node(forwarder).unwrap();
        fixture.append_ids(end.replace(end.get() + KEY_COUNT)..end.get()).await;
        fixture.assert_row_count(end.get()).await;
        let is_rerouted = read_part_count().await > part_count
            && fixture.read_metric(leader, "restow_index_feed_rerouted_parts_total").await > rerouted_count;
        fixture.cluster.resume_node(forwarder).unwrap();
        is_rerouted
    })
    .await;
    fixture.assert_copies_are_exact().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pushed_rows_count_only_with_the_ids_under_which_they_are_published() {
    let mut next_id = 0;
    let fixture = start_with_fed_index(1_000_000, &mut next_id).await;
    let mut aborted = fixture.stage_rows(900_000..901_000, "aborted").await;
    let mut first = fixture.stage_rows(901_000..902_000, "first").await;
    let mut same_block = fixture.stage_rows(901_000..902_000, "same block").await;
    let mut retry = fixture.stage_rows(901_000..902_000, "first").await;
    let mut last = fixture.stage_rows(902_000..902_500, "last").await;
    aborted.abort().await;
    let mut row_count = next_id;
    fixture.assert_row_count(row_count).await;
    for (upload, added_count) in
        [(&mut last, 500), (&mut first, 1000), (&mut retry, 0), (&mut same_block, 1000)]
    {
        upload.commit(Vec::new()).await.unwrap();
        row_count += added_count;
        fixture.assert_row_count(row_count).await;
    }
    fixture.assert_copies_are_exact().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_that_were_split_by_an_earlier_partition_map_reach_the_new_partitions() {
    let mut next_id = 0;
    let fixture = start_with_fed_index(1_000_000, &mut next_id).await;
    let mut upload = fixture.stage_rows(next_id..next_id + KEY_COUNT, "before the changes").await;
    let partitions = fixture.list_partitions().await;
    fixture
        .apply_changes(vec![
            GlobalIndexChange::Split { partition: partitions[1].id, point: SplitPoint { axis: 0, key: 300 } },
            GlobalIndexChange::SetNodes { partition: partitions[3].id, nodes: vec![NodeId(1)] },
        ])
        .await;
    upload.commit(Vec::new()).await.unwrap();
    let answer = check_indexed_query(&fixture.client, SUM).await;
    assert!(answer.rows[0].starts_with(&format!("{}|", next_id + KEY_COUNT)), "{answer:?}");
    fixture.assert_copies_are_exact().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn segments_that_are_prepared_before_a_large_commit_get_its_row_ids() {
    const ROW_COUNT: i64 = 1_300_000;
    let mut next_id = 0;
    let fixture = start_with_fed_index(100_000_000, &mut next_id).await;
    let earlier_version = fixture.get_snapshot().await.version;
    // The blocks of the second append are those of the first, at other offsets.
    for _ in 0..2 {
        fixture.append_ids(next_id..next_id + ROW_COUNT).await;
        for statement in [
            SUM,
            "SELECT min(_row_id), max(_row_id), count(*) FROM events WHERE key = 260 AND _row_id > 1200000",
            "SELECT _row_id, id FROM events WHERE key = 999 ORDER BY _row_id DESC LIMIT 3",
        ] {
            check_indexed_query(&fixture.client, statement).await;
        }
    }
    check_indexed_query_at(&fixture.client, SUM, Some(earlier_version)).await;
    // The halves of a split, and a second copy, are made from those segments.
    let partitions = fixture.list_partitions().await;
    fixture
        .apply_changes(vec![
            GlobalIndexChange::Split { partition: partitions[1].id, point: SplitPoint { axis: 0, key: 300 } },
            GlobalIndexChange::SetNodes { partition: partitions[3].id, nodes: vec![NodeId(4), NodeId(1)] },
        ])
        .await;
    fixture.assert_copies_are_exact().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn each_row_counts_once_when_nodes_fail_between_its_push_and_its_commit() {
    let mut next_id = 0;
    let mut fixture = start_with_fed_index(1_000_000, &mut next_id).await;
    let leader = fixture.find_container_leader().await;
    let other_node = (leader + 1) % 4;
    // A receiver loses its parts, and then its partition too. A new leader pushes the same block again.
    for (node, is_wiped) in [(other_node, false), (other_node, true), (leader, false)] {
        let mut upload = fixture.stage_rows(next_id..next_id + KEY_COUNT, &next_id.to_string()).await;
        match is_wiped {
            true => fixture.cluster.wipe_node(node).unwrap(),
            false => fixture.cluster.kill_node(node),
        }
        fixture.cluster.restart_stopped_nodes().await.unwrap();
        fixture.assert_row_count(next_id).await;
        upload.commit(Vec::new()).await.unwrap();
        next_id += KEY_COUNT;
        fixture.assert_row_count(next_id).await;
    }
    // A paused receiver learns of one commit that it has the part of, and one that it may get late or never.
    let mut upload = fixture.stage_rows(next_id..next_id + KEY_COUNT, "before the pause").await;
    fixture.cluster.pause_node(other_node).unwrap();
    upload.commit(Vec::new()).await.unwrap();
    fixture.append_ids(next_id + KEY_COUNT..next_id + 2 * KEY_COUNT).await;
    fixture.cluster.resume_node(other_node).unwrap();
    fixture.assert_row_count(next_id + 2 * KEY_COUNT).await;
    fixture.assert_copies_are_exact().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn secondary_copies_adopt_the_segments_of_their_primaries_and_flush_alone_without_them() {
    const APPEND_ROWS: i64 = 30_000;
    let options = ClusterOptions { memory_limit_bytes: Some(1 << 30), ..Default::default() };
    let fixture = Fixture::start_with_fixed_layout(options).await;
    fixture.create_table(1 << 24).await;
    fixture.create_index([1, 2, 3, 4].map(|id| vec![NodeId(id), NodeId(id % 4 + 1)])).await;
    let end = Cell::new(0);
    let append_and_count_jobs = async |index: usize, outcome: &str| {
        fixture.append_ids(end.replace(end.get() + APPEND_ROWS)..end.get()).await;
        fixture.read_metric(index, &format!("restow_secondary_jobs_total {outcome}")).await
    };
    let list_nodes = |Partition { id, nodes, .. }: &Partition| {
        [0, 1].map(|offset| nodes[(id.0 as usize + offset) % 2].0 as usize - 1)
    };
    let pairs = Vec::from_iter(fixture.list_partitions().await.iter().map(list_nodes));
    for &[_, index] in &pairs {
        wait_until("a copy adopts segments", async || append_and_count_jobs(index, "adopted").await >= 2.0)
            .await;
    }
    fixture.assert_row_count(end.get()).await;
    fixture.assert_copies_are_exact().await;

    let leader = fixture.find_container_leader().await;
    let [primary, secondary] = pairs.into_iter().find(|[primary, _]| *primary != leader).unwrap();
    let repeated_count = append_and_count_jobs(secondary, "repeated").await;
    fixture.cluster.pause_node(primary).unwrap();
    wait_until("a copy flushes alone", async || {
        append_and_count_jobs(secondary, "repeated").await > repeated_count
    })
    .await;
    fixture.cluster.resume_node(primary).unwrap();
    let adopted_count = append_and_count_jobs(secondary, "adopted").await;
    wait_until("it adopts again", async || append_and_count_jobs(secondary, "adopted").await > adopted_count)
        .await;
    fixture.assert_row_count(end.get()).await;
    fixture.assert_copies_are_exact().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_stay_exact_when_nodes_fail_during_adoptions_and_with_buffered_rows() {
    const APPEND_ROWS: i64 = 120_000;
    let options = ClusterOptions { memory_limit_bytes: Some(1 << 30), ..Default::default() };
    let mut fixture = Fixture::start_with_fixed_layout(options).await;
    fixture.create_table(1 << 20).await;
    fixture.create_index([1, 2, 3, 4].map(|id| vec![NodeId(id), NodeId(id % 4 + 1)])).await;
    let mut end = 0;
    let mut adopted_count = 0.0;
    for (step, node) in [0, 1, 2, 3, 1, 0].into_iter().enumerate() {
        // The last of these appends leaves flushes running.
        for _ in 0..5 + step % 3 {
            fixture.assert_row_count(end).await;
            fixture.append_ids(end..end + APPEND_ROWS).await;
            end += APPEND_ROWS;
        }
        adopted_count += fixture.read_metric(node, "restow_secondary_jobs_total adopted").await;
        match step % 3 {
            2 => fixture.cluster.wipe_node(node).unwrap(),
            _ => fixture.cluster.kill_node(node),
        }
        fixture.cluster.restart_stopped_nodes().await.unwrap();
        fixture.assert_copies_are_exact().await;
    }
    fixture.assert_row_count(end).await;
    assert!(adopted_count > 0.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn appends_wait_for_no_congested_minority_but_for_a_congested_majority() {
    const APPEND_ROWS: i64 = 30_000;
    let memory_limit_bytes = Some(256 << 20);
    let options = ClusterOptions { enable_disk_faults: true, memory_limit_bytes, ..Default::default() };
    let fixture = start_with_fed_index_on(options, 1 << 24, &mut 0).await;
    let config = ClusterConfig::read(&fixture.cluster.get_directory().join("nodes.json")).unwrap();
    let pool = ConnectionPool::new(Credentials::for_node(&config, NodeId(1)), &config.cluster.nodes);
    let count_waits = async || {
        let counts = (0..4).map(|index| fixture.read_metric(index, "restow_index_feed_seconds backpressure"));
        futures::future::join_all(counts).await.iter().sum::<f64>()
    };
    let append_to_partition = async |index: usize| {
        let rows = create_rows(0..APPEND_ROWS);
        let mut columns = rows.columns().to_vec();
        columns[1] = Arc::new(Int64Array::from_value(index as i64 * KEY_COUNT / 4, APPEND_ROWS as usize));
        append_batch(&fixture.client, RecordBatch::try_new(rows.schema(), columns).unwrap()).await;
    };
    let is_congested = async |index: usize| {
        let node = NodeId(index as u32 + 1);
        let request = PushRows { parts: Vec::new(), is_bulk: false, has_waiting_appends: false };
        pool.call(node, &request).await.is_ok_and(|nodes| nodes.contains(&node))
    };
    let hang_writes =
        |index| fixture.cluster.set_disk_fault(index, Some(DiskFault::HungPartitionWrite)).unwrap();
    (0..2).for_each(hang_writes);
    wait_until("appends pass two congested nodes", async || {
        let are_congested = is_congested(0).await && is_congested(1).await;
        for index in 0..2 {
            append_to_partition(index).await;
        }
        are_congested
    })
    .await;
    fixture.append_ids(0..1).await;
    assert_eq!(count_waits().await, 0.0);
    wait_until("no node polls the congested ones, since no append waits", async || {
        let push_count = fixture.sum_requests("index.push_rows").await;
        tokio::time::sleep(Duration::from_millis(300)).await;
        fixture.sum_requests("index.push_rows").await == push_count
    })
    .await;

    hang_writes(2);
    wait_until("an append waits for three, and succeeds", async || {
        for index in 0..3 {
            append_to_partition(index).await;
        }
        count_waits().await > 0.0
    })
    .await;
    (0..3).for_each(|index| fixture.cluster.set_disk_fault(index, None).unwrap());
    fixture.assert_copies_are_exact().await;
}
