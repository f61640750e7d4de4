//! `restow global-index`: creates, splits and drops global indexes by hand.

use std::sync::Arc;

use restow_client::{Client, GlobalIndexChange, TableSnapshot};
use restow_types::{
    ColumnId, Error, ErrorKind, GlobalIndexDefinition, GlobalIndexId, KeyAxis, PartitionId, Result,
    TableVersion,
};
use serde_json::{Value, json};

use crate::options::ClientOptions;
use crate::output::{print_json, print_line, warn_after_commit};
use crate::report::add_error_field;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Copy columns of every row into partitions by the values of the key columns
    Create {
        #[command(flatten)]
        arguments: Arguments,
        /// The columns that a query must limit to use the index
        #[arg(long, value_name = "C,...", value_delimiter = ',', required = true)]
        key: Vec<String>,
        /// Partition by a hash of the keys, for lookups by = and IN
        #[arg(long)]
        hash: bool,
        /// The other columns that its queries read [default: all]
        #[arg(long, value_name = "C,...", value_delimiter = ',')]
        include: Option<Vec<String>>,
    },
    /// Split a partition into halves with equal numbers of rows
    Split {
        #[command(flatten)]
        arguments: Arguments,
        /// The id that `restow inspect --partitions` shows
        partition: u64,
    },
    /// Drop a global index, and delete its partitions
    Drop {
        #[command(flatten)]
        arguments: Arguments,
        /// The id that `restow inspect` shows
        index: u64,
    },
}

#[derive(clap::Args)]
pub struct Arguments {
    table: String,
    /// Fail if what the command changes has changed since this table version [default: the current one]
    #[arg(long, value_name = "V")]
    base_version: Option<u64>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(command: Command) -> Result<()> {
    let (Command::Create { arguments, .. }
    | Command::Split { arguments, .. }
    | Command::Drop { arguments, .. }) = &command;
    match commit_change(&command, arguments).await {
        Ok(fields) => {
            warn_after_commit(if arguments.json {
                print_json(&fields)
            } else {
                print_line(format_args!(
                    "global index {}: {} partitions, version {}",
                    fields["index"], fields["partition_count"], fields["version"]
                ))
            });
            Ok(())
        }
        Err(error) if arguments.json => print_json(&add_error_field(json!({}), Some(&error))).and(Err(error)),
        Err(error) => Err(error),
    }
}

/// Returns once queries use the change.
async fn commit_change(command: &Command, arguments: &Arguments) -> Result<Value> {
    let client = arguments.client.connect().await?;
    let mut snapshot = client.get_table_snapshot(&arguments.table).await?;
    let (version, index) = loop {
        let error = match submit_change(&client, &snapshot, command, arguments).await {
            Err(error) if matches!(error.kind, ErrorKind::Conflict | ErrorKind::VersionExpired) => error,
            result => break result?,
        };
        // The split points can be values of rows that a purge has begun to erase, so they are chosen again.
        match client.refresh_table_snapshot(snapshot.id).await {
            Ok(latest) if latest.purge != snapshot.purge => snapshot = latest,
            _ => return Err(error),
        }
    };
    let report_incomplete_change = |error: Error| {
        Error::outcome_unknown(format!(
            "version {version} has the change, which `restow organize` completes: {error}"
        ))
    };
    if !matches!(command, Command::Drop { .. }) {
        client.activate_global_indexes(snapshot.id).await.map_err(report_incomplete_change)?;
    }
    let latest = client.refresh_table_snapshot(snapshot.id).await.map_err(report_incomplete_change)?;
    let indexes = &latest.global_indexes.indexes;
    let current = indexes.iter().find(|it| index.map_or(it.created_at == version, |id| it.id == id));
    Ok(json!({
        "index": index.or(current.map(|it| it.id)),
        "partition_count": current.map_or(0, |it| it.partitions.len()),
        "version": version,
    }))
}

/// Returns the version that has the change, and the existing index that it changes.
async fn submit_change(
    client: &Client,
    snapshot: &Arc<TableSnapshot>,
    command: &Command,
    arguments: &Arguments,
) -> Result<(TableVersion, Option<GlobalIndexId>)> {
    let (change, index) = match command {
        Command::Create { key, hash, include, .. } => {
            let definition = create_definition(snapshot, key, *hash, include.as_deref())?;
            (client.plan_global_index(&snapshot.clone().into(), definition).await?, None)
        }
        Command::Split { partition, .. } => plan_split(client, snapshot, PartitionId(*partition)).await?,
        Command::Drop { index, .. } => {
            check_id(snapshot, "global index", *index)?;
            (GlobalIndexChange::Drop { index: GlobalIndexId(*index) }, Some(GlobalIndexId(*index)))
        }
    };
    let base_version = arguments.base_version.map_or(snapshot.version, TableVersion);
    Ok((
        client.change_sampled_indexes(snapshot.id, base_version, snapshot.version, vec![change]).await?,
        index,
    ))
}

fn create_definition(
    snapshot: &TableSnapshot,
    key_names: &[String],
    is_hashed: bool,
    included_names: Option<&[String]>,
) -> Result<GlobalIndexDefinition> {
    let find_ids = |names: &[String]| -> Result<Vec<ColumnId>> {
        names.iter().map(|name| Ok(snapshot.schema.find_column(name)?.id)).collect()
    };
    let keys = find_ids(key_names)?;
    if keys.contains(&ColumnId::ROW_ID) || (1..keys.len()).any(|index| keys[..index].contains(&keys[index])) {
        return Err(Error::invalid_input(format!(
            "--key is {key_names:?}; name distinct columns other than _row_id"
        )));
    }
    let all_ids = || Ok(snapshot.schema.columns.iter().map(|column| column.id).collect());
    let mut columns = [keys.clone(), included_names.map_or_else(all_ids, find_ids)?].concat();
    columns.retain(|id| *id != ColumnId::ROW_ID);
    columns.sort_unstable();
    columns.dedup();
    let axes = keys.into_iter().map(|column| KeyAxis { column, is_hashed }).collect();
    Ok(GlobalIndexDefinition { axes, columns, order: None })
}

async fn plan_split(
    client: &Client,
    snapshot: &TableSnapshot,
    id: PartitionId,
) -> Result<(GlobalIndexChange, Option<GlobalIndexId>)> {
    check_id(snapshot, "partition", id.0)?;
    let found = snapshot.global_indexes.iter_partitions().find(|(_, partition)| partition.id == id);
    let create_conflict = || Error::conflict(format!("partition {id} has been split, merged or dropped"));
    let (index, partition) = found.ok_or_else(create_conflict)?;
    let point = match client.choose_partition_split(snapshot.id, partition, false).await {
        // The only copy can be down, or still empty after a restart.
        Ok(None) | Err(Error { kind: ErrorKind::Unavailable, .. }) => {
            client.choose_split_from_containers(snapshot, &index.definition, partition).await
        }
        result => result,
    };
    // Its nodes delete a partition that another client has split meanwhile.
    let latest = client.refresh_table_snapshot(snapshot.id).await?;
    latest.global_indexes.iter_partitions().find(|(_, it)| it.id == id).ok_or_else(create_conflict)?;
    let point = point?.ok_or_else(|| {
        Error::invalid_input(format!(
            "partition {id} has too few distinct keys to be split; choose a larger one"
        ))
    })?;
    Ok((GlobalIndexChange::Split { partition: id, point }, Some(index.id)))
}

fn check_id(snapshot: &TableSnapshot, kind: &str, id: u64) -> Result<()> {
    if id >= snapshot.global_indexes.id_count {
        return Err(Error::invalid_input(format!(
            "{kind} {id} does not exist; `restow inspect --partitions` lists them"
        )));
    }
    Ok(())
}

pub(super) fn describe_change(change: &GlobalIndexChange) -> String {
    match change {
        GlobalIndexChange::Create { tree, .. } => {
            format!("create an index with {} partitions", tree.len().div_ceil(2))
        }
        GlobalIndexChange::Split { partition, .. } => format!("split partition {partition}"),
        GlobalIndexChange::Merge { lower, upper } => format!("merge partitions {lower} and {upper}"),
        GlobalIndexChange::SetNodes { partition, nodes } => {
            format!("keep {} copies of partition {partition}", nodes.len())
        }
        GlobalIndexChange::Activate { partition } => format!("activate the partitions from {partition} on"),
        GlobalIndexChange::ReplaceConstants { index, .. } => {
            format!("replace the purged constants of index {index}")
        }
        GlobalIndexChange::Drop { index } => format!("drop index {index}"),
        GlobalIndexChange::SetCoverage { index, first_container } => {
            format!("make index {index} cover the containers from {first_container} on")
        }
        GlobalIndexChange::SetSecondaryCoverage { index, first_container } => {
            format!(
                "make the secondary copies of index {index} cover the containers from {first_container} on"
            )
        }
    }
}
