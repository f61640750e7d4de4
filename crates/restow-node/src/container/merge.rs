//! The leader merges small blocks, through the same upload, verification and commit as a client.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use restow_format::EncodedBlock;
use restow_protocol::Backoff;
use restow_protocol::messages::container::{CommitUpload, OpenUpload, UploadPurpose, WriteBlock};
use restow_rewrite::kd_tree::MIN_LAID_OUT_ROWS;
use restow_rewrite::{
    BlockSink, ContainerView, MergePolicy, RewriteOptions, plan_layout_maintenance, plan_merge,
};
use restow_state::container::CommitId;
use restow_types::{
    BlockId, ContainerVersion, Error, ErrorCode, ErrorKind, Manifest, Result, TableLayout, TableSchema,
};
use tokio::runtime::Handle;

use super::ContainerReplica;
use super::commit::UploadGuard;
use super::leadership::Leadership;
use super::staging::OpenOutcome;
use super::uploads::Author;

/// The time from a commit to the merge, in which more small blocks can arrive.
const MERGE_DELAY: Duration = Duration::from_secs(2);
const MIN_MERGE_INTERVAL: Duration = Duration::from_millis(250);
/// A client that read the manifest is expected to reserve its blocks within this time.
const PLANNING_PERIOD: Duration = Duration::from_secs(3);
/// Clients that keep planning postpone a merge for at most this long.
const MAX_POSTPONEMENT: Duration = Duration::from_secs(30);
/// This many new small blocks end the delay and make a merge urgent. Four times as many end a postponement.
const FULL_MERGE_BLOCK_COUNT: u64 = 256;
const FAILURE_BACKOFF: Backoff = Backoff::new(MIN_MERGE_INTERVAL, Duration::from_secs(10));

#[derive(Default)]
pub(super) struct MergeTiming {
    last_planning_time: Mutex<Option<Instant>>,
}

impl ContainerReplica {
    /// Records that a client may be planning a reorganization, which a merge now could make conflict.
    pub fn postpone_merge(&self) {
        *self.merge_timing.last_planning_time.lock() = Some(Instant::now());
    }

    /// Only an open container reads the table's log for it, so that a restart does not cause thousands of reads.
    async fn find_learned_layout(&self) -> Option<Arc<TableLayout>> {
        let table = self.shared.node.get_table(self.key.table).ok()?;
        if !self.storage.state.read().is_sealed() {
            _ = self.read_schema().await;
        }
        let header = table.get_cached_header()?;
        let layout =
            header.layout.as_ref().filter(|layout| layout.kd_tree.is_some() || !layout.indexes.is_empty())?;
        if 100.0 * header.size.get_index_share() < f64::from(layout.max_index_percent) {
            return Some(layout.clone());
        }
        Some(Arc::new(TableLayout { indexes: layout.list_secondary_indexes(), ..TableLayout::clone(layout) }))
    }

    /// Queries scan every new row until it is merged into the learned k-d tree, so enough rows for it end the delay.
    async fn wait_for_merge_inputs(&self) {
        let header =
            self.shared.node.get_table(self.key.table).ok().and_then(|table| table.get_cached_header());
        let has_kd_tree =
            header.is_some_and(|header| header.layout.is_some_and(|layout| layout.kd_tree.is_some()));
        let due_row_count = self.get_latest_manifest().ok().filter(|_| has_kd_tree).map(|manifest| {
            let row_counts = manifest.iter_data_blocks().map(|(_, data)| data.statistics.row_count);
            let unmerged_rows: u64 = row_counts.filter(|row_count| *row_count < MIN_LAID_OUT_ROWS).sum();
            manifest.row_count - unmerged_rows + MIN_LAID_OUT_ROWS
        });
        let has_inputs = self
            .storage
            .wait_for_state(|state| due_row_count.is_some_and(|count| state.get_row_count() >= count));
        _ = tokio::time::timeout(MERGE_DELAY, has_inputs).await;
    }

    async fn wait_for_planners(&self, deadline: Instant) {
        let get_end_time = || Some((*self.merge_timing.last_planning_time.lock())? + PLANNING_PERIOD);
        while let Some(time) =
            get_end_time().map(|time| time.min(deadline)).filter(|time| *time > Instant::now())
        {
            tokio::time::sleep_until(time.into()).await;
        }
    }
}

impl Leadership {
    pub async fn merge_small_blocks(self: &Arc<Self>) {
        if self.replica.shared.node.config.no_merge {
            return;
        }
        let storage = &self.replica.storage;
        let mut examined_version = ContainerVersion(0);
        let mut merge_time = Instant::now();
        let mut backoff = FAILURE_BACKOFF;
        loop {
            storage.wait_for_state(|state| state.get_version() > examined_version).await;
            tokio::select! {
                () = self.replica.wait_for_merge_inputs() => {}
                () = self.backlog.wait_for_blocks(FULL_MERGE_BLOCK_COUNT) => {}
            }
            tokio::time::sleep_until((merge_time + MIN_MERGE_INTERVAL).into()).await;
            let postponement_deadline = Instant::now() + MAX_POSTPONEMENT;
            self.yield_to_planners(postponement_deadline).await;
            let block_count = self.backlog.get_block_count();
            let version = storage.state.read().get_version();
            merge_time = Instant::now();
            let had_reservations = self.uploads.lock().has_reservations();
            let result = self.run_merge_round(postponement_deadline).await;
            self.backlog.finish_round(block_count, &result);
            if let Err(error) = result {
                if error.code == Some(ErrorCode::TableDropped) {
                    return;
                }
                let is_unexpected = matches!(error.kind, ErrorKind::Corruption | ErrorKind::Internal);
                if is_unexpected || backoff.has_reached_max_delay() {
                    tracing::error!("{}: cannot merge small blocks: {error}", self.replica.key);
                }
                backoff.wait_before_retry().await;
                continue;
            }
            backoff.reset_delay();
            // A reservation can end without a commit, and its blocks may then qualify.
            if !had_reservations {
                examined_version = version;
            }
        }
    }

    async fn yield_to_planners(&self, deadline: Instant) {
        tokio::select! {
            () = self.replica.wait_for_planners(deadline) => {}
            () = self.backlog.wait_for_blocks(4 * FULL_MERGE_BLOCK_COUNT) => {}
        }
    }

    /// At a low priority, a merge would get no CPU time from the appends that it must keep up with.
    pub async fn run_merge_job<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let workers = &self.replica.shared.workers;
        if self.backlog.get_block_count() >= FULL_MERGE_BLOCK_COUNT {
            workers.run_for_urgent_merge(work).await
        } else {
            workers.run_in_background(work).await
        }
    }

    /// Merges the rows that the container has now. Later ones wait for the next round, so a stream of appends is
    /// merged in few large steps and a round ends.
    async fn run_merge_round(self: &Arc<Self>, postponement_deadline: Instant) -> Result<()> {
        let row_count = self.replica.storage.state.read().get_row_count();
        while self.merge_once(row_count, postponement_deadline).await? {}
        Ok(())
    }

    /// Returns whether it committed a merge of blocks that start within the first `row_count` rows.
    async fn merge_once(self: &Arc<Self>, row_count: u64, postponement_deadline: Instant) -> Result<bool> {
        let replica = self.replica.clone();
        let workers = &self.replica.shared.workers;
        let layout = replica.find_learned_layout().await;
        let permit = tokio::select! {
            permit = workers.merge_permit.acquire() => Some(permit.map_err(Error::internal)?),
            () = self.backlog.wait_for_blocks(FULL_MERGE_BLOCK_COUNT) => None,
        };
        let mut manifest = Manifest::clone(&*replica.get_latest_manifest()?);
        {
            let uploads = self.uploads.lock();
            manifest.blocks.retain(|block| {
                block.as_data().is_none_or(|data| {
                    data.row_offsets.start < row_count && !uploads.is_block_reserved(block.id)
                })
            });
        }
        let stored_columns = manifest
            .iter_data_blocks()
            .filter_map(|(_, data)| data.statistics.columns.iter_ids().next_back());
        let column_count = stored_columns.map(|id| id.0 as usize).max().unwrap_or(0);
        let schema = replica.get_schema_with_columns(column_count).await?;
        let inputs = Arc::new(MergeInputs { schema, manifest, replica });

        let planner_inputs = inputs.clone();
        let container = self.replica.key.container;
        let is_sealed = self.replica.storage.state.read().is_sealed();
        let create_plan = move || match layout {
            Some(layout) => {
                plan_layout_maintenance(&planner_inputs.get_view(), container, is_sealed, &layout)
            }
            None => plan_merge(&planner_inputs.get_view(), MergePolicy::Background),
        };
        let Some(plan) = self.run_merge_job(create_plan).await? else { return Ok(false) };
        let key = self.replica.key;
        let removed_blocks = plan.get_removed_blocks();
        let request = OpenUpload {
            key,
            request_id: rand::random(),
            commit_id: CommitId::FOR_MERGE,
            purpose: UploadPurpose::Reorganization {
                request_digest: 0,
                base_version: inputs.manifest.version,
                reserved_blocks: plan.get_touched_blocks(),
            },
            description: match removed_blocks.len() {
                0 => "index new blocks by the learned layout".to_owned(),
                block_count => format!("merge {block_count} small blocks"),
            },
        };
        let OpenOutcome::Opened(upload) = self.open_upload(request, Author::Merge)? else { return Ok(false) };
        let _guard = UploadGuard { leadership: self, upload };

        let mut sink = StagingSink {
            leadership: self.clone(),
            runtime: Handle::current(),
            next_block: BlockId { upload, index: 0 },
        };
        let sort_bytes =
            self.replica.shared.node.memory_limit.get_share(crate::process::memory::MemoryUse::MergeSort);
        let options = RewriteOptions {
            temporary_directory: self.replica.shared.node.container_directory.clone(),
            memory_budget_bytes: RewriteOptions::default().memory_budget_bytes.min(sort_bytes as usize),
            ..RewriteOptions::default()
        };
        let execute_plan = move || {
            plan.execute(&inputs.get_view(), &options, &mut sink)?;
            Ok(sink.next_block.index)
        };
        let block_count = self.run_merge_job(execute_plan).await?;
        drop(permit);
        self.yield_to_planners(postponement_deadline).await;
        self.commit_upload(
            CommitUpload { key, upload, block_count, removed_blocks },
            Author::Merge,
            None,
            None,
            None,
        )
        .await??;
        Ok(true)
    }
}

struct MergeInputs {
    schema: Arc<TableSchema>,
    /// Without the data blocks that clients have reserved, and those of the next round.
    manifest: Manifest,
    replica: Arc<ContainerReplica>,
}

impl MergeInputs {
    fn get_view(&self) -> ContainerView<'_> {
        ContainerView { schema: &self.schema, manifest: &self.manifest, store: &*self.replica }
    }
}

struct StagingSink {
    leadership: Arc<Leadership>,
    runtime: Handle,
    next_block: BlockId,
}

impl BlockSink for StagingSink {
    fn write_block(&mut self, block: EncodedBlock, covered_blocks: Vec<BlockId>) -> Result<BlockId> {
        let key = self.leadership.replica.key;
        let id = self.next_block;
        let request = WriteBlock { key, block: id, preceding_row_count: 0, covered_blocks };
        self.runtime.block_on(self.leadership.stage_block(request, block))?;
        self.next_block.index += 1;
        Ok(id)
    }
}
