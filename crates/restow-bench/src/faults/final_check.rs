//! After the last fault: resolves every append, reads everything, and verifies every replica.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use restow_testkit::history::{Filter, Query, Reply, Request};
use restow_types::Result;

use super::load::{Load, REQUEST_TIMEOUT, Worker};
use super::queries::OUTPUTS;

/// The time that a healed cluster gets to serve a request.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);
const RETRY_DELAY: Duration = Duration::from_millis(200);

pub(super) async fn run_final_check(load: &Arc<Load>) {
    if let Err(error) = check_table(&load.create_worker("final")).await {
        load.record_problem(format_args!("the final check failed for {RECOVERY_TIMEOUT:?}: {error}"));
    }
}

async fn check_table(worker: &Worker) -> Result<()> {
    let unresolved_batches = worker.load.unresolved_batches.lock().clone();
    for (batch, row_count) in unresolved_batches {
        retry_until_recovery(|| worker.append_batch(batch, row_count, REQUEST_TIMEOUT)).await?;
    }
    retry_until_recovery(|| worker.count_batches()).await?;
    if worker.load.has_changing_streams {
        retry_until_recovery(|| super::streams::check_message_table(worker)).await?;
    }
    if worker.load.has_changing_rows {
        retry_until_recovery(|| worker.read_accounts(0..i64::MAX, Default::default())).await?;
    }
    for output in OUTPUTS {
        let query =
            Query { filter: Filter::All, output, at_version: None, no_pushdown: false, no_index: false };
        retry_until_recovery(|| worker.run_query(query.clone(), Duration::MAX, Duration::ZERO)).await?;
    }
    // It may time out during a fault, so here it must succeed.
    retry_until_recovery(|| worker.change_random_partition(ChaCha8Rng::from_rng(&mut rand::rng()))).await?;
    retry_until_recovery(|| worker.verify_replicas(false)).await?;
    retry_until_recovery(|| worker.verify_global_indexes()).await
}

pub(super) async fn retry_until_recovery<T, F: Future<Output = Result<T>>>(
    call: impl Fn() -> F,
) -> Result<T> {
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    loop {
        match call().await {
            Err(_) if Instant::now() < deadline => tokio::time::sleep(RETRY_DELAY).await,
            result => return result,
        }
    }
}

impl Worker {
    /// Does what `restow verify` does, which includes replacing corrupt blocks.
    pub async fn verify_replicas(&self, expects_corruption: bool) -> Result<Reply> {
        let call = async {
            let mut problems = Vec::new();
            let mut container_versions = Vec::new();
            let first_snapshot = self.client.get_table_snapshot(&self.load.table).await?;
            for id in first_snapshot.containers.iter().map(|entry| entry.definition.id) {
                // The whole verification can take longer than the version retention.
                let snapshot = self.client.get_table_snapshot(&self.load.table).await?;
                let version = snapshot.get_container(id).map_or(0, |entry| entry.publication.version.0);
                container_versions.push(version);
                if version == 0 {
                    continue;
                }
                for (node, result) in self.client.verify_container(&snapshot, id).await? {
                    let describe = |problem| format!("container {id} on node {node}: {problem}");
                    match result {
                        Ok(verification) => problems.extend(verification.problems.into_iter().map(describe)),
                        // A retry would find the corruption repaired, so a failure must not hide it.
                        Err(error) if problems.is_empty() || expects_corruption => {
                            return Err(error.with_context(describe("verification".to_owned())));
                        }
                        Err(_) => {}
                    }
                }
            }
            Ok(Reply::Verified { version: first_snapshot.version.0, container_versions, problems })
        };
        self.record_operation(Request::Verify { expects_corruption }, call).await
    }
}
