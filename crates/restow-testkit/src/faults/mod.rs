//! A process cluster whose network and disks can fail. It needs Linux and `cc`, and no privileges.

mod disk;
mod network;

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;

use rand::Rng;
use rand::seq::IndexedRandom;
use restow_client::ClusterFile;
use restow_test_files::{clear_directory, copy_directory, list_files};
use restow_types::{Error, Result};

pub use network::{Endpoint, Network};

use crate::{ClusterOptions, ProcessCluster};

const PRELOAD_SOURCE: &str = include_str!("preload.c");

/// A condition of a node's disk, which lasts until it is switched off.
#[derive(Clone, Copy, Debug)]
pub enum DiskSwitch {
    /// Writes fail with `ENOSPC`, some after a partial write.
    FullDisk,
    /// Syncs fail with `EIO`.
    FailedSync,
    /// Syncs block.
    HungSync,
    /// Syncs and all writes to files block, including those to the node's log.
    HungWrite,
}

impl DiskSwitch {
    pub const ALL: [Self; 4] = [Self::FullDisk, Self::FailedSync, Self::HungSync, Self::HungWrite];
}

/// Nodes are addressed by index, as in [`ProcessCluster`].
pub struct FaultCluster {
    pub processes: ProcessCluster,
    pub network: Network,
    environment: Vec<(String, String)>,
    live_nodes: Vec<usize>,
}

impl FaultCluster {
    /// `environment` is added to that of the nodes.
    pub async fn start(
        binary: &Path,
        options: ClusterOptions,
        environment: &[(String, String)],
    ) -> Result<Self> {
        let processes = ProcessCluster::create(binary, options)?;
        let library = compile_preload_library(processes.get_directory())?;
        let environment = [environment, &[("LD_PRELOAD".to_owned(), library.display().to_string())]].concat();
        let mut cluster = Self { processes, network: Network::new(), environment, live_nodes: Vec::new() };
        for index in 0..cluster.processes.get_nodes().len() {
            cluster.prepare_node(index).await?;
        }
        cluster.processes.start_nodes().await?;
        Ok(cluster)
    }

    async fn prepare_node(&mut self, index: usize) -> Result<()> {
        let address: SocketAddr =
            self.processes.get_nodes()[index].address.parse().map_err(Error::internal)?;
        self.network.start_proxy(index, address).await.map_err(Error::internal)?;
        clear_directory(&self.get_undo_directory(index)).map_err(Error::internal)?;
        let mut environment = self.environment.clone();
        let variables = [
            ("RESTOW_FAULT_DIRECTORY", self.get_fault_directory(index).display().to_string()),
            ("RESTOW_FAULT_ADDRESS", network::get_source_address(index).to_string()),
        ];
        environment.extend(variables.map(|(name, value)| (name.to_owned(), value)));
        let arguments = vec!["--listen".to_owned(), network::get_listen_address(address).to_string()];
        self.processes.extend_command(index, arguments, environment);
        self.live_nodes.push(index);
        Ok(())
    }

    /// Starts a new node, which joins the cluster.
    pub async fn add_node(&mut self) -> Result<()> {
        let index = self.processes.add_node()?;
        self.prepare_node(index).await?;
        self.processes.spawn_node(index)
    }

    /// Kills the node for good, and deletes its files except for its log.
    pub fn destroy_node(&mut self, index: usize) -> Result<()> {
        self.cut_power(&[index]);
        self.live_nodes.retain(|node| *node != index);
        let directories = [self.processes.get_data_directory(index), self.get_fault_directory(index)];
        directories.iter().try_for_each(|directory| clear_directory(directory)).map_err(Error::internal)
    }

    /// Returns the nodes that have not been destroyed.
    pub fn list_nodes(&self) -> Vec<usize> {
        self.live_nodes.clone()
    }

    fn get_fault_directory(&self, index: usize) -> PathBuf {
        self.processes.get_data_directory(index).with_extension("faults")
    }

    fn get_undo_directory(&self, index: usize) -> PathBuf {
        self.get_fault_directory(index).join("undo")
    }

    fn get_copy_directory(&self, index: usize) -> PathBuf {
        self.get_fault_directory(index).join("copy")
    }

    /// Kills the nodes as a power loss does: no connection is closed, and nothing answers until the network heals.
    pub fn cut_power(&mut self, indexes: &[usize]) {
        for endpoint in indexes.iter().copied().map(Endpoint::Node) {
            let others = self.live_nodes.iter().copied().map(Endpoint::Node).chain([Endpoint::Clients]);
            others.for_each(|other| self.network.separate_endpoints(endpoint, other));
            self.network.abandon_connections(endpoint);
        }
        indexes.iter().for_each(|index| self.processes.kill_machine(*index));
    }

    /// Kills the node and drops the writes that it has not synced. Returns their count.
    pub fn drop_unsynced_writes(&mut self, index: usize, random: &mut impl Rng) -> Result<usize> {
        self.processes.kill_node(index);
        disk::drop_unsynced_writes(
            &self.processes.get_data_directory(index),
            &self.get_undo_directory(index),
            random,
        )
        .map_err(Error::internal)
    }

    /// Kills the node and empties its disk.
    pub fn wipe_disk(&mut self, index: usize) -> Result<()> {
        self.processes.wipe_node(index)?;
        clear_directory(&self.get_undo_directory(index)).map_err(Error::internal)
    }

    /// Copies the disk of a node for [`Self::restore_disk`]. A running node is paused meanwhile.
    pub fn copy_disk(&self, index: usize) -> Result<()> {
        let copy_files = || {
            copy_directory(&self.processes.get_data_directory(index), &self.get_copy_directory(index))
                .map_err(Error::internal)
        };
        if !self.processes.is_node_running(index) {
            return copy_files();
        }
        self.processes.pause_node(index)?;
        let result = copy_files();
        self.processes.resume_node(index).and(result)
    }

    /// Returns a cluster file whose clients bypass the proxies, so that no network fault affects them.
    pub fn get_direct_cluster_file(&self) -> Result<ClusterFile> {
        let mut file = ClusterFile::read(&self.processes.get_cluster_file())?;
        file.nodes = self.processes.get_nodes().to_vec();
        for node in &mut file.nodes {
            node.address =
                network::get_listen_address(node.address.parse().map_err(Error::internal)?).to_string();
        }
        Ok(file)
    }

    pub fn has_disk_copy(&self, index: usize) -> bool {
        self.get_copy_directory(index).exists()
    }

    /// Kills the node and replaces its disk with the latest copy.
    pub fn restore_disk(&mut self, index: usize) -> Result<()> {
        self.wipe_disk(index)?;
        copy_directory(&self.get_copy_directory(index), &self.processes.get_data_directory(index))
            .map_err(Error::internal)
    }

    /// Kills the node and exchanges its disk with the latest copy.
    pub fn swap_disk(&mut self, index: usize) -> Result<()> {
        self.processes.kill_node(index);
        let directory = self.processes.get_data_directory(index);
        let copy_directory = self.get_copy_directory(index);
        let spare_directory = copy_directory.with_extension("swap");
        fs::rename(&directory, &spare_directory)
            .and_then(|()| fs::rename(&copy_directory, &directory))
            .and_then(|()| fs::rename(&spare_directory, &copy_directory))
            .and_then(|()| clear_directory(&self.get_undo_directory(index)))
            .map_err(Error::internal)
    }

    /// Inverts a bit in a file under `subdirectory` of the node's data directory, and describes where.
    pub fn flip_bit(&self, index: usize, subdirectory: &str, random: &mut impl Rng) -> Option<String> {
        // A running node can delete or truncate the file meanwhile.
        let files = list_files(&self.processes.get_data_directory(index).join(subdirectory));
        let path = files.choose(random)?;
        Some(format!("{subdirectory}/{}@{}", path.file_name()?.display(), disk::flip_bit(path, random).ok()?))
    }

    pub fn set_disk_switch(&self, index: usize, switch: DiskSwitch, is_on: bool) -> Result<()> {
        let path = self.get_fault_directory(index).join(match switch {
            DiskSwitch::FullDisk => "full-disk",
            DiskSwitch::FailedSync => "failed-sync",
            DiskSwitch::HungSync => "hung-sync",
            DiskSwitch::HungWrite => "hung-write",
        });
        match is_on {
            true => fs::write(path, []).map_err(Error::internal),
            false if path.exists() => fs::remove_file(path).map_err(Error::internal),
            false => Ok(()),
        }
    }
}

fn compile_preload_library(directory: &Path) -> Result<PathBuf> {
    let source = directory.join("preload.c");
    let library = directory.join("preload.so");
    fs::write(&source, PRELOAD_SOURCE).map_err(Error::internal)?;
    let output =
        Command::new("cc").args(["-shared", "-fPIC", "-O1", "-o"]).args([&library, &source]).output();
    let output = output
        .map_err(|error| Error::invalid_input(format!("cannot run cc: {error}; install a C compiler")))?;
    if !output.status.success() {
        return Err(Error::internal(format!("cc failed: {}", String::from_utf8_lossy(&output.stderr))));
    }
    Ok(library)
}
