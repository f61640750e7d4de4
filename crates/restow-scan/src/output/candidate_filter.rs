//! Applies the bound of a top-k scan whose first key is computed, so that only the candidates' columns are decoded whole.

use restow_format::Bitmask;
use restow_types::{Column, Result};

use super::TopKPlan;
use crate::TopKBound;
use crate::block_columns::BlockColumns;
use crate::columns::deduplicate_slots;
use crate::function_input::SlotUses;
use crate::predicate::ColumnTest;
use crate::row_builder::RowBuilder;
use crate::zone::Zone;

pub(super) struct CandidateFilter {
    /// The input of the first key.
    key_rows: RowBuilder,
    /// Of the first key's values. `None` until a bound rejects some.
    test: Option<ColumnTest>,
}

impl CandidateFilter {
    /// Returns `None` unless [`TopKPlan::get_filtered_key`] has a key. `columns` is indexed by slot.
    pub fn new(top_k: &TopKPlan, columns: &[Column]) -> Option<Self> {
        let key = top_k.get_filtered_key()?;
        let mut slots = Vec::new();
        key.collect_slots(&mut slots);
        let uses = SlotUses::from_expressions([key]);
        Some(Self {
            key_rows: RowBuilder::for_expressions(&deduplicate_slots(slots), columns, &uses),
            test: None,
        })
    }

    pub fn set_bound(&mut self, top_k: &TopKPlan, bound: &TopKBound) -> Result<()> {
        self.test = top_k.create_bound_predicate(bound)?.as_test().cloned();
        Ok(())
    }

    /// Deselects the rows of `zone` whose first key sorts after the bound.
    pub fn retain_candidates(
        &mut self,
        top_k: &TopKPlan,
        columns: &BlockColumns,
        zone: &mut Zone,
    ) -> Result<()> {
        let Some(test) = &self.test else { return Ok(()) };
        self.key_rows.append_zone(columns, std::slice::from_ref(zone))?;
        let keys = top_k.evaluate_first_key(&self.key_rows.take_rows()?)?;
        zone.retain_selected_rows(&Bitmask::from_buffer(&test.filter_array(&keys)?), 0);
        Ok(())
    }
}
