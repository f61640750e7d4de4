//! The table log's part in a rename, which orders it with the table's appends.
//!
//! An append that checks its id after the new name version has committed learns of the rename, unless a stale replica
//! answers. Each open container publishes or ends the others, and makes the next check linearizable, before the directory moves the name.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use restow_protocol::HandlerError;
use restow_protocol::messages::container::FenceAppends;
use restow_protocol::messages::table::{CheckOpenContainer, InvalidateName};
use restow_state::table::{ContainerEntry, TableCommand, TableState};
use restow_types::{ContainerKey, ErrorKind, GroupId};

use super::TableLogService;

/// After this long, a container that cannot commit is sealed early, which also ends its appends.
const FENCE_TIMEOUT: Duration = Duration::from_secs(1);

impl TableLogService {
    pub(super) async fn invalidate_name(
        self: Arc<Self>,
        InvalidateName { table, base_version }: InvalidateName,
    ) -> Result<(), HandlerError> {
        self.propose_if_current(table, base_version, TableCommand::InvalidateName).await?;
        let list_open_entries = |state: &TableState| {
            let entries = state.get_snapshot().containers.iter();
            Vec::from_iter(entries.filter(|it| !it.publication.is_sealed && !it.needs_placement()).cloned())
        };
        let fence_container = async |entry: Arc<ContainerEntry>| {
            let container = entry.definition.id;
            let key = ContainerKey { table, container };
            let request = FenceAppends { key };
            let call_leader = |timeout| {
                let group = GroupId::Container(key);
                self.node.pool.call_leader(group, &entry.replicas, &request, Instant::now() + timeout)
            };
            if call_leader(FENCE_TIMEOUT).await.is_err()
                && !self.clone().check_open_container(CheckOpenContainer { table, container }).await?
            {
                let result = call_leader(crate::node::CALL_TIMEOUT).await;
                result.map_err(|error| error.with_kind(ErrorKind::Unavailable))?;
            }
            Ok(())
        };
        let entries = self.read_version(table, list_open_entries).await?.unwrap_or_default();
        try_join_all(entries.into_iter().map(fence_container)).await.map(drop)
    }
}
