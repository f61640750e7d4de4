//! Reads JSON text in one pass, without building a tree.

use std::borrow::Cow;

use arrow::array::StringArray;
use jiter::{Jiter, JiterError, JiterErrorType, JsonErrorType, Peek};
use restow_types::{Error, Result};

/// Where a member is in its object or array.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum JsonKey<'a> {
    Name(&'a str),
    Index(usize),
}

pub fn validate_json(json: &str) -> Result<()> {
    let mut parser = Jiter::new(json.as_bytes());
    parser.next_skip().and_then(|()| parser.finish()).map_err(|error| convert_error(&error, &parser))
}

/// The error quotes the first invalid document.
pub fn validate_documents(documents: &StringArray) -> Result<()> {
    documents.iter().flatten().try_for_each(|json| {
        let quote_start = || format!("{:?}", &json[..json.floor_char_boundary(60)]);
        validate_json(json).map_err(|error| error.with_context(quote_start()))
    })
}

/// Validates `json`, and calls `visit` with the text of each member at its top level whose key `is_selected`.
#[inline]
pub fn visit_members<'a>(
    json: &'a str,
    mut is_selected: impl FnMut(JsonKey) -> bool,
    mut visit: impl FnMut(&'a str),
) -> Result<()> {
    let mut parser = Jiter::new(json.as_bytes());
    let mut skip_member = |parser: &mut Jiter, first_byte: Peek, is_visited: bool| {
        let start = parser.current_index();
        parser.known_skip(first_byte)?;
        if is_visited {
            visit(&json[start..parser.current_index()]);
        }
        Ok::<_, JiterError>(())
    };
    let mut read_document = || {
        match parser.peek()? {
            Peek::Object => {
                let mut next = parser.known_object()?.map(|name| is_selected(JsonKey::Name(name)));
                while let Some(is_visited) = next {
                    let first_byte = parser.peek()?;
                    skip_member(&mut parser, first_byte, is_visited)?;
                    next = parser.next_key()?.map(|name| is_selected(JsonKey::Name(name)));
                }
            }
            Peek::Array => {
                let mut next = parser.known_array()?;
                for index in 0.. {
                    let Some(first_byte) = next else { break };
                    skip_member(&mut parser, first_byte, is_selected(JsonKey::Index(index)))?;
                    next = parser.array_step()?;
                }
            }
            first_byte => parser.known_skip(first_byte)?,
        }
        parser.finish()
    };
    read_document().map_err(|error| convert_error(&error, &parser))
}

/// Unquotes a string, and returns `None` for `null`. `value` is valid JSON without whitespace around it.
#[inline]
pub fn convert_to_text(value: &str) -> Result<Option<Cow<'_, str>>> {
    Ok(match value.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
        Some(text) if text.contains('\\') => {
            let mut parser = Jiter::new(value.as_bytes());
            let text = parser.next_str().map(str::to_owned);
            Some(text.map_err(|error| convert_error(&error, &parser))?.into())
        }
        Some(text) => Some(text.into()),
        None => (value != "null").then_some(value.into()),
    })
}

/// Turns the `NaN`, `Infinity` and `-Infinity` that Python writes into strings, as which Restow writes them.
pub fn quote_special_floats(json: &str) -> String {
    let mut quoted = String::with_capacity(json.len());
    let mut rest = json;
    while let Some(first) = rest.chars().next() {
        let word = ["NaN", "Infinity", "-Infinity"].into_iter().find(|word| rest.starts_with(word));
        let mut parser = Jiter::new(rest.as_bytes());
        let length = match first {
            '"' if parser.next_skip().is_ok() => parser.current_index(),
            '"' => rest.len(),
            _ => word.map_or(first.len_utf8(), str::len),
        };
        let quote = if word.is_some() { "\"" } else { "" };
        quoted.extend([quote, &rest[..length], quote]);
        rest = &rest[length..];
    }
    quoted
}

#[cold]
fn convert_error(error: &JiterError, parser: &Jiter) -> Error {
    Error::invalid_input(match error.error_type {
        JiterErrorType::JsonError(JsonErrorType::RecursionLimitExceeded) => {
            "invalid JSON: it is nested more than 200 levels deep".to_owned()
        }
        _ => format!("invalid JSON: {}", error.description(parser)),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limit_on_nesting_is_the_stated_one() {
        let nest_arrays = |depth: usize| format!("{}1{}", "[".repeat(depth), "]".repeat(depth));
        assert_eq!(validate_json(&nest_arrays(200)), Ok(()));
        assert!(validate_json(&nest_arrays(201)).unwrap_err().message.contains("200 levels"));
        assert!(visit_members(&nest_arrays(1 << 20), |_| true, |_| ()).is_err());
    }

    #[test]
    fn special_floats_are_quoted_only_outside_strings() {
        let quoted = quote_special_floats(r#"{"NaN": [NaN, -Infinity, Infinity, -1, "é\" NaN"]}"#);
        assert_eq!(quoted, r#"{"NaN": ["NaN", "-Infinity", "Infinity", -1, "é\" NaN"]}"#);
    }
}
