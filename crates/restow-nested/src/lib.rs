//! The values of JSON and array columns.
//!
//! Blocks, scans and indexes hold a JSON value as a string, and an array as a binary value. Only appends and SQL
//! know their types. See journal/json.md.

mod array_codec;
mod array_text;
mod json_encoding;
mod json_search;
mod json_text;

pub use self::array_codec::{convert_elements, decode_arrays, decode_if_array, decode_rows, encode_arrays};
pub use self::array_text::{quote_element, split_array, split_arrays};
pub use self::json_encoding::{JsonEncoderFactory, encode_as_json};
pub use self::json_search::{extract_fields, test_fields};
pub use self::json_text::{
    JsonKey, convert_to_text, quote_special_floats, validate_documents, validate_json, visit_members,
};
