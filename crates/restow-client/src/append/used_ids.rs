//! Finds the append ids that have already committed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use restow_protocol::messages::container::{FindAppend, FindCommitIds};
use restow_protocol::{Backoff, Request};
use restow_types::container::CommitId;
use restow_types::{ContainerKey, Error, ErrorKind, GroupId, NodeId, Result};

use super::AppendOptions;
use crate::{Client, Receipt, TableSnapshot};

const SUCCESSOR_BACKOFF: Backoff = Backoff::new(Duration::from_millis(10), Duration::from_millis(500));

impl Client {
    /// Returns whether each of `appends` has committed within the 24 hours in which a retry is recognized.
    pub async fn find_used_append_ids(
        &self,
        table: &TableSnapshot,
        appends: &[AppendOptions],
    ) -> Result<Vec<bool>> {
        self.retry_after_seals(table, |table| async move { self.read_open_containers(&table, appends).await })
            .await
    }

    /// Returns the receipt of the append with the id of `options`. It fails if that has another `statement_digest`.
    pub(crate) async fn find_append(
        &self,
        table: &TableSnapshot,
        options: &AppendOptions,
        statement_digest: Option<u128>,
    ) -> Result<Option<Receipt>> {
        let id = CommitId::for_append(options.get_routing_key(), &options.id);
        let read = |table: TableSnapshot| async move {
            let entry = table.route_append(options.get_routing_key());
            let Some(entry) = entry.filter(|entry| !entry.replicas.is_empty()) else { return Ok(None) };
            let key = table.get_container_key(entry.definition.id);
            self.call_open_container(key, &entry.replicas, &FindAppend { key, id, statement_digest }).await
        };
        Ok(self.retry_after_seals(table, read).await?.map(|published| Receipt::new(published, 0)))
    }

    /// Returns the table that has `name`, and its result of [`Self::find_append`].
    pub(crate) async fn find_named_append(
        &self,
        name: &str,
        options: &AppendOptions,
        statement_digest: Option<u128>,
    ) -> Result<Option<(Arc<TableSnapshot>, Option<Receipt>)>> {
        let mut holder = self.find_table_snapshot(name).await?;
        while let Some(table) = holder {
            let error = match self.find_append(&table, options, statement_digest).await {
                Err(error) if error.kind == ErrorKind::InvalidInput => error,
                result => return Ok(Some((table, result?))),
            };
            // Another statement may have dropped or replaced the table.
            holder = self.find_table_snapshot(name).await?;
            if holder.as_ref().is_some_and(|holder| holder.id == table.id) {
                return Err(error);
            }
        }
        Ok(None)
    }

    /// Repeats `read` with newer snapshots while it returns `None`.
    async fn retry_after_seals<T, F: Future<Output = Result<Option<T>>>>(
        &self,
        table: &TableSnapshot,
        read: impl Fn(TableSnapshot) -> F,
    ) -> Result<T> {
        let deadline = self.get_call_deadline();
        let mut backoff = SUCCESSOR_BACKOFF;
        let mut result = read(table.clone()).await?;
        while result.is_none() && Instant::now() < deadline {
            backoff.wait_before_retry().await;
            result = read(Arc::unwrap_or_clone(self.refresh_append_view(table.id).await?)).await?;
        }
        result.ok_or_else(|| Error::unavailable("the successor of a sealed container is not open yet; retry"))
    }

    /// Returns `None` if the container is sealed.
    async fn call_open_container<T, R: Request<Response = Option<T>>>(
        &self,
        key: ContainerKey,
        replicas: &[NodeId],
        request: &R,
    ) -> Result<Option<T>> {
        let deadline = self.get_call_deadline();
        let result: Result<_> = tokio::select! {
            result = self.get_pool().call_leader(GroupId::Container(key), replicas, request, deadline) => {
                result.map(|(response, _)| response)
            }
            () = self.wait_for_seal(key) => Ok(None),
        };
        match result {
            // The container was sealed, has expired and has been deleted.
            Err(error) if error.kind == ErrorKind::VersionExpired => Ok(None),
            result => result,
        }
    }

    /// Returns `None` if a container that `table` routes to is unplaced or sealed.
    async fn read_open_containers(
        &self,
        table: &TableSnapshot,
        appends: &[AppendOptions],
    ) -> Result<Option<Vec<bool>>> {
        let mut groups = BTreeMap::new();
        for (index, append) in appends.iter().enumerate() {
            let entry = table.route_append(append.get_routing_key());
            let Some(entry) = entry.filter(|entry| !entry.replicas.is_empty()) else { return Ok(None) };
            let key = table.get_container_key(entry.definition.id);
            let (request, indexes, _) = groups.entry(key).or_insert((
                FindCommitIds { key, ids: Vec::new() },
                Vec::new(),
                &entry.replicas,
            ));
            request.ids.push(CommitId::for_append(append.get_routing_key(), &append.id));
            indexes.push(index);
        }
        let calls = groups
            .values()
            .map(|(request, _, replicas)| self.call_open_container(request.key, replicas, request));
        let mut is_used = vec![false; appends.len()];
        for (response, (_, indexes, _)) in try_join_all(calls).await?.into_iter().zip(groups.values()) {
            let Some(flags) = response else { return Ok(None) };
            indexes.iter().zip(flags).for_each(|(index, flag)| is_used[*index] = flag);
        }
        Ok(Some(is_used))
    }
}
