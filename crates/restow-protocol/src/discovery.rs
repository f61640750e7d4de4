//! Learns of nodes that the cluster file does not list, and of groups that have moved.
//!
//! Nothing here runs until a response names an unknown node or no known replica of a group answers.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures::StreamExt;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use restow_types::directory::{NodeInfo, Placement, Topology};
use restow_types::{GroupId, NodeId, Result};
use tokio::sync::watch;
use tokio::time::{sleep, timeout, timeout_at};

use crate::leader::CallProgress;
use crate::messages::placement::{GetPlacement, GetTopology};
use crate::{ClusterFile, ConnectionPool, NodeEntry, Request};

/// Several nodes are asked, because one can be cut off or have just started.
const TOPOLOGY_SOURCE_COUNT: usize = 3;
const TOPOLOGY_TIMEOUT: Duration = Duration::from_millis(500);
/// A refresh waits this long for its first answer if the previous one had none in time, as over a slow link.
const SLOW_TOPOLOGY_TIMEOUT: Duration = Duration::from_secs(2);
/// A new group has a leader within this time, so its first callers need no lookup.
const LOOKUP_DELAY: Duration = Duration::from_millis(100);
/// A process asks the directory for one group at most once in this time.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Discovery {
    /// The cluster file's addresses take precedence, because they can differ from machine to machine.
    listed_nodes: Vec<NodeEntry>,
    listed_ids: HashSet<NodeId>,
    cluster_file_path: Option<PathBuf>,
    /// The nodes that were unknown when the cluster file was read again.
    later_listed_nodes: Mutex<Vec<NodeEntry>>,
    topology: watch::Sender<Topology>,
    /// The start of the latest refresh. It is locked during a refresh, so concurrent callers share the next one.
    refresh_time: tokio::sync::Mutex<Option<Instant>>,
    /// Whether the latest refresh had no answer within [`TOPOLOGY_TIMEOUT`].
    is_slow: AtomicBool,
    /// For each group that was looked up, when that was, and the replicas that the directory gave.
    locations: Mutex<HashMap<GroupId, (Instant, Vec<NodeId>)>>,
}

impl Discovery {
    pub fn new(nodes: &[NodeEntry]) -> Self {
        let founders = nodes.iter().filter(|node| !node.joined).map(|node| node.id);
        let topology = Topology {
            directory_replicas: Placement::for_founders(founders).replicas,
            ..Topology::default()
        };
        Self {
            listed_nodes: nodes.to_vec(),
            listed_ids: nodes.iter().map(|node| node.id).collect(),
            cluster_file_path: None,
            later_listed_nodes: Mutex::default(),
            topology: watch::Sender::new(topology),
            refresh_time: Default::default(),
            is_slow: AtomicBool::new(false),
            locations: Mutex::default(),
        }
    }

    fn is_listed(&self, id: NodeId) -> bool {
        self.listed_ids.contains(&id) || self.later_listed_nodes.lock().iter().any(|node| node.id == id)
    }
}

fn create_entry(info: &NodeInfo) -> NodeEntry {
    let NodeInfo { id, name, address, rack } = info.clone();
    NodeEntry { id, name, address, rack, joined: true, ..NodeEntry::default() }
}

impl ConnectionPool {
    /// Makes the pool look for new nodes in the cluster file at `path` whenever no known node answers.
    pub fn with_cluster_file(mut self, path: Option<PathBuf>) -> Self {
        self.discovery.cluster_file_path = path;
        self
    }

    /// Returns the topology that this process knows. Its version is 0 until it has learned one.
    pub fn subscribe_to_topology(&self) -> watch::Receiver<Topology> {
        self.discovery.topology.subscribe()
    }

    pub fn apply_topology_delta(&self, delta: Topology) {
        self.discovery.topology.send_if_modified(|topology| {
            let is_newer = delta.version > topology.version;
            for node in
                delta.nodes.values().filter(|node| is_newer && !self.discovery.is_listed(node.info.id))
            {
                self.peers.set_peer(create_entry(&node.info));
            }
            topology.apply_delta(delta);
            is_newer
        });
    }

    /// Lists the nodes of the cluster file in its order, then the other known nodes that are not removed.
    pub fn list_nodes(&self) -> Vec<NodeEntry> {
        let topology = self.discovery.topology.borrow();
        let others = topology
            .nodes
            .values()
            .filter(|node| !node.is_removed && !self.discovery.is_listed(node.info.id));
        let later_listed_nodes = self.discovery.later_listed_nodes.lock().clone();
        self.discovery
            .listed_nodes
            .iter()
            .cloned()
            .chain(later_listed_nodes)
            .chain(others.map(|node| create_entry(&node.info)))
            .collect()
    }

    /// Returns the nodes of the cluster file, in its order.
    pub fn get_listed_nodes(&self) -> &[NodeEntry] {
        &self.discovery.listed_nodes
    }

    pub fn is_removed(&self, node: NodeId) -> bool {
        self.discovery.topology.borrow().nodes.get(&node).is_some_and(|node| node.is_removed)
    }

    pub fn get_directory_replicas(&self) -> Vec<NodeId> {
        self.discovery.topology.borrow().directory_replicas.clone()
    }

    /// Calls the directory's leader; see [`Self::call_leader`].
    pub async fn call_directory<R: Request>(&self, request: &R, deadline: Instant) -> Result<R::Response> {
        Ok(self.call_leader(GroupId::Directory, &self.get_directory_replicas(), request, deadline).await?.0)
    }

    /// Asks a few nodes for their topology. It returns within a few seconds, whether or not any answers.
    pub async fn refresh_topology(&self) {
        self.refresh_topology_until(|| false).await;
    }

    /// Refreshes the topology if any of `nodes` is unknown.
    pub async fn discover_nodes(&self, nodes: &[NodeId]) {
        let are_known = || nodes.iter().all(|node| self.find_peer(*node).is_some());
        if !are_known() {
            Box::pin(self.refresh_topology_until(are_known)).await;
        }
    }

    async fn refresh_topology_until(&self, is_sufficient: impl Fn() -> bool) {
        let call_time = Instant::now();
        let mut refresh_time = self.discovery.refresh_time.lock().await;
        if is_sufficient() || refresh_time.is_some_and(|time| time > call_time) {
            return;
        }
        let start_time = *refresh_time.insert(Instant::now());
        let mut sources: Vec<_> = self.list_nodes().iter().map(|node| node.id).collect();
        sources.shuffle(&mut rand::rng());
        sources.sort_by_cached_key(|node| self.find_peer(*node).is_none_or(|peer| peer.has_failed()));
        let request = &GetTopology { known_version: self.discovery.topology.borrow().version };
        let calls = futures::stream::iter(sources).map(|node| self.call(node, request));
        let mut responses = calls.buffer_unordered(TOPOLOGY_SOURCE_COUNT);
        let was_slow = self.discovery.is_slow.swap(true, Ordering::Relaxed);
        let mut response_count = 0;
        while response_count < TOPOLOGY_SOURCE_COUNT && !is_sufficient() {
            let limit =
                if was_slow && response_count == 0 { SLOW_TOPOLOGY_TIMEOUT } else { TOPOLOGY_TIMEOUT };
            let Ok(Some(response)) = timeout_at((start_time + limit).into(), responses.next()).await else {
                break;
            };
            let Ok(delta) = response else { continue };
            response_count += 1;
            delta.into_iter().for_each(|delta| self.apply_topology_delta(delta));
            if start_time.elapsed() < TOPOLOGY_TIMEOUT {
                self.discovery.is_slow.store(false, Ordering::Relaxed);
            }
        }
        if response_count == 0 {
            let _ = timeout(TOPOLOGY_TIMEOUT, self.add_later_listed_nodes()).await;
        }
    }

    /// Every known node may have been replaced while this process sent nothing. The next refresh asks the new ones.
    async fn add_later_listed_nodes(&self) {
        let Some(path) = self.discovery.cluster_file_path.clone() else { return };
        let Ok(Ok(file)) = tokio::task::spawn_blocking(move || ClusterFile::read(&path)).await else {
            return;
        };
        file.nodes.into_iter().for_each(|node| self.add_listed_node(node));
    }

    fn add_listed_node(&self, node: NodeEntry) {
        if self.find_peer(node.id).is_none() {
            self.peers.set_peer(node.clone());
            self.discovery.later_listed_nodes.lock().push(node);
        }
    }

    /// Treats those of `nodes` that are unknown as nodes of the cluster file.
    pub fn add_configured_nodes(&self, nodes: &[NodeInfo]) {
        nodes.iter().for_each(|info| self.add_listed_node(create_entry(info)));
    }

    /// Reads the topology from those of `nodes` that are unknown.
    pub async fn read_topology_from_unknown_nodes(&self, nodes: &[NodeInfo]) {
        for info in nodes {
            if self.find_peer(info.id).is_none() {
                self.peers.set_peer(create_entry(info));
                let request = GetTopology { known_version: self.discovery.topology.borrow().version };
                if let Ok(Some(delta)) = self.call(info.id, &request).await {
                    self.apply_topology_delta(delta);
                }
            }
        }
    }

    /// Adds the group's replicas that were looked up to `listed`. Either list can be the newer one.
    pub(crate) fn resolve_replicas(&self, group: GroupId, listed: &[NodeId]) -> Vec<NodeId> {
        let mut located = match group {
            GroupId::Directory => self.get_directory_replicas(),
            _ => self
                .discovery
                .locations
                .lock()
                .get(&group)
                .map(|(_, nodes)| nodes.clone())
                .unwrap_or_default(),
        };
        located.retain(|node| !listed.contains(node));
        [listed, &located].concat()
    }

    /// Keeps looking up the replicas of `group`, for a call that none of the known ones has served.
    pub(crate) async fn track_location(&self, group: GroupId) -> Infallible {
        loop {
            sleep(LOOKUP_DELAY).await;
            if !self.claim_lookup(group) {
                continue;
            }
            let look_up = async {
                let request = GetPlacement { group };
                let deadline = Instant::now() + LOOKUP_INTERVAL;
                let progress = CallProgress::default();
                let result =
                    self.retry_on_replicas(GroupId::Directory, &[], &request, deadline, &progress).await;
                let holders = result.ok()?.0?.list_holders();
                self.discover_nodes(&holders).await;
                self.discovery.locations.lock().insert(group, (Instant::now(), holders))
            };
            if group == GroupId::Directory {
                self.refresh_topology().await;
            } else {
                let _ = tokio::join!(timeout(LOOKUP_INTERVAL, look_up), self.refresh_topology());
            }
        }
    }

    fn claim_lookup(&self, group: GroupId) -> bool {
        let mut locations = self.discovery.locations.lock();
        let is_due = locations.get(&group).is_none_or(|(time, _)| time.elapsed() >= LOOKUP_INTERVAL);
        if is_due {
            locations.entry(group).or_insert_with(|| (Instant::now(), Vec::new())).0 = Instant::now();
        }
        is_due
    }
}
