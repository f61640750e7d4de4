//! The incarnations that one node knows.
//!
//! The directory orders incarnations in one list. While it is unavailable, the replicas of a table's log start a local
//! incarnation instead, and the table has a list of its own from then on. Two such lists are compared like the
//! directory's, each by itself, so tables that continue on both sides of a partition never conflict. The [`Promise`]s of
//! a table's replicas order its incarnations, wherever those have started; see journal/incarnations.md.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{HistoryDifference, Incarnation, Promise};
use crate::{ContentHash, GroupId, NodeId, TableId, serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IncarnationLists {
    pub directory: Vec<Incarnation>,
    /// The ids of all incarnations of each table that has a list of its own.
    tables: BTreeMap<TableId, Vec<u64>>,
    /// The incarnations that `tables` names.
    by_id: BTreeMap<u64, Incarnation>,
}

impl IncarnationLists {
    /// Returns `None` if there is no incarnation.
    pub fn compute_id(&self) -> Option<u64> {
        let last_id = self.directory.last().map(|incarnation| incarnation.id);
        match self.tables.is_empty() {
            true => last_id,
            false => {
                let hash = ContentHash::compute(&serialize(&(last_id, &self.tables)));
                hash.0.first_chunk().copied().map(u64::from_le_bytes)
            }
        }
    }

    pub fn has_own_list(&self, table: TableId) -> bool {
        self.tables.contains_key(&table)
    }

    /// Iterates over the incarnations of `table`, the earliest first.
    pub fn iter_table(&self, table: TableId) -> impl DoubleEndedIterator<Item = &Incarnation> {
        let ids = self.tables.get(&table);
        let shared = self.directory.iter().filter(move |it| ids.is_none() && it.tables.contains_key(&table));
        shared.chain(ids.into_iter().flatten().filter_map(|id| self.by_id.get(id)))
    }

    pub fn get_latest_id(&self, table: TableId) -> Option<u64> {
        self.iter_table(table).next_back().map(|incarnation| incarnation.id)
    }

    /// Returns whether a replica of `table` whose outstanding promise is `current` may replace it with `proposed`.
    pub fn allows_promise(&self, table: TableId, current: Option<&Promise>, proposed: &Promise) -> bool {
        proposed.previous_id == self.get_latest_id(table)
            && current.is_none_or(|current| current.ids.is_subset(&proposed.ids))
    }

    pub fn fulfills_promise(&self, table: TableId, promise: &Promise) -> bool {
        self.iter_table(table)
            .any(|it| promise.ids.iter().all(|id| it.id == *id || it.supersedes(table, *id)))
    }

    /// Returns whether the replicas of `table` that are in `runs` may vote without a further incarnation.
    pub fn covers_runs(&self, table: TableId, runs: &BTreeMap<NodeId, u64>) -> bool {
        self.iter_table(table).next_back().is_some_and(|incarnation| incarnation.covers_runs(runs))
    }

    fn set_list<'a>(&mut self, table: TableId, list: impl IntoIterator<Item = &'a Incarnation>) {
        let add_incarnation = |it: &Incarnation| self.by_id.entry(it.id).or_insert_with(|| it.clone()).id;
        let ids = list.into_iter().map(add_incarnation).collect();
        self.tables.insert(table, ids);
    }

    pub fn with_local_incarnation(&self, incarnation: &Incarnation) -> Self {
        let mut lists = self.clone();
        for table in incarnation.tables.keys() {
            lists.set_list(*table, self.iter_table(*table).chain([incarnation]));
        }
        lists
    }

    /// Returns these lists after the directory's has grown to `directory`.
    pub fn with_directory_list(&self, directory: Vec<Incarnation>) -> Self {
        let mut lists = Self { directory: Vec::new(), ..self.clone() };
        let added = HistoryDifference::new(&self.directory, &directory).missed;
        for table in self.tables.keys().filter(|table| !is_lost_table(**table, &added)) {
            let mut list = Vec::from_iter(self.iter_table(*table));
            for incarnation in &added {
                let Some(branch) = incarnation.tables.get(table) else { continue };
                // Otherwise it conflicts with a local one. If it has had a commit, a handshake brings its list.
                if incarnation.is_forced || branch.previous_id == list.last().map(|it| it.id) {
                    list.push(incarnation);
                }
            }
            lists.set_list(*table, list);
        }
        lists.tables.retain(|table, _| !is_lost_table(*table, &added));
        Self { directory, ..lists }
    }

    /// Returns how the list of each table differs, if either side has one of its own.
    pub fn compare_tables<'a>(&'a self, other: &'a Self) -> BTreeMap<TableId, HistoryDifference<'a>> {
        let compare_table = |table: &TableId| {
            let [own, other] = [self, other].map(|lists| lists.iter_table(*table).collect());
            (*table, HistoryDifference::from_lists(own, other))
        };
        self.tables.keys().chain(other.tables.keys()).map(compare_table).collect()
    }

    /// Returns the first id of each list of `other` that these lack. A list is the directory's, or a table's.
    pub fn list_first_missed_ids(&self, other: &Self) -> BTreeSet<(GroupId, u64)> {
        let tables = self.compare_tables(other).into_iter().map(|(table, it)| (GroupId::Table(table), it));
        let shared = HistoryDifference::new(&self.directory, &other.directory);
        let differences = tables.chain([(GroupId::Directory, shared)]);
        differences.filter_map(|(log, difference)| Some((log, difference.missed.first()?.id))).collect()
    }

    /// Returns these lists with each one of `other` that is newer. `has_incarnation` says whether a node is known to hold
    /// an item of [`Self::list_first_missed_ids`].
    pub fn merge_lists(
        &self,
        other: &Self,
        has_incarnation: impl Fn(NodeId, (GroupId, u64)) -> bool,
    ) -> Self {
        let is_superseded = |log, difference: &HistoryDifference| {
            difference.is_superseded(|node| has_incarnation(node, (log, difference.missed[0].id)))
        };
        let shared = HistoryDifference::new(&self.directory, &other.directory);
        if !shared.own.is_empty() {
            return if is_superseded(GroupId::Directory, &shared) { other.clone() } else { self.clone() };
        }
        let mut lists = Self { directory: other.directory.clone(), ..Self::default() };
        for (table, difference) in self.compare_tables(other) {
            let takes_list = difference
                .is_superseded_by_promises(table)
                .unwrap_or_else(|| is_superseded(GroupId::Table(table), &difference))
                || is_lost_table(table, &shared.missed);
            let source = if takes_list { other } else { self };
            if source.has_own_list(table) || !is_lost_table(table, &shared.missed) {
                lists.set_list(table, source.iter_table(table));
            }
        }
        lists
    }
}

/// Returns whether the directory has continued from before it created `table`, whose id it may then use again.
fn is_lost_table(table: TableId, incarnations: &[&Incarnation]) -> bool {
    incarnations
        .iter()
        .filter_map(|it| it.directory)
        .any(|branch| table.0 as usize >= branch.versions.table_count)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::directory::{DirectoryBranch, TableBranch};

    const TABLE: TableId = TableId(1);
    const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

    fn create_incarnation(id: u64, table: TableId, run: u64) -> Incarnation {
        let participants = NODES.map(|node| (node, run)).into();
        Incarnation {
            id,
            participants,
            tables: [(table, TableBranch::default())].into(),
            ..Incarnation::default()
        }
    }

    fn create_local_lists(id: u64, table: TableId, run: u64) -> IncarnationLists {
        IncarnationLists::default().with_local_incarnation(&create_incarnation(id, table, run))
    }

    /// Merges in both directions, as two handshakes do.
    fn connect_lists(mut lists: [IncarnationLists; 2], held_id: u64) -> Option<IncarnationLists> {
        for _ in 0..2 {
            lists =
                [0, 1].map(|index| lists[index].merge_lists(&lists[1 - index], |_, (_, id)| id == held_id));
        }
        let [first, second] = lists;
        (first.compute_id() == second.compute_id()).then_some(first)
    }

    fn list_ids(lists: &IncarnationLists, table: TableId) -> Vec<u64> {
        lists.iter_table(table).map(|incarnation| incarnation.id).collect()
    }

    #[test]
    fn the_incarnations_of_different_tables_never_conflict() {
        let shared =
            IncarnationLists::default().with_directory_list(vec![create_incarnation(4, TableId(2), 0)]);
        let local = connect_lists([create_local_lists(5, TABLE, 1), create_local_lists(6, TableId(3), 2)], 0)
            .unwrap();
        let lists = connect_lists([shared, local], 0).unwrap();
        assert_eq!([1, 2, 3].map(|id| list_ids(&lists, TableId(id))), [[5], [4], [6]]);
    }

    #[test]
    fn promises_decide_between_two_incarnations_of_a_table_whichever_nodes_hold_them() {
        let connect = |superseded_ids: &[u64], held_id| {
            let superseded_ids = [(TABLE, superseded_ids.iter().copied().collect())].into();
            let incarnation = Incarnation { superseded_ids, ..create_incarnation(6, TABLE, 2) };
            let shared = IncarnationLists::default().with_directory_list(vec![incarnation]);
            connect_lists([create_local_lists(5, TABLE, 1), shared], held_id).map(|it| list_ids(&it, TABLE))
        };
        assert_eq!([0, 5, 6].map(|held_id| connect(&[5], held_id)), [6, 6, 6].map(|id| Some(vec![id])));
        assert_eq!([0, 5, 6].map(|held_id| connect(&[], held_id)), [None, Some(vec![5]), Some(vec![6])]);
    }

    #[test]
    fn a_late_incarnation_of_the_directory_is_void_unless_it_is_forced() {
        let add_incarnation = |previous_id, is_forced| {
            let tables = [(TABLE, TableBranch { previous_id, ..TableBranch::default() })].into();
            let incarnation = Incarnation { tables, is_forced, ..create_incarnation(6, TABLE, 2) };
            list_ids(&create_local_lists(5, TABLE, 1).with_directory_list(vec![incarnation]), TABLE)
        };
        assert_eq!([add_incarnation(None, false), add_incarnation(Some(4), false)], [[5], [5]]);
        assert_eq!([add_incarnation(Some(5), false), add_incarnation(None, true)], [[5, 6], [5, 6]]);
    }

    #[test]
    fn a_table_that_the_directory_has_lost_leaves_no_list_to_the_next_one_with_its_id() {
        let directory = vec![Incarnation {
            id: 9,
            directory: Some(DirectoryBranch::default()),
            ..Incarnation::default()
        }];
        let newer = IncarnationLists::default().with_directory_list(directory.clone());
        let lost = create_local_lists(5, TABLE, 1);
        assert_eq!(lost.with_directory_list(directory).compute_id(), Some(9));
        assert_eq!(connect_lists([lost, newer.clone()], 0), Some(newer));
    }
}
