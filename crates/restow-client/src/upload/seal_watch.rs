//! Moves an append to the next container when its own cannot commit, or cannot report its seal.

use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use restow_protocol::messages::table::CheckOpenContainer;
use restow_types::ContainerKey;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::Client;

/// While a step makes no progress, the table log is asked this often.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const CHECK_TIMEOUT: Duration = Duration::from_secs(10);
/// After a burst of this many, a client's checks of all containers are this far apart.
const MAX_BURST_CHECK_COUNT: u32 = 32;
const MIN_CHECK_SPACING: Duration = Duration::from_millis(250);

/// Bounds a client's checks. When the table log is slow, the appends to all containers wait, and would keep it slow.
#[derive(Default)]
pub(crate) struct SealCheckPacer {
    /// When the checks so far would have ended at one in each [`MIN_CHECK_SPACING`].
    end_time: Mutex<Option<Instant>>,
}

impl SealCheckPacer {
    /// Waits in arrival order. A cancelled wait takes no turn.
    async fn wait_for_turn(&self) {
        let mut end_time = self.end_time.lock().await;
        let now = Instant::now();
        let next_time = end_time.map_or(now, |time| time.max(now)) + MIN_CHECK_SPACING;
        let delay = (next_time - now).saturating_sub(MAX_BURST_CHECK_COUNT * MIN_CHECK_SPACING);
        if !delay.is_zero() {
            sleep_until(now + delay).await;
        }
        *end_time = Some(next_time);
    }
}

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
            self.get_table_handle(table)?.call_leader(&request, (Instant::now() + CHECK_TIMEOUT).into()).await
        };
        loop {
            self.shared.seal_check_pacer.wait_for_turn().await;
            let next_check = sleep(CHECK_INTERVAL);
            if check_container().await == Ok(true) {
                return;
            }
            next_check.await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn checks_after_a_burst_are_spaced_and_cancelled_ones_take_no_turn() {
        let pacer = SealCheckPacer::default();
        let start_time = Instant::now();
        let has_turn = |_: &u32| pacer.wait_for_turn().now_or_never().is_some();
        let turn_count = (0..2 * MAX_BURST_CHECK_COUNT).filter(has_turn).count() as u32;
        assert!(turn_count >= MAX_BURST_CHECK_COUNT);
        let end_time = pacer.end_time.lock().await.unwrap();
        assert!(end_time <= Instant::now() + MAX_BURST_CHECK_COUNT * MIN_CHECK_SPACING);
        pacer.wait_for_turn().await;
        assert!(start_time.elapsed() >= (turn_count + 1 - MAX_BURST_CHECK_COUNT) * MIN_CHECK_SPACING);
    }
}
