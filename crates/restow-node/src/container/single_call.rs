//! Opens, stages and commits an append of one small block in a single call, which saves the client two round trips and
//! a connection.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use restow_protocol::messages::append_stages::{AppendStage, StageTimer};
use restow_protocol::messages::container::{
    AppendUpload, CommitAppend, CommitAppendResponse, CommitUpload, MAX_SINGLE_BLOCK_BYTES, OpenUpload,
    OpenUploadResponse, UploadPurpose, WriteBlock,
};
use restow_protocol::{Authenticated, Caller, HandlerError};
use restow_types::{BlockId, Error};
use tokio::time::timeout;

use super::ContainerService;
use super::commit::{UploadGuard, commit_and_publish};
use super::staging::{admit_upload, handle_write_block};

/// Longer than the commit of an append that fills the container. The call holds its block in memory and cannot be
/// cancelled, so a longer wait belongs in `OpenUpload`.
const MAX_WAIT: Duration = Duration::from_millis(300);

pub(super) async fn handle_commit_append(
    service: Arc<ContainerService>,
    Authenticated { caller, request }: Authenticated<CommitAppend>,
    block: Bytes,
) -> Result<(CommitAppendResponse, Bytes), HandlerError> {
    let CommitAppend { upload, name_version, statement_digest, change } = request;
    let mut timer = StageTimer::default();
    let upload = match upload {
        AppendUpload::Staged(upload) => upload,
        AppendUpload::SingleBlock(opening) => {
            match stage_single_block(&service, &caller, opening, block, &mut timer).await? {
                Ok(upload) => upload,
                Err(response) => return Ok((response, Bytes::new())),
            }
        }
    };
    let key = upload.key;
    let commit = commit_and_publish(
        &service,
        caller,
        upload,
        Some(name_version),
        statement_digest,
        change,
        &mut timer,
    )
    .await?;
    if commit.is_none() {
        service.wait_for_published_seal(key).await;
    }
    let stages = timer.trace.stages;
    let response = commit
        .map_or(CommitAppendResponse::Sealed, |commit| CommitAppendResponse::Committed { commit, stages });
    Ok((response, Bytes::new()))
}

/// Returns the upload to commit, or else the response.
async fn stage_single_block(
    service: &Arc<ContainerService>,
    caller: &Arc<Caller>,
    opening: OpenUpload,
    block: Bytes,
    timer: &mut StageTimer,
) -> Result<Result<CommitUpload, CommitAppendResponse>, HandlerError> {
    if !matches!(opening.purpose, UploadPurpose::Append(_)) || block.len() > MAX_SINGLE_BLOCK_BYTES {
        let message = format!(
            "a single call takes only an append of at most {MAX_SINGLE_BLOCK_BYTES} bytes; open an upload"
        );
        return Err(Error::invalid_input(message).into());
    }
    let key = opening.key;
    let leadership = service.get_leadership(key).await?;
    // A repeated request gets an upload of its own, and the commit id tells that it is one.
    let request = OpenUpload { request_id: rand::random(), ..opening };
    let open_upload = admit_upload(service, Authenticated { caller: caller.clone(), request });
    let upload = match timeout(MAX_WAIT, open_upload).await.ok().transpose()? {
        Some(OpenUploadResponse::Opened(upload)) => upload,
        Some(OpenUploadResponse::Sealed) => {
            drop(block);
            service.wait_for_published_seal(key).await;
            return Ok(Err(CommitAppendResponse::Sealed));
        }
        _ => return Ok(Err(CommitAppendResponse::NotAdmitted)),
    };
    timer.finish_stage(AppendStage::Admission);

    let guard = UploadGuard { leadership: &leadership, upload };
    let block_id = BlockId { upload, index: 0 };
    let request = WriteBlock { key, block: block_id, preceding_row_count: 0, covered_blocks: Vec::new() };
    handle_write_block(service.clone(), Authenticated { caller: caller.clone(), request }, block).await?;
    std::mem::forget(guard);
    timer.finish_stage(AppendStage::Staging);
    Ok(Ok(CommitUpload { key, upload, block_count: 1, removed_blocks: Vec::new() }))
}
