//! The changes that clients and containers ask of a table log.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{
    ColumnId, ColumnType, ContainerId, GlobalIndexDefinition, GlobalIndexId, IndexChangeKind, LogPosition,
    NodeId, PartitionId, SplitPoint, WeightedPredicate,
};

pub const MAX_GLOBAL_INDEX_COUNT: usize = 6;
/// The limit of the changes in one command.
pub const MAX_GLOBAL_INDEX_CHANGES: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SchemaChange {
    AddColumn {
        name: String,
        column_type: ColumnType,
        #[serde(default, deserialize_with = "crate::deserialize_since_v4")]
        logical_type: Option<crate::LogicalType>,
    },
    RenameColumn {
        column: ColumnId,
        name: String,
    },
    SetRetention {
        retention_ms: Option<u64>,
    },
    /// Only for a table with one stream, which becomes the range of all hashes.
    SetAutomaticStreams,
    /// Also drops the global indexes with a key among `columns`, and builds the others that store one again.
    DropColumns {
        columns: Vec<ColumnId>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WitnessUpdate {
    FenceTerms,
    /// Has no effect if the position's term is fenced.
    PublishPosition(LogPosition),
    /// [`Self::FenceTerms`] with an epoch of at least `min_epoch`, which the log's leader takes from its clock.
    FenceTermsFrom {
        min_epoch: u32,
    },
}

/// Gives a new table the container ids of its backup. All steps are idempotent.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RestoreStep {
    /// Adds the table's containers, indexed by id.
    AddContainers(Vec<RestoredContainer>),
    /// Clears `is_restoring`.
    Finish,
    /// Stores the end offset of each source.
    SetSourceOffsets(BTreeMap<String, u64>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RestoredContainer {
    pub stream: u32,
    pub is_expired: bool,
}

/// A node of a k-d tree, in a list in which each split is followed by its lower and then its upper subtree.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PartitionTreeNode {
    Split(SplitPoint),
    Leaf(Vec<NodeId>),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum GlobalIndexChange {
    Create {
        definition: GlobalIndexDefinition,
        tree: Vec<PartitionTreeNode>,
    },
    /// The halves are built on the partition's nodes.
    Split {
        partition: PartitionId,
        point: SplitPoint,
    },
    /// The result is built on the nodes of `lower`.
    Merge {
        lower: PartitionId,
        upper: PartitionId,
    },
    SetNodes {
        partition: PartitionId,
        nodes: Vec<NodeId>,
    },
    /// Ends the creation, split or merge that `partition` is being built for. Queries then read its partitions.
    Activate {
        partition: PartitionId,
    },
    Drop {
        index: GlobalIndexId,
    },
    /// Makes the index leave out the sealed containers before `first_container`, and cover all others. It touches no
    /// partition, and may follow the `Create` of its index in one request.
    SetCoverage {
        index: GlobalIndexId,
        first_container: ContainerId,
    },
    /// The same for the secondary copies alone. The primary copy of each partition keeps what the index covers.
    SetSecondaryCoverage {
        index: GlobalIndexId,
        first_container: ContainerId,
    },
    /// Replaces the values of purged rows that an index was designed from. The partitions beside a moved split point
    /// are built again on their nodes.
    ReplaceConstants {
        index: GlobalIndexId,
        /// Each with its new key. The split points of an axis keep their order.
        moved_points: Vec<(SplitPoint, i64)>,
        /// Those of the definition's `order`.
        predicates: Vec<WeightedPredicate>,
    },
}

impl GlobalIndexChange {
    pub fn get_kind(&self) -> IndexChangeKind {
        match self {
            Self::Create { .. } => IndexChangeKind::Create,
            Self::Split { .. } => IndexChangeKind::Split,
            Self::Merge { .. } => IndexChangeKind::Merge,
            Self::SetNodes { .. } => IndexChangeKind::SetNodes,
            Self::Activate { .. } => IndexChangeKind::Activate,
            Self::Drop { .. } => IndexChangeKind::Drop,
            Self::SetCoverage { .. } | Self::SetSecondaryCoverage { .. } => IndexChangeKind::SetCoverage,
            Self::ReplaceConstants { .. } => IndexChangeKind::ReplaceConstants,
        }
    }
}
