//! What the directory's leader does to keep every group at full size, on live nodes, and in balance.
//!
//! `monitor` probes the nodes, the directory's state plans the changes, and `change` carries out each one. All
//! progress is in the directory's log, so a new leader resumes the work. `announcement` tells the nodes.

mod announcement;
mod change;
mod monitor;
pub(crate) mod slow_nodes;
mod throttle;
mod topology;
mod weights;

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use restow_protocol::messages::node::Ping;
use restow_state::directory::{DirectoryState, NodeHealth};
use restow_types::{GroupId, Result};
use tokio::sync::watch;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};

pub use self::announcement::{Announcements, DirectoryReader};
pub use self::monitor::probe_nodes;
pub use self::throttle::RepairThrottle;
pub use self::topology::start_topology_service;
pub use self::weights::report_container_weights;
use crate::Node;
use crate::directory::table_names::RenewalTimes;
use crate::replicas::replicated::Replicated;

/// Each plan is followed by a pause of this many times its duration, during which it blocked the consensus thread.
const PLANNING_PAUSE_FACTOR: u32 = 20;
const MIN_PLANNING_PAUSE: Duration = Duration::from_millis(5);
const MAX_PLANNING_PAUSE: Duration = Duration::from_secs(1);
const LEADER_CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Coordinator {
    pub node: Arc<Node>,
    pub directory: Arc<Replicated<DirectoryState>>,
    pub health: watch::Sender<Option<NodeHealth>>,
    pub renewal_times: RenewalTimes,
}

impl Coordinator {
    /// Coordinates in each term that this replica of the directory leads. Returns when the replica is removed.
    pub async fn run(self) -> Result<()> {
        loop {
            tokio::select! {
                result = self.directory.wait_until_leader() => result?,
                () = self.watch_leader() => {}
                () = self.announce_changes() => {}
            }
            let mut statuses = self.directory.get_group().subscribe_to_status();
            tokio::select! {
                _ = statuses.wait_for(|status| !status.is_ready_leader) => {}
                () = self.monitor_nodes() => {}
                () = self.run_changes() => {}
                () = self.finish_name_changes() => {}
                () = self.discard_abandoned_tables() => {}
                () = self.announce_changes() => {}
            }
            self.health.send_replace(None);
        }
    }

    /// An idle group replaces a dead leader only on a request, and a repair must not wait for one.
    async fn watch_leader(&self) {
        let group = self.directory.get_group();
        loop {
            let _ = timeout(LEADER_CHECK_INTERVAL, self.node.pool.wait_for_new_failure()).await;
            let Some(leader) = group.get_status().leader else { continue };
            if !matches!(timeout(LEADER_CHECK_INTERVAL, self.node.pool.call(leader, &Ping)).await, Ok(Ok(())))
            {
                group.wake();
            }
        }
    }

    /// Plans after each change of the state or of the nodes' health, and does nothing in between.
    async fn run_changes(&self) {
        let mut states = self.directory.subscribe_to_state();
        let mut health = self.health.subscribe();
        let mut tasks = JoinSet::new();
        // A cancellation replaces the task of its change.
        let mut running_changes: HashMap<(GroupId, u64, bool), AbortHandle> = HashMap::new();
        loop {
            let start = Instant::now();
            let current_health = health.borrow_and_update().clone();
            let (commands, changes) = {
                let state = states.borrow_and_update();
                let changes = state.iter_changing_placements().filter_map(|(group, placement)| {
                    Some((
                        (group, placement.version, placement.change.as_ref()?.is_cancelled),
                        placement.clone(),
                    ))
                });
                let commands = current_health.map(|health| state.plan_changes(&health));
                (commands.unwrap_or_default(), changes.collect::<HashMap<_, _>>())
            };
            let pause =
                (start.elapsed() * PLANNING_PAUSE_FACTOR).clamp(MIN_PLANNING_PAUSE, MAX_PLANNING_PAUSE);

            running_changes
                .extract_if(|key, _| !changes.contains_key(key))
                .for_each(|(_, task)| task.abort());
            while tasks.try_join_next().is_some() {}
            for (key, placement) in changes {
                running_changes
                    .entry(key)
                    .or_insert_with(|| tasks.spawn(self.clone().run_change(key.0, placement)));
            }
            join_all(commands.iter().map(|command| self.directory.propose(command))).await;
            sleep(pause).await;
            if commands.is_empty() {
                tokio::select! {
                    Ok(()) = states.changed() => {}
                    Ok(()) = health.changed() => {}
                    else => return,
                }
            }
        }
    }
}
