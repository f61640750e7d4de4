//! The directory: nodes, table names and the placement of groups.

mod permissions;
mod placement;
mod tokens;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use restow_types::{ContainerKey, Error, GroupId, NodeId, Result, TableId, TableSchema};

pub use permissions::{Permissions, Right};
pub use placement::{NodeLoad, ReplicaPlacement, get_replica_count};
pub use tokens::{ROOT_USER, TokenCommand, TokenDelta, TokenEntry, TokenList, TokenVerifier};

use crate::table::TableOptions;

const MAX_TABLE_NAME_BYTES: usize = 255;
const MAX_TABLE_COUNT: usize = 10_000;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeInfo {
    pub id: NodeId,
    pub name: String,
    pub address: String,
    pub rack: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct NodeEntry {
    pub info: NodeInfo,
    /// The random number of the node's latest registered start; `None` for a founder that has not registered.
    pub boot_nonce: Option<u64>,
    pub load: NodeLoad,
}

/// What every replica of a table log starts from. The current schema is in the table log.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TableEntry {
    pub id: TableId,
    pub name: String,
    pub initial_schema: TableSchema,
    pub options: TableOptions,
    /// Identifies the request that created the table, so that its retry can be told from a duplicate name.
    pub request_id: u128,
    pub is_dropped: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DirectoryCommand {
    ChangeTokens(TokenCommand),
    RegisterNode {
        info: NodeInfo,
        boot_nonce: u64,
    },
    /// Creates a table and places its log. If the name is in use, it has no effect: the proposer finds the
    /// table by name and compares `request_id`.
    CreateTable {
        name: String,
        schema: TableSchema,
        options: TableOptions,
        request_id: u128,
        unavailable_nodes: Vec<NodeId>,
    },
    /// Places a container, unless it is already placed.
    PlaceContainer {
        key: ContainerKey,
        unavailable_nodes: Vec<NodeId>,
    },
    /// Makes the nodes delete a container that its table's log has expired, after the version retention.
    ReleaseContainer {
        key: ContainerKey,
    },
    /// Releases the name of a table whose log has committed its drop.
    DropTable {
        table: TableId,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DirectoryState {
    tokens: TokenList,
    nodes: BTreeMap<NodeId, NodeEntry>,
    /// Indexed by table id. Dropped tables stay, so that ids are never reused.
    tables: Vec<TableEntry>,
    /// The tables that are not dropped, by lowercase name.
    table_ids: BTreeMap<String, TableId>,
    placements: BTreeMap<GroupId, Vec<ReplicaPlacement>>,
    /// This list and the next only grow, so a node reads them incrementally from any replica.
    groups_by_node: BTreeMap<NodeId, Vec<GroupId>>,
    dropped_tables: Vec<TableId>,
    /// In order of release, and as a set.
    released_containers: (Vec<ContainerKey>, BTreeSet<ContainerKey>),
}

impl DirectoryState {
    /// Creates the state of a cluster that was founded with `nodes`.
    pub fn new(nodes: impl IntoIterator<Item = NodeInfo>) -> Self {
        let create_entry =
            |info: NodeInfo| (info.id, NodeEntry { info, boot_nonce: None, load: NodeLoad::default() });
        Self {
            nodes: nodes.into_iter().map(create_entry).collect(),
            tokens: TokenList::default(),
            tables: Vec::new(),
            table_ids: BTreeMap::new(),
            placements: BTreeMap::new(),
            groups_by_node: BTreeMap::new(),
            dropped_tables: Vec::new(),
            released_containers: Default::default(),
        }
    }

    /// Applies a committed log entry. Every command is idempotent, and the proposer reads its result from
    /// the state.
    pub fn apply(&mut self, command: DirectoryCommand) -> Result<()> {
        match command {
            DirectoryCommand::ChangeTokens(command) => self.tokens.apply(command)?,
            DirectoryCommand::RegisterNode { info, boot_nonce } => {
                let load = self.nodes.get(&info.id).map(|node| node.load).unwrap_or_default();
                self.nodes.insert(info.id, NodeEntry { info, boot_nonce: Some(boot_nonce), load });
            }
            DirectoryCommand::CreateTable { name, schema, options, request_id, unavailable_nodes } => {
                validate_table_name(&name)?;
                schema.validate()?;
                options.validate()?;
                if self.find_table(&name).is_none() {
                    if self.table_ids.len() >= MAX_TABLE_COUNT {
                        return Err(Error::invalid_input(format!(
                            "the cluster has {MAX_TABLE_COUNT} tables, which is the limit; drop one"
                        )));
                    }
                    let id = TableId(self.tables.len() as u32);
                    self.table_ids.insert(name.to_ascii_lowercase(), id);
                    let entry = TableEntry {
                        id,
                        name,
                        initial_schema: schema,
                        options,
                        request_id,
                        is_dropped: false,
                    };
                    self.tables.push(entry);
                    self.place_group(GroupId::Table(id), &unavailable_nodes);
                }
            }
            DirectoryCommand::PlaceContainer { key, unavailable_nodes } => {
                if self.get_table(key.table).is_none_or(|table| table.is_dropped) {
                    return Err(Error::invalid_input(format!("table {} does not exist", key.table)));
                }
                self.place_group(GroupId::Container(key), &unavailable_nodes);
            }
            DirectoryCommand::ReleaseContainer { key } => {
                if self.released_containers.1.insert(key) {
                    self.released_containers.0.push(key);
                    let replicas = self.placements.get(&GroupId::Container(key)).into_iter().flatten();
                    for (index, replica) in replicas.enumerate() {
                        self.nodes.entry(replica.node).and_modify(|node| {
                            node.load.replica_count -= 1;
                            node.load.first_replica_count -= u32::from(index == 0);
                        });
                    }
                }
            }
            DirectoryCommand::DropTable { table } => {
                if let Some(entry) = self.tables.get_mut(table.0 as usize).filter(|entry| !entry.is_dropped) {
                    entry.is_dropped = true;
                    self.dropped_tables.push(table);
                    self.table_ids.remove(&entry.name.to_ascii_lowercase());
                }
            }
        }
        Ok(())
    }

    pub fn iter_nodes(&self) -> impl Iterator<Item = &NodeEntry> {
        self.nodes.values()
    }

    /// Iterates over the tables that are not dropped, by name.
    pub fn iter_tables(&self) -> impl Iterator<Item = &TableEntry> {
        self.table_ids.values().filter_map(|id| self.get_table(*id))
    }

    pub fn get_tokens(&self) -> &TokenList {
        &self.tokens
    }

    /// Returns a table even if it is dropped.
    pub fn get_table(&self, id: TableId) -> Option<&TableEntry> {
        self.tables.get(id.0 as usize)
    }

    /// Finds a table that is not dropped, by name in any letter case.
    pub fn find_table(&self, name: &str) -> Option<&TableEntry> {
        self.get_table(*self.table_ids.get(&name.to_ascii_lowercase())?)
    }

    pub fn get_placement(&self, group: GroupId) -> Option<&[ReplicaPlacement]> {
        self.placements.get(&group).map(Vec::as_slice)
    }

    /// Iterates over the placed table logs and containers.
    pub fn iter_placements(&self) -> impl Iterator<Item = (GroupId, &[ReplicaPlacement])> {
        self.placements.iter().map(|(group, replicas)| (*group, replicas.as_slice()))
    }

    /// Returns the groups that have a replica on `node`, in order of placement.
    pub fn get_node_groups(&self, node: NodeId) -> &[GroupId] {
        self.groups_by_node.get(&node).map_or(&[], Vec::as_slice)
    }

    /// Returns the dropped tables, in order of their drop.
    pub fn get_dropped_tables(&self) -> &[TableId] {
        &self.dropped_tables
    }

    /// Returns the containers that data retention has removed, in order of their release.
    pub fn get_released_containers(&self) -> &[ContainerKey] {
        &self.released_containers.0
    }

    fn place_group(&mut self, group: GroupId, unavailable_nodes: &[NodeId]) {
        if self.placements.contains_key(&group) {
            return;
        }
        let replicas = placement::choose_replicas(group, &self.nodes, unavailable_nodes);
        for (index, replica) in replicas.iter().enumerate() {
            self.groups_by_node.entry(replica.node).or_default().push(group);
            self.nodes.entry(replica.node).and_modify(|node| {
                node.load.replica_count += 1;
                node.load.first_replica_count += u32::from(index == 0);
            });
        }
        self.placements.insert(group, replicas);
    }
}

fn validate_table_name(name: &str) -> Result<()> {
    if !(1..=MAX_TABLE_NAME_BYTES).contains(&name.len()) || name.contains(char::is_control) {
        return Err(Error::invalid_input(format!(
            "table name {name:?} must have 1 to {MAX_TABLE_NAME_BYTES} bytes and no control characters"
        )));
    }
    Ok(())
}
