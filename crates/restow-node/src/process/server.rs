//! Starts a node: opens its data directory, connects its services and serves its port.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::FutureExt;
use restow_consensus::{Consensus, ConsensusConfig, MessageSender};
use restow_protocol::messages::node::{GetMetrics, GetNodeStatus, NodeStatus, TestDisk};
use restow_protocol::{
    Authenticator, ClusterConfig, ConnectionPool, Credentials, Delivery, Router, ServerIdentity,
};
use restow_types::{Error, ErrorKind, NodeId, Result};
use tokio::net::{TcpListener, TcpSocket};
use tokio::task::block_in_place;

use crate::Node;
use crate::container::ContainerService;
use crate::directory::DirectoryService;
use crate::directory::token_synchronization::{read_access_snapshot, read_peer_access, synchronize_access};
use crate::history::{History, KnownCommits};
use crate::organize::organizer::{OrganizerFactory, PurgeRunner, finish_purges, organize_unclaimed_tables};
use crate::process::data_directory::DataDirectory;
use crate::process::disk::Disk;
use crate::process::http::HttpService;
use crate::process::memory::{MemoryLimit, MemoryUse, count_nodes_on_host};
use crate::query::QueryService;
use crate::query::exchange_resources::ExchangeRegistrar;
use crate::repair::{Announcements, start_topology_service};
use crate::replicas::ReplicaManager;
use crate::table_log::TableLogService;

/// Each keeps several MiB of freed memory.
const MAX_CONNECTION_THREAD_COUNT: usize = 16;
const LISTEN_BACKLOG: u32 = 4096;
/// A killed predecessor can release its port slightly after its lock.
const BIND_TIMEOUT: Duration = Duration::from_secs(1);
const BIND_POLL_INTERVAL: Duration = Duration::from_millis(20);
const DISK_RETRY_DELAY: Duration = Duration::from_millis(500);

pub struct NodeOptions {
    pub config: ClusterConfig,
    /// Selects this node's entry in `config`.
    pub name: String,
    /// This and the next override `config`.
    pub data_directory: Option<PathBuf>,
    pub listen_address: Option<String>,
    pub create_organizer: OrganizerFactory,
    pub run_purge: PurgeRunner,
    pub register_exchanges: ExchangeRegistrar,
}

/// Returns the number of workers for the runtime of node `name`: half of its share of the host's cores, and two
/// where there are two cores. They only move messages, and more of them would mostly wake each other.
pub fn get_network_thread_count(config: &ClusterConfig, name: &str) -> usize {
    let entry = config.cluster.nodes.iter().find(|entry| entry.name == name);
    let core_count = restow_scheduler::get_core_count();
    (core_count / entry.map_or(1, |entry| count_nodes_on_host(config, entry.id)) / 2).max(2).min(core_count)
}

/// Runs a node on the current multi-threaded runtime, and returns only if it cannot start.
///
/// A node has no shutdown step: everything that it acknowledges is already durable, so the process just exits.
pub async fn run_node(options: NodeOptions) -> Result<()> {
    let NodeOptions {
        config,
        name,
        data_directory,
        listen_address,
        create_organizer,
        run_purge,
        register_exchanges,
    } = options;
    let entry = config.cluster.nodes.iter().find(|entry| entry.name == name).ok_or_else(|| {
        let names: Vec<_> = config.cluster.nodes.iter().map(|entry| entry.name.as_str()).collect();
        Error::invalid_input(format!("--name is {name:?}; the configured nodes are {}", names.join(", ")))
    })?;
    let id = entry.id;
    let settings = &config.settings;
    // `limit_caches` enables them once the node serves queries.
    restow_allocator::set_huge_pages(false);
    super::kernel_stalls::reserve_descriptors();
    let memory_limit = MemoryLimit::from_config(&config, id)?;
    let address = match (listen_address, settings.listen_ip) {
        (Some(address), _) => address,
        (None, Some(ip)) => SocketAddr::new(ip, entry.split_address()?.1).to_string(),
        (None, None) => entry.address.clone(),
    };
    let data_directory = data_directory.or(entry.data_dir.clone()).unwrap_or(settings.data_dir.clone());
    let mut data_directory = wait_for_disk(|| DataDirectory::open(&data_directory, &config, id)).await?;
    let history = block_in_place(|| History::open(id, &config, &data_directory))?;
    let credentials = Credentials::for_node(&config, id).with_history(&history.fence);
    let pool = Arc::new(ConnectionPool::new(credentials, &config.cluster.nodes));
    let consensus_config = ConsensusConfig {
        marker_path: Some(restow_protocol::get_log_marker_path(&config.cluster_id, id)),
        ..ConsensusConfig::new(id, &data_directory.log_directory)
    };
    let sender = Arc::new(PoolSender(Arc::clone(&pool)));
    let consensus = wait_for_disk(|| Consensus::start(consensus_config.clone(), sender.clone())).await?;
    history.finish_quarantine(id, &mut data_directory, &consensus).await?;
    let mut identity = ServerIdentity::new(&config, id, read_access_snapshot(&data_directory.access_file))?;
    identity.history = Some(Arc::clone(&history.fence));
    // Until here, a refused connection sends callers to other nodes at once.
    let listener = bind_listener(&address)
        .await
        .map_err(|error| Error::invalid_input(format!("cannot listen on {address}: {error}")))?;
    let container_directory = data_directory.container_directory.clone();
    let disk = Disk::start(name.clone(), container_directory.clone(), consensus.clone())?;
    let node = Arc::new(Node {
        id,
        config,
        pool,
        consensus,
        authenticator: Arc::clone(&identity.authenticator),
        memory_limit,
        container_directory,
        disk,
        announcements: Announcements::default(),
        history,
        known_commits: KnownCommits::open(data_directory.known_commits_file.clone()),
        probe_durations: Default::default(),
        probe_history: Default::default(),
        leaderless_copy_count: Default::default(),
        tables: Default::default(),
        versions: Default::default(),
        global_indexes: Default::default(),
        deletions: Default::default(),
    });

    let authenticator = Arc::clone(&identity.authenticator);
    let writer = Arc::clone(&node);
    tokio::spawn(async move { writer.known_commits.store_changes().await });
    let access_file = data_directory.access_file.clone();
    tokio::spawn(synchronize_access(Arc::clone(&node), Arc::clone(&authenticator), access_file));
    let mut router = start_services(
        Arc::clone(&node),
        &data_directory,
        authenticator,
        create_organizer,
        run_purge,
        register_exchanges,
    )
    .await?;
    crate::recovery::RecoveryService::register_handlers(&node, identity.connected_nodes.clone(), &mut router);
    tracing::info!("{name} is listening on {address}");
    restow_protocol::serve(listener, identity, router).await;
    Ok(())
}

/// Repeats a step of the start while the disk is full or failing.
async fn wait_for_disk<T>(step: impl Fn() -> Result<T>) -> Result<T> {
    let mut last_error = None;
    loop {
        match block_in_place(&step) {
            Err(error) if error.kind != ErrorKind::InvalidInput => {
                if last_error.replace(error.clone()).as_ref() != Some(&error) {
                    tracing::error!("the node starts once its disk works: {error}");
                }
                tokio::time::sleep(DISK_RETRY_DELAY).await;
            }
            result => return result,
        }
    }
}

async fn start_services(
    node: Arc<Node>,
    data_directory: &DataDirectory,
    authenticator: Arc<Authenticator>,
    create_organizer: OrganizerFactory,
    run_purge: PurgeRunner,
    register_exchanges: ExchangeRegistrar,
) -> Result<Router> {
    let mut router = Router::default();
    let memory_limit = node.memory_limit;
    router.set_request_budget(memory_limit.get_share(MemoryUse::Requests));
    router.set_connection_thread_count(memory_limit.limit_thread_count(MAX_CONNECTION_THREAD_COUNT));
    let consensus = node.consensus.clone();
    router.set_consensus_handler(move |sender, message| consensus.receive_message(sender, message));
    let consensus = node.consensus.clone();
    node.pool.set_consensus_failure_handler(move |peer| consensus.report_connection_failure(peer));

    node.pool.register_forwarding(&mut router);
    router.register(&node.disk, async |disk: Arc<Disk>, _: TestDisk| Result::<_>::Ok(disk.run_trial().await));
    start_topology_service(&node, data_directory.topology_file.clone(), &mut router);
    Announcements::register_handlers(&node, &mut router);
    let directory = DirectoryService::new(Arc::clone(&node));
    directory.register_handlers(&mut router);
    let table_logs = TableLogService::new(Arc::clone(&node));
    table_logs.register_handlers(&mut router);
    router.register(&authenticator, read_peer_access);
    let containers = ContainerService::new(Arc::clone(&node))?;
    containers.register_handlers(&mut router);
    let queries = QueryService::new(
        &node,
        Arc::clone(&containers),
        Arc::clone(&table_logs),
        data_directory.partition_directory.clone(),
    );
    queries.register_handlers(&mut router);
    register_exchanges(queries.create_exchange_resources(&node), &mut router);
    if !node.config.no_merge {
        tokio::spawn(finish_purges(Arc::clone(&node), Arc::clone(&table_logs), run_purge));
        tokio::spawn(organize_unclaimed_tables(
            Arc::clone(&node),
            Arc::clone(&queries.workload),
            Arc::clone(&table_logs),
            create_organizer,
        ));
    }

    let disk = Arc::clone(&node.disk);
    let replicas = ReplicaManager::start(
        node,
        directory,
        table_logs,
        containers.clone(),
        Arc::clone(&authenticator),
        data_directory,
    )?;
    replicas.register_handlers(&mut router);
    let status = Arc::new(StatusService {
        start_time: Instant::now(),
        replicas,
        disk,
        memory_limit,
        queries,
        containers,
    });
    router.register(&status, async |status, _: GetNodeStatus| Result::<_>::Ok(status.get_status()));
    router.register(&status, async |_, _: GetMetrics| {
        Result::<_>::Ok(crate::process::metrics::collect_series())
    });
    let get_status = move || {
        let status = Arc::clone(&status);
        async move { status.replicas.confirm_status(|| status.get_status()).await }.boxed()
    };
    let http = Arc::new(HttpService { authenticator, get_status: Box::new(get_status) });
    router.set_http_handler(move |stream| Arc::clone(&http).serve_connection(stream));
    router.set_call_observer(crate::process::metrics::record_call);
    Ok(router)
}

async fn bind_listener(address: &str) -> std::io::Result<TcpListener> {
    let address = tokio::net::lookup_host(address).await?.next().ok_or(std::io::ErrorKind::NotFound)?;
    let deadline = Instant::now() + BIND_TIMEOUT;
    loop {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        match socket.bind(address).and_then(|()| socket.listen(LISTEN_BACKLOG)) {
            Err(error) if error.kind() == std::io::ErrorKind::AddrInUse && Instant::now() < deadline => {
                tokio::time::sleep(BIND_POLL_INTERVAL).await;
            }
            result => return result,
        }
    }
}

struct PoolSender(Arc<ConnectionPool>);

impl MessageSender for PoolSender {
    fn send_message(&self, to: NodeId, message: Bytes) {
        self.0.send_consensus_message(to, message, Delivery::Batched);
    }

    fn send_message_now(&self, to: NodeId, message: Bytes) {
        self.0.send_consensus_message(to, message, Delivery::Immediate);
    }
}

struct StatusService {
    start_time: Instant,
    replicas: Arc<ReplicaManager>,
    disk: Arc<Disk>,
    memory_limit: MemoryLimit,
    queries: Arc<QueryService>,
    containers: Arc<ContainerService>,
}

impl StatusService {
    fn get_status(&self) -> NodeStatus {
        // Read before the replicas, so that the list of a registered node is complete.
        let is_registered = self.replicas.is_registered();
        NodeStatus {
            pid: std::process::id(),
            uptime_seconds: self.start_time.elapsed().as_secs(),
            cpu_time: cpu_time::ProcessTime::now().as_duration(),
            is_registered,
            replicas: self.replicas.list_replicas(),
            disk: self.disk.get_status(),
            memory: self.memory_limit.read_status(self.queries.get_cache_bytes()),
            queue: self.queries.get_queue_status(),
            overloads: self.containers.list_overloads(),
            history_problems: self.replicas.node.history.list_problems(&self.replicas.node),
            request_counts: crate::process::metrics::count_requests(),
        }
    }
}
