//! Reads partitions of a stage's output from the nodes that hold it.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use restow_protocol::ConnectionPool;
use restow_protocol::messages::exchange::{ChunkEntry, ExchangeId, OutputChunks, ReadExchangeOutput, TaskId};
use restow_types::{Error, ErrorKind, NodeId, Result, TokenId};

use crate::output::ChunkHeader;

/// It hides the round trips to many sources, and bounds the responses that a reader holds.
const MAX_RUNNING_READS: usize = 16;
/// A source rejects a read while its queue of responses is full.
const MAX_REJECTION_COUNT: usize = 8;
const REJECTION_DELAY: Duration = Duration::from_millis(100);

/// The chunks of one response.
pub(crate) struct ReceivedChunks {
    pub payload: Bytes,
    pub headers: Vec<ChunkHeader>,
}

/// A source that could not be read, and why.
pub(crate) type LostSource = (NodeId, Error);
pub(crate) type ChunkStream = BoxStream<'static, Result<ReceivedChunks, LostSource>>;

/// Sends one read to a node.
pub(crate) trait OutputSource: Send + Sync + 'static {
    fn read_output<'a>(
        &'a self,
        node: NodeId,
        request: &'a ReadExchangeOutput,
    ) -> BoxFuture<'a, Result<(OutputChunks, Bytes)>>;
}

impl OutputSource for ConnectionPool {
    fn read_output<'a>(
        &'a self,
        node: NodeId,
        request: &'a ReadExchangeOutput,
    ) -> BoxFuture<'a, Result<(OutputChunks, Bytes)>> {
        async move {
            let mut rejection_count = 0;
            loop {
                match self.call_with_payload(node, request, Bytes::new()).await.map_err(Error::from) {
                    Err(error)
                        if error.kind == ErrorKind::Overloaded && rejection_count < MAX_REJECTION_COUNT =>
                    {
                        rejection_count += 1;
                        tokio::time::sleep(REJECTION_DELAY).await;
                    }
                    result => return result,
                }
            }
        }
        .boxed()
    }
}

fn list_headers(response: &OutputChunks, payload: &Bytes) -> Result<Vec<ChunkHeader>> {
    let mut end: usize = 0;
    let create_header = |&ChunkEntry { partition, stream_index, byte_count }: &ChunkEntry| {
        let start = end;
        end = start.saturating_add(byte_count as usize);
        ChunkHeader { partition, stream_index, range: start..end }
    };
    let headers: Vec<_> = response.chunks.iter().map(create_header).collect();
    if end != payload.len() || headers.is_empty() && !response.is_last {
        return Err(Error::internal(format!("received {} bytes for chunks of {end} bytes", payload.len())));
    }
    Ok(headers)
}

/// Returns every chunk of `partitions`. Only those of one partition of one task have a defined order.
pub(crate) fn read_partitions(
    source: Arc<impl OutputSource>,
    exchange: ExchangeId,
    owner: Option<TokenId>,
    mut sources: Vec<(NodeId, Vec<TaskId>)>,
    partitions: Range<u32>,
) -> ChunkStream {
    // All readers would otherwise start at the same node.
    let first_index = rand::random_range(0..=sources.len());
    sources.rotate_left(first_index);
    let read_node = move |(node, tasks)| {
        let request =
            ReadExchangeOutput { exchange, owner, tasks, partitions: partitions.clone(), offset: 0 };
        let source = source.clone();
        let read_next = move |request: Option<ReadExchangeOutput>| {
            let source = source.clone();
            async move {
                let Some(mut request) = request else { return Ok(None) };
                let (response, payload) =
                    source.read_output(node, &request).await.map_err(|error| (node, error))?;
                let headers = list_headers(&response, &payload).map_err(|error| (node, error))?;
                request.offset += headers.len() as u64;
                Ok(Some((ReceivedChunks { payload, headers }, (!response.is_last).then_some(request))))
            }
        };
        stream::try_unfold(Some(request), read_next).boxed()
    };
    stream::iter(sources).flat_map_unordered(MAX_RUNNING_READS, read_node).boxed()
}
