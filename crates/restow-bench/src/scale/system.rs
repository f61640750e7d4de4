//! One generator's share of the clients and of the producers.

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use async_trait::async_trait;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use restow_client::{AppendOptions, Client, ClientOptions, OrganizeOptions};
use restow_protocol::ClusterFile;
use restow_types::Result;

use super::Options;
use crate::systems::{Answer, ReorganizationCost, RestowSystem, System};
use crate::workload::{Query, Routing};

const CONNECTING_CLIENT_COUNT: usize = 4;

/// The table version of each partition of one batch.
type PartitionVersions = Vec<(usize, u64)>;

pub struct RoutedSystem {
    cluster: ClusterFile,
    table: String,
    analysts: Vec<(Client, RestowSystem)>,
    query_count: AtomicUsize,
    producer: Client,
    routing: Routing,
    own_partitions: Vec<usize>,
    /// By append id.
    versions: Mutex<HashMap<String, PartitionVersions>>,
}

impl RoutedSystem {
    pub fn new(cluster: &ClusterFile, routing: Routing, options: &Options) -> Result<Self> {
        let create_analyst = |_| {
            let organize = (!options.no_organize).then(OrganizeOptions::default);
            let client =
                Client::with_options(cluster.clone(), ClientOptions { organize, use_filter_cache: false });
            Ok((client.clone(), RestowSystem::open(client, &options.table)?))
        };
        Ok(Self {
            cluster: cluster.clone(),
            table: options.table.clone(),
            analysts: (0..options.get_share(options.clients).max(1))
                .map(create_analyst)
                .collect::<Result<_>>()?,
            query_count: AtomicUsize::new(0),
            producer: Client::with_options(
                cluster.clone(),
                restow_client::ClientOptions::without_organizing(),
            ),
            routing,
            own_partitions: options.iter_own_indexes(options.partitions).collect(),
            versions: Mutex::default(),
        })
    }

    /// Has each client read the table's containers, as a long-lived client has done before its queries.
    pub async fn connect_clients(&self) -> Result<()> {
        let reads = stream::iter(&self.analysts).map(|(client, _)| client.get_table_snapshot(&self.table));
        reads.buffer_unordered(CONNECTING_CLIENT_COUNT).try_for_each(async |_| Ok(())).await
    }

    /// Returns a new client that does not organize.
    pub fn create_plain_client(&self) -> Client {
        Client::with_options(self.cluster.clone(), ClientOptions::without_organizing())
    }

    pub fn take_versions(&self) -> HashMap<String, PartitionVersions> {
        std::mem::take(&mut self.versions.lock())
    }
}

#[async_trait]
impl System for RoutedSystem {
    /// Appends the rows of this generator's partitions, and returns the greatest of their versions.
    async fn append_rows(&self, id: &str, rows: RecordBatch) -> Result<u64> {
        let row_partitions = self.routing.route_batch(&rows);
        let mut appends = Vec::new();
        for &partition in &self.own_partitions {
            let mask = BooleanArray::from_iter(row_partitions.iter().map(|routed| *routed == partition));
            let rows = filter_record_batch(&rows, &mask)?;
            let options =
                AppendOptions { routing_key: Some(partition.to_string()), ..AppendOptions::with_id(id) };
            appends.push(async move {
                let receipt = self.producer.append(&self.table, stream::iter([Ok(rows)]), &options).await;
                receipt.map(|receipt| (partition, receipt.version.0))
            });
        }
        let versions = try_join_all(appends).await?;
        let greatest_version = versions.iter().map(|(_, version)| *version).max().unwrap_or(0);
        self.versions.lock().insert(id.to_owned(), versions);
        Ok(greatest_version)
    }

    async fn create_layout(&self) -> Result<ReorganizationCost> {
        self.analysts[0].1.create_layout().await
    }

    async fn maintain_layout(&self) -> Result<ReorganizationCost> {
        self.analysts[0].1.maintain_layout().await
    }

    fn take_background_cost(&self) -> ReorganizationCost {
        let mut total = ReorganizationCost::default();
        self.analysts.iter().for_each(|(_, system)| total += system.take_background_cost());
        total
    }

    async fn run_query(&self, query: &Query) -> Result<Answer> {
        let index = self.query_count.fetch_add(1, Ordering::Relaxed) % self.analysts.len();
        self.analysts[index].1.run_query(query).await
    }

    fn get_server_cpu_time(&self) -> Option<Duration> {
        None
    }
}
