//! Computes the digests by which `restow verify` compares the copies of partitions with the containers.

use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use arrow::row::{RowConverter, SortField};
use restow_format::{DataBlockReader, DeletedRows};
use restow_partition::{IndexLayout, RowExtractor, SourceBlock};
use restow_protocol::messages::index_feed::ExtractionTarget;
use restow_protocol::messages::index_verification::{DigestContainerCells, DigestPartitionCopy, RowDigest};
use restow_types::{ContainerKey, Error, KeyCell, Result, RowIdSet};
use xxhash_rust::xxh3::xxh3_64;

use super::{GlobalIndexService, PartitionCopy};

/// The wait for a replica that lags, and for a copy that lacks the latest rows.
const MAX_LAG_WAIT: Duration = Duration::from_secs(2);

impl GlobalIndexService {
    pub(super) async fn digest_container_cells(
        self: Arc<Self>,
        request: DigestContainerCells,
    ) -> Result<Vec<RowDigest>> {
        let DigestContainerCells { table, manifest: reference, row_ids, target, purged_rows } = request;
        let ExtractionTarget { axes, columns, cells } = target;
        if columns.first().is_none_or(|first| *first != restow_types::Column::for_row_id())
            || cells.iter().any(|cell| cell.0.len() != axes.len())
        {
            return Err(Error::invalid_input(
                "the target's first column must be _row_id, and each cell needs one interval for each axis",
            ));
        }
        let replica = self.containers.get_replica(ContainerKey { table, container: reference.container })?;
        let deadline = Instant::now() + MAX_LAG_WAIT;
        let manifest = replica.wait_for_manifest(reference.version, reference.hash, deadline).await?;
        let purged_rows = self.node.load_deleted_rows(table, purged_rows).await?;
        let compute_digests = move || {
            let layout = IndexLayout { axes, columns, order: None };
            let mut digests = vec![RowDigest::default(); cells.len()];
            for block in &manifest.blocks {
                let Some(data) = block.as_data() else { continue };
                let bytes = restow_format::BlockStore::open_block(replica.as_ref(), block)?;
                let source = SourceBlock {
                    reader: DataBlockReader::open(bytes, &block.fingerprint)?,
                    row_id_base: reference.container.get_first_row_id() + data.row_offset_base as i64,
                };
                add_block(&mut digests, &layout, &cells, &source, &row_ids, &purged_rows)?;
            }
            Ok(digests)
        };
        self.source_workers.run_job(compute_digests).await
    }

    pub(super) async fn digest_partition_copy(
        self: Arc<Self>,
        request: DigestPartitionCopy,
    ) -> Result<Option<RowDigest>> {
        let DigestPartitionCopy { table, lineage, partition, row_ids, purged_rows, expected } = request;
        let follower = self.get_follower(table);
        let mut changes = follower.subscribe_to_coverage();
        let state = follower.read_current_state().await?.filter(|it| it.outline.summary.lineage == lineage);
        let latest_view = state.as_ref().and_then(|state| state.snapshot.get_purged_view());
        if latest_view.map(|view| view.position) > purged_rows.map(|view| view.position) {
            return Err(Error::version_expired("a purge has begun during the verification; retry"));
        }
        let purged_rows = self.node.load_deleted_rows(table, purged_rows).await?;
        let Some(copy) = state.and_then(|state| state.copies.get(&partition).cloned()) else {
            return Ok(None);
        };
        let deadline = tokio::time::Instant::now() + MAX_LAG_WAIT;
        while copy.is_built() && !copy.store.get_contents().get_coverage().contains_set(&row_ids) {
            if tokio::time::timeout_at(deadline, changes.changed()).await.is_err() {
                break;
            }
        }
        let result =
            self.source_workers.run_job(move || check_copy(&copy, &row_ids, &purged_rows, expected)).await;
        // Whatever was discarded is filled again.
        follower.fill_wakeup.notify_one();
        result
    }
}

fn check_copy(
    copy: &PartitionCopy,
    row_ids: &RowIdSet,
    purged_rows: &DeletedRows,
    expected: RowDigest,
) -> Result<Option<RowDigest>> {
    let store = &copy.store;
    if let count @ 1.. = store.remove_corrupt_segments() {
        return Err(Error::corruption(format!("{count} segments were corrupt, and are being built again")));
    }
    let contents = store.get_contents();
    if !contents.get_coverage().contains_set(row_ids) {
        return Ok(None);
    }
    // A row that is outside the partition's cell must count too.
    let cells = [KeyCell::for_whole_space(store.layout.axes.len())];
    let mut digests = [RowDigest::default()];
    for segment in contents.get_segments().iter().chain([&store.encode_tail(&contents)?]) {
        for block in &segment.blocks.manifest.blocks {
            add_block(
                &mut digests,
                &store.layout,
                &cells,
                &segment.blocks.open_block(block)?,
                row_ids,
                purged_rows,
            )?;
        }
    }
    if digests[0] != expected {
        store.flush_tail()?;
        store.remove_segments(store.get_contents().get_segments());
    }
    Ok(Some(digests[0]))
}

fn add_block(
    digests: &mut [RowDigest],
    layout: &IndexLayout,
    cells: &[KeyCell],
    block: &SourceBlock,
    row_ids: &RowIdSet,
    purged_rows: &DeletedRows,
) -> Result<()> {
    for zones in block.iter_zone_groups(0) {
        let mut extractor = RowExtractor::new(layout, cells);
        extractor.add_zones(block, zones, row_ids)?;
        for (digest, rows) in digests.iter_mut().zip(extractor.finish()?) {
            *digest += digest_rows(&purged_rows.filter_batch(rows, 0)?)?;
        }
    }
    Ok(())
}

/// Arrow's row format keeps every bit of each value, and ignores the bytes under a null.
fn digest_rows(rows: &RecordBatch) -> Result<RowDigest> {
    let fields = rows.columns().iter().map(|array| SortField::new(array.data_type().clone()));
    let encoded = RowConverter::new(fields.collect())?.convert_columns(rows.columns())?;
    let hash_sum = encoded.iter().fold(0, |sum: u64, row| sum.wrapping_add(xxh3_64(row.data())));
    Ok(RowDigest { row_count: rows.num_rows() as u64, hash_sum })
}
