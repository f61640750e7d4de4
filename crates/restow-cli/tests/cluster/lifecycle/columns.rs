use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use restow_client::{AppendOptions, ErrorKind, ReorganizationRequest};
use restow_format::{BlockStreamWriter, StoredColumn};
use restow_rewrite::plan_copy;
use restow_types::{ColumnId, ContainerId};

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

#[tokio::test(flavor = "multi_thread")]
async fn a_running_append_outlasts_the_drop_of_its_column_but_not_the_purge() {
    let cluster = start_cluster().await;
    let client = cluster.create_client();
    create_table(&client, 1_000_000).await;
    run_sql(&cluster, "ALTER TABLE events ADD COLUMN extra BIGINT", &[]).await;
    let snapshot = client.get_table_snapshot(TABLE).await.unwrap();
    let append_with_column = async |id: &str| {
        let values: ArrayRef = Arc::new(Int64Array::from_iter_values(0..10));
        let mut writer =
            BlockStreamWriter::new(StoredColumn::list_from_schema(&snapshot.schema), Default::default());
        writer.write_batch(&[values.clone(), values]).unwrap();
        let mut upload = client.open_append(&snapshot, id, id).await.unwrap();
        upload.write_block(writer.flush_blocks().unwrap().remove(0), Vec::new()).await.unwrap();
        upload.commit(Vec::new()).await
    };
    run_sql(&cluster, "ALTER TABLE events DROP COLUMN extra", &[]).await;
    let receipt = append_with_column("early").await.unwrap();
    run_restow_json(&cluster, &["purge", TABLE]).await;
    let error = append_with_column("late").await.unwrap_err();
    assert!(error.message.contains("dropped and purged"), "{error}");
    assert_eq!(append_with_column("early").await.unwrap().version, receipt.version);
    assert_eq!(run_sql(&cluster, "SELECT * FROM events WHERE value > 7 ORDER BY value", &[]).await, "8\n9");
    let statistics =
        &client.get_table_snapshot(TABLE).await.unwrap().containers[0].publication.statistics.clone();
    assert!(statistics.columns.iter_ids().eq([ColumnId(1)]), "{statistics:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_reorganization_can_leave_out_only_a_dropped_column() {
    let cluster = start_cluster().await;
    let client = cluster.create_client();
    run_sql(&cluster, "CREATE TABLE events AS SELECT 1 AS a, 2 AS b, 3 AS c", &[]).await;
    let leave_out_column = async |column| {
        let snapshot = client.get_table_snapshot(TABLE).await.unwrap();
        let base_version = snapshot.containers[0].publication.version;
        let mut base = client.open_container(&snapshot, ContainerId(0), base_version).await.unwrap();
        Arc::make_mut(&mut Arc::make_mut(&mut base.table).schema).drop_column(ColumnId(column));
        let id = format!("{column} {}", snapshot.version);
        let request = ReorganizationRequest {
            description: id.clone(),
            id,
            request_digest: 0,
            base_version,
            reserved_blocks: Vec::new(),
        };
        let blocks = base.manifest.blocks.iter().map(|block| block.id).collect();
        let outcome = client.rewrite_container(&base, request, blocks, |view, sink| {
            plan_copy(view)?.unwrap().execute(view, &Default::default(), sink)
        });
        outcome.await.result.map(drop).map_err(|error| error.kind)
    };
    assert_eq!(leave_out_column(2).await, Err(ErrorKind::InvalidInput));
    run_sql(&cluster, "ALTER TABLE events DROP COLUMN b", &[]).await;
    assert_eq!(leave_out_column(3).await, Err(ErrorKind::InvalidInput));
    assert_eq!(leave_out_column(2).await, Ok(()));
    assert_eq!(run_sql(&cluster, "SELECT * FROM events", &[]).await, "1,3");
}
