//! Narrows the input of a `min` over encoded rows to those that can be the first of their group.
//!
//! Comparing the first sort key as an integer costs a tenth of encoding a row and comparing its bytes.

use arrow::array::{AsArray, BooleanArray};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{FilterBuilder, cast, nullif};
use arrow::datatypes::{DataType, Int64Type};
use restow_format::collect_mapped;
use restow_types::Result;

use super::Accumulator;
use super::few_groups::visit_null_rows;
use crate::AggregateFunction;
use crate::columns::DecodedRows;
use crate::expression::compile::{Node, Operation, Stage};
use crate::expression::evaluate::Evaluator;

/// With this many rows of a group, all but one are spared.
const DEFERRED_ROWS_PER_GROUP: usize = 16;
const MAX_DEFERRED_BYTES: usize = 4 << 20;

/// Batches whose keys the filters have seen, with the group of each row. Where time ascends, each row of a batch is the
/// latest of its group so far, but few still are some batches later.
#[derive(Default)]
pub(super) struct DeferredRows {
    pub batches: Vec<(DecodedRows, Vec<usize>)>,
    row_count: usize,
    byte_count: usize,
}

pub(super) struct FirstRowFilter {
    /// For each group, the least first key so far. The bits of a descending key are inverted.
    least_keys: Vec<i64>,
    inversion: i64,
}

/// Returns the condition under which `argument` is not null, if it has one, and its encoded row.
fn split_argument(argument: &Node) -> (Option<&Node>, &Node) {
    match (&argument.operation, &argument.operands[..]) {
        (Operation::Case, [condition, row, Node { operation: Operation::Literal(otherwise), .. }])
            if otherwise.is_null(0) =>
        {
            (Some(condition), row)
        }
        _ => (None, argument),
    }
}

impl DeferredRows {
    /// The states of new groups count toward the size of the page, so a batch with many is not deferred.
    pub fn is_worthwhile(row_count: usize, earlier_group_count: usize, group_count: usize) -> bool {
        group_count > 1
            && group_count * DEFERRED_ROWS_PER_GROUP > row_count
            && (group_count - earlier_group_count) * DEFERRED_ROWS_PER_GROUP <= row_count
    }

    pub fn add_batch(&mut self, rows: DecodedRows, group_indices: Vec<usize>) {
        let sizes = rows.arrays.iter().flatten().map(|array| array.get_buffer_memory_size());
        self.byte_count += sizes.sum::<usize>() + size_of_val(&group_indices[..]);
        self.row_count += rows.row_count;
        self.batches.push((rows, group_indices));
    }

    pub fn is_full(&self, group_count: usize) -> bool {
        self.row_count > group_count * DEFERRED_ROWS_PER_GROUP || self.byte_count >= MAX_DEFERRED_BYTES
    }
}

impl FirstRowFilter {
    pub fn new(function: AggregateFunction, argument: &Node) -> Option<Self> {
        let (_, row) = split_argument(argument);
        let Operation::EncodeRow { is_descending, .. } = row.operation else { return None };
        let key_type = row.operands[0].column_type.to_arrow();
        let fits_key =
            key_type.primitive_width()? <= 8 && !key_type.is_floating() && key_type != DataType::UInt64;
        // Skipping a row that fails would make the failure depend on the order of the scan.
        (function == AggregateFunction::Min && argument.stage == Stage::Infallible && fits_key)
            .then(|| Self { least_keys: Vec::new(), inversion: -i64::from(is_descending) })
    }

    pub fn is_descending(&self) -> bool {
        self.inversion != 0
    }

    /// Returns the first key of each row.
    pub fn update_least_keys(
        &mut self,
        argument: &Node,
        rows: &DecodedRows,
        group_indices: Option<&[usize]>,
        group_count: usize,
        work_limit: u64,
    ) -> Result<Vec<i64>> {
        let (condition, row) = split_argument(argument);
        let evaluator = Evaluator::new(rows, work_limit);
        let mut first_keys = evaluator.evaluate_rows(&row.operands[0], None)?;
        if let Some(condition) = condition {
            let excluded_rows = !&evaluator.evaluate_conjuncts(std::slice::from_ref(condition))?;
            if excluded_rows.count_set_bits() > 0 {
                first_keys = nullif(&first_keys, &BooleanArray::new(excluded_rows, None))?;
            }
        }
        self.least_keys.resize(group_count, i64::MAX);
        let (least_keys, inversion) = (&mut self.least_keys[..], self.inversion);
        let first_keys = cast(&first_keys, &DataType::Int64)?;
        let first_keys = first_keys.as_primitive::<Int64Type>();
        let mut keys = collect_mapped(first_keys.values(), move |key| key ^ inversion);
        visit_null_rows(first_keys, |row| keys[row] = i64::MAX);
        match group_indices {
            Some(indices) => keys
                .iter()
                .zip(indices)
                .for_each(|(key, group)| least_keys[*group] = least_keys[*group].min(*key)),
            None => least_keys[0] = keys.iter().fold(least_keys[0], |least, key| least.min(*key)),
        }
        // A row with a null key stays, wherever nulls sort.
        visit_null_rows(first_keys, |row| keys[row] = i64::MIN);
        Ok(keys)
    }

    /// Adds `argument` to `accumulator` for the rows that can be the first of their group.
    pub fn add_candidates(
        &mut self,
        argument: &Node,
        rows: &DecodedRows,
        group_indices: Option<&[usize]>,
        group_count: usize,
        work_limit: u64,
        accumulator: &mut Accumulator,
    ) -> Result<()> {
        let keys = self.update_least_keys(argument, rows, group_indices, group_count, work_limit)?;
        let get_group = |row: usize| group_indices.map_or(0, |indices| indices[row]);
        let least_keys = &self.least_keys[..];
        let candidates =
            BooleanBuffer::collect_bool(rows.row_count, |row| keys[row] <= least_keys[get_group(row)]);
        if candidates.count_set_bits() == rows.row_count {
            let values = Evaluator::new(rows, work_limit).evaluate_rows(argument, None)?;
            return accumulator.update(&values, group_indices, group_count);
        }
        let groups = Vec::from_iter(candidates.set_indices().map(get_group));
        if groups.is_empty() {
            return Ok(());
        }
        let filter = FilterBuilder::new(&BooleanArray::new(candidates, None)).optimize().build();
        let rows = rows.filter_rows(&filter)?;
        let values = Evaluator::new(&rows, work_limit).evaluate_rows(argument, None)?;
        accumulator.update(&values, Some(&groups), group_count)
    }
}
