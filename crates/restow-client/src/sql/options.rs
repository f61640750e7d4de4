//! The options of one statement.

use std::sync::Arc;

use restow_sandbox::{Program, convert_to_binary};
use restow_types::{Result, TableVersion};

#[derive(Clone, Debug, Default)]
pub struct SqlOptions {
    /// Filter programs, each with the name by which SQL calls it. A program hides a built-in function of the
    /// same name.
    pub programs: Vec<(String, Arc<Program>)>,
    /// Fetches column chunks and filters them in this process.
    pub no_pushdown: bool,
    /// Reads every zone, using no statistics and no index.
    pub no_index: bool,
    /// Reads this version of every table in the statement.
    pub at_version: Option<TableVersion>,
}

impl SqlOptions {
    /// Validates the contents of a `.wasm` or `.wat` file and registers them as the function `name`.
    pub fn add_program(&mut self, name: &str, source: &[u8]) -> Result<()> {
        let program = convert_to_binary(source)
            .and_then(|binary| Program::load(&binary))
            .map_err(|error| error.with_context(format_args!("program {name:?}")))?;
        self.programs.push((name.to_owned(), program));
        Ok(())
    }
}
