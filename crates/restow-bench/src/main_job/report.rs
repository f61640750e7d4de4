//! The result of the main job. Its last line of text is the headline.

use std::fmt;
use std::time::Duration;

use serde::Serialize;

use super::Options;
use crate::harness::Usage;
use crate::oracle::Verification;
use crate::report::{TrialReport, format_optional};
use crate::systems::ReorganizationCost;
use crate::trial::{BackgroundLoad, Pacing};

/// The guard on append p99 under load, as a multiple of its idle value.
const MAX_APPEND_SLOWDOWN: f64 = 2.0;

#[derive(Debug, Serialize)]
pub struct Report {
    pub headline: Headline,
    pub options: Options,
    pub core_count: usize,
    pub background: BackgroundLoad,
    pub load: Usage,
    pub layout: Option<LayoutReport>,
    /// With an auto layout, the consecutive periods before the first trial: one analyst per core, and appends.
    pub learning: Vec<TrialReport>,
    /// At the end of the run.
    pub storage: Option<restow_types::StoredSize>,
    pub peak_node_memory_bytes: Option<u64>,
    /// Closed loop, with no background work. This gives the CPU time of a query.
    pub queries_alone: TrialReport,
    pub appends_alone: TrialReport,
    /// Closed loop, with all background work.
    pub saturated: TrialReport,
    /// The open-loop trials, in the order in which they ran.
    pub trials: Vec<TrialReport>,
    pub verification: Verification,
}

#[derive(Debug, Serialize)]
pub struct LayoutReport {
    pub cost: ReorganizationCost,
    pub usage: Usage,
}

#[derive(Debug, Serialize)]
pub struct Headline {
    /// The highest answered rate of a trial within the latency limit, or 0.
    pub rate: f64,
    /// The position of that trial in `trials`.
    pub trial_index: Option<usize>,
    /// That trial's append p99, divided by the idle value.
    pub append_slowdown: Option<f64>,
    /// The highest such rate among the trials that also kept the append guard, or 0.
    pub rate_within_append_guard: f64,
}

impl Headline {
    pub fn new(trials: &[TrialReport], appends_alone: &TrialReport, latency_limit: Duration) -> Self {
        let get_slowdown = |trial: &TrialReport| {
            Some(trial.appends.p99_ms / appends_alone.appends.p99_ms).filter(|ratio| ratio.is_finite())
        };
        let passing_trials =
            trials.iter().enumerate().filter(|(_, trial)| trial.is_within_limit(latency_limit));
        let best = passing_trials
            .clone()
            .max_by(|left, right| left.1.answered_rate.total_cmp(&right.1.answered_rate));
        Self {
            rate: best.map_or(0.0, |(_, trial)| trial.answered_rate),
            trial_index: best.map(|(index, _)| index),
            append_slowdown: best.and_then(|(_, trial)| get_slowdown(trial)),
            rate_within_append_guard: passing_trials
                .filter(|(_, trial)| get_slowdown(trial).is_none_or(|ratio| ratio <= MAX_APPEND_SLOWDOWN))
                .fold(0.0, |rate, (_, trial)| trial.answered_rate.max(rate)),
        }
    }
}

pub fn describe_trial(trial: &TrialReport) -> String {
    let pacing = match trial.pacing {
        Pacing::Open { rate } => format!("{rate:.0}/s offered"),
        Pacing::Closed { concurrency } => format!("{concurrency} analysts"),
    };
    format!(
        "{pacing}, {:.0}/s answered, p50 {:.2} ms, p99 {:.2} ms, {} misses, append p99 {:.2} ms",
        trial.answered_rate,
        trial.interactive.p50_ms,
        trial.interactive.p99_ms,
        trial.interactive.miss_count,
        trial.appends.p99_ms
    )
}

fn write_trial(formatter: &mut fmt::Formatter<'_>, title: &str, trial: &TrialReport) -> fmt::Result {
    let [client, nodes] =
        [trial.client_cpu_us_per_query, trial.server_cpu_us_per_query].map(|us| format_optional(us, 0));
    writeln!(
        formatter,
        "\n{title}: {}\n{trial}  CPU µs per query: client {client}, nodes {nodes}",
        describe_trial(trial)
    )
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { options, headline, verification, .. } = self;
        let BackgroundLoad { append_rate, append_rows, table_scan_rate, reorganization_rate } =
            self.background;
        writeln!(
            formatter,
            "Main job: {:?}, {} rows, seed {}, {} cores",
            options.system, options.rows, options.seed, self.core_count
        )?;
        writeln!(
            formatter,
            "Background, per second: {append_rate} appends of {append_rows} rows, {table_scan_rate:.2} table scans, \
             {reorganization_rate} reorganizations"
        )?;
        writeln!(formatter, "Load: {}", self.load)?;
        match &self.layout {
            Some(LayoutReport { cost, usage }) => writeln!(formatter, "Layout: {usage}; {cost}")?,
            None if self.learning.is_empty() => writeln!(formatter, "Layout: arrival order")?,
            None => writeln!(
                formatter,
                "Layout: self-organized, from {:?} of queries",
                options.learning_duration
            )?,
        }
        self.storage.iter().try_for_each(|storage| writeln!(formatter, "Storage at the end: {storage}"))?;
        if let Some(byte_count) = self.peak_node_memory_bytes {
            writeln!(formatter, "Peak memory of a node: {} MB", byte_count / 1_000_000)?;
        }
        write_trial(formatter, "Queries alone", &self.queries_alone)?;
        write!(formatter, "\nAppends alone\n{}", self.appends_alone)?;
        write_trial(formatter, "Saturated", &self.saturated)?;
        writeln!(formatter, "\nOpen loop")?;
        for trial in &self.trials {
            let verdict = if trial.is_within_limit(options.latency_limit) { "pass" } else { "fail" };
            writeln!(formatter, "  {verdict}: {}", describe_trial(trial))?;
        }
        if let Some(index) = headline.trial_index {
            write_trial(formatter, "Best passing trial", &self.trials[index])?;
        }
        writeln!(formatter)?;
        for problem in &verification.problems {
            writeln!(formatter, "Wrong answer: {problem}")?;
        }
        write!(
            formatter,
            "main-job: {:.1} queries/s at p99 <= {:?}; append p99 {}x idle ({:.1}/s within {MAX_APPEND_SLOWDOWN}x); \
             saturated {:.1}/s; {} wrong of {} answers",
            headline.rate,
            options.latency_limit,
            format_optional(headline.append_slowdown, 1),
            headline.rate_within_append_guard,
            self.saturated.answered_rate,
            verification.wrong_count,
            verification.checked_count
        )
    }
}
