//! The functions that find all matches of a regular expression.
//!
//! The search for one match can read the whole rest of the text, so finding all can take quadratic time. Unlike
//! DataFusion's loops, these check for an interruption between matches.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, StringArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::{Result, exec_datafusion_err, exec_err};
use regex::Regex;

use crate::general::wrap_error;
use crate::work_limits::check_interruption;

/// The most bytes that searches may read between two checks.
const CHECK_INTERVAL_BYTES: usize = 1 << 20;

/// The arguments of one row, none of which is null.
struct Row<'a> {
    columns: &'a [ArrayRef],
    index: usize,
}

#[derive(Default)]
struct InterruptionChecker {
    unchecked_bytes: usize,
}

/// `regexp_count(text, pattern[, start[, flags]])`
pub(in crate::general) fn count_matches(arguments: &[ArrayRef], _: &DataType) -> Result<ArrayRef> {
    let counts: Int64Array = map_rows("regexp_count", arguments, 3, |row, regex, checker| {
        let Some(text) = skip_characters("regexp_count", row.get_text(0), row.get_integer(2, 1))? else {
            return Ok(0);
        };
        regex.find_iter(text).try_fold(0, |count, _| checker.add_search(text).map(|()| count + 1))
    })?;
    Ok(Arc::new(counts))
}

/// `regexp_instr(text, pattern[, start[, N[, flags[, group]]]])`
pub(in crate::general) fn locate_matches(arguments: &[ArrayRef], _: &DataType) -> Result<ArrayRef> {
    let positions: Int64Array = map_rows("regexp_instr", arguments, 4, |row, regex, checker| {
        let start = row.get_integer(2, 1);
        let text = skip_characters("regexp_instr", row.get_text(0), start)?;
        let match_number = row.get_integer(3, 1);
        if match_number < 1 {
            return exec_err!("regexp_instr requires N to be 1 or greater, not {match_number}");
        }
        let Some(text) = text else { return Ok(0) };
        let group = row.get_integer(5, 0).max(0) as usize;
        for (number, found) in (1..).zip(regex.find_iter(text)) {
            checker.add_search(text)?;
            if number == match_number {
                let found = match group {
                    0 => Some(found),
                    _ => regex.captures_at(text, found.start()).and_then(|groups| groups.get(group)),
                };
                return Ok(found.map_or(0, |found| start + text[..found.start()].chars().count() as i64));
            }
        }
        Ok(0)
    })?;
    Ok(Arc::new(positions))
}

/// `regexp_replace(text, pattern, replacement, flags)`
pub(in crate::general) fn replace_matches(arguments: &[ArrayRef], data_type: &DataType) -> Result<ArrayRef> {
    let texts: StringArray = map_rows("regexp_replace", arguments, 3, |row, regex, checker| {
        let text = row.get_text(0);
        let replacement = row.get_text(2);
        let match_limit = if row.get_text(3).contains('g') { usize::MAX } else { 1 };
        let mut result = String::with_capacity(text.len());
        let mut end = 0;
        // Finding the groups is several times slower.
        if replacement.contains('$') {
            for groups in regex.captures_iter(text).take(match_limit) {
                checker.add_search(text)?;
                result += &text[end..groups.get_match().start()];
                groups.expand(replacement, &mut result);
                end = groups.get_match().end();
            }
        } else {
            for found in regex.find_iter(text).take(match_limit) {
                checker.add_search(text)?;
                result += &text[end..found.start()];
                result += replacement;
                end = found.end();
            }
        }
        Ok(result + &text[end..])
    })?;
    Ok(cast(&texts, data_type)?)
}

/// Calls `compute_row` with the compiled second argument. A row with a null argument has a null result.
fn map_rows<T, A: FromIterator<Option<T>>>(
    name: &str,
    arguments: &[ArrayRef],
    flags_index: usize,
    compute_row: impl Fn(&Row, &Regex, &mut InterruptionChecker) -> Result<T>,
) -> Result<A> {
    let convert_argument = |argument: &ArrayRef| {
        cast(argument, if argument.data_type().is_integer() { &DataType::Int64 } else { &DataType::Utf8 })
    };
    let columns = arguments.iter().map(convert_argument).collect::<Result<Vec<_>, _>>()?;
    let mut checker = InterruptionChecker::default();
    let mut regexes = Vec::new();
    let mut regex_indices = HashMap::new();
    let mut previous = None;
    let compute_result = |index| {
        if columns.iter().any(|column| column.is_null(index)) {
            return Ok(None);
        }
        let row = Row { columns: &columns, index };
        let source = (row.get_text(1), row.get_text(flags_index));
        let regex_index = match previous {
            Some((previous_source, regex_index)) if previous_source == source => regex_index,
            _ => match regex_indices.entry(source) {
                Entry::Occupied(entry) => *entry.get(),
                Entry::Vacant(entry) => {
                    regexes.push(compile_pattern(name, source)?);
                    *entry.insert(regexes.len() - 1)
                }
            },
        };
        previous = Some((source, regex_index));
        compute_row(&row, &regexes[regex_index], &mut checker).map(Some)
    };
    (0..columns[0].len()).map(compute_result).collect()
}

fn compile_pattern(name: &str, (pattern, flags): (&str, &str)) -> Result<Regex> {
    if flags.contains('g') && name != "regexp_replace" {
        return exec_err!("{name}() does not support the \"global\" option");
    }
    let flags = flags.replace('g', "");
    let source = if flags.is_empty() { pattern.to_owned() } else { format!("(?{flags}){pattern}") };
    Regex::new(&source).map_err(|error| exec_datafusion_err!("Regular expression did not compile: {error}"))
}

/// Returns the text from the character at the 1-based position `start`, or `None` if that is past its end.
fn skip_characters<'a>(name: &str, text: &'a str, start: i64) -> Result<Option<&'a str>> {
    if start < 1 {
        return exec_err!("{name} requires start to be 1 or greater, not {start}");
    }
    let mut offsets = text.char_indices().map(|(offset, _)| offset).chain([text.len()]);
    Ok(offsets.nth(start as usize - 1).map(|offset| &text[offset..]))
}

impl<'a> Row<'a> {
    /// An omitted argument is empty.
    fn get_text(&self, position: usize) -> &'a str {
        self.columns.get(position).map_or("", |column| column.as_string::<i32>().value(self.index))
    }

    fn get_integer(&self, position: usize, default: i64) -> i64 {
        self.columns
            .get(position)
            .map_or(default, |column| column.as_primitive::<Int64Type>().value(self.index))
    }
}

impl InterruptionChecker {
    fn add_search(&mut self, text: &str) -> Result<()> {
        self.unchecked_bytes += text.len();
        if self.unchecked_bytes < CHECK_INTERVAL_BYTES {
            return Ok(());
        }
        self.unchecked_bytes = 0;
        check_interruption().map_err(wrap_error)
    }
}
