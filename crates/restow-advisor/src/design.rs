//! Designs the best order and indexes for some blocks, and tests whether they have paid off.

use std::collections::BTreeSet;

use restow_format::DEFAULT_ZONE_ROWS;
use restow_rewrite::{ContainerView, LayoutChange};
use restow_types::{ColumnId, CutLayout, IndexDefinition, Result};

use crate::candidate::{SMALL_ZONE_ROWS, SelectedQuery, Selection};
use crate::cost::{Work, estimate_commit_cost, estimate_rewrite_cost};
use crate::indexes::{IndexChoice, IndexOption, choose_indexes, list_index_options};
use crate::{Advice, AdvisorOptions, Policy, Reason, Recommendation};

/// A new order and its indexes are chosen for this many times the workload that pays for them, since they last.
const REWRITE_HORIZON: f64 = 32.0;
/// The same for indexes on the current order, which a later rewrite discards.
const INDEX_HORIZON: f64 = 2.0;
/// An index goes ahead of a rewrite if it saves this many times as much for its cost.
const INDEX_FIRST_FACTOR: f64 = 2.0;
/// Each subset of this many keys is tried as the one that indexes serve, and that has no say in the cuts.
const MAX_TRIED_KEY_COUNT: usize = 3;
/// A rewrite must save this share of the blocks' scan time, which exceeds the error of the prediction.
const MIN_SAVED_SHARE: f64 = 0.25;
/// A rewrite refines blocks whose queries already read less than this share of their rows.
const MAX_REFINED_READ_SHARE: f64 = 0.25;
/// The limits on the bytes replaced within the version retention, as multiples of the container's data.
const REFINEMENT_WRITE_BUDGET: f64 = 2.5;
const WRITE_BUDGET: f64 = 6.0;

struct Design {
    /// `None` keeps the current order.
    cuts: Option<CutLayout>,
    choice: IndexChoice,
}

pub(crate) struct Designer<'a> {
    view: &'a ContainerView<'a>,
    selection: &'a Selection<'a>,
    options: &'a AdvisorOptions,
    index_options: Vec<IndexOption>,
    /// The factor by which scan time counts against the cost of writing, in the choice of a design.
    scan_weight: f64,
}

impl<'a> Designer<'a> {
    pub fn new(
        view: &'a ContainerView<'a>,
        selection: &'a Selection<'a>,
        options: &'a AdvisorOptions,
    ) -> Result<Self> {
        let (index_options, scan_weight) =
            (list_index_options(selection)?, REWRITE_HORIZON * options.recurrence);
        Ok(Self { view, selection, options, index_options, scan_weight })
    }

    /// Recommends the best design if it has paid off, or else the best indexes for the current order if they have.
    pub fn advise(&self, replaced_bytes: u64) -> Result<Advice> {
        let indexed = self.design_indexes(&self.index_options);
        let refusal = self.check_write_budget(replaced_bytes);
        let rewrites = if refusal.is_none() { self.design_rewrites()? } else { Vec::new() };
        let current_ns = self.sum_tested_nanoseconds(&self.collect_work(|query| query.best));
        let max_ns =
            (1.0 - MIN_SAVED_SHARE) * current_ns.min(self.sum_tested_nanoseconds(&indexed.choice.work));
        let best_rewrite = (rewrites.into_iter())
            .filter(|design| self.sum_tested_nanoseconds(&design.choice.work) <= max_ns)
            .filter(|design| self.compute_score(design) < self.compute_score(&indexed))
            .min_by(|left, right| self.compute_score(left).total_cmp(&self.compute_score(right)));
        // A covering index on a column of the cuts costs nearly as much as they do, and they would replace it.
        let cut_columns =
            best_rewrite.iter().flat_map(|design| &design.cuts).flat_map(|cuts| cuts.columns.clone());
        let cut_columns: Vec<_> = cut_columns.collect();
        let mut lasting_options = self.index_options.clone();
        lasting_options.retain(|option| match option.definition {
            IndexDefinition::Covering { key, .. } => {
                option.covered_share > 0.0 || !cut_columns.contains(&key)
            }
            _ => true,
        });
        let indexed = self.design_indexes(&lasting_options);
        let adds_index = indexed.choice.indexes.iter().any(|index| index.covered_share < 1.0);

        let designs = best_rewrite.into_iter().chain(adds_index.then_some(indexed));
        let mut recommendations: Vec<_> = designs.map(|design| self.create_recommendation(design)).collect();
        let get_return = |it: &Recommendation| it.saved_seconds * self.options.recurrence / it.cost_seconds;
        if let [rewrite, index] = &recommendations[..]
            && self.options.is_incremental
            && get_return(index) > INDEX_FIRST_FACTOR * get_return(rewrite)
        {
            recommendations.reverse();
        }
        let mut reason = refusal;
        for recommendation in recommendations {
            if get_return(&recommendation) >= 1.0 {
                return Ok(Advice::Reorganize(recommendation.into()));
            }
            reason.get_or_insert(format!(
                "not yet worth its cost: {}",
                recommendation.describe(self.view.schema)
            ));
        }
        let percent = MIN_SAVED_SHARE * 100.0;
        Ok(Advice::DoNothing(reason.unwrap_or(format!(
            "no other order would save {percent}% of the scan time, and no index is missing"
        ))))
    }

    fn design_indexes(&self, options: &[IndexOption]) -> Design {
        let scans = (self.collect_work(|query| query.scan), self.selection.zone_rows);
        let scan_weight = INDEX_HORIZON * self.options.recurrence;
        Design { cuts: None, choice: choose_indexes(self.selection, options, scans, false, scan_weight) }
    }

    fn collect_work(&self, get_work: impl Fn(&SelectedQuery) -> Work) -> Vec<Work> {
        self.selection.queries.iter().map(get_work).collect()
    }

    /// Leaves out the queries that read every row in any layout.
    fn sum_tested_nanoseconds(&self, work: &[Work]) -> f64 {
        let items = self.selection.queries.iter().zip(work).filter(|(query, _)| !query.query.sets.is_empty());
        items.map(|(query, work)| work.nanoseconds * query.query.weight).sum()
    }

    fn compute_score(&self, design: &Design) -> f64 {
        self.scan_weight * self.selection.sum_work(&design.choice.work).nanoseconds
            + self.estimate_cost(design)
    }

    fn estimate_cost(&self, design: &Design) -> f64 {
        let Selection { row_count, byte_count, .. } = *self.selection;
        let is_rewrite = design.cuts.is_some();
        let rewrite_ns = estimate_rewrite_cost(row_count, self.view.schema.columns.len() + 1, byte_count);
        let index_ns: f64 =
            design.choice.indexes.iter().map(|index| index.estimate_cost(self.selection, is_rewrite)).sum();
        estimate_commit_cost(rewrite_ns * f64::from(is_rewrite) + index_ns)
    }

    /// Returns the reason if the blocks may not be rewritten now. A busy container would otherwise repay every
    /// small refinement, such as joining two ordered runs, and be rewritten a logarithmic number of times.
    fn check_write_budget(&self, replaced_bytes: u64) -> Option<String> {
        let Selection { row_count, byte_count, .. } = *self.selection;
        let read_ns = self.sum_tested_nanoseconds(
            &self.collect_work(|query| query.best * (query.best.rows_scanned / row_count)),
        );
        let is_refinement = read_ns
            < MAX_REFINED_READ_SHARE * self.sum_tested_nanoseconds(&self.collect_work(|query| query.best));
        let budget = if is_refinement { REFINEMENT_WRITE_BUDGET } else { WRITE_BUDGET };
        let data_bytes: u64 =
            self.view.manifest.iter_data_blocks().map(|(block, _)| block.fingerprint.length).sum();
        let index_bytes: f64 =
            self.selection.existing_indexes.iter().map(|index| index.byte_count * index.covered_share).sum();
        (replaced_bytes as f64 + byte_count + index_bytes > budget * data_bytes as f64).then(|| {
            format!(
                "the write budget is used: {replaced_bytes} bytes were replaced within the version retention, and \
                 the limit is {budget} times the container's {data_bytes} bytes of data"
            )
        })
    }

    /// Returns the lists of queries to cut by: all that test a column, less the lookups of any subset of the keys.
    fn list_training_sets(&self) -> BTreeSet<Vec<usize>> {
        let queries = &self.selection.queries;
        let mut keys = self.selection.list_keys();
        keys.truncate(MAX_TRIED_KEY_COUNT);
        let list_positions = |subset: usize| {
            let is_indexed = |(column, _): &(ColumnId, f64)| {
                keys.iter().position(|key| key == column).is_some_and(|bit| subset >> bit & 1 == 1)
            };
            let is_trained = |query: &SelectedQuery| {
                !query.query.sets.is_empty() && !query.key_rows.iter().any(is_indexed)
            };
            (0..queries.len()).filter(|position| is_trained(&queries[*position])).collect()
        };
        (0..1 << keys.len()).map(list_positions).collect()
    }

    /// Tries each training set with both zone sizes.
    fn design_rewrites(&self) -> Result<Vec<Design>> {
        let (selection, mut designs) = (self.selection, Vec::new());
        for positions in self.list_training_sets() {
            let Some(cuts) = selection.create_cuts(positions.iter().copied(), SMALL_ZONE_ROWS) else {
                continue;
            };
            if self.options.policy == Policy::QuadTree && self.find_quad_tree_columns(&cuts).is_none() {
                continue;
            }
            for (scans, zone_rows) in
                selection.simulate_cuts(&positions)?.into_iter().zip([SMALL_ZONE_ROWS, DEFAULT_ZONE_ROWS])
            {
                let choice = choose_indexes(
                    selection,
                    &self.index_options,
                    (scans, zone_rows as f64),
                    true,
                    self.scan_weight,
                );
                designs.push(Design {
                    cuts: Some(CutLayout { zone_rows: zone_rows as u32, ..cuts.clone() }),
                    choice,
                });
            }
        }
        Ok(designs)
    }

    /// Returns the two most expensive numeric columns, unless the blocks are in a tree already.
    fn find_quad_tree_columns(&self, cuts: &CutLayout) -> Option<(ColumnId, ColumnId)> {
        let is_numeric = |id: &ColumnId| {
            self.view.schema.get_column(*id).is_some_and(|column| column.column_type.to_arrow().is_numeric())
        };
        let trees = self.view.manifest.iter_index_blocks();
        let mut trees =
            trees.filter(|(_, index)| matches!(index.definition, IndexDefinition::QuadTree { .. }));
        let is_in_tree = trees
            .any(|(_, index)| index.covered_blocks.iter().any(|id| self.selection.block_ids.contains(id)));
        let mut columns = cuts.columns.iter().copied().filter(is_numeric);
        let (first, second) = columns.next().zip(columns.next()).filter(|_| !is_in_tree)?;
        Some((first.min(second), first.max(second)))
    }

    fn create_recommendation(&self, mut design: Design) -> Recommendation {
        let selection = self.selection;
        let mut dropped_indexes = Vec::new();
        for existing in &selection.existing_indexes {
            if design.choice.indexes.iter().any(|index| index.definition == existing.definition) {
                continue;
            }
            let is_in_cuts =
                |cuts: &CutLayout| existing.get_key().is_some_and(|key| cuts.columns.contains(&key));
            if !design.choice.can_add(selection, existing) || design.cuts.as_ref().is_some_and(is_in_cuts) {
                dropped_indexes.push(existing.definition.clone());
            } else if design.cuts.is_some() {
                design.choice.indexes.push(existing.clone());
            }
        }
        let current = self.collect_work(|query| query.best);
        let tested =
            || selection.queries.iter().map(|query| query.query).filter(|query| !query.sets.is_empty());
        let query_count: f64 = tested().map(|query| query.count).sum();
        let compute_mean_rows = |work: &Vec<Work>| {
            let items = selection.queries.iter().zip(work).filter(|(query, _)| !query.query.sets.is_empty());
            items.map(|(query, work)| query.query.count * work.rows_scanned).sum::<f64>() / query_count
        };
        let saved_ns =
            selection.sum_work(&current).nanoseconds - selection.sum_work(&design.choice.work).nanoseconds;
        let quad_tree_cuts = design.cuts.as_ref().filter(|_| self.options.policy == Policy::QuadTree);
        Recommendation {
            reason: Reason::ScanTime,
            quad_tree_columns: quad_tree_cuts.and_then(|cuts| self.find_quad_tree_columns(cuts)),
            row_count: selection.row_count as u64,
            query_count,
            rows_scanned: [&current, &design.choice.work].map(compute_mean_rows).into(),
            saved_seconds: saved_ns * selection.paid_share / 1e9,
            cost_seconds: self.estimate_cost(&design) / 1e9,
            change: LayoutChange {
                blocks: selection.block_ids.clone(),
                indexes: design.choice.indexes.into_iter().map(|index| index.definition).collect(),
                cuts: design.cuts,
                dropped_indexes,
            },
        }
    }
}
