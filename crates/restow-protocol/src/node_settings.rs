//! The optional settings in `nodes.json`. A node reads them when it starts. docs/deployment.md lists them.

use std::net::IpAddr;
use std::path::PathBuf;

use bytesize::ByteSize;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NodeSettings {
    /// For a node whose entry has no `data_dir`.
    pub data_dir: PathBuf,
    /// The interface to bind, with the port of the node's address. `None` binds that address itself.
    pub listen_ip: Option<IpAddr>,
    pub log_format: LogFormat,
    /// In the syntax of `tracing_subscriber::EnvFilter`.
    pub log_filter: String,
    /// Over all the containers that one node leads. Cluster admins are exempt from this and the next.
    pub max_uploads_per_user: u64,
    /// The blocks of a user's open uploads.
    pub max_upload_bytes_per_user: u64,
    /// A node that has not confirmed its tokens with the directory for this long accepts only root's token.
    pub isolation_timeout_seconds: u64,
    /// The new table of a `CREATE TABLE ... AS` is discarded once its client has been unresponsive for this long.
    pub staged_table_timeout_seconds: u64,
    /// A node that has not answered for this long, or for the repair delay if that is shorter, leaves the table logs and
    /// the directory until it returns.
    pub voter_timeout_seconds: u64,
    /// `None` derives it from the machine; see docs/overload.md.
    pub memory_limit: Option<ByteSize>,
    /// The size of each pool of scan threads. `None` derives it from the cores.
    pub scan_threads: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LogFormat {
    Text,
    /// One object per line.
    Json,
}

impl Default for NodeSettings {
    fn default() -> Self {
        Self {
            data_dir: "/var/lib/restow".into(),
            listen_ip: None,
            log_format: LogFormat::Text,
            log_filter: "warn,restow=info".to_owned(),
            max_uploads_per_user: 1024,
            max_upload_bytes_per_user: 64 << 30,
            isolation_timeout_seconds: 180,
            staged_table_timeout_seconds: 60,
            voter_timeout_seconds: 10,
            memory_limit: None,
            scan_threads: None,
        }
    }
}
