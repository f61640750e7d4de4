//! Rejects appends before their entries fill the disks of a table log's majority.
//!
//! A container with space can take appends while the log's nodes reject blocks, and each append still adds an entry on
//! those nodes. The rest of their reserve is kept for elections, drops and garbage collection.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::Mutex;
use restow_protocol::messages::placement::{NodeCondition, ProbeNode};
use restow_types::{Error, NodeId, Result};

use crate::Node;
use crate::process::disk::WriteKind;

/// A node is asked again before its spare bytes could be gone at this rate.
const MAX_LOG_BYTES_PER_SECOND: f64 = (32 << 20) as f64;
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(100);
const MAX_REFRESH_INTERVAL: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const PROBE_TIMEOUT: Duration = Duration::from_millis(500);

struct Observation {
    is_exhausted: bool,
    refresh_time: Instant,
}

/// What this node knows about the space for the Raft logs of the nodes.
#[derive(Default)]
pub(super) struct LogSpace(Mutex<HashMap<NodeId, Observation>>);

impl LogSpace {
    /// Fails with `Overloaded` unless a majority of `voters` may have space. It waits for no peer before it succeeds.
    pub async fn check_voters(self: &Arc<Self>, node: &Arc<Node>, voters: &BTreeSet<NodeId>) -> Result<()> {
        let now = Instant::now();
        let mut due_voters = Vec::new();
        for voter in voters {
            let mut observations = self.0.lock();
            let observation =
                observations.entry(*voter).or_insert(Observation { is_exhausted: false, refresh_time: now });
            if observation.refresh_time <= now {
                observation.refresh_time = now + RETRY_INTERVAL;
                due_voters.push(tokio::spawn(self.clone().refresh_observation(node.clone(), *voter)));
            }
        }
        if self.check_observations(node, voters).is_ok() {
            return Ok(());
        }
        join_all(due_voters).await;
        self.check_observations(node, voters)
    }

    fn check_observations(&self, node: &Node, voters: &BTreeSet<NodeId>) -> Result<()> {
        let observations = self.0.lock();
        let is_exhausted = |voter: &&NodeId| observations.get(voter).is_some_and(|it| it.is_exhausted);
        let names: Vec<_> =
            voters.iter().filter(is_exhausted).map(|id| node.pool.get_node_name(*id)).collect();
        if names.is_empty() || voters.len() - names.len() > voters.len() / 2 {
            return Ok(());
        }
        Err(Error::overloaded(format!(
            "the disk is full on {}, which hold the table's log; free disk space and retry",
            names.join(", ")
        )))
    }

    async fn refresh_observation(self: Arc<Self>, node: Arc<Node>, voter: NodeId) {
        let Ok(Ok(condition)) = tokio::time::timeout(PROBE_TIMEOUT, node.pool.call(voter, &ProbeNode)).await
        else {
            return;
        };
        let spare_bytes = condition.health.spare_log_bytes;
        let interval = Duration::from_secs_f64(spare_bytes as f64 / MAX_LOG_BYTES_PER_SECOND);
        let refresh_time = Instant::now() + interval.clamp(MIN_REFRESH_INTERVAL, MAX_REFRESH_INTERVAL);
        self.0.lock().insert(voter, Observation { is_exhausted: spare_bytes == 0, refresh_time });
    }
}

/// Fails with this disk's rejection if the disks of `voters` keep their log from electing a leader.
pub(super) async fn check_election(node: &Node, voters: &BTreeSet<NodeId>) -> Result<()> {
    let Err(rejection) = node.disk.check_write(WriteKind::Append, 0) else { return Ok(()) };
    let has_failed_log = async |voter: &NodeId| {
        let condition = tokio::time::timeout(PROBE_TIMEOUT, node.pool.call(*voter, &ProbeNode)).await;
        let Ok(Ok(NodeCondition { health, is_disk_stalled, .. })) = condition else { return false };
        health.spare_log_bytes == 0 || !(health.can_write_log || is_disk_stalled)
    };
    let failures = join_all(voters.iter().map(has_failed_log)).await;
    let working_count = failures.into_iter().filter(|has_failed| !has_failed).count();
    if working_count > voters.len() / 2 { Ok(()) } else { Err(rejection) }
}
