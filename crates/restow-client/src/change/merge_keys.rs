//! An append that merges on a key: it deletes the stored rows that have the key of one of its own.

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, RecordBatch};
use arrow::compute::{concat, filter_record_batch};
use arrow::datatypes::Int64Type;
use arrow::row::{RowConverter, SortField};
use futures::TryStreamExt;
use futures::stream::BoxStream;
use restow_format::{RowIdBitmap, find_min_max, get_array_value};
use restow_scan::{ComparisonOperator, Expression, ScanOutput, ScanPlan, canonicalize_floats};
use restow_sql::measure_batch;
use restow_types::{
    Column, ColumnId, ContentHash, Error, Result, Statistics, TableSchema, Value, measure_serialized,
    serialize,
};

use crate::append::convert_columns;
use crate::{Client, ScanOptions, TableSnapshot};

/// The last row of each key is only known at the end of the input, so all of it is in memory.
const MAX_INPUT_BYTES: usize = 2 << 30;
/// The limits of the lists of one lookup, within those of a scan plan. Past them, a column is tested by its range.
const MAX_LIST_VALUE_COUNT: usize = 1 << 16;
const MAX_LIST_BYTES: usize = 2 << 20;
/// Reading up to this many stored rows for each key costs less than a lookup by lists, which every node must compile.
const MAX_BOUNDED_ROWS_PER_KEY: usize = 8;
/// Shorter lists cost little, and an index may serve only them.
const MIN_BOUNDED_KEY_COUNT: usize = 256;

/// The keys of an append's rows.
pub(crate) struct MergeKeys {
    columns: Vec<Column>,
    converter: RowConverter,
    /// In Arrow's row format, each with the position of its last row. A key with a null equals no other, and is absent.
    keys: HashMap<Box<[u8]>, usize, ahash::RandomState>,
    /// Empty if `keys` is.
    key_columns: Arc<[KeyColumn]>,
}

struct KeyColumn {
    column: Column,
    array: ArrayRef,
    /// The least and the greatest value of `array`.
    bounds: (Value, Value),
}

fn list_key_columns(schema: &TableSchema, names: &[String]) -> Result<Vec<Column>> {
    let mut columns: Vec<Column> = Vec::new();
    for name in names {
        let column = schema.find_column(name).map_err(|error| error.with_context("merge_on"))?;
        if columns.contains(column) {
            return Err(Error::invalid_input(format!(
                "merge_on lists the column {name:?} twice; remove one"
            )));
        }
        if column.is_array() {
            return Err(Error::invalid_input(format!("merge_on lists the array column {name:?}; use MERGE")));
        }
        columns.push(column.clone());
    }
    Ok(columns)
}

/// Returns the keys of `batch` as they will be stored.
fn convert_keys(columns: &[Column], batch: &RecordBatch) -> Result<Vec<ArrayRef>> {
    let find_field = |column: &Column| {
        let fields = batch.schema_ref().fields();
        fields.iter().position(|field| field.name().eq_ignore_ascii_case(&column.name)).ok_or_else(|| {
            Error::invalid_input(format!(
                "the input lacks column {:?}, which merge_on lists; add it",
                column.name
            ))
        })
    };
    let indexes = columns.iter().map(find_field).collect::<Result<Vec<_>>>()?;
    convert_columns(&TableSchema::new(columns.to_vec()), &batch.project(&indexes)?)
}

/// Returns `None` if the bounds are too long for a scan plan.
fn create_range_filter(
    column: &Column,
    (min, max): &(Value, Value),
    column_count: usize,
) -> Option<Expression> {
    (measure_serialized(&(min, max)) <= MAX_LIST_BYTES / column_count).then(|| {
        Expression::And(vec![
            Expression::compare_column(column, ComparisonOperator::GreaterOrEqual, min.clone()),
            Expression::compare_column(column, ComparisonOperator::LessOrEqual, max.clone()),
        ])
    })
}

/// Returns a filter that is true for every stored row with one of the keys, and that an index can serve.
fn create_list_filter(keys: &[KeyColumn]) -> Result<Expression> {
    let mut conjuncts = Vec::new();
    let max_value_count = MAX_LIST_VALUE_COUNT / keys.len();
    for KeyColumn { column, array, bounds } in keys {
        let mut values = HashSet::<Value, ahash::RandomState>::default();
        for row in 0..array.len() {
            values.extend(get_array_value(array, row)?);
            if values.len() > max_value_count {
                break;
            }
        }
        if values.len() <= max_value_count && measure_serialized(&values) <= MAX_LIST_BYTES / keys.len() {
            // Each node sorts the list, which is then linear.
            let mut values = Vec::from_iter(values.into_iter().map(Some));
            values.sort_unstable();
            conjuncts.push(Expression::InList { input: Box::new(Expression::Column(column.id)), values });
        } else {
            conjuncts.extend(create_range_filter(column, bounds, keys.len()));
        }
    }
    Ok(Expression::And(conjuncts))
}

/// Estimates the stored rows within the bounds of `keys`, as if each container's values were uniform.
fn estimate_rows_in_bounds(keys: &[KeyColumn], snapshot: &TableSnapshot) -> f64 {
    let estimate_share = |key: &KeyColumn, statistics: &Statistics| {
        let stored = statistics.get_column(key.column.id)?;
        let first = i128::from(stored.min.as_ref()?.get_coarse_key());
        let last = i128::from(stored.max.as_ref().map_or(i64::MAX, Value::get_coarse_key));
        let [min, max] = [&key.bounds.0, &key.bounds.1].map(|value| i128::from(value.get_coarse_key()));
        Some((max.min(last) - min.max(first) + 1).max(0) as f64 / (last - first + 1) as f64)
    };
    let estimate_rows = |statistics: &Statistics| {
        let shares = keys.iter().map(|key| estimate_share(key, statistics).unwrap_or(0.0));
        statistics.row_count as f64 * shares.fold(1.0, f64::min)
    };
    snapshot.containers.iter().map(|entry| estimate_rows(&entry.publication.statistics)).sum()
}

impl MergeKeys {
    /// Reads all of `batches`. Returns them with only the last row of each key.
    pub async fn read_input(
        schema: &TableSchema,
        names: &[String],
        mut batches: BoxStream<'_, Result<RecordBatch>>,
    ) -> Result<(Self, Vec<RecordBatch>)> {
        let columns = list_key_columns(schema, names)?;
        let mut input = Vec::new();
        let mut byte_count = 0;
        while let Some(batch) = batches.try_next().await? {
            byte_count += measure_batch(&batch);
            if byte_count > MAX_INPUT_BYTES {
                return Err(Error::invalid_input(format!(
                    "with merge_on, the input may have at most {MAX_INPUT_BYTES} bytes in memory; append it in parts, \
                     or append it to another table and use MERGE"
                )));
            }
            input.push(batch);
        }
        tokio::task::spawn_blocking(move || Self::remove_duplicates(columns, input))
            .await
            .map_err(Error::internal)?
    }

    fn remove_duplicates(
        columns: Vec<Column>,
        batches: Vec<RecordBatch>,
    ) -> Result<(Self, Vec<RecordBatch>)> {
        let fields = columns.iter().map(|column| SortField::new(column.column_type.to_arrow()));
        let converter = RowConverter::new(fields.collect())?;
        let batch_keys =
            batches.iter().map(|batch| convert_keys(&columns, batch)).collect::<Result<Vec<_>>>()?;
        let mut arrays = Vec::new();
        for index in (0..columns.len()).filter(|_| !batches.is_empty()) {
            let parts = Vec::from_iter(batch_keys.iter().map(|arrays| arrays[index].as_ref()));
            arrays.push(canonicalize_floats(&concat(&parts)?));
        }
        let mut is_kept = vec![true; batches.iter().map(RecordBatch::num_rows).sum()];
        let mut keys = HashMap::with_capacity_and_hasher(is_kept.len(), Default::default());
        if !is_kept.is_empty() {
            let rows = converter.convert_columns(&arrays)?;
            for position in (0..is_kept.len()).filter(|row| arrays.iter().all(|array| array.is_valid(*row))) {
                match keys.entry(rows.row(position).data().into()) {
                    Entry::Occupied(mut entry) => is_kept[entry.insert(position)] = false,
                    Entry::Vacant(entry) => _ = entry.insert(position),
                }
            }
        }
        let is_kept = BooleanArray::from(is_kept);
        let mut end = 0;
        let filter_batch = |batch: &RecordBatch| {
            end += batch.num_rows();
            filter_record_batch(batch, &is_kept.slice(end - batch.num_rows(), batch.num_rows()))
        };
        let batches = batches.iter().map(filter_batch).collect::<Result<_, _>>()?;
        let mut key_columns = Vec::new();
        for (column, array) in columns.iter().cloned().zip(arrays).filter(|_| !keys.is_empty()) {
            let bounds = find_min_max(&array)?.ok_or_else(|| Error::internal("a key has a null"))?;
            key_columns.push(KeyColumn { column, array, bounds });
        }
        Ok((Self { columns, converter, keys, key_columns: key_columns.into() }, batches))
    }

    /// Identifies the key's columns, whatever their names and their order.
    pub fn compute_digest(&self) -> u64 {
        let ids = BTreeSet::from_iter(self.columns.iter().map(|column| column.id));
        let hash = ContentHash::compute(&serialize(&ids));
        u64::from_le_bytes(std::array::from_fn(|index| hash.0[index]))
    }

    /// Returns the rows of `snapshot` that have one of the keys.
    pub async fn find_rows(&self, client: &Client, snapshot: Arc<TableSnapshot>) -> Result<RowIdBitmap> {
        if self.keys.is_empty() {
            return Ok(RowIdBitmap::new());
        }
        // Keys that follow the order of arrival, as a time does, have few other rows between them.
        let max_row_count = self.keys.len() * MAX_BOUNDED_ROWS_PER_KEY;
        let ranges = self
            .key_columns
            .iter()
            .map(|key| create_range_filter(&key.column, &key.bounds, self.columns.len()));
        if self.keys.len() >= MIN_BOUNDED_KEY_COUNT
            && estimate_rows_in_bounds(&self.key_columns, &snapshot) <= max_row_count as f64
            && let Some(ranges) = ranges.collect()
            && let Some(row_ids) =
                self.scan_rows(client, &snapshot, Expression::And(ranges), 2 * max_row_count).await?
        {
            return Ok(row_ids);
        }
        let key_columns = self.key_columns.clone();
        let filter = tokio::task::spawn_blocking(move || create_list_filter(&key_columns));
        let row_ids =
            self.scan_rows(client, &snapshot, filter.await.map_err(Error::internal)??, usize::MAX).await?;
        Ok(row_ids.expect("no scan has usize::MAX rows"))
    }

    /// Returns the rows that pass `filter` and have one of the keys, or `None` once over `max_row_count` have passed.
    async fn scan_rows(
        &self,
        client: &Client,
        snapshot: &Arc<TableSnapshot>,
        filter: Expression,
        mut max_row_count: usize,
    ) -> Result<Option<RowIdBitmap>> {
        let mut row_ids = RowIdBitmap::new();
        let projection = [ColumnId::ROW_ID].into_iter().chain(self.columns.iter().map(|column| column.id));
        let plan = ScanPlan {
            columns: self.columns.clone(),
            filter: Some(filter),
            output: ScanOutput::Rows { projection: projection.collect(), top_k: None },
            use_pruning: true,
        };
        let mut batches = client.scan(&snapshot.clone().into(), plan, Vec::new(), ScanOptions::default())?;
        while let Some(batch) = batches.try_next().await? {
            let Some(remaining_count) = max_row_count.checked_sub(batch.num_rows()) else { return Ok(None) };
            max_row_count = remaining_count;
            let arrays = Vec::from_iter(batch.columns()[1..].iter().map(canonicalize_floats));
            let rows = self.converter.convert_columns(&arrays)?;
            let candidates = batch.column(0).as_primitive::<Int64Type>().values().iter().zip(&rows);
            row_ids.extend(
                candidates.filter(|(_, key)| self.keys.contains_key(key.data())).map(|(id, _)| *id as u64),
            );
        }
        Ok(Some(row_ids))
    }
}
