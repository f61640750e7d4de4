//! Serves this node's copy of the topology, and stores it, so that a restart finds peers that joined later.

use std::path::PathBuf;
use std::sync::Arc;

use restow_protocol::messages::placement::{GetTopology, ProbeNode};
use restow_protocol::{Router, read_checksummed_file, write_checksummed_file};
use restow_types::Result;

use crate::Node;

/// A node takes no replica unless a tenth of its disk is free, or 2 GiB, as for a reorganization.
const MIN_FREE_SPACE_DIVISOR: u64 = 10;
const SUFFICIENT_FREE_BYTES: u64 = 2 << 30;

pub fn start_topology_service(node: &Arc<Node>, path: PathBuf, router: &mut Router) {
    // The other nodes have the same facts, so a damaged file only delays this one.
    if let Ok(topology) = read_checksummed_file(&path) {
        node.pool.apply_topology_delta(topology);
    }
    let mut topologies = node.pool.subscribe_to_topology();
    tokio::spawn(async move {
        while topologies.changed().await.is_ok() {
            let (path, topology) = (path.clone(), topologies.borrow_and_update().clone());
            let write = move || write_checksummed_file(&path, &topology);
            if let Ok(Err(error)) = tokio::task::spawn_blocking(write).await {
                tracing::warn!("cannot store the list of nodes: {error}");
            }
        }
    });
    router.register(node, async |node: Arc<Node>, request: GetTopology| {
        Result::<_>::Ok(node.pool.subscribe_to_topology().borrow().get_delta(request.known_version))
    });
    router.register(node, async |node: Arc<Node>, _: ProbeNode| {
        let disk = node.disk.get_status();
        let required_bytes = (disk.total_bytes / MIN_FREE_SPACE_DIVISOR).min(SUFFICIENT_FREE_BYTES);
        Result::<_>::Ok(disk.write_refusal.is_none() && disk.free_bytes >= required_bytes)
    });
}
