//! Finds the table versions that have a row.

use std::collections::BTreeMap;
use std::ops::Range;

use restow_types::{Error, Result};

use crate::Reading;
use crate::oracle::{AppendRecord, History};
use crate::workload::Routing;

/// The versions from a row's append until its deletion.
#[derive(Clone, Copy)]
pub struct Lifetime {
    start: u64,
    end: u64,
}

impl Lifetime {
    /// It has no branch, so that loops over rows are vectorized.
    #[inline(always)]
    pub fn contains_version(self, version: u64) -> bool {
        (self.start <= version) & (version < self.end)
    }
}

pub struct RowVersions<'a> {
    /// Disjoint, in the order of their rows.
    appends: Vec<&'a AppendRecord>,
    deletions: &'a BTreeMap<i64, u64>,
    routing: Option<&'a Routing>,
}

impl<'a> RowVersions<'a> {
    pub fn new(history: &'a History) -> Result<Self> {
        let mut appends = Vec::from_iter(history.appends.iter().filter(|it| !it.row_indexes.is_empty()));
        appends.sort_by_key(|append| append.row_indexes.start);
        match appends.windows(2).find(|pair| pair[0].row_indexes.end > pair[1].row_indexes.start) {
            Some(pair) => Err(Error::internal(format!("two appends have the same rows: {pair:?}"))),
            None => Ok(Self { appends, deletions: &history.deletions, routing: history.routing.as_ref() }),
        }
    }

    /// Returns a range that has every appended row.
    pub fn get_row_indexes(&self) -> Range<u64> {
        let ends = self.appends.first().zip(self.appends.last());
        ends.map_or(0..0, |(first, last)| first.row_indexes.start..last.row_indexes.end)
    }

    /// Returns `None` if no append had the row.
    pub fn find_lifetime(&self, row_index: u64, reading: &Reading) -> Option<Lifetime> {
        // A loaded table is one record, which has most rows.
        let index = match row_index < self.appends.first()?.row_indexes.end {
            true => 0,
            false => self.appends.partition_point(|append| append.row_indexes.end <= row_index),
        };
        let append = self.appends.get(index).filter(|append| append.row_indexes.contains(&row_index))?;
        let start = match self.routing.filter(|_| !append.partition_versions.is_empty()) {
            Some(routing) => {
                append.partition_versions[routing.route_row(reading.position, reading.shipment_id)]
            }
            None => append.version,
        };
        Some(Lifetime { start, end: self.deletions.get(&reading.shipment_id).copied().unwrap_or(u64::MAX) })
    }
}
