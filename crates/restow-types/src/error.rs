//! The error type of every Restow crate.

use std::fmt::Display;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// What the caller should do about an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ErrorKind {
    /// Fix the request.
    InvalidInput,
    /// Drop the plan: another reorganization has the blocks.
    Conflict,
    /// Retry later.
    Overloaded,
    /// Run the query again.
    VersionExpired,
    /// Retry: the request was not submitted.
    Unavailable,
    /// Retry with the same id: the commit may have succeeded.
    OutcomeUnknown,
    /// Fix the credentials.
    PermissionDenied,
    /// Stored bytes failed a check. Report it.
    Corruption,
    /// Report it.
    Internal,
}

/// A cause that callers act on. No program compares the text of a message.
///
/// The directory stores codes by their position, so a new one goes last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ErrorCode {
    /// Another table has the name.
    TableExists,
    /// No table has the name.
    TableMissing,
    TableDropped,
    /// A replacement has read its own table, whose rows or columns have changed since.
    TableChanged,
    /// The container has passed its table's retention.
    ContainerExpired,
    /// The table of the first attempt is gone, so no retry can find that attempt's outcome.
    OutcomeLost,
    /// A pushed-down function needs more work than a node gives to one batch.
    WorkLimit,
    /// The table is offered more appends than it can take.
    RetryAfter {
        delay_ms: u32,
    },
    /// A user, a timeout or a disconnection has stopped the statement.
    Cancelled,
    /// A container has expired, or the table is dropped, since the version whose deleted rows were read or written.
    DeletionsExpired,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub kind: ErrorKind,
    pub code: Option<ErrorCode>,
    pub message: String,
}

macro_rules! define_constructors {
    ($($name:ident => $kind:ident),* $(,)?) => {$(
        #[doc = concat!("Creates an error of kind [`ErrorKind::", stringify!($kind), "`].")]
        pub fn $name(message: impl Display) -> Self {
            Self::new(ErrorKind::$kind, message)
        }
    )*};
}

impl Error {
    pub fn new(kind: ErrorKind, message: impl Display) -> Self {
        Self { kind, code: None, message: message.to_string() }
    }

    define_constructors! {
        invalid_input => InvalidInput,
        conflict => Conflict,
        overloaded => Overloaded,
        version_expired => VersionExpired,
        unavailable => Unavailable,
        outcome_unknown => OutcomeUnknown,
        permission_denied => PermissionDenied,
        corruption => Corruption,
        internal => Internal,
    }

    /// Prefixes the message with `context` and keeps the kind and the code.
    pub fn with_context(self, context: impl Display) -> Self {
        Self { message: format!("{context}: {}", self.message), ..self }
    }

    pub fn with_kind(self, kind: ErrorKind) -> Self {
        Self { kind, ..self }
    }

    pub fn with_code(self, code: ErrorCode) -> Self {
        Self { code: Some(code), ..self }
    }

    /// Creates an error of kind [`ErrorKind::Overloaded`] that says when to retry.
    pub fn with_retry_delay(cause: impl Display, delay: Duration) -> Self {
        let delay_ms = delay.as_millis().try_into().unwrap_or(u32::MAX);
        Self::overloaded(format_args!("{cause}; retry in {delay_ms} ms"))
            .with_code(ErrorCode::RetryAfter { delay_ms })
    }

    /// Returns how long to wait before a retry, if the error says.
    pub fn get_retry_delay(&self) -> Option<Duration> {
        let Some(ErrorCode::RetryAfter { delay_ms }) = self.code else { return None };
        Some(Duration::from_millis(delay_ms.into()))
    }

    /// Returns whether the request was rejected for the cause `code`. That excludes an unknown outcome with that cause.
    pub fn is_rejection(&self, code: ErrorCode) -> bool {
        self.kind == ErrorKind::InvalidInput && self.code == Some(code)
    }
}

/// Arrow errors that a user can cause are mapped to `InvalidInput` where they arise.
impl From<arrow::error::ArrowError> for Error {
    fn from(error: arrow::error::ArrowError) -> Self {
        Self::internal(error)
    }
}
