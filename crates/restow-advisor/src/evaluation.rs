//! Finds the best design for one set of blocks, and tests whether it is better enough and has paid off.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use restow_format::{BlockCache, DEFAULT_ZONE_ROWS};
use restow_rewrite::{ContainerView, LayoutChange, map_in_parallel};
use restow_types::{BlockDescriptor, ColumnId, ColumnStatistics, KdTreeLayout, Result, Value};

use crate::cost::{
    COMMIT_NS, OUTPUT_VALUE_NS, QUERY_NS, Work, estimate_least_work, estimate_search_cost,
    estimate_write_cost,
};
use crate::design::{Base, Design, Designer};
use crate::index_options::{IndexOption, IndexPlanner};
use crate::order_profile::{KeySpreads, OrderProfile};
use crate::orders::{OrderPlanner, SMALL_ZONE_ROWS, describe_blocks};
use crate::replay::{Matches, Replay, Replayer};
use crate::sample::Sample;
use crate::scope::{Age, Scope, count_bytes, count_read_rows, count_rows};
use crate::workload::Query;
use crate::{Advice, Advisor, INDEX_BUDGET_MARGIN, IndexSpace, Reason, Recommendation, SearchOutcome};

/// The least share of the queries' time that a change must save, beyond the price of the space that it adds: one that
/// only adds indexes, one that orders rows for the first time, and one that replaces an order or an index. The last
/// exceeds the error of the prediction.
const MIN_ADDITION_SAVING: f64 = 0.15;
const MIN_ORDERING_SAVING: f64 = 0.25;
const MIN_REPLACEMENT_SAVING: f64 = 0.5;
/// The next review waits for at least this share of a change's cost, which bounds the number of reviews.
const MIN_WAITED_COST_SHARE: f64 = 0.15;
/// After a search that finds no better design, the next waits for the waste to double, but for at most this many
/// times the cost of a rewrite.
const MAX_BACKOFF_REWRITE_COUNT: u32 = 8;
/// The limit on the bytes replaced within the version retention, as a multiple of the container's data.
const WRITE_BUDGET: f64 = 6.0;
/// The most that the indexes of the recent rows take of their container's budget.
const MAX_RECENT_BUDGET_SHARE: f64 = 0.4;

pub(crate) struct Evaluator<'a> {
    pub advisor: &'a Advisor,
    pub view: &'a ContainerView<'a>,
    pub scope: &'a Scope,
    pub space: IndexSpace,
    pub cache: &'a BlockCache,
    pub thread_count: usize,
}

/// The queries as the sample shows them, and what they cost now.
struct Study<'a> {
    sample: Sample<'a>,
    key_spreads: KeySpreads,
    queries: Vec<Query>,
    matches: Vec<Matches>,
    replay: Replay,
}

impl Evaluator<'_> {
    pub fn evaluate_scope(&self) -> Result<Advice> {
        let blocks = &self.scope.blocks;
        let queries = &self.advisor.queries;
        let all_blocks =
            Vec::from_iter(self.view.manifest.iter_data_blocks().map(|(block, _)| block.clone()));
        let row_shares = Vec::from_iter(
            queries
                .iter()
                .map(|query| count_read_rows(blocks, query) / count_read_rows(&all_blocks, query).max(1.0)),
        );
        let get_mean = |(query, share): (&Query, &f64)| Matches {
            row_count: query.matched_rows * share,
            ..Matches::default()
        };
        let mean_matches: Vec<_> = queries.iter().zip(&row_shares).map(get_mean).collect();
        let paying_counts = self.advisor.count_paying_queries(blocks);
        let current_work =
            self.replay_queries(blocks, queries, &mean_matches, &KeySpreads::default())?.best_work;
        // Nodes measure the waste in the whole container, whose old rows are as unordered as the recent ones.
        let mut wasted_ns = 0.0;
        let mut container_wasted_ns = 0.0;
        for (position, query) in queries.iter().enumerate().filter(|(_, query)| !query.sets.is_empty()) {
            let least_ns = estimate_least_work(query, mean_matches[position].row_count).nanoseconds;
            let waste_ns = paying_counts[position] * (current_work[position].nanoseconds - least_ns).max(0.0);
            wasted_ns += waste_ns;
            container_wasted_ns += if self.scope.age == Age::Recent {
                waste_ns / row_shares[position].max(f64::EPSILON)
            } else {
                waste_ns
            };
        }
        let create_wait = |explanation, saved_ns: f64, cost_ns: f64, search| {
            let due_ns = cost_ns / self.advisor.options.recurrence;
            let missing_ns = (due_ns - saved_ns).max(MIN_WAITED_COST_SHARE * due_ns);
            let missing_ns = missing_ns * (container_wasted_ns / wasted_ns).max(1.0);
            Advice::Wait { explanation, missing_waste: Duration::from_nanos(missing_ns as u64), search }
        };
        let row_count = count_rows(blocks);
        let least_cost_ns =
            estimate_search_cost(row_count) + COMMIT_NS + estimate_write_cost(row_count, 3, 0.0);
        if wasted_ns * self.advisor.options.recurrence < least_cost_ns {
            let explanation = "the recorded queries have wasted less than any change costs".to_owned();
            return Ok(create_wait(explanation, wasted_ns, least_cost_ns, SearchOutcome::Skipped));
        }

        let rejection = self.check_write_budget();
        let Some(recommendation) =
            self.find_best_change(&self.study_queries(&mean_matches)?, &paying_counts, rejection.is_none())?
        else {
            // The search costs a good part of a rewrite, so it is not repeated much sooner than one could pay off.
            let reason = "no other order or index would save enough of the queries' time";
            let rewrite_time = estimate_rewrite_time(self.view, self.space);
            return Ok(Advice::Wait {
                explanation: rejection.unwrap_or_else(|| reason.to_owned()),
                missing_waste: Duration::from_nanos(wasted_ns as u64)
                    .clamp(rewrite_time, MAX_BACKOFF_REWRITE_COUNT * rewrite_time),
                search: SearchOutcome::NoBetterDesign,
            });
        };
        let Recommendation { saved_seconds, cost_seconds, .. } = recommendation;
        if saved_seconds * self.advisor.options.recurrence < cost_seconds {
            let explanation =
                format!("not yet worth its cost: {}", recommendation.describe(self.view.schema));
            let search = SearchOutcome::Unamortized(recommendation.into());
            return Ok(create_wait(explanation, saved_seconds * 1e9, cost_seconds * 1e9, search));
        }
        Ok(Advice::Reorganize(recommendation.into()))
    }

    fn study_queries(&self, mean_matches: &[Matches]) -> Result<Study<'_>> {
        let sample = Sample::read(self.view, &self.scope.blocks, &self.advisor.queries, self.thread_count)?;
        let match_query = |(query, mean): &(&Query, &Matches)| {
            let mut query = Query::clone(query);
            Ok((sample.match_query(self.view.schema, &mut query, mean.row_count)?, query))
        };
        let items = Vec::from_iter(self.advisor.queries.iter().zip(mean_matches));
        let (matches, queries): (Vec<_>, Vec<_>) =
            map_in_parallel(self.thread_count, &items, match_query)?.into_iter().unzip();
        let key_spreads = KeySpreads::from_sample(&sample)?;
        let replay = self.replay_queries(&self.scope.blocks, &queries, &matches, &key_spreads)?;
        Ok(Study { sample, key_spreads, queries, matches, replay })
    }

    /// Returns the best design among those that are better enough than the current layout.
    fn find_best_change(
        &self,
        study: &Study,
        paying_counts: &[f64],
        may_rewrite: bool,
    ) -> Result<Option<Recommendation>> {
        let Study { sample, key_spreads, queries, matches, replay } = study;
        let row_count = sample.row_count;
        let byte_count = count_bytes(&self.scope.blocks);
        let order_planner = OrderPlanner { sample, queries, matches, overlaps: &replay.overlaps };
        let orders = order_planner.list_orders(self.thread_count)?;
        let orders = Vec::from_iter(orders.iter().zip(OrderProfile::measure_orders(
            sample,
            &orders,
            self.thread_count,
        )?));
        let planner = IndexPlanner { schema: self.view.schema, queries, matches, row_count };
        let new_indexes: Vec<_> =
            orders.iter().flat_map(|(order, profile)| planner.list_options(order, profile)).collect();
        let size_indexes =
            |spreads| Vec::from_iter(new_indexes.iter().map(|index| index.to_sized(spreads, row_count)));
        let mut current_indexes = size_indexes(key_spreads);
        current_indexes.retain(|index| !self.advisor.context.is_maintained_order(&index.style));
        let kept_indexes = list_kept_indexes(replay, &current_indexes, row_count);
        let existing_indexes = &kept_indexes[..replay.indexes.len()];
        let required_count = existing_indexes.partition_point(IndexOption::covers_most_rows);
        let designer = Designer {
            queries,
            matches,
            row_count,
            rewrite_ns: estimate_write_cost(row_count, self.view.schema.columns.len() + 1, byte_count),
            data_bytes: self.space.container.data_bytes as f64,
            fixed_ns: self.sum_fixed_nanoseconds(queries, matches),
        };

        let current = Base {
            kd_tree: None,
            overlaps: replay.overlaps.clone(),
            total: replay.total,
            key_spreads: key_spreads.clone(),
            data_bytes: byte_count,
            index_budget_bytes: self.compute_index_budget(byte_count, existing_indexes, &current_indexes),
        };
        let current_ns = designer.sum_nanoseconds(&replay.best_work);
        let mut trials =
            vec![(&current, &kept_indexes, required_count, (1.0 - MIN_ADDITION_SAVING) * current_ns)];
        if required_count > 0 {
            trials.push((&current, &kept_indexes, 0, (1.0 - MIN_REPLACEMENT_SAVING) * current_ns));
        }
        let mut rewrites = Vec::new();
        for (order, profile) in orders.iter().filter(|_| may_rewrite) {
            let data_bytes = profile.estimate_data_bytes(sample, byte_count);
            let indexes = size_indexes(&profile.key_spreads);
            let create_base = |zone_rows: usize| Base {
                kd_tree: Some(KdTreeLayout { zone_rows: zone_rows as u32, ..order.kd_tree.clone() }),
                overlaps: (matches.iter().enumerate())
                    .map(|(position, matches)| order.predict_overlap(position, matches, row_count, zone_rows))
                    .collect(),
                total: describe_blocks(row_count, zone_rows),
                key_spreads: profile.key_spreads.clone(),
                data_bytes,
                index_budget_bytes: self.compute_index_budget(data_bytes, existing_indexes, &indexes),
            };
            rewrites.push(([SMALL_ZONE_ROWS, DEFAULT_ZONE_ROWS].map(create_base), indexes));
        }
        let is_ordered = self.is_ordered()?;
        let max_rewritten_ns = if is_ordered {
            let run_work =
                self.replay_queries(&self.scope.dominant_run, queries, matches, key_spreads)?.best_work;
            (1.0 - MIN_REPLACEMENT_SAVING) * designer.sum_nanoseconds(&run_work)
        } else {
            (1.0 - MIN_ORDERING_SAVING) * current_ns
        };
        for (bases, indexes) in &rewrites {
            trials.extend(bases.iter().map(|base| (base, indexes, 0, max_rewritten_ns)));
        }
        let existing_bytes = sum_existing_bytes(existing_indexes);
        let designs =
            map_in_parallel(self.thread_count, &trials, |(base, options, required_count, max_ns)| {
                let design = designer.choose_indexes(base, options, *required_count);
                let is_allowed =
                    design.write_ns > COMMIT_NS && design.sum_index_bytes() <= base.index_budget_bytes;
                let added_bytes = (design.sum_index_bytes() - existing_bytes).max(0.0);
                let nanoseconds =
                    designer.sum_nanoseconds(&design.work) * (1.0 + designer.price_space(added_bytes));
                Ok((is_allowed && nanoseconds <= *max_ns).then_some(design))
            })?;
        // An order must also beat the indexes that could be added to the one that it replaces.
        let kept_designs =
            designs.iter().flatten().filter(|design| is_ordered && design.base.kd_tree.is_none());
        let least_kept_ns =
            kept_designs.map(|design| designer.sum_nanoseconds(&design.work)).fold(f64::INFINITY, f64::min);
        let is_justified = |design: &Design| {
            design.base.kd_tree.is_none()
                || designer.sum_nanoseconds(&design.work) <= (1.0 - MIN_REPLACEMENT_SAVING) * least_kept_ns
        };
        let best_design = designs
            .into_iter()
            .flatten()
            .filter(is_justified)
            .min_by(|left, right| designer.compute_score(left).total_cmp(&designer.compute_score(right)));
        Ok(best_design.map(|design| {
            let change = self.create_change(&design, existing_indexes);
            Recommendation {
                precedes_recent_rows: self.scope.age == Age::Old,
                ..create_recommendation(change, &design, &designer, &replay.best_work, paying_counts)
            }
        }))
    }

    fn replay_queries(
        &self,
        blocks: &[Arc<BlockDescriptor>],
        queries: &[Query],
        matches: &[Matches],
        key_spreads: &KeySpreads,
    ) -> Result<Replay> {
        let Self { view, cache, thread_count, .. } = *self;
        Replayer { view, cache, thread_count, queries, matches, key_spreads }.replay_queries(blocks)
    }

    /// Returns whether most rows are in one run that has been reordered. A merge in arrival order makes a run too.
    fn is_ordered(&self) -> Result<bool> {
        let Some(block) = self.scope.dominant_run.first() else { return Ok(false) };
        let reader = self.cache.open_data_block(self.view.store, block)?;
        let Some(statistics) = reader.get_zone_statistics(ColumnId::ROW_ID)? else { return Ok(false) };
        let is_scattered = |zone: &usize| match statistics.get_zone(*zone) {
            ColumnStatistics { min: Some(Value::Int(min)), max: Some(Value::Int(max)), .. } => {
                max.abs_diff(min) > 2 * reader.get_zone_rows(*zone).len() as u64
            }
            _ => false,
        };
        Ok(2 * (0..reader.get_zone_count()).filter(is_scattered).count() > reader.get_zone_count())
    }

    /// A query's fixed cost is divided among the table's containers, as its savings are. The open one has at
    /// least an equal part, however small it still is.
    fn sum_fixed_nanoseconds(&self, queries: &[Query], matches: &[Matches]) -> f64 {
        let byte_share = self.space.container.data_bytes as f64 / self.space.table.data_bytes.max(1) as f64;
        let query_ns = QUERY_NS * byte_share.max(1.0 / self.space.container_count.max(1) as f64);
        let price_query = |(query, matches): (&Query, &Matches)| {
            query.weight * (query_ns + OUTPUT_VALUE_NS * matches.row_count * query.shape.columns.len() as f64)
        };
        queries.iter().zip(matches).filter(|(query, _)| !query.sets.is_empty()).map(price_query).sum()
    }

    /// Returns the space for the indexes of the blocks, once those take `data_bytes`.
    ///
    /// Indexes that exceed the budget already, as those added by hand may, keep their space.
    fn compute_index_budget(
        &self,
        data_bytes: f64,
        existing: &[IndexOption],
        new_indexes: &[IndexOption],
    ) -> f64 {
        let secondary_indexes =
            new_indexes.iter().filter(|index| index.definition.get_secondary_key().is_some());
        let secondary_share =
            secondary_indexes.map(|index| index.byte_count / data_bytes).reduce(f64::min).unwrap_or(0.0);
        let share =
            self.space.allot_share(self.advisor.options.max_index_share, secondary_share, self.advisor.heat);
        let existing_bytes = sum_existing_bytes(existing);
        let other_bytes = self.space.container.index_bytes as f64 - existing_bytes;
        let container_bytes =
            self.space.container.data_bytes as f64 + data_bytes - count_bytes(&self.scope.blocks);
        let max_bytes = match self.scope.age {
            Age::Any => data_bytes,
            Age::Recent => data_bytes.max(MAX_RECENT_BUDGET_SHARE * container_bytes),
            Age::Old => container_bytes,
        };
        (share * container_bytes - other_bytes).min(share * max_bytes).max(existing_bytes) + 1.0
    }

    /// Returns the reason if the blocks may not be rewritten now.
    fn check_write_budget(&self) -> Option<String> {
        let replaced_bytes = self.advisor.context.replaced_bytes;
        let data_bytes = self.space.container.data_bytes;
        (replaced_bytes as f64 + count_bytes(&self.scope.blocks) > WRITE_BUDGET * data_bytes as f64).then(|| {
            format!(
                "the write budget is used: {replaced_bytes} bytes were replaced within the version retention, and \
                 the limit is {WRITE_BUDGET} times the container's {data_bytes} bytes of data"
            )
        })
    }

    /// An `existing` index that the design does not need stays, unless its key is served or its space is needed.
    fn create_change(&self, design: &Design, existing: &[IndexOption]) -> LayoutChange {
        let mut change = LayoutChange {
            blocks: self.scope.blocks.iter().map(|block| block.id).collect(),
            kd_tree: design.base.kd_tree.clone(),
            indexes: design.indexes.iter().map(|index| index.definition.clone()).collect(),
            index_styles: design
                .indexes
                .iter()
                .map(|index| (index.definition.clone(), index.style.as_ref().clone()))
                .collect(),
            max_index_share: Some(
                design.base.index_budget_bytes / INDEX_BUDGET_MARGIN / design.base.data_bytes,
            ),
            dropped_indexes: Vec::new(),
        };
        let mut free_bytes = design.base.index_budget_bytes - design.sum_index_bytes();
        for index in
            existing.iter().filter(|index| design.indexes.iter().all(|it| it.definition != index.definition))
        {
            let is_served = index.get_key().is_some_and(|key| {
                design.base.kd_tree.as_ref().is_some_and(|kd_tree| kd_tree.columns.contains(&key))
            }) || design.indexes.iter().any(|other| other.get_key() == index.get_key());
            if !index.covers_most_rows() && design.base.kd_tree.is_none() {
                continue;
            }
            if is_served || !index.covers_most_rows() || index.byte_count > free_bytes {
                change.dropped_indexes.push(index.definition.clone());
            } else {
                free_bytes -= index.byte_count;
                change.indexes.push(index.definition.clone());
            }
        }
        change
    }
}

/// Returns the CPU time of rewriting the whole container.
pub(crate) fn estimate_rewrite_time(view: &ContainerView, space: IndexSpace) -> Duration {
    let row_count = view.manifest.row_count as f64;
    let byte_count = space.container.data_bytes as f64;
    Duration::from_nanos(estimate_write_cost(row_count, view.schema.columns.len() + 1, byte_count) as u64)
}

fn sum_existing_bytes(indexes: &[IndexOption]) -> f64 {
    indexes.iter().map(|index| index.byte_count * (1.0 - index.missing_share)).sum()
}

/// Returns the options that keep the current order: the existing indexes by their coverage, then the others.
fn list_kept_indexes(replay: &Replay, new_indexes: &[IndexOption], row_count: f64) -> Vec<IndexOption> {
    let convert_index = |(definition, index)| {
        let existing = IndexOption::from_existing(definition, index, row_count);
        let new_index = new_indexes
            .iter()
            .find(|new| new.definition == existing.definition && existing.missing_share > 0.0);
        new_index.map_or_else(|| existing.clone(), |new| new.to_completion(&existing))
    };
    let others = new_indexes.iter().filter(|index| !replay.indexes.contains_key(&index.definition)).cloned();
    let mut options: Vec<_> = replay.indexes.iter().map(convert_index).collect();
    options.sort_by(|left, right| left.missing_share.total_cmp(&right.missing_share));
    options.extend(others);
    options
}

/// A saving counts for the queries that have read the blocks as they are, and a loss for all that are remembered.
fn create_recommendation(
    change: LayoutChange,
    design: &Design,
    designer: &Designer,
    current: &[Work],
    paying_counts: &[f64],
) -> Recommendation {
    let mut saved_ns = 0.0;
    let mut query_count = 0.0;
    let mut rows_scanned = (0.0, 0.0);
    let mut class_sums: BTreeMap<_, (f64, f64)> = BTreeMap::new();
    for (position, query) in designer.queries.iter().enumerate() {
        let (before, after) = (current[position], design.work[position]);
        let saving = before.nanoseconds - after.nanoseconds;
        saved_ns += saving * if saving > 0.0 { paying_counts[position] } else { query.count };
        let (class_saving, class_count) = class_sums.entry(query.list_tested_columns()).or_default();
        *class_saving += saving * query.count;
        *class_count += query.count;
        if !query.sets.is_empty() {
            query_count += query.count;
            rows_scanned = (
                rows_scanned.0 + query.count * before.rows_scanned,
                rows_scanned.1 + query.count * after.rows_scanned,
            );
        }
    }
    Recommendation {
        reason: Reason::ScanTime,
        precedes_recent_rows: false,
        change,
        row_count: designer.row_count as u64,
        query_count,
        rows_scanned: (rows_scanned.0 / query_count, rows_scanned.1 / query_count),
        saved_seconds: saved_ns / 1e9,
        cost_seconds: design.write_ns / 1e9,
        class_savings: class_sums
            .into_iter()
            .map(|(columns, (saving, count))| (columns, saving / count.max(f64::MIN_POSITIVE)))
            .collect(),
    }
}
