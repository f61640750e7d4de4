//! Combines the results of all generators.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use restow_client::NodeReport;
use restow_types::{GroupId, Result};
use serde::{Deserialize, Serialize};

use super::{Options, StressReport};
use crate::oracle::Verification;
use crate::report::{Summary, TrialReport};
use crate::systems::ReorganizationCost;
use crate::trial::Pacing;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeLoad {
    name: String,
    /// The CPU time of the node's process, per second.
    busy_cores: f64,
    is_directory_leader: bool,
    is_table_log_leader: bool,
}

/// Leaves out nodes that did not answer both times, or that restarted.
pub fn measure_node_loads(before: &[NodeReport], after: &[NodeReport], period: Duration) -> Vec<NodeLoad> {
    let measure_load = |(before, after): (&NodeReport, &NodeReport)| {
        let (earlier_status, status) = (before.status.as_ref().ok()?, after.status.as_ref().ok()?);
        let mut led_groups =
            status.replicas.iter().filter(|replica| replica.is_leader).map(|replica| replica.group);
        (status.pid == earlier_status.pid).then(|| NodeLoad {
            name: after.node.name.clone(),
            busy_cores: status.cpu_time.saturating_sub(earlier_status.cpu_time).div_duration_f64(period),
            is_directory_leader: led_groups.clone().any(|group| group == GroupId::Directory),
            is_table_log_leader: led_groups.any(|group| matches!(group, GroupId::Table(_))),
        })
    };
    before.iter().zip(after).filter_map(measure_load).collect()
}

/// The results of one generator, or of several together.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct GeneratorTrial {
    concurrency: usize,
    offered_rate: f64,
    answered_rate: f64,
    client_busy_cores: f64,
    interactive: Summary,
    operations: BTreeMap<String, Summary>,
    reorganization: ReorganizationCost,
    first_errors: BTreeMap<String, String>,
    nodes: Vec<NodeLoad>,
}

impl GeneratorTrial {
    pub fn new(report: &TrialReport, nodes: Vec<NodeLoad>) -> Self {
        let (concurrency, offered_rate) = match report.pacing {
            Pacing::Closed { concurrency } => (concurrency, 0.0),
            Pacing::Open { rate } => (0, rate),
        };
        Self {
            concurrency,
            offered_rate,
            answered_rate: report.answered_rate,
            client_busy_cores: report.usage.client_cpu_seconds.unwrap_or(f64::NAN) / report.usage.seconds,
            interactive: report.interactive.clone(),
            operations: report.iter_operations().map(|(name, summary)| (name, summary.clone())).collect(),
            reorganization: report.reorganization,
            first_errors: report.first_errors.clone(),
            nodes,
        }
    }
}

/// One trial of all generators. Each percentile is that of the worst generator, so it is an upper bound.
#[derive(Debug, Serialize)]
pub struct ClusterTrial(GeneratorTrial);

fn merge_summaries(total: &mut Summary, added: &Summary) {
    let weight = added.count as f64 / (total.count + added.count).max(1) as f64;
    total.mean_rows_returned += (added.mean_rows_returned - total.mean_rows_returned) * weight;
    total.mean_rows_scanned += (added.mean_rows_scanned - total.mean_rows_scanned) * weight;
    total.mean_bytes_received += (added.mean_bytes_received - total.mean_bytes_received) * weight;
    total.mean_request_count += (added.mean_request_count - total.mean_request_count) * weight;
    total.max_ms = total.max_ms.max(added.max_ms);
    total.count += added.count;
    total.miss_count += added.miss_count;
    total.p50_ms = total.p50_ms.max(added.p50_ms);
    total.p99_ms = total.p99_ms.max(added.p99_ms);
}

impl ClusterTrial {
    pub fn new(results: Vec<GeneratorTrial>) -> Self {
        let mut total = GeneratorTrial::default();
        for result in results {
            total.concurrency += result.concurrency;
            total.offered_rate += result.offered_rate;
            total.answered_rate += result.answered_rate;
            total.client_busy_cores += result.client_busy_cores;
            merge_summaries(&mut total.interactive, &result.interactive);
            for (name, summary) in result.operations {
                merge_summaries(total.operations.entry(name).or_default(), &summary);
            }
            total.reorganization += result.reorganization;
            total.first_errors.extend(result.first_errors);
            total.nodes.extend(result.nodes);
        }
        total.nodes.sort_by(|left, right| right.busy_cores.total_cmp(&left.busy_cores));
        Self(total)
    }
}

impl fmt::Display for ClusterTrial {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let GeneratorTrial { concurrency, offered_rate, answered_rate, client_busy_cores, nodes, .. } =
            &self.0;
        match concurrency {
            0 => write!(formatter, "{offered_rate:.0}/s offered")?,
            _ => write!(formatter, "{concurrency} concurrent queries")?,
        }
        let Summary { p50_ms, p99_ms, miss_count, .. } = self.0.interactive;
        writeln!(
            formatter,
            ": {answered_rate:.0}/s answered, p50 {p50_ms:.1} ms, p99 {p99_ms:.1} ms, {miss_count} misses"
        )?;
        crate::report::write_operations(
            formatter,
            self.0.operations.iter().map(|(name, summary)| (name.clone(), summary)),
        )?;
        write!(formatter, "  scan requests per query:")?;
        for (name, summary) in
            self.0.operations.iter().filter(|(_, summary)| summary.mean_request_count > 0.0)
        {
            write!(formatter, " {name} {:.1}", summary.mean_request_count)?;
        }
        writeln!(formatter, "\n  reorganized by clients: {}", self.0.reorganization)?;
        let node_busy_cores: f64 = nodes.iter().map(|node| node.busy_cores).sum();
        write!(
            formatter,
            "  busy cores: clients {client_busy_cores:.1}, {} nodes {node_busy_cores:.1}",
            nodes.len()
        )?;
        let notable_nodes = [
            ("the busiest node", nodes.first()),
            ("the median node", nodes.get(nodes.len() / 2)),
            ("the busiest table log leader", nodes.iter().find(|node| node.is_table_log_leader)),
            ("the directory's leader", nodes.iter().find(|node| node.is_directory_leader)),
        ];
        for (description, node) in notable_nodes {
            node.map_or(Ok(()), |node| write!(formatter, ", {description} {:.2}", node.busy_cores))?;
        }
        self.0
            .first_errors
            .iter()
            .try_for_each(|(kind, message)| write!(formatter, "\n  first {kind}: {message}"))
    }
}

#[derive(Debug, Serialize)]
pub struct Report {
    pub options: Options,
    /// Before the trials.
    pub container_count: usize,
    pub trials: Vec<ClusterTrial>,
    pub stress: Vec<StressReport>,
    pub verification: Verification,
}

impl Report {
    /// Fails if an answer was wrong, or if a load beside the trials failed.
    pub fn check_outcome(&self) -> Result<()> {
        self.verification.check_answers()?;
        self.stress.iter().try_for_each(|report| match report {
            StressReport::Failure(error) => Err(error.clone()),
            _ => Ok(()),
        })
    }

    pub(super) fn new(
        options: Options,
        container_count: usize,
        trials: Vec<ClusterTrial>,
        stress: Vec<StressReport>,
        verifications: Vec<Verification>,
    ) -> Self {
        let verification = Verification {
            checked_count: verifications.iter().map(|verification| verification.checked_count).sum(),
            wrong_count: verifications.iter().map(|verification| verification.wrong_count).sum(),
            problems: verifications.into_iter().flat_map(|verification| verification.problems).collect(),
        };
        Self { options, container_count, trials, stress, verification }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.trials.iter().try_for_each(|trial| writeln!(formatter, "{trial}\n"))?;
        self.stress.iter().try_for_each(|report| writeln!(formatter, "{report}"))?;
        let Verification { checked_count, wrong_count, .. } = self.verification;
        write!(
            formatter,
            "scale: {} containers; {wrong_count} wrong of {checked_count} answers",
            self.container_count
        )
    }
}
