//! Validates and runs WebAssembly filter programs (invariant I8).
//!
//! A client calls [`convert_to_binary`] and sends the result. Client and node call [`Program::load`], then
//! [`Program::bind`] once per query and [`Filter::evaluate`] once per batch. Every error is `InvalidInput`.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::DataType;
use restow_types::{ContentHash, Result};

/// The size limit of a binary module.
pub const MAX_PROGRAM_BYTES: usize = 1 << 20;

/// Returns the binary module for the contents of a `.wasm` or `.wat` file.
pub fn convert_to_binary(_source: &[u8]) -> Result<Vec<u8>> {
    todo!()
}

/// The type of one parameter of the `filter` export.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ParameterType {
    I32,
    I64,
    F32,
    F64,
}

/// A validated program.
#[derive(Debug)]
pub struct Program {}

impl Program {
    /// Validates a binary module, or finds it in the process-wide cache. Does not compile it.
    pub fn load(_binary: &[u8]) -> Result<Arc<Self>> {
        todo!()
    }

    pub fn get_hash(&self) -> ContentHash {
        todo!()
    }

    pub fn get_binary(&self) -> &[u8] {
        todo!()
    }

    pub fn get_parameters(&self) -> &[ParameterType] {
        todo!()
    }

    /// Checks that a call with `argument_types` fits the parameters, without compiling.
    pub fn check_arguments(&self, _argument_types: &[DataType]) -> Result<()> {
        todo!()
    }

    /// Checks `argument_types` and compiles the program, unless it is already compiled.
    pub fn bind(&self, _argument_types: &[DataType]) -> Result<Filter> {
        todo!()
    }
}

/// One SQL argument, in its own Arrow type. The sandbox converts it to the parameter's type.
#[derive(Clone, Debug)]
pub enum Argument {
    /// One value per row.
    Column(ArrayRef),
    /// An array of length 1, whose value applies to every row.
    Constant(ArrayRef),
}

/// A compiled program with fixed argument types. Cheap to clone, and usable from many threads at once.
#[derive(Clone, Debug)]
pub struct Filter {}

impl Filter {
    /// Returns one verdict per row: null where an argument is null.
    ///
    /// Rows that `selection` clears are not run, so they cannot trap; their verdict is false or null.
    pub fn evaluate(
        &self,
        _arguments: &[Argument],
        _row_count: usize,
        _selection: Option<&BooleanBuffer>,
    ) -> Result<BooleanArray> {
        todo!()
    }
}
