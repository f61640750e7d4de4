//! A cluster of node processes on loopback. `restow cluster up`, the tests and the benchmarks all use it.

mod disk_faults;
mod layout;
mod ports;

use std::collections::HashMap;
use std::fs::File;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::{Duration, Instant};

use restow_client::{Client, ClientOptions, NodeReport};
use restow_protocol::messages::node::NodeStatus;
use restow_protocol::{ClusterFile, NodeEntry, get_log_marker_path, write_private_json_file};
use restow_types::{Error, GroupId, Result};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use tempfile::TempDir;

use self::ports::PortReservations;

const READINESS_TIMEOUT: Duration = Duration::from_secs(120);
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(20);
const LOG_TAIL_LINE_COUNT: usize = 20;

#[derive(Clone, Debug)]
pub struct ClusterOptions {
    pub node_count: usize,
    /// Created if missing, and reopened if it holds a cluster. `None` is a temporary directory under `TMPDIR`,
    /// which is deleted on drop.
    pub directory: Option<PathBuf>,
    /// The port of the first node. `None` keeps an existing cluster's ports, and gives a new one free ports.
    pub base_port: Option<u16>,
    /// Gives an existing cluster free ports too.
    pub renew_ports: bool,
    pub version_retention: Option<Duration>,
    pub purge_delay: Option<Duration>,
    pub no_merge: bool,
    pub repair_delay: Option<Duration>,
    pub voter_timeout_seconds: Option<u64>,
    /// Megabytes per second for each node.
    pub repair_rate: Option<NonZeroU32>,
    pub memory_limit_bytes: Option<u64>,
    pub scan_thread_count: Option<usize>,
    pub scrub_interval: Option<Duration>,
    /// Allows [`ProcessCluster::set_disk_fault`], at the cost of reading a file before each write and sync.
    pub enable_disk_faults: bool,
    pub tls_on_loopback: bool,
}

impl Default for ClusterOptions {
    fn default() -> Self {
        Self {
            node_count: 3,
            directory: None,
            base_port: None,
            renew_ports: false,
            version_retention: None,
            purge_delay: None,
            no_merge: false,
            repair_delay: None,
            voter_timeout_seconds: None,
            repair_rate: None,
            memory_limit_bytes: None,
            scan_thread_count: None,
            scrub_interval: None,
            enable_disk_faults: false,
            tls_on_loopback: false,
        }
    }
}

/// Further arguments and environment variables of one node.
type CommandExtension = (Vec<String>, Vec<(String, String)>);

/// Nodes are addressed by their index in the cluster file, from 0. They are killed on drop, and exit by
/// themselves if this process dies.
pub struct ProcessCluster {
    binary: PathBuf,
    directory: PathBuf,
    options: ClusterOptions,
    cluster: ClusterFile,
    cluster_id: String,
    /// `None` for a node that is known to have exited.
    processes: Vec<Option<Child>>,
    has_disk_faults: bool,
    command_extensions: HashMap<usize, CommandExtension>,
    directory_lock: File,
    ports: PortReservations,
    _temporary_directory: Option<TempDir>,
}

impl ProcessCluster {
    /// Starts the nodes with the `restow` executable `binary`, and writes `cluster.json` once all are ready,
    /// or after 30 seconds if a replica is still recovering.
    pub async fn start(binary: impl AsRef<Path>, options: ClusterOptions) -> Result<Self> {
        let mut cluster = Self::create(binary, options)?;
        cluster.start_nodes().await?;
        Ok(cluster)
    }

    /// Writes the configuration, and starts nothing.
    pub fn create(binary: impl AsRef<Path>, options: ClusterOptions) -> Result<Self> {
        let mut temporary_directory = None;
        let directory = match &options.directory {
            Some(directory) => directory.as_path(),
            None => {
                temporary_directory.insert(TempDir::with_prefix("restow-").map_err(Error::internal)?).path()
            }
        };
        let directory = std::path::absolute(directory).map_err(Error::invalid_input)?;
        let binary = std::path::absolute(binary).map_err(Error::invalid_input)?;
        let directory_lock = layout::lock_directory(&directory)?;
        let mut ports = PortReservations::default();
        let config = layout::prepare_config(&binary, &directory, &options, &mut ports)?;
        Ok(Self {
            binary,
            directory,
            processes: config.cluster.nodes.iter().map(|_| None).collect(),
            options: options.clone(),
            cluster: config.cluster,
            cluster_id: config.cluster_id,
            has_disk_faults: options.enable_disk_faults,
            directory_lock,
            ports,
            _temporary_directory: temporary_directory,
            command_extensions: HashMap::new(),
        })
    }

    /// Applies to every later start of the node at `index`.
    pub fn extend_command(
        &mut self,
        index: usize,
        arguments: Vec<String>,
        environment: Vec<(String, String)>,
    ) {
        self.command_extensions.insert(index, (arguments, environment));
    }

    pub async fn start_nodes(&mut self) -> Result<()> {
        // Scripts wait for this file, so the one of an earlier run must not be there.
        let _ = std::fs::remove_file(self.get_cluster_file());
        (0..self.processes.len()).try_for_each(|index| self.spawn_node(index))?;
        if !layout::is_initialized(&self.directory)? {
            self.wait_for_nodes(|status| status.is_registered, READINESS_TIMEOUT).await??;
            layout::mark_initialized(&self.directory)?;
        }
        // A group that cannot recover must not make the other tables, or its own forced recovery, unreachable.
        let _ = self.wait_for_nodes(NodeStatus::is_ready, RECOVERY_TIMEOUT).await?;
        write_private_json_file(&self.get_cluster_file(), &self.cluster)
    }

    pub fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub fn get_cluster_file(&self) -> PathBuf {
        self.directory.join("cluster.json")
    }

    /// The node at index `i` has id `i + 1`.
    pub fn get_nodes(&self) -> &[NodeEntry] {
        &self.cluster.nodes
    }

    pub fn get_data_directory(&self, index: usize) -> PathBuf {
        self.directory.join(&self.cluster.nodes[index].name)
    }

    pub fn get_log_file(&self, index: usize) -> PathBuf {
        self.get_data_directory(index).with_extension("log")
    }

    /// Returns a new client with its own connections and caches, which does not organize in the background.
    pub fn create_client(&self) -> Client {
        self.create_client_with(ClientOptions::without_organizing())
    }

    pub fn create_client_with(&self, options: ClientOptions) -> Client {
        Client::with_options(self.cluster.clone(), options)
    }

    /// Returns a `restow` command that uses this cluster.
    pub fn create_command(&self) -> Command {
        let mut command = Command::new(&self.binary);
        command.env("RESTOW_CLUSTER", self.get_cluster_file());
        command
    }

    /// Sends SIGKILL, and waits for the process to exit.
    pub fn kill_node(&mut self, index: usize) {
        if let Some(mut process) = self.processes[index].take() {
            let _ = process.kill();
            let _ = process.wait();
        }
    }

    pub fn get_log_marker_path(&self, index: usize) -> PathBuf {
        get_log_marker_path(&self.cluster_id, self.cluster.nodes[index].id)
    }

    /// Kills the node, and clears its shared memory as a reboot does.
    pub fn kill_machine(&mut self, index: usize) {
        self.kill_node(index);
        _ = std::fs::remove_file(self.get_log_marker_path(index));
    }

    /// Like [`Self::kill_machine`] for all nodes at once.
    pub fn kill_all_nodes(&mut self) {
        self.kill_all_processes();
        (0..self.processes.len()).for_each(|index| self.kill_machine(index));
    }

    /// Like [`Self::kill_node`] for all nodes at once.
    pub fn kill_all_processes(&mut self) {
        for process in self.processes.iter_mut().flatten() {
            let _ = process.kill();
        }
        (0..self.processes.len()).for_each(|index| self.kill_node(index));
    }

    /// Sends SIGSTOP.
    pub fn pause_node(&self, index: usize) -> Result<()> {
        self.send_signal(index, Signal::STOP)?;
        self.wait_until_paused(index)
    }

    /// Waits until every thread of a node that was sent SIGSTOP has stopped, or the node has exited.
    fn wait_until_paused(&self, index: usize) -> Result<()> {
        let Some(process) = &self.processes[index] else { return Ok(()) };
        let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        waitid(WaitId::Pid(Pid::from_child(process)), options).map(drop).map_err(Error::internal)
    }

    pub fn is_node_running(&self, index: usize) -> bool {
        self.processes[index].is_some()
    }

    pub fn resume_node(&self, index: usize) -> Result<()> {
        self.send_signal(index, Signal::CONT)
    }

    /// Kills the node and deletes its data directory.
    pub fn wipe_node(&mut self, index: usize) -> Result<()> {
        self.kill_node(index);
        let directory = self.get_data_directory(index);
        // A node that has just been started may not have created it yet.
        std::fs::create_dir_all(&directory)
            .and_then(|()| std::fs::remove_dir_all(directory))
            .map_err(Error::internal)
    }

    /// Kills the node if it runs, and starts it without waiting for it to be ready.
    pub fn spawn_node(&mut self, index: usize) -> Result<()> {
        self.kill_node(index);
        let log = File::options().create(true).append(true).open(self.get_log_file(index));
        let fault_file = self.get_disk_fault_file(index);
        let node = &mut self.cluster.nodes[index];
        let mut command = Command::new(&self.binary);
        command
            .args(&node.command[1..])
            .arg("--exit-on-stdin-close")
            .envs(fault_file.map(|path| (restow_types::DISK_FAULT_VARIABLE, path)))
            .stdin(Stdio::piped())
            .stdout(Stdio::null());
        if let Some((arguments, environment)) = self.command_extensions.get(&index) {
            command.args(arguments).envs(environment.iter().cloned());
        }
        let process = log.and_then(|log| command.stderr(log).spawn());
        let process =
            process.map_err(|error| Error::internal(format!("cannot start {}: {error}", node.name)))?;
        node.pid = Some(process.id());
        self.processes[index] = Some(process);
        Ok(())
    }

    /// Returns a loopback address that no other cluster uses while this one exists.
    pub fn reserve_free_address(&mut self) -> Result<String> {
        self.ports.reserve_free_address()
    }

    /// Configures one more node, and returns its index. It joins when it is started.
    pub fn add_node(&mut self) -> Result<usize> {
        self.options.node_count += 1;
        let mut config =
            layout::prepare_config(&self.binary, &self.directory, &self.options, &mut self.ports)?;
        self.cluster.nodes.extend(config.cluster.nodes.pop());
        self.processes.push(None);
        Ok(self.processes.len() - 1)
    }

    /// Starts every node that is not running, waits until all are ready, and updates `cluster.json`.
    pub async fn restart_stopped_nodes(&mut self) -> Result<()> {
        for index in 0..self.processes.len() {
            if self.processes[index].is_none() {
                self.spawn_node(index)?;
            }
        }
        self.wait_until_ready().await?;
        write_private_json_file(&self.get_cluster_file(), &self.cluster)
    }

    /// Waits until every replica on every running node can vote, so that any one node may fail.
    pub async fn wait_until_ready(&mut self) -> Result<()> {
        self.wait_for_nodes(NodeStatus::is_ready, READINESS_TIMEOUT).await?
    }

    /// The outer error is the exit of a node, and the inner one is the timeout.
    async fn wait_for_nodes(
        &mut self,
        condition: fn(&NodeStatus) -> bool,
        timeout: Duration,
    ) -> Result<Result<()>> {
        let client = self.create_client();
        let deadline = Instant::now() + timeout;
        loop {
            if let Some(&(index, status)) = self.reap_exited_nodes().first() {
                let message = format!(
                    "{} stopped ({status}):\n{}",
                    self.cluster.nodes[index].name,
                    self.read_log_tail(index)
                );
                return Err(Error::unavailable(message));
            }
            let reports = client.get_status().await;
            let is_ready = |report: &NodeReport, process: &Child| {
                report.status.as_ref().is_ok_and(|status| condition(status) && status.pid == process.id())
            };
            let mut running = reports
                .iter()
                .zip(&self.processes)
                .filter_map(|(report, process)| Some((report, process.as_ref()?)));
            let Some((report, _)) = running.find(|(report, process)| !is_ready(report, process)) else {
                return Ok(Ok(()));
            };
            if Instant::now() >= deadline {
                let NodeReport { node, status, .. } = report;
                let message = format!("{} is not ready after {timeout:?}: {status:?}", node.name);
                return Ok(Err(Error::unavailable(message)));
            }
            tokio::time::sleep(READINESS_POLL_INTERVAL).await;
        }
    }

    /// Returns the index of the running node that leads `group` in the highest term.
    pub async fn find_leader(&self, group: GroupId) -> Option<usize> {
        let reports = self.create_client().get_status().await;
        let leaders = reports.into_iter().enumerate().filter_map(|(index, report)| {
            let mut replicas = report.status.ok()?.replicas.into_iter();
            Some((replicas.find(|replica| replica.group == group && replica.is_leader)?.term, index))
        });
        leaders.max().map(|(_, index)| index)
    }

    /// Returns the nodes that have exited since the last call, other than by [`Self::kill_node`].
    pub fn reap_exited_nodes(&mut self) -> Vec<(usize, ExitStatus)> {
        let mut exits = Vec::new();
        for (index, slot) in self.processes.iter_mut().enumerate() {
            if let Some(status) = slot.as_mut().and_then(|process| process.try_wait().ok()?) {
                exits.push((index, status));
                *slot = None;
            }
        }
        exits
    }

    pub fn read_log_tail(&self, index: usize) -> String {
        let log = std::fs::read_to_string(self.get_log_file(index)).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
    }

    fn send_signal(&self, index: usize, signal: Signal) -> Result<()> {
        let process = self.processes[index].as_ref();
        let process = process
            .ok_or_else(|| Error::invalid_input(format!("the node at index {index} is not running")))?;
        kill_process(Pid::from_child(process), signal).map_err(Error::internal)
    }
}

impl Drop for ProcessCluster {
    fn drop(&mut self) {
        self.kill_all_nodes();
        // Closing is not enough: a child that another thread is starting shares the descriptor until its exec.
        let _ = self.directory_lock.unlock();
        if std::thread::panicking() {
            for (index, node) in self.cluster.nodes.iter().enumerate() {
                eprintln!("--- the end of the log of {}\n{}", node.name, self.read_log_tail(index));
            }
        }
    }
}
