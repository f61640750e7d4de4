//! `restow._native`, the module under the Python package in `python/restow`.
//!
//! A short query runs on the calling thread. Any other operation is a task on a tokio runtime, for which the calling
//! thread only waits. Neither holds the GIL, and no runtime thread runs Python code.

// A test executable would have to link libpython. The tests are in `tests/test_python_*.py`.
#![cfg(not(test))]

mod append;
mod arrow_stream;
mod batch_copy;
mod commit;
mod connection;
mod error;
mod input_sample;
mod messages;
mod network;
mod parameters;
mod query;
mod reorganize;
mod runtime;
mod sample_cast;

#[global_allocator]
static ALLOCATOR: restow_allocator::Allocator = restow_allocator::Allocator;

#[pyo3::pymodule]
mod _native {
    #[pymodule_export]
    use crate::commit::Commit;
    #[pymodule_export]
    use crate::connection::Connection;
    #[pymodule_export]
    use crate::input_sample::{InputSample, SampleHashes};
    #[pymodule_export]
    use crate::messages::MessageBatch;
    #[pymodule_export]
    use crate::query::{Query, QueryReader};

    #[pymodule_export]
    const VERSION: &str = env!("CARGO_PKG_VERSION");
}
