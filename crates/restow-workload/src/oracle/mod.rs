//! Checks recorded answers against the generator's rows, with no code of the system under test.
//!
//! The table is regenerated one segment at a time, so memory does not grow with its size. Each segment adds
//! its share to every expected answer. `telemetry` does that for the main job, whose generator it can invert.
//! Another workload supplies only its [`Segment`], which evaluates its queries.

mod partial_answer;
mod telemetry;

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::ops::Range;

use parking_lot::Mutex;
use rayon::prelude::*;
use restow_types::{Error, Result};
use serde::{Deserialize, Serialize};

use crate::digest::Digest;
use crate::workload::{Query, Routing};
pub use partial_answer::PartialAnswer;
pub use telemetry::{digest_scan_matches, verify_full_scans, verify_history};

const SEGMENT_ROWS: u64 = 1 << 18;
const MAX_REPORTED_PROBLEMS: usize = 10;

/// Rows of the generator that one acknowledged append added.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AppendRecord {
    pub row_indexes: Range<u64>,
    /// The first table version that contains the rows.
    pub version: u64,
    /// With [`History::routing`], each partition's rows were an append of their own, at this version. If it
    /// is empty, all have `version`.
    pub partition_versions: Vec<u64>,
}

impl AppendRecord {
    pub fn new(row_indexes: Range<u64>, version: u64) -> Self {
        Self { row_indexes, version, partition_versions: Vec::new() }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AnswerRecord<Q = Query> {
    pub query: Q,
    /// The greatest version that had been acknowledged when the query was sent.
    pub min_version: u64,
    /// The version that the answer claims to be of.
    pub version: u64,
    /// The answer is also right if it is of one of this many versions after `version`.
    pub later_version_count: u64,
    pub digest: Digest,
}

/// Every append to a table, every deletion, and every answer from it.
#[derive(Debug, Default)]
pub struct History {
    pub appends: Vec<AppendRecord>,
    pub answers: Vec<AnswerRecord>,
    /// By the id of a deleted shipment, the first version that has none of its rows. None is appended afterwards.
    pub deletions: BTreeMap<i64, u64>,
    pub routing: Option<Routing>,
}

impl History {
    /// Returns a copy that has `answers` in place of this one's.
    pub fn with_answers(&self, answers: Vec<AnswerRecord>) -> Self {
        let Self { appends, deletions, routing, .. } = self;
        Self { appends: appends.clone(), answers, deletions: deletions.clone(), routing: routing.clone() }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verification {
    pub checked_count: usize,
    /// Answers that are not their version's rows (P2), or whose version is stale (P3).
    pub wrong_count: usize,
    /// Describes the first few wrong answers.
    pub problems: Vec<String>,
}

impl Verification {
    fn new(checked_count: usize, mut problems: Vec<String>) -> Self {
        let wrong_count = problems.len();
        problems.truncate(MAX_REPORTED_PROBLEMS);
        Self { checked_count, wrong_count, problems }
    }

    pub fn merge(&mut self, other: Self) {
        self.checked_count += other.checked_count;
        self.wrong_count += other.wrong_count;
        self.problems.extend(other.problems);
        self.problems.truncate(MAX_REPORTED_PROBLEMS);
    }

    /// Fails if any answer was wrong.
    pub fn check_answers(&self) -> Result<()> {
        let Some(problem) = self.problems.first() else { return Ok(()) };
        let Self { wrong_count, checked_count, .. } = self;
        Err(Error::internal(format!(
            "{wrong_count} of {checked_count} answers were wrong; the first: {problem}"
        )))
    }
}

/// The regenerated rows of some appends.
pub trait Segment {
    type Query: Debug + Sync;

    /// Yields the index of every answer that these rows may be part of, once.
    fn iter_answer_indexes(&self) -> impl Iterator<Item = usize>;

    /// Answers `query` over the rows that `version` contains.
    fn answer_query(&self, query: &Self::Query, version: u64) -> PartialAnswer;
}

/// Also returns [`PartialAnswer::count_containers`] for each of `answers`.
pub fn verify_answers<S: Segment>(
    appends: &[AppendRecord],
    answers: &[AnswerRecord<S::Query>],
    generate_segment: impl Fn(&[AppendRecord]) -> Result<S> + Sync,
) -> Result<(Verification, Vec<u32>)> {
    // For each answer, the expected answer at each version that it may be of.
    let expected_answers: Vec<_> = (answers.iter())
        .map(|answer| Mutex::new(vec![PartialAnswer::default(); answer.later_version_count as usize + 1]))
        .collect();
    let appends = if answers.is_empty() { &[] } else { appends };
    divide_into_segments(appends).par_iter().filter(|appends| !appends.is_empty()).try_for_each(
        |appends| {
            let segment = generate_segment(appends)?;
            let newest_version = appends.iter().map(|append| append.version).max().unwrap_or(0);
            for answer_index in segment.iter_answer_indexes() {
                let answer = &answers[answer_index];
                let mut partial = PartialAnswer::default();
                for (index, version) in
                    (answer.version..=answer.version + answer.later_version_count).enumerate()
                {
                    if index == 0 || version <= newest_version {
                        partial = segment.answer_query(&answer.query, version);
                    }
                    if !partial.is_empty() {
                        expected_answers[answer_index].lock()[index].merge(&partial);
                    }
                }
            }
            Ok::<_, Error>(())
        },
    )?;
    let mut problems = Vec::new();
    let mut container_counts = Vec::new();
    for (answer, candidates) in answers.iter().zip(expected_answers) {
        let candidates = candidates.into_inner();
        let digests: Vec<_> = candidates.iter().map(PartialAnswer::compute_digest).collect();
        problems.extend(describe_problem(answer, &digests));
        container_counts.push(candidates[0].count_containers());
    }
    Ok((Verification::new(answers.len(), problems), container_counts))
}

fn describe_problem(answer: &AnswerRecord<impl Debug>, expected: &[Digest]) -> Option<String> {
    let problem = if answer.version < answer.min_version {
        format!("version {} was acknowledged before the query started", answer.min_version)
    } else if !expected.contains(&answer.digest) {
        format!("got {:?}, expected {expected:?}", answer.digest)
    } else {
        return None;
    };
    Some(format!("{:?} at version {}: {problem}", answer.query, answer.version))
}

/// Splits and groups appends into lists of at most `SEGMENT_ROWS` consecutive rows.
fn divide_into_segments(appends: &[AppendRecord]) -> Vec<Vec<AppendRecord>> {
    let mut segments: Vec<Vec<AppendRecord>> = Vec::new();
    for append in appends {
        let mut start = append.row_indexes.start;
        while start < append.row_indexes.end {
            let segment_index = start / SEGMENT_ROWS;
            let end = append.row_indexes.end.min((segment_index + 1) * SEGMENT_ROWS);
            segments.resize_with(segments.len().max(segment_index as usize + 1), Vec::new);
            segments[segment_index as usize].push(AppendRecord { row_indexes: start..end, ..append.clone() });
            start = end;
        }
    }
    segments
}
