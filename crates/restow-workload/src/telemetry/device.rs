//! The rows of one device. Consecutive ones share their shipment, so they cost less than rows in arrival order.

use std::ops::Range;

use super::random::KeyedRandom;
use super::{
    DEVICE_STREAM, DUPLICATE_STREAM, MAX_DELAY_MS, MAX_DUPLICATE_COUNT, Point, READING_STREAM,
    REPORT_INTERVAL_MS, Reading, Shipment, TelemetryGenerator, round_to_multiple, wrap_longitude,
};

/// Bounds the difference between [`Device::estimate_position`] and the row's position, in degrees.
pub const MAX_POSITION_ERROR: f64 = 1e-5;

/// In each round, every device sends one row.
pub struct Device<'a> {
    generator: &'a TelemetryGenerator,
    index: u64,
    /// The length of each of its shipments, in rounds.
    report_count: u64,
    /// The reports of its first shipment that precede round 0.
    report_offset: u64,
    shipment: Shipment,
    /// The index of the first report of `shipment`, which is its round plus `report_offset`.
    first_report: u64,
}

/// The values of a row that determine its position.
struct Location {
    /// The row that this one is, or repeats.
    row_index: u64,
    delay_ms: u64,
    progress: f64,
    status: &'static str,
    position: Point,
    speed_kmh: f64,
    random: KeyedRandom,
}

impl<'a> Device<'a> {
    pub(super) fn new(generator: &'a TelemetryGenerator, index: u64, round: u64) -> Self {
        let mut random = KeyedRandom::new(generator.options.seed, [DEVICE_STREAM, index]);
        let report_count = 150 + random.next_below(300);
        let report_offset = random.next_below(report_count);
        let shipment_index = (round + report_offset) / report_count;
        let shipment = generator.create_shipment(index, shipment_index, report_count);
        Self {
            generator,
            index,
            report_count,
            report_offset,
            shipment,
            first_report: shipment_index * report_count,
        }
    }

    pub fn get_row_index(&self, round: u64) -> u64 {
        round * self.generator.get_device_count() + self.index
    }

    /// Returns the rounds in which this device sends one of `row_indexes`.
    pub fn find_rounds(&self, row_indexes: &Range<u64>) -> Range<u64> {
        let find_round =
            |row_index: u64| row_index.saturating_sub(self.index).div_ceil(self.generator.get_device_count());
        find_round(row_indexes.start)..find_round(row_indexes.end)
    }

    /// Duplicates of the shipment's last row can follow these rounds.
    pub(super) fn get_shipment_rounds(&self, shipment_index: u64) -> Range<u64> {
        let find_round = |index: u64| (index * self.report_count).saturating_sub(self.report_offset);
        find_round(shipment_index)..find_round(shipment_index + 1)
    }

    /// Returns the position before rounding, also for a row whose position is null.
    #[inline(always)]
    pub fn estimate_position(&mut self, round: u64) -> Point {
        let (lat, lon) = self.locate_row(round).position;
        (lat, wrap_longitude(lon))
    }

    pub fn generate_reading(&mut self, round: u64) -> Reading {
        let Location { row_index, delay_ms, progress, status, position, speed_kmh, mut random } =
            self.locate_row(round);
        let shipment = &self.shipment;
        let door_open = speed_kmh == 0.0 && random.next_one_in(8);
        let warming_c = ((progress - shipment.failure_progress) * 60.0).clamp(0.0, 20.0);
        let temperature_c = shipment.set_point_c
            + warming_c
            + if door_open { 2.5 } else { 0.0 }
            + 2.0 * random.next_deviation();
        Reading {
            ts: self.generator.get_arrival_time(row_index) - delay_ms as i64 * 1000,
            shipment_id: shipment.id,
            customer_id: shipment.customer_id,
            device_id: self.index as i32,
            carrier: shipment.carrier,
            status,
            position: (!random.next_one_in(300)).then(|| self.generator.round_position(position)),
            speed_kmh: round_to_multiple(speed_kmh, 10.0) as f32,
            temperature_c: (!random.next_one_in(50)).then(|| round_to_multiple(temperature_c, 10.0)),
            humidity_pct: shipment.humidity_pct.map(|mean| (mean + 8.0 * random.next_deviation()) as i16),
            battery_pct: (100.0 - progress * self.report_count as f64 / 5.0) as i16,
            door_open,
        }
    }

    /// Also makes `shipment` the row's.
    #[inline(always)]
    fn locate_row(&mut self, mut round: u64) -> Location {
        let seed = self.generator.options.seed;
        // A device that missed an acknowledgement sends its previous row again.
        let earliest_round = round.saturating_sub(MAX_DUPLICATE_COUNT);
        while round > earliest_round
            && KeyedRandom::new(seed, [DUPLICATE_STREAM, self.get_row_index(round)]).next_one_in(500)
        {
            round -= 1;
        }
        let report_index = round + self.report_offset;
        if report_index.wrapping_sub(self.first_report) >= self.report_count {
            *self = Self::new(self.generator, self.index, round);
        }
        let row_index = self.get_row_index(round);
        let mut random = KeyedRandom::new(seed, [READING_STREAM, row_index]);
        let elapsed_ms = (report_index - self.first_report) * REPORT_INTERVAL_MS;
        // One reading in a hundred was buffered without coverage, for up to a day.
        let max_delay_ms = if random.next_one_in(100) { MAX_DELAY_MS } else { 2000 };
        let delay_ms = random.next_below(max_delay_ms.min(elapsed_ms) + 1);
        let progress = (elapsed_ms - delay_ms) as f64 / (self.report_count * REPORT_INTERVAL_MS) as f64;
        let (status, position, speed_kmh) = self.shipment.locate(progress, &mut random);
        Location { row_index, delay_ms, progress, status, position, speed_kmh, random }
    }
}
