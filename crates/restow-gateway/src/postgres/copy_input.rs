//! `COPY ... FROM STDIN`, which adds rows to the transaction.

use std::sync::Arc;

use arrow::array::{ArrayBuilder, ArrayRef, BinaryArray, RecordBatch, StringBuilder, new_null_array};
use arrow::datatypes::DataType;
use bytes::{Buf, BytesMut};
use pgwire::messages::PgWireFrontendMessage as Message;
use pgwire::messages::copy::CopyInResponse;
use restow_client::{Error, StatementCommit, Transaction};
use restow_sql::{CopyEncoding, CopyFormat, PostgresType, SessionZone, convert_to_column};
use restow_types::{Column, TableSchema};

use super::decoding::{convert_to_text, decode_text, parse_bytes};
use super::encoding::BINARY_COPY_HEADER;
use super::error::{PostgresError, Result, states};
use super::execution::wait_until;
use super::session::Session;
use crate::queries::{INGEST_BYTES, RunningQuery, create_cancellation_error};

/// Input is parsed in parts of this size.
const PART_BYTES: usize = 1 << 20;
const MAX_ROW_BYTES: usize = 32 << 20;
const BINARY_SIGNATURE_BYTES: usize = 11;

impl Session<'_> {
    /// Returns the number of rows.
    pub async fn receive_copy(&mut self, table: &str, names: &[String], format: &CopyFormat) -> Result<u64> {
        let changes = self.transaction.begin_change(&self.caller, "COPY FROM")?;
        let query =
            self.register_query(&format!("COPY {table:?} FROM STDIN"), StatementCommit::new(None)).await?;
        let open_table =
            async { Ok((query.caller.acquire_ingest_permit().await?, changes.open_table(table).await?)) };
        let (_permit, schema) = self.supervise(&query, query.supervise_operation(open_table)).await?;
        let zone = self.transaction.get_settings().time_zone.clone();
        let mut parser = CopyParser::new(schema, names, format.clone(), zone)?;
        query.memory.record_allocation(INGEST_BYTES as usize);
        let is_binary = format.encoding == CopyEncoding::Binary;
        let column_count = parser.targets.len();
        self.wire.write_message(&CopyInResponse::new(
            is_binary.into(),
            column_count as i16,
            vec![is_binary.into(); column_count],
        ))?;
        self.wire.flush().await?;
        while !parser.is_complete {
            // An incomplete row is parsed again, so the parts grow with it.
            let part_bytes = PART_BYTES.max(2 * parser.input.len());
            while !parser.is_complete && parser.input.len() < part_bytes {
                match self.read_copy_data(&query).await? {
                    Some(data) => parser.input.extend_from_slice(&data),
                    None => parser.is_complete = true,
                }
            }
            parser = self.supervise(&query, query.run_operation(parser.add_rows(changes.clone()))).await?;
        }
        query.record_change(parser.row_count, 0);
        Ok(parser.row_count)
    }

    /// Returns `None` at the end of the input.
    async fn read_copy_data(&mut self, query: &RunningQuery) -> Result<Option<bytes::Bytes>> {
        loop {
            let message = tokio::select! {
                message = self.wire.read_message() => message?,
                error = query.wait_for_cancellation() => return Err(error.into()),
                () = wait_until(self.deadline) => return Err(create_cancellation_error("the copy has exceeded statement_timeout").into()),
            };
            match message {
                Some(Message::CopyData(message)) => return Ok(Some(message.data)),
                Some(Message::CopyDone(_)) => return Ok(None),
                Some(Message::CopyFail(failure)) => {
                    return Err(create_cancellation_error(format!(
                        "the client has failed the copy: {}",
                        failure.message
                    ))
                    .into());
                }
                Some(Message::Flush(_) | Message::Sync(_)) => {}
                _ => return Err(PostgresError::fatal(states::PROTOCOL_VIOLATION, "the copy has not ended")),
            }
        }
    }
}

struct CopyParser {
    schema: Arc<TableSchema>,
    targets: Vec<Column>,
    format: CopyFormat,
    zone: SessionZone,
    /// It starts at a row.
    input: BytesMut,
    /// Whether all input has arrived.
    is_complete: bool,
    expects_header: bool,
    /// Whether the marker of the end was read.
    has_ended: bool,
    row_count: u64,
}

/// The text of the fields of one row.
#[derive(Default)]
struct Row {
    text: BytesMut,
    /// The end of each field in `text`, and whether it is null.
    fields: Vec<(usize, bool)>,
}

enum Step {
    /// With the length of the input that it has used.
    Row(usize),
    End(usize),
    Incomplete,
}

impl CopyParser {
    fn new(
        schema: Arc<TableSchema>,
        names: &[String],
        format: CopyFormat,
        zone: SessionZone,
    ) -> Result<Self> {
        let mut targets = if names.is_empty() { schema.columns.clone() } else { Vec::new() };
        for name in names {
            let column = schema.find_column(name)?;
            if targets.contains(column) {
                return Err(PostgresError::new(
                    "42701",
                    format!("COPY lists the column {name:?} twice; remove one"),
                ));
            }
            targets.push(column.clone());
        }
        let expects_header = format.has_header || format.encoding == CopyEncoding::Binary;
        Ok(Self {
            schema,
            targets,
            format,
            zone,
            input: BytesMut::new(),
            is_complete: false,
            expects_header,
            has_ended: false,
            row_count: 0,
        })
    }

    /// Adds the complete rows of the input to `changes`.
    async fn add_rows(mut self, changes: Arc<Transaction>) -> restow_client::Result<Self> {
        let first_row = self.row_count + 1;
        let texts = self.parse_rows().map_err(|error| {
            Error::invalid_input(format!("COPY row {}: {}", self.row_count + 1, error.message))
        })?;
        let row_count = texts[0].len();
        let convert_column = |column: &Column| {
            let Some(index) = self.targets.iter().position(|target| target.id == column.id) else {
                return Ok(new_null_array(column.to_arrow().data_type(), row_count));
            };
            convert_texts(&texts[index], column, &self.zone).map_err(|error| {
                error.with_context(format_args!(
                    "column {:?} in the rows {first_row} to {} of the copy",
                    column.name, self.row_count
                ))
            })
        };
        if row_count > 0 {
            let columns =
                self.schema.columns.iter().map(convert_column).collect::<restow_client::Result<_>>()?;
            changes.add_rows(RecordBatch::try_new(self.schema.to_arrow(), columns)?).await?;
        }
        Ok(self)
    }

    /// Returns the text of each target column.
    fn parse_rows(&mut self) -> Result<Vec<ArrayRef>> {
        let mut builders = Vec::from_iter(self.targets.iter().map(|_| StringBuilder::with_capacity(0, 0)));
        let mut row = Row::default();
        while !self.input.is_empty() {
            if self.has_ended {
                return Err(create_format_error("data follows the marker of the end"));
            }
            row.text.clear();
            row.fields.clear();
            let step = match self.format.encoding {
                CopyEncoding::Binary => self.parse_binary_row(&mut row)?,
                _ => self.parse_text_row(&mut row)?,
            };
            match step {
                Step::Incomplete if self.is_complete => {
                    return Err(create_format_error("the input ends within a row"));
                }
                Step::Incomplete if self.input.len() > MAX_ROW_BYTES => {
                    return Err(create_format_error(format!("the row has over {MAX_ROW_BYTES} bytes")));
                }
                Step::Incomplete => break,
                Step::End(length) => {
                    self.input.advance(length);
                    self.has_ended = true;
                    continue;
                }
                Step::Row(length) => self.input.advance(length),
            }
            if std::mem::take(&mut self.expects_header) {
                continue;
            }
            self.check_field_count(row.fields.len())?;
            let mut start = 0;
            for ((end, is_null), builder) in row.fields.iter().zip(&mut builders) {
                builder.append_option(if *is_null {
                    None
                } else {
                    Some(decode_text(&row.text[start..*end])?)
                });
                start = *end;
            }
            self.row_count += 1;
        }
        Ok(builders.iter_mut().map(ArrayBuilder::finish).collect())
    }

    fn check_field_count(&self, field_count: usize) -> Result<()> {
        if field_count != self.targets.len() {
            return Err(create_format_error(format!(
                "the row has {field_count} fields for {} columns",
                self.targets.len()
            )));
        }
        Ok(())
    }

    fn parse_text_row(&self, row: &mut Row) -> Result<Step> {
        let CopyFormat { encoding, delimiter, quote, escape, ref null, .. } = self.format;
        let is_csv = encoding == CopyEncoding::Csv;
        let input = &self.input[..];
        let mut index = 0;
        let mut field_start = 0;
        let mut is_quoted = false;
        loop {
            // A decision can depend on the next three bytes.
            if !self.is_complete && input.len() < index + 4 {
                return Ok(Step::Incomplete);
            }
            let (byte, length) = match input[index..] {
                [] if is_quoted => return Ok(Step::Incomplete),
                [first, second, ..]
                    if is_quoted && first == escape && (second == quote || second == escape) =>
                {
                    (Some(second), 2)
                }
                [first, ..] if is_csv && first == quote => {
                    is_quoted = !is_quoted;
                    (None, 1)
                }
                [first, ..] if is_quoted => (Some(first), 1),
                [b'\\', _, ..] if !is_csv => parse_escape(&input[index + 1..]),
                [first, ..] if first != delimiter && first != b'\n' && first != b'\r' => (Some(first), 1),
                ref rest => {
                    row.fields.push((row.text.len(), &input[field_start..index] == null.as_bytes()));
                    if rest.first() != Some(&delimiter) {
                        let length = input.len().min(index + if rest.starts_with(b"\r\n") { 2 } else { 1 });
                        return Ok(if &input[..index] == b"\\." {
                            Step::End(length)
                        } else {
                            Step::Row(length)
                        });
                    }
                    if row.fields.len() == self.targets.len() && !self.expects_header {
                        return Err(create_format_error(format!(
                            "the row has more fields than the {} columns",
                            self.targets.len()
                        )));
                    }
                    field_start = index + 1;
                    (None, 1)
                }
            };
            if let Some(byte) = byte {
                row.text.extend_from_slice(&[byte]);
            }
            index += length;
        }
    }

    /// The header counts as a row.
    fn parse_binary_row(&self, row: &mut Row) -> Result<Step> {
        let mut rest = &self.input[..];
        if self.expects_header {
            let Some(header) = rest.split_off(..BINARY_COPY_HEADER.len()) else {
                return Ok(Step::Incomplete);
            };
            if header[..BINARY_SIGNATURE_BYTES + 4] != BINARY_COPY_HEADER[..BINARY_SIGNATURE_BYTES + 4] {
                return Err(create_format_error("the input lacks the header of the binary format"));
            }
            let extension_bytes = (&header[BINARY_SIGNATURE_BYTES + 4..]).get_u32() as usize;
            return Ok(if rest.len() < extension_bytes {
                Step::Incomplete
            } else {
                Step::Row(header.len() + extension_bytes)
            });
        }
        match rest.try_get_i16() {
            Err(_) => return Ok(Step::Incomplete),
            Ok(-1) => return Ok(Step::End(2)),
            Ok(field_count) => self.check_field_count(field_count as u16 as usize)?,
        }
        for target in &self.targets {
            let Ok(length) = rest.try_get_i32() else { return Ok(Step::Incomplete) };
            if let Ok(length) = usize::try_from(length) {
                let Some(value) = rest.split_off(..length) else { return Ok(Step::Incomplete) };
                convert_to_text(value, PostgresType::from_field(&target.to_arrow()).oid, &mut row.text)?;
            }
            row.fields.push((row.text.len(), length < 0));
        }
        Ok(Step::Row(self.input.len() - rest.len()))
    }
}

fn create_format_error(message: impl std::fmt::Display) -> PostgresError {
    PostgresError::new(states::INVALID_TEXT, message)
}

/// `rest` follows a backslash, and is not empty. Returns the byte, and the length with the backslash.
fn parse_escape(rest: &[u8]) -> (Option<u8>, usize) {
    let parse_number = |digits: &[u8], radix: u32, max_count: usize| {
        let digits = digits.iter().take(max_count).map_while(|digit| char::from(*digit).to_digit(radix));
        digits.fold((0, 0), |(value, count), digit| (value * radix + digit, count + 1))
    };
    match (rest[0], parse_number(rest, 8, 3), parse_number(&rest[1..], 16, 2)) {
        (_, (value, count @ 1..), _) => (Some(value as u8), 1 + count),
        (b'x', _, (value, count @ 1..)) => (Some(value as u8), 2 + count),
        (letter, ..) => (
            Some(
                b"bfnrtv"
                    .iter()
                    .position(|it| *it == letter)
                    .map_or(letter, |index| b"\x08\x0c\n\r\t\x0b"[index]),
            ),
            2,
        ),
    }
}

fn convert_texts(texts: &ArrayRef, column: &Column, zone: &SessionZone) -> restow_client::Result<ArrayRef> {
    if *column.to_arrow().data_type() != DataType::Binary {
        return convert_to_column(texts, column, Some(zone));
    }
    let parse =
        |text: &str| parse_bytes(text).ok_or_else(|| Error::invalid_input("a BYTEA value is malformed"));
    let values = arrow::array::as_string_array(texts).iter().map(|text| text.map(parse).transpose());
    Ok(Arc::new(values.collect::<restow_client::Result<BinaryArray>>()?))
}

#[cfg(test)]
mod tests {
    use arrow::datatypes::{Field, Schema};
    use restow_sql::Command;

    use super::*;

    /// Parses `input` in two parts.
    fn parse_input(options: &str, input: &[u8], split_index: usize) -> Result<Vec<Option<String>>> {
        let Command::CopyFrom { format, .. } = Command::parse(&format!("COPY t FROM STDIN {options}"))?
        else {
            panic!()
        };
        let fields = ["a", "b"].map(|name| Field::new(name, DataType::Utf8, true));
        let schema = TableSchema::from_arrow(&Schema::new(fields.to_vec()))?;
        let mut parser = CopyParser::new(schema.into(), &[], format, SessionZone::new("UTC")?)?;
        let mut values = Vec::new();
        for (part, is_complete) in [(&input[..split_index], false), (&input[split_index..], true)] {
            parser.input.extend_from_slice(part);
            parser.is_complete = is_complete;
            let columns = parser.parse_rows()?;
            let [first, second] = [0, 1].map(|index| arrow::array::as_string_array(&columns[index]));
            values.extend(
                first.iter().zip(second).flat_map(<[_; 2]>::from).map(|text| text.map(str::to_owned)),
            );
        }
        Ok(values)
    }

    #[test]
    fn rows_do_not_depend_on_the_boundaries_of_messages() {
        let binary =
            [BINARY_COPY_HEADER, b"\0\x02\0\0\0\x02a\n\xff\xff\xff\xff\0\x02\0\0\0\0\0\0\0\x03\"\t,\xff\xff"]
                .concat();
        for (options, input) in [
            ("", &b"\\141\\n\t\\N\r\n\t\\x22\\t,\n\\.\n"[..]),
            ("CSV HEADER", b"a,b\n\"a\n\",\r\n\"\",\"\"\"\t,\""),
            ("BINARY", &binary),
        ] {
            let expected = [Some("a\n"), None, Some(""), Some("\"\t,")].map(|text| text.map(str::to_owned));
            for split_index in 0..=input.len() {
                assert_eq!(
                    parse_input(options, input, split_index).unwrap(),
                    expected,
                    "{options} {split_index}"
                );
            }
        }
    }

    #[test]
    fn malformed_input_is_rejected() {
        for (options, input) in [
            ("", &b"a\n"[..]),
            ("", b"a\tb\tc\n"),
            ("CSV", b"a,\"b"),
            ("", b"\\.\na\tb\n"),
            ("", b"a\t\xff\n"),
            ("BINARY", b"a"),
        ] {
            assert!(parse_input(options, input, 0).is_err(), "{input:?}");
        }
    }
}
