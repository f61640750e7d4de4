//! Moves an append to the next container when its own cannot commit, or cannot report its seal.

use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::BoxFuture;
use restow_protocol::messages::table::CheckOpenContainer;
use restow_types::ContainerKey;
use tokio::time::sleep;

use crate::Client;

/// While a step makes no progress, the table log is asked this often.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const CHECK_TIMEOUT: Duration = Duration::from_secs(10);

/// Keeps one [`Client::wait_for_seal`] across the attempts of a step, each of which can fail before its first check.
pub(super) struct SealWatch {
    /// `None` for an upload that cannot move to another container.
    client: Option<Client>,
    watch: Option<(ContainerKey, BoxFuture<'static, ()>)>,
}

impl SealWatch {
    pub fn new(client: &Client, can_move: bool) -> Self {
        Self { client: can_move.then(|| client.clone()), watch: None }
    }

    pub async fn wait_for_seal(&mut self, key: ContainerKey) {
        let Some(client) = &self.client else { return std::future::pending().await };
        self.watch.take_if(|(watched_key, _)| *watched_key != key);
        let create_watch = || {
            let client = client.clone();
            (key, async move { client.wait_for_seal(key).await }.boxed())
        };
        self.watch.get_or_insert_with(create_watch).1.as_mut().await;
        self.watch = None;
    }
}

impl Client {
    /// Completes once the container is sealed. The checks make the table log seal it if it cannot commit.
    pub(crate) async fn wait_for_seal(&self, key: ContainerKey) {
        sleep(CHECK_INTERVAL).await;
        let client = self.clone();
        self.shared.seal_polls.join_loop(key, async move { client.poll_until_sealed(key).await }).await;
    }

    async fn poll_until_sealed(&self, ContainerKey { table, container }: ContainerKey) {
        // Other appends share the loop, so it ignores this client's deadline.
        let check_container = async || {
            let request = CheckOpenContainer { table, container };
            self.get_table_handle(table)?.call_leader(&request, Instant::now() + CHECK_TIMEOUT).await
        };
        loop {
            let next_check = sleep(CHECK_INTERVAL);
            if check_container().await == Ok(true) {
                return;
            }
            next_check.await;
        }
    }
}
