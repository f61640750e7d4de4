//! One column of one zone: the operations on it, dispatched by type.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::{DataType, Decimal128Type};
use bytes::Bytes;
use restow_types::{ColumnType, Error, Result};

use super::arrays::{ArrayEncoder, Arrays};
use super::bitmask::Bitmask;
use super::column_builder::build_string_array;
use super::cursor::{Cursor, report_malformed};
use super::decimals::{Decimals, write_decimals};
use super::dictionary::filter_used_entries;
use super::floats::FloatEncoder;
use super::fsst::FsstEncoder;
use super::numbers::{Numbers, write_numbers};
use super::sequence::Sequence;
use super::string_list::DecodedStrings;
use super::strings::{Strings, write_strings};
use super::validity::{FILLED_NULLS, Validity, fill_nulls, write_validity};
use super::{ColumnBuilder, EntryFilter, Selection};
use crate::values::{Number, StringBuffers, match_column_type, select_non_null};
use crate::{ArrayPart, ValueSet};

/// Set in the first byte of a chunk whose values are codes into the shared dictionary of its column.
pub(super) const SHARED_DICTIONARY_FLAG: u8 = 4;
/// Set in the first byte of a chunk of binary values that are stored as [`Arrays`].
const ARRAYS_FLAG: u8 = 8;
/// The nulls of a chunk of numbers are filled if, at the full width of the type, that adds no more than this.
const MAX_FILLED_BITS_PER_ROW: usize = 2;

/// Encodes the chunks of one column.
#[derive(Default)]
pub struct ChunkEncoder {
    fsst: FsstEncoder,
    floats: FloatEncoder,
    arrays: ArrayEncoder,
}

impl ChunkEncoder {
    /// `array` has the Arrow type of `column_type`, and is within the limits of a zone.
    pub fn write_chunk(&mut self, output: &mut Vec<u8>, column_type: &ColumnType, array: &dyn Array) {
        let value_bytes = match_column_type!(column_type, T => size_of::<T>(), decimal => 0, bytes => 0);
        let fills_nulls =
            (1..=MAX_FILLED_BITS_PER_ROW * array.len()).contains(&(8 * array.null_count() * value_bytes));
        let tag_index = output.len();
        write_validity(output, array, fills_nulls);
        if array.null_count() == array.len() {
            return;
        }
        match_column_type!(column_type,
            T => {
                let values = T::get_values(array);
                let stored = match array.nulls() {
                    Some(nulls) if fills_nulls => fill_nulls(&values, nulls).into(),
                    nulls => select_non_null(&values, nulls),
                };
                write_numbers(output, &stored, &mut self.floats)
            },
            decimal => {
                let values = array.as_primitive::<Decimal128Type>().values();
                write_decimals(output, &select_non_null(values, array.nulls()));
            },
            bytes => {
                let start = output.len();
                let arrays = self.arrays.encode_values(array);
                write_strings(output, &StringBuffers::new(array), &mut self.fsst, arrays.is_some());
                if let Some(arrays) = arrays.filter(|arrays| !(1..=arrays.len()).contains(&(output.len() - start))) {
                    output[tag_index] |= ARRAYS_FLAG;
                    output.truncate(start);
                    output.extend(arrays);
                }
            },
        )
    }
}

/// Row `i` has the value `values[codes[i]]`, or is null if its code is the length of `values`. `values` has no
/// nulls, and can hold duplicates and unused entries in any order.
#[derive(Clone, Debug)]
pub struct DictionaryChunk {
    pub codes: Vec<u16>,
    pub values: ArrayRef,
}

impl DictionaryChunk {
    /// Returns the value of each row.
    pub fn decode_values(&self) -> Result<ArrayRef> {
        let column_type =
            if self.values.data_type().is_string() { ColumnType::String } else { ColumnType::Binary };
        let StringBuffers { offsets, bytes, .. } = StringBuffers::new(&self.values);
        let null_code = self.values.len() as u16;
        let validity = Validity::from_mask(Bitmask::from_values(&self.codes, |code| code != null_code));
        let valid_codes = validity.mask.as_ref().map(|mask| mask.map_set_bits(|row| self.codes[row]));
        let mut strings =
            DecodedStrings::gather_strings(offsets, bytes, valid_codes.as_ref().unwrap_or(&self.codes))?;
        strings.offsets = validity.expand_offsets(strings.offsets);
        Ok(build_string_array(strings, validity.mask.map(|mask| mask.into_buffer().into()), &column_type))
    }
}

/// One column of one zone, still encoded. Cheap to clone.
#[derive(Clone, Debug)]
pub struct Chunk {
    pub(crate) column_type: ColumnType,
    pub(crate) row_count: usize,
    pub(crate) bytes: Bytes,
    pub(crate) dictionary: Option<ArrayRef>,
}

impl Chunk {
    pub fn as_view(&self) -> ChunkView<'_> {
        let Self { column_type, row_count, bytes, dictionary } = self;
        ChunkView { column_type, row_count: *row_count, bytes, dictionary: dictionary.as_ref() }
    }

    pub fn get_row_count(&self) -> usize {
        self.row_count
    }

    pub fn get_encoded_size(&self) -> usize {
        self.bytes.len()
    }

    pub fn decode_all(&self) -> Result<ArrayRef> {
        self.as_view().decode_all()
    }

    /// Decodes the rows at `rows`, which are indexes in the zone, in any order.
    ///
    /// Repeating an index is an error only if the result exceeds [`crate::MAX_ZONE_DECODED_BYTES`].
    pub fn decode_rows(&self, rows: &[u32]) -> Result<ArrayRef> {
        if let Some(row) = rows.iter().copied().max().filter(|row| *row as usize >= self.row_count) {
            return Err(Error::invalid_input(format!(
                "row {row} is outside a zone of {} rows",
                self.row_count
            )));
        }
        self.as_view().decode_selection(Selection::Indexes(rows))
    }
}

/// A borrowed [`Chunk`].
#[derive(Clone, Copy)]
pub struct ChunkView<'a> {
    pub(crate) column_type: &'a ColumnType,
    /// From 1 to 65,535.
    pub(crate) row_count: usize,
    pub(crate) bytes: &'a [u8],
    /// The shared dictionary of the column: 1 to 65,535 values of `column_type`, without nulls.
    pub(crate) dictionary: Option<&'a ArrayRef>,
}

/// The stored values of a chunk.
pub(super) enum StoredValues<'a> {
    Absent,
    Encoded { cursor: Cursor<'a>, count: usize },
    Arrays { cursor: Cursor<'a>, count: usize },
    Shared { codes: Sequence<'a>, dictionary: &'a ArrayRef },
}

impl<'a> ChunkView<'a> {
    /// `bytes` are what [`ChunkEncoder::write_chunk`] wrote for `row_count` rows.
    pub fn from_encoded(column_type: &'a ColumnType, row_count: u16, bytes: &'a [u8]) -> Self {
        Self { column_type, row_count: row_count.max(1).into(), bytes, dictionary: None }
    }

    #[inline(always)]
    pub(super) fn parse(self) -> Result<(Validity, StoredValues<'a>)> {
        let mut cursor = Cursor(self.bytes);
        let tag = cursor.read_byte()?;
        let has_arrays = tag & ARRAYS_FLAG != 0 && matches!(self.column_type, ColumnType::Binary);
        let validity_tag = tag & !if has_arrays { ARRAYS_FLAG } else { SHARED_DICTIONARY_FLAG };
        if validity_tag == FILLED_NULLS && matches!(self.column_type, ColumnType::String | ColumnType::Binary)
        {
            return Err(report_malformed("a null string has a stored value"));
        }
        let validity = Validity::parse(validity_tag, &mut cursor, self.row_count)?;
        let values = match validity.value_count {
            0 => StoredValues::Absent,
            count if has_arrays => return Ok((validity, StoredValues::Arrays { cursor, count })),
            count if tag & SHARED_DICTIONARY_FLAG == 0 => {
                return Ok((validity, StoredValues::Encoded { cursor, count }));
            }
            count => StoredValues::Shared {
                codes: Sequence::parse(&mut cursor, count)?,
                dictionary: self
                    .dictionary
                    .ok_or_else(|| report_malformed("the column has no shared dictionary"))?,
            },
        };
        cursor.check_end()?;
        Ok((validity, values))
    }

    /// `rows` has one bit per row; `None` selects all.
    pub(super) fn check_selection(self, rows: Option<&Bitmask>) -> Result<Selection<'_>> {
        match rows {
            None => Ok(Selection::All),
            Some(mask) if mask.length == self.row_count => Ok(Selection::Mask(mask)),
            Some(mask) => Err(Error::internal(format!(
                "a selection has {} bits, expected {}",
                mask.length, self.row_count
            ))),
        }
    }

    pub fn decode_all(self) -> Result<ArrayRef> {
        self.decode_selection(Selection::All)
    }

    fn decode_selection(self, rows: Selection) -> Result<ArrayRef> {
        let mut builder = ColumnBuilder::new(self.column_type);
        builder.append_selection(self, rows)?;
        Ok(builder.take_array())
    }

    /// For a dictionary-encoded string or binary chunk, returns the dictionary and the code of each of `rows`.
    ///
    /// Returns `None` also if the chunk's own dictionary has more entries than there are selected rows.
    pub fn decode_dictionary(self, rows: Option<&Bitmask>) -> Result<Option<DictionaryChunk>> {
        if !matches!(self.column_type, ColumnType::String | ColumnType::Binary) {
            return Ok(None);
        }
        let (rows, (validity, values)) = (self.check_selection(rows)?, self.parse()?);
        let (sequence, values) = match values {
            StoredValues::Absent | StoredValues::Arrays { .. } => return Ok(None),
            StoredValues::Shared { codes, dictionary } => (codes, dictionary.clone()),
            StoredValues::Encoded { cursor, count } => {
                let strings = Strings::parse(cursor, count, self.column_type)?;
                let Some((codes, entries)) = strings.decode_entries(rows.count_selected(self.row_count))?
                else {
                    return Ok(None);
                };
                (codes, build_string_array(entries, None, self.column_type))
            }
        };
        let mut codes = Vec::new();
        validity.select_rows(rows, |selection, validity| {
            validity.append_rows(&mut codes, values.len() as u16, |codes| {
                *codes = sequence.decode_codes(selection, values.len());
            })
        });
        Ok(Some(DictionaryChunk { codes, values }))
    }

    /// Decodes `rows` of an array column, if the chunk stores their elements in the width of `element_type`.
    ///
    /// The result has lists, or with `parts` is that of [`ArrayPart::combine_columns`]. Strings can be a dictionary with
    /// `UInt32` codes, all of which are in range.
    pub fn decode_arrays(
        self,
        rows: Option<&Bitmask>,
        element_type: &DataType,
        parts: Option<&[ArrayPart]>,
    ) -> Result<Option<ArrayRef>> {
        let (validity, StoredValues::Arrays { cursor, count }) = self.parse()? else { return Ok(None) };
        let arrays = Arrays::parse(cursor, count)?;
        validity.select_rows(self.check_selection(rows)?, |selection, validity| {
            arrays.decode_arrays(selection, validity, element_type, parts)
        })
    }

    /// Returns one bit per row, set if the row is non-null and in `set`.
    pub fn filter_rows(self, set: &ValueSet) -> Result<Bitmask> {
        let small_dictionary = self.dictionary.filter(|dictionary| dictionary.len() <= self.row_count);
        let entries =
            small_dictionary.map(|dictionary| EntryFilter::from_array(dictionary, set)).transpose()?;
        self.filter_rows_with(set, entries.as_ref())
    }

    /// `entries` are those of the shared dictionary that are in `set`. Without them, the entries that the
    /// chunk uses are tested.
    pub(crate) fn filter_rows_with(self, set: &ValueSet, entries: Option<&EntryFilter>) -> Result<Bitmask> {
        set.check_type(self.column_type)?;
        let (validity, values) = self.parse()?;
        let matches = match values {
            StoredValues::Absent => return Ok(Bitmask::new_unset(self.row_count)),
            StoredValues::Shared { codes, dictionary } => match entries {
                Some(entries) => entries.filter_codes(&codes),
                None => filter_used_entries(dictionary, &codes, set)?,
            },
            StoredValues::Encoded { cursor, count } => filter_values(cursor, count, self.column_type, set)?,
            StoredValues::Arrays { cursor, count } => {
                let strings = Arrays::parse(cursor, count)?.decode_strings(Selection::All)?;
                set.filter_strings(&strings.offsets, &strings.bytes)
            }
        };
        Ok(validity.expand_bits(matches))
    }

    /// Returns one bit per row, set if the row is non-null.
    pub fn get_validity(self) -> Result<Bitmask> {
        Ok(self.parse()?.0.into_mask())
    }
}

fn filter_values(cursor: Cursor, count: usize, column_type: &ColumnType, set: &ValueSet) -> Result<Bitmask> {
    Ok(match_column_type!(column_type,
        T => Numbers::parse::<T>(cursor, count)?.filter_values::<T>(set.get_key_ranges()),
        decimal => Decimals::parse(cursor, count)?.filter_values(set),
        bytes => Strings::parse(cursor, count, column_type)?.filter_values(set)?,
    ))
}
