//! What the tasks of large queries may use of a node. They run in `restow-exchange`, which links the SQL planner.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::BoxFuture;
use restow_format::{BlockStore, DeletedRows};
use restow_protocol::messages::query::ScanTask;
use restow_protocol::{ConnectionPool, Router};
use restow_scan::ScanCache;
use restow_types::{Manifest, NodeId, Result, TableId};

use super::QueryService;
use super::admission::get_scan_thread_count;
use crate::Node;
use crate::process::memory::MemoryUse;

/// A rejection costs a task another round, so it waits longer for a lagging replica than a page does.
const MAX_LAG_WAIT: Duration = Duration::from_millis(500);

type OpenContainer = BoxFuture<'static, Result<(Arc<dyn BlockStore>, Arc<Manifest>, DeletedRows)>>;

pub struct ExchangeResources {
    pub node: NodeId,
    pub pool: Arc<ConnectionPool>,
    pub open_container: Box<dyn Fn(TableId, ScanTask) -> OpenContainer + Send + Sync>,
    pub cache: ScanCache,
    pub thread_count: usize,
    pub memory_bytes: usize,
    pub spill_directory: PathBuf,
}

/// Registers the handlers of `messages::exchange`.
pub type ExchangeRegistrar = fn(ExchangeResources, &mut Router);

impl QueryService {
    pub fn create_exchange_resources(self: &Arc<Self>, node: &Node) -> ExchangeResources {
        let service = self.clone();
        let open_container = move |table, task: ScanTask| {
            let service = service.clone();
            async move {
                let (replica, manifest) =
                    service.open_version(table, task.manifest, Instant::now() + MAX_LAG_WAIT).await?;
                let deleted_rows = service.node.load_deleted_rows(table, task.deletions).await?;
                replica.check_reads().map(|()| (replica as Arc<dyn BlockStore>, manifest, deleted_rows))
            }
            .boxed()
        };
        ExchangeResources {
            node: node.id,
            pool: node.pool.clone(),
            open_container: Box::new(open_container),
            cache: ScanCache::new(self.blocks.clone()),
            thread_count: node.memory_limit.limit_thread_count(get_scan_thread_count(&node.config, node.id)),
            memory_bytes: node.memory_limit.get_share(MemoryUse::Exchanges) as usize,
            spill_directory: node.container_directory.clone(),
        }
    }
}
