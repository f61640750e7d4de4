//! Keeps a node with a lost history from changing a newer one (invariant I14).
//!
//! 1. A log that continues without proof that it has every commit first asks the nodes, and commits an incarnation with
//!    its branch position and the nodes that have answered (`continuation`). A table's log needs no directory for that.
//!    A quorum of its replicas first promises to commit nothing without that incarnation (`promises`). The directory
//!    accepts its own only as the first command after the branch (`directory_incarnations`).
//! 2. Nodes with different lists of incarnations exchange nothing but those lists (`restow_protocol::HistoryFence`).
//! 3. A node that took no part in an incarnation compares what it knows (`knowledge`) with the branch before it adopts
//!    the list. If it is past the branch, it first restarts without those replicas (`quarantine`).
//! 4. Clients have no list, and reach such a node before its peers do. So each incarnation changes the table's lineage.
//!
//! The new list is durable before the node connects under it, and the decision to quarantine before any file moves.

mod continuation;
mod directory_incarnations;
mod export;
mod knowledge;
mod known_commits;
mod poll;
mod promises;
mod quarantine;

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use parking_lot::Mutex;
use restow_consensus::Consensus;
use restow_protocol::messages::history::AdoptIncarnations;
use restow_protocol::{ClusterConfig, HistoryFence, Router, read_checksummed_file, write_checksummed_file};
use restow_state::table::{RecoveryCommand, TableCommand, TableState};
use restow_types::directory::{HistoryDifference, Incarnation, IncarnationLists, Promise};
use restow_types::{Error, ErrorKind, GroupId, Lineage, NodeId, Record, Result, TableId};
use serde::{Deserialize, Serialize};

pub use self::continuation::{ContinuationQueue, continue_table_log};
pub use self::directory_incarnations::{
    PreparedIncarnations, add_incarnation, continue_directory, create_forced_incarnation, spread_incarnations,
};
pub use self::export::{QuarantinedContainer, read_quarantine};
pub use self::known_commits::KnownCommits;
use self::quarantine::{BranchLimits, Quarantines};
use crate::Node;
use crate::container::run_blocking;
use crate::process::data_directory::DataDirectory;
use crate::replicas::ReplicaManager;
use crate::replicas::replicated::Prerequisite;

/// A node that restarts more often before it learns of an incarnation no longer counts as its participant.
const MAX_RUN_ID_COUNT: usize = 16;
/// A peer that has not connected with its other history for this long may have given that up.
const CONFLICT_EXPIRY: Duration = Duration::from_secs(60);

#[derive(Clone, Default, Serialize, Deserialize)]
struct StoredHistory {
    incarnations: IncarnationLists,
    /// The latest runs of the node on this disk.
    run_ids: Vec<u64>,
    pending_quarantine: Option<PendingQuarantine>,
    /// Those that `incarnations` do not fulfill.
    promises: BTreeMap<TableId, Promise>,
}

impl Record for StoredHistory {
    const NAME: &'static str = "the list of incarnations";
    type V1 = Self;
}

#[derive(Clone, Serialize, Deserialize)]
struct PendingQuarantine {
    /// The lists that the node adopts afterwards.
    incarnations: IncarnationLists,
    /// The logs of which the node knows a commit that is lost. Some of that knowledge ends with the process.
    lost_logs: BTreeSet<GroupId>,
}

type Conflict = (BTreeSet<(GroupId, u64)>, Instant);

pub enum IncarnationSource {
    Directory(Vec<Incarnation>),
    Peer(NodeId, IncarnationLists),
}

pub struct History {
    pub fence: Arc<HistoryFence>,
    /// Identifies this run of the node's process.
    pub run_id: u64,
    path: PathBuf,
    /// Locked while a list is adopted, and while a replica promises or is released.
    stored: tokio::sync::Mutex<StoredHistory>,
    /// A copy of the stored ones, whose readers do not wait for the disk.
    promises: Mutex<BTreeMap<TableId, Promise>>,
    /// For each peer with a history that is not known to be older or newer: the first own incarnation of each of its
    /// lists, and when it last connected.
    conflicts: Mutex<BTreeMap<NodeId, Conflict>>,
    local_continuations: ContinuationQueue,
    quarantines: Arc<Quarantines>,
}

fn compute_min_fence_epoch(incarnations: &IncarnationLists, table: TableId) -> u64 {
    let branches = incarnations.iter_table(table).filter_map(|incarnation| incarnation.tables.get(&table));
    branches.map(|branch| branch.max_epoch + 1).max().unwrap_or(0)
}

impl History {
    /// Reads the list. Without it, the node counts as having missed every incarnation.
    pub fn open(node: NodeId, config: &ClusterConfig, data_directory: &DataDirectory) -> Result<Self> {
        let path = data_directory.history_file.clone();
        let mut stored = match read_checksummed_file::<StoredHistory>(&path) {
            Err(error) if error.kind == ErrorKind::InvalidInput => return Err(error),
            result => result.unwrap_or_default(),
        };
        let run_id = rand::random();
        stored.run_ids.drain(..stored.run_ids.len().saturating_sub(MAX_RUN_ID_COUNT - 1));
        stored.run_ids.push(run_id);
        // A node on a full disk must start all the same.
        if let Err(error) = write_checksummed_file(&path, &stored) {
            tracing::warn!("cannot store the id of this run: {error}");
        }
        Ok(Self {
            fence: HistoryFence::new(node, stored.incarnations.clone(), config.cluster.nodes.len() > 1),
            run_id,
            path,
            promises: stored.promises.clone().into(),
            stored: stored.into(),
            conflicts: Mutex::default(),
            local_continuations: ContinuationQueue::default(),
            quarantines: Arc::default(),
        })
    }

    /// Carries out the quarantine for which the previous process has ended, before any replica opens.
    pub async fn finish_quarantine(
        &self,
        node: NodeId,
        data_directory: &mut DataDirectory,
        consensus: &Consensus,
    ) -> Result<()> {
        let mut stored = self.stored.lock().await;
        if let Some(PendingQuarantine { incarnations, lost_logs }) = stored.pending_quarantine.clone() {
            let limits = BranchLimits::new(&stored.incarnations, &incarnations, node, &stored.run_ids);
            quarantine::remove_lost_history(data_directory, consensus, &limits, &lost_logs).await?;
            self.store_incarnations(&mut stored, incarnations).await?;
        }
        self.quarantines.watch_directory(data_directory.quarantine_directory.clone());
        Ok(())
    }

    async fn store_history(&self, stored: &mut StoredHistory, changed: StoredHistory) -> Result<()> {
        let path = self.path.clone();
        *stored = run_blocking(move || write_checksummed_file(&path, &changed).map(|()| changed)).await?;
        self.promises.lock().clone_from(&stored.promises);
        Ok(())
    }

    async fn store_incarnations(
        &self,
        stored: &mut StoredHistory,
        incarnations: IncarnationLists,
    ) -> Result<()> {
        let mut promises = stored.promises.clone();
        promises.retain(|table, promise| !incarnations.fulfills_promise(*table, promise));
        let changed = StoredHistory {
            incarnations,
            run_ids: stored.run_ids.clone(),
            pending_quarantine: None,
            promises,
        };
        self.store_history(stored, changed).await?;
        self.conflicts.lock().clear();
        self.fence.set_incarnations(Arc::new(stored.incarnations.clone()));
        Ok(())
    }

    /// Returns the least epoch for a fence of one of the table's containers; see `TableBranch::max_epoch`.
    pub fn get_min_fence_epoch(&self, table: TableId) -> u64 {
        compute_min_fence_epoch(&self.fence.get_incarnations(), table)
    }

    /// Makes a table's log start a new lineage in each unforced incarnation. A forced recovery does that by itself.
    pub fn create_lineage_check(&self) -> Prerequisite<TableState> {
        let fence = Arc::clone(&self.fence);
        Box::new(move |state| {
            let incarnations = fence.get_incarnations();
            let latest = incarnations.iter_table(state.get_snapshot().id).next_back()?;
            let is_started = latest.is_forced || state.get_incarnation_id() == Some(latest.id);
            (!is_started && !state.is_dropped()).then(|| {
                let lineage = Lineage(rand::random());
                TableCommand::Recover(RecoveryCommand::StartIncarnation { id: latest.id, lineage })
            })
        })
    }

    /// Records that `peer` has `lists`, and returns `known` with those of them that are newer.
    fn merge_peer_lists(
        &self,
        known: &IncarnationLists,
        peer: NodeId,
        lists: &IncarnationLists,
    ) -> IncarnationLists {
        let mut conflicts = self.conflicts.lock();
        conflicts.retain(|node, (_, time)| *node != peer && time.elapsed() < CONFLICT_EXPIRY);
        let ids = known.list_first_missed_ids(lists);
        if !ids.is_empty() {
            conflicts.insert(peer, (ids, Instant::now()));
        }
        known.merge_lists(lists, |node, id| conflicts.get(&node).is_some_and(|(ids, _)| ids.contains(&id)))
    }

    /// Describes the quarantined data, and the peers that this node rejects for their histories.
    pub fn list_problems(&self, node: &Node) -> Vec<String> {
        // A peer with a lost history gives it up by itself, unless too few of the nodes that could decide are up.
        let conflicts = self.conflicts.lock().clone().into_iter();
        let peers = conflicts
            .filter(|(peer, (_, time))| time.elapsed() < CONFLICT_EXPIRY && node.pool.is_suspected(*peer));
        let describe_conflict = |(peer, _)| {
            format!(
                "node {:?} has another history, and neither is known to be the newer one; start the missing nodes, or \
                 stop the nodes of one history and name them in `restow cluster recover --lost`",
                node.pool.get_node_name(peer)
            )
        };
        self.quarantines.list_descriptions().into_iter().chain(peers.map(describe_conflict)).collect()
    }
}

impl ReplicaManager {
    pub(crate) fn register_history_handlers(self: &Arc<Self>, router: &mut Router) {
        let manager = Arc::clone(self);
        self.node.history.fence.set_reconciler(move |peer, incarnations| {
            let adoption =
                Arc::clone(&manager).adopt_incarnations(IncarnationSource::Peer(peer, incarnations));
            adoption.map(|result| _ = result.inspect_err(|error| tracing::warn!("{error}"))).boxed()
        });
        router.register(self, async |manager: Arc<Self>, request: AdoptIncarnations| {
            manager.adopt_incarnations(IncarnationSource::Directory(request.incarnations)).await
        });
        router.register(self, Self::read_known_commits);
        router.register(self, Self::promise_incarnation);
    }

    /// Adopts the lists of `source` that extend this node's, or are a peer's newer history. The end of the caller's
    /// connection does not stop that.
    pub(crate) async fn adopt_incarnations(self: Arc<Self>, source: IncarnationSource) -> Result<()> {
        let task = tokio::spawn(async move {
            let history = &self.node.history;
            let mut stored = history.stored.lock().await;
            let known = history.fence.get_incarnations();
            let is_local = matches!(source, IncarnationSource::Peer(peer, _) if peer == self.node.id);
            let incarnations = match source {
                IncarnationSource::Directory(list)
                    if HistoryDifference::new(&known.directory, &list).own.is_empty() =>
                {
                    known.with_directory_list(list)
                }
                IncarnationSource::Directory(_) => return Ok(()),
                IncarnationSource::Peer(peer, lists) => history.merge_peer_lists(&known, peer, &lists),
            };
            if incarnations.compute_id() == known.compute_id() {
                return Ok(());
            }
            if is_local && restow_types::is_incarnation_crash_enabled() {
                history
                    .store_history(&mut stored.clone(), StoredHistory { incarnations, ..stored.clone() })
                    .await?;
                std::process::exit(1);
            }
            let limits = BranchLimits::new(&known, &incarnations, self.node.id, &stored.run_ids);
            let result = self.join_history(&mut stored, incarnations, &limits).await;
            if result.is_err() {
                history.fence.set_incarnations(known);
            }
            result.map_err(|error| error.with_context("cannot adopt the incarnations of the other nodes"))
        });
        task.await.map_err(Error::internal)?
    }

    /// Restarts the process if the node has anything past `limits`.
    async fn join_history(
        &self,
        stored: &mut StoredHistory,
        incarnations: IncarnationLists,
        limits: &BranchLimits,
    ) -> Result<()> {
        let history = &self.node.history;
        if !limits.is_empty() {
            // Otherwise a peer with the lost history could pass it on after the check.
            history.fence.isolate_node();
            let lost_logs = self.find_lost_logs(limits).await?;
            let consensus = &self.node.consensus;
            let replicas =
                quarantine::list_lost_replicas(&self.record_directory, consensus, limits, &lost_logs).await?;
            if !lost_logs.is_empty() || !replicas.is_empty() {
                let pending_quarantine = Some(PendingQuarantine { incarnations, lost_logs });
                history.store_history(stored, StoredHistory { pending_quarantine, ..stored.clone() }).await?;
                quarantine::restart_process();
            }
            // The log has continued without these ids, so it can have given them to other rows.
            self.node.deletions.discard_tables(|table| limits.tables.contains_key(&table));
        }
        history.store_incarnations(stored, incarnations).await
    }
}
