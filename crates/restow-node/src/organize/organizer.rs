//! Makes this node act as an organizing client for the tables that no client organizes.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use futures::{StreamExt, stream};
use restow_protocol::messages::directory::TableLocation;
use restow_protocol::{Caller, ConnectionPool, Credentials};
use restow_types::{Result, TableId};

use crate::Node;
use crate::organize::workload::{DueTable, WorkloadService, count_organizer_failure};
use crate::process::memory::MemoryUse;
use crate::table_log::TableLogService;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A review is left to clients for this long, and for the longer time if one has asked for work within that.
const TAKEOVER_DELAY: Duration = Duration::from_secs(3);
const POLLED_TAKEOVER_DELAY: Duration = Duration::from_secs(10);
const PURGE_CHECKS_PER_DELAY: u32 = 64;
/// A purge waits for the version retention most of the time.
const CONCURRENT_PURGE_COUNT: usize = 4;

/// What a node's organizer may use.
pub struct OrganizerResources {
    /// Returns connections with the node's credentials, which the organizer does not share.
    pub create_pool: Box<dyn Fn() -> ConnectionPool + Send + Sync>,
    pub memory_bytes: u64,
    pub temporary_directory: PathBuf,
    /// Adds one to the node's metric of organizer failures.
    pub count_failure: fn(),
}

/// Returns the function that makes an organizer watch a table for a while. The client library provides it.
pub type OrganizerFactory = fn(OrganizerResources) -> Box<dyn Fn(TableLocation) + Send>;

/// Finishes the latest purge of a table, and keeps the version retention. The client library provides it.
pub type PurgeRunner = fn(OrganizerResources, TableLocation) -> BoxFuture<'static, Result<()>>;

fn create_resources(node: &Arc<Node>) -> OrganizerResources {
    let pool_node = node.clone();
    OrganizerResources {
        create_pool: Box::new(move || {
            ConnectionPool::new(
                Credentials::for_node(&pool_node.config, pool_node.id).with_history(&pool_node.history.fence),
                &pool_node.pool.list_nodes(),
            )
        }),
        memory_bytes: node.memory_limit.get_share(MemoryUse::Organizer),
        temporary_directory: node.container_directory.clone(),
        count_failure: || count_organizer_failure(Caller::NODE_USER),
    }
}

/// Runs the purges that the purge delay has started, and completes those of clients.
pub(crate) async fn finish_purges(node: Arc<Node>, table_logs: Arc<TableLogService>, run_purge: PurgeRunner) {
    let finish_purge = |table| {
        let node = node.clone();
        async move {
            let Ok(handle) = node.get_table(table) else { return };
            if let Err(error) = run_purge(create_resources(&node), handle.get_location().clone()).await {
                tracing::warn!("cannot purge the deleted rows of table {table}; retrying later: {error}");
                count_organizer_failure(Caller::NODE_USER);
            }
        }
    };
    loop {
        tokio::time::sleep((node.config.purge_delay / PURGE_CHECKS_PER_DELAY).max(CHECK_INTERVAL)).await;
        stream::iter(table_logs.list_unfinished_purges())
            .for_each_concurrent(CONCURRENT_PURGE_COUNT, &finish_purge)
            .await;
    }
}

pub(crate) async fn organize_unclaimed_tables(
    node: Arc<Node>,
    workload: Arc<WorkloadService>,
    table_logs: Arc<TableLogService>,
    create_organizer: OrganizerFactory,
) {
    let watch_table = create_organizer(create_resources(&node));
    let mut due_times: HashMap<TableId, Instant> = HashMap::new();
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let now = Instant::now();
        let earlier_times = std::mem::take(&mut due_times);
        for DueTable { table, poll_time, is_abandoned } in workload.list_due_tables(now) {
            let due_time =
                *due_times.entry(table).or_insert(earlier_times.get(&table).copied().unwrap_or(now));
            let is_polled = poll_time.is_some_and(|time| now < time + POLLED_TAKEOVER_DELAY);
            let delay = if is_polled { POLLED_TAKEOVER_DELAY } else { TAKEOVER_DELAY };
            if (is_abandoned || now >= due_time + delay)
                && let Ok(handle) = node.get_table(table)
            {
                watch_table(handle.get_location().clone());
            }
        }
        // Builds must be activated and lost copies replaced, whether or not any query is recorded.
        for handle in table_logs.list_unattended_tables().into_iter().flat_map(|table| node.get_table(table))
        {
            watch_table(handle.get_location().clone());
        }
    }
}
