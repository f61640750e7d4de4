//! Serves the directory, on the nodes that hold a replica of it.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use restow_consensus::{GroupOptions, GroupStatus};
use restow_protocol::messages::directory::{
    Assignment, AssignmentPage, CreateTable, CreateTableResponse, FindTable, ListTables, PlaceContainers,
    RegisterNode, ReleaseContainer, ReleaseTable, TableLocation, WatchAssignments,
};
use restow_protocol::messages::node::Ping;
use restow_protocol::{Authenticated, HandlerError, NodeEntry, Router};
use restow_state::directory::{DirectoryCommand, DirectoryState, NodeInfo, TableEntry};
use restow_types::{ContainerKey, Error, GroupId, NodeId, Result};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::Node;
use crate::replicated::{Replicated, ReplicatedState};

/// A node that does not answer in this time gets a new replica only if too few others answer.
const PING_TIMEOUT: Duration = Duration::from_millis(300);
/// Enough to reconnect to a node that is back, without delaying every seal while a node is paused.
const SUSPECTED_NODE_PING_TIMEOUT: Duration = Duration::from_millis(20);
/// After an empty page, the node asks another replica, in case this one is partitioned.
const WATCH_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_PAGE_ASSIGNMENTS: usize = 64;

impl ReplicatedState for DirectoryState {
    type Command = DirectoryCommand;
    type Output = ();

    fn apply_command(&mut self, command: DirectoryCommand) -> Result<()> {
        self.apply(command)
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
    node: Arc<Node>,
    pub(crate) replica: Replicated<DirectoryState>,
}

impl DirectoryService {
    /// Returns `None` on a node that is not one of the directory's replicas.
    pub async fn open(node: Arc<Node>) -> Result<Option<Arc<Self>>> {
        let voters = node.config.cluster.get_directory_replicas();
        if !voters.contains(&node.id) {
            return Ok(None);
        }
        let initial_state = DirectoryState::new(node.config.cluster.nodes.iter().map(describe_node));
        let options = GroupOptions::new(GroupId::Directory, voters);
        let replica = Replicated::open(&node.consensus, options, initial_state).await?;
        Ok(Some(Arc::new(Self { node, replica })))
    }

    pub fn register_handlers(self: &Arc<Self>, router: &mut Router) {
        self.register_token_handlers(router);
        router.register(self, Self::register_node);
        router.register(self, Self::create_table);
        router.register(self, Self::find_table);
        router.register(self, Self::list_tables);
        router.register(self, Self::release_table);
        router.register(self, Self::release_container);
        router.register(self, Self::place_containers);
        router.register(self, Self::watch_assignments);
    }

    pub fn subscribe_to_status(&self) -> watch::Receiver<GroupStatus> {
        self.replica.subscribe_to_status()
    }

    async fn register_node(self: Arc<Self>, request: RegisterNode) -> Result<usize, HandlerError> {
        let RegisterNode { info, boot_nonce } = request;
        let node = info.id;
        self.replica.propose(&DirectoryCommand::RegisterNode { info, boot_nonce }).await?;
        Ok(self.replica.read_applied(|state| state.get_node_groups(node).len()))
    }

    async fn create_table(
        self: Arc<Self>,
        request: CreateTable,
    ) -> Result<CreateTableResponse, HandlerError> {
        let CreateTable { name, schema, options, request_id } = request;
        self.replica.check_leadership()?;
        let unavailable_nodes = self.find_unavailable_nodes().await;
        let command = DirectoryCommand::CreateTable {
            name: name.clone(),
            schema,
            options,
            request_id,
            unavailable_nodes,
        };
        self.replica.propose(&command).await?;
        let response = self.replica.read_applied(|state| {
            let table = state.find_table(&name)?;
            Some(CreateTableResponse {
                location: locate_table(state, table),
                is_created: table.request_id == request_id,
            })
        });
        Ok(response.ok_or_else(|| {
            Error::outcome_unknown(format!("table {name:?} was dropped while it was created"))
        })?)
    }

    async fn find_table(self: Arc<Self>, request: FindTable) -> Result<Option<TableLocation>, HandlerError> {
        self.replica
            .read_linearizable(|state| Some(locate_table(state, state.find_table(&request.name)?)))
            .await
    }

    async fn list_tables(
        self: Arc<Self>,
        call: Authenticated<ListTables>,
    ) -> Result<Vec<TableLocation>, HandlerError> {
        let is_readable = |table: &&TableEntry| call.caller.permissions.get_right(&table.name).is_some();
        self.replica
            .read_linearizable(|state| {
                state.iter_tables().filter(is_readable).map(|table| locate_table(state, table)).collect()
            })
            .await
    }

    async fn release_table(self: Arc<Self>, request: ReleaseTable) -> Result<(), HandlerError> {
        self.replica.propose(&DirectoryCommand::DropTable { table: request.table }).await
    }

    async fn release_container(self: Arc<Self>, request: ReleaseContainer) -> Result<(), HandlerError> {
        self.replica.propose(&DirectoryCommand::ReleaseContainer { key: request.key }).await
    }

    async fn place_containers(
        self: Arc<Self>,
        request: PlaceContainers,
    ) -> Result<Vec<Vec<NodeId>>, HandlerError> {
        self.replica.check_leadership()?;
        let unavailable_nodes = self.find_unavailable_nodes().await;
        let place_container = async |container| {
            let key = ContainerKey { table: request.table, container };
            let command =
                DirectoryCommand::PlaceContainer { key, unavailable_nodes: unavailable_nodes.clone() };
            self.replica.propose(&command).await?;
            Ok(self.replica.read_applied(|state| get_replicas(state, GroupId::Container(key))))
        };
        try_join_all(request.containers.iter().copied().map(place_container)).await
    }

    async fn watch_assignments(self: Arc<Self>, request: WatchAssignments) -> Result<AssignmentPage> {
        let WatchAssignments { node, cursor } = request;
        let has_new_entries = |state: &DirectoryState| {
            state.get_node_groups(node).len() > cursor.group_count
                || state.get_dropped_tables().len() > cursor.dropped_table_count
                || state.get_released_containers().len() > cursor.released_container_count
        };
        timeout(WATCH_TIMEOUT, self.replica.wait_until(has_new_entries)).await.unwrap_or(Ok(()))?;
        self.replica.read_applied(|state| {
            let groups =
                state.get_node_groups(node).iter().skip(cursor.group_count).take(MAX_PAGE_ASSIGNMENTS);
            let assignments = groups.map(|group| describe_assignment(state, *group)).collect::<Option<_>>();
            Ok(AssignmentPage {
                assignments: assignments
                    .ok_or_else(|| Error::internal("an assigned group has no table or placement"))?,
                released_containers: (state.get_released_containers().get(cursor.released_container_count..))
                    .unwrap_or_default()
                    .to_vec(),
                dropped_tables: state
                    .get_dropped_tables()
                    .iter()
                    .skip(cursor.dropped_table_count)
                    .copied()
                    .collect(),
            })
        })
    }

    async fn find_unavailable_nodes(&self) -> Vec<NodeId> {
        let pool = &self.node.pool;
        let probe_node = async |node: NodeId| {
            let ping_timeout =
                if pool.is_suspected(node) { SUSPECTED_NODE_PING_TIMEOUT } else { PING_TIMEOUT };
            let is_available = matches!(timeout(ping_timeout, pool.call(node, &Ping)).await, Ok(Ok(())));
            (!is_available).then_some(node)
        };
        let nodes = self.node.config.cluster.nodes.iter().map(|entry| entry.id);
        join_all(nodes.map(probe_node)).await.into_iter().flatten().collect()
    }
}

fn get_replicas(state: &DirectoryState, group: GroupId) -> Vec<NodeId> {
    state.get_placement(group).unwrap_or_default().iter().map(|replica| replica.node).collect()
}

fn locate_table(state: &DirectoryState, table: &TableEntry) -> TableLocation {
    TableLocation {
        id: table.id,
        name: table.name.clone(),
        replicas: get_replicas(state, GroupId::Table(table.id)),
    }
}

fn describe_assignment(state: &DirectoryState, group: GroupId) -> Option<Assignment> {
    let (table, container) = match group {
        GroupId::Directory => return None,
        GroupId::Table(table) => (table, None),
        GroupId::Container(key) => (key.table, Some(key.container)),
    };
    Some(Assignment {
        table: state.get_table(table)?.clone(),
        table_log_replicas: get_replicas(state, GroupId::Table(table)),
        container,
        placement: state.get_placement(group)?.to_vec(),
    })
}
