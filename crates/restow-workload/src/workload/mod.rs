//! The rows and queries of the main job. Nothing here depends on the system under test.

mod query;
mod regions;
mod routing;

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use rand::distr::weighted::WeightedIndex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;
use restow_types::{Error, Result};

pub use query::{PROGRAM_NAME, PROGRAM_SOURCE, Query, QueryKind, Window};
use regions::{MAX_JITTER, Region, choose_regions};

use crate::{TelemetryGenerator, TelemetryOptions};
pub use routing::{Routing, RoutingKind};

/// The weights of [`QueryKind::INTERACTIVE`].
pub const DEFAULT_MIX: [u32; 4] = [60, 20, 10, 10];
pub const DEFAULT_REGION_ROWS: u64 = 3000;

const SECONDS_PER_DAY: i64 = 86_400;
const MICROSECONDS_PER_SECOND: i64 = 1_000_000;
const AGGREGATE_DAY_COUNT: i64 = 7;
/// About 62% of the queries on a 30-day table read its newest day.
const AGE_EXPONENT: f64 = 2.0;

pub struct Workload {
    pub generator: TelemetryGenerator,
    seed: u64,
    regions: Vec<Region>,
    kinds: WeightedIndex<u32>,
    /// The index of the region that is read most. The others follow it in order.
    first_region: AtomicUsize,
    has_hot_point: AtomicBool,
}

impl Workload {
    /// `region_rows` is the approximate result size of a region query.
    pub fn new(options: TelemetryOptions, mix: &[u32], region_rows: u64) -> Result<Self> {
        let kinds = WeightedIndex::new(mix).ok().filter(|_| mix.len() == QueryKind::INTERACTIVE.len());
        let kinds = kinds.ok_or_else(|| {
            Error::invalid_input(format!(
                "the mix {mix:?} is invalid; give four weights (region, lookup, aggregate, program), not all 0"
            ))
        })?;
        let generator = TelemetryGenerator::new(options);
        let regions = choose_regions(&generator, options.seed, region_rows);
        Ok(Self {
            generator,
            seed: options.seed,
            regions,
            kinds,
            first_region: AtomicUsize::new(0),
            has_hot_point: AtomicBool::new(false),
        })
    }

    /// Gives the traffic of the busiest regions to regions that had little.
    pub fn move_hot_regions(&self) {
        self.first_region.fetch_add(self.regions.len() / 2, Ordering::Relaxed);
    }

    /// While this is set, half of the mix reads the newest day of the region that had the least traffic.
    pub fn set_hot_point(&self, has_hot_point: bool) {
        self.has_hot_point.store(has_hot_point, Ordering::Relaxed);
    }

    /// Returns the random numbers of one sequence of queries. Different ids give independent sequences.
    pub fn create_random_stream(&self, stream_id: u64) -> ChaCha8Rng {
        let mut random = ChaCha8Rng::seed_from_u64(!self.seed);
        random.set_stream(stream_id);
        random
    }

    /// Draws an interactive query with fresh parameters, for a table that has `row_count` rows.
    pub fn draw_query(&self, random: &mut ChaCha8Rng, row_count: u64) -> Query {
        self.draw_query_of_kind(random, row_count, None)
    }

    /// Without `kind`, draws it from the mix.
    pub fn draw_query_of_kind(
        &self,
        random: &mut ChaCha8Rng,
        row_count: u64,
        kind: Option<QueryKind>,
    ) -> Query {
        if kind.is_none() && self.has_hot_point.load(Ordering::Relaxed) && random.random() {
            return Query::Region(self.draw_window_of_rank(random, self.regions.len() - 1, row_count, 1));
        }
        let rows_per_day = self.generator.get_rows_per_day();
        let age_days = draw_zipf_index(random, row_count / rows_per_day, AGE_EXPONENT);
        let newest_row = row_count.saturating_sub(age_days * rows_per_day);
        match kind.unwrap_or_else(|| QueryKind::INTERACTIVE[random.sample(&self.kinds)]) {
            QueryKind::Lookup => {
                let device_count = self.generator.get_device_count();
                let round = newest_row.saturating_sub(random.random_range(0..rows_per_day)) / device_count;
                let row_index = round * device_count + draw_zipf_index(random, device_count, 1.0);
                Query::Lookup { shipment_id: self.generator.generate_reading(row_index).shipment_id }
            }
            QueryKind::Aggregate => {
                Query::Aggregate(self.draw_window(random, newest_row, AGGREGATE_DAY_COUNT))
            }
            QueryKind::Program => Query::Program {
                window: self.draw_window(random, newest_row, 1),
                tolerance_c: f64::from(random.random_range(100..400)) / 100.0,
            },
            QueryKind::TableScan => Self::draw_table_scan(random),
            QueryKind::Region => Query::Region(self.draw_window(random, newest_row, 1)),
        }
    }

    /// Returns whether `query` is a region query of the newest day of a table with about `row_count` rows.
    pub fn is_newest_region(&self, query: &Query, row_count: u64) -> bool {
        let min_end_time =
            self.generator.get_arrival_time(row_count) - SECONDS_PER_DAY * MICROSECONDS_PER_SECOND / 2;
        matches!(query, Query::Region(window) if window.end_time >= min_end_time)
    }

    pub fn draw_table_scan(random: &mut ChaCha8Rng) -> Query {
        Query::TableScan {
            humidity_weight: f64::from(random.random_range(100..500)) / 1000.0,
            threshold: f64::from(random.random_range(-40_000..-10_000)) / 1000.0,
        }
    }

    /// The window ends up to an hour after `newest_row`, so that the newest windows include appends in flight.
    pub fn draw_window(&self, random: &mut ChaCha8Rng, newest_row: u64, day_count: i64) -> Window {
        let rank = draw_zipf_index(random, self.regions.len() as u64, 1.0) as usize;
        self.draw_window_of_rank(random, rank, newest_row, day_count)
    }

    fn draw_window_of_rank(
        &self,
        random: &mut ChaCha8Rng,
        rank: usize,
        newest_row: u64,
        day_count: i64,
    ) -> Window {
        let region = self.regions[(self.first_region.load(Ordering::Relaxed) + rank) % self.regions.len()];
        let mut draw_jitter = || region.radius * random.random_range(-MAX_JITTER..MAX_JITTER);
        let (lat, lon) = (region.lat + draw_jitter(), region.lon + draw_jitter());
        let radius = region.radius + draw_jitter();
        let round_degrees = |degrees: f64| (degrees * 1e4).round() / 1e4;
        let newest_second = self.generator.get_arrival_time(newest_row) / MICROSECONDS_PER_SECOND;
        let end_second = newest_second + random.random_range(1..3600);
        Window {
            min_lat: round_degrees(lat - radius),
            max_lat: round_degrees(lat + radius),
            min_lon: round_degrees(lon - radius),
            max_lon: round_degrees(lon + radius),
            start_time: (end_second - day_count * SECONDS_PER_DAY) * MICROSECONDS_PER_SECOND,
            end_time: end_second * MICROSECONDS_PER_SECOND,
        }
    }
}

/// Returns an index below `item_count`, or 0 if that is 0.
fn draw_zipf_index(random: &mut ChaCha8Rng, item_count: u64, exponent: f64) -> u64 {
    Zipf::new(item_count as f64, exponent).map_or(0, |zipf| random.sample(zipf) as u64 - 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queries_follow_the_mix_and_favor_the_newest_day() {
        let row_count = 10_000_000;
        let options = TelemetryOptions::for_row_count(1, row_count);
        let workload = Workload::new(options, &DEFAULT_MIX, DEFAULT_REGION_ROWS).unwrap();
        let draw_queries = |stream_id| {
            let mut random = workload.create_random_stream(stream_id);
            (0..10_000).map(|_| workload.draw_query(&mut random, row_count)).collect::<Vec<_>>()
        };
        let queries = draw_queries(0);
        assert_eq!(queries, draw_queries(0));
        assert_ne!(queries, draw_queries(1));
        for (kind, weight) in QueryKind::INTERACTIVE.into_iter().zip(DEFAULT_MIX) {
            let count = queries.iter().filter(|query| query.get_kind() == kind).count();
            assert!(count.abs_diff(weight as usize * 100) < 200, "{count} {kind} queries");
        }
        let newest_time = workload.generator.get_arrival_time(row_count);
        let is_newest =
            |query: &&Query| matches!(query, Query::Region(window) if window.end_time > newest_time);
        assert!((3400..4000).contains(&queries.iter().filter(is_newest).count()));
    }
}
