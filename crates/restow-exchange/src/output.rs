//! The output of a task: encoded chunks of rows, each in one partition, in memory or in a spill file.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use restow_scan::{SpillBudget, SpillFile};
use restow_types::{Error, Result};

/// The memory and the disk space of all the outputs of a node, or of one result in a client.
pub(crate) struct OutputSpace {
    limit_bytes: usize,
    used_bytes: AtomicUsize,
    spill_budget: Arc<SpillBudget>,
}

/// Chunks that were stored together.
enum Segment {
    Memory(Bytes, Arc<OutputSpace>),
    /// Has the offset of the segment.
    File(Arc<SpillFile>, u64),
}

/// The position of a chunk among the bytes that are stored with it.
pub(crate) struct ChunkHeader {
    pub partition: u32,
    pub stream_index: u32,
    pub range: Range<usize>,
}

pub(crate) struct Chunk {
    pub header: ChunkHeader,
    segment: Arc<Segment>,
}

/// Collects the chunks of one thread.
pub(crate) struct ChunkStore {
    space: Arc<OutputSpace>,
    file: Option<Arc<SpillFile>>,
    pub chunks: Vec<Chunk>,
}

/// Chunks in the order of their partitions.
pub(crate) struct Output(Vec<Chunk>);

impl OutputSpace {
    pub fn new(limit_bytes: usize, spill_budget: Arc<SpillBudget>) -> Arc<Self> {
        Arc::new(Self { limit_bytes, used_bytes: AtomicUsize::new(0), spill_budget })
    }

    fn try_reserve_memory(&self, byte_count: usize) -> bool {
        let add_bytes = |total: usize| Some(total + byte_count).filter(|total| *total <= self.limit_bytes);
        self.used_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_bytes).is_ok()
    }
}

impl Drop for Segment {
    fn drop(&mut self) {
        if let Self::Memory(bytes, space) = self {
            space.used_bytes.fetch_sub(bytes.len(), Ordering::Relaxed);
        }
    }
}

impl ChunkStore {
    pub fn new(space: Arc<OutputSpace>) -> Self {
        Self { space, file: None, chunks: Vec::new() }
    }

    /// Stores the chunks in `bytes`. It blocks if they do not fit in memory.
    pub fn add_chunks(&mut self, bytes: Bytes, headers: impl IntoIterator<Item = ChunkHeader>) -> Result<()> {
        let segment = Arc::new(match self.space.try_reserve_memory(bytes.len()) {
            true => Segment::Memory(bytes, self.space.clone()),
            false => self.spill_bytes(&bytes).map_err(|error| {
                Error::invalid_input(format!(
                    "cannot spill the rows of a query: {error}; filter its inputs first"
                ))
            })?,
        });
        self.chunks.extend(headers.into_iter().map(|header| Chunk { header, segment: segment.clone() }));
        Ok(())
    }

    fn spill_bytes(&mut self, bytes: &[u8]) -> std::io::Result<Segment> {
        let file = match &self.file {
            Some(file) => file,
            None => self.file.insert(Arc::new(SpillFile::create(self.space.spill_budget.clone())?)),
        };
        Ok(Segment::File(file.clone(), file.append_bytes(bytes)?.start))
    }
}

impl Chunk {
    pub fn is_spilled(&self) -> bool {
        matches!(*self.segment, Segment::File(..))
    }

    /// Blocks if the chunk is spilled.
    pub fn read_bytes(&self) -> Result<Bytes> {
        let Range { start, end } = self.header.range;
        match &*self.segment {
            Segment::Memory(bytes, _) => Ok(bytes.slice(start..end)),
            Segment::File(file, offset) => {
                (file.read_range(offset + start as u64..offset + end as u64)).map(Bytes::from).map_err(
                    |error| Error::unavailable(format!("cannot read the spilled rows of a query: {error}")),
                )
            }
        }
    }
}

impl Output {
    pub fn new(mut chunks: Vec<Chunk>) -> Self {
        chunks.sort_by_key(|chunk| chunk.header.partition);
        Self(chunks)
    }

    pub fn get_chunks(&self, partitions: &Range<u32>) -> &[Chunk] {
        let find_start = |partition: u32| self.0.partition_point(|chunk| chunk.header.partition < partition);
        self.0.get(find_start(partitions.start)..find_start(partitions.end)).unwrap_or_default()
    }
}
