//! The samples of a container's replicas, prepared for replay.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use restow_format::ValueSet;
use restow_types::{BlockId, ColumnId, DataBlockInfo, QuerySample, QueryShape, TableSchema};

pub(crate) struct Query {
    pub shape: Arc<QueryShape>,
    /// The set of each of the shape's tests.
    pub sets: Vec<(ColumnId, ValueSet)>,
    /// The decayed number of queries that this one stands for.
    pub weight: f64,
    pub age: Duration,
    pub newest_block: BlockId,
    /// In the whole container.
    pub matched_rows: f64,
}

impl Query {
    pub fn find_set(&self, column: ColumnId) -> Option<&ValueSet> {
        self.sets.iter().find(|(id, _)| *id == column).map(|(_, set)| set)
    }

    pub fn is_equality_on(&self, column: ColumnId) -> bool {
        self.shape.tests.iter().any(|test| test.column == column && test.is_equality())
    }

    pub fn may_match_block(&self, block: &DataBlockInfo) -> bool {
        (self.sets.iter()).all(|(id, set)| {
            block.statistics.get_column(*id).is_some_and(|bounds| set.overlaps_bounds(bounds))
        })
    }

    /// Returns the number of columns read in every zone, and of those read only in zones with a match.
    pub fn count_columns(&self) -> (usize, usize) {
        match (self.sets.len(), self.shape.columns.len()) {
            (0, column_count) => (column_count, 0),
            (test_count, column_count) => (test_count, column_count.saturating_sub(test_count)),
        }
    }
}

/// Returns one query per first page. Samples come from clients' plans, so any that do not fit `schema` are left
/// out.
pub(crate) fn prepare_queries(schema: &TableSchema, samples: &[QuerySample]) -> Vec<Query> {
    let mut totals: HashMap<&QueryShape, (f64, f64)> = HashMap::new();
    for sample in samples {
        let (query_count, matched_rows) = totals.entry(&sample.query).or_default();
        *query_count += if sample.is_first_page { sample.weight } else { 0.0 };
        *matched_rows += sample.weight * sample.rows_matched as f64;
    }
    let prepare_query = |sample: &QuerySample| {
        sample.query.columns.iter().try_for_each(|id| schema.get_column(*id).map(drop))?;
        let sets = sample.query.tests.iter().map(|test| {
            let column_type = &schema.get_column(test.column)?.column_type;
            Some((test.column, ValueSet::from_ranges(column_type, test.ranges.iter().cloned()).ok()?))
        });
        let (query_count, matched_rows) = totals[&*sample.query];
        Some(Query {
            shape: sample.query.clone(),
            sets: sets.collect::<Option<_>>()?,
            weight: sample.weight,
            age: sample.age,
            newest_block: sample.newest_block,
            matched_rows: matched_rows / query_count,
        })
    };
    samples
        .iter()
        .filter(|sample| sample.is_first_page && sample.weight > 0.0)
        .filter_map(prepare_query)
        .collect()
}
