//! The latencies of each second of a run, and their summary for each fault that was injected from outside.

use std::collections::BTreeMap;
use std::io::Write;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Instant, SystemTime};

use restow_types::{Error, Result};
use serde::{Deserialize, Serialize};

use super::Generator;
use super::appends::AppendOutcome;
use super::distribution::Distribution;
use crate::trial::QueryOutcome;
use crate::workload::QueryKind;

/// The time that the cluster has to react to a fault, and to its end.
const REACTION_SECONDS: u64 = 5;

#[derive(Clone, Debug, clap::Parser)]
pub struct FaultOptions {
    /// The file that `scale --timeline` wrote
    pub timeline: PathBuf,
    /// A file with a line for each fault: its start and its end as Unix times in seconds, and a description
    pub faults: PathBuf,
}

/// The operations that were scheduled in some period.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Period {
    queries: Distribution,
    appends: Distribution,
    /// The failed queries, by the index of their generator.
    miss_counts: BTreeMap<usize, usize>,
    /// The longest delay with which a query was started, and the index of its generator.
    max_start_delay_ms: (u64, usize),
}

/// By Unix time in seconds.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Timeline(BTreeMap<u64, Period>);

impl Period {
    fn merge(&mut self, other: &Self) {
        self.queries.merge(&other.queries);
        self.appends.merge(&other.appends);
        other
            .miss_counts
            .iter()
            .for_each(|(index, count)| *self.miss_counts.entry(*index).or_default() += count);
        self.max_start_delay_ms = self.max_start_delay_ms.max(other.max_start_delay_ms);
    }

    fn describe(&self, name: &str) -> String {
        let queries = self.queries.summarize();
        let appends = self.appends.summarize();
        let (delay_ms, generator_index) = self.max_start_delay_ms;
        let mut text = format!(
            "  {name}: {} queries, p50 {:.0} ms, p99 {:.0} ms; append p99 {:.0} ms, longest {:.0} ms; longest start delay \
             {delay_ms} ms on generator {generator_index}; {} failed",
            queries.count, queries.p50_ms, queries.p99_ms, appends.p99_ms, appends.max_ms, queries.miss_count
        );
        if !self.miss_counts.is_empty() {
            text += &format!(", by generator {:?}", self.miss_counts);
        }
        text
    }
}

impl Timeline {
    pub fn new(
        generator_index: usize,
        start: Instant,
        queries: &[QueryOutcome],
        appends: &[AppendOutcome],
    ) -> Self {
        let unix_start =
            (SystemTime::now() - start.elapsed()).duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let find_second = |time: Instant| (unix_start + time.duration_since(start)).as_secs();
        let mut seconds = BTreeMap::<_, Period>::new();
        for query in queries.iter().filter(|query| query.kind != QueryKind::TableScan) {
            let period = seconds.entry(find_second(query.send_time)).or_default();
            period.queries.add_sample(query.result.as_ref().ok());
            period.max_start_delay_ms =
                period.max_start_delay_ms.max((query.start_delay.as_millis() as u64, generator_index));
            if query.result.is_err() {
                *period.miss_counts.entry(generator_index).or_default() += 1;
            }
        }
        for outcome in appends {
            seconds
                .entry(find_second(outcome.send_time))
                .or_default()
                .appends
                .add_sample(Some(&outcome.append));
        }
        Self(seconds)
    }

    fn merge(&mut self, other: &Self) {
        other.0.iter().for_each(|(second, period)| self.0.entry(*second).or_default().merge(period));
    }

    fn sum_seconds(&self, is_included: impl Fn(&u64) -> bool) -> Period {
        let mut total = Period::default();
        self.0.iter().filter(|(second, _)| is_included(second)).for_each(|(_, period)| total.merge(period));
        total
    }

    fn describe_faults(&self, faults: &[(Range<u64>, &str)]) -> Vec<String> {
        let mut lines = Vec::new();
        for (seconds, description) in faults {
            let reaction_end = seconds.start + REACTION_SECONDS;
            let end = seconds.end.max(reaction_end);
            lines.push(format!(
                "{description}, for {} s from {}",
                seconds.end - seconds.start,
                seconds.start
            ));
            let periods = [
                ("first 5 s", seconds.start..reaction_end),
                ("the rest", reaction_end..end),
                ("5 s after", end..end + REACTION_SECONDS),
            ];
            for (name, period) in periods.into_iter().filter(|(_, period)| !period.is_empty()) {
                lines.push(self.sum_seconds(|second| period.contains(second)).describe(name));
            }
        }
        let is_affected = |second: &u64, seconds: &Range<u64>| {
            (seconds.start..seconds.end.max(seconds.start + REACTION_SECONDS) + REACTION_SECONDS)
                .contains(second)
        };
        lines.push("no fault".to_owned());
        lines.push(
            self.sum_seconds(|second| !faults.iter().any(|it| is_affected(second, &it.0)))
                .describe("all other seconds"),
        );
        lines
    }
}

impl Generator {
    /// Appends one line of JSON to `--timeline`, with the seconds of all generators.
    pub(super) async fn write_timeline(&self, step: &str, own: &Timeline) -> Result<()> {
        let Some(path) = &self.options.timeline else { return Ok(()) };
        let timelines = self.exchange.gather(&format!("{step}/timeline"), own).await?;
        if !self.is_first() {
            return Ok(());
        }
        let mut total = Timeline::default();
        timelines.iter().for_each(|timeline| total.merge(timeline));
        let line = serde_json::to_string(&total).map_err(Error::internal)? + "\n";
        let file = std::fs::File::options().create(true).append(true).open(path);
        file.and_then(|mut file| file.write_all(line.as_bytes()))
            .map_err(|error| describe_file_error(path, error))
    }
}

fn describe_file_error(path: &Path, error: impl std::fmt::Display) -> Error {
    Error::invalid_input(error).with_context(path.display())
}

/// A fault includes the whole second in which it starts, and that in which it ends.
fn parse_fault(line: &str) -> Option<(Range<u64>, &str)> {
    let (start, rest) = line.split_once(' ')?;
    let (end, description) = rest.split_once(' ')?;
    let seconds = start.parse::<f64>().ok()? as u64..end.parse::<f64>().ok()?.ceil() as u64;
    (seconds.start <= seconds.end).then_some((seconds, description))
}

/// Returns the lines of the report.
pub fn describe_faults(options: &FaultOptions) -> Result<Vec<String>> {
    let read_file =
        |path: &Path| std::fs::read_to_string(path).map_err(|error| describe_file_error(path, error));
    let mut timeline = Timeline::default();
    for line in read_file(&options.timeline)?.lines() {
        timeline.merge(
            &serde_json::from_str(line).map_err(|error| describe_file_error(&options.timeline, error))?,
        );
    }
    let text = read_file(&options.faults)?;
    let faults = text.lines().map(|line| {
        let problem = format!("expected START END DESCRIPTION, with END at or after START; got {line:?}");
        parse_fault(line).ok_or_else(|| describe_file_error(&options.faults, problem))
    });
    Ok(timeline.describe_faults(&faults.collect::<Result<Vec<_>>>()?))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::harness::Sample;

    #[test]
    fn each_second_counts_in_one_period_of_a_fault() {
        let mut timeline = Timeline::default();
        for second in 0..40 {
            let period = timeline.0.entry(second).or_default();
            let sample = Sample { latency: Duration::from_millis(second), ..Sample::default() };
            period.queries.add_sample(Some(&sample).filter(|_| second != 14));
            period.miss_counts.extend((second == 14).then_some((7, 1)));
        }
        let lines = timeline.describe_faults(&[parse_fault("10.9 21.2 a rack is cut off").unwrap()]);
        assert_eq!(lines[0], "a rack is cut off, for 12 s from 10");
        assert!(
            lines[1].contains("5 queries, p50 12 ms, p99 inf") && lines[1].ends_with("{7: 1}"),
            "{lines:?}"
        );
        assert!(lines[2].starts_with("  the rest: 7 queries, p50 18 ms, p99 21 ms"), "{lines:?}");
        assert!(lines[3].starts_with("  5 s after: 5 queries, p50 24 ms"), "{lines:?}");
        assert!(lines[5].starts_with("  all other seconds: 23 queries"), "{lines:?}");
        assert!(parse_fault("9 8 reversed").is_none() && parse_fault("9 10").is_none());
    }
}
