//! Records the selective scans of containers, from which organizers decide on global indexes.

use std::collections::HashMap;
use std::time::Instant;

use parking_lot::Mutex;
use restow_advisor::global::{FanOutPage, FanOutSummary};
use restow_scan::CompiledScan;
use restow_types::{FanOutClass, GlobalIndexes, TableId};

use crate::organize::workload::evict_idlest;

const MAX_TABLE_COUNT: usize = 256;

#[derive(Default)]
pub struct FanOutRecords(Mutex<HashMap<TableId, FanOutSummary>>);

impl FanOutRecords {
    pub fn record_page(&self, table: TableId, scan: &CompiledScan, page: &FanOutPage) {
        if page.fan_out == 0 || !scan.uses_pruning() {
            return;
        }
        let now = Instant::now();
        let mut summaries = self.0.lock();
        evict_idlest(&mut summaries, table, MAX_TABLE_COUNT, FanOutSummary::get_activity_time);
        let summary = summaries.entry(table).or_insert_with(|| FanOutSummary::new(now));
        summary
            .record_page(scan.list_tested_columns(), page, now, &mut rand::rng(), || scan.describe_query());
    }

    pub(super) fn remove_served_classes(&self, table: TableId, indexes: &GlobalIndexes) {
        if let Some(summary) = self.0.lock().get_mut(&table) {
            summary.remove_served_classes(indexes);
        }
    }

    pub(super) fn list_classes(&self, table: TableId) -> Vec<FanOutClass> {
        self.0.lock().get_mut(&table).map_or(Vec::new(), |summary| summary.list_classes(Instant::now()))
    }
}
