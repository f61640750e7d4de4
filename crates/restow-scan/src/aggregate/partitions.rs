//! Holds partial groups by the hash of their keys, in memory or in a temporary file, so that threads can merge the
//! partitions independently.

use std::io::{Cursor, ErrorKind};
use std::ops::Range;
use std::sync::Mutex;

use arrow::array::{Array, ArrayRef, RecordBatch};
use arrow::compute::take_arrays;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use restow_types::{Error, Result};

use super::distinct::sort_by_bucket;
use super::hash_index::{PARTITION_HASHER, finish_hash, mix_word};
use super::keys::{get_bytes_accessor, visit_keys, visit_valid_rows};
use crate::SpillFile;

pub(super) const PARTITION_COUNT: usize = 128;

/// Some groups: their keys, then their states.
pub(super) type Columns = Vec<ArrayRef>;

#[derive(Default)]
pub(super) struct Partition {
    pub pieces: Vec<Columns>,
    /// Each range of the spill file is an Arrow IPC stream.
    spilled_ranges: Vec<Range<u64>>,
}

pub(super) fn measure_columns(columns: &[ArrayRef]) -> usize {
    columns.iter().map(|column| column.to_data().get_slice_memory_size().unwrap_or(0)).sum()
}

/// Returns the rows of each partition. The first `key_count` columns are the keys, and there is at least one.
pub(super) fn split_by_partition(columns: &[ArrayRef], key_count: usize) -> Result<Vec<Columns>> {
    let hasher = &*PARTITION_HASHER;
    let mut hashes = vec![hasher.get_seed(); columns[0].len()];
    for key in &columns[..key_count] {
        if key.data_type().is_primitive() || *key.data_type() == arrow::datatypes::DataType::Boolean {
            visit_keys(key, |row, key| hashes[row] = mix_word(hashes[row], key as u64))?;
        } else {
            let get_bytes = get_bytes_accessor(key);
            visit_valid_rows(key, |row| {
                hashes[row] = mix_word(hashes[row], hasher.hash_bytes(get_bytes(row)))
            });
        }
    }
    let partitions: Vec<_> = hashes.iter().map(|hash| finish_hash(*hash) % PARTITION_COUNT as u32).collect();
    let (order, offsets) = sort_by_bucket(&partitions, PARTITION_COUNT);
    let sorted = take_arrays(columns, &order, None)?;
    let slice_rows =
        |range: &[usize]| sorted.iter().map(|column| column.slice(range[0], range[1] - range[0])).collect();
    Ok(offsets.windows(2).map(slice_rows).collect())
}

/// Applies `map` to each item on up to `thread_count` threads, and returns the results in any order.
///
/// The threads are not pooled: a pool would not survive a `fork` of the Python client.
pub(super) fn map_in_parallel<T: Send, R: Send>(
    items: Vec<T>,
    thread_count: usize,
    map: impl Fn(T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    let thread_count = thread_count.min(items.len());
    let items = Mutex::new(items.into_iter());
    let map_items = || std::iter::from_fn(|| items.lock().ok()?.next()).map(&map).collect::<Result<Vec<_>>>();
    std::thread::scope(|scope| {
        // The items of a thread that cannot start go to the others.
        let spawn_thread =
            |_| std::thread::Builder::new().name("merge".into()).spawn_scoped(scope, map_items).ok();
        let threads: Vec<_> = (1..thread_count).filter_map(spawn_thread).collect();
        let mut results = map_items()?;
        for thread in threads {
            results.extend(thread.join().map_err(|_| Error::internal("a merge thread panicked"))??);
        }
        Ok(results)
    })
}

pub(super) fn convert_spill_error(error: std::io::Error) -> Error {
    let advice = match error.kind() {
        ErrorKind::FileTooLarge => "filter its inputs first",
        _ => "set TMPDIR to a directory with free space",
    };
    Error::invalid_input(format!(
        "cannot spill the groups of a query to {}: {error}; {advice}",
        std::env::temp_dir().display()
    ))
}

impl Partition {
    /// Moves the pieces from memory to `file`.
    pub fn spill_pieces(&mut self, file: &SpillFile) -> Result<()> {
        for columns in self.pieces.drain(..) {
            let batch = RecordBatch::try_from_iter(columns.into_iter().map(|column| ("", column)))?;
            let mut writer = StreamWriter::try_new(Vec::new(), batch.schema_ref())?;
            writer.write(&batch)?;
            self.spilled_ranges.push(file.append_bytes(&writer.into_inner()?).map_err(convert_spill_error)?);
        }
        Ok(())
    }

    /// Reads the spilled pieces from `file`, one at a time.
    pub fn read_spilled_pieces(&self, file: &SpillFile) -> impl Iterator<Item = Result<Columns>> {
        self.spilled_ranges.iter().map(|range| {
            let bytes = file.read_range(range.clone()).map_err(convert_spill_error)?;
            let batch = StreamReader::try_new(Cursor::new(bytes), None)?.next();
            Ok(batch.ok_or_else(|| Error::internal("a spilled stream has no batch"))??.columns().to_vec())
        })
    }
}
