//! Every answer is of one table version: with old versions, new schemas, expiry and forced recovery.

use std::time::Duration;

use restow_format::{BlockStreamWriter, StoredColumn, StreamOptions};
use restow_types::ErrorKind;

use super::*;
use crate::support::{parse_json, run_restow, run_restow_json};

#[tokio::test(flavor = "multi_thread")]
async fn each_old_version_gets_its_own_rows_from_segments_that_hold_later_ones() {
    let fixture = Fixture::start(ClusterOptions::default()).await;
    fixture.create_table(9000).await;
    let mut versions = Vec::new();
    for part in 0..8 {
        versions.push(fixture.append_ids(part * 4000..(part + 1) * 4000).await);
        if part == 3 {
            fixture.create_index([1, 2, 3, 4].map(|id| vec![NodeId(id)])).await;
        }
    }
    // Old versions come first: a filter that matches nothing in one must not be cached as matching nothing.
    for (count, version) in (1..).zip(versions) {
        let check = async |statement| check_indexed_query_at(&fixture.client, statement, Some(version)).await;
        assert_eq!(check(LOOKUP).await.rows.len(), count * 4);
        for _ in 0..3 {
            check("SELECT id FROM events WHERE key < 600 AND id % 4000 = 1 AND id / 4000 % 2 = 1").await;
        }
        check(RANGE).await;
        check("SELECT count(*), min(id), max(id) FROM events WHERE key >= 0").await;
        check("SELECT id, _row_id FROM events WHERE key > 10 ORDER BY id DESC LIMIT 5").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_that_reads_no_version_notices_every_change_of_the_schema_and_the_table() {
    check_schema_changes(Fixture::start_with_index(5000).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_client_notices_every_change_of_the_schema_and_the_table_beside_organizers() {
    check_schema_changes(Fixture::start_with_organized_index(5000).await).await;
}

async fn check_schema_changes(fixture: Fixture) {
    let statements = [
        LOOKUP,
        "SELECT * FROM events WHERE key = 260 LIMIT 0",
        "SELECT * FROM events WHERE key = 1 AND key = 2",
    ];
    let create_clients = async || {
        let clients = statements.map(|_| fixture.cluster.create_client());
        for client in &clients {
            check_indexed_query(client, "SELECT id FROM events WHERE key = 260").await;
        }
        clients
    };

    let clients = create_clients().await;
    fixture.run_statement("ALTER TABLE events ADD COLUMN added BIGINT").await;
    for (client, statement) in clients.iter().zip(statements) {
        let result = client.sql(statement, &SqlOptions::default()).await.unwrap();
        assert_eq!(result.get_schema().fields().len(), 4, "{statement}");
    }

    // The name of the key now means another column.
    let clients = create_clients().await;
    fixture.run_statement("ALTER TABLE events RENAME COLUMN key TO old_key").await;
    fixture.run_statement("ALTER TABLE events RENAME COLUMN id TO key").await;
    assert_eq!(check_query(&clients[0], "SELECT key FROM events WHERE key = 260").await.rows, ["260"]);
    assert_eq!(
        check_indexed_query(&clients[1], "SELECT key FROM events WHERE old_key = 260").await.rows.len(),
        5
    );
    let error = run_query(&clients[2], "SELECT id FROM events WHERE key = 260", &SqlOptions::default()).await;
    assert_eq!(error.unwrap_err().kind, ErrorKind::InvalidInput);
    fixture.run_statement("ALTER TABLE events RENAME COLUMN key TO id").await;
    fixture.run_statement("ALTER TABLE events RENAME COLUMN old_key TO key").await;

    let clients = create_clients().await;
    let later_clients = create_clients().await;
    fixture.run_statement("DROP TABLE events").await;
    for (client, statement) in clients.iter().zip(statements) {
        let error = run_query(client, statement, &SqlOptions::default()).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::InvalidInput, "{statement}: {error}");
    }
    fixture.create_table(1000).await;
    fixture.append_ids(0..2000).await;
    assert_eq!(check_query(&later_clients[0], LOOKUP).await.rows.len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_container_that_expires_is_in_all_of_a_querys_partitions_or_in_none() {
    check_expiry(Fixture::start_with_index(5000).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_container_expires_from_all_partitions_at_once_beside_organizers() {
    check_expiry(Fixture::start_with_organized_index(5000).await).await;
}

async fn check_expiry(fixture: Fixture) {
    fixture.run_statement("ALTER TABLE events SET (retention = '1s')").await;
    let statement = "SELECT id / 1000 AS part, count(*) FROM events WHERE key >= 0 GROUP BY part";
    let append_rows = async {
        for part in 5.. {
            fixture.append_ids(part * 1000..(part + 1) * 1000).await;
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    let client = fixture.cluster.create_client();
    let run_queries = wait_until("an indexed answer lacks the first ten containers", async || {
        let answer = run_query(&client, statement, &SqlOptions::default()).await.unwrap();
        let parse_part = |row: &String| row.strip_suffix("|1000").expect(row).parse::<usize>().unwrap();
        let mut parts = Vec::from_iter(answer.rows.iter().map(parse_part));
        parts.sort_unstable();
        let Some(first) = parts.first().copied() else { return false };
        assert!(first % 2 == 0 && parts.iter().copied().eq(first..first + parts.len()), "{answer:?}");
        first >= 20 && answer.summary.partitions_scanned == 4
    });
    tokio::select! {
        () = append_rows => {}
        () = run_queries => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_files_of_expired_rows_and_of_a_dropped_table_are_deleted() {
    let fixture = Fixture::start_with_index(300_000).await;
    let count_files = || (0..4).map(|index| fixture.list_segment_files(index).len()).sum::<usize>();
    assert!(count_files() >= 4);
    fixture.run_statement("ALTER TABLE events SET (retention = '1s')").await;
    let wait_for_row_count = async |expected: u64| {
        wait_until(&format!("the partitions hold {expected} rows"), async || {
            let statuses = fixture.client.describe_global_indexes(&*fixture.get_snapshot().await).await;
            statuses[0].copies.iter().flatten().map(|(_, copy)| copy.size.row_count).sum::<u64>() == expected
        })
        .await;
    };
    // The rows of the open container shared their segments with the expired ones.
    wait_for_row_count(60_000).await;
    assert_eq!(check_indexed_query(&fixture.client, LOOKUP).await.rows.len(), 60);
    fixture.append_ids(300_000..360_000).await;
    wait_for_row_count(0).await;
    wait_until("the expired segments are deleted", async || count_files() == 0).await;
    assert!(check_query(&fixture.client, LOOKUP).await.rows.is_empty());

    fixture.run_statement("ALTER TABLE events SET (retention = 'none')").await;
    fixture.append_ids(0..300_000).await;
    assert_eq!(check_indexed_query(&fixture.client, LOOKUP).await.rows.len(), 300);
    wait_until("the new rows are in files", async || count_files() >= 4).await;
    fixture.run_statement("DROP TABLE events").await;
    wait_until("the table's directories are deleted", async || {
        (0..4)
            .all(|index| std::fs::read_dir(fixture.get_partition_directory(index)).unwrap().next().is_none())
    })
    .await;
}

/// Starts five nodes, with the ids `0..3000` in one open container. Returns its replicas' indexes and the others.
async fn start_with_one_container() -> (Fixture, [usize; 3], [usize; 2]) {
    let fixture =
        Fixture::start(ClusterOptions { node_count: 5, no_merge: true, ..ClusterOptions::default() }).await;
    fixture.create_table(100_000).await;
    fixture.append_ids(0..3000).await;
    let snapshot = fixture.get_snapshot().await;
    let (replicas, others): (Vec<_>, Vec<_>) =
        (0..5).partition(|index| snapshot.containers[0].replicas.contains(&NodeId(*index as u32 + 1)));
    (fixture, replicas.try_into().unwrap(), others.try_into().unwrap())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_partition_takes_no_row_that_is_committed_but_not_published() {
    let (fixture, replicas, others) = start_with_one_container().await;
    let snapshot = fixture.get_snapshot().await;
    let key = snapshot.get_container_key(snapshot.containers[0].definition.id);
    let leader = fixture.cluster.find_leader(restow_types::GroupId::Container(key)).await.unwrap();
    let leader_id = NodeId(leader as u32 + 1);
    let follower = *replicas.iter().find(|it| **it != leader).unwrap();
    fixture.create_index([(); 4].map(|()| vec![leader_id])).await;
    let snapshot = fixture.get_snapshot().await;
    let mut writer =
        BlockStreamWriter::new(StoredColumn::list_from_schema(&snapshot.schema), StreamOptions::default());
    let mut blocks = writer.write_batch(create_rows(3000..4000).columns()).unwrap();
    blocks.extend(writer.flush_blocks().unwrap());
    let mut upload = fixture.client.open_append(&snapshot, "unpublished", "").await.unwrap();
    upload.write_block(blocks.remove(0), Vec::new()).await.unwrap();
    // Staging it checks the append's id, which needs the table's log.
    wait_until("the block is staged", async || upload.get_bytes_written() > 0).await;

    // The container keeps a majority, and the table's log does not.
    let paused = [follower, others[0], others[1]];
    paused.iter().for_each(|index| fixture.cluster.pause_node(*index).unwrap());
    let check_partitions = async {
        wait_until("the container has committed the append", async || {
            let status = fixture.client.get_replica_status(key, leader_id).await;
            status.is_ok_and(|status| status.version > snapshot.containers[0].publication.version)
        })
        .await;
        let client = fixture.client.with_timeout(Duration::from_secs(1));
        assert_eq!(
            run_query(&client, LOOKUP, &SqlOptions::default()).await.unwrap_err().kind,
            ErrorKind::Unavailable
        );
        let copies = fixture.client.describe_global_indexes(&snapshot).await.remove(0).copies.concat();
        assert_eq!(copies.iter().map(|(_, copy)| copy.size.row_count).sum::<u64>(), 3000);
        paused.iter().for_each(|index| fixture.cluster.resume_node(*index).unwrap());
    };
    tokio::join!(upload.commit(Vec::new()), check_partitions).0.unwrap();
    assert_eq!(check_indexed_query(&fixture.client, LOOKUP).await.rows.len(), 4);
}

#[tokio::test(flavor = "multi_thread")]
async fn rows_that_a_forced_recovery_withdraws_leave_the_partitions_before_their_ids_are_reused() {
    let (mut fixture, [first, second, survivor], others) = start_with_one_container().await;
    fixture.create_index([0, 1, 0, 1].map(|index| vec![NodeId(others[index] as u32 + 1)])).await;
    let snapshot = fixture.get_snapshot().await;
    let key = snapshot.get_container_key(snapshot.containers[0].definition.id);
    wait_until("the survivor has the first append", async || {
        let status = fixture.client.get_replica_status(key, NodeId(survivor as u32 + 1)).await;
        status.is_ok_and(|status| status.version >= snapshot.containers[0].publication.version)
    })
    .await;
    fixture.cluster.kill_node(survivor);
    fixture.append_ids(3000..5000).await;
    let stale_client = fixture.cluster.create_client();
    check_indexed_query(&stale_client, RANGE).await;
    assert_eq!(check_indexed_query(&stale_client, LOOKUP).await.rows.len(), 5);
    fixture.cluster.kill_node(first);
    fixture.cluster.wipe_node(second).unwrap();
    fixture.cluster.spawn_node(survivor).unwrap();
    fixture.cluster.spawn_node(second).unwrap();

    let recover = ["cluster", "recover", "--lost", &fixture.cluster.get_nodes()[first].name];
    wait_until("only the container needs force", async || {
        let output = run_restow(&fixture.cluster, &[&recover[..], &["--json"]].concat()).await;
        output.status.success() && parse_json(&output)["groups"].as_array().unwrap().len() == 1
    })
    .await;
    run_restow_json(&fixture.cluster, &[&recover[..], &["--accept-data-loss"]].concat()).await;
    fixture.append_ids(10_000..12_000).await;
    let statement = "SELECT id FROM events WHERE key = 260";
    let expected = ["10180", "11180", "1180", "180", "2180"];
    assert_eq!(check_query(&stale_client, statement).await.rows, expected);
    assert_eq!(check_indexed_query(&stale_client, statement).await.rows, expected);
    check_indexed_query(&fixture.client, RANGE).await;
    fixture.assert_copies_are_exact().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn cached_routes_follow_a_rename_and_a_replacement() {
    check_rename_and_replacement(Fixture::start_with_index(10_000).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn cached_routes_follow_a_rename_and_a_replacement_beside_organizers() {
    check_rename_and_replacement(Fixture::start_with_organized_index(10_000).await).await;
}

async fn check_rename_and_replacement(fixture: Fixture) {
    let reader = fixture.cluster.create_client();
    let renamed_lookup = LOOKUP.replace(TABLE, "archive");
    assert_eq!(check_indexed_query(&reader, LOOKUP).await.rows.len(), 10);
    fixture.run_statement("ALTER TABLE events RENAME TO archive").await;
    assert_eq!(check_indexed_query(&reader, &renamed_lookup).await.rows.len(), 10);
    let error = run_query(&reader, LOOKUP, &SqlOptions::default()).await.unwrap_err();
    assert!(error.message.contains("does not exist"), "{error}");

    fixture.run_statement("CREATE OR REPLACE TABLE archive AS SELECT * FROM archive WHERE id < 3000").await;
    assert_eq!(run_query(&reader, &renamed_lookup, &SqlOptions::default()).await.unwrap().rows.len(), 3);
}
