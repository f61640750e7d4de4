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
    let (scan_indexes, scans): (Vec<_>, Vec<_>) =
        cases.iter().copied().enumerate().filter(|(_, case)| case.query.is_full_scan()).unzip();
    let matches = table_scans::digest_matches(generator, &versions, &scans, 0..generator.get_device_count());
    let scan_digests =
        scans.iter().zip(matches).map(|(scan, it)| table_scans::compute_answer_digest(scan, it));
    let digests = (windows::compute_digests(generator, &versions, &cases).into_iter())
        .chain(lookups::compute_digests(generator, &versions, &cases))
        .chain(scan_indexes.into_iter().zip(scan_digests));
    let mut expected = vec![Digest::default(); cases.len()];
    digests.for_each(|(index, digest)| expected[index] = digest);
    Ok(compare_answers(&history.answers, &expected))
}

/// Evaluates the answers of `history`, which are full scans, on the rows of `devices`, so that machines can share the work.
pub fn digest_scan_matches(
    generator: &TelemetryGenerator,
    history: &History,
    devices: Range<u64>,
) -> Result<Vec<Digest>> {
    let scans = list_cases(&history.answers);
    Ok(table_scans::digest_matches(generator, &RowVersions::new(history)?, &scans, devices))
}

/// `shares` are the results of [`digest_scan_matches`] for ranges that tile the devices.
pub fn verify_full_scans(scans: &[AnswerRecord], shares: &[Vec<Digest>]) -> Verification {
    let expected = Vec::from_iter(list_cases(scans).iter().enumerate().map(|(index, scan)| {
        let mut matches = Digest::default();
        shares.iter().for_each(|share| matches.merge(share[index]));
        table_scans::compute_answer_digest(scan, matches)
    }));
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

/// Hashes the columns of a region query.
fn hash_reading(reading: &Reading) -> RowHash {
    (RowHash::default().add_integer(Some(reading.ts)).add_integer(Some(reading.shipment_id)))
        .add_float(reading.position.map(|position| position.0))
        .add_float(reading.position.map(|position| position.1))
        .add_float(reading.temperature_c)
}

#[cfg(test)]
mod tests;
