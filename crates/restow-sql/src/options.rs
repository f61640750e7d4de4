//! The options of one statement.

use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::sync::Arc;

use restow_sandbox::{MAX_FILE_BYTES, Program, convert_to_binary};
use restow_types::{Error, Result, TableVersion};

use super::{PostgresSession, QueryLog, QueryMemory, SessionZone, SqlParameter};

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
    /// The values of the placeholders, which are `?` in order, or `$1`, `$2` and so on.
    pub parameters: Vec<SqlParameter>,
    /// The memory limits of this statement. `None` is 4 GiB, whatever other statements use.
    pub memory: Option<Arc<QueryMemory>>,
    /// Adds PostgreSQL's catalogs and syntax, and its rules for time zones.
    pub session: Option<Arc<PostgresSession>>,
    /// The rows of `system.query_log`.
    pub query_log: Option<Arc<dyn QueryLog>>,
}

impl SqlOptions {
    /// Validates the contents of a `.wasm` or `.wat` file and registers them as the function `name`.
    pub fn add_program(&mut self, name: &str, source: &[u8]) -> Result<()> {
        if self.find_program(name).is_some() {
            return Err(Error::invalid_input(format!("two programs are named {name:?}; rename one")));
        }
        let program = convert_to_binary(source)
            .and_then(|binary| Program::load(&binary))
            .map_err(|error| error.with_context(format_args!("program {name:?}")))?;
        self.programs.push((name.to_owned(), program));
        Ok(())
    }

    /// Like [`Self::add_program`], for a path. It stops reading at the size limit.
    pub fn add_program_file(&mut self, name: &str, path: &Path) -> Result<()> {
        let mut source = Vec::new();
        File::open(path)
            .and_then(|file| file.take(MAX_FILE_BYTES as u64 + 1).read_to_end(&mut source))
            .map_err(|error| {
                Error::invalid_input(format!("cannot read program {name:?} from {}: {error}", path.display()))
            })?;
        self.add_program(name, &source)
    }

    pub(crate) fn get_time_zone(&self) -> Option<&SessionZone> {
        self.session.as_ref().map(|session| &session.time_zone)
    }

    /// Finds a program by name in any letter case, and returns it with its index.
    pub(crate) fn find_program(&self, name: &str) -> Option<(u32, &Arc<Program>)> {
        let index = self.programs.iter().position(|(candidate, _)| candidate.eq_ignore_ascii_case(name))?;
        Some((index as u32, &self.programs[index].1))
    }
}
