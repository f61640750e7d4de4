//! One node's bounded, decaying record of the selective scans of a table's containers.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::Rng;
use restow_types::{
    ColumnId, FanOutClass, GlobalIndex, GlobalIndexId, GlobalIndexes, QueryShape, TableVersion,
};

use super::{can_serve_query, sample_example};
use crate::summary::compute_decay;

/// Queries that match more rows are long scans, for which asking many nodes is a gain.
pub(super) const MAX_MATCHES: f64 = 200_000.0;
/// Past this, a new class replaces the one that has used the least CPU time.
const MAX_CLASS_COUNT: usize = 16;

/// One page of a scan.
pub struct FanOutPage {
    /// The number of nodes that the scan asked at its start.
    pub fan_out: u32,
    pub is_first_page: bool,
    pub cpu_time: Duration,
    pub rows_matched: u64,
}

pub struct FanOutSummary {
    classes: Vec<FanOutClass>,
    decay_time: Instant,
    /// Each with the version of its coverage, and whether it is readable.
    known_indexes: Vec<(GlobalIndexId, TableVersion, bool)>,
}

impl FanOutSummary {
    pub fn new(now: Instant) -> Self {
        Self { classes: Vec::new(), decay_time: now, known_indexes: Vec::new() }
    }

    /// Calls `describe_query` only if the query becomes an example.
    pub fn record_page(
        &mut self,
        tested_columns: Vec<ColumnId>,
        page: &FanOutPage,
        now: Instant,
        random: &mut impl Rng,
        describe_query: impl FnOnce() -> QueryShape,
    ) {
        // A few long scans must not hide the selective queries that test the same columns.
        if tested_columns.is_empty() || page.rows_matched as f64 * f64::from(page.fan_out) > MAX_MATCHES {
            return;
        }
        self.decay_sums(now);
        let position = self.classes.iter().position(|class| class.tested_columns == tested_columns);
        let position = position.unwrap_or_else(|| {
            self.classes.sort_by(|left, right| right.cpu_seconds.total_cmp(&left.cpu_seconds));
            self.classes.truncate(MAX_CLASS_COUNT - 1);
            self.classes.push(FanOutClass { tested_columns, ..FanOutClass::default() });
            self.classes.len() - 1
        });
        let class = &mut self.classes[position];
        class.cpu_seconds += page.cpu_time.as_secs_f64();
        class.rows_matched += page.rows_matched as f64;
        if page.is_first_page {
            class.query_count += 1.0 / f64::from(page.fan_out);
            class.request_count += 1.0;
            sample_example(&mut class.examples, class.request_count, random, || {
                Some(Arc::new(describe_query()))
            });
        }
    }

    pub fn list_classes(&mut self, now: Instant) -> Vec<FanOutClass> {
        self.decay_sums(now);
        self.classes.clone()
    }

    /// Forgets the classes of which a new or extended index serves most queries, so that the others must earn a wider
    /// one, or older containers.
    pub fn remove_served_classes(&mut self, indexes: &GlobalIndexes) {
        let describe_index = |index: &GlobalIndex| (index.id, index.coverage_changed_at, index.is_readable());
        for index in indexes.indexes.iter().filter(|it| !self.known_indexes.contains(&describe_index(it))) {
            self.classes.retain(|class| {
                let served = class.examples.iter().filter(|query| can_serve_query(&index.definition, query));
                2 * served.count() < class.examples.len()
            });
        }
        self.known_indexes = indexes.indexes.iter().map(describe_index).collect();
    }

    pub fn get_activity_time(&self) -> Instant {
        self.decay_time
    }

    fn decay_sums(&mut self, now: Instant) {
        let factor = compute_decay(now.saturating_duration_since(self.decay_time));
        for FanOutClass { query_count, request_count, cpu_seconds, rows_matched, .. } in &mut self.classes {
            [query_count, request_count, cpu_seconds, rows_matched]
                .into_iter()
                .for_each(|sum| *sum *= factor);
        }
        self.decay_time = self.decay_time.max(now);
    }
}
