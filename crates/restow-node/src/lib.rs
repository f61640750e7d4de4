//! Restow's storage node.

pub mod container;
mod data_directory;
mod directory;
mod disk;
mod node;
mod query;
mod replicas;
mod replicated;
mod server;
mod table_log;

pub use node::{Node, check_leadership, convert_consensus_error};
pub use server::{NodeOptions, run_node};
