//! The source's side of a build: splits each page of a container by cell once, and buffers it for the index's nodes.
//!
//! The buffer is a cache, so no node tracks another's progress and no result depends on it. A node that asks for a page
//! after its eviction gets its own cells extracted again. A full buffer delays the nodes that are ahead.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use restow_protocol::Authenticated;
use restow_protocol::messages::index_feed::{ExtractRows, ExtractionCursor, ExtractionTarget, RowSource};
use restow_protocol::messages::index_shuffle::{ShuffleId, ShuffleRows, ShuffledRows};
use restow_protocol::page_payload::get_decoded_size;
use restow_types::{ContainerId, NodeId, Result, TableId};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use super::GlobalIndexService;
use super::extraction::ExtractedPage;
use crate::process::metrics::metric;

/// A response starts no page after this time, so that its caller also reads the other sources' buffers.
const RESPONSE_DURATION: Duration = Duration::from_millis(200);
/// A full buffer evicts its oldest page if no node has read it for this long, and at least half of them have.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(3);
/// The same, however few have read it. A buffer that has had no request for this long is freed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);
/// The divisors of a node's build memory for a buffer and for one of its pages.
const BUFFER_DIVISOR: usize = 2;
pub(super) const PAGE_DIVISOR: usize = 12;

#[derive(Default)]
pub(super) struct Shuffles(Mutex<HashMap<(TableId, ShuffleId), Arc<Shuffle>>>);

impl Shuffles {
    /// Returns whether the buffers of other indexes together hold less than one may, which bounds the memory of all.
    fn has_space_for(&self, shuffle: &Arc<Shuffle>) -> bool {
        let shuffles = self.0.lock();
        let others = shuffles.values().filter(|other| !Arc::ptr_eq(other, shuffle));
        let other_bytes: usize = others.map(|other| other.buffer.lock().sum_bytes()).sum();
        other_bytes < shuffle.buffer.lock().max_bytes
    }
}

struct Shuffle {
    /// Has all the cells of the index.
    targets: Arc<[ExtractionTarget]>,
    buffer: Mutex<ShuffleBuffer>,
    /// Held by the request that waits for space in the buffer, or extracts its next page.
    extraction_lock: tokio::sync::Mutex<()>,
    page_removed: Notify,
}

struct BufferedPage {
    source: RowSource,
    cursor: ExtractionCursor,
    rows: Arc<ExtractedPage>,
    /// The nodes that have yet to read it.
    waiting_nodes: HashSet<NodeId>,
    access_time: Instant,
}

enum PageLookup {
    Buffered(Arc<ExtractedPage>),
    /// It is no longer buffered, or the others read another version of its container.
    Missed,
    /// No node has read it yet.
    Unread,
}

struct ShuffleBuffer {
    /// The oldest first.
    pages: VecDeque<BufferedPage>,
    max_bytes: usize,
    /// The time between two requests of one reader, which is added to the timeouts.
    cycle_duration: Duration,
    /// For each container that has been started, the position of its next page if there is one.
    next_pages: HashMap<ContainerId, (RowSource, Option<ExtractionCursor>)>,
    /// The nodes that new pages wait for. A straggler is removed until it has caught up.
    readers: HashSet<NodeId>,
    request_time: Instant,
}

fn is_same_source(left: &RowSource, right: &RowSource) -> bool {
    left.manifest == right.manifest && left.row_offsets == right.row_offsets
}

impl ShuffleBuffer {
    fn new(readers: HashSet<NodeId>, max_bytes: usize, cycle_duration: Duration, now: Instant) -> Self {
        let next_pages = HashMap::new();
        Self { pages: VecDeque::new(), max_bytes, cycle_duration, next_pages, readers, request_time: now }
    }

    fn sum_bytes(&self) -> usize {
        self.pages.iter().map(|page| page.rows.sum_bytes()).sum()
    }

    fn read_page(
        &mut self,
        node: NodeId,
        source: &RowSource,
        cursor: ExtractionCursor,
        now: Instant,
    ) -> PageLookup {
        self.request_time = now;
        let mut lookup = match self.next_pages.get(&source.manifest.container) {
            None if cursor == ExtractionCursor::default() => PageLookup::Unread,
            Some((started, next)) if is_same_source(started, source) && *next == Some(cursor) => {
                PageLookup::Unread
            }
            _ => PageLookup::Missed,
        };
        for page in
            self.pages.iter_mut().filter(|it| it.source.manifest.container == source.manifest.container)
        {
            if !is_same_source(&page.source, source) {
                page.waiting_nodes.remove(&node);
            } else if page.cursor == cursor {
                page.waiting_nodes.remove(&node);
                page.access_time = now;
                lookup = PageLookup::Buffered(page.rows.clone());
            }
        }
        self.pages.retain(|page| !page.waiting_nodes.is_empty());
        if matches!(lookup, PageLookup::Unread) {
            self.readers.insert(node);
        }
        lookup
    }

    /// `node` has read `rows` already.
    fn add_page(
        &mut self,
        node: NodeId,
        source: &RowSource,
        cursor: ExtractionCursor,
        rows: Arc<ExtractedPage>,
        now: Instant,
    ) {
        self.next_pages.insert(source.manifest.container, (source.clone(), rows.next_cursor));
        let waiting_nodes = HashSet::from_iter(self.readers.iter().copied().filter(|reader| *reader != node));
        if !waiting_nodes.is_empty() {
            self.pages.push_back(BufferedPage {
                source: source.clone(),
                cursor,
                rows,
                waiting_nodes,
                access_time: now,
            });
        }
    }

    /// Returns whether another page may be added, after it has stopped waiting for stragglers.
    fn make_space(&mut self, now: Instant) -> bool {
        while let Some(oldest) = self.pages.front().filter(|_| self.sum_bytes() >= self.max_bytes) {
            // Without a majority, the few nodes that are ahead would make all others extract their own cells.
            let is_mostly_read = 2 * oldest.waiting_nodes.len() <= self.readers.len();
            let timeout = if is_mostly_read { STRAGGLER_TIMEOUT } else { IDLE_TIMEOUT };
            if now < oldest.access_time + self.cycle_duration + timeout {
                return false;
            }
            self.remove_readers(&oldest.waiting_nodes.clone());
        }
        true
    }

    fn remove_readers(&mut self, nodes: &HashSet<NodeId>) {
        self.readers.retain(|node| !nodes.contains(node));
        self.pages.retain_mut(|page| {
            page.waiting_nodes.retain(|node| !nodes.contains(node));
            !page.waiting_nodes.is_empty()
        });
    }
}

impl Shuffle {
    fn new(targets: Arc<[ExtractionTarget]>, buffer: ShuffleBuffer) -> Arc<Self> {
        let extraction_lock = tokio::sync::Mutex::default();
        Arc::new(Self { targets, buffer: Mutex::new(buffer), extraction_lock, page_removed: Notify::new() })
    }

    fn read_page(&self, node: NodeId, source: &RowSource, cursor: ExtractionCursor) -> PageLookup {
        let mut buffer = self.buffer.lock();
        let page_count = buffer.pages.len();
        let lookup = buffer.read_page(node, source, cursor, Instant::now());
        if buffer.pages.len() < page_count {
            self.page_removed.notify_one();
        }
        lookup
    }

    fn make_space(&self) -> bool {
        self.buffer.lock().make_space(Instant::now())
    }
}

/// One call of [`ShuffleRows`].
struct ShuffleCall<'a> {
    service: &'a GlobalIndexService,
    request: &'a ShuffleRows,
    node: NodeId,
    deadline: Instant,
    /// With the position of each requested cell among the shuffle's.
    shuffle: Option<(Arc<Shuffle>, Vec<usize>)>,
}

impl ShuffleCall<'_> {
    /// Returns the requested cells of one page, or `None` if the caller must ask again. Waits for space in a full buffer
    /// only with `may_wait`.
    async fn read_page(
        &self,
        source: &RowSource,
        cursor: ExtractionCursor,
        may_wait: bool,
    ) -> Result<Option<ExtractedPage>> {
        // The other replicas are asked only by the nodes to which the first has failed.
        if let Some((shuffle, positions)) = &self.shuffle
            && super::build::iter_source_nodes(source).next() == Some(self.service.node.id)
        {
            let mut lookup = shuffle.read_page(self.node, source, cursor);
            if matches!(lookup, PageLookup::Unread) && !self.service.shuffles.has_space_for(shuffle) {
                lookup = PageLookup::Missed;
            }
            if matches!(lookup, PageLookup::Unread) && (may_wait || shuffle.make_space()) {
                lookup = self.extract_shared_page(shuffle, source, cursor).await?;
            }
            match lookup {
                PageLookup::Buffered(page) => {
                    let batches = positions.iter().map(|position| page.batches[*position].clone()).collect();
                    return Ok(Some(ExtractedPage { batches, next_cursor: page.next_cursor }));
                }
                PageLookup::Unread => return Ok(None),
                PageLookup::Missed => {}
            }
        }
        self.extract_page(source, cursor, Arc::new([self.request.target.clone()]), "own").await.map(Some)
    }

    async fn extract_shared_page(
        &self,
        shuffle: &Shuffle,
        source: &RowSource,
        cursor: ExtractionCursor,
    ) -> Result<PageLookup> {
        let Ok(_guard) = timeout_at(self.deadline, shuffle.extraction_lock.lock()).await else {
            return Ok(PageLookup::Unread);
        };
        let lookup = shuffle.read_page(self.node, source, cursor);
        if !matches!(lookup, PageLookup::Unread) {
            return Ok(lookup);
        }
        while !shuffle.make_space() {
            if timeout_at(self.deadline, shuffle.page_removed.notified()).await.is_err() {
                return Ok(PageLookup::Unread);
            }
        }
        let rows = Arc::new(self.extract_page(source, cursor, shuffle.targets.clone(), "all").await?);
        shuffle.buffer.lock().add_page(self.node, source, cursor, rows.clone(), Instant::now());
        Ok(PageLookup::Buffered(rows))
    }

    async fn extract_page(
        &self,
        source: &RowSource,
        cursor: ExtractionCursor,
        targets: Arc<[ExtractionTarget]>,
        cells_label: &str,
    ) -> Result<ExtractedPage> {
        metric!(
            IntCounterVec,
            "restow_shuffle_pages_total",
            "Pages extracted for builds",
            cells = cells_label
        )
        .inc();
        let service = self.service;
        let table = self.request.table;
        let manifest = source.manifest;
        let row_offsets = source.row_offsets.clone();
        let request = ExtractRows { table, manifest, row_offsets, targets, cursor };
        service.extract_build_page(request, service.build_bytes / PAGE_DIVISOR).await
    }
}

impl GlobalIndexService {
    pub(super) async fn shuffle_rows(
        self: Arc<Self>,
        Authenticated { caller, request }: Authenticated<ShuffleRows>,
    ) -> Result<(ShuffledRows, Bytes)> {
        let shuffle = match request.shuffle {
            Some(id) => self.get_shuffle(request.table, id).await?,
            None => None,
        };
        let shuffle = shuffle.and_then(|shuffle| {
            let find_position = |cell| shuffle.targets[0].cells.iter().position(|other| other == cell);
            let positions = request.target.cells.iter().map(find_position).collect::<Option<_>>()?;
            Some((shuffle, positions))
        });
        let call = ShuffleCall {
            service: &self,
            request: &request,
            node: caller.node.unwrap_or(self.node.id),
            deadline: Instant::now() + RESPONSE_DURATION,
            shuffle,
        };
        let mut response = ShuffledRows { cursor: request.cursor, ..ShuffledRows::default() };
        let mut batches = Vec::new();
        let mut byte_count = 0;
        while let Some(source) = request.sources.get(response.finished_source_count)
            && (batches.is_empty() || (byte_count < request.max_bytes && Instant::now() < call.deadline))
        {
            let page = match call.read_page(source, response.cursor, batches.is_empty()).await {
                Ok(Some(page)) => page,
                // The caller attributes an error to the first of its sources.
                Err(error) if response.finished_source_count == 0 => return Err(error),
                Ok(None) | Err(_) => break,
            };
            byte_count += page.batches.iter().map(|batch| get_decoded_size(batch)).sum::<usize>();
            batches.extend(page.batches);
            response.finished_source_count += usize::from(page.next_cursor.is_none());
            response.cursor = page.next_cursor.unwrap_or_default();
        }
        if let Some((shuffle, _)) = &call.shuffle
            && request.has_last_sources
            && response.finished_source_count == request.sources.len()
        {
            shuffle.buffer.lock().remove_readers(&[call.node].into());
            shuffle.page_removed.notify_one();
        }
        response.batch_lengths = batches.iter().map(Bytes::len).collect();
        Ok((response, batches.concat().into()))
    }

    /// Returns `None` if the index has been dropped.
    async fn get_shuffle(self: &Arc<Self>, table: TableId, id: ShuffleId) -> Result<Option<Arc<Shuffle>>> {
        if let Some(shuffle) = self.shuffles.0.lock().get(&(table, id)) {
            return Ok(Some(shuffle.clone()));
        }
        let state = self.read_state(table, Some(id.created_at)).await?;
        let Some(state) = state.filter(|state| state.outline.summary.lineage == id.lineage) else {
            return Ok(None);
        };
        let Some(index) = state.outline.global_indexes.indexes.iter().find(|index| index.id == id.index)
        else {
            return Ok(None);
        };
        let start_shuffle = || {
            let partitions = HashSet::<_>::from_iter(index.partitions.iter().map(|partition| partition.id));
            let readers = HashSet::from_iter(index.partitions.iter().flat_map(|it| &it.nodes).copied());
            let cycle_duration = self.pacer.get_cycle_duration(readers.len());
            let max_bytes = self.build_bytes / BUFFER_DIVISOR;
            let buffer = ShuffleBuffer::new(readers, max_bytes, cycle_duration, Instant::now());
            let shuffle =
                Shuffle::new(state.list_targets(|partition| partitions.contains(&partition)).1, buffer);
            tokio::spawn(self.clone().remove_idle_shuffle((table, id), shuffle.clone()));
            shuffle
        };
        Ok(Some(self.shuffles.0.lock().entry((table, id)).or_insert_with(start_shuffle).clone()))
    }

    async fn remove_idle_shuffle(self: Arc<Self>, key: (TableId, ShuffleId), shuffle: Arc<Shuffle>) {
        let get_end_time = || shuffle.buffer.lock().request_time + IDLE_TIMEOUT;
        while Instant::now() < get_end_time() {
            tokio::time::sleep_until(get_end_time()).await;
        }
        self.shuffles.0.lock().remove(&key);
    }
}

#[cfg(test)]
mod tests {
    use restow_protocol::messages::query::ManifestReference;
    use restow_types::{ContainerVersion, GlobalIndexId, TableVersion};

    use super::*;

    const START: ExtractionCursor = ExtractionCursor { block_index: 0, zone_index: 0 };

    fn create_source(container: u32, version: u64) -> RowSource {
        let manifest = ManifestReference {
            container: ContainerId(container),
            version: ContainerVersion(version),
            hash: None,
        };
        RowSource { manifest, replicas: Vec::new(), row_offsets: 0..10, row_count: 10 }
    }

    /// Returns a buffer of nodes 1 to 4 that is full with two pages, which node 1 has added for containers 0 and 1.
    fn create_full_buffer(now: Instant) -> ShuffleBuffer {
        let mut buffer = ShuffleBuffer::new((1..=4).map(NodeId).collect(), 2, Duration::ZERO, now);
        for source in [0, 1].map(|container| create_source(container, 1)) {
            assert!(matches!(buffer.read_page(NodeId(1), &source, START, now), PageLookup::Unread));
            assert!(buffer.make_space(now));
            let rows = ExtractedPage { batches: vec![Bytes::from_static(b"x")], next_cursor: None };
            buffer.add_page(NodeId(1), &source, START, Arc::new(rows), now);
        }
        buffer
    }

    fn is_buffered(buffer: &mut ShuffleBuffer, node: u32, source: &RowSource, now: Instant) -> bool {
        match buffer.read_page(NodeId(node), source, START, now) {
            PageLookup::Buffered(_) => true,
            PageLookup::Missed => false,
            PageLookup::Unread => panic!("the page would be extracted for all cells again"),
        }
    }

    #[test]
    fn a_page_is_buffered_until_each_node_has_read_it_or_another_version() {
        let now = Instant::now();
        let mut buffer = create_full_buffer(now);
        for node in [2, 3] {
            assert!(is_buffered(&mut buffer, node, &create_source(0, 1), now));
            assert!(!buffer.make_space(now));
        }
        assert!(!is_buffered(&mut buffer, 4, &create_source(0, 2), now));
        assert!(buffer.make_space(now));
        assert!(!is_buffered(&mut buffer, 2, &create_source(0, 1), now));
    }

    #[test]
    fn a_straggler_delays_the_others_once_and_rejoins_when_it_has_caught_up() {
        let now = Instant::now();
        let mut buffer = create_full_buffer(now);
        for (node, container) in [(2, 0), (3, 0), (2, 1), (3, 1)] {
            assert!(is_buffered(&mut buffer, node, &create_source(container, 1), now));
        }
        assert!(!buffer.make_space(now + STRAGGLER_TIMEOUT / 2));
        assert!(buffer.make_space(now + STRAGGLER_TIMEOUT));
        assert!(buffer.pages.is_empty() && !buffer.readers.contains(&NodeId(4)));
        assert!(!is_buffered(&mut buffer, 4, &create_source(1, 1), now));
        buffer.read_page(NodeId(4), &create_source(2, 1), START, now);
        assert!(buffer.readers.contains(&NodeId(4)));
    }

    #[test]
    fn the_builds_of_many_tables_share_the_memory_of_two_buffers() {
        let shuffles = Shuffles::default();
        let id =
            ShuffleId { lineage: Default::default(), index: GlobalIndexId(0), created_at: TableVersion(1) };
        let add_shuffle = |table, buffer| {
            let shuffle = Shuffle::new(Arc::new([]), buffer);
            shuffles.0.lock().insert((TableId(table), id), shuffle.clone());
            shuffle
        };
        let now = Instant::now();
        let full = add_shuffle(1, create_full_buffer(now));
        let empty = add_shuffle(2, ShuffleBuffer::new(HashSet::new(), 2, Duration::ZERO, now));
        assert!(shuffles.has_space_for(&full) && !shuffles.has_space_for(&empty));
        full.buffer.lock().remove_readers(&(2..=4).map(NodeId).collect());
        assert!(shuffles.has_space_for(&empty));
    }

    #[test]
    fn a_minority_does_not_wait_for_the_nodes_that_have_finished() {
        let now = Instant::now();
        let mut buffer = create_full_buffer(now);
        buffer.remove_readers(&(2..=4).map(NodeId).collect());
        assert!(buffer.make_space(now));
    }

    #[test]
    fn a_minority_that_is_ahead_waits_for_the_idle_timeout() {
        let now = Instant::now();
        let mut buffer = create_full_buffer(now);
        assert!(!buffer.make_space(now + STRAGGLER_TIMEOUT));
        assert!(buffer.make_space(now + IDLE_TIMEOUT));
    }
}
