//! A scan continues on another replica, without a duplicate or a gap.

use arrow::array::AsArray;
use arrow::datatypes::Int64Type;
use futures::TryStreamExt;
use restow_client::ScanOptions;
use restow_scan::{ScanOutput, ScanPlan};
use restow_types::ColumnId;

use crate::support::{start_cluster, wait_until};
use crate::values::{TABLE, append_values, create_table, get_schema};

const APPEND_ROWS: i64 = 1_000_000;
const ROW_COUNT: i64 = 12 * APPEND_ROWS;

#[tokio::test(flavor = "multi_thread")]
async fn a_scan_outlives_one_killed_and_one_paused_replica() {
    for no_pushdown in [false, true] {
        let mut cluster = start_cluster().await;
        let client = cluster.create_client();
        create_table(&client, 6 * APPEND_ROWS as u64).await;
        for start in (0..ROW_COUNT).step_by(APPEND_ROWS as usize) {
            append_values(&client, start..start + APPEND_ROWS).await.unwrap();
        }
        let view = client.get_table_view(TABLE, None).await.unwrap();
        let snapshot = view.get_snapshot();
        for entry in snapshot.containers.iter().filter(|entry| entry.publication.is_sealed) {
            let (key, survivor) =
                (snapshot.get_container_key(entry.definition.id), cluster.get_nodes()[2].id);
            wait_until("the surviving replica has caught up", async || {
                let status = client.get_replica_status(key, survivor).await;
                status.is_ok_and(|status| status.version >= entry.publication.version)
            })
            .await;
        }

        let output = ScanOutput::Rows { projection: vec![ColumnId(1)], top_k: None };
        let plan = ScanPlan { columns: get_schema().columns, filter: None, output, use_pruning: true };
        let mut scan = client.scan(&view, plan, Vec::new(), ScanOptions { no_pushdown }).unwrap();
        let mut counts = vec![0_u8; ROW_COUNT as usize];
        let mut has_failed = false;
        while let Some(batch) = scan.try_next().await.unwrap() {
            for value in batch.column(0).as_primitive::<Int64Type>().values() {
                counts[*value as usize] += 1;
            }
            if !std::mem::replace(&mut has_failed, true) {
                assert!(scan.get_statistics().scan.rows_matched < ROW_COUNT as u64 / 2);
                cluster.kill_node(0);
                cluster.pause_node(1).unwrap();
            }
        }
        assert_eq!(counts.iter().position(|count| *count != 1), None, "no_pushdown: {no_pushdown}");
    }
}
