//! Checks the answers of all generators.

use std::time::{Duration, Instant};

use futures::TryStreamExt;
use restow_client::SqlOptions;
use restow_types::{Error, Result};
use tokio::time::sleep_until;

use super::{Generator, Options};
use crate::digest::Digest;
use crate::oracle::{AnswerRecord, Verification, digest_scan_matches, verify_full_scans};
use crate::workload::{Query, QueryKind, Window};

/// Nine in ten windows begin within this many days before their trial. Sending those answers would cost more than it saves.
const LOCAL_DAY_COUNT: u64 = 8;

impl Generator {
    /// Checks the answers since the last call, when the table had `earlier_row_count` rows. Returns the result of all
    /// generators.
    pub(super) async fn verify_answers(&self, step: &str, earlier_row_count: u64) -> Result<Verification> {
        let mut total = self.verify_full_scans(step).await?;
        self.distribute_old_answers(step, earlier_row_count).await?;
        let own = self.harness.verify_and_discard_answers().await?;
        for verification in self.exchange.gather(&format!("{step}/verification"), &own).await? {
            total.merge(verification);
        }
        Ok(total)
    }

    /// Reads every row that has a position, each generator those of one period, and counts the rows of the containers.
    /// So a row that was lost, or that came back, is noticed even if no query of a trial has selected it.
    pub(super) async fn verify_all_rows(&self) -> Result<Verification> {
        let Options { generator_index, generators, step_timeout, .. } = self.options;
        let row_count = self.harness.get_row_count();
        let generator = &self.harness.workload.generator;
        let get_start_time = |index: usize| match index {
            0 => 0,
            _ if index == generators => generator.get_arrival_time(row_count * 2),
            _ => generator.get_arrival_time(row_count * index as u64 / generators as u64),
        };
        let window = Window::for_period(get_start_time(generator_index), get_start_time(generator_index + 1));
        self.exchange
            .wait_for_value("reading all rows", async || {
                self.scan_rows(window, Duration::ZERO).await.map(Some)
            })
            .await?;
        if self.is_first() {
            let query = Query::TableScan { humidity_weight: 1.0, threshold: -1e9 };
            let count = async || {
                self.harness.run_query(&*self.system, query, Instant::now(), step_timeout).await.map(Some)
            };
            self.exchange.wait_for_value("counting all rows", count).await?;
        }
        self.verify_answers("all-rows", 0).await
    }

    /// Reads the rows of `window` at the pace at which the whole table would take `duration`, and records the answer.
    /// Returns its row count.
    pub(super) async fn scan_rows(&self, window: Window, duration: Duration) -> Result<u64> {
        let table_row_count = self.harness.get_row_count();
        let query = Query::Region(window);
        let start_time = Instant::now();
        let min_version = self.harness.get_acknowledged_version();
        let mut rows = self.client.sql(&query.to_sql(&self.options.table), &SqlOptions::default()).await?;
        let mut digest = Digest::default();
        while let Some(batch) = rows.try_next().await? {
            digest.merge(Digest::from_batches(QueryKind::Region, &[batch])?);
            let due_time = start_time + duration.mul_f64(digest.row_count as f64 / table_row_count as f64);
            if due_time > Instant::now() {
                sleep_until(due_time.into()).await;
            }
        }
        let version =
            rows.get_statistics().version.ok_or_else(|| Error::internal("the scan names no version"))?.0;
        let answer = AnswerRecord { query, min_version, version, later_version_count: 0, digest };
        self.harness.lock_history().answers.push(answer);
        Ok(digest.row_count)
    }

    /// Gives each generator the answers about one period of the past, so that it regenerates no other old rows.
    async fn distribute_old_answers(&self, step: &str, earlier_row_count: u64) -> Result<()> {
        let generator = &self.harness.workload.generator;
        let old_row_count = earlier_row_count.saturating_sub(LOCAL_DAY_COUNT * generator.get_rows_per_day());
        let generator_count = self.options.generators as u64;
        let end_times = Vec::from_iter(
            (1..=generator_count)
                .map(|count| generator.get_arrival_time(old_row_count * count / generator_count)),
        );
        let mut shares = vec![Vec::new(); end_times.len()];
        self.harness.lock_history().answers.retain(|answer| {
            let Some(window) = answer.query.get_window() else { return true };
            let share = shares.get_mut(end_times.partition_point(|time| *time <= window.start_time));
            share.map(|share| share.push(*answer)).is_none()
        });
        let answers = self.exchange.scatter(&format!("{step}/answers"), &shares).await?;
        self.harness.lock_history().answers.extend(answers.into_iter().flatten());
        Ok(())
    }

    /// A full scan needs every value of every row, so each generator finds the matches of some of the devices.
    async fn verify_full_scans(&self, step: &str) -> Result<Verification> {
        let options = &self.options;
        let is_scan = |answer: &mut AnswerRecord| answer.query.is_full_scan();
        let own_scans = Vec::from_iter(self.harness.lock_history().answers.extract_if(.., is_scan));
        let scans = self.exchange.gather_in_order(&format!("{step}/scans"), &own_scans).await?.concat();
        if scans.is_empty() {
            return Ok(Verification::default());
        }
        let history = self.harness.lock_history().with_answers(scans.clone());
        let harness = self.harness.clone();
        let device_count = harness.workload.generator.get_device_count();
        let get_first_device = |index: usize| device_count * index as u64 / options.generators as u64;
        let devices =
            get_first_device(options.generator_index)..get_first_device(options.generator_index + 1);
        let count = move || digest_scan_matches(&harness.workload.generator, &history, devices);
        let own_counts = tokio::task::spawn_blocking(count).await.map_err(Error::internal)??;
        Ok(verify_full_scans(&scans, &self.exchange.gather(&format!("{step}/counts"), &own_counts).await?))
    }
}
