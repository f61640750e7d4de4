//! The fixed costs of nodes, containers and the directory. docs/benchmarks.md has the results.

mod append_ids;
mod full_container;
mod full_partition;
mod idle_node;
pub(crate) mod process;
mod simulated_cluster;
mod simulation;

pub use append_ids::AppendSimulator;
use restow_types::Result;

#[derive(Clone, Debug, clap::Subcommand)]
pub enum Command {
    /// Run the directory, the repair planner and a table log of a large cluster in one process, without I/O
    Simulate(simulation::Options),
    /// Measure the CPU use of idle nodes with many replicas, and the time of a restart
    IdleNode(idle_node::Options),
    /// Measure the memory, the start and the repair of one large container
    FullContainer(full_container::Options),
    /// Measure the queries, the start and the copy of partitions that have as many blocks as those of a full node
    FullPartition(full_partition::Options),
    /// Measure appends, seals, memory and repair with millions of append ids in the retry period
    AppendIds(append_ids::Options),
}

/// Returns the lines of the report.
pub async fn run_benchmark(command: Command) -> Result<Vec<String>> {
    match command {
        Command::Simulate(options) => tokio::task::block_in_place(|| simulation::run_simulation(&options)),
        Command::IdleNode(options) => idle_node::run_benchmark(options).await,
        Command::AppendIds(options) => append_ids::run_benchmark(options).await,
        Command::FullContainer(options) => full_container::run_benchmark(options).await,
        Command::FullPartition(options) => full_partition::run_benchmark(options).await,
    }
}

/// Formats the median and the maximum.
fn format_spread(values: impl IntoIterator<Item = f64>, precision: usize) -> String {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    let get_value = |index: usize| values.get(index).copied().unwrap_or_default();
    let median = get_value(values.len() / 2);
    let max = get_value(values.len().saturating_sub(1));
    format!("median {median:.precision$}, max {max:.precision$}")
}
