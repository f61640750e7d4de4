//! Runs the stages of a job in turn, and runs again what a failed node has lost.
//!
//! The work of a stage is a fixed list of units, and each unit is in at most one task that counts. A stage starts only when
//! the tasks of each of its inputs tile that input's units. Any such tiling gives a partition the same rows, or partial
//! results that merge to the same, so tasks that have read different tilings agree.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use rand::seq::SliceRandom;
use restow_protocol::messages::exchange::{
    ExchangeId, RunExchangeTask, TaskId, TaskInput, TaskOutcome, TaskReport, TaskWork,
};
use restow_protocol::messages::query::ScanTask;
use restow_types::{Error, ErrorKind, NodeId, Result, TableId};

use super::Job;
use super::assignment::{assign_containers, assign_slices, compute_slice_bytes, create_slices};
use super::leases::Leases;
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
}

#[derive(Default)]
struct StageState {
    /// Empty until the stage first runs, because slices follow the sizes of its inputs.
    units: Option<Vec<Unit>>,
    tasks: Vec<FinishedTask>,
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
    partition_count: u32,
    task_count: u32,
    leases: Leases,
    /// The latest failure since the round began.
    failure: Option<Error>,
}

impl StageState {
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
        let table = job.stages.iter().find_map(|stage| Some(stage.scan.as_ref()?.0));
        Ok(Self {
            exchange: ExchangeId(rand::random()),
            table: table.ok_or_else(|| Error::internal("the job has no scan"))?,
            states: job.stages.iter().map(|_| StageState::default()).collect(),
            partition_count: job.choose_partition_count(nodes.len()),
            nodes,
            failed_nodes: suspects.into_iter().collect(),
            task_count: 0,
            leases: Leases::default(),
            failure: None,
            job,
        })
    }

    /// Returns the chunks of the last stage.
    pub async fn run_stages(mut self, space: Arc<OutputSpace>) -> Result<Vec<Chunk>> {
        let mut failed_round_count = 0;
        loop {
            match self.find_runnable_stage(self.states.len() - 1) {
                Some(index) => self.run_stage(index).await?,
                None => {
                    if let Some(chunks) = self.fetch_result(space.clone()).await? {
                        return Ok(chunks);
                    }
                }
            }
            if let Some(error) = self.failure.take() {
                failed_round_count += 1;
                self.job.options.summary.lock().retry_count += 1;
                if failed_round_count >= MAX_FAILED_ROUNDS {
                    return Err(error);
                }
            }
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
        if let Some((_, containers, _)) = &stage.scan {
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

    /// Returns the indices of the units that each node is to run.
    fn assign_units(&self, units: &mut [Unit]) -> Result<BTreeMap<NodeId, Vec<usize>>> {
        let mut indices = Vec::new();
        let mut weights = Vec::new();
        let mut stripes = Vec::new();
        for (index, unit) in units.iter_mut().enumerate().filter(|(_, unit)| unit.task.is_none()) {
            indices.push(index);
            weights.push(unit.weight);
            if let Work::Stripe(task, replicas) = &mut unit.work {
                replicas.retain(|node| !self.failed_nodes.contains(node));
                if replicas.is_empty() {
                    let container = task.manifest.container;
                    return Err(Error::unavailable(format!(
                        "no replica of container {container} can be scanned"
                    )));
                }
                stripes.push((unit.weight, &replicas[..]));
            }
        }
        if self.nodes.is_empty() {
            return Err(Error::unavailable("no node is reachable"));
        }
        let nodes = match stripes.is_empty() {
            true => assign_slices(&weights, &self.nodes),
            false => assign_containers(&stripes, self.nodes.len()),
        };
        let mut assignment: BTreeMap<_, Vec<_>> = BTreeMap::new();
        nodes
            .into_iter()
            .zip(indices)
            .for_each(|(node, index)| assignment.entry(node).or_default().push(index));
        Ok(assignment)
    }

    fn create_request(&mut self, index: usize, units: &[Unit], indices: &[usize]) -> RunExchangeTask {
        let stage = &self.job.stages[index];
        let mut stripes = Vec::new();
        let mut slices = Vec::new();
        for index in indices {
            match &units[*index].work {
                Work::Stripe(task, _) => stripes.push(*task),
                Work::Slice(range) => slices.push(range.clone()),
            }
        }
        let inputs = stage.inputs.iter().map(|input| TaskInput {
            sources: self.states[input.stage].list_sources(),
            is_broadcast: input.is_broadcast,
        });
        self.task_count += 1;
        RunExchangeTask {
            exchange: self.exchange,
            task: TaskId(self.task_count),
            table: stage.scan.as_ref().map_or(self.table, |(table, ..)| *table),
            work: if stage.scan.is_some() { TaskWork::Containers(stripes) } else { TaskWork::Slices(slices) },
            inputs: inputs.collect(),
            partition_count: if stage.is_partitioned { self.partition_count } else { 1 },
        }
    }

    /// Runs the units of a stage that no task has finished.
    async fn run_stage(&mut self, index: usize) -> Result<()> {
        let start_time = Instant::now();
        let mut units = self.states[index].units.take().unwrap_or_else(|| self.create_units(index));
        let mut calls = FuturesUnordered::new();
        for (node, indices) in self.assign_units(&mut units)? {
            let request = self.create_request(index, &units, &indices);
            let pool = self.job.options.pool.clone();
            let definition = self.job.stages[index].definition.clone();
            self.leases.add_node(&pool, self.exchange, node);
            calls.push(async move {
                let result = pool.call_with_payload(node, &request, definition).await;
                (node, request.task, indices, result.map(|(outcome, _)| outcome).map_err(Error::from))
            });
        }
        self.states[index].units = Some(units);
        while let Some((node, id, indices, result)) = calls.next().await {
            match result {
                Ok(TaskOutcome::Finished(_)) if self.failed_nodes.contains(&node) => {}
                Ok(TaskOutcome::Finished(report)) => {
                    self.job.stages[index].statistics.lock().task_durations.push(start_time.elapsed());
                    self.record_task(index, node, id, &indices, report);
                }
                Ok(TaskOutcome::InputLost(source, error)) => self.exclude_node(source, error),
                Err(error) if is_node_failure(&error) => self.exclude_node(node, error),
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    fn record_task(&mut self, index: usize, node: NodeId, id: TaskId, indices: &[usize], report: TaskReport) {
        let stage = &self.job.stages[index];
        if let Some((.., summary)) = &stage.scan {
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

        let StageState { units, tasks } = &mut self.states[index];
        let units = units.as_mut().expect("a stage that has run has units");
        for index in indices {
            assert!(units[*index].task.replace(id).is_none(), "a unit is in two tasks");
        }
        for (position, error) in report.rejected_containers {
            let unit = &mut units[indices[position as usize]];
            unit.task = None;
            if let Work::Stripe(_, replicas) = &mut unit.work {
                replicas.retain(|replica| *replica != node);
            }
            self.failure = Some(error);
        }
        tasks.push(FinishedTask { id, node, partition_bytes: report.partition_bytes });
    }

    /// Forgets the outputs of `node`, and gives it no further task.
    fn exclude_node(&mut self, node: NodeId, error: Error) {
        self.failure = Some(error);
        self.failed_nodes.insert(node);
        self.nodes.retain(|other| *other != node);
        for StageState { units, tasks } in &mut self.states {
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
            read_partitions(self.job.options.pool.clone(), self.exchange, None, sources, 0..1);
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
