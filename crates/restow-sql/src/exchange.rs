//! How a query's stages are described to the cluster. `general::stages` plans them, and `restow-exchange` runs them.

use std::any::Any;
use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::SchemaRef;
use bytes::Bytes;
use parking_lot::Mutex;
use restow_sandbox::Program;
use restow_scan::{ScanPlan, ScanSummary};
use restow_types::{Error, ErrorKind, OperatorMetrics};
use serde::{Deserialize, Serialize};

/// The cluster, as far as the plan of a large query depends on it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ExchangeOptions {
    pub node_count: usize,
    /// Runs on the nodes whatever can run there, however small it is. It is for tests.
    pub is_forced: bool,
}

impl ExchangeOptions {
    /// Returns whether the client runs a query itself after its exchange has failed with `error`.
    ///
    /// Nodes have less memory than the client may have, and evaluate rows that a `LIMIT` would spare the client. So
    /// only the client's own run decides whether a query fails. A forced exchange hides no other failure. A query
    /// that the nodes have rejected would cost them more in the client.
    pub fn falls_back(is_forced: bool, error: &Error) -> bool {
        !is_forced && error.kind != ErrorKind::Overloaded || error.kind == ErrorKind::InvalidInput
    }
}

/// Stages, each of which follows its inputs. The client reads the output of the last one.
pub struct ExchangeJob {
    /// The input of [`crate::WorkerPlan::new`].
    pub statement: Bytes,
    pub stages: Vec<StageDescription>,
    /// That of the last stage's output.
    pub schema: SchemaRef,
    /// Receives the cost of the job, apart from that of its scans.
    pub summary: Arc<Mutex<ScanSummary>>,
}

pub struct StageDescription {
    /// Identifies the stage among all those of the statement.
    pub id: usize,
    pub scan: Option<StageScan>,
    pub inputs: Vec<StageInput>,
    /// Whether its output has keys, or an order. Otherwise it has one partition.
    pub is_partitioned: bool,
    pub statistics: Arc<Mutex<StageStatistics>>,
}

pub struct StageScan {
    /// From [`crate::TableReader::share_view`].
    pub view: Arc<dyn Any + Send + Sync>,
    pub plan: ScanPlan,
    pub programs: Vec<Arc<Program>>,
    pub summary: Arc<Mutex<ScanSummary>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct StageInput {
    /// The id of an earlier stage.
    pub stage: usize,
    /// Whether each run of the reading stage gets all of its rows, and not those of some partitions.
    pub is_broadcast: bool,
}

/// What the finished tasks of a stage have yielded.
#[derive(Clone, Debug, Default)]
pub struct StageStatistics {
    /// From the start of the stage, in the order in which the tasks ended.
    pub task_durations: Vec<Duration>,
    pub row_count: u64,
    pub byte_count: u64,
    pub spilled_bytes: u64,
    /// Those of its operators, parents first.
    pub operators: Vec<OperatorMetrics>,
    /// That of the task with the most.
    pub peak_memory_bytes: u64,
}
