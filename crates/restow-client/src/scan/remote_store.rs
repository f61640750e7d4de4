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
use restow_protocol::messages::container::ReportDamage;
use restow_protocol::messages::query::{ManifestReference, ReadBlockRanges, ReadManifest};
use restow_types::{
    BlockDescriptor, BlockId, ContainerId, ContainerKey, ContainerVersion, Error, Manifest, NodeId, Result,
};
use tokio::runtime::Handle;

use crate::{Client, TableSnapshot};

/// A replica replaces a damaged block soon after the report, so it is read again after this long without a report.
const DAMAGE_PERIOD: Duration = Duration::from_secs(10);

/// The blocks of one container version, read with failover. Its reads block, so use it outside async tasks.
#[derive(Clone)]
pub struct RemoteBlockStore(Arc<RemoteContainer>);

struct RemoteContainer {
    client: Client,
    runtime: Handle,
    key: ContainerKey,
    version: ContainerVersion,
    replicas: Vec<NodeId>,
    /// The replica that answered last, whose read-ahead the next read benefits from.
    current_node: Mutex<Option<NodeId>>,
    received_bytes: AtomicU64,
}

struct RemoteBlock {
    container: Arc<RemoteContainer>,
    block: BlockId,
    damaged_nodes: Mutex<DamagedNodes>,
    /// The replica that served each thread's last read, which is the one that its report of damage is about.
    last_nodes: Mutex<HashMap<ThreadId, NodeId>>,
}

/// The replicas whose copy of a block has failed a checksum.
#[derive(Default)]
struct DamagedNodes {
    nodes: Vec<NodeId>,
    last_report_time: Option<Instant>,
}

impl DamagedNodes {
    /// All entries expire together, so a read that tries one copy after another never returns to the first.
    fn list_nodes(&mut self, now: Instant) -> Vec<NodeId> {
        if self.last_report_time.is_some_and(|time| now >= time + DAMAGE_PERIOD) {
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

fn get_replicas(snapshot: &TableSnapshot, container: ContainerId) -> &[NodeId] {
    snapshot.get_container(container).map_or(&[], |entry| &entry.replicas)
}

impl Client {
    /// Returns the blocks of `container` at `version`, which is the version in `snapshot` or an earlier one.
    pub async fn get_manifest(
        &self,
        snapshot: &TableSnapshot,
        container: ContainerId,
        version: ContainerVersion,
    ) -> Result<Arc<Manifest>> {
        if version == ContainerVersion(0) {
            return Ok(Arc::default());
        }
        let publication = snapshot.get_container(container).map(|entry| &entry.publication);
        let hash = publication.filter(|published| published.version == version).map(|it| it.manifest_hash);
        let manifests = &self.shared.scan_resources.manifests;
        if let Some(manifest) = hash.and_then(|hash| manifests.get(&hash)) {
            return Ok(manifest);
        }
        let request =
            ReadManifest { table: snapshot.id, manifest: ManifestReference { container, version, hash } };
        let (_, manifest, _) = self
            .call_any_replica(
                snapshot.get_container_key(container),
                get_replicas(snapshot, container),
                None,
                &[],
                &request,
            )
            .await?;
        manifests.insert(manifest.hash, manifest.clone());
        Ok(manifest)
    }

    /// Must be called within a tokio runtime.
    pub fn open_remote_store(
        &self,
        snapshot: &TableSnapshot,
        container: ContainerId,
        version: ContainerVersion,
    ) -> RemoteBlockStore {
        RemoteBlockStore(Arc::new(RemoteContainer {
            client: self.clone(),
            runtime: Handle::current(),
            key: snapshot.get_container_key(container),
            version,
            replicas: get_replicas(snapshot, container).to_vec(),
            current_node: Mutex::default(),
            received_bytes: AtomicU64::new(0),
        }))
    }
}

impl RemoteContainer {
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
    pub fn get_received_bytes(&self) -> u64 {
        self.0.received_bytes.load(Ordering::Relaxed)
    }

    /// Sends the next read to `node`. Readers verify checksums, so only they can tell that a replica is corrupt.
    pub(super) fn prefer_replica(&self, node: NodeId) {
        *self.0.current_node.lock() = Some(node);
    }
}

impl BlockStore for RemoteBlockStore {
    fn open_block(&self, block: &BlockDescriptor) -> Result<Arc<dyn BlockSource>> {
        Ok(Arc::new(RemoteBlock {
            container: self.0.clone(),
            block: block.id,
            damaged_nodes: Mutex::default(),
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
        let preferred_node = *current_node.lock();
        let (container, damaged_nodes) =
            (self.container.clone(), self.damaged_nodes.lock().list_nodes(Instant::now()));
        let (request, node, payload) = self.container.wait_for_call(async move {
            let RemoteContainer { client, key, replicas, .. } = &*container;
            let (node, (), payload) =
                client.call_any_replica(*key, replicas, preferred_node, &damaged_nodes, &request).await?;
            Ok((request, node, payload))
        })?;
        *current_node.lock() = Some(node);
        self.last_nodes.lock().insert(thread::current().id(), node);
        received_bytes.fetch_add(payload.len() as u64, Ordering::Relaxed);
        request.split_payload(payload)
    }

    fn report_damage(&self) -> bool {
        let RemoteContainer { client, key, replicas, .. } = &*self.container;
        let Some(node) = self.last_nodes.lock().remove(&thread::current().id()) else { return false };
        let replicas = client.list_latest_replicas(*key, replicas);
        let request = ReportDamage { key: *key, block: self.block };
        // The node's scrub finds the block too, so a lost report only delays its repair.
        let client = client.clone();
        let _ = self
            .container
            .wait_for_call(async move { client.call_replica(node, &request, &Default::default()).await });
        let mut damaged_nodes = self.damaged_nodes.lock();
        damaged_nodes.add_node(node, Instant::now());
        replicas.iter().any(|replica| !damaged_nodes.nodes.contains(replica))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damaged_nodes_are_cleared_one_period_after_the_last_report() {
        let (mut damaged_nodes, start) = (DamagedNodes::default(), Instant::now());
        damaged_nodes.add_node(NodeId(1), start);
        damaged_nodes.add_node(NodeId(2), start + DAMAGE_PERIOD / 2);
        assert_eq!(damaged_nodes.list_nodes(start + DAMAGE_PERIOD), [NodeId(1), NodeId(2)]);
        assert_eq!(damaged_nodes.list_nodes(start + DAMAGE_PERIOD * 2), []);
    }
}
