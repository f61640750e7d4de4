//! The main job in a few seconds: the same queries without pushdown, with it, and after reorganizing.

use std::fmt::Display;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use restow_client::TableOptions;
use restow_testkit::{ClusterOptions, ProcessCluster, TelemetryOptions};
use restow_types::{Error, Result};

use crate::harness::{Harness, measure_usage};
use crate::report::TrialReport;
use crate::systems::{RestowSystem, System};
use crate::trial::{BackgroundLoad, Pacing, Trial};
use crate::workload::{DEFAULT_MIX, DEFAULT_REGION_ROWS, QueryKind, Workload};

const TABLE: &str = "telemetry";
const DAY_COUNT: u64 = 4;
const ANALYST_COUNT: usize = 2;
const QUERY_TIMEOUT: Duration = Duration::from_secs(60);
const APPENDS: BackgroundLoad =
    BackgroundLoad { append_rate: 10.0, append_rows: 100, table_scan_rate: 0.0, reorganization_rate: 0.0 };

#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// The number of rows to load
    #[arg(long, value_name = "N", default_value_t = 3_000_000, value_parser = clap::value_parser!(u64).range(1..))]
    pub rows: u64,
    /// The seed of the rows and the queries
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub seed: u64,
}

/// Runs the demo on nodes started from `binary`. Dropping the future stops them and deletes their data.
pub async fn run_demo(
    binary: &Path,
    options: &Options,
    print_line: impl Fn(&dyn Display) -> Result<()>,
) -> Result<()> {
    let harness = Harness::new(Workload::new(
        TelemetryOptions::for_period(options.seed, options.rows, DAY_COUNT),
        &DEFAULT_MIX,
        DEFAULT_REGION_ROWS,
    )?);
    let cluster = ProcessCluster::start(binary, ClusterOptions::default()).await?;
    print_line(&format!(
        "Started {} nodes in {}",
        cluster.get_nodes().len(),
        cluster.get_directory().display()
    ))?;
    let table_options =
        TableOptions { container_rows: options.rows.div_ceil(DAY_COUNT), ..TableOptions::default() };
    let restow = RestowSystem::create(cluster.create_client(), TABLE, table_options).await?;
    let without_pushdown = Arc::new(restow.without_pushdown());
    let system: Arc<dyn System> = Arc::new(restow);

    let ((), load) = measure_usage(&*system, harness.load_rows(&system, options.rows)).await?;
    print_line(&format!(
        "Loaded {} rows of shipment telemetry, with three replicas, in {:.1} s.",
        options.rows, load.seconds
    ))?;
    print_line(&format!(
        "\n{ANALYST_COUNT} analysts send queries like these, with fresh parameters, while appends run:"
    ))?;
    for (kind, sql) in list_example_queries(&harness) {
        print_line(&format!("  {kind:<11}{sql}"))?;
    }

    let trial = Trial {
        harness: harness.clone(),
        system: system.clone(),
        duration: Duration::from_secs(2),
        pacing: Pacing::Closed { concurrency: ANALYST_COUNT },
        background: APPENDS,
        latency_limit: QUERY_TIMEOUT,
        query_timeout: QUERY_TIMEOUT,
    };
    let local = run_trial(&Trial { system: without_pushdown, ..trial.clone() }).await?;
    print_line(&format!("\n1. Arrival order, filtered on the client\n{local}"))?;
    let before = run_trial(&trial).await?;
    print_line(&format!("2. Arrival order, filtered on the nodes\n{before}"))?;

    print_line(
        &"3. A client adds a quad-tree on (lon, lat) and an index on shipment_id; queries and appends go on",
    )?;
    let is_reorganized = AtomicBool::new(false);
    let reorganize = async {
        let result = measure_usage(&*system, system.create_layout()).await;
        is_reorganized.store(true, Ordering::Relaxed);
        result
    };
    let light_trial =
        Trial { duration: Duration::from_millis(500), pacing: Pacing::Open { rate: 20.0 }, ..trial.clone() };
    let run_queries = async {
        while !is_reorganized.load(Ordering::Relaxed) {
            run_trial(&light_trial).await?;
        }
        Ok(())
    };
    let ((cost, usage), ()) = tokio::try_join!(reorganize, run_queries)?;
    print_line(&format!("  {:.1} s: {cost}; the nodes verified every row\n", usage.seconds))?;
    let after = run_trial(&trial).await?;
    print_line(&format!("4. Reorganized, filtered on the nodes\n{after}"))?;

    let verification = harness.verify_answers().await?;
    verification.check_answers()?;
    print_line(&format!(
        "Queries per second: {:.0} filtered on the client, {:.0} on the nodes, {:.0} after reorganizing.\n\
         All {} answers equal an independent evaluation of the table version that they read.",
        local.answered_rate, before.answered_rate, after.answered_rate, verification.checked_count
    ))
}

/// Runs a trial in which every query must be answered.
async fn run_trial(trial: &Trial) -> Result<TrialReport> {
    let report = trial.run().await?;
    match report.first_errors.first_key_value() {
        Some((kind, message)) => Err(Error::internal(format!("a query failed with {kind}: {message}"))),
        None => Ok(report),
    }
}

fn list_example_queries(harness: &Harness) -> impl Iterator<Item = (QueryKind, String)> {
    let mut random = harness.create_random_stream();
    QueryKind::INTERACTIVE.into_iter().filter_map(move |kind| {
        let mut queries =
            std::iter::repeat_with(|| harness.workload.draw_query(&mut random, harness.get_row_count()));
        Some((kind, queries.find(|query| query.get_kind() == kind)?.to_sql(TABLE)))
    })
}
