//! Lets the lookups that wait for the build of a partition share passes over the containers.
//!
//! Each lookup would otherwise call every node and read the whole key column, which takes the cores from the build. One
//! node collects their keys, scans for all of them at once, and tells each lookup which containers have its own.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::Int64Type;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use restow_format::ValueSet;
use restow_partition::{compute_keys, compute_value_key};
use restow_protocol::FailoverPolicy;
use restow_protocol::messages::global_index::{FindKeyContainers, MAX_SEARCHED_KEY_BYTES, MAX_SEARCHED_KEYS};
use restow_protocol::messages::index_feed::RowSource;
use restow_protocol::messages::query::{
    LONG_SCAN_SERVICE_TIME, MAX_SCAN_TASKS, ManifestReference, ScanPage, ScanTask,
};
use restow_protocol::page_payload::decode_batches;
use restow_scan::{CompiledScan, Expression, PageOptions, ScanCursor, ScanOutput, ScanPlan, Stripe};
use restow_state::table::TableSnapshot;
use restow_types::{
    Column, ColumnId, ContainerId, Error, GlobalIndexId, KeyAxis, MAX_CONTAINER_ROWS, NodeId, Result,
    RowIdSet, TableId, measure_serialized, serialize,
};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, timeout_at};

use super::GlobalIndexService;
use super::slices::order_replicas;
use crate::process::metrics::metric;

/// A pass takes lookups until their keys have this size, which keeps its plan within the limit.
const MAX_PASS_KEY_BYTES: usize = 1 << 20;
/// A pass ends after this many matching rows, and excludes only the containers that it has finished.
const MAX_PASS_MATCHES: usize = 1 << 23;
/// The next pass waits this long for each lookup of the last. So lookups that follow each other without a pause leave
/// the cores to the build, and a few lookups hardly wait.
const DELAY_PER_LOOKUP: Duration = Duration::from_millis(1);
const MAX_DELAY: Duration = Duration::from_secs(1);
/// Once all but this share of the nodes have finished, the others get as long again, and at least this long.
const LATE_NODE_DIVISOR: usize = 8;
const MIN_LATE_DELAY: Duration = Duration::from_millis(500);

struct Lookup {
    request: FindKeyContainers,
    sender: oneshot::Sender<RowIdSet>,
}

/// The lookups that wait for the next pass, for each index that has a task running its passes.
#[derive(Default)]
pub(super) struct KeySearches(Mutex<HashMap<(TableId, GlobalIndexId), Vec<Lookup>>>);

struct Pass<'a> {
    service: &'a GlobalIndexService,
    snapshot: &'a TableSnapshot,
    axis: KeyAxis,
    scan: CompiledScan,
    plan: Bytes,
    findings: Mutex<Findings>,
}

#[derive(Default)]
struct Findings {
    finished_containers: Vec<ContainerId>,
    /// By the key of the value on the index's first axis.
    key_containers: HashMap<i64, BTreeSet<ContainerId>>,
    match_count: usize,
}

/// Returns the first axis of `index`, and its column.
fn find_axis(snapshot: &TableSnapshot, index: GlobalIndexId) -> Result<(KeyAxis, &Column)> {
    let definitions = snapshot.global_indexes.indexes.iter().filter(|it| it.id == index);
    let axis = definitions.map(|it| it.definition.axes[0]).next();
    axis.and_then(|axis| Some((axis, snapshot.schema.get_column(axis.column)?)))
        .ok_or_else(|| Error::unavailable(format!("global index {index} has been dropped")))
}

impl GlobalIndexService {
    pub(super) async fn find_key_containers(self: Arc<Self>, request: FindKeyContainers) -> Result<RowIdSet> {
        let FindKeyContainers { table, index, ref keys, .. } = request;
        let byte_count = measure_serialized(keys);
        if keys.len() > MAX_SEARCHED_KEYS || byte_count > MAX_SEARCHED_KEY_BYTES {
            return Err(Error::invalid_input(format!(
                "the request has {} keys of {byte_count} bytes; the limits are {MAX_SEARCHED_KEYS} and \
                 {MAX_SEARCHED_KEY_BYTES}",
                keys.len()
            )));
        }
        let state = self
            .find_state(table)
            .ok_or_else(|| Error::unavailable("the node has no partition of the table"))?;
        // A key of another type would fail the pass of the other lookups too.
        ValueSet::from_values(&find_axis(&state.snapshot, index)?.1.column_type, keys.iter().cloned())?;
        let (sender, receiver) = oneshot::channel();
        match self.key_searches.0.lock().entry((table, index)) {
            Entry::Occupied(lookups) => lookups.into_mut().push(Lookup { request, sender }),
            Entry::Vacant(entry) => {
                entry.insert(vec![Lookup { request, sender }]);
                tokio::spawn(self.clone().run_passes(table, index));
            }
        }
        receiver.await.map_err(|_| Error::unavailable("the pass over the containers has failed"))
    }

    async fn run_passes(self: Arc<Self>, table: TableId, index: GlobalIndexId) {
        while let Some(lookups) = self.take_lookups(table, index) {
            let delay = MAX_DELAY.min(DELAY_PER_LOOKUP * lookups.len() as u32);
            if let Err(error) = self.answer_lookups(table, index, lookups).await {
                tracing::debug!("cannot search the containers of table {table}: {error}");
            }
            sleep(delay).await;
        }
    }

    /// After `None`, the next lookup starts another task.
    fn take_lookups(&self, table: TableId, index: GlobalIndexId) -> Option<Vec<Lookup>> {
        let mut searches = self.key_searches.0.lock();
        let mut lookups = searches.remove(&(table, index))?;
        lookups.retain(|lookup| !lookup.sender.is_closed());
        let mut byte_count = 0;
        let fitting = lookups.iter().take_while(|lookup| {
            byte_count += measure_serialized(&lookup.request.keys);
            byte_count <= MAX_PASS_KEY_BYTES
        });
        let count = Some(fitting.count()).filter(|count| *count > 0)?;
        searches.insert((table, index), lookups.split_off(count));
        Some(lookups)
    }

    async fn answer_lookups(
        self: &Arc<Self>,
        table: TableId,
        index: GlobalIndexId,
        mut lookups: Vec<Lookup>,
    ) -> Result<()> {
        let state = self.get_follower(table).read_current_state().await?;
        let snapshot =
            &*state.ok_or_else(|| Error::unavailable("the table has been dropped"))?.snapshot.clone();
        lookups.retain(|Lookup { request, .. }| {
            request.lineage == snapshot.lineage
                && count_stored_rows(snapshot, &request.row_ids) == request.row_count
        });
        let (axis, column) = find_axis(snapshot, index)?;
        let values = lookups.iter().flat_map(|lookup| &lookup.request.keys).cloned().map(Some).collect();
        let plan = ScanPlan {
            columns: vec![column.clone()],
            filter: Some(Expression::InList { input: Box::new(Expression::Column(column.id)), values }),
            output: ScanOutput::Rows { projection: vec![column.id, ColumnId::ROW_ID], top_k: None },
            use_pruning: true,
        };
        let pass = Pass {
            service: self,
            snapshot,
            axis,
            scan: CompiledScan::new(&plan, Vec::new())?,
            plan: serialize(&plan).into(),
            findings: Mutex::default(),
        };
        metric!(
            IntCounterVec,
            "restow_key_search_passes_total",
            "Passes shared by lookups that wait for a build"
        )
        .inc();
        let row_ids = lookups.iter().map(|lookup| &lookup.request.row_ids).collect();
        let wait_for_callers = async {
            for lookup in &mut lookups {
                lookup.sender.closed().await;
            }
        };
        tokio::select! {
            () = pass.scan_containers(&row_ids) => {}
            () = wait_for_callers => return Ok(()),
        }
        let Findings { mut finished_containers, key_containers, .. } = pass.findings.into_inner();
        finished_containers.sort_unstable();
        let finished_row_ids = RowIdSet::for_containers(finished_containers);
        for Lookup { request, sender } in lookups {
            let containers =
                request.keys.iter().filter_map(|key| key_containers.get(&compute_value_key(axis, key)));
            let found_row_ids = RowIdSet::for_containers(BTreeSet::from_iter(containers.flatten().copied()));
            _ = sender.send(request.row_ids.to_difference(&finished_row_ids.to_difference(&found_row_ids)));
        }
        Ok(())
    }
}

fn count_stored_rows(snapshot: &TableSnapshot, row_ids: &RowIdSet) -> u64 {
    let entries = snapshot.containers.iter();
    let entries = entries.filter(|entry| row_ids.contains_row(entry.definition.id.get_first_row_id() as u64));
    entries.map(|entry| entry.publication.statistics.row_count).sum()
}

impl Pass<'_> {
    /// It leaves the containers of a node that fails or is late to the lookups' own scans, which have every replica.
    async fn scan_containers(&self, row_ids: &RowIdSet) {
        let pool = &self.service.node.pool;
        let entries = self.snapshot.containers.iter();
        let entries =
            entries.filter(|entry| row_ids.contains_row(entry.definition.id.get_first_row_id() as u64));
        let mut sources = Vec::from_iter(entries.map(|entry| RowSource {
            manifest: ManifestReference::for_published_version(entry),
            replicas: entry.replicas.iter().copied().filter(|node| !pool.is_suspected(*node)).collect(),
            row_offsets: 0..MAX_CONTAINER_ROWS,
            row_count: entry.publication.statistics.row_count,
        }));
        order_replicas(&mut sources);
        let mut node_tasks: BTreeMap<NodeId, Vec<ScanTask>> = BTreeMap::new();
        for RowSource { manifest, replicas, .. } in sources {
            let task = ScanTask {
                manifest,
                stripe: Stripe::WHOLE,
                cursor: ScanCursor::default(),
                row_count_limit: None,
                // An older version of a lookup may still have the deleted rows.
                deletions: None,
            };
            replicas.first().inspect(|node| node_tasks.entry(**node).or_default().push(task));
        }
        pool.discover_nodes(&Vec::from_iter(node_tasks.keys().copied())).await;
        let requests =
            node_tasks.iter().flat_map(|(node, tasks)| tasks.chunks(MAX_SCAN_TASKS).map(|it| (*node, it)));
        let mut scans =
            FuturesUnordered::from_iter(requests.map(|(node, tasks)| self.scan_node(node, tasks.to_vec())));
        let late_count = (scans.len() / LATE_NODE_DIVISOR).max(usize::from(scans.len() > 1));
        let start_time = Instant::now();
        while scans.len() > late_count {
            scans.next().await;
        }
        _ = timeout_at(Instant::now() + start_time.elapsed().max(MIN_LATE_DELAY), scans.count()).await;
    }

    async fn scan_node(&self, node: NodeId, tasks: Vec<ScanTask>) -> Result<()> {
        let mut request = ScanPage {
            table: self.snapshot.id,
            plan: self.plan.clone(),
            programs: Vec::new(),
            tasks,
            options: PageOptions {
                max_duration: PageOptions::MAX_WALL_TIME,
                use_filter_cache: false,
                ..PageOptions::default()
            },
            service_time: LONG_SCAN_SERVICE_TIME,
            fan_out: 0,
            timeout: None,
            read_cache_sources: Vec::new(),
            assumed_version: None,
        };
        let nodes = [node];
        while !request.tasks.is_empty() && self.findings.lock().match_count < MAX_PASS_MATCHES {
            let policy = FailoverPolicy { fails_if_unresponsive: true, ..FailoverPolicy::default() };
            let ((response, payload), _) =
                self.service.node.pool.call_any_node(&nodes, policy, &request).await?;
            let mut findings = self.findings.lock();
            for batch in decode_batches(self.scan.get_page_schema(), payload)? {
                findings.add_matches(self.axis, &batch)?;
            }
            for (task, outcome) in std::mem::take(&mut request.tasks).into_iter().zip(response.outcomes) {
                match outcome {
                    Ok(None) => findings.finished_containers.push(task.manifest.container),
                    Ok(Some(cursor)) => request.tasks.push(ScanTask { cursor, ..task }),
                    Err(_) => {}
                }
            }
        }
        Ok(())
    }
}

impl Findings {
    /// The columns of `batch` are the key and `_row_id`.
    fn add_matches(&mut self, axis: KeyAxis, batch: &RecordBatch) -> Result<()> {
        let row_ids = batch.column(1).as_primitive::<Int64Type>().values();
        for (key, row_id) in compute_keys(axis, batch.column(0))?.into_iter().zip(row_ids) {
            self.key_containers
                .entry(key)
                .or_default()
                .insert(ContainerId((*row_id as u64 / MAX_CONTAINER_ROWS) as u32));
        }
        self.match_count += batch.num_rows();
        Ok(())
    }
}
