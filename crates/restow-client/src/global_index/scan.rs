//! Runs a scan on the partitions of a global index.
//!
//! The least version of the first replies fixes the query's rows, unless its caller has. Every reply must cover exactly the cells that were
//! asked for and those rows, except the same containers, which the caller then reads itself (invariant I12). Nothing is
//! returned until all have arrived, so after any failure the query can start again, on other copies or on the
//! containers, with no duplicate and no gap.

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
use restow_types::{Error, ErrorKind, NodeId, Partition, ReadView, Result, RowIdSet, TableVersion};

use super::routes::TableRoutes;
use super::trimming::trim_reply;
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
    /// Returns the containers that the scan can match. Without it, the scan needs replies that cover all its rows.
    pub list_matching_rows: Option<&'a (dyn Fn() -> RowIdSet + Sync)>,
}

/// How a scan uses global indexes, by what an earlier attempt of its statement has shown.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum IndexUse {
    #[default]
    Whole,
    InParts,
    None,
}

/// Why partitions have left some containers to the caller.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CoverageGap {
    /// The index leaves them out.
    Excluded,
    FirstBuild,
    /// The only copy that answers is being built again, or is secondary.
    LostCopy,
}

pub(crate) struct PartialResult {
    /// Those of pages, for a [`ResultMerger`].
    pub batches: Vec<RecordBatch>,
    /// The containers of which `batches` have no row, and that the scan can match.
    pub remaining_row_ids: RowIdSet,
    pub gap: CoverageGap,
}

pub(crate) enum IndexScanOutcome {
    /// The final rows, with their version.
    Complete(Vec<RecordBatch>, Option<TableVersion>),
    /// The caller must scan some containers too. It is `None` without [`IndexScan::list_matching_rows`].
    Partial(Option<PartialResult>),
    /// No index serves the query, or it would take one node too long.
    Unsuitable,
    /// Its rows exceed the limit of a reply. Those of fewer row ids at a time may not.
    TooLarge,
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

/// What the requests of one attempt ask for.
struct Selection<'a> {
    rows: RequestedRows,
    skipped_row_ids: &'a RowIdSet,
    accepts_unbuilt_copies: bool,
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
        let mut gap = CoverageGap::Excluded;
        loop {
            let Some(mut partitions) = routes.choose_partitions(self.compiled) else {
                return Ok(IndexScanOutcome::Unsuitable);
            };
            if !partitions[0].is_readable() {
                gap = CoverageGap::FirstBuild;
            }
            let pool = self.client.get_pool();
            if partitions.iter().any(|it| matches!(it.nodes[..], [node] if pool.is_suspected(node))) {
                let Some(latest) = cache.find_newer_routes(&routes) else {
                    return Ok(self.create_failure_outcome(gap));
                };
                routes = latest;
                gap = CoverageGap::Excluded;
                continue;
            }
            let primaries: Vec<Partition>;
            let needs_primary =
                gap == CoverageGap::Excluded && routes.needs_primary_copy(self.compiled, partitions[0]);
            if needs_primary {
                if partitions.iter().any(|partition| pool.is_suspected(partition.get_primary_node())) {
                    gap = CoverageGap::LostCopy;
                } else {
                    let select_primary =
                        |it: &&Partition| Partition { nodes: vec![it.get_primary_node()], ..(*it).clone() };
                    primaries = partitions.iter().map(select_primary).collect();
                    partitions = primaries.iter().collect();
                }
            }
            // A primary that is catching up after an outage lacks only new rows, and no other copy has its old ones.
            let accepts_unbuilt_copies = needs_primary || gap != CoverageGap::Excluded;
            let slot = self.client.acquire_scan_slot().await?;
            let result =
                self.read_partitions(&routes, partitions.clone(), view, accepts_unbuilt_copies).await;
            slot.release(matches!(&result, Err(Interruption::Error(it)) if it.kind == ErrorKind::Overloaded));
            let error = match result {
                Ok((replies, remaining_row_ids)) if remaining_row_ids.is_empty() => {
                    return self.merge_replies(replies);
                }
                Ok((replies, remaining_row_ids)) => {
                    if needs_primary && !routes.are_old_rows(partitions[0], &remaining_row_ids) {
                        gap = CoverageGap::LostCopy;
                    }
                    let batches = self.decode_replies(replies)?;
                    return Ok(IndexScanOutcome::Partial(Some(PartialResult {
                        batches,
                        remaining_row_ids,
                        gap,
                    })));
                }
                Err(Interruption::Outcome(outcome)) => return Ok(outcome),
                Err(Interruption::Error(error)) => error,
            };
            match (error.kind, cache.find_newer_routes(&routes)) {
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
                    routes = latest;
                    reroute_count += 1;
                    gap = CoverageGap::Excluded;
                }
                (ErrorKind::Unavailable, _) if gap == CoverageGap::Excluded => gap = CoverageGap::LostCopy,
                (ErrorKind::Unavailable, _)
                    if gap == CoverageGap::LostCopy
                        && Instant::now() < *retry_deadline.get_or_insert(Instant::now() + RETRY_PERIOD) =>
                {
                    backoff.wait_before_retry().await
                }
                (ErrorKind::Unavailable, _) => return Ok(self.create_failure_outcome(gap)),
                _ if restow_scan::is_work_limit_error(&error) => return Ok(IndexScanOutcome::Unsuitable),
                _ => return Err(error),
            }
        }
    }

    /// Any other scan has run out of time, and the containers divide it among many cores.
    fn create_size_interruption(&self) -> Interruption {
        Interruption::Outcome(match self.compiled.returns_all_matches() && self.programs.is_empty() {
            true => IndexScanOutcome::TooLarge,
            false => IndexScanOutcome::Unsuitable,
        })
    }

    /// No query depends on an index in its first build, so the containers then answer at once.
    fn create_failure_outcome(&self, gap: CoverageGap) -> IndexScanOutcome {
        if gap != CoverageGap::FirstBuild {
            return IndexScanOutcome::Unavailable;
        }
        let create_result = |list_rows: &(dyn Fn() -> RowIdSet + Sync)| PartialResult {
            batches: Vec::new(),
            remaining_row_ids: list_rows(),
            gap,
        };
        IndexScanOutcome::Partial(self.list_matching_rows.map(create_result))
    }

    /// Returns the wait at the least busy copy of the busiest of `partitions`, as their nodes have reported it.
    fn estimate_queue_delay(&self, partitions: &[&Partition]) -> Duration {
        let loads = self.client.get_pool().get_loads();
        let get_wait = |node: &NodeId| loads.get_state(*node).get_expected_wait(Instant::now());
        partitions.iter().filter_map(|it| it.nodes.iter().map(get_wait).min()).max().unwrap_or_default()
    }

    /// Also returns the containers that the scan can match and that the replies leave out.
    async fn read_partitions<'a>(
        &self,
        routes: &TableRoutes,
        mut pending: Vec<&'a Partition>,
        view: Option<&ReadView>,
        accepts_unbuilt_copies: bool,
    ) -> Result<(Vec<Reply<'a>>, RowIdSet), Interruption> {
        let mut replies: Vec<Reply> = Vec::new();
        let mut skipped_row_ids = RowIdSet::default();
        let mut view = view.cloned();
        while !pending.is_empty() {
            let groups = self.group_by_node(&pending);
            let rows = match &view {
                Some(view) => RequestedRows::Exactly(view.clone()),
                None => RequestedRows::Current {
                    schema_version: routes.schema_version,
                    accepts_increments: groups.len() > 1,
                },
            };
            let selection = Selection { rows, skipped_row_ids: &skipped_row_ids, accepts_unbuilt_copies };
            let calls = groups.iter().map(|(node, group)| self.read_group(routes, *node, group, &selection));
            let mut new_replies = try_join_all(Vec::from_iter(calls)).await?;
            if view.is_none() {
                view = self.trim_to_least_version(&mut new_replies);
            }
            for reply in new_replies {
                pending
                    .retain(|partition| !reply.partitions.iter().any(|covered| covered.id == partition.id));
                replies.push(reply);
            }
            if replies.iter().any(|reply| !reply.coverage.uncovered_row_ids.is_empty()) {
                let list_rows =
                    self.list_matching_rows.ok_or(Interruption::Outcome(IndexScanOutcome::Partial(None)))?;
                let matching_row_ids = list_rows();
                let list_gap =
                    |reply: &Reply| reply.coverage.uncovered_row_ids.to_intersection(&matching_row_ids);
                skipped_row_ids =
                    replies.iter().fold(skipped_row_ids, |total, it| total.to_union(&list_gap(it)));
                if !skipped_row_ids.is_empty() && skipped_row_ids == matching_row_ids {
                    return Ok((Vec::new(), skipped_row_ids));
                }
                // These have rows of containers that another reply lacks, so they are asked again without them.
                let overlapping = replies.extract_if(.., |reply| list_gap(reply) != skipped_row_ids);
                pending.extend(overlapping.flat_map(|reply| reply.partitions));
            }
            if replies.iter().map(|reply| get_decoded_size(&reply.payload) as u64).sum::<u64>()
                > 4 * MAX_PARTITION_RESULT_BYTES
            {
                return Err(self.create_size_interruption());
            }
        }
        Ok((replies, skipped_row_ids))
    }

    /// Each of `replies` has a current version, so the least one is current too (promise P3). Returns its view, and
    /// removes the replies that cannot be reduced to it.
    fn trim_to_least_version(&self, replies: &mut Vec<Reply<'_>>) -> Option<ReadView> {
        let view = replies.iter().map(|reply| &reply.coverage.view).min_by_key(|view| view.version)?.clone();
        replies.retain_mut(|Reply { coverage, payload, .. }| {
            let has_same_rows = coverage.view.row_ids == view.row_ids;
            let is_usable = coverage.view == view || trim_reply(coverage, payload, &view);
            if is_usable && !has_same_rows {
                self.summary.lock().trimmed_reply_count += 1;
            }
            is_usable
        });
        Some(view)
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
        selection: &Selection<'_>,
    ) -> Result<Reply<'a>, Interruption> {
        let pool = self.client.get_pool();
        let nodes = &group[0].nodes;
        pool.discover_nodes(nodes).await;
        let mut policy = FailoverPolicy {
            preferred_node,
            hedge: if nodes.len() == 1 { Hedge::IfUnresponsive } else { Hedge::WithinBudget(HEDGE_DELAY) },
            // If several copies are unresponsive, the likelier cause is an overload, which the containers would worsen.
            fails_if_unresponsive: nodes.len() == 1,
            ..FailoverPolicy::default()
        };
        let is_spare = |node: &NodeId| {
            Some(*node) != preferred_node && group.iter().all(|partition| partition.nodes.contains(node))
        };
        let mut spare = pool.choose_spare_node(nodes.iter().copied().filter(is_spare));
        let (partitions, outcome, payload) = loop {
            let send_request = async |attempt: Attempt| {
                let partitions =
                    Vec::from_iter(group.iter().copied().filter(|it| it.nodes.contains(&attempt.node)));
                let is_first = Some(attempt.node) == preferred_node && !attempt.is_hedge;
                let limit = spare.filter(|_| is_first).map(|spare| spare.max_queue_delay);
                let (outcome, payload) =
                    self.call_node(routes, attempt, &partitions, selection, limit).await?;
                Ok((partitions, outcome, payload))
            };
            let result = pool.run_with_failover(policy, |_| nodes.clone(), send_request).await;
            match (result.map_err(Interruption::Error)?.0, spare.take()) {
                // The busy node remains a candidate, in case the spare one fails.
                ((_, PartitionOutcome::Busy, _), Some(spare)) => policy.preferred_node = Some(spare.node),
                (reply, _) => break reply,
            }
        };
        let coverage = match outcome {
            PartitionOutcome::Scanned(coverage) => coverage,
            PartitionOutcome::Busy => {
                let error = Error::internal("a node is busy although the request has no max_queue_delay");
                return Err(Interruption::Error(error));
            }
            PartitionOutcome::TooLarge => return Err(self.create_size_interruption()),
            PartitionOutcome::NeedsContainers => {
                return Err(Interruption::Outcome(IndexScanOutcome::Partial(None)));
            }
            PartitionOutcome::Outdated => return Err(Interruption::Outcome(IndexScanOutcome::Outdated)),
        };
        let has_expected_rows = match &selection.rows {
            RequestedRows::Current { .. } => coverage.view.lineage == routes.lineage,
            RequestedRows::Exactly(view) => coverage.view == *view,
        };
        if !has_expected_rows
            || !coverage.uncovered_row_ids.contains_set(selection.skipped_row_ids)
            || !coverage.cells.iter().eq(partitions.iter().map(|partition| &partition.cell))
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
        selection: &Selection<'_>,
        max_queue_delay: Option<Duration>,
    ) -> Result<(PartitionOutcome, Bytes), CallError> {
        let client = self.client;
        let send_time = Instant::now();
        let request = ScanPartitions {
            table: routes.table,
            lineage: routes.lineage,
            partitions: partitions.iter().map(|partition| partition.id).collect(),
            rows: selection.rows.clone(),
            skipped_row_ids: selection.skipped_row_ids.clone(),
            pruned_row_ids: routes.list_pruned_rows(self.compiled),
            accepts_unbuilt_copies: selection.accepts_unbuilt_copies,
            plan: self.plan.clone(),
            programs: self.programs.to_vec(),
            use_filter_cache: client.shared.use_filter_cache,
            timeout: client.get_deadline().map(|deadline| deadline.saturating_duration_since(send_time)),
            max_queue_delay,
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
            client.shared.routes.update_indexes(routes, Arc::new(indexes.apply_to(&routes.indexes)));
        }
        let outcome = response.outcome.inspect_err(|_| self.summary.lock().retry_count += 1);
        Ok((outcome.map_err(CallError::Failed)?, payload))
    }

    fn decode_replies(&self, replies: Vec<Reply<'_>>) -> Result<Vec<RecordBatch>> {
        let mut batches = Vec::new();
        for Reply { partitions, coverage, payload } in replies {
            let mut summary = self.summary.lock();
            summary.scan += coverage.statistics;
            summary.bytes_received += payload.len() as u64;
            summary.partitions_scanned += partitions.len() as u64;
            drop(summary);
            batches.extend(decode_batches(self.compiled.get_page_schema(), payload)?);
        }
        Ok(batches)
    }

    fn merge_replies(&self, replies: Vec<Reply<'_>>) -> Result<IndexScanOutcome> {
        let version = replies.first().map(|reply| reply.coverage.view.version);
        let mut merger = ResultMerger::new(self.compiled)?;
        let mut batches = Vec::new();
        for batch in self.decode_replies(replies)? {
            batches.extend(merger.add_batch(batch)?);
        }
        while let Some(merged) = merger.take_batches()? {
            batches.extend(merged);
        }
        Ok(IndexScanOutcome::Complete(batches, version))
    }
}
