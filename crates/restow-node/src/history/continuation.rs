//! Starts an incarnation before a table's log continues without proof that it has every commit.
//!
//! All nodes are asked first. If one knows a commit that the log lacks, only a forced recovery continues. A quorum of the
//! replicas then promises the incarnation.
//!
//! The directory's leader does that. If it does not answer, one of the log's replicas does, and starts a local incarnation.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use restow_consensus::{GroupHandle, NonVotingReason};
use restow_protocol::HandlerError;
use restow_protocol::messages::history::{AddIncarnation, Continuation, ContinueTableLog, Grant};
use restow_state::directory::Incarnation;
use restow_types::{Error, GroupId, LogPosition, NodeId, Result, TableId};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::poll::{ANSWER_TIMEOUT, Poll, RETRY_DELAY};
use super::promises::collect_promises;
use super::spread_incarnations;
use crate::Node;
use crate::directory::DirectoryService;
use crate::node::CALL_TIMEOUT;

/// Each replica leaves the local incarnation to those with lower ids for this long each. A race only costs time.
const LOCAL_TURN_DELAY: Duration = Duration::from_secs(2);
/// A directory whose replicas all run is probably busy with a cold start, which the local incarnations of many tables
/// would prolong: each ends all connections.
const BUSY_DIRECTORY_TIMEOUT: Duration = Duration::from_secs(30);

/// Returns the fields of [`NonVotingReason::AwaitingIncarnation`], once the replica's gate needs an incarnation.
pub(super) async fn wait_for_unconfirmed_restart(
    group: &GroupHandle,
) -> Result<(LogPosition, Vec<NodeId>, Vec<BTreeSet<NodeId>>)> {
    let mut statuses = group.subscribe_to_status();
    loop {
        if let Some(NonVotingReason::AwaitingIncarnation { last, replicas, voter_sets }) =
            &statuses.borrow_and_update().non_voting_reason
        {
            return Ok((*last, replicas.clone(), voter_sets.clone()));
        }
        statuses.changed().await.map_err(Error::unavailable)?;
    }
}

/// Runs until the replica is removed. `create_request` gets the results of [`wait_for_unconfirmed_restart`].
pub async fn continue_table_log(
    node: &Node,
    group: GroupHandle,
    create_request: impl Fn(LogPosition, Vec<NodeId>, Vec<BTreeSet<NodeId>>) -> ContinueTableLog,
) -> Result<()> {
    let mut first_call_time = None;
    loop {
        let (last, replicas, voter_sets) = wait_for_unconfirmed_restart(&group).await?;
        let request = create_request(last, replicas, voter_sets);
        let call_time = *first_call_time.get_or_insert_with(Instant::now);
        let continuation = tokio::select! {
            result = node.call_directory(&request) => result,
            () = wait_for_local_incarnation(node, &request) => Ok(Continuation::Granted(Grant::default())),
        };
        // An earlier error can be a connection that an incarnation has ended.
        let continuation = match continuation {
            Err(_) if is_directory_unavailable(node, call_time.elapsed()).await => {
                continue_without_directory(node, request.clone()).await
            }
            result => result.map_err(HandlerError::from),
        };
        first_call_time.take_if(|_| continuation.is_ok());
        match continuation {
            Ok(Continuation::Granted(Grant { incarnation_count, unconfirmed_nodes })) => {
                node.history.fence.wait_for_incarnations(|it| it.directory.len() >= incarnation_count).await;
                node.history.fence.exclude_peers(&unconfirmed_nodes, incarnation_count);
                if is_grant_valid(node, &request).await {
                    node.history.release_replica(request.table, &group).await;
                }
            }
            Ok(Continuation::Behind(position)) => group.report_observation(position),
            Err(error) => tracing::debug!("a table's log cannot continue yet: {error:?}"),
        }
        sleep(RETRY_DELAY).await;
    }
}

/// Returns whether a replica whose calls have failed for `failure_duration` should start a local incarnation.
async fn is_directory_unavailable(node: &Node, failure_duration: Duration) -> bool {
    if !(CALL_TIMEOUT..BUSY_DIRECTORY_TIMEOUT).contains(&failure_duration) {
        return failure_duration >= BUSY_DIRECTORY_TIMEOUT;
    }
    let replicas = node.pool.get_directory_replicas();
    Poll::ask_nodes(node, &replicas, Vec::new(), CALL_TIMEOUT).await.nodes.len() < replicas.len()
}

/// Returns once the table's own list lets this replica vote, which needs no answer from the directory.
async fn wait_for_local_incarnation(node: &Node, request: &ContinueTableLog) {
    let table = request.table;
    let fence = &node.history.fence;
    loop {
        let latest_id = fence.get_incarnations().get_latest_id(table);
        if fence.get_incarnations().has_own_list(table)
            && !node.history.has_promise(table)
            && is_grant_valid(node, request).await
        {
            return;
        }
        fence.wait_for_incarnations(|lists| lists.get_latest_id(table) != latest_id).await;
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
    if timeout(LOCAL_TURN_DELAY * turn, wait_for_local_incarnation(node, &request)).await.is_ok() {
        return Ok(Continuation::Granted(Grant::default()));
    }
    let run_round = async |requests: Vec<(ContinueTableLog, Reply)>| {
        let poll = Poll::ask_all_nodes(node, list_logs(&requests)).await;
        let (incarnation, granted_replies) =
            propose_incarnation(node, &poll, requests, |id| !node.pool.is_removed(id)).await;
        if !incarnation.tables.is_empty() {
            fence.reconcile_lists(node.id, poll.known.with_local_incarnation(&incarnation)).await;
            let lists = fence.get_incarnations();
            if !incarnation.tables.keys().all(|table| lists.has_own_list(*table)) {
                return Err(Error::unavailable("this node has not adopted its local incarnation").into());
            }
            // Each new connection passes the lists on.
            Poll::ask_all_nodes(node, Vec::new()).await;
        }
        grant_continuations(granted_replies, &Grant::default());
        Ok(())
    };
    node.history.local_continuations.join_round(request, run_round).await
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

fn grant_continuations(replies: Vec<Reply>, grant: &Grant) {
    replies.into_iter().for_each(|reply| _ = reply.send(Ok(Continuation::Granted(grant.clone()))));
}

impl DirectoryService {
    pub(crate) async fn continue_table_log(
        self: Arc<Self>,
        request: ContinueTableLog,
    ) -> Result<Continuation, HandlerError> {
        self.get_replica()?.check_leadership()?;
        // The round serves other callers too, so it must outlive this one's timeout.
        let task = tokio::spawn(async move {
            self.continuations
                .join_round(request, |requests| Arc::clone(&self).run_continuation_round(requests))
                .await
        });
        task.await.map_err(Error::internal)?
    }

    async fn run_continuation_round(
        self: Arc<Self>,
        requests: Vec<(ContinueTableLog, Reply)>,
    ) -> Result<(), HandlerError> {
        let directory = self.get_replica()?;
        let poll = Poll::ask_all_nodes(&self.node, list_logs(&requests)).await;
        // A node that the directory has drained, or knows to be dead, is not worth waiting for.
        let nodes_in_service = directory
            .read_linearizable(|state| {
                BTreeSet::from_iter(state.iter_nodes().filter(|it| it.keeps_replicas()).map(|it| it.info.id))
            })
            .await?;
        let (incarnation, granted_replies) =
            propose_incarnation(&self.node, &poll, requests, |id| nodes_in_service.contains(&id)).await;
        if granted_replies.is_empty() {
            return Ok(());
        }
        let grant = match incarnation.tables.is_empty() {
            true => spread_incarnations(&self.node, &directory).await,
            false => {
                let request = AddIncarnation { incarnation, ..AddIncarnation::default() };
                self.commit_incarnation(request, &poll.known).await?
            }
        };
        grant_continuations(granted_replies, &grant);
        Ok(())
    }
}

enum Verdict {
    /// The table's latest incarnation covers the runs of its replicas.
    Covered,
    NeedsIncarnation,
    /// A node knows a commit at `position` that the log lacks.
    Behind {
        position: LogPosition,
        has_promise: bool,
    },
}

fn judge_request(
    poll: &Poll,
    request: &ContinueTableLog,
    is_in_service: impl Fn(NodeId) -> bool,
) -> Result<Verdict> {
    let &ContinueTableLog { table, branch, ref replicas, ref awaited_observers, .. } = request;
    let log = GroupId::Table(table);
    let runs = poll.list_runs(replicas)?;
    let has_promise = poll
        .iter_promises(table)
        .any(|(id, promise)| replicas.contains(&id) && !poll.known.fulfills_promise(table, promise));
    if !has_promise && poll.known.covers_runs(table, &runs) {
        return Ok(Verdict::Covered);
    }
    let position = poll.merge_knowledge(log).position;
    if position > branch.position {
        return Ok(Verdict::Behind { position, has_promise });
    }
    if !awaited_observers.iter().any(|id| poll.nodes.contains_key(id))
        && awaited_observers.iter().any(|id| is_in_service(*id))
    {
        return Err(Error::unavailable(format!("no observer of {log} has answered")));
    }
    Ok(Verdict::NeedsIncarnation)
}

/// Returns an incarnation that a quorum of each of its tables has promised, and the replies that wait for it to be
/// stored. It answers the other requests.
async fn propose_incarnation(
    node: &Node,
    poll: &Poll,
    requests: Vec<(ContinueTableLog, Reply)>,
    is_in_service: impl Fn(NodeId) -> bool,
) -> (Incarnation, Vec<Reply>) {
    let verdicts =
        Vec::from_iter(requests.iter().map(|(request, _)| judge_request(poll, request, &is_in_service)));
    let mut longest_requests = BTreeMap::<TableId, &ContinueTableLog>::new();
    for ((request, _), verdict) in requests.iter().zip(&verdicts) {
        // A replica with a promise follows no leader. It can catch up only if the other replicas stop too.
        if matches!(verdict, Ok(Verdict::NeedsIncarnation | Verdict::Behind { has_promise: true, .. })) {
            let longest = longest_requests.entry(request.table).or_insert(request);
            if request.branch.position > longest.branch.position {
                *longest = request;
            }
        }
    }
    let mut incarnation = poll.create_incarnation();
    longest_requests.values().for_each(|it| poll.add_branch(&mut incarnation, it.table, it.branch));
    let promised_tables = collect_promises(node, &incarnation, &longest_requests).await;
    incarnation.tables.retain(|table, branch| {
        promised_tables.contains(table)
            && poll.merge_knowledge(GroupId::Table(*table)).position <= branch.position
    });

    let mut granted_replies = Vec::new();
    for ((request, reply), verdict) in requests.into_iter().zip(verdicts) {
        match verdict {
            Ok(Verdict::NeedsIncarnation) if !incarnation.tables.contains_key(&request.table) => {
                let message =
                    format!("no quorum of the log of table {} has promised an incarnation", request.table);
                _ = reply.send(Err(Error::unavailable(message).into()))
            }
            Ok(Verdict::Covered | Verdict::NeedsIncarnation) => granted_replies.push(reply),
            Ok(Verdict::Behind { position, .. }) => _ = reply.send(Ok(Continuation::Behind(position))),
            Err(error) => _ = reply.send(Err(error.into())),
        }
    }
    (incarnation, granted_replies)
}
