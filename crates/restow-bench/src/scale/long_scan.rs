//! A slow scan of the whole table, and the rewrites that replace its blocks and leave garbage to collect under it.

use std::fmt;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use rand::seq::SliceRandom;
use restow_client::{Operation, ReorganizeOptions, TableSnapshot};
use restow_protocol::messages::container::ReplicaStatus;
use restow_types::{ContainerId, ErrorKind, Result};
use serde::{Deserialize, Serialize};
use tokio::time::sleep_until;

use super::Generator;
use crate::load_generator::iter_fixed_offsets;
use crate::systems::is_transient;
use crate::workload::Window;

/// Up to this many of the newest sealed containers, which the queries read most, are left to the herd.
const HERD_CONTAINER_COUNT: usize = 100;
const STATUS_CONCURRENCY: usize = 32;
const REWRITE_CONCURRENCY: usize = 8;
/// Successive rewrites of a container sort by these in turn, so that each has work to do.
const SORT_COLUMNS: [&str; 2] = ["device_id", "shipment_id"];

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LongScan {
    pub row_count: u64,
    seconds: f64,
    container_count: usize,
    rewritten_container_count: usize,
    /// The containers that dropped all the replaced blocks that they had when the scan started.
    collected_container_count: usize,
    freed_bytes: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RewriteTotals {
    pub commit_count: u64,
    committed_bytes: u64,
    failure_count: u64,
}

pub(super) struct SealedContainer {
    pub id: ContainerId,
    row_ids: RangeInclusive<i64>,
}

impl SealedContainer {
    pub fn select_rows(&self) -> ReorganizeOptions {
        let predicate = format!("_row_id BETWEEN {} AND {}", self.row_ids.start(), self.row_ids.end());
        ReorganizeOptions { predicate: Some(predicate), ..ReorganizeOptions::default() }
    }
}

/// Returns the containers that are rewritten under the scan, and the newer ones that the herd splits.
pub(super) fn divide_sealed_containers(
    snapshot: &TableSnapshot,
) -> (Vec<SealedContainer>, Vec<SealedContainer>) {
    let entries = snapshot.containers.iter().filter(|entry| entry.publication.is_sealed);
    let mut older = Vec::from_iter(entries.map(|entry| {
        let id = entry.definition.id;
        let first_row_id = id.get_first_row_id();
        SealedContainer {
            id,
            row_ids: first_row_id..=first_row_id + entry.publication.statistics.row_count as i64 - 1,
        }
    }));
    let newer = older.split_off((older.len() / 2).max(older.len().saturating_sub(HERD_CONTAINER_COUNT)));
    (older, newer)
}

impl Generator {
    /// Reads every row that has a position, at the pace that takes `--scan-duration`.
    pub(super) async fn run_long_scan(&self) -> Result<LongScan> {
        let snapshot = self.read_snapshot().await?;
        let statuses_before = self.read_replica_statuses(&snapshot).await;
        let end_time = self.harness.workload.generator.get_arrival_time(self.harness.get_row_count());
        let start = Instant::now();
        let row_count = self.scan_rows(Window::for_period(0, end_time), self.options.scan_duration).await?;
        let mut scan = LongScan { row_count, seconds: start.elapsed().as_secs_f64(), ..LongScan::default() };
        for statuses in statuses_before.into_iter().zip(self.read_replica_statuses(&snapshot).await) {
            let (Some(before), Some(after)) = statuses else { continue };
            scan.container_count += 1;
            scan.rewritten_container_count += usize::from(after.version > before.version);
            if before.retained_bytes > 0 && after.oldest_readable_version >= before.version {
                scan.collected_container_count += 1;
                scan.freed_bytes += before.retained_bytes.saturating_sub(after.staged_bytes);
            }
        }
        Ok(scan)
    }

    /// Returns the present status of one replica of each container that is sealed in `snapshot`.
    async fn read_replica_statuses(&self, snapshot: &TableSnapshot) -> Vec<Option<ReplicaStatus>> {
        let mut reads = Vec::new();
        for entry in &snapshot.containers {
            let node = entry.replicas.first().copied().filter(|_| entry.publication.is_sealed);
            let key = snapshot.get_container_key(entry.definition.id);
            reads.push(async move { self.client.get_replica_status(key, node?).await.ok() });
        }
        stream::iter(reads).buffered(STATUS_CONCURRENCY).collect().await
    }

    /// Sorts the older containers in a random order, each once in `--scan-duration`, until `duration` has passed.
    pub(super) async fn run_rewrites(&self, duration: Duration) -> Result<RewriteTotals> {
        let (mut containers, _) = divide_sealed_containers(&*self.read_snapshot().await?);
        containers.shuffle(&mut self.harness.create_random_stream());
        let rate = containers.len() as f64 / self.options.scan_duration.as_secs_f64();
        let client = self.system.create_plain_client();
        let start = Instant::now();
        let rewrite = async |(index, offset): (usize, Duration)| {
            sleep_until((start + offset).into()).await;
            let column = SORT_COLUMNS[index / containers.len() % SORT_COLUMNS.len()];
            let operation = Operation::Recluster { columns: vec![column.to_owned()], use_curve: false };
            client
                .reorganize(
                    &self.options.table,
                    &operation,
                    &containers[index % containers.len()].select_rows(),
                )
                .await
        };
        let offsets = iter_fixed_offsets(rate, duration).take_while(|_| start.elapsed() < duration);
        let mut reports =
            stream::iter(offsets.enumerate()).map(rewrite).buffer_unordered(REWRITE_CONCURRENCY);
        let mut totals = RewriteTotals::default();
        while let Some(report) = reports.next().await {
            let results = match report {
                Ok(report) => {
                    Vec::from_iter(report.outcomes.into_iter().map(|it| it.result.map(|_| it.bytes_written)))
                }
                Err(error) => vec![Err(error)],
            };
            for result in results {
                match result {
                    Ok(bytes) => {
                        totals.commit_count += 1;
                        totals.committed_bytes += bytes;
                    }
                    Err(error) if is_transient(&error) || error.kind == ErrorKind::Conflict => {
                        totals.failure_count += 1
                    }
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(totals)
    }
}

impl fmt::Display for LongScan {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            row_count,
            seconds,
            container_count,
            rewritten_container_count,
            collected_container_count,
            ..
        } = self;
        write!(
            formatter,
            "long scan: {row_count} rows in {seconds:.0} s; of {container_count} sealed containers, \
             {rewritten_container_count} were rewritten meanwhile, and {collected_container_count} freed at least {:.0} MB \
             per copy",
            self.freed_bytes as f64 / 1e6
        )
    }
}

impl fmt::Display for RewriteTotals {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { commit_count, committed_bytes, failure_count } = *self;
        let megabytes = committed_bytes as f64 / 1e6;
        write!(formatter, "rewrites: {commit_count} commits of {megabytes:.0} MB, {failure_count} failures")
    }
}
