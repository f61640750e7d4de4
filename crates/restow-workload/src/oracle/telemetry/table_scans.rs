//! The expected answers of whole-table scans, and of scans that return every row of a period.

use std::ops::Range;

use multiversion::multiversion;
use rayon::prelude::*;

use super::versions::{Lifetime, RowVersions};
use super::{Case, hash_reading};
use crate::TelemetryGenerator;
use crate::digest::{Digest, RowHash};
use crate::workload::Query;

/// This many rows stay in the CPU's cache while every scan reads them.
const CHUNK_ROWS: usize = 1024;

/// A null is NaN, which fails every comparison as a null does. The generator yields no NaN.
#[derive(Default)]
struct Chunk {
    lifetimes: Vec<Lifetime>,
    temperatures_c: Vec<f64>,
    humidities_pct: Vec<f64>,
    batteries_pct: Vec<f64>,
    /// The lifetime, time and hash of each row that has a position, if some scan returns rows.
    positioned_rows: Vec<(Lifetime, i64, RowHash)>,
}

/// Returns the matches of each of `scans` among the rows of `devices`. For a count, only `row_count` is set.
pub fn digest_matches(
    generator: &TelemetryGenerator,
    versions: &RowVersions,
    scans: &[Case],
    devices: Range<u64>,
) -> Vec<Digest> {
    if scans.is_empty() {
        return Vec::new();
    }
    let returns_rows = scans.iter().any(|scan| scan.query.get_window().is_some());
    let create_digests = || vec![Digest::default(); scans.len()];
    let add_device = |mut digests: Vec<Digest>, device_index| {
        let mut device = generator.open_device(device_index);
        let rounds = device.find_rounds(&versions.get_row_indexes());
        for first_round in rounds.clone().step_by(CHUNK_ROWS) {
            let mut chunk = Chunk::default();
            for round in (first_round..rounds.end).take(CHUNK_ROWS) {
                let reading = device.generate_reading(round);
                let Some(lifetime) = versions.find_lifetime(device.get_row_index(round), &reading) else {
                    continue;
                };
                chunk.lifetimes.push(lifetime);
                chunk.temperatures_c.push(reading.temperature_c.unwrap_or(f64::NAN));
                chunk.humidities_pct.push(reading.humidity_pct.map_or(f64::NAN, f64::from));
                chunk.batteries_pct.push(f64::from(reading.battery_pct));
                if returns_rows && reading.position.is_some() {
                    chunk.positioned_rows.push((lifetime, reading.ts, hash_reading(&reading)));
                }
            }
            digests.iter_mut().zip(scans).for_each(|(digest, scan)| digest.merge(digest_chunk(&chunk, scan)));
        }
        digests
    };
    devices.into_par_iter().fold(create_digests, add_device).reduce(create_digests, |mut left, right| {
        left.iter_mut().zip(right).for_each(|(left, right)| left.merge(right));
        left
    })
}

/// Returns the expected answer of `scan`, whose matches among all devices are `matches`.
pub fn compute_answer_digest(scan: &Case, matches: Digest) -> Digest {
    if scan.query.get_window().is_some() {
        return matches;
    }
    let mut digest = Digest::default();
    digest.add_row(RowHash::default().add_integer(Some(matches.row_count as i64)));
    digest
}

#[allow(unsafe_code)]
#[multiversion(targets = "simd")]
fn digest_chunk(chunk: &Chunk, scan: &Case) -> Digest {
    let mut digest = Digest::default();
    if let Query::TableScan { humidity_weight, threshold } = scan.query {
        let values = chunk.temperatures_c.iter().zip(&chunk.humidities_pct).zip(&chunk.batteries_pct);
        for (((temperature_c, humidity_pct), battery_pct), lifetime) in values.zip(&chunk.lifetimes) {
            let score = temperature_c + humidity_pct * humidity_weight - battery_pct;
            digest.row_count += u64::from((score > threshold) & lifetime.contains_version(scan.version));
        }
    } else if let Some(window) = scan.query.get_window() {
        for &(lifetime, ts, hash) in &chunk.positioned_rows {
            let is_inside = (window.start_time <= ts) & (ts < window.end_time);
            digest.add_row_if(is_inside & lifetime.contains_version(scan.version), hash);
        }
    }
    digest
}
