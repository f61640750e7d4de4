//! Keeps the blocks of an upload, so that they can be sent again after a failover or a seal.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use restow_types::{Error, Result};

/// Blocks past this size go to an unnamed file in the temporary directory.
const MAX_MEMORY_BYTES: usize = 64 << 20;

pub(super) enum SpooledBytes {
    InMemory(Bytes),
    InFile(Arc<Mutex<File>>, Range<u64>),
}

#[derive(Default)]
pub(super) struct Spool {
    memory_bytes: usize,
    file: Option<Arc<Mutex<File>>>,
}

impl Spool {
    pub async fn store_bytes(&mut self, bytes: Bytes) -> Result<SpooledBytes> {
        if self.memory_bytes + bytes.len() <= MAX_MEMORY_BYTES {
            self.memory_bytes += bytes.len();
            return Ok(SpooledBytes::InMemory(bytes));
        }
        let file = match self.file.clone() {
            Some(file) => file,
            None => {
                self.file.insert(Arc::new(Mutex::new(run_file_operation(tempfile::tempfile).await?))).clone()
            }
        };
        run_file_operation(move || {
            let mut locked_file = file.lock();
            let start = locked_file.seek(SeekFrom::End(0))?;
            locked_file.write_all(&bytes)?;
            Ok(SpooledBytes::InFile(file.clone(), start..start + bytes.len() as u64))
        })
        .await
    }
}

impl SpooledBytes {
    pub async fn load_bytes(&self) -> Result<Bytes> {
        let (file, range) = match self {
            Self::InMemory(bytes) => return Ok(bytes.clone()),
            Self::InFile(file, range) => (file.clone(), range.clone()),
        };
        run_file_operation(move || {
            let mut bytes = vec![0; (range.end - range.start) as usize];
            let mut file = file.lock();
            file.seek(SeekFrom::Start(range.start))?;
            file.read_exact(&mut bytes)?;
            Ok(bytes.into())
        })
        .await
    }
}

async fn run_file_operation<T: Send + 'static>(
    operation: impl FnOnce() -> std::io::Result<T> + Send + 'static,
) -> Result<T> {
    tokio::task::spawn_blocking(operation).await.map_err(Error::internal)?.map_err(|error| {
        let directory = std::env::temp_dir();
        Error::internal(format!(
            "cannot spool blocks in {}: {error}; set TMPDIR to a directory with free space",
            directory.display()
        ))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn blocks_past_the_memory_limit_are_read_back_from_the_file() {
        let mut spool = Spool { memory_bytes: MAX_MEMORY_BYTES - 5, file: None };
        let mut stored = Vec::new();
        for contents in ["first", "second", "third"] {
            stored.push((contents, spool.store_bytes(Bytes::from(contents)).await.unwrap()));
            for (expected, spooled) in stored.iter().rev() {
                assert_eq!(spooled.load_bytes().await.unwrap(), expected);
            }
        }
        assert!(matches!(stored[..], [(_, SpooledBytes::InMemory(_)), (_, SpooledBytes::InFile(..)), _]));
    }
}
