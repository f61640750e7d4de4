//! The logs of all groups, in one raft-engine.
//!
//! raft-engine cannot tell a write that a crash tore from a corrupt record: one recovery mode refuses both, and
//! the other silently drops everything after either. So each write carries a number, which is copied to a
//! separate file after the sync. The log is opened in the tolerant mode. If it then ends before that number,
//! synced records were lost, and every group is marked as damaged until it has passed the recovery gate.
//!
//! Entries are stored as key-value pairs, because raft-engine's entry index panics on the gaps that a damaged
//! log can have.

use std::collections::HashMap;
use std::fmt::Display;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use raft_engine::{Command, Config, LogBatch, ReadableSize, RecoveryMode};
use restow_types::{Error, GroupId, Result, deserialize, serialize};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::log_files::LogFileSystem;
use crate::storage::{CheckpointChange, GroupWrite, LogHeader, StoredGroup};

type Engine = raft_engine::Engine<LogFileSystem>;

const STORE_REGION: u64 = 0;
const HEADER_KEY: &[u8] = b"header";
const CHECKPOINT_KEY: &[u8] = b"checkpoint";
const PURGE_INTERVAL_BYTES: usize = 8 << 20;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct StoreHeader {
    write_count: u64,
    /// The number of the write that recorded the latest loss of synced records, or 0.
    damage_write: u64,
}

#[derive(Serialize, Deserialize)]
struct GroupHeader {
    log: LogHeader,
    /// The store's `damage_write` when the group was last written.
    damage_write: u64,
}

pub struct LogStore {
    directory: PathBuf,
    /// `None` after a failure, until the next operation reopens it.
    engine: Option<Engine>,
    file_system: LogFileSystem,
    header: StoreHeader,
    /// Holds `header.write_count`. It is not synced, so after a power loss it may be lower.
    count_file: File,
    bytes_since_purge: usize,
}

fn get_region(group_id: GroupId) -> u64 {
    match group_id {
        GroupId::Directory => 1,
        GroupId::Table(table) => 1 << 62 | u64::from(table.0),
        GroupId::Container(key) => 1 << 63 | u64::from(key.table.0) << 30 | u64::from(key.container.0),
    }
}

fn get_entry_key(index: u64) -> Vec<u8> {
    [&b"e"[..], &index.to_be_bytes()].concat()
}

fn read_value<T: DeserializeOwned>(engine: &Engine, region: u64, key: &[u8]) -> Option<T> {
    deserialize(&engine.get(region, key)?).ok()
}

/// raft-engine panics on some corrupt files and some I/O errors.
fn catch_engine_panic<T>(operation: impl FnOnce() -> raft_engine::Result<T>) -> raft_engine::Result<T> {
    catch_unwind(AssertUnwindSafe(operation)).unwrap_or_else(|panic| {
        let message = panic.downcast_ref::<String>().map_or("raft-engine panicked", String::as_str);
        Err(raft_engine::Error::Other(message.into()))
    })
}

fn open_engine(directory: &Path, file_system: &LogFileSystem) -> raft_engine::Result<Engine> {
    file_system.discard_unsynced_writes()?;
    let config = Config {
        dir: directory.join("engine").to_string_lossy().into_owned(),
        recovery_mode: RecoveryMode::TolerateTailCorruption,
        recovery_threads: 1,
        target_file_size: ReadableSize::mb(16),
        purge_threshold: ReadableSize::mb(64),
        purge_rewrite_threshold: Some(ReadableSize::mb(64)),
        enable_log_recycle: false,
        ..Config::default()
    };
    catch_engine_panic(|| Engine::open_with_file_system(config, Arc::new(file_system.clone())))
}

fn describe_failure(directory: &Path, cause: impl Display) -> Error {
    Error::unavailable(format!(
        "the Raft log in {} failed: {cause}; free space on that disk or replace it",
        directory.display()
    ))
}

/// Opens the engine. A log that cannot be read is moved to `corrupt`, and replaced by an empty one.
fn open_or_replace_engine(
    directory: &Path,
    file_system: &LogFileSystem,
) -> raft_engine::Result<(Engine, bool)> {
    match open_engine(directory, file_system) {
        Err(error @ (raft_engine::Error::Corruption(_) | raft_engine::Error::Codec(_))) => {
            let corrupt_directory = directory.join("corrupt");
            tracing::error!("moving the unreadable Raft log to {}: {error}", corrupt_directory.display());
            if corrupt_directory.exists() {
                fs::remove_dir_all(&corrupt_directory)?;
            }
            fs::rename(directory.join("engine"), corrupt_directory)?;
            Ok((open_engine(directory, file_system)?, true))
        }
        result => Ok((result?, false)),
    }
}

impl LogStore {
    pub fn open(directory: &Path) -> Result<Self> {
        Self::open_and_check(directory).map_err(|error| describe_failure(directory, error))
    }

    fn open_and_check(directory: &Path) -> raft_engine::Result<Self> {
        fs::create_dir_all(directory)?;
        let file_system = LogFileSystem::default();
        let (engine, was_replaced) = open_or_replace_engine(directory, &file_system)?;
        let path = directory.join("write-count");
        let count_file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        for synced_directory in directory.ancestors().take(2).filter(|path| path.is_dir()) {
            File::open(synced_directory)?.sync_all()?;
        }
        let mut count_bytes = [0; 16];
        let is_readable = count_file.read_exact_at(&mut count_bytes, 0).is_ok();
        let count = u128::from_le_bytes(count_bytes);
        let synced_count =
            if is_readable && count as u64 == !((count >> 64) as u64) { count as u64 } else { 0 };
        let header: StoreHeader = read_value(&engine, STORE_REGION, HEADER_KEY).unwrap_or_default();
        let mut store = Self {
            directory: directory.to_owned(),
            engine: Some(engine),
            file_system,
            header,
            count_file,
            bytes_since_purge: 0,
        };
        if was_replaced || header.write_count < synced_count {
            tracing::error!(
                "the Raft log in {} ends at write {} of {synced_count}; its replicas must recover from peers",
                directory.display(),
                header.write_count
            );
            store.header = StoreHeader { write_count: synced_count, damage_write: synced_count + 1 };
        }
        Ok(store)
    }

    /// After a failure the engine's state is unknown, so it is reopened from the files.
    fn open_if_closed(&mut self) -> Result<()> {
        if self.engine.is_some() {
            return Ok(());
        }
        let engine = open_engine(&self.directory, &self.file_system)
            .map_err(|error| describe_failure(&self.directory, error))?;
        let stored: StoreHeader = read_value(&engine, STORE_REGION, HEADER_KEY).unwrap_or_default();
        if stored.write_count < self.header.write_count {
            self.header.damage_write = self.header.write_count + 1;
        }
        self.engine = Some(engine);
        Ok(())
    }

    /// Runs `operation`, and fails if any sync since the engine was opened has failed.
    fn change_engine<T>(&mut self, operation: impl FnOnce(&Engine) -> raft_engine::Result<T>) -> Result<T> {
        self.open_if_closed()?;
        let engine = self.engine.as_ref().expect("the engine has just been opened");
        let result = catch_engine_panic(|| operation(engine));
        self.file_system.check_synced().map_err(Into::into).and(result).map_err(|error| {
            self.engine = None;
            // The process may stop before the next opening, which repeats this if it fails.
            let _ = self.file_system.discard_unsynced_writes();
            describe_failure(&self.directory, error)
        })
    }

    fn write_synced(
        &mut self,
        fill: impl FnOnce(&Engine, &mut LogBatch, StoreHeader) -> raft_engine::Result<()>,
    ) -> Result<()> {
        self.open_if_closed()?;
        let header = StoreHeader { write_count: self.header.write_count + 1, ..self.header };
        self.bytes_since_purge += self.change_engine(|engine| {
            let mut batch = LogBatch::default();
            fill(engine, &mut batch, header)?;
            batch.put(STORE_REGION, HEADER_KEY.to_vec(), serialize(&header))?;
            engine.write(
                &mut batch,
                !restow_types::InjectedBug::AcknowledgeBeforeSync.is_active()
                    || header.write_count.is_multiple_of(64),
            )
        })?;
        self.header = header;
        let count = u128::from(!header.write_count) << 64 | u128::from(header.write_count);
        // A lower count only weakens the detection of damage, and the recovery gate does not depend on it.
        let _ = self.count_file.write_all_at(&count.to_le_bytes(), 0);
        Ok(())
    }

    /// Stores `writes` atomically and syncs them. It can be repeated after a failure.
    pub fn write_groups(&mut self, writes: &[GroupWrite]) -> Result<()> {
        self.write_synced(|engine, batch, StoreHeader { damage_write, .. }| {
            let mut headers: HashMap<u64, LogHeader> = HashMap::new();
            for write in writes {
                let (region, new) = (get_region(write.group_id), write.header);
                let old = headers.insert(region, new).unwrap_or_else(|| {
                    read_value::<GroupHeader>(engine, region, HEADER_KEY)
                        .map(|header| header.log)
                        .unwrap_or_default()
                });
                let compacted = old.start.index + 1..=old.last_index.min(new.start.index);
                let truncated = new.last_index.max(old.start.index) + 1..=old.last_index;
                for index in compacted.chain(truncated) {
                    batch.delete(region, get_entry_key(index));
                }
                for (index, entry) in (new.last_index + 1 - write.entries.len() as u64..).zip(&write.entries)
                {
                    batch.put(region, get_entry_key(index), serialize(entry))?;
                }
                match &write.checkpoint {
                    CheckpointChange::Keep => {}
                    CheckpointChange::Store(checkpoint) => {
                        batch.put(region, CHECKPOINT_KEY.to_vec(), serialize(checkpoint))?;
                    }
                    CheckpointChange::Delete => batch.delete(region, CHECKPOINT_KEY.to_vec()),
                }
                batch.put(region, HEADER_KEY.to_vec(), serialize(&GroupHeader { log: new, damage_write }))?;
            }
            Ok(())
        })
    }

    pub fn load_group(&mut self, group_id: GroupId) -> Result<StoredGroup> {
        self.open_if_closed()?;
        let engine = self.engine.as_ref().expect("the engine has just been opened");
        let (region, damage_write) = (get_region(group_id), self.header.damage_write);
        let stored = read_value(engine, region, HEADER_KEY);
        let GroupHeader { log: mut header, damage_write: known_damage_write } =
            stored.unwrap_or(GroupHeader { log: LogHeader::default(), damage_write: 0 });
        let indexes = header.start.index + 1..=header.last_index;
        let entries: Vec<_> =
            indexes.map_while(|index| read_value(engine, region, &get_entry_key(index))).collect();
        header.is_damaged |= known_damage_write != damage_write
            || header.start.index + entries.len() as u64 != header.last_index;
        Ok(StoredGroup { header, entries, checkpoint: read_value(engine, region, CHECKPOINT_KEY) })
    }

    pub fn remove_group(&mut self, group_id: GroupId) -> Result<()> {
        self.write_synced(|_, batch, _| {
            batch.add_command(get_region(group_id), Command::Clean);
            Ok(())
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::storage::Entry;

    const ENTRY_COUNT: u64 = 3;

    #[test]
    fn any_flipped_byte_leaves_a_log_that_opens_and_is_complete_or_marked_as_damaged() {
        let directory = tempfile::tempdir().unwrap();
        let mut store = LogStore::open(directory.path()).unwrap();
        for last_index in 1..=ENTRY_COUNT {
            let write = GroupWrite {
                group_id: GroupId::Directory,
                header: LogHeader { term: 1, last_index, ..LogHeader::default() },
                entries: vec![Entry { term: 1, is_membership: false, data: "command".into() }],
                checkpoint: CheckpointChange::Keep,
            };
            store.write_groups(&[write]).unwrap();
        }
        let expected = store.load_group(GroupId::Directory).unwrap();
        drop(store);

        let path = directory.path().join("engine/0000000000000001.raftlog");
        let original = fs::read(&path).unwrap();
        for (offset, mask) in (0..original.len()).zip([1, 0x80, 0xff].into_iter().cycle()) {
            let mut bytes = original.clone();
            bytes[offset] ^= mask;
            fs::write(&path, bytes).unwrap();
            let store = LogStore::open(directory.path());
            let mut store = store.unwrap_or_else(|error| panic!("offset {offset}: {error}"));
            let stored = store.load_group(GroupId::Directory).unwrap();
            let is_complete = (stored.header, &stored.entries) == (expected.header, &expected.entries);
            assert!(is_complete || stored.header.is_damaged, "offset {offset}");
        }
    }
}
