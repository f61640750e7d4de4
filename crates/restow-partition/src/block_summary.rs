//! What a node keeps in memory about each block of a segment, so that a query reads the disk few times.

use std::ops::{Bound, Range};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use restow_format::{BlockSource, BlockStore, DataBlockReader, KeyFilter, KeyHash, ValueRange};
use restow_types::{BlockDescriptor, ColumnId, Error, KeyAxis, KeyCell, Manifest, Result, Value};
use serde::{Deserialize, Serialize};

use crate::{IndexLayout, compute_keys, compute_value_key};

/// 16 bits for each key give 0.5% false positives, and the least that is kept, 8 bits, 3%.
const KEYS_PER_WORD: usize = 4;
const MAX_KEYS_PER_WORD: usize = 8;
/// With blocks of 2 MiB, filters take at most 0.4% of a partition's bytes. Keys of 250 rows take 0.07%.
const MAX_FILTER_WORDS: usize = 1024;
/// The newest rows of a partition are in segments of one block, which have few rows of each key.
const MAX_FIRST_FILTER_WORDS: usize = 8192;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct BlockSummary {
    /// The start of its dictionaries, directories and footer, if they are adjacent.
    metadata_offset: Option<u64>,
    /// A [`KeyFilter`] of the first axis, or empty.
    key_filter: Bytes,
}

fn get_hash_axis(layout: &IndexLayout) -> KeyAxis {
    KeyAxis { is_hashed: true, ..layout.axes[0] }
}

impl BlockSummary {
    pub fn compute(layout: &IndexLayout, reader: &DataBlockReader, is_first_block: bool) -> Result<Self> {
        let mut summary = Self { metadata_offset: reader.find_metadata_offset(), key_filter: Bytes::new() };
        if layout.order.is_some() {
            return Ok(summary);
        }
        let axis = get_hash_axis(layout);
        let max_word_count = if is_first_block { MAX_FIRST_FILTER_WORDS } else { MAX_FILTER_WORDS };
        let mut hashes = Vec::new();
        for zone in 0..reader.get_zone_count() {
            let chunk = reader.read_chunks(&[(zone, axis.column)])?.remove(0);
            let chunk =
                chunk.ok_or_else(|| Error::corruption("a block of a segment lacks its key column"))?;
            let mut keys = compute_keys(axis, &chunk.decode_all()?)?;
            keys.dedup();
            hashes.extend(keys.into_iter().map(|key| KeyHash(key as u64)));
            if hashes.len() > max_word_count * MAX_KEYS_PER_WORD {
                return Ok(summary);
            }
        }
        let word_count = hashes.len().div_ceil(KEYS_PER_WORD).min(max_word_count);
        summary.key_filter = KeyFilter::build_words(&hashes, word_count).into();
        Ok(summary)
    }
}

/// A value that a query compares the first axis with.
pub struct LookupKey<'a> {
    pub value: &'a Value,
    hash: KeyHash,
}

impl<'a> LookupKey<'a> {
    /// Returns the keys of a query that `cell` can hold, or `None` unless it tests a sorted index for equality.
    pub fn list_keys(
        layout: &IndexLayout,
        cell: &KeyCell,
        find_ranges: impl Fn(ColumnId) -> Option<&'a [ValueRange]>,
    ) -> Option<Vec<Self>> {
        let axis = layout.axes[0];
        let mut keys = Vec::new();
        for (start, end) in find_ranges(axis.column).filter(|_| layout.order.is_none())? {
            let (Bound::Included(value), true) = (start, start == end) else { return None };
            if cell.0[0].contains_key(compute_value_key(axis, value)) {
                keys.push(Self {
                    value,
                    hash: KeyHash(compute_value_key(get_hash_axis(layout), value) as u64),
                });
            }
        }
        Some(keys)
    }
}

/// The bounds and key filters of a sorted segment's blocks.
#[derive(Default)]
pub(crate) struct KeyDirectory {
    /// Sorted by their least keys, without the blocks whose keys are all null.
    blocks: Vec<KeyBlock>,
}

struct KeyBlock {
    /// That in the manifest.
    position: u32,
    /// The index of the block with the greatest `max` up to this one. Only overlapping runs make that another block.
    max_index: u32,
    min: Value,
    /// `None` if there is no upper bound.
    max: Option<Value>,
    key_filter: Bytes,
}

impl KeyBlock {
    fn is_before(&self, value: &Value) -> bool {
        self.max.as_ref().is_some_and(|max| max < value)
    }
}

impl KeyDirectory {
    pub fn new(layout: &IndexLayout, manifest: &Manifest, summaries: &[BlockSummary]) -> Self {
        let describe_block = |((block, summary), position): ((&Arc<BlockDescriptor>, &BlockSummary), u32)| {
            let bounds = block.as_data()?.statistics.get_column(layout.axes[0].column)?.into_owned();
            let key_filter = summary.key_filter.clone();
            Some(KeyBlock { position, max_index: 0, min: bounds.min?, max: bounds.max, key_filter })
        };
        let blocks = manifest.blocks.iter().zip(summaries).zip(0..).filter(|_| layout.order.is_none());
        let mut blocks = Vec::from_iter(blocks.filter_map(describe_block));
        blocks.sort_by(|left, right| left.min.cmp(&right.min));
        let mut max_index = 0;
        for index in 0..blocks.len() {
            if blocks[index].max.as_ref().is_none_or(|max| blocks[max_index].is_before(max)) {
                max_index = index;
            }
            blocks[index].max_index = max_index as u32;
        }
        Self { blocks }
    }

    /// Iterates over the positions in the manifest of at least the blocks that have `key`.
    pub fn iter_blocks(&self, key: &LookupKey) -> impl Iterator<Item = u32> {
        let start = self.blocks.partition_point(|it| self.blocks[it.max_index as usize].is_before(key.value));
        let blocks = self.blocks[start..].iter().take_while(|block| block.min <= *key.value);
        let blocks = blocks.filter(|block| {
            !block.is_before(key.value)
                && KeyFilter::from_bytes(&block.key_filter).is_none_or(|it| it.may_contain(key.hash))
        });
        blocks.map(|block| block.position)
    }
}

/// The blocks of a segment's file, by their position in the manifest.
pub(crate) struct SegmentFile(Vec<Arc<dyn BlockSource>>);

impl SegmentFile {
    /// A read that fails sets `is_corrupt`.
    pub fn new(
        file: &dyn BlockStore,
        manifest: &Manifest,
        summaries: &[BlockSummary],
        is_corrupt: &Arc<AtomicBool>,
    ) -> Result<Self> {
        let open_block = |(block, summary): (&Arc<BlockDescriptor>, &BlockSummary)| {
            let length = block.fingerprint.length;
            let metadata = summary.metadata_offset.unwrap_or(length)..length;
            Ok(Arc::new(SegmentBlock {
                source: file.open_block(block)?,
                metadata,
                is_corrupt: is_corrupt.clone(),
            }) as Arc<dyn BlockSource>)
        };
        manifest.blocks.iter().zip(summaries).map(open_block).collect::<Result<_>>().map(Self)
    }
}

impl BlockStore for SegmentFile {
    fn open_block(&self, block: &BlockDescriptor) -> Result<Arc<dyn BlockSource>> {
        let source = self.0.get(block.id.index as usize).cloned();
        source.ok_or_else(|| Error::corruption(format!("block {} is not in the segment", block.id)))
    }
}

/// Reads the dictionaries and directories of a block from the disk together with its footer.
struct SegmentBlock {
    source: Arc<dyn BlockSource>,
    metadata: Range<u64>,
    is_corrupt: Arc<AtomicBool>,
}

impl SegmentBlock {
    fn is_footer(&self, range: &Range<u64>) -> bool {
        range.start > self.metadata.start && range.end == self.metadata.end
    }
}

impl BlockSource for SegmentBlock {
    fn read_ranges(&self, ranges: &[Range<u64>]) -> Result<Vec<Bytes>> {
        if matches!(ranges, [range] if self.is_footer(range)) {
            self.source.prefetch_range(self.metadata.clone());
        }
        self.source.read_ranges(ranges).inspect_err(|_| _ = self.report_corruption())
    }

    fn is_local(&self) -> bool {
        true
    }

    fn prefetch_range(&self, range: Range<u64>) {
        self.source.prefetch_range(if self.is_footer(&range) { self.metadata.clone() } else { range });
    }

    fn evict_cached_pages(&self) {
        self.source.evict_cached_pages();
    }

    fn report_corruption(&self) -> bool {
        self.is_corrupt.store(true, Ordering::Relaxed);
        false
    }
}
