//! 64-bit integers, stored directly or as codes into a dictionary.

use std::ops::RangeInclusive;

use restow_types::Result;

use super::Selection;
use super::bit_packing::{get_bit_width, get_packed_size};
use super::bitmask::{Bitmask, MAX_VECTORIZED_RANGES, set_matching_bits};
use super::cursor::{Cursor, write_unsigned};
use super::dictionary::build_dictionary;
use super::sequence::{Sequence, SequencePlan};
use super::vector_loops::collect_mapped;

/// A dictionary adds a gather to every decode, so it must be smaller by this factor.
const DICTIONARY_GAIN: f64 = 1.15;

pub(super) fn write_integers(output: &mut Vec<u8>, values: &[i64]) {
    let direct = SequencePlan::new(values);
    match plan_dictionary(values, (direct.get_size() as f64 / DICTIONARY_GAIN) as usize) {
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
    pub fn parse(cursor: &mut Cursor<'a>, count: usize) -> Result<Self> {
        let dictionary = match cursor.read_bounded("the dictionary size", count)? {
            0 => None,
            entry_count => Some(Sequence::parse(cursor, entry_count)?),
        };
        Ok(Self { dictionary, sequence: Sequence::parse(cursor, count)? })
    }

    pub fn decode_values<T: Copy>(&self, selection: Selection, convert: impl Fn(i64) -> T + Copy) -> Vec<T> {
        let Some(dictionary) = &self.dictionary else {
            return self.sequence.decode_values(selection, convert);
        };
        let codes = self.sequence.decode_codes(selection, dictionary.get_count());
        if codes.len() < dictionary.get_count() {
            return dictionary.decode_values(Selection::Indexes(&collect_mapped(&codes, u32::from)), convert);
        }
        let entries = dictionary.decode_values(Selection::All, convert);
        codes.iter().map(|code| entries[usize::from(*code)]).collect()
    }

    /// Marks the values whose key is in `ranges`. `get_key` is non-decreasing on `monotonic_domain`.
    pub fn filter_values(
        &self,
        get_key: impl Fn(i64) -> i64 + Copy,
        monotonic_domain: &RangeInclusive<i64>,
        ranges: &[RangeInclusive<i64>],
    ) -> Bitmask {
        let Some(dictionary) = &self.dictionary else {
            return self.sequence.filter_values(get_key, monotonic_domain, ranges);
        };
        filter_dictionary_codes(dictionary.filter_values(get_key, monotonic_domain, ranges), &self.sequence)
    }
}

/// Marks the `codes` whose entry is marked in `entries`.
pub(super) fn filter_dictionary_codes(entries: Bitmask, codes: &Sequence) -> Bitmask {
    let entries = entries.into_buffer();
    let runs: Vec<_> = entries.set_slices().take(MAX_VECTORIZED_RANGES + 1).collect();
    let mut mask = Bitmask::new_unset(codes.get_count());
    if runs.is_empty() {
        return mask;
    }
    let codes = codes.decode_codes(Selection::All, entries.len());
    if runs.len() > MAX_VECTORIZED_RANGES {
        return Bitmask::from_values(&codes, |code| entries.value(code.into()));
    }
    for (start, end) in runs {
        let (start, length) = (start as u16, (end - start) as u16);
        set_matching_bits(&mut mask.words, &codes, move |code| code.wrapping_sub(start) < length);
    }
    mask
}
