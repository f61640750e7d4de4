//! Forced recoveries after random failures keep every row that has a surviving replica, and leave a working cluster.

use futures::future::join_all;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::scenario::Scenario;
use super::*;

const NODE_COUNT: usize = 8;
const MAX_LOST_NODE_COUNT: usize = 3;
const DEFAULT_SEEDS: [u64; 4] = [0, 1, 2, 5];
const SEED_COUNT: u64 = 3;

/// Returns each condition that the test must cover, and whether this seed has it.
async fn run_seed(seed: u64, voter_timeout_seconds: Option<u64>) -> [(&'static str, bool); 7] {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let joined_count = if random.random() { 3 } else { 0 };
    let options = ClusterOptions {
        node_count: NODE_COUNT - joined_count,
        voter_timeout_seconds,
        ..ClusterOptions::default()
    };
    let mut scenario = Scenario::start(options, joined_count, random.random_range(1..=3)).await;
    scenario.append_batches(random.random_range(1..8)).await;

    // Most failures hit the directory or the table's log.
    let group = if random.random() { GroupId::Directory } else { GroupId::Table(scenario.table) };
    let holders = scenario.list_holders(group).await;
    let mut nodes = Vec::from_iter(0..NODE_COUNT);
    nodes.shuffle(&mut random);
    if random.random_ratio(3, 4) {
        nodes.sort_by_key(|index| !holders.contains(index));
    }
    let (stale_nodes, nodes) = nodes.split_at(random.random_range(0..=2));
    let destroyed_nodes = &nodes[..random.random_range(2..=5)];
    let lost_count = random.random_range(0..=MAX_LOST_NODE_COUNT.min(destroyed_nodes.len()));
    let (lost_nodes, emptied_nodes) = destroyed_nodes.split_at(lost_count);
    println!(
        "seed {seed}: {joined_count} joined, stale {stale_nodes:?}, emptied {emptied_nodes:?}, lost {lost_nodes:?}"
    );

    scenario.stop_nodes(stale_nodes).await;
    if voter_timeout_seconds.is_none() {
        wait_until("the stopped nodes have left the logs", async || {
            let nodes = scenario.client.describe_cluster().await.unwrap().nodes;
            stale_nodes.iter().all(|index| nodes[*index].load.log_count == 0)
        })
        .await;
    }
    let is_restored = random.random_ratio(1, 3);
    if is_restored {
        scenario.restore_table().await;
    }
    scenario.append_batches(random.random_range(0..6)).await;
    let has_schema_change = random.random();
    if has_schema_change {
        scenario.add_extra_column().await;
    }
    scenario.append_batches(random.random_range(0..6)).await;
    let snapshot = scenario.client.get_table_snapshot(TABLE).await.unwrap();
    scenario.destroy_disks(emptied_nodes, lost_nodes).await;
    println!("seed {seed}: lost {} rows", scenario.recover_cluster().await);

    scenario.repair_extra_column().await;
    scenario.retry_appends().await;
    scenario.append_batches(5).await;
    for index in lost_nodes.iter().chain(nodes.last()) {
        scenario.remove_node(*index).await;
    }
    scenario.wait_for_full_groups().await;
    scenario.restart_nodes().await;
    scenario.retry_appends().await;
    assert_replicas_agree(&scenario.cluster).await;
    scenario.restore_table().await;
    scenario.assert_all_batches().await;
    println!("seed {seed}: passed");
    [
        ("a stale node", !stale_nodes.is_empty()),
        ("an emptied node", !emptied_nodes.is_empty()),
        ("a lost node", !lost_nodes.is_empty()),
        ("a sealed container", snapshot.containers.iter().any(|entry| entry.publication.is_sealed)),
        ("a schema change", has_schema_change),
        ("a restored table", is_restored),
        ("a grown cluster", joined_count > 0),
    ]
}

/// `RESTOW_FIRST_SEED` selects other seeds.
async fn run_seeds(voter_timeout_seconds: Option<u64>) {
    let first_seed = std::env::var("RESTOW_FIRST_SEED").ok().map(|seed| seed.parse::<u64>().unwrap());
    let seeds = first_seed.map_or(DEFAULT_SEEDS.to_vec(), |seed| (seed..seed + SEED_COUNT).collect());
    let conditions =
        join_all(seeds.into_iter().map(|seed| run_seed(seed, voter_timeout_seconds))).await.concat();
    for (name, _) in conditions.iter().filter(|_| first_seed.is_none()) {
        assert!(conditions.contains(&(name, true)), "no default seed has {name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn random_recoveries_keep_every_surviving_row() {
    run_seeds(LONG_VOTER_TIMEOUT).await;
}

/// With the default timeout, a stale node returns with replicas of logs that it has left.
#[tokio::test(flavor = "multi_thread")]
async fn random_recoveries_keep_every_surviving_row_after_stopped_voters_are_replaced() {
    run_seeds(None).await;
}
