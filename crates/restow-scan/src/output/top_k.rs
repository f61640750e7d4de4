//! Selects the first k rows, and derives the bound that lets a scan skip the others.

use std::ops::Bound::Unbounded;

use arrow::array::{ArrayRef, UInt32Array};
use arrow::compute::{SortColumn, SortOptions, cast, lexsort_to_indices, take_arrays};
use arrow::datatypes::DataType;
use restow_format::{ValueSet, get_array_value};
use restow_types::{ColumnId, ColumnStatistics, MAX_COLUMN_COUNT, Result, TopKShape, Value};

use super::row_buffer::{RowBuffer, concatenate_pieces, gather_rows};
use crate::columns::{DecodedRows, Slot};
use crate::expression::compile::{Compiler, Node, Operation, Stage, check_limit, create_comparison_set};
use crate::expression::evaluate::Evaluator;
use crate::manifest_summary::KeyRange;
use crate::predicate::{ColumnTest, Predicate};
use crate::{ComparisonOperator, Expression, MAX_TOP_K_ROWS, SortKey, TopK, TopKBound, canonicalize_floats};

/// A bound is part of every request. One of this length stands for all the values that start with it.
const MAX_BOUND_BYTES: usize = 1024;
/// More rows stay in pieces, since an array of strings holds at most 2 GiB.
const MAX_CONCATENATED_BYTES: usize = 1 << 30;

pub(crate) struct TopKPlan {
    pub row_count: usize,
    /// True only if the first key is a column.
    pub may_prune: bool,
    /// Ends with `_row_id`, so the order is total.
    keys: Vec<(Node, SortOptions)>,
    /// The column of the first key, if `may_prune`.
    first_slot: Slot,
    first_column: ColumnId,
    /// The slot of each column of a page.
    row_slots: Vec<Slot>,
    work_limit: u64,
}

impl TopKPlan {
    /// Appends to `row_slots` the columns of the sort keys that it lacks.
    pub fn compile(
        top_k: &TopK,
        compiler: &mut Compiler,
        row_slots: &mut Vec<Slot>,
        may_prune: bool,
    ) -> Result<Self> {
        let row_count = usize::try_from(top_k.row_count).unwrap_or(usize::MAX);
        check_limit("as its row limit", row_count, MAX_TOP_K_ROWS as usize)?;
        check_limit("sort keys", top_k.sort_keys.len(), MAX_COLUMN_COUNT + 1)?;
        let row_id_key = SortKey {
            expression: Expression::Column(ColumnId::ROW_ID),
            descending: false,
            nulls_first: false,
        };
        let mut keys = Vec::new();
        let mut key_slots = Vec::new();
        for SortKey { expression, descending, nulls_first } in top_k.sort_keys.iter().chain([&row_id_key]) {
            let node = compiler.compile_expression(expression)?;
            node.collect_slots(&mut key_slots);
            keys.push((node, SortOptions { descending: *descending, nulls_first: *nulls_first }));
        }
        for slot in &key_slots {
            if !row_slots.contains(slot) {
                row_slots.push(*slot);
            }
        }
        // A skipped row would hide the failure of one of its keys.
        let may_prune = may_prune
            && matches!(keys[0].0.operation, Operation::Column(_))
            && keys.iter().all(|(node, _)| node.stage == Stage::Infallible);
        Ok(Self {
            row_count,
            may_prune,
            keys,
            first_slot: key_slots[0],
            first_column: compiler.slots.get_column(key_slots[0]).id,
            row_slots: row_slots.clone(),
            work_limit: compiler.work_limit,
        })
    }

    /// Returns the first key if it is computed, and if the rows that it rejects need no other key evaluated.
    pub fn get_filtered_key(&self) -> Option<&Node> {
        let (first_key, _) = &self.keys[0];
        let is_computed = !first_key.operands.is_empty() && first_key.stage < Stage::Program;
        (is_computed && self.keys[1..].iter().all(|(node, _)| node.stage == Stage::Infallible))
            .then_some(first_key)
    }

    pub fn evaluate_first_key(&self, rows: &DecodedRows) -> Result<ArrayRef> {
        Ok(canonicalize_floats(&Evaluator::new(rows, self.work_limit).evaluate_rows(&self.keys[0].0, None)?))
    }

    pub fn get_first_column(&self) -> ColumnId {
        self.first_column
    }

    pub fn describe_order(&self) -> TopKShape {
        let column = self.get_first_column();
        let is_descending = self.keys[0].1.descending;
        TopKShape { column, is_descending, row_count: self.row_count as u64 }
    }

    /// Returns a number that is lowest for the rows that may sort first. `statistics` are of the first key.
    pub fn rank_statistics(&self, statistics: &ColumnStatistics) -> i64 {
        let options = self.keys[0].1;
        let range = KeyRange::from_statistics(statistics);
        match options.descending {
            _ if options.nulls_first && statistics.null_count > 0 => i64::MIN,
            false => range.min,
            true => !range.max,
        }
    }

    /// Returns the predicate for the rows whose first key does not sort after `bound`.
    pub fn create_bound_predicate(&self, bound: &TopKBound) -> Result<Predicate> {
        let (Node { column_type, .. }, options) = &self.keys[0];
        let set = match &bound.0 {
            None if options.nulls_first => ValueSet::from_values(column_type, [])?,
            None => return Ok(Predicate::from_boolean(true)),
            Some(value) if options.descending => {
                create_comparison_set(column_type, ComparisonOperator::GreaterOrEqual, value)?
            }
            Some(Value::Bytes(prefix)) if prefix.len() >= MAX_BOUND_BYTES => {
                ValueSet::from_ranges(column_type, [(Unbounded, ValueSet::get_prefix_range(prefix).1)])?
            }
            Some(value) => create_comparison_set(column_type, ComparisonOperator::LessOrEqual, value)?,
        };
        Ok(Predicate::Test(ColumnTest {
            slot: self.first_slot,
            column: self.first_column,
            set: set.into(),
            matches_null: options.nulls_first,
        }))
    }

    /// Empties `rows`, and returns the first k of them, sorted and in pieces, and their bound if there are k of them.
    pub(super) fn select_rows(
        &self,
        rows: &mut RowBuffer,
    ) -> Result<(Vec<Vec<ArrayRef>>, Option<TopKBound>)> {
        if rows.byte_count > MAX_CONCATENATED_BYTES {
            return self.select_large_rows(&rows.take_pieces());
        }
        let columns = concatenate_pieces(rows.take_pieces())?;
        let keys = self.evaluate_keys(&columns)?;
        let indices = self.sort_rows(&keys)?;
        let last_row = indices.values().get(self.row_count.wrapping_sub(1));
        let bound = last_row.map(|row| create_bound(&keys[0], *row as usize)).transpose()?;
        Ok((vec![take_arrays(&columns, &indices, None)?], bound))
    }

    fn select_large_rows(&self, pieces: &[Vec<ArrayRef>]) -> Result<(Vec<Vec<ArrayRef>>, Option<TopKBound>)> {
        let keys: Vec<_> = pieces.iter().map(|columns| self.evaluate_keys(columns)).collect::<Result<_>>()?;
        // Views are concatenated without their bytes.
        let convert_key = |key: &ArrayRef| match key.data_type() {
            DataType::Utf8 => cast(key, &DataType::Utf8View),
            DataType::Binary => cast(key, &DataType::BinaryView),
            _ => Ok(key.clone()),
        };
        let views =
            keys.iter().map(|keys| keys.iter().map(convert_key).collect()).collect::<Result<_, _>>()?;
        let indices = self.sort_rows(&concatenate_pieces(views)?)?;
        let list_positions =
            |(piece, columns): (usize, &Vec<ArrayRef>)| (0..columns[0].len()).map(move |row| (piece, row));
        let positions = Vec::from_iter(pieces.iter().enumerate().flat_map(list_positions));
        let selected = Vec::from_iter(indices.values().iter().map(|index| positions[*index as usize]));
        let last_row = selected.get(self.row_count.wrapping_sub(1));
        let bound = last_row.map(|(piece, row)| create_bound(&keys[*piece][0], *row)).transpose()?;
        Ok((gather_rows(pieces, &selected)?, bound))
    }

    /// Returns the indices of the first k rows.
    fn sort_rows(&self, keys: &[ArrayRef]) -> Result<UInt32Array> {
        let columns = keys.iter().zip(&self.keys);
        let columns =
            columns.map(|(key, (_, options))| SortColumn { values: key.clone(), options: Some(*options) });
        Ok(lexsort_to_indices(&Vec::from_iter(columns), Some(self.row_count))?)
    }

    fn evaluate_keys(&self, columns: &[ArrayRef]) -> Result<Vec<ArrayRef>> {
        let slot_count = self.row_slots.iter().max().map_or(0, |slot| slot + 1);
        let mut rows = DecodedRows { row_count: columns[0].len(), arrays: vec![None; slot_count] };
        self.row_slots
            .iter()
            .zip(columns)
            .for_each(|(slot, column)| rows.arrays[*slot] = Some(column.clone()));
        let evaluator = Evaluator::new(&rows, self.work_limit);
        self.keys
            .iter()
            .map(|(node, _)| Ok(canonicalize_floats(&evaluator.evaluate_rows(node, None)?)))
            .collect()
    }
}

fn create_bound(first_keys: &ArrayRef, row: usize) -> Result<TopKBound> {
    let mut value = get_array_value(first_keys, row)?;
    if let Some(Value::Bytes(bytes)) = &mut value {
        bytes.truncate(MAX_BOUND_BYTES);
    }
    Ok(TopKBound(value))
}
