//! Plans the rewrite that leaves out deleted rows.

use std::collections::BTreeSet;

use restow_format::DeletedRows;
use restow_types::{ContainerId, IndexDefinition, Result};

use super::index::find_live_covered_blocks;
use super::{Plan, plan_block_copies, sort_by_arrival};
use crate::ContainerView;

/// The rows that a reorganization of `container` may leave out.
#[derive(Clone, Debug, Default)]
pub struct PurgedRows {
    pub container: ContainerId,
    pub rows: DeletedRows,
}

impl PurgedRows {
    pub fn count_rows(&self) -> u64 {
        self.rows.count_rows(self.container.get_row_ids())
    }
}

impl Plan {
    /// Makes a plan from [`plan_copy`](super::plan_copy) leave out `purged_rows`.
    pub fn without_rows(self, purged_rows: PurgedRows) -> Self {
        Self { purged_rows, ..self }
    }
}

/// Plans to copy each block that has one of `purged_rows` without them, in the same layout. Returns `None` if none has.
pub fn plan_purge(view: &ContainerView, purged_rows: PurgedRows) -> Result<Option<Plan>> {
    let first_row_id = purged_rows.container.get_first_row_id();
    let mut blocks = Vec::new();
    for (block, data) in view.manifest.iter_data_blocks() {
        let row_ids =
            first_row_id as u64 + data.row_offsets.start..first_row_id as u64 + data.row_offsets.end;
        let row_id_base = first_row_id + data.row_offset_base as i64;
        if purged_rows.rows.may_overlap(row_ids)
            && purged_rows.rows.overlaps_block(&view.open_data_block(block)?, row_id_base)?
        {
            blocks.push(block);
        }
    }
    let Some(mut plan) = plan_block_copies(view, blocks)? else { return Ok(None) };
    // An index keeps the entries of every block that it has covered, also of one that an earlier rewrite has replaced.
    let mut indexed_ids = BTreeSet::new();
    for (block, index) in view.manifest.iter_index_blocks() {
        let live_ids = find_live_covered_blocks(view.manifest, index);
        if !matches!(index.definition, IndexDefinition::QuadTree { .. })
            && (live_ids.len() < index.covered_blocks.len() || !live_ids.is_disjoint(&plan.touched_blocks))
        {
            plan.removed_indexes.push(block.id);
            indexed_ids.extend(live_ids.difference(&plan.touched_blocks).copied());
            if !plan.index_definitions.contains(&index.definition) {
                plan.index_definitions.push(index.definition.clone());
            }
        }
    }
    plan.indexed_blocks =
        indexed_ids.iter().filter_map(|id| view.manifest.find_block(*id).cloned()).collect();
    sort_by_arrival(&mut plan.indexed_blocks);
    plan.touched_blocks.extend(indexed_ids);
    Ok(Some(plan.without_rows(purged_rows)))
}
