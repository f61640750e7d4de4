//! Creates, changes and drops tables, and reads their versions.

use std::sync::Arc;
use std::time::{Duration, Instant};

use restow_protocol::TableHandle;
use restow_protocol::messages::directory::{
    CountRequests, CreateTable, DropNamedTable, FindTable, ListTables, RenameTable, TableLocation,
};
use restow_protocol::messages::table::{AlterTable, ListPublications, ReadTableCut};
use restow_types::directory::{RequestId, create_duplicate_name_error, create_missing_table_error};
use restow_types::{
    Error, ErrorCode, ErrorKind, Lineage, NodeId, Result, TableId, TableSchema, TableVersion,
};

use crate::append::TableCreation;
use crate::{Client, PublishedVersion, SchemaChange, TableCut, TableOptions, TableSnapshot};

const MIN_PLACEMENT_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_PLACEMENT_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// While the log of a cached name does not answer, a client asks the directory this often whether the name has moved,
/// however many of its queries wait.
const NAME_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// After an incarnation of a table's log, the client keeps its cached name if the directory does not answer this soon.
const INHERITED_NAME_TIMEOUT: Duration = Duration::from_secs(1);

/// A cached name is valid while its table's log shows the values that it had when the directory confirmed the name.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct NameValidator {
    /// Another lineage can be another table, to which a recovered directory has given the same id.
    pub lineage: Lineage,
    pub name_version: TableVersion,
}

impl From<&TableSnapshot> for NameValidator {
    fn from(snapshot: &TableSnapshot) -> Self {
        Self { lineage: snapshot.lineage, name_version: snapshot.name_version }
    }
}

/// How much of a table version to read.
#[derive(Clone, Copy)]
pub(crate) enum SnapshotScope {
    Whole,
    /// See [`Client::find_append_view`].
    AppendView,
}

impl Client {
    /// Creates a table, and waits until its containers are placed. Fails with `InvalidInput` if it exists.
    pub async fn create_table(
        &self,
        name: &str,
        schema: TableSchema,
        options: TableOptions,
    ) -> Result<Arc<TableSnapshot>> {
        if let Some(snapshot) = self.submit_create_table(name, &schema, options).await? {
            return Ok(snapshot);
        }
        self.release_dropped_name(name).await?;
        self.submit_create_table(name, &schema, options)
            .await?
            .ok_or_else(|| create_duplicate_name_error(name))
    }

    /// Returns whether `name` is free. A forced recovery of the directory can lose a drop that the table's log has.
    pub(crate) async fn release_dropped_name(&self, name: &str) -> Result<bool> {
        let Some(handle) = self.look_up_table(name).await? else { return Ok(true) };
        let is_dropped = handle.read_snapshot_unless_dropped(self.get_call_deadline()).await?.is_none();
        if is_dropped {
            self.drop_named_table(name, Some(handle.get_location().id)).await?;
        }
        Ok(is_dropped)
    }

    /// Returns the current version of the table. An existing table keeps its own schema and options.
    pub async fn create_table_if_missing(
        &self,
        name: &str,
        schema: TableSchema,
        options: TableOptions,
    ) -> Result<Arc<TableSnapshot>> {
        self.find_or_create_table(name, schema, options, &TableCreation::default()).await
    }

    /// Like [`Self::create_table_if_missing`]. `creation` records whether this call has created the table.
    pub async fn find_or_create_table(
        &self,
        name: &str,
        schema: TableSchema,
        options: TableOptions,
        creation: &TableCreation,
    ) -> Result<Arc<TableSnapshot>> {
        loop {
            if let Some(snapshot) = self.find_table_snapshot(name).await? {
                return Ok(snapshot);
            }
            match creation.track_request(name, self.create_table(name, schema.clone(), options)).await {
                Err(error) if error.is_rejection(ErrorCode::TableExists) => {}
                result => return result,
            }
        }
    }

    /// Returns the table version that has the change.
    pub async fn alter_table(&self, name: &str, change: SchemaChange) -> Result<TableVersion> {
        loop {
            match self.alter_snapshot(&*self.get_table_snapshot(name).await?, change.clone()).await {
                Err(error) if error.kind == ErrorKind::Conflict => {}
                result => return result,
            }
        }
    }

    /// Fails with `Conflict` if the table's schema or name is no longer that of `snapshot`.
    pub(crate) async fn alter_snapshot(
        &self,
        snapshot: &TableSnapshot,
        change: SchemaChange,
    ) -> Result<TableVersion> {
        let table = snapshot.id;
        let request =
            AlterTable { table, change, request_id: rand::random(), base_version: snapshot.version };
        match self.get_table_handle(table)?.call_leader(&request, self.get_call_deadline()).await {
            Err(error) if error.is_rejection(ErrorCode::TableDropped) => {
                Err(error.with_kind(ErrorKind::Conflict))
            }
            result => result,
        }
    }

    /// Gives a table another name, which no table may have. It keeps its rows, history, layout and indexes. An append
    /// that has not committed by then fails.
    pub async fn rename_table(&self, name: &str, new_name: &str) -> Result<()> {
        // This rejects a table that is being restored.
        self.get_table_snapshot(name).await?;
        let request_id = self.create_request_id().await?;
        self.call_directory(&RenameTable { name: name.to_owned(), new_name: new_name.to_owned(), request_id })
            .await
    }

    /// Drops a table. Running queries can read it for the version retention period, after which its files are
    /// deleted.
    pub async fn drop_table(&self, name: &str) -> Result<()> {
        self.drop_table_if_exists(name).await?.then_some(()).ok_or_else(|| create_missing_table_error(name))
    }

    /// Like [`Self::drop_table`], but returns whether the table existed.
    pub async fn drop_table_if_exists(&self, name: &str) -> Result<bool> {
        self.drop_named_table(name, None).await
    }

    /// Returns whether a table had `name`. With `table`, it drops no other.
    pub(crate) async fn drop_named_table(&self, name: &str, table: Option<TableId>) -> Result<bool> {
        let request =
            DropNamedTable { name: name.to_owned(), table, request_id: self.create_request_id().await? };
        match self.call_directory(&request).await {
            Err(error) if error.is_rejection(ErrorCode::TableMissing) => Ok(false),
            result => result.map(|()| true),
        }
    }

    pub(crate) async fn create_request_id(&self) -> Result<RequestId> {
        Ok(RequestId { nonce: rand::random(), base_count: self.call_directory(&CountRequests).await? })
    }

    /// Returns the names of the tables, sorted.
    pub async fn list_tables(&self) -> Result<Vec<String>> {
        Ok(self.call_directory(&ListTables).await?.into_iter().map(|location| location.name).collect())
    }

    /// Returns the current version of a table, with one linearizable read. Names match in any letter case.
    ///
    /// A container that is not placed yet has no replicas and no rows.
    pub async fn get_table_snapshot(&self, name: &str) -> Result<Arc<TableSnapshot>> {
        self.find_table_snapshot(name).await?.ok_or_else(|| create_missing_table_error(name))
    }

    /// Like [`Self::get_table_snapshot`], but a missing table is `None`.
    pub async fn find_table_snapshot(&self, name: &str) -> Result<Option<Arc<TableSnapshot>>> {
        self.find_scoped_snapshot(name, SnapshotScope::Whole).await
    }

    pub(crate) async fn find_scoped_snapshot(
        &self,
        name: &str,
        scope: SnapshotScope,
    ) -> Result<Option<Arc<TableSnapshot>>> {
        match self.find_any_snapshot(name, scope).await? {
            Some(snapshot) if snapshot.options.is_restoring => Err(Error::invalid_input(format!(
                "table {name:?} is being restored; wait for `restow restore`, or if that has stopped, drop the \
                 table and run it again"
            ))),
            snapshot => Ok(snapshot),
        }
    }

    /// Also returns a table that is being restored.
    async fn find_any_snapshot(
        &self,
        name: &str,
        scope: SnapshotScope,
    ) -> Result<Option<Arc<TableSnapshot>>> {
        let read_snapshot = |handle: Arc<TableHandle>| async move {
            match scope {
                SnapshotScope::Whole => handle.read_snapshot_unless_dropped(self.get_call_deadline()).await,
                SnapshotScope::AppendView => Box::pin(self.read_append_view(&handle)).await,
            }
        };
        if let Some((handle, validator)) = self.find_cached_table(name) {
            let result = tokio::select! {
                biased;
                result = read_snapshot(handle.clone()) => result,
                () = self.wait_until_name_moves(name, handle.get_location().id) => Ok(None),
            };
            let snapshot = match result {
                // A renamed table has the rights of its new name.
                Err(error) if error.kind == ErrorKind::PermissionDenied => None,
                result => result?,
            };
            if snapshot.as_deref().map(NameValidator::from) == Some(validator) {
                return Ok(snapshot);
            }
            if let Some(current) = snapshot.as_deref().map(NameValidator::from)
                && current.name_version == validator.name_version
                && Box::pin(self.is_name_inherited(name, &handle, validator, current)).await
            {
                self.shared.tables_by_name.write().insert(name.to_ascii_lowercase(), (handle, current));
                return Ok(snapshot);
            }
            self.shared.tables_by_name.write().remove(&name.to_ascii_lowercase());
        }
        Box::pin(self.resolve_name(name, read_snapshot, |snapshot| snapshot.as_ref().into())).await
    }

    /// Returns whether the directory cannot confirm `name`, and only incarnations of the table's log have come between
    /// `cached` and `current`.
    async fn is_name_inherited(
        &self,
        name: &str,
        handle: &Arc<TableHandle>,
        cached: NameValidator,
        current: NameValidator,
    ) -> bool {
        if tokio::time::timeout(INHERITED_NAME_TIMEOUT, self.look_up_table(name))
            .await
            .is_ok_and(|it| it.is_ok())
        {
            return false;
        }
        // An append view has no ancestors.
        handle.read_snapshot(self.get_call_deadline()).await.is_ok_and(|snapshot| {
            NameValidator::from(&*snapshot) == current
                && snapshot.find_ancestor(cached.lineage).is_some_and(|it| cached.name_version <= it.version)
        })
    }

    /// Completes if `table` has lost `name`. Its log may then have been deleted, on nodes that this client never knew.
    async fn wait_until_name_moves(&self, name: &str, table: TableId) {
        loop {
            tokio::time::sleep(NAME_CHECK_INTERVAL).await;
            if self.find_cached_table(name).is_none_or(|(handle, _)| handle.get_location().id != table) {
                return;
            }
            if !self.claim_name_check(table) {
                continue;
            }
            let holder = Box::pin(self.look_up_table(name)).await;
            if holder.is_ok_and(|holder| holder.is_none_or(|handle| handle.get_location().id != table)) {
                return;
            }
        }
    }

    fn claim_name_check(&self, table: TableId) -> bool {
        let mut check_times = self.shared.name_check_times.lock();
        check_times.retain(|(_, time)| time.elapsed() < NAME_CHECK_INTERVAL);
        let is_due = check_times.iter().all(|(other, _)| *other != table);
        check_times.extend(is_due.then(|| (table, Instant::now())));
        is_due
    }

    /// Returns what `read` gives for the table that has `name`, and caches the name. `read` gives `None` for a dropped
    /// table.
    pub(crate) async fn resolve_name<T, F: Future<Output = Result<Option<T>>>>(
        &self,
        name: &str,
        read: impl Fn(Arc<TableHandle>) -> F,
        get_validator: impl Fn(&T) -> NameValidator,
    ) -> Result<Option<T>> {
        let mut candidate = self.look_up_table(name).await?;
        // The table and the validator that were read before the latest lookup.
        let mut previous = None;
        while let Some(handle) = candidate {
            let state = match read(handle.clone()).await {
                // A renamed table has the rights of its new name.
                Err(error) if error.kind == ErrorKind::PermissionDenied => {
                    candidate = self.look_up_table(name).await?;
                    if candidate.as_ref().is_some_and(|it| it.get_location().id == handle.get_location().id) {
                        return Err(error);
                    }
                    continue;
                }
                result => result?,
            };
            let validator = state.as_ref().map(&get_validator);
            let current = Some((handle.get_location().id, validator));
            // A replacement or a rename may have come between the lookup and the read. A table can also get its name
            // back, so a state counts only if its validator was the same before the lookup.
            if validator.is_none_or(|validator| validator.name_version != TableVersion(0))
                && previous != current
            {
                previous = current;
                candidate = self.look_up_table(name).await?;
                continue;
            }
            if let Some(validator) = validator {
                self.shared.tables_by_name.write().insert(name.to_ascii_lowercase(), (handle, validator));
            }
            return Ok(state);
        }
        Ok(None)
    }

    /// Returns `InvalidInput` in place of the denial of a scan whose table has lost its name, and with it the caller's
    /// right. No other token is needed to run the query again.
    pub(crate) async fn convert_scan_denial(&self, table: TableId, error: Error) -> Error {
        let Ok(handle) = self.get_table_handle(table) else { return error };
        let name = handle.get_location().name.clone();
        match self.look_up_table(&name).await {
            Ok(holder) if holder.as_ref().is_none_or(|holder| holder.get_location().id != table) => {
                Error::invalid_input(format!(
                    "table {name:?} was renamed during the query, and rights follow the name; run the query again"
                ))
            }
            _ => error,
        }
    }

    /// The table may have been dropped or renamed since it was cached.
    pub(crate) fn find_cached_table(&self, name: &str) -> Option<(Arc<TableHandle>, NameValidator)> {
        self.shared.tables_by_name.read().get(&name.to_ascii_lowercase()).cloned()
    }

    async fn look_up_table(&self, name: &str) -> Result<Option<Arc<TableHandle>>> {
        let location = self.call_directory(&FindTable { name: name.to_owned() }).await?;
        Ok(location.map(|location| self.cache_table(location)))
    }

    /// Returns the current version of a table that this client has read before, even if its name was reused.
    pub async fn refresh_table_snapshot(&self, table: TableId) -> Result<Arc<TableSnapshot>> {
        self.get_table_handle(table)?.read_snapshot(self.get_call_deadline()).await
    }

    /// Returns a current version in which every container has replicas. A container has none for a few
    /// milliseconds after its predecessor is sealed. Without a deadline, it waits while containers are being placed.
    pub async fn wait_for_placement(&self, table: TableId) -> Result<Arc<TableSnapshot>> {
        let mut deadline = self.get_call_deadline();
        let mut min_unplaced_count = usize::MAX;
        let mut poll_interval = MIN_PLACEMENT_POLL_INTERVAL;
        loop {
            let snapshot = self.refresh_table_snapshot(table).await?;
            let Some(unplaced) = snapshot.containers.iter_unplaced().next().cloned() else {
                return Ok(snapshot);
            };
            let unplaced_count = snapshot.containers.iter_unplaced().count();
            if unplaced_count < min_unplaced_count {
                min_unplaced_count = unplaced_count;
                deadline = self.get_call_deadline();
            }
            if Instant::now() + poll_interval >= deadline {
                let key = snapshot.get_container_key(unplaced.definition.id);
                return Err(Error::unavailable(format!(
                    "timed out waiting for the directory to place {key}"
                )));
            }
            tokio::time::sleep(poll_interval).await;
            poll_interval = (poll_interval * 2).min(MAX_PLACEMENT_POLL_INTERVAL);
        }
    }

    /// Describes `version`, and returns it with a snapshot that is at least as new and so holds its rows. A
    /// future version is `InvalidInput`, and one before the latest expiry of a container is `VersionExpired`.
    pub async fn get_table_cut(
        &self,
        name: &str,
        version: TableVersion,
    ) -> Result<(Arc<TableSnapshot>, TableCut)> {
        let mut snapshot = self.get_table_snapshot(name).await?;
        let handle = self.get_table_handle(snapshot.id)?;
        let cut = handle
            .call_leader(&ReadTableCut { table: snapshot.id, version }, self.get_call_deadline())
            .await?;
        let cut = cut.ok_or_else(|| handle.create_dropped_error())?;
        if snapshot.version < version {
            snapshot = handle.read_snapshot(self.get_call_deadline()).await?;
        }
        // A container can have expired between the two reads.
        if !cut.containers.is_empty() {
            snapshot.check_unexpired(version)?;
        }
        Ok((snapshot, cut))
    }

    /// Lists the latest `limit` published container versions, oldest first.
    pub async fn list_publications(&self, table: TableId, limit: usize) -> Result<Vec<PublishedVersion>> {
        let handle = self.get_table_handle(table)?;
        let publications =
            handle.call_leader(&ListPublications { table, limit }, self.get_call_deadline()).await?;
        publications.ok_or_else(|| handle.create_dropped_error())
    }

    /// Returns `None` if another table has the name.
    async fn submit_create_table(
        &self,
        name: &str,
        schema: &TableSchema,
        options: TableOptions,
    ) -> Result<Option<Arc<TableSnapshot>>> {
        let request = CreateTable {
            name: name.to_owned(),
            schema: schema.clone(),
            options,
            request_id: self.create_request_id().await?,
            creation_id: rand::random(),
            is_staged: false,
        };
        let response = match self.call_directory(&request).await {
            Err(error) if error.is_rejection(ErrorCode::TableExists) => return Ok(None),
            result => result?,
        };
        let table = response.location.id;
        let handle = self.cache_table(response.location);
        if !response.is_dropped {
            match self.wait_for_placement(table).await {
                Ok(snapshot) => {
                    if snapshot.name_version == TableVersion(0) {
                        let entry = (handle, snapshot.as_ref().into());
                        self.shared.tables_by_name.write().insert(name.to_ascii_lowercase(), entry);
                    }
                    return Ok(Some(snapshot));
                }
                // Another statement has dropped the table, or given it a name on which the caller has no right.
                Err(error) if matches!(error.kind, ErrorKind::InvalidInput | ErrorKind::PermissionDenied) => {
                }
                Err(error) => {
                    return Err(error
                        .with_context(format_args!("table {name:?} was created, but it is not usable yet"))
                        .with_kind(ErrorKind::OutcomeUnknown));
                }
            }
        }
        Ok(Some(Arc::new(TableSnapshot::new(table, Arc::new(request.schema), options))))
    }

    /// Returns the latest version of `table` that this client has read, for its lists of replicas.
    ///
    /// A replica that moves keeps every readable version, so it can continue a scan that started before the move.
    pub(crate) fn get_cached_snapshot(&self, table: TableId) -> Option<Arc<TableSnapshot>> {
        self.shared.tables_by_id.read().get(&table)?.get_cached_snapshot()
    }

    /// Returns the node that relayed this client's latest read of the version of `table`, if any did.
    pub fn get_version_relay(&self, table: TableId) -> Option<NodeId> {
        self.shared.tables_by_id.read().get(&table)?.get_relay()
    }

    pub(crate) fn cache_table(&self, location: TableLocation) -> Arc<TableHandle> {
        let mut tables_by_id = self.shared.tables_by_id.write();
        if let Some(handle) =
            tables_by_id.get(&location.id).filter(|it| it.get_location().name == location.name)
        {
            return Arc::clone(handle);
        }
        let handle = TableHandle::new(Arc::clone(&self.shared.pool), location);
        tables_by_id.insert(handle.get_location().id, Arc::clone(&handle));
        handle
    }

    pub(crate) fn get_table_handle(&self, table: TableId) -> Result<Arc<TableHandle>> {
        self.shared.tables_by_id.read().get(&table).cloned().ok_or_else(|| {
            Error::invalid_input(format!(
                "this client has not read table {table}; get its snapshot by name first"
            ))
        })
    }
}
