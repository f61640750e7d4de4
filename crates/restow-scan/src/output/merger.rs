//! Turns the batches of every page of a scan, in any order, into its result.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use restow_types::{Error, Result};

use super::row_buffer::create_batch;
use super::{OutputBuffer, OutputKind, OutputPlan};
use crate::aggregate::AggregateMerger;
use crate::{CompiledScan, TopKBound};

pub struct ResultMerger {
    plan: Arc<OutputPlan>,
    state: MergeState,
}

enum MergeState {
    /// Plain rows, or a finished top-k.
    Empty,
    TopK(Box<OutputBuffer>),
    Groups(Box<AggregateMerger>),
}

impl ResultMerger {
    pub fn new(scan: &CompiledScan) -> Result<Self> {
        Self::with_memory_limit(scan, scan.max_merge_bytes)
    }

    /// Partial groups that take more than `max_buffered_bytes` are spilled to the temporary directory.
    pub fn with_memory_limit(scan: &CompiledScan, max_buffered_bytes: usize) -> Result<Self> {
        let state = match &scan.output.kind {
            OutputKind::Rows => MergeState::Empty,
            OutputKind::TopK(_) => MergeState::TopK(Box::new(OutputBuffer::new(scan)?)),
            OutputKind::Aggregates(aggregation) => MergeState::Groups(Box::new(AggregateMerger::new(
                aggregation,
                max_buffered_bytes,
                &scan.spill_budget,
            )?)),
        };
        Ok(Self { plan: scan.output.clone(), state })
    }

    /// Adds one batch of a page. Rows that need no merging are part of the result, and are returned at once.
    pub fn add_batch(&mut self, batch: RecordBatch) -> Result<Option<RecordBatch>> {
        let fields = batch.schema_ref().fields();
        let expected_fields = self.plan.page_schema.fields();
        if !fields
            .iter()
            .map(|field| field.data_type())
            .eq(expected_fields.iter().map(|field| field.data_type()))
        {
            return Err(Error::internal(format!(
                "a page has the fields {fields:?}, expected {expected_fields:?}"
            )));
        }
        match &mut self.state {
            MergeState::Empty => return Ok(Some(batch)),
            MergeState::TopK(output) => output.add_candidates(batch.columns().to_vec(), batch.num_rows())?,
            MergeState::Groups(groups) => groups.add_page(batch.columns().to_vec())?,
        }
        Ok(None)
    }

    /// Returns the bound for [`crate::PageOptions::top_k_bound`], once a top-k scan that prunes has k rows.
    pub fn get_top_k_bound(&self) -> Option<TopKBound> {
        let MergeState::TopK(output) = &self.state else { return None };
        output.bound.as_ref().map(|(bound, _)| bound.clone())
    }

    /// Returns true if [`Self::take_batches`] may block for too long to be called from an asynchronous task.
    pub fn has_deferred_work(&self) -> bool {
        matches!(&self.state, MergeState::Groups(groups) if groups.has_deferred_work())
    }

    /// After the last page, returns the next part of the result, or `None` at its end. Fails if a sum is out of range.
    pub fn take_batches(&mut self) -> Result<Option<Vec<RecordBatch>>> {
        let schema = &self.plan.result_schema;
        if let MergeState::Groups(groups) = &mut self.state {
            let convert_piece = |columns: Vec<ArrayRef>| {
                let row_count = columns[0].len();
                (row_count > 0).then(|| create_batch(schema, columns, row_count))
            };
            return groups
                .take_results()?
                .map(|pieces| pieces.into_iter().filter_map(convert_piece).collect())
                .transpose();
        }
        match std::mem::replace(&mut self.state, MergeState::Empty) {
            MergeState::TopK(output) => output.into_batches(schema).map(Some),
            _ => Ok(None),
        }
    }

    /// Returns the rest of the result at once.
    pub fn finish(mut self) -> Result<Vec<RecordBatch>> {
        let mut batches = Vec::new();
        while let Some(part) = self.take_batches()? {
            batches.extend(part);
        }
        Ok(batches)
    }
}
