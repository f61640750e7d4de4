//! Checks a run's answers, and summarizes any period of it.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use restow_format::DEFAULT_ZONE_ROWS;
use restow_types::{Error, Result};
use serde::Serialize;

use super::oracle::{AnswerRecord, Expectation, compute_expectations};
use super::run::Run;

/// A query may scan this many times its matches, and one zone more for each container that has a match.
const MAX_SCANNED_PER_MATCH: u64 = 4;

/// The queries that ended in one period. Row counts are means.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct PeriodSummary {
    pub end_seconds: f64,
    pub queries_per_second: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub rows_matched: f64,
    pub rows_scanned: f64,
    pub rows_allowed: f64,
}

impl fmt::Display for PeriodSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { queries_per_second, p50_ms, p99_ms, rows_matched, rows_scanned, rows_allowed, .. } = self;
        write!(
            formatter,
            "{queries_per_second:.0} queries/s, p50 {p50_ms:.2} ms, p99 {p99_ms:.2} ms; rows per query: \
             {rows_matched:.0} matched, {rows_scanned:.0} scanned, {rows_allowed:.0} allowed"
        )
    }
}

/// Answers that are all correct, in the order in which they ended.
pub struct CheckedAnswers(Vec<(AnswerRecord, Expectation)>);

impl CheckedAnswers {
    /// Fails if any answer is wrong.
    pub async fn check_run(run: Arc<Run>) -> Result<Self> {
        let check = move || {
            let (mut appends, answers) = (run.appends.lock(), std::mem::take(&mut *run.answers.lock()));
            appends.sort_by_key(|append| append.rows.start);
            let expectations = compute_expectations(&run.dataset, &run.templates, &appends, &answers)?;
            let mut answers: Vec<_> = answers.into_iter().zip(expectations).collect();
            answers.sort_by_key(|(answer, _)| answer.end_time);
            match answers.iter().filter(|(answer, expectation)| !expectation.is_met_by(answer)).count() {
                0 => Ok(Self(answers)),
                wrong_count => {
                    Err(Error::corruption(format!("{wrong_count} of {} answers are wrong", answers.len())))
                }
            }
        };
        tokio::task::spawn_blocking(check).await.map_err(Error::internal)?
    }

    pub fn get_count(&self) -> usize {
        self.0.len()
    }

    /// With `template`, takes only the queries of that kind.
    pub fn summarize_period(&self, period: &Range<Duration>, template: Option<usize>) -> PeriodSummary {
        let [start, end] = [period.start, period.end]
            .map(|time| self.0.partition_point(|(answer, _)| answer.end_time < time));
        let mut answers: Vec<_> = self.0[start..end]
            .iter()
            .filter(|(answer, _)| template.is_none_or(|it| it == answer.template))
            .collect();
        answers.sort_by_key(|(answer, _)| answer.latency);
        let get_percentile = |percent: usize| {
            answers
                .get(answers.len() * percent / 100)
                .map_or(f64::NAN, |(answer, _)| answer.latency.as_secs_f64() * 1e3)
        };
        let compute_mean = |get_rows: fn(&AnswerRecord, &Expectation) -> u64| {
            answers.iter().map(|(answer, expectation)| get_rows(answer, expectation)).sum::<u64>() as f64
                / answers.len() as f64
        };
        PeriodSummary {
            end_seconds: period.end.as_secs_f64(),
            queries_per_second: answers.len() as f64 / (period.end - period.start).as_secs_f64(),
            p50_ms: get_percentile(50),
            p99_ms: get_percentile(99),
            rows_matched: compute_mean(|answer, _| answer.row_count),
            rows_scanned: compute_mean(|answer, _| answer.rows_scanned),
            rows_allowed: compute_mean(|answer, expectation| {
                MAX_SCANNED_PER_MATCH * answer.row_count
                    + DEFAULT_ZONE_ROWS as u64 * expectation.count_containers()
            }),
        }
    }

    /// Summarizes each whole second of `period`.
    pub fn list_seconds(&self, period: &Range<Duration>) -> Vec<PeriodSummary> {
        let get_time = |second| period.start + Duration::from_secs(second);
        let seconds = 0..(period.end - period.start).as_secs();
        seconds.map(|second| self.summarize_period(&(get_time(second)..get_time(second + 1)), None)).collect()
    }
}
