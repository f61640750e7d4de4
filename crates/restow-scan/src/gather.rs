//! Selects the rows of arrays by index. Arrow's kernel calls `memcpy` for each string, which costs more than a short one.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, RecordBatch, RecordBatchOptions, UInt32Array};
use arrow::buffer::OffsetBuffer;
use arrow::compute::take;
use arrow::datatypes::DataType;
use restow_format::convert_to_strings;
use restow_types::Result;

/// A value of up to this size is copied with one move of this size.
const SHORT_VALUE_BYTES: usize = 32;

fn get_byte_buffers(values: &dyn Array) -> Option<(&[i32], &[u8])> {
    match values.data_type() {
        DataType::Utf8 => Some(values.as_string::<i32>()).map(|it| (it.value_offsets(), it.value_data())),
        DataType::Binary => Some(values.as_binary::<i32>()).map(|it| (it.value_offsets(), it.value_data())),
        _ => None,
    }
}

/// Returns the length of the longest string or binary value, or 0 for another type.
pub fn measure_longest_value(values: &dyn Array) -> usize {
    let Some((offsets, _)) = get_byte_buffers(values) else { return 0 };
    offsets[1..].iter().zip(offsets).fold(0, |longest, (end, start)| longest.max(end.wrapping_sub(*start)))
        as usize
}

/// Like Arrow's `take`.
pub fn take_values(values: &ArrayRef, indices: &UInt32Array) -> Result<ArrayRef> {
    let has_nulls = values.null_count() > 0 || indices.null_count() > 0;
    let Some((offsets, bytes)) = get_byte_buffers(values).filter(|_| !has_nulls) else {
        return Ok(take(values, indices, None)?);
    };
    let mut starts = vec![0; indices.len()];
    let mut output_offsets = vec![0; indices.len() + 1];
    let mut byte_count = 0;
    for ((index, start), output_end) in indices.values().iter().zip(&mut starts).zip(&mut output_offsets[1..])
    {
        let bounds = &offsets[*index as usize..][..2];
        *start = bounds[0];
        byte_count += (bounds[1] - bounds[0]) as usize;
        *output_end = byte_count as i32;
    }
    if byte_count > (indices.len() * SHORT_VALUE_BYTES).min(i32::MAX as usize) {
        return Ok(take(values, indices, None)?);
    }
    let mut output = vec![0; byte_count + SHORT_VALUE_BYTES];
    for (start, bounds) in starts.iter().zip(output_offsets.windows(2)) {
        let (source, destination) = (&bytes[*start as usize..], &mut output[bounds[0] as usize..]);
        let length = (bounds[1] - bounds[0]) as usize;
        match (source.first_chunk::<SHORT_VALUE_BYTES>(), destination.first_chunk_mut()) {
            (Some(source), Some(destination)) if length <= SHORT_VALUE_BYTES => *destination = *source,
            _ => destination[..length].copy_from_slice(&source[..length]),
        }
    }
    output.truncate(byte_count);
    let output = BinaryArray::try_new(OffsetBuffer::new(output_offsets.into()), output.into(), None)?;
    Ok(if *values.data_type() == DataType::Utf8 {
        Arc::new(convert_to_strings(output)?)
    } else {
        Arc::new(output)
    })
}

/// Like Arrow's `take_record_batch`, also for a batch without columns.
pub fn take_rows(rows: &RecordBatch, indices: &UInt32Array) -> Result<RecordBatch> {
    let columns = rows.columns().iter().map(|column| take_values(column, indices)).collect::<Result<_>>()?;
    let options = RecordBatchOptions::new().with_row_count(Some(indices.len()));
    Ok(RecordBatch::try_new_with_options(rows.schema(), columns, &options)?)
}

#[cfg(test)]
mod tests {
    use arrow::array::StringArray;

    use super::*;

    #[test]
    fn values_of_any_length_equal_those_of_arrow() {
        for max_length in [1, 8, 30, 200] {
            let texts = (0..300).map(|row| format!("{row:x}é").repeat(row * 7 % max_length / 3));
            let values: ArrayRef = Arc::new(StringArray::from_iter_values(texts).slice(5, 290));
            for indices in [vec![], vec![289, 289, 0], Vec::from_iter((0..1000).map(|row| row * 37 % 290))] {
                let indices = UInt32Array::from(indices);
                assert_eq!(&take_values(&values, &indices).unwrap(), &take(&values, &indices, None).unwrap());
            }
            assert_eq!(
                Some(measure_longest_value(&values)),
                values.as_string::<i32>().offsets().lengths().max()
            );
        }
    }
}
