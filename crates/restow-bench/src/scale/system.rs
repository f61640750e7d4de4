//! One generator's share of the clients, and its producer.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use async_trait::async_trait;
use futures::future::try_join_all;
use futures::stream;
use parking_lot::{Mutex, RwLock};
use restow_client::{AppendOptions, Client, ClientOptions, StatementCommit};
use restow_protocol::ClusterFile;
use restow_protocol::messages::append_stages::AppendTrace;
use restow_types::Result;

use super::Options;
use crate::harness::Harness;
use crate::systems::{Answer, ReorganizationCost, RestowSystem, System};
use crate::workload::{Query, Routing};

pub struct ScaleSystem {
    cluster: ClusterFile,
    options: Options,
    harness: Arc<Harness>,
    analysts: RwLock<Vec<Arc<RestowSystem>>>,
    /// What the replaced analysts reorganized.
    replaced_cost: Mutex<ReorganizationCost>,
    query_count: AtomicUsize,
    producer: Client,
    routing: Option<Routing>,
    /// By append id, the table version of each partition.
    versions: Mutex<HashMap<String, Vec<u64>>>,
    /// By append id, the stages of the partition that ended last.
    traces: Mutex<HashMap<String, AppendTrace>>,
}

impl ScaleSystem {
    pub fn new(
        cluster: ClusterFile,
        harness: Arc<Harness>,
        routing: Option<Routing>,
        options: &Options,
    ) -> Result<Self> {
        let system = Self {
            producer: Client::with_options(cluster.clone(), ClientOptions::without_organizing()),
            cluster,
            options: options.clone(),
            harness,
            analysts: RwLock::default(),
            replaced_cost: Mutex::default(),
            query_count: AtomicUsize::new(0),
            routing,
            versions: Mutex::default(),
            traces: Mutex::default(),
        };
        system.replace_clients()?;
        Ok(system)
    }

    /// Sends later queries through clients that have no connection and know nothing about the table.
    pub fn replace_clients(&self) -> Result<()> {
        let Options { no_organize, clients, table, .. } = &self.options;
        let options =
            if *no_organize { ClientOptions::without_organizing() } else { ClientOptions::default() };
        let create_client = || Client::with_options(self.cluster.clone(), options.clone());
        let first = RestowSystem::open(create_client(), table)?;
        let others = (1..self.options.get_share(*clients)).map(|_| first.with_client(create_client()));
        let mut analysts = Vec::from_iter(others.map(Arc::new));
        analysts.push(Arc::new(first));
        let cost = self.take_background_cost();
        *self.replaced_cost.lock() += cost;
        std::mem::swap(&mut *self.analysts.write(), &mut analysts);
        Ok(())
    }

    /// Returns a new client that does not organize.
    pub fn create_plain_client(&self) -> Client {
        Client::with_options(self.cluster.clone(), ClientOptions::without_organizing())
    }

    pub fn take_trace(&self, id: &str) -> AppendTrace {
        self.traces.lock().remove(id).unwrap_or_default()
    }

    pub fn take_versions(&self) -> HashMap<String, Vec<u64>> {
        std::mem::take(&mut self.versions.lock())
    }

    /// Returns the options of each append of the batch `id`.
    pub fn list_append_options(&self, id: &str) -> Vec<AppendOptions> {
        let create_options = |partition: usize| AppendOptions {
            routing_key: self.routing.as_ref().map(|_| partition.to_string()),
            ..AppendOptions::with_id(id)
        };
        (0..self.options.get_stream_count()).map(create_options).collect()
    }

    /// Returns one append per write stream.
    fn divide_batch(&self, id: &str, rows: RecordBatch) -> Result<Vec<(AppendOptions, RecordBatch)>> {
        let row_partitions = self.routing.as_ref().map(|routing| routing.route_batch(&rows));
        let select_rows = |(partition, options)| {
            let Some(row_partitions) = &row_partitions else { return Ok((options, rows.clone())) };
            let mask = BooleanArray::from_iter(row_partitions.iter().map(|routed| *routed == partition));
            Ok((options, filter_record_batch(&rows, &mask)?))
        };
        self.list_append_options(id).into_iter().enumerate().map(select_rows).collect()
    }

    fn choose_analyst(&self) -> Arc<RestowSystem> {
        let analysts = self.analysts.read();
        analysts[self.query_count.fetch_add(1, Ordering::Relaxed) % analysts.len()].clone()
    }
}

#[async_trait]
impl System for ScaleSystem {
    /// Returns the greatest of the partitions' versions.
    async fn append_rows(&self, id: &str, rows: RecordBatch) -> Result<u64> {
        let appends = self.divide_batch(id, rows)?.into_iter().map(async |(options, rows)| {
            let commit = StatementCommit::for_append(options, false);
            let batches = stream::iter([Ok(rows)]);
            let receipt = self.producer.append_with_commit(&self.options.table, batches, &commit).await;
            self.traces.lock().extend(commit.get_trace().map(|trace| (id.to_owned(), trace.clone())));
            receipt.map(|receipt| receipt.version.0)
        });
        let versions = try_join_all(appends).await?;
        let greatest_version = versions.iter().copied().max().unwrap_or(0);
        if self.routing.is_some() {
            self.versions.lock().insert(id.to_owned(), versions);
        }
        Ok(greatest_version)
    }

    async fn create_layout(&self) -> Result<ReorganizationCost> {
        self.choose_analyst().create_layout().await
    }

    async fn maintain_layout(&self) -> Result<ReorganizationCost> {
        self.choose_analyst().maintain_layout().await
    }

    fn take_background_cost(&self) -> ReorganizationCost {
        let mut total = std::mem::take(&mut *self.replaced_cost.lock());
        self.analysts.read().iter().for_each(|system| total += system.take_background_cost());
        total
    }

    /// An answer proves that other generators' appends up to its version have committed, so every later query of any
    /// client must see them too.
    async fn run_query(&self, query: &Query) -> Result<Answer> {
        let answer = self.choose_analyst().run_query(query).await?;
        self.harness.acknowledge_version(answer.version);
        Ok(answer)
    }

    fn get_server_cpu_time(&self) -> Option<Duration> {
        None
    }
}
