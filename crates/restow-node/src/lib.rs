//! Restow's storage node.

pub mod container;
mod node;

pub use node::{Node, check_leadership, convert_consensus_error};
