//! Sets of values: what a range, equality, `IN` or prefix predicate on one column accepts.

use std::mem::{Discriminant, discriminant};
use std::ops::{Bound, Range, RangeInclusive};

use arrow::array::{Array, AsArray};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::Decimal128Type;
use restow_types::{ColumnStatistics, ColumnType, Error, Result, Value};

use super::conversion::{get_bytes, get_zero_value};
use super::statistics::{PrefixKey, get_prefix_successor};
use super::{Number, StringBuffers, get_column_type, get_value_key, match_column_type};
use crate::encoding::{Bitmask, MemberFilter, filter_keys, fold_string};

pub type ValueRange = (Bound<Value>, Bound<Value>);

/// Hashing the members of a list pays if it tests this many strings for each.
const MIN_STRINGS_PER_HASHED_MEMBER: usize = 2;

/// A point between values. A range is the values between two cuts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Cut<'a> {
    Lowest,
    Beside(&'a Value, Side),
    Highest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Side {
    Below,
    Above,
}

fn get_start(range: &ValueRange) -> Cut<'_> {
    match &range.0 {
        Bound::Unbounded => Cut::Lowest,
        Bound::Included(value) => Cut::Beside(value, Side::Below),
        Bound::Excluded(value) => Cut::Beside(value, Side::Above),
    }
}

fn get_end(range: &ValueRange) -> Cut<'_> {
    match &range.1 {
        Bound::Unbounded => Cut::Highest,
        Bound::Included(value) => Cut::Beside(value, Side::Above),
        Bound::Excluded(value) => Cut::Beside(value, Side::Below),
    }
}

fn get_cuts(range: &ValueRange) -> [Cut<'_>; 2] {
    [get_start(range), get_end(range)]
}

/// Returns the bound of the adjacent range, or `None` if there is none.
fn flip_bound(bound: &Bound<Value>) -> Option<Bound<Value>> {
    match bound {
        Bound::Unbounded => None,
        Bound::Included(value) => Some(Bound::Excluded(value.clone())),
        Bound::Excluded(value) => Some(Bound::Included(value.clone())),
    }
}

/// Returns the 64-bit order keys in `range`, or `None` if there are none.
fn convert_to_keys(range: &ValueRange) -> Option<RangeInclusive<i64>> {
    let get_key = |bound: &Bound<Value>, unbounded: i64, inward: i128| match bound {
        Bound::Unbounded => Some(unbounded.into()),
        Bound::Included(value) => get_value_key(value),
        Bound::Excluded(value) => get_value_key(value)?.checked_add(inward),
    };
    let start = i64::try_from(get_key(&range.0, i64::MIN, 1)?.max(i64::MIN.into())).ok()?;
    let end = i64::try_from(get_key(&range.1, i64::MAX, -1)?.min(i64::MAX.into())).ok()?;
    (start <= end).then_some(start..=end)
}

/// A union of ranges of non-null values of one column type, under invariant I7. Build it once per query.
#[derive(Clone, Debug)]
pub struct ValueSet {
    variant: Discriminant<Value>,
    /// Sorted and disjoint, and each starts below its end.
    ranges: Vec<ValueRange>,
    /// `ranges` as order keys, for every variant but `Bytes`.
    key_ranges: Vec<RangeInclusive<i64>>,
    /// For `Bytes`, the sorted strings at which membership changes: a string is in the set if an odd number
    /// of these are at or below it.
    string_cuts: Vec<(PrefixKey, Vec<u8>)>,
    /// Whether each range is one value.
    is_list: bool,
}

impl ValueSet {
    /// `ranges` may overlap or be empty. A bound of another `Value` variant than the type's is `InvalidInput`.
    pub fn from_ranges(
        column_type: &ColumnType,
        ranges: impl IntoIterator<Item = ValueRange>,
    ) -> Result<Self> {
        let variant = discriminant(&get_zero_value(column_type));
        let ranges: Vec<_> = ranges.into_iter().collect();
        for cut in ranges.iter().flat_map(get_cuts) {
            if let Cut::Beside(value, _) = cut
                && discriminant(value) != variant
            {
                return Err(Error::invalid_input(format!(
                    "cannot compare {value:?} with a {column_type} column"
                )));
            }
        }
        Ok(Self::merge_ranges(variant, ranges))
    }

    /// Returns the complement if it is a list of 1 to `max_count` values, as it is for `<>` and `NOT IN`.
    pub fn list_excluded_values(&self, max_count: usize) -> Option<Self> {
        let is_open = matches!(&self.ranges[..], [(Bound::Unbounded, _), .., (_, Bound::Unbounded)]);
        (is_open && self.ranges.len() <= max_count + 1)
            .then(|| self.to_complement())
            .filter(|excluded| excluded.is_list)
    }

    pub fn from_values(column_type: &ColumnType, values: impl IntoIterator<Item = Value>) -> Result<Self> {
        let ranges = values.into_iter().map(|value| (Bound::Included(value.clone()), Bound::Included(value)));
        Self::from_ranges(column_type, ranges)
    }

    fn merge_ranges(variant: Discriminant<Value>, mut unmerged: Vec<ValueRange>) -> Self {
        unmerged.retain(|range| get_start(range) < get_end(range));
        unmerged.sort_by(|left, right| get_start(left).cmp(&get_start(right)));
        let mut ranges: Vec<ValueRange> = Vec::with_capacity(unmerged.len());
        for range in unmerged {
            match ranges.last_mut() {
                Some(last) if get_end(&range) <= get_end(last) => {}
                Some(last) if get_start(&range) <= get_end(last) => last.1 = range.1,
                _ => ranges.push(range),
            }
        }
        let mut key_ranges = Vec::new();
        let mut string_cuts = Vec::new();
        if variant == discriminant(&Value::Bytes(Vec::new())) {
            string_cuts.extend(ranges.iter().flat_map(get_cuts).filter_map(convert_to_string));
        } else {
            key_ranges.extend(ranges.iter().filter_map(convert_to_keys));
        }
        let is_list = ranges
            .iter()
            .all(|range| matches!(range, (Bound::Included(min), Bound::Included(max)) if min == max));
        Self { variant, ranges, key_ranges, string_cuts, is_list }
    }

    /// Returns the range of the strings or binary values that start with `prefix`.
    pub fn get_prefix_range(prefix: &[u8]) -> ValueRange {
        let end =
            get_prefix_successor(prefix).map_or(Bound::Unbounded, |end| Bound::Excluded(Value::Bytes(end)));
        (Bound::Included(Value::Bytes(prefix.to_vec())), end)
    }

    /// Sorted and disjoint.
    pub fn get_ranges(&self) -> &[ValueRange] {
        &self.ranges
    }

    /// Returns the members, if they are at most `max_count` strings.
    pub(crate) fn list_strings(&self, max_count: usize) -> Option<Vec<&[u8]>> {
        let ranges = Some(&self.ranges).filter(|ranges| self.is_list && ranges.len() <= max_count)?;
        let strings = ranges.iter().map(|range| match &range.0 {
            Bound::Included(value) => get_bytes(value),
            _ => None,
        });
        strings.collect()
    }

    fn slice_ranges(&self, lower_cut: Cut, upper_cut: Cut) -> &[ValueRange] {
        let ranges = &self.ranges[self.ranges.partition_point(|range| get_end(range) <= lower_cut)..];
        &ranges[..ranges.partition_point(|range| get_start(range) < upper_cut)]
    }

    /// Returns the ranges that overlap `statistics`, as a set, if they are at most `max_count`.
    pub(crate) fn clip_to_bounds(&self, statistics: &ColumnStatistics, max_count: usize) -> Option<Self> {
        let ranges = self.find_ranges_within(statistics);
        (ranges.len() <= max_count).then(|| Self::merge_ranges(self.variant, ranges.to_vec()))
    }

    pub(crate) fn get_key_ranges(&self) -> &[RangeInclusive<i64>] {
        &self.key_ranges
    }

    pub(crate) fn is_of_type(&self, column_type: &ColumnType) -> bool {
        self.variant == discriminant(&get_zero_value(column_type))
    }

    pub(crate) fn check_type(&self, column_type: &ColumnType) -> Result<()> {
        if !self.is_of_type(column_type) {
            return Err(Error::invalid_input(format!(
                "a filter was built for another type than {column_type}"
            )));
        }
        Ok(())
    }

    pub fn to_complement(&self) -> Self {
        let starts =
            [Some(Bound::Unbounded)].into_iter().chain(self.ranges.iter().map(|range| flip_bound(&range.1)));
        let ends = self.ranges.iter().map(|range| flip_bound(&range.0)).chain([Some(Bound::Unbounded)]);
        Self::merge_ranges(self.variant, starts.zip(ends).filter_map(|(start, end)| start.zip(end)).collect())
    }

    /// `other` has the same column type.
    pub fn to_intersection(&self, other: &Self) -> Self {
        if let ([left], [right]) = (&self.ranges[..], &other.ranges[..]) {
            let start = if get_start(left) < get_start(right) { &right.0 } else { &left.0 };
            let end = if get_end(left) < get_end(right) { &left.1 } else { &right.1 };
            return Self::merge_ranges(self.variant, vec![(start.clone(), end.clone())]);
        }
        self.to_complement().to_union(&other.to_complement()).to_complement()
    }

    /// `other` has the same column type.
    pub fn to_union(&self, other: &Self) -> Self {
        Self::merge_ranges(self.variant, [self.ranges.as_slice(), &other.ranges].concat())
    }

    /// Returns the first range that holds `value` or lies above it.
    fn find_range(&self, value: &Value) -> Option<&ValueRange> {
        self.ranges
            .get(self.ranges.partition_point(|range| get_end(range) <= Cut::Beside(value, Side::Below)))
    }

    pub fn contains_value(&self, value: &Value) -> bool {
        self.find_range(value).is_some_and(|range| get_start(range) <= Cut::Beside(value, Side::Below))
    }

    /// Returns false if no value within `statistics` is in the set.
    pub fn overlaps_bounds(&self, statistics: &ColumnStatistics) -> bool {
        let range = statistics.min.as_ref().and_then(|min| self.find_range(min));
        range.is_some_and(|range| get_start(range) < get_upper_cut(statistics))
    }

    /// Returns the ranges that overlap `statistics`.
    pub(crate) fn find_ranges_within(&self, statistics: &ColumnStatistics) -> &[ValueRange] {
        self.slice_ranges(get_lower_cut(statistics), get_upper_cut(statistics))
    }

    /// Returns whether each range is one value.
    pub fn is_list(&self) -> bool {
        self.is_list
    }

    /// Returns true only if every non-null value within `statistics` is in the set.
    pub fn contains_bounds(&self, statistics: &ColumnStatistics) -> bool {
        let Some(min) = &statistics.min else { return true };
        self.find_range(min).is_some_and(|range| {
            get_start(range) <= Cut::Beside(min, Side::Below) && get_upper_cut(statistics) <= get_end(range)
        })
    }

    /// Returns one bit per row, set if the row is non-null and in the set.
    pub fn filter_array(&self, array: &dyn Array) -> Result<BooleanBuffer> {
        Ok(self.filter_positions(array, &get_column_type(array)?, 0..array.len())?.into_buffer())
    }

    /// Like [`Self::filter_array`], for the rows at `positions` of an array that has the Arrow type of `column_type`.
    pub fn filter_positions(
        &self,
        array: &dyn Array,
        column_type: &ColumnType,
        positions: Range<usize>,
    ) -> Result<Bitmask> {
        self.check_type(column_type)?;
        let Range { start, end } = positions;
        let mut matches = match_column_type!(column_type,
            T => self.filter_numbers::<T>(&T::get_values(array)[start..end]),
            decimal => self.filter_decimals(&array.as_primitive::<Decimal128Type>().values()[start..end]),
            bytes => {
                let strings = StringBuffers::new(array);
                self.filter_strings(&strings.offsets[start..=end], strings.bytes)
            },
        );
        if let Some(nulls) = array.nulls() {
            matches.intersect_with(&Bitmask::from_buffer(&nulls.inner().slice(start, end - start)));
        }
        Ok(matches)
    }

    fn filter_numbers<T: Number>(&self, values: &[T]) -> Bitmask {
        // Comparing floats takes a third of the instructions of comparing their keys.
        let finite_keys = f64::MIN.get_order_key()..=f64::MAX.get_order_key();
        // The key just below that of zero belongs to no value.
        let get_bound =
            |key: &i64| (finite_keys.contains(key) && *key != -1).then(|| f64::from_order_key(*key));
        if T::IS_FLOAT
            && let [range] = &self.key_ranges[..]
        {
            match (get_bound(range.start()), get_bound(range.end())) {
                (Some(min), Some(max)) => {
                    let is_within = move |value: T| (value.to_f64() >= min) & (value.to_f64() <= max);
                    return Bitmask::from_values(values, is_within);
                }
                (Some(min), None) if *range.end() == i64::MAX => {
                    return Bitmask::from_values(values, move |value| {
                        (value.to_f64() >= min) | value.to_f64().is_nan()
                    });
                }
                (None, Some(max)) if *range.start() == i64::MIN => {
                    return Bitmask::from_values(values, move |value| value.to_f64() <= max);
                }
                _ => {}
            }
        }
        filter_keys(values, T::get_order_key, &self.key_ranges)
    }

    pub(crate) fn filter_decimals(&self, values: &[i128]) -> Bitmask {
        Bitmask::from_values(values, |value| self.contains_value(&Value::Decimal(value)))
    }

    /// Marks the strings in the set, given in the layout of an Arrow array.
    pub(crate) fn filter_strings(&self, offsets: &[i32], bytes: &[u8]) -> Bitmask {
        let cuts = self.string_cuts.as_slice();
        let contains_string = |start: i32, end: i32| {
            let range = start as usize..end as usize;
            let key = PrefixKey::new(bytes, range.clone());
            let cuts_below = match cuts {
                _ if key.is_truncated() && (cuts.len() > 2 || cuts.iter().any(|cut| cut.0 == key)) => {
                    let string = &bytes[range];
                    cuts.partition_point(|cut| (cut.0, cut.1.as_slice()) <= (key, string))
                }
                [first, second] => usize::from(first.0 <= key) + usize::from(second.0 <= key),
                _ => cuts.partition_point(|cut| cut.0 <= key),
            };
            cuts_below % 2 == 1
        };
        let ranges = offsets.iter().zip(&offsets[1..]);
        if let Some(members) = self.list_strings(offsets.len() / MIN_STRINGS_PER_HASHED_MEMBER) {
            let filter = MemberFilter::new(members.iter().map(|member| fold_string(member, 0, member.len())));
            let candidates: Vec<_> = ranges
                .map(|(start, end)| filter.may_contain(fold_string(bytes, *start as usize, *end as usize)))
                .collect();
            let mut mask = Bitmask::from_values(&candidates, |is_candidate| is_candidate);
            mask.retain_set_bits(|index| contains_string(offsets[index], offsets[index + 1]));
            return mask;
        }
        let matches: Vec<_> = ranges.map(|(start, end)| contains_string(*start, *end)).collect();
        Bitmask::from_values(&matches, |is_match| is_match)
    }
}

/// Returns the least string above `cut`, with its key.
fn convert_to_string(cut: Cut<'_>) -> Option<(PrefixKey, Vec<u8>)> {
    let string = match cut {
        Cut::Lowest => Vec::new(),
        Cut::Beside(value, Side::Below) => get_bytes(value)?.to_vec(),
        Cut::Beside(value, Side::Above) => [get_bytes(value)?, &[0]].concat(),
        Cut::Highest => return None,
    };
    Some((PrefixKey::new(&string, 0..string.len()), string))
}

fn get_lower_cut(statistics: &ColumnStatistics) -> Cut<'_> {
    statistics.min.as_ref().map_or(Cut::Lowest, |min| Cut::Beside(min, Side::Below))
}

/// Without values both cuts are the lowest, so no range overlaps them.
fn get_upper_cut(statistics: &ColumnStatistics) -> Cut<'_> {
    match (&statistics.min, &statistics.max) {
        (None, _) => Cut::Lowest,
        (Some(_), None) => Cut::Highest,
        (Some(_), Some(max)) => Cut::Beside(max, Side::Above),
    }
}
