//! What the directory knows about replaced disks, and how it continues after its own forced recovery.

use std::collections::{BTreeMap, BTreeSet};

use restow_types::{ContainerKey, GroupId, NodeId, TableId, TableSchema};
use serde::{Deserialize, Serialize};

use super::{
    DirectoryState, NameChange, NodeEntry, NodeState, Placement, RenameList, ReplicaChange, StartIncarnation,
    TableEntry, TokenDelta, Topology,
};

/// More than the changes that a forced recovery can lose.
const VERSION_GAP: u64 = 1 << 32;
/// The disk id of a node that the operator has declared lost. Real ids are random.
const LOST_DISK_ID: u64 = 0;
/// Leaves room for a suffix within the limit of a table's name.
const MAX_NAME_PREFIX_BYTES: usize = 200;

/// Returns a number that changes with each forced recovery of the directory.
pub fn get_recovery_epoch(topology_version: u64) -> u64 {
    topology_version / VERSION_GAP
}

/// Every command that adopts no inventory is idempotent.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RecoveryCommand {
    /// Only in a log of format version 3, together with its forced recovery.
    AdoptInventory(Box<ClusterInventory>),
    /// Repairs the replicas of these nodes at once, and places none on them until they start again.
    MarkNodesLost(Vec<NodeId>),
    /// Records that a table which was staged or restored is complete, by listing its name among the renames. Every
    /// node copies that list, so the fact outlives the directory and the table's log.
    ConfirmTable(TableId),
    /// Only in a log of format version 3. Adopts `tokens`, and moves the versions of the tokens and of the renames to at
    /// least `min_version`.
    SkipVersions { min_version: u64, tokens: Option<TokenDelta> },
    /// With an inventory, it commits together with a forced recovery of the directory.
    StartIncarnation(Box<StartIncarnation>, Option<Box<ClusterInventory>>),
}

/// The latest of what the surviving nodes have learned from the directory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClusterInventory {
    /// The replicas of the recovered directory. The first is its only voter.
    pub survivors: Vec<NodeId>,
    pub lost_nodes: Vec<NodeId>,
    /// Above every consecutive table id that a node knows.
    pub table_count: u32,
    /// The tables that have a replica, as their assignments describe them.
    pub tables: BTreeMap<TableId, TableEntry>,
    pub dropped_tables: BTreeSet<TableId>,
    pub released_containers: BTreeSet<ContainerKey>,
    pub placements: BTreeMap<GroupId, Placement>,
    /// The nodes that have a replica of each group, whatever its placement says.
    pub holders: BTreeMap<GroupId, Vec<NodeId>>,
    pub topology: Topology,
    pub renames: RenameList,
    pub tokens: Option<TokenDelta>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct DiskEntry {
    id: u64,
    /// The node's assignments before this index may have had replicas on an earlier disk.
    first_assignment_index: usize,
}

/// Returns the name for table `id` if another table has `name`. `is_taken` gets names in lower case.
fn create_recovered_name(mut name: String, id: TableId, is_taken: impl Fn(&String) -> bool) -> String {
    name.truncate(name.floor_char_boundary(MAX_NAME_PREFIX_BYTES));
    while is_taken(&format!("{name}_recovered_{id}").to_ascii_lowercase()) {
        name.push('_');
    }
    format!("{name}_recovered_{id}")
}

impl DirectoryState {
    pub fn get_disk_id(&self, node: NodeId) -> Option<u64> {
        self.disks.get(&node).map(|disk| disk.id)
    }

    pub(super) fn register_disk(&mut self, node: NodeId, id: u64) {
        if self.get_disk_id(node) != Some(id) {
            let has_run = self.nodes.get(&node).is_some_and(|entry| entry.boot_nonce.is_some());
            let first_assignment_index = if has_run { self.get_assignment_log(node).len() } else { 0 };
            self.disks.insert(node, DiskEntry { id, first_assignment_index });
        }
    }

    /// Lists the table logs, and the directory, of which `node` may have had a replica on an earlier disk.
    pub fn list_logs_of_earlier_disks(&self, node: NodeId) -> BTreeSet<GroupId> {
        let count = self.disks.get(&node).map_or(0, |disk| disk.first_assignment_index);
        let groups = self.get_assignment_log(node).iter().take(count).copied();
        groups.filter(|group| !group.is_container() && self.placements.contains_key(group)).collect()
    }

    /// Returns whether the operator has declared `node` lost, and it has not answered since.
    pub fn is_node_lost(&self, node: &NodeEntry) -> bool {
        node.is_dead && self.get_disk_id(node.info.id) == Some(LOST_DISK_ID)
    }

    /// See [`RecoveryCommand::ConfirmTable`].
    pub fn is_table_confirmed(&self, table: TableId) -> bool {
        self.names.renames.get_name(table).is_some()
    }

    pub(super) fn apply_recovery_command(&mut self, command: RecoveryCommand) {
        match command {
            RecoveryCommand::AdoptInventory(inventory) => self.adopt_inventory(*inventory),
            RecoveryCommand::StartIncarnation(command, inventory) => {
                let id = command.incarnation.id;
                let has_branched = self.start_incarnation(*command);
                inventory.into_iter().for_each(|inventory| self.adopt_inventory(*inventory));
                // A token's id is a version, and lost entries may have used the next ones. The id is random.
                if has_branched {
                    self.tokens.skip_versions(id % VERSION_GAP);
                }
            }
            RecoveryCommand::MarkNodesLost(nodes) => self.mark_nodes_lost(&nodes),
            RecoveryCommand::SkipVersions { min_version, tokens } => {
                tokens.into_iter().for_each(|tokens| self.tokens.apply_delta(tokens));
                self.tokens.skip_versions(min_version.saturating_sub(self.tokens.get_version()));
                let renames = &mut self.names.renames;
                renames.skip_versions(min_version.saturating_sub(renames.get_version()));
            }
            RecoveryCommand::ConfirmTable(table) => {
                let is_pending = self.is_table_confirmed(table) || self.names.staged_tables.contains(&table);
                if let Some(entry) = self.get_table(table).filter(|entry| !entry.is_dropped && !is_pending) {
                    self.names.renames.set_name(table, entry.name.clone());
                }
            }
        }
    }

    fn mark_nodes_lost(&mut self, nodes: &[NodeId]) {
        for id in nodes {
            let Some(node) = self.nodes.get_mut(id) else { continue };
            node.is_dead = true;
            self.register_disk(*id, LOST_DISK_ID);
        }
    }

    /// Only in a log of format version 2. Moves past every table id, token id and topology version that the nodes may
    /// have learned from lost entries.
    pub(super) fn skip_lost_ids(&mut self, table_count: u32) {
        self.add_dropped_tables(table_count);
        self.restate_names(VERSION_GAP);
        self.tokens.skip_versions(VERSION_GAP);
        self.topology.version += VERSION_GAP;
    }

    /// Makes the unknown consecutive ids below `table_count` those of dropped tables.
    fn add_dropped_tables(&mut self, table_count: u32) {
        let ids = self.get_table_ids().count_consecutive_ids()..table_count;
        ids.for_each(|id| self.add_dropped_table(TableId(id)));
    }

    fn add_dropped_table(&mut self, id: TableId) {
        if self.get_table(id).is_none() {
            self.tables.add_entry(TableEntry {
                id,
                name: String::new(),
                initial_schema: TableSchema::default(),
                initial_lineage: Default::default(),
                options: Default::default(),
                request_id: 0,
                is_dropped: true,
            });
            self.dropped_tables.push(id);
        }
    }

    /// Takes over what the nodes have learned from lost entries, and moves every version past those of such entries.
    fn adopt_inventory(&mut self, mut inventory: ClusterInventory) {
        let removed_nodes = self.adopt_topology(std::mem::take(&mut inventory.topology));
        inventory.tokens.take().into_iter().for_each(|tokens| self.tokens.apply_delta(tokens));
        self.tokens.skip_versions(VERSION_GAP);
        self.adopt_tables(&mut inventory);
        self.adopt_placements(&mut inventory);
        for id in removed_nodes {
            self.nodes.entry(id).and_modify(|node| {
                node.state = if node.replica_count == 0 { NodeState::Removed } else { NodeState::Draining };
            });
        }
        // A lost entry can have moved any log off a node, which then must not start that log again from version 0.
        for node in self.nodes.values_mut() {
            node.boot_nonce.get_or_insert_default();
        }
        for (node, disk) in &mut self.disks {
            disk.first_assignment_index = self.assignment_logs.get(node).map_or(0, Vec::len);
        }
        self.mark_nodes_lost(&inventory.lost_nodes);
    }

    /// Returns the nodes that have been removed.
    fn adopt_topology(&mut self, topology: Topology) -> Vec<NodeId> {
        for (id, node) in &topology.nodes {
            self.nodes.entry(*id).or_insert_with(|| NodeEntry::new(node.info.clone()));
        }
        self.topology.apply_delta(topology);
        self.topology.version += VERSION_GAP;
        self.topology.nodes.iter().filter(|(_, node)| node.is_removed).map(|(id, _)| *id).collect()
    }

    fn adopt_tables(&mut self, inventory: &mut ClusterInventory) {
        let known_count = self.get_table_count();
        inventory.tables.retain(|id, _| self.get_table(*id).is_none());
        for (id, entry) in std::mem::take(&mut inventory.tables) {
            if id.0 < TableId::RANDOM_RANGE.start {
                self.add_dropped_tables(id.0);
            }
            if entry.is_dropped {
                self.names.staged_tables.insert(id);
            }
            self.tables.add_entry(TableEntry { is_dropped: false, ..entry });
        }
        self.add_dropped_tables(inventory.table_count);
        for table in &inventory.dropped_tables {
            self.drop_table(*table);
            self.add_dropped_table(*table);
        }
        // A lost entry has finished such a rename, and others may have followed.
        let known_version = self.names.renames.get_version();
        self.names.pending_changes.retain(|table, change| {
            !matches!(change, NameChange::Rename { .. })
                || inventory.renames.get_table_version(*table) <= known_version
        });
        self.names.renames.apply_delta(std::mem::take(&mut inventory.renames));
        self.names.renames.skip_versions(VERSION_GAP);
        let renames = &self.names.renames;
        self.names.staged_tables.retain(|id| renames.get_name(*id).is_none());
        self.rebuild_table_names(known_count);
    }

    /// Gives each table its latest name. Two tables claim one name only if no node knows of a lost drop. The claim from
    /// a lost entry then wins, and the other table gets a suffix.
    fn rebuild_table_names(&mut self, known_count: usize) {
        let mut nameless_tables = self.names.staged_tables.clone();
        nameless_tables.extend(self.names.pending_changes.values().filter_map(NameChange::get_successor));
        let tables = self.tables.get_entries().iter().enumerate();
        let tables = tables.filter(|(_, it)| !it.is_dropped && !nameless_tables.contains(&it.id));
        let mut claims = Vec::from_iter(tables.map(|(index, entry)| {
            let name = self.names.renames.get_name(entry.id).unwrap_or(&entry.name);
            (index >= known_count || *name != entry.name, index, entry.id, name.clone())
        }));
        claims.sort();
        self.table_ids.clear();
        for (_, _, id, mut name) in claims.into_iter().rev() {
            if self.table_ids.contains_key(&name.to_ascii_lowercase()) {
                name = create_recovered_name(name, id, |name| self.table_ids.contains_key(name));
                self.names.renames.set_name(id, name.clone());
            }
            self.table_ids.insert(name.to_ascii_lowercase(), id);
            if let Some(entry) = self.tables.get_entry_mut(id) {
                entry.name = name;
            }
        }
    }

    fn adopt_placements(&mut self, inventory: &mut ClusterInventory) {
        inventory.released_containers.iter().for_each(|key| self.log_release(*key));
        let groups = BTreeSet::from_iter(self.placements.keys().chain(inventory.placements.keys()).copied());
        for group in groups {
            let own = self.get_placement(group).cloned();
            let holders = own.iter().flat_map(Placement::list_holders);
            let holders = holders.chain(inventory.holders.remove(&group).unwrap_or_default());
            let holders = BTreeSet::from_iter(holders.filter(|node| self.nodes.contains_key(node)));
            let weight = own.as_ref().map(|placement| placement.weight);
            // The versions of a lost container with the same id do not compare.
            let learned = inventory.placements.remove(&group).filter(|learned| {
                !(group.is_container() && own.as_ref().is_some_and(|own| own.has_other_origin(learned)))
            });
            let latest = learned.into_iter().chain(own).max_by_key(|it| it.version);
            let is_dropped =
                group.get_table().is_some_and(|id| self.get_table(id).is_none_or(|it| it.is_dropped))
                    || matches!(group, GroupId::Container(key) if self.released_containers.contains(&key));
            let placement = latest.filter(|_| !is_dropped).map(|mut placement| {
                if group == GroupId::Directory {
                    placement.replicas = inventory.survivors[..1].to_vec();
                    placement.change =
                        Some(ReplicaChange { target: inventory.survivors.clone(), is_cancelled: false });
                }
                placement.version += VERSION_GAP;
                placement.weight = weight.unwrap_or(placement.weight);
                // A node may have had a replica in its current run, and have deleted it after a lost move.
                placement.initial_replicas.iter_mut().for_each(|replica| replica.boot_nonce = None);
                placement.replicas.retain(|node| self.nodes.contains_key(node));
                if let Some(change) = &mut placement.change {
                    change.target.retain(|node| self.nodes.contains_key(node));
                }
                placement
            });
            let kept_holders = placement.as_ref().map(Placement::list_holders).unwrap_or_default();
            self.set_placement(group, placement);
            self.log_assignment(group, holders.into_iter().filter(|node| !kept_holders.contains(node)));
        }
    }
}
