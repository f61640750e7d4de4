//! Reports a replica's history and disk use, and verifies and repairs its blocks.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Instant;

use futures::StreamExt;
use restow_protocol::Authenticated;
use restow_protocol::messages::container::{
    GetReplicaStatus, ReadHistory, ReplicaStatus, ReplicaVerification, VerifyReplica,
};
use restow_rewrite::{ContainerView, verify_committed_block};
use restow_state::container::CommitSummary;
use restow_types::{ContentHash, ErrorKind, Result, serialize};

use super::ContainerService;
use super::leadership::{READINESS_TIMEOUT, get_call_deadline};

const MAX_CONCURRENT_BLOCK_VERIFICATIONS: usize = 4;
const MAX_REPORTED_PROBLEMS: usize = 100;

pub(super) async fn handle_read_history(
    service: Arc<ContainerService>,
    Authenticated { caller, request }: Authenticated<ReadHistory>,
) -> Result<Vec<CommitSummary>> {
    let replica = service.get_replica(request.key)?;
    replica.wait_for_version(request.version, Instant::now() + READINESS_TIMEOUT).await?;
    let state = replica.storage.state.read();
    let summaries = state.iter_history().filter(|summary| summary.receipt.version <= request.version);
    let mut summaries: Vec<_> = summaries.cloned().collect();
    if !caller.can_read_query_constants(request.key.table) {
        // An organizer's description is free text, which can quote a predicate.
        let reorganizations = summaries.iter_mut().filter(|summary| !summary.is_routine());
        reorganizations.for_each(|summary| summary.annotation.description.clear());
    }
    Ok(summaries)
}

pub(super) async fn handle_get_replica_status(
    service: Arc<ContainerService>,
    request: GetReplicaStatus,
) -> Result<ReplicaStatus> {
    let replica = service.get_replica(request.key)?;
    let stored_blocks = replica.storage.file.list_blocks();
    let state = replica.storage.state.read();
    let usage = state.get_block_usage();
    let staged_blocks = stored_blocks.iter().filter(|(id, _)| state.find_fingerprint(*id).is_none());
    let is_missing = |id| replica.storage.file.get_block(id).is_none();
    Ok(ReplicaStatus {
        version: state.get_version(),
        oldest_readable_version: state.get_oldest_readable_version(),
        live_bytes: usage.live_bytes,
        retained_bytes: usage.retained_bytes,
        staged_bytes: staged_blocks.map(|(_, length)| length).sum(),
        missing_block_count: state.iter_stored_blocks().filter(|(id, _)| is_missing(*id)).count(),
    })
}

pub(super) async fn handle_verify_replica(
    service: Arc<ContainerService>,
    request: VerifyReplica,
) -> Result<ReplicaVerification> {
    let replica = service.get_replica(request.key)?;
    let manifest =
        replica.wait_for_manifest(request.version, Some(request.manifest_hash), get_call_deadline()).await?;
    let schema = replica.read_schema().await?;
    let mut verification = ReplicaVerification {
        content_hash: ContentHash::compute(&serialize(&*manifest)),
        block_count: manifest.blocks.len(),
        byte_count: manifest.blocks.iter().map(|block| block.fingerprint.length).sum(),
        problems: Vec::new(),
    };
    let stored_row_count: u64 = manifest.iter_data_blocks().map(|(_, data)| data.statistics.row_count).sum();
    let purged_row_count = replica.storage.state.read().find_purged_row_count(manifest.version);
    let expected = manifest.row_count - purged_row_count.unwrap_or(0);
    if stored_row_count > expected || (purged_row_count.is_some() && stored_row_count < expected) {
        verification
            .problems
            .push(format!("the data blocks hold {stored_row_count} rows, expected {expected}"));
    }

    match replica.repair_file().await {
        Ok(problem) => {
            verification.problems.extend(problem.map(|it| format!("{it}; it has now been repaired")))
        }
        Err(error) => {
            verification.problems.push(format!("the container file could not be repaired: {error}"))
        }
    }
    // Earlier and later versions need the blocks that this manifest lacks.
    let live_blocks: HashSet<_> = manifest.blocks.iter().map(|block| block.id).collect();
    let results = replica.repair_stored_blocks(|id| !live_blocks.contains(&id)).await;
    verification.problems.extend(results.into_iter().take(MAX_REPORTED_PROBLEMS).map(
        |result| match result {
            Ok(id) => {
                format!("block {id} was corrupt; it has now been replaced with a copy from another replica")
            }
            Err(error) => error.message,
        },
    ));

    let verify_block = |index: usize| {
        let replica = replica.clone();
        let schema = schema.clone();
        let manifest = manifest.clone();
        service.shared.workers.run_in_background(move || {
            let view = ContainerView { schema: &schema, manifest: &manifest, store: &*replica };
            view.store.open_block(&manifest.blocks[index])?.evict_cached_pages();
            verify_committed_block(&view, &manifest.blocks[index])
        })
    };
    let indexes = futures::stream::iter(0..manifest.blocks.len());
    let mut results = indexes.map(verify_block).buffered(MAX_CONCURRENT_BLOCK_VERIFICATIONS).enumerate();
    while verification.problems.len() < MAX_REPORTED_PROBLEMS
        && let Some((index, result)) = results.next().await
    {
        match result {
            Ok(()) => {}
            Err(error) if error.kind == ErrorKind::VersionExpired => {
                // The caller repeats a verification that has expired, which would hide the repairs so far.
                if verification.problems.is_empty() {
                    return Err(error);
                }
            }
            Err(error) => {
                let block = &manifest.blocks[index];
                verification.problems.push(
                    match replica.repair_block(block.id, block.fingerprint.hash).await {
                        Ok(true) => {
                            format!("{error}; it has now been replaced with a copy from another replica")
                        }
                        // The failed read has also started a repair in the background.
                        Ok(false) => error.message,
                        Err(cause) => format!("{error}; it could not be replaced: {cause}"),
                    },
                )
            }
        }
    }
    Ok(verification)
}
