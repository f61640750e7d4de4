//! Reads manifests and block bytes from a container's replicas.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use restow_format::{BlockSource, BlockStore};
use restow_types::{
    BlockDescriptor, BlockId, ContainerKey, ContainerVersion, ContentHash, Error, Manifest, NodeId, Result,
    deserialize,
};
use tokio::runtime::Handle;

use crate::messages::change::ReadDeletions;
use crate::messages::container::ReportCorruption;
use crate::messages::query::{ManifestReference, ReadBlockRanges, ReadManifest};
use crate::{Attempt, ConnectionPool, FailoverPolicy, Hedge, Request};

/// A replica replaces a corrupt block soon after the report, so it is read again after this long without a report.
const CORRUPTION_PERIOD: Duration = Duration::from_secs(10);

/// For a replica that answers pings but no reads, as with a stalled disk.
const HEDGE: Hedge = Hedge::WithinBudget(Duration::from_secs(1));
/// A scrub finds a corrupt block too, so a lost report only delays its repair.
const REPORT_TIMEOUT: Duration = Duration::from_millis(500);

/// When a read from the replicas gives up.
#[derive(Clone, Copy, Debug)]
pub enum ReadTimeout {
    /// It is retried until this time, and ends then.
    Deadline(Instant),
    /// It is retried for this long, and a running attempt is never ended.
    RetryPeriod(Duration),
    /// Each replica is asked once, all within this time. Any failure is `Unavailable`, for a caller that has
    /// another way to the rows.
    SingleRound(Duration),
}

/// The blocks of one container version, read with failover. Its reads block, so use it outside async tasks.
#[derive(Clone)]
pub struct RemoteBlockStore(Arc<RemoteContainer>);

struct RemoteContainer {
    pool: Arc<ConnectionPool>,
    timeout: ReadTimeout,
    runtime: Handle,
    key: ContainerKey,
    version: ContainerVersion,
    list_replicas: Box<dyn Fn(u32) -> Vec<NodeId> + Send + Sync>,
    /// The replica that answered last, whose read-ahead the next read benefits from.
    current_node: Mutex<Option<NodeId>>,
    received_bytes: AtomicU64,
}

struct RemoteBlock {
    container: Arc<RemoteContainer>,
    block: BlockId,
    corrupt_nodes: Mutex<CorruptNodes>,
    /// The replica that served each thread's last read, which is the one that its report of corruption is about.
    last_nodes: Mutex<HashMap<ThreadId, NodeId>>,
}

/// The replicas whose copy of a block has failed a checksum.
#[derive(Default)]
struct CorruptNodes {
    nodes: Vec<NodeId>,
    last_report_time: Option<Instant>,
}

impl CorruptNodes {
    /// All entries expire together, so a read that tries one copy after another never returns to the first.
    fn list_nodes(&mut self, now: Instant) -> Vec<NodeId> {
        if self.last_report_time.is_some_and(|time| now >= time + CORRUPTION_PERIOD) {
            *self = Self::default();
        }
        self.nodes.clone()
    }

    fn add_node(&mut self, node: NodeId, now: Instant) {
        self.last_report_time = Some(now);
        if !self.nodes.contains(&node) {
            self.nodes.push(node);
        }
    }
}

impl RemoteContainer {
    /// Returns the node that answered too. `corrupt_nodes` are used only if no other replica is listed.
    async fn call_replicas<R: Request>(
        &self,
        request: &R,
        corrupt_nodes: &[NodeId],
    ) -> Result<((R::Response, Bytes), NodeId)> {
        let (retry_deadline, deadline) = match self.timeout {
            ReadTimeout::Deadline(deadline) => (Some(deadline), Some(deadline)),
            ReadTimeout::RetryPeriod(period) => (Some(Instant::now() + period), None),
            ReadTimeout::SingleRound(timeout) => (None, Some(Instant::now() + timeout)),
        };
        let preferred_node = self.current_node.lock().filter(|node| !corrupt_nodes.contains(node));
        let policy =
            FailoverPolicy { preferred_node, hedge: HEDGE, retry_deadline, ..FailoverPolicy::default() };
        let list_candidates = |round_count| {
            let mut candidates = (self.list_replicas)(round_count);
            // An intact replica that is down is worth waiting for.
            if candidates.iter().any(|node| !corrupt_nodes.contains(node)) {
                candidates.retain(|node| !corrupt_nodes.contains(node));
            }
            candidates
        };
        let send = |attempt: Attempt| self.pool.call_with_payload(attempt.node, request, Bytes::new());
        let call = self.pool.run_with_failover(policy, list_candidates, send);
        let result = match deadline {
            Some(deadline) => (tokio::time::timeout_at(deadline.into(), call).await)
                .unwrap_or_else(|_| Err(Error::unavailable("timed out; retry with a longer timeout"))),
            None => call.await,
        };
        match self.timeout {
            ReadTimeout::SingleRound(_) => {
                result.map_err(|error| Error::unavailable(format!("cannot fetch from {}: {error}", self.key)))
            }
            _ => result,
        }
    }

    /// Runs `call` as a task, which the runtime's shutdown cancels. Awaited on this thread, it would never end,
    /// and the shutdown would wait for this thread.
    fn wait_for_call<T: Send + 'static>(
        &self,
        call: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        self.runtime.block_on(self.runtime.spawn(call)).map_err(Error::unavailable)?
    }
}

impl RemoteBlockStore {
    /// `list_replicas` is called before each attempt, with the number of rounds in which all of them have failed.
    /// Must be called within a tokio runtime.
    pub fn new(
        pool: Arc<ConnectionPool>,
        key: ContainerKey,
        version: ContainerVersion,
        timeout: ReadTimeout,
        list_replicas: impl Fn(u32) -> Vec<NodeId> + Send + Sync + 'static,
    ) -> Self {
        Self(Arc::new(RemoteContainer {
            pool,
            timeout,
            runtime: Handle::current(),
            key,
            version,
            list_replicas: Box::new(list_replicas),
            current_node: Mutex::default(),
            received_bytes: AtomicU64::new(0),
        }))
    }

    /// A replica whose manifest does not have `hash` rejects the read.
    pub async fn read_manifest(&self, hash: Option<ContentHash>) -> Result<Arc<Manifest>> {
        let RemoteContainer { key, version, .. } = *self.0;
        let manifest = ManifestReference { container: key.container, version, hash };
        Ok(self.0.call_replicas(&ReadManifest { table: key.table, manifest }, &[]).await?.0.0)
    }

    /// Returns the deletion blocks from `first_version` on, in order, each with the version that added it.
    pub async fn read_deletions(
        &self,
        hash: ContentHash,
        first_version: ContainerVersion,
        lost_blocks: &[BlockId],
    ) -> Result<Vec<(ContainerVersion, Bytes)>> {
        let RemoteContainer { key, version, .. } = *self.0;
        let manifest = ManifestReference { container: key.container, version, hash: Some(hash) };
        let mut blocks: Vec<(ContainerVersion, Bytes)> = Vec::new();
        loop {
            let first_version = blocks.last().map_or(first_version, |(version, _)| *version);
            let skipped_count =
                blocks.iter().rev().take_while(|(version, _)| *version == first_version).count();
            let lost_blocks = lost_blocks.to_vec();
            let request =
                ReadDeletions { table: key.table, manifest, first_version, skipped_count, lost_blocks };
            let ((is_last, payload), _) = self.0.call_replicas(&request, &[]).await?;
            blocks.extend(deserialize::<Vec<_>>(&payload)?);
            if is_last {
                return Ok(blocks);
            }
        }
    }

    pub fn get_received_bytes(&self) -> u64 {
        self.0.received_bytes.load(Ordering::Relaxed)
    }

    /// Sends the next read to `node`. Readers verify checksums, so only they can tell that a replica is corrupt.
    pub fn prefer_replica(&self, node: NodeId) {
        *self.0.current_node.lock() = Some(node);
    }
}

impl BlockStore for RemoteBlockStore {
    fn open_block(&self, block: &BlockDescriptor) -> Result<Arc<dyn BlockSource>> {
        Ok(Arc::new(RemoteBlock {
            container: self.0.clone(),
            block: block.id,
            corrupt_nodes: Mutex::default(),
            last_nodes: Mutex::default(),
        }))
    }
}

impl BlockSource for RemoteBlock {
    fn read_ranges(&self, ranges: &[Range<u64>]) -> Result<Vec<Bytes>> {
        let RemoteContainer { key, version, current_node, received_bytes, .. } = &*self.container;
        let request = ReadBlockRanges {
            container: *key,
            version: *version,
            block: self.block,
            ranges: ranges.to_vec(),
        };
        let container = self.container.clone();
        let corrupt_nodes = self.corrupt_nodes.lock().list_nodes(Instant::now());
        let (request, node, payload) = self.container.wait_for_call(async move {
            let (((), payload), node) = container.call_replicas(&request, &corrupt_nodes).await?;
            Ok((request, node, payload))
        })?;
        *current_node.lock() = Some(node);
        self.last_nodes.lock().insert(thread::current().id(), node);
        received_bytes.fetch_add(payload.len() as u64, Ordering::Relaxed);
        request.split_payload(payload)
    }

    fn report_corruption(&self) -> bool {
        let Some(node) = self.last_nodes.lock().remove(&thread::current().id()) else { return false };
        let replicas = (self.container.list_replicas)(0);
        let request = ReportCorruption { key: self.container.key, block: self.block };
        let pool = self.container.pool.clone();
        let _ = self.container.wait_for_call(async move {
            Ok(tokio::time::timeout(REPORT_TIMEOUT, pool.call(node, &request)).await)
        });
        let mut corrupt_nodes = self.corrupt_nodes.lock();
        corrupt_nodes.add_node(node, Instant::now());
        replicas.iter().any(|replica| !corrupt_nodes.nodes.contains(replica))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn corrupt_nodes_are_cleared_one_period_after_the_last_report() {
        let mut corrupt_nodes = CorruptNodes::default();
        let start = Instant::now();
        corrupt_nodes.add_node(NodeId(1), start);
        corrupt_nodes.add_node(NodeId(2), start + CORRUPTION_PERIOD / 2);
        assert_eq!(corrupt_nodes.list_nodes(start + CORRUPTION_PERIOD), [NodeId(1), NodeId(2)]);
        assert_eq!(corrupt_nodes.list_nodes(start + CORRUPTION_PERIOD * 2), []);
    }
}
