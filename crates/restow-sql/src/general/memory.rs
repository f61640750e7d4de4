//! The memory limits of one query, and of all the queries of a process that serves several users.

use std::fmt;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use datafusion::common::{Result, resources_err};
use datafusion::execution::memory_pool::{GreedyMemoryPool, MemoryLimit, MemoryPool, MemoryReservation};
use parking_lot::Mutex;
use restow_scan::{ScanSummary, SpillBudget};
use restow_types::Error;

use super::wrap_error;

/// The default limit of one query.
pub const MAX_QUERY_MEMORY_BYTES: usize = 4 << 30;
const MAX_SPILL_BYTES: u64 = 100 << 30;
/// An operator that holds less than this share of the limit gains little by spilling. A query that does is exempt from
/// the shared limit, so that large queries do not make small ones fail.
pub(super) const SMALL_SHARE_DIVISOR: usize = 64;
/// The shared limit is half of a gateway's, which would cancel a query with two copies of this share of it.
const UNRESERVED_PERCENT: usize = 80;

/// Limits the sum of several queries' [`QueryMemory`].
#[derive(Debug)]
pub struct SharedMemory {
    limit_bytes: usize,
    reserved_bytes: AtomicUsize,
}

/// The memory of one query's joins, sorts, groupings and functions.
///
/// Operators spill once half of either limit is in use. Spilling itself needs memory, which the other partitions of a
/// sort would otherwise have taken. Past a whole limit, the query fails.
#[derive(Debug)]
pub struct QueryMemory {
    pool: GreedyMemoryPool,
    limit_bytes: usize,
    pub(crate) spill_budget: Arc<SpillBudget>,
    shared: Arc<SharedMemory>,
    scans: Mutex<Vec<Arc<Mutex<ScanSummary>>>>,
    /// The result of a function outlasts its reservation.
    largest_allocation_bytes: AtomicUsize,
    peak_reserved_bytes: AtomicUsize,
    cancellation: OnceLock<Error>,
}

impl SharedMemory {
    pub fn new(limit_bytes: usize) -> Arc<Self> {
        Arc::new(Self { limit_bytes, reserved_bytes: AtomicUsize::new(0) })
    }

    pub fn get_reserved_bytes(&self) -> usize {
        self.reserved_bytes.load(Ordering::Relaxed)
    }
}

impl Default for QueryMemory {
    fn default() -> Self {
        Self::new(MAX_QUERY_MEMORY_BYTES, MAX_SPILL_BYTES, SharedMemory::new(usize::MAX))
    }
}

impl QueryMemory {
    pub fn new(limit_bytes: usize, spill_limit_bytes: u64, shared: Arc<SharedMemory>) -> Self {
        Self {
            pool: GreedyMemoryPool::new(limit_bytes),
            limit_bytes,
            spill_budget: SpillBudget::new(spill_limit_bytes),
            shared,
            scans: Mutex::default(),
            largest_allocation_bytes: AtomicUsize::new(0),
            peak_reserved_bytes: AtomicUsize::new(0),
            cancellation: OnceLock::new(),
        }
    }

    /// Replaces the limit on the spilled bytes, and the directory of the spill files.
    pub fn with_spill_budget(self, spill_budget: Arc<SpillBudget>) -> Self {
        Self { spill_budget, ..self }
    }

    /// Makes the query's running computations fail with `error`, without waiting until they yield.
    pub fn cancel_query(&self, error: Error) {
        _ = self.cancellation.set(error);
    }

    pub(crate) fn check_cancellation(&self) -> Result<(), Error> {
        self.cancellation.get().cloned().map_or(Ok(()), Err)
    }

    /// Returns the most that the query's operators have reserved at one time.
    pub(crate) fn get_peak_bytes(&self) -> usize {
        self.peak_reserved_bytes.load(Ordering::Relaxed)
    }

    pub(crate) fn get_limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    /// Fails if the process has no room for a copy of `byte_count` that an operator holds without a reservation.
    /// The query's own limit does not apply, because that operator cannot spill.
    pub(crate) fn check_unreserved_bytes(&self, name: &str, byte_count: usize) -> Result<(), Error> {
        let limit_bytes = self.shared.limit_bytes / 100 * UNRESERVED_PERCENT;
        if byte_count > limit_bytes {
            return Err(Error::invalid_input(format!(
                "the query needs too much memory; filter or aggregate its inputs first: {name} exceeds the limit of \
                 {limit_bytes} bytes"
            )));
        }
        self.record_allocation(byte_count);
        Ok(())
    }

    /// Counts memory that the query holds without a reservation.
    pub fn record_allocation(&self, byte_count: usize) {
        self.largest_allocation_bytes.fetch_max(byte_count, Ordering::Relaxed);
    }

    /// Also counts the pages that the query has received and not returned, which a merge or a sort may hold.
    pub fn estimate_bytes(&self, returned_bytes: u64) -> u64 {
        let received_bytes: u64 = self.scans.lock().iter().map(|scan| scan.lock().bytes_received).sum();
        let allocated_bytes = self.reserved().max(self.largest_allocation_bytes.load(Ordering::Relaxed));
        received_bytes.saturating_sub(returned_bytes).max(allocated_bytes as u64)
    }

    pub(crate) fn track_scan(&self, summary: Arc<Mutex<ScanSummary>>) {
        self.scans.lock().push(summary);
    }
}

impl fmt::Display for QueryMemory {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.pool.fmt(formatter)
    }
}

impl MemoryPool for QueryMemory {
    fn name(&self) -> &str {
        "query"
    }

    fn grow(&self, reservation: &MemoryReservation, additional: usize) {
        self.pool.grow(reservation, additional);
        self.shared.reserved_bytes.fetch_add(additional, Ordering::Relaxed);
    }

    fn shrink(&self, reservation: &MemoryReservation, shrink: usize) {
        self.pool.shrink(reservation, shrink);
        self.shared.reserved_bytes.fetch_sub(shrink, Ordering::Relaxed);
    }

    fn try_grow(&self, reservation: &MemoryReservation, additional: usize) -> Result<()> {
        let consumer = reservation.consumer();
        // An operator that can spill would do so after any error.
        if !consumer.can_spill() {
            self.check_cancellation().map_err(wrap_error)?;
        }
        let small_bytes = self.limit_bytes / SMALL_SHARE_DIVISOR;
        let own_bytes = self.reserved().saturating_add(additional);
        let shared_bytes = self.shared.get_reserved_bytes().saturating_add(additional);
        if consumer.can_spill()
            && reservation.size() > small_bytes
            && (own_bytes > self.limit_bytes / 2 || shared_bytes > self.shared.limit_bytes / 2)
        {
            return resources_err!("{} holds {} bytes, and must spill", consumer.name(), reservation.size());
        }
        if shared_bytes > self.shared.limit_bytes && (small_bytes..=self.limit_bytes).contains(&own_bytes) {
            return Err(wrap_error(Error::overloaded(format!(
                "the running queries need more than {} bytes of memory together; retry later",
                self.shared.limit_bytes
            ))));
        }
        if self.pool.try_grow(reservation, additional).is_err() {
            return resources_err!(
                "{} exceeds the query's limit of {} bytes",
                consumer.name(),
                self.limit_bytes
            );
        }
        self.shared.reserved_bytes.fetch_add(additional, Ordering::Relaxed);
        self.peak_reserved_bytes.fetch_max(own_bytes, Ordering::Relaxed);
        Ok(())
    }

    fn reserved(&self) -> usize {
        self.pool.reserved()
    }

    fn memory_limit(&self) -> MemoryLimit {
        self.pool.memory_limit()
    }
}

#[cfg(test)]
mod tests {
    use datafusion::execution::memory_pool::MemoryConsumer;

    use super::*;

    #[test]
    fn operators_that_can_spill_leave_half_of_the_limit_to_those_that_cannot() {
        let pool: Arc<dyn MemoryPool> = Arc::new(QueryMemory::new(6400, 0, SharedMemory::new(usize::MAX)));
        let sorters = [(); 8].map(|()| MemoryConsumer::new("sort").with_can_spill(true).register(&pool));
        while sorters.iter().filter(|sorter| sorter.try_grow(10).is_ok()).count() > 0 {}
        assert_eq!(pool.reserved(), 3200);
        let merge = MemoryConsumer::new("merge").register(&pool);
        assert!(merge.try_grow(3200).is_ok());
        assert!(merge.try_grow(1).is_err());
    }

    #[test]
    fn the_shared_limit_rejects_only_large_queries_and_is_released() {
        let shared = SharedMemory::new(6400);
        let create_join = |()| {
            let pool: Arc<dyn MemoryPool> = Arc::new(QueryMemory::new(6400, 0, shared.clone()));
            MemoryConsumer::new("join").register(&pool)
        };
        let [first, second] = [(); 2].map(create_join);
        first.try_grow(6400).unwrap();
        second.try_grow(50).unwrap();
        assert!(second.try_grow(100).is_err());
        drop(first);
        second.try_grow(100).unwrap();
        assert_eq!(shared.get_reserved_bytes(), 150);
    }
}
