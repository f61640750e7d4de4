//! Encodes Arrow values as JSON without loss. Arrow's own encoder writes NaN and the infinities as null, writes an
//! error message for a date that it cannot format, and rejects maps whose keys are not strings.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, AsArray, BinaryBuilder, Float64Array, MapArray, StringArray};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, FieldRef, Float64Type, Int64Type};
use arrow::error::ArrowError;
use arrow::json::writer::{Encoder, EncoderFactory, EncoderOptions, NullableEncoder, make_encoder};
use arrow::util::display::{ArrayFormatter, FormatOptions};

use crate::json_text;

/// Makes Arrow's JSON writer encode non-finite floats and the keys of maps as strings, and embed the values of JSON fields.
#[derive(Debug)]
pub struct JsonEncoderFactory;

struct FloatEncoder<'a> {
    values: Float64Array,
    finite_encoder: NullableEncoder<'a>,
}

struct DocumentEncoder<'a>(&'a StringArray);

struct MapEncoder<'a> {
    map: &'a MapArray,
    keys: NullableEncoder<'a>,
    values: NullableEncoder<'a>,
}

/// Returns the JSON text of each non-null value.
pub fn encode_as_json(array: &dyn Array) -> Result<StringArray, ArrowError> {
    let field = Arc::new(Field::new("", array.data_type().clone(), true));
    let options = EncoderOptions::default()
        .with_explicit_nulls(true)
        .with_encoder_factory(Arc::new(JsonEncoderFactory));
    let mut encoder = make_encoder(&field, array, &options)?;
    let mut builder = BinaryBuilder::new();
    let mut text = Vec::new();
    for row in 0..array.len() {
        if encoder.is_null(row) {
            builder.append_null();
        } else {
            text.clear();
            encoder.encode(row, &mut text);
            builder.append_value(&text);
        }
    }
    StringArray::try_from_binary(builder.finish())
}

impl EncoderFactory for JsonEncoderFactory {
    fn make_default_encoder<'a>(
        &self,
        field: &'a FieldRef,
        array: &'a dyn Array,
        options: &'a EncoderOptions,
    ) -> Result<Option<NullableEncoder<'a>>, ArrowError> {
        static DEFAULT_OPTIONS: LazyLock<EncoderOptions> = LazyLock::new(EncoderOptions::default);
        let encoder: Box<dyn Encoder> = if let Some(map) = array.as_map_opt() {
            let keys = make_encoder(field, map.keys(), options)?;
            Box::new(MapEncoder { map, keys, values: make_encoder(field, map.values(), options)? })
        } else if let Some(documents) = array.as_string_opt().filter(|_| restow_types::is_json_field(field)) {
            json_text::validate_documents(documents).map_err(|error| ArrowError::JsonError(error.message))?;
            Box::new(DocumentEncoder(documents))
        } else if array.data_type().is_floating() {
            let values = cast(array, &DataType::Float64)?.as_primitive::<Float64Type>().clone();
            Box::new(FloatEncoder { values, finite_encoder: make_encoder(field, array, &DEFAULT_OPTIONS)? })
        } else {
            return check_temporal_range(array).map(|()| None);
        };
        Ok(Some(NullableEncoder::new(encoder, array.nulls().cloned())))
    }
}

/// Fails if `array` has a date, time or duration that has no text, such as DuckDB's `'infinity'`.
fn check_temporal_range(array: &dyn Array) -> Result<(), ArrowError> {
    if !array.data_type().is_temporal() || matches!(array.data_type(), DataType::Interval(_)) {
        return Ok(());
    }
    let counts = cast(array, &DataType::Int64)?;
    let counts =
        || counts.as_primitive::<Int64Type>().iter().zip(0..).filter_map(|(count, row)| Some((count?, row)));
    let formatter = ArrayFormatter::try_new(array, &FormatOptions::new())?;
    for (count, row) in counts().min().into_iter().chain(counts().max()) {
        if !formatter.value(row).try_to_string().is_ok_and(|text| text != "<invalid>") {
            return Err(ArrowError::CastError(format!(
                "the {} value {count} is outside the range that can be written as text",
                array.data_type()
            )));
        }
    }
    Ok(())
}

impl Encoder for FloatEncoder<'_> {
    fn encode(&mut self, index: usize, output: &mut Vec<u8>) {
        match self.values.value(index) {
            f64::INFINITY => output.extend(b"\"Infinity\""),
            f64::NEG_INFINITY => output.extend(b"\"-Infinity\""),
            value if value.is_nan() => output.extend(b"\"NaN\""),
            _ => self.finite_encoder.encode(index, output),
        }
    }
}

impl Encoder for DocumentEncoder<'_> {
    /// In valid JSON, a line break can only be whitespace.
    fn encode(&mut self, index: usize, output: &mut Vec<u8>) {
        output.extend(
            self.0.value(index).bytes().map(|byte| if matches!(byte, b'\n' | b'\r') { b' ' } else { byte }),
        );
    }
}

impl Encoder for MapEncoder<'_> {
    fn encode(&mut self, index: usize, output: &mut Vec<u8>) {
        let offsets = self.map.value_offsets();
        let entries = offsets[index] as usize..offsets[index + 1] as usize;
        output.push(b'{');
        for entry in entries.clone() {
            if entry > entries.start {
                output.push(b',');
            }
            let key_start = output.len();
            self.keys.encode(entry, output);
            if output.get(key_start) != Some(&b'"') {
                let key = output.split_off(key_start);
                output.extend(serde_json::Value::from(String::from_utf8_lossy(&key)).to_string().bytes());
            }
            output.push(b':');
            if self.values.is_null(entry) {
                output.extend(b"null")
            } else {
                self.values.encode(entry, output)
            }
        }
        output.push(b'}');
    }
}
