//! Finds the delimiter and the header of delimited text from its first rows.

use std::cmp::Reverse;

use restow_types::{Error, Result, TableSchema};

use super::chunks::Position;
use super::columns::find_table_column;
use super::comments::{find_last_comment, fits_rows, is_comment, is_punctuated_prose};
use super::sample::{DELIMITERS, Row, Sample};
use super::titles::check_titles;
use crate::TextOptions;

/// The names that pandas gives to an unnamed index, in the order of preference.
const INDEX_NAMES: [&str; 2] = ["index", "level_0"];

#[derive(Clone)]
pub(super) struct Header {
    pub delimiter: u8,
    /// An empty name stands for a field that must be empty, such as the one after a trailing delimiter.
    pub names: Vec<String>,
    /// The usual number of fields in a row, which exceeds that of the header if only rows end with a delimiter.
    pub row_width: usize,
    pub line: u64,
    pub has_title: bool,
    /// Whether the first field has no name in the file, and no column in the table.
    pub may_have_row_numbers: bool,
    /// Whether the first field is left out.
    pub skips_row_numbers: bool,
    /// The columns whose quotes mark their numbers as text.
    pub quoted_columns: Vec<String>,
    /// The start of the line after the header, relative to the text.
    pub end: Position,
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
    let read_sample = |first_line| {
        let samples =
            delimiters.iter().map(|delimiter| Sample::read(text, *delimiter, first_line, table, options));
        samples.min_by_key(|sample| Reverse(sample.rate_fit())).expect("there is a delimiter")
    };
    let first_line = options.header_line.unwrap_or(1 + u64::from(find_declared_delimiter(text).is_some()));
    let mut sample = read_sample(first_line);
    let mut has_comments = false;
    if let Some((line, comment)) =
        find_last_comment(text, first_line).filter(|_| options.header_line.is_none())
    {
        let uncommented = read_sample(line + 1);
        // Without a header such as `#;name`, values such as `Doe, Jane` can suggest another delimiter.
        let needs_alternative = uncommented.match_count == 0 && !fits_rows(comment, &uncommented);
        let alternative = delimiters
            .iter()
            .filter(|delimiter| needs_alternative && !is_punctuated_prose(comment, **delimiter))
            .map(|delimiter| Sample::read(text, *delimiter, line + 1, table, options))
            .find(|rows| fits_rows(comment, rows));
        // Only a header decides the delimiter, and never a comment.
        if let Some(rows) = alternative.filter(|_| sample.match_count == 0)
            && !is_comment(line, comment, &rows)?
        {
            sample = Sample::read(text, rows.delimiter, first_line, table, options);
        } else if uncommented.match_count >= sample.match_count && is_comment(line, comment, &uncommented)? {
            // A quoted name can continue on the next line.
            let is_full_row = |row: &&Row| row.fields.len() > 1 && row.fields.len() == sample.usual_width;
            let continued_row = sample.rows.iter().find(|row| row.line == line && row.end.line > line + 1);
            if let Some(row) = continued_row.filter(is_full_row).filter(|_| uncommented.match_count == 0) {
                return Err(create_ambiguity_error(line, row.end.line));
            }
            has_comments = true;
            sample = uncommented;
        }
    }
    let Some(header) = sample.rows.get(sample.header_index) else {
        return Err(sample.error.take().unwrap_or_else(|| match options.header_line {
            Some(line) => {
                Error::invalid_input(format!("--header-line {line} is not the start of a non-empty row"))
            }
            None => Error::invalid_input(
                "the file is empty; it needs at least a line of column names, or one JSON object",
            ),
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
    if let Some(title) = sample.find_ambiguous_title().filter(|_| options.header_line.is_none()) {
        return Err(create_ambiguity_error(title.line, header.line));
    }
    if options.header_line.is_none() {
        let all_rows = Sample::read(text, sample.delimiter, first_line, table, options).rows;
        let comments = all_rows.iter().take_while(|row| row.line < sample.rows[0].line);
        check_titles(comments.chain(&sample.rows[..sample.header_index]), &sample, table, options)?;
    }
    let mut names: Vec<_> = header.fields.iter().map(|name| name.trim().to_owned()).collect();
    let mut may_have_row_numbers = false;
    if header.has_unnamed_index() && sample.list_values(sample.header_index, 0).next().is_some() {
        let is_unused = |name: &&str| !names.iter().any(|other| other.eq_ignore_ascii_case(name));
        let name = INDEX_NAMES.into_iter().find(is_unused).unwrap_or_default();
        may_have_row_numbers = table.is_none_or(|table| find_table_column(table, name).is_none());
        names[0] = name.to_owned();
    }
    let quoted_columns = sample.list_quoted_fields().into_iter().map(|index| names[index].clone());
    Ok(Header {
        delimiter: sample.delimiter,
        quoted_columns: quoted_columns.filter(|name| !name.is_empty()).collect(),
        may_have_row_numbers: may_have_row_numbers && !names[0].is_empty(),
        skips_row_numbers: false,
        row_width: sample.usual_width.max(header.fields.len()),
        line: header.line,
        has_title: (has_comments || sample.header_index > 0) && options.header_line.is_none(),
        end: header.end,
        names,
    })
}

impl Header {
    pub fn skip_row_numbers(&mut self) {
        self.names[0].clear();
        self.skips_row_numbers = true;
    }
}

pub(super) fn create_ambiguity_error(title_line: u64, header_line: u64) -> Error {
    Error::invalid_input(format!(
        "line {title_line}: this line or line {header_line} may be the header; pass --header-line {header_line} if \
         line {title_line} is a title, or else --header-line {title_line}, and give each row as many fields as the header"
    ))
}

/// Reads Excel's first line `sep=;`.
fn find_declared_delimiter(text: &str) -> Option<u8> {
    match text.strip_prefix("sep=")?.as_bytes() {
        [delimiter, b'\r' | b'\n', ..] if DELIMITERS.contains(delimiter) => Some(*delimiter),
        _ => None,
    }
}
