//! Starts an incarnation before a log continues without proof that it has every commit.
//!
//! All nodes are asked first. If one knows a commit that the log lacks, only a forced recovery continues.
//!
//! The directory's leader does that for a table's log. If it does not answer, one of the log's replicas does, and
//! starts a local incarnation.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use futures::future::join_all;
use parking_lot::Mutex;
use restow_consensus::{GroupHandle, NonVotingReason};
use restow_protocol::messages::history::{
    AddIncarnation, AdoptIncarnations, Continuation, ContinueTableLog, LogKnowledge, NodeKnowledge,
    ReadKnownCommits,
};
use restow_protocol::{CallError, HandlerError};
use restow_state::directory::{
    DirectoryBranch, DirectoryCommand, DirectoryState, Incarnation, IncarnationLists, RecoveryCommand,
    StartIncarnation, TableBranch,
};
use restow_types::{Error, GroupId, LogPosition, NodeId, Result, TableId};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::Node;
use crate::directory::DirectoryService;
use crate::node::CALL_TIMEOUT;
use crate::replicas::replicated::Replicated;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// Each replica leaves the local incarnation to those with lower ids for this long each. Duplicates are safe.
const LOCAL_TURN_DELAY: Duration = Duration::from_secs(2);
/// A replica that has not applied the log's last entries lacks their fences. Without this allowance, a late node that has
/// one of them would quarantine that container needlessly. Any value is safe.
const EPOCH_ALLOWANCE: u64 = 64;

/// What the nodes that have answered know.
struct Poll {
    nodes: BTreeMap<NodeId, NodeKnowledge>,
    /// This node's lists before it asked.
    known: Arc<IncarnationLists>,
}

impl Poll {
    async fn ask_nodes(node: &Node, nodes: &[NodeId], logs: Vec<GroupId>, answer_timeout: Duration) -> Self {
        let request = &ReadKnownCommits { logs };
        let ask_node = async |id: &NodeId| {
            Some((*id, timeout(answer_timeout, call_until_answered(node, *id, request)).await.ok()??))
        };
        let known = node.history.fence.get_incarnations();
        Self { nodes: join_all(nodes.iter().map(ask_node)).await.into_iter().flatten().collect(), known }
    }

    async fn ask_all_nodes(node: &Node, logs: Vec<GroupId>) -> Self {
        let nodes = Vec::from_iter(node.pool.list_nodes().into_iter().map(|entry| entry.id));
        Self::ask_nodes(node, &nodes, logs, ANSWER_TIMEOUT).await
    }

    fn merge_knowledge(&self, log: GroupId) -> LogKnowledge {
        let logs = self.nodes.values().filter_map(|node| node.logs.get(&log));
        LogKnowledge {
            position: logs.clone().map(|log| log.position).max().unwrap_or_default(),
            max_epoch: logs.map(|log| log.max_epoch).max().unwrap_or_default(),
        }
    }

    /// Fails unless all of `nodes` have answered.
    fn list_runs(&self, nodes: &[NodeId]) -> Result<BTreeMap<NodeId, u64>> {
        let get_run = |id: &NodeId| {
            let error = || Error::unavailable(format!("node {id} has not said which commits it knows"));
            Ok((*id, self.nodes.get(id).ok_or_else(error)?.run_id))
        };
        nodes.iter().map(get_run).collect()
    }

    fn create_incarnation(&self) -> Incarnation {
        Incarnation {
            id: rand::random(),
            unix_time_ms: UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
            participants: self.nodes.iter().map(|(id, node)| (*id, node.run_id)).collect(),
            ..Incarnation::default()
        }
    }

    /// Covers the epochs of the participants, which keep their replicas whatever those are.
    fn complete_branch(&self, table: TableId, branch: TableBranch) -> TableBranch {
        let max_epoch = branch.max_epoch.max(self.merge_knowledge(GroupId::Table(table)).max_epoch);
        TableBranch {
            max_epoch: max_epoch + EPOCH_ALLOWANCE,
            local_count: self.known.count_local(table),
            ..branch
        }
    }
}

/// A local incarnation ends all connections, and a running node must not count as silent for that.
async fn call_until_answered(node: &Node, id: NodeId, request: &ReadKnownCommits) -> Option<NodeKnowledge> {
    loop {
        match node.pool.call(id, request).await {
            Ok(knowledge) => return Some(knowledge),
            Err(CallError::Unreachable(_) | CallError::ConnectionLost(_))
                if !node.pool.is_port_closed(id).await =>
            {
                sleep(RETRY_DELAY).await
            }
            Err(_) => return None,
        }
    }
}

/// Returns the replica's last position and the replicas that have answered it, once its gate needs an incarnation.
async fn wait_for_unconfirmed_restart(group: &GroupHandle) -> Result<(LogPosition, Vec<NodeId>)> {
    let mut statuses = group.subscribe_to_status();
    loop {
        if let Some(NonVotingReason::AwaitingIncarnation { last, replicas }) =
            &statuses.borrow_and_update().non_voting_reason
        {
            return Ok((*last, replicas.clone()));
        }
        statuses.changed().await.map_err(Error::unavailable)?;
    }
}

/// Runs until the replica is removed. `create_request` gets the results of [`wait_for_unconfirmed_restart`].
pub async fn continue_table_log(
    node: &Node,
    group: GroupHandle,
    create_request: impl Fn(LogPosition, Vec<NodeId>) -> ContinueTableLog,
) -> Result<()> {
    loop {
        let (last, replicas) = wait_for_unconfirmed_restart(&group).await?;
        let request = create_request(last, replicas);
        let continuation = match node.call_directory(&request).await {
            Ok(continuation) => Ok(continuation),
            Err(_) => continue_without_directory(node, request.clone()).await,
        };
        match continuation {
            Ok(Continuation::Granted { incarnation_count }) => {
                node.history.fence.wait_for_incarnations(|it| it.directory.len() >= incarnation_count).await;
                if is_grant_valid(node, &request).await {
                    group.confirm_incarnation();
                }
            }
            Ok(Continuation::Behind(position)) => group.report_observation(position),
            Err(error) => tracing::debug!("a table's log cannot continue yet: {error:?}"),
        }
        sleep(RETRY_DELAY).await;
    }
}

/// An incarnation can be void, or lose to another one, only in a table's own list.
async fn is_grant_valid(node: &Node, request: &ContinueTableLog) -> bool {
    if !node.history.fence.get_incarnations().has_own_list(request.table) {
        return true;
    }
    let runs = Poll::ask_nodes(node, &request.replicas, Vec::new(), ANSWER_TIMEOUT)
        .await
        .list_runs(&request.replicas);
    runs.is_ok_and(|runs| node.history.fence.get_incarnations().covers_runs(request.table, &runs))
}

async fn continue_without_directory(
    node: &Node,
    request: ContinueTableLog,
) -> Result<Continuation, HandlerError> {
    let fence = &node.history.fence;
    let turn = request.replicas.iter().filter(|id| **id < node.id).count() as u32;
    let has_started = |lists: &IncarnationLists| {
        let latest = lists.iter_table(request.table).next_back();
        latest.is_some_and(|it| it.participants.get(&node.id) == Some(&node.history.run_id))
    };
    _ = timeout(LOCAL_TURN_DELAY * turn, fence.wait_for_incarnations(has_started)).await;
    let run_round = async |requests: Vec<(ContinueTableLog, Reply)>| {
        let poll = Poll::ask_all_nodes(node, list_logs(&requests)).await;
        let mut incarnation = poll.create_incarnation();
        let add_branch = |request: ContinueTableLog| {
            let is_covered = poll.known.covers_runs(request.table, &poll.list_runs(&request.replicas)?);
            let position = add_table_branch(&mut incarnation, &poll, &request, is_covered, |id| {
                !node.pool.is_removed(id)
            })?;
            if incarnation.tables.contains_key(&request.table) {
                incarnation.local_replicas.insert(request.table, request.replicas);
            }
            Ok(position)
        };
        let granted_replies = answer_rejected_requests(requests, add_branch);
        if !incarnation.tables.is_empty() {
            fence.reconcile_lists(node.id, poll.known.with_local_incarnation(&incarnation)).await;
            let lists = fence.get_incarnations();
            if !incarnation.tables.keys().all(|table| lists.has_own_list(*table)) {
                return Err(Error::unavailable("this node has not adopted its local incarnation").into());
            }
            // Each new connection passes the lists on.
            Poll::ask_all_nodes(node, Vec::new()).await;
        }
        granted_replies
            .into_iter()
            .for_each(|reply| _ = reply.send(Ok(Continuation::Granted { incarnation_count: 0 })));
        Ok(())
    };
    node.history.local_continuations.join_round(request, run_round).await
}

/// Runs until the replica is removed.
///
/// The directory needs a leader to commit its own incarnation. So its replicas vote first, and serve no request until then.
pub async fn continue_directory(
    service: Arc<DirectoryService>,
    directory: Arc<Replicated<DirectoryState>>,
) -> Result<()> {
    let node = &service.node;
    let group = directory.get_group();
    let start_time = Instant::now();
    loop {
        let (last, replicas) = wait_for_unconfirmed_restart(&group).await?;
        let poll = Poll::ask_all_nodes(node, vec![GroupId::Directory]).await;
        let known_position = poll.merge_knowledge(GroupId::Directory).position;
        // If the silent nodes have a later history, they will have to give it up. So they must be the fewer.
        let has_most_nodes = directory.read_applied(|state| {
            let nodes = Vec::from_iter(state.iter_nodes().filter(|entry| entry.keeps_replicas()));
            2 * nodes.iter().filter(|entry| poll.nodes.contains_key(&entry.info.id)).count() > nodes.len()
        });
        if known_position > last {
            group.report_observation(known_position);
        } else if let Ok(replica_runs) = poll.list_runs(&replicas)
            && (has_most_nodes || start_time.elapsed() >= node.config.repair_delay)
        {
            let branch = DirectoryBranch { position: last, ..DirectoryBranch::default() };
            let request = AddIncarnation {
                incarnation: Incarnation { directory: Some(branch), ..poll.create_incarnation() },
                replica_runs,
                copied_versions: poll.nodes.iter().map(|(id, node)| (*id, node.directory_versions)).collect(),
            };
            service.set_awaiting_incarnation(true);
            group.confirm_incarnation();
            while add_incarnation(node, &request).await.is_err() {
                sleep(RETRY_DELAY).await;
            }
            service.set_awaiting_incarnation(false);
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
        Some(table) => incarnation.tables = [(table, poll.complete_branch(table, branch))].into(),
        None => {
            incarnation.directory = Some(DirectoryBranch { position: branch.position, ..Default::default() })
        }
    }
    Ok(incarnation)
}

/// Passes the directory's list to the latest participants, and returns its length.
///
/// Until a participant has it, that node keeps its connections to the silent ones. One that misses it reads it later.
pub async fn spread_incarnations(node: &Node, directory: &Replicated<DirectoryState>) -> usize {
    let request = &AdoptIncarnations {
        incarnations: directory.read_applied(|state| state.get_incarnations().to_vec()),
    };
    let participants = request.incarnations.last().into_iter().flat_map(|it| it.participants.keys());
    join_all(participants.map(|id| timeout(ANSWER_TIMEOUT, node.pool.call(*id, request)))).await;
    request.incarnations.len()
}

type Reply = oneshot::Sender<Result<Continuation, HandlerError>>;

/// The table logs that wait for an incarnation. Those that arrive during one poll share the next incarnation.
#[derive(Default)]
pub struct ContinuationQueue {
    requests: Mutex<Vec<(ContinueTableLog, Reply)>>,
    round: tokio::sync::Mutex<()>,
}

impl ContinuationQueue {
    /// After an error of `run_round`, the other callers see that their replies are dropped, and retry.
    async fn join_round<F: Future<Output = Result<(), HandlerError>>>(
        &self,
        request: ContinueTableLog,
        run_round: impl FnOnce(Vec<(ContinueTableLog, Reply)>) -> F,
    ) -> Result<Continuation, HandlerError> {
        let (reply, mut outcome) = oneshot::channel();
        self.requests.lock().push((request, reply));
        let _round = tokio::select! {
            biased;
            outcome = &mut outcome => return outcome.map_err(Error::unavailable)?,
            round = self.round.lock() => round,
        };
        let requests = std::mem::take(&mut *self.requests.lock());
        run_round(requests).await?;
        outcome.await.map_err(Error::unavailable)?
    }
}

fn list_logs(requests: &[(ContinueTableLog, Reply)]) -> Vec<GroupId> {
    requests.iter().map(|(request, _)| GroupId::Table(request.table)).collect()
}

/// Returns the replies of the other requests. `add_branch` returns what [`add_table_branch`] does.
fn answer_rejected_requests(
    requests: Vec<(ContinueTableLog, Reply)>,
    mut add_branch: impl FnMut(ContinueTableLog) -> Result<Option<LogPosition>>,
) -> Vec<Reply> {
    let mut granted_replies = Vec::new();
    for (request, reply) in requests {
        match add_branch(request) {
            Ok(None) => granted_replies.push(reply),
            Ok(Some(position)) => _ = reply.send(Ok(Continuation::Behind(position))),
            Err(error) => _ = reply.send(Err(error.into())),
        }
    }
    granted_replies
}

impl DirectoryService {
    pub(crate) async fn add_incarnation(
        self: Arc<Self>,
        request: AddIncarnation,
    ) -> Result<usize, HandlerError> {
        let AddIncarnation { incarnation, replica_runs, copied_versions } = request;
        let known = self.node.history.fence.get_incarnations().directory.clone();
        let command = Box::new(StartIncarnation { known, incarnation, replica_runs, copied_versions });
        let directory = self.get_open_replica()?;
        directory
            .propose(&DirectoryCommand::Recover(RecoveryCommand::StartIncarnation(command, None)))
            .await?;
        Ok(spread_incarnations(&self.node, &directory).await)
    }

    pub(crate) async fn continue_table_log(
        self: Arc<Self>,
        request: ContinueTableLog,
    ) -> Result<Continuation, HandlerError> {
        self.get_replica()?.check_leadership()?;
        self.continuations
            .join_round(request, |requests| Arc::clone(&self).run_continuation_round(requests))
            .await
    }

    async fn run_continuation_round(
        self: Arc<Self>,
        requests: Vec<(ContinueTableLog, Reply)>,
    ) -> Result<(), HandlerError> {
        let directory = self.get_replica()?;
        let poll = Poll::ask_all_nodes(&self.node, list_logs(&requests)).await;
        let mut incarnation = poll.create_incarnation();
        directory.read_linearizable(|_| ()).await?;
        let add_branch = |request: ContinueTableLog| {
            let runs = poll.list_runs(&request.replicas)?;
            directory.read_applied(|state| {
                let is_covered = match poll.known.has_own_list(request.table) {
                    true => poll.known.covers_runs(request.table, &runs),
                    false => state.has_incarnation_for(GroupId::Table(request.table), &runs),
                };
                // A node that the directory has drained, or knows to be dead, is not worth waiting for.
                let is_in_service =
                    |id| state.iter_nodes().any(|entry| entry.info.id == id && entry.keeps_replicas());
                add_table_branch(&mut incarnation, &poll, &request, is_covered, is_in_service)
            })
        };
        let granted_replies = answer_rejected_requests(requests, add_branch);
        if granted_replies.is_empty() {
            return Ok(());
        }
        let incarnation_count = match incarnation.tables.is_empty() {
            true => spread_incarnations(&self.node, &directory).await,
            false => {
                self.add_incarnation(AddIncarnation { incarnation, ..AddIncarnation::default() }).await?
            }
        };
        granted_replies
            .into_iter()
            .for_each(|reply| _ = reply.send(Ok(Continuation::Granted { incarnation_count })));
        Ok(())
    }
}

/// Adds the branch of `request`, unless a recent one covers its replicas. Returns the known commit that the log lacks, if any.
fn add_table_branch(
    incarnation: &mut Incarnation,
    poll: &Poll,
    request: &ContinueTableLog,
    is_covered: bool,
    is_in_service: impl Fn(NodeId) -> bool,
) -> Result<Option<LogPosition>> {
    let &ContinueTableLog { table, branch, ref awaited_observers, .. } = request;
    let log = GroupId::Table(table);
    if is_covered {
        return Ok(None);
    }
    let known_position = poll.merge_knowledge(log).position;
    if known_position > branch.position {
        return Ok(Some(known_position));
    }
    if !awaited_observers.iter().any(|id| poll.nodes.contains_key(id))
        && awaited_observers.iter().any(|id| is_in_service(*id))
    {
        return Err(Error::unavailable(format!("no observer of {log} has answered")));
    }
    let branch = poll.complete_branch(table, branch);
    let longest = incarnation.tables.entry(table).or_insert(branch);
    if branch.position > longest.position {
        *longest = branch;
    }
    Ok(None)
}
