//! The messages between nodes.
//!
//! They are encoded with postcard and converted to raft-rs's types field by field. Protobuf never parses
//! network bytes, and a peer cannot express the local message types on which raft-rs panics.

use bytes::Bytes;
use restow_types::GroupId;
use serde::{Deserialize, Serialize};

use crate::storage::Entry;
use crate::{Checkpoint, LogPosition, Membership};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Message {
    /// Asks whether a node that missed commits of idle groups is reachable again.
    Ping,
    Pong,
    Group(GroupId, Envelope),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub term: u64,
    /// The sender's session. It changes when the sender restarts or learns that a peer did.
    pub session: u64,
    /// In a request, the sender's challenge. In a response, the challenge of the request.
    pub challenge: u64,
    pub body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    Append(LogSegment),
    /// `rejection_hint` is set if the entry at `index` does not match.
    AppendResponse {
        index: u64,
        rejection_hint: Option<LogPosition>,
    },
    /// With `is_idle`, a follower whose log ends at `commit` stops its election timer.
    Heartbeat {
        commit: LogPosition,
        is_idle: bool,
        /// Whether the follower stays behind the commit index.
        is_lagging: bool,
    },
    /// `idle_index` is the last index of a follower that is now idle.
    HeartbeatResponse {
        idle_index: Option<u64>,
    },
    VoteRequest {
        kind: VoteKind,
        last: LogPosition,
        commit: LogPosition,
    },
    VoteResponse {
        is_pre_vote: bool,
        is_granted: bool,
        commit: LogPosition,
    },
    TimeoutNow,
    Wake,
    /// Asks a follower to confirm that it has seen no later term.
    ReadProbe(ReadContext),
    ReadProbeResponse {
        context: ReadContext,
        peer_commit_bound: LogPosition,
    },
    /// Asks another follower to answer once it has synced this entry, in the entry's term.
    CommitProbe(LogPosition),
    CommitProbeResponse(LogPosition),
    ReadIndexRequest(ReadContext),
    ReadIndexResponse {
        context: ReadContext,
        commit: LogPosition,
    },
    RecoveryProbe {
        nonce: u64,
    },
    RecoveryProbeResponse {
        nonce: u64,
        report: Box<ReplicaReport>,
    },
    /// Asks any peer whose log reaches `min_log_position` for its entries from `next_index`.
    CopyRequest {
        min_log_position: LogPosition,
        next_index: u64,
    },
    CopyResponse {
        last: LogPosition,
        segment: LogSegment,
    },
    SnapshotRequest {
        checksum: u64,
        offset: u64,
    },
    SnapshotChunk(SnapshotChunk),
    /// Asks for a snapshot of `epoch` or later, because the sender may have applied entries that were lost.
    ReplacementRequest {
        epoch: u64,
    },
    /// The group has lost acknowledged entries in the epoch of the envelope's term.
    Diverged,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VoteKind {
    PreVote,
    Election,
    /// An election that followers join even if they have just heard from a leader.
    Forced,
}

/// Identifies one round of reads. No context is ever used twice, so a delayed response confirms nothing new.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadContext {
    pub boot_nonce: u64,
    pub round: u64,
}

/// The entries that follow `previous`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LogSegment {
    pub previous: LogPosition,
    pub entries: Vec<Entry>,
    pub commit_index: u64,
}

impl LogSegment {
    /// Iterates over `previous` and the positions of the entries.
    pub fn iter_positions(&self) -> impl Iterator<Item = LogPosition> {
        let terms = std::iter::once(self.previous.term).chain(self.entries.iter().map(|entry| entry.term));
        terms.zip(self.previous.index..).map(|(term, index)| LogPosition { term, index })
    }

    /// Returns whether the segment can come from the log of a replica in `term`.
    pub fn is_valid(&self, term: u64) -> bool {
        let terms = self.entries.iter().map(|entry| entry.term);
        (self.previous.term == 0) == (self.previous.index == 0)
            && self.previous.index < u64::MAX / 2
            && self.entries.iter().all(|entry| entry.term > 0)
            && std::iter::once(self.previous.term).chain(terms).chain([term]).is_sorted()
    }
}

/// A state, and the part of the log that must replace the receiver's together with it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Snapshot {
    pub checkpoint: Checkpoint,
    /// The sender's entries after the checkpoint, if none of its last epoch has been applied. A receiver that has
    /// diverged may be needed to commit one, and must not drop its own log for less than the sender's.
    pub tail: Vec<Entry>,
}

impl Snapshot {
    pub fn get_tail_segment(&self) -> LogSegment {
        LogSegment { previous: self.checkpoint.position, entries: self.tail.clone(), commit_index: 0 }
    }

    pub fn get_last_position(&self) -> LogPosition {
        let LogPosition { term, index } = self.checkpoint.position;
        LogPosition {
            term: self.tail.last().map_or(term, |entry| entry.term),
            index: index + self.tail.len() as u64,
        }
    }
}

/// A part of a serialized [`Snapshot`], which `checksum` identifies.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SnapshotChunk {
    pub checksum: u64,
    pub total_bytes: u64,
    pub offset: u64,
    pub bytes: Bytes,
    /// Whether the sender is the leader of the envelope's term. Otherwise it answers a `CopyRequest`.
    pub is_from_leader: bool,
}

/// What a replica tells a peer that is in the recovery gate.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaReport {
    pub term: u64,
    pub last: LogPosition,
    pub applied: LogPosition,
    /// The membership at `applied`.
    pub membership: Membership,
    /// The membership entries after `applied`, with their indexes.
    pub pending_memberships: Vec<(u64, Membership)>,
    /// Whether the replica is non-voting and has no log, so that its disk may have been replaced.
    pub is_empty: bool,
    /// Whether the replica is known to have lost synced writes.
    pub is_corrupt: bool,
    /// Whether the replica is non-voting and has no proof that its disk is current.
    pub is_recovering: bool,
}
