//! Requests that write to a container, replicate its blocks and inspect its replicas.
//!
//! A commit is [`OpenUpload`], any number of [`WriteBlock`], then [`CommitUpload`], all on the container's
//! leader. An upload ends with that leader's term; the client then uploads again under the same commit id.
//! An append of one small block does all three in one [`CommitAppend`].
//! Only the token that opened an upload can use it, so its purpose is authorized once, when it opens.

use std::collections::BTreeSet;
use std::time::Duration;

use restow_types::container::{CommitId, CommitReceipt, CommitSummary, SourceRange};
use restow_types::{BlockId, ContainerKey, ContainerVersion, ContentHash, NodeId, TableVersion, UploadId};
use serde::{Deserialize, Serialize};

use crate::append_stages::AppendStage;
use crate::exchange::BlockSource;
use crate::{Access, Channel, Request, Right};

/// How often a client sends [`RenewUpload`].
pub const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
pub const MAX_UPLOAD_BLOCK_COUNT: u32 = 1 << 17;
pub const MAX_DESCRIPTION_BYTES: usize = 1024;
/// The limit of [`AppendUpload::SingleBlock`].
pub const MAX_SINGLE_BLOCK_BYTES: usize = 1 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenUpload {
    pub key: ContainerKey,
    /// Random. A repeated request returns the same upload.
    pub request_id: u128,
    pub commit_id: CommitId,
    pub purpose: UploadPurpose,
    /// Shown in the history.
    pub description: String,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppendSize {
    pub row_count: u64,
    /// Of the encoded blocks.
    pub byte_count: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AppendPurpose {
    /// The size of the client's schema. A leader that knows fewer columns reads the table log.
    pub column_count: usize,
    /// The hash of the routing key. It only guides splits.
    pub key_hash: u32,
    /// What the client has encoded so far, if anything. It only guides admission.
    pub min_size: Option<AppendSize>,
    /// For a change, [`CommitAppend::change`] replaces its offsets.
    pub source: Option<SourceRange>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum UploadPurpose {
    Append(AppendPurpose),
    Reorganization {
        /// Identifies what was requested, to tell a retry from a reuse of the commit id.
        request_digest: u128,
        base_version: ContainerVersion,
        /// Reserved all or none. An empty list bypasses reservations.
        reserved_blocks: Vec<BlockId>,
    },
}

impl UploadPurpose {
    pub fn is_change(&self) -> bool {
        self.get_source().is_some_and(SourceRange::is_change)
    }

    pub fn get_source(&self) -> Option<&SourceRange> {
        match self {
            Self::Append(append) => append.source.as_ref(),
            Self::Reorganization { .. } => None,
        }
    }
}

/// A commit that a majority of replicas hold and that the table log has published (invariant I1).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublishedCommit {
    pub receipt: CommitReceipt,
    pub table_version: TableVersion,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum OpenUploadResponse {
    Opened(UploadId),
    /// The reorganization with this id has already committed.
    Committed(PublishedCommit),
    /// Append to the successor.
    Sealed,
    /// The append has waited for admission as long as one request may.
    Busy {
        retry_delay: Duration,
    },
}

impl Request for OpenUpload {
    const METHOD: &'static str = "container.open_upload";
    /// It submits no commit, and an upload whose id was lost expires.
    const IS_READ_ONLY: bool = true;
    type Response = OpenUploadResponse;

    fn get_required_access(&self) -> Access<'_> {
        match self.purpose {
            _ if self.purpose.is_change() => Access::Table(self.key.table, Right::Editor),
            UploadPurpose::Append { .. } => Access::Table(self.key.table, Right::Appender),
            UploadPurpose::Reorganization { .. } => Access::Table(self.key.table, Right::Organizer),
        }
    }
}

/// Returns whether each id has a commit record, or `None` if the container is sealed. The leader answers.
#[derive(Debug, Serialize, Deserialize)]
pub struct FindCommitIds {
    pub key: ContainerKey,
    pub ids: Vec<CommitId>,
}

impl Request for FindCommitIds {
    const METHOD: &'static str = "container.find_commit_ids";
    const IS_READ_ONLY: bool = true;
    type Response = Option<Vec<bool>>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.key.table, Right::Appender)
    }
}

/// Returns the append with `id` if there is one, or `None` if the container is sealed. The leader answers.
#[derive(Debug, Serialize, Deserialize)]
pub struct FindAppend {
    pub key: ContainerKey,
    pub id: CommitId,
    /// Makes an append with another [`CommitAppend::statement_digest`] an error.
    pub statement_digest: Option<u128>,
}

impl Request for FindAppend {
    const METHOD: &'static str = "container.find_append";
    const IS_READ_ONLY: bool = true;
    type Response = Option<Option<PublishedCommit>>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.key.table, Right::Appender)
    }
}

/// Stages the payload as `block`. Indexes count from 0, and blocks may be sent concurrently.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WriteBlock {
    pub key: ContainerKey,
    pub block: BlockId,
    /// In an append, the number of rows in the blocks with lower indexes.
    pub preceding_row_count: u64,
    /// The data blocks that an index block covers, live or of this upload. Empty for a data block.
    pub covered_blocks: Vec<BlockId>,
}

impl Request for WriteBlock {
    const METHOD: &'static str = "container.write_block";
    const IS_READ_ONLY: bool = false;
    const CHANNEL: Channel = Channel::Bulk;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::Upload(self.key.table)
    }
}

/// Like [`WriteBlock`], for a block that the leader reads from one of the caller's exchanges. It fails with `Conflict` if
/// that read does, since no repetition of the upload can succeed then.
#[derive(Debug, Serialize, Deserialize)]
pub struct CopyBlock {
    pub write: WriteBlock,
    pub source: BlockSource,
}

impl Request for CopyBlock {
    const METHOD: &'static str = "container.copy_block";
    const IS_READ_ONLY: bool = false;
    const CHANNEL: Channel = Channel::Bulk;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        self.write.get_required_access()
    }
}

/// Verifies and commits an upload, and ends it whatever the outcome.
#[derive(Debug, Serialize, Deserialize)]
pub struct CommitUpload {
    pub key: ContainerKey,
    pub upload: UploadId,
    pub block_count: u32,
    pub removed_blocks: Vec<BlockId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum CommitUploadResponse {
    Committed(PublishedCommit),
    /// Append to the successor.
    Sealed,
}

impl Request for CommitUpload {
    const METHOD: &'static str = "container.commit_upload";
    const IS_READ_ONLY: bool = false;
    type Response = CommitUploadResponse;

    fn get_required_access(&self) -> Access<'_> {
        Access::Upload(self.key.table)
    }
}

/// Like [`CommitUpload`], for an append to a table that the caller has found by its name.
#[derive(Debug, Serialize, Deserialize)]
pub struct CommitAppend {
    pub upload: AppendUpload,
    /// From the snapshot that the name led to. The commit fails if the table has another.
    pub name_version: TableVersion,
    /// Tells a retry from a reuse of the id, in place of the digest of the rows.
    pub statement_digest: Option<u128>,
    /// Present exactly if the upload is a change.
    pub change: Option<ChangeCommit>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ChangeCommit {
    /// The number of changes that the table had before this one read it. It fails with `Conflict` if there are more now.
    pub change_count: u64,
    /// For the receipt: the rows inserted, updated or deleted.
    pub row_count: u64,
    /// Identifies the columns of `merge_on`, or is 0. A retry with another one has different contents.
    pub key_digest: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum AppendUpload {
    Staged(CommitUpload),
    /// The call opens the upload, and stages its payload as the only block.
    SingleBlock(OpenUpload),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum CommitAppendResponse {
    Committed {
        commit: PublishedCommit,
        stages: Vec<(AppendStage, Duration)>,
    },
    /// Append to the successor.
    Sealed,
    /// A single block would have to wait for its admission. Open an upload.
    NotAdmitted,
}

impl Request for CommitAppend {
    const METHOD: &'static str = "container.commit_append";
    const LABEL: &'static str = CommitUpload::METHOD;
    const IS_READ_ONLY: bool = false;
    type Response = CommitAppendResponse;

    fn get_channel(&self) -> Channel {
        match self.upload {
            AppendUpload::Staged(_) => Self::CHANNEL,
            AppendUpload::SingleBlock(_) => Channel::Append,
        }
    }

    fn get_required_access(&self) -> Access<'_> {
        match &self.upload {
            AppendUpload::Staged(upload) => upload.get_required_access(),
            AppendUpload::SingleBlock(opening) => opening.get_required_access(),
        }
    }
}

/// Keeps the container from being sealed while this append makes progress, unless it is full already.
#[derive(Debug, Serialize, Deserialize)]
pub struct DeferSeal {
    pub key: ContainerKey,
    pub upload: UploadId,
}

impl Request for DeferSeal {
    const METHOD: &'static str = "container.defer_seal";
    const IS_READ_ONLY: bool = false;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.key.table, Right::Appender)
    }
}

/// Extends an upload and its reservation.
#[derive(Debug, Serialize, Deserialize)]
pub struct RenewUpload {
    pub key: ContainerKey,
    pub upload: UploadId,
}

impl Request for RenewUpload {
    const METHOD: &'static str = "container.renew_upload";
    const IS_READ_ONLY: bool = false;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::Upload(self.key.table)
    }
}

/// Returns the term in which this replica leads. A follower redirects, and starts an election if its leader is
/// gone.
#[derive(Debug, Serialize, Deserialize)]
pub struct GetLeaderTerm {
    pub key: ContainerKey,
}

impl Request for GetLeaderTerm {
    const METHOD: &'static str = "container.get_leader_term";
    const IS_READ_ONLY: bool = true;
    type Response = u64;

    fn get_required_access(&self) -> Access<'_> {
        Access::Upload(self.key.table)
    }
}

/// Ends an upload and releases its reservation, unless its commit has been submitted.
#[derive(Debug, Serialize, Deserialize)]
pub struct AbortUpload {
    pub key: ContainerKey,
    pub upload: UploadId,
}

impl Request for AbortUpload {
    const METHOD: &'static str = "container.abort_upload";
    const IS_READ_ONLY: bool = false;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::Upload(self.key.table)
    }
}

/// Why a block is copied, which decides its priority on both nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransferClass {
    /// An append may be waiting for the block.
    Append,
    Reorganization,
    /// For a replica that does not vote yet.
    Repair,
}

impl TransferClass {
    fn get_channel(self) -> Channel {
        if self == Self::Append { Channel::Append } else { Channel::Bulk }
    }
}

/// Stores and syncs the payload, a staged block, on a follower.
#[derive(Debug, Serialize, Deserialize)]
pub struct PushBlock {
    pub key: ContainerKey,
    pub block: BlockId,
    pub hash: ContentHash,
    pub class: TransferClass,
}

impl Request for PushBlock {
    const METHOD: &'static str = "container.push_block";
    const IS_READ_ONLY: bool = false;
    type Response = ();

    fn get_channel(&self) -> Channel {
        self.class.get_channel()
    }

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct FetchBlock {
    pub key: ContainerKey,
    pub block: BlockId,
    pub class: TransferClass,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum FetchBlockResponse {
    /// The payload is the block.
    Found,
    /// No readable or future version contains the block.
    Garbage,
}

impl Request for FetchBlock {
    const METHOD: &'static str = "container.fetch_block";
    const IS_READ_ONLY: bool = true;
    type Response = FetchBlockResponse;

    fn get_channel(&self) -> Channel {
        self.class.get_channel()
    }

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Fails if the replica cannot count toward the commit of an append now. One that is still opening passes.
#[derive(Debug, Serialize, Deserialize)]
pub struct CheckVoter {
    pub key: ContainerKey,
}

impl Request for CheckVoter {
    const METHOD: &'static str = "container.check_voter";
    const IS_READ_ONLY: bool = true;
    /// The sets of which a commit needs a majority, as far as the replica knows.
    type Response = Vec<BTreeSet<NodeId>>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Publishes the appends that have committed, and makes every other check the table's name again.
#[derive(Debug, Serialize, Deserialize)]
pub struct FenceAppends {
    pub key: ContainerKey,
}

impl Request for FenceAppends {
    const METHOD: &'static str = "container.fence_appends";
    const IS_READ_ONLY: bool = false;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Fails with `Overloaded` unless the replica's disk accepts `byte_count` bytes of an append.
#[derive(Debug, Serialize, Deserialize)]
pub struct CheckDisk {
    pub key: ContainerKey,
    pub byte_count: u64,
}

impl Request for CheckDisk {
    const METHOD: &'static str = "container.check_disk";
    const IS_READ_ONLY: bool = true;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Returns those of `blocks` that no readable or future version contains.
#[derive(Debug, Serialize, Deserialize)]
pub struct FindGarbage {
    pub key: ContainerKey,
    pub blocks: Vec<BlockId>,
}

impl Request for FindGarbage {
    const METHOD: &'static str = "container.find_garbage";
    const IS_READ_ONLY: bool = true;
    type Response = Vec<BlockId>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Node
    }
}

/// Makes a replica check a block whose bytes failed a checksum on a client, and replace it if it is corrupt.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReportCorruption {
    pub key: ContainerKey,
    pub block: BlockId,
}

impl Request for ReportCorruption {
    const METHOD: &'static str = "container.report_damage";
    const IS_READ_ONLY: bool = true;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.key.table, Right::Reader)
    }
}

/// Lists the latest commits up to `version`, oldest first. Any replica that has that version answers.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReadHistory {
    pub key: ContainerKey,
    pub version: ContainerVersion,
}

impl Request for ReadHistory {
    const METHOD: &'static str = "container.read_history";
    const IS_READ_ONLY: bool = true;
    type Response = Vec<CommitSummary>;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.key.table, Right::Reader)
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct GetReplicaStatus {
    pub key: ContainerKey,
}

/// What one replica has applied and stores.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub version: ContainerVersion,
    pub oldest_readable_version: ContainerVersion,
    pub live_bytes: u64,
    /// The removed blocks that a readable version still contains.
    pub retained_bytes: u64,
    /// The blocks of open uploads, and garbage that has not been freed yet.
    pub staged_bytes: u64,
    /// The live and retained blocks that the file lacks.
    pub missing_block_count: usize,
}

impl Request for GetReplicaStatus {
    const METHOD: &'static str = "container.get_replica_status";
    const IS_READ_ONLY: bool = true;
    type Response = ReplicaStatus;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.key.table, Right::Reader)
    }
}

/// Reads and validates every block of a published version on one replica.
#[derive(Debug, Serialize, Deserialize)]
pub struct VerifyReplica {
    pub key: ContainerKey,
    pub version: ContainerVersion,
    pub manifest_hash: ContentHash,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaVerification {
    /// The hash of the whole manifest as this replica holds it, to compare replicas.
    pub content_hash: ContentHash,
    pub block_count: usize,
    pub byte_count: u64,
    pub problems: Vec<String>,
}

impl Request for VerifyReplica {
    const METHOD: &'static str = "container.verify_replica";
    const IS_READ_ONLY: bool = true;
    type Response = ReplicaVerification;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.key.table, Right::Organizer)
    }
}
