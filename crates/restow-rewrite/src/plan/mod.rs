//! Chooses the blocks of a reorganization, from the manifest and the quad-tree blocks alone.

mod index;
mod learned;
mod merge;
mod purge;
mod split;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use restow_format::normalize_index_definition;
use restow_format::quad_tree::{BoundingBox, Cell, Grid};
use restow_types::{
    BlockDescriptor, BlockId, Column, ColumnId, DataBlockInfo, Error, IndexDefinition, KdTreeLayout,
    Manifest, Result, TableSchema,
};

use serde::Serialize;

pub use learned::{IndexStyle, LayoutChange, plan_layout_change, plan_layout_maintenance};
pub use merge::{MergePolicy, plan_merge};
pub use purge::{PurgedRows, plan_purge};

use crate::{ContainerView, QuadTree, read_quad_trees};

/// The most columns that one order can have.
const MAX_ORDER_COLUMN_COUNT: usize = 8;

/// Selects the data blocks that a reorganization applies to.
pub type BlockFilter<'a> = &'a dyn Fn(&DataBlockInfo) -> bool;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub enum Reorganization {
    /// Splits the leaves that intersect `region`, which wraps if `x_min` is above `x_max`. Creates the tree
    /// instead if the container has none on these columns.
    Split {
        x: ColumnId,
        y: ColumnId,
        region: BoundingBox,
    },
    /// Moves the blocks outside the tree on these columns into its leaves, or creates the tree.
    Absorb {
        x: ColumnId,
        y: ColumnId,
    },
    Recluster(RowOrder),
    Merge,
    /// Indexes the blocks that this secondary or covering index does not cover yet.
    AddIndex(IndexDefinition),
    DropIndex(IndexDefinition),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub enum RowOrder {
    /// Ascending by each column in turn, with nulls first, and then by row id.
    Columns(Vec<ColumnId>),
    /// Along a Hilbert curve over the ranks of the columns' values, so that each of them prunes.
    Curve(Vec<ColumnId>),
}

/// One commit's work on one container.
#[derive(Clone, Debug, Default)]
pub struct Plan {
    pub(crate) rewrites: Vec<Rewrite>,
    /// Each is built over the outputs of `rewrites`, and over those of `indexed_blocks` that lack it.
    pub(crate) index_definitions: Vec<IndexDefinition>,
    pub(crate) index_styles: BTreeMap<IndexDefinition, IndexStyle>,
    /// See [`LayoutChange::max_index_share`].
    pub(crate) max_index_share: Option<f64>,
    pub(crate) indexed_blocks: Vec<Arc<BlockDescriptor>>,
    /// Only [`Layout::Copy`] and [`Layout::NewTree`] get any.
    pub(crate) purged_rows: PurgedRows,
    /// The blocks that stay, with the cells that a removed quad-tree block gave them.
    pub(crate) kept_leaves: Vec<(Grid, Cell, BlockId)>,
    removed_indexes: Vec<BlockId>,
    touched_blocks: BTreeSet<BlockId>,
}

/// Replaces `inputs` with blocks that hold the same rows in `layout`.
#[derive(Clone, Debug)]
pub(crate) struct Rewrite {
    pub inputs: Vec<Arc<BlockDescriptor>>,
    pub layout: Layout,
}

#[derive(Clone, Debug)]
pub(crate) enum Layout {
    InputOrder,
    /// The same zones, in the same leaf if there is one.
    Copy(Option<(Grid, Cell)>),
    Sorted(RowOrder),
    KdTree(KdTreeLayout),
    /// The leaves of a tree whose root is derived from the rows.
    NewTree {
        x: ColumnId,
        y: ColumnId,
    },
    Leaves(Grid, LeafRule),
}

/// Decides which cell each row's block gets.
#[derive(Clone, Debug)]
pub(crate) enum LeafRule {
    /// Separates at least two distinct points, and goes on until the leaves are small enough.
    Split,
    Keep(Cell),
    Absorb(QuadTree),
}

impl Plan {
    /// Returns the data blocks that the commit touches (invariant I4), which are the ones to reserve.
    pub fn get_touched_blocks(&self) -> Vec<BlockId> {
        self.touched_blocks.iter().copied().collect()
    }

    /// A rewrite leaves the index blocks over its inputs in place, since removing one would touch every
    /// block that it covers. The state machine removes an index block with its last covered block.
    pub fn get_removed_blocks(&self) -> Vec<BlockId> {
        let inputs = self.rewrites.iter().flat_map(|rewrite| &rewrite.inputs);
        inputs.map(|block| block.id).chain(self.removed_indexes.iter().copied()).collect()
    }

    /// Returns `None` if there is nothing to rewrite. The outputs get every index that covers an input.
    fn from_rewrites(manifest: &Manifest, mut rewrites: Vec<Rewrite>) -> Option<Self> {
        rewrites.retain(|rewrite| !rewrite.inputs.is_empty());
        for rewrite in &mut rewrites {
            sort_by_arrival(&mut rewrite.inputs);
        }
        let touched_blocks: BTreeSet<_> =
            rewrites.iter().flat_map(|rewrite| &rewrite.inputs).map(|block| block.id).collect();
        let definitions: BTreeSet<_> = (manifest.iter_index_blocks())
            .filter(|(_, index)| !matches!(index.definition, IndexDefinition::QuadTree { .. }))
            .filter(|(_, index)| index.covered_blocks.iter().any(|id| touched_blocks.contains(id)))
            .map(|(_, index)| &index.definition)
            .collect();
        let index_definitions = definitions.into_iter().cloned().collect();
        (!rewrites.is_empty()).then(|| Self {
            rewrites,
            index_definitions,
            touched_blocks,
            ..Self::default()
        })
    }
}

impl Reorganization {
    /// Checks the parameters against `schema`, whatever blocks there are.
    pub fn validate_parameters(&self, schema: &TableSchema) -> Result<()> {
        match self {
            Self::Split { x, y, region } => split::validate_split(schema, *x, *y, Some(region)),
            Self::Absorb { x, y } => split::validate_split(schema, *x, *y, None),
            Self::Recluster(RowOrder::Columns(columns) | RowOrder::Curve(columns)) => {
                if !(1..=MAX_ORDER_COLUMN_COUNT).contains(&columns.len()) {
                    return Err(Error::invalid_input(format!(
                        "the order has {} columns; name 1 to {MAX_ORDER_COLUMN_COUNT}",
                        columns.len()
                    )));
                }
                check_distinct_columns(schema, columns)
            }
            Self::Merge => Ok(()),
            Self::AddIndex(definition) | Self::DropIndex(definition) => {
                index::validate_definition(schema, definition)
            }
        }
    }
}

/// Plans `reorganization` over the data blocks that pass `filter`. Returns `None` if it would change nothing.
pub fn plan_reorganization(
    view: &ContainerView,
    reorganization: &Reorganization,
    filter: BlockFilter,
) -> Result<Option<Plan>> {
    reorganization.validate_parameters(view.schema)?;
    let selected: Vec<_> = (view.manifest.iter_data_blocks())
        .filter(|(_, data)| filter(data))
        .map(|(block, _)| block.clone())
        .collect();
    let rewrites = match reorganization {
        Reorganization::Split { x, y, region } => split::plan_split(view, *x, *y, Some(region), selected)?,
        Reorganization::Absorb { x, y } => split::plan_split(view, *x, *y, None, selected)?,
        Reorganization::Recluster(order) => {
            vec![Rewrite { inputs: selected, layout: Layout::Sorted(order.clone()) }]
        }
        Reorganization::Merge => merge::find_merges(view, MergePolicy::Complete, selected)?,
        Reorganization::AddIndex(definition) => {
            return Ok(index::plan_addition(
                view.manifest,
                &normalize_index_definition(definition),
                selected,
            ));
        }
        Reorganization::DropIndex(definition) => {
            return Ok(index::plan_removal(
                view.manifest,
                &normalize_index_definition(definition),
                &selected,
            ));
        }
    };
    Ok(Plan::from_rewrites(view.manifest, rewrites))
}

/// Plans to write every data block again with its zones, its leaf and the container's indexes, but with whole
/// row offsets. The result can replace the same rows in another container.
pub fn plan_copy(view: &ContainerView) -> Result<Option<Plan>> {
    let leaves = map_leaves(&read_quad_trees(view)?);
    let rewrites = view.manifest.iter_data_blocks().map(|(block, _)| plan_block_copy(block, &leaves));
    Ok(Plan::from_rewrites(view.manifest, rewrites.collect()))
}

type LeafMap = BTreeMap<BlockId, (Grid, Cell)>;

fn map_leaves(trees: &[QuadTree]) -> LeafMap {
    let mut leaves = BTreeMap::new();
    for tree in trees {
        for (cell, blocks) in &tree.leaves {
            leaves.extend(blocks.iter().map(|block| (block.id, (tree.grid, *cell))));
        }
    }
    leaves
}

fn plan_block_copy(block: &Arc<BlockDescriptor>, leaves: &LeafMap) -> Rewrite {
    Rewrite { inputs: vec![block.clone()], layout: Layout::Copy(leaves.get(&block.id).copied()) }
}

pub(crate) fn get_column(schema: &TableSchema, id: ColumnId) -> Result<&Column> {
    schema.get_column(id).ok_or_else(|| create_missing_column_error(id))
}

pub(crate) fn create_missing_column_error(id: ColumnId) -> Error {
    Error::invalid_input(format!("the table has no column with id {id}"))
}

fn check_distinct_columns(schema: &TableSchema, columns: &[ColumnId]) -> Result<()> {
    for (position, id) in columns.iter().enumerate() {
        let name = &get_column(schema, *id)?.name;
        if columns[..position].contains(id) {
            return Err(Error::invalid_input(format!("column {name:?} is listed twice; list it once")));
        }
    }
    Ok(())
}

fn sort_by_arrival(blocks: &mut [Arc<BlockDescriptor>]) {
    blocks.sort_by_key(|block| block.as_data().map(|data| data.row_offsets.start));
}

pub(crate) fn get_row_count(block: &BlockDescriptor) -> u64 {
    block.as_data().map_or(0, |data| data.statistics.row_count)
}

fn collect_ids(blocks: &[Arc<BlockDescriptor>]) -> BTreeSet<BlockId> {
    blocks.iter().map(|block| block.id).collect()
}
