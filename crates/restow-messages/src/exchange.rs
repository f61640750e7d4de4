//! The tasks of a large query, which nodes run on each other's outputs. See docs/large-queries.md.
//!
//! An exchange belongs to the token that started it. No other token can read its outputs or end it.

use std::ops::Range;
use std::time::Duration;

use restow_types::{Error, NodeId, OperatorMetrics, ScanStatistics, TableId, TokenId};
use serde::{Deserialize, Serialize};

use crate::container::AppendSize;
use crate::query::ScanTask;
use crate::{Access, Channel, Request, Right};

/// A node stops the tasks of an exchange, and frees its outputs, this long after the client's last request for it.
pub const EXCHANGE_LEASE: Duration = Duration::from_secs(15);
/// The limit of [`RunExchangeTask::partition_count`].
pub const MAX_PARTITION_COUNT: u32 = 2048;

/// The client chooses it at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ExchangeId(pub u128);

/// Identifies one attempt of a task, and its output, within an exchange.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TaskId(pub u32);

/// The output of an earlier stage.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TaskInput {
    /// Every node that holds a part of it, with the tasks that wrote those parts.
    pub sources: Vec<(NodeId, Vec<TaskId>)>,
    /// Whether all of it is read, whatever the slice.
    pub is_broadcast: bool,
    /// The size of all of it, as Arrow arrays.
    pub byte_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TaskWork {
    Containers(Vec<ScanTask>),
    /// Ranges of the partitions of the inputs. The stage runs once for each.
    Slices(Vec<Range<u32>>),
}

/// Runs a node's part of one stage, and keeps its output. The payload defines the stage.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RunExchangeTask {
    pub exchange: ExchangeId,
    pub task: TaskId,
    /// The table of the containers. A task without containers names any table of its query.
    pub table: TableId,
    pub work: TaskWork,
    pub inputs: Vec<TaskInput>,
    /// That of the output.
    pub partition_count: u32,
    /// How much longer the client waits. Only the tasks of a query's first round have it, and can be rejected.
    pub timeout: Option<Duration>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TaskReport {
    /// The containers of [`TaskWork::Containers`], by index, that this node could not open and has left out.
    pub rejected_containers: Vec<(u32, Error)>,
    /// The size of each partition of the output, as Arrow arrays.
    pub partition_bytes: Vec<u64>,
    pub row_count: u64,
    pub encoded_bytes: u64,
    pub spilled_bytes: u64,
    pub statistics: ScanStatistics,
    /// Those of the stage's operators, parents first.
    pub operators: Vec<OperatorMetrics>,
    /// The most that those operators have reserved at one time.
    pub peak_memory_bytes: u64,
    /// The chunks of the output, in their order, if they are data blocks for an append.
    pub blocks: Vec<OutputBlock>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OutputBlock {
    pub partition: u32,
    pub size: AppendSize,
}

/// A chunk of an output, which is a data block.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BlockSource {
    pub node: NodeId,
    pub exchange: ExchangeId,
    pub task: TaskId,
    /// Its position in [`TaskReport::blocks`].
    pub index: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum TaskOutcome {
    Finished(TaskReport),
    /// The task could not read an input from this node.
    InputLost(NodeId, Error),
    /// The node's other exchanges would make the query late.
    Rejected(Error),
}

impl Request for RunExchangeTask {
    const METHOD: &'static str = "exchange.run_task";
    const IS_READ_ONLY: bool = true;
    const CHANNEL: Channel = Channel::Bulk;
    type Response = TaskOutcome;

    fn get_required_access(&self) -> Access<'_> {
        Access::Table(self.table, Right::Reader)
    }
}

/// Reads chunks of the outputs of `tasks`. The response's payload is their concatenation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadExchangeOutput {
    pub exchange: ExchangeId,
    /// The token of the exchange, if the caller is a node. It is ignored otherwise.
    pub owner: Option<TokenId>,
    pub tasks: Vec<TaskId>,
    pub partitions: Range<u32>,
    /// The number of chunks that earlier responses have returned.
    pub offset: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ChunkEntry {
    pub partition: u32,
    pub stream_index: u32,
    pub byte_count: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OutputChunks {
    pub chunks: Vec<ChunkEntry>,
    pub is_last: bool,
}

impl Request for ReadExchangeOutput {
    const METHOD: &'static str = "exchange.read_output";
    const IS_READ_ONLY: bool = true;
    const CHANNEL: Channel = Channel::Bulk;
    type Response = OutputChunks;

    fn get_required_access(&self) -> Access<'_> {
        Access::AnyToken
    }
}

/// Renews the lease of an exchange, or ends it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UpdateExchangeLease {
    pub exchange: ExchangeId,
    pub is_ended: bool,
}

impl Request for UpdateExchangeLease {
    const METHOD: &'static str = "exchange.update_lease";
    const IS_READ_ONLY: bool = true;
    type Response = ();

    fn get_required_access(&self) -> Access<'_> {
        Access::AnyToken
    }
}
