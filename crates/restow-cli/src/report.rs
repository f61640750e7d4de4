//! The outcome of a command that commits once per file or container: its text, its JSON and its exit code.

use restow_client::{Client, TableCreation, create_incomplete_pass_error, format_table_id, needs_retry_hint};
use restow_types::{Error, ErrorKind, Result, TableId, TableVersion};
use serde_json::{Value, json};

use crate::output::{print_diagnostic, print_json, print_line, warn_after_commit};

pub fn get_exit_code(kind: ErrorKind) -> u8 {
    match kind {
        ErrorKind::Corruption | ErrorKind::Internal => 1,
        ErrorKind::InvalidInput => 2,
        ErrorKind::Conflict => 3,
        ErrorKind::Overloaded => 4,
        ErrorKind::VersionExpired => 5,
        ErrorKind::Unavailable => 6,
        ErrorKind::OutcomeUnknown => 7,
        ErrorKind::PermissionDenied => 8,
    }
}

/// The outcome for one file or container.
pub struct Item {
    /// The path of the file, or `container N`.
    pub name: String,
    /// The commit id.
    pub id: String,
    /// The rows appended or rewritten.
    pub row_count: u64,
    /// The bytes uploaded, even if the commit was rejected.
    pub bytes_written: u64,
    /// The first table version that includes the commit.
    pub outcome: Result<TableVersion>,
}

pub struct Report {
    id: String,
    is_id_random: bool,
    has_id_option: bool,
    is_json: bool,
    version: TableVersion,
    items: Vec<Item>,
    /// The version of the latest commit that is no item.
    other_commit: Option<TableVersion>,
    /// Whether a commit that is no item has an unknown outcome.
    has_unknown_commit: bool,
    table_creation: TableCreation,
    json_fields: Vec<(&'static str, Value)>,
}

impl Report {
    /// Uses a random id if `--id` is absent.
    pub fn new(id: Option<String>, is_json: bool) -> Self {
        Self {
            is_id_random: id.is_none(),
            has_id_option: true,
            id: id.unwrap_or_else(|| format!("{:032x}", rand::random::<u128>())),
            is_json,
            version: TableVersion(0),
            items: Vec::new(),
            other_commit: None,
            has_unknown_commit: false,
            table_creation: TableCreation::default(),
            json_fields: Vec::new(),
        }
    }

    /// For a command whose next run does only what remains.
    pub fn create_without_id_option(is_json: bool) -> Self {
        Self { has_id_option: false, ..Self::new(None, is_json) }
    }

    /// Makes a random id name `table`, so that a retry notices a rename.
    pub fn add_table_to_id(&mut self, table: TableId) {
        if self.is_id_random {
            self.id = format_table_id(&self.id, table);
        }
    }

    /// Records the id under which the client has run the items.
    pub fn set_id(&mut self, id: String) {
        self.id = id;
    }

    pub fn get_id(&self) -> &str {
        &self.id
    }

    /// Records the table version that the command read, which is reported if no item commits.
    pub fn set_base_version(&mut self, version: TableVersion) {
        self.version = version;
    }

    pub fn add_other_commit(&mut self, version: TableVersion) {
        self.other_commit = Some(version);
    }

    pub fn get_table_creation(&self) -> &TableCreation {
        &self.table_creation
    }

    pub fn add_unknown_commit(&mut self) {
        self.has_unknown_commit = true;
    }

    pub fn add_json_field(&mut self, name: &'static str, value: Value) {
        self.json_fields.push((name, value));
    }

    pub fn add_item(&mut self, item: Item) {
        self.items.push(item);
    }

    /// Prints the report. `result` is the outcome of the work outside the items, such as connecting.
    ///
    /// Returns the error that decides the exit code: `OutcomeUnknown`, else `Conflict`, else the first.
    pub fn finish(self, result: Result<()>) -> Result<()> {
        let item_errors =
            self.items.iter().filter_map(|item| Some(item.outcome.clone().err()?.with_context(&item.name)));
        let has_committed = self.other_commit.is_some() || self.items.iter().any(|item| item.outcome.is_ok());
        let add_creation_note =
            |error| if has_committed { error } else { self.table_creation.add_note(error) };
        let errors: Vec<_> = item_errors.chain(result.err()).map(add_creation_note).collect();
        let error = Client::select_error(&errors);
        warn_after_commit(if self.is_json {
            print_json(&self.build_json(error))
        } else {
            self.print_text(error.is_some())
        });
        for other in errors.iter().filter(|other| Some(*other) != error) {
            print_diagnostic(format_args!("error ({:?}): {other}", other.kind));
        }
        match error {
            Some(error) if !self.has_id_option && needs_retry_hint(error) => {
                Err(Error::outcome_unknown(format!("{error}; run the command again")))
            }
            Some(error) if !self.has_id_option && has_committed => Err(create_incomplete_pass_error(error)),
            Some(error) if needs_retry_hint(error) => {
                Err(Error::outcome_unknown(format!("{error}; run the command again with --id {}", self.id)))
            }
            Some(error) if self.is_id_random && self.items.iter().any(|item| item.outcome.is_ok()) => {
                let hint = format!(
                    "other items have committed, so run the command again only with --id {}",
                    self.id
                );
                Err(Error::new(error.kind, format_args!("{error}; {hint}")))
            }
            error => error.cloned().map_or(Ok(()), Err),
        }
    }

    fn build_json(&self, error: Option<&Error>) -> Value {
        let committed_version = self.items.iter().filter_map(|item| item.outcome.clone().ok()).max();
        let items = self.items.iter().map(|item| {
            let fields = json!({
                "name": item.name,
                "id": item.id,
                "version": item.outcome.as_ref().ok(),
                "row_count": item.row_count,
                "bytes_written": item.bytes_written,
            });
            add_error_field(fields, item.outcome.as_ref().err())
        });
        let mut fields = json!({
            "id": self.id,
            "version": committed_version.max(self.other_commit).unwrap_or(self.version),
            "row_count": self.items.iter().map(|item| item.row_count).sum::<u64>(),
            "bytes_written": self.items.iter().map(|item| item.bytes_written).sum::<u64>(),
            "items": items.collect::<Vec<_>>(),
        });
        self.json_fields.iter().for_each(|(name, value)| fields[name] = value.clone());
        add_error_field(fields, error)
    }

    fn print_text(&self, has_failed: bool) -> Result<()> {
        if self.has_unknown_commit {
            print_line("a change that is not listed may have committed; `restow history` shows the commits")?;
        } else if self.items.is_empty() && self.other_commit.is_none() && !has_failed {
            return print_line(format_args!("nothing to do at version {}", self.version));
        }
        self.items.iter().try_for_each(|Item { name, id, row_count, bytes_written, outcome }| match outcome {
            Ok(version) => print_line(format_args!(
                "{name}: {row_count} rows, {bytes_written} bytes written, version {version}, id {id}"
            )),
            Err(error) => print_line(format_args!("{name}: {:?}, id {id}", error.kind)),
        })
    }
}

pub fn add_error_field(mut object: Value, error: Option<&Error>) -> Value {
    if let Some(error) = error {
        object["error"] = json!(error);
    }
    object
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unknown_outcome_takes_precedence_over_conflict_and_conflict_over_the_rest() {
        use ErrorKind::{Conflict, InvalidInput, OutcomeUnknown, Unavailable};
        for (kinds, expected) in [
            (vec![InvalidInput, Conflict, OutcomeUnknown], OutcomeUnknown),
            (vec![Unavailable, Conflict], Conflict),
            (vec![InvalidInput, Unavailable], InvalidInput),
        ] {
            let mut report = Report::new(None, true);
            for kind in kinds {
                let outcome = Err(Error::new(kind, "rejected"));
                report.add_item(Item {
                    name: "a".into(),
                    id: "b".into(),
                    row_count: 0,
                    bytes_written: 0,
                    outcome,
                });
            }
            assert_eq!(report.finish(Ok(())).unwrap_err().kind, expected);
        }
    }
}
