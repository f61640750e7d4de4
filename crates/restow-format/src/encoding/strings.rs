//! Strings and binary values, stored directly or as codes into a dictionary.

use std::ops::Range;

use restow_types::{ColumnType, Result};

use super::Selection;
use super::bitmask::Bitmask;
use super::cursor::{Cursor, report_malformed, write_unsigned};
use super::dictionary::{EntryFilter, build_dictionary};
use super::fsst::FsstEncoder;
use super::sequence::{Sequence, SequencePlan};
use super::string_list::{DecodedStrings, StringList, write_string_list};
use super::vector_loops::collect_mapped;
use crate::ValueSet;
use crate::values::{PrefixKey, StringBuffers};

/// Like [`build_dictionary`], for the strings at `ranges` of `bytes`.
pub(super) fn build_string_dictionary(
    bytes: &[u8],
    ranges: impl ExactSizeIterator<Item = Range<usize>> + Clone,
    max_entries: usize,
) -> Option<(Vec<&[u8]>, Vec<i64>)> {
    if ranges.clone().any(|range| range.len() > PrefixKey::MAX_EXACT_BYTES) {
        return build_dictionary(ranges.map(|range| &bytes[range]), max_entries);
    }
    // Hashing and comparing integers avoids a call and a branch on the length for each string.
    let (keys, codes) =
        build_dictionary(ranges.clone().map(|range| PrefixKey::new(bytes, range)), max_entries)?;
    let mut entries = Vec::with_capacity(keys.len());
    for (code, range) in codes.iter().zip(ranges) {
        if entries.len() == keys.len() {
            break;
        } else if *code as usize == entries.len() {
            entries.push(&bytes[range]);
        }
    }
    Some((entries, codes))
}

/// Writes nothing unless the strings have a dictionary, if `needs_dictionary`.
pub(super) fn write_strings(
    output: &mut Vec<u8>,
    buffers: &StringBuffers,
    fsst: &mut FsstEncoder,
    needs_dictionary: bool,
) {
    let ranges: Vec<_> = buffers.iter_non_null().collect();
    let strings = || ranges.iter().map(|range| &buffers.bytes[range.clone()]);
    let dictionary = build_string_dictionary(buffers.bytes, ranges.iter().cloned(), ranges.len() * 2 / 3);
    match dictionary {
        Some((entries, codes)) => {
            write_unsigned(output, entries.len() as u64);
            SequencePlan::new(&codes).write_to(output);
            write_string_list(output, &entries, fsst);
        }
        None if needs_dictionary => {}
        None => {
            write_unsigned(output, 0);
            write_string_list(output, &strings().collect(), fsst);
        }
    }
}

pub(super) fn are_strings_utf8(offsets: &[i32], bytes: &[u8]) -> bool {
    let has_valid_offsets = |text: &str| offsets.iter().all(|offset| text.is_char_boundary(*offset as usize));
    bytes.is_ascii() || simdutf8::basic::from_utf8(bytes).is_ok_and(has_valid_offsets)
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
        if self.is_utf8 && !are_strings_utf8(&strings.offsets, &strings.bytes) {
            return Err(report_malformed("a string is not valid UTF-8"));
        }
        Ok(strings)
    }

    pub fn decode_strings(&self, selection: Selection) -> Result<DecodedStrings> {
        let Some(codes) = &self.codes else { return self.decode_list(selection) };
        let codes = codes.decode_codes(selection, self.list.get_count());
        // A full decode checks unused entries too, since `decode_entries` returns them.
        if codes.len() < self.list.get_count() {
            return self.decode_list(Selection::Indexes(&collect_mapped(&codes, u32::from)));
        }
        let entries = self.decode_list(Selection::All)?;
        DecodedStrings::gather_strings(&entries.offsets, &entries.bytes, &codes)
    }

    /// Returns the codes and the entries, if there is a dictionary of at most `max_entry_count` entries.
    pub fn decode_entries(&self, max_entry_count: usize) -> Result<Option<(Sequence<'a>, DecodedStrings)>> {
        let codes = self.codes.filter(|_| self.list.get_count() <= max_entry_count);
        codes.map(|codes| Ok((codes, self.decode_list(Selection::All)?))).transpose()
    }

    pub fn filter_values(&self, set: &ValueSet) -> Result<Bitmask> {
        let mask = self.list.filter_strings(set)?;
        Ok(match &self.codes {
            Some(codes) => EntryFilter::new(mask).filter_codes(codes),
            None => mask,
        })
    }
}
