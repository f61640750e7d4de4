//! The serializable description of a scan.

use restow_types::{Column, ColumnId};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Expression;
use crate::expression::compile::check_limit;

/// What to read from a table. [`crate::CompiledScan::new`] validates it.
#[derive(Clone, Debug, PartialEq)]
pub struct ScanPlan {
    /// The stored columns that the plan refers to. `_row_id` need not be listed.
    pub columns: Vec<Column>,
    /// Keeps the rows for which it is true.
    ///
    /// The operands of `AND` or `OR` are evaluated by stage: those that cannot fail, those that can only overflow, the
    /// other fallible ones, and program calls. Within a stage they keep their order. Each is evaluated only on the
    /// rows that the earlier ones leave undecided, so the layout does not determine whether a scan fails.
    pub filter: Option<Expression>,
    pub output: ScanOutput,
    /// `false` reads every zone of every data block, and uses no statistics and no index.
    pub use_pruning: bool,
}

/// A plan takes up to 40 times its serialized size in memory, so that size is checked before decoding.
pub(crate) const MAX_PLAN_BYTES: usize = 4 << 20;

impl ScanPlan {
    fn get_fields(&self) -> impl Serialize {
        (&self.columns, &self.filter, &self.output, self.use_pruning)
    }

    pub(crate) fn measure_fields(&self) -> usize {
        restow_types::measure_serialized(&self.get_fields())
    }

    /// Returns true if compiling each operation, and evaluating it on a row, take about as long as a comparison.
    pub fn has_only_cheap_operations(&self) -> bool {
        let is_output_cheap = match &self.output {
            ScanOutput::Rows { top_k, .. } => {
                top_k.iter().flat_map(|top_k| &top_k.sort_keys).all(|key| is_cheap(&key.expression))
            }
            ScanOutput::Aggregates { unnest: Some(_), .. } => false,
            ScanOutput::Aggregates { group_keys, aggregates, .. } => {
                group_keys.iter().chain(aggregates.iter().flat_map(|it| &it.argument)).all(is_cheap)
            }
        };
        is_output_cheap && self.filter.iter().all(is_cheap)
    }
}

fn is_cheap(expression: &Expression) -> bool {
    use Expression::{Call, Compare, InRegion, Like, Lookup, Program};
    match expression {
        Like { .. } | InRegion { .. } | Program { .. } | Call { .. } | Lookup { .. } => false,
        Compare { left, right, .. } => is_cheap(left) && is_cheap(right),
        _ => expression.list_operands().into_iter().all(is_cheap),
    }
}

impl Serialize for ScanPlan {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&restow_types::serialize(&self.get_fields()))
    }
}

impl<'de> Deserialize<'de> for ScanPlan {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?;
        let fields =
            check_limit("bytes", bytes.len(), MAX_PLAN_BYTES).and_then(|()| restow_types::deserialize(bytes));
        let (columns, filter, output, use_pruning) = fields.map_err(serde::de::Error::custom)?;
        Ok(Self { columns, filter, output, use_pruning })
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ScanOutput {
    /// The columns in `projection`, which may be empty. Without `top_k`, the rows are in no defined order.
    Rows { projection: Vec<ColumnId>, top_k: Option<TopK> },
    /// One row per group: the keys, then the aggregates. Without keys there is exactly one row. Without `limit`, the
    /// rows are in no defined order.
    Aggregates {
        group_keys: Vec<Expression>,
        aggregates: Vec<Aggregate>,
        limit: Option<Box<GroupLimit>>,
        unnest: Option<Box<Unnest>>,
    },
}

/// Replaces each input row of an aggregation by one row for each element of its array.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Unnest {
    pub column: ColumnId,
    /// Keeps the new rows for which it is true.
    pub filter: Option<Expression>,
}

impl Unnest {
    /// The new rows have this column too.
    pub const ELEMENT: ColumnId = ColumnId(1 << 29);
    /// The index of the element in its array, as a `UInt32`.
    pub const ELEMENT_INDEX: ColumnId = ColumnId(Self::ELEMENT.0 + 1);
}

/// The first `row_count` groups in the order of `sort_fields`, sorted. The fields must leave no ties.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GroupLimit {
    pub sort_fields: Vec<SortField>,
    /// At most [`MAX_TOP_K_ROWS`].
    pub row_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SortField {
    /// The index of a column.
    pub index: usize,
    pub descending: bool,
    pub nulls_first: bool,
}

/// The first `row_count` rows in the order of `sort_keys` and then of `_row_id`, sorted.
/// A `LIMIT` without `ORDER BY` has no sort keys.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TopK {
    pub sort_keys: Vec<SortKey>,
    /// At most [`MAX_TOP_K_ROWS`].
    pub row_count: u64,
}

/// The greatest [`TopK::row_count`].
pub const MAX_TOP_K_ROWS: u64 = 1 << 20;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SortKey {
    pub expression: Expression,
    pub descending: bool,
    pub nulls_first: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Aggregate {
    pub function: AggregateFunction,
    /// `None` is valid only for `count(*)`.
    pub argument: Option<Expression>,
}

/// See [`crate::Accumulator::get_result_type`] for the result types.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum AggregateFunction {
    Count,
    Sum,
    Min,
    Max,
    Avg,
    CountDistinct,
    /// Of `Float64` values.
    Variance {
        is_sample: bool,
    },
    /// Of `Float64` values.
    StandardDeviation {
        is_sample: bool,
    },
}

/// The name in SQL.
impl std::fmt::Display for AggregateFunction {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::Count => "count",
            Self::Sum => "sum",
            Self::Min => "min",
            Self::Max => "max",
            Self::Avg => "avg",
            Self::CountDistinct => "count_distinct",
            Self::Variance { is_sample: true } => "var_samp",
            Self::Variance { is_sample: false } => "var_pop",
            Self::StandardDeviation { is_sample: true } => "stddev_samp",
            Self::StandardDeviation { is_sample: false } => "stddev_pop",
        })
    }
}
