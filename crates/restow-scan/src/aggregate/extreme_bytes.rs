//! The states of `min` and `max` of strings and encoded rows, in one buffer for all groups.

use std::cmp::Ordering;

use arrow::array::ArrayRef;
use arrow::buffer::{BooleanBuffer, NullBuffer};
use restow_types::{ColumnType, Result};

use super::interner::build_byte_array;

/// That of an encoded row with a time, a `_row_id` and a number.
const TYPICAL_VALUE_BYTES: usize = 27;

/// The position of a group's value in the buffer.
#[derive(Clone, Copy, Default)]
struct Span {
    start: usize,
    length: u32,
    has_value: bool,
}

#[derive(Default)]
pub(super) struct ExtremeBytes {
    spans: Vec<Span>,
    /// A longer value is appended, which leaves a gap.
    bytes: Vec<u8>,
    used_byte_count: usize,
}

impl Span {
    fn get_value(self, bytes: &[u8]) -> &[u8] {
        &bytes[self.start..][..self.length as usize]
    }
}

impl ExtremeBytes {
    pub fn reserve_groups(&mut self, group_count: usize) {
        self.spans.resize(self.spans.len().max(group_count), Span::default());
    }

    pub fn reserve_capacity(&mut self, group_count: usize) {
        self.spans.reserve(group_count);
        self.bytes.reserve(group_count * TYPICAL_VALUE_BYTES);
    }

    pub fn get_memory_size(&self) -> usize {
        size_of_val(&self.spans[..]) + self.bytes.len()
    }

    /// Replaces the value of `group` if it has none, or if `value` compares to it as `better`.
    #[inline]
    pub fn add_value(&mut self, group: usize, value: &[u8], better: Ordering) {
        let span = &mut self.spans[group];
        if span.has_value && value.cmp(span.get_value(&self.bytes)) != better {
            return;
        }
        self.used_byte_count = self.used_byte_count + value.len() - span.length as usize;
        if value.len() <= span.length as usize {
            self.bytes[span.start..][..value.len()].copy_from_slice(value);
        } else {
            span.start = self.bytes.len();
            self.bytes.extend_from_slice(value);
        }
        span.length = value.len() as u32;
        span.has_value = true;
        self.remove_gaps();
    }

    /// It waits until the gaps pay for a pass over all groups.
    #[inline]
    fn remove_gaps(&mut self) {
        if self.bytes.len() - self.used_byte_count > self.used_byte_count / 2 + self.spans.len() {
            let offsets;
            (offsets, self.bytes) = self.copy_values(self.spans.len());
            self.spans.iter_mut().zip(offsets).for_each(|(span, offset)| span.start = offset);
        }
    }

    /// Returns the offsets and the bytes of the first `group_count` values.
    fn copy_values(&self, group_count: usize) -> (Vec<usize>, Vec<u8>) {
        let spans = &self.spans[..group_count];
        let mut offsets = Vec::with_capacity(group_count + 1);
        let mut bytes = Vec::with_capacity(spans.iter().map(|span| span.length as usize).sum());
        offsets.push(0);
        offsets.extend(spans.iter().scan(0, |end, span| {
            *end += span.length as usize;
            Some(*end)
        }));
        // Values that have never grown are adjacent.
        for run in spans.chunk_by(|left, right| left.start + left.length as usize == right.start) {
            let last = run[run.len() - 1];
            bytes.extend_from_slice(&self.bytes[run[0].start..last.start + last.length as usize]);
        }
        (offsets, bytes)
    }

    /// Removes the first `group_count` groups.
    pub fn take_values(&mut self, group_count: usize, column_type: &ColumnType) -> Result<ArrayRef> {
        let nulls =
            NullBuffer::new(BooleanBuffer::collect_bool(group_count, |group| self.spans[group].has_value));
        let (offsets, bytes) = self.copy_values(group_count);
        self.spans.drain(..group_count);
        self.used_byte_count -= bytes.len();
        self.remove_gaps();
        build_byte_array(column_type, &offsets, bytes, Some(nulls))
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::AsArray;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn values_that_grow_and_shrink_stay_within_bounded_memory() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut extremes = ExtremeBytes::default();
        let mut expected: Vec<Option<Vec<u8>>> = vec![None; 20];
        extremes.reserve_groups(expected.len());
        for step in 0..20_000_u32 {
            let group = random.random_range(1..expected.len());
            let mut value = (step + random.random_range(0..40)).to_be_bytes().to_vec();
            value.resize(random.random_range(0..100), 7);
            extremes.add_value(group, &value, Ordering::Greater);
            expected[group] = expected[group].take().max(Some(value));
            assert!(extremes.get_memory_size() < 4000);
        }
        for part in expected.chunks(7) {
            let actual = extremes.take_values(part.len(), &ColumnType::Binary).unwrap();
            assert!(actual.as_binary::<i32>().iter().eq(part.iter().map(Option::as_deref)));
        }
    }
}
