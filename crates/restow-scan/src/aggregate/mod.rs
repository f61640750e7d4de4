//! Exact aggregates.

use arrow::array::ArrayRef;
use restow_types::{ColumnType, Result};

use crate::AggregateFunction;

/// One exact aggregate over any number of groups. Its results do not depend on the order of the input.
pub struct Accumulator {}

#[allow(unused_variables)]
impl Accumulator {
    /// Fails if `function` does not apply to `input_type`.
    pub fn new(function: AggregateFunction, input_type: &ColumnType) -> Result<Self> {
        todo!()
    }

    /// `count` is `Int64`, `avg` is `Float64`, and `min` and `max` have the input's type. `sum` is `Int64`,
    /// `UInt64`, `Float64` or a decimal of precision 38.
    pub fn get_result_type(&self) -> &ColumnType {
        todo!()
    }

    /// The type of the arrays of [`Self::take_states`].
    pub fn get_state_type(&self) -> ColumnType {
        todo!()
    }

    /// Adds each non-null value to the group at the same position of `group_indices`, or to group 0 if
    /// that is `None`. Every index must be below `group_count`.
    pub fn update(
        &mut self,
        values: &ArrayRef,
        group_indices: Option<&[usize]>,
        group_count: usize,
    ) -> Result<()> {
        todo!()
    }

    /// Like [`Self::update`], for the output of [`Self::take_states`].
    pub fn merge(
        &mut self,
        states: &ArrayRef,
        group_indices: Option<&[usize]>,
        group_count: usize,
    ) -> Result<()> {
        todo!()
    }

    /// Removes the first `group_count` groups and returns their partial states.
    pub fn take_states(&mut self, group_count: usize) -> Result<ArrayRef> {
        todo!()
    }

    /// Removes the first `group_count` groups and returns their results. Fails if a sum is out of range.
    pub fn take_results(&mut self, group_count: usize) -> Result<ArrayRef> {
        todo!()
    }

    pub fn get_memory_size(&self) -> usize {
        todo!()
    }
}
