//! The stored form of an array, which is one binary value.
//!
//! ```text
//! fixed width = 0 and the elements, or 1 and, for each element, 0 for a null or 1 and its bytes
//! strings     = for each element, 0 for a null or its length + 1 as LEB128, and its bytes
//! ```
//!
//! Elements are little-endian, and a boolean is one byte.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayData, ArrayRef, AsArray, BinaryArray, ListArray, NullBufferBuilder, RecordBatch, StringArray,
    UInt32Array, make_array,
};
use arrow::buffer::{Buffer, MutableBuffer, NullBuffer, OffsetBuffer};
use arrow::compute::{cast, take};
use arrow::datatypes::{DataType, Field, SchemaRef};
use restow_types::{Error, Result};

/// The elements of `lists` must have the Arrow type of a column type.
pub fn encode_arrays(lists: &ListArray) -> Result<BinaryArray> {
    let elements = lists.values();
    let mut bytes = Vec::new();
    let mut lengths = Vec::with_capacity(lists.len());
    let storage_type = get_storage_type(elements.data_type());
    let elements = cast(elements, &storage_type)?;
    let data = elements.to_data();
    for (row, bounds) in lists.value_offsets().windows(2).enumerate() {
        let start = bytes.len();
        let indexes = bounds[0] as usize..bounds[1] as usize;
        match storage_type.primitive_width() {
            _ if lists.is_null(row) => {}
            Some(width) => {
                let values = &data.buffers()[0][data.offset() * width..];
                let has_null = data.null_count() > 0 && indexes.clone().any(|index| data.is_null(index));
                bytes.push(has_null.into());
                if !has_null {
                    bytes.extend_from_slice(&values[indexes.start * width..indexes.end * width]);
                }
                for index in indexes.filter(|_| has_null) {
                    bytes.push(data.is_valid(index).into());
                    if data.is_valid(index) {
                        bytes.extend_from_slice(&values[index * width..][..width]);
                    }
                }
            }
            None => {
                let strings = elements.as_binary::<i32>();
                for index in indexes {
                    let value = strings.is_valid(index).then(|| strings.value(index));
                    write_length(&mut bytes, value.map_or(0, |value| value.len() + 1));
                    bytes.extend_from_slice(value.unwrap_or_default());
                }
            }
        }
        lengths.push(bytes.len() - start);
    }
    let offsets = OffsetBuffer::try_from_lengths(lengths)
        .map_err(|_| Error::invalid_input("the arrays of one batch exceed 2 GiB"))?;
    Ok(BinaryArray::try_new(offsets, bytes.into(), lists.nulls().cloned())?)
}

/// Validates and decodes the output of [`encode_arrays`].
pub fn decode_arrays(stored: &BinaryArray, element_type: &DataType) -> Result<ListArray> {
    let storage_type = get_storage_type(element_type);
    let mut offsets = Vec::with_capacity(stored.len() + 1);
    offsets.push(0);
    let elements = match storage_type.primitive_width() {
        Some(width) => read_fixed_elements(stored, width, &mut offsets).map(|(values, nulls)| {
            let builder = ArrayData::builder(storage_type).len(values.len() / width);
            cast(&make_array(builder.add_buffer(values).nulls(nulls).build()?), element_type)
        }),
        None => read_strings(stored, &mut offsets).map(|strings| match element_type {
            DataType::Utf8 => Ok(Arc::new(StringArray::try_from_binary(strings)?) as ArrayRef),
            _ => Ok(Arc::new(strings) as ArrayRef),
        }),
    };
    let elements = elements.and_then(Result::ok).ok_or_else(|| {
        Error::invalid_input(format!("a stored value is not an array of the type {element_type}"))
    })?;
    let field = Field::new_list_field(element_type.clone(), true).into();
    Ok(ListArray::try_new(field, OffsetBuffer::new(offsets.into()), elements, stored.nulls().cloned())?)
}

/// Decodes `values` if they are the stored form of `data_type`, and otherwise returns them as they are.
pub fn decode_if_array(values: &ArrayRef, data_type: &DataType) -> Result<ArrayRef> {
    match data_type {
        DataType::List(item) if let Some(stored) = values.as_binary_opt() => {
            Ok(Arc::new(decode_arrays(stored, item.data_type())?))
        }
        _ => Ok(values.clone()),
    }
}

/// Converts rows of stored values to `schema`, which has the types that appends take.
pub fn decode_rows(stored: &RecordBatch, schema: &SchemaRef) -> Result<RecordBatch> {
    let columns = stored.columns().iter().zip(schema.fields());
    let columns = columns.map(|(values, field)| decode_if_array(values, field.data_type()));
    Ok(RecordBatch::try_new(schema.clone(), columns.collect::<Result<_>>()?)?)
}

/// Applies `convert` to the elements of `lists`, which has any of Arrow's list types.
pub fn convert_elements(
    lists: &ArrayRef,
    convert: impl FnOnce(&ArrayRef) -> Result<ArrayRef>,
) -> Result<ListArray> {
    let item = restow_types::find_list_item(lists.data_type()).ok_or_else(|| {
        Error::invalid_input(format!("a value of the type {} is no array", lists.data_type()))
    })?;
    // A slice or a null can have elements that are no part of any list, and that need not be convertible.
    let rows: UInt32Array = (0..lists.len()).map(|row| lists.is_valid(row).then_some(row as u32)).collect();
    let list_type = DataType::new_list(item.data_type().clone(), true);
    let lists = take(&cast(lists, &list_type)?, &rows, None)?;
    let (_, offsets, elements, nulls) = lists.as_list::<i32>().clone().into_parts();
    let elements = convert(&elements)?;
    let field = Field::new_list_field(elements.data_type().clone(), true).into();
    Ok(ListArray::try_new(field, offsets, elements, nulls)?)
}

fn get_storage_type(element_type: &DataType) -> DataType {
    match element_type {
        DataType::Boolean => DataType::UInt8,
        _ if element_type.is_primitive() => element_type.clone(),
        _ => DataType::Binary,
    }
}

fn count_stored_bytes(stored: &BinaryArray) -> usize {
    (stored.value_offsets()[stored.len()] - stored.value_offsets()[0]) as usize
}

fn read_fixed_elements(
    stored: &BinaryArray,
    width: usize,
    offsets: &mut Vec<i32>,
) -> Option<(Buffer, Option<NullBuffer>)> {
    let mut values = MutableBuffer::new(count_stored_bytes(stored));
    let mut nulls = NullBufferBuilder::new(0);
    for array in stored {
        match array.map_or(Some((&0, &[][..])), <[u8]>::split_first)? {
            (0, elements) if elements.len() % width == 0 => {
                values.extend_from_slice(elements);
                nulls.append_n_non_nulls(elements.len() / width);
            }
            (1, mut rest) => {
                while let Some(is_valid) = rest.split_off_first().map(|flag| *flag != 0) {
                    nulls.append(is_valid);
                    match is_valid {
                        true => values.extend_from_slice(rest.split_off(..width)?),
                        false => values.extend_zeros(width),
                    }
                }
            }
            _ => return None,
        }
        offsets.push(nulls.len() as i32);
    }
    Some((values.into(), nulls.finish()))
}

fn read_strings(stored: &BinaryArray, offsets: &mut Vec<i32>) -> Option<BinaryArray> {
    let mut bytes = Vec::with_capacity(count_stored_bytes(stored));
    let mut string_offsets = Vec::with_capacity(2 * stored.len() + 1);
    string_offsets.push(0);
    let mut nulls = NullBufferBuilder::new(0);
    for array in stored {
        let mut rest = array.unwrap_or_default();
        while !rest.is_empty() {
            let length = read_length(&mut rest)?.checked_sub(1);
            nulls.append(length.is_some());
            bytes.extend_from_slice(rest.split_off(..length.unwrap_or(0))?);
            string_offsets.push(bytes.len() as i32);
        }
        offsets.push(nulls.len() as i32);
    }
    BinaryArray::try_new(OffsetBuffer::new(string_offsets.into()), bytes.into(), nulls.finish()).ok()
}

fn write_length(output: &mut Vec<u8>, mut length: usize) {
    while length >= 0x80 {
        output.push(length as u8 | 0x80);
        length >>= 7;
    }
    output.push(length as u8);
}

#[inline]
fn read_length(input: &mut &[u8]) -> Option<usize> {
    let mut length = 0;
    for shift in (0..u32::BITS).step_by(7) {
        let byte = *input.split_off_first()?;
        length |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(length);
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use arrow::array::{BooleanArray, Decimal128Array, Float64Array, Int16Array};

    use super::*;

    /// The rows have the elements 0 to 1, none, a null row with element 2, and 3 to 4.
    fn create_lists(elements: ArrayRef) -> ListArray {
        let field = Field::new_list_field(elements.data_type().clone(), true).into();
        let nulls = NullBuffer::from(vec![true, true, false, true]);
        ListArray::new(field, OffsetBuffer::from_lengths([2, 0, 1, 2]), elements, Some(nulls))
    }

    #[test]
    fn arrays_survive_with_their_nulls_and_slices() {
        let long_text = "é".repeat(9000);
        let elements: [ArrayRef; 5] = [
            Arc::new(BooleanArray::from(vec![None, Some(true), Some(false), None, Some(true), None])),
            Arc::new(Int16Array::from(vec![Some(9), Some(1), Some(-2), Some(3), None, Some(i16::MIN)])),
            Arc::new(Float64Array::from(vec![9.0, -0.0, f64::NAN, 1.0, f64::INFINITY, 5e-324])),
            Arc::new(Decimal128Array::from(vec![9, -1, 10i128.pow(37), 0, 4, 5])),
            Arc::new(StringArray::from(vec![None, Some(""), None, Some("x"), Some(&*long_text), Some("\0")])),
        ];
        for elements in elements {
            let lists = create_lists(elements.slice(1, 5));
            for lists in [lists.slice(2, 2), lists.slice(0, 0), lists] {
                let decoded = decode_arrays(&encode_arrays(&lists).unwrap(), elements.data_type()).unwrap();
                assert_eq!(decoded, lists);
            }
        }
    }

    #[test]
    fn the_stored_bytes_do_not_change() {
        let numbers = Int16Array::from(vec![Some(1), Some(-2), Some(7), None, Some(258)]);
        let stored = encode_arrays(&create_lists(Arc::new(numbers))).unwrap();
        let expected: [Option<&[u8]>; 4] =
            [Some(&[0, 1, 0, 254, 255]), Some(&[0]), None, Some(&[1, 0, 1, 2, 1])];
        assert_eq!(Vec::from_iter(&stored), expected);
        let texts = StringArray::from(vec![Some("ab"), Some(""), Some("x"), None, Some("c")]);
        let stored = encode_arrays(&create_lists(Arc::new(texts))).unwrap();
        let expected: [Option<&[u8]>; 4] = [Some(b"\x03ab\x01"), Some(b""), None, Some(b"\x00\x02c")];
        assert_eq!(Vec::from_iter(&stored), expected);
    }

    #[test]
    fn malformed_bytes_are_rejected() {
        for (bytes, element_type) in [
            (&b""[..], DataType::Int32),
            (b"\x00abc", DataType::Int32),
            (b"\x01\x01abc", DataType::Int32),
            (b"\x02", DataType::Int32),
            (b"\x03a", DataType::Utf8),
            (b"\x02\xff", DataType::Utf8),
            (b"\x02\xc3\x02\xa9", DataType::Utf8),
            (b"\xff\xff\xff\xff\xff\x01", DataType::Binary),
        ] {
            let error = decode_arrays(&BinaryArray::from(vec![bytes]), &element_type).unwrap_err();
            assert!(error.message.contains("is not an array"), "{bytes:?}: {error}");
        }
    }
}
