//! Exchanges the input rows of a grouping that does not reduce them. See journal/ungrouped-rows.md.
//!
//! Grouping such rows before the exchange only hashes them once more, and their states pack worse than their columns. So the
//! sender evaluates just the keys, and the receiver evaluates the arguments and aggregates them.

use std::sync::Arc;

use arrow::array::{ArrayRef, NullArray, RecordBatch};
use arrow::compute::{FilterBuilder, is_not_null};
use restow_types::{Column, ColumnType, Result};

use super::Aggregation;
use super::keys::has_variable_width;
use super::merge::MergeTable;
use crate::columns::{DecodedRows, Slot, deduplicate_slots};
use crate::expression::compile::{Node, Operation, Stage};
use crate::expression::evaluate::Evaluator;
use crate::output::{OutputKind, OutputPlan};
use crate::{AggregateFunction, CompiledScan, ScanOutput, ScanPlan};

pub(super) struct UngroupedRows {
    output: Arc<OutputPlan>,
    /// Indexed by slot.
    columns: Vec<Column>,
    work_limit: u64,
    /// The columns of the scan of rows.
    scanned_slots: Vec<Slot>,
    /// The columns of an exchanged row that follow its keys.
    argument_slots: Vec<Slot>,
}

fn get_slot(key: &Node) -> Option<Slot> {
    if let Operation::Column(slot) = key.operation { Some(slot) } else { None }
}

impl UngroupedRows {
    /// Returns `None` unless `scan` has keys and counts no distinct values, or has no keys and counts only those. Otherwise
    /// few groups could get all the rows.
    pub fn new(scan: &CompiledScan, aggregation: &Aggregation) -> Option<Self> {
        let Aggregation { keys, aggregates, unnest, .. } = aggregation;
        let is_distinct = |(function, _): &(_, _)| *function == AggregateFunction::CountDistinct;
        let arguments = || aggregates.iter().filter_map(|(_, argument)| argument.as_ref());
        if unnest.is_some()
            || aggregates.iter().any(|aggregate| is_distinct(aggregate) != keys.is_empty())
            || keys.iter().chain(arguments()).chain(&scan.residual).any(|node| node.stage == Stage::Program)
        {
            return None;
        }
        let mut argument_slots = Vec::new();
        for argument in arguments().filter(|_| !keys.is_empty()) {
            let mut slots = Vec::new();
            argument.collect_slots(&mut slots);
            slots.retain(|slot| keys.iter().all(|key| get_slot(key) != Some(*slot)));
            // A text can be far longer than the number that is computed from it.
            if !has_variable_width(&argument.column_type)
                && slots.iter().any(|slot| has_variable_width(&scan.columns[*slot].column_type))
            {
                return None;
            }
            argument_slots.extend(slots);
        }
        Some(Self {
            output: scan.output.clone(),
            columns: scan.columns.clone(),
            work_limit: scan.work_limit,
            scanned_slots: aggregation.list_slots(),
            argument_slots: deduplicate_slots(argument_slots),
        })
    }

    fn get_aggregation(&self) -> &Aggregation {
        let OutputKind::Aggregates(aggregation) = &self.output.kind else {
            unreachable!("`new` has got the aggregation of this output")
        };
        aggregation
    }

    pub fn list_argument_types(&self) -> Vec<ColumnType> {
        self.argument_slots.iter().map(|slot| self.columns[*slot].column_type.clone()).collect()
    }

    /// Returns a scan of the input rows of `plan`, which is that of the aggregation. Each accepts the other's cursors, since
    /// an access path depends only on the filter and on the set of columns.
    pub fn compile_row_scan(&self, plan: ScanPlan) -> Option<CompiledScan> {
        let projection = self.scanned_slots.iter().map(|slot| self.columns[*slot].id).collect();
        let plan = ScanPlan { output: ScanOutput::Rows { projection, top_k: None }, ..plan };
        CompiledScan::new(&plan, Vec::new()).ok().filter(|scan| scan.columns.len() == self.columns.len())
    }

    fn create_rows<'a>(
        &self,
        columns: impl Iterator<Item = (Option<Slot>, &'a ArrayRef)>,
        row_count: usize,
    ) -> DecodedRows {
        let mut arrays = vec![None; self.columns.len()];
        for (slot, column) in columns {
            slot.into_iter().for_each(|slot| arrays[slot] = Some(column.clone()));
        }
        DecodedRows { row_count, arrays }
    }

    /// Returns the columns of the exchanged rows or, without keys, the values of each distinct count. `batch` is one of the
    /// scan of rows.
    pub fn split_rows(&self, batch: &RecordBatch) -> Result<Vec<Vec<ArrayRef>>> {
        let Aggregation { keys, aggregates, .. } = self.get_aggregation();
        let slots = self.scanned_slots.iter().copied().map(Some);
        let rows = self.create_rows(slots.zip(batch.columns()), batch.num_rows());
        let evaluator = Evaluator::new(&rows, self.work_limit);
        if keys.is_empty() {
            let list_values = |argument: &Node| {
                let values = evaluator.evaluate_rows(argument, None)?;
                Ok(vec![FilterBuilder::new(&is_not_null(&values)?).build().filter(&values)?])
            };
            return aggregates
                .iter()
                .filter_map(|(_, argument)| argument.as_ref())
                .map(list_values)
                .collect();
        }
        let keys = keys.iter().map(|key| evaluator.evaluate_rows(key, None));
        let arguments = self.argument_slots.iter().map(|slot| rows.get_array(*slot).cloned());
        Ok(vec![keys.chain(arguments).collect::<Result<_>>()?])
    }

    /// Adds exchanged rows to their groups.
    pub fn aggregate_rows(&self, batch: &RecordBatch, table: &mut MergeTable) -> Result<()> {
        let Aggregation { keys, aggregates, .. } = self.get_aggregation();
        let slots = keys.iter().map(get_slot).chain(self.argument_slots.iter().copied().map(Some));
        let rows = self.create_rows(slots.zip(batch.columns()), batch.num_rows());
        let evaluator = Evaluator::new(&rows, self.work_limit);
        let group_indices = table.groups.add_rows(&batch.columns()[..keys.len()])?;
        let group_count = table.groups.get_group_count();
        for (accumulator, (_, argument)) in table.accumulators.iter_mut().zip(aggregates) {
            let values = match argument {
                Some(argument) => evaluator.evaluate_rows(argument, None)?,
                None => Arc::new(NullArray::new(rows.row_count)),
            };
            accumulator.update(&values, group_indices.as_deref(), group_count)?;
        }
        Ok(())
    }
}
