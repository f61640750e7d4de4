//! The widths of the build rows that a probe row of a join can meet.

use std::collections::HashMap;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::{filter_record_batch, not};
use datafusion::common::Result;
use datafusion::common::hash_utils::{RandomState, create_hashes};
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_plan::joins::HashJoinExec;

use super::row_sizes::measure_rows;
use super::{CLASS_BATCH_ROWS, Plan};

/// Keeps the map of wide rows, for which no memory is reserved, much smaller than those rows.
const MIN_WIDE_ROW_BYTES: usize = 1024;

#[derive(Debug)]
pub(super) struct BuildWidths {
    /// Both are empty unless it is a hash join.
    build_keys: Vec<PhysicalExprRef>,
    probe_keys: Vec<PhysicalExprRef>,
    hash_state: RandomState,
    /// A larger row of a hash join is wide.
    threshold_bytes: usize,
    /// The size of the largest wide row for each hash of the keys.
    wide_row_bytes: HashMap<u64, usize>,
    /// The size of the largest other row.
    narrow_row_bytes: usize,
}

impl BuildWidths {
    pub fn new(operator: &Plan, batch_bytes: usize) -> Self {
        let keys = operator.downcast_ref::<HashJoinExec>().map_or(&[][..], HashJoinExec::on);
        let (build_keys, probe_keys) = keys.iter().cloned().unzip();
        let threshold_bytes = match keys {
            [] => usize::MAX,
            _ => (batch_bytes / CLASS_BATCH_ROWS[1]).max(MIN_WIDE_ROW_BYTES),
        };
        Self {
            build_keys,
            probe_keys,
            hash_state: RandomState::default(),
            threshold_bytes,
            wide_row_bytes: HashMap::new(),
            narrow_row_bytes: 0,
        }
    }

    pub fn record_batch(&mut self, batch: &RecordBatch) -> Result<()> {
        let sizes = measure_rows(batch.columns(), batch.num_rows());
        let has_wide_row = sizes.iter().any(|size| *size > self.threshold_bytes);
        let hashes = if has_wide_row { self.hash_keys(&self.build_keys, batch)? } else { Vec::new() };
        for (row, size) in sizes.into_iter().enumerate() {
            let max_bytes = match size > self.threshold_bytes {
                true => self.wide_row_bytes.entry(hashes[row]).or_default(),
                false => &mut self.narrow_row_bytes,
            };
            *max_bytes = size.max(*max_bytes);
        }
        Ok(())
    }

    pub fn get_max_row_bytes(&self) -> usize {
        self.wide_row_bytes.values().copied().max().unwrap_or(self.narrow_row_bytes)
    }

    /// Separates the probe rows that can match a wide row from the others, unless `is_ordered`. Returns each part with
    /// the size of the largest build row that it can meet.
    pub fn split_batch(&self, batch: RecordBatch, is_ordered: bool) -> Result<Vec<(RecordBatch, usize)>> {
        if self.wide_row_bytes.is_empty() {
            return Ok(vec![(batch, self.narrow_row_bytes)]);
        }
        let hashes = self.hash_keys(&self.probe_keys, &batch)?;
        let sizes = Vec::from_iter(hashes.iter().map(|hash| self.wide_row_bytes.get(hash).copied()));
        let max_bytes = sizes.iter().flatten().copied().max().unwrap_or(self.narrow_row_bytes);
        let is_wide = BooleanArray::from(Vec::from_iter(sizes.iter().map(Option::is_some)));
        if is_ordered || is_wide.true_count() == 0 || is_wide.false_count() == 0 {
            return Ok(vec![(batch, max_bytes)]);
        }
        Ok(vec![
            (filter_record_batch(&batch, &not(&is_wide)?)?, self.narrow_row_bytes),
            (filter_record_batch(&batch, &is_wide)?, max_bytes),
        ])
    }

    fn hash_keys(&self, keys: &[PhysicalExprRef], batch: &RecordBatch) -> Result<Vec<u64>> {
        let evaluate_key = |key: &PhysicalExprRef| key.evaluate(batch)?.into_array(batch.num_rows());
        let columns: Vec<_> = keys.iter().map(evaluate_key).collect::<Result<_>>()?;
        let mut hashes = vec![0; batch.num_rows()];
        create_hashes(&columns, &self.hash_state, &mut hashes)?;
        Ok(hashes)
    }
}
