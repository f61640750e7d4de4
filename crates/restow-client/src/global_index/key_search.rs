//! Narrows the containers that a lookup reads while its partition is being built, by a pass that all such lookups share.

use std::ops::Bound;

use restow_protocol::FailoverPolicy;
use restow_protocol::messages::global_index::{FindKeyContainers, MAX_SEARCHED_KEY_BYTES, MAX_SEARCHED_KEYS};
use restow_scan::CompiledScan;
use restow_types::{GlobalIndex, Result, RowIdSet, Value, measure_serialized};

use crate::{Client, TableSnapshot};

/// A scan of fewer containers makes few calls, and would read most of them again.
const MIN_SEARCHED_CONTAINER_COUNT: usize = 16;

/// Returns the values to which `scan` limits the only axis of `index`, if they are few.
pub(crate) fn list_keys(index: &GlobalIndex, scan: &CompiledScan) -> Option<Vec<Value>> {
    let [axis] = index.definition.axes[..] else { return None };
    let ranges = scan.find_column_ranges(axis.column).filter(|ranges| ranges.len() <= MAX_SEARCHED_KEYS)?;
    let keys = ranges.iter().map(|range| match range {
        (Bound::Included(start), Bound::Included(end)) if start == end => Some(start.clone()),
        _ => None,
    });
    keys.collect::<Option<Vec<_>>>().filter(|keys| measure_serialized(keys) <= MAX_SEARCHED_KEY_BYTES)
}

impl Client {
    /// Returns those of the whole containers `row_ids` that have no row with the keys of `scan`, as far as a shared pass
    /// finds them. It fails only at the deadline.
    pub(crate) async fn find_containers_without_keys(
        &self,
        snapshot: &TableSnapshot,
        scan: &CompiledScan,
        row_ids: &RowIdSet,
    ) -> Result<RowIdSet> {
        let mut indexes = snapshot.global_indexes.indexes.iter();
        let Some((index, keys)) = indexes.find_map(|index| Some((index, list_keys(index, scan)?))) else {
            return Ok(RowIdSet::default());
        };
        let entries = Vec::from_iter(snapshot.containers.iter().filter(|entry| {
            entry.publication.is_sealed && row_ids.contains_row(entry.definition.id.get_first_row_id() as u64)
        }));
        let mut nodes = index.partitions.iter().map(|partition| partition.get_primary_node());
        let node = nodes.find(|node| !self.get_pool().is_suspected(*node));
        let Some(node) = node.filter(|_| entries.len() >= MIN_SEARCHED_CONTAINER_COUNT) else {
            return Ok(RowIdSet::default());
        };
        let request = FindKeyContainers {
            table: snapshot.id,
            lineage: snapshot.lineage,
            index: index.id,
            keys,
            row_ids: RowIdSet::for_containers(entries.iter().map(|entry| entry.definition.id)),
            row_count: entries.iter().map(|entry| entry.publication.statistics.row_count).sum(),
        };
        let search = async {
            let nodes = [node];
            self.get_pool().discover_nodes(&nodes).await;
            let policy = FailoverPolicy { fails_if_unresponsive: true, ..FailoverPolicy::default() };
            let result = self.get_pool().call_any_node(&nodes, policy, &request).await;
            Ok(result.map(|((possible, _), _)| request.row_ids.to_difference(&possible)).unwrap_or_default())
        };
        self.run_until_deadline(search).await
    }
}
