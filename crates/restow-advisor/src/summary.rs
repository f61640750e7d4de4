//! The bounded, decaying record of one container's queries on one node.
//!
//! It is a weighted sample: each page is kept with some chance, and its weight is divided by that chance, so
//! sums over the sample are unbiased. The chance grows with the rows that the page scanned and falls with its
//! age. A new, expensive workload therefore shows within seconds, while an earlier one is remembered for hours
//! and keeps its layout from being undone.

use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::Rng;
use restow_types::{Manifest, QuerySample, QueryShape};

const MAX_SAMPLE_COUNT: usize = 256;
const THINNED_SAMPLE_COUNT: usize = 192;
const HALF_LIFE: Duration = Duration::from_hours(1);
/// The decayed sum of a steady rate is that of this period.
pub(crate) const MEAN_LIFETIME_SECONDS: f64 = HALF_LIFE.as_secs_f64() / std::f64::consts::LN_2;
/// A sample that has decayed below this weight is dropped.
const MIN_WEIGHT: f64 = 0.01;
/// Pages of up to about this age are equally important.
const RECENT_SECONDS: f64 = 5.0;
/// Even a page that scanned nothing matters, since another layout could make it scan everything.
const BASE_ROWS: f64 = 4096.0;

/// What one page did in one container.
pub struct PageRecord<'a> {
    pub manifest: &'a Manifest,
    pub is_first_page: bool,
    pub rows_scanned: u64,
    pub rows_matched: u64,
}

pub struct WorkloadSummary {
    /// The time to which the weights and ages of `samples` refer.
    samples: Vec<(Instant, QuerySample)>,
    /// The importance below which the last thinning dropped samples.
    threshold: f64,
    thinning_time: Instant,
    /// The rows that organizers had rewritten, decayed to this time.
    rewritten_rows: (f64, Instant),
    /// The queries and their scanned rows, decayed to this time. Sums over the sample can be 10% off.
    totals: ([f64; 2], Instant),
}

pub(crate) fn compute_decay(elapsed: Duration) -> f64 {
    0.5f64.powf(elapsed.div_duration_f64(HALF_LIFE))
}

fn compute_importance(weight: f64, rows_scanned: u64, age: Duration) -> f64 {
    weight * (rows_scanned as f64 + BASE_ROWS).sqrt() / (age.as_secs_f64() + RECENT_SECONDS)
}

impl WorkloadSummary {
    pub fn new(now: Instant) -> Self {
        Self {
            samples: Vec::new(),
            threshold: 0.0,
            thinning_time: now,
            rewritten_rows: (0.0, now),
            totals: ([0.0; 2], now),
        }
    }

    /// Calls `describe_query` only if the page is sampled.
    pub fn record_page(
        &mut self,
        page: &PageRecord,
        now: Instant,
        random: &mut impl Rng,
        describe_query: impl FnOnce() -> Arc<QueryShape>,
    ) {
        let [query_count, rows_scanned] = self.get_totals(now);
        self.totals =
            ([query_count + f64::from(page.is_first_page), rows_scanned + page.rows_scanned as f64], now);
        // The threshold fades, in case the rate of queries has fallen.
        let threshold =
            self.threshold / (1.0 + now.duration_since(self.thinning_time).as_secs_f64() / RECENT_SECONDS);
        let chance = (compute_importance(1.0, page.rows_scanned, Duration::ZERO) / threshold).min(1.0);
        if random.random::<f64>() >= chance {
            return;
        }
        let sample = QuerySample {
            query: describe_query(),
            weight: 1.0 / chance,
            age: Duration::ZERO,
            is_first_page: page.is_first_page,
            version: page.manifest.version,
            newest_block: page.manifest.blocks.last().map(|block| block.id).unwrap_or_default(),
            rows_scanned: page.rows_scanned,
            rows_matched: page.rows_matched,
        };
        self.samples.push((now, sample));
        if self.samples.len() >= MAX_SAMPLE_COUNT {
            self.thin_samples(now, random);
        }
    }

    /// Returns the samples, oldest first, with their weights and ages at `now`.
    pub fn list_samples(&self, now: Instant) -> Vec<QuerySample> {
        let samples = self.samples.iter().map(|(time, sample)| {
            let elapsed = now.duration_since(*time);
            let weight = sample.weight * compute_decay(elapsed);
            QuerySample { weight, age: sample.age + elapsed, ..sample.clone() }
        });
        samples.filter(|sample| sample.weight >= MIN_WEIGHT).collect()
    }

    /// Returns the decayed numbers of queries and of scanned rows, which do not depend on the sample.
    pub fn get_totals(&self, now: Instant) -> [f64; 2] {
        let decay = compute_decay(now.duration_since(self.totals.1));
        self.totals.0.map(|total| total * decay)
    }

    /// Returns the time of the latest sampled page.
    pub fn get_activity_time(&self) -> Instant {
        self.samples.last().map_or(self.thinning_time, |(time, _)| *time)
    }

    pub fn add_rewritten_rows(&mut self, row_count: u64, now: Instant) {
        self.rewritten_rows = (self.count_rewritten_rows(now) + row_count as f64, now);
    }

    pub fn count_rewritten_rows(&self, now: Instant) -> f64 {
        self.rewritten_rows.0 * compute_decay(now.duration_since(self.rewritten_rows.1))
    }

    /// Keeps each sample with a chance in proportion to its importance. The draw is systematic, over samples
    /// grouped by their tested columns, so each kind of query keeps its share almost exactly.
    fn thin_samples(&mut self, now: Instant, random: &mut impl Rng) {
        let mut samples = self.list_samples(now);
        let list_columns =
            |sample: &QuerySample| Vec::from_iter(sample.query.tests.iter().map(|test| test.column));
        samples.sort_by_cached_key(list_columns);
        let importances: Vec<_> = samples
            .iter()
            .map(|sample| compute_importance(sample.weight, sample.rows_scanned, sample.age))
            .collect();
        self.threshold = find_threshold(importances.clone());
        self.thinning_time = now;
        self.samples.clear();
        let mut position: f64 = random.random();
        for (sample, importance) in samples.into_iter().zip(importances) {
            let chance = (importance / self.threshold).min(1.0);
            position += chance;
            if position >= 1.0 {
                position -= 1.0;
                self.samples.push((now, QuerySample { weight: sample.weight / chance, ..sample }));
            }
        }
        self.samples.sort_by_key(|(_, sample)| std::cmp::Reverse(sample.age));
    }
}

/// Returns the threshold at which the chances `min(1, importance / threshold)` sum to `THINNED_SAMPLE_COUNT`.
fn find_threshold(mut importances: Vec<f64>) -> f64 {
    if importances.len() <= THINNED_SAMPLE_COUNT {
        return 0.0;
    }
    importances.sort_by(f64::total_cmp);
    let mut total: f64 = importances.iter().sum();
    let mut slot_count = THINNED_SAMPLE_COUNT;
    while let Some(largest) =
        importances.pop_if(|largest| slot_count > 1 && *largest > total / slot_count as f64)
    {
        total -= largest;
        slot_count -= 1;
    }
    total / slot_count as f64
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;
    use restow_types::{ColumnId, RangeTest};

    use super::*;

    const ROW_COUNT: u64 = 1_000_000;

    /// Records a query on `column` each millisecond, and returns the time after the last.
    fn record_queries(
        summary: &mut WorkloadSummary,
        start: Instant,
        count: u64,
        column: u32,
        rows: u64,
    ) -> Instant {
        let manifest = Manifest { row_count: ROW_COUNT, ..Manifest::default() };
        let page =
            PageRecord { manifest: &manifest, is_first_page: true, rows_scanned: rows, rows_matched: 0 };
        let tests = vec![RangeTest { column: ColumnId(column), ranges: Vec::new() }];
        let query = Arc::new(QueryShape { tests, ..QueryShape::default() });
        let mut random = ChaCha8Rng::seed_from_u64(column.into());
        for index in 0..count {
            summary.record_page(&page, start + Duration::from_millis(index), &mut random, || query.clone());
        }
        start + Duration::from_millis(count)
    }

    fn count_queries(summary: &WorkloadSummary, now: Instant, column: u32) -> f64 {
        let samples = summary.list_samples(now);
        assert!(samples.len() < MAX_SAMPLE_COUNT);
        let samples = samples.iter().filter(|sample| sample.query.tests[0].column == ColumnId(column));
        samples.map(|sample| sample.weight).sum()
    }

    #[test]
    fn a_bounded_sample_counts_both_a_long_workload_and_a_new_one_and_decays() {
        let start = Instant::now();
        let mut summary = WorkloadSummary::new(start);
        let now = record_queries(&mut summary, start, 200_000, 1, 5000);
        let now = record_queries(&mut summary, now, 1000, 2, ROW_COUNT);
        let counts = [1, 2].map(|column| count_queries(&summary, now, column));
        assert!((150e3..250e3).contains(&counts[0]) && (700.0..1300.0).contains(&counts[1]), "{counts:?}");
        assert!((count_queries(&summary, now + HALF_LIFE, 1) / counts[0] - 0.5).abs() < 1e-6);
        assert_eq!(summary.list_samples(now + 40 * HALF_LIFE), []);
    }
}
