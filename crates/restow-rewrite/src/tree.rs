//! The quad-trees of a container, derived from its quad-tree blocks.
//!
//! No block holds the top of a tree, so splits of different leaves have nothing to conflict on.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use restow_format::quad_tree::{Cell, Grid, QuadTreeBlock};
use restow_types::{BlockDescriptor, IndexDefinition, Result};

use crate::ContainerView;

#[derive(Clone, Debug)]
pub struct QuadTree {
    pub grid: Grid,
    /// The non-empty leaves, which are disjoint, with the data blocks that each owns.
    pub leaves: BTreeMap<Cell, Vec<Arc<BlockDescriptor>>>,
}

impl QuadTree {
    /// Returns the leaf that contains `key`, or else the largest empty cell that does.
    pub fn find_leaf(&self, key: u128) -> Cell {
        let point = Cell::for_key(key, Cell::MAX_DEPTH);
        let previous = self.leaves.range(..=point).next_back().map(|(cell, _)| *cell);
        if let Some(leaf) = previous.filter(|leaf| leaf.contains_cell(point)) {
            return leaf;
        }
        let neighbors = previous.into_iter().chain(self.leaves.range(point..).next().map(|(cell, _)| *cell));
        let depths = neighbors.map(|leaf| Cell::find_separating_depth(key, *leaf.get_keys().start()));
        Cell::for_key(key, depths.max().unwrap_or(Cell::ROOT_DEPTH))
    }

    /// An absorb that races with a split leaves blocks in an inner cell. They count as outside the tree.
    fn remove_inner_cells(&mut self) {
        let cells: Vec<_> = self.leaves.keys().copied().collect();
        for pair in cells.windows(2).filter(|pair| pair[0].contains_cell(pair[1])) {
            self.leaves.remove(&pair[0]);
        }
    }
}

/// Returns one tree per grid, oldest first. A data block is in at most one tree.
///
/// There are several trees when clients have created them over different blocks.
pub fn read_quad_trees(view: &ContainerView) -> Result<Vec<QuadTree>> {
    let mut trees: Vec<QuadTree> = Vec::new();
    let mut assigned_blocks = HashSet::new();
    for (block, index) in view.manifest.iter_index_blocks() {
        if !matches!(index.definition, IndexDefinition::QuadTree { .. })
            || block.has_any_column(&view.schema.dropped_columns)
        {
            continue;
        }
        let QuadTreeBlock { grid, cells } =
            QuadTreeBlock::read_block(view.store.open_block(block)?.as_ref(), &block.fingerprint)?;
        let position = trees.iter().position(|tree| tree.grid == grid).unwrap_or_else(|| {
            trees.push(QuadTree { grid, leaves: BTreeMap::new() });
            trees.len() - 1
        });
        for (id, cell) in index.covered_blocks.iter().zip(cells) {
            if let Some(data_block) = view.manifest.find_block(*id).filter(|_| assigned_blocks.insert(*id)) {
                trees[position].leaves.entry(cell).or_default().push(data_block.clone());
            }
        }
    }
    trees.iter_mut().for_each(QuadTree::remove_inner_cells);
    trees.retain(|tree| !tree.leaves.is_empty());
    Ok(trees)
}
