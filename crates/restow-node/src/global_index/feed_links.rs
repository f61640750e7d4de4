//! The queues of the row feed. Each node to which this one sends parts has a link.
//!
//! A link has one call in flight, which carries all that has queued meanwhile. It repeats no call, and drops the parts
//! for an unresponsive node. Once a call is late, another node forwards the parts of its group. A congested node takes
//! its parts as fast as ever, since queries may already wait for them, and reports its congestion to `feed_backlog`.
//!
//! Links poll for the end of a congestion only while appends wait for it. Every node leads some container in time, so
//! all of them would otherwise poll for as long as one node is slow.

use std::collections::{HashMap, VecDeque};
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use restow_protocol::ConnectionPool;
use restow_protocol::messages::index_feed::{BlockPart, PushRows};
use restow_scheduler::get_core_count;
use restow_types::{NodeId, TableId};
use tokio::sync::watch;

use super::feed::start_feed_timer;
use super::feed_backlog::{FeedBacklog, Overloads};
use super::feed_pacing::FeedPacer;
use crate::process::metrics::metric;

/// A call takes no further part once it has this size.
const MAX_CALL_BYTES: usize = 4 << 20;
/// A link's small calls are this far apart, so their rate does not grow with that of the appends.
const CALL_INTERVAL: Duration = Duration::from_millis(8);
const MAX_SMALL_CALL_BYTES: usize = 64 << 10;
/// While appends wait, a congested node is asked this often whether it still is.
const CONGESTION_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A forwarder polls for this long after a call of a sender whose appends wait.
const FORWARDED_POLL_PERIOD: Duration = Duration::from_millis(200);
/// A group has one forwarder for this many of its nodes. More would batch less, and fewer would each make more calls.
const NODES_PER_FORWARDER: usize = 6;

/// The number of a block's parts that no first hop has acknowledged yet, and that have not been dropped.
pub(super) type PendingPartCount = watch::Sender<usize>;

pub(super) struct FeedLinks {
    pool: Arc<ConnectionPool>,
    own_id: NodeId,
    /// Whether these are the links for large appends, which would delay the small ones.
    is_bulk: bool,
    /// A link is present while its task runs.
    links: Mutex<HashMap<NodeId, Link>>,
    pub backlog: watch::Sender<FeedBacklog>,
    overloads: Mutex<Overloads>,
    pacer: Mutex<FeedPacer>,
    /// Each append that waits for capacity holds a clone.
    waiting_appends: Arc<()>,
    forwarded_poll_deadline: Mutex<Instant>,
    /// Its holder is the next large block to be admitted.
    block_queue: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Link {
    queue: VecDeque<QueuedPart>,
    is_stalled: bool,
}

struct QueuedPart {
    part: BlockPart,
    charge: Charge,
    /// Set once the part has a second forwarder. If that stalls too, the cause is probably this node.
    is_rerouted: bool,
    /// Whether its destination forwards only if no other node of its group can.
    is_for_log_replica: bool,
}

/// Counts bytes in the backlog until it is dropped.
pub(super) struct Charge {
    backlog: watch::Sender<FeedBacklog>,
    destination: Option<NodeId>,
    byte_count: usize,
    pending_count: Option<PendingPartCount>,
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.backlog.send_modify(|backlog| backlog.remove_bytes(self.destination, self.byte_count));
        self.pending_count.iter().for_each(|it| it.send_modify(|count| *count -= 1));
    }
}

impl FeedLinks {
    pub fn new(pool: Arc<ConnectionPool>, own_id: NodeId, max_bytes: usize, is_bulk: bool) -> Arc<Self> {
        let backlog = watch::Sender::new(FeedBacklog::new(max_bytes));
        Arc::new(Self {
            pool,
            own_id,
            is_bulk,
            links: Mutex::default(),
            backlog,
            overloads: Mutex::default(),
            pacer: Mutex::new(FeedPacer::new(get_core_count())),
            waiting_appends: Arc::default(),
            forwarded_poll_deadline: Mutex::new(Instant::now()),
            block_queue: Default::default(),
        })
    }

    /// `nodes` have the copies of the partitions of `table`.
    pub async fn wait_for_capacity(self: &Arc<Self>, table: TableId, nodes: &[NodeId]) {
        if self.backlog.borrow().is_overloaded(nodes) {
            let deadline = self.overloads.lock().record_overload(table, Instant::now());
            let _timer = start_feed_timer("backpressure");
            let _waiting_append = self.waiting_appends.clone();
            self.start_polls();
            let mut backlog = self.backlog.subscribe();
            let capacity = backlog.wait_for(|backlog| !backlog.is_overloaded(nodes));
            if tokio::time::timeout_at(deadline.into(), capacity).await.is_err() {
                return;
            }
        }
        self.overloads.lock().record_capacity(table);
    }

    /// Keeps the reports current that this node passes on to a sender whose appends wait.
    pub fn poll_for_sender(self: &Arc<Self>) {
        *self.forwarded_poll_deadline.lock() = Instant::now() + FORWARDED_POLL_PERIOD;
        self.start_polls();
    }

    fn start_polls(self: &Arc<Self>) {
        let nodes = self.backlog.borrow().list_reporting_links();
        let mut links = self.links.lock();
        for node in nodes {
            self.open_link(&mut links, node);
        }
    }

    fn has_waiting_appends(&self) -> bool {
        Arc::strong_count(&self.waiting_appends) > 1
    }

    fn needs_poll(&self, node: NodeId) -> bool {
        (self.has_waiting_appends() || Instant::now() < *self.forwarded_poll_deadline.lock())
            && self.backlog.borrow().has_report(node)
    }

    fn open_link<'a>(self: &Arc<Self>, links: &'a mut HashMap<NodeId, Link>, node: NodeId) -> &'a mut Link {
        links.entry(node).or_insert_with(|| {
            tokio::spawn(self.clone().run_link(node));
            Link::default()
        })
    }

    /// The caller charges its block before it drops the guard, so that the same capacity admits no second one.
    pub async fn wait_for_block_turn(
        self: &Arc<Self>,
        table: TableId,
        nodes: &[NodeId],
    ) -> tokio::sync::MutexGuard<'_, ()> {
        let guard = self.block_queue.lock().await;
        self.wait_for_capacity(table, nodes).await;
        guard
    }

    /// Returns `None` if the backlog has no room for `destination`.
    pub fn charge_bytes(&self, destination: Option<NodeId>, byte_count: usize) -> Option<Charge> {
        let is_charged = self.backlog.send_if_modified(|backlog| backlog.add_bytes(destination, byte_count));
        is_charged.then(|| Charge {
            backlog: self.backlog.clone(),
            destination,
            byte_count,
            pending_count: None,
        })
    }

    /// Sends `parts` to one of their destinations, which forwards the others. That is none of `log_replicas` if possible,
    /// since every append and every query waits for those.
    pub fn send_to_group(
        self: &Arc<Self>,
        parts: impl IntoIterator<Item = BlockPart>,
        log_replicas: &[NodeId],
        pending_count: Option<&PendingPartCount>,
    ) {
        let queue_part = |part: BlockPart| {
            let mut charge = self.charge_bytes(Some(part.destination), part.sum_bytes())?;
            pending_count.iter().for_each(|it| it.send_modify(|count| *count += 1));
            charge.pending_count = pending_count.cloned();
            let is_for_log_replica = log_replicas.contains(&part.destination);
            Some(QueuedPart { part, charge, is_rerouted: false, is_for_log_replica })
        };
        let parts = parts.into_iter().filter(|part| !self.pool.is_suspected(part.destination));
        self.queue_parts(parts.filter_map(queue_part).collect());
    }

    /// All senders choose among the first few nodes that are responsive, so that their calls carry the parts of many
    /// appends. Each sender keeps to one of them, so that it needs few connections.
    fn queue_parts(self: &Arc<Self>, parts: Vec<QueuedPart>) {
        let mut links = self.links.lock();
        let is_stalled = |node: &NodeId| links.get(node).is_some_and(|link| link.is_stalled);
        let remote_parts = parts.iter().filter(|it| it.part.destination != self.own_id);
        let mut nodes = Vec::from_iter(remote_parts.map(|it| (it.is_for_log_replica, it.part.destination)));
        nodes.sort_unstable();
        nodes.dedup();
        let forwarder_count = nodes.len().div_ceil(NODES_PER_FORWARDER).max(1);
        let position = self.own_id.0 as usize % forwarder_count;
        let first_hop = nodes[position..].iter().map(|(_, node)| *node).min_by_key(is_stalled);
        for queued in parts {
            let node = first_hop.filter(|_| queued.part.destination != self.own_id).unwrap_or(self.own_id);
            self.open_link(&mut links, node).queue.push_back(queued);
        }
    }

    async fn run_link(self: Arc<Self>, node: NodeId) {
        let mut poll_time = Instant::now();
        loop {
            self.wait_for_turn(node).await;
            let Some(parts) = self.take_parts(node) else { return };
            let start_time = Instant::now();
            let byte_count: usize = parts.iter().map(|it| it.charge.byte_count).sum();
            if !parts.is_empty() || poll_time <= start_time {
                metric!(
                    IntCounterVec,
                    "restow_index_feed_bytes_total",
                    "Bytes of new rows sent to other nodes"
                )
                .inc_by(if node == self.own_id { 0 } else { byte_count as u64 });
                let congested_nodes = self.push_parts(node, parts).await.unwrap_or_default();
                let end_time = Instant::now();
                self.backlog.send_modify(|backlog| backlog.record_report(node, congested_nodes, end_time));
                poll_time = end_time + CONGESTION_POLL_INTERVAL;
            }
            if byte_count <= MAX_SMALL_CALL_BYTES {
                tokio::time::sleep_until((start_time + CALL_INTERVAL).into()).await;
            }
        }
    }

    async fn wait_for_turn(&self, node: NodeId) {
        let is_small_call = self.links.lock().get(&node).is_some_and(|link| {
            let mut sizes = link.queue.iter().map(|queued| queued.charge.byte_count);
            sizes.try_fold(0, |total, size| Some(total + size).filter(|it| *it <= MAX_SMALL_CALL_BYTES))
                > Some(0)
        });
        if is_small_call {
            let delay = self.pacer.lock().reserve_call(Instant::now());
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
            }
        }
    }

    /// Returns the parts of the next call, or `None` after removing a link that has nothing to do.
    fn take_parts(&self, node: NodeId) -> Option<Vec<QueuedPart>> {
        let mut links = self.links.lock();
        let link = links.get_mut(&node)?;
        if link.queue.is_empty() && !self.needs_poll(node) {
            links.remove(&node);
            return None;
        }
        link.is_stalled = false;
        let mut byte_count = 0;
        let take_part = || {
            let queued = link.queue.pop_front_if(|_| byte_count < MAX_CALL_BYTES)?;
            byte_count += queued.charge.byte_count;
            Some(queued)
        };
        Some(std::iter::from_fn(take_part).collect())
    }

    /// Returns the congested nodes that `node` knows of.
    async fn push_parts(self: &Arc<Self>, node: NodeId, mut parts: Vec<QueuedPart>) -> Option<Vec<NodeId>> {
        let _timer = start_feed_timer(if self.is_bulk { "bulk push" } else { "push" });
        let request = PushRows {
            parts: parts.iter().map(|it| it.part.clone()).collect(),
            is_bulk: self.is_bulk,
            has_waiting_appends: self.has_waiting_appends(),
        };
        let mut call = pin!(async {
            if self.pool.is_suspected(node) {
                return None;
            }
            tokio::select! {
                biased;
                response = self.pool.call(node, &request) => response.ok(),
                _ = self.pool.wait_until_unresponsive(node, Duration::ZERO) => None,
            }
        });
        let start_time = Instant::now();
        let late_duration = self.pacer.lock().get_late_duration();
        let result = tokio::time::timeout(late_duration, &mut call).await;
        self.pacer.lock().record_call(start_time.elapsed());
        let is_forwarder = parts.iter().any(|it| it.part.destination != node);
        if result.is_err() && (!is_forwarder || self.pacer.lock().try_reroute()) {
            self.reroute_parts(node, &mut parts);
        }
        let response = match result {
            Ok(response) => response,
            Err(_) => call.await,
        };
        if response.is_none() {
            self.reroute_parts(node, &mut parts);
        }
        response
    }

    /// Gives the parts that `node` would forward, of `sent_parts` and of its queue, to another node of their group.
    fn reroute_parts(self: &Arc<Self>, node: NodeId, sent_parts: &mut Vec<QueuedPart>) {
        let is_forwarded = |queued: &QueuedPart| queued.part.destination != node && !queued.is_rerouted;
        let mut parts = Vec::from_iter(sent_parts.extract_if(.., |queued| is_forwarded(queued)));
        if let Some(link) = self.links.lock().get_mut(&node) {
            link.is_stalled = true;
            let (forwarded, others): (VecDeque<_>, _) = link.queue.drain(..).partition(is_forwarded);
            link.queue = others;
            parts.extend(forwarded);
        }
        metric!(IntCounterVec, "restow_index_feed_rerouted_parts_total", "Parts that got a second forwarder")
            .inc_by(parts.len() as u64);
        parts.iter_mut().for_each(|queued| queued.is_rerouted = true);
        self.queue_parts(parts);
    }
}
