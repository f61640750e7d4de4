//! What the services of one node share.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::RwLock;
use restow_consensus::{Consensus, ConsensusError, GroupHandle, NonVotingReason};
use restow_protocol::{
    Authenticator, ClusterConfig, ConnectionPool, DeletionCache, HandlerError, Request, TableHandle,
};
use restow_types::{Error, NodeId, Result, TableId};

use crate::global_index::GlobalIndexService;
use crate::history::{History, KnownCommits};
use crate::process::disk::Disk;
use crate::process::memory::MemoryLimit;
use crate::repair::Announcements;
use crate::table_log::version_relay::TableVersions;

/// How long one call of a node to a leader is retried.
pub(crate) const CALL_TIMEOUT: Duration = Duration::from_secs(5);

pub struct Node {
    pub id: NodeId,
    pub config: ClusterConfig,
    /// Authenticated as this node. It reaches this node too.
    pub pool: Arc<ConnectionPool>,
    pub consensus: Consensus,
    pub(crate) authenticator: Arc<Authenticator>,
    pub(crate) memory_limit: MemoryLimit,
    /// The existing directory for container files.
    pub container_directory: PathBuf,
    pub(crate) disk: Arc<Disk>,
    pub(crate) announcements: Announcements,
    pub(crate) history: History,
    pub(crate) known_commits: KnownCommits,
    /// How long each node took to answer this one's latest liveness probe, if it answered.
    pub(crate) probe_durations: RwLock<HashMap<NodeId, Duration>>,
    pub(crate) probe_history: parking_lot::Mutex<crate::repair::slow_nodes::ProbeHistory>,
    /// The blocks that its replicas have copied while their groups had no leader.
    pub(crate) leaderless_copy_count: AtomicU64,
    /// The tables of which this node holds a replica of the log or of a container.
    pub(crate) tables: RwLock<HashMap<TableId, Arc<TableHandle>>>,
    pub(crate) versions: TableVersions,
    pub(crate) deletions: DeletionCache,
    /// Set before the node serves its first request.
    pub(crate) global_indexes: OnceLock<Arc<GlobalIndexService>>,
}

impl Node {
    /// Returns the reader of a table's schema and containers. It exists before any replica of the table opens.
    pub fn get_table(&self, table: TableId) -> Result<Arc<TableHandle>> {
        let handle = self.tables.read().get(&table).cloned();
        handle.ok_or_else(|| Error::unavailable(format!("node {} has no replica of table {table}", self.id)))
    }

    pub(crate) async fn call_directory<R: Request>(&self, request: &R) -> Result<R::Response> {
        self.pool.call_directory(request, Instant::now() + CALL_TIMEOUT).await
    }
}

/// Redirects the caller unless this replica leads. A caller that finds no leader keeps asking the followers,
/// so waking the group here is what replaces the dead leader of an idle group.
pub fn check_leadership(group: &GroupHandle) -> Result<(), HandlerError> {
    let status = group.get_status();
    if status.role == restow_consensus::Role::Leader {
        return Ok(());
    }
    group.wake();
    if let Some(reason @ (NonVotingReason::MajorityCorrupt { .. } | NonVotingReason::Diverged)) =
        status.non_voting_reason
    {
        return Err(Error::unavailable(reason).into());
    }
    Err(HandlerError::NotLeader { leader: status.leader })
}

/// Keeps the redirect that `Error::from` would lose.
pub fn convert_consensus_error(error: ConsensusError) -> HandlerError {
    match error {
        ConsensusError::NotLeader { leader_hint } => HandlerError::NotLeader { leader: leader_hint },
        error => HandlerError::Failed(error.into()),
    }
}
