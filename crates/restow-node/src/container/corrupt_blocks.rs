//! Copies a committed block that is corrupt on every replica, so that its container is still repaired and moved.
//!
//! The copy keeps the checksum of the intact bytes. So it is reported like the others, its intact columns stay readable,
//! and an intact copy can still replace it.

use std::sync::Arc;

use bytes::Bytes;
use restow_format::ContainerFile;
use restow_protocol::messages::directory::ListContainers;
use restow_protocol::messages::recovery::{BlockCondition, FetchCorruptBlock, FindLostBlocks, LostBlock};
use restow_types::{BlockId, Error, ErrorKind, NodeId, Result};

use super::replica::ReplicaStorage;
use super::workers::run_blocking;
use super::{ContainerReplica, ContainerService};

impl ContainerReplica {
    /// Fails unless every holder that the operator has not declared lost answers, and none has an intact copy.
    pub(super) async fn copy_corrupt_block(&self, id: BlockId) -> Result<()> {
        let node = &self.shared.node;
        let directory = node.call_directory(&ListContainers { table: self.key.table }).await?;
        let mut peers =
            directory.placements.get(&self.key.container).map(|it| it.list_holders()).unwrap_or_default();
        peers.retain(|peer| *peer != node.id && !directory.lost_nodes.contains(peer));
        let copy = match self.fetch_best_copy(id, &peers).await? {
            (BlockCondition::Corrupt { checksum }, bytes) => Some((checksum, bytes)),
            (BlockCondition::Missing, _) => None,
            (BlockCondition::Intact, _) => {
                return Err(Error::unavailable("another replica has an intact copy"));
            }
            // The errors may still end, and a move would delete that copy. Only a forced recovery gives it up.
            (BlockCondition::Unreadable, _) => {
                return Err(Error::unavailable("another replica's copy gives I/O errors"));
            }
        };
        // A committed block that every replica has lost becomes a corrupt one, so that the others can be copied.
        let fingerprint = self.storage.state.read().find_fingerprint(id);
        let is_holder =
            directory.placements.get(&self.key.container).is_some_and(|it| it.replicas.contains(&node.id));
        let create_placeholder = || {
            let bytes = vec![0; fingerprint.filter(|_| is_holder)?.length as usize];
            Some((ContainerFile::UNKNOWN_CHECKSUM, bytes.into()))
        };
        let (checksum, bytes) = copy
            .or_else(create_placeholder)
            .ok_or_else(|| Error::corruption("no replica has committed the block"))?;
        let storage = self.storage.clone();
        run_blocking(move || storage.file.store_corrupt_block(id, &bytes, checksum)).await?;
        tracing::error!("{}: copied block {id}, which is corrupt on every replica", self.key);
        self.storage.suspect_blocks.add_block(id);
        Ok(())
    }

    /// Fails if one of `nodes` does not answer, unless another one has an intact copy.
    async fn fetch_best_copy(&self, id: BlockId, nodes: &[NodeId]) -> Result<(BlockCondition, Bytes)> {
        let request = FetchCorruptBlock { key: self.key, block: id };
        let mut best_copy = (BlockCondition::Missing, Bytes::new());
        let mut failure = None;
        for node in nodes {
            let result = self.shared.node.pool.call_with_payload(*node, &request, Bytes::new()).await;
            let Ok(copy) = result.map_err(|error| failure = Some(error)) else { continue };
            match (&copy.0, &best_copy.0) {
                (BlockCondition::Intact, _) => return Ok(copy),
                (BlockCondition::Missing, _) | (_, BlockCondition::Unreadable) => {}
                (
                    BlockCondition::Corrupt { checksum: ContainerFile::UNKNOWN_CHECKSUM },
                    BlockCondition::Corrupt { .. },
                ) => {}
                (BlockCondition::Corrupt { .. } | BlockCondition::Unreadable, _) => best_copy = copy,
            }
        }
        failure.map_or(Ok(best_copy), |error| Err(error.into()))
    }
}

pub(super) async fn handle_find_lost_blocks(
    service: Arc<ContainerService>,
    FindLostBlocks { key, holders }: FindLostBlocks,
) -> Result<Vec<LostBlock>> {
    let replica = service.get_replica(key)?;
    let manifest = replica.get_latest_manifest()?;
    let data_blocks = manifest.iter_data_blocks();
    let mut blocks = Vec::from_iter(
        data_blocks.map(|(block, data)| LostBlock { id: block.id, row_count: data.statistics.row_count }),
    );
    blocks.extend(
        replica
            .storage
            .state
            .read()
            .get_deletion_blocks()
            .iter()
            .map(|block| LostBlock { id: block.id, row_count: 0 }),
    );
    let is_live = |id| {
        let state = replica.storage.state.read();
        state.get_block(id).is_some_and(|entry| entry.removed_at.is_none())
            || state.find_deletion_block(id).is_some()
    };
    let mut lost_blocks = Vec::new();
    for block in blocks {
        let stored = replica.storage.file.get_block(block.id);
        if !run_blocking(move || Ok(stored.is_some_and(|stored| stored.read_all().is_ok()))).await?
            && !matches!(replica.fetch_best_copy(block.id, &holders).await?.0, BlockCondition::Intact)
            // Every replica may have collected it meanwhile.
            && is_live(block.id)
        {
            lost_blocks.push(block);
        }
    }
    Ok(lost_blocks)
}

pub(super) async fn handle_fetch_corrupt_block(
    service: Arc<ContainerService>,
    FetchCorruptBlock { key, block: id }: FetchCorruptBlock,
    _payload: Bytes,
) -> Result<(BlockCondition, Bytes)> {
    let storage = service.get_replica(key)?.storage.clone();
    let reader = storage.clone();
    let result = run_blocking(move || reader.read_copy(id)).await;
    let error = match result {
        Err(error) if error.kind == ErrorKind::Corruption => error,
        Ok((BlockCondition::Intact, _)) => {
            storage.suspect_blocks.record_read(id, true);
            return result;
        }
        result => return result,
    };
    // An I/O error says nothing about the bytes.
    let error_duration = storage.suspect_blocks.record_read(id, false);
    let node = &service.shared.node;
    let repair_delay = node.config.repair_delay;
    if error_duration < repair_delay {
        return Err(Error::unavailable(format!(
            "node {:?}: {}; repair the disk, or give the block up by repeating the command once the errors, which \
             began {error_duration:.0?} ago, have lasted {repair_delay:?}",
            node.pool.get_node_name(node.id),
            error.message
        )));
    }
    service.check_other_files().await?;
    Ok((BlockCondition::Unreadable, Bytes::new()))
}

impl ReplicaStorage {
    /// Fails with `Corruption` after an I/O error.
    fn read_copy(&self, id: BlockId) -> Result<(BlockCondition, Bytes)> {
        let Some(block) = self.file.get_block(id) else {
            return Ok((BlockCondition::Missing, Bytes::new()));
        };
        let (bytes, checksum) = block.read_unchecked()?;
        Ok(match checksum {
            None => (BlockCondition::Intact, Bytes::new()),
            // A corrupt copy must not let an entry commit (invariant I1).
            Some(_) if self.state.read().find_fingerprint(id).is_none() => {
                (BlockCondition::Missing, Bytes::new())
            }
            Some(checksum) => (BlockCondition::Corrupt { checksum }, bytes),
        })
    }
}
