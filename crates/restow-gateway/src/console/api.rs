//! The endpoints under `/api/`. Each calls the cluster with the caller's own client.

use std::collections::HashMap;
use std::time::Duration;

use arrow::datatypes::DataType;
use restow_client::{Client, Error, ErrorKind, GlobalIndexStatus, NodeReport, Result, get_coordinate_scale};
use restow_protocol::Request;
use restow_protocol::messages::global_index::ScanPartitions;
use restow_protocol::messages::query::ScanPage;
use restow_types::{ColumnType, ContainerId, ContainerVersion};
use serde_json::{Value, json};

use super::global_indexes::describe_index;
use crate::caller::Caller;
use crate::queries::QueryRegistry;

/// A node or a directory that has not answered by then is reported as such.
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const HISTORY_CONTAINER_COUNT: usize = 256;
/// Applies to the leaders' merges and to the other reorganizations separately.
const MAX_LISTED_COMMIT_COUNT: usize = 500;

pub(super) async fn answer_request(
    client: &Client,
    caller: &Caller,
    queries: &QueryRegistry,
    endpoint: &str,
    query: &str,
) -> Result<Value> {
    let parameters: HashMap<String, String> = form_urlencoded::parse(query.as_bytes()).into_owned().collect();
    let get_parameter = |name: &str| {
        parameters.get(name).cloned().ok_or_else(|| Error::invalid_input(format!("add the parameter {name}")))
    };
    let answer = match endpoint {
        "status" => Ok(get_status(&client.with_timeout(STATUS_TIMEOUT)).await),
        "queries" => Ok(queries.describe_queries(caller)),
        "cancel" => {
            let id = get_parameter("id")?;
            let id = id
                .parse()
                .map_err(|_| Error::invalid_input(format!("id is {id:?}; it must be a query's id")))?;
            queries.cancel_query(caller, id).map(|()| json!({}))
        }
        "table" => describe_table(client, &get_parameter("table")?).await,
        "history" => list_reorganizations(client, &get_parameter("table")?).await,
        "load" => describe_load(client, &get_parameter("table")?).await,
        "map" => {
            let container = get_parameter("container")?;
            let container = container.parse().map(ContainerId).map_err(|_| {
                Error::invalid_input(format!("container is {container:?}; it must be a container's id"))
            })?;
            let parse_version = |text: &String| {
                text.parse().map(ContainerVersion).map_err(|_| {
                    Error::invalid_input(format!(
                        "version is {text:?}; it must be a version of the container"
                    ))
                })
            };
            let version = parameters.get("version").map(parse_version).transpose()?;
            let axes = match get_parameter("x") {
                Ok(x) => Some([x, get_parameter("y")?]),
                Err(_) => None,
            };
            match (client.read_layout_map(&get_parameter("table")?, container, version, axes).await, version)
            {
                (Err(error), Some(version)) if error.kind == ErrorKind::VersionExpired => {
                    Err(Error::version_expired(format!(
                        "version {version} of container {container} is past the version retention, so its layout is gone"
                    )))
                }
                (result, _) => {
                    result.map(|(map, heat_error)| json!({ "map": map, "heat_error": heat_error }))
                }
            }
        }
        _ => Err(Error::invalid_input(
            "the endpoints are status, queries, cancel, table, load, map and history",
        )),
    };
    // A name never returns to a replaced table, so a check after the read covers it.
    if let Some(expected_id) = parameters.get("table_id") {
        let table = get_parameter("table")?;
        if client.get_table_snapshot(&table).await?.id.to_string() != *expected_id {
            return Err(Error::conflict(format!("table {table:?} has been replaced; refresh it")));
        }
    }
    answer
}

async fn get_status(client: &Client) -> Value {
    let (reports, tables) = client.check_cluster_health(STATUS_TIMEOUT).await;
    let nodes: Vec<_> = reports.iter().filter(|report| !report.is_removed).map(describe_node).collect();
    json!({ "nodes": nodes, "tables": tables.as_ref().ok(), "error": tables.as_ref().err() })
}

fn describe_node(report: &NodeReport) -> Value {
    let mut node = json!(report.summarize_health());
    if let Ok(status) = &report.status {
        let counts =
            [ScanPage::METHOD, ScanPartitions::METHOD].map(|method| status.request_counts.get(method));
        node["scan_count"] = counts.into_iter().flatten().sum::<u64>().into();
        node["cpu_seconds"] = status.cpu_time.as_secs_f64().into();
    }
    node
}

async fn describe_load(client: &Client, table: &str) -> Result<Value> {
    let snapshot = client.get_table_snapshot(table).await?;
    let (containers, indexes) =
        tokio::join!(client.read_container_loads(&snapshot), client.describe_global_indexes(&snapshot));
    let mut is_partial = containers.as_ref().is_ok_and(|(_, unresponsive_count)| *unresponsive_count > 0);
    let containers = containers.map(|(loads, _)| loads);
    let mut partitions = Vec::new();
    for GlobalIndexStatus { index, copies } in &indexes {
        is_partial |= index
            .partitions
            .iter()
            .zip(copies)
            .any(|(partition, copies)| copies.len() < partition.nodes.len());
        let key_columns =
            index.definition.axes.iter().filter_map(|axis| snapshot.schema.get_column(axis.column));
        let key = Vec::from_iter(key_columns.map(|column| &column.name));
        partitions.extend(index.partitions.iter().zip(copies).map(|(partition, copies)| json!({
            "id": partition.id,
            "key": key,
            "row_count": copies.iter().map(|(_, copy)| copy.size.row_count).max(),
            "cores": copies.iter().map(|(_, copy)| copy.recent_load).sum::<f64>(),
            "nodes": Vec::from_iter(partition.nodes.iter().map(|node| client.get_pool().get_node_name(*node))),
        })));
    }
    Ok(json!({
        "containers": containers.as_ref().ok(),
        "partitions": partitions,
        "indexes": Vec::from_iter(indexes.iter().map(|status| describe_index(&snapshot, status))),
        "is_partial": is_partial,
        "error": containers.as_ref().err(),
    }))
}

/// Reads only the table's log and its deletions, whatever the number of containers.
async fn describe_table(client: &Client, table: &str) -> Result<Value> {
    let snapshot = client.get_table_snapshot(table).await?;
    let columns = snapshot.schema.columns.iter().map(|column| {
        json!({
            "name": column.name,
            "type": column.format_type(),
            "is_axis": get_coordinate_scale(&column.column_type).is_some(),
            "is_time": matches!(column.column_type, ColumnType::Date | ColumnType::Timestamp { .. }),
            "is_date": column.column_type == ColumnType::Date,
            "is_zoned": matches!(column.column_type.to_arrow(), DataType::Timestamp(_, Some(_))),
        })
    });
    let deleted_rows = client.load_deleted_rows(&snapshot.clone().into()).await?;
    let row_counts =
        Vec::from_iter(restow_client::count_live_rows(&snapshot, &deleted_rows).map(|(_, count)| count));
    let containers = snapshot.containers.iter().zip(&row_counts).map(|(entry, row_count)| {
        json!({
            "id": entry.definition.id,
            "row_count": row_count,
            "is_sealed": entry.publication.is_sealed,
            "replicas": Vec::from_iter(entry.replicas.iter().map(|node| client.get_pool().get_node_name(*node))),
        })
    });
    Ok(json!({
        "id": snapshot.id.to_string(),
        "version": snapshot.version,
        "row_count": row_counts.iter().sum::<u64>(),
        "columns": Vec::from_iter(columns),
        "containers": Vec::from_iter(containers),
    }))
}

/// Lists the newest first.
async fn list_reorganizations(client: &Client, table: &str) -> Result<Value> {
    let mut commits = client.list_reorganizations(table, HISTORY_CONTAINER_COUNT).await?;
    let mut counts = [0; 2];
    commits.retain(|commit| {
        let count = &mut counts[usize::from(commit.is_routine)];
        *count += 1;
        *count <= MAX_LISTED_COMMIT_COUNT
    });
    let snapshot = client.get_table_snapshot(table).await?;
    let records = snapshot.global_indexes.recent_requests.iter().take(MAX_LISTED_COMMIT_COUNT);
    let changes =
        Vec::from_iter(records.map(|record| json!({ "version": record.version, "counts": record.counts })));
    Ok(json!({ "reorganizations": commits, "global_index_changes": changes }))
}
