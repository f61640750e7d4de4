//! Combines the results of all generators.

use std::collections::BTreeMap;
use std::fmt;
use std::time::{Duration, Instant, SystemTime};

use restow_types::{Error, Result};
use serde::{Deserialize, Serialize};

use super::append_stages::{AppendStageSummary, AppendStages};
use super::appends::AppendOutcome;
use super::bare_calls::BareCalls;
use super::deletions::DeletionOutcome;
use super::distribution::Distribution;
use super::nodes::{ClusterUsage, MemoryPeak, NodeUsage, StoredBytes};
use super::phase::Phase;
use super::{Options, StressReport, TrialPlan};
use crate::harness::{Sample, Usage};
use crate::oracle::Verification;
use crate::report::Summary;
use crate::systems::ReorganizationCost;
use crate::trial::{Pacing, TrialOutcome};
use crate::workload::QueryKind;

const WINDOW_DURATION: Duration = Duration::from_secs(5);
/// A generator has not kept its schedule if it started over 1% of its queries this late: a quarter of the latency limit.
const MAX_START_DELAY_MS: f64 = 25.0;
/// At full size, a region query without a global index asks dozens of nodes.
const MAX_INDEXED_REQUEST_COUNT: u64 = 6;
const PRINTED_SECOND_COUNT: u64 = 30;
const PRINTED_METHOD_COUNT: usize = 5;
const PRINTED_ERROR_LENGTH: usize = 160;

/// A query counts in the window in which it ended, and an append in that in which it was sent.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Window {
    queries: Distribution,
    appends: Distribution,
    /// The answered region queries, and those of them that made at most [`MAX_INDEXED_REQUEST_COUNT`] requests.
    region_count: u64,
    indexed_region_count: u64,
}

/// The results of one generator, or of several together.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct GeneratorTrial {
    answered_rate: f64,
    client_cpu_seconds: f64,
    interactive: Distribution,
    /// From the scheduled send time of each interactive query until the generator started it.
    start_delays: Distribution,
    operations: BTreeMap<String, Distribution>,
    windows: BTreeMap<u32, Window>,
    /// By the second in which they were sent: the region queries of the newest day, and those that made few requests.
    newest_regions: BTreeMap<u64, (u64, u64)>,
    append_stages: AppendStages,
    reorganization: ReorganizationCost,
    first_errors: BTreeMap<String, String>,
    failed_append_count: u64,
    cluster_usage: Option<ClusterUsage>,
}

impl GeneratorTrial {
    pub(super) fn new(
        start: Instant,
        outcome: &TrialOutcome,
        usage: Usage,
        appends: &[AppendOutcome],
        failed_append_count: u64,
        cluster_usage: Option<ClusterUsage>,
    ) -> Self {
        let mut trial = Self {
            client_cpu_seconds: usage.client_cpu_seconds.unwrap_or(f64::NAN),
            reorganization: outcome.reorganization,
            append_stages: AppendStages::new(appends),
            failed_append_count,
            cluster_usage,
            ..Self::default()
        };
        let find_window = |time: Instant| time.duration_since(start).div_duration_f64(WINDOW_DURATION) as u32;
        let mut kinds = BTreeMap::<_, Distribution>::new();
        for query in &outcome.queries {
            let sample = query.result.as_ref().ok();
            kinds.entry(query.kind).or_default().add_sample(sample);
            if query.is_newest_region {
                let counts = trial.newest_regions.entry((query.send_time - start).as_secs()).or_default();
                counts.0 += 1;
                counts.1 += u64::from(sample.is_some_and(|it| it.request_count <= MAX_INDEXED_REQUEST_COUNT));
            }
            if query.kind != QueryKind::TableScan {
                trial.interactive.add_sample(sample);
                trial
                    .start_delays
                    .add_sample(Some(&Sample { latency: query.start_delay, ..Sample::default() }));
                let window = trial.windows.entry(find_window(query.end_time)).or_default();
                window.queries.add_sample(sample);
                if let Some(sample) = sample.filter(|_| query.kind == QueryKind::Region) {
                    window.region_count += 1;
                    window.indexed_region_count +=
                        u64::from(sample.request_count <= MAX_INDEXED_REQUEST_COUNT);
                }
            }
        }
        trial
            .operations
            .extend(kinds.into_iter().map(|(kind, distribution)| (kind.to_string(), distribution)));
        for AppendOutcome { send_time, append, lookup, .. } in appends {
            trial.windows.entry(find_window(*send_time)).or_default().appends.add_sample(Some(append));
            trial.operations.entry("append".to_owned()).or_default().add_sample(Some(append));
            trial
                .operations
                .entry("lookup after append".to_owned())
                .or_default()
                .add_sample(lookup.as_ref().ok());
        }
        let results =
            outcome.queries.iter().map(|query| &query.result).chain(appends.iter().map(|it| &it.lookup));
        for error in results.filter_map(|result| result.as_ref().err()) {
            trial.first_errors.entry(format!("{:?}", error.kind)).or_insert_with(|| error.message.clone());
        }
        let Summary { count, miss_count, .. } = trial.interactive.summarize();
        trial.answered_rate = (count - miss_count) as f64 / outcome.query_period.as_secs_f64();
        trial
    }

    pub(super) fn add_deletions(&mut self, outcomes: &[DeletionOutcome]) {
        for DeletionOutcome { deletion, lookup, .. } in outcomes {
            for (name, sample) in
                [("deletion", Some(deletion)), ("lookup after deletion", lookup.as_ref().ok())]
            {
                self.operations.entry(name.to_owned()).or_default().add_sample(sample);
            }
        }
    }

    pub(super) fn add_updates(&mut self, samples: &[Sample]) {
        for sample in samples {
            self.operations.entry("update".to_owned()).or_default().add_sample(Some(sample));
        }
    }

    fn merge(&mut self, other: Self) {
        self.answered_rate += other.answered_rate;
        self.client_cpu_seconds += other.client_cpu_seconds;
        self.interactive.merge(&other.interactive);
        self.start_delays.merge(&other.start_delays);
        for (name, distribution) in other.operations {
            self.operations.entry(name).or_default().merge(&distribution);
        }
        for (index, window) in other.windows {
            let total = self.windows.entry(index).or_default();
            total.queries.merge(&window.queries);
            total.appends.merge(&window.appends);
            total.region_count += window.region_count;
            total.indexed_region_count += window.indexed_region_count;
        }
        for (second, (count, indexed_count)) in other.newest_regions {
            let total = self.newest_regions.entry(second).or_default();
            *total = (total.0 + count, total.1 + indexed_count);
        }
        self.append_stages.merge(other.append_stages);
        self.reorganization += other.reorganization;
        self.first_errors.extend(other.first_errors);
        self.failed_append_count += other.failed_append_count;
        self.cluster_usage = self.cluster_usage.take().or(other.cluster_usage);
    }
}

#[derive(Debug, Serialize)]
pub struct WindowSummary {
    pub answered_rate: f64,
    pub queries: Summary,
    pub append_p99_ms: f64,
    indexed_region_percent: u64,
}

#[derive(Debug, Serialize)]
pub struct GeneratorSummary {
    pub answered_rate: f64,
    pub queries: Summary,
    pub start_delay_p99_ms: f64,
    /// If so, its latencies and misses still count, but say more about the generator than about the cluster.
    pub is_behind_schedule: bool,
}

impl GeneratorSummary {
    fn new(trial: &GeneratorTrial) -> Self {
        let start_delay_p99_ms = trial.start_delays.summarize().p99_ms;
        Self {
            answered_rate: trial.answered_rate,
            queries: trial.interactive.summarize(),
            start_delay_p99_ms,
            is_behind_schedule: start_delay_p99_ms > MAX_START_DELAY_MS,
        }
    }
}

/// One trial of all generators.
#[derive(Debug, Serialize)]
pub struct ClusterTrial {
    pacing: Pacing,
    only_kind: Option<QueryKind>,
    start_unix_seconds: f64,
    seconds: f64,
    pub answered_rate: f64,
    pub interactive: Summary,
    start_delays: Summary,
    /// By index.
    pub generators: Vec<GeneratorSummary>,
    phase: Phase,
    pub operations: BTreeMap<String, Summary>,
    /// One entry for each 5 seconds. The last also has the queries that ended after the trial.
    pub timeline: Vec<WindowSummary>,
    /// By second: the share of the region queries of the newest day that made few requests.
    newest_region_percents: BTreeMap<u64, u64>,
    pub append_stages: AppendStageSummary,
    /// The requests of every method on every node, those of appends included, per answered interactive query.
    pub requests_per_query: f64,
    client_cpu_seconds: f64,
    reorganization: ReorganizationCost,
    first_errors: BTreeMap<String, String>,
    /// The appends that returned an error. Each was repeated, so its latency includes the retry.
    failed_append_count: u64,
    #[serde(flatten)]
    cluster_usage: ClusterUsage,
    verification: Verification,
    verification_seconds: f64,
}

impl ClusterTrial {
    pub(super) fn new(
        plan: TrialPlan,
        duration: Duration,
        start_time: SystemTime,
        results: Vec<GeneratorTrial>,
        phase: Phase,
        verification: Verification,
        verification_duration: Duration,
    ) -> Self {
        let generators = results.iter().map(GeneratorSummary::new).collect();
        let mut total = GeneratorTrial::default();
        results.into_iter().for_each(|result| total.merge(result));
        let window_count = duration.div_duration_f64(WINDOW_DURATION).ceil() as u32;
        let late_windows = total.windows.split_off(&window_count);
        let summarize_window = |index: u32| {
            let Window { mut queries, appends, region_count, indexed_region_count } =
                total.windows.remove(&index).unwrap_or_default();
            let Summary { count, miss_count, .. } = queries.summarize();
            if index + 1 == window_count {
                late_windows.values().for_each(|window| queries.merge(&window.queries));
            }
            let seconds = (duration - WINDOW_DURATION * index).min(WINDOW_DURATION).as_secs_f64();
            WindowSummary {
                answered_rate: (count - miss_count) as f64 / seconds,
                queries: queries.summarize(),
                append_p99_ms: appends.summarize().p99_ms,
                indexed_region_percent: (indexed_region_count * 100).checked_div(region_count).unwrap_or(100),
            }
        };
        let timeline = (0..window_count).map(summarize_window).collect();
        let interactive = total.interactive.summarize();
        let cluster_usage = total.cluster_usage.unwrap_or_default();
        let request_count: u64 = cluster_usage.request_counts.values().sum();
        Self {
            pacing: plan.pacing,
            only_kind: plan.only_kind,
            start_unix_seconds: start_time
                .duration_since(SystemTime::UNIX_EPOCH)
                .unwrap_or_default()
                .as_secs_f64(),
            seconds: duration.as_secs_f64(),
            answered_rate: total.answered_rate,
            requests_per_query: request_count as f64 / (interactive.count - interactive.miss_count) as f64,
            interactive,
            start_delays: total.start_delays.summarize(),
            generators,
            phase,
            operations: total.operations.into_iter().map(|(name, it)| (name, it.summarize())).collect(),
            timeline,
            newest_region_percents: (total.newest_regions.into_iter())
                .map(|(second, (count, indexed_count))| (second, indexed_count * 100 / count))
                .collect(),
            append_stages: total.append_stages.summarize(),
            client_cpu_seconds: total.client_cpu_seconds,
            reorganization: total.reorganization,
            first_errors: total.first_errors,
            failed_append_count: total.failed_append_count,
            cluster_usage,
            verification,
            verification_seconds: verification_duration.as_secs_f64(),
        }
    }

    fn write_operations(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "\n  p50/p99 ms (requests, rows scanned):")?;
        for (name, summary) in &self.operations {
            let Summary { p50_ms, p99_ms, miss_count, mean_request_count, mean_rows_scanned, .. } = *summary;
            write!(formatter, " {name} {p50_ms:.1}/{p99_ms:.1}")?;
            if mean_request_count > 0.0 {
                write!(formatter, " ({mean_request_count:.1}, {mean_rows_scanned:.0})")?;
            }
            if miss_count > 0 {
                write!(formatter, " {miss_count} failed")?;
            }
            write!(formatter, ";")?;
        }
        if let Some(Summary { max_ms, .. }) = self.operations.get("append") {
            write!(formatter, "\n  longest append {max_ms:.0} ms, {} failed", self.failed_append_count)?;
            write!(formatter, "{}", self.append_stages)?;
        }
        write!(formatter, "\n  each 5 s, rate/p50/p99/append p99[!failed]:")?;
        for WindowSummary { answered_rate, queries, append_p99_ms, .. } in &self.timeline {
            let Summary { p50_ms, p99_ms, miss_count, .. } = *queries;
            write!(formatter, " {answered_rate:.0}/{p50_ms:.0}/{p99_ms:.0}/{append_p99_ms:.0}")?;
            if miss_count > 0 {
                write!(formatter, "!{miss_count}")?;
            }
        }
        let percents = Vec::from_iter(self.timeline.iter().map(|window| window.indexed_region_percent));
        if percents.iter().any(|percent| *percent < 90) {
            write!(formatter, "\n  each 5 s, % of region queries with few requests: {percents:?}")?;
            write!(formatter, "\n  the same of the newest day, by the second of sending:")?;
            for (second, percent) in self.newest_region_percents.range(..PRINTED_SECOND_COUNT) {
                write!(formatter, " {second}:{percent}")?;
            }
        }
        Ok(())
    }

    fn write_generators(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Summary { p50_ms, p99_ms, .. } = self.start_delays;
        write!(
            formatter,
            "\n  start delay p50 {p50_ms:.1} ms, p99 {p99_ms:.1} ms; mean result {:.0} bytes\n  each generator, \
             rate/p99/start delay p99/% busy/% stolen:",
            self.interactive.mean_bytes_received
        )?;
        for (summary, phase) in self.generators.iter().zip(&self.phase.generators) {
            let GeneratorSummary { answered_rate, queries, start_delay_p99_ms, .. } = summary;
            let machine = &phase.machine;
            let [busy, stolen] =
                [machine.busy_seconds, machine.stolen_seconds].map(|it| machine.to_percent(it));
            let p99_ms = queries.p99_ms;
            write!(
                formatter,
                " {answered_rate:.0}/{p99_ms:.0}/{start_delay_p99_ms:.0}/{busy:.0}/{stolen:.0}"
            )?;
        }
        let late_indexes =
            Vec::from_iter((0..self.generators.len()).filter(|it| self.generators[*it].is_behind_schedule));
        match late_indexes.is_empty() {
            true => Ok(()),
            false => write!(formatter, "\n  generators {late_indexes:?} DID NOT KEEP THEIR SCHEDULE"),
        }
    }

    fn write_usage(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let ClusterUsage { nodes, request_counts, stored_bytes } = &self.cluster_usage;
        let answered_count = (self.interactive.count - self.interactive.miss_count) as f64;
        write!(formatter, "\n  requests per query: {:.2}", self.requests_per_query)?;
        let mut methods = Vec::from_iter(request_counts);
        methods.sort_by_key(|(_, count)| std::cmp::Reverse(**count));
        for (method, count) in methods.into_iter().take(PRINTED_METHOD_COUNT) {
            write!(formatter, ", {method} {:.2}", *count as f64 / answered_count)?;
        }
        let [node_ms, client_ms] = [nodes.iter().map(|node| node.cpu_seconds).sum(), self.client_cpu_seconds]
            .map(|seconds| seconds * 1e3 / answered_count);
        write!(
            formatter,
            "\n  CPU ms per query: {} nodes {node_ms:.2}, generators {client_ms:.2}; busy cores: generators {:.1}",
            nodes.len(),
            self.client_cpu_seconds / self.seconds
        )?;
        let notable_nodes = [
            ("busiest", nodes.first()),
            ("median", nodes.get(nodes.len() / 2)),
            ("table log leader", nodes.iter().find(|node| node.is_table_log_leader)),
        ];
        for (description, node) in notable_nodes {
            let Some(NodeUsage { name, cpu_seconds, .. }) = node else { continue };
            write!(formatter, ", {description} ({name}) {:.2}", cpu_seconds / self.seconds)?;
        }
        let StoredBytes { data, container_indexes, global_indexes, partition_count, copy_count } =
            *stored_bytes;
        let to_percent = |bytes: u64| bytes as f64 * 100.0 / data.max(1) as f64;
        write!(
            formatter,
            "\n  peak memory {} MB; data {:.2} GB, container indexes {:.0}%, global indexes {:.0}% ({partition_count} \
             partitions, {copy_count} copies); reorganized: {}",
            nodes.iter().map(|node| node.peak_resident_bytes).max().unwrap_or(0) / 1_000_000,
            data as f64 / 1e9,
            to_percent(container_indexes),
            to_percent(global_indexes),
            self.reorganization
        )
    }
}

impl fmt::Display for ClusterTrial {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.pacing {
            Pacing::Open { rate } => write!(formatter, "{rate:.0}/s offered")?,
            Pacing::Closed { concurrency } => write!(formatter, "{concurrency} concurrent")?,
        }
        self.only_kind.map_or(Ok(()), |kind| write!(formatter, ", {kind} alone"))?;
        let Summary { p50_ms, p99_ms, miss_count, .. } = self.interactive;
        let Verification { checked_count, wrong_count, problems } = &self.verification;
        write!(
            formatter,
            " at {:.1}: {:.0}/s, p50 {p50_ms:.1} ms, p99 {p99_ms:.1} ms, {miss_count} failed, {wrong_count} wrong of \
             {checked_count} (checked in {:.1} s)",
            self.start_unix_seconds, self.answered_rate, self.verification_seconds
        )?;
        self.write_operations(formatter)?;
        self.write_generators(formatter)?;
        self.write_usage(formatter)?;
        write!(formatter, "\n{}", self.phase)?;
        for (kind, message) in &self.first_errors {
            write!(formatter, "\n  first {kind}: {message:.PRINTED_ERROR_LENGTH$}")?;
        }
        problems.first().map_or(Ok(()), |problem| write!(formatter, "\n  first wrong answer: {problem}"))
    }
}

#[derive(Debug, Serialize)]
pub struct Report {
    pub options: Options,
    /// Before the trials.
    pub container_count: usize,
    load: Option<Phase>,
    pub bare_calls: Vec<BareCalls>,
    pub trials: Vec<ClusterTrial>,
    pub stress: Vec<StressReport>,
    pub verification: Verification,
    /// How long it took to read and check every row at the end, if that was done.
    pub all_rows_check_seconds: Option<f64>,
    /// Only the first generator has it.
    pub memory_peak: Option<MemoryPeak>,
}

impl Report {
    /// Fails if an answer was wrong, if a load beside the trials failed, or if a node passed its memory limit.
    pub fn check_outcome(&self) -> Result<()> {
        self.verification.check_answers()?;
        if let Some(MemoryPeak { node, resident_bytes, limit_bytes }) = &self.memory_peak
            && resident_bytes > limit_bytes
        {
            return Err(Error::internal(format!(
                "node {node} used {resident_bytes} bytes of memory; its limit is {limit_bytes}"
            )));
        }
        self.stress.iter().try_for_each(|report| match report {
            StressReport::Failure(error) => Err(error.clone()),
            _ => Ok(()),
        })
    }

    pub(super) fn new(options: Options, container_count: usize, load: Option<Phase>) -> Self {
        let verification = Verification::default();
        Self {
            options,
            container_count,
            load,
            bare_calls: Vec::new(),
            trials: Vec::new(),
            stress: Vec::new(),
            verification,
            all_rows_check_seconds: None,
            memory_peak: None,
        }
    }

    pub(super) fn add_trial(&mut self, trial: ClusterTrial) {
        self.verification.merge(trial.verification.clone());
        self.trials.push(trial);
    }
}

/// The trials were printed as they ended.
impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Verification { checked_count, wrong_count, .. } = self.verification;
        self.stress.iter().try_for_each(|report| writeln!(formatter, "{report}"))?;
        if let Some(seconds) = self.all_rows_check_seconds {
            writeln!(formatter, "read and checked all rows in {seconds:.0} s")?;
        }
        if let Some(peak) = &self.memory_peak {
            let percent = peak.get_fraction() * 100.0;
            let megabytes = peak.resident_bytes / 1_000_000;
            writeln!(formatter, "peak memory: {megabytes} MB on {}, {percent:.0}% of its limit", peak.node)?;
        }
        write!(
            formatter,
            "scale: {} containers; {wrong_count} wrong of {checked_count} answers",
            self.container_count
        )
    }
}
