//! Runs the stages of a job in turn, and runs again what a failed node has lost or a slow one has not finished.
//!
//! The work of a stage is a fixed list of units, and each unit is in at most one task that counts. A stage starts only when
//! the tasks of each of its inputs tile that input's units. Any such tiling gives a partition the same rows, or partial
//! results that merge to the same, so tasks that have read different tilings agree.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryStreamExt};
use rand::seq::SliceRandom;
use restow_protocol::messages::exchange::{
    BlockSource, ExchangeId, OutputBlock, RunExchangeTask, TaskId, TaskInput, TaskOutcome, TaskReport,
    TaskWork,
};
use restow_protocol::messages::query::ScanTask;
use restow_types::{Error, ErrorCode, ErrorKind, NodeId, Result, TableId};

use super::assignment::{assign_containers, assign_slices, compute_slice_bytes, create_slices};
use super::leases::Leases;
use super::stragglers::compute_backup_delay;
use super::{ContainerScan, Job, StoredBlocks};
use crate::output::{Chunk, ChunkStore, OutputSpace};
use crate::output_reader::{ReceivedChunks, read_partitions};
use crate::stripes::{compute_part_rows, split_task};

/// After this many rounds with a failure, the job fails.
const MAX_FAILED_ROUNDS: usize = 8;

enum Work {
    /// Has the replicas that have not rejected it.
    Stripe(ScanTask, Vec<NodeId>),
    Slice(Range<u32>),
}

struct Unit {
    work: Work,
    weight: u64,
    /// The task whose output has this unit's.
    task: Option<TaskId>,
}

struct FinishedTask {
    id: TaskId,
    node: NodeId,
    partition_bytes: Vec<u64>,
    blocks: Vec<OutputBlock>,
}

/// A task that has been sent to a node.
struct Attempt {
    id: TaskId,
    node: NodeId,
    /// Those of its units.
    indices: Vec<usize>,
    report: Option<TaskReport>,
}

/// Either the original counts or all the backups do, which have the same units.
struct RunningTask {
    original: Attempt,
    weight: u64,
    /// `None` until the original proves slow.
    backups: Option<Vec<Attempt>>,
}

type TaskCall = BoxFuture<'static, (TaskId, NodeId, Result<TaskOutcome>)>;

#[derive(Default)]
struct StageState {
    /// Empty until the stage first runs, because slices follow the sizes of its inputs.
    units: Option<Vec<Unit>>,
    tasks: Vec<FinishedTask>,
    /// Whether a node could not fetch the deleted rows of the stage's containers.
    needs_deleted_rows: bool,
}

pub(super) struct Scheduler {
    job: Job,
    exchange: ExchangeId,
    /// Any table that the job reads.
    table: TableId,
    states: Vec<StageState>,
    /// The nodes that have not failed, in a random order.
    nodes: Vec<NodeId>,
    failed_nodes: HashSet<NodeId>,
    /// Backups have overtaken their tasks, so they get only the units that no other node can run.
    slow_nodes: HashSet<NodeId>,
    /// The query's deadline, until its first tasks have been sent.
    admission_deadline: Option<Instant>,
    partition_count: u32,
    task_count: u32,
    leases: Leases,
    /// The latest failure since the round began.
    failure: Option<Error>,
    failed_round_count: usize,
}

impl RunningTask {
    fn find_attempt(&mut self, id: TaskId) -> Option<&mut Attempt> {
        std::iter::once(&mut self.original).chain(self.backups.iter_mut().flatten()).find(|it| it.id == id)
    }
}

impl StageState {
    fn get_units(&self) -> &[Unit] {
        self.units.as_deref().unwrap_or_default()
    }

    fn is_complete(&self) -> bool {
        self.units.as_ref().is_some_and(|units| units.iter().all(|unit| unit.task.is_some()))
    }

    fn list_sources(&self) -> Vec<(NodeId, Vec<TaskId>)> {
        assert!(self.is_complete(), "only a complete stage is read");
        let mut sources: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for task in self.tasks.iter().filter(|task| task.partition_bytes.iter().any(|bytes| *bytes > 0)) {
            sources.entry(task.node).or_default().push(task.id);
        }
        sources.into_iter().collect()
    }
}

/// Returns whether another node may succeed where one has failed with `error`.
fn is_node_failure(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::Unavailable | ErrorKind::Overloaded | ErrorKind::Corruption)
}

impl Scheduler {
    pub fn new(job: Job) -> Result<Self> {
        let pool = &job.options.pool;
        let listed_nodes =
            pool.list_nodes().into_iter().map(|entry| entry.id).filter(|node| !pool.is_removed(*node));
        let (mut nodes, suspects): (Vec<_>, Vec<_>) =
            listed_nodes.partition(|node| !pool.is_suspected(*node));
        nodes.shuffle(&mut rand::rng());
        let table = job.stages.iter().find_map(|stage| Some(stage.scan.as_ref()?.table));
        Ok(Self {
            exchange: ExchangeId(rand::random()),
            table: table.ok_or_else(|| Error::internal("the job has no scan"))?,
            states: job.stages.iter().map(|_| StageState::default()).collect(),
            partition_count: job.choose_partition_count(nodes.len()),
            nodes,
            failed_nodes: suspects.into_iter().collect(),
            slow_nodes: HashSet::new(),
            admission_deadline: job.options.deadline,
            task_count: 0,
            leases: Leases::default(),
            failure: None,
            failed_round_count: 0,
            job,
        })
    }

    /// Returns the chunks of the last stage, in the order of their partitions.
    pub async fn fetch_chunks(mut self, space: Arc<OutputSpace>) -> Result<Vec<Chunk>> {
        let start_time = Instant::now();
        loop {
            self.complete_stages().await?;
            if let Some(mut chunks) = self.fetch_result(space.clone()).await? {
                self.job.options.summary.lock().exchange_duration += start_time.elapsed();
                chunks.sort_by_key(|chunk| chunk.header.partition);
                return Ok(chunks);
            }
        }
    }

    pub async fn list_blocks(mut self) -> Result<StoredBlocks> {
        self.complete_stages().await?;
        let mut blocks = Vec::new();
        for &FinishedTask { id: task, node, blocks: ref outputs, .. } in
            &self.states[self.states.len() - 1].tasks
        {
            let create_source = |index| BlockSource { node, exchange: self.exchange, task, index };
            blocks.extend(outputs.iter().zip((0..).map(create_source)));
        }
        blocks.sort_by_key(|(block, _)| block.partition);
        let blocks = blocks.into_iter().map(|(block, source)| (source, block.size)).collect();
        Ok(StoredBlocks { blocks, _leases: self.leases })
    }

    async fn complete_stages(&mut self) -> Result<()> {
        self.job.options.summary.lock().stage_count = self.states.len() as u64;
        loop {
            if let Some(error) = self.failure.take() {
                self.failed_round_count += 1;
                self.job.options.summary.lock().retry_count += 1;
                if self.failed_round_count >= MAX_FAILED_ROUNDS {
                    // `Overloaded` would mean that the job was not admitted.
                    return Err(error.with_kind(ErrorKind::Unavailable));
                }
            }
            let finished_count = self.states.iter().filter(|state| state.is_complete()).count();
            self.job.options.summary.lock().finished_stage_count = finished_count as u64;
            let Some(index) = self.find_runnable_stage(self.states.len() - 1) else { return Ok(()) };
            self.run_stage(index).await?;
        }
    }

    /// Returns an incomplete stage with complete inputs that stage `index` needs, or `None` if that one is complete.
    fn find_runnable_stage(&self, index: usize) -> Option<usize> {
        if self.states[index].is_complete() {
            return None;
        }
        let mut inputs = self.job.stages[index].inputs.iter();
        inputs.find_map(|input| self.find_runnable_stage(input.stage)).or(Some(index))
    }

    fn create_units(&self, index: usize) -> Vec<Unit> {
        let stage = &self.job.stages[index];
        if let Some(ContainerScan { containers, .. }) = &stage.scan {
            let part_rows =
                compute_part_rows(containers.iter().map(|part| part.row_count).sum(), self.nodes.len());
            let stripes = containers.iter().flat_map(|part| {
                split_task(part.task, part.row_count, part_rows).map(|(task, weight)| Unit {
                    work: Work::Stripe(task, part.replicas.clone()),
                    weight,
                    task: None,
                })
            });
            return stripes.collect();
        }
        let inputs = stage.inputs.iter().filter(|input| !input.is_broadcast);
        let tasks = Vec::from_iter(inputs.flat_map(|input| &self.states[input.stage].tasks));
        let mut partition_bytes = vec![0; self.partition_count as usize];
        for task in &tasks {
            partition_bytes.iter_mut().zip(&task.partition_bytes).for_each(|(total, bytes)| *total += bytes);
        }
        let slice_bytes = match self.job.options.is_forced {
            true => 1,
            false => compute_slice_bytes(partition_bytes.iter().sum(), tasks.len(), self.nodes.len()),
        };
        let slices = create_slices(&partition_bytes, slice_bytes).into_iter();
        slices.map(|(range, weight)| Unit { work: Work::Slice(range), weight, task: None }).collect()
    }

    /// Returns those of the units at `indices` that each node is to run. None goes to one of `busy_nodes`.
    fn assign_units(
        &self,
        units: &[Unit],
        indices: &[usize],
        busy_nodes: &HashSet<NodeId>,
    ) -> Result<BTreeMap<NodeId, Vec<usize>>> {
        let list_candidates = |nodes: &[NodeId]| {
            let nodes =
                nodes.iter().filter(|node| !self.failed_nodes.contains(node) && !busy_nodes.contains(node));
            let (slow, others): (Vec<NodeId>, _) = nodes.partition(|node| self.slow_nodes.contains(node));
            if others.is_empty() { slow } else { others }
        };
        let mut stripes = Vec::new();
        for unit in indices.iter().map(|index| &units[*index]) {
            if let Work::Stripe(task, replicas) = &unit.work {
                let replicas = list_candidates(replicas);
                if replicas.is_empty() {
                    let container = task.manifest.container;
                    return Err(Error::unavailable(format!(
                        "no replica of container {container} can be scanned"
                    )));
                }
                stripes.push((unit.weight, replicas));
            }
        }
        let candidates = list_candidates(&self.nodes);
        if candidates.is_empty() {
            return Err(Error::unavailable("no node is reachable"));
        }
        let stripes = Vec::from_iter(stripes.iter().map(|(weight, replicas)| (*weight, &replicas[..])));
        let nodes = match stripes.is_empty() {
            true => {
                assign_slices(&Vec::from_iter(indices.iter().map(|index| units[*index].weight)), &candidates)
            }
            false => assign_containers(&stripes, candidates.len()),
        };
        let mut assignment: BTreeMap<_, Vec<_>> = BTreeMap::new();
        nodes
            .into_iter()
            .zip(indices)
            .for_each(|(node, index)| assignment.entry(node).or_default().push(*index));
        Ok(assignment)
    }

    fn create_request(&mut self, index: usize, indices: &[usize]) -> RunExchangeTask {
        let stage = &self.job.stages[index];
        let units = self.states[index].get_units();
        let has_deleted_rows = stage.scan.as_ref().is_some_and(|scan| scan.load_deleted_rows.is_none());
        let mut stripes = Vec::new();
        let mut slices = Vec::new();
        for index in indices {
            match &units[*index].work {
                Work::Stripe(task, _) => stripes
                    .push(ScanTask { deletions: task.deletions.filter(|_| !has_deleted_rows), ..*task }),
                Work::Slice(range) => slices.push(range.clone()),
            }
        }
        let inputs = stage.inputs.iter().map(|input| TaskInput {
            sources: self.states[input.stage].list_sources(),
            is_broadcast: input.is_broadcast,
            byte_count: self.states[input.stage].tasks.iter().flat_map(|task| &task.partition_bytes).sum(),
        });
        self.task_count += 1;
        RunExchangeTask {
            exchange: self.exchange,
            task: TaskId(self.task_count),
            table: stage.scan.as_ref().map_or(self.table, |scan| scan.table),
            work: if stage.scan.is_some() { TaskWork::Containers(stripes) } else { TaskWork::Slices(slices) },
            inputs: inputs.collect(),
            partition_count: if stage.is_partitioned { self.partition_count } else { 1 },
            timeout: self.admission_deadline.map(|time| time.saturating_duration_since(Instant::now())),
        }
    }

    fn start_task(&mut self, index: usize, node: NodeId, indices: Vec<usize>) -> (Attempt, TaskCall) {
        let request = self.create_request(index, &indices);
        let pool = self.job.options.pool.clone();
        let definition = self.job.stages[index].definition.clone();
        self.leases.add_node(&pool, self.exchange, node);
        let attempt = Attempt { id: request.task, node, indices, report: None };
        let call = async move {
            let result = pool.call_with_payload(node, &request, definition).await;
            (request.task, node, result.map(|(outcome, _)| outcome).map_err(Error::from))
        };
        (attempt, call.boxed())
    }

    /// Runs the units of a stage that no task has finished.
    async fn run_stage(&mut self, index: usize) -> Result<()> {
        let start_time = Instant::now();
        if self.states[index].units.is_none() {
            self.states[index].units = Some(self.create_units(index));
        }
        if self.states[index].needs_deleted_rows {
            self.job.stages[index].attach_deleted_rows().await?;
        }
        let units = self.states[index].get_units();
        let weights = Vec::from_iter(units.iter().map(|unit| unit.weight));
        let indices = Vec::from_iter((0..units.len()).filter(|index| units[*index].task.is_none()));
        let mut calls = FuturesUnordered::new();
        let mut running = Vec::new();
        for (node, indices) in self.assign_units(units, &indices, &HashSet::new())? {
            let weight = indices.iter().map(|index| weights[*index]).sum();
            let (original, call) = self.start_task(index, node, indices);
            calls.push(call);
            running.push(RunningTask { original, weight, backups: None });
        }
        self.admission_deadline = None;
        let mut finished = Vec::new();
        while !running.is_empty() {
            let unrepeated = running.iter().enumerate().filter(|(_, task)| task.backups.is_none());
            let straggler = unrepeated.min_by_key(|(_, task)| task.weight).and_then(|(position, task)| {
                Some((position, compute_backup_delay(&finished, running.len(), task.weight)?))
            });
            let backup_delay = straggler.map_or(Duration::MAX, |(_, delay)| delay);
            match tokio::time::timeout(backup_delay.saturating_sub(start_time.elapsed()), calls.next()).await
            {
                Ok(result) => {
                    let (id, node, result) = result.expect("a running task has a call");
                    if let Some(weight) = self.handle_outcome(index, &mut running, id, node, result)? {
                        finished.push((start_time.elapsed(), weight));
                    }
                }
                Err(_) if let Some((position, _)) = straggler => {
                    calls.extend(self.start_backups(index, &mut running, position))
                }
                Err(_) => {}
            }
        }
        let stage = &self.job.stages[index];
        stage.statistics.lock().task_durations.extend(finished.iter().map(|(duration, _)| duration));
        if let (Some(ContainerScan { summary, .. }), Some((last, _))) = (&stage.scan, finished.last()) {
            summary.lock().scan_task_durations = [finished[finished.len() / 2].0, *last];
        }
        Ok(())
    }

    /// Divides the units of the task at `position` between the idle nodes, unless one unit has none.
    fn start_backups(&mut self, index: usize, running: &mut [RunningTask], position: usize) -> Vec<TaskCall> {
        let busy_nodes = running.iter().map(|task| task.original.node).collect();
        let task = &mut running[position];
        let has_inputs =
            self.job.stages[index].inputs.iter().all(|input| self.states[input.stage].is_complete());
        let assignment =
            self.assign_units(self.states[index].get_units(), &task.original.indices, &busy_nodes);
        let assignment = assignment.ok().filter(|_| has_inputs).unwrap_or_default();
        let (backups, calls) =
            assignment.into_iter().map(|(node, indices)| self.start_task(index, node, indices)).unzip();
        task.backups = Some(backups);
        calls
    }

    /// Removes a task from `running` once it has failed, or once it or all its backups have finished. Returns the weight of
    /// a finished one.
    fn handle_outcome(
        &mut self,
        index: usize,
        running: &mut Vec<RunningTask>,
        id: TaskId,
        node: NodeId,
        result: Result<TaskOutcome>,
    ) -> Result<Option<u64>> {
        let Some(position) = running.iter_mut().position(|task| task.find_attempt(id).is_some()) else {
            return Ok(None);
        };
        let task = &mut running[position];
        match result {
            Ok(TaskOutcome::Finished(report)) => {
                task.find_attempt(id).expect("it was found").report = Some(report)
            }
            Ok(TaskOutcome::InputLost(source, error)) => self.exclude_node(source, error),
            Ok(TaskOutcome::Rejected(error)) => return Err(error),
            Err(error) if is_node_failure(&error) => self.exclude_node(node, error),
            Err(error) => return Err(error),
        }
        let is_original = task.original.id == id;
        if !is_original && task.backups.iter().flatten().any(|backup| backup.report.is_none()) {
            return Ok(None);
        }
        let RunningTask { original, weight, backups } = running.swap_remove(position);
        if !is_original {
            self.slow_nodes.insert(original.node);
            let mut summary = self.job.options.summary.lock();
            summary.hedged_request_count += 1;
            summary.retry_count += 1;
        }
        let mut is_recorded = false;
        for Attempt { id, node, indices, report } in
            if is_original { vec![original] } else { backups.unwrap_or_default() }
        {
            if let Some(report) = report.filter(|_| !self.failed_nodes.contains(&node)) {
                self.record_task(index, node, id, &indices, report);
                is_recorded = true;
            }
        }
        Ok(is_recorded.then_some(weight))
    }

    fn record_task(&mut self, index: usize, node: NodeId, id: TaskId, indices: &[usize], report: TaskReport) {
        let stage = &self.job.stages[index];
        if let Some(ContainerScan { summary, .. }) = &stage.scan {
            summary.lock().scan += report.statistics;
        }
        let mut summary = self.job.options.summary.lock();
        summary.request_count += 1;
        summary.exchange_task_count += 1;
        summary.exchanged_bytes += report.encoded_bytes;
        let mut statistics = stage.statistics.lock();
        statistics.row_count += report.row_count;
        statistics.byte_count += report.encoded_bytes;
        statistics.spilled_bytes += report.spilled_bytes;
        statistics.peak_memory_bytes = statistics.peak_memory_bytes.max(report.peak_memory_bytes);
        let operator_count = statistics.operators.len().max(report.operators.len());
        statistics.operators.resize(operator_count, Default::default());
        statistics.operators.iter_mut().zip(report.operators).for_each(|(total, metrics)| *total += metrics);

        let StageState { units, tasks, needs_deleted_rows } = &mut self.states[index];
        let units = units.as_mut().expect("a stage that has run has units");
        for index in indices {
            assert!(units[*index].task.replace(id).is_none(), "a unit is in two tasks");
        }
        for (position, error) in report.rejected_containers {
            let unit = &mut units[indices[position as usize]];
            unit.task = None;
            if error.code == Some(ErrorCode::DeletionsExpired) {
                *needs_deleted_rows = true;
            } else if let Work::Stripe(_, replicas) = &mut unit.work {
                replicas.retain(|replica| *replica != node);
            }
            self.failure = Some(error);
        }
        tasks.push(FinishedTask { id, node, partition_bytes: report.partition_bytes, blocks: report.blocks });
    }

    /// Forgets the outputs of `node`, and gives it no further task.
    fn exclude_node(&mut self, node: NodeId, error: Error) {
        self.failure = Some(error);
        self.failed_nodes.insert(node);
        self.nodes.retain(|other| *other != node);
        for StageState { units, tasks, .. } in &mut self.states {
            let lost_tasks =
                Vec::from_iter(tasks.extract_if(.., |task| task.node == node).map(|task| task.id));
            for unit in units.iter_mut().flatten() {
                unit.task.take_if(|task| lost_tasks.contains(task));
            }
        }
    }

    /// Returns `None` if a node has lost its part.
    async fn fetch_result(&mut self, space: Arc<OutputSpace>) -> Result<Option<Vec<Chunk>>> {
        let sources = self.states[self.states.len() - 1].list_sources();
        let mut responses =
            read_partitions(self.job.options.pool.clone(), self.exchange, None, sources, 0..u32::MAX);
        let mut store = ChunkStore::new(space);
        loop {
            match responses.try_next().await {
                Ok(None) => return Ok(Some(store.chunks)),
                Ok(Some(ReceivedChunks { payload, headers })) => {
                    let mut summary = self.job.options.summary.lock();
                    summary.request_count += 1;
                    summary.bytes_received += payload.len() as u64;
                    drop(summary);
                    store.add_chunks(payload, headers)?;
                }
                Err((node, error)) if is_node_failure(&error) => {
                    self.exclude_node(node, error);
                    return Ok(None);
                }
                Err((_, error)) => return Err(error),
            }
        }
    }
}
