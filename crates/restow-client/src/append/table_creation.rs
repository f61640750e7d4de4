//! Tells the caller of a failed append that it has created its table.
//!
//! The creation is a commit of its own. The table is not dropped again, because another client may be using it.

use parking_lot::Mutex;
use restow_types::{Error, ErrorKind, Result};

/// Belongs to one append that may create its table.
#[derive(Debug, Default)]
pub struct TableCreation {
    note: Mutex<Option<String>>,
}

impl TableCreation {
    /// Runs `create_table`, which fails if another client has created `table`.
    pub(crate) async fn track_request<T>(
        &self,
        table: &str,
        create_table: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let unknown_note = format!("table {table:?} may have been created before this failure");
        *self.note.lock() = Some(unknown_note.clone());
        let result = create_table.await;
        *self.note.lock() = match &result {
            Ok(_) => Some(format!("table {table:?} was created before this failure, and keeps its columns")),
            Err(error) => (error.kind == ErrorKind::OutcomeUnknown).then_some(unknown_note),
        };
        result
    }

    /// Returns what a failure has to state, if the table was created or may have been.
    pub fn get_note(&self) -> Option<String> {
        self.note.lock().clone()
    }

    /// Adds the note to an error whose kind says that nothing was committed.
    pub fn add_note(&self, error: Error) -> Error {
        match self.get_note().filter(|_| error.kind != ErrorKind::OutcomeUnknown) {
            Some(note) => Error::new(error.kind, format_args!("{error}; {note}")),
            None => error,
        }
    }
}
