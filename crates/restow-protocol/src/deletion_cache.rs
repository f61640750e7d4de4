//! The deleted rows of table versions, for the scans of a node or a client. They are fetched from their holders once.
//!
//! Only a snapshot of the caller's own decides what is fetched, so no request can add an unpublished deletion.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use restow_format::{DeletedRows, RowIdBitmap, decode_deletion_block};
use restow_types::table::{ContainerEntry, DeletionPosition, DeletionView, TableSnapshot};
use restow_types::{
    ContainerVersion, Error, ErrorCode, ErrorKind, Lineage, MAX_CONTAINER_ROWS, Result, TableId, TableVersion,
};

use crate::RemoteBlockStore;
use crate::messages::recovery::CachedDeletions;

/// Each keeps the pages that later changes have replaced.
const CACHED_VERSION_COUNT: usize = 16;
/// Running queries still read the generation before an expiry.
const GENERATIONS_PER_TABLE: usize = 2;
/// A generation that no query has read for this long is dropped when another one starts.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3600);
const CONCURRENT_READ_COUNT: usize = 16;

/// The most recently used generation is the first.
#[derive(Default)]
pub struct DeletionCache(Mutex<VecDeque<Generation>>);

/// The versions of a table between two expiries, whose sets of deleted rows only grow.
struct Generation {
    key: (TableId, Lineage, TableVersion),
    last_use_time: Instant,
    /// The most recently used is the first.
    versions: VecDeque<(DeletionPosition, DeletedRows)>,
    log: Arc<tokio::sync::Mutex<DeletionLog>>,
}

#[derive(Default)]
struct DeletionLog {
    /// In order, up to the end of some change. No id is in two of them.
    blocks: Vec<(DeletionPosition, RowIdBitmap)>,
    /// Their union.
    rows: DeletedRows,
}

impl DeletionLog {
    fn get_position(&self) -> Option<DeletionPosition> {
        self.blocks.last().map(|(position, _)| *position)
    }

    /// Adds all of `blocks` or none.
    fn add_blocks(&mut self, blocks: Vec<(DeletionPosition, Bytes)>) -> Result<()> {
        let decode = |(position, bytes): (_, Bytes)| Ok((position, decode_deletion_block(&bytes)?));
        let blocks = blocks.into_iter().map(decode).collect::<Result<Vec<_>>>();
        // Each change of `rows` copies a part of it, so all the blocks make one.
        let mut added_ids = RowIdBitmap::new();
        for (position, mut row_ids) in blocks.map_err(|error| error.with_kind(ErrorKind::Corruption))? {
            assert!(self.get_position() <= Some(position), "deletions arrive in the order of their commits");
            let is_known = |row_id: &u64| self.rows.contains_row(*row_id) || added_ids.contains(*row_id);
            row_ids -= RowIdBitmap::from_iter(row_ids.iter().filter(is_known));
            added_ids |= &row_ids;
            self.blocks.push((position, row_ids));
        }
        self.rows.add_rows(&added_ids);
        Ok(())
    }

    fn compute_rows(&self, position: DeletionPosition) -> DeletedRows {
        let mut rows = self.rows.clone();
        let later_blocks = self.blocks.iter().rev().take_while(|(added_at, _)| *added_at > position);
        rows.remove_rows(&later_blocks.fold(RowIdBitmap::new(), |all, (_, row_ids)| all | row_ids));
        rows
    }
}

fn get_generation_key(table: TableId, view: DeletionView) -> (TableId, Lineage, TableVersion) {
    (table, view.lineage, view.expiry_version)
}

/// Returns a number above the id of every container that has one of `rows`.
fn count_container_ids(rows: &DeletedRows) -> u32 {
    let mut count = 0;
    while let Some(row_id) = rows.iter_rows(count * MAX_CONTAINER_ROWS..1 << 63).next() {
        count = row_id / MAX_CONTAINER_ROWS + 1;
    }
    count as u32
}

/// Moves the first element that passes `is_match` to the front.
fn promote_element<T>(elements: &mut VecDeque<T>, is_match: impl Fn(&T) -> bool) -> Option<&mut T> {
    let element = elements.remove(elements.iter().position(is_match)?)?;
    elements.push_front(element);
    elements.front_mut()
}

impl DeletionCache {
    pub fn find_rows(&self, table: TableId, view: DeletionView) -> Option<DeletedRows> {
        let mut generations = self.0.lock();
        let generation = promote_element(&mut generations, |it| it.key == get_generation_key(table, view))?;
        generation.last_use_time = Instant::now();
        promote_element(&mut generation.versions, |(position, _)| *position == view.position)
            .map(|it| it.1.clone())
    }

    /// Returns the latest cached version of each generation of `table`.
    pub fn describe_table(&self, table: TableId) -> CachedDeletions {
        let describe_generation = |generation: &Generation| {
            let (_, lineage, expiry_version) = generation.key;
            let (position, rows) = generation.versions.iter().max_by_key(|(position, _)| *position)?.clone();
            Some((DeletionView { lineage, expiry_version, position }, rows))
        };
        let (views, sets): (_, Vec<_>) =
            self.0.lock().iter().filter(|it| it.key.0 == table).filter_map(describe_generation).unzip();
        CachedDeletions { views, container_count: sets.iter().map(count_container_ids).max().unwrap_or(0) }
    }

    /// Running queries keep the sets that they have.
    pub fn discard_tables(&self, is_discarded: impl Fn(TableId) -> bool) {
        self.0.lock().retain(|generation| !is_discarded(generation.key.0));
    }

    /// `snapshot` is `None` for a dropped table. Unless it has the holders of `view`, this fails with
    /// [`ErrorCode::DeletionsExpired`] if any deletion must be fetched.
    pub async fn load_rows(
        &self,
        table: TableId,
        view: DeletionView,
        snapshot: Option<&TableSnapshot>,
        open_store: impl Fn(&ContainerEntry) -> RemoteBlockStore,
    ) -> Result<DeletedRows> {
        let key = get_generation_key(table, view);
        let snapshot = snapshot.filter(|snapshot| {
            let latest = snapshot.get_deletion_view();
            latest.is_some_and(|it| get_generation_key(table, it) == key && it.position >= view.position)
        });
        let create_error = || {
            Error::version_expired(
                "version expired: a container has expired since the query began, or its table has been dropped or \
                 recovered; run the query again",
            )
            .with_code(ErrorCode::DeletionsExpired)
        };
        let mut log = self.open_log(key, snapshot.is_some()).ok_or_else(create_error)?.lock_owned().await;
        if let Some(rows) = self.find_rows(table, view) {
            return Ok(rows);
        }
        let mut reads = Vec::new();
        let known = log.get_position();
        if known < Some(view.position) {
            let holders = snapshot.ok_or_else(create_error)?.iter_deletion_holders().rev();
            for entry in holders.take_while(|entry| entry.get_deletion_position() > known) {
                let container = entry.definition.id;
                let known_version = known.filter(|it| it.container == container).map_or(0, |it| it.version.0);
                let hash = entry.publication.manifest_hash;
                let store = open_store(entry);
                reads.push(async move {
                    let blocks = store.read_deletions(hash, ContainerVersion(known_version + 1), &[]).await?;
                    let locate = move |(version, bytes)| (DeletionPosition { container, version }, bytes);
                    Result::<_>::Ok(Vec::from_iter(blocks.into_iter().map(locate)))
                });
            }
        }
        reads.reverse();
        // As a task, a long load finishes although each query that waits for it times out.
        let load = tokio::spawn(async move {
            let blocks = stream::iter(reads).buffered(CONCURRENT_READ_COUNT).try_concat().await?;
            let compute_rows = move || {
                log.add_blocks(blocks)?;
                assert!(log.get_position() >= Some(view.position), "a holder has its published deletions");
                Result::<_>::Ok((log.compute_rows(view.position), log))
            };
            tokio::task::spawn_blocking(compute_rows).await.map_err(Error::internal)?
        });
        // The queries that wait for the log then find the version.
        let (rows, _log) = load.await.map_err(Error::internal)??;
        let mut generations = self.0.lock();
        if let Some(generation) = promote_element(&mut generations, |generation| generation.key == key) {
            generation.versions.truncate(CACHED_VERSION_COUNT - 1);
            generation.versions.push_front((view.position, rows.clone()));
            // A load that fails evicts nothing, because a forced recovery may then need the earlier generations.
            let mut table_count = 0;
            generations.retain(|generation| {
                table_count += usize::from(generation.key.0 == table);
                generation.key.0 != table || table_count <= GENERATIONS_PER_TABLE
            });
        }
        Ok(rows)
    }

    fn open_log(
        &self,
        key: (TableId, Lineage, TableVersion),
        can_start: bool,
    ) -> Option<Arc<tokio::sync::Mutex<DeletionLog>>> {
        let mut generations = self.0.lock();
        if can_start && generations.iter().all(|generation| generation.key != key) {
            generations.retain(|generation| generation.last_use_time.elapsed() < IDLE_TIMEOUT);
            let last_use_time = Instant::now();
            generations.push_front(Generation {
                key,
                last_use_time,
                versions: VecDeque::new(),
                log: Arc::default(),
            });
        }
        Some(generations.iter().find(|generation| generation.key == key)?.log.clone())
    }
}
