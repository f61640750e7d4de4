//! Exact aggregates, with and without groups.

mod accumulator;
mod few_groups;
mod float_split;
mod float_sum;
mod groups;
mod keys;
mod sum;

use std::sync::Arc;

pub use accumulator::Accumulator;
use arrow::array::{ArrayRef, NullArray};
use groups::GroupTable;
use keys::has_variable_width;
use restow_format::ColumnBuilder;
use restow_types::{Column, ColumnType, Error, Result, Value};

use crate::block_columns::BlockColumns;
use crate::columns::{Slot, deduplicate_slots};
use crate::expression::compile::{Compiler, Node, Operation, check_limit};
use crate::row_builder::RowBuilder;
use crate::zone::Zone;
use crate::{Aggregate, AggregateFunction, Expression};

const MAX_GROUP_KEY_COUNT: usize = 32;
const MAX_AGGREGATE_COUNT: usize = 256;
/// A constant key or argument is copied to every row.
const MAX_CONSTANT_BYTES: usize = 256;

/// The checked group keys and aggregates of a plan.
pub(crate) struct Aggregation {
    keys: Vec<Node>,
    /// An absent argument is `count(*)`.
    aggregates: Vec<(AggregateFunction, Option<Node>)>,
    /// The columns that the arguments and the keys read, except for the keys of [`get_dictionary_slot`].
    decoded_slots: Vec<Slot>,
}

impl Aggregation {
    pub fn compile(
        compiler: &mut Compiler,
        group_keys: &[Expression],
        aggregates: &[Aggregate],
    ) -> Result<Self> {
        check_limit("group keys", group_keys.len(), MAX_GROUP_KEY_COUNT)?;
        check_limit("aggregates", aggregates.len(), MAX_AGGREGATE_COUNT)?;
        if group_keys.is_empty() && aggregates.is_empty() {
            return Err(Error::invalid_input("the scan plan needs a group key or an aggregate"));
        }
        let mut compile_input = |expression: &Expression| {
            if let Expression::Literal { value: Some(Value::Bytes(bytes)), .. } = expression {
                check_limit("bytes in an aggregated constant", bytes.len(), MAX_CONSTANT_BYTES)?;
            }
            compiler.compile_expression(expression)
        };
        let keys: Vec<_> = group_keys.iter().map(&mut compile_input).collect::<Result<_>>()?;
        let compile_aggregate = |Aggregate { function, argument }: &Aggregate| match argument {
            Some(argument) => Ok((*function, Some(compile_input(argument)?))),
            None if *function == AggregateFunction::Count => Ok((*function, None)),
            None => Err(Error::invalid_input(format!("the aggregate {function:?} needs an argument"))),
        };
        let aggregates: Vec<_> = aggregates.iter().map(compile_aggregate).collect::<Result<_>>()?;
        let mut slots = Vec::new();
        let computed_keys = keys.iter().filter(|key| get_dictionary_slot(key).is_none());
        let arguments = aggregates.iter().filter_map(|(_, argument)| argument.as_ref());
        computed_keys.chain(arguments).for_each(|node| node.collect_slots(&mut slots));
        Ok(Self { keys, aggregates, decoded_slots: deduplicate_slots(slots) })
    }

    pub fn list_slots(&self) -> Vec<Slot> {
        let mut slots = self.decoded_slots.clone();
        self.keys.iter().for_each(|key| key.collect_slots(&mut slots));
        deduplicate_slots(slots)
    }

    pub fn list_key_types(&self) -> Vec<ColumnType> {
        self.keys.iter().map(|key| key.column_type.clone()).collect()
    }

    pub fn create_accumulators(&self) -> Result<Vec<Accumulator>> {
        let create_accumulator = |(function, argument): &(AggregateFunction, Option<Node>)| {
            Accumulator::new(
                *function,
                argument.as_ref().map_or(&ColumnType::Int64, |node| &node.column_type),
            )
        };
        self.aggregates.iter().map(create_accumulator).collect()
    }
}

/// Returns the slot of a key that is grouped chunk by chunk, through the chunk's dictionary if it has one.
fn get_dictionary_slot(key: &Node) -> Option<Slot> {
    let Operation::Column(slot) = key.operation else { return None };
    has_variable_width(&key.column_type).then_some(slot)
}

/// The groups and states of one page on a node, or of the whole query on the client.
pub(crate) struct Aggregator {
    groups: GroupTable,
    accumulators: Vec<Accumulator>,
    /// Rows are aggregated in batches, which amortizes the cost per call and per group.
    pending_rows: RowBuilder,
}

impl Aggregator {
    pub fn new(aggregation: &Aggregation, columns: &[Column]) -> Result<Self> {
        let groups = GroupTable::new(&aggregation.list_key_types());
        let pending_rows = RowBuilder::new(&aggregation.decoded_slots, columns);
        Ok(Self { groups, accumulators: aggregation.create_accumulators()?, pending_rows })
    }

    pub fn get_group_count(&self) -> usize {
        self.groups.get_group_count()
    }

    pub fn get_memory_size(&self) -> usize {
        self.groups.get_memory_size()
            + self.accumulators.iter().map(Accumulator::get_memory_size).sum::<usize>()
    }

    /// Adds the selected rows of `zones[0]`. The other zones are expected to follow.
    pub fn add_zone(
        &mut self,
        aggregation: &Aggregation,
        columns: &BlockColumns,
        zones: &[Zone],
        max_group_count: u64,
    ) -> Result<()> {
        for (position, key) in aggregation.keys.iter().enumerate() {
            let Some(slot) = get_dictionary_slot(key) else { continue };
            if let Some(dictionary) = columns.decode_dictionary(slot, &zones[0])? {
                self.groups.add_key_codes(position, dictionary);
            } else {
                let mut values = ColumnBuilder::new(&key.column_type);
                columns.append_values(slot, &zones[0], &mut values)?;
                self.groups.add_key_values(position, &values.take_array())?;
            }
        }
        self.pending_rows.append_zone(columns, zones)?;
        let group_count_bound = (self.get_group_count() + self.pending_rows.get_row_count()) as u64;
        if self.pending_rows.has_full_batch() || group_count_bound >= max_group_count {
            self.aggregate_pending_rows(aggregation)
        } else {
            Ok(())
        }
    }

    /// Must precede [`Self::into_columns`].
    pub fn aggregate_pending_rows(&mut self, aggregation: &Aggregation) -> Result<()> {
        if self.pending_rows.get_row_count() == 0 {
            return Ok(());
        }
        let rows = self.pending_rows.take_rows();
        for (position, key) in aggregation.keys.iter().enumerate() {
            if get_dictionary_slot(key).is_none() {
                self.groups.add_key_values(position, &key.evaluate_rows(&rows, None)?)?;
            }
        }
        let group_indices = self.groups.assign_groups();
        let group_count = self.groups.get_group_count();
        for (accumulator, (_, argument)) in self.accumulators.iter_mut().zip(&aggregation.aggregates) {
            let values = match argument {
                Some(argument) => argument.evaluate_rows(&rows, None)?,
                // A `NullArray` has no validity bitmap, so `count` counts each of its rows.
                None => Arc::new(NullArray::new(rows.row_count)),
            };
            accumulator.update(&values, group_indices.as_deref(), group_count)?;
        }
        Ok(())
    }

    /// Merges `columns`: the keys, then the states.
    pub fn merge_states(&mut self, columns: &[ArrayRef]) -> Result<()> {
        let (keys, states) = columns.split_at(columns.len() - self.accumulators.len());
        keys.iter().enumerate().try_for_each(|(position, key)| self.groups.add_key_values(position, key))?;
        let group_indices = self.groups.assign_groups();
        let group_count = self.groups.get_group_count();
        for (accumulator, states) in self.accumulators.iter_mut().zip(states) {
            accumulator.merge(states, group_indices.as_deref(), group_count)?;
        }
        Ok(())
    }

    /// Returns the keys, then what `take` returns for each aggregate: its states or its results.
    pub fn into_columns(
        mut self,
        take: fn(&mut Accumulator, usize) -> Result<ArrayRef>,
    ) -> Result<Vec<ArrayRef>> {
        let mut columns = self.groups.build_key_arrays()?;
        for accumulator in &mut self.accumulators {
            columns.push(take(accumulator, self.groups.get_group_count())?);
        }
        Ok(columns)
    }
}
