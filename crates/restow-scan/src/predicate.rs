//! The part of a filter that tests columns against sets of values.
//!
//! That part prunes by statistics, drives index lookups and runs on encoded chunks.

use std::borrow::Cow;
use std::ops::Bound::Unbounded;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::array::AsArray;
use arrow::buffer::BooleanBuffer;
use restow_format::{Bitmask, ValueSet};
use restow_types::{
    Column, ColumnId, ColumnStatistics, ColumnType, ContainerId, DataBlockInfo, Result, Statistics, Value,
};

use crate::columns::{Slot, deduplicate_slots};
use crate::expression::compile::{Node, Operation, Stage};

/// Each takes a pass over its disjunction.
const MAX_IMPLIED_TEST_COUNT: usize = 16;

/// A condition that is true or false for each row, never null.
#[derive(Clone, Debug)]
pub(crate) enum Predicate {
    Test(ColumnTest),
    All(Vec<Predicate>),
    Any(Vec<Predicate>),
}

#[derive(Clone, Debug)]
pub(crate) struct ColumnTest {
    pub slot: Slot,
    pub column: ColumnId,
    pub set: Arc<ValueSet>,
    pub matches_null: bool,
}

/// The statistics of a block or a container.
pub(crate) struct RowSetBounds<'a> {
    statistics: &'a Statistics,
    row_ids: RangeInclusive<i64>,
}

impl<'a> RowSetBounds<'a> {
    pub fn for_container(container: ContainerId, statistics: &'a Statistics) -> Self {
        Self::new(container, statistics, &(0..statistics.row_count))
    }

    pub fn for_containers(containers: RangeInclusive<ContainerId>, statistics: &'a Statistics) -> Self {
        let last_row_id = *Self::for_container(*containers.end(), statistics).row_ids.end();
        Self { statistics, row_ids: containers.start().get_first_row_id()..=last_row_id }
    }

    pub fn for_block(container: ContainerId, block: &'a DataBlockInfo) -> Self {
        Self::new(container, &block.statistics, &block.row_offsets)
    }

    fn new(container: ContainerId, statistics: &'a Statistics, row_offsets: &Range<u64>) -> Self {
        let get_row_id = |offset: u64| container.get_first_row_id().saturating_add_unsigned(offset);
        Self {
            statistics,
            row_ids: get_row_id(row_offsets.start)..=get_row_id(row_offsets.end.saturating_sub(1)),
        }
    }

    pub fn may_match(&self, test: &ColumnTest) -> bool {
        self.visit_column(test.column, |statistics| test.may_match(statistics))
    }

    /// Calls `visit` with the statistics of `column`, whether or not the rows store it.
    pub fn visit_column<T>(&self, column: ColumnId, visit: impl FnOnce(&ColumnStatistics) -> T) -> T {
        if column == ColumnId::ROW_ID {
            return visit(&create_row_id_statistics(self.row_ids.clone()));
        }
        match self.statistics.get_column(column) {
            Some(statistics) => visit(&statistics),
            None => visit(&ColumnStatistics::for_nulls(self.statistics.row_count)),
        }
    }
}

pub(crate) fn create_row_id_statistics(row_ids: RangeInclusive<i64>) -> ColumnStatistics {
    let (min, max) = row_ids.into_inner();
    ColumnStatistics { null_count: 0, min: Some(Value::Int(min)), max: Some(Value::Int(max)) }
}

impl ColumnTest {
    /// Returns the rows of `values` that pass.
    pub fn filter_array(&self, values: &ArrayRef) -> Result<BooleanBuffer> {
        let matches = self.set.filter_array(values)?;
        Ok(match values.nulls().filter(|_| self.matches_null) {
            Some(nulls) => &matches | &!nulls.inner(),
            None => matches,
        })
    }

    pub fn may_match(&self, statistics: &ColumnStatistics) -> bool {
        (self.matches_null && statistics.null_count > 0) || self.set.overlaps_bounds(statistics)
    }

    /// Returns true if `statistics` prove that every row passes.
    pub fn must_match(&self, statistics: &ColumnStatistics) -> bool {
        (self.matches_null || statistics.null_count == 0)
            && (statistics.min.is_none() || self.set.contains_bounds(statistics))
    }

    /// Merges tests of one column by halves, which keeps a long list from taking quadratic time.
    fn merge_tests(tests: &[Self], is_conjunction: bool) -> Self {
        if let [test] = tests {
            return test.clone();
        }
        let (left, right) = tests.split_at(tests.len() / 2);
        let (left, right) =
            (Self::merge_tests(left, is_conjunction), Self::merge_tests(right, is_conjunction));
        let (set, matches_null) = if is_conjunction {
            (left.set.to_intersection(&right.set), left.matches_null && right.matches_null)
        } else {
            (left.set.to_union(&right.set), left.matches_null || right.matches_null)
        };
        Self { set: set.into(), matches_null, ..left }
    }
}

impl Predicate {
    pub fn from_boolean(value: bool) -> Self {
        if value { Self::All(Vec::new()) } else { Self::Any(Vec::new()) }
    }

    /// Joins `operands` with `AND` or `OR`, leaving at most one test of each column at the top level.
    fn combine_operands(operands: Vec<Self>, is_conjunction: bool) -> Self {
        let mut tests = Vec::new();
        let mut combined = Vec::new();
        let mut pending = operands;
        while let Some(operand) = pending.pop() {
            match (operand, is_conjunction) {
                (Self::Test(test), _) => tests.push(test),
                (Self::All(nested), true) | (Self::Any(nested), false) => pending.extend(nested),
                (Self::All(nested) | Self::Any(nested), _) if nested.is_empty() => {
                    return Self::from_boolean(!is_conjunction);
                }
                (other, _) => combined.push(other),
            }
        }
        tests.sort_by_key(|test| test.slot);
        let by_column = tests.chunk_by(|left, right| left.slot == right.slot);
        combined
            .splice(..0, by_column.map(|tests| Self::Test(ColumnTest::merge_tests(tests, is_conjunction))));
        match combined.len() {
            1 => combined.swap_remove(0),
            _ if is_conjunction => Self::All(combined),
            _ => Self::Any(combined),
        }
    }

    /// Returns a test of the column at `slot` that every matching row passes, if each alternative has one.
    fn find_implied_test(&self, slot: Slot) -> Option<ColumnTest> {
        let find_test = |operand: &Self| operand.find_implied_test(slot);
        let (tests, is_conjunction): (Vec<_>, _) = match self {
            Self::Test(test) => return (test.slot == slot).then(|| test.clone()),
            Self::All(operands) => (operands.iter().filter_map(find_test).collect(), true),
            Self::Any(operands) => (operands.iter().map(find_test).collect::<Option<_>>()?, false),
        };
        (!tests.is_empty()).then(|| ColumnTest::merge_tests(&tests, is_conjunction))
    }

    /// Returns the tests of single columns that a disjunction implies. Only such tests can choose an index.
    fn list_implied_tests(&self) -> Vec<Self> {
        let Self::Any(operands) = self else { return Vec::new() };
        let slots = operands.last().map(Self::list_slots).unwrap_or_default();
        let tests =
            slots.iter().take(MAX_IMPLIED_TEST_COUNT).filter_map(|slot| self.find_implied_test(*slot));
        tests.filter(|test| test.set.get_ranges() != [(Unbounded, Unbounded)]).map(Self::Test).collect()
    }

    /// Combines the verdicts that `evaluate_test` returns.
    pub fn combine_verdicts(&self, evaluate_test: &impl Fn(&ColumnTest) -> bool) -> bool {
        match self {
            Self::Test(test) => evaluate_test(test),
            Self::All(operands) => operands.iter().all(|operand| operand.combine_verdicts(evaluate_test)),
            Self::Any(operands) => operands.iter().any(|operand| operand.combine_verdicts(evaluate_test)),
        }
    }

    pub fn may_match(&self, bounds: &RowSetBounds) -> bool {
        self.combine_verdicts(&|test| bounds.may_match(test))
    }

    /// Returns a mask of `length` bits, by combining those that `evaluate_test` returns.
    pub fn combine_masks(
        &self,
        length: usize,
        evaluate_test: &mut impl FnMut(&ColumnTest) -> Result<Bitmask>,
    ) -> Result<Bitmask> {
        let (operands, is_conjunction) = match self {
            Self::Test(test) => return evaluate_test(test),
            Self::All(operands) => (operands, true),
            Self::Any(operands) => (operands, false),
        };
        let mut combined = Bitmask::new_filled(length, is_conjunction);
        for operand in operands {
            let mask = operand.combine_masks(length, evaluate_test)?;
            if is_conjunction { combined.intersect_with(&mask) } else { combined.unite_with(&mask) }
        }
        Ok(combined)
    }

    pub fn as_test(&self) -> Option<&ColumnTest> {
        if let Self::Test(test) = self { Some(test) } else { None }
    }

    /// Returns the distinct slots of the tested columns.
    pub fn list_slots(&self) -> Cow<'_, [Slot]> {
        if let Self::Test(test) = self {
            return std::slice::from_ref(&test.slot).into();
        }
        let mut slots = Vec::new();
        self.collect_slots(&mut slots);
        deduplicate_slots(slots).into()
    }

    /// Appends the slots of the tested columns, possibly with repeats.
    pub fn collect_slots(&self, slots: &mut Vec<Slot>) {
        match self {
            Self::Test(test) => slots.push(test.slot),
            Self::All(operands) | Self::Any(operands) => {
                operands.iter().for_each(|operand| operand.collect_slots(slots));
            }
        }
    }
}

/// Splits `filter` into predicates and residual conjuncts, sorted by stage. A row matches if it passes both.
pub(crate) fn split_filter(filter: Node, columns: &[Column]) -> Result<(Vec<Predicate>, Vec<Node>)> {
    let conjuncts = if matches!(filter.operation, Operation::And) { filter.operands } else { vec![filter] };
    let mut predicates = Vec::new();
    let mut residual = Vec::new();
    for conjunct in conjuncts {
        let mut deriver = PredicateDeriver { columns, is_exact: conjunct.stage == Stage::Infallible };
        // A predicate derived from a fallible conjunct would hide some of that conjunct's failures.
        if deriver.is_exact {
            predicates.push(deriver.derive_predicate(&conjunct, true)?);
        }
        if !deriver.is_exact {
            residual.push(conjunct);
        }
    }
    predicates.extend(Vec::from_iter(predicates.iter().flat_map(Predicate::list_implied_tests)));
    match Predicate::combine_operands(predicates, true) {
        Predicate::All(predicates) => Ok((predicates, residual)),
        predicate => Ok((vec![predicate], residual)),
    }
}

struct PredicateDeriver<'a> {
    columns: &'a [Column],
    /// Cleared when a derived predicate matches more rows than its expression.
    is_exact: bool,
}

impl PredicateDeriver<'_> {
    /// Returns a predicate that matches at least the rows for which `node` is `expected`, and so not null.
    fn derive_predicate(&mut self, node: &Node, expected: bool) -> Result<Predicate> {
        let input_slot = match &node.operands[..] {
            [Node { operation: Operation::Column(slot), .. }] => Some(*slot),
            _ => None,
        };
        let columns = self.columns;
        let create_test = |slot: Slot, set: ValueSet, matches_null: bool| {
            let set = if expected { set } else { set.to_complement() };
            Predicate::Test(ColumnTest { slot, column: columns[slot].id, set: set.into(), matches_null })
        };
        Ok(match (&node.operation, input_slot) {
            (Operation::Literal(array), _) => {
                Predicate::from_boolean(array.as_boolean().iter().eq([Some(expected)]))
            }
            (Operation::Column(slot), _) => create_test(
                *slot,
                ValueSet::from_values(&ColumnType::Boolean, [Value::Boolean(true)])?,
                false,
            ),
            (Operation::Not, _) => self.derive_predicate(&node.operands[0], !expected)?,
            (Operation::And | Operation::Or, _) => {
                let operands = node.operands.iter().map(|operand| self.derive_predicate(operand, expected));
                let is_conjunction = matches!(node.operation, Operation::And) == expected;
                Predicate::combine_operands(operands.collect::<Result<_>>()?, is_conjunction)
            }
            (Operation::InSet { has_null: true, .. }, _) if !expected => Predicate::from_boolean(false),
            (Operation::InSet { set, .. }, Some(slot)) => create_test(slot, set.clone(), false),
            (Operation::IsNull, Some(slot)) => {
                create_test(slot, ValueSet::from_values(&columns[slot].column_type, [])?, expected)
            }
            (Operation::Like { pattern, ignore_case: false }, Some(slot)) => {
                let (prefix, suffix) =
                    pattern.split_at(pattern.find(['%', '_', '\\']).unwrap_or(pattern.len()));
                let is_exact = suffix.is_empty() || suffix == "%";
                self.is_exact &= is_exact;
                if suffix.is_empty() {
                    create_test(
                        slot,
                        ValueSet::from_values(&ColumnType::String, [Value::Bytes(prefix.into())])?,
                        false,
                    )
                } else if is_exact || (expected && !prefix.is_empty()) {
                    let range = ValueSet::get_prefix_range(prefix.as_bytes());
                    create_test(slot, ValueSet::from_ranges(&ColumnType::String, [range])?, false)
                } else {
                    Predicate::from_boolean(true)
                }
            }
            _ => {
                self.is_exact = false;
                Predicate::from_boolean(true)
            }
        })
    }
}
