//! The clients and the limits of one token.

use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use restow_client::{
    Client, ClientGroup, ClientOptions, ClusterFile, Error, ErrorKind, Permissions, Result, Token, is_query,
};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::runtimes::{RuntimeLease, RuntimePool};

/// Nodes check every scan and write. This interval applies to the answers that need neither, such as `SELECT 1`.
const VERIFICATION_INTERVAL: Duration = Duration::from_secs(1);
pub(crate) const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(5);
/// One more node is asked after each such time without an answer.
const HEDGE_DELAY: Duration = Duration::from_millis(100);
const PING_TIMEOUT: Duration = Duration::from_secs(2);

/// A producer that feeds several ingests in turn would otherwise wait forever.
const INGEST_QUEUE_TIMEOUT: Duration = Duration::from_secs(300);

/// What all callers share.
pub(crate) struct CallerResources {
    /// It has no token.
    pub cluster: ClusterFile,
    pub runtimes: RuntimePool,
    /// Runs the connections to the nodes, which no statement may delay.
    pub network_runtime: Handle,
    /// For each token.
    pub max_ingest_count: usize,
}

/// Who holds a token.
pub(crate) struct Identity {
    pub user: String,
    pub permissions: Permissions,
}

impl Identity {
    /// A statement names tables and constants, so seeing or cancelling it needs every right that its token has.
    pub fn can_control_queries(&self, owner: &Self) -> bool {
        let permissions = &self.permissions;
        let covers_all_tables = |right| permissions.all_tables.is_some_and(|granted| granted.includes(right));
        permissions.is_cluster_admin()
            || (self.user == owner.user
                && owner.permissions.all_tables.is_none_or(covers_all_tables)
                && owner.permissions.tables.iter().all(|(table, right)| permissions.has_right(table, *right)))
    }
}

pub(crate) struct Caller {
    /// Only for reads, since it shares connections with the tokens that have equal rights.
    pub client: Client,
    pub identity: Arc<Identity>,
    /// Limits the ingests that run at once.
    ingest_permits: Semaphore,
    token: Token,
    verification_time: Mutex<Instant>,
    writer: OnceLock<Client>,
    runtime: Mutex<Weak<RuntimeLease>>,
    resources: Arc<CallerResources>,
    _group: Arc<ClientGroup>,
}

impl Caller {
    /// A node has just described `token` with `user` and `permissions`.
    pub fn new(
        token: Token,
        user: String,
        permissions: Permissions,
        group: Arc<ClientGroup>,
        resources: Arc<CallerResources>,
    ) -> Self {
        Self {
            client: group.add_member(token.clone()),
            identity: Arc::new(Identity { user, permissions }),
            ingest_permits: Semaphore::new(resources.max_ingest_count),
            token,
            verification_time: Mutex::new(Instant::now()),
            writer: OnceLock::new(),
            runtime: Mutex::default(),
            resources,
            _group: group,
        }
    }

    /// Returns a client whose connections have this token, as the author and the quotas of a change require.
    pub fn get_writer(&self) -> &Client {
        self.writer.get_or_init(|| {
            let _guard = self.resources.network_runtime.enter();
            let cluster = self.resources.cluster.with_token(self.token.clone());
            Client::with_options(cluster, ClientOptions::without_organizing())
        })
    }

    pub fn choose_client(&self, statement: &str) -> &Client {
        if is_query(statement) { &self.client } else { self.get_writer() }
    }

    /// All running statements of the token share one lease.
    pub fn lease_runtime(&self) -> Result<Arc<RuntimeLease>> {
        let mut current = self.runtime.lock();
        if let Some(lease) = current.upgrade() {
            return Ok(lease);
        }
        let lease = Arc::new(self.resources.runtimes.lease_runtime()?);
        *current = Arc::downgrade(&lease);
        Ok(lease)
    }

    pub async fn acquire_ingest_permit(&self) -> Result<SemaphorePermit<'_>> {
        let permit = tokio::time::timeout(INGEST_QUEUE_TIMEOUT, self.ingest_permits.acquire()).await.map_err(|_| {
            Error::overloaded(format!(
                "the ingest has waited {INGEST_QUEUE_TIMEOUT:?} for the token's other ingests; run fewer at once"
            ))
        })?;
        permit.map_err(Error::internal)
    }

    pub fn get_time_since_verification(&self) -> Duration {
        self.verification_time.lock().elapsed()
    }

    /// Precedes every call. Fails with `PermissionDenied` once the token is revoked.
    pub async fn verify_token(&self) -> Result<()> {
        if self.get_time_since_verification() >= VERIFICATION_INTERVAL {
            let description =
                tokio::time::timeout(VERIFICATION_TIMEOUT, Box::pin(describe_token(&self.client)));
            description.await.map_err(|_| create_verification_timeout_error())??;
            *self.verification_time.lock() = Instant::now();
        }
        Ok(())
    }

    /// Completes once a node rejects the token. A statement that scans no table would not notice that.
    pub async fn wait_for_revocation(&self) -> Error {
        loop {
            tokio::time::sleep(VERIFICATION_INTERVAL).await;
            match self.verify_token().await {
                Err(error) if error.kind == ErrorKind::PermissionDenied => return error,
                _ => {}
            }
        }
    }
}

pub(crate) fn create_verification_timeout_error() -> Error {
    Error::unavailable(format!(
        "no node has verified the token within {VERIFICATION_TIMEOUT:?}; check the token and the nodes"
    ))
}

/// Waits until any node accepts or rejects the token. It needs no leader, so the console works without a majority.
pub(crate) async fn describe_token(client: &Client) -> Result<(String, Permissions)> {
    let pool = client.get_pool();
    loop {
        let mut nodes = Vec::from_iter(pool.list_nodes().iter().map(|node| node.id));
        nodes.shuffle(&mut rand::rng());
        nodes.sort_by_cached_key(|node| !pool.is_suspected(*node));
        let mut pings = FuturesUnordered::new();
        while !(nodes.is_empty() && pings.is_empty()) {
            pings.extend(
                nodes.pop().map(|node| tokio::time::timeout(PING_TIMEOUT, client.describe_token(node))),
            );
            if let Ok(Some(Ok(result))) = tokio::time::timeout(HEDGE_DELAY, pings.next()).await {
                match result.map_err(Error::from) {
                    Err(error) if error.kind != ErrorKind::PermissionDenied => {}
                    result => return result,
                }
            }
        }
        // Every known node may have been replaced.
        tokio::join!(pool.refresh_topology(), tokio::time::sleep(HEDGE_DELAY));
    }
}
