//! The source's side of a build: splits each page of a container by cell once, and buffers it for the index's nodes.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use restow_protocol::Authenticated;
use restow_protocol::messages::index_feed::{ExtractRows, ExtractionCursor, ExtractionTarget, RowSource};
use restow_protocol::messages::index_shuffle::{ShuffleId, ShuffleRows, ShuffledRows};
use restow_protocol::page_payload::get_decoded_size;
use restow_types::{Error, ErrorKind, NodeId, Result, TableId};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout_at};

use super::GlobalIndexService;
use super::donors::list_building_nodes;
use super::extraction::ExtractedPage;
use super::shared_page::{PageMemory, SharedPage};
use super::shuffle_buffer::{PageKey, PageLookup, ShuffleBuffer};
use crate::process::disk::WriteKind;
use crate::process::metrics::metric;

/// A response waits this long for its pages, so that most carry all the rows that their caller asks for.
const RESPONSE_DURATION: Duration = Duration::from_secs(2);
/// The same for the pages of one node's own cells, which nobody else waits for.
const OWN_PAGE_DURATION: Duration = Duration::from_millis(200);
const FULL_BUFFER_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A buffer holds this many times a node's build memory, mostly on disk. That is how far a node may run ahead.
const BUFFER_FACTOR: usize = 16;
/// The divisor of a node's build memory for one page.
pub(super) const PAGE_DIVISOR: usize = 12;

type PageFuture = Shared<BoxFuture<'static, Result<Arc<SharedPage>>>>;

pub(super) struct Shuffles {
    shuffles: Mutex<HashMap<(TableId, ShuffleId), Arc<Shuffle>>>,
    memory: PageMemory,
    /// Held by each shared page until it has its memory or its file.
    extraction_permits: Semaphore,
}

impl Shuffles {
    pub fn new(max_bytes: usize, thread_count: usize) -> Self {
        let extraction_permits = Semaphore::new(thread_count.min(PAGE_DIVISOR / 2));
        Self { shuffles: Mutex::default(), memory: PageMemory::new(max_bytes), extraction_permits }
    }
}

struct Shuffle {
    /// Has all the cells of the index, or those whose primary copies have changed together.
    targets: Arc<[ExtractionTarget]>,
    buffer: Mutex<ShuffleBuffer<PageFuture>>,
    is_deferrable: bool,
}

/// One call of [`ShuffleRows`].
struct ShuffleCall<'a> {
    service: &'a Arc<GlobalIndexService>,
    request: &'a ShuffleRows,
    node: NodeId,
    deadline: Instant,
    /// With the position of each requested cell among the shuffle's.
    shuffle: Option<(Arc<Shuffle>, Vec<usize>)>,
}

impl ShuffleCall<'_> {
    fn create_extraction(
        &self,
        source: &RowSource,
        cursor: ExtractionCursor,
        targets: Arc<[ExtractionTarget]>,
    ) -> ExtractRows {
        let row_offsets = source.row_offsets.clone();
        ExtractRows { table: self.request.table, manifest: source.manifest, row_offsets, targets, cursor }
    }

    /// Returns the requested cells of one page, or `None` if the caller must ask again.
    async fn read_page(&self, source: &RowSource, cursor: ExtractionCursor) -> Result<Option<ExtractedPage>> {
        if let Some((shuffle, positions)) = &self.shuffle {
            let key = PageKey::new(source, cursor);
            let Ok(page) = timeout_at(self.deadline, self.wait_for_page(shuffle, &key, source, cursor)).await
            else {
                return Ok(None);
            };
            if let Some(page) = page {
                shuffle.buffer.lock().record_read(self.node, &key);
                return page?.read_cells(positions.clone()).await.map(Some);
            }
        }
        count_page("own");
        let request = self.create_extraction(source, cursor, Arc::new([self.request.target.clone()]));
        let is_deferrable = self.shuffle.as_ref().is_some_and(|(shuffle, _)| shuffle.is_deferrable);
        self.service.extract_build_page(request, OWN_PAGE_DURATION, is_deferrable).await.map(Some)
    }

    /// A buffered first page names the version of the next ones, so every retry would continue in the expired version.
    fn evict_expired_page(&self, source: &RowSource, error: &Error) {
        if let Some((shuffle, _)) = &self.shuffle
            && error.kind == ErrorKind::VersionExpired
        {
            shuffle.buffer.lock().evict_page(&PageKey::new(source, ExtractionCursor::default()));
        }
    }

    /// Returns `None` if the page is no longer shared.
    async fn wait_for_page(
        &self,
        shuffle: &Arc<Shuffle>,
        key: &PageKey,
        source: &RowSource,
        cursor: ExtractionCursor,
    ) -> Option<Result<Arc<SharedPage>>> {
        // A task of its own goes on when the call ends.
        let start_page = || {
            let request = self.create_extraction(source, cursor, shuffle.targets.clone());
            let task =
                tokio::spawn(self.service.clone().extract_shared_page(shuffle.clone(), key.clone(), request));
            task.map(|result| result.map_err(Error::internal)?).boxed().shared()
        };
        loop {
            let lookup = shuffle.buffer.lock().find_page(self.node, key, Instant::now(), start_page);
            match lookup {
                PageLookup::Buffered(page) => return Some(page.await),
                PageLookup::Missed => return None,
                PageLookup::Delayed => sleep(FULL_BUFFER_POLL_INTERVAL).await,
            }
        }
    }
}

fn count_page(cells: &str) {
    metric!(IntCounterVec, "restow_shuffle_pages_total", "Pages extracted for builds", cells = cells).inc();
}

impl GlobalIndexService {
    pub(super) async fn shuffle_rows(
        self: Arc<Self>,
        Authenticated { caller, request }: Authenticated<ShuffleRows>,
    ) -> Result<(ShuffledRows, Bytes)> {
        let node = caller.node.unwrap_or(self.node.id);
        let shuffle = match request.shuffle {
            Some(id) => self.get_shuffle(request.table, id).await?,
            None => None,
        };
        let shuffle = shuffle.and_then(|shuffle| {
            shuffle.buffer.lock().record_progress(node, request.newest_needed_container, Instant::now());
            let cells = &shuffle.targets.first()?.cells;
            let find_position = |cell| cells.iter().position(|other| other == cell);
            let positions = request.target.cells.iter().map(find_position).collect::<Option<_>>()?;
            Some((shuffle, positions))
        });
        let deadline = Instant::now() + RESPONSE_DURATION;
        let call = ShuffleCall { service: &self, request: &request, node, deadline, shuffle };
        let mut response = ShuffledRows::default();
        let mut batches = Vec::new();
        let mut byte_count = 0;
        let mut cursor = request.cursor;
        while let Some(source) = request.sources.get(response.finished_source_count)
            && (batches.is_empty() || (byte_count < request.max_bytes && Instant::now() < deadline))
        {
            let manifest = response.position.map_or(source.manifest, |(manifest, _)| manifest);
            let result = call.read_page(&RowSource { manifest, ..source.clone() }, cursor).await;
            let page = match result.inspect_err(|error| call.evict_expired_page(source, error)) {
                Ok(Some(page)) => page,
                // The caller attributes an error to the first of its sources.
                Err(error) if response.finished_source_count == 0 => return Err(error),
                Ok(None) | Err(_) => break,
            };
            byte_count += page.batches.iter().map(|batch| get_decoded_size(batch)).sum::<usize>();
            batches.extend(page.batches);
            response.finished_source_count += usize::from(page.next_cursor.is_none());
            response.position = page.next_cursor.map(|cursor| (page.manifest, cursor));
            cursor = page.next_cursor.unwrap_or_default();
        }
        response.batch_lengths = batches.iter().map(Bytes::len).collect();
        Ok((response, batches.concat().into()))
    }

    async fn extract_shared_page(
        self: Arc<Self>,
        shuffle: Arc<Shuffle>,
        key: PageKey,
        request: ExtractRows,
    ) -> Result<Arc<SharedPage>> {
        let _permit = self.shuffles.extraction_permits.acquire().await;
        count_page("all");
        let evict_page = || shuffle.buffer.lock().evict_page(&key);
        let page = self
            .extract_build_page(request, Duration::MAX, shuffle.is_deferrable)
            .await
            .inspect_err(|_| evict_page())?;
        let byte_count = page.sum_bytes();
        shuffle.buffer.lock().record_extraction(&key, byte_count);
        if let Some(permit) = self.shuffles.memory.try_reserve(byte_count) {
            return Ok(Arc::new(SharedPage::keep_in_memory(page, Some(permit))));
        }
        metric!(
            IntCounterVec,
            "restow_shuffle_spilled_bytes_total",
            "Bytes of shuffles that memory did not hold"
        )
        .inc_by(byte_count as u64);
        let service = self.clone();
        let job_page = page.clone();
        let write_page = move || {
            service.node.disk.check_write(WriteKind::Reorganization, byte_count as u64)?;
            SharedPage::write_to_file(&job_page, &service.directory).map_err(Error::unavailable)
        };
        // Without a file, only the nodes that wait for the page now get it.
        let spilled = self.source_workers.run_job(write_page).await.inspect_err(|_| evict_page());
        Ok(Arc::new(spilled.unwrap_or_else(|_| SharedPage::keep_in_memory(page, None))))
    }

    /// Returns `None` if the index has been dropped.
    async fn get_shuffle(self: &Arc<Self>, table: TableId, id: ShuffleId) -> Result<Option<Arc<Shuffle>>> {
        if let Some(shuffle) = self.shuffles.shuffles.lock().get(&(table, id)) {
            return Ok(Some(shuffle.clone()));
        }
        let state = self.read_state(table, Some(id.version)).await?;
        let Some(state) = state.filter(|state| state.outline.summary.lineage == id.lineage) else {
            return Ok(None);
        };
        let Some(index) = state.outline.global_indexes.indexes.iter().find(|index| index.id == id.index)
        else {
            return Ok(None);
        };
        let start_shuffle = || {
            let is_promotion = id.version > state.create_shuffle_id(index).version;
            let mut partitions = HashSet::new();
            let mut readers = HashSet::new();
            for partition in index.partitions.iter().filter(|it| !is_promotion || it.changed_at >= id.version)
            {
                partitions.insert(partition.id);
                match is_promotion {
                    true => readers.extend([partition.get_primary_node()]),
                    false => readers.extend(list_building_nodes(index, partition)),
                }
            }
            let readers = Vec::from_iter(readers);
            let cycle_duration = self.pacer.get_cycle_duration(readers.len());
            let max_bytes = self.build_bytes * BUFFER_FACTOR;
            let shuffle = Arc::new(Shuffle {
                targets: state.list_targets(|partition| partitions.contains(&partition)).1,
                buffer: Mutex::new(ShuffleBuffer::new(&readers, max_bytes, cycle_duration, Instant::now())),
                is_deferrable: state.is_build_deferrable(index.id),
            });
            tokio::spawn(self.clone().remove_idle_shuffle((table, id), shuffle.clone()));
            shuffle
        };
        Ok(Some(self.shuffles.shuffles.lock().entry((table, id)).or_insert_with(start_shuffle).clone()))
    }

    async fn remove_idle_shuffle(self: Arc<Self>, key: (TableId, ShuffleId), shuffle: Arc<Shuffle>) {
        let get_idle_time = || shuffle.buffer.lock().get_idle_time();
        while Instant::now() < get_idle_time() {
            tokio::time::sleep_until(get_idle_time()).await;
        }
        self.shuffles.shuffles.lock().remove(&key);
    }
}
