//! What a replica holds and does for one term as the leader.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use restow_consensus::{ConsensusError, GroupStatus};
use restow_protocol::messages::container::GetLeaderTerm;
use restow_protocol::{Backoff, HandlerError};
use restow_state::container::ContainerCommand;
use restow_state::table::Publication;
use restow_types::{ContainerKey, Result, TableSchema, serialize_record};
use tokio::sync::{Notify, SetOnce};

use super::append_admission::AppendAdmission;
use super::append_ids::CheckedVersion;
use super::merge_backlog::MergeBacklog;
use super::publication::PublishedRange;
use super::state_machine::ApplyOutcome;
use super::uploads::Uploads;
use super::{ContainerReplica, ContainerService};
use crate::check_leadership;
use crate::node::CALL_TIMEOUT;

/// How long a request waits for a new leader to become ready. The caller then retries.
pub(super) const READINESS_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(10), Duration::from_secs(5));

pub(super) struct Leadership {
    pub replica: Arc<ContainerReplica>,
    pub term: u64,
    /// Taken before the replica's state lock.
    pub uploads: Mutex<Uploads>,
    pub has_opened_upload: Notify,
    /// Held during a call to the table log, so the commits that arrive meanwhile share the next call.
    pub last_publication: tokio::sync::Mutex<Option<PublishedRange>>,
    /// Set once the table log reports a seal that the state lacks. This term then acknowledges nothing more.
    pub early_seal: SetOnce<Box<Publication>>,
    pub admission: AppendAdmission,
    pub last_id_check: Mutex<Option<CheckedVersion>>,
    /// Held from the decision to begin or end a deferral of the seal until its entry is applied.
    pub seal_deferral: tokio::sync::Mutex<()>,
    pub backlog: MergeBacklog,
    start_time: Instant,
    start_clock_ms: u64,
}

impl ContainerReplica {
    /// Runs the leader's tasks in each term that this replica leads. Returns when the group is removed.
    pub(super) async fn follow_leadership(self: &Arc<Self>) {
        let mut status = self.group.subscribe_to_status();
        let get_ready_term = |status: &GroupStatus| status.is_ready_leader.then_some(status.term);
        // A term gets one `Leadership`, so an upload id is never assigned twice.
        let mut last_term = 0;
        let is_new_term = |status: &GroupStatus, last_term| get_ready_term(status) > Some(last_term);
        while let Ok(term) = status.wait_for(|status| is_new_term(status, last_term)).await.map(|it| it.term)
        {
            last_term = term;
            let leadership = Arc::new(Leadership {
                replica: self.clone(),
                term,
                uploads: Mutex::new(Uploads::new(term, self.shared.upload_quotas.clone())),
                has_opened_upload: Notify::new(),
                last_publication: tokio::sync::Mutex::new(None),
                early_seal: SetOnce::new(),
                admission: AppendAdmission::default(),
                last_id_check: Mutex::default(),
                seal_deferral: tokio::sync::Mutex::default(),
                backlog: MergeBacklog::default(),
                start_time: Instant::now(),
                start_clock_ms: self.storage.state.read().get_clock_ms(),
            });
            self.leadership.send_replace(Some(leadership.clone()));
            tokio::select! {
                _ = leadership.run_tasks() => {}
                _ = status.wait_for(|status| get_ready_term(status) != Some(term)) => {}
            }
            self.leadership.send_replace(None);
        }
    }
}

impl ContainerService {
    /// Redirects the caller unless this node leads the container.
    pub(super) async fn get_leadership(&self, key: ContainerKey) -> Result<Arc<Leadership>, HandlerError> {
        let replica = self.get_replica(key)?;
        check_leadership(&replica.group)?;
        let term = replica.group.get_status().term;
        let mut receiver = replica.leadership.subscribe();
        let ready = receiver.wait_for(|leadership| leadership.as_ref().is_some_and(|it| it.term >= term));
        let leadership = tokio::time::timeout(READINESS_TIMEOUT, ready).await;
        leadership
            .ok()
            .and_then(|result| result.ok()?.clone())
            .ok_or(HandlerError::NotLeader { leader: None })
    }
}

pub(super) async fn handle_get_leader_term(
    service: Arc<ContainerService>,
    request: GetLeaderTerm,
) -> Result<u64, HandlerError> {
    Ok(service.get_leadership(request.key).await?.term)
}

impl Leadership {
    async fn run_tasks(self: &Arc<Self>) {
        tokio::join!(
            self.discard_published_ids(),
            self.archive_old_versions(),
            self.publish_commits(),
            self.follow_early_seal(),
            self.close_earlier_uploads(),
            self.close_abandoned_uploads(),
            self.expire_commit_ids(),
            self.end_seal_deferrals(),
            self.expire_versions(),
            self.record_version_ages(),
            self.merge_small_blocks(),
            self.merge_deletion_blocks(),
            self.report_load(),
        );
    }

    /// Returns the container's clock; see `Commit::clock_ms`.
    pub fn get_clock_ms(&self) -> u64 {
        self.start_clock_ms + self.start_time.elapsed().as_millis() as u64
    }

    pub async fn propose_command(&self, command: &ContainerCommand) -> Result<ApplyOutcome, ConsensusError> {
        self.replica.group.propose_in_term(self.term, serialize_record(command)).await
    }

    /// Repeats a step of a background task until it succeeds. The end of the term cancels it.
    pub async fn retry_step<T, F: Future<Output = Result<T>>>(
        &self,
        description: &str,
        step: impl Fn() -> F,
    ) -> T {
        let mut backoff = RETRY_BACKOFF;
        let mut has_warned = false;
        loop {
            match step().await {
                Ok(value) => return value,
                Err(error) if backoff.has_reached_max_delay() && !has_warned => {
                    has_warned = true;
                    tracing::warn!("{}: cannot {description}, still retrying: {error}", self.replica.key);
                }
                Err(_) => {}
            }
            backoff.wait_before_retry().await;
        }
    }
}

impl ContainerReplica {
    /// Returns the table's current schema, with a linearizable read.
    pub(super) async fn read_schema(&self) -> Result<Arc<TableSchema>> {
        let table = self.shared.node.get_table(self.key.table)?;
        Ok(table.read_header(get_call_deadline()).await?.schema)
    }

    /// Returns a schema with `column_count` column ids or more, if the table has that many. An id never gets
    /// another type, so an older schema validates the blocks that were written under it.
    pub(super) async fn get_schema_with_columns(&self, column_count: usize) -> Result<Arc<TableSchema>> {
        match self.shared.node.get_table(self.key.table)?.get_cached_header() {
            Some(header) if header.schema.count_column_ids() >= column_count => Ok(header.schema),
            _ => self.read_schema().await,
        }
    }
}

pub(super) fn get_call_deadline() -> Instant {
    Instant::now() + CALL_TIMEOUT
}
