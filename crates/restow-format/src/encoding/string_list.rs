//! Byte strings with their lengths, plain or compressed one by one with FSST.

use restow_types::{Error, Result};

use super::Selection;
use super::arrays::compute_offsets;
use super::bit_packing::read_u64;
use super::bitmask::Bitmask;
use super::cursor::{Cursor, report_malformed, write_unsigned};
use super::fsst::{FsstEncoder, SymbolTable};
use super::sequence::{Sequence, SequencePlan};
use super::vector_loops::{extend_mapped, sum_lengths};
use crate::{MAX_VALUE_BYTES, MAX_ZONE_DECODED_BYTES, ValueSet};

/// Decompressing in bulk takes 12 bytes of memory for each code, so longer lists go string by string.
const MAX_BULK_CODES: usize = 1 << 20;
/// A branch at the end of a longer string costs less than the offset of each of its codes.
const MAX_BULK_STRING_CODES: usize = 24;
/// With more keys than this, most symbols start or end one of them.
const MAX_SEARCHED_KEYS: usize = 8;
/// Copying an entry to a slot of fixed size pays once it is gathered about this often.
const MIN_ROWS_PER_SLOT: usize = 8;
/// A prefix sum of all lengths is scalar, and costs about as much as a vectorized sum for each of this many strings.
const MAX_SUMMED_OFFSET_COUNT: usize = 16;
/// A move of this fixed size needs no call and no branch on the length.
const SHORT_COPY_BYTES: usize = 32;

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

impl Default for DecodedStrings {
    fn default() -> Self {
        Self { offsets: vec![0], bytes: Vec::new() }
    }
}

impl DecodedStrings {
    pub fn iter_strings(&self) -> impl Iterator<Item = &[u8]> {
        self.offsets.windows(2).map(|range| &self.bytes[range[0] as usize..range[1] as usize])
    }

    pub fn check_value_sizes(&self) -> Result<()> {
        if self.bytes.len() > MAX_VALUE_BYTES
            && self.iter_strings().any(|string| string.len() > MAX_VALUE_BYTES)
        {
            return Err(report_malformed(format_args!("a value is longer than {MAX_VALUE_BYTES} bytes")));
        }
        Ok(())
    }

    /// Returns the strings at `indexes` of the list that `offsets` and `bytes` form.
    pub fn gather_strings(offsets: &[i32], bytes: &[u8], indexes: &[u16]) -> Result<Self> {
        let get_range = |index: usize| offsets[index] as usize..offsets[index + 1] as usize;
        if offsets.len() <= indexes.len() / MIN_ROWS_PER_SLOT {
            let strings: Vec<&[u8]> = (0..offsets.len() - 1).map(|index| &bytes[get_range(index)]).collect();
            match strings.iter().map(|string| string.len()).max().unwrap_or(0) {
                0..=16 => return Ok(gather_short_strings::<16>(&strings, indexes)),
                17..=32 => return Ok(gather_short_strings::<32>(&strings, indexes)),
                _ => {}
            }
        }
        let size = indexes.iter().map(|index| get_range(usize::from(*index)).len()).sum();
        check_decoded_size(size)?;
        let mut output =
            Self { offsets: vec![0; indexes.len() + 1], bytes: vec![0; size + SHORT_COPY_BYTES] };
        let mut end = 0;
        for (index, offset) in indexes.iter().zip(&mut output.offsets[1..]) {
            let range = get_range(usize::from(*index));
            match bytes.get(range.start..range.start + SHORT_COPY_BYTES) {
                Some(padded) if range.len() <= SHORT_COPY_BYTES => {
                    output.bytes[end..end + SHORT_COPY_BYTES].copy_from_slice(padded)
                }
                _ => output.bytes[end..end + range.len()].copy_from_slice(&bytes[range.clone()]),
            }
            end += range.len();
            *offset = end as i32;
        }
        output.bytes.truncate(size);
        Ok(output)
    }

    pub fn append_strings(&mut self, other: Self) -> Result<()> {
        if self.offsets.len() == 1 {
            *self = other;
            return Ok(());
        }
        i32::try_from(self.bytes.len() + other.bytes.len())
            .map_err(|_| Error::internal("an array of strings would exceed 2 GiB"))?;
        let start = self.bytes.len() as i32;
        extend_mapped(&mut self.offsets, &other.offsets[1..], move |offset| start + offset);
        self.bytes.extend_from_slice(&other.bytes);
        Ok(())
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
    let destination = bytes.as_mut_ptr();
    let mut end = 0;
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

pub(super) fn check_decoded_size(size: usize) -> Result<()> {
    if size > MAX_ZONE_DECODED_BYTES {
        return Err(report_malformed(format_args!(
            "strings decode to more than {MAX_ZONE_DECODED_BYTES} bytes"
        )));
    }
    Ok(())
}

pub(super) struct StringList<'a> {
    symbols: Option<Box<SymbolTable>>,
    /// They add up to the length of `bytes`.
    lengths: Vec<u32>,
    bytes: &'a [u8],
}

impl<'a> StringList<'a> {
    pub fn parse(cursor: &mut Cursor<'a>, count: usize) -> Result<Self> {
        let symbols = if cursor.read_flag()? { Some(SymbolTable::parse(cursor)?) } else { None };
        let lengths = Sequence::parse(cursor, count)?.decode_values(Selection::All, |length| length as u32);
        let size = cursor.read_bounded("the size of the strings", MAX_ZONE_DECODED_BYTES)?;
        let end = sum_lengths(&lengths);
        if end != size as u64 {
            return Err(report_malformed(format_args!("string lengths add up to {end}, expected {size}")));
        }
        Ok(Self { symbols, lengths, bytes: cursor.read_bytes(size)? })
    }

    pub fn get_count(&self) -> usize {
        self.lengths.len()
    }

    /// Returns the offsets into `bytes`, with the invariant of [`DecodedStrings::offsets`].
    fn compute_offsets(&self) -> Vec<i32> {
        compute_offsets(&self.lengths)
    }

    pub fn decode_strings(&self, selection: Selection) -> Result<DecodedStrings> {
        let strings = match (selection, &self.symbols) {
            (Selection::All, None) => {
                DecodedStrings { offsets: self.compute_offsets(), bytes: self.bytes.to_vec() }
            }
            (Selection::All, Some(symbols))
                if self.bytes.len() <= MAX_BULK_CODES.min(MAX_BULK_STRING_CODES * self.get_count()) =>
            {
                symbols.decompress_strings(self.bytes, &self.compute_offsets())?
            }
            (Selection::All, Some(_)) => self.decode_each(0..self.get_count())?,
            (Selection::Mask(mask), _) => self.decode_each(mask.map_set_bits(|index| index).into_iter())?,
            (Selection::Indexes(indexes), _) => {
                self.decode_each(indexes.iter().map(|index| *index as usize))?
            }
        };
        strings.check_value_sizes()?;
        Ok(strings)
    }

    /// Marks the strings that are in `set`.
    pub fn filter_strings(&self, set: &ValueSet) -> Result<Bitmask> {
        let Some(symbols) = &self.symbols else {
            return Ok(set.filter_strings(&self.compute_offsets(), self.bytes));
        };
        if let Some(excluded) = set.list_excluded_values(MAX_SEARCHED_KEYS) {
            let mut matches = self.filter_strings(&excluded)?;
            matches.invert_bits();
            return Ok(matches);
        }
        let find_candidates = |keys: Vec<&[u8]>| match &keys[..] {
            _ if keys.len() <= MAX_SEARCHED_KEYS => {
                Some(symbols.find_candidates(self.bytes, &self.compute_offsets(), &keys))
            }
            // The keys are sorted. If they share their first bytes, most other strings do too.
            [first, .., last] if read_u64(first, 0) != read_u64(last, 0) => {
                Some(symbols.find_candidates_by_prefix(self.bytes, &self.compute_offsets(), &keys))
            }
            _ => None,
        };
        let Some(mut candidates) =
            set.list_strings(MAX_SEARCHED_KEYS.max(self.get_count())).and_then(find_candidates)
        else {
            let strings = self.decode_strings(Selection::All)?;
            return Ok(set.filter_strings(&strings.offsets, &strings.bytes));
        };
        let strings = self.decode_strings(Selection::Mask(&candidates))?;
        candidates.deposit_bits(&set.filter_strings(&strings.offsets, &strings.bytes), 0);
        Ok(candidates)
    }

    fn decode_each(&self, indexes: impl ExactSizeIterator<Item = usize>) -> Result<DecodedStrings> {
        let expected_size = self.bytes.len() / self.get_count().max(1) * indexes.len();
        let expansion = if self.symbols.is_some() { 4 } else { 1 };
        let mut bytes = Vec::with_capacity((expected_size * expansion).min(MAX_ZONE_DECODED_BYTES));
        let mut offsets = Vec::with_capacity(indexes.len() + 1);
        offsets.push(0);
        let stored_offsets = (indexes.len() > MAX_SUMMED_OFFSET_COUNT).then(|| self.compute_offsets());
        for index in indexes {
            let start = match &stored_offsets {
                Some(offsets) => offsets[index] as usize,
                None => sum_lengths(&self.lengths[..index]) as usize,
            };
            let stored = &self.bytes[start..][..self.lengths[index] as usize];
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
