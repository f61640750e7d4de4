//! Requests about tokens. All but [`ReadAccess`] and [`ReadPeerAccess`] go to the directory's leader.

use std::time::Duration;

use restow_types::directory::{RenameList, RequestId, TableListPrefix, TokenDelta, TokenVerifier};
use restow_types::{TableId, TokenId};
use serde::{Deserialize, Serialize};

use crate::{Access, Permissions, Request};

/// The caller generates the secret, which thus never reaches a node. A repeated request returns the same id.
#[derive(Debug, Serialize, Deserialize)]
pub struct CreateToken {
    pub user: String,
    pub permissions: Permissions,
    pub verifier: TokenVerifier,
    pub request_id: RequestId,
}

impl Request for CreateToken {
    const METHOD: &'static str = "token.create";
    const IS_READ_ONLY: bool = false;
    type Response = TokenId;

    fn get_required_access(&self) -> Access<'_> {
        Access::ClusterAdmin
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct RevokeToken {
    pub id: TokenId,
    pub request_id: RequestId,
}

impl Request for RevokeToken {
    const METHOD: &'static str = "token.revoke";
    const IS_READ_ONLY: bool = false;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::ClusterAdmin
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ListTokens;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TokenInfo {
    pub id: TokenId,
    pub user: String,
    pub permissions: Permissions,
    pub creation_unix_time_ms: u64,
}

impl Request for ListTokens {
    const METHOD: &'static str = "token.list";
    const IS_READ_ONLY: bool = true;
    type Response = Vec<TokenInfo>;

    fn get_required_access(&self) -> Access<'_> {
        Access::ClusterAdmin
    }
}

/// Returns the user and the permissions of the caller's token. Any node answers.
#[derive(Debug, Serialize, Deserialize)]
pub struct DescribeCaller;

impl Request for DescribeCaller {
    const METHOD: &'static str = "token.describe_caller";
    const IS_READ_ONLY: bool = true;
    type Response = (String, Permissions);

    fn get_required_access(&self) -> Access<'_> {
        Access::AnyToken
    }
}

/// Returns the versions of the token list and of the renames, by a linearizable read. No token has an id above the first.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadTokenVersion;

impl Request for ReadTokenVersion {
    const METHOD: &'static str = "token.read_version";
    const IS_READ_ONLY: bool = true;
    type Response = (u64, u64);

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Reads the changes past what a node holds. Any replica of the directory answers.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadAccess {
    pub token_version: u64,
    pub table_count: usize,
    pub rename_version: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct AccessUpdate {
    pub tokens: Option<TokenDelta>,
    /// The sender's first `table_count` tables, or all if it has fewer.
    pub table_prefix: TableListPrefix,
    /// The tables after `table_prefix`. Rights name tables, but requests carry ids.
    pub table_names: Vec<(TableId, String)>,
    pub renames: Option<RenameList>,
}

impl AccessUpdate {
    pub fn is_empty(&self) -> bool {
        self.tokens.is_none() && self.table_names.is_empty() && self.renames.is_none()
    }
}

impl Request for ReadAccess {
    const METHOD: &'static str = "token.read_access";
    const IS_READ_ONLY: bool = true;
    type Response = AccessUpdate;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Like [`ReadAccess`], to any node, which answers from its own copy. The response also has the time since that copy
/// was last known to hold all the directory's tokens, if it ever was.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadPeerAccess(pub ReadAccess);

impl Request for ReadPeerAccess {
    const METHOD: &'static str = "token.read_peer_access";
    const IS_READ_ONLY: bool = true;
    type Response = (AccessUpdate, Option<Duration>);

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}
