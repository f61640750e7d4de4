//! Global indexes on columns that no other worker filters by, their queries, and random changes of their partitions.

use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use restow_client::{GlobalIndexChange, TableSnapshot};
use restow_testkit::history::{Filter, Output, Query, Reply, Request};
use restow_types::{Error, ErrorKind, GlobalIndexDefinition, KeyAxis, PartitionState, Result};

use super::load::{REQUEST_TIMEOUT, Worker};

const MEAN_QUERY_INTERVAL_MS: u64 = 60;
const MEAN_WIDE_QUERY_INTERVAL_MS: u64 = 2;
const MEAN_CHANGE_INTERVAL_MS: u64 = 1500;
/// The key columns of an index, and whether they are hashed.
pub(super) type IndexKeys = (&'static [&'static str], bool);
pub(super) const INDEX_KEYS: [IndexKeys; 2] = [(&["position"], true), (&["position", "value"], false)];
/// Almost every append has rows for each filter. The last crosses partitions, whose replies must share one version.
const FILTERS: [Filter; 5] = [
    Filter::Position(0),
    Filter::Position(7),
    Filter::Area { max_position: 50, values: (i64::MIN, i64::MIN / 2) },
    Filter::Area { max_position: 300, values: (-(1 << 58), 1 << 58) },
    Filter::Area { max_position: 3, values: (i64::MIN + 1, i64::MAX - 1) },
];

impl Worker {
    pub async fn create_global_indexes(&self, table: &str, keys: &[IndexKeys]) -> Result<()> {
        let snapshot = self.client.get_table_snapshot(table).await?;
        let mut changes = Vec::new();
        for &(names, is_hashed) in keys {
            let create_axis =
                |name: &&str| Ok(KeyAxis { column: snapshot.schema.find_column(name)?.id, is_hashed });
            let definition = GlobalIndexDefinition {
                axes: names.iter().map(create_axis).collect::<Result<_>>()?,
                columns: snapshot.schema.columns.iter().map(|column| column.id).collect(),
                order: None,
            };
            changes.push(self.client.plan_global_index(&snapshot.clone().into(), definition).await?);
        }
        self.client.change_global_indexes(snapshot.id, snapshot.version, changes).await?;
        self.client.activate_global_indexes(snapshot.id).await.map(drop)
    }

    /// Records each copy that differs from the containers. No fault changes a partition's rows undetectably.
    /// Fails if a copy is not built or cannot be checked.
    pub async fn verify_global_indexes(&self) -> Result<()> {
        let snapshot = self.client.get_table_snapshot(&self.load.table).await?;
        let mut outcome = Ok(());
        for index in &snapshot.global_indexes.indexes {
            for copy in self.client.verify_global_index(&snapshot, index).await? {
                match copy.result {
                    Ok(Some(_)) => self.load.add_coverage("verified partition copies", 1),
                    Err(error) if error.kind == ErrorKind::Corruption => self.load.record_problem(
                        format_args!("partition {} on node {}: {error}", copy.partition, copy.node),
                    ),
                    result => {
                        let error = result.err().unwrap_or_else(|| Error::unavailable("it is not built"));
                        let context = format!("partition {} on node {}", copy.partition, copy.node);
                        outcome = Err(error.with_context(context));
                    }
                }
            }
        }
        outcome
    }

    pub async fn change_random_partition(&self, random: ChaCha8Rng) -> Result<Reply> {
        let call = async {
            self.load.add_coverage("changes of partitions", change_partition(self, random).await?);
            Ok(Reply::Done)
        };
        self.record_operation(Request::ChangePartitions, call).await
    }

    /// Returns whether `change` has committed. After a `Conflict`, it records whether a later version explains that.
    async fn commit_partitions(&self, base: &TableSnapshot, change: GlobalIndexChange) -> Result<bool> {
        let client = self.client.with_timeout(REQUEST_TIMEOUT);
        let (ids, needs_serving_state) = match change {
            GlobalIndexChange::Split { partition, .. } => (vec![partition], true),
            GlobalIndexChange::Merge { lower, upper } => (vec![lower, upper], true),
            GlobalIndexChange::SetNodes { partition, .. } => (vec![partition], false),
            _ => return Err(Error::internal(format!("{change:?} is no split, merge or move"))),
        };
        let partitions = ids.iter().map(|id| id.0).collect();
        let call = async {
            match client.change_global_indexes(base.id, base.version, vec![change]).await {
                Err(error) if error.kind == ErrorKind::Conflict => {}
                result => return Ok(Reply::PartitionsCommitted { version: result?.0 }),
            }
            let latest = client.refresh_table_snapshot(base.id).await?;
            let unchanged = latest.global_indexes.iter_partitions().filter(|(_, partition)| {
                ids.contains(&partition.id)
                    && partition.changed_at <= base.version
                    && (!needs_serving_state || partition.state == PartitionState::Serving)
            });
            let has_changed = unchanged.count() < ids.len() || !latest.shares_history_with(base);
            Ok(Reply::PartitionsRejected { has_changed })
        };
        let request = Request::CommitPartitions { base_version: base.version.0, partitions };
        Ok(matches!(self.record_operation(request, call).await?, Reply::PartitionsCommitted { .. }))
    }
}

pub(super) async fn run_queries(mut worker: Worker) {
    while worker.wait_for_next_request(MEAN_QUERY_INTERVAL_MS).await {
        let filter = FILTERS[worker.random.random_range(0..FILTERS.len())];
        let query = Query { filter, ..worker.choose_query() };
        _ = worker.run_query(query, REQUEST_TIMEOUT, Duration::ZERO).await;
        // A new client has no routes.
        if worker.random.random_bool(0.02) {
            worker.client = worker.load.create_worker(&worker.name).client;
        }
    }
}

pub(super) async fn run_wide_queries(mut worker: Worker) {
    while worker.wait_for_next_request(MEAN_WIDE_QUERY_INTERVAL_MS).await {
        let output = *[Output::Count, Output::Keys, Output::Groups]
            .choose(&mut worker.random)
            .unwrap_or(&Output::Count);
        let filter = FILTERS[worker.random.random_range(FILTERS.len() - 2..FILTERS.len())];
        let query = Query { filter, output, at_version: None, no_pushdown: false, no_index: false };
        _ = worker.run_query(query, REQUEST_TIMEOUT, Duration::ZERO).await;
    }
}

pub(super) async fn run_changes(mut worker: Worker) {
    while worker.wait_for_next_request(MEAN_CHANGE_INTERVAL_MS).await {
        let random = ChaCha8Rng::from_rng(&mut worker.random);
        _ = worker.change_random_partition(random).await;
    }
}

/// Splits, merges or moves a random partition, and returns the number of changes.
async fn change_partition(worker: &Worker, mut random: ChaCha8Rng) -> Result<u64> {
    let client = worker.client.with_timeout(REQUEST_TIMEOUT);
    let snapshot = client.get_table_snapshot(&worker.load.table).await?;
    let Some(index) = snapshot.global_indexes.indexes.choose(&mut random) else { return Ok(0) };
    let position = random.random_range(0..index.partitions.len());
    let partition = &index.partitions[position];
    let change = match random.random_range(0..3) {
        0 if partition.state == PartitionState::Serving => client
            .choose_partition_split(snapshot.id, partition, false)
            .await?
            .map(|point| GlobalIndexChange::Split { partition: partition.id, point }),
        1 => (index.partitions[position..].windows(2))
            .find(|pair| pair[0].cell.join_with(&pair[1].cell).is_some())
            .map(|pair| GlobalIndexChange::Merge { lower: pair[0].id, upper: pair[1].id }),
        _ => {
            let nodes = client.get_pool().list_nodes();
            let copy_count = random.random_range(1..=3);
            let nodes = nodes.choose_multiple(&mut random, copy_count).map(|node| node.id).collect();
            Some(GlobalIndexChange::SetNodes { partition: partition.id, nodes })
        }
    };
    let Some(change) = change else { return Ok(0) };
    let changed_id = if let GlobalIndexChange::Merge { upper, .. } = change { upper } else { partition.id };
    if !worker.commit_partitions(&snapshot, change).await? {
        return Ok(0);
    }
    // It has the same base version, so it must be rejected.
    let conflicting = GlobalIndexChange::SetNodes { partition: changed_id, nodes: partition.nodes.clone() };
    worker.commit_partitions(&snapshot, conflicting).await?;
    client.activate_global_indexes(snapshot.id).await.map(|_| 1)
}
