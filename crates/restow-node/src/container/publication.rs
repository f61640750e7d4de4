//! Publishes committed versions to the table log, in batches (invariant I1).

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use restow_protocol::TableHandle;
use restow_protocol::messages::container::PublishedCommit;
use restow_protocol::messages::table::{FindTableVersion, Publish, PublishResponse};
use restow_state::container::{CommitReceipt, ContainerCommand, Rejection};
use restow_state::table::{Publication, create_expired_container_error};
use restow_types::{
    ContainerKey, ContainerVersion, ContentHash, Error, ErrorCode, ErrorKind, Result, TableVersion,
    WitnessRecord,
};

use super::leadership::{Leadership, get_call_deadline};
use super::{ContainerReplica, ContainerService};

/// One to learn the published version, one to publish, and one in case a delayed request has published in between.
const MAX_PUBLICATION_ATTEMPTS: usize = 3;
/// After this long, a client checks the seal with the table log itself.
const SEAL_PUBLICATION_TIMEOUT: Duration = Duration::from_millis(500);

/// A version that the table log has published, and that the leader's state descends from.
type Base = (ContainerVersion, ContentHash);

/// The container versions that `table_version` was the first to include.
#[derive(Clone)]
pub(super) struct PublishedRange {
    /// Empty if the publication before it is unknown. It always ends at the published version.
    versions: RangeInclusive<ContainerVersion>,
    manifest_hash: ContentHash,
    table_version: TableVersion,
    /// Whether the table log lacks ids that the container stored in format version 1.
    pub needs_import: bool,
}

/// Unlike other errors about a drop, it proves to the client that no attempt with the commit's id was published.
pub(super) fn create_uncommitted_error(table: &TableHandle) -> Error {
    Error::invalid_input(format!("{}, and nothing was committed", table.create_dropped_error().message))
}

impl ContainerReplica {
    pub fn get_applied_publication(&self) -> Publication {
        self.storage.state.read().get_publication()
    }
}

impl ContainerService {
    /// Precedes the response that `key` is sealed. The client would otherwise poll the table log for the successor.
    pub(super) async fn wait_for_published_seal(&self, key: ContainerKey) {
        let Ok(leadership) = self.get_leadership(key).await else { return };
        let version = leadership.replica.storage.state.read().get_version();
        let publication = tokio::spawn(async move { leadership.publish_version(version).await });
        _ = tokio::time::timeout(SEAL_PUBLICATION_TIMEOUT, publication).await;
    }
}

impl Leadership {
    /// Publishes the applied state to a table log that may have lost its earlier publications.
    pub async fn republish_state(&self) -> Result<()> {
        self.last_publication.lock().await.take();
        self.publish_version(ContainerVersion(0)).await.map(drop)
    }

    /// Returns `error`, but a conflict only once its winner is published, since it could be discarded until then (P4).
    pub async fn confirm_conflict(&self, error: Error) -> Error {
        if error.kind != ErrorKind::Conflict {
            return error;
        }
        let version = self.replica.storage.state.read().get_version();
        if self.replica.storage.get_applied_position().term > self.term {
            return Error::unavailable(format!("the leader's term {} has ended; retry", self.term));
        }
        match self.publish_version(version).await {
            Err(cause) if cause.kind != ErrorKind::InvalidInput => cause.with_kind(ErrorKind::Unavailable),
            _ => error,
        }
    }

    /// Discards the commits that an early seal has left out, and ends the term: their version numbers will be reused,
    /// and this term's requests may still hold their receipts.
    pub async fn follow_early_seal(&self) {
        let publication = self.early_seal.wait().await;
        self.commit_command("follow the table log's seal", ContainerCommand::Seal(publication.clone())).await;
        self.replica.group.observe_fence(self.term + 1);
    }

    /// Publishes every commit, including those of earlier leaders and those whose client has gone.
    pub async fn publish_commits(&self) {
        let storage = &self.replica.storage;
        let mut published_version = ContainerVersion(0);
        loop {
            storage.wait_for_state(|state| state.get_version() > published_version).await;
            let version = storage.state.read().get_version();
            published_version =
                *self.retry_step("publish", || self.publish_version(version)).await.versions.end();
        }
    }

    /// Waits until the commit is published. Every retry of the commit gets the same table version.
    ///
    /// `InvalidInput` means that the table was dropped without it, and `Conflict` that the container expired without it.
    /// An append then gets `VersionExpired`, and goes to the successor. Every other error is `OutcomeUnknown`.
    pub async fn publish_receipt(&self, receipt: CommitReceipt) -> Result<PublishedCommit> {
        let report_unknown_outcome = |error: Error| {
            error
                .with_context("the commit is saved, but its publication is unconfirmed")
                .with_kind(ErrorKind::OutcomeUnknown)
        };
        let key = self.replica.key;
        let (mut is_dropped, mut is_expired) = (false, false);
        // An earlier container's commit was published with its seal.
        if receipt.container == key.container {
            match self.publish_version(receipt.version).await {
                Ok(range) if range.versions.contains(&receipt.version) => {
                    return Ok(PublishedCommit { receipt, table_version: range.table_version });
                }
                Ok(_) => {}
                // An earlier call, or another leader, may have published the commit before the drop.
                Err(error) if error.code == Some(ErrorCode::TableDropped) => is_dropped = true,
                Err(error) if error.code == Some(ErrorCode::ContainerExpired) => is_expired = true,
                Err(error) => return Err(report_unknown_outcome(error)),
            }
        }
        let table = self.replica.shared.node.get_table(key.table).map_err(report_unknown_outcome)?;
        let request =
            FindTableVersion { table: key.table, container: receipt.container, version: receipt.version };
        match table.call_leader(&request, get_call_deadline()).await.map_err(report_unknown_outcome)? {
            Some(found)
                if !(is_dropped || is_expired)
                    || found.latest.is_some_and(|latest| self.has_version(latest)) =>
            {
                Ok(PublishedCommit { receipt, table_version: found.table_version })
            }
            None if is_dropped => Err(create_uncommitted_error(&table)),
            None if is_expired => {
                let expiry = create_expired_container_error(key.container);
                let error = Error::conflict(format!("{expiry}, and nothing was committed"));
                let state = self.replica.storage.state.read();
                let is_append = state.iter_append_records(None).any(|append| append.receipt == receipt);
                Err(if is_append { error.with_kind(ErrorKind::VersionExpired) } else { error })
            }
            _ => Err(report_unknown_outcome(Error::unavailable(format!(
                "the table log has another history of {key}"
            )))),
        }
    }

    /// Returns whether the state has this version, and has discarded no commit of this term.
    fn has_version(&self, (version, manifest_hash): Base) -> bool {
        let storage = &self.replica.storage;
        let state = storage.state.read();
        storage.get_applied_position().term == self.term
            && !self.early_seal.initialized()
            && state.get_manifest(version).is_ok_and(|manifest| manifest.hash == manifest_hash)
    }

    /// Returns a publication that ends at or after `version`, which has been applied.
    pub async fn publish_version(&self, version: ContainerVersion) -> Result<PublishedRange> {
        let deadline = get_call_deadline();
        let mut last_publication = tokio::time::timeout_at(deadline.into(), self.last_publication.lock())
            .await
            .map_err(|_| Error::unavailable("timed out waiting for the table log"))?;
        if self.early_seal.initialized() {
            return Err(Rejection::Sealed.into());
        }
        if let Some(range) = last_publication.as_ref().filter(|range| *range.versions.end() >= version) {
            return Ok(range.clone());
        }
        // A call that fails can still publish, so the start of the next range is then unknown.
        let mut base = last_publication.take().map(|range| (*range.versions.end(), range.manifest_hash));
        let mut previous_version = base.map(|(version, _)| version);
        let node = &self.replica.shared.node;
        let table = node.get_table(self.replica.key.table)?;
        for _ in 0..MAX_PUBLICATION_ATTEMPTS {
            let request = Arc::new(self.create_publish_request(base, deadline).await?);
            match self.replica.shared.publications.call_leader(&table, request.clone(), deadline).await? {
                PublishResponse::Published { version: table_version, needs_import, log_position } => {
                    node.known_commits.record_in_memory(log_position);
                    let Publication { version, manifest_hash, .. } = request.publication;
                    self.replica.schedule_expiry(version);
                    let versions = ContainerVersion(previous_version.unwrap_or(version).0 + 1)..=version;
                    let range = PublishedRange { versions, manifest_hash, table_version, needs_import };
                    return Ok(last_publication.insert(range).clone());
                }
                PublishResponse::Fenced(record) => {
                    self.replica.group.observe_fence(record.fence_term);
                    return Err(record.create_fenced_error(request.position));
                }
                PublishResponse::Sealed(publication) => {
                    let _ = self.early_seal.set(publication);
                    return Err(Rejection::Sealed.into());
                }
                PublishResponse::OtherBase { record, version, manifest_hash } => {
                    self.check_base(record, (version, manifest_hash))?;
                    base = Some((version, manifest_hash));
                    previous_version = None;
                }
            }
        }
        Err(Error::unavailable(format!(
            "the published version of {} keeps changing; retry",
            self.replica.key
        )))
    }

    /// Fails unless this leader's state descends from the published one. If no later term explains that, the
    /// container has lost acknowledged commits, and stops.
    fn check_base(&self, record: WitnessRecord, (version, manifest_hash): Base) -> Result<()> {
        let ContainerReplica { key, storage, group, .. } = &*self.replica;
        let state = storage.state.read();
        let latest_term =
            record.fence_term.max(record.published.term).max(storage.get_applied_position().term);
        if latest_term > self.term {
            group.observe_fence(latest_term);
            return Err(Error::unavailable(format!("the leader's term {} has ended; retry", self.term)));
        }
        if state.descends_from(version, manifest_hash) {
            return Ok(());
        }
        group.report_divergence(self.term);
        Err(Error::unavailable(format!(
            "the replicas of {key} lack its published version {version}; run `restow cluster recover`"
        )))
    }

    /// Describes the applied state and its appends after `base`, once its position is in this leader's term.
    ///
    /// The witness fences a leader by that term. A state of a later term may have replaced this leader's commits.
    async fn create_publish_request(&self, base: Option<Base>, deadline: Instant) -> Result<Publish> {
        let storage = &self.replica.storage;
        // Every leader starts its term with a command, which closes the earlier uploads.
        let has_command = storage.wait_for_state(|_| storage.get_applied_position().term >= self.term);
        let _ = tokio::time::timeout_at(deadline.into(), has_command).await;
        let state = storage.state.read();
        let position = storage.get_applied_position();
        if position.term != self.term {
            return Err(Error::unavailable(format!(
                "the leader of term {} cannot publish the state at {position}; retry",
                self.term
            )));
        }
        let ContainerKey { table, container } = self.replica.key;
        let base_version = base.map_or(ContainerVersion(0), |(version, _)| version);
        let mut publication = state.get_publication_after(base_version);
        let base_hash = base.map_or(publication.manifest_hash, |(_, hash)| hash);
        let appends = state.list_unpublished_appends(base_version);
        publication.appended_rows = self.replica.describe_fed_rows(&state, &appends);
        Ok(Publish { table, container, publication, base_hash, position, appends })
    }
}
