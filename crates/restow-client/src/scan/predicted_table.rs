//! A table opened at its cached version, which is confirmed while its scan runs. A query is then one round trip.
//!
//! No row and no error of the scan is returned before the confirmation (promise P3). See journal/version-reads.md.

use std::any::Any;
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures::future::{maybe_done, try_join};
use futures::{FutureExt, StreamExt, TryStreamExt, poll, stream};
use parking_lot::Mutex;
use restow_protocol::TableHandle;
use restow_sandbox::Program;
use restow_scan::ScanPlan;
use restow_sql::{BatchStream, RunningScan, TableReader};
use restow_types::{ContainerId, Error, NodeId, Result, TableSchema, TableVersion, VoterLog};
use tokio::sync::oneshot;

use super::{PreparedScan, ScanStream, TableView};
use crate::Client;
use crate::catalog::NameValidator;
use crate::global_index::IndexUse;

/// After this long the query starts again with an ordinary version read, which has its own deadline.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);

/// Holds the node of a scan's first request, whose response also serves as one of the version read.
#[derive(Debug, Default)]
pub(super) struct WitnessSlot(Mutex<WitnessState>);

#[derive(Debug, Default)]
enum WitnessState {
    #[default]
    Open,
    Claimed(NodeId, oneshot::Receiver<VoterLog>),
    Closed,
}

impl WitnessSlot {
    /// Returns where to send the log that `node` reports, unless the slot is claimed or closed.
    pub fn claim_for_node(&self, node: NodeId) -> Option<oneshot::Sender<VoterLog>> {
        let mut state = self.0.lock();
        matches!(*state, WitnessState::Open).then(|| {
            let (sender, receiver) = oneshot::channel();
            *state = WitnessState::Claimed(node, receiver);
            sender
        })
    }

    /// Closes the slot.
    fn take_witness(&self) -> Option<(NodeId, impl Future<Output = Option<VoterLog>> + use<>)> {
        match std::mem::replace(&mut *self.0.lock(), WitnessState::Closed) {
            WitnessState::Claimed(node, receiver) => Some((node, receiver.map(Result::ok))),
            _ => None,
        }
    }
}

pub(crate) struct PredictedTable(Arc<Prediction>);

struct Prediction {
    client: Client,
    handle: Arc<TableHandle>,
    view: TableView,
    confirmed_version: OnceLock<TableVersion>,
}

impl PredictedTable {
    /// Returns `None` unless the cached version of the table is likely to be current.
    pub fn open(client: &Client, name: &str) -> Option<Self> {
        let (handle, validator) = client.find_cached_table(name)?;
        let snapshot = handle
            .predict_snapshot()
            .filter(|it| NameValidator::from(&**it) == validator && !it.options.is_restoring)?;
        let mut view = TableView::from(snapshot);
        view.witness_slot = Some(Arc::default());
        Some(Self(Arc::new(Prediction {
            client: client.clone(),
            handle,
            view,
            confirmed_version: OnceLock::new(),
        })))
    }
}

impl Prediction {
    async fn confirm_version(&self) -> Result<()> {
        if self.confirmed_version.get().is_some() {
            return Ok(());
        }
        let snapshot = self.view.get_snapshot();
        let deadline = Instant::now() + CONFIRMATION_TIMEOUT;
        let witness = self.view.witness_slot.as_ref().and_then(|slot| slot.take_witness());
        if !self.handle.confirm_snapshot(snapshot, witness, deadline).await? {
            return Err(Error::unavailable(format!("table version {} is outdated", snapshot.version)));
        }
        self.confirmed_version.get_or_init(|| snapshot.version);
        Ok(())
    }

    async fn confirm_scan(self: Arc<Self>, mut batches: ScanStream) -> Result<BatchStream> {
        let first_batch = {
            let mut first_batch = pin!(maybe_done(batches.next()));
            // This sends the scan's requests, the first of which claims the witness slot.
            _ = poll!(first_batch.as_mut());
            try_join(self.confirm_version(), first_batch.as_mut().map(Ok)).await?;
            first_batch.take_output().flatten().transpose()?
        };
        Ok(match first_batch {
            Some(batch) => stream::iter([Ok(batch)]).chain(batches).boxed(),
            None => stream::empty().boxed(),
        })
    }
}

impl TableReader for PredictedTable {
    fn get_version(&self) -> Option<TableVersion> {
        self.0.confirmed_version.get().copied()
    }

    fn get_schema(&self) -> &TableSchema {
        self.0.view.get_schema()
    }

    fn iter_row_counts(&self) -> Box<dyn Iterator<Item = (ContainerId, u64)> + '_> {
        Box::new(self.0.view.iter_row_counts())
    }

    fn share_view(&self) -> Option<Arc<dyn Any + Send + Sync>> {
        self.get_version().map(|_| Arc::new(self.0.view.clone()) as _)
    }

    fn start_scan(
        &self,
        plan: ScanPlan,
        programs: Vec<Arc<Program>>,
        no_pushdown: bool,
    ) -> Result<RunningScan> {
        let Prediction { client, view, .. } = &*self.0;
        let scan =
            client.start_scan(view, PreparedScan::new(&plan, programs)?, no_pushdown, IndexUse::None)?;
        let summary = scan.share_statistics();
        let batches = stream::once(self.0.clone().confirm_scan(scan)).try_flatten();
        Ok(RunningScan { summary, batches: batches.boxed() })
    }
}
