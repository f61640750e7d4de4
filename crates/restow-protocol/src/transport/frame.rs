//! The wire format: a fixed header, a postcard message and a raw payload.

use std::io;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes};
use restow_types::{Error, Result};
use tokio::io::{AsyncReadExt, BufReader};

use super::activity::ActivityFlag;
use super::handshake::ReadHalf;

pub const MAX_MESSAGE_BYTES: usize = 64 << 20;
pub const MAX_PAYLOAD_BYTES: usize = 128 << 20;

const HEADER_BYTES: usize = 21;
const READ_BUFFER_BYTES: usize = 32 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FrameKind {
    Request,
    Response,
    /// The message is a [`crate::HandlerError`].
    Failure,
    Cancel,
    Heartbeat,
    /// The payload is a consensus message, which has no response.
    Consensus,
    /// The payload is the next part of a response's message. The message of the `Response` frame is the last part.
    ResponsePart,
    /// A request whose message ends with the proof of a token; see [`super::delegation`].
    DelegatedRequest,
}

impl FrameKind {
    fn decode(code: u8) -> Option<Self> {
        [
            Self::Request,
            Self::Response,
            Self::Failure,
            Self::Cancel,
            Self::Heartbeat,
            Self::Consensus,
            Self::ResponsePart,
            Self::DelegatedRequest,
        ]
        .into_iter()
        .find(|kind| *kind as u8 == code)
    }
}

pub struct Frame {
    pub kind: FrameKind,
    pub call_id: u64,
    /// A response has [`Self::get_node_time`] here.
    pub method_id: u32,
    pub message: Vec<u8>,
    pub payload: Bytes,
}

impl Frame {
    /// Creates a frame with no method, message or payload.
    pub fn new(kind: FrameKind, call_id: u64) -> Self {
        Self { kind, call_id, method_id: 0, message: Vec::new(), payload: Bytes::new() }
    }

    /// Returns how long the node took to produce this response.
    pub fn get_node_time(&self) -> Duration {
        Duration::from_micros(self.method_id.into())
    }

    pub fn set_node_time(&mut self, duration: Duration) {
        self.method_id = duration.as_micros().try_into().unwrap_or(u32::MAX);
    }

    pub fn get_byte_count(&self) -> usize {
        HEADER_BYTES + self.message.len() + self.payload.len()
    }

    pub fn check_limits(&self) -> Result<()> {
        check_lengths(self.message.len(), self.payload.len())
    }

    /// Appends everything but the payload. The caller has checked the limits.
    pub fn encode_prefix(&self, output: &mut Vec<u8>) {
        output.put_u8(self.kind as u8);
        output.put_u64_le(self.call_id);
        output.put_u32_le(self.method_id);
        output.put_u32_le(self.message.len() as u32);
        output.put_u32_le(self.payload.len() as u32);
        output.put_slice(&self.message);
    }
}

fn check_lengths(message_length: usize, payload_length: usize) -> Result<()> {
    if message_length > MAX_MESSAGE_BYTES || payload_length > MAX_PAYLOAD_BYTES {
        return Err(Error::invalid_input(format!(
            "a message of {message_length} bytes with a payload of {payload_length} bytes exceeds the limits of \
             {MAX_MESSAGE_BYTES} and {MAX_PAYLOAD_BYTES} bytes; split the request"
        )));
    }
    Ok(())
}

/// A header whose lengths are within the limits.
pub struct FrameHeader {
    kind: FrameKind,
    call_id: u64,
    method_id: u32,
    pub message_length: usize,
    pub payload_length: usize,
}

impl FrameHeader {
    pub fn get_body_length(&self) -> usize {
        self.message_length + self.payload_length
    }

    pub fn create_frame(self, message: Vec<u8>, payload: Vec<u8>) -> Frame {
        Frame {
            kind: self.kind,
            call_id: self.call_id,
            method_id: self.method_id,
            message,
            payload: payload.into(),
        }
    }
}

pub struct FrameReader<'a> {
    stream: BufReader<ReadHalf>,
    /// Set on every read, so that a large frame on a slow link counts as activity before it is complete.
    has_received: &'a ActivityFlag,
}

impl<'a> FrameReader<'a> {
    pub fn new(stream: ReadHalf, has_received: &'a ActivityFlag) -> Self {
        Self { stream: BufReader::with_capacity(READ_BUFFER_BYTES, stream), has_received }
    }

    pub fn has_buffered_bytes(&self) -> bool {
        !self.stream.buffer().is_empty()
    }

    pub async fn read_header(&mut self) -> io::Result<FrameHeader> {
        let mut bytes = [0; HEADER_BYTES];
        self.stream.read_exact(&mut bytes).await?;
        self.has_received.set();
        let mut bytes = &bytes[..];
        let code = bytes.get_u8();
        let header = FrameHeader {
            kind: FrameKind::decode(code)
                .ok_or_else(|| io::Error::other(format!("unknown frame kind {code}")))?,
            call_id: bytes.get_u64_le(),
            method_id: bytes.get_u32_le(),
            message_length: bytes.get_u32_le() as usize,
            payload_length: bytes.get_u32_le() as usize,
        };
        check_lengths(header.message_length, header.payload_length).map_err(io::Error::other)?;
        Ok(header)
    }

    /// The payload gets its own allocation, so holding it retains no other frame.
    pub async fn read_body(&mut self, header: FrameHeader) -> io::Result<Frame> {
        let mut message = Vec::new();
        let mut payload = Vec::new();
        self.fill_buffer(&mut message, header.message_length).await?;
        self.fill_buffer(&mut payload, header.payload_length).await?;
        Ok(header.create_frame(message, payload))
    }

    /// Extends `bytes` to `length`. If the future is dropped, `bytes` has all that was read.
    pub async fn fill_buffer(&mut self, bytes: &mut Vec<u8>, length: usize) -> io::Result<()> {
        bytes.reserve_exact(length - bytes.len());
        while bytes.len() < length {
            let remaining = length - bytes.len();
            let mut buffer = (&mut *bytes).limit(remaining);
            let read = self.stream.read_buf(&mut buffer);
            if tokio::time::timeout(super::STALL_TIMEOUT, read).await?? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            self.has_received.set();
        }
        Ok(())
    }
}
