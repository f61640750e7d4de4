//! Gives each data block of a container exactly one access path (invariant I3).
//!
//! The choice depends only on the plan, the manifest, the row count limit and the immutable contents of index
//! blocks. So every replica, stripe and page makes the same choice, and cursors can refer to it.

use std::cell::OnceCell;

use restow_format::{BlockKind, DataBlockReader, IndexHeader};
use restow_types::{ColumnId, IndexDefinition, Result};

use crate::columns::FIRST_STORED_SLOT;
use crate::index_lookup::{IndexLookup, IndexableTest};
use crate::manifest_summary::{IndexSummary, ManifestSummary, SourceBlock};
use crate::predicate::{Predicate, RowSetBounds};
use crate::zone_pruning::ZoneBounds;
use crate::{CompiledScan, ScanCache, ScanStatistics, ScanTarget};

/// An index is used if the entries to read are this many times fewer than both all its entries and the rows
/// of its data blocks, because the other predicates usually prune the data blocks and not the index.
const MIN_INDEX_ADVANTAGE: usize = 4;
/// The entries of one key can straddle two zones, and reading two is always cheap.
const ALWAYS_USED_ZONE_COUNT: usize = 2;

/// One block to read.
pub(crate) struct Step {
    /// The position in the manifest.
    pub position: usize,
    pub path: AccessPath,
}

pub(crate) enum AccessPath {
    /// Scan the data block.
    Scan,
    /// Scan the zones of the data block that `ContainerPlan::lookups[lookup_index]` finds.
    Lookup { lookup_index: usize, source_index: u32 },
    /// Scan the entries of the covering index that belong to `sources`.
    Covering { reader: DataBlockReader, sources: Vec<SourceBlock> },
}

#[derive(Default)]
pub(crate) struct ContainerPlan<'a> {
    pub steps: Vec<Step>,
    pub lookups: Vec<IndexLookup<'a>>,
    /// The blocks pruned and the indexes used.
    pub statistics: ScanStatistics,
}

struct Planner<'a, 'b> {
    scan: &'a CompiledScan,
    target: &'b ScanTarget<'b>,
    cache: &'b ScanCache,
    /// For each block, whether it is a data block that may match and has no access path yet.
    pending: Vec<bool>,
    plan: ContainerPlan<'a>,
}

/// Returns the steps of every stripe of `target`. `row_limit` is the predicate for its row count limit.
pub(crate) fn plan_container<'a>(
    scan: &'a CompiledScan,
    target: &ScanTarget,
    row_limit: Option<&Predicate>,
    cache: &ScanCache,
) -> Result<ContainerPlan<'a>> {
    let summary = cache.get_summary(target.manifest);
    let pending = summary.data_block_flags.clone();
    let mut planner = Planner { scan, target, cache, pending, plan: ContainerPlan::default() };
    if scan.use_pruning {
        planner.prune_blocks(&summary, row_limit)?;
        planner.assign_indexes(&summary)?;
    }
    let Planner { pending, mut plan, .. } = planner;
    let scanned_positions = pending.iter().enumerate().filter(|(_, is_pending)| **is_pending);
    plan.steps.extend(scanned_positions.map(|(position, _)| Step { position, path: AccessPath::Scan }));
    let count_blocks = |step: &Step| match &step.path {
        AccessPath::Covering { sources, .. } => sources.len(),
        _ => 1,
    };
    plan.statistics.blocks_pruned =
        (summary.data_block_count - plan.steps.iter().map(count_blocks).sum::<usize>()) as u64;
    if let Some(top_k) = scan.get_prunable_top_k() {
        plan.steps.sort_by_cached_key(|step| {
            let bounds =
                RowSetBounds::for_block(target.container, target.manifest.blocks[step.position].as_data()?);
            Some(
                bounds.visit_column(top_k.get_first_column(), |statistics| top_k.rank_statistics(statistics)),
            )
        });
    }
    Ok(plan)
}

impl<'a> Planner<'a, '_> {
    /// Applies the tests in order of cost: coarse bounds, key filters, then the blocks' own statistics.
    fn prune_blocks(&mut self, summary: &ManifestSummary, row_limit: Option<&Predicate>) -> Result<()> {
        for (column, range) in &self.scan.key_ranges {
            summary.exclude_blocks(*column, *range, &mut self.pending);
        }
        for index in &summary.indexes {
            let Some(hashes) =
                self.scan.find_indexable_test(index.key).and_then(|test| test.key_hashes.as_ref())
            else {
                continue;
            };
            if !index.sources.iter().any(|source| self.pending[source.position as usize]) {
                continue;
            }
            let metadata = self.cache.load_index_metadata(self.target.manifest, self.target.store, index)?;
            let key_filter = IndexHeader::parse(&metadata)?.key_filter;
            if !hashes.iter().any(|hash| key_filter.may_contain(*hash)) {
                index.sources.iter().for_each(|source| self.pending[source.position as usize] = false);
                self.count_index(index.kind);
            }
        }
        if self.scan.are_key_ranges_sufficient && row_limit.is_none() {
            return Ok(());
        }
        for (is_pending, block) in self.pending.iter_mut().zip(&self.target.manifest.blocks) {
            if *is_pending && let Some(data) = block.as_data() {
                let bounds = RowSetBounds::for_block(self.target.container, data);
                *is_pending = self
                    .scan
                    .predicates
                    .iter()
                    .chain(row_limit)
                    .all(|predicate| predicate.may_match(&bounds));
            }
        }
        Ok(())
    }

    fn assign_indexes(&mut self, summary: &ManifestSummary) -> Result<()> {
        let mut indexes: Vec<_> = (summary.indexes.iter())
            .filter(|index| index.sources.iter().any(|source| self.pending[source.position as usize]))
            .filter_map(|index| {
                Some((index, self.scan.find_indexable_test(index.key)?, self.is_covering(index)))
            })
            .collect();
        indexes.sort_by_key(|(index, test, is_covering)| {
            (test.key_hashes.is_none(), !is_covering, index.kind != BlockKind::SecondaryIndex)
        });
        indexes
            .into_iter()
            .try_for_each(|(index, test, is_covering)| self.assign_index(index, test, is_covering))
    }

    /// Returns true if `index` stores every column that the scan reads.
    fn is_covering(&self, index: &IndexSummary) -> bool {
        let definition =
            self.target.manifest.blocks[index.position].as_index().map(|index| &index.definition);
        let Some(IndexDefinition::Covering { key, included }) = definition else { return false };
        let is_stored = |column: &ColumnId| column == key || included.contains(column);
        self.scan.columns[FIRST_STORED_SLOT..].iter().all(|column| is_stored(&column.id))
    }

    /// Makes `index` the access path of its pending blocks, if that is cheaper than scanning them.
    fn assign_index(
        &mut self,
        index: &IndexSummary,
        test: &'a IndexableTest,
        is_covering: bool,
    ) -> Result<()> {
        let blocks = &self.target.manifest.blocks;
        let mut sources: Vec<_> =
            index.sources.iter().copied().filter(|source| self.pending[source.position as usize]).collect();
        if sources.is_empty() {
            return Ok(());
        }
        let reader =
            self.cache.blocks.open_columnar_block(self.target.store, &blocks[index.position], index.kind)?;
        let zones = ZoneBounds::load(&reader, index.key, 0)?.find_zones(&test.test).map_set_bits(|zone| zone);
        let zone_count = zones.len();
        if zone_count > ALWAYS_USED_ZONE_COUNT {
            let entry_count: usize = zones.iter().map(|zone| reader.get_zone_rows(*zone).len()).sum();
            let data_blocks = sources.iter().filter_map(|source| blocks[source.position as usize].as_data());
            let row_count: u64 = data_blocks.map(|data| data.statistics.row_count).sum();
            let advantage =
                if is_covering && self.scan.predicates.len() == 1 { 1 } else { MIN_INDEX_ADVANTAGE };
            if (entry_count * advantage) as u64 >= row_count.min(reader.get_row_count() as u64) {
                return Ok(());
            }
        }
        // Taking the flag also gives a block that an index lists twice only one path.
        sources.retain(|source| std::mem::take(&mut self.pending[source.position as usize]));
        self.count_index(index.kind);
        if zone_count == 0 {
            return Ok(());
        }
        if is_covering {
            self.plan
                .steps
                .push(Step { position: index.position, path: AccessPath::Covering { reader, sources } });
            return Ok(());
        }
        let lookup_index = self.plan.lookups.len();
        self.plan.lookups.push(IndexLookup {
            reader,
            test: &test.test,
            zones,
            source_zones: OnceCell::new(),
        });
        self.plan.steps.extend(sources.into_iter().map(|SourceBlock { source_index, position }| Step {
            position: position as usize,
            path: AccessPath::Lookup { lookup_index, source_index },
        }));
        Ok(())
    }

    fn count_index(&mut self, kind: BlockKind) {
        match kind {
            BlockKind::CoveringIndex => self.plan.statistics.covering_indexes_used += 1,
            _ => self.plan.statistics.secondary_indexes_used += 1,
        }
    }
}
