//! Detects dead nodes and lagging replicas. Only the directory's leader probes, at most 100 nodes a second.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use restow_protocol::messages::placement::{NodeCondition, ProbeNode};
use restow_state::directory::{
    BackgroundIntervals, CONTAINER_REPLICA_COUNT, DirectoryCommand, NodeHealth, NodeState,
};
use restow_types::{GroupId, NodeId};
use tokio::time::{sleep, timeout};

use super::Coordinator;
use crate::Node;

const PROBE_TIMEOUT: Duration = Duration::from_millis(300);
/// Enough to reconnect to a node that is back, without delaying every seal while a node is paused.
const SUSPECTED_NODE_PROBE_TIMEOUT: Duration = Duration::from_millis(20);
/// A late answer counts toward the usual duration of a probe for this long.
const MAX_PROBE_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(100);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A node is settled once it has answered, or been unresponsive, for this long or for the repair delay if that is
/// shorter.
const MAX_SETTLING_TIME: Duration = Duration::from_secs(10);
/// The same for one of three nodes whose process has exited. Its replicas will restart as non-voting, so shrinking
/// the logs gives up nothing, and lets the other two restart; see docs/guarantees.md.
const EXIT_SETTLING_TIME: Duration = Duration::from_millis(300);

/// Returns the median duration of the other nodes' latest answers, late or not. It is long if this node's own links
/// are slow, and stays short if only a minority of the others are.
fn compute_usual_probe_duration(node: &Node) -> Duration {
    let durations = node.probe_durations.read();
    let others = durations.iter().filter(|(peer, _)| **peer != node.id && !node.pool.is_removed(**peer));
    let mut durations = Vec::from_iter(others.map(|(_, duration)| *duration));
    durations.sort_unstable();
    durations.get(durations.len().saturating_sub(1) / 2).copied().unwrap_or_default()
}

/// Returns `None` if `peer` fails or is late. The timeout is at least twice `usual_duration`, because a leader with
/// slow links would otherwise count every other node as dead.
async fn probe_peer(node: &Arc<Node>, peer: NodeId, usual_duration: Duration) -> Option<NodeCondition> {
    let min_timeout = if node.pool.is_suspected(peer) { SUSPECTED_NODE_PROBE_TIMEOUT } else { PROBE_TIMEOUT };
    let node = Arc::clone(node);
    let call = tokio::spawn(async move {
        let start_time = Instant::now();
        let condition =
            timeout(MAX_PROBE_TIMEOUT, node.pool.call(peer, &ProbeNode)).await.ok().and_then(Result::ok);
        node.probe_history.lock().record_probe(peer, start_time.elapsed());
        match condition {
            Some(_) => node.probe_durations.write().insert(peer, start_time.elapsed()),
            None => node.probe_durations.write().remove(&peer),
        };
        condition
    });
    timeout(min_timeout.max(2 * usual_duration), call).await.ok()?.ok()?
}

/// Probes one of `nodes` every `spacing`. The result has no unsettled nodes, and every replica that lags now.
///
/// A node whose disk has stalled counts as unavailable.
pub async fn probe_nodes(own_node: &Arc<Node>, nodes: Vec<NodeId>, spacing: Duration) -> NodeHealth {
    let usual_duration = compute_usual_probe_duration(own_node);
    let probe_node = async |(node, index): (NodeId, u32)| {
        sleep(spacing * index).await;
        (node, probe_peer(own_node, node, usual_duration).await)
    };
    let mut health = NodeHealth::default();
    for (node, result) in join_all(nodes.into_iter().zip(0..).map(probe_node)).await {
        match result {
            Some(condition) if !condition.is_disk_stalled => {
                health.full.extend(condition.is_full.then_some(node));
                health.lagging.extend(condition.lagging_groups.into_iter().map(|group| (group, node)));
            }
            Some(condition) => {
                health.unavailable.insert(node);
                health.stalled.insert(node, condition.lagging_groups);
            }
            None => _ = health.unavailable.insert(node),
        }
    }
    health
}

impl Coordinator {
    /// Publishes the nodes' health, and records in the directory which nodes are dead.
    pub(super) async fn monitor_nodes(&self) {
        let repair_delay = self.node.config.repair_delay;
        let interval = (repair_delay / 4).clamp(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL);
        let voter_timeout =
            Duration::from_secs(self.node.config.settings.voter_timeout_seconds).min(repair_delay);
        let states = self.directory.subscribe_to_state();
        // Each node's boot nonce, whether it answers, and for how long both have been so. A new leader starts from 0.
        let mut observations: HashMap<NodeId, ((Option<u64>, bool), Duration)> = HashMap::new();
        let mut lag_durations: HashMap<(GroupId, NodeId), Duration> = HashMap::new();
        let mut round_time = Instant::now();
        loop {
            let nodes: Vec<_> = (states.borrow().iter_nodes())
                .filter(|node| node.state != NodeState::Removed)
                .map(|node| (node.info.id, node.boot_nonce, node.is_dead))
                .collect();
            let node_ids = nodes.iter().map(|(id, ..)| *id).collect();
            let mut health = probe_nodes(&self.node, node_ids, BackgroundIntervals::PROBE_SPACING).await;
            let round_duration = BackgroundIntervals::new(nodes.len()).probe;
            // A pause of this process is not unresponsiveness of the others.
            let max_elapsed = interval.max(round_duration) + PROBE_TIMEOUT;
            let elapsed = std::mem::replace(&mut round_time, Instant::now()).elapsed().min(max_elapsed);
            let settling_time = repair_delay.min(MAX_SETTLING_TIME);
            lag_durations = (health.lagging.iter())
                .map(|replica| {
                    (*replica, lag_durations.get(replica).map_or(Duration::ZERO, |it| *it + elapsed))
                })
                .collect();
            // Waiting can help a slow disk, but hardly a full one.
            health.lagging.retain(|replica| {
                lag_durations[replica]
                    >= if health.full.contains(&replica.1) { settling_time } else { repair_delay }
            });
            let logs_may_shrink = nodes.len() == CONTAINER_REPLICA_COUNT;
            let mut pause = interval.saturating_sub(round_duration);
            let mut commands = Vec::new();
            for (node, boot_nonce, was_dead) in nodes {
                let is_available = !health.unavailable.contains(&node);
                let duration = match observations.get(&node) {
                    Some((previous, duration)) if *previous == (boot_nonce, is_available) => {
                        *duration + elapsed
                    }
                    _ => Duration::ZERO,
                };
                observations.insert(node, ((boot_nonce, is_available), duration));
                if !is_available {
                    health.boot_nonces.insert(node, boot_nonce);
                    // A node that answers late, or with a stalled disk, still answers a restarted peer.
                    if duration >= voter_timeout && !self.node.probe_durations.read().contains_key(&node) {
                        health.absent.insert(node);
                    }
                }
                let has_exited = logs_may_shrink
                    && !is_available
                    && duration < settling_time
                    && self.node.pool.is_port_closed(node).await;
                if duration < if has_exited { EXIT_SETTLING_TIME } else { settling_time } {
                    health.unsettled.insert(node);
                    if has_exited {
                        pause = pause.min(EXIT_SETTLING_TIME);
                    }
                }
                let is_dead = !is_available && (was_dead || duration >= repair_delay);
                if is_dead != was_dead {
                    let event = if is_dead { "is dead; repairing its replicas" } else { "answers again" };
                    tracing::info!("node {} {event}", self.node.pool.get_node_name(node));
                    commands.push(DirectoryCommand::SetNodeLiveness { node, is_dead });
                }
            }
            let health = Some(health);
            if *self.health.borrow() != health {
                self.health.send_replace(health);
            }
            join_all(commands.iter().map(|command| self.directory.propose(command))).await;
            tokio::select! {
                () = sleep(pause) => {}
                () = self.node.pool.wait_for_new_failure(), if logs_may_shrink => {}
            }
        }
    }
}
