//! Notices a retry that lacks the rows which the failed append read first, as one from a partly read source does.
//!
//! The rows may come anywhere in the retry, since a query without an order can return them in another. Up to half of
//! them may be missing, since the caller may have corrected some.

use std::collections::{HashMap, HashSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::FieldRef;
use arrow::row::{RowConverter, SortField};
use parking_lot::Mutex;
use pyo3::prelude::*;

use crate::sample_cast::{cast_sample, copy_sample};

/// Also the number of rows that a search hashes at a time.
const SAMPLE_ROW_COUNT: usize = 256;

#[derive(Clone)]
#[pyclass(frozen, from_py_object, module = "restow._native")]
pub struct SampleHashes(Arc<Vec<SampleColumn>>);

struct SampleColumn {
    field: FieldRef,
    /// The hash of each sampled value.
    hashes: Vec<u64>,
    /// For a retry with another type. It is `None` if the values are too large.
    values: Option<ArrayRef>,
}

/// The first rows of one append, and its search for those of an earlier attempt.
#[pyclass(frozen, module = "restow._native")]
pub struct InputSample {
    first_rows: Mutex<Option<RecordBatch>>,
    /// It becomes `None` when it succeeds, or if the columns of the two attempts cannot be compared.
    search: Mutex<Option<RowSearch>>,
}

#[pymethods]
impl InputSample {
    #[new]
    fn new(earlier: Option<SampleHashes>) -> Self {
        let search = earlier.map(|earlier| RowSearch { earlier, target: None });
        Self { first_rows: Mutex::new(None), search: Mutex::new(search) }
    }

    fn hash_first_rows(&self) -> Option<SampleHashes> {
        let rows = self.first_rows.lock().take()?;
        let columns = rows.schema_ref().fields().iter().zip(rows.columns());
        let columns = columns.filter_map(|(field, column)| {
            Some(SampleColumn {
                field: field.clone(),
                hashes: hash_values(column)?,
                values: copy_sample(column),
            })
        });
        Some(SampleHashes(Arc::new(columns.collect())))
    }

    fn lacks_earlier_rows(&self) -> bool {
        self.search.lock().is_some()
    }
}

impl InputSample {
    pub fn add_batch(&self, batch: &RecordBatch) {
        let mut search = self.search.lock();
        for start in (0..batch.num_rows()).step_by(SAMPLE_ROW_COUNT) {
            let rows = batch.slice(start, SAMPLE_ROW_COUNT.min(batch.num_rows() - start));
            search.take_if(|search| search.count_missing_rows(&rows).is_none_or(|count| count == 0));
            self.first_rows.lock().get_or_insert(rows);
            if search.is_none() {
                return;
            }
        }
    }
}

struct RowSearch {
    earlier: SampleHashes,
    /// It is set at the first rows, which show the columns that both attempts have.
    target: Option<SearchTarget>,
}

struct SearchTarget {
    fields: Vec<FieldRef>,
    /// The number of earlier rows with each hash that have not been found.
    row_counts: HashMap<u64, usize>,
    missing_count: usize,
}

impl RowSearch {
    /// Returns the number of rows that must still be found after `rows`, or `None` if no column can be compared.
    fn count_missing_rows(&mut self, rows: &RecordBatch) -> Option<usize> {
        let target = self.target.get_or_insert_with(|| {
            let (fields, columns) = select_columns(&self.earlier.0, rows);
            let row_hashes = hash_rows(&columns);
            let mut row_counts = HashMap::new();
            row_hashes.iter().for_each(|hash| *row_counts.entry(*hash).or_default() += 1);
            SearchTarget { fields, row_counts, missing_count: row_hashes.len().div_ceil(2) }
        });
        let columns = target.fields.iter().map(|field| hash_values(find_column(rows, field)?));
        for hash in hash_rows(&columns.collect::<Option<Vec<_>>>()?) {
            if let Some(count @ 1..) = target.row_counts.get_mut(&hash) {
                *count -= 1;
                target.missing_count = target.missing_count.saturating_sub(1);
            }
        }
        Some(target.missing_count)
    }
}

/// Returns the fields of `rows` to compare, and the hashes of the earlier values in each field's type.
///
/// A new name or type can come with corrected values, so such a column counts only if the unchanged ones do not
/// distinguish the rows.
fn select_columns(earlier: &[SampleColumn], rows: &RecordBatch) -> (Vec<FieldRef>, Vec<Vec<u64>>) {
    let unchanged = earlier.iter().filter(|column| find_column(rows, &column.field).is_some());
    let (fields, columns): (_, Vec<_>) = unchanged.map(|it| (it.field.clone(), it.hashes.clone())).unzip();
    let row_hashes = hash_rows(&columns);
    if 2 * HashSet::<_>::from_iter(&row_hashes).len() > row_hashes.len().max(2) {
        return (fields, columns);
    }
    let convert_column = |(column, field): (&SampleColumn, &FieldRef)| {
        let hashes = match column.field.data_type() == field.data_type() {
            true => column.hashes.clone(),
            false => hash_values(&cast_sample(column.values.as_ref()?, field.data_type())?)?,
        };
        Some((field.clone(), hashes))
    };
    pair_columns(earlier, rows).into_iter().filter_map(convert_column).unzip()
}

/// Pairs columns by name, and the remaining ones by position if both attempts have as many.
fn pair_columns<'a>(
    earlier: &'a [SampleColumn],
    rows: &'a RecordBatch,
) -> Vec<(&'a SampleColumn, &'a FieldRef)> {
    let fields = rows.schema_ref().fields();
    let mut pairs = Vec::new();
    let mut unpaired_columns = Vec::new();
    for column in earlier {
        match fields.find(column.field.name()) {
            Some((_, field)) => pairs.push((column, field)),
            None => unpaired_columns.push(column),
        }
    }
    let is_new = |field: &&FieldRef| earlier.iter().all(|column| column.field.name() != field.name());
    let new_fields = Vec::from_iter(fields.iter().filter(is_new));
    if new_fields.len() == unpaired_columns.len() {
        pairs.extend(unpaired_columns.into_iter().zip(new_fields));
    }
    pairs
}

fn find_column<'a>(rows: &'a RecordBatch, field: &FieldRef) -> Option<&'a ArrayRef> {
    rows.column_by_name(field.name()).filter(|column| column.data_type() == field.data_type())
}

fn compute_hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

/// Returns `None` for a type that has no row format.
fn hash_values(column: &ArrayRef) -> Option<Vec<u64>> {
    let converter = RowConverter::new(vec![SortField::new(column.data_type().clone())]).ok()?;
    Some(converter.convert_columns(std::slice::from_ref(column)).ok()?.iter().map(compute_hash).collect())
}

fn hash_rows(columns: &[Vec<u64>]) -> Vec<u64> {
    let hash_row = |index: usize| columns.iter().fold(0, |hash, column| compute_hash((hash, column[index])));
    (0..columns.first().map_or(0, Vec::len)).map(hash_row).collect()
}
