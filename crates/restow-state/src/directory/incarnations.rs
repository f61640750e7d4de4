//! The directory's part in incarnations: it gives them one order.

use std::collections::BTreeMap;

use restow_types::{LogPosition, NodeId};
use serde::{Deserialize, Serialize};

use super::{DirectoryState, DirectoryVersions, HistoryDifference, Incarnation};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StartIncarnation {
    /// The list of the proposer's node, which is longer if the directory has lost entries. An unforced incarnation is
    /// void for each table that has had another one since.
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

    /// Called after each command.
    pub fn record_command_position(&mut self, position: LogPosition) {
        self.last_command_position = position;
    }

    /// Returns whether `command` would add its incarnation.
    ///
    /// An unforced one of the directory must be the first command after its branch. Otherwise the log has continued
    /// without it, and the nodes that took no part would quarantine live commits.
    pub fn accepts_incarnation(&self, command: &StartIncarnation) -> bool {
        let incarnation = &command.incarnation;
        let latest = self.incarnations.iter().rfind(|it| it.directory.is_some());
        let is_late =
            incarnation.directory.is_some_and(|branch| self.last_command_position > branch.position);
        (incarnation.is_forced || !is_late)
            && latest.is_none_or(|latest| !latest.covers_runs(&command.replica_runs))
            && self.incarnations.iter().all(|other| other.id != incarnation.id)
    }

    /// Returns whether it has added an incarnation of the directory itself.
    pub(super) fn start_incarnation(&mut self, mut command: StartIncarnation) -> bool {
        let later = HistoryDifference::new(&self.incarnations, &command.known).own;
        if later.is_empty() {
            self.incarnations = std::mem::take(&mut command.known);
        } else if !command.incarnation.is_forced {
            command
                .incarnation
                .tables
                .retain(|table, _| later.iter().all(|it| !it.tables.contains_key(table)));
        }
        if !self.accepts_incarnation(&command) {
            return false;
        }
        let StartIncarnation { mut incarnation, copied_versions, .. } = command;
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
