//! The tables and backups of earlier releases accept every change, a dropped column and a purge.

use super::*;

/// Each table has the columns `n`, `x`, `y` and `key`, and one row for each `n` below 100.
async fn assert_changes_work(fixture: &Fixture, cluster: &ProcessCluster, table: &str) {
    let expected_rows = format!(
        "SELECT n, CASE WHEN n % 10 = 1 THEN x + 100 WHEN n = 3 THEN -1 ELSE x END AS x, key FROM {table} WHERE n % 10 <> 0 \
         UNION ALL SELECT 1000000, -1, 'merged' ORDER BY n, x"
    );
    let expected = query_rows(cluster, &expected_rows, &[]).await;
    let input = fixture.get_argument(&format!("{table}.arrow"));
    let export_rows = format!("SELECT * FROM {table} WHERE n IN (5, 7)");
    let run_sql = async |statement: &str, options: &[&str]| {
        assert_exit_code(&run_restow(cluster, &[&["sql", statement], options].concat()).await, 0);
    };
    run_sql(&export_rows, &["--format", "arrow", "--output", &input]).await;
    run_restow_json(cluster, &["append", table, &input, "--merge-on", "n"]).await;
    for statement in [
        format!("DELETE FROM {table} WHERE n % 10 = 0"),
        format!("UPDATE {table} SET x = x + 100 WHERE n % 10 = 1"),
        format!(
            "MERGE INTO {table} USING (VALUES (3), (1000000)) AS source (number) ON n = number WHEN MATCHED THEN UPDATE \
             SET x = -1 WHEN NOT MATCHED THEN INSERT (n, x, key) VALUES (number, -1, 'merged')"
        ),
        format!("ALTER TABLE {table} DROP COLUMN y"),
    ] {
        run_sql(&statement, &[]).await;
    }
    let query = format!("SELECT n, x, key FROM {table} ORDER BY n, x");
    assert_same_rows(&query_rows(cluster, &query, &[]).await, &expected);

    assert!(run_restow_json(cluster, &["purge", table]).await["row_count"].as_u64() > Some(2));
    assert_same_rows(&query_rows(cluster, &query, &[]).await, &expected);
    for predicate in ["key = 'key-7'", "key = 'key-10'", "x = 3", "x > 110"] {
        let query = format!("SELECT _row_id, n FROM {table} WHERE {predicate} ORDER BY _row_id");
        let expected = query_rows(cluster, &query, &["--no-index"]).await;
        assert_same_rows(&query_rows(cluster, &query, &[]).await, &expected);
    }
    run_restow_json(cluster, &["verify", table]).await;
}

async fn assert_tables_accept_changes(format_version: u8) {
    let fixture = Fixture::extract(format_version);
    let cluster = fixture.start_cluster().await;
    run_restow_json(&cluster, &["restore", "from_backup", &fixture.get_argument("backup/indexed")]).await;
    let mut tables = fixture.list_tables();
    tables.retain(|table| ["indexed", "learned", "renamed"].contains(&table.as_str()));
    assert!(tables.len() >= 2, "{tables:?}");
    for table in tables.iter().map(String::as_str).chain(["from_backup"]) {
        assert_changes_work(&fixture, &cluster, table).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn tables_and_backups_accept_changes_and_a_purge_from_format_1() {
    assert_tables_accept_changes(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn tables_and_backups_accept_changes_and_a_purge_from_format_2() {
    assert_tables_accept_changes(2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn tables_and_backups_accept_changes_and_a_purge_from_format_3() {
    assert_tables_accept_changes(3).await;
}
