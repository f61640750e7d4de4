//! Decides which accepted connection begins its handshake next.
//!
//! A caller gives up on a handshake after 2 s, and connects again. If a saturated node shared its CPU time among all
//! handshakes, or took them in order, none would end in time, and the retries would keep it saturated. So only a few
//! run at once, and the newest connection goes first. See journal/many-machines.md.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::{Instant, sleep, timeout};

const HANDSHAKES_PER_CORE: usize = 32;
/// A handshake that takes longer is waiting for its caller, so it no longer counts. A saturated node notices this
/// late, which is what limits its rate.
const MAX_TURN_DURATION: Duration = Duration::from_millis(50);
/// Past these, the oldest waiting connection is closed. Its caller has given up, or soon will.
const MAX_WAITING_COUNT: usize = 2048;
const MAX_WAIT: Duration = Duration::from_secs(2);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);

pub(super) struct HandshakeQueue {
    listener: TcpListener,
    /// The oldest first.
    waiting: VecDeque<(TcpStream, SocketAddr, Instant)>,
    permits: Arc<Semaphore>,
}

/// Dropping it ends the turn of a handshake.
pub(super) struct HandshakeTurn {
    _end_sender: oneshot::Sender<()>,
}

impl HandshakeTurn {
    fn new(permit: OwnedSemaphorePermit) -> Self {
        let (sender, receiver) = oneshot::channel();
        tokio::spawn(async move {
            _ = timeout(MAX_TURN_DURATION, receiver).await;
            drop(permit);
        });
        Self { _end_sender: sender }
    }
}

impl HandshakeQueue {
    pub fn new(listener: TcpListener) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            listener,
            waiting: VecDeque::new(),
            permits: Arc::new(Semaphore::new(HANDSHAKES_PER_CORE * core_count)),
        }
    }

    /// Returns the next connection, once it is its turn.
    pub async fn accept_connection(&mut self) -> (TcpStream, SocketAddr, HandshakeTurn) {
        loop {
            while self.waiting.len() > MAX_WAITING_COUNT
                || self.waiting.front().is_some_and(|it| it.2.elapsed() > MAX_WAIT)
            {
                self.waiting.pop_front();
            }
            tokio::select! {
                biased;
                Ok(permit) = Arc::clone(&self.permits).acquire_owned(), if !self.waiting.is_empty() => {
                    if let Some((socket, address, _)) = self.waiting.pop_back() {
                        return (socket, address, HandshakeTurn::new(permit));
                    }
                }
                accepted = self.listener.accept() => match accepted {
                    Ok((socket, address)) => self.waiting.push_back((socket, address, Instant::now())),
                    Err(error) => {
                        tracing::warn!("cannot accept a connection: {error}");
                        sleep(ACCEPT_RETRY_DELAY).await;
                    }
                },
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_newest_connection_gets_the_next_turn_and_a_stalled_handshake_loses_its_own() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let mut queue =
            HandshakeQueue { permits: Arc::new(Semaphore::new(0)), ..HandshakeQueue::new(listener) };
        let callers = [(); 3].map(|()| std::net::TcpStream::connect(address).unwrap());
        while queue.waiting.len() < callers.len() {
            assert!(timeout(Duration::from_millis(1), queue.accept_connection()).await.is_err());
        }
        queue.permits.add_permits(1);
        let mut turns = Vec::new();
        for caller in callers.iter().rev() {
            let (_, caller_address, turn) = queue.accept_connection().await;
            assert_eq!(caller_address, caller.local_addr().unwrap());
            turns.push(turn);
        }
    }
}
