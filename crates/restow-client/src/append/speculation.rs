//! Uploads an append while the table's version is read, since that read almost always confirms the cached one.

use arrow::array::RecordBatch;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use restow_types::Result;
use tokio::sync::SetOnce;

use super::AppendOptions;
use crate::{Client, StatementCommit, TableSnapshot, Upload};

/// The input is kept until the read returns, and is not encoded past this size meanwhile.
const MAX_UNCONFIRMED_BYTES: usize = 2 << 20;

impl Client {
    /// Uploads `batches` under a version of `table` that is current at some time during this call.
    pub(super) async fn upload_to_current_version(
        &self,
        table: &str,
        batches: BoxStream<'_, Result<RecordBatch>>,
        commit: &StatementCommit,
    ) -> Result<Upload> {
        let handle = self.shared.tables_by_name.read().get(&table.to_ascii_lowercase()).cloned();
        handle.iter().for_each(|(handle, _)| handle.bypass_relays_once());
        let Some(cached) = handle.and_then(|(handle, _)| handle.get_cached_snapshot()) else {
            return self.upload_rows(table, &self.get_table_snapshot(table).await?, batches, commit).await;
        };
        let mut batches = batches.fuse();
        let is_confirmed = SetOnce::new();
        // The items read so far, and their size.
        let consumed = Mutex::new((Vec::new(), 0));
        let record_batch = async |batch: Result<RecordBatch>| {
            if !is_confirmed.initialized() {
                let is_full = {
                    let (items, byte_count) = &mut *consumed.lock();
                    items.push(batch.clone());
                    *byte_count +=
                        size_of_val(&batch) + batch.as_ref().map_or(0, RecordBatch::get_array_memory_size);
                    *byte_count > MAX_UNCONFIRMED_BYTES
                };
                if is_full {
                    is_confirmed.wait().await;
                }
            }
            batch
        };
        let confirm = async {
            let current = self.get_table_snapshot(table).await;
            if !current.as_ref().is_ok_and(|current| is_same_target(&cached, current, commit.get_options())) {
                return Err(current);
            }
            let _ = is_confirmed.set(());
            consumed.lock().0.clear();
            Ok(())
        };
        let upload = self.upload_rows(table, &cached, batches.by_ref().then(&record_batch).boxed(), commit);
        match futures::future::try_join(confirm, upload.map(Ok)).await {
            Ok(((), upload)) => upload,
            Err(current) => {
                let replayed = stream::iter(consumed.into_inner().0).chain(batches).boxed();
                self.upload_rows(table, &current?, replayed, commit).await
            }
        }
    }
}

/// Returns whether the append would write the same blocks to the same nodes under both snapshots.
fn is_same_target(cached: &TableSnapshot, current: &TableSnapshot, options: &AppendOptions) -> bool {
    let [cached_route, current_route] = [cached, current].map(|snapshot| {
        snapshot.route_append(options.get_routing_key()).map(|entry| (entry.definition.id, &entry.replicas))
    });
    (cached.id, cached.lineage, cached.name_version, &cached.schema, &cached.layout, cached_route)
        == (
            current.id,
            current.lineage,
            current.name_version,
            &current.schema,
            &current.layout,
            current_route,
        )
}
