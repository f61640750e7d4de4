//! One timed period of interactive queries, with appends, table scans and reorganizations beside them.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use rand_chacha::ChaCha8Rng;
use restow_types::{Error, Result};
use serde::Serialize;

use crate::get_core_count;
use crate::harness::{Harness, Sample, Usage, measure_usage};
use crate::load_generator::{OpenLoop, iter_fixed_offsets, iter_poisson_offsets, run_closed_loop};
use crate::report::TrialReport;
use crate::systems::{ReorganizationCost, System, is_transient};
use crate::workload::{Query, QueryKind, Workload};

/// An open-loop trial stops sending once this share of its planned queries is past the latency limit. It has
/// failed by then, and a longer backlog would only delay the next trial.
const MAX_LATE_FRACTION: f64 = 0.05;
/// Past this, a scheduled query is counted as a miss and not sent.
const MAX_QUERIES_IN_FLIGHT: usize = 50_000;

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case", tag = "loop")]
pub enum Pacing {
    /// Poisson arrivals at `rate` per second, whether or not earlier queries have been answered.
    Open { rate: f64 },
    /// Each of `concurrency` analysts sends a query when the previous one is answered.
    Closed { concurrency: usize },
}

/// The work beside the interactive queries. A rate is per second, and 0 turns that work off.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct BackgroundLoad {
    pub append_rate: f64,
    pub append_rows: u64,
    pub table_scan_rate: f64,
    /// A reorganization is skipped while the previous one runs.
    pub reorganization_rate: f64,
}

#[derive(Clone)]
pub struct Trial {
    pub harness: Arc<Harness>,
    pub system: Arc<dyn System>,
    pub duration: Duration,
    pub pacing: Pacing,
    pub background: BackgroundLoad,
    pub latency_limit: Duration,
    /// Applies to interactive queries. A table scan may take this plus `duration`.
    pub query_timeout: Duration,
}

pub struct QueryOutcome {
    pub kind: QueryKind,
    /// Whether it is a region query of the day that was the newest when it ended.
    pub is_newest_region: bool,
    pub send_time: Instant,
    /// How long after `send_time` the generator started the query. It is part of the latency.
    pub start_delay: Duration,
    pub end_time: Instant,
    pub result: Result<Sample>,
}

/// Everything that one trial measured.
pub struct TrialOutcome {
    pub queries: Vec<QueryOutcome>,
    /// From the start until the last interactive query ended, and at least the planned duration.
    pub query_period: Duration,
    pub appends: Vec<Sample>,
    pub reorganization: ReorganizationCost,
}

#[derive(Default)]
struct OpenLoopCounters {
    in_flight: AtomicUsize,
    late: AtomicUsize,
}

impl Trial {
    pub async fn run(&self) -> Result<TrialReport> {
        self.run_mix(None).await
    }

    /// The analysts send only queries of `kind`.
    pub async fn run_kind_alone(&self, kind: QueryKind) -> Result<TrialReport> {
        // One table scan takes long enough that a queue of them would outlast the trial.
        let pacing = if kind == QueryKind::TableScan {
            Pacing::Closed { concurrency: get_core_count() }
        } else {
            self.pacing
        };
        Self { pacing, ..self.clone() }.run_mix(Some(kind)).await
    }

    async fn run_mix(&self, only_kind: Option<QueryKind>) -> Result<TrialReport> {
        let (outcome, usage) = self.measure(only_kind).await?;
        Ok(TrialReport::new(self, outcome, usage))
    }

    /// With `only_kind`, every interactive query is of that kind.
    pub async fn measure(&self, only_kind: Option<QueryKind>) -> Result<(TrialOutcome, Usage)> {
        let work = async {
            let start = Instant::now();
            let run_interactive_queries = async {
                let queries = match self.pacing {
                    Pacing::Open { rate } => self.run_open_loop(start, rate, only_kind).await?,
                    Pacing::Closed { concurrency } => self.run_closed_loop(concurrency, only_kind).await?,
                };
                Ok((queries, start.elapsed().max(self.duration)))
            };
            let ((mut queries, query_period), appends, table_scans, mut reorganization) = tokio::try_join!(
                run_interactive_queries,
                self.run_appends(start),
                self.run_table_scans(start),
                self.run_reorganizations(start)
            )?;
            queries.extend(table_scans);
            reorganization += self.system.take_background_cost();
            Ok(TrialOutcome { queries, query_period, appends, reorganization })
        };
        measure_usage(&*self.system, work).await
    }

    async fn run_query(&self, query: Query, send_time: Instant, timeout: Duration) -> QueryOutcome {
        let start_delay = send_time.elapsed();
        let result = self.harness.run_query(&*self.system, query, send_time, timeout).await;
        let is_newest_region = self.harness.workload.is_newest_region(&query, self.harness.get_row_count());
        QueryOutcome {
            kind: query.get_kind(),
            is_newest_region,
            send_time,
            start_delay,
            end_time: Instant::now(),
            result,
        }
    }

    fn draw_query(&self, random: &mut ChaCha8Rng, only_kind: Option<QueryKind>) -> Query {
        self.harness.workload.draw_query_of_kind(random, self.harness.get_row_count(), only_kind)
    }

    async fn run_closed_loop(
        &self,
        concurrency: usize,
        only_kind: Option<QueryKind>,
    ) -> Result<Vec<QueryOutcome>> {
        let analysts = (0..concurrency).map(|_| {
            let trial = Arc::new(self.clone());
            let mut random = self.harness.create_random_stream();
            std::iter::repeat_with(move || {
                let trial = trial.clone();
                let query = trial.draw_query(&mut random, only_kind);
                async move { Ok(trial.run_query(query, Instant::now(), trial.query_timeout).await) }
            })
        });
        run_closed_loop(self.duration, analysts).await
    }

    async fn run_open_loop(
        &self,
        start: Instant,
        rate: f64,
        only_kind: Option<QueryKind>,
    ) -> Result<Vec<QueryOutcome>> {
        let max_late_count = (rate * self.duration.as_secs_f64() * MAX_LATE_FRACTION) as usize;
        let counters = Arc::new(OpenLoopCounters::default());
        let schedule_counters = counters.clone();
        let offsets = iter_poisson_offsets(rate, self.duration, self.harness.create_random_stream())
            .take_while(move |_| schedule_counters.late.load(Ordering::Relaxed) <= max_late_count);
        let trial = Arc::new(self.clone());
        let mut random = self.harness.create_random_stream();
        let queries = OpenLoop::new(start).send_requests(offsets, move |_, send_time| {
            let trial = trial.clone();
            let query = trial.draw_query(&mut random, only_kind);
            let counters = counters.clone();
            let is_sent = counters.in_flight.fetch_add(1, Ordering::Relaxed) < MAX_QUERIES_IN_FLIGHT;
            async move {
                let outcome = if is_sent {
                    trial.run_query(query, send_time, trial.query_timeout).await
                } else {
                    let error = Error::overloaded(format!("{MAX_QUERIES_IN_FLIGHT} queries are in flight"));
                    QueryOutcome {
                        kind: query.get_kind(),
                        is_newest_region: false,
                        send_time,
                        start_delay: send_time.elapsed(),
                        end_time: send_time,
                        result: Err(error),
                    }
                };
                // A prompt rejection is a miss, but leaves no backlog.
                let is_late = !is_sent || outcome.end_time - send_time >= trial.latency_limit;
                counters.late.fetch_add(usize::from(is_late), Ordering::Relaxed);
                counters.in_flight.fetch_sub(1, Ordering::Relaxed);
                Ok(outcome)
            }
        });
        queries.collect_outputs().await
    }

    async fn run_appends(&self, start: Instant) -> Result<Vec<Sample>> {
        let trial = Arc::new(self.clone());
        let offsets = iter_fixed_offsets(self.background.append_rate, self.duration);
        let open_loop = OpenLoop { runtime: self.system.get_append_runtime(), ..OpenLoop::new(start) };
        let appends = open_loop.send_requests(offsets, move |_, send_time| {
            let trial = trial.clone();
            let row_indexes = trial.harness.allocate_rows(trial.background.append_rows);
            async move { trial.harness.append_rows(&*trial.system, row_indexes, send_time).await }
        });
        appends.collect_outputs().await
    }

    async fn run_table_scans(&self, start: Instant) -> Result<Vec<QueryOutcome>> {
        let trial = Arc::new(self.clone());
        let mut random = self.harness.create_random_stream();
        let offsets = iter_fixed_offsets(self.background.table_scan_rate, self.duration);
        let scans = OpenLoop::new(start).send_requests(offsets, move |_, send_time| {
            let trial = trial.clone();
            let query = Workload::draw_table_scan(&mut random);
            async move { Ok(trial.run_query(query, send_time, trial.query_timeout + trial.duration).await) }
        });
        scans.collect_outputs().await
    }

    async fn run_reorganizations(&self, start: Instant) -> Result<ReorganizationCost> {
        let mut total = ReorganizationCost::default();
        for offset in iter_fixed_offsets(self.background.reorganization_rate, self.duration) {
            let send_time = start + offset;
            if send_time.elapsed().as_secs_f64() * self.background.reorganization_rate < 1.0 {
                tokio::time::sleep_until(send_time.into()).await;
                match self.system.maintain_layout().await {
                    Ok(cost) => total += cost,
                    Err(error) if is_transient(&error) => total.failure_count += 1,
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(total)
    }
}
