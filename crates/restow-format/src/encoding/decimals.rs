//! 128-bit decimals: the low 64 bits of each value, and the high 64 bits only if a value needs them.

use std::convert::identity;

use restow_types::Result;

use super::Selection;
use super::bitmask::Bitmask;
use super::cursor::Cursor;
use super::integers::{Integers, write_integers};
use super::vector_loops::collect_mapped;
use crate::ValueSet;

pub(super) fn write_decimals(output: &mut Vec<u8>, values: &[i128]) {
    write_integers(output, &collect_mapped(values, |value| value as i64));
    let is_wide = values.iter().any(|value| i64::try_from(*value).is_err());
    output.push(is_wide.into());
    if is_wide {
        write_integers(output, &collect_mapped(values, |value| (value >> 64) as i64));
    }
}

pub(super) struct Decimals<'a> {
    low: Integers<'a>,
    /// If absent, `low` is sign-extended.
    high: Option<Integers<'a>>,
}

impl<'a> Decimals<'a> {
    /// Parses the rest of a chunk.
    pub fn parse(mut cursor: Cursor<'a>, count: usize) -> Result<Self> {
        let low = Integers::parse(&mut cursor, count)?;
        let high = if cursor.read_flag()? { Some(Integers::parse(&mut cursor, count)?) } else { None };
        cursor.check_end()?;
        Ok(Self { low, high })
    }

    pub fn decode_values(&self, selection: Selection) -> Vec<i128> {
        let mut values = self.low.decode_values(selection, i128::from);
        if let Some(high) = &self.high {
            for (value, high) in values.iter_mut().zip(high.decode_values(selection, identity)) {
                *value = i128::from(high) << 64 | i128::from(*value as u64);
            }
        }
        values
    }

    pub fn filter_values(&self, set: &ValueSet) -> Bitmask {
        if self.high.is_none() {
            return self.low.filter_values(identity, &(i64::MIN..=i64::MAX), set.get_key_ranges());
        }
        set.filter_decimals(&self.decode_values(Selection::All))
    }
}
