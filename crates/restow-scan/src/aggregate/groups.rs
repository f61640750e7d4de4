//! Assigns consecutive indices to the distinct combinations of group keys.
//!
//! The keys of a row are packed into a few 64-bit words, in which a string is the index of its interned value.
//! One hash lookup of those words then finds the group, whatever the number of keys. Null flags that do not fit those words
//! get another, which rows have only once a key has been null.

use arrow::array::{Array, ArrayRef, BooleanArray, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::filter;
use restow_format::DictionaryChunk;
use restow_types::{ColumnType, Error, Result};

use super::dense_index::{DenseIndex, NO_GROUP};
use super::few_groups::visit_null_rows;
use super::group_cache::GroupCache;
use super::hash_index::{Entries, HashIndex, KeyHasher, SLOT_HASHER};
use super::interner::Interner;
use super::keys::{build_array_with_nulls, visit_keys};
use crate::{WorkBudget, take_values};

/// A byte of a page is copied several times, and a response has a size limit.
const PAGE_BYTE_WORK: u64 = 4;
const SAMPLED_ROW_COUNT: usize = 64;
/// Creating the cache costs about as much as it saves on this many rows.
const MIN_CACHED_ROW_COUNT: usize = 256;

pub struct GroupTable {
    keys: Vec<Key>,
    /// The number of words of a row.
    width: usize,
    index: HashIndex,
    /// The packed keys of each group. A table whose only key is a string uses that key's indices instead.
    words: Vec<u64>,
    cache: Option<GroupCache>,
    /// The rows to add before `cache` is created. `None` if that has happened, or if rows have several words.
    rows_until_cache: Option<usize>,
    /// For a single integer key, until its values prove far apart.
    dense_index: Option<DenseIndex>,
}

struct Key {
    column_type: ColumnType,
    field: BitField,
    values: KeyValues,
}

enum KeyValues {
    /// `pending` holds the added rows that have no group yet.
    Fixed {
        null_flag: BitField,
        pending: Option<ArrayRef>,
    },
    Variable(Interner),
}

/// A position in a packed row. A field of 128 bits takes two whole words.
#[derive(Clone, Copy)]
struct BitField {
    word: usize,
    shift: u32,
    bit_count: u32,
}

impl BitField {
    /// Takes the first word with enough free bits. `used_bits` has one element per word.
    fn allocate(used_bits: &mut Vec<u32>, bit_count: u32) -> Self {
        let Some(word) = used_bits.iter().position(|used| used + bit_count <= 64) else {
            let word = used_bits.len();
            used_bits.extend((0..bit_count.div_ceil(64)).map(|_| bit_count.min(64)));
            return Self { word, shift: 0, bit_count };
        };
        used_bits[word] += bit_count;
        Self { word, shift: used_bits[word] - bit_count, bit_count }
    }

    fn get_mask(self) -> u64 {
        u64::MAX >> (64 - self.bit_count.min(64))
    }

    /// For a field of at most 64 bits. The result is not sign-extended.
    #[inline(always)]
    fn read_word(self, row: &[u64]) -> u64 {
        row[self.word] >> self.shift & self.get_mask()
    }
}

/// `WIDTH` is `width`, or 0 if that is not a compile-time constant.
struct PackedRows<'a, const WIDTH: usize> {
    rows: &'a [u64],
    groups: &'a mut Vec<u64>,
    group_count: usize,
    width: usize,
    hasher: &'a KeyHasher,
}

impl<const WIDTH: usize> PackedRows<'_, WIDTH> {
    #[inline(always)]
    fn get_words<'w>(&self, words: &'w [u64], index: usize) -> &'w [u64] {
        let width = if WIDTH == 0 { self.width } else { WIDTH };
        &words[index * width..][..width]
    }
}

impl<const WIDTH: usize> Entries for PackedRows<'_, WIDTH> {
    #[inline(always)]
    fn hash_row(&self, row: usize) -> u32 {
        self.hasher.hash_words(self.get_words(self.rows, row))
    }

    #[inline(always)]
    fn is_equal(&self, row: usize, entry: usize) -> bool {
        are_words_equal(self.get_words(self.rows, row), self.get_words(self.groups, entry))
    }

    #[inline(always)]
    fn append_entry(&mut self, row: usize) -> usize {
        let words = self.get_words(self.rows, row);
        self.groups.extend_from_slice(words);
        self.group_count += 1;
        self.group_count - 1
    }

    #[inline(always)]
    fn load_entry(&self, entry: usize) -> u64 {
        self.groups.get(entry * if WIDTH == 0 { self.width } else { WIDTH }).copied().unwrap_or(0)
    }
}

#[inline(always)]
fn are_words_equal(left: &[u64], right: &[u64]) -> bool {
    left.iter().zip(right).fold(0, |difference, (left, right)| difference | (left ^ right)) == 0
}

impl GroupTable {
    pub fn new(key_types: &[ColumnType]) -> Self {
        let mut used_bits = Vec::new();
        let allocate_field = |column_type: &ColumnType| {
            let bit_count = match column_type {
                ColumnType::String | ColumnType::Binary => None,
                ColumnType::Boolean => Some(1),
                // The key of a `Float32` is that of the equal `Float64`.
                ColumnType::Float32 => Some(64),
                _ => column_type.to_arrow().primitive_width().map(|width| width as u32 * 8),
            };
            (BitField::allocate(&mut used_bits, bit_count.unwrap_or(32)), bit_count.is_some())
        };
        let fields = Vec::from_iter(key_types.iter().map(allocate_field));
        let width = used_bits.len();
        let create_key = |(column_type, (field, is_fixed)): (&ColumnType, _)| {
            let values = match is_fixed {
                true => KeyValues::Fixed { null_flag: BitField::allocate(&mut used_bits, 1), pending: None },
                false => KeyValues::Variable(Interner::new()),
            };
            Key { column_type: column_type.clone(), field, values }
        };
        let keys = key_types.iter().zip(fields).map(create_key).collect();
        let rows_until_cache = (width == 1).then_some(MIN_CACHED_ROW_COUNT);
        Self {
            keys,
            width,
            index: HashIndex::default(),
            words: Vec::new(),
            cache: None,
            rows_until_cache,
            dense_index: if let [key_type] = key_types {
                DenseIndex::for_type(&key_type.to_arrow())
            } else {
                None
            },
        }
    }

    /// Without keys there is always one group.
    pub fn get_group_count(&self) -> usize {
        match &self.keys[..] {
            [] => 1,
            [Key { values: KeyValues::Variable(interner), .. }] => interner.get_value_count(),
            _ => self.words.len() / self.width,
        }
    }

    /// An upper bound on the size of the keys as arrays, if no long string is in several groups.
    pub fn get_memory_size(&self) -> usize {
        let get_size = |key: &Key| match &key.values {
            KeyValues::Variable(interner) => interner.get_memory_size(),
            KeyValues::Fixed { .. } => 0,
        };
        size_of_val(&self.words[..]) + self.keys.iter().map(get_size).sum::<usize>()
    }

    /// Creates the cache with the next rows however few they are, for a table that [`Self::find_groups`] will read.
    pub fn expect_lookups(&mut self) {
        self.rows_until_cache = self.rows_until_cache.map(|_| 0);
    }

    /// Avoids growing the table in steps, for a caller that expects about `group_count` more groups.
    pub fn reserve_groups(&mut self, group_count: usize) {
        match &mut self.keys[..] {
            [] => {}
            [Key { values: KeyValues::Variable(interner), .. }] => interner.reserve_values(group_count),
            _ => {
                self.index.reserve_entries(group_count);
                self.words.reserve(group_count * self.width);
            }
        }
    }

    /// Adds the next rows' values of the key at `position`. A key of fixed width takes one call per
    /// [`Self::assign_groups`].
    pub fn add_key_values(&mut self, position: usize, values: &ArrayRef) {
        match &mut self.keys[position].values {
            KeyValues::Fixed { pending, .. } => *pending = Some(values.clone()),
            KeyValues::Variable(interner) => interner.intern_values(values),
        }
    }

    /// Like [`Self::add_key_values`], for strings or binary values.
    pub fn add_key_codes(&mut self, position: usize, chunk: DictionaryChunk) {
        if let KeyValues::Variable(interner) = &mut self.keys[position].values {
            interner.intern_codes(chunk);
        }
    }

    /// Returns `None` for a key of fixed width.
    pub(super) fn get_interner(&mut self, position: usize) -> Option<&mut Interner> {
        match &mut self.keys[position].values {
            KeyValues::Variable(interner) => Some(interner),
            KeyValues::Fixed { .. } => None,
        }
    }

    /// Returns the group of each row of `keys`, or `None` if there are no keys.
    pub fn add_rows(&mut self, keys: &[ArrayRef]) -> Result<Option<Vec<usize>>> {
        keys.iter().enumerate().for_each(|(position, key)| self.add_key_values(position, key));
        self.assign_groups(keys.first().map_or(0, Array::len))
    }

    /// Returns the group of each of the `row_count` rows added since the last call, or `None` if there are no keys.
    pub fn assign_groups(&mut self, row_count: usize) -> Result<Option<Vec<usize>>> {
        match &mut self.keys[..] {
            [] => return Ok(None),
            [Key { values: KeyValues::Variable(interner), .. }] => {
                return Ok(Some(std::mem::take(&mut interner.row_indices)));
            }
            [Key { values: KeyValues::Fixed { pending: Some(array), .. }, .. }]
                if self.dense_index.is_some() =>
            {
                let array = array.clone();
                return self.assign_dense_groups(array).map(Some);
            }
            _ => {}
        }
        self.assign_hashed_groups(row_count).map(Some)
    }

    /// Hashes only the rows that the dense index lacks.
    fn assign_dense_groups(&mut self, mut array: ArrayRef) -> Result<Vec<usize>> {
        let known_index = self.dense_index.as_ref().filter(|index| index.get_group_count() > 0);
        let known_groups = known_index.map(|index| index.find_groups(&array));
        if let Some(groups) = &known_groups {
            if !groups.contains(&NO_GROUP) {
                return Ok(groups.iter().map(|group| *group as usize).collect());
            }
            let is_new = BooleanBuffer::collect_bool(groups.len(), |row| groups[row] == NO_GROUP);
            array = filter(&array, &BooleanArray::new(is_new, None))?;
        }
        self.add_key_values(0, &array);
        let new_groups = self.assign_hashed_groups(array.len())?;
        let group_count = self.get_group_count();
        self.dense_index.take_if(|index| !index.add_groups(&array, &new_groups, group_count));
        let Some(groups) = known_groups else { return Ok(new_groups) };
        let mut new_groups = new_groups.into_iter();
        let fill_group =
            |group| if group == NO_GROUP { new_groups.next().unwrap_or(0) } else { group as usize };
        Ok(groups.into_iter().map(fill_group).collect())
    }

    /// Appends a word for null flags to each row. The groups keep their indices.
    #[cold]
    fn widen_rows(&mut self) {
        let words = std::mem::take(&mut self.words);
        let rows = words.chunks_exact(self.width).flat_map(|row| row.iter().copied().chain([0])).collect();
        self.width += 1;
        self.index = HashIndex::default();
        self.cache = None;
        self.rows_until_cache = None;
        self.intern_rows::<0>(rows);
    }

    fn assign_hashed_groups(&mut self, row_count: usize) -> Result<Vec<usize>> {
        let needs_flag = |key: &Key, width: usize| {
            matches!(&key.values, KeyValues::Fixed { null_flag, pending: Some(array) }
                if null_flag.word >= width && array.null_count() > 0)
        };
        while self.keys.iter().any(|key| needs_flag(key, self.width)) {
            self.widen_rows();
        }
        let mut rows = vec![0; row_count * self.width];
        for Key { field, values, .. } in &mut self.keys {
            match values {
                KeyValues::Fixed { null_flag, pending } => {
                    let array = pending.take().ok_or_else(|| Error::internal("a group key has no values"))?;
                    pack_values(&mut rows, self.width, *field, *null_flag, &array)?;
                }
                KeyValues::Variable(interner) => {
                    pack_indices(&mut rows, self.width, *field, &interner.row_indices);
                    interner.row_indices.clear();
                }
            }
        }
        Ok(match self.width {
            1 => self.intern_words(rows),
            2 => self.intern_rows::<2>(rows),
            3 => self.intern_rows::<3>(rows),
            _ => self.intern_rows::<0>(rows),
        })
    }

    fn intern_words(&mut self, rows: Vec<u64>) -> Vec<usize> {
        self.rows_until_cache = self.rows_until_cache.map(|row_count| row_count.saturating_sub(rows.len()));
        let groups = match &self.cache {
            None => self.intern_rows::<1>(rows),
            Some(cache) => {
                let mut groups =
                    Vec::from_iter(cache.find_groups(&self.words, &rows).map(|group| group as usize));
                let is_new = |group: usize| group == u32::MAX as usize;
                if groups.iter().fold(false, |has_new, group| has_new | is_new(*group)) {
                    let new_rows = Vec::from_iter((0..rows.len()).filter(|row| is_new(groups[*row])));
                    let new_groups = self.intern_rows::<1>(new_rows.iter().map(|row| rows[*row]).collect());
                    new_rows.into_iter().zip(new_groups).for_each(|(row, group)| groups[row] = group);
                }
                groups
            }
        };
        if self.rows_until_cache.take_if(|row_count| *row_count == 0 && !self.words.is_empty()).is_some() {
            self.cache = Some(GroupCache::new());
        }
        self.cache.take_if(|cache| !cache.add_new_groups(&self.words));
        groups
    }

    #[inline(never)]
    fn intern_rows<const WIDTH: usize>(&mut self, mut rows: Vec<u64>) -> Vec<usize> {
        let width = if WIDTH == 0 { self.width } else { WIDTH };
        let runs = remove_repeats::<WIDTH>(&mut rows);
        let mut groups = vec![0; rows.len() / width];
        let group_count = self.get_group_count();
        let mut entries = PackedRows::<WIDTH> {
            rows: &rows,
            groups: &mut self.words,
            group_count,
            width,
            hasher: &SLOT_HASHER,
        };
        self.index.intern_rows(&mut entries, &mut groups);
        let Some(mut runs) = runs else { return groups };
        runs.iter_mut().for_each(|run| *run = groups[*run]);
        runs
    }

    /// Returns the group of each row of `keys`, or `u32::MAX` for a row that has none. There must be a key.
    pub fn find_groups(&self, keys: &[ArrayRef]) -> Result<Vec<u32>> {
        if let [Key { values: KeyValues::Variable(interner), .. }] = &self.keys[..] {
            return Ok(interner.find_values(&keys[0]).into_iter().map(|index| index as u32).collect());
        }
        if let Some(index) =
            self.dense_index.as_ref().filter(|it| it.get_group_count() == self.get_group_count())
        {
            return Ok(index.find_groups(&keys[0]));
        }
        let width = self.width;
        let mut rows = vec![0; keys[0].len() * width];
        for (Key { field, values, .. }, array) in self.keys.iter().zip(keys) {
            match values {
                KeyValues::Fixed { null_flag, .. } => {
                    pack_values(&mut rows, width, *field, *null_flag, array)?
                }
                KeyValues::Variable(interner) => {
                    pack_indices(&mut rows, width, *field, &interner.find_values(array))
                }
            }
        }
        let mut groups = match (&self.cache, width) {
            (Some(cache), _) => cache.find_groups(&self.words, &rows).collect(),
            (None, 1) => self.find_rows::<1>(&rows),
            (None, 2) => self.find_rows::<2>(&rows),
            (None, _) => self.find_rows::<0>(&rows),
        };
        for (key, array) in self.keys.iter().zip(keys) {
            if matches!(key.values, KeyValues::Fixed { null_flag, .. } if null_flag.word >= width) {
                visit_null_rows(array, |row| groups[row] = u32::MAX);
            }
        }
        Ok(groups)
    }

    fn find_rows<const WIDTH: usize>(&self, rows: &[u64]) -> Vec<u32> {
        let width = if WIDTH == 0 { self.width } else { WIDTH };
        let hasher = &*SLOT_HASHER;
        let hashes = Vec::from_iter(rows.chunks_exact(width).map(|row| hasher.hash_words(row)));
        let is_equal = |row: usize, group: usize| {
            are_words_equal(&rows[row * width..][..width], &self.words[group * width..][..width])
        };
        self.index.find_rows(&hashes, is_equal, |group| self.words.get(group * width).copied().unwrap_or(0))
    }

    /// Returns one array per key, with one row per group. A string is copied to each of its groups, at the cost of
    /// `budget`.
    pub fn into_key_arrays(self, budget: &WorkBudget) -> Result<Vec<ArrayRef>> {
        let has_one_key = self.keys.len() == 1;
        let rows = || self.words.chunks_exact(self.width);
        let build_array = |Key { column_type, field, values }: Key| match values {
            KeyValues::Variable(interner) if has_one_key => interner.into_array(&column_type),
            KeyValues::Variable(interner) => {
                let indices = UInt32Array::from_iter_values(rows().map(|row| field.read_word(row) as u32));
                let lengths =
                    indices.values().iter().map(|index| interner.get_bytes(*index as usize).len() as u64);
                budget.charge_work(lengths.sum::<u64>() * PAGE_BYTE_WORK)?;
                take_values(&interner.into_array(&column_type)?, &indices)
            }
            KeyValues::Fixed { null_flag, .. } => {
                let has_nulls = null_flag.word < self.width
                    && rows().fold(0, |flags, row| flags | row[null_flag.word]) >> null_flag.shift & 1 == 1;
                let nulls = has_nulls.then(|| rows().map(|row| null_flag.read_word(row) == 0).collect());
                if field.bit_count > 64 {
                    let keys =
                        rows().map(|row| i128::from(row[field.word + 1]) << 64 | i128::from(row[field.word]));
                    return build_array_with_nulls(&column_type, keys, nulls);
                }
                build_array_with_nulls(
                    &column_type,
                    rows().map(move |row| field.read_word(row).into()),
                    nulls,
                )
            }
        };
        self.keys.into_iter().map(build_array).collect()
    }
}

/// Keeps one of each run of equal rows, which clustered data has many of, and returns the run of each row. Returns `None`,
/// and changes nothing, if the first rows have few runs.
#[inline(always)]
fn remove_repeats<const WIDTH: usize>(words: &mut Vec<u64>) -> Option<Vec<usize>> {
    if WIDTH == 0 {
        return None;
    }
    let (rows, _) = words.as_chunks_mut::<WIDTH>();
    let sample = rows.get(..SAMPLED_ROW_COUNT)?;
    if sample.windows(2).filter(|pair| are_words_equal(&pair[0], &pair[1])).count() < SAMPLED_ROW_COUNT / 2 {
        return None;
    }
    let row_count = rows.len();
    let mut previous = rows[0];
    let mut run = 0;
    let find_run = |index: usize| {
        let row = rows[index];
        run += usize::from(!are_words_equal(&row, &previous));
        previous = row;
        rows[run] = row;
        run
    };
    let runs: Vec<_> = (0..row_count).map(find_run).collect();
    words.truncate((run + 1) * WIDTH);
    Some(runs)
}

fn pack_values(
    rows: &mut [u64],
    width: usize,
    field: BitField,
    null_flag: BitField,
    array: &dyn Array,
) -> Result<()> {
    if null_flag.word < width {
        visit_null_rows(array, |row| rows[row * width + null_flag.word] |= 1 << null_flag.shift);
    }
    if field.bit_count > 64 {
        return visit_keys(array, |row, key| {
            rows[row * width + field.word..][..2].copy_from_slice(&[key as u64, (key >> 64) as u64]);
        });
    }
    let mask = field.get_mask();
    let pack_key = move |key: i128| (key as u64 & mask) << field.shift;
    // A constant stride lets the loop vectorize.
    match width {
        1 => {
            let rows = &mut rows[..array.len()];
            visit_keys(array, move |row, key| rows[row] |= pack_key(key))
        }
        _ => visit_keys(array, move |row, key| rows[row * width + field.word] |= pack_key(key)),
    }
}

fn pack_indices(rows: &mut [u64], width: usize, field: BitField, indices: &[usize]) {
    for (row, index) in rows.chunks_exact_mut(width).zip(indices) {
        row[field.word] |= (*index as u64) << field.shift;
    }
}
