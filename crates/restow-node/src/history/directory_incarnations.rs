//! Commits incarnations in the directory: its own, those of forced recoveries, and those of table logs.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::Mutex;
use restow_consensus::GroupHandle;
use restow_protocol::HandlerError;
use restow_protocol::messages::history::{AddIncarnation, AdoptIncarnations, Grant, PrepareIncarnation};
use restow_state::directory::{
    DirectoryBranch, DirectoryCommand, DirectoryState, Incarnation, IncarnationLists, RecoveryCommand,
    StartIncarnation, TableBranch,
};
use restow_types::{Error, GroupId, NodeId, Result};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::continuation::wait_for_unconfirmed_restart;
use super::poll::{ANSWER_TIMEOUT, Poll, RETRY_DELAY};
use crate::Node;
use crate::directory::DirectoryService;
use crate::node::CALL_TIMEOUT;
use crate::replicas::replicated::{Prerequisite, Replicated};

/// How long the rebooted directory waits for most nodes to answer.
const MAJORITY_TIMEOUT: Duration = Duration::from_secs(10);

/// The directory's own incarnations that its replicas have proposed, the latest last. Any command voids them.
#[derive(Default)]
pub struct PreparedIncarnations {
    commands: Mutex<Vec<StartIncarnation>>,
    has_new_command: Notify,
}

impl PreparedIncarnations {
    fn find_command(&self, state: &DirectoryState) -> Option<StartIncarnation> {
        let mut commands = self.commands.lock();
        commands.retain(|command| state.accepts_incarnation(command));
        commands.last().cloned()
    }

    pub fn create_prerequisite(self: Arc<Self>) -> Prerequisite<DirectoryState> {
        Box::new(move |state| self.find_command(state).map(wrap_command))
    }
}

fn create_command(request: AddIncarnation, known: &IncarnationLists) -> StartIncarnation {
    let AddIncarnation { incarnation, replica_runs, copied_versions } = request;
    StartIncarnation { known: known.directory.clone(), incarnation, replica_runs, copied_versions }
}

fn wrap_command(command: StartIncarnation) -> DirectoryCommand {
    DirectoryCommand::Recover(RecoveryCommand::StartIncarnation(Box::new(command), None))
}

/// Runs until the replica is removed.
pub async fn continue_directory(
    service: Arc<DirectoryService>,
    directory: Arc<Replicated<DirectoryState>>,
) -> Result<()> {
    tokio::select! {
        result = propose_incarnations(&service, &directory) => result,
        result = complete_incarnations(&service, &directory) => result,
    }
}

/// Commits and adopts an incarnation whose proposer may have died.
async fn complete_incarnations(
    service: &DirectoryService,
    directory: &Replicated<DirectoryState>,
) -> Result<()> {
    let node = &service.node;
    loop {
        tokio::select! {
            result = directory.wait_until(|state| service.is_awaiting_incarnation(state)) => result?,
            () = service.prepared_incarnations.has_new_command.notified() => {}
        }
        sleep(RETRY_DELAY).await;
        if let Some(command) =
            directory.read_applied(|state| service.prepared_incarnations.find_command(state))
        {
            let StartIncarnation { incarnation, replica_runs, copied_versions, .. } = command;
            _ = node.call_directory(&AddIncarnation { incarnation, replica_runs, copied_versions }).await;
        } else if directory.read_applied(|state| service.is_awaiting_incarnation(state)) {
            let incarnations = directory.read_applied(|state| state.get_incarnations().to_vec());
            _ = timeout(CALL_TIMEOUT, node.pool.call(node.id, &AdoptIncarnations { incarnations })).await;
        }
    }
}

/// The directory needs a leader to commit its own incarnation. So its replicas vote first, and serve no request until then.
/// Those that have not restarted can win the election too, so all of them get the command beforehand.
async fn propose_incarnations(
    service: &DirectoryService,
    directory: &Replicated<DirectoryState>,
) -> Result<()> {
    let node = &service.node;
    let group = directory.get_group();
    let start_time = Instant::now();
    loop {
        let (last, replicas, _) = wait_for_unconfirmed_restart(&group).await?;
        let poll = Poll::ask_all_nodes(node, vec![GroupId::Directory]).await;
        let known_position = poll.merge_knowledge(GroupId::Directory).position;
        // If the silent nodes have a later history, they will have to give it up. So half of all nodes get time to boot.
        let has_most_nodes = directory.read_applied(|state| {
            let nodes = Vec::from_iter(state.iter_nodes().filter(|entry| entry.keeps_replicas()));
            2 * nodes.iter().filter(|entry| poll.nodes.contains_key(&entry.info.id)).count() > nodes.len()
        });
        if known_position > last {
            group.report_observation(known_position);
        } else if let Ok(replica_runs) = poll.list_runs(&replicas)
            && (has_most_nodes || start_time.elapsed() >= MAJORITY_TIMEOUT.min(node.config.repair_delay))
        {
            let branch = DirectoryBranch { position: last, ..DirectoryBranch::default() };
            let request = AddIncarnation {
                incarnation: Incarnation { directory: Some(branch), ..poll.create_incarnation() },
                replica_runs,
                copied_versions: poll.nodes.iter().map(|(id, node)| (*id, node.directory_versions)).collect(),
            };
            let preparation = &PrepareIncarnation(request.clone());
            let calls = replicas.iter().map(|id| timeout(ANSWER_TIMEOUT, node.pool.call(*id, preparation)));
            if join_all(calls).await.iter().all(|result| matches!(result, Ok(Ok(())))) {
                group.confirm_incarnation();
                while add_incarnation(node, &request).await.is_err() {
                    sleep(RETRY_DELAY).await;
                }
            }
        }
        sleep(RETRY_DELAY).await;
    }
}

/// Returns once this node has adopted the incarnation.
pub async fn add_incarnation(node: &Node, request: &AddIncarnation) -> Result<()> {
    let count = node.call_directory(request).await?;
    timeout(CALL_TIMEOUT, node.history.fence.wait_for_incarnations(|it| it.directory.len() >= count))
        .await
        .map_err(|_| Error::unavailable("this node has yet to adopt the new incarnation"))
}

/// Returns the incarnation for a forced recovery of `log` from this node's replica, which ends at `branch`.
///
/// It moves the replica past every term that `live_nodes` know, so that their positions stay below the new ones.
pub async fn create_forced_incarnation(
    node: &Node,
    log: GroupId,
    group: &GroupHandle,
    branch: TableBranch,
    live_nodes: &[NodeId],
    lost_nodes: &[NodeId],
) -> Result<Incarnation> {
    let poll = Poll::ask_nodes(node, live_nodes, vec![log], CALL_TIMEOUT).await;
    poll.list_runs(live_nodes)?;
    group.observe_fence(poll.merge_knowledge(log).position.term);
    let mut incarnation =
        Incarnation { is_forced: true, lost_nodes: lost_nodes.to_vec(), ..poll.create_incarnation() };
    match log.get_table() {
        Some(table) => poll.add_branch(&mut incarnation, table, branch),
        None => {
            incarnation.directory = Some(DirectoryBranch { position: branch.position, ..Default::default() })
        }
    }
    Ok(incarnation)
}

/// Passes the directory's list to the latest participants.
///
/// Until a participant has it, that node keeps its connections to the silent ones. One that misses it reads it later.
pub async fn spread_incarnations(node: &Node, directory: &Replicated<DirectoryState>) -> Grant {
    let request = &AdoptIncarnations {
        incarnations: directory.read_applied(|state| state.get_incarnations().to_vec()),
    };
    let participants = request.incarnations.last().into_iter().flat_map(|it| it.participants.keys());
    let find_unconfirmed_node = async |id: &NodeId| {
        (!matches!(timeout(ANSWER_TIMEOUT, node.pool.call(*id, request)).await, Ok(Ok(())))).then_some(*id)
    };
    let unconfirmed_nodes =
        join_all(participants.map(find_unconfirmed_node)).await.into_iter().flatten().collect();
    Grant { incarnation_count: request.incarnations.len(), unconfirmed_nodes }
}

impl DirectoryService {
    /// Returns whether the directory's own incarnation has yet to commit, or this node to adopt it. Until then, a node that
    /// took no part could copy a later state, which it would take for a lost one.
    pub(crate) fn is_awaiting_incarnation(&self, state: &DirectoryState) -> bool {
        let adopted_count = self.node.history.fence.get_incarnations().directory.len();
        state.get_incarnations().iter().skip(adopted_count).any(|it| it.directory.is_some() && !it.is_forced)
            || self.prepared_incarnations.find_command(state).is_some()
    }

    pub(crate) async fn prepare_incarnation(self: Arc<Self>, request: PrepareIncarnation) -> Result<()> {
        let command = create_command(request.0, &self.node.history.fence.get_incarnations());
        let mut commands = self.prepared_incarnations.commands.lock();
        commands.retain(|other| other.replica_runs != command.replica_runs);
        commands.push(command);
        self.prepared_incarnations.has_new_command.notify_one();
        Ok(())
    }

    pub(crate) async fn add_incarnation(
        self: Arc<Self>,
        request: AddIncarnation,
    ) -> Result<usize, HandlerError> {
        Ok(self
            .commit_incarnation(request, &self.node.history.fence.get_incarnations())
            .await?
            .incarnation_count)
    }

    /// See [`StartIncarnation::known`].
    pub(super) async fn commit_incarnation(
        &self,
        request: AddIncarnation,
        known: &IncarnationLists,
    ) -> Result<Grant, HandlerError> {
        let directory = self.get_open_replica()?;
        directory.propose(&wrap_command(create_command(request, known))).await?;
        Ok(spread_incarnations(&self.node, &directory).await)
    }
}
