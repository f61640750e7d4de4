//! Describes the blocks of a publication's appends, for the row feed of global indexes.

use std::collections::BTreeSet;

use restow_types::Statistics;

use super::{AppendRecord, ContainerState};
use crate::table::{AppendedBlock, AppendedRows};

/// These limit the size of the table log's entries, and of the version reads of all nodes.
const MAX_BLOCK_COUNT: usize = 1024;
const MAX_COLUMN_COUNT: usize = 64;

impl ContainerState {
    /// Returns the blocks that `appends`, which are this container's, have added. Merges may have replaced them since.
    pub fn describe_appended_rows(&self, appends: &[AppendRecord]) -> AppendedRows {
        let versions = BTreeSet::from_iter(appends.iter().map(|append| append.receipt.version));
        let entries = self.blocks.entries.values().rev().filter(|entry| versions.contains(&entry.added_at));
        let data_blocks = entries.filter_map(|entry| Some((&entry.descriptor, entry.descriptor.as_data()?)));
        let mut statistics = Statistics::default();
        let mut blocks = Vec::new();
        for (block, data) in data_blocks.take(MAX_BLOCK_COUNT) {
            statistics.merge(&data.statistics);
            blocks
                .push(AppendedBlock { hash: block.fingerprint.hash, row_offsets: data.row_offsets.clone() });
        }
        blocks.reverse();
        statistics.columns.compact();
        let is_narrow = statistics.columns.iter_ids().count() <= MAX_COLUMN_COUNT;
        AppendedRows { blocks, statistics: is_narrow.then_some(statistics) }
    }
}
