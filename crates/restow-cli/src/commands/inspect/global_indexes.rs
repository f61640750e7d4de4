//! The global indexes of a table, with what the nodes report about their partitions.

use restow_client::{Client, GlobalIndexStatus, TableSnapshot};
use restow_types::{ColumnId, GlobalIndexId, PartitionId, PartitionState, Result};
use serde::Serialize;

use crate::output::{print_line, print_table};

#[derive(Serialize)]
pub(super) struct IndexSummary {
    id: GlobalIndexId,
    keys: Vec<KeySummary>,
    columns: Vec<String>,
    is_serving: bool,
    /// Of all copies.
    byte_count: u64,
    partitions: Vec<PartitionSummary>,
}

#[derive(Serialize)]
struct KeySummary {
    column: String,
    is_hashed: bool,
}

#[derive(Serialize)]
struct PartitionSummary {
    id: PartitionId,
    state: &'static str,
    /// Of its largest copy.
    row_count: u64,
    byte_count: u64,
    /// The cores that queries of all its copies have used over the last seconds.
    load: f64,
    copies: Vec<CopySummary>,
}

#[derive(Serialize)]
struct CopySummary {
    node: String,
    state: &'static str,
    is_primary: bool,
    byte_count: u64,
}

pub(super) async fn describe_indexes(client: &Client, snapshot: &TableSnapshot) -> Vec<IndexSummary> {
    let get_name =
        |id: ColumnId| snapshot.schema.get_column(id).map_or_else(|| id.to_string(), |it| it.name.clone());
    let describe_index = |status: GlobalIndexStatus| {
        let partitions = status.index.partitions.iter().zip(&status.copies).map(|(partition, copies)| {
            let describe_copy = |node| CopySummary {
                node: client.get_pool().get_node_name(node),
                state: match copies.iter().find(|(other, _)| *other == node) {
                    Some((_, copy)) if copy.is_built => "built",
                    Some(_) => "building",
                    None => "unreachable",
                },
                is_primary: node == partition.get_primary_node(),
                byte_count: copies.iter().find(|it| it.0 == node).map_or(0, |it| it.1.size.byte_count),
            };
            PartitionSummary {
                id: partition.id,
                state: match partition.state {
                    PartitionState::Serving => "serving",
                    PartitionState::Building(_) => "building",
                    PartitionState::Retiring(_) => "retiring",
                },
                row_count: copies.iter().map(|(_, copy)| copy.size.row_count).max().unwrap_or(0),
                byte_count: copies.iter().map(|(_, copy)| copy.size.byte_count).max().unwrap_or(0),
                load: copies.iter().map(|(_, copy)| copy.recent_load).sum(),
                copies: partition.nodes.iter().copied().map(describe_copy).collect(),
            }
        });
        let definition = &status.index.definition;
        let keys = definition
            .axes
            .iter()
            .map(|it| KeySummary { column: get_name(it.column), is_hashed: it.is_hashed });
        IndexSummary {
            id: status.index.id,
            keys: keys.collect(),
            columns: definition.columns.iter().copied().map(get_name).collect(),
            is_serving: status.index.is_readable(),
            byte_count: status.sum_bytes(),
            partitions: partitions.collect(),
        }
    };
    client.describe_global_indexes(snapshot).await.into_iter().map(describe_index).collect()
}

pub(super) fn print_indexes(indexes: &[IndexSummary], lists_partitions: bool) -> Result<()> {
    if indexes.is_empty() {
        return Ok(());
    }
    let format_key = |KeySummary { column, is_hashed }: &KeySummary| match is_hashed {
        true => format!("hash({column})"),
        false => column.clone(),
    };
    let rows = indexes.iter().map(|index| {
        let copies = index.partitions.iter().flat_map(|partition| &partition.copies);
        [
            index.id.to_string(),
            if index.is_serving { "serving" } else { "building" }.to_owned(),
            Vec::from_iter(index.keys.iter().map(format_key)).join(","),
            index.partitions.len().to_string(),
            format!("{}/{}", copies.clone().filter(|copy| copy.state == "built").count(), copies.count()),
            index.byte_count.to_string(),
            index.columns.join(","),
        ]
    });
    print_line("")?;
    print_table(["GLOBAL INDEX", "STATE", "KEYS", "PARTITIONS", "BUILT COPIES", "BYTES", "COLUMNS"], rows)?;
    for index in indexes.iter().filter(|_| lists_partitions) {
        print_line(format_args!("\nglobal index {}", index.id))?;
        print_table(
            ["PARTITION", "STATE", "ROWS", "BYTES", "LOAD", "COPIES"],
            index.partitions.iter().map(format_row),
        )?;
    }
    Ok(())
}

fn format_row(partition: &PartitionSummary) -> [String; 6] {
    let format_copy = |CopySummary { node, state, .. }: &CopySummary| match *state {
        "built" => node.clone(),
        state => format!("{node}({state})"),
    };
    [
        partition.id.to_string(),
        partition.state.to_owned(),
        partition.row_count.to_string(),
        partition.byte_count.to_string(),
        format!("{:.2}", partition.load),
        Vec::from_iter(partition.copies.iter().map(format_copy)).join(","),
    ]
}
