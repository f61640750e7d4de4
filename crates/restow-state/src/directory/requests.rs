//! The outcomes of clients' latest requests.
//!
//! A request can arrive several times, and a copy can be delayed without a bound. Each copy gets the outcome of the
//! first, be it a success or a rejection. A copy that is older than the recorded outcomes has no effect.

use std::collections::VecDeque;

use restow_types::{Error, ErrorCode, ErrorKind, Result};
use serde::{Deserialize, Serialize};

use super::{DirectoryCommand, DirectoryState, NameCommand, RequestId, create_duplicate_name_error};

const MAX_OUTCOME_COUNT: usize = 4096;
/// A message about a valid table name is shorter.
const MAX_MESSAGE_BYTES: usize = 2048;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct RequestLog {
    pub discarded_count: u64,
    /// By nonce, oldest first.
    pub outcomes: VecDeque<(u64, Result<(), RejectedRequest>)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct RejectedRequest {
    pub code: Option<ErrorCode>,
    pub message: String,
}

impl From<Error> for RejectedRequest {
    fn from(Error { code, message, .. }: Error) -> Self {
        Self { code, message: message[..message.floor_char_boundary(MAX_MESSAGE_BYTES)].to_owned() }
    }
}

impl From<RejectedRequest> for Error {
    fn from(RejectedRequest { code, message }: RejectedRequest) -> Self {
        let kind =
            if code == Some(ErrorCode::TableChanged) { ErrorKind::Conflict } else { ErrorKind::InvalidInput };
        Self { kind, code, message }
    }
}

impl RequestLog {
    /// Changes the outcome of a request whose pending change has failed.
    pub fn reject_request(&mut self, nonce: u64, error: Error) {
        if let Some((_, outcome)) = self.outcomes.iter_mut().rfind(|(other, _)| *other == nonce) {
            *outcome = Err(error.into());
        }
    }

    fn record_outcome(&mut self, nonce: u64, outcome: &Result<()>) {
        self.outcomes.push_back((nonce, outcome.clone().map_err(Into::into)));
        if self.outcomes.len() > MAX_OUTCOME_COUNT {
            self.outcomes.pop_front();
            self.discarded_count += 1;
        }
    }
}

impl DirectoryState {
    /// Returns the `base_count` of a new request.
    pub fn count_requests(&self) -> u64 {
        self.requests.discarded_count + self.requests.outcomes.len() as u64
    }

    /// Returns `None` for a request that has had no effect so far.
    pub fn find_outcome(&self, id: RequestId) -> Option<Result<()>> {
        let RequestLog { discarded_count, outcomes } = &self.requests;
        match outcomes.iter().rfind(|(nonce, _)| *nonce == id.nonce) {
            Some((_, outcome)) => Some(outcome.clone().map_err(Into::into)),
            None if (*discarded_count..=self.count_requests()).contains(&id.base_count) => None,
            None => Some(Err(Error::outcome_unknown(
                "the directory no longer has the request's outcome; check whether it took effect",
            ))),
        }
    }

    pub(super) fn apply_once(&mut self, id: RequestId, command: DirectoryCommand) -> Result<()> {
        if let Some(outcome) = self.find_outcome(id) {
            return outcome;
        }
        if matches!(command, DirectoryCommand::ChangeTokens(_)) {
            self.drop_token_versions.entry(self.dropped_tables.len()).or_insert(self.tokens.get_version());
        }
        let published_table = match command {
            DirectoryCommand::ChangeName(
                NameCommand::PublishTable { table, .. } | NameCommand::ReplaceSource { table, .. },
            ) => Some(table),
            _ => None,
        };
        let outcome = self.check_names(&command).and_then(|()| self.apply(command));
        // The publication takes effect even if its client and this leader are gone by then.
        if let (Some(table), Ok(())) = (published_table, &outcome) {
            self.apply_recovery_command(super::RecoveryCommand::ConfirmTable(table));
        }
        // The client sends the request again after this kind.
        if !outcome.as_ref().is_err_and(|error| error.kind == ErrorKind::Unavailable) {
            self.requests.record_outcome(id.nonce, &outcome);
        }
        outcome
    }

    /// A pending change can be visible in its table's log already, so no outcome may depend on that name yet.
    fn check_names(&self, command: &DirectoryCommand) -> Result<()> {
        match command {
            DirectoryCommand::CreateTableWithId { command, .. } => self.check_names(command),
            DirectoryCommand::CreateTable { name, is_staged: false, .. } => {
                self.check_name_settled(name)?;
                self.check_no_view(name)?;
                self.find_table(name).map_or(Ok(()), |_| Err(create_duplicate_name_error(name)))
            }
            DirectoryCommand::ChangeName(
                NameCommand::PublishTable { name, .. } | NameCommand::ReplaceSource { name, .. },
            ) => self.check_name_settled(name).and_then(|()| self.check_no_view(name)),
            _ => Ok(()),
        }
    }
}
