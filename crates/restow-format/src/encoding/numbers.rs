//! Booleans, integers and floats of up to 64 bits.
//!
//! A float without a [`FloatMap`] is stored as its bit pattern in total order, so nearby values share their
//! leading bits, and the frame, delta and dictionary encodings and their filters apply to it unchanged.

use std::ops::RangeInclusive;

use restow_types::Result;

use super::Selection;
use super::bitmask::{Bitmask, contains_key};
use super::cursor::Cursor;
use super::floats::{FloatEncoder, FloatMap, with_decoder};
use super::frame::KeyMap;
use super::integers::{Integers, write_integers};
use super::patches::Patches;
use super::vector_loops::collect_mapped;
use crate::values::Number;

pub(super) fn write_numbers<T: Number>(output: &mut Vec<u8>, values: &[T], floats: &mut FloatEncoder) {
    if T::IS_FLOAT {
        let mapped = floats.encode_values(values);
        FloatMap::write_to(mapped.as_ref().map(|(map, ..)| *map), output);
        if let Some((_, integers, patches)) = mapped {
            patches.write_to(output);
            return write_integers(output, &integers);
        }
    }
    write_integers(output, &collect_mapped(values, T::to_stored));
}

pub(super) struct Numbers<'a> {
    float_map: Option<(FloatMap, Patches<'a>)>,
    integers: Integers<'a>,
}

impl<'a> Numbers<'a> {
    /// Parses the rest of a chunk.
    #[inline(always)]
    pub fn parse<T: Number>(mut cursor: Cursor<'a>, count: usize) -> Result<Self> {
        let mut float_map = None;
        if T::IS_FLOAT
            && let Some(map) = FloatMap::parse(&mut cursor)?
        {
            float_map = Some((map, Patches::parse(&mut cursor, count)?));
        }
        let integers = Integers::parse(&mut cursor, count)?;
        cursor.check_end()?;
        Ok(Self { float_map, integers })
    }

    pub fn append_values<T: Number>(&self, output: &mut Vec<T>, selection: Selection) {
        if T::IS_FLOAT
            && let Some((map, patches)) = &self.float_map
        {
            let start = output.len();
            with_decoder!(*map, T, decode => self.integers.append_values(output, selection, decode));
            return patches.apply_patches(&mut output[start..], selection, T::from_stored);
        }
        self.integers.append_values(output, selection, T::from_stored)
    }

    /// Marks the values whose order key is in `ranges`.
    pub fn filter_values<T: Number>(&self, ranges: &[RangeInclusive<i64>]) -> Bitmask {
        let get_key = |stored| T::from_stored(stored).get_order_key();
        if T::IS_FLOAT
            && let Some((map, patches)) = &self.float_map
        {
            let map = *map;
            let monotonic_domain = map.get_monotonic_domain::<T>();
            let estimate_integer = move |key| map.estimate_integer(T::from_order_key(key));
            let mut mask = with_decoder!(map, T, decode => {
                let get_key = move |integer| decode(integer).get_order_key();
                self.integers.filter_values(&KeyMap { get_key, monotonic_domain, estimate_integer }, ranges)
            });
            patches
                .for_each_patch(|index, stored| mask.set_bit(index, contains_key(ranges, get_key(stored))));
            return mask;
        }
        let estimate_integer = |key| T::from_order_key(key).to_stored();
        self.integers.filter_values(
            &KeyMap { get_key, monotonic_domain: T::get_monotonic_domain(), estimate_integer },
            ranges,
        )
    }
}
