//! Evaluates the main job's queries for the oracle, at a cost that lets a run check tens of millions of answers.
//!
//! A lookup regenerates only its shipment. Queries over a window need the position of every row of their period, but
//! the other values only of the rows that are in some window. journal/benchmark-cost.md has the figures.

mod lookups;
mod selection;
mod table_scans;
mod versions;
mod windows;

use std::ops::Range;

use restow_types::Result;

use super::{AnswerRecord, History, Verification, describe_problem};
use crate::digest::{Digest, RowHash};
use crate::workload::Query;
use crate::{Reading, TelemetryGenerator};
use versions::RowVersions;

/// A query, and one of the versions that its answer may be of.
#[derive(Clone, Copy)]
struct Case {
    query: Query,
    version: u64,
}

pub fn verify_history(generator: &TelemetryGenerator, history: &History) -> Result<Verification> {
    let versions = RowVersions::new(history)?;
    let cases = list_cases(&history.answers);
    let all_devices = 0..generator.get_device_count();
    let scan_counts = table_scans::count_matches(generator, &versions, &cases, all_devices);
    let digests = (windows::compute_digests(generator, &versions, &cases).into_iter())
        .chain(lookups::compute_digests(generator, &versions, &cases))
        .chain(scan_counts.into_iter().map(|(index, count)| (index, compute_count_digest(count))));
    let mut expected = vec![Digest::default(); cases.len()];
    digests.for_each(|(index, digest)| expected[index] = digest);
    Ok(compare_answers(&history.answers, &expected))
}

/// Counts the matches of the table scans of `history` among the rows of `devices`, so that machines can share the work.
pub fn count_scan_matches(
    generator: &TelemetryGenerator,
    history: &History,
    devices: Range<u64>,
) -> Result<Vec<i64>> {
    let cases = list_cases(&history.answers);
    let counts = table_scans::count_matches(generator, &RowVersions::new(history)?, &cases, devices);
    Ok(counts.into_iter().map(|(_, count)| count).collect())
}

/// `shares` are the results of [`count_scan_matches`] for ranges that tile the devices. All of `scans` are table scans.
pub fn verify_scan_counts(scans: &[AnswerRecord], shares: &[Vec<i64>]) -> Verification {
    let sum_shares = |index: usize| shares.iter().map(|counts| counts[index]).sum();
    let expected = Vec::from_iter((0..list_cases(scans).len()).map(sum_shares).map(compute_count_digest));
    compare_answers(scans, &expected)
}

fn list_cases(answers: &[AnswerRecord]) -> Vec<Case> {
    let iter_cases = |answer: &AnswerRecord| {
        let query = answer.query;
        (answer.version..=answer.version + answer.later_version_count)
            .map(move |version| Case { query, version })
    };
    answers.iter().flat_map(iter_cases).collect()
}

/// `expected` has the digest of each case of `answers`.
fn compare_answers(answers: &[AnswerRecord], mut expected: &[Digest]) -> Verification {
    let problems = answers.iter().filter_map(|answer| {
        let candidates;
        (candidates, expected) = expected.split_at(answer.later_version_count as usize + 1);
        describe_problem(answer, candidates)
    });
    Verification::new(answers.len(), problems.collect())
}

fn compute_count_digest(count: i64) -> Digest {
    let mut digest = Digest::default();
    digest.add_row(RowHash::default().add_integer(Some(count)));
    digest
}

/// Hashes the columns of a region query.
fn hash_reading(reading: &Reading) -> RowHash {
    (RowHash::default().add_integer(Some(reading.ts)).add_integer(Some(reading.shipment_id)))
        .add_float(reading.position.map(|position| position.0))
        .add_float(reading.position.map(|position| position.1))
        .add_float(reading.temperature_c)
}

#[cfg(test)]
mod tests;
