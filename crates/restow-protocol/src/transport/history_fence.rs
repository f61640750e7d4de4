//! Connects two nodes only while they have the same incarnations (invariant I14).
//!
//! After authentication, both send the id of their lists. If those differ, both send their whole lists, each
//! node adopts those of the other's that are newer, and both send their ids again. A connection ends when either node
//! adopts an incarnation. To spare a cold start most reconnections, it stays if both took part and that incarnation is
//! forced, or is of tables without lists of their own. See [`HistoryFence::exclude_peers`] for the latter.
//!
//! Clients have no list. A node that has just started serves them once it has met a peer, or after a short wait.

use std::collections::BTreeMap;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Fuse, FusedFuture};
use restow_types::directory::IncarnationLists;
use restow_types::{NodeId, deserialize, serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::sync::{SetOnce, watch};
use tokio::time::{Instant, timeout_at};

use super::handshake::{ReadHalf, Stream, WriteHalf};

/// The id of a process that has the nodes' token but no data, such as a tool.
const NO_HISTORY_ID: u64 = 0;
const EMPTY_HISTORY_ID: u64 = 1;
const MAX_LIST_BYTES: u64 = 1 << 30;
/// Shorter than a client waits for a handshake.
const FIRST_PEER_TIMEOUT: Duration = Duration::from_secs(1);

type Reconciler = Box<dyn Fn(NodeId, IncarnationLists) -> BoxFuture<'static, ()> + Send + Sync>;

#[derive(Clone)]
struct FenceState {
    incarnations: Arc<IncarnationLists>,
    is_isolated: bool,
    /// Counts the isolations, so that a connection notices one that has already ended.
    isolation_count: u64,
    /// For some peers, the least length of the directory's list under which a connection must have been opened.
    min_incarnation_counts: Arc<BTreeMap<NodeId, usize>>,
}

impl FenceState {
    fn get_history_id(&self) -> u64 {
        self.incarnations.compute_id().unwrap_or(EMPTY_HISTORY_ID)
    }

    /// Returns whether the connection that `peer` has opened at `admitted` must end.
    fn excludes_peer(&self, peer: NodeId, admitted: &Self) -> bool {
        let admitted_count = admitted.incarnations.directory.len();
        let mut later = self.incarnations.directory.iter().skip(admitted_count);
        self.isolation_count != admitted.isolation_count
            || self.min_incarnation_counts.get(&peer) > Some(&admitted_count)
            || later
                .any(|it| !it.participants.contains_key(&peer) || (it.directory.is_some() && !it.is_forced))
    }
}

pub struct HistoryFence {
    state: watch::Sender<FenceState>,
    reconciler: OnceLock<Reconciler>,
    node: NodeId,
    has_met_peer: SetOnce<()>,
    /// Set by the first client.
    first_peer_deadline: OnceLock<Instant>,
}

impl HistoryFence {
    pub fn new(node: NodeId, incarnations: IncarnationLists, has_peers: bool) -> Arc<Self> {
        let state = FenceState {
            incarnations: Arc::new(incarnations),
            is_isolated: false,
            isolation_count: 0,
            min_incarnation_counts: Arc::default(),
        };
        Arc::new(Self {
            state: watch::Sender::new(state),
            reconciler: OnceLock::new(),
            node,
            has_met_peer: SetOnce::new_with((!has_peers).then_some(())),
            first_peer_deadline: OnceLock::new(),
        })
    }

    pub(super) async fn wait_for_first_peer(&self) {
        let deadline = *self.first_peer_deadline.get_or_init(|| Instant::now() + FIRST_PEER_TIMEOUT);
        _ = timeout_at(deadline, self.has_met_peer.wait()).await;
    }

    /// Makes each peer with another list call `reconcile`, which may then call [`Self::set_incarnations`].
    pub fn set_reconciler(
        &self,
        reconcile: impl Fn(NodeId, IncarnationLists) -> BoxFuture<'static, ()> + Send + Sync + 'static,
    ) {
        _ = self.reconciler.set(Box::new(reconcile));
    }

    /// Offers the lists of `peer` to this node.
    pub async fn reconcile_lists(&self, peer: NodeId, incarnations: IncarnationLists) {
        if let Some(reconcile) = self.reconciler.get() {
            reconcile(peer, incarnations).await;
        }
    }

    pub fn get_incarnations(&self) -> Arc<IncarnationLists> {
        Arc::clone(&self.state.borrow().incarnations)
    }

    pub async fn wait_for_incarnations(&self, condition: impl Fn(&IncarnationLists) -> bool) {
        _ = self.state.subscribe().wait_for(|state| condition(&state.incarnations)).await;
    }

    /// Ends every connection to a node, and accepts none until [`Self::set_incarnations`].
    pub fn isolate_node(&self) {
        self.state.send_modify(|state| {
            state.is_isolated = true;
            state.isolation_count += 1;
        });
    }

    pub fn set_incarnations(&self, incarnations: Arc<IncarnationLists>) {
        self.state.send_modify(|state| {
            let implied_lists = state.incarnations.with_directory_list(incarnations.directory.clone());
            let has_new_own_list = implied_lists.compute_id() != incarnations.compute_id()
                || state.incarnations.compare_tables(&incarnations).values().any(|it| !it.missed.is_empty());
            state.isolation_count += u64::from(has_new_own_list);
            state.incarnations = incarnations;
            state.is_isolated = false;
        });
    }

    /// Ends the connections to `peers` that are older than the first `incarnation_count` of the directory's list. A log
    /// commits under an incarnation only once each participant has adopted it, or is excluded like this.
    pub fn exclude_peers(&self, peers: &[NodeId], incarnation_count: usize) {
        self.state.send_if_modified(|state| {
            let is_new = |peer: &&NodeId| state.min_incarnation_counts.get(peer) < Some(&incarnation_count);
            let counts = Vec::from_iter(peers.iter().filter(is_new).map(|peer| (*peer, incarnation_count)));
            Arc::make_mut(&mut state.min_incarnation_counts).extend(counts.iter().copied());
            !counts.is_empty()
        });
    }
}

/// The terms on which a connection was opened.
#[derive(Clone)]
struct Admission {
    peer: NodeId,
    admitted: FenceState,
    current: watch::Receiver<FenceState>,
    is_excluded: bool,
}

impl Admission {
    fn new(fence: &HistoryFence, peer: NodeId, admitted: FenceState) -> Self {
        let mut current = fence.state.subscribe();
        // The state can have changed during the handshake.
        current.mark_changed();
        Self { peer, admitted, current, is_excluded: false }
    }

    /// Fails once the connection must end. Without a change of the fence, it takes no lock.
    fn check_exclusion(&mut self) -> io::Result<()> {
        if self.current.has_changed().unwrap_or(true) {
            self.is_excluded |= self.current.borrow_and_update().excludes_peer(self.peer, &self.admitted);
        }
        if self.is_excluded { Err(create_mismatch_error()) } else { Ok(()) }
    }

    async fn wait_for_exclusion(mut self) {
        _ = self.current.wait_for(|state| state.excludes_peer(self.peer, &self.admitted)).await;
    }
}

async fn exchange_id(stream: &mut Stream, id: u64) -> io::Result<u64> {
    stream.writer.write_u64_le(id).await?;
    stream.writer.flush().await?;
    stream.reader.read_u64_le().await
}

async fn exchange_list(stream: &mut Stream, incarnations: &IncarnationLists) -> io::Result<IncarnationLists> {
    let Stream { reader, writer } = stream;
    let send = async {
        let bytes = serialize(incarnations);
        writer.write_all(&[&(bytes.len() as u64).to_le_bytes(), &bytes[..]].concat()).await?;
        writer.flush().await
    };
    let receive = async {
        let length = reader.read_u64_le().await?.min(MAX_LIST_BYTES);
        let mut bytes = Vec::new();
        reader.take(length).read_to_end(&mut bytes).await?;
        deserialize(&bytes).map_err(io::Error::other)
    };
    Ok(tokio::try_join!(send, receive)?.1)
}

/// Runs on both ends of a connection between two nodes, after its authentication.
pub(super) async fn compare_histories(
    stream: &mut Stream,
    fence: Option<&Arc<HistoryFence>>,
    peer: NodeId,
) -> io::Result<()> {
    let Some(fence) = fence else { return exchange_id(stream, NO_HISTORY_ID).await.map(drop) };
    let mut state = fence.state.borrow().clone();
    let mut peer_id = exchange_id(stream, state.get_history_id()).await?;
    if peer_id == NO_HISTORY_ID {
        return Ok(());
    }
    if peer_id != state.get_history_id() {
        let incarnations = exchange_list(stream, &state.incarnations).await?;
        fence.reconcile_lists(peer, incarnations).await;
        state = fence.state.borrow().clone();
        peer_id = exchange_id(stream, state.get_history_id()).await?;
    }
    if peer_id != state.get_history_id() || state.is_isolated {
        return Err(create_mismatch_error());
    }
    if peer != fence.node {
        _ = fence.has_met_peer.set(());
    }
    let reader = std::mem::replace(&mut stream.reader, Box::new(tokio::io::empty()));
    let writer = std::mem::replace(&mut stream.writer, Box::new(tokio::io::sink()));
    let admission = Admission::new(fence, peer, state);
    let exclusion = admission.clone().wait_for_exclusion().boxed().fuse();
    stream.reader = Box::new(FencedReader { reader, admission: admission.clone(), exclusion });
    stream.writer = Box::new(FencedWriter { writer, admission });
    Ok(())
}

fn create_mismatch_error() -> io::Error {
    io::Error::other("the two nodes have different histories; see `restow status`")
}

struct FencedReader {
    reader: ReadHalf,
    admission: Admission,
    /// Wakes an idle reader. It can stay pending after the exclusion while its task has no budget left.
    exclusion: Fuse<BoxFuture<'static, ()>>,
}

impl AsyncRead for FencedReader {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.exclusion.is_terminated() || self.exclusion.poll_unpin(context).is_ready() {
            return Poll::Ready(Err(create_mismatch_error()));
        }
        self.admission.check_exclusion()?;
        Pin::new(&mut self.reader).poll_read(context, buffer)
    }
}

/// Keeps a call that has arrived before the exclusion from being answered with a later state.
struct FencedWriter {
    writer: WriteHalf,
    admission: Admission,
}

impl AsyncWrite for FencedWriter {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.admission.check_exclusion()?;
        Pin::new(&mut self.writer).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.writer.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.writer).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.writer).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_excluded_peer_gets_no_response_to_an_earlier_request() {
        let [caller_fence, server_fence] =
            [1, 2].map(|id| HistoryFence::new(NodeId(id), IncarnationLists::default(), true));
        let (caller, server) = tokio::io::duplex(1024);
        let (mut caller, mut server) = (Stream::new(caller), Stream::new(server));
        tokio::try_join!(
            compare_histories(&mut caller, Some(&caller_fence), NodeId(2)),
            compare_histories(&mut server, Some(&server_fence), NodeId(1))
        )
        .unwrap();
        server_fence.exclude_peers(&[NodeId(3)], 1);
        server.writer.write_u8(1).await.unwrap();

        server_fence.exclude_peers(&[NodeId(1)], 1);
        server.writer.write_u8(2).await.unwrap_err();
        server.writer.write_u8(3).await.unwrap_err();
        server.reader.read_u8().await.unwrap_err();

        drop(server);
        let mut received = Vec::new();
        caller.reader.read_to_end(&mut received).await.unwrap();
        assert_eq!(received, [1]);
    }
}
