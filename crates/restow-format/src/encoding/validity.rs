//! Which rows are null, and the mapping between rows and stored values.

use std::borrow::Cow;

use arrow::array::Array;
use arrow::buffer::{BooleanBuffer, NullBuffer};
use multiversion::multiversion;
use restow_types::Result;

use super::bit_packing::{get_max_code, read_u64};
use super::bitmask::Bitmask;
use super::cursor::{Cursor, report_malformed};
use super::scatter::{deposit_bits, scatter_values};

const NO_NULLS: u8 = 0;
const SOME_NULLS: u8 = 1;
const ONLY_NULLS: u8 = 2;

pub(super) fn write_validity(output: &mut Vec<u8>, array: &dyn Array) {
    match array.nulls().filter(|nulls| nulls.null_count() > 0) {
        None => output.push(NO_NULLS),
        Some(nulls) if nulls.null_count() == nulls.len() => output.push(ONLY_NULLS),
        Some(nulls) => {
            output.push(SOME_NULLS);
            let words = nulls.inner().bit_chunks();
            output.extend(words.iter_padded().flat_map(u64::to_le_bytes).take(nulls.len().div_ceil(8)));
        }
    }
}

pub(super) struct Validity {
    pub row_count: usize,
    /// The number of non-null rows.
    pub value_count: usize,
    /// Absent if no row is null.
    mask: Option<Bitmask>,
}

impl Validity {
    pub fn parse(cursor: &mut Cursor, row_count: usize) -> Result<Self> {
        let mask = match cursor.read_byte()? {
            NO_NULLS => return Ok(Self { row_count, value_count: row_count, mask: None }),
            ONLY_NULLS => Bitmask::new_unset(row_count),
            SOME_NULLS => {
                let bytes = cursor.read_bytes(row_count.div_ceil(8))?;
                let mut words: Vec<_> =
                    (0..bytes.len()).step_by(8).map(|offset| read_u64(bytes, offset)).collect();
                if let Some(last) = words.last_mut() {
                    *last &= get_max_code((row_count - 1) % 64 + 1);
                }
                Bitmask { words, length: row_count }
            }
            tag => return Err(report_malformed(format_args!("the validity tag {tag} is unknown"))),
        };
        Ok(Self::from_mask(mask))
    }

    fn from_mask(mask: Bitmask) -> Self {
        let (row_count, value_count) = (mask.length, count_bits(&mask.words));
        Self { row_count, value_count, mask: (value_count < row_count).then_some(mask) }
    }

    pub fn has_nulls(&self) -> bool {
        self.mask.is_some()
    }

    pub fn into_nulls(self) -> Option<NullBuffer> {
        self.mask.map(|mask| mask.into_buffer().into())
    }

    pub fn into_buffer(self) -> BooleanBuffer {
        self.mask.map_or_else(|| BooleanBuffer::new_set(self.row_count), Bitmask::into_buffer)
    }

    /// Returns the validity of `rows`, and the value index of each that is non-null.
    pub fn select_rows<'a>(&self, rows: &'a [u32]) -> (Self, Cow<'a, [u32]>) {
        match &self.mask {
            None => (Self { row_count: rows.len(), value_count: rows.len(), mask: None }, rows.into()),
            Some(mask) => {
                let selected = Bitmask::from_values(rows, |row| mask.get_bit(row as usize));
                (Self::from_mask(selected), rank_rows(&mask.words, rows).into())
            }
        }
    }

    /// Spreads one element per value to one per row.
    pub fn expand_values<T: Copy>(&self, values: Vec<T>, null_value: T) -> Vec<T> {
        let Some(mask) = &self.mask else { return values };
        let mut rows = scatter_values(&values, &mask.words, null_value);
        rows.truncate(self.row_count);
        rows
    }

    /// Spreads Arrow offsets of values to offsets of rows, where a null row is empty.
    pub fn expand_offsets(&self, offsets: Vec<i32>) -> Vec<i32> {
        let Some(mask) = &self.mask else { return offsets };
        let mut row_offsets = vec![0; self.row_count + 1];
        let mut value_index = 0;
        for (row_offsets, word) in row_offsets[1..].chunks_mut(64).zip(&mask.words) {
            for (bit, row_offset) in row_offsets.iter_mut().enumerate() {
                value_index += (word >> bit & 1) as usize;
                *row_offset = offsets[value_index];
            }
        }
        row_offsets
    }

    /// Spreads one bit per value to one per row, where a null row is unset.
    pub fn expand_bits(self, bits: Bitmask) -> Bitmask {
        let Some(mut mask) = self.mask else { return bits };
        let get_word = |index: usize| u128::from(bits.words.get(index).copied().unwrap_or(0));
        let mut value_index = 0;
        for word in &mut mask.words {
            let pair = get_word(value_index / 64) | get_word(value_index / 64 + 1) << 64;
            let source = (pair >> (value_index % 64)) as u64;
            value_index += word.count_ones() as usize;
            *word = deposit_bits(source, *word);
        }
        mask
    }
}

#[multiversion(targets("x86_64+popcnt"))]
fn count_bits(words: &[u64]) -> usize {
    words.iter().map(|word| word.count_ones() as usize).sum()
}

/// Returns, for each of `rows` whose bit is set, the number of set bits before it.
#[multiversion(targets("x86_64+popcnt+bmi1+bmi2"))]
fn rank_rows(words: &[u64], rows: &[u32]) -> Vec<u32> {
    let (mut word_ranks, mut rank) = (vec![0; words.len()], 0);
    for (word_rank, word) in word_ranks.iter_mut().zip(words) {
        *word_rank = rank;
        rank += word.count_ones();
    }
    let (mut ranks, mut count) = (vec![0; rows.len()], 0);
    for row in rows {
        let (index, bit) = (*row as usize / 64, row % 64);
        ranks[count] = word_ranks[index] + (words[index] & !(u64::MAX << bit)).count_ones();
        count += (words[index] >> bit & 1) as usize;
    }
    ranks.truncate(count);
    ranks
}
