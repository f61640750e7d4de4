use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use restow_client::AppendOptions;

use super::run_sql;
use crate::support::{run_restow_json, start_cluster};
use crate::values::{TABLE, append_values, create_table};

#[tokio::test(flavor = "multi_thread")]
async fn old_rows_are_null_in_an_added_column_in_every_layout_and_after_names_are_swapped() {
    let cluster = start_cluster().await;
    let client = cluster.create_client();
    create_table(&client, 1_000_000).await;
    let old_version = append_values(&client, 0..10_000).await.unwrap().version.to_string();
    run_sql(&cluster, "ALTER TABLE events ADD COLUMN extra BIGINT", &[]).await;
    let values: ArrayRef = Arc::new(Int64Array::from_iter_values(10_000..20_000));
    let extras: ArrayRef =
        Arc::new(Int64Array::from_iter((0..10_000).map(|it| (it >= 100).then_some(it % 50))));
    let batch = RecordBatch::try_from_iter([("value", values), ("extra", extras)]).unwrap();
    client.append_reader(TABLE, std::iter::once(Ok(batch)), &AppendOptions::default()).await.unwrap();

    let check_answers = async |value: &str, extra: &str| {
        for options in [&[][..], &["--no-pushdown"], &["--no-index"]] {
            for (filter, expected) in [("IS NULL", "10100,0,10099"), ("= 0", "198,10100,19950")] {
                let query =
                    format!("SELECT count(*), min({value}), max({value}) FROM events WHERE {extra} {filter}");
                assert_eq!(run_sql(&cluster, &query, options).await, expected, "{query} {options:?}");
            }
        }
    };
    check_answers("value", "extra").await;
    for arguments in [
        &["index", TABLE, "--column", "extra"][..],
        &["recluster", TABLE, "--by", "extra"],
        &["index", TABLE, "--column", "extra", "--include", "value"],
    ] {
        run_restow_json(&cluster, arguments).await;
        check_answers("value", "extra").await;
    }
    for (old_name, new_name) in [("value", "swapped"), ("extra", "value"), ("swapped", "extra")] {
        run_sql(&cluster, &format!("ALTER TABLE events RENAME COLUMN {old_name} TO {new_name}"), &[]).await;
    }
    check_answers("extra", "value").await;
    let old_query = "SELECT count(*), max(value) FROM events";
    assert_eq!(run_sql(&cluster, old_query, &["--at-version", &old_version]).await, "10000,9999");
    assert_eq!(run_restow_json(&cluster, &["verify", TABLE]).await["is_intact"], true);
}
