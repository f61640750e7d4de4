//! Plans, executes and verifies reorganizations of one container.
//!
//! A [`Plan`] names its blocks before any row is read, so that they can be reserved first. Executing it
//! reads through a [`BlockStore`] and writes to a [`BlockSink`]. The node that receives the result calls
//! [`verify_reorganization`]. Everything here is synchronous.

mod execute;
pub mod kd_tree;
mod parallel;
mod plan;
mod tree;
mod verify;

use restow_format::{BlockStore, CoveredBlock, DataBlockReader};
use restow_types::{BlockDescriptor, Manifest, Result, TableSchema};

pub use execute::{
    BlockSink, RewriteOptions, concatenate_batches, convert_zone, find_rewritten_column,
    list_rewritten_columns, read_rows_by_id, truncate_values, visit_row_offsets,
};
pub use parallel::map_in_parallel;
pub use plan::{
    BlockFilter, IndexStyle, LayoutChange, MergePolicy, Plan, PurgedRows, Reorganization, RowOrder,
    plan_copy, plan_layout_change, plan_layout_maintenance, plan_merge, plan_purge, plan_reorganization,
};
pub use tree::{QuadTree, read_quad_trees};
pub use verify::{
    MAX_COVERED_BLOCKS, UploadedBlock, read_block, verify_committed_block, verify_reorganization,
};

/// One version of one container.
#[derive(Clone, Copy)]
pub struct ContainerView<'a> {
    /// Has every column that a block of `manifest` stores.
    pub schema: &'a TableSchema,
    pub manifest: &'a Manifest,
    pub store: &'a dyn BlockStore,
}

impl ContainerView<'_> {
    pub fn open_data_block(&self, block: &BlockDescriptor) -> Result<DataBlockReader> {
        DataBlockReader::open(self.store.open_block(block)?, &block.fingerprint)
    }

    pub fn open_covered_block(&self, block: &BlockDescriptor) -> Result<CoveredBlock> {
        let row_offset_base = block.as_data().map_or(0, |data| data.row_offset_base);
        Ok(CoveredBlock { reader: self.open_data_block(block)?, row_offset_base })
    }
}
