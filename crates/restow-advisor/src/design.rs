//! Designs the best order and indexes for some blocks, and tests whether they have paid off.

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
/// A query that an index makes this many times cheaper than reading every row gets no say in the cuts.
const INDEXED_QUERY_SPEEDUP: f64 = 32.0;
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
        let selection = self.selection;
        let scans = (self.collect_work(|query| query.scan), selection.zone_rows);
        let index_weight = INDEX_HORIZON * self.options.recurrence;
        let choice = choose_indexes(selection, &self.index_options, scans, false, index_weight);
        let indexed = Design { cuts: None, choice };
        let refusal = self.check_write_budget(replaced_bytes);
        let rewrites = if refusal.is_none() { self.design_rewrites()? } else { Vec::new() };
        let current_ns = self.sum_tested_nanoseconds(&self.collect_work(|query| query.best));
        let max_ns =
            (1.0 - MIN_SAVED_SHARE) * current_ns.min(self.sum_tested_nanoseconds(&indexed.choice.work));
        let best_rewrite = (rewrites.into_iter())
            .filter(|design| self.sum_tested_nanoseconds(&design.choice.work) <= max_ns)
            .filter(|design| self.compute_score(design) < self.compute_score(&indexed))
            .min_by(|left, right| self.compute_score(left).total_cmp(&self.compute_score(right)));
        let adds_index = indexed.choice.indexes.iter().any(|index| index.covered_share < 1.0);

        let mut reason = refusal;
        for design in best_rewrite.into_iter().chain(adds_index.then_some(indexed)) {
            let recommendation = self.create_recommendation(design);
            if recommendation.saved_seconds * self.options.recurrence >= recommendation.cost_seconds {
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

    /// Tries cuts by all queries, and cuts by those that no index can serve, each with both zone sizes.
    fn design_rewrites(&self) -> Result<Vec<Design>> {
        let selection = self.selection;
        let full_scans = self.collect_work(|query| {
            let zone_count = selection.row_count / DEFAULT_ZONE_ROWS as f64;
            Work::for_zones(zone_count, selection.row_count, query.matched_rows, query.query.count_columns())
        });
        let scans = (full_scans.clone(), SMALL_ZONE_ROWS as f64);
        let lookups = choose_indexes(selection, &self.index_options, scans, true, f64::from(u32::MAX)).work;
        let tested: Vec<_> =
            (0..lookups.len()).filter(|index| !selection.queries[*index].query.sets.is_empty()).collect();
        let (served, unserved): (Vec<_>, Vec<_>) = (tested.iter()).partition(|index| {
            lookups[**index].nanoseconds * INDEXED_QUERY_SPEEDUP <= full_scans[**index].nanoseconds
        });
        // Cuts that also serve lookups of single keys never come close to an index for them.
        let is_range = |index: &usize| {
            !selection.queries[*index].query.shape.tests.iter().all(|test| test.is_equality())
        };
        let tries_all = unserved.is_empty() || served.iter().any(is_range);

        let mut designs = Vec::new();
        for positions in [unserved].into_iter().chain(tries_all.then_some(tested)) {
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
            if !design.choice.can_add(selection, existing) {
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
