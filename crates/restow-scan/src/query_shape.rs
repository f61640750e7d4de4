//! Describes a scan for the workload summary, in bounded space.

use std::ops::Bound;

use restow_format::{MAX_BOUND_BYTES, ValueRange};
use restow_types::{ColumnId, QueryShape, RangeTest, Value};

use crate::CompiledScan;
use crate::predicate::{ColumnTest, Predicate};

const MAX_TEST_COUNT: usize = 8;
/// A test with more ranges is described by an even sample of them.
const MAX_RANGE_COUNT: usize = 16;

impl CompiledScan {
    /// Returns false for a scan that ignores the layout.
    pub fn uses_pruning(&self) -> bool {
        self.use_pruning
    }

    pub fn describe_query(&self) -> QueryShape {
        let tests = self.iter_prunable_tests().take(MAX_TEST_COUNT).map(describe_test).collect();
        let mut columns = self.read_columns.ids.clone();
        columns.retain(|column| *column != ColumnId::ROW_ID);
        columns.sort_unstable();
        let range_counts = self.iter_prunable_tests().map(|test| test.set.get_ranges().len() as u32);
        let top_k = self.get_prunable_top_k().map(|top_k| top_k.describe_order());
        QueryShape { tests, columns, max_range_count: range_counts.max().unwrap_or(0), top_k }
    }

    /// Returns the columns of the tests in [`Self::describe_query`]. Without any, no layout lets the scan skip rows.
    pub fn list_tested_columns(&self) -> Vec<ColumnId> {
        self.iter_prunable_tests().take(MAX_TEST_COUNT).map(|test| test.column).collect()
    }

    /// Returns the sorted ranges in which every matching row has its value of `column`, if the scan may prune by them.
    pub fn find_column_ranges(&self, column: ColumnId) -> Option<&[ValueRange]> {
        let test = self.iter_prunable_tests().find(|test| test.column == column && self.use_pruning);
        test.map(|test| test.set.get_ranges())
    }

    /// Returns false only if no row can match, given that `may_overlap` is false only for a column and ranges in which
    /// no row has its value. Unlike [`Self::find_column_ranges`], it keeps the terms of an `OR` apart.
    pub fn may_match_disjunctions(&self, may_overlap: impl Fn(ColumnId, &[ValueRange]) -> bool) -> bool {
        let evaluate_test =
            |test: &ColumnTest| test.matches_null || may_overlap(test.column, test.set.get_ranges());
        let mut disjunctions = self.predicates.iter().filter(|predicate| predicate.as_test().is_none());
        !self.use_pruning || disjunctions.all(|predicate| predicate.combine_verdicts(&evaluate_test))
    }

    /// Returns the columns of the filter and the output.
    pub fn get_read_columns(&self) -> &[ColumnId] {
        &self.read_columns.ids
    }

    /// Returns true if the filter has more than tests of columns against constants.
    pub fn has_residual_filter(&self) -> bool {
        !self.residual.is_empty()
    }

    fn iter_prunable_tests(&self) -> impl Iterator<Item = &ColumnTest> {
        let tests = self.predicates.iter().filter_map(Predicate::as_test);
        tests.filter(|test| !test.matches_null && test.column != ColumnId::ROW_ID)
    }
}

fn describe_test(test: &ColumnTest) -> RangeTest {
    let ranges = test.set.get_ranges();
    let sample = ranges.iter().step_by(ranges.len().div_ceil(MAX_RANGE_COUNT).max(1));
    let ranges = sample.map(|(start, end)| (truncate_bound(start), truncate_bound(end))).collect();
    RangeTest { column: test.column, ranges }
}

/// Zone bounds are truncated to the same length, so longer constants prune no better.
fn truncate_bound(bound: &Bound<Value>) -> Bound<Value> {
    bound.as_ref().map(|value| match value {
        Value::Bytes(bytes) => Value::Bytes(bytes[..bytes.len().min(MAX_BOUND_BYTES)].to_vec()),
        value => value.clone(),
    })
}
