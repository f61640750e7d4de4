//! Interns a string key that is looked up once for each row of its lookup table, and not for each scanned row.

use arrow::array::UInt32Array;
use restow_types::Result;

use super::interner::Interner;
use crate::{LookupTable, WorkBudget};

const UNUSED: u32 = u32::MAX;

/// For each index of the lookup table, that of its value among the interned ones.
#[derive(Default)]
pub(super) struct LookupKey(Vec<u32>);

impl LookupKey {
    /// Adds the values of `table` at `indices` to the rows of `interner`.
    pub fn add_keys(
        &mut self,
        table: &LookupTable,
        indices: &[u32],
        interner: &mut Interner,
        work_limit: u64,
    ) -> Result<()> {
        let key_indices = &mut self.0;
        key_indices.resize(table.get_missing_index() as usize + 1, UNUSED);
        let translate_indices = |key_indices: &[u32]| {
            Vec::from_iter(indices.iter().map(|index| key_indices[*index as usize] as usize))
        };
        let mut row_indices = translate_indices(key_indices);
        if row_indices.contains(&(UNUSED as usize)) {
            let mut new_indices = Vec::new();
            for index in indices {
                if key_indices[*index as usize] == UNUSED {
                    key_indices[*index as usize] = 0;
                    new_indices.push(*index);
                }
            }
            let new_indices = UInt32Array::from(new_indices);
            interner.intern_values(&table.take_values(&new_indices, &WorkBudget::new(work_limit))?);
            for (index, key_index) in new_indices.values().iter().zip(&interner.row_indices) {
                key_indices[*index as usize] = *key_index as u32;
            }
            row_indices = translate_indices(key_indices);
        }
        interner.row_indices = row_indices;
        Ok(())
    }
}
