//! A running statement, and the reader of its rows.

use std::future::poll_fn;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::thread::{self, ThreadId};
use std::time::Instant;

use arrow::array::{RecordBatch, RecordBatchIterator};
use arrow::datatypes::SchemaRef;
use arrow::error::ArrowError;
use futures::future::BoxFuture;
use futures::{FutureExt, TryStreamExt};
use parking_lot::Mutex;
use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::PyCapsule;
use restow_client::{SqlResult, SqlStatistics};
use restow_scheduler::leave_caller_thread;
use restow_types::{Error, Result};
use tokio::sync::{Semaphore, mpsc, oneshot};

use crate::arrow_stream::{BatchConverter, export_schema, export_stream};
use crate::error::{CallError, CallResult, get_class_name};
use crate::runtime::{ProcessLocal, Task, get_runtimes, wait_interruptibly, wait_without_signals};

/// The batches that a query may produce ahead of its reader.
const PREFETCH_BATCH_COUNT: usize = 4;

/// `Ok(None)` ends a complete result. A channel that closes without it never reads as one.
type Message = Result<Option<RecordBatch>>;

#[derive(Default)]
struct Progress {
    statistics: SqlStatistics,
    /// Why the rows are incomplete. It is kept for readers that follow a consumer of the C stream.
    error: Option<Error>,
}

struct QueryState {
    /// `None` if the statement has ended on its caller's thread.
    task: Option<Task<()>>,
    deadline: Option<Instant>,
    progress: Arc<Mutex<Progress>>,
    /// One permit for each batch that the channel has room for. A reader that keeps all rows closes it.
    prefetch: Arc<Semaphore>,
    /// Taken by the first reader.
    receiver: Mutex<Option<mpsc::UnboundedReceiver<Message>>>,
}

impl QueryState {
    fn abort_task(&self) {
        self.task.iter().for_each(Task::abort);
    }
}

#[pyclass(frozen, module = "restow._native")]
#[derive(Clone)]
pub struct Query {
    schema: SchemaRef,
    converter: BatchConverter,
    state: Arc<ProcessLocal<QueryState>>,
}

impl Query {
    /// Waits until `statement` is planned. Unless it is short, a task then goes on to read the rows.
    pub fn start(
        py: Python<'_>,
        deadline: Option<Instant>,
        statement: BoxFuture<'static, Result<SqlResult>>,
    ) -> CallResult<Self> {
        let (schema_sender, schema_receiver) = oneshot::channel();
        let (sender, receiver) = mpsc::unbounded_channel();
        let prefetch = Arc::new(Semaphore::new(PREFETCH_BATCH_COUNT));
        let progress = Arc::<Mutex<Progress>>::default();
        let operation = run_statement(statement, schema_sender, sender, prefetch.clone(), progress.clone());
        // A panic closes the channels, which the readers report.
        let operation = AssertUnwindSafe(operation).catch_unwind().map(drop).boxed();
        let runtimes = get_runtimes()?;
        let task = py.detach(|| runtimes.start_operation(operation));
        let mut state =
            QueryState { task, deadline, progress, prefetch, receiver: Mutex::new(Some(receiver)) };
        let schema = wait_interruptibly(py, schema_receiver)?.map_err(|_| create_panic_error())??;
        // A statement without columns has committed, so reading its result must not fail.
        if schema.fields().is_empty() {
            state.deadline = None;
        }
        Ok(Self {
            converter: BatchConverter::for_schema(py, &schema)?,
            schema,
            state: Arc::new(ProcessLocal::new(state)),
        })
    }
}

async fn run_statement(
    statement: BoxFuture<'static, Result<SqlResult>>,
    schema_sender: oneshot::Sender<Result<SchemaRef>>,
    sender: mpsc::UnboundedSender<Message>,
    prefetch: Arc<Semaphore>,
    progress: Arc<Mutex<Progress>>,
) {
    let mut result = match statement.await {
        Ok(result) => result,
        Err(error) => return drop(schema_sender.send(Err(error))),
    };
    progress.lock().statistics = result.get_statistics();
    _ = schema_sender.send(Ok(result.get_schema().clone()));
    loop {
        let message = result.try_next().await;
        progress.lock().statistics = result.get_statistics();
        let is_last = !matches!(message, Ok(Some(_)));
        if !is_last {
            if prefetch.available_permits() == 0 {
                leave_caller_thread().await;
            }
            _ = prefetch.acquire().await.map(|permit| permit.forget());
        }
        if sender.send(message).is_err() || is_last {
            return;
        }
    }
}

fn create_panic_error() -> Error {
    Error::internal("the query's task panicked; report the message on stderr")
}

#[pymethods]
impl Query {
    /// Fails if another reader has taken rows, which this one would silently lack.
    fn open_reader(&self) -> CallResult<QueryReader> {
        let state = self.state.get()?;
        if let Some(error) = &state.progress.lock().error {
            return Err(error.clone().into());
        }
        let receiver = state.receiver.lock().take().ok_or_else(|| {
            Error::invalid_input(
                "the result has already been read as a stream; run the query again, or call to_arrow() first \
                 to keep the rows",
            )
        })?;
        Ok(QueryReader { query: self.clone(), receiver: Some(receiver) })
    }

    /// Converts each batch while later ones arrive. The query no longer waits for its reader.
    fn read_table(&self, py: Python<'_>) -> CallResult<Py<PyAny>> {
        static CREATE_TABLE: PyOnceLock<Py<PyAny>> = PyOnceLock::new();
        let mut reader = self.open_reader()?;
        self.state.get()?.prefetch.close();
        let mut batches = Vec::new();
        while let Some(batch) = reader.read_next(py).inspect_err(|_| self.close())? {
            batches.push(batch);
        }
        let find_function =
            || PyResult::Ok(py.import("pyarrow")?.getattr("Table")?.getattr("from_batches")?.unbind());
        Ok(CREATE_TABLE
            .get_or_try_init(py, find_function)?
            .call1(py, (batches, self.converter.get_schema(py)))?)
    }

    fn export_schema<'py>(&self, py: Python<'py>) -> CallResult<Bound<'py, PyCapsule>> {
        export_schema(py, &self.schema)
    }

    /// The stream takes the rows only at its first read, since DuckDB exports one just for the schema.
    fn export_stream<'py>(&self, py: Python<'py>) -> CallResult<Bound<'py, PyCapsule>> {
        let state = self.state.get()?;
        if state.receiver.lock().is_none() || state.progress.lock().error.is_some() {
            self.open_reader()?;
        }
        let batches = ExportedRows { query: self.clone(), reader: None, thread: thread::current().id() };
        Ok(export_stream(py, RecordBatchIterator::new(batches, self.schema.clone()))?)
    }

    fn get_statistics(&self) -> CallResult<(Option<u64>, u64, u64, u64)> {
        let SqlStatistics { version, rows_scanned, rows_returned, bytes_received } =
            self.state.get()?.progress.lock().statistics;
        Ok((version.map(|version| version.0), rows_scanned, rows_returned, bytes_received))
    }

    fn close(&self) {
        let Ok(state) = self.state.get() else { return };
        if self.schema.fields().is_empty() {
            return;
        }
        let create_error = || Error::invalid_input("the query was cancelled; run it again");
        state.progress.lock().error.get_or_insert_with(create_error);
        state.abort_task();
        state.receiver.lock().take();
    }
}

/// Dropping it cancels the query.
#[pyclass(module = "restow._native")]
pub struct QueryReader {
    query: Query,
    /// `None` after the last batch.
    receiver: Option<mpsc::UnboundedReceiver<Message>>,
}

impl QueryReader {
    async fn receive_batch(&mut self) -> Message {
        let state @ QueryState { deadline, progress, prefetch, .. } = self.query.state.get()?;
        let Some(receiver) = &mut self.receiver else { return Ok(None) };
        // A task that computes without yielding notices neither its deadline nor an abort.
        let poll_message = |context: &mut Context<'_>| {
            if let Some(error) = &progress.lock().error {
                return Poll::Ready(Err(error.clone()));
            }
            match receiver.poll_recv(context) {
                Poll::Pending if deadline.is_some_and(|deadline| Instant::now() >= deadline) => {
                    state.abort_task();
                    Poll::Ready(Err(Error::unavailable("timed out; retry with a longer timeout")))
                }
                poll => poll.map(|message| message.unwrap_or_else(|| Err(create_panic_error()))),
            }
        };
        let message = poll_fn(poll_message).await;
        match message {
            Ok(Some(_)) => prefetch.add_permits(1),
            Ok(None) => self.receiver = None,
            Err(error) => return Err(progress.lock().error.get_or_insert(error).clone()),
        }
        message
    }

    /// A signal cancels the query at once, since the exception's traceback can keep the reader alive.
    fn wait_for_batch(&mut self, py: Python<'_>) -> CallResult<Option<RecordBatch>> {
        let result = wait_interruptibly(py, self.receive_batch());
        Ok(result.inspect_err(|_| self.query.close())??)
    }
}

#[pymethods]
impl QueryReader {
    fn read_next(&mut self, py: Python<'_>) -> CallResult<Option<Py<PyAny>>> {
        Ok(self.wait_for_batch(py)?.map(|batch| self.query.converter.convert_batch(py, batch)).transpose()?)
    }
}

impl Drop for QueryReader {
    fn drop(&mut self) {
        match self.query.state.get() {
            Ok(state) => state.abort_task(),
            Err(_) => std::mem::forget(self.receiver.take()),
        }
    }
}

/// The rows behind `__arrow_c_stream__`, which a consumer may read on any thread.
struct ExportedRows {
    query: Query,
    reader: Option<QueryReader>,
    /// The Python thread that exported the stream.
    thread: ThreadId,
}

impl ExportedRows {
    fn read_batch(&mut self) -> CallResult<Option<RecordBatch>> {
        let reader = match &mut self.reader {
            Some(reader) => reader,
            empty => empty.insert(self.query.open_reader()?),
        };
        // On another thread, taking the GIL could deadlock with a consumer that holds it and waits.
        if thread::current().id() == self.thread {
            return Python::attach(|py| reader.wait_for_batch(py));
        }
        Ok(wait_without_signals(reader.receive_batch())?)
    }
}

impl Iterator for ExportedRows {
    type Item = Result<RecordBatch, ArrowError>;

    fn next(&mut self) -> Option<Self::Item> {
        let batch = self.read_batch();
        let convert_error = |error| {
            let message = match error {
                CallError::Client(error) => format!("restow.{}: {error}", get_class_name(&error)),
                CallError::Python(error) => error.to_string(),
            };
            // The C interface passes a message as a C string.
            ArrowError::ExternalError(message.replace('\0', "\\0").into())
        };
        batch.map_err(convert_error).transpose()
    }
}
