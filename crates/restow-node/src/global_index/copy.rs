//! This node's copy of one partition, with what is known about its progress and its load.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use arrow::datatypes::SchemaRef;
use parking_lot::Mutex;
use restow_advisor::global::{PartitionLoad, QueryExample};
use restow_partition::PartitionStore;
use restow_protocol::messages::index_feed::MaintenanceJob;
use restow_types::{CopyReport, GlobalIndexId, KeyRegion, MAX_CONTAINER_ROWS, PartitionId, RowIdSet};

const COLD_SEGMENT_TIME: Duration = Duration::from_hours(1);

/// How a copy that is not built gets its rows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum BuildRole {
    Independent,
    /// It was added during the first build of its index, and has yet to take the finished slices from a donor.
    Joining,
    /// It has taken those, and takes each further one.
    Dependent,
}

pub struct PartitionCopy {
    pub id: PartitionId,
    pub index: GlobalIndexId,
    pub store: PartitionStore,
    pub(super) schema: SchemaRef,
    /// As of the latest version that the node has read.
    pub(super) is_primary: AtomicBool,
    /// The row ids that running fills and queued parts will add.
    pub(super) claimed_row_ids: Mutex<RowIdSet>,
    pub(super) running_fill_count: AtomicUsize,
    /// The rows that it leaves out, or left out until lately. Queries do not wait for them.
    pub(super) optional_row_ids: Mutex<RowIdSet>,
    /// Whether a fill is adding some of those.
    pub(super) is_extending: AtomicBool,
    pub(super) are_files_loaded: AtomicBool,
    /// Set by a scan that meets corruption, and cleared once the corrupt segments are removed.
    pub(super) is_suspect: AtomicBool,
    is_built: AtomicBool,
    build_role: Mutex<BuildRole>,
    /// Set when the disk rejects a write of a fill, and cleared once the copy is built.
    pub(super) is_fill_rejected: AtomicBool,
    /// By [`MaintenanceJob`].
    job_locks: [Arc<tokio::sync::Mutex<()>>; 3],
    /// The flushes and spills that wait for the primary.
    pub(super) waiting_job_count: AtomicUsize,
    load: Mutex<PartitionLoad>,
}

impl PartitionCopy {
    pub(super) fn new(
        id: PartitionId,
        index: GlobalIndexId,
        store: PartitionStore,
        build_role: BuildRole,
    ) -> Arc<Self> {
        Arc::new(Self {
            id,
            index,
            schema: store.layout.create_schema(),
            store,
            is_primary: AtomicBool::new(true),
            claimed_row_ids: Mutex::default(),
            running_fill_count: AtomicUsize::new(0),
            optional_row_ids: Mutex::default(),
            is_extending: AtomicBool::new(false),
            are_files_loaded: AtomicBool::new(false),
            is_suspect: AtomicBool::new(false),
            is_built: AtomicBool::new(false),
            build_role: Mutex::new(build_role),
            is_fill_rejected: AtomicBool::new(false),
            job_locks: Default::default(),
            waiting_job_count: AtomicUsize::new(0),
            load: Mutex::new(PartitionLoad::new(Instant::now())),
        })
    }

    /// Returns whether the rows that it lacks, if any, are few enough to wait for. Answers rest on coverage alone.
    pub fn is_built(&self) -> bool {
        self.is_built.load(Ordering::Relaxed)
    }

    pub(super) fn set_built(&self, is_built: bool) {
        self.is_built.store(is_built, Ordering::Relaxed);
        self.is_fill_rejected.fetch_and(!is_built, Ordering::Relaxed);
        if is_built {
            self.set_build_role(BuildRole::Independent);
        }
    }

    pub(super) fn set_build_role(&self, role: BuildRole) {
        *self.build_role.lock() = role;
    }

    /// Returns whether it waits for the slices of its primary.
    pub(super) fn is_dependent(&self) -> bool {
        *self.build_role.lock() != BuildRole::Independent && !self.is_primary.load(Ordering::Relaxed)
    }

    /// Its queries would read containers that the other copies cover.
    pub fn is_joining(&self) -> bool {
        *self.build_role.lock() == BuildRole::Joining && !self.is_primary.load(Ordering::Relaxed)
    }

    pub(super) fn get_job_lock(&self, job: MaintenanceJob) -> &Arc<tokio::sync::Mutex<()>> {
        &self.job_locks[job as usize]
    }

    /// Calls `describe_query` only if the query is sampled.
    pub fn record_query(&self, cpu_time: Duration, describe_query: impl FnOnce() -> Option<QueryExample>) {
        self.load.lock().record_query(cpu_time, Instant::now(), &mut rand::rng(), describe_query);
    }

    pub(super) fn list_queries(&self) -> Vec<KeyRegion> {
        self.load.lock().list_queries()
    }

    pub(super) fn create_report(&self, indexed_row_ids: &RowIdSet) -> CopyReport {
        let report = self.load.lock().create_report(Instant::now());
        let contents = self.store.get_contents();
        let is_built = self.is_built();
        let is_fill_rejected = !is_built && self.is_fill_rejected.load(Ordering::Relaxed);
        let covered = contents.get_coverage().to_intersection(indexed_row_ids).to_whole_containers();
        let container_counts =
            covered.get_ranges().iter().map(|range| (range.end - range.start) / MAX_CONTAINER_ROWS);
        CopyReport {
            partition: self.id,
            is_built,
            is_fill_rejected,
            size: contents.measure_size(),
            container_count: container_counts.sum::<u64>() as u32,
            oldest_used_container: contents.find_oldest_used_container(COLD_SEGMENT_TIME),
            ..report
        }
    }
}
