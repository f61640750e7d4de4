//! Reorganizations on a running cluster.

mod commands;
mod deadlines;
mod fixture;
mod herd;
mod hostile_client;
mod node_merges;
#[cfg(target_os = "linux")]
mod starvation;
