//! Measures what a reorganization gained, from the queries that nodes sampled before and after it.

use std::ops::Range;

use restow_types::{ContainerVersion, QuerySample};
use serde::Serialize;

/// The mean rows that one query scanned in a container. Queries that test no column are left out.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct MeasuredGain {
    pub rows_scanned_before: f64,
    pub rows_scanned_after: f64,
}

/// Compares the queries on the versions `before` with those on `after`. Returns `None` if either has no sample.
pub fn measure_gain(
    samples: &[QuerySample],
    before: Range<ContainerVersion>,
    after: Range<ContainerVersion>,
) -> Option<MeasuredGain> {
    let compute_mean = |versions: Range<ContainerVersion>| {
        let samples = samples
            .iter()
            .filter(|sample| versions.contains(&sample.version) && !sample.query.tests.is_empty());
        let (query_count, row_count) = samples.fold((0.0, 0.0), |(query_count, row_count), sample| {
            (
                query_count + sample.weight * f64::from(sample.is_first_page),
                row_count + sample.weight * sample.rows_scanned as f64,
            )
        });
        (query_count > 0.0).then(|| row_count / query_count)
    };
    Some(MeasuredGain {
        rows_scanned_before: compute_mean(before)?,
        rows_scanned_after: compute_mean(after)?,
    })
}
