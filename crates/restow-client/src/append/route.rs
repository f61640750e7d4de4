//! Reads only the route of one append. The changes of a table with many write streams are as many container entries,
//! and sending them to every producer saturated the table log's leader.

use std::time::{Duration, Instant};

use restow_protocol::messages::streams::{AppendRoute, ReadAppendRoute};
use restow_types::TableId;

use crate::Client;

/// Further appends of one client share version reads.
pub(crate) const MAX_CONCURRENT_ROUTE_READS: usize = 4;
/// A version read then takes over, which also notices that the table has lost its name.
const ROUTE_READ_TIMEOUT: Duration = Duration::from_millis(500);

impl Client {
    /// The read is linearizable. Returns `None` if the caller must read the table's version instead.
    pub(crate) async fn read_append_route(&self, table: TableId, routing_key: &str) -> Option<AppendRoute> {
        let _permit = self.shared.route_read_permits.try_acquire().ok()?;
        let request = ReadAppendRoute { table, routing_key: routing_key.to_owned() };
        let deadline = self.get_call_deadline().min(Instant::now() + ROUTE_READ_TIMEOUT);
        self.get_table_handle(table).ok()?.call_leader(&request, deadline).await.ok()?
    }
}
