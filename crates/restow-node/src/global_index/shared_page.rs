//! The rows of one page of a shuffle, split by cell. They are in memory or, once that is full, in a temporary file.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use restow_protocol::messages::index_feed::ExtractionCursor;
use restow_protocol::messages::query::ManifestReference;
use restow_types::{Error, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use xxhash_rust::xxh3::xxh3_64;

use super::extraction::ExtractedPage;

/// The memory that the pages of all shuffles share.
pub(super) struct PageMemory(Arc<Semaphore>);

impl PageMemory {
    pub fn new(max_bytes: usize) -> Self {
        Self(Arc::new(Semaphore::new(max_bytes)))
    }

    pub fn try_reserve(&self, byte_count: usize) -> Option<OwnedSemaphorePermit> {
        self.0.clone().try_acquire_many_owned(byte_count.try_into().ok()?).ok()
    }
}

pub(super) struct SharedPage {
    /// The version of the container in which `next_cursor` is a position.
    manifest: ManifestReference,
    next_cursor: Option<ExtractionCursor>,
    storage: Storage,
}

enum Storage {
    Memory { batches: Vec<Bytes>, _permit: Option<OwnedSemaphorePermit> },
    File { file: File, batches: Vec<SpilledBatch> },
}

struct SpilledBatch {
    offset: u64,
    length: usize,
    checksum: u64,
}

impl SharedPage {
    pub fn keep_in_memory(page: ExtractedPage, permit: Option<OwnedSemaphorePermit>) -> Self {
        let ExtractedPage { manifest, batches, next_cursor } = page;
        Self { manifest, next_cursor, storage: Storage::Memory { batches, _permit: permit } }
    }

    /// The file has no name and is never synced, so it usually ends before it reaches the device.
    pub fn write_to_file(page: &ExtractedPage, directory: &Path) -> std::io::Result<Self> {
        std::fs::create_dir_all(directory)?;
        let file = tempfile::tempfile_in(directory)?;
        file.write_all_at(&page.batches.concat(), 0)?;
        let batches = page.batches.iter().scan(0, |end: &mut u64, batch| {
            let offset = std::mem::replace(end, *end + batch.len() as u64);
            Some(SpilledBatch { offset, length: batch.len(), checksum: xxh3_64(batch) })
        });
        let storage = Storage::File { file, batches: batches.collect() };
        Ok(Self { manifest: page.manifest, next_cursor: page.next_cursor, storage })
    }

    /// Returns the rows of the cells at `positions`.
    pub async fn read_cells(self: Arc<Self>, positions: Vec<usize>) -> Result<ExtractedPage> {
        let is_in_memory = matches!(self.storage, Storage::Memory { .. });
        let read_page = move || {
            let batches =
                positions.iter().map(|position| self.read_batch(*position)).collect::<Result<_>>()?;
            Ok(ExtractedPage { manifest: self.manifest, batches, next_cursor: self.next_cursor })
        };
        match is_in_memory {
            true => read_page(),
            false => tokio::task::spawn_blocking(read_page).await.map_err(Error::internal)?,
        }
    }

    fn read_batch(&self, position: usize) -> Result<Bytes> {
        match &self.storage {
            Storage::Memory { batches, .. } => Ok(batches[position].clone()),
            Storage::File { file, batches } => {
                let SpilledBatch { offset, length, checksum } = batches[position];
                let mut bytes = vec![0; length];
                file.read_exact_at(&mut bytes, offset).map_err(Error::unavailable)?;
                let is_intact = xxh3_64(&bytes) == checksum;
                is_intact.then(|| bytes.into()).ok_or_else(|| Error::unavailable("a spilled page is corrupt"))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use restow_types::{ContainerId, ContainerVersion};

    use super::*;

    fn create_page() -> ExtractedPage {
        let manifest =
            ManifestReference { container: ContainerId(1), version: ContainerVersion(1), hash: None };
        ExtractedPage { manifest, batches: ["ab", "", "cde"].map(Bytes::from).into(), next_cursor: None }
    }

    #[tokio::test]
    async fn a_spilled_page_returns_its_cells_unless_they_are_corrupt() {
        let directory = tempfile::tempdir().unwrap();
        let page = Arc::new(SharedPage::write_to_file(&create_page(), directory.path()).unwrap());
        assert_eq!(page.clone().read_cells(vec![2, 1, 0]).await.unwrap().batches, ["cde", "", "ab"]);
        let Storage::File { file, .. } = &page.storage else { panic!("the page is in memory") };
        file.write_all_at(b"x", 3).unwrap();
        assert!(page.read_cells(vec![2]).await.is_err());
    }

    #[test]
    fn the_pages_of_all_builds_share_one_memory_limit() {
        let memory = PageMemory::new(8);
        let page = SharedPage::keep_in_memory(create_page(), memory.try_reserve(5));
        assert!(memory.try_reserve(5).is_none());
        drop(page);
        assert!(memory.try_reserve(5).is_some());
    }
}
