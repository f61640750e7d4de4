//! A record of every request and reply of a run, and a checker of that record against the promises.
//!
//! A history is JSON Lines of [`Entry`]. One process writes it under one lock, so the order of the lines is the
//! order of the events, and `time_us` is that process's monotonic clock. This module uses no other code of
//! Restow: it recomputes every answer from [`Row::generate`].

mod check;
mod recorder;
mod rows;
mod summary;

use std::ops::Range;

use serde::{Deserialize, Serialize};

pub use check::{Verdict, Violation, ViolationKind, check_history};
pub use recorder::{Recorder, read_history};
pub use restow_types::{Error, ErrorKind};
pub use rows::{Answer, Filter, KEY_COUNT, NULL_CELL, Output, Row, TOP_ROW_COUNT, hash_cells, hash_text};
pub use summary::Summary;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub time_us: u64,
    pub event: Event,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// `wall_clock` is for finding a time in the nodes' logs. No check uses it.
    Start {
        seed: u64,
        version_retention_ms: u64,
        wall_clock: String,
    },
    /// `client` is a role and an index, such as `append-0`.
    Request {
        operation: u64,
        client: String,
        request: Request,
        /// The timeout is meant to expire at times, so the request may fail without a fault.
        has_short_timeout: bool,
    },
    Reply {
        operation: u64,
        result: Result<Reply, Error>,
    },
    Fault {
        name: String,
        details: String,
    },
    /// Every fault has ended.
    Healed,
    /// Whether requests must succeed from here on, because at most one node fails. At first they need not.
    AvailabilityRequired(bool),
    /// A failure that no reply shows: a node crashed, or the cluster did not recover.
    Problem(String),
    /// How often the run took each path that its replies do not show. No check uses it.
    Coverage(std::collections::BTreeMap<String, usize>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    /// Appends the first `row_count` rows of `batch`. The append's id is `batch`.
    Append {
        batch: u64,
        row_count: u64,
    },
    /// Sends other rows under the id of the acknowledged `batch`.
    ReuseId {
        batch: u64,
    },
    Query(Query),
    /// Counts the rows of each batch.
    CountBatches,
    ReadVersion,
    /// Creates the table or column `name`, which no other request creates, unless it exists.
    Create {
        name: String,
    },
    /// Drops the table `name` if it exists.
    Drop {
        name: String,
    },
    /// Lists the tables, and the columns of the table under test.
    ListNames,
    /// A statement on the two table names of `round`, which no other round uses.
    Race {
        round: u64,
        statement: RacingStatement,
    },
    Reorganize(Reorganization),
    /// Reorganizes blocks that the history does not name.
    Organize,
    /// Splits, merges or moves partitions of a global index, and waits until they are built.
    ChangePartitions,
    /// The commit of such a change, which touches `partitions`.
    CommitPartitions {
        base_version: u64,
        partitions: Vec<u64>,
    },
    /// Changes the table of accounts. Each retry has the same `id`.
    Change {
        id: u64,
        change: RowChange,
    },
    /// Reads the rows of that table with `keys`.
    ReadAccounts {
        keys: Range<i64>,
        at_version: Option<u64>,
    },
    /// Reorganizes or purges that table.
    MaintainAccounts,
    PurgeAccounts,
    /// Appends the positions below `row_count` of `batch` to the expiring table, whose retention is `retention_ms`.
    AppendExpiring {
        batch: u64,
        row_count: u64,
        retention_ms: u64,
    },
    /// Counts and sums the `positions` of each batch of that table. Every batch has them all.
    ReadExpiring {
        positions: Range<u64>,
    },
    /// Lists the containers of that table.
    ListExpiring,
    /// Makes every replica check its blocks. `expects_corruption` follows a fault that flipped bytes.
    Verify {
        expects_corruption: bool,
    },
}

/// `name` is 0 or 1. A table has one column, and no two statements of a round have the same `value`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RacingStatement {
    Create {
        name: usize,
        value: u64,
    },
    Replace {
        name: usize,
        value: u64,
    },
    Insert {
        name: usize,
        value: u64,
    },
    /// Gives the table the other name.
    Rename {
        name: usize,
    },
    Drop {
        name: usize,
    },
    Select {
        name: usize,
    },
    /// Replaces the table with its own rows and `value`.
    Rebuild {
        name: usize,
        value: u64,
    },
}

/// The table has the columns `key` and `value`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RowChange {
    /// A plain append of keys that no earlier or concurrent request has, with the value 0.
    Append {
        keys: Range<i64>,
    },
    Delete {
        keys: Range<i64>,
    },
    /// An `UPDATE` that adds 1 to the values.
    Increment {
        keys: Range<i64>,
    },
    /// A `MERGE` that adds `value` to the rows that exist, and inserts it for the other keys.
    Merge {
        keys: Range<i64>,
        value: i64,
    },
    /// An append that merges on `key`.
    Replace {
        keys: Range<i64>,
        value: i64,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Query {
    pub filter: Filter,
    pub output: Output,
    pub at_version: Option<u64>,
    pub no_pushdown: bool,
    pub no_index: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Reorganization {
    /// The same in each retry.
    pub id: u64,
    pub description: String,
    /// When the request for the base version was sent.
    pub plan_time_us: u64,
    pub container: u32,
    pub base_version: u64,
    /// The blocks that it removes, and those that the indexes that it adds or removes cover.
    pub touched_blocks: Vec<String>,
    pub uses_reservation: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reply {
    Committed(Receipt),
    /// `row_id_checksum` covers the pairs of a row and its `_row_id`, if the query returns them.
    Answered {
        version: u64,
        answer: Answer,
        row_id_checksum: u64,
    },
    Counted {
        version: u64,
        row_counts: Vec<(u64, u64)>,
    },
    VersionRead {
        version: u64,
    },
    Listed {
        names: Vec<String>,
    },
    /// The rows of a racing `SELECT`, sorted.
    Selected {
        values: Vec<u64>,
    },
    /// The versions of these two are those of the table of accounts.
    Changed {
        version: u64,
        row_count: u64,
    },
    /// The keys and values, sorted.
    AccountsRead {
        version: u64,
        rows: Vec<(i64, i64)>,
    },
    /// The versions of these three are those of the expiring table.
    ExpiringAppended {
        version: u64,
        container: u32,
    },
    /// Each batch with its row count and its sum of positions.
    ExpiringRead {
        version: u64,
        batches: Vec<(u64, u64, u64)>,
    },
    ExpiringListed {
        version: u64,
        containers: Vec<u32>,
    },
    PartitionsCommitted {
        version: u64,
    },
    /// A `Conflict`. `has_changed` says whether a later version shows another change of one of the partitions.
    PartitionsRejected {
        has_changed: bool,
    },
    Done,
    /// `container_versions` is indexed by container.
    Verified {
        version: u64,
        container_versions: Vec<u64>,
        problems: Vec<String>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The first table version that holds the commit.
    pub version: u64,
    pub container: u32,
    pub container_version: u64,
    pub row_count: u64,
}

impl Reply {
    /// Returns the table version that the reply proves to exist.
    pub fn get_version(&self) -> Option<u64> {
        match self {
            Self::Committed(Receipt { version, .. })
            | Self::Answered { version, .. }
            | Self::Counted { version, .. }
            | Self::VersionRead { version }
            | Self::PartitionsCommitted { version }
            | Self::Verified { version, .. } => Some(*version),
            Self::Changed { .. } | Self::AccountsRead { .. } => None,
            Self::ExpiringAppended { .. } | Self::ExpiringRead { .. } | Self::ExpiringListed { .. } => None,
            Self::Listed { .. } | Self::Selected { .. } | Self::PartitionsRejected { .. } | Self::Done => {
                None
            }
        }
    }
}

/// A request with its reply.
#[derive(Clone, Copy, Debug)]
struct Operation<'a> {
    id: u64,
    client: &'a str,
    request: &'a Request,
    has_short_timeout: bool,
    start_us: u64,
    /// `u64::MAX` without a reply.
    end_us: u64,
    result: Option<&'a Result<Reply, Error>>,
    /// The greatest table version in any reply before the request.
    known_version: u64,
}

impl<'a> Operation<'a> {
    /// Returns the operations in the order of their requests.
    fn list_from_entries(entries: &'a [Entry]) -> Vec<Self> {
        let mut operations = Vec::new();
        let mut indexes = std::collections::HashMap::new();
        let mut known_version = 0;
        for Entry { time_us, event } in entries {
            match event {
                Event::Request { operation, client, request, has_short_timeout } => {
                    indexes.insert(*operation, operations.len());
                    let id = *operation;
                    let start_us = *time_us;
                    let end_us = u64::MAX;
                    operations.push(Self {
                        id,
                        client,
                        request,
                        has_short_timeout: *has_short_timeout,
                        start_us,
                        end_us,
                        result: None,
                        known_version,
                    });
                }
                Event::Reply { operation, result } => {
                    let Some(index) = indexes.remove(operation) else { continue };
                    operations[index].end_us = *time_us;
                    operations[index].result = Some(result);
                    known_version =
                        known_version.max(result.iter().find_map(Reply::get_version).unwrap_or(0));
                }
                _ => {}
            }
        }
        operations
    }

    fn get_reply(&self) -> Option<&'a Reply> {
        self.result?.as_ref().ok()
    }

    fn get_error(&self) -> Option<&'a Error> {
        self.result?.as_ref().err()
    }

    fn get_receipt(&self) -> Option<Receipt> {
        if let Reply::Committed(receipt) = self.get_reply()? { Some(*receipt) } else { None }
    }

    /// Returns whether no reply has said that this request committed nothing.
    fn may_have_committed(&self) -> bool {
        self.get_error().is_none_or(|error| error.kind == ErrorKind::OutcomeUnknown)
    }
}
