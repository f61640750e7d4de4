//! The file system under raft-engine, which makes a failed sync safe.
//!
//! After a failed sync the kernel marks the dirty pages clean, so they stay readable and a later sync succeeds
//! without writing them. Records appended after them would be lost with them at the next power loss. So the
//! unsynced end of the file is truncated, and nothing is changed until the engine is reopened.
//!
//! raft-engine panics on a sync error, also in a destructor, where that aborts the process. So it is never told:
//! its caller asks [`LogFileSystem::check_synced`] instead.

use std::fs::File;
use std::io::{self, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use raft_engine::env::{DefaultFileSystem, FileSystem, Handle, Permission, WriteExt};
use restow_types::DiskFault;

use super::log_reserve::LogReserve;

type DefaultHandle = <DefaultFileSystem as FileSystem>::Handle;

#[derive(Default)]
struct SyncFailure {
    message: Option<String>,
    /// The files whose sync failed, each with its synced length if this process wrote what follows.
    synced_lengths: Vec<(PathBuf, Option<u64>)>,
}

#[derive(Clone, Default)]
pub struct LogFileSystem(Arc<Mutex<SyncFailure>>, Arc<Mutex<LogReserve>>);

impl LogFileSystem {
    /// Fails if a sync has failed since the last [`Self::discard_unsynced_writes`].
    pub fn check_synced(&self) -> io::Result<()> {
        self.0.lock().message.as_deref().map_or(Ok(()), |message| Err(io::Error::other(message)))
    }

    /// Truncates what a failed sync left behind, and accepts changes again. No engine may be open.
    pub fn discard_unsynced_writes(&self) -> io::Result<()> {
        let mut failure = self.0.lock();
        for (path, length) in &failure.synced_lengths {
            let file = File::options().write(true).open(path)?;
            length.map_or(Ok(()), |length| file.set_len(length))?;
            // The next opening must read what the disk holds, and not the pages that were never written.
            #[cfg(target_os = "linux")]
            let _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed);
        }
        *failure = SyncFailure::default();
        Ok(())
    }

    fn wrap_handle(&self, path: &Path, inner: DefaultHandle) -> LogFile {
        LogFile {
            inner: Arc::new(inner),
            path: path.to_owned(),
            unsynced_offset: Mutex::default(),
            file_system: self.clone(),
        }
    }
}

impl FileSystem for LogFileSystem {
    type Handle = LogFile;
    type Reader = <DefaultFileSystem as FileSystem>::Reader;
    type Writer = LogFileWriter;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<LogFile> {
        self.check_synced()?;
        Ok(self.wrap_handle(path.as_ref(), DefaultFileSystem.create(&path)?))
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<LogFile> {
        let is_last_file = matches!(permission, Permission::ReadWrite);
        let file = self.wrap_handle(path.as_ref(), DefaultFileSystem.open(&path, permission)?);
        // After a process crash, it can end with a write that is only in the page cache.
        if is_last_file {
            file.sync()?;
            self.check_synced()?;
        }
        Ok(file)
    }

    /// A purge deletes a file after it has synced a copy of its live records, so that sync must have succeeded.
    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        self.check_synced()?;
        DefaultFileSystem.delete(path)
    }

    fn rename<P: AsRef<Path>>(&self, source_path: P, target_path: P) -> io::Result<()> {
        self.check_synced()?;
        DefaultFileSystem.rename(source_path, target_path)
    }

    fn new_reader(&self, file: Arc<LogFile>) -> io::Result<Self::Reader> {
        DefaultFileSystem.new_reader(file.inner.clone())
    }

    fn new_writer(&self, file: Arc<LogFile>) -> io::Result<LogFileWriter> {
        Ok(LogFileWriter { inner: DefaultFileSystem.new_writer(file.inner.clone())?, file })
    }
}

pub struct LogFile {
    inner: Arc<DefaultHandle>,
    path: PathBuf,
    /// The offset of the first write since the last sync. Log files are only appended to.
    unsynced_offset: Mutex<Option<u64>>,
    file_system: LogFileSystem,
}

impl Handle for LogFile {
    fn truncate(&self, offset: usize) -> io::Result<()> {
        self.inner.truncate(offset)
    }

    fn file_size(&self) -> io::Result<usize> {
        self.inner.file_size()
    }

    fn sync(&self) -> io::Result<()> {
        self.record_sync(DiskFault::check_sync().and_then(|()| self.inner.sync()));
        Ok(())
    }
}

impl LogFile {
    fn run_with_space<T>(
        &self,
        byte_count: usize,
        operation: impl FnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        let directory = self.path.parent().unwrap_or(&self.path);
        self.file_system.1.lock().run_with_space(directory, byte_count, operation)
    }

    fn record_sync(&self, result: io::Result<()>) {
        let unsynced_offset = self.unsynced_offset.lock().take();
        if let Err(error) = result {
            let mut failure = self.file_system.0.lock();
            failure.message = Some(format!("cannot sync {}: {error}", self.path.display()));
            failure.synced_lengths.push((self.path.clone(), unsynced_offset));
        }
    }
}

pub struct LogFileWriter {
    inner: <DefaultFileSystem as FileSystem>::Writer,
    file: Arc<LogFile>,
}

impl Write for LogFileWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.file_system.check_synced()?;
        DiskFault::check_device_write()?;
        self.file.unsynced_offset.lock().get_or_insert(self.inner.stream_position()?);
        self.file.run_with_space(bytes.len(), || self.inner.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.inner.flush()
    }
}

impl Seek for LogFileWriter {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.inner.seek(position)
    }
}

impl WriteExt for LogFileWriter {
    fn truncate(&mut self, offset: usize) -> io::Result<()> {
        self.inner.truncate(offset)
    }

    fn allocate(&mut self, offset: usize, size: usize) -> io::Result<()> {
        self.file.run_with_space(size, || self.inner.allocate(offset, size))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failed_sync_rejects_changes_until_the_unsynced_bytes_are_truncated() {
        let directory = tempfile::tempdir().unwrap();
        let file_system = LogFileSystem::default();
        let path = directory.path().join("log");
        let file = Arc::new(file_system.create(&path).unwrap());
        let mut writer = file_system.new_writer(file.clone()).unwrap();
        writer.write_all(b"synced").unwrap();
        file.sync().unwrap();
        writer.write_all(b"lost").unwrap();
        file.record_sync(Err(io::Error::other("I/O error")));

        file.sync().unwrap();
        file_system.check_synced().unwrap_err();
        writer.write_all(b"rejected").unwrap_err();
        file_system.delete(&path).unwrap_err();
        file_system.discard_unsynced_writes().unwrap();
        file_system.check_synced().unwrap();
        assert_eq!(std::fs::read(&path).unwrap(), b"synced");
    }
}
