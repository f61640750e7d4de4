//! Recognizes the calls that a driver makes after a statement has committed: it fetches the empty result, and closes
//! the prepared statement. Neither reads or changes anything, and an error would tell the caller that nothing was
//! committed. So they must not depend on a node, on the token's validity or on free memory.

use arrow_flight::sql::{ActionClosePreparedStatementRequest, ProstMessageExt, TicketStatementQuery};
use arrow_flight::{Action, Ticket};
use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt, future};
use hyper::Request;
use hyper::body::Frame;
use prost::Message;

const DO_GET_PATH: &str = "/arrow.flight.protocol.FlightService/DoGet";
const DO_ACTION_PATH: &str = "/arrow.flight.protocol.FlightService/DoAction";
const CLOSE_ACTION: &str = "ClosePreparedStatement";
/// A gRPC message starts with a compression flag and a length.
const MESSAGE_HEADER_BYTES: usize = 5;

pub(super) type FrameStream = BoxStream<'static, Result<Frame<Bytes>, hyper::Error>>;

/// Returns the message that stands for `request` if that is such a call, whose body it then discards. Otherwise the
/// body stays complete.
pub(super) async fn recognize_final_call(request: &mut Request<FrameStream>) -> Option<Bytes> {
    let (expected_prefix, message) = match request.uri().path() {
        DO_GET_PATH => {
            let message =
                Ticket::new(TicketStatementQuery::default().as_any().encode_to_vec()).encode_to_vec();
            (message.clone(), message)
        }
        DO_ACTION_PATH => {
            let body = ActionClosePreparedStatementRequest::default().as_any().encode_to_vec();
            (
                Action::new(CLOSE_ACTION, Bytes::new()).encode_to_vec(),
                Action::new(CLOSE_ACTION, body).encode_to_vec(),
            )
        }
        _ => return None,
    };
    let mut frames = std::mem::replace(request.body_mut(), stream::empty().boxed()).fuse();
    let mut prefix = Vec::new();
    let mut failure = None;
    while prefix.len() < MESSAGE_HEADER_BYTES + expected_prefix.len() && failure.is_none() {
        match frames.next().await {
            Some(Ok(frame)) => prefix.extend_from_slice(frame.data_ref().map_or(&[], |data| data)),
            Some(Err(error)) => failure = Some(Err(error)),
            None => break,
        }
    }
    if !prefix.get(MESSAGE_HEADER_BYTES..).is_some_and(|rest| rest.starts_with(&expected_prefix)) {
        *request.body_mut() =
            stream::iter([Ok(Frame::data(prefix.into()))].into_iter().chain(failure)).chain(frames).boxed();
        return None;
    }
    // A handle can be large, and a driver can fail a call that ends while it still sends.
    _ = frames.try_for_each(|_| future::ok(())).await;
    Some([&[0], &(message.len() as u32).to_be_bytes()[..], &message].concat().into())
}
