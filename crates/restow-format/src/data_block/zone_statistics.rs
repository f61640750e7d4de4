//! The statistics of one column in every zone of a block, laid out for pruning.

use std::ops::{Bound, Range, RangeInclusive};

use arrow::buffer::BooleanBuffer;
use restow_types::{ColumnStatistics, ColumnType, Error, Result, Value, get_prefix_order_key};
use smallvec::SmallVec;

use super::layout::DirectoryEntry;
use crate::encoding::{Bitmask, find_overlapping_ranges, prefetch_start, prefetch_value};
use crate::values::{Number, get_value_key, match_column_type};
use crate::{MAX_ZONE_ROWS, ValueRange, ValueSet};

/// The key bounds of a zone that holds only nulls.
const NO_KEYS: [i64; 2] = [i64::MAX, i64::MIN];
/// With fewer zones for each range of a set, testing them all is as fast as a binary search.
const MIN_ZONES_PER_SEARCH: usize = 8;
/// The bounds of 128 zones. Past this, the CPU's own prefetcher has found the stream.
const MAX_PREFETCHED_BOUND_BYTES: usize = 2048;
/// A binary search reads few of the bounds, so only a short list is worth loading whole.
const MAX_PREFETCHED_SORTED_BOUND_BYTES: usize = 4096;

enum Zones {
    /// For types of up to 64 bits, whose order keys identify their values. `null_counts` is empty if all are 0.
    Keys { null_counts: Vec<u16>, convert_key: fn(i64) -> Value },
    /// For decimals and strings, whose keys are those of [`get_coarse_key`].
    Values {
        zones: Vec<ColumnStatistics>,
        /// The bounds of all zones together.
        hull: Box<ColumnStatistics>,
        /// What all strings within `hull` start with.
        prefix: Vec<u8>,
    },
}

/// The bounds and null counts of one column in every zone of a block.
///
/// Methods that take a `zone` panic unless it is below the zone count.
pub struct ZoneStatistics {
    column_type: ColumnType,
    /// The least and greatest key of each zone.
    bounds: Vec<[i64; 2]>,
    zones: Zones,
    /// Whether neither bound ever decreases, as in the key of an index.
    is_sorted: bool,
}

/// Returns the function from an order key to its value, if the type has order keys.
fn get_key_converter(column_type: &ColumnType) -> Option<fn(i64) -> Value> {
    match_column_type!(column_type, T => Some(|key| T::from_order_key(key).to_value()), decimal => None, bytes => None)
}

/// A greater value never has a smaller key. That of a string is its 8 bytes after `prefix`.
fn get_coarse_key(value: &Value, prefix: &[u8]) -> i64 {
    match value {
        Value::Bytes(bytes) => match bytes.strip_prefix(prefix) {
            Some(suffix) => get_prefix_order_key(suffix),
            None if bytes[..] < *prefix => i64::MIN,
            None => i64::MAX,
        },
        value => value.get_coarse_key(),
    }
}

fn get_coarse_range((start, end): &ValueRange, prefix: &[u8]) -> RangeInclusive<i64> {
    let get_key = |bound: &Bound<Value>, unbounded_key| match bound {
        Bound::Included(value) | Bound::Excluded(value) => get_coarse_key(value, prefix),
        Bound::Unbounded => unbounded_key,
    };
    get_key(start, i64::MIN)..=get_key(end, i64::MAX)
}

impl ZoneStatistics {
    fn from_bounds(column_type: &ColumnType, bounds: Vec<[i64; 2]>, zones: Zones) -> Self {
        let is_sorted = bounds.is_sorted_by(|left, right| left[0] <= right[0] && left[1] <= right[1])
            && !bounds.contains(&NO_KEYS);
        Self { column_type: column_type.clone(), bounds, zones, is_sorted }
    }

    fn from_values(column_type: &ColumnType, zones: Vec<ColumnStatistics>) -> Self {
        let mut hull = ColumnStatistics::default();
        // Null counts are untrusted, and their sum could overflow.
        zones.iter().for_each(|zone| hull.merge(&ColumnStatistics { null_count: 0, ..zone.clone() }));
        let prefix: Vec<u8> = match (&hull.min, &hull.max) {
            (Some(Value::Bytes(min)), Some(Value::Bytes(max))) => {
                min.iter().zip(max).map_while(|(left, right)| (left == right).then_some(*left)).collect()
            }
            _ => Vec::new(),
        };
        let get_bounds = |zone: &ColumnStatistics| {
            let max = zone.max.as_ref().map_or(i64::MAX, |max| get_coarse_key(max, &prefix));
            zone.min.as_ref().map_or(NO_KEYS, |min| [get_coarse_key(min, &prefix), max])
        };
        let bounds = zones.iter().map(get_bounds).collect();
        Self::from_bounds(column_type, bounds, Zones::Values { zones, hull: hull.into(), prefix })
    }

    pub(super) fn new(column_type: &ColumnType, zones: Vec<ColumnStatistics>) -> Result<Self> {
        let Some(convert_key) = get_key_converter(column_type) else {
            return Ok(Self::from_values(column_type, zones));
        };
        // A bound must survive the round trip, so that `get_zone` shows validation what pruning will use.
        let get_key = |bound: &Option<Value>| {
            let key = i64::try_from(get_value_key(bound.as_ref()?)?).ok()?;
            (Some(convert_key(key)) == *bound).then_some(key)
        };
        let convert_zone = |zone: &ColumnStatistics| {
            let bounds = match (get_key(&zone.min), get_key(&zone.max)) {
                (Some(min), Some(max)) => Some([min, max]).filter(|_| min <= max),
                _ => Some(NO_KEYS).filter(|_| zone.min.is_none() && zone.max.is_none()),
            };
            (bounds.filter(|_| zone.null_count <= MAX_ZONE_ROWS as u64))
                .map(|bounds| (bounds, zone.null_count as u16))
                .ok_or_else(|| {
                    Error::corruption(format!("a zone has invalid statistics for the type {column_type}"))
                })
        };
        let mut bounds = Vec::with_capacity(zones.len());
        let mut null_counts = Vec::with_capacity(zones.len());
        for zone in &zones {
            let (zone_bounds, null_count) = convert_zone(zone)?;
            bounds.push(zone_bounds);
            null_counts.push(null_count);
        }
        if null_counts.iter().all(|count| *count == 0) {
            null_counts = Vec::new();
        }
        Ok(Self::from_bounds(column_type, bounds, Zones::Keys { null_counts, convert_key }))
    }

    /// Returns about the heap size of the statistics in a directory of `directory_bytes`.
    pub(super) fn estimate_size(
        column_type: &ColumnType,
        zone_count: usize,
        directory_bytes: usize,
    ) -> usize {
        match get_key_converter(column_type) {
            Some(_) => zone_count * (size_of::<[i64; 2]>() + size_of::<u16>()),
            None => zone_count * size_of::<([i64; 2], DirectoryEntry)>() + directory_bytes,
        }
    }

    pub(super) fn prefetch_bounds(&self) {
        if !self.is_sorted {
            prefetch_start(&self.bounds, MAX_PREFETCHED_BOUND_BYTES);
        } else if size_of_val(&self.bounds[..]) <= MAX_PREFETCHED_SORTED_BOUND_BYTES {
            prefetch_value(&self.bounds[..]);
        }
        match &self.zones {
            Zones::Keys { null_counts, .. } if null_counts.is_empty() => {}
            Zones::Keys { null_counts, .. } => prefetch_start(null_counts, MAX_PREFETCHED_BOUND_BYTES / 8),
            Zones::Values { hull, prefix, .. } => {
                prefetch_value(&**hull);
                prefetch_value(&prefix[..]);
            }
        }
    }

    pub fn get_zone(&self, zone: usize) -> ColumnStatistics {
        match &self.zones {
            Zones::Keys { convert_key, .. } => {
                let keys = self.bounds[zone];
                let [min, max] = keys.map(|key| (keys != NO_KEYS).then(|| convert_key(key)));
                ColumnStatistics { null_count: self.get_null_count(zone) as u64, min, max }
            }
            Zones::Values { zones, .. } => zones[zone].clone(),
        }
    }

    pub fn get_null_count(&self, zone: usize) -> usize {
        match &self.zones {
            Zones::Keys { null_counts, .. } => null_counts.get(zone).map_or(0, |count| (*count).into()),
            Zones::Values { zones, .. } => zones[zone].null_count as usize,
        }
    }

    /// Returns one bit per zone, set if the zone may hold a value of `set`. A set of another type prunes nothing.
    pub fn find_overlapping_zones(&self, set: &ValueSet) -> BooleanBuffer {
        let mut candidates = Bitmask::new_filled(self.bounds.len(), true);
        self.retain_overlapping_zones(set, &mut candidates);
        candidates.into_buffer()
    }

    /// Clears the bit of each zone that holds no value of `set`. `candidates` has one bit per zone.
    pub fn retain_overlapping_zones(&self, set: &ValueSet, candidates: &mut Bitmask) {
        if !set.is_of_type(&self.column_type) {
            return;
        }
        let Zones::Values { zones, hull, prefix } = &self.zones else {
            return self.retain_overlapping_keys(set.get_key_ranges(), candidates);
        };
        // Comparing two values misses the CPU's caches twice, so only a tie of their keys does that.
        let ranges = set.find_ranges_within(hull).iter().map(|range| get_coarse_range(range, prefix));
        let ranges: SmallVec<[_; 4]> = ranges.collect();
        self.retain_overlapping_keys(&ranges, candidates);
        candidates.retain_set_bits(|zone| {
            let [min, max] = self.bounds[zone];
            let range = ranges.get(ranges.partition_point(|range| *range.end() <= min));
            range.is_some_and(|range| *range.start() < max) || set.overlaps_bounds(&zones[zone])
        });
    }

    /// Neither the starts nor the ends of `ranges` ever decrease.
    fn retain_overlapping_keys(&self, mut ranges: &[RangeInclusive<i64>], candidates: &mut Bitmask) {
        let bounds = &self.bounds[..];
        if self.is_sorted {
            ranges = find_overlapping_ranges(ranges, bounds[0][0], bounds[bounds.len() - 1][1]);
        }
        match ranges {
            _ if self.is_sorted && ranges.len() * MIN_ZONES_PER_SEARCH <= bounds.len() => {
                let search_range = |range: &RangeInclusive<i64>| {
                    bounds.partition_point(|[_, max]| max < range.start())
                        ..bounds.partition_point(|[min, _]| min <= range.end())
                };
                retain_ranges(candidates, ranges.iter().map(search_range));
            }
            [range] => {
                let (start, end) = (*range.start(), *range.end());
                candidates.retain_values(bounds, move |[min, max]| (*min).max(start) <= (*max).min(end));
            }
            _ => candidates.retain_values(bounds, |[min, max]| {
                min <= max && !find_overlapping_ranges(ranges, *min, *max).is_empty()
            }),
        }
    }

    /// Returns the part of `set` that can occur in `zone`, if it has at most `max_range_count` ranges.
    pub(super) fn clip_set(&self, zone: usize, set: &ValueSet, max_range_count: usize) -> Option<ValueSet> {
        match &self.zones {
            _ if !set.is_of_type(&self.column_type) => None,
            Zones::Keys { .. } => set.clip_to_bounds(&self.get_zone(zone), max_range_count),
            Zones::Values { zones, .. } => set.clip_to_bounds(&zones[zone], max_range_count),
        }
    }

    /// Returns true if the bounds prove that every row of `zone` is non-null and in `set`.
    pub fn is_zone_contained(&self, zone: usize, set: &ValueSet) -> bool {
        let [min, max] = self.bounds[zone];
        let is_wider_than_list = min != max && set.is_list() && matches!(self.zones, Zones::Values { .. });
        if is_wider_than_list || !set.is_of_type(&self.column_type) {
            return false;
        }
        let are_bounds_contained = match &self.zones {
            Zones::Keys { .. } => (find_overlapping_ranges(set.get_key_ranges(), min, max).first())
                .is_some_and(|range| range.contains(&min) && range.contains(&max)),
            Zones::Values { zones, .. } => set.contains_bounds(&zones[zone]),
        };
        are_bounds_contained && self.get_null_count(zone) == 0
    }
}

fn retain_ranges(candidates: &mut Bitmask, ranges: impl Iterator<Item = Range<usize>>) {
    let mut mask = Bitmask::new_unset(candidates.length);
    ranges.flatten().for_each(|zone| mask.set_bit(zone, true));
    candidates.intersect_with(&mask);
}
