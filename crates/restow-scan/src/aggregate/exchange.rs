//! Divides the merge of a scan's partial groups between processes. See journal/exchanges.md.
//!
//! A page becomes several streams of rows, each of which can be partitioned by its keys. Stream 0 has the groups' states.
//! Each `count(DISTINCT x)` has a stream of the pairs of a group and a value, so that even one group is divided.
//! Otherwise stream 1 has the rows that were not grouped.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use arrow::array::{ArrayRef, Int64Array, RecordBatch};
use arrow::datatypes::{Field, Schema, SchemaRef};
use restow_types::{ColumnType, Error, Result};

use super::Accumulator;
use super::merge::{GroupSchema, MergeTable};
use super::ungrouped::UngroupedRows;
use crate::order::sort_columns;
use crate::output::{OutputKind, concatenate_pieces};
use crate::{CompiledScan, GroupLimit, ScanPlan};

/// The rows of one stream.
#[derive(Clone)]
pub struct StreamSchema {
    pub schema: SchemaRef,
    /// Rows that are equal in this many leading columns must reach the same [`PartitionMerger`].
    pub key_count: usize,
}

pub struct PartialGroups {
    groups: GroupSchema,
    distinct_pairs: Vec<(usize, GroupSchema)>,
    ungrouped_rows: Option<UngroupedRows>,
    streams: Vec<StreamSchema>,
    limit: Option<GroupLimit>,
    result_schema: SchemaRef,
    /// For each stream, the groups of the latest merger. The next one reserves as many, which spares it growing in steps.
    latest_group_counts: Vec<AtomicUsize>,
}

/// Merges the rows of some partitions of every stream.
pub struct PartitionMerger<'a> {
    plan: &'a PartialGroups,
    /// Indexed by stream. Ungrouped rows go to the first.
    tables: Vec<MergeTable>,
}

fn create_stream_schema(keys: &[ColumnType], states: &[ColumnType]) -> StreamSchema {
    let types = keys.iter().chain(states).enumerate();
    let fields =
        types.map(|(index, column_type)| Field::new(index.to_string(), column_type.to_arrow(), true));
    StreamSchema { schema: Arc::new(Schema::new(Vec::from_iter(fields))), key_count: keys.len() }
}

impl PartialGroups {
    /// Returns `None` unless `scan` aggregates.
    pub fn new(scan: &CompiledScan) -> Result<Option<Self>> {
        let OutputKind::Aggregates(aggregation) = &scan.output.kind else { return Ok(None) };
        let (groups, distinct_pairs) = GroupSchema::for_aggregation(aggregation);
        let accumulators = groups.create_table()?.accumulators;
        let state_types = Vec::from_iter(accumulators.iter().map(Accumulator::get_state_type));
        let pair_streams =
            distinct_pairs.iter().map(|(_, pairs)| create_stream_schema(&pairs.key_types, &[]));
        let streams = [create_stream_schema(&groups.key_types, &state_types)].into_iter().chain(pair_streams);
        let ungrouped_rows = UngroupedRows::new(scan, aggregation);
        let row_stream = (ungrouped_rows.as_ref().filter(|_| distinct_pairs.is_empty()))
            .map(|rows| create_stream_schema(&groups.key_types, &rows.list_argument_types()));
        Ok(Some(Self {
            streams: streams.chain(row_stream).collect(),
            ungrouped_rows,
            latest_group_counts: (0..=distinct_pairs.len()).map(|_| AtomicUsize::new(0)).collect(),
            groups,
            distinct_pairs,
            limit: aggregation.limit.clone(),
            result_schema: scan.get_result_schema().clone(),
        }))
    }

    pub fn get_streams(&self) -> &[StreamSchema] {
        &self.streams
    }

    pub fn has_distinct_values(&self) -> bool {
        !self.distinct_pairs.is_empty()
    }

    /// Returns a scan of the rows that `plan` groups, if they can be exchanged in place of the groups of any page but the first.
    /// `plan` is that of the grouping, and each scan accepts the other's cursors.
    pub fn compile_row_scan(&self, plan: ScanPlan) -> Option<CompiledScan> {
        self.ungrouped_rows.as_ref()?.compile_row_scan(plan)
    }

    /// Like [`Self::split_page`], for a batch of the scan of [`Self::compile_row_scan`].
    pub fn split_rows(&self, batch: &RecordBatch) -> Result<Vec<(usize, RecordBatch)>> {
        let rows = self.ungrouped_rows.as_ref().ok_or_else(|| Error::internal("the rows must be grouped"))?;
        self.create_batches(1, rows.split_rows(batch)?)
    }

    fn create_batches(
        &self,
        first_index: usize,
        streams: Vec<Vec<ArrayRef>>,
    ) -> Result<Vec<(usize, RecordBatch)>> {
        let create_batch = |(index, columns): (usize, _)| {
            Ok((index, RecordBatch::try_new(self.streams[index].schema.clone(), columns)?))
        };
        (first_index..).zip(streams).map(create_batch).collect()
    }

    /// Returns the rows of some streams, with their indices.
    pub fn split_page(&self, page: &RecordBatch) -> Result<Vec<(usize, RecordBatch)>> {
        let key_count = self.groups.key_types.len();
        let mut streams = vec![page.columns().to_vec()];
        for (index, pairs) in &self.distinct_pairs {
            let counts = Arc::new(Int64Array::new_null(page.num_rows()));
            let lists = std::mem::replace(&mut streams[0][key_count + index], counts);
            streams.push(pairs.expand_page([&page.columns()[..key_count], &[lists]].concat())?);
        }
        self.create_batches(0, streams)
    }

    pub fn create_merger(&self) -> Result<PartitionMerger<'_>> {
        let schemas = [&self.groups].into_iter().chain(self.distinct_pairs.iter().map(|(_, pairs)| pairs));
        let create_table = |(schema, group_count): (&GroupSchema, &AtomicUsize)| {
            schema.create_reserved_table(group_count.load(Ordering::Relaxed))
        };
        let tables = schemas.zip(&self.latest_group_counts).map(create_table).collect::<Result<_>>()?;
        Ok(PartitionMerger { plan: self, tables })
    }

    pub fn has_limit(&self) -> bool {
        self.limit.is_some()
    }

    /// Returns the first groups of `results` under the scan's limit. `results` is not empty.
    pub fn limit_results(&self, results: &[RecordBatch]) -> Result<RecordBatch> {
        let mut columns = concatenate_pieces(results.iter().map(|batch| batch.columns().to_vec()).collect())?;
        if let Some(GroupLimit { sort_fields, row_count }) = &self.limit {
            columns = sort_columns(&columns, sort_fields, *row_count as usize)?;
        }
        Ok(RecordBatch::try_new(self.result_schema.clone(), columns)?)
    }
}

impl PartitionMerger<'_> {
    pub fn add_rows(&mut self, stream_index: usize, rows: &RecordBatch) -> Result<()> {
        if let (1, [table], Some(ungrouped_rows)) =
            (stream_index, &mut self.tables[..], &self.plan.ungrouped_rows)
        {
            return ungrouped_rows.aggregate_rows(rows, table);
        }
        let table = self.tables.get_mut(stream_index);
        let table =
            table.ok_or_else(|| Error::internal(format!("the groups have no stream {stream_index}")))?;
        table.merge_states(rows.columns())
    }

    pub fn get_memory_size(&self) -> usize {
        self.tables.iter().map(MergeTable::get_memory_size).sum()
    }

    fn count_pairs(mut self) -> Result<MergeTable> {
        for (table, group_count) in self.tables.iter().zip(&self.plan.latest_group_counts) {
            group_count.store(table.groups.get_group_count(), Ordering::Relaxed);
        }
        let mut groups = self.tables.remove(0);
        for (pairs, (index, _)) in self.tables.into_iter().zip(&self.plan.distinct_pairs) {
            groups.merge_states(&self.plan.groups.count_pairs(pairs, *index)?)?;
        }
        Ok(groups)
    }

    /// Returns rows of stream 0, in which the distinct values have been counted.
    pub fn into_states(self) -> Result<RecordBatch> {
        let schema = self.plan.streams[0].schema.clone();
        Ok(RecordBatch::try_new(schema, self.count_pairs()?.into_columns(Accumulator::take_states)?)?)
    }

    /// Returns finished groups. Every row of those groups must have been added.
    pub fn into_results(self) -> Result<RecordBatch> {
        let plan = self.plan;
        let columns = self.count_pairs()?.into_columns(Accumulator::take_results)?;
        plan.limit_results(&[RecordBatch::try_new(plan.result_schema.clone(), columns)?])
    }
}
