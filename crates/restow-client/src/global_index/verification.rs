//! Compares each copy of a global index's partitions with the containers.

use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use restow_partition::IndexLayout;
use restow_protocol::messages::index_feed::ExtractionTarget;
use restow_protocol::messages::index_verification::{DigestContainerCells, DigestPartitionCopy, RowDigest};
use restow_protocol::messages::query::ManifestReference;
use restow_protocol::{CallError, FailoverPolicy};
use restow_types::{ContainerId, Error, GlobalIndex, NodeId, PartitionId, Result, RowIdSet};

use crate::{Client, TableSnapshot};

const CONCURRENT_REQUEST_COUNT: usize = 16;

#[derive(Debug)]
pub struct CopyVerification {
    pub partition: PartitionId,
    pub node: NodeId,
    /// The copy's number of rows, or `None` if it is not built yet. After `Corruption` its node builds it again.
    pub result: Result<Option<u64>>,
}

impl Client {
    /// Compares every copy in `index` with the rows of `snapshot`, by their number and a digest of all their values.
    pub async fn verify_global_index(
        &self,
        snapshot: &TableSnapshot,
        index: &GlobalIndex,
    ) -> Result<Vec<CopyVerification>> {
        let IndexLayout { axes, columns, .. } = IndexLayout::new(&index.definition, &snapshot.schema)?;
        let cells = index.partitions.iter().map(|partition| partition.cell.clone()).collect();
        let target = ExtractionTarget { axes, columns, cells };
        let list_rows = |is_primary| {
            snapshot.containers.list_row_ids().to_difference(&index.list_excluded_rows(is_primary))
        };
        let row_ids = list_rows(true);
        let secondary_row_ids = list_rows(false);
        let containers = snapshot.containers.iter().filter(|entry| {
            entry.publication.statistics.row_count > 0
                && row_ids.contains_row(entry.definition.id.get_first_row_id() as u64)
        });
        let calls = containers.map(|entry| {
            let id = entry.definition.id;
            self.digest_container(snapshot, id, &row_ids, &target).map_ok(move |digests| (id, digests))
        });
        let mut responses = stream::iter(Vec::from_iter(calls)).buffer_unordered(CONCURRENT_REQUEST_COUNT);
        let mut expected = vec![RowDigest::default(); index.partitions.len()];
        let mut secondary_expected = expected.clone();
        while let Some((container, digests)) = responses.try_next().await? {
            if secondary_row_ids.contains_row(container.get_first_row_id() as u64) {
                secondary_expected.iter_mut().zip(&digests).for_each(|(total, digest)| *total += *digest);
            }
            expected.iter_mut().zip(digests).for_each(|(total, digest)| *total += digest);
        }

        let mut calls = Vec::new();
        for (position, partition) in index.partitions.iter().enumerate() {
            for &node in &partition.nodes {
                let table = snapshot.id;
                let lineage = snapshot.lineage;
                let (row_ids, expected) = match node == partition.get_primary_node() {
                    true => (row_ids.clone(), expected[position]),
                    false => (secondary_row_ids.clone(), secondary_expected[position]),
                };
                let request = DigestPartitionCopy {
                    table,
                    lineage,
                    partition: partition.id,
                    row_ids,
                    purged_rows: snapshot.get_purged_view(),
                    expected,
                };
                calls.push(self.verify_copy(node, request));
            }
        }
        Ok(stream::iter(calls).buffered(CONCURRENT_REQUEST_COUNT).collect().await)
    }

    /// Reads the container's latest version, since the verification can outlast that of `snapshot`.
    async fn digest_container(
        &self,
        snapshot: &TableSnapshot,
        container: ContainerId,
        row_ids: &RowIdSet,
        target: &ExtractionTarget,
    ) -> Result<Vec<RowDigest>> {
        let latest = self.refresh_table_snapshot(snapshot.id).await?;
        let entry = latest.get_container(container).filter(|_| latest.shares_history_with(snapshot));
        let entry = entry.ok_or_else(|| {
            Error::version_expired(format!(
                "container {container} was removed during the verification; retry"
            ))
        })?;
        let request = DigestContainerCells {
            table: snapshot.id,
            manifest: ManifestReference::for_published_version(entry),
            row_ids: row_ids.clone(),
            target: target.clone(),
            purged_rows: snapshot.get_purged_view(),
        };
        let call = self.get_pool().call_any_node(&entry.replicas, FailoverPolicy::default(), &request);
        Ok(self.run_until_deadline(call).await?.0.0)
    }

    async fn verify_copy(&self, node: NodeId, request: DigestPartitionCopy) -> CopyVerification {
        self.get_pool().discover_nodes(&[node]).await;
        let send_request = async {
            match self.get_pool().call(node, &request).await {
                // A change of the route to a working node also ends its calls.
                Err(CallError::ConnectionLost(_)) => self.get_pool().call(node, &request).await,
                result => result,
            }
        };
        let response = self.run_until_deadline(send_request.err_into()).await;
        let result = response.and_then(|digest| match digest {
            Some(digest) if digest != request.expected => Err(Error::corruption(format!(
                "its {} rows differ from the {} rows of its cell in the containers; it is being built again",
                digest.row_count, request.expected.row_count
            ))),
            digest => Ok(digest.map(|digest| digest.row_count)),
        });
        CopyVerification { partition: request.partition, node, result }
    }
}
