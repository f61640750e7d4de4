//! 128-bit decimals: the low 64 bits of each value, and the high 64 bits only if a value needs them.

use std::convert::identity;

use restow_types::Result;

use super::Selection;
use super::bitmask::Bitmask;
use super::cursor::Cursor;
use super::frame::KeyMap;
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

    pub fn append_values(&self, output: &mut Vec<i128>, selection: Selection) {
        let start = output.len();
        self.low.append_values(output, selection, i128::from);
        if let Some(high) = &self.high {
            let mut high_halves = Vec::new();
            high.append_values(&mut high_halves, selection, identity);
            for (value, high) in output[start..].iter_mut().zip(high_halves) {
                *value = i128::from(high) << 64 | i128::from(*value as u64);
            }
        }
    }

    pub fn filter_values(&self, set: &ValueSet) -> Bitmask {
        if self.high.is_none() {
            let keys = KeyMap {
                get_key: identity,
                monotonic_domain: i64::MIN..=i64::MAX,
                estimate_integer: identity,
            };
            return self.low.filter_values(&keys, set.get_key_ranges());
        }
        let mut values = Vec::new();
        self.append_values(&mut values, Selection::All);
        set.filter_decimals(&values)
    }
}
