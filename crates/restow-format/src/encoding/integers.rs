//! 64-bit integers, stored directly or as codes into a dictionary.

use std::ops::RangeInclusive;

use restow_types::Result;

use super::Selection;
use super::bit_packing::{get_bit_width, get_packed_size};
use super::bitmask::Bitmask;
use super::cursor::{Cursor, write_unsigned};
use super::dictionary::{EntryFilter, build_dictionary, gather_values};
use super::frame::{KeyFunction, KeyMap};
use super::sequence::{Sequence, SequencePlan};
use super::vector_loops::collect_mapped;

/// A dictionary adds a gather to every decode, so it must be smaller by this factor.
const DICTIONARY_GAIN: f64 = 1.15;
/// It must also save this much, because the gather costs several times more than unpacking narrow codes.
const MIN_SAVED_BITS_PER_VALUE: usize = 3;
/// With this many entries for each selected code, decoding only the used entries is cheaper.
const SPARSE_CODE_RATIO: usize = 4;

pub(super) fn write_integers(output: &mut Vec<u8>, values: &[i64]) {
    let direct = SequencePlan::new(values);
    let max_size = ((direct.get_size() as f64 / DICTIONARY_GAIN) as usize)
        .min(direct.get_size().saturating_sub(get_packed_size(values.len(), MIN_SAVED_BITS_PER_VALUE)));
    match plan_dictionary(values, max_size) {
        Some((entry_count, entries, codes)) => {
            write_unsigned(output, entry_count as u64);
            entries.write_to(output);
            codes.write_to(output);
        }
        None => {
            write_unsigned(output, 0);
            direct.write_to(output);
        }
    }
}

/// Returns the entry count, the entries and the codes, if together they are below `max_size`.
fn plan_dictionary(values: &[i64], max_size: usize) -> Option<(usize, SequencePlan, SequencePlan)> {
    let is_affordable = |entry_count: &usize| {
        let entry_size = max_size * entry_count / values.len();
        get_packed_size(values.len(), get_bit_width(*entry_count as u64 - 1)) + entry_size < max_size
    };
    let max_entries =
        (1..).map(|width| 1 << width).take_while(|count| *count <= values.len()).take_while(is_affordable);
    let (entries, codes) = build_dictionary(values.iter().copied(), max_entries.last()?)?;

    // Sorted entries have small deltas, and a range of values is a range of codes.
    let mut order: Vec<usize> = (0..entries.len()).collect();
    order.sort_unstable_by_key(|code| entries[*code]);
    let mut sorted_codes = vec![0; entries.len()];
    order.iter().zip(0..).for_each(|(code, sorted_code)| sorted_codes[*code] = sorted_code);
    let entry_plan = SequencePlan::new(&collect_mapped(&order, |code| entries[code]));
    let code_plan = SequencePlan::new(&collect_mapped(&codes, |code| sorted_codes[code as usize]));
    (entry_plan.get_size() + code_plan.get_size() < max_size).then_some((
        entries.len(),
        entry_plan,
        code_plan,
    ))
}

#[derive(Clone, Copy)]
pub(super) struct Integers<'a> {
    /// If present, it is not empty and `sequence` holds codes.
    dictionary: Option<Sequence<'a>>,
    sequence: Sequence<'a>,
}

impl<'a> Integers<'a> {
    #[inline(always)]
    pub fn parse(cursor: &mut Cursor<'a>, count: usize) -> Result<Self> {
        let dictionary = match cursor.read_bounded("the dictionary size", count)? {
            0 => None,
            entry_count => Some(Sequence::parse(cursor, entry_count)?),
        };
        Ok(Self { dictionary, sequence: Sequence::parse(cursor, count)? })
    }

    pub fn append_values<T: Copy>(
        &self,
        output: &mut Vec<T>,
        selection: Selection,
        convert: impl Fn(i64) -> T + Copy,
    ) {
        let Some(dictionary) = &self.dictionary else {
            return self.sequence.append_values(output, selection, convert);
        };
        let codes = self.sequence.decode_codes(selection, dictionary.get_count());
        if codes.len() * SPARSE_CODE_RATIO < dictionary.get_count() {
            return dictionary.append_values(
                output,
                Selection::Indexes(&collect_mapped(&codes, u32::from)),
                convert,
            );
        }
        gather_values(output, &dictionary.decode_values(Selection::All, convert), &codes);
    }

    /// Marks the values whose key is in `ranges`.
    pub fn filter_values(
        &self,
        keys: &KeyMap<impl KeyFunction, impl KeyFunction>,
        ranges: &[RangeInclusive<i64>],
    ) -> Bitmask {
        let Some(dictionary) = &self.dictionary else {
            return self.sequence.filter_values(keys, ranges);
        };
        EntryFilter::new(dictionary.filter_values(keys, ranges)).filter_codes(&self.sequence)
    }
}
