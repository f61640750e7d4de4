//! Registers the node with the directory, and follows the directory's decisions about it.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use restow_protocol::messages::directory::{
    AssignmentCursor, AssignmentPage, RegisterNode, WatchAssignments,
};

use super::{MIN_RETRY_DELAY, ReplicaManager, ReplicaRecord};
use crate::directory::describe_node;

impl ReplicaManager {
    pub(super) async fn follow_directory(self: Arc<Self>) {
        let assigned_group_count = self.register_node().await;
        let sources = self.node.config.cluster.get_directory_replicas();
        let mut source_index = self.node.id.0 as usize;
        let mut cursor = AssignmentCursor::default();
        loop {
            self.is_registered.store(cursor.group_count >= assigned_group_count, Ordering::Release);
            let source = sources[source_index % sources.len()];
            if self.node.pool.is_suspected(source) {
                source_index += 1;
                tokio::time::sleep(MIN_RETRY_DELAY).await;
                continue;
            }
            match self.node.pool.call(source, &WatchAssignments { node: self.node.id, cursor }).await {
                Ok(page)
                    if page.assignments.is_empty()
                        && page.dropped_tables.is_empty()
                        && page.released_containers.is_empty() =>
                {
                    source_index += 1
                }
                Ok(page) => {
                    cursor.group_count += page.assignments.len();
                    cursor.dropped_table_count += page.dropped_tables.len();
                    cursor.released_container_count += page.released_containers.len();
                    self.apply_page(page);
                }
                Err(error) => {
                    tracing::debug!("cannot read this node's assignments: {error:?}");
                    source_index += 1;
                    tokio::time::sleep(MIN_RETRY_DELAY).await;
                }
            }
        }
    }

    /// Returns the number of groups that are assigned to this node.
    async fn register_node(&self) -> usize {
        let entry = self.node.config.cluster.nodes.iter().find(|entry| entry.id == self.node.id);
        let info = describe_node(entry.expect("the node's id comes from its configuration"));
        let request = RegisterNode { info, boot_nonce: self.boot_nonce };
        loop {
            match self.node.call_directory(&request).await {
                Ok(group_count) => return group_count,
                Err(error) => tracing::warn!("cannot register with the directory; retrying: {error}"),
            }
            tokio::time::sleep(MIN_RETRY_DELAY).await;
        }
    }

    fn apply_page(self: &Arc<Self>, page: AssignmentPage) {
        for table in page.dropped_tables {
            self.mark_dropped(table);
        }
        for key in page.released_containers {
            self.mark_released(key);
        }
        for assignment in page.assignments {
            let record = ReplicaRecord { assignment, definition: None };
            if !self.is_dropped(record.get_group_id()) {
                self.add_replica(record, false);
            }
        }
    }
}
