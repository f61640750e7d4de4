//! A query reads the rows that an index covers from its partitions, and the others from the containers.

use std::time::Duration;

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use restow_types::{ContainerId, DiskFault};

use super::*;

const CONTAINER_ROWS: i64 = 2000;
/// Reads only the last two of the six containers, and all partitions.
const NEWEST: &str = "SELECT count(*), sum(id) FROM events WHERE key >= 0 AND id >= 8000";
const STATEMENTS: [&str; 5] = [
    LOOKUP,
    RANGE,
    "SELECT id, _row_id FROM events WHERE key > 10 ORDER BY noise LIMIT 50",
    "SELECT key / 100, count(DISTINCT id % 77), avg(id) FROM events WHERE key >= 0 GROUP BY 1",
    "SELECT count(*) FROM events a JOIN events b ON a.id = b.id WHERE a.key = 260 AND b.key < 300",
];

/// Five containers are sealed, and the last is open.
async fn start_with_rows() -> Fixture {
    let options = ClusterOptions { enable_disk_faults: true, ..Default::default() };
    let fixture = Fixture::start_with_fixed_layout(options).await;
    fixture.create_table(CONTAINER_ROWS as u64).await;
    for part in 0..11 {
        fixture.append_ids(part * 1000..(part + 1) * 1000).await;
    }
    fixture
}

async fn start_with_index() -> Fixture {
    let fixture = start_with_rows().await;
    fixture.create_index([1, 2, 3, 4].map(|id| vec![NodeId(id)])).await;
    fixture
}

async fn set_coverage(fixture: &Fixture, first_container: u32) {
    let index = fixture.get_snapshot().await.global_indexes.indexes[0].id;
    let first_container = ContainerId(first_container);
    fixture.apply_changes(vec![GlobalIndexChange::SetCoverage { index, first_container }]).await;
}

/// Checks every answer until one has read `expected_counts` of partitions and of containers.
async fn wait_for_access_path(fixture: &Fixture, statement: &str, expected_counts: (u64, u64)) {
    wait_until(&format!("{statement} reads {expected_counts:?} partitions and containers"), async || {
        let summary = check_query(&fixture.client, statement).await.summary;
        (summary.partitions_scanned, summary.containers_scanned) == expected_counts
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_index_gives_up_old_containers_and_takes_them_back() {
    let fixture = start_with_index().await;
    let old_version = fixture.get_snapshot().await.version;
    // The open container stays covered.
    for (first_container, expected_count) in [(3, 3), (9, 5), (2, 2), (0, 0)] {
        set_coverage(&fixture, first_container).await;
        let expected_rows = (11_000 - expected_count * CONTAINER_ROWS) as u64;
        wait_until(&format!("the partitions hold {expected_rows} rows"), async || {
            check_query(&fixture.client, RANGE).await;
            let statuses = fixture.client.describe_global_indexes(&*fixture.get_snapshot().await).await;
            let row_counts = statuses[0].copies.iter().flatten().map(|(_, copy)| copy.size.row_count);
            row_counts.sum::<u64>() == expected_rows
        })
        .await;
        wait_for_access_path(&fixture, RANGE, (4, expected_count as u64)).await;
        wait_for_access_path(&fixture, NEWEST, (4, u64::from(expected_count == 5))).await;
        if expected_count < 5 {
            wait_until("the newest rows need no list of containers", async || {
                check_query(&fixture.client, NEWEST).await.summary.request_count == 4
            })
            .await;
        }
        for statement in STATEMENTS {
            check_indexed_query(&fixture.client, statement).await;
        }
        check_indexed_query_at(&fixture.client, RANGE, Some(TableVersion(old_version.0 - 2))).await;
        fixture.assert_copies_are_exact().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn partitions_that_cover_different_containers_give_each_row_once() {
    let fixture = start_with_index().await;
    set_coverage(&fixture, 3).await;
    wait_for_access_path(&fixture, LOOKUP, (1, 3)).await;
    fixture.cluster.set_disk_fault(1, Some(DiskFault::FreeSpace(1 << 20))).unwrap();
    set_coverage(&fixture, 0).await;
    wait_for_access_path(&fixture, "SELECT * FROM events WHERE key = 900", (1, 0)).await;
    wait_for_access_path(&fixture, LOOKUP, (1, 3)).await;
    wait_for_access_path(&fixture, RANGE, (4, 3)).await;
    wait_for_access_path(&fixture, NEWEST, (4, 0)).await;
    for statement in STATEMENTS {
        check_indexed_query(&fixture.client, statement).await;
    }
    fixture.cluster.set_disk_fault(1, None).unwrap();
    wait_for_access_path(&fixture, RANGE, (4, 0)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_index_serves_before_its_first_build_has_ended() {
    let mut fixture = start_with_rows().await;
    let snapshot = fixture.get_snapshot().await;
    let change = fixture.plan_index([1, 2, 3, 4].map(|id| vec![NodeId(id)])).await;
    fixture.cluster.kill_node(3);
    fixture.client.change_global_indexes(snapshot.id, snapshot.version, vec![change]).await.unwrap();
    wait_for_access_path(&fixture, LOOKUP, (1, 0)).await;
    wait_for_access_path(&fixture, RANGE, (0, 6)).await;
    assert!(!fixture.get_snapshot().await.global_indexes.indexes[0].is_readable());
}

#[tokio::test(flavor = "multi_thread")]
async fn copies_that_join_a_first_build_read_containers_only_without_their_primary() {
    let mut fixture = start_with_rows().await;
    let snapshot = fixture.get_snapshot().await;
    let change = fixture.plan_index([1, 2, 3, 4].map(|id| vec![NodeId(id)])).await;
    fixture.client.change_global_indexes(snapshot.id, snapshot.version, vec![change]).await.unwrap();
    let wait_for_copies = async |fixture: &Fixture, expected_count: usize| {
        wait_until(&format!("{expected_count} copies are built"), async || {
            check_query(&fixture.client, LOOKUP).await;
            let statuses = fixture.client.describe_global_indexes(&*fixture.get_snapshot().await).await;
            statuses[0].copies.iter().flatten().filter(|(_, copy)| copy.is_built).count() == expected_count
        })
        .await;
    };
    let set_nodes = async |fixture: &Fixture, position: usize, ids: &[u32]| {
        let snapshot = fixture.get_snapshot().await;
        let partition = snapshot.global_indexes.indexes[0].partitions[position].id;
        let change =
            GlobalIndexChange::SetNodes { partition, nodes: ids.iter().copied().map(NodeId).collect() };
        fixture.client.change_global_indexes(snapshot.id, snapshot.version, vec![change]).await.unwrap();
    };
    wait_for_copies(&fixture, 4).await;
    let extraction_counts = fixture.count_requests("index.shuffle_rows").await;
    set_nodes(&fixture, 1, &[1, 2, 3]).await;
    wait_for_copies(&fixture, 6).await;
    assert_eq!(fixture.count_requests("index.shuffle_rows").await, extraction_counts);
    fixture.cluster.kill_node(3);
    set_nodes(&fixture, 3, &[1, 4]).await;
    wait_for_copies(&fixture, 6).await;
    wait_for_access_path(&fixture, RANGE, (4, 0)).await;
    assert!(!fixture.get_snapshot().await.global_indexes.indexes[0].is_readable());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_is_built_again_answers_for_its_newest_rows() {
    let fixture = start_with_index().await;
    let partition = fixture.list_partitions().await[1].id;
    fixture.cluster.set_disk_fault(0, Some(DiskFault::FreeSpace(1 << 30))).unwrap();
    fixture.apply_changes(vec![GlobalIndexChange::SetNodes { partition, nodes: vec![NodeId(1)] }]).await;
    let mut row_count = 11_000;
    wait_until("a lookup reads the copy and the older containers", async || {
        fixture.append_ids(row_count..row_count + 1000).await;
        row_count += 1000;
        let summary = check_query(&fixture.client, LOOKUP).await.summary;
        summary.partitions_scanned == 1 && summary.containers_scanned >= 5
    })
    .await;
    fixture.cluster.set_disk_fault(0, None).unwrap();
    wait_for_access_path(&fixture, LOOKUP, (1, 0)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn uncovered_and_covered_containers_expire_whole() {
    let fixture = start_with_index().await;
    fixture.run_statement("ALTER TABLE events SET (retention = '2s')").await;
    let change_table = async {
        for part in 11.. {
            fixture.append_ids(part * 1000..(part + 1) * 1000).await;
            if part % 4 == 0 {
                set_coverage(&fixture, part as u32 / 2 - 2).await;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let statement = "SELECT id / 1000 AS part, count(*) FROM events WHERE key >= 0 GROUP BY part";
    let client = fixture.cluster.create_client();
    let run_queries = wait_until("an answer from both paths lacks the first ten containers", async || {
        let answer = run_query(&client, statement, &SqlOptions::default()).await.unwrap();
        let parse_part = |row: &String| row.strip_suffix("|1000").expect(row).parse::<usize>().unwrap();
        let mut parts = Vec::from_iter(answer.rows.iter().map(parse_part));
        parts.sort_unstable();
        let Some(first) = parts.first().copied() else { return false };
        assert!(first % 2 == 0 && parts.iter().copied().eq(first..first + parts.len()), "{answer:?}");
        first >= 20 && answer.summary.partitions_scanned == 4 && answer.summary.containers_scanned > 0
    });
    tokio::select! {
        () = change_table => {}
        () = run_queries => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_list_of_keys_scans_no_more_rows_for_each_than_one_key() {
    let fixture = Fixture::start_with_fixed_layout(ClusterOptions::default()).await;
    fixture.create_table(1 << 24).await;
    let rows = create_rows(0..2_000_000);
    let keys = Int64Array::from_iter_values((0..2_000_000).map(|id| id % 20_000));
    let columns = vec![rows["id"].clone(), Arc::new(keys), rows["noise"].clone()];
    append_batch(&fixture.client, RecordBatch::try_new(rows.schema(), columns).unwrap()).await;
    let arguments = ["global-index", "create", TABLE, "--key", "key", "--hash"];
    crate::support::run_restow_json(&fixture.cluster, &arguments).await;
    let keys = Vec::from_iter((0..50).map(|index| (index * 397).to_string())).join(",");
    let answer =
        check_indexed_query(&fixture.client, &format!("SELECT id FROM events WHERE key IN ({keys})")).await;
    assert_eq!(answer.rows.len(), 5000);
    assert!(answer.summary.scan.rows_scanned <= 50 * 2 * 1024, "{:?}", answer.summary);
    // The filters answer for all but 0.5% of absent keys.
    let absent = check_indexed_query(&fixture.client, "SELECT id FROM events WHERE key IN (20001, -5)").await;
    assert_eq!((absent.rows.len(), absent.summary.scan.blocks_read), (0, 0));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_result_that_is_too_large_for_one_reply_comes_from_the_index_in_parts() {
    const ROW_COUNT: i64 = 1_600_000;
    let fixture = Fixture::start_with_fixed_layout(ClusterOptions::default()).await;
    fixture.create_table(ROW_COUNT as u64 / 16).await;
    for part in 0..16 {
        fixture.append_ids(part * ROW_COUNT / 16..(part + 1) * ROW_COUNT / 16).await;
    }
    fixture.create_index([1, 1, 1, 1].map(|id| vec![NodeId(id)])).await;
    for first_container in [0, 4] {
        set_coverage(&fixture, first_container).await;
        wait_until("the index returns 51 MB, and then the 38 MB that it still covers", async || {
            let statement = "SELECT id, key, noise, _row_id FROM events WHERE key >= 0";
            let mut result = fixture.client.sql(statement, &SqlOptions::default()).await.unwrap();
            let mut ids = Vec::new();
            for batch in result.collect_batches().await.unwrap() {
                ids.extend_from_slice(batch.column(0).as_primitive::<Int64Type>().values());
            }
            ids.sort_unstable();
            assert!(ids.into_iter().eq(0..ROW_COUNT));
            let summary = result.get_scan_summary();
            summary.partitions_scanned > 4 && summary.containers_scanned == u64::from(first_container)
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_result_of_one_container_comes_from_the_index_in_parts() {
    const ROW_COUNT: i64 = 1_000_001;
    let fixture = Fixture::start_with_fixed_layout(ClusterOptions::default()).await;
    fixture.create_table(1 << 24).await;
    fixture.append_ids(0..ROW_COUNT).await;
    fixture.create_index([1, 1, 1, 1].map(|id| vec![NodeId(id)])).await;
    let index = fixture.get_snapshot().await.global_indexes.indexes[0].id;
    for drops_index in [false, true] {
        wait_until("the index returns 32 MB, and then only their first part", async || {
            let statement = "SELECT id, key, noise, _row_id FROM events WHERE key >= 0";
            let mut result = fixture.client.sql(statement, &SqlOptions::default()).await.unwrap();
            let mut batches = vec![futures::StreamExt::next(&mut result).await.unwrap().unwrap()];
            let drops_index = drops_index && result.get_scan_summary().containers_scanned == 0;
            if drops_index {
                fixture.apply_changes(vec![GlobalIndexChange::Drop { index }]).await;
                // The node reads the new version for this query.
                check_query(&fixture.client, LOOKUP).await;
            }
            batches.extend(result.collect_batches().await.unwrap());
            let mut ids = Vec::from_iter(
                batches.iter().flat_map(|it| it["id"].as_primitive::<Int64Type>().values().to_vec()),
            );
            ids.sort_unstable();
            assert!(ids.into_iter().eq(0..ROW_COUNT));
            let summary = result.get_scan_summary();
            drops_index || (summary.partitions_scanned > 4 && summary.containers_scanned == 0)
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_or_of_boxes_reads_only_the_partitions_of_its_terms() {
    let fixture = start_with_rows().await;
    let schema = fixture.get_snapshot().await.schema.clone();
    let create_axis = |name| KeyAxis { column: schema.find_column(name).unwrap().id, is_hashed: false };
    let columns = schema.columns.iter().map(|column| column.id).collect();
    let definition =
        GlobalIndexDefinition { axes: ["key", "id"].map(create_axis).into(), columns, order: None };
    let [key_split, id_split] =
        [(0, 500), (1, 5000)].map(|(axis, key)| PartitionTreeNode::Split(SplitPoint { axis, key }));
    let create_leaf = |id| PartitionTreeNode::Leaf(vec![NodeId(id)]);
    let tree = vec![
        key_split,
        id_split.clone(),
        create_leaf(1),
        create_leaf(2),
        id_split,
        create_leaf(3),
        create_leaf(4),
    ];
    fixture.apply_changes(vec![GlobalIndexChange::Create { definition, tree }]).await;
    for (filter, expected_count) in [
        ("(key < 10 AND id < 3000) OR (key > 900 AND id > 8000)", 2),
        (
            "(key < 10 AND id < 3000) OR (key > 900 AND id > 8000) OR (key = 500 AND id = 500 AND noise <> 0)",
            3,
        ),
        ("key >= 0 AND id >= 0 AND ((key < 10 AND id < 3000) OR id > 8000)", 3),
        ("key >= 0 AND id >= 0 AND ((key < 10 AND id < 3000) OR noise > 0)", 4),
        ("key >= 0 AND id >= 0 AND NOT (key >= 400 AND id < 6000)", 3),
    ] {
        wait_for_access_path(&fixture, &format!("SELECT * FROM events WHERE {filter}"), (expected_count, 0))
            .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lookup_of_a_column_that_the_index_lacks_reads_only_the_containers_of_its_rows() {
    let fixture = Fixture::start_with_fixed_layout(ClusterOptions::default()).await;
    // Each key is in two of the first ten containers.
    fixture.create_table(200).await;
    for part in 0..10 {
        fixture.append_ids(part * 200..(part + 1) * 200).await;
    }
    let mut change = fixture.plan_index([1, 2, 3, 4].map(|id| vec![NodeId(id)])).await;
    let GlobalIndexChange::Create { definition, .. } = &mut change else { panic!("{change:?}") };
    definition.columns = vec![definition.axes[0].column];
    fixture.apply_changes(vec![change]).await;
    let old_version = fixture.get_snapshot().await.version;
    for (filter, expected_counts) in [
        ("key = 350", (1, 2)),
        ("key IN (350, 450) AND 10 / (id - 51) <> 7", (1, 4)),
        ("key = 350 AND id > 500", (1, 1)),
        ("key = 5000", (1, 0)),
    ] {
        for output in ["*", "count(*), sum(id)"] {
            let statement = format!("SELECT {output} FROM events WHERE {filter}");
            wait_for_access_path(&fixture, &statement, expected_counts).await;
        }
    }
    let statement = "SELECT * FROM events WHERE key = 350";
    fixture.run_statement("DELETE FROM events WHERE id = 50").await;
    wait_for_access_path(&fixture, statement, (1, 1)).await;
    assert_eq!(check_indexed_query_at(&fixture.client, statement, Some(old_version)).await.rows.len(), 2);

    // These are more rows than a narrowed plan lists.
    let rows = create_rows(2000..12_000);
    let columns =
        vec![rows["id"].clone(), Arc::new(Int64Array::from_value(350, 10_000)), rows["noise"].clone()];
    append_batch(&fixture.client, RecordBatch::try_new(rows.schema(), columns).unwrap()).await;
    assert_eq!(check_indexed_query(&fixture.client, statement).await.rows.len(), 10_001);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_container_returns_the_rows_that_are_too_large_for_any_part_with_no_row_twice() {
    const ROW_COUNT: i64 = 48_000;
    let fixture = Fixture::start_with_fixed_layout(ClusterOptions::default()).await;
    fixture.create_table(1 << 24).await;
    fixture.run_statement("ALTER TABLE events ADD COLUMN note TEXT").await;
    // The oldest quarter of the rows has 24 MB.
    let notes = (0..ROW_COUNT).map(|id| (id < ROW_COUNT / 4).then(|| format!("{id:02000}")));
    let rows = create_rows(0..ROW_COUNT);
    let columns = ["id", "key", "noise"].map(|name| (name, rows[name].clone()));
    let notes: ArrayRef = Arc::new(arrow::array::StringArray::from_iter(notes));
    let rows = RecordBatch::try_from_iter(columns.into_iter().chain([("note", notes)])).unwrap();
    append_batch(&fixture.client, rows).await;
    fixture.create_index([1, 1, 1, 1].map(|id| vec![NodeId(id)])).await;
    wait_until("the index returns the newest rows, and the container the others", async || {
        let statement = "SELECT id, note FROM events WHERE key >= 0";
        let mut result = fixture.client.sql(statement, &SqlOptions::default()).await.unwrap();
        let mut ids = Vec::new();
        for batch in result.collect_batches().await.unwrap() {
            ids.extend_from_slice(batch.column(0).as_primitive::<Int64Type>().values());
        }
        ids.sort_unstable();
        assert!(ids.into_iter().eq(0..ROW_COUNT));
        let summary = result.get_scan_summary();
        summary.partitions_scanned > 0 && summary.containers_scanned == 1
    })
    .await;
}
