//! The interface to the scalar functions that have no kernel in this crate, and the limit on their work.

use std::cell::Cell;
use std::sync::{Arc, LazyLock, OnceLock};

use arrow::array::ArrayRef;
use quick_cache::sync::Cache;
use restow_format::ArrayPart;
use restow_types::{ColumnType, Error, ErrorCode, ErrorKind, Result, serialize};

use crate::interruption::check_interruption;

/// The work of a node on one batch of rows. It bounds both the memory and, to about a second, the time.
pub(crate) const NODE_WORK_LIMIT: u64 = 256 << 20;
const WORK_LIMIT_MESSAGE: &str =
    "the expressions of the scan plan exceed a node's work limit for one batch of rows";

/// How a function reads an array. It must accept lists in either case. Strings can be a dictionary with `UInt32` codes.
pub enum ArrayUse {
    /// The argument can be a result of [`ArrayPart::combine_columns`] that includes these parts.
    Parts(Vec<ArrayPart>),
    Elements,
}

/// A function whose result for a row depends only on the arguments of that row.
pub trait ScalarFunction: Send + Sync {
    fn get_result_type(&self) -> &ColumnType;

    /// Returns false only if no argument is an error.
    fn can_fail(&self) -> bool;

    /// Returns `None` unless the argument at `index` is read only as an array, so that it may be passed as lists.
    fn get_array_use(&self, index: usize) -> Option<ArrayUse>;

    /// Returns true if the result is an [`ArrayPart`] of the first argument.
    fn is_array_part(&self) -> bool;

    /// Returns `row_count` values. Strings can be a dictionary with `UInt32` codes. Each step must be charged to `budget` before it runs.
    fn evaluate_rows(
        &self,
        arguments: &[ArrayRef],
        row_count: usize,
        budget: &WorkBudget,
    ) -> Result<ArrayRef>;
}

/// Checks the untrusted definition of a [`crate::Expression::Call`] against the types of its arguments.
pub type FunctionCompiler = fn(&[u8], &[ColumnType]) -> Result<Box<dyn ScalarFunction>>;

static FUNCTION_COMPILER: OnceLock<FunctionCompiler> = OnceLock::new();
/// By their serialized definitions and argument types. Compiling one costs a client and a node as much as a short scan.
static FUNCTIONS: LazyLock<Cache<Vec<u8>, Arc<dyn ScalarFunction>>> =
    LazyLock::new(|| Cache::new(MAX_CACHED_FUNCTION_COUNT));
const MAX_CACHED_FUNCTION_COUNT: usize = 512;
/// Bounds the cache's memory, since a definition holds its constants.
const MAX_CACHED_DEFINITION_BYTES: usize = 256;

/// Lets the scans of this process call functions. Only the first call has an effect.
pub fn install_function_compiler(compiler: FunctionCompiler) {
    FUNCTION_COMPILER.get_or_init(|| compiler);
}

pub(super) fn compile_function(
    definition: &[u8],
    argument_types: &[ColumnType],
) -> Result<Arc<dyn ScalarFunction>> {
    let compile = FUNCTION_COMPILER.get().ok_or_else(|| {
        Error::invalid_input("the scan plan calls a function, but no function compiler is installed")
    })?;
    let key =
        (definition.len() <= MAX_CACHED_DEFINITION_BYTES).then(|| serialize(&(definition, argument_types)));
    if let Some(function) = key.as_ref().and_then(|key| FUNCTIONS.get(key)) {
        return Ok(function);
    }
    let function: Arc<dyn ScalarFunction> =
        compile(definition, argument_types).map_err(|error| error.with_kind(ErrorKind::InvalidInput))?.into();
    key.into_iter().for_each(|key| FUNCTIONS.insert(key, function.clone()));
    Ok(function)
}

/// The work that remains for one batch. A unit is a byte that is read or allocated, or a step of about as long.
pub struct WorkBudget(Cell<u64>);

impl WorkBudget {
    pub fn new(limit: u64) -> Self {
        Self(Cell::new(limit))
    }

    pub fn unlimited() -> Self {
        Self::new(u64::MAX)
    }

    pub fn is_unlimited(&self) -> bool {
        self.0.get() == u64::MAX
    }

    pub fn charge_work(&self, work: u64) -> Result<()> {
        if !self.is_unlimited() {
            self.0.set(self.0.get().checked_sub(work).ok_or_else(create_work_limit_error)?);
        }
        check_interruption()
    }
}

pub(crate) fn create_work_limit_error() -> Error {
    Error::invalid_input(WORK_LIMIT_MESSAGE).with_code(ErrorCode::WorkLimit)
}

/// Whether a batch reaches the limit depends on the layout, so a client scans such a page itself, without a limit.
pub fn is_work_limit_error(error: &Error) -> bool {
    error.is_rejection(ErrorCode::WorkLimit)
}
