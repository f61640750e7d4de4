//! The directory's part in renaming, replacing and dropping tables. See `restow_state::directory::NameCommand`.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use restow_protocol::messages::directory::{
    DiscardTable, DropNamedTable, FindPublishedTable, ListEarlierAttempts, PublishTable, RenameTable,
    RenewStagedTable,
};
use restow_protocol::messages::table::{DropTable, InvalidateName, ReadTableHeader};
use restow_protocol::messages::token::{ReadAccess, ReadPeerAccess};
use restow_protocol::{Access, Authenticated, HandlerError, Right, Router};
use restow_state::directory::{
    DirectoryCommand, DirectoryState, NameChange, NameCommand, NodeState, RequestId,
};
use restow_types::{Error, ErrorCode, GroupId, NodeId, Result, TableId, TableVersion};
use tokio::time::{sleep, timeout};

use crate::directory::DirectoryService;
use crate::node::CALL_TIMEOUT;
use crate::repair::Coordinator;

const RETRY_DELAY: Duration = Duration::from_millis(100);
/// How long a rename waits for the nodes to apply the rights of the new name.
const PROPAGATION_TIMEOUT: Duration = Duration::from_secs(2);
const PROPAGATION_POLL_INTERVAL: Duration = Duration::from_millis(10);
const RENEWALS_PER_TIMEOUT: u32 = 4;

/// When this leader last heard from the client of each staged table.
pub type RenewalTimes = Arc<Mutex<HashMap<TableId, Instant>>>;

impl DirectoryService {
    pub(crate) fn register_name_handlers(self: &Arc<Self>, router: &mut Router) {
        router.register(self, Self::rename_table);
        router.register(self, Self::drop_table);
        router.register(self, Self::publish_table);
        router.register(self, Self::find_published_table);
        router.register(self, Self::list_earlier_attempts);
        router.register(self, Self::renew_staged_table);
        router.register(self, Self::discard_table);
    }

    /// Passes `read` a current state in which no change of `name` is pending.
    pub(crate) async fn read_settled_name<T>(
        &self,
        name: &str,
        read: impl Fn(&DirectoryState) -> T,
    ) -> Result<T, HandlerError> {
        let replica = self.get_replica()?;
        loop {
            let result =
                replica.read_linearizable(|state| (!state.is_name_changing(name)).then(|| read(state)));
            if let Some(result) = result.await? {
                return Ok(result);
            }
            timeout(CALL_TIMEOUT, replica.wait_until(|state| !state.is_name_changing(name))).await.map_err(
                |_| {
                    Error::unavailable(format!(
                        "table {name:?} is being renamed, replaced or dropped, and its log is unavailable"
                    ))
                },
            )??;
        }
    }

    async fn rename_table(self: Arc<Self>, call: Authenticated<RenameTable>) -> Result<(), HandlerError> {
        let RenameTable { name, new_name, request_id } = call.request;
        call.caller.check_access(Access::TableName(&new_name, Right::Admin))?;
        let change_id = request_id.nonce;
        let change = NameChange::Rename { new_name: new_name.clone(), change_id };
        self.change_name(request_id, NameCommand::RenameTable { name, new_name, change_id }, change).await?;
        let version =
            self.get_replica().map_or(0, |it| it.read_applied(|state| state.get_renames().get_version()));
        self.wait_for_renames(version).await;
        Ok(())
    }

    async fn drop_table(self: Arc<Self>, request: DropNamedTable) -> Result<(), HandlerError> {
        let DropNamedTable { name, table, request_id } = request;
        let change_id = request_id.nonce;
        let command = NameCommand::DropTable { name, table, change_id };
        self.change_name(request_id, command, NameChange::Drop { change_id }).await
    }

    async fn publish_table(self: Arc<Self>, request: PublishTable) -> Result<(), HandlerError> {
        let PublishTable { table, name, replaces, source, request_id } = request;
        let Some((source, contents_hash)) = source.filter(|_| replaces) else {
            let command = NameCommand::PublishTable { table, name, replaces };
            return self.change_name(request_id, command, NameChange::Replace { successor: table }).await;
        };
        let change_id = request_id.nonce;
        let command = NameCommand::ReplaceSource { table, name, source, contents_hash, change_id };
        let change = NameChange::ReplaceUnchanged { successor: table, contents_hash, change_id };
        self.change_name(request_id, command, change).await
    }

    async fn find_published_table(
        self: Arc<Self>,
        FindPublishedTable { name, commit_digest }: FindPublishedTable,
    ) -> Result<Option<TableId>, HandlerError> {
        self.read_settled_name(&name, |state| state.find_published_table(commit_digest)).await
    }

    async fn list_earlier_attempts(
        self: Arc<Self>,
        ListEarlierAttempts { table }: ListEarlierAttempts,
    ) -> Result<Vec<TableId>, HandlerError> {
        self.get_replica()?.read_linearizable(|state| state.list_earlier_attempts(table)).await
    }

    async fn renew_staged_table(
        self: Arc<Self>,
        request: RenewStagedTable,
    ) -> Result<Duration, HandlerError> {
        self.get_replica()?.read_linearizable(|state| state.check_not_discarded(request.table)).await??;
        self.renewal_times.lock().insert(request.table, Instant::now());
        Ok(get_staged_table_timeout(&self.node) / RENEWALS_PER_TIMEOUT)
    }

    async fn discard_table(
        self: Arc<Self>,
        DiscardTable { table }: DiscardTable,
    ) -> Result<(), HandlerError> {
        self.get_replica()?.propose(&DirectoryCommand::ChangeName(NameCommand::DiscardTable { table })).await
    }

    /// Proposes `command`, waits until its `change` is not pending, and returns the final outcome.
    async fn change_name(
        &self,
        request_id: RequestId,
        command: NameCommand,
        change: NameChange,
    ) -> Result<(), HandlerError> {
        let replica = self.get_replica()?;
        self.propose_once(request_id, DirectoryCommand::ChangeName(command)).await?;
        let completion = replica
            .wait_until(|state| state.get_pending_name_changes().values().all(|other| *other != change));
        let result = timeout(CALL_TIMEOUT, completion).await;
        match (result, replica.read_applied(|state| state.find_outcome(request_id))) {
            (Ok(Ok(())), Some(outcome)) => Ok(outcome?),
            _ => {
                Err(Error::outcome_unknown("the change takes effect once the table's log is available")
                    .into())
            }
        }
    }

    /// Waits until the responsive nodes have applied the renames up to `version`, or for a limited time.
    pub(super) async fn wait_for_renames(&self, version: u64) {
        let mut applied_version = self.applied_rename_version.lock().await;
        if *applied_version < version {
            let read_version = |state: &DirectoryState| state.get_renames().get_version();
            let latest_version =
                self.get_replica().map_or(version, |replica| replica.read_applied(read_version));
            _ = timeout(PROPAGATION_TIMEOUT, self.wait_for_rename_version(latest_version)).await;
            *applied_version = latest_version;
        }
    }

    async fn wait_for_rename_version(&self, version: u64) {
        let list_nodes = |state: &DirectoryState| {
            let nodes = state.iter_nodes().filter(|node| node.state != NodeState::Removed && !node.is_dead);
            Vec::from_iter(nodes.map(|node| node.info.id))
        };
        let nodes = self.get_replica().map(|replica| replica.read_applied(list_nodes)).unwrap_or_default();
        let Some(rename_version) = version.checked_sub(1) else { return };
        let request =
            ReadPeerAccess(ReadAccess { token_version: u64::MAX, table_count: usize::MAX, rename_version });
        let wait_for_node = async |node: NodeId| {
            while self.node.pool.call(node, &request).await.is_ok_and(|(update, _)| update.renames.is_none())
            {
                sleep(PROPAGATION_POLL_INTERVAL).await;
            }
        };
        join_all(nodes.into_iter().map(wait_for_node)).await;
    }
}

impl Coordinator {
    /// Finishes the pending changes, each independently of the others. Returns when the replica is removed.
    pub(crate) async fn finish_name_changes(&self) {
        let mut states = self.directory.subscribe_to_state();
        let mut started_tables = HashSet::new();
        let mut attempts = FuturesUnordered::new();
        loop {
            let changes = states.borrow_and_update().get_pending_name_changes().clone();
            for (table, change) in changes.into_iter().filter(|(table, _)| started_tables.insert(*table)) {
                attempts.push(async move {
                    if let Err(error) = self.finish_name_change(table, change).await {
                        tracing::warn!("cannot rename, replace or drop table {table}; retrying: {error:?}");
                        sleep(RETRY_DELAY).await;
                    }
                    table
                });
            }
            tokio::select! {
                Some(table) = attempts.next() => { started_tables.remove(&table); }
                result = states.changed() => if result.is_err() { return },
            }
        }
    }

    async fn finish_name_change(&self, table: TableId, change: NameChange) -> Result<(), HandlerError> {
        let pool = &self.node.pool;
        let group = GroupId::Table(table);
        let deadline = Instant::now() + CALL_TIMEOUT;
        let replicas = self.directory.read_applied(|state| state.list_table_log_replicas(table));
        let command = match change {
            NameChange::Rename { change_id, .. } => {
                let request = ReadTableHeader { table, known_version: Some(TableVersion(u64::MAX)) };
                let Some(header) = pool.call_leader(group, &replicas, &request, deadline).await?.0 else {
                    return self.directory.propose(&DirectoryCommand::DropTable { table }).await;
                };
                // The version then precedes the end of the rename, so a late copy of the request has no effect.
                let is_pending =
                    |state: &DirectoryState| state.get_pending_name_changes().get(&table) == Some(&change);
                if !self.directory.read_linearizable(is_pending).await? {
                    return Ok(());
                }
                let request = InvalidateName { table, base_version: header.version };
                pool.call_leader(group, &replicas, &request, deadline).await?;
                DirectoryCommand::ChangeName(NameCommand::FinishRename { table, change_id })
            }
            NameChange::Replace { .. } | NameChange::Drop { .. } => {
                pool.call_leader(group, &replicas, &DropTable { table, contents_hash: None }, deadline)
                    .await?;
                DirectoryCommand::DropTable { table }
            }
            NameChange::ReplaceUnchanged { contents_hash, change_id, .. } => {
                let request = DropTable { table, contents_hash: Some(contents_hash) };
                match pool.call_leader(group, &replicas, &request, deadline).await {
                    Err(error) if error.code == Some(ErrorCode::TableChanged) => {
                        DirectoryCommand::ChangeName(NameCommand::AbortReplacement {
                            source: table,
                            change_id,
                        })
                    }
                    result => result.map(|_| DirectoryCommand::DropTable { table })?,
                }
            }
        };
        self.directory.propose(&command).await
    }

    /// Drops the staged tables whose clients have stopped renewing them. Returns when the replica is removed.
    pub(crate) async fn discard_abandoned_tables(&self) {
        let staged_timeout = get_staged_table_timeout(&self.node);
        self.renewal_times.lock().clear();
        let mut round_time = Instant::now();
        while self.directory.wait_until(|state| !state.get_staged_tables().is_empty()).await.is_ok() {
            let mut tables = self.directory.read_applied(|state| state.get_staged_tables().clone());
            {
                let mut times = self.renewal_times.lock();
                // No renewal can have arrived while this process was paused.
                if std::mem::replace(&mut round_time, Instant::now()).elapsed() > staged_timeout / 2 {
                    times.clear();
                }
                times.retain(|table, _| tables.contains(table));
                tables.retain(|table| {
                    times.entry(*table).or_insert_with(Instant::now).elapsed() > staged_timeout
                });
            }
            for table in tables {
                tracing::info!("discarding the staged table {table}, whose client is unresponsive");
                let command = DirectoryCommand::ChangeName(NameCommand::DiscardTable { table });
                // After a failure, the next round repeats it.
                _ = self.directory.propose(&command).await;
            }
            sleep(staged_timeout / RENEWALS_PER_TIMEOUT).await;
        }
    }
}

fn get_staged_table_timeout(node: &crate::Node) -> Duration {
    Duration::from_secs(node.config.settings.staged_table_timeout_seconds.max(1))
}
