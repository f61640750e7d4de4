//! The load of one copy of a partition.

use std::time::{Duration, Instant};

use rand::Rng;
use restow_types::{ContainerId, CopyReport, KeyRegion};

use super::{CALL_SECONDS, sample_example};
use crate::summary::{MEAN_LIFETIME_SECONDS, compute_decay};

/// The time constants of the two moving averages.
pub(super) const RECENT_SECONDS: f64 = 2.0;
const SUSTAINED_SECONDS: f64 = 120.0;
/// A younger copy reports no rate of queries, since they may have yet to start.
const MIN_RATE_PERIOD: Duration = Duration::from_mins(10);

pub struct QueryExample {
    pub region: KeyRegion,
    /// The oldest container that the query can match.
    pub first_container: Option<ContainerId>,
}

pub struct PartitionLoad {
    recent_load: f64,
    sustained_load: f64,
    /// It decays as the savings of queries without an index do.
    query_count: f64,
    opening_time: Instant,
    /// The time of the last query, or of the creation.
    update_time: Instant,
    queries: Vec<QueryExample>,
}

impl PartitionLoad {
    pub fn new(now: Instant) -> Self {
        Self {
            recent_load: 0.0,
            sustained_load: 0.0,
            query_count: 0.0,
            opening_time: now,
            update_time: now,
            queries: Vec::new(),
        }
    }

    /// Calls `describe_query` only if the query becomes an example.
    pub fn record_query(
        &mut self,
        cpu_time: Duration,
        now: Instant,
        random: &mut impl Rng,
        describe_query: impl FnOnce() -> Option<QueryExample>,
    ) {
        let report = self.decay_loads(now);
        let seconds = cpu_time.as_secs_f64() + CALL_SECONDS;
        self.recent_load = report.recent_load + seconds / RECENT_SECONDS;
        // A plain average would need minutes to rise in a new copy, and a pause would meanwhile remove its partition's copies.
        self.sustained_load = (report.sustained_load + seconds / SUSTAINED_SECONDS).max(self.recent_load);
        self.query_count = self.query_count * compute_decay(report.idle_time) + 1.0;
        self.update_time = self.update_time.max(now);
        sample_example(&mut self.queries, self.query_count, random, describe_query);
    }

    pub fn list_queries(&self) -> Vec<KeyRegion> {
        self.queries.iter().map(|query| query.region.clone()).collect()
    }

    /// Fills in only the fields that describe the load.
    pub fn create_report(&self, now: Instant) -> CopyReport {
        let first_containers = self.queries.iter().filter_map(|query| query.first_container).collect();
        let report = self.decay_loads(now);
        let age = now.saturating_duration_since(self.opening_time);
        let period_seconds = MEAN_LIFETIME_SECONDS * (1.0 - compute_decay(age));
        let query_rate = (age >= MIN_RATE_PERIOD)
            .then(|| self.query_count * compute_decay(report.idle_time) / period_seconds);
        CopyReport { first_containers, query_rate, ..report }
    }

    fn decay_loads(&self, now: Instant) -> CopyReport {
        let idle_time = now.saturating_duration_since(self.update_time);
        CopyReport {
            recent_load: self.recent_load * (-idle_time.as_secs_f64() / RECENT_SECONDS).exp(),
            sustained_load: self.sustained_load * (-idle_time.as_secs_f64() / SUSTAINED_SECONDS).exp(),
            idle_time,
            ..CopyReport::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sustained_load_of_a_new_copy_outlasts_a_pause_and_then_fades() {
        let start = Instant::now();
        let mut load = PartitionLoad::new(start);
        for ms in 0..10_000 {
            load.record_query(
                Duration::from_micros(300),
                start + Duration::from_millis(ms),
                &mut rand::rng(),
                || None,
            );
        }
        let report = load.create_report(start + Duration::from_secs(30));
        assert!(report.recent_load < 0.01 && (0.4..0.5).contains(&report.sustained_load), "{report:?}");
        assert!(load.create_report(start + Duration::from_mins(10)).sustained_load < 0.01);
    }

    #[test]
    fn the_query_rate_does_not_depend_on_the_age_of_a_copy() {
        let start = Instant::now();
        let mut load = PartitionLoad::new(start);
        for second in 1..=20_000 {
            let now = start + Duration::from_secs(second);
            load.record_query(Duration::ZERO, now, &mut rand::rng(), || None);
            let rate = load.create_report(now).query_rate;
            assert_eq!(rate.map(|rate| (rate * 100.0).round()), (second >= 600).then_some(100.0));
        }
    }
}
