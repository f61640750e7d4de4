//! A holder's deletion blocks: validates uploaded ones, merges small ones, and serves them to scans.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use restow_format::{EncodedBlock, decode_deletion_block, list_last_row_ids};
use restow_protocol::HandlerError;
use restow_protocol::messages::change::ReadDeletions;
use restow_protocol::messages::recovery::RepeatDeletions;
use restow_state::container::{
    Change, Commit, CommitAnnotation, CommitId, CommitKind, ContainerCommand, DeletionBlock, SourceCheck,
    SourceRange,
};
use restow_state::table::{CHANGE_SOURCE, TableSnapshot};
use restow_types::{
    BlockId, ContainerId, ContainerVersion, Error, ErrorCode, ErrorKind, Result, RowIdSet, serialize,
};

use super::archives::{decode_archive, encode_archive};
use super::leadership::{Leadership, get_call_deadline};
use super::{ContainerReplica, ContainerService, run_blocking};

/// A response ends with the stored block that reaches this size.
const RESPONSE_BYTES: usize = 4 << 20;
/// A replica that lags for longer rejects, and the caller tries another.
const MAX_LAG_WAIT: Duration = Duration::from_millis(100);

pub(super) async fn handle_read_deletions(
    service: Arc<ContainerService>,
    ReadDeletions { table, manifest, first_version, mut skipped_count, lost_blocks }: ReadDeletions,
    _payload: Bytes,
) -> Result<(bool, Bytes)> {
    let replica = service.get_replica(restow_types::ContainerKey { table, container: manifest.container })?;
    replica.wait_for_manifest(manifest.version, manifest.hash, Instant::now() + MAX_LAG_WAIT).await?;
    replica.check_reads()?;
    let versions = first_version..=manifest.version;
    let has_version = |block: &&DeletionBlock| {
        block.versions.end() >= versions.start()
            && block.versions.start() <= versions.end()
            && !lost_blocks.contains(&block.id)
    };
    let blocks = Vec::from_iter(
        replica.storage.state.read().get_deletion_blocks().iter().filter(has_version).cloned(),
    );
    run_blocking(move || {
        let mut parts = Vec::new();
        let mut byte_count = 0;
        let mut blocks = blocks.iter().peekable();
        while let Some(block) = blocks.next_if(|_| byte_count < RESPONSE_BYTES) {
            if skipped_count > 0 && !block.is_merged {
                skipped_count -= 1;
                continue;
            }
            for part in replica.read_deletion_block(block)?.into_iter().filter(|it| versions.contains(&it.0))
            {
                if skipped_count > 0 {
                    skipped_count -= 1;
                } else {
                    byte_count += part.1.len();
                    parts.push(part);
                }
            }
        }
        Ok((blocks.peek().is_none(), serialize(&parts).into()))
    })
    .await
}

pub(super) async fn handle_repeat_deletions(
    service: Arc<ContainerService>,
    RepeatDeletions { key, offsets, block }: RepeatDeletions,
) -> Result<(), HandlerError> {
    let leadership = service.get_leadership(key).await?;
    let (row_ids, block) =
        run_blocking(move || Ok((decode_deletion_block(&block)?, EncodedBlock::from_bytes(block)?))).await?;
    let replica = &leadership.replica;
    let get_version = || replica.storage.state.read().get_version();
    let node = &replica.shared.node;
    let create_command = |id: BlockId| {
        let commit = Commit {
            id: CommitId::for_append(CHANGE_SOURCE, &format!("repetition/{:032x}", rand::random::<u128>())),
            content_digest: 0,
            upload: id.upload,
            kind: CommitKind::Append,
            added_blocks: Vec::new(),
            clock_ms: leadership.get_clock_ms(),
            annotation: CommitAnnotation {
                author: node.pool.get_node_name(node.id),
                description: "repeat lost deletions".to_owned(),
                unix_time_ms: SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis()
                    as u64,
            },
            change: Some(Change {
                deletion_blocks: vec![describe_deletion_block(
                    id,
                    &block,
                    list_last_row_ids(&row_ids).into_keys(),
                )],
                row_count: row_ids.len(),
            }),
        };
        let published_end = Some(offsets.start);
        let range = SourceRange { source: CHANGE_SOURCE.to_owned(), offsets };
        let source = Some(SourceCheck { range, published_end });
        // No version has had the random id.
        ContainerCommand::CommitAppend { commit: Box::new(commit), checked_version: get_version(), source }
    };
    leadership.commit_archive(&block, create_command).await?;
    Ok(leadership.publish_version(get_version()).await.map(drop)?)
}

/// Describes a block that has yet to commit.
fn describe_deletion_block(
    id: BlockId,
    block: &EncodedBlock,
    targets: impl Iterator<Item = ContainerId>,
) -> DeletionBlock {
    DeletionBlock {
        id,
        fingerprint: block.fingerprint,
        versions: ContainerVersion(0)..=ContainerVersion(0),
        targets: RowIdSet::for_containers(targets),
        is_merged: false,
    }
}

/// Returns the uploaded blocks that `block` is or contains, given its stored `bytes`.
pub(crate) fn unpack_deletion_block(
    block: &DeletionBlock,
    bytes: Bytes,
) -> Result<Vec<(ContainerVersion, Bytes)>> {
    if block.is_merged { decode_archive(&bytes) } else { Ok(vec![(*block.versions.start(), bytes)]) }
}

impl ContainerReplica {
    /// See [`unpack_deletion_block`]. It reads the disk.
    fn read_deletion_block(&self, block: &DeletionBlock) -> Result<Vec<(ContainerVersion, Bytes)>> {
        let bytes =
            self.open_stored_block(block.id).and_then(|stored| self.storage.read_block(block.id, &stored));
        let bytes = bytes.map_err(|error| match error.kind {
            ErrorKind::VersionExpired => {
                Error::unavailable(format!("block {} has been merged; retry", block.id))
            }
            _ => error,
        })?;
        unpack_deletion_block(block, bytes)
    }

    /// Checks that `block` names only published rows, so that it cannot delete a row that is appended later.
    pub(super) async fn validate_deletion_block(
        &self,
        id: BlockId,
        block: EncodedBlock,
    ) -> Result<DeletionBlock> {
        let bytes = block.bytes.clone();
        let decode = move || Ok(list_last_row_ids(&decode_deletion_block(&bytes)?));
        let last_row_ids = self.shared.workers.run_for_append(decode).await?;
        let find_missing_row = |snapshot: &TableSnapshot| {
            let is_published = |container: ContainerId, row_id: u64| {
                let offset = row_id - container.get_first_row_id() as u64;
                snapshot
                    .get_container(container)
                    .is_some_and(|entry| offset < entry.publication.get_next_offset())
            };
            last_row_ids
                .iter()
                .find(|(container, row_id)| !is_published(**container, **row_id))
                .map(|it| *it.1)
        };
        let handle = self.shared.node.versions.get_handle(self.key.table);
        if handle.get_cached_snapshot().is_none_or(|snapshot| find_missing_row(&snapshot).is_some())
            && let Some(row_id) = find_missing_row(&*handle.read_snapshot(get_call_deadline()).await?)
        {
            return Err(Error::conflict(format!(
                "conflict: the table has no row with _row_id {row_id}, or it has expired since the statement read it; \
                 run the statement again"
            )).with_code(ErrorCode::DeletionsExpired));
        }
        Ok(describe_deletion_block(id, &block, last_row_ids.into_keys()))
    }
}

impl Leadership {
    /// Bounds the state, the file's metadata and the reads of a new node, at any rate of changes.
    pub async fn merge_deletion_blocks(&self) {
        loop {
            self.replica.storage.wait_for_state(|state| state.plan_deletion_merge().is_some()).await;
            self.retry_step("merge deletion blocks", || self.write_merged_deletions()).await;
        }
    }

    async fn write_merged_deletions(&self) -> Result<()> {
        let blocks = self.replica.storage.state.read().plan_deletion_merge().unwrap_or_default().to_vec();
        let (Some(first), Some(last)) = (blocks.first(), blocks.last()) else { return Ok(()) };
        let versions = *first.versions.start()..=*last.versions.end();
        // A seal can discard a version until it is published.
        self.publish_version(*versions.end()).await?;
        let targets = blocks.iter().map(|block| &block.targets).collect();
        let replaced_blocks = blocks.iter().map(|block| block.id).collect();
        let replica = self.replica.clone();
        let archive = run_blocking(move || {
            let parts = blocks.iter().map(|block| replica.read_deletion_block(block));
            encode_archive(&parts.collect::<Result<Vec<_>>>()?.concat())
        })
        .await?;
        self.commit_archive(&archive, |id| {
            let block =
                DeletionBlock { id, fingerprint: archive.fingerprint, versions, targets, is_merged: true };
            ContainerCommand::MergeDeletions { block, replaced_blocks }
        })
        .await
    }
}
