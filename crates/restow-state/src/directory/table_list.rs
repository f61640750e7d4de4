//! The entry of every table that was ever created.

use restow_types::TableId;
use serde::{Deserialize, Serialize, Serializer};

use super::{TableEntry, TableIdList};

/// Stored as its entries, in the order in which the directory learned of them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Deserialize)]
#[serde(from = "Vec<TableEntry>")]
pub(super) struct TableList {
    entries: Vec<TableEntry>,
    ids: TableIdList,
}

impl TableList {
    pub fn get_entries(&self) -> &[TableEntry] {
        &self.entries
    }

    pub fn get_ids(&self) -> &TableIdList {
        &self.ids
    }

    pub fn get_entry(&self, id: TableId) -> Option<&TableEntry> {
        self.entries.get(self.ids.find_index(id)?)
    }

    pub fn get_entry_mut(&mut self, id: TableId) -> Option<&mut TableEntry> {
        self.entries.get_mut(self.ids.find_index(id)?)
    }

    pub fn add_entry(&mut self, entry: TableEntry) {
        self.ids.add_id(entry.id);
        self.entries.push(entry);
    }

    /// Returns the first unused id from `min_id`, or else the next consecutive one.
    pub fn choose_id(&self, min_id: Option<TableId>) -> TableId {
        let mut id = min_id.unwrap_or_else(|| TableId(self.ids.count_consecutive_ids()));
        while self.ids.find_index(id).is_some() {
            id.0 = id.0.wrapping_add(1);
        }
        id
    }
}

impl From<Vec<TableEntry>> for TableList {
    fn from(entries: Vec<TableEntry>) -> Self {
        Self { ids: Vec::from_iter(entries.iter().map(|entry| entry.id)).into(), entries }
    }
}

impl Serialize for TableList {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.entries.serialize(serializer)
    }
}
