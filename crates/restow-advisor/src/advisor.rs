//! Decides what to do with each part of a container.
//!
//! A change is recommended once the scan time that it would have saved exceeds its cost. Only queries that ran
//! after a block was written count against it, so each rewrite has to be earned again. All remembered queries
//! count in the design, so a layout for a new workload does not undo that of an earlier one.

use std::sync::Arc;
use std::time::Duration;

use restow_format::{BlockCache, get_index_key};
use restow_rewrite::cuts::{MIN_LAID_OUT_ROWS, MIN_UNMERGED_ROWS};
use restow_rewrite::{ContainerView, LayoutChange};
use restow_types::{BlockDescriptor, QuerySample, Result, StoredSize};

use crate::candidate::Selection;
use crate::cost::{estimate_commit_cost, estimate_index_cost};
use crate::design::Designer;
use crate::replay::{ReplayedBlock, Replayer};
use crate::workload::{Query, prepare_queries};
use crate::{Advice, Recommendation};

const MAX_PART_ROWS: u64 = 1 << 22;
/// A block joins a change once it has wasted this share of its own cost. Blocks that queries treat alike are
/// then taken together, although the sample makes some look worse than others.
const MIN_WASTED_SHARE: f64 = 0.25;
/// Blocks whose rows are scanned this many times more often than average are also considered by themselves.
const WORST_BLOCK_FACTOR: f64 = 3.0;
/// Leaves room for the error of estimated sizes.
pub const INDEX_BUDGET_MARGIN: f64 = 0.95;
const PROVEN_RECURRENCE: f64 = 4.0;
const FREE_INDEX_SPACE_SHARE: f64 = 0.25;
/// One container may have this many times the table's share of indexes.
const MAX_INDEX_CONCENTRATION: f64 = 2.5;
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
            max_index_share: 0.5,
            unused_index_period: Duration::from_hours(3),
            max_part_bytes: 128 << 20,
            merge_period: Duration::from_secs(15),
        }
    }
}

/// What the advisor needs to know about a container, apart from its blocks and its queries.
#[derive(Clone, Copy, Debug, Default)]
pub struct ContainerContext {
    /// The bytes of its blocks that were replaced within the version retention.
    pub replaced_bytes: u64,
    pub size: StoredSize,
    pub table_size: StoredSize,
    /// The row offset from which its leader gives new rows the learned layout.
    pub first_maintained_row: Option<u64>,
    /// Whether cuts have paid off on any container of the table.
    pub has_learned_cuts: bool,
}

impl ContainerContext {
    /// Once a workload has repaid one container, it is expected to last, and the others need not each wait as long.
    /// That does not apply to a container that was rewritten lately, so it does not speed up alternation.
    fn get_recurrence_factor(&self) -> f64 {
        let is_untouched = self.replaced_bytes < self.size.data_bytes / 2;
        if self.has_learned_cuts && is_untouched { PROVEN_RECURRENCE } else { 1.0 }
    }

    /// Returns the index bytes per data byte that the container may have. The budget is the table's, so that a
    /// busy container can exceed it. Each takes only a part of what is free, since others decide at the same time.
    fn allot_index_share(&self, max_table_share: f64) -> f64 {
        let (data_bytes, table_bytes) =
            (self.size.data_bytes.max(1) as f64, self.table_size.data_bytes.max(1) as f64);
        let other_index_bytes = self.table_size.index_bytes.saturating_sub(self.size.index_bytes) as f64;
        let free_bytes = (INDEX_BUDGET_MARGIN * max_table_share * table_bytes - other_index_bytes).max(0.0);
        let allotted_bytes = free_bytes * (data_bytes / table_bytes).max(FREE_INDEX_SPACE_SHARE);
        (allotted_bytes / data_bytes).min(MAX_INDEX_CONCENTRATION * max_table_share)
    }
}

pub struct Advisor<'a> {
    view: &'a ContainerView<'a>,
    options: AdvisorOptions,
    queries: Vec<Query>,
    context: ContainerContext,
}

impl<'a> Advisor<'a> {
    pub fn new(
        view: &'a ContainerView<'a>,
        samples: &[QuerySample],
        context: ContainerContext,
        options: &AdvisorOptions,
    ) -> Self {
        let recurrence =
            options.recurrence.max(options.recurrence.min(1.0) * context.get_recurrence_factor());
        let options = AdvisorOptions { recurrence, ..options.clone() };
        Self { view, options, queries: prepare_queries(view.schema, samples), context }
    }

    /// Divides the data blocks into parts that one change can take, in arrival order.
    pub fn list_parts(&self) -> Vec<Vec<Arc<BlockDescriptor>>> {
        let find_newest_block = |min_age| {
            self.queries.iter().filter(|query| query.age >= min_age).map(|query| query.newest_block).max()
        };
        let period = self.options.merge_period;
        let [tiny_limit, small_limit] =
            [period, period * LAID_OUT_MERGE_PERIOD_FACTOR].map(find_newest_block);
        let mut blocks: Vec<_> = self.view.manifest.iter_data_blocks().collect();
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

    /// Reads the zone bounds of `part`, and its tested columns if it has wasted enough to repay some change.
    pub fn advise(&self, part: &[Arc<BlockDescriptor>], cache: &BlockCache) -> Result<Advice> {
        if let Some(recommendation) = self.find_unused_indexes(part) {
            return Ok(Advice::Reorganize(recommendation.into()));
        }
        if self.queries.iter().all(|query| query.sets.is_empty()) {
            return Ok(Advice::DoNothing("no recorded query compares a column with a constant".to_owned()));
        }
        let blocks = Replayer::new(self.view, cache, &self.queries).replay_queries(part)?;
        let mut advice =
            Advice::DoNothing("the recorded queries have wasted less than any change costs".to_owned());
        for blocks in self.select_blocks(&blocks) {
            let selection = Selection::read(
                self.view,
                &blocks,
                &self.queries,
                self.context.allot_index_share(self.options.max_index_share),
            )?;
            advice =
                Designer::new(self.view, &selection, &self.options)?.advise(self.context.replaced_bytes)?;
            if matches!(advice, Advice::Reorganize(_)) {
                break;
            }
        }
        Ok(advice)
    }

    /// Returns the sets of blocks whose waste could repay a change, the largest first.
    fn select_blocks<'b>(&self, blocks: &'b [ReplayedBlock]) -> Vec<Vec<&'b ReplayedBlock>> {
        let sum_nanoseconds = |block: &ReplayedBlock, is_counted: &dyn Fn(&Query) -> bool| -> f64 {
            let visits = self.queries.iter().zip(&block.visits).filter(|(query, _)| !query.sets.is_empty());
            let visits = visits.filter(|(query, _)| is_counted(query));
            visits.filter_map(|(query, visit)| Some(query.weight * visit.as_ref()?.best.nanoseconds)).sum()
        };
        let get_waste = |block: &ReplayedBlock| {
            self.options.recurrence * sum_nanoseconds(block, &|query| block.is_older_than(query))
        };
        let get_least_cost = |block: &ReplayedBlock| estimate_index_cost(block.get_row_count(), 1, 0.0);
        // A block too new to have wasted anything is taken along with those that queries treat alike.
        let get_prospect =
            |block: &ReplayedBlock| self.options.recurrence * sum_nanoseconds(block, &|_| true);
        let wasteful: Vec<_> = blocks
            .iter()
            .filter(|block| get_prospect(block) >= MIN_WASTED_SHARE * get_least_cost(block))
            .collect();
        let get_mean_prospect = |blocks: &[&ReplayedBlock]| {
            blocks.iter().map(|block| get_prospect(block)).sum::<f64>()
                / blocks.iter().map(|block| block.get_row_count()).sum::<f64>()
        };
        let threshold = WORST_BLOCK_FACTOR * get_mean_prospect(&wasteful);
        let worst =
            wasteful.iter().copied().filter(|block| get_mean_prospect(&[block]) > threshold).collect();
        let mut sets: Vec<Vec<_>> = vec![wasteful, worst];
        sets.retain(|blocks| {
            let least_cost = estimate_commit_cost(blocks.iter().map(|block| get_least_cost(block)).sum());
            blocks.iter().map(|block| get_waste(block)).sum::<f64>() >= least_cost
        });
        sets
    }

    /// Finds the indexes of `part` whose key no query has tested for the whole `unused_index_period`.
    fn find_unused_indexes(&self, part: &[Arc<BlockDescriptor>]) -> Option<Recommendation> {
        let (old_queries, recent_queries): (Vec<_>, Vec<_>) =
            self.queries.iter().partition(|query| query.age >= self.options.unused_index_period);
        let newest_old_block = old_queries.iter().map(|query| query.newest_block).max()?;
        let mut change = LayoutChange::default();
        for (block, index) in self.view.manifest.iter_index_blocks() {
            let Some((_, key)) = get_index_key(&index.definition) else { continue };
            if block.id <= newest_old_block
                && recent_queries.iter().all(|query| query.find_set(key).is_none())
                && part.iter().any(|block| index.covered_blocks.contains(&block.id))
            {
                change.blocks.extend(&index.covered_blocks);
                change.dropped_indexes.push(index.definition.clone());
            }
        }
        change.dropped_indexes.sort();
        change.dropped_indexes.dedup();
        let query_count: f64 = recent_queries.iter().map(|query| query.weight).sum();
        (query_count > 0.0 && !change.blocks.is_empty()).then(|| Recommendation {
            change,
            query_count,
            ..Recommendation::default()
        })
    }
}
