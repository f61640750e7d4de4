//! Moves or frees a name: a rename, a drop, or the publication of a staged table.
//!
//! A client caches a name for as long as the table's log shows neither a drop nor a new name version. So a change is
//! first recorded here as pending, then committed in the log of the table that holds the name, and takes effect when
//! it is finished here. A lookup of the name waits while the change is pending.

use std::collections::{BTreeMap, BTreeSet};

use restow_types::table::create_changed_table_error;
use restow_types::{ContentHash, Error, Result, TableId, TableSchema};
use serde::{Deserialize, Serialize};

use super::{
    DirectoryState, RenameList, create_duplicate_name_error, create_missing_table_error, validate_table_name,
};

/// A `change_id` is the nonce of the client's request.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum NameCommand {
    /// Only in a log of format version 2: [`Self::RenameTable`] with the id that the client had looked up.
    BeginRename { table: TableId, name: String, new_name: String, change_id: u64 },
    /// Follows the invalidation of the name in the table's log. The name stays if `new_name` has been taken since.
    FinishRename { table: TableId, change_id: u64 },
    /// Gives a staged table its name. If another table holds the name, this begins that table's replacement, which the
    /// release of its name finishes.
    PublishTable { table: TableId, name: String, replaces: bool },
    /// Drops a table if it is staged.
    DiscardTable { table: TableId },
    /// Begins the rename of the table that has `name`.
    RenameTable { name: String, new_name: String, change_id: u64 },
    /// Begins the drop of the table that has `name`, which the release of its name finishes. With `table`, any other
    /// table counts as missing.
    DropTable { name: String, table: Option<TableId>, change_id: u64 },
    /// [`Self::PublishTable`] for a table whose rows come from `source`, which must still have the name. The log of
    /// `source` decides whether it still has `contents_hash`.
    ReplaceSource {
        table: TableId,
        name: String,
        source: TableId,
        contents_hash: ContentHash,
        change_id: u64,
    },
    /// Follows the rejection of that replacement by the log of `source`, and discards the new table.
    AbortReplacement { source: TableId, change_id: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum NameChange {
    Rename { new_name: String, change_id: u64 },
    Replace { successor: TableId },
    Drop { change_id: u64 },
    ReplaceUnchanged { successor: TableId, contents_hash: ContentHash, change_id: u64 },
}

impl NameChange {
    /// Returns the table that gets the name when its holder is dropped.
    pub(super) fn get_successor(&self) -> Option<TableId> {
        match self {
            Self::Replace { successor } | Self::ReplaceUnchanged { successor, .. } => Some(*successor),
            Self::Rename { .. } | Self::Drop { .. } => None,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct NameState {
    /// The tables that are being filled, and that no lookup finds.
    pub staged_tables: BTreeSet<TableId>,
    /// By the table that holds the name.
    pub pending_changes: BTreeMap<TableId, NameChange>,
    pub renames: RenameList,
}

impl DirectoryState {
    pub fn get_renames(&self) -> &RenameList {
        &self.names.renames
    }

    pub fn get_staged_tables(&self) -> &BTreeSet<TableId> {
        &self.names.staged_tables
    }

    pub fn get_pending_name_changes(&self) -> &BTreeMap<TableId, NameChange> {
        &self.names.pending_changes
    }

    pub fn is_name_changing(&self, name: &str) -> bool {
        self.find_table(name).is_some_and(|table| self.names.pending_changes.contains_key(&table.id))
    }

    pub(super) fn check_name_settled(&self, name: &str) -> Result<()> {
        if self.is_name_changing(name) { Err(create_pending_change_error(name)) } else { Ok(()) }
    }

    /// Fails unless `table` is staged or has been published.
    pub fn check_not_discarded(&self, table: TableId) -> Result<()> {
        match self.get_table(table) {
            Some(entry) if !entry.name.is_empty() => Ok(()),
            _ => Err(Error::invalid_input(
                "the new table was discarded, because the directory did not hear from this client for \
                 staged_table_timeout_seconds; run the statement again",
            )),
        }
    }

    /// Finds the latest table, even a dropped one, that has had a name and whose `request_id` has `commit_digest` as
    /// its upper half.
    pub fn find_published_table(&self, commit_digest: u64) -> Option<TableId> {
        let entries = self.tables.get_entries().iter();
        let mut attempts = entries.filter(|entry| (entry.request_id >> u64::BITS) as u64 == commit_digest);
        let published =
            attempts.rfind(|entry| !entry.name.is_empty() && !self.names.staged_tables.contains(&entry.id));
        published.map(|entry| entry.id)
    }

    /// Lists the staged tables older than `table` whose `request_id` has the same upper half.
    pub fn list_earlier_attempts(&self, table: TableId) -> Vec<TableId> {
        let get_commit_digest = |table| self.get_table(table).map(|entry| entry.request_id >> u64::BITS);
        let earlier_tables = self.names.staged_tables.range(..table).copied();
        earlier_tables.filter(|other| get_commit_digest(*other) == get_commit_digest(table)).collect()
    }

    pub(super) fn apply_name_command(&mut self, command: NameCommand) -> Result<()> {
        match command {
            NameCommand::BeginRename { table, name, new_name, change_id } => {
                self.begin_rename(table, &name, new_name, change_id)?
            }
            NameCommand::FinishRename { table, change_id } => self.finish_rename(table, change_id),
            NameCommand::PublishTable { table, name, replaces } => {
                self.publish_table(table, &name, |holder| match holder {
                    Some(_) if !replaces => Err(create_duplicate_name_error(&name)),
                    _ => Ok(NameChange::Replace { successor: table }),
                })?
            }
            NameCommand::ReplaceSource { table, name, source, contents_hash, change_id } => {
                let change = NameChange::ReplaceUnchanged { successor: table, contents_hash, change_id };
                self.publish_table(table, &name, |holder| {
                    (holder == Some(source)).then_some(change).ok_or_else(create_changed_table_error)
                })?
            }
            NameCommand::AbortReplacement { source, change_id } => self.abort_replacement(source, change_id),
            NameCommand::DiscardTable { table } => {
                if self.names.staged_tables.contains(&table) {
                    self.drop_table(table);
                }
            }
            NameCommand::RenameTable { name, new_name, change_id } => {
                self.check_name_settled(&name)?;
                let table = self.find_table(&name).ok_or_else(|| create_missing_table_error(&name))?.id;
                self.check_name_settled(&new_name)?;
                self.begin_rename(table, &name, new_name, change_id)?
            }
            NameCommand::DropTable { name, table, change_id } => {
                self.check_name_settled(&name)?;
                let holder = self.find_table(&name).map(|holder| holder.id);
                let holder = holder.filter(|holder| table.is_none_or(|table| table == *holder));
                let holder = holder.ok_or_else(|| create_missing_table_error(&name))?;
                self.begin_name_change(holder, &name, NameChange::Drop { change_id })?
            }
        }
        Ok(())
    }

    pub(super) fn drop_table(&mut self, table: TableId) {
        let Some(entry) = self.tables.get_entry_mut(table).filter(|entry| !entry.is_dropped) else {
            return;
        };
        entry.is_dropped = true;
        let key = entry.name.to_ascii_lowercase();
        if self.names.staged_tables.remove(&table) {
            entry.name.clear();
        } else if self.table_ids.get(&key) == Some(&table) {
            self.table_ids.remove(&key);
        }
        let change = self.names.pending_changes.remove(&table);
        if !matches!(change, None | Some(NameChange::Rename { .. })) {
            // The entry stays forever, and a table can be replaced every minute.
            entry.initial_schema = TableSchema::default();
        }
        match change {
            Some(NameChange::Replace { successor } | NameChange::ReplaceUnchanged { successor, .. })
                if self.get_table(successor).is_some_and(|successor| !successor.is_dropped) =>
            {
                self.table_ids.insert(key, successor);
            }
            Some(NameChange::Rename { change_id, .. }) => {
                self.requests.reject_request(change_id, create_missing_table_error(&key));
            }
            _ => {}
        }
        self.dropped_tables.push(table);
        self.remove_placements(table);
    }

    /// Makes the nodes forget the renames that a forced recovery has lost.
    pub(super) fn restate_names(&mut self, version_gap: u64) {
        self.names.renames.skip_versions(version_gap);
        for entry in self.tables.get_entries().iter().filter(|entry| !entry.is_dropped) {
            self.names.renames.set_name(entry.id, entry.name.clone());
        }
    }

    fn begin_rename(&mut self, table: TableId, name: &str, new_name: String, change_id: u64) -> Result<()> {
        validate_table_name(&new_name)?;
        self.check_no_view(&new_name)?;
        match self.find_table(&new_name) {
            Some(holder) if holder.id != table => return Err(create_duplicate_name_error(&new_name)),
            Some(holder) if holder.name == new_name => return Ok(()),
            _ => {}
        }
        if self.find_table(name).is_none_or(|holder| holder.id != table) {
            return Err(Error::invalid_input(format!(
                "table {name:?} was dropped, replaced or renamed by another statement"
            )));
        }
        self.begin_name_change(table, name, NameChange::Rename { new_name, change_id })
    }

    fn finish_rename(&mut self, table: TableId, finished_id: u64) {
        let new_name = match self.names.pending_changes.get(&table) {
            Some(NameChange::Rename { new_name, change_id }) if *change_id == finished_id => new_name.clone(),
            _ => return,
        };
        self.names.pending_changes.remove(&table);
        if self.find_table(&new_name).is_none_or(|holder| holder.id == table) {
            let Some(entry) = self.tables.get_entry_mut(table) else { return };
            let name = std::mem::replace(&mut entry.name, new_name.clone());
            self.table_ids.remove(&name.to_ascii_lowercase());
            self.table_ids.insert(new_name.to_ascii_lowercase(), table);
            self.names.renames.set_name(table, new_name);
        } else {
            self.requests.reject_request(finished_id, create_duplicate_name_error(&new_name));
        }
    }

    fn abort_replacement(&mut self, source: TableId, aborted_id: u64) {
        if let Some(&NameChange::ReplaceUnchanged { successor, change_id, .. }) =
            self.names.pending_changes.get(&source)
            && change_id == aborted_id
        {
            self.names.pending_changes.remove(&source);
            self.requests.reject_request(change_id, create_changed_table_error());
            if self.get_table(successor).is_some_and(|entry| !entry.is_dropped) {
                // It has never had the name.
                self.names.staged_tables.insert(successor);
                self.drop_table(successor);
            }
        }
    }

    /// `plan_change` gets the table that has `name`, if any, and returns the change of that table.
    fn publish_table(
        &mut self,
        table: TableId,
        name: &str,
        plan_change: impl FnOnce(Option<TableId>) -> Result<NameChange>,
    ) -> Result<()> {
        if !self.names.staged_tables.contains(&table) {
            return self.check_not_discarded(table);
        }
        if self.get_table(table).is_none_or(|entry| entry.name != name) {
            return Err(Error::invalid_input(format!(
                "table {table} was not staged under the name {name:?}"
            )));
        }
        let holder = self.find_table(name).map(|holder| holder.id);
        let change = plan_change(holder)?;
        match holder {
            Some(holder) => self.begin_name_change(holder, name, change)?,
            None => _ = self.table_ids.insert(name.to_ascii_lowercase(), table),
        }
        self.names.staged_tables.remove(&table);
        Ok(())
    }

    fn begin_name_change(&mut self, holder: TableId, name: &str, change: NameChange) -> Result<()> {
        if *self.names.pending_changes.entry(holder).or_insert_with(|| change.clone()) != change {
            return Err(create_pending_change_error(name));
        }
        Ok(())
    }
}

fn create_pending_change_error(name: &str) -> Error {
    Error::unavailable(format!("table {name:?} is being renamed, replaced or dropped"))
}
