//! The queues of the row feed, and the backpressure that they give. Each node to which this one sends parts has a link,
//! and a second one for large appends, which would delay the small ones.
//!
//! A link has one call in flight, which carries all that has queued meanwhile. It repeats no call, and drops the parts
//! for an unresponsive node. A congested node takes its parts as fast as ever, since queries may already wait for
//! them, and reports its congestion. That delays new appends instead.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use restow_protocol::ConnectionPool;
use restow_protocol::messages::index_feed::{BlockPart, Congestion, PushRows};
use restow_types::{Error, NodeId, Result};
use tokio::sync::{oneshot, watch};

use super::feed::start_feed_timer;
use crate::process::metrics::metric;

/// A call takes no further part once it has this size.
const MAX_CALL_BYTES: usize = 4 << 20;
/// A link's small calls are this far apart, so their rate does not grow with that of the appends.
const CALL_INTERVAL: Duration = Duration::from_millis(8);
const MAX_SMALL_CALL_BYTES: usize = 64 << 10;
/// A congested node is asked this often whether it still is.
const CONGESTION_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A node whose call has taken this long forwards no further parts for its group.
const STALL_DURATION: Duration = Duration::from_millis(15);
/// Appends wait once this share of the limit is unacknowledged.
const BACKPRESSURE_DIVISOR: usize = 4;

/// Dropped once the first hop has acknowledged every part of a block, or has failed.
pub(super) type DeliveryGuard = Arc<oneshot::Sender<()>>;

pub(super) struct FeedLinks {
    pool: Arc<ConnectionPool>,
    own_id: NodeId,
    /// Beyond this many unacknowledged bytes, parts are dropped.
    max_bytes: usize,
    /// A link is present while its task runs.
    links: Mutex<HashMap<LinkKey, Link>>,
    backlog: watch::Sender<Backlog>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct LinkKey {
    node: NodeId,
    is_bulk: bool,
}

#[derive(Default)]
struct Link {
    queue: VecDeque<(BlockPart, Charge)>,
    /// The start of the call in flight.
    call_time: Option<Instant>,
    congestion: Congestion,
}

#[derive(Default)]
struct Backlog {
    unacknowledged_bytes: usize,
    congested_link_count: usize,
}

/// Counts bytes as unacknowledged until it is dropped.
pub(super) struct Charge {
    backlog: watch::Sender<Backlog>,
    byte_count: usize,
    _delivery: Option<DeliveryGuard>,
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.backlog.send_modify(|backlog| backlog.unacknowledged_bytes -= self.byte_count);
    }
}

impl FeedLinks {
    pub fn new(pool: Arc<ConnectionPool>, own_id: NodeId, max_bytes: usize) -> Arc<Self> {
        Arc::new(Self { pool, own_id, max_bytes, links: Mutex::default(), backlog: watch::Sender::default() })
    }

    fn is_below_limit(&self, backlog: &Backlog) -> bool {
        backlog.congested_link_count == 0
            && backlog.unacknowledged_bytes < self.max_bytes / BACKPRESSURE_DIVISOR
    }

    pub fn has_capacity(&self) -> bool {
        self.is_below_limit(&self.backlog.borrow())
    }

    pub async fn wait_for_capacity(&self) {
        _ = self.backlog.subscribe().wait_for(|backlog| self.is_below_limit(backlog)).await;
    }

    /// Leaves out what those nodes report of others, which could otherwise circulate for ever.
    pub fn is_next_hop_congested(&self) -> bool {
        self.links.lock().values().any(|link| link.congestion.is_receiver_congested)
    }

    /// Fails if the limit has been reached before these bytes.
    pub fn charge_bytes(&self, byte_count: usize) -> Result<Charge> {
        let is_charged = self.backlog.send_if_modified(|backlog| {
            let has_room = backlog.unacknowledged_bytes < self.max_bytes;
            backlog.unacknowledged_bytes += if has_room { byte_count } else { 0 };
            has_room
        });
        if !is_charged {
            return Err(Error::overloaded(format!(
                "{} bytes of new rows are unacknowledged",
                self.max_bytes
            )));
        }
        Ok(Charge { backlog: self.backlog.clone(), byte_count, _delivery: None })
    }

    /// Sends `parts` to one of their destinations, which forwards the others.
    ///
    /// All senders choose the first that is responsive, so that its calls carry the parts of many appends.
    pub fn send_to_group(
        self: &Arc<Self>,
        mut parts: Vec<BlockPart>,
        is_bulk: bool,
        delivery: Option<&DeliveryGuard>,
    ) {
        parts.retain(|part| !self.pool.is_suspected(part.destination));
        let mut links = self.links.lock();
        let is_stalled = |node: &NodeId| {
            links
                .get(&LinkKey { node: *node, is_bulk })
                .and_then(|link| link.call_time)
                .is_some_and(|time| time.elapsed() >= STALL_DURATION)
        };
        let destinations = parts.iter().map(|part| part.destination);
        let Some(first_hop) = destinations.min_by_key(|node| (*node != self.own_id, is_stalled(node))) else {
            return;
        };
        for part in parts {
            let Ok(mut charge) = self.charge_bytes(part.sum_bytes()) else { return };
            charge._delivery = delivery.cloned();
            let node = if first_hop == self.own_id { part.destination } else { first_hop };
            let key = LinkKey { node, is_bulk };
            let link = links.entry(key).or_insert_with(|| {
                tokio::spawn(self.clone().run_link(key));
                Link::default()
            });
            link.queue.push_back((part, charge));
        }
    }

    async fn run_link(self: Arc<Self>, key: LinkKey) {
        let mut poll_time = Instant::now();
        while let Some((parts, charges)) = self.take_parts(key) {
            let start_time = Instant::now();
            let byte_count: usize = charges.iter().map(|charge| charge.byte_count).sum();
            let mut congestion = None;
            if !parts.is_empty() || poll_time <= start_time {
                metric!(
                    IntCounterVec,
                    "restow_index_feed_bytes_total",
                    "Bytes of new rows sent to other nodes"
                )
                .inc_by(if key.node == self.own_id { 0 } else { byte_count as u64 });
                congestion = Some(self.push_parts(key, parts).await.unwrap_or_default());
                poll_time = Instant::now() + CONGESTION_POLL_INTERVAL;
            }
            self.finish_call(key, congestion);
            drop(charges);
            if byte_count <= MAX_SMALL_CALL_BYTES {
                tokio::time::sleep_until((start_time + CALL_INTERVAL).into()).await;
            }
        }
    }

    /// Returns the parts of the next call, or `None` after removing a link that has nothing to do.
    fn take_parts(&self, key: LinkKey) -> Option<(Vec<BlockPart>, Vec<Charge>)> {
        let mut links = self.links.lock();
        let link = links.get_mut(&key)?;
        if link.queue.is_empty() && link.congestion == Congestion::default() {
            links.remove(&key);
            return None;
        }
        link.call_time = Some(Instant::now());
        let mut byte_count = 0;
        let take_part = || {
            let item = link.queue.pop_front_if(|_| byte_count < MAX_CALL_BYTES)?;
            byte_count += item.1.byte_count;
            Some(item)
        };
        Some(std::iter::from_fn(take_part).unzip())
    }

    async fn push_parts(
        &self,
        LinkKey { node, is_bulk }: LinkKey,
        parts: Vec<BlockPart>,
    ) -> Option<Congestion> {
        if self.pool.is_suspected(node) {
            return None;
        }
        let _timer = start_feed_timer(if is_bulk { "bulk push" } else { "push" });
        let request = PushRows { parts, is_bulk };
        tokio::select! {
            biased;
            response = self.pool.call(node, &request) => response.ok(),
            _ = self.pool.wait_until_unresponsive(node, Duration::ZERO) => None,
        }
    }

    fn finish_call(&self, key: LinkKey, congestion: Option<Congestion>) {
        let mut links = self.links.lock();
        let Some(link) = links.get_mut(&key) else { return };
        link.call_time = None;
        if let Some(congestion) = congestion.filter(|it| *it != link.congestion) {
            link.congestion = congestion;
            let count = links.values().filter(|link| link.congestion != Congestion::default()).count();
            self.backlog.send_modify(|backlog| backlog.congested_link_count = count);
        }
    }
}
