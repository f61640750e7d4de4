//! Moves the boundary between the containers that a global index covers and the others, and builds indexes again, so
//! that queries read both.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use restow_client::GlobalIndexChange;
use restow_testkit::history::{Reply, Request};
use restow_types::{ContainerId, ErrorKind, GlobalIndexDefinition, Result};

use super::load::{REQUEST_TIMEOUT, Worker};

const MEAN_CHANGE_INTERVAL_MS: u64 = 2500;

pub(super) async fn run_changes(mut worker: Worker) {
    while worker.wait_for_next_request(MEAN_CHANGE_INTERVAL_MS).await {
        let random = ChaCha8Rng::from_rng(&mut worker.random);
        _ = worker.record_operation(Request::ChangePartitions, change_coverage(&worker, random)).await;
    }
}

async fn change_coverage(worker: &Worker, mut random: ChaCha8Rng) -> Result<Reply> {
    let client = worker.client.with_timeout(REQUEST_TIMEOUT);
    let snapshot = client.get_table_snapshot(&worker.load.table).await?;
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
            let first_container =
                ContainerId(random.random_range(0..=snapshot.containers.get_id_count() as u32));
            vec![GlobalIndexChange::SetSecondaryCoverage { index: index.id, first_container }]
        }
        _ => vec![set_coverage(random.random_range(1..=snapshot.containers.get_id_count() as u32))],
    };
    match client.change_global_indexes(snapshot.id, snapshot.version, changes).await {
        Err(error) if error.kind == ErrorKind::Conflict => return Ok(Reply::Done),
        result => result?,
    };
    worker.load.add_coverage("changes of coverage", 1);
    client.activate_global_indexes(snapshot.id).await.map(|_| Reply::Done)
}
