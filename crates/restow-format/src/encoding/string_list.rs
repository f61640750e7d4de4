//! Byte strings with their lengths, plain or compressed one by one with FSST.

use restow_types::Result;

use super::Selection;
use super::cursor::{Cursor, report_malformed, write_unsigned};
use super::fsst::{FsstEncoder, SymbolTable};
use super::sequence::{Sequence, SequencePlan};
use crate::{MAX_VALUE_BYTES, MAX_ZONE_DECODED_BYTES};

/// Decompressing in bulk takes 12 bytes of memory for each code, so longer lists go string by string.
const MAX_BULK_CODES: usize = 1 << 20;

pub(super) fn write_string_list(output: &mut Vec<u8>, strings: &Vec<&[u8]>, fsst: &mut FsstEncoder) {
    let compressed = fsst.compress_strings(strings);
    output.push(compressed.is_some().into());
    let write_lengths = |output: &mut Vec<u8>, lengths: &[i64]| {
        SequencePlan::new(lengths).write_to(output);
        write_unsigned(output, lengths.iter().sum::<i64>() as u64);
    };
    if let Some(compressed) = compressed {
        output.extend_from_slice(&compressed.symbol_table);
        write_lengths(output, &compressed.lengths);
        output.extend_from_slice(&compressed.codes);
    } else {
        write_lengths(output, &strings.iter().map(|string| string.len() as i64).collect::<Vec<_>>());
        strings.iter().for_each(|string| output.extend_from_slice(string));
    }
}

/// Strings in the layout of an Arrow array.
pub(super) struct DecodedStrings {
    /// Starts at 0, never decreases, and ends at the length of `bytes`.
    pub offsets: Vec<i32>,
    pub bytes: Vec<u8>,
}

impl DecodedStrings {
    pub fn iter_strings(&self) -> impl Iterator<Item = &[u8]> {
        self.offsets.windows(2).map(|range| &self.bytes[range[0] as usize..range[1] as usize])
    }

    /// Returns the strings at `indexes`, each of which is below the string count.
    pub fn gather_strings(self, indexes: &[u16]) -> Result<Self> {
        let strings: Vec<&[u8]> = self.iter_strings().collect();
        match strings.iter().map(|string| string.len()).max().unwrap_or(0) {
            0..=16 => return Ok(gather_short_strings::<16>(&strings, indexes)),
            17..=32 => return Ok(gather_short_strings::<32>(&strings, indexes)),
            _ => {}
        }
        let size = indexes.iter().map(|index| strings[usize::from(*index)].len()).sum();
        check_decoded_size(size)?;
        let (mut bytes, mut offsets) = (Vec::with_capacity(size), vec![0; indexes.len() + 1]);
        for (index, offset) in indexes.iter().zip(&mut offsets[1..]) {
            bytes.extend_from_slice(strings[usize::from(*index)]);
            *offset = bytes.len() as i32;
        }
        Ok(Self { offsets, bytes })
    }
}

/// Gathers strings of up to `N` bytes, each with one fixed-size move.
fn gather_short_strings<const N: usize>(strings: &[&[u8]], indexes: &[u16]) -> DecodedStrings {
    let mut slots = vec![([0u8; N], 0); strings.len()];
    for ((slot, length), string) in slots.iter_mut().zip(strings) {
        slot[..string.len()].copy_from_slice(string);
        *length = string.len();
    }
    let mut bytes: Vec<u8> = Vec::with_capacity(indexes.len() * N);
    let (destination, mut end) = (bytes.as_mut_ptr(), 0);
    let mut offsets = vec![0; indexes.len() + 1];
    for (index, offset) in indexes.iter().zip(&mut offsets[1..]) {
        let (slot, length) = &slots[usize::from(*index)];
        // SAFETY: `N` bytes are reserved for each index, and each advances `end` by at most `N`.
        unsafe { destination.add(end).cast::<[u8; N]>().write(*slot) };
        end += length;
        *offset = end as i32;
    }
    // SAFETY: the writes above initialized every byte below `end`.
    unsafe { bytes.set_len(end) };
    DecodedStrings { offsets, bytes }
}

fn check_decoded_size(size: usize) -> Result<()> {
    if size > MAX_ZONE_DECODED_BYTES {
        return Err(report_malformed(format_args!(
            "strings decode to more than {MAX_ZONE_DECODED_BYTES} bytes"
        )));
    }
    Ok(())
}

pub(super) struct StringList<'a> {
    symbols: Option<Box<SymbolTable>>,
    /// Into `bytes`, with the invariant of [`DecodedStrings::offsets`].
    offsets: Vec<i32>,
    bytes: &'a [u8],
}

impl<'a> StringList<'a> {
    pub fn parse(cursor: &mut Cursor<'a>, count: usize) -> Result<Self> {
        let symbols = if cursor.read_flag()? { Some(SymbolTable::parse(cursor)?) } else { None };
        let lengths = Sequence::parse(cursor, count)?.decode_values(Selection::All, |length| length as u32);
        let size = cursor.read_bounded("the size of the strings", MAX_ZONE_DECODED_BYTES)?;
        let mut offsets = vec![0; count + 1];
        let mut end = 0u64;
        for (offset, length) in offsets[1..].iter_mut().zip(&lengths) {
            end += u64::from(*length);
            *offset = end as i32;
        }
        if end != size as u64 {
            return Err(report_malformed(format_args!("string lengths add up to {end}, expected {size}")));
        }
        Ok(Self { symbols, offsets, bytes: cursor.read_bytes(size)? })
    }

    pub fn get_count(&self) -> usize {
        self.offsets.len() - 1
    }

    pub fn decode_strings(&self, selection: Selection) -> Result<DecodedStrings> {
        let strings = match (selection, &self.symbols) {
            (Selection::All, None) => {
                DecodedStrings { offsets: self.offsets.clone(), bytes: self.bytes.to_vec() }
            }
            (Selection::All, Some(symbols)) if self.bytes.len() <= MAX_BULK_CODES => {
                symbols.decompress_strings(self.bytes, &self.offsets)?
            }
            (Selection::All, Some(_)) => self.decode_each(0..self.get_count())?,
            (Selection::Indexes(indexes), _) => {
                self.decode_each(indexes.iter().map(|index| *index as usize))?
            }
        };
        if strings.bytes.len() > MAX_VALUE_BYTES
            && strings.iter_strings().any(|string| string.len() > MAX_VALUE_BYTES)
        {
            return Err(report_malformed(format_args!("a value is longer than {MAX_VALUE_BYTES} bytes")));
        }
        Ok(strings)
    }

    fn decode_each(&self, indexes: impl ExactSizeIterator<Item = usize>) -> Result<DecodedStrings> {
        let expected_size = self.bytes.len() / self.get_count().max(1) * indexes.len();
        let expansion = if self.symbols.is_some() { 4 } else { 1 };
        let mut bytes = Vec::with_capacity((expected_size * expansion).min(MAX_ZONE_DECODED_BYTES));
        let mut offsets = Vec::with_capacity(indexes.len() + 1);
        offsets.push(0);
        for index in indexes {
            let stored = &self.bytes[self.offsets[index] as usize..self.offsets[index + 1] as usize];
            match &self.symbols {
                Some(symbols) => symbols.decompress_codes(stored, &mut bytes, |_, _| {})?,
                None => bytes.extend_from_slice(stored),
            }
            check_decoded_size(bytes.len())?;
            offsets.push(bytes.len() as i32);
        }
        Ok(DecodedStrings { offsets, bytes })
    }
}
