//! The directory: nodes, table names and the placement of groups.

mod announcements;
mod assignments;
mod balancing;
mod busy_nodes;
mod incarnations;
mod migration;
mod names;
mod nodes;
mod placement;
mod placement_groups;
mod planner;
mod recovery;
mod requests;
mod table_list;
mod views;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use restow_types::{
    ContainerId, ContainerKey, Error, GroupId, Lineage, LogPosition, NodeId, Result, TableId, TableSchema,
};

pub use announcements::{Announcer, BackgroundIntervals};
use busy_nodes::BusyNodes;
pub use incarnations::StartIncarnation;
pub use names::{NameChange, NameCommand};
pub use placement::{ChangeStep, compute_weight};
pub use placement_groups::find_placement_group;
pub use planner::NodeHealth;
pub use recovery::{ClusterInventory, RecoveryCommand, get_recovery_epoch};
pub use restow_types::directory::*;
pub use views::ViewCommand;

use crate::table::TableOptions;

const MAX_TABLE_COUNT: usize = 10_000;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DirectoryCommand {
    ChangeTokens(TokenCommand),
    /// Records a start of a node. The first one of an unknown node joins it to the cluster.
    RegisterNode {
        info: NodeInfo,
        boot_nonce: u64,
    },
    SetNodeState {
        node: NodeId,
        state: NodeState,
    },
    SetNodeLiveness {
        node: NodeId,
        is_dead: bool,
    },
    ChangePlacement {
        group: GroupId,
        version: u64,
        step: ChangeStep,
    },
    /// Creates a table and places its log. If the name is in use, it has no effect.
    CreateTable {
        name: String,
        schema: TableSchema,
        options: TableOptions,
        request_id: u128,
        unavailable_nodes: Vec<NodeId>,
        lineage: Lineage,
        /// The log starts without these, unless it would lack a majority of its full size. A voter that is down
        /// could keep a replica that has restarted since its registration from ever voting.
        absent_nodes: Vec<NodeId>,
        /// The table gets its name only from [`NameCommand::PublishTable`], so the name may be in use.
        is_staged: bool,
    },
    /// Places a container, unless it is already placed.
    PlaceContainer {
        key: ContainerKey,
        /// See [`find_placement_group`].
        placement_group: Vec<NodeId>,
        unavailable_nodes: Vec<NodeId>,
        /// They would delay its appends.
        #[serde(default, deserialize_with = "restow_types::deserialize_since_v4")]
        slow_nodes: Vec<NodeId>,
        /// Whether it avoids the nodes of the table's latest containers, and is not led by a replica of the table's log.
        #[serde(default, deserialize_with = "restow_types::deserialize_since_v4")]
        spreads_appends: bool,
    },
    /// Replaces [`Placement::weight`] of each container that is placed.
    SetContainerWeights {
        table: TableId,
        weights: Vec<(ContainerId, u32)>,
    },
    /// Makes the nodes delete a container that its table's log has expired, after the version retention.
    ReleaseContainer {
        key: ContainerKey,
    },
    /// Releases the name of a table whose log has committed its drop.
    DropTable {
        table: TableId,
    },
    /// Precedes the `RegisterNode` of a node whose disk is not the recorded one.
    RegisterDisk {
        node: NodeId,
        disk_id: u64,
    },
    /// Only in a log of format version 2, after a forced recovery. Unknown tables below `table_count` count as dropped.
    SkipLostIds {
        table_count: u32,
    },
    ChangeName(NameCommand),
    /// Applies a client's command and records its outcome, which every later copy of the request gets.
    ApplyOnce {
        request_id: RequestId,
        command: Box<DirectoryCommand>,
    },
    Recover(RecoveryCommand),
    /// Applies a `CreateTable` with the first unused id from `min_id`, which is random. The next consecutive id may be
    /// that of a table whose entry was lost, and whose replicas still exist.
    CreateTableWithId {
        min_id: TableId,
        command: Box<DirectoryCommand>,
    },
    ChangeView(ViewCommand),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DirectoryState {
    tokens: TokenList,
    nodes: BTreeMap<NodeId, NodeEntry>,
    /// Dropped tables stay, so that ids are never reused.
    tables: table_list::TableList,
    /// The tables that are not dropped, by lowercase name.
    table_ids: BTreeMap<String, TableId>,
    placements: BTreeMap<GroupId, Placement>,
    changing_groups: BTreeSet<GroupId>,
    /// The groups that can need a change while all their nodes are healthy. The planner skips the others.
    irregular_groups: BTreeSet<GroupId>,
    topology: Topology,
    /// These lists and the next two only grow, so a node reads them incrementally from any replica.
    assignment_logs: BTreeMap<NodeId, Vec<GroupId>>,
    dropped_tables: Vec<TableId>,
    /// The order in which the nodes read `released_containers`.
    release_log: Vec<ContainerKey>,
    released_containers: BTreeSet<ContainerKey>,
    disks: BTreeMap<NodeId, recovery::DiskEntry>,
    names: names::NameState,
    requests: requests::RequestLog,
    /// The token list's version before its first change after a drop, by the length of `dropped_tables` then.
    drop_token_versions: BTreeMap<usize, u64>,
    incarnations: Vec<Incarnation>,
    last_command_position: LogPosition,
    /// By lowercase name.
    views: BTreeMap<String, ViewDefinition>,
}

impl DirectoryState {
    /// Creates the state of a cluster that was founded with `nodes`.
    pub fn new(nodes: impl IntoIterator<Item = NodeInfo>) -> Self {
        let mut state = Self {
            nodes: nodes.into_iter().map(|info| (info.id, NodeEntry::new(info))).collect(),
            tokens: TokenList::default(),
            tables: Default::default(),
            table_ids: BTreeMap::new(),
            placements: BTreeMap::new(),
            changing_groups: BTreeSet::new(),
            irregular_groups: BTreeSet::new(),
            topology: Topology::default(),
            assignment_logs: BTreeMap::new(),
            dropped_tables: Vec::new(),
            release_log: Vec::new(),
            released_containers: BTreeSet::new(),
            disks: BTreeMap::new(),
            names: names::NameState::default(),
            requests: requests::RequestLog::default(),
            drop_token_versions: BTreeMap::new(),
            incarnations: Vec::new(),
            last_command_position: LogPosition::default(),
            views: BTreeMap::new(),
        };
        state.set_placement(GroupId::Directory, Some(Placement::for_founders(state.nodes.keys().copied())));
        state
    }

    /// Applies a committed log entry. The proposer reads its result from the state.
    pub fn apply(&mut self, command: DirectoryCommand) -> Result<()> {
        self.apply_with_table_id(command, None)
    }

    fn apply_with_table_id(&mut self, command: DirectoryCommand, min_id: Option<TableId>) -> Result<()> {
        match command {
            DirectoryCommand::CreateTableWithId { min_id, command } => {
                self.apply_with_table_id(*command, Some(min_id))?
            }
            DirectoryCommand::ChangeTokens(command) => self.tokens.apply(command)?,
            DirectoryCommand::RegisterNode { info, boot_nonce } => self.register_node(info, boot_nonce)?,
            DirectoryCommand::RegisterDisk { node, disk_id } => self.register_disk(node, disk_id),
            DirectoryCommand::SkipLostIds { table_count } => self.skip_lost_ids(table_count),
            DirectoryCommand::Recover(command) => self.apply_recovery_command(command),
            DirectoryCommand::SetNodeState { node, state } => self.set_node_state(node, state)?,
            DirectoryCommand::SetNodeLiveness { node, is_dead } => self.get_node_mut(node)?.is_dead = is_dead,
            DirectoryCommand::ChangePlacement { group, version, step } => {
                self.change_placement(group, version, step)?
            }
            DirectoryCommand::CreateTable {
                name,
                schema,
                options,
                request_id,
                unavailable_nodes,
                lineage,
                absent_nodes,
                is_staged,
            } => {
                validate_table_name(&name)?;
                schema.validate()?;
                options.validate()?;
                if self.find_created_table(&name, request_id, is_staged).is_none() {
                    if self.table_ids.len() + self.names.staged_tables.len() >= MAX_TABLE_COUNT {
                        return Err(Error::invalid_input(format!(
                            "the cluster has {MAX_TABLE_COUNT} tables, which is the limit; drop one"
                        )));
                    }
                    let id = self.tables.choose_id(min_id);
                    if is_staged {
                        self.names.staged_tables.insert(id);
                    } else {
                        self.table_ids.insert(name.to_ascii_lowercase(), id);
                    }
                    let entry = TableEntry {
                        id,
                        name,
                        initial_schema: schema,
                        initial_lineage: lineage,
                        options,
                        request_id,
                        is_dropped: false,
                    };
                    self.tables.add_entry(entry);
                    self.place_group(
                        GroupId::Table(id),
                        &[],
                        &unavailable_nodes,
                        &absent_nodes,
                        &BusyNodes::default(),
                    );
                }
            }
            DirectoryCommand::PlaceContainer {
                key,
                placement_group,
                unavailable_nodes,
                slow_nodes,
                spreads_appends,
            } => {
                if self.get_table(key.table).is_none_or(|table| table.is_dropped) {
                    return Err(Error::invalid_input(format!("table {} does not exist", key.table)));
                }
                if !self.released_containers.contains(&key) {
                    let busy_nodes =
                        if spreads_appends { self.find_busy_nodes(key) } else { BusyNodes::default() };
                    self.place_group(
                        GroupId::Container(key),
                        &placement_group,
                        &unavailable_nodes,
                        &[],
                        &BusyNodes { slow_nodes, ..busy_nodes },
                    );
                }
            }
            DirectoryCommand::ReleaseContainer { key } => {
                self.log_release(key);
                let group = GroupId::Container(key);
                let holders = self.get_placement(group).map(Placement::list_holders).unwrap_or_default();
                self.log_assignment(group, holders);
                self.set_placement(group, None);
            }
            DirectoryCommand::SetContainerWeights { table, weights } => {
                for (container, weight) in weights {
                    let group = GroupId::Container(ContainerKey { table, container });
                    let placement = self.get_placement(group).cloned();
                    self.set_placement(group, placement.map(|it| Placement { weight: weight.max(1), ..it }));
                }
            }
            DirectoryCommand::DropTable { table } => self.drop_table(table),
            DirectoryCommand::ChangeView(command) => self.apply_view_command(command)?,
            DirectoryCommand::ChangeName(command) => self.apply_name_command(command)?,
            DirectoryCommand::ApplyOnce { request_id, command } => self.apply_once(request_id, *command)?,
        }
        Ok(())
    }

    pub fn get_topology(&self) -> &Topology {
        &self.topology
    }

    /// Iterates over the tables that are not dropped, by name.
    pub fn iter_tables(&self) -> impl Iterator<Item = &TableEntry> {
        self.table_ids.values().filter_map(|id| self.get_table(*id))
    }

    pub fn get_tokens(&self) -> &TokenList {
        &self.tokens
    }

    /// Counts the dropped tables too.
    pub fn get_table_count(&self) -> usize {
        self.tables.get_entries().len()
    }

    /// Includes the dropped tables.
    pub fn get_table_ids(&self) -> &TableIdList {
        self.tables.get_ids()
    }

    /// Returns a table even if it is dropped.
    pub fn get_table(&self, id: TableId) -> Option<&TableEntry> {
        self.tables.get_entry(id)
    }

    /// Finds a table that is not dropped, by name in any letter case.
    pub fn find_table(&self, name: &str) -> Option<&TableEntry> {
        self.get_table(*self.table_ids.get(&name.to_ascii_lowercase())?)
    }

    /// Finds the table that a `CreateTable` has made, even if it has been renamed or dropped since.
    pub fn find_table_by_request(&self, request_id: u128) -> Option<&TableEntry> {
        self.tables.get_entries().iter().rfind(|table| table.request_id == request_id)
    }

    /// Finds the table that a `CreateTable` has made, or that keeps it from making one.
    fn find_created_table(&self, name: &str, request_id: u128, is_staged: bool) -> Option<&TableEntry> {
        if !is_staged {
            return self.find_table(name);
        }
        let mut tables = self.names.staged_tables.iter().filter_map(|id| self.get_table(*id));
        tables.find(|table| table.request_id == request_id && table.name == name)
    }

    pub fn iter_container_placements(
        &self,
        table: TableId,
    ) -> impl Iterator<Item = (ContainerKey, &Placement)> {
        let get_group = |container| GroupId::Container(ContainerKey { table, container });
        let placements = self.placements.range(get_group(ContainerId(0))..=get_group(ContainerId::MAX));
        placements.filter_map(|(group, placement)| match group {
            GroupId::Container(key) => Some((*key, placement)),
            _ => None,
        })
    }

    pub fn iter_released_containers(&self, table: TableId) -> impl Iterator<Item = ContainerId> {
        let get_key = |container| ContainerKey { table, container };
        self.released_containers
            .range(get_key(ContainerId(0))..=get_key(ContainerId::MAX))
            .map(|key| key.container)
    }

    /// The nodes delete these replicas because the table is in `dropped_tables`.
    fn remove_placements(&mut self, table: TableId) {
        let containers = self.iter_container_placements(table).map(|(key, _)| GroupId::Container(key));
        let groups: Vec<_> = containers.chain([GroupId::Table(table)]).collect();
        groups.into_iter().for_each(|group| self.set_placement(group, None));
    }
}
