//! How each fault begins and ends.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use clap::ValueEnum;
use futures::future::join_all;
use rand::Rng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;
use restow_testkit::faults::{DiskSwitch, Endpoint, FaultCluster};
use restow_testkit::history::Event;
use restow_types::{DiskFault, Result};
use restow_wait::Polling;

use super::FaultKind;
use super::load::{Load, REQUEST_TIMEOUT, Worker};
use super::membership::Departure;
use super::schedule::record_crashes;

/// A fault that needs commits to happen first waits at most this long for them.
pub(super) const PROGRESS_TIMEOUT: Duration = Duration::from_secs(6);
/// Bounds each step of a fault that is held.
pub(super) const HOLD_TIMEOUT: Duration = Duration::from_secs(120);
const PROGRESS_APPEND_COUNT: u64 = 10;
/// Between the limits for appends and for merges, on a disk of 3 GB or more.
const NEARLY_FULL_FREE_BYTES: u64 = 280 << 20;
const SLOW_LINK_DELAY: Duration = Duration::from_millis(100);
/// The least timeout of Linux's TCP.
const RETRANSMISSION_DELAY: Duration = Duration::from_millis(200);
const LOSS_PROBABILITY: f64 = 0.1;
const SLOW_DISK: DiskFault =
    DiskFault::Slow { read_delay: Duration::from_millis(20), sync_delay: Duration::from_millis(200) };
const MAX_GROWING_NODE_COUNT: usize = 12;
const MAX_FLIPPED_BIT_COUNT: usize = 12;

pub(super) struct Injector<'a> {
    pub cluster: &'a mut FaultCluster,
    pub load: &'a Arc<Load>,
    pub operator: &'a Worker,
    pub random: ChaCha8Rng,
    /// Whether the fault lasts until a client has seen its expected effect, however slow the machine is. Once the intact
    /// node of a hidden rollback returns, it stops the groups that have lost commits, and no client can see the loss.
    pub holds_fault: bool,
    /// The nodes whose writes or syncs fail.
    pub failing_nodes: Vec<usize>,
    /// The node that is being drained or replaced.
    pub departure: Option<Departure>,
}

impl Injector<'_> {
    fn list_other_nodes(&self, excluded: &[usize]) -> Vec<usize> {
        self.cluster.list_nodes().into_iter().filter(|node| !excluded.contains(node)).collect()
    }

    pub fn choose_other_node(&mut self, excluded: &[usize]) -> usize {
        let others = self.list_other_nodes(excluded);
        others[self.random.random_range(0..others.len())]
    }

    pub async fn sleep_randomly(&mut self, min_ms: u64, max_ms: u64) {
        tokio::time::sleep(Duration::from_millis(self.random.random_range(min_ms..=max_ms))).await;
    }

    /// Waits for a few acknowledged appends, or for `timeout`.
    pub async fn wait_for_appends(&self, timeout: Duration) {
        let get_count = || self.load.acknowledged_append_count.load(Ordering::Relaxed);
        let expected_count = get_count() + PROGRESS_APPEND_COUNT;
        let polling = Polling { timeout, interval: Duration::from_millis(10) };
        let poll = async || Ok((get_count() >= expected_count).then_some(()));
        _ = polling.wait_for_value("appends are acknowledged", poll).await;
    }

    pub fn record_fault(&self, kind: FaultKind, details: String) {
        let name = kind.to_possible_value().map(|value| value.get_name().to_owned()).unwrap_or_default();
        self.load.recorder.record_event(Event::Fault { name, details });
    }

    pub fn isolate_node(&self, node: usize) {
        for other in self.list_other_nodes(&[node]) {
            self.cluster.network.separate_endpoints(Endpoint::Node(node), Endpoint::Node(other));
        }
    }

    pub async fn inject_fault(&mut self, kind: FaultKind, node: usize) -> Result<()> {
        // An earlier fault of this episode can have destroyed or stopped it.
        let node = if self.cluster.list_nodes().contains(&node) { node } else { self.choose_other_node(&[]) };
        let is_running = self.cluster.processes.is_node_running(node);
        let mut details = self.cluster.processes.get_nodes()[node].name.clone();
        match kind {
            FaultKind::Kill => self.cluster.processes.kill_node(node),
            FaultKind::Restart => self.cluster.processes.spawn_node(node)?,
            FaultKind::KillAll => self.cluster.processes.kill_all_processes(),
            FaultKind::PowerLoss | FaultKind::PowerLossAll => {
                let nodes = if kind == FaultKind::PowerLoss { vec![node] } else { self.cluster.list_nodes() };
                self.cluster.cut_power(&nodes);
                let write_counts =
                    nodes.into_iter().map(|node| self.cluster.drop_unsynced_writes(node, &mut self.random));
                details += &format!(", {} unsynced writes", write_counts.sum::<Result<usize>>()?);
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
            FaultKind::LoseMajority => details = self.disable_two_replicas(node).await?,
            FaultKind::OneWay => details += self.hold_one_way(node),
            FaultKind::CutLink => details += &self.cut_link(node),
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
            FaultKind::TwoOldDisks => return self.swap_two_disks().await,
            FaultKind::LostHistory => return self.return_with_lost_history(node).await,
            FaultKind::RebootWithoutDirectory => return self.reboot_without_directory().await,
            FaultKind::FlipRunning => details += &self.flip_bits(node, "containers"),
            FaultKind::FlipStopped => {
                self.cluster.processes.kill_node(node);
                let subdirectory = ["containers", "raft", "replicas"][self.random.random_range(0..3)];
                details += &self.flip_bits(node, subdirectory);
            }
            FaultKind::FullDisk => {
                self.cluster.set_disk_switch(node, DiskSwitch::FullDisk, true)?;
                self.failing_nodes.push(node);
            }
            FaultKind::LowSpace => {
                self.cluster.processes.set_disk_fault(node, Some(DiskFault::Capacity(1 << 20)))?
            }
            FaultKind::FailedWrite => {
                self.cluster.processes.set_disk_fault(node, Some(DiskFault::FailedWrite))?
            }
            FaultKind::FailedRead => {
                self.cluster.processes.set_disk_fault(node, Some(DiskFault::FailedRead))?
            }
            FaultKind::HungRead => self.cluster.processes.set_disk_fault(node, Some(DiskFault::HungRead))?,
            FaultKind::NearlyFullDisk => self
                .cluster
                .processes
                .set_disk_fault(node, Some(DiskFault::FreeSpace(NEARLY_FULL_FREE_BYTES)))?,
            FaultKind::NoInodes => self.cluster.processes.set_disk_fault(node, Some(DiskFault::NoInodes))?,
            FaultKind::NoDescriptors => self.cluster.processes.limit_open_files(node, Some(0))?,
            FaultKind::SlowLink => {
                self.cluster.network.delay_sender(Endpoint::Node(node), SLOW_LINK_DELAY, 1.0)
            }
            FaultKind::LossyLink => {
                let sender =
                    if self.random.random_bool(0.2) { Endpoint::Clients } else { Endpoint::Node(node) };
                self.cluster.network.delay_sender(sender, RETRANSMISSION_DELAY, LOSS_PROBABILITY);
                details = format!("{sender:?}");
            }
            FaultKind::SlowDisk => self.cluster.processes.set_disk_fault(node, Some(SLOW_DISK))?,
            FaultKind::Grow => {
                let node_count = self.cluster.list_nodes().len();
                let added_count =
                    if node_count < MAX_GROWING_NODE_COUNT { node_count.div_ceil(3) } else { 0 };
                self.add_nodes(added_count).await?;
                self.load.add_coverage("added nodes", added_count as u64);
                details = format!("{added_count} nodes join");
            }
            FaultKind::FailedSync => {
                self.cluster.set_disk_switch(node, DiskSwitch::FailedSync, true)?;
                self.failing_nodes.push(node);
            }
            FaultKind::HungDisk => {
                let switch =
                    if self.random.random_bool(0.5) { DiskSwitch::HungSync } else { DiskSwitch::HungWrite };
                self.cluster.set_disk_switch(node, switch, true)?;
                self.failing_nodes.push(node);
                details += &format!(", {switch:?}");
            }
            FaultKind::Replace | FaultKind::Destroy if self.departure.is_none() => {
                self.record_fault(kind, details);
                return self.start_departure(node, kind == FaultKind::Destroy).await;
            }
            FaultKind::Pause | FaultKind::HiddenRollback | FaultKind::Replace | FaultKind::Destroy => {
                return Ok(());
            }
        }
        self.record_fault(kind, details);
        if kind.corrupts_disk() && !self.cluster.processes.is_node_running(node) {
            self.cluster.processes.spawn_node(node)?;
        }
        Ok(())
    }

    /// Takes `node` and any other if the table cannot be read.
    async fn disable_two_replicas(&mut self, node: usize) -> Result<String> {
        let client = self.operator.client.with_timeout(Duration::from_secs(1));
        let table = client.get_table_snapshot(&self.load.table).await.ok();
        let entry =
            table.as_ref().and_then(|table| table.containers.iter().rfind(|it| !it.needs_placement()));
        let replicas = entry.iter().flat_map(|entry| &entry.replicas).map(|id| id.0 as usize - 1);
        let mut pair = Vec::from_iter(replicas.filter(|index| self.cluster.list_nodes().contains(index)));
        pair.shuffle(&mut self.random);
        pair.truncate(2);
        if pair.len() < 2 {
            pair = vec![node, self.choose_other_node(&[node])];
        }
        let variant = self.random.random_range(0..5);
        for &index in &pair {
            match variant {
                0 => self.cluster.processes.kill_node(index),
                1 if self.cluster.processes.is_node_running(index) => {
                    self.cluster.processes.pause_node(index)?
                }
                2 => self.cluster.set_disk_switch(index, DiskSwitch::HungSync, true)?,
                // The pair still commits, but cannot publish.
                _ => self.list_other_nodes(&pair).into_iter().for_each(|other| {
                    self.cluster.network.separate_endpoints(Endpoint::Node(index), Endpoint::Node(other));
                }),
            }
        }
        let state = ["killed", "paused", "hung", "cut off", "cut off"][variant];
        Ok(format!("node{} and node{} are {state}", pair[0] + 1, pair[1] + 1))
    }

    /// Records a problem unless new appends succeed. They are enough to reach every write stream in most episodes.
    pub async fn require_appends(&self) {
        let append_batch = |_| self.operator.append_batch(self.load.allocate_id(), 1, REQUEST_TIMEOUT);
        if let Some(Err(error)) =
            join_all((0..PROGRESS_APPEND_COUNT).map(append_batch)).await.into_iter().find(Result::is_err)
        {
            self.load
                .record_problem(format_args!("an append failed with a majority of the nodes up: {error}"));
        }
    }

    fn separate_random_pairs(&mut self) -> String {
        let node_count = self.cluster.list_nodes().len();
        let mut pairs = Vec::new();
        for _ in 0..self.random.random_range(1..=node_count * node_count / 3) {
            let first = self.choose_other_node(&[]);
            let second = self.choose_other_node(&[first]);
            self.cluster.network.separate_endpoints(Endpoint::Node(first), Endpoint::Node(second));
            pairs.push(format!("node{}-node{}", first + 1, second + 1));
        }
        pairs.join(" ")
    }

    fn cut_link(&mut self, node: usize) -> String {
        let other = match self.random.random_bool(0.2) {
            true => Endpoint::Clients,
            false => Endpoint::Node(self.choose_other_node(&[node])),
        };
        let network = &self.cluster.network;
        let endpoint = Endpoint::Node(node);
        let variant = self.random.random_range(0..4);
        match variant {
            0 => network.separate_endpoints(endpoint, other),
            1 => network.hold_direction(endpoint, other),
            2 => network.hold_direction(other, endpoint),
            _ => network.reject_link(endpoint, other),
        }
        format!(" {} {other:?}", ["is cut from", "cannot send to", "cannot receive from", "rejects"][variant])
    }

    fn hold_one_way(&mut self, node: usize) -> &'static str {
        let network = &self.cluster.network;
        let endpoint = Endpoint::Node(node);
        let variant = self.random.random_range(0..5);
        for other in self.list_other_nodes(&[node]).into_iter().map(Endpoint::Node) {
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
        // With a wiped disk, the table log elects no leader while the intact node is cut off, so no client sees the loss.
        let is_wiped = self.random.random_bool(0.3) && !self.holds_fault;
        let details = format!(
            "node{} loses commits (wiped: {is_wiped}), node{} lags, node{} is cut off",
            node + 1,
            lagging_node + 1,
            intact_node + 1
        );
        self.record_fault(FaultKind::HiddenRollback, details);
        self.cluster.copy_disk(node)?;
        if self.holds_fault {
            self.cluster.processes.wait_until_ready().await?;
            self.wait_for_full_logs().await?;
        }
        self.isolate_node(lagging_node);
        self.wait_for_appends(if self.holds_fault { HOLD_TIMEOUT } else { PROGRESS_TIMEOUT }).await;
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

    pub async fn heal_faults(&mut self) -> Result<()> {
        self.cluster.network.heal_partitions();
        for node in self.cluster.list_nodes() {
            self.cluster.processes.set_disk_fault(node, None)?;
            self.cluster.processes.limit_open_files(node, None)?;
            DiskSwitch::ALL
                .into_iter()
                .try_for_each(|switch| self.cluster.set_disk_switch(node, switch, false))?;
            if self.cluster.processes.is_node_running(node) {
                self.cluster.processes.resume_node(node)?;
            }
        }
        record_crashes(self.cluster, self.load);
        for node in self.cluster.list_nodes() {
            if self.failing_nodes.contains(&node) && self.random.random_bool(0.3) {
                self.cluster.drop_unsynced_writes(node, &mut self.random)?;
            }
            if !self.cluster.processes.is_node_running(node) {
                self.cluster.processes.spawn_node(node)?;
            }
        }
        self.load.recorder.record_event(Event::Healed);
        Ok(())
    }
}
