//! Assigns consecutive indices to the distinct combinations of group keys.

use ahash::RandomState;
use arrow::array::{Array, ArrayRef};
use indexmap::IndexSet;
use restow_format::DictionaryChunk;
use restow_types::{ColumnType, Result, Value};

use super::keys::{
    build_array_from_keys, build_array_from_values, get_bytes_accessor, has_variable_width, visit_keys,
};

/// The values of one group key in the rows being aggregated.
pub(crate) enum KeyColumn {
    Plain(ArrayRef),
    /// Strings or binary values.
    Dictionary(DictionaryChunk),
}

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

    /// Returns the group of each row, or `None` if there are no keys.
    pub fn assign_groups(&mut self, keys: &[KeyColumn]) -> Result<Option<Vec<usize>>> {
        let mut key_indices =
            self.interners.iter_mut().zip(keys).map(|(interner, key)| interner.intern_column(key));
        let Some(mut groups) = key_indices.next().transpose()? else { return Ok(None) };
        for (indices, pairs) in key_indices.zip(&mut self.pairs) {
            let mut previous = None;
            for (group, index) in groups.iter_mut().zip(indices?) {
                let pair = (*group as u32, index as u32);
                *group = reuse_previous(&mut previous, pair, || pairs.insert_full(pair).0);
            }
        }
        Ok(Some(groups))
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
        }
    }

    fn intern_column(&mut self, column: &KeyColumn) -> Result<Vec<usize>> {
        match column {
            KeyColumn::Plain(array) if !has_variable_width(&self.column_type) => {
                let null_index = if array.null_count() > 0 { self.keys.insert_full(None).0 } else { 0 };
                let mut indices = vec![null_index; array.len()];
                let mut previous = None;
                visit_keys(array, |row, key| {
                    indices[row] = reuse_previous(&mut previous, key, || self.keys.insert_full(Some(key)).0);
                })?;
                Ok(indices)
            }
            KeyColumn::Plain(array) => {
                let (get_bytes, nulls) = (get_bytes_accessor(array), array.nulls());
                let get_value = |row| nulls.is_none_or(|nulls| nulls.is_valid(row)).then(|| get_bytes(row));
                Ok((0..array.len()).map(|row| self.intern_bytes(get_value(row))).collect())
            }
            KeyColumn::Dictionary(DictionaryChunk { codes, values }) => {
                // An entry that no row uses must not become a group.
                let get_bytes = get_bytes_accessor(values);
                let mut index_by_code = vec![usize::MAX; values.len()];
                let intern_code = |code: &u16| {
                    let code = usize::from(*code);
                    if index_by_code[code] == usize::MAX {
                        index_by_code[code] =
                            self.intern_bytes(values.is_valid(code).then(|| get_bytes(code)));
                    }
                    index_by_code[code]
                };
                Ok(codes.iter().map(intern_code).collect())
            }
        }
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
