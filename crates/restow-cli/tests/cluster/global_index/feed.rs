//! The rows of an append are pushed to the copies before its commit, and count only once they are published.

use std::cell::Cell;

use restow_client::Upload;
use restow_format::{BlockStreamWriter, StoredColumn, StreamOptions};

use super::*;

const SUM: &str = "SELECT count(*), sum(id), sum(_row_id % 1000) FROM events WHERE key >= 0";

impl Fixture {
    async fn sum_requests(&self, method: &str) -> u64 {
        self.count_requests(method).await.iter().sum()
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
    let fixture = Fixture::start_with_fixed_layout(ClusterOptions::default()).await;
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
    fixture.wait_for_pushed_append(&mut 0, KEY_COUNT).await;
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
    let assert_row_count = async |expected: i64| {
        let answer = check_indexed_query(&fixture.client, SUM).await;
        assert!(answer.rows[0].starts_with(&format!("{expected}|")), "{answer:?}");
    };
    assert_row_count(row_count).await;
    for (upload, added_count) in
        [(&mut last, 500), (&mut first, 1000), (&mut retry, 0), (&mut same_block, 1000)]
    {
        upload.commit(Vec::new()).await.unwrap();
        row_count += added_count;
        assert_row_count(row_count).await;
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
