//! The points at which a log may have lost commits (invariant I14).
//!
//! A log starts an incarnation whenever it continues without proof that it has every commit: after a restart of most of
//! its replicas, and in a forced recovery. Each node has a copy of their [lists](super::IncarnationLists), and two nodes
//! exchange messages only while their copies are equal.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{ContainerId, LogPosition, NodeId, TableId};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Incarnation {
    /// Random.
    pub id: u64,
    /// Only orders two histories that have no participant in common.
    pub unix_time_ms: u64,
    /// The nodes that were asked before the logs continued, each with the id of that run of its process. They knew no
    /// commit after a branch, or a forced recovery has taken over what they knew.
    pub participants: BTreeMap<NodeId, u64>,
    pub is_forced: bool,
    /// The nodes that the operator has named as lost.
    pub lost_nodes: Vec<NodeId>,
    pub directory: Option<DirectoryBranch>,
    pub tables: BTreeMap<TableId, TableBranch>,
    /// The incarnations that replicas of a table's log had promised when they were asked, if any. Those that are not
    /// earlier in the table's list have had no commit, and never will.
    pub superseded_ids: BTreeMap<TableId, BTreeSet<u64>>,
}

/// What a replica of a table's log stores before an incarnation exists: it acknowledges and votes for nothing until its
/// node has that incarnation, or one that supersedes it.
///
/// An incarnation needs the promises of a quorum, so the log commits nothing past its branch without it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Promise {
    /// The incarnation's id, and those that it supersedes.
    pub ids: BTreeSet<u64>,
    /// See [`TableBranch::previous_id`].
    pub previous_id: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DirectoryBranch {
    /// The last entry from which the log has continued.
    pub position: LogPosition,
    pub versions: DirectoryVersions,
}

/// The versions of the parts of the directory that nodes copy from one another, without a log position.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DirectoryVersions {
    pub tokens: u64,
    pub renames: u64,
    pub topology: u64,
    pub table_count: usize,
    pub dropped_table_count: usize,
}

impl DirectoryVersions {
    pub fn exceeds(&self, limit: &Self) -> bool {
        self.tokens > limit.tokens
            || self.renames > limit.renames
            || self.topology > limit.topology
            || self.table_count > limit.table_count
            || self.dropped_table_count > limit.dropped_table_count
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TableBranch {
    /// The last entry from which the log has continued.
    pub position: LogPosition,
    /// Every later fence of a container starts a greater epoch. So a replica from before the incarnation either has no
    /// greater epoch, and wins no election against the newer history, or is of a lost history.
    pub max_epoch: u64,
    /// The containers with lower ids were sealed, so their rows are the same in every history.
    pub first_open_container: ContainerId,
    /// The table's latest incarnation before this one.
    pub previous_id: Option<u64>,
}

impl Incarnation {
    /// Returns whether a log whose answering replicas are in `runs` needs no further incarnation: all but one of them
    /// have not restarted since this one, and the recovery gate tolerates one old disk.
    pub fn covers_runs(&self, runs: &BTreeMap<NodeId, u64>) -> bool {
        let covered_count =
            runs.iter().filter(|(node, run)| self.participants.get(node) == Some(run)).count();
        covered_count > 0 && covered_count + 1 >= runs.len()
    }

    pub fn create_promise(&self, table: TableId) -> Promise {
        let superseded_ids = self.superseded_ids.get(&table).into_iter().flatten().copied();
        let previous_id = self.tables.get(&table).and_then(|branch| branch.previous_id);
        Promise { ids: superseded_ids.chain([self.id]).collect(), previous_id }
    }

    pub(super) fn supersedes(&self, table: TableId, id: u64) -> bool {
        self.superseded_ids.get(&table).is_some_and(|ids| ids.contains(&id))
    }
}

/// How a node's list of incarnations differs from that of a peer.
pub struct HistoryDifference<'a> {
    /// The incarnations that only the node has.
    pub own: Vec<&'a Incarnation>,
    /// Those that only the peer has.
    pub missed: Vec<&'a Incarnation>,
}

impl<'a> HistoryDifference<'a> {
    pub fn new(own: &'a [Incarnation], other: &'a [Incarnation]) -> Self {
        Self::from_lists(own.iter().collect(), other.iter().collect())
    }

    pub(super) fn from_lists(mut own: Vec<&'a Incarnation>, mut other: Vec<&'a Incarnation>) -> Self {
        let common_count = own.iter().zip(&other).take_while(|(left, right)| left.id == right.id).count();
        Self { own: own.split_off(common_count), missed: other.split_off(common_count) }
    }

    /// Returns whether the peer's list of `table` is the newer one by the promises of its replicas. Any two quorums
    /// share a replica, so that decides every conflict unless disks have lost promises.
    pub(super) fn is_superseded_by_promises(&self, table: TableId) -> Option<bool> {
        let supersedes_last = |list: &[&Incarnation], other: &[&Incarnation]| {
            other.last().is_some_and(|last| list.iter().any(|it| it.supersedes(table, last.id)))
        };
        let is_superseded = supersedes_last(&self.missed, &self.own);
        (is_superseded != supersedes_last(&self.own, &self.missed)).then_some(is_superseded)
    }

    /// Returns whether the peer's history is the newer one. `has_peer_history` says whether a node is known to hold it.
    ///
    /// A node that took part in both has had its disk replaced since the earlier one, so the newer history is the one
    /// that most such nodes hold.
    pub fn is_superseded(&self, has_peer_history: impl Fn(NodeId) -> bool) -> bool {
        let (Some(own), Some(missed)) = (self.own.last(), self.missed.last()) else {
            return !self.missed.is_empty();
        };
        let [own_nodes, missed_nodes] = [&self.own, &self.missed]
            .map(|list| BTreeSet::from_iter(list.iter().flat_map(|it| it.participants.keys().copied())));
        let mut common_nodes = &own_nodes & &missed_nodes;
        // A node that has joined again since it was lost counts.
        for list in [&self.own, &self.missed] {
            for (index, incarnation) in list.iter().enumerate() {
                let has_returned =
                    |node: &NodeId| list[index..].iter().any(|it| it.participants.contains_key(node));
                common_nodes.retain(|node| !incarnation.lost_nodes.contains(node) || has_returned(node));
            }
        }
        if common_nodes.is_empty() {
            return (own.unix_time_ms, own.id) < (missed.unix_time_ms, missed.id);
        }
        common_nodes.iter().filter(|node| has_peer_history(**node)).count() > common_nodes.len() / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_incarnation(id: u64, nodes: &[u32]) -> Incarnation {
        let participants = nodes.iter().map(|node| (NodeId(*node), id)).collect();
        Incarnation { id, unix_time_ms: id, participants, ..Incarnation::default() }
    }

    fn is_superseded(own: &[Incarnation], other: &[Incarnation], holders: &[u32]) -> bool {
        HistoryDifference::new(own, other).is_superseded(|node| holders.contains(&node.0))
    }

    #[test]
    fn a_list_is_superseded_by_its_extension_and_not_by_its_prefix() {
        let list = [create_incarnation(1, &[1, 2]), create_incarnation(2, &[1])];
        assert!(is_superseded(&list[..1], &list, &[]));
        assert!(!is_superseded(&list, &list[..1], &[1, 2]));
        assert!(!is_superseded(&list, &list, &[1, 2]));
    }

    #[test]
    fn the_common_participants_decide_between_two_histories_whatever_their_clocks() {
        let lost = [create_incarnation(9, &[1, 2, 3, 4, 5])];
        let mut newer = vec![create_incarnation(2, &[1, 2, 3, 4])];
        assert!(is_superseded(&lost, &newer, &[1, 2, 3]));
        assert!(!is_superseded(&newer, &lost, &[5]));
        assert!(!is_superseded(&lost, &newer, &[3, 4]));
        newer.push(Incarnation { lost_nodes: vec![NodeId(1), NodeId(2)], ..create_incarnation(3, &[3, 4]) });
        assert!(is_superseded(&lost, &newer, &[3, 4]));
    }

    #[test]
    fn the_later_of_two_histories_without_a_common_participant_is_the_newer_one() {
        let earlier = [create_incarnation(1, &[5])];
        let later = [create_incarnation(2, &[1, 2, 3, 4])];
        assert!(is_superseded(&earlier, &later, &[]));
        assert!(!is_superseded(&later, &earlier, &[5]));
        let continued = [create_incarnation(1, &[5]), create_incarnation(3, &[5])];
        assert!(is_superseded(&later, &continued, &[]));
    }

    #[test]
    fn an_incarnation_covers_one_later_restart_but_not_that_of_a_sole_voter() {
        let incarnation = create_incarnation(7, &[1, 2, 3]);
        let covers_runs =
            |runs: &[u64]| incarnation.covers_runs(&(1..).map(NodeId).zip(runs.iter().copied()).collect());
        assert!(covers_runs(&[7, 7, 7]) && covers_runs(&[7, 7, 8]));
        assert!(!covers_runs(&[7, 8, 8]) && !covers_runs(&[8]));
    }
}
