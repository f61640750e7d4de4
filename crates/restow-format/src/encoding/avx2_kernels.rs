//! The kernels of `x86_kernels` for CPUs without AVX-512. Each returns `None` or false if this CPU lacks AVX2 too.
//!
//! They take 64 codes at a time, which start at a byte boundary and have one word of a selection.

use std::arch::x86_64::*;
use std::mem::MaybeUninit;

use super::Selection;
use super::bit_packing::{Lane, MAX_SHIFTED_WIDTH, PackedCodes, TILE_WORDS, get_max_code};
use super::bitmask::Bitmask;
use super::vector_loops::extend_mapped_inline;

const LANE_COUNT: usize = 8;
const VECTOR_BYTES: usize = 32;
/// With fewer selected codes in a word, on average, reading each is faster than unpacking all.
const MIN_VECTORIZED_CODES_PER_WORD: usize = 10;

/// For each selection of 8 lanes, the indexes of the selected ones, one in each byte.
static SELECTED_LANES: [u64; 256] = {
    let mut table = [0; 256];
    let mut bits = 1;
    while bits < table.len() {
        table[bits] = table[bits & (bits - 1)] << 8 | bits.trailing_zeros() as u64;
        bits += 1;
    }
    table
};

#[inline]
fn has_avx2() -> bool {
    is_x86_feature_detected!("avx2")
        && is_x86_feature_detected!("bmi1")
        && is_x86_feature_detected!("bmi2")
        && is_x86_feature_detected!("popcnt")
}

pub(super) fn append_mapped<L: Lane, T>(
    packed: PackedCodes,
    output: &mut Vec<T>,
    selection: Selection,
    convert: impl Fn(L) -> T,
) -> bool {
    let words = match selection {
        _ if !has_avx2() || (MAX_SHIFTED_WIDTH + 1..64).contains(&packed.width) => return false,
        Selection::All => None,
        Selection::Mask(mask) => Some(&mask.words[..]),
        Selection::Indexes(_) => return false,
    };
    // SAFETY: `has_avx2` checked the features.
    unsafe { append_tiles(packed, output, words, convert) };
    true
}

pub(super) fn filter_codes(packed: PackedCodes, ranges: &[(u64, u64)]) -> Option<Bitmask> {
    // SAFETY: `has_avx2` checked the features.
    (packed.width <= 32 && has_avx2()).then(|| unsafe { filter_narrow_codes(packed, ranges) })
}

/// Holds the last words of a stream, so that a load may pass its end.
type PaddedWord = [u8; 8 * 64 + VECTOR_BYTES];

/// Returns the codes from `64 * word_index`, in `8 * width + VECTOR_BYTES` bytes. Those past the stream are zero.
#[inline(always)]
fn get_word_bytes<'a>(
    packed: PackedCodes<'a>,
    word_index: usize,
    padded: &'a mut Option<PaddedWord>,
) -> &'a [u8] {
    let bytes = &packed.bytes[word_index * 8 * packed.width..];
    let length = 8 * packed.width + VECTOR_BYTES;
    bytes.get(..length).unwrap_or_else(|| {
        let padded = padded.insert([0; _]);
        padded[..bytes.len()].copy_from_slice(bytes);
        &padded[..length]
    })
}

/// Moves 8 codes of at most 32 bits to their lanes.
struct Unpacker {
    width: usize,
    word_indexes: [__m256i; 2],
    shifts: [__m256i; 2],
    code_mask: __m256i,
}

impl Unpacker {
    #[inline]
    #[target_feature(enable = "avx2")]
    fn new(width: usize) -> Self {
        let offsets =
            _mm256_mullo_epi32(_mm256_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7), _mm256_set1_epi32(width as i32));
        let indexes = _mm256_srli_epi32::<5>(offsets);
        let shifts = _mm256_and_si256(offsets, _mm256_set1_epi32(31));
        Self {
            width,
            word_indexes: [indexes, _mm256_add_epi32(indexes, _mm256_set1_epi32(1))],
            shifts: [shifts, _mm256_sub_epi32(_mm256_set1_epi32(32), shifts)],
            code_mask: _mm256_set1_epi32(get_max_code(width) as i32),
        }
    }

    /// `bytes` is from [`get_word_bytes`] for this width, and `index` is below 8.
    #[inline]
    #[target_feature(enable = "avx2")]
    unsafe fn unpack_vector(&self, bytes: &[u8], index: usize) -> __m256i {
        // SAFETY: `bytes` has a whole vector after each of these offsets.
        let words = unsafe { _mm256_loadu_si256(bytes.as_ptr().add(index * self.width).cast()) };
        let low = _mm256_srlv_epi32(_mm256_permutevar8x32_epi32(words, self.word_indexes[0]), self.shifts[0]);
        let high =
            _mm256_sllv_epi32(_mm256_permutevar8x32_epi32(words, self.word_indexes[1]), self.shifts[1]);
        _mm256_and_si256(_mm256_or_si256(low, high), self.code_mask)
    }
}

#[target_feature(enable = "avx2,bmi1,bmi2,popcnt")]
fn append_tiles<L: Lane, T>(
    packed: PackedCodes,
    output: &mut Vec<T>,
    selection: Option<&[u64]>,
    convert: impl Fn(L) -> T,
) {
    let mut buffer = [MaybeUninit::uninit(); TILE_WORDS * 64];
    for first_word in (0..packed.count.div_ceil(64)).step_by(TILE_WORDS) {
        extend_mapped_inline(output, unpack_tile::<L>(packed, first_word, selection, &mut buffer), &convert);
    }
}

/// Returns the selected codes of the tile that starts at `first_word`.
#[inline(never)]
#[target_feature(enable = "avx2,bmi1,bmi2,popcnt")]
fn unpack_tile<'a, L: Lane>(
    packed: PackedCodes,
    first_word: usize,
    selection: Option<&[u64]>,
    buffer: &'a mut [MaybeUninit<L>; TILE_WORDS * 64],
) -> &'a [L] {
    let word_indexes = first_word..packed.count.div_ceil(64).min(first_word + TILE_WORDS);
    let get_word = |index: usize| {
        selection.map_or_else(|| get_max_code(64.min(packed.count - 64 * index)), |words| words[index])
    };
    let selected_count: usize = word_indexes.clone().map(|index| get_word(index).count_ones() as usize).sum();
    let is_vectorized =
        size_of::<L>() == 4 && selected_count >= MIN_VECTORIZED_CODES_PER_WORD * word_indexes.len();
    let unpacker = Unpacker::new(packed.width);
    let max_code = get_max_code(packed.width);
    let destination = buffer.as_mut_ptr().cast::<L>();
    let mut count = 0;
    let mut padded = None;
    for word_index in word_indexes {
        let mut word = get_word(word_index);
        if word == 0 {
            continue;
        }
        let bytes = get_word_bytes(packed, word_index, &mut padded);
        // SAFETY: `bytes` has a whole vector after the start of each code. `count` is at most the number of codes before
        // the one being stored, and `buffer` holds a whole tile.
        unsafe {
            let read_code = |index: usize| {
                let bit_offset = index * packed.width;
                let bits = bytes.as_ptr().add(bit_offset / 8).cast::<u64>().read_unaligned();
                L::from_code(bits >> (bit_offset % 8) & max_code)
            };
            if is_vectorized {
                for index in 0..64 / LANE_COUNT {
                    let bits = (word >> (index * LANE_COUNT)) as u8;
                    let lanes =
                        _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(SELECTED_LANES[usize::from(bits)] as i64));
                    let codes = _mm256_permutevar8x32_epi32(unpacker.unpack_vector(bytes, index), lanes);
                    destination.add(count).cast::<__m256i>().write_unaligned(codes);
                    count += bits.count_ones() as usize;
                }
            } else if word == u64::MAX {
                (0..64).for_each(|index| destination.add(count + index).write(read_code(index)));
                count += 64;
            } else {
                while word != 0 {
                    destination.add(count).write(read_code(word.trailing_zeros() as usize));
                    count += 1;
                    word &= word - 1;
                }
            }
        }
    }
    // SAFETY: the stores initialized the first `count` codes.
    unsafe { buffer[..count].assume_init_ref() }
}

#[target_feature(enable = "avx2,bmi1,bmi2,popcnt")]
fn filter_narrow_codes(packed: PackedCodes, ranges: &[(u64, u64)]) -> Bitmask {
    let unpacker = Unpacker::new(packed.width);
    let mut mask = Bitmask::new_unset(packed.count);
    let mut padded = None;
    for (word_index, word) in mask.words.iter_mut().enumerate() {
        let bytes = get_word_bytes(packed, word_index, &mut padded);
        let mut vectors = [_mm256_setzero_si256(); 64 / LANE_COUNT];
        for (index, vector) in vectors.iter_mut().enumerate() {
            // SAFETY: `bytes` is of this width, and there are 8 vectors.
            *vector = unsafe { unpacker.unpack_vector(bytes, index) };
        }
        for (first, span) in ranges {
            let first = _mm256_set1_epi32(*first as i32);
            let span = _mm256_set1_epi32(*span as i32);
            for (index, vector) in vectors.iter().enumerate() {
                let distances = _mm256_sub_epi32(*vector, first);
                let matches = _mm256_cmpeq_epi32(_mm256_min_epu32(distances, span), distances);
                *word |= (_mm256_movemask_ps(_mm256_castsi256_ps(matches)) as u64) << (index * LANE_COUNT);
            }
        }
    }
    mask.clear_padding();
    mask
}
