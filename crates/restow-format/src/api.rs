//! Chunks, value sets, value conversion and the row digest.
#![allow(unused_variables, dead_code)]

use std::ops::Bound;

use arrow::array::{Array, ArrayRef};
use arrow::buffer::BooleanBuffer;
use restow_types::*;

use crate::*;

/// One column of one zone, still encoded. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Chunk;
impl Chunk {
    pub fn get_row_count(&self) -> usize {
        todo!()
    }
    pub fn get_encoded_size(&self) -> usize {
        todo!()
    }
    pub fn decode_all(&self) -> Result<ArrayRef> {
        todo!()
    }
    /// Decodes the rows at `rows`, indexes in the zone in any order. Picks the cheaper method for their number.
    pub fn decode_rows(&self, rows: &[u32]) -> Result<ArrayRef> {
        todo!()
    }
    /// For a dictionary-encoded string or binary chunk, returns the dictionary and one code per row.
    pub fn decode_dictionary(&self) -> Result<Option<DictionaryChunk>> {
        todo!()
    }
    /// Returns one bit per row, set if the row is non-null and in `set`, without building an array.
    pub fn filter_rows(&self, set: &ValueSet) -> Result<BooleanBuffer> {
        todo!()
    }
    /// Returns one bit per row, set if the row is non-null.
    pub fn get_validity(&self) -> Result<BooleanBuffer> {
        todo!()
    }
}

/// Row `i` has the value `values[codes[i]]`. `values` ends with a null if a row is null. It can hold
/// duplicates and unused entries, in any order.
#[derive(Clone, Debug)]
pub struct DictionaryChunk {
    pub codes: Vec<u16>,
    pub values: ArrayRef,
}

pub type ValueRange = (Bound<Value>, Bound<Value>);

/// A union of ranges of non-null values of one column type, under invariant I7. Build it once per query.
#[derive(Clone, Debug)]
pub struct ValueSet;
impl ValueSet {
    /// `ranges` may overlap or be empty. A bound of another `Value` variant than the type's is `InvalidInput`.
    pub fn from_ranges(
        column_type: &ColumnType,
        ranges: impl IntoIterator<Item = ValueRange>,
    ) -> Result<Self> {
        todo!()
    }
    pub fn from_values(column_type: &ColumnType, values: impl IntoIterator<Item = Value>) -> Result<Self> {
        todo!()
    }
    /// Returns the range of the strings or binary values that start with `prefix`.
    pub fn get_prefix_range(prefix: &[u8]) -> ValueRange {
        todo!()
    }
    /// Sorted and disjoint.
    pub fn get_ranges(&self) -> &[ValueRange] {
        todo!()
    }
    pub fn to_complement(&self) -> Self {
        todo!()
    }
    /// `other` has the same column type.
    pub fn to_intersection(&self, other: &Self) -> Self {
        todo!()
    }
    pub fn to_union(&self, other: &Self) -> Self {
        todo!()
    }
    pub fn contains_value(&self, value: &Value) -> bool {
        todo!()
    }
    /// Returns false if no value within `statistics` is in the set.
    pub fn overlaps_bounds(&self, statistics: &ColumnStatistics) -> bool {
        todo!()
    }
    /// Returns true if every non-null value within `statistics` is in the set.
    pub fn contains_bounds(&self, statistics: &ColumnStatistics) -> bool {
        todo!()
    }
    /// Returns one bit per row, set if the row is non-null and in the set.
    pub fn filter_array(&self, array: &dyn Array) -> Result<BooleanBuffer> {
        todo!()
    }
}

/// Returns the value at `index`, or `None` for a null. `array` has a type from `ColumnType::to_arrow`.
pub fn get_array_value(array: &dyn Array, index: usize) -> Result<Option<Value>> {
    todo!()
}
/// Builds an array; a value of the wrong variant or outside the type's range is `InvalidInput`.
pub fn build_array<'a>(
    column_type: &ColumnType,
    values: impl IntoIterator<Item = Option<&'a Value>>,
) -> Result<ArrayRef> {
    todo!()
}
/// Returns true if `value` has the variant that represents `column_type`.
pub fn is_value_of_type(value: &Value, column_type: &ColumnType) -> bool {
    todo!()
}
/// Returns the exact least and greatest non-null values under invariant I7; zeros and NaNs are canonical.
pub fn find_min_max(array: &dyn Array) -> Result<Option<(Value, Value)>> {
    todo!()
}
/// Returns the statistics that a zone with these values stores. Long bounds are truncated by bytes, so a
/// string bound need not be valid UTF-8.
pub fn compute_statistics(array: &dyn Array) -> Result<ColumnStatistics> {
    todo!()
}

/// An order-independent digest of a multiset of rows (invariant I5). Digests of one hasher add up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RowDigest {
    pub row_count: u64,
    pub hash_sum: u128,
}
impl std::ops::AddAssign for RowDigest {
    fn add_assign(&mut self, other: Self) {
        self.row_count += other.row_count;
        self.hash_sum = self.hash_sum.wrapping_add(other.hash_sum);
    }
}

/// Computes row digests under one secret key. Neither the key nor a digest may reach a client.
pub struct RowHasher;
impl RowHasher {
    pub fn new(key: [u8; 32]) -> Self {
        todo!()
    }
    pub fn digest_zone(&self, zone: &DecodedZone, row_offset_base: u64) -> Result<RowDigest> {
        todo!()
    }
    /// Row `i` is `row_offset_base + row_offsets[i]` and its non-null values with their column ids.
    /// `columns` have distinct ids, in any order.
    pub fn digest_rows(
        &self,
        row_offsets: &[i64],
        row_offset_base: u64,
        columns: &[(ColumnId, ArrayRef)],
    ) -> Result<RowDigest> {
        todo!()
    }
    /// Reads and digests a whole block.
    pub fn digest_block(&self, reader: &DataBlockReader, row_offset_base: u64) -> Result<RowDigest> {
        todo!()
    }
}
