//! The operator's recovery of a group that has lost a majority, or its only copies of a published commit.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use restow_consensus::{GroupHandle, MuteReason};
use restow_protocol::messages::placement::{
    ForceRecovery, GetPlacement, PreviewRecovery, ResetPlacement, SurvivingReplica,
};
use restow_protocol::messages::table::{RewindContainer, UpdateWitness};
use restow_state::table::{ContainerPosition, Publication, WitnessUpdate};
use restow_types::{ContainerKey, Error, GroupId, NodeId, Result};

use super::ReplicaManager;
use crate::node::CALL_TIMEOUT;

/// Longer than an election timeout. A replica that knows a leader after this long has a live one.
const LEADER_EXPIRY_TIMEOUT: Duration = Duration::from_secs(3);

impl ReplicaManager {
    pub(super) async fn preview_recovery(
        self: Arc<Self>,
        request: PreviewRecovery,
    ) -> Result<Vec<SurvivingReplica>> {
        let replicas =
            self.list_live_replicas().into_iter().filter_map(|(group, it)| Some((group, it.ok()?.group)));
        let previews: Vec<_> = replicas
            .map(|(group, handle)| self.preview_replica(group, handle, &request.lost_nodes))
            .collect();
        Ok(try_join_all(previews).await?.into_iter().flatten().collect())
    }

    async fn preview_replica(
        &self,
        group: GroupId,
        handle: GroupHandle,
        lost_nodes: &[NodeId],
    ) -> Result<Option<SurvivingReplica>> {
        let status = handle.get_status();
        let membership = status.membership;
        let count_lost =
            |voters: &BTreeSet<NodeId>| voters.iter().filter(|voter| lost_nodes.contains(voter)).count();
        let has_lost_majority = [&membership.voters, &membership.outgoing_voters]
            .into_iter()
            .any(|voters| !voters.is_empty() && count_lost(voters) >= voters.len().div_ceil(2));
        let waits_for_lost_data = match status.mute_reason {
            Some(MuteReason::MajorityDamaged { .. }) => true,
            Some(_) => count_lost(&membership.get_nodes()) > 0,
            None => false,
        };
        if !has_lost_majority && !waits_for_lost_data {
            return Ok(None);
        }
        // An idle replica notices the loss of its leader only when it is awake.
        handle.wake();
        let mut statuses = handle.subscribe_to_status();
        let has_no_leader = statuses.wait_for(|status| status.leader.is_none());
        if tokio::time::timeout(LEADER_EXPIRY_TIMEOUT, has_no_leader).await.is_err() {
            return Ok(None);
        }
        let container = match group {
            GroupId::Container(key) => Some(self.get_publication(key)?),
            _ => None,
        };
        Ok(Some(SurvivingReplica {
            group,
            voters: (&membership.voters | &membership.outgoing_voters).into_iter().collect(),
            last_position: handle.preview_forced_recovery().await?,
            container: container
                .map(|it| ContainerPosition { version: it.version, row_count: it.statistics.row_count }),
        }))
    }

    pub(super) async fn force_recovery(self: Arc<Self>, request: ForceRecovery) -> Result<()> {
        let ForceRecovery { group, expected_last_position, other_survivors } = request;
        let replica = self.get_open_replica(group)?;
        let _guard = replica.membership_lock.lock().await;
        // Checked before the table log changes, and again by the recovery itself.
        let last_position = replica.group.preview_forced_recovery().await?;
        if last_position != expected_last_position {
            return Err(Error::invalid_input(format!(
                "the log of {group} ends at {last_position}, not at {expected_last_position}; repeat the command"
            )));
        }
        if let GroupId::Container(key) = group {
            replica.group.observe_fence(self.rewind_publication(key).await?);
        }
        replica.group.force_recovery(last_position).await?;

        let voter = self.node.id;
        let survivors: Vec<_> = [voter].into_iter().chain(other_survivors).collect();
        // Nothing else tells the directory, so this outlasts its outages and the caller.
        loop {
            match self.reset_placement(group, &survivors).await {
                Err(error) if error.kind != restow_types::ErrorKind::InvalidInput => {
                    tracing::warn!("cannot report the forced recovery of {group}; retrying: {error}");
                }
                result => return result,
            }
        }
    }

    /// Returns once the placement shows the forced recovery, in which `survivors[0]` became the only voter.
    async fn reset_placement(&self, group: GroupId, survivors: &[NodeId]) -> Result<()> {
        loop {
            let Some(placement) = self.node.call_directory(&GetPlacement { group }).await? else {
                return Ok(());
            };
            let (placement_version, voter) = (placement.version, survivors[0]);
            let request = ResetPlacement { group, placement_version, voter, survivors: survivors.to_vec() };
            if self.node.call_directory(&request).await? {
                return Ok(());
            }
        }
    }

    /// Withdraws the published versions that this replica lacks, and returns the new fence.
    async fn rewind_publication(&self, key: ContainerKey) -> Result<u64> {
        let ContainerKey { table, container } = key;
        let (handle, deadline) = (self.node.get_table(table)?, Instant::now() + CALL_TIMEOUT);
        let fence = UpdateWitness { table, container, update: WitnessUpdate::FenceTerms };
        let fence_term = handle.call_leader(&fence, deadline).await?.fence_term;
        let request =
            RewindContainer { table, container, publication: self.get_publication(key)?, fence_term };
        let record = handle.call_leader(&request, deadline).await?;
        if record.published != Default::default() {
            return Err(Error::unavailable(format!(
                "another replica of {key} is recovering; repeat the command"
            )));
        }
        Ok(record.fence_term)
    }

    fn get_publication(&self, key: ContainerKey) -> Result<Publication> {
        Ok(self.containers.get_replica(key)?.get_applied_publication())
    }
}
