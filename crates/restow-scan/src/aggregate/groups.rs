//! Assigns consecutive indices to the distinct combinations of group keys.

use std::sync::Arc;

use ahash::RandomState;
use arrow::array::{Array, ArrayRef};
use indexmap::IndexSet;
use restow_format::DictionaryChunk;
use restow_types::{ColumnType, Result, Value};

use super::keys::{
    build_array_from_keys, build_array_from_values, get_bytes_accessor, has_variable_width, visit_keys,
};

/// Interns the values of each key, then each pair of a prefix of the keys and the next key.
pub(super) struct GroupTable {
    interners: Vec<Interner>,
    /// `pairs[i]` holds (index of the first `i + 1` keys, index of key `i + 1`).
    pairs: Vec<IndexSet<(u32, u32), RandomState>>,
}

impl GroupTable {
    pub fn new(key_types: &[ColumnType]) -> Self {
        let interners = key_types.iter().map(Interner::new).collect();
        Self { interners, pairs: key_types.iter().skip(1).map(|_| IndexSet::default()).collect() }
    }

    /// Without keys there is always one group.
    pub fn get_group_count(&self) -> usize {
        match self.pairs.last() {
            Some(pairs) => pairs.len(),
            None => self.interners.first().map_or(1, |interner| interner.keys.len() + interner.bytes.len()),
        }
    }

    pub fn get_memory_size(&self) -> usize {
        const ENTRY_BYTES: usize = 48;
        let value_bytes: usize = self.interners.iter().map(|interner| interner.byte_count).sum();
        value_bytes + self.interners.len() * self.get_group_count() * ENTRY_BYTES
    }

    /// Adds the next rows' values of the key at `position`.
    pub fn add_key_values(&mut self, position: usize, values: &ArrayRef) -> Result<()> {
        self.interners[position].intern_values(values)
    }

    /// Like [`Self::add_key_values`], for strings or binary values.
    pub fn add_key_codes(&mut self, position: usize, chunk: DictionaryChunk) {
        self.interners[position].intern_codes(chunk);
    }

    /// Returns the group of each row added since the last call, or `None` if there are no keys.
    pub fn assign_groups(&mut self) -> Option<Vec<usize>> {
        let mut key_indices =
            self.interners.iter_mut().map(|interner| std::mem::take(&mut interner.row_indices));
        let mut groups = key_indices.next()?;
        for (indices, pairs) in key_indices.zip(&mut self.pairs) {
            let mut previous = None;
            for (group, index) in groups.iter_mut().zip(indices) {
                let pair = (*group as u32, index as u32);
                *group = reuse_previous(&mut previous, pair, || pairs.insert_full(pair).0);
            }
        }
        Some(groups)
    }

    /// Returns one array per key, with one row per group.
    pub fn build_key_arrays(&self) -> Result<Vec<ArrayRef>> {
        let mut indices: Vec<u32> = (0..self.get_group_count() as u32).collect();
        let mut arrays = Vec::new();
        for (pairs, interner) in self.pairs.iter().zip(self.interners.iter().skip(1)).rev() {
            let key_indices: Vec<u32>;
            (indices, key_indices) = indices.iter().map(|index| pairs[*index as usize]).unzip();
            arrays.push(interner.build_array(&key_indices)?);
        }
        arrays.extend(self.interners.first().map(|interner| interner.build_array(&indices)).transpose()?);
        arrays.reverse();
        Ok(arrays)
    }
}

/// Skips the hash lookup within a run of equal keys, which clustered data has many of.
#[inline(always)]
fn reuse_previous<K: PartialEq>(
    previous: &mut Option<(K, usize)>,
    key: K,
    intern: impl FnOnce() -> usize,
) -> usize {
    match previous {
        Some((previous_key, index)) if *previous_key == key => *index,
        _ => previous.insert((key, intern())).1,
    }
}

/// The distinct values of one key. The type determines which of the two sets is used.
struct Interner {
    column_type: ColumnType,
    keys: IndexSet<Option<i128>, RandomState>,
    bytes: IndexSet<Option<Vec<u8>>, RandomState>,
    byte_count: usize,
    /// The index of the value of each added row that has no group yet.
    row_indices: Vec<usize>,
    /// The latest dictionary, and the index of each of its codes that a row has used.
    dictionary: Option<(ArrayRef, Vec<u32>)>,
}

/// Hashes like the `Option<Vec<u8>>` that it equals.
#[derive(Hash)]
struct BorrowedBytes<'a>(Option<&'a [u8]>);

impl indexmap::Equivalent<Option<Vec<u8>>> for BorrowedBytes<'_> {
    fn equivalent(&self, other: &Option<Vec<u8>>) -> bool {
        self.0 == other.as_deref()
    }
}

impl Interner {
    fn new(column_type: &ColumnType) -> Self {
        Self {
            column_type: column_type.clone(),
            keys: IndexSet::default(),
            bytes: IndexSet::default(),
            byte_count: 0,
            row_indices: Vec::new(),
            dictionary: None,
        }
    }

    fn intern_values(&mut self, array: &ArrayRef) -> Result<()> {
        let mut indices = std::mem::take(&mut self.row_indices);
        if has_variable_width(&self.column_type) {
            let (get_bytes, nulls) = (get_bytes_accessor(array), array.nulls());
            let get_value = |row| nulls.is_none_or(|nulls| nulls.is_valid(row)).then(|| get_bytes(row));
            indices.extend((0..array.len()).map(|row| self.intern_bytes(get_value(row))));
        } else {
            let null_index = if array.null_count() > 0 { self.keys.insert_full(None).0 } else { 0 };
            let (start, mut previous) = (indices.len(), None);
            indices.resize(start + array.len(), null_index);
            visit_keys(array, |row, key| {
                indices[start + row] =
                    reuse_previous(&mut previous, key, || self.keys.insert_full(Some(key)).0);
            })?;
        }
        self.row_indices = indices;
        Ok(())
    }

    fn intern_codes(&mut self, DictionaryChunk { codes, values }: DictionaryChunk) {
        // An entry that no row uses must not become a group, so each is interned at its first use.
        let previous = self.dictionary.take().filter(|(previous, _)| Arc::ptr_eq(previous, &values));
        let mut index_by_code =
            previous.map_or_else(|| vec![u32::MAX; values.len() + 1], |(_, indices)| indices);
        let mut indices = std::mem::take(&mut self.row_indices);
        let table = &mut index_by_code[..];
        indices.extend(codes.iter().map(|code| {
            let index = &mut table[usize::from(*code)];
            if *index == u32::MAX {
                *index = self.intern_entry(&values, usize::from(*code)) as u32;
            }
            *index as usize
        }));
        (self.row_indices, self.dictionary) = (indices, Some((values, index_by_code)));
    }

    #[cold]
    fn intern_entry(&mut self, values: &ArrayRef, code: usize) -> usize {
        self.intern_bytes((code < values.len()).then(|| get_bytes_accessor(values)(code)))
    }

    fn intern_bytes(&mut self, value: Option<&[u8]>) -> usize {
        self.bytes.get_index_of(&BorrowedBytes(value)).unwrap_or_else(|| {
            self.byte_count += value.map_or(0, <[u8]>::len);
            self.bytes.insert_full(value.map(<[u8]>::to_vec)).0
        })
    }

    fn build_array(&self, indices: &[u32]) -> Result<ArrayRef> {
        let indices = indices.iter().map(|index| *index as usize);
        if has_variable_width(&self.column_type) {
            return build_array_from_values(
                &self.column_type,
                indices.map(|index| self.bytes[index].clone().map(Value::Bytes)),
            );
        }
        build_array_from_keys(&self.column_type, indices.map(|index| self.keys[index]))
    }
}
