//! Keeps an append that found its table by a name from being published after a rename.

use std::sync::Arc;

use restow_protocol::HandlerError;
use restow_protocol::messages::container::FenceAppends;
use restow_state::container::{CommitId, ContainerCommand};
use restow_types::{Error, ErrorKind, Result, TableVersion, UploadId};

use super::ContainerService;
use super::append_ids::IdCheck;
use super::leadership::Leadership;

pub(super) async fn handle_fence_appends(
    service: Arc<ContainerService>,
    FenceAppends { key }: FenceAppends,
) -> Result<(), HandlerError> {
    Ok(service.get_leadership(key).await?.fence_appends().await?)
}

impl Leadership {
    /// Returns a check that has the append's `name_version` or its earlier commit, and otherwise fails.
    pub async fn check_table_name(
        &self,
        id: CommitId,
        name_version: Option<TableVersion>,
        check: IdCheck,
    ) -> Result<IdCheck> {
        if name_version.is_none_or(|version| version == check.name_version) || check.append.is_some() {
            return Ok(check);
        }
        // An earlier attempt can still be committing.
        self.fence_appends().await?;
        let check = self.check_append_id(id, None).await?;
        check.append.map(|_| check).ok_or_else(|| {
            Error::invalid_input(
                "a rename of the table began during the append, which has committed nothing; append again",
            )
        })
    }

    /// Afterwards, every append is published, or cannot commit without a new id check.
    ///
    /// The entry proves that this replica still leads, so the appends of every later term check their ids later.
    async fn fence_appends(&self) -> Result<()> {
        let uploads = self.uploads.lock().add_fence();
        self.close_uploads(uploads).await?;
        let version = self.replica.storage.state.read().get_version();
        self.publish_version(version).await.map(drop)
    }

    /// Afterwards, every append of this term is in the applied state, or cannot commit without a new id check.
    pub async fn outdate_id_checks(&self) -> Result<()> {
        let uploads = self.uploads.lock().add_fence();
        if uploads.is_empty() { Ok(()) } else { self.close_uploads(uploads).await }
    }

    async fn close_uploads(&self, uploads: Vec<UploadId>) -> Result<()> {
        let outcome = self.propose_command(&ContainerCommand::CloseUploads(uploads)).await;
        outcome.map_err(|error| Error::from(error).with_kind(ErrorKind::Unavailable))??;
        Ok(())
    }
}
