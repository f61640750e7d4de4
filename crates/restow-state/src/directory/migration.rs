//! Converts the directory's stored types from earlier versions, under the rules in [`crate::v1`].

use std::collections::{BTreeMap, BTreeSet};

use restow_types::{ContainerKey, ErrorCode, GroupId, Lineage, NodeId, Record, Result, TableId, deserialize};
use serde::Deserialize;

use super::names::NameState;
use super::recovery::DiskEntry;
use super::requests::{RejectedRequest, RequestLog};
use super::{
    Assignment, DirectoryCommand, DirectoryState, NodeEntry, Placement, TableEntry, TokenList, Topology,
};
use crate::v1::{convert_unchanged, directory as v1};

impl Record for DirectoryState {
    const NAME: &'static str = "the directory's state";
    type V1 = v1::DirectoryState;

    fn deserialize_v2(body: &[u8]) -> Result<Self> {
        deserialize::<DirectoryStateV2>(body).map(Into::into)
    }

    fn deserialize_v3(body: &[u8]) -> Result<Self> {
        deserialize::<DirectoryStateV3>(body).map(Into::into)
    }
}

/// A field has a current type only while that keeps its encoding.
#[derive(Deserialize)]
struct DirectoryStateV2 {
    tokens: TokenList,
    nodes: BTreeMap<NodeId, NodeEntry>,
    tables: Vec<TableEntry>,
    table_ids: BTreeMap<String, TableId>,
    placements: BTreeMap<GroupId, Placement>,
    changing_groups: BTreeSet<GroupId>,
    irregular_groups: BTreeSet<GroupId>,
    topology: Topology,
    assignment_logs: BTreeMap<NodeId, Vec<GroupId>>,
    dropped_tables: Vec<TableId>,
    released_containers: BTreeSet<ContainerKey>,
    disks: BTreeMap<NodeId, DiskEntry>,
    names: NameState,
}

impl From<DirectoryStateV2> for DirectoryState {
    fn from(old: DirectoryStateV2) -> Self {
        Self {
            tokens: old.tokens,
            nodes: old.nodes,
            tables: old.tables.into(),
            table_ids: old.table_ids,
            placements: old.placements,
            changing_groups: old.changing_groups,
            irregular_groups: old.irregular_groups,
            topology: old.topology,
            assignment_logs: old.assignment_logs,
            dropped_tables: old.dropped_tables,
            release_log: old.released_containers.iter().copied().collect(),
            released_containers: old.released_containers,
            disks: old.disks,
            names: old.names,
            requests: Default::default(),
            drop_token_versions: Default::default(),
            incarnations: Vec::new(),
            last_command_position: Default::default(),
            views: Default::default(),
        }
    }
}

/// Postcard encodes a nested structure as the sequence of its fields.
#[derive(Deserialize)]
struct DirectoryStateV3 {
    earlier_fields: DirectoryStateV2,
    discarded_outcome_count: u64,
    outcomes: Vec<(u64, Result<(), String>)>,
    drop_token_versions: BTreeMap<usize, u64>,
}

impl From<DirectoryStateV3> for DirectoryState {
    fn from(old: DirectoryStateV3) -> Self {
        let outcomes =
            old.outcomes.into_iter().map(|(nonce, outcome)| (nonce, outcome.map_err(convert_rejection)));
        Self {
            requests: RequestLog {
                discarded_count: old.discarded_outcome_count,
                outcomes: outcomes.collect(),
            },
            drop_token_versions: old.drop_token_versions,
            ..old.earlier_fields.into()
        }
    }
}

/// Version 3 stored only the message, with these endings.
fn convert_rejection(message: String) -> RejectedRequest {
    let codes = [
        (" already exists; drop it or use another name", ErrorCode::TableExists),
        (" does not exist; create it with CREATE TABLE or append --create", ErrorCode::TableMissing),
    ];
    let code = codes.into_iter().find_map(|(ending, code)| message.ends_with(ending).then_some(code));
    RejectedRequest { code, message }
}

impl Record for DirectoryCommand {
    const NAME: &'static str = "the directory's command";
    type V1 = v1::DirectoryCommand;
}

impl From<v1::DirectoryState> for DirectoryState {
    fn from(old: v1::DirectoryState) -> Self {
        Self {
            tokens: convert_unchanged(old.tokens),
            nodes: convert_unchanged(old.nodes),
            tables: Vec::from_iter(old.tables.into_iter().map(Into::into)).into(),
            table_ids: old.table_ids,
            placements: convert_unchanged(old.placements),
            changing_groups: old.changing_groups,
            irregular_groups: old.irregular_groups,
            topology: old.topology.into(),
            assignment_logs: old.assignment_logs,
            dropped_tables: old.dropped_tables,
            release_log: old.released_containers.iter().copied().collect(),
            released_containers: old.released_containers,
            disks: Default::default(),
            names: Default::default(),
            requests: Default::default(),
            drop_token_versions: Default::default(),
            incarnations: Vec::new(),
            last_command_position: Default::default(),
            views: Default::default(),
        }
    }
}

impl From<v1::Topology> for Topology {
    fn from(old: v1::Topology) -> Self {
        convert_unchanged(old)
    }
}

impl From<v1::TableEntry> for TableEntry {
    fn from(old: v1::TableEntry) -> Self {
        Self {
            id: old.id,
            name: old.name,
            initial_schema: old.initial_schema,
            initial_lineage: Lineage::default(),
            options: convert_unchanged(old.options),
            request_id: old.request_id,
            is_dropped: old.is_dropped,
        }
    }
}

impl From<v1::Assignment> for Assignment {
    fn from(old: v1::Assignment) -> Self {
        Self {
            group: old.group,
            table: old.table.map(Into::into),
            table_log_replicas: old.table_log_replicas,
            placement: convert_unchanged(old.placement),
        }
    }
}

impl From<v1::DirectoryCommand> for DirectoryCommand {
    fn from(old: v1::DirectoryCommand) -> Self {
        match old {
            v1::DirectoryCommand::CreateTable { name, schema, options, request_id, unavailable_nodes } => {
                let options = convert_unchanged(options);
                let lineage = Lineage::default();
                Self::CreateTable {
                    name,
                    schema,
                    options,
                    request_id,
                    unavailable_nodes,
                    lineage,
                    absent_nodes: Vec::new(),
                    is_staged: false,
                }
            }
            unchanged => convert_unchanged(unchanged),
        }
    }
}
