//! The inputs and outputs of one page of a scan.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::RecordBatch;
use restow_format::{BlockStore, DeletedRows};
use restow_types::{
    Column, ColumnId, ColumnStatistics, ContainerId, Manifest, RowIdSet, ScanCursor, ScanStatistics, Stripe,
    Value,
};

/// The part of one container that a page reads.
#[derive(Clone, Copy)]
pub struct ScanTarget<'a> {
    pub container: ContainerId,
    pub manifest: &'a Arc<Manifest>,
    pub store: &'a dyn BlockStore,
    /// Those of the table version.
    pub deleted_rows: &'a DeletedRows,
    pub stripe: Stripe,
    pub cursor: ScanCursor,
    /// Reads only the rows that the container had when it held this many, for an old table version.
    pub row_count_limit: Option<u64>,
    /// Replaces `row_count_limit` for blocks that hold rows of several containers.
    pub visible_row_ids: Option<&'a RowIdSet>,
    /// Those of the values that the filter allows in a column which the target can have. They prune more zones.
    pub possible_keys: Option<(ColumnId, &'a [Value])>,
    /// The ascending positions in `manifest` of the only blocks that can match. They are data blocks, read without an index.
    pub possible_blocks: Option<&'a [u32]>,
}

impl<'a> ScanTarget<'a> {
    /// Returns the target for the start of a whole container.
    pub fn new(
        container: ContainerId,
        manifest: &'a Arc<Manifest>,
        store: &'a dyn BlockStore,
        deleted_rows: &'a DeletedRows,
    ) -> Self {
        Self {
            container,
            manifest,
            store,
            deleted_rows,
            stripe: Stripe::WHOLE,
            cursor: ScanCursor::default(),
            row_count_limit: None,
            visible_row_ids: None,
            possible_keys: None,
            possible_blocks: None,
        }
    }

    /// Restricts the target to what remains of `stripe` at `cursor`.
    pub fn with_range(self, stripe: Stripe, cursor: ScanCursor, row_count_limit: Option<u64>) -> Self {
        Self { stripe, cursor, row_count_limit, ..self }
    }
}

/// Rows that are not encoded.
#[derive(Clone, Copy)]
pub struct ArrayTarget<'a> {
    /// Those of each batch, with `_row_id`. Other columns read as null.
    pub columns: &'a [Column],
    /// Each is 1 to [`restow_format::MAX_ZONE_ROWS`] rows of a batch.
    pub zones: &'a [(&'a RecordBatch, Range<usize>)],
    /// Those of some columns over all of `zones`. Only [`crate::CompiledScan::iter_range_columns`] gain from them.
    pub statistics: &'a [(ColumnId, &'a ColumnStatistics)],
    pub cursor: ScanCursor,
    pub deleted_rows: &'a DeletedRows,
    /// `None` reads every row that is not deleted.
    pub visible_row_ids: Option<&'a RowIdSet>,
}

#[derive(Debug)]
pub struct Page {
    /// Batches of [`crate::CompiledScan::get_page_schema`], for [`crate::ResultMerger::add_batch`].
    pub batches: Vec<RecordBatch>,
    /// For each target, where to resume, or `None` if it is finished.
    pub cursors: Vec<Option<ScanCursor>>,
    pub statistics: ScanStatistics,
    /// The rows scanned and the rows matched in each target that the page reached. Those are the first ones.
    pub target_row_counts: Vec<(u64, u64)>,
}
