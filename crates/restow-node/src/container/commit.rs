//! Verifies an upload (invariant I5), commits it and waits for its publication (invariant I1).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use restow_protocol::messages::append_stages::{AppendStage, StageTimer};
use restow_protocol::messages::container::{
    ChangeCommit, CommitUpload, CommitUploadResponse, OpenUpload, PublishedCommit, UploadPurpose,
};
use restow_protocol::{Authenticated, Caller, HandlerError};
use restow_rewrite::{ContainerView, UploadedBlock, verify_reorganization};
use restow_state::container::{
    Change, Commit, CommitAnnotation, CommitKind, CommitReceipt, ContainerCommand, DeletionBlock, Rejection,
    SourceCheck, SourceRange,
};
use restow_types::{
    BlockContent, BlockDescriptor, BlockId, ContainerVersion, ContentHash, Error, ErrorKind, Result,
    TableVersion, UploadId, serialize,
};

use super::ContainerService;
use super::leadership::Leadership;
use super::merge_backlog::MergeBacklog;
use super::uploads::{Author, StagedBlock, collect_named_blocks};
use super::workers::run_blocking;
use crate::process::metrics::metric;

/// Splitting encodes every descriptor, which for more wide blocks would delay the runtime's other tasks.
const MAX_INLINE_SPLIT_BLOCK_COUNT: u32 = 64;

/// Abandons its upload unless the commit was applied, also after a panic or a cancellation.
pub(super) struct UploadGuard<'a> {
    pub leadership: &'a Leadership,
    pub upload: UploadId,
}

impl Drop for UploadGuard<'_> {
    fn drop(&mut self) {
        self.leadership.uploads.lock().abandon_upload(self.upload);
    }
}

pub(super) async fn handle_commit_upload(
    service: Arc<ContainerService>,
    Authenticated { caller, request }: Authenticated<CommitUpload>,
) -> Result<CommitUploadResponse, HandlerError> {
    let commit =
        commit_and_publish(&service, caller, request, None, None, None, &mut StageTimer::default()).await?;
    Ok(commit.map_or(CommitUploadResponse::Sealed, CommitUploadResponse::Committed))
}

/// Returns `None` if the container is sealed.
pub(super) async fn commit_and_publish(
    service: &ContainerService,
    caller: Arc<Caller>,
    request: CommitUpload,
    name_version: Option<TableVersion>,
    statement_digest: Option<u128>,
    change: Option<ChangeCommit>,
    timer: &mut StageTimer,
) -> Result<Option<PublishedCommit>, HandlerError> {
    let leadership = service.get_leadership(request.key).await?;
    leadership.uploads.lock().check_owner(request.upload, &caller)?;
    let receipt = match leadership
        .commit_upload(request, Author::Client(caller), name_version, statement_digest, change)
        .await?
    {
        Ok(receipt) => receipt,
        Err(Rejection::Sealed) => return Ok(None),
        Err(rejection) => return Err(leadership.confirm_conflict(rejection.into()).await.into()),
    };
    timer.finish_stage(AppendStage::Commit);
    let commit = leadership.publish_receipt(receipt).await?;
    timer.finish_stage(AppendStage::Publication);
    Ok(Some(commit))
}

impl Leadership {
    /// Returns the state machine's decision. Only an error of kind `OutcomeUnknown` can leave a commit behind.
    pub async fn commit_upload(
        &self,
        request: CommitUpload,
        author: Author,
        name_version: Option<TableVersion>,
        statement_digest: Option<u128>,
        change_commit: Option<ChangeCommit>,
    ) -> Result<Result<CommitReceipt, Rejection>> {
        let CommitUpload { upload, block_count, removed_blocks, .. } = request;
        let (opening, blocks) = self.uploads.lock().start_verification(upload, block_count)?;
        let _guard = UploadGuard { leadership: self, upload };
        let blocks: Vec<_> = (0..).map(|index| BlockId { upload, index }).zip(blocks).collect();

        if change_commit.is_some() != opening.purpose.is_change() {
            return Err(Error::invalid_input(
                "change must be present exactly if the upload was opened as a change",
            ));
        }
        let mut change = None;
        let mut is_purge = false;
        let mut checked_version = None;
        let mut fence_count = None;
        let mut source_check = None;
        let (kind, content_digest, added_blocks) = match opening.purpose {
            UploadPurpose::Append { .. } if !removed_blocks.is_empty() => {
                return Err(Error::invalid_input(
                    "removed_blocks is not empty, but an append removes nothing",
                ));
            }
            UploadPurpose::Append { .. } => {
                let earlier_check =
                    blocks.first().and_then(|(_, block)| block.appended_rows.as_ref()?.id_check);
                // A follower that answered it may have lacked a rename that the client knows of.
                let earlier_check =
                    earlier_check.filter(|check| name_version.is_none_or(|it| it <= check.name_version));
                let (row_digest, added_blocks, deletion_blocks) = describe_append(blocks)?;
                change = change_commit.map(|it| Change { deletion_blocks, row_count: it.row_count });
                // The retry of a change has other offsets, and may delete other rows.
                let content_digest = statement_digest.unwrap_or(row_digest)
                    ^ change_commit.map_or(0, |it| it.key_digest.into())
                    ^ opening
                        .purpose
                        .get_source()
                        .filter(|_| change.is_none())
                        .map_or(0, compute_source_digest);
                let change_range = change_commit.map(|it| SourceRange::for_change(it.change_count));
                let source = change_range.as_ref().or(opening.purpose.get_source());
                let check = self.renew_id_check(opening.commit_id, source, earlier_check).await?;
                let check = self.check_table_name(opening.commit_id, name_version, check).await?;
                fence_count = Some(check.fence_count);
                if let Some(append) = check.append {
                    return Ok(append.get_receipt(content_digest));
                }
                // A statement runs again after a conflict, with the current schema.
                let kind = if change.is_some() { ErrorKind::Conflict } else { ErrorKind::InvalidInput };
                self.replica.check_appended_columns(&added_blocks).map_err(|error| error.with_kind(kind))?;
                checked_version = Some(check.published_version);
                source_check =
                    source.map(|range| SourceCheck { range: range.clone(), published_end: check.source_end });
                (CommitKind::Append, content_digest, added_blocks)
            }
            UploadPurpose::Reorganization { request_digest, base_version, .. } => {
                let covered_blocks = blocks.iter().flat_map(|(_, block)| &block.covered_blocks);
                let existing_blocks = covered_blocks.filter(|id| id.upload != upload);
                let named_blocks = collect_named_blocks(removed_blocks.iter().chain(existing_blocks))?;
                let find_decision =
                    || self.find_decision(&opening, request_digest, base_version, &named_blocks);
                if let Some(decision) = find_decision() {
                    return Ok(decision);
                }
                match self.verify_reorganization(removed_blocks.clone(), blocks, &author).await {
                    Ok((added, has_purged)) => {
                        is_purge = has_purged;
                        (CommitKind::Reorganization { base_version, removed_blocks }, request_digest, added)
                    }
                    // A new leader has closed the upload, so its blocks were freed while they were being read.
                    Err(_) if self.replica.storage.state.read().is_upload_closed(upload) => {
                        return Ok(Err(Rejection::UploadClosed(upload)));
                    }
                    // A conflicting commit that committed meanwhile can be the cause.
                    Err(error) => return find_decision().ok_or(error),
                }
            }
        };

        let author = match author {
            Author::Client(caller) => caller.user.to_string(),
            Author::Merge => self.replica.shared.node.pool.get_node_name(self.replica.shared.node.id),
        };
        let unix_time_ms =
            SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        let small_block_count = MergeBacklog::count_small_blocks(&added_blocks);
        let commit = Box::new(Commit {
            id: opening.commit_id,
            content_digest,
            upload,
            kind,
            added_blocks,
            clock_ms: self.get_clock_ms(),
            annotation: CommitAnnotation { author, description: opening.description.clone(), unix_time_ms },
            change,
        });
        let command = match checked_version {
            Some(checked_version) => {
                ContainerCommand::CommitAppend { commit, checked_version, source: source_check }
            }
            None if is_purge => ContainerCommand::CommitPurge(commit),
            None => ContainerCommand::Commit(commit),
        };
        let (stages, command) = match block_count <= MAX_INLINE_SPLIT_BLOCK_COUNT {
            true => command.split_commit(),
            false => run_blocking(move || Ok(command.split_commit())).await?,
        };
        for stage in stages {
            // No commit has been submitted yet.
            let outcome = self.propose_command(&stage).await.map_err(|error| match Error::from(error) {
                error if error.kind == ErrorKind::OutcomeUnknown => error.with_kind(ErrorKind::Unavailable),
                error => error,
            });
            if let Err(rejection) = outcome? {
                return Ok(Err(rejection));
            }
        }
        {
            let mut uploads = self.uploads.lock();
            if fence_count.is_some_and(|count| count != uploads.get_fence_count()) {
                return Ok(Err(Rejection::IdCheckOutdated));
            }
            uploads.start_proposal(upload)?;
        }
        let outcome = self.propose_command(&command).await?;
        self.uploads.lock().finish_upload(upload);
        if let Ok(Some(receipt)) = &outcome {
            self.record_commit(&opening.purpose, receipt.row_count);
            if checked_version.is_some() {
                self.admission.record_append(*receipt);
            }
            if checked_version.is_some() && !self.replica.shared.node.config.no_merge {
                self.backlog.add_blocks(small_block_count);
            }
        }
        outcome.transpose().ok_or_else(|| Error::internal("a commit was applied without a receipt"))
    }

    fn record_commit(&self, purpose: &UploadPurpose, row_count: u64) {
        let node = &self.replica.shared.node;
        let Ok(handle) = node.get_table(self.replica.key.table) else { return };
        // The location has the name from when the replica opened. The node may not have learned a new table's yet.
        let current_name = node.authenticator.get_table_name(self.replica.key.table);
        let table = current_name.as_deref().unwrap_or(&handle.get_location().name);
        let kind = if matches!(purpose, UploadPurpose::Append { .. }) { "append" } else { "reorganization" };
        metric!(
            IntCounterVec,
            "restow_commits_total",
            "Commits that this node led",
            table = table,
            kind = kind
        )
        .inc();
        metric!(
            IntCounterVec,
            "restow_committed_rows_total",
            "Rows of those commits",
            table = table,
            kind = kind
        )
        .inc_by(row_count);
    }

    /// Returns the outcome of a reorganization if the applied state already determines it.
    fn find_decision(
        &self,
        opening: &OpenUpload,
        request_digest: u128,
        base_version: ContainerVersion,
        named_blocks: &BTreeSet<BlockId>,
    ) -> Option<Result<CommitReceipt, Rejection>> {
        let state = self.replica.storage.state.read();
        let earlier_outcome = state.find_receipt(opening.commit_id, request_digest).transpose();
        earlier_outcome
            .or_else(|| state.check_reorganization(named_blocks.iter().copied(), base_version).err().map(Err))
    }

    /// Verifies against the latest version. Blocks are immutable, so if the commit rule accepts the
    /// reorganization, its blocks are the same at the base version, which may have expired.
    ///
    /// Returns the added blocks, and whether they can lack purged rows or dropped columns.
    async fn verify_reorganization(
        &self,
        removed_blocks: Vec<BlockId>,
        blocks: Vec<(BlockId, StagedBlock)>,
        author: &Author,
    ) -> Result<(Vec<BlockDescriptor>, bool)> {
        let replica = self.replica.clone();
        let manifest = replica.get_latest_manifest()?;
        let schema = replica.read_schema().await?;
        let byte_count = blocks.iter().map(|(_, block)| block.fingerprint.length).sum();
        let runtime = tokio::runtime::Handle::current();
        let verify = move |thread_count| {
            let open_block = |(id, block): (BlockId, StagedBlock)| {
                // The block is gone only if its upload has been closed.
                let source = replica.open_stored_block(id).map_err(|_| Rejection::UploadClosed(id.upload))?;
                Ok(UploadedBlock {
                    id,
                    fingerprint: block.fingerprint,
                    source,
                    covered_blocks: block.covered_blocks,
                })
            };
            let added_blocks = blocks.into_iter().map(open_block).collect::<Result<Vec<_>>>()?;
            let view = ContainerView { schema: &schema, manifest: &manifest, store: &*replica };
            // The commit can also remove an index implicitly, with its last covered block.
            let mut is_purge =
                manifest.blocks.iter().any(|block| block.has_any_column(&schema.dropped_columns));
            let descriptors =
                verify_reorganization(&view, &removed_blocks, &added_blocks, thread_count, || {
                    is_purge = true;
                    runtime.block_on(replica.load_purged_rows())
                })?;
            Ok((descriptors, is_purge))
        };
        let suspect_blocks = &self.replica.storage.suspect_blocks;
        let report_count = suspect_blocks.get_report_count();
        let workers = &self.replica.shared.workers;
        let result = match author {
            Author::Client(_) => workers.run_verification(byte_count, verify).await,
            Author::Merge => {
                let thread_count = workers.choose_verification_thread_count();
                self.run_merge_job(move || verify(thread_count)).await
            }
        };
        result.map_err(|error| match error.kind {
            // This replica's copy is corrupt and is being replaced, so the client's next attempt can succeed.
            ErrorKind::Corruption if suspect_blocks.get_report_count() != report_count => {
                error.with_kind(ErrorKind::Unavailable)
            }
            _ => error,
        })
    }
}

/// The same id and rows with other offsets are other contents.
fn compute_source_digest(range: &SourceRange) -> u128 {
    let hash = ContentHash::compute(&serialize(&(&range.source, range.offsets.start, range.offsets.end)));
    u128::from_le_bytes(std::array::from_fn(|index| hash.0[index]))
}

/// Returns the content digest and the descriptors of an append, whose blocks were validated when staged.
fn describe_append(
    blocks: Vec<(BlockId, StagedBlock)>,
) -> Result<(u128, Vec<BlockDescriptor>, Vec<DeletionBlock>)> {
    let mut row_count = 0;
    let mut content_digest = 0_u128;
    let mut descriptors = Vec::new();
    let mut deletion_blocks = Vec::new();
    for (id, block) in blocks {
        let rows =
            block.appended_rows.ok_or_else(|| Error::internal(format!("block {id} was not validated")))?;
        if let Some(deletions) = rows.deletions {
            deletion_blocks.push(deletions);
            continue;
        }
        if block.preceding_row_count != row_count {
            return Err(Error::invalid_input(format!(
                "block {id} has preceding_row_count {}, but the blocks before it hold {row_count} rows",
                block.preceding_row_count
            )));
        }
        row_count += rows.info.statistics.row_count;
        content_digest = content_digest.wrapping_add(rows.digest);
        descriptors.push(BlockDescriptor {
            id,
            fingerprint: block.fingerprint,
            content: BlockContent::Data(rows.info),
        });
    }
    Ok((content_digest, descriptors, deletion_blocks))
}
