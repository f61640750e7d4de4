//! Finds the delimiter and the header of delimited text from its first rows.

use std::borrow::Cow;
use std::cmp::Reverse;

use restow_types::{Error, Result, TableSchema};

use super::chunks::Position;
use super::columns::find_table_column;
use super::dates::split_timestamp;
use super::delimited::Tokenizer;
use super::numbers::is_number;
use crate::TextOptions;

/// In the order of preference.
const DELIMITERS: [u8; 4] = *b"\t;,|";
const SAMPLE_ROWS: usize = 200;

pub(super) struct Header {
    pub delimiter: u8,
    /// An empty name stands for a field that must be empty, such as the one after a trailing delimiter.
    pub names: Vec<String>,
    /// The usual number of fields in a row, which exceeds that of the header if only rows end with a delimiter.
    pub row_width: usize,
    pub line: u64,
    pub has_title: bool,
    /// The start of the line after the header, relative to the text.
    pub end: Position,
}

struct Row<'a> {
    fields: Vec<Cow<'a, str>>,
    line: u64,
    end: Position,
}

/// The first non-empty rows as split by one delimiter.
struct Sample<'a> {
    delimiter: u8,
    rows: Vec<Row<'a>>,
    /// The error that ended the sample.
    error: Option<Error>,
    usual_width: usize,
    header_index: usize,
    /// The number of the header's fields that name a column of the table.
    match_count: usize,
}

pub(super) fn find_header(text: &str, table: Option<&TableSchema>, options: &TextOptions) -> Result<Header> {
    let delimiters = match (options.delimiter, find_declared_delimiter(text)) {
        (Some(delimiter), _)
            if !delimiter.is_ascii_punctuation() && delimiter != b'\t' || delimiter == b'"' =>
        {
            return Err(Error::invalid_input(
                "--delimiter must be a tab or ASCII punctuation other than a quote",
            ));
        }
        (Some(delimiter), _) | (None, Some(delimiter)) => vec![delimiter],
        (None, None) => DELIMITERS.to_vec(),
    };
    let samples = delimiters.into_iter().map(|delimiter| Sample::read(text, delimiter, table, options));
    let mut sample = samples.min_by_key(|sample| Reverse(sample.rate_fit())).expect("there is a delimiter");
    let Some(header) = sample.rows.get(sample.header_index) else {
        return Err(sample.error.take().unwrap_or_else(|| match options.header_line {
            Some(line) => {
                Error::invalid_input(format!("--header-line {line} is not the start of a non-empty row"))
            }
            None => Error::invalid_input("the file is empty; it needs at least a line of column names"),
        }));
    };
    if let Some(value) =
        header.find_data_value().filter(|_| sample.match_count == 0 && options.header_line.is_none())
    {
        return Err(Error::invalid_input(format!(
            "line {0}: expected column names and found the value {value:?}; add a header line, or pass \
             --header-line {0} if these are the names",
            header.line
        )));
    }
    Ok(Header {
        delimiter: sample.delimiter,
        names: header.fields.iter().map(|name| name.trim().to_owned()).collect(),
        row_width: sample.usual_width.max(header.fields.len()),
        line: header.line,
        has_title: sample.header_index > 0 && options.header_line.is_none(),
        end: header.end,
    })
}

/// Reads Excel's first line `sep=;`.
fn find_declared_delimiter(text: &str) -> Option<u8> {
    match text.strip_prefix("sep=")?.as_bytes() {
        [delimiter, b'\r' | b'\n', ..] if DELIMITERS.contains(delimiter) => Some(*delimiter),
        _ => None,
    }
}

impl Row<'_> {
    fn count_values(&self) -> usize {
        self.fields.iter().filter(|field| !field.is_empty()).count()
    }

    fn find_data_value(&self) -> Option<&str> {
        self.fields
            .iter()
            .map(AsRef::as_ref)
            .find(|field| is_number(field) || split_timestamp(field).is_some())
    }

    /// A title fills at most half of a row of `width` fields, or is a label with a value.
    fn is_title(&self, width: usize) -> bool {
        let is_labelled_value = width > 2 && self.fields.iter().skip(2).all(|field| field.is_empty());
        self.count_values() * 2 <= width || is_labelled_value
    }
}

impl<'a> Sample<'a> {
    fn read(text: &'a str, delimiter: u8, table: Option<&TableSchema>, options: &TextOptions) -> Self {
        let first_line =
            options.header_line.unwrap_or(1 + u64::from(find_declared_delimiter(text).is_some()));
        let mut tokenizer = Tokenizer::new(text, delimiter, 1);
        // Lines above the header need not have balanced quotes.
        while tokenizer.line < first_line && tokenizer.offset < text.len() {
            let rest = &text[tokenizer.offset..];
            let length = rest.find(['\r', '\n']).map_or(rest.len(), |index| index + 1);
            tokenizer.offset += length + usize::from(rest.as_bytes()[length - 1..].starts_with(b"\r\n"));
            tokenizer.line += 1;
        }
        let (mut rows, mut error) = (Vec::new(), None);
        while rows.len() < SAMPLE_ROWS {
            let mut fields = Vec::new();
            let Ok(Some(line)) = tokenizer.read_record(&mut fields).map_err(|cause| error = Some(cause))
            else {
                break;
            };
            let row =
                Row { fields, line, end: Position { offset: tokenizer.offset as u64, line: tokenizer.line } };
            rows.extend(Some(row).filter(|row| row.count_values() > 0));
        }
        let count_rows = |width: usize| rows.iter().filter(|row| row.fields.len() == width).count();
        let widths = rows.iter().map(|row| row.fields.len());
        let usual_width = widths.max_by_key(|width| (count_rows(*width), *width)).unwrap_or(0);
        let mut sample = Self { delimiter, rows, error, usual_width, header_index: 0, match_count: 0 };
        (sample.header_index, sample.match_count) = sample.choose_header(table, options);
        sample
    }

    /// Returns the index of the header, and how many of the table's columns it names.
    fn choose_header(&self, table: Option<&TableSchema>, options: &TextOptions) -> (usize, usize) {
        let count_matches = |row: &Row| {
            let is_match =
                |name: &&Cow<str>| table.is_some_and(|table| find_table_column(table, name).is_some());
            row.fields.iter().filter(is_match).count()
        };
        let used_width =
            |row: &Row| row.fields.iter().rposition(|field| !field.is_empty()).map_or(0, |index| index + 1);
        let width = self.rows.iter().map(used_width).max().unwrap_or(0).min(self.usual_width);
        let first_index = match options.header_line {
            Some(line) => self.rows.iter().position(|row| row.line == line).unwrap_or(self.rows.len()),
            None => self.rows.iter().position(|row| !row.is_title(width)).unwrap_or(0),
        };
        let first = (first_index, self.rows.get(first_index).map_or(0, count_matches));
        if options.header_line.is_some() || table.is_none() {
            return first;
        }
        // Above a row that names every column of the table, even full rows are titles.
        let is_complete = |count: usize| table.is_some_and(|table| count >= table.columns.len());
        let mut counts = self.rows.iter().map(count_matches).enumerate();
        let complete =
            counts.find(|(index, count)| is_complete(*count) || *index == first_index && *count > 0);
        complete.unwrap_or(first)
    }

    /// The delimiter with the greatest rating is chosen.
    fn rate_fit(&self) -> (usize, bool, bool, usize) {
        let Some(header) = self.rows.get(self.header_index) else { return Default::default() };
        let body = &self.rows[self.header_index..];
        let regular_count = body.iter().filter(|row| row.fields.len() == self.usual_width).count();
        // Left whole, the first row of a file without a header would pass for one name.
        let is_unsplit =
            matches!(&header.fields[..], [name] if name.bytes().any(|byte| DELIMITERS.contains(&byte)));
        (
            self.match_count,
            header.find_data_value().is_none() && !is_unsplit,
            header.fields.len() > 1,
            regular_count,
        )
    }
}
