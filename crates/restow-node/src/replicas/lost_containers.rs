//! Replaces the replica of a container that its logs have lost with old disks, and whose id a new container has taken.
//!
//! Both have the same terms and log indexes, so the old replica would pass for a part of the new one.

use std::collections::HashSet;
use std::sync::Arc;

use restow_protocol::messages::placement::GetPlacement;
use restow_protocol::messages::recovery::RemoveLostReplica;
use restow_state::directory::{Assignment, Placement};
use restow_types::{Error, GroupId, Result};
use tokio::sync::watch;

use super::{MAX_RETRY_DELAY, OpenReplica, ReplicaManager, ReplicaRecord};
use crate::node::CALL_TIMEOUT;

impl ReplicaManager {
    pub(super) fn is_superseded(&self, held: &Assignment, assignment: &Assignment) -> bool {
        held.group.is_container() && assignment.placement.supersedes_replica(self.node.id, &held.placement)
    }

    /// Returns the containers of `assignments` whose replicas here, if any, are of the same containers.
    pub(super) fn list_matching_groups(&self, assignments: &[Assignment]) -> Vec<GroupId> {
        let replicas = self.replicas.lock();
        let is_matching = |assignment: &&Assignment| {
            let slot = replicas.get(&assignment.group);
            slot.is_none_or(|slot| !self.is_superseded(&slot.assignment.borrow(), assignment))
        };
        assignments.iter().filter(is_matching).map(|assignment| assignment.group).collect()
    }

    /// Asks the directory about each container that is not in `assigned_groups`, which has the node's whole assignment
    /// log. A forced recovery waits for this, and would otherwise take a lost container for a survivor.
    pub(super) async fn check_unassigned_containers(self: &Arc<Self>, assigned_groups: &HashSet<GroupId>) {
        let mut slots = Vec::new();
        for (group, slot) in self.replicas.lock().iter() {
            if group.is_container() && !assigned_groups.contains(group) && !self.is_dropped(*group) {
                slots.push((slot.assignment.borrow().clone(), slot.replica.subscribe()));
            }
        }
        for (held, mut replica) in slots {
            if Arc::clone(self).confirm_superseding_assignment(held).await {
                _ = tokio::time::timeout(CALL_TIMEOUT, replica.wait_for(Result::is_err)).await;
            }
        }
    }

    /// Passes the directory's current placement on. `assignment` can come from a replica that has the lost entries.
    /// Returns whether the placement supersedes this node's replica.
    pub(super) async fn confirm_superseding_assignment(self: Arc<Self>, assignment: Assignment) -> bool {
        let group = assignment.group;
        let placement = loop {
            match self.node.call_directory(&GetPlacement { group }).await {
                Ok(placement) => break placement,
                Err(_) => tokio::time::sleep(MAX_RETRY_DELAY).await,
            }
        };
        let Some(placement) = placement else { return false };
        let assignment = Assignment { placement, ..assignment };
        if let Some(slot) = self.replicas.lock().get(&group) {
            let held = slot.assignment.borrow().clone();
            let is_superseded = self.is_superseded(&held, &assignment);
            if is_superseded || assignment.placement.version > held.placement.version {
                slot.assignment.send_replace(assignment);
            }
            return is_superseded;
        }
        self.assign_replica(assignment, None);
        false
    }

    pub(super) async fn remove_lost_replica(self: Arc<Self>, request: RemoveLostReplica) -> Result<()> {
        let group = GroupId::Container(request.key);
        // A released container that this node has yet to learn of still serves earlier versions.
        let has_leader = self.get_open_replica(group).is_ok_and(|it| it.group.get_status().leader.is_some());
        if let Some(slot) = self.replicas.lock().get(&group).filter(|_| !has_leader) {
            // A placement without replicas supersedes any other.
            slot.assignment.send_modify(|assignment| assignment.placement = Placement::new(Vec::new()));
        }
        Ok(())
    }

    /// Removes the replica if `assignment` is of another container. Its file stays for the operator.
    pub(super) async fn remove_superseded_replica(
        &self,
        assignment: &Assignment,
        record: &mut Option<ReplicaRecord>,
        replica: &watch::Sender<Result<OpenReplica>>,
    ) -> Result<()> {
        let GroupId::Container(key) = assignment.group else { return Ok(()) };
        if record.as_ref().is_some_and(|record| self.is_superseded(&record.assignment, assignment)) {
            self.containers.preserve_lost_file(key).await?;
            _ = replica.send_replace(Err(Error::unavailable("the replica is of a lost container")));
            self.delete_replica(assignment.group).await?;
            *record = None;
        }
        Ok(())
    }
}
