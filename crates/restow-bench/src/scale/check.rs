//! Checks the answers of all generators.

use restow_types::{Error, Result};

use super::Generator;
use crate::oracle::{History, Verification, count_scan_matches, verify_scan_counts};
use crate::workload::QueryKind;

impl Generator {
    /// Checks the answers since the last call, and returns the result of all generators.
    pub(super) async fn verify_answers(&self, step: &str) -> Result<Verification> {
        let mut total = self.verify_table_scans(step).await?;
        let own = self.harness.verify_and_discard_answers().await?;
        for verification in self.exchange.gather(&format!("{step}/verification"), &own).await? {
            total.merge(verification);
        }
        Ok(total)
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
