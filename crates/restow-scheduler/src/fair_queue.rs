//! Self-clocked fair queueing on two levels: between users, and between the connections of one user.
//!
//! Each level serves the flow with the lowest virtual time. A flow pays an estimate when its job starts, and
//! the difference when it ends. A flow that returns from idle starts one estimate ahead of the level's clock,
//! so it neither saves credit nor, by returning again and again, starves a flow that stays busy.
//!
//! With a quantum, the virtual time of connections counts in rounds of that length, and the oldest job of the earliest
//! round starts first. A connection that returns from idle joins the next round.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::Hash;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// Whom a job is for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Owner {
    pub user: Arc<str>,
    pub connection_id: u64,
}

/// Orders the jobs of one connection: a due time, then the number of the arrival.
pub(crate) type JobKey = (Instant, u64);

/// Orders the flows of a level: a virtual time or the start of its round, then the flow's first job.
type Rank = (Duration, Option<JobKey>);

#[derive(Default)]
struct Flow<Contents> {
    contents: Contents,
    virtual_time: Duration,
    /// Its key in [`Level::ready`], while it has a waiting job.
    rank: Rank,
    waiting_count: usize,
    running_count: usize,
}

/// Holds a flow while it has a waiting or a running job.
#[derive(Default)]
struct Level<Key, Contents> {
    flows: HashMap<Key, Flow<Contents>>,
    /// The flows with a waiting job.
    ready: BTreeSet<(Rank, Key)>,
    clock: Duration,
}

impl<Key: Clone + Hash + Ord, Contents: Default> Level<Key, Contents> {
    /// A flow without a waiting job starts at least `idle_lead` ahead of the clock.
    fn update_flow<T>(
        &mut self,
        key: &Key,
        idle_lead: Duration,
        compute_rank: impl FnOnce(&Flow<Contents>) -> Rank,
        update: impl FnOnce(&mut Flow<Contents>) -> T,
    ) -> T {
        let flow = self.flows.entry(key.clone()).or_default();
        if flow.waiting_count > 0 {
            self.ready.remove(&(flow.rank, key.clone()));
        } else {
            flow.virtual_time = flow.virtual_time.max(self.clock + idle_lead);
        }
        let result = update(flow);
        if flow.waiting_count > 0 {
            flow.rank = compute_rank(flow);
            self.ready.insert((flow.rank, key.clone()));
        } else if flow.running_count == 0 {
            self.flows.remove(key);
        }
        result
    }

    fn select_flow(&mut self) -> Option<Key> {
        let ((virtual_time, _), key) = self.ready.first()?;
        self.clock = self.clock.max(*virtual_time);
        Some(key.clone())
    }
}

/// A change to the jobs of one owner.
#[derive(Clone, Copy)]
enum Event {
    Arrival,
    Cancellation,
    Start,
    End { prepaid: Duration, cost: Duration },
}

impl<Contents> Flow<Contents> {
    fn record_event(&mut self, event: Event, estimate: Duration) {
        match event {
            Event::Arrival => self.waiting_count += 1,
            Event::Cancellation => self.waiting_count -= 1,
            Event::Start => {
                self.waiting_count -= 1;
                self.running_count += 1;
                self.virtual_time += estimate;
            }
            Event::End { prepaid, cost } => {
                self.running_count -= 1;
                self.virtual_time = (self.virtual_time + cost).saturating_sub(prepaid);
            }
        }
    }
}

/// How many jobs wait or run, seen from one owner.
#[derive(Clone, Copy, Debug, Default)]
pub struct JobCounts {
    pub total: usize,
    pub of_user: usize,
    pub of_connection: usize,
    /// The users that have a job, and the connections of this user that have one. Both count the owner.
    pub user_count: usize,
    pub connection_count: usize,
}

pub(crate) struct StartedJob {
    owner: Owner,
    prepaid: Duration,
}

pub(crate) struct FairQueue<Job> {
    users: Level<Arc<str>, Level<u64, BTreeMap<JobKey, Job>>>,
    pub waiting_count: usize,
    pub running_count: usize,
    /// A moving average over the last few dozen jobs.
    pub mean_duration: Duration,
    /// The same of what their owners have paid.
    mean_cost: Duration,
    /// With zero, connections take turns job by job.
    quantum: Duration,
}

const INITIAL_MEAN_DURATION: Duration = Duration::from_micros(200);
const MEAN_DURATION_WINDOW: u32 = 64;

impl<Job> FairQueue<Job> {
    pub fn new(quantum: Duration) -> Self {
        Self {
            users: Level::default(),
            waiting_count: 0,
            running_count: 0,
            mean_duration: INITIAL_MEAN_DURATION,
            mean_cost: INITIAL_MEAN_DURATION,
            quantum,
        }
    }

    fn record_event<T>(
        &mut self,
        owner: &Owner,
        event: Event,
        update_jobs: impl FnOnce(&mut BTreeMap<JobKey, Job>) -> T,
    ) -> T {
        let estimate = self.mean_cost;
        let quantum = self.quantum;
        let rank_user = |user: &Flow<_>| (user.virtual_time, None);
        let rank_connection = |connection: &Flow<BTreeMap<JobKey, Job>>| {
            let time_in_round =
                connection.virtual_time.as_nanos().checked_rem(quantum.as_nanos()).unwrap_or(0);
            let round_start = connection.virtual_time - Duration::from_nanos(time_in_round as u64);
            (round_start, connection.contents.keys().next().copied())
        };
        let idle_lead = if quantum.is_zero() { estimate } else { quantum };
        self.users.update_flow(&owner.user, estimate, rank_user, |user| {
            user.record_event(event, estimate);
            user.contents.update_flow(&owner.connection_id, idle_lead, rank_connection, |connection| {
                connection.record_event(event, estimate);
                update_jobs(&mut connection.contents)
            })
        })
    }

    pub fn push_job(&mut self, owner: &Owner, key: JobKey, job: Job) {
        self.waiting_count += 1;
        self.record_event(owner, Event::Arrival, |jobs| jobs.insert(key, job));
    }

    /// Returns `None` if the job has started.
    pub fn cancel_job(&mut self, owner: &Owner, key: JobKey) -> Option<Job> {
        self.users.flows.get(&owner.user)?.contents.flows.get(&owner.connection_id)?.contents.get(&key)?;
        self.waiting_count -= 1;
        self.record_event(owner, Event::Cancellation, |jobs| jobs.remove(&key))
    }

    pub fn start_job(&mut self) -> Option<(Job, StartedJob)> {
        let user = self.users.select_flow()?;
        let connection_id = self.users.flows.get_mut(&user)?.contents.select_flow()?;
        let owner = Owner { user, connection_id };
        let (_, job) = self.record_event(&owner, Event::Start, BTreeMap::pop_first)?;
        self.waiting_count -= 1;
        self.running_count += 1;
        Some((job, StartedJob { owner, prepaid: self.mean_cost }))
    }

    /// The job has held its thread for `duration`, and its owner pays `cost`.
    pub fn end_job(&mut self, StartedJob { owner, prepaid }: StartedJob, duration: Duration, cost: Duration) {
        self.running_count -= 1;
        self.record_event(&owner, Event::End { prepaid, cost }, |_| ());
        for (mean, value) in [(&mut self.mean_duration, duration), (&mut self.mean_cost, cost)] {
            *mean = (*mean * (MEAN_DURATION_WINDOW - 1) + value) / MEAN_DURATION_WINDOW;
        }
    }

    /// Returns how many jobs a busy connection runs in one round.
    pub fn estimate_jobs_per_round(&self) -> usize {
        (self.quantum.as_nanos() / self.mean_cost.as_nanos().max(1)).max(1) as usize
    }

    pub fn count_jobs(&self, owner: &Owner) -> JobCounts {
        let user = self.users.flows.get(&owner.user);
        let connection = user.and_then(|user| user.contents.flows.get(&owner.connection_id));
        JobCounts {
            total: self.waiting_count + self.running_count,
            of_user: user.map_or(0, |flow| flow.waiting_count + flow.running_count),
            of_connection: connection.map_or(0, |flow| flow.waiting_count + flow.running_count),
            user_count: self.users.flows.len() + usize::from(user.is_none()),
            connection_count: user.map_or(0, |user| user.contents.flows.len())
                + usize::from(connection.is_none()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUANTUM: Duration = Duration::from_millis(4);

    /// Keeps `depth` jobs of each `(user, connection, depth, job duration in ms)` queued, and returns the percentage
    /// of the time that each one gets.
    fn measure_shares(quantum: Duration, flows: &[(&str, u64, usize, u64)]) -> Vec<u64> {
        let mut queue = FairQueue::new(quantum);
        let now = Instant::now();
        let mut arrival_count = 0;
        let mut push_job = |queue: &mut FairQueue<usize>, index: usize| {
            arrival_count += 1;
            let owner = Owner { user: flows[index].0.into(), connection_id: flows[index].1 };
            queue.push_job(&owner, (now, arrival_count), index);
        };
        for (index, flow) in flows.iter().enumerate() {
            (0..flow.2).for_each(|_| push_job(&mut queue, index));
        }
        let mut times = vec![0; flows.len()];
        for _ in 0..10_000 {
            let (index, started_job) = queue.start_job().unwrap();
            times[index] += flows[index].3;
            let duration = Duration::from_millis(flows[index].3);
            queue.end_job(started_job, duration, duration);
            push_job(&mut queue, index);
        }
        times
            .iter()
            .map(|time| (100.0 * *time as f64 / times.iter().sum::<u64>() as f64).round() as u64)
            .collect()
    }

    #[test]
    fn users_get_equal_time_whatever_their_connections_backlog_and_job_size() {
        for quantum in [Duration::ZERO, QUANTUM] {
            let shares = measure_shares(quantum, &[("a", 1, 500, 10), ("a", 2, 2, 1), ("b", 3, 2, 1)]);
            assert_eq!(shares, [25, 25, 50]);
        }
    }

    #[test]
    fn flows_that_keep_returning_from_idle_do_not_starve_a_busy_one() {
        let flows = [("a", 1, 1, 1), ("a", 2, 1, 1), ("a", 3, 1, 1), ("a", 4, 100, 1)];
        assert_eq!(measure_shares(Duration::ZERO, &flows), [25, 25, 25, 25]);
        // Each round has one job of each of the first three, and a quantum of the last.
        assert_eq!(measure_shares(QUANTUM, &flows), [14, 14, 14, 57]);
    }

    /// Queues a job of each of `connection_ids`, and returns those ids in the order in which the jobs start.
    fn list_start_order(connection_ids: &[u64], duration: Duration, cost: Duration) -> Vec<u64> {
        let mut queue = FairQueue::new(QUANTUM);
        let now = Instant::now();
        for (index, connection_id) in (0..).zip(connection_ids.iter().copied()) {
            queue.push_job(&Owner { connection_id, ..Owner::default() }, (now, index), connection_id);
        }
        let run_job = || {
            let (connection_id, started_job) = queue.start_job()?;
            queue.end_job(started_job, duration, cost);
            Some(connection_id)
        };
        std::iter::from_fn(run_job).collect()
    }

    #[test]
    fn jobs_start_in_the_order_of_their_arrival_until_a_connection_has_paid_its_quantum() {
        let arrivals = [3, 3, 3, 3, 3, 3, 1, 2, 1];
        for duration in [QUANTUM / 4, QUANTUM * 10] {
            assert_eq!(list_start_order(&arrivals, duration, QUANTUM / 4), [3, 3, 3, 3, 1, 2, 1, 3, 3]);
        }
        assert_eq!(list_start_order(&arrivals, QUANTUM, QUANTUM), [3, 1, 2, 3, 1, 3, 3, 3, 3]);
    }

    #[test]
    fn an_owner_without_jobs_leaves_no_state() {
        let mut queue = FairQueue::new(QUANTUM);
        let owner = Owner::default();
        let now = Instant::now();
        queue.push_job(&owner, (now, 1), "started");
        queue.push_job(&owner, (now, 2), "cancelled");
        let (_, started_job) = queue.start_job().unwrap();
        assert_eq!(queue.cancel_job(&owner, (now, 1)), None);
        assert_eq!(queue.cancel_job(&owner, (now, 2)), Some("cancelled"));
        queue.end_job(started_job, Duration::ZERO, Duration::ZERO);
        assert!(queue.users.flows.is_empty() && queue.users.ready.is_empty());
    }
}
