//! The positions, limits and statistics of a page of a scan, which messages carry.

use std::ops::AddAssign;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Value;

/// One of `count` disjoint parts of a container, which together contain every row once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stripe {
    pub index: u32,
    pub count: u32,
}

impl Stripe {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// Divides what remains of this stripe at `cursor` into two stripes, each with its cursor.
    /// `count` must be below 2^31.
    pub fn split(self, cursor: ScanCursor) -> [(Self, ScanCursor); 2] {
        [self.index, self.index + self.count].map(|index| {
            let stripe = Self { index, count: self.count * 2 };
            let step_start = ScanCursor { zone_index: 0, row_index: cursor.row_index.map(|_| 0), ..cursor };
            (stripe, if stripe.contains_step(cursor.step_index) { cursor } else { step_start })
        })
    }

    pub fn contains_step(self, step_index: u32) -> bool {
        step_index % self.count == self.index
    }
}

/// A position in the scan of one stripe. The default is the start.
///
/// It is valid wherever the plan, the manifest, the stripe and the row count limit are the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ScanCursor {
    /// A position in the list of blocks to read, which every replica derives identically.
    pub step_index: u32,
    /// A position in the list of that block's zones that pruning leaves.
    pub zone_index: u32,
    /// The row of that zone, once a program has proved slow.
    pub row_index: Option<u32>,
}

/// A page ends at the first zone boundary at which it has reached one of these limits, or with a slow program
/// inside a zone. It always advances.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PageOptions {
    /// The size of the output in memory.
    pub max_bytes: u64,
    pub max_group_count: u64,
    /// CPU time after the setup. Unless it is zero, a page gets at least three times the time of its setup. The limit on
    /// wall time is five times as much, but at most [`Self::MAX_WALL_TIME`] or this.
    pub max_duration: Duration,
    /// From `ResultMerger::get_top_k_bound`: rows that sort after it may be left out.
    pub top_k_bound: Option<TopKBound>,
    /// Skips the zones in which the same filter has matched nothing, and records more such zones.
    pub use_filter_cache: bool,
    /// Lets the node reorganize the container for this query, if no client does.
    pub allows_organizing: bool,
}

impl PageOptions {
    /// The longest wall time of a node's page. A long scan may use all of it as CPU time.
    pub const MAX_WALL_TIME: Duration = Duration::from_millis(50);
}

impl Default for PageOptions {
    fn default() -> Self {
        Self {
            max_bytes: 4 << 20,
            max_group_count: 1 << 16,
            max_duration: Duration::from_millis(10),
            top_k_bound: None,
            use_filter_cache: true,
            allows_organizing: false,
        }
    }
}

/// The first sort key (`_row_id` if there is none) of the k-th best row so far; `None` is null.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TopKBound(pub Option<Value>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanStatistics {
    /// The rows in the zones read, of data blocks and of indexes.
    pub rows_scanned: u64,
    /// The rows that passed the filter.
    pub rows_matched: u64,
    pub zones_read: u64,
    /// The zones skipped within the blocks read.
    pub zones_pruned: u64,
    /// The data blocks opened.
    pub blocks_read: u64,
    /// The data blocks that their statistics or an index excluded.
    pub blocks_pruned: u64,
    /// The secondary index blocks searched.
    pub secondary_indexes_used: u64,
    /// The covering index blocks searched.
    pub covering_indexes_used: u64,
}

impl AddAssign for ScanStatistics {
    fn add_assign(&mut self, other: Self) {
        self.rows_scanned += other.rows_scanned;
        self.rows_matched += other.rows_matched;
        self.zones_read += other.zones_read;
        self.zones_pruned += other.zones_pruned;
        self.blocks_read += other.blocks_read;
        self.blocks_pruned += other.blocks_pruned;
        self.secondary_indexes_used += other.secondary_indexes_used;
        self.covering_indexes_used += other.covering_indexes_used;
    }
}

/// What one operator of a query has yielded, and its own time on all threads, without that of its inputs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperatorMetrics {
    pub time: Duration,
    pub row_count: u64,
    pub byte_count: u64,
}

impl AddAssign for OperatorMetrics {
    fn add_assign(&mut self, other: Self) {
        self.time += other.time;
        self.row_count += other.row_count;
        self.byte_count += other.byte_count;
    }
}
