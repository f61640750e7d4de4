//! The transaction of a connection, and the settings, which follow its outcome.
//!
//! Every statement runs in a transaction. Without `BEGIN`, it ends with the query message or at the next `Sync`.

use std::sync::Arc;

use pgwire::messages::response::TransactionStatus;
use restow_client::{Client, PinnedVersions, StatementCommit, Transaction};
use restow_sql::{IsolationLevel, PostgresSession, TransactionModes};

use super::error::{PostgresError, Result, states};
use super::settings::{self, DEFAULT_ISOLATION, DEFAULT_READ_ONLY, IDEMPOTENCY_KEY, ISOLATION, READ_ONLY};
use crate::caller::Caller;

const MAX_SAVEPOINT_COUNT: usize = 1024;
pub(super) const COMMITTED_NOTE: &str =
    "a statement of this transaction has committed by itself, and stays in effect";

#[derive(Clone)]
struct Settings {
    current: Arc<PostgresSession>,
    /// Without the values of `SET LOCAL`.
    after_commit: Arc<PostgresSession>,
}

struct Savepoint {
    name: String,
    change_count: u64,
    settings: Settings,
}

pub(super) struct TransactionState {
    /// `Idle` during an implicit transaction.
    pub status: TransactionStatus,
    settings: Settings,
    settings_after_rollback: Arc<PostgresSession>,
    versions: Option<Arc<PinnedVersions>>,
    changes: Option<Arc<Transaction>>,
    /// The statements that have begun to change anything.
    change_count: u64,
    /// Whether a statement that cannot be deferred has committed, or may have.
    pub has_committed: bool,
    savepoints: Vec<Savepoint>,
}

impl TransactionState {
    pub fn new(mut settings: Arc<PostgresSession>) -> Self {
        if !settings::has_default_transaction_modes(&settings) {
            settings::reset_transaction_modes(Arc::make_mut(&mut settings));
        }
        Self {
            status: TransactionStatus::Idle,
            settings: Settings { current: settings.clone(), after_commit: settings.clone() },
            settings_after_rollback: settings,
            versions: None,
            changes: None,
            change_count: 0,
            has_committed: false,
            savepoints: Vec::new(),
        }
    }

    pub fn get_settings(&self) -> &Arc<PostgresSession> {
        &self.settings.current
    }

    pub fn set_value(&mut self, name: &str, value: &str, is_local: bool) -> Result<()> {
        settings::set_value(Arc::make_mut(&mut self.settings.current), name, value)?;
        if !is_local {
            settings::set_value(Arc::make_mut(&mut self.settings.after_commit), name, value)?;
        }
        Ok(())
    }

    pub fn reset_settings(&mut self, initial: &Arc<PostgresSession>) {
        let mut current = initial.clone();
        for name in [ISOLATION, READ_ONLY] {
            let value = settings::get_value(&self.settings.current, name).to_owned();
            Arc::make_mut(&mut current).settings.insert(name.to_owned(), value);
        }
        self.settings = Settings { current, after_commit: initial.clone() };
    }

    pub fn set_modes(&mut self, modes: TransactionModes, is_default: bool) -> Result<()> {
        let names = if is_default { [DEFAULT_ISOLATION, DEFAULT_READ_ONLY] } else { [ISOLATION, READ_ONLY] };
        let values = [
            modes.isolation_level.map(IsolationLevel::get_name),
            modes.is_read_only.map(settings::format_flag),
        ];
        for (name, value) in names.into_iter().zip(values) {
            value.map_or(Ok(()), |value| self.set_value(name, value, !is_default))?;
        }
        Ok(())
    }

    fn is_read_only(&self) -> bool {
        settings::get_value(self.get_settings(), READ_ONLY) == settings::format_flag(true)
    }

    fn has_isolation_level(&self, level: IsolationLevel) -> bool {
        settings::get_value(self.get_settings(), ISOLATION) == level.get_name()
    }

    /// Returns `client` as the next statement must use it.
    pub fn attach_client(&mut self, client: &Client) -> Client {
        if self.is_read_only() || !self.has_isolation_level(IsolationLevel::ReadCommitted) {
            self.versions.get_or_insert_default();
        }
        client.with_transaction(self.changes.clone(), self.versions.clone())
    }

    /// Precedes every statement that changes anything.
    pub fn begin_change(&mut self, caller: &Caller, tag: &str) -> Result<Arc<Transaction>> {
        if self.is_read_only() {
            let message = format!("cannot execute {tag} in a read-only transaction");
            return Err(PostgresError::new(states::READ_ONLY_TRANSACTION, message));
        }
        if self.has_isolation_level(IsolationLevel::Serializable) {
            let message =
                format!("{tag} is not supported in a SERIALIZABLE transaction; use REPEATABLE READ");
            return Err(PostgresError::new(states::FEATURE_NOT_SUPPORTED, message));
        }
        if self.has_committed {
            let message =
                format!("{tag} cannot be atomic with an earlier statement; end the transaction first");
            return Err(PostgresError::new(states::FEATURE_NOT_SUPPORTED, message));
        }
        self.change_count += 1;
        let commit = self.create_commit();
        let create =
            || Transaction::new(caller.get_writer().clone(), caller.identity.permissions.clone(), commit);
        Ok(self.changes.get_or_insert_with(create).clone())
    }

    pub fn create_commit(&self) -> Arc<StatementCommit> {
        StatementCommit::new(Some(settings::get_value(self.get_settings(), IDEMPOTENCY_KEY).to_owned()))
    }

    /// Later queries must see that commit.
    pub fn record_commit(&mut self) {
        self.has_committed = true;
        self.versions = None;
    }

    /// Returns the changes that a commit must apply first.
    pub fn take_changes(&mut self) -> Option<Arc<Transaction>> {
        self.changes.take().filter(|changes| changes.check_unchanged().is_err())
    }

    /// Starts the next transaction, and discards any changes.
    pub fn finish(&mut self, is_commit: bool) {
        let mut settings =
            if is_commit { &self.settings.after_commit } else { &self.settings_after_rollback }.clone();
        // A second commit under the same key would count as a retry of the first.
        if self.change_count > 0 && !settings::get_value(&settings, IDEMPOTENCY_KEY).is_empty() {
            Arc::make_mut(&mut settings).settings.insert(IDEMPOTENCY_KEY.to_owned(), String::new());
        }
        *self = Self::new(settings);
    }

    pub fn check_block(&self, command: &str) -> Result<()> {
        if self.status == TransactionStatus::Idle {
            let message = format!("{command} can only be used in transaction blocks");
            return Err(PostgresError::new(states::NO_ACTIVE_TRANSACTION, message));
        }
        Ok(())
    }

    pub fn add_savepoint(&mut self, name: &str) -> Result<()> {
        self.check_block("SAVEPOINT")?;
        if self.savepoints.len() == MAX_SAVEPOINT_COUNT {
            let message = format!("a transaction has at most {MAX_SAVEPOINT_COUNT} savepoints; release some");
            return Err(PostgresError::new(states::PROGRAM_LIMIT_EXCEEDED, message));
        }
        let settings = self.settings.clone();
        self.savepoints.push(Savepoint { name: name.to_owned(), change_count: self.change_count, settings });
        Ok(())
    }

    fn find_savepoint(&self, name: &str) -> Result<usize> {
        self.check_block("a savepoint")?;
        let create_error =
            || PostgresError::new(states::INVALID_SAVEPOINT, format!("savepoint {name:?} does not exist"));
        self.savepoints.iter().rposition(|savepoint| savepoint.name == name).ok_or_else(create_error)
    }

    pub fn release_savepoint(&mut self, name: &str) -> Result<()> {
        self.savepoints.truncate(self.find_savepoint(name)?);
        Ok(())
    }

    pub fn roll_back_to(&mut self, name: &str) -> Result<()> {
        let index = self.find_savepoint(name)?;
        let savepoint = &self.savepoints[index];
        if savepoint.change_count != self.change_count {
            if savepoint.change_count > 0 || self.has_committed {
                return Err(PostgresError::new(
                    states::FEATURE_NOT_SUPPORTED,
                    "rolling back a part of a transaction's changes is not supported; roll back the transaction",
                ));
            }
            self.changes = None;
            self.change_count = 0;
        }
        self.settings = savepoint.settings.clone();
        self.savepoints.truncate(index + 1);
        self.status = TransactionStatus::Transaction;
        Ok(())
    }
}
