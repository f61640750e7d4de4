//! The expected answers of whole-table scans.

use std::ops::Range;

use multiversion::multiversion;
use rayon::prelude::*;

use super::Case;
use super::versions::RowVersions;
use crate::TelemetryGenerator;
use crate::workload::Query;

/// This many rows stay in the CPU's cache while every scan reads them.
const CHUNK_ROWS: usize = 1024;

struct Scan {
    case_index: usize,
    version: u64,
    humidity_weight: f64,
    threshold: f64,
}

/// A null is NaN, which fails every comparison as a null does. The generator yields no NaN.
#[derive(Default)]
struct Chunk {
    versions: Vec<u64>,
    temperatures_c: Vec<f64>,
    humidities_pct: Vec<f64>,
    batteries_pct: Vec<f64>,
}

/// Returns the index of each table scan among `cases`, in order, and its matches among the rows of `devices`.
pub fn count_matches(
    generator: &TelemetryGenerator,
    versions: &RowVersions,
    cases: &[Case],
    devices: Range<u64>,
) -> Vec<(usize, i64)> {
    let scans = Vec::from_iter(cases.iter().enumerate().filter_map(|(case_index, case)| match case.query {
        Query::TableScan { humidity_weight, threshold } => {
            Some(Scan { case_index, version: case.version, humidity_weight, threshold })
        }
        _ => None,
    }));
    if scans.is_empty() {
        return Vec::new();
    }
    let create_counts = || vec![0; scans.len()];
    let add_device = |mut counts: Vec<i64>, device_index| {
        let mut device = generator.open_device(device_index);
        let rounds = device.find_rounds(&versions.get_row_indexes());
        for first_round in rounds.clone().step_by(CHUNK_ROWS) {
            let mut chunk = Chunk::default();
            for round in (first_round..rounds.end).take(CHUNK_ROWS) {
                let reading = device.generate_reading(round);
                let Some(version) = versions.find_version(device.get_row_index(round), &reading) else {
                    continue;
                };
                chunk.versions.push(version);
                chunk.temperatures_c.push(reading.temperature_c.unwrap_or(f64::NAN));
                chunk.humidities_pct.push(reading.humidity_pct.map_or(f64::NAN, f64::from));
                chunk.batteries_pct.push(f64::from(reading.battery_pct));
            }
            counts
                .iter_mut()
                .zip(&scans)
                .for_each(|(count, scan)| *count += count_chunk_matches(&chunk, scan));
        }
        counts
    };
    let counts = (devices.into_par_iter().fold(create_counts, add_device))
        .reduce(create_counts, |left, right| {
            left.iter().zip(right).map(|(left, right)| left + right).collect()
        });
    scans.iter().map(|scan| scan.case_index).zip(counts).collect()
}

#[allow(unsafe_code)]
#[multiversion(targets = "simd")]
fn count_chunk_matches(chunk: &Chunk, scan: &Scan) -> i64 {
    let mut count = 0;
    let values = chunk.temperatures_c.iter().zip(&chunk.humidities_pct).zip(&chunk.batteries_pct);
    for (((temperature_c, humidity_pct), battery_pct), version) in values.zip(&chunk.versions) {
        let score = temperature_c + humidity_pct * scan.humidity_weight - battery_pct;
        count += i64::from((score > scan.threshold) & (*version <= scan.version));
    }
    count
}
