//! Joins the batches of the probe input with a [`JoinTable`], a bounded number of pairs at a time.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, RecordBatchOptions, UInt32Array, new_null_array};
use arrow::compute::prep_null_mask_filter;
use arrow::datatypes::SchemaRef;
use datafusion::common::{JoinSide, JoinType, Result};
use datafusion::execution::SendableRecordBatchStream;
use datafusion::physical_plan::joins::utils::ColumnIndex;
use futures::TryStreamExt;
use restow_scan::take_values;

use super::StageJoinExec;
use super::table::{JoinTable, NO_ROW, evaluate_keys};
use crate::general::bounded::measure_widest_row;
use crate::general::wrap_error;
use crate::work_limits::{check_interruption, reserve_memory};

const MAX_PAIR_COUNT: usize = 8192;

/// A batch of the probe input.
struct ProbeBatch {
    rows: RecordBatch,
    /// For each row, the next row of the table to pair it with.
    build_rows: Vec<u32>,
    /// The rows that have one. Each pass over them takes one pair of each, so its loads are independent.
    open_rows: Vec<u32>,
    /// The number of `open_rows` that the current pass has taken.
    taken_count: usize,
    is_matched: Vec<bool>,
    max_pair_count: usize,
}

pub(super) struct Prober {
    join: StageJoinExec,
    table: Arc<JoinTable>,
    /// `None` after its end.
    input: Option<SendableRecordBatchStream>,
    batch: Option<ProbeBatch>,
    /// For each row of the table, if the join returns rows by that.
    is_matched: Vec<bool>,
    /// The rows of the table that follow the probe input, in reverse.
    final_rows: Vec<u32>,
    output_bytes: usize,
}

/// Returns whether a join returns the matched (`true`) or the unmatched rows of its left input, without a partner.
fn select_single_rows(join_type: JoinType) -> Option<bool> {
    match join_type {
        JoinType::LeftSemi => Some(true),
        JoinType::Left | JoinType::Full | JoinType::LeftAnti => Some(false),
        _ => None,
    }
}

fn list_rows(is_matched: &[bool], expected: bool) -> impl DoubleEndedIterator<Item = u32> {
    (0..is_matched.len() as u32).filter(move |row| is_matched[*row as usize] == expected)
}

/// A side is its rows and the indices to take, or `None` for nulls.
fn gather_columns(
    schema: &SchemaRef,
    columns: &[ColumnIndex],
    sides: [Option<(&RecordBatch, &UInt32Array)>; 2],
) -> Result<RecordBatch> {
    let row_count = sides.iter().flatten().next().map_or(0, |(_, indices)| indices.len());
    let is_identity = sides.map(|side| {
        side.is_some_and(|(rows, indices)| {
            rows.num_rows() == row_count && indices.values().iter().copied().eq(0..row_count as u32)
        })
    });
    let gather_column = |(index, column): (usize, &ColumnIndex)| {
        let side = usize::from(column.side == JoinSide::Right);
        match sides[side] {
            Some((rows, _)) if is_identity[side] => Ok(rows.column(column.index).clone()),
            Some((rows, indices)) => take_values(rows.column(column.index), indices).map_err(wrap_error),
            None => Ok(new_null_array(schema.field(index).data_type(), row_count)),
        }
    };
    let arrays: Vec<ArrayRef> = columns.iter().enumerate().map(gather_column).collect::<Result<_>>()?;
    let options = RecordBatchOptions::new().with_row_count(Some(row_count));
    Ok(RecordBatch::try_new_with_options(schema.clone(), arrays, &options)?)
}

impl ProbeBatch {
    /// Returns the rows of the table and of the batch. With `needs_one_pair`, a row gets no further one.
    fn take_pairs(&mut self, table: &JoinTable, needs_one_pair: bool) -> [UInt32Array; 2] {
        let probe_rows = &self.open_rows[self.taken_count..];
        let probe_rows = probe_rows[..probe_rows.len().min(self.max_pair_count)].to_vec();
        let build_rows = Vec::from_iter(probe_rows.iter().map(|row| self.build_rows[*row as usize]));
        self.taken_count += probe_rows.len();
        let has_next_pass = !table.next_rows.is_empty() && !needs_one_pair;
        if has_next_pass {
            for (probe_row, build_row) in probe_rows.iter().zip(&build_rows) {
                self.build_rows[*probe_row as usize] = table.next_rows[*build_row as usize];
            }
        }
        if self.taken_count == self.open_rows.len() {
            self.taken_count = 0;
            self.open_rows.retain(|row| has_next_pass && self.build_rows[*row as usize] != NO_ROW);
        }
        [build_rows.into(), probe_rows.into()]
    }
}

impl Prober {
    pub fn new(
        join: StageJoinExec,
        table: Arc<JoinTable>,
        input: SendableRecordBatchStream,
        output_bytes: usize,
    ) -> Self {
        let is_matched = vec![false; select_single_rows(join.join_type).map_or(0, |_| table.rows.num_rows())];
        Self {
            join,
            table,
            input: Some(input),
            batch: None,
            is_matched,
            final_rows: Vec::new(),
            output_bytes,
        }
    }

    fn limit_row_count(&self, row_bytes: usize) -> Result<usize> {
        if row_bytes > self.output_bytes {
            reserve_memory("one row of a join", row_bytes)?;
        }
        Ok((self.output_bytes / row_bytes.max(1)).clamp(1, MAX_PAIR_COUNT))
    }

    fn start_batch(&self, rows: RecordBatch) -> Result<ProbeBatch> {
        let build_rows = self
            .table
            .find_first_rows(&evaluate_keys(&self.join.keys[1], &rows)?, self.join.matches_nulls)?;
        let mut open_rows = Vec::from_iter(0..rows.num_rows() as u32);
        if build_rows.contains(&NO_ROW) {
            open_rows.retain(|row| build_rows[*row as usize] != NO_ROW);
        }
        Ok(ProbeBatch {
            is_matched: vec![
                false;
                select_single_rows(self.join.join_type.swap()).map_or(0, |_| rows.num_rows())
            ],
            max_pair_count: self.limit_row_count(self.table.max_row_bytes + measure_widest_row(&rows))?,
            rows,
            build_rows,
            open_rows,
            taken_count: 0,
        })
    }

    fn join_pairs(&mut self, batch: &mut ProbeBatch) -> Result<RecordBatch> {
        use JoinType::{LeftAnti, LeftSemi, RightAnti, RightSemi};
        let StageJoinExec { join_type, filter, columns, schema, .. } = &self.join;
        let returns_pairs = !matches!(join_type, LeftSemi | LeftAnti | RightSemi | RightAnti);
        // Without a filter, the rows of a key all match or none does. The first stands for them until the end.
        let mut pairs = batch.take_pairs(&self.table, !returns_pairs && filter.is_none());
        if let Some(filter) = filter {
            let sides = [Some((&self.table.rows, &pairs[0])), Some((&batch.rows, &pairs[1]))];
            let operands = gather_columns(filter.schema(), filter.column_indices(), sides)?;
            let mask = filter.expression().evaluate(&operands)?.into_array(operands.num_rows())?;
            let mask = mask.as_boolean();
            let mask = if mask.nulls().is_some() { prep_null_mask_filter(mask) } else { mask.clone() };
            if mask.false_count() > 0 {
                let positions = Vec::from_iter(mask.values().set_indices());
                pairs = pairs
                    .map(|rows| UInt32Array::from_iter_values(positions.iter().map(|it| rows.values()[*it])));
            }
        }
        for (is_matched, rows) in [&mut self.is_matched, &mut batch.is_matched].into_iter().zip(&pairs) {
            if !is_matched.is_empty() {
                rows.values().iter().for_each(|row| is_matched[*row as usize] = true);
            }
        }
        if !returns_pairs {
            return Ok(RecordBatch::new_empty(schema.clone()));
        }
        gather_columns(schema, columns, [Some((&self.table.rows, &pairs[0])), Some((&batch.rows, &pairs[1]))])
    }

    fn finish_input(&mut self) {
        self.input = None;
        let Some(expected) = select_single_rows(self.join.join_type) else { return };
        if self.join.filter.is_none() {
            for (row, next_row) in
                self.table.next_rows.iter().enumerate().filter(|(_, next_row)| **next_row != NO_ROW)
            {
                self.is_matched[*next_row as usize] = self.is_matched[row];
            }
        }
        self.final_rows = list_rows(&self.is_matched, expected).rev().collect();
    }

    /// The result can be empty, so that the caller can yield.
    pub async fn read_batch(mut self) -> Result<Option<(RecordBatch, Self)>> {
        check_interruption().map_err(wrap_error)?;
        loop {
            let StageJoinExec { join_type, columns, schema, .. } = &self.join;
            if let Some(mut batch) = self.batch.take() {
                if !batch.open_rows.is_empty() {
                    let rows = self.join_pairs(&mut batch)?;
                    self.batch = Some(batch);
                    return Ok(Some((rows, self)));
                }
                if let Some(expected) = select_single_rows(join_type.swap()) {
                    let indices = UInt32Array::from_iter_values(list_rows(&batch.is_matched, expected));
                    return Ok(Some((
                        gather_columns(schema, columns, [None, Some((&batch.rows, &indices))])?,
                        self,
                    )));
                }
            } else if let Some(input) = &mut self.input {
                match input.try_next().await? {
                    Some(rows) => self.batch = Some(self.start_batch(rows)?),
                    None => self.finish_input(),
                }
            } else if self.final_rows.is_empty() {
                return Ok(None);
            } else {
                let start =
                    self.final_rows.len().saturating_sub(self.limit_row_count(self.table.max_row_bytes)?);
                let indices = UInt32Array::from_iter_values(self.final_rows.drain(start..).rev());
                return Ok(Some((
                    gather_columns(schema, columns, [Some((&self.table.rows, &indices)), None])?,
                    self,
                )));
            }
        }
    }
}
