//! Decodes selected rows of many chunks into one array, so that a chunk costs no array of its own.

use std::mem::{discriminant, take};
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, Decimal128Array, StringArray};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::datatypes::Decimal128Type;
use restow_types::{ColumnType, Error, Result};

use super::arrays::Arrays;
use super::chunk::StoredValues;
use super::decimals::Decimals;
use super::dictionary::gather_values;
use super::numbers::Numbers;
use super::string_list::DecodedStrings;
use super::strings::Strings;
use super::validity::Validity;
use super::{Bitmask, ChunkView, Selection};
use crate::values::{Number, StringBuffers, match_column_type};

/// After an error, discard the builder.
pub struct ColumnBuilder {
    column_type: ColumnType,
    values: Box<dyn ValueBuffer>,
    /// Covers the rows up to the last chunk that had a null.
    validity: Bitmask,
    row_count: usize,
}

impl ColumnBuilder {
    pub fn new(column_type: &ColumnType) -> Self {
        let values: Box<dyn ValueBuffer> = match_column_type!(column_type,
            T => Box::new(NumberBuffer::<T>(Vec::new())),
            decimal => Box::new(Vec::<i128>::new()),
            bytes => Box::new(DecodedStrings::default()),
        );
        Self { column_type: column_type.clone(), values, validity: Bitmask::default(), row_count: 0 }
    }

    /// Appends the rows of `chunk` whose bit is set in `rows`, or all of them.
    pub fn append_chunk(&mut self, chunk: ChunkView, rows: Option<&Bitmask>) -> Result<()> {
        if discriminant(chunk.column_type) != discriminant(&self.column_type) {
            return Err(Error::internal(format!(
                "a chunk has the type {}, expected {}",
                chunk.column_type, self.column_type
            )));
        }
        self.append_selection(chunk, chunk.check_selection(rows)?)
    }

    pub(super) fn append_selection(&mut self, chunk: ChunkView, rows: Selection) -> Result<()> {
        let (validity, values) = chunk.parse()?;
        validity.select_rows(rows, |selection, validity| self.append_rows(values, selection, validity))
    }

    /// Like [`Self::append_chunk`], for the rows at `positions` of an array of the builder's type.
    pub fn append_array(
        &mut self,
        array: &dyn Array,
        positions: Range<usize>,
        rows: Option<&Bitmask>,
    ) -> Result<()> {
        debug_assert_eq!(*array.data_type(), self.column_type.to_arrow());
        let get_position = |row| positions.start + row;
        let positions =
            rows.map_or_else(|| positions.clone().collect(), |rows| rows.map_set_bits(get_position));
        self.values.append_array(array, &positions)?;
        if let Some(nulls) = array.nulls().filter(|nulls| positions.iter().any(|it| nulls.is_null(*it))) {
            self.fill_validity();
            self.validity.append_bits(&Bitmask::from_values(&positions, |position| nulls.is_valid(position)));
        }
        self.row_count += positions.len();
        Ok(())
    }

    pub fn append_nulls(&mut self, row_count: usize) -> Result<()> {
        self.append_rows(
            StoredValues::Absent,
            Selection::All,
            Validity::from_mask(Bitmask::new_unset(row_count)),
        )
    }

    fn append_rows(&mut self, values: StoredValues, selection: Selection, validity: Validity) -> Result<()> {
        let values = if validity.value_count == 0 { StoredValues::Absent } else { values };
        self.values.append_rows(values, selection, &validity, &self.column_type)?;
        if let Some(mask) = &validity.mask {
            self.fill_validity();
            self.validity.append_bits(mask);
        }
        self.row_count += validity.row_count;
        Ok(())
    }

    fn fill_validity(&mut self) {
        if self.validity.length < self.row_count {
            self.validity.append_bits(&Bitmask::new_filled(self.row_count - self.validity.length, true));
        }
    }

    /// Makes room for `row_count` more rows of a type of fixed width.
    pub fn reserve_rows(&mut self, row_count: usize) {
        // Nulls are expanded in whole words.
        self.values.reserve_rows(row_count + 63);
    }

    pub fn get_byte_count(&self) -> usize {
        self.values.get_byte_count()
    }

    /// Empties the builder, and returns its rows.
    pub fn take_array(&mut self) -> ArrayRef {
        let nulls = (self.validity.length > 0).then(|| {
            self.fill_validity();
            let null_count = self.row_count - self.validity.count_set_bits();
            // SAFETY: `null_count` is the number of unset bits.
            unsafe { NullBuffer::new_unchecked(take(&mut self.validity).into_buffer(), null_count) }
        });
        self.row_count = 0;
        self.values.take_array(nulls, &self.column_type)
    }
}

impl ChunkView<'_> {
    /// Decodes `rows` of an `Int64` column without the allocations of an array. A null has an arbitrary value.
    pub fn decode_integers(self, rows: Option<&Bitmask>) -> Result<Vec<i64>> {
        assert_eq!(*self.column_type, ColumnType::Int64);
        let (validity, values) = self.parse()?;
        let mut integers = NumberBuffer(Vec::new());
        validity.select_rows(self.check_selection(rows)?, |selection, validity| {
            integers.append_rows(values, selection, &validity, self.column_type)
        })?;
        Ok(integers.0)
    }
}

/// The values of one physical type, with a placeholder for each null.
trait ValueBuffer: Send {
    /// `validity` marks one row for each selected value.
    fn append_rows(
        &mut self,
        values: StoredValues,
        selection: Selection,
        validity: &Validity,
        column_type: &ColumnType,
    ) -> Result<()>;
    fn append_array(&mut self, array: &dyn Array, positions: &[usize]) -> Result<()>;
    fn reserve_rows(&mut self, _row_count: usize) {}
    fn get_byte_count(&self) -> usize;
    fn take_array(&mut self, nulls: Option<NullBuffer>, column_type: &ColumnType) -> ArrayRef;
}

struct NumberBuffer<T>(Vec<T>);

impl<T: Number> ValueBuffer for NumberBuffer<T> {
    fn append_rows(
        &mut self,
        values: StoredValues,
        selection: Selection,
        validity: &Validity,
        _: &ColumnType,
    ) -> Result<()> {
        match values {
            StoredValues::Arrays { .. } => unreachable!("only binary values are arrays"),
            StoredValues::Absent => self.0.resize(self.0.len() + validity.row_count, T::default()),
            StoredValues::Encoded { cursor, count } => {
                let numbers = Numbers::parse::<T>(cursor, count)?;
                validity.append_rows(&mut self.0, T::default(), |output| {
                    numbers.append_values(output, selection)
                });
            }
            StoredValues::Shared { codes, dictionary } => {
                let codes = codes.decode_codes(selection, dictionary.len());
                let entries = T::get_values(dictionary);
                validity
                    .append_rows(&mut self.0, T::default(), |output| gather_values(output, &entries, &codes));
            }
        }
        Ok(())
    }

    fn append_array(&mut self, array: &dyn Array, positions: &[usize]) -> Result<()> {
        let values = T::get_values(array);
        self.0.extend(positions.iter().map(|position| values[*position]));
        Ok(())
    }

    fn reserve_rows(&mut self, row_count: usize) {
        self.0.reserve(row_count);
    }

    fn get_byte_count(&self) -> usize {
        size_of_val(&self.0[..])
    }

    fn take_array(&mut self, nulls: Option<NullBuffer>, column_type: &ColumnType) -> ArrayRef {
        T::build_array(take(&mut self.0), nulls, column_type)
    }
}

impl ValueBuffer for Vec<i128> {
    fn append_rows(
        &mut self,
        values: StoredValues,
        selection: Selection,
        validity: &Validity,
        _: &ColumnType,
    ) -> Result<()> {
        match values {
            StoredValues::Arrays { .. } => unreachable!("only binary values are arrays"),
            StoredValues::Absent => self.resize(self.len() + validity.row_count, 0),
            StoredValues::Encoded { cursor, count } => {
                let decimals = Decimals::parse(cursor, count)?;
                validity.append_rows(self, 0, |output| decimals.append_values(output, selection));
            }
            StoredValues::Shared { codes, dictionary } => {
                let codes = codes.decode_codes(selection, dictionary.len());
                let entries = dictionary.as_primitive::<Decimal128Type>().values();
                validity.append_rows(self, 0, |output| gather_values(output, entries, &codes));
            }
        }
        Ok(())
    }

    fn append_array(&mut self, array: &dyn Array, positions: &[usize]) -> Result<()> {
        let values = array.as_primitive::<Decimal128Type>().values();
        self.extend(positions.iter().map(|position| values[*position]));
        Ok(())
    }

    fn get_byte_count(&self) -> usize {
        size_of_val(&self[..])
    }

    fn take_array(&mut self, nulls: Option<NullBuffer>, column_type: &ColumnType) -> ArrayRef {
        Arc::new(Decimal128Array::new(take(self).into(), nulls).with_data_type(column_type.to_arrow()))
    }
}

impl ValueBuffer for DecodedStrings {
    fn append_rows(
        &mut self,
        values: StoredValues,
        selection: Selection,
        validity: &Validity,
        column_type: &ColumnType,
    ) -> Result<()> {
        let mut strings = match values {
            StoredValues::Absent => Self::default(),
            StoredValues::Arrays { cursor, count } => {
                Arrays::parse(cursor, count)?.decode_strings(selection)?
            }
            StoredValues::Encoded { cursor, count } => {
                Strings::parse(cursor, count, column_type)?.decode_strings(selection)?
            }
            StoredValues::Shared { codes, dictionary } => {
                let StringBuffers { offsets, bytes, .. } = StringBuffers::new(dictionary);
                Self::gather_strings(offsets, bytes, &codes.decode_codes(selection, dictionary.len()))?
            }
        };
        strings.offsets = validity.expand_offsets(strings.offsets);
        self.append_strings(strings)
    }

    fn append_array(&mut self, array: &dyn Array, positions: &[usize]) -> Result<()> {
        let source = StringBuffers::new(array);
        let mut strings = Self::default();
        for position in positions {
            strings.bytes.extend_from_slice(&source.bytes[source.get_range(*position)]);
            strings.offsets.push(strings.bytes.len() as i32);
        }
        self.append_strings(strings)
    }

    fn get_byte_count(&self) -> usize {
        size_of_val(&self.offsets[..]) + self.bytes.len()
    }

    fn take_array(&mut self, nulls: Option<NullBuffer>, column_type: &ColumnType) -> ArrayRef {
        build_string_array(take(self), nulls, column_type)
    }
}

/// Like [`StringArray::try_from_binary`], which takes ten times as long on text that is not ASCII.
pub fn convert_to_strings(values: BinaryArray) -> Result<StringArray> {
    let (offsets, bytes, nulls) = values.into_parts();
    if !super::strings::are_strings_utf8(&offsets, &bytes) {
        return Err(restow_types::Error::internal("a string is not valid UTF-8"));
    }
    // SAFETY: the parts are those of a valid binary array, and each of its values is UTF-8.
    Ok(unsafe { StringArray::new_unchecked(offsets, bytes, nulls) })
}

/// `strings` are whole values that [`Strings`] decoded for `column_type`, and `nulls` has their count.
pub(super) fn build_string_array(
    strings: DecodedStrings,
    nulls: Option<NullBuffer>,
    column_type: &ColumnType,
) -> ArrayRef {
    assert!(nulls.as_ref().is_none_or(|nulls| nulls.len() + 1 == strings.offsets.len()));
    // SAFETY: `DecodedStrings` has valid offsets, and `Strings` checks each value of a string column for UTF-8.
    unsafe {
        let offsets = OffsetBuffer::new_unchecked(strings.offsets.into());
        if *column_type == ColumnType::String {
            Arc::new(StringArray::new_unchecked(offsets, strings.bytes.into(), nulls))
        } else {
            Arc::new(BinaryArray::new_unchecked(offsets, strings.bytes.into(), nulls))
        }
    }
}
