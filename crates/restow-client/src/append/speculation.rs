//! Uploads an append while the table's version is read, since that read almost always confirms the cached one.

use std::time::Duration;

use arrow::array::RecordBatch;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use restow_protocol::messages::streams::AppendRoute;
use restow_types::Result;
use tokio::sync::SetOnce;
use tokio::time::timeout;

use super::{AppendOptions, CommitTime};
use crate::catalog::NameValidator;
use crate::{Client, StatementCommit, TableSnapshot, Upload};

/// The input is kept until the read returns, and is not encoded past this size meanwhile.
const MAX_UNCONFIRMED_BYTES: usize = 2 << 20;
/// Of an input below that size.
const MAX_ENCODING_TIME: Duration = Duration::from_millis(30);

impl Client {
    /// Uploads `batches` under a version of `table` that is current at some time during this call.
    pub(super) async fn upload_to_current_version(
        &self,
        table: &str,
        batches: BoxStream<'_, Result<RecordBatch>>,
        commit: &StatementCommit,
    ) -> Result<Upload> {
        let handle = self.shared.tables_by_name.read().get(&table.to_ascii_lowercase()).cloned();
        let read_snapshot = async || {
            handle.iter().for_each(|(handle, _)| handle.bypass_relays_once());
            self.get_table_snapshot(table).await
        };
        let Some((cached, validator)) =
            handle.as_ref().and_then(|it| Some((it.0.get_cached_snapshot()?, it.1)))
        else {
            let snapshot = read_snapshot().await?;
            return self.upload_rows(table, &snapshot, batches, commit, CommitTime::Immediate).await;
        };
        let mut batches = batches.fuse();
        let is_confirmed = SetOnce::new();
        // Such an upload chooses its container when it commits.
        let is_unopened = SetOnce::new();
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
        // Returns a route that confirms the cached version as far as the append depends on it.
        let confirm_by_route = async {
            let routing_key = commit.get_options().get_routing_key();
            let has_several_streams = cached.iter_open_containers().nth(1).is_some();
            let is_usable = has_several_streams && NameValidator::from(&*cached) == validator;
            let cached_route = is_usable.then(|| AppendRoute::find(&cached, routing_key))??;
            let route = self.read_append_route(cached.id, routing_key).await?;
            let is_valid = route.has_same_definition(&cached_route)
                && (route == cached_route || timeout(MAX_ENCODING_TIME, is_unopened.wait()).await.is_ok());
            is_valid.then_some(route)
        };
        let confirm = async {
            let route = confirm_by_route.await;
            if route.is_none() {
                let current = read_snapshot().await;
                let is_valid = |current: &TableSnapshot| {
                    have_same_blocks(&cached, current)
                        && (is_unopened.initialized()
                            || have_same_route(&cached, current, commit.get_options()))
                };
                if !current.as_deref().is_ok_and(is_valid) {
                    return Err(current);
                }
            }
            let _ = is_confirmed.set(());
            consumed.lock().0.clear();
            Ok(route)
        };
        let input = batches.by_ref().then(&record_batch).boxed();
        let upload =
            self.upload_rows(table, &cached, input, commit, CommitTime::Immediate).inspect(|upload| {
                if upload.as_ref().is_ok_and(|upload| !upload.has_opened()) {
                    let _ = is_unopened.set(());
                }
            });
        match futures::future::try_join(confirm, upload.map(Ok)).await {
            Ok((route, upload)) => upload.map(|upload| upload.with_route(route)),
            Err(current) => {
                let replayed = stream::iter(consumed.into_inner().0).chain(batches).boxed();
                self.upload_rows(table, &current?, replayed, commit, CommitTime::Immediate).await
            }
        }
    }
}

/// Returns whether an append would encode the same blocks for the same table under both snapshots.
fn have_same_blocks(cached: &TableSnapshot, current: &TableSnapshot) -> bool {
    (cached.id, cached.lineage, cached.name_version, &cached.schema, &cached.layout)
        == (current.id, current.lineage, current.name_version, &current.schema, &current.layout)
}

fn have_same_route(cached: &TableSnapshot, current: &TableSnapshot, options: &AppendOptions) -> bool {
    let [cached_route, current_route] = [cached, current].map(|snapshot| {
        snapshot.route_append(options.get_routing_key()).map(|entry| (entry.definition.id, &entry.replicas))
    });
    cached_route == current_route
}
