//! Asks the directory and the table logs whether they still have the commits that this node knows.
//!
//! A log can have continued from old disks, and replaced this node's replicas, while this node was away. So the node
//! asks after each start and each change of term, and deletes no moved replica until its log has answered.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use restow_protocol::messages::placement::GetPlacement;
use restow_protocol::messages::recovery::{ConfirmCommit, LogCommit};
use restow_protocol::{Backoff, HandlerError};
use restow_types::{GroupId, Lineage, Result};
use tokio::sync::Notify;

use super::{MAX_RETRY_DELAY, MIN_RETRY_DELAY, ReplicaManager};
use crate::node::CALL_TIMEOUT;
use crate::{check_leadership, convert_consensus_error};

const MAX_CONCURRENT_CHECKS: usize = 16;

/// The commits that their logs have yet to confirm. One that a log has lost stays until that log's forced recovery.
#[derive(Default)]
pub struct UnconfirmedCommits {
    commits: Mutex<BTreeSet<LogCommit>>,
    has_commits: Notify,
}

impl UnconfirmedCommits {
    pub fn add_commit(&self, commit: LogCommit) {
        if commit.position.index > 0 {
            self.commits.lock().insert(commit);
            self.has_commits.notify_one();
        }
    }

    pub fn list_commits(&self) -> Vec<LogCommit> {
        self.commits.lock().iter().copied().collect()
    }
}

impl ReplicaManager {
    /// Returns what this node's replica of `log` has applied, if it is open.
    pub(super) fn get_applied_commit(&self, log: GroupId) -> Option<LogCommit> {
        match log {
            GroupId::Directory => {
                let position = self.directory.get_replica().ok()?.get_applied_position();
                Some(LogCommit { group: log, lineage: Lineage::default(), position })
            }
            GroupId::Table(table) => self.table_logs.get_applied_position(table).map(Into::into),
            GroupId::Container(_) => None,
        }
    }

    /// A peer's snapshot can replace the state of a replica that has just opened, whatever that has committed.
    pub(super) fn record_applied_commit(&self, log: GroupId) {
        let commits = &self.node.table_log_positions.unconfirmed_commits;
        self.get_applied_commit(log).into_iter().for_each(|commit| commits.add_commit(commit));
    }

    /// Fails until the log that `group` belongs to has confirmed every commit of it that this node knows.
    pub(super) async fn confirm_known_commits(&self, group: GroupId) -> Result<()> {
        let log = group.get_table().map_or(GroupId::Directory, GroupId::Table);
        let mut commits = self.node.table_log_positions.list_commits();
        commits.retain(|commit| commit.group == log);
        commits.extend(self.get_applied_commit(log).filter(|commit| commit.position.index > 0));
        for commit in commits {
            if let Err(error) = self.request_confirmation(commit).await {
                self.node.table_log_positions.unconfirmed_commits.add_commit(commit);
                return Err(
                    error.with_context(format_args!("it is kept until {log} has confirmed its commits"))
                );
            }
        }
        Ok(())
    }

    pub(super) async fn run_commit_checks(self: Arc<Self>) {
        let unconfirmed = &self.node.table_log_positions.unconfirmed_commits;
        loop {
            unconfirmed.has_commits.notified().await;
            let mut backoff = Backoff::new(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
            while let commits @ [_, ..] = &unconfirmed.list_commits()[..] {
                backoff.wait_before_retry().await;
                let checks = Vec::from_iter(commits.iter().map(|commit| self.request_confirmation(*commit)));
                stream::iter(checks).buffer_unordered(MAX_CONCURRENT_CHECKS).count().await;
            }
        }
    }

    async fn request_confirmation(&self, commit: LogCommit) -> Result<()> {
        let node = &self.node;
        let request = ConfirmCommit(commit);
        let deadline = Instant::now() + CALL_TIMEOUT;
        match commit.group.get_table().map(|table| (self.table_logs.is_dropped(table), node.get_table(table)))
        {
            None => node.call_directory(&request).await?,
            Some((true, _)) => {}
            Some((false, Ok(table))) => table.call_leader(&request, deadline).await?,
            Some((false, Err(_))) => {
                if let Some(placement) = node.call_directory(&GetPlacement { group: commit.group }).await? {
                    node.pool
                        .call_leader(commit.group, &placement.list_holders(), &request, deadline)
                        .await?;
                }
            }
        }
        node.table_log_positions.unconfirmed_commits.commits.lock().remove(&commit);
        Ok(())
    }

    pub(super) async fn confirm_commit(
        self: Arc<Self>,
        ConfirmCommit(LogCommit { group, lineage, position }): ConfirmCommit,
    ) -> Result<(), HandlerError> {
        if self.is_dropped(group) {
            return Ok(());
        }
        let handle =
            self.get_open_replica(group).map_err(|_| HandlerError::NotLeader { leader: None })?.group;
        check_leadership(&handle)?;
        handle.wait_for_read_barrier().await.map_err(convert_consensus_error)?;
        match self.get_applied_commit(group) {
            Some(applied) if applied.lineage == lineage => {
                handle.confirm_commit(position).await.map_err(convert_consensus_error)
            }
            // The operator has accepted the losses of every other lineage.
            Some(_) => Ok(()),
            None => Err(HandlerError::NotLeader { leader: None }),
        }
    }
}
