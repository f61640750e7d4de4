//! Runs a scan on the partitions of a global index.
//!
//! The first reply fixes the query's rows, unless its caller has. Every reply must cover exactly the cells that were
//! asked for and those rows (invariant I12). Nothing is returned until all have arrived, so after any failure the
//! query can start again, on other copies or on the containers, with no duplicate and no gap.

use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use restow_protocol::messages::global_index::{
    MAX_PARTITION_RESULT_BYTES, MAX_SCANNED_PARTITIONS, PartitionCoverage, PartitionOutcome, RequestedRows,
    ScanPartitions,
};
use restow_protocol::page_payload::{decode_batches, get_decoded_size};
use restow_protocol::{Attempt, Backoff, CallError, FailoverPolicy, Hedge, NodeOrder, RetryState};
use restow_scan::{CompiledScan, ResultMerger, ScanSummary};
use restow_types::{Error, ErrorKind, NodeId, Partition, ReadView, Result, TableVersion};

use super::routes::TableRoutes;
use crate::Client;

/// Several times the usual duration of a request, most of which is its version read.
const HEDGE_DELAY: Duration = Duration::from_millis(80);
/// The copies of a partition are asked again for this long, which outlasts a small fill.
const RETRY_PERIOD: Duration = Duration::from_millis(250);
/// Its maximum is about the longest queue that a node reports.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_secs(10));
/// A query that finds its routes outdated starts again with newer ones, at most this many times.
const MAX_REROUTE_COUNT: usize = 3;

pub(crate) struct IndexScan<'a> {
    pub client: &'a Client,
    pub compiled: &'a CompiledScan,
    pub plan: &'a Bytes,
    pub programs: &'a [Bytes],
    pub summary: &'a Mutex<ScanSummary>,
}

pub(crate) enum IndexScanOutcome {
    /// The final rows, with their version.
    Complete(Vec<RecordBatch>, Option<TableVersion>),
    /// No index serves the query, or its result is too large for one.
    Unsuitable,
    /// The client's schema or lineage is outdated.
    Outdated,
    /// No copy of some partition could answer.
    Unavailable,
}

/// Why a scan ended early.
enum Interruption {
    Outcome(IndexScanOutcome),
    Error(Error),
}

struct Reply<'a> {
    partitions: Vec<&'a Partition>,
    coverage: PartitionCoverage,
    payload: Bytes,
}

impl IndexScan<'_> {
    /// Reads `view` or, without one, the rows of the current version.
    pub async fn run_scan(
        &self,
        mut routes: Arc<TableRoutes>,
        view: Option<&ReadView>,
    ) -> Result<IndexScanOutcome> {
        let cache = &self.client.shared.routes;
        let deadline = self.client.get_call_deadline();
        let mut retry_deadline = None;
        let mut backoff = RETRY_BACKOFF;
        let mut reroute_count = 0;
        loop {
            let Some(partitions) = routes.choose_partitions(self.compiled) else {
                return Ok(IndexScanOutcome::Unsuitable);
            };
            let pool = self.client.get_pool();
            if partitions.iter().any(|it| matches!(it.nodes[..], [node] if pool.is_suspected(node))) {
                return Ok(IndexScanOutcome::Unavailable);
            }
            let slot = self.client.acquire_scan_slot().await?;
            let result = self.read_partitions(&routes, partitions.clone(), view).await;
            slot.release(matches!(&result, Err(Interruption::Error(it)) if it.kind == ErrorKind::Overloaded));
            let error = match result {
                Ok(replies) => return self.merge_replies(replies).await,
                Err(Interruption::Outcome(outcome)) => return Ok(outcome),
                Err(Interruption::Error(error)) => error,
            };
            let newer_routes = cache.find_routes(routes.table).filter(|latest| {
                latest.lineage == routes.lineage && latest.indexes.changed_at > routes.indexes.changed_at
            });
            match (error.kind, newer_routes) {
                // The containers would cost the cluster many times more, so they are no remedy for an overload.
                (ErrorKind::Overloaded, _) => {
                    let queue_delay = self.estimate_queue_delay(&partitions);
                    let delay = backoff.take_delay_with_hint(queue_delay);
                    if Instant::now() + delay + queue_delay.max(RETRY_PERIOD) >= deadline {
                        return Err(error);
                    }
                    tokio::time::sleep(delay).await;
                }
                (ErrorKind::Unavailable, Some(latest)) if reroute_count < MAX_REROUTE_COUNT => {
                    routes = Arc::new(TableRoutes {
                        indexes: latest.indexes.clone(),
                        ..TableRoutes::clone(&routes)
                    });
                    reroute_count += 1;
                }
                (ErrorKind::Unavailable, _)
                    if Instant::now() < *retry_deadline.get_or_insert(Instant::now() + RETRY_PERIOD) =>
                {
                    backoff.wait_before_retry().await
                }
                (ErrorKind::Unavailable, _) => return Ok(IndexScanOutcome::Unavailable),
                _ if restow_scan::is_work_limit_error(&error) => return Ok(IndexScanOutcome::Unsuitable),
                _ => return Err(error),
            }
        }
    }

    /// Returns the wait at the least busy copy of the busiest of `partitions`, as their nodes have reported it.
    fn estimate_queue_delay(&self, partitions: &[&Partition]) -> Duration {
        let loads = self.client.get_pool().get_loads();
        let get_wait = |node: &NodeId| loads.get_state(*node).get_expected_wait(Instant::now());
        partitions.iter().filter_map(|it| it.nodes.iter().map(get_wait).min()).max().unwrap_or_default()
    }

    async fn read_partitions<'a>(
        &self,
        routes: &TableRoutes,
        mut pending: Vec<&'a Partition>,
        view: Option<&ReadView>,
    ) -> Result<Vec<Reply<'a>>, Interruption> {
        let mut replies: Vec<Reply> = Vec::new();
        while !pending.is_empty() {
            let mut groups = self.group_by_node(&pending);
            let rows = match view.or(replies.first().map(|reply| &reply.coverage.view)) {
                Some(view) => RequestedRows::Exactly(view.clone()),
                None => {
                    groups.truncate(1);
                    RequestedRows::Current { schema_version: routes.schema_version }
                }
            };
            let calls = groups.iter().map(|(node, group)| self.read_group(routes, *node, group, &rows));
            for reply in try_join_all(Vec::from_iter(calls)).await? {
                pending
                    .retain(|partition| !reply.partitions.iter().any(|covered| covered.id == partition.id));
                replies.push(reply);
            }
            if replies.iter().map(|reply| get_decoded_size(&reply.payload) as u64).sum::<u64>()
                > 4 * MAX_PARTITION_RESULT_BYTES
            {
                return Err(Interruption::Outcome(IndexScanOutcome::Unsuitable));
            }
        }
        Ok(replies)
    }

    /// A partition joins a request to any of its nodes before it starts a new one.
    fn group_by_node<'a>(&self, partitions: &[&'a Partition]) -> Vec<(Option<NodeId>, Vec<&'a Partition>)> {
        let mut groups: Vec<(Option<NodeId>, Vec<&Partition>)> = Vec::new();
        let mut partitions = partitions.to_vec();
        // Those with the fewest copies choose first, since the others are likelier to share a node with them.
        partitions.sort_by_key(|partition| partition.nodes.len());
        for partition in partitions {
            let group = groups.iter_mut().find(|(node, group)| {
                node.is_some_and(|node| partition.nodes.contains(&node))
                    && group.len() < MAX_SCANNED_PARTITIONS
            });
            match group {
                Some((_, group)) => group.push(partition),
                None => {
                    let node = self.client.get_pool().choose_node(
                        &partition.nodes,
                        NodeOrder::ByLoad,
                        &RetryState::default(),
                    );
                    groups.push((node, vec![partition]));
                }
            }
        }
        groups
    }

    /// Reads the first partition of `group`, and those others that the node which answers also holds.
    async fn read_group<'a>(
        &self,
        routes: &TableRoutes,
        preferred_node: Option<NodeId>,
        group: &[&'a Partition],
        rows: &RequestedRows,
    ) -> Result<Reply<'a>, Interruption> {
        let pool = self.client.get_pool();
        let nodes = &group[0].nodes;
        pool.discover_nodes(nodes).await;
        let policy = FailoverPolicy {
            preferred_node,
            hedge: if nodes.len() == 1 { Hedge::IfUnresponsive } else { Hedge::WithinBudget(HEDGE_DELAY) },
            // If several copies are unresponsive, the likelier cause is an overload, which the containers would worsen.
            fails_if_unresponsive: nodes.len() == 1,
            ..FailoverPolicy::default()
        };
        let send_request = async |attempt: Attempt| {
            let partitions =
                Vec::from_iter(group.iter().copied().filter(|it| it.nodes.contains(&attempt.node)));
            let (outcome, payload) = self.call_node(routes, attempt, &partitions, rows).await?;
            Ok((partitions, outcome, payload))
        };
        let result = pool.run_with_failover(policy, |_| nodes.clone(), send_request).await;
        let ((partitions, outcome, payload), _) = result.map_err(Interruption::Error)?;
        let coverage = match outcome {
            PartitionOutcome::Scanned(coverage) => coverage,
            PartitionOutcome::TooLarge => return Err(Interruption::Outcome(IndexScanOutcome::Unsuitable)),
            PartitionOutcome::Outdated => return Err(Interruption::Outcome(IndexScanOutcome::Outdated)),
        };
        let has_expected_rows = match rows {
            RequestedRows::Current { .. } => coverage.view.lineage == routes.lineage,
            RequestedRows::Exactly(view) => coverage.view == *view,
        };
        if !has_expected_rows || !coverage.cells.iter().eq(partitions.iter().map(|partition| &partition.cell))
        {
            return Err(Interruption::Outcome(IndexScanOutcome::Outdated));
        }
        Ok(Reply { partitions, coverage, payload })
    }

    async fn call_node(
        &self,
        routes: &TableRoutes,
        Attempt { node, is_hedge }: Attempt,
        partitions: &[&Partition],
        rows: &RequestedRows,
    ) -> Result<(PartitionOutcome, Bytes), CallError> {
        let client = self.client;
        let send_time = Instant::now();
        let request = ScanPartitions {
            table: routes.table,
            lineage: routes.lineage,
            partitions: partitions.iter().map(|partition| partition.id).collect(),
            rows: rows.clone(),
            plan: self.plan.clone(),
            programs: self.programs.to_vec(),
            use_filter_cache: client.shared.use_filter_cache,
            timeout: client.get_deadline().map(|deadline| deadline.saturating_duration_since(send_time)),
            indexes_version: routes.indexes.changed_at,
            accepts_indexes: routes.is_due_for_refresh(),
        };
        {
            let mut summary = self.summary.lock();
            summary.request_count += 1;
            summary.hedged_request_count += u64::from(is_hedge);
        }
        let (response, payload) = client.get_pool().call_with_payload(node, &request, Bytes::new()).await?;
        let response_delay = send_time.elapsed().saturating_sub(response.busy_time);
        client.get_pool().get_loads().record_delays(
            node,
            response.queue_delay,
            response_delay,
            Instant::now(),
        );
        if let Some(indexes) = response.indexes {
            client.shared.routes.update_indexes(routes, indexes);
        }
        let outcome = response.outcome.inspect_err(|_| self.summary.lock().retry_count += 1);
        Ok((outcome.map_err(CallError::Failed)?, payload))
    }

    async fn merge_replies(&self, replies: Vec<Reply<'_>>) -> Result<IndexScanOutcome> {
        let version = replies.first().map(|reply| reply.coverage.view.version);
        let mut merger = ResultMerger::new(self.compiled)?;
        let mut batches = Vec::new();
        for Reply { partitions, coverage, payload } in replies {
            let mut summary = self.summary.lock();
            summary.scan += coverage.statistics;
            summary.bytes_received += payload.len() as u64;
            summary.partitions_scanned += partitions.len() as u64;
            drop(summary);
            for batch in decode_batches(self.compiled.get_page_schema(), payload)? {
                batches.extend(merger.add_batch(batch)?);
            }
        }
        while let Some(merged) = merger.take_batches()? {
            batches.extend(merged);
        }
        Ok(IndexScanOutcome::Complete(batches, version))
    }
}
