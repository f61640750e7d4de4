//! The advisor's actions on global indexes.
//!
//! Nodes record the selective scans of containers (`fan_out`) and the load of each partition (`load`). An index
//! is designed (`design`, `tree`) once it would have saved its cost (`selection`), and `balance` then keeps its copies where the
//! load is. If they do not fit, `secondary_coverage` makes them shorter.

mod arrival;
mod balance;
mod design;
mod eviction;
mod excess_load;
mod fan_out;
mod load;
mod node_load;
mod secondary_coverage;
mod selection;
#[cfg(test)]
mod simulation;
mod tree;

pub use balance::{BalancePlan, Balancer, ClusterReport, FILLED_BUDGET_SHARE, IndexDemand, MIN_COPY_COUNT};
pub use design::{
    IndexDesign, TableSample, can_serve_query, choose_table_sample_split, design_index, order_by_copy_count,
    place_index,
};
pub use eviction::{IndexValue, choose_evictions, estimate_saved_seconds};
pub use fan_out::{FanOutPage, FanOutSummary};
pub use load::{PartitionLoad, QueryExample};
pub use secondary_coverage::{SecondaryCoveragePlanner, compute_secondary_share};
pub use selection::{
    IndexCandidate, choose_extension, count_covered_rows, find_first_container, is_worth_spreading,
    list_candidates, sum_classes,
};
pub use tree::{choose_isolating_split, choose_median_split};

use rand::Rng;

/// A smaller cluster has every container on every node, and gains nothing from a global index.
pub const MIN_INDEXED_NODE_COUNT: usize = 4;
/// The CPU time of a scan of one partition, and of each row that it returns.
const INDEX_SCAN_SECONDS: f64 = 100e-6;
const MATCH_SECONDS_PER_ROW: f64 = 10e-9;
/// The CPU time of one call at both ends, apart from its handler.
const CALL_SECONDS: f64 = 200e-6;
/// The least chance that a query replaces an example, so that the examples follow the workload.
const MIN_EXAMPLE_CHANCE: f64 = 1.0 / 64.0;
pub(crate) const MAX_EXAMPLE_COUNT: usize = 32;

/// Keeps `examples` a sample of the last `count` items. Calls `create_example` only if this one is taken.
pub(crate) fn sample_example<T>(
    examples: &mut Vec<T>,
    count: f64,
    random: &mut impl Rng,
    create_example: impl FnOnce() -> Option<T>,
) {
    if examples.len() < MAX_EXAMPLE_COUNT {
        examples.extend(create_example());
    } else if random.random::<f64>() < MIN_EXAMPLE_CHANCE.max(MAX_EXAMPLE_COUNT as f64 / count)
        && let Some(example) = create_example()
    {
        examples[random.random_range(0..MAX_EXAMPLE_COUNT)] = example;
    }
}
