//! Local process clusters, faults, a history checker and sample data for tests, benchmarks and the `restow` command.

pub mod faults;
pub mod history;
mod process_cluster;
mod signals;
mod telemetry;

pub use process_cluster::{ClusterOptions, ProcessCluster};
pub use signals::run_until_signal;
pub use telemetry::{Reading, TelemetryGenerator, TelemetryOptions};
