//! The requests that start and spread incarnations.

use std::collections::{BTreeMap, BTreeSet};

use restow_types::directory::{DirectoryVersions, Incarnation, Promise, TableBranch};
use restow_types::{GroupId, LogPosition, NodeId, TableId};
use serde::{Deserialize, Serialize};

use crate::{Access, Request};

/// Asks a node what it knows of `logs`, before they continue without proof that they have every commit.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadKnownCommits {
    pub logs: Vec<GroupId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct NodeKnowledge {
    /// Identifies this run of the node's process.
    pub run_id: u64,
    /// It omits the logs of which the node knows nothing.
    pub logs: BTreeMap<GroupId, LogKnowledge>,
    pub directory_versions: DirectoryVersions,
    /// The outstanding ones of those logs.
    pub promises: BTreeMap<TableId, Promise>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LogKnowledge {
    /// The greatest position that is known to have committed.
    pub position: LogPosition,
    /// The greatest epoch among the replicas of the table's containers.
    pub max_epoch: u64,
}

impl Request for ReadKnownCommits {
    const METHOD: &'static str = "history.read_known_commits";
    const IS_READ_ONLY: bool = true;
    type Response = NodeKnowledge;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Asks a node to store `promises` for its replicas of those tables' logs, and to stop the replicas.
#[derive(Debug, Serialize, Deserialize)]
pub struct PromiseIncarnation {
    pub promises: BTreeMap<TableId, Promise>,
}

impl Request for PromiseIncarnation {
    const METHOD: &'static str = "history.promise_incarnation";
    const IS_READ_ONLY: bool = false;
    /// The last position of each replica that has promised.
    type Response = BTreeMap<TableId, LogPosition>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Asks the directory's leader whether a table's log may continue from `branch` after a restart of most of its replicas.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ContinueTableLog {
    pub table: TableId,
    pub branch: TableBranch,
    /// The replicas that have answered the caller. All of them must take part.
    pub replicas: Vec<NodeId>,
    /// A majority of each set must promise the incarnation.
    pub voter_sets: Vec<BTreeSet<NodeId>>,
    /// One of these must take part too, unless none is in service.
    pub awaited_observers: Vec<NodeId>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Grant {
    /// The replica may vote once its node has this many incarnations of the directory's list.
    pub incarnation_count: usize,
    /// The participants that are not known to have adopted them.
    pub unconfirmed_nodes: Vec<NodeId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Continuation {
    Granted(Grant),
    /// A node knows this later commit.
    Behind(LogPosition),
}

impl Request for ContinueTableLog {
    const METHOD: &'static str = "directory.continue_table_log";
    const IS_READ_ONLY: bool = false;
    type Response = Continuation;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Commits an incarnation, and passes it to its participants. See `StartIncarnation` of the directory for the fields.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AddIncarnation {
    pub incarnation: Incarnation,
    pub replica_runs: BTreeMap<NodeId, u64>,
    pub copied_versions: BTreeMap<NodeId, DirectoryVersions>,
}

impl Request for AddIncarnation {
    const METHOD: &'static str = "directory.add_incarnation";
    const IS_READ_ONLY: bool = false;
    /// The number of incarnations afterwards.
    type Response = usize;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Tells a replica of the directory to commit the directory's own incarnation before any other command, should it lead.
#[derive(Debug, Serialize, Deserialize)]
pub struct PrepareIncarnation(pub AddIncarnation);

impl Request for PrepareIncarnation {
    const METHOD: &'static str = "history.prepare_incarnation";
    const IS_READ_ONLY: bool = false;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Gives a node the directory's whole list.
#[derive(Debug, Serialize, Deserialize)]
pub struct AdoptIncarnations {
    pub incarnations: Vec<Incarnation>,
}

impl Request for AdoptIncarnations {
    const METHOD: &'static str = "history.adopt_incarnations";
    const IS_READ_ONLY: bool = false;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}
