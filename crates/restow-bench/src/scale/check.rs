//! Checks the answers of all generators.

use restow_types::{Error, Result};

use super::Generator;
use crate::oracle::{History, Verification, count_scan_matches, verify_scan_counts};
use crate::workload::QueryKind;

/// Nine in ten windows begin within this many days before their trial. Sending those answers would cost more than it saves.
const LOCAL_DAY_COUNT: u64 = 8;

impl Generator {
    /// Checks the answers since the last call, when the table had `earlier_row_count` rows. Returns the result of all
    /// generators.
    pub(super) async fn verify_answers(&self, step: &str, earlier_row_count: u64) -> Result<Verification> {
        self.distribute_old_answers(step, earlier_row_count).await?;
        let mut total = self.verify_table_scans(step).await?;
        let own = self.harness.verify_and_discard_answers().await?;
        for verification in self.exchange.gather(&format!("{step}/verification"), &own).await? {
            total.merge(verification);
        }
        Ok(total)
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

    /// A table scan needs every value of every row, so each generator counts the matches of some of the devices.
    async fn verify_table_scans(&self, step: &str) -> Result<Verification> {
        let options = &self.options;
        let (own_scans, mut history) = {
            let History { appends, answers, routing } = &mut *self.harness.lock_history();
            let scans =
                Vec::from_iter(answers.extract_if(.., |it| it.query.get_kind() == QueryKind::TableScan));
            (scans, History { appends: appends.clone(), answers: Vec::new(), routing: routing.clone() })
        };
        // Only the first generator has any, so all get them in the same order.
        let scans = self.exchange.gather(&format!("{step}/scans"), &own_scans).await?.concat();
        if scans.is_empty() {
            return Ok(Verification::default());
        }
        history.answers = scans.clone();
        let harness = self.harness.clone();
        let device_count = harness.workload.generator.get_device_count();
        let get_first_device = |index: usize| device_count * index as u64 / options.generators as u64;
        let devices =
            get_first_device(options.generator_index)..get_first_device(options.generator_index + 1);
        let count = move || count_scan_matches(&harness.workload.generator, &history, devices);
        let own_counts = tokio::task::spawn_blocking(count).await.map_err(Error::internal)??;
        Ok(verify_scan_counts(&scans, &self.exchange.gather(&format!("{step}/counts"), &own_counts).await?))
    }
}
