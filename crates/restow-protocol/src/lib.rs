//! The transport, authentication and routing of Restow's [`messages`].
//!
//! Every call is unary: a [`Request`] and its response, each with an optional raw payload that never passes
//! through serde. A node registers handlers on a [`Router`] and runs [`serve`]. Clients and nodes call through
//! a [`ConnectionPool`].

mod checksummed_file;
mod cluster_file;
mod congestion;
mod deletion_cache;
mod discovery;
mod failover;
mod leader;
mod leader_search;
mod node_settings;
pub mod page_payload;
mod peers;
mod pool;
mod probe;
mod remote_container;
mod router;
mod routing;
mod security;
mod table_handle;
mod transport;

pub use checksummed_file::{read_checksummed_file, write_checksummed_file};
pub use cluster_file::{
    ClusterConfig, ClusterFile, NodeEntry, get_log_marker_path, get_next_node_id, read_json_file,
    write_private_json_file,
};
pub use congestion::{Congestion, CountedScan};
pub use deletion_cache::DeletionCache;
pub use failover::{
    Attempt, Backoff, FailoverPolicy, Hedge, NodeLoad, NodeLoads, NodeOrder, ReplicaFailures, RetryState,
    SpareNode,
};
pub use node_settings::{LogFormat, NodeSettings};
pub use pool::ConnectionPool;
pub use remote_container::{ReadTimeout, RemoteBlockStore};
pub use restow_messages::{self as messages, Access, CallError, Channel, HandlerError, Request};
pub use restow_types::directory::{Permissions, Right};
pub use router::{Authenticated, HandlerInput, Router};
pub use security::{
    AccessSnapshot, Authenticator, AuthorityKey, Caller, TlsSettings, Token, create_crypto_provider,
};
pub use table_handle::{LocalReplica, TableHandle};
#[cfg(feature = "fuzzing")]
pub use transport::fuzzing;
pub use transport::{
    Credentials, Delegate, Delivery, HistoryFence, MAX_MESSAGE_BYTES, MAX_PAYLOAD_BYTES, ServerIdentity,
    Stream, is_connection_thread, serve,
};
