//! Distinguishes a comment above the header from a header that starts with `#`, as NumPy writes it.

use std::collections::HashSet;

use restow_types::Result;

use super::header::create_ambiguity_error;
use super::profile::is_missing_marker;
use super::sample::{Row, Sample};

/// A row of data can have a few words in columns of numbers, but rarely this many distinct ones.
const CERTAIN_NAME_COUNT: usize = 3;
const MAX_NAME_WORDS: usize = 4;
/// They join the nouns of a name such as `weight in kg`.
const NAME_PREPOSITIONS: [&str; 3] = ["in", "of", "per"];
/// A short comment with one of these describes the file, and not its only column.
const TITLE_WORDS: [&str; 10] =
    ["comment", "data", "dataset", "export", "exported", "file", "generated", "list", "report", "results"];
const SENTENCE_WORDS: [&str; 16] = [
    "are", "at", "be", "by", "do", "for", "from", "is", "not", "on", "only", "please", "see", "this", "was",
    "with",
];

/// Returns the number and the text of the last of the lines with `#` that the file starts with.
pub(super) fn find_last_comment(text: &str, first_line: u64) -> Option<(u64, &str)> {
    let lines = text.split('\n').flat_map(|line| line.strip_suffix('\r').unwrap_or(line).split('\r'));
    let lines = (1..).zip(lines).skip(first_line as usize - 1).filter(|(_, line)| !line.trim().is_empty());
    lines.take_while(|(_, line)| line.starts_with('#')).last()
}

/// Returns whether the delimiter of `sample` splits each row, and `comment` into as many fields as one of them.
pub(super) fn fits_rows(comment: &str, sample: &Sample) -> bool {
    let widths =
        [comment.split(char::from(sample.delimiter)).count(), split_quoted(comment, sample.delimiter).len()];
    sample.rows.iter().all(|row| row.fields.len() > 1)
        && sample.rows.iter().any(|row| widths.iter().any(|width| has_width(row, *width)))
}

/// Splits `comment` at each `delimiter` outside quotes. A comment can also use quotes without this meaning.
fn split_quoted(comment: &str, delimiter: u8) -> Vec<&str> {
    if !comment.matches('"').count().is_multiple_of(2) {
        return comment.split(char::from(delimiter)).collect();
    }
    let mut is_quoted = false;
    let is_separator = |character| {
        is_quoted ^= character == '"';
        !is_quoted && character == char::from(delimiter)
    };
    comment.split(is_separator).collect()
}

/// Returns whether `comment` is spaced like a sentence around `delimiter`, and has a part that is no name.
pub(super) fn is_punctuated_prose(comment: &str, delimiter: u8) -> bool {
    let parts = || comment.trim_start_matches('#').split(char::from(delimiter));
    parts().all(|part| part.starts_with(' ')) && parts().any(is_prose)
}

/// A row of several fields may also have a trailing delimiter.
fn has_width(row: &Row, width: usize) -> bool {
    row.fields.len() == width || width > 1 && row.fields.len() == width + 1 && row.fields[width].is_empty()
}

/// Returns false if `comment` is a header such as `#id,name`, and fails if it or the next row may be the header.
/// `sample` has the rows after it.
pub(super) fn is_comment(line: u64, comment: &str, sample: &Sample) -> Result<bool> {
    let Some(header) = sample.get_header().filter(|header| header.find_data_value().is_none()) else {
        return Ok(false);
    };
    let mut parts: Vec<_> = comment.split(char::from(sample.delimiter)).collect();
    if sample.match_count > 0 {
        return Ok(true);
    }
    // `#` is a common name for a column of ranks or row numbers.
    if let ["#", others @ ..] = &parts[..]
        && parts.iter().filter(|part| !part.is_empty()).count() >= header.count_values()
        && others.first().is_some_and(|name| !name.is_empty())
        && !others.iter().all(|name| name.is_empty() || is_prose(name))
    {
        return Err(create_ambiguity_error(line, header.line));
    }
    if !has_width(header, parts.len()) {
        parts = split_quoted(comment, sample.delimiter);
    }
    if !has_width(header, parts.len()) {
        return Ok(true);
    }
    let names: Vec<_> = parts.iter().map(|part| part.trim_start_matches('#').trim()).collect();
    // A sentence is longer than names, and is not spaced like the rows.
    let is_sentence = comment.starts_with("# ")
        && parts.len() > 1
        && parts[1..].iter().all(|part| part.starts_with(' '))
        && !header.is_spaced
        && names.iter().any(|name| name.split_whitespace().count() > 2);
    let has_other_names = names.iter().all(|name| is_name(name))
        && !matches!(names[..], [name] if has_word(name, &TITLE_WORDS) || !name.contains(char::is_alphabetic))
        && names.iter().zip(&header.fields).all(|(name, field)| !name.eq_ignore_ascii_case(field.trim()));
    let typed_name_count = count_typed_names(header, sample);
    // Below a list of other names, a word above numbers can be a value such as `unknown`.
    if typed_name_count >= if has_other_names { CERTAIN_NAME_COUNT } else { 1 }
        || is_sentence && (names.iter().any(|name| is_prose(name)) || has_lowercase_names(header, sample))
    {
        return Ok(true);
    }
    Err(create_ambiguity_error(line, header.line))
}

/// Counts the distinct words of `header` that stand above numbers or dates, and do not mark a missing value.
fn count_typed_names(header: &Row, sample: &Sample) -> usize {
    let is_typed_name = |(column, field): &(usize, &str)| {
        !is_missing_value(field) && sample.has_data_values(sample.header_index, *column)
    };
    let fields = header.fields.iter().map(|field| field.trim()).enumerate();
    HashSet::<_>::from_iter(fields.filter(is_typed_name).map(|(_, field)| field)).len()
}

/// Returns whether `header` has no capital letter, although each value of one of its columns has one.
fn has_lowercase_names(header: &Row, sample: &Sample) -> bool {
    let has_capitals = |column| {
        let mut values = sample.list_values(sample.header_index, column).peekable();
        values.peek().is_some() && values.all(|(_, value)| value.contains(char::is_uppercase))
    };
    let is_lowercase =
        |field: &str| field.contains(char::is_lowercase) && !field.contains(char::is_uppercase);
    header.fields.iter().all(|field| is_lowercase(field) && !is_missing_value(field))
        && (0..header.fields.len()).any(has_capitals)
}

fn is_missing_value(field: &str) -> bool {
    field.is_empty() || is_missing_marker(field) || field.eq_ignore_ascii_case("unknown")
}

/// Returns whether `text` is quoted, or has one or two words, or nouns with a preposition.
fn is_name(text: &str) -> bool {
    match text.split_whitespace().count() {
        0 => false,
        _ if text.starts_with('"') && text.ends_with('"') => true,
        1 | 2 => !has_labelled_value(text),
        _ => !is_prose(text) && has_word(text, &NAME_PREPOSITIONS),
    }
}

fn is_prose(text: &str) -> bool {
    let word_count = text.split_whitespace().count();
    has_labelled_value(text)
        || word_count > MAX_NAME_WORDS
        || word_count > 2 && (text.ends_with(['.', '!']) || has_word(text, &SENTENCE_WORDS))
}

fn has_labelled_value(text: &str) -> bool {
    text.contains([':', '='])
        || text.split_whitespace().any(|word| word.starts_with(|first: char| first.is_ascii_digit()))
}

fn has_word(text: &str, words: &[&str]) -> bool {
    text.split_whitespace().any(|word| words.iter().any(|other| other.eq_ignore_ascii_case(word)))
}
