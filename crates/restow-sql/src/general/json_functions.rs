//! Functions that read JSON text. They build no tree and do not recurse, so their work is linear at any nesting depth.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array, StringArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::{DataFusionError, Result, exec_datafusion_err, exec_err, plan_err};
use datafusion::logical_expr::ScalarUDF;
use serde::de::IgnoredAny;

use super::functions::{cast_strictly, define_function};

/// `JsonValue(json, key)` is `json -> key`.
pub(super) const JSON_VALUE: &str = "JsonValue";
/// `JsonText(json, key)` is `json ->> key`.
pub(super) const JSON_TEXT: &str = "JsonText";
/// `CastToJson(text)` is `text`, which must be valid JSON.
pub(super) const CAST_TO_JSON: &str = "CastToJson";
pub(super) const TRY_CAST_TO_JSON: &str = "TryCastToJson";
pub(super) const JSON_EXISTS: &str = "jsonb_exists";

const WHITESPACE: [char; 4] = [' ', '\t', '\n', '\r'];

pub(super) fn create_functions() -> [Arc<ScalarUDF>; 6] {
    [
        define_function(JSON_VALUE, get_member_type, |arguments, _| {
            extract_members(arguments, |value| Ok(Some(value.into())))
        }),
        define_function(JSON_TEXT, get_member_type, |arguments, _| {
            extract_members(arguments, convert_to_text)
        }),
        define_function(CAST_TO_JSON, get_cast_type, |arguments, _| {
            map_documents::<_, StringArray>(&arguments[0], |json, _| {
                validate_json(json).map(|()| Some(json.to_owned()))
            })
        }),
        define_function(TRY_CAST_TO_JSON, get_cast_type, |arguments, _| {
            map_documents::<_, StringArray>(&arguments[0], |json, _| {
                Ok(validate_json(json).ok().map(|()| json.to_owned()))
            })
        }),
        define_function("json_array_length", get_length_type, |arguments, _| {
            map_documents::<_, Int64Array>(&arguments[0], |json, _| count_elements(json))
        }),
        define_function(JSON_EXISTS, get_existence_type, find_keys),
    ]
}

fn is_text(data_type: &DataType) -> bool {
    data_type.is_string() || data_type.is_null()
}

fn get_member_type(types: &[DataType]) -> Result<DataType> {
    match types {
        [json, key] if is_text(json) && (is_text(key) || key.is_integer()) => Ok(DataType::Utf8),
        _ => plan_err!(
            "-> and ->> take JSON text on the left, and a text key or an integer index on the right"
        ),
    }
}

fn get_cast_type(types: &[DataType]) -> Result<DataType> {
    match types {
        [json] if is_text(json) => Ok(DataType::Utf8),
        _ => plan_err!("only text can be cast to JSON"),
    }
}

fn get_length_type(types: &[DataType]) -> Result<DataType> {
    match types {
        [json] if is_text(json) => Ok(DataType::Int64),
        _ => plan_err!("json_array_length takes one JSON text"),
    }
}

fn get_existence_type(types: &[DataType]) -> Result<DataType> {
    match types {
        [json, key] if is_text(json) && is_text(key) => Ok(DataType::Boolean),
        _ => plan_err!("jsonb_exists takes JSON text and a text key"),
    }
}

/// Calls `convert` with each document that is not NULL, and its row index.
fn map_documents<T, A: FromIterator<Option<T>> + Array + 'static>(
    documents: &ArrayRef,
    convert: impl Fn(&str, usize) -> Result<Option<T>>,
) -> Result<ArrayRef> {
    let documents = cast(documents, &DataType::Utf8View)?;
    let rows = documents.as_string_view().iter().enumerate();
    let results = rows.map(|(row, json)| json.map_or(Ok(None), |json| convert(json, row)));
    Ok(Arc::new(results.collect::<Result<A>>()?))
}

fn extract_members(
    arguments: &[ArrayRef],
    convert: fn(&str) -> Result<Option<Cow<'_, str>>>,
) -> Result<ArrayRef> {
    let documents = cast(&arguments[0], &DataType::Utf8View)?;
    let key_type = if arguments[1].data_type().is_integer() { DataType::Int64 } else { DataType::Utf8View };
    let keys = cast_strictly(&arguments[1], &key_type)?;
    let (indexes, names) = (keys.as_primitive_opt::<Int64Type>(), keys.as_string_view_opt());
    let members = documents.as_string_view().iter().enumerate().map(|(row, json)| {
        let member = match (json.filter(|_| keys.is_valid(row)), indexes, names) {
            (Some(json), Some(indexes), _) => find_element(json, indexes.value(row))?,
            (Some(json), _, Some(names)) => find_field(json, names.value(row))?,
            _ => None,
        };
        member.map_or(Ok(None), convert)
    });
    Ok(Arc::new(members.collect::<Result<StringArray>>()?))
}

/// Returns whether each key is a field name, a string element or the whole value of its document.
fn find_keys(arguments: &[ArrayRef], _: &DataType) -> Result<ArrayRef> {
    let keys = cast(&arguments[1], &DataType::Utf8View)?;
    let keys = keys.as_string_view();
    map_documents::<_, BooleanArray>(&arguments[0], |json, row| {
        if keys.is_null(row) {
            return Ok(None);
        }
        let mut exists = false;
        visit_members(json, |name, value| exists |= is_string_equal(name.unwrap_or(value), keys.value(row)))?;
        Ok(Some(exists || is_string_equal(json.trim_matches(WHITESPACE), keys.value(row))))
    })
}

/// The last of several fields with one name counts, as in PostgreSQL.
fn find_field<'a>(json: &'a str, key: &str) -> Result<Option<&'a str>> {
    let mut field = None;
    visit_members(json, |name, value| {
        if name.is_some_and(|name| is_string_equal(name, key)) {
            field = Some(value);
        }
    })?;
    Ok(field)
}

/// A negative `index` counts from the end.
fn find_element(json: &str, index: i64) -> Result<Option<&str>> {
    let index = if index < 0 { index + count_elements(json)?.unwrap_or(0) } else { index };
    let (mut element, mut next_index) = (None, 0);
    visit_members(json, |name, value| {
        if name.is_none() && next_index == index {
            element = Some(value);
        }
        next_index += 1;
    })?;
    Ok(element)
}

/// Returns `None` unless `json` is an array.
fn count_elements(json: &str) -> Result<Option<i64>> {
    let mut member_count = 0;
    visit_members(json, |_, _| member_count += 1)?;
    Ok(json.trim_start_matches(WHITESPACE).starts_with('[').then_some(member_count))
}

/// `value` is valid JSON without whitespace around it.
fn convert_to_text(value: &str) -> Result<Option<Cow<'_, str>>> {
    Ok(match value.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
        Some(text) if text.contains('\\') => {
            Some(serde_json::from_str::<String>(value).map_err(convert_error)?.into())
        }
        Some(text) => Some(text.into()),
        None => (value != "null").then_some(value.into()),
    })
}

fn is_string_equal(value: &str, text: &str) -> bool {
    value.starts_with('"') && matches!(convert_to_text(value), Ok(Some(decoded)) if decoded == text)
}

/// Validates `json`, and calls `visit` with the quoted name and the value of each field or element at its top level.
fn visit_members<'a>(json: &'a str, mut visit: impl FnMut(Option<&'a str>, &'a str)) -> Result<()> {
    let mut rest = json;
    let end = if skip_character(&mut rest, '{') {
        '}'
    } else if skip_character(&mut rest, '[') {
        ']'
    } else {
        return validate_json(json);
    };
    let mut read_members = || {
        let mut is_first = true;
        while !skip_character(&mut rest, end) {
            (std::mem::take(&mut is_first) || skip_character(&mut rest, ',')).then_some(())?;
            let mut name = None;
            if end == '}' {
                name = Some(take_value(&mut rest).filter(|name| name.starts_with('"'))?);
                skip_character(&mut rest, ':').then_some(())?;
            }
            visit(name, take_value(&mut rest)?);
        }
        rest.trim_start_matches(WHITESPACE).is_empty().then_some(())
    };
    // Parsing the whole text again gives the error its position.
    read_members().map_or_else(|| validate_json(json).and_then(|()| exec_err!("invalid JSON")), Ok)
}

/// Removes `expected` and the whitespace before it from `text`, if it comes next.
fn skip_character(text: &mut &str, expected: char) -> bool {
    let rest = text.trim_start_matches(WHITESPACE).strip_prefix(expected);
    *text = rest.unwrap_or(*text);
    rest.is_some()
}

fn take_value<'a>(text: &mut &'a str) -> Option<&'a str> {
    let start = text.trim_start_matches(WHITESPACE);
    let mut values = serde_json::Deserializer::from_str(start).into_iter::<IgnoredAny>();
    values.next()?.ok()?;
    let (value, rest) = start.split_at(values.byte_offset());
    *text = rest;
    Some(value)
}

fn validate_json(json: &str) -> Result<()> {
    serde_json::from_str::<IgnoredAny>(json).map(drop).map_err(convert_error)
}

fn convert_error(error: serde_json::Error) -> DataFusionError {
    exec_datafusion_err!("invalid JSON: {error}; TRY_CAST(... AS JSON) gives NULL for such text")
}
