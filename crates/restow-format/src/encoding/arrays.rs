//! Binary values that are the stored form of arrays, as their lengths and chunks of their elements.
//!
//! ```text
//! arrays = the index of the element type, a sequence of lengths, and the size and the bytes of each chunk of elements
//! ```
//!
//! Blocks do not know logical types, so the element type is the one that restores the values in the fewest bytes.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BinaryArray, DictionaryArray, ListArray, UInt32Array, make_array,
};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::compute::{concat, filter, take};
use arrow::datatypes::{DataType, Field, ToByteSlice};
use restow_nested::{decode_arrays, encode_arrays};
use restow_types::{ColumnType, Result};

use super::bit_packing::PackedCodes;
use super::cursor::{Cursor, report_malformed, write_unsigned};
use super::sequence::{Sequence, SequencePlan};
use super::string_list::{DecodedStrings, check_decoded_size};
use super::validity::Validity;
use super::vector_loops::{collect_mapped, extend_mapped, sum_lengths};
use super::{Bitmask, ChunkEncoder, ChunkView, ColumnBuilder, DictionaryChunk, Selection};
use crate::values::{compute_lengths, get_slot_size, locate_elements, mark_located_elements};
use crate::{ArrayPart, MAX_ZONE_DECODED_BYTES, MAX_ZONE_ROWS};

/// None is `Binary`, so a chunk of elements never holds arrays.
static ELEMENT_TYPES: [ColumnType; 7] = [
    ColumnType::String,
    ColumnType::Int64,
    ColumnType::Float64,
    ColumnType::Int32,
    ColumnType::Float32,
    ColumnType::Int16,
    ColumnType::Decimal { precision: 38, scale: 0 },
];
/// That of each chunk but the last.
const CHUNK_ELEMENT_COUNT: usize = MAX_ZONE_ROWS;
/// If at most this share of the rows is selected, only their strings are decoded, and not the dictionaries.
const SPARSE_ROW_DIVISOR: usize = 16;
/// The element type is chosen by the first values of about this size.
const SAMPLE_BYTES: i32 = 8 << 10;

/// Encodes the chunks of one column.
#[derive(Default)]
pub(super) struct ArrayEncoder {
    /// That of the last chunk.
    type_index: Option<usize>,
    elements: Option<Box<ChunkEncoder>>,
}

impl ArrayEncoder {
    /// Returns `None` unless `values` are binary, and those that are not null are arrays of one type.
    pub fn encode_values(&mut self, values: &dyn Array) -> Option<Vec<u8>> {
        values.as_binary_opt::<i32>()?;
        let values = filter(values, &arrow::compute::is_not_null(values).ok()?).ok()?;
        let values = values.as_binary::<i32>();
        self.type_index.and_then(|index| self.encode_as(values, index)).or_else(|| {
            self.type_index = choose_element_type(values);
            self.encode_as(values, self.type_index?)
        })
    }

    fn encode_as(&mut self, values: &BinaryArray, type_index: usize) -> Option<Vec<u8>> {
        let element_type = &ELEMENT_TYPES[type_index];
        let lists = decode_arrays(values, &element_type.to_arrow()).ok()?;
        let elements = lists.values();
        // The decoder accepts spellings that the encoder would not restore.
        if elements.len() > get_max_element_count(element_type) || encode_arrays(&lists).ok()? != *values {
            return None;
        }
        let mut output = vec![type_index as u8];
        let lengths = Vec::from_iter(lists.offsets().lengths().map(|length| length as i64));
        SequencePlan::new(&lengths).write_to(&mut output);
        for start in (0..elements.len()).step_by(CHUNK_ELEMENT_COUNT) {
            let mut chunk = Vec::new();
            let slice = elements.slice(start, CHUNK_ELEMENT_COUNT.min(elements.len() - start));
            self.elements.get_or_insert_default().write_chunk(&mut chunk, element_type, &slice);
            write_unsigned(&mut output, chunk.len() as u64);
            output.extend(chunk);
        }
        Some(output)
    }
}

fn choose_element_type(values: &BinaryArray) -> Option<usize> {
    let offsets = values.value_offsets();
    let row_count = offsets.partition_point(|offset| offset - offsets[0] < SAMPLE_BYTES);
    let sample = values.slice(0, row_count.min(values.len()));
    let measure_type = |index| Some((ArrayEncoder::default().encode_as(&sample, index)?.len(), index));
    (0..ELEMENT_TYPES.len()).filter_map(measure_type).min().map(|(_, index)| index)
}

fn get_max_element_count(element_type: &ColumnType) -> usize {
    MAX_ZONE_DECODED_BYTES / get_slot_size(element_type)
}

pub(super) struct Arrays<'a> {
    element_type: &'static ColumnType,
    lengths: Vec<u32>,
    chunks: Vec<ChunkView<'a>>,
}

impl<'a> Arrays<'a> {
    /// Parses the rest of a chunk.
    pub fn parse(mut cursor: Cursor<'a>, count: usize) -> Result<Self> {
        let element_type =
            &ELEMENT_TYPES[cursor.read_bounded("the element type", ELEMENT_TYPES.len() - 1)?];
        let lengths =
            Sequence::parse(&mut cursor, count)?.decode_values(Selection::All, |length| length as u32);
        let element_count = sum_lengths(&lengths) as usize;
        if element_count > get_max_element_count(element_type) {
            return Err(report_malformed(format_args!("arrays have {element_count} elements")));
        }
        let parse_chunk = |start: usize| {
            let size = cursor.read_bounded("the size of the elements", cursor.0.len())?;
            let row_count = CHUNK_ELEMENT_COUNT.min(element_count - start) as u16;
            Ok(ChunkView::from_encoded(element_type, row_count, cursor.read_bytes(size)?))
        };
        let chunks =
            (0..element_count).step_by(CHUNK_ELEMENT_COUNT).map(parse_chunk).collect::<Result<_>>()?;
        cursor.check_end()?;
        Ok(Self { element_type, lengths, chunks })
    }

    /// Returns the offsets of the selected arrays, and their elements.
    fn decode_elements(&self, mask: Option<&Bitmask>) -> Result<(Vec<i32>, ArrayRef)> {
        let offsets = compute_offsets(&self.lengths);
        let Some(mask) = mask else {
            let mut builder = ColumnBuilder::new(self.element_type);
            builder.reserve_rows(offsets[self.lengths.len()] as usize);
            for chunk in &self.chunks {
                builder.append_selection(*chunk, Selection::All)?;
                check_decoded_size(builder.get_byte_count() / 2)?;
            }
            return Ok((offsets, builder.take_array()));
        };
        let rows = mask.map_set_bits(|row| row);
        let mut indexes = Vec::new();
        rows.iter().for_each(|row| indexes.extend(offsets[*row] as u32..offsets[row + 1] as u32));
        Ok((
            compute_offsets(&collect_mapped(&rows, |row| self.lengths[row])),
            self.gather_elements(&indexes)?,
        ))
    }

    /// Decodes only the elements at `indexes`, which are sorted.
    fn gather_elements(&self, indexes: &[u32]) -> Result<ArrayRef> {
        let mut builder = ColumnBuilder::new(self.element_type);
        builder.reserve_rows(indexes.len());
        let mut remaining = indexes;
        while let Some(first) = remaining.first() {
            let chunk_index = *first as usize / CHUNK_ELEMENT_COUNT;
            let start = (chunk_index * CHUNK_ELEMENT_COUNT) as u32;
            let count = remaining.partition_point(|index| index - start < CHUNK_ELEMENT_COUNT as u32);
            let chunk_indexes = collect_mapped(&remaining[..count], move |index| index - start);
            builder.append_selection(self.chunks[chunk_index], Selection::Indexes(&chunk_indexes))?;
            check_decoded_size(builder.get_byte_count() / 2)?;
            remaining = &remaining[count..];
        }
        Ok(builder.take_array())
    }

    /// Like [`Self::decode_elements`], as codes into a dictionary. Returns `None` unless the first chunk has one.
    fn decode_codes(&self, mask: Option<&Bitmask>) -> Result<Option<(Vec<i32>, ArrayRef)>> {
        if self.chunks.is_empty()
            || mask.is_some_and(|it| it.count_set_bits() <= it.length / SPARSE_ROW_DIVISOR)
        {
            return Ok(None);
        }
        let mut offsets = compute_offsets(&self.lengths);
        let mut dictionaries: Vec<ArrayRef> = Vec::new();
        let mut codes = Vec::with_capacity(offsets[self.lengths.len()] as usize);
        let (mut entry_count, mut entry_bytes) = (0, 0);
        for chunk in &self.chunks {
            let values = match chunk.decode_dictionary(None)? {
                Some(DictionaryChunk { codes: chunk_codes, values }) => {
                    let null_code = values.len() as u16;
                    let convert_code =
                        move |code| if code == null_code { u32::MAX } else { entry_count + u32::from(code) };
                    extend_mapped(&mut codes, &chunk_codes, convert_code);
                    values
                }
                None if dictionaries.is_empty() => return Ok(None),
                // The last chunk can be too short for a dictionary.
                None => {
                    let values = chunk.decode_all()?;
                    let get_code =
                        |row| if values.is_null(row) { u32::MAX } else { entry_count + row as u32 };
                    codes.extend((0..values.len()).map(get_code));
                    values
                }
            };
            entry_count += values.len() as u32;
            entry_bytes += values.as_string::<i32>().value_data().len();
            check_decoded_size(entry_bytes)?;
            dictionaries.push(values);
        }
        if let Some(mask) = mask {
            let rows = mask.map_set_bits(|row| row);
            let mut selected = Vec::with_capacity(codes.len());
            for run in rows.chunk_by(|left, right| left + 1 == *right) {
                selected.extend_from_slice(
                    &codes[offsets[run[0]] as usize..offsets[run[run.len() - 1] + 1] as usize],
                );
            }
            codes = selected;
            offsets = compute_offsets(&collect_mapped(&rows, |row| self.lengths[row]));
        }
        let nulls = Validity::from_mask(Bitmask::from_values(&codes, |code| code != u32::MAX)).mask;
        if nulls.is_some() {
            codes = collect_mapped(&codes, move |code| code.min(entry_count - 1));
        }
        let keys = UInt32Array::new(codes.into(), nulls.map(|mask| mask.into_buffer().into()));
        let entries = concat(&Vec::from_iter(dictionaries.iter().map(AsRef::as_ref)))?;
        // SAFETY: `decode_dictionary` clamps each code to its dictionary, and the codes of nulls are clamped above.
        Ok(Some((offsets, Arc::new(unsafe { DictionaryArray::new_unchecked(keys, entries) }))))
    }

    pub fn decode_strings(&self, selection: Selection) -> Result<DecodedStrings> {
        let mask = match selection {
            Selection::All => None,
            Selection::Mask(mask) => Some(mask),
            Selection::Indexes(indexes) => {
                let mut mask = Bitmask::new_unset(self.lengths.len());
                indexes.iter().for_each(|index| mask.set_bit(*index as usize, true));
                let strings = self.decode_strings(Selection::Mask(&mask))?;
                let mut ranks = vec![0; self.lengths.len()];
                (0..).zip(mask.map_set_bits(|index| index)).for_each(|(rank, index)| ranks[index] = rank);
                let ranks = collect_mapped(indexes, |index| ranks[index as usize]);
                return DecodedStrings::gather_strings(&strings.offsets, &strings.bytes, &ranks);
            }
        };
        let (offsets, elements) = self.decode_elements(mask)?;
        let (offsets, bytes, _) = encode_arrays(&create_lists(offsets, elements, None)?)?.into_parts();
        let bytes = bytes.into_vec().unwrap_or_else(|bytes| bytes.to_vec());
        let strings = DecodedStrings { offsets: offsets.to_vec(), bytes };
        check_decoded_size(strings.bytes.len())?;
        strings.check_value_sizes()?;
        Ok(strings)
    }

    /// See [`ChunkView::decode_arrays`]. `validity` marks one row for each selected value.
    pub fn decode_arrays(
        &self,
        selection: Selection,
        validity: Validity,
        element_type: &DataType,
        parts: Option<&[ArrayPart]>,
    ) -> Result<Option<ArrayRef>> {
        let stored_type = self.element_type.to_arrow();
        let has_same_width =
            element_type.is_primitive() && element_type.primitive_width() == stored_type.primitive_width();
        let reads_elements = parts.is_none_or(|parts| parts != [ArrayPart::Length]);
        let mask = match selection {
            // The same bytes divide into another number of elements then, so the stored lengths do not apply either.
            _ if *element_type != stored_type && !has_same_width => return Ok(None),
            Selection::All => None,
            Selection::Mask(mask) => Some(mask),
            Selection::Indexes(_) => return Ok(None),
        };
        let nulls = validity.mask.clone().map(|mask| NullBuffer::new(mask.into_buffer()));
        let convert_elements = |elements: ArrayRef| match *element_type == stored_type {
            true => Result::<_>::Ok(elements),
            false => {
                Ok(make_array(elements.to_data().into_builder().data_type(element_type.clone()).build()?))
            }
        };
        // A function that gets codes runs once for each entry, which gains more than decoding fewer codes would.
        let codes =
            if *element_type == DataType::Utf8 && reads_elements { self.decode_codes(mask)? } else { None };
        let Some(parts) = parts.filter(|_| codes.is_none()) else {
            let (offsets, elements) = codes.map_or_else(|| self.decode_elements(mask), Ok)?;
            let lists = create_lists(validity.expand_offsets(offsets), convert_elements(elements)?, nulls)?;
            return match parts {
                Some(parts) => {
                    ArrayPart::combine_columns(parts, |part| part.extract_column(&lists)).map(Some)
                }
                None => Ok(Some(Arc::new(lists))),
            };
        };
        let offsets = compute_offsets(&self.lengths);
        let decode_part = |part| {
            let ArrayPart::Element(subscript) = part else {
                let selected = mask.map(|mask| compute_offsets(&mask.map_set_bits(|row| self.lengths[row])));
                let offsets = validity.expand_offsets(selected.unwrap_or_else(|| offsets.clone()));
                return Ok(compute_lengths(&offsets, nulls.as_ref()));
            };
            let mut indexes = locate_elements(&offsets, subscript);
            if let Some(mask) = mask {
                indexes = select_values(&indexes, mask);
            }
            let has_element = mark_located_elements(&indexes);
            if has_element.count_set_bits() < indexes.len() {
                indexes = select_values(&indexes, &has_element);
            }
            let elements = convert_elements(self.gather_elements(&indexes)?)?;
            let mut rows =
                validity.mask.clone().unwrap_or_else(|| Bitmask::new_filled(validity.row_count, true));
            rows.deposit_bits(&has_element, 0);
            spread_elements(elements, Validity::from_mask(rows))
        };
        ArrayPart::combine_columns(parts, decode_part).map(Some)
    }
}

fn select_values(values: &[u32], mask: &Bitmask) -> Vec<u32> {
    let mut selected = Vec::with_capacity(values.len());
    PackedCodes { width: 32, count: values.len(), bytes: values.to_byte_slice() }.append_mapped(
        &mut selected,
        Selection::Mask(mask),
        |value: u32| value,
    );
    selected
}

/// Returns `elements` in the rows that `validity` marks, and null in the others.
fn spread_elements(elements: ArrayRef, validity: Validity) -> Result<ArrayRef> {
    if validity.mask.is_none() {
        return Ok(elements);
    }
    let mut ranks = Vec::new();
    validity.append_rows(&mut ranks, 0, |ranks| ranks.extend(0..elements.len() as u32));
    let ranks = UInt32Array::new(ranks.into(), Some(validity.into_mask().into_buffer().into()));
    Ok(take(&elements, &ranks, None)?)
}

/// `lengths` add up to less than 2 GiB.
pub(super) fn compute_offsets(lengths: &[u32]) -> Vec<i32> {
    if let [first, .., last] = *lengths
        && first == last
        && lengths.iter().fold(0, |differences, length| differences | (length ^ first)) == 0
    {
        return (0..lengths.len() as i32 + 1).map(|row| row * first as i32).collect();
    }
    let mut offsets = Vec::with_capacity(lengths.len() + 1);
    offsets.push(0);
    let mut end = 0;
    offsets.extend(lengths.iter().map(move |length| {
        end += *length as i32;
        end
    }));
    offsets
}

/// `offsets` are from [`compute_offsets`], possibly with repeats.
fn create_lists(offsets: Vec<i32>, elements: ArrayRef, nulls: Option<NullBuffer>) -> Result<ListArray> {
    let field = Arc::new(Field::new_list_field(elements.data_type().clone(), true));
    // SAFETY: the offsets start at 0 and never decrease.
    let offsets = unsafe { OffsetBuffer::new_unchecked(offsets.into()) };
    Ok(ListArray::try_new(field, offsets, elements, nulls)?)
}

#[cfg(test)]
mod tests {
    use arrow::array::{
        BooleanArray, Date32Array, Decimal128Array, Float32Array, Float64Array, Int16Array, Int64Array,
        StringArray, UInt64Array, new_null_array,
    };
    use arrow::compute::cast;

    use super::*;
    use crate::{Chunk, ValueSet};

    const ROW_COUNT: usize = 3000;

    /// The rows have several chunks of elements.
    fn list_cases(row_count: usize) -> Vec<ListArray> {
        let lengths =
            Vec::from_iter((0..row_count).map(|row| if row % 7 == 0 { 0 } else { row as u32 % 11 }));
        let numbers =
            || (0..sum_lengths(&lengths) as i64).map(|n| (n % 97 != 5).then_some(n * n % 9973 - 50));
        let special_floats = [-0.0, f64::from_bits(u64::MAX), f64::INFINITY];
        let convert_float = |n: i64| *special_floats.get(n as usize).unwrap_or(&(n as f64 / 10.0));
        let elements: [ArrayRef; 8] = [
            Arc::new(StringArray::from_iter(numbers().map(|n| Some(format!("tag{}", n? % 90))))),
            Arc::new(StringArray::from_iter(numbers().map(|n| Some(format!("é{}", n?))))),
            Arc::new(Int64Array::from_iter(numbers())),
            Arc::new(Float64Array::from_iter(numbers().map(|n| n.map(convert_float)))),
            Arc::new(Date32Array::from_iter(numbers().map(|n| Some(n? as i32)))),
            Arc::new(Float32Array::from_iter(numbers().map(|n| Some(n? as f32 / 4.0)))),
            Arc::new(Int16Array::from_iter(numbers().map(|n| Some(n? as i16)))),
            Arc::new(Decimal128Array::from_iter(numbers().map(|n| Some(i128::from(n?) << 70)))),
        ];
        let nulls = NullBuffer::from_iter((0..row_count).map(|row| row % 14 != 0));
        let create_case = |elements| create_lists(compute_offsets(&lengths), elements, Some(nulls.clone()));
        elements.into_iter().map(|elements| create_case(elements).unwrap()).collect()
    }

    fn encode_chunk(values: &BinaryArray) -> Chunk {
        let mut bytes = Vec::new();
        ChunkEncoder::default().write_chunk(&mut bytes, &ColumnType::Binary, values);
        Chunk {
            column_type: ColumnType::Binary,
            row_count: values.len(),
            bytes: bytes.into(),
            dictionary: None,
        }
    }

    fn decode_lists(
        chunk: &Chunk,
        rows: Option<&Bitmask>,
        element_type: &DataType,
    ) -> Result<Option<ListArray>> {
        let list_type = DataType::new_list(element_type.clone(), true);
        let lists = chunk.as_view().decode_arrays(rows, element_type, None)?;
        Ok(lists.map(|lists| cast(&lists, &list_type).unwrap().as_list().clone()))
    }

    /// `lists` are the `rows` of `chunk`.
    fn check_parts(chunk: &Chunk, rows: Option<&Bitmask>, lists: &ListArray) {
        let element_type = lists.value_type();
        let decode_parts = |parts: &[ArrayPart]| {
            chunk.as_view().decode_arrays(rows, &element_type, Some(parts)).unwrap().unwrap()
        };
        let lengths = UInt64Array::from_iter(lists.iter().map(|list| Some(list?.len() as u64)));
        assert_eq!(decode_parts(&[ArrayPart::Length]).as_struct().column(0).as_primitive(), &lengths);
        for subscript in [i32::MIN, -11, -10, -3, -1, 0, 1, 2, 10, 11, i32::MAX] {
            let get_element = |list: Option<ArrayRef>| {
                let element = list.and_then(|list| {
                    let origin = if subscript < 0 { list.len() as i64 } else { -1 };
                    let index = usize::try_from(origin + i64::from(subscript)).ok()?;
                    (index < list.len()).then(|| list.slice(index, 1))
                });
                element.unwrap_or_else(|| new_null_array(&element_type, 1))
            };
            let part = ArrayPart::Element(subscript);
            let columns = decode_parts(&[ArrayPart::Length, part]);
            assert_eq!(columns.as_struct().column(0).as_primitive(), &lengths);
            for elements in [columns.as_struct().column(1), &part.extract_column(lists).unwrap()] {
                let elements = cast(elements, &element_type).unwrap();
                let decoded = (0..elements.len()).map(|row| elements.slice(row, 1));
                assert!(decoded.eq(lists.iter().map(get_element)), "{element_type} at {subscript}");
            }
        }
    }

    #[test]
    fn every_operation_agrees_with_the_stored_values() {
        for lists in list_cases(ROW_COUNT) {
            let stored = encode_arrays(&lists).unwrap();
            let chunk = encode_chunk(&stored);
            let element_type = lists.value_type();
            assert_eq!(chunk.decode_all().unwrap().as_binary::<i32>(), &stored, "{element_type}");
            assert_eq!(decode_lists(&chunk, None, &element_type).unwrap().as_ref(), Some(&lists));
            assert_eq!(decode_lists(&chunk, None, &DataType::UInt8).unwrap(), None);
            let rows = [2999, 3, 14, 3, 1700];
            let expected = take(&stored, &UInt32Array::from(rows.to_vec()), None).unwrap();
            assert_eq!(&chunk.decode_rows(&rows).unwrap(), &expected);
            for step in [2, 1499, 5000] {
                let mask = Bitmask::from_values(&Vec::from_iter(0..ROW_COUNT), |row| row % step == 1 % step);
                let expected = filter(&lists, &BooleanArray::new(mask.clone().into_buffer(), None)).unwrap();
                let selected = decode_lists(&chunk, Some(&mask), &element_type).unwrap();
                assert_eq!(selected.as_ref(), Some(expected.as_list()));
                check_parts(&chunk, Some(&mask), expected.as_list());
            }
            check_parts(&chunk, None, &lists);
            let key = restow_types::Value::Bytes(stored.value(5).into());
            let set = ValueSet::from_values(&ColumnType::Binary, [key]).unwrap();
            assert_eq!(
                chunk.as_view().filter_rows(&set).unwrap().into_buffer(),
                set.filter_array(&stored).unwrap()
            );
        }
    }

    #[test]
    fn a_last_chunk_without_a_dictionary_joins_the_codes_of_the_others() {
        let numbers = 0..CHUNK_ELEMENT_COUNT + 4;
        let tags = StringArray::from_iter(
            numbers.map(|n| (n % 8193 != 0).then(|| (n * n % 8191 % 997).to_string())),
        );
        let lists = create_lists(compute_offsets(&vec![4; tags.len() / 4]), Arc::new(tags), None).unwrap();
        let chunk = encode_chunk(&encode_arrays(&lists).unwrap());
        let coded_lists = chunk.as_view().decode_arrays(None, &DataType::Utf8, None).unwrap().unwrap();
        assert!(coded_lists.as_list::<i32>().values().as_any_dictionary_opt().is_some());
        coded_lists.to_data().validate_full().unwrap();
        assert_eq!(decode_lists(&chunk, None, &DataType::Utf8).unwrap(), Some(lists));
    }

    #[test]
    fn lengths_are_never_those_of_another_element_type() {
        for lists in list_cases(ROW_COUNT) {
            let chunk = encode_chunk(&encode_arrays(&lists).unwrap());
            let lengths = chunk.as_view().decode_arrays(None, &DataType::UInt8, Some(&[ArrayPart::Length]));
            assert_eq!(lengths.unwrap(), None, "{}", lists.value_type());
        }
    }

    #[test]
    fn values_that_only_resemble_arrays_keep_their_bytes() {
        for value in [&b"\x82\x00a"[..], b"\x01\x01ab", b"\x01\x07ab\x00", b"\x02\xff", b"\x00abc"] {
            let stored = BinaryArray::from(vec![value]);
            assert_eq!(encode_chunk(&stored).decode_all().unwrap().as_binary::<i32>(), &stored);
        }
    }

    #[test]
    fn a_corrupt_chunk_fails_or_decodes_consistently() {
        for lists in list_cases(12) {
            let original = encode_chunk(&encode_arrays(&lists).unwrap());
            for (index, flipped_bits) in
                (0..original.bytes.len()).flat_map(|it| [(it, 1), (it, 0x42), (it, 0x80)])
            {
                let mut bytes = original.bytes.to_vec();
                bytes[index] ^= flipped_bits;
                let chunk = Chunk { bytes: bytes.into(), ..original.clone() };
                let decoded_lists = decode_lists(&chunk, None, &lists.value_type());
                let parts = [ArrayPart::Element(-2), ArrayPart::Length];
                let decoded_parts = chunk.as_view().decode_arrays(None, &lists.value_type(), Some(&parts));
                let Ok(stored) = chunk.decode_all() else { continue };
                assert_eq!(&chunk.decode_rows(&[3, 4]).unwrap(), &stored.slice(3, 2));
                if let Some(decoded) = decoded_lists.unwrap() {
                    assert_eq!(decoded, decode_arrays(stored.as_binary(), &lists.value_type()).unwrap());
                    let elements = decoded_parts.unwrap().unwrap().as_struct().column(0).clone();
                    let elements = cast(&elements, &lists.value_type()).unwrap();
                    assert_eq!(&elements, &parts[0].extract_column(&decoded).unwrap());
                }
            }
        }
    }
}
