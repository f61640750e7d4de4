//! Detects dead nodes. Only the directory's leader probes, so a cluster of N nodes sends N probes per interval.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use futures::future::join_all;
use restow_protocol::ConnectionPool;
use restow_protocol::messages::placement::ProbeNode;
use restow_state::directory::{DirectoryCommand, DirectoryState, NodeHealth, NodeState};
use restow_types::NodeId;
use tokio::sync::watch;
use tokio::time::timeout;

use super::Coordinator;

const PROBE_TIMEOUT: Duration = Duration::from_millis(300);
/// Enough to reconnect to a node that is back, without delaying every seal while a node is paused.
const SUSPECTED_NODE_PROBE_TIMEOUT: Duration = Duration::from_millis(20);
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(100);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A node takes part in balancing once it has answered for this long, or for the repair delay if that is shorter.
const MAX_SETTLING_TIME: Duration = Duration::from_secs(10);

/// Probes the nodes that are not removed. The result has no unsettled nodes.
pub async fn probe_nodes(pool: &ConnectionPool, states: &watch::Receiver<DirectoryState>) -> NodeHealth {
    let nodes: Vec<_> = states
        .borrow()
        .iter_nodes()
        .filter(|node| node.state != NodeState::Removed)
        .map(|node| node.info.id)
        .collect();
    let probe_node = async |node: NodeId| {
        let probe_timeout =
            if pool.is_suspected(node) { SUSPECTED_NODE_PROBE_TIMEOUT } else { PROBE_TIMEOUT };
        (node, timeout(probe_timeout, pool.call(node, &ProbeNode)).await)
    };
    let mut health = NodeHealth::default();
    for (node, result) in join_all(nodes.into_iter().map(probe_node)).await {
        match result {
            Ok(Ok(true)) => {}
            Ok(Ok(false)) => _ = health.full.insert(node),
            _ => _ = health.unavailable.insert(node),
        }
    }
    health
}

impl Coordinator {
    /// Publishes the nodes' health, and records in the directory which nodes are dead.
    pub(super) async fn monitor_nodes(&self, health_sender: watch::Sender<Option<NodeHealth>>) {
        let repair_delay = self.node.config.repair_delay;
        let interval = (repair_delay / 4).clamp(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL);
        let states = self.directory.subscribe_to_state();
        // Whether each node answers, and for how long that has been so. A new leader starts from 0.
        let mut observations: HashMap<NodeId, (bool, Duration)> = HashMap::new();
        let mut round_time = Instant::now();
        loop {
            let nodes: Vec<_> = (states.borrow().iter_nodes())
                .filter(|node| node.state != NodeState::Removed)
                .map(|node| (node.info.id, node.is_dead))
                .collect();
            let mut health = probe_nodes(&self.node.pool, &states).await;
            // A pause of this process is not a silence of the others.
            let elapsed =
                std::mem::replace(&mut round_time, Instant::now()).elapsed().min(interval + PROBE_TIMEOUT);
            let mut commands = Vec::new();
            for (node, was_dead) in nodes {
                let is_available = !health.unavailable.contains(&node);
                let duration = match observations.get(&node) {
                    Some((was_available, duration)) if *was_available == is_available => *duration + elapsed,
                    _ => Duration::ZERO,
                };
                observations.insert(node, (is_available, duration));
                if duration < repair_delay.min(MAX_SETTLING_TIME) {
                    health.unsettled.insert(node);
                }
                let is_dead = !is_available && (was_dead || duration >= repair_delay);
                if is_dead != was_dead {
                    let event = if is_dead { "is dead; repairing its replicas" } else { "answers again" };
                    tracing::info!("node {} {event}", self.node.pool.get_node_name(node));
                    commands.push(DirectoryCommand::SetNodeLiveness { node, is_dead });
                }
            }
            let health = Some(health);
            if *health_sender.borrow() != health {
                health_sender.send_replace(health);
            }
            join_all(commands.iter().map(|command| self.directory.propose(command))).await;
            tokio::time::sleep(interval).await;
        }
    }
}
