//! Scans a hot container on a node that has no replica of it.
//!
//! Manifests and chunks are immutable and keyed by hash (invariant I2), so the cache needs no invalidation. The
//! chunks go to the node's ordinary chunk cache, after the reader has verified their checksums.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quick_cache::sync::Cache;
use restow_format::{BlockSource, BlockStore};
use restow_protocol::messages::query::{ManifestReference, ReadBlockRanges, ReadManifest};
use restow_protocol::{ConnectionPool, Request};
use restow_types::{
    BlockDescriptor, BlockId, ContainerKey, ContainerVersion, ContentHash, Error, Manifest, NodeId, Result,
    TableId,
};
use tokio::runtime::Handle;

const CACHED_MANIFEST_COUNT: usize = 64;
/// After this long a fetch tries the next replica.
const FETCH_TIMEOUT: Duration = Duration::from_millis(500);

pub(super) struct ReadCache {
    pool: Arc<ConnectionPool>,
    /// The key includes the container, because the caller's rights were checked for its table only.
    manifests: Cache<(ContainerKey, ContentHash), Arc<Manifest>>,
}

/// One version of a container on other nodes. Its reads block.
#[derive(Clone)]
pub(super) struct RemoteContainer {
    pool: Arc<ConnectionPool>,
    runtime: Handle,
    key: ContainerKey,
    version: ContainerVersion,
    replicas: Arc<[NodeId]>,
}

struct RemoteBlock(RemoteContainer, BlockId);

impl ReadCache {
    pub fn new(pool: Arc<ConnectionPool>) -> Self {
        Self { pool, manifests: Cache::new(CACHED_MANIFEST_COUNT) }
    }

    /// `replicas` come from the client. A node that is no replica refuses, so a wrong list cannot alter an answer.
    pub async fn open_version(
        &self,
        table: TableId,
        reference: ManifestReference,
        replicas: &[NodeId],
    ) -> Result<(RemoteContainer, Arc<Manifest>)> {
        let hash =
            reference.hash.ok_or_else(|| Error::invalid_input("a read cache needs the manifest's hash"))?;
        let container = RemoteContainer {
            pool: self.pool.clone(),
            runtime: Handle::current(),
            key: ContainerKey { table, container: reference.container },
            version: reference.version,
            replicas: replicas.into(),
        };
        let fetch = async {
            Ok::<_, Error>(container.call_replicas(&ReadManifest { table, manifest: reference }).await?.0)
        };
        let manifest = self.manifests.get_or_insert_async(&(container.key, hash), fetch).await?;
        Ok((container, manifest))
    }
}

impl RemoteContainer {
    /// Tries each replica once. Any failure is `Unavailable`, which sends the client to the replicas themselves.
    async fn call_replicas<R: Request>(&self, request: &R) -> Result<(R::Response, Bytes)> {
        let mut nodes = self.replicas.to_vec();
        nodes.sort_by_cached_key(|node| (self.pool.is_suspected(*node), rand::random::<u32>()));
        let mut cause = "no replica is listed".to_owned();
        for node in nodes {
            let call = async {
                tokio::select! {
                    biased;
                    result = self.pool.call_with_payload(node, request, Bytes::new()) => result.map_err(Error::from),
                    error = self.pool.wait_for_silence(node, Duration::ZERO) => Err(error),
                }
            };
            match tokio::time::timeout(FETCH_TIMEOUT, call).await {
                Ok(Ok(response)) => return Ok(response),
                Ok(Err(error)) => cause = error.message,
                Err(_) => cause = format!("node {node} did not answer within {FETCH_TIMEOUT:?}"),
            }
        }
        Err(Error::unavailable(format!("the read cache cannot fetch from {}: {cause}", self.key)))
    }
}

impl BlockStore for RemoteContainer {
    fn open_block(&self, block: &BlockDescriptor) -> Result<Arc<dyn BlockSource>> {
        Ok(Arc::new(RemoteBlock(self.clone(), block.id)))
    }
}

impl BlockSource for RemoteBlock {
    fn read_ranges(&self, ranges: &[Range<u64>]) -> Result<Vec<Bytes>> {
        let Self(container, block) = self;
        let (key, version) = (container.key, container.version);
        let request = ReadBlockRanges { container: key, version, block: *block, ranges: ranges.to_vec() };
        request.split_payload(container.runtime.block_on(container.call_replicas(&request))?.1)
    }
}
