//! Plans the rewrite that leaves out deleted rows and dropped columns.

use std::collections::{BTreeMap, BTreeSet};

use restow_format::DeletedRows;
use restow_types::{BlockDescriptor, ContainerId, IndexDefinition, Result};

use super::index::find_live_covered_blocks;
use super::{Layout, Plan, Rewrite, map_leaves, plan_block_copy, sort_by_arrival};
use crate::execute::has_round_edges;
use crate::{ContainerView, read_quad_trees};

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

    /// Returns whether `block` is a data block with one of these rows. It can read the block's row offsets.
    pub fn overlaps_block(&self, view: &ContainerView, block: &BlockDescriptor) -> Result<bool> {
        let Some(data) = block.as_data() else { return Ok(false) };
        let first_row_id = self.container.get_first_row_id();
        let row_ids =
            first_row_id as u64 + data.row_offsets.start..first_row_id as u64 + data.row_offsets.end;
        let row_id_base = first_row_id + data.row_offset_base as i64;
        Ok(self.rows.may_overlap(row_ids)
            && self.rows.overlaps_block(&view.open_data_block(block)?, row_id_base)?)
    }
}

impl Plan {
    /// Makes a plan from [`plan_copy`](super::plan_copy) leave out `purged_rows`.
    pub fn without_rows(self, purged_rows: PurgedRows) -> Self {
        Self { purged_rows, ..self }
    }
}

/// Plans to copy each block that has one of `purged_rows` or a dropped column without them, in the same layout, and to
/// replace the indexes that can have their values. Returns `None` if no block has any.
pub fn plan_purge(view: &ContainerView, purged_rows: PurgedRows) -> Result<Option<Plan>> {
    let ContainerView { schema, manifest, .. } = *view;
    let mut blocks = BTreeMap::new();
    for (block, _) in manifest.iter_data_blocks() {
        if block.has_any_column(&schema.dropped_columns) || purged_rows.overlaps_block(view, block)? {
            blocks.insert(block.id, block);
        }
    }
    if blocks.is_empty() && !manifest.blocks.iter().any(|it| it.has_any_column(&schema.dropped_columns)) {
        return Ok(None);
    }
    let mut rewrites = Vec::new();
    let mut trees = read_quad_trees(view)?;
    for tree in trees.extract_if(.., |tree| !has_round_edges(&tree.grid.root)) {
        let inputs = Vec::from_iter(tree.leaves.into_values().flatten());
        inputs.iter().for_each(|block| _ = blocks.remove(&block.id));
        rewrites.push(Rewrite { inputs, layout: Layout::NewTree { x: tree.grid.x, y: tree.grid.y } });
    }
    let leaves = map_leaves(&trees);
    rewrites.extend(blocks.into_values().map(|block| plan_block_copy(block, &leaves)));
    let mut plan = Plan::from_rewrites(manifest, rewrites).unwrap_or_default();

    // An index keeps the entries or the cells of every block that it has covered, also of one that is long replaced.
    let rewritten_ids = plan.touched_blocks.clone();
    let mut indexed_ids = BTreeSet::new();
    let mut kept_leaves = BTreeMap::new();
    for (block, index) in manifest.iter_index_blocks() {
        let live_ids = find_live_covered_blocks(manifest, index);
        let kept_ids = &live_ids - &rewritten_ids;
        let is_tree = matches!(index.definition, IndexDefinition::QuadTree { .. });
        if kept_ids.len() == index.covered_blocks.len()
            && !block.has_any_column(&schema.dropped_columns)
            && (!is_tree || kept_ids.iter().all(|id| leaves.contains_key(id)))
        {
            continue;
        }
        plan.removed_indexes.push(block.id);
        plan.touched_blocks.extend(&kept_ids);
        if is_tree {
            kept_leaves.extend(kept_ids.iter().filter_map(|id| Some((*id, *leaves.get(id)?))));
        } else {
            indexed_ids.extend(kept_ids);
            plan.index_definitions.push(index.definition.clone());
        }
    }
    plan.kept_leaves = kept_leaves.into_iter().map(|(id, (grid, cell))| (grid, cell, id)).collect();
    plan.indexed_blocks = indexed_ids.iter().filter_map(|id| manifest.find_block(*id).cloned()).collect();
    sort_by_arrival(&mut plan.indexed_blocks);
    Ok(Some(plan.without_rows(purged_rows)))
}
