//! The block-level write API: open an upload, write blocks, commit.
//!
//! An upload outlives failovers, expiry and seals by sending its blocks again under the same commit id, which
//! commits at most once (invariant I6).

mod attempt;
mod backlog;
mod change;
mod seal_watch;
mod shared_polls;
mod single_call;
mod spool;
mod stream_queue;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use restow_format::{BlockKind, DataBlockReader, EncodedBlock};
use restow_protocol::messages::append_stages::{AppendStage, StageTimer};
use restow_protocol::messages::container::{
    AppendPurpose, AppendSize, AppendUpload, ChangeCommit, CommitAppend, CommitAppendResponse, CommitUpload,
    CommitUploadResponse, DeferSeal, MAX_DESCRIPTION_BYTES, OpenUpload, OpenUploadResponse, PublishedCommit,
    UploadPurpose,
};
use restow_protocol::messages::exchange::BlockSource;
use restow_protocol::{Backoff, CallError};
use restow_types::container::{CommitId, Rejection, SourceRange};
use restow_types::table::{ContainerEntry, hash_routing_key};
use restow_types::{
    BlockId, ContainerId, ContainerKey, ContainerVersion, Error, ErrorCode, ErrorKind, GroupId, Result,
    TableId, TableVersion, UploadId,
};

use self::attempt::{Attempt, wait_for_other_leader};
pub(crate) use self::backlog::{BacklogEntry, Backlogs};
pub(crate) use self::seal_watch::SealCheckPacer;
use self::seal_watch::SealWatch;
pub(crate) use self::shared_polls::SharedPolls;
use self::spool::{Spool, SpooledBytes};
pub(crate) use self::stream_queue::StreamQueues;
use self::stream_queue::StreamTurn;
use crate::change::{ChangeTurn, MergeKeys};
use crate::{Client, TableSnapshot};

const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(1), Duration::from_millis(200));
/// An append that has lost this many attempts of at least `SLOW_ATTEMPT_TIME` to seals may never outpace the other
/// appends. It then spools the rest of its input, and has the leader defer the seal while it sends everything.
const MAX_SLOW_ATTEMPT_COUNT: u32 = 2;
const SLOW_ATTEMPT_TIME: Duration = Duration::from_millis(400);
/// The same for attempts of any duration. It is higher because a short append also loses attempts by chance.
const MAX_SEALED_ATTEMPT_COUNT: u32 = 8;

/// A commit that is saved and visible to every later query. A retry returns the same receipt, except for
/// `bytes_written`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Receipt {
    /// The first table version that includes the commit.
    pub version: TableVersion,
    pub container: ContainerId,
    pub container_version: ContainerVersion,
    /// The rows appended, changed or rewritten.
    pub row_count: u64,
    /// The bytes that this call uploaded, repeated uploads included.
    pub bytes_written: u64,
}

impl Receipt {
    pub(crate) fn new(
        PublishedCommit { receipt, table_version }: PublishedCommit,
        bytes_written: u64,
    ) -> Self {
        Self {
            version: table_version,
            container: receipt.container,
            container_version: receipt.version,
            row_count: receipt.row_count,
            bytes_written,
        }
    }
}

#[derive(Clone, Debug)]
pub struct ReorganizationRequest {
    /// A retry with the same id and `request_digest` returns the first receipt.
    pub id: String,
    /// Identifies what was requested. The same id with another digest is an error.
    pub request_digest: u128,
    /// The container version that the reorganization was planned against.
    pub base_version: ContainerVersion,
    /// The blocks that it removes or indexes. An empty list bypasses reservations: a conflict then shows only
    /// at the commit, after the upload.
    pub reserved_blocks: Vec<BlockId>,
    /// Shown in the history.
    pub description: String,
}

pub enum OpenOutcome {
    Opened(Box<Upload>),
    /// An earlier attempt with this id has committed.
    Committed(Receipt),
}

enum Target {
    /// The open container of the stream that this routing key selects.
    Stream(String),
    Container(ContainerId),
}

struct PendingBlock {
    /// They are empty if the leader copies the block from `source`.
    bytes: SpooledBytes,
    source: Option<(BlockSource, AppendSize)>,
    preceding_row_count: u64,
    covered_blocks: Vec<BlockId>,
}

enum Step<'a> {
    /// Commits an upload that has not opened, or leaves it so.
    SingleCall,
    /// Like `SendBlocks`, after the client's earlier appends to the stream.
    Open,
    SendBlocks,
    Commit {
        removed_blocks: &'a [BlockId],
    },
}

/// What the caller may still do with an upload.
enum Phase {
    Writing,
    /// A write has failed or was cancelled, or the upload was aborted. The caller cannot know which blocks it holds.
    Abandoned,
    /// Only this commit may be repeated.
    Committing {
        removed_blocks: Vec<BlockId>,
    },
}

/// An append or a reorganization in progress. It renews itself until it is committed, aborted or dropped.
pub struct Upload {
    client: Client,
    /// That of an append to a stream can be an append view.
    snapshot: Arc<TableSnapshot>,
    /// That of the first snapshot, which the table's name led to.
    name_version: TableVersion,
    target: Target,
    commit_id: CommitId,
    /// See [`CommitAppend::statement_digest`].
    pub(crate) statement_digest: Option<u128>,
    /// A change sets both before its commit.
    change: Option<ChangeCommit>,
    change_turn: Option<ChangeTurn>,
    /// Present for an append that merges, until its commit.
    pub(crate) merge_keys: Option<Box<MergeKeys>>,
    purpose: UploadPurpose,
    description: String,
    phase: Phase,
    spool: Spool,
    blocks: Vec<PendingBlock>,
    /// Of the blocks of an append.
    appended_size: AppendSize,
    pub(crate) backlog_entry: Option<BacklogEntry>,
    pub(crate) timer: StageTimer,
    /// Until then, `write_block` only keeps its block.
    has_opened: bool,
    single_call_count: u32,
    attempt: Option<Attempt>,
    /// The first attempt's id, which the block ids given to the caller contain.
    original_upload: Option<UploadId>,
    /// The container that last rejected the append because it is sealed.
    sealed_container: Option<ContainerId>,
    slow_attempt_count: u32,
    sealed_attempt_count: u32,
    /// Whether a commit request went unanswered.
    may_be_submitted: bool,
    published: Option<PublishedCommit>,
    bytes_written: Arc<AtomicU64>,
}

impl Client {
    /// Opens an append of encoded blocks. [`Client::append`] encodes record batches.
    pub async fn open_append(
        &self,
        snapshot: &Arc<TableSnapshot>,
        id: &str,
        routing_key: &str,
    ) -> Result<Upload> {
        self.create_append(snapshot, id, routing_key, None, None).open().await
    }

    /// The caller either opens the upload, or writes one block of at most `MAX_SINGLE_BLOCK_BYTES` and commits it.
    pub(crate) fn create_append(
        &self,
        snapshot: &Arc<TableSnapshot>,
        id: &str,
        routing_key: &str,
        source: Option<SourceRange>,
        min_size: Option<AppendSize>,
    ) -> Upload {
        let column_count = snapshot.schema.count_column_ids();
        let key_hash = hash_routing_key(routing_key);
        let purpose = UploadPurpose::Append(AppendPurpose { column_count, key_hash, min_size, source });
        let target = Target::Stream(routing_key.to_owned());
        let commit_id = CommitId::for_append(routing_key, id);
        Upload::new(self, snapshot, target, commit_id, purpose, format!("append {id}"))
    }

    /// Opens an append to a container of a table that is being restored. A seal makes it fail with `Conflict`.
    pub(crate) async fn open_container_append(
        &self,
        snapshot: &Arc<TableSnapshot>,
        container: ContainerId,
        id: &str,
    ) -> Result<Upload> {
        let column_count = snapshot.schema.count_column_ids();
        let purpose = UploadPurpose::Append(AppendPurpose { column_count, ..AppendPurpose::default() });
        let target = Target::Container(container);
        let commit_id = CommitId::for_append("", id);
        Upload::new(self, snapshot, target, commit_id, purpose, format!("append {id}")).open().await
    }

    /// Reserves the blocks and opens a reorganization. Fails with `Conflict`, before any work, if another
    /// reorganization has reserved one of them or has changed it since the base version.
    pub async fn open_reorganization(
        &self,
        snapshot: &Arc<TableSnapshot>,
        container: ContainerId,
        request: ReorganizationRequest,
    ) -> Result<OpenOutcome> {
        let ReorganizationRequest { id, request_digest, base_version, reserved_blocks, description } =
            request;
        let purpose = UploadPurpose::Reorganization { request_digest, base_version, reserved_blocks };
        let target = Target::Container(container);
        let commit_id = CommitId::for_reorganization(&id);
        let upload = Upload::new(self, snapshot, target, commit_id, purpose, description).open().await?;
        Ok(upload.get_receipt().map_or_else(|| OpenOutcome::Opened(Box::new(upload)), OpenOutcome::Committed))
    }
}

impl Upload {
    fn new(
        client: &Client,
        snapshot: &Arc<TableSnapshot>,
        target: Target,
        commit_id: CommitId,
        purpose: UploadPurpose,
        mut description: String,
    ) -> Self {
        description.truncate(description.floor_char_boundary(MAX_DESCRIPTION_BYTES));
        Self {
            client: client.clone(),
            snapshot: snapshot.clone(),
            name_version: snapshot.name_version,
            target,
            commit_id,
            statement_digest: None,
            change: None,
            change_turn: None,
            merge_keys: None,
            purpose,
            description,
            phase: Phase::Writing,
            spool: Spool::default(),
            blocks: Vec::new(),
            appended_size: AppendSize::default(),
            backlog_entry: None,
            timer: StageTimer::default(),
            has_opened: false,
            single_call_count: 0,
            attempt: None,
            original_upload: None,
            sealed_container: None,
            slow_attempt_count: 0,
            sealed_attempt_count: 0,
            may_be_submitted: false,
            published: None,
            bytes_written: Arc::default(),
        }
    }

    pub(crate) async fn open(mut self) -> Result<Self> {
        self.run_step(Step::Open).await?;
        Ok(self)
    }

    pub(crate) fn has_opened(&self) -> bool {
        self.has_opened
    }

    /// Starts sending a block; a later call reports its failure. `covered_blocks` is empty for a data block.
    ///
    /// A later index block of this upload can cover the returned id. The committed id can differ.
    ///
    /// If this call fails or is cancelled, the upload cannot commit; open a new one.
    pub async fn write_block(
        &mut self,
        block: EncodedBlock,
        covered_blocks: Vec<BlockId>,
    ) -> Result<BlockId> {
        self.check_writing()?;
        self.phase = Phase::Abandoned;
        let id =
            BlockId { upload: self.original_upload.unwrap_or_default(), index: self.blocks.len() as u32 };
        let preceding_row_count = self.appended_size.row_count;
        if let UploadPurpose::Append(append) = &mut self.purpose
            && block.get_kind() != Ok(BlockKind::Deletions)
        {
            let reader = DataBlockReader::from_block(&block)
                .map_err(|error| error.with_kind(ErrorKind::InvalidInput))?;
            self.appended_size.row_count += reader.get_row_count() as u64;
            self.appended_size.byte_count += block.fingerprint.length;
            if append.min_size.is_none_or(|size| size.row_count < self.appended_size.row_count) {
                append.min_size = Some(self.appended_size);
            }
        }
        let bytes = self.spool.store_bytes(block.bytes).await?;
        self.blocks.push(PendingBlock { bytes, source: None, preceding_row_count, covered_blocks });
        if self.has_opened {
            self.run_step(Step::SendBlocks).await?;
        }
        self.phase = Phase::Writing;
        Ok(id)
    }

    /// Like [`Self::write_block`] for each of `blocks`, which the leader reads from their nodes. The append is open, and has stated
    /// their size.
    pub(crate) async fn copy_blocks(&mut self, blocks: &[(BlockSource, AppendSize)]) -> Result<()> {
        self.check_writing()?;
        self.phase = Phase::Abandoned;
        for &(source, size) in blocks {
            self.blocks.push(PendingBlock {
                bytes: SpooledBytes::InMemory(bytes::Bytes::new()),
                source: Some((source, size)),
                preceding_row_count: self.appended_size.row_count,
                covered_blocks: Vec::new(),
            });
            self.appended_size.row_count += size.row_count;
            self.appended_size.byte_count += size.byte_count;
            self.run_step(Step::SendBlocks).await?;
        }
        self.phase = Phase::Writing;
        Ok(())
    }

    fn check_writing(&self) -> Result<()> {
        let cause = match self.phase {
            Phase::Writing => return Ok(()),
            Phase::Abandoned => "this upload was aborted, or a write_block call failed or was cancelled",
            Phase::Committing { .. } => {
                "commit has been called, so the blocks and removed_blocks cannot change"
            }
        };
        Err(Error::invalid_input(format!("{cause}; open a new upload")))
    }

    /// Commits the written blocks in place of `removed_blocks`, which is empty for an append.
    ///
    /// After `OutcomeUnknown`, call it again or repeat the request with the same id. After any other error,
    /// this upload has committed nothing.
    pub async fn commit(&mut self, removed_blocks: Vec<BlockId>) -> Result<Receipt> {
        if !matches!(&self.phase, Phase::Committing { removed_blocks: earlier } if *earlier == removed_blocks)
        {
            self.check_writing()?;
            self.phase = Phase::Committing { removed_blocks: removed_blocks.clone() };
        }
        if !self.has_opened && self.published.is_none() {
            self.timer.finish_stage(AppendStage::VersionRead);
            self.run_step(Step::SingleCall).await?;
        }
        if self.published.is_none() {
            if !self.has_opened {
                self.run_step(Step::Open).await?;
            }
            self.run_step(Step::Commit { removed_blocks: &removed_blocks }).await?;
            self.timer.finish_stage(AppendStage::Upload);
        }
        self.get_receipt().ok_or_else(|| Error::internal("the commit ended without a receipt"))
    }

    /// Releases the reservation and the staged blocks. Dropping the upload does so in the background.
    pub async fn abort(&mut self) {
        if !self.may_be_submitted && self.published.is_none() {
            self.phase = Phase::Abandoned;
        }
        self.abort_attempt().await;
    }

    async fn abort_attempt(&mut self) {
        if let Some(attempt) = self.attempt.take() {
            attempt.abort().await;
        }
    }

    /// Returns the bytes that leaders have staged so far, repeated uploads included.
    pub fn get_bytes_written(&self) -> u64 {
        self.bytes_written.load(Ordering::Relaxed)
    }

    /// Returns the size of an append's blocks, each counted once.
    pub fn get_appended_bytes(&self) -> u64 {
        self.appended_size.byte_count
    }

    pub(crate) fn get_table_id(&self) -> TableId {
        self.snapshot.id
    }

    fn get_receipt(&self) -> Option<Receipt> {
        self.published.map(|published| Receipt::new(published, self.get_bytes_written()))
    }

    /// Runs `step`, with new attempts after transient failures, and gives an error its final kind.
    async fn run_step(&mut self, step: Step<'_>) -> Result<()> {
        let client = self.client.clone();
        let run_attempts = async {
            let start_time = Instant::now();
            let is_opening = matches!(step, Step::Open);
            let turn = if is_opening { self.wait_for_stream_turn().await? } else { None };
            self.has_opened |= is_opening;
            let result = self.retry_step(&step).await;
            if let Some(entry) = self.backlog_entry.as_ref().filter(|_| is_opening) {
                entry.record_wait(start_time.elapsed(), Instant::now());
            }
            result.inspect(|()| turn.iter().for_each(StreamTurn::record_progress))
        };
        let Err(error) = client.run_until_deadline(run_attempts).await else { return Ok(()) };
        let has_timed_out = client.get_deadline().is_some_and(|deadline| Instant::now() >= deadline);
        if !has_timed_out {
            self.abort_attempt().await;
        }
        self.attempt = None;
        Err(match error.kind {
            // The rows may have committed, and been read, before the drop.
            _ if self.may_be_submitted && error.is_rejection(ErrorCode::TableDropped) => error
                .with_context("the commit was submitted, and its id has ended with its table")
                .with_kind(ErrorKind::OutcomeUnknown),
            // It was found before the id was checked.
            _ if self.may_be_submitted && error.code == Some(ErrorCode::DeletionsExpired) => {
                error.with_kind(ErrorKind::OutcomeUnknown)
            }
            // These follow from the committed state, which has no commit with this id and these contents.
            ErrorKind::Conflict | ErrorKind::InvalidInput => error,
            _ if self.may_be_submitted && has_timed_out => {
                Error::outcome_unknown("timed out after the commit was submitted")
            }
            _ if self.may_be_submitted => error.with_kind(ErrorKind::OutcomeUnknown),
            ErrorKind::OutcomeUnknown => error.with_kind(ErrorKind::Unavailable),
            _ => error,
        })
    }

    async fn retry_step(&mut self, step: &Step<'_>) -> Result<()> {
        let mut retry_deadline = None;
        let mut backoff = RETRY_BACKOFF;
        let mut seal_watch = SealWatch::new(&self.client, matches!(self.target, Target::Stream(_)));
        loop {
            let previous_sealed_container = self.sealed_container;
            let error = match self.try_step(step, &mut seal_watch).await {
                Err(error) if matches!(error.kind, ErrorKind::Unavailable | ErrorKind::OutcomeUnknown) => {
                    error
                }
                Err(error) if error.get_retry_delay().is_some() => error,
                // The container was sealed, has expired and has been deleted.
                Err(error) if error.kind == ErrorKind::VersionExpired => {
                    let Target::Stream(routing_key) = &self.target else { return Err(error) };
                    let container = self.snapshot.route_append(routing_key).ok_or(error)?.definition.id;
                    self.record_seal(container)
                }
                result => return result,
            };
            self.attempt = None;
            // A seal is progress of the table, so it does not count toward giving up.
            if self.sealed_container != previous_sealed_container {
                retry_deadline = None;
                backoff.reset_delay();
                continue;
            }
            let delay = error.get_retry_delay().unwrap_or_else(|| backoff.take_delay());
            if Instant::now() + delay
                >= *retry_deadline.get_or_insert_with(|| self.client.get_call_deadline())
            {
                return Err(error);
            }
            // A container can report a seal that it cannot publish.
            let sealed_entry = self.sealed_container.and_then(|id| self.snapshot.get_container(id));
            match sealed_entry.filter(|entry| !entry.publication.is_sealed) {
                Some(entry) => {
                    let key = self.snapshot.get_container_key(entry.definition.id);
                    _ = tokio::time::timeout(delay, seal_watch.wait_for_seal(key)).await;
                }
                None => tokio::time::sleep(delay).await,
            }
        }
    }

    async fn try_step(&mut self, step: &Step<'_>, seal_watch: &mut SealWatch) -> Result<()> {
        match step {
            Step::SingleCall => return self.try_single_call(seal_watch).await,
            Step::Open | Step::SendBlocks if self.needs_seal_deferral() => return Ok(()),
            _ => {}
        }
        if self.attempt.is_none() && self.published.is_none() {
            self.open_attempt(seal_watch).await?;
        }
        let Some(attempt) = &self.attempt else { return Ok(()) };
        let replicas =
            self.snapshot.get_container(attempt.key.container).map_or(&[][..], |entry| &entry.replicas);
        let key = attempt.key;
        let new_leader =
            wait_for_other_leader(&self.client, key, attempt.leader, attempt.upload.term, replicas);
        tokio::select! {
            biased;
            result = self.continue_attempt(step) => result,
            error = new_leader => Err(error),
            () = seal_watch.wait_for_seal(key) => Err(self.record_seal(key.container)),
        }
    }

    /// Cancelling it while the commit is in flight leaves `may_be_submitted` set.
    async fn continue_attempt(&mut self, step: &Step<'_>) -> Result<()> {
        let needs_seal_deferral = self.needs_seal_deferral();
        let Some(attempt) = &mut self.attempt else { return Ok(()) };
        if needs_seal_deferral && attempt.sent_block_count == 0 {
            self.client
                .get_pool()
                .call(attempt.leader, &DeferSeal { key: attempt.key, upload: attempt.upload })
                .await?;
        }
        let original_upload = *self.original_upload.get_or_insert(attempt.upload);
        for block in &self.blocks[attempt.sent_block_count as usize..] {
            let bytes = block.bytes.load_bytes().await?;
            attempt.send_block(block, bytes, original_upload, self.bytes_written.clone()).await?;
        }
        let Step::Commit { removed_blocks } = step else { return Ok(()) };
        attempt.wait_for_writes(0).await?;

        let request = CommitUpload {
            key: attempt.key,
            upload: attempt.upload,
            block_count: attempt.sent_block_count,
            removed_blocks: removed_blocks.to_vec(),
        };
        let was_submitted_earlier = std::mem::replace(&mut self.may_be_submitted, true);
        let container = request.key.container;
        let pool = self.client.get_pool();
        let result = match self.purpose {
            UploadPurpose::Append { .. } => {
                let request = CommitAppend {
                    upload: AppendUpload::Staged(request),
                    name_version: self.name_version,
                    statement_digest: self.statement_digest,
                    change: self.change,
                };
                pool.call(attempt.leader, &request).await.map(|response| match response {
                    CommitAppendResponse::Committed { commit, .. } => CommitUploadResponse::Committed(commit),
                    _ => CommitUploadResponse::Sealed,
                })
            }
            UploadPurpose::Reorganization { .. } => pool.call(attempt.leader, &request).await,
        };
        self.may_be_submitted = was_submitted_earlier || may_have_committed(&result);
        self.timer.trace.leader = Some(attempt.leader);
        let response = result?;
        let result = match response {
            CommitUploadResponse::Committed(published) => {
                self.published = Some(published);
                Ok(())
            }
            CommitUploadResponse::Sealed => Err(self.record_seal(container)),
        };
        if let Some(attempt) = self.attempt.take() {
            attempt.finish();
        }
        result
    }

    /// Sets `attempt`, or `published` if the commit id is already committed.
    async fn open_attempt(&mut self, seal_watch: &mut SealWatch) -> Result<()> {
        let container = self.find_container().await?;
        let key = self.snapshot.get_container_key(container);
        let entry = self.snapshot.get_container(container);
        let replicas = &entry.ok_or_else(|| Error::invalid_input(format!("{key} does not exist")))?.replicas;
        let request = self.create_opening(key);
        let pool = self.client.get_pool();
        let deadline = self.client.get_call_deadline();
        let response = tokio::select! {
            biased;
            result = pool.call_leader(GroupId::Container(key), replicas, &request, deadline) => Some(result?),
            () = seal_watch.wait_for_seal(key) => None,
        };
        match response {
            Some((OpenUploadResponse::Opened(upload), leader)) => {
                self.attempt = Some(Attempt::new(pool.clone(), key, leader, upload));
            }
            Some((OpenUploadResponse::Committed(published), _)) => self.published = Some(published),
            Some((OpenUploadResponse::Busy { retry_delay }, _)) => {
                return Err(Error::with_retry_delay(
                    format_args!("{key} is offered more appends than it can take"),
                    retry_delay,
                ));
            }
            Some((OpenUploadResponse::Sealed, _)) | None => return Err(self.record_seal(container)),
        }
        Ok(())
    }

    fn create_opening(&self, key: ContainerKey) -> OpenUpload {
        let mut purpose = self.purpose.clone();
        // A conflicting commit's reservation would not prove that the earlier attempt has failed; only the log does.
        if self.may_be_submitted
            && let UploadPurpose::Reorganization { reserved_blocks, .. } = &mut purpose
        {
            reserved_blocks.clear();
        }
        let description = self.description.clone();
        OpenUpload { key, request_id: rand::random(), commit_id: self.commit_id, purpose, description }
    }

    fn find_stream(&self) -> Option<u32> {
        let Target::Stream(routing_key) = &self.target else { return None };
        Some(self.snapshot.route_append(routing_key).map_or(0, |it| it.stream))
    }

    fn has_queued_appends(&self) -> bool {
        let queues = &self.client.shared.stream_queues;
        self.find_stream().is_some_and(|stream| queues.has_appends(self.snapshot.id, stream))
    }

    async fn wait_for_stream_turn(&mut self) -> Result<Option<StreamTurn>> {
        let Some(stream) = self.find_stream() else { return Ok(None) };
        let queues = &self.client.shared.stream_queues;
        queues.wait_for_turn(self.snapshot.id, stream, || self.client.get_call_deadline()).await.map(Some)
    }

    fn adopt_cached_view(&mut self) {
        if let Some(latest) = self.client.shared.append_views.find_cached_view(self.snapshot.id)
            && latest.lineage == self.snapshot.lineage
            && latest.version > self.snapshot.version
        {
            self.snapshot = latest;
        }
    }

    /// Returns the container to upload to, refreshing the snapshot if that container is sealed or unplaced.
    async fn find_container(&mut self) -> Result<ContainerId> {
        let routing_key = match &self.target {
            Target::Container(container) if self.sealed_container == Some(*container) => {
                return Err(Error::conflict(format!("container {container} is sealed")));
            }
            Target::Container(container) => return Ok(*container),
            Target::Stream(routing_key) => routing_key,
        };
        let routing_key = routing_key.clone();
        let entry = self.find_open_container(&routing_key).await?;
        let entry = entry.ok_or_else(|| {
            Error::unavailable("the successor of a sealed container is not open yet; retry")
        })?;
        Ok(entry.definition.id)
    }

    async fn find_open_container(&mut self, routing_key: &str) -> Result<Option<Arc<ContainerEntry>>> {
        let sealed_container = self.sealed_container;
        let find_entry = |snapshot: &TableSnapshot| {
            let entry = snapshot.route_append(routing_key)?;
            (Some(entry.definition.id) != sealed_container && !entry.replicas.is_empty())
                .then(|| entry.clone())
        };
        self.adopt_cached_view();
        if find_entry(&self.snapshot).is_none() {
            self.snapshot = self.client.refresh_append_view(self.snapshot.id).await?;
        }
        Ok(find_entry(&self.snapshot))
    }

    fn needs_seal_deferral(&self) -> bool {
        self.slow_attempt_count >= MAX_SLOW_ATTEMPT_COUNT
            || self.sealed_attempt_count >= MAX_SEALED_ATTEMPT_COUNT
    }

    fn record_seal(&mut self, container: ContainerId) -> Error {
        if let Some(attempt) = &self.attempt {
            self.sealed_attempt_count += 1;
            self.slow_attempt_count += u32::from(attempt.open_time.elapsed() >= SLOW_ATTEMPT_TIME);
        }
        self.sealed_container = Some(container);
        Rejection::Sealed.into()
    }
}

fn may_have_committed<T>(result: &Result<T, CallError>) -> bool {
    match result {
        Err(CallError::Failed(error)) => {
            matches!(error.kind, ErrorKind::OutcomeUnknown | ErrorKind::Internal)
        }
        result => matches!(result, Err(CallError::ConnectionLost(_))),
    }
}
