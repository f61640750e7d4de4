//! Strings and binary values, stored directly or as codes into a dictionary.

use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryArray, StringArray};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use restow_types::{ColumnType, Result};

use super::DictionaryChunk;
use super::Selection;
use super::bitmask::Bitmask;
use super::cursor::{Cursor, report_malformed, write_unsigned};
use super::dictionary::build_dictionary;
use super::fsst::FsstEncoder;
use super::integers::filter_dictionary_codes;
use super::sequence::{Sequence, SequencePlan};
use super::string_list::{DecodedStrings, StringList, write_string_list};
use super::validity::Validity;
use super::vector_loops::collect_mapped;
use crate::ValueSet;
use crate::values::{PrefixKey, StringBuffers};

pub(super) fn write_strings(output: &mut Vec<u8>, buffers: &StringBuffers, fsst: &mut FsstEncoder) {
    let ranges: Vec<_> = buffers.iter_non_null().collect();
    let strings = || ranges.iter().map(|range| &buffers.bytes[range.clone()]);
    let max_entries = ranges.len() * 2 / 3;
    let dictionary = if ranges.iter().all(|range| range.len() <= PrefixKey::MAX_EXACT_BYTES) {
        // Hashing and comparing integers avoids a call and a branch on the length for each string.
        let keys = ranges.iter().map(|range| PrefixKey::new(buffers.bytes, range.clone()));
        build_dictionary(keys, max_entries).map(|(keys, codes)| {
            let mut entries = vec![&[][..]; keys.len()];
            codes.iter().zip(strings()).for_each(|(code, string)| entries[*code as usize] = string);
            (entries, codes)
        })
    } else {
        build_dictionary(strings(), max_entries)
    };
    match dictionary {
        Some((entries, codes)) => {
            write_unsigned(output, entries.len() as u64);
            SequencePlan::new(&codes).write_to(output);
            write_string_list(output, &entries, fsst);
        }
        None => {
            write_unsigned(output, 0);
            write_string_list(output, &strings().collect(), fsst);
        }
    }
}

pub(super) struct Strings<'a> {
    is_utf8: bool,
    /// If present, `list` is a dictionary and is not empty.
    codes: Option<Sequence<'a>>,
    list: StringList<'a>,
}

impl<'a> Strings<'a> {
    /// Parses the rest of a chunk.
    pub fn parse(mut cursor: Cursor<'a>, count: usize, column_type: &ColumnType) -> Result<Self> {
        let (codes, list_count) = match cursor.read_bounded("the dictionary size", count)? {
            0 => (None, count),
            entry_count => (Some(Sequence::parse(&mut cursor, count)?), entry_count),
        };
        let list = StringList::parse(&mut cursor, list_count)?;
        cursor.check_end()?;
        Ok(Self { is_utf8: *column_type == ColumnType::String, codes, list })
    }

    /// Decodes strings of the list, and checks each for UTF-8 if the type requires it.
    fn decode_list(&self, selection: Selection) -> Result<DecodedStrings> {
        let strings = self.list.decode_strings(selection)?;
        let is_valid =
            |text: &str| strings.offsets.iter().all(|offset| text.is_char_boundary(*offset as usize));
        if self.is_utf8 && !strings.bytes.is_ascii() && !str::from_utf8(&strings.bytes).is_ok_and(is_valid) {
            return Err(report_malformed("a string is not valid UTF-8"));
        }
        Ok(strings)
    }

    /// `strings` are whole strings that [`Self::decode_list`] returned, and `nulls` has their count.
    fn build_array(&self, strings: DecodedStrings, nulls: Option<NullBuffer>) -> ArrayRef {
        assert!(nulls.as_ref().is_none_or(|nulls| nulls.len() + 1 == strings.offsets.len()));
        // SAFETY: `DecodedStrings` has valid offsets, and `decode_list` checked each string for UTF-8.
        unsafe {
            let offsets = OffsetBuffer::new_unchecked(strings.offsets.into());
            if self.is_utf8 {
                Arc::new(StringArray::new_unchecked(offsets, strings.bytes.into(), nulls))
            } else {
                Arc::new(BinaryArray::new_unchecked(offsets, strings.bytes.into(), nulls))
            }
        }
    }

    /// `validity` marks one row for each selected value.
    pub fn decode_array(&self, selection: Selection, validity: Validity) -> Result<ArrayRef> {
        let mut strings = match &self.codes {
            None => self.decode_list(selection)?,
            Some(codes) => {
                let codes = codes.decode_codes(selection, self.list.get_count());
                // A full decode checks unused entries too, since `decode_dictionary` returns them.
                if codes.len() >= self.list.get_count() {
                    self.decode_list(Selection::All)?.gather_strings(&codes)?
                } else {
                    self.decode_list(Selection::Indexes(&collect_mapped(&codes, u32::from)))?
                }
            }
        };
        strings.offsets = validity.expand_offsets(strings.offsets);
        Ok(self.build_array(strings, validity.into_nulls()))
    }

    pub fn decode_dictionary(&self, validity: &Validity) -> Result<Option<DictionaryChunk>> {
        let Some(codes) = &self.codes else { return Ok(None) };
        let entry_count = self.list.get_count();
        let codes =
            validity.expand_values(codes.decode_codes(Selection::All, entry_count), entry_count as u16);
        let mut entries = self.decode_list(Selection::All)?;
        let nulls = validity.has_nulls().then(|| {
            entries.offsets.push(entries.bytes.len() as i32);
            (0..=entry_count).map(|code| code < entry_count).collect()
        });
        Ok(Some(DictionaryChunk { codes, values: self.build_array(entries, nulls) }))
    }

    pub fn filter_values(&self, set: &ValueSet) -> Result<Bitmask> {
        let strings = self.list.decode_strings(Selection::All)?;
        let mask = set.filter_strings(&strings.offsets, &strings.bytes);
        Ok(match &self.codes {
            Some(codes) => filter_dictionary_codes(mask, codes),
            None => mask,
        })
    }
}
