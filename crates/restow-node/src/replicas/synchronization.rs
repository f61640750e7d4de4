//! Registers the node with the directory, and follows the directory's decisions about it.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures::future::join_all;
use restow_protocol::messages::directory::{ReadAssignments, RegisterNode};
use restow_protocol::messages::placement::GetTopology;
use restow_state::directory::{Assignment, AssignmentCursor, AssignmentPage, Placement, get_recovery_epoch};
use restow_types::GroupId;
use tokio::time::timeout;

use super::{MAX_RETRY_DELAY, MIN_RETRY_DELAY, ReplicaManager};
use crate::directory::describe_node;
use crate::history::IncarnationSource;
use crate::repair::DirectoryReader;

const FOUNDING_WARNING_INTERVAL: Duration = Duration::from_secs(10);

impl ReplicaManager {
    pub(super) async fn follow_directory(self: Arc<Self>) {
        let mut has_directory_record = self.had_directory_record;
        loop {
            tokio::select! {
                never = self.read_assignments(has_directory_record) => match never {},
                () = self.directory_recovery.notified() => has_directory_record = true,
            }
        }
    }

    /// Makes the node register again, and read its assignments from the start.
    pub(super) fn repeat_registration(&self) {
        self.is_registered.store(false, Ordering::Release);
        self.directory_recovery.notify_one();
    }

    async fn read_assignments(self: &Arc<Self>, has_directory_record: bool) -> Infallible {
        let assignment_count = tokio::select! {
            assignment_count = self.register_node() => assignment_count,
            never = self.create_directory_replica(), if !has_directory_record => match never {},
        };
        let mut reader = DirectoryReader::new(&self.node, &self.node.announcements.assignments);
        let topology_version = self.node.pool.subscribe_to_topology().borrow().version;
        let incarnation_count = self.node.history.fence.get_incarnations().directory.len();
        let mut cursor =
            AssignmentCursor { topology_version, incarnation_count, ..AssignmentCursor::default() };
        loop {
            if let Ok(mut page) = reader.call_replica(&ReadAssignments { node: self.node.id, cursor }).await {
                let incarnations = std::mem::take(&mut page.incarnations);
                if !incarnations.is_empty()
                    && Arc::clone(self)
                        .adopt_incarnations(IncarnationSource::Directory(incarnations))
                        .await
                        .is_err()
                {
                    tokio::time::sleep(MAX_RETRY_DELAY).await;
                    continue;
                }
                // After a forced recovery, the cursor does not match the directory's lists.
                let [known_epoch, epoch] =
                    [cursor, page.next_cursor].map(|it| get_recovery_epoch(it.topology_version));
                if epoch != known_epoch {
                    page.topology_delta
                        .into_iter()
                        .for_each(|delta| self.node.pool.apply_topology_delta(delta));
                    self.repeat_registration();
                    return std::future::pending().await;
                }
                let has_more = page.has_more;
                cursor = page.next_cursor;
                self.apply_page(page);
                if has_more {
                    continue;
                }
            }
            if cursor.group_count < assignment_count {
                reader.wait_before_retry().await;
            } else {
                self.is_registered.store(true, Ordering::Release);
                reader.wait_for_change().await;
            }
        }
    }

    /// Creates the directory of a new cluster, or an empty replica in place of one that was lost with its disk.
    ///
    /// The directory cannot assign that replica itself while its recovery needs the replica's answer. So this runs
    /// until the directory answers, and follows what the peers know.
    async fn create_directory_replica(self: &Arc<Self>) -> Infallible {
        let cluster = &self.node.config.cluster;
        let pool = &self.node.pool;
        let founders = Placement::for_founders(cluster.iter_founders().map(|node| node.id));
        loop {
            pool.refresh_topology().await;
            if pool.get_directory_replicas().contains(&self.node.id) && self.has_cluster_existed().await {
                self.logs_of_earlier_disks.lock().insert(GroupId::Directory);
            }
            let placement = Placement { replicas: pool.get_directory_replicas(), ..founders.clone() };
            let assignment = Assignment {
                group: GroupId::Directory,
                table: None,
                table_log_replicas: Vec::new(),
                placement,
            };
            self.assign_replica(assignment, None);
            tokio::time::sleep(MAX_RETRY_DELAY).await;
        }
    }

    /// Any one node can be the last with data, so the answer is `false` only once every node has given it.
    async fn has_cluster_existed(&self) -> bool {
        let config = &self.node.config;
        let pool = &self.node.pool;
        // The topology lists a node once the directory has committed its registration.
        let has_topology = || !pool.subscribe_to_topology().borrow().nodes.is_empty();
        let mut missing_nodes = Vec::from_iter(&config.cluster.nodes);
        let mut warning_time = Instant::now() + FOUNDING_WARNING_INTERVAL;
        while !has_topology() && !missing_nodes.is_empty() {
            let request = &GetTopology { known_version: 0 };
            let calls =
                missing_nodes.iter().map(|node| timeout(MAX_RETRY_DELAY, pool.call(node.id, request)));
            let mut responses = join_all(calls).await.into_iter();
            missing_nodes.retain(|_| {
                let Some(Ok(Ok(topology))) = responses.next() else { return true };
                topology.into_iter().for_each(|topology| pool.apply_topology_delta(topology));
                false
            });
            if !missing_nodes.is_empty() && Instant::now() >= warning_time {
                let names = Vec::from_iter(missing_nodes.iter().map(|node| &node.name));
                tracing::warn!(
                    "this disk is empty, and no running node has data; waiting for nodes {names:?}"
                );
                warning_time = Instant::now() + FOUNDING_WARNING_INTERVAL;
            }
            if !missing_nodes.is_empty() {
                tokio::time::sleep(MIN_RETRY_DELAY).await;
            }
        }
        has_topology() || config.is_initialized
    }

    /// Returns the length of this node's assignment log.
    async fn register_node(&self) -> usize {
        let cluster = &self.node.config.cluster;
        let entry = cluster.nodes.iter().find(|entry| entry.id == self.node.id);
        let info = describe_node(entry.expect("the node's id comes from its configuration"));
        let request = RegisterNode {
            info,
            boot_nonce: self.node.history.run_id,
            disk_id: self.disk_id,
            founder_hash: cluster.hash_founders(),
        };
        let mut reader = DirectoryReader::new(&self.node, &self.node.announcements.assignments);
        loop {
            match reader.call_replica(&request).await {
                Ok(registration) => {
                    self.logs_of_earlier_disks.lock().extend(registration.logs_of_earlier_disks);
                    return registration.assignment_count;
                }
                Err(error) => tracing::error!("the directory rejects this node: {error}"),
            }
            tokio::time::sleep(MAX_RETRY_DELAY).await;
        }
    }

    fn apply_page(self: &Arc<Self>, page: AssignmentPage) {
        self.node.known_commits.record_directory_position(page.position, &page.released_containers);
        if let Some(delta) = page.topology_delta {
            self.node.pool.apply_topology_delta(delta);
        }
        self.node
            .authenticator
            .record_drops(page.dropped_tables.iter().copied().zip(page.drop_token_versions));
        self.mark_dropped(page.dropped_tables, page.released_containers);
        for assignment in page.assignments.into_iter().filter(|assignment| !self.is_dropped(assignment.group))
        {
            self.assign_replica(assignment, None);
        }
    }
}
