//! What a manifest records about a block.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{BlockId, Column, ColumnId, Statistics, TableSchema};

/// A BLAKE3 hash.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ContentHash(pub [u8; 32]);

impl ContentHash {
    pub fn compute(bytes: &[u8]) -> Self {
        Self(blake3::hash(bytes).into())
    }
}

impl fmt::Display for ContentHash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&blake3::Hash::from_bytes(self.0).to_hex())
    }
}

impl fmt::Debug for ContentHash {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// Identifies the bytes of a block.
///
/// The footer holds the checksum of every other part of the block, so a partial read is checked against
/// this fingerprint, and a read from a reused extent cannot pass.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BlockFingerprint {
    /// The hash of the whole block.
    pub hash: ContentHash,
    pub length: u64,
    pub footer_length: u32,
    pub footer_checksum: u64,
}

/// An immutable block. The node derives every field from the uploaded bytes (invariant I5).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BlockDescriptor {
    pub id: BlockId,
    pub fingerprint: BlockFingerprint,
    pub content: BlockContent,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum BlockContent {
    Data(DataBlockInfo),
    Index(IndexBlockInfo),
    IndexPart(IndexPartInfo),
}

/// A block's rows each have a local offset: a stored value or, if the block stores none, the row's position.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DataBlockInfo {
    pub statistics: Statistics,
    /// Added to a local offset, gives the row offset in the container. The commit of an append assigns it;
    /// it is 0 for a rewritten block, which stores whole row offsets.
    pub row_offset_base: u64,
    /// Contains the row offset of every row, `row_offset_base` included. This is the block's entry in the
    /// row-range index.
    pub row_offsets: Range<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IndexBlockInfo {
    pub definition: IndexDefinition,
    /// The data blocks whose rows are all indexed (invariant I3), by this block and its parts together. An entry
    /// names its source block by its position in this list, so the bytes of an index block contain no block id.
    pub covered_blocks: Vec<BlockId>,
}

/// A further block of a secondary or covering index whose entries are partitioned by value. It is added and
/// removed in the same commit as `root`, and has its definition and its covered blocks.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IndexPartInfo {
    pub root: BlockId,
    /// Of the entries, for the table's columns that the index stores, or the hashes of its key.
    pub statistics: Statistics,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum IndexDefinition {
    /// Assigns each covered block to a cell of the plane.
    QuadTree { x: ColumnId, y: ColumnId },
    /// Maps the values of `key` to rows of the covered blocks.
    Secondary { key: ColumnId },
    /// Copies `key` and `included`, sorted by `key` or in a k-d order of it and other columns.
    Covering { key: ColumnId, included: Vec<ColumnId> },
    /// A secondary index that stores 32-bit hashes in place of the strings of `key`. It serves only equalities.
    Hash { key: ColumnId },
}

impl IndexDefinition {
    pub fn list_columns(&self) -> Vec<ColumnId> {
        match self {
            Self::QuadTree { x, y } => vec![*x, *y],
            Self::Secondary { key } | Self::Hash { key } => vec![*key],
            Self::Covering { key, included } => [&[*key], &included[..]].concat(),
        }
    }

    /// Returns the index that replaces this one, or `None` if `schema` has dropped a key.
    pub fn without_dropped_columns(&self, schema: &TableSchema) -> Option<Self> {
        let mut definition = self.clone();
        if let Self::Covering { included, .. } = &mut definition {
            included.retain(|id| !schema.is_dropped(*id));
        }
        (!definition.list_columns().into_iter().any(|id| schema.is_dropped(id))).then_some(definition)
    }

    /// Returns the key of a secondary index, hashed or not.
    pub fn get_secondary_key(&self) -> Option<ColumnId> {
        match self {
            Self::Secondary { key } | Self::Hash { key } => Some(*key),
            Self::QuadTree { .. } | Self::Covering { .. } => None,
        }
    }

    /// Returns whether a request to drop `dropped` applies to this index. A user does not say whether keys are hashed.
    pub fn is_dropped_with(&self, dropped: &Self) -> bool {
        self == dropped || self.get_secondary_key().is_some_and(|key| *dropped == Self::Secondary { key })
    }
}

impl BlockDescriptor {
    /// Returns the columns that a data block stores, or that an index is defined on. A part has those of its root.
    pub fn list_columns(&self) -> Vec<ColumnId> {
        match &self.content {
            BlockContent::Data(data) => data.statistics.columns.iter_ids().collect(),
            BlockContent::Index(index) => index.definition.list_columns(),
            BlockContent::IndexPart(_) => Vec::new(),
        }
    }

    pub fn has_any_column(&self, columns: &[Column]) -> bool {
        !columns.is_empty() && self.list_columns().iter().any(|id| columns.iter().any(|it| it.id == *id))
    }

    pub fn as_data(&self) -> Option<&DataBlockInfo> {
        match &self.content {
            BlockContent::Data(data) => Some(data),
            _ => None,
        }
    }

    pub fn as_index(&self) -> Option<&IndexBlockInfo> {
        match &self.content {
            BlockContent::Index(index) => Some(index),
            _ => None,
        }
    }

    pub fn as_index_part(&self) -> Option<&IndexPartInfo> {
        match &self.content {
            BlockContent::IndexPart(part) => Some(part),
            _ => None,
        }
    }

    /// Returns `None` for the root block of an index, whose bounds are only in the block itself.
    pub fn get_statistics(&self) -> Option<&Statistics> {
        match &self.content {
            BlockContent::Data(data) => Some(&data.statistics),
            BlockContent::Index(_) => None,
            BlockContent::IndexPart(part) => Some(&part.statistics),
        }
    }
}
