//! Leads a retry to the table of its first attempt, if that table has lost its name since.
//!
//! Ids move with their table. A caller may use an id of its own again for the name's next table, which nobody can tell
//! from a retry. So only an id in the form that an error states names its table.

use std::sync::Arc;

use restow_protocol::messages::directory::{FindTable, TableLocation};
use restow_protocol::messages::placement::GetPlacement;
use restow_types::directory::create_missing_table_error;
use restow_types::{Error, ErrorCode, ErrorKind, GroupId, Result, TableId, TableVersion};

use crate::catalog::SnapshotScope;
use crate::statement_commit::compute_digest;
use crate::{Client, Receipt, StatementCommit, TableSnapshot};

const TABLE_SEPARATOR: &str = "_table";

/// Adds `table` to a random id, so that a retry can find that table after a rename. The checksum keeps an id of the
/// caller's own from having this form.
pub fn format_table_id(random_id: &str, table: TableId) -> String {
    format!("{random_id}{TABLE_SEPARATOR}{table}_{:016x}", compute_digest(&(random_id, table)) as u64)
}

/// Reverses [`format_table_id`]. Returns `None` for an id of any other form.
pub fn parse_table_id(id: &str) -> Option<(&str, TableId)> {
    let (random_id, suffix) = id.rsplit_once(TABLE_SEPARATOR)?;
    let table = TableId(suffix.split_once('_')?.0.parse().ok()?);
    (format_table_id(random_id, table) == id).then_some((random_id, table))
}

/// What has become of the table that an id names.
pub enum StatedTable {
    /// It has the name, or has never been renamed.
    Unchanged,
    /// No append that was begun under the earlier name can commit in it anymore.
    Renamed(Arc<TableSnapshot>),
    /// It was dropped, replaced or discarded.
    Dropped,
}

/// The first attempt's rows may have been read or copied before the drop, so neither success nor failure would be true.
pub fn create_dropped_retry_error(name: &str) -> Error {
    Error::outcome_unknown(format!(
        "table {name:?} was dropped or replaced after the first attempt with this id, whose outcome no retry can find \
         anymore; to add the rows to the table that now has the name, use a new id"
    )).with_code(ErrorCode::OutcomeLost)
}

/// Returns whether `error` is an unknown outcome that a retry with the same id can settle.
pub fn needs_retry_hint(error: &Error) -> bool {
    error.kind == ErrorKind::OutcomeUnknown && error.code != Some(ErrorCode::OutcomeLost)
}

impl Client {
    /// Returns the table that an append with `commit` goes to, or `None` if no table has `name`. That is the table that
    /// has the name, unless the id names a renamed table in which it has committed.
    ///
    /// The result serves only appends: it may lack the sealed containers, the statistics and the global indexes.
    pub async fn find_append_view(
        &self,
        name: &str,
        commit: &StatementCommit,
    ) -> Result<Option<Arc<TableSnapshot>>> {
        self.find_append_table(name, commit, SnapshotScope::AppendView).await
    }

    /// Like [`Self::find_append_view`], but a missing table is an error.
    pub async fn get_append_view(&self, name: &str, commit: &StatementCommit) -> Result<Arc<TableSnapshot>> {
        self.find_append_view(name, commit).await?.ok_or_else(|| create_missing_table_error(name))
    }

    async fn find_append_table(
        &self,
        name: &str,
        commit: &StatementCommit,
        scope: SnapshotScope,
    ) -> Result<Option<Arc<TableSnapshot>>> {
        let mut holder = self.find_scoped_snapshot(name, scope).await?;
        // The stated table is read after it has lost the name, so a rename hides no commit.
        let Some(table) =
            commit.stated_table.filter(|it| holder.as_ref().is_none_or(|holder| holder.id != *it))
        else {
            return Ok(holder);
        };
        match self.find_stated_table(name, table).await? {
            StatedTable::Dropped => return Err(create_dropped_retry_error(name)),
            StatedTable::Renamed(snapshot) => {
                if self.find_append(&snapshot, commit.get_options(), None).await?.is_some() {
                    return Ok(Some(snapshot));
                }
            }
            // It may have got the name back.
            StatedTable::Unchanged => holder = self.find_scoped_snapshot(name, scope).await?,
        }
        Ok(holder)
    }

    /// Like [`Self::get_append_view`], but returns the whole snapshot.
    pub async fn get_append_table(&self, name: &str, commit: &StatementCommit) -> Result<Arc<TableSnapshot>> {
        let table = self.find_append_table(name, commit, SnapshotScope::Whole).await?;
        table.ok_or_else(|| create_missing_table_error(name))
    }

    /// Like [`Self::find_named_append`], but prefers the renamed table that the id names if that has the commit.
    pub(crate) async fn find_earlier_append(
        &self,
        name: &str,
        commit: &StatementCommit,
    ) -> Result<Option<(Arc<TableSnapshot>, Option<Receipt>)>> {
        let digest = commit.get_statement_digest();
        let named = self.find_named_append(name, commit.get_options(), digest).await?;
        // In this order, a rename between the two lookups hides no commit.
        if named.as_ref().is_none_or(|(_, receipt)| receipt.is_none())
            && let Some(table) = commit.stated_table
            && let StatedTable::Renamed(snapshot) = self.find_stated_table(name, table).await?
            && let Some(receipt) = self.find_append(&snapshot, commit.get_options(), digest).await?
        {
            return Ok(Some((snapshot, Some(receipt))));
        }
        Ok(named)
    }

    /// `table` had `name` at the first attempt.
    pub async fn find_stated_table(&self, name: &str, table: TableId) -> Result<StatedTable> {
        // The lookup waits for a pending rename.
        if self.call_directory(&FindTable { name: name.to_owned() }).await?.is_some_and(|it| it.id == table) {
            return Ok(StatedTable::Unchanged);
        }
        let Some(placement) = self.call_directory(&GetPlacement { group: GroupId::Table(table) }).await?
        else {
            return Ok(StatedTable::Dropped);
        };
        let handle = self.get_table_handle(table).unwrap_or_else(|_| {
            self.cache_table(TableLocation { id: table, name: name.to_owned(), replicas: placement.replicas })
        });
        match handle.read_snapshot_unless_dropped(self.get_call_deadline()).await {
            Err(error) if error.kind == ErrorKind::PermissionDenied => Err(Error::outcome_unknown(format!(
                "table {name:?} was renamed after the first attempt with this id, and the token has no right on its \
                 new name; retry with a token that has one"
            ))),
            result => Ok(match result? {
                None => StatedTable::Dropped,
                // A staged table has never had the name.
                Some(snapshot) if snapshot.name_version == TableVersion(0) => StatedTable::Unchanged,
                Some(snapshot) => StatedTable::Renamed(snapshot),
            }),
        }
    }
}
