//! Tracks which nodes have yet to read each page of a shuffle. It does no I/O.
//!
//! The buffer is a cache, so no result depends on it. A node that asks for a page after its eviction gets its own cells
//! extracted again. Only a buffer that has also filled its space on disk delays the nodes that are ahead.

use std::collections::{HashMap, HashSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use restow_protocol::messages::index_feed::{ExtractionCursor, RowSource};
use restow_types::{ContainerId, ContainerVersion, NodeId};
use tokio::time::Instant;

/// A full buffer evicts its oldest page if no node has read it for this long, and at least half of them have.
const STRAGGLER_TIMEOUT: Duration = Duration::from_secs(3);
/// The same, however few have read it. A buffer that has had no request for this long is freed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct PageKey {
    container: ContainerId,
    row_offsets: Range<u64>,
    /// `None` for the first page. Every version of the container has the same rows, so any can give that.
    position: Option<(ContainerVersion, ExtractionCursor)>,
}

impl PageKey {
    pub fn new(source: &RowSource, cursor: ExtractionCursor) -> Self {
        Self {
            container: source.manifest.container,
            row_offsets: source.row_offsets.clone(),
            position: (cursor != ExtractionCursor::default()).then_some((source.manifest.version, cursor)),
        }
    }
}

struct BufferedPage<P> {
    key: PageKey,
    page: P,
    /// Zero until it has been extracted.
    byte_count: usize,
    /// The nodes that have yet to read it.
    waiting_nodes: HashSet<NodeId>,
    access_time: Instant,
}

pub(super) enum PageLookup<P> {
    Buffered(P),
    /// It is no longer buffered, or the others read other rows of its container.
    Missed,
    /// No node has read it yet, and the buffer has no space for it.
    Delayed,
}

pub(super) struct ShuffleBuffer<P> {
    /// The oldest first.
    pages: VecDeque<BufferedPage<P>>,
    max_bytes: usize,
    /// The time between two requests of one reader, which is added to the timeouts.
    cycle_duration: Duration,
    /// The pages that have been added.
    started_pages: HashSet<PageKey>,
    /// The rows that they are of. Nodes that list an open container at different times ask for different ones.
    started_offsets: HashMap<ContainerId, Range<u64>>,
    /// The nodes that new pages wait for, each with the newest container that it needs. A straggler is removed until
    /// it has caught up.
    readers: HashMap<NodeId, ContainerId>,
    request_time: Instant,
}

impl<P: Clone> ShuffleBuffer<P> {
    pub fn new(readers: &[NodeId], max_bytes: usize, cycle_duration: Duration, now: Instant) -> Self {
        Self {
            pages: VecDeque::new(),
            max_bytes,
            cycle_duration,
            started_pages: HashSet::new(),
            started_offsets: HashMap::new(),
            readers: readers.iter().map(|node| (*node, ContainerId::MAX)).collect(),
            request_time: now,
        }
    }

    /// Returns when the buffer may be freed, unless another request arrives.
    pub fn get_idle_time(&self) -> Instant {
        self.request_time + self.cycle_duration + IDLE_TIMEOUT
    }

    /// Releases the pages of the containers after `newest_container`, which `node` has read elsewhere or never needed.
    pub fn record_progress(&mut self, node: NodeId, newest_container: ContainerId, now: Instant) {
        self.request_time = now;
        self.readers.entry(node).and_modify(|container| *container = newest_container);
        self.release_pages(|key, reader| reader == node && key.container > newest_container);
    }

    /// Calls `start_page` if `node` is the first to ask for the page.
    pub fn find_page(
        &mut self,
        node: NodeId,
        key: &PageKey,
        now: Instant,
        start_page: impl FnOnce() -> P,
    ) -> PageLookup<P> {
        if let Some(buffered) = self.pages.iter_mut().find(|buffered| buffered.key == *key) {
            buffered.access_time = now;
            return PageLookup::Buffered(buffered.page.clone());
        }
        let offsets = self.started_offsets.entry(key.container).or_insert_with(|| key.row_offsets.clone());
        if *offsets != key.row_offsets {
            self.release_pages(|other, reader| reader == node && other.container == key.container);
            return PageLookup::Missed;
        }
        if self.started_pages.contains(key) {
            return PageLookup::Missed;
        }
        if !self.make_space(now) {
            return PageLookup::Delayed;
        }
        self.readers.entry(node).or_insert(ContainerId::MAX);
        self.started_pages.insert(key.clone());
        let readers = self.readers.iter().filter(|(_, newest)| key.container <= **newest);
        let waiting_nodes = readers.map(|(reader, _)| *reader).chain([node]).collect();
        let page = start_page();
        let key = key.clone();
        self.pages.push_back(BufferedPage {
            key,
            page: page.clone(),
            byte_count: 0,
            waiting_nodes,
            access_time: now,
        });
        PageLookup::Buffered(page)
    }

    pub fn record_extraction(&mut self, key: &PageKey, byte_count: usize) {
        self.pages.iter_mut().filter(|page| page.key == *key).for_each(|page| page.byte_count = byte_count);
    }

    pub fn record_read(&mut self, node: NodeId, key: &PageKey) {
        self.release_pages(|other, reader| reader == node && other == key);
    }

    /// Removes a page that could not be extracted or kept.
    pub fn evict_page(&mut self, key: &PageKey) {
        self.pages.retain(|page| page.key != *key);
    }

    /// Returns whether another page may be added, after it has stopped waiting for stragglers.
    fn make_space(&mut self, now: Instant) -> bool {
        while let Some(oldest) = self.pages.front()
            && self.pages.iter().map(|page| page.byte_count).sum::<usize>() >= self.max_bytes
        {
            // Without a majority, the few nodes that are ahead would make all others extract their own cells.
            let is_mostly_read = 2 * oldest.waiting_nodes.len() <= self.readers.len();
            let timeout = if is_mostly_read { STRAGGLER_TIMEOUT } else { IDLE_TIMEOUT };
            if now < oldest.access_time + self.cycle_duration + timeout {
                return false;
            }
            let stragglers = oldest.waiting_nodes.clone();
            self.readers.retain(|node, _| !stragglers.contains(node));
            self.release_pages(|_, reader| stragglers.contains(&reader));
        }
        true
    }

    fn release_pages(&mut self, is_released: impl Fn(&PageKey, NodeId) -> bool) {
        self.pages.retain_mut(|BufferedPage { key, waiting_nodes, .. }| {
            waiting_nodes.retain(|node| !is_released(key, *node));
            !waiting_nodes.is_empty()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_key(container: u32, row_count: u64) -> PageKey {
        PageKey { container: ContainerId(container), row_offsets: 0..row_count, position: None }
    }

    /// Returns whether the page was shared, or `None` if the node must wait.
    fn read_page(buffer: &mut ShuffleBuffer<()>, node: u32, key: &PageKey, now: Instant) -> Option<bool> {
        match buffer.find_page(NodeId(node), key, now, || ()) {
            PageLookup::Buffered(()) => {
                buffer.record_extraction(key, 1);
                buffer.record_read(NodeId(node), key);
                Some(true)
            }
            PageLookup::Missed => Some(false),
            PageLookup::Delayed => None,
        }
    }

    /// Returns a buffer of nodes 1 to 4 that is full with two pages, which node 1 has read of containers 9 and 8.
    fn create_full_buffer(now: Instant) -> ShuffleBuffer<()> {
        let mut buffer = ShuffleBuffer::new(&[1, 2, 3, 4].map(NodeId), 2, Duration::ZERO, now);
        for container in [9, 8] {
            assert_eq!(read_page(&mut buffer, 1, &create_key(container, 10), now), Some(true));
        }
        buffer
    }

    #[test]
    fn a_page_is_buffered_until_each_node_has_read_it_or_other_rows_of_its_container() {
        let now = Instant::now();
        let mut buffer = create_full_buffer(now);
        for node in [2, 3] {
            assert_eq!(read_page(&mut buffer, node, &create_key(9, 10), now), Some(true));
            assert!(!buffer.make_space(now));
        }
        assert_eq!(read_page(&mut buffer, 4, &create_key(9, 11), now), Some(false));
        assert!(buffer.make_space(now));
        assert_eq!(read_page(&mut buffer, 2, &create_key(9, 10), now), Some(false));
    }

    #[test]
    fn a_straggler_delays_the_others_once_and_rejoins_when_it_has_caught_up() {
        let now = Instant::now();
        let mut buffer = create_full_buffer(now);
        for (node, container) in [(2, 9), (3, 9), (2, 8), (3, 8)] {
            assert_eq!(read_page(&mut buffer, node, &create_key(container, 10), now), Some(true));
        }
        assert_eq!(read_page(&mut buffer, 1, &create_key(7, 10), now + STRAGGLER_TIMEOUT / 2), None);
        assert!(buffer.make_space(now + STRAGGLER_TIMEOUT));
        assert!(buffer.pages.is_empty() && !buffer.readers.contains_key(&NodeId(4)));
        assert_eq!(read_page(&mut buffer, 4, &create_key(8, 10), now), Some(false));
        assert_eq!(read_page(&mut buffer, 4, &create_key(7, 10), now), Some(true));
        assert!(buffer.readers.contains_key(&NodeId(4)));
    }

    #[test]
    fn a_minority_does_not_wait_for_the_nodes_that_have_passed_a_container() {
        let now = Instant::now();
        let mut buffer = create_full_buffer(now);
        (2..=4).for_each(|node| buffer.record_progress(NodeId(node), ContainerId(6), now));
        assert_eq!(read_page(&mut buffer, 1, &create_key(7, 10), now), Some(true));
        assert!(buffer.pages.is_empty());
    }

    #[test]
    fn a_minority_that_is_ahead_waits_for_the_idle_timeout() {
        let now = Instant::now();
        let mut buffer = create_full_buffer(now);
        assert!(!buffer.make_space(now + STRAGGLER_TIMEOUT));
        assert!(buffer.make_space(now + IDLE_TIMEOUT));
    }
}
