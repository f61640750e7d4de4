//! The scan engine that nodes and clients share: prune, filter, project and aggregate.
//!
//! A [`ScanPlan`] is checked into a [`CompiledScan`]. [`CompiledScan::scan_page`] reads a bounded part of
//! some containers and returns cursors for the rest, and a [`ResultMerger`] turns the pages into the result.
//!
//! A page goes through `scanner` (targets), `access_path` (blocks and indexes), `block_scan` (zones),
//! `block_columns` (chunks) and `output`.

mod access_path;
mod aggregate;
mod block_columns;
mod block_scan;
mod cache;
mod columns;
mod compiled;
mod expression;
mod filter_cache;
mod function_input;
mod gather;
mod index_choice;
mod index_lookup;
mod interruption;
mod manifest_summary;
mod order;
mod output;
mod page;
mod partial_cache;
mod plan;
mod predicate;
mod query_shape;
mod read_ahead;
mod region;
mod row_builder;
mod scanner;
mod selectivity;
mod slow_programs;
mod spill;
mod summary;
mod zone;
mod zone_pruning;

pub use aggregate::{
    Accumulator, GroupTable, PartialGroups, PartitionMerger, StreamSchema, aggregate_frames, sort_by_bucket,
};
pub use cache::ScanCache;
pub use compiled::CompiledScan;
pub use expression::evaluate::compute_arithmetic;
pub use expression::function::{
    ArrayUse, FunctionCompiler, ScalarFunction, WorkBudget, install_function_compiler, is_work_limit_error,
};
pub use expression::lookup::{LookupColumn, LookupKeys, LookupTable};
pub use expression::{
    ArithmeticOperator, ComparisonOperator, Expression, MAX_EXPRESSION_DEPTH, NumericFunction,
};
pub use function_input::expand_codes;
pub use gather::{measure_longest_value, take_rows, take_values};
pub use interruption::{CancellationFlag, CancellationSource, LimitGuard};
pub use order::{canonicalize_floats, compare_arrays};
pub use output::ResultMerger;
pub use page::{ArrayTarget, Page, ScanTarget};
pub use plan::{
    Aggregate, AggregateFunction, GroupLimit, MAX_TOP_K_ROWS, ScanOutput, ScanPlan, SortField, SortKey, TopK,
    Unnest,
};
pub use region::{EARTH_RADIUS_M, MAX_VERTEX_COUNT, Point, PreparedRegion, Region};
pub use restow_format::DeletedRows;
pub use restow_types::{PageOptions, ScanCursor, ScanStatistics, Stripe, TopKBound};
pub use spill::{SpillBudget, SpillFile};
pub use summary::ScanSummary;
