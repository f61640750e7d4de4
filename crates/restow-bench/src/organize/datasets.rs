//! Three unrelated tables in arrival order, each with its queries and the layout that an expert would choose.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, Float64Array, Int64Array, RecordBatch, StringArray, TimestampMicrosecondArray};
use restow_client::{BoundingBox, Operation};
use restow_testkit::{TelemetryGenerator, TelemetryOptions};
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::queries::{Template, Test};

const DAY_MICROSECONDS: f64 = 86_400e6;
const DAY_COUNT: u64 = 30;
/// 2026-01-01T00:00:00Z
const START_MICROSECONDS: i64 = 1_767_225_600_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Schema {
    /// Shipments: a box on the map over a day, and one shipment
    Telemetry,
    /// Web requests, with string keys: one site over a day, and one session
    Clicks,
    /// Detections of stars: a box on the sky at any time, and one star
    Survey,
}

/// The queries of one schema.
pub struct Templates {
    pub region: Template,
    pub lookup: Template,
    /// Needs another order than `region`, and too many columns for an index.
    pub opposite: Template,
    /// No layout can prune it.
    pub full_scan: Template,
}

pub struct Dataset {
    schema: Schema,
    seed: u64,
    rows_per_day: u64,
    telemetry: TelemetryGenerator,
}

impl Dataset {
    /// The first `row_count` rows span 30 days.
    pub fn new(schema: Schema, seed: u64, row_count: u64) -> Self {
        let telemetry = TelemetryGenerator::new(TelemetryOptions::for_row_count(seed, row_count));
        Self { schema, seed, rows_per_day: row_count.div_ceil(DAY_COUNT), telemetry }
    }

    pub fn get_rows_per_day(&self) -> u64 {
        self.rows_per_day
    }

    pub fn generate_batch(&self, rows: Range<u64>) -> RecordBatch {
        let columns = match self.schema {
            Schema::Telemetry => return self.telemetry.generate_batch(rows),
            Schema::Clicks => self.generate_clicks(rows),
            Schema::Survey => self.generate_detections(rows),
        };
        RecordBatch::try_from_iter(columns).expect("the columns have one length")
    }

    /// Returns whether a region may be centered on this row. The rows of a depot are all at one point.
    pub fn is_region_center(&self, row: u64) -> bool {
        use arrow::array::AsArray;
        let is_moving = |array: &ArrayRef| array.as_string::<i32>().value(0) == "in_transit";
        self.schema != Schema::Telemetry
            || self.generate_batch(row..row + 1).column_by_name("status").is_some_and(is_moving)
    }

    pub fn list_templates(&self) -> Templates {
        use Test::{Equal, FreshEqual, FreshWindow, Opaque, Window};
        let create = |tests: &[(&'static str, Test)], columns| Template { tests: tests.to_vec(), columns };
        match self.schema {
            Schema::Telemetry => {
                let columns = &["ts", "shipment_id", "lat", "lon", "temperature_c"];
                let wide = &[
                    "ts",
                    "shipment_id",
                    "customer_id",
                    "lat",
                    "lon",
                    "temperature_c",
                    "speed_kmh",
                    "carrier",
                ];
                Templates {
                    region: create(
                        &[("lat", Window(0.3)), ("lon", Window(0.3)), ("ts", FreshWindow(DAY_MICROSECONDS))],
                        columns,
                    ),
                    lookup: create(
                        &[("shipment_id", FreshEqual)],
                        &["ts", "lat", "lon", "temperature_c", "status"],
                    ),
                    opposite: create(
                        &[("device_id", FreshEqual), ("ts", FreshWindow(DAY_MICROSECONDS))],
                        wide,
                    ),
                    full_scan: create(&[("lon", Opaque(0.0001))], columns),
                }
            }
            Schema::Clicks => {
                let columns = &["requested_at", "path", "duration_ms", "response_bytes"];
                let wide = &[
                    "requested_at",
                    "site",
                    "session",
                    "path",
                    "client_hash",
                    "duration_ms",
                    "response_bytes",
                ];
                Templates {
                    region: create(
                        &[("site", Equal), ("requested_at", FreshWindow(DAY_MICROSECONDS))],
                        columns,
                    ),
                    lookup: create(&[("session", FreshEqual)], &["requested_at", "path", "duration_ms"]),
                    opposite: create(
                        &[("duration_ms", FreshWindow(0.2)), ("requested_at", FreshWindow(DAY_MICROSECONDS))],
                        wide,
                    ),
                    full_scan: create(&[("duration_ms", Opaque(0.001))], columns),
                }
            }
            Schema::Survey => {
                let columns = &["observed", "star", "ascension", "declination", "magnitude"];
                let wide =
                    &["observed", "star", "ascension", "declination", "magnitude", "color", "flux", "noise"];
                Templates {
                    region: create(&[("declination", Window(0.7)), ("ascension", Window(0.7))], columns),
                    lookup: create(&[("star", FreshEqual)], &["observed", "magnitude"]),
                    opposite: create(&[("magnitude", FreshWindow(0.03)), ("color", FreshWindow(0.01))], wide),
                    full_scan: create(&[("flux", Opaque(0.01))], columns),
                }
            }
        }
    }

    /// Returns the operations that lay the table out for its region queries and its lookups.
    pub fn list_manual_operations(&self) -> [Operation; 2] {
        let split = |x: &str, y: &str| {
            let region = BoundingBox { x_min: f64::MIN, y_min: f64::MIN, x_max: f64::MAX, y_max: f64::MAX };
            Operation::Split { x: x.into(), y: y.into(), region }
        };
        let order = match self.schema {
            Schema::Telemetry => split("lon", "lat"),
            Schema::Clicks => Operation::Recluster { columns: vec!["site".into()], use_curve: false },
            Schema::Survey => split("ascension", "declination"),
        };
        let Template { tests, columns } = self.list_templates().lookup;
        [
            order,
            Operation::AddIndex {
                column: tests[0].0.into(),
                included: columns.iter().map(|name| (*name).into()).collect(),
            },
        ]
    }

    fn draw_bits(&self, number: u64, stream: u64) -> u64 {
        xxh3_64_with_seed(&number.to_le_bytes(), self.seed.wrapping_mul(64).wrapping_add(stream))
    }

    /// Returns a number in `0..1`.
    fn draw_fraction(&self, number: u64, stream: u64) -> f64 {
        (self.draw_bits(number, stream) >> 11) as f64 / (1u64 << 53) as f64
    }

    fn generate_times(&self, rows: Range<u64>) -> ArrayRef {
        let get_time = |row| {
            START_MICROSECONDS
                + (row as f64 * DAY_MICROSECONDS / self.rows_per_day as f64 / 1e3) as i64 * 1000
        };
        Arc::new(TimestampMicrosecondArray::from_iter_values(rows.map(get_time)).with_timezone("UTC"))
    }

    /// A session has about 40 requests within 200,000 rows, all to one of 5,000 unevenly popular sites.
    fn generate_clicks(&self, rows: Range<u64>) -> Vec<(&'static str, ArrayRef)> {
        let get_session = |row: u64| row / 40 + self.draw_bits(row, 0) % 5000;
        let get_site = |row| (self.draw_fraction(get_session(row), 1).powf(1.5) * 5000.0) as u64;
        let strings =
            |get: &dyn Fn(u64) -> String| Arc::new(StringArray::from_iter_values(rows.clone().map(get))) as _;
        let integers = |get: &dyn Fn(u64) -> u64| {
            Arc::new(Int64Array::from_iter_values(rows.clone().map(|row| get(row) as i64))) as _
        };
        let durations =
            rows.clone().map(|row| round_to(-200.0 * (1.0 - self.draw_fraction(row, 2)).ln(), 1e3));
        vec![
            ("requested_at", self.generate_times(rows.clone())),
            (
                "site",
                strings(&|row| format!("www.site-{:x}.example", self.draw_bits(get_site(row), 3) >> 36)),
            ),
            ("session", strings(&|row| format!("{:016x}", self.draw_bits(get_session(row), 4)))),
            (
                "path",
                strings(&|row| format!("/products/{}", (self.draw_fraction(row, 5).powi(3) * 300.0) as u64)),
            ),
            ("client_hash", integers(&|row| self.draw_bits(get_session(row), 6) >> 32)),
            ("duration_ms", Arc::new(Float64Array::from_iter_values(durations))),
            ("response_bytes", integers(&|row| self.draw_bits(row, 7) % 200_000)),
        ]
    }

    /// Each row detects a random star, about ten times a day for each. Stars crowd toward the equator.
    fn generate_detections(&self, rows: Range<u64>) -> Vec<(&'static str, ArrayRef)> {
        let get_star = |row| self.draw_bits(row, 0) % self.rows_per_day.div_ceil(10);
        let floats =
            |get: &dyn Fn(u64) -> f64| Arc::new(Float64Array::from_iter_values(rows.clone().map(get))) as _;
        let draw_property = |row, stream| {
            self.draw_fraction(get_star(row), stream) + self.draw_fraction(row, stream + 16) * 1e-5
        };
        let stars = rows.clone().map(|row| (self.draw_bits(get_star(row), 1) >> 20) as i64);
        vec![
            ("observed", self.generate_times(rows.clone())),
            ("star", Arc::new(Int64Array::from_iter_values(stars))),
            ("ascension", floats(&|row| round_to(draw_property(row, 2) * 360.0, 1e6))),
            (
                "declination",
                floats(&|row| round_to((draw_property(row, 3) - draw_property(row, 4)) * 90.0, 1e6)),
            ),
            (
                "magnitude",
                floats(&|row| {
                    round_to(10.0 + 10.0 * draw_property(row, 5) + self.draw_fraction(row, 6), 1e3)
                }),
            ),
            (
                "color",
                floats(&|row| round_to(3.0 * draw_property(row, 7) + 0.1 * self.draw_fraction(row, 8), 1e3)),
            ),
            ("flux", floats(&|row| round_to(1e4 * self.draw_fraction(row, 9), 1e3))),
            ("noise", floats(&|row| round_to(self.draw_fraction(row, 10), 1e4))),
        ]
    }
}

fn round_to(value: f64, steps_per_unit: f64) -> f64 {
    (value * steps_per_unit).round() / steps_per_unit
}
