//! Reads a sample of a table's rows, from which a global index is designed.
//!
//! It takes one request per node, outside the queues of scans, since an index is often designed during an overload.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::array::RecordBatch;
use arrow::compute::{concat_batches, sort_to_indices, take_record_batch};
use arrow::datatypes::{Schema, SchemaRef};
use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use restow_advisor::global::TableSample;
use restow_protocol::messages::global_index::{ContainerSample, ROWS_PER_SAMPLE_POINT, SampleContainers};
use restow_protocol::messages::query::ManifestReference;
use restow_protocol::page_payload::decode_batches;
use restow_protocol::{Backoff, ReplicaFailures};
use restow_types::{Column, ColumnId, Error, ErrorKind, NodeId, Result};

use crate::{Client, TableSnapshot};

/// The sample has this many points, evenly spread. Each costs the read of one zone.
const POINT_COUNT: u64 = 4096;
/// After this, a node's containers are sampled on their next replicas.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(10);
/// Once all but this share of the nodes have sent their rows, the others get as long again. The sample then goes without.
const LATE_NODE_DIVISOR: usize = 16;
const MIN_LATE_DELAY: Duration = Duration::from_millis(250);
/// The delay before the replicas of a container are asked again, after each has failed.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(1));

/// A container's points, with its replicas.
type PendingSample<'a> = (ContainerSample, &'a [NodeId]);

/// Returns the containers that have a point.
fn list_samples(snapshot: &TableSnapshot) -> Vec<PendingSample<'_>> {
    let stride = snapshot.get_row_count().div_ceil(POINT_COUNT).max(ROWS_PER_SAMPLE_POINT);
    let mut samples = Vec::new();
    let mut next_point = 0;
    for entry in &snapshot.containers {
        let row_count = entry.publication.statistics.row_count;
        let points = Vec::from_iter((next_point..row_count).step_by(stride as usize));
        next_point = next_point + points.len() as u64 * stride - row_count;
        if !points.is_empty() {
            let manifest = ManifestReference::for_published_version(entry);
            samples.push((ContainerSample { manifest, points }, &entry.replicas[..]));
        }
    }
    samples
}

fn assign_samples<'a>(
    samples: &[PendingSample<'a>],
    failures: &ReplicaFailures,
) -> Result<BTreeMap<NodeId, Vec<PendingSample<'a>>>> {
    let mut groups: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (sample, replicas) in samples {
        let container = sample.manifest.container;
        let nodes =
            (0..replicas.len()).map(|index| replicas[(container.0 as usize + index) % replicas.len()]);
        groups
            .entry(failures.choose_replica(container, nodes)?)
            .or_default()
            .push((sample.clone(), *replicas));
    }
    Ok(groups)
}

/// Leaves out the last few results if they are late, since one slow machine would delay the whole index.
async fn collect_timely_results<F: Future>(mut calls: FuturesUnordered<F>) -> Vec<F::Output> {
    let start_time = Instant::now();
    let required_count = calls.len() - calls.len() / LATE_NODE_DIVISOR;
    let mut results: Vec<_> = calls.by_ref().take(required_count).collect().await;
    let timeout = tokio::time::sleep(start_time.elapsed().max(MIN_LATE_DELAY));
    results.extend(calls.take_until(timeout).collect::<Vec<_>>().await);
    results
}

impl Client {
    pub(crate) async fn sample_table(
        &self,
        snapshot: &TableSnapshot,
        ids: &[ColumnId],
    ) -> Result<TableSample> {
        let mut columns = vec![Column::for_row_id()];
        columns.extend(ids.iter().filter_map(|id| snapshot.schema.get_column(*id)).cloned());
        let schema = Arc::new(Schema::new(Vec::from_iter(columns.iter().map(Column::to_stored_arrow))));
        let mut pending = list_samples(snapshot);
        let mut batches = Vec::new();
        let mut failures = ReplicaFailures::default();
        let mut backoff = RETRY_BACKOFF;
        let deadline = self.get_call_deadline();
        while !pending.is_empty() {
            let groups = match assign_samples(&pending, &failures) {
                Ok(groups) => groups,
                Err(error) => {
                    let delay = backoff.take_delay();
                    let is_transient = matches!(error.kind, ErrorKind::Unavailable | ErrorKind::Overloaded);
                    if !is_transient || Instant::now() + delay >= deadline {
                        return Err(error);
                    }
                    tokio::time::sleep(delay).await;
                    failures = ReplicaFailures::default();
                    continue;
                }
            };
            let calls = groups.into_iter().map(|(node, group)| {
                let containers = group.iter().map(|(sample, _)| sample.clone()).collect();
                let request = SampleContainers { table: snapshot.id, columns: columns.clone(), containers };
                self.sample_node(node, request, &schema).map(move |result| (result, node, group))
            });
            let results = self.run_until_deadline(collect_timely_results(calls.collect()).map(Ok)).await?;
            pending.clear();
            for (result, node, group) in results {
                let mut sampled_count = 0;
                match result {
                    Ok((count, rows)) => {
                        sampled_count = count;
                        batches.extend(rows);
                    }
                    Err(error) if error.kind == ErrorKind::InvalidInput => return Err(error),
                    Err(error) => failures.record_failure(group[0].0.manifest.container, node, error),
                }
                pending.extend(group.into_iter().skip(sampled_count));
            }
            // The container that has failed most stays first, so a table without replicas fails in a few rounds.
            pending.sort_by_key(|(sample, _)| sample.manifest.container);
        }
        // An index must not be designed from the values that a running purge erases.
        let deleted_rows = self.load_deleted_rows(&Arc::new(snapshot.clone()).into()).await?;
        let rows = deleted_rows.filter_batch(concat_batches(&schema, &batches)?, 0)?;
        let rows = take_record_batch(&rows, &sort_to_indices(rows.column(0), None, None)?)?;
        Ok(columns.iter().map(|column| column.id).zip(rows.columns().to_vec()).skip(1).collect())
    }

    async fn sample_node(
        &self,
        node: NodeId,
        request: SampleContainers,
        schema: &SchemaRef,
    ) -> Result<(usize, Vec<RecordBatch>)> {
        self.get_pool().discover_nodes(&[node]).await;
        let call = self.get_pool().call_with_payload(node, &request, Bytes::new());
        let (sampled_count, payload) =
            tokio::time::timeout(SAMPLE_TIMEOUT, call).await.map_err(Error::unavailable)??;
        Ok((sampled_count, decode_batches(schema, payload)?))
    }
}
