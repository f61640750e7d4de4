//! Timeouts and limits. Time is counted in ticks, so a paused process sees no time pass.

use std::ops::Range;
use std::time::Duration;

pub const TICK_INTERVAL: Duration = Duration::from_millis(50);

pub const HEARTBEAT_TICKS: u32 = 2;
/// A follower ignores vote requests for this long after it heard from its leader.
pub const LEADER_STICKINESS_TICKS: usize = 7;
pub const ELECTION_TIMEOUT_TICKS: Range<u32> = 9..13;
/// The timeout when no leader is known. It grows with each failed attempt. Pre-votes disrupt nothing.
pub const ELECTION_RETRY_TICKS: Range<u32> = 2..7;
pub const MAX_ELECTION_BACKOFF_TICKS: u32 = 20;
/// The time that a term gets to elect a leader doubles with each one that failed, up to this factor.
pub const MAX_TERM_BACKOFF_FACTOR: u32 = 16;
/// A leader steps down when no majority has answered for this long.
pub const QUORUM_TIMEOUT_TICKS: u32 = 20;
/// A follower that answers and has not reached the commit index of this long ago is reported as lagging.
pub const MAX_LAG_TICKS: u32 = 100;
/// A leader without requests for this long makes its group idle.
pub const IDLE_DELAY_TICKS: u32 = 20;
/// The interval at which an unanswered probe, wake-up or transfer request is repeated.
pub const RETRY_TICKS: u32 = 4;
/// The interval at which a node checks for the return of a peer that idle groups left behind.
pub const PING_TICKS: u32 = 40;
/// A non-voting replica waits this long for a missing peer before it asks the witness.
pub const WITNESS_DELAY_TICKS: u32 = 8;
pub const READ_TIMEOUT_TICKS: u32 = 40;
pub const REQUEST_TIMEOUT_TICKS: u32 = 100;
/// A snapshot transfer without progress is restarted after this long, and dropped after five times as long.
pub const SNAPSHOT_RETRY_TICKS: u32 = 20;

/// The limit on a group's entries that are proposed and not applied.
pub const MAX_PENDING_ENTRIES: u64 = 8192;
/// The limit on a group's log. It is reached only if checkpoints fail.
pub const MAX_LOG_BYTES: usize = 1 << 30;
pub const MAX_PENDING_READS: usize = 65536;
/// The limit on unacknowledged append messages per follower.
pub const MAX_INFLIGHT_APPENDS: usize = 32;

/// The sizes that a simulation shrinks, so that short runs compact logs and split messages.
#[derive(Clone, Copy, Debug)]
pub struct SizeLimits {
    /// The size of a snapshot chunk, and of the entries in one message (which holds at least one).
    pub message_bytes: usize,
    /// A checkpoint is taken after this many bytes of entries, or the size of the last checkpoint if greater.
    pub checkpoint_interval_bytes: usize,
    /// The number of entries kept before a checkpoint, so that a slow follower needs no snapshot.
    pub retained_entry_count: u64,
}

impl Default for SizeLimits {
    fn default() -> Self {
        Self { message_bytes: 1 << 20, checkpoint_interval_bytes: 512 << 10, retained_entry_count: 256 }
    }
}
