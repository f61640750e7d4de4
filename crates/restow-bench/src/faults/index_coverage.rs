//! Moves the boundary between the containers that a global index covers and the others, and builds indexes again, so
//! that queries read both.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use restow_client::{GlobalIndexChange, TableSnapshot};
use restow_testkit::history::{Reply, Request};
use restow_types::{ContainerId, ErrorKind, GlobalIndexDefinition, Result, TableId};

use super::load::{REQUEST_TIMEOUT, Worker};

const MEAN_CHANGE_INTERVAL_MS: u64 = 2500;
/// Shorter than the retention of the expiring table, so that its builds meet expiries.
const MEAN_FREQUENT_CHANGE_INTERVAL_MS: u64 = 300;

pub(super) async fn run_changes(mut worker: Worker) {
    while worker.wait_for_next_request(MEAN_CHANGE_INTERVAL_MS).await {
        let random = ChaCha8Rng::from_rng(&mut worker.random);
        let change = change_coverage(&worker, &worker.load.table, random);
        _ = worker.record_operation(Request::ChangePartitions, change).await;
    }
}

/// Like [`run_changes`] for `table`, whose partitions also lose their copies.
pub(super) async fn run_changes_with_losses(mut worker: Worker, table: String) {
    while worker.wait_for_next_request(MEAN_FREQUENT_CHANGE_INTERVAL_MS).await {
        let mut random = ChaCha8Rng::from_rng(&mut worker.random);
        let change = async {
            match random.random_ratio(1, 3) {
                true => replace_copies(&worker, &table, random).await,
                false => change_coverage(&worker, &table, random).await,
            }
        };
        _ = worker.record_operation(Request::ChangePartitions, change).await;
    }
}

/// Gives each partition of an index random nodes. Most lose their primary copy, and many lose every copy.
async fn replace_copies(worker: &Worker, table: &str, mut random: ChaCha8Rng) -> Result<Reply> {
    let client = worker.client.with_timeout(REQUEST_TIMEOUT);
    let snapshot = client.get_table_snapshot(table).await?;
    let Some(index) = snapshot.global_indexes.indexes.choose(&mut random) else { return Ok(Reply::Done) };
    let nodes = client.get_pool().list_nodes();
    let changes = Vec::from_iter(index.partitions.iter().map(|partition| {
        let copy_count = random.random_range(1..=2);
        let nodes = nodes.choose_multiple(&mut random, copy_count).map(|node| node.id).collect();
        GlobalIndexChange::SetNodes { partition: partition.id, nodes }
    }));
    commit_changes(worker, &snapshot, changes, "replacements of copies").await
}

async fn change_coverage(worker: &Worker, table: &str, mut random: ChaCha8Rng) -> Result<Reply> {
    let client = worker.client.with_timeout(REQUEST_TIMEOUT);
    let snapshot = client.get_table_snapshot(table).await?;
    let first_id = snapshot.containers.iter().next().map_or(0, |entry| entry.definition.id.0);
    let end_id = snapshot.containers.get_id_count() as u32;
    let Some(index) = snapshot.global_indexes.indexes.choose(&mut random) else { return Ok(Reply::Done) };
    let set_coverage =
        |first_id| GlobalIndexChange::SetCoverage { index: index.id, first_container: ContainerId(first_id) };
    let changes = match random.random_range(0..7) {
        0 => {
            let definition = GlobalIndexDefinition::clone(&index.definition);
            let creation = client.plan_global_index(&snapshot.clone().into(), definition).await?;
            vec![GlobalIndexChange::Drop { index: index.id }, creation]
        }
        1 | 2 => vec![set_coverage(0)],
        5 | 6 => {
            let first_container = ContainerId(random.random_range(first_id..=end_id));
            vec![GlobalIndexChange::SetSecondaryCoverage { index: index.id, first_container }]
        }
        _ => vec![set_coverage(random.random_range(first_id + 1..=end_id))],
    };
    commit_changes(worker, &snapshot, changes, "changes of coverage").await
}

/// `path` names the changes in the run's coverage.
async fn commit_changes(
    worker: &Worker,
    snapshot: &TableSnapshot,
    changes: Vec<GlobalIndexChange>,
    path: &str,
) -> Result<Reply> {
    let client = worker.client.with_timeout(REQUEST_TIMEOUT);
    match client.change_global_indexes(snapshot.id, snapshot.version, changes).await {
        Err(error) if error.kind == ErrorKind::Conflict => return Ok(Reply::Done),
        result => result?,
    };
    worker.load.add_coverage(path, 1);
    let result = add_first_build_copies(worker, snapshot.id).await;
    client.activate_global_indexes(snapshot.id).await.and(result).map(|()| Reply::Done)
}

/// Gives every other partition of a new index a copy on a random node, which takes its slices from the primary.
async fn add_first_build_copies(worker: &Worker, table: TableId) -> Result<()> {
    let client = worker.client.with_timeout(REQUEST_TIMEOUT);
    let snapshot = client.refresh_table_snapshot(table).await?;
    let nodes = client.get_pool().list_nodes();
    let partitions = snapshot.global_indexes.iter_partitions().filter(|(index, _)| !index.is_readable());
    let changes = Vec::from_iter(partitions.step_by(2).map(|(_, partition)| {
        let added_node = nodes.choose(&mut rand::rng()).map(|node| node.id);
        let nodes = partition.nodes.iter().copied().chain(added_node).collect();
        GlobalIndexChange::SetNodes { partition: partition.id, nodes }
    }));
    if changes.is_empty() {
        return Ok(());
    }
    match client.change_global_indexes(table, snapshot.version, changes).await {
        Err(error) if error.kind == ErrorKind::Conflict => Ok(()),
        result => result.map(|_| worker.load.add_coverage("copies added in a first build", 1)),
    }
}
