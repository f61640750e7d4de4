//! When a call that is still running is sent to another node too.

use std::time::{Duration, Instant};

use restow_types::NodeId;
use tokio::time::sleep;

use crate::ConnectionPool;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hedge {
    /// Only once the node has missed a ping. For calls whose duration grows with their size.
    IfUnresponsive,
    /// Also after this delay. For calls whose duplicate costs next to nothing.
    After(Duration),
    /// Also after this delay plus the node's queue, while the pool's budget of hedges lasts. The delay grows to the
    /// time that the call has taken so far, so an overload causes few duplicates.
    WithinBudget(Duration),
}

impl ConnectionPool {
    /// Completes when the call that began at `start_time` and is running on `node` is due for a hedge.
    pub async fn wait_for_hedge(&self, hedge: Hedge, node: NodeId, start_time: Instant) {
        let queue_delay_factor = self.get_load_config().hedge.queue_delay_factor;
        let queue_delay = self.loads.get_state(node).get_expected_wait(Instant::now());
        // When all nodes are slow, hedges and pings would only slow them more.
        let min_delay = match hedge {
            Hedge::WithinBudget(_) => self.loads.get_usual_duration(Instant::now()) * queue_delay_factor,
            Hedge::IfUnresponsive | Hedge::After(_) => Duration::ZERO,
        };
        let wait_until_late = async {
            match hedge {
                Hedge::IfUnresponsive => std::future::pending().await,
                Hedge::After(delay) => sleep(delay).await,
                Hedge::WithinBudget(delay) => {
                    let delay = delay + queue_delay.saturating_mul(queue_delay_factor);
                    sleep(delay.max(min_delay).max(start_time.elapsed())).await;
                    while !self.loads.hedge_budget.try_spend(Instant::now()) {
                        sleep(start_time.elapsed()).await;
                    }
                }
            }
        };
        // A hedge that wins pings the late node. A ping for every late call would double an overload's requests.
        let sends_pings = !matches!(hedge, Hedge::WithinBudget(_));
        tokio::select! {
            biased;
            _ = self.wait_for_missed_ping(node, queue_delay.max(min_delay), sends_pings) => {}
            () = wait_until_late => {}
        }
    }

    /// Notes that a hedge has answered before `node`, whose read has taken `duration` so far.
    pub fn report_late_node(&self, node: NodeId, duration: Duration) {
        if !self.peers.congestion.is_congested() {
            self.loads.record_late_read(node, duration, Instant::now());
            self.peers.probe_node(node);
        }
    }
}
