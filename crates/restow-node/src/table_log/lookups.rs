//! The reads of a table's log that can need its segments: of earlier versions, and of appends.

use std::sync::Arc;

use restow_protocol::messages::streams::{ReadSourceOffsets, SourceOffsets};
use restow_protocol::messages::table::{
    FindAppends, FindAppendsResponse, FindTableVersion, FoundAppends, FoundTableVersion, ImportAppends,
    ListPublications, ReadSchemas, ReadTableCut,
};
use restow_protocol::{Authenticated, HandlerError};
use restow_state::table::{
    PageLoader, PublishedVersion, TableCommand, TableCut, TableHistory, TableSnapshot, TableState,
    create_dropped_table_error,
};
use restow_types::{Error, ErrorKind, Result, TableId, TableSchema};

use super::TableLogService;
use crate::container::run_blocking;

const MAX_LISTED_PUBLICATIONS: usize = 100_000;
/// An append was converted under the schema of its commit, unless that changed during its upload.
const MAX_LISTED_SCHEMAS: usize = 8;

impl TableLogService {
    /// Passes `read` a linearizable copy of the history, on a thread that may wait for the disk.
    async fn read_history<T: Send + 'static>(
        &self,
        table: TableId,
        read: impl FnOnce(&TableHistory, &TableSnapshot, PageLoader) -> Result<T> + Send + 'static,
    ) -> Result<Option<T>, HandlerError> {
        let copy_history = |state: &TableState| (state.get_history().clone(), state.get_snapshot().clone());
        let Some((history, snapshot)) = self.read_unless_dropped(table, copy_history).await? else {
            return Ok(None);
        };
        let store = self.get_replica(table)?.store.clone();
        let read = move || read(&history, &snapshot, &|segment| store.read_history_page(segment));
        Ok(Some(run_blocking(read).await?))
    }

    pub(super) async fn read_table_cut(
        self: Arc<Self>,
        ReadTableCut { table, version }: ReadTableCut,
    ) -> Result<Option<TableCut>, HandlerError> {
        self.read_history(table, move |history, snapshot, load| history.get_cut(snapshot, version, load))
            .await
    }

    pub(super) async fn read_schemas(
        self: Arc<Self>,
        ReadSchemas { table, version }: ReadSchemas,
    ) -> Result<Option<Vec<Arc<TableSchema>>>, HandlerError> {
        let list_schemas = |state: &TableState| {
            state.get_history().iter_schemas(version).take(MAX_LISTED_SCHEMAS).cloned().collect()
        };
        self.read_unless_dropped(table, list_schemas).await
    }

    pub(super) async fn find_table_version(
        self: Arc<Self>,
        FindTableVersion { table, container, version }: FindTableVersion,
    ) -> Result<Option<FoundTableVersion>, HandlerError> {
        let replica = match self.get_replica(table) {
            Err(_) if self.is_dropped(table) => return Err(create_dropped_table_error(table).into()),
            result => result?,
        };
        let copy_history = |state: &TableState| {
            let entry = state.get_container(container).ok();
            let latest = entry.map(|it| (it.publication.version, it.publication.manifest_hash));
            (state.get_history().clone(), state.get_snapshot().version, latest)
        };
        let (history, current_version, latest) = replica.log.read_linearizable(copy_history).await?;
        if latest.is_some_and(|(latest_version, _)| latest_version < version) {
            return Ok(None);
        }
        let store = replica.store.clone();
        let find_version = move || {
            history.find_table_version(container, version, &|segment| store.read_history_page(segment))
        };
        // A publication that is no longer in the history is in every version that can be read.
        let table_version = run_blocking(find_version).await?.unwrap_or(current_version);
        Ok(Some(FoundTableVersion { table_version, latest }))
    }

    pub(super) async fn list_publications(
        self: Arc<Self>,
        request: ListPublications,
    ) -> Result<Option<Vec<PublishedVersion>>, HandlerError> {
        let limit = request.limit.min(MAX_LISTED_PUBLICATIONS);
        self.read_history(request.table, move |history, _, load| history.list_publications(limit, load)).await
    }

    /// The response says how far this state has followed the container.
    pub(super) async fn find_appends(
        self: Arc<Self>,
        request: FindAppends,
    ) -> Result<Option<FindAppendsResponse>, HandlerError> {
        // A follower or a deposed leader could still have an id that a rewind has withdrawn.
        if request.min_version.is_some()
            && let Ok(Some(FindAppendsResponse::Checked(found))) = self.read_appends(&request).await
            && found.appends.is_empty()
        {
            return Ok(Some(FindAppendsResponse::Checked(found)));
        }
        self.read_appends(&FindAppends { min_version: None, ..request }).await
    }

    async fn read_appends(&self, request: &FindAppends) -> Result<Option<FindAppendsResponse>, HandlerError> {
        let &FindAppends { table, container, ref ids, ref source, min_version } = request;
        let replica = match self.get_replica(table) {
            Err(_) if self.is_dropped(table) => return Ok(None),
            result => result?,
        };
        // A stale replica may lack a rename. The ids of a dropped table still settle an unanswered commit.
        let read_name = |state: &TableState| {
            let TableSnapshot { lineage, version, name_version, .. } = *state.get_snapshot();
            ((lineage, version), name_version, state.is_dropped())
        };
        let is_known_dropped = self.is_dropped(table);
        let applied @ ((lineage, version), name_version, _) = replica.log.read_applied(read_name);
        let is_recent =
            min_version.is_some_and(|it| it.0 == lineage && (name_version..=version).contains(&it.1));
        let (table_version, name_version, is_dropped) =
            if is_recent { applied } else { replica.log.read_linearizable(read_name).await? };
        if !is_dropped {
            // The directory discards a staged table without its log.
            if is_known_dropped {
                return Ok(None);
            }
            let voters = replica.log.get_group().get_status().membership.voters;
            self.log_space.check_voters(&self.node, &voters).await?;
        }
        loop {
            let read_recent_ids = |state: &TableState| {
                let known_ids = state.get_append_ids();
                known_ids.check_capacity()?;
                state.check_readable()?;
                state.check_opened(container)?;
                let entry =
                    state.get_container(container).map_err(|it| it.with_kind(ErrorKind::Unavailable))?;
                let mut sources = [container].into_iter().chain(entry.definition.predecessor);
                let importer =
                    sources.find(|id| known_ids.needs_import(*id)).map(|id| state.get_container(id).cloned());
                let recent: Vec<_> = ids.iter().filter_map(|id| known_ids.find_recent_append(*id)).collect();
                let runs: Vec<_> = known_ids.iter_segments().collect();
                let source_end = source.as_ref().map_or(Ok(None), |it| state.check_source(container, it));
                Ok::<_, Error>((importer.transpose()?, entry.publication.version, source_end?, recent, runs))
            };
            let (importer, published_version, source_end, mut appends, runs) =
                replica.log.read_applied(read_recent_ids)?;
            if let Some(entry) = importer {
                return Ok((!is_dropped).then_some(FindAppendsResponse::AwaitsImport(entry)));
            }
            if !runs.is_empty() {
                let store = replica.store.clone();
                let read_runs = runs.clone();
                let ids = ids.clone();
                let was_replaced = |state: &TableState| runs.iter().any(|run| state.is_segment_garbage(run));
                let disk = self.node.disk.clone();
                let find_appends = move || {
                    let _read = disk.track_read();
                    store.find_appends(&read_runs, &ids)
                };
                match run_blocking(find_appends).await {
                    Ok(stored) => appends.extend(stored),
                    Err(_) if replica.log.read_applied(was_replaced) => continue,
                    Err(error) => return Err(error.into()),
                }
            }
            replica.log.read_applied(|state| appends.retain(|recorded| state.is_append_current(recorded)));
            if is_dropped && appends.is_empty() {
                return Ok(Some(FindAppendsResponse::Dropped));
            }
            let appends = appends.into_iter().map(|recorded| recorded.append).collect();
            let found = FoundAppends { table_version, published_version, name_version, appends, source_end };
            return Ok(Some(FindAppendsResponse::Checked(found)));
        }
    }

    pub(super) async fn read_source_offsets(
        self: Arc<Self>,
        Authenticated { caller, request }: Authenticated<ReadSourceOffsets>,
    ) -> Result<Option<SourceOffsets>, HandlerError> {
        let read_offsets = |state: &TableState| SourceOffsets {
            ends: state.list_source_ends(),
            snapshot: request
                .includes_snapshot
                .then(|| caller.create_table_update(state.get_snapshot(), None)),
        };
        self.read_version(request.table, read_offsets).await
    }

    /// Returns whether the table log needs more of the container's ids.
    pub(super) async fn import_appends(
        self: Arc<Self>,
        ImportAppends { table, container, appends, is_last_page }: ImportAppends,
    ) -> Result<bool, HandlerError> {
        let needs_import = |state: &TableState| {
            let ids = state.get_append_ids();
            if ids.needs_import(container) { ids.check_capacity().map(|()| true) } else { Ok(false) }
        };
        if self.read_unless_dropped(table, needs_import).await?.transpose()? != Some(true) {
            return Ok(false);
        }
        self.propose(table, TableCommand::ImportAppends { container, appends, is_last_page }).await?;
        Ok(!is_last_page)
    }
}
