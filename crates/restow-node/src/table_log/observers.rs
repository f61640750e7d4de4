//! Nodes outside a table's log record how far it has committed, which shows when all its disks are old copies.
//!
//! After a restart of a majority, each replica asks these *observers*, and votes only once its log has that position.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::Mutex;
use restow_consensus::NonVotingReason;
use restow_protocol::messages::placement::DescribeCluster;
use restow_protocol::messages::recovery::LogCommit;
use restow_protocol::messages::table::{ReadLogPosition, RecordLogPosition, TableLogPosition};
use restow_protocol::{Router, read_checksummed_file, write_checksummed_file};
use restow_types::{ContentHash, Error, Lineage, LogPosition, NodeId, Record, Result, TableId, serialize};
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::{RETRY_DELAY, TableLog, TableLogService};
use crate::Node;
use crate::container::run_blocking;
use crate::replicas::commit_checks::UnconfirmedCommits;

/// The observers that do not change with the table's containers.
const FIXED_OBSERVER_COUNT: usize = 4;
/// With fewer, all of them can be down in a cluster that is otherwise available.
const MIN_AWAITED_OBSERVER_COUNT: usize = 3;
const RECORD_INTERVAL: Duration = Duration::from_secs(1);
const OBSERVER_TIMEOUT: Duration = Duration::from_secs(1);

/// The greatest position that this node has heard of, for each lineage of each table's log.
#[derive(Default)]
pub struct TableLogPositions {
    positions: Mutex<BTreeMap<(TableId, Lineage), LogPosition>>,
    /// For each table, the greatest position when this run of the node last acknowledged an append to it.
    append_positions: Mutex<BTreeMap<TableId, LogPosition>>,
    has_change: Notify,
    pub unconfirmed_commits: UnconfirmedCommits,
}

#[derive(Serialize, Deserialize)]
struct StoredPositions {
    positions: Vec<TableLogPosition>,
}

impl Record for StoredPositions {
    const NAME: &'static str = "the positions of table logs";
    type V1 = Self;
}

impl TableLogPositions {
    pub fn start_service(node: &Arc<Node>, router: &mut Router) {
        let path = node.container_directory.with_file_name("table-logs.json");
        // The other observers have the same facts.
        if let Ok(StoredPositions { positions }) = read_checksummed_file(&path) {
            for position in positions {
                node.table_log_positions.record_in_memory(position);
                node.table_log_positions.unconfirmed_commits.add_commit(position.into());
            }
        }
        let writer = Arc::clone(node);
        tokio::spawn(async move { writer.table_log_positions.store_changes(path).await });
        router.register(node, async |node: Arc<Node>, request: RecordLogPosition| {
            let observations = &node.table_log_positions;
            observations.record_in_memory(request.position);
            if request.is_dropped {
                observations.positions.lock().retain(|(table, _), _| *table != request.position.table);
                observations.append_positions.lock().remove(&request.position.table);
            }
            observations.has_change.notify_one();
            Result::<()>::Ok(())
        });
        router.register(
            node,
            async |node: Arc<Node>, ReadLogPosition { table, lineage }: ReadLogPosition| {
                let positions = node.table_log_positions.positions.lock();
                Result::<_>::Ok(positions.get(&(table, lineage)).copied().unwrap_or_default())
            },
        );
    }

    pub fn record_in_memory(&self, TableLogPosition { table, lineage, position }: TableLogPosition) {
        let mut positions = self.positions.lock();
        let known = positions.entry((table, lineage)).or_default();
        if known.term != position.term {
            // The later term may have begun from old disks.
            let earlier = TableLogPosition { table, lineage, position: position.min(*known) };
            self.unconfirmed_commits.add_commit(earlier.into());
        }
        *known = position.max(*known);
    }

    /// Called once a client's append to `table` has been published.
    pub fn record_append(&self, table: TableId) {
        let lineages = (table, Lineage(0))..=(table, Lineage(u64::MAX));
        let position = self.positions.lock().range(lineages).map(|(_, position)| *position).max();
        self.append_positions.lock().extend(position.map(|position| (table, position)));
    }

    pub fn get_append_positions(&self) -> BTreeMap<TableId, LogPosition> {
        self.append_positions.lock().clone()
    }

    /// Returns the latest commit of each lineage, and the unconfirmed ones.
    pub fn list_commits(&self) -> BTreeSet<LogCommit> {
        let positions = self.positions.lock().clone().into_iter();
        let latest = positions
            .map(|((table, lineage), position)| TableLogPosition { table, lineage, position }.into());
        latest.chain(self.unconfirmed_commits.list_commits()).collect()
    }

    async fn store_changes(&self, path: PathBuf) {
        loop {
            self.has_change.notified().await;
            let positions =
                self.list_commits().into_iter().filter_map(|LogCommit { group, lineage, position }| {
                    Some(TableLogPosition { table: group.get_table()?, lineage, position })
                });
            let stored = StoredPositions { positions: positions.collect() };
            let path = path.clone();
            if let Err(error) = run_blocking(move || write_checksummed_file(&path, &stored)).await {
                tracing::debug!("cannot store the positions of table logs: {error}");
            }
            sleep(RECORD_INTERVAL).await;
        }
    }
}

impl TableLogService {
    /// Returns `None` unless this node has an open replica of the table's log.
    pub fn get_applied_position(&self, table: TableId) -> Option<TableLogPosition> {
        Some(get_log_position(&*self.get_log(table).ok()?))
    }
}

/// Returns a position that has committed.
pub(super) fn get_log_position(log: &TableLog) -> TableLogPosition {
    let position = log.get_applied_position();
    let (table, lineage) = log.read_applied(|state| (state.get_snapshot().id, state.get_snapshot().lineage));
    TableLogPosition { table, lineage, position }
}

/// Returns the observers outside the log, and the replicas of the log that hear of it as leaders of containers.
fn list_observers(node: &Node, log: &TableLog) -> (Vec<NodeId>, Vec<NodeId>) {
    let members = log.get_group().get_status().membership.get_nodes();
    let (table, mut observers): (_, BTreeSet<NodeId>) = log.read_applied(|state| {
        let snapshot = state.get_snapshot();
        let open_entries = snapshot.containers.iter().filter(|entry| !entry.publication.is_sealed);
        (snapshot.id, open_entries.flat_map(|entry| entry.replicas.clone()).collect())
    });
    let nodes = node.pool.list_nodes().into_iter().map(|entry| entry.id);
    let mut others = Vec::from_iter(nodes.filter(|id| !members.contains(id) && !node.pool.is_removed(*id)));
    others.sort_by_cached_key(|id| ContentHash::compute(&serialize(&(table, id))).0);
    observers.extend(others.into_iter().take(FIXED_OBSERVER_COUNT));
    observers.into_iter().partition(|id| !members.contains(id))
}

/// Tells the observers of each change while this replica leads. Runs until the replica is removed.
pub(super) async fn report_positions(node: &Node, log: &TableLog) -> Result<()> {
    let mut states = log.subscribe_to_state();
    loop {
        log.wait_until_leader().await?;
        let is_dropped = states.borrow_and_update().is_dropped();
        let request = &RecordLogPosition { position: get_log_position(log), is_dropped };
        let observers = list_observers(node, log).0.into_iter();
        let calls = observers.map(|observer| timeout(OBSERVER_TIMEOUT, node.pool.call(observer, request)));
        tokio::join!(join_all(calls), sleep(RECORD_INTERVAL));
        states.changed().await.map_err(Error::unavailable)?;
    }
}

/// A node that the directory has drained, or knows to be dead, is not worth waiting for.
async fn has_no_observer_in_service(node: &Node, observers: &[NodeId]) -> bool {
    let Ok(description) = node.call_directory(&DescribeCluster).await else { return false };
    let mut entries = description.nodes.iter().filter(|entry| observers.contains(&entry.info.id));
    !entries.any(|entry| entry.keeps_replicas())
}

/// Asks the observers whenever the recovery gate needs them. Runs until the replica is removed.
pub(super) async fn collect_positions(node: &Node, log: &TableLog) -> Result<()> {
    let group = log.get_group();
    let mut statuses = group.subscribe_to_status();
    let start_time = Instant::now();
    loop {
        let is_due = statuses.wait_for(|it| it.non_voting_reason == Some(NonVotingReason::AwaitingObservers));
        is_due.await.map(drop).map_err(Error::unavailable)?;
        let TableLogPosition { table, lineage, .. } = get_log_position(log);
        let read_position = async |observer: &NodeId| {
            let request = ReadLogPosition { table, lineage };
            timeout(OBSERVER_TIMEOUT, node.pool.call(*observer, &request)).await.ok()?.ok()
        };
        let (outside, inside) = list_observers(node, log);
        let answers = join_all(outside.iter().chain(&inside).map(read_position)).await;
        if answers[..outside.len()].iter().any(Option::is_some)
            || outside.len() < MIN_AWAITED_OBSERVER_COUNT
            || start_time.elapsed() >= node.config.repair_delay
            || has_no_observer_in_service(node, &outside).await
        {
            group.report_observation(answers.into_iter().flatten().max().unwrap_or_default());
        }
        sleep(RETRY_DELAY).await;
    }
}
