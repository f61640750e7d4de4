//! Booleans, integers and floats of up to 64 bits.
//!
//! A float that ALP cannot scale is stored as its bit pattern in total order, so nearby values share their
//! leading bits, and the frame, delta and dictionary encodings and their filters apply to it unchanged.

use std::ops::RangeInclusive;

use restow_types::Result;

use super::Selection;
use super::alp::{Scale, scale_floats};
use super::bitmask::{Bitmask, contains_key};
use super::cursor::Cursor;
use super::frame::collect_mapped;
use super::integers::{Integers, write_integers};
use super::patches::Patches;
use crate::values::Number;

pub(super) fn write_numbers<T: Number>(output: &mut Vec<u8>, values: &[T]) {
    if T::IS_FLOAT {
        let scaled = scale_floats(values);
        output.push(scaled.is_some().into());
        if let Some((scale, integers, patches)) = scaled {
            scale.write_to(output);
            patches.write_to(output);
            return write_integers(output, &integers);
        }
    }
    write_integers(output, &collect_mapped(values, T::to_stored));
}

pub(super) struct Numbers<'a> {
    scaling: Option<(Scale, Patches<'a>)>,
    integers: Integers<'a>,
}

impl<'a> Numbers<'a> {
    /// Parses the rest of a chunk.
    pub fn parse<T: Number>(mut cursor: Cursor<'a>, count: usize) -> Result<Self> {
        let scaling = if T::IS_FLOAT && cursor.read_flag()? {
            Some((Scale::parse(&mut cursor)?, Patches::parse(&mut cursor, count)?))
        } else {
            None
        };
        let integers = Integers::parse(&mut cursor, count)?;
        cursor.check_end()?;
        Ok(Self { scaling, integers })
    }

    pub fn decode_values<T: Number>(&self, selection: Selection) -> Vec<T> {
        let (true, Some((scale, patches))) = (T::IS_FLOAT, &self.scaling) else {
            return self.integers.decode_values(selection, T::from_stored);
        };
        let mut values = self.integers.decode_values(selection, scale.get_decoder());
        match selection {
            Selection::All => patches.for_each_patch(|index, stored| values[index] = T::from_stored(stored)),
            Selection::Indexes(indexes) => {
                for (value, index) in values.iter_mut().zip(indexes) {
                    if let Some(stored) = patches.find_value(*index as usize) {
                        *value = T::from_stored(stored);
                    }
                }
            }
        }
        values
    }

    /// Marks the values whose order key is in `ranges`.
    pub fn filter_values<T: Number>(&self, ranges: &[RangeInclusive<i64>]) -> Bitmask {
        let get_stored_key = |stored| T::from_stored(stored).get_order_key();
        let (true, Some((scale, patches))) = (T::IS_FLOAT, &self.scaling) else {
            return self.integers.filter_values(get_stored_key, &T::get_monotonic_domain(), ranges);
        };
        let decode_integer = scale.get_decoder::<T>();
        let get_key = move |integer| decode_integer(integer).get_order_key();
        let mut mask = self.integers.filter_values(get_key, &(i64::MIN..=i64::MAX), ranges);
        patches.for_each_patch(|index, stored| {
            mask.set_bit(index, contains_key(ranges, get_stored_key(stored)))
        });
        mask
    }
}
