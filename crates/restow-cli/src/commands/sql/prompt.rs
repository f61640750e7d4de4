//! The interactive prompt: line editing, history, statements of several lines, and cancellation with Ctrl-C.

use std::io::stdin;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use restow_client::{Client, StatementCommit, split_statements};
use restow_types::{Error, Result};
use rustyline::error::ReadlineError;
use rustyline::history::FileHistory;
use rustyline::validate::{ValidationContext, ValidationResult, Validator};
use rustyline::{Config, Editor};

use super::{Arguments, add_retry_hint, execute_statement};
use crate::output::print_diagnostic;

const MAX_HISTORY_ENTRIES: usize = 1000;
const PASTE_POLL_INTERVAL: Duration = Duration::from_millis(100);
const EXIT_COMMANDS: [&str; 3] = ["\\q", "exit", "quit"];
const HELP_COMMANDS: [&str; 2] = ["\\?", "help"];
const HELP: &str = "End a statement with a semicolon. SHOW TABLES; lists the tables and DESCRIBE name; their columns.\n\
                    Ctrl-C cancels a query, Ctrl-R searches the history, and Ctrl-D exits.";

/// Makes Enter continue the input until its last statement is terminated.
struct StatementValidator;

pub async fn run_prompt(client: &Client, arguments: Arc<Arguments>) -> Result<()> {
    let config = Config::builder().max_history_size(MAX_HISTORY_ENTRIES).map_err(Error::internal)?.build();
    let create_editor = |history| {
        let mut editor = Editor::with_history(config.clone(), history).map_err(Error::internal)?;
        editor.set_helper(Some(StatementValidator));
        Ok::<_, Error>(editor)
    };
    let mut editor = create_editor(FileHistory::with_config(&config))?;
    // The prompt works without a history file.
    let history_path = prepare_history_path();
    let _ = history_path.as_ref().map(|path| editor.load_history(path));
    print_diagnostic(HELP);
    loop {
        let input = match tokio::task::block_in_place(|| editor.readline("restow> ")) {
            Ok(input) if is_command(&input, &EXIT_COMMANDS) => return Ok(()),
            Ok(input) => input,
            Err(ReadlineError::Interrupted) => continue,
            Err(ReadlineError::Eof) => return Ok(()),
            Err(error) => return Err(Error::internal(format!("cannot read from the terminal: {error}"))),
        };
        if is_command(&input, &HELP_COMMANDS) {
            print_diagnostic(HELP);
            continue;
        }
        let _ = editor.add_history_entry(input.as_str());
        let _ = history_path.as_ref().map(|path| editor.append_history(path));
        for statement in split_statements(&input).unwrap_or_default() {
            if !run_interruptibly(client, &arguments, statement).await {
                // Later lines may depend on this statement. A new editor drops those that the old one has read ahead.
                editor = create_editor(std::mem::take(editor.history_mut()))?;
                discard_pending_input().await;
                break;
            }
        }
    }
}

/// Discards the terminal's input until it pauses, since a long paste arrives in parts.
async fn discard_pending_input() {
    let has_input = || rustix::io::ioctl_fionread(stdin()).is_ok_and(|byte_count| byte_count > 0);
    while has_input() {
        while has_input() {
            if rustix::io::read(stdin(), &mut [0; 4096]).is_err() {
                return;
            }
        }
        tokio::time::sleep(PASTE_POLL_INTERVAL).await;
    }
}

/// Prints the outcome, and returns whether the statement has succeeded.
async fn run_interruptibly(client: &Client, arguments: &Arc<Arguments>, statement: &str) -> bool {
    let started_at = Instant::now();
    let client =
        arguments.client.timeout.map_or_else(|| client.clone(), |timeout| client.with_timeout(timeout));
    let commit = StatementCommit::new(None);
    let print_error = |error: Error| print_diagnostic(format_args!("error ({:?}): {error}", error.kind));
    let result = tokio::select! {
        biased;
        _ = tokio::signal::ctrl_c() => None,
        result = execute_statement(&client, arguments, statement.to_owned(), &commit) => Some(result),
    };
    match result {
        Some(Ok(row_count)) => {
            let unit = if row_count == 1 { "row" } else { "rows" };
            print_diagnostic(format_args!("{row_count} {unit} in {:.1?}", started_at.elapsed()));
            true
        }
        Some(Err(error)) => {
            print_error(error);
            false
        }
        None if commit.try_cancel() => {
            print_diagnostic("cancelled");
            false
        }
        None => {
            print_error(add_retry_hint(
                Error::outcome_unknown("cancelled after the commit had begun"),
                &commit,
            ));
            false
        }
    }
}

fn prepare_history_path() -> Option<PathBuf> {
    let state_directory =
        std::env::var_os("XDG_STATE_HOME").filter(|path| !path.is_empty()).map(PathBuf::from);
    let directory =
        state_directory.or_else(|| Some(std::env::home_dir()?.join(".local/state")))?.join("restow");
    std::fs::create_dir_all(&directory).ok().map(|()| directory.join("history"))
}

fn is_command(input: &str, commands: &[&str]) -> bool {
    commands.iter().any(|command| command.eq_ignore_ascii_case(input.trim().trim_end_matches(';')))
}

impl Validator for StatementValidator {
    fn validate(&self, context: &mut ValidationContext) -> rustyline::Result<ValidationResult> {
        let input = context.input();
        let is_complete = is_command(input, &EXIT_COMMANDS)
            || is_command(input, &HELP_COMMANDS)
            || split_statements(input).is_some();
        Ok(if is_complete { ValidationResult::Valid(None) } else { ValidationResult::Incomplete })
    }
}

impl rustyline::completion::Completer for StatementValidator {
    type Candidate = String;
}

impl rustyline::hint::Hinter for StatementValidator {
    type Hint = String;
}

impl rustyline::highlight::Highlighter for StatementValidator {}

impl rustyline::Helper for StatementValidator {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn semicolons_in_quotes_and_comments_do_not_end_a_statement() {
        let statements = split_statements("SELECT ';é''' AS \"a;\"; /* ; */ ; SELECT 2; -- it's ;");
        assert_eq!(statements.unwrap(), ["SELECT ';é''' AS \"a;\"", " SELECT 2"]);
        let nested = "/*\nSELECT 1 /* check */;\nDROP TABLE t;\n*/\nSELECT 2";
        for statement in [nested, "SELECT $$a;b$$", "SELECT $x$;$$;$x$", r"SELECT E'\';'", "SELECT `a;`"] {
            assert_eq!(split_statements(&format!("{statement};")).unwrap(), [statement]);
        }
        for incomplete in [
            "/* /* */ DROP TABLE t;",
            "/*! DROP TABLE t;",
            "SELECT 1",
            "SELECT ';",
            "SELECT 1 -- ;",
            "SELECT 1; SELECT /* ;",
        ] {
            assert_eq!(split_statements(incomplete), None, "{incomplete}");
        }
    }

    #[test]
    fn line_breaks_and_invalid_tokens_keep_the_bounds_of_statements() {
        let statements = split_statements("SELECT 'é\r\n;';\r\n-- ;\rSELECT '\u{1F600}';;\tSELECT 3;");
        assert_eq!(statements.unwrap(), ["SELECT 'é\r\n;'", "\r\n-- ;\rSELECT '\u{1F600}'", "\tSELECT 3"]);
        let invalid = r"SELECT U&'\zzzz'; DROP TABLE t";
        assert_eq!(split_statements(&format!("SELECT 1;{invalid}; ")).unwrap(), ["SELECT 1", invalid]);
        assert_eq!(split_statements(invalid), None);
    }

    /// A pass for each semicolon would read 500 GB.
    #[test]
    fn a_million_quoted_semicolons_are_read_in_one_pass() {
        let statement = format!("SELECT '{}'", ";".repeat(1_000_000));
        let (sender, receiver) = std::sync::mpsc::channel();
        std::thread::spawn(move || {
            sender.send(split_statements(&format!("{statement};")) == Some(vec![statement.as_str()]))
        });
        assert_eq!(receiver.recv_timeout(std::time::Duration::from_secs(120)), Ok(true));
    }
}
