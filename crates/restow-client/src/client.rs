//! The client's connections, caches and deadline.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use restow_protocol::{ClusterFile, ConnectionPool, Credentials, Request, TableHandle};
use restow_types::{Error, ErrorKind, Result, TableId};

use crate::catalog::NameValidator;
use crate::client_group::GroupMember;
use crate::global_index::RouteCache;
use crate::organize::BackgroundOrganizer;
use crate::scan::{Admission, ExchangePolicy, OverflowPolicy, ScanResources};
use crate::{OrganizeOptions, PinnedVersions, Transaction};

/// The environment variable that names the cluster file when the user passes none.
pub const CLUSTER_FILE_VARIABLE: &str = "RESTOW_CLUSTER";
/// The cluster file when [`CLUSTER_FILE_VARIABLE`] is unset too.
pub const DEFAULT_CLUSTER_FILE: &str = "restow-data/cluster.json";
/// Without a deadline, one call to a leader is retried for this long.
pub(crate) const DEFAULT_CALL_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// Reorganizes the tables that the client queries, in the background, if its token has the organizer right.
    /// If it does not, nodes do. It is on by default. With `None`, neither happens for this client's queries, but
    /// they still count toward the decisions of other organizers.
    pub organize: Option<OrganizeOptions>,
    /// Lets a repeated filter skip the zones in which it has matched nothing. It is on by default.
    pub use_filter_cache: bool,
}

impl ClientOptions {
    pub fn without_organizing() -> Self {
        Self { organize: None, ..Self::default() }
    }
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self { organize: Some(OrganizeOptions::default()), use_filter_cache: true }
    }
}

/// A handle to one cluster. Clones share connections and caches.
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<SharedState>,
    deadline: Option<Instant>,
    pub(crate) overflow_policy: OverflowPolicy,
    pub(crate) exchange_policy: ExchangePolicy,
    pub(crate) allows_node_organizing: bool,
    /// Set in the clone that runs one query.
    pub(crate) admission: Option<Admission>,
    /// Set in a client of a [`crate::ClientGroup`].
    pub(crate) member: Option<Arc<GroupMember>>,
    /// Set by [`Self::with_transaction`].
    pub(crate) transaction: Option<Arc<Transaction>>,
    pub(crate) pinned_versions: Option<Arc<PinnedVersions>>,
}

pub(crate) struct SharedState {
    pub pool: Arc<ConnectionPool>,
    /// By lowercase name. An entry is checked by each read of the table's log, which reports a drop.
    pub tables_by_name: RwLock<HashMap<String, (Arc<TableHandle>, NameValidator)>>,
    pub tables_by_id: RwLock<HashMap<TableId, Arc<TableHandle>>>,
    /// The tables whose names were checked lately, because their logs did not answer.
    pub name_check_times: Mutex<Vec<(TableId, Instant)>>,
    pub routes: RouteCache,
    pub scan_resources: ScanResources,
    pub stream_queues: crate::upload::StreamQueues,
    pub backlogs: crate::upload::Backlogs,
    pub append_views: crate::append::AppendViews,
    pub seal_polls: crate::upload::SharedPolls<restow_types::ContainerKey>,
    pub seal_check_pacer: crate::upload::SealCheckPacer,
    /// By the container, the leader that may have been replaced, and its term.
    pub leader_polls: crate::upload::SharedPolls<(restow_types::ContainerKey, restow_types::NodeId, u64)>,
    pub organizer: Option<BackgroundOrganizer>,
    pub use_filter_cache: bool,
}

impl Client {
    /// Reads `cluster_file`. Connections open on first use, on the current tokio runtime.
    pub async fn connect(cluster_file: impl AsRef<Path>) -> Result<Self> {
        Ok(Self::new(ClusterFile::read(cluster_file.as_ref())?))
    }

    /// Like [`Self::connect`], with other options than the default.
    pub async fn connect_with_options(
        cluster_file: impl AsRef<Path>,
        options: ClientOptions,
    ) -> Result<Self> {
        Ok(Self::with_options(ClusterFile::read(cluster_file.as_ref())?, options))
    }

    /// Must be called within a tokio runtime.
    pub fn new(cluster: ClusterFile) -> Self {
        Self::with_options(cluster, ClientOptions::default())
    }

    /// Must be called within a tokio runtime.
    pub fn with_options(cluster: ClusterFile, options: ClientOptions) -> Self {
        Self::with_credentials(Credentials::for_client(&cluster), cluster, options)
    }

    pub(crate) fn with_credentials(
        credentials: Credentials,
        cluster: ClusterFile,
        options: ClientOptions,
    ) -> Self {
        let create_pool = Arc::new(move || {
            ConnectionPool::new(credentials.clone(), &cluster.nodes).with_cluster_file(cluster.path.clone())
        });
        let pool = create_pool();
        let create_organizer =
            |options| BackgroundOrganizer::new(Box::new(move || create_pool()), options, || {});
        Self::from_pool(pool, options.organize.map(create_organizer), options.use_filter_cache)
    }

    pub(crate) fn from_pool(
        pool: ConnectionPool,
        organizer: Option<BackgroundOrganizer>,
        use_filter_cache: bool,
    ) -> Self {
        // A client holds up to three connections to each of up to 1,000 nodes.
        restow_format::raise_open_file_limit();
        let allows_node_organizing = organizer.is_some();
        let shared = SharedState {
            scan_resources: ScanResources::new(&pool),
            pool: Arc::new(pool),
            tables_by_name: RwLock::default(),
            tables_by_id: RwLock::default(),
            name_check_times: Mutex::default(),
            routes: RouteCache::default(),
            stream_queues: Default::default(),
            backlogs: Default::default(),
            append_views: Default::default(),
            seal_polls: Default::default(),
            seal_check_pacer: Default::default(),
            leader_polls: Default::default(),
            organizer,
            use_filter_cache,
        };
        Self {
            shared: Arc::new(shared),
            deadline: None,
            overflow_policy: OverflowPolicy::default(),
            exchange_policy: ExchangePolicy::from_environment(),
            allows_node_organizing,
            admission: None,
            member: None,
            transaction: None,
            pinned_versions: None,
        }
    }

    /// Returns a clone for whose queries nodes organize, although this client does not. It suits a short-lived one.
    pub fn with_node_organizing(&self) -> Self {
        Self { allows_node_organizing: true, ..self.clone() }
    }

    /// Returns a clone whose operations fail once `timeout` has passed, counted from now.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self { deadline: Instant::now().checked_add(timeout), ..self.clone() }
    }

    /// Returns a clone whose scans follow `overflow_policy`.
    pub fn with_overflow_policy(&self, overflow_policy: OverflowPolicy) -> Self {
        Self { overflow_policy, ..self.clone() }
    }

    /// Returns the deadline set by [`Self::with_timeout`].
    pub fn get_deadline(&self) -> Option<Instant> {
        self.deadline
    }

    /// Returns when to stop retrying a step that starts now: at the deadline, or else in 30 seconds. Without a
    /// deadline, an operation that makes progress can thus take any time.
    pub fn get_call_deadline(&self) -> Instant {
        self.deadline.unwrap_or_else(|| Instant::now() + DEFAULT_CALL_TIMEOUT)
    }

    /// Runs an operation that submits no commit, and fails it with `Unavailable` at the deadline.
    pub async fn run_until_deadline<T>(&self, operation: impl Future<Output = Result<T>>) -> Result<T> {
        restow_sql::run_until_deadline(self.deadline, operation).await
    }

    /// Returns the error to report for several commits: `OutcomeUnknown`, else `Conflict`, else the first.
    pub fn select_error<'a>(errors: impl IntoIterator<Item = &'a Error>) -> Option<&'a Error> {
        let get_rank =
            |error: &&Error| (error.kind != ErrorKind::OutcomeUnknown, error.kind != ErrorKind::Conflict);
        errors.into_iter().min_by_key(get_rank)
    }

    /// Returns the connections, for calls below the level of this API.
    pub fn get_pool(&self) -> &Arc<ConnectionPool> {
        &self.shared.pool
    }

    pub(crate) async fn call_directory<R: Request>(&self, request: &R) -> Result<R::Response> {
        self.shared.pool.call_directory(request, self.get_call_deadline()).await
    }
}
