//! How many connections clients may hold, and how much of a response the kernel queues for one.

use std::io;
use std::sync::Arc;

use rustix::process::{Resource, getrlimit};
use tokio::net::TcpStream;

pub(super) const MAX_CONNECTIONS: usize = 32_768;

/// Counts the connections of clients. Each holds a clone.
#[derive(Clone, Default)]
pub(super) struct ClientConnections(Arc<()>);

impl ClientConnections {
    /// Clients leave a quarter of the connections and file descriptors to other nodes and to the replicas' files.
    pub fn add_connection(&self) -> io::Result<Self> {
        let descriptor_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let limit = descriptor_limit.min(MAX_CONNECTIONS as u64) as usize / 4 * 3;
        let connection = self.clone();
        if Arc::strong_count(&self.0) - 1 > limit {
            tracing::warn!("rejected a client: clients already hold {limit} connections");
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        Ok(connection)
    }
}

/// Linux wakes a writer only once a third of the send buffer is free, which can be over a megabyte. A caller behind a
/// slow tunnel would then seem to have stalled, although it reads all the time.
pub(super) fn limit_unsent_bytes(socket: &TcpStream) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(socket).set_tcp_notsent_lowat(128 << 10)?;
    Ok(())
}
