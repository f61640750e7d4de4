//! Decides whether the nodes encode the rows that `INSERT` or `CREATE TABLE ... AS` stores.

use std::sync::Arc;

use datafusion::physical_plan::ExecutionPlan;
use futures::{StreamExt, TryFutureExt, stream};
use restow_types::Result;

use super::{DistributablePlan, LARGE_SCAN_ROWS, LargeScanSignal};
use crate::general::session::create_task_context;
use crate::general::{convert_execution_error, create_root, execute_in_context};
use crate::sort::collect_within;
use crate::{StoredRows, stack};

/// A smaller result is about one block, which the client encodes sooner than a query starts again.
const MAX_SMALL_RESULT_BYTES: usize = 16 << 20;

impl DistributablePlan {
    /// `root` is the client's plan for the whole query. The batches have its columns.
    pub async fn start_storing(self: Arc<Self>, root: Arc<dyn ExecutionPlan>) -> Result<StoredRows> {
        let Ok(Some((split, statement))) = self.create_stages(true) else {
            return Ok(self.execute(root).into());
        };
        if !self.is_known_large() {
            let run_count = self.query.count_runs();
            let signal = LargeScanSignal::new();
            let context = create_task_context(self.query.limits.get_memory().clone(), signal.clone());
            tokio::select! {
                () = signal.proof.notified() => {}
                result = collect_within(execute_in_context(&root, context)?, LARGE_SCAN_ROWS, MAX_SMALL_RESULT_BYTES) => {
                    if let Some(batches) = result? {
                        return Ok(stream::iter(batches).map(Ok).boxed().into());
                    }
                }
            }
            self.query.discard_scanned_rows(run_count);
        }
        let job = self.create_job(&split.stages, split.stages.len() - 1, &statement);
        let start_in_client = async move {
            let create_root =
                Box::pin(create_root(self.plan.clone(), &self.query).map_err(convert_execution_error));
            let root = stack::poll_statement(self.query.get_statement(), &self.query, create_root).await?;
            Ok(self.execute(root))
        };
        Ok(StoredRows { batches: start_in_client.try_flatten_stream().boxed(), job: Some(job) })
    }
}
