//! Global indexes: copies of some columns of a table's rows, partitioned by value across the nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    ColumnId, GlobalIndexId, KdTreeLayout, Lineage, Manifest, NodeId, PartitionId, RowIdSet, Statistics,
    TableVersion,
};

/// One dimension of an index's key space. Each row has one 64-bit key on each axis, nulls and NaN included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyAxis {
    pub column: ColumnId,
    /// Whether the key is a hash of the value. Otherwise it keeps the order of the values.
    pub is_hashed: bool,
}

/// The keys from `min` to `max`, both included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyInterval {
    pub min: i64,
    pub max: i64,
}

impl KeyInterval {
    pub const WHOLE: Self = Self { min: i64::MIN, max: i64::MAX };

    #[inline]
    pub fn contains_key(self, key: i64) -> bool {
        (self.min <= key) & (key <= self.max)
    }
}

/// Divides a cell in two. The upper half starts at `key`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SplitPoint {
    pub axis: usize,
    pub key: i64,
}

/// A box in key space, with one interval for each axis.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyCell(pub Vec<KeyInterval>);

impl KeyCell {
    pub fn for_whole_space(axis_count: usize) -> Self {
        Self(vec![KeyInterval::WHOLE; axis_count])
    }

    /// Returns the lower and the upper half, or `None` if either would be empty.
    pub fn split_at(&self, point: SplitPoint) -> Option<[Self; 2]> {
        self.0.get(point.axis).filter(|interval| interval.min < point.key && point.key <= interval.max)?;
        let (mut lower, mut upper) = (self.clone(), self.clone());
        lower.0[point.axis].max = point.key - 1;
        upper.0[point.axis].min = point.key;
        Some([lower, upper])
    }

    /// Returns the cell whose lower half is `self` and whose upper half is `upper`, if there is one.
    pub fn join_with(&self, upper: &Self) -> Option<Self> {
        let axis = self.0.iter().zip(&upper.0).position(|(left, right)| left != right)?;
        let joined = self.to_hull(upper);
        let [lower_half, upper_half] = joined.split_at(SplitPoint { axis, key: upper.0[axis].min })?;
        (lower_half == *self && upper_half == *upper).then_some(joined)
    }

    /// Returns the least cell that contains both.
    pub fn to_hull(&self, other: &Self) -> Self {
        let intervals = self
            .0
            .iter()
            .zip(&other.0)
            .map(|(left, right)| KeyInterval { min: left.min.min(right.min), max: left.max.max(right.max) });
        Self(intervals.collect())
    }

    pub fn contains_cell(&self, other: &Self) -> bool {
        self.0.iter().zip(&other.0).all(|(outer, inner)| outer.min <= inner.min && inner.max <= outer.max)
    }
}

/// The part of key space that holds every row that a query can match: for each axis, sorted intervals.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRegion(pub Vec<Vec<KeyInterval>>);

impl KeyRegion {
    pub fn overlaps_cell(&self, cell: &KeyCell) -> bool {
        cell.0.iter().take(self.0.len()).enumerate().all(|(axis, side)| self.overlaps_interval(axis, *side))
    }

    #[inline]
    pub fn overlaps_interval(&self, axis_index: usize, side: KeyInterval) -> bool {
        let intervals = &self.0[axis_index];
        let first = intervals.partition_point(|interval| interval.max < side.min);
        intervals.get(first).is_some_and(|interval| interval.min <= side.max)
    }
}

/// What an index stores. It holds no constant of any query, and only the predicates of `order` ever change.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GlobalIndexDefinition {
    pub axes: Vec<KeyAxis>,
    /// Sorted. They include the columns of `axes` and of `order`. `_row_id` is stored too, and is not listed.
    pub columns: Vec<ColumnId>,
    /// The order of the rows within a partition. Without one, they are sorted by the columns of `axes`.
    pub order: Option<KdTreeLayout>,
}

impl GlobalIndexDefinition {
    /// Returns the part that never changes.
    pub fn without_predicates(&self) -> Self {
        let mut definition = self.clone();
        definition.order.iter_mut().for_each(|order| order.predicates.clear());
        definition
    }
}

/// The serving and the retiring partitions of an index contain each key exactly once, unless there are none.
///
/// The argument names the change that is in progress by the first partition that it added.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum PartitionState {
    Serving,
    /// Its nodes are filling it. Queries read it only in the first build of its index.
    Building(PartitionId),
    /// It serves until the partitions that replace it are built.
    Retiring(PartitionId),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Partition {
    /// Names one cell for ever, within a lineage of the table.
    pub id: PartitionId,
    pub cell: KeyCell,
    /// Each holds a copy.
    pub nodes: Vec<NodeId>,
    pub state: PartitionState,
    /// Every change of another field sets it: conflicts and [`GlobalIndexes::get_delta`] rely on that.
    pub changed_at: TableVersion,
    /// Read it with [`Self::get_primary_node`].
    #[serde(default, deserialize_with = "crate::deserialize_since_v4")]
    pub primary_node: Option<NodeId>,
}

impl Partition {
    /// Returns the one of `nodes` whose copy also holds the index's [`PrimaryOnlyRows`]. The others are secondary.
    pub fn get_primary_node(&self) -> NodeId {
        self.primary_node.unwrap_or(self.nodes[0])
    }

    /// The primary stays if it can. Otherwise a node that has a copy already replaces it.
    pub fn set_nodes(&mut self, nodes: Vec<NodeId>) {
        let mut candidates = [self.get_primary_node()].into_iter().chain(self.nodes.iter().copied());
        self.primary_node = candidates.find(|node| nodes.contains(node));
        self.nodes = nodes;
    }

    pub fn is_readable(&self) -> bool {
        !matches!(self.state, PartitionState::Building(_))
    }
}

/// The old containers that secondary copies leave out, so that more copies of the newer ones fit the space budget.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PrimaryOnlyRows {
    /// Whole, sealed containers.
    pub row_ids: RowIdSet,
    /// Their merged statistics, of the index's columns only.
    pub statistics: Statistics,
    /// Within this lineage a sealed container gains no row, so `statistics` stay true.
    pub lineage: Lineage,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GlobalIndex {
    pub id: GlobalIndexId,
    pub definition: Arc<GlobalIndexDefinition>,
    pub created_at: TableVersion,
    /// Neighbours in key space are mostly neighbours here.
    pub partitions: Vec<Partition>,
    /// Whole, sealed containers that its copies need not hold. No answer depends on it: replies state what they cover.
    #[serde(default, deserialize_with = "crate::deserialize_since_v4")]
    pub excluded_row_ids: RowIdSet,
    /// The version that last changed `excluded_row_ids` or `primary_only_rows`.
    #[serde(default, deserialize_with = "crate::deserialize_since_v4")]
    pub coverage_changed_at: TableVersion,
    #[serde(default, deserialize_with = "crate::deserialize_since_v4")]
    pub primary_only_rows: Option<Arc<PrimaryOnlyRows>>,
}

impl GlobalIndex {
    /// Returns an index that covers the whole table.
    pub fn new(
        id: GlobalIndexId,
        definition: Arc<GlobalIndexDefinition>,
        created_at: TableVersion,
        partitions: Vec<Partition>,
    ) -> Self {
        Self {
            id,
            definition,
            created_at,
            partitions,
            excluded_row_ids: RowIdSet::default(),
            coverage_changed_at: created_at,
            primary_only_rows: None,
        }
    }

    /// Returns the containers that a primary or a secondary copy need not hold.
    pub fn list_excluded_rows(&self, is_primary: bool) -> RowIdSet {
        match self.primary_only_rows.as_ref().filter(|_| !is_primary) {
            Some(rows) => self.excluded_row_ids.to_union(&rows.row_ids),
            None => self.excluded_row_ids.clone(),
        }
    }

    /// Returns false until the first build has ended. Until then, queries read the slices that are built.
    pub fn is_readable(&self) -> bool {
        self.partitions.iter().any(Partition::is_readable)
    }

    /// Returns the keys at which cells start on an axis, sorted, without the start of key space.
    pub fn list_split_keys(&self, axis: usize) -> Vec<i64> {
        let keys = BTreeSet::from_iter(self.partitions.iter().map(|partition| partition.cell.0[axis].min));
        keys.into_iter().filter(|key| *key != i64::MIN).collect()
    }

    pub fn get_partition(&self, id: PartitionId) -> Option<&Partition> {
        self.partitions.iter().find(|partition| partition.id == id)
    }
}

/// The global indexes of one table. No answer depends on how recent a copy of this is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GlobalIndexes {
    pub changed_at: TableVersion,
    /// The number of ids that indexes and partitions have been given.
    pub id_count: u64,
    pub indexes: Vec<GlobalIndex>,
    /// The newest first. They make a retry no conflict, and `restow history` lists them.
    pub recent_requests: Vec<IndexChangeRecord>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum IndexChangeKind {
    Create,
    Split,
    Merge,
    SetNodes,
    Activate,
    Drop,
    SetCoverage,
    ReplaceConstants,
}

/// One request that has committed. It is small, since every client receives the latest ones.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct IndexChangeRecord {
    pub request_id: u64,
    pub version: TableVersion,
    /// The number of its changes of each kind.
    pub counts: BTreeMap<IndexChangeKind, u32>,
}

impl GlobalIndexes {
    pub fn iter_partitions(&self) -> impl Iterator<Item = (&GlobalIndex, &Partition)> {
        self.indexes.iter().flat_map(|index| index.partitions.iter().map(move |partition| (index, partition)))
    }

    /// Returns the nodes that hold a partition, sorted.
    pub fn list_nodes(&self) -> Vec<NodeId> {
        let mut nodes: Vec<_> =
            self.iter_partitions().flat_map(|(_, partition)| &partition.nodes).copied().collect();
        nodes.sort_unstable();
        nodes.dedup();
        nodes
    }
}

/// Describes a segment, an immutable part of a copy of a partition.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SegmentHeader {
    /// The segment holds every row of its cell that has one of these ids, and no other row (invariant I12).
    pub row_ids: RowIdSet,
    /// Its blocks store whole row ids, as if they belonged to container 0.
    pub manifest: Arc<Manifest>,
    pub decoded_bytes: u64,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_halves_of_a_cell_join() {
        let whole = KeyCell::for_whole_space(2);
        let [west, east] = whole.split_at(SplitPoint { axis: 0, key: 0 }).unwrap();
        let [south_east, north_east] = east.split_at(SplitPoint { axis: 1, key: i64::MAX }).unwrap();
        assert_eq!(west.join_with(&east), Some(whole));
        assert_eq!(south_east.join_with(&north_east), Some(east.clone()));
        assert_eq!(east.join_with(&west), None);
        assert_eq!(west.join_with(&south_east), None);
        assert_eq!(east.split_at(SplitPoint { axis: 0, key: 0 }), None);
        assert_eq!(east.split_at(SplitPoint { axis: 2, key: 1 }), None);
    }
}
