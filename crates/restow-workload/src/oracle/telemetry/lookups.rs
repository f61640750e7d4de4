//! The expected answers of lookups.

use rayon::prelude::*;

use super::versions::RowVersions;
use super::{Case, hash_reading};
use crate::TelemetryGenerator;
use crate::digest::Digest;
use crate::workload::Query;

/// Returns the index and the digest of each lookup among `cases`.
pub fn compute_digests(
    generator: &TelemetryGenerator,
    versions: &RowVersions,
    cases: &[Case],
) -> Vec<(usize, Digest)> {
    let mut lookups = Vec::from_iter(cases.iter().enumerate().filter_map(|(index, case)| match case.query {
        Query::Lookup { shipment_id } => Some((shipment_id, index)),
        _ => None,
    }));
    lookups.par_sort_unstable();
    let digests = lookups.par_chunk_by(|left, right| left.0 == right.0).flat_map_iter(|lookups| {
        let rows = Vec::from_iter(
            generator.iter_shipment_rows(lookups[0].0, versions.get_row_indexes()).filter_map(
                |(index, reading)| {
                    let hash = hash_reading(&reading).add_string(Some(reading.status));
                    Some((versions.find_lifetime(index, &reading)?, hash))
                },
            ),
        );
        lookups.iter().map(move |&(_, index)| {
            let mut digest = Digest::default();
            rows.iter().for_each(|&(lifetime, hash)| {
                digest.add_row_if(lifetime.contains_version(cases[index].version), hash)
            });
            (index, digest)
        })
    });
    digests.collect()
}
