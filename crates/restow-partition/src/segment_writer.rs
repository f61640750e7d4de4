//! Orders and encodes rows as the blocks of one segment.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::{concat_batches, take_arrays, take_record_batch};
use bytes::Bytes;
use restow_format::{
    BlockStore, BlockStreamWriter, ContainerFile, DataBlockReader, EncodedBlock, ResidentBlockStore,
};
use restow_types::{
    BlockContent, BlockDescriptor, BlockId, Column, ColumnStatistics, ContentHash, DataBlockInfo, Error,
    KeyCell, Manifest, Result, RowIdSet, SegmentHeader, Statistics, Value, serialize,
};

use crate::block_summary::BlockSummary;
use crate::hung_writes::track_write;
use crate::merge::{MIN_GROWTH_FACTOR, write_merged_segment};
use crate::segment::encode_header;
use crate::{IndexLayout, PartitionFingerprint, RowExtractor, Segment, SourceBlock};

/// A smaller segment stays in memory: it is soon merged, and is cheap to copy again after a restart.
const MIN_FILE_BYTES: usize = 512 << 10;
/// A small node never merges a segment in a k-d order of this decoded size, so it gets a file however well it compresses.
const MIN_ORDERED_FILE_DECODED_BYTES: u64 = 3 << 19;
/// Rows are reordered in pieces of this many, which stay in the CPU's cache until they are encoded.
const ROWS_PER_PIECE: usize = 1 << 13;

/// Each call of [`Self::write_run`] orders the pending rows, so the caller decides how much memory is used.
pub struct SegmentWriter {
    layout: Arc<IndexLayout>,
    partition: PartitionFingerprint,
    directory: PathBuf,
    pending_batches: Vec<RecordBatch>,
    pending_bytes: usize,
    max_run_bytes: usize,
    /// The greatest sort value that has been written.
    max_value: Option<Value>,
    has_overlapping_runs: bool,
    run_count: u64,
    descriptors: Vec<Arc<BlockDescriptor>>,
    summaries: Vec<BlockSummary>,
    decoded_bytes: u64,
    /// The blocks that are not in `file`.
    blocks: Vec<(BlockId, EncodedBlock)>,
    file: Option<(PathBuf, ContainerFile)>,
    /// Present if the segment is to be buffered. See [`crate::SegmentBlocks::buffer_time`].
    buffer_time: Option<Instant>,
}

impl SegmentWriter {
    pub(crate) fn new(layout: Arc<IndexLayout>, partition: PartitionFingerprint, directory: &Path) -> Self {
        Self {
            layout,
            partition,
            directory: directory.to_owned(),
            pending_batches: Vec::new(),
            pending_bytes: 0,
            max_run_bytes: 0,
            max_value: None,
            has_overlapping_runs: false,
            run_count: 0,
            descriptors: Vec::new(),
            summaries: Vec::new(),
            decoded_bytes: 0,
            blocks: Vec::new(),
            file: None,
            buffer_time: None,
        }
    }

    /// With `buffer_time`, the segment gets no file, whatever its size.
    pub fn with_buffer_time(mut self, buffer_time: Option<Instant>) -> Self {
        self.buffer_time = buffer_time;
        self
    }

    pub fn add_rows(&mut self, rows: RecordBatch) {
        if rows.num_rows() > 0 {
            self.pending_bytes += measure_batch(&rows);
            self.pending_batches.push(rows);
        }
    }

    pub fn get_pending_bytes(&self) -> usize {
        self.pending_bytes
    }

    /// Writes the pending rows in the index's order.
    pub fn write_run(&mut self) -> Result<()> {
        self.write_run_through(None)
    }

    /// With `last_value`, which needs a sorted layout, the rows that have a greater sort value stay pending.
    pub(crate) fn write_run_through(&mut self, last_value: Option<&Option<Value>>) -> Result<()> {
        self.max_run_bytes = self.max_run_bytes.max(self.pending_bytes);
        let Some(rows) = self.take_pending_rows()? else { return Ok(()) };
        let zone_rows = IndexLayout::choose_zone_rows(rows.num_rows());
        let mut order = self.layout.order_rows(&rows, zone_rows)?;
        let layout = self.layout.clone();
        let get_value = |row: u32| layout.get_sort_value(&rows, row as usize);
        if let Some(last_value) = last_value {
            let count =
                order.values().partition_point(|row| get_value(*row).is_ok_and(|it| it <= *last_value));
            self.add_rows(take_record_batch(&rows, &order.slice(count, order.len() - count))?);
            order = order.slice(0, count);
        }
        if layout.order.is_none() && !order.is_empty() {
            self.has_overlapping_runs |= get_value(order.value(0))? < self.max_value;
            self.max_value = self.max_value.take().max(get_value(order.value(order.len() - 1))?);
        }
        self.run_count += 1;
        self.has_overlapping_runs |= layout.order.is_some() && self.run_count >= MIN_GROWTH_FACTOR;
        let pieces = (0..order.len()).step_by(ROWS_PER_PIECE).map(|start| {
            let positions = order.slice(start, ROWS_PER_PIECE.min(order.len() - start));
            Ok(take_arrays(rows.columns(), &positions, None)?)
        });
        self.write_pieces(pieces, &mut layout.create_block_writer(zone_rows))
    }

    /// Writes `batches` as they are. `writer` is empty, and is so again after a success.
    pub(crate) fn write_unordered_rows(
        &mut self,
        batches: &[RecordBatch],
        writer: &mut BlockStreamWriter,
    ) -> Result<()> {
        let Some(first) = batches.first() else { return Ok(()) };
        let rows = concat_batches(first.schema_ref(), batches)?;
        self.write_pieces([Ok(rows.columns().to_vec())].into_iter(), writer)
    }

    /// Adds a block of another copy of the partition, after checking it against its hash.
    pub fn copy_block(&mut self, descriptor: &BlockDescriptor, bytes: Bytes) -> Result<()> {
        let (block, info) = check_copied_block(descriptor, bytes)?;
        self.add_block(block, info.clone())?;
        self.store_blocks()
    }

    /// Like [`Self::copy_block`], but adds only the rows that are in `cell` and in `row_ids`, as pending rows.
    pub fn copy_block_rows(
        &mut self,
        descriptor: &BlockDescriptor,
        bytes: Bytes,
        cell: &KeyCell,
        row_ids: &RowIdSet,
    ) -> Result<()> {
        let (block, info) = check_copied_block(descriptor, bytes)?;
        let source = SourceBlock {
            reader: DataBlockReader::from_block(&block)?,
            row_id_base: info.row_offset_base as i64,
        };
        self.add_rows(RowExtractor::read_cell(&self.layout, cell, &source, row_ids)?);
        Ok(())
    }

    fn add_block(&mut self, block: EncodedBlock, info: DataBlockInfo) -> Result<()> {
        let id = BlockId { index: self.descriptors.len() as u32, ..BlockId::default() };
        let content = BlockContent::Data(info);
        self.descriptors.push(Arc::new(BlockDescriptor { id, fingerprint: block.fingerprint, content }));
        let reader = DataBlockReader::from_block(&block)?;
        self.summaries.push(BlockSummary::compute(&self.layout, &reader, id.index == 0)?);
        self.decoded_bytes += reader.get_decoded_size();
        self.blocks.push((id, block));
        Ok(())
    }

    /// Moves the blocks to the segment's file, if they are large enough for one.
    pub fn store_blocks(&mut self) -> Result<()> {
        let encoded_bytes = self.blocks.iter().map(|(_, it)| it.bytes.len()).sum();
        let is_large = needs_file(&self.layout, encoded_bytes, self.decoded_bytes);
        if self.file.is_none() && is_large && self.buffer_time.is_none() {
            let _write = track_write(0);
            std::fs::create_dir_all(&self.directory).map_err(|error| {
                Error::unavailable(format!("cannot create {}: {error}", self.directory.display()))
            })?;
            let path = self.directory.join(format!("{:016x}.segment", rand::random::<u64>()));
            self.file = Some((path.clone(), ContainerFile::create(&path, Default::default())?));
        }
        let Some((_, file)) = &self.file else { return Ok(()) };
        self.blocks.drain(..).try_for_each(|(id, block)| {
            let _write = track_write(block.bytes.len() as u64);
            file.write_block(id, &block.bytes)
        })
    }

    /// The caller has added every row of the cell that has one of `row_ids`, and no other row.
    /// Sorted runs that overlap, and more than a few k-d runs, are merged with the memory of the largest, since a query
    /// would read each.
    pub fn finish(mut self, row_ids: RowIdSet) -> Result<Segment> {
        self.write_run()?;
        self.store_blocks()?;
        if !self.has_overlapping_runs {
            return self.assemble_segment(row_ids);
        }
        let writer = Self::new(self.layout.clone(), self.partition, &self.directory);
        let layout = self.layout.clone();
        let memory_bytes = self.max_run_bytes as u64;
        let inputs = [self.assemble_segment(row_ids)?];
        let merged =
            write_merged_segment(writer, &layout, &inputs, restow_format::DeletedRows::NONE, memory_bytes);
        inputs[0].delete_file();
        merged
    }

    /// Encodes the pending rows, whose `_row_id`s are offsets from a base that is not known yet. It writes no file.
    pub fn prepare_segment(mut self) -> Result<PreparedSegment> {
        assert!(self.descriptors.is_empty(), "a prepared segment is one run");
        self.write_run()?;
        Ok(PreparedSegment(self))
    }

    pub(crate) fn assemble_segment(mut self, row_ids: RowIdSet) -> Result<Segment> {
        let blocks = std::mem::take(&mut self.descriptors);
        let get_base = |block: &BlockDescriptor| block.as_data().map(|data| data.row_offset_base);
        let hashes = Vec::from_iter(blocks.iter().map(|block| (block.fingerprint.hash, get_base(block))));
        let row_count =
            blocks.iter().filter_map(|block| block.as_data()).map(|it| it.statistics.row_count).sum();
        let hash = ContentHash::compute(&serialize(&hashes));
        let manifest = Arc::new(Manifest { hash, row_count, blocks, ..Manifest::default() });
        let header = SegmentHeader { row_ids, manifest, decoded_bytes: self.decoded_bytes };
        if let Some((_, file)) = &self.file {
            let _write = track_write(header.manifest.blocks.iter().map(|it| it.fingerprint.length).sum());
            file.write_checkpoint(encode_header(self.partition, &header, &self.summaries).into())?;
        }
        let (path, store): (_, Box<dyn BlockStore>) = match self.file.take() {
            Some((path, file)) => (Some(path), Box::new(file)),
            None => (None, Box::new(ResidentBlockStore::new(self.blocks.iter().map(|(_, block)| block))?)),
        };
        let mut segment = Segment::new(&self.layout, header, &self.summaries, store, path)?;
        Arc::get_mut(&mut segment.blocks).expect("the segment is new").buffer_time = self.buffer_time;
        Ok(segment)
    }

    fn take_pending_rows(&mut self) -> Result<Option<RecordBatch>> {
        let batches = std::mem::take(&mut self.pending_batches);
        self.pending_bytes = 0;
        Ok(batches.first().map(|first| concat_batches(first.schema_ref(), &batches)).transpose()?)
    }

    fn write_pieces(
        &mut self,
        pieces: impl Iterator<Item = Result<Vec<ArrayRef>>>,
        writer: &mut BlockStreamWriter,
    ) -> Result<()> {
        for piece in pieces {
            writer.write_batch(&piece?)?.into_iter().try_for_each(|it| self.describe_and_add_block(it))?;
        }
        writer.flush_blocks()?.into_iter().try_for_each(|block| self.describe_and_add_block(block))
    }

    fn describe_and_add_block(&mut self, block: EncodedBlock) -> Result<()> {
        let reader = DataBlockReader::from_block(&block)?;
        let merge_zones = |column: &Column| {
            let zones = reader.get_zone_statistics(column.id)?;
            let zones =
                zones.ok_or_else(|| Error::internal(format!("a new block lacks column {}", column.id)))?;
            let mut statistics = ColumnStatistics::default();
            (0..reader.get_zone_count()).for_each(|zone| statistics.merge(&zones.get_zone(zone)));
            Ok((column.id, statistics))
        };
        let ColumnStatistics { min: Some(Value::Int(min)), max: Some(Value::Int(max)), .. } =
            merge_zones(&self.layout.columns[0])?.1
        else {
            return Err(Error::internal("a new block has no row id"));
        };
        let columns = self.layout.columns[1..].iter().map(merge_zones).collect::<Result<_>>()?;
        let statistics = Statistics { row_count: reader.get_row_count() as u64, columns };
        let row_offsets = min as u64..max as u64 + 1;
        self.add_block(block, DataBlockInfo { statistics, row_offset_base: 0, row_offsets })
    }
}

/// The ordered and encoded rows of an append that has not committed. Giving them their ids costs nothing for each row.
pub struct PreparedSegment(SegmentWriter);

impl PreparedSegment {
    pub fn sum_bytes(&self) -> usize {
        self.0.blocks.iter().map(|(_, block)| block.bytes.len()).sum()
    }

    /// The rows are all those of the cell that have one of `row_ids`, the first of which has the offset 0.
    pub fn into_segment(self, row_ids: RowIdSet) -> Result<Segment> {
        let mut writer = self.0;
        let base = row_ids.get_ranges().first().map_or(0, |range| range.start);
        for descriptor in &mut writer.descriptors {
            let BlockContent::Data(data) = &mut Arc::make_mut(descriptor).content else { continue };
            data.row_offset_base = base;
            data.row_offsets = base + data.row_offsets.start..base + data.row_offsets.end;
            if !row_ids.contains_range(&data.row_offsets) {
                return Err(Error::internal(format!("a prepared block has the ids {:?}", data.row_offsets)));
            }
        }
        writer.with_buffer_time(Some(Instant::now())).assemble_segment(row_ids)
    }
}

impl Drop for SegmentWriter {
    fn drop(&mut self) {
        self.file.iter().for_each(|(path, _)| _ = std::fs::remove_file(path));
    }
}

fn check_copied_block(descriptor: &BlockDescriptor, bytes: Bytes) -> Result<(EncodedBlock, &DataBlockInfo)> {
    let block = EncodedBlock::from_bytes(bytes)?;
    let info = descriptor.as_data().filter(|_| block.fingerprint == descriptor.fingerprint);
    Ok((block, info.ok_or_else(|| Error::corruption("a copied block has another hash"))?))
}

pub(crate) fn needs_file(layout: &IndexLayout, encoded_bytes: usize, decoded_bytes: u64) -> bool {
    encoded_bytes >= MIN_FILE_BYTES
        || (layout.order.is_some() && decoded_bytes >= MIN_ORDERED_FILE_DECODED_BYTES)
}

/// Counts only the bytes of the batch's own rows, since batches share the buffer that they were received in.
pub(crate) fn measure_batch(batch: &RecordBatch) -> usize {
    batch.columns().iter().map(|array| array.to_data().get_slice_memory_size().unwrap_or(0)).sum()
}
