//! Unsigned codes of a fixed bit width, as a little-endian bit stream without padding.

use arrow::datatypes::{ArrowNativeType, ToByteSlice};
use multiversion::multiversion;
use restow_types::Result;

use super::Selection;
use super::bitmask::{Bitmask, set_matching_bits};
use super::cursor::Cursor;
use super::vector_loops::extend_mapped;
#[cfg(target_arch = "x86_64")]
use super::{avx2_kernels, x86_kernels};

const _: () = assert!(cfg!(target_endian = "little"), "slices of integers are read as bit streams");

/// A code of this width fits a word also when it is shifted to its position in a byte.
pub(super) const MAX_SHIFTED_WIDTH: usize = 56;

/// The vector kernels pass selected codes through a buffer on the stack, this many words of a selection at a time.
#[cfg(target_arch = "x86_64")]
pub(super) const TILE_WORDS: usize = 16;

/// An unpacked code: `u32` up to width 32, and `u64` for any width.
pub(super) trait Lane: ArrowNativeType + Into<u64> {
    fn from_code(code: u64) -> Self;
}

impl Lane for u32 {
    fn from_code(code: u64) -> Self {
        code as u32
    }
}

impl Lane for u64 {
    fn from_code(code: u64) -> Self {
        code
    }
}

pub(super) fn get_bit_width(max_code: u64) -> usize {
    (u64::BITS - max_code.leading_zeros()) as usize
}

#[inline(always)]
pub(super) fn get_max_code(width: usize) -> u64 {
    ((1u128 << width) - 1) as u64
}

pub(super) fn get_packed_size(count: usize, width: usize) -> usize {
    (count * width).div_ceil(8)
}

/// Writes `width`, then `codes`, each of which must fit in `width` bits.
pub(super) fn write_codes(output: &mut Vec<u8>, codes: &[u64], width: usize) {
    output.push(width as u8);
    match width {
        0 => {}
        64 => output.extend_from_slice(codes.to_byte_slice()),
        #[cfg(target_arch = "x86_64")]
        _ if x86_kernels::pack_codes(output, codes, width) => {}
        _ => pack_codes_portably(output, codes, width),
    }
}

fn pack_codes_portably(output: &mut Vec<u8>, codes: &[u64], width: usize) {
    let start = output.len();
    let end = start + get_packed_size(codes.len(), width);
    output.resize(end + size_of::<u64>(), 0);
    let bytes = &mut output[start..];
    match width {
        ..=7 => pack_groups::<8>(bytes, codes, width),
        8..=14 => pack_groups::<4>(bytes, codes, width),
        15..=28 => pack_groups::<2>(bytes, codes, width),
        29..=MAX_SHIFTED_WIDTH => pack_groups::<1>(bytes, codes, width),
        _ => {
            let mut writer = BitWriter::default();
            for code in codes {
                writer.write_bits(bytes, code & get_max_code(32), 32);
                writer.write_bits(bytes, code >> 32, width - 32);
            }
        }
    }
    output.truncate(end);
}

#[derive(Default)]
struct BitWriter {
    bit_offset: usize,
    /// The bits of the byte at `bit_offset`.
    pending_bits: u64,
}

impl BitWriter {
    /// `width` is at most [`MAX_SHIFTED_WIDTH`]. It overwrites a whole word, and so has no branch.
    #[inline(always)]
    fn write_bits(&mut self, bytes: &mut [u8], bits: u64, width: usize) {
        let shift = self.bit_offset % 8;
        let word = self.pending_bits | bits << shift;
        bytes[self.bit_offset / 8..][..size_of::<u64>()].copy_from_slice(&word.to_le_bytes());
        self.pending_bits = word >> ((shift + width) & MAX_SHIFTED_WIDTH);
        self.bit_offset += width;
    }
}

/// `N` codes have at most [`MAX_SHIFTED_WIDTH`] bits.
#[multiversion(targets("x86_64+avx2+bmi2"))]
fn pack_groups<const N: usize>(bytes: &mut [u8], codes: &[u64], width: usize) {
    let mut writer = BitWriter::default();
    let (groups, last_codes) = codes.as_chunks::<N>();
    for group in groups {
        let mut bits = 0;
        for code in group.iter().rev() {
            bits = bits << width | code;
        }
        writer.write_bits(bytes, bits, N * width);
    }
    for code in last_codes {
        writer.write_bits(bytes, *code, width);
    }
}

#[derive(Clone, Copy)]
pub(super) struct PackedCodes<'a> {
    /// At most 64.
    pub width: usize,
    pub count: usize,
    /// Exactly `get_packed_size(count, width)` bytes.
    pub bytes: &'a [u8],
}

impl<'a> PackedCodes<'a> {
    #[inline(always)]
    pub fn parse(cursor: &mut Cursor<'a>, count: usize) -> Result<Self> {
        let width = cursor.read_bounded("the bit width", 64)?;
        Ok(Self { width, count, bytes: cursor.read_bytes(get_packed_size(count, width))? })
    }

    pub fn from_integers(values: &'a [i64]) -> Self {
        Self { width: 64, count: values.len(), bytes: values.to_byte_slice() }
    }

    /// Returns the code at `index`, which is below `count`.
    #[inline(always)]
    pub fn get_code(&self, index: usize) -> u64 {
        read_bits(self.bytes, index * self.width, self.width) & get_max_code(self.width)
    }

    /// Appends `convert` of each selected code. `L` has at least `width` bits.
    pub fn append_mapped<L: Lane, T>(
        self,
        output: &mut Vec<T>,
        selection: Selection,
        convert: impl Fn(L) -> T + Copy,
    ) {
        if let Selection::Indexes(indexes) = selection
            && let Some(last_offset) = self.bytes.len().checked_sub(size_of::<u64>())
            && self.width <= MAX_SHIFTED_WIDTH
        {
            let max_code = get_max_code(self.width);
            // Without a branch, this vectorizes into gathers.
            let gather_code = move |index: u32| {
                let bit_offset = index as usize * self.width;
                let offset = last_offset.min(bit_offset / 8);
                // SAFETY: `bytes` has a whole word at each offset up to `last_offset`.
                let word = unsafe { self.bytes.as_ptr().add(offset).cast::<u64>().read_unaligned() };
                convert(L::from_code(word.wrapping_shr((bit_offset - 8 * offset) as u32) & max_code))
            };
            return extend_mapped(output, indexes, gather_code);
        }
        #[cfg(target_arch = "x86_64")]
        if x86_kernels::append_mapped(self, output, selection, convert)
            || avx2_kernels::append_mapped(self, output, selection, convert)
        {
            return;
        }
        extend_mapped(output, &self.unpack_codes_portably(selection), convert);
    }

    fn unpack_codes<L: Lane>(self, selection: Selection) -> Vec<L> {
        let mut codes = Vec::with_capacity(selection.count_selected(self.count));
        self.append_mapped(&mut codes, selection, |code| code);
        codes
    }

    fn unpack_codes_portably<L: Lane>(self, selection: Selection) -> Vec<L> {
        let get_lane = |index: usize| L::from_code(self.get_code(index));
        match selection {
            Selection::All => (0..self.count).map(get_lane).collect(),
            Selection::Mask(mask) => mask.map_set_bits(get_lane),
            Selection::Indexes(indexes) => indexes.iter().map(|index| get_lane(*index as usize)).collect(),
        }
    }

    /// Marks the codes that are in `first..=first + span` for one of `ranges`, which end within the width.
    pub fn filter_codes(self, ranges: &[(u64, u64)]) -> Bitmask {
        #[cfg(target_arch = "x86_64")]
        if let Some(mask) =
            x86_kernels::filter_codes(self, ranges).or_else(|| avx2_kernels::filter_codes(self, ranges))
        {
            return mask;
        }
        self.filter_codes_portably(ranges)
    }

    fn filter_codes_portably(self, ranges: &[(u64, u64)]) -> Bitmask {
        let mut mask = Bitmask::new_unset(self.count);
        if self.width <= 32 {
            let codes = self.unpack_codes::<u32>(Selection::All);
            for (first, span) in ranges.iter().map(|(first, span)| (*first as u32, *span as u32)) {
                set_matching_bits(&mut mask.words, &codes, move |code| code.wrapping_sub(first) <= span);
            }
        } else {
            let codes = self.unpack_codes::<u64>(Selection::All);
            for &(first, span) in ranges {
                set_matching_bits(&mut mask.words, &codes, move |code| code.wrapping_sub(first) <= span);
            }
        }
        mask
    }
}

/// Reads at least `width` bits from `bit_offset`.
#[inline(always)]
pub(super) fn read_bits(bytes: &[u8], bit_offset: usize, width: usize) -> u64 {
    let offset = bit_offset / 8;
    let shift = bit_offset % 8;
    let low = read_u64(bytes, offset);
    if width <= 56 {
        return low >> shift;
    }
    ((u128::from(low) | u128::from(read_u64(bytes, offset + 8)) << 64) >> shift) as u64
}

/// Reads 8 little-endian bytes. Bytes past the end read as zero.
#[inline(always)]
pub(crate) fn read_u64(bytes: &[u8], offset: usize) -> u64 {
    #[cold]
    fn read_partial(bytes: &[u8], offset: usize) -> u64 {
        bytes.iter().skip(offset).rev().fold(0, |word, byte| word << 8 | u64::from(*byte))
    }
    match bytes.get(offset..offset + 8).and_then(<[u8]>::first_chunk) {
        Some(word) => u64::from_le_bytes(*word),
        None => read_partial(bytes, offset),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check_unpacking<L: Lane>(packed: PackedCodes, codes: &[u64]) {
        let mask =
            Bitmask::from_values(&Vec::from_iter(0..codes.len()), |index| index % 300 < 70 || index % 7 == 3);
        let sparse_mask = Bitmask::from_values(&Vec::from_iter(0..codes.len()), |index| index % 23 == 17);
        let indexes = Vec::from_iter((0..codes.len() as u32).rev());
        for (selection, expected) in [
            (Selection::Indexes(&indexes), codes.iter().rev().copied().collect()),
            (Selection::Mask(&sparse_mask), sparse_mask.map_set_bits(|index| codes[index])),
            (Selection::All, codes.to_vec()),
            (Selection::Mask(&mask), mask.map_set_bits(|index| codes[index])),
        ] {
            let expected: Vec<L> = expected.into_iter().map(L::from_code).collect();
            assert_eq!(packed.unpack_codes::<L>(selection), expected, "width {}", packed.width);
            let mut appended = vec![L::default()];
            packed.append_mapped(&mut appended, selection, |code: L| code);
            assert_eq!(appended[1..], expected, "width {}", packed.width);
            #[cfg(target_arch = "x86_64")]
            if avx2_kernels::append_mapped(packed, &mut appended, selection, |code: L| code) {
                assert_eq!(appended[1 + expected.len()..], expected, "width {}", packed.width);
            }
            assert_eq!(packed.unpack_codes_portably::<L>(selection), expected, "width {}", packed.width);
        }
    }

    #[test]
    fn every_kernel_reads_every_width() {
        for width in 0..=64 {
            for count in [0, 1, 7, 64, 65, 1023, 1024, 2500] {
                let max_code = get_max_code(width);
                let codes: Vec<u64> = (1..=count as u64)
                    .map(|index| index.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29) & max_code)
                    .collect();
                let mut bytes = Vec::new();
                write_codes(&mut bytes, &codes, width);
                assert_eq!(bytes.len(), 1 + (count * width).div_ceil(8));
                let mut portable_bytes = vec![width as u8];
                pack_codes_portably(&mut portable_bytes, &codes, width);
                assert_eq!(bytes, portable_bytes, "width {width}");

                let packed = PackedCodes::parse(&mut Cursor(&bytes), count).unwrap();
                check_unpacking::<u64>(packed, &codes);
                if width <= 32 {
                    check_unpacking::<u32>(packed, &codes);
                }
                let ranges = [(0, max_code / 8), (max_code / 2, max_code - max_code / 2)];
                let expected =
                    Bitmask::from_values(&codes, |code| code <= max_code / 8 || code >= max_code / 2);
                assert_eq!(packed.filter_codes(&ranges), expected, "width {width}");
                #[cfg(target_arch = "x86_64")]
                avx2_kernels::filter_codes(packed, &ranges)
                    .inspect(|mask| assert_eq!(*mask, expected, "width {width}"));
                assert_eq!(packed.filter_codes_portably(&ranges), expected, "width {width}");
            }
        }
    }
}
