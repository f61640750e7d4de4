//! A leader's part in recognizing the retry of an append (invariant I6).
//!
//! The table log has the id of every published append, and a container those of its own latest ones. The leader asks
//! the table log while it stages the append, and the state machine checks the appends that were published later.

use std::collections::BTreeSet;
use std::sync::Arc;

use restow_protocol::HandlerError;
use restow_protocol::messages::container::{FindAppend, FindCommitIds, GetLeaderTerm, PublishedCommit};
use restow_protocol::messages::table::{FindAppends, FindAppendsResponse, FoundAppends, ImportAppends};
use restow_state::container::{AppendRecord, CommitId, ContainerCommand, IdArchive, SourceRange};
use restow_types::{
    ContainerKey, ContainerVersion, Error, ErrorKind, GroupId, Lineage, Result, TableVersion,
};

use super::ContainerService;
use super::archives::encode_archive;
use super::leadership::{Leadership, get_call_deadline};
use super::publication::create_uncommitted_error;
use crate::convert_consensus_error;

/// A container keeps the ids of this many latest versions, so that a check stays current until its commit. It
/// archives the others once it has twice as many.
const KEPT_VERSION_COUNT: u64 = 512;
/// About half a megabyte.
const IMPORT_PAGE_LENGTH: usize = 8192;
const MAX_LOOKUP_ID_COUNT: usize = 2048;

/// What the table log knew of an id when it had published `published_version` of the container.
#[derive(Clone, Copy)]
pub(super) struct IdCheck {
    pub published_version: ContainerVersion,
    pub name_version: TableVersion,
    /// The leader's count before it asked. An append commits only while that is unchanged.
    pub fence_count: u64,
    pub append: Option<AppendRecord>,
    /// The published end of the append's source.
    pub source_end: Option<u64>,
}

/// The state of the table log that answered an id check, which began after `fence_count` fences.
#[derive(Clone, Copy)]
pub(super) struct CheckedVersion {
    fence_count: u64,
    table_version: (Lineage, TableVersion),
}

pub(super) async fn handle_find_commit_ids(
    service: Arc<ContainerService>,
    request: FindCommitIds,
) -> Result<Option<Vec<bool>>, HandlerError> {
    let leadership = service.get_leadership(request.key).await?;
    leadership.replica.group.wait_for_read_barrier().await.map_err(convert_consensus_error)?;
    let mut flags = Vec::new();
    for ids in request.ids.chunks(MAX_LOOKUP_ID_COUNT) {
        let FoundAppends { published_version, appends, .. } =
            match leadership.find_published_appends(ids.to_vec(), None, None).await {
                Err(error) if error.kind == ErrorKind::Unavailable => return Ok(None),
                result => result?,
            };
        let published_ids: BTreeSet<_> = appends.iter().map(|append| append.id).collect();
        let state = leadership.replica.storage.state.read();
        if state.is_sealed() || !state.is_id_check_current(published_version) {
            return Ok(None);
        }
        // With any digest, only an unused id has neither a receipt nor a mismatch.
        flags.extend(
            ids.iter().map(|id| published_ids.contains(id) || state.find_receipt(*id, 0) != Ok(None)),
        );
    }
    // A commit that is not published can still be discarded.
    let version = leadership.replica.storage.state.read().get_version();
    Ok(leadership.publish_version(version).await.ok().map(|_| flags))
}

pub(super) async fn handle_find_append(
    service: Arc<ContainerService>,
    FindAppend { key, id, statement_digest }: FindAppend,
) -> Result<Option<Option<PublishedCommit>>, HandlerError> {
    let leadership = service.get_leadership(key).await?;
    leadership.replica.group.wait_for_read_barrier().await.map_err(convert_consensus_error)?;
    let find_commit = async {
        let check = leadership.renew_id_check(id, None, None).await?;
        let append = {
            let state = leadership.replica.storage.state.read();
            if check.append.is_none()
                && (state.is_sealed() || !state.is_id_check_current(check.published_version))
            {
                return Ok(None);
            }
            check.append.or_else(|| state.find_append_record(id))
        };
        let Some(append) = append else { return Ok(Some(None)) };
        let published = leadership.publish_receipt(append.receipt).await?;
        statement_digest.map(|digest| append.get_receipt(digest)).transpose()?;
        Result::<_>::Ok(Some(Some(published)))
    };
    match find_commit.await {
        Err(error) if matches!(error.kind, ErrorKind::Unavailable | ErrorKind::OutcomeUnknown) => Ok(None),
        result => Ok(result?),
    }
}

impl Leadership {
    pub async fn check_append_id(&self, id: CommitId, source: Option<&SourceRange>) -> Result<IdCheck> {
        self.check_id_since(id, source, None).await
    }

    /// Like [`Self::check_append_id`], but any replica of the table log may answer from any state since this term's last
    /// check, unless a fence has followed that. Finding no id there equals a check that was made at that time, and has been delayed.
    pub async fn check_staged_id(&self, id: CommitId, source: Option<&SourceRange>) -> Result<IdCheck> {
        // An end that is out of date could cause a conflict.
        let last_check = self.last_id_check.lock().filter(|_| source.is_none());
        self.check_id_since(id, source, last_check).await
    }

    async fn check_id_since(
        &self,
        id: CommitId,
        source: Option<&SourceRange>,
        last_check: Option<CheckedVersion>,
    ) -> Result<IdCheck> {
        let fence_count = self.uploads.lock().get_fence_count();
        let min_version = last_check.filter(|it| it.fence_count == fence_count).map(|it| it.table_version);
        let FoundAppends { table_version, published_version, name_version, mut appends, source_end } =
            self.find_published_appends(vec![id], source, min_version).await?;
        *self.last_id_check.lock() = Some(CheckedVersion { fence_count, table_version });
        Ok(IdCheck { published_version, name_version, fence_count, append: appends.pop(), source_end })
    }

    async fn find_published_appends(
        &self,
        ids: Vec<CommitId>,
        source: Option<&SourceRange>,
        min_version: Option<(Lineage, TableVersion)>,
    ) -> Result<FoundAppends> {
        let node = &self.replica.shared.node;
        let key = self.replica.key;
        let table = node.get_table(key.table)?;
        let source = source.map(|range| range.source.clone());
        let shared = &self.replica.shared;
        let request = FindAppends { table: key.table, container: key.container, ids, source, min_version };
        if min_version.is_some()
            && let Some(Some(FindAppendsResponse::Checked(found))) = shared
                .replica_id_lookups
                .call_in_batch(&table, Arc::new(request.clone()), get_call_deadline())
                .await
        {
            return Ok(found);
        }
        // A follower that answered would be taken for the leader.
        let request = Arc::new(FindAppends { min_version: None, ..request });
        let response = shared.id_lookups.call_leader(&table, request, get_call_deadline()).await?;
        match response.ok_or_else(|| table.create_dropped_error())? {
            FindAppendsResponse::Checked(found) => Ok(found),
            FindAppendsResponse::Dropped => Err(create_uncommitted_error(&table)),
            FindAppendsResponse::AwaitsImport(entry) => {
                // An idle group replaces a dead leader only when it is called.
                let key = ContainerKey { container: entry.definition.id, ..key };
                let group = GroupId::Container(key);
                let request = GetLeaderTerm { key };
                node.pool.call_leader(group, &entry.replicas, &request, get_call_deadline()).await?;
                Err(Error::unavailable(format!(
                    "{key} is still handing its append ids to the table's log; retry"
                )))
            }
        }
    }

    /// Returns `earlier_check` if an append may still commit with it, and otherwise a new one.
    pub async fn renew_id_check(
        &self,
        id: CommitId,
        source: Option<&SourceRange>,
        earlier_check: Option<IdCheck>,
    ) -> Result<IdCheck> {
        let is_current =
            |check: &IdCheck| self.replica.storage.state.read().is_id_check_current(check.published_version);
        let fence_count = self.uploads.lock().get_fence_count();
        if let Some(check) = earlier_check.filter(|check| check.fence_count == fence_count).filter(is_current)
        {
            return Ok(check);
        }
        let check = self.check_append_id(id, source).await?;
        if !is_current(&check) {
            // A forced recovery of the table log has lost publications, or they are failing.
            self.republish_state().await?;
        }
        Ok(check)
    }

    pub async fn discard_published_ids(&self) {
        let storage = &self.replica.storage;
        let range = self.retry_step("publish", || self.publish_version(ContainerVersion(0))).await;
        if range.needs_import {
            self.import_append_ids().await;
        }
        loop {
            storage.wait_for_state(|state| state.count_append_records() >= 2 * KEPT_VERSION_COUNT).await;
            self.retry_step("archive append ids", || self.archive_append_ids()).await;
        }
    }

    async fn archive_append_ids(&self) -> Result<()> {
        let storage = &self.replica.storage;
        let version = storage.state.read().get_version();
        self.publish_version(version).await?;
        let last_version = ContainerVersion(version.0.saturating_sub(KEPT_VERSION_COUNT));
        let mut appends = Vec::from_iter(storage.state.read().iter_append_records(None));
        appends.retain(|it| {
            it.receipt.container == self.replica.key.container && it.receipt.version <= last_version
        });
        let block = self.replica.shared.workers.run_for_append(move || encode_archive(&appends)).await?;
        let fingerprint = block.fingerprint;
        let clock_ms = self.get_clock_ms();
        self.commit_archive(&block, |id| {
            ContainerCommand::ArchiveAppends(IdArchive { id, fingerprint, last_version, clock_ms })
        })
        .await
    }

    /// Hands over the ids that were stored in format version 1. The stream commits no append meanwhile, so all of
    /// them are published.
    async fn import_append_ids(&self) {
        let ContainerKey { table, container } = self.replica.key;
        let mut last_id = None;
        loop {
            let appends: Vec<_> = self
                .replica
                .storage
                .state
                .read()
                .iter_append_records(last_id)
                .take(IMPORT_PAGE_LENGTH)
                .collect();
            last_id = appends.last().map(|append| append.id);
            let request =
                ImportAppends { table, container, is_last_page: appends.len() < IMPORT_PAGE_LENGTH, appends };
            let send_page = || async {
                self.replica.shared.node.get_table(table)?.call_leader(&request, get_call_deadline()).await
            };
            if !self.retry_step("hand over append ids", send_page).await {
                return;
            }
        }
    }
}
