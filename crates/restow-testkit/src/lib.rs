//! Local process clusters and sample data for tests, benchmarks and the `restow` command.

mod process_cluster;

pub use process_cluster::{ClusterOptions, ProcessCluster};
