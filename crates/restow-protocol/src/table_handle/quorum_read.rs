//! Reads a table's version from a majority of its log's voters, in one round trip. [`VoterLog`] has the rule.

use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::Either;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use restow_types::{NodeId, Result, VoterLog};

use super::call_history::{CallHistory, Preference};
use super::hedged_calls::CallPlan;
use super::slow_leader::SlowLeaderDetector;
use crate::ConnectionPool;
use crate::messages::table::{ReadTableReplica, ReplicaRead, ReportSlowLeader, TableUpdate};

/// The leader's own read begins after this many hedge delays. It also replaces a leader that has failed.
const FALLBACK_DELAY_FACTOR: u32 = 4;
/// From this many voters on, a node asks one more than it needs, so that no single follower delays its read.
const MIN_SPARE_VOTER_COUNT: usize = 5;

/// A voter whose response needs no call of its own: the reader itself, or the node that runs its scan.
pub(super) type Witness<F> = Option<(NodeId, F)>;

pub(super) struct QuorumReader {
    membership: Mutex<Membership>,
    history: Arc<CallHistory>,
}

/// As last reported. No answer depends on it.
#[derive(Default)]
struct Membership {
    /// Each reader has another order, which spreads the reads.
    voters: Vec<NodeId>,
    leader: Option<NodeId>,
    slow_leader: SlowLeaderDetector,
}

impl Membership {
    fn set_leader(&mut self, leader: NodeId) {
        if self.leader.replace(leader) != Some(leader) {
            self.slow_leader.record_new_leader();
        }
    }
}

impl QuorumReader {
    pub fn new(voters: &[NodeId], preference: Preference) -> Self {
        let reader = Self { membership: Mutex::default(), history: CallHistory::new(preference) };
        reader.update_voters(voters);
        reader
    }

    /// Returns the changes since the request's version. It polls `fallback` if the voters prove no version, or are late.
    pub async fn read_update(
        &self,
        pool: &Arc<ConnectionPool>,
        request: ReadTableReplica,
        witness: Witness<impl Future<Output = Option<ReplicaRead>> + Send + 'static>,
        fallback: impl Future<Output = Result<Option<TableUpdate>>>,
    ) -> Result<Option<TableUpdate>> {
        let table = request.table;
        let witness_node = witness.as_ref().map(|(node, _)| *node);
        if let Some((leader, successor)) = self.find_slow_leader(pool, witness_node) {
            let pool = pool.clone();
            tokio::spawn(async move { pool.call(leader, &ReportSlowLeader { table, successor }).await });
        }
        let leader = self.membership.lock().leader;
        let is_leader_late = leader.is_some_and(|it| self.history.is_late(it) || pool.is_suspected(it));
        let hedge_delay = self.history.get_hedge_delay();
        let request = ReadTableReplica { commits_with_peers: is_leader_late, ..request };
        // A witness that is a follower would answer without its uncommitted entries.
        let first_round = self.ask_voters(pool, request, witness.filter(|_| !is_leader_late));
        let second_round = async {
            if is_leader_late {
                return None;
            }
            let request = ReadTableReplica { commits_with_peers: true, ..request };
            Box::pin(self.ask_voters(pool, request, None::<(_, std::future::Pending<_>)>)).await
        };
        let read_quorum =
            run_with_backup(first_round, hedge_delay, second_round).map(|it| it.map(|it| Ok(Some(it))));
        let result =
            run_with_backup(read_quorum, hedge_delay * FALLBACK_DELAY_FACTOR, fallback.map(Some)).await;
        result.expect("the fallback always has a result")
    }

    async fn ask_voters(
        &self,
        pool: &Arc<ConnectionPool>,
        request: ReadTableReplica,
        mut witness: Witness<impl Future<Output = Option<ReplicaRead>> + Send + 'static>,
    ) -> Option<TableUpdate> {
        let plan = self.plan_calls(pool, witness.as_ref().map(|(node, _)| *node), request.commits_with_peers);
        let call_node = |node| match witness.take_if(|(witness_node, _)| *witness_node == node) {
            Some((_, response)) => Either::Left(response),
            None => {
                let pool = pool.clone();
                Either::Right(async move { pool.call(node, &request).await.ok().flatten() })
            }
        };
        let mut responses: Vec<ReplicaRead> = Vec::new();
        let decide = |node, response: ReplicaRead| {
            if responses.iter().all(|other| other.log.applied <= response.log.applied) {
                self.record_log(node, &response.log);
            }
            responses.push(response);
            let is_current = |it: &ReplicaRead| it.log.is_current(responses.iter().map(|other| &other.log));
            let index = responses.iter().position(is_current)?;
            responses[index].update.take()
        };
        plan.call_nodes(pool, &self.history, call_node, decide).await
    }

    /// The leader answers soonest while an entry is in flight, so it is asked even if it was late, with one voter more.
    /// But a late voter gets one call of this reader at a time while the others are a majority, and no hedge.
    fn plan_calls(&self, pool: &ConnectionPool, witness: Option<NodeId>, is_leader_late: bool) -> CallPlan {
        let (mut nodes, leader) = {
            let membership = self.membership.lock();
            (membership.voters.clone(), membership.leader)
        };
        let leader = leader.filter(|leader| Some(*leader) != witness && !pool.is_suspected(*leader));
        let mut first_nodes =
            Vec::from_iter(nodes.extract_if(.., |it| [witness, leader].contains(&Some(*it))));
        self.history.sort_nodes(pool, &mut nodes);
        first_nodes.append(&mut nodes);
        let has_spare = self.asks_spare_voter(first_nodes.len())
            || leader.is_some_and(|leader| self.history.is_penalized(leader));
        let majority_count = first_nodes.len() / 2 + 1;
        let prompt_nodes = Vec::from_iter(
            first_nodes.iter().copied().filter(|it| Some(*it) == witness || !self.history.is_backlogged(*it)),
        );
        if prompt_nodes.iter().filter(|node| !pool.is_suspected(**node)).count() >= majority_count {
            first_nodes = prompt_nodes;
        }
        let spare_count = usize::from(has_spare) + usize::from(is_leader_late && leader.is_some());
        CallPlan {
            first_count: majority_count + spare_count,
            hedge_count: first_nodes.len(),
            hedge_delay: self.history.get_hedge_delay(),
            nodes: first_nodes,
        }
    }

    /// Returns whether the leader should get no read that a relay can serve.
    pub fn is_leader_slow(&self) -> bool {
        let leader = self.membership.lock().leader;
        leader.is_some_and(|leader| self.history.was_slow_lately(leader, Instant::now()))
    }

    fn asks_spare_voter(&self, voter_count: usize) -> bool {
        self.history.preference == Preference::LowLatency && voter_count >= MIN_SPARE_VOTER_COUNT
    }

    /// Returns the leader and the fastest follower, once the leader has been much slower for a while.
    fn find_slow_leader(&self, pool: &ConnectionPool, own_id: Option<NodeId>) -> Option<(NodeId, NodeId)> {
        let membership = &mut *self.membership.lock();
        let leader = membership.leader.filter(|_| self.asks_spare_voter(membership.voters.len()))?;
        // A follower that rejects reads does so quickly.
        let followers = membership.voters.iter().copied().filter(|node| {
            *node != leader
                && Some(*node) != own_id
                && !self.history.is_penalized(*node)
                && !pool.is_suspected(*node)
        });
        let (follower_latency, follower) =
            followers.filter_map(|node| Some((self.history.estimate_latency(node)?, node))).min()?;
        let leader_latency = self.history.estimate_latency(leader)?;
        let is_slow = membership.slow_leader.record_read(leader_latency, follower_latency, Instant::now());
        is_slow.then_some((leader, follower))
    }

    fn record_log(&self, node: NodeId, log: &VoterLog) {
        self.update_voters(&log.voters);
        if log.is_leader {
            self.membership.lock().set_leader(node);
        }
    }

    /// A reader that knows none of the current voters learns them from `leader`.
    pub fn record_leader(&self, leader: NodeId) {
        let mut membership = self.membership.lock();
        membership.set_leader(leader);
        if !membership.voters.contains(&leader) {
            membership.voters = vec![leader];
        }
    }

    pub fn update_voters(&self, voters: &[NodeId]) {
        let known = &mut self.membership.lock().voters;
        if known.len() != voters.len() || known.iter().any(|node| !voters.contains(node)) {
            *known = voters.to_vec();
            // The responses of a read must be of distinct nodes.
            known.sort_unstable();
            known.dedup();
            known.shuffle(&mut rand::rng());
        }
    }

    pub fn list_voters(&self) -> Vec<NodeId> {
        self.membership.lock().voters.clone()
    }
}

/// Returns the first result that is not `None`. `backup` starts after `delay`, or once `primary` has failed.
async fn run_with_backup<T>(
    primary: impl Future<Output = Option<T>>,
    delay: Duration,
    backup: impl Future<Output = Option<T>>,
) -> Option<T> {
    let mut primary = pin!(primary);
    let mut backup = pin!(backup);
    let late_backup = async {
        tokio::time::sleep(delay).await;
        backup.as_mut().await
    };
    let (result, has_primary_ended) = tokio::select! {
        biased;
        result = &mut primary => (result, true),
        result = late_backup => (result, false),
    };
    match result {
        None if has_primary_ended => backup.await,
        None => primary.await,
        result => result,
    }
}
