//! Plans the global indexes that recorded queries have earned, and the containers that each covers.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use restow_advisor::global::{
    BalancePlan, ClusterReport, FILLED_BUDGET_SHARE, IndexCandidate, IndexDesign, IndexValue, MIN_COPY_COUNT,
    SecondaryCoveragePlanner, choose_evictions, choose_extension, design_index, estimate_saved_seconds,
    find_first_container, list_candidates, order_by_copy_count, place_index, sum_classes,
};
use restow_types::table::{GlobalIndexChange, MAX_GLOBAL_INDEX_COUNT};
use restow_types::{
    ColumnId, ContainerId, ErrorKind, GlobalIndex, GlobalIndexDefinition, GlobalIndexId, Result,
};

use super::changes::list_target_nodes;
use super::space::{compute_copy_budget, compute_covered_share, compute_first_copy_budget, estimate_bytes};
use crate::{AdvisorOptions, Client, TableSnapshot};

/// Each reads a sample of the table, all at the same time.
const MAX_DESIGNS_PER_REVIEW: usize = 3;

/// The least and the greatest share of its rows that an index keeps when it gives up containers.
const MIN_KEPT_SHARE: f64 = 0.5;
const MAX_KEPT_SHARE: f64 = 0.98;
/// Nodes need a while to delete those, and report the earlier size until then.
const REDUCTION_INTERVAL: Duration = Duration::from_mins(10);
/// By then the table may have more space, or an index that is no longer worth its own.
const REJECTION_PERIOD: Duration = Duration::from_mins(10);

#[derive(Default)]
pub(super) struct CreationPlanner {
    reduction_time: Option<Instant>,
    secondary_coverage: SecondaryCoveragePlanner,
    /// The CPU seconds that a class had used when no index was found for it. It is tried again at twice as many, or later.
    rejected_classes: HashMap<Vec<ColumnId>, (f64, Instant)>,
}

/// The bytes of one copy of the table's indexes, and their limits.
struct IndexSpace {
    used_bytes: f64,
    /// Those of the second copies that the indexes need.
    second_copy_bytes: f64,
    /// A first copy may take the space of container indexes, and of other indexes' further copies.
    first_copy_budget: f64,
    copy_budget: f64,
}

impl IndexSpace {
    /// Returns the bytes of further rows that an index may take, if they are to have second copies too.
    fn get_duplicable_bytes(&self, definition: &GlobalIndexDefinition) -> f64 {
        let free_bytes = FILLED_BUDGET_SHARE * self.copy_budget - self.used_bytes - self.second_copy_bytes;
        free_bytes / (1.0 + get_second_copy_share(definition))
    }

    fn add_bytes(&mut self, definition: &GlobalIndexDefinition, byte_count: f64) {
        self.used_bytes += byte_count;
        self.second_copy_bytes += get_second_copy_share(definition) * byte_count;
    }
}

/// Returns the size of a second copy relative to the first. One for ranges needs only the rows that most queries read.
fn get_second_copy_share(definition: &GlobalIndexDefinition) -> f64 {
    if definition.order.is_some() { 1.0 / 3.0 } else { 1.0 }
}

impl CreationPlanner {
    pub fn count_rejected_classes(&self) -> usize {
        self.rejected_classes.len()
    }

    /// The changes must be the first of their request, since they name the ids that new indexes will get.
    pub async fn plan_changes(
        &mut self,
        client: &Client,
        snapshot: &TableSnapshot,
        reports: &ClusterReport,
        plan: &BalancePlan,
        options: &AdvisorOptions,
    ) -> Result<Vec<GlobalIndexChange>> {
        let indexes = &snapshot.global_indexes;
        let classes = sum_classes(reports.values().flatten().flat_map(|report| &report.classes));
        let measure_bytes = |index: &GlobalIndex| match plan.demands.get(&index.id) {
            Some(demand) => demand.primary_bytes as f64,
            None => estimate_bytes(snapshot, &index.definition) * compute_covered_share(snapshot, index),
        };
        let mut space = IndexSpace {
            used_bytes: 0.0,
            second_copy_bytes: 0.0,
            first_copy_budget: compute_first_copy_budget(snapshot, options.max_index_share),
            copy_budget: compute_copy_budget(snapshot, options.max_index_share),
        };
        indexes.indexes.iter().for_each(|index| space.add_bytes(&index.definition, measure_bytes(index)));
        let mut candidates = list_candidates(&classes, snapshot, reports.len(), options.recurrence);
        candidates.retain(|IndexCandidate { class, .. }| {
            self.rejected_classes.get(&class.tested_columns).is_none_or(|(cpu_seconds, time)| {
                class.cpu_seconds >= 2.0 * cpu_seconds || time.elapsed() >= REJECTION_PERIOD
            })
        });
        candidates.truncate(MAX_DESIGNS_PER_REVIEW);
        if !candidates.is_empty() {
            return self.plan_creations(client, snapshot, reports, candidates, space, measure_bytes).await;
        }
        if self.reduction_time.is_none_or(|time| time.elapsed() >= REDUCTION_INTERVAL)
            && let Some(change) = plan_reduction(snapshot, reports, &space, measure_bytes)
        {
            self.reduction_time = Some(Instant::now());
            return Ok(vec![change]);
        }
        let unbuilt_bytes: f64 =
            indexes.indexes.iter().filter(|it| !it.is_readable()).map(measure_bytes).sum();
        let max_bytes = FILLED_BUDGET_SHARE * space.copy_budget - MIN_COPY_COUNT as f64 * unbuilt_bytes;
        let mut changes =
            self.secondary_coverage.plan_changes(snapshot, reports, plan, max_bytes, Instant::now());
        for index in indexes.indexes.iter().filter(|it| it.is_readable() && !it.excluded_row_ids.is_empty()) {
            let row_count = compute_covered_share(snapshot, index) * snapshot.get_row_count() as f64;
            let max_row_count = row_count
                * (1.0 + space.get_duplicable_bytes(&index.definition) / measure_bytes(index).max(1.0));
            let extension =
                choose_extension(&classes, snapshot, index, reports.len(), options.recurrence, max_row_count);
            if let Some(first_container) = extension {
                changes.push(GlobalIndexChange::SetCoverage { index: index.id, first_container });
                // It at most doubles.
                space.add_bytes(&index.definition, measure_bytes(index));
            }
        }
        Ok(changes)
    }

    async fn plan_creations(
        &mut self,
        client: &Client,
        snapshot: &TableSnapshot,
        reports: &ClusterReport,
        candidates: Vec<IndexCandidate>,
        mut space: IndexSpace,
        measure_bytes: impl Fn(&GlobalIndex) -> f64,
    ) -> Result<Vec<GlobalIndexChange>> {
        let indexes = &snapshot.global_indexes;
        let mut nodes = list_target_nodes(reports)?;
        order_by_copy_count(&mut nodes, indexes);
        let node_count = nodes.len();
        let designs =
            candidates.iter().map(|candidate| design_candidate(client, snapshot, candidate, node_count));
        let designs = try_join_all(Vec::from_iter(designs)).await?;
        let mut changes = Vec::new();
        let mut created_axes = Vec::new();
        let mut next_id = indexes.id_count;
        let mut index_count = indexes.indexes.len();
        let mut evictable = Vec::from_iter(indexes.indexes.iter().filter_map(|index| {
            let saved_seconds =
                estimate_saved_seconds(snapshot, index, reports).filter(|_| index.is_readable())?;
            Some((index, IndexValue { id: index.id, byte_count: measure_bytes(index), saved_seconds }))
        }));
        for (candidate, design) in candidates.into_iter().zip(designs) {
            // The next review designs an index that also serves the queries of the first with these axes.
            if design.as_ref().is_some_and(|design| created_axes.contains(&design.definition.axes)) {
                continue;
            }
            let choose_coverage = |design: IndexDesign| {
                let replaced =
                    indexes.indexes.iter().filter(|it| it.definition.axes == design.definition.axes);
                let freed_bytes: f64 = replaced.clone().map(&measure_bytes).sum();
                // An index with the same keys shows how well their order compresses.
                let estimate_index = |it: &GlobalIndex| {
                    estimate_bytes(snapshot, &it.definition) * compute_covered_share(snapshot, it)
                };
                let estimated_bytes: f64 = replaced.map(estimate_index).sum();
                let size_factor = if estimated_bytes > 0.0 { freed_bytes / estimated_bytes } else { 1.0 };
                let byte_count = estimate_bytes(snapshot, &design.definition) * size_factor.min(1.0);
                let fit_index = |evicted_bytes: f64| {
                    let max_share =
                        (space.first_copy_budget - space.used_bytes + freed_bytes + evicted_bytes)
                            / byte_count;
                    let duplicated_share =
                        (space.get_duplicable_bytes(&design.definition) + evicted_bytes) / byte_count;
                    let first_container = candidate.choose_first_container(
                        snapshot,
                        node_count,
                        max_share,
                        duplicated_share,
                    )?;
                    let added_bytes = match first_container {
                        ContainerId(0) => byte_count - freed_bytes,
                        _ => duplicated_share.min(1.0) * byte_count,
                    };
                    Some((first_container, added_bytes - evicted_bytes))
                };
                let others =
                    evictable.iter().filter(|(index, _)| index.definition.axes != design.definition.axes);
                let others = Vec::from_iter(others.map(|(_, value)| *value));
                let evicted = choose_evictions(&others, candidate.saved_seconds, |count, byte_count| {
                    index_count - count < MAX_GLOBAL_INDEX_COUNT && fit_index(byte_count).is_some()
                })?;
                let (first_container, added_bytes) = fit_index(evicted.iter().map(|it| it.byte_count).sum())?;
                Some((design, first_container, added_bytes, evicted))
            };
            let Some((design, first_container, added_bytes, evicted)) = design.and_then(choose_coverage)
            else {
                let class = candidate.class;
                self.rejected_classes.insert(class.tested_columns, (class.cpu_seconds, Instant::now()));
                continue;
            };
            changes.extend(evicted.iter().map(|value| GlobalIndexChange::Drop { index: value.id }));
            evictable.retain(|(index, _)| {
                index.definition.axes != design.definition.axes
                    && evicted.iter().all(|value| value.id != index.id)
            });
            index_count = index_count + 1 - evicted.len();
            space.add_bytes(&design.definition, added_bytes);
            created_axes.push(design.definition.axes.clone());
            let index = GlobalIndexId(next_id);
            next_id += 1 + design.count_partitions() as u64;
            changes.push(place_index(design, &mut nodes));
            changes.extend(
                (first_container > ContainerId(0))
                    .then_some(GlobalIndexChange::SetCoverage { index, first_container }),
            );
        }
        Ok(changes)
    }
}

/// Makes room for second copies by giving up the oldest containers of an index for ranges, as far as no
/// query reads them. It gives up others too if even the first copies do not fit.
fn plan_reduction(
    snapshot: &TableSnapshot,
    reports: &ClusterReport,
    space: &IndexSpace,
    measure_bytes: impl Fn(&GlobalIndex) -> f64,
) -> Option<GlobalIndexChange> {
    let copies = reports.values().flatten().flat_map(|report| &report.copies);
    let mut oldest_uses = HashMap::new();
    for copy in copies.filter(|copy| copy.is_built) {
        let oldest = oldest_uses.entry(copy.partition).or_insert(ContainerId::MAX);
        *oldest = copy.oldest_used_container.unwrap_or(ContainerId::MAX).min(*oldest);
    }
    let reduce_index = |index: &GlobalIndex| {
        let row_count = compute_covered_share(snapshot, index) * snapshot.get_row_count() as f64;
        let find_container = |excess_bytes: f64| {
            let share = (1.0 - excess_bytes / measure_bytes(index).max(1.0)).max(MIN_KEPT_SHARE);
            (share < MAX_KEPT_SHARE).then(|| find_first_container(snapshot, share * row_count))
        };
        let uses = index.partitions.iter().map(|it| oldest_uses.get(&it.id).copied().unwrap_or_default());
        let cold_end = find_container(-space.get_duplicable_bytes(&index.definition)).min(uses.min());
        let first_container = cold_end.max(find_container(space.used_bytes - space.first_copy_budget))?;
        let entries = snapshot.containers.iter().filter(|entry| entry.definition.id >= first_container);
        let kept_count: u64 = entries.map(|entry| entry.publication.statistics.row_count).sum();
        ((kept_count as f64) < MAX_KEPT_SHARE * row_count)
            .then_some(GlobalIndexChange::SetCoverage { index: index.id, first_container })
    };
    // Organizers give only the indexes for ranges an order.
    let indexes = snapshot.global_indexes.indexes.iter();
    indexes.filter(|index| index.is_readable() && index.definition.order.is_some()).find_map(reduce_index)
}

async fn design_candidate(
    client: &Client,
    snapshot: &TableSnapshot,
    IndexCandidate { class, .. }: &IndexCandidate,
    node_count: usize,
) -> Result<Option<IndexDesign>> {
    let indexes = &snapshot.global_indexes;
    match client.sample_table(snapshot, &class.tested_columns).await {
        Ok(sample) => {
            design_index(class, &sample, indexes, snapshot.get_row_count(), node_count, &mut rand::rng())
        }
        // The values of `tested_columns` exceed the size limit of a sample, so they cannot be keys.
        Err(error) if error.kind == ErrorKind::InvalidInput => Ok(None),
        Err(error) => Err(error),
    }
}
