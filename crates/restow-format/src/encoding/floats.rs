//! Order-preserving maps from floats to narrow integers. A value that a map cannot represent is a patch.

use std::convert::identity;
use std::ops::RangeInclusive;

use alp::{ALPFloat, Exponents};
use restow_types::Result;

use super::bit_packing::get_bit_width;
use super::bitmask::Bitmask;
use super::cursor::{Cursor, write_unsigned};
use super::patches::{PATCH_INDEX_BYTES, PatchList};
use super::vector_loops::{collect_mapped, collect_zipped};
use crate::values::{Number, find_key_bounds};

const SAMPLE_SIZE: usize = 192;
/// Patches are applied one at a time, so a map that needs more is too slow, whatever it saves.
const MIN_VALUES_PER_PATCH: usize = 4;
/// Beyond this many decimal digits a `Float32` is no shorter than its bit pattern.
const MAX_FLOAT32_DIGITS: u8 = 9;
const MAX_SHORT_INTEGER: u64 = 1 << 28;
/// A map that patches this much more of a chunk than of the one that it was chosen for is replaced.
const MAX_ADDED_PATCH_SHARE: f32 = 1.0 / 64.0;
const MAX_REUSE_COUNT: usize = 7;

#[derive(Clone, Copy)]
pub(super) enum FloatMap {
    /// ALP (adaptive lossless floating-point compression) scales short decimals by a power of ten. Both float
    /// widths use 64-bit arithmetic, in which a short `Float32` decimal needs no patch.
    Scaled(Exponents),
    /// Full-precision values of both signs. In total order they lie on two sides of a huge gap of tiny
    /// magnitudes, which this removes. `gap` is the bit pattern of the least magnitude that remains.
    Folded { gap: i64 },
}

/// Evaluates `$body` with `$decode` bound to the map's decoder, specialized so that loops vectorize.
macro_rules! with_decoder {
    ($map:expr, $T:ty, $decode:ident => $body:expr) => {
        match $map {
            FloatMap::Scaled(exponents) => {
                let $decode = $crate::encoding::floats::get_scaled_decoder::<$T>(exponents);
                $body
            }
            FloatMap::Folded { gap } => {
                let $decode = move |integer: i64| {
                    <$T>::from_stored(integer.wrapping_add(if integer < 0 { -gap } else { gap }))
                };
                $body
            }
        }
    };
}
pub(super) use with_decoder;

/// The result is non-decreasing, because each step rounds monotonically.
#[inline]
pub(super) fn get_scaled_decoder<T: Number>(exponents: Exponents) -> impl Fn(i64) -> T + Copy {
    let factor = f64::F10[usize::from(exponents.f)];
    let inverse = f64::IF10[usize::from(exponents.e)];
    move |integer| T::from_f64(integer as f64 * factor * inverse)
}

impl FloatMap {
    #[inline(always)]
    pub fn parse(cursor: &mut Cursor) -> Result<Option<Self>> {
        let max_exponent = usize::from(<f64 as ALPFloat>::MAX_EXPONENT);
        Ok(match cursor.read_bounded("the float map tag", 2)? {
            0 => None,
            1 => Some(Self::Scaled(Exponents {
                e: cursor.read_bounded("the ALP exponent", max_exponent)? as u8,
                f: cursor.read_bounded("the ALP factor", max_exponent)? as u8,
            })),
            _ => Some(Self::Folded { gap: cursor.read_unsigned()? as i64 & i64::MAX }),
        })
    }

    pub fn write_to(map: Option<Self>, output: &mut Vec<u8>) {
        match map {
            None => output.push(0),
            Some(Self::Scaled(exponents)) => output.extend([1, exponents.e, exponents.f]),
            Some(Self::Folded { gap }) => {
                output.push(2);
                write_unsigned(output, gap as u64);
            }
        }
    }

    /// Returns the integers on which the order key of the decoded value never decreases.
    pub fn get_monotonic_domain<T: Number>(self) -> RangeInclusive<i64> {
        match self {
            Self::Scaled(_) => i64::MIN..=i64::MAX,
            Self::Folded { gap } => {
                T::get_monotonic_domain().start() + gap..=T::get_monotonic_domain().end() - gap
            }
        }
    }

    /// Returns the integer that decodes to about `value`.
    #[inline(always)]
    pub fn estimate_integer<T: Number>(self, value: T) -> i64 {
        match self {
            Self::Scaled(exponents) => alp::encode_single_unchecked(value.to_f64(), exponents),
            Self::Folded { gap } => value.to_stored() + if value.to_stored() < 0 { gap } else { -gap },
        }
    }

    /// Returns `None` if no integer decodes to the bits of `value`.
    #[inline(always)]
    fn encode_value<T: Number>(self, value: T) -> Option<i64> {
        let integer = self.estimate_integer(value);
        (with_decoder!(self, T, decode => decode(integer)).to_stored() == value.to_stored())
            .then_some(integer)
    }

    /// Returns the integers, and patches that hold the bit patterns of the other values.
    fn encode_values<T: Number>(self, values: &[T]) -> (Vec<i64>, PatchList) {
        let mut integers = match self {
            Self::Scaled(exponents) => {
                collect_mapped(values, move |value| Self::Scaled(exponents).estimate_integer(value))
            }
            Self::Folded { gap } => {
                collect_mapped(values, move |it| Self::Folded { gap }.estimate_integer(it))
            }
        };
        let decoded = with_decoder!(self, T, decode => collect_mapped(&integers, decode));
        let differences =
            collect_zipped(&decoded, values, |left, right| left.to_stored() != right.to_stored());
        let mut patches = PatchList::default();
        // A patched slot repeats its neighbor, so that it widens neither the frame nor the deltas.
        let first_integer =
            differences.iter().position(|differs| !differs).map_or(0, |index| integers[index]);
        for index in Bitmask::from_values(&differences, identity).map_set_bits(identity) {
            patches.add_patch(index, values[index].to_stored());
            integers[index] = index.checked_sub(1).map_or(first_integer, |previous| integers[previous]);
        }
        (integers, patches)
    }
}

/// A chunk's map, the integers that it gives, and their patches.
pub(super) type MappedFloats = (FloatMap, Vec<i64>, PatchList);

/// Maps the chunks of one column. A search costs ten times as much as mapping a small chunk, so its result is reused.
#[derive(Default)]
pub(super) struct FloatEncoder {
    map: Option<FloatMap>,
    /// That of the chunk for which `map` was chosen.
    patch_share: f32,
    /// The chunks that may still use `map` without a search, unless it scales them to short integers.
    remaining_chunk_count: usize,
}

impl FloatEncoder {
    /// Returns `None` if the bit patterns of `values` are smallest.
    pub fn encode_values<T: Number>(&mut self, values: &[T]) -> Option<MappedFloats> {
        let apply_map = |map: FloatMap| {
            let (integers, patches) = map.encode_values(values);
            (map, integers, patches)
        };
        let get_patch_share = |mapped: &Option<MappedFloats>| {
            mapped.as_ref().map_or(0.0, |(.., patches)| patches.get_count() as f32 / values.len() as f32)
        };
        let mapped = self.map.map(apply_map);
        if get_patch_share(&mapped) <= self.patch_share + MAX_ADDED_PATCH_SHARE {
            // A frame's step removes any digits that these values do not need, so no other exponents would gain.
            if let Some((FloatMap::Scaled(_), integers, _)) = &mapped
                && self.patch_share <= MAX_ADDED_PATCH_SHARE
                && find_key_bounds(integers, identity)
                    .is_some_and(|(min, max)| min.unsigned_abs().max(max.unsigned_abs()) < MAX_SHORT_INTEGER)
            {
                return mapped;
            }
            if let Some(count) = self.remaining_chunk_count.checked_sub(1) {
                self.remaining_chunk_count = count;
                return mapped;
            }
        }
        self.map = choose_float_map(values);
        let mapped = self.map.map(apply_map);
        self.patch_share = get_patch_share(&mapped);
        self.remaining_chunk_count = MAX_REUSE_COUNT;
        mapped
    }
}

/// Returns the map that makes a sample of `values` smallest, or `None` if their bit patterns are.
fn choose_float_map<T: Number>(values: &[T]) -> Option<FloatMap> {
    let sample: Vec<T> = values.iter().copied().step_by(values.len().div_ceil(SAMPLE_SIZE)).collect();
    let mut candidates = Vec::new();
    let mantissa_bits = if size_of::<T>() == size_of::<f64>() {
        candidates.push(FloatMap::Scaled(alp::find_best_exponents(&collect_mapped(&sample, T::to_f64))));
        f64::FRACTIONAL_BITS
    } else {
        candidates.extend((0..=MAX_FLOAT32_DIGITS).map(|e| FloatMap::Scaled(Exponents { e, f: 0 })));
        f32::FRACTIONAL_BITS
    };
    let finite = sample.iter().filter(|value| value.to_f64().is_finite());
    let max_magnitude = finite.map(|value| value.to_stored().max(!value.to_stored())).max()?;
    // Half an exponent is left for greater values outside the sample.
    let fold_exponents = |count: i64| (max_magnitude - ((2 * count - 1) << (mantissa_bits - 1))).max(0);
    candidates.extend([8, 16, 32].map(|count| FloatMap::Folded { gap: fold_exponents(count) }));

    let estimate_bits = |map: &Option<FloatMap>| {
        let encode_value = |value: &T| map.map_or(Some(value.to_stored()), |map| map.encode_value(*value));
        let integers: Vec<i64> = sample.iter().filter_map(encode_value).collect();
        let (min, max) = find_key_bounds(&integers, identity).unwrap_or_default();
        let patch_count = sample.len() - integers.len();
        if patch_count * MIN_VALUES_PER_PATCH > sample.len() {
            return usize::MAX;
        }
        sample.len() * get_bit_width(max.wrapping_sub(min) as u64)
            + patch_count * 8 * (PATCH_INDEX_BYTES + size_of::<T>())
    };
    [None].into_iter().chain(candidates.into_iter().map(Some)).min_by_key(estimate_bits)?
}
