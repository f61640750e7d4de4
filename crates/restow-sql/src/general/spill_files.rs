//! Gives DataFusion unnamed spill files under the query's budget. Its own have names, and outlast a stopped process.

use std::io::{self, Write};
use std::sync::Arc;

use bytes::Bytes;
use datafusion::common::Result;
use datafusion::execution::{self, SpillWriter, TempFileFactory};
use futures::stream::{self, BoxStream};
use restow_scan::{SpillBudget, SpillFile};

const READ_CHUNK_BYTES: u64 = 128 << 10;

pub(super) struct SpillFileFactory(pub Arc<SpillBudget>);

#[derive(Clone)]
struct SharedSpillFile(Arc<SpillFile>);

impl TempFileFactory for SpillFileFactory {
    fn create_temp_file(&self, _description: &str) -> Result<Arc<dyn execution::SpillFile>> {
        Ok(Arc::new(SharedSpillFile(Arc::new(SpillFile::create(self.0.clone())?))))
    }
}

impl execution::SpillFile for SharedSpillFile {
    fn size(&self) -> Option<u64> {
        Some(self.0.get_length())
    }

    /// A repartition reads a file while it grows, so each chunk reads the length again.
    fn read_stream(&self) -> Result<BoxStream<'static, Result<Bytes>>> {
        let read_chunk = |(file, start): (Arc<SpillFile>, u64)| async move {
            let end = file.get_length().min(start + READ_CHUNK_BYTES);
            if start == end {
                return Ok(None);
            }
            let reader = file.clone();
            let task = tokio::task::spawn_blocking(move || reader.read_range(start..end));
            let bytes = task.await.map_err(io::Error::other)??;
            Ok(Some((Bytes::from(bytes), (file, end))))
        };
        Ok(Box::pin(stream::try_unfold((self.0.clone(), 0), read_chunk)))
    }

    fn open_writer(&self) -> Result<Box<dyn SpillWriter>> {
        Ok(Box::new(self.clone()))
    }
}

impl Write for SharedSpillFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.append_bytes(bytes).map(|_| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl SpillWriter for SharedSpillFile {
    fn finish(&mut self) -> Result<()> {
        Ok(())
    }
}
