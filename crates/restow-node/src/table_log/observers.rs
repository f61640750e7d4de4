//! Nodes outside a table's log record how far it has committed, which shows when all its disks are old copies.
//!
//! After a restart of a majority, the log continues only if none of these *observers* knows a later commit.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use restow_protocol::messages::history::ContinueTableLog;
use restow_protocol::messages::table::{RecordLogPosition, TableLogPosition};
use restow_types::{ContentHash, Error, LogPosition, NodeId, Result, TableId, serialize};
use tokio::time::{sleep, timeout};

use super::{TableLog, TableLogService};
use crate::Node;
use crate::history::continue_table_log;

/// The observers that do not change with the table's containers.
const FIXED_OBSERVER_COUNT: usize = 4;
/// With fewer, all of them can be down in a cluster that is otherwise available.
const MIN_AWAITED_OBSERVER_COUNT: usize = 3;
const RECORD_INTERVAL: Duration = Duration::from_secs(1);
const OBSERVER_TIMEOUT: Duration = Duration::from_secs(1);

impl TableLogService {
    /// Returns `None` unless this node has an open replica of the table's log.
    pub fn get_applied_position(&self, table: TableId) -> Option<LogPosition> {
        Some(self.get_log(table).ok()?.get_applied_position())
    }

    pub(super) async fn record_log_position(self: Arc<Self>, request: RecordLogPosition) -> Result<()> {
        match request.is_dropped {
            true => self.node.known_commits.forget_dropped_table(request.position.table),
            false => self.node.known_commits.record_table_position(request.position),
        }
        Ok(())
    }
}

/// Returns a position that has committed.
pub(super) fn get_log_position(log: &TableLog) -> TableLogPosition {
    TableLogPosition {
        table: log.read_applied(|state| state.get_snapshot().id),
        position: log.get_applied_position(),
    }
}

/// Returns the observers, which are outside the log.
fn list_observers(node: &Node, log: &TableLog) -> Vec<NodeId> {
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
    observers.into_iter().filter(|id| !members.contains(id)).collect()
}

/// Tells the observers of each change while this replica leads. Runs until the replica is removed.
pub(super) async fn report_positions(node: &Node, log: &TableLog) -> Result<()> {
    let mut states = log.subscribe_to_state();
    loop {
        log.wait_until_leader().await?;
        let is_dropped = states.borrow_and_update().is_dropped();
        // Only such a record tells a node that its partitions have the rows of a lost history.
        let index_nodes = log.read_applied(|state| state.get_snapshot().global_indexes.list_nodes());
        let request = &RecordLogPosition { position: get_log_position(log), is_dropped };
        let observers =
            BTreeSet::from_iter(list_observers(node, log).into_iter().chain(index_nodes)).into_iter();
        let calls = observers.map(|observer| timeout(OBSERVER_TIMEOUT, node.pool.call(observer, request)));
        tokio::join!(join_all(calls), sleep(RECORD_INTERVAL));
        states.changed().await.map_err(Error::unavailable)?;
    }
}

/// Asks for an incarnation whenever the recovery gate needs one. Runs until the replica is removed.
pub(super) async fn request_incarnations(node: &Node, log: &TableLog) -> Result<()> {
    let start_time = Instant::now();
    let create_request = |last, replicas, voter_sets| {
        let mut awaited_observers = list_observers(node, log);
        if awaited_observers.len() < MIN_AWAITED_OBSERVER_COUNT
            || start_time.elapsed() >= node.config.repair_delay
        {
            awaited_observers.clear();
        }
        let (table, branch) =
            log.read_applied(|state| (state.get_snapshot().id, state.describe_branch(last)));
        ContinueTableLog { table, branch, replicas, voter_sets, awaited_observers }
    };
    continue_table_log(node, log.get_group(), create_request).await
}
