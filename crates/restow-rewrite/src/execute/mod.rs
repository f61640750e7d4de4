//! Carries out a plan: reads the inputs, orders their rows, and writes data and index blocks.

mod buckets;
mod distribute;
mod index;
mod input;
mod kd_tree_rows;
mod leaves;
mod order;
mod output;
mod root;
mod sort;
mod spill;
mod tile;

use std::collections::BTreeSet;
use std::path::PathBuf;

use restow_format::{DEFAULT_ZONE_ROWS, EncodedBlock, MAX_BLOCK_ROWS, MAX_ZONE_ROWS};
use restow_types::{BlockId, Error, IndexDefinition, Result};

use crate::plan::{Layout, LeafRule, Rewrite};
use crate::{ContainerView, IndexStyle, Plan, PurgedRows};
pub use buckets::concatenate_batches;
use distribute::InputBlock;
use index::IndexWriter;
use input::InputRows;
pub use input::{convert_zone, find_rewritten_column, list_rewritten_columns, truncate_values};
pub use order::{read_rows_by_id, visit_row_offsets};
use output::OutputWriter;
pub(crate) use root::has_round_edges;

const MAX_THREAD_COUNT: usize = 256;

/// Receives the blocks of one commit.
pub trait BlockSink {
    /// Returns the id of the block. `covered_blocks` is empty for a data block, and for a part of an index it
    /// is the id of that index's root.
    fn write_block(&mut self, block: EncodedBlock, covered_blocks: Vec<BlockId>) -> Result<BlockId>;
}

#[derive(Clone, Debug)]
pub struct RewriteOptions {
    /// The decoded rows that each thread holds before it spills to a temporary file: 1 MiB to 1 GiB.
    pub memory_budget_bytes: usize,
    /// The threads that order rows by a k-d tree and build indexes. Other orders use one.
    pub thread_count: usize,
    /// Holds the spilled rows, in files without a name, which vanish with the process.
    pub temporary_directory: PathBuf,
    /// A split goes on until each leaf has at most this many rows, or a single point.
    pub max_leaf_rows: usize,
    /// A leaf is split into spatial tiles of at most this many zones, each ordered by time.
    pub tile_zone_count: usize,
    pub zone_rows: usize,
}

impl Default for RewriteOptions {
    fn default() -> Self {
        Self {
            memory_budget_bytes: 256 << 20,
            thread_count: 1,
            temporary_directory: std::env::temp_dir(),
            max_leaf_rows: 1 << 18,
            tile_zone_count: 32,
            zone_rows: DEFAULT_ZONE_ROWS,
        }
    }
}

impl RewriteOptions {
    pub fn validate_limits(&self) -> Result<()> {
        for (name, value, limits) in [
            ("memory_budget_bytes", self.memory_budget_bytes, 1 << 20..=1 << 30),
            ("thread_count", self.thread_count, 1..=MAX_THREAD_COUNT),
            ("max_leaf_rows", self.max_leaf_rows, 1..=MAX_BLOCK_ROWS),
            ("tile_zone_count", self.tile_zone_count, 1..=MAX_BLOCK_ROWS),
            ("zone_rows", self.zone_rows, 1..=MAX_ZONE_ROWS),
        ] {
            if !limits.contains(&value) {
                let (min, max) = limits.into_inner();
                return Err(Error::invalid_input(format!("{name} is {value}; choose {min} to {max}")));
            }
        }
        Ok(())
    }
}

impl Plan {
    /// Writes every added block to `sink`. `view` is the one that the plan was made from.
    pub fn execute(
        &self,
        view: &ContainerView,
        options: &RewriteOptions,
        sink: &mut dyn BlockSink,
    ) -> Result<()> {
        options.validate_limits()?;
        let mut output = OutputWriter::new(view.schema, !self.index_definitions.is_empty(), options, sink);
        for rewrite in &self.rewrites {
            execute_rewrite(view, rewrite, &self.purged_rows, options, &mut output)?;
        }
        for (grid, cell, block) in &self.kept_leaves {
            output.start_cell(grid, *cell)?;
            output.add_to_cell(*block)?;
        }
        let written_blocks = output.finish()?;
        self.write_indexes(view, &written_blocks, options, sink)
    }

    fn write_indexes(
        &self,
        view: &ContainerView,
        written_blocks: &[InputBlock],
        options: &RewriteOptions,
        sink: &mut dyn BlockSink,
    ) -> Result<()> {
        let removed_blocks = BTreeSet::from_iter(self.get_removed_blocks());
        let data_bytes: u64 = written_blocks.iter().map(|block| block.fingerprint.length).sum();
        let free_bytes = self.max_index_share.map_or(f64::INFINITY, |share| share * data_bytes as f64);
        let mut writer = IndexWriter { schema: view.schema, options, sink, free_bytes };
        // Secondary indexes cannot shrink, so they take their space first.
        let mut definitions = Vec::new();
        for definition in
            self.index_definitions.iter().filter_map(|it| it.without_dropped_columns(view.schema))
        {
            if !definitions.contains(&definition) {
                definitions.push(definition);
            }
        }
        definitions.sort_by_key(|definition| matches!(definition, IndexDefinition::Covering { .. }));
        for definition in definitions.clone() {
            let kept_indexes = (view.manifest.iter_index_blocks()).filter(|(block, index)| {
                index.definition == definition && !removed_blocks.contains(&block.id)
            });
            let covered_ids: BTreeSet<_> =
                kept_indexes.flat_map(|(_, index)| &index.covered_blocks).collect();
            let mut blocks = written_blocks.to_vec();
            for block in self.indexed_blocks.iter().filter(|block| !covered_ids.contains(&block.id)) {
                blocks.push(InputBlock::from_descriptor(view, block)?);
            }
            let style = self.index_styles.get(&definition).cloned().unwrap_or_default();
            if !writer.write_index(&definition, &style, &blocks)?
                && let IndexDefinition::Covering { key, .. } = definition
                && !definitions.contains(&IndexDefinition::Secondary { key })
            {
                definitions.push(IndexDefinition::Secondary { key });
                writer.write_index(&IndexDefinition::Secondary { key }, &IndexStyle::default(), &blocks)?;
            }
        }
        Ok(())
    }
}

fn execute_rewrite(
    view: &ContainerView,
    rewrite: &Rewrite,
    purged_rows: &PurgedRows,
    options: &RewriteOptions,
    output: &mut OutputWriter,
) -> Result<()> {
    let input = InputRows { purged_rows: purged_rows.clone(), ..InputRows::new(view, &rewrite.inputs) };
    match &rewrite.layout {
        Layout::InputOrder => input.for_each_batch(|batch| output.write_rows(batch.columns()))?,
        Layout::Copy(leaf) => {
            if let Some((grid, cell)) = leaf {
                output.start_cell(grid, *cell)?;
            }
            input
                .for_each_batch(|zone| output.write_rows(zone.columns()).and_then(|()| output.end_zone()))?;
        }
        Layout::Sorted(order) => order::write_sorted_rows(&input, order, options, output)?,
        Layout::KdTree(layout) => kd_tree_rows::write_kd_tree_rows(&input, layout, options, output)?,
        Layout::NewTree { x, y } => {
            let grid = root::derive_grid(&input, *x, *y)?;
            leaves::write_leaves(&input, &grid, &LeafRule::Split, options, output)?;
        }
        Layout::Leaves(grid, rule) => leaves::write_leaves(&input, grid, rule, options, output)?,
    }
    output.end_block()
}
