//! Assigns consecutive indices to the distinct values of a string or binary key.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BinaryArray};
use arrow::buffer::{BooleanBuffer, NullBuffer, OffsetBuffer};
use restow_format::{DictionaryChunk, convert_to_strings};
use restow_types::{ColumnType, Error, Result};

use super::hash_index::{Entries, HashIndex, KeyHasher, SLOT_HASHER};
use super::keys::get_bytes_accessor;

/// Hashing one value costs about as much as initializing the table of a dictionary for this many codes.
const CODES_PER_HASHED_VALUE: usize = 64;

pub(super) struct Interner {
    index: HashIndex,
    values: ByteStrings,
    /// The index of the value of each added row that has no group yet.
    pub row_indices: Vec<usize>,
    /// The latest.
    dictionary: Option<DictionaryState>,
}

struct DictionaryState {
    values: ArrayRef,
    row_count: usize,
    /// For each code that a row has used. Empty while the rows are too few to amortize it.
    index_by_code: Vec<u32>,
}

struct ByteStrings {
    /// Starts with 0.
    offsets: Vec<usize>,
    bytes: Vec<u8>,
    null_index: Option<usize>,
}

struct Rows<'a, F> {
    values: &'a mut ByteStrings,
    hasher: &'a KeyHasher,
    get_value: F,
}

impl ByteStrings {
    #[inline(always)]
    fn get_value(&self, index: usize) -> Option<&[u8]> {
        (self.null_index != Some(index)).then(|| &self.bytes[self.offsets[index]..self.offsets[index + 1]])
    }
}

#[inline(always)]
fn hash_value(hasher: &KeyHasher, value: Option<&[u8]>) -> u32 {
    value.map_or(0, |bytes| hasher.hash_bytes(bytes) as u32)
}

/// It compares a short value as two overlapping words, without the call of `memcmp`.
#[inline(always)]
fn are_values_equal(left: Option<&[u8]>, right: Option<&[u8]>) -> bool {
    #[inline(always)]
    fn are_ends_equal<const N: usize>(left: &[u8], right: &[u8]) -> bool {
        (left.first_chunk::<N>() == right.first_chunk()) & (left.last_chunk::<N>() == right.last_chunk())
    }
    let (Some(left), Some(right)) = (left, right) else { return left == right };
    left.len() == right.len()
        && match left.len() {
            2..4 => are_ends_equal::<2>(left, right),
            4..8 => are_ends_equal::<4>(left, right),
            8..=16 => are_ends_equal::<8>(left, right),
            _ => left == right,
        }
}

impl<'v, F: Fn(usize) -> Option<&'v [u8]>> Entries for Rows<'_, F> {
    #[inline(always)]
    fn hash_row(&self, row: usize) -> u32 {
        hash_value(self.hasher, (self.get_value)(row))
    }

    #[inline(always)]
    fn is_equal(&self, row: usize, entry: usize) -> bool {
        are_values_equal(self.values.get_value(entry), (self.get_value)(row))
    }

    #[inline(always)]
    fn append_entry(&mut self, row: usize) -> usize {
        let index = self.values.offsets.len() - 1;
        match (self.get_value)(row) {
            Some(bytes) => self.values.bytes.extend_from_slice(bytes),
            None => self.values.null_index = Some(index),
        }
        self.values.offsets.push(self.values.bytes.len());
        index
    }
}

fn get_value_accessor<'a>(array: &'a dyn Array) -> impl Fn(usize) -> Option<&'a [u8]> {
    let get_bytes = get_bytes_accessor(array);
    let nulls = array.nulls();
    move |row| nulls.is_none_or(|nulls| nulls.is_valid(row)).then(|| get_bytes(row))
}

/// The code after the last entry of `dictionary` is null.
fn get_entry_accessor<'a>(dictionary: &'a dyn Array) -> impl Fn(usize) -> Option<&'a [u8]> {
    let get_bytes = get_bytes_accessor(dictionary);
    move |code| (code < dictionary.len()).then(|| get_bytes(code))
}

impl Interner {
    pub fn new() -> Self {
        let values = ByteStrings { offsets: vec![0], bytes: Vec::new(), null_index: None };
        Self { index: HashIndex::default(), values, row_indices: Vec::new(), dictionary: None }
    }

    pub fn get_value_count(&self) -> usize {
        self.values.offsets.len() - 1
    }

    pub fn get_memory_size(&self) -> usize {
        self.values.bytes.len() + self.get_value_count() * size_of::<i32>()
    }

    pub fn reserve_values(&mut self, additional_count: usize) {
        self.index.reserve_entries(additional_count);
    }

    /// Null is the empty byte string.
    pub fn get_bytes(&self, index: usize) -> &[u8] {
        self.values.get_value(index).unwrap_or_default()
    }

    pub fn intern_values(&mut self, array: &dyn Array) {
        self.intern_rows(array.len(), get_value_accessor(array));
    }

    fn intern_rows<'v>(&mut self, row_count: usize, get_value: impl Fn(usize) -> Option<&'v [u8]>) {
        let start = self.row_indices.len();
        self.row_indices.resize(start + row_count, 0);
        let mut rows = Rows { values: &mut self.values, hasher: &SLOT_HASHER, get_value };
        self.index.intern_rows(&mut rows, &mut self.row_indices[start..]);
    }

    pub fn intern_codes(&mut self, DictionaryChunk { codes, values }: DictionaryChunk) {
        let previous = self.dictionary.take().filter(|previous| Arc::ptr_eq(&previous.values, &values));
        let mut state =
            previous.unwrap_or(DictionaryState { values, row_count: 0, index_by_code: Vec::new() });
        state.row_count += codes.len();
        let DictionaryState { values, row_count, index_by_code } = &mut state;
        if *row_count * CODES_PER_HASHED_VALUE < values.len() {
            let get_entry = get_entry_accessor(values);
            self.intern_rows(codes.len(), |row| get_entry(codes[row].into()));
        } else {
            index_by_code.resize(values.len() + 1, u32::MAX);
            self.translate_codes(&codes, values, index_by_code);
        }
        self.dictionary = Some(state);
    }

    /// `table` has the index of each code of `values`, or `u32::MAX`.
    fn translate_codes(&mut self, codes: &[u16], values: &dyn Array, table: &mut [u32]) {
        // An entry that no row uses must not become a group, so each is interned at its first use.
        let mut new_codes = Vec::new();
        if table.len() <= codes.len() {
            let mut is_used = vec![false; table.len()];
            codes.iter().for_each(|code| is_used[usize::from(*code)] = true);
            new_codes.extend((0..table.len()).filter(|code| is_used[*code] & (table[*code] == u32::MAX)));
        } else {
            for code in codes.iter().map(|code| usize::from(*code)) {
                if table[code] == u32::MAX {
                    table[code] = 0;
                    new_codes.push(code);
                }
            }
        }
        if !new_codes.is_empty() {
            let get_entry = get_entry_accessor(values);
            let get_value = |row: usize| get_entry(new_codes[row]);
            let mut indices = vec![0; new_codes.len()];
            let mut rows = Rows { values: &mut self.values, hasher: &SLOT_HASHER, get_value };
            self.index.intern_rows(&mut rows, &mut indices);
            new_codes.iter().zip(indices).for_each(|(code, index)| table[*code] = index as u32);
        }
        self.row_indices.extend(codes.iter().map(|code| table[usize::from(*code)] as usize));
    }

    /// Returns the index of each value of `array`, or `u32::MAX` for one that is absent.
    pub fn find_values(&self, array: &dyn Array) -> Vec<usize> {
        let get_value = get_value_accessor(array);
        let hasher = &*SLOT_HASHER;
        let find_value = |row| {
            let value = get_value(row);
            self.index.find_entry(hash_value(hasher, value), |entry| {
                are_values_equal(self.values.get_value(entry), value)
            })
        };
        (0..array.len()).map(|row| find_value(row).unwrap_or(u32::MAX as usize)).collect()
    }

    /// Returns the values from `first_index` on.
    pub fn copy_values(&self, first_index: usize, column_type: &ColumnType) -> Result<ArrayRef> {
        let ByteStrings { offsets, bytes, null_index } = &self.values;
        let start = offsets[first_index];
        let values = ByteStrings {
            offsets: offsets[first_index..].iter().map(|offset| offset - start).collect(),
            bytes: bytes[start..].to_vec(),
            null_index: null_index.and_then(|index| index.checked_sub(first_index)),
        };
        Self { values, ..Self::new() }.into_array(column_type)
    }

    /// Returns the distinct values in the order of their indices.
    pub fn into_array(self, column_type: &ColumnType) -> Result<ArrayRef> {
        let ByteStrings { offsets, bytes, null_index } = self.values;
        let value_count = offsets.len() - 1;
        let nulls = null_index.map(|null_index| {
            NullBuffer::new(BooleanBuffer::collect_bool(value_count, |index| index != null_index))
        });
        build_byte_array(column_type, &offsets, bytes, nulls)
    }
}

/// `offsets` start with 0, and end with the length of `bytes`.
pub(super) fn build_byte_array(
    column_type: &ColumnType,
    offsets: &[usize],
    bytes: Vec<u8>,
    nulls: Option<NullBuffer>,
) -> Result<ArrayRef> {
    if i32::try_from(bytes.len()).is_err() {
        return Err(Error::invalid_input(format!(
            "one batch of groups has {} bytes of {column_type} values and the limit is {}; aggregate shorter values",
            bytes.len(),
            i32::MAX
        )));
    }
    let offsets = OffsetBuffer::new(offsets.iter().map(|offset| *offset as i32).collect());
    let values = BinaryArray::try_new(offsets, bytes.into(), nulls)?;
    Ok(if *column_type == ColumnType::String {
        Arc::new(convert_to_strings(values)?)
    } else {
        Arc::new(values)
    })
}
