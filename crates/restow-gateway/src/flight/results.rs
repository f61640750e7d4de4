//! Encodes results as Flight messages, at the pace of the caller.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use arrow_flight::FlightData;
use arrow_flight::encode::FlightDataEncoderBuilder;
use arrow_flight::error::FlightError;
use futures::stream::BoxStream;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use restow_client::{Error, Result, SqlResult};
use tokio::sync::mpsc;
use tonic::Status;

use super::convert_error;
use crate::queries::RunningQuery;
use crate::results::{READ_TIMEOUT, record_progress, split_batches};

const QUEUED_MESSAGE_COUNT: usize = 4;

pub(super) type MessageStream = BoxStream<'static, Result<FlightData, Status>>;

/// Waits for the first batch, so that a small result is complete and travels in one packet with its headers.
pub(super) async fn start_result(result: SqlResult, query: Arc<RunningQuery>) -> Result<MessageStream> {
    let schema = result.get_schema().clone();
    let mut result = record_progress(result, query.clone());
    let first = stream::iter(result.try_next().await?.map(Ok));
    Ok(match result.next().now_or_never() {
        Some(None) => encode_batches(schema, first),
        second => {
            let messages = encode_batches(schema, first.chain(stream::iter(second.flatten())).chain(result));
            let guard = query.create_call_guard();
            let messages = prefetch_messages(messages, async move { query.wait_for_cancellation().await });
            messages.inspect(move |_| _ = &guard).boxed()
        }
    })
}

pub(super) fn encode_batches(
    schema: SchemaRef,
    batches: impl Stream<Item = Result<RecordBatch>> + Send + 'static,
) -> MessageStream {
    let slices = split_batches(batches);
    // The encoder's own splitting counts a shared buffer once per column, which makes its messages tiny.
    let builder = FlightDataEncoderBuilder::new().with_schema(schema).with_max_flight_data_size(usize::MAX);
    builder.build(slices.map_err(|error| FlightError::from(convert_error(error)))).err_into().boxed()
}

/// Encodes on a task of its own, while the call's task sends. Dropping the stream drops `messages`.
fn prefetch_messages(
    mut messages: MessageStream,
    cancellation: impl Future<Output = Error> + Send + 'static,
) -> MessageStream {
    let (sender, receiver) = mpsc::channel(QUEUED_MESSAGE_COUNT);
    let producer = tokio::spawn(async move {
        let send_messages = async {
            while let Some(message) = messages.try_next().await? {
                sender.send_timeout(message, READ_TIMEOUT).await.map_err(|_| {
                    Status::deadline_exceeded(format!("the result was not read for {READ_TIMEOUT:?}"))
                })?;
            }
            Ok::<_, Status>(())
        };
        tokio::select! {
            result = send_messages => result,
            error = cancellation => Err(convert_error(error)),
            () = sender.closed() => Ok(()),
        }
    });
    let messages = stream::try_unfold((receiver, producer), |(mut receiver, producer)| async move {
        match receiver.recv().await {
            Some(message) => Ok(Some((message, (receiver, producer)))),
            // An error or a panic also closes the channel, and must not look like the end of the result.
            None => producer.await.map_err(|error| Status::internal(error.to_string()))?.map(|()| None),
        }
    });
    messages.boxed()
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};
    use std::time::Duration;

    use arrow::array::{ArrayRef, Int64Array};

    use super::*;

    fn stream_batches(
        schema: SchemaRef,
        batches: impl Stream<Item = Result<RecordBatch>> + Send + 'static,
    ) -> MessageStream {
        prefetch_messages(encode_batches(schema, batches), std::future::pending())
    }

    fn create_batch(row_count: i64) -> RecordBatch {
        let column: ArrayRef = Arc::new(Int64Array::from_iter_values(0..row_count));
        RecordBatch::try_from_iter([("id", column)]).unwrap()
    }

    #[tokio::test]
    async fn an_unread_result_stops_the_query() {
        let batch = create_batch(1);
        let batch_count = Arc::new(AtomicUsize::new(0));
        let schema = batch.schema();
        let counter = batch_count.clone();
        let batches = stream::repeat(Ok(batch)).inspect(move |_| _ = counter.fetch_add(1, Ordering::Relaxed));
        let _messages = stream_batches(schema, batches);
        for _ in 0..100 {
            tokio::task::yield_now().await;
        }
        assert_eq!(batch_count.load(Ordering::Relaxed), QUEUED_MESSAGE_COUNT);
    }

    #[tokio::test]
    async fn dropping_the_result_cancels_a_query_that_yields_no_rows() {
        let (sender, mut receiver) = mpsc::channel(1);
        let batches = stream::poll_fn(move |context| receiver.poll_recv(context));
        let mut messages = stream_batches(create_batch(0).schema(), batches);
        messages.try_next().await.unwrap();
        drop(messages);
        tokio::time::timeout(Duration::from_secs(60), sender.closed()).await.unwrap();
    }

    #[tokio::test]
    async fn a_large_batch_is_split_and_a_later_error_is_reported() {
        let batch = create_batch(1 << 20);
        let items = [Ok(batch.clone()), Err(Error::overloaded("the queue is full"))];
        let messages: Vec<_> = stream_batches(batch.schema(), stream::iter(items)).collect().await;
        assert_eq!(messages.len(), 1 + 4 + 1);
        assert_eq!(messages[5].as_ref().unwrap_err().code(), tonic::Code::ResourceExhausted);
    }
}
