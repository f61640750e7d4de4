//! Three loads that have broken stores of this size, run beside the trials: a slow scan under garbage collection, a
//! herd of clients that split one quadrant, and many filters on one block.

use std::fmt;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::join_all;
use rand::Rng;
use rand::seq::IteratorRandom;
use restow_client::{BoundingBox, Client, Operation, ReorganizeOptions};
use restow_types::{Error, ErrorKind, Result};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::Generator;
use super::long_scan::{LongScan, RewriteTotals, SealedContainer, divide_sealed_containers};
use crate::load_generator::run_closed_loop;
use crate::print_progress;
use crate::report::Summary;
use crate::systems::{WORLD, is_transient};
use crate::workload::{Query, Window};

const HERD_CLIENT_COUNT: usize = 40;
const HOT_BLOCK_FILTER_COUNT: usize = 300;
const HOT_BLOCK_MICROSECONDS: i64 = 3_600_000_000;
/// The herd and the filters each last this fraction of the scan's duration.
const DURATION_DIVISOR: u32 = 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StressReport {
    LongScan(LongScan),
    Rewrites(RewriteTotals),
    Herd(HerdTotals),
    HotBlock(Summary),
    /// The trials go on, so that their answers are still checked.
    Failure(Error),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HerdTotals {
    pub round_count: u64,
    pub commit_count: u64,
    pub conflict_count: u64,
    pub failure_count: u64,
    pub committed_bytes: u64,
    pub wasted_bytes: u64,
}

impl Generator {
    /// Runs this generator's share of the loads. They start with the trials' clock, at `--stress-delay`.
    pub(super) async fn run_stress(&self) -> Vec<StressReport> {
        let Some(delay) = self.options.stress_delay else { return Vec::new() };
        let duration = self.options.scan_duration / DURATION_DIVISOR;
        // Generator 0 has the table scans and the status requests.
        let indexes = self.options.iter_own_indexes(5).filter(|index| *index > 0);
        let loads = indexes.map(async |index| {
            let report = match index {
                1 => sleep(delay).then(|()| self.run_long_scan()).await.map(StressReport::LongScan),
                2 => sleep(delay + duration * 2).then(|()| self.run_herd(duration)).await,
                3 => sleep(delay + duration * 4).then(|()| self.run_hot_block(duration)).await,
                _ => self.run_rewrites(delay + self.options.scan_duration).await.map(StressReport::Rewrites),
            };
            let report = report.unwrap_or_else(StressReport::Failure);
            print_progress(&report);
            report
        });
        join_all(loads).await
    }

    /// In each round, every client splits the same quadrant of one container from the same base version. A container's
    /// first round creates its tree.
    async fn run_herd(&self, duration: Duration) -> Result<StressReport> {
        let clients: Vec<_> = (0..HERD_CLIENT_COUNT).map(|_| self.system.create_plain_client()).collect();
        let mut random = self.harness.create_random_stream();
        let start_time = Instant::now();
        let mut totals = HerdTotals::default();
        while totals.round_count == 0 || start_time.elapsed() < duration {
            let (_, newest) = divide_sealed_containers(&*self.read_snapshot().await?);
            let container = newest.into_iter().choose(&mut random);
            let container = container
                .ok_or_else(|| Error::invalid_input("the herd needs a sealed container; load more --rows"))?;
            let window = self.harness.workload.draw_window(&mut random, self.harness.get_row_count(), 1);
            let hot_region = BoundingBox {
                x_min: window.min_lon,
                y_min: window.min_lat,
                x_max: window.max_lon,
                y_max: window.max_lat,
            };
            for region in [WORLD, hot_region] {
                match self.run_herd_round(&clients, &container, region, &mut totals).await {
                    Err(error) if is_transient(&error) => totals.failure_count += 1,
                    result => result?,
                }
            }
        }
        Ok(StressReport::Herd(totals))
    }

    async fn run_herd_round(
        &self,
        clients: &[Client],
        container: &SealedContainer,
        region: BoundingBox,
        totals: &mut HerdTotals,
    ) -> Result<()> {
        let table = &self.options.table;
        let snapshot = self.client.get_table_snapshot(table).await?;
        let options = ReorganizeOptions { base_version: Some(snapshot.version), ..container.select_rows() };
        let operation = Operation::Split { x: "lon".into(), y: "lat".into(), region };
        let earlier_commit_count = totals.commit_count;
        let reports =
            join_all(clients.iter().map(|client| client.reorganize(table, &operation, &options))).await;
        // No client has work if the quadrant has too few rows to split.
        totals.round_count +=
            u64::from(reports.iter().any(|it| !it.as_ref().is_ok_and(|it| it.outcomes.is_empty())));
        for report in reports {
            for outcome in report?.outcomes {
                match outcome.result {
                    Ok(_) => {
                        totals.commit_count += 1;
                        totals.committed_bytes += outcome.bytes_written;
                        continue;
                    }
                    Err(error) if error.kind == ErrorKind::Conflict => totals.conflict_count += 1,
                    Err(error) if is_transient(&error) => totals.failure_count += 1,
                    Err(error) => return Err(error),
                }
                totals.wasted_bytes += outcome.bytes_written;
            }
        }
        match totals.commit_count - earlier_commit_count {
            0 | 1 => Ok(()),
            count => Err(Error::corruption(format!(
                "{count} splits of container {} committed from version {}",
                container.id, snapshot.version
            ))),
        }
    }

    /// Every filter is different, and reads the same hour of the same region.
    async fn run_hot_block(&self, duration: Duration) -> Result<StressReport> {
        let harness = &self.harness;
        let timeout = self.options.query_timeout;
        let window =
            harness.workload.draw_window(&mut harness.create_random_stream(), harness.get_row_count(), 1);
        let end_time = window.end_time - HOT_BLOCK_MICROSECONDS;
        let window = Window { start_time: end_time - HOT_BLOCK_MICROSECONDS, end_time, ..window };
        let analysts = (0..HOT_BLOCK_FILTER_COUNT).map(|_| {
            let mut random = harness.create_random_stream();
            std::iter::repeat((harness.clone(), self.system.clone())).map(move |(harness, system)| {
                let window = Window {
                    start_time: window.start_time + random.random_range(0..600) * 1_000_000,
                    ..window
                };
                let query =
                    Query::Program { window, tolerance_c: f64::from(random.random_range(100..400)) / 100.0 };
                async move {
                    match harness.run_query(&*system, query, Instant::now(), timeout).await {
                        Err(error) if !is_transient(&error) => Err(error),
                        result => Ok(result.ok()),
                    }
                }
            })
        });
        Ok(StressReport::HotBlock(Summary::new(run_closed_loop(duration, analysts).await?.into_iter())))
    }
}

impl fmt::Display for StressReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let to_mb = |bytes: &u64| *bytes as f64 / 1e6;
        match self {
            Self::Failure(error) => write!(formatter, "a load beside the trials failed: {error}"),
            Self::LongScan(scan) => scan.fmt(formatter),
            Self::Rewrites(totals) => totals.fmt(formatter),
            Self::Herd(HerdTotals {
                round_count,
                commit_count,
                conflict_count,
                failure_count,
                committed_bytes,
                wasted_bytes,
            }) => write!(
                formatter,
                "herd of {HERD_CLIENT_COUNT}: {round_count} rounds, {commit_count} commits of {:.0} MB, {conflict_count} \
                 conflicts, {failure_count} failures, {wasted_bytes} bytes wasted",
                to_mb(committed_bytes)
            ),
            Self::HotBlock(Summary { count, miss_count, p50_ms, p99_ms, .. }) => write!(
                formatter,
                "{HOT_BLOCK_FILTER_COUNT} filters on one block: {count} queries, {miss_count} misses, p50 {p50_ms:.1} ms, \
                 p99 {p99_ms:.1} ms"
            ),
        }
    }
}
