//! Relays version reads, so that the load on a table log's leader does not grow with the number of clients.
//!
//! The leader serves a few readers itself and names a relay to the others. A relay answers each request with a read
//! that it sent to the leader after the request arrived, which keeps promise P3.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use restow_protocol::Caller;
use restow_protocol::messages::table::{RelayTableRead, TableUpdate};
use restow_state::table::TableSnapshot;
use restow_types::{NodeId, Result};

use crate::Node;
use crate::node::CALL_TIMEOUT;

/// The leader serves this many connections in each `READER_WINDOW`.
const MAX_DIRECT_READER_COUNT: usize = 32;
const READER_WINDOW: Duration = Duration::from_secs(1);
/// With `MIN_READ_INTERVAL`, this bounds a table's relayed reads at 8,000 a second.
const MAX_RELAY_COUNT: usize = 32;
pub const MIN_READ_INTERVAL: Duration = Duration::from_millis(4);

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

pub async fn relay_table_read(node: Arc<Node>, request: RelayTableRead) -> Result<Option<TableUpdate>> {
    let snapshot =
        node.get_table(request.table)?.read_snapshot_unless_dropped(Instant::now() + CALL_TIMEOUT).await?;
    Ok(snapshot.map(|snapshot| TableUpdate::new(&snapshot, request.known_version)))
}
