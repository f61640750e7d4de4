//! Lets many callers share few version reads.
//!
//! A caller is answered only by a read that starts after it has arrived (promise P3). Reads may overlap, and one that
//! succeeds also answers the callers of the earlier ones, so a slow node delays them only until the next read ends.
//! Pacing affects latency only. A read's first caller polls it, so a lone caller wakes no other thread.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture, Shared, WeakShared};
use parking_lot::Mutex;
use restow_types::{InjectedBug, Result};
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;

/// A busy client sends a read this long after the previous one at the latest.
const CLIENT_READ_INTERVAL: Duration = Duration::from_millis(2);
/// A client overlaps only a read that is this late.
const CLIENT_OVERLAP_INTERVAL: Duration = Duration::from_secs(1);
/// A node paces its reads for this long after two callers have waited together. Waiting gains a lone caller nothing.
const CONTENTION_PERIOD: Duration = Duration::from_millis(100);
/// After a pause, this many reads of a node need not wait for their interval.
const BURST_READ_COUNT: u32 = 2;
/// A node's reads keep their interval until the oldest is this late.
const OUTAGE_DELAY: Duration = Duration::from_millis(30);
/// The duration of the lease of [`InjectedBug::ConfirmByLease`].
const INJECTED_LEASE_PERIOD: Duration = Duration::from_millis(200);

/// The number of a client's first pages that await their response. Later pages are of long scans, which yield to new
/// queries and so give no reason to delay them.
#[derive(Default)]
pub(crate) struct ScanCount(AtomicUsize);

pub(crate) struct ScanGuard<'a>(&'a ScanCount);

impl ScanCount {
    pub fn add_scan(&self) -> ScanGuard<'_> {
        self.0.fetch_add(1, Ordering::Relaxed);
        ScanGuard(self)
    }

    pub fn get_count(&self) -> usize {
        self.0.load(Ordering::Relaxed)
    }
}

impl Drop for ScanGuard<'_> {
    fn drop(&mut self) {
        self.0.0.fetch_sub(1, Ordering::Relaxed);
    }
}

/// When the next read may start.
#[derive(Clone, Copy, Debug)]
pub(super) enum Pacing {
    /// While a client has scans in flight, the nodes have work, so its read waits until it has a caller for each.
    Client { scan_count: usize },
    /// The reads of a node have this mean interval, which bounds the load on those that it asks.
    Node { interval: Duration },
    /// A read overlaps another only after this interval.
    FirstRead { interval: Duration },
}

type ReadFuture<T> = BoxFuture<'static, Result<T>>;
/// Its output is `None` if its runtime has shut down.
type ReadTask<T> = BoxFuture<'static, Option<Result<T>>>;

pub(super) struct SharedReads<T> {
    state: Mutex<ReadState<T>>,
    /// The number and the result of the latest read that has succeeded.
    latest_result: watch::Sender<Option<(u64, T)>>,
    /// Notified when the next read may have become due.
    due_time_changes: Notify,
}

struct ReadState<T> {
    schedule: Schedule,
    /// The read that has not started yet.
    next_read: Option<WeakShared<ReadFuture<T>>>,
    /// The task that polls it, once it has a second caller. Each step of a read wakes all who poll it, so the later
    /// callers wait for this task instead.
    next_task: Option<WeakShared<ReadTask<T>>>,
    /// The read that was created last, started or not.
    last_read: Option<WeakShared<ReadFuture<T>>>,
}

#[derive(Default)]
struct Schedule {
    started_count: u64,
    last_start_time: Option<Instant>,
    /// The number and the start of each read that has neither ended nor been answered by a later one, the oldest first.
    running_reads: Vec<(u64, Instant)>,
    /// The callers of the read that has not started yet.
    caller_count: usize,
    contention_time: Option<Instant>,
    /// The time at which a node's next read keeps its mean interval.
    paced_time: Option<Instant>,
}

impl Schedule {
    /// Returns `None` if the next read need not wait.
    fn find_due_time(&self, pacing: Pacing, now: Instant) -> Option<Instant> {
        let last_start_time = self.last_start_time?;
        let (paced_time, overlap_interval) = match pacing {
            Pacing::Client { scan_count } => (
                (self.caller_count < scan_count).then_some(last_start_time + CLIENT_READ_INTERVAL),
                CLIENT_OVERLAP_INTERVAL,
            ),
            Pacing::Node { .. } => {
                let is_contended = self.contention_time.is_some_and(|time| now < time + CONTENTION_PERIOD);
                let is_paced = is_contended || !self.running_reads.is_empty();
                (self.paced_time.filter(|_| is_paced), Duration::ZERO)
            }
            Pacing::FirstRead { interval } => (None, interval),
        };
        // While no read ends, the intervals grow, so the number of running reads is logarithmic in the outage.
        let overlap_time = (self.running_reads.first()).map(|(_, oldest_time)| {
            let outage_duration = (last_start_time - *oldest_time).saturating_sub(OUTAGE_DELAY);
            last_start_time + overlap_interval.max(outage_duration * 2 / 3)
        });
        paced_time.max(overlap_time).filter(|time| now < *time)
    }

    fn start_read(&mut self, pacing: Pacing, now: Instant) -> u64 {
        if let Pacing::Node { interval } = pacing {
            let earliest_time = now.checked_sub(interval * BURST_READ_COUNT).unwrap_or(now);
            self.paced_time =
                Some(self.paced_time.unwrap_or(earliest_time).clamp(earliest_time, now) + interval);
        }
        self.started_count += 1;
        self.last_start_time = Some(now);
        self.running_reads.push((self.started_count, now));
        self.caller_count = 0;
        self.started_count
    }
}

impl<T: Clone + Send + Sync + 'static> SharedReads<T> {
    pub fn new() -> Arc<Self> {
        Arc::new(Self {
            state: Mutex::new(ReadState {
                schedule: Schedule::default(),
                next_read: None,
                next_task: None,
                last_read: None,
            }),
            latest_result: watch::Sender::new(None),
            due_time_changes: Notify::new(),
        })
    }

    fn get_last_start_time(&self) -> Option<Instant> {
        self.state.lock().schedule.last_start_time
    }

    /// Returns the result of a read that starts after this call. If none is waiting to start, `create_read` gives one,
    /// with a function that returns its current pacing. It is first polled when it starts.
    pub async fn join_read<P, F>(
        self: &Arc<Self>,
        pacing: Pacing,
        create_read: impl FnOnce() -> (P, F),
    ) -> Result<T>
    where
        P: Fn() -> Pacing + Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let mut results = self.latest_result.subscribe();
        if InjectedBug::ConfirmByLease.is_active()
            && matches!(pacing, Pacing::Node { .. })
            && self.get_last_start_time().is_some_and(|time| time.elapsed() < INJECTED_LEASE_PERIOD)
            && let Some((_, result)) = &*results.borrow()
        {
            return Ok(result.clone());
        }
        let (number, read, task) = {
            let ReadState { schedule, next_read, next_task, last_read } = &mut *self.state.lock();
            if self.latest_result.receiver_count() > 1 {
                schedule.contention_time = Some(Instant::now());
            }
            schedule.caller_count += 1;
            if matches!(pacing, Pacing::Client { scan_count } if schedule.caller_count >= scan_count) {
                self.due_time_changes.notify_waiters();
            }
            let waiting_read = next_read.as_ref().and_then(WeakShared::upgrade);
            let task = waiting_read.as_ref().map(|read| {
                next_task.as_ref().and_then(WeakShared::upgrade).unwrap_or_else(|| spawn_read(read.clone()))
            });
            *next_task = task.as_ref().and_then(Shared::downgrade);
            let read = waiting_read.unwrap_or_else(|| {
                let (get_pacing, read) = create_read();
                let previous_read = last_read.as_ref().and_then(WeakShared::upgrade);
                let read = self.clone().run_read(previous_read, get_pacing, read).boxed().shared();
                *next_read = read.downgrade();
                *last_read = read.downgrade();
                read
            });
            (schedule.started_count + 1, read, task)
        };
        let read = async {
            match OptionFuture::from(task).await.flatten() {
                Some(result) => result,
                None => read.await,
            }
        };
        let wait_for_later_read = async {
            let result = results.wait_for(|it| it.as_ref().is_some_and(|(other, _)| *other >= number)).await;
            result.ok()?.as_ref().map(|(_, result)| result.clone())
        };
        tokio::select! {
            biased;
            Some(result) = wait_for_later_read => Ok(result),
            result = read => result,
        }
    }

    async fn run_read(
        self: Arc<Self>,
        mut previous_read: Option<Shared<ReadFuture<T>>>,
        get_pacing: impl Fn() -> Pacing,
        read: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let number = loop {
            let due_time_change = self.due_time_changes.notified();
            let pacing = get_pacing();
            let due_time = {
                let mut state = self.state.lock();
                let now = Instant::now();
                let Some(due_time) = state.schedule.find_due_time(pacing, now) else {
                    state.next_read = None;
                    break state.schedule.start_read(pacing, now);
                };
                due_time
            };
            tokio::select! {
                biased;
                // Its own callers may have stopped polling it.
                Some(_) = OptionFuture::from(previous_read.as_mut()) => previous_read = None,
                () = due_time_change => {}
                () = tokio::time::sleep_until(due_time.into()) => {}
            }
        };
        drop(previous_read);
        let _guard = RunningRead { reads: &self, number };
        let result = read.await?;
        self.state.lock().schedule.running_reads.retain(|(other, _)| *other > number);
        self.latest_result.send_if_modified(|latest| {
            let is_later = latest.as_ref().is_none_or(|(other, _)| *other < number);
            if is_later {
                *latest = Some((number, result.clone()));
            }
            is_later
        });
        Ok(result)
    }
}

/// Dropping all clones of the result aborts the task.
fn spawn_read<T: Clone + Send + Sync + 'static>(read: Shared<ReadFuture<T>>) -> Shared<ReadTask<T>> {
    let mut tasks = JoinSet::new();
    tasks.spawn(read);
    async move { tasks.join_next().await?.ok() }.boxed().shared()
}

/// Ends a read, also one that fails or is cancelled.
struct RunningRead<'a, T> {
    reads: &'a SharedReads<T>,
    number: u64,
}

impl<T> Drop for RunningRead<'_, T> {
    fn drop(&mut self) {
        self.reads.state.lock().schedule.running_reads.retain(|(number, _)| *number != self.number);
        self.reads.due_time_changes.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::channel::oneshot;
    use futures::poll;

    use super::*;

    const INTERVAL: Duration = Duration::from_millis(10);
    const PACING: Pacing = Pacing::Node { interval: INTERVAL };

    #[tokio::test]
    async fn a_read_answers_the_callers_of_earlier_reads_and_none_that_arrived_after_its_start() {
        let reads = SharedReads::new();
        let pacing = Pacing::Node { interval: Duration::ZERO };
        let join_read = |receiver: oneshot::Receiver<u32>, has_started: oneshot::Sender<()>| {
            let read = async move {
                has_started.send(()).unwrap();
                Ok(receiver.await.unwrap())
            };
            reads.join_read(pacing, move || (move || pacing, read))
        };
        let mut senders = Vec::new();
        let mut callers = Vec::new();
        for _ in 0..3 {
            let (sender, receiver) = oneshot::channel();
            let (start_sender, start_receiver) = oneshot::channel();
            let mut caller = Box::pin(join_read(receiver, start_sender));
            tokio::select! {
                result = &mut caller => panic!("a caller has got {result:?} before any read has ended"),
                _ = start_receiver => {}
            }
            senders.push(sender);
            callers.push(caller);
        }
        senders.remove(1).send(2).unwrap();
        assert_eq!(callers.remove(1).await, Ok(2));
        assert_eq!(callers.remove(0).await, Ok(2));
        assert!(senders[0].is_canceled());
        assert!(poll!(pin!(&mut callers[0])).is_pending());
    }

    #[tokio::test]
    async fn later_callers_are_answered_without_the_first_and_cancel_their_read_when_they_leave() {
        let reads = SharedReads::new();
        // Only the end of the running read lets the next one start.
        let pacing = Pacing::FirstRead { interval: Duration::from_secs(3600) };
        let join_read = |receiver: oneshot::Receiver<u32>| {
            Box::pin(reads.join_read(pacing, move || (move || pacing, receiver.map(|it| Ok(it.unwrap())))))
        };
        for is_cancelled in [false, true] {
            let (running_sender, receiver) = oneshot::channel();
            let mut running_caller = join_read(receiver);
            assert!(poll!(&mut running_caller).is_pending());
            let (mut sender, receiver) = oneshot::channel();
            let mut callers =
                Vec::from([receiver, oneshot::channel().1, oneshot::channel().1].map(join_read));
            for caller in &mut callers {
                assert!(poll!(caller).is_pending());
            }
            drop(callers.remove(0));
            if is_cancelled {
                drop(callers);
                sender.cancellation().await;
            } else {
                running_sender.send(1).unwrap();
                sender.send(2).unwrap();
                assert_eq!(running_caller.await, Ok(1));
                assert_eq!(futures::future::join_all(callers).await, [Ok(2), Ok(2)]);
            }
        }
    }

    /// Returns the number of reads that start within `duration`, if a caller is always waiting.
    fn count_reads(is_contended: bool, reads_end: bool, duration: Duration) -> u64 {
        let mut schedule = Schedule::default();
        let start_time = Instant::now();
        for now in (0..duration.as_millis() as u64).map(|ms| start_time + Duration::from_millis(ms)) {
            schedule.contention_time = is_contended.then_some(now);
            if schedule.find_due_time(PACING, now).is_none() {
                schedule.start_read(PACING, now);
            }
            schedule.running_reads.retain(|_| !reads_end);
        }
        schedule.started_count
    }

    #[test]
    fn only_shared_reads_are_paced_and_an_outage_starts_few() {
        assert_eq!(count_reads(false, true, Duration::from_secs(1)), 1000);
        assert_eq!(count_reads(true, true, Duration::from_secs(1)), 100 + u64::from(BURST_READ_COUNT));
        assert!((10..20).contains(&count_reads(true, false, Duration::from_secs(5))));
    }
}
