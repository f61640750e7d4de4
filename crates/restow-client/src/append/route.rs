//! Reads the append view of a table: its definition and its open containers.
//!
//! A whole snapshot has about 1.5 KB for each container, and every append changes one. Producers that read it, at their
//! start or after a pause, saturated the table log's leader.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use restow_protocol::messages::streams::ReadAppendRoute;
use restow_protocol::{Channel, TableHandle};
use restow_types::{Error, NodeId, Result, TableId};
use tokio::sync::Semaphore;

use crate::{Client, TableSnapshot};

/// Further appends of one client to one table share the next reads.
const MAX_CONCURRENT_READ_COUNT: usize = 2;

#[derive(Default)]
pub(crate) struct AppendViews(Mutex<HashMap<TableId, Arc<ViewReader>>>);

struct ViewReader {
    permits: Semaphore,
    latest_read: Mutex<Option<ViewRead>>,
}

#[derive(Clone)]
struct ViewRead {
    start_time: Instant,
    view: Arc<TableSnapshot>,
    next_leaders: Vec<NodeId>,
}

impl AppendViews {
    /// Returns the result of the latest read, which may be stale.
    pub fn find_cached_view(&self, table: TableId) -> Option<Arc<TableSnapshot>> {
        Some(self.0.lock().get(&table)?.latest_read.lock().as_ref()?.view.clone())
    }

    fn get_reader(&self, table: TableId) -> Arc<ViewReader> {
        let create_reader = || {
            Arc::new(ViewReader {
                permits: Semaphore::new(MAX_CONCURRENT_READ_COUNT),
                latest_read: Mutex::default(),
            })
        };
        self.0.lock().entry(table).or_insert_with(create_reader).clone()
    }
}

impl Client {
    /// Returns the current append view of a table that this client has read before, even if its name was reused.
    pub(crate) async fn refresh_append_view(&self, table: TableId) -> Result<Arc<TableSnapshot>> {
        let handle = self.get_table_handle(table)?;
        self.read_append_view(&handle).await?.ok_or_else(|| handle.create_dropped_error())
    }

    /// Returns the result of a linearizable read that starts after this call, or `None` for a dropped table.
    pub(crate) async fn read_append_view(&self, handle: &TableHandle) -> Result<Option<Arc<TableSnapshot>>> {
        let table = handle.get_location().id;
        let arrival_time = Instant::now();
        let deadline = self.get_call_deadline();
        let reader = self.shared.append_views.get_reader(table);
        let _permit = tokio::time::timeout_at(deadline.into(), reader.permits.acquire())
            .await
            .map_err(|_| Error::unavailable(format!("timed out waiting for the log of table {table}")))?;
        let known = reader.latest_read.lock().clone();
        if let Some(read) = known.as_ref().filter(|read| read.start_time > arrival_time) {
            return Ok(Some(read.view.clone()));
        }
        let start_time = Instant::now();
        let known_view = known.as_ref().map(|read| &*read.view);
        let request = ReadAppendRoute { table, known_versions: known_view.map(Into::into) };
        let Some(mut routes) = handle.call_leader(&request, deadline).await? else {
            self.shared.append_views.0.lock().remove(&table);
            return Ok(None);
        };
        let next_leaders = std::mem::take(&mut routes.next_leaders);
        let view = Arc::new(routes.into_view(table, known_view)?);
        // A producer's first append may be its only one.
        let next_leaders = known.map_or(Vec::new(), |known| {
            next_leaders
                .iter()
                .filter(|it| !known.next_leaders.contains(it))
                .for_each(|it| self.connect_ahead(*it));
            next_leaders
        });
        let mut latest_read = reader.latest_read.lock();
        if latest_read.as_ref().is_none_or(|read| read.start_time < start_time) {
            *latest_read = Some(ViewRead { start_time, view: view.clone(), next_leaders });
        }
        Ok(Some(view))
    }

    fn connect_ahead(&self, node: NodeId) {
        let pool = self.get_pool().clone();
        tokio::spawn(async move { pool.wait_for_connection(node, Channel::Append).await });
    }
}
