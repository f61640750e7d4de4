//! Registers the node with the directory, and follows the directory's decisions about it.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use restow_protocol::messages::directory::{ReadAssignments, RegisterNode};
use restow_protocol::messages::placement::GetTopology;
use restow_state::directory::{Assignment, AssignmentCursor, AssignmentPage, Placement};
use restow_types::GroupId;

use super::{MAX_RETRY_DELAY, MIN_RETRY_DELAY, ReplicaManager};
use crate::directory::describe_node;
use crate::repair::DirectoryReader;

impl ReplicaManager {
    pub(super) async fn follow_directory(self: Arc<Self>, has_directory_record: bool) {
        let assignment_count = tokio::select! {
            assignment_count = self.register_node() => assignment_count,
            never = self.create_directory_replica(), if !has_directory_record => match never {},
        };
        let mut reader = DirectoryReader::new(&self.node, &self.node.announcements.assignments);
        let topology_version = self.node.pool.subscribe_to_topology().borrow().version;
        let mut cursor = AssignmentCursor { topology_version, ..AssignmentCursor::default() };
        loop {
            if let Ok(page) = reader.call_replica(&ReadAssignments { node: self.node.id, cursor }).await {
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
        let (cluster, pool) = (&self.node.config.cluster, &self.node.pool);
        let founders = Placement::for_founders(cluster.iter_founders().map(|node| node.id));
        if founders.replicas == [self.node.id] && cluster.nodes.len() > 1 {
            self.wait_for_topology_of_any_peer().await;
        }
        loop {
            pool.refresh_topology().await;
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

    /// A sole founder is its own quorum, so only a peer can tell it that the cluster exists already.
    async fn wait_for_topology_of_any_peer(&self) {
        let pool = &self.node.pool;
        for peer in self.node.config.cluster.nodes.iter().filter(|peer| peer.joined).cycle() {
            match pool.call(peer.id, &GetTopology { known_version: 0 }).await {
                Ok(topology) => return topology.into_iter().for_each(|it| pool.apply_topology_delta(it)),
                Err(_) => tokio::time::sleep(MIN_RETRY_DELAY).await,
            }
        }
    }

    /// Returns the length of this node's assignment log.
    async fn register_node(&self) -> usize {
        let cluster = &self.node.config.cluster;
        let entry = cluster.nodes.iter().find(|entry| entry.id == self.node.id);
        let info = describe_node(entry.expect("the node's id comes from its configuration"));
        let request =
            RegisterNode { info, boot_nonce: self.boot_nonce, founder_hash: cluster.hash_founders() };
        let mut reader = DirectoryReader::new(&self.node, &self.node.announcements.assignments);
        loop {
            match reader.call_replica(&request).await {
                Ok(assignment_count) => return assignment_count,
                Err(error) => tracing::error!("the directory refuses this node: {error}"),
            }
            tokio::time::sleep(MAX_RETRY_DELAY).await;
        }
    }

    fn apply_page(self: &Arc<Self>, page: AssignmentPage) {
        if let Some(delta) = page.topology_delta {
            self.node.pool.apply_topology_delta(delta);
        }
        self.mark_dropped(page.dropped_tables, page.released_containers);
        for assignment in page.assignments.into_iter().filter(|assignment| !self.is_dropped(assignment.group))
        {
            self.assign_replica(assignment, None);
        }
    }
}
