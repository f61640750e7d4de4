//! The client tokens. The directory holds only hashes, from which no token can be recovered or proved.

use std::collections::BTreeMap;

use crate::{Error, Result, TokenId};
use serde::{Deserialize, Serialize};

use super::{Permissions, validate_table_name};

const MAX_TOKEN_COUNT: usize = 10_000;
const MAX_TABLE_RIGHTS_PER_TOKEN: usize = 100;
const MAX_USER_NAME_BYTES: usize = 64;
/// A node that is further behind reads the whole list.
const MAX_RECENT_REVOCATIONS: usize = 1024;

/// The user of the token in the nodes' configuration.
pub const ROOT_USER: &str = "root";

/// What a node checks a token against, with the roles of `StoredKey` and `ServerKey` in SCRAM (RFC 5802).
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TokenVerifier {
    pub stored_key: [u8; 32],
    pub server_key: [u8; 32],
}

impl std::fmt::Debug for TokenVerifier {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("TokenVerifier(..)")
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TokenEntry {
    pub user: String,
    pub permissions: Permissions,
    pub verifier: TokenVerifier,
    pub creation_unix_time_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TokenCommand {
    /// Has no effect if a token has the same verifier.
    Create(TokenEntry),
    Revoke(TokenId),
}

/// The valid tokens. Each change increments `version`, and a token's id is the version that created it. So a
/// copy at any version can tell a revoked token from one that it has yet to learn.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TokenList {
    version: u64,
    tokens: BTreeMap<TokenId, TokenEntry>,
    /// By version. It is complete for the versions after `trimmed_version`.
    revocations: BTreeMap<u64, TokenId>,
    trimmed_version: u64,
}

/// Brings a copy of a [`TokenList`] to `version`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TokenDelta {
    version: u64,
    created: Vec<(TokenId, TokenEntry)>,
    /// `None` if `created` is the whole list.
    revoked: Option<Vec<TokenId>>,
}

fn create_unknown_token_error(id: TokenId) -> Error {
    Error::invalid_input(format!("no revocable token has id {id}; `restow token list` shows the ids"))
}

impl TokenList {
    pub fn apply(&mut self, command: TokenCommand) -> Result<()> {
        match command {
            TokenCommand::Create(entry) if self.find_token_id(&entry.verifier).is_none() => {
                entry.validate()?;
                if self.tokens.len() >= MAX_TOKEN_COUNT {
                    return Err(Error::invalid_input(format!(
                        "the cluster has {MAX_TOKEN_COUNT} tokens, which is the limit; revoke one"
                    )));
                }
                self.version += 1;
                self.tokens.insert(TokenId(self.version), entry);
            }
            TokenCommand::Create(_) => {}
            TokenCommand::Revoke(id) if id == TokenId::ROOT || id.0 > self.version => {
                return Err(create_unknown_token_error(id));
            }
            TokenCommand::Revoke(id) => {
                if self.tokens.remove(&id).is_some() {
                    self.version += 1;
                    self.revocations.insert(self.version, id);
                }
                if self.revocations.len() > MAX_RECENT_REVOCATIONS
                    && let Some((version, _)) = self.revocations.pop_first()
                {
                    self.trimmed_version = version;
                }
            }
        }
        Ok(())
    }

    /// Fails unless `id` is among the recent revocations. [`TokenCommand::Revoke`] also accepts a skipped version as `id`.
    pub fn check_revoked(&self, id: TokenId) -> Result<()> {
        let is_revoked = self.revocations.values().any(|revoked| *revoked == id);
        is_revoked.then_some(()).ok_or_else(|| create_unknown_token_error(id))
    }

    /// Makes every copy, even one that is up to `count` versions ahead, read the whole list again.
    pub fn skip_versions(&mut self, count: u64) {
        self.version += count;
        self.trimmed_version = self.version;
    }

    pub fn get_version(&self) -> u64 {
        self.version
    }

    pub fn get_token(&self, id: TokenId) -> Option<&TokenEntry> {
        self.tokens.get(&id)
    }

    pub fn find_token_id(&self, verifier: &TokenVerifier) -> Option<TokenId> {
        self.iter_tokens().find(|(_, entry)| entry.verifier == *verifier).map(|(id, _)| id)
    }

    pub fn iter_tokens(&self) -> impl Iterator<Item = (TokenId, &TokenEntry)> {
        self.tokens.iter().map(|(id, entry)| (*id, entry))
    }

    /// Returns `None` unless this list is newer than `known_version`.
    pub fn create_delta(&self, known_version: u64) -> Option<TokenDelta> {
        if self.version <= known_version {
            return None;
        }
        let revoked = (known_version >= self.trimmed_version)
            .then(|| self.revocations.range(known_version + 1..).map(|(_, id)| *id).collect());
        let first_id = if revoked.is_some() { TokenId(known_version + 1) } else { TokenId::ROOT };
        let created = self.tokens.range(first_id..).map(|(id, entry)| (*id, entry.clone())).collect();
        Some(TokenDelta { version: self.version, created, revoked })
    }

    /// Applies a delta that was created for this list's version or an earlier one. An older delta has no effect.
    pub fn apply_delta(&mut self, delta: TokenDelta) {
        if delta.version <= self.version {
            return;
        }
        match delta.revoked {
            Some(revoked) => revoked.iter().for_each(|id| drop(self.tokens.remove(id))),
            None => self.tokens.clear(),
        }
        self.tokens.extend(delta.created);
        self.version = delta.version;
        self.trimmed_version = delta.version;
    }
}

impl TokenEntry {
    fn validate(&self) -> Result<()> {
        let user = &self.user;
        let is_allowed = |character: char| character.is_alphanumeric() || "._-@".contains(character);
        if !(1..=MAX_USER_NAME_BYTES).contains(&user.len())
            || !user.chars().all(is_allowed)
            || user == ROOT_USER
        {
            return Err(Error::invalid_input(format!(
                "user name {user:?} must have 1 to {MAX_USER_NAME_BYTES} bytes of letters, digits and ._-@, \
                 and must not be {ROOT_USER:?}"
            )));
        }
        let table_count = self.permissions.tables.len();
        if table_count > MAX_TABLE_RIGHTS_PER_TOKEN {
            return Err(Error::invalid_input(format!(
                "the token names {table_count} tables and the limit is {MAX_TABLE_RIGHTS_PER_TOKEN}; grant a \
                 right on all tables"
            )));
        }
        self.permissions.tables.keys().try_for_each(|name| validate_table_name(name))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_token(list: &mut TokenList, user: &str, seed: u64) -> Result<TokenId> {
        let stored_key = std::array::from_fn(|index| seed.to_le_bytes()[index % 8]);
        let verifier = TokenVerifier { stored_key, server_key: stored_key };
        let permissions = Permissions::default();
        let entry = TokenEntry { user: user.to_owned(), permissions, verifier, creation_unix_time_ms: 0 };
        list.apply(TokenCommand::Create(entry))?;
        Ok(list.find_token_id(&verifier).unwrap())
    }

    #[test]
    fn repeated_commands_have_no_effect_and_invalid_ones_are_rejected() {
        let mut list = TokenList::default();
        let id = create_token(&mut list, "ada", 1).unwrap();
        assert_eq!(create_token(&mut list, "ada", 1), Ok(id));
        for user in ["", "root", "(node)", "a\nb", &"a".repeat(65)] {
            create_token(&mut list, user, 2).unwrap_err();
        }
        list.apply(TokenCommand::Revoke(TokenId::ROOT)).unwrap_err();
        list.apply(TokenCommand::Revoke(TokenId(2))).unwrap_err();
        list.apply(TokenCommand::Revoke(id)).unwrap();
        list.apply(TokenCommand::Revoke(id)).unwrap();
        assert_eq!((list.get_version(), list.iter_tokens().count()), (2, 0));
    }

    #[test]
    fn a_copy_of_any_age_catches_up_with_one_delta() {
        let mut list = TokenList::default();
        let mut copies = Vec::new();
        let mut previous_id = create_token(&mut list, "ada", 0).unwrap();
        for seed in 1..MAX_RECENT_REVOCATIONS as u64 + 20 {
            copies.push((list.version, list.tokens.clone()));
            let id = create_token(&mut list, "ada", seed).unwrap();
            copies.push((list.version, list.tokens.clone()));
            if seed % 100 != 0 {
                list.apply(TokenCommand::Revoke(previous_id)).unwrap();
            }
            previous_id = id;
        }
        assert!(list.trimmed_version > 0);
        for (version, tokens) in copies {
            let mut copy = TokenList { version, tokens, ..TokenList::default() };
            copy.apply_delta(list.create_delta(version).unwrap());
            assert_eq!((copy.version, &copy.tokens), (list.version, &list.tokens));
            assert!(list.create_delta(copy.version).is_none());
        }
    }
}
