//! Relays version reads, so that the load on a table log's leader does not grow with the number of clients.
//!
//! The leader serves a few readers itself and names a relay to the others. A relay answers each request with a read
//! that it sent to the leader after the request arrived, which keeps promise P3.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use restow_protocol::messages::table::{RelayTableRead, TableUpdate};
use restow_protocol::{Caller, Router};
use restow_state::table::TableSnapshot;
use restow_types::{NodeId, Result, TableId};

use crate::Node;
use crate::node::CALL_TIMEOUT;

/// The leader serves this many connections in each `READER_WINDOW`.
const MAX_DIRECT_READER_COUNT: usize = 32;
const READER_WINDOW: Duration = Duration::from_secs(1);
/// With `MIN_READ_INTERVAL`, this bounds a table's relayed reads at 8,000 a second.
const MAX_RELAY_COUNT: usize = 32;
const MIN_READ_INTERVAL: Duration = Duration::from_millis(4);

/// The connections that have read versions from this node lately.
pub struct DirectReaders(Mutex<(Instant, HashSet<u64>)>);

impl Default for DirectReaders {
    fn default() -> Self {
        Self(Mutex::new((Instant::now(), HashSet::new())))
    }
}

impl DirectReaders {
    /// Returns the relay that `caller` should use, or `None` if this node should serve it.
    pub fn choose_relay(&self, caller: &Caller, snapshot: &TableSnapshot) -> Option<NodeId> {
        if caller.node.is_some() || self.admit_reader(caller.connection_id) {
            return None;
        }
        // These nodes know the table, and stay the same as it grows.
        let entries = snapshot.containers.iter().filter(|entry| entry.publication.statistics.row_count > 0);
        entries.flat_map(|entry| &entry.replicas).take(MAX_RELAY_COUNT).choose(&mut rand::rng()).copied()
    }

    fn admit_reader(&self, connection_id: u64) -> bool {
        let (window_start, readers) = &mut *self.0.lock();
        if window_start.elapsed() >= READER_WINDOW {
            *window_start = Instant::now();
            readers.clear();
        }
        readers.contains(&connection_id)
            || (readers.len() < MAX_DIRECT_READER_COUNT && readers.insert(connection_id))
    }
}

struct RelayedRead {
    send_time: Instant,
    /// `None` for a dropped table.
    snapshot: Option<Arc<TableSnapshot>>,
}

pub struct VersionRelay {
    node: Arc<Node>,
    latest_reads: Mutex<HashMap<TableId, Arc<tokio::sync::Mutex<Option<RelayedRead>>>>>,
}

impl VersionRelay {
    pub fn new(node: Arc<Node>) -> Arc<Self> {
        Arc::new(Self { node, latest_reads: Mutex::default() })
    }

    pub fn register_handlers(self: &Arc<Self>, router: &mut Router) {
        router.register(self, Self::relay_table_read);
    }

    async fn relay_table_read(self: Arc<Self>, request: RelayTableRead) -> Result<Option<TableUpdate>> {
        let snapshot = self.read_snapshot(request.table).await?;
        Ok(snapshot.map(|snapshot| TableUpdate::new(&snapshot, request.known_version)))
    }

    async fn read_snapshot(&self, table: TableId) -> Result<Option<Arc<TableSnapshot>>> {
        let arrival_time = Instant::now();
        let handle = self.node.get_table(table)?;
        let latest_read = self.latest_reads.lock().entry(table).or_default().clone();
        let mut latest_read = latest_read.lock().await;
        match &*latest_read {
            Some(read) if read.send_time > arrival_time => return Ok(read.snapshot.clone()),
            Some(read) if read.send_time.elapsed() < MIN_READ_INTERVAL => {
                tokio::time::sleep_until((read.send_time + MIN_READ_INTERVAL).into()).await;
            }
            _ => {}
        }
        let send_time = Instant::now();
        let snapshot = handle.read_snapshot_unless_dropped(send_time + CALL_TIMEOUT).await?;
        *latest_read = Some(RelayedRead { send_time, snapshot: snapshot.clone() });
        Ok(snapshot)
    }
}
