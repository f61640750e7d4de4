//! The load of one copy of a partition.

use std::time::{Duration, Instant};

use rand::Rng;
use restow_types::{CopyReport, KeyRegion};

use super::{CALL_SECONDS, sample_example};

/// The time constants of the two moving averages.
pub(super) const RECENT_SECONDS: f64 = 2.0;
const SUSTAINED_SECONDS: f64 = 120.0;

pub struct PartitionLoad {
    recent_load: f64,
    sustained_load: f64,
    query_count: f64,
    /// The time of the last query, or of the creation.
    update_time: Instant,
    queries: Vec<KeyRegion>,
}

impl PartitionLoad {
    pub fn new(now: Instant) -> Self {
        Self {
            recent_load: 0.0,
            sustained_load: 0.0,
            query_count: 0.0,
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
        describe_query: impl FnOnce() -> Option<KeyRegion>,
    ) {
        let report = self.create_report(now);
        let seconds = cpu_time.as_secs_f64() + CALL_SECONDS;
        self.recent_load = report.recent_load + seconds / RECENT_SECONDS;
        self.sustained_load = report.sustained_load + seconds / SUSTAINED_SECONDS;
        self.query_count += 1.0;
        self.update_time = self.update_time.max(now);
        sample_example(&mut self.queries, self.query_count, random, describe_query);
    }

    pub fn list_queries(&self) -> Vec<KeyRegion> {
        self.queries.clone()
    }

    /// Fills in only the fields that describe the load.
    pub fn create_report(&self, now: Instant) -> CopyReport {
        let idle_time = now.saturating_duration_since(self.update_time);
        CopyReport {
            recent_load: self.recent_load * (-idle_time.as_secs_f64() / RECENT_SECONDS).exp(),
            sustained_load: self.sustained_load * (-idle_time.as_secs_f64() / SUSTAINED_SECONDS).exp(),
            idle_time,
            ..CopyReport::default()
        }
    }
}
