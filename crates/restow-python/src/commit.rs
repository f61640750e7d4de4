//! The id of a statement or an append, and whether its commit has begun.

use std::sync::Arc;

use pyo3::prelude::*;
use restow_client::{AppendOptions, SourceRange, StatementCommit, TableCreation};

use crate::error::CallResult;

#[derive(Clone)]
#[pyclass(frozen, from_py_object, module = "restow._native")]
pub struct Commit(pub Arc<StatementCommit>, pub Arc<TableCreation>);

#[pymethods]
impl Commit {
    #[new]
    #[pyo3(signature = (id, routing_key = None))]
    fn new(id: Option<String>, routing_key: Option<String>) -> Self {
        let id = id.filter(|id| !id.is_empty());
        let may_be_retry = id.is_some();
        let options = AppendOptions { routing_key, ..id.map(AppendOptions::with_id).unwrap_or_default() };
        Self(StatementCommit::for_append(options, may_be_retry), Arc::default())
    }

    #[staticmethod]
    fn for_source(id: Option<String>, source: String, start: u64, end: u64) -> CallResult<Self> {
        let range = SourceRange { source, offsets: start..end };
        Ok(Self(StatementCommit::for_source(range, id.filter(|id| !id.is_empty()))?, Arc::default()))
    }

    #[staticmethod]
    fn for_merge(id: Option<String>, merge_on: Vec<String>) -> CallResult<Self> {
        Ok(Self(StatementCommit::for_merge(merge_on, id.filter(|id| !id.is_empty()))?, Arc::default()))
    }

    /// Returns the id without the table that it names.
    fn get_base_id(&self) -> &str {
        &self.0.get_options().id
    }

    fn get_id(&self) -> String {
        self.0.get_id()
    }

    fn get_creation_note(&self) -> Option<String> {
        self.1.get_note()
    }

    fn try_cancel(&self) -> bool {
        self.0.try_cancel()
    }
}
