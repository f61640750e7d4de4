//! The process around the services: its start, data directory, disk, memory, log, metrics and HTTP endpoints.

pub(crate) mod data_directory;
pub(crate) mod disk;
mod http;
pub(crate) mod kernel_stalls;
pub(crate) mod log_writer;
pub(crate) mod memory;
pub(crate) mod metrics;
pub(crate) mod server;
