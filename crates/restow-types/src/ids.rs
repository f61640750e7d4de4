//! Identifiers and version numbers.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! define_id {
    ($(#[$attribute:meta])* $name:ident($integer:ty)) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_id! {
    /// A storage node, unique in its cluster.
    NodeId(u32)
}
define_id! {
    /// A table, unique in its cluster and never reused.
    TableId(u32)
}
define_id! {
    /// A container, numbered from 0 within its table in order of creation.
    ContainerId(u32)
}
define_id! {
    /// A column, unique in its table and unchanged by a rename.
    ColumnId(u32)
}
define_id! {
    /// The number of changes that a table log has committed.
    TableVersion(u64)
}
define_id! {
    /// A random id of one history of a table. Table versions and row ids are comparable only within one lineage.
    ///
    /// A table gets one when it is created, and another when a forced recovery may have withdrawn published versions.
    /// It is 0 for everything that storage format version 1 recorded.
    Lineage(u64)
}
define_id! {
    /// The number of appends and reorganizations that a container has committed.
    ContainerVersion(u64)
}
define_id! {
    /// A client token, unique in its cluster and never reused.
    TokenId(u64)
}

define_id! {
    /// A global index, unique in its table.
    GlobalIndexId(u64)
}
define_id! {
    /// A partition of a global index, unique in its table.
    PartitionId(u64)
}

impl TableId {
    /// Lower ids are consecutive. A directory that may have lost entries draws its ids from this range.
    pub const RANDOM_RANGE: std::ops::Range<u32> = 1 << 24..1 << 31;
}

impl TokenId {
    /// The token in the nodes' configuration.
    pub const ROOT: Self = Self(0);
}

const ROW_OFFSET_BITS: u32 = 40;

/// The exclusive upper limit of a row offset, the part of a `_row_id` that is unique in one container.
pub const MAX_CONTAINER_ROWS: u64 = 1 << ROW_OFFSET_BITS;

impl ContainerId {
    /// The greatest id whose row ids are positive 64-bit integers.
    pub const MAX: Self = Self((1 << (63 - ROW_OFFSET_BITS)) - 1);

    /// Returns the `_row_id` of the row at offset 0. Adding a row offset gives that row's `_row_id`.
    pub fn get_first_row_id(self) -> i64 {
        i64::from(self.0) << ROW_OFFSET_BITS
    }

    /// Returns every `_row_id` that the container can have.
    pub fn get_row_ids(self) -> std::ops::Range<u64> {
        self.get_first_row_id() as u64..self.get_first_row_id() as u64 + MAX_CONTAINER_ROWS
    }
}

impl ColumnId {
    /// The `_row_id` pseudo-column, of type `Int64`.
    pub const ROW_ID: Self = Self(0);
    /// No column of a table has this bit in its id.
    const HASH_FLAG: u32 = 1 << 30;

    /// Returns the id under which a hash index stores the hashes of this column.
    pub fn to_hash_column(self) -> Self {
        Self(self.0 | Self::HASH_FLAG)
    }

    /// Inverts [`Self::to_hash_column`]. Returns `None` for any other id.
    pub fn get_hashed_column(self) -> Option<Self> {
        (self.0 / Self::HASH_FLAG == 1).then_some(Self(self.0 % Self::HASH_FLAG))
    }
}

/// A container, unique in its cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ContainerKey {
    pub table: TableId,
    pub container: ContainerId,
}

impl fmt::Display for ContainerKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "container {} of table {}", self.container, self.table)
    }
}

/// A Raft group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum GroupId {
    Directory,
    Table(TableId),
    Container(ContainerKey),
}

impl GroupId {
    pub fn is_container(self) -> bool {
        matches!(self, Self::Container(_))
    }

    pub fn get_table(self) -> Option<TableId> {
        match self {
            Self::Directory => None,
            Self::Table(table) | Self::Container(ContainerKey { table, .. }) => Some(table),
        }
    }
}

impl fmt::Display for GroupId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Directory => formatter.write_str("the directory"),
            Self::Table(table) => write!(formatter, "the log of table {table}"),
            Self::Container(key) => key.fmt(formatter),
        }
    }
}

/// An upload, unique in its container.
///
/// The leader of `term` assigns sequence numbers from 0 without a log entry. A term has one leader, so ids
/// are never reused. The upload can commit only in a log entry of that term.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct UploadId {
    pub term: u64,
    pub sequence: u64,
}

impl fmt::Display for UploadId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.term, self.sequence)
    }
}

/// A block, unique in its container and never reused: the block at position `index` of `upload`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockId {
    pub upload: UploadId,
    pub index: u32,
}

impl fmt::Display for BlockId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.upload, self.index)
    }
}
