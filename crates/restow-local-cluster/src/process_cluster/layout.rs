//! The files of a local cluster.

use std::fs::File;
use std::net::Ipv4Addr;
use std::path::Path;

use bytesize::ByteSize;
use restow_protocol::{ClusterConfig, NodeEntry, get_next_node_id, write_private_json_file};
use restow_types::{Error, NodeId, Result};

use super::ClusterOptions;
use super::ports::PortReservations;

const CONFIG_FILE_NAME: &str = "nodes.json";
const MAX_NODE_COUNT: usize = 256;

/// Creates `directory` and locks it until the returned file is closed.
pub fn lock_directory(directory: &Path) -> Result<File> {
    let lock = std::fs::create_dir_all(directory).and_then(|()| File::create(directory.join("lock")));
    let lock =
        lock.map_err(|error| Error::invalid_input(format!("cannot use {}: {error}", directory.display())))?;
    lock.try_lock().map_err(|_| {
        Error::invalid_input(format!(
            "a cluster is already running in {}; stop it first",
            directory.display()
        ))
    })?;
    Ok(lock)
}

/// Writes the nodes' configuration file, keeping the identity and the ports of an existing one. Returns the
/// configuration with each node's data directory and command.
pub fn prepare_config(
    binary: &Path,
    directory: &Path,
    options: &ClusterOptions,
    ports: &mut PortReservations,
) -> Result<ClusterConfig> {
    let node_count = options.node_count;
    if !(1..=MAX_NODE_COUNT).contains(&node_count) {
        return Err(Error::invalid_input(format!(
            "--nodes is {node_count}; it must be from 1 to {MAX_NODE_COUNT}"
        )));
    }
    let path = directory.join(CONFIG_FILE_NAME);
    let is_new = !path.exists();
    let mut config = if is_new {
        let create_entry =
            |id| NodeEntry { id: NodeId(id), name: format!("node{id}"), ..NodeEntry::default() };
        ClusterConfig::generate((1..=node_count as u32).map(create_entry).collect())?
    } else {
        ClusterConfig::read(&path)?
    };
    let nodes = &mut config.cluster.nodes;
    if nodes.len() > node_count {
        return Err(Error::invalid_input(format!(
            "--nodes is {node_count}, but {} holds a cluster of {1} nodes; pass --nodes {1}, or more to add nodes",
            directory.display(),
            nodes.len()
        )));
    }
    for port in nodes.iter().filter_map(|node| node.address.rsplit_once(':')?.1.parse().ok()) {
        ports.reserve_port(port);
    }
    while nodes.len() < node_count {
        let id = get_next_node_id(nodes);
        let address = ports.reserve_free_address()?;
        nodes.push(NodeEntry {
            id,
            name: format!("node{id}"),
            address,
            joined: true,
            ..NodeEntry::default()
        });
    }
    if let Some(base_port) = options.base_port {
        for (node, port) in nodes.iter_mut().zip(list_consecutive_ports(base_port, node_count)?) {
            ports.reserve_port(port);
            node.address = format!("{}:{port}", Ipv4Addr::LOCALHOST);
        }
    } else if is_new || options.renew_ports {
        for node in nodes {
            node.address = ports.reserve_free_address()?;
        }
    }
    config.version_retention = options.version_retention.unwrap_or(ClusterConfig::DEFAULT_VERSION_RETENTION);
    config.scrub_interval = options.scrub_interval.unwrap_or(config.scrub_interval);
    config.settings.scan_threads = options.scan_thread_count.or(config.settings.scan_threads);
    config.settings.memory_limit = options.memory_limit_bytes.map(ByteSize).or(config.settings.memory_limit);
    config.settings.voter_timeout_seconds =
        options.voter_timeout_seconds.unwrap_or(config.settings.voter_timeout_seconds);
    config.no_merge = options.no_merge;
    config.cluster.tls.tls_on_loopback |= options.tls_on_loopback;
    config.purge_delay = options.purge_delay.unwrap_or(ClusterConfig::DEFAULT_PURGE_DELAY);
    config.repair_delay = options.repair_delay.unwrap_or(ClusterConfig::DEFAULT_REPAIR_DELAY);
    config.repair_megabytes_per_second = options.repair_rate.unwrap_or(ClusterConfig::DEFAULT_REPAIR_RATE);
    write_private_json_file(&path, &config)?;

    let binary = convert_path(binary)?;
    let path = convert_path(&path)?;
    for node in &mut config.cluster.nodes {
        let data_directory = directory.join(&node.name);
        let command = [
            binary,
            "node",
            "--config",
            path,
            "--name",
            &node.name,
            "--data-dir",
            convert_path(&data_directory)?,
        ];
        node.command = command.map(str::to_owned).into();
        node.data_dir = Some(data_directory);
    }
    Ok(config)
}

pub fn is_initialized(directory: &Path) -> Result<bool> {
    Ok(ClusterConfig::read(&directory.join(CONFIG_FILE_NAME))?.is_initialized)
}

/// Records outside the nodes' directories that the cluster exists.
pub fn mark_initialized(directory: &Path) -> Result<()> {
    let path = directory.join(CONFIG_FILE_NAME);
    write_private_json_file(&path, &ClusterConfig { is_initialized: true, ..ClusterConfig::read(&path)? })
}

fn convert_path(path: &Path) -> Result<&str> {
    path.to_str().ok_or_else(|| Error::invalid_input(format!("the path {} is not UTF-8", path.display())))
}

fn list_consecutive_ports(base_port: u16, count: usize) -> Result<Vec<u16>> {
    if base_port == 0 {
        return Err(Error::invalid_input("--base-port is 0; omit it to use free ports"));
    }
    let ports: Vec<_> = (base_port..=u16::MAX).take(count).collect();
    if ports.len() < count {
        return Err(Error::invalid_input(format!("cannot find {count} ports; pass another --base-port")));
    }
    Ok(ports)
}
