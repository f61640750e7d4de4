//! The cost model, in nanoseconds of CPU time. Only the ratios matter, so it holds on other hardware.
//!
//! journal/advisor.md says how each constant was measured.

use std::iter::Sum;
use std::ops::{Add, AddAssign, Mul};

use restow_format::DEFAULT_ZONE_ROWS;

/// Opening a block, and testing the bounds of its zones.
pub const BLOCK_NS: f64 = 2000.0;
/// Reading one column of one zone, apart from its values.
const CHUNK_NS: f64 = 500.0;
const VALUE_NS: f64 = 0.5;
/// Testing the Bloom filter of an index block.
pub const PROBE_NS: f64 = 300.0;

/// The costs of writing include the client's reading and sorting, the leader's verification, and three replicas.
const COMMIT_NS: f64 = 5e6;
const REWRITE_ROW_NS: f64 = 400.0;
const INDEX_ROW_NS: f64 = 190.0;
const WRITTEN_VALUE_NS: f64 = 45.0;
const WRITTEN_BYTE_NS: f64 = 10.0;

/// Returns the rows that a query scans in one container even with a good layout, as zones straddle its edges.
///
/// Only rows beyond these prompt a review, so an organized container is not examined again and again.
pub fn estimate_necessary_rows(matched_rows: f64) -> f64 {
    3.0 * matched_rows + matched_rows.min(1.0) * DEFAULT_ZONE_ROWS as f64
}

/// What one query does in some blocks.
#[derive(Clone, Copy, Debug, Default)]
pub struct Work {
    pub nanoseconds: f64,
    pub rows_scanned: f64,
}

impl Work {
    pub fn from_nanoseconds(nanoseconds: f64) -> Self {
        Self { nanoseconds, rows_scanned: 0.0 }
    }

    /// Reads `first_column_count` columns of each zone, and `other_column_count` more where a row matches.
    pub fn for_zones(
        zone_count: f64,
        row_count: f64,
        matched_rows: f64,
        (first_column_count, other_column_count): (usize, usize),
    ) -> Self {
        let matched_share = (matched_rows / zone_count.max(1.0)).min(1.0);
        let column_count = first_column_count as f64 + matched_share * other_column_count as f64;
        Self {
            nanoseconds: column_count * (zone_count * CHUNK_NS + row_count * VALUE_NS),
            rows_scanned: row_count,
        }
    }

    pub fn choose_cheaper(self, other: Self) -> Self {
        if other.nanoseconds < self.nanoseconds { other } else { self }
    }
}

impl Add for Work {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            nanoseconds: self.nanoseconds + other.nanoseconds,
            rows_scanned: self.rows_scanned + other.rows_scanned,
        }
    }
}

impl AddAssign for Work {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Mul<f64> for Work {
    type Output = Self;

    fn mul(self, factor: f64) -> Self {
        Self { nanoseconds: self.nanoseconds * factor, rows_scanned: self.rows_scanned * factor }
    }
}

impl Sum for Work {
    fn sum<I: Iterator<Item = Self>>(items: I) -> Self {
        items.fold(Self::default(), Add::add)
    }
}

/// Returns the cost per row of testing `column_count` columns in zones of the default size.
pub fn estimate_row_test_cost(column_count: usize) -> f64 {
    column_count as f64 * (VALUE_NS + CHUNK_NS / DEFAULT_ZONE_ROWS as f64)
}

pub fn estimate_commit_cost(write_ns: f64) -> f64 {
    COMMIT_NS + write_ns
}

pub fn estimate_rewrite_cost(row_count: f64, column_count: usize, byte_count: f64) -> f64 {
    row_count * (REWRITE_ROW_NS + column_count as f64 * WRITTEN_VALUE_NS) + byte_count * WRITTEN_BYTE_NS
}

/// `column_count` is that of the table's columns in the index.
pub fn estimate_index_cost(row_count: f64, column_count: usize, byte_count: f64) -> f64 {
    row_count * (INDEX_ROW_NS + column_count as f64 * WRITTEN_VALUE_NS) + byte_count * WRITTEN_BYTE_NS
}
