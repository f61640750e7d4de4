//! Opens uploads on the leader, and stages their blocks.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use futures::FutureExt;
use restow_format::{BlockKind, BlockOrigin, EncodedBlock, RowDigest, RowHasher, validate_data_block};
use restow_protocol::messages::container::{
    AbortUpload, MAX_DESCRIPTION_BYTES, OpenUpload, OpenUploadResponse, RenewUpload, TransferClass,
    UploadPurpose, WriteBlock,
};
use restow_protocol::{Authenticated, HandlerError};
use restow_state::container::{CommitId, CommitReceipt, SourceRange};
use restow_types::{Error, ErrorKind, MAX_CONTAINER_ROWS, Result, TableSchema, UploadId};

use super::ContainerService;
use super::append_admission::{CountGuard, RETRY_DELAY};
use super::leadership::Leadership;
use super::uploads::{AppendedRows, Author, collect_named_blocks};
use crate::convert_consensus_error;
use crate::process::disk::WriteKind;
use crate::process::metrics::metric;

/// The digest of an append is compared across nodes and restarts, so its key is fixed. A client that forges a
/// collision only gets the first receipt of its own id.
const APPEND_DIGEST_KEY: [u8; 32] = *b"restow append content digest v01";

pub(super) enum OpenOutcome {
    Opened(UploadId),
    Committed(CommitReceipt),
    Sealed,
}

pub(super) async fn handle_open_upload(
    service: Arc<ContainerService>,
    input: Authenticated<OpenUpload>,
) -> Result<OpenUploadResponse, HandlerError> {
    let key = input.request.key;
    let response = admit_upload(&service, input).await?;
    if matches!(response, OpenUploadResponse::Sealed) {
        service.wait_for_published_seal(key).await;
    }
    Ok(response)
}

pub(super) async fn admit_upload(
    service: &ContainerService,
    Authenticated { caller, request }: Authenticated<OpenUpload>,
) -> Result<OpenUploadResponse, HandlerError> {
    if request.description.len() > MAX_DESCRIPTION_BYTES {
        let length = request.description.len();
        let message = format!("description has {length} bytes and the limit is {MAX_DESCRIPTION_BYTES}");
        return Err(Error::invalid_input(message).into());
    }
    let class = get_transfer_class(&request.purpose);
    let leadership = match service.get_leadership(request.key).await {
        Err(error @ HandlerError::NotLeader { leader: None }) => {
            let rejection = service.get_replica(request.key)?.find_majority_rejection(class).await;
            return Err(rejection.map_or(error, HandlerError::from));
        }
        leadership => leadership?,
    };
    let replica = &leadership.replica;
    if let UploadPurpose::Reorganization { base_version, .. } = request.purpose {
        if !request.commit_id.is_for_reorganization() {
            let message = "commit_id is the id of an append; use CommitId::for_reorganization";
            return Err(Error::invalid_input(message).into());
        }
        replica.postpone_merge();
        // Either this leader has been deposed, or the version does not exist.
        if base_version > replica.storage.state.read().get_version() {
            replica.group.wait_for_read_barrier().await.map_err(convert_consensus_error)?;
        }
    }
    let admission = match &request.purpose {
        UploadPurpose::Append { .. }
            if request.commit_id == CommitId::FOR_MERGE || request.commit_id.is_for_reorganization() =>
        {
            let message = "commit_id is not the id of an append; use CommitId::for_append";
            return Err(Error::invalid_input(message).into());
        }
        UploadPurpose::Append(append) => {
            append.source.iter().try_for_each(SourceRange::validate)?;
            let Some(guard) = leadership.wait_for_admission(append).await else {
                return Ok(OpenUploadResponse::Busy { retry_delay: RETRY_DELAY });
            };
            Some(guard)
        }
        UploadPurpose::Reorganization { .. } => None,
    };
    let result = leadership.open_upload(request, Author::Client(caller));
    drop(admission);
    let outcome = match result {
        Ok(outcome) => outcome,
        Err(error) => {
            let error = leadership.confirm_conflict(error).await;
            return Err(leadership.hand_over_after_rejection(error, class, 0).await.into());
        }
    };
    Ok(match outcome {
        OpenOutcome::Opened(upload) => OpenUploadResponse::Opened(upload),
        OpenOutcome::Committed(receipt) => {
            OpenUploadResponse::Committed(leadership.publish_receipt(receipt).await?)
        }
        OpenOutcome::Sealed => OpenUploadResponse::Sealed,
    })
}

pub(super) async fn handle_write_block(
    service: Arc<ContainerService>,
    Authenticated { caller, request }: Authenticated<WriteBlock>,
    bytes: Bytes,
) -> Result<((), Bytes), HandlerError> {
    let leadership = service.get_leadership(request.key).await?;
    leadership.uploads.lock().check_owner(request.block.upload, &caller)?;
    let upload = leadership.uploads.lock().renew_upload(request.block.upload, Instant::now())?;
    let workers = &leadership.replica.shared.workers;
    let class = get_transfer_class(&upload.purpose);
    let block = workers.run_hash(class, bytes.len(), move || EncodedBlock::from_bytes(bytes)).await?;
    let byte_count = block.fingerprint.length;
    match leadership.stage_block(request, block).await {
        Ok(()) => Ok(((), Bytes::new())),
        Err(error) => Err(leadership.hand_over_after_rejection(error, class, byte_count).await.into()),
    }
}

pub(super) async fn handle_renew_upload(
    service: Arc<ContainerService>,
    Authenticated { caller, request }: Authenticated<RenewUpload>,
) -> Result<(), HandlerError> {
    let leadership = service.get_leadership(request.key).await?;
    let mut uploads = leadership.uploads.lock();
    uploads.check_owner(request.upload, &caller)?;
    uploads.renew_upload(request.upload, Instant::now())?;
    Ok(())
}

pub(super) async fn handle_abort_upload(
    service: Arc<ContainerService>,
    Authenticated { caller, request }: Authenticated<AbortUpload>,
) -> Result<(), HandlerError> {
    let leadership = service.get_leadership(request.key).await?;
    let mut uploads = leadership.uploads.lock();
    uploads.check_owner(request.upload, &caller)?;
    uploads.abort_upload(request.upload);
    Ok(())
}

impl Leadership {
    pub fn open_upload(&self, request: OpenUpload, author: Author) -> Result<OpenOutcome> {
        let named_blocks = match &request.purpose {
            UploadPurpose::Append { .. } => BTreeSet::new(),
            UploadPurpose::Reorganization { reserved_blocks, .. } => collect_named_blocks(reserved_blocks)?,
        };
        // A winner releases its reservation after its commit is applied. With this lock held, a conflicting commit thus
        // sees the reservation or the commit.
        let mut uploads = self.uploads.lock();
        let state = self.replica.storage.state.read();
        let (write_kind, reserved_blocks) = match &request.purpose {
            UploadPurpose::Append { .. } if state.is_sealed() || self.early_seal.initialized() => {
                return Ok(OpenOutcome::Sealed);
            }
            UploadPurpose::Append { .. } => {
                self.backlog.check_capacity().map_err(|error| error.with_context(self.replica.key))?;
                (WriteKind::Append, BTreeSet::new())
            }
            UploadPurpose::Reorganization { request_digest, base_version, .. } => {
                if let Some(receipt) = state.find_receipt(request.commit_id, *request_digest)? {
                    return Ok(OpenOutcome::Committed(receipt));
                }
                let touched_blocks = state.check_reorganization(named_blocks, *base_version)?;
                // A merge rewrites each row a bounded number of times, and queries depend on it.
                if matches!(author, Author::Client(_)) {
                    self.replica.check_retained_garbage(&state)?;
                }
                (WriteKind::Reorganization, touched_blocks)
            }
        };
        let reserved_entries = reserved_blocks.iter().filter_map(|id| state.get_block(*id));
        let expected_bytes = reserved_entries.map(|entry| entry.descriptor.fingerprint.length).sum();
        drop(state);
        self.replica.check_disk(write_kind, expected_bytes)?;
        let upload = uploads.open_upload(request, author, reserved_blocks, Instant::now())?;
        self.has_opened_upload.notify_one();
        Ok(OpenOutcome::Opened(upload))
    }

    /// Syncs the block here and on a follower. A block of an append is validated meanwhile; the blocks of a
    /// reorganization are verified together when it commits.
    pub async fn stage_block(&self, request: WriteBlock, block: EncodedBlock) -> Result<()> {
        let id = request.block;
        let preceding_row_count = request.preceding_row_count;
        let upload = self.uploads.lock().renew_upload(id.upload, Instant::now())?;
        let (write_kind, append_schema) = match &upload.purpose {
            UploadPurpose::Append { .. } if !request.covered_blocks.is_empty() => {
                return Err(Error::invalid_input(
                    "covered_blocks is not empty, but an append takes only data blocks",
                ));
            }
            UploadPurpose::Append(append) => {
                self.admission.record_block(append, block.fingerprint.length);
                (WriteKind::Append, Some(self.replica.get_schema_with_columns(append.column_count).await?))
            }
            UploadPurpose::Reorganization { .. } => (WriteKind::Reorganization, None),
        };
        self.replica.check_disk(write_kind, block.fingerprint.length)?;
        self.uploads.lock().register_block(request, block.fingerprint)?;

        let class = get_transfer_class(&upload.purpose);
        let push = time_step(class, "replication", self.replica.push_block(id, &block, class));
        let store = time_step(class, "sync", self.replica.store_block(id, block.bytes.clone(), class));
        let validate = async {
            let Some(schema) = append_schema else { return Ok(None) };
            if upload.purpose.is_change() && block.get_kind()? == BlockKind::Deletions {
                let deletions = Some(self.replica.validate_deletion_block(id, block.clone()).await?);
                return Ok(Some(AppendedRows { deletions, ..AppendedRows::default() }));
            }
            let validated_block = block.clone();
            let validate = move || validate_appended_block(&validated_block, &schema, preceding_row_count);
            let result =
                time_step(class, "validation", self.replica.shared.workers.run_for_append(validate)).await;
            let rows = result.map_err(|error| error.with_context(format_args!("uploaded block {id}")))?;
            let row_positions = preceding_row_count..preceding_row_count + rows.info.statistics.row_count;
            time_step(class, "index feed", self.replica.feed_indexes(block.clone(), row_positions)).await;
            Ok(Some(rows))
        };
        let check_id = async {
            let is_first_append_block = class == TransferClass::Append && id.index == 0;
            if is_first_append_block {
                let check = self.check_staged_id(upload.commit_id, upload.purpose.get_source());
                time_step(class, "id check", check).await.map(Some)
            } else {
                Ok(None)
            }
        };
        let stage = async {
            let ((), appended_rows, push_result) = tokio::try_join!(store, validate, push.map(Ok))?;
            match push_result {
                Ok(()) => Ok((appended_rows, CountGuard::new(&self.admission.log_wait_count))),
                Err(error) => Err(self.replica.request_early_seal(error, class).await),
            }
        };
        // Failed disks can also leave the table log without a leader, and their rejection names the cause.
        let check_id = check_id.map(|result| match result {
            Err(Error { kind: ErrorKind::Unavailable, .. }) => Ok(result),
            result => result.map(Ok),
        });
        let ((appended_rows, _log_wait_guard), id_check) = tokio::try_join!(stage, check_id)?;
        let id_check = id_check?;
        let appended_rows = appended_rows.map(|rows| AppendedRows { id_check, ..rows });
        self.uploads.lock().mark_block_staged(id, appended_rows, Instant::now())
    }
}

async fn time_step<T>(class: TransferClass, name: &str, step: impl Future<Output = T>) -> T {
    let _timer = (class == TransferClass::Append).then(|| {
        metric!(
            HistogramVec,
            "restow_append_staging_seconds",
            "Steps of staging an appended block",
            step = name
        )
        .start_timer()
    });
    step.await
}

fn get_transfer_class(purpose: &UploadPurpose) -> TransferClass {
    match purpose {
        UploadPurpose::Append { .. } => TransferClass::Append,
        UploadPurpose::Reorganization { .. } => TransferClass::Reorganization,
    }
}

/// The digest covers each row's position in the append, and does not depend on where blocks end.
fn validate_appended_block(
    block: &EncodedBlock,
    schema: &TableSchema,
    preceding_row_count: u64,
) -> Result<AppendedRows> {
    if preceding_row_count >= MAX_CONTAINER_ROWS {
        return Err(Error::invalid_input(format!(
            "preceding_row_count is {preceding_row_count} and must be below {MAX_CONTAINER_ROWS}"
        )));
    }
    let hasher = RowHasher::new(APPEND_DIGEST_KEY);
    let mut digest = RowDigest::default();
    let info = validate_data_block(block, schema, BlockOrigin::Append, |zone| {
        digest += hasher.digest_zone(zone, preceding_row_count)?;
        Ok(())
    })?;
    Ok(AppendedRows { info, digest: digest.hash_sum, ..AppendedRows::default() })
}
