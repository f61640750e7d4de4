//! Submits the disk reads of several blocks together, so that a scan waits for two rounds of reads and not two for each.

use restow_types::Result;

use crate::access_path::plan_container;
use crate::block_columns::BlockColumns;
use crate::block_scan::BlockScan;
use crate::{CompiledScan, ScanCache, ScanTarget};

/// About what one page reads, and few enough that their metadata stays cached until then.
const MAX_BLOCK_COUNT: usize = 32;
/// The scan of a block with more zones takes longer than the wait for its first read.
const MAX_ZONE_COUNT: usize = 64;

impl CompiledScan {
    /// Starts the reads that the next page of `targets`, which have no index blocks, will need. It waits only for the
    /// blocks' metadata. It repeats the scan's pruning, so it is for targets that are unlikely to be cached.
    pub fn submit_reads(&self, targets: &[ScanTarget], cache: &ScanCache) -> Result<()> {
        let mut blocks = Vec::new();
        // A top-k scan skips most of its blocks.
        for target in
            targets.iter().filter(|it| !it.store.is_in_memory() && self.get_prunable_top_k().is_none())
        {
            let steps = plan_container(self, target, None, cache)?.steps;
            let steps =
                steps.iter().skip(target.cursor.step_index as usize).take(MAX_BLOCK_COUNT - blocks.len());
            blocks.extend(steps.map(|step| (target, &target.manifest.blocks[step.position])));
            if blocks.len() == MAX_BLOCK_COUNT {
                break;
            }
        }
        if blocks.len() < 2 {
            return Ok(());
        }
        blocks.iter().try_for_each(|(target, block)| cache.blocks.prefetch_metadata(target.store, block))?;
        for (target, block) in blocks {
            let reader = cache.blocks.open_data_block(target.store, block)?;
            let row_id_base = block.as_data().map_or(0, |data| data.row_offset_base as i64);
            let keys = self.create_key_predicate(target)?;
            let columns =
                BlockColumns::new(&reader, &self.columns, target.container.get_first_row_id() + row_id_base);
            let predicates = self.predicates.iter().chain(&keys).collect();
            let zones = BlockScan::new(self, columns, predicates, None, None).list_zones()?;
            if (1..=MAX_ZONE_COUNT).contains(&zones.len()) {
                let columns = &self.get_block_columns(target.deleted_rows.may_overlap(0..u64::MAX)).ids;
                reader.load_chunk_locations(columns)?;
                reader.prefetch_columns(columns, &zones);
            }
        }
        Ok(())
    }
}
