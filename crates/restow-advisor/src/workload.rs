//! The samples of a container's replicas, prepared for replay.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use restow_format::ValueSet;
use restow_types::{BlockId, ColumnId, QuerySample, QueryShape, RangeTest, Statistics, TableSchema};

pub(crate) fn convert_test(schema: &TableSchema, test: &RangeTest) -> Option<ValueSet> {
    ValueSet::from_ranges(&schema.get_column(test.column)?.column_type, test.ranges.iter().cloned()).ok()
}

/// Returns false for a query with several ranges and no equality, which an index seldom serves.
pub(crate) fn is_indexable(shape: &QueryShape) -> bool {
    shape.tests.len() == 1 || shape.tests.iter().any(RangeTest::is_equality)
}

#[derive(Clone)]
pub(crate) struct Query {
    pub shape: Arc<QueryShape>,
    /// The set of each of the shape's tests, and of the bound that its top-k reaches once that is known.
    pub sets: Vec<(ColumnId, ValueSet)>,
    /// The decayed number of queries that this one stands for.
    pub count: f64,
    /// Its importance for the design, which is `count` adjusted toward the current mix of queries.
    pub weight: f64,
    /// The ratio of the measured time of testing a row to the cost model's.
    pub test_cost_factor: f64,
    pub age: Duration,
    /// The greatest block id when the query read this container. `None` for a query of the table; see `pooling`.
    pub newest_block: Option<BlockId>,
    /// The mean of similar queries, in the whole container.
    pub matched_rows: f64,
}

impl Query {
    /// Shapes come from clients' plans, so this returns `None` for one that does not fit `schema`.
    pub fn new(schema: &TableSchema, shape: Arc<QueryShape>, count: f64, matched_rows: f64) -> Option<Self> {
        shape.columns.iter().try_for_each(|id| schema.get_column(*id).map(drop))?;
        let sets = shape.tests.iter().map(|test| Some((test.column, convert_test(schema, test)?)));
        Some(Self {
            sets: sets.collect::<Option<_>>()?,
            shape,
            count,
            weight: count,
            test_cost_factor: 1.0,
            age: Duration::ZERO,
            newest_block: None,
            matched_rows,
        })
    }

    /// Returns the columns that the query itself tests, which name its class.
    pub fn list_tested_columns(&self) -> Vec<ColumnId> {
        self.shape.tests.iter().map(|test| test.column).collect()
    }

    /// Returns how many ranges each range of the longest test stands for.
    pub fn get_range_factor(&self) -> f64 {
        let listed_count = self.shape.tests.iter().map(|test| test.ranges.len()).max().unwrap_or(0);
        (f64::from(self.shape.max_range_count) / listed_count.max(1) as f64).max(1.0)
    }

    /// Returns how many of `total_count` zones or blocks the whole query reads, if its listed ranges read `count`.
    pub fn extrapolate_count(&self, count: f64, total_count: f64) -> f64 {
        total_count * (1.0 - (1.0 - count / total_count.max(1.0)).max(0.0).powf(self.get_range_factor()))
    }

    pub fn add_test(&mut self, column: ColumnId, set: ValueSet) {
        match self.sets.iter_mut().find(|(id, _)| *id == column) {
            Some((_, existing)) => *existing = existing.to_intersection(&set),
            None => self.sets.push((column, set)),
        }
    }

    pub fn find_set(&self, column: ColumnId) -> Option<&ValueSet> {
        self.sets.iter().find(|(id, _)| *id == column).map(|(_, set)| set)
    }

    pub fn is_equality_on(&self, column: ColumnId) -> bool {
        self.shape.tests.iter().any(|test| test.column == column && test.is_equality())
    }

    /// A column that `statistics` lack holds only nulls.
    pub fn may_match(&self, statistics: &Statistics) -> bool {
        (self.sets.iter())
            .all(|(id, set)| statistics.get_column(*id).is_some_and(|bounds| set.overlaps_bounds(&bounds)))
    }

    /// Returns the number of columns read in every zone, and of those read only in zones with a match.
    pub fn count_columns(&self) -> (usize, usize) {
        match (self.sets.len(), self.shape.columns.len()) {
            (0, column_count) => (column_count, 0),
            (test_count, column_count) => (test_count, column_count.saturating_sub(test_count)),
        }
    }
}

/// Returns one query per first page that fits `schema`.
pub(crate) fn prepare_queries(schema: &TableSchema, samples: &[QuerySample]) -> Vec<Query> {
    let mut totals: HashMap<&QueryShape, (f64, f64)> = HashMap::new();
    for sample in samples {
        let (query_count, matched_rows) = totals.entry(&sample.query).or_default();
        *query_count += if sample.is_first_page { sample.weight } else { 0.0 };
        *matched_rows += sample.weight * sample.rows_matched as f64;
    }
    let prepare_query = |sample: &QuerySample| {
        let (query_count, matched_rows) = totals[&*sample.query];
        let query = Query::new(schema, sample.query.clone(), sample.weight, matched_rows / query_count)?;
        Some(Query { age: sample.age, newest_block: Some(sample.newest_block), ..query })
    };
    samples
        .iter()
        .filter(|sample| sample.is_first_page && sample.weight > 0.0)
        .filter_map(prepare_query)
        .collect()
}
