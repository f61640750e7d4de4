//! Serves the token list from the directory.

use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use restow_protocol::messages::token::{
    AccessUpdate, CreateToken, DescribeCaller, ListTokens, ReadAccess, ReadTokenVersion, RevokeToken,
    TokenInfo,
};
use restow_protocol::{Authenticated, HandlerError, Router};
use restow_state::directory::{DirectoryCommand, DirectoryState, Permissions, TokenCommand, TokenEntry};
use restow_types::{Error, Result, TokenId};

use super::DirectoryService;

pub(super) const MAX_UPDATE_TABLE_NAMES: usize = 4096;

impl DirectoryService {
    pub(crate) fn register_token_handlers(self: &Arc<Self>, router: &mut Router) {
        router.register(self, Self::create_token);
        router.register(self, Self::revoke_token);
        router.register(self, Self::list_tokens);
        router.register(self, Self::describe_caller);
        router.register(self, Self::read_token_version);
        router.register(self, Self::read_access);
    }

    async fn create_token(
        self: Arc<Self>,
        call: Authenticated<CreateToken>,
    ) -> Result<TokenId, HandlerError> {
        let CreateToken { user, permissions, verifier, request_id } = call.request;
        let creation_unix_time_ms =
            SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        let entry = TokenEntry { user: user.clone(), permissions, verifier, creation_unix_time_ms };
        self.propose_once(request_id, DirectoryCommand::ChangeTokens(TokenCommand::Create(entry))).await?;
        let id = self.get_replica()?.read_applied(|state| state.get_tokens().find_token_id(&verifier));
        let id = id.ok_or_else(|| Error::invalid_input("the token was revoked while it was created"))?;
        tracing::info!(token = id.0, user, admin = &*call.caller.user, "created a token");
        Ok(id)
    }

    async fn revoke_token(self: Arc<Self>, call: Authenticated<RevokeToken>) -> Result<(), HandlerError> {
        let RevokeToken { id, request_id } = call.request;
        self.propose_once(request_id, DirectoryCommand::ChangeTokens(TokenCommand::Revoke(id))).await?;
        self.get_replica()?.read_applied(|state| state.get_tokens().check_revoked(id))?;
        tracing::info!(token = id.0, admin = &*call.caller.user, "revoked a token");
        Ok(())
    }

    async fn list_tokens(self: Arc<Self>, _: ListTokens) -> Result<Vec<TokenInfo>, HandlerError> {
        let describe_token = |(id, entry): (TokenId, &TokenEntry)| TokenInfo {
            id,
            user: entry.user.clone(),
            permissions: entry.permissions.clone(),
            creation_unix_time_ms: entry.creation_unix_time_ms,
        };
        self.get_replica()?
            .read_linearizable(|state| state.get_tokens().iter_tokens().map(describe_token).collect())
            .await
    }

    async fn describe_caller(
        self: Arc<Self>,
        call: Authenticated<DescribeCaller>,
    ) -> Result<(String, Permissions)> {
        Ok((call.caller.user.to_string(), call.caller.permissions.clone()))
    }

    async fn read_token_version(self: Arc<Self>, _: ReadTokenVersion) -> Result<(u64, u64), HandlerError> {
        let read_versions =
            |state: &DirectoryState| (state.get_tokens().get_version(), state.get_renames().get_version());
        self.get_replica()?.read_linearizable(read_versions).await
    }

    async fn read_access(self: Arc<Self>, request: ReadAccess) -> Result<AccessUpdate> {
        let create_update = |state: &DirectoryState| {
            let ids = state.get_table_ids();
            let tables = ids.get_ids().iter().skip(request.table_count).filter_map(|id| state.get_table(*id));
            AccessUpdate {
                tokens: state.get_tokens().create_delta(request.token_version),
                table_prefix: ids.compute_prefix(request.table_count),
                table_names: tables.take(MAX_UPDATE_TABLE_NAMES).map(|it| (it.id, it.name.clone())).collect(),
                renames: state.get_renames().create_delta(request.rename_version),
            }
        };
        Ok(self.get_replica()?.read_applied(create_update))
    }
}
