//! Values that replace the decoded ones at a few indexes.

use std::convert::identity;

use restow_types::Result;
use smallvec::SmallVec;

use super::Selection;
use super::cursor::{Cursor, report_malformed, write_unsigned};
use super::frame::{Frame, FramePlan};

/// The stored size of a patch, apart from its value.
pub(super) const PATCH_INDEX_BYTES: usize = 2;
/// Unpacking this many values in vectors repays their buffer.
const MIN_UNPACKED_PATCH_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct PatchList {
    /// Strictly increasing.
    indexes: Vec<u16>,
    values: Vec<i64>,
}

impl PatchList {
    pub fn add_patch(&mut self, index: usize, value: i64) {
        self.indexes.push(index as u16);
        self.values.push(value);
    }

    pub fn get_count(&self) -> usize {
        self.indexes.len()
    }

    pub fn write_to(&self, output: &mut Vec<u8>) {
        write_unsigned(output, self.indexes.len() as u64);
        if !self.indexes.is_empty() {
            output.extend(self.indexes.iter().flat_map(|index| index.to_le_bytes()));
            FramePlan::new(&self.values).write_to(output);
        }
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct Patches<'a> {
    /// Strictly increasing and below the value count, so that a search and a scan find the same patch.
    indexes: &'a [[u8; PATCH_INDEX_BYTES]],
    values: Option<Frame<'a>>,
}

impl<'a> Patches<'a> {
    #[inline(always)]
    pub fn parse(cursor: &mut Cursor<'a>, value_count: usize) -> Result<Self> {
        let count = cursor.read_bounded("the patch count", value_count)?;
        if count == 0 {
            return Ok(Self::default());
        }
        let indexes = cursor.read_bytes(count * PATCH_INDEX_BYTES)?.as_chunks().0;
        if !is_strictly_increasing(indexes, u16::from_le_bytes)
            || usize::from(u16::from_le_bytes(indexes[count - 1])) >= value_count
        {
            return Err(report_malformed(format_args!(
                "patch indexes must increase and be below {value_count}"
            )));
        }
        Ok(Self { indexes, values: Some(Frame::parse(cursor, count)?) })
    }

    pub fn get_count(&self) -> usize {
        self.indexes.len()
    }

    /// Returns the index that the patch at `position` replaces.
    #[inline]
    pub fn find_index(&self, position: usize) -> Option<usize> {
        Some(u16::from_le_bytes(*self.indexes.get(position)?).into())
    }

    /// Appends the value of each patch.
    pub fn append_values(&self, output: &mut Vec<i64>) {
        self.values.iter().for_each(|values| values.append_values(output, Selection::All, identity));
    }

    /// Returns the patches of the first `value_count` values.
    pub fn truncate(self, value_count: usize) -> Self {
        let count =
            self.indexes.partition_point(|index| usize::from(u16::from_le_bytes(*index)) < value_count);
        Self { indexes: &self.indexes[..count], values: self.values.map(|values| values.truncate(count)) }
    }

    /// Patches `values`, which were decoded for `selection`.
    #[inline(always)]
    pub fn apply_patches<T>(&self, values: &mut [T], selection: Selection, convert: impl Fn(i64) -> T) {
        if !self.indexes.is_empty() {
            self.replace_values(values, selection, convert);
        }
    }

    fn replace_values<T>(&self, values: &mut [T], selection: Selection, convert: impl Fn(i64) -> T) {
        let Some(patch_values) = &self.values else { return };
        let indexes = match selection {
            Selection::All => return self.for_each_patch(|index, value| values[index] = convert(value)),
            Selection::Mask(mask) => {
                let mut patches = SmallVec::<[usize; 16]>::new();
                let mut positions = SmallVec::<[usize; 16]>::new();
                for (patch, index) in self.indexes.iter().enumerate() {
                    let index = usize::from(u16::from_le_bytes(*index));
                    if mask.get_bit(index) {
                        patches.push(patch);
                        positions.push(index);
                    }
                }
                mask.convert_to_ranks(&mut positions);
                for (patch, position) in patches.iter().zip(&positions) {
                    values[*position] = convert(patch_values.get_value(*patch));
                }
                return;
            }
            Selection::Indexes(indexes) => indexes,
        };
        // Searching the longer list for each entry of the shorter one takes the fewest steps.
        if self.indexes.len() < indexes.len() && is_strictly_increasing(indexes, |index| index) {
            return self.for_each_patch(|index, value| {
                if let Ok(position) = indexes.binary_search(&(index as u32)) {
                    values[position] = convert(value);
                }
            });
        }
        for (value, index) in values.iter_mut().zip(indexes) {
            if let Ok(patch) =
                self.indexes.binary_search_by_key(index, |index| u16::from_le_bytes(*index).into())
            {
                *value = convert(patch_values.get_value(patch));
            }
        }
    }

    #[inline]
    pub fn for_each_patch(&self, mut apply_patch: impl FnMut(usize, i64)) {
        let Some(values) = self.values else { return };
        let indexes = self.indexes.iter().map(|index| usize::from(u16::from_le_bytes(*index)));
        if self.indexes.len() < MIN_UNPACKED_PATCH_COUNT {
            return indexes
                .enumerate()
                .for_each(|(patch, index)| apply_patch(index, values.get_value(patch)));
        }
        let mut unpacked = Vec::new();
        self.append_values(&mut unpacked);
        indexes.zip(unpacked).for_each(|(index, value)| apply_patch(index, value));
    }
}

/// Has no early exit, so that it vectorizes.
fn is_strictly_increasing<T: Copy, K: Ord>(items: &[T], get_key: impl Fn(T) -> K) -> bool {
    let pairs = items.iter().zip(items.get(1..).unwrap_or_default());
    pairs.fold(true, |all, (left, right)| all & (get_key(*left) < get_key(*right)))
}
