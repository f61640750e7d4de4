//! A client's claim to the next change of a table.

use std::sync::Arc;
use std::time::{Duration, Instant};

use restow_protocol::TableHandle;
use restow_protocol::messages::change::{CHANGE_TURN_RENEWAL_INTERVAL, ClaimChangeTurn, UpdateChangeTurn};
use restow_types::{Result, TableId};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use crate::Client;

/// A claim that is not renewed or ended only delays other changes, so neither is worth a long wait.
const UPDATE_TIMEOUT: Duration = Duration::from_secs(1);

/// Dropping it ends the turn in the background.
pub(crate) struct ChangeTurn {
    /// Every table version that is read from now on has at least this many changes.
    pub change_count: u64,
    renewal_task: JoinHandle<()>,
    /// Dropping it makes the renewal task end the claim.
    renewal_guard: oneshot::Sender<()>,
}

impl ChangeTurn {
    /// Waits until the changes that have asked earlier have ended.
    pub async fn claim(client: &Client, table: TableId) -> Result<Self> {
        let handle = client.get_table_handle(table)?;
        let request = ClaimChangeTurn { table, claimant: rand::random() };
        let (renewal_guard, guard_dropped) = oneshot::channel();
        let renewal_task = tokio::spawn(renew_claim(handle.clone(), request.claimant, guard_dropped));
        let wait_for_turn = async {
            loop {
                if let Some(change_count) = handle.call_leader(&request, client.get_call_deadline()).await? {
                    return Ok(change_count);
                }
            }
        };
        Ok(Self {
            change_count: client.run_until_deadline(wait_for_turn).await?,
            renewal_task,
            renewal_guard,
        })
    }

    /// Lets the next change start at once, even if this process exits now.
    pub async fn end(self) {
        drop(self.renewal_guard);
        _ = tokio::time::timeout(UPDATE_TIMEOUT, self.renewal_task).await;
    }
}

async fn renew_claim(handle: Arc<TableHandle>, claimant: u64, mut guard_dropped: oneshot::Receiver<()>) {
    let mut request = UpdateChangeTurn { table: handle.get_location().id, claimant, is_ended: false };
    while !request.is_ended {
        request.is_ended =
            tokio::time::timeout(CHANGE_TURN_RENEWAL_INTERVAL, &mut guard_dropped).await.is_ok();
        _ = handle.call_leader(&request, Instant::now() + UPDATE_TIMEOUT).await;
    }
}
