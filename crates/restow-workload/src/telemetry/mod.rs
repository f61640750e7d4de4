//! Seeded shipment telemetry, in arrival order.
//!
//! A fleet of tracking devices reports in turn, each every ten minutes. A device follows one shipment after
//! another: it waits at the origin hub's depot, travels to the destination hub, waits at that depot, and goes
//! out for delivery. A row is a pure function of the options and its index, so any range of rows can be
//! generated on any machine.

mod device;
mod hubs;
mod random;
mod reading;

use std::ops::Range;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;

pub(crate) use device::{Device, MAX_POSITION_ERROR};
use hubs::{CONTINENT_COUNT, HUBS, HUBS_PER_CONTINENT};
use random::{KeyedRandom, ZipfTable};
pub use reading::Reading;

/// 2026-01-01T00:00:00Z.
const START_MICROSECONDS: i64 = 1_767_225_600_000_000;
const REPORT_INTERVAL_MS: u64 = 600_000;
const REPORTS_PER_DAY: u64 = 86_400_000 / REPORT_INTERVAL_MS;
const DEFAULT_DAY_COUNT: u64 = 30;
const MIN_DEFAULT_DEVICE_COUNT: u64 = 50;
const CUSTOMER_COUNT: u16 = 5000;
pub(crate) const CARRIERS: [&str; 8] =
    ["northwind", "bluefin", "meridian", "kestrel", "polar_link", "transalpine", "sunline", "harbor_express"];
const SHIPMENT_ID_BITS: u32 = 44;
const SHIPMENT_ID_FACTORS: [u64; 2] = [0x9e37_79b9_7f4a_7c15, 0xbf58_476d_1ce4_e5b9];
/// The longest time for which a device buffers a reading.
const MAX_DELAY_MS: u64 = 86_400_000;
/// The most times that a device sends one row again.
const MAX_DUPLICATE_COUNT: u64 = 16;

/// Separates the random numbers drawn for different purposes.
const DEVICE_STREAM: u64 = u64::MAX;
const DUPLICATE_STREAM: u64 = u64::MAX - 1;
const READING_STREAM: u64 = u64::MAX - 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TelemetryOptions {
    pub seed: u64,
    /// The fleet size, at least 1. Each device adds 144 rows a day.
    pub device_count: u32,
    /// Keeps every bit of the coordinates, instead of five decimal digits.
    pub has_full_precision: bool,
}

impl TelemetryOptions {
    /// Returns options under which `row_count` rows span 30 days, or less for a small `row_count`.
    pub fn for_row_count(seed: u64, row_count: u64) -> Self {
        Self::for_period(seed, row_count, DEFAULT_DAY_COUNT)
    }

    /// Like [`Self::for_row_count`], for `day_count` days.
    pub fn for_period(seed: u64, row_count: u64, day_count: u64) -> Self {
        let device_count = row_count / (day_count.max(1) * REPORTS_PER_DAY);
        let device_count = device_count.clamp(MIN_DEFAULT_DEVICE_COUNT, i32::MAX as u64) as u32;
        Self { seed, device_count, has_full_precision: false }
    }
}

pub struct TelemetryGenerator {
    options: TelemetryOptions,
    continents: ZipfTable,
    hubs: ZipfTable,
    customers: ZipfTable,
    carriers: ZipfTable,
}

/// A latitude and a longitude. The longitude is wrapped only on output, so that routes can cross ±180.
type Point = (f64, f64);

struct Shipment {
    id: i64,
    customer_id: i32,
    carrier: &'static str,
    report_count: u64,
    origin: Point,
    destination: Point,
    /// The route's greatest displacement from a straight line.
    detour: Point,
    /// The delivery address, relative to `destination`.
    delivery_offset: Point,
    set_point_c: f64,
    /// The progress at which cooling fails; above 1 for most shipments.
    failure_progress: f64,
    humidity_pct: Option<f64>,
}

impl TelemetryGenerator {
    pub fn new(options: TelemetryOptions) -> Self {
        Self {
            options: TelemetryOptions { device_count: options.device_count.max(1), ..options },
            continents: ZipfTable::new(CONTINENT_COUNT as u16),
            hubs: ZipfTable::new(HUBS_PER_CONTINENT as u16),
            customers: ZipfTable::new(CUSTOMER_COUNT),
            carriers: ZipfTable::new(CARRIERS.len() as u16),
        }
    }

    pub fn get_schema() -> SchemaRef {
        reading::convert_readings(&[]).schema()
    }

    pub fn get_device_count(&self) -> u64 {
        u64::from(self.options.device_count)
    }

    pub fn get_rows_per_day(&self) -> u64 {
        self.get_device_count() * REPORTS_PER_DAY
    }

    /// Returns the time at which a row arrives, in microseconds. Its `ts` is never later.
    pub fn get_arrival_time(&self, row_index: u64) -> i64 {
        let elapsed_ms =
            u128::from(row_index) * u128::from(REPORT_INTERVAL_MS) / u128::from(self.get_device_count());
        START_MICROSECONDS + elapsed_ms as i64 * 1000
    }

    pub fn generate_batch(&self, row_indexes: Range<u64>) -> RecordBatch {
        reading::convert_readings(&row_indexes.map(|index| self.generate_reading(index)).collect::<Vec<_>>())
    }

    pub fn generate_reading(&self, row_index: u64) -> Reading {
        let round = row_index / self.get_device_count();
        Device::new(self, row_index % self.get_device_count(), round).generate_reading(round)
    }

    /// Returns the shipment that the device of a row had before that row's. All its rows precede that row.
    pub fn find_previous_shipment(&self, row_index: u64) -> Option<i64> {
        let mut device = self.open_device(row_index % self.get_device_count());
        let rounds = (0..=row_index / self.get_device_count()).rev();
        let mut ids = rounds.map(|round| device.generate_reading(round).shipment_id);
        let current_id = ids.next()?;
        ids.find(|id| *id != current_id)
    }

    /// Returns the device whose rows have the index `round * device_count + device_index`.
    pub(crate) fn open_device(&self, device_index: u64) -> Device<'_> {
        Device::new(self, device_index, 0)
    }

    /// Returns a time that is not after the `ts` of any row from `row_index` on.
    pub(crate) fn get_earliest_time(&self, row_index: u64) -> i64 {
        let original_index = row_index.saturating_sub(MAX_DUPLICATE_COUNT * self.get_device_count());
        self.get_arrival_time(original_index) - MAX_DELAY_MS as i64 * 1000
    }

    /// Returns the index and the reading of every row of a shipment among `row_indexes`.
    pub(crate) fn iter_shipment_rows(
        &self,
        shipment_id: i64,
        row_indexes: Range<u64>,
    ) -> impl Iterator<Item = (u64, Reading)> {
        let sequence_index = unscramble_id(shipment_id).saturating_sub(1);
        let mut device = self.open_device(sequence_index % self.get_device_count());
        let rounds = device.get_shipment_rounds(sequence_index / self.get_device_count());
        let limits = device.find_rounds(&row_indexes);
        (rounds.start.max(limits.start)..limits.end.min(rounds.end + MAX_DUPLICATE_COUNT))
            .map(move |round| (device.get_row_index(round), device.generate_reading(round)))
            .filter(move |(_, reading)| reading.shipment_id == shipment_id)
    }

    fn create_shipment(&self, device: u64, shipment_index: u64, report_count: u64) -> Shipment {
        let mut random = KeyedRandom::new(self.options.seed, [device, shipment_index]);
        let origin_continent = self.continents.sample_index(&mut random);
        let destination_continent =
            if random.next_one_in(8) { self.continents.sample_index(&mut random) } else { origin_continent };
        let origin_hub = self.hubs.sample_index(&mut random);
        let mut destination_hub = self.hubs.sample_index(&mut random);
        if destination_hub == origin_hub {
            destination_hub = (origin_hub + 1) % HUBS_PER_CONTINENT;
        }
        let origin = HUBS[origin_continent][origin_hub];
        let destination = HUBS[destination_continent][destination_hub];
        let extent = (destination.0 - origin.0).abs() + wrap_longitude(destination.1 - origin.1).abs();
        let max_detour = (extent * 0.15).min(8.0);
        Shipment {
            id: scramble_id(shipment_index * self.get_device_count() + device + 1),
            customer_id: self.customers.sample_index(&mut random) as i32 + 1,
            carrier: CARRIERS[self.carriers.sample_index(&mut random)],
            report_count,
            origin,
            destination,
            detour: (max_detour * random.next_deviation(), max_detour * random.next_deviation()),
            delivery_offset: (0.8 * random.next_deviation(), 1.2 * random.next_deviation()),
            set_point_c: [5.0, 5.0, 5.0, 4.0, 4.0, 6.0, -18.0, 18.0][random.next_below(8) as usize],
            failure_progress: random.next_below(2000) as f64 / 100.0,
            humidity_pct: (!random.next_one_in(10)).then(|| (45 + random.next_below(45)) as f64),
        }
    }

    fn round_position(&self, (lat, lon): Point) -> Point {
        let lon = wrap_longitude(lon);
        match self.options.has_full_precision {
            true => (lat, lon),
            false => (round_to_multiple(lat, 1e5), round_to_multiple(lon, 1e5)),
        }
    }
}

impl Shipment {
    /// Returns the status, position and speed at `progress`, which runs from 0 to 1.
    #[inline(always)]
    fn locate(&self, progress: f64, random: &mut KeyedRandom) -> (&'static str, Point, f64) {
        const DEPARTURE: f64 = 0.08;
        const ARRIVAL: f64 = 0.80;
        const DISPATCH: f64 = 0.87;
        const DELIVERY: f64 = 0.98;
        const KM_PER_DEGREE: f64 = 95.0;
        let (status, start, offset, detour, leg) = match progress {
            ..DEPARTURE => return ("at_depot", self.origin, 0.0),
            DEPARTURE..ARRIVAL => {
                let offset =
                    (self.destination.0 - self.origin.0, wrap_longitude(self.destination.1 - self.origin.1));
                ("in_transit", self.origin, offset, self.detour, DEPARTURE..ARRIVAL)
            }
            ARRIVAL..DISPATCH => return ("at_depot", self.destination, 0.0),
            DISPATCH..DELIVERY => {
                ("out_for_delivery", self.destination, self.delivery_offset, (0.0, 0.0), DISPATCH..DELIVERY)
            }
            _ => {
                let address = (
                    self.destination.0 + self.delivery_offset.0,
                    self.destination.1 + self.delivery_offset.1,
                );
                return ("delivered", address, 0.0);
            }
        };
        let fraction = (progress - leg.start) / (leg.end - leg.start);
        let bend = 4.0 * fraction * (1.0 - fraction);
        let position = (
            start.0 + offset.0 * fraction + detour.0 * bend + 0.002 * random.next_deviation(),
            start.1 + offset.1 * fraction + detour.1 * bend + 0.002 * random.next_deviation(),
        );
        let leg_hours = (leg.end - leg.start) * (self.report_count * REPORT_INTERVAL_MS) as f64 / 3_600_000.0;
        let mean_speed_kmh = (offset.0 * offset.0 + offset.1 * offset.1).sqrt() * KM_PER_DEGREE / leg_hours;
        (status, position, 1.0 + mean_speed_kmh * (1.0 + 0.5 * random.next_deviation()))
    }
}

/// Rounds to a multiple of `1 / scale`.
fn round_to_multiple(value: f64, scale: f64) -> f64 {
    // The integer conversion is faster than `round`, and never yields -0.0.
    (value * scale + 0.5f64.copysign(value)) as i64 as f64 / scale
}

fn wrap_longitude(lon: f64) -> f64 {
    match lon {
        ..-180.0 => lon + 360.0,
        180.0.. => lon - 360.0,
        _ => lon,
    }
}

/// Permutes the `SHIPMENT_ID_BITS`-bit integers, so that ids, like tracking numbers, reveal no order.
fn scramble_id(sequence_number: u64) -> i64 {
    permute_id_bits(sequence_number, SHIPMENT_ID_FACTORS) as i64
}

fn unscramble_id(shipment_id: i64) -> u64 {
    // Each step of Newton's method doubles the number of correct bits of an odd factor's modular inverse.
    let invert = |factor: u64| {
        (0..5)
            .fold(factor, |inverse, _| inverse.wrapping_mul(2u64.wrapping_sub(factor.wrapping_mul(inverse))))
    };
    let [first, second] = SHIPMENT_ID_FACTORS.map(invert);
    permute_id_bits(shipment_id as u64, [second, first])
}

fn permute_id_bits(bits: u64, factors: [u64; 2]) -> u64 {
    let mask = (1 << SHIPMENT_ID_BITS) - 1;
    let bits = bits.wrapping_mul(factors[0]) & mask;
    (bits ^ (bits >> (SHIPMENT_ID_BITS / 2))).wrapping_mul(factors[1]) & mask
}

#[cfg(test)]
mod tests;
