//! Copies the rows of some cells out of a container: the replica's side, and the call to it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use bytes::Bytes;
use rand::seq::IndexedRandom;
use restow_format::{BlockStore, DataBlockReader};
use restow_partition::{IndexLayout, RowExtractor, SourceBlock};
use restow_protocol::messages::index_feed::{
    ExtractRows, ExtractedRows, ExtractionCursor, ExtractionTarget, RowSource,
};
use restow_protocol::messages::query::ManifestReference;
use restow_protocol::page_payload::encode_batches;
use restow_protocol::{FailoverPolicy, Hedge};
use restow_scheduler::WorkerPool;
use restow_types::{ContainerKey, Error, Manifest, Result, RowIdSet, TableId};

use super::GlobalIndexService;
use super::build_priority::JobTimer;

const NEW_ROWS_PAGE_LIMIT: PageLimit =
    PageLimit { byte_count: 2 << 20, duration: Duration::from_millis(200) };
pub(super) const MAX_LAG_WAIT: Duration = Duration::from_millis(100);
/// Several times the usual duration of a call for new rows.
const HEDGE_DELAY: Duration = Duration::from_millis(30);

/// A page ends with the zones that bring its distinct rows to this size, or that bring it to this duration.
#[derive(Clone, Copy)]
struct PageLimit {
    byte_count: usize,
    duration: Duration,
}

/// One batch from `page_payload` for each cell of each target.
#[derive(Clone)]
pub(super) struct ExtractedPage {
    pub manifest: ManifestReference,
    pub batches: Vec<Bytes>,
    pub next_cursor: Option<ExtractionCursor>,
}

impl ExtractedPage {
    pub fn sum_bytes(&self) -> usize {
        self.batches.iter().map(Bytes::len).sum()
    }
}

impl GlobalIndexService {
    pub(super) async fn fetch_rows(
        &self,
        table: TableId,
        source: &RowSource,
        targets: &Arc<[ExtractionTarget]>,
        cursor: ExtractionCursor,
    ) -> Result<(ExtractedRows, Bytes)> {
        let manifest = source.manifest;
        let row_offsets = source.row_offsets.clone();
        let request = ExtractRows { table, manifest, row_offsets, targets: targets.clone(), cursor };
        // The first replica usually leads, and rows are late mostly because it is slow.
        let preferred_node = source.replicas.get(1..).and_then(|it| it.choose(&mut rand::rng()).copied());
        let hedge = Hedge::WithinBudget(HEDGE_DELAY);
        let policy = FailoverPolicy { hedge, preferred_node, ..FailoverPolicy::default() };
        self.node.pool.discover_nodes(&source.replicas).await;
        let ((response, payload), _) =
            self.node.pool.call_any_node(&source.replicas, policy, &request).await?;
        let batches = &response.batches;
        if !batches.iter().map(|(_, counts)| counts.len()).eq(targets.iter().map(|target| target.cells.len()))
            || batches.iter().map(|(length, _)| length).sum::<usize>() != payload.len()
        {
            return Err(Error::internal("the extracted batches do not match the requested cells"));
        }
        Ok((response, payload))
    }

    pub(super) async fn extract_rows(
        self: Arc<Self>,
        request: ExtractRows,
    ) -> Result<(ExtractedRows, Bytes)> {
        let encode_rows = |extractor: RowExtractor| {
            let (rows, row_counts) = extractor.finish_as_one_batch()?;
            Ok((encode_batches(&[rows])?, row_counts))
        };
        let (batches, next_cursor) = self
            .run_extraction(
                request,
                NEW_ROWS_PAGE_LIMIT,
                (&self.urgent_workers, JobTimer::default()),
                encode_rows,
            )
            .await?;
        let payload = Vec::from_iter(batches.iter().map(|(bytes, _)| &bytes[..])).concat();
        let batches = batches.into_iter().map(|(bytes, row_counts)| (bytes.len(), row_counts)).collect();
        Ok((ExtractedRows { batches, next_cursor }, payload.into()))
    }

    pub(super) async fn extract_build_page(
        &self,
        request: ExtractRows,
        duration: Duration,
        is_deferrable: bool,
    ) -> Result<ExtractedPage> {
        let manifest = request.manifest;
        let limit = PageLimit { byte_count: self.build_bytes / super::shuffle::PAGE_DIVISOR, duration };
        let encode_rows = |extractor: RowExtractor| {
            let encode_cell = |rows: RecordBatch| match rows.num_rows() {
                0 => Ok(Bytes::new()),
                _ => encode_batches(&[rows]),
            };
            extractor.finish()?.into_iter().map(encode_cell).collect::<Result<Vec<_>>>()
        };
        let workers = self.idle_workers.choose_pool(
            is_deferrable,
            &self.idle_workers.extractions,
            &self.source_workers,
        );
        let (batches, next_cursor) = self.run_extraction(request, limit, workers, encode_rows).await?;
        Ok(ExtractedPage { manifest, batches: batches.concat(), next_cursor })
    }

    /// Returns the output of `encode_rows` for each target, and the position of the next page.
    async fn run_extraction<T: Send + 'static>(
        &self,
        request: ExtractRows,
        limit: PageLimit,
        (workers, timer): (&WorkerPool, JobTimer),
        encode_rows: fn(RowExtractor) -> Result<T>,
    ) -> Result<(Vec<T>, Option<ExtractionCursor>)> {
        let table = request.table;
        let reference = request.manifest;
        let replica = self.containers.get_replica(ContainerKey { table, container: reference.container })?;
        let deadline = Instant::now() + MAX_LAG_WAIT;
        let manifest = replica.wait_for_manifest(reference.version, reference.hash, deadline).await?;
        self.run_read_job(workers, replica, move |replica| {
            timer.run_job(|| extract_page(&request, limit, &manifest, replica, encode_rows))
        })
        .await
    }
}

fn extract_page<T>(
    request: &ExtractRows,
    limit: PageLimit,
    manifest: &Manifest,
    store: &dyn BlockStore,
    encode_rows: fn(RowExtractor) -> Result<T>,
) -> Result<(Vec<T>, Option<ExtractionCursor>)> {
    let ExtractRows { row_offsets, targets, cursor, .. } = request;
    let container = request.manifest.container;
    let start_time = Instant::now();
    let row_ids = RowIdSet::for_container(container, row_offsets.clone());
    let layouts = Vec::from_iter(targets.iter().map(|ExtractionTarget { axes, columns, .. }| IndexLayout {
        axes: axes.clone(),
        columns: columns.clone(),
        order: None,
    }));
    let extractors =
        layouts.iter().zip(&**targets).map(|(layout, target)| RowExtractor::new(layout, &target.cells));
    let mut extractors = Vec::from_iter(extractors);

    let mut next_cursor = None;
    'blocks: for (block_index, block) in manifest.blocks.iter().enumerate().skip(cursor.block_index) {
        let Some(data) = block.as_data() else { continue };
        if data.row_offsets.end <= row_offsets.start || row_offsets.end <= data.row_offsets.start {
            continue;
        }
        let source = SourceBlock {
            reader: DataBlockReader::open(store.open_block(block)?, &block.fingerprint)?,
            row_id_base: container.get_first_row_id() + data.row_offset_base as i64,
        };
        let first_zone = if block_index == cursor.block_index { cursor.zone_index } else { 0 };
        for zones in source.iter_zone_groups(first_zone) {
            let position = ExtractionCursor { block_index, zone_index: zones.start };
            let byte_count: usize = extractors.iter().map(RowExtractor::get_byte_count).sum();
            if position != *cursor
                && (byte_count >= limit.byte_count || start_time.elapsed() >= limit.duration)
            {
                next_cursor = Some(position);
                break 'blocks;
            }
            extractors
                .iter_mut()
                .try_for_each(|extractor| extractor.add_zones(&source, zones.clone(), &row_ids))?;
        }
    }

    Ok((extractors.into_iter().map(encode_rows).collect::<Result<_>>()?, next_cursor))
}
