//! The latency of a trial's appends by stage: of all, and of the slowest 1%.

use std::collections::BTreeMap;
use std::fmt;

use restow_protocol::messages::append_stages::AppendStage;
use restow_types::NodeId;
use serde::{Deserialize, Serialize};

use super::appends::AppendOutcome;

/// A generator reports one in this many of its appends singly, since it can have more than its share of the slowest.
const KEPT_APPEND_DIVISOR: usize = 8;
const PRINTED_LEADER_COUNT: usize = 5;

/// The times of some appends, added up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StageTotals {
    pub append_count: usize,
    /// It also has the generator's delay, the generation of the rows, and attempts that returned an error.
    pub latency_ms: f64,
    pub stage_ms: BTreeMap<AppendStage, f64>,
}

impl StageTotals {
    fn merge(&mut self, other: &Self) {
        self.append_count += other.append_count;
        self.latency_ms += other.latency_ms;
        for (stage, milliseconds) in &other.stage_ms {
            *self.stage_ms.entry(*stage).or_default() += milliseconds;
        }
    }
}

impl fmt::Display for StageTotals {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let count = self.append_count.max(1) as f64;
        let other_ms = self.latency_ms - self.stage_ms.values().sum::<f64>();
        write!(formatter, "{:.1} = before the call {:.1}", self.latency_ms / count, other_ms / count)?;
        (self.stage_ms.iter())
            .try_for_each(|(stage, total)| write!(formatter, ", {stage:?} {:.1}", total / count))
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct AppendStages {
    all: StageTotals,
    /// Single appends with their leaders.
    slowest: Vec<(StageTotals, Option<NodeId>)>,
}

impl AppendStages {
    pub(super) fn new(appends: &[AppendOutcome]) -> Self {
        let mut stages = Self::default();
        for AppendOutcome { append, trace, .. } in appends {
            let latency_ms = append.latency.as_secs_f64() * 1e3;
            let mut times = StageTotals { append_count: 1, latency_ms, stage_ms: BTreeMap::new() };
            for (stage, duration) in &trace.stages {
                *times.stage_ms.entry(*stage).or_default() += duration.as_secs_f64() * 1e3;
            }
            stages.all.merge(&times);
            stages.slowest.push((times, trace.leader));
        }
        stages.keep_slowest(KEPT_APPEND_DIVISOR);
        stages
    }

    pub fn merge(&mut self, other: Self) {
        self.all.merge(&other.all);
        self.slowest.extend(other.slowest);
    }

    pub fn summarize(mut self) -> AppendStageSummary {
        self.keep_slowest(100);
        let mut summary = AppendStageSummary { all: self.all, ..AppendStageSummary::default() };
        for (times, leader) in &self.slowest {
            summary.slowest.merge(times);
            if let Some(leader) = leader {
                *summary.slowest_by_leader.entry(leader.to_string()).or_default() += 1;
            }
        }
        summary
    }

    fn keep_slowest(&mut self, divisor: usize) {
        self.slowest.sort_by(|left, right| right.0.latency_ms.total_cmp(&left.0.latency_ms));
        self.slowest.truncate(self.all.append_count.div_ceil(divisor));
    }
}

#[derive(Debug, Default, Serialize)]
pub struct AppendStageSummary {
    pub all: StageTotals,
    pub slowest: StageTotals,
    /// How many of the slowest appends each node has committed.
    slowest_by_leader: BTreeMap<String, usize>,
}

impl fmt::Display for AppendStageSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "\n  mean append, ms: {}\n  slowest 1%: {}; by leader:", self.all, self.slowest)?;
        let mut leaders = Vec::from_iter(&self.slowest_by_leader);
        leaders.sort_by_key(|(_, count)| std::cmp::Reverse(**count));
        let mut leaders = leaders.into_iter().take(PRINTED_LEADER_COUNT);
        leaders.try_for_each(|(node, count)| write!(formatter, " node {node} {count};"))
    }
}
