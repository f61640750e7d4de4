//! A frame of reference with patches for outliers, over the values or over their deltas.
//!
//! Deltas of width 0 with a patch at each change are a run-length encoding.

use std::convert::identity;
use std::ops::RangeInclusive;

use multiversion::multiversion;
use restow_types::Result;

use super::Selection;
use super::bit_packing::{PackedCodes, get_bit_width, get_max_code, get_packed_size};
use super::bitmask::{Bitmask, contains_key, filter_keys};
use super::cursor::{Cursor, write_signed};
use super::frame::{Frame, FramePlan, KeyFunction, KeyMap};
use super::patches::{PATCH_INDEX_BYTES, PatchList, Patches};
use super::runs::Runs;
use super::vector_loops::extend_mapped;

const SAMPLE_SIZE: usize = 64;
const DELTA_SAMPLE_SIZE: usize = 16;
/// About the size of a frame's base, step and width.
const FRAME_HEADER_BYTES: usize = 8;
/// Deltas lose random access and filters on codes, so they must be smaller by this factor.
const DELTA_GAIN: f64 = 1.25;
/// Patches are applied one at a time, so they must be smaller by this factor.
const PATCH_GAIN: f64 = 1.1;
/// For a selection this sparse, deltas are summed only up to its last row.
const MIN_ROWS_PER_SPARSE_VALUE: usize = 16;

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
        if direct.get_size() <= 2 * FRAME_HEADER_BYTES || values.len() < 2 || !direct.may_gain_from_deltas() {
            return direct;
        }
        // The first delta repeats the second, so that it does not widen the frame.
        let mut deltas = Vec::with_capacity(values.len());
        deltas.push(values[1].wrapping_sub(values[0]));
        deltas.extend(values[1..].iter().zip(values).map(|(value, previous)| value.wrapping_sub(*previous)));
        let delta = Self::from_frame(Some(values[0].wrapping_sub(deltas[0])), FramePlan::new(&deltas));
        if delta.get_size() as f64 * DELTA_GAIN < direct.get_size() as f64 { delta } else { direct }
    }

    /// Returns false if even the middle half of a sample of the deltas is too wide.
    fn may_gain_from_deltas(&self) -> bool {
        let codes = &self.frame.codes;
        if codes.len() < SAMPLE_SIZE {
            return true;
        }
        let stride = (codes.len() - 1) / DELTA_SAMPLE_SIZE;
        let mut deltas: [i64; DELTA_SAMPLE_SIZE] = std::array::from_fn(|index| {
            let position = index * stride + index * index * 7 % stride;
            codes[position + 1].wrapping_sub(codes[position]) as i64
        });
        deltas.sort_unstable();
        let spans = deltas.windows(DELTA_SAMPLE_SIZE / 2).map(|it| it[it.len() - 1].abs_diff(it[0]));
        let width = get_bit_width(spans.min().unwrap_or(0));
        get_packed_size(codes.len(), width) as f64 * DELTA_GAIN < self.get_size() as f64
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
            write_signed(output, origin.into());
        }
        let mut patches = PatchList::default();
        if window.width < frame.width {
            let base = frame.base;
            let step = frame.step;
            let max_code = get_max_code(window.width);
            let decode_code = |code: u64| base.wrapping_add(code.wrapping_mul(step) as i64);
            for (index, code) in frame.codes.iter_mut().enumerate() {
                if code.wrapping_sub(window.first) > max_code {
                    patches.add_patch(index, decode_code(*code));
                    *code = window.first;
                }
                *code = code.wrapping_sub(window.first);
            }
            frame.base = decode_code(window.first);
            frame.width = window.width;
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

    let mut best = full;
    let mut previous_width = frame.width;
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
    #[inline(always)]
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
        let mut values = Vec::new();
        self.append_values(&mut values, selection, convert);
        values
    }

    pub fn append_values<T: Copy>(
        &self,
        output: &mut Vec<T>,
        selection: Selection,
        convert: impl Fn(i64) -> T + Copy,
    ) {
        if self.delta_origin.is_none() {
            return self.append_frame(output, selection, convert);
        }
        if let Some(runs) = self.find_runs() {
            return runs.append_values(output, selection, convert);
        }
        match selection {
            Selection::All => extend_mapped(output, &self.decode_integers(), convert),
            Selection::Mask(mask) if mask.count_set_bits() * MIN_ROWS_PER_SPARSE_VALUE <= mask.length => {
                let values = self.truncate(mask.find_end()).decode_integers();
                mask.for_each_set_bit(|index| output.push(convert(values[index])));
            }
            _ => PackedCodes::from_integers(&self.decode_integers()).append_mapped(
                output,
                selection,
                move |value: u64| convert(value as i64),
            ),
        }
    }

    fn find_runs(&self) -> Option<Runs<'a>> {
        Runs::from_deltas(self.delta_origin.filter(|_| self.frame.is_zero())?, self.patches, self.get_count())
    }

    /// Returns the first `count` values, which exist.
    fn truncate(self, count: usize) -> Self {
        Self { frame: self.frame.truncate(count), patches: self.patches.truncate(count), ..self }
    }

    fn append_frame<T: Copy>(
        &self,
        output: &mut Vec<T>,
        selection: Selection,
        convert: impl Fn(i64) -> T + Copy,
    ) {
        let start = output.len();
        self.frame.append_values(output, selection, convert);
        self.patches.apply_patches(&mut output[start..], selection, convert);
    }

    fn decode_integers(&self) -> Vec<i64> {
        let mut values = Vec::new();
        self.append_frame(&mut values, Selection::All, identity);
        if let Some(origin) = self.delta_origin {
            accumulate_deltas(&mut values, origin);
        }
        values
    }

    /// Marks the values whose key is in `ranges`.
    pub fn filter_values(
        &self,
        keys: &KeyMap<impl KeyFunction, impl KeyFunction>,
        ranges: &[RangeInclusive<i64>],
    ) -> Bitmask {
        if self.delta_origin.is_none()
            && let Some(mut mask) = self.frame.filter_codes(keys, ranges)
        {
            self.patches.for_each_patch(|index, value| {
                mask.set_bit(index, contains_key(ranges, (keys.get_key)(value)))
            });
            return mask;
        }
        match self.find_runs() {
            Some(runs) => runs.filter_values(keys.get_key, ranges),
            None => filter_keys(&self.decode_integers(), keys.get_key, ranges),
        }
    }

    /// Decodes the sequence as indexes into a dictionary of `entry_count` entries, at least one.
    ///
    /// Clamping gives every byte string one meaning, without a check that a partial decode would miss.
    pub fn decode_codes(&self, selection: Selection, entry_count: usize) -> Vec<u16> {
        self.decode_values(selection, move |code| clamp_code(code, entry_count))
    }
}

#[inline(always)]
pub(super) fn clamp_code(code: i64, entry_count: usize) -> u16 {
    (code as u16).min((entry_count - 1) as u16)
}

/// Replaces deltas by their running sum.
fn accumulate_deltas(values: &mut [i64], mut sum: i64) {
    #[cfg(target_arch = "x86_64")]
    let values = {
        let (vectors, tail) = values.as_chunks_mut();
        if super::x86_kernels::accumulate_deltas(vectors, sum) {
            sum = vectors.last().map_or(sum, |vector| vector[7]);
            tail
        } else {
            values
        }
    };
    for value in values {
        sum = sum.wrapping_add(*value);
        *value = sum;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn scramble_index(index: usize) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&index.to_le_bytes())
    }

    /// Returns whether the sequence is read as runs.
    fn check_selections_and_filters(values: &[i64]) -> bool {
        let mut bytes = Vec::new();
        SequencePlan::new(values).write_to(&mut bytes);
        let sequence = Sequence::parse(&mut Cursor(&bytes), values.len()).unwrap();
        assert_eq!(sequence.decode_values(Selection::All, identity), values);
        let rows = Vec::from_iter(0..values.len());
        let last_row = values.len() - 1;
        let mut masks = Vec::from_iter(
            [1, 2, 7, 40, 300]
                .map(|period| Bitmask::from_values(&rows, |row| scramble_index(row).is_multiple_of(period))),
        );
        masks.extend(
            [0, 63, 64, last_row, usize::MAX].map(|only| Bitmask::from_values(&rows, |row| row == only)),
        );
        for mask in &masks {
            let expected = mask.map_set_bits(|row| values[row]);
            let mut appended = vec![-1];
            sequence.append_values(&mut appended, Selection::Mask(mask), identity);
            assert_eq!(appended[1..], expected);
            let mut indexes = mask.map_set_bits(|row| row as u32);
            indexes.reverse();
            let reversed = sequence.decode_values(Selection::Indexes(&indexes), identity);
            assert!(reversed.iter().rev().eq(&expected));
        }
        let keys =
            KeyMap { get_key: identity, monotonic_domain: i64::MIN..=i64::MAX, estimate_integer: identity };
        for value in [values[0], values[last_row / 2], values[last_row]] {
            for range in [value..=value, i64::MIN..=value, value..=i64::MAX] {
                let expected = Bitmask::from_values(values, |value| range.contains(&value));
                assert_eq!(sequence.filter_values(&keys, &[range]), expected);
            }
        }
        sequence.find_runs().is_some()
    }

    #[test]
    fn runs_deltas_and_patches_give_the_values_of_any_selection_or_filter() {
        for row_count in [128, 1000, 1024, 4099] {
            for run_length in [1, 3, 20, 64, 100] {
                // With the offset, the first run has one row.
                for offset in [0, run_length - 1] {
                    let get_run = |row: usize| (row + offset) / run_length;
                    let check = |create_value: &dyn Fn(usize) -> i64| {
                        check_selections_and_filters(&Vec::from_iter((0..row_count).map(create_value)))
                    };
                    let is_read_as_runs = check(&|row| scramble_index(get_run(row)) as i64);
                    assert_eq!(is_read_as_runs, run_length >= 20, "{row_count} rows in runs of {run_length}");
                    check(&|row| {
                        (scramble_index(get_run(row)) >> 30) as i64 + (row * row % 7 + 9 * row) as i64
                    });
                    check(&|row| (scramble_index(row) >> if row % run_length == 0 { 20 } else { 58 }) as i64);
                }
            }
        }
    }
}
