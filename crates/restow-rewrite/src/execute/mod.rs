//! Carries out a plan.

use std::path::PathBuf;

use restow_format::EncodedBlock;
use restow_types::{BlockId, Result};

use crate::{ContainerView, Plan};

/// Receives the blocks of one commit.
pub trait BlockSink {
    /// Returns the id of the block. `covered_blocks` is empty for a data block.
    fn write_block(&mut self, block: EncodedBlock, covered_blocks: Vec<BlockId>) -> Result<BlockId>;
}

#[derive(Clone, Debug, Default)]
pub struct RewriteOptions {
    pub temporary_directory: PathBuf,
}

impl Plan {
    pub fn execute(
        &self,
        view: &ContainerView,
        options: &RewriteOptions,
        sink: &mut dyn BlockSink,
    ) -> Result<()> {
        todo!("{:?}", (view.schema, options, sink as *mut _))
    }
}
