//! What this node knows of a log, from its replicas and from what it has heard.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use restow_protocol::messages::history::{LogKnowledge, NodeKnowledge, ReadKnownCommits};
use restow_types::directory::DirectoryVersions;
use restow_types::{GroupId, LogPosition, Result, get_epoch};

use super::quarantine::BranchLimits;
use crate::replicas::ReplicaManager;

impl ReplicaManager {
    pub(super) async fn read_known_commits(
        self: Arc<Self>,
        request: ReadKnownCommits,
    ) -> Result<NodeKnowledge> {
        let promises = self.node.history.list_promises(&request.logs);
        // Otherwise the nodes mostly notice that loss and stop, so that no client can observe it.
        if restow_types::InjectedBug::AcknowledgeBeforeSync.is_active() {
            let run_id = self.node.history.run_id;
            return Ok(NodeKnowledge {
                run_id,
                logs: BTreeMap::new(),
                directory_versions: Default::default(),
                promises,
            });
        }
        let mut logs = self.describe_logs(request.logs).await?;
        logs.retain(|_, log| log.position.index > 0 || log.max_epoch > 0);
        Ok(NodeKnowledge {
            run_id: self.node.history.run_id,
            logs,
            directory_versions: self.get_directory_versions(),
            promises,
        })
    }

    /// It reads the disk only for replicas that are not open, so a node whose disk has stalled still answers.
    async fn describe_logs(&self, logs: Vec<GroupId>) -> Result<BTreeMap<GroupId, LogKnowledge>> {
        // Each replica of each table can ask for the run alone.
        if logs.is_empty() {
            return Ok(BTreeMap::new());
        }
        let describe_log =
            |log| (log, LogKnowledge { position: self.node.known_commits.get_position(log), max_epoch: 0 });
        let mut logs = BTreeMap::from_iter(logs.into_iter().map(describe_log));
        for (group, handle) in self.list_replica_handles() {
            let Some(log) = logs.get_mut(&group.get_table().map_or(GroupId::Directory, GroupId::Table))
            else {
                continue;
            };
            let (term, commit) = match handle {
                Some(handle) => (handle.get_status().term, self.get_applied_position(group)),
                None => {
                    let stored = self.node.consensus.load_group(group).await?;
                    (stored.header.term, stored.get_position(stored.header.commit_index))
                }
            };
            if group.is_container() {
                log.max_epoch = log.max_epoch.max(get_epoch(term));
            } else {
                log.position = log.position.max(commit);
            }
        }
        Ok(logs)
    }

    /// Returns the default position unless `group` is a log whose replica is open.
    fn get_applied_position(&self, group: GroupId) -> LogPosition {
        let position = match group {
            GroupId::Directory => self.directory.get_open_replica().ok().map(|it| it.get_applied_position()),
            GroupId::Table(table) => self.table_logs.get_applied_position(table),
            GroupId::Container(_) => None,
        };
        position.unwrap_or_default()
    }

    fn get_directory_versions(&self) -> DirectoryVersions {
        let access = self.node.authenticator.create_read_request();
        DirectoryVersions {
            tokens: access.token_version,
            renames: access.rename_version,
            topology: self.node.pool.subscribe_to_topology().borrow().version,
            table_count: access.table_count,
            dropped_table_count: self.count_dropped_tables(),
        }
    }

    /// Returns the logs of which this node knows a commit past `limits`.
    pub(super) async fn find_lost_logs(&self, limits: &BranchLimits) -> Result<BTreeSet<GroupId>> {
        let mut tables =
            self.describe_logs(limits.tables.keys().copied().map(GroupId::Table).collect()).await?;
        tables.retain(|log, known| limits.get_position(*log).is_some_and(|limit| known.position > limit));
        let mut lost_logs = BTreeSet::from_iter(tables.into_keys());
        // The directory's own replica does not count: it can have the entries that have elected the first leader.
        if let Some(limit) = limits.directory
            && (limits.has_lost_incarnation
                || self.node.known_commits.get_position(GroupId::Directory) > limit.position
                || self.get_directory_versions().exceeds(&limit.versions))
        {
            lost_logs.insert(GroupId::Directory);
        }
        Ok(lost_logs)
    }
}
