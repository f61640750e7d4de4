//! The build input of a join, indexed by its keys.

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::compute::{cast, concat_batches};
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::Result;
use datafusion::common::utils::memory::get_record_batch_memory_size;
use datafusion::execution::SendableRecordBatchStream;
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::physical_expr::PhysicalExprRef;
use futures::TryStreamExt;
use restow_format::find_min_max;
use restow_scan::GroupTable;
use restow_types::{ColumnType, Value};

use crate::general::bounded::measure_widest_row;
use crate::general::wrap_error;

/// The end of a chain, and the group of a key that no row has.
pub(super) const NO_ROW: u32 = u32::MAX;
/// The key, the slot and the links of a row.
const INDEX_ROW_BYTES: usize = 40;
/// An integer key is its own group while the range of the keys is within this factor of the row count.
const MAX_KEYS_PER_ROW: u64 = 8;

enum KeyIndex {
    /// Has the key of group 0.
    Dense(i64),
    Hashed(Box<GroupTable>),
}

pub(super) struct JoinTable {
    pub rows: RecordBatch,
    pub max_row_bytes: usize,
    index: KeyIndex,
    /// The first row of each group, and then [`NO_ROW`].
    first_rows: Vec<u32>,
    /// The next row with the same key. It is empty if no key repeats.
    pub next_rows: Vec<u32>,
    _reservation: MemoryReservation,
}

pub(super) fn evaluate_keys(keys: &[PhysicalExprRef], rows: &RecordBatch) -> Result<Vec<ArrayRef>> {
    keys.iter().map(|key| key.evaluate(rows)?.into_array(rows.num_rows())).collect()
}

/// Returns the least key and the number of groups, if `keys` is one integer without nulls, in a narrow range.
fn find_dense_range(keys: &[ArrayRef]) -> Option<(i64, usize)> {
    let [key] = keys else { return None };
    let key = Some(key).filter(|key| key.data_type().is_signed_integer() && key.null_count() == 0)?;
    let Ok(Some((Value::Int(first_key), Value::Int(last_key)))) = find_min_max(key) else { return None };
    let distance = last_key.abs_diff(first_key);
    (distance < MAX_KEYS_PER_ROW * key.len() as u64).then_some((first_key, distance as usize + 1))
}

impl JoinTable {
    pub async fn read_rows(
        mut input: SendableRecordBatchStream,
        keys: &[PhysicalExprRef],
        key_types: &[ColumnType],
        reservation: MemoryReservation,
    ) -> Result<Self> {
        let mut batches = Vec::new();
        let mut max_row_bytes = 0;
        while let Some(batch) = input.try_next().await? {
            reservation
                .try_grow(get_record_batch_memory_size(&batch) + batch.num_rows() * INDEX_ROW_BYTES)?;
            max_row_bytes = measure_widest_row(&batch).max(max_row_bytes);
            batches.push(batch);
        }
        let rows = concat_batches(&input.schema(), &std::mem::take(&mut batches))?;
        let keys = evaluate_keys(keys, &rows)?;
        let (index, groups, group_count) = match find_dense_range(&keys) {
            Some((first_key, group_count)) => {
                let values = cast(&keys[0], &DataType::Int64)?;
                let groups =
                    values.as_primitive::<Int64Type>().values().iter().map(|key| (key - first_key) as usize);
                (KeyIndex::Dense(first_key), groups.collect(), group_count)
            }
            None => {
                let mut table = GroupTable::new(key_types);
                table.expect_lookups();
                table.reserve_groups(rows.num_rows());
                let groups = table.add_rows(&keys).map_err(wrap_error)?.unwrap_or_default();
                let group_count = table.get_group_count();
                (KeyIndex::Hashed(Box::new(table)), groups, group_count)
            }
        };
        let mut first_rows = vec![NO_ROW; group_count + 1];
        let mut next_rows = vec![NO_ROW; rows.num_rows()];
        for (row, group) in groups.into_iter().enumerate().rev() {
            next_rows[row] = std::mem::replace(&mut first_rows[group], row as u32);
        }
        if next_rows.iter().all(|row| *row == NO_ROW) {
            next_rows = Vec::new();
        }
        Ok(Self { rows, max_row_bytes, index, first_rows, next_rows, _reservation: reservation })
    }

    /// Returns the first row that matches each row of `keys`, or [`NO_ROW`].
    pub fn find_first_rows(&self, keys: &[ArrayRef], matches_nulls: bool) -> Result<Vec<u32>> {
        let get_first_row = |group: usize| self.first_rows[group.min(self.first_rows.len() - 1)];
        let mut first_rows: Vec<_> = match &self.index {
            KeyIndex::Dense(first_key) => {
                let values = cast(&keys[0], &DataType::Int64)?;
                let values = values.as_primitive::<Int64Type>().values().iter();
                values.map(|key| get_first_row(key.wrapping_sub(*first_key) as usize)).collect()
            }
            KeyIndex::Hashed(table) => {
                let groups = table.find_groups(keys).map_err(wrap_error)?;
                groups.into_iter().map(|group| get_first_row(group as usize)).collect()
            }
        };
        if !matches_nulls || matches!(self.index, KeyIndex::Dense(_)) {
            for nulls in keys.iter().filter_map(|key| key.nulls()) {
                (!nulls.inner()).set_indices().for_each(|row| first_rows[row] = NO_ROW);
            }
        }
        Ok(first_rows)
    }
}
