//! Authenticates callers, and groups the tokens that have equal rights.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_STANDARD_NO_PAD;
use hyper::HeaderMap;
use hyper::header::AUTHORIZATION;
use parking_lot::{Mutex, RwLock};
use restow_client::{Client, ClientGroup, ClientOptions, ClusterFile, Error, Permissions, Result, Token};
use restow_types::{ContentHash, TokenId};
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::caller::{
    Caller, CallerResources, VERIFICATION_TIMEOUT, create_verification_timeout_error, describe_token,
};
use crate::runtimes::RuntimePool;

const MAX_TOKEN_BYTES: usize = 256;
/// Bounds the connections to nodes that callers without a valid token can cause.
const MAX_NEW_TOKEN_COUNT: usize = 32;
/// A token that no call has used for this long, or up to twice as long, is removed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(PartialEq, Eq, Hash)]
struct GroupKey {
    permissions: Permissions,
    /// An isolated node accepts only the token of root.
    is_root: bool,
}

pub(crate) struct ClientCache {
    options: ClientOptions,
    resources: Arc<CallerResources>,
    /// Holds only tokens that a node has accepted. The key is the token's hash.
    callers: RwLock<HashMap<ContentHash, Arc<Caller>>>,
    groups: Mutex<HashMap<GroupKey, Weak<ClientGroup>>>,
    new_tokens: Semaphore,
}

impl ClientCache {
    pub fn new(cluster: &ClusterFile, options: ClientOptions, max_ingest_count: usize) -> Self {
        let resources = CallerResources {
            cluster: cluster.with_token(Token(String::new())),
            runtimes: RuntimePool::default(),
            network_runtime: Handle::current(),
            max_ingest_count,
        };
        Self {
            options,
            resources: Arc::new(resources),
            callers: RwLock::default(),
            groups: Mutex::default(),
            new_tokens: Semaphore::new(MAX_NEW_TOKEN_COUNT),
        }
    }

    /// Returns the caller of the token in `headers`. `PermissionDenied` means that the token is missing or invalid.
    pub async fn authenticate_caller(&self, headers: &HeaderMap) -> Result<Arc<Caller>> {
        let token = find_token(headers).ok_or_else(|| {
            Error::permission_denied(
                "send a token in the header \"Authorization: Bearer TOKEN\", or as the password",
            )
        })?;
        self.authenticate_token(token).await
    }

    /// `PermissionDenied` means that `token` is invalid.
    pub async fn authenticate_token(&self, token: Token) -> Result<Arc<Caller>> {
        let key = ContentHash::compute(token.0.as_bytes());
        let known_caller = self.callers.read().get(&key).cloned();
        if let Some(caller) = known_caller {
            return caller.verify_token().await.map(|()| caller);
        }
        let cluster = self.resources.cluster.with_token(token.clone());
        let describe = async {
            let _permit = self.new_tokens.acquire().await;
            describe_token(&Client::with_options(cluster.clone(), ClientOptions::without_organizing())).await
        };
        let description = tokio::time::timeout(VERIFICATION_TIMEOUT, Box::pin(describe)).await;
        let (user, permissions) = description.map_err(|_| create_verification_timeout_error())??;
        let group = self.find_or_create_group(cluster, &permissions);
        let create_caller = || Arc::new(Caller::new(token, user, permissions, group, self.resources.clone()));
        // Concurrent first calls must share one caller, which holds the token's limits.
        Ok(self.callers.write().entry(key).or_insert_with(create_caller).clone())
    }

    fn find_or_create_group(&self, cluster: ClusterFile, permissions: &Permissions) -> Arc<ClientGroup> {
        let key =
            GroupKey { permissions: permissions.clone(), is_root: cluster.token.get_id() == TokenId::ROOT };
        let mut groups = self.groups.lock();
        let slot = groups.entry(key).or_default();
        slot.upgrade().unwrap_or_else(|| {
            let group = Arc::new(ClientGroup::new(cluster, self.options.clone()));
            *slot = Arc::downgrade(&group);
            group
        })
    }

    /// Runs forever.
    pub async fn remove_idle_callers(&self) {
        loop {
            tokio::time::sleep(IDLE_TIMEOUT).await;
            self.callers.write().retain(|_, caller| {
                Arc::strong_count(caller) > 1 || caller.get_time_since_verification() < IDLE_TIMEOUT
            });
            self.groups.lock().retain(|_, group| group.strong_count() > 0);
        }
    }
}

/// Accepts the schemes Bearer, and Basic with the token as the password.
pub(crate) fn find_token(headers: &HeaderMap) -> Option<Token> {
    let (scheme, value) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    if scheme.eq_ignore_ascii_case("basic") {
        let credentials = BASE64_STANDARD_NO_PAD.decode(value.trim().trim_end_matches('=')).ok()?;
        parse_token(str::from_utf8(&credentials).ok()?.rsplit_once(':')?.1)
    } else {
        parse_token(value).filter(|_| scheme.eq_ignore_ascii_case("bearer"))
    }
}

pub(crate) fn parse_token(text: &str) -> Option<Token> {
    let text = text.trim();
    (1..=MAX_TOKEN_BYTES).contains(&text.len()).then(|| Token(text.to_owned()))
}
