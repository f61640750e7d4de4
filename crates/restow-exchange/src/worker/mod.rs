//! A node's side of exchanges: admits tasks, keeps their outputs, and frees both when the client's lease ends.

mod admission;
mod block_writer;
mod container_scan;
mod page_choice;
mod partition_writer;
mod stage;
mod task;

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use restow_format::{BlockStore, DeletedRows};
use restow_protocol::messages::exchange::{
    ChunkEntry, EXCHANGE_LEASE, ExchangeId, MAX_PARTITION_COUNT, OutputChunks, ReadExchangeOutput,
    RunExchangeTask, TaskId, TaskOutcome, UpdateExchangeLease,
};
use restow_protocol::messages::query::ScanTask;
use restow_protocol::{Authenticated, ConnectionPool, Router};
use restow_scan::{ScanCache, SpillBudget};
use restow_scheduler::Priority;
use restow_sql::{SharedMemory, WorkerPlan};
use restow_types::{Error, Manifest, NodeId, Result, TableId, TokenId};
use tokio::runtime::{Handle, Runtime};
use tokio::sync::{OnceCell, watch};
use tokio::task::JoinSet;
use tokio::time::Instant;

use self::admission::{TaskQueue, TaskTime};
pub use self::block_writer::{BlockEncoder, BlockEncoderFactory};
use crate::output::{Chunk, Output, OutputSpace};
use crate::output_reader::OutputSource;

const MAX_EXCHANGE_COUNT: usize = 4096;
/// The limit of the outputs of one exchange on one node. A stage adds one, and one more after each failure.
const MAX_OUTPUT_COUNT: usize = 1024;
/// A response ends with the chunk that reaches this size.
const RESPONSE_BYTES: usize = 1 << 20;
const THREAD_STACK_BYTES: usize = 8 << 20;

pub(crate) type OpenContainer = (Arc<dyn BlockStore>, Arc<Manifest>, DeletedRows);
/// Opens a version of a container of which this node has a replica.
pub type ContainerOpener =
    Box<dyn Fn(TableId, ScanTask) -> BoxFuture<'static, Result<OpenContainer>> + Send + Sync>;

pub struct WorkerResources {
    pub node: NodeId,
    /// Authenticated as this node.
    pub pool: Arc<ConnectionPool>,
    pub open_container: ContainerOpener,
    pub create_block_encoder: BlockEncoderFactory,
    pub cache: ScanCache,
    pub thread_count: usize,
    /// Half is for the outputs of tasks, and half for their operators.
    pub memory_bytes: usize,
    pub spill_directory: PathBuf,
}

type ExchangeKey = (Option<TokenId>, ExchangeId);

struct Worker {
    resources: WorkerResources,
    exchanges: Mutex<HashMap<ExchangeKey, Arc<Exchange>>>,
    task_queue: TaskQueue,
    output_space: Arc<OutputSpace>,
    operator_memory: Arc<SharedMemory>,
    spill_budget: Arc<SpillBudget>,
    threads: Mutex<Weak<WorkerThreads>>,
}

struct Exchange {
    key: ExchangeKey,
    /// `None` once the exchange has ended.
    lease_end: watch::Sender<Option<Instant>>,
    outputs: Mutex<HashMap<TaskId, Arc<Output>>>,
    /// All stages of an exchange belong to one statement.
    plan: OnceCell<WorkerPlan>,
    threads: Arc<WorkerThreads>,
    task_time: TaskTime,
}

/// They run below interactive queries. They end with the last exchange, which returns their heaps to the allocator.
struct WorkerThreads {
    handle: Handle,
    runtime: Option<Runtime>,
}

pub fn register_worker(resources: WorkerResources, router: &mut Router) {
    let spill_budget = SpillBudget::for_node(resources.spill_directory.clone());
    let worker = Arc::new(Worker {
        exchanges: Mutex::default(),
        task_queue: TaskQueue::new(),
        output_space: OutputSpace::new(resources.memory_bytes / 2, spill_budget.clone()),
        operator_memory: SharedMemory::new(resources.memory_bytes / 2),
        spill_budget,
        threads: Mutex::default(),
        resources,
    });
    router.register_with_payload(&worker, Worker::handle_run_task);
    router.register_with_payload(&worker, |worker, request, _| worker.handle_read_output(request));
    router.register(&worker, Worker::handle_update_lease);
}

impl Worker {
    fn get_operator_bytes(&self) -> usize {
        self.resources.memory_bytes / 2
    }

    fn start_threads(&self) -> Result<Arc<WorkerThreads>> {
        let mut current = self.threads.lock();
        if let Some(threads) = current.upgrade() {
            return Ok(threads);
        }
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(self.resources.thread_count)
            .thread_name("exchange")
            .thread_stack_size(THREAD_STACK_BYTES)
            .on_thread_start(|| Priority::Background.apply_to_current_thread())
            .enable_time()
            .build()
            .map_err(|error| Error::overloaded(format!("cannot start the exchange threads: {error}")))?;
        let threads = Arc::new(WorkerThreads { handle: runtime.handle().clone(), runtime: Some(runtime) });
        *current = Arc::downgrade(&threads);
        Ok(threads)
    }

    fn open_exchange(self: &Arc<Self>, key: ExchangeKey) -> Result<Arc<Exchange>> {
        let lease_end = Some(Instant::now() + EXCHANGE_LEASE);
        let mut exchanges = self.exchanges.lock();
        if let Some(exchange) = exchanges.get(&key) {
            exchange.lease_end.send_modify(|end| *end = end.and(lease_end));
            return Ok(exchange.clone());
        }
        if exchanges.len() >= MAX_EXCHANGE_COUNT {
            return Err(Error::overloaded(format!(
                "the node has {MAX_EXCHANGE_COUNT} large queries; retry later"
            )));
        }
        let exchange = Arc::new(Exchange {
            key,
            lease_end: watch::Sender::new(lease_end),
            outputs: Mutex::default(),
            plan: OnceCell::new(),
            threads: self.start_threads()?,
            task_time: TaskTime::default(),
        });
        exchanges.insert(key, exchange.clone());
        tokio::spawn(self.clone().remove_when_ended(exchange.clone()));
        Ok(exchange)
    }

    async fn remove_when_ended(self: Arc<Self>, exchange: Arc<Exchange>) {
        let mut lease_end = exchange.lease_end.subscribe();
        loop {
            let Some(end) = *lease_end.borrow_and_update() else { break };
            if tokio::time::timeout_at(end, lease_end.changed()).await.is_err() {
                exchange.lease_end.send_replace(None);
            }
        }
        self.exchanges.lock().remove(&exchange.key);
        self.task_queue.record_exchange(&exchange.task_time);
        // Closing a large spill file takes long.
        tokio::task::spawn_blocking(move || drop(exchange));
    }

    async fn handle_update_lease(
        self: Arc<Self>,
        Authenticated { caller, request }: Authenticated<UpdateExchangeLease>,
    ) -> Result<()> {
        if let Some(exchange) = self.exchanges.lock().get(&(caller.token_id, request.exchange)) {
            let lease_end = (!request.is_ended).then(|| Instant::now() + EXCHANGE_LEASE);
            exchange.lease_end.send_modify(|end| *end = end.and(lease_end));
        }
        Ok(())
    }

    /// The transport drops this future if the client cancels the call or disconnects, which aborts the task.
    async fn handle_run_task(
        self: Arc<Self>,
        Authenticated { caller, request }: Authenticated<RunExchangeTask>,
        definition: Bytes,
    ) -> Result<(TaskOutcome, Bytes)> {
        if !(1..=MAX_PARTITION_COUNT).contains(&request.partition_count) {
            return Err(Error::invalid_input(format!(
                "partition_count is {}; it must be from 1 to {MAX_PARTITION_COUNT}",
                request.partition_count
            )));
        }
        if let Some(timeout) = request.timeout
            && let Err(error) = self.task_queue.admit_exchange(self.exchanges.lock().len(), timeout)
        {
            return Ok((TaskOutcome::Rejected(error), Bytes::new()));
        }
        let exchange = self.open_exchange((caller.token_id, request.exchange))?;
        if exchange.outputs.lock().len() >= MAX_OUTPUT_COUNT {
            return Err(Error::invalid_input(format!(
                "the query has over {MAX_OUTPUT_COUNT} tasks on one node"
            )));
        }
        let run_task = async {
            let _permit = self.task_queue.acquire_permit(&exchange.task_time).await?;
            let mut tasks = JoinSet::new();
            let task = task::run_task(self.clone(), exchange.clone(), request, definition);
            tasks.spawn_on(task, &exchange.threads.handle);
            tasks.join_next().await.expect("a task was spawned").map_err(Error::internal)?
        };
        let mut lease_end = exchange.lease_end.subscribe();
        tokio::select! {
            outcome = run_task => Ok((outcome?, Bytes::new())),
            _ = lease_end.wait_for(Option::is_none).map(drop) => Err(self.create_missing_output_error()),
        }
    }

    fn create_missing_output_error(&self) -> Error {
        let name = self.resources.pool.get_node_name(self.resources.node);
        Error::unavailable(format!("node {name} has restarted, or the query's lease on it has ended"))
    }

    async fn handle_read_output(
        self: Arc<Self>,
        Authenticated { caller, mut request }: Authenticated<ReadExchangeOutput>,
    ) -> Result<(OutputChunks, Bytes)> {
        if caller.node.is_none() {
            request.owner = caller.token_id;
        }
        self.read_local_output(&request).await
    }

    async fn read_local_output(&self, request: &ReadExchangeOutput) -> Result<(OutputChunks, Bytes)> {
        let exchange = self.exchanges.lock().get(&(request.owner, request.exchange)).cloned();
        let outputs: Option<Vec<_>> =
            exchange.filter(|_| request.tasks.len() <= MAX_OUTPUT_COUNT).and_then(|it| {
                let outputs = it.outputs.lock();
                request.tasks.iter().map(|task| outputs.get(task).cloned()).collect()
            });
        let outputs = outputs.ok_or_else(|| self.create_missing_output_error())?;
        let is_spilled = select_chunks(&outputs, request).0.iter().any(|chunk| chunk.is_spilled());
        let request = request.clone();
        let read_chunks = move || {
            let (chunks, is_last) = select_chunks(&outputs, &request);
            let parts = chunks.iter().map(|chunk| chunk.read_bytes()).collect::<Result<Vec<_>>>()?;
            let entries = chunks.iter().map(|Chunk { header, .. }| ChunkEntry {
                partition: header.partition,
                stream_index: header.stream_index,
                byte_count: header.range.len() as u64,
            });
            let payload = if let [part] = &parts[..] { part.clone() } else { parts.concat().into() };
            Ok((OutputChunks { chunks: entries.collect(), is_last }, payload))
        };
        match is_spilled {
            true => tokio::task::spawn_blocking(read_chunks).await.map_err(Error::internal)?,
            false => read_chunks(),
        }
    }
}

/// Returns the chunks of the response to `request`, and whether no other follows.
fn select_chunks<'a>(outputs: &'a [Arc<Output>], request: &ReadExchangeOutput) -> (Vec<&'a Chunk>, bool) {
    let all_chunks = outputs.iter().flat_map(|output| output.get_chunks(&request.partitions));
    let mut remaining = all_chunks.skip(request.offset as usize).peekable();
    let mut chunks = Vec::new();
    let mut byte_count = 0;
    while let Some(chunk) = remaining.next_if(|_| byte_count < RESPONSE_BYTES) {
        byte_count += chunk.header.range.len();
        chunks.push(chunk);
    }
    (chunks, remaining.peek().is_none())
}

impl OutputSource for Worker {
    fn read_output<'a>(
        &'a self,
        node: NodeId,
        request: &'a ReadExchangeOutput,
    ) -> BoxFuture<'a, Result<(OutputChunks, Bytes)>> {
        match node == self.resources.node {
            true => self.read_local_output(request).boxed(),
            false => self.resources.pool.read_output(node, request),
        }
    }
}

impl Drop for WorkerThreads {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
