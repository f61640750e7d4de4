//! Appends the JSON messages of a stream, in two steps, so that the caller can store the rejected ones first.

use std::sync::Arc;

use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use restow_client::{Client, Receipt, TableSnapshot};
use restow_input::{ParsedMessages, TextOptions, parse_json_messages};

use crate::commit::Commit;
use crate::error::CallResult;
use crate::runtime::run_task;

#[pyclass(frozen, module = "restow._native")]
pub struct MessageBatch {
    table: String,
    snapshot: Arc<TableSnapshot>,
    parsed: ParsedMessages,
}

#[pymethods]
impl MessageBatch {
    fn list_rejections(&self) -> Vec<(usize, String)> {
        self.parsed.rejections.clone()
    }
}

impl MessageBatch {
    pub fn parse(
        py: Python<'_>,
        client: Client,
        table: String,
        messages: &[PyBackedBytes],
        options: &TextOptions,
    ) -> CallResult<Self> {
        let name = table.clone();
        let snapshot = run_task(py, async move {
            client.get_append_view(&name, &restow_client::StatementCommit::new(None)).await
        })?;
        let parsed = py.detach(|| parse_json_messages(messages, &snapshot.schema, options))?;
        Ok(Self { table, snapshot, parsed })
    }

    pub fn append(&self, py: Python<'_>, client: Client, commit: Commit) -> CallResult<Receipt> {
        let table = self.table.clone();
        let snapshot = self.snapshot.clone();
        let batches = self.parsed.batches.clone().into_iter().map(Ok);
        run_task(
            py,
            async move { client.append_parsed_rows(&table, Some(&snapshot), batches, &commit.0).await },
        )
    }
}
