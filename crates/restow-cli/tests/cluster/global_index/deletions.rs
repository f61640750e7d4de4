//! Partitions hide deleted rows, in their segments and in their tails.

use super::*;

const COUNT: &str = "SELECT count(*) FROM events WHERE key BETWEEN 100 AND 899";

#[tokio::test(flavor = "multi_thread")]
async fn partitions_answer_each_version_without_its_deleted_rows() {
    let mut fixture = Fixture::start_with_index(50_000).await;
    let mut versions = vec![(fixture.append_ids(50_000..51_000).await, "40800")];
    for (statement, expected) in [
        ("DELETE FROM events WHERE key = 260 AND id % 2000 < 1000", "40774"),
        ("UPDATE events SET key = 260 WHERE key = 0", "40825"),
        ("DELETE FROM events WHERE id >= 50000 OR key BETWEEN 500 AND 599", "35025"),
    ] {
        fixture.run_statement(statement).await;
        let answer = check_indexed_query(&fixture.client, COUNT).await;
        assert_eq!(answer.rows, [expected], "{statement}");
        check_indexed_query(&fixture.client, LOOKUP).await;
        check_indexed_query(&fixture.client, RANGE).await;
        versions.push((answer.version.unwrap(), expected));
    }
    fixture.cluster.kill_all_nodes();
    fixture.cluster.restart_stopped_nodes().await.unwrap();
    for (version, expected) in versions {
        assert_eq!(check_indexed_query_at(&fixture.client, COUNT, Some(version)).await.rows, [expected]);
    }
    fixture.assert_copies_are_exact().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn purged_partitions_answer_no_earlier_version() {
    let fixture = Fixture::start_with_index(50_000).await;
    fixture.append_ids(50_000..51_000).await;
    let earlier = fixture.client.get_table_snapshot("events").await.unwrap();
    fixture.run_statement("DELETE FROM events WHERE key BETWEEN 500 AND 599").await;
    assert_eq!(fixture.client.purge_table("events", &Default::default()).await.unwrap().row_count, 5100);
    assert_eq!(check_indexed_query(&fixture.client, COUNT).await.rows, ["35700"]);
    fixture.assert_copies_are_exact().await;

    let key = earlier.schema.find_column("key").unwrap().clone();
    let filter = restow_scan::Expression::compare_column(
        &key,
        restow_scan::ComparisonOperator::Equal,
        restow_types::Value::Int(550),
    );
    let output = restow_scan::ScanOutput::Rows { projection: vec![key.id], top_k: None };
    let plan = restow_scan::ScanPlan { columns: vec![key], filter: Some(filter), output, use_pruning: true };
    let batches = fixture.client.scan(&earlier.into(), plan, Vec::new(), Default::default()).unwrap();
    let result: restow_types::Result<Vec<_>> = futures::TryStreamExt::try_collect(batches).await;
    assert_eq!(result.unwrap_err().kind, restow_types::ErrorKind::VersionExpired);
}
