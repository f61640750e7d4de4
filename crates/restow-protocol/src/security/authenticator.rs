//! A node's copy of the token list, which decides who may connect without asking the directory.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::RwLock;
use restow_types::directory::{Permissions, ROOT_USER, Right, TokenList, TokenVerifier};
use restow_types::{Error, NodeId, Record, Result, TableId, TokenId};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::access::{Caller, DirectoryCheck, TableNames};
use super::token::{Token, is_client_key_valid};
use crate::messages::token::{AccessUpdate, ReadAccess};

/// How long a token that is newer than the copy waits for it. A caller's heartbeat timeout is 2 seconds.
const NEW_TOKEN_TIMEOUT: Duration = Duration::from_millis(500);

/// Why a token's id is not accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TokenRejection {
    Invalid,
    /// The node's copy of the list is too old to decide.
    NotYetKnown,
}

impl From<TokenRejection> for Error {
    fn from(rejection: TokenRejection) -> Self {
        match rejection {
            TokenRejection::Invalid => Error::permission_denied(
                "the token is wrong or has been revoked; use a current cluster file of this cluster",
            ),
            TokenRejection::NotYetKnown => Error::unavailable(
                "the node cannot confirm the token; either it is cut off from a majority of the \
                 directory's replicas, or the token belongs to another cluster",
            ),
        }
    }
}

/// What a node keeps on disk, so that it can authenticate after a restart while the directory is unreachable.
#[derive(Default, Serialize, Deserialize)]
pub struct AccessSnapshot {
    tokens: TokenList,
    table_names: TableNames,
}

#[derive(Serialize, Deserialize)]
pub struct AccessSnapshotV1 {
    tokens: TokenList,
    table_names: Vec<String>,
}

impl From<AccessSnapshotV1> for AccessSnapshot {
    fn from(old: AccessSnapshotV1) -> Self {
        let table_names = TableNames { first_names: old.table_names, ..TableNames::default() };
        Self { tokens: old.tokens, table_names }
    }
}

impl Record for AccessSnapshot {
    const NAME: &'static str = "the copy of the tokens";
    type V1 = AccessSnapshotV1;
}

pub struct Authenticator {
    root_verifier: TokenVerifier,
    node_verifier: TokenVerifier,
    tokens: watch::Sender<TokenList>,
    table_names: Arc<RwLock<TableNames>>,
    /// Whether the node could have missed a revocation for too long. It then accepts no revocable token.
    is_isolated: watch::Sender<bool>,
    /// The copy has every change of the tokens that the directory committed before this time.
    confirmation_time: watch::Sender<Option<Instant>>,
    directory_check: Arc<DirectoryCheck>,
    /// The start and the result of the latest linearizable read of the list's version.
    directory_version: watch::Sender<Option<(Instant, u64)>>,
}

impl Authenticator {
    pub fn new(root_token: &Token, node_token: &Token, mut snapshot: AccessSnapshot) -> Self {
        let names = &mut snapshot.table_names;
        if names.ids.is_empty() {
            names.ids = Vec::from_iter((0..names.first_names.len() as u32).map(TableId)).into();
        }
        Self {
            root_verifier: root_token.compute_verifier(),
            node_verifier: node_token.compute_verifier(),
            tokens: watch::Sender::new(snapshot.tokens),
            table_names: Arc::new(snapshot.table_names.into()),
            is_isolated: watch::Sender::new(false),
            confirmation_time: watch::Sender::new(None),
            directory_check: Arc::default(),
            directory_version: watch::Sender::new(None),
        }
    }

    /// Returns the request for what this copy lacks.
    pub fn create_read_request(&self) -> ReadAccess {
        let token_version = self.tokens.borrow().get_version();
        let names = self.table_names.read();
        ReadAccess {
            token_version,
            table_count: names.first_names.len(),
            rename_version: names.renames.get_version(),
        }
    }

    /// Applies a response, even after later ones. Revoked tokens lose their connections.
    pub fn apply_update(&self, update: AccessUpdate) {
        let mut table_names = self.table_names.write();
        let prefix = update.table_prefix;
        if table_names.ids.compute_prefix(prefix.table_count) == prefix {
            let known_count = table_names.first_names.len() - prefix.table_count;
            for (id, name) in update.table_names.into_iter().skip(known_count) {
                table_names.ids.add_id(id);
                table_names.first_names.push(name);
            }
        }
        update.renames.into_iter().for_each(|delta| table_names.renames.apply_delta(delta));
        drop(table_names);
        if let Some(delta) = update.tokens {
            self.tokens.send_modify(|tokens| tokens.apply_delta(delta));
        }
    }

    /// Takes dropped tables, each with the token list's version at its drop. A later token's right on the name is for
    /// the name's next table, and not for the rows that are retained for running queries.
    pub fn record_drops(&self, drops: impl Iterator<Item = (TableId, u64)>) {
        self.table_names.write().drop_token_versions.extend(drops);
    }

    /// Returns what this copy has past a peer's.
    pub fn create_update(&self, request: &ReadAccess, max_table_count: usize) -> AccessUpdate {
        let tokens = self.tokens.borrow().create_delta(request.token_version);
        let names = self.table_names.read();
        let tables = names.ids.get_ids().iter().zip(&names.first_names).skip(request.table_count);
        AccessUpdate {
            tokens,
            table_prefix: names.ids.compute_prefix(request.table_count),
            table_names: tables.take(max_table_count).map(|(id, name)| (*id, name.clone())).collect(),
            renames: names.renames.create_delta(request.rename_version),
        }
    }

    pub fn count_consecutive_table_ids(&self) -> u32 {
        self.table_names.read().ids.count_consecutive_ids()
    }

    /// Closes and rejects the connections of revocable tokens while `is_isolated`. Returns whether that changed.
    pub fn set_isolated(&self, is_isolated: bool) -> bool {
        self.is_isolated.send_if_modified(|current| std::mem::replace(current, is_isolated) != is_isolated)
    }

    /// Waits until a caller needs [`Self::record_directory_version`].
    pub async fn wait_for_unknown_token(&self) {
        self.directory_check.demand.notified().await;
    }

    /// Records that the copy has every change of the tokens from before `time`.
    pub fn record_confirmation(&self, time: Instant) {
        self.confirmation_time.send_modify(|latest| *latest = Some(time).max(*latest));
    }

    pub fn watch_confirmation_time(&self) -> watch::Receiver<Option<Instant>> {
        self.confirmation_time.subscribe()
    }

    /// Rejects the greater ids that were presented before `read_started_at`.
    pub fn record_directory_version(&self, read_started_at: Instant, version: u64, rename_version: u64) {
        if self.table_names.read().renames.get_version() >= rename_version {
            self.directory_check.rename_time.send_modify(|time| *time = Some(read_started_at).max(*time));
        }
        if self.tokens.borrow().get_version() >= version {
            self.record_confirmation(read_started_at);
        }
        self.directory_version.send_replace(Some((read_started_at, version)));
    }

    /// Returns the latest name of `table` that this node has learned.
    pub fn get_table_name(&self, table: TableId) -> Option<String> {
        self.table_names.read().get_name(table).cloned()
    }

    pub fn create_snapshot(&self) -> AccessSnapshot {
        AccessSnapshot { tokens: self.tokens.borrow().clone(), table_names: self.table_names.read().clone() }
    }

    /// Authenticates a token that was sent as it is, as over HTTP.
    pub async fn authenticate_token(&self, token: &Token) -> Result<Caller> {
        let (caller, verifier) = self.find_client(token.get_id()).await?;
        if !is_client_key_valid(&token.compute_client_key(), &verifier) {
            return Err(TokenRejection::Invalid.into());
        }
        Ok(caller)
    }

    pub(crate) fn find_node(&self, id: NodeId) -> (Caller, TokenVerifier) {
        (Caller::for_node(id), self.node_verifier)
    }

    /// Returns who holds the token with this id, and the verifier that they have yet to satisfy.
    pub(crate) async fn find_client(&self, id: TokenId) -> Result<(Caller, TokenVerifier), TokenRejection> {
        let create_caller = |user: &str, permissions| Caller {
            permissions,
            table_names: Arc::clone(&self.table_names),
            directory_check: Arc::clone(&self.directory_check),
            ..Caller::for_user(user, id, Right::Reader)
        };
        if id == TokenId::ROOT {
            return Ok((
                create_caller(ROOT_USER, Permissions::for_all_tables(Right::Admin)),
                self.root_verifier,
            ));
        }
        if self.tokens.borrow().get_version() < id.0 {
            self.wait_for_token(id).await?;
        }
        let tokens = self.tokens.borrow();
        let entry = tokens.get_token(id).ok_or(TokenRejection::Invalid)?;
        if *self.is_isolated.borrow() {
            return Err(TokenRejection::NotYetKnown);
        }
        Ok((create_caller(&entry.user, entry.permissions.clone()), entry.verifier))
    }

    /// Waits until the copy has reached `id`, or the directory shows that it has not issued it.
    async fn wait_for_token(&self, id: TokenId) -> Result<(), TokenRejection> {
        let presented_at = Instant::now();
        let mut tokens = self.tokens.subscribe();
        let mut reads = self.directory_version.subscribe();
        self.directory_check.demand.notify_one();
        let disproves_id = |read: &Option<(Instant, u64)>| {
            read.is_some_and(|(started_at, version)| started_at > presented_at && version < id.0)
        };
        tokio::select! {
            _ = tokens.wait_for(|tokens| tokens.get_version() >= id.0) => Ok(()),
            _ = reads.wait_for(disproves_id) => Err(TokenRejection::Invalid),
            () = tokio::time::sleep(NEW_TOKEN_TIMEOUT) => Err(TokenRejection::NotYetKnown),
        }
    }

    /// Returns once the token of `caller` is revoked, or this node can no longer tell.
    pub(crate) async fn wait_for_revocation(&self, caller: &Caller) {
        let Some(id) = caller.token_id.filter(|id| *id != TokenId::ROOT) else {
            return std::future::pending().await;
        };
        let mut tokens = self.tokens.subscribe();
        let mut isolation = self.is_isolated.subscribe();
        tokio::select! {
            _ = tokens.wait_for(|tokens| tokens.get_token(id).is_none()) => {}
            _ = isolation.wait_for(|is_isolated| *is_isolated) => {}
        }
    }
}
