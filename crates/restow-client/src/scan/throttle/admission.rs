//! Where a query and its scans enter the admission queue.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use restow_types::{Error, Result};

use super::{PlanningPermit, ScanSlot, SlotState, Throttle};
use crate::Client;

/// These statements do not wait behind queries. Only their scans do.
const WRITE_KEYWORDS: [&str; 4] = ["INSERT", "CREATE", "ALTER", "DROP"];

/// What the scans of one query know of its admission.
#[derive(Clone)]
pub(crate) struct Admission {
    start_time: Instant,
    /// Behind a backlog, a query waits for its first slot before it is parsed, so that a rejection wastes nothing.
    early_slot: Option<Arc<Mutex<Option<ScanSlot>>>>,
}

impl Client {
    fn get_throttle(&self) -> &Arc<Throttle> {
        self.member.as_ref().map_or(&self.shared.scan_resources.throttle, |member| &member.throttle)
    }

    /// Returns the clone that runs one statement. During an overload it rejects a query before it is parsed.
    pub(crate) async fn admit_statement(
        &self,
        statement: &str,
    ) -> Result<(Self, Option<PlanningPermit<'_>>)> {
        let first_word = statement.split_ascii_whitespace().next().unwrap_or_default();
        if WRITE_KEYWORDS.iter().any(|keyword| first_word.eq_ignore_ascii_case(keyword)) {
            return Ok((self.clone(), None));
        }
        let start_time = Instant::now();
        let permit = self.get_throttle().admit_query(start_time)?;
        let early_slot = match permit {
            Some(_) => None,
            None => Some(Arc::new(Mutex::new(Some(self.acquire_scan_slot().await?)))),
        };
        let mut client = self.clone();
        client.admission = Some(Admission { start_time, early_slot });
        Ok((client, permit))
    }

    /// Waits for a slot, at most until the call deadline.
    pub(crate) async fn acquire_scan_slot(&self) -> Result<ScanSlot> {
        if let Some(slot) = self.admission.as_ref().and_then(|it| it.early_slot.as_ref()?.lock().take()) {
            return Ok(slot);
        }
        let throttle = self.get_throttle();
        let now = Instant::now();
        let start_time = self.admission.as_ref().map_or(now, |admission| admission.start_time);
        let mut slot = throttle.request_slot(start_time, self.get_deadline(), now);
        if matches!(slot.state, SlotState::Waiting(..)) {
            let wait =
                Box::pin(tokio::time::timeout_at(self.get_call_deadline().into(), slot.wait_until_held()));
            wait.await.map_err(|_| Error::overloaded("timed out behind this client's earlier queries"))??;
        }
        Ok(slot)
    }
}
