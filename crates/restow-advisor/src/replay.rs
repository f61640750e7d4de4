//! Replays the sampled queries on the current zone bounds and indexes, without reading a row.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::buffer::BooleanBuffer;
use restow_format::{BlockCache, DataBlockReader, ValueSet, get_index_key};
use restow_rewrite::ContainerView;
use restow_types::{BlockDescriptor, BlockId, ColumnId, DataBlockInfo, IndexBlockInfo, Result};

use crate::cost::{BLOCK_NS, Work};
use crate::indexes::{INDEX_ZONE_ROWS, estimate_lookup};
use crate::workload::Query;

/// What one query does in one data block.
#[derive(Clone, Copy, Default)]
pub(crate) struct Visit {
    /// Without any index.
    pub scan: Work,
    /// By the cheapest access path.
    pub best: Work,
    pub matched_rows: f64,
    /// Whether the query counts toward the cost of changing the block, and not only toward its design.
    pub is_paid: bool,
}

pub(crate) struct ReplayedBlock {
    pub descriptor: Arc<BlockDescriptor>,
    pub reader: DataBlockReader,
    /// One for each query, or `None` where the block's bounds exclude it.
    pub visits: Vec<Option<Visit>>,
}

impl ReplayedBlock {
    pub fn get_row_count(&self) -> f64 {
        self.reader.get_row_count() as f64
    }

    pub fn get_byte_count(&self) -> f64 {
        self.descriptor.fingerprint.length as f64
    }
}

pub(crate) struct Replayer<'a> {
    view: &'a ContainerView<'a>,
    cache: &'a BlockCache,
    queries: &'a [Query],
    /// For each query, the share of the rows of the blocks that it may match that it did match.
    match_densities: Vec<f64>,
    uses_table_workload: bool,
}

impl<'a> Replayer<'a> {
    pub fn new(
        view: &'a ContainerView<'a>,
        cache: &'a BlockCache,
        queries: &'a [Query],
        uses_table_workload: bool,
    ) -> Self {
        let compute_density = |query: &Query| {
            let blocks = view.manifest.iter_data_blocks().filter(|(_, data)| query.may_match_block(data));
            let row_count: u64 = blocks.map(|(_, data)| data.statistics.row_count).sum();
            (query.matched_rows / row_count.max(1) as f64).min(1.0)
        };
        Self {
            view,
            cache,
            queries,
            match_densities: queries.iter().map(compute_density).collect(),
            uses_table_workload,
        }
    }

    /// Leaves out the blocks that no query reads.
    pub fn replay_queries(&self, descriptors: &[Arc<BlockDescriptor>]) -> Result<Vec<ReplayedBlock>> {
        let mut blocks = Vec::new();
        for descriptor in descriptors {
            let is_read =
                |data: &&DataBlockInfo| self.queries.iter().any(|query| query.may_match_block(data));
            if let Some(data) = descriptor.as_data().filter(is_read) {
                blocks.push(self.replay_block(descriptor, data)?);
            }
        }
        let positions: HashMap<BlockId, usize> =
            blocks.iter().enumerate().map(|(position, block)| (block.descriptor.id, position)).collect();
        for (descriptor, index) in self.view.manifest.iter_index_blocks() {
            let covered: Vec<_> =
                index.covered_blocks.iter().filter_map(|id| positions.get(id).copied()).collect();
            self.apply_index(descriptor, index, &covered, &mut blocks)?;
        }
        Ok(blocks)
    }

    fn replay_block(&self, descriptor: &Arc<BlockDescriptor>, data: &DataBlockInfo) -> Result<ReplayedBlock> {
        let reader = self.cache.open_data_block(self.view.store, descriptor)?;
        let mut columns: Vec<_> =
            self.queries.iter().flat_map(|query| &query.sets).map(|(id, _)| *id).collect();
        columns.sort_unstable();
        columns.dedup();
        reader.load_columns(&columns)?;
        let mut visits = vec![None; self.queries.len()];
        for ((query, density), visit) in self.queries.iter().zip(&self.match_densities).zip(&mut visits) {
            if query.may_match_block(data) {
                let (zone_count, row_count) =
                    count_overlap(&reader, query.sets.iter().map(|(id, set)| (*id, set)))?;
                let matched_rows = density * reader.get_row_count() as f64;
                let scan = Work::from_nanoseconds(BLOCK_NS)
                    + Work::for_zones(zone_count, row_count, matched_rows, query.count_columns());
                // A block that was written after the query has wasted none of its time.
                let is_paid =
                    query.get_newest_block().map_or(self.uses_table_workload, |id| descriptor.id <= id);
                *visit = Some(Visit { scan, best: scan, matched_rows, is_paid });
            }
        }
        Ok(ReplayedBlock { descriptor: descriptor.clone(), reader, visits })
    }

    /// Offers the index block as an access path to the blocks at the positions `covered`.
    fn apply_index(
        &self,
        descriptor: &BlockDescriptor,
        index: &IndexBlockInfo,
        covered: &[usize],
        blocks: &mut [ReplayedBlock],
    ) -> Result<()> {
        let Some((kind, key)) = get_index_key(&index.definition) else { return Ok(()) };
        for (query_index, query) in self.queries.iter().enumerate() {
            let Some(set) = query.find_set(key) else { continue };
            let visits = covered.iter().filter_map(|position| {
                Some((blocks[*position].get_row_count(), blocks[*position].visits[query_index]?))
            });
            let (row_count, matched_rows) =
                visits.fold((0.0, 0.0), |sums, (rows, visit)| (sums.0 + rows, sums.1 + visit.matched_rows));
            if row_count == 0.0 {
                continue;
            }
            // Other tests reject some of the key's rows, so the matches alone would understate those.
            let mut key_rows = matched_rows;
            if query.sets.len() > 1 {
                let reader = self.cache.open_columnar_block(self.view.store, descriptor, kind)?;
                key_rows = key_rows.max(count_overlap(&reader, [(key, set)])?.1 - INDEX_ZONE_ROWS);
            }
            let first = &blocks[covered[0]];
            let zone_rows = first.get_row_count() / first.reader.get_zone_count() as f64;
            let lookup = estimate_lookup(&index.definition, query, key_rows, matched_rows, zone_rows);
            for position in covered {
                let share = blocks[*position].get_row_count() / row_count;
                if let Some(visit) = &mut blocks[*position].visits[query_index] {
                    visit.best = visit.best.choose_cheaper(lookup * share);
                }
            }
        }
        Ok(())
    }
}

/// Returns the number of zones whose bounds overlap every set, and their rows.
fn count_overlap<'a>(
    reader: &DataBlockReader,
    sets: impl IntoIterator<Item = (ColumnId, &'a ValueSet)>,
) -> Result<(f64, f64)> {
    let mut zones = BooleanBuffer::new_set(reader.get_zone_count());
    for (column, set) in sets {
        let Some(statistics) = reader.get_zone_statistics(column)? else { return Ok((0.0, 0.0)) };
        zones &= &statistics.find_overlapping_zones(set);
    }
    let row_count: usize = zones.set_indices().map(|zone| reader.get_zone_rows(zone).len()).sum();
    Ok((zones.count_set_bits() as f64, row_count as f64))
}
