//! Unsigned codes of a fixed bit width.
//!
//! Each full group of 1,024 codes has the FastLanes layout, with 32-bit lanes up to width 32 and 64-bit lanes
//! above. The remaining codes follow as a little-endian bit stream, so nothing is padded.

use arrow::datatypes::{ArrowNativeType, ToByteSlice};
use fastlanes::{BitPacking, FL_ORDER};
use restow_types::Result;

use super::cursor::Cursor;
use super::unpacking::GroupBuffer;

pub(super) const GROUP_SIZE: usize = 1024;

const _: () = assert!(cfg!(target_endian = "little"), "lanes are stored in native byte order");

/// Up to [`GROUP_SIZE`] unpacked codes.
#[derive(Clone, Copy)]
pub(super) enum CodeGroup<'a> {
    Narrow(&'a [u32]),
    Wide(&'a [u64]),
}

impl CodeGroup<'_> {
    pub fn get_count(self) -> usize {
        match self {
            Self::Narrow(codes) => codes.len(),
            Self::Wide(codes) => codes.len(),
        }
    }
}

pub(super) trait Lane: BitPacking + ArrowNativeType + Into<u64> {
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

pub(super) fn get_max_code(width: usize) -> u64 {
    ((1u128 << width) - 1) as u64
}

pub(super) fn get_packed_size(count: usize, width: usize) -> usize {
    (count * width).div_ceil(8)
}

/// Writes `width`, then `codes`, each of which must fit in `width` bits.
pub(super) fn write_codes(output: &mut Vec<u8>, codes: &[u64], width: usize) {
    output.push(width as u8);
    let (groups, tail) = codes.as_chunks::<GROUP_SIZE>();
    match width {
        0 => return,
        1..=32 => groups.iter().for_each(|group| pack_group::<u32>(output, group, width)),
        _ => groups.iter().for_each(|group| pack_group::<u64>(output, group, width)),
    }
    let (mut buffer, mut bit_count) = (0u128, 0);
    for &code in tail {
        buffer |= u128::from(code) << bit_count;
        bit_count += width;
        if bit_count >= 64 {
            output.extend_from_slice(&(buffer as u64).to_le_bytes());
            (buffer, bit_count) = (buffer >> 64, bit_count - 64);
        }
    }
    output.extend_from_slice(&buffer.to_le_bytes()[..bit_count.div_ceil(8)]);
}

fn pack_group<L: Lane>(output: &mut Vec<u8>, codes: &[u64; GROUP_SIZE], width: usize) {
    let lanes = codes.map(L::from_code);
    let mut packed = [L::default(); GROUP_SIZE];
    let packed = &mut packed[..L::LANES * width];
    // SAFETY: `lanes` has 1,024 elements and `packed` has `1024 * width / L::T`.
    unsafe { L::unchecked_pack(width, &lanes, packed) };
    output.extend_from_slice(packed.to_byte_slice());
}

#[derive(Clone, Copy)]
pub(super) struct PackedCodes<'a> {
    /// At most 64.
    pub width: usize,
    pub count: usize,
    /// Exactly `get_packed_size(count, width)` bytes.
    bytes: &'a [u8],
}

impl<'a> PackedCodes<'a> {
    pub fn parse(cursor: &mut Cursor<'a>, count: usize) -> Result<Self> {
        let width = cursor.read_bounded("the bit width", 64)?;
        Ok(Self { width, count, bytes: cursor.read_bytes(get_packed_size(count, width))? })
    }

    /// Returns the code at `index`, which is below `count`.
    #[inline]
    pub fn get_code(&self, index: usize) -> u64 {
        let bits = if index >= self.count / GROUP_SIZE * GROUP_SIZE {
            read_bits(self.bytes, index * self.width, self.width)
        } else if self.width <= 32 {
            self.read_lane_bits::<u32>(index)
        } else {
            self.read_lane_bits::<u64>(index)
        };
        bits & get_max_code(self.width)
    }

    /// Inverts the FastLanes transposition. Bits above `width` in the result are arbitrary.
    #[inline]
    fn read_lane_bits<L: Lane>(&self, index: usize) -> u64 {
        let lane = index % L::LANES;
        let row = FL_ORDER[(index % 128 - lane) / 16] * 8 + index % GROUP_SIZE / 128;
        let (word, shift) = (row * self.width / L::T, row * self.width % L::T);
        let offset = (index / GROUP_SIZE * self.width + word) * 128 + lane * size_of::<L>();
        let read_word = |offset| u128::from(read_u64(self.bytes, offset) & get_max_code(L::T));
        ((read_word(offset) | read_word(offset + 128) << L::T) >> shift) as u64
    }

    /// Calls `visit_group` with every code, in order. Every group but the last has 1,024 codes.
    #[inline]
    pub fn for_each_group(&self, mut visit_group: impl FnMut(CodeGroup)) {
        if self.width <= 32 {
            self.unpack_groups(&mut |codes| visit_group(CodeGroup::Narrow(codes)));
        } else {
            self.unpack_groups(&mut |codes| visit_group(CodeGroup::Wide(codes)));
        }
    }

    fn unpack_groups<L: Lane>(&self, visit_group: &mut dyn FnMut(&[L])) {
        let mut buffer = GroupBuffer::new();
        let group_bytes = get_packed_size(GROUP_SIZE, self.width);
        for (index, start) in (0..self.count).step_by(GROUP_SIZE).enumerate() {
            let count = GROUP_SIZE.min(self.count - start);
            visit_group(buffer.unpack_codes(&self.bytes[index * group_bytes..], self.width, count));
        }
    }
}

/// Reads at least `width` bits from `bit_offset`.
#[inline(always)]
pub(super) fn read_bits(bytes: &[u8], bit_offset: usize, width: usize) -> u64 {
    let (offset, shift) = (bit_offset / 8, bit_offset % 8);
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

    #[test]
    fn every_width_round_trips_without_padding() {
        for width in 0..=64 {
            for count in [0, 1, 7, 1023, 1024, 1025, 2500] {
                let codes: Vec<u64> = (1..=count as u64)
                    .map(|index| {
                        index.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29) & get_max_code(width)
                    })
                    .collect();
                let mut bytes = Vec::new();
                write_codes(&mut bytes, &codes, width);
                assert_eq!(bytes.len(), 1 + (count * width).div_ceil(8));

                let packed = PackedCodes::parse(&mut Cursor(&bytes), count).unwrap();
                let mut unpacked = Vec::new();
                packed.for_each_group(|group| match group {
                    CodeGroup::Narrow(group) => unpacked.extend(group.iter().map(|code| u64::from(*code))),
                    CodeGroup::Wide(group) => unpacked.extend(group),
                });
                assert_eq!(unpacked, codes, "width {width}, count {count}");
                assert!((0..count).all(|index| packed.get_code(index) == codes[index]), "width {width}");
            }
        }
    }
}
