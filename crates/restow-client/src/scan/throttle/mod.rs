//! A client's admission queue. It bounds the scans that wait for their first page, so that the client's load on the
//! nodes follows their answers, and the others wait here in the order of their queries' start.
//!
//! A backlog that shrinks, such as that of a failover or of a batch, only delays its queries. A backlog that is old
//! and still grows is an overload: the oldest queries fail, and new ones are rejected before they are parsed.
//!
//! The nodes' rejections lower the bound, and so does the [`Congestion`] of this process.

mod admission;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use restow_protocol::{Congestion, ConnectionPool, CountedScan};
use restow_scheduler::{ThrottleConfig, get_core_count};
use restow_types::{Error, Result};
use tokio::sync::oneshot;

pub(crate) use admission::Admission;

/// The start of the query, and the number of the arrival.
type WaiterKey = (Instant, u64);

/// Dropping it rejects the scan.
type Waiter = oneshot::Sender<Grant>;

struct Grant {
    period: u64,
    _scan: CountedScan,
}

struct Arrival {
    time: Instant,
    max_delay: Duration,
}

struct State {
    config: ThrottleConfig,
    congestion: Arc<Congestion>,
    slot_count: usize,
    /// The limit on the held slots after a rejection, and when it ends.
    lowered_limit: Option<(f64, Instant)>,
    /// The number and the start of the current period, and the held slots of that period and of the previous one.
    period: (u64, Instant),
    held_counts: [usize; 2],
    planning_count: usize,
    waiters: BTreeMap<WaiterKey, Waiter>,
    /// The same scans by the number of their arrival. The first waiter does not show the queue's delay, because a scan
    /// that a node has rejected returns to the front.
    arrivals: BTreeMap<u64, Arrival>,
    arrival_count: u64,
    /// An earlier length of the queue, against which its growth is judged.
    length_sample: Option<(usize, Instant)>,
    overload_end: Option<Instant>,
}

pub(crate) struct Throttle(Mutex<State>);

/// Counts as a query that is being planned.
pub(crate) struct PlanningPermit<'a>(&'a Throttle);

/// The right to request a scan's first page.
pub(crate) struct ScanSlot {
    throttle: Arc<Throttle>,
    state: SlotState,
    outcome: Option<SlotOutcome>,
}

enum SlotState {
    Waiting(WaiterKey, oneshot::Receiver<Grant>),
    Held(Grant),
}

#[derive(Clone, Copy)]
enum SlotOutcome {
    Answered,
    Rejected,
}

impl Throttle {
    pub fn for_pool(pool: &ConnectionPool) -> Arc<Self> {
        Self::new(pool.get_load_config().throttle, Arc::clone(pool.get_congestion()))
    }

    fn new(config: ThrottleConfig, congestion: Arc<Congestion>) -> Arc<Self> {
        Arc::new(Self(Mutex::new(State {
            config,
            congestion,
            slot_count: (config.slots_per_core * get_core_count()).max(config.min_slot_count),
            lowered_limit: None,
            period: (0, Instant::now()),
            held_counts: [0; 2],
            planning_count: 0,
            waiters: BTreeMap::new(),
            arrivals: BTreeMap::new(),
            arrival_count: 0,
            length_sample: None,
            overload_end: None,
        })))
    }

    /// Returns `None` if the query must wait for a slot first.
    fn admit_query(&self, now: Instant) -> Result<Option<PlanningPermit<'_>>> {
        let mut state = self.0.lock();
        let queued_count = state.planning_count + state.waiters.len();
        if state.overload_end.is_some_and(|end| now < end) && queued_count >= state.get_limit(now) {
            state.overload_end = Some(now + state.config.rejection_period);
            drop(state);
            return Err(create_overload_error());
        }
        if state.waiters.len() >= state.get_limit(now) {
            return Ok(None);
        }
        state.planning_count += 1;
        Ok(Some(PlanningPermit(self)))
    }

    fn request_slot(
        self: &Arc<Self>,
        start_time: Instant,
        deadline: Option<Instant>,
        now: Instant,
    ) -> ScanSlot {
        let timeout = deadline.map_or(Duration::MAX, |time| time.saturating_duration_since(start_time));
        let mut state = self.0.lock();
        let max_delay = state.config.max_queue_delay.min(timeout / state.config.timeout_divisor);
        let slot_state = if state.waiters.is_empty() && state.has_free_slot(now) {
            SlotState::Held(state.take_slot())
        } else {
            let (sender, receiver) = oneshot::channel();
            state.arrival_count += 1;
            let key = (start_time, state.arrival_count);
            if state.waiters.len() < state.config.max_queue_length {
                state.waiters.insert(key, sender);
                state.arrivals.insert(key.1, Arrival { time: now, max_delay });
            }
            state.serve_waiters(now);
            SlotState::Waiting(key, receiver)
        };
        ScanSlot { throttle: self.clone(), state: slot_state, outcome: None }
    }
}

impl State {
    fn get_limit(&self, now: Instant) -> usize {
        let limit = self.lowered_limit.filter(|(_, end)| now < *end);
        limit.map_or(self.slot_count, |(limit, _)| limit as usize).min(self.congestion.get_scan_limit(now))
    }

    fn has_free_slot(&mut self, now: Instant) -> bool {
        if now >= self.period.1 + self.config.slot_period {
            self.period = (self.period.0 + 1, now);
            self.held_counts = [0, self.held_counts[0]];
        }
        self.held_counts.iter().sum::<usize>() < self.get_limit(now)
    }

    fn take_slot(&mut self) -> Grant {
        self.held_counts[0] += 1;
        Grant { period: self.period.0, _scan: self.congestion.count_scan(self.held_counts.iter().sum()) }
    }

    fn release_slot(&mut self, period: u64, outcome: Option<SlotOutcome>, now: Instant) {
        if let Some(count) = self.held_counts.get_mut((self.period.0 - period) as usize) {
            *count -= 1;
        }
        match (outcome, &mut self.lowered_limit) {
            (Some(SlotOutcome::Rejected), _) => {
                let limit = self.get_limit(now).min(self.held_counts.iter().sum());
                self.lowered_limit =
                    Some(((limit as f64).max(self.config.min_limit), now + self.config.rejection_period));
            }
            (Some(SlotOutcome::Answered), Some((limit, _))) => {
                *limit = (*limit + self.config.limit_gain).min(self.slot_count as f64);
            }
            _ => {}
        }
        self.serve_waiters(now);
    }

    fn serve_waiters(&mut self, now: Instant) {
        if self.is_overloaded(now) {
            self.overload_end = Some(now + self.config.rejection_period);
        }
        // The margin is for a limit that has fallen since the waiters were admitted.
        while self.overload_end.is_some_and(|end| now < end) && self.waiters.len() > 2 * self.get_limit(now) {
            self.pop_waiter();
        }
        while self.has_free_slot(now)
            && let Some(waiter) = self.pop_waiter()
        {
            // A slot removes its waiter before it drops the receiver.
            let _ = waiter.send(self.take_slot());
        }
    }

    fn pop_waiter(&mut self) -> Option<Waiter> {
        let (key, waiter) = self.waiters.pop_first()?;
        self.arrivals.remove(&key.1);
        Some(waiter)
    }

    /// Returns whether the earliest arrival has waited for its `max_delay`, in whose second half the queue grew.
    fn is_overloaded(&mut self, now: Instant) -> bool {
        let first = self.arrivals.first_key_value().map(|(_, first)| (now - first.time, first.max_delay));
        let Some((delay, max_delay)) = first.filter(|(delay, max_delay)| *delay >= *max_delay / 2) else {
            self.length_sample = None;
            return false;
        };
        let length = self.waiters.len();
        let (earlier_length, time) = *self.length_sample.get_or_insert((length, now));
        if now - time < max_delay / 2 {
            return false;
        }
        self.length_sample = Some((length, now));
        delay >= max_delay && length > earlier_length
    }
}

impl ScanSlot {
    async fn wait_until_held(&mut self) -> Result<()> {
        while let SlotState::Waiting(_, receiver) = &mut self.state {
            let slot_period = self.throttle.0.lock().config.slot_period;
            match tokio::time::timeout(slot_period, receiver).await {
                Ok(grant) => self.state = SlotState::Held(grant.map_err(|_| create_overload_error())?),
                Err(_) => self.throttle.0.lock().serve_waiters(Instant::now()),
            }
        }
        Ok(())
    }

    pub fn release(mut self, is_rejected: bool) {
        self.outcome = Some(match is_rejected {
            true => SlotOutcome::Rejected,
            false => SlotOutcome::Answered,
        });
    }
}

impl Drop for ScanSlot {
    fn drop(&mut self) {
        let now = Instant::now();
        let mut state = self.throttle.0.lock();
        let period = match &mut self.state {
            SlotState::Held(grant) => Some(grant.period),
            SlotState::Waiting(key, receiver) => {
                state.waiters.remove(key);
                state.arrivals.remove(&key.1);
                receiver.try_recv().ok().map(|grant| grant.period)
            }
        };
        if let Some(period) = period {
            state.release_slot(period, self.outcome, now);
        }
    }
}

impl Drop for PlanningPermit<'_> {
    fn drop(&mut self) {
        self.0.0.lock().planning_count -= 1;
    }
}

fn create_overload_error() -> Error {
    Error::overloaded(
        "this client's queries arrive faster than the nodes or this process can answer them; retry later",
    )
}
