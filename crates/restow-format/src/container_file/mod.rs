//! The container file: the blocks of one replica, and a checkpoint of its state.
//!
//! Crash safety rests on four rules.
//!
//! 1. A block and the journal record that locates it become durable in one sync. Recovery checks the
//!    blocks of the last batch of records against their checksums, because a crash can keep a record and
//!    lose its block.
//! 2. A metadata block is synced before the root that names it, and that root replaces the older of two.
//! 3. An extent is erased or reused only after the record that frees it is durable.
//! 4. A failed sync may have lost every unsynced write, although a later sync would succeed. So it discards the
//!    unsynced blocks, and the next sync starts a new generation.

mod allocator;
mod corruption;
mod device;
mod layout;
mod linked_file;
mod read_scheduler;
mod recovery;
mod running_reads;
mod stored_block;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use restow_types::{BlockDescriptor, BlockId, Error, Result};
use xxhash_rust::xxh3::xxh3_64;

use self::allocator::Allocator;
use self::device::Device;
pub use self::device::raise_open_file_limit;
use self::layout::{
    Extent, ExtentChange, JournalRecord, MetadataBlock, RECORD_BYTES, Root, encode_header, encode_record,
};
use self::linked_file::{LinkedFile, replace_file};
pub use self::read_scheduler::{lower_thread_read_priority, read_thread_disk_time, set_disk_wait_listener};
pub use self::running_reads::RunningReads;
use self::stored_block::CorruptionListener;
pub use self::stored_block::StoredBlock;
use crate::{BlockSource, BlockStore};

/// An open container file. Every method may be called from many threads at once.
///
/// Locks are taken in the order `journal`, `allocator`, `table`.
pub struct ContainerFile {
    device: Arc<dyn Device>,
    journal: Mutex<Journal>,
    allocator: Mutex<Allocator>,
    table: RwLock<ExtentTable>,
    corruption_listener: CorruptionListener,
    /// Whether a read of the current metadata block has failed its checksum.
    has_corrupt_checkpoint: AtomicBool,
    is_writable: bool,
}

#[derive(Default)]
struct ExtentTable {
    blocks: BTreeMap<BlockId, Arc<StoredBlock>>,
    /// The changes to `blocks` that are not durable yet, in order.
    unsynced_changes: Vec<ExtentChange>,
    /// The number of durable changes since the file was opened.
    synced_change_count: u64,
    /// The extents to release, each once `synced_change_count` has reached its number.
    freed_ranges: Vec<(u64, Range<u64>)>,
    failed_sync_count: u64,
}

impl ExtentTable {
    fn get_change_count(&self) -> u64 {
        self.synced_change_count + self.unsynced_changes.len() as u64
    }

    fn remove_block(&mut self, id: BlockId) {
        if let Some(block) = self.blocks.remove(&id) {
            block.is_freed.store(true, Ordering::SeqCst);
            self.unsynced_changes.push(ExtentChange { block: id, extent: None });
            self.freed_ranges.push((self.get_change_count(), block.extent.get_pages_range()));
        }
    }
}

#[derive(Default)]
struct Journal {
    /// The roots of the even and the odd generation. Their extents are in use.
    roots: [Option<Root>; 2],
    generation: u64,
    record_count: u64,
    /// Whether no record may be added to this generation.
    needs_generation: bool,
    /// Whether the checkpoint is known to be empty, so that it need not be read.
    is_checkpoint_empty: bool,
}

impl Journal {
    fn get_root(&self) -> Root {
        self.roots[self.generation as usize % 2].expect("an open file has a root")
    }
}

impl ContainerFile {
    /// Creates a file with no blocks, atomically and durably, replacing any file at `path`.
    pub fn create(path: &Path, checkpoint: Bytes) -> Result<Self> {
        raise_open_file_limit();
        let fill = |file| {
            let device = LinkedFile::new(path, file).map_err(convert_io_error)?;
            Self::create_on_device(Arc::new(device), checkpoint)
        };
        replace_file(path, convert_io_error, fill)
            .map_err(|error| error.with_context(format!("cannot create {}", path.display())))
    }

    /// Opens a file for writing. Every block that the result contains is durable.
    pub fn open(path: &Path) -> Result<Self> {
        Self::open_path(path, true)
    }

    /// Opens a file without changing it.
    pub fn open_read_only(path: &Path) -> Result<Self> {
        Self::open_path(path, false)
    }

    fn open_path(path: &Path, is_writable: bool) -> Result<Self> {
        raise_open_file_limit();
        let file = File::options().read(true).write(is_writable).open(path);
        let device = file.and_then(|file| LinkedFile::new(path, file)).map_err(convert_io_error);
        device
            .and_then(|device| Self::open_on_device(Arc::new(device), is_writable))
            .map_err(|error| error.with_context(format!("cannot open {}", path.display())))
    }

    fn create_on_device(device: Arc<dyn Device>, checkpoint: Bytes) -> Result<Self> {
        device.write_bytes(0, &encode_header()).map_err(convert_io_error)?;
        let file = Self::assemble(device, Journal::default(), BTreeMap::new())?;
        file.write_checkpoint(checkpoint.clone())?;
        file.write_checkpoint(checkpoint)?;
        Ok(file)
    }

    fn open_on_device(device: Arc<dyn Device>, is_writable: bool) -> Result<Self> {
        let recovered = recovery::recover_file(&*device)?;
        let mut journal = Journal { generation: recovered.root.generation, ..Journal::default() };
        journal.roots[journal.generation as usize % 2] = Some(recovered.root);
        let mut file = Self::assemble(device, journal, recovered.extents)?;
        if !is_writable {
            file.is_writable = false;
            return Ok(file);
        }
        // After a process crash, the recovered state may be only in the page cache (rule 3).
        file.sync_device(&mut file.journal.lock())?;
        // A new generation has a new journal, so a record that recovery rejected can never become valid.
        file.journal.get_mut().needs_generation = true;
        if file.sync().is_err() {
            // The disk may be full. The blocks are readable, and the next sync tries again.
            return Ok(file);
        }
        let allocator = file.allocator.lock();
        allocator
            .iter_free_ranges()
            .try_for_each(|range| file.device.punch_hole(range))
            .map_err(convert_io_error)?;
        file.truncate_free_end(&allocator)?;
        drop(allocator);
        Ok(file)
    }

    fn assemble(
        device: Arc<dyn Device>,
        journal: Journal,
        extents: BTreeMap<BlockId, Extent>,
    ) -> Result<Self> {
        device.disable_read_ahead();
        let root_ranges = journal.roots.iter().flatten().map(Root::get_pages_range);
        let used_ranges = extents.values().map(Extent::get_pages_range).chain(root_ranges).collect();
        let allocator = Allocator::from_used_ranges(used_ranges)
            .ok_or_else(|| Error::corruption("the extent table has overlapping extents"))?;
        let file = Self {
            device,
            journal: Mutex::new(journal),
            allocator: Mutex::new(allocator),
            table: RwLock::default(),
            corruption_listener: CorruptionListener::default(),
            has_corrupt_checkpoint: AtomicBool::new(false),
            is_writable: true,
        };
        let create_block = |(id, extent)| (id, file.create_stored_block(id, extent));
        file.table.write().blocks = extents.into_iter().map(create_block).collect();
        Ok(file)
    }

    pub fn get_running_reads(&self) -> Arc<RunningReads> {
        self.device.get_running_reads()
    }

    fn create_stored_block(&self, id: BlockId, extent: Extent) -> Arc<StoredBlock> {
        let device = self.device.clone();
        let corruption_listener = self.corruption_listener.clone();
        Arc::new(StoredBlock { id, extent, device, corruption_listener, is_freed: AtomicBool::new(false) })
    }

    /// Returns the block, which is durable only after the next [`Self::sync`].
    pub fn get_block(&self, id: BlockId) -> Option<Arc<StoredBlock>> {
        self.table.read().blocks.get(&id).cloned()
    }

    /// Returns whether the block is stored and would survive a crash.
    pub fn is_block_durable(&self, id: BlockId) -> bool {
        let table = self.table.read();
        table.blocks.contains_key(&id) && table.unsynced_changes.iter().all(|change| change.block != id)
    }

    /// Returns the id and length of every stored block, sorted by id.
    pub fn list_blocks(&self) -> Vec<(BlockId, u64)> {
        self.table.read().blocks.iter().map(|(id, block)| (*id, block.get_length())).collect()
    }

    /// Stores a block without syncing it. Storing the same bytes again does nothing.
    pub fn write_block(&self, id: BlockId, bytes: &[u8]) -> Result<()> {
        self.write_block_in_pieces(id, bytes, usize::MAX, None)
    }

    fn write_block_in_pieces(
        &self,
        id: BlockId,
        bytes: &[u8],
        piece_bytes: usize,
        checksum: Option<u64>,
    ) -> Result<()> {
        self.check_writable()?;
        if bytes.is_empty() {
            return Err(Error::invalid_input(format!("block {id} is empty")));
        }
        let failed_sync_count = self.table.read().failed_sync_count;
        let mut extent = self.write_extent(bytes, bytes.len() as u64, piece_bytes)?;
        extent.checksum = checksum.unwrap_or(extent.checksum);
        let mut table = self.table.write();
        if table.failed_sync_count != failed_sync_count {
            drop(table);
            self.release_ranges([extent.get_pages_range()])?;
            return Err(create_discard_error(id));
        }
        if table.blocks.get(&id).is_some_and(|block| block.extent.checksum == Self::UNKNOWN_CHECKSUM) {
            table.remove_block(id);
        }
        let Some(existing) = table.blocks.get(&id).map(|block| block.extent) else {
            table.blocks.insert(id, self.create_stored_block(id, extent));
            table.unsynced_changes.push(ExtentChange { block: id, extent: Some(extent) });
            return Ok(());
        };
        drop(table);
        self.release_ranges([extent.get_pages_range()])?;
        if (existing.length, existing.checksum) != (extent.length, extent.checksum) {
            return Err(Error::invalid_input(format!("block {id} is already stored with different bytes")));
        }
        Ok(())
    }

    /// Stores a block and syncs it.
    pub fn store_block(&self, id: BlockId, bytes: &[u8]) -> Result<()> {
        self.store_block_in_pieces(id, bytes, usize::MAX)
    }

    /// Like [`Self::store_block`], but syncs after each `piece_bytes`, so that another block's sync writes at most
    /// that much of this one.
    pub fn store_block_in_pieces(&self, id: BlockId, bytes: &[u8], piece_bytes: usize) -> Result<()> {
        self.write_block_in_pieces(id, bytes, piece_bytes, None)?;
        self.sync()?;
        self.is_block_durable(id).then_some(()).ok_or_else(|| create_discard_error(id))
    }

    /// Makes every block written before this call durable, unless a failed sync has discarded it. Concurrent
    /// callers share one system call.
    pub fn sync(&self) -> Result<()> {
        let required_change_count = self.table.read().get_change_count();
        let mut journal = self.journal.lock();
        let changes = {
            let table = self.table.read();
            if table.synced_change_count >= required_change_count && !journal.needs_generation {
                return Ok(());
            }
            table.unsynced_changes.clone()
        };
        self.check_writable()?;
        let root = journal.get_root();
        let journal_range = root.get_journal_range();
        let offset = journal_range.start + journal.record_count * RECORD_BYTES;
        if journal.needs_generation || offset + changes.len() as u64 * RECORD_BYTES > journal_range.end {
            let checkpoint = self.read_current_checkpoint(&journal)?;
            return self.write_generation(&mut journal, checkpoint);
        }
        let synced_record_count = journal.record_count;
        let mut bytes = Vec::new();
        for (&change, record_index) in changes.iter().zip(synced_record_count..) {
            let record = JournalRecord { change, synced_record_count };
            bytes.extend(encode_record(&record, root.get_record_seed(record_index)));
        }
        self.device.write_bytes(offset, &bytes).map_err(convert_io_error)?;
        self.sync_device(&mut journal)?;
        journal.record_count += changes.len() as u64;
        self.mark_changes_synced(changes.len())
    }

    /// Durably frees the blocks and returns their space to the file system. Ignores ids that are not stored.
    pub fn free_blocks(&self, ids: &[BlockId]) -> Result<()> {
        self.check_writable()?;
        let mut table = self.table.write();
        ids.iter().for_each(|id| table.remove_block(*id));
        drop(table);
        self.sync()?;
        self.relocate_trailing_metadata()
    }

    /// Rewrites the metadata blocks at lower offsets if they alone keep the file from being truncated.
    fn relocate_trailing_metadata(&self) -> Result<()> {
        let mut journal = self.journal.lock();
        for _ in 0..journal.roots.len() {
            let allocator = self.allocator.lock();
            let mut root_ranges = journal.roots.iter().flatten().map(Root::get_pages_range);
            let Some(last) = root_ranges.find(|range| range.end == allocator.get_end()) else { break };
            // Both generations must fit, or the move would gain nothing.
            if !allocator.iter_free_ranges().any(|free| free.end - free.start >= 2 * (last.end - last.start))
            {
                break;
            }
            drop(allocator);
            let checkpoint = self.read_current_checkpoint(&journal)?;
            self.write_generation(&mut journal, checkpoint)?;
        }
        Ok(())
    }

    /// Returns the bytes last passed to [`Self::write_checkpoint`] or [`Self::create`].
    pub fn read_checkpoint(&self) -> Result<Bytes> {
        self.read_current_checkpoint(&self.journal.lock())
    }

    /// Atomically and durably replaces the checkpoint, and syncs every block written before this call.
    pub fn write_checkpoint(&self, checkpoint: Bytes) -> Result<()> {
        self.write_generation(&mut self.journal.lock(), checkpoint)
    }

    fn read_current_checkpoint(&self, journal: &Journal) -> Result<Bytes> {
        if journal.is_checkpoint_empty {
            return Ok(Bytes::new());
        }
        let metadata = recovery::read_metadata_block(&*self.device, &journal.get_root())?;
        self.has_corrupt_checkpoint.store(metadata.is_none(), Ordering::Relaxed);
        Ok(metadata.ok_or_else(|| Error::corruption("the metadata block fails its checksum"))?.checkpoint)
    }

    fn write_generation(&self, journal: &mut Journal, checkpoint: Bytes) -> Result<()> {
        self.check_writable()?;
        let (extents, change_count) = {
            let table = self.table.read();
            (
                table.blocks.iter().map(|(id, block)| (*id, block.extent)).collect(),
                table.unsynced_changes.len(),
            )
        };
        let is_checkpoint_empty = checkpoint.is_empty();
        let bytes = restow_types::serialize(&MetadataBlock { extents, checkpoint });
        let metadata =
            self.write_extent(&bytes, Root::compute_allocation_bytes(bytes.len() as u64), usize::MAX)?;
        let generation = journal.generation.wrapping_add(1);
        let root = Root { generation, metadata, journal_seed: RandomState::new().hash_one(generation) };
        if let Err(error) = self.sync_device(journal) {
            self.release_ranges([root.get_pages_range()])?;
            return Err(error);
        }

        journal.needs_generation = true;
        let result =
            self.device.write_bytes(Root::get_slot_range(generation).start, &encode_record(&root, 0));
        if let Err(error) = result.map_err(convert_io_error).and_then(|()| self.sync_device(journal)) {
            // This root may be on the disk, so its extent is in use until a retry has replaced it.
            self.table.write().freed_ranges.push((0, root.get_pages_range()));
            return Err(error);
        }

        journal.generation = generation;
        journal.record_count = 0;
        journal.needs_generation = false;
        journal.is_checkpoint_empty = is_checkpoint_empty;
        self.has_corrupt_checkpoint.store(false, Ordering::Relaxed);
        let replaced_root = journal.roots[generation as usize % 2].replace(root);
        self.table.write().freed_ranges.extend(replaced_root.map(|root| (0, root.get_pages_range())));
        self.mark_changes_synced(change_count)
    }

    /// Takes the journal's lock if `bytes` is longer than `piece_bytes`.
    fn write_extent(&self, bytes: &[u8], allocation_bytes: u64, piece_bytes: usize) -> Result<Extent> {
        let range = self.allocator.lock().allocate_range(allocation_bytes);
        let write_piece = |(index, piece): (usize, &[u8])| {
            if index > 0 {
                self.sync_device(&mut self.journal.lock())?;
            }
            self.device
                .write_bytes(range.start + (index * piece_bytes) as u64, piece)
                .map_err(convert_io_error)
        };
        if let Err(error) = bytes.chunks(piece_bytes).enumerate().try_for_each(write_piece) {
            self.release_ranges([range])?;
            return Err(error);
        }
        Ok(Extent { offset: range.start, length: bytes.len() as u64, checksum: xxh3_64(bytes) })
    }

    /// Releases every range, and returns the first error.
    fn release_ranges(&self, ranges: impl IntoIterator<Item = Range<u64>>) -> Result<()> {
        let mut result = Ok(());
        for range in ranges {
            result = result.and(self.device.punch_hole(range.clone()).map_err(convert_io_error));
            let mut allocator = self.allocator.lock();
            allocator.release_range(range.clone());
            if allocator.get_end() <= range.start {
                result = result.and(self.truncate_free_end(&allocator));
            }
        }
        result
    }

    /// The caller holds the allocator's lock, so no write is in flight past its end.
    fn truncate_free_end(&self, allocator: &Allocator) -> Result<()> {
        self.device.set_length(allocator.get_end()).map_err(convert_io_error)
    }

    /// Releases the extents that the changes free. The caller holds the journal's lock.
    fn mark_changes_synced(&self, change_count: usize) -> Result<()> {
        let mut table = self.table.write();
        table.unsynced_changes.drain(..change_count);
        table.synced_change_count += change_count as u64;
        let synced_change_count = table.synced_change_count;
        let freed_ranges = table.freed_ranges.extract_if(.., |(count, _)| *count <= synced_change_count);
        let mut ranges: Vec<_> = freed_ranges.map(|(_, range)| range).collect();
        drop(table);
        // Each range costs a system call, during which other syncs wait, and small blocks are mostly adjacent.
        ranges.sort_unstable_by_key(|range| range.start);
        ranges.dedup_by(|next, range| {
            let is_adjacent = range.end == next.start;
            range.end = if is_adjacent { next.end } else { range.end };
            is_adjacent
        });
        self.release_ranges(ranges)
    }

    /// Implements rule 4.
    fn sync_device(&self, journal: &mut Journal) -> Result<()> {
        let Err(cause) = self.device.sync_writes() else { return Ok(()) };
        journal.needs_generation = true;
        let mut table = self.table.write();
        table.failed_sync_count += 1;
        for change in table.unsynced_changes.clone() {
            table.remove_block(change.block);
        }
        drop(table);
        // A restarted process must read what the disk holds, and not the pages that were never written.
        self.device.evict_cached_pages(0..self.allocator.lock().get_end());
        Err(Error::unavailable(format!("cannot sync a container file: {cause}")))
    }

    fn check_writable(&self) -> Result<()> {
        let create_error = || Error::internal("the container file is open for reading only");
        self.is_writable.then_some(()).ok_or_else(create_error)
    }
}

impl BlockStore for ContainerFile {
    fn open_block(&self, block: &BlockDescriptor) -> Result<Arc<dyn BlockSource>> {
        match self.get_block(block.id) {
            Some(stored) => Ok(stored),
            None => Err(Error::corruption(format!("block {} is not in the container file", block.id))),
        }
    }
}

fn create_discard_error(id: BlockId) -> Error {
    Error::unavailable(format!("block {id} was discarded before it was synced; write it again"))
}

fn convert_io_error(error: io::Error) -> Error {
    match error.kind() {
        io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => {
            Error::overloaded(format!("{error}; free disk space and retry"))
        }
        io::ErrorKind::NotFound | io::ErrorKind::IsADirectory => Error::invalid_input(error),
        io::ErrorKind::UnexpectedEof => Error::corruption("the container file is truncated"),
        _ => Error::internal(error),
    }
}
