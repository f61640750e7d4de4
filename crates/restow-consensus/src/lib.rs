//! Multi-group Raft with a recovery gate.
//!
//! A node starts one [`Consensus`], opens each of its replicas with a [`StateMachine`], and uses the returned
//! [`Group`] to propose commands and to order reads. Commands and snapshots are opaque bytes.

mod effects;
mod error;
mod message;
mod multi_raft;
mod replica;
mod runtime;
mod settings;
pub mod simulation;
mod state_machine;
mod status;
mod storage;

pub use error::ConsensusError;
pub use restow_types::{LogPosition, WitnessRecord};
pub use runtime::{
    CheckpointStore, Consensus, ConsensusConfig, Group, GroupHandle, GroupOptions, LogMarker, MessageSender,
    Witness, read_stored_groups,
};
pub use state_machine::{Checkpoint, SnapshotEncoder, StateMachine};
pub use status::{GroupStatus, Membership, NonVotingReason, Role};
pub use storage::StoredGroup;

/// The size limit of one command.
pub const MAX_COMMAND_BYTES: usize = 64 << 20;

/// The size limit of one buffer passed to [`MessageSender::send_message`]. Snapshots are sent in chunks.
pub const MAX_MESSAGE_BYTES: usize = MAX_COMMAND_BYTES + (8 << 20);
