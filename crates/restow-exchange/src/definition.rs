//! What a stage computes, as the payload of its tasks.

use std::sync::Arc;

use bytes::Bytes;
use restow_sandbox::Program;
use restow_types::{Error, Result};
use serde::{Deserialize, Serialize};

const MAX_PROGRAM_COUNT: usize = 64;

/// The rows of `scan`, if it yields final ones, are the first input of `operators`. The task's inputs are the others.
#[derive(Serialize, Deserialize)]
pub(crate) struct StageDefinition {
    pub scan: Option<(ScanStep, ScanDefinition)>,
    pub operators: Option<OperatorDefinition>,
    /// Deletion blocks that stand for those of the containers' version, once nodes can no longer fetch them.
    pub deleted_rows: Vec<Bytes>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ScanStep {
    /// Yields the rows of the task's containers, or their partial groups.
    ReadContainers,
    /// Reads partial groups from the first input, and yields them with their distinct values counted.
    CountDistinctValues,
    /// Reads partial groups from the first input, and yields final ones.
    MergeGroups,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ScanDefinition {
    pub plan: Bytes,
    pub programs: Vec<Bytes>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct OperatorDefinition {
    /// The input of [`restow_sql::WorkerPlan::new`].
    pub statement: Bytes,
    pub stage_id: usize,
    /// The input of the node's [`crate::BlockEncoderFactory`], if the output is the blocks of an append.
    pub block_format: Option<Bytes>,
}

impl ScanDefinition {
    pub fn load_programs(&self) -> Result<Vec<Arc<Program>>> {
        if self.programs.len() > MAX_PROGRAM_COUNT {
            return Err(Error::invalid_input(format!(
                "the number of programs is {}; the limit is {MAX_PROGRAM_COUNT} per request",
                self.programs.len()
            )));
        }
        self.programs.iter().map(|binary| Program::load(binary)).collect()
    }
}
