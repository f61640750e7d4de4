//! Arrays in transit. Unlike a chunk's encoder, this one searches for nothing: it takes a few vectorized passes, which
//! cost less than sending the bytes that they save. Nothing here is stored.
//!
//! ```text
//! array    = flags, validity bits if it has nulls, then booleans | integers | floats | decimals | strings | plain
//! plain    = 8 bytes for each number, 16 for each decimal, or 4 for each string's length and then the bytes
//! integers = a frame of reference for each `FRAME_ROWS` rows; null rows have values too
//! floats   = for each `FRAME_ROWS` rows: 0 and a frame of bit patterns, or 1 + decimal digits, patches and a frame
//! decimals = 0 and 16 bytes for each row, or 1 and integers
//! strings  = 0 and a list, or the length of a dictionary, its list, and integers that index it
//! list     = integers that are the lengths, then the bytes
//! ```

use std::borrow::Cow;
use std::convert::identity;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, BooleanArray, Decimal128Array};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer, OffsetBuffer};
use arrow::datatypes::{Decimal128Type, ToByteSlice};
use multiversion::multiversion;
use restow_types::{ColumnType, Result};

use super::Selection;
use super::bit_packing::MAX_SHIFTED_WIDTH;
use super::column_builder::{build_string_array, convert_to_strings};
use super::cursor::{Cursor, report_malformed, write_unsigned};
use super::frame::{Frame, FramePlan};
use super::patches::{PatchList, Patches};
use super::sequence::clamp_code;
use super::string_list::DecodedStrings;
use super::strings::{are_strings_utf8, build_string_dictionary};
use super::validity::fill_nulls;
use super::vector_loops::{collect_mapped, collect_zipped};
use crate::MAX_ZONE_DECODED_BYTES;
use crate::values::{Number, StringBuffers, get_column_type, match_column_type};

/// A frame's passes stay in the L1 cache, and its bounds are about those of one zone.
const FRAME_ROWS: usize = 512;
/// The decoder of a frame writes whole vectors.
const SPARE_ROWS: usize = 16;
const POWERS_OF_TEN: [f64; 11] = [1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10];
/// The sum of this and a float below 2^51 holds that float, rounded, in its low bits.
const ROUNDING_ADDEND: f64 = (3u64 << 51) as f64;
const MAX_SCALED_MAGNITUDE: f64 = (1u64 << 50) as f64;
const FLOAT_SAMPLE_SIZE: usize = 8;
const MIN_VALUES_PER_PATCH: usize = 8;
/// Bounds the time that is lost on strings that seldom repeat.
const MAX_DICTIONARY_ENTRIES: usize = 256;
const MIN_ROWS_PER_ENTRY: usize = 4;
const NULLS_FLAG: usize = 1;
const PLAIN_FLAG: usize = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WireEncoding {
    Packed,
    /// For a few rows, whose packing would take longer to load into the CPU's caches than their bytes take to send.
    Plain,
}

/// Appends `array`, which has the Arrow type of a [`ColumnType`]. The reader must know that type and the length.
pub fn write_wire_array(output: &mut Vec<u8>, array: &dyn Array, encoding: WireEncoding) -> Result<()> {
    let column_type = get_column_type(array)?;
    let nulls = array.nulls().filter(|nulls| nulls.null_count() > 0);
    let is_plain = encoding == WireEncoding::Plain;
    output.push((usize::from(nulls.is_some()) * NULLS_FLAG + usize::from(is_plain) * PLAIN_FLAG) as u8);
    nulls.inspect(|nulls| write_bits(output, nulls.inner()));
    if column_type == ColumnType::Boolean {
        write_bits(output, array.as_boolean().values());
        return Ok(());
    }
    if is_plain {
        write_plain_values(output, array, &column_type);
        return Ok(());
    }
    match_column_type!(column_type,
        T => write_numbers(output, &replace_nulls(&T::get_values(array), nulls)),
        decimal => write_decimals(output, &replace_nulls(array.as_primitive::<Decimal128Type>().values(), nulls)),
        bytes => write_strings(output, &StringBuffers::new(array)),
    );
    Ok(())
}

/// Removes the output of [`write_wire_array`] from the start of `input`, and validates and decodes it.
pub fn read_wire_array(input: &mut &[u8], column_type: &ColumnType, row_count: usize) -> Result<ArrayRef> {
    // Each frame has a header, which bounds what a false count can allocate.
    if row_count / FRAME_ROWS > input.len() {
        return Err(report_malformed(format_args!("{} bytes cannot hold {row_count} rows", input.len())));
    }
    let cursor = &mut Cursor(input);
    let flags = cursor.read_bounded("the flags of an array", NULLS_FLAG | PLAIN_FLAG)?;
    let is_plain = flags & PLAIN_FLAG != 0;
    let nulls =
        (flags & NULLS_FLAG != 0).then(|| read_bits(cursor, row_count)).transpose()?.map(NullBuffer::new);
    let array: ArrayRef = match column_type {
        ColumnType::Boolean => Arc::new(BooleanArray::new(read_bits(cursor, row_count)?, nulls)),
        _ => match_column_type!(column_type,
            T => {
                let convert = |bytes| T::from_stored(i64::from_le_bytes(bytes));
                let values =
                    if is_plain { read_plain_values(cursor, row_count, convert) } else { read_numbers(cursor, row_count) };
                T::build_array(values?, nulls, column_type)
            },
            decimal => {
                let values = match !is_plain && cursor.read_flag()? {
                    true => read_integers(cursor, row_count, i128::from)?,
                    false => read_plain_values(cursor, row_count, i128::from_le_bytes)?,
                };
                Arc::new(Decimal128Array::new(values.into(), nulls).with_data_type(column_type.to_arrow()))
            },
            bytes => match is_plain {
                true => {
                    let lengths = read_plain_values(cursor, row_count, u32::from_le_bytes)?;
                    build_listed_strings(read_string_bytes(cursor, &lengths)?, nulls, column_type)?
                }
                false => read_strings(cursor, row_count, nulls, column_type)?,
            },
        ),
    };
    *input = cursor.0;
    Ok(array)
}

fn write_plain_values(output: &mut Vec<u8>, array: &dyn Array, column_type: &ColumnType) {
    match_column_type!(column_type,
        T => T::get_values(array).iter().for_each(|value| output.extend(value.to_stored().to_le_bytes())),
        decimal => output.extend_from_slice(array.as_primitive::<Decimal128Type>().values().to_byte_slice()),
        bytes => {
            let StringBuffers { offsets, bytes, .. } = StringBuffers::new(array);
            offsets.windows(2).for_each(|range| output.extend((range[1] - range[0]).to_le_bytes()));
            output.extend_from_slice(&bytes[offsets[0] as usize..offsets[array.len()] as usize]);
        },
    )
}

fn read_plain_values<T, const N: usize>(
    cursor: &mut Cursor,
    count: usize,
    convert: impl Fn([u8; N]) -> T,
) -> Result<Vec<T>> {
    Ok(cursor.read_bytes(count * N)?.as_chunks().0.iter().copied().map(convert).collect())
}

fn write_bits(output: &mut Vec<u8>, bits: &BooleanBuffer) {
    output.extend_from_slice(&bits.sliced()[..bits.len().div_ceil(8)]);
}

fn read_bits(cursor: &mut Cursor, count: usize) -> Result<BooleanBuffer> {
    Ok(BooleanBuffer::new(Buffer::from(cursor.read_bytes(count.div_ceil(8))?), 0, count))
}

/// The arbitrary value of a null row would widen its frame.
fn replace_nulls<'a, T: Copy>(values: &'a [T], nulls: Option<&NullBuffer>) -> Cow<'a, [T]> {
    nulls.map_or(values.into(), |nulls| fill_nulls(values, nulls).into())
}

/// Writes the frames of one array.
#[derive(Default)]
struct FrameWriter {
    /// The step of the last frame that had two values. Starting from it spares most frames the search for theirs.
    step: Option<u64>,
}

impl FrameWriter {
    fn write_frame(&mut self, output: &mut Vec<u8>, values: &[i64]) {
        let mut plan = FramePlan::with_max_step(values, self.step);
        if plan.width > 0 {
            self.step = Some(plan.step);
        }
        // Wider codes save less than their packing costs.
        if plan.width > MAX_SHIFTED_WIDTH {
            plan.width = 64;
        }
        plan.write_to(output);
    }
}

fn write_integers<T: Copy>(output: &mut Vec<u8>, values: &[T], convert: impl Fn(T) -> i64 + Copy) {
    let mut writer = FrameWriter::default();
    values.chunks(FRAME_ROWS).for_each(|values| writer.write_frame(output, &collect_mapped(values, convert)));
}

/// Calls `append_frame` with the values so far and the length of the next frame.
fn read_frames<T>(
    count: usize,
    mut append_frame: impl FnMut(&mut Vec<T>, usize) -> Result<()>,
) -> Result<Vec<T>> {
    let mut values = Vec::with_capacity(count + SPARE_ROWS);
    for start in (0..count).step_by(FRAME_ROWS) {
        append_frame(&mut values, FRAME_ROWS.min(count - start))?;
    }
    Ok(values)
}

fn read_integers<T: Copy>(
    cursor: &mut Cursor,
    count: usize,
    convert: impl Fn(i64) -> T + Copy,
) -> Result<Vec<T>> {
    read_frames(count, |values, length| {
        Frame::parse(cursor, length).map(|frame| frame.append_values(values, Selection::All, convert))
    })
}

fn write_numbers<T: Number>(output: &mut Vec<u8>, values: &[T]) {
    if !T::IS_FLOAT {
        return write_integers(output, values, T::to_stored);
    }
    let mut writer = FrameWriter::default();
    let mut digit_count = 0;
    for values in values.chunks(FRAME_ROWS) {
        match scale_floats(values, &mut digit_count) {
            Some((integers, patches)) => {
                output.push(1 + digit_count as u8);
                patches.write_to(output);
                writer.write_frame(output, &integers);
            }
            None => {
                output.push(0);
                writer.write_frame(output, &collect_mapped(values, T::to_stored));
            }
        }
    }
}

fn read_numbers<T: Number>(cursor: &mut Cursor, count: usize) -> Result<Vec<T>> {
    if !T::IS_FLOAT {
        return read_integers(cursor, count, T::from_stored);
    }
    read_frames(count, |values, length| {
        let Some(digit_count) = cursor.read_bounded("the float tag", POWERS_OF_TEN.len())?.checked_sub(1)
        else {
            return Frame::parse(cursor, length)
                .map(|it| it.append_values(values, Selection::All, T::from_stored));
        };
        let start = values.len();
        let power = POWERS_OF_TEN[digit_count];
        let patches = Patches::parse(cursor, length)?;
        Frame::parse(cursor, length)?
            .append_values(values, Selection::All, move |it| unscale_integer(it, power));
        patches.apply_patches(&mut values[start..], Selection::All, T::from_stored);
        Ok(())
    })
}

#[inline(always)]
fn scale_float<T: Number>(value: T, power: f64) -> i64 {
    (value.to_f64() * power + ROUNDING_ADDEND).to_bits().wrapping_sub(ROUNDING_ADDEND.to_bits()) as i64
}

/// A division rounds as a parser of the decimal does. So, unlike with a product, only the power must be found.
#[inline(always)]
fn unscale_integer<T: Number>(integer: i64, power: f64) -> T {
    T::from_f64(integer as f64 / power)
}

#[inline(always)]
fn is_scaled_exactly<T: Number>(value: T, power: f64) -> bool {
    // Within this range it equals the integer, which only AVX-512 can convert in vectors.
    let rounded = value.to_f64() * power + ROUNDING_ADDEND - ROUNDING_ADDEND;
    (rounded.abs() < MAX_SCALED_MAGNITUDE)
        & (T::from_f64(rounded / power).to_f64().to_bits() == value.to_f64().to_bits())
}

#[multiversion(targets("x86_64+avx512f+avx512bw+avx512dq+avx512vl", "x86_64+avx2"))]
fn count_inexact_floats<T: Number>(values: &[T], power: f64) -> usize {
    let mut count = 0usize;
    for value in values {
        count = count.wrapping_add(usize::from(!is_scaled_exactly(*value, power)));
    }
    count
}

/// Raises `digit_count` to what a sample of `values` needs, and returns them as integers with that many decimal digits,
/// and patches with the bit patterns of the others. Returns `None` if those are many.
fn scale_floats<T: Number>(values: &[T], digit_count: &mut usize) -> Option<(Vec<i64>, PatchList)> {
    let mut has_failed = false;
    for value in values.iter().step_by(values.len().div_ceil(FLOAT_SAMPLE_SIZE)) {
        match POWERS_OF_TEN[*digit_count..].iter().position(|power| is_scaled_exactly(*value, *power)) {
            Some(added_count) => *digit_count += added_count,
            None if has_failed => return None,
            None => has_failed = true,
        }
    }
    let power = POWERS_OF_TEN[*digit_count];
    let patch_count = count_inexact_floats(values, power);
    if patch_count * MIN_VALUES_PER_PATCH > values.len() {
        return None;
    }
    let mut integers = collect_mapped(values, move |value| scale_float(value, power));
    let mut patches = PatchList::default();
    if patch_count > 0 {
        let filler = integers[values.iter().position(|value| is_scaled_exactly(*value, power))?];
        for (index, value) in values.iter().enumerate().filter(|(_, it)| !is_scaled_exactly(**it, power)) {
            patches.add_patch(index, value.to_stored());
            integers[index] = filler;
        }
    }
    Some((integers, patches))
}

fn write_decimals(output: &mut Vec<u8>, values: &[i128]) {
    let are_short = values.iter().all(|value| i64::try_from(*value).is_ok());
    output.push(are_short.into());
    match are_short {
        true => write_integers(output, values, |value| value as i64),
        false => output.extend_from_slice(values.to_byte_slice()),
    }
}

fn write_strings(output: &mut Vec<u8>, strings: &StringBuffers) {
    let row_count = strings.offsets.len() - 1;
    let bytes = &strings.bytes[strings.offsets[0] as usize..strings.offsets[row_count] as usize];
    let max_entries = MAX_DICTIONARY_ENTRIES.min(row_count / MIN_ROWS_PER_ENTRY);
    let ranges = (0..row_count).map(|row| strings.get_range(row));
    if max_entries > 0
        && bytes.len() <= MAX_ZONE_DECODED_BYTES
        && let Some((entries, codes)) = build_string_dictionary(strings.bytes, ranges, max_entries)
    {
        write_unsigned(output, entries.len() as u64);
        write_integers(output, &entries, |entry| entry.len() as i64);
        entries.iter().for_each(|entry| output.extend_from_slice(entry));
        return write_integers(output, &codes, identity);
    }
    output.push(0);
    let lengths = collect_zipped(&strings.offsets[1..], strings.offsets, i32::wrapping_sub);
    write_integers(output, &lengths, i64::from);
    output.extend_from_slice(bytes);
}

fn read_string_list<'a>(cursor: &mut Cursor<'a>, count: usize) -> Result<(OffsetBuffer<i32>, &'a [u8])> {
    let lengths = read_integers(cursor, count, |length| length as u32)?;
    read_string_bytes(cursor, &lengths)
}

fn read_string_bytes<'a>(cursor: &mut Cursor<'a>, lengths: &[u32]) -> Result<(OffsetBuffer<i32>, &'a [u8])> {
    let offsets = OffsetBuffer::try_from_lengths(lengths.iter().map(|length| *length as usize))
        .map_err(|_| report_malformed("the strings exceed 2 GiB"))?;
    let bytes = cursor.read_bytes(offsets[lengths.len()] as usize)?;
    Ok((offsets, bytes))
}

fn build_listed_strings(
    (offsets, bytes): (OffsetBuffer<i32>, &[u8]),
    nulls: Option<NullBuffer>,
    column_type: &ColumnType,
) -> Result<ArrayRef> {
    let array = BinaryArray::try_new(offsets, bytes.to_vec().into(), nulls)?;
    Ok(if *column_type == ColumnType::String {
        Arc::new(convert_to_strings(array)?)
    } else {
        Arc::new(array)
    })
}

fn read_strings(
    cursor: &mut Cursor,
    row_count: usize,
    nulls: Option<NullBuffer>,
    column_type: &ColumnType,
) -> Result<ArrayRef> {
    let is_utf8 = *column_type == ColumnType::String;
    let entry_count = cursor.read_bounded("the dictionary size", MAX_DICTIONARY_ENTRIES)?;
    if entry_count == 0 {
        return build_listed_strings(read_string_list(cursor, row_count)?, nulls, column_type);
    }
    let (offsets, bytes) = read_string_list(cursor, entry_count)?;
    if is_utf8 && !are_strings_utf8(&offsets, bytes) {
        return Err(report_malformed("a string is not valid UTF-8"));
    }
    let codes = read_integers(cursor, row_count, move |code| clamp_code(code, entry_count))?;
    Ok(build_string_array(DecodedStrings::gather_strings(&offsets, bytes, &codes)?, nulls, column_type))
}

#[cfg(test)]
mod tests {
    use arrow::array::{Float32Array, Float64Array, Int8Array, Int64Array, StringArray, UInt64Array};

    use super::*;

    const ROW_COUNT: usize = 3 * FRAME_ROWS + 77;

    fn scramble_index(index: usize) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&index.to_le_bytes())
    }

    /// Returns the bits for each row. Arrow's equality compares the bits of floats.
    fn check_round_trip<A: Array + FromIterator<Option<T>> + 'static, T>(
        create_value: impl Fn(usize) -> T,
    ) -> usize {
        let mut size = 0;
        for null_period in [1, 2, 50, usize::MAX] {
            let create_row = |row| (row % null_period != null_period - 1).then(|| create_value(row));
            let array: A = (0..ROW_COUNT).map(create_row).collect();
            let ranges = [(9, 0), (3, 1), (5, 21), (13, FRAME_ROWS + 1), (0, ROW_COUNT)];
            let cases = [WireEncoding::Plain, WireEncoding::Packed].map(|it| ranges.map(|range| (it, range)));
            for (encoding, (start, length)) in cases.concat() {
                let slice = array.slice(start, length);
                let mut bytes = Vec::new();
                write_wire_array(&mut bytes, &slice, encoding).unwrap();
                let input = &mut &bytes[..];
                let decoded = read_wire_array(input, &get_column_type(&slice).unwrap(), length).unwrap();
                decoded.to_data().validate_full().unwrap();
                assert_eq!(&decoded, &slice);
                assert!(input.is_empty());
                size = bytes.len();
            }
        }
        size * 8 / ROW_COUNT
    }

    #[test]
    fn integers_take_the_bits_of_their_range_and_step() {
        let create_time = |row| 1_767_225_600_000_000 + (scramble_index(row) % (1 << 20)) as i64 * 1000;
        assert_eq!(check_round_trip::<Int64Array, _>(create_time), 20);
        // The step of one frame does not hold for the next.
        check_round_trip::<Int64Array, _>(|row| row as i64 * [1000, 0, 30, 7][row / FRAME_ROWS]);
        check_round_trip::<Int64Array, _>(|row| [i64::MIN, i64::MAX, 0][row % 3]);
        check_round_trip::<Int8Array, _>(|row| scramble_index(row) as i8);
        for shift in 0..64 {
            check_round_trip::<UInt64Array, _>(|row| scramble_index(row) >> shift);
        }
    }

    #[test]
    fn floats_keep_their_bits_and_short_decimals_are_packed() {
        let create_degrees = |row| (4_800_000 + scramble_index(row) % (1 << 17)) as f64 / 1e5;
        assert_eq!(check_round_trip::<Float64Array, _>(create_degrees), 17);
        assert_eq!(check_round_trip::<Float32Array, _>(|row| (scramble_index(row) % 1000) as f32 / 10.0), 10);
        let specials =
            [-0.0, f64::NAN, -f64::NAN, f64::INFINITY, f64::MAX, f64::MIN_POSITIVE, 0.1 + 0.2, -9e15];
        for period in [1, 3, 64, 101] {
            let create_value = |row: usize| {
                if row.is_multiple_of(period) { specials[row / period % 8] } else { create_degrees(row) }
            };
            assert!(check_round_trip::<Float64Array, _>(create_value) <= if period > 100 { 19 } else { 65 });
            check_round_trip::<Float32Array, _>(|row| create_value(row) as f32);
        }
        check_round_trip::<Float64Array, _>(|row| f64::from_bits(scramble_index(row)));
        check_round_trip::<Float32Array, _>(|row| f32::from_bits(scramble_index(row) as u32));
    }

    #[test]
    fn strings_that_repeat_are_sent_once() {
        let long_text = "é".repeat(40);
        for texts in [["at_depot", "", "in_transit", "é"], ["at_depot", "", &long_text, "é"]] {
            assert_eq!(check_round_trip::<StringArray, _>(|row| texts[scramble_index(row) as usize % 4]), 2);
        }
        check_round_trip::<StringArray, _>(|row| format!("é{}", scramble_index(row) >> (row % 64)));
        check_round_trip::<BinaryArray, _>(|row| vec![0xff; row % 300]);
    }

    #[test]
    fn booleans_and_decimals_survive_a_round_trip() {
        assert_eq!(check_round_trip::<BooleanArray, _>(|row| scramble_index(row) & 1 == 1), 1);
        assert_eq!(check_round_trip::<Decimal128Array, _>(|row| i128::from(scramble_index(row) as i16)), 16);
        check_round_trip::<Decimal128Array, _>(|row| i128::from(scramble_index(row) as i64) << (row % 40));
    }
}
