//! Finds the delimiter and the header of delimited text from its first rows.

use std::cmp::Reverse;

use restow_types::{Error, Result, TableSchema};

use super::chunks::Position;
use super::columns::find_table_column;
use super::sample::{DELIMITERS, Sample};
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
        has_comments =
            uncommented.match_count >= sample.match_count && is_comment(line, comment, &uncommented)?;
        sample = if has_comments { uncommented } else { sample };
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

/// Returns the number and the text of the last of the lines with `#` that the file starts with.
fn find_last_comment(text: &str, first_line: u64) -> Option<(u64, &str)> {
    let lines = text.split('\n').flat_map(|line| line.strip_suffix('\r').unwrap_or(line).split('\r'));
    let lines = (1..).zip(lines).skip(first_line as usize - 1).filter(|(_, line)| !line.trim().is_empty());
    lines.take_while(|(_, line)| line.starts_with('#')).last()
}

/// Returns false if `comment` is a header such as `#id,name`. `sample` has the rows after it.
fn is_comment(line: u64, comment: &str, sample: &Sample) -> Result<bool> {
    let Some(header) = sample.get_header().filter(|header| header.find_data_value().is_none()) else {
        return Ok(false);
    };
    let parts: Vec<_> = comment.split(char::from(sample.delimiter)).collect();
    // NumPy starts a header with `# ` too. A sentence is longer than names, and is not spaced like the rows.
    let is_sentence = comment.starts_with("# ")
        && parts.len() > 1
        && parts[1..].iter().all(|part| part.starts_with(' '))
        && !header.is_spaced
        && parts.iter().any(|part| part.trim_start_matches('#').split_whitespace().count() > 2);
    // Below a list of other names, a single word above numbers can be a value such as `unknown`.
    let names: Vec<_> = parts.iter().map(|part| part.trim_start_matches('#').trim()).collect();
    let has_other_names = names.len() > 1
        && names.iter().all(|name| is_short_name(name))
        && names.iter().zip(&header.fields).all(|(name, field)| !name.eq_ignore_ascii_case(field.trim()));
    let typed_column_count = (0..header.fields.len())
        .filter(|column| {
            !header.fields[*column].is_empty() && sample.has_data_values(sample.header_index, *column)
        })
        .count();
    let is_header_certain = sample.match_count > 0 || typed_column_count > usize::from(has_other_names);
    if is_sentence || is_header_certain || parts.len() != header.fields.len() {
        return Ok(true);
    }
    Err(create_ambiguity_error(line, header.line))
}

/// Returns whether `text` has one or two words, and is no label with a value.
fn is_short_name(text: &str) -> bool {
    matches!(text.split_whitespace().count(), 1 | 2)
        && !text.contains([':', '='])
        && !text.split_whitespace().any(|word| word.starts_with(|first: char| first.is_ascii_digit()))
}

fn create_ambiguity_error(title_line: u64, header_line: u64) -> Error {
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
