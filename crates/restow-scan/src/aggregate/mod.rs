//! Exact aggregates, with and without groups.

mod accumulator;
mod float_split;
mod float_sum;
mod groups;
mod keys;
mod sum;

use std::sync::Arc;

pub use accumulator::Accumulator;
use arrow::array::{ArrayRef, NullArray};
use groups::{GroupTable, KeyColumn};
use restow_types::{ColumnType, Error, Result, Value};

use crate::columns::{Slot, deduplicate_slots};
use crate::expression::compile::{Compiler, Node, Operation, check_limit};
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
    /// The columns that the arguments and the computed keys read.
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
        let computed_keys = keys.iter().filter(|key| !matches!(key.operation, Operation::Column(_)));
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

/// The groups and states of one page on a node, or of the whole query on the client.
pub(crate) struct Aggregator {
    groups: GroupTable,
    accumulators: Vec<Accumulator>,
}

impl Aggregator {
    pub fn new(aggregation: &Aggregation) -> Result<Self> {
        let groups = GroupTable::new(&aggregation.list_key_types());
        Ok(Self { groups, accumulators: aggregation.create_accumulators()? })
    }

    pub fn get_group_count(&self) -> usize {
        self.groups.get_group_count()
    }

    pub fn get_memory_size(&self) -> usize {
        self.groups.get_memory_size()
            + self.accumulators.iter().map(Accumulator::get_memory_size).sum::<usize>()
    }

    /// Adds the selected rows of `zone`.
    pub fn add_zone(&mut self, aggregation: &Aggregation, zone: &Zone) -> Result<()> {
        let rows = zone.decode_slots(&aggregation.decoded_slots)?;
        let evaluate_key = |key: &Node| match key.operation {
            Operation::Column(slot) if rows.arrays[slot].is_none() => match zone.decode_dictionary(slot)? {
                Some(dictionary) => Ok(KeyColumn::Dictionary(dictionary)),
                None => zone.decode_slot(slot).map(KeyColumn::Plain),
            },
            _ => key.evaluate_rows(&rows, None).map(KeyColumn::Plain),
        };
        let keys: Vec<_> = aggregation.keys.iter().map(evaluate_key).collect::<Result<_>>()?;
        let group_indices = self.groups.assign_groups(&keys)?;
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
        let keys: Vec<_> = keys.iter().cloned().map(KeyColumn::Plain).collect();
        let group_indices = self.groups.assign_groups(&keys)?;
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
