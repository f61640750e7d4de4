//! What a token allows.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// A right on a table. The order of the variants is part of the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Right {
    /// Queries, history and layout.
    Reader,
    /// `Reader`, reorganizations, which never change the rows, and the constants of all users' queries.
    Organizer,
    /// `Organizer` and `Appender`.
    Writer,
    /// `Editor`, and creating, altering and dropping the table.
    Admin,
    /// `Reader` and appends.
    Appender,
    /// `Writer`, and deleting and updating rows.
    Editor,
}

impl Right {
    pub const ALL: [Self; 6] =
        [Self::Reader, Self::Appender, Self::Organizer, Self::Writer, Self::Editor, Self::Admin];

    pub fn includes(self, other: Self) -> bool {
        match self {
            Self::Admin => true,
            Self::Editor => other != Self::Admin,
            Self::Writer => !matches!(other, Self::Editor | Self::Admin),
            _ => other == self || other == Self::Reader,
        }
    }

    /// Returns the least right that includes both.
    fn to_union(self, other: Self) -> Self {
        let includes_both = |right: &Self| right.includes(self) && right.includes(other);
        Self::ALL.into_iter().find(includes_both).unwrap_or(Self::Admin)
    }
}

impl fmt::Display for Right {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Reader => "reader",
            Self::Organizer => "organizer",
            Self::Appender => "appender",
            Self::Writer => "writer",
            Self::Editor => "editor",
            Self::Admin => "admin",
        })
    }
}

impl FromStr for Right {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let right = Self::ALL.into_iter().find(|right| right.to_string() == text);
        right.ok_or_else(|| {
            format!("the right is {text:?}; use reader, appender, organizer, writer, editor or admin")
        })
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

    /// Adds `right` on every present and future table.
    pub fn with_all_tables(self, right: Right) -> Self {
        Self { all_tables: Some(self.all_tables.map_or(right, |granted| right.to_union(granted))), ..self }
    }

    /// Adds `right` on `table`, whose name matches in any letter case.
    pub fn with_table(mut self, table: &str, right: Right) -> Self {
        let granted = self.tables.entry(table.to_ascii_lowercase()).or_insert(right);
        *granted = right.to_union(*granted);
        self
    }

    pub fn get_right(&self, table: &str) -> Option<Right> {
        let table_right = self.tables.get(&table.to_ascii_lowercase()).copied();
        self.all_tables.into_iter().chain(table_right).reduce(Right::to_union)
    }

    pub fn has_right(&self, table: &str, right: Right) -> bool {
        self.get_right(table).is_some_and(|granted| granted.includes(right))
    }

    pub fn is_cluster_admin(&self) -> bool {
        self.all_tables == Some(Right::Admin)
    }
}
