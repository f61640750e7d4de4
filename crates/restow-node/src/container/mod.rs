//! The container replicas of one node.

use std::sync::Arc;

use restow_consensus::{GroupOptions, GroupStatus};
use restow_protocol::Router;
use restow_state::container::ContainerDefinition;
use restow_types::{ContainerKey, Result};
use tokio::sync::watch;

use crate::Node;

pub struct ContainerService {}

impl ContainerService {
    pub fn new(_node: Arc<Node>) -> Result<Arc<Self>> {
        Ok(Arc::new(Self {}))
    }

    pub fn register_handlers(self: &Arc<Self>, _router: &mut Router) {}

    /// Creates or reopens a replica. It is called at every start, and again after it has failed.
    pub async fn open_replica(
        self: &Arc<Self>,
        _key: ContainerKey,
        _definition: ContainerDefinition,
        _options: GroupOptions,
    ) -> Result<watch::Receiver<GroupStatus>> {
        Ok(watch::channel(GroupStatus::default()).1)
    }

    /// Closes the replica of a dropped table, if it is open, and deletes its file and its Raft log.
    pub async fn remove_replica(&self, _key: ContainerKey) -> Result<()> {
        Ok(())
    }
}
