//! Prepared statements and portals, and the limits on what a connection stores of them.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};

use arrow::datatypes::SchemaRef;
use restow_client::SqlParameter;
use restow_sql::{Command, PostgresType};

use super::cursor::Cursor;
use super::error::{PostgresError, Result, states};

/// Of the statements of one connection, and separately of its portals.
const MAX_STORED_BYTES: usize = 32 << 20;
/// What a statement counts beside its text, which allows 8,192 of them.
pub(super) const STATEMENT_BYTES: usize = 4 << 10;
/// What a portal counts beside its statement and parameters, which allows 128 of them.
const PORTAL_BYTES: usize = 255 << 10;

pub(super) struct PreparedStatement {
    pub command: Command,
    pub byte_count: usize,
    /// 0 if the client has left a type open. Later parameters can be missing.
    pub declared_oids: Vec<u32>,
    /// The types of all parameters, once the statement has been described.
    pub resolved_oids: OnceLock<Vec<u32>>,
    /// The columns that the client was told last. It can decode later results by them without asking again.
    pub described_schema: parking_lot::Mutex<Option<SchemaRef>>,
}

impl PreparedStatement {
    pub fn new(text: &str, declared_oids: Vec<u32>) -> Result<Arc<Self>> {
        Ok(Self::from_command(Command::parse(text)?, text.len(), declared_oids))
    }

    pub fn from_command(command: Command, text_bytes: usize, declared_oids: Vec<u32>) -> Arc<Self> {
        Arc::new(Self {
            command,
            byte_count: text_bytes + 4 * declared_oids.len(),
            declared_oids,
            resolved_oids: OnceLock::new(),
            described_schema: Default::default(),
        })
    }
}

pub(super) struct Portal {
    pub statement: Arc<PreparedStatement>,
    pub parameters: Vec<SqlParameter>,
    /// The size of the parameters.
    pub byte_count: usize,
    /// None means text, and one applies to all columns.
    pub formats: Vec<i16>,
    pub state: PortalState,
    /// It outlasts a commit.
    pub has_hold: bool,
}

pub(super) enum PortalState {
    Ready,
    Open(Cursor),
    /// It has run a statement without rows, or has failed.
    Finished,
}

impl Portal {
    pub fn new(statement: Arc<PreparedStatement>) -> Self {
        Self {
            statement,
            parameters: Vec::new(),
            byte_count: 0,
            formats: Vec::new(),
            state: PortalState::Ready,
            has_hold: false,
        }
    }

    pub fn count_bytes(&self) -> usize {
        PORTAL_BYTES + self.statement.byte_count + self.byte_count
    }
}

/// Returns whether each of `count` values is binary.
pub(super) fn resolve_formats(codes: &[i16], count: usize) -> Result<Vec<bool>> {
    match codes {
        _ if codes.iter().any(|code| !(0..=1).contains(code)) => {
            Err(PostgresError::new(states::PROTOCOL_VIOLATION, "a format code must be 0 or 1"))
        }
        [] | [_] => Ok(vec![codes == [1]; count]),
        _ if codes.len() == count => Ok(codes.iter().map(|code| *code == 1).collect()),
        _ => {
            let message = format!("the bind message has {} format codes for {count} values", codes.len());
            Err(PostgresError::new(states::PROTOCOL_VIOLATION, message))
        }
    }
}

/// Returns whether a client that expects `described` can decode the rows of `actual` as they are.
pub(super) fn has_same_types(described: &SchemaRef, actual: &SchemaRef) -> bool {
    let list_oids = |schema: &SchemaRef| {
        Vec::from_iter(schema.fields().iter().map(|it| PostgresType::from_field(it).oid))
    };
    list_oids(described) == list_oids(actual)
}

/// By name. The empty name is that of the unnamed object, which the next one replaces.
pub(super) struct Store<T> {
    entries: HashMap<String, (T, usize)>,
    byte_count: usize,
    noun: &'static str,
    missing_state: &'static str,
    duplicate_state: &'static str,
}

impl<T> Store<T> {
    pub fn new(noun: &'static str, missing_state: &'static str, duplicate_state: &'static str) -> Self {
        Self { entries: HashMap::new(), byte_count: 0, noun, missing_state, duplicate_state }
    }

    pub fn insert(&mut self, name: &str, value: T, byte_count: usize) -> Result<()> {
        if name.is_empty() {
            _ = self.remove(name);
        } else if self.entries.contains_key(name) {
            return Err(PostgresError::new(
                self.duplicate_state,
                format!("{} {name:?} already exists", self.noun),
            ));
        }
        let byte_count = byte_count + name.len();
        if self.byte_count + byte_count > MAX_STORED_BYTES {
            let message = format!(
                "the connection has {} {}s, and no room for this one; close some",
                self.entries.len(),
                self.noun
            );
            return Err(PostgresError::new(states::PROGRAM_LIMIT_EXCEEDED, message));
        }
        self.byte_count += byte_count;
        self.entries.insert(name.to_owned(), (value, byte_count));
        Ok(())
    }

    pub fn get(&self, name: &str) -> Result<&T> {
        self.entries.get(name).map(|(value, _)| value).ok_or_else(|| self.create_missing_error(name))
    }

    pub fn remove(&mut self, name: &str) -> Result<T> {
        let (value, byte_count) = self.entries.remove(name).ok_or_else(|| self.create_missing_error(name))?;
        self.byte_count -= byte_count;
        Ok(value)
    }

    pub fn retain(&mut self, mut is_kept: impl FnMut(&mut T) -> bool) {
        self.entries.retain(|_, (value, _)| is_kept(value));
        self.byte_count = self.entries.values().map(|(_, byte_count)| byte_count).sum();
    }

    fn create_missing_error(&self, name: &str) -> PostgresError {
        PostgresError::new(self.missing_state, format!("{} {name:?} does not exist", self.noun))
    }
}
