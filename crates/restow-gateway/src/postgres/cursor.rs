//! A running query, whose rows a connection reads at its own pace.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt};
use restow_client::{Client, Error, Result, SqlOptions, measure_batch};
use restow_scheduler::poll_on_caller_thread;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::queries::{CallGuard, RunningQuery};
use crate::results::{READ_TIMEOUT, record_progress, split_batches};

const QUEUED_BATCH_COUNT: usize = 2;
/// A query runs on its connection's task until it exceeds one of these or needs the general planner, and then on its
/// token's threads. Waking those would double the CPU time of a small query; see journal/postgres-protocol.md.
const MAX_INLINE_STATEMENT_BYTES: usize = 16 << 10;
const MAX_INLINE_RESULT_BYTES: usize = 1 << 20;
const MAX_INLINE_TIME: Duration = Duration::from_millis(50);

/// Dropping it cancels the query.
pub(super) struct Cursor {
    pub schema: SchemaRef,
    /// The next rows.
    batches: VecDeque<RecordBatch>,
    /// `None` once the query has ended, which removes it from the list.
    producer: Option<Producer>,
}

/// A task owns the query's memory, so a cancellation frees that while nobody reads.
struct Producer {
    query: Arc<RunningQuery>,
    receiver: mpsc::Receiver<RecordBatch>,
    task: JoinSet<Result<()>>,
    _guard: CallGuard,
}

impl Cursor {
    /// Waits for the first rows. `statement_bytes` counts the text and the parameters.
    pub async fn open(
        query: Arc<RunningQuery>,
        client: Client,
        text: String,
        options: SqlOptions,
        statement_bytes: usize,
    ) -> Result<Self> {
        let (sender, mut receiver) = mpsc::channel(QUEUED_BATCH_COUNT);
        let mut produce = produce_batches(query.clone(), client, text, options, sender).boxed();
        let mut batches = VecDeque::new();
        let is_complete = statement_bytes <= MAX_INLINE_STATEMENT_BYTES
            && run_inline(&mut produce, &mut receiver, &mut batches)
                .await
                .inspect_err(|error| query.record_failure(error))?;
        let mut producer = None;
        if !is_complete {
            let mut task = JoinSet::new();
            let task_query = query.clone();
            task.spawn_on(async move { task_query.supervise_operation(produce).await }, query.get_runtime()?);
            producer = Some(Producer { _guard: query.create_call_guard(), query, receiver, task });
        }
        if batches.is_empty() {
            batches.extend(receive_batch(&mut producer).await?);
        }
        let schema = batches.front().ok_or_else(|| Error::internal("the query has sent no schema"))?.schema();
        Ok(Self { schema, batches, producer })
    }

    /// Returns `None` once the query has ended.
    pub fn get_query(&self) -> Option<Arc<RunningQuery>> {
        self.producer.as_ref().map(|producer| producer.query.clone())
    }

    /// Returns at most `max_row_count` rows, or `None` at the end. After an error, the cursor must not be used.
    pub async fn read_rows(&mut self, max_row_count: u64) -> Result<Option<RecordBatch>> {
        let batch = match self.batches.pop_front() {
            Some(batch) => Some(batch),
            None => receive_batch(&mut self.producer).await?,
        };
        Ok(batch.map(|batch| match usize::try_from(max_row_count) {
            Ok(row_count) if row_count < batch.num_rows() => {
                self.batches.push_front(batch.slice(row_count, batch.num_rows() - row_count));
                batch.slice(0, row_count)
            }
            _ => batch,
        }))
    }
}

/// Sends at least one batch, which is empty only if the result is.
async fn produce_batches(
    query: Arc<RunningQuery>,
    client: Client,
    text: String,
    options: SqlOptions,
    sender: mpsc::Sender<RecordBatch>,
) -> Result<()> {
    let result = client.sql_with_commit(&text, &options, &query.commit).await?;
    let schema = result.get_schema().clone();
    let mut batches = split_batches(record_progress(result, query)).boxed();
    let mut next = batches.try_next().await?;
    if next.is_none() {
        return send_batch(&sender, RecordBatch::new_empty(schema)).await;
    }
    while let Some(batch) = next {
        send_batch(&sender, batch).await?;
        next = batches.try_next().await?;
    }
    Ok(())
}

async fn send_batch(sender: &mpsc::Sender<RecordBatch>, batch: RecordBatch) -> Result<()> {
    let result = sender.send_timeout(batch, READ_TIMEOUT).await;
    result.map_err(|_| {
        Error::invalid_input(format!("the result was not read for {READ_TIMEOUT:?}, and was cancelled"))
    })
}

/// Returns whether `produce` has completed. If not, it must be spawned at once, since other queries can wait for a
/// version read that it has started.
async fn run_inline(
    produce: &mut BoxFuture<'static, Result<()>>,
    receiver: &mut mpsc::Receiver<RecordBatch>,
    batches: &mut VecDeque<RecordBatch>,
) -> Result<bool> {
    let mut byte_count = 0;
    let poll_query = poll_fn(|context| {
        let poll = poll_on_caller_thread(produce.as_mut(), context);
        while let Ok(batch) = receiver.try_recv() {
            byte_count += measure_batch(&batch);
            batches.push_back(batch);
        }
        match poll {
            Poll::Pending if byte_count > MAX_INLINE_RESULT_BYTES => Poll::Ready(None),
            poll => poll,
        }
    });
    let result = tokio::time::timeout(MAX_INLINE_TIME, poll_query).await.ok().flatten();
    result.transpose().map(|completion| completion.is_some())
}

async fn receive_batch(producer: &mut Option<Producer>) -> Result<Option<RecordBatch>> {
    let Some(Producer { query, receiver, task, .. }) = producer else { return Ok(None) };
    let receive = async {
        match receiver.recv().await {
            Some(batch) => Ok(Some(batch)),
            // An error or a panic also closes the channel, and must not look like the end of the result.
            None => {
                let result =
                    task.join_next().await.ok_or_else(|| Error::internal("the query has no task"))?;
                result.map_err(Error::internal)?.map(|()| None)
            }
        }
    };
    let batch = query.supervise_operation(receive).await?;
    producer.take_if(|_| batch.is_none());
    Ok(batch)
}
