//! The time that requests and their stages took on the nodes, and the events that the nodes counted.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use futures::future::join_all;
use restow_client::Client;
use restow_protocol::messages::node::{GetMetrics, MetricSeries};
use restow_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

const READ_TIMEOUT: Duration = Duration::from_secs(3);
const PRINTED_SERIES_COUNT: usize = 20;

/// The counters and histograms of each node that answered.
pub type NodeMetrics = BTreeMap<NodeId, BTreeMap<String, MetricSeries>>;

/// The increase of each series, over all nodes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stages(BTreeMap<String, MetricSeries>);

pub async fn read_metrics(client: &Client) -> NodeMetrics {
    let pool = client.get_pool();
    let calls = pool.list_nodes().into_iter().map(async |node| {
        Some((node.id, timeout(READ_TIMEOUT, pool.call(node.id, &GetMetrics)).await.ok()?.ok()?))
    });
    join_all(calls).await.into_iter().flatten().collect()
}

impl Stages {
    pub fn new(before: &NodeMetrics, after: &NodeMetrics) -> Self {
        let mut totals = BTreeMap::<String, MetricSeries>::new();
        for (earlier_metrics, metrics) in after.iter().filter_map(|(node, it)| Some((before.get(node)?, it)))
        {
            for (name, series) in metrics {
                let earlier = earlier_metrics.get(name).cloned().unwrap_or_default();
                // The count of a node that restarted can have fallen.
                if series.count <= earlier.count {
                    continue;
                }
                let total = totals.entry(name.clone()).or_default();
                total.count += series.count - earlier.count;
                total.sum += series.sum - earlier.sum;
                total.buckets.resize(series.buckets.len(), (0.0, 0));
                for (index, &(bound, count)) in series.buckets.iter().enumerate() {
                    let increase =
                        count.saturating_sub(earlier.buckets.get(index).map_or(0, |bucket| bucket.1));
                    total.buckets[index] = (bound, total.buckets[index].1 + increase);
                }
            }
        }
        Self(totals)
    }

    /// Writes the histograms with the most time, and the counters with the most events.
    pub fn write_rates(&self, formatter: &mut fmt::Formatter<'_>, seconds: f64) -> fmt::Result {
        let (mut counters, mut histograms): (Vec<_>, Vec<_>) =
            self.0.iter().partition(|(_, series)| series.buckets.is_empty());
        histograms.retain(|(name, _)| {
            name.contains("_seconds") && (name.starts_with("restow_") || name.contains("sync"))
        });
        histograms.sort_by(|left, right| right.1.sum.total_cmp(&left.1.sum));
        counters.sort_by(|left, right| right.1.count.total_cmp(&left.1.count));
        let shorten = |name: &str| name.replace("restow_", "").replace("request_duration_seconds ", "");
        write!(formatter, "\n  on the nodes, per second (mean ms, bound of p50, of p99):")?;
        for (name, series) in histograms.into_iter().take(PRINTED_SERIES_COUNT) {
            let [p50_ms, p99_ms] = [0.5, 0.99].map(|fraction| {
                let bucket = series.buckets.iter().find(|bucket| bucket.1 as f64 >= series.count * fraction);
                bucket.map_or(f64::INFINITY, |bucket| (bucket.0 * 1e6).round() / 1e3)
            });
            let mean_ms = series.sum * 1e3 / series.count;
            write!(
                formatter,
                " {} {:.0} ({mean_ms:.2}, {p50_ms}, {p99_ms});",
                shorten(name),
                series.count / seconds
            )?;
        }
        write!(formatter, "\n  counted per second:")?;
        (counters.into_iter().take(PRINTED_SERIES_COUNT)).try_for_each(|(name, series)| {
            write!(formatter, " {} {:.1};", shorten(name), series.count / seconds)
        })
    }
}
