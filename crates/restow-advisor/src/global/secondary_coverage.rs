//! Decides how far back the secondary copies of the indexes for ranges reach, so that all copies fit the space budget.
//!
//! The primary copy of each partition keeps every container of its index. So while its node is up, shorter secondary
//! copies send no query to the containers. journal/partial-coverage.md compares the alternatives.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use restow_types::table::{GlobalIndexChange, TableSnapshot};
use restow_types::{ContainerId, CopyReport, GlobalIndex, PartitionId};

use super::{BalancePlan, ClusterReport, IndexDemand, count_covered_rows, find_first_container};

/// Each change rewrites a segment of every secondary copy. So it leaves room for their number to grow by the first
/// factor, and to the second for each partition.
const DEMAND_GROWTH_FACTOR: f64 = 1.15;
const MIN_RESERVED_COPY_COUNT: f64 = 1.5;
/// A smaller change is not worth that.
const MIN_REDUCTION_FACTOR: f64 = 1.1;
const MIN_EXTENSION_FACTOR: f64 = 1.3;
/// Free space is used only this long after a change, since the load that needed it may return.
const EXTENSION_DELAY: Duration = Duration::from_mins(10);
/// Secondary copies answer all but this share of an index's load, or else they would be of little use in a failure.
const MAX_PRIMARY_ONLY_SHARE: f64 = 0.25;
/// The older rows of a hot partition may give its primary the load of this many copies.
const MAX_PRIMARY_ONLY_COPY_LOADS: f64 = 1.5;
/// Secondary copies are extended, whatever the space, once their queries exceed the limits by this factor.
const OVERLOAD_FACTOR: f64 = 2.0;

#[derive(Default)]
pub struct SecondaryCoveragePlanner {
    change_time: Option<Instant>,
}

/// Returns the rows of a secondary copy of `index` relative to those of its primary.
pub fn compute_secondary_share(table: &TableSnapshot, index: &GlobalIndex) -> f64 {
    let count_rows =
        |is_primary| count_covered_rows(table, &index.list_excluded_rows(is_primary)).max(1) as f64;
    index.primary_only_rows.as_ref().map_or(1.0, |_| count_rows(false) / count_rows(true))
}

/// The same for a secondary copy that would leave out the sealed containers before `first_container`.
fn compute_share_from(table: &TableSnapshot, index: &GlobalIndex, first_container: ContainerId) -> f64 {
    let entries = table.containers.iter();
    let kept = entries.filter(|entry| entry.definition.id >= first_container || !entry.publication.is_sealed);
    let row_count: u64 = kept.map(|entry| entry.publication.statistics.row_count).sum();
    (row_count.max(1) as f64 / count_covered_rows(table, &index.excluded_row_ids).max(1) as f64).min(1.0)
}

/// Returns the newest container before which at most `share` of the load of `copies` reads, if they have had queries.
fn find_load_quantile<'a>(copies: impl Iterator<Item = &'a CopyReport>, share: f64) -> Option<ContainerId> {
    let mut examples = Vec::from_iter(copies.flat_map(|copy| {
        let load = copy.sustained_load / copy.first_containers.len() as f64;
        copy.first_containers.iter().map(move |container| (*container, load))
    }));
    examples.sort_by_key(|(container, _)| *container);
    let mut remaining_load = share * examples.iter().map(|(_, load)| load).sum::<f64>();
    let mut older = examples.into_iter().skip_while(|(_, load)| {
        remaining_load -= load;
        remaining_load > 0.0
    });
    older.next().map(|(container, _)| container)
}

/// Returns the container from which on the queries of `index` need secondary copies, with limits `factor` times the usual.
fn find_needed_container(
    index: &GlobalIndex,
    demand: &IndexDemand,
    copies: &HashMap<PartitionId, Vec<&CopyReport>>,
    factor: f64,
) -> Option<ContainerId> {
    let iter_copies = |partition: PartitionId| copies.get(&partition).into_iter().flatten().copied();
    let all_copies = index.partitions.iter().flat_map(|partition| iter_copies(partition.id));
    let container = find_load_quantile(all_copies, factor * MAX_PRIMARY_ONLY_SHARE)?;
    let hot_containers = demand.hot_copy_counts.iter().filter_map(|(partition, copy_count)| {
        find_load_quantile(iter_copies(*partition), factor * MAX_PRIMARY_ONLY_COPY_LOADS / *copy_count as f64)
    });
    Some(hot_containers.fold(container, ContainerId::min))
}

impl SecondaryCoveragePlanner {
    /// `max_bytes` is the space for all copies of the readable indexes.
    pub fn plan_changes(
        &mut self,
        table: &TableSnapshot,
        reports: &ClusterReport,
        plan: &BalancePlan,
        max_bytes: f64,
        now: Instant,
    ) -> Vec<GlobalIndexChange> {
        let all_indexes = &table.global_indexes.indexes;
        let mut indexes = Vec::new();
        let mut available_bytes = max_bytes;
        let mut used_bytes = 0.0;
        let mut reserved_bytes = 0.0;
        for (index, demand) in all_indexes.iter().filter_map(|it| Some((it, plan.demands.get(&it.id)?))) {
            let primary_bytes = demand.primary_bytes as f64;
            let secondary_bytes = demand.secondary_bytes as f64;
            let share = compute_secondary_share(table, index);
            available_bytes -= primary_bytes;
            // Organizers give only the indexes for ranges an order.
            if index.definition.order.is_some() {
                used_bytes += share * secondary_bytes;
                reserved_bytes +=
                    (DEMAND_GROWTH_FACTOR * secondary_bytes).max(MIN_RESERVED_COPY_COUNT * primary_bytes);
                indexes.push((index, demand, share));
            } else {
                available_bytes -= share * secondary_bytes;
            }
        }
        let is_short_of_space = used_bytes > available_bytes;
        indexes.retain(|(index, ..)| is_short_of_space || index.primary_only_rows.is_some());
        let fitting_share = (available_bytes / reserved_bytes.max(1.0)).max(0.0);
        let may_use_space = self.change_time.is_none_or(|time| now >= time + EXTENSION_DELAY);
        let mut copies: HashMap<_, Vec<_>> = HashMap::new();
        for copy in reports.values().flatten().flat_map(|report| &report.copies) {
            copies.entry(copy.partition).or_default().push(copy);
        }
        let plan_change = |(index, demand, share): (&GlobalIndex, &IndexDemand, f64)| {
            let row_count = count_covered_rows(table, &index.excluded_row_ids) as f64;
            let first_container = match fitting_share >= 1.0 {
                true => ContainerId(0),
                false => find_first_container(table, fitting_share * row_count)
                    .min(find_needed_container(index, demand, &copies, 1.0)?),
            };
            let new_share = compute_share_from(table, index, first_container);
            let is_overloaded = find_needed_container(index, demand, &copies, OVERLOAD_FACTOR)
                .is_some_and(|container| compute_share_from(table, index, container) > share);
            let has_space = fitting_share >= (MIN_EXTENSION_FACTOR * share).min(1.0);
            let is_due = match new_share > share {
                true => is_overloaded || (has_space && may_use_space),
                false => is_short_of_space && MIN_REDUCTION_FACTOR * new_share < share,
            };
            let has_outdated_bounds =
                index.primary_only_rows.as_ref().is_some_and(|rows| rows.lineage != table.lineage);
            (is_due || has_outdated_bounds)
                .then_some(GlobalIndexChange::SetSecondaryCoverage { index: index.id, first_container })
        };
        let changes = Vec::from_iter(indexes.into_iter().filter_map(plan_change));
        // The size of an index in its first build is an estimate, which the change after it corrects at once.
        if !changes.is_empty() && all_indexes.iter().all(GlobalIndex::is_readable) {
            self.change_time = Some(now);
        }
        changes
    }
}
