//! The table log leader's part in purges: it starts them, on request or after the purge delay.

use std::sync::Arc;
use std::time::Duration;

use restow_protocol::HandlerError;
use restow_protocol::messages::purge::{FindExpiredDeletions, FinishPurge, StartPurge};
use restow_state::table::{PurgeStep, TableCommand, TableState};
use restow_types::{Result, TableId};

use super::{TableLog, TableLogService};
use crate::Node;

const RETRY_DELAY: Duration = Duration::from_secs(1);

impl Node {
    /// A query that reads an earlier version may run for the version retention (promise P5).
    pub(super) fn get_purge_delay_ms(&self) -> u64 {
        self.config.purge_delay.max(self.config.version_retention).as_millis().try_into().unwrap_or(u64::MAX)
    }
}

/// Runs on every replica of the table's log until it is removed.
pub(super) async fn schedule_purges(node: &Node, log: &TableLog) -> Result<()> {
    let find_step = |state: &TableState| state.find_due_purge_step(node.get_purge_delay_ms());
    if node.config.no_merge {
        return Ok(());
    }
    loop {
        log.wait_until(|state| find_step(state).is_some()).await?;
        if let Some(step) = log.read_applied(find_step)
            && log.propose(&TableCommand::Purge(step)).await.is_err()
        {
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}

impl TableLogService {
    pub(super) async fn start_purge(self: Arc<Self>, request: StartPurge) -> Result<(), HandlerError> {
        self.propose(request.table, TableCommand::Purge(PurgeStep::Start)).await.map(drop)
    }

    pub(super) async fn find_expired_deletions(
        self: Arc<Self>,
        FindExpiredDeletions { table }: FindExpiredDeletions,
    ) -> Result<bool, HandlerError> {
        Ok(self.read_version(table, TableState::has_expired_deleted_rows).await?.unwrap_or_default())
    }

    pub(super) async fn finish_purge(self: Arc<Self>, request: FinishPurge) -> Result<(), HandlerError> {
        self.propose(request.table, TableCommand::Purge(PurgeStep::Finish(request.version))).await.map(drop)
    }

    /// Returns the tables whose logs this node leads, and whose latest purge has not been finished.
    pub fn list_unfinished_purges(&self) -> Vec<TableId> {
        let logs = self.logs.read();
        let unfinished = logs.iter().filter(|(_, replica)| {
            replica.log.read_applied(TableState::has_unfinished_purge)
                && replica.log.check_leadership().is_ok()
        });
        unfinished.map(|(table, _)| *table).collect()
    }
}
