//! `restow cluster recover`: the forced recovery of groups that have lost a majority of their nodes or disks.

use restow_client::{Client, GroupLoss, RecoveryReport, RecoveryScope};
use restow_types::{Error, ErrorKind, GroupId, Result};
use serde::Serialize;
use serde_json::json;

use crate::options::ClientOptions;
use crate::output::{print_json, print_line, warn_after_commit};

#[derive(clap::Args)]
pub struct Arguments {
    /// The stopped nodes whose data is gone. One that starts with that data quarantines its later commits
    #[arg(long, value_name = "NODE,...", value_delimiter = ',')]
    lost: Vec<String>,
    /// Carry out the recovery. Without it, the command only shows what would be lost
    #[arg(long)]
    accept_data_loss: bool,
    #[command(flatten)]
    client: ClientOptions,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct GroupReport {
    group: String,
    table: Option<String>,
    /// `None` if the group has no survivor.
    source: Option<String>,
    /// For a container, the most acknowledged rows that it loses, if that is known.
    max_lost_row_count: Option<u64>,
    /// Whether deleted rows can return. `None` if no log shows whether the group has lost a change.
    loses_deletions: Option<bool>,
    loss: String,
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let client = arguments.client.connect().await?;
    let mut lost_nodes = Vec::new();
    for name in &arguments.lost {
        lost_nodes.push(match client.find_node(name).await {
            Ok(node) => node,
            Err(_) => {
                // It may be only in a survivor's configuration.
                client.discover_all_nodes().await?;
                client.find_node(name).await?
            }
        });
    }
    let is_applied = arguments.accept_data_loss;
    let scope = if is_applied { RecoveryScope::Cluster } else { RecoveryScope::Estimate };
    let report = client.recover_cluster(&lost_nodes, scope).await?;
    let output_result = print_report(&client, &report, is_applied, arguments.json);
    if report.has_changes {
        warn_after_commit(output_result);
    } else {
        output_result?;
    }
    if report.failures.is_empty() {
        return Ok(());
    }
    let messages = Vec::from_iter(report.failures.iter().map(|error| error.message.as_str()));
    let error = Error::unavailable(format!(
        "the other groups are recovered; check `restow status`, and repeat the command: {}",
        messages.join("; ")
    ));
    Err(if report.has_changes { error.with_kind(ErrorKind::OutcomeUnknown) } else { error })
}

fn print_report(client: &Client, report: &RecoveryReport, is_applied: bool, is_json: bool) -> Result<()> {
    let groups = Vec::from_iter(report.groups.iter().map(|loss| create_group_report(client, loss)));
    // A log can have been the last trace of a container whose replicas are all gone, so it has no bound.
    let max_lost_row_count: Option<u64> = groups.iter().map(|group| group.max_lost_row_count).sum();
    if is_json {
        let orphans = report.groups.iter().filter(|loss| loss.group.is_container() && loss.source.is_none());
        print_json(&json!({
            "is_applied": is_applied,
            "groups": groups,
            "max_lost_row_count": max_lost_row_count,
            "repeated_deletions": report.repeated_deletions,
            "unrecoverable_containers": Vec::from_iter(orphans.map(describe_orphan)),
            "errors": Vec::from_iter(report.failures.iter().map(|error| &error.message)),
        }))?;
    } else {
        for GroupReport { group, source, loss, .. } in &groups {
            match source {
                Some(source) => print_line(format_args!("{group} continues from {source}: {loss}"))?,
                None => print_line(format_args!("{group} has no surviving replica: {loss}"))?,
            }
        }
        for (table, row_count) in &report.repeated_deletions {
            print_line(format_args!(
                "{row_count} rows of table {table:?} have been deleted again, from a node's memory"
            ))?;
        }
        match max_lost_row_count {
            _ if groups.is_empty() => {}
            Some(row_count) => print_line(format_args!("in all, at most {row_count} rows are lost"))?,
            None => print_line("the number of lost rows is unknown, because a log may have lost entries")?,
        }
    }
    if is_json || !report.failures.is_empty() {
        return Ok(());
    }
    print_line(match (groups.is_empty(), is_applied) {
        (true, _) => "no surviving replica needs a forced recovery",
        (_, false) => "nothing has changed; repeat the command with --accept-data-loss to recover",
        (_, true) => "recovered; the cluster now rebuilds the missing replicas",
    })
}

fn create_group_report(client: &Client, loss: &GroupLoss) -> GroupReport {
    GroupReport {
        group: loss.group.to_string(),
        table: loss.group.get_table().map(|_| loss.table_name.clone()),
        source: loss.source.map(|node| client.get_pool().get_node_name(node)),
        max_lost_row_count: loss.max_lost_row_count,
        loses_deletions: (loss.loses_deletions || loss.published.is_some()).then_some(loss.loses_deletions),
        loss: describe_loss(client, loss) + &describe_lost_blocks(loss) + describe_lost_deletions(loss),
    }
}

fn describe_loss(client: &Client, loss: &GroupLoss) -> String {
    let table = &loss.table_name;
    let kept = loss.kept.unwrap_or_default();
    match (loss.group, loss.published, loss.max_lost_row_count) {
        (GroupId::Directory, ..) => {
            "it may LOSE the latest tables, containers, drops, expiries and token changes that no running node has"
                .to_owned()
        }
        (GroupId::Table(_), ..) if !loss.dropping_nodes.is_empty() => format!(
            "table {table:?} is DROPPED with all its rows, because nodes {:?} know of a drop that the directory has \
             lost; a recovery that names them as lost keeps it",
            Vec::from_iter(loss.dropping_nodes.iter().map(|node| client.get_pool().get_node_name(*node))),
        ),
        (GroupId::Table(_), ..) => format!(
            "table {table:?} may LOSE its latest version numbers and column names, and any container without a \
             surviving replica; if its log is forced, its retention is switched off until you set it again"
        ),
        (_, Some(published), Some(row_count)) => match published.version.0.saturating_sub(kept.version.0) {
            0 => format!("it has every acknowledged commit to table {table:?}"),
            commit_count => {
                format!(
                    "it may LOSE {commit_count} acknowledged commits with {row_count} rows of table {table:?}"
                )
            }
        },
        (_, _, Some(_)) => format!("it has every append to table {table:?}, and may lose reorganizations"),
        (_, _, None) => format!(
            "it keeps at least {} rows of table {table:?}, and may LOSE an unknown number of later ones",
            kept.row_count
        ),
    }
}

fn describe_lost_deletions(loss: &GroupLoss) -> &'static str {
    match (loss.group, loss.published) {
        _ if loss.loses_deletions => {
            "; the rows that it had deleted or updated may RETURN, unless a running node has their ids in memory, so \
             repeat those statements"
        }
        (GroupId::Table(_), _) if loss.dropping_nodes.is_empty() => {
            "; the rows and columns that its latest statements had deleted or dropped may RETURN"
        }
        _ => "",
    }
}

fn describe_lost_blocks(loss: &GroupLoss) -> String {
    if loss.lost_blocks.is_empty() {
        return String::new();
    }
    let ids = Vec::from_iter(loss.lost_blocks.iter().map(|block| block.id.to_string()));
    let row_count: u64 = loss.lost_blocks.iter().map(|block| block.row_count).sum();
    format!(
        "; it will LOSE the {row_count} rows of blocks [{}], which no replica has intact; its other rows get new row \
         ids, and the table's earlier versions expire",
        ids.join(", ")
    )
}

fn describe_orphan(loss: &GroupLoss) -> String {
    let GroupId::Container(key) = loss.group else { return loss.group.to_string() };
    let row_count =
        loss.max_lost_row_count.map_or("an unknown number of".to_owned(), |count| count.to_string());
    format!("container {} of table {:?}, with {row_count} rows,", key.container, loss.table_name)
}
