//! JSON output in which NaN and the infinities are strings. Arrow's own encoder writes them as null.

use std::sync::Arc;

use arrow::array::{Array, AsArray, Float64Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, FieldRef, Float64Type};
use arrow::error::ArrowError;
use arrow::json::WriterBuilder;
use arrow::json::writer::{
    Encoder, EncoderFactory, EncoderOptions, JsonFormat, NullableEncoder, make_encoder,
};

use super::destination::Writer;

pub type JsonWriter<F> = arrow::json::Writer<Writer, F>;

#[derive(Debug)]
struct FloatEncoderFactory;

struct FloatEncoder<'a> {
    values: Float64Array,
    finite_encoder: NullableEncoder<'a>,
}

pub fn create_json_writer<F: JsonFormat>(writer: Writer) -> JsonWriter<F> {
    let builder =
        WriterBuilder::new().with_explicit_nulls(true).with_encoder_factory(Arc::new(FloatEncoderFactory));
    builder.build(writer)
}

impl EncoderFactory for FloatEncoderFactory {
    fn make_default_encoder<'a>(
        &self,
        field: &'a FieldRef,
        array: &'a dyn Array,
        _options: &'a EncoderOptions,
    ) -> Result<Option<NullableEncoder<'a>>, ArrowError> {
        static DEFAULT_OPTIONS: std::sync::LazyLock<EncoderOptions> =
            std::sync::LazyLock::new(EncoderOptions::default);
        if !array.data_type().is_floating() {
            return Ok(None);
        }
        let values = cast(array, &DataType::Float64)?.as_primitive::<Float64Type>().clone();
        let encoder = FloatEncoder { values, finite_encoder: make_encoder(field, array, &DEFAULT_OPTIONS)? };
        Ok(Some(NullableEncoder::new(Box::new(encoder), array.nulls().cloned())))
    }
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
