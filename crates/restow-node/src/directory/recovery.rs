//! The directory's part in a forced recovery.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::UNIX_EPOCH;

use restow_protocol::messages::recovery::{ConfirmTable, ListPlacements, MarkNodesLost};
use restow_protocol::messages::token::ReadAccess;
use restow_protocol::{HandlerError, Router};
use restow_state::directory::{DirectoryCommand, DirectoryState, Placement, RecoveryCommand};
use restow_types::{GroupId, TableId};

use super::DirectoryService;

impl DirectoryService {
    pub(super) fn register_recovery_handlers(self: &Arc<Self>, router: &mut Router) {
        router.register(self, Self::list_placements);
        router.register(self, Self::mark_nodes_lost);
        router.register(self, Self::confirm_table);
    }

    /// Keeps a client's `command` from repeating a table id, a token id or a version of entries that old disks have lost.
    /// Nothing may show such a loss until a node that knows those entries returns.
    pub(super) async fn avoid_lost_ids(
        &self,
        command: DirectoryCommand,
    ) -> Result<DirectoryCommand, HandlerError> {
        let replica = self.get_replica()?;
        replica.check_leadership()?;
        let status = replica.get_group().get_status();
        if !status.may_have_lost_entries() {
            return Ok(command);
        }
        if matches!(command, DirectoryCommand::CreateTable { .. }) {
            let min_id = TableId(rand::random_range(TableId::RANDOM_RANGE));
            return Ok(DirectoryCommand::CreateTableWithId { min_id, command: Box::new(command) });
        }
        if self.version_skip_term.load(Ordering::Relaxed) != status.term {
            let token_version = replica.read_linearizable(|state| state.get_tokens().get_version()).await?;
            let request = ReadAccess { token_version, table_count: 0, rename_version: u64::MAX };
            let tokens = self.node.authenticator.create_update(&request, 0).tokens;
            let min_version = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
            let skip = RecoveryCommand::SkipVersions { min_version, tokens };
            replica.propose(&DirectoryCommand::Recover(skip)).await?;
            self.version_skip_term.store(status.term, Ordering::Relaxed);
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
