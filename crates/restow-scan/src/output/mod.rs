//! Collects output: from zones into a page on a node. [`merger`] turns pages into the result on the client.

mod candidate_filter;
mod merger;
mod plan;
mod row_buffer;
mod top_k;

use std::borrow::Cow;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::SchemaRef;
use candidate_filter::CandidateFilter;
pub use merger::ResultMerger;
pub(crate) use plan::{OutputKind, OutputPlan};
use restow_types::{Column, Error, Result, Statistics};
pub(crate) use row_buffer::concatenate_pieces;
use row_buffer::{RowBuffer, create_batch};
pub(crate) use top_k::TopKPlan;

use crate::aggregate::Aggregator;
use crate::block_columns::BlockColumns;
use crate::predicate::Predicate;
use crate::row_builder::RowBuilder;
use crate::zone::Zone;
use crate::{CompiledScan, PageOptions, TopKBound};

/// The plan's kind determines which fields are used.
pub(crate) struct OutputBuffer {
    plan: Arc<OutputPlan>,
    /// The rows that are not yet in a batch. Each batch has a fixed cost in transport and in the consumer.
    pending_rows: RowBuilder,
    /// The candidates for the top k.
    rows: RowBuffer,
    batches: Vec<RecordBatch>,
    batch_bytes: usize,
    bound: Option<(TopKBound, Predicate)>,
    candidate_filter: Option<CandidateFilter>,
    /// Whether `rows` has been truncated to k rows, which gave a bound.
    has_own_bound: bool,
    /// Whether `rows` is sorted and has at most k rows.
    is_truncated: bool,
    aggregator: Option<Aggregator>,
}

impl OutputBuffer {
    pub fn new(scan: &CompiledScan) -> Result<Self> {
        let plan = &scan.output;
        let aggregator = match &plan.kind {
            OutputKind::Aggregates(aggregation) => Some(Aggregator::new(aggregation, &scan.columns)?),
            OutputKind::Rows | OutputKind::TopK(_) => None,
        };
        Ok(Self {
            plan: plan.clone(),
            pending_rows: RowBuilder::new(&plan.row_slots, &scan.columns),
            rows: Default::default(),
            batches: Default::default(),
            batch_bytes: 0,
            bound: None,
            candidate_filter: match &plan.kind {
                OutputKind::TopK(top_k) => CandidateFilter::new(top_k, &scan.columns),
                OutputKind::Rows | OutputKind::Aggregates(_) => None,
            },
            has_own_bound: false,
            is_truncated: true,
            aggregator,
        })
    }

    /// Has no effect unless the scan is a top-k that prunes.
    pub fn set_bound(&mut self, bound: &TopKBound) -> Result<()> {
        if let Some(top_k) = self.plan.get_prunable_top_k() {
            self.bound = Some((bound.clone(), top_k.create_bound_predicate(bound)?));
        }
        Ok(())
    }

    /// A row that fails this predicate is not among the top k.
    pub fn get_bound_predicate(&self) -> Option<&Predicate> {
        self.bound.as_ref().map(|(_, predicate)| predicate)
    }

    pub fn has_reached_limits(&self, options: &PageOptions) -> bool {
        let (byte_count, group_count) = match &self.aggregator {
            Some(aggregator) => (aggregator.get_memory_size(), aggregator.get_group_count()),
            None => (self.batch_bytes + self.rows.byte_count + self.pending_rows.get_byte_count(), 0),
        };
        byte_count as u64 >= options.max_bytes || group_count as u64 >= options.max_group_count.max(1)
    }

    /// Adds the selected rows of `zones[0]`. The other zones are expected to follow.
    pub fn add_zone(&mut self, columns: &BlockColumns, zones: &[Zone], options: &PageOptions) -> Result<()> {
        match (&self.plan.kind, &mut self.aggregator) {
            (OutputKind::Aggregates(aggregation), Some(aggregator)) => {
                aggregator.add_zone(aggregation, columns, zones, options)
            }
            (OutputKind::TopK(top_k), _) => {
                let mut zone = Cow::Borrowed(&zones[0]);
                if let Some(filter) = &mut self.candidate_filter {
                    filter.retain_candidates(top_k, columns, zone.to_mut())?;
                }
                if zone.get_selected_count() == 0 {
                    return Ok(());
                }
                self.pending_rows.append_zone(columns, std::slice::from_ref(&zone))?;
                self.truncate_if_due()
            }
            _ => {
                self.pending_rows.append_zone(columns, zones)?;
                if self.pending_rows.has_full_batch() { self.finish_batch() } else { Ok(()) }
            }
        }
    }

    /// Adds the rows that `statistics` describe, to an aggregation that they are enough for.
    pub fn add_statistics(&mut self, columns: &[Column], statistics: &Statistics) -> Result<()> {
        match (&self.plan.kind, &mut self.aggregator) {
            (OutputKind::Aggregates(aggregation), Some(aggregator)) => {
                aggregator.add_statistics(aggregation, columns, statistics)
            }
            _ => Err(Error::internal("the output needs more than statistics")),
        }
    }

    /// Adds the groups of [`Self::into_groups`] of another buffer.
    pub fn merge_groups(&mut self, columns: &[ArrayRef]) -> Result<()> {
        match (&self.plan.kind, &mut self.aggregator) {
            (OutputKind::Aggregates(aggregation), Some(aggregator)) => {
                aggregator.merge_columns(aggregation, columns)
            }
            _ => Err(Error::internal("the output has no groups")),
        }
    }

    /// Returns the keys and then the states of an aggregation.
    pub fn into_groups(self) -> Result<Vec<ArrayRef>> {
        match (&self.plan.kind, self.aggregator) {
            (OutputKind::Aggregates(aggregation), Some(aggregator)) => aggregator.into_columns(aggregation),
            _ => Err(Error::internal("the output has no groups")),
        }
    }

    fn finish_batch(&mut self) -> Result<()> {
        let row_count = self.pending_rows.get_row_count();
        if row_count > 0 {
            self.batch_bytes += self.pending_rows.get_byte_count();
            self.batches.push(create_batch(
                &self.plan.page_schema,
                self.pending_rows.take_columns(),
                row_count,
            )?);
        }
        Ok(())
    }

    fn add_candidates(&mut self, columns: Vec<ArrayRef>, row_count: usize) -> Result<()> {
        self.rows.add_piece(columns, row_count);
        self.truncate_if_due()
    }

    /// Call it after adding rows. Truncating only after k new ones keeps the cost per row constant.
    fn truncate_if_due(&mut self) -> Result<()> {
        self.is_truncated = false;
        if let OutputKind::TopK(top_k) = &self.plan.kind
            && self.rows.row_count + self.pending_rows.get_row_count()
                >= top_k.row_count * if self.has_own_bound { 2 } else { 1 }
        {
            self.truncate_to_top_k()?;
        }
        Ok(())
    }

    fn truncate_to_top_k(&mut self) -> Result<()> {
        let OutputKind::TopK(top_k) = &self.plan.kind else { return Ok(()) };
        if let row_count @ 1.. = self.pending_rows.get_row_count() {
            self.rows.add_piece(self.pending_rows.take_columns(), row_count);
        }
        if std::mem::replace(&mut self.is_truncated, true) || self.rows.row_count == 0 {
            return Ok(());
        }
        let (pieces, bound) = top_k.select_rows(&mut self.rows)?;
        for columns in pieces {
            let row_count = columns[0].len();
            self.rows.add_piece(columns, row_count);
        }
        self.has_own_bound = bound.is_some();
        if let Some((filter, bound)) = self.candidate_filter.as_mut().zip(bound.as_ref()) {
            filter.set_bound(top_k, bound)?;
        }
        bound.map_or(Ok(()), |bound| self.set_bound(&bound))
    }

    pub fn into_page_batches(self) -> Result<Vec<RecordBatch>> {
        let schema = self.plan.page_schema.clone();
        self.into_batches(&schema)
    }

    fn into_batches(mut self, schema: &SchemaRef) -> Result<Vec<RecordBatch>> {
        if let (OutputKind::Aggregates(aggregation), Some(aggregator)) =
            (&self.plan.kind, self.aggregator.take())
        {
            let columns = aggregator.into_columns(aggregation)?;
            let group_count = columns[0].len();
            self.rows.add_piece(columns, group_count);
        }
        self.truncate_to_top_k()?;
        self.finish_batch()?;
        self.batches.extend(self.rows.take_batches(schema)?);
        Ok(self.batches)
    }
}
