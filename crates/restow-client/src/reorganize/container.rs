//! The block-level API: read the blocks of one container version, write new ones, and commit.

use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use restow_format::EncodedBlock;
use restow_rewrite::{BlockSink, ContainerView};
use restow_scheduler::{Priority, WorkerPool, get_core_count};
use restow_types::{BlockId, ContainerId, ContainerVersion, Error, Manifest, Result};
use tokio::sync::{mpsc, oneshot};

use super::cancellable_store::CancellableStore;
use crate::{Client, OpenOutcome, Receipt, RemoteBlockStore, ReorganizationRequest, TableSnapshot, Upload};

/// Rewrites yield to this process's appends and queries, and to nodes on the same machine. Callers bound their number.
static REWRITE_THREADS: LazyLock<WorkerPool> =
    LazyLock::new(|| WorkerPool::new("rewrite", Priority::Low, 512));
/// For the rewrites beyond half of the cores. Nice values add up: ten threads of the pool above weigh as much as an
/// append's.
static SURPLUS_REWRITE_THREADS: LazyLock<WorkerPool> =
    LazyLock::new(|| WorkerPool::new("surplus rewrite", Priority::Background, 512));
/// For rewrites with a deadline. Beside other busy programs, the pools above take 9 and 28 times as long as a thread of
/// normal priority, so a short rewrite would time out in every attempt.
static DEADLINE_REWRITE_THREADS: LazyLock<WorkerPool> =
    LazyLock::new(|| WorkerPool::new("timed rewrite", Priority::BelowNormal, 512));
/// For rewrites that start at most `NEAR_DEADLINE` before their deadline. On a saturated host, the pool above needs 15 s
/// for 0.5 s of CPU time, and a thread cannot raise its priority once it is late.
static URGENT_REWRITE_THREADS: LazyLock<WorkerPool> =
    LazyLock::new(|| WorkerPool::new("urgent rewrite", Priority::Normal, 512));
const NEAR_DEADLINE: Duration = Duration::from_secs(60);

/// One version of one container. It stays readable for the version retention period after it is replaced.
#[derive(Clone)]
pub struct ContainerSnapshot {
    pub table: Arc<TableSnapshot>,
    pub id: ContainerId,
    pub manifest: Arc<Manifest>,
    store: RemoteBlockStore,
}

impl ContainerSnapshot {
    /// Reads through the view block the thread, so make them outside async tasks.
    pub fn get_view(&self) -> ContainerView<'_> {
        ContainerView { schema: &self.table.schema, manifest: &self.manifest, store: &self.store }
    }
}

#[derive(Clone, Debug)]
pub struct ContainerOutcome {
    pub container: ContainerId,
    /// The bytes uploaded, even if the commit was rejected.
    pub bytes_written: u64,
    pub result: Result<Receipt>,
}

type BlockMessage = (EncodedBlock, Vec<BlockId>, oneshot::Sender<BlockId>);

/// Hands blocks from a blocking thread to the task that owns the upload.
struct ChannelSink(mpsc::Sender<BlockMessage>);

impl BlockSink for ChannelSink {
    fn write_block(&mut self, block: EncodedBlock, covered_blocks: Vec<BlockId>) -> Result<BlockId> {
        let (id_sender, id_receiver) = oneshot::channel();
        _ = self.0.blocking_send((block, covered_blocks, id_sender));
        id_receiver.blocking_recv().map_err(|_| Error::unavailable("the upload has ended"))
    }
}

impl Client {
    /// Opens `container` at `version`, which is its version in `table` or an earlier one.
    pub async fn open_container(
        &self,
        table: &Arc<TableSnapshot>,
        container: ContainerId,
        version: ContainerVersion,
    ) -> Result<ContainerSnapshot> {
        let manifest = self.get_manifest(table, container, version).await?;
        let store = self.open_remote_store(table, container, version);
        Ok(ContainerSnapshot { table: table.clone(), id: container, manifest, store })
    }

    /// Reserves the blocks of `request`, runs `write_blocks` on a blocking thread, and commits the blocks that
    /// it wrote in place of `removed_blocks`.
    ///
    /// `write_blocks` does not run if the reservation is rejected, or if the id has already committed. The node
    /// rejects the commit unless the rows are unchanged and every index is complete (invariant I5).
    pub async fn rewrite_container(
        &self,
        base: &ContainerSnapshot,
        request: ReorganizationRequest,
        removed_blocks: Vec<BlockId>,
        write_blocks: impl FnOnce(&ContainerView, &mut dyn BlockSink) -> Result<()> + Send + 'static,
    ) -> ContainerOutcome {
        self.rewrite_container_with_hook(base, request, removed_blocks, write_blocks, || {}).await
    }

    /// Like [`Self::rewrite_container`]. Calls `before_commit` before the first request that can commit.
    pub(crate) async fn rewrite_container_with_hook(
        &self,
        base: &ContainerSnapshot,
        request: ReorganizationRequest,
        removed_blocks: Vec<BlockId>,
        write_blocks: impl FnOnce(&ContainerView, &mut dyn BlockSink) -> Result<()> + Send + 'static,
        before_commit: impl FnOnce(),
    ) -> ContainerOutcome {
        let (bytes_written, result) = match self.open_reorganization(&base.table, base.id, request).await {
            Err(error) => (0, Err(error)),
            Ok(OpenOutcome::Committed(receipt)) => (0, Ok(receipt)),
            Ok(OpenOutcome::Opened(mut upload)) => {
                let rewrite =
                    upload_blocks(self.choose_rewrite_threads(), &mut upload, base.clone(), write_blocks);
                match self.run_until_deadline(rewrite).await {
                    Ok(()) => {
                        before_commit();
                        let result = upload.commit(removed_blocks).await;
                        (upload.get_bytes_written(), result)
                    }
                    Err(error) => {
                        let bytes_written = upload.get_bytes_written();
                        upload.abort().await;
                        (bytes_written, Err(error))
                    }
                }
            }
        };
        ContainerOutcome { container: base.id, bytes_written, result }
    }

    /// Planning counts toward the deadline too.
    pub(crate) fn choose_planning_threads(&self) -> &'static WorkerPool {
        if self.get_deadline().is_some() { self.choose_rewrite_threads() } else { &REWRITE_THREADS }
    }

    pub(super) fn choose_rewrite_threads(&self) -> &'static WorkerPool {
        if let Some(deadline) = self.get_deadline() {
            let is_near = deadline <= Instant::now() + NEAR_DEADLINE;
            if is_near { &URGENT_REWRITE_THREADS } else { &DEADLINE_REWRITE_THREADS }
        } else if REWRITE_THREADS.get_backlog(&Default::default()).jobs.total < get_core_count().div_ceil(2) {
            &REWRITE_THREADS
        } else {
            &SURPLUS_REWRITE_THREADS
        }
    }
}

/// Runs `write_blocks` on one of `threads`. Once the future is dropped, its reads and writes fail.
pub(super) async fn upload_blocks(
    threads: &WorkerPool,
    upload: &mut Upload,
    base: ContainerSnapshot,
    write_blocks: impl FnOnce(&ContainerView, &mut dyn BlockSink) -> Result<()> + Send + 'static,
) -> Result<()> {
    let (sender, mut receiver) = mpsc::channel(1);
    let (store, _cancel_guard) = CancellableStore::new(base.store.clone());
    let producer = threads.run_job(move || {
        write_blocks(&ContainerView { store: &store, ..base.get_view() }, &mut ChannelSink(sender))
    });
    let consumer = async {
        while let Some((block, covered_blocks, id_sender)) = receiver.recv().await {
            _ = id_sender.send(upload.write_block(block, covered_blocks).await?);
        }
        Ok(())
    };
    // The consumer is polled first, so its error is reported and not the producer's that it causes.
    tokio::try_join!(biased; consumer, producer).map(drop)
}
