//! The columns of an index's rows, and their order within a segment.

use std::cmp::Ordering;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, UInt32Array};
use arrow::compute::{LexicographicalComparator, SortColumn, cast};
use arrow::datatypes::{DataType, Int64Type, Schema, SchemaRef};
use restow_format::{BlockStreamWriter, StoredColumn, StreamOptions, get_array_value};
use restow_types::{
    Column, ColumnId, Error, GlobalIndexDefinition, KdTreeLayout, KeyAxis, Result, TableSchema, Value,
};

use crate::compute_keys;
use crate::keys::NULL_KEY;
use crate::time_order::order_by_axes_and_time;

/// A selective query reads about one zone of each segment, so small segments get small zones.
const ZONE_ROWS: std::ops::RangeInclusive<usize> = 256..=1024;
const MIN_ZONES_PER_SEGMENT: usize = 64;

/// A query with cold caches reads all the directories of each block that it opens, which are about 2% of it.
const BLOCK_BYTES: usize = 2 << 20;
/// About 40 kB, which a disk delivers in the time of one more request.
const STRIPE_ROWS: usize = 2048;

const RADIX_BITS: usize = 11;
/// With more passes, a comparison sort is faster.
const MAX_RADIX_PASS_COUNT: usize = 3;

/// A definition with the types of its columns. Rows are batches of `columns`, the first of which is `_row_id`.
#[derive(Clone, Debug)]
pub struct IndexLayout {
    pub axes: Vec<KeyAxis>,
    pub columns: Vec<Column>,
    pub order: Option<KdTreeLayout>,
}

impl IndexLayout {
    pub fn new(definition: &GlobalIndexDefinition, schema: &TableSchema) -> Result<Self> {
        let mut columns = vec![Column::for_row_id()];
        for id in &definition.columns {
            let column = schema.get_stored_column(*id).ok_or_else(|| create_missing_column_error(*id))?;
            columns.push(column.clone());
        }
        Ok(Self { axes: definition.axes.clone(), columns, order: definition.order.clone() })
    }

    pub fn create_schema(&self) -> SchemaRef {
        create_schema(&self.columns)
    }

    pub(crate) fn find_position(&self, id: ColumnId) -> Result<usize> {
        self.columns.iter().position(|column| column.id == id).ok_or_else(|| create_missing_column_error(id))
    }

    pub(crate) fn create_block_writer(&self, zone_rows: usize) -> BlockStreamWriter {
        let columns = self.columns.iter().map(StoredColumn::from).collect();
        let options = StreamOptions { zone_rows, block_bytes: BLOCK_BYTES, ..StreamOptions::default() };
        BlockStreamWriter::with_stripes(columns, options, STRIPE_ROWS)
    }

    pub(crate) fn choose_zone_rows(row_count: usize) -> usize {
        (row_count / MIN_ZONES_PER_SEGMENT).next_power_of_two().clamp(*ZONE_ROWS.start(), *ZONE_ROWS.end())
    }

    /// Returns the positions of `rows` in the order in which to store them.
    pub(crate) fn order_rows(&self, rows: &RecordBatch, zone_rows: usize) -> Result<UInt32Array> {
        let get_column = |id| -> Result<ArrayRef> { Ok(rows.column(self.find_position(id)?).clone()) };
        match &self.order {
            Some(order) => Ok(order_by_axes_and_time(&self.axes, order, zone_rows, get_column)?.into()),
            None => self.sort_rows(rows),
        }
    }

    /// Sorts by the columns of the axes, nulls first, and then by the first timestamp, or else by `_row_id`.
    ///
    /// The values of one key change little over time, so they have small deltas. Row ids follow time only within one
    /// write stream.
    fn sort_rows(&self, rows: &RecordBatch) -> Result<UInt32Array> {
        let get_column = |axis: &KeyAxis| Ok(rows.column(self.find_position(axis.column)?).clone());
        let columns = self.axes.iter().map(get_column).collect::<Result<Vec<_>>>()?;
        let keys = compute_keys(KeyAxis { is_hashed: false, ..self.axes[0] }, &columns[0])?;
        let mut timestamps =
            rows.columns().iter().filter(|it| matches!(it.data_type(), DataType::Timestamp(..)));
        let times = cast(timestamps.next().unwrap_or(rows.column(0)), &DataType::Int64)?;
        let times = times.as_primitive::<Int64Type>().values();
        // Different strings and decimals can share a key.
        let has_other_values =
            columns.len() > 1 || columns[0].data_type().primitive_width().is_none_or(|width| width > 8);
        let columns = Vec::from_iter(columns.into_iter().map(|values| SortColumn { values, options: None }));
        let comparator =
            has_other_values.then(|| LexicographicalComparator::try_new(&columns)).transpose()?;
        let compare_rows = |left: usize, right: usize| {
            (keys[left].cmp(&keys[right]))
                .then_with(|| comparator.as_ref().map_or(Ordering::Equal, |it| it.compare(left, right)))
                .then_with(|| times[left].cmp(&times[right]))
        };
        Ok(sort_by_key_prefix(&keys, compare_rows).into())
    }

    /// Returns the value by which `row` is sorted first, if there is no `order`.
    pub(crate) fn get_sort_value(&self, rows: &RecordBatch, row: usize) -> Result<Option<Value>> {
        get_array_value(rows.column(self.find_position(self.axes[0].column)?), row)
    }
}

/// Returns the positions of `keys` in the order of `compare_rows`, which refines theirs.
///
/// One word holds a position and the leading bits of its key, and such words sort several times faster than tuples.
fn sort_by_key_prefix(keys: &[i64], compare_rows: impl Fn(usize, usize) -> Ordering) -> Vec<u32> {
    let position_bits = usize::BITS - keys.len().leading_zeros();
    // One below the least key that is not null, which wraps to the greatest.
    let min_key = keys.iter().map(|key| key.wrapping_sub(1)).min().unwrap_or(NULL_KEY);
    let get_distance = |key: i64| key.max(min_key).abs_diff(min_key);
    let max_distance = get_distance(keys.iter().copied().max().unwrap_or(NULL_KEY));
    let shift = position_bits.saturating_sub(max_distance.leading_zeros());
    let create_word = |(row, key): (usize, &i64)| get_distance(*key) >> shift << position_bits | row as u64;
    let mut words = Vec::from_iter(keys.iter().enumerate().map(create_word));
    sort_words(
        &mut words,
        position_bits..position_bits + u64::BITS - (max_distance >> shift).leading_zeros(),
    );
    let get_row = |word: &u64| (word & ((1 << position_bits) - 1)) as usize;
    for ties in words.chunk_by_mut(|left, right| (left ^ right) >> position_bits == 0) {
        ties.sort_by(|left, right| compare_rows(get_row(left), get_row(right)));
    }
    words.iter().map(|word| get_row(word) as u32).collect()
}

/// Sorts `words`, which differ only below the end of `key_bits`, and ascend in the bits below its start.
fn sort_words(words: &mut Vec<u64>, key_bits: Range<u32>) {
    if key_bits.len() > MAX_RADIX_PASS_COUNT * RADIX_BITS || words.len() < 1 << RADIX_BITS {
        // The stable sort finds the runs of a merge's inputs.
        return words.sort();
    }
    let mut output = vec![0; words.len()];
    for shift in key_bits.step_by(RADIX_BITS) {
        let get_digit = |word: u64| (word >> shift) as usize % (1 << RADIX_BITS);
        let mut positions = [0_u32; 1 << RADIX_BITS];
        words.iter().for_each(|word| positions[get_digit(*word)] += 1);
        positions.iter_mut().fold(0, |total, count| total + std::mem::replace(count, total));
        for word in words.iter() {
            let position = &mut positions[get_digit(*word)];
            output[*position as usize] = *word;
            *position += 1;
        }
        std::mem::swap(words, &mut output);
    }
}

pub(crate) fn create_schema(columns: &[Column]) -> SchemaRef {
    Arc::new(Schema::new(Vec::from_iter(columns.iter().map(Column::to_stored_arrow))))
}

fn create_missing_column_error(id: ColumnId) -> Error {
    Error::invalid_input(format!("the global index names column id {id}, which it or its table lacks"))
}

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn keys_of_any_range_are_sorted_and_their_ties_follow_the_comparison() {
        for mut random in (0..300).map(ChaCha8Rng::seed_from_u64) {
            let centers = [NULL_KEY, NULL_KEY + 1, -7, 1 << 40, i64::MAX, random.random()];
            let count = random.random_range(1..4);
            let centers = Vec::from_iter(centers.choose_multiple(&mut random, count).copied());
            let length = *[0, 1, 2, 64, 1000, 3000].choose(&mut random).unwrap();
            let spread = *[3, 3, 1 << 14, 1 << 30].choose(&mut random).unwrap();
            let create_key = |_| {
                centers.choose(&mut random).unwrap().saturating_add(random.random_range(-spread..=spread))
            };
            let keys = Vec::from_iter((0..length).map(create_key));
            let compare_rows =
                |left: usize, right: usize| keys[left].cmp(&keys[right]).then(right.cmp(&left));
            let mut expected = Vec::from_iter(0..length);
            expected.sort_by(|left, right| compare_rows(*left as usize, *right as usize));
            assert_eq!(sort_by_key_prefix(&keys, compare_rows), expected);
        }
    }
}
