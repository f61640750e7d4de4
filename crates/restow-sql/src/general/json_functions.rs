//! Functions that read JSON text. Their work is linear in its length.

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, Int64Array, StringArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::{Result, exec_datafusion_err, plan_err};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};
use restow_nested::{
    JsonKey, convert_to_text, encode_as_json, extract_fields, test_fields, validate_json, visit_members,
};

use super::functions::{cast_strictly, define_function};
use super::session::SESSION;

/// `JsonValue(json, key)` is `json -> key`.
pub(super) const JSON_VALUE: &str = "JsonValue";
/// `JsonText(json, key)` is `json ->> key`.
pub(super) const JSON_TEXT: &str = "JsonText";
/// `CastToJson(text)` is `text`, which must be valid JSON. Another value becomes its JSON text.
pub(super) const CAST_TO_JSON: &str = "CastToJson";
pub(super) const TRY_CAST_TO_JSON: &str = "TryCastToJson";
pub(super) const JSON_EXISTS: &str = "jsonb_exists";
/// Each function, with its variant that does not validate the document.
const UNCHECKED_NAMES: [(&str, &str); 3] = [
    (JSON_VALUE, "JsonValueUnchecked"),
    (JSON_TEXT, "JsonTextUnchecked"),
    (JSON_EXISTS, "JsonExistsUnchecked"),
];

pub(super) fn create_functions() -> Vec<Arc<ScalarUDF>> {
    let mut functions = vec![
        define_function(JSON_VALUE, get_member_type, |arguments, _| {
            extract_members(arguments, |value| Ok(Some(value.into())))
        }),
        define_function(JSON_TEXT, get_member_type, |arguments, _| {
            extract_members(arguments, convert_to_text)
        }),
        define_function(CAST_TO_JSON, get_cast_type, |arguments, _| {
            let documents = convert_to_documents(&arguments[0])?;
            map_documents::<_, StringArray>(&documents, |json, _| validate_json(json).map(|()| Some(json)))
        }),
        define_function(TRY_CAST_TO_JSON, get_cast_type, |arguments, _| {
            let documents = convert_to_documents(&arguments[0])?;
            map_documents::<_, StringArray>(&documents, |json, _| Ok(validate_json(json).ok().map(|()| json)))
        }),
        define_function("json_array_length", get_length_type, |arguments, _| {
            map_documents::<_, Int64Array>(&convert_to_documents(&arguments[0])?, |json, _| {
                count_elements(json)
            })
        }),
        define_function(JSON_EXISTS, get_existence_type, find_keys),
    ];
    for (checked_name, name) in UNCHECKED_NAMES {
        let checked = functions.iter().find(|function| function.name() == checked_name).cloned();
        functions.extend(checked.map(|checked| Arc::new(UncheckedFunction { name, checked }.into())));
    }
    functions
}

/// Returns the function that may replace the one called `name` where its document is known to be valid.
pub(super) fn find_unchecked_function(name: &str) -> Option<Arc<ScalarUDF>> {
    let (_, name) = UNCHECKED_NAMES.iter().find(|(checked, _)| *checked == name)?;
    SESSION.scalar_functions().get(*name).cloned()
}

/// Returns the name of the function that the one called `name` replaces.
pub(super) fn find_checked_name(name: &str) -> Option<&'static str> {
    UNCHECKED_NAMES.iter().find(|(_, unchecked)| *unchecked == name).map(|(checked, _)| *checked)
}

/// Names its results as the function that it replaces does, so that references to them stay valid.
#[derive(Debug, PartialEq, Eq, Hash)]
struct UncheckedFunction {
    name: &'static str,
    checked: Arc<ScalarUDF>,
}

impl ScalarUDFImpl for UncheckedFunction {
    fn name(&self) -> &str {
        self.name
    }

    fn schema_name(&self, arguments: &[Expr]) -> Result<String> {
        self.checked.schema_name(arguments)
    }

    fn signature(&self) -> &Signature {
        self.checked.signature()
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        self.checked.inner().return_type(types)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        if let [ColumnarValue::Array(documents), ColumnarValue::Scalar(key)] = &call.args[..]
            && let (Some(documents), Some(Some(name))) = (documents.as_string_opt(), key.try_as_str())
        {
            let results = match self.checked.name() {
                JSON_EXISTS => test_fields(documents, name, |json| has_key(json, name))
                    .map(|it| Arc::new(it) as ArrayRef),
                function => {
                    extract_fields(documents, name, function == JSON_TEXT).map(|it| Arc::new(it) as ArrayRef)
                }
            };
            return Ok(results.map_err(super::wrap_error)?.into());
        }
        self.checked.invoke_with_args(call)
    }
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
        [json] if is_text(json) || json.is_nested() || json.is_numeric() || *json == DataType::Boolean => {
            Ok(DataType::Utf8)
        }
        _ => plan_err!("only text, a number, a boolean, a list, a struct or a map can be cast to JSON"),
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
fn map_documents<'a, T, A: FromIterator<Option<T>> + Array + 'static>(
    documents: &'a ArrayRef,
    convert: impl Fn(&'a str, usize) -> restow_types::Result<Option<T>>,
) -> Result<ArrayRef> {
    let rows = documents.as_string::<i32>().iter().enumerate();
    let results = rows.map(|(row, json)| json.map_or(Ok(None), |json| convert(json, row)));
    let results = results.collect::<Result<A, _>>();
    Ok(Arc::new(
        results.map_err(|error| {
            exec_datafusion_err!("{error}; TRY_CAST(... AS JSON) gives NULL for such text")
        })?,
    ))
}

/// A nested value becomes its JSON text.
fn convert_to_documents(values: &ArrayRef) -> Result<ArrayRef> {
    Ok(if values.data_type().is_nested() {
        Arc::new(encode_as_json(values)?)
    } else {
        cast(values, &DataType::Utf8)?
    })
}

fn extract_members(
    arguments: &[ArrayRef],
    convert: impl Fn(&str) -> restow_types::Result<Option<Cow<'_, str>>>,
) -> Result<ArrayRef> {
    let key_type = if arguments[1].data_type().is_integer() { DataType::Int64 } else { DataType::Utf8 };
    let keys = cast_strictly(&arguments[1], &key_type)?;
    let (indexes, names) = (keys.as_primitive_opt::<Int64Type>(), keys.as_string_opt::<i32>());
    map_documents::<_, StringArray>(&convert_to_documents(&arguments[0])?, |json, row| {
        let key = match (indexes, names) {
            (Some(indexes), _) if indexes.is_valid(row) => resolve_index(json, indexes.value(row))?,
            (_, Some(names)) if names.is_valid(row) => Some(JsonKey::Name(names.value(row))),
            _ => None,
        };
        // The last of several fields with one name counts, as in PostgreSQL.
        let mut member = None;
        visit_members(json, |candidate| Some(candidate) == key, |value| member = Some(value))?;
        member.map_or(Ok(None), &convert)
    })
}

fn find_keys(arguments: &[ArrayRef], _: &DataType) -> Result<ArrayRef> {
    let keys = cast(&arguments[1], &DataType::Utf8)?;
    let keys = keys.as_string::<i32>();
    map_documents::<_, BooleanArray>(&convert_to_documents(&arguments[0])?, |json, row| {
        keys.is_valid(row).then(|| has_key(json, keys.value(row))).transpose()
    })
}

/// Returns whether `key` is a field name, a string element or the whole value of `json`.
fn has_key(json: &str, key: &str) -> restow_types::Result<bool> {
    let (mut has_field, mut has_element) = (false, false);
    let is_element = |candidate: JsonKey| {
        has_field |= candidate == JsonKey::Name(key);
        matches!(candidate, JsonKey::Index(_))
    };
    visit_members(json, is_element, |value| has_element |= is_string_equal(value, key))?;
    Ok(has_field || has_element || is_string_equal(json.trim_ascii(), key))
}

/// A negative `index` counts from the end.
fn resolve_index(json: &str, index: i64) -> restow_types::Result<Option<JsonKey<'static>>> {
    let index = if index < 0 { index + count_elements(json)?.unwrap_or(0) } else { index };
    Ok(index.try_into().ok().map(JsonKey::Index))
}

/// Returns `None` unless `json` is an array.
fn count_elements(json: &str) -> restow_types::Result<Option<i64>> {
    let mut member_count = 0;
    visit_members(json, |_| true, |_| member_count += 1)?;
    Ok(json.trim_ascii_start().starts_with('[').then_some(member_count))
}

fn is_string_equal(value: &str, text: &str) -> bool {
    value.starts_with('"') && matches!(convert_to_text(value), Ok(Some(decoded)) if decoded == text)
}
