//! Presents the records of delimited text and of JSON Lines in one form.

use std::borrow::Cow;

use restow_types::{Error, MAX_COLUMN_NAME_BYTES, Result};
use serde::de::IgnoredAny;

use super::chunks::Chunk;
use super::delimited::Tokenizer;
use super::header::Header;
use crate::flatten::NAME_SEPARATOR;
use crate::{TextOptions, TotalRow};

const TOTAL_LABELS: [&str; 5] = ["total", "totals", "grand total", "subtotal", "sum"];

pub(super) enum Syntax {
    Delimited(Header),
    JsonLines,
}

/// What the syntax says about the type of a value.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Origin {
    /// A delimited field, which may be of any type.
    Field,
    JsonString,
    /// A number, boolean, array or object, as JSON text.
    JsonValue,
}

/// Identifies a column by its index in the header, or by its key in an object.
#[derive(Clone, Copy)]
pub(super) enum Key<'a> {
    Index(usize),
    /// `position` is that of the key in its object, which is usually the same in every line.
    Name {
        name: &'a str,
        position: usize,
    },
}

#[derive(Clone, Copy)]
pub(super) struct Cell<'a> {
    pub text: &'a str,
    pub origin: Origin,
}

pub(super) trait RecordSink {
    /// `cell` is `None` for a null.
    fn add_cell(&mut self, key: Key, cell: Option<Cell>, line: u64) -> Result<()>;
    fn finish_record(&mut self) {}
}

impl Syntax {
    pub fn get_header(&self) -> Option<&Header> {
        if let Self::Delimited(header) = self { Some(header) } else { None }
    }

    /// Passes every non-empty record of `chunk` to `sink`.
    pub fn read_records(
        &self,
        chunk: &Chunk,
        options: &TextOptions,
        sink: &mut impl RecordSink,
    ) -> Result<()> {
        match self {
            Self::Delimited(header) => read_rows(chunk, header, options, sink),
            Self::JsonLines => read_objects(chunk, options, sink),
        }
    }
}

fn create_cell<'a>(text: &'a str, origin: Origin, options: &TextOptions) -> Option<Cell<'a>> {
    let is_null =
        text.is_empty() && origin == Origin::Field || options.null_values.iter().any(|value| value == text);
    (!is_null).then_some(Cell { text, origin })
}

fn read_rows(
    chunk: &Chunk,
    header: &Header,
    options: &TextOptions,
    sink: &mut impl RecordSink,
) -> Result<()> {
    let text = chunk.decode_text()?;
    let content_end = text.trim_end_matches(['\r', '\n', ' ', header.delimiter as char]).len();
    let mut tokenizer = Tokenizer::new(text, header.delimiter, chunk.first_line);
    let mut fields = Vec::new();
    let mut start = 0;
    while let Some(line) = tokenizer.read_record(&mut fields)? {
        let source = &text[std::mem::replace(&mut start, tokenizer.offset)..tokenizer.offset];
        // In a file of one column, `""` is the only way to write a null.
        if fields.iter().all(|field| field.is_empty()) && !(header.names.len() == 1 && source.contains('"')) {
            continue;
        }
        if chunk.is_last && tokenizer.offset >= content_end && is_skipped_total(&fields, line, options)? {
            continue;
        }
        check_width(&fields, header, line)?;
        for (index, field) in fields.iter().enumerate().skip(usize::from(header.skips_row_numbers)) {
            if header.names.get(index).is_some_and(|name| !name.is_empty()) {
                sink.add_cell(Key::Index(index), create_cell(field, Origin::Field, options), line)?;
            } else if !(field.is_empty() || options.ignore_unknown_columns && index < header.names.len()) {
                return Err(Error::invalid_input(format!(
                    "line {line}, field {}: the value {field:.80?} has no column name in line {}; name the column \
                     or quote the field that contains the delimiter",
                    index + 1,
                    header.line
                )));
            }
        }
        sink.finish_record();
    }
    Ok(())
}

fn is_skipped_total(fields: &[Cow<str>], line: u64, options: &TextOptions) -> Result<bool> {
    let label = fields.iter().find(|field| !field.is_empty()).map_or("", |field| field.trim_end_matches(':'));
    if !TOTAL_LABELS.iter().any(|total| total.eq_ignore_ascii_case(label)) {
        return Ok(false);
    }
    options.total_row.map(|action| action == TotalRow::Skip).ok_or_else(|| {
        Error::invalid_input(format!(
            "line {line}: the last row starts with {label:?} and may be a row of totals; pass --total-row skip or \
             --total-row keep"
        ))
    })
}

/// A row with another number of fields is truncated or shifted, even if its extra fields are empty.
fn check_width(fields: &[Cow<str>], header: &Header, line: u64) -> Result<()> {
    if fields.len() == header.names.len() || fields.len() == header.row_width {
        return Ok(());
    }
    let named_count = header.names.iter().rposition(|name| !name.is_empty()).map_or(0, |index| index + 1);
    let remedy = match header.names.get(fields.len()) {
        _ if fields.len() == named_count => return Ok(()),
        Some(name) => format!("column {name:?} is missing; complete or remove the row"),
        None => format!("quote each field that contains {:?}", header.delimiter as char),
    };
    Err(Error::invalid_input(format!(
        "line {line}: the row has {} fields and the header in line {} has {}; {remedy}",
        fields.len(),
        header.line,
        header.names.len()
    )))
}

fn read_objects(chunk: &Chunk, options: &TextOptions, sink: &mut impl RecordSink) -> Result<()> {
    let lines =
        chunk.decode_text()?.split('\n').flat_map(|text| text.strip_suffix('\r').unwrap_or(text).split('\r'));
    let mut members = Vec::new();
    for (line, text) in (chunk.first_line..).zip(lines).filter(|(_, text)| !text.trim_ascii().is_empty()) {
        if !text.trim_ascii_start().starts_with('{') {
            return Err(Error::invalid_input(format!(
                "line {line}: expected one JSON object; remove the line"
            )));
        }
        if text.trim_ascii_end().ends_with("},") {
            return Err(Error::invalid_input(format!(
                "line {line}: a comma follows the JSON object; remove it, since each line must be one JSON object"
            )));
        }
        check_json(text).map_err(|error| convert_json_error(&error, line))?;
        split_members(text, &mut members);
        if options.flatten {
            let mut position = 0;
            flatten_members(&members, "", line, &mut |name, value| {
                position += 1;
                add_member(name, position - 1, value, line, options, sink)
            })?;
        } else {
            for (position, (name, value)) in members.iter().enumerate() {
                add_member(&unescape_string(name, line)?, position, value, line, options, sink)?;
            }
        }
        sink.finish_record();
    }
    Ok(())
}

/// `value` is JSON text.
#[inline]
fn add_member(
    name: &str,
    position: usize,
    value: &str,
    line: u64,
    options: &TextOptions,
    sink: &mut impl RecordSink,
) -> Result<()> {
    let (text, origin) = match value.starts_with('"') {
        true => (unescape_string(value, line)?, Origin::JsonString),
        false => (value.into(), Origin::JsonValue),
    };
    let cell = create_cell(&text, origin, options).filter(|_| value != "null");
    sink.add_cell(Key::Name { name, position }, cell, line)
}

/// Calls `visit` with the joined name of each value that is no object. A null can stand for an object, and is skipped.
fn flatten_members(
    members: &[(&str, &str)],
    prefix: &str,
    line: u64,
    visit: &mut dyn FnMut(&str, &str) -> Result<()>,
) -> Result<()> {
    // This also bounds the recursion.
    if prefix.len() > MAX_COLUMN_NAME_BYTES {
        return Err(Error::invalid_input(format!(
            "line {line}: the nested keys {prefix:.80?} exceed a column name's {MAX_COLUMN_NAME_BYTES} bytes; omit --flatten"
        )));
    }
    for (name, value) in members.iter().filter(|(_, value)| *value != "null") {
        let name = prefix.to_owned() + &unescape_string(name, line)?;
        if value.starts_with('{') {
            let mut children = Vec::new();
            split_members(value, &mut children);
            flatten_members(&children, &format!("{name}{NAME_SEPARATOR}"), line, visit)?;
        } else {
            visit(&name, value)?;
        }
    }
    Ok(())
}

fn convert_json_error(error: &serde_json::Error, line: u64) -> Error {
    let message = error.to_string();
    Error::invalid_input(format!(
        "line {line}, byte {}: {}; each line must be one JSON object",
        error.column(),
        message.rsplit_once(" at line ").map_or(&*message, |(cause, _)| cause)
    ))
}

/// Also accepts `NaN` and `Infinity` as numbers, which Python writes by default.
fn check_json(text: &str) -> serde_json::Result<IgnoredAny> {
    serde_json::from_str(text)
        .or_else(|_| serde_json::from_str(&text.replace("NaN", "0.0").replace("Infinity", "0.000000")))
}

fn unescape_string(literal: &str, line: u64) -> Result<Cow<'_, str>> {
    if literal.bytes().any(|byte| byte == b'\\') {
        serde_json::from_str(literal).map_err(|error| convert_json_error(&error, line))
    } else {
        Ok(literal[1..literal.len() - 1].into())
    }
}

/// Replaces `members` by the keys and values of the valid JSON `object` as text, which keeps every digit of a number.
fn split_members<'a>(object: &'a str, members: &mut Vec<(&'a str, &'a str)>) {
    members.clear();
    let mut depth = 0;
    let mut start = 0;
    let mut key = None;
    let mut bytes = object.bytes().enumerate();
    while let Some((index, byte)) = bytes.next() {
        match byte {
            b'"' => {
                while let Some((_, b'\\')) = bytes.find(|(_, byte)| matches!(byte, b'"' | b'\\')) {
                    bytes.next();
                }
            }
            b'{' if depth == 0 => (depth, start) = (1, index + 1),
            b':' if depth == 1 => (key, start) = (Some(object[start..index].trim_ascii()), index + 1),
            b',' | b'}' if depth == 1 => {
                members.extend(key.take().map(|key| (key, object[start..index].trim_ascii())));
                start = index + 1;
            }
            b'{' | b'[' => depth += 1,
            b'}' | b']' => depth -= 1,
            _ => {}
        }
    }
}
