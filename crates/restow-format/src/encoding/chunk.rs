//! One column of one zone: the operations on it, dispatched by type.

use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array, new_null_array};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::Decimal128Type;
use bytes::Bytes;
use restow_types::{ColumnType, Error, Result};
use std::sync::Arc;

use super::Selection;
use super::bitmask::Bitmask;
use super::cursor::Cursor;
use super::decimals::{Decimals, write_decimals};
use super::fsst::FsstEncoder;
use super::numbers::{Numbers, write_numbers};
use super::strings::{Strings, write_strings};
use super::validity::{Validity, write_validity};
use crate::ValueSet;
use crate::chunk_cache::CachedChunk;
use crate::values::{Number, StringBuffers, match_column_type, select_non_null};

/// Encodes the chunks of one column.
#[derive(Default)]
pub(crate) struct ChunkEncoder {
    fsst: FsstEncoder,
}

impl ChunkEncoder {
    /// `array` has the Arrow type of `column_type`, and is within the limits of a zone.
    pub fn write_chunk(&mut self, output: &mut Vec<u8>, column_type: &ColumnType, array: &dyn Array) {
        write_validity(output, array);
        if array.null_count() == array.len() {
            return;
        }
        match_column_type!(column_type,
            T => write_numbers(output, &select_non_null(&T::get_values(array), array.nulls())),
            decimal => {
                let values = array.as_primitive::<Decimal128Type>().values();
                write_decimals(output, &select_non_null(values, array.nulls()));
            },
            bytes => write_strings(output, &StringBuffers::new(array), &mut self.fsst),
        )
    }
}

/// Row `i` has the value `values[codes[i]]`. `values` ends with a null if a row is null. It can hold
/// duplicates and unused entries, in any order.
#[derive(Clone, Debug)]
pub struct DictionaryChunk {
    pub codes: Vec<u16>,
    pub values: ArrayRef,
}

/// One column of one zone, still encoded. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Chunk {
    pub(crate) column_type: ColumnType,
    /// From 1 to [`crate::MAX_ZONE_ROWS`].
    pub(crate) row_count: usize,
    pub(crate) bytes: Bytes,
    pub(crate) cached: Option<Arc<CachedChunk>>,
}

impl Chunk {
    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    pub fn get_encoded_size(&self) -> usize {
        self.bytes.len()
    }

    /// Returns the validity, and a cursor at the values.
    fn parse_validity(&self) -> Result<(Validity, Cursor<'_>)> {
        let mut cursor = Cursor(&self.bytes);
        let validity = Validity::parse(&mut cursor, self.row_count)?;
        if validity.value_count == 0 {
            cursor.check_end()?;
        }
        Ok((validity, cursor))
    }

    pub fn decode_all(&self) -> Result<ArrayRef> {
        let decode = || {
            let (validity, cursor) = self.parse_validity()?;
            self.decode_selection(cursor, validity.value_count, Selection::All, validity)
        };
        self.cached.as_ref().map_or_else(decode, |cached| cached.share_values(decode))
    }

    /// Decodes the rows at `rows`, which are indexes in the zone, in any order.
    ///
    /// Picks random access or a full decode, whichever is cheaper for their number. Repeating an index is an
    /// error only if the result exceeds [`crate::MAX_ZONE_DECODED_BYTES`].
    pub fn decode_rows(&self, rows: &[u32]) -> Result<ArrayRef> {
        if let Some(row) = rows.iter().copied().max().filter(|row| *row as usize >= self.row_count) {
            return Err(Error::invalid_input(format!(
                "row {row} is outside a zone of {} rows",
                self.row_count
            )));
        }
        let (validity, cursor) = self.parse_validity()?;
        let (selected_validity, indexes) = validity.select_rows(rows);
        self.decode_selection(cursor, validity.value_count, Selection::Indexes(&indexes), selected_validity)
    }

    /// `cursor` is at `count` values, and `validity` marks one output row for each selected value.
    fn decode_selection(
        &self,
        cursor: Cursor,
        count: usize,
        selection: Selection,
        validity: Validity,
    ) -> Result<ArrayRef> {
        if validity.value_count == 0 {
            return Ok(new_null_array(&self.column_type.to_arrow(), validity.row_count));
        }
        match_column_type!(&self.column_type,
            T => {
                let values = Numbers::parse::<T>(cursor, count)?.decode_values::<T>(selection);
                let values = validity.expand_values(values, T::default());
                Ok(T::build_array(values, validity.into_nulls(), &self.column_type))
            },
            decimal => {
                let values = validity.expand_values(Decimals::parse(cursor, count)?.decode_values(selection), 0);
                let array = Decimal128Array::new(values.into(), validity.into_nulls());
                Ok(Arc::new(array.with_data_type(self.column_type.to_arrow())))
            },
            bytes => Strings::parse(cursor, count, &self.column_type)?.decode_array(selection, validity),
        )
    }

    /// For a dictionary-encoded string or binary chunk, returns the dictionary and one code per row.
    pub fn decode_dictionary(&self) -> Result<Option<DictionaryChunk>> {
        if !matches!(self.column_type, ColumnType::String | ColumnType::Binary) {
            return Ok(None);
        }
        let (validity, cursor) = self.parse_validity()?;
        if validity.value_count == 0 {
            return Ok(None);
        }
        Strings::parse(cursor, validity.value_count, &self.column_type)?.decode_dictionary(&validity)
    }

    /// Returns one bit per row, set if the row is non-null and in `set`, without building an array.
    pub fn filter_rows(&self, set: &ValueSet) -> Result<BooleanBuffer> {
        set.check_type(&self.column_type)?;
        let (validity, cursor) = self.parse_validity()?;
        let count = validity.value_count;
        if count == 0 {
            return Ok(Bitmask::new_unset(self.row_count).into_buffer());
        }
        let matches = match_column_type!(&self.column_type,
            T => Numbers::parse::<T>(cursor, count)?.filter_values::<T>(set.get_key_ranges()),
            decimal => Decimals::parse(cursor, count)?.filter_values(set),
            bytes => Strings::parse(cursor, count, &self.column_type)?.filter_values(set)?,
        );
        Ok(validity.expand_bits(matches).into_buffer())
    }

    /// Returns one bit per row, set if the row is non-null.
    pub fn get_validity(&self) -> Result<BooleanBuffer> {
        Ok(self.parse_validity()?.0.into_buffer())
    }
}
