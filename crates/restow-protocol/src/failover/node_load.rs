//! What a process has learned about the load of each node, and about hot containers.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use restow_scheduler::LoadConfig;
use restow_types::{ContainerKey, NodeId};

use super::RateBudget;

/// About what a page costs on an idle node. Differences well below it do not affect the choice of a node.
const BASE_DELAY: Duration = Duration::from_millis(1);
/// A report counts half at this age, so that a node that was avoided is tried again.
const REPORT_HALF_VALUE_AGE: Duration = Duration::from_millis(100);
const REPORT_VALIDITY_FACTOR: u32 = 4;
/// Each read moves the usual duration by this fraction of its difference. A client may make only a few a second.
const USUAL_DURATION_DIVISOR: u32 = 4;
const USUAL_DURATION_VALIDITY: Duration = Duration::from_secs(3);
/// A node misses this many of its turns after a late read. Consecutive late reads multiply that, up to the limit.
const SKIPPED_TURN_FACTOR: f32 = 6.0;
const MAX_SKIPPED_TURN_COUNT: f32 = 216.0;

#[derive(Clone, Copy, Default)]
pub struct NodeLoad {
    /// This client's reads in flight. A slow node accumulates them, and so gets fewer.
    read_count: u32,
    /// The queue delay that the node reported last or the duration of a late read since, and when.
    report: Option<(Duration, Instant)>,
    /// The same without late reads. Each would multiply the hedge delay of the next, on a node that never answers.
    own_report: Option<(Duration, Instant)>,
    /// How long the last page took, less its scan. It includes the queues of the network, which the node cannot see.
    response_delay: Duration,
    /// The turns that the latest late read has cost the node, or 0 if it has answered since.
    penalty_turn_count: f32,
    /// The part of them that remains. Time would be the wrong unit: one of many clients asks a node less than once a
    /// second, and a gateway thousands of times.
    skipped_turn_count: f32,
}

impl NodeLoad {
    pub fn estimate_queue_delay(&self, now: Instant) -> Duration {
        self.report.map_or(Duration::ZERO, |(delay, time)| decay_delay(delay, time, now))
    }

    /// Like [`Self::estimate_cost`], but only for comparing nodes, since it includes this client's own delays.
    pub fn estimate_latency(&self, now: Instant) -> Duration {
        let delay =
            self.report.map_or(Duration::ZERO, |(_, time)| decay_delay(self.response_delay, time, now));
        self.estimate_cost(now).max(delay)
    }

    /// Returns how long a read may wait without being a sign of a failure. A long queue is slow to change.
    pub fn get_expected_wait(&self, now: Instant) -> Duration {
        let is_recent = |(delay, time): &(Duration, Instant)| {
            now.saturating_duration_since(*time) < delay.saturating_mul(REPORT_VALIDITY_FACTOR)
        };
        self.own_report.filter(is_recent).map_or(Duration::ZERO, |(delay, _)| delay)
    }

    pub(super) fn is_skipped(&self) -> bool {
        self.skipped_turn_count > 0.0
    }

    /// Grows with the load of all clients, known late, and with this client's own, known at once.
    pub fn estimate_cost(&self, now: Instant) -> Duration {
        self.estimate_queue_delay(now).saturating_add(BASE_DELAY).saturating_mul(self.read_count + 1)
    }
}

fn decay_delay(delay: Duration, report_time: Instant, now: Instant) -> Duration {
    delay.div_f64(1.0 + now.saturating_duration_since(report_time).div_duration_f64(REPORT_HALF_VALUE_AGE))
}

pub struct NodeLoads {
    pub(super) config: LoadConfig,
    nodes: Mutex<HashMap<NodeId, NodeLoad>>,
    /// When each container was last reported as hot.
    hot_containers: Mutex<HashMap<ContainerKey, Instant>>,
    pub(super) hedge_budget: RateBudget,
    /// The smoothed duration of short reads on any node, and the end of the latest.
    usual_duration: Mutex<Option<(Duration, Instant)>>,
}

pub struct ReadGuard<'a> {
    loads: &'a NodeLoads,
    node: NodeId,
    /// The expected wait at the start of the read.
    pub queue_delay: Duration,
}

impl NodeLoads {
    pub(crate) fn new(config: LoadConfig) -> Self {
        Self {
            config,
            nodes: Mutex::default(),
            hot_containers: Mutex::default(),
            hedge_budget: RateBudget::new(config.hedge.interval, config.hedge.max_burst),
            usual_duration: Mutex::default(),
        }
    }

    fn update_state<T>(&self, node: NodeId, update: impl FnOnce(&mut NodeLoad) -> T) -> T {
        update(self.nodes.lock().entry(node).or_default())
    }

    pub fn get_state(&self, node: NodeId) -> NodeLoad {
        self.nodes.lock().get(&node).copied().unwrap_or_default()
    }

    /// Counts a read as in flight until the guard is dropped.
    pub fn add_read(&self, node: NodeId) -> ReadGuard<'_> {
        let state = self.update_state(node, |state| {
            state.read_count += 1;
            *state
        });
        ReadGuard { loads: self, node, queue_delay: state.get_expected_wait(Instant::now()) }
    }

    /// `queue_delay` is what `node` reported, and `response_delay` how long its call took, less the work itself.
    pub fn record_delays(&self, node: NodeId, queue_delay: Duration, response_delay: Duration, now: Instant) {
        self.update_state(node, |state| {
            state.report = Some((queue_delay, now));
            state.own_report = state.report;
            state.response_delay = response_delay;
            state.penalty_turn_count = 0.0;
        });
    }

    /// Gives `node` fewer reads for a while, after one that it has not answered within `duration`.
    pub fn record_late_read(&self, node: NodeId, duration: Duration, now: Instant) {
        self.update_state(node, |state| {
            state.report = Some((duration, now));
            state.response_delay = duration;
            state.penalty_turn_count =
                (state.penalty_turn_count.max(1.0) * SKIPPED_TURN_FACTOR).min(MAX_SKIPPED_TURN_COUNT);
            state.skipped_turn_count = state.penalty_turn_count;
        });
    }

    /// Notes that `node` was not chosen from `candidate_count` nodes.
    pub(super) fn record_skipped_turn(&self, node: NodeId, candidate_count: usize) {
        self.update_state(node, |state| state.skipped_turn_count -= 1.0 / candidate_count as f32);
    }

    /// Returns how long short reads have taken lately. A read that takes as long says nothing about its node.
    pub(super) fn get_usual_duration(&self, now: Instant) -> Duration {
        let is_recent = |(_, time): &(Duration, Instant)| now < *time + USUAL_DURATION_VALIDITY;
        self.usual_duration.lock().filter(is_recent).map_or(Duration::ZERO, |(duration, _)| duration)
    }

    /// Notes a read that has ended. It also earns a part of a hedge.
    pub fn record_duration(&self, duration: Duration, now: Instant) {
        self.hedge_budget.add_fraction(self.config.hedge.reads_per_hedge);
        let sum = self.get_usual_duration(now) * (USUAL_DURATION_DIVISOR - 1) + duration;
        *self.usual_duration.lock() =
            Some(((sum / USUAL_DURATION_DIVISOR).min(self.config.hedge.max_usual_duration), now));
    }

    pub fn record_hot_container(&self, key: ContainerKey, now: Instant) {
        let mut containers = self.hot_containers.lock();
        if containers.insert(key, now).is_none() {
            containers
                .retain(|_, time| now.saturating_duration_since(*time) < self.config.routing.hot_period);
        }
    }

    pub fn is_container_hot(&self, key: ContainerKey, now: Instant) -> bool {
        self.hot_containers
            .lock()
            .get(&key)
            .is_some_and(|time| now.saturating_duration_since(*time) < self.config.routing.hot_period)
    }
}

impl Drop for ReadGuard<'_> {
    fn drop(&mut self) {
        self.loads.update_state(self.node, |state| state.read_count -= 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_read_does_not_delay_the_next_hedge() {
        let loads = NodeLoads::new(LoadConfig::default());
        let now = Instant::now();
        let duration = Duration::from_secs(1);
        loads.record_late_read(NodeId(1), duration, now);
        assert!(loads.get_state(NodeId(1)).estimate_latency(now) >= duration);
        assert_eq!(loads.get_state(NodeId(1)).get_expected_wait(now), Duration::ZERO);
        loads.record_delays(NodeId(1), duration, duration, now);
        assert_eq!(loads.get_state(NodeId(1)).get_expected_wait(now), duration);
    }

    #[test]
    fn the_budget_of_hedges_follows_the_reads() {
        let loads = NodeLoads::new(LoadConfig::default());
        let config = loads.config.hedge;
        let now = Instant::now();
        let spend_budget = |time| (0..).take_while(|_| loads.hedge_budget.try_spend(time)).count() as u32;
        let record_reads = |count| (0..count).for_each(|_| loads.record_duration(Duration::ZERO, now));
        record_reads(1000);
        assert_eq!(spend_budget(now), config.max_burst);
        record_reads(3 * config.reads_per_hedge);
        assert_eq!(spend_budget(now), 3);
        assert_eq!(spend_budget(now + config.interval), 1);
    }

    #[test]
    fn the_usual_duration_follows_recent_reads_up_to_its_limit() {
        let loads = NodeLoads::new(LoadConfig::default());
        let now = Instant::now();
        let duration = Duration::from_millis(200);
        loads.record_duration(duration, now);
        assert!(loads.get_usual_duration(now) < duration / 2, "one slow read is not an overload");
        (0..20).for_each(|_| loads.record_duration(duration, now));
        assert!(loads.get_usual_duration(now) > duration * 9 / 10);
        loads.record_duration(Duration::from_secs(60), now);
        assert_eq!(loads.get_usual_duration(now), loads.config.hedge.max_usual_duration);
        assert_eq!(loads.get_usual_duration(now + USUAL_DURATION_VALIDITY), Duration::ZERO);
    }
}
