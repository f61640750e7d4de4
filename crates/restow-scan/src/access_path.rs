//! Gives each data block of a container exactly one access path (invariant I3).
//!
//! The choice depends only on the plan, the manifest, the row count limit and the immutable contents of index
//! blocks. So every replica, stripe and page makes the same choice, and cursors can refer to it.

use restow_format::{BlockKind, DataBlockReader, IndexHeader, SOURCE_BLOCK_COLUMN, ValueSet};
use restow_types::{ColumnType, Result, Value};

use crate::columns::SOURCE_BLOCK_SLOT;
use crate::index_choice::{IndexChooser, IndexRead};
use crate::index_lookup::{IndexedRows, find_source_rows};
use crate::manifest_summary::{IndexSummary, ManifestSummary, SourceBlock};
use crate::predicate::{ColumnTest, Predicate, RowSetBounds};
use crate::{CompiledScan, ScanCache, ScanStatistics, ScanTarget};

/// One block to read.
pub(crate) struct Step {
    /// The position in the manifest.
    pub position: usize,
    pub path: AccessPath,
}

pub(crate) enum AccessPath {
    /// Scan the data block.
    Scan,
    /// Scan the rows of the data block in which an index has found the key.
    Lookup(IndexedRows),
    /// Scan the entries of a block of a covering index. `source_test` rejects those of the data blocks that are
    /// not in the manifest or have another access path.
    Covering { reader: DataBlockReader, source_test: Option<Predicate> },
}

#[derive(Default)]
pub(crate) struct ContainerPlan {
    pub steps: Vec<Step>,
    /// The blocks pruned, the indexes used and the entries of secondary indexes read.
    pub statistics: ScanStatistics,
}

struct Planner<'a> {
    scan: &'a CompiledScan,
    target: &'a ScanTarget<'a>,
    cache: &'a ScanCache,
    /// For each block, whether it may match and is an index part, or a data block without an access path yet.
    pending: Vec<bool>,
    /// For each block, whether it is a data block that an index serves.
    indexed: Vec<bool>,
    /// The data blocks that are read, themselves or through a covering index.
    read_block_count: usize,
    plan: ContainerPlan,
}

/// Returns the steps of every stripe of `target`. `row_limit` is the predicate for its row count limit.
pub(crate) fn plan_container(
    scan: &CompiledScan,
    target: &ScanTarget,
    row_limit: Option<&Predicate>,
    cache: &ScanCache,
) -> Result<ContainerPlan> {
    // Finding the summary of one block would cost more than it saves.
    let only_block =
        matches!(&target.manifest.blocks[..], [block] if block.as_data().is_some()).then_some(&[0][..]);
    let mut plan = match target.possible_blocks.or(only_block) {
        Some(positions) => plan_listed_blocks(scan, target, row_limit, positions),
        None => plan_all_blocks(scan, target, row_limit, cache)?,
    };
    if let Some(top_k) = scan.get_prunable_top_k() {
        plan.steps.sort_by_cached_key(|step| {
            let block = &target.manifest.blocks[step.position];
            let column = top_k.get_first_column();
            let Some(data) = block.as_data() else {
                return Some(top_k.rank_statistics(&*block.get_statistics()?.get_column(column)?));
            };
            let bounds = RowSetBounds::for_block(target.container, data);
            Some(bounds.visit_column(column, |statistics| top_k.rank_statistics(statistics)))
        });
    }
    Ok(plan)
}

fn plan_listed_blocks(
    scan: &CompiledScan,
    target: &ScanTarget,
    row_limit: Option<&Predicate>,
    positions: &[u32],
) -> ContainerPlan {
    let may_match = |position: &usize| {
        target.manifest.blocks[*position].as_data().is_some_and(|data| {
            let bounds = RowSetBounds::for_block(target.container, data);
            !scan.use_pruning || scan.predicates.iter().chain(row_limit).all(|it| it.may_match(&bounds))
        })
    };
    let positions = positions.iter().map(|position| *position as usize).filter(may_match);
    let steps = Vec::from_iter(positions.map(|position| Step { position, path: AccessPath::Scan }));
    let blocks_pruned = (target.manifest.blocks.len() - steps.len()) as u64;
    ContainerPlan { steps, statistics: ScanStatistics { blocks_pruned, ..ScanStatistics::default() } }
}

fn plan_all_blocks(
    scan: &CompiledScan,
    target: &ScanTarget,
    row_limit: Option<&Predicate>,
    cache: &ScanCache,
) -> Result<ContainerPlan> {
    let summary = cache.get_summary(target.manifest);
    let mut planner = Planner {
        scan,
        target,
        cache,
        pending: summary.bounded_block_flags.clone(),
        indexed: vec![false; target.manifest.blocks.len()],
        read_block_count: 0,
        plan: ContainerPlan::default(),
    };
    if scan.use_pruning {
        planner.prune_blocks(&summary, row_limit)?;
        planner.assign_indexes(&summary)?;
    }
    let Planner { pending, mut plan, mut read_block_count, .. } = planner;
    for position in
        (0..pending.len()).filter(|position| pending[*position] && summary.data_block_flags[*position])
    {
        plan.steps.push(Step { position, path: AccessPath::Scan });
        read_block_count += 1;
    }
    plan.statistics.blocks_pruned = (summary.data_block_count - read_block_count) as u64;
    Ok(plan)
}

impl Planner<'_> {
    /// Applies the tests in order of cost: coarse bounds, key filters, then the blocks' own statistics.
    fn prune_blocks(&mut self, summary: &ManifestSummary, row_limit: Option<&Predicate>) -> Result<()> {
        for (column, range) in &self.scan.key_ranges {
            summary.exclude_blocks(*column, *range, &mut self.pending);
        }
        for index in summary.indexes.iter().filter(|index| index.part_positions.is_empty()) {
            let Some(hashes) =
                self.scan.find_indexable_test(index.key).and_then(|test| test.key_hashes.as_ref())
            else {
                continue;
            };
            if !index.sources.iter().any(|source| self.pending[source.position as usize]) {
                continue;
            }
            let block = &self.target.manifest.blocks[index.position];
            let metadata = self.cache.blocks.load_index_metadata(self.target.store, block, index.kind)?;
            let key_filter = IndexHeader::parse(&metadata)?.key_filter;
            if !hashes.iter().any(|hash| key_filter.may_contain(*hash)) {
                index.sources.iter().for_each(|source| self.pending[source.position as usize] = false);
                self.count_index(index.kind);
            }
        }
        if self.scan.are_key_ranges_sufficient && row_limit.is_none() {
            return Ok(());
        }
        for (position, is_pending) in self.pending.iter_mut().enumerate() {
            if *is_pending
                && summary.data_block_flags[position]
                && (row_limit.is_some() || summary.needs_exact_test(self.scan, position))
                && let Some(data) = self.target.manifest.blocks[position].as_data()
            {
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

    /// Offers the indexes to the pending blocks, the cheapest first.
    fn assign_indexes(&mut self, summary: &ManifestSummary) -> Result<()> {
        let chooser = IndexChooser { scan: self.scan, target: self.target, cache: self.cache };
        for read in chooser.list_index_reads(summary, &self.pending)? {
            let mut sources = read.index.sources.clone();
            sources.retain(|source| self.pending[source.position as usize]);
            if !sources.is_empty() && chooser.is_cheaper_than_scan(&read, &sources)? {
                self.assign_index(read, sources)?;
            }
        }
        Ok(())
    }

    fn assign_index(&mut self, read: IndexRead, mut sources: Vec<SourceBlock>) -> Result<()> {
        let IndexRead { index, secondary_test, parts, .. } = read;
        // Taking the flag also gives a block that an index lists twice only one path.
        sources.retain(|source| std::mem::take(&mut self.pending[source.position as usize]));
        self.count_index(index.kind);
        if let Some(test) = secondary_test {
            let source_rows = find_source_rows(&parts, test, &mut self.plan.statistics)?;
            let hashed_test =
                test.column.get_hashed_column().and_then(|it| self.scan.find_indexable_test(it));
            let set = &hashed_test.map_or(test, |indexable| &indexable.test).set;
            let is_exact = hashed_test.is_none();
            for rows in source_rows.chunk_by(|left, right| left.block == right.block) {
                if let Ok(index) = sources.binary_search_by_key(&rows[0].block, |source| source.source_index)
                {
                    let path =
                        AccessPath::Lookup(IndexedRows { set: set.clone(), rows: rows.to_vec(), is_exact });
                    self.plan.steps.push(Step { position: sources[index].position as usize, path });
                    self.read_block_count += 1;
                }
            }
        } else if !parts.is_empty() {
            let source_test =
                self.has_foreign_entries(index).then(|| create_source_test(&sources)).transpose()?;
            self.plan.steps.extend(parts.into_iter().map(|part| Step {
                position: part.position,
                path: AccessPath::Covering { reader: part.reader, source_test: source_test.clone() },
            }));
            self.read_block_count += sources.len();
        }
        sources.iter().for_each(|source| self.indexed[source.position as usize] = true);
        Ok(())
    }

    /// Returns whether `index` has entries of a block that is gone, or that another index serves. Those of a
    /// pruned block need no test, because they do not pass the filter.
    fn has_foreign_entries(&self, index: &IndexSummary) -> bool {
        let info = self.target.manifest.blocks[index.position].as_index();
        info.is_none_or(|info| index.sources.len() < info.covered_blocks.len())
            || index.sources.iter().any(|source| self.indexed[source.position as usize])
    }

    fn count_index(&mut self, kind: BlockKind) {
        match kind {
            BlockKind::CoveringIndex => self.plan.statistics.covering_indexes_used += 1,
            _ => self.plan.statistics.secondary_indexes_used += 1,
        }
    }
}

fn create_source_test(sources: &[SourceBlock]) -> Result<Predicate> {
    let set = ValueSet::from_values(
        &ColumnType::UInt32,
        sources.iter().map(|source| Value::UInt(source.source_index.into())),
    )?;
    Ok(Predicate::Test(ColumnTest {
        slot: SOURCE_BLOCK_SLOT,
        column: SOURCE_BLOCK_COLUMN,
        set: set.into(),
        matches_null: false,
    }))
}
