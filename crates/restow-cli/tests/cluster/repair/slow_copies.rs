//! A forced recovery waits for replicas that are still copying their blocks.

use rand::{Rng, SeedableRng};
use restow_client::AppendOptions;

use super::scenario::Scenario;
use super::*;
use crate::values::create_batch;

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_waits_for_a_copy_that_outlasts_its_progress_timeout() {
    // Each append has a megabyte, which takes a second to copy.
    const APPEND_COUNT: usize = 65;
    const APPEND_ROW_COUNT: usize = 125_000;
    let options =
        ClusterOptions { node_count: 8, repair_rate: 1.try_into().ok(), ..ClusterOptions::default() };
    let mut scenario = Scenario::start(options, 0, 1).await;
    let log_nodes = scenario.create_table_with_one_survivor(1 << 30).await;
    let mut random = rand::rngs::StdRng::seed_from_u64(1);
    for index in 0..APPEND_COUNT {
        let batch = create_batch((0..APPEND_ROW_COUNT).map(|_| random.random()));
        let options = AppendOptions::with_id(index.to_string());
        scenario.client.append_reader(TABLE, std::iter::once(Ok(batch)), &options).await.unwrap();
    }
    scenario.destroy_disks(&log_nodes, &[]).await;
    scenario.run_recovery(true).await;
    let row_counts = scenario.run_sql(&format!("SELECT count(value) FROM {TABLE}")).await;
    assert_eq!(row_counts, [(APPEND_COUNT * APPEND_ROW_COUNT).to_string()]);
}
