//! The directory's part in a forced recovery.

use std::collections::BTreeMap;
use std::sync::Arc;

use restow_protocol::messages::recovery::{ConfirmTable, ListPlacements, MarkNodesLost};
use restow_protocol::{HandlerError, Router};
use restow_state::directory::{DirectoryCommand, DirectoryState, Placement, RecoveryCommand};
use restow_types::{GroupId, TableId};

use super::DirectoryService;

impl DirectoryService {
    pub(super) fn register_recovery_handlers(self: &Arc<Self>, router: &mut Router) {
        router.register(self, Self::list_placements);
        router.register(self, Self::mark_nodes_lost);
        router.register(self, Self::confirm_table);
        router.register(self, Self::prepare_incarnation);
        router.register(self, Self::add_incarnation);
        router.register(self, Self::continue_table_log);
    }

    /// Keeps a new table from getting the id of a lost one, which clients may have cached.
    pub(super) fn avoid_lost_ids(&self, command: DirectoryCommand) -> Result<DirectoryCommand, HandlerError> {
        let has_incarnation =
            |state: &DirectoryState| state.get_incarnations().iter().any(|it| it.directory.is_some());
        if matches!(command, DirectoryCommand::CreateTable { .. })
            && self.get_replica()?.read_applied(has_incarnation)
        {
            let min_id = TableId(rand::random_range(TableId::RANDOM_RANGE));
            return Ok(DirectoryCommand::CreateTableWithId { min_id, command: Box::new(command) });
        }
        Ok(command)
    }

    async fn list_placements(
        self: Arc<Self>,
        _: ListPlacements,
    ) -> Result<BTreeMap<GroupId, Placement>, HandlerError> {
        let list =
            |state: &DirectoryState| state.iter_placements().map(|(group, it)| (group, it.clone())).collect();
        self.get_replica()?.read_linearizable(list).await
    }

    async fn mark_nodes_lost(self: Arc<Self>, request: MarkNodesLost) -> Result<(), HandlerError> {
        self.get_replica()?
            .propose(&DirectoryCommand::Recover(RecoveryCommand::MarkNodesLost(request.nodes)))
            .await
    }

    pub(super) async fn confirm_table(self: Arc<Self>, request: ConfirmTable) -> Result<(), HandlerError> {
        self.get_replica()?
            .propose(&DirectoryCommand::Recover(RecoveryCommand::ConfirmTable(request.table)))
            .await
    }
}
