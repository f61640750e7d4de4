//! What nodes report about global indexes, and about the queries that would gain from one.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{ColumnId, ContainerId, KeyRegion, PartitionId, QueryShape};

/// The decayed sums of the container scans that test the same columns and ask many nodes each.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FanOutClass {
    pub tested_columns: Vec<ColumnId>,
    /// A node counts its share of each query, so the sum over all nodes counts each query once.
    pub query_count: f64,
    pub request_count: f64,
    pub cpu_seconds: f64,
    pub rows_matched: f64,
    pub examples: Vec<Arc<QueryShape>>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartitionSize {
    pub row_count: u64,
    pub byte_count: u64,
    pub segment_count: u64,
}

/// One node's copy of one partition.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CopyReport {
    pub partition: PartitionId,
    /// Whether it holds the table's rows, or all but the latest.
    pub is_built: bool,
    /// Whether it is not built, and its node's disk has rejected a write of its fill, usually for lack of space.
    pub is_fill_rejected: bool,
    pub size: PartitionSize,
    /// The containers that it covers, of those that its index does.
    pub container_count: u32,
    /// No query has read an older one from it for an hour.
    pub oldest_used_container: Option<ContainerId>,
    /// For a sample of its recent queries, the oldest container that each can match.
    pub first_containers: Vec<ContainerId>,
    /// The cores that its queries have used over the last seconds, and over the last minutes.
    pub recent_load: f64,
    pub sustained_load: f64,
    /// Its queries a second over the last hours, once it has been open for some minutes.
    pub query_rate: Option<f64>,
    /// The time since its last query, or since the node opened it.
    pub idle_time: Duration,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeIndexReport {
    pub classes: Vec<FanOutClass>,
    pub copies: Vec<CopyReport>,
    /// Whether the node's disk takes more copies.
    pub has_space: bool,
    /// Whether the disk accepts fills. Unlike `has_space`, it does not depend on recently rejected ones.
    pub is_above_reserve: bool,
    /// Whether the disk is stalled or failing, or the node lacks file descriptors.
    pub is_impaired: bool,
    /// That of the whole process, since its start.
    pub cpu_time: Duration,
}

/// What a split of one partition is chosen from.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PartitionSample {
    /// For each axis, the keys of the same rows.
    pub keys: Vec<Vec<i64>>,
    pub queries: Vec<KeyRegion>,
}
