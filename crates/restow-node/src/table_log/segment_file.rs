//! The layout of a segment: encoded chunks, of which the last one, the root, locates the others.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use restow_state::table::{ChunkLocation, Segment};
use restow_types::{DiskFault, Error, Result, deserialize, serialize};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

const MAGIC: &[u8; 8] = b"RESTOWTS";
const FORMAT_VERSION: u32 = 1;
/// An append's sync waits in the device's queue for at most this many bytes of a segment.
const MAX_UNSYNCED_BYTES: u64 = 2 << 20;

pub(super) fn convert_io_error(error: io::Error) -> Error {
    Error::unavailable(format!("cannot access a segment of a table's log: {error}"))
}

/// A file that is deleted unless it is completed.
pub(super) struct SegmentWriter {
    file: BufWriter<NamedTempFile>,
    hasher: Xxh3,
    length: u64,
}

impl SegmentWriter {
    /// Starts a copy, whose bytes include the header.
    pub fn create_copy(directory: &Path) -> Result<Self> {
        let file = NamedTempFile::new_in(directory).map_err(convert_io_error)?;
        Ok(Self { file: BufWriter::with_capacity(256 << 10, file), hasher: Xxh3::new(), length: 0 })
    }

    pub fn create(directory: &Path) -> Result<Self> {
        let mut writer = Self::create_copy(directory)?;
        writer.write_bytes(&[MAGIC.as_slice(), &FORMAT_VERSION.to_le_bytes()].concat())?;
        Ok(writer)
    }

    pub fn get_length(&self) -> u64 {
        self.length
    }

    pub fn get_checksum(&self) -> u64 {
        self.hasher.digest()
    }

    pub fn write_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        DiskFault::check_write().and_then(|()| self.file.write_all(bytes)).map_err(convert_io_error)?;
        self.hasher.update(bytes);
        let previous_length = self.length;
        self.length += bytes.len() as u64;
        if self.length / MAX_UNSYNCED_BYTES > previous_length / MAX_UNSYNCED_BYTES {
            self.sync_file().map_err(convert_io_error)?;
        }
        Ok(())
    }

    pub fn write_chunk(&mut self, value: &impl Serialize) -> Result<ChunkLocation> {
        let bytes = serialize(value);
        let length = bytes.len().try_into().map_err(Error::internal)?;
        let location = ChunkLocation { offset: self.length, length, checksum: xxh3_64(&bytes) };
        self.write_bytes(&bytes).map(|()| location)
    }

    fn sync_file(&mut self) -> io::Result<()> {
        self.file.flush()?;
        DiskFault::check_sync()?;
        self.file.get_ref().as_file().sync_data()
    }

    /// Makes the file durable as `name` in `directory`.
    pub fn persist(mut self, directory: &Path, name: &str) -> Result<()> {
        self.sync_file().map_err(convert_io_error)?;
        let persist = || {
            self.file.into_inner()?.persist(directory.join(name))?;
            File::open(directory)?.sync_all()
        };
        persist().map_err(convert_io_error)
    }
}

pub(super) struct SegmentReader {
    file: File,
    segment: Segment,
}

impl SegmentReader {
    pub fn open(path: &Path, segment: Segment) -> Result<Self> {
        let reader = Self { file: File::open(path).map_err(convert_io_error)?, segment };
        let header = reader.read_bytes(0, MAGIC.len() + size_of::<u32>())?;
        match header.strip_prefix(MAGIC).and_then(|bytes| bytes.try_into().ok()).map(u32::from_le_bytes) {
            Some(FORMAT_VERSION) => Ok(reader),
            version => Err(Error::corruption(format!(
                "{} has segment format version {version:?}, and this release reads version {FORMAT_VERSION}",
                path.display()
            ))),
        }
    }

    pub fn read_bytes(&self, offset: u64, length: usize) -> Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        DiskFault::check_segment_read(&self.file)
            .and_then(|()| self.file.read_exact_at(&mut bytes, offset))
            .map_err(convert_io_error)?;
        Ok(bytes)
    }

    pub fn read_chunk<T: DeserializeOwned>(&self, location: ChunkLocation) -> Result<T> {
        let bytes = self.read_bytes(location.offset, location.length as usize)?;
        if xxh3_64(&bytes) != location.checksum {
            return Err(self.create_checksum_error());
        }
        deserialize(&bytes)
    }

    pub fn read_root<T: DeserializeOwned>(&self) -> Result<T> {
        self.read_chunk(self.segment.root)
    }

    pub fn verify_checksum(&self) -> Result<()> {
        const PIECE_BYTES: u64 = 1 << 20;
        #[cfg(target_os = "linux")]
        let _ = rustix::fs::fadvise(&self.file, 0, None, rustix::fs::Advice::DontNeed);
        let mut hasher = Xxh3::new();
        let length = self.segment.get_length();
        for offset in (0..length).step_by(PIECE_BYTES as usize) {
            hasher.update(&self.read_bytes(offset, PIECE_BYTES.min(length - offset) as usize)?);
        }
        if hasher.digest() == self.segment.checksum { Ok(()) } else { Err(self.create_checksum_error()) }
    }

    fn create_checksum_error(&self) -> Error {
        Error::corruption(format!("segment {} of a table's log fails its checksum", self.segment.generation))
    }
}
