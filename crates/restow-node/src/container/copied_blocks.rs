//! Stages the blocks that the tasks of a large query have encoded, so that they do not pass through its client.

use std::sync::Arc;

use bytes::Bytes;
use restow_protocol::messages::container::CopyBlock;
use restow_protocol::messages::exchange::{BlockSource, ReadExchangeOutput};
use restow_protocol::{Authenticated, HandlerError};
use restow_types::Error;

use super::ContainerService;
use super::staging::handle_write_block;

/// The block is as untrusted as one that the caller sends itself (invariant I5).
pub(super) async fn handle_copy_block(
    service: Arc<ContainerService>,
    Authenticated { caller, request }: Authenticated<CopyBlock>,
) -> Result<(), HandlerError> {
    let CopyBlock { write, source: BlockSource { node, exchange, task, index } } = request;
    service.get_leadership(write.key).await?.uploads.lock().check_owner(write.block.upload, &caller)?;
    let read = ReadExchangeOutput {
        exchange,
        owner: caller.token_id,
        tasks: vec![task],
        partitions: 0..u32::MAX,
        offset: index,
    };
    let response = service.shared.node.pool.call_with_payload(node, &read, Bytes::new()).await;
    let (output, payload) = response.map_err(|error| {
        Error::conflict(format!("cannot read a block of the query's result: {}", Error::from(error)))
    })?;
    let chunk = output.chunks.first().filter(|chunk| chunk.byte_count <= payload.len() as u64);
    let chunk = chunk.ok_or_else(|| Error::invalid_input(format!("the task has no block {index}")))?;
    let bytes = payload.slice(..chunk.byte_count as usize);
    handle_write_block(service, Authenticated { caller, request: write }, bytes).await.map(drop)
}
