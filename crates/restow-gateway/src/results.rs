//! Counts, checks and splits the batches of a result, for either protocol.

use std::sync::Arc;
use std::task::{Poll, ready};
use std::time::Duration;

use arrow::array::RecordBatch;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use restow_client::{Error, Result, SqlResult, measure_batch};

use crate::queries::RunningQuery;

const TARGET_MESSAGE_BYTES: usize = 2 << 20;
/// Any stored row fits.
const MIN_ROW_LIMIT_BYTES: usize = 64 << 20;
/// A query whose caller reads nothing for this long is cancelled.
pub(crate) const READ_TIMEOUT: Duration = Duration::from_secs(600);

pub(crate) fn record_progress(
    mut result: SqlResult,
    query: Arc<RunningQuery>,
) -> impl Stream<Item = Result<RecordBatch>> + Unpin {
    stream::poll_fn(move |context| {
        let item = ready!(result.poll_next_unpin(context));
        let item = item.map(|batch| check_row_sizes(batch?, query.get_limit_bytes()));
        query.record_progress(item.as_ref(), result.get_statistics().rows_scanned);
        Poll::Ready(item)
    })
}

/// The columns of a row can share one value, of which a message has a copy for each.
fn check_row_sizes(batch: RecordBatch, limit_bytes: usize) -> Result<RecordBatch> {
    let limit_bytes = limit_bytes.max(MIN_ROW_LIMIT_BYTES);
    if measure_batch(&batch) > limit_bytes
        && let Some(row_bytes) = split_batch(batch.clone()).map(|slice| measure_batch(&slice)).max()
        && row_bytes > limit_bytes
    {
        return Err(Error::invalid_input(format!(
            "a row of the result needs {row_bytes} bytes of memory, and the query's limit is {limit_bytes}"
        )));
    }
    Ok(batch)
}

pub(crate) fn split_batches(
    batches: impl Stream<Item = Result<RecordBatch>>,
) -> impl Stream<Item = Result<RecordBatch>> {
    batches.map_ok(|batch| stream::iter(split_batch(batch).map(Ok::<_, Error>))).try_flatten()
}

/// A slice exceeds [`TARGET_MESSAGE_BYTES`] only if it is one row. Rows can differ widely in size.
fn split_batch(batch: RecordBatch) -> impl Iterator<Item = RecordBatch> {
    let mut pending = vec![batch];
    std::iter::from_fn(move || {
        loop {
            let batch = pending.pop().filter(|batch| batch.num_rows() > 0)?;
            let row_count = batch.num_rows();
            if row_count == 1 || measure_batch(&batch) <= TARGET_MESSAGE_BYTES {
                return Some(batch);
            }
            let half = row_count / 2;
            pending.extend([batch.slice(half, row_count - half), batch.slice(0, half)]);
        }
    })
}
