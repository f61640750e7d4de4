//! Finds the nodes whose answers are often late, because their cores are saturated or their host takes them away.
//!
//! An append passes its container's leader about ten times, so the worst machine that leads sets the appends' p99.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use restow_types::NodeId;

/// About as many seconds of probes.
const SAMPLE_COUNT: usize = 24;
/// A node is slow if its mean delay exceeds twice the median node's by this much.
const MIN_EXCESS_DELAY: Duration = Duration::from_millis(2);
/// In a smaller cluster, the other nodes' share of the new containers would grow too much.
pub const MIN_NODE_COUNT: usize = 20;
const MAX_SLOW_NODE_DIVISOR: usize = 4;

/// The durations of each node's latest probes.
#[derive(Default)]
pub struct ProbeHistory(HashMap<NodeId, VecDeque<Duration>>);

impl ProbeHistory {
    pub fn record_probe(&mut self, node: NodeId, duration: Duration) {
        let durations = self.0.entry(node).or_default();
        durations.truncate(SAMPLE_COUNT - 1);
        durations.push_front(duration);
    }

    /// A delay counts from the node's fastest probe, so that a distant node is not a slow one.
    pub fn list_slow_nodes(&self, nodes: &[NodeId]) -> Vec<NodeId> {
        let compute_mean_delay = |node: &NodeId| {
            let durations = self.0.get(node)?;
            let mean_duration = durations.iter().sum::<Duration>() / durations.len() as u32;
            Some((mean_duration - *durations.iter().min()?, *node))
        };
        let mut delays = Vec::from_iter(nodes.iter().filter_map(compute_mean_delay));
        if delays.len() < MIN_NODE_COUNT {
            return Vec::new();
        }
        delays.sort_unstable();
        let max_delay = 2 * delays[delays.len() / 2].0 + MIN_EXCESS_DELAY;
        let slowest = delays.iter().rev().take(delays.len() / MAX_SLOW_NODE_DIVISOR);
        slowest.filter(|(delay, _)| *delay > max_delay).map(|(_, node)| *node).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_is_slow_while_its_probes_vary_more_than_the_others() {
        let nodes = Vec::from_iter((0..40).map(NodeId));
        let mut history = ProbeHistory::default();
        let mut run_probes = |get_milliseconds: fn(u32, usize) -> u64| {
            for (node, round) in
                nodes.iter().flat_map(|node| (0..SAMPLE_COUNT).map(move |round| (node, round)))
            {
                history.record_probe(*node, Duration::from_millis(get_milliseconds(node.0, round)));
            }
            assert_eq!(history.list_slow_nodes(&nodes[..MIN_NODE_COUNT - 1]), []);
            history.list_slow_nodes(&nodes)
        };
        assert_eq!(run_probes(|node, round| if node == 7 && round % 4 == 0 { 30 } else { 2 }), [NodeId(7)]);
        assert_eq!(run_probes(|node, _| if node < 10 { 80 } else { 2 }), [], "some nodes are distant");
        assert_eq!(run_probes(|_, round| if round % 4 == 0 { 300 } else { 2 }), [], "the prober is slow");
        assert_eq!(run_probes(|node, round| if node < 19 && round == 0 { 300 } else { 2 }).len(), 10);
    }
}
