//! Floats with few decimal digits, scaled to integers by ALP (adaptive lossless floating-point compression).

use alp::{ALPFloat, Exponents};
use restow_types::Result;

use super::cursor::Cursor;
use super::frame::collect_mapped;
use super::patches::PatchList;
use crate::values::Number;

/// Above this share of patches the bit patterns are stored instead.
const MAX_PATCH_SHARE: f64 = 0.4;
/// Beyond this many decimal digits a `Float32` is no shorter than its bit pattern.
const MAX_FLOAT32_DIGITS: u8 = 9;
const SAMPLE_SIZE: usize = 32;

/// Converts between floats and scaled integers. Both float widths are scaled in 64-bit arithmetic, in
/// which a short `Float32` decimal never needs a patch.
#[derive(Clone, Copy)]
pub(super) struct Scale(Exponents);

impl Scale {
    pub fn parse(cursor: &mut Cursor) -> Result<Self> {
        let limit = usize::from(<f64 as ALPFloat>::MAX_EXPONENT);
        let e = cursor.read_bounded("the ALP exponent", limit)? as u8;
        Ok(Self(Exponents { e, f: cursor.read_bounded("the ALP factor", limit)? as u8 }))
    }

    pub fn write_to(self, output: &mut Vec<u8>) {
        output.extend([self.0.e, self.0.f]);
    }

    /// Returns the decoding function, which is non-decreasing: each step rounds monotonically.
    #[inline]
    pub fn get_decoder<T: Number>(self) -> impl Fn(i64) -> T + Copy {
        let (factor, inverse) = (f64::F10[usize::from(self.0.f)], f64::IF10[usize::from(self.0.e)]);
        move |integer| T::from_f64(integer as f64 * factor * inverse)
    }

    /// Returns `None` if `value` does not decode to the same bits.
    #[inline]
    fn encode_value<T: Number>(self, value: T) -> Option<i64> {
        let integer = alp::encode_single_unchecked(value.to_f64(), self.0);
        (self.get_decoder::<T>()(integer).to_stored() == value.to_stored()).then_some(integer)
    }
}

fn choose_scale<T: Number>(values: &[T]) -> Option<Scale> {
    let sample: Vec<T> = values.iter().copied().step_by(values.len().div_ceil(SAMPLE_SIZE)).collect();
    let count_patches =
        |scale: &Scale| sample.iter().filter(|value| scale.encode_value(**value).is_none()).count();
    let scale = if size_of::<T>() == size_of::<f64>() {
        Scale(alp::find_best_exponents(&collect_mapped(&sample, T::to_f64)))
    } else {
        // A digit costs 3.3 bits for each value, and a patch about 48 bits.
        let scales = (0..=MAX_FLOAT32_DIGITS).map(|e| Scale(Exponents { e, f: 0 }));
        scales.min_by_key(|scale| usize::from(scale.0.e) * sample.len() * 10 + count_patches(scale) * 144)?
    };
    (count_patches(&scale) as f64 <= MAX_PATCH_SHARE * sample.len() as f64).then_some(scale)
}

/// Returns the scale, the integers, and patches that hold the bit patterns of the other values.
pub(super) fn scale_floats<T: Number>(values: &[T]) -> Option<(Scale, Vec<i64>, PatchList)> {
    let scale = choose_scale(values)?;
    let mut patches = PatchList::default();
    // A patched slot repeats its neighbor, so that it widens neither the frame nor the deltas.
    let mut previous = values.iter().find_map(|value| scale.encode_value(*value))?;
    let encode_value = |(index, value): (usize, &T)| {
        match scale.encode_value(*value) {
            Some(integer) => previous = integer,
            None => patches.add_patch(index, value.to_stored()),
        }
        previous
    };
    let integers = values.iter().enumerate().map(encode_value).collect();
    (patches.get_count() as f64 <= MAX_PATCH_SHARE * values.len() as f64)
        .then_some((scale, integers, patches))
}
