//! The kinds of fault, and how each begins and ends.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use clap::ValueEnum;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use restow_testkit::faults::{DiskSwitch, Endpoint, FaultCluster};
use restow_testkit::history::Event;
use restow_types::{DiskFault, Result};

use super::load::Load;

/// A fault that needs commits to happen first waits at most this long for them.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(6);
const PROGRESS_APPEND_COUNT: u64 = 10;
const MAX_FLIPPED_BIT_COUNT: usize = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum FaultKind {
    /// SIGKILL of one node
    Kill,
    /// SIGKILL and an immediate restart of one node
    Restart,
    /// SIGKILL of every node
    KillAll,
    /// One node dies and loses its unsynced writes
    PowerLoss,
    /// Every node dies and loses its unsynced writes
    PowerLossAll,
    /// SIGSTOP of one node
    Pause,
    /// One node is cut off from the others, and sometimes from the clients
    Isolate,
    /// Random pairs of nodes are cut off from each other
    Partition,
    /// One node can only send, only receive, only call or only be called
    OneWay,
    /// Every connection is closed, several times
    ResetConnections,
    /// One node restarts with an empty disk
    Wipe,
    /// One node restarts with an earlier copy of its disk
    Rollback,
    /// A third node lags, then one node's disk is rolled back or wiped while a second is cut off
    HiddenRollback,
    /// Bits flip in the container files of a running node
    FlipRunning,
    /// Bits flip in the container files, Raft log or replica records of a stopped node
    FlipStopped,
    /// One node's writes fail with ENOSPC
    FullDisk,
    /// One node's disk is too small for more blocks
    LowSpace,
    /// One node's syncs fail with EIO, and it may then lose power
    FailedSync,
}

impl FaultKind {
    /// Restow promises to survive one of these at a time.
    pub(super) fn damages_disk(self) -> bool {
        matches!(
            self,
            Self::Wipe | Self::Rollback | Self::HiddenRollback | Self::FlipRunning | Self::FlipStopped
        )
    }
}

pub(super) struct Injector<'a> {
    pub cluster: &'a mut FaultCluster,
    pub load: &'a Arc<Load>,
    pub random: ChaCha8Rng,
    /// The nodes whose syncs fail.
    pub failed_nodes: Vec<usize>,
}

impl Injector<'_> {
    pub fn get_node_count(&self) -> usize {
        self.cluster.processes.get_nodes().len()
    }

    pub fn choose_other_node(&mut self, excluded: &[usize]) -> usize {
        let others: Vec<_> = (0..self.get_node_count()).filter(|node| !excluded.contains(node)).collect();
        others[self.random.random_range(0..others.len())]
    }

    pub async fn sleep_randomly(&mut self, min_ms: u64, max_ms: u64) {
        tokio::time::sleep(Duration::from_millis(self.random.random_range(min_ms..=max_ms))).await;
    }

    /// Returns whether appends were acknowledged within `timeout`.
    pub async fn wait_for_appends(&self, timeout: Duration) -> bool {
        let get_count = || self.load.acknowledged_append_count.load(Ordering::Relaxed);
        let (expected_count, deadline) = (get_count() + PROGRESS_APPEND_COUNT, Instant::now() + timeout);
        while get_count() < expected_count && Instant::now() < deadline {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        get_count() >= expected_count
    }

    fn record_fault(&self, kind: FaultKind, details: String) {
        let name = kind.to_possible_value().map(|value| value.get_name().to_owned()).unwrap_or_default();
        self.load.recorder.record_event(Event::Fault { name, details });
    }

    fn isolate_node(&self, node: usize) {
        for other in (0..self.get_node_count()).filter(|other| *other != node) {
            self.cluster.network.separate_endpoints(Endpoint::Node(node), Endpoint::Node(other));
        }
    }

    pub async fn inject_fault(&mut self, kind: FaultKind, node: usize) -> Result<()> {
        let node_count = self.get_node_count();
        // An earlier fault of this episode can have stopped it.
        let is_running = self.cluster.processes.is_node_running(node);
        let mut details = self.cluster.processes.get_nodes()[node].name.clone();
        match kind {
            FaultKind::Kill => self.cluster.processes.kill_node(node),
            FaultKind::Restart => self.cluster.processes.spawn_node(node)?,
            FaultKind::KillAll => self.cluster.processes.kill_all_nodes(),
            FaultKind::PowerLoss => {
                details += &format!(", {} unsynced writes", self.cluster.cut_power(node, &mut self.random)?)
            }
            FaultKind::PowerLossAll => {
                self.cluster.processes.kill_all_nodes();
                let write_counts = (0..node_count).map(|node| self.cluster.cut_power(node, &mut self.random));
                details = format!("{} unsynced writes", write_counts.sum::<Result<usize>>()?);
            }
            FaultKind::Pause if is_running => self.cluster.processes.pause_node(node)?,
            FaultKind::Isolate => {
                self.isolate_node(node);
                if self.random.random_bool(0.3) {
                    self.cluster.network.separate_endpoints(Endpoint::Node(node), Endpoint::Clients);
                    details += ", also from the clients";
                }
            }
            FaultKind::Partition => details = self.separate_random_pairs(),
            FaultKind::OneWay => details += self.hold_one_way(node),
            FaultKind::ResetConnections => {
                for _ in 0..10 {
                    self.cluster.network.reset_connections();
                    self.sleep_randomly(10, 200).await;
                }
            }
            FaultKind::Wipe => self.cluster.wipe_disk(node)?,
            FaultKind::Rollback => {
                // The copy of an earlier episode can be minutes old.
                if is_running && (!self.cluster.has_disk_copy(node) || self.random.random_bool(0.5)) {
                    self.cluster.copy_disk(node)?;
                    self.wait_for_appends(Duration::from_secs(2)).await;
                }
                if self.cluster.has_disk_copy(node) {
                    self.cluster.restore_disk(node)?;
                }
            }
            FaultKind::HiddenRollback if is_running => return self.hide_rollback(node).await,
            FaultKind::FlipRunning => details += &self.flip_bits(node, "containers"),
            FaultKind::FlipStopped => {
                self.cluster.processes.kill_node(node);
                let subdirectory = ["containers", "raft", "replicas"][self.random.random_range(0..3)];
                details += &self.flip_bits(node, subdirectory);
            }
            FaultKind::FullDisk => self.cluster.set_disk_switch(node, DiskSwitch::FullDisk, true)?,
            FaultKind::LowSpace => {
                self.cluster.processes.set_disk_fault(node, Some(DiskFault::Capacity(1 << 20)))?
            }
            FaultKind::FailedSync => {
                self.cluster.set_disk_switch(node, DiskSwitch::FailedSync, true)?;
                self.failed_nodes.push(node);
            }
            FaultKind::Pause | FaultKind::HiddenRollback => return Ok(()),
        }
        self.record_fault(kind, details);
        if kind.damages_disk() && !self.cluster.processes.is_node_running(node) {
            self.cluster.processes.spawn_node(node)?;
        }
        Ok(())
    }

    fn separate_random_pairs(&mut self) -> String {
        let node_count = self.get_node_count();
        let mut pairs = Vec::new();
        for _ in 0..self.random.random_range(1..=node_count * node_count / 3) {
            let first = self.random.random_range(0..node_count);
            let second = self.choose_other_node(&[first]);
            self.cluster.network.separate_endpoints(Endpoint::Node(first), Endpoint::Node(second));
            pairs.push(format!("node{}-node{}", first + 1, second + 1));
        }
        pairs.join(" ")
    }

    fn hold_one_way(&mut self, node: usize) -> &'static str {
        let (network, endpoint) = (&self.cluster.network, Endpoint::Node(node));
        let variant = self.random.random_range(0..5);
        for other in (0..self.get_node_count()).filter(|other| *other != node).map(Endpoint::Node) {
            match variant {
                0 => network.hold_direction(endpoint, other),
                1 => network.hold_direction(other, endpoint),
                2 => network.hold_caller(endpoint, other),
                3 => network.hold_caller(other, endpoint),
                _ => network.hold_direction(endpoint, Endpoint::Clients),
            }
        }
        [" cannot send", " cannot receive", " cannot call", " cannot be called", " cannot reply to clients"]
            [variant]
    }

    fn flip_bits(&mut self, node: usize, subdirectory: &str) -> String {
        let flip_count = self.random.random_range(1..=MAX_FLIPPED_BIT_COUNT);
        let flips =
            (0..flip_count).filter_map(|_| self.cluster.flip_bit(node, subdirectory, &mut self.random));
        flips.map(|location| format!(" {location}")).collect()
    }

    /// Commits on `node` and a second node, then leaves a majority of which neither member has those commits.
    async fn hide_rollback(&mut self, node: usize) -> Result<()> {
        let lagging_node = self.choose_other_node(&[node]);
        let intact_node = self.choose_other_node(&[node, lagging_node]);
        let is_wiped = self.random.random_bool(0.3);
        let details = format!(
            "node{} loses commits (wiped: {is_wiped}), node{} lags, node{} is cut off",
            node + 1,
            lagging_node + 1,
            intact_node + 1
        );
        self.record_fault(FaultKind::HiddenRollback, details);
        self.cluster.copy_disk(node)?;
        self.isolate_node(lagging_node);
        self.wait_for_appends(PROGRESS_TIMEOUT).await;
        if is_wiped {
            self.cluster.wipe_disk(node)?
        } else {
            self.cluster.restore_disk(node)?
        }
        // Discards what the lagging node would otherwise still receive.
        self.cluster.network.reset_connections();
        self.cluster.network.heal_partitions();
        self.isolate_node(intact_node);
        self.cluster.processes.spawn_node(node)
    }

    pub fn heal_faults(&mut self) -> Result<()> {
        for node in std::mem::take(&mut self.failed_nodes) {
            if self.random.random_bool(0.5) {
                self.cluster.cut_power(node, &mut self.random)?;
            }
        }
        self.cluster.network.heal_partitions();
        for node in 0..self.get_node_count() {
            self.cluster.processes.set_disk_fault(node, None)?;
            self.cluster.set_disk_switch(node, DiskSwitch::FullDisk, false)?;
            self.cluster.set_disk_switch(node, DiskSwitch::FailedSync, false)?;
            match self.cluster.processes.is_node_running(node) {
                true => self.cluster.processes.resume_node(node)?,
                false => self.cluster.processes.spawn_node(node)?,
            }
        }
        self.load.recorder.record_event(Event::Healed);
        Ok(())
    }
}
