//! The levels in which nodes relay the version reads of one table, so that no node's load grows with the cluster's.
//!
//! The roots read from the voters of the table's log, and every other node from several relays of the level above it.
//! All nodes order each other by the same hash, and a node asks only earlier ones. So reads cannot form a cycle, even
//! while nodes disagree about the cluster's members.

use std::time::Duration;

use restow_types::{NodeId, TableId};

/// Up to this many nodes are all voters, and all are roots.
const MAX_FLAT_NODE_COUNT: usize = 5;
const MIN_ROOT_COUNT: usize = 3;
const MAX_ROOT_COUNT: usize = 8;
/// A level has at most this many times the nodes of the one above it.
const MAX_FAN_OUT: usize = 20;
/// From this many nodes on, voters relay for no other node.
const MIN_SEPARATED_NODE_COUNT: usize = 12;
/// A relay or the log's leader gets one call in this time, from all the readers of the level below it. At 0.3 ms a call,
/// which virtual machines behind a tunnel take, that is three quarters of a core.
const CALL_INTERVAL: Duration = Duration::from_micros(400);
/// In a tree of three levels, a relay gets half as many calls. On 460 nodes, that and the even fan-out raise the sum of
/// the intervals from 13 to 18 ms, but keep one-core roots from saturating; see journal/many-machines.md.
const DEEP_TREE_CALL_INTERVAL: Duration = Duration::from_micros(800);
/// A shorter wait is not worth a call.
const MIN_READ_INTERVAL: Duration = Duration::from_millis(2);
/// A direct read makes up to four calls, which a node with more queries than this does better to share.
const MIN_DIRECT_INTERVAL: Duration = Duration::from_millis(20);

pub(super) struct RelayTree {
    table: TableId,
    /// Sorted by [`compute_rank`].
    nodes: Vec<NodeId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct TreePosition {
    /// The level above, in the order of preference. It is empty for a root.
    pub relays: Vec<NodeId>,
    /// The mean time between the starts of two reads that several callers share.
    pub read_interval: Duration,
    /// The node may ask the voters itself while its queries' reads are this far apart on average.
    pub direct_interval: Duration,
}

/// The finalizer of SplitMix64, which is a bijection. Each table has other roots.
fn compute_rank(table: TableId, node: NodeId) -> u64 {
    let key = u64::from(table.0).wrapping_mul(0x9e37_79b9_7f4a_7c15) ^ u64::from(node.0);
    let key = (key ^ (key >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let key = (key ^ (key >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    key ^ (key >> 31)
}

impl RelayTree {
    pub fn new(table: TableId, mut nodes: Vec<NodeId>, voters: &[NodeId]) -> Self {
        if nodes.len() >= MIN_SEPARATED_NODE_COUNT {
            nodes.retain(|node| !voters.contains(node));
        }
        nodes.sort_unstable_by_key(|node| compute_rank(table, *node));
        Self { table, nodes }
    }

    /// Returns the nodes, the roots first.
    pub fn get_nodes(&self) -> &[NodeId] {
        &self.nodes
    }

    /// `node` need not be one of the tree's.
    pub fn find_position(&self, node: NodeId) -> TreePosition {
        let rank = compute_rank(self.table, node);
        let index = self.nodes.partition_point(|other| compute_rank(self.table, *other) < rank);
        let node_count = self.nodes.len().max(index + 1);
        let root_count = match self.nodes.len() {
            ..=MAX_FLAT_NODE_COUNT => node_count,
            count => ((count / 2).isqrt() + 1).clamp(MIN_ROOT_COUNT, MAX_ROOT_COUNT),
        };
        let is_deep = node_count > root_count * (1 + MAX_FAN_OUT);
        let (fan_out, call_interval) = match is_deep {
            true => (MAX_FAN_OUT.min((node_count / root_count).isqrt() + 1), DEEP_TREE_CALL_INTERVAL),
            false => (MAX_FAN_OUT, CALL_INTERVAL),
        };
        let mut upper_level = 0..0;
        let mut level = 0..root_count;
        while !level.contains(&index) {
            upper_level = level.clone();
            level = level.end..node_count.min(level.end + level.len() * fan_out);
        }
        let mut relays = self.nodes[upper_level].to_vec();
        let relay_count = relays.len().max(1);
        relays.rotate_left(index % relay_count);
        let read_interval = (call_interval * level.len() as u32 / relay_count as u32).max(MIN_READ_INTERVAL);
        let direct_interval = MIN_DIRECT_INTERVAL.max(call_interval * node_count as u32);
        TreePosition { relays, read_interval, direct_interval }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use super::*;

    const TABLE: TableId = TableId(7);

    fn create_tree(node_count: u32, voters: &[NodeId]) -> RelayTree {
        RelayTree::new(TABLE, (1..=node_count).map(NodeId).collect(), voters)
    }

    #[test]
    fn the_leader_and_each_relay_get_a_bounded_rate_of_calls_within_three_levels() {
        for (node_count, expected_root_count, max_wait_ms) in [
            (1, 1, 2),
            (3, 3, 3),
            (5, 5, 4),
            (6, 3, 5),
            (12, 3, 5),
            (40, 5, 5),
            (120, 8, 9),
            (460, 8, 18),
            (1000, 8, 24),
        ] {
            let tree = create_tree(node_count, &[]);
            let mut call_rates: HashMap<Option<NodeId>, f64> = HashMap::new();
            let mut root_count = 0;
            for node in tree.get_nodes() {
                let TreePosition { relays, read_interval, .. } = tree.find_position(*node);
                *call_rates.entry(relays.first().copied()).or_default() += 1.0 / read_interval.as_secs_f64();
                root_count += usize::from(relays.is_empty());
                let path =
                    std::iter::successors(Some(*node), |it| tree.find_position(*it).relays.first().copied());
                let intervals = Vec::from_iter(path.map(|it| tree.find_position(it).read_interval));
                assert!(intervals.len() <= 3);
                assert!(
                    intervals.iter().sum::<Duration>() <= Duration::from_millis(max_wait_ms),
                    "{node_count}"
                );
            }
            assert_eq!(root_count, expected_root_count);
            let max_rate = if node_count > 168 { 1500.0 } else { 3000.0 };
            assert!(call_rates.values().all(|rate| *rate < max_rate), "{node_count}: {call_rates:?}");
        }
    }

    #[test]
    fn a_node_asks_only_earlier_nodes_whatever_members_and_voters_it_knows() {
        let voters = [1, 2, 3, 4, 5].map(NodeId);
        for (node_count, voters) in [(4, &[][..]), (9, &voters), (30, &voters), (30, &[]), (400, &voters)] {
            let tree = create_tree(node_count, voters);
            for node in (1..=500).map(NodeId) {
                let relays = tree.find_position(node).relays;
                assert!(relays.iter().all(|relay| compute_rank(TABLE, *relay) < compute_rank(TABLE, node)));
                assert!(node_count < 30 || relays.iter().all(|relay| !voters.contains(relay)));
            }
        }
    }
}
