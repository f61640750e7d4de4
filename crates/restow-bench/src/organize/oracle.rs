//! Checks every answer by generating the table again in segments. It shares no code with the scan engine.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use rayon::prelude::*;
use restow_types::Result;

use super::datasets::Dataset;
use super::queries::Template;

const SEGMENT_ROWS: u64 = 1 << 18;

pub struct AnswerRecord {
    /// A position in the list of templates.
    pub template: usize,
    pub key_ranges: Vec<(i64, i64)>,
    pub version: u64,
    pub row_count: u64,
    pub hash_sum: u64,
    pub rows_scanned: u64,
    /// Since the start of the run.
    pub end_time: Duration,
    pub latency: Duration,
}

/// What a query should have returned.
#[derive(Default)]
pub struct Expectation {
    row_count: AtomicU64,
    hash_sum: AtomicU64,
    /// One bit for each container that has a match, modulo 64.
    containers: AtomicU64,
}

impl Expectation {
    pub fn is_met_by(&self, answer: &AnswerRecord) -> bool {
        (self.row_count.load(Relaxed), self.hash_sum.load(Relaxed)) == (answer.row_count, answer.hash_sum)
    }

    pub fn count_containers(&self) -> u64 {
        self.containers.load(Relaxed).count_ones().into()
    }
}

/// Rows with the table version and the container of their append.
pub struct AppendRecord {
    pub rows: Range<u64>,
    pub version: u64,
    pub container: u32,
}

/// `appends` are sorted, and leave no gap.
pub fn compute_expectations(
    dataset: &Dataset,
    templates: &[Template],
    appends: &[AppendRecord],
    answers: &[AnswerRecord],
) -> Result<Vec<Expectation>> {
    let expectations: Vec<_> = answers.iter().map(|_| Expectation::default()).collect();
    let row_count = appends.last().map_or(0, |append| append.rows.end);
    (0..row_count.div_ceil(SEGMENT_ROWS)).into_par_iter().try_for_each(|segment| {
        let range = segment * SEGMENT_ROWS..row_count.min((segment + 1) * SEGMENT_ROWS);
        let batch = dataset.generate_batch(range.clone());
        for (position, template) in templates.iter().enumerate() {
            let queries = answers.iter().zip(&expectations).filter(|(answer, _)| answer.template == position);
            if queries.clone().next().is_none() {
                continue;
            }
            let (keys, hashes) = (template.list_tested_keys(&batch)?, template.hash_rows(&batch)?);
            let mut order: Vec<_> = (0..hashes.len()).collect();
            order.sort_unstable_by_key(|row| keys[0][*row]);
            let keys: Vec<Vec<_>> =
                keys.iter().map(|keys| order.iter().map(|row| keys[*row]).collect()).collect();
            let bounds: Vec<_> = keys.iter().map(|keys| (keys.iter().min(), keys.iter().max())).collect();
            for (answer, expectation) in queries {
                let mut tests = answer.key_ranges.iter().zip(&bounds);
                if !tests.all(|((min, max), bounds)| bounds.0 <= Some(max) && bounds.1 >= Some(min)) {
                    continue;
                }
                let (min, max) = answer.key_ranges[0];
                let start = keys[0].partition_point(|key| *key < min);
                let (mut match_count, mut hash_sum, mut containers) = (0, 0u64, 0u64);
                for index in (start..order.len()).take_while(|index| keys[0][*index] <= max) {
                    if keys
                        .iter()
                        .zip(&answer.key_ranges)
                        .skip(1)
                        .all(|(keys, (min, max))| (*min..=*max).contains(&keys[index]))
                    {
                        let row = range.start + order[index] as u64;
                        let append = &appends[appends.partition_point(|append| append.rows.end <= row)];
                        if append.version <= answer.version {
                            match_count += 1;
                            hash_sum = hash_sum.wrapping_add(hashes[order[index]]);
                            containers |= 1 << (append.container % u64::BITS);
                        }
                    }
                }
                if match_count > 0 {
                    expectation.row_count.fetch_add(match_count, Relaxed);
                    expectation.hash_sum.fetch_add(hash_sum, Relaxed);
                    expectation.containers.fetch_or(containers, Relaxed);
                }
            }
        }
        Result::<()>::Ok(())
    })?;
    Ok(expectations)
}
