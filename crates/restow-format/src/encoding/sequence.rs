//! A frame of reference with patches for outliers, over the values or over their deltas.
//!
//! Deltas of width 0 with a patch at each change are a run-length encoding.

use std::convert::identity;
use std::ops::RangeInclusive;

use multiversion::multiversion;
use restow_types::Result;

use super::Selection;
use super::bit_packing::{get_bit_width, get_max_code, get_packed_size};
use super::bitmask::{Bitmask, contains_key, filter_keys};
use super::cursor::{Cursor, write_signed};
use super::frame::{Frame, FramePlan};
use super::patches::{PATCH_INDEX_BYTES, PatchList, Patches};
use super::vector_loops::collect_mapped;

const SAMPLE_SIZE: usize = 64;
/// About the size of a frame's base, step and width.
const FRAME_HEADER_BYTES: usize = 8;
/// Deltas lose random access and filters on codes, so they must be smaller by this factor.
const DELTA_GAIN: f64 = 1.25;
/// Patches are applied one at a time, so they must be smaller by this factor.
const PATCH_GAIN: f64 = 1.1;
/// Reading one value costs about as much as unpacking this many in bulk.
const RANDOM_ACCESS_COST: usize = 48;
/// Summing the deltas up to one more index costs about as much as the running sum of this many.
const RANDOM_SUM_COST: usize = 16;

/// The codes from `first` that fit in `width` bits. The others become patches.
#[derive(Clone, Copy)]
struct Window {
    first: u64,
    width: usize,
    size: usize,
}

pub(super) struct SequencePlan {
    /// The value before the first delta, if the frame holds deltas.
    delta_origin: Option<i64>,
    frame: FramePlan,
    window: Window,
}

impl SequencePlan {
    pub fn new(values: &[i64]) -> Self {
        let direct = Self::from_frame(None, FramePlan::new(values));
        if direct.get_size() <= 2 * FRAME_HEADER_BYTES || values.len() < 2 {
            return direct;
        }
        // The first delta repeats the second, so that it does not widen the frame.
        let mut deltas = Vec::with_capacity(values.len());
        deltas.push(values[1].wrapping_sub(values[0]));
        deltas.extend(values[1..].iter().zip(values).map(|(value, previous)| value.wrapping_sub(*previous)));
        let delta = Self::from_frame(Some(values[0].wrapping_sub(deltas[0])), FramePlan::new(&deltas));
        if delta.get_size() as f64 * DELTA_GAIN < direct.get_size() as f64 { delta } else { direct }
    }

    fn from_frame(delta_origin: Option<i64>, frame: FramePlan) -> Self {
        Self { delta_origin, window: choose_window(&frame), frame }
    }

    /// Returns an estimate in bytes.
    pub fn get_size(&self) -> usize {
        FRAME_HEADER_BYTES + self.window.size
    }

    pub fn write_to(self, output: &mut Vec<u8>) {
        let Self { delta_origin, mut frame, window } = self;
        output.push(delta_origin.is_some().into());
        if let Some(origin) = delta_origin {
            write_signed(output, origin);
        }
        let mut patches = PatchList::default();
        if window.width < frame.width {
            let (base, step, max_code) = (frame.base, frame.step, get_max_code(window.width));
            let decode_code = |code: u64| base.wrapping_add(code.wrapping_mul(step) as i64);
            for (index, code) in frame.codes.iter_mut().enumerate() {
                if code.wrapping_sub(window.first) > max_code {
                    patches.add_patch(index, decode_code(*code));
                    *code = window.first;
                }
                *code = code.wrapping_sub(window.first);
            }
            (frame.base, frame.width) = (decode_code(window.first), window.width);
        }
        frame.write_to(output);
        patches.write_to(output);
    }
}

/// Proposes windows that leave out a growing share of a sample, and counts their patches exactly.
fn choose_window(frame: &FramePlan) -> Window {
    let count = frame.codes.len();
    let full = Window { first: 0, width: frame.width, size: get_packed_size(count, frame.width) };
    if count < SAMPLE_SIZE || frame.width == 0 {
        return full;
    }
    // The varying offset keeps the sample from aliasing with periodic data.
    let stride = count / SAMPLE_SIZE;
    let mut sample: [u64; SAMPLE_SIZE] =
        std::array::from_fn(|index| frame.codes[index * count / SAMPLE_SIZE + index * index * 7 % stride]);
    sample.sort_unstable();

    let (mut best, mut previous_width) = (full, frame.width);
    for excluded in [0, 1, 2, 4, 8, 16, 32] {
        let spans =
            sample.windows(SAMPLE_SIZE - excluded).map(|codes| (codes[codes.len() - 1] - codes[0], codes[0]));
        let Some((span, least)) = spans.min() else { continue };
        let width = get_bit_width(span);
        if width >= previous_width {
            continue;
        }
        previous_width = width;
        let first = least.saturating_sub((get_max_code(width) - span) / 2);
        let patch_count = count_outliers(&frame.codes, first, get_max_code(width));
        let size = get_packed_size(count, width)
            + FRAME_HEADER_BYTES
            + get_packed_size(patch_count, 8 * PATCH_INDEX_BYTES + frame.width);
        if size as f64 * PATCH_GAIN < best.size as f64 {
            best = Window { first, width, size };
        }
    }
    best
}

#[multiversion(targets = "simd")]
fn count_outliers(codes: &[u64], first: u64, max_code: u64) -> usize {
    let mut count = 0usize;
    for code in codes {
        count = count.wrapping_add(usize::from(code.wrapping_sub(first) > max_code));
    }
    count
}

#[derive(Clone, Copy)]
pub(super) struct Sequence<'a> {
    delta_origin: Option<i64>,
    frame: Frame<'a>,
    patches: Patches<'a>,
}

impl<'a> Sequence<'a> {
    pub fn parse(cursor: &mut Cursor<'a>, count: usize) -> Result<Self> {
        let delta_origin = if cursor.read_flag()? { Some(cursor.read_signed()?) } else { None };
        Ok(Self {
            delta_origin,
            frame: Frame::parse(cursor, count)?,
            patches: Patches::parse(cursor, count)?,
        })
    }

    pub fn get_count(&self) -> usize {
        self.frame.get_count()
    }

    pub fn decode_values<T: Copy>(&self, selection: Selection, convert: impl Fn(i64) -> T + Copy) -> Vec<T> {
        match selection {
            Selection::All if self.delta_origin.is_none() => self.decode_frame(convert),
            Selection::All => collect_mapped(&self.decode_integers(), convert),
            Selection::Indexes(indexes) => collect_mapped(&self.select_integers(indexes), convert),
        }
    }

    fn decode_frame<T: Copy>(&self, convert: impl Fn(i64) -> T + Copy) -> Vec<T> {
        let mut values = self.frame.decode_all(convert);
        self.patches.apply_patches(&mut values, Selection::All, convert);
        values
    }

    fn decode_integers(&self) -> Vec<i64> {
        let mut values = self.decode_frame(identity);
        if let Some(origin) = self.delta_origin {
            accumulate_deltas(&mut values, origin);
        }
        values
    }

    fn select_integers(&self, indexes: &[u32]) -> Vec<i64> {
        let cost = if self.delta_origin.is_some() { RANDOM_SUM_COST } else { RANDOM_ACCESS_COST };
        let is_sparse = indexes.len() * cost <= self.get_count();
        match self.delta_origin {
            None if is_sparse || indexes.is_sorted() => {
                let mut values = if is_sparse {
                    indexes.iter().map(|index| self.frame.get_value(*index as usize)).collect()
                } else {
                    self.frame.select_sorted(indexes)
                };
                self.patches.apply_patches(&mut values, Selection::Indexes(indexes), identity);
                values
            }
            Some(origin) if is_sparse && indexes.is_sorted() => {
                sum_deltas(&self.decode_frame(identity), origin, indexes)
            }
            _ => {
                let values = self.decode_integers();
                indexes.iter().map(|index| values[*index as usize]).collect()
            }
        }
    }

    /// Marks the values whose key is in `ranges`. `get_key` is non-decreasing on `monotonic_domain`.
    pub fn filter_values(
        &self,
        get_key: impl Fn(i64) -> i64 + Copy,
        monotonic_domain: &RangeInclusive<i64>,
        ranges: &[RangeInclusive<i64>],
    ) -> Bitmask {
        if self.delta_origin.is_none()
            && let Some(mut mask) = self.frame.filter_codes(get_key, monotonic_domain, ranges)
        {
            self.patches
                .for_each_patch(|index, value| mask.set_bit(index, contains_key(ranges, get_key(value))));
            return mask;
        }
        filter_keys(&self.decode_integers(), get_key, ranges)
    }

    /// Decodes the sequence as indexes into a dictionary of `entry_count` entries, at least one.
    ///
    /// Clamping gives every byte string one meaning, without a check that a partial decode would miss.
    pub fn decode_codes(&self, selection: Selection, entry_count: usize) -> Vec<u16> {
        let last_code = (entry_count - 1) as u16;
        self.decode_values(selection, move |code| (code as u16).min(last_code))
    }
}

/// Replaces deltas by their running sum.
fn accumulate_deltas(values: &mut [i64], mut sum: i64) {
    let (quads, tail) = values.as_chunks_mut::<4>();
    // Only one addition in four depends on the previous iteration.
    for quad in quads {
        let two = quad[0].wrapping_add(quad[1]);
        let three = two.wrapping_add(quad[2]);
        *quad = [quad[0], two, three, three.wrapping_add(quad[3])].map(|partial| sum.wrapping_add(partial));
        sum = quad[3];
    }
    for value in tail {
        sum = sum.wrapping_add(*value);
        *value = sum;
    }
}

/// Returns the running sum at each of the sorted `indexes`. Unlike the whole running sum, this vectorizes.
#[multiversion(targets = "simd")]
fn sum_deltas(deltas: &[i64], origin: i64, indexes: &[u32]) -> Vec<i64> {
    let (mut sums, mut sum, mut start) = (Vec::with_capacity(indexes.len()), origin, 0);
    for index in indexes {
        let end = *index as usize + 1;
        for delta in &deltas[start..end] {
            sum = sum.wrapping_add(*delta);
        }
        sums.push(sum);
        start = end;
    }
    sums
}
