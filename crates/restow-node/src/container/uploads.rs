//! The open uploads of one leader, and their reservations. It does no I/O, and callers supply the time.
//!
//! Nothing here is replicated, and safety does not depend on it: the state machine decides every commit.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use restow_protocol::Caller;
use restow_protocol::messages::container::{
    AppendSize, MAX_UPLOAD_BLOCK_COUNT, OpenUpload, UploadPurpose, WriteBlock,
};
use restow_state::container::{DeletionBlock, Rejection};
use restow_types::{BlockFingerprint, BlockId, DataBlockInfo, Error, Result, UploadId};

use super::append_ids::IdCheck;
use super::quotas::{QuotaLease, UploadQuotas};

/// A reservation expires this long after its last renewal.
pub(super) const RESERVATION_TIMEOUT: Duration = Duration::from_secs(5);
/// A reservation also expires this long after its last block, so a live client that is stuck frees it.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(120);
/// A sort reads all its input before it writes, so each reserved block extends that timeout by this much.
const READ_TIME_PER_BLOCK: Duration = Duration::from_secs(1);
/// An append whose client sends nothing for this long holds back no other.
const STALL_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_OPEN_UPLOADS: usize = 4096;
/// Limits the ids in the `covered_blocks` of one upload, which the leader holds in memory.
const MAX_COVERED_BLOCK_COUNT: usize = 1 << 20;

#[derive(Clone, Debug)]
pub(super) enum Author {
    Client(Arc<Caller>),
    /// The node's own merge. It yields its reservation to any client.
    Merge,
}

impl Author {
    fn is_caller(&self, caller: &Caller) -> bool {
        matches!(self, Self::Client(owner) if owner.token_id == caller.token_id)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Staging,
    Verifying,
    Proposed,
}

/// What validating a block of an append derived.
#[derive(Default)]
pub(super) struct AppendedRows {
    pub info: DataBlockInfo,
    pub digest: u128,
    /// Present for a deletion block, which has no rows.
    pub deletions: Option<DeletionBlock>,
    /// Made while the first block was staged.
    pub id_check: Option<IdCheck>,
}

pub(super) struct StagedBlock {
    pub fingerprint: BlockFingerprint,
    pub preceding_row_count: u64,
    pub covered_blocks: Vec<BlockId>,
    /// Present for a block of an append once it is staged.
    pub appended_rows: Option<AppendedRows>,
    is_staged: bool,
}

pub(super) struct OpenAppend {
    pub age: Duration,
    pub is_stalled: bool,
    pub min_size: Option<AppendSize>,
    pub staged_size: AppendSize,
}

struct Upload {
    request: Arc<OpenUpload>,
    author: Author,
    quota: Option<QuotaLease>,
    phase: Phase,
    reserved_blocks: BTreeSet<BlockId>,
    blocks: BTreeMap<u32, StagedBlock>,
    unstaged_block_count: usize,
    /// Zero for a reorganization.
    staged_size: AppendSize,
    covered_block_count: usize,
    defers_seal: bool,
    open_time: Instant,
    renewal_time: Instant,
    progress_time: Instant,
}

impl Upload {
    /// The node itself drives a merge and a commit, so neither needs renewal.
    fn needs_renewal(&self) -> bool {
        matches!(self.author, Author::Client(_)) && self.phase == Phase::Staging
    }

    fn is_reservation_valid(&self, now: Instant) -> bool {
        let progress_timeout = PROGRESS_TIMEOUT + READ_TIME_PER_BLOCK * self.reserved_blocks.len() as u32;
        !self.needs_renewal()
            || (now < self.renewal_time + RESERVATION_TIMEOUT && now < self.progress_time + progress_timeout)
    }
}

/// Removes repeats and limits the count, because the commit rule is checked under the lock that the consensus
/// thread needs.
pub(super) fn collect_named_blocks<'a>(
    ids: impl IntoIterator<Item = &'a BlockId>,
) -> Result<BTreeSet<BlockId>> {
    let mut blocks = BTreeSet::new();
    for id in ids {
        blocks.insert(*id);
        if blocks.len() > MAX_UPLOAD_BLOCK_COUNT as usize {
            return Err(Error::invalid_input(format!(
                "the reorganization names more than {MAX_UPLOAD_BLOCK_COUNT} existing blocks; use several commits"
            )));
        }
    }
    Ok(blocks)
}

pub(super) struct Uploads {
    quotas: Arc<UploadQuotas>,
    next_id: UploadId,
    open: BTreeMap<UploadId, Upload>,
    holders: HashMap<BlockId, UploadId>,
    /// The uploads that have ended here and that the log has yet to close (invariant I10).
    abandoned: Vec<UploadId>,
    fence_count: u64,
}

impl Uploads {
    pub fn new(term: u64, quotas: Arc<UploadQuotas>) -> Self {
        let next_id = UploadId { term, sequence: 0 };
        Self {
            quotas,
            next_id,
            open: BTreeMap::new(),
            holders: HashMap::new(),
            abandoned: Vec::new(),
            fence_count: 0,
        }
    }

    /// Opens an upload that reserves all of `reserved_blocks`, or changes nothing.
    pub fn open_upload(
        &mut self,
        request: OpenUpload,
        author: Author,
        reserved_blocks: BTreeSet<BlockId>,
        now: Instant,
    ) -> Result<UploadId> {
        if let Author::Client(caller) = &author
            && let Some((id, _)) = self.open.iter().find(|(_, upload)| {
                upload.request.request_id == request.request_id && upload.author.is_caller(caller)
            })
        {
            return Ok(*id);
        }
        if self.open.len() >= MAX_OPEN_UPLOADS {
            return Err(Error::overloaded(format!(
                "{} has {MAX_OPEN_UPLOADS} open uploads; retry later",
                request.key
            )));
        }
        let quota = match &author {
            Author::Client(caller) => self.quotas.acquire_lease(caller)?,
            Author::Merge => None,
        };
        let mut displaced_uploads = BTreeSet::new();
        for block in &reserved_blocks {
            let Some((&id, holder)) = self.holders.get(block).and_then(|id| self.open.get_key_value(id))
            else {
                continue;
            };
            let is_preemptible = matches!(holder.author, Author::Merge) && holder.phase != Phase::Proposed;
            if is_preemptible || !holder.is_reservation_valid(now) {
                displaced_uploads.insert((id, is_preemptible));
            } else if matches!(holder.author, Author::Merge) {
                // A proposed merge can still be lost, so it justifies no conflict yet (P4).
                return Err(Error::unavailable(format!("a merge of block {block} is committing; retry")));
            } else if holder.request.commit_id == request.commit_id {
                // The caller retries, and then gets either the receipt or the reservation.
                return Err(Error::unavailable(
                    "an earlier attempt with this id is still in progress; retry",
                ));
            } else {
                return Err(Error::conflict(format!(
                    "conflict: block {block} of {} is reserved by another reorganization ({}); drop this plan",
                    request.key, holder.request.description
                )));
            }
        }
        for (id, is_preemptible) in displaced_uploads {
            if is_preemptible { self.abandon_upload(id) } else { self.release_reservation(id) }
        }

        let id = self.allocate_upload_id();
        self.holders.extend(reserved_blocks.iter().map(|block| (*block, id)));
        let upload = Upload {
            request: Arc::new(request),
            author,
            quota,
            phase: Phase::Staging,
            reserved_blocks,
            blocks: BTreeMap::new(),
            unstaged_block_count: 0,
            staged_size: AppendSize::default(),
            covered_block_count: 0,
            defers_seal: false,
            open_time: now,
            renewal_time: now,
            progress_time: now,
        };
        self.open.insert(id, upload);
        Ok(id)
    }

    /// Returns a new id. A command must close it, unless it is passed to [`Self::abandon_allocated_id`].
    pub fn allocate_upload_id(&mut self) -> UploadId {
        let id = self.next_id;
        self.next_id.sequence += 1;
        id
    }

    pub fn abandon_allocated_id(&mut self, id: UploadId) {
        self.abandoned.push(id);
    }

    /// Fails if another token or the node itself opened the upload, or will: the next id is predictable, and
    /// the caller releases the lock before it uses the upload.
    pub fn check_owner(&self, id: UploadId, caller: &Caller) -> Result<()> {
        match self.open.get(&id) {
            Some(upload) if !upload.author.is_caller(caller) => Err(Error::permission_denied(format!(
                "upload {id} was not opened with this token; open your own upload"
            ))),
            None if id >= self.next_id => Err(Rejection::UploadClosed(id).into()),
            _ => Ok(()),
        }
    }

    /// Extends the upload, and returns the request that opened it.
    pub fn renew_upload(&mut self, id: UploadId, now: Instant) -> Result<Arc<OpenUpload>> {
        let upload = self.get_upload(id, Phase::Staging)?;
        upload.renewal_time = now;
        Ok(upload.request.clone())
    }

    pub fn defer_seal(&mut self, id: UploadId) -> Result<()> {
        self.get_upload(id, Phase::Staging)?.defers_seal = true;
        Ok(())
    }

    /// A deferral lapses as a reservation does.
    pub fn is_seal_deferred(&self, now: Instant) -> bool {
        self.open.values().any(|upload| upload.defers_seal && upload.is_reservation_valid(now))
    }

    /// Binds a block id to its bytes for good, before any replica stores them.
    pub fn register_block(&mut self, request: WriteBlock, fingerprint: BlockFingerprint) -> Result<()> {
        let WriteBlock { block: id, preceding_row_count, covered_blocks, .. } = request;
        let upload = self.get_upload(id.upload, Phase::Staging)?;
        if let Some(existing) = upload.blocks.get(&id.index) {
            let is_repeat = existing.fingerprint == fingerprint
                && existing.preceding_row_count == preceding_row_count
                && existing.covered_blocks == covered_blocks;
            let create_error =
                || Error::invalid_input(format!("block {id} was already written with other contents"));
            return is_repeat.then_some(()).ok_or_else(create_error);
        }
        if id.index >= MAX_UPLOAD_BLOCK_COUNT
            || upload.covered_block_count + covered_blocks.len() > MAX_COVERED_BLOCK_COUNT
        {
            return Err(Error::invalid_input(format!(
                "block {id} exceeds an upload's limits of {MAX_UPLOAD_BLOCK_COUNT} blocks and \
                 {MAX_COVERED_BLOCK_COUNT} covered blocks; use several commits"
            )));
        }
        if let Some(quota) = &mut upload.quota {
            quota.add_bytes(fingerprint.length)?;
        }
        upload.covered_block_count += covered_blocks.len();
        let block = StagedBlock {
            fingerprint,
            preceding_row_count,
            covered_blocks,
            appended_rows: None,
            is_staged: false,
        };
        upload.blocks.insert(id.index, block);
        upload.unstaged_block_count += 1;
        Ok(())
    }

    /// Records that a registered block is synced on the leader.
    pub fn mark_block_staged(
        &mut self,
        id: BlockId,
        appended_rows: Option<AppendedRows>,
        now: Instant,
    ) -> Result<()> {
        let upload = self.get_upload(id.upload, Phase::Staging)?;
        upload.renewal_time = now;
        upload.progress_time = now;
        if let Some(block) = upload.blocks.get_mut(&id.index).filter(|block| !block.is_staged) {
            upload.unstaged_block_count -= 1;
            if let Some(rows) = &appended_rows {
                upload.staged_size.row_count += rows.info.statistics.row_count;
                upload.staged_size.byte_count += block.fingerprint.length;
            }
            block.appended_rows = appended_rows;
            block.is_staged = true;
        }
        Ok(())
    }

    /// Stops accepting blocks, and returns them in index order. The caller must end the upload.
    pub fn start_verification(
        &mut self,
        id: UploadId,
        block_count: u32,
    ) -> Result<(Arc<OpenUpload>, Vec<StagedBlock>)> {
        let upload = self.get_upload(id, Phase::Staging)?;
        let is_staged = |index: &u32| upload.blocks.get(index).is_some_and(|block| block.is_staged);
        let staged_count = (0..block_count).take_while(is_staged).count();
        if staged_count != block_count as usize || staged_count != upload.blocks.len() {
            let written_count = upload.blocks.len();
            self.abandon_upload(id);
            return Err(Error::invalid_input(format!(
                "block_count is {block_count}, but upload {id} has {written_count} blocks, of which the first \
                 {staged_count} are staged"
            )));
        }
        upload.phase = Phase::Verifying;
        Ok((upload.request.clone(), std::mem::take(&mut upload.blocks).into_values().collect()))
    }

    /// Fails if the upload was aborted or preempted during its verification.
    pub fn start_proposal(&mut self, id: UploadId) -> Result<()> {
        self.get_upload(id, Phase::Verifying)?.phase = Phase::Proposed;
        Ok(())
    }

    pub fn get_fence_count(&self) -> u64 {
        self.fence_count
    }

    /// Outdates every id check, and returns the appends that are already proposed with one.
    pub fn add_fence(&mut self) -> Vec<UploadId> {
        self.fence_count += 1;
        let is_proposed_append = |upload: &Upload| {
            upload.phase == Phase::Proposed && matches!(upload.request.purpose, UploadPurpose::Append { .. })
        };
        self.open.iter().filter(|(_, upload)| is_proposed_append(upload)).map(|(id, _)| *id).collect()
    }

    /// Ends an upload whose commit has been applied, which has closed it in the log.
    pub fn finish_upload(&mut self, id: UploadId) -> bool {
        self.release_reservation(id);
        self.open.remove(&id).is_some()
    }

    pub fn abandon_upload(&mut self, id: UploadId) {
        if self.finish_upload(id) {
            self.abandoned.push(id);
        }
    }

    /// Abandons an upload unless its commit has been proposed.
    pub fn abort_upload(&mut self, id: UploadId) {
        if self.open.get(&id).is_some_and(|upload| upload.phase != Phase::Proposed) {
            self.abandon_upload(id);
        }
    }

    /// Abandons the uploads that were not renewed within `timeout`, and returns all that await closing.
    pub fn expire_uploads(&mut self, timeout: Duration, now: Instant) -> Vec<UploadId> {
        let is_expired = |upload: &Upload| upload.needs_renewal() && now >= upload.renewal_time + timeout;
        let expired: Vec<_> =
            self.open.iter().filter(|(_, upload)| is_expired(upload)).map(|(id, _)| *id).collect();
        for id in expired {
            self.abandon_upload(id);
        }
        self.abandoned.clone()
    }

    /// Records that the log has closed the first `count` results of [`Self::expire_uploads`].
    pub fn confirm_closed(&mut self, count: usize) {
        self.abandoned.drain(..count);
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty() && self.abandoned.is_empty()
    }

    /// Iterates over the open appends, newest first.
    pub fn iter_appends(&self, now: Instant) -> impl Iterator<Item = OpenAppend> {
        self.open.values().rev().filter_map(move |upload| {
            let UploadPurpose::Append(append) = &upload.request.purpose else { return None };
            let is_idle = upload.phase == Phase::Staging && upload.unstaged_block_count == 0;
            Some(OpenAppend {
                age: now.saturating_duration_since(upload.open_time),
                is_stalled: is_idle && now >= upload.progress_time + STALL_TIMEOUT,
                min_size: append.min_size,
                staged_size: upload.staged_size,
            })
        })
    }

    pub fn has_reservations(&self) -> bool {
        !self.holders.is_empty()
    }

    pub fn is_block_reserved(&self, block: BlockId) -> bool {
        self.holders.contains_key(&block)
    }

    fn get_upload(&mut self, id: UploadId, phase: Phase) -> Result<&mut Upload> {
        self.open
            .get_mut(&id)
            .filter(|upload| upload.phase == phase)
            .ok_or_else(|| Rejection::UploadClosed(id).into())
    }

    fn release_reservation(&mut self, id: UploadId) {
        for block in self
            .open
            .get_mut(&id)
            .map(|upload| std::mem::take(&mut upload.reserved_blocks))
            .unwrap_or_default()
        {
            self.holders.remove(&block);
        }
    }
}

#[cfg(test)]
mod tests {
    use restow_protocol::{NodeSettings, Right};
    use restow_state::container::CommitId;
    use restow_types::{ContainerId, ContainerKey, ErrorKind, TableId, TokenId};

    use super::*;

    const KEY: ContainerKey = ContainerKey { table: TableId(0), container: ContainerId(0) };

    fn create_uploads() -> Uploads {
        Uploads::new(1, UploadQuotas::new(&NodeSettings::default()))
    }

    fn create_client_author() -> Author {
        Author::Client(Arc::new(Caller::for_user("ada", TokenId(1), Right::Writer)))
    }

    fn reserve_blocks(
        uploads: &mut Uploads,
        name: &str,
        author: Author,
        indexes: &[u32],
        now: Instant,
    ) -> Result<UploadId, ErrorKind> {
        let request = OpenUpload {
            key: KEY,
            request_id: rand::random(),
            commit_id: CommitId::for_reorganization(name),
            purpose: UploadPurpose::Append(Default::default()),
            description: name.to_owned(),
        };
        let blocks = indexes.iter().map(|&index| BlockId { index, ..BlockId::default() }).collect();
        uploads.open_upload(request, author, blocks, now).map_err(|error| error.kind)
    }

    #[test]
    fn rejected_reservation_reserves_nothing() {
        let mut uploads = create_uploads();
        let now = Instant::now();
        reserve_blocks(&mut uploads, "a", create_client_author(), &[2], now).unwrap();
        assert_eq!(
            reserve_blocks(&mut uploads, "b", create_client_author(), &[1, 2], now),
            Err(ErrorKind::Conflict)
        );
        assert_eq!(
            reserve_blocks(&mut uploads, "a", create_client_author(), &[2], now),
            Err(ErrorKind::Unavailable)
        );
        reserve_blocks(&mut uploads, "c", create_client_author(), &[1], now).unwrap();
    }

    #[test]
    fn reservation_expires_without_renewal_or_without_progress() {
        let mut uploads = create_uploads();
        let start = Instant::now();
        let holder = reserve_blocks(&mut uploads, "a", create_client_author(), &[1], start).unwrap();
        let renewal_time = start + RESERVATION_TIMEOUT / 2;
        uploads.renew_upload(holder, renewal_time).unwrap();
        reserve_blocks(&mut uploads, "b", create_client_author(), &[1], start + RESERVATION_TIMEOUT)
            .unwrap_err();
        let expiry_time = renewal_time + RESERVATION_TIMEOUT;
        let successor = reserve_blocks(&mut uploads, "b", create_client_author(), &[1], expiry_time).unwrap();

        uploads.abandon_upload(holder);
        reserve_blocks(&mut uploads, "c", create_client_author(), &[1], expiry_time).unwrap_err();
        let stall_time = expiry_time + PROGRESS_TIMEOUT + READ_TIME_PER_BLOCK;
        uploads.renew_upload(successor, stall_time).unwrap();
        reserve_blocks(&mut uploads, "c", create_client_author(), &[1], stall_time).unwrap();
    }

    #[test]
    fn merge_yields_to_a_client_until_it_is_proposed() {
        let mut uploads = create_uploads();
        let now = Instant::now();
        let [preempted, proposed] = [1, 2].map(|index| {
            let id = reserve_blocks(&mut uploads, "merge", Author::Merge, &[index], now).unwrap();
            uploads.start_verification(id, 0).unwrap();
            id
        });
        uploads.start_proposal(proposed).unwrap();
        reserve_blocks(&mut uploads, "a", create_client_author(), &[1], now).unwrap();
        uploads.start_proposal(preempted).unwrap_err();
        assert_eq!(
            reserve_blocks(&mut uploads, "b", create_client_author(), &[2], now),
            Err(ErrorKind::Unavailable)
        );
    }

    #[test]
    fn block_id_is_bound_to_its_first_contents_and_must_be_staged_to_commit() {
        let mut uploads = create_uploads();
        let now = Instant::now();
        let upload = reserve_blocks(&mut uploads, "a", create_client_author(), &[], now).unwrap();
        let block = BlockId { upload, index: 0 };
        let request = WriteBlock { key: KEY, block, preceding_row_count: 0, covered_blocks: Vec::new() };
        let fingerprint = BlockFingerprint::default();
        uploads.register_block(request.clone(), fingerprint).unwrap();
        uploads.register_block(request.clone(), fingerprint).unwrap();
        uploads.register_block(request, BlockFingerprint { length: 1, ..fingerprint }).unwrap_err();
        assert_eq!(uploads.start_verification(upload, 1).err().unwrap().kind, ErrorKind::InvalidInput);
    }

    #[test]
    fn only_an_unrenewed_upload_that_is_not_committing_expires() {
        let mut uploads = create_uploads();
        let start = Instant::now();
        let timeout = Duration::from_secs(60);
        let [idle, renewed, committing] = ["a", "b", "c"]
            .map(|name| reserve_blocks(&mut uploads, name, create_client_author(), &[], start).unwrap());
        uploads.renew_upload(renewed, start + timeout / 2).unwrap();
        uploads.start_verification(committing, 0).unwrap();
        assert_eq!(uploads.expire_uploads(timeout, start + timeout), [idle]);
        assert_eq!(uploads.start_verification(idle, 0).err().unwrap().kind, ErrorKind::Unavailable);
    }
}
