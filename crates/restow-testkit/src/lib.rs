//! Local process clusters and sample data for tests, benchmarks and the `restow` command.

mod process_cluster;
mod signals;
mod telemetry;

pub use process_cluster::{ClusterOptions, ProcessCluster};
pub use signals::run_until_signal;
pub use telemetry::{Reading, TelemetryGenerator, TelemetryOptions};
