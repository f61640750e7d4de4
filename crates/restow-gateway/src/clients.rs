//! Authenticates callers, and keeps one client for each recent token.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use base64::Engine;
use base64::prelude::BASE64_STANDARD_NO_PAD;
use futures::{StreamExt, stream};
use hyper::HeaderMap;
use hyper::header::AUTHORIZATION;
use parking_lot::Mutex;
use quick_cache::sync::Cache;
use restow_client::{Client, ClientOptions, ClusterFile, Error, ErrorKind, Permissions, Result, Token};
use restow_protocol::messages::token::DescribeCaller;
use restow_types::{ContentHash, NodeId};
use tokio::sync::Semaphore;

use crate::caller::Caller;

const MAX_CLIENT_COUNT: usize = 64;
const MAX_TOKEN_BYTES: usize = 256;
/// Nodes check every read and write. This interval applies to the answers that need no node, such as `SELECT 1`.
const VERIFICATION_INTERVAL: Duration = Duration::from_secs(1);
const VERIFICATION_TIMEOUT: Duration = Duration::from_secs(5);
const VERIFICATION_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Bounds the connections to nodes that callers without a valid token can cause.
const MAX_NEW_TOKEN_COUNT: usize = 32;
/// A node that does not answer delays no caller unless this many do not.
const CONCURRENT_NODE_COUNT: usize = 3;
const PING_TIMEOUT: Duration = Duration::from_secs(2);

struct CacheEntry {
    caller: Arc<Caller>,
    verified_at: Mutex<Instant>,
}

pub(crate) struct ClientCache {
    cluster: ClusterFile,
    options: ClientOptions,
    /// Holds only tokens that a node has accepted, so invalid ones evict nothing. The key is the token's hash.
    entries: Cache<ContentHash, Arc<CacheEntry>>,
    /// Includes the callers that `entries` has evicted while a call still uses them.
    live_callers: Mutex<HashMap<ContentHash, Weak<Caller>>>,
    new_tokens: Semaphore,
    /// For each token.
    max_ingest_count: usize,
}

impl ClientCache {
    pub fn new(cluster: &ClusterFile, options: ClientOptions, max_ingest_count: usize) -> Self {
        Self {
            cluster: cluster.with_token(Token(String::new())),
            options,
            entries: Cache::new(MAX_CLIENT_COUNT),
            live_callers: Mutex::default(),
            new_tokens: Semaphore::new(MAX_NEW_TOKEN_COUNT),
            max_ingest_count,
        }
    }

    /// Returns the caller of the token in `headers`. `PermissionDenied` means that the token is missing or invalid.
    pub async fn authenticate_caller(&self, headers: &HeaderMap) -> Result<Arc<Caller>> {
        let token = find_token(headers).ok_or_else(|| {
            Error::permission_denied(
                "send a token in the header \"Authorization: Bearer TOKEN\", or as the password",
            )
        })?;
        let key = ContentHash::compute(token.0.as_bytes());
        let entry = self.entries.get(&key);
        if let Some(entry) = &entry
            && entry.verified_at.lock().elapsed() < VERIFICATION_INTERVAL
        {
            return Ok(entry.caller.clone());
        }
        let verify = async {
            if let Some(entry) = entry {
                verify_token(&entry.caller.client).await.inspect_err(|_| drop(self.entries.remove(&key)))?;
                *entry.verified_at.lock() = Instant::now();
                return Ok(entry.caller.clone());
            }
            let _permit = self.new_tokens.acquire().await;
            let cluster = self.cluster.with_token(token);
            // An invalid token starts no thread.
            let client = Client::with_options(cluster.clone(), ClientOptions::without_organizing());
            let (user, permissions) = verify_token(&client).await?;
            let create_entry = async {
                let live_caller = self.live_callers.lock().get(&key).and_then(Weak::upgrade);
                let caller = match live_caller {
                    Some(caller) => caller,
                    None => {
                        let options = self.options.clone();
                        Arc::new(Caller::new(cluster, options, user, permissions, self.max_ingest_count)?)
                    }
                };
                let mut live_callers = self.live_callers.lock();
                live_callers.retain(|_, caller| caller.strong_count() > 0);
                live_callers.insert(key, Arc::downgrade(&caller));
                Ok(Arc::new(CacheEntry { caller, verified_at: Mutex::new(Instant::now()) }))
            };
            // Concurrent first calls must share one caller, which holds the token's limits.
            self.entries.get_or_insert_async(&key, create_entry).await.map(|entry| entry.caller.clone())
        };
        tokio::time::timeout(VERIFICATION_TIMEOUT, verify).await.map_err(|_| {
            Error::unavailable(format!(
                "no node has verified the token within {VERIFICATION_TIMEOUT:?}; check the token and the nodes"
            ))
        })?
    }
}

/// Completes once a node rejects the token of `client`. A statement that reads no table would not notice that.
pub(crate) async fn wait_for_revocation(client: &Client) -> Error {
    loop {
        tokio::time::sleep(VERIFICATION_INTERVAL).await;
        if let Err(error) = verify_token(client).await {
            return error;
        }
    }
}

/// Accepts the schemes Bearer, and Basic with the token as the password.
pub(crate) fn find_token(headers: &HeaderMap) -> Option<Token> {
    let (scheme, value) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    let token = if scheme.eq_ignore_ascii_case("basic") {
        let credentials = BASE64_STANDARD_NO_PAD.decode(value.trim().trim_end_matches('=')).ok()?;
        str::from_utf8(&credentials).ok()?.rsplit_once(':')?.1.trim().to_owned()
    } else {
        scheme.eq_ignore_ascii_case("bearer").then(|| value.trim().to_owned())?
    };
    (1..=MAX_TOKEN_BYTES).contains(&token.len()).then_some(Token(token))
}

/// Waits until any node accepts or rejects the token. It needs no leader, so the console works without a majority.
async fn verify_token(client: &Client) -> Result<(String, Permissions)> {
    let pool = client.get_pool();
    let ping_node = |node: NodeId| async move {
        let result = tokio::time::timeout(PING_TIMEOUT, pool.call(node, &DescribeCaller)).await.ok()?;
        Some(result.map_err(Error::from))
    };
    loop {
        let nodes: Vec<_> = pool.list_nodes().iter().map(|node| node.id).collect();
        let mut results = stream::iter(nodes).map(ping_node).buffer_unordered(CONCURRENT_NODE_COUNT);
        while let Some(result) = results.next().await {
            match result {
                Some(Ok(description)) => return Ok(description),
                Some(Err(error)) if error.kind == ErrorKind::PermissionDenied => return Err(error),
                _ => {}
            }
        }
        // Every known node may have been replaced.
        tokio::join!(pool.refresh_topology(), tokio::time::sleep(VERIFICATION_RETRY_DELAY));
    }
}
