//! Where the time of one append went.

use std::time::{Duration, Instant};

use restow_types::NodeId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum AppendStage {
    /// Converting and encoding the first block.
    Encoding,
    /// The part of the table's version read that outlasts the encoding.
    VersionRead,
    /// Opening a connection to the container's leader.
    Connection,
    /// The part of the successful call that is outside the leader's handler.
    Network,
    Admission,
    /// Validating the block, checking the id, and syncing the block on the leader and a follower.
    Staging,
    Commit,
    Publication,
    /// The calls that found a sealed container, and the search for its successor.
    Seal,
    /// The calls that reached a follower, were not admitted, or failed.
    Retry,
    /// The separate calls that open an upload, write its blocks and commit it.
    Upload,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AppendTrace {
    /// In the order in which they ended. A stage can occur several times.
    pub stages: Vec<(AppendStage, Duration)>,
    /// The node that committed the append.
    pub leader: Option<NodeId>,
}

/// Divides the time since its creation into consecutive stages.
#[derive(Debug)]
pub struct StageTimer {
    pub trace: AppendTrace,
    start_time: Instant,
}

impl Default for StageTimer {
    fn default() -> Self {
        Self { trace: AppendTrace::default(), start_time: Instant::now() }
    }
}

impl StageTimer {
    pub fn finish_stage(&mut self, stage: AppendStage) {
        self.finish_stage_around(stage, Vec::new());
    }

    /// `inner_stages` are those of another process, within the time of `stage`.
    pub fn finish_stage_around(&mut self, stage: AppendStage, inner_stages: Vec<(AppendStage, Duration)>) {
        let start_time = std::mem::replace(&mut self.start_time, Instant::now());
        let durations = inner_stages.iter().map(|(_, duration)| *duration);
        let duration = durations.fold(self.start_time - start_time, Duration::saturating_sub);
        self.trace.stages.extend(inner_stages);
        match self.trace.stages.last_mut() {
            Some((last_stage, total)) if *last_stage == stage => *total += duration,
            _ => self.trace.stages.push((stage, duration)),
        }
    }
}
