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
        is_fed.then(|| Box::new(describe_rows_since_purge(state, appends)))
    }
}

/// Leaves out the `appends` before the latest purge. Until they are collected, `state` has their replaced blocks, whose
/// bounds must not reach the table log again (promise P7). A new leader's first publication lists published appends too.
fn describe_rows_since_purge(state: &ContainerState, appends: &[AppendRecord]) -> AppendedRows {
    let follows_purge =
        |append: &&AppendRecord| state.find_purged_row_count(append.receipt.version).is_some();
    state.describe_appended_rows(&Vec::from_iter(appends.iter().filter(follows_purge).cloned()))
}

#[cfg(test)]
mod tests {
    use restow_state::container::{Commit, CommitId, CommitKind, ContainerCommand, ContainerDefinition};
    use restow_types::{
        BlockContent, BlockDescriptor, BlockId, ColumnId, ColumnStatistics, ContainerId, ContainerVersion,
        DataBlockInfo, Statistics, UploadId, Value,
    };

    use super::*;

    const TERM: u64 = 1;
    const ROW_COUNT: u64 = 10;

    fn create_statistics(value: i64) -> Statistics {
        let bound = Some(Value::Int(value));
        let column = ColumnStatistics { null_count: 0, min: bound.clone(), max: bound };
        Statistics { row_count: ROW_COUNT, columns: vec![(ColumnId(1), column)].into() }
    }

    /// Creates a commit of one block whose bounds are `value`.
    fn create_commit(sequence: u64, kind: CommitKind, value: i64) -> Box<Commit> {
        let upload = UploadId { term: TERM, sequence };
        let data = DataBlockInfo {
            statistics: create_statistics(value),
            row_offset_base: 0,
            row_offsets: 0..ROW_COUNT,
        };
        Box::new(Commit {
            id: CommitId::for_append("", &sequence.to_string()),
            content_digest: 0,
            upload,
            kind,
            added_blocks: vec![BlockDescriptor {
                id: BlockId { upload, index: 0 },
                fingerprint: Default::default(),
                content: BlockContent::Data(data),
            }],
            clock_ms: 0,
            annotation: Default::default(),
            change: None,
        })
    }

    #[test]
    fn the_first_publication_of_a_leader_has_no_bounds_of_a_purged_block() {
        let describe_rows = |state: &ContainerState| {
            describe_rows_since_purge(state, &state.list_unpublished_appends(ContainerVersion(0)))
        };
        let definition = ContainerDefinition { id: ContainerId(0), row_limit: 1000, predecessor: None };
        let mut state = ContainerState::new(definition);
        let append = create_commit(0, CommitKind::Append, 7);
        let removed_blocks = vec![append.added_blocks[0].id];
        state.apply(TERM, ContainerCommand::Commit(append)).unwrap();
        assert_eq!(describe_rows(&state).statistics, Some(create_statistics(7)));

        let kind = CommitKind::Reorganization { base_version: ContainerVersion(1), removed_blocks };
        state.apply(TERM, ContainerCommand::CommitPurge(create_commit(1, kind, 8))).unwrap();
        assert_eq!(describe_rows(&state).statistics, Some(Statistics::default()));

        state.apply(TERM, ContainerCommand::Commit(create_commit(2, CommitKind::Append, 9))).unwrap();
        let rows = describe_rows(&state);
        assert_eq!(rows.statistics, Some(create_statistics(9)));
        assert_eq!(rows.blocks.len(), 1);
        assert_eq!(rows.blocks[0].row_offsets, ROW_COUNT..2 * ROW_COUNT);
    }
}
