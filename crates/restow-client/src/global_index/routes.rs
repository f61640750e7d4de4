//! What a client needs to send a query to partitions. It may be stale: the node that answers checks it.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::RwLock;
use restow_partition::{compute_region, may_overlap_cell};
use restow_scan::CompiledScan;
use restow_types::table::TableSnapshot;
use restow_types::{
    ColumnId, ContainerId, GlobalIndex, GlobalIndexes, Lineage, Partition, RowIdSet, TableId, TableSchema,
    TableVersion,
};

/// Unless a request fails, a client takes newer indexes at most this often, since each change would reach every client.
const REFRESH_INTERVAL: Duration = Duration::from_secs(3);
/// A range query that overlaps more partitions than this, and more than a quarter of all, reads the containers.
const ALWAYS_ROUTED_PARTITION_COUNT: usize = 4;

#[derive(Clone)]
pub(crate) struct TableRoutes {
    pub table: TableId,
    pub lineage: Lineage,
    pub schema: Arc<TableSchema>,
    pub schema_version: TableVersion,
    pub name_version: TableVersion,
    pub indexes: Arc<GlobalIndexes>,
    pub update_time: Instant,
}

impl TableRoutes {
    pub fn from_snapshot(snapshot: &TableSnapshot) -> Self {
        Self {
            table: snapshot.id,
            lineage: snapshot.lineage,
            schema: snapshot.schema.clone(),
            schema_version: snapshot.schema_version,
            name_version: snapshot.name_version,
            indexes: snapshot.global_indexes.clone(),
            update_time: Instant::now(),
        }
    }

    pub fn is_due_for_refresh(&self) -> bool {
        self.update_time.elapsed() >= REFRESH_INTERVAL
    }

    /// Returns the fewest partitions of one index that together hold every row that `scan` can match.
    ///
    /// They are not readable only if no index serves the scan but one in its first build.
    pub fn choose_partitions(&self, scan: &CompiledScan) -> Option<Vec<&Partition>> {
        let choices =
            self.indexes.indexes.iter().filter_map(|index| Some((index, list_partitions(index, scan)?)));
        let best = choices.min_by_key(|(index, partitions)| {
            (!index.is_readable(), !index.excluded_row_ids.is_empty(), partitions.len())
        });
        best.map(|(_, partitions)| partitions)
    }

    /// Returns whether `scan` can match containers that the secondary copies of `partition` leave out.
    pub fn needs_primary_copy(&self, scan: &CompiledScan, partition: &Partition) -> bool {
        self.indexes.indexes.iter().any(|index| {
            may_match_primary_only_rows(index, scan) && index.get_partition(partition.id).is_some()
        })
    }

    /// Returns whether the secondary copies of `partition` leave out all of `row_ids`.
    pub fn are_old_rows(&self, partition: &Partition, row_ids: &RowIdSet) -> bool {
        let mut indexes = self.indexes.indexes.iter();
        indexes.any(|it| {
            it.get_partition(partition.id).is_some() && it.list_excluded_rows(false).contains_set(row_ids)
        })
    }

    /// Returns the containers that secondary copies leave out and that `scan` cannot match.
    pub fn list_pruned_rows(&self, scan: &CompiledScan) -> RowIdSet {
        let indexes = self.indexes.indexes.iter().filter(|index| !may_match_primary_only_rows(index, scan));
        let rows = indexes.filter_map(|index| index.primary_only_rows.as_ref());
        rows.filter(|rows| rows.lineage == self.lineage).map(|rows| &rows.row_ids).collect()
    }
}

fn has_read_columns(index: &GlobalIndex, scan: &CompiledScan) -> bool {
    scan.get_read_columns().iter().all(|id| *id == ColumnId::ROW_ID || index.definition.columns.contains(id))
}

fn may_match_primary_only_rows(index: &GlobalIndex, scan: &CompiledScan) -> bool {
    // The statistics lack the other columns, which would count as all null.
    index.primary_only_rows.as_ref().is_some_and(|rows| {
        !has_read_columns(index, scan)
            || scan.may_match_any(ContainerId(0)..=ContainerId::MAX, &rows.statistics)
    })
}

fn list_partitions<'a>(index: &'a GlobalIndex, scan: &CompiledScan) -> Option<Vec<&'a Partition>> {
    let definition = &index.definition;
    let region = compute_region(&definition.axes, |column| scan.find_column_ranges(column))?;
    if !has_read_columns(index, scan) {
        return None;
    }
    let is_readable = index.is_readable();
    let partitions = index.partitions.iter().filter(|it| it.is_readable() == is_readable);
    let mut partitions = Vec::from_iter(partitions.filter(|it| region.overlaps_cell(&it.cell)));
    // The region of an `OR` of boxes has each combination of their sides.
    if definition.axes.len() > 1 && partitions.len() > 1 {
        partitions.retain(|it| {
            scan.may_match_disjunctions(|column, ranges| {
                may_overlap_cell(&definition.axes, &it.cell, column, ranges)
            })
        });
    }
    let is_selective = definition.order.is_none()
        || partitions.len() <= ALWAYS_ROUTED_PARTITION_COUNT.max(index.partitions.len() / 4);
    (is_selective && !partitions.is_empty()).then_some(partitions)
}

/// The routes of the tables that have a global index.
#[derive(Default)]
pub(crate) struct RouteCache {
    routes: RwLock<HashMap<TableId, Arc<TableRoutes>>>,
    /// Table names share these by their hashes.
    first_read_locks: [tokio::sync::Mutex<()>; 16],
}

impl RouteCache {
    /// Lets the first queries on the table `name` share one read of its routes.
    pub async fn lock_first_read(&self, name: &str) -> tokio::sync::MutexGuard<'_, ()> {
        let hash = BuildHasherDefault::<DefaultHasher>::default().hash_one(name);
        self.first_read_locks[hash as usize % self.first_read_locks.len()].lock().await
    }

    pub fn find_routes(&self, table: TableId) -> Option<Arc<TableRoutes>> {
        self.routes.read().get(&table).cloned()
    }

    /// Returns `routes` with the newest indexes that are known, if those are newer.
    pub fn find_newer_routes(&self, routes: &TableRoutes) -> Option<Arc<TableRoutes>> {
        let latest = self.find_routes(routes.table).filter(|latest| {
            latest.lineage == routes.lineage && latest.indexes.changed_at > routes.indexes.changed_at
        })?;
        Some(Arc::new(TableRoutes { indexes: latest.indexes.clone(), ..routes.clone() }))
    }

    /// Returns the routes of `snapshot`'s lineage and schema, with the newest indexes that are known.
    pub fn note_snapshot(&self, snapshot: &TableSnapshot) -> Option<Arc<TableRoutes>> {
        let cached = self.find_routes(snapshot.id);
        let is_current = cached.as_ref().map_or(snapshot.global_indexes.indexes.is_empty(), |routes| {
            (routes.lineage, routes.schema_version) == (snapshot.lineage, snapshot.schema_version)
                && routes.indexes.changed_at >= snapshot.global_indexes.changed_at
        });
        if is_current { cached } else { self.replace_routes(TableRoutes::from_snapshot(snapshot)) }
    }

    pub fn replace_routes(&self, routes: TableRoutes) -> Option<Arc<TableRoutes>> {
        if routes.indexes.indexes.is_empty() {
            self.remove_routes(routes.table);
            return None;
        }
        let routes = Arc::new(routes);
        self.routes.write().insert(routes.table, routes.clone());
        Some(routes)
    }

    /// Takes `indexes`, which a node has sent for the lineage of `routes`.
    pub fn update_indexes(&self, routes: &TableRoutes, indexes: Arc<GlobalIndexes>) {
        let latest = self.find_routes(routes.table);
        if let Some(latest) =
            latest.filter(|it| it.lineage == routes.lineage && it.indexes.changed_at < indexes.changed_at)
        {
            self.replace_routes(TableRoutes {
                indexes,
                update_time: Instant::now(),
                ..TableRoutes::clone(&latest)
            });
        }
    }

    pub fn remove_routes(&self, table: TableId) {
        self.routes.write().remove(&table);
    }
}
