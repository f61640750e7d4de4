//! The table log as the witness of a container's Raft group (invariant I11).

use std::sync::Arc;

use async_trait::async_trait;
use restow_consensus::Witness;
use restow_protocol::TableHandle;
use restow_protocol::messages::table::UpdateWitness;
use restow_state::table::WitnessUpdate;
use restow_types::{ContainerKey, LogPosition, Result, WitnessRecord};

use super::leadership::get_call_deadline;

pub(super) struct TableLogWitness {
    pub table: Arc<TableHandle>,
    pub key: ContainerKey,
}

impl TableLogWitness {
    async fn update_record(&self, update: WitnessUpdate) -> Result<WitnessRecord> {
        let request = UpdateWitness { table: self.key.table, container: self.key.container, update };
        self.table.call_leader(&request, get_call_deadline()).await
    }
}

#[async_trait]
impl Witness for TableLogWitness {
    /// A repeated request starts one more epoch, which costs one more election.
    async fn fence_terms(&self) -> Result<WitnessRecord> {
        let record = self.update_record(WitnessUpdate::FenceTerms).await?;
        tracing::info!("{}: recovering through the table log, up to {}", self.key, record.published);
        Ok(record)
    }

    async fn publish_position(&self, position: LogPosition) -> Result<WitnessRecord> {
        self.update_record(WitnessUpdate::PublishPosition(position)).await
    }
}
