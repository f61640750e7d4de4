//! Errors with PostgreSQL's SQLSTATEs.

use std::fmt::Display;
use std::io;

use arrow::error::ArrowError;
use pgwire::error::PgWireError;
use restow_client::{Error, ErrorKind};
use restow_types::ErrorCode;

pub(super) type Result<T> = std::result::Result<T, PostgresError>;

const MAX_MESSAGE_BYTES: usize = 8000;

pub(super) mod states {
    pub const CONNECTION_FAILURE: &str = "08006";
    pub const PROTOCOL_VIOLATION: &str = "08P01";
    pub const FEATURE_NOT_SUPPORTED: &str = "0A000";
    pub const INVALID_CHARACTER: &str = "22021";
    pub const INVALID_PARAMETER_VALUE: &str = "22023";
    pub const INVALID_TEXT: &str = "22P02";
    pub const INVALID_BINARY: &str = "22P03";
    pub const ACTIVE_TRANSACTION: &str = "25001";
    pub const READ_ONLY_TRANSACTION: &str = "25006";
    pub const NO_ACTIVE_TRANSACTION: &str = "25P01";
    pub const FAILED_TRANSACTION: &str = "25P02";
    pub const INVALID_STATEMENT_NAME: &str = "26000";
    pub const INVALID_AUTHORIZATION: &str = "28000";
    pub const INVALID_PASSWORD: &str = "28P01";
    pub const INVALID_TERMINATION: &str = "2D000";
    pub const INVALID_CURSOR_NAME: &str = "34000";
    pub const INVALID_SAVEPOINT: &str = "3B001";
    pub const SYNTAX_ERROR: &str = "42601";
    pub const UNDEFINED_OBJECT: &str = "42704";
    pub const DUPLICATE_CURSOR: &str = "42P03";
    pub const DUPLICATE_STATEMENT: &str = "42P05";
    pub const PROGRAM_LIMIT_EXCEEDED: &str = "54000";
    pub const INVALID_STATE: &str = "55000";
}

/// DataFusion's and Arrow's errors have only text. The first fragment that a message has gives its state, which refines
/// what a client is told and decides nothing here.
const INVALID_INPUT_STATES: [(&str, &str); 32] = [
    ("SQL syntax error", states::SYNTAX_ERROR),
    ("expected one SQL statement", states::SYNTAX_ERROR),
    ("parameters, but", states::PROTOCOL_VIOLATION),
    ("already exists", "42P07"),
    ("COPY row", "22P04"),
    ("cannot be atomic", states::FEATURE_NOT_SUPPORTED),
    ("unrecognized configuration parameter", states::UNDEFINED_OBJECT),
    ("No field named", "42703"),
    ("has no column", "42703"),
    ("no column is named", "42703"),
    ("mbiguous", "42702"),
    ("Invalid function", "42883"),
    ("No function matches", "42883"),
    ("GROUP BY clause", "42803"),
    ("ivide by zero", "22012"),
    ("ivision by zero", "22012"),
    ("to Date32: it is malformed", "22007"),
    ("to Timestamp(", "22007"),
    ("malformed", states::INVALID_TEXT),
    ("Cannot cast string", states::INVALID_TEXT),
    ("timestamp is out of the range", "22008"),
    ("verflow", "22003"),
    ("out of range", "22003"),
    ("used as a value returned", "21000"),
    ("more than one row", "21000"),
    ("too much memory", "53200"),
    ("not fit in memory", "53200"),
    ("is nested", "54001"),
    ("the limit is", states::PROGRAM_LIMIT_EXCEEDED),
    ("not supported", states::FEATURE_NOT_SUPPORTED),
    ("nsupported", states::FEATURE_NOT_SUPPORTED),
    ("supported form", states::FEATURE_NOT_SUPPORTED),
];

#[derive(Clone, Debug)]
pub(super) struct PostgresError {
    pub state: &'static str,
    pub message: String,
    /// The connection cannot continue.
    pub is_fatal: bool,
}

impl PostgresError {
    pub fn new(state: &'static str, message: impl Display) -> Self {
        Self { state, message: message.to_string(), is_fatal: false }
    }

    pub fn fatal(state: &'static str, message: impl Display) -> Self {
        Self { is_fatal: true, ..Self::new(state, message) }
    }

    pub fn list_fields(&self, severity: &str) -> Vec<(u8, String)> {
        // A zero byte would end the field, and the rest would pass for other fields.
        let message =
            self.message[..self.message.floor_char_boundary(MAX_MESSAGE_BYTES)].replace('\0', "\\0");
        vec![(b'S', severity.into()), (b'V', severity.into()), (b'C', self.state.into()), (b'M', message)]
    }
}

impl From<Error> for PostgresError {
    fn from(error: Error) -> Self {
        let state = match (error.kind, error.code) {
            (ErrorKind::OutcomeUnknown, _) => "08007",
            (_, Some(ErrorCode::Cancelled)) => "57014",
            (ErrorKind::InvalidInput, Some(ErrorCode::TableMissing | ErrorCode::TableDropped)) => "42P01",
            (ErrorKind::InvalidInput, Some(ErrorCode::TableExists)) => "42P07",
            (ErrorKind::InvalidInput, _) => {
                let known =
                    INVALID_INPUT_STATES.iter().find(|(fragment, _)| error.message.contains(fragment));
                known.map_or("42000", |(_, state)| state)
            }
            (ErrorKind::Conflict, _) => "40001",
            (ErrorKind::VersionExpired, _) => "72000",
            (ErrorKind::Overloaded, _) => "53000",
            (ErrorKind::Unavailable, _) => "57P03",
            (ErrorKind::PermissionDenied, _) => "42501",
            (ErrorKind::Corruption, _) => "XX001",
            (ErrorKind::Internal, _) => "XX000",
        };
        Self::new(state, error.message)
    }
}

impl From<ArrowError> for PostgresError {
    fn from(error: ArrowError) -> Self {
        Error::invalid_input(error).into()
    }
}

impl From<PgWireError> for PostgresError {
    fn from(error: PgWireError) -> Self {
        Self::fatal(states::PROTOCOL_VIOLATION, format!("invalid message: {error}"))
    }
}

impl From<io::Error> for PostgresError {
    fn from(error: io::Error) -> Self {
        Self::fatal(states::CONNECTION_FAILURE, error)
    }
}
