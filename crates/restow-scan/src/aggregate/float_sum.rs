//! A sum of floats that is exact, and so independent of the order of its terms.
//!
//! Every finite `f64` is an integer multiple of 2^-1074, so the sum is kept as an integer in that unit and
//! rounded once. A `shift` is an exponent in that unit. See journal/exact-sums.md.

use restow_types::{Error, Result};

use super::varint::{read_signed, read_unsigned, write_signed, write_unsigned};

/// The shift of the greatest finite float.
const MAX_SHIFT: u32 = 2045;
/// The window takes floats whose shift exceeds its own by less than this. A term then has at most 116 bits.
const WINDOW_WIDTH: u32 = 64;
/// The shifts that a new window leaves below its first term.
const WINDOW_MARGIN: u32 = 28;
/// Holds 2^64 terms of the greatest magnitude, and a sign.
const LIMB_COUNT: usize = 35;

#[derive(Clone, Debug, Default)]
pub(super) struct FloatSum {
    /// The sum of the terms of similar magnitude, in units of `2^window_shift`.
    window: i128,
    window_shift: u32,
    /// The sum of the infinite and NaN terms, which IEEE addition computes in any order; else 0.
    non_finite: f64,
    /// The sum of the terms that did not fit the window.
    overflow: Option<Box<WideInteger>>,
}

impl FloatSum {
    #[inline]
    pub fn add(&mut self, value: f64) {
        let bits = value.to_bits();
        let exponent = (bits >> 52) as u32 & 0x7ff;
        // The shift of a normal float is its exponent field minus 1. Zeros and subnormals wrap out of the
        // window, and no window reaches the exponent of infinity.
        let offset = exponent.wrapping_sub(self.window_shift + 1);
        if offset < WINDOW_WIDTH {
            let sign = bits as i64 >> 63;
            let mantissa = (((bits & ((1 << 52) - 1) | 1 << 52) as i64) ^ sign) - sign;
            if let Some(sum) = self.window.checked_add(i128::from(mantissa) << offset) {
                self.window = sum;
                return;
            }
        }
        if value != 0.0 {
            self.add_outside_window(value);
        }
    }

    #[cold]
    fn add_outside_window(&mut self, value: f64) {
        if !value.is_finite() {
            self.non_finite += value;
            return;
        }
        let bits = value.to_bits();
        let exponent = (bits >> 52) as u32 & 0x7ff;
        let magnitude = i128::from(bits & ((1 << 52) - 1) | u64::from(exponent != 0) << 52);
        let shift = exponent.saturating_sub(1);
        let multiplier = if value < 0.0 { -magnitude } else { magnitude };
        // A small term fits if its bits below the window are zero, as those of a batch sum's low part are.
        if let Some(deficit) = self.window_shift.checked_sub(shift)
            && deficit <= multiplier.trailing_zeros()
            && let Some(sum) = self.window.checked_add(multiplier >> deficit)
        {
            self.window = sum;
            return;
        }
        // The window follows the latest term, so that one outlier does not slow the terms after it.
        self.flush_window();
        self.window_shift = shift.saturating_sub(WINDOW_MARGIN).min(MAX_SHIFT + 1 - WINDOW_WIDTH);
        self.window = multiplier << (shift - self.window_shift);
    }

    fn flush_window(&mut self) {
        let window = std::mem::take(&mut self.window);
        self.add_to_overflow(window, self.window_shift);
    }

    fn add_to_overflow(&mut self, multiplier: i128, shift: u32) {
        if multiplier != 0 {
            self.overflow.get_or_insert_default().add_term(multiplier, shift);
        }
    }

    /// Writes `non_finite`, each nonzero term as a multiplier and a shift, and then the multiplier 0.
    pub fn write_state(&self, output: &mut Vec<u8>) {
        // The exponent of a float is in its last bytes, and 0 is the usual value.
        write_unsigned(output, self.non_finite.to_bits().swap_bytes());
        let mut write_term = |multiplier: i128, shift: u32| {
            if multiplier != 0 {
                write_signed(output, multiplier >> multiplier.trailing_zeros());
                write_unsigned(output, (shift + multiplier.trailing_zeros()).into());
            }
        };
        write_term(self.window, self.window_shift);
        if let Some(overflow) = &self.overflow {
            let (sign, magnitude) = overflow.split_sign();
            let limbs = magnitude.0.iter().zip(0..);
            limbs.for_each(|(limb, index)| write_term(i128::from(sign) * i128::from(*limb), index * 64));
        }
        write_signed(output, 0);
    }

    /// Consumes the output of [`Self::write_state`].
    pub fn merge_state(&mut self, state: &mut &[u8]) -> Result<()> {
        self.non_finite += f64::from_bits(read_unsigned(state)?.swap_bytes());
        while let multiplier = read_signed(state)?
            && multiplier != 0
        {
            let shift = read_unsigned(state)?;
            if shift >= LIMB_COUNT as u64 * 64 {
                return Err(Error::invalid_input(format!("a partial sum has the invalid shift {shift}")));
            }
            if self.add_to_window(multiplier, shift as u32).is_none() {
                self.add_to_overflow(multiplier, shift as u32);
            }
        }
        Ok(())
    }

    /// Lowers the window to `shift` if necessary. Returns `None`, and changes nothing, if the sum does not fit.
    fn add_to_window(&mut self, multiplier: i128, shift: u32) -> Option<()> {
        let shift_exactly = |value: i128, distance: u32| match value {
            0 => Some(0),
            _ => value.checked_shl(distance).filter(|shifted| shifted >> distance == value),
        };
        let window_shift = if self.window == 0 { shift } else { self.window_shift };
        let new_shift = Some(window_shift.min(shift)).filter(|shift| shift + WINDOW_WIDTH <= MAX_SHIFT)?;
        let window = shift_exactly(self.window, window_shift - new_shift)?;
        self.window = window.checked_add(shift_exactly(multiplier, shift - new_shift)?)?;
        self.window_shift = new_shift;
        Some(())
    }

    /// Removes the infinite and NaN terms, and returns their sum, or 0.
    pub fn take_non_finite(&mut self) -> f64 {
        std::mem::take(&mut self.non_finite)
    }

    /// Returns floats whose exact sum is this one, or one float that is not finite.
    pub fn into_terms(mut self) -> Vec<f64> {
        let mut terms = Vec::new();
        while let term = self.round()
            && term != 0.0
        {
            terms.push(term);
            if !term.is_finite() {
                break;
            }
            self.add(-term);
        }
        terms
    }

    /// Returns the rounded sum divided by `count`, even if that sum overflows.
    pub fn compute_mean(&self, count: u64) -> f64 {
        let sum = self.round();
        if sum.is_finite() || self.non_finite != 0.0 {
            return sum / count as f64;
        }
        let mut total = self.overflow.as_deref().copied().unwrap_or_default();
        total.add_term(self.window, self.window_shift);
        // Dropping the lowest limb divides by 2^64.
        let (sign, mut magnitude) = total.split_sign();
        magnitude.0[0] = 0;
        magnitude.0.rotate_left(1);
        let scaled_sum = Self { overflow: Some(Box::new(magnitude)), ..Self::default() }.round();
        f64::from(sign) * (scaled_sum / count as f64 * 2f64.powi(64)).min(f64::MAX)
    }

    /// Returns the float nearest to the exact sum, with ties to even.
    pub fn round(&self) -> f64 {
        if self.non_finite != 0.0 {
            return if self.non_finite.is_nan() { f64::NAN } else { self.non_finite };
        }
        // The integer conversions round. Scaling does not: a subnormal result has fewer than 53 bits.
        let Some(overflow) = &self.overflow else {
            return self.window as f64 * get_scale(self.window_shift);
        };
        let mut total = **overflow;
        total.add_term(self.window, self.window_shift);
        let (sign, WideInteger(limbs)) = total.split_sign();
        let top_index = limbs.iter().rposition(|limb| *limb != 0).unwrap_or(0).max(1);
        let has_lower_bits = limbs[..top_index - 1].iter().any(|limb| *limb != 0);
        let top = u128::from(limbs[top_index]) << 64 | u128::from(limbs[top_index - 1]);
        f64::from(sign) * (top | u128::from(has_lower_bits)) as f64 * get_scale((top_index as u32 - 1) * 64)
    }
}

/// Returns `2^(shift - 1074)`, or infinity if that is too large.
fn get_scale(shift: u32) -> f64 {
    f64::from_bits(if shift < 52 { 1 << shift } else { u64::from((shift - 51).min(0x7ff)) << 52 })
}

/// A little-endian two's complement integer.
#[derive(Clone, Copy, Debug)]
struct WideInteger([u64; LIMB_COUNT]);

impl Default for WideInteger {
    fn default() -> Self {
        Self([0; LIMB_COUNT])
    }
}

impl WideInteger {
    fn add_term(&mut self, multiplier: i128, shift: u32) {
        let bit_shift = shift % 64;
        let low = multiplier << bit_shift;
        let high = (multiplier >> 64) >> (64 - bit_shift);
        let addends = [i128::from(low as u64), i128::from((low >> 64) as u64), high];
        let mut carry = 0;
        for (index, limb) in self.0.iter_mut().skip(shift as usize / 64).enumerate() {
            if index >= addends.len() && carry == 0 {
                break;
            }
            carry += i128::from(*limb) + addends.get(index).unwrap_or(&0);
            *limb = carry as u64;
            carry >>= 64;
        }
    }

    /// Returns 1 or -1, and the magnitude.
    fn split_sign(&self) -> (i8, Self) {
        if self.0[LIMB_COUNT - 1] >> 63 == 0 {
            return (1, *self);
        }
        let mut magnitude = Self(self.0.map(|limb| !limb));
        magnitude.add_term(1, 0);
        (-1, magnitude)
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Sums `values` in parts of `part_length` that are merged through their states.
    fn sum_in_parts(values: &[f64], part_length: usize) -> f64 {
        let mut total = FloatSum::default();
        for part in values.chunks(part_length) {
            let mut sum = FloatSum::default();
            part.iter().for_each(|value| sum.add(*value));
            let mut state = Vec::new();
            sum.write_state(&mut state);
            total.merge_state(&mut &state[..]).unwrap();
        }
        total.round()
    }

    #[test]
    fn sums_are_correctly_rounded() {
        let half_ulp = f64::EPSILON / 2.0;
        for (values, expected) in [
            (vec![0.1; 10], 1.0),
            (vec![1e100, 1.0, -1e100], 1.0),
            (vec![1.0, half_ulp], 1.0),
            (vec![1.0, half_ulp, 5e-324], 1.0 + f64::EPSILON),
            (vec![-1.0, -half_ulp, -5e-324], -1.0 - f64::EPSILON),
            (vec![f64::MAX, f64::MAX, -f64::MAX], f64::MAX),
            (vec![-f64::MAX; 5000], f64::NEG_INFINITY),
            (vec![5e-324, 5e-324, f64::MIN_POSITIVE, -f64::MIN_POSITIVE], 1e-323),
            (vec![-0.0, -0.0], 0.0),
            (vec![f64::MAX, f64::INFINITY, 1.0], f64::INFINITY),
            (vec![f64::INFINITY, f64::NEG_INFINITY], f64::NAN),
            (vec![1.0, -f64::NAN], f64::NAN),
            ([vec![1.0], vec![6e10; 100_000]].concat(), 6e15 + 1.0),
        ] {
            for part_length in [1, 2, usize::MAX] {
                assert_eq!(sum_in_parts(&values, part_length).to_bits(), expected.to_bits(), "{values:?}");
            }
        }
    }

    #[test]
    fn terms_of_every_magnitude_cancel_in_any_order() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let generate_float = |random: &mut ChaCha8Rng| {
            Some(f64::from_bits(random.random())).filter(|value| value.is_finite()).unwrap_or(1.0)
        };
        for _ in 0..500 {
            let first = generate_float(&mut random);
            let second = first * random.random_range(-1.0..1.0);
            let mut values = vec![first, second];
            for _ in 0..50 {
                let value = generate_float(&mut random);
                values.extend([value, -value]);
            }
            values.shuffle(&mut random);
            // One IEEE addition is correctly rounded.
            assert_eq!(sum_in_parts(&values, random.random_range(1..200)), first + second);
        }
    }
}
