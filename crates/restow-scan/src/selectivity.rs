//! What the zones of a page have shown about its filter, which decides the order of the work on later zones.
//!
//! A test costs about the same for each zone, however few rows are still selected. So the test that empties the most
//! zones goes first. Bounds cannot tell which one that is: a zone of a k-d tree spans many keys, and has few of them.

use restow_types::Column;
use smallvec::SmallVec;

use crate::columns::Slot;
use crate::predicate::Predicate;

/// The shares of the rows that a test is taken to pass before it has run.
const LIST_SHARE: f32 = 0.125;
const RANGE_SHARE: f32 = 0.5;
/// A test of strings costs about this many tests of numbers.
const STRING_COST_FACTOR: f32 = 3.0;
/// Fewer zones say too little about the next ones.
const MIN_FILTERED_ZONE_COUNT: usize = 8;

#[derive(Default)]
pub(crate) struct Selectivity {
    /// For each slot, the rows that passed its tests and the rows tested.
    row_counts: SmallVec<[(u64, u64); 8]>,
    filtered_zone_count: usize,
    matching_zone_count: usize,
}

impl Selectivity {
    pub fn record_test(&mut self, slot: Slot, passed_count: usize, tested_count: usize) {
        if slot >= self.row_counts.len() {
            self.row_counts.resize(slot + 1, (0, 0));
        }
        self.row_counts[slot].0 += passed_count as u64;
        self.row_counts[slot].1 += tested_count as u64;
    }

    pub fn record_zones(&mut self, filtered_count: usize, matching_count: usize) {
        self.filtered_zone_count += filtered_count;
        self.matching_zone_count += matching_count;
    }

    /// Returns false if most zones have had no match, so that their output columns are not worth requesting early.
    pub fn is_match_likely(&self) -> bool {
        self.filtered_zone_count < MIN_FILTERED_ZONE_COUNT
            || 2 * self.matching_zone_count >= self.filtered_zone_count
    }

    /// Keeps the order of ties. `columns` is indexed by slot.
    pub fn sort_predicates(&self, predicates: &mut [&Predicate], columns: &[Column]) {
        let rank_predicate = |predicate: &Predicate| {
            let Some(test) = predicate.as_test() else { return f32::INFINITY };
            let share = match self.row_counts.get(test.slot) {
                Some((passed_count, tested_count @ 1..)) => *passed_count as f32 / *tested_count as f32,
                _ if test.set.is_list() => LIST_SHARE,
                _ => RANGE_SHARE,
            };
            if columns[test.slot].column_type.has_bytes() { share * STRING_COST_FACTOR } else { share }
        };
        predicates.sort_by(|left, right| rank_predicate(left).total_cmp(&rank_predicate(right)));
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Bound::{Included, Unbounded};

    use restow_format::ValueSet;
    use restow_types::{ColumnId, ColumnType, Value};

    use super::*;
    use crate::predicate::ColumnTest;

    #[test]
    fn a_list_goes_first_until_another_test_has_passed_fewer_rows() {
        let create_test = |slot, end| {
            let set = ValueSet::from_ranges(&ColumnType::Int64, [(Included(Value::Int(1)), end)]).unwrap();
            Predicate::Test(ColumnTest {
                slot,
                column: ColumnId::ROW_ID,
                set: set.into(),
                matches_null: false,
            })
        };
        let predicates = [
            Predicate::from_boolean(true),
            create_test(0, Unbounded),
            create_test(1, Included(Value::Int(1))),
        ];
        let list_slots = |selectivity: &Selectivity| {
            let mut order = Vec::from_iter(&predicates);
            selectivity.sort_predicates(&mut order, &[Column::for_row_id(), Column::for_row_id()]);
            Vec::from_iter(order.iter().map(|predicate| Some(predicate.as_test()?.slot)))
        };
        let mut selectivity = Selectivity::default();
        assert_eq!(list_slots(&selectivity), [Some(1), Some(0), None]);
        selectivity.record_test(1, 300, 1000);
        selectivity.record_test(0, 10, 1000);
        assert_eq!(list_slots(&selectivity), [Some(0), Some(1), None]);
    }
}
