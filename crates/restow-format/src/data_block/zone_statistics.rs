//! The statistics of one column in every zone of a block, laid out for pruning.

use arrow::buffer::BooleanBuffer;
use restow_types::{ColumnStatistics, ColumnType, Error, Result, Value};

use super::layout::DirectoryEntry;
use crate::encoding::{Bitmask, find_overlapping_ranges};
use crate::values::{Number, get_value_key, match_column_type};
use crate::{MAX_ZONE_ROWS, ValueSet};

/// The key bounds of a zone that holds only nulls.
const NO_KEYS: [i64; 2] = [i64::MAX, i64::MIN];

enum Zones {
    /// The least and greatest order key of each zone, for types of up to 64 bits.
    Keys { bounds: Vec<[i64; 2]>, null_counts: Vec<u16>, convert_key: fn(i64) -> Value },
    /// `is_searchable` if the zones are sorted, as those of an index key are.
    Values { zones: Vec<ColumnStatistics>, is_searchable: bool },
}

/// The bounds and null counts of one column in every zone of a block.
///
/// Methods that take a `zone` panic unless it is below the zone count.
pub struct ZoneStatistics {
    column_type: ColumnType,
    zones: Zones,
}

/// Returns the function from an order key to its value, if the type has order keys.
fn get_key_converter(column_type: &ColumnType) -> Option<fn(i64) -> Value> {
    match_column_type!(column_type, T => Some(|key| T::from_order_key(key).to_value()), decimal => None, bytes => None)
}

impl ZoneStatistics {
    pub(super) fn new(column_type: &ColumnType, zones: Vec<ColumnStatistics>) -> Result<Self> {
        let Some(convert_key) = get_key_converter(column_type) else {
            let zones = Zones::Values { is_searchable: ValueSet::is_searchable(&zones), zones };
            return Ok(Self { column_type: column_type.clone(), zones });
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
        let (mut bounds, mut null_counts) =
            (Vec::with_capacity(zones.len()), Vec::with_capacity(zones.len()));
        for zone in &zones {
            let (zone_bounds, null_count) = convert_zone(zone)?;
            bounds.push(zone_bounds);
            null_counts.push(null_count);
        }
        Ok(Self { column_type: column_type.clone(), zones: Zones::Keys { bounds, null_counts, convert_key } })
    }

    /// Returns about the heap size of the statistics in a directory of `directory_bytes`.
    pub(super) fn estimate_size(
        column_type: &ColumnType,
        zone_count: usize,
        directory_bytes: usize,
    ) -> usize {
        match get_key_converter(column_type) {
            Some(_) => zone_count * (size_of::<[i64; 2]>() + size_of::<u16>()),
            None => zone_count * size_of::<DirectoryEntry>() + directory_bytes,
        }
    }

    pub fn get_zone(&self, zone: usize) -> ColumnStatistics {
        match &self.zones {
            Zones::Keys { bounds, null_counts, convert_key } => {
                let [min, max] = bounds[zone].map(|key| (bounds[zone] != NO_KEYS).then(|| convert_key(key)));
                ColumnStatistics { null_count: null_counts[zone].into(), min, max }
            }
            Zones::Values { zones, .. } => zones[zone].clone(),
        }
    }

    pub fn get_null_count(&self, zone: usize) -> usize {
        match &self.zones {
            Zones::Keys { null_counts, .. } => null_counts[zone].into(),
            Zones::Values { zones, .. } => zones[zone].null_count as usize,
        }
    }

    /// Returns one bit per zone, set if the zone may hold a value of `set`. A set of another type prunes nothing.
    pub fn find_overlapping_zones(&self, set: &ValueSet) -> BooleanBuffer {
        let is_comparable = set.is_of_type(&self.column_type);
        match (&self.zones, set.get_key_ranges()) {
            (Zones::Keys { bounds, .. }, [range]) if is_comparable => {
                let (start, end) = (*range.start(), *range.end());
                Bitmask::from_values(bounds, move |[min, max]| min.max(start) <= max.min(end)).into_buffer()
            }
            (Zones::Keys { bounds, .. }, ranges) => BooleanBuffer::collect_bool(bounds.len(), |zone| {
                let [min, max] = bounds[zone];
                !is_comparable || min <= max && !find_overlapping_ranges(ranges, min, max).is_empty()
            }),
            (Zones::Values { zones, is_searchable: true }, _)
                if is_comparable && set.get_ranges().len() < zones.len() =>
            {
                let mut mask = Bitmask::new_unset(zones.len());
                set.search_bounds(zones).flatten().for_each(|zone| mask.set_bit(zone, true));
                mask.into_buffer()
            }
            (Zones::Values { zones, .. }, _) => BooleanBuffer::collect_bool(zones.len(), |zone| {
                !is_comparable || set.overlaps_bounds(&zones[zone])
            }),
        }
    }

    /// Returns true if the bounds prove that every row of `zone` is non-null and in `set`.
    pub fn is_zone_contained(&self, zone: usize, set: &ValueSet) -> bool {
        if self.get_null_count(zone) > 0 || !set.is_of_type(&self.column_type) {
            return false;
        }
        match &self.zones {
            Zones::Keys { bounds, .. } => {
                let [min, max] = bounds[zone];
                (find_overlapping_ranges(set.get_key_ranges(), min, max).first())
                    .is_some_and(|range| range.contains(&min) && range.contains(&max))
            }
            Zones::Values { zones, .. } => set.contains_bounds(&zones[zone]),
        }
    }
}
