//! Keeps an exchange alive on the nodes that have its tasks, and ends it there when the query ends.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use restow_protocol::ConnectionPool;
use restow_protocol::messages::exchange::{EXCHANGE_LEASE, ExchangeId, UpdateExchangeLease};
use restow_types::NodeId;
use tokio::sync::oneshot;

const RENEWAL_INTERVAL: Duration = Duration::from_secs(EXCHANGE_LEASE.as_secs() / 5);

/// Dropping a sender ends the lease on its node.
#[derive(Default)]
pub(super) struct Leases(HashMap<NodeId, oneshot::Sender<()>>);

impl Leases {
    pub fn add_node(&mut self, pool: &Arc<ConnectionPool>, exchange: ExchangeId, node: NodeId) {
        self.0.entry(node).or_insert_with(|| {
            let (sender, receiver) = oneshot::channel();
            tokio::spawn(hold_lease(pool.clone(), exchange, node, receiver));
            sender
        });
    }
}

/// A failed renewal needs no handling: the next read of that node's outputs fails too.
async fn hold_lease(
    pool: Arc<ConnectionPool>,
    exchange: ExchangeId,
    node: NodeId,
    end: oneshot::Receiver<()>,
) {
    let renew_lease = async {
        loop {
            tokio::time::sleep(RENEWAL_INTERVAL).await;
            _ = pool.call(node, &UpdateExchangeLease { exchange, is_ended: false }).await;
        }
    };
    tokio::select! {
        () = renew_lease => {}
        _ = end => {}
    }
    _ = pool.call(node, &UpdateExchangeLease { exchange, is_ended: true }).await;
}
