//! The main job: the highest rate of exactly answered interactive queries within a latency limit, while
//! appends, reorganizations and whole-table scans run.

mod options;
mod report;
mod search;

use std::sync::Arc;
use std::time::{Duration, Instant};

use restow_client::{Client, TableOptions};
use restow_testkit::{ClusterOptions, ProcessCluster, TelemetryOptions};
use restow_types::Result;

use crate::harness::{Harness, measure_usage};
use crate::options::get_value_name;
use crate::report::TrialReport;
use crate::storage::StorageUsage;
use crate::systems::{PeerSystem, ReorganizationCost, RestowSystem, System};
use crate::trial::{BackgroundLoad, Pacing, Trial};
use crate::workload::Workload;
use crate::{get_core_count, print_progress};
pub use options::{Layout, Options, SystemName};
pub use report::Report;
use report::{Headline, LayoutReport};
use search::RateSearch;

const MIN_DEFAULT_CONTAINER_ROWS: u64 = 250_000;
/// A tenth of the rows per second and core that the fastest peer measured so far scans.
const TABLE_SCAN_ROWS_PER_CORE_SECOND: f64 = 23e6;
const MAX_DEFAULT_TABLE_SCAN_RATE: f64 = 10.0;
/// The length of one point of the learning curve.
const LEARNING_STEP: Duration = Duration::from_secs(2);
const ANALYSTS_PER_CORE: usize = 4;
/// The search starts at this share of the saturated rate.
const FIRST_RATE_FRACTION: f64 = 0.8;

/// Runs the benchmark. A wrong answer is in the report, and is not an error.
pub async fn run_benchmark(options: Options) -> Result<Report> {
    let telemetry = TelemetryOptions {
        has_full_precision: options.full_precision,
        ..TelemetryOptions::for_row_count(options.seed, options.rows)
    };
    let harness = Harness::new(Workload::new(telemetry, &options.mix, options.region_rows)?);
    if options.system != SystemName::Restow {
        let peer =
            PeerSystem::start(&get_value_name(&options.system), &options.peer, telemetry, options.rows)
                .await?;
        return measure_system(Options { layout: Layout::Manual, ..options }, harness, Arc::new(peer)).await;
    }
    let rows_per_day = harness.workload.generator.get_rows_per_day();
    let container_rows = options.container_rows.unwrap_or(rows_per_day.max(MIN_DEFAULT_CONTAINER_ROWS));

    let (client, _local_cluster) = connect_to_cluster(&options).await?;
    let table_options = TableOptions { container_rows, ..TableOptions::default() };
    let system = RestowSystem::create(client.clone(), &options.table, table_options).await?;
    let options = Options { container_rows: Some(container_rows), ..options };
    let mut report = measure_system(options, harness, Arc::new(system)).await?;
    report.storage = Some(StorageUsage::read(&client, &report.options.table).await?);
    Ok(report)
}

async fn connect_to_cluster(options: &Options) -> Result<(Client, Option<ProcessCluster>)> {
    if let Some(cluster_file) = &options.cluster {
        return Ok((
            Client::connect_with_options(cluster_file, options.create_client_options()).await?,
            None,
        ));
    }
    let binary = crate::find_restow_binary(options.restow_binary.clone())?;
    let cluster_options = ClusterOptions {
        node_count: options.nodes,
        directory: options.data_dir.clone(),
        ..ClusterOptions::default()
    };
    let cluster = ProcessCluster::start(binary, cluster_options).await?;
    Ok((cluster.create_client_with(options.create_client_options()), Some(cluster)))
}

async fn measure_system(options: Options, harness: Arc<Harness>, system: Arc<dyn System>) -> Result<Report> {
    let core_count = get_core_count();
    let ((), load) = measure_usage(&*system, harness.load_rows(&system, options.rows)).await?;
    print_progress(format_args!("loaded {} rows in {load}", options.rows));
    let mut layout = None;
    if options.layout == Layout::Manual {
        let (cost, usage) = measure_usage(&*system, system.create_layout()).await?;
        print_progress(format_args!("laid out the table in {usage}"));
        layout = Some(LayoutReport { cost, usage });
    }

    let default_scan_rate = TABLE_SCAN_ROWS_PER_CORE_SECOND * core_count as f64 / options.rows as f64;
    let appends = BackgroundLoad {
        append_rate: options.append_rate,
        append_rows: options.append_rows,
        ..BackgroundLoad::default()
    };
    let background = BackgroundLoad {
        table_scan_rate: options.scan_rate.unwrap_or(default_scan_rate.min(MAX_DEFAULT_TABLE_SCAN_RATE)),
        reorganization_rate: if options.layout == Layout::Manual { options.reorganize_rate } else { 0.0 },
        ..appends
    };
    let run_trial_for = async |duration, name: &str, pacing, background| -> Result<TrialReport> {
        let (harness, system) = (harness.clone(), system.clone());
        let Options { latency_limit, query_timeout, .. } = options;
        let report = Trial { harness, system, duration, pacing, background, latency_limit, query_timeout }
            .run()
            .await?;
        print_progress(format_args!("{name}: {}", report::describe_trial(&report)));
        Ok(report)
    };

    let run_trial = async |name: &str, pacing, background| {
        run_trial_for(options.duration, name, pacing, background).await
    };

    let mut learning = Vec::new();
    if options.create_client_options().organize.is_some() {
        let (start, pacing) = (Instant::now(), Pacing::Closed { concurrency: core_count });
        while start.elapsed() < options.learning_duration {
            learning
                .push(run_trial_for(LEARNING_STEP.min(options.duration), "learning", pacing, appends).await?);
        }
        let mut cost = ReorganizationCost::default();
        learning.iter().for_each(|trial| cost += trial.reorganization);
        print_progress(format_args!("the client's background work so far: {cost}"));
    }

    let closed_loop =
        Pacing::Closed { concurrency: options.concurrency.unwrap_or(ANALYSTS_PER_CORE * core_count) };
    run_trial("warm-up", closed_loop, BackgroundLoad::default()).await?;
    let queries_alone = run_trial("queries alone", closed_loop, BackgroundLoad::default()).await?;
    let appends_alone = run_trial("appends alone", Pacing::Closed { concurrency: 0 }, appends).await?;
    let saturated = run_trial("saturated", closed_loop, background).await?;

    let mut trials = Vec::new();
    for rate in &options.rate {
        trials.push(run_trial("open loop", Pacing::Open { rate: *rate }, background).await?);
    }
    let mut search = RateSearch::new(saturated.answered_rate * FIRST_RATE_FRACTION, options.precision);
    while let Some(rate) = search.get_next_rate().filter(|_| options.rate.is_empty()) {
        let trial = run_trial("open loop", Pacing::Open { rate }, background).await?;
        search.record_outcome(trial.is_within_limit(options.latency_limit));
        trials.push(trial);
    }

    let (verification, usage) = measure_usage(&*system, harness.verify_answers()).await?;
    print_progress(format_args!("checked {} answers in {usage}", verification.checked_count));
    Ok(Report {
        headline: Headline::new(&trials, &appends_alone, options.latency_limit),
        options,
        core_count,
        background,
        load,
        layout,
        learning,
        storage: None,
        queries_alone,
        appends_alone,
        saturated,
        trials,
        verification,
    })
}
