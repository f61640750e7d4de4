//! Serves the directory, on the nodes that hold a replica of it.

mod recovery;
pub(crate) mod table_names;
pub(crate) mod token_synchronization;
mod tokens;
mod views;

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::{join_all, try_join_all};
use parking_lot::RwLock;
use restow_consensus::{GroupHandle, GroupOptions};
use restow_protocol::messages::directory::{
    CanPlaceContainer, CountRequests, CreateTable, CreateTableResponse, DirectoryContainers, FindTable,
    ListContainers, ListTables, PlaceContainers, ReadAssignments, RegisterNode, Registration,
    ReleaseContainer, ReleaseTable, SetContainerWeights, TableLocation,
};
use restow_protocol::messages::placement::{
    ClusterDescription, DescribeCluster, GetPlacement, ResetPlacement, SetNodeState,
};
use restow_protocol::{Authenticated, HandlerError, NodeEntry, Router};
use restow_state::directory::{
    AssignmentPage, BackgroundIntervals, CONTAINER_REPLICA_COUNT, ChangeStep, DirectoryCommand,
    DirectoryState, NodeHealth, NodeInfo, NodeState, Placement, RequestId, TableEntry, get_replica_count,
};
use restow_types::{ContainerKey, Error, GroupId, Lineage, LogPosition, NodeId, Result};
use tokio::sync::watch;

use self::table_names::RenewalTimes;
use crate::Node;
use crate::history::{ContinuationQueue, PreparedIncarnations, continue_directory};
use crate::process::data_directory::FOUNDER_MISMATCH_MESSAGE;
use crate::repair::{Coordinator, probe_nodes};
use crate::replicas::replicated::{Replicated, ReplicatedState};

/// In a larger cluster, a placement relies on the latest round of probes, and probes only the nodes in doubt.
const MAX_FULLY_PROBED_NODE_COUNT: usize = 16;

impl ReplicatedState for DirectoryState {
    type Command = DirectoryCommand;
    type Output = ();

    fn apply_command(&mut self, command: DirectoryCommand) -> Result<()> {
        self.apply(command)
    }

    fn record_position(&mut self, position: LogPosition) {
        self.record_command_position(position);
    }
}

pub fn describe_node(entry: &NodeEntry) -> NodeInfo {
    NodeInfo {
        id: entry.id,
        name: entry.name.clone(),
        address: entry.address.clone(),
        rack: entry.rack.clone(),
    }
}

pub struct DirectoryService {
    pub(crate) node: Arc<Node>,
    replica: RwLock<Option<Arc<Replicated<DirectoryState>>>>,
    /// The result of the latest round of probes, while this node leads.
    health: watch::Sender<Option<NodeHealth>>,
    pub(crate) renewal_times: RenewalTimes,
    /// The version of the renames that every responsive node has applied. It is locked while the nodes are asked.
    applied_rename_version: tokio::sync::Mutex<u64>,
    pub(crate) prepared_incarnations: Arc<PreparedIncarnations>,
    pub(crate) continuations: ContinuationQueue,
}

impl DirectoryService {
    pub fn new(node: Arc<Node>) -> Arc<Self> {
        Arc::new(Self {
            node,
            replica: RwLock::default(),
            health: watch::Sender::default(),
            renewal_times: Arc::default(),
            applied_rename_version: Default::default(),
            prepared_incarnations: Arc::default(),
            continuations: ContinuationQueue::default(),
        })
    }

    pub async fn open_replica(self: &Arc<Self>, options: GroupOptions) -> Result<GroupHandle> {
        let initial_state = DirectoryState::new(self.node.config.cluster.iter_founders().map(describe_node));
        let replica = Replicated::open(&self.node.consensus, options, initial_state).await?;
        let replica = Arc::new(
            replica.with_prerequisite(Arc::clone(&self.prepared_incarnations).create_prerequisite()),
        );
        *self.replica.write() = Some(Arc::clone(&replica));
        tokio::spawn(continue_directory(Arc::clone(self), Arc::clone(&replica)));
        let group = replica.get_group();
        let node = Arc::clone(&self.node);
        let health = self.health.clone();
        tokio::spawn(
            Coordinator { node, directory: replica, health, renewal_times: self.renewal_times.clone() }.run(),
        );
        Ok(group)
    }

    pub async fn remove_replica(&self) -> Result<()> {
        self.replica.write().take();
        self.node.consensus.remove_group(GroupId::Directory).await
    }

    /// Returns the replica if it may serve requests.
    pub(crate) fn get_replica(&self) -> Result<Arc<Replicated<DirectoryState>>> {
        let replica = self.get_open_replica()?;
        if replica.read_applied(|state| self.is_awaiting_incarnation(state)) {
            return Err(Error::unavailable(
                "the directory has restarted, and has yet to commit its incarnation",
            ));
        }
        Ok(replica)
    }

    pub(crate) fn get_open_replica(&self) -> Result<Arc<Replicated<DirectoryState>>> {
        let replica = self.replica.read().clone();
        replica.ok_or_else(|| {
            Error::unavailable(format!("node {} has no replica of the directory", self.node.id))
        })
    }

    pub fn register_handlers(self: &Arc<Self>, router: &mut Router) {
        self.register_token_handlers(router);
        self.register_name_handlers(router);
        self.register_view_handlers(router);
        self.register_recovery_handlers(router);
        router.register(self, Self::register_node);
        router.register(self, Self::count_requests);
        router.register(self, Self::create_table);
        router.register(self, Self::find_table);
        router.register(self, Self::list_tables);
        router.register(self, Self::release_table);
        router.register(self, Self::release_container);
        router.register(self, Self::place_containers);
        router.register(self, Self::can_place_container);
        router.register(self, Self::list_containers);
        router.register(self, Self::set_container_weights);
        router.register(self, Self::read_assignments);
        router.register(self, Self::get_placement);
        router.register(self, Self::reset_placement);
        router.register(self, Self::describe_cluster);
        router.register(self, Self::set_node_state);
    }

    async fn register_node(self: Arc<Self>, request: RegisterNode) -> Result<Registration, HandlerError> {
        let RegisterNode { info, boot_nonce, disk_id, founder_hash } = request;
        self.get_replica()?.check_leadership()?;
        if founder_hash != self.node.config.cluster.hash_founders() {
            return Err(Error::invalid_input(FOUNDER_MISMATCH_MESSAGE).into());
        }
        let node = info.id;
        if self.get_replica()?.read_applied(|state| state.get_disk_id(node)) != Some(disk_id) {
            self.get_replica()?.propose(&DirectoryCommand::RegisterDisk { node, disk_id }).await?;
        }
        self.get_replica()?.propose(&DirectoryCommand::RegisterNode { info, boot_nonce }).await?;
        Ok(self.get_replica()?.read_applied(|state| Registration {
            assignment_count: state.get_assignment_log(node).len(),
            logs_of_earlier_disks: state.list_logs_of_earlier_disks(node),
        }))
    }

    async fn count_requests(self: Arc<Self>, _: CountRequests) -> Result<u64, HandlerError> {
        self.get_replica()?.read_linearizable(DirectoryState::count_requests).await
    }

    /// Every request of a client that changes the directory goes through this, unless no later state can be affected.
    async fn propose_once(
        &self,
        request_id: RequestId,
        command: DirectoryCommand,
    ) -> Result<(), HandlerError> {
        let command = self.avoid_lost_ids(command)?;
        self.get_replica()?
            .propose(&DirectoryCommand::ApplyOnce { request_id, command: Box::new(command) })
            .await
    }

    async fn create_table(
        self: Arc<Self>,
        request: CreateTable,
    ) -> Result<CreateTableResponse, HandlerError> {
        let CreateTable { name, schema, options, request_id, creation_id, is_staged } = request;
        self.get_replica()?.check_leadership()?;
        let unavailable_nodes = self.find_unavailable_nodes().await?;
        let absent_nodes = self.find_absent_nodes(&unavailable_nodes).await?;
        let command = DirectoryCommand::CreateTable {
            absent_nodes,
            is_staged,
            name,
            schema,
            options,
            request_id: creation_id,
            unavailable_nodes,
            lineage: Lineage(rand::random()),
        };
        self.propose_once(request_id, command).await?;
        let response = self.get_replica()?.read_applied(|state| {
            let table = state.find_table_by_request(creation_id)?;
            Some(CreateTableResponse { location: locate_table(state, table), is_dropped: table.is_dropped })
        });
        Ok(response.ok_or_else(|| Error::invalid_input("request_id belongs to another request"))?)
    }

    async fn find_table(
        self: Arc<Self>,
        Authenticated { caller, request }: Authenticated<FindTable>,
    ) -> Result<Option<TableLocation>, HandlerError> {
        let find_location = |state: &DirectoryState| {
            let table = state.find_table(&request.name)?;
            Some((locate_table(state, table), state.get_renames().get_table_version(table.id)))
        };
        let Some((location, rename_version)) = self.read_settled_name(&request.name, find_location).await?
        else {
            return Ok(None);
        };
        // A node that lacks the rename would check the caller's right on the old name.
        if rename_version > 0 && !caller.permissions.tables.is_empty() {
            self.wait_for_renames(rename_version).await;
        }
        Ok(Some(location))
    }

    async fn list_tables(
        self: Arc<Self>,
        call: Authenticated<ListTables>,
    ) -> Result<Vec<TableLocation>, HandlerError> {
        let is_readable = |table: &&TableEntry| call.caller.permissions.get_right(&table.name).is_some();
        self.get_replica()?
            .read_linearizable(|state| {
                state.iter_tables().filter(is_readable).map(|table| locate_table(state, table)).collect()
            })
            .await
    }

    async fn release_table(self: Arc<Self>, request: ReleaseTable) -> Result<(), HandlerError> {
        self.get_replica()?.propose(&DirectoryCommand::DropTable { table: request.table }).await
    }

    async fn release_container(self: Arc<Self>, request: ReleaseContainer) -> Result<(), HandlerError> {
        self.get_replica()?.propose(&DirectoryCommand::ReleaseContainer { key: request.key }).await
    }

    async fn place_containers(
        self: Arc<Self>,
        request: PlaceContainers,
    ) -> Result<Vec<Placement>, HandlerError> {
        self.get_replica()?.check_leadership()?;
        let unavailable_nodes = self.find_unavailable_nodes().await?;
        let active_nodes = self.get_replica()?.read_applied(list_active_nodes);
        let slow_nodes = self.node.probe_history.lock().list_slow_nodes(&active_nodes);
        let place_container = async |(container, placement_group)| {
            let key = ContainerKey { table: request.table, container };
            let command = DirectoryCommand::PlaceContainer {
                key,
                placement_group,
                unavailable_nodes: unavailable_nodes.clone(),
                slow_nodes: slow_nodes.clone(),
                spreads_appends: active_nodes.len() >= crate::repair::slow_nodes::MIN_NODE_COUNT,
            };
            self.get_replica()?.propose(&command).await?;
            let placement = self
                .get_replica()?
                .read_applied(|state| state.get_placement(GroupId::Container(key)).cloned());
            Ok(placement.ok_or_else(|| {
                Error::invalid_input(format!("{key} has been dropped"))
                    .with_code(restow_types::ErrorCode::TableDropped)
            })?)
        };
        try_join_all(request.containers.iter().cloned().map(place_container)).await
    }

    async fn can_place_container(self: Arc<Self>, _: CanPlaceContainer) -> Result<bool, HandlerError> {
        let active_nodes = self.get_replica()?.read_linearizable(list_active_nodes).await?;
        let replica_count = CONTAINER_REPLICA_COUNT.min(active_nodes.len());
        let unavailable_nodes = self.find_unavailable_nodes().await?;
        // That list leaves out the slow and the full nodes if there are many, so the others are probed again.
        let mut candidates = active_nodes;
        candidates.retain(|node| !unavailable_nodes.contains(node));
        candidates.truncate(MAX_FULLY_PROBED_NODE_COUNT);
        let candidate_count = candidates.len();
        let health = probe_nodes(&self.node, candidates, BackgroundIntervals::MESSAGE_SPACING).await;
        Ok(candidate_count - health.unavailable.len() - health.full.len() > replica_count / 2)
    }

    async fn list_containers(
        self: Arc<Self>,
        ListContainers { table }: ListContainers,
    ) -> Result<DirectoryContainers, HandlerError> {
        let list_containers = |state: &DirectoryState| DirectoryContainers {
            placements: (state.iter_container_placements(table))
                .map(|(key, placement)| (key.container, placement.clone()))
                .collect(),
            released_containers: state.iter_released_containers(table).collect(),
            lost_nodes: state.iter_nodes().filter(|it| state.is_node_lost(it)).map(|it| it.info.id).collect(),
            is_confirmed: state.is_table_confirmed(table),
        };
        self.get_replica()?.read_linearizable(list_containers).await
    }

    async fn set_container_weights(
        self: Arc<Self>,
        request: SetContainerWeights,
    ) -> Result<(), HandlerError> {
        let (replica, SetContainerWeights { table, mut weights }) = (self.get_replica()?, request);
        let remove_recorded_weights = |state: &DirectoryState| {
            weights.retain(|&(container, weight)| {
                let placement = state.get_placement(GroupId::Container(ContainerKey { table, container }));
                placement.is_some_and(|placement| placement.weight != weight)
            });
        };
        replica.read_linearizable(remove_recorded_weights).await?;
        if weights.is_empty() {
            return Ok(());
        }
        replica.propose(&DirectoryCommand::SetContainerWeights { table, weights }).await
    }

    async fn read_assignments(self: Arc<Self>, request: ReadAssignments) -> Result<AssignmentPage> {
        let replica = self.get_replica()?;
        // It may have entries that its group has lost, and a node cannot take back a drop.
        if replica.get_group().subscribe_to_status().borrow().non_voting_reason.is_some() {
            return Err(Error::unavailable(format!(
                "the directory's replica on node {} is recovering",
                self.node.id
            )));
        }
        let page = replica.read_applied(|state| state.create_assignment_page(request.node, request.cursor));
        Ok(AssignmentPage { position: replica.get_applied_position(), ..page })
    }

    async fn get_placement(
        self: Arc<Self>,
        request: GetPlacement,
    ) -> Result<Option<Placement>, HandlerError> {
        self.get_replica()?.read_linearizable(|state| state.get_placement(request.group).cloned()).await
    }

    async fn reset_placement(self: Arc<Self>, request: ResetPlacement) -> Result<bool, HandlerError> {
        let ResetPlacement { group, placement_version: version, voter, survivors } = request;
        let replica = self.get_replica()?;
        let step = ChangeStep::Reset { voter, survivors };
        replica.propose(&DirectoryCommand::ChangePlacement { group, version, step }).await?;
        Ok(replica.read_applied(|state| state.get_placement(group).is_none_or(|it| it.replicas == [voter])))
    }

    async fn describe_cluster(
        self: Arc<Self>,
        _: DescribeCluster,
    ) -> Result<ClusterDescription, HandlerError> {
        let describe = |state: &DirectoryState| {
            let health = self.health.borrow().clone().unwrap_or_default();
            let dead_nodes: BTreeSet<_> =
                state.iter_nodes().filter(|node| node.is_dead).map(|node| node.info.id).collect();
            let is_degraded =
                |placement: &Placement| placement.replicas.iter().any(|node| dead_nodes.contains(node));
            let placements = state.iter_placements();
            let incomplete =
                placements.filter(|(group, it)| it.replicas.len() < get_replica_count(*group, usize::MAX));
            ClusterDescription {
                incomplete_groups: incomplete.map(|(group, it)| (group, it.replicas.len())).collect(),
                late_nodes: state.list_late_nodes(&health),
                single_rack_containers: state.list_single_rack_containers(&health),
                nodes: state.iter_nodes().cloned().collect(),
                changes: state.iter_changing_placements().map(|(group, it)| (group, it.clone())).collect(),
                degraded_group_count: state.iter_placements().filter(|(_, it)| is_degraded(it)).count(),
            }
        };
        self.get_replica()?.read_linearizable(describe).await
    }

    async fn set_node_state(self: Arc<Self>, request: SetNodeState) -> Result<(), HandlerError> {
        let SetNodeState { node, state, request_id } = request;
        self.propose_once(request_id, DirectoryCommand::SetNodeState { node, state }).await
    }

    /// Returns those of `unavailable_nodes` that are not just slow or full, if a log would otherwise include them.
    async fn find_absent_nodes(&self, unavailable_nodes: &[NodeId]) -> Result<Vec<NodeId>> {
        let pool = &self.node.pool;
        let (active_node_count, directory_replicas) = self.get_replica()?.read_applied(|state| {
            (state.count_active_nodes(), state.get_topology().directory_replicas.clone())
        });
        if active_node_count
            >= unavailable_nodes.len() + get_replica_count(GroupId::Directory, active_node_count)
        {
            return Ok(Vec::new());
        }
        let health = self.health.borrow().clone().unwrap_or_default();
        let check_node = async |node: &NodeId| {
            let is_absent = (health.unavailable.contains(node) && !health.unsettled.contains(node))
                || (pool.is_suspected(*node)
                    && (!directory_replicas.contains(node) || pool.is_port_closed(*node).await));
            is_absent.then_some(*node)
        };
        let mut absent_nodes =
            Vec::from_iter(join_all(unavailable_nodes.iter().map(check_node)).await.into_iter().flatten());
        // The log would then keep all of them. The directory's replicas are back by the time that it commits the table.
        if 2 * absent_nodes.len() >= active_node_count {
            absent_nodes.retain(|node| !directory_replicas.contains(node));
        }
        Ok(absent_nodes)
    }

    /// These nodes get a new replica only if too few others can take it.
    async fn find_unavailable_nodes(&self) -> Result<Vec<NodeId>> {
        let pool = &self.node.pool;
        let mut nodes = self.get_replica()?.read_applied(list_active_nodes);
        let active_node_count = nodes.len();
        let mut known_unavailable = BTreeSet::new();
        if nodes.len() > MAX_FULLY_PROBED_NODE_COUNT {
            let health = self.health.borrow().clone().unwrap_or_default();
            known_unavailable = &health.unavailable - &health.unsettled;
            nodes.retain(|node| {
                !known_unavailable.contains(node)
                    && (health.unavailable.contains(node)
                        || health.full.contains(node)
                        || pool.is_suspected(*node))
            });
        }
        let NodeHealth { mut unavailable, full, .. } =
            probe_nodes(&self.node, nodes, BackgroundIntervals::MESSAGE_SPACING).await;
        unavailable.extend(known_unavailable);
        // If too few nodes answered in time, a slow node is a better choice than one whose connection has failed.
        let replica_count = CONTAINER_REPLICA_COUNT.min(active_node_count.saturating_sub(1));
        if unavailable.len() + replica_count > active_node_count {
            unavailable.retain(|node| pool.is_suspected(*node));
        }
        // The same holds for a node that is low on disk space.
        if unavailable.len() + full.len() + replica_count <= active_node_count {
            unavailable.extend(full);
        }
        Ok(unavailable.into_iter().collect())
    }
}

fn list_active_nodes(state: &DirectoryState) -> Vec<NodeId> {
    state.iter_nodes().filter(|node| node.state == NodeState::Active).map(|node| node.info.id).collect()
}

fn locate_table(state: &DirectoryState, table: &TableEntry) -> TableLocation {
    TableLocation {
        id: table.id,
        name: table.name.clone(),
        replicas: state.list_table_log_replicas(table.id),
    }
}
