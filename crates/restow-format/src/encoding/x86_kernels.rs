//! AVX-512 kernels for packed codes. Each returns `None` or false if this CPU lacks its instructions.
//!
//! The codes of one vector start at a byte boundary and fit in one vector. So the same permutations and
//! shifts move each code from the words that hold it to its own lane, for every vector of a stream.

use std::arch::x86_64::*;
use std::marker::PhantomData;
use std::mem::MaybeUninit;

use super::Selection;
use super::bit_packing::{Lane, MAX_SHIFTED_WIDTH, PackedCodes, TILE_WORDS, get_max_code, get_packed_size};
use super::bitmask::Bitmask;
use super::vector_loops::extend_mapped_inline;

/// For each width from 8 and each byte of 8 packed codes, the bytes of the shifted lanes with its first and last bits.
static PACKING_INDEXES: [[[u8; 64]; 2]; MAX_SHIFTED_WIDTH + 1] = {
    let mut indexes = [[[0; 64]; 2]; MAX_SHIFTED_WIDTH + 1];
    let mut width = 8;
    while width <= MAX_SHIFTED_WIDTH {
        let mut position = 0;
        while position < 2 * width {
            let byte = position / 2;
            let lane = (8 * byte + 7 * (position % 2)) / width;
            indexes[width][position % 2][byte] = (8 * lane + byte - lane * width / 8) as u8;
            position += 1;
        }
        width += 1;
    }
    indexes
};

#[inline]
fn has_avx512() -> bool {
    is_x86_feature_detected!("avx512vbmi2")
        && is_x86_feature_detected!("avx512dq")
        && is_x86_feature_detected!("popcnt")
}

pub(super) fn append_mapped<L: Lane, T>(
    packed: PackedCodes,
    output: &mut Vec<T>,
    selection: Selection,
    convert: impl Fn(L) -> T,
) -> bool {
    // SAFETY: `has_avx512` checked the features.
    unsafe {
        match selection {
            Selection::All if has_avx512() => append_all(packed, output, convert),
            Selection::Mask(mask) if has_avx512() => append_selected(packed, output, &mask.words, convert),
            _ => return false,
        }
    }
    true
}

pub(super) fn filter_codes(packed: PackedCodes, ranges: &[(u64, u64)]) -> Option<Bitmask> {
    // SAFETY: `has_avx512` checked the features.
    has_avx512().then(|| unsafe {
        if packed.width <= 32 {
            filter_lanes::<u32>(packed, ranges)
        } else {
            filter_lanes::<u64>(packed, ranges)
        }
    })
}

/// `width` is at least 1, and each code fits in it.
pub(super) fn pack_codes(output: &mut Vec<u8>, codes: &[u64], width: usize) -> bool {
    let is_supported = width <= MAX_SHIFTED_WIDTH
        && has_avx512()
        && is_x86_feature_detected!("avx512vbmi")
        && is_x86_feature_detected!("bmi2");
    if is_supported {
        // SAFETY: the CPU has the features.
        unsafe { pack_vectors(output, codes, width) };
    }
    is_supported
}

pub(super) fn accumulate_deltas(values: &mut [[i64; 8]], sum: i64) -> bool {
    if has_avx512() {
        // SAFETY: `has_avx512` checked the features.
        unsafe { accumulate_vectors(values, sum) };
    }
    has_avx512()
}

/// Unpacks consecutive vectors. Codes past the end of the stream are arbitrary.
struct Unpacker<'a, L> {
    bytes: &'a [u8],
    vector_bytes: usize,
    /// For each lane, the word with the first bit of its code and the next word.
    word_indexes: [__m512i; 2],
    shifts: __m512i,
    code_mask: __m512i,
    lane: PhantomData<L>,
}

impl<'a, L: Lane> Unpacker<'a, L> {
    const IS_NARROW: bool = size_of::<L>() == 4;
    const LANE_COUNT: usize = 64 / size_of::<L>();
    const VECTORS_PER_WORD: usize = size_of::<L>();

    #[inline]
    #[target_feature(enable = "avx512vbmi2,avx512dq,popcnt")]
    fn new(packed: PackedCodes<'a>) -> Self {
        let (lanes, word_bits) = if Self::IS_NARROW {
            (_mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15), 32)
        } else {
            (_mm512_setr_epi64(0, 1, 2, 3, 4, 5, 6, 7), 64)
        };
        // These numbers are below 2^32, so 32-bit arithmetic serves both sizes of lane.
        let offsets = _mm512_mullo_epi32(lanes, _mm512_set1_epi32(packed.width as i32));
        let word_indexes = _mm512_srlv_epi32(offsets, _mm512_set1_epi32(u64::ilog2(word_bits) as i32));
        let shifts = _mm512_and_si512(offsets, Self::fill_lanes(word_bits - 1));
        Self {
            bytes: packed.bytes,
            vector_bytes: Self::LANE_COUNT / 8 * packed.width,
            word_indexes: [word_indexes, _mm512_add_epi32(word_indexes, Self::fill_lanes(1))],
            shifts,
            code_mask: Self::fill_lanes(get_max_code(packed.width)),
            lane: PhantomData,
        }
    }

    #[inline]
    #[target_feature(enable = "avx512vbmi2,avx512dq,popcnt")]
    fn fill_lanes(value: u64) -> __m512i {
        if Self::IS_NARROW { _mm512_set1_epi32(value as i32) } else { _mm512_set1_epi64(value as i64) }
    }

    /// Returns the codes from `vector_index * LANE_COUNT`.
    #[inline]
    #[target_feature(enable = "avx512vbmi2,avx512dq,popcnt")]
    fn unpack_vector(&self, vector_index: usize) -> __m512i {
        let offset = vector_index * self.vector_bytes;
        // SAFETY: the first load has 64 bytes at `offset`, and the mask of the second covers at most those that remain.
        let words = unsafe {
            let address = self.bytes.as_ptr().wrapping_add(offset);
            if offset < self.bytes.len().saturating_sub(63) {
                _mm512_loadu_si512(address.cast())
            } else {
                let length = self.bytes.len().saturating_sub(offset);
                _mm512_maskz_loadu_epi8(!(u64::MAX << (length % 64)), address.cast())
            }
        };
        // If a code ends within its first word, `code_mask` removes whatever the next word contributes.
        let [low, high] = self.word_indexes;
        let codes = if Self::IS_NARROW {
            _mm512_shrdv_epi32(
                _mm512_permutexvar_epi32(low, words),
                _mm512_permutexvar_epi32(high, words),
                self.shifts,
            )
        } else {
            _mm512_shrdv_epi64(
                _mm512_permutexvar_epi64(low, words),
                _mm512_permutexvar_epi64(high, words),
                self.shifts,
            )
        };
        _mm512_and_si512(codes, self.code_mask)
    }
}

/// `convert` also runs on the arbitrary codes past the end of the stream.
#[target_feature(enable = "avx512vbmi2,avx512dq,popcnt")]
fn append_all<L: Lane, T>(packed: PackedCodes, output: &mut Vec<T>, convert: impl Fn(L) -> T) {
    let unpacker = Unpacker::<L>::new(packed);
    let lane_count = Unpacker::<L>::LANE_COUNT;
    let slot_count = packed.count.next_multiple_of(lane_count);
    output.reserve(slot_count);
    for (index, slots) in output.spare_capacity_mut()[..slot_count].chunks_exact_mut(lane_count).enumerate() {
        let vector = unpacker.unpack_vector(index);
        for (lane, slot) in slots[..lane_count].iter_mut().enumerate() {
            // SAFETY: the vector has `lane_count` lanes, and every bit pattern is a valid one.
            slot.write(convert(unsafe { (&raw const vector).cast::<L>().add(lane).read() }));
        }
    }
    // SAFETY: the loop initialized `slot_count` reserved elements.
    unsafe { output.set_len(output.len() + packed.count) };
}

#[target_feature(enable = "avx512vbmi2,avx512dq,popcnt")]
fn append_selected<L: Lane, T>(
    packed: PackedCodes,
    output: &mut Vec<T>,
    selection: &[u64],
    convert: impl Fn(L) -> T,
) {
    let mut buffer = [MaybeUninit::uninit(); TILE_WORDS * 64];
    for (tile_index, words) in selection.chunks(TILE_WORDS).enumerate() {
        let codes = compress_tile::<L>(packed, tile_index * TILE_WORDS, words, &mut buffer);
        extend_mapped_inline(output, codes, &convert);
    }
}

/// Returns the codes that `words` select, which start at the word `first_word` of the stream.
#[inline(never)]
#[target_feature(enable = "avx512vbmi2,avx512dq,popcnt")]
fn compress_tile<'a, L: Lane>(
    packed: PackedCodes,
    first_word: usize,
    words: &[u64],
    buffer: &'a mut [MaybeUninit<L>; TILE_WORDS * 64],
) -> &'a [L] {
    let unpacker = Unpacker::<L>::new(packed);
    let lane_count = Unpacker::<L>::LANE_COUNT;
    let destination = buffer.as_mut_ptr();
    let mut count = 0;
    for (offset, word) in words.iter().take(TILE_WORDS).enumerate().filter(|(_, word)| **word != 0) {
        for index in 0..Unpacker::<L>::VECTORS_PER_WORD {
            let vector =
                unpacker.unpack_vector((first_word + offset) * Unpacker::<L>::VECTORS_PER_WORD + index);
            let bits = word >> (index * lane_count) & get_max_code(lane_count);
            let selected = if Unpacker::<L>::IS_NARROW {
                _mm512_maskz_compress_epi32(bits as u16, vector)
            } else {
                _mm512_maskz_compress_epi64(bits as u8, vector)
            };
            // SAFETY: `count` is at most the number of codes before this vector, and `buffer` holds a whole tile.
            unsafe { destination.add(count).cast::<__m512i>().write_unaligned(selected) };
            count += bits.count_ones() as usize;
        }
    }
    // SAFETY: the stores initialized the first `count` codes.
    unsafe { buffer[..count].assume_init_ref() }
}

#[target_feature(enable = "avx512vbmi2,avx512dq,popcnt")]
fn filter_lanes<L: Lane>(packed: PackedCodes, ranges: &[(u64, u64)]) -> Bitmask {
    let unpacker = Unpacker::<L>::new(packed);
    let mut mask = Bitmask::new_unset(packed.count);
    for (first, span) in ranges {
        let first = Unpacker::<L>::fill_lanes(*first);
        let span = Unpacker::<L>::fill_lanes(*span);
        for (word_index, word) in mask.words.iter_mut().enumerate() {
            let mut matches = 0;
            for index in 0..Unpacker::<L>::VECTORS_PER_WORD {
                let vector = unpacker.unpack_vector(word_index * Unpacker::<L>::VECTORS_PER_WORD + index);
                let bits = if Unpacker::<L>::IS_NARROW {
                    u64::from(_mm512_cmple_epu32_mask(_mm512_sub_epi32(vector, first), span))
                } else {
                    u64::from(_mm512_cmple_epu64_mask(_mm512_sub_epi64(vector, first), span))
                };
                matches |= bits << (index * Unpacker::<L>::LANE_COUNT);
            }
            *word |= matches;
        }
    }
    mask.clear_padding();
    mask
}

#[target_feature(enable = "avx512vbmi2,avx512dq,popcnt")]
fn accumulate_vectors(values: &mut [[i64; 8]], sum: i64) {
    let zeros = _mm512_setzero_si512();
    let last_lane = _mm512_set1_epi64(7);
    let mut carry = _mm512_set1_epi64(sum);
    for values in values {
        // SAFETY: `values` has 64 bytes.
        let mut sums = unsafe { _mm512_loadu_si512(values.as_ptr().cast()) };
        sums = _mm512_add_epi64(sums, _mm512_alignr_epi64::<7>(sums, zeros));
        sums = _mm512_add_epi64(sums, _mm512_alignr_epi64::<6>(sums, zeros));
        sums = _mm512_add_epi64(sums, _mm512_alignr_epi64::<4>(sums, zeros));
        // SAFETY: `values` has 64 bytes.
        unsafe { _mm512_storeu_si512(values.as_mut_ptr().cast(), _mm512_add_epi64(sums, carry)) };
        carry = _mm512_add_epi64(carry, _mm512_permutexvar_epi64(last_lane, sums));
    }
}

/// Packs each 8 codes into `width` bytes.
#[target_feature(enable = "avx512vbmi,bmi2")]
fn pack_vectors(output: &mut Vec<u8>, codes: &[u64], width: usize) {
    let size = get_packed_size(codes.len(), width);
    output.reserve(size + 64);
    let destination = output.spare_capacity_mut().as_mut_ptr();
    let offsets =
        _mm512_mullo_epi32(_mm512_setr_epi64(0, 1, 2, 3, 4, 5, 6, 7), _mm512_set1_epi64(width as i64));
    let shifts = _mm512_and_si512(offsets, _mm512_set1_epi64(7));
    let [first_indexes, last_indexes] = &PACKING_INDEXES[width];
    let byte_masks = get_max_code(width.min(8)) * 0x0101_0101_0101_0101;
    // SAFETY: each row of indexes has 64 bytes. A masked load covers only the codes that remain. Each store starts
    // below `size`, after which 64 bytes are reserved, and together they initialize `size` bytes.
    unsafe {
        let first_indexes = _mm512_loadu_si512(first_indexes.as_ptr().cast());
        let last_indexes = _mm512_loadu_si512(last_indexes.as_ptr().cast());
        let mut address = destination;
        for group in codes.chunks(8) {
            let vector = _mm512_maskz_loadu_epi64(u8::MAX >> (8 - group.len()), group.as_ptr().cast());
            if width < 8 {
                let bytes = _mm_cvtsi128_si64(_mm512_cvtepi64_epi8(vector)) as u64;
                address.cast::<u64>().write_unaligned(_pext_u64(bytes, byte_masks));
            } else {
                let shifted = _mm512_sllv_epi64(vector, shifts);
                let first_bits = _mm512_permutexvar_epi8(first_indexes, shifted);
                let last_bits = _mm512_permutexvar_epi8(last_indexes, shifted);
                address.cast::<__m512i>().write_unaligned(_mm512_or_si512(first_bits, last_bits));
            }
            address = address.add(width);
        }
        output.set_len(output.len() + size);
    }
}
