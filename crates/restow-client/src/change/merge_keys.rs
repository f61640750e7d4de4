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
    Column, ColumnId, ContentHash, Error, Result, TableSchema, Value, measure_serialized, serialize,
};

use crate::append::convert_columns;
use crate::{Client, ScanOptions, TableSnapshot};

/// The last row of each key is only known at the end of the input, so all of it is in memory.
const MAX_INPUT_BYTES: usize = 2 << 30;
/// The limits of the lists of one lookup, within those of a scan plan. Past them, a column is tested by its range.
const MAX_LIST_VALUE_COUNT: usize = 1 << 16;
const MAX_LIST_BYTES: usize = 2 << 20;

/// The keys of an append's rows.
pub(crate) struct MergeKeys {
    columns: Vec<Column>,
    converter: RowConverter,
    /// In Arrow's row format, each with the position of its last row. A key with a null equals no other, and is absent.
    keys: HashMap<Box<[u8]>, usize, ahash::RandomState>,
    /// True for every stored row with one of the keys, and maybe for others.
    filter: Expression,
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

fn create_filter(columns: &[Column], arrays: &[ArrayRef]) -> Result<Expression> {
    let mut conjuncts = Vec::new();
    let max_value_count = MAX_LIST_VALUE_COUNT / columns.len();
    for (column, array) in columns.iter().zip(arrays) {
        let mut values = HashSet::<Value, ahash::RandomState>::default();
        for row in 0..array.len() {
            values.extend(get_array_value(array, row)?);
            if values.len() > max_value_count {
                break;
            }
        }
        if values.len() <= max_value_count && measure_serialized(&values) <= MAX_LIST_BYTES / columns.len() {
            let input = Box::new(Expression::Column(column.id));
            conjuncts.push(Expression::InList { input, values: values.into_iter().map(Some).collect() });
        } else if let Some((min, max)) = find_min_max(array)?
            && measure_serialized(&(&min, &max)) <= MAX_LIST_BYTES / columns.len()
        {
            conjuncts.push(Expression::compare_column(column, ComparisonOperator::GreaterOrEqual, min));
            conjuncts.push(Expression::compare_column(column, ComparisonOperator::LessOrEqual, max));
        }
    }
    Ok(Expression::And(conjuncts))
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
        Ok((Self { filter: create_filter(&columns, &arrays)?, columns, converter, keys }, batches))
    }

    /// Identifies the key's columns, whatever their names and their order.
    pub fn compute_digest(&self) -> u64 {
        let ids = BTreeSet::from_iter(self.columns.iter().map(|column| column.id));
        let hash = ContentHash::compute(&serialize(&ids));
        u64::from_le_bytes(std::array::from_fn(|index| hash.0[index]))
    }

    /// Returns the rows of `snapshot` that have one of the keys.
    pub async fn find_rows(&self, client: &Client, snapshot: Arc<TableSnapshot>) -> Result<RowIdBitmap> {
        let mut row_ids = RowIdBitmap::new();
        if self.keys.is_empty() {
            return Ok(row_ids);
        }
        let projection = [ColumnId::ROW_ID].into_iter().chain(self.columns.iter().map(|column| column.id));
        let plan = ScanPlan {
            columns: self.columns.clone(),
            filter: Some(self.filter.clone()),
            output: ScanOutput::Rows { projection: projection.collect(), top_k: None },
            use_pruning: true,
        };
        let mut batches = client.scan(&snapshot.into(), plan, Vec::new(), ScanOptions::default())?;
        while let Some(batch) = batches.try_next().await? {
            let arrays = Vec::from_iter(batch.columns()[1..].iter().map(canonicalize_floats));
            let rows = self.converter.convert_columns(&arrays)?;
            let candidates = batch.column(0).as_primitive::<Int64Type>().values().iter().zip(&rows);
            row_ids.extend(
                candidates.filter(|(_, key)| self.keys.contains_key(key.data())).map(|(id, _)| *id as u64),
            );
        }
        Ok(row_ids)
    }
}
