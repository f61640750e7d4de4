//! Local process clusters and sample data for tests, benchmarks and the `restow` command.

mod process_cluster;
mod telemetry;

pub use process_cluster::{ClusterOptions, ProcessCluster};
pub use telemetry::{Reading, TelemetryGenerator, TelemetryOptions};
