//! Tests of the scan engine through its public API, over blocks in memory.

mod batches;
mod cached_groups;
mod contract;
mod edge_values;
mod filter_cache;
mod fixture;
mod generator;
mod invalid_plans;
mod lookups;
mod model;
mod page_limits;
mod pruning;
mod ungrouped_rows;
mod widening;
