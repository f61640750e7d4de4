//! Plans that create a quad-tree, split its leaves or absorb blocks into it.

use std::sync::Arc;

use restow_format::quad_tree::{BoundingBox, Cell, Grid, get_coordinate_columns};
use restow_types::{BlockDescriptor, ColumnId, Error, Result, Statistics, TableSchema};

use super::{Layout, LeafRule, Rewrite, collect_ids};
use crate::{ContainerView, read_quad_trees};

pub(super) fn validate_split(
    schema: &TableSchema,
    x: ColumnId,
    y: ColumnId,
    region: Option<&BoundingBox>,
) -> Result<()> {
    get_coordinate_columns(schema, x, y)?;
    match region {
        Some(&BoundingBox { x_min, y_min, x_max, y_max })
            if [x_min, y_min, x_max, y_max].iter().any(|edge| edge.is_nan()) || y_min > y_max =>
        {
            Err(Error::invalid_input(format!(
                "the box {x_min},{y_min},{x_max},{y_max} is invalid; give XMIN,YMIN,XMAX,YMAX as numbers, with \
                 YMIN at most YMAX"
            )))
        }
        _ => Ok(()),
    }
}

/// Splits the leaves in `region`, or without one absorbs the `selected` blocks that are in no leaf.
///
/// A split never absorbs, because splits of different leaves would then share the new blocks.
pub(super) fn plan_split(
    view: &ContainerView,
    x: ColumnId,
    y: ColumnId,
    region: Option<&BoundingBox>,
    mut selected: Vec<Arc<BlockDescriptor>>,
) -> Result<Vec<Rewrite>> {
    let mut trees = read_quad_trees(view)?;
    trees.retain(|tree| (tree.grid.x, tree.grid.y) == (x, y));
    if trees.is_empty() {
        return Ok(vec![Rewrite { inputs: selected, layout: Layout::NewTree { x, y } }]);
    }
    let Some(region) = region else {
        let tree = trees.swap_remove(0);
        let owned_ids = collect_ids(&tree.leaves.values().flatten().cloned().collect::<Vec<_>>());
        selected.retain(|block| !owned_ids.contains(&block.id));
        return Ok(vec![Rewrite {
            inputs: selected,
            layout: Layout::Leaves(tree.grid, LeafRule::Absorb(tree)),
        }]);
    };

    let selected_ids = collect_ids(&selected);
    let regions = unwrap_region(region);
    let mut rewrites = Vec::new();
    for tree in trees {
        for (cell, blocks) in tree.leaves {
            if regions.iter().any(|region| tree.grid.intersects_cell(region, cell))
                && blocks.iter().any(|block| selected_ids.contains(&block.id))
                && may_hold_distinct_points(&tree.grid, cell, &blocks)
            {
                rewrites.push(Rewrite { inputs: blocks, layout: Layout::Leaves(tree.grid, LeafRule::Split) });
            }
        }
    }
    Ok(rewrites)
}

fn unwrap_region(region: &BoundingBox) -> Vec<BoundingBox> {
    if region.x_min <= region.x_max {
        return vec![*region];
    }
    vec![BoundingBox { x_max: f64::INFINITY, ..*region }, BoundingBox { x_min: f64::NEG_INFINITY, ..*region }]
}

/// Values that differ but share a key pass this test once: their split gives them a cell of `MAX_DEPTH`.
fn may_hold_distinct_points(grid: &Grid, cell: Cell, blocks: &[Arc<BlockDescriptor>]) -> bool {
    let mut statistics = Statistics::default();
    for data in blocks.iter().filter_map(|block| block.as_data()) {
        statistics.merge(&data.statistics);
    }
    let varies = |column| {
        (statistics.get_column(column))
            .is_some_and(|bounds| bounds.min != bounds.max || (bounds.min.is_some() && bounds.null_count > 0))
    };
    cell.get_depth() < Cell::MAX_DEPTH && (varies(grid.x) || varies(grid.y))
}
