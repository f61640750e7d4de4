//! The logs of all groups, in one raft-engine.
//!
//! raft-engine cannot tell a write that a crash tore from a corrupt record: one recovery mode rejects both, and
//! the other silently drops everything after either. So each write carries a number, which is copied to a
//! separate file after the sync. The log is opened in the tolerant mode. If it then ends before that number,
//! synced records were lost, and every group is marked as corrupt until it has passed the recovery gate.
//!
//! Entries are stored as key-value pairs, because raft-engine's entry index panics on the gaps that a corrupt
//! log can have.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use raft_engine::{Command, LogBatch};
use restow_types::{Error, GroupId, Result, serialize_record};

use super::log_engine::{
    Engine, OpenedEngine, catch_engine_panic, evict_cached_files, open_or_replace_engine,
};
use super::log_files::LogFileSystem;
use super::log_marker::LogMarker;
use super::log_records::{
    CHECKPOINT_KEY, GroupHeader, HEADER_KEY, RecordKey, STORE_REGION, StoreHeader, get_entry_key, get_region,
    hash_record, list_records, read_value, scan_region,
};
use crate::storage::{CheckpointChange, GroupWrite, StoredGroup};

const PURGE_INTERVAL_BYTES: usize = 8 << 20;

pub struct LogStore {
    directory: PathBuf,
    /// `None` after a failure, until the next operation reopens it.
    engine: Option<Engine>,
    file_system: LogFileSystem,
    header: StoreHeader,
    /// The deleted records that came back when the engine was opened. The next write deletes them again.
    stale_records: Vec<RecordKey>,
    /// Holds `header.write_count`. It is not synced, so after a power loss it may be lower.
    count_file: File,
    bytes_since_purge: usize,
    marker: Option<Arc<LogMarker>>,
}

/// The kind is `Unavailable` unless waiting cannot help.
fn describe_failure(directory: &Path, cause: raft_engine::Error) -> Error {
    let context = format!("the Raft log in {} failed: {cause}", directory.display());
    match cause {
        raft_engine::Error::Io(cause) if cause.kind() == io::ErrorKind::PermissionDenied => {
            Error::invalid_input(context)
        }
        raft_engine::Error::Other(cause) if cause.is::<Error>() => {
            Error::invalid_input(format!("cannot open the Raft log in {}: {cause}", directory.display()))
        }
        _ => Error::unavailable(format!("{context}; free space on that disk or replace it")),
    }
}

fn open_count_file(directory: &Path) -> io::Result<File> {
    std::fs::create_dir_all(directory)?;
    File::options().read(true).write(true).create(true).truncate(false).open(directory.join("write-count"))
}

impl LogStore {
    pub fn open(directory: &Path) -> Result<Self> {
        Self::open_and_check(directory).map_err(|error| describe_failure(directory, error))
    }

    fn open_and_check(directory: &Path) -> raft_engine::Result<Self> {
        let count_file = open_count_file(directory)?;
        let mut count_bytes = [0; 16];
        let is_readable = count_file.read_exact_at(&mut count_bytes, 0).is_ok();
        let count = u128::from_le_bytes(count_bytes);
        let write_count =
            if is_readable && count as u64 == !((count >> 64) as u64) { count as u64 } else { 0 };
        let mut store = Self {
            directory: directory.to_owned(),
            engine: None,
            file_system: LogFileSystem::default(),
            header: StoreHeader { write_count, ..StoreHeader::default() },
            stale_records: Vec::new(),
            count_file,
            bytes_since_purge: 0,
            marker: None,
        };
        store.open_engine()?;
        Ok(store)
    }

    /// Must precede the first write.
    pub fn open_marker(&mut self, path: &Path) -> Option<Arc<LogMarker>> {
        let marker = LogMarker::open(path, self.header.checksum).inspect_err(|error| {
            tracing::warn!("cannot use {}, so each restart counts as a reboot: {error}", path.display());
        });
        self.marker = marker.ok().map(Arc::new);
        self.marker.clone()
    }

    /// Marks every group as corrupt if the log lacks a write that is known to have been synced.
    fn open_engine(&mut self) -> raft_engine::Result<()> {
        let OpenedEngine { engine, stale_records, was_replaced } =
            open_or_replace_engine(&self.directory, &self.file_system)?;
        let stored: StoreHeader = read_value(&engine, STORE_REGION, HEADER_KEY)?.unwrap_or_default();
        let synced_count = self.header.write_count;
        self.header = if was_replaced || stored.write_count < synced_count {
            tracing::error!(
                "the Raft log in {} ends at write {} of {synced_count}; its replicas must recover from peers",
                self.directory.display(),
                stored.write_count
            );
            StoreHeader { write_count: synced_count, corruption_write: synced_count + 1, ..stored }
        } else {
            StoreHeader {
                corruption_write: stored.corruption_write.max(self.header.corruption_write),
                ..stored
            }
        };
        self.engine = Some(engine);
        self.stale_records = stale_records;
        Ok(())
    }

    /// After a failure the engine's state is unknown, so it is reopened from the files.
    fn open_if_closed(&mut self) -> Result<&Engine> {
        if self.engine.is_none() {
            self.open_engine().map_err(|error| describe_failure(&self.directory, error))?;
        }
        Ok(self.engine.as_ref().expect("the engine has just been opened"))
    }

    /// Runs `operation`, and fails if any sync since the engine was opened has failed.
    fn change_engine<T>(&mut self, operation: impl FnOnce(&Engine) -> raft_engine::Result<T>) -> Result<T> {
        let engine = self.open_if_closed()?;
        let result = catch_engine_panic(|| operation(engine));
        self.file_system.check_synced().map_err(Into::into).and(result).map_err(|error| {
            self.engine = None;
            // The process may stop before the next opening, which repeats this if it fails.
            let _ = self.file_system.discard_unsynced_writes();
            describe_failure(&self.directory, error)
        })
    }

    /// `fill` adds to the batch, and updates the header's checksum.
    fn write_synced(
        &mut self,
        fill: impl FnOnce(&Engine, &mut LogBatch, &mut StoreHeader) -> raft_engine::Result<()>,
    ) -> Result<()> {
        self.open_if_closed()?;
        let mut header = StoreHeader { write_count: self.header.write_count + 1, ..self.header };
        let stale_records = std::mem::take(&mut self.stale_records);
        let old_checksum = header.checksum;
        let marker = self.marker.clone();
        let accept_checksums = |checksums| marker.iter().try_for_each(|it| it.accept_checksums(checksums));
        self.bytes_since_purge += self.change_engine(|engine| {
            let mut batch = LogBatch::default();
            stale_records.into_iter().for_each(|(region, key)| batch.delete(region, key));
            engine.write(&mut batch, false)?;
            let mut batch = LogBatch::default();
            fill(engine, &mut batch, &mut header)?;
            batch.put(STORE_REGION, HEADER_KEY.to_vec(), serialize_record(&header))?;
            accept_checksums([old_checksum, header.checksum])?;
            engine.write(
                &mut batch,
                !restow_types::InjectedBug::AcknowledgeBeforeSync.is_active()
                    || header.write_count.is_multiple_of(64),
            )
        })?;
        self.header = header;
        accept_checksums([header.checksum; 2])
            .map_err(|error| describe_failure(&self.directory, error.into()))?;
        let count = u128::from(!header.write_count) << 64 | u128::from(header.write_count);
        // A lower count only weakens the detection of corruption, and the recovery gate does not depend on it.
        let _ = self.count_file.write_all_at(&count.to_le_bytes(), 0);
        Ok(())
    }

    /// Stores `writes` atomically and syncs them. It can be repeated after a failure.
    pub fn write_groups(&mut self, writes: &[GroupWrite]) -> Result<()> {
        self.write_synced(|engine, batch, header| {
            for ((region, key), value) in list_changes(engine, writes, header.corruption_write)? {
                let hash =
                    |value: &Option<Vec<u8>>| value.as_ref().map_or(0, |it| hash_record(region, &key, it));
                let difference = hash(&value).wrapping_sub(hash(&engine.get(region, &key)));
                header.checksum = header.checksum.wrapping_add(difference);
                match value {
                    Some(value) => batch.put(region, key, value)?,
                    None => batch.delete(region, key),
                }
            }
            Ok(())
        })
    }

    pub fn load_group(&mut self, group_id: GroupId) -> Result<StoredGroup> {
        self.open_if_closed()?;
        let corruption_write = self.header.corruption_write;
        let group = read_group(self.open_if_closed()?, get_region(group_id), corruption_write);
        group.map_err(|error| describe_failure(&self.directory, error))
    }

    pub fn remove_group(&mut self, group_id: GroupId) -> Result<()> {
        let region = get_region(group_id);
        self.write_synced(|engine, batch, header| {
            header.checksum = header.checksum.wrapping_sub(scan_region(engine, region)?.0);
            batch.add_command(region, Command::Clean);
            Ok(())
        })
    }

    /// Reads the log from the disk as a restart would. If records are lost, writes them again from the open engine,
    /// which has all of them in memory, and returns `false`.
    pub fn verify_files(&mut self) -> Result<bool> {
        let records = self.change_engine(list_records)?;
        let expected_header = self.header;
        self.count_file = open_count_file(&self.directory)
            .map_err(|error| describe_failure(&self.directory, error.into()))?;
        self.engine = None;
        evict_cached_files(&self.directory);
        self.open_if_closed()?;
        if self.header.corruption_write == expected_header.corruption_write {
            return Ok(true);
        }
        self.write_synced(|engine, batch, header| {
            *header = StoreHeader { write_count: header.write_count, ..expected_header };
            let surplus_keys = list_records(engine)?.into_keys().filter(|key| !records.contains_key(key));
            surplus_keys.for_each(|(region, key)| batch.delete(region, key));
            records.into_iter().try_for_each(|((region, key), value)| batch.put(region, key, value))
        })?;
        tracing::warn!("rewrote the Raft log in {} from memory", self.directory.display());
        Ok(false)
    }

    /// Copies the live records to new files, and deletes all others.
    pub fn rewrite_files(&mut self) -> Result<()> {
        let directory = self.directory.join("engine");
        self.change_engine(|engine| {
            engine.purge_manager().must_rewrite_append_queue(None, None);
            engine.purge_manager().must_rewrite_rewrite_queue();
            Ok(File::open(directory)?.sync_all()?)
        })
    }

    /// Rewrites the live records of old files and deletes those files, if enough was written since the last time.
    pub fn purge_obsolete_files(&mut self) {
        if self.bytes_since_purge >= PURGE_INTERVAL_BYTES {
            self.bytes_since_purge = 0;
            if let Err(error) = self.change_engine(Engine::purge_expired_files) {
                tracing::warn!("{error}");
            }
        }
    }
}

fn read_group(engine: &Engine, region: u64, corruption_write: u64) -> raft_engine::Result<StoredGroup> {
    let stored: GroupHeader = read_value(engine, region, HEADER_KEY)?.unwrap_or_default();
    let mut header = stored.log;
    let entries: Vec<_> = (header.start.index + 1..=header.last_index)
        .map_while(|index| read_value(engine, region, &get_entry_key(index)).transpose())
        .collect::<raft_engine::Result<_>>()?;
    header.is_corrupt |= stored.corruption_write != corruption_write
        || header.start.index + entries.len() as u64 != header.last_index;
    let checkpoint = if stored.has_checkpoint { read_value(engine, region, CHECKPOINT_KEY)? } else { None };
    Ok(StoredGroup { header, entries, checkpoint })
}

/// Returns the last value that `writes` give each record. `None` deletes it.
fn list_changes(
    engine: &Engine,
    writes: &[GroupWrite],
    corruption_write: u64,
) -> raft_engine::Result<BTreeMap<RecordKey, Option<Vec<u8>>>> {
    let mut changes = BTreeMap::new();
    let mut headers = HashMap::new();
    for write in writes {
        let region = get_region(write.group_id);
        let new = write.header;
        let stored = read_value(engine, region, HEADER_KEY)?.unwrap_or_default();
        let header: &mut GroupHeader = headers.entry(region).or_insert(stored);
        let old = std::mem::replace(&mut header.log, new);
        let compacted = old.start.index + 1..=old.last_index.min(new.start.index);
        let truncated = new.last_index.max(old.start.index) + 1..=old.last_index;
        changes.extend(compacted.chain(truncated).map(|index| ((region, get_entry_key(index)), None)));
        for (index, entry) in (new.last_index + 1 - write.entries.len() as u64..).zip(&write.entries) {
            changes.insert(
                (region, get_entry_key(index)),
                Some(serialize_record(entry)).filter(|_| index > new.start.index),
            );
        }
        let checkpoint = match &write.checkpoint {
            CheckpointChange::Keep => continue,
            CheckpointChange::Store(checkpoint) => Some(serialize_record(checkpoint)),
            CheckpointChange::Delete => None,
        };
        header.has_checkpoint = checkpoint.is_some();
        changes.insert((region, CHECKPOINT_KEY.to_vec()), checkpoint);
    }
    let encode_header = |(region, header)| {
        ((region, HEADER_KEY.to_vec()), Some(serialize_record(&GroupHeader { corruption_write, ..header })))
    };
    changes.extend(headers.into_iter().map(encode_header));
    Ok(changes)
}
