//! Turns rows into one row for each element of an array, as the input of an aggregation.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, UInt32Array};
use arrow::compute::{FilterBuilder, take};
use arrow::datatypes::DataType;
use restow_types::{ColumnType, Error, LogicalType, Result};

use super::keys::get_bytes_accessor;
use crate::Unnest;
use crate::columns::{DecodedRows, Slot};
use crate::expression::compile::{Compiler, Node};
use crate::expression::evaluate::Evaluator;
use crate::function_input::expand_codes;

/// The limits of one batch of the output, unless it has one row.
const MAX_BATCH_ROWS: usize = 8192;
const MAX_BATCH_BYTES: usize = 4 << 20;

pub(super) struct CompiledUnnest {
    pub array_slot: Slot,
    element_slot: Slot,
    index_slot: Slot,
    element_type: DataType,
    pub filter: Option<Node>,
}

impl CompiledUnnest {
    /// The expressions that `compiler` compiles afterwards can read the element and its index.
    pub fn compile(compiler: &mut Compiler, unnest: &Unnest) -> Result<Self> {
        let array_slot = compiler.slots.assign_slot(unnest.column)?;
        let column = compiler.slots.get_column(array_slot);
        let (ColumnType::Binary, Some(LogicalType::Array(element_type))) =
            (&column.column_type, column.logical_type.clone())
        else {
            return Err(Error::invalid_input(format!("the unnested column {:?} is no array", column.name)));
        };
        Ok(Self {
            array_slot,
            element_type: element_type.to_arrow(),
            element_slot: compiler.slots.add_computed_column(Unnest::ELEMENT, element_type),
            index_slot: compiler.slots.add_computed_column(Unnest::ELEMENT_INDEX, ColumnType::UInt32),
            filter: unnest.filter.as_ref().map(|filter| compiler.compile_boolean(filter)).transpose()?,
        })
    }

    pub fn is_computed_slot(&self, slot: Slot) -> bool {
        slot == self.element_slot || slot == self.index_slot
    }

    /// Calls `visit` with batches of the output rows, which have the columns at `slots`.
    pub fn expand_rows(
        &self,
        rows: &DecodedRows,
        slots: &[Slot],
        work_limit: u64,
        mut visit: impl FnMut(DecodedRows) -> Result<()>,
    ) -> Result<()> {
        let arrays = rows.get_array(self.array_slot)?;
        let lists = match arrays.as_list_opt::<i32>() {
            Some(lists) => lists.clone(),
            None => restow_nested::decode_arrays(expand_codes(arrays)?.as_binary(), &self.element_type)?,
        };
        // The lists have been decoded, so their offsets start at 0, and a null has no elements.
        let offsets = lists.value_offsets();
        let element_rows = list_element_rows(offsets);
        let copied_slots = slots.iter().filter(|slot| !self.is_computed_slot(**slot));
        let row_bytes = copied_slots.map(|slot| Ok(measure_longest_value(rows.get_array(*slot)?)));
        let batch_rows =
            (MAX_BATCH_BYTES / row_bytes.sum::<Result<usize>>()?.max(1)).clamp(1, MAX_BATCH_ROWS);
        for start in (0..element_rows.len()).step_by(batch_rows) {
            let sources = element_rows.slice(start, batch_rows.min(element_rows.len() - start));
            let mut batch = DecodedRows { row_count: sources.len(), arrays: vec![None; rows.arrays.len()] };
            for slot in slots.iter().copied() {
                batch.arrays[slot] = Some(if slot == self.element_slot {
                    lists.values().slice(start, sources.len())
                } else if slot == self.index_slot {
                    let elements = sources.values().iter().zip(start as u32..);
                    let indexes = elements.map(|(row, element)| element - offsets[*row as usize] as u32);
                    Arc::new(UInt32Array::from(Vec::from_iter(indexes)))
                } else {
                    take(rows.get_array(slot)?, &sources, None)?
                });
            }
            if let Some(filter) = &self.filter {
                let matches =
                    Evaluator::new(&batch, work_limit).evaluate_conjuncts(std::slice::from_ref(filter))?;
                batch = batch.filter_rows(&FilterBuilder::new(&BooleanArray::new(matches, None)).build())?;
            }
            if batch.row_count > 0 {
                visit(batch)?;
            }
        }
        Ok(())
    }
}

/// Returns the row of each element. The lengths of arrays are unpredictable, so this has no branch on them.
fn list_element_rows(offsets: &[i32]) -> UInt32Array {
    let mut rows = vec![0; offsets[offsets.len() - 1] as usize + 1];
    (1..).zip(&offsets[1..]).for_each(|(next_row, end)| rows[*end as usize] = next_row);
    rows.pop();
    let mut current_row = 0;
    for row in &mut rows {
        current_row = current_row.max(*row);
        *row = current_row;
    }
    rows.into()
}

fn measure_longest_value(array: &ArrayRef) -> usize {
    match array.data_type() {
        DataType::Utf8 | DataType::Binary => {
            let get_bytes = get_bytes_accessor(array);
            (0..array.len()).map(|row| get_bytes(row).len()).max().unwrap_or(0)
        }
        DataType::Dictionary(..) => measure_longest_value(array.as_any_dictionary().values()),
        DataType::List(_) => {
            let lists = array.as_list::<i32>();
            lists.offsets().lengths().max().unwrap_or(0) * measure_longest_value(lists.values())
        }
        other => other.primitive_width().unwrap_or(1),
    }
}
