//! Computes a string key once for each distinct value of the column that it depends on.

use restow_types::{Column, ColumnType, Result};

use super::groups::GroupTable;
use super::keys::has_variable_width;
use crate::columns::{DecodedRows, Slot};
use crate::expression::compile::{Node, Operation, Stage};
use crate::expression::evaluate::Evaluator;

/// Past this, the inputs are forgotten, so that they stay in the CPU's cache and do not shorten the page.
const MAX_INPUT_BYTES: usize = 1 << 20;

pub(super) struct MemoizedKey {
    pub slot: Slot,
    slot_count: usize,
    input_type: ColumnType,
    /// The caller adds the values of the column itself.
    pub inputs: GroupTable,
    /// For each of `inputs`, the index of its key among the interned ones.
    key_indices: Vec<usize>,
}

/// Returns the only column of a computed string key, if that is a string too. Any other has too many values,
/// as JSON and arrays do. `columns` is indexed by slot.
pub(super) fn find_memoized_slot<'a>(key: &'a Node, columns: &[Column]) -> Option<(Slot, &'a ColumnType)> {
    let slot = key.find_only_slot().filter(|slot| columns[*slot].logical_type.is_none())?;
    let input_type = find_column_type(key)?;
    let is_repetitive = !matches!(key.operation, Operation::Column(_)) && has_variable_width(input_type);
    (is_repetitive && has_variable_width(&key.column_type) && key.stage < Stage::Program)
        .then_some((slot, input_type))
}

fn find_column_type(node: &Node) -> Option<&ColumnType> {
    match node.operation {
        Operation::Column(_) => Some(&node.column_type),
        _ => node.operands.iter().find_map(find_column_type),
    }
}

impl MemoizedKey {
    /// `columns` is indexed by slot.
    pub fn new(key: &Node, columns: &[Column]) -> Option<Self> {
        let (slot, input_type) = find_memoized_slot(key, columns)?;
        let inputs = GroupTable::new(std::slice::from_ref(input_type));
        Some(Self {
            slot,
            slot_count: columns.len(),
            input_type: input_type.clone(),
            inputs,
            key_indices: Vec::new(),
        })
    }

    pub fn is_full(&self) -> bool {
        self.inputs.get_memory_size() > MAX_INPUT_BYTES
    }

    /// Adds the `key` of each of `rows` to `groups`, at `position`.
    pub fn add_keys(
        &mut self,
        key: &Node,
        rows: &DecodedRows,
        work_limit: u64,
        groups: &mut GroupTable,
        position: usize,
    ) -> Result<()> {
        let mut indices = self.inputs.assign_groups(rows.row_count)?.unwrap_or_default();
        let known_count = self.key_indices.len();
        if let Some(inputs) =
            self.inputs.get_interner(0).filter(|inputs| inputs.get_value_count() > known_count)
        {
            let new_inputs = inputs.copy_values(known_count, &self.input_type)?;
            let mut new_rows =
                DecodedRows { row_count: new_inputs.len(), arrays: vec![None; self.slot_count] };
            new_rows.arrays[self.slot] = Some(new_inputs);
            groups.add_key_values(position, &Evaluator::new(&new_rows, work_limit).evaluate_rows(key, None)?);
            if let Some(interner) = groups.get_interner(position) {
                self.key_indices.append(&mut interner.row_indices);
            }
        }
        indices.iter_mut().for_each(|index| *index = self.key_indices[*index]);
        if let Some(interner) = groups.get_interner(position) {
            interner.row_indices = indices;
        }
        if self.is_full() {
            self.inputs = GroupTable::new(std::slice::from_ref(&self.input_type));
            self.key_indices.clear();
        }
        Ok(())
    }
}
