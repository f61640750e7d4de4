//! The directory's part in incarnations: it gives them one order.

use std::collections::BTreeMap;

use restow_types::{GroupId, NodeId};
use serde::{Deserialize, Serialize};

use super::{DirectoryState, DirectoryVersions, HistoryDifference, Incarnation};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StartIncarnation {
    /// The list of the proposer's node, which is longer if the directory has lost entries.
    pub known: Vec<Incarnation>,
    /// The directory fills in [`DirectoryBranch::versions`](super::DirectoryBranch).
    pub incarnation: Incarnation,
    /// For an unforced incarnation of the directory: the runs of the replicas that have continued. Each of them proposes
    /// one, and only the first counts.
    pub replica_runs: BTreeMap<NodeId, u64>,
    /// The same: what the participants had copied. One whose copy is ahead of the directory does not count as one.
    pub copied_versions: BTreeMap<NodeId, DirectoryVersions>,
}

impl DirectoryState {
    pub fn get_incarnations(&self) -> &[Incarnation] {
        &self.incarnations
    }

    /// Returns whether the latest incarnation of `log` makes another one needless for the replicas in `runs`.
    pub fn has_incarnation_for(&self, log: GroupId, runs: &BTreeMap<NodeId, u64>) -> bool {
        let has_branch = |incarnation: &&Incarnation| match log.get_table() {
            Some(table) => incarnation.tables.contains_key(&table),
            None => incarnation.directory.is_some(),
        };
        self.incarnations.iter().rfind(has_branch).is_some_and(|incarnation| incarnation.covers_runs(runs))
    }

    /// Returns whether it has added an incarnation of the directory itself.
    pub(super) fn start_incarnation(&mut self, command: StartIncarnation) -> bool {
        let StartIncarnation { known, mut incarnation, replica_runs, copied_versions } = command;
        if HistoryDifference::new(&self.incarnations, &known).own.is_empty() {
            self.incarnations = known;
        }
        if self.has_incarnation_for(GroupId::Directory, &replica_runs)
            || self.incarnations.iter().any(|other| other.id == incarnation.id)
        {
            return false;
        }
        if let Some(branch) = &mut incarnation.directory {
            branch.versions = DirectoryVersions {
                tokens: self.tokens.get_version(),
                renames: self.get_renames().get_version(),
                topology: self.topology.version,
                table_count: self.get_table_count(),
                dropped_table_count: self.dropped_tables.len(),
            };
            let is_ahead =
                |node: &NodeId| copied_versions.get(node).is_some_and(|it| it.exceeds(&branch.versions));
            incarnation.participants.retain(|node, _| !is_ahead(node));
        }
        let has_branched = incarnation.directory.is_some();
        self.incarnations.push(incarnation);
        has_branched
    }
}
