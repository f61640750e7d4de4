//! A Flight SQL server that does no work, with which `bench/client_overhead.py` measures the driver's own cost.
//!
//! It prints its URL, and answers every statement with the rows of one Arrow IPC stream file, encoded in advance.

use std::convert::Infallible;
use std::error::Error;
use std::fs::File;
use std::sync::Arc;

use arrow::ipc::reader::StreamReader;
use arrow_flight::sql::{ActionCreatePreparedStatementResult, ProstMessageExt};
use arrow_flight::utils::batches_to_flight_data;
use arrow_flight::{FlightEndpoint, FlightInfo, Ticket};
use bytes::{BufMut, Bytes};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::header::{CONTENT_TYPE, HeaderName, HeaderValue};
use hyper::server::conn::http2;
use hyper::service::service_fn;
use hyper::{HeaderMap, Request, Response};
use hyper_util::rt::{TokioExecutor, TokioIo};
use prost::Message;
use restow_gateway::BatchedStream;
use tokio::net::TcpListener;

/// The body of each method's response.
struct Replies {
    action: Bytes,
    flight_info: Bytes,
    rows: Bytes,
}

fn encode_messages(messages: impl IntoIterator<Item = impl Message>) -> Bytes {
    let mut body = Vec::new();
    for message in messages {
        body.put_u8(0);
        body.put_u32(message.encoded_len() as u32);
        message.encode_raw(&mut body);
    }
    body.into()
}

fn create_replies(path: &str) -> Result<Replies, Box<dyn Error>> {
    let reader = StreamReader::try_new(File::open(path)?, None)?;
    let schema = reader.schema();
    let statement = ActionCreatePreparedStatementResult::default();
    Ok(Replies {
        action: encode_messages([arrow_flight::Result::new(statement.as_any().encode_to_vec())]),
        flight_info: encode_messages([
            FlightInfo::new().with_endpoint(FlightEndpoint::new().with_ticket(Ticket::new("")))
        ]),
        rows: encode_messages(batches_to_flight_data(&schema, &reader.collect::<Result<Vec<_>, _>>()?)?),
    })
}

async fn answer_call(
    replies: Arc<Replies>,
    request: Request<Incoming>,
) -> hyper::Result<Response<impl hyper::body::Body<Data = Bytes, Error = Infallible>>> {
    let (head, body) = request.into_parts();
    let is_metadata = String::from_utf8_lossy(&body.collect().await?.to_bytes()).contains("CommandGet");
    let (body, status) = match head.uri.path().rsplit('/').next() {
        Some("DoAction") => (replies.action.clone(), tonic::Code::Ok),
        Some("GetFlightInfo") if !is_metadata => (replies.flight_info.clone(), tonic::Code::Ok),
        Some("DoGet") => (replies.rows.clone(), tonic::Code::Ok),
        _ => (Bytes::new(), tonic::Code::Unimplemented),
    };
    let trailers = HeaderMap::from_iter([(HeaderName::from_static("grpc-status"), (status as i32).into())]);
    let mut response = Response::new(Full::new(body).with_trailers(std::future::ready(Some(Ok(trailers)))));
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("application/grpc"));
    Ok(response)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let replies = Arc::new(create_replies(&std::env::args().nth(1).ok_or("usage: replay_server FILE")?)?);
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    println!("grpc://{}", listener.local_addr()?);
    loop {
        let (stream, _) = listener.accept().await?;
        stream.set_nodelay(true)?;
        let replies = replies.clone();
        let service = service_fn(move |request| answer_call(replies.clone(), request));
        let stream = BatchedStream::new(Box::new(stream));
        let connection =
            http2::Builder::new(TokioExecutor::new()).serve_connection(TokioIo::new(stream.clone()), service);
        tokio::spawn(async move { stream.run_connection(connection).await });
    }
}
