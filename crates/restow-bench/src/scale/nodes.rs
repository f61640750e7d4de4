//! What the nodes did and stored during a trial, by their own counts.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use restow_client::{Client, NodeReport};
use restow_types::GroupId;
use serde::{Deserialize, Serialize};

use super::Generator;

/// A node that is killed takes its peak with it, so a long trial also reads the peaks meanwhile.
const MEMORY_POLL_INTERVAL: Duration = Duration::from_secs(40);

/// The node whose resident memory has come closest to its limit.
#[derive(Clone, Debug, Serialize)]
pub struct MemoryPeak {
    pub node: String,
    pub resident_bytes: u64,
    pub limit_bytes: u64,
}

impl MemoryPeak {
    pub fn get_fraction(&self) -> f64 {
        self.resident_bytes as f64 / self.limit_bytes as f64
    }
}

impl Generator {
    /// Returns nothing on every generator but the first.
    pub(super) async fn read_status(&self) -> Vec<NodeReport> {
        let reports = if self.is_first() { self.client.get_status().await } else { Vec::new() };
        let peaks = reports.iter().filter_map(|report| {
            let memory = &report.status.as_ref().ok()?.memory;
            let node = report.node.name.clone();
            Some(MemoryPeak {
                node,
                resident_bytes: memory.peak_resident_bytes,
                limit_bytes: memory.limit_bytes,
            })
        });
        let mut highest = self.memory_peak.lock();
        *highest = peaks
            .chain(highest.take())
            .max_by(|left, right| left.get_fraction().total_cmp(&right.get_fraction()));
        reports
    }

    pub(super) async fn watch_memory(&self) -> Infallible {
        loop {
            tokio::time::sleep(MEMORY_POLL_INTERVAL).await;
            self.read_status().await;
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeUsage {
    pub name: String,
    pub cpu_seconds: f64,
    /// Since the node started.
    pub peak_resident_bytes: u64,
    pub is_table_log_leader: bool,
}

/// The bytes of all replicas and copies.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct StoredBytes {
    pub data: u64,
    pub container_indexes: u64,
    pub global_indexes: u64,
    pub partition_count: usize,
    pub copy_count: usize,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClusterUsage {
    /// The busiest first. Nodes that did not answer both times, or that restarted, are left out.
    pub nodes: Vec<NodeUsage>,
    /// By method, the requests that those nodes handled.
    pub request_counts: BTreeMap<String, u64>,
    pub stored_bytes: StoredBytes,
}

impl ClusterUsage {
    pub async fn measure(client: &Client, table: &str, before: &[NodeReport], after: &[NodeReport]) -> Self {
        let mut usage = Self::default();
        let snapshot = client.get_table_snapshot(table).await.ok();
        let table_log = snapshot.as_ref().map(|snapshot| GroupId::Table(snapshot.id));
        for report in after {
            let earlier = before.iter().find(|earlier| earlier.node.id == report.node.id);
            let (Some(Ok(earlier)), Ok(status)) = (earlier.map(|it| &it.status), &report.status) else {
                continue;
            };
            if status.pid != earlier.pid || status.uptime_seconds < earlier.uptime_seconds {
                continue;
            }
            for (method, count) in &status.request_counts {
                let earlier_count = earlier.request_counts.get(method).unwrap_or(&0);
                *usage.request_counts.entry(method.clone()).or_default() +=
                    count.saturating_sub(*earlier_count);
            }
            usage.nodes.push(NodeUsage {
                name: report.node.name.clone(),
                cpu_seconds: status.cpu_time.saturating_sub(earlier.cpu_time).as_secs_f64(),
                peak_resident_bytes: status.memory.peak_resident_bytes,
                is_table_log_leader: status
                    .replicas
                    .iter()
                    .any(|it| it.is_leader && Some(it.group) == table_log),
            });
        }
        usage.nodes.sort_by(|left, right| right.cpu_seconds.total_cmp(&left.cpu_seconds));

        let Some(snapshot) = snapshot else { return usage };
        let stored = &mut usage.stored_bytes;
        for entry in &snapshot.containers {
            stored.data += entry.publication.size.data_bytes * entry.replicas.len() as u64;
            stored.container_indexes += entry.publication.size.index_bytes * entry.replicas.len() as u64;
        }
        for status in client.describe_global_indexes(&snapshot).await {
            stored.global_indexes += status.sum_bytes();
            stored.partition_count += status.copies.len();
            stored.copy_count += status.copies.iter().map(Vec::len).sum::<usize>();
        }
        usage
    }
}
