//! Reads manifests and block bytes from a container's replicas.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use restow_format::DeletedRows;
use restow_protocol::{ReadTimeout, RemoteBlockStore};
use restow_types::{ContainerId, ContainerVersion, Manifest, Result};

use crate::client::DEFAULT_CALL_TIMEOUT;
use crate::{Client, ContainerEntry, TableSnapshot, TableView};

impl Client {
    /// Returns the blocks of `container` at `version`, which is the version in `snapshot` or an earlier one.
    pub async fn get_manifest(
        &self,
        snapshot: &TableSnapshot,
        container: ContainerId,
        version: ContainerVersion,
    ) -> Result<Arc<Manifest>> {
        if version == ContainerVersion(0) {
            return Ok(Arc::default());
        }
        let publication = snapshot.get_container(container).map(|entry| &entry.publication);
        let hash = publication.filter(|published| published.version == version).map(|it| it.manifest_hash);
        let manifests = &self.shared.scan_resources.manifests;
        if let Some(manifest) = hash.and_then(|hash| manifests.get(&hash)) {
            return Ok(manifest);
        }
        let manifest = self.open_remote_store(snapshot, container, version).read_manifest(hash).await?;
        manifests.insert(manifest.hash, manifest.clone());
        Ok(manifest)
    }

    /// Returns the rows that the containers of `view` store, and that are no part of it.
    pub async fn load_deleted_rows(&self, view: &TableView) -> Result<DeletedRows> {
        let Some(deletions) = view.get_deletion_view() else { return Ok(DeletedRows::default()) };
        let snapshot = view.get_snapshot();
        let open_store = |entry: &ContainerEntry| {
            self.open_remote_store(snapshot, entry.definition.id, entry.publication.version)
        };
        let load = self.shared.scan_resources.deletions.load_rows(
            snapshot.id,
            deletions,
            Some(snapshot),
            open_store,
        );
        self.run_until_deadline(load).await
    }

    /// Must be called within a tokio runtime.
    pub fn open_remote_store(
        &self,
        snapshot: &TableSnapshot,
        container: ContainerId,
        version: ContainerVersion,
    ) -> RemoteBlockStore {
        let key = snapshot.get_container_key(container);
        let replicas = snapshot.get_container(container).map_or(Vec::new(), |entry| entry.replicas.clone());
        let client = self.clone();
        let last_round_count = AtomicU32::new(0);
        let list_replicas = move |round_count| {
            if last_round_count.swap(round_count, Ordering::Relaxed) < round_count {
                client.refresh_replicas(key.table, vec![container]);
            }
            client.list_latest_replicas(key, &replicas)
        };
        let timeout =
            self.get_deadline().map_or(ReadTimeout::RetryPeriod(DEFAULT_CALL_TIMEOUT), ReadTimeout::Deadline);
        RemoteBlockStore::new(self.get_pool().clone(), key, version, timeout, list_replicas)
    }
}
