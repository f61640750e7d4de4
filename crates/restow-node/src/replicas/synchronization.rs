//! Registers the node with the directory, and follows the directory's decisions about it.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use restow_protocol::messages::directory::{
    Assignment, AssignmentCursor, AssignmentPage, RegisterNode, WatchAssignments,
};
use restow_protocol::messages::placement::GetTopology;
use restow_state::directory::Placement;
use restow_types::{ErrorKind, GroupId};

use super::{MAX_RETRY_DELAY, MIN_RETRY_DELAY, ReplicaManager};
use crate::directory::describe_node;

/// After this many failures in a row, the directory may have moved.
const FAILURES_PER_TOPOLOGY_REFRESH: usize = 20;

impl ReplicaManager {
    pub(super) async fn follow_directory(self: Arc<Self>, has_directory_record: bool) {
        let assignment_count = tokio::select! {
            assignment_count = self.register_node() => assignment_count,
            never = self.create_directory_replica(), if !has_directory_record => match never {},
        };
        let pool = &self.node.pool;
        let (mut source_index, mut failure_count) = (self.node.id.0 as usize, 0_usize);
        let topology_version = pool.subscribe_to_topology().borrow().version;
        let mut cursor = AssignmentCursor { topology_version, ..AssignmentCursor::default() };
        loop {
            self.is_registered.store(cursor.group_count >= assignment_count, Ordering::Release);
            let sources = pool.get_directory_replicas();
            let source = sources[source_index % sources.len()];
            let request = WatchAssignments { node: self.node.id, cursor };
            let page = if pool.is_suspected(source) { None } else { pool.call(source, &request).await.ok() };
            failure_count = if page.is_some() { 0 } else { failure_count + 1 };
            match page {
                Some(page) if page.next_cursor == cursor => source_index += 1,
                Some(page) => {
                    cursor = page.next_cursor;
                    self.apply_page(page);
                }
                None if failure_count.is_multiple_of(FAILURES_PER_TOPOLOGY_REFRESH) => {
                    pool.refresh_topology().await
                }
                None => {
                    source_index += 1;
                    tokio::time::sleep(MIN_RETRY_DELAY).await;
                }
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
        loop {
            match self.node.call_directory(&request).await {
                Ok(assignment_count) => return assignment_count,
                Err(error) if error.kind == ErrorKind::InvalidInput => {
                    tracing::error!("the directory refuses this node: {error}");
                    tokio::time::sleep(MAX_RETRY_DELAY).await;
                }
                Err(error) => tracing::warn!("cannot register with the directory; retrying: {error}"),
            }
            tokio::time::sleep(MIN_RETRY_DELAY).await;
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
