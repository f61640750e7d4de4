//! The rows of a page on the wire, without a schema, which both sides derive from the plan.
//!
//! A batch is its row count, its decoded size and the length of its columns, as little-endian 32-bit integers, and then
//! each column as [`write_wire_array`] packs it.

use arrow::array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions};
use arrow::datatypes::{DataType, SchemaRef};
use bytes::Bytes;
use restow_format::{WireEncoding, read_wire_array, write_wire_array};
use restow_types::{ColumnType, Error, ErrorKind, Result};

type Header = [[u8; 4]; 3];

/// Room for the headers of a column, and for the whole vectors that its encoder writes.
const SPARE_BYTES_PER_COLUMN: usize = 96;
/// With a few columns, a plain batch of this many rows still fits one packet.
const MAX_PLAIN_ROWS: usize = 32;

/// Every column must have the Arrow type of a [`ColumnType`].
pub fn encode_batches(batches: &[RecordBatch]) -> Result<Bytes> {
    encode_batches_with(batches, WireEncoding::Packed)
}

/// Like [`encode_batches`], for the result of a query, whose CPU time matters more than a few bytes.
pub fn encode_result(batches: &[RecordBatch]) -> Result<Bytes> {
    let is_short = batches.iter().map(RecordBatch::num_rows).sum::<usize>() <= MAX_PLAIN_ROWS;
    encode_batches_with(batches, if is_short { WireEncoding::Plain } else { WireEncoding::Packed })
}

fn encode_batches_with(batches: &[RecordBatch], encoding: WireEncoding) -> Result<Bytes> {
    let columns = batches.iter().flat_map(RecordBatch::columns);
    let mut output =
        Vec::with_capacity(columns.map(|it| measure_column(it) / 2 + SPARE_BYTES_PER_COLUMN).sum());
    for batch in batches {
        let header = output.len()..output.len() + size_of::<Header>();
        output.resize(header.end, 0);
        batch.columns().iter().try_for_each(|column| write_wire_array(&mut output, column, encoding))?;
        let counts =
            [batch.num_rows(), batch.columns().iter().map(measure_column).sum(), output.len() - header.end];
        for (field, count) in output[header].as_chunks_mut().0.iter_mut().zip(counts) {
            let count =
                u32::try_from(count).map_err(|_| Error::internal(format!("a page has a count of {count}")));
            *field = count?.to_le_bytes();
        }
    }
    // Budgets count the length of a payload, which may wait long for its reader.
    if output.capacity() > 2 * output.len() {
        output.shrink_to_fit();
    }
    Ok(output.into())
}

fn measure_column(column: &ArrayRef) -> usize {
    let offsets = match column.data_type() {
        DataType::Utf8 => column.as_string::<i32>().value_offsets(),
        DataType::Binary => column.as_binary::<i32>().value_offsets(),
        data_type => return column.len() * data_type.primitive_width().unwrap_or(1),
    };
    column.len() * size_of::<i32>() + (offsets[column.len()] - offsets[0]) as usize
}

struct EncodedBatch<'a> {
    row_count: usize,
    decoded_size: usize,
    columns: &'a [u8],
}

/// Removes the first batch from `payload`. Returns `None` if there is none, or if it is truncated.
fn split_batch<'a>(payload: &mut &'a [u8]) -> Option<EncodedBatch<'a>> {
    let (header, rest) = payload.split_at_checked(size_of::<Header>())?;
    let get_count = |index: usize| u32::from_le_bytes(header.as_chunks().0[index]) as usize;
    let (columns, rest) = rest.split_at_checked(get_count(2))?;
    *payload = rest;
    Some(EncodedBatch { row_count: get_count(0), decoded_size: get_count(1), columns })
}

/// Returns about the memory that [`decode_batches`] needs, which can be hundreds of times the length of `payload`.
pub fn get_decoded_size(mut payload: &[u8]) -> usize {
    std::iter::from_fn(|| split_batch(&mut payload)).map(|batch| batch.decoded_size).sum()
}

/// Validates and decodes the output of [`encode_batches`], or several such outputs in a row.
pub fn decode_batches(schema: &SchemaRef, payload: Bytes) -> Result<Vec<RecordBatch>> {
    let mut remaining = &payload[..];
    let batches = std::iter::from_fn(|| split_batch(&mut remaining)).map(|batch| decode_batch(schema, batch));
    let batches = batches.collect::<Result<_>>().map_err(|error| error.with_kind(ErrorKind::Internal))?;
    if !remaining.is_empty() {
        return Err(Error::internal(format!("a page of {} bytes is truncated", payload.len())));
    }
    Ok(batches)
}

fn decode_batch(schema: &SchemaRef, mut batch: EncodedBatch) -> Result<RecordBatch> {
    let mut columns = Vec::with_capacity(schema.fields().len());
    for field in schema.fields() {
        let column_type = ColumnType::from_arrow(field.data_type()).ok_or_else(|| {
            Error::internal(format!("a page cannot hold a column of type {}", field.data_type()))
        })?;
        columns.push(read_wire_array(&mut batch.columns, &column_type, batch.row_count)?);
    }
    if !batch.columns.is_empty() {
        return Err(Error::internal(format!(
            "a batch has {} bytes after its last column",
            batch.columns.len()
        )));
    }
    let options = RecordBatchOptions::new().with_row_count(Some(batch.row_count));
    Ok(RecordBatch::try_new_with_options(schema.clone(), columns, &options)?)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, BinaryArray, BooleanArray, Decimal128Array, Int8Array, StringArray};

    use super::*;

    fn create_batch() -> RecordBatch {
        let rows = || (0..21_i8).map(|row| (row % 5 != 1).then_some(row));
        let texts = || rows().map(|row| row.map(|row| "é".repeat(row as usize % 4)));
        let columns: [ArrayRef; 5] = [
            Arc::new(Int8Array::from_iter_values(0..21)),
            Arc::new(rows().map(|row| row.map(|row| row % 3 == 0)).collect::<BooleanArray>()),
            Arc::new(rows().map(|row| row.map(i128::from)).collect::<Decimal128Array>()),
            Arc::new(texts().collect::<StringArray>()),
            Arc::new(texts().collect::<BinaryArray>()),
        ];
        RecordBatch::try_from_iter(["a", "b", "c", "d", "e"].into_iter().zip(columns)).unwrap()
    }

    #[test]
    fn whole_and_sliced_batches_survive_a_round_trip() {
        let batch = create_batch();
        for batch in [batch.project(&[]).unwrap(), batch] {
            let batches = [batch.clone(), batch.slice(3, 17), batch.slice(9, 0), batch.slice(2, 3)];
            assert_eq!(decode_batches(&batch.schema(), encode_batches(&batches).unwrap()).unwrap(), batches);
            let payload = encode_result(&batches[1..]).unwrap();
            assert_eq!(decode_batches(&batch.schema(), payload).unwrap(), batches[1..]);
        }
    }

    #[test]
    fn the_decoded_size_counts_the_rows_of_each_slice_however_well_they_pack() {
        let numbers: ArrayRef = Arc::new(Int8Array::from(vec![7; 5000]));
        let texts: ArrayRef = Arc::new(StringArray::from(vec!["constant"; 5000]));
        let batch = RecordBatch::try_from_iter([("a", numbers), ("b", texts)]).unwrap();
        let payload = encode_batches(&[batch.slice(100, 1000), batch]).unwrap();
        assert!(payload.len() < 200);
        assert_eq!(get_decoded_size(&payload), 6000 * (1 + 4 + 8));
    }

    #[test]
    fn a_truncated_payload_is_an_error_and_a_corrupt_one_does_not_panic() {
        let batch = create_batch();
        let schema = batch.schema();
        let payloads =
            [encode_batches, encode_result].map(|encode| encode(std::slice::from_ref(&batch)).unwrap());
        for (payload, index) in payloads.iter().flat_map(|it| (1..it.len()).map(move |index| (it, index))) {
            assert!(decode_batches(&schema, payload.slice(..index)).is_err());
            for mask in [1, 0x80] {
                let mut corrupt = payload.to_vec();
                corrupt[index - 1] ^= mask;
                let _ = decode_batches(&schema, corrupt.into());
            }
        }
    }
}
