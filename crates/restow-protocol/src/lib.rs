//! Restow's messages and the transport that carries them.
//!
//! Every call is unary: a [`Request`] and its response, each with an optional raw payload that never passes
//! through serde. A node registers handlers on a [`Router`] and runs [`serve`]. Clients and nodes call through
//! a [`ConnectionPool`].

mod access;
mod cluster_file;
mod leader;
pub mod messages;
mod pool;
mod request;
mod router;
mod table_handle;
mod transport;

pub use access::{Access, Caller, ROOT_USER};
pub use cluster_file::{
    ClusterConfig, ClusterFile, NodeEntry, Token, read_json_file, write_private_json_file,
};
pub use pool::ConnectionPool;
pub use request::{CallError, Channel, HandlerError, Request};
pub use restow_state::directory::{Permissions, Right};
pub use router::{Authenticated, HandlerInput, Router};
pub use table_handle::TableHandle;
pub use transport::{Credentials, MAX_MESSAGE_BYTES, MAX_PAYLOAD_BYTES, ServerIdentity, serve};
