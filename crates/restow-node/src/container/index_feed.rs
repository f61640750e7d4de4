//! Where an append meets the row feed of its table's global indexes (`global_index::feed`).

use std::ops::Range;

use restow_format::EncodedBlock;
use restow_state::container::{AppendRecord, ContainerState};
use restow_state::table::AppendedRows;

use super::ContainerReplica;

impl ContainerReplica {
    pub(super) async fn wait_for_index_capacity(&self) {
        if let Some(indexes) = self.shared.node.global_indexes.get() {
            indexes.wait_for_feed_capacity(self.key.table).await;
        }
    }

    pub(super) fn find_index_admission_limit(&self) -> Option<u64> {
        self.shared.node.global_indexes.get()?.find_admission_limit(self.key.table)
    }

    /// `block` has been validated as the rows at `row_positions` of an append.
    pub(super) async fn feed_indexes(&self, block: EncodedBlock, row_positions: Range<u64>) {
        if let Some(indexes) = self.shared.node.global_indexes.get() {
            indexes.feed_block(self.key.table, block, row_positions).await;
        }
    }

    /// Returns the blocks of `appends`, which are about to be published, if any index may have been sent their rows.
    pub(super) fn describe_fed_rows(
        &self,
        state: &ContainerState,
        appends: &[AppendRecord],
    ) -> Option<Box<AppendedRows>> {
        let is_fed =
            !appends.is_empty() && self.shared.node.global_indexes.get()?.has_indexes(self.key.table);
        is_fed.then(|| Box::new(state.describe_appended_rows(appends)))
    }
}
