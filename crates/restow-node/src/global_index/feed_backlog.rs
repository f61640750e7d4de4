//! Decides whether the upkeep of a table's indexes is overloaded, which is the only reason for an append to wait for it.
//!
//! A node is **behind** while it reports congestion, or has more than its share of unacknowledged parts. A node that is
//! slow or faulty looks just like that, so appends wait only while most nodes are behind (invariant I12). It does no I/O.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use restow_types::{NodeId, TableId};

/// Appends wait at this share of the bytes at which parts are dropped.
const BACKPRESSURE_DIVISOR: usize = 4;
/// Working nodes catch up within this time once appends wait. After it, most are faulty, and appends pass them.
const MAX_OVERLOAD_DURATION: Duration = Duration::from_secs(5);
/// An older report is not passed on. A node that has stopped sending would otherwise repeat its last ones for ever.
const MAX_FORWARDED_REPORT_AGE: Duration = Duration::from_secs(1);

pub(super) struct FeedBacklog {
    max_bytes: usize,
    /// By destination. `None` has the blocks that this node has yet to split.
    byte_counts: HashMap<Option<NodeId>, usize>,
    /// Of the parts.
    total_bytes: usize,
    /// For each link, the congested nodes that its last response has named, if any, and the time of that response.
    reports: HashMap<NodeId, (Vec<NodeId>, Instant)>,
}

impl FeedBacklog {
    pub fn new(max_bytes: usize) -> Self {
        Self { max_bytes, byte_counts: HashMap::new(), total_bytes: 0, reports: HashMap::new() }
    }

    /// Returns false if `destination` has as many bytes as are free, so that it cannot displace the parts of others.
    pub fn add_bytes(&mut self, destination: Option<NodeId>, byte_count: usize) -> bool {
        let own_bytes = self.byte_counts.entry(destination).or_default();
        let free_bytes =
            self.max_bytes.saturating_sub(if destination.is_some() { self.total_bytes } else { 0 });
        let has_room = *own_bytes == 0 || *own_bytes < free_bytes;
        if has_room {
            *own_bytes += byte_count;
            self.total_bytes += destination.map_or(0, |_| byte_count);
        }
        has_room
    }

    pub fn remove_bytes(&mut self, destination: Option<NodeId>, byte_count: usize) {
        *self.byte_counts.entry(destination).or_default() -= byte_count;
        self.total_bytes -= destination.map_or(0, |_| byte_count);
    }

    pub fn record_report(&mut self, link: NodeId, congested_nodes: Vec<NodeId>, now: Instant) {
        match congested_nodes.is_empty() {
            true => self.reports.remove(&link),
            false => self.reports.insert(link, (congested_nodes, now)),
        };
    }

    pub fn has_report(&self, link: NodeId) -> bool {
        self.reports.contains_key(&link)
    }

    pub fn list_reporting_links(&self) -> Vec<NodeId> {
        self.reports.keys().copied().collect()
    }

    /// Leaves out what those nodes report of others, which could otherwise circulate for ever.
    pub fn list_congested_links(&self, now: Instant) -> Vec<NodeId> {
        let reports = self.reports.iter().filter(|(_, (_, time))| now < *time + MAX_FORWARDED_REPORT_AGE);
        reports.filter(|(link, (nodes, _))| nodes.contains(link)).map(|(link, _)| *link).collect()
    }

    /// `nodes` have the copies of the table's partitions.
    pub fn is_overloaded(&self, nodes: &[NodeId]) -> bool {
        let limit_bytes = self.max_bytes / BACKPRESSURE_DIVISOR;
        let get_bytes = |destination| self.byte_counts.get(&destination).copied().unwrap_or(0);
        let is_behind = |node: &&NodeId| {
            get_bytes(Some(**node)) * nodes.len() >= limit_bytes
                || self.reports.values().any(|(congested_nodes, _)| congested_nodes.contains(node))
        };
        let may_be_behind = !self.reports.is_empty() || self.total_bytes >= limit_bytes / 2;
        get_bytes(None) >= limit_bytes
            || (may_be_behind && nodes.iter().filter(is_behind).count() > nodes.len() / 2)
    }
}

/// For each table, when appends first and last found the current overload.
#[derive(Default)]
pub(super) struct Overloads(HashMap<TableId, (Instant, Instant)>);

impl Overloads {
    /// Returns the time from which appends no longer wait for the overload.
    pub fn record_overload(&mut self, table: TableId, now: Instant) -> Instant {
        // An overload can end while no append arrives.
        self.0.retain(|_, (_, last_time)| now < *last_time + 2 * MAX_OVERLOAD_DURATION);
        let (start_time, last_time) = self.0.entry(table).or_insert((now, now));
        *last_time = now;
        *start_time + MAX_OVERLOAD_DURATION
    }

    pub fn record_capacity(&mut self, table: TableId) {
        self.0.remove(&table);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn appends_pass_an_overload_only_while_it_has_lasted_without_a_break() {
        let mut overloads = Overloads::default();
        let start_time = Instant::now();
        let get_time = |seconds| start_time + Duration::from_secs(seconds);
        for seconds in 0..60 {
            assert!(overloads.record_overload(TableId(1), get_time(seconds)) > get_time(seconds));
            overloads.record_capacity(TableId(1));
            let deadline = overloads.record_overload(TableId(2), get_time(seconds));
            assert_eq!(deadline, start_time + MAX_OVERLOAD_DURATION);
        }
        assert!(overloads.record_overload(TableId(2), get_time(100)) > get_time(100));
    }

    const MAX_BYTES: usize = 4000;

    #[test]
    fn no_minority_of_stalled_or_congested_nodes_is_an_overload_or_displaces_other_parts() {
        let now = Instant::now();
        for node_count in [2, 3, 4, 12, 121] {
            let nodes = Vec::from_iter((0..node_count).map(NodeId));
            let (slow_nodes, other_nodes) = nodes.split_at(nodes.len() / 2);
            let mut backlog = FeedBacklog::new(MAX_BYTES);
            while slow_nodes.iter().filter(|node| backlog.add_bytes(Some(**node), 1)).count() > 0 {}
            backlog.record_report(other_nodes[0], slow_nodes.to_vec(), now);
            assert!(backlog.total_bytes < MAX_BYTES);
            assert!(!backlog.is_overloaded(&nodes));
            assert!((0..4).all(|_| backlog.add_bytes(Some(other_nodes[0]), 1)));

            backlog.record_report(other_nodes[0], vec![other_nodes[0]], now);
            assert!(backlog.is_overloaded(&nodes));
            assert_eq!(backlog.list_congested_links(now), [other_nodes[0]]);
            assert_eq!(backlog.list_congested_links(now + MAX_FORWARDED_REPORT_AGE), []);
            backlog.record_report(other_nodes[0], Vec::new(), now);
            assert!(!backlog.is_overloaded(&nodes));
        }
    }

    #[test]
    fn blocks_that_wait_for_their_split_are_an_overload() {
        let mut backlog = FeedBacklog::new(MAX_BYTES);
        assert!(backlog.add_bytes(None, MAX_BYTES / BACKPRESSURE_DIVISOR));
        assert!(backlog.is_overloaded(&[NodeId(1)]));
        backlog.remove_bytes(None, 1);
        assert!(!backlog.is_overloaded(&[NodeId(1)]));
    }
}
