//! What nodes record about queries, and the layouts that are learned from those records.

use std::collections::BTreeSet;
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    BlockId, ColumnId, ContainerId, ContainerVersion, Error, IndexDefinition, Result, TableSchema, Value,
    serialize,
};

/// The limit of [`KdTreeLayout::columns`].
pub const MAX_KD_TREE_COLUMNS: usize = 6;
/// The limit of the serialized size of a [`TableLayout`], which every client of the table receives.
pub const MAX_LAYOUT_BYTES: usize = 32 << 10;
const MAX_LAYOUT_INDEXES: usize = 8;
const KD_TREE_ZONE_ROWS: std::ops::RangeInclusive<u32> = 1024..=4096;

/// A test that one column is non-null and in one of `ranges`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RangeTest {
    pub column: ColumnId,
    pub ranges: Vec<(Bound<Value>, Bound<Value>)>,
}

impl RangeTest {
    /// Returns true for an equality or an `IN` list.
    pub fn is_equality(&self) -> bool {
        self.ranges.iter().all(|(start, end)| matches!(start, Bound::Included(_)) && start == end)
    }
}

/// The part of a scan that a layout can make faster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct QueryShape {
    /// Every matching row passes all of these. There is at most one for each column.
    pub tests: Vec<RangeTest>,
    /// The stored columns that the scan reads, sorted.
    pub columns: Vec<ColumnId>,
    /// The number of ranges of the longest test. A long list is represented in `tests` by an even sample.
    pub max_range_count: u32,
    pub top_k: Option<TopKShape>,
}

/// `ORDER BY column LIMIT row_count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TopKShape {
    pub column: ColumnId,
    pub is_descending: bool,
    pub row_count: u64,
}

/// One page of a scan of one container, which stands for `weight` such pages.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct QuerySample {
    pub query: Arc<QueryShape>,
    pub weight: f64,
    pub age: Duration,
    /// Each scan of a container has one first page, so these count the queries.
    pub is_first_page: bool,
    pub version: ContainerVersion,
    /// The greatest block id of `version`. A block with a greater id was written after the query.
    pub newest_block: BlockId,
    pub rows_scanned: u64,
    pub rows_matched: u64,
}

/// The queries that test the same columns, on all of a table's containers that one node has served.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct QueryClass {
    pub columns: Vec<ColumnId>,
    /// The mean number of queries per container, weighted by the containers' rows.
    pub query_count: f64,
    /// The same with a half-life of seconds, which shows the current mix of classes.
    pub recent_query_count: f64,
    /// The matches of all these queries, divided by the containers' rows.
    pub matches_per_row: f64,
    /// The rows and the CPU time of the pages that did little but test these columns.
    pub timed_rows: f64,
    pub timed_nanoseconds: f64,
    pub examples: Vec<Arc<QueryShape>>,
}

/// What replicas have recorded about one container, and about its table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Workload {
    pub samples: Vec<QuerySample>,
    pub classes: Vec<QueryClass>,
    /// The decayed number of the container's rows that organizers have rewritten.
    pub rewritten_rows: f64,
}

/// What makes a container due for its next review, apart from the scan time that it wastes itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReviewTrigger {
    #[default]
    None,
    /// More queries on the table's other containers.
    TableProgress,
    /// The review left a change for later.
    Immediate,
}

/// What an organizer tells each replica at the end of a review.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReviewResult {
    pub has_committed: bool,
    pub rewritten_rows: u64,
    pub trigger: ReviewTrigger,
    /// The CPU time that queries on one replica should waste before the next review, if a change is waiting.
    pub due_waste: Option<Duration>,
    /// Why the review or its change failed. A conflict is no failure.
    pub failure: Option<Error>,
}

/// A recipe for ordering any rows of a table: split them in two, again and again, wherever queries like
/// `predicates` would skip the most rows.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KdTreeLayout {
    pub columns: Vec<ColumnId>,
    pub zone_rows: u32,
    pub predicates: Vec<WeightedPredicate>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WeightedPredicate {
    /// Relative to the other predicates.
    pub weight: u32,
    pub tests: Vec<RangeTest>,
}

/// The layout that new rows of a table get. No answer depends on it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TableLayout {
    /// Leaders index the appends from this container and row offset on.
    pub first_row: (ContainerId, u64),
    pub kd_tree: Option<KdTreeLayout>,
    pub indexes: Vec<IndexDefinition>,
    /// While the table's indexes exceed this percentage of its data, new rows get no covering index.
    pub max_index_percent: u32,
}

impl KdTreeLayout {
    /// Returns `None` if `schema` has dropped all its columns.
    pub fn without_dropped_columns(&self, schema: &TableSchema) -> Option<Self> {
        let mut layout = self.clone();
        layout.columns.retain(|id| !schema.is_dropped(*id));
        layout.retain_tests(|test| !schema.is_dropped(test.column));
        (!layout.columns.is_empty()).then_some(layout)
    }

    /// Also removes the predicates that lose their last test.
    pub fn retain_tests(&mut self, mut is_kept: impl FnMut(&mut RangeTest) -> bool) {
        self.predicates.retain_mut(|predicate| {
            let was_empty = predicate.tests.is_empty();
            predicate.tests.retain_mut(&mut is_kept);
            was_empty || !predicate.tests.is_empty()
        });
    }

    /// Returns whether both cut by the same columns, in any order.
    pub fn has_same_columns(&self, other: &Self) -> bool {
        self.columns.len() == other.columns.len() && self.columns.iter().all(|id| other.columns.contains(id))
    }

    pub fn validate(&self, schema: &TableSchema) -> Result<()> {
        if !(1..=MAX_KD_TREE_COLUMNS).contains(&self.columns.len())
            || !KD_TREE_ZONE_ROWS.contains(&self.zone_rows)
        {
            return Err(Error::invalid_input(format!(
                "the layout has {} columns and zone_rows {}; use 1 to {MAX_KD_TREE_COLUMNS} columns, and zone_rows in \
                 {KD_TREE_ZONE_ROWS:?}",
                self.columns.len(),
                self.zone_rows
            )));
        }
        check_columns(schema, &self.columns)
    }
}

impl TableLayout {
    pub fn without_dropped_columns(&self, schema: &TableSchema) -> Self {
        if schema.dropped_columns.is_empty() {
            return self.clone();
        }
        let mut indexes = Vec::new();
        for definition in self.indexes.iter().filter_map(|it| it.without_dropped_columns(schema)) {
            if !indexes.contains(&definition) {
                indexes.push(definition);
            }
        }
        let kd_tree = self.kd_tree.as_ref().and_then(|kd_tree| kd_tree.without_dropped_columns(schema));
        Self { kd_tree, indexes, ..*self }
    }

    /// Returns what a caller without the organizer right is sent. It names every field, so that a new one is
    /// not sent by omission.
    pub fn without_query_constants(&self) -> Self {
        Self {
            first_row: self.first_row,
            kd_tree: None,
            indexes: self.indexes.clone(),
            max_index_percent: self.max_index_percent,
        }
    }

    /// Returns a secondary index on the key of each index.
    pub fn list_secondary_indexes(&self) -> Vec<IndexDefinition> {
        let convert_definition = |definition: &IndexDefinition| match definition {
            IndexDefinition::Covering { key, .. } => IndexDefinition::Secondary { key: *key },
            definition => definition.clone(),
        };
        BTreeSet::from_iter(self.indexes.iter().map(convert_definition)).into_iter().collect()
    }

    pub fn check_size(&self) -> Result<()> {
        let byte_count = serialize(self).len();
        if byte_count > MAX_LAYOUT_BYTES || self.indexes.len() > MAX_LAYOUT_INDEXES {
            return Err(Error::invalid_input(format!(
                "the layout has {byte_count} bytes and {} indexes; the limits are {MAX_LAYOUT_BYTES} and \
                 {MAX_LAYOUT_INDEXES}",
                self.indexes.len()
            )));
        }
        Ok(())
    }

    pub fn validate(&self, schema: &TableSchema) -> Result<()> {
        self.check_size()?;
        self.kd_tree.iter().try_for_each(|kd_tree| kd_tree.validate(schema))?;
        self.indexes.iter().try_for_each(|definition| match definition {
            IndexDefinition::Hash { key }
                if !schema.get_column(*key).is_some_and(|it| it.column_type.has_bytes()) =>
            {
                Err(Error::invalid_input(format!(
                    "the key {key} of a hash index is not a string or binary column"
                )))
            }
            IndexDefinition::Secondary { key } | IndexDefinition::Hash { key } => {
                check_columns(schema, &[*key])
            }
            IndexDefinition::Covering { key, included } => {
                check_columns(schema, &[&[*key], &included[..]].concat())
            }
            IndexDefinition::QuadTree { .. } => {
                Err(Error::invalid_input("a layout takes only secondary and covering indexes"))
            }
        })
    }
}

fn check_columns(schema: &TableSchema, columns: &[ColumnId]) -> Result<()> {
    let is_invalid = |(position, id): &(usize, &ColumnId)| {
        schema.get_column(**id).is_none() || columns[..*position].contains(id)
    };
    match columns.iter().enumerate().find(is_invalid) {
        Some((_, id)) => Err(Error::invalid_input(format!(
            "the layout names column id {id}, which is repeated or is not a stored column of the table"
        ))),
        None => Ok(()),
    }
}
