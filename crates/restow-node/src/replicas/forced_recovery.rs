//! The operator's recovery of a group that has lost a majority, or its only copies of a published commit.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use restow_consensus::{GroupHandle, GroupStatus, Membership, NonVotingReason, Role};
use restow_protocol::messages::history::AddIncarnation;
use restow_protocol::messages::placement::{
    ForceRecovery, GetPlacement, PreviewRecovery, RecoveryPreview, ResetPlacement, Resynchronize,
    SurvivingReplica,
};
use restow_protocol::messages::recovery::{DirectoryCopy, NodeInventory, ReadInventory, StoredReplica};
use restow_protocol::messages::table::{RewindContainer, UpdateWitness};
use restow_protocol::messages::token::ReadAccess;
use restow_state::directory::{self, ClusterInventory, DirectoryCommand, StartIncarnation, TableBranch};
use restow_state::table::{self, ContainerPosition, Publication, TableCommand, WitnessUpdate};
use restow_types::{
    ContainerKey, Error, ErrorKind, GroupId, Lineage, LogPosition, NodeId, Result, TableId, serialize_record,
};

use super::{OpenReplica, ReplicaManager, ReplicaRecord};
use crate::container::run_blocking;
use crate::history::{add_incarnation, create_forced_incarnation, spread_incarnations};
use crate::node::CALL_TIMEOUT;
use crate::recovery::{collect_cluster_inventory, collect_table_inventory};

/// Longer than an election timeout. A replica that knows a leader after this long has a live one.
const LEADER_EXPIRY_TIMEOUT: Duration = Duration::from_secs(3);

fn has_lost_majority(membership: &Membership, lost_nodes: &[NodeId]) -> bool {
    let count_lost =
        |voters: &BTreeSet<NodeId>| voters.iter().filter(|voter| lost_nodes.contains(voter)).count();
    [&membership.voters, &membership.outgoing_voters]
        .into_iter()
        .any(|voters| !voters.is_empty() && count_lost(voters) >= voters.len().div_ceil(2))
}

impl ReplicaManager {
    pub(super) async fn preview_recovery(
        self: Arc<Self>,
        request: PreviewRecovery,
    ) -> Result<RecoveryPreview> {
        let PreviewRecovery { lost_nodes, groups } = &request;
        let is_selected = |(group, handle): &(GroupId, GroupHandle)| match groups {
            Some(groups) => groups.contains(group),
            None => {
                let status = handle.get_status();
                status.non_voting_reason.is_some()
                    || self.has_lost_voters(*group, &status.membership, lost_nodes)
                    || self.needs_former_members(*group, &status, lost_nodes)
            }
        };
        let is_registered = self.is_registered();
        let replicas = self.list_live_replicas();
        let has_unopened_replica = !is_registered || replicas.iter().any(|(_, it)| it.is_err());
        let mut unexamined_replicas = Vec::new();
        for (group, replica) in &replicas {
            if let Err(error) = replica
                && self.may_have_commits(*group).await
            {
                unexamined_replicas.push((*group, error.clone()));
            }
        }
        let replicas = replicas.into_iter().filter_map(|(group, it)| Some((group, it.ok()?.group)));
        let replicas = Vec::from_iter(replicas.filter(is_selected));
        let previews = replicas.iter().map(|(group, handle)| self.preview_replica(*group, handle, &request));
        let previews = try_join_all(previews).await?;
        let led_groups =
            replicas.iter().zip(&previews).filter(|(_, it)| it.is_none()).map(|(it, _)| it.0).collect();
        Ok(RecoveryPreview {
            replicas: previews.into_iter().flatten().collect(),
            led_groups,
            has_unopened_replica,
            unexamined_replicas,
            is_registered,
            leaderless_copy_count: self.node.leaderless_copy_count.load(Ordering::Relaxed),
        })
    }

    async fn may_have_commits(&self, group: GroupId) -> bool {
        self.list_holders(group).contains(&self.node.id)
            && match group {
                GroupId::Container(key) => self.containers.may_have_file(key).await,
                GroupId::Directory | GroupId::Table(_) => true,
            }
    }

    /// Returns whether most voters are lost, or the directory has replaced them all with this node.
    fn has_lost_voters(&self, group: GroupId, membership: &Membership, lost_nodes: &[NodeId]) -> bool {
        let is_only_holder = self.list_holders(group) == [self.node.id];
        has_lost_majority(membership, lost_nodes) || (is_only_holder && !self.is_sole_voter(membership))
    }

    fn list_holders(&self, group: GroupId) -> Vec<NodeId> {
        self.replicas
            .lock()
            .get(&group)
            .map(|it| it.assignment.borrow().placement.list_holders())
            .unwrap_or_default()
    }

    /// The membership on an empty or a stale disk names nodes that the group has left since. They never answer.
    fn needs_former_members(&self, group: GroupId, status: &GroupStatus, lost_nodes: &[NodeId]) -> bool {
        let holders = self.list_holders(group);
        if let Some(NonVotingReason::AwaitingPeers { missing }) = &status.non_voting_reason {
            return missing.iter().any(|node| !holders.contains(node));
        }
        let former_members = status.membership.get_nodes().into_iter().filter(|node| !holders.contains(node));
        has_lost_majority(
            &status.membership,
            &Vec::from_iter(former_members.chain(lost_nodes.iter().copied())),
        )
    }

    pub(super) fn is_sole_voter(&self, membership: &Membership) -> bool {
        membership.voters.iter().eq([&self.node.id]) && !membership.is_joint()
    }

    pub(super) async fn read_inventory(self: Arc<Self>, request: ReadInventory) -> Result<NodeInventory> {
        let mut open_replicas = self.list_live_replicas();
        open_replicas.retain(|(group, _)| request.table.is_none_or(|table| group.get_table() == Some(table)));
        let groups = Vec::from_iter(open_replicas.iter().map(|(group, _)| *group));
        let directory = self.record_directory.clone();
        let read_records = move || groups.into_iter().map(|it| ReplicaRecord::read(it, &directory)).collect();
        let records: Vec<_> = run_blocking(read_records).await?;
        let mut described_tables = BTreeSet::new();
        let mut replicas = Vec::new();
        for ((group, replica), record) in open_replicas.into_iter().zip(records) {
            let Some(ReplicaRecord { mut assignment, definition, first_disk_id, .. }) = record else {
                continue;
            };
            assignment.table.take_if(|table| !described_tables.insert(table.id));
            let status = replica.ok().map(|replica| replica.group.get_status());
            let reason = status.as_ref().and_then(|status| status.non_voting_reason.as_ref());
            let applied = match group {
                GroupId::Container(key) => {
                    self.containers.get_replica(key).ok().map(|it| it.describe_applied_state())
                }
                _ => None,
            };
            let is_intact = match reason {
                None => status.is_some(),
                Some(NonVotingReason::CatchingUp { .. } | NonVotingReason::Diverged) => false,
                Some(_) => self.has_begun_on_this_disk(first_disk_id),
            };
            let is_sole_voter =
                status.is_some_and(|it| it.role == Role::Leader && self.is_sole_voter(&it.membership));
            let is_unreadable =
                matches!(group, GroupId::Container(key) if self.containers.is_file_unreadable(key));
            replicas.push(StoredReplica {
                assignment,
                definition,
                is_intact,
                is_sole_voter,
                is_unreadable,
                applied,
            });
        }
        Ok(NodeInventory { replicas, directory_copy: request.table.is_none().then(|| self.copy_directory()) })
    }

    fn copy_directory(&self) -> DirectoryCopy {
        let versions = self.authenticator.create_read_request();
        let request = ReadAccess { token_version: 0, table_count: 0, rename_version: 0 };
        let access = self.authenticator.create_update(&request, 0);
        let dropped_tables = self.dropped_tables.borrow().ids.clone();
        let tables = Vec::from_iter(self.node.tables.read().keys().copied());
        DirectoryCopy {
            table_count: tables
                .iter()
                .chain(&dropped_tables)
                .filter(|id| id.0 < TableId::RANDOM_RANGE.start)
                .map(|id| id.0 + 1)
                .fold(self.authenticator.count_consecutive_table_ids(), u32::max),
            dropped_tables,
            released_containers: self.node.known_commits.list_released_containers(),
            topology: self.node.pool.subscribe_to_topology().borrow().clone(),
            renames: access.renames.unwrap_or_default(),
            token_version: versions.token_version,
            tokens: access.tokens,
        }
    }

    /// Returns `None` if the replica has a leader.
    async fn preview_replica(
        &self,
        group: GroupId,
        handle: &GroupHandle,
        request: &PreviewRecovery,
    ) -> Result<Option<SurvivingReplica>> {
        // An idle replica notices the loss of its leader only when it is awake.
        handle.wake();
        let mut statuses = handle.subscribe_to_status();
        let has_no_leader = statuses.wait_for(|status| status.leader.is_none());
        if tokio::time::timeout(LEADER_EXPIRY_TIMEOUT, has_no_leader).await.is_err() {
            return Ok(None);
        }
        // A replica that has just opened, or whose table log has just recovered, may need no force.
        if request.groups.is_none() {
            let is_settled = statuses.wait_for(|status| match status.non_voting_reason {
                Some(NonVotingReason::MajorityCorrupt { .. }) if !group.is_container() => true,
                None => status.leader.is_some() || has_lost_majority(&status.membership, &request.lost_nodes),
                Some(_) => false,
            });
            let _ = tokio::time::timeout(LEADER_EXPIRY_TIMEOUT, is_settled).await;
        }
        let last_position = match handle.preview_forced_recovery().await {
            // It has just found a leader, or is storing a peer's snapshot.
            Err(error) if error.kind == ErrorKind::Conflict && handle.get_status().failure.is_none() => {
                return Ok(None);
            }
            result => result?,
        };
        let status = handle.get_status();
        let holders_after_moves =
            self.needs_former_members(group, &status, &request.lost_nodes).then(|| self.list_holders(group));
        let GroupStatus { membership, non_voting_reason, .. } = status;
        let is_awaiting_peers = matches!(non_voting_reason, Some(NonVotingReason::AwaitingPeers { .. }));
        let (waits_for_lost_data, min_log_position) = match non_voting_reason {
            Some(NonVotingReason::MajorityCorrupt { .. } | NonVotingReason::Diverged) => (true, None),
            Some(NonVotingReason::AwaitingPeers { missing }) => {
                (missing.iter().any(|node| request.lost_nodes.contains(node)), None)
            }
            Some(NonVotingReason::CatchingUp { min_log_position }) => (false, Some(min_log_position)),
            Some(NonVotingReason::AwaitingIncarnation { .. }) | None => (false, None),
        };
        let container = match group {
            GroupId::Container(key) => Some(self.get_publication(key)?),
            _ => None,
        };
        Ok(Some(SurvivingReplica {
            group,
            voters: (&membership.voters | &membership.outgoing_voters).into_iter().collect(),
            is_stalled: waits_for_lost_data || self.has_lost_voters(group, &membership, &request.lost_nodes),
            is_awaiting_peers,
            holders_after_moves,
            min_log_position,
            last_position,
            container: container
                .map(|it| ContainerPosition { version: it.version, row_count: it.statistics.row_count }),
        }))
    }

    pub(super) async fn resynchronize(self: Arc<Self>, request: Resynchronize) -> Result<()> {
        let Some(table) = request.group.get_table() else {
            self.repeat_registration();
            return Ok(());
        };
        // A new term closes the uploads that were checked against the cached schema, whose last columns may be lost.
        self.node.get_table(table).iter().for_each(|handle| handle.clear_cached_header());
        for (group, replica) in self.list_live_replicas() {
            if let Ok(OpenReplica { group: handle, .. }) = replica
                && group.is_container()
                && group.get_table() == Some(table)
                && let GroupStatus { role: Role::Leader, term, .. } = handle.get_status()
            {
                handle.observe_fence(term + 1);
            }
        }
        Ok(())
    }

    pub(super) async fn force_recovery(self: Arc<Self>, request: ForceRecovery) -> Result<()> {
        let ForceRecovery { group, expected_last_position, other_survivors, live_nodes, lost_nodes } =
            request;
        let replica = self.get_open_replica(group)?;
        let _guard = replica.membership_lock.lock().await;
        // Checked before the table log changes, and again by the recovery itself.
        let last_position = replica.group.preview_forced_recovery().await?;
        if last_position != expected_last_position {
            return Err(Error::conflict(format!(
                "the log of {group} ends at {last_position}, not at {expected_last_position}; repeat the command"
            )));
        }
        let survivors: Vec<_> = [self.node.id].into_iter().chain(other_survivors).collect();
        let create_incarnation = |branch| {
            create_forced_incarnation(&self.node, group, &replica.group, branch, &live_nodes, &lost_nodes)
        };
        let command = match group {
            GroupId::Directory => {
                let inventory = collect_cluster_inventory(&self.node, &live_nodes).await?;
                let inventory = ClusterInventory {
                    survivors: survivors.clone(),
                    lost_nodes: lost_nodes.clone(),
                    ..inventory
                };
                let start = StartIncarnation {
                    incarnation: create_incarnation(TableBranch {
                        position: last_position,
                        ..Default::default()
                    })
                    .await?,
                    known: self.node.history.fence.get_incarnations().directory.clone(),
                    replica_runs: Default::default(),
                    copied_versions: Default::default(),
                };
                let command =
                    directory::RecoveryCommand::StartIncarnation(Box::new(start), Some(Box::new(inventory)));
                serialize_record(&DirectoryCommand::Recover(command))
            }
            GroupId::Table(table) => {
                let inventory = collect_table_inventory(&self.node, table, &live_nodes).await?;
                let incarnation =
                    create_incarnation(self.table_logs.describe_branch(table, last_position)?).await?;
                add_incarnation(&self.node, &AddIncarnation { incarnation, ..AddIncarnation::default() })
                    .await?;
                let lineage = Lineage(rand::random());
                serialize_record(&TableCommand::Recover(table::RecoveryCommand::Start { lineage, inventory }))
            }
            GroupId::Container(key) => {
                replica
                    .group
                    .observe_fence(self.rewind_publication(key, &replica.group, last_position).await?);
                Vec::new()
            }
        };
        replica.group.force_recovery(last_position, command.into()).await?;
        if group == GroupId::Directory {
            // Its command has reset its own placement.
            spread_incarnations(&self.node, &*self.directory.get_open_replica()?).await;
            return Ok(());
        }
        // After a failure, the next round does this.
        self.reset_placement(group, &survivors).await
    }

    /// Returns once the placement shows the forced recovery, in which `survivors[0]` became the only voter.
    async fn reset_placement(&self, group: GroupId, survivors: &[NodeId]) -> Result<()> {
        loop {
            let Some(placement) = self.node.call_directory(&GetPlacement { group }).await? else {
                return Ok(());
            };
            let placement_version = placement.version;
            let voter = survivors[0];
            let request = ResetPlacement { group, placement_version, voter, survivors: survivors.to_vec() };
            if self.node.call_directory(&request).await? {
                return Ok(());
            }
        }
    }

    /// Withdraws the published versions that this replica lacks, and returns the new fence.
    async fn rewind_publication(
        &self,
        key: ContainerKey,
        group: &GroupHandle,
        last_position: LogPosition,
    ) -> Result<u64> {
        let ContainerKey { table, container } = key;
        let handle = self.node.get_table(table)?;
        let deadline = Instant::now() + CALL_TIMEOUT;
        let fence = UpdateWitness { table, container, update: WitnessUpdate::FenceTerms };
        let fence_term = handle.call_leader(&fence, deadline).await?.fence_term;
        // A replica that has restarted may not know that its last entries have committed.
        group.observe_fence(fence_term);
        group.force_commit(last_position).await?;
        let publication = self.get_publication(key)?;
        let fork = self.containers.get_replica(key)?.find_fork().await?;
        let fork = fork.filter(|fork| fork.base.version < publication.version).map(Box::new);
        let request = RewindContainer { table, container, publication, fork, fence_term };
        let record = handle.call_leader(&request, deadline).await?;
        if record.published != Default::default() {
            return Err(Error::conflict(format!(
                "another replica of {key} is recovering; repeat the command"
            )));
        }
        Ok(record.fence_term)
    }

    fn get_publication(&self, key: ContainerKey) -> Result<Publication> {
        Ok(self.containers.get_replica(key)?.get_applied_publication())
    }
}
