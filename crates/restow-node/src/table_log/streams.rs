//! The leader's part in write streams that follow the load: it collects the containers' reports, and carries out what
//! `stream_policy` decides. Safety depends on none of this, since the table's state accepts any such command at any time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use restow_protocol::messages::recovery::FollowSeal;
use restow_protocol::messages::streams::{
    AppendRoute, ChangeStreams, DrainAppends, ReadAppendRoute, ReportStreamLoad, StreamLoad,
};
use restow_protocol::{HandlerError, Request};
use restow_scheduler::get_core_count;
use restow_state::table::{
    ContainerEntry, HashRange, MAX_WRITE_STREAMS, StreamCommand, TableCommand, TableState,
};
use restow_types::{ContainerKey, Error, GroupId, Result};
use tokio::sync::Notify;

use super::TableLogService;
use super::segment_tasks::SegmentedLog;
use super::stream_policy::{StreamPolicy, get_max_stream_count, predict_seal_count};

const REVIEW_INTERVAL: Duration = Duration::from_secs(1);
/// Without reports, a table with one stream is reviewed this often, since another leader may have split it meanwhile.
const IDLE_REVIEW_INTERVAL: Duration = Duration::from_secs(60);
const CONTAINER_CALL_TIMEOUT: Duration = Duration::from_secs(2);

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
        ReadAppendRoute { table, routing_key }: ReadAppendRoute,
    ) -> Result<Option<AppendRoute>, HandlerError> {
        Ok(self
            .read_version(table, |state| AppendRoute::find(state.get_snapshot(), &routing_key))
            .await?
            .flatten())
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
        tokio::time::sleep(REVIEW_INTERVAL).await;
        let loads = std::mem::take(&mut *stream_loads.by_range.lock());
        let duration = std::mem::replace(&mut review_time, Instant::now()).elapsed();
        // After a time as a follower, the loads of that time are unknown.
        if duration < 10 * REVIEW_INTERVAL
            && let Err(error) = replica.review_streams(&mut policy, loads, duration).await
        {
            tracing::debug!("cannot change the write streams of table {table}: {error:?}");
        }
    }
}

impl SegmentedLog {
    async fn review_streams(
        &self,
        policy: &mut StreamPolicy,
        reported_loads: BTreeMap<HashRange, StreamLoad>,
        duration: Duration,
    ) -> Result<(), HandlerError> {
        self.log.check_leadership()?;
        self.log.read_applied(TableState::check_streams_changeable)?;
        let (entries, planned_splits, pending_count) = self.log.read_applied(|state| {
            let entries = Vec::from_iter(state.get_snapshot().iter_open_containers().cloned());
            (entries, state.get_planned_splits().clone(), state.get_pending_containers().len() as u32)
        });
        policy.has_global_indexes =
            self.log.read_applied(|state| !state.get_snapshot().global_indexes.indexes.is_empty());
        let topology = self.node.pool.subscribe_to_topology();
        let node_count = topology.borrow().nodes.values().filter(|node| !node.is_removed).count();
        let max_stream_count =
            match self.log.read_applied(|state| state.get_snapshot().options.has_automatic_streams()) {
                true => get_max_stream_count(node_count),
                false => 1,
            };

        let mut loads = BTreeMap::new();
        let mut commands = Vec::new();
        let mut overdue_splits = Vec::new();
        let mut needed_count = 0;
        for entry in &entries {
            let range = HashRange(entry.stream);
            let load = reported_loads.get(&range).copied().unwrap_or_default();
            loads.insert(range, load);
            let part_count = policy.choose_part_count(range, &load, duration, max_stream_count);
            match planned_splits.get(&entry.stream) {
                // The parts are placed by now, and the container has not filled by itself.
                Some(_) if part_count > 1 => overdue_splits.push(entry),
                None if part_count == 1 => {}
                _ => commands.push(StreamCommand::PlanSplit { stream: entry.stream, part_count }),
            }
            needed_count += predict_seal_count(entry, &load, duration);
            if part_count > 1 {
                policy.record_split();
                needed_count += planned_splits.get(&entry.stream).unwrap_or(&part_count);
            }
        }
        try_join_all(commands.into_iter().map(|command| self.change_streams(command))).await?;
        if needed_count > pending_count {
            self.change_streams(StreamCommand::ReserveContainers { pending_count: needed_count }).await?;
        }

        let splits = overdue_splits
            .into_iter()
            .map(|entry| (StreamCommand::Split { container: entry.definition.id }, vec![entry]));
        let merges = policy.plan_merges(&loads, duration).into_iter().map(|range| {
            let parts = entries.iter().filter(|entry| range.contains_range(HashRange(entry.stream)));
            (StreamCommand::Merge { stream: range.0 }, parts.collect())
        });
        let seals = Vec::from_iter(
            splits.chain(merges).map(|(command, entries)| self.seal_drained(command, entries)),
        );
        join_all(seals).await.into_iter().collect()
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
