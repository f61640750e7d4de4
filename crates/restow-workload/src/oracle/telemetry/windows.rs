//! The expected answers of the queries over a box and a period: regions, aggregates and programs.

use std::ops::Range;

use multiversion::multiversion;
use rayon::prelude::*;

use super::selection::{CHUNK_ROWS, Selection, compute_area_key};
use super::versions::{Lifetime, RowVersions};
use super::{Case, hash_reading};
use crate::digest::{Digest, RowHash, convert_to_tenths};
use crate::telemetry::{CARRIERS, Device};
use crate::workload::{Query, Window};
use crate::{Reading, TelemetryGenerator};

/// Between these limits a segment is a day, which is the period of most windows.
pub const MIN_SEGMENT_ROWS: u64 = 1 << 18;
const MAX_SEGMENT_ROWS: u64 = 3 << 23;
/// A strip has this many times the square root of a segment's selected rows. Shorter strips cost a window more binary
/// searches, and longer ones more rows outside its latitudes.
const STRIP_LENGTH_FACTOR: usize = 4;

/// A window reads only those periods of a segment that it overlaps. Late rows have one more.
const PERIODS_PER_SEGMENT: i64 = 3;

#[derive(Clone, Copy)]
struct Row {
    lat: f64,
    lon: f64,
    ts: i64,
    lifetime: Lifetime,
    hash: RowHash,
    /// The program accepts the row exactly if its tolerance is below this. It is NaN if an argument is null.
    deviation_c: f64,
    temperature_tenths: Option<i16>,
    carrier_index: u8,
}

/// The rows of a segment with neighboring times.
struct Period {
    min_time: i64,
    max_time: i64,
    strips: Vec<Strip>,
}

/// The columns of rows with neighboring latitudes, ordered by longitude.
struct Strip {
    min_lat: f64,
    max_lat: f64,
    lats: Vec<f64>,
    lons: Vec<f64>,
    times: Vec<i64>,
    lifetimes: Vec<Lifetime>,
    hashes: Vec<RowHash>,
    deviations_c: Vec<f64>,
    carriers_and_temperatures: Vec<(u8, Option<i16>)>,
}

#[derive(Clone, Copy, Default)]
struct Group {
    row_count: i64,
    sum_tenths: i64,
    max_tenths: Option<i16>,
}

/// One case, and its expected answer over the segments so far.
struct Evaluation {
    case_index: usize,
    area_key: (i64, i64, i32),
    window: Window,
    version: u64,
    tolerance_c: Option<f64>,
    rows: Digest,
    /// For an aggregate, one group for each carrier.
    groups: Option<Box<[Group; CARRIERS.len()]>>,
}

/// Returns the index and the digest of each query with a window among `cases`.
pub fn compute_digests(
    generator: &TelemetryGenerator,
    versions: &RowVersions,
    cases: &[Case],
) -> Vec<(usize, Digest)> {
    let mut evaluations: Vec<_> = cases.par_iter().enumerate().filter_map(Evaluation::new).collect();
    // Windows with the same key read the same rows, which then stay in the CPU's cache.
    evaluations.par_sort_unstable_by_key(|evaluation| evaluation.area_key);
    let all_rows = versions.get_row_indexes();
    let segment_rows = generator.get_rows_per_day().clamp(MIN_SEGMENT_ROWS, MAX_SEGMENT_ROWS);
    for start in all_rows.clone().step_by(segment_rows as usize) {
        let row_indexes = start..all_rows.end.min(start + segment_rows);
        let earliest_time = generator.get_earliest_time(row_indexes.start);
        let latest_time = generator.get_arrival_time(row_indexes.end);
        let overlapping: Vec<_> = (evaluations.par_iter_mut())
            .filter(|it| it.window.end_time > earliest_time && it.window.start_time <= latest_time)
            .collect();
        if overlapping.is_empty() {
            continue;
        }
        let selection = Selection::new(overlapping.iter().map(|it| (it.area_key, &it.window)));
        let rows = generate_rows(generator, versions, &row_indexes, &selection);
        let periods = divide_into_periods(rows, generator.get_arrival_time(start)..latest_time);
        overlapping.into_par_iter().with_max_len(256).for_each(|evaluation| evaluation.add_periods(&periods));
    }
    evaluations.par_iter().map(|evaluation| (evaluation.case_index, evaluation.compute_digest())).collect()
}

fn generate_rows(
    generator: &TelemetryGenerator,
    versions: &RowVersions,
    row_indexes: &Range<u64>,
    selection: &Selection,
) -> Vec<Row> {
    let add_device = |mut rows: Vec<Row>, device_index| {
        let mut device = generator.open_device(device_index);
        let rounds = device.find_rounds(row_indexes);
        let mut positions = [(0.0, 0.0); CHUNK_ROWS];
        for first_round in rounds.clone().step_by(CHUNK_ROWS) {
            let positions = &mut positions[..CHUNK_ROWS.min((rounds.end - first_round) as usize)];
            estimate_positions(&mut device, first_round, positions);
            for index in selection.iter_selected(positions) {
                let round = first_round + index as u64;
                let reading = device.generate_reading(round);
                let lifetime = versions.find_lifetime(device.get_row_index(round), &reading);
                rows.extend(lifetime.and_then(|lifetime| Row::new(&reading, lifetime)));
            }
        }
        rows
    };
    (0..generator.get_device_count()).into_par_iter().fold(Vec::new, add_device).flatten_iter().collect()
}

#[allow(unsafe_code)]
#[multiversion(targets = "simd")]
fn estimate_positions(device: &mut Device<'_>, first_round: u64, positions: &mut [(f64, f64)]) {
    for (position, round) in positions.iter_mut().zip(first_round..) {
        *position = device.estimate_position(round);
    }
}

fn divide_into_periods(mut rows: Vec<Row>, arrival_times: Range<i64>) -> Vec<Period> {
    let duration = (arrival_times.end - arrival_times.start) / PERIODS_PER_SEGMENT + 1;
    let start_times: [i64; PERIODS_PER_SEGMENT as usize] =
        std::array::from_fn(|index| arrival_times.start + duration * index as i64);
    let find_period = |row: &Row| start_times.iter().filter(|time| **time <= row.ts).count();
    rows.par_sort_unstable_by_key(find_period);
    let create_period = |rows: &mut [Row]| Period {
        min_time: rows.iter().map(|row| row.ts).min().unwrap_or(i64::MAX),
        max_time: rows.iter().map(|row| row.ts).max().unwrap_or(i64::MIN),
        strips: divide_into_strips(rows),
    };
    rows.par_chunk_by_mut(|left, right| find_period(left) == find_period(right)).map(create_period).collect()
}

fn divide_into_strips(rows: &mut [Row]) -> Vec<Strip> {
    let strip_length = (rows.len().isqrt() * STRIP_LENGTH_FACTOR).max(1);
    partition_by_latitude(rows, strip_length);
    rows.par_chunks_mut(strip_length).map(Strip::new).collect()
}

/// Orders the chunks of `strip_length` rows by latitude, but not the rows within a chunk.
fn partition_by_latitude(rows: &mut [Row], strip_length: usize) {
    if rows.len() > strip_length {
        let middle = rows.len().div_ceil(strip_length) / 2 * strip_length;
        rows.select_nth_unstable_by(middle, |left, right| left.lat.total_cmp(&right.lat));
        let (lower, upper) = rows.split_at_mut(middle);
        rayon::join(
            || partition_by_latitude(lower, strip_length),
            || partition_by_latitude(upper, strip_length),
        );
    }
}

impl Row {
    /// Returns `None` for a null position, which is in no window.
    fn new(reading: &Reading, lifetime: Lifetime) -> Option<Self> {
        let (lat, lon) = reading.position?;
        // The rule of `examples/programs/cold_chain.wat`.
        let deviation_c = match reading.temperature_c.zip(reading.humidity_pct) {
            None => f64::NAN,
            Some((_, humidity_pct)) if (100.0 - f64::from(humidity_pct)) / 5.0 < 2.0 => f64::INFINITY,
            Some((temperature_c, _)) => (temperature_c - 5.0).abs(),
        };
        let carrier_index = CARRIERS.iter().position(|carrier| *carrier == reading.carrier);
        Some(Self {
            lat,
            lon,
            ts: reading.ts,
            lifetime,
            hash: hash_reading(reading),
            deviation_c,
            temperature_tenths: reading.temperature_c.map(|value| convert_to_tenths(value) as i16),
            carrier_index: carrier_index.expect("the generator takes each carrier from CARRIERS") as u8,
        })
    }
}

impl Strip {
    fn new(rows: &mut [Row]) -> Self {
        rows.sort_unstable_by(|left, right| left.lon.total_cmp(&right.lon));
        let rows = rows.iter();
        Self {
            min_lat: rows.clone().map(|row| row.lat).fold(f64::INFINITY, f64::min),
            max_lat: rows.clone().map(|row| row.lat).fold(f64::NEG_INFINITY, f64::max),
            lats: rows.clone().map(|row| row.lat).collect(),
            lons: rows.clone().map(|row| row.lon).collect(),
            times: rows.clone().map(|row| row.ts).collect(),
            lifetimes: rows.clone().map(|row| row.lifetime).collect(),
            hashes: rows.clone().map(|row| row.hash).collect(),
            deviations_c: rows.clone().map(|row| row.deviation_c).collect(),
            carriers_and_temperatures: rows.map(|row| (row.carrier_index, row.temperature_tenths)).collect(),
        }
    }
}

impl Evaluation {
    fn new((case_index, case): (usize, &Case)) -> Option<Self> {
        let (window, tolerance_c) = match case.query {
            query if query.is_full_scan() => return None,
            Query::Region(window) | Query::Aggregate(window) => (window, None),
            Query::Program { window, tolerance_c } => (window, Some(tolerance_c)),
            Query::Lookup { .. } | Query::TableScan { .. } => return None,
        };
        Some(Self {
            case_index,
            area_key: compute_area_key(&window),
            window,
            version: case.version,
            tolerance_c,
            rows: Digest::default(),
            groups: matches!(case.query, Query::Aggregate(_)).then(Box::default),
        })
    }

    fn add_periods(&mut self, periods: &[Period]) {
        let Window { start_time, end_time, .. } = self.window;
        for period in periods.iter().filter(|it| it.max_time >= start_time && it.min_time < end_time) {
            self.add_strips(&period.strips);
        }
    }

    fn add_strips(&mut self, strips: &[Strip]) {
        let Window { min_lat, max_lat, min_lon, max_lon, .. } = self.window;
        let first_strip = strips.partition_point(|strip| strip.max_lat < min_lat);
        for strip in strips[first_strip..].iter().take_while(|strip| strip.min_lat <= max_lat) {
            let start = strip.lons.partition_point(|lon| *lon < min_lon);
            let length = strip.lons[start..].partition_point(|lon| *lon <= max_lon);
            add_rows(self, strip, start..start + length);
        }
    }

    fn compute_digest(&self) -> Digest {
        let mut digest = self.rows;
        for (group, carrier) in self.groups.iter().flat_map(|groups| groups.iter().zip(CARRIERS)) {
            let hash = (RowHash::default().add_string(Some(carrier)).add_integer(Some(group.row_count)))
                .add_integer(group.max_tenths.map(|_| group.sum_tenths))
                .add_integer(group.max_tenths.map(i64::from));
            digest.add_row_if(group.row_count > 0, hash);
        }
        digest
    }
}

/// The rows of `range` are within the window's longitudes. The loops have no branch, so that they are vectorized.
#[allow(unsafe_code)]
#[multiversion(targets = "simd")]
fn add_rows(evaluation: &mut Evaluation, strip: &Strip, range: Range<usize>) {
    let Window { min_lat, max_lat, start_time, end_time, .. } = evaluation.window;
    let version = evaluation.version;
    let mut matches = [false; CHUNK_ROWS];
    for start in range.clone().step_by(CHUNK_ROWS) {
        let chunk = start..range.end.min(start + CHUNK_ROWS);
        let keys = strip.lats[chunk.clone()].iter().zip(&strip.times[chunk.clone()]);
        for (is_match, ((&lat, &ts), &lifetime)) in
            matches.iter_mut().zip(keys.zip(&strip.lifetimes[chunk.clone()]))
        {
            let is_inside = (min_lat <= lat) & (lat <= max_lat) & (start_time <= ts) & (ts < end_time);
            *is_match = is_inside & lifetime.contains_version(version);
        }
        if let Some(tolerance_c) = evaluation.tolerance_c {
            for (is_match, &deviation_c) in matches.iter_mut().zip(&strip.deviations_c[chunk.clone()]) {
                *is_match &= deviation_c > tolerance_c;
            }
        }
        let Some(groups) = &mut evaluation.groups else {
            let mut digest = Digest::default();
            for (&is_match, &hash) in matches.iter().zip(&strip.hashes[chunk]) {
                digest.add_row_if(is_match, hash);
            }
            evaluation.rows.merge(digest);
            continue;
        };
        let mut matched_values = [(0, None); CHUNK_ROWS];
        let mut match_count = 0;
        for (&is_match, &values) in matches.iter().zip(&strip.carriers_and_temperatures[chunk]) {
            matched_values[match_count % CHUNK_ROWS] = values;
            match_count += usize::from(is_match);
        }
        for &(carrier_index, tenths) in &matched_values[..match_count] {
            let group = &mut groups[usize::from(carrier_index)];
            group.row_count += 1;
            group.sum_tenths += i64::from(tenths.unwrap_or(0));
            group.max_tenths = group.max_tenths.max(tenths);
        }
    }
}
