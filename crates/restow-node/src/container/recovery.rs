//! What a container's leader tells a table log that has lost entries.

use std::collections::BTreeMap;
use std::sync::Arc;

use restow_format::{BlockKind, DataBlockMetadata};
use restow_protocol::HandlerError;
use restow_protocol::messages::recovery::{
    AppliedContainer, ContainerStateReport, FollowSeal, ReadContainerState, ReadIdArchive,
};
use restow_state::container::AppendRecord;
use restow_state::table::ContainerPosition;
use restow_types::{BlockDescriptor, ColumnId, ColumnType, Error, ErrorKind, IndexDefinition, Result};

use super::archives::decode_archive;
use super::workers::run_blocking;
use super::{ContainerReplica, ContainerService};
use crate::convert_consensus_error;

pub(super) async fn handle_read_container_state(
    service: Arc<ContainerService>,
    request: ReadContainerState,
) -> Result<ContainerStateReport, HandlerError> {
    let ReadContainerState { key, fence_term, published_version, max_version, column_count } = request;
    let leadership = service.get_leadership(key).await?;
    let replica = leadership.replica.clone();
    replica.group.observe_fence(fence_term);
    // The recovery can adopt commits of an earlier container that the lost log had left out of such a check.
    leadership.outdate_id_checks().await?;
    replica.group.wait_for_read_barrier().await.map_err(convert_consensus_error)?;
    let (mut report, manifest) = {
        let state = replica.storage.state.read();
        let position = replica.storage.get_applied_position();
        if position.term != leadership.term || position.term < fence_term {
            return Err(Error::unavailable(format!("the leader of {key} has changed; retry")).into());
        }
        let publication = match max_version {
            Some(version) => state.describe_early_seal(version)?,
            None => state.get_publication(),
        };
        let appends = state.iter_append_records(None).filter(|append| {
            let version = append.receipt.version;
            append.receipt.container == key.container
                && published_version < version
                && version <= publication.version
        });
        let id_archives = state.get_id_archives().iter().filter(|it| it.last_version > published_version);
        let manifest = state.get_manifest(publication.version)?;
        let report = ContainerStateReport {
            appends: appends.collect(),
            publication,
            position,
            min_version: state.get_min_seal_version(replica.shared.node.config.version_retention),
            id_archives: id_archives.map(|archive| archive.id).collect(),
            lost_columns: BTreeMap::new(),
        };
        (report, manifest)
    };
    report.lost_columns =
        run_blocking(move || replica.find_later_columns(&manifest.blocks, column_count)).await?;
    Ok(report)
}

pub(super) async fn handle_read_id_archive(
    service: Arc<ContainerService>,
    ReadIdArchive { key, block: id }: ReadIdArchive,
) -> Result<Vec<AppendRecord>, HandlerError> {
    let replica = service.get_leadership(key).await?.replica.clone();
    let read_archive = move || match replica.open_stored_block(id) {
        Err(error) if error.kind == ErrorKind::VersionExpired => Ok(Vec::new()),
        block => decode_archive(&replica.storage.read_block(id, &*block?)?),
    };
    Ok(run_blocking(read_archive).await?)
}

pub(super) async fn handle_follow_seal(
    service: Arc<ContainerService>,
    FollowSeal { key }: FollowSeal,
) -> Result<(), HandlerError> {
    let leadership = service.get_leadership(key).await?;
    if leadership.replica.storage.state.read().is_sealed() {
        return Ok(());
    }
    // The table log answers with its seal, which the leader then commits.
    _ = leadership.republish_state().await;
    Err(Error::unavailable(format!("{key} has yet to follow its seal; retry")).into())
}

impl ContainerReplica {
    pub fn describe_applied_state(&self) -> AppliedContainer {
        let has_missing_blocks = self.describe_loss().is_some();
        let state = self.storage.state.read();
        AppliedContainer {
            log_position: self.storage.get_applied_position(),
            position: ContainerPosition { version: state.get_version(), row_count: state.get_row_count() },
            is_sealed: state.is_sealed(),
            has_missing_blocks,
            has_suspect_blocks: self.storage.suspect_blocks.get_report_count() > 0,
        }
    }

    /// Returns the types of the columns after the first `column_count` that `blocks` name. It reads the disk.
    fn find_later_columns(
        &self,
        blocks: &[Arc<BlockDescriptor>],
        column_count: u32,
    ) -> Result<BTreeMap<ColumnId, ColumnType>> {
        let mut columns = BTreeMap::new();
        let (data_blocks, index_blocks): (Vec<_>, Vec<_>) =
            blocks.iter().partition(|it| it.as_data().is_some());
        let mut error = None;
        for block in data_blocks.iter().chain(&index_blocks) {
            for id in block.list_columns().into_iter().filter(|id| id.0 > column_count) {
                if columns.get(&id).is_none_or(Option::is_none) {
                    let column_type = self.read_column_type(block, id);
                    columns.insert(id, column_type.map_err(|it| error = Some(it)).ok());
                }
            }
        }
        // One unreadable block does not matter if another has the column.
        let columns = columns.into_iter().map(|(id, column_type)| Some((id, column_type?)));
        columns
            .collect::<Option<_>>()
            .ok_or_else(|| error.unwrap_or_else(|| Error::internal("no block has the column")))
    }

    fn read_column_type(&self, block: &BlockDescriptor, column: ColumnId) -> Result<ColumnType> {
        // These indexes do not store the type. No data block has the column, so all its values are null.
        let kind = match block.as_index().map(|index| &index.definition) {
            Some(IndexDefinition::QuadTree { .. }) => return Ok(ColumnType::Float64),
            Some(IndexDefinition::Hash { .. }) => return Ok(ColumnType::String),
            Some(IndexDefinition::Secondary { .. }) => BlockKind::SecondaryIndex,
            Some(IndexDefinition::Covering { .. }) => BlockKind::CoveringIndex,
            None => BlockKind::Data,
        };
        let metadata =
            DataBlockMetadata::read(&*self.open_block_source(block.id)?, &block.fingerprint, kind)?;
        Ok(metadata.get_column_type(column).cloned().unwrap_or(ColumnType::String))
    }
}
