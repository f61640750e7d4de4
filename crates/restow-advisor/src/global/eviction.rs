//! Chooses the indexes that give their space to one that gains more.

use std::collections::{HashMap, HashSet};

use restow_types::table::TableSnapshot;
use restow_types::{GlobalIndex, GlobalIndexId};

use super::{CALL_SECONDS, ClusterReport};
use crate::summary::MEAN_LIFETIME_SECONDS;

/// The CPU time of testing one row of a container.
const SCAN_SECONDS_PER_ROW: f64 = 1e-9;
/// A new index must have saved this many times as much as those that it replaces, which then cannot earn the space back.
const MIN_GAIN_FACTOR: f64 = 4.0;

#[derive(Clone, Copy, Debug)]
pub struct IndexValue {
    pub id: GlobalIndexId,
    /// Of one copy.
    pub byte_count: f64,
    pub saved_seconds: f64,
}

/// Returns the decayed sum that the queries of `index` would reach on the containers, as those of a class without an
/// index do. Each is taken to read from its oldest container to the newest, which favors the existing index.
///
/// Returns `None` unless a copy of each partition has reported a rate.
pub fn estimate_saved_seconds(
    table: &TableSnapshot,
    index: &GlobalIndex,
    reports: &ClusterReport,
) -> Option<f64> {
    let mut seconds_from = HashMap::new();
    let mut row_count = 0;
    for (position, entry) in table.containers.iter().rev().enumerate() {
        row_count += entry.publication.statistics.row_count;
        let call_count = reports.len().min(position + 1);
        seconds_from.insert(
            entry.definition.id,
            call_count as f64 * CALL_SECONDS + row_count as f64 * SCAN_SECONDS_PER_ROW,
        );
    }
    let max_seconds = seconds_from.values().copied().fold(0.0, f64::max);
    let partitions = HashSet::<_>::from_iter(index.partitions.iter().map(|partition| partition.id));
    let copies = reports.values().flatten().flat_map(|report| &report.copies);
    // For each partition: the load of its copies that have a rate, and their number.
    let mut sums: HashMap<_, (f64, f64)> = HashMap::new();
    for copy in copies.filter(|copy| partitions.contains(&copy.partition)) {
        let Some(rate) = copy.query_rate else { continue };
        let examples =
            copy.first_containers.iter().map(|id| seconds_from.get(id).copied().unwrap_or(max_seconds));
        let sum = sums.entry(copy.partition).or_default();
        *sum =
            (sum.0 + rate * examples.sum::<f64>() / copy.first_containers.len().max(1) as f64, sum.1 + 1.0);
    }
    let loads = index.partitions.iter().map(|partition| {
        sums.get(&partition.id).map(|(load, copy_count)| load / copy_count * partition.nodes.len() as f64)
    });
    Some(loads.sum::<Option<f64>>()? * MEAN_LIFETIME_SECONDS)
}

/// Returns the indexes to drop for a new one that has saved `saved_seconds`: none if it fits, and otherwise those that
/// save the least for each byte. `is_fitting` takes the number and the bytes of the dropped indexes.
pub fn choose_evictions(
    indexes: &[IndexValue],
    saved_seconds: f64,
    is_fitting: impl Fn(usize, f64) -> bool,
) -> Option<Vec<IndexValue>> {
    let fits_without =
        |dropped: &[IndexValue]| is_fitting(dropped.len(), dropped.iter().map(|it| it.byte_count).sum());
    let mut indexes = indexes.to_vec();
    let get_density = |index: &IndexValue| index.saved_seconds / index.byte_count.max(1.0);
    indexes.sort_by(|left, right| get_density(left).total_cmp(&get_density(right)));
    let count = (0..=indexes.len()).find(|count| fits_without(&indexes[..*count]))?;
    indexes.truncate(count);
    // A large index can make the earlier ones unnecessary.
    for position in (0..count).rev() {
        let index = indexes.remove(position);
        if !fits_without(&indexes) {
            indexes.insert(position, index);
        }
    }
    let lost_seconds: f64 = indexes.iter().map(|index| index.saved_seconds).sum();
    (MIN_GAIN_FACTOR * lost_seconds <= saved_seconds).then_some(indexes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_index_that_gains_much_more_takes_the_space_of_the_least_useful_ones() {
        let indexes =
            [(0, 50.0, 1000.0), (1, 10.0, 1.0), (2, 40.0, 20.0)].map(|(id, byte_count, saved_seconds)| {
                IndexValue { id: GlobalIndexId(id), byte_count, saved_seconds }
            });
        let choose_ids = |saved_seconds, needed_bytes| {
            let dropped =
                choose_evictions(&indexes, saved_seconds, |_, byte_count| byte_count >= needed_bytes)?;
            Some(Vec::from_iter(dropped.iter().map(|index| index.id.0)))
        };
        assert_eq!(choose_ids(0.0, 0.0), Some(vec![]));
        assert_eq!(choose_ids(100.0, 5.0), Some(vec![1]));
        assert_eq!(choose_ids(100.0, 30.0), Some(vec![2]));
        assert_eq!(choose_ids(100.0, 45.0), Some(vec![1, 2]));
        assert_eq!(choose_ids(50.0, 45.0), None);
        assert_eq!(choose_ids(100.0, 60.0), None);
        assert_eq!(choose_ids(1e9, 101.0), None);
    }
}
