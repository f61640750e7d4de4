//! The operations of `restow.Client`, which documents them and supplies their defaults.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use pyo3::types::PyIterator;
use restow_client::{
    CLUSTER_FILE_VARIABLE, Client, ClientOptions, ClusterFile, DEFAULT_CLUSTER_FILE, Operation,
    OrganizeOptions, Receipt, ReorganizeOptions, SqlOptions, create_incomplete_pass_error,
};
use restow_types::{Error, ErrorKind, Result, TableVersion};

use crate::append::{AppendRequest, TextArguments, append_file, append_streams};
use crate::commit::Commit;
use crate::error::{CallError, CallResult, create_exception};
use crate::input_sample::InputSample;
use crate::messages::MessageBatch;
use crate::parameters::convert_parameters;
use crate::query::Query;
use crate::reorganize::{OperationArguments, ReportFields, convert_outcomes};
use crate::runtime::{ProcessLocal, get_runtimes, run_task};

/// The table version, the rows appended and the bytes uploaded.
type ReceiptFields = (u64, u64, u64);
/// The container, whether a change is recommended, and the explanation.
type AdviceFields = (u32, bool, String);

#[derive(FromPyObject)]
enum ProgramSource {
    Contents(Vec<u8>),
    File(PathBuf),
}

/// `no_pushdown`, `no_index` and `at_version`.
type SqlFlags = (bool, bool, Option<u64>);

#[derive(FromPyObject)]
#[pyo3(from_item_all)]
struct ReorganizeRequest {
    table: String,
    id: String,
    predicate: Option<String>,
    base_version: Option<u64>,
}

#[pyclass(frozen, module = "restow._native")]
pub struct Connection {
    #[pyo3(get)]
    cluster_file: PathBuf,
    cluster: ClusterFile,
    options: ClientOptions,
    /// Created by the first operation, so that a process may connect and then fork. `None` once closed.
    client: ProcessLocal<Mutex<Option<OnceLock<Client>>>>,
}

impl Connection {
    fn get_client(&self, timeout: Option<f64>) -> Result<Client> {
        let _context = get_runtimes()?.network.enter();
        let client = self.client.get()?.lock();
        let client = client
            .as_ref()
            .ok_or_else(|| Error::invalid_input("the client is closed; call restow.connect() again"))?
            .get_or_init(|| Client::with_options(self.cluster.clone(), self.options.clone()));
        let Some(seconds) = timeout else { return Ok(client.clone()) };
        if seconds.is_nan() || seconds <= 0.0 {
            return Err(Error::invalid_input(format!(
                "timeout is {seconds}; pass a positive number of seconds"
            )));
        }
        Ok(client.with_timeout(Duration::try_from_secs_f64(seconds).unwrap_or(Duration::MAX)))
    }
}

fn convert_receipt(receipt: Receipt) -> ReceiptFields {
    (receipt.version.0, receipt.row_count, receipt.bytes_written)
}

#[pymethods]
impl Connection {
    #[new]
    fn new(cluster_file: Option<PathBuf>, organize: bool) -> CallResult<Self> {
        let cluster_file = cluster_file
            .or_else(|| std::env::var_os(CLUSTER_FILE_VARIABLE).map(PathBuf::from))
            .unwrap_or_else(|| DEFAULT_CLUSTER_FILE.into());
        Ok(Self {
            cluster: ClusterFile::read(&cluster_file)?,
            cluster_file: std::path::absolute(&cluster_file).unwrap_or(cluster_file),
            options: if organize { ClientOptions::default() } else { ClientOptions::without_organizing() },
            client: ProcessLocal::new(Mutex::new(Some(OnceLock::new()))),
        })
    }

    fn close(&self) {
        if let Ok(client) = self.client.get() {
            client.lock().take();
        }
    }

    fn list_tables(&self, py: Python<'_>, timeout: Option<f64>) -> CallResult<Vec<String>> {
        let client = self.get_client(timeout)?;
        run_task(py, async move { client.list_tables().await })
    }

    fn get_offsets(
        &self,
        py: Python<'_>,
        table: String,
        timeout: Option<f64>,
    ) -> CallResult<BTreeMap<String, u64>> {
        let client = self.get_client(timeout)?;
        run_task(py, async move { client.get_offsets(&table).await })
    }

    fn sql(
        &self,
        statement: String,
        parameters: Bound<'_, PyAny>,
        flags: SqlFlags,
        programs: Vec<(String, ProgramSource)>,
        commit: &Commit,
        timeout: Option<f64>,
    ) -> CallResult<Query> {
        let client = self.get_client(timeout)?;
        // The organizer's thread runs no Python code, so the next statement logs its failure.
        if let Some(error) = client.take_organize_failure() {
            let logger = parameters.py().import("logging")?.call_method1("getLogger", ("restow",))?;
            logger.call_method1("warning", ("the background organizer failed: %s", error.message))?;
        }
        let (no_pushdown, no_index, at_version) = flags;
        let mut options = SqlOptions {
            no_pushdown,
            no_index,
            at_version: at_version.map(TableVersion),
            parameters: convert_parameters(&parameters)?,
            ..SqlOptions::default()
        };
        let commit = commit.0.clone();
        let deadline = client.get_deadline();
        // The future has several kilobytes, which each wrapper would copy.
        let statement = Box::pin(async move {
            for (name, source) in programs {
                match source {
                    ProgramSource::Contents(bytes) => options.add_program(&name, &bytes)?,
                    ProgramSource::File(path) => options.add_program_file(&name, &path)?,
                }
            }
            client.sql_with_commit(&statement, &options, &commit).await
        });
        Query::start(parameters.py(), deadline, statement)
    }

    fn append_streams(
        &self,
        request: AppendRequest,
        capsules: Bound<'_, PyIterator>,
        sample: &InputSample,
        timeout: Option<f64>,
    ) -> CallResult<ReceiptFields> {
        append_streams(self.get_client(timeout)?, request, capsules, sample).map(convert_receipt)
    }

    fn append_file(
        &self,
        request: AppendRequest,
        path: PathBuf,
        text: TextArguments,
        report_note: Bound<'_, PyAny>,
        timeout: Option<f64>,
    ) -> CallResult<ReceiptFields> {
        let client = self.get_client(timeout)?;
        match append_file(client, request, path.clone(), text.into_options()?, &report_note) {
            Err(CallError::Client(error)) => Err(error.with_context(path.display()).into()),
            result => result.map(convert_receipt),
        }
    }

    fn parse_messages(
        &self,
        py: Python<'_>,
        table: String,
        messages: Vec<PyBackedBytes>,
        text: TextArguments,
    ) -> CallResult<MessageBatch> {
        MessageBatch::parse(py, self.get_client(None)?, table, &messages, &text.into_options()?)
    }

    fn append_messages(
        &self,
        py: Python<'_>,
        batch: &MessageBatch,
        commit: Commit,
    ) -> CallResult<ReceiptFields> {
        batch.append(py, self.get_client(None)?, commit).map(convert_receipt)
    }

    fn reorganize<'py>(
        &self,
        py: Python<'py>,
        request: ReorganizeRequest,
        operation: Option<OperationArguments>,
        timeout: Option<f64>,
    ) -> CallResult<ReportFields<'py>> {
        let client = self.get_client(timeout)?;
        let operation = operation.map_or(Operation::Merge, Operation::from);
        let ReorganizeRequest { table, id, predicate, base_version } = request;
        let base_version = base_version.map(TableVersion);
        let options =
            ReorganizeOptions { id: Some(id), predicate, base_version, ..ReorganizeOptions::default() };
        let report = run_task(py, async move { client.reorganize(&table, &operation, &options).await })?;
        Ok(convert_outcomes(py, report.table_version.0, &report.outcomes)?)
    }

    fn organize<'py>(
        &self,
        py: Python<'py>,
        table: String,
        dry_run: bool,
        recurrence: Option<f64>,
        timeout: Option<f64>,
    ) -> CallResult<(ReportFields<'py>, Vec<AdviceFields>)> {
        let client = self.get_client(timeout)?;
        let mut options = OrganizeOptions { is_dry_run: dry_run, ..OrganizeOptions::for_one_shot() };
        options.advisor.recurrence = recurrence.unwrap_or(options.advisor.recurrence);
        let report = run_task(py, async move { client.organize(&table, &options).await })?;
        let mut advice = Vec::new();
        let mut outcomes = Vec::new();
        for step in report.steps {
            advice.push((step.container.0, step.is_recommended, step.explanation));
            outcomes.extend(step.outcome);
        }
        // A conflict is no failure here, because whoever has the blocks is organizing them.
        outcomes
            .retain(|outcome| !outcome.result.as_ref().is_err_and(|error| error.kind == ErrorKind::Conflict));
        let mut fields = convert_outcomes(py, report.table_version.0, &outcomes)?;
        let has_committed =
            !report.global_index_changes.is_empty() || outcomes.iter().any(|outcome| outcome.result.is_ok());
        let error = Client::select_error(outcomes.iter().filter_map(|outcome| outcome.result.as_ref().err()));
        if let Some(error) = error.filter(|_| has_committed) {
            fields.error = Some(create_exception(py, &create_incomplete_pass_error(error))?);
        }
        Ok((fields, advice))
    }

    /// The fields of `restow.OrganizeTotals`, in order.
    fn get_organize_totals(&self) -> CallResult<[u64; 7]> {
        let totals = self.get_client(None)?.get_organize_totals();
        Ok([
            totals.review_count,
            totals.commit_count,
            totals.conflict_count,
            totals.failure_count,
            totals.rows_rewritten,
            totals.bytes_written,
            totals.bytes_wasted,
        ])
    }
}
