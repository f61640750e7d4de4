//! Selects the first k rows, and derives the bound that lets a scan skip the others.

use arrow::array::ArrayRef;
use arrow::compute::{SortColumn, SortOptions, lexsort_to_indices, take_arrays};
use restow_format::{ValueSet, get_array_value};
use restow_types::{ColumnId, ColumnStatistics, ColumnType, MAX_COLUMN_COUNT, Result};

use crate::columns::{Slot, SlotTable};
use crate::expression::compile::{check_limit, create_comparison_set};
use crate::manifest_summary::KeyRange;
use crate::predicate::{ColumnTest, Predicate};
use crate::{ComparisonOperator, MAX_TOP_K_ROWS, SortKey, TopK, TopKBound, canonicalize_floats};

pub(crate) struct TopKPlan {
    pub row_count: usize,
    pub may_prune: bool,
    /// Ends with `_row_id`, so the order is total.
    keys: Vec<CompiledSortKey>,
}

struct CompiledSortKey {
    key: SortKey,
    slot: Slot,
    column_type: ColumnType,
    /// The position among the columns of a page.
    column_index: usize,
}

impl TopKPlan {
    /// Appends to `row_slots` the sort keys that it lacks.
    pub fn compile(
        top_k: &TopK,
        slots: &mut SlotTable,
        row_slots: &mut Vec<Slot>,
        may_prune: bool,
    ) -> Result<Self> {
        let row_count = usize::try_from(top_k.row_count).unwrap_or(usize::MAX);
        check_limit("as its row limit", row_count, MAX_TOP_K_ROWS as usize)?;
        check_limit("sort keys", top_k.sort_keys.len(), MAX_COLUMN_COUNT + 1)?;
        let row_id_key = SortKey { column: ColumnId::ROW_ID, descending: false, nulls_first: false };
        let mut keys = Vec::new();
        for key in top_k.sort_keys.iter().copied().chain([row_id_key]) {
            let slot = slots.assign_slot(key.column)?;
            let column_index = row_slots.iter().position(|other| *other == slot).unwrap_or_else(|| {
                row_slots.push(slot);
                row_slots.len() - 1
            });
            keys.push(CompiledSortKey {
                key,
                slot,
                column_type: slots.get_column(slot).column_type.clone(),
                column_index,
            });
        }
        Ok(Self { row_count, may_prune, keys })
    }

    pub fn get_first_column(&self) -> ColumnId {
        self.keys[0].key.column
    }

    /// Returns a number that is lowest for the rows that may sort first. `statistics` are of the first key.
    pub fn rank_statistics(&self, statistics: &ColumnStatistics) -> i64 {
        let (key, range) = (self.keys[0].key, KeyRange::from_statistics(statistics));
        match key.descending {
            _ if key.nulls_first && statistics.null_count > 0 => i64::MIN,
            false => range.min,
            true => !range.max,
        }
    }

    /// Returns the predicate for the rows whose first key does not sort after `bound`.
    pub fn create_bound_predicate(&self, bound: &TopKBound) -> Result<Predicate> {
        let CompiledSortKey { key, slot, column_type, .. } = &self.keys[0];
        let set = match &bound.0 {
            None if key.nulls_first => ValueSet::from_values(column_type, [])?,
            None => return Ok(Predicate::from_boolean(true)),
            Some(value) if key.descending => {
                create_comparison_set(column_type, ComparisonOperator::GreaterOrEqual, value)?
            }
            Some(value) => create_comparison_set(column_type, ComparisonOperator::LessOrEqual, value)?,
        };
        Ok(Predicate::Test(ColumnTest {
            slot: *slot,
            column: key.column,
            set: set.into(),
            matches_null: key.nulls_first,
        }))
    }

    /// Returns the first k of the rows of `columns`, sorted, and their bound if there are k of them.
    pub fn select_rows(&self, columns: &[ArrayRef]) -> Result<(Vec<ArrayRef>, Option<TopKBound>)> {
        let create_sort_column = |CompiledSortKey { key, column_index, .. }: &CompiledSortKey| SortColumn {
            values: canonicalize_floats(&columns[*column_index]),
            options: Some(SortOptions { descending: key.descending, nulls_first: key.nulls_first }),
        };
        let sort_columns: Vec<_> = self.keys.iter().map(create_sort_column).collect();
        let rows = lexsort_to_indices(&sort_columns, Some(self.row_count))?;
        let last_row = rows.values().last().filter(|_| rows.len() == self.row_count);
        let bound =
            last_row.map(|row| get_array_value(&sort_columns[0].values, *row as usize)).transpose()?;
        Ok((take_arrays(columns, &rows, None)?, bound.map(TopKBound)))
    }
}
