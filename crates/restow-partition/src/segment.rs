//! An immutable part of a partition.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Instant;

use parking_lot::Mutex;
use restow_format::{BlockStore, ContainerFile, DataBlockReader, DeletedRows, EncodedBlock, prefetch_value};
use restow_types::{
    BlockDescriptor, ContentHash, Error, ErrorKind, GlobalIndexDefinition, KeyCell, Lineage, Manifest,
    Result, RowIdSet, SegmentHeader, Statistics, TableId, deserialize, serialize,
};

use crate::block_summary::{BlockSummary, KeyDirectory, SegmentFile};
use crate::block_tree::BlockTree;
use crate::{IndexLayout, LookupKey, SourceBlock};

/// Version 2 lacks the summaries of blocks. A file of any other is discarded, and its rows are copied again.
const FORMAT_VERSION: u32 = 3;
/// A query tests few columns, so it loads the statistics of more than this many only as it needs them.
const MAX_PREFETCHED_COLUMN_COUNT: usize = 12;

/// Identifies the partition that a segment file belongs to. It is equal for all copies of that partition.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct PartitionFingerprint(ContentHash);

impl PartitionFingerprint {
    pub fn compute(
        table: TableId,
        lineage: Lineage,
        definition: &GlobalIndexDefinition,
        cell: &KeyCell,
    ) -> Self {
        Self(ContentHash::compute(&serialize(&(table, lineage, definition, cell))))
    }
}

/// Returns the checkpoint of a segment's file. The file's checksums cover it, and it is durable after the blocks.
pub(crate) fn encode_header(
    partition: PartitionFingerprint,
    header: &SegmentHeader,
    summaries: &[BlockSummary],
) -> Vec<u8> {
    [&FORMAT_VERSION.to_le_bytes()[..], &serialize(&(partition.0, header, summaries))].concat()
}

fn decode_header(
    bytes: &[u8],
    is_accepted: impl Fn(PartitionFingerprint, &RowIdSet) -> bool,
) -> Result<(SegmentHeader, Vec<BlockSummary>)> {
    let fields = match bytes.split_first_chunk().map(|(version, bytes)| (u32::from_le_bytes(*version), bytes))
    {
        Some((FORMAT_VERSION, bytes)) => deserialize(bytes),
        Some((2, bytes)) => deserialize(bytes).map(|(hash, header): (_, SegmentHeader)| {
            let summaries = vec![BlockSummary::default(); header.manifest.blocks.len()];
            (hash, header, summaries)
        }),
        _ => return Err(Error::corruption("the segment is unfinished, or of another version")),
    };
    let (hash, header, summaries) = fields.map_err(|error| error.with_kind(ErrorKind::Corruption))?;
    if !is_accepted(PartitionFingerprint(hash), &header.row_ids) {
        return Err(Error::corruption("the segment belongs to another partition, or to a lost history"));
    }
    Ok((header, summaries))
}

pub struct SegmentBlocks {
    pub manifest: Arc<Manifest>,
    pub store: Box<dyn BlockStore>,
    pub decoded_bytes: u64,
    /// `None` for a small segment, which is only in memory.
    pub(crate) path: Option<PathBuf>,
    /// Present for a **buffered** segment: one of new rows that is only in memory, whatever its size, until it is spilled
    /// with others. It is when the first of them was encoded.
    pub buffer_time: Option<Instant>,
    /// Those that it was written for. A [`Segment`] can name fewer, as the input of a merge that drops the others.
    pub(crate) stored_row_ids: RowIdSet,
    /// Those of all its blocks.
    pub(crate) statistics: Statistics,
    encoded_bytes: u64,
    tree: BlockTree,
    keys: KeyDirectory,
    /// Whether a read of its file has failed, or has failed its checksum.
    pub(crate) is_corrupt: Arc<AtomicBool>,
    pub(crate) usage: Mutex<SegmentUsage>,
}

#[derive(Clone, Copy)]
pub(crate) struct SegmentUsage {
    /// The scans that have read rows of the segment.
    pub scan_count: u64,
    /// That of the last one, or of the segment's opening.
    pub time: Instant,
    /// Whether the last one waited for the disk, or else whether the segment has a file.
    pub is_cold: bool,
}

impl SegmentBlocks {
    /// Iterates over the positions of at least the blocks that have `key`. It reads nothing from the disk.
    pub fn iter_key_blocks(&self, key: &LookupKey) -> impl Iterator<Item = u32> {
        self.keys.iter_blocks(key)
    }

    /// Returns the ascending positions of at least the blocks whose statistics pass `may_match`.
    pub fn list_matching_blocks(&self, may_match: impl Fn(&Statistics) -> bool) -> Vec<u32> {
        self.tree.list_blocks(may_match)
    }

    /// Returns whether the next scan is likely to wait for the disk.
    pub fn is_cold(&self) -> bool {
        self.usage.lock().is_cold
    }

    pub fn record_scan(&self, now: Instant, has_waited_for_disk: bool) {
        let mut usage = self.usage.lock();
        *usage = SegmentUsage {
            scan_count: usage.scan_count + 1,
            time: now,
            is_cold: has_waited_for_disk && self.path.is_some(),
        };
    }

    pub fn open_block(&self, block: &BlockDescriptor) -> Result<SourceBlock> {
        let reader = DataBlockReader::open(self.store.open_block(block)?, &block.fingerprint)?;
        Ok(SourceBlock { reader, row_id_base: block.as_data().map_or(0, |data| data.row_offset_base as i64) })
    }

    /// Reads a whole block, and checks it against its hash.
    pub fn read_block(&self, block: &BlockDescriptor) -> Result<EncodedBlock> {
        let range = 0..block.fingerprint.length;
        let bytes = self.store.open_block(block)?.read_ranges(std::slice::from_ref(&range))?.remove(0);
        let encoded = EncodedBlock::from_bytes(bytes).ok().filter(|it| it.fingerprint == block.fingerprint);
        encoded.ok_or_else(|| Error::corruption(format!("block {} of a segment has another hash", block.id)))
    }

    pub fn sum_encoded_bytes(&self) -> u64 {
        self.encoded_bytes
    }
}

#[derive(Clone)]
pub struct Segment {
    pub row_ids: RowIdSet,
    pub blocks: Arc<SegmentBlocks>,
}

impl Segment {
    pub(crate) fn open_file(
        path: &Path,
        layout: &IndexLayout,
        is_accepted: impl Fn(PartitionFingerprint, &RowIdSet) -> bool,
    ) -> Result<Self> {
        let file = ContainerFile::open_read_only(path)?;
        let (header, summaries) = decode_header(&file.read_checkpoint()?, is_accepted)?;
        Self::new(layout, header, &summaries, Box::new(file), Some(path.to_owned()))
    }

    pub(crate) fn new(
        layout: &IndexLayout,
        header: SegmentHeader,
        summaries: &[BlockSummary],
        mut store: Box<dyn BlockStore>,
        path: Option<PathBuf>,
    ) -> Result<Self> {
        let SegmentHeader { row_ids, manifest, decoded_bytes } = header;
        if summaries.len() != manifest.blocks.len() || manifest.iter_data_blocks().count() != summaries.len()
        {
            return Err(Error::corruption("the segment has no summary or no statistics of some block"));
        }
        let is_corrupt = Arc::default();
        if path.is_some() {
            store = Box::new(SegmentFile::new(store.as_ref(), &manifest, summaries, &is_corrupt)?);
        }
        let (tree, statistics) = BlockTree::new(&manifest);
        let encoded_bytes = manifest.blocks.iter().map(|block| block.fingerprint.length).sum();
        let keys = KeyDirectory::new(layout, &manifest, summaries);
        let usage = Mutex::new(SegmentUsage { scan_count: 0, time: Instant::now(), is_cold: path.is_some() });
        Ok(Self {
            row_ids: row_ids.clone(),
            blocks: Arc::new(SegmentBlocks {
                manifest,
                store,
                decoded_bytes,
                path,
                buffer_time: None,
                stored_row_ids: row_ids,
                statistics,
                encoded_bytes,
                tree,
                keys,
                is_corrupt,
                usage,
            }),
        })
    }

    /// Starts loading into the CPU's caches what a query reads of each of `segments` before its blocks.
    pub(crate) fn prefetch_headers(segments: &[Self]) {
        segments.iter().for_each(|segment| prefetch_value(&*segment.blocks));
        for Self { row_ids, blocks } in segments {
            prefetch_value(row_ids.get_ranges());
            prefetch_value(&*blocks.manifest);
            prefetch_value(&*blocks.store);
            let columns = &blocks.statistics.columns;
            if columns.len() <= MAX_PREFETCHED_COLUMN_COUNT {
                columns.iter().for_each(|(_, statistics)| prefetch_value(&*statistics));
            }
        }
    }

    pub fn to_header(&self) -> SegmentHeader {
        SegmentHeader {
            row_ids: self.row_ids.clone(),
            manifest: self.blocks.manifest.clone(),
            decoded_bytes: self.blocks.decoded_bytes,
        }
    }

    /// A scan that has the segment open can still read it. A file that remains is found again at the next start.
    pub fn delete_file(&self) {
        self.blocks.path.iter().for_each(|path| _ = std::fs::remove_file(path));
    }

    pub fn has_any_row(&self, rows: &DeletedRows) -> Result<bool> {
        for block in &self.blocks.manifest.blocks {
            let SourceBlock { reader, row_id_base } = self.blocks.open_block(block)?;
            if rows.overlaps_block(&reader, row_id_base)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(crate) fn is_same_as(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.blocks, &other.blocks)
    }
}
