//! A stored query.

use serde::{Deserialize, Serialize};

use super::{Permissions, validate_table_name};
use crate::{Error, ErrorCode, Result};

pub const MAX_VIEW_BYTES: usize = 64 << 10;
const MAX_RELATION_COUNT: usize = 128;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ViewDefinition {
    pub name: String,
    /// The text of `CREATE VIEW`, as it was written.
    pub statement: String,
    /// Whether that was on a PostgreSQL connection.
    pub is_postgres: bool,
    /// The tables and views that it names.
    pub relations: Vec<String>,
}

impl ViewDefinition {
    pub fn validate(&self) -> Result<()> {
        [&self.name].into_iter().chain(&self.relations).try_for_each(|name| validate_table_name(name))?;
        if self.statement.len() > MAX_VIEW_BYTES || self.relations.len() > MAX_RELATION_COUNT {
            return Err(Error::invalid_input(format!(
                "the view has {} bytes and {} relations; the limit is {MAX_VIEW_BYTES} and {MAX_RELATION_COUNT}",
                self.statement.len(),
                self.relations.len()
            )));
        }
        Ok(())
    }

    pub fn count_bytes(&self) -> usize {
        self.name.len() + self.statement.len() + self.relations.iter().map(String::len).sum::<usize>()
    }

    /// The definition shows columns and constants of its relations, so it needs the right to read those too.
    pub fn is_readable(&self, permissions: &Permissions) -> bool {
        [&self.name].into_iter().chain(&self.relations).all(|name| permissions.get_right(name).is_some())
    }
}

pub fn create_missing_view_error(name: &str) -> Error {
    Error::invalid_input(format!("view {name:?} does not exist")).with_code(ErrorCode::TableMissing)
}
