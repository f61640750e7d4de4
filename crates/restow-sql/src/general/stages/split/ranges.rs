//! Partitions rows by ranges of a sort order, and sorts a result on the nodes.

use std::sync::Arc;

use arrow::compute::SortOptions;
use arrow::datatypes::Schema;
use datafusion::common::{DFSchema, Result};
use datafusion::logical_expr::{Expr, LogicalPlanBuilder, SortExpr, lit};

use super::fragment::{Fragment, is_partition_key};
use super::{Splitter, project_columns, sort_plan};
use crate::exchange::StageInput;
use crate::general::row_order::list_columns;
use crate::general::stages::leaf::Leaf;
use crate::general::stages::split_points::{HASH_KEYS, RangeOptions, create_range_fields};
use crate::general::stages::{LARGE_SCAN_ROWS, StageOutput};

/// The sample of a whole table has about this many rows, which give a thousand ranges.
const SAMPLE_ROWS: u64 = 1 << 15;
/// One row in at least this many is sampled, unless exchanges are forced.
const MIN_SAMPLE_DIVISOR: u64 = 64;

impl Splitter {
    /// Returns whether `rows` can be partitioned by ranges of `keys`, and are likely to repay the further stages.
    pub(super) fn prefers_ranges(&self, rows: &Fragment, keys: &[SortExpr]) -> bool {
        (self.options.is_forced || !rows.is_reduced && rows.table_row_count >= LARGE_SCAN_ROWS)
            && keys.iter().all(|key| is_partition_key(&key.expr, rows.plan.schema()))
    }

    /// Like [`Self::exchange_rows`], but each slice of the new stage has consecutive ranges of `keys`, which are unique
    /// together. The rows get the columns of [`create_range_fields`].
    pub(super) fn exchange_ranges(
        &mut self,
        mut rows: Fragment,
        keys: &[SortExpr],
        mut options: RangeOptions,
    ) -> Result<Fragment> {
        let values = Vec::from_iter(keys.iter().map(|key| key.expr.clone()));
        let unique_values = rows.get_order_column().map_or_else(|| values.clone(), |column| vec![column]);
        // Two stages read the rows, and only a plain scan is cheaper to repeat than to store.
        if !rows.inputs.is_empty() || rows.has_scanned_groups() {
            rows = self.exchange_rows(rows, &unique_values, 0)?;
        }
        let min_divisor = if self.options.is_forced { 2 } else { MIN_SAMPLE_DIVISOR };
        let divisor = (rows.table_row_count / SAMPLE_ROWS).clamp(min_divisor, u32::MAX.into());
        let is_sampled = HASH_KEYS.call(unique_values).lt_eq(lit(u32::MAX / divisor as u32));
        let sample = LogicalPlanBuilder::from(rows.plan.clone()).filter(is_sampled)?.build()?;
        let name_key = |(index, key): (usize, &Expr)| key.clone().unalias().alias(format!("Sample{index}"));
        let sample = project_columns(sample, values.iter().enumerate().map(name_key).collect())?;
        self.add_stage(Fragment { plan: sample, ..rows.clone() }, &[], 0)?;
        rows.inputs.push(StageInput { stage: self.stages.len() - 1, is_broadcast: true });

        let mut ranges = self.exchange_rows(rows, &values, 0)?;
        let get_options = |key: &SortExpr| SortOptions { descending: !key.asc, nulls_first: key.nulls_first };
        options.sort_options = keys.iter().map(get_options).collect();
        let stage = self.stages.len() - 1;
        self.stages[stage].output = StageOutput::Ranges(options);
        let range_schema = DFSchema::try_from(Schema::new(create_range_fields().to_vec()))?;
        let leaf = Leaf {
            index: 0,
            source_stage: Some(stage),
            is_broadcast: false,
            schema: Arc::new(ranges.plan.schema().join(&range_schema)?),
            row_decoders: Vec::new(),
            estimated_row_count: ranges.table_row_count,
            source_statistics: None,
        };
        ranges.plan = leaf.into_plan();
        ranges.partition_columns.clear();
        Ok(ranges)
    }

    /// Returns the columns of `schema`. Each slice is sorted by `keys`, and follows the slices before it.
    pub(super) fn sort_rows(
        &mut self,
        rows: Fragment,
        keys: Vec<SortExpr>,
        schema: &DFSchema,
    ) -> Result<Fragment> {
        let columns = list_columns(rows.plan.schema());
        let mut rows = self.exchange_ranges(rows, &keys, RangeOptions::default())?;
        let sorted = sort_plan(project_columns(rows.plan, columns)?, keys, None);
        rows.plan = project_columns(sorted, list_columns(schema))?;
        Ok(Fragment { order_name: None, ..rows })
    }
}
