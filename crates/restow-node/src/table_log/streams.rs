//! The leader's part in write streams that follow the load: it collects the containers' reports, and carries out what
//! `stream_policy` decides. Safety depends on none of this, since the table's state accepts any such command at any time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use restow_consensus::GroupStatus;
use restow_protocol::messages::recovery::FollowSeal;
use restow_protocol::messages::streams::{
    AppendRoutes, ChangeStreams, DrainAppends, REPORT_INTERVAL, ReadAppendRoute, ReportStreamLoad, StreamLoad,
};
use restow_protocol::{HandlerError, Request};
use restow_scheduler::get_core_count;
use restow_state::table::{
    ContainerEntry, HashRange, MAX_WRITE_STREAMS, StreamCommand, TableCommand, TableState,
};
use restow_types::{ContainerKey, Error, GroupId, Result};
use tokio::sync::Notify;

use super::segment_tasks::SegmentedLog;
use super::stream_policy::{
    StreamPolicy, get_max_stream_count, needs_pending_containers, predict_seal_count,
};
use super::{TableLogService, log_space};

const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// Between two reviews, reports that show a growing load are acted on at most this often.
const GROWTH_REVIEW_INTERVAL: Duration = Duration::from_millis(100);
/// Without reports, a table with one stream is reviewed this often, since another leader may have split it meanwhile.
const IDLE_REVIEW_INTERVAL: Duration = Duration::from_secs(60);
const CONTAINER_CALL_TIMEOUT: Duration = Duration::from_secs(2);
/// Producers connect ahead to the leaders of this many pending containers.
const NEXT_LEADER_COUNT: usize = 4;

/// The loads since the last review.
#[derive(Default)]
pub(super) struct ReportedLoads {
    by_range: Mutex<BTreeMap<HashRange, StreamLoad>>,
    has_report: Notify,
}

impl TableLogService {
    pub(super) async fn report_stream_load(
        self: Arc<Self>,
        ReportStreamLoad { key, load }: ReportStreamLoad,
    ) -> Result<bool, HandlerError> {
        let replica = self.get_replica(key.table)?;
        replica.log.check_leadership()?;
        let (options, stream) = replica.log.read_applied(|state| {
            state.get_container(key.container).map(|entry| (state.get_snapshot().options, entry.stream))
        })?;
        let needs_reports = options.get_initial_stream_count() == 1;
        if needs_reports {
            *replica.stream_loads.by_range.lock().entry(HashRange(stream)).or_default() += load;
            replica.stream_loads.has_report.notify_one();
        }
        Ok(needs_reports)
    }

    pub(super) async fn read_append_route(
        self: Arc<Self>,
        request: ReadAppendRoute,
    ) -> Result<Option<AppendRoutes>, HandlerError> {
        let describe_routes = |state: &TableState| {
            let next_entries = state.get_pending_containers().iter().take(NEXT_LEADER_COUNT);
            let next_leaders = next_entries.filter_map(|entry| entry.replicas.first().copied());
            AppendRoutes::new(state.get_snapshot(), &request, next_leaders.collect())
        };
        let result = self.read_version(request.table, describe_routes).await;
        if result.is_err()
            && let Ok(log) = self.get_log(request.table)
            && let GroupStatus { leader: None, membership, .. } = log.get_group().get_status()
        {
            log_space::check_election(&self.node, &membership.voters).await?;
        }
        result
    }

    pub(super) async fn change_streams(self: Arc<Self>, request: ChangeStreams) -> Result<(), HandlerError> {
        let ChangeStreams { table, stream, part_count, pending_count } = request;
        if stream >= 2 * MAX_WRITE_STREAMS - 1 || !part_count.is_power_of_two() {
            return Err(Error::invalid_input(format!(
                "range {stream} cannot have {part_count} write streams"
            ))
            .into());
        }
        let replica = self.get_replica(table)?;
        replica.change_streams(StreamCommand::PlanSplit { stream, part_count }).await?;
        let entries = replica.log.read_applied(|state| {
            let entries = state.get_snapshot().iter_open_containers();
            Vec::from_iter(
                entries.filter(|entry| HashRange(stream).contains_range(HashRange(entry.stream))).cloned(),
            )
        });
        let command = match &entries[..] {
            [entry] if part_count > 1 => Some(StreamCommand::Split { container: entry.definition.id }),
            [_, _, ..] if part_count == 1 => Some(StreamCommand::Merge { stream }),
            _ => None,
        };
        if let Some(command) = command {
            replica.seal_drained(command, entries.iter().collect()).await?;
        }
        replica.change_streams(StreamCommand::ReserveContainers { pending_count }).await
    }
}

/// Runs on every replica of the table's log until it is removed.
pub(super) async fn follow_load(replica: Arc<SegmentedLog>) -> Result<()> {
    let SegmentedLog { log, table, stream_loads, .. } = &*replica;
    if log.read_applied(|state| state.get_snapshot().options.get_initial_stream_count() > 1) {
        return Ok(());
    }
    let mut policy = StreamPolicy::new(get_core_count());
    let mut review_time = Instant::now();
    let log_failure = |result: Result<(), HandlerError>| {
        if let Err(error) = result {
            tracing::debug!("cannot change the write streams of table {table}: {error:?}");
        }
    };
    loop {
        log.wait_until_leader().await?;
        let is_settled = log.read_applied(|state| {
            state.is_dropped()
                || (state.get_planned_splits().is_empty()
                    && state.get_snapshot().iter_open_containers().count() < 2)
        });
        if is_settled && stream_loads.by_range.lock().is_empty() {
            let start = Instant::now();
            tokio::select! {
                _ = tokio::time::timeout(IDLE_REVIEW_INTERVAL, stream_loads.has_report.notified()) => {}
                result = log.wait_until(|_| false) => result?,
            }
            policy.record_elapsed_time(start.elapsed());
            review_time = Instant::now();
            continue;
        }
        // One stream takes all of a step of load until it splits, so its backlog grows with each moment of delay.
        let period_end = Instant::now() + REVIEW_INTERVAL;
        while Instant::now() + 2 * GROWTH_REVIEW_INTERVAL <= period_end {
            let loads = stream_loads.by_range.lock().clone();
            // The first report can begin before the period, so this overestimates no rate.
            let duration = review_time.elapsed() + REPORT_INTERVAL;
            if !loads.is_empty() {
                log_failure(replica.grow_streams(&mut policy, &loads, duration).await.map(drop));
            }
            tokio::time::sleep(GROWTH_REVIEW_INTERVAL).await;
            _ = tokio::time::timeout_at(period_end.into(), stream_loads.has_report.notified()).await;
        }
        tokio::time::sleep_until(period_end.into()).await;
        let loads = std::mem::take(&mut *stream_loads.by_range.lock());
        let duration = std::mem::replace(&mut review_time, Instant::now()).elapsed();
        // After a time as a follower, the loads of that time are unknown.
        if duration < 10 * REVIEW_INTERVAL {
            log_failure(replica.review_streams(&mut policy, loads, duration).await);
        }
    }
}

impl SegmentedLog {
    /// Plans the splits that `loads` need, places containers ahead, and carries out the splits whose parts are placed.
    /// Returns the open containers whose streams need no split.
    async fn grow_streams(
        &self,
        policy: &mut StreamPolicy,
        loads: &BTreeMap<HashRange, StreamLoad>,
        duration: Duration,
    ) -> Result<Vec<Arc<ContainerEntry>>, HandlerError> {
        self.log.check_leadership()?;
        self.log.read_applied(TableState::check_streams_changeable)?;
        let entries = self
            .log
            .read_applied(|state| Vec::from_iter(state.get_snapshot().iter_open_containers().cloned()));
        let planned_splits = self.log.read_applied(|state| state.get_planned_splits().clone());
        let (pending_count, mut placed_count) = self.log.read_applied(|state| {
            let pending = state.get_pending_containers();
            (pending.len() as u32, pending.iter().take_while(|it| !it.replicas.is_empty()).count() as u32)
        });
        let topology = self.node.pool.subscribe_to_topology();
        let node_count = topology.borrow().nodes.values().filter(|node| !node.is_removed).count();
        let has_indexes =
            self.log.read_applied(|state| !state.get_snapshot().global_indexes.indexes.is_empty());
        policy.fed_node_count = if has_indexes { node_count } else { 0 };
        let max_stream_count =
            match self.log.read_applied(|state| state.get_snapshot().options.has_automatic_streams()) {
                true => get_max_stream_count(node_count),
                false => 1,
            };

        let reserves_containers = needs_pending_containers(loads, duration);
        let mut plans = Vec::new();
        let mut splits = Vec::new();
        let mut steady_entries = Vec::new();
        let mut needed_count = 0;
        for entry in &entries {
            let range = HashRange(entry.stream);
            let load = loads.get(&range).copied().unwrap_or_default();
            needed_count += if reserves_containers { predict_seal_count(entry, &load, duration) } else { 0 };
            let part_count = policy.choose_part_count(range, &load, duration, max_stream_count);
            if part_count == 1 {
                steady_entries.push(entry.clone());
                continue;
            }
            policy.record_split();
            match planned_splits.get(&entry.stream) {
                // A later report has confirmed the load, and the container has not filled by itself.
                Some(&planned_count) => {
                    needed_count += planned_count;
                    if let Some(remaining_count) = placed_count.checked_sub(planned_count) {
                        placed_count = remaining_count;
                        splits.push(self.seal_drained(
                            StreamCommand::Split { container: entry.definition.id },
                            vec![entry],
                        ));
                    }
                }
                None => {
                    needed_count += part_count;
                    plans.push(StreamCommand::PlanSplit { stream: entry.stream, part_count });
                }
            }
        }
        try_join_all(plans.into_iter().map(|command| self.change_streams(command))).await?;
        if needed_count > pending_count {
            self.change_streams(StreamCommand::ReserveContainers { pending_count: needed_count }).await?;
        }
        join_all(splits).await.into_iter().collect::<Result<(), _>>()?;
        Ok(steady_entries)
    }

    /// Also cancels the plans that the load of a whole period no longer needs, and merges streams.
    async fn review_streams(
        &self,
        policy: &mut StreamPolicy,
        reported_loads: BTreeMap<HashRange, StreamLoad>,
        duration: Duration,
    ) -> Result<(), HandlerError> {
        let steady_entries = self.grow_streams(policy, &reported_loads, duration).await?;
        let planned_splits = self.log.read_applied(|state| state.get_planned_splits().clone());
        let streams = steady_entries.iter().map(|entry| entry.stream);
        let cancellations = streams
            .filter(|stream| planned_splits.contains_key(stream))
            .map(|stream| self.change_streams(StreamCommand::PlanSplit { stream, part_count: 1 }));
        try_join_all(cancellations).await?;

        let entries = self
            .log
            .read_applied(|state| Vec::from_iter(state.get_snapshot().iter_open_containers().cloned()));
        let ranges = entries.iter().map(|entry| HashRange(entry.stream));
        let loads = ranges.map(|range| (range, reported_loads.get(&range).copied().unwrap_or_default()));
        let merges = policy.plan_merges(&loads.collect(), duration).into_iter().map(|range| {
            let parts = entries.iter().filter(|entry| range.contains_range(HashRange(entry.stream)));
            self.seal_drained(StreamCommand::Merge { stream: range.0 }, parts.collect())
        });
        join_all(Vec::from_iter(merges)).await.into_iter().collect()
    }

    /// Applies `command`, which seals `entries`, between their appends.
    async fn seal_drained(
        &self,
        command: StreamCommand,
        entries: Vec<&Arc<ContainerEntry>>,
    ) -> Result<(), HandlerError> {
        // A container that does not answer is not taking appends either.
        if self.call_containers(&entries, |key| DrainAppends { key }).await.contains(&Ok(false)) {
            return Ok(());
        }
        tracing::info!("changing the write streams of table {}: {command:?}", self.table);
        self.change_streams(command).await?;
        // A container that misses this learns of its seal from its next publication.
        self.call_containers(&entries, |key| FollowSeal { key }).await;
        Ok(())
    }

    async fn call_containers<R: Request>(
        &self,
        entries: &[&Arc<ContainerEntry>],
        create_request: impl Fn(ContainerKey) -> R,
    ) -> Vec<Result<R::Response>> {
        let deadline = Instant::now() + CONTAINER_CALL_TIMEOUT;
        let mut calls = Vec::new();
        for entry in entries {
            let key = ContainerKey { table: self.table, container: entry.definition.id };
            let request = create_request(key);
            calls.push(async move {
                Ok(self
                    .node
                    .pool
                    .call_leader(GroupId::Container(key), &entry.replicas, &request, deadline)
                    .await?
                    .0)
            });
        }
        join_all(calls).await
    }

    async fn change_streams(&self, command: StreamCommand) -> Result<(), HandlerError> {
        self.log.propose(&TableCommand::ChangeStreams(command)).await.map(drop)
    }
}
