//! The main job on a large cluster, from several load generators at once.
//!
//! Each generator has its share of the clients and of the appends. Generators exchange receipts and results through a
//! second table, so they need no address but the cluster's.

mod agent;
mod append_stages;
mod appends;
mod bare_calls;
mod check;
mod deletions;
mod distribution;
mod exchange;
mod index_builds;
mod load;
mod long_scan;
mod machine;
mod nodes;
mod options;
mod phase;
mod report;
mod stages;
mod stress;
mod system;
mod timeline;
mod updates;

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use futures::FutureExt;
use parking_lot::Mutex;
use restow_client::{Client, ClientOptions, TableOptions};
use restow_protocol::ClusterFile;
use restow_testkit::{TelemetryGenerator, TelemetryOptions};
use restow_types::{Result, TableSchema};
use tokio::time::{sleep, sleep_until};
use xxhash_rust::xxh3::xxh3_64;

use crate::harness::Harness;
use crate::print_progress;
use crate::report::write_json;
use crate::systems::System;
use crate::trial::{BackgroundLoad, Pacing, Trial};
use crate::workload::{QueryKind, Routing, Workload};
use agent::Agents;
pub use agent::{Agent, AgentOptions};
use appends::AppendPlan;
use exchange::Exchange;
use nodes::{ClusterUsage, MemoryPeak};
pub use options::Options;
use report::GeneratorTrial;
pub use report::{ClusterTrial, Report};
pub use stress::StressReport;
use system::ScaleSystem;
use timeline::Timeline;
pub use timeline::{FaultOptions, describe_faults};

/// A trial starts this long after the last generator is ready for it, by which time all know that it is.
const START_DELAY: Duration = Duration::from_millis(400);
/// The latency at which a warm-up has the rate of its trial.
const WARM_UP_LATENCY: Duration = Duration::from_millis(25);

struct Generator {
    options: Options,
    client: Client,
    harness: Arc<Harness>,
    system: Arc<ScaleSystem>,
    exchange: Exchange,
    agents: Arc<Agents>,
    memory_peak: Mutex<Option<MemoryPeak>>,
}

#[derive(Clone, Copy)]
struct TrialPlan {
    /// Over all generators.
    pacing: Pacing,
    only_kind: Option<QueryKind>,
    /// Whether the options that end in `-at` apply.
    has_events: bool,
}

/// Runs one generator. Each returns the report of all. A wrong answer is in the report, and is not an error.
pub async fn run_benchmark(options: Options) -> Result<Report> {
    let generator = Generator::connect(options).await?;
    let load = generator.prepare_table().await?;
    let snapshot = generator.client.get_table_snapshot(&generator.options.table).await?;
    let mut report = Report::new(generator.options.clone(), snapshot.containers.count_entries(), load);
    for &concurrency in &generator.options.bare_calls {
        let calls = generator.measure_bare_calls(concurrency).await?;
        if generator.is_first() {
            print_progress(&calls);
        }
        report.bare_calls.push(calls);
    }

    let loads = async { tokio::try_join!(generator.run_trials(&mut report), generator.run_stress().map(Ok)) };
    let ((), stress) = tokio::select! {
        result = loads => result?,
        never = generator.print_index_builds() => match never {},
        never = generator.watch_memory() => match never {},
    };
    if generator.options.stress_delay.is_some() {
        report.stress = generator.exchange.gather("stress", &stress).await?.concat();
    }
    if generator.options.stress_delay.is_some() || generator.options.check_all_rows {
        let start = Instant::now();
        report.verification.merge(generator.verify_all_rows().await?);
        report.all_rows_check_seconds = Some(start.elapsed().as_secs_f64());
    }
    report.memory_peak = generator.memory_peak.lock().clone();
    Ok(report)
}

impl Generator {
    async fn connect(options: Options) -> Result<Self> {
        options.validate()?;
        let telemetry = TelemetryOptions::for_period(options.seed, options.rows, options.days);
        let harness = Harness::new(Workload::new(telemetry, &options.mix, options.region_rows)?);
        harness.set_first_random_stream(
            xxh3_64(format!("{}/{}", options.run, options.generator_index).as_bytes()) >> 1,
        );
        let routing =
            options.routing.map(|kind| Routing::new(kind, options.partitions, &harness.workload.generator));
        harness.lock_history().routing = routing.clone();

        let cluster = ClusterFile::read(&options.cluster)?;
        let client = Client::with_options(cluster.clone(), ClientOptions::without_organizing());
        let defaults = TableOptions::default();
        let table_options = TableOptions {
            container_rows: options.container_rows,
            write_streams: options.routing.map_or(defaults.write_streams, |_| options.partitions as u32),
            ..defaults
        };
        let schema = TableSchema::from_arrow(&TelemetryGenerator::get_schema())?;
        client.create_table_if_missing(&options.table, schema, table_options).await?;
        let exchange = Exchange::open(client.clone(), &options).await?;
        let system = Arc::new(ScaleSystem::new(cluster, harness.clone(), routing, &options)?);
        let nodes = client.get_pool().list_nodes();
        let agents = Agents::new(nodes.iter().map(|node| node.address.as_str()), options.agent_port);
        Ok(Self { options, client, harness, system, exchange, agents, memory_peak: Mutex::default() })
    }

    /// Only one generator prints, reads the nodes' status and scans the whole table.
    fn is_first(&self) -> bool {
        self.options.generator_index == 0
    }

    fn list_trials(&self) -> Vec<TrialPlan> {
        let Options { concurrency, rate, kinds_alone, .. } = &self.options;
        let closed_loops = concurrency.iter().map(|&concurrency| Pacing::Closed { concurrency });
        let pacings = closed_loops.chain(rate.iter().map(|&rate| Pacing::Open { rate }));
        let mut plans =
            Vec::from_iter(pacings.map(|pacing| TrialPlan { pacing, only_kind: None, has_events: false }));
        if let Some(last) = plans.last_mut() {
            let kinds = QueryKind::INTERACTIVE.map(|kind| TrialPlan { only_kind: Some(kind), ..*last });
            last.has_events = true;
            plans.extend(kinds.into_iter().filter(|_| *kinds_alone));
        }
        plans
    }

    async fn run_trials(&self, report: &mut Report) -> Result<()> {
        for (index, plan) in self.list_trials().into_iter().enumerate() {
            let trial = self.run_trial(&format!("trial-{index}"), plan).await?;
            if self.is_first() {
                print_progress(&trial);
            }
            report.add_trial(trial);
            write_json(report, self.options.json.as_deref())?;
        }
        Ok(())
    }

    async fn run_trial(&self, step: &str, plan: TrialPlan) -> Result<ClusterTrial> {
        let options = &self.options;
        let trial = Trial {
            harness: self.harness.clone(),
            system: self.system.clone() as Arc<dyn System>,
            duration: options.duration,
            pacing: match plan.pacing {
                Pacing::Closed { concurrency } => {
                    Pacing::Closed { concurrency: options.get_share(concurrency) }
                }
                Pacing::Open { rate } => Pacing::Open { rate: rate / options.generators as f64 },
            },
            background: BackgroundLoad {
                table_scan_rate: if self.is_first() && plan.only_kind.is_none() {
                    options.scan_rate
                } else {
                    0.0
                },
                ..BackgroundLoad::default()
            },
            // An open loop goes on while its queries are answered at all, so that the timeline shows a recovery.
            latency_limit: options.query_timeout,
            query_timeout: options.query_timeout,
        };
        let append_plan = AppendPlan::for_trial(options, self.harness.get_row_count());
        self.publish_plan(step, &append_plan).await?;
        let deleted_ids = self.plan_deletions(step, append_plan.rows.start).await?;
        let updated_ids = self.plan_updates(step, append_plan.rows.start).await?;
        if let (Pacing::Open { rate }, Some(duration)) = (trial.pacing, options.warm_up) {
            let pacing =
                Pacing::Closed { concurrency: (rate * WARM_UP_LATENCY.as_secs_f64()).ceil() as usize };
            let background = BackgroundLoad::default();
            Trial { pacing, duration, background, ..trial.clone() }.measure(plan.only_kind).await?;
        }
        let status_before = self.read_status().await;

        let earlier_failure_count = self.harness.get_append_failure_count();
        let send_load = async || {
            let start = Instant::now();
            let outcomes = tokio::try_join!(
                trial.measure(plan.only_kind),
                self.run_appends(&append_plan, start),
                self.run_deletions(&deleted_ids, start),
                self.run_updates(&updated_ids, start),
                self.run_events(start, plan.has_events)
            )?;
            Ok((start, outcomes))
        };
        let ((start, ((outcome, usage), appends, deletions, updates, ())), phase) =
            self.run_phase(step, send_load).await?;
        self.harness.workload.set_hot_point(false);
        let status_after = self.read_status().await;
        let cluster_usage = match self.is_first() {
            true => {
                Some(ClusterUsage::measure(&self.client, &options.table, &status_before, &status_after).await)
            }
            false => None,
        };
        let failed_append_count = self.harness.get_append_failure_count() - earlier_failure_count;
        let mut result =
            GeneratorTrial::new(start, &outcome, usage, &appends, failed_append_count, cluster_usage);
        result.add_deletions(&deletions);
        result.add_updates(&updates);
        let results = self.exchange.gather_in_order(&format!("{step}/result"), &result).await?;
        let timeline = Timeline::new(options.generator_index, start, &outcome.queries, &appends);
        drop(outcome);
        self.write_timeline(step, &timeline).await?;

        let verification_start = Instant::now();
        self.share_receipts(step, append_plan.rows.start).await?;
        self.share_deletions(step, &deletions).await?;
        let verification = self.verify_answers(step, append_plan.rows.start).await?;
        Ok(ClusterTrial::new(
            plan,
            options.duration,
            SystemTime::now() - start.elapsed(),
            results,
            phase,
            verification,
            verification_start.elapsed(),
        ))
    }

    /// The generators' clocks only align their timelines. No check depends on them.
    async fn wait_for_common_start(&self, step: &str) -> Result<()> {
        let ready_times = self.exchange.gather(&format!("{step}/ready"), &SystemTime::now()).await?;
        let start_time = ready_times.into_iter().max().unwrap_or_else(SystemTime::now) + START_DELAY;
        sleep(start_time.duration_since(SystemTime::now()).unwrap_or_default().min(START_DELAY)).await;
        Ok(())
    }

    async fn run_events(&self, start: Instant, has_events: bool) -> Result<()> {
        let options = &self.options;
        let workload = &self.harness.workload;
        let run_event = async |offset: Option<Duration>, event: &(dyn Fn() -> Result<()> + Sync)| {
            let Some(offset) = offset.filter(|_| has_events) else { return Ok(()) };
            sleep_until((start + offset).into()).await;
            event()
        };
        let replace_clients = || self.system.replace_clients();
        let move_regions = || {
            workload.move_hot_regions();
            Ok(())
        };
        let start_hot_point = || {
            workload.set_hot_point(true);
            Ok(())
        };
        tokio::try_join!(
            run_event(options.replace_clients_at, &replace_clients),
            run_event(options.move_regions_at, &move_regions),
            run_event(options.hot_point_at, &start_hot_point)
        )
        .map(drop)
    }
}
