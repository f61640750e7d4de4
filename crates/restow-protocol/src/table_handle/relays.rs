//! Version reads through relays: for a node the level above it, and for a client those that the table's log has named.
//!
//! A slow relay usually means a busy leader, so the reader turns to other relays. If all readers turned to the leader
//! instead, they would keep it too busy to answer; see journal/scaling.md.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use restow_types::NodeId;

use super::call_history::{CallHistory, Preference};
use super::hedged_calls::CallPlan;
use crate::ConnectionPool;
use crate::messages::table::{RelayTableRead, RelayedUpdate};

const SNAPSHOT_HEDGE_DELAY: Duration = Duration::from_secs(3);
/// A node spreads its reads over this many relays.
const MAX_CANDIDATE_COUNT: usize = 12;
/// One read asks at most this many.
const MAX_ASKED_COUNT: usize = 4;

pub(super) struct Relays {
    state: Mutex<RelayState>,
    history: Arc<CallHistory>,
}

#[derive(Default)]
struct RelayState {
    /// In the order of preference.
    nodes: Vec<NodeId>,
    renewal_time: Option<Instant>,
    last_relay: Option<NodeId>,
}

impl Relays {
    pub fn new(preference: Preference) -> Self {
        Self { state: Mutex::default(), history: CallHistory::new(preference) }
    }

    pub fn is_empty(&self) -> bool {
        self.state.lock().nodes.is_empty()
    }

    /// Returns the relay that answered last, if relays are in use.
    pub fn get_last_relay(&self) -> Option<NodeId> {
        self.state.lock().last_relay
    }

    pub fn replace_nodes(&self, nodes: Vec<NodeId>) {
        *self.state.lock() = RelayState { nodes, renewal_time: Some(Instant::now()), last_relay: None };
    }

    /// Returns `true` once in each `period`.
    pub fn claim_renewal(&self, period: Duration) -> bool {
        let renewal_time = &mut self.state.lock().renewal_time;
        let is_due = renewal_time.is_none_or(|time| time.elapsed() >= period);
        if is_due {
            *renewal_time = Some(Instant::now());
        }
        is_due
    }

    pub fn list_reachable_nodes(&self, pool: &ConnectionPool) -> Vec<NodeId> {
        let count = match self.history.preference {
            Preference::Sticky => MAX_ASKED_COUNT,
            Preference::LowLatency => MAX_CANDIDATE_COUNT,
        };
        let state = self.state.lock();
        state.nodes.iter().copied().filter(|node| !pool.is_suspected(*node)).take(count).collect()
    }

    /// Returns the first response, or `None` once every attempt has failed.
    pub async fn read_update(
        &self,
        pool: &Arc<ConnectionPool>,
        request: RelayTableRead,
    ) -> Option<Option<RelayedUpdate>> {
        let mut nodes = self.list_reachable_nodes(pool);
        match self.history.preference {
            Preference::Sticky => self.history.sort_nodes(pool, &mut nodes),
            Preference::LowLatency => self.history.spread_nodes(pool, &mut nodes),
        }
        nodes.truncate(MAX_ASKED_COUNT);
        let hedge_delay =
            request.known_version.map_or(SNAPSHOT_HEDGE_DELAY, |_| self.history.get_hedge_delay());
        let plan = CallPlan { nodes, first_count: 1, hedge_count: 1, hedge_delay };
        let request = Arc::new(request);
        let call_node = |node| {
            let pool = pool.clone();
            let request = request.clone();
            async move { pool.call(node, &*request).await.ok() }
        };
        let decide = |node, response| {
            self.state.lock().last_relay = Some(node);
            Some(response)
        };
        plan.call_nodes(pool, &self.history, call_node, decide).await
    }
}
