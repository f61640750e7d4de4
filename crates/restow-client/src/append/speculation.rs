//! Encodes an append while the table's append view is read, since that read almost always confirms the cached definition.

use std::time::Instant;

use arrow::array::RecordBatch;
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use restow_protocol::messages::streams::DefinitionVersions;
use restow_types::Result;
use tokio::sync::SetOnce;

use super::CommitTime;
use crate::{Client, StatementCommit, Upload};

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
        let cached = self.find_cached_table(table).map(|(handle, _)| handle.get_location().id);
        let Some(cached) = cached.and_then(|id| self.shared.append_views.find_cached_view(id)) else {
            let view = self.get_append_view(table, commit).await?;
            return self.upload_rows(table, &view, batches, commit, CommitTime::Immediate).await;
        };
        // The retries of a rejected append must not reach the table log.
        self.shared.backlogs.add_append(cached.id, Instant::now())?;
        let mut batches = batches.fuse();
        let confirmed = SetOnce::new();
        // The items read so far, and their size.
        let consumed = Mutex::new((Vec::new(), 0));
        let record_batch = async |batch: Result<RecordBatch>| {
            if !confirmed.initialized() {
                let is_full = {
                    let (items, byte_count) = &mut *consumed.lock();
                    items.push(batch.clone());
                    *byte_count +=
                        size_of_val(&batch) + batch.as_ref().map_or(0, RecordBatch::get_array_memory_size);
                    *byte_count > MAX_UNCONFIRMED_BYTES
                };
                if is_full {
                    confirmed.wait().await;
                }
            }
            batch
        };
        let confirm = async {
            match self.get_append_view(table, commit).await {
                Ok(view) if view.id == cached.id && DefinitionVersions::from(&*view) == (&*cached).into() => {
                    _ = confirmed.set(view);
                    consumed.lock().0.clear();
                    Ok(())
                }
                current => Err(current),
            }
        };
        let input = batches.by_ref().then(&record_batch).boxed();
        let upload = self.encode_and_upload(table, &cached, &confirmed, input, commit, CommitTime::Immediate);
        match futures::future::try_join(confirm, upload.map(Ok)).await {
            Ok(((), upload)) => upload,
            Err(current) => {
                let replayed = stream::iter(consumed.into_inner().0).chain(batches).boxed();
                self.upload_rows(table, &current?, replayed, commit, CommitTime::Immediate).await
            }
        }
    }
}
