//! Divides rows into ranges of a sort order, at split points from a sample. See journal/range-exchanges.md.
//!
//! The sample depends only on the rows, so every task and every attempt derives the same ranges.

use std::sync::{Arc, LazyLock};

use arrow::array::{ArrayRef, BooleanArray, Int64Array, RecordBatch, UInt32Array};
use arrow::compute::{SortOptions, take_arrays};
use arrow::datatypes::{DataType, Field};
use arrow::row::{RowConverter, Rows, SortField};
use datafusion::common::Result;
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};

use super::worker::hash_columns;
use crate::general::floats::canonicalize_array;
use crate::general::wrap_error;

/// A range has this many rows of the sample, so the sizes of ranges differ by about a fifth.
const MIN_SAMPLES_PER_RANGE: usize = 32;
/// The overlap adds at most one part in this many to a range.
const OVERLAP_DIVISOR: usize = 4;
/// It sorts after the encoding of any key, which starts with another byte or continues with zeros.
const GREATEST_SUFFIX: [u8; 2] = [u8::MAX; 2];

/// Returns the hash by which an exchange would partition its arguments.
pub(super) static HASH_KEYS: LazyLock<ScalarUDF> =
    LazyLock::new(|| HashKeys(Signature::variadic_any(Volatility::Immutable)).into());

#[derive(Debug, PartialEq, Eq, Hash)]
struct HashKeys(Signature);

/// How a stage is partitioned by ranges. Its keys are unique together.
#[derive(Clone, Debug, Default, Hash)]
pub(super) struct RangeOptions {
    /// One element for each key.
    pub sort_options: Vec<SortOptions>,
    /// Rows that are equal in this many leading keys are peers. `None` if peers do not matter.
    pub peer_key_count: Option<usize>,
    /// A range also gets copies of at least this many rows before it, and after it.
    pub overlap_row_counts: [usize; 2],
}

struct KeyRange {
    /// The least encoded key.
    start: Vec<u8>,
    /// It increases with the keys, and divides the range of `u32` about as the ranges divide the rows.
    id: u32,
    /// It does not decrease. The ranges with an odd one have the rows of one group of peers, which is not empty. An even one
    /// belongs to one range, whose peers are all in it.
    peer_range: i64,
    /// The least and the greatest key of its copies. `None` is unbounded.
    overlap_bounds: [Option<Vec<u8>>; 2],
}

pub(super) struct SplitPoints {
    converter: RowConverter,
    ranges: Vec<KeyRange>,
    /// The first bytes of the start of each range, which decide most comparisons.
    prefixes: Vec<u128>,
    has_overlap: [bool; 2],
}

/// Returns the columns that [`SplitPoints::assign_rows`] appends: the id of the range, its peer range, and whether the row is
/// a copy.
pub(super) fn create_range_fields() -> [Field; 3] {
    [("RangeId", DataType::UInt32), ("PeerRange", DataType::Int64), ("IsOverlap", DataType::Boolean)]
        .map(|(name, data_type)| Field::new(name, data_type, true))
}

fn read_prefix(key: &[u8]) -> u128 {
    if let Some(bytes) = key.first_chunk() {
        return u128::from_be_bytes(*bytes);
    }
    let mut bytes = [0; 16];
    bytes[..key.len()].copy_from_slice(key);
    u128::from_be_bytes(bytes)
}

fn create_converter(keys: &[ArrayRef], options: &[SortOptions]) -> Result<RowConverter> {
    let create_field = |(key, options): (&ArrayRef, &SortOptions)| {
        SortField::new_with_options(key.data_type().clone(), *options)
    };
    Ok(RowConverter::new(keys.iter().zip(options).map(create_field).collect())?)
}

fn encode_keys(converter: &RowConverter, keys: &[ArrayRef]) -> Result<Rows> {
    Ok(converter.convert_columns(&keys.iter().map(canonicalize_array).collect::<Result<Vec<_>>>()?)?)
}

impl SplitPoints {
    /// The columns of `sample` are the keys.
    pub fn new(sample: &RecordBatch, options: &RangeOptions) -> Result<Self> {
        let converter = create_converter(sample.columns(), &options.sort_options)?;
        let rows = encode_keys(&converter, sample.columns())?;
        let mut sorted = Vec::from_iter(rows.iter().map(|row| row.data()).zip(0..));
        sorted.sort_unstable();
        let [before_count, after_count] = options.overlap_row_counts;
        let step = MIN_SAMPLES_PER_RANGE.max(OVERLAP_DIVISOR * (before_count + after_count));
        let points = Vec::from_iter(sorted.iter().copied().step_by(step).skip(1));

        let mut starts = vec![(Vec::new(), 0)];
        if let Some(key_count) = options.peer_key_count {
            let indices = UInt32Array::from_iter_values(points.iter().map(|(_, row)| *row));
            let peer_keys = take_arrays(&sample.columns()[..key_count], &indices, None)?;
            let peer_rows = encode_keys(&create_converter(&peer_keys, &options.sort_options)?, &peer_keys)?;
            let get_peer_key = |index: usize| if key_count == 0 { &[] } else { peer_rows.row(index).data() };
            let indices = Vec::from_iter(0..points.len());
            let peer_groups = indices.chunk_by(|left, right| get_peer_key(*left) == get_peer_key(*right));
            for (peers, peer_range) in peer_groups.zip((1..).step_by(2)) {
                let peer_key = get_peer_key(peers[0]);
                starts.push((peer_key.to_vec(), peer_range));
                starts.extend(peers[1..].iter().map(|index| (points[*index].0.to_vec(), peer_range)));
                starts.push(([peer_key, &GREATEST_SUFFIX].concat(), peer_range + 1));
            }
        } else {
            starts.extend(points.iter().map(|(key, _)| (key.to_vec(), 0)));
        }

        let count_samples = |start: &[u8]| sorted.partition_point(|(key, _)| *key < start);
        let mut positions = Vec::from_iter(starts.iter().map(|(start, _)| count_samples(start)));
        positions.push(sorted.len());
        let id_scale = (u32::MAX as usize - starts.len()) / (sorted.len() + 1);
        // The rows of the sample are rows of the input, so at least as many of those lie between two of them.
        let get_sample = |position: Option<usize>| Some(sorted.get(position?)?.0.to_vec());
        let create_range = |(index, (start, peer_range)): (usize, _)| KeyRange {
            start,
            id: (positions[index] * id_scale + index) as u32,
            peer_range,
            overlap_bounds: [
                get_sample(positions[index].checked_sub(before_count)),
                get_sample((positions[index + 1] + after_count).checked_sub(1)),
            ],
        };
        let ranges = Vec::from_iter(starts.into_iter().enumerate().map(create_range));
        let prefixes = ranges.iter().map(|range| read_prefix(&range.start)).collect();
        Ok(Self {
            converter,
            ranges,
            prefixes,
            has_overlap: options.overlap_row_counts.map(|count| count > 0),
        })
    }

    fn find_ranges(&self, keys: &Rows) -> Vec<usize> {
        let prefixes = Vec::from_iter(keys.iter().map(|key| read_prefix(key.data())));
        let mut indices = vec![0; prefixes.len()];
        // Each step of the binary search runs for all rows, so that their loads overlap.
        let mut length = self.prefixes.len();
        while length > 1 {
            let half = length / 2;
            for (index, prefix) in indices.iter_mut().zip(&prefixes) {
                *index += half * usize::from(self.prefixes[*index + half] <= *prefix);
            }
            length -= half;
        }
        for ((index, prefix), key) in indices.iter_mut().zip(&prefixes).zip(keys) {
            let is_after_key = |range: &KeyRange| &range.start[..] > key.data();
            if self.prefixes[*index] == *prefix && is_after_key(&self.ranges[*index]) {
                let has_short_tie =
                    self.prefixes[*index - 1] < *prefix || !is_after_key(&self.ranges[*index - 1]);
                let end = if has_short_tie {
                    *index
                } else {
                    self.ranges.partition_point(|range| !is_after_key(range))
                };
                *index = end - 1;
            }
        }
        indices
    }

    /// Returns `columns`, with the copies for the overlaps, and then those of [`create_range_fields`].
    pub fn assign_rows(&self, columns: &[ArrayRef], keys: &[ArrayRef]) -> Result<Vec<ArrayRef>> {
        let rows = encode_keys(&self.converter, keys)?;
        let mut range_indices = self.find_ranges(&rows);
        let mut columns = columns.to_vec();
        if self.has_overlap.contains(&true) {
            let mut row_indices = Vec::from_iter(0..rows.num_rows() as u32);
            for (row, key) in rows.iter().map(|row| row.data()).enumerate() {
                let get_bound =
                    |index: &usize, side: usize| self.ranges[*index].overlap_bounds[side].as_deref();
                let own_index = range_indices[row];
                let later_ranges = (own_index + 1..self.ranges.len()).take_while(|index| {
                    self.has_overlap[0] && get_bound(index, 0).is_none_or(|it| it <= key)
                });
                let earlier_ranges = (0..own_index).rev().take_while(|index| {
                    self.has_overlap[1] && get_bound(index, 1).is_none_or(|it| key <= it)
                });
                range_indices.extend(later_ranges.chain(earlier_ranges));
                row_indices.resize(range_indices.len(), row as u32);
            }
            columns = take_arrays(&columns, &UInt32Array::from(row_indices), None)?;
        }
        let ranges = range_indices.iter().map(|index| &self.ranges[*index]);
        columns.push(Arc::new(UInt32Array::from_iter_values(ranges.clone().map(|range| range.id))));
        columns.push(Arc::new(Int64Array::from_iter_values(ranges.map(|range| range.peer_range))));
        let is_copy = (0..range_indices.len()).map(|row| row >= rows.num_rows());
        columns.push(Arc::new(BooleanArray::new(is_copy.collect(), None)));
        Ok(columns)
    }
}

impl ScalarUDFImpl for HashKeys {
    fn name(&self) -> &str {
        "hash_keys"
    }

    fn signature(&self) -> &Signature {
        &self.0
    }

    fn return_type(&self, _types: &[DataType]) -> Result<DataType> {
        Ok(DataType::UInt32)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let hashes = hash_columns(&ColumnarValue::values_to_arrays(&call.args)?).map_err(wrap_error)?;
        Ok(ColumnarValue::Array(Arc::new(UInt32Array::from(hashes))))
    }
}
