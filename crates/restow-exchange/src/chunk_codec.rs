//! Encodes the rows of one chunk of an output. Both sides derive the schema from the plan.

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::{Buf, Bytes};
use restow_protocol::page_payload::{decode_batches, encode_batches};
use restow_types::{ColumnType, Result};

/// A page holds only the types of stored columns. Lists, structs and intervals need Arrow IPC.
fn fits_page(schema: &SchemaRef) -> bool {
    let mut types = schema.fields().iter().map(|field| field.data_type());
    types.all(|data_type| ColumnType::from_arrow(data_type).is_some_and(|it| it.to_arrow() == *data_type))
}

pub(crate) fn encode_chunk(rows: RecordBatch, output: &mut Vec<u8>) -> Result<()> {
    if fits_page(rows.schema_ref()) {
        output.extend_from_slice(&encode_batches(&[rows])?);
        return Ok(());
    }
    let mut writer = StreamWriter::try_new(output, rows.schema_ref())?;
    writer.write(&rows)?;
    Ok(writer.finish()?)
}

pub(crate) fn decode_chunk(schema: &SchemaRef, bytes: Bytes) -> Result<Vec<RecordBatch>> {
    if fits_page(schema) {
        return decode_batches(schema, bytes);
    }
    StreamReader::try_new(bytes.reader(), None)?.map(|rows| Ok(rows?.with_schema(schema.clone())?)).collect()
}
