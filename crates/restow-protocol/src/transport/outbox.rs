//! The bounded queue of one connection's outgoing frames.

use std::io::{self, IoSlice};
use std::mem;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::AsyncWriteExt;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};

use super::frame::Frame;
use super::handshake::WriteHalf;

/// A larger frame is accepted only by an empty queue.
const MAX_QUEUED_BYTES: usize = 32 << 20;
/// Copying a smaller payload is cheaper than a separate segment of the vectored write.
const MAX_COPIED_PAYLOAD_BYTES: usize = 4 << 10;

#[derive(Default)]
struct Batch {
    segments: Vec<Bytes>,
    /// The bytes that follow `segments`.
    tail: Vec<u8>,
    permit_count: usize,
}

pub struct Outbox {
    batch: Mutex<Batch>,
    has_frames: Notify,
    /// One permit per byte that may still be queued.
    capacity: Semaphore,
}

impl Outbox {
    pub fn new() -> Self {
        Self {
            batch: Mutex::default(),
            has_frames: Notify::new(),
            capacity: Semaphore::new(MAX_QUEUED_BYTES),
        }
    }

    /// Waits until `frame` fits. Returns `None` once the outbox is closed.
    pub async fn reserve(&self, frame: &Frame) -> Option<SemaphorePermit<'_>> {
        self.capacity.acquire_many(get_permit_count(frame)).await.ok()
    }

    pub async fn wait_for_capacity(&self) {
        if self.capacity.available_permits() == 0 {
            drop(self.capacity.acquire().await);
        }
    }

    /// Queues `frame` if it fits now, and returns whether it did.
    pub fn try_push(&self, frame: &Frame) -> bool {
        self.capacity.try_acquire_many(get_permit_count(frame)).map(|permit| self.push(frame, permit)).is_ok()
    }

    pub fn push(&self, frame: &Frame, permit: SemaphorePermit<'_>) {
        let mut batch = self.batch.lock();
        let was_empty = batch.permit_count == 0;
        batch.permit_count += permit.num_permits();
        permit.forget();
        frame.encode_prefix(&mut batch.tail);
        if frame.payload.len() <= MAX_COPIED_PAYLOAD_BYTES {
            batch.tail.extend_from_slice(&frame.payload);
        } else {
            let prefix = mem::take(&mut batch.tail).into();
            batch.segments.extend([prefix, frame.payload.clone()]);
        }
        drop(batch);
        if was_empty {
            self.has_frames.notify_one();
        }
    }

    pub fn close(&self) {
        self.capacity.close();
        *self.batch.lock() = Batch::default();
    }

    /// Writes queued frames until the stream fails, or its peer reads nothing for `stall_timeout`.
    pub async fn write_frames(&self, mut stream: WriteHalf, stall_timeout: Duration) -> io::Result<()> {
        loop {
            self.has_frames.notified().await;
            // Tasks that are ready to run queue their frames first, so that they share the system call.
            tokio::task::yield_now().await;
            let batch = mem::take(&mut *self.batch.lock());
            let segments = batch.segments.iter().map(|segment| &segment[..]).chain([&batch.tail[..]]);
            let mut slices: Vec<_> =
                segments.filter(|segment| !segment.is_empty()).map(IoSlice::new).collect();
            let mut remaining = &mut slices[..];
            while !remaining.is_empty() {
                let byte_count =
                    tokio::time::timeout(stall_timeout, stream.write_vectored(remaining)).await??;
                IoSlice::advance_slices(&mut remaining, byte_count);
            }
            // TLS holds back what the socket did not take.
            tokio::time::timeout(stall_timeout, stream.flush()).await??;
            self.capacity.add_permits(batch.permit_count);
        }
    }
}

fn get_permit_count(frame: &Frame) -> u32 {
    frame.get_byte_count().min(MAX_QUEUED_BYTES) as u32
}
