//! Exact aggregates, with and without groups.

mod accumulator;
mod dense_index;
mod dense_set;
mod distinct;
mod exchange;
mod extreme_bytes;
mod few_groups;
mod first_rows;
mod float_split;
mod float_sum;
mod frames;
mod group_cache;
mod groups;
mod hash_index;
mod interner;
mod keys;
mod lookup_key;
mod memoized_key;
mod merge;
mod partitions;
mod sum;
mod ungrouped;
mod unnest;
mod variance;
mod varint;

use std::sync::Arc;

pub use accumulator::Accumulator;
use arrow::array::{ArrayRef, Int64Array, NullArray};
use distinct::DistinctValues;
pub use distinct::sort_by_bucket;
pub use exchange::{PartialGroups, PartitionMerger, StreamSchema};
use first_rows::{DeferredRows, FirstRowFilter};
pub use frames::aggregate_frames;
pub use groups::GroupTable;
pub(crate) use keys::get_bytes_accessor;
use keys::has_variable_width;
use lookup_key::LookupKey;
use memoized_key::{MemoizedKey, find_memoized_slot};
pub(crate) use merge::{AggregateMerger, MAX_BUFFERED_BYTES};
use restow_format::{ColumnBuilder, build_array};
use restow_types::{Column, ColumnType, Error, Result, Statistics, Value};
use unnest::CompiledUnnest;

use crate::block_columns::BlockColumns;
use crate::columns::{DecodedRows, ROW_ID_SLOT, Slot, deduplicate_slots};
use crate::expression::compile::{Compiler, Node, Operation, check_limit};
use crate::expression::evaluate::Evaluator;
use crate::function_input::{SlotUses, convert_codes};
use crate::row_builder::RowBuilder;
use crate::zone::Zone;
use crate::{
    Aggregate, AggregateFunction, ArrayUse, Expression, GroupLimit, MAX_TOP_K_ROWS, PageOptions, Unnest,
    WorkBudget,
};

/// Limits the keys and states of a page on a node to 32 MiB.
const STATE_BYTE_WORK: u64 = 8;

pub(crate) const MAX_GROUP_KEY_COUNT: usize = 32;
const MAX_AGGREGATE_COUNT: usize = 256;
/// A constant key or argument is copied to every row.
const MAX_CONSTANT_BYTES: usize = 256;

/// The checked group keys and aggregates of a plan.
pub(crate) struct Aggregation {
    keys: Vec<Node>,
    /// An absent argument is `count(*)`.
    aggregates: Vec<(AggregateFunction, Option<Node>)>,
    /// The columns that the arguments and the keys read, except through [`add_chunk`].
    decoded_slots: Vec<Slot>,
    slot_uses: SlotUses,
    /// With the columns of its output.
    unnest: Option<(CompiledUnnest, Vec<Slot>)>,
    limit: Option<GroupLimit>,
    work_limit: u64,
}

impl Aggregation {
    pub fn compile(
        compiler: &mut Compiler,
        group_keys: &[Expression],
        aggregates: &[Aggregate],
        limit: Option<&GroupLimit>,
        unnest: Option<&Unnest>,
    ) -> Result<Self> {
        if let Some(GroupLimit { sort_fields, row_count }) = limit {
            check_limit("as its group limit", *row_count as usize, MAX_TOP_K_ROWS as usize)?;
            let column_count = group_keys.len() + aggregates.len();
            if sort_fields.is_empty() || sort_fields.iter().any(|field| field.index >= column_count) {
                return Err(Error::invalid_input(format!(
                    "a group limit needs one or more sort fields, with indices below {column_count}"
                )));
            }
        }
        check_limit("group keys", group_keys.len(), MAX_GROUP_KEY_COUNT)?;
        check_limit("aggregates", aggregates.len(), MAX_AGGREGATE_COUNT)?;
        if group_keys.is_empty() && aggregates.is_empty() {
            return Err(Error::invalid_input("the scan plan needs a group key or an aggregate"));
        }
        let unnest = unnest.map(|unnest| CompiledUnnest::compile(compiler, unnest)).transpose()?;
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
        let computed_keys = keys.iter().filter(|key| {
            let is_memoized = find_memoized_slot(key, compiler.slots.get_columns()).is_some();
            get_dictionary_slot(key).is_none() && !is_memoized || unnest.is_some()
        });
        let arguments = aggregates.iter().filter_map(|(function, argument)| {
            let is_key = *function == AggregateFunction::CountDistinct && unnest.is_none();
            argument.as_ref().filter(|argument| !is_key || get_dictionary_slot(argument).is_none())
        });
        let nodes = computed_keys.chain(arguments).chain(unnest.iter().flat_map(|unnest| &unnest.filter));
        let mut slot_uses = SlotUses::from_expressions(nodes.inspect(|node| node.collect_slots(&mut slots)));
        let unnest = unnest.map(|unnest| {
            let output_slots = deduplicate_slots(slots.clone());
            slots.retain(|slot| !unnest.is_computed_slot(*slot));
            slots.push(unnest.array_slot);
            slot_uses.add_array(unnest.array_slot, ArrayUse::Elements);
            (unnest, output_slots)
        });
        Ok(Self {
            keys,
            aggregates,
            decoded_slots: deduplicate_slots(slots),
            slot_uses,
            unnest,
            limit: limit.cloned(),
            work_limit: compiler.work_limit,
        })
    }

    pub fn list_slots(&self) -> Vec<Slot> {
        let mut slots = self.decoded_slots.clone();
        if self.unnest.is_some() {
            return slots;
        }
        let arguments = self.aggregates.iter().filter_map(|(_, argument)| argument.as_ref());
        self.keys.iter().chain(arguments).for_each(|node| node.collect_slots(&mut slots));
        deduplicate_slots(slots)
    }

    /// Like [`get_dictionary_slot`]. Unnested rows are not those of a chunk.
    fn find_chunk_slot(&self, key: &Node) -> Option<Slot> {
        get_dictionary_slot(key).filter(|_| self.unnest.is_none())
    }

    pub fn has_groups_or_lists(&self) -> bool {
        !self.keys.is_empty()
            || self.aggregates.iter().any(|(function, _)| *function == AggregateFunction::CountDistinct)
    }

    /// Returns whether the statistics of a set of rows give every aggregate. Those of strings are truncated.
    pub fn is_given_by_statistics(&self) -> bool {
        use AggregateFunction::{Count, Max, Min};
        let is_given = |(function, argument): &(AggregateFunction, Option<Node>)| match argument {
            None => true,
            Some(Node { operation: Operation::Column(slot), column_type, .. }) if *slot != ROW_ID_SLOT => {
                *function == Count || matches!(function, Min | Max) && !has_variable_width(column_type)
            }
            Some(_) => false,
        };
        self.keys.is_empty() && self.unnest.is_none() && self.aggregates.iter().all(is_given)
    }

    /// Returns whether an aggregate takes the row with the greatest value of a column, which is usually a recent row.
    pub fn prefers_later_rows(&self) -> bool {
        let create_filter =
            |(function, argument): &(_, Option<Node>)| FirstRowFilter::new(*function, argument.as_ref()?);
        self.aggregates.iter().filter_map(create_filter).any(|filter| filter.is_descending())
    }

    pub fn list_key_types(&self) -> Vec<ColumnType> {
        self.keys.iter().map(|key| key.column_type.clone()).collect()
    }

    /// Returns each aggregate's function and the type of its argument.
    fn list_input_types(&self) -> Vec<(AggregateFunction, ColumnType)> {
        let get_type = |argument: &Option<Node>| {
            argument.as_ref().map_or(ColumnType::Int64, |node| node.column_type.clone())
        };
        self.aggregates.iter().map(|(function, argument)| (*function, get_type(argument))).collect()
    }

    /// Returns the type of each aggregate in a page and in the result.
    pub fn list_value_types(&self) -> Result<(Vec<ColumnType>, Vec<ColumnType>)> {
        let get_types = |(function, input_type): (AggregateFunction, ColumnType)| {
            let accumulator = Accumulator::new(function, &input_type)?;
            let is_list = function == AggregateFunction::CountDistinct;
            let state_type = if is_list { ColumnType::Binary } else { accumulator.get_state_type() };
            Ok((state_type, accumulator.get_result_type().clone()))
        };
        self.list_input_types().into_iter().map(get_types).collect()
    }
}

/// Returns the slot of a key or a distinct value that is interned chunk by chunk, through the chunk's dictionary if it has one.
fn get_dictionary_slot(key: &Node) -> Option<Slot> {
    let Operation::Column(slot) = key.operation else { return None };
    has_variable_width(&key.column_type).then_some(slot)
}

/// Adds the selected rows of `zone` to the key of `table` at `position`, if there is a `slot` of strings.
fn add_chunk(
    table: &mut GroupTable,
    position: usize,
    slot: Option<Slot>,
    columns: &BlockColumns,
    zone: &Zone,
) -> Result<()> {
    let Some(slot) = slot else { return Ok(()) };
    if let Some(dictionary) = columns.decode_dictionary(slot, zone)? {
        table.add_key_codes(position, dictionary);
    } else {
        let mut values = ColumnBuilder::new(columns.get_column_type(slot));
        columns.append_values(slot, zone, &mut values)?;
        table.add_key_values(position, &values.take_array());
    }
    Ok(())
}

enum PartialState {
    Accumulator(Accumulator, Option<FirstRowFilter>),
    Distinct(DistinctValues),
}

impl PartialState {
    fn get_memory_size(&self) -> usize {
        match self {
            Self::Accumulator(accumulator, _) => accumulator.get_memory_size(),
            Self::Distinct(values) => values.get_memory_size(),
        }
    }
}

/// Every key and aggregate may copy the strings of a batch, so a page's size is checked after each of them.
fn check_page_size(byte_count: usize, work_limit: u64) -> Result<()> {
    WorkBudget::new(work_limit).charge_work(byte_count as u64 * STATE_BYTE_WORK)
}

/// The groups and states of one page.
pub(crate) struct Aggregator {
    groups: GroupTable,
    /// One element per key.
    memoized_keys: Vec<Option<MemoizedKey>>,
    lookup_keys: Vec<LookupKey>,
    states: Vec<PartialState>,
    /// Rows are aggregated in batches, which amortizes the cost per call and per group.
    pending_rows: RowBuilder,
    /// The states that have a [`FirstRowFilter`] lack these rows.
    deferred_rows: DeferredRows,
    /// That of the plan, unless the page may be larger than that allows.
    page_work_limit: u64,
}

impl Aggregator {
    pub fn new(aggregation: &Aggregation, columns: &[Column]) -> Result<Self> {
        let groups = GroupTable::new(&aggregation.list_key_types());
        let pending_rows =
            RowBuilder::for_expressions(&aggregation.decoded_slots, columns, &aggregation.slot_uses);
        let create_state =
            |((function, input_type), (_, argument)): ((_, ColumnType), &(_, Option<Node>))| {
                Ok(match function {
                    AggregateFunction::CountDistinct => {
                        PartialState::Distinct(DistinctValues::new(&input_type, !aggregation.keys.is_empty()))
                    }
                    _ => PartialState::Accumulator(
                        Accumulator::new(function, &input_type)?,
                        argument.as_ref().and_then(|argument| FirstRowFilter::new(function, argument)),
                    ),
                })
            };
        let states = aggregation
            .list_input_types()
            .into_iter()
            .zip(&aggregation.aggregates)
            .map(create_state)
            .collect::<Result<_>>()?;
        let memoized_keys = aggregation
            .keys
            .iter()
            .map(|key| MemoizedKey::new(key, columns).filter(|_| aggregation.unnest.is_none()))
            .collect();
        Ok(Self {
            groups,
            memoized_keys,
            lookup_keys: aggregation.keys.iter().map(|_| LookupKey::default()).collect(),
            states,
            pending_rows,
            deferred_rows: DeferredRows::default(),
            page_work_limit: aggregation.work_limit,
        })
    }

    pub fn get_group_count(&self) -> usize {
        self.groups.get_group_count()
    }

    pub fn get_memory_size(&self) -> usize {
        self.groups.get_memory_size() + self.states.iter().map(PartialState::get_memory_size).sum::<usize>()
    }

    /// Adds the selected rows of `zones[0]`. The other zones are expected to follow.
    pub fn add_zone(
        &mut self,
        aggregation: &Aggregation,
        columns: &BlockColumns,
        zones: &[Zone],
        options: &PageOptions,
    ) -> Result<()> {
        let size_limit = options.max_bytes.saturating_mul(2 * STATE_BYTE_WORK);
        self.page_work_limit = aggregation.work_limit.max(size_limit);
        for (position, key) in aggregation.keys.iter().enumerate() {
            add_chunk(&mut self.groups, position, aggregation.find_chunk_slot(key), columns, &zones[0])?;
            check_page_size(self.groups.get_memory_size(), self.page_work_limit)?;
        }
        let mut byte_count = self.groups.get_memory_size();
        for key in self.memoized_keys.iter_mut().flatten() {
            add_chunk(&mut key.inputs, 0, Some(key.slot), columns, &zones[0])?;
            byte_count += key.inputs.get_memory_size();
            check_page_size(byte_count, self.page_work_limit)?;
        }
        for (state, (_, argument)) in self.states.iter_mut().zip(&aggregation.aggregates) {
            if let (PartialState::Distinct(distinct), Some(argument)) = (state, argument) {
                add_chunk(&mut distinct.pairs, 0, aggregation.find_chunk_slot(argument), columns, &zones[0])?;
                byte_count += distinct.get_memory_size();
                check_page_size(byte_count, self.page_work_limit)?;
            }
        }
        self.pending_rows.append_zone(columns, zones)?;
        let group_count_bound = (self.get_group_count() + self.pending_rows.get_row_count()) as u64;
        if self.pending_rows.has_full_batch()
            || group_count_bound >= options.max_group_count
            || self.memoized_keys.iter().flatten().any(MemoizedKey::is_full)
        {
            self.aggregate_pending_rows(aggregation)
        } else {
            Ok(())
        }
    }

    /// Adds the rows that `statistics` describe. See [`Aggregation::is_given_by_statistics`].
    pub fn add_statistics(
        &mut self,
        aggregation: &Aggregation,
        columns: &[Column],
        statistics: &Statistics,
    ) -> Result<()> {
        for (state, (function, argument)) in self.states.iter_mut().zip(&aggregation.aggregates) {
            let PartialState::Accumulator(accumulator, _) = state else { continue };
            let mut count = statistics.row_count;
            let mut bound = None;
            if let Some(Node { operation: Operation::Column(slot), .. }) = argument {
                let Some(column) = statistics.get_column(columns[*slot].id) else { continue };
                count -= column.null_count;
                bound = if *function == AggregateFunction::Min { &column.min } else { &column.max }.clone();
            }
            let states = match function {
                AggregateFunction::Count => Arc::new(Int64Array::from(vec![count as i64])),
                _ => build_array(accumulator.get_result_type(), [bound.as_ref()])?,
            };
            accumulator.merge(&states, Some(&[0]), 1)?;
        }
        Ok(())
    }

    /// Adds the groups of another page. The aggregation counts no distinct values.
    pub fn merge_columns(&mut self, aggregation: &Aggregation, columns: &[ArrayRef]) -> Result<()> {
        self.aggregate_pending_rows(aggregation)?;
        let (keys, states) = columns.split_at(aggregation.keys.len());
        let group_indices = self.groups.add_rows(keys)?;
        let group_count = self.groups.get_group_count();
        for (state, other_states) in self.states.iter_mut().zip(states) {
            let PartialState::Accumulator(accumulator, _) = state else {
                return Err(Error::internal("a page cannot merge distinct values"));
            };
            accumulator.merge(other_states, group_indices.as_deref(), group_count)?;
        }
        Ok(())
    }

    fn aggregate_pending_rows(&mut self, aggregation: &Aggregation) -> Result<()> {
        if self.pending_rows.get_row_count() == 0 {
            return Ok(());
        }
        let rows = self.pending_rows.take_rows()?;
        match &aggregation.unnest {
            Some((unnest, slots)) => unnest.expand_rows(&rows, slots, aggregation.work_limit, |rows| {
                self.aggregate_rows(aggregation, rows)
            }),
            None => self.aggregate_rows(aggregation, rows),
        }
    }

    fn aggregate_rows(&mut self, aggregation: &Aggregation, rows: DecodedRows) -> Result<()> {
        let evaluator = Evaluator::new(&rows, aggregation.work_limit);
        for (position, key) in aggregation.keys.iter().enumerate() {
            if let Some(memoized) = &mut self.memoized_keys[position] {
                memoized.add_keys(key, &rows, aggregation.work_limit, &mut self.groups, position)?;
            } else if let Operation::Lookup { table, .. } = &key.operation
                && let Some(interner) = self.groups.get_interner(position)
            {
                let indices = evaluator.probe_lookup(key, None)?;
                self.lookup_keys[position].add_keys(
                    table,
                    indices.values(),
                    interner,
                    aggregation.work_limit,
                )?;
            } else if aggregation.find_chunk_slot(key).is_none() {
                let values = evaluator.evaluate_codes(key)?;
                match convert_codes(&values) {
                    Some(chunk) => self.groups.add_key_codes(position, chunk),
                    None => self.groups.add_key_values(position, &evaluator.expand_codes(&values)?),
                }
            }
            check_page_size(self.groups.get_memory_size(), self.page_work_limit)?;
        }
        let earlier_group_count = self.groups.get_group_count();
        let group_indices = self.groups.assign_groups(rows.row_count)?;
        let group_count = self.groups.get_group_count();
        let is_deferred =
            self.states.iter().any(|state| matches!(state, PartialState::Accumulator(_, Some(_))))
                && DeferredRows::is_worthwhile(rows.row_count, earlier_group_count, group_count);
        let mut byte_count = self.groups.get_memory_size();
        for (state, (_, argument)) in self.states.iter_mut().zip(&aggregation.aggregates) {
            let evaluate_argument = || match argument {
                Some(argument) => evaluator.evaluate_rows(argument, None),
                // A `NullArray` has no validity bitmap, so `count` counts each of its rows.
                None => Ok(Arc::new(NullArray::new(rows.row_count)) as ArrayRef),
            };
            match state {
                PartialState::Accumulator(accumulator, Some(filter)) if let Some(argument) = argument => {
                    let indices = group_indices.as_deref();
                    let work_limit = aggregation.work_limit;
                    if is_deferred {
                        filter.update_least_keys(argument, &rows, indices, group_count, work_limit)?;
                    } else {
                        filter.add_candidates(
                            argument,
                            &rows,
                            indices,
                            group_count,
                            work_limit,
                            accumulator,
                        )?;
                    }
                }
                PartialState::Accumulator(accumulator, _) => {
                    accumulator.update(&evaluate_argument()?, group_indices.as_deref(), group_count)?
                }
                PartialState::Distinct(distinct) => {
                    let is_decoded =
                        argument.as_ref().and_then(|it| aggregation.find_chunk_slot(it)).is_none();
                    let values = is_decoded.then(evaluate_argument).transpose()?;
                    distinct.add_rows(values.as_ref(), group_indices.as_deref(), rows.row_count)?;
                }
            }
            byte_count += state.get_memory_size();
            check_page_size(byte_count, self.page_work_limit)?;
        }
        if let Some(indices) = group_indices.filter(|_| is_deferred) {
            self.deferred_rows.add_batch(rows, indices);
        }
        if self.deferred_rows.is_full(group_count) {
            self.aggregate_deferred_rows(aggregation)
        } else {
            Ok(())
        }
    }

    fn aggregate_deferred_rows(&mut self, aggregation: &Aggregation) -> Result<()> {
        let batches = std::mem::take(&mut self.deferred_rows).batches;
        let group_count = self.groups.get_group_count();
        let mut byte_count = 0;
        for (state, (_, argument)) in self.states.iter_mut().zip(&aggregation.aggregates) {
            if let (PartialState::Accumulator(accumulator, Some(filter)), Some(argument)) = (state, argument)
            {
                for (rows, indices) in &batches {
                    let work_limit = aggregation.work_limit;
                    filter.add_candidates(
                        argument,
                        rows,
                        Some(indices),
                        group_count,
                        work_limit,
                        accumulator,
                    )?;
                }
                byte_count += accumulator.get_memory_size();
                check_page_size(byte_count, self.page_work_limit)?;
            }
        }
        Ok(())
    }

    /// Returns the keys, then the states.
    pub fn into_columns(mut self, aggregation: &Aggregation) -> Result<Vec<ArrayRef>> {
        self.aggregate_pending_rows(aggregation)?;
        self.aggregate_deferred_rows(aggregation)?;
        let group_count = self.groups.get_group_count();
        let budget = WorkBudget::new(self.page_work_limit);
        let mut columns = self.groups.into_key_arrays(&budget)?;
        for state in self.states {
            columns.push(match state {
                PartialState::Accumulator(mut accumulator, _) => accumulator.take_states(group_count)?,
                PartialState::Distinct(values) => values.into_lists(group_count, &budget)?,
            });
        }
        Ok(columns)
    }
}
