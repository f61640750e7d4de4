//! The requests that nodes serve, one file per service.

pub mod append_stages;
pub mod change;
pub mod container;
pub mod directory;
pub mod exchange;
pub mod global_index;
pub mod history;
pub mod index_feed;
pub mod index_shuffle;
pub mod index_verification;
pub mod node;
pub mod placement;
pub mod purge;
pub mod query;
pub mod recovery;
mod request;
pub mod streams;
pub mod table;
pub mod token;
pub mod view;
pub mod workload;

pub use request::{Access, CallError, Channel, HandlerError, Request, compute_method_id};
use restow_types::directory::{Permissions, Right};
