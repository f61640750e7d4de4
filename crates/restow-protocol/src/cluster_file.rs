//! The files that tell clients and nodes where the nodes are and how to authenticate.

use std::collections::{BTreeMap, HashSet};
use std::fmt;
use std::io::Write;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::time::Duration;

use restow_types::{ContentHash, Error, NodeId, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{AuthorityKey, NodeSettings, TlsSettings, Token};

/// Returns the file in shared memory that shows a restarted node whether its disk is current.
pub fn get_log_marker_path(cluster_id: &str, node: NodeId) -> PathBuf {
    format!("/dev/shm/{}-{node}.restow-marker", ContentHash::compute(cluster_id.as_bytes())).into()
}

/// `cluster.json`, for clients.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterFile {
    pub token: Token,
    #[serde(flatten)]
    pub tls: TlsSettings,
    pub nodes: Vec<NodeEntry>,
    /// Where it was read from. A client looks there for new nodes when no known node answers.
    #[serde(skip)]
    pub path: Option<PathBuf>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeEntry {
    /// Greater than 0.
    pub id: NodeId,
    pub name: String,
    /// `host:port`.
    pub address: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rack: Option<String>,
    /// Marks a node that was added after the cluster was created. The others are its founders.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub joined: bool,
    /// `restow cluster up` records this and the following fields for operators. Clients ignore them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub data_dir: Option<PathBuf>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pid: Option<u32>,
    /// The argument list that starts the node again.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub command: Vec<String>,
}

impl NodeEntry {
    /// Returns the host, without the brackets of an IPv6 address, and the port.
    pub fn split_address(&self) -> Result<(&str, u16)> {
        match self.address.rsplit_once(':').map(|(host, port)| (host, port.parse())) {
            Some((host, Ok(port))) if !host.is_empty() => Ok((host.trim_matches(['[', ']']), port)),
            _ => Err(Error::invalid_input(format!("address {:?} is not HOST:PORT", self.address))),
        }
    }
}

impl ClusterFile {
    /// Creates a file without a certificate authority, which reaches only loopback addresses.
    pub fn new(token: Token, nodes: Vec<NodeEntry>) -> Self {
        Self { token, tls: TlsSettings::default(), nodes, path: None }
    }

    /// Returns the file of another user, without the fields for operators. A gateway acts for each of its
    /// callers with a client of such a file, which shares no connection or cache with the others.
    pub fn with_token(&self, token: Token) -> Self {
        let strip_entry =
            |node: &NodeEntry| NodeEntry { data_dir: None, pid: None, command: Vec::new(), ..node.clone() };
        Self { token, nodes: self.nodes.iter().map(strip_entry).collect(), ..self.clone() }
    }

    pub fn read(path: &Path) -> Result<Self> {
        if path.try_exists().is_ok_and(|exists| !exists) {
            return Err(Error::invalid_input(format!(
                "the cluster file {} does not exist; name one with --cluster or RESTOW_CLUSTER, or start a local \
                 cluster with `restow cluster up --data-dir restow-data`",
                path.display()
            )));
        }
        let file: Self = read_json_file(path)?;
        file.validate().map_err(|error| error.with_context(path.display()))?;
        Ok(Self { path: std::path::absolute(path).ok(), ..file })
    }

    pub fn validate(&self) -> Result<()> {
        if self.nodes.is_empty() {
            return Err(Error::invalid_input("\"nodes\" is empty; list every node of the cluster"));
        }
        let mut ids = HashSet::new();
        let mut names = HashSet::new();
        match self
            .nodes
            .iter()
            .find(|node| node.id.0 == 0 || !ids.insert(node.id) || !names.insert(&node.name))
        {
            Some(node) => Err(Error::invalid_input(format!(
                "node {:?} with id {} needs a unique name and a unique id greater than 0",
                node.name, node.id
            ))),
            None => Ok(()),
        }
    }

    pub fn iter_founders(&self) -> impl Iterator<Item = &NodeEntry> {
        self.nodes.iter().filter(|node| !node.joined)
    }

    /// Returns the rack of each founder. The directory's first state derives from it, so it must never change.
    pub fn get_founder_racks(&self) -> BTreeMap<NodeId, Option<String>> {
        self.iter_founders().map(|node| (node.id, node.rack.clone())).collect()
    }

    pub fn hash_founders(&self) -> ContentHash {
        ContentHash::compute(&restow_types::serialize(&self.get_founder_racks()))
    }
}

/// Returns the id for a node that joins. `nodes` must include the removed ones, because ids are never reused.
pub fn get_next_node_id(nodes: &[NodeEntry]) -> NodeId {
    NodeId(nodes.iter().map(|node| node.id.0).max().unwrap_or(0).saturating_add(1))
}

/// `nodes.json`, the same on every node. Clients must not read it, because it holds `node_token` and `ca_key`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClusterConfig {
    /// Recorded in each data directory, so that a node rejects the data of another cluster.
    pub cluster_id: String,
    /// Whether the cluster has ever served. Its nodes then never found a new one, even if every disk is empty.
    #[serde(default)]
    pub is_initialized: bool,
    pub node_token: Token,
    pub ca_key: AuthorityKey,
    /// How long a replaced version stays readable (invariant I9).
    #[serde(default = "get_default_version_retention", with = "human_duration")]
    pub version_retention: Duration,
    /// How long deleted rows stay readable in earlier versions. Nodes start to purge them within twice this time.
    #[serde(default = "get_default_purge_delay", with = "human_duration")]
    pub purge_delay: Duration,
    /// How often each node reads all its stored bytes to find corruption.
    #[serde(default = "get_default_scrub_interval", with = "human_duration")]
    pub scrub_interval: Duration,
    /// Turns off the nodes' own merging of small blocks, and their organizing.
    #[serde(default)]
    pub no_merge: bool,
    /// How long a node is unresponsive before its replicas are rebuilt on other nodes.
    #[serde(default = "get_default_repair_delay", with = "human_duration")]
    pub repair_delay: Duration,
    /// The rate at which one node copies blocks for replicas that it is rebuilding or taking over.
    #[serde(default = "get_default_repair_rate")]
    pub repair_megabytes_per_second: NonZeroU32,
    #[serde(default)]
    pub settings: NodeSettings,
    #[serde(flatten)]
    pub cluster: ClusterFile,
}

impl ClusterConfig {
    pub const DEFAULT_VERSION_RETENTION: Duration = Duration::from_secs(30 * 60);
    /// Twice this leaves two hours of a day for the rewrites and the version retention.
    pub const DEFAULT_PURGE_DELAY: Duration = Duration::from_hours(11);
    /// Longer than a reboot, which must not start the copy of a node's terabytes.
    pub const DEFAULT_REPAIR_DELAY: Duration = Duration::from_secs(5 * 60);
    /// A sixth of a 10 Gbit/s link.
    pub const DEFAULT_REPAIR_RATE: NonZeroU32 = NonZeroU32::new(200).expect("the rate is not 0");
    pub const DEFAULT_SCRUB_INTERVAL: Duration = Duration::from_secs(7 * 24 * 3600);

    /// Creates the configuration of a new cluster, with random secrets.
    pub fn generate(nodes: Vec<NodeEntry>) -> Result<Self> {
        let (ca_key, tls) = AuthorityKey::generate()?;
        Ok(Self {
            ca_key,
            settings: NodeSettings::default(),
            cluster_id: format!("{:032x}", rand::random::<u128>()),
            is_initialized: false,
            node_token: Token::generate(),
            version_retention: Self::DEFAULT_VERSION_RETENTION,
            purge_delay: Self::DEFAULT_PURGE_DELAY,
            scrub_interval: Self::DEFAULT_SCRUB_INTERVAL,
            no_merge: false,
            repair_delay: Self::DEFAULT_REPAIR_DELAY,
            repair_megabytes_per_second: Self::DEFAULT_REPAIR_RATE,
            cluster: ClusterFile { token: Token::generate(), tls, nodes, path: None },
        })
    }

    pub fn read(path: &Path) -> Result<Self> {
        let config: Self = read_json_file(path)?;
        config.cluster.validate().map_err(|error| error.with_context(path.display()))?;
        Ok(config)
    }
}

fn get_default_version_retention() -> Duration {
    ClusterConfig::DEFAULT_VERSION_RETENTION
}

fn get_default_purge_delay() -> Duration {
    ClusterConfig::DEFAULT_PURGE_DELAY
}

fn get_default_scrub_interval() -> Duration {
    ClusterConfig::DEFAULT_SCRUB_INTERVAL
}

fn get_default_repair_delay() -> Duration {
    ClusterConfig::DEFAULT_REPAIR_DELAY
}

fn get_default_repair_rate() -> NonZeroU32 {
    ClusterConfig::DEFAULT_REPAIR_RATE
}

/// Durations as text, such as `"30m"`.
mod human_duration {
    use super::{Deserialize, Duration};

    pub fn serialize<S: serde::Serializer>(duration: &Duration, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&humantime::format_duration(*duration))
    }

    pub fn deserialize<'de, D: serde::Deserializer<'de>>(deserializer: D) -> Result<Duration, D::Error> {
        humantime::parse_duration(&String::deserialize(deserializer)?).map_err(serde::de::Error::custom)
    }
}

pub fn read_json_file<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let describe =
        |cause: &dyn fmt::Display| Error::invalid_input(format!("cannot read {}: {cause}", path.display()));
    let file = std::fs::File::open(path).map_err(|error| describe(&error))?;
    serde_json::from_reader(std::io::BufReader::new(file))
        .map_err(|error| describe(&remove_quoted_value(&error.to_string())))
}

/// serde quotes a string of the wrong type, and it can be a secret.
fn remove_quoted_value(message: &str) -> String {
    match (message.split_once("string \""), message.rsplit_once("\", expected")) {
        (Some((prefix, _)), Some((_, suffix))) => format!("{prefix}string, expected{suffix}"),
        _ => message.to_owned(),
    }
}

/// Replaces `path` atomically and durably with a file of mode 0600.
pub fn write_private_json_file(path: &Path, value: &impl Serialize) -> Result<()> {
    let write = || -> std::io::Result<()> {
        let path = std::path::absolute(path)?;
        let directory = path.parent().unwrap_or(&path);
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        writeln!(file, "{}", serde_json::to_string_pretty(value)?)?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        std::fs::File::open(directory)?.sync_all()
    };
    write().map_err(|error| Error::internal(format!("cannot write {}: {error}", path.display())))
}
