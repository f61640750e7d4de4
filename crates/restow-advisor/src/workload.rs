//! The samples of a container's replicas, prepared for replay.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use restow_format::ValueSet;
use restow_types::{BlockId, ColumnId, DataBlockInfo, QuerySample, QueryShape, RangeTest, TableSchema};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Origin {
    /// The query read this container, whose greatest block id was this one.
    Container(BlockId),
    /// The query read some container of the table; see `pooling`.
    Table,
}

pub(crate) fn convert_test(schema: &TableSchema, test: &RangeTest) -> Option<ValueSet> {
    ValueSet::from_ranges(&schema.get_column(test.column)?.column_type, test.ranges.iter().cloned()).ok()
}

/// Returns false for a query with several ranges and no equality, which an index seldom serves.
pub(crate) fn is_indexable(shape: &QueryShape) -> bool {
    shape.tests.len() == 1 || shape.tests.iter().any(RangeTest::is_equality)
}

pub(crate) struct Query {
    pub shape: Arc<QueryShape>,
    /// The set of each of the shape's tests.
    pub sets: Vec<(ColumnId, ValueSet)>,
    /// The decayed number of queries that this one stands for.
    pub count: f64,
    /// `count`, times the ratio of the measured time of such queries to the cost model's.
    pub weight: f64,
    pub age: Duration,
    pub origin: Origin,
    /// In the whole container.
    pub matched_rows: f64,
}

impl Query {
    /// Shapes come from clients' plans, so this returns `None` for one that does not fit `schema`.
    pub fn new(
        schema: &TableSchema,
        shape: Arc<QueryShape>,
        count: f64,
        origin: Origin,
        age: Duration,
        matched_rows: f64,
    ) -> Option<Self> {
        shape.columns.iter().try_for_each(|id| schema.get_column(*id).map(drop))?;
        let sets = shape.tests.iter().map(|test| Some((test.column, convert_test(schema, test)?)));
        Some(Self {
            sets: sets.collect::<Option<_>>()?,
            shape,
            count,
            weight: count,
            age,
            origin,
            matched_rows,
        })
    }

    pub fn get_newest_block(&self) -> Option<BlockId> {
        match self.origin {
            Origin::Container(block) => Some(block),
            Origin::Table => None,
        }
    }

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
        let origin = Origin::Container(sample.newest_block);
        Query::new(
            schema,
            sample.query.clone(),
            sample.weight,
            origin,
            sample.age,
            matched_rows / query_count,
        )
    };
    samples
        .iter()
        .filter(|sample| sample.is_first_page && sample.weight > 0.0)
        .filter_map(prepare_query)
        .collect()
}
