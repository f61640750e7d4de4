//! Restow's storage node, with one module for each role.
//!
//! An append passes through `container::{staging, transfer, commit, publication}` and ends in `table_log`.
//! A query finds its table in `directory`, reads its version from `table_log`, and scans in `query`.

pub mod container;
mod directory;
mod global_index;
mod history;
mod node;
mod organize;
mod process;
mod query;
mod recovery;
mod repair;
mod replicas;
mod table_log;

pub use history::{QuarantinedContainer, read_quarantine};
pub use node::{Node, check_leadership, convert_consensus_error};
pub use organize::organizer::{OrganizerFactory, OrganizerResources, PurgeRunner};
pub use process::log_writer::LogWriter;
pub use process::memory::{read_machine_bytes, read_resident_bytes};
pub use process::server::{NodeOptions, get_network_thread_count, run_node};
pub use query::exchange_resources::{ExchangeRegistrar, ExchangeResources};
pub use restow_scheduler::shorten_time_slice;
