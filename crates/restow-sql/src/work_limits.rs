//! Lets a computation that cannot yield find the limits of its statement.
//!
//! Dropping a future stops it only between polls, and one poll can evaluate hundreds of functions. So each thread knows
//! the statement that it is polling, and long or large computations check that statement's limits as they go.

use std::any::Any;
use std::cell::RefCell;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use datafusion::common::runtime::JoinSetTracer;
use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool, MemoryReservation};
use futures::future::BoxFuture;
use restow_scan::SpillBudget;
use restow_types::{Error, Result};

use crate::database::create_deadline_error;
use crate::{MAX_QUERY_MEMORY_BYTES, QueryMemory, SharedMemory};

/// A smaller allocation is not worth a reservation.
const MIN_RESERVED_BYTES: usize = 1 << 20;
/// The memory of one expression, with the copies that planning makes.
const EXPRESSION_BYTES: usize = 1024;
/// A merge holds up to three copies of its groups.
const MERGE_SHARE_DIVISOR: usize = 4;

thread_local! {
    static CURRENT_LIMITS: RefCell<Option<Arc<WorkLimits>>> = const { RefCell::new(None) };
}

pub(crate) struct WorkLimits {
    deadline: Option<Instant>,
    memory: OnceLock<Arc<QueryMemory>>,
    /// Stops the tasks that outlast their statement.
    has_ended: AtomicBool,
    /// The expressions that planning has made of the elements of constant lists.
    added_expression_count: AtomicUsize,
    parent: Option<Arc<WorkLimits>>,
}

/// Restores the limits of the enclosing statement, also during a panic.
struct OuterLimits(Option<Arc<WorkLimits>>);

/// Passes the current limits to the tasks that DataFusion spawns.
pub(crate) struct LimitPropagator;

impl WorkLimits {
    pub fn new(deadline: Option<Instant>, memory: Option<Arc<QueryMemory>>) -> Arc<Self> {
        let memory = memory.map_or_else(OnceLock::new, OnceLock::from);
        Arc::new(Self {
            deadline,
            memory,
            has_ended: AtomicBool::new(false),
            added_expression_count: AtomicUsize::new(0),
            parent: None,
        })
    }

    /// Returns limits that end with these, and allow at most `limit_bytes`.
    pub fn restrict_memory(self: &Arc<Self>, limit_bytes: usize) -> Arc<Self> {
        let limit_bytes = limit_bytes.min(self.get_limit_bytes());
        Arc::new(Self {
            deadline: None,
            memory: Arc::new(QueryMemory::new(limit_bytes, 0, SharedMemory::new(usize::MAX))).into(),
            has_ended: AtomicBool::new(false),
            added_expression_count: AtomicUsize::new(0),
            parent: Some(self.clone()),
        })
    }

    pub fn get_limit_bytes(&self) -> usize {
        self.memory.get().map_or(MAX_QUERY_MEMORY_BYTES, |memory| memory.get_limit_bytes())
    }

    fn check_interruption(&self) -> Result<()> {
        self.memory.get().map_or(Ok(()), |memory| memory.check_cancellation())?;
        if self.has_ended.load(Ordering::Relaxed) {
            return Err(Error::unavailable("the statement has ended"));
        }
        if self.deadline.is_some_and(|deadline| Instant::now() >= deadline) {
            return Err(create_deadline_error());
        }
        self.parent.as_deref().map_or(Ok(()), Self::check_interruption)
    }

    pub fn get_memory(&self) -> &Arc<QueryMemory> {
        self.memory.get_or_init(Arc::default)
    }

    pub fn mark_ended(&self) {
        self.has_ended.store(true, Ordering::Relaxed);
    }

    pub fn call_function<T>(self: &Arc<Self>, function: impl FnOnce() -> T) -> T {
        let _outer = OuterLimits(CURRENT_LIMITS.replace(Some(self.clone())));
        function()
    }

    pub async fn poll_future<T>(self: Arc<Self>, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        poll_fn(|context| self.call_function(|| future.as_mut().poll(context))).await
    }
}

impl Drop for OuterLimits {
    fn drop(&mut self) {
        CURRENT_LIMITS.set(self.0.take());
    }
}

/// Returns a function that calls `function` under the limits of the current statement, on any thread.
pub fn inherit_work_limits<T>(function: impl FnOnce() -> T) -> impl FnOnce() -> T {
    let limits = CURRENT_LIMITS.with_borrow(Clone::clone);
    move || match limits {
        Some(limits) => limits.call_function(function),
        None => function(),
    }
}

/// Returns the memory limit of the current statement.
pub(crate) fn get_query_limit_bytes() -> usize {
    let limit_bytes = CURRENT_LIMITS.with_borrow(|limits| limits.as_deref().map(WorkLimits::get_limit_bytes));
    limit_bytes.unwrap_or(MAX_QUERY_MEMORY_BYTES)
}

/// Returns the size of the partial groups that a scan of the current statement may hold before it spills them.
pub fn get_merge_limit_bytes() -> usize {
    get_query_limit_bytes() / MERGE_SHARE_DIVISOR
}

/// Returns the budget that all spill files of the current statement share.
pub fn get_spill_budget() -> Arc<SpillBudget> {
    let memory =
        CURRENT_LIMITS.with_borrow(|limits| limits.as_ref().map(|limits| limits.get_memory().clone()));
    memory.unwrap_or_default().spill_budget.clone()
}

/// Fails if the current statement has timed out, has been cancelled or has ended.
pub(crate) fn check_interruption() -> Result<()> {
    CURRENT_LIMITS.with_borrow(|limits| limits.as_deref().map_or(Ok(()), WorkLimits::check_interruption))
}

/// Returns false, and counts nothing, if the current statement has no memory for `count` more expressions.
pub(crate) fn try_add_expressions(count: usize) -> bool {
    let Some(limits) = CURRENT_LIMITS.with_borrow(Clone::clone) else { return true };
    let max_count = limits.get_limit_bytes() / EXPRESSION_BYTES;
    let add_count = |total: usize| Some(total + count).filter(|total| *total <= max_count);
    limits.added_expression_count.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_count).is_ok()
}

/// See [`QueryMemory::check_unreserved_bytes`].
pub(crate) fn check_unreserved_memory(name: &str, byte_count: usize) -> Result<()> {
    let Some(limits) = CURRENT_LIMITS.with_borrow(Clone::clone) else { return Ok(()) };
    limits.get_memory().check_unreserved_bytes(name, byte_count)
}

/// Charges `byte_count` to the current statement until the result is dropped. `name` appears in the error.
pub(crate) fn reserve_memory(
    name: &str,
    byte_count: usize,
) -> datafusion::common::Result<Option<MemoryReservation>> {
    if byte_count < MIN_RESERVED_BYTES {
        return Ok(None);
    }
    let Some(limits) = CURRENT_LIMITS.with_borrow(Clone::clone) else { return Ok(None) };
    let memory = limits.get_memory();
    let reservation = MemoryConsumer::new(name).register(&(memory.clone() as Arc<dyn MemoryPool>));
    // The pool adds without checking for overflow.
    reservation.try_grow(byte_count.min(usize::MAX / 4))?;
    memory.record_allocation(byte_count);
    Ok(Some(reservation))
}

impl JoinSetTracer for LimitPropagator {
    fn trace_future(
        &self,
        future: BoxFuture<'static, Box<dyn Any + Send>>,
    ) -> BoxFuture<'static, Box<dyn Any + Send>> {
        match CURRENT_LIMITS.with_borrow(Clone::clone) {
            Some(limits) => Box::pin(limits.poll_future(future)),
            None => future,
        }
    }

    /// Such a task only reads or writes a spill file.
    fn trace_block(
        &self,
        function: Box<dyn FnOnce() -> Box<dyn Any + Send> + Send>,
    ) -> Box<dyn FnOnce() -> Box<dyn Any + Send> + Send> {
        function
    }
}
