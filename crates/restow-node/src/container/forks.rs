//! Finds where the history of a forced recovery's survivor leaves the published one.
//!
//! A survivor can have commits that were never published, and whose version numbers the other replicas have used again.
//! The table log has no earlier manifest hashes, but it has the receipt of each published append.

use std::collections::BTreeMap;
use std::sync::Arc;

use restow_protocol::messages::recovery::{FindForkBase, FindRecordedAppends};
use restow_state::container::{AppendRecord, ContainerState};
use restow_state::table::{ContainerFork, ContainerPosition};
use restow_types::{ContainerKey, ContainerVersion, Result};

use super::leadership::get_call_deadline;
use super::{ContainerReplica, ContainerService};

/// Returns a version that has been published, and all the appends after it in order.
fn list_recent_appends(state: &ContainerState) -> (ContainerVersion, Vec<AppendRecord>) {
    let mut versions = (state.get_first_recent_version().0..=state.get_version().0).map(ContainerVersion);
    let version = versions.find(|version| state.is_id_check_current(*version)).unwrap_or(state.get_version());
    let mut appends = state.list_unpublished_appends(version);
    appends.sort_by_key(|append| append.receipt.version);
    (version, appends)
}

impl ContainerReplica {
    /// Returns `None` if the applied state descends from the published one.
    pub async fn find_fork(&self) -> Result<Option<ContainerFork>> {
        let ContainerKey { table, container } = self.key;
        let handle = self.shared.node.get_table(table)?;
        let entry = handle.read_container_entry(container, get_call_deadline()).await?;
        let state = self.storage.state.read().clone();
        if state.descends_from(entry.publication.version, entry.publication.manifest_hash) {
            return Ok(None);
        }
        let (min_version, mut appends) = list_recent_appends(&state);
        let request = FindRecordedAppends { table, ids: appends.iter().map(|append| append.id).collect() };
        let recorded = handle.call_leader(&request, get_call_deadline()).await?;
        let receipts = BTreeMap::from_iter(recorded.iter().map(|append| (append.id, append.receipt)));
        let shared_count = appends.iter().take_while(|it| receipts.get(&it.id) == Some(&it.receipt)).count();
        let version = appends.drain(..shared_count).next_back().map_or(min_version, |it| it.receipt.version);
        let base = ContainerPosition { version, row_count: state.get_manifest(version)?.row_count };
        // An append that was retried in a later container was never acknowledged here, nor was any after it.
        // A consumer may have appended the same offsets there under another id.
        let source_appends = state.get_publication_after(version).source_appends;
        let is_retried = |it: &AppendRecord| {
            receipts.get(&it.id).is_some_and(|it| it.container != container)
                || source_appends.iter().any(|append| append.version == it.receipt.version)
        };
        let publication = match appends.iter().position(is_retried) {
            Some(index) => {
                state.describe_early_seal(ContainerVersion(appends[index].receipt.version.0 - 1))?
            }
            None => state.get_publication(),
        };
        appends.retain(|append| append.receipt.version <= publication.version);
        Ok(Some(ContainerFork { base, publication, appends }))
    }
}

pub(super) async fn handle_find_fork_base(
    service: Arc<ContainerService>,
    FindForkBase { key }: FindForkBase,
) -> Result<Option<ContainerPosition>> {
    Ok(service.get_replica(key)?.find_fork().await?.map(|fork| fork.base))
}
