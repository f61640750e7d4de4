//! The scan engine that nodes and clients share: prune, filter, project and aggregate.

mod aggregate;
mod expression;
mod order;
mod page;
mod plan;

pub use aggregate::Accumulator;
pub use expression::{
    ArithmeticOperator, ComparisonOperator, Expression, MAX_EXPRESSION_DEPTH, NumericFunction,
};
pub use order::{canonicalize_floats, compare_arrays};
pub use page::{Page, PageOptions, ScanCursor, ScanStatistics, Stripe, TopKBound};
pub use plan::{Aggregate, AggregateFunction, MAX_TOP_K_ROWS, ScanOutput, ScanPlan, SortKey, TopK};
