//! Gives a node's scans the deleted rows of their table versions.

use std::time::{Duration, Instant};

use restow_format::DeletedRows;
use restow_protocol::{ReadTimeout, RemoteBlockStore};
use restow_types::table::{ContainerEntry, DeletionView};
use restow_types::{ContainerKey, Result, TableId};

use crate::Node;
use crate::node::CALL_TIMEOUT;

/// After a failure, the client asks another node.
const FETCH_TIMEOUT: ReadTimeout = ReadTimeout::RetryPeriod(Duration::from_millis(500));

impl Node {
    pub(crate) async fn load_deleted_rows(
        &self,
        table: TableId,
        view: Option<DeletionView>,
    ) -> Result<DeletedRows> {
        let Some(view) = view else { return Ok(DeletedRows::default()) };
        match self.deletions.find_rows(table, view) {
            Some(rows) => Ok(rows),
            None => Box::pin(self.fetch_deleted_rows(table, view)).await,
        }
    }

    pub(crate) fn open_holder_store(&self, table: TableId, holder: &ContainerEntry) -> RemoteBlockStore {
        let key = ContainerKey { table, container: holder.definition.id };
        let replicas = holder.replicas.clone();
        let version = holder.publication.version;
        RemoteBlockStore::new(self.pool.clone(), key, version, FETCH_TIMEOUT, move |_| replicas.clone())
    }

    async fn fetch_deleted_rows(&self, table: TableId, view: DeletionView) -> Result<DeletedRows> {
        let handle = self.versions.get_handle(table);
        let open_store = |entry: &ContainerEntry| self.open_holder_store(table, entry);
        let cached_snapshot = handle.get_cached_snapshot();
        if let Ok(rows) = self.deletions.load_rows(table, view, cached_snapshot.as_deref(), open_store).await
        {
            return Ok(rows);
        }
        // The cached snapshot may precede the view, or name replicas and versions that are gone.
        let snapshot = handle.read_snapshot_unless_dropped(Instant::now() + CALL_TIMEOUT).await?;
        self.deletions.load_rows(table, view, snapshot.as_deref(), open_store).await
    }
}
