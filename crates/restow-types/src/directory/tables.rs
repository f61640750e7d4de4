//! Tables and their names, as the directory records them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::table::TableOptions;
use crate::{Error, Lineage, Result, TableId, TableSchema};

const MAX_TABLE_NAME_BYTES: usize = 255;

/// What every replica of a table log starts from. The current schema is in the table log.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TableEntry {
    pub id: TableId,
    pub name: String,
    pub initial_schema: TableSchema,
    /// Tells this table from one that had its id before a forced recovery of the directory.
    pub initial_lineage: Lineage,
    pub options: TableOptions,
    /// Identifies the request that created the table, so that its retry can be told from a duplicate name.
    pub request_id: u128,
    pub is_dropped: bool,
}

/// The id of every table that was ever created, in the directory's order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Vec<TableId>", into = "Vec<TableId>")]
pub struct TableIdList {
    ids: Vec<TableId>,
    indexes: BTreeMap<TableId, usize>,
}

/// Identifies the start of a [`TableIdList`]. Two copies differ there only if the directory has lost entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableListPrefix {
    pub table_count: usize,
    id_sum: u64,
}

impl TableIdList {
    pub fn is_empty(&self) -> bool {
        self.ids.is_empty()
    }

    pub fn get_ids(&self) -> &[TableId] {
        &self.ids
    }

    pub fn find_index(&self, id: TableId) -> Option<usize> {
        self.indexes.get(&id).copied()
    }

    /// Returns the number of ids below [`TableId::RANDOM_RANGE`], which is the next of them.
    pub fn count_consecutive_ids(&self) -> u32 {
        self.indexes.range(..TableId(TableId::RANDOM_RANGE.start)).next_back().map_or(0, |(id, _)| id.0 + 1)
    }

    pub fn add_id(&mut self, id: TableId) {
        self.indexes.insert(id, self.ids.len());
        self.ids.push(id);
    }

    pub fn compute_prefix(&self, max_table_count: usize) -> TableListPrefix {
        let ids = &self.ids[..self.ids.len().min(max_table_count)];
        TableListPrefix { table_count: ids.len(), id_sum: ids.iter().map(|id| u64::from(id.0)).sum() }
    }
}

impl From<Vec<TableId>> for TableIdList {
    fn from(ids: Vec<TableId>) -> Self {
        Self { indexes: ids.iter().copied().zip(0..).collect(), ids }
    }
}

impl From<TableIdList> for Vec<TableId> {
    fn from(list: TableIdList) -> Self {
        list.ids
    }
}

/// Makes a client's request to the directory take effect at most once, however often and however late it arrives.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RequestId {
    /// Random.
    pub nonce: u64,
    /// The number of requests that the directory had recorded before this one was first sent.
    pub base_count: u64,
}

/// The latest name of each table that has been renamed. Nodes copy it, since rights name tables.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RenameList {
    version: u64,
    /// Each with the version of the list that set it.
    names: BTreeMap<TableId, (u64, String)>,
}

impl RenameList {
    pub fn get_version(&self) -> u64 {
        self.version
    }

    pub fn get_name(&self, table: TableId) -> Option<&String> {
        self.names.get(&table).map(|(_, name)| name)
    }

    /// Returns the version that set the name of `table`, or 0.
    pub fn get_table_version(&self, table: TableId) -> u64 {
        self.names.get(&table).map_or(0, |(version, _)| *version)
    }

    /// Returns the entries after `known_version`, if there are any.
    pub fn create_delta(&self, known_version: u64) -> Option<Self> {
        (self.version > known_version).then(|| {
            let names = self.names.iter().filter(|(_, (version, _))| *version > known_version);
            Self { version: self.version, names: names.map(|(id, entry)| (*id, entry.clone())).collect() }
        })
    }

    /// Applies a delta that was requested for this version or an earlier one.
    pub fn apply_delta(&mut self, delta: Self) {
        if delta.version > self.version {
            self.version = delta.version;
            self.names.extend(delta.names);
        }
    }

    /// Makes every copy that is up to `count` versions ahead accept the next change.
    pub fn skip_versions(&mut self, count: u64) {
        self.version += count;
    }

    pub fn set_name(&mut self, table: TableId, name: String) {
        self.version += 1;
        self.names.insert(table, (self.version, name));
    }
}

pub fn validate_table_name(name: &str) -> Result<()> {
    if !(1..=MAX_TABLE_NAME_BYTES).contains(&name.len()) || name.contains(char::is_control) {
        return Err(Error::invalid_input(format!(
            "table name {name:?} must have 1 to {MAX_TABLE_NAME_BYTES} bytes and no control characters"
        )));
    }
    Ok(())
}

pub fn create_duplicate_name_error(name: &str) -> Error {
    Error::invalid_input(format!("table {name:?} already exists; drop it or use another name"))
        .with_code(crate::ErrorCode::TableExists)
}

pub fn create_missing_table_error(name: &str) -> Error {
    Error::invalid_input(format!(
        "table {name:?} does not exist; create it with CREATE TABLE or append --create"
    ))
    .with_code(crate::ErrorCode::TableMissing)
}
