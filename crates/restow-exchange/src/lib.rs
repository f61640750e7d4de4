//! Runs a large query on the nodes, as stages that exchange their rows by hash or by range. See docs/large-queries.md.
//!
//! The client is the [`coordinator`]: it gives each node one task of a stage, and starts the next stage when all have
//! finished. A [`worker`] keeps the [`output`] of its task, in memory or on disk, until the query ends. No task waits
//! for a running one, so no admission limit can deadlock, and the tasks of a lost node can run again elsewhere.

mod chunk_codec;
mod coordinator;
mod definition;
mod output;
mod output_reader;
mod stripes;
mod worker;

pub use coordinator::{ContainerPart, Job, JobOptions, StoredBlocks, TableScan};
pub use worker::{BlockEncoder, BlockEncoderFactory, ContainerOpener, WorkerResources, register_worker};
