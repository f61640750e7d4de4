//! The kinds of fault.

use clap::ValueEnum;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum FaultKind {
    /// SIGKILL of one node
    Kill,
    /// SIGKILL and an immediate restart of one node
    Restart,
    /// SIGKILL of every node
    KillAll,
    /// One node dies without closing its connections, and loses its unsynced writes
    PowerLoss,
    /// The same for every node
    PowerLossAll,
    /// SIGSTOP of one node
    Pause,
    /// One node is cut off from the others, and sometimes from the clients
    Isolate,
    /// Random pairs of nodes are cut off from each other
    Partition,
    /// Two replicas of the newest container are killed, paused, hung or cut off together. Appends must go on
    LoseMajority,
    /// One node can only send, only receive, only call or only be called
    OneWay,
    /// The link between two nodes, or between one and the clients, drops or rejects packets in one or both directions
    CutLink,
    /// Every connection is closed, several times
    ResetConnections,
    /// One node restarts with an empty disk
    Wipe,
    /// One node restarts with an earlier copy of its disk
    Rollback,
    /// A third node lags, then one node's disk is rolled back or wiped while a second is cut off
    HiddenRollback,
    /// Bits flip in the container files of a running node
    FlipRunning,
    /// Bits flip in the container files, Raft log or replica records of a stopped node
    FlipStopped,
    /// One node's writes fail with ENOSPC
    FullDisk,
    /// One node's disk is too small for more blocks
    LowSpace,
    /// One node's syncs fail with EIO
    FailedSync,
    /// One node's syncs block, and sometimes its writes too
    HungDisk,
    /// A new node joins, and an old one is drained and removed
    Replace,
    /// A node is lost with its disk for good, and a new one joins
    Destroy,
    /// Two replicas of the newest container restart from old disks, and later get their current ones back. The third
    /// sometimes lags. Only injected if named
    TwoOldDisks,
    /// All nodes but one continue from old disks, and that one returns with appends, columns and names that they have
    /// lost. Only injected if named
    LostHistory,
    /// Most replicas of the directory are killed, and most machines of the table's log then reboot, one of them twice.
    /// Another is sometimes paused meanwhile. Only injected if named
    RebootWithoutDirectory,
    /// Every write and sync of one node fails with EIO. Only injected if named
    FailedWrite,
    /// One node's reads fail with EIO. Only injected if named
    FailedRead,
    /// One node's reads block. Only injected if named
    HungRead,
    /// One node has room for appends, but not for merges. Only injected if named
    NearlyFullDisk,
    /// One node's disk has no free inode. Only injected if named
    NoInodes,
    /// One node can open no file and no connection. Only injected if named
    NoDescriptors,
    /// All that one node sends takes 100 ms more. Only injected if named
    SlowLink,
    /// One in ten of the transfers of one node, or of the clients, waits for a retransmission. Only injected if named
    LossyLink,
    /// One node's reads take 20 ms more, and its syncs 200 ms. Only injected if named
    SlowDisk,
    /// A third more nodes join, while there are fewer than 12. Only injected if named
    Grow,
}

impl FaultKind {
    /// Lists the faults that are injected unless others are named.
    pub(super) fn list_default_kinds() -> Vec<Self> {
        Self::value_variants().iter().copied().take_while(|kind| *kind != Self::TwoOldDisks).collect()
    }

    /// Whether every request must succeed while this is the only fault.
    pub(super) fn is_tolerated(self) -> bool {
        !matches!(
            self,
            Self::KillAll
                | Self::PowerLossAll
                | Self::Partition
                | Self::LoseMajority
                | Self::HiddenRollback
                | Self::TwoOldDisks
                | Self::LostHistory
                | Self::RebootWithoutDirectory
        )
    }

    /// Restow promises to survive one of these at a time.
    pub(super) fn corrupts_disk(self) -> bool {
        matches!(
            self,
            Self::Destroy
                | Self::Wipe
                | Self::Rollback
                | Self::HiddenRollback
                | Self::TwoOldDisks
                | Self::LostHistory
                | Self::FlipRunning
                | Self::FlipStopped
        )
    }
}
