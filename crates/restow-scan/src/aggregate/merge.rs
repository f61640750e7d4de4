//! Merges the partial groups of every page of a scan, on the client.
//!
//! Few groups are merged as their pages arrive. Many are held back, partitioned by hash, and merged on all cores in
//! tables that fit the CPU's caches. Past a memory limit, the partitions are merged early, and spilled if that does not
//! halve them. See journal/aggregate-pushdown.md.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BinaryArray, Int64Array, NullArray, new_null_array};
use restow_scheduler::get_core_count;
use restow_types::{ColumnType, Result};

use super::dense_set::DenseSet;
use super::distinct::{expand_lists, find_dense_set};
use super::groups::GroupTable;
use super::partitions::{
    Columns, PARTITION_COUNT, Partition, convert_spill_error, map_in_parallel, measure_columns,
    split_by_partition,
};
use super::{Accumulator, Aggregation};
use crate::order::sort_columns;
use crate::{AggregateFunction, GroupLimit, SpillBudget, SpillFile, WorkBudget};

/// The partial groups that one scan holds in memory.
pub(crate) const MAX_BUFFERED_BYTES: usize = 1 << 30;
/// Within both limits, merging a page takes a small part of the time that a node took to scan it.
const MAX_IMMEDIATE_PAGE_BYTES: usize = 256 << 10;
const MAX_IMMEDIATE_GROUP_COUNT: usize = 1 << 15;
/// Merging this much takes several times as long as starting a thread.
const MIN_BYTES_PER_THREAD: usize = 256 << 10;
/// Bounds the space that a partition reserves for rows that may all belong to a few groups.
const MAX_RESERVED_GROUP_COUNT: usize = 1 << 18;

pub(crate) struct AggregateMerger {
    groups: GroupMerger,
    /// For each `count(DISTINCT x)`, its index among the aggregates, and the pairs of a group and a value.
    distinct_pairs: Vec<(usize, GroupMerger)>,
    limit: Option<GroupLimit>,
    max_buffered_bytes: usize,
}

#[derive(Clone)]
pub(super) struct GroupSchema {
    pub key_types: Vec<ColumnType>,
    /// Each function with its input type.
    aggregates: Vec<(AggregateFunction, ColumnType)>,
    /// Whether a page has lists of values in place of the last key.
    has_lists: bool,
}

pub(super) struct MergeTable {
    pub groups: GroupTable,
    pub accumulators: Vec<Accumulator>,
}

struct GroupMerger {
    schema: GroupSchema,
    /// `None` once it has been moved to `partitions`, or finished.
    table: Option<MergeTable>,
    pages: Vec<Columns>,
    /// Empty until a page has been partitioned.
    partitions: Vec<Partition>,
    /// The size of `pages` and `partitions` in memory.
    byte_count: usize,
    spill_file: Option<SpillFile>,
    spill_budget: Arc<SpillBudget>,
    /// For lists without groups, it takes every page until the values prove sparse.
    dense_set: Option<DenseSet>,
}

impl AggregateMerger {
    pub fn new(
        aggregation: &Aggregation,
        max_buffered_bytes: usize,
        spill_budget: &Arc<SpillBudget>,
    ) -> Result<Self> {
        let (groups, pairs) = GroupSchema::for_aggregation(aggregation);
        let create_merger = |(index, schema)| Ok((index, GroupMerger::new(schema, spill_budget)?));
        let distinct_pairs = pairs.into_iter().map(create_merger).collect::<Result<_>>()?;
        let groups = GroupMerger::new(groups, spill_budget)?;
        Ok(Self { groups, distinct_pairs, limit: aggregation.limit.clone(), max_buffered_bytes })
    }

    pub fn add_page(&mut self, mut columns: Columns) -> Result<()> {
        let key_count = self.groups.schema.key_types.len();
        let max_bytes = self.max_buffered_bytes / (1 + self.distinct_pairs.len());
        for (index, pairs) in &mut self.distinct_pairs {
            let counts = Arc::new(Int64Array::new_null(columns[0].len()));
            let lists = std::mem::replace(&mut columns[key_count + *index], counts);
            pairs.add_page(columns[..key_count].iter().cloned().chain([lists]).collect(), max_bytes)?;
        }
        self.groups.add_page(columns, max_bytes)
    }

    pub fn has_deferred_work(&self) -> bool {
        let mergers = self.distinct_pairs.iter().map(|(_, pairs)| pairs);
        mergers.chain([&self.groups]).any(|merger| !merger.pages.is_empty() || !merger.partitions.is_empty())
    }

    /// Returns the next groups of the result, or `None` after the last. No page may be added afterwards.
    pub fn take_results(&mut self) -> Result<Option<Vec<Columns>>> {
        for (index, mut pairs) in std::mem::take(&mut self.distinct_pairs) {
            let schema = self.groups.schema.clone();
            if let Some(set) = pairs.dense_set {
                let page = schema.create_count_page(&[], set.count_keys(), index)?;
                self.groups.add_page(page, self.max_buffered_bytes)?;
                continue;
            }
            while let Some(pages) = pairs.finish_tables(|table| schema.count_pairs(table, index))? {
                pages.into_iter().try_for_each(|page| self.groups.add_page(page, self.max_buffered_bytes))?;
            }
        }
        let Some(GroupLimit { sort_fields, row_count }) = &self.limit else {
            return self.groups.finish_tables(|table| table.into_columns(Accumulator::take_results));
        };
        let limit_groups = |columns: Columns| sort_columns(&columns, sort_fields, *row_count as usize);
        let mut candidates = Vec::new();
        while let Some(pieces) =
            self.groups.finish_tables(|table| limit_groups(table.into_columns(Accumulator::take_results)?))?
        {
            candidates.extend(pieces);
            if candidates.len() > 1 {
                candidates = vec![limit_groups(crate::output::concatenate_pieces(candidates)?)?];
            }
        }
        Ok((!candidates.is_empty()).then_some(candidates))
    }
}

impl GroupSchema {
    /// Returns the schema of the groups and, with its index among the aggregates, that of each `count(DISTINCT x)`.
    pub fn for_aggregation(aggregation: &Aggregation) -> (Self, Vec<(usize, Self)>) {
        let key_types = aggregation.list_key_types();
        let aggregates = aggregation.list_input_types();
        let mut distinct_pairs = Vec::new();
        for (index, (function, input_type)) in aggregates.iter().enumerate() {
            if *function == AggregateFunction::CountDistinct {
                let key_types = key_types.iter().chain([input_type]).cloned().collect();
                distinct_pairs.push((index, Self { key_types, aggregates: Vec::new(), has_lists: true }));
            }
        }
        (Self { key_types, aggregates, has_lists: false }, distinct_pairs)
    }

    pub fn create_table(&self) -> Result<MergeTable> {
        let accumulators =
            self.aggregates.iter().map(|(function, input_type)| Accumulator::new(*function, input_type));
        Ok(MergeTable {
            groups: GroupTable::new(&self.key_types),
            accumulators: accumulators.collect::<Result<_>>()?,
        })
    }

    pub fn create_reserved_table(&self, group_count: usize) -> Result<MergeTable> {
        let mut table = self.create_table()?;
        let group_count = group_count.min(MAX_RESERVED_GROUP_COUNT);
        table.groups.reserve_groups(group_count);
        table.accumulators.iter_mut().for_each(|accumulator| accumulator.reserve_capacity(group_count));
        Ok(table)
    }

    pub fn expand_page(&self, page: Columns) -> Result<Columns> {
        match (page.split_last(), self.key_types.last()) {
            (Some((lists, keys)), Some(value_type)) if self.has_lists => {
                expand_lists(keys, lists, value_type)
            }
            _ => Ok(page),
        }
    }

    pub fn count_pairs(&self, pairs: MergeTable, aggregate_index: usize) -> Result<Columns> {
        let pair_count = pairs.groups.get_group_count();
        let mut keys = Vec::new();
        if !self.key_types.is_empty() {
            keys = pairs.groups.into_key_arrays(&WorkBudget::unlimited())?;
        }
        self.create_count_page(&keys[..self.key_types.len()], pair_count, aggregate_index)
    }

    /// Returns a page in which the aggregate at `aggregate_index` counts the rows of `keys`, and the other states are empty.
    fn create_count_page(
        &self,
        keys: &[ArrayRef],
        pair_count: usize,
        aggregate_index: usize,
    ) -> Result<Columns> {
        let MergeTable { mut groups, accumulators } = self.create_table()?;
        let group_indices = groups.add_rows(keys)?;
        let group_count = groups.get_group_count();
        let mut page = groups.into_key_arrays(&WorkBudget::unlimited())?;
        for (index, mut accumulator) in accumulators.into_iter().enumerate() {
            page.push(if index == aggregate_index {
                let rows: ArrayRef = Arc::new(NullArray::new(pair_count));
                accumulator.update(&rows, group_indices.as_deref(), group_count)?;
                accumulator.take_states(group_count)?
            } else {
                new_null_array(&accumulator.get_state_type().to_arrow(), group_count)
            });
        }
        Ok(page)
    }

    fn merge_pieces(&self, pieces: Vec<Columns>) -> Result<MergeTable> {
        let mut table = self.create_reserved_table(pieces.iter().map(|columns| columns[0].len()).sum())?;
        pieces.into_iter().try_for_each(|columns| table.merge_states(&columns))?;
        Ok(table)
    }
}

impl MergeTable {
    pub fn get_memory_size(&self) -> usize {
        self.groups.get_memory_size()
            + self.accumulators.iter().map(Accumulator::get_memory_size).sum::<usize>()
    }

    pub fn merge_states(&mut self, columns: &[ArrayRef]) -> Result<()> {
        let (keys, states) = columns.split_at(columns.len() - self.accumulators.len());
        let group_indices = self.groups.add_rows(keys)?;
        let group_count = self.groups.get_group_count();
        for (accumulator, states) in self.accumulators.iter_mut().zip(states) {
            accumulator.merge(states, group_indices.as_deref(), group_count)?;
        }
        Ok(())
    }

    /// Returns the keys, then what `take` returns for each aggregate: its states or its results.
    pub fn into_columns(mut self, take: fn(&mut Accumulator, usize) -> Result<ArrayRef>) -> Result<Columns> {
        let group_count = self.groups.get_group_count();
        let mut columns = self.groups.into_key_arrays(&WorkBudget::unlimited())?;
        for accumulator in &mut self.accumulators {
            columns.push(take(accumulator, group_count)?);
        }
        Ok(columns)
    }
}

impl GroupMerger {
    fn new(schema: GroupSchema, spill_budget: &Arc<SpillBudget>) -> Result<Self> {
        let table = Some(schema.create_table()?);
        let dense_set = match &schema.key_types[..] {
            [value_type] if schema.has_lists => DenseSet::for_type(value_type),
            _ => None,
        };
        Ok(Self {
            schema,
            table,
            pages: Vec::new(),
            partitions: Vec::new(),
            byte_count: 0,
            spill_file: None,
            spill_budget: spill_budget.clone(),
            dense_set,
        })
    }

    fn add_page(&mut self, page: Columns, max_bytes: usize) -> Result<()> {
        if let Some(set) = &mut self.dense_set {
            let value_type = &self.schema.key_types[0];
            let is_added = match find_dense_set(&[], &page[0], value_type)? {
                Some(other) => set.add_set(&other),
                None => set.add_values(&expand_lists(&[], &page[0], value_type)?[0])?,
            };
            if is_added {
                return Ok(());
            }
            if let Some(set) = self.dense_set.take().filter(|set| set.count_keys() > 0) {
                self.add_page(vec![Arc::new(BinaryArray::from_iter_values([set.serialize()]))], max_bytes)?;
            }
        }
        let page_bytes = measure_columns(&page);
        if let Some(table) = &mut self.table
            && (self.schema.key_types.is_empty()
                || page_bytes <= MAX_IMMEDIATE_PAGE_BYTES.min(max_bytes)
                    && table.groups.get_group_count() <= MAX_IMMEDIATE_GROUP_COUNT
                    && table.groups.get_memory_size() <= max_bytes)
        {
            return table.merge_states(&self.schema.expand_page(page)?);
        }
        self.pages.push(page);
        self.byte_count += page_bytes;
        if self.byte_count > max_bytes { self.reduce_memory(max_bytes) } else { Ok(()) }
    }

    fn get_thread_count(&self) -> usize {
        let max_count =
            if self.spill_file.is_some() { usize::MAX } else { self.byte_count / MIN_BYTES_PER_THREAD };
        get_core_count().min(max_count.max(1))
    }

    fn partition_pages(&mut self) -> Result<()> {
        self.partitions.resize_with(PARTITION_COUNT, Partition::default);
        let pages = std::mem::take(&mut self.pages);
        let schema = &self.schema;
        let key_count = schema.key_types.len();
        let split_page = |page| split_by_partition(&schema.expand_page(page)?, key_count);
        let mut split_pages = map_in_parallel(pages, self.get_thread_count(), split_page)?;
        if let Some(table) = self.table.take() {
            split_pages.push(split_by_partition(&table.into_columns(Accumulator::take_states)?, key_count)?);
        }
        for pieces in split_pages {
            let pieces = self.partitions.iter_mut().zip(pieces).filter(|(_, columns)| !columns[0].is_empty());
            pieces.for_each(|(partition, columns)| partition.pieces.push(columns));
        }
        Ok(())
    }

    fn reduce_memory(&mut self, max_bytes: usize) -> Result<()> {
        self.partition_pages()?;
        let thread_count = self.get_thread_count();
        let merge_partition = |partition: &mut Partition| {
            let table = self.schema.merge_pieces(std::mem::take(&mut partition.pieces))?;
            partition.pieces.push(table.into_columns(Accumulator::take_states)?);
            Ok(measure_columns(&partition.pieces[0]))
        };
        let sizes = map_in_parallel(self.partitions.iter_mut().collect(), thread_count, merge_partition)?;
        self.byte_count = sizes.into_iter().sum();
        if self.byte_count > max_bytes / 2 {
            let file = match &mut self.spill_file {
                Some(file) => file,
                absent => {
                    absent.insert(SpillFile::create(self.spill_budget.clone()).map_err(convert_spill_error)?)
                }
            };
            self.partitions.iter_mut().try_for_each(|partition| partition.spill_pieces(file))?;
            self.byte_count = 0;
        }
        Ok(())
    }

    /// Merges some of the remaining groups completely, and returns `finish` of each table of them. Returns `None` if no
    /// group remains.
    fn finish_tables(
        &mut self,
        finish: impl Fn(MergeTable) -> Result<Columns> + Sync,
    ) -> Result<Option<Vec<Columns>>> {
        if !self.pages.is_empty() {
            self.partition_pages()?;
        }
        if self.partitions.is_empty() {
            return self.table.take().map(|table| Ok(vec![finish(table)?])).transpose();
        }
        let thread_count = self.get_thread_count();
        // The results of a spilled merge may not fit in memory together.
        let partition_count = if self.spill_file.is_some() { thread_count.min(8) } else { PARTITION_COUNT };
        let partitions = self.partitions.split_off(self.partitions.len().saturating_sub(partition_count));
        let finish_partition = |mut partition: Partition| {
            let mut table = self.schema.merge_pieces(std::mem::take(&mut partition.pieces))?;
            for columns in self.spill_file.iter().flat_map(|file| partition.read_spilled_pieces(file)) {
                table.merge_states(&columns?)?;
            }
            finish(table)
        };
        map_in_parallel(partitions, thread_count, finish_partition).map(Some)
    }
}
