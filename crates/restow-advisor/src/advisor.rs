//! Decides what to do with each part of a container.
//!
//! A change is recommended once the scan time that it would have saved exceeds its cost. Only queries that ran
//! after a block was written count against it, so each rewrite has to be earned again. All remembered queries
//! count in the design, so a layout for a new workload does not undo that of an earlier one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use restow_format::BlockCache;
use restow_rewrite::ContainerView;
use restow_rewrite::cuts::{MIN_LAID_OUT_ROWS, MIN_UNMERGED_ROWS};
use restow_types::{BlockDescriptor, Result, TableLayout, Workload};

use crate::candidate::Selection;
use crate::cost::{
    estimate_commit_cost, estimate_index_cost, estimate_necessary_rows, estimate_rewrite_cost,
};
use crate::design::Designer;
use crate::index_removal::{find_unused_indexes, shrink_covering_index};
use crate::pooling::pool_queries;
use crate::replay::{ReplayedBlock, Replayer, Visit};
use crate::workload::{Query, is_indexable, prepare_queries};
use crate::{Advice, IndexSpace};

const MAX_PART_ROWS: u64 = 1 << 22;
/// A block joins a change once it has wasted this share of its own cost. Blocks that queries treat alike are
/// then taken together, although the sample makes some look worse than others.
const MIN_WASTED_SHARE: f64 = 0.25;
/// Blocks whose rows are scanned this many times more often than average are also considered by themselves.
const WORST_BLOCK_FACTOR: f64 = 3.0;
const PROVEN_RECURRENCE: f64 = 4.0;
/// A block that a leader has laid out waits this many times `merge_period` for its next merge.
const LAID_OUT_MERGE_PERIOD_FACTOR: u32 = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Policy {
    /// Cuts on any columns, chosen by the sampled predicates.
    #[default]
    Cuts,
    /// A quad-tree on the two numeric columns that queries test together. It gives leaves that `split` can
    /// refine, but scans more rows and serves no other workload, so it is off; see journal/learned-layout.md.
    QuadTree,
}

#[derive(Clone, Debug)]
pub struct AdvisorOptions {
    pub policy: Policy,
    /// How many times the recorded workload is expected to recur. At 1, a change must already have paid off.
    pub recurrence: f64,
    /// Adds a cheap index ahead of a rewrite that has also paid off, so that all containers get the index sooner.
    pub is_incremental: bool,
    /// The limit on the size of the table's indexes, relative to its data.
    pub max_index_share: f64,
    /// An index is dropped once a container's queries have not used it for this long.
    pub unused_index_period: Duration,
    /// The limit on the encoded size of the blocks that one change rewrites.
    pub max_part_bytes: u64,
    /// A block of a few rows is left to the leader's merges until queries have read it for this long.
    pub merge_period: Duration,
}

impl Default for AdvisorOptions {
    fn default() -> Self {
        Self {
            policy: Policy::default(),
            recurrence: 1.0,
            is_incremental: true,
            max_index_share: 0.5,
            unused_index_period: Duration::from_hours(3),
            max_part_bytes: 128 << 20,
            merge_period: Duration::from_secs(15),
        }
    }
}

/// What the advisor needs to know about a container, apart from its blocks and its queries.
#[derive(Clone, Debug, Default)]
pub struct ContainerContext {
    /// The bytes of its blocks that were replaced within the version retention.
    pub replaced_bytes: u64,
    /// The row offset from which its leader gives new rows the learned layout.
    pub first_maintained_row: Option<u64>,
    /// What has paid off on any container of the table.
    pub layout: Arc<TableLayout>,
}

/// The cost of each query in each block of one part of a container.
pub struct ReplayedPart {
    part: Vec<Arc<BlockDescriptor>>,
    blocks: Vec<ReplayedBlock>,
    /// The sets of blocks whose waste could repay a change, as positions in `blocks`, the largest first.
    selections: Vec<Vec<usize>>,
}

impl ReplayedPart {
    /// Returns the blocks whose rows [`Advisor::advise`] reads.
    pub fn list_selected_blocks(&self) -> Vec<Arc<BlockDescriptor>> {
        let positions = self.selections.first().into_iter().flatten();
        positions.map(|position| self.blocks[*position].descriptor.clone()).collect()
    }
}

/// Every method takes the view that the advisor was created with.
pub struct Advisor {
    options: AdvisorOptions,
    queries: Vec<Query>,
    context: ContainerContext,
    /// The ratio of the rows that the container's lookups match to the table's mean.
    heat: f64,
    uses_table_workload: bool,
}

impl Advisor {
    pub fn new(
        view: &ContainerView,
        workload: &Workload,
        context: ContainerContext,
        options: &AdvisorOptions,
    ) -> Self {
        // A container that an organizer rewrote lately must earn the next change alone, or alternation would speed up.
        let uses_table_workload = workload.rewritten_rows < view.manifest.row_count as f64 / 2.0;
        // Once a workload has repaid one container, it is expected to last, and the others need not wait as long.
        let factor =
            if context.layout.cuts.is_some() && uses_table_workload { PROVEN_RECURRENCE } else { 1.0 };
        let recurrence = options.recurrence.max(options.recurrence.min(1.0) * factor);
        let options = AdvisorOptions { recurrence, ..options.clone() };
        let mut queries = prepare_queries(view.schema, &workload.samples);
        let heat = pool_queries(view, &workload.classes, &mut queries);
        Self { options, queries, context, heat, uses_table_workload }
    }

    /// Returns whether more queries on the table's other containers could justify a change.
    pub fn uses_table_workload(&self) -> bool {
        self.uses_table_workload
    }

    /// Divides the data blocks into parts that one change can take, in arrival order.
    pub fn list_parts(&self, view: &ContainerView) -> Vec<Vec<Arc<BlockDescriptor>>> {
        let find_newest_block = |min_age| {
            self.queries.iter().filter(|query| query.age >= min_age).filter_map(Query::get_newest_block).max()
        };
        let period = self.options.merge_period;
        let [tiny_limit, small_limit] =
            [period, period * LAID_OUT_MERGE_PERIOD_FACTOR].map(find_newest_block);
        let mut blocks: Vec<_> = view.manifest.iter_data_blocks().collect();
        blocks.retain(|(block, data)| {
            let is_maintained =
                self.context.first_maintained_row.is_some_and(|row| data.row_offsets.start >= row);
            match data.statistics.row_count {
                ..MIN_LAID_OUT_ROWS => Some(block.id) <= tiny_limit,
                MIN_LAID_OUT_ROWS..MIN_UNMERGED_ROWS if is_maintained => Some(block.id) <= small_limit,
                _ => true,
            }
        });
        blocks.sort_by_key(|(_, data)| data.row_offsets.start);
        // The outputs of one rewrite stay together, because their rows interleave.
        let runs = blocks.chunk_by(|(left, left_data), (right, right_data)| {
            left.id.upload == right.id.upload && right_data.row_offsets.start < left_data.row_offsets.end
        });
        let measure_load = |blocks: &[Arc<BlockDescriptor>]| {
            let row_count: u64 =
                blocks.iter().filter_map(|block| Some(block.as_data()?.statistics.row_count)).sum();
            let byte_count: u64 = blocks.iter().map(|block| block.fingerprint.length).sum();
            (row_count as f64 / MAX_PART_ROWS as f64)
                .max(byte_count as f64 / self.options.max_part_bytes as f64)
        };
        let mut parts: Vec<Vec<Arc<BlockDescriptor>>> = Vec::new();
        let mut last_load = f64::INFINITY;
        for run in runs {
            let run: Vec<_> = run.iter().map(|(block, _)| Arc::clone(block)).collect();
            for group in run.chunks(if measure_load(&run) > 1.5 { 1 } else { run.len() }) {
                let load = measure_load(group);
                last_load += load;
                match parts.last_mut().filter(|_| last_load <= 1.0) {
                    Some(part) => part.extend_from_slice(group),
                    None => {
                        parts.push(group.to_vec());
                        last_load = load;
                    }
                }
            }
        }
        parts
    }

    /// Reads the zone bounds of `part`, and no row.
    pub fn replay_part(
        &self,
        view: &ContainerView,
        part: Vec<Arc<BlockDescriptor>>,
        cache: &BlockCache,
    ) -> Result<ReplayedPart> {
        let replayer = Replayer::new(view, cache, &self.queries, self.uses_table_workload);
        let blocks = if self.has_tested_column() { replayer.replay_queries(&part)? } else { Vec::new() };
        Ok(ReplayedPart {
            selections: self.select_blocks(&blocks, view.schema.columns.len() + 1),
            part,
            blocks,
        })
    }

    /// Reads the tested columns of the blocks that have wasted enough to repay some change.
    pub fn advise(&self, view: &ContainerView, part: &ReplayedPart, space: IndexSpace) -> Result<Advice> {
        let AdvisorOptions { unused_index_period, max_index_share, .. } = self.options;
        let removal =
            find_unused_indexes(view, &part.part, &self.queries, unused_index_period).or_else(|| {
                let returns_space = self.heat < 1.0 && space.has_excess(max_index_share);
                shrink_covering_index(view, &part.part, &self.context.layout.indexes)
                    .filter(|_| returns_space)
            });
        if let Some(recommendation) = removal {
            return Ok(Advice::Reorganize(recommendation.into()));
        }
        if !self.has_tested_column() {
            return Ok(Advice::DoNothing("no recorded query compares a column with a constant".to_owned()));
        }
        let allot_share = |secondary_share| space.allot_share(max_index_share, secondary_share, self.heat);
        let mut advice =
            Advice::DoNothing("the recorded queries have wasted less than any change costs".to_owned());
        for positions in &part.selections {
            let blocks: Vec<_> = positions.iter().map(|position| &part.blocks[*position]).collect();
            let selection = Selection::read(view, &blocks, &self.queries, allot_share)?;
            advice = Designer::new(view, &selection, &self.options)?.advise(self.context.replaced_bytes)?;
            if matches!(advice, Advice::Reorganize(_)) {
                break;
            }
        }
        Ok(advice)
    }

    fn has_tested_column(&self) -> bool {
        self.queries.iter().any(|query| !query.sets.is_empty())
    }

    /// Returns, for each query, whether the queries on its columns together scan more than a good layout needs.
    fn find_wasteful_queries(&self, blocks: &[ReplayedBlock]) -> Vec<bool> {
        let list_columns = |query: &Query| Vec::from_iter(query.sets.iter().map(|(column, _)| *column));
        let mut excess_rows: BTreeMap<_, f64> = BTreeMap::new();
        for (index, query) in self.queries.iter().enumerate() {
            let visits = blocks.iter().filter_map(|block| block.visits[index]);
            let rows = visits.map(|visit| (visit.best.rows_scanned, visit.matched_rows));
            let totals = rows.reduce(|left, right| (left.0 + right.0, left.1 + right.1));
            let excess = totals.map_or(0.0, |(scanned, matched)| scanned - estimate_necessary_rows(matched));
            *excess_rows.entry(list_columns(query)).or_default() += query.count * excess;
        }
        self.queries
            .iter()
            .map(|query| !query.sets.is_empty() && excess_rows[&list_columns(query)] > 0.0)
            .collect()
    }

    /// Returns the sets of blocks whose waste could repay a change, the largest first.
    fn select_blocks(&self, blocks: &[ReplayedBlock], column_count: usize) -> Vec<Vec<usize>> {
        let get_least_cost = |block: &ReplayedBlock| estimate_index_cost(block.get_row_count(), 1, 0.0);
        let is_wasteful = self.find_wasteful_queries(blocks);
        // Scan time that only a rewrite can save counts less, by the ratio of the costs.
        let sum_nanoseconds = |block: &ReplayedBlock, is_counted: fn(&Visit) -> bool| -> f64 {
            let rewrite_ns = estimate_rewrite_cost(block.get_row_count(), column_count, 0.0);
            let visits = self.queries.iter().zip(&block.visits).zip(&is_wasteful);
            let visits = visits.filter_map(|(visit, is_wasteful)| is_wasteful.then_some(visit));
            let convert_visit = |(query, visit): (&Query, &Option<Visit>)| {
                let factor =
                    if is_indexable(&query.shape) { 1.0 } else { get_least_cost(block) / rewrite_ns };
                Some(factor * query.weight * visit.filter(is_counted)?.best.nanoseconds)
            };
            self.options.recurrence * visits.filter_map(convert_visit).sum::<f64>()
        };
        // A block too new to have wasted anything is taken along with those that queries treat alike.
        let prospects: Vec<_> = blocks.iter().map(|block| sum_nanoseconds(block, |_| true)).collect();
        let sum_over = |positions: &[usize], get_value: &dyn Fn(usize) -> f64| -> f64 {
            positions.iter().map(|position| get_value(*position)).sum()
        };
        let wasteful: Vec<_> = (0..blocks.len())
            .filter(|position| prospects[*position] >= MIN_WASTED_SHARE * get_least_cost(&blocks[*position]))
            .collect();
        let get_mean_prospect = |positions: &[usize]| {
            sum_over(positions, &|position| prospects[position])
                / sum_over(positions, &|position| blocks[position].get_row_count())
        };
        let threshold = WORST_BLOCK_FACTOR * get_mean_prospect(&wasteful);
        let worst =
            wasteful.iter().copied().filter(|position| get_mean_prospect(&[*position]) > threshold).collect();
        let mut sets = vec![wasteful, worst];
        sets.retain(|positions| {
            sum_over(positions, &|position| sum_nanoseconds(&blocks[position], |visit| visit.is_paid))
                >= estimate_commit_cost(sum_over(positions, &|position| get_least_cost(&blocks[position])))
        });
        sets
    }
}
