//! What PostgreSQL's clients expect of SQL beyond Restow's dialect. docs/postgresql.md is the manual.
//!
//! `command` recognizes the statements that the gateway runs itself. In any other, `syntax` translates names, casts
//! and catalog functions, and `empty_relations` removes whatever depends on a catalog that has no rows here.

mod command;
mod empty_relations;
mod functions;
mod syntax;
mod types;

use std::collections::BTreeMap;

use datafusion::sql::sqlparser::ast::Statement;
use restow_types::Result;
use serde::{Deserialize, Serialize};

pub use self::command::{Command, CopyEncoding, CopyFormat, IsolationLevel, TransactionModes};
pub use self::types::{POSTGRES_TYPES, PostgresType, TypeEntry, oids};
use crate::constant::has_zone;
use crate::expansion::templates::ExpansionBudget;
use crate::{SessionZone, SqlParameter};

/// The schema of every table.
pub const SCHEMA_NAME: &str = "public";
/// Clients choose their catalog queries by it.
pub const SERVER_VERSION: &str = "15.0";

/// The state of a PostgreSQL connection that statements can read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PostgresSession {
    /// That of the token.
    pub user: String,
    pub database: String,
    pub process_id: i32,
    pub time_zone: SessionZone,
    /// By lowercase name.
    pub settings: BTreeMap<String, String>,
}

impl PostgresSession {
    /// Returns a session in UTC, without settings.
    pub fn new(user: &str, database: &str, process_id: i32) -> Result<Self> {
        Ok(Self {
            user: user.to_owned(),
            database: database.to_owned(),
            process_id,
            time_zone: SessionZone::new("UTC")?,
            settings: BTreeMap::new(),
        })
    }
}

pub(crate) fn rewrite_statement(
    statement: &mut Statement,
    session: &PostgresSession,
    budget: &mut ExpansionBudget,
) -> Result<()> {
    let reads_catalog = syntax::resolve_relations(statement, session);
    if reads_catalog {
        empty_relations::remove_empty_relations(statement, budget)?;
    }
    syntax::translate_expressions(statement, session, reads_catalog, budget)
}

/// Returns true if the direct planner could accept the statement as it is, and give it another meaning. It declines
/// all other syntax that is translated.
pub(crate) fn may_need_rewriting(
    statement: &str,
    parameters: &[SqlParameter],
    session: &PostgresSession,
) -> bool {
    let contains_word =
        |word: &[u8]| statement.as_bytes().windows(word.len()).any(|it| it.eq_ignore_ascii_case(word));
    let is_local_time = |parameter: &SqlParameter| matches!(parameter, SqlParameter::Date(text) | SqlParameter::Timestamp(text) if !has_zone(text));
    contains_word(b"pg_")
        || contains_word(b"float")
        || !session.time_zone.is_utc() && parameters.iter().any(is_local_time)
}
