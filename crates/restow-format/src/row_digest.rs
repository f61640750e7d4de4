//! A keyed digest of a multiset of rows (invariant I5).
//!
//! 1. A row is a sparse vector of 64-bit words, indexed by (column id, slot). A null is all zeros. A value has
//!    a nonzero word in slot 0 (1, or a string's length plus 1) and its bits in the following slots.
//! 2. Four independent NH hashes (the universal hash of UMAC) compress the vector to 256 bits. Each sums
//!    `(low + k1) * (high + k2) - k1 * k2` over the words, so a zero word adds nothing, and the result does not
//!    depend on which all-null columns a block stores. Two different rows collide with probability 2^-128.
//! 3. AES-128 CBC-MAC, a pseudorandom function on inputs of one length, maps those 256 bits to 128.
//! 4. The digest is the sum of these modulo 2^128.
//!
//! Step 3 makes the hashes of different rows independent to whoever lacks the key. So two different multisets
//! have equal sums with probability at most 2^-128 times the greatest difference in a row's multiplicity, plus
//! that of a collision in step 2. Step 2 runs column by column, which vectorizes.

use std::ops::AddAssign;

use aes::Aes128Enc;
use aes::cipher::{BlockCipherEncrypt, KeyInit};
use arrow::array::{Array, ArrayRef, AsArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::Decimal128Type;
use multiversion::multiversion;
use restow_types::{ColumnId, ColumnType, Error, Result};

use crate::encoding::{collect_mapped, read_u64};
use crate::values::{Number, StringBuffers, get_column_type, match_column_type, read_prefix};
use crate::{DataBlockReader, DecodedZone};

const LANE_COUNT: usize = 4;
/// A longer string is replaced by its BLAKE3 hash. Its length in slot 0 tells the two cases apart.
const MAX_INLINE_BYTES: usize = 64;
const SLOT_COUNT: usize = 1 + MAX_INLINE_BYTES / 8;
/// Rows are hashed in tiles whose state stays in the L1 cache.
const TILE_ROWS: usize = 512;

/// The NH key of each lane for one slot: `k1` in the low half, `k2` in the high half.
type SlotKeys = [u64; LANE_COUNT];
type ColumnKeys = [SlotKeys; SLOT_COUNT];

/// An order-independent digest of a multiset of rows. Digests of one hasher add up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RowDigest {
    pub row_count: u64,
    pub hash_sum: u128,
}

impl AddAssign for RowDigest {
    fn add_assign(&mut self, other: Self) {
        self.row_count += other.row_count;
        self.hash_sum = self.hash_sum.wrapping_add(other.hash_sum);
    }
}

/// Computes row digests under one secret key. Neither the key nor a digest may reach a client.
pub struct RowHasher {
    column_key: [u8; 32],
    cipher: Aes128Enc,
}

impl RowHasher {
    pub fn new(key: [u8; 32]) -> Self {
        let cipher_key = blake3::derive_key("Restow row digest: cipher", &key);
        Self {
            column_key: blake3::derive_key("Restow row digest: columns", &key),
            cipher: Aes128Enc::new(&std::array::from_fn::<u8, 16, _>(|index| cipher_key[index]).into()),
        }
    }

    /// Reads and digests a whole block.
    pub fn digest_block(&self, reader: &DataBlockReader, row_offset_base: u64) -> Result<RowDigest> {
        let mut digest = RowDigest::default();
        for zone in reader.iter_zones() {
            digest += self.digest_zone(&zone?, row_offset_base)?;
        }
        Ok(digest)
    }

    pub fn digest_zone(&self, zone: &DecodedZone, row_offset_base: u64) -> Result<RowDigest> {
        self.digest_rows(&zone.row_offsets, row_offset_base, &zone.columns)
    }

    /// Row `i` is `row_offset_base + row_offsets[i]` and its non-null values with their column ids.
    ///
    /// `columns` have distinct ids other than `ColumnId::ROW_ID`, in any order. Types are not hashed, so the
    /// caller ensures that an id has one type.
    pub fn digest_rows(
        &self,
        row_offsets: &[i64],
        row_offset_base: u64,
        columns: &[(ColumnId, ArrayRef)],
    ) -> Result<RowDigest> {
        let row_count = row_offsets.len();
        let prepare_column = |(id, array): &(ColumnId, ArrayRef)| {
            if *id == ColumnId::ROW_ID || array.len() != row_count {
                return Err(Error::internal(format!(
                    "cannot digest {} rows of column {id} with {row_count} row offsets",
                    array.len()
                )));
            }
            Ok((get_column_type(array)?, self.derive_keys(*id)))
        };
        let prepared = columns.iter().map(prepare_column).collect::<Result<Vec<_>>>()?;
        let offset_keys = self.derive_keys(ColumnId::ROW_ID);

        let mut hash_sum = 0u128;
        for (offsets, start) in row_offsets.chunks(TILE_ROWS).zip((0..).step_by(TILE_ROWS)) {
            let mut tile = Tile { lanes: [[0; TILE_ROWS]; LANE_COUNT], shared: [0; LANE_COUNT] };
            tile.add_words(
                &offset_keys[1],
                &collect_mapped(offsets, move |offset| row_offset_base.wrapping_add(offset as u64)),
            );
            for ((_, array), (column_type, keys)) in columns.iter().zip(&prepared) {
                tile.add_column(keys, column_type, &array.slice(start, offsets.len()));
            }
            hash_sum = hash_sum.wrapping_add(self.sum_row_hashes(&tile, offsets.len()));
        }
        Ok(RowDigest { row_count: row_count as u64, hash_sum })
    }

    fn derive_keys(&self, column: ColumnId) -> ColumnKeys {
        let mut bytes = [0; size_of::<ColumnKeys>()];
        blake3::Hasher::new_keyed(&self.column_key)
            .update(&column.0.to_le_bytes())
            .finalize_xof()
            .fill(&mut bytes);
        std::array::from_fn(|slot| {
            std::array::from_fn(|lane| read_u64(&bytes, (slot * LANE_COUNT + lane) * 8))
        })
    }

    fn sum_row_hashes(&self, tile: &Tile, row_count: usize) -> u128 {
        let mut blocks = [aes::Block::default(); TILE_ROWS];
        let blocks = &mut blocks[..row_count];
        for lane in (0..LANE_COUNT).step_by(2) {
            for (row, block) in blocks.iter_mut().enumerate() {
                let get_lane =
                    |lane: usize| u128::from(tile.lanes[lane][row].wrapping_add(tile.shared[lane]));
                let chained = u128::from_le_bytes(block.0) ^ (get_lane(lane) | get_lane(lane + 1) << 64);
                block.0 = chained.to_le_bytes();
            }
            self.cipher.encrypt_blocks(blocks);
        }
        blocks.iter().fold(0, |sum, block| sum.wrapping_add(u128::from_le_bytes(block.0)))
    }
}

/// The NH sums of up to [`TILE_ROWS`] rows.
#[repr(align(64))]
struct Tile {
    lanes: [[u64; TILE_ROWS]; LANE_COUNT],
    /// Terms that every row has.
    shared: [u64; LANE_COUNT],
}

impl Tile {
    /// Adds one word to each row.
    fn add_words(&mut self, keys: &SlotKeys, words: &[u64]) {
        accumulate_terms(&mut self.lanes, *keys, words);
    }

    fn add_column(&mut self, keys: &ColumnKeys, column_type: &ColumnType, array: &dyn Array) {
        // All ones for a value and zero for a null, whose slot in the array holds arbitrary bits.
        let masks = array.nulls().filter(|nulls| nulls.null_count() > 0).map(expand_to_masks);
        let mut add_slot = |slot: usize, mut words: Vec<u64>| {
            if let Some(masks) = &masks {
                words.iter_mut().zip(masks).for_each(|(word, mask)| *word &= mask);
            }
            self.add_words(&keys[slot], &words);
        };
        match_column_type!(column_type,
            T => add_slot(1, collect_mapped(&T::get_values(array), |value| value.to_stored() as u64)),
            decimal => {
                let values = array.as_primitive::<Decimal128Type>().values();
                add_slot(1, collect_mapped(values, |value| value as u64));
                add_slot(2, collect_mapped(values, |value| (value >> 64) as u64));
            },
            bytes => return split_strings(&StringBuffers::new(array), add_slot),
        );
        if masks.is_some() {
            return add_slot(0, vec![1; array.len()]);
        }
        for (shared, key) in self.shared.iter_mut().zip(keys[0]) {
            *shared = shared.wrapping_add(compute_term(key, 1));
        }
    }
}

#[allow(unsafe_code)]
#[multiversion(targets = "simd")]
fn expand_to_masks(nulls: &NullBuffer) -> Vec<u64> {
    let mut masks = vec![0; nulls.len()];
    for (masks, word) in masks.chunks_mut(64).zip(nulls.inner().bit_chunks().iter_padded()) {
        for (bit, mask) in masks.iter_mut().enumerate() {
            *mask = (word >> bit & 1).wrapping_neg();
        }
    }
    masks
}

/// Calls `add_slot` with the words of each slot that some string uses.
fn split_strings(strings: &StringBuffers, mut add_slot: impl FnMut(usize, Vec<u64>)) {
    let ranges = || {
        strings
            .offsets
            .iter()
            .zip(&strings.offsets[1..])
            .map(|(start, end)| (*start as usize, (end - start) as usize))
    };
    let max_length = ranges().map(|(_, length)| length).max().unwrap_or(0);
    add_slot(0, ranges().map(|(_, length)| length as u64 + 1).collect());
    let mut long_hashes = Vec::new();
    if max_length > MAX_INLINE_BYTES {
        let long_ranges = ranges().enumerate().filter(|(_, (_, length))| *length > MAX_INLINE_BYTES);
        long_hashes.extend(
            long_ranges.map(|(row, (start, length))| (row, blake3::hash(&strings.bytes[start..][..length]))),
        );
    }
    for offset in (0..max_length.min(MAX_INLINE_BYTES)).step_by(16) {
        let (mut low, mut high) = (vec![0; ranges().len()], vec![0; ranges().len()]);
        for ((low, high), (start, length)) in low.iter_mut().zip(&mut high).zip(ranges()) {
            let words = read_prefix(strings.bytes, start + offset, length.saturating_sub(offset));
            (*low, *high) = (words as u64, (words >> 64) as u64);
        }
        for (row, hash) in &long_hashes {
            (low[*row], high[*row]) =
                (read_u64(hash.as_bytes(), offset), read_u64(hash.as_bytes(), offset + 8));
        }
        add_slot(1 + offset / 8, low);
        add_slot(2 + offset / 8, high);
    }
}

#[inline(always)]
fn compute_term(key: u64, word: u64) -> u64 {
    // In 64-bit lanes, because the compiler vectorizes that to one unsigned multiplication.
    let multiply_halves = |word: u64| {
        let (low, high) = (word.wrapping_add(key), (word >> 32).wrapping_add(key >> 32));
        (low & 0xffff_ffff).wrapping_mul(high & 0xffff_ffff)
    };
    multiply_halves(word).wrapping_sub(multiply_halves(0))
}

#[allow(unsafe_code)]
#[multiversion(targets = "simd")]
fn accumulate_terms(lanes: &mut [[u64; TILE_ROWS]; LANE_COUNT], keys: SlotKeys, words: &[u64]) {
    for row in 0..words.len().min(TILE_ROWS) {
        for lane in 0..LANE_COUNT {
            lanes[lane][row] = lanes[lane][row].wrapping_add(compute_term(keys[lane], words[row]));
        }
    }
}
