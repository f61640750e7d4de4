//! `restow organize`: applies what the advisor recommends.

use restow_client::{
    Client, GlobalIndexChange, OrganizeChangeLog, OrganizeOptions, OrganizeReport, OrganizeStep,
};
use restow_local_cluster::run_until_signal;
use restow_types::{Error, ErrorKind, Result, TableVersion};
use serde_json::{Value, json};

use super::global_index::describe_change;
use crate::options::ClientOptions;
use crate::output::{print_diagnostic, print_line, warn_after_commit};
use crate::report::{Item, Report};

#[derive(clap::Args)]
pub struct Arguments {
    table: String,
    /// Keep organizing as queries arrive, until SIGINT, SIGTERM or --timeout
    #[arg(long, conflicts_with_all = ["dry_run", "forget"])]
    watch: bool,
    /// Explain the plan, or why there is none, and change nothing
    #[arg(long, conflicts_with = "forget")]
    dry_run: bool,
    /// Only discard the learned layout, so that new rows stay in arrival order
    #[arg(long)]
    forget: bool,
    /// Expect the recorded queries to recur N times [default: 500, or 1 with --watch]
    #[arg(long, value_name = "N")]
    recurrence: Option<f64>,
    /// The limit on the size of the table's indexes, relative to its data
    #[arg(long, value_name = "SHARE", default_value_t = OrganizeOptions::default().advisor.max_index_share)]
    max_index_share: f64,
    /// The most threads that compute at once [default: the cores, at most 16, or 8 with --watch]
    #[arg(long, value_name = "N")]
    jobs: Option<usize>,
    /// The limit on the mean upload rate, in MB/s [default: none, or 100 with --watch]
    #[arg(long, value_name = "RATE")]
    max_write_rate: Option<f64>,
    /// Print one JSON object at the end
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client: ClientOptions,
}

impl Arguments {
    fn create_options(&self) -> OrganizeOptions {
        let defaults = if self.watch { OrganizeOptions::default() } else { OrganizeOptions::for_one_shot() };
        let mut options = OrganizeOptions {
            job_count: self.jobs.unwrap_or(defaults.job_count),
            is_dry_run: self.dry_run,
            ..defaults
        };
        options.advisor.recurrence = self.recurrence.unwrap_or(options.advisor.recurrence);
        options.max_write_rate = self.max_write_rate.map_or(options.max_write_rate, |rate| rate * 1e6);
        options.advisor.max_index_share = self.max_index_share;
        options
    }
}

pub async fn run(arguments: Arguments) -> Result<()> {
    let mut report = Report::create_without_id_option(arguments.json);
    let mut advice = Vec::new();
    let result = organize_table(&arguments, &mut report, &mut advice).await;
    report.add_json_field("advice", advice.into());
    if arguments.dry_run && !arguments.json {
        return result;
    }
    report.finish(result)
}

async fn organize_table(arguments: &Arguments, report: &mut Report, advice: &mut Vec<Value>) -> Result<()> {
    let client = arguments.client.connect().await?;
    if arguments.forget {
        client.discard_layout(&arguments.table).await?;
        let snapshot = client.get_table_snapshot(&arguments.table).await;
        let snapshot = snapshot
            .map_err(|error| Error::outcome_unknown(format!("{error}; the layout has been discarded")))?;
        report.set_base_version(snapshot.version);
        return Ok(());
    }
    report.set_base_version(client.get_table_snapshot(&arguments.table).await?.version);
    if arguments.watch {
        return watch_table(&client, arguments, report).await;
    }
    let OrganizeReport { steps, global_index_changes, has_pending_index_builds, .. } =
        client.organize(&arguments.table, &arguments.create_options()).await?;
    let print_text = |line: &str| match (arguments.json, arguments.dry_run) {
        (true, _) => Ok(()),
        (false, true) => print_line(line),
        (false, false) => {
            warn_after_commit(print_line(line));
            Ok(())
        }
    };
    add_global_index_changes(arguments, report, &global_index_changes);
    report.add_json_field("has_pending_index_builds", has_pending_index_builds.into());
    if has_pending_index_builds {
        print_text("global indexes: the nodes are still building; `restow inspect` shows their progress")?;
    }
    if steps.is_empty() && global_index_changes.is_empty() {
        print_text("no plan: the nodes have recorded no query on this table")?;
    }
    for step in steps {
        let OrganizeStep { container, explanation, is_recommended, .. } = &step;
        advice.push(
            json!({ "container": container, "is_recommended": is_recommended, "explanation": explanation }),
        );
        print_text(&describe_step(&step))?;
        add_outcome(report, step);
    }
    Ok(())
}

async fn watch_table(client: &Client, arguments: &Arguments, report: &mut Report) -> Result<()> {
    let options = arguments.create_options();
    let change_log = OrganizeChangeLog::default();
    let watch = client.watch_and_log_changes(&arguments.table, &options, &change_log, |step| {
        let Some(outcome) = &step.outcome else { return };
        print_diagnostic(format_args!("{}", describe_step(&step)));
        match &outcome.result {
            Ok(_) => add_outcome(report, step),
            Err(error) if error.kind == ErrorKind::OutcomeUnknown => {
                print_diagnostic(format_args!("may have committed ({:?}): {error}", error.kind))
            }
            Err(error) => print_diagnostic(format_args!("not committed ({:?}): {error}", error.kind)),
        }
    });
    let result = run_until_signal(watch).await;
    add_global_index_changes(arguments, report, &change_log.list_global_index_changes());
    report.add_json_field("has_unknown_outcome", change_log.has_unknown_outcome().into());
    if change_log.has_unknown_outcome() {
        report.add_unknown_commit();
    }
    result?.unwrap_or(Ok(()))
}

fn add_global_index_changes(
    arguments: &Arguments,
    report: &mut Report,
    changes: &[(TableVersion, GlobalIndexChange)],
) {
    let mut entries = Vec::new();
    for (version, change) in changes {
        let description = describe_change(change);
        report.add_other_commit(*version);
        if !arguments.json {
            warn_after_commit(print_line(format_args!("global indexes: {description}, version {version}")));
        }
        entries.push(json!({ "version": version, "description": description }));
    }
    report.add_json_field("global_index_changes", entries.into());
}

fn describe_step(step: &OrganizeStep) -> String {
    let prefix = if step.is_recommended { "" } else { "no change: " };
    format!("container {}: {prefix}{}", step.container, step.explanation.replace(char::is_control, " "))
}

/// A conflict is no failure here, because whoever has the blocks is organizing them.
fn add_outcome(report: &mut Report, step: OrganizeStep) {
    let Some(outcome) = step.outcome else { return };
    if let Some(error) = outcome.result.as_ref().err().filter(|error| error.kind == ErrorKind::Conflict) {
        return print_diagnostic(format_args!(
            "container {}: left to another client: {error}",
            step.container
        ));
    }
    report.add_item(Item {
        name: format!("container {}", step.container),
        id: report.get_id().to_owned(),
        row_count: outcome.result.as_ref().map_or(0, |receipt| receipt.row_count),
        bytes_written: outcome.bytes_written,
        outcome: outcome.result.map(|receipt| receipt.version),
    });
}
