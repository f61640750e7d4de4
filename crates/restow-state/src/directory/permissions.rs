//! What a token allows.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// A right on a table. Each includes the ones before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Right {
    /// Queries, history and layout.
    Reader,
    /// Reorganizations, which never change the rows.
    Organizer,
    /// Appends.
    Writer,
    /// Creating, altering and dropping the table.
    Admin,
}

impl Right {
    pub const ALL: [Self; 4] = [Self::Reader, Self::Organizer, Self::Writer, Self::Admin];
}

impl fmt::Display for Right {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Reader => "reader",
            Self::Organizer => "organizer",
            Self::Writer => "writer",
            Self::Admin => "admin",
        })
    }
}

impl FromStr for Right {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let right = Self::ALL.into_iter().find(|right| right.to_string() == text);
        right.ok_or_else(|| format!("the right is {text:?}; use reader, organizer, writer or admin"))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Permissions {
    /// The right on every present and future table. `Admin` also administers tokens and nodes.
    pub all_tables: Option<Right>,
    /// By lowercase name, so a right can precede its table and outlasts a drop.
    pub tables: BTreeMap<String, Right>,
    /// Allows reading the nodes' metrics, which name every table.
    pub can_monitor: bool,
}

impl Permissions {
    pub fn for_all_tables(right: Right) -> Self {
        Self { all_tables: Some(right), ..Self::default() }
    }

    /// Adds `right` on `table`, whose name matches in any letter case.
    pub fn with_table(mut self, table: &str, right: Right) -> Self {
        let granted = self.tables.entry(table.to_ascii_lowercase()).or_insert(right);
        *granted = right.max(*granted);
        self
    }

    pub fn get_right(&self, table: &str) -> Option<Right> {
        self.all_tables.max(self.tables.get(&table.to_ascii_lowercase()).copied())
    }

    pub fn is_cluster_admin(&self) -> bool {
        self.all_tables == Some(Right::Admin)
    }
}
