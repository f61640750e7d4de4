//! The parts of an array that can be decoded without the rest of it.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, Int64Array, ListArray, StructArray, UInt32Array, UInt64Array};
use arrow::buffer::NullBuffer;
use arrow::compute::take;
use arrow::datatypes::Field;
use restow_types::Result;

use crate::{Bitmask, collect_mapped, collect_zipped};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ArrayPart {
    /// A `UInt64`.
    Length,
    /// The subscript counts from 1, or from the end if it is negative. Outside the array, the element is null.
    Element(i32),
}

impl ArrayPart {
    /// Returns the name of this part's column in the result of [`Self::combine_columns`].
    pub fn get_name(self) -> String {
        match self {
            Self::Length => "length".to_owned(),
            Self::Element(subscript) => subscript.to_string(),
        }
    }

    /// Returns a struct that has `create_column` of each of `parts`, of which there is at least one.
    pub fn combine_columns(
        parts: &[Self],
        mut create_column: impl FnMut(Self) -> Result<ArrayRef>,
    ) -> Result<ArrayRef> {
        let create_field = |part: &Self| {
            let column = create_column(*part)?;
            Ok((Arc::new(Field::new(part.get_name(), column.data_type().clone(), true)), column))
        };
        Ok(Arc::new(StructArray::from(parts.iter().map(create_field).collect::<Result<Vec<_>>>()?)))
    }

    /// Returns this part of each of `lists`.
    pub fn extract_column(self, lists: &ListArray) -> Result<ArrayRef> {
        let offsets = lists.value_offsets();
        let Self::Element(subscript) = self else { return Ok(compute_lengths(offsets, lists.nulls())) };
        take_elements(lists, locate_elements(offsets, subscript), lists.nulls())
    }
}

/// Like [`ArrayPart::Element`], with a subscript for each of `lists`.
pub fn select_elements(lists: &ListArray, subscripts: &Int64Array) -> Result<ArrayRef> {
    let offsets = lists.value_offsets();
    let bounds = offsets.iter().zip(&offsets[1..]);
    let indexes = bounds.zip(subscripts.values()).map(|((start, end), subscript)| {
        locate_element(*start, *end, (*subscript).clamp(i32::MIN.into(), i32::MAX.into()) as i32)
    });
    take_elements(lists, indexes.collect(), NullBuffer::union(lists.nulls(), subscripts.nulls()).as_ref())
}

/// `indexes` are from [`locate_element`].
fn take_elements(lists: &ListArray, indexes: Vec<u32>, nulls: Option<&NullBuffer>) -> Result<ArrayRef> {
    let Some(last_index) = (lists.values().len() as u32).checked_sub(1) else {
        return Ok(take(lists.values(), &UInt32Array::new_null(lists.len()), None)?);
    };
    let has_element = NullBuffer::new(mark_located_elements(&indexes).into_buffer());
    let nulls = NullBuffer::union(Some(&has_element), nulls).filter(|nulls| nulls.null_count() > 0);
    let indexes = match nulls {
        Some(_) => collect_mapped(&indexes, move |index| index.min(last_index)),
        None => indexes,
    };
    Ok(take(lists.values(), &UInt32Array::new(indexes.into(), nulls), None)?)
}

pub(crate) fn compute_lengths(offsets: &[i32], nulls: Option<&NullBuffer>) -> ArrayRef {
    let lengths = collect_zipped(offsets, &offsets[1..], |start, end| (end - start) as u64);
    Arc::new(UInt64Array::new(lengths.into(), nulls.cloned()))
}

/// Returns the index of the element at `subscript` of the array `start..end`, or `u32::MAX` if it has none.
#[inline(always)]
fn locate_element(start: i32, end: i32, subscript: i32) -> u32 {
    let position = if subscript < 0 { end - start + subscript } else { subscript - 1 } as u32;
    if position < (end - start) as u32 { start as u32 + position } else { u32::MAX }
}

/// Returns [`locate_element`] of each array.
pub(crate) fn locate_elements(offsets: &[i32], subscript: i32) -> Vec<u32> {
    collect_zipped(offsets, &offsets[1..], move |start, end| locate_element(start, end, subscript))
}

/// `indexes` are from [`locate_elements`].
pub(crate) fn mark_located_elements(indexes: &[u32]) -> Bitmask {
    Bitmask::from_values(indexes, |index| index != u32::MAX)
}
