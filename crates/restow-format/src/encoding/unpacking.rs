//! Unpacks one group of codes with the widest vectors of this CPU.
//!
//! The `fastlanes` crate compiles its kernels once, for the baseline instruction set, and needs aligned input.

use std::mem::MaybeUninit;

use fastlanes::FL_ORDER;
use multiversion::multiversion;

use super::bit_packing::{GROUP_SIZE, Lane, get_max_code, get_packed_size, read_bits};

/// One word of each lane.
const ROW_BYTES: usize = 128;

type Slots<L> = [MaybeUninit<L>; GROUP_SIZE];

#[repr(align(64))]
pub(super) struct GroupBuffer<L>(Slots<L>);

impl<L: Lane> GroupBuffer<L> {
    #[inline(always)]
    pub fn new() -> Self {
        Self([MaybeUninit::uninit(); GROUP_SIZE])
    }

    /// Unpacks the `count` codes at the start of `bytes`. Fewer than [`GROUP_SIZE`] are a plain bit stream.
    pub fn unpack_codes(&mut self, bytes: &[u8], width: usize, count: usize) -> &[L] {
        assert!(width <= L::T && count <= GROUP_SIZE);
        let bytes = &bytes[..get_packed_size(count, width)];
        if width == 0 {
            self.0[..count].fill(MaybeUninit::new(L::default()));
        } else if count == GROUP_SIZE {
            unpack_lanes(&mut self.0, bytes.as_chunks().0);
        } else {
            unpack_stream(&mut self.0, bytes, width, count);
        }
        // SAFETY: each branch initialized the first `count` slots.
        unsafe { self.0[..count].assume_init_ref() }
    }
}

/// Initializes every slot. The number of `words` is the width, from 1 to `L::T`.
#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn unpack_lanes<L: Lane>(slots: &mut Slots<L>, words: &[[u8; ROW_BYTES]]) {
    let width = words.len();
    let mask = L::from_code(get_max_code(width));
    for row in 0..L::T {
        let (word, shift) = (row * width / L::T, row * width % L::T);
        // If the code ends within `low`, the mask removes whatever `high` contributes.
        let (low, high) = (&words[word], &words[(word + 1).min(width - 1)]);
        let slots = &mut slots[FL_ORDER[row / 8] * 16 + row % 8 * 128..][..L::LANES];
        for (lane, slot) in slots.iter_mut().enumerate() {
            // SAFETY: a row has `L::LANES` lanes, and every bit pattern is a valid lane.
            let [low, high] = unsafe {
                [
                    low.as_ptr().cast::<L>().add(lane).read_unaligned(),
                    high.as_ptr().cast::<L>().add(lane).read_unaligned(),
                ]
            };
            slot.write((low >> shift | high << 1 << (L::T - 1 - shift)) & mask);
        }
    }
}

/// Initializes the first `count` slots.
fn unpack_stream<L: Lane>(slots: &mut Slots<L>, bytes: &[u8], width: usize, count: usize) {
    #[cfg(target_arch = "x86_64")]
    if width <= 56 && is_x86_feature_detected!("avx512vbmi") && is_x86_feature_detected!("avx512dq") {
        // SAFETY: the CPU has the features; AVX-512 VBMI implies F and BW.
        return unsafe { unpack_stream_avx512(slots, bytes, width) };
    }
    unpack_stream_portably(slots, bytes, width, count);
}

fn unpack_stream_portably<L: Lane>(slots: &mut Slots<L>, bytes: &[u8], width: usize, count: usize) {
    let mask = get_max_code(width);
    for (index, slot) in slots[..count].iter_mut().enumerate() {
        slot.write(L::from_code(read_bits(bytes, index * width, width) & mask));
    }
}

/// Eight codes take exactly `width` bytes, so one permutation and one shift serve every eight.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx512vbmi,avx512dq")]
fn unpack_stream_avx512<L: Lane>(slots: &mut Slots<L>, bytes: &[u8], width: usize) {
    use std::arch::x86_64::*;
    let bit_offsets =
        _mm512_mullo_epi64(_mm512_set_epi64(7, 6, 5, 4, 3, 2, 1, 0), _mm512_set1_epi64(width as i64));
    let first_bytes = _mm512_mullo_epi64(_mm512_srli_epi64::<3>(bit_offsets), _mm512_set1_epi8(1));
    let byte_indexes = _mm512_add_epi8(first_bytes, _mm512_set1_epi64(0x0706_0504_0302_0100));
    let shifts = _mm512_and_si512(bit_offsets, _mm512_set1_epi64(7));
    let mask = _mm512_set1_epi64(get_max_code(width) as i64);
    for (slots, bytes) in slots.as_chunks_mut::<8>().0.iter_mut().zip(bytes.chunks(width)) {
        // SAFETY: the masked load reads only `bytes`, and each store writes eight lanes.
        unsafe {
            let packed = _mm512_maskz_loadu_epi8((1 << bytes.len()) - 1, bytes.as_ptr().cast());
            let codes = _mm512_and_si512(
                _mm512_srlv_epi64(_mm512_permutexvar_epi8(byte_indexes, packed), shifts),
                mask,
            );
            match size_of::<L>() {
                4 => _mm256_storeu_si256(slots.as_mut_ptr().cast(), _mm512_cvtepi64_epi32(codes)),
                _ => _mm512_storeu_si512(slots.as_mut_ptr().cast(), codes),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn portable_stream_kernel_matches_the_selected_kernel() {
        let bytes: Vec<u8> =
            (0..8192u32).map(|index| (index.wrapping_mul(0x9e37_79b9) >> 24) as u8).collect();
        for width in 1..=64 {
            for count in [1, 8, 9, 1023] {
                let mut slots = [MaybeUninit::new(0u64); GROUP_SIZE];
                unpack_stream_portably(&mut slots, &bytes, width, count);
                // SAFETY: every slot was initialized at its creation.
                let expected = unsafe { slots[..count].assume_init_ref() };
                assert_eq!(GroupBuffer::<u64>::new().unpack_codes(&bytes, width, count), expected);
            }
        }
    }
}
