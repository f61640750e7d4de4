//! A table opened without a version read or a list of its containers, for one scan through a global index.

use std::sync::{Arc, OnceLock};
use std::time::Instant;

use futures::{StreamExt, TryStreamExt, stream};
use rand::seq::IndexedRandom;
use restow_advisor::global::MIN_INDEXED_NODE_COUNT;
use restow_protocol::FailoverPolicy;
use restow_protocol::TableHandle;
use restow_protocol::messages::global_index::RelayStaleOutline;
use restow_sandbox::Program;
use restow_scan::ScanPlan;
use restow_sql::{RunningScan, TableReader};
use restow_types::{ContainerId, Error, Result, TableSchema, TableVersion};

use super::routes::TableRoutes;
use super::{IndexScan, IndexScanOutcome, IndexUse};
use crate::Client;
use crate::catalog::NameValidator;
use crate::scan::PreparedScan;

/// If none of this many nodes has the routes, the table is opened in the ordinary way.
const OUTLINE_SOURCE_COUNT: usize = 3;

#[derive(Clone)]
pub(crate) struct UnversionedTable {
    client: Client,
    routes: Arc<TableRoutes>,
    /// Set by a scan that has succeeded.
    version: Arc<OnceLock<TableVersion>>,
    /// Set by a scan that has proved too large for the index.
    index_use: Arc<OnceLock<IndexUse>>,
}

impl UnversionedTable {
    /// Returns `None` unless the table has a global index. Any failure is left to the ordinary way of opening it.
    pub async fn open(client: &Client, name: &str, index_use: &Arc<OnceLock<IndexUse>>) -> Option<Self> {
        let find_routes = || {
            let (handle, validator) = client.find_cached_table(name)?;
            Some(client.shared.routes.find_routes(handle.get_location().id).filter(|routes| {
                (routes.lineage, routes.name_version) == (validator.lineage, validator.name_version)
            }))
        };
        let routes = match find_routes() {
            Some(routes) => routes?,
            None if client.get_pool().get_listed_nodes().len() < MIN_INDEXED_NODE_COUNT => return None,
            None => {
                let _guard = client.shared.routes.lock_first_read(name).await;
                match find_routes() {
                    Some(routes) => routes?,
                    None => Box::pin(read_routes(client, name)).await?,
                }
            }
        };
        Some(Self { client: client.clone(), routes, version: Arc::default(), index_use: index_use.clone() })
    }

    async fn run_scan(
        self,
        scan: PreparedScan,
        summary: &parking_lot::Mutex<restow_scan::ScanSummary>,
    ) -> Result<Vec<arrow::array::RecordBatch>> {
        let PreparedScan { compiled, plan, program_binaries } = &scan;
        let scan = IndexScan {
            client: &self.client,
            compiled,
            plan,
            programs: program_binaries,
            summary,
            list_matching_rows: None,
        };
        match scan.run_scan(self.routes.clone(), None).await? {
            IndexScanOutcome::Complete(batches, Some(version)) => {
                self.version.get_or_init(|| version);
                self.client.note_indexed_query(self.routes.table);
                return Ok(batches);
            }
            // An index may still give the ids of its rows.
            IndexScanOutcome::Unsuitable if self.routes.choose_partitions(compiled).is_none() => {}
            IndexScanOutcome::Unsuitable => _ = self.index_use.set(IndexUse::None),
            IndexScanOutcome::TooLarge => _ = self.index_use.set(IndexUse::InParts),
            IndexScanOutcome::Outdated => self.client.shared.routes.remove_routes(self.routes.table),
            IndexScanOutcome::Complete(..) | IndexScanOutcome::Partial(_) | IndexScanOutcome::Unavailable => {
            }
        }
        Err(Error::unavailable("no global index can answer the query"))
    }
}

async fn read_routes(client: &Client, name: &str) -> Option<Arc<TableRoutes>> {
    let read_outline = |handle: Arc<TableHandle>| async move {
        let table = handle.get_location().id;
        let pool = client.get_pool();
        let request = RelayStaleOutline { table };
        let nodes = pool.get_listed_nodes().choose_multiple(&mut rand::rng(), OUTLINE_SOURCE_COUNT);
        let nodes = Vec::from_iter(nodes.map(|node| node.id));
        let call = pool.call_any_node(&nodes, FailoverPolicy::default(), &request);
        let ((outline, _), _) = client.run_until_deadline(call).await?;
        Ok(outline.map(|outline| TableRoutes {
            table,
            lineage: outline.summary.lineage,
            schema: outline.schema,
            schema_version: outline.summary.schema_version,
            name_version: outline.summary.name_version,
            indexes: outline.global_indexes,
            update_time: Instant::now(),
        }))
    };
    let get_validator =
        |routes: &TableRoutes| NameValidator { lineage: routes.lineage, name_version: routes.name_version };
    client.shared.routes.replace_routes(client.resolve_name(name, read_outline, get_validator).await.ok()??)
}

impl TableReader for UnversionedTable {
    fn get_version(&self) -> Option<TableVersion> {
        self.version.get().copied()
    }

    fn get_schema(&self) -> &TableSchema {
        &self.routes.schema
    }

    fn iter_row_counts(&self) -> Box<dyn Iterator<Item = (ContainerId, u64)> + '_> {
        Box::new(std::iter::empty())
    }

    fn start_scan(&self, plan: ScanPlan, programs: Vec<Arc<Program>>, _: bool) -> Result<RunningScan> {
        let table = self.clone();
        let scan = PreparedScan::new(&plan, programs)?;
        let summary = Arc::default();
        let shared_summary = Arc::clone(&summary);
        let batches = stream::once(async move { table.run_scan(scan, &shared_summary).await });
        let batches = batches.map_ok(|batches| stream::iter(batches).map(Ok)).try_flatten();
        Ok(RunningScan { batches: batches.boxed(), summary })
    }
}
