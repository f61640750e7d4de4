//! Frame of reference: `value = base + code * step`, in wrapping arithmetic. Width 0 stores a constant.

use std::ops::RangeInclusive;

use multiversion::multiversion;
use restow_types::Result;
use smallvec::SmallVec;

use super::Selection;
use super::bit_packing::{PackedCodes, get_bit_width, get_max_code, get_packed_size, write_codes};
use super::bitmask::{Bitmask, MAX_VECTORIZED_RANGES, find_overlapping_ranges};
use super::cursor::{Cursor, write_signed, write_unsigned};
use super::vector_loops::collect_mapped;
use crate::values::find_key_bounds;

/// Values reduced to codes, ready to be written.
pub(super) struct FramePlan {
    pub base: i64,
    pub step: u64,
    pub width: usize,
    pub codes: Vec<u64>,
}

impl FramePlan {
    pub fn new(values: &[i64]) -> Self {
        Self::with_max_step(values, None)
    }

    /// The step divides `max_step`, which is at least 1.
    pub fn with_max_step(values: &[i64], max_step: Option<u64>) -> Self {
        let (base, max) = find_key_bounds(values, |value| value).unwrap_or_default();
        let mut codes = collect_mapped(values, move |value| value.wrapping_sub(base) as u64);
        let span = max.wrapping_sub(base) as u64;
        let step = find_common_divisor(&codes, max_step.unwrap_or(span.max(1)));
        if step > 1 {
            let divisor = ExactDivisor::new(step);
            codes = collect_mapped(&codes, move |code| divisor.divide(code));
        }
        Self { base, step, width: get_bit_width(span / step), codes }
    }

    pub fn write_to(&self, output: &mut Vec<u8>) {
        write_signed(output, self.base.into());
        write_unsigned(output, self.step);
        write_codes(output, &self.codes, self.width);
    }
}

/// Timestamps often have a coarser resolution than their unit, which a common divisor removes.
fn find_common_divisor(mut codes: &[u64], mut divisor: u64) -> u64 {
    while divisor > 1 {
        let Some(index) = find_indivisible_code(codes, ExactDivisor::new(divisor), u64::MAX / divisor) else {
            break;
        };
        let mut remainder = codes[index] % divisor;
        while remainder != 0 {
            (divisor, remainder) = (remainder, divisor % remainder);
        }
        codes = &codes[index + 1..];
    }
    divisor
}

#[multiversion(targets("x86_64+avx512f+avx512bw+avx512dq+avx512vl", "x86_64+avx2"))]
fn find_indivisible_code(codes: &[u64], divisor: ExactDivisor, max_quotient: u64) -> Option<usize> {
    let mut start = 0;
    // A loop without an early exit vectorizes.
    for group in codes.as_chunks::<64>().0 {
        let mut greatest = 0;
        for code in group {
            greatest = divisor.divide(*code).max(greatest);
        }
        if greatest > max_quotient {
            break;
        }
        start += group.len();
    }
    (start..codes.len()).find(|index| divisor.divide(codes[*index]) > max_quotient)
}

/// Divides with one multiplication, by the inverse of the divisor's odd part modulo 2^64.
#[derive(Clone, Copy)]
struct ExactDivisor {
    inverse: u64,
    shift: u32,
}

impl ExactDivisor {
    /// `divisor` is at least 1.
    fn new(divisor: u64) -> Self {
        let shift = divisor.trailing_zeros();
        let odd = divisor >> shift;
        // An odd number is its own inverse in 3 bits, and each Newton step doubles the correct bits.
        let inverse =
            (0..5).fold(odd, |inverse, _| inverse.wrapping_mul(2u64.wrapping_sub(odd.wrapping_mul(inverse))));
        Self { inverse, shift }
    }

    /// Returns the quotient for a multiple of the divisor, and else a number above `u64::MAX / divisor`.
    #[inline(always)]
    fn divide(self, dividend: u64) -> u64 {
        dividend.wrapping_mul(self.inverse).rotate_right(self.shift)
    }
}

pub(super) trait KeyFunction: Fn(i64) -> i64 + Copy {}

impl<F: Fn(i64) -> i64 + Copy> KeyFunction for F {}

/// Relates stored integers to the order keys of their values.
pub(super) struct KeyMap<F, G> {
    pub get_key: F,
    /// The integers on which `get_key` never decreases.
    pub monotonic_domain: RangeInclusive<i64>,
    /// Inverts `get_key` approximately. It affects only speed.
    pub estimate_integer: G,
}

#[derive(Clone, Copy)]
pub(super) struct Frame<'a> {
    base: i64,
    step: u64,
    codes: PackedCodes<'a>,
}

impl<'a> Frame<'a> {
    #[inline(always)]
    pub fn parse(cursor: &mut Cursor<'a>, count: usize) -> Result<Self> {
        let base = cursor.read_signed()?;
        let step = cursor.read_unsigned()?;
        Ok(Self { base, step, codes: PackedCodes::parse(cursor, count)? })
    }

    pub fn get_count(&self) -> usize {
        self.codes.count
    }

    /// Returns true only if every value is zero.
    #[inline]
    pub fn is_zero(&self) -> bool {
        self.codes.width == 0 && self.base == 0
    }

    /// Returns the frame of the first `count` values, which exist.
    pub fn truncate(self, count: usize) -> Self {
        let bytes = &self.codes.bytes[..get_packed_size(count, self.codes.width)];
        Self { codes: PackedCodes { count, bytes, ..self.codes }, ..self }
    }

    #[inline(always)]
    fn decode_code(self, code: u64) -> i64 {
        self.base.wrapping_add(code.wrapping_mul(self.step) as i64)
    }

    /// Returns the value of the greatest code of this width, unless it wraps around.
    #[inline]
    fn get_max_value(self) -> Option<i64> {
        self.base.checked_add_unsigned(get_max_code(self.codes.width).checked_mul(self.step)?)
    }

    #[inline]
    pub fn get_value(&self, index: usize) -> i64 {
        self.decode_code(self.codes.get_code(index))
    }

    pub fn append_values<T: Copy>(
        &self,
        output: &mut Vec<T>,
        selection: Selection,
        convert: impl Fn(i64) -> T + Copy,
    ) {
        let frame = *self;
        let base = self.base;
        match self.codes.width {
            0 => output.resize(output.len() + selection.count_selected(self.codes.count), convert(base)),
            // Half the width of arithmetic is twice the lanes.
            1..=32
                if self
                    .get_max_value()
                    .is_some_and(|max| max <= i32::MAX.into() && base >= i32::MIN.into()) =>
            {
                let base = base as i32;
                let step = self.step as u32;
                let decode_code = move |code: u32| base.wrapping_add_unsigned(code.wrapping_mul(step));
                self.codes.append_mapped(output, selection, move |code| convert(decode_code(code).into()));
            }
            1..=32 => {
                self.codes.append_mapped(output, selection, move |code: u32| {
                    convert(frame.decode_code(code.into()))
                });
            }
            _ => self.codes.append_mapped(output, selection, move |code| convert(frame.decode_code(code))),
        }
    }

    /// Marks the values whose key is in `ranges`, by comparing codes.
    ///
    /// Returns `None` if a code of this width could wrap around or leave the monotonic domain, or if too many
    /// ranges overlap the frame.
    pub fn filter_codes(
        self,
        KeyMap { get_key, monotonic_domain, estimate_integer }: &KeyMap<impl KeyFunction, impl KeyFunction>,
        ranges: &[RangeInclusive<i64>],
    ) -> Option<Bitmask> {
        let max_code = get_max_code(self.codes.width);
        let max_value = self.get_max_value()?;
        if !monotonic_domain.contains(&self.base) || !monotonic_domain.contains(&max_value) {
            return None;
        }
        let min_key = get_key(self.base);
        let max_key = get_key(max_value);
        let ranges = find_overlapping_ranges(ranges, min_key, max_key);
        if ranges.len() > MAX_VECTORIZED_RANGES {
            return None;
        }
        let get_code_key = |code| get_key(self.decode_code(code));
        let estimate_code = |key: i64| {
            let integer = estimate_integer(key.max(min_key).min(max_key)).clamp(self.base, max_value);
            integer.abs_diff(self.base).checked_div(self.step).unwrap_or(0)
        };
        // Each range overlaps the keys of the frame, so both searches have a solution.
        let convert_range = |range: &RangeInclusive<i64>| {
            let (start, end) = (*range.start(), *range.end());
            let first = find_first_code(max_code, estimate_code(start), |code| get_code_key(code) >= start);
            let last = max_code
                - find_first_code(max_code, max_code - estimate_code(end), |code| {
                    get_code_key(max_code - code) <= end
                });
            Some((first, last.checked_sub(first)?))
        };
        let code_ranges: SmallVec<[(u64, u64); 2]> = ranges.iter().filter_map(convert_range).collect();
        Some(match code_ranges[..] {
            [] => Bitmask::new_unset(self.codes.count),
            [(0, span)] if span == max_code => Bitmask::new_filled(self.codes.count, true),
            _ => self.codes.filter_codes(&code_ranges),
        })
    }
}

/// Returns the least code that passes the monotonic `test`, which `max_code` passes. It is usually `estimate`, which
/// is at most `max_code`, or the next code.
#[inline]
fn find_first_code(max_code: u64, estimate: u64, test: impl Fn(u64) -> bool) -> u64 {
    if test(0) {
        return 0;
    }
    let code = if test(estimate) { estimate } else { max_code.min(estimate.saturating_add(1)) };
    if code > 0 && test(code) && !test(code - 1) {
        return code;
    }
    // `max_code` is all ones, so clearing bits from the top finds the least.
    (0..get_bit_width(max_code)).rev().fold(max_code, |code, bit| {
        let candidate = code ^ (1 << bit);
        std::hint::select_unpredictable(test(candidate), candidate, code)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn step_is_the_greatest_common_divisor() {
        for step in [1, 2, 3, 1000, 600_000_000, (1 << 58) + 1] {
            let plan = FramePlan::new(&[0, 30, 20, 15, 0, 6].map(|code| code * step - 7));
            assert_eq!((plan.base, plan.step, plan.codes), (-7, step as u64, vec![0, 30, 20, 15, 0, 6]));
        }
    }
}
