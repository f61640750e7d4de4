//! Lets a node whose queue is unusually long leave a read to another, before it has done any work.
//!
//! Each of many clients learns a node's load late, so they move to and from it together. The node knows its queue, and a
//! redirect costs one small call. See journal/query-tail.md.

use std::time::{Duration, Instant};

use restow_types::NodeId;

use crate::ConnectionPool;

/// A smaller gain is not worth a round trip.
const MIN_REDIRECT_GAIN: Duration = Duration::from_millis(10);

/// The node that gets a read if the first one is busy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SpareNode {
    pub node: NodeId,
    /// The first node is busy if the read would wait longer there.
    pub max_queue_delay: Duration,
}

impl ConnectionPool {
    /// Returns the best of `candidates`, or `None` if all are suspected or have been late.
    ///
    /// The limit follows the duration of recent reads, so few are redirected when all nodes are equally loaded.
    pub fn choose_spare_node(&self, candidates: impl Iterator<Item = NodeId>) -> Option<SpareNode> {
        let now = Instant::now();
        let (node, load) = candidates
            .map(|node| (node, self.loads.get_state(node)))
            .filter(|(node, load)| !load.is_skipped() && !self.is_suspected(*node))
            .min_by_key(|(_, load)| load.estimate_latency(now))?;
        let expected_delay = load.estimate_queue_delay(now).max(self.loads.get_usual_duration(now));
        Some(SpareNode { node, max_queue_delay: expected_delay + MIN_REDIRECT_GAIN })
    }
}
