//! Tests of the sandbox through its public interface. They need no WebAssembly compiler: `fixtures/README.md`
//! says how the compiled programs were built.

mod arguments;
mod examples;
mod interruption;
mod limits;
mod purity;

use std::sync::Arc;

use arrow::array::{Array, BooleanArray, Int32Array};
use arrow::buffer::BooleanBuffer;
use restow_sandbox::{Argument, Program, convert_to_binary};
use restow_types::{ErrorKind, Result};

fn load_program(source: impl AsRef<[u8]>) -> Result<Arc<Program>> {
    Program::load(&convert_to_binary(source.as_ref())?)
}

fn create_column(array: impl Array + 'static) -> Argument {
    Argument::Column(Arc::new(array))
}

fn create_constant(array: impl Array + 'static) -> Argument {
    Argument::Constant(Arc::new(array))
}

/// Evaluates a program whose first argument is a column.
fn evaluate_selected(
    source: impl AsRef<[u8]>,
    arguments: &[Argument],
    selection: Option<&BooleanBuffer>,
) -> Result<BooleanArray> {
    let arrays: Vec<_> =
        arguments.iter().map(|(Argument::Column(array) | Argument::Constant(array))| array).collect();
    let argument_types: Vec<_> = arrays.iter().map(|array| array.data_type().clone()).collect();
    load_program(source)?.bind(&argument_types)?.evaluate(arguments, arrays[0].len(), selection)
}

fn evaluate(source: impl AsRef<[u8]>, arguments: &[Argument]) -> Result<Vec<bool>> {
    Ok(evaluate_selected(source, arguments, None)?.iter().map(Option::unwrap).collect())
}

/// Returns a module whose `filter` has the `i32` parameter `$x` and the given locals and instructions.
fn create_module(declarations: &str, body: &str) -> String {
    format!(r#"(module {declarations} (func $filter (export "filter") (param $x i32) (result i32) {body}))"#)
}

fn evaluate_integers(source: &str, values: impl IntoIterator<Item = i32>) -> Result<Vec<bool>> {
    evaluate(source, &[create_column(Int32Array::from_iter_values(values))])
}

#[track_caller]
fn assert_invalid_input<T: std::fmt::Debug>(result: Result<T>, expected_text: &str) {
    let error = result.expect_err(expected_text);
    assert_eq!(error.kind, ErrorKind::InvalidInput, "{error}");
    assert!(error.message.contains(expected_text), "expected {expected_text:?} in: {error}");
}
