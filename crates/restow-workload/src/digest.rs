//! A digest of an answer that is cheap enough to compute during the timed run, and ignores row order.

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, RecordBatch};
use arrow::buffer::{Buffer, NullBuffer};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type, Int64Type};
use multiversion::multiversion;
use restow_types::{Error, Result};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::workload::QueryKind;

const NULL_BITS: u64 = 0x7ff4_6e75_6c6c_0001;

/// The hash of the values of one row, in column order.
#[derive(Clone, Copy, Debug, Default)]
pub struct RowHash(u64);

impl RowHash {
    #[inline(always)]
    fn add_bits(self, bits: Option<u64>) -> Self {
        let bits = (self.0 ^ bits.unwrap_or(NULL_BITS)).wrapping_add(0x9e37_79b9_7f4a_7c15);
        let bits = (bits ^ (bits >> 32)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        Self(bits ^ (bits >> 29))
    }

    pub fn add_integer(self, value: Option<i64>) -> Self {
        self.add_bits(value.map(|value| value as u64))
    }

    pub fn add_float(self, value: Option<f64>) -> Self {
        self.add_bits(value.map(f64::to_bits))
    }

    pub fn add_string(self, value: Option<&str>) -> Self {
        self.add_bits(value.map(|value| xxh3_64(value.as_bytes())))
    }
}

/// Temperatures are multiples of 0.1, so their sums are compared in tenths. This keeps the digest independent
/// of the order in which a system adds floats.
pub fn convert_to_tenths(value: f64) -> i64 {
    (value * 10.0).round() as i64
}

/// The number of rows and the sum of their hashes. Unlike XOR, a sum notices a repeated pair of rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub row_count: u64,
    hash_sum: u64,
}

impl Digest {
    pub fn from_batches(kind: QueryKind, batches: &[RecordBatch]) -> Result<Self> {
        let mut digest = Self::default();
        for batch in batches {
            hash_rows(kind, batch)?.into_iter().for_each(|hash| digest.add_row(hash));
        }
        Ok(digest)
    }

    pub fn add_row(&mut self, hash: RowHash) {
        self.merge(Self { row_count: 1, hash_sum: hash.0 });
    }

    /// Has no branch, so that a loop over rows is vectorized.
    #[inline(always)]
    pub fn add_row_if(&mut self, is_match: bool, hash: RowHash) {
        self.merge(Self {
            row_count: u64::from(is_match),
            hash_sum: hash.0 & u64::from(is_match).wrapping_neg(),
        });
    }

    #[inline(always)]
    pub fn merge(&mut self, other: Self) {
        self.row_count += other.row_count;
        self.hash_sum = self.hash_sum.wrapping_add(other.hash_sum);
    }
}

pub fn hash_rows(kind: QueryKind, batch: &RecordBatch) -> Result<Vec<RowHash>> {
    let mut hashes = vec![RowHash::default(); batch.num_rows()];
    for column in batch.columns() {
        hash_column(&mut hashes, column, kind)?;
    }
    Ok(hashes)
}

fn hash_column(hashes: &mut [RowHash], column: &ArrayRef, kind: QueryKind) -> Result<()> {
    match column.data_type() {
        DataType::Float64 if kind == QueryKind::Aggregate => {
            let tenths: Int64Array = column.as_primitive::<Float64Type>().unary(convert_to_tenths);
            hash_words(hashes, tenths.values().inner(), tenths.nulls());
        }
        DataType::Float64 => {
            hash_words(hashes, column.as_primitive::<Float64Type>().values().inner(), column.nulls())
        }
        DataType::Float32 => return hash_column(hashes, &cast(column, &DataType::Float64)?, kind),
        DataType::Int64 => {
            hash_words(hashes, column.as_primitive::<Int64Type>().values().inner(), column.nulls())
        }
        data_type
            if data_type.is_integer() || matches!(data_type, DataType::Boolean | DataType::Timestamp(..)) =>
        {
            return hash_column(hashes, &cast(column, &DataType::Int64)?, kind);
        }
        DataType::Utf8 | DataType::Utf8View | DataType::LargeUtf8 | DataType::Dictionary(..) => {
            let strings = cast(column, &DataType::Utf8)?;
            for (hash, value) in hashes.iter_mut().zip(strings.as_string::<i32>()) {
                *hash = hash.add_string(value);
            }
        }
        other => return Err(Error::internal(format!("a {kind} query returned a column of type {other}"))),
    }
    Ok(())
}

/// `values` holds 64 bits for each row. The loop has no branch, so that the compiler vectorizes it.
#[allow(unsafe_code)]
#[multiversion(targets = "simd")]
fn hash_words(hashes: &mut [RowHash], values: &Buffer, nulls: Option<&NullBuffer>) {
    let bit_chunks = nulls.map(|nulls| nulls.inner().bit_chunks());
    let mut validity_words = bit_chunks.iter().flat_map(|chunks| chunks.iter_padded());
    for (hashes, values) in hashes.chunks_mut(64).zip(values.typed_data::<u64>().chunks(64)) {
        let validity = validity_words.next().unwrap_or(u64::MAX);
        for (index, (hash, value)) in hashes.iter_mut().zip(values).enumerate() {
            *hash = hash.add_bits((validity >> index & 1 == 1).then_some(*value));
        }
    }
}
