//! The node's verification of uploaded blocks (invariant I5).
//!
//! Each thread holds one block and one decoded zone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use arrow::array::{AsArray, Int64Array};
use arrow::compute::filter;
use arrow::datatypes::Int64Type;
use restow_format::quad_tree::validate_quad_tree_block;
use restow_format::{
    BlockKind, BlockOrigin, BlockSource, CoveredBlock, DataBlockReader, DecodedZone, EncodedBlock,
    MAX_BLOCK_BYTES, RowDigest, RowHasher, StoredEntries, check_entry_digests, digest_stored_entries,
    validate_data_block,
};
use restow_types::{
    BlockContent, BlockDescriptor, BlockFingerprint, BlockId, Error, ErrorKind, IndexBlockInfo,
    IndexDefinition, IndexPartInfo, Result, TableSchema,
};

use crate::{ContainerView, PurgedRows, map_in_parallel};

/// The most data blocks that one index block covers.
pub const MAX_COVERED_BLOCKS: usize = 4096;

/// A staged block. Only `id` and `fingerprint`, which the node computed, are trusted.
#[derive(Clone)]
pub struct UploadedBlock {
    pub id: BlockId,
    pub fingerprint: BlockFingerprint,
    pub source: Arc<dyn BlockSource>,
    /// Empty for a data block. An index block covers live data blocks and data blocks of its own upload. A
    /// part of an index lists only the root, which is an earlier block of the upload.
    pub covered_blocks: Vec<BlockId>,
}

impl UploadedBlock {
    fn read_block(&self) -> Result<EncodedBlock> {
        read_block(self.source.as_ref(), &self.fingerprint)
    }

    fn create_descriptor(&self, content: BlockContent) -> BlockDescriptor {
        BlockDescriptor { id: self.id, fingerprint: self.fingerprint, content }
    }

    fn add_context(&self, error: Error) -> Error {
        error.with_context(format_args!("uploaded block {}", self.id))
    }
}

/// Checks a live block's stored bytes against its descriptor, and decodes all of them.
///
/// The root of an index is also compared, together with its parts, with its covered blocks, unless one of those has
/// been removed. Their hashes then still prove that they have the bytes that were verified at their commit.
pub fn verify_committed_block(view: &ContainerView, block: &BlockDescriptor) -> Result<()> {
    let hasher = RowHasher::new(rand::random());
    let check_block = || {
        let encoded = read_block(view.store.open_block(block)?.as_ref(), &block.fingerprint)?;
        let is_consistent = match &block.content {
            BlockContent::Data(data) => {
                let derived = validate_data_block(&encoded, view.schema, BlockOrigin::Committed, |_| Ok(()))?;
                let base = data.row_offset_base;
                derived.statistics == data.statistics
                    && (derived.row_offsets.start + base..derived.row_offsets.end + base) == data.row_offsets
            }
            BlockContent::IndexPart(part) => {
                digest_stored_entries(&encoded, view.schema, &hasher)?.statistics == part.statistics
            }
            BlockContent::Index(index) => {
                let covered: Option<Vec<_>> =
                    index.covered_blocks.iter().map(|id| view.manifest.find_block(*id)).collect();
                let Some(covered) = covered else { return Ok(()) };
                let parts: Vec<_> = view.manifest.iter_index_parts(block.id).skip(1).collect();
                let read_part = |index: usize| {
                    read_block(view.store.open_block(parts[index])?.as_ref(), &parts[index].fingerprint)
                };
                let checker = IndexChecker { schema: view.schema, hasher: &hasher, thread_count: 1 };
                let open_covered = |index: usize| view.open_covered_block(covered[index]);
                checker.check_index(&encoded, (parts.len(), &read_part), (covered.len(), &open_covered))?.0
                    == index.definition
            }
        };
        is_consistent.then_some(()).ok_or_else(|| Error::corruption("its contents differ from the manifest"))
    };
    check_block().map_err(|error| {
        let kind = if error.kind == ErrorKind::InvalidInput { ErrorKind::Corruption } else { error.kind };
        error.with_kind(kind).with_context(format_args!("block {}", block.id))
    })
}

/// Reads a whole block, and checks its hash.
pub fn read_block(source: &dyn BlockSource, fingerprint: &BlockFingerprint) -> Result<EncodedBlock> {
    let range = 0..fingerprint.length.min(MAX_BLOCK_BYTES as u64);
    restow_format::read_verified_ranges(source, &[range], |mut buffers| {
        let block = EncodedBlock::from_bytes(buffers.pop().unwrap_or_default()).ok();
        block.filter(|block| block.fingerprint == *fingerprint).ok_or_else(|| {
            Error::corruption(format!("the stored bytes do not have the hash {}", fingerprint.hash))
        })
    })
}

/// A number of blocks, and the function that reads the one at each index.
type BlockList<'a, T> = (usize, &'a (dyn Fn(usize) -> Result<T> + Sync));

struct IndexChecker<'a> {
    schema: &'a TableSchema,
    hasher: &'a RowHasher,
    thread_count: usize,
}

impl IndexChecker<'_> {
    /// Checks that `root` and `parts` together have exactly the entries of `covered`. Returns their definition,
    /// and the contents of each part.
    fn check_index(
        &self,
        root: &EncodedBlock,
        (part_count, read_part): BlockList<EncodedBlock>,
        (covered_count, open_covered): BlockList<CoveredBlock>,
    ) -> Result<(IndexDefinition, Vec<StoredEntries>)> {
        let Self { schema, hasher, thread_count } = *self;
        match root.get_kind()? {
            BlockKind::Data => return Err(Error::invalid_input("a data block cannot have covered_blocks")),
            BlockKind::Deletions => return Err(Error::invalid_input("a reorganization cannot delete rows")),
            BlockKind::QuadTree if part_count > 0 => {
                return Err(Error::invalid_input("a quad-tree block has no parts"));
            }
            BlockKind::QuadTree => {
                let readers = (0..covered_count).map(|index| Ok(open_covered(index)?.reader));
                return Ok((validate_quad_tree_block(root, schema, readers)?, Vec::new()));
            }
            BlockKind::SecondaryIndex | BlockKind::CoveringIndex => {}
        }
        let StoredEntries { definition, layout, mut digest, .. } =
            digest_stored_entries(root, schema, hasher)?;
        let digest_covered =
            |index: &usize| layout.digest_covered_block(&open_covered(*index)?, *index, hasher);
        let mut expected_digest = RowDigest::default();
        for block_digest in map_in_parallel(thread_count, &Vec::from_iter(0..covered_count), digest_covered)?
        {
            expected_digest += block_digest;
        }
        let entry_count = AtomicU64::new(digest.row_count);
        let check_part = |index: &usize| {
            let part = digest_stored_entries(&read_part(*index)?, schema, hasher)?;
            if part.definition != definition || part.layout.columns != layout.columns {
                return Err(Error::invalid_input(format!(
                    "a part has the columns {:?}, expected those of its root, {:?}",
                    part.layout.columns, layout.columns
                )));
            }
            // Small parts can hold millions of entries each, so this stops at the first that are too many.
            let row_count = entry_count.fetch_add(part.digest.row_count, Relaxed) + part.digest.row_count;
            if row_count > expected_digest.row_count {
                check_entry_digests(
                    RowDigest { row_count, ..RowDigest::default() },
                    expected_digest,
                    covered_count,
                )?;
            }
            Ok(part)
        };
        let parts = map_in_parallel(thread_count, &Vec::from_iter(0..part_count), check_part)?;
        parts.iter().for_each(|part| digest += part.digest);
        check_entry_digests(digest, expected_digest, covered_count)?;
        Ok((definition, parts))
    }
}

/// Checks that replacing `removed` with `added` changes no answer, and derives the descriptors of `added`.
///
/// If `added` has fewer rows, it must lack exactly those from `load_purged_rows`, which is not called otherwise.
/// The dropped columns of the view's schema are not compared, so that schema must be current.
/// Conflicts with commits after the version of `view` are left to the state machine (invariant I4).
pub fn verify_reorganization(
    view: &ContainerView,
    removed: &[BlockId],
    added: &[UploadedBlock],
    thread_count: usize,
    load_purged_rows: impl FnOnce() -> Result<PurgedRows>,
) -> Result<Vec<BlockDescriptor>> {
    let verifier = Verifier::new(view, removed, added, thread_count)?;
    let mut descriptors = verifier.verify_data_blocks(load_purged_rows)?;
    let mut indexes: BTreeMap<BlockId, Vec<&UploadedBlock>> = BTreeMap::new();
    for block in verifier.added.values().filter(|block| !block.covered_blocks.is_empty()) {
        match &block.covered_blocks[..] {
            [root] if let Some(parts) = indexes.get_mut(root) => parts.push(block),
            _ => _ = indexes.insert(block.id, Vec::new()),
        }
    }
    let mut coverage = BTreeSet::new();
    for (root, parts) in indexes {
        let block = verifier.added[&root];
        let (definition, part_entries) =
            verifier.verify_index(block, &parts).map_err(|error| block.add_context(error))?;
        // A quad-tree block is small whatever it covers, so without this limit a small upload could make
        // the node read a whole container thousands of times.
        let family = (!matches!(definition, IndexDefinition::QuadTree { .. })).then(|| definition.clone());
        if let Some(id) = block.covered_blocks.iter().find(|id| !coverage.insert((family.clone(), **id))) {
            return Err(Error::invalid_input(format!("two added blocks of one index cover block {id}")));
        }
        let info = IndexBlockInfo { definition, covered_blocks: block.covered_blocks.clone() };
        descriptors.push(block.create_descriptor(BlockContent::Index(info)));
        for (part, StoredEntries { statistics, .. }) in parts.into_iter().zip(part_entries) {
            descriptors
                .push(part.create_descriptor(BlockContent::IndexPart(IndexPartInfo { root, statistics })));
        }
    }
    descriptors.sort_unstable_by_key(|descriptor| descriptor.id);
    Ok(descriptors)
}

struct Verifier<'a> {
    view: &'a ContainerView<'a>,
    removed: BTreeMap<BlockId, &'a BlockDescriptor>,
    added: BTreeMap<BlockId, &'a UploadedBlock>,
    /// Has a fresh key, so a rejection tells the client nothing about the next verification.
    hasher: RowHasher,
    thread_count: usize,
}

impl<'a> Verifier<'a> {
    fn new(
        view: &'a ContainerView<'a>,
        removed: &[BlockId],
        added: &'a [UploadedBlock],
        thread_count: usize,
    ) -> Result<Self> {
        if removed.is_empty() && added.is_empty() {
            return Err(Error::invalid_input("the reorganization neither removes nor adds a block"));
        }
        let hasher = RowHasher::new(rand::random());
        let mut verifier =
            Self { view, removed: BTreeMap::new(), added: BTreeMap::new(), hasher, thread_count };
        for &id in removed {
            if verifier.removed.insert(id, verifier.find_live_block(id)?).is_some() {
                return Err(Error::invalid_input(format!("removed_blocks lists block {id} twice")));
            }
        }
        for block in added {
            if view.manifest.find_block(block.id).is_some()
                || verifier.added.insert(block.id, block).is_some()
            {
                return Err(Error::invalid_input(format!("the added block id {} is repeated", block.id)));
            }
        }
        Ok(verifier)
    }

    fn find_live_block(&self, id: BlockId) -> Result<&'a BlockDescriptor> {
        let manifest = self.view.manifest;
        manifest.find_block(id).map(Arc::as_ref).ok_or_else(|| {
            Error::conflict(format!(
                "conflict: block {id} is not live at container version {}; drop this plan",
                manifest.version
            ))
        })
    }

    fn verify_data_blocks(
        &self,
        load_purged_rows: impl FnOnce() -> Result<PurgedRows>,
    ) -> Result<Vec<BlockDescriptor>> {
        let removed_data = || self.removed.values().filter_map(|block| Some((block, block.as_data()?)));
        let removed_row_count: u64 = removed_data().map(|(_, data)| data.statistics.row_count).sum();
        let describe_row_counts = |added: String| {
            Error::invalid_input(format!(
                "the removed blocks hold {removed_row_count} rows, but the added blocks hold {added}"
            ))
        };

        let added_row_count = AtomicU64::new(0);
        let validate_block = |block: &&UploadedBlock| {
            let mut digest = RowDigest::default();
            let info =
                validate_data_block(&block.read_block()?, self.view.schema, BlockOrigin::Rewrite, |zone| {
                    digest += self.digest_kept_values(zone, 0, None)?;
                    let zone_rows = zone.get_row_count() as u64;
                    match added_row_count.fetch_add(zone_rows, Relaxed) + zone_rows {
                        row_count if row_count > removed_row_count => {
                            Err(describe_row_counts(format!("at least {row_count}")))
                        }
                        _ => Ok(()),
                    }
                })?;
            Ok((block.create_descriptor(BlockContent::Data(info)), digest))
        };
        let added: Vec<_> =
            self.added.values().copied().filter(|block| block.covered_blocks.is_empty()).collect();
        let validated = map_in_parallel(self.thread_count, &added, |block| {
            validate_block(block).map_err(|error| block.add_context(error))
        })?;
        let mut added_digest = RowDigest::default();
        validated.iter().for_each(|(_, digest)| added_digest += *digest);
        let missing_count = removed_row_count - added_digest.row_count;
        let purged_rows = (missing_count > 0).then(load_purged_rows).transpose()?;
        if purged_rows.as_ref().is_some_and(|rows| missing_count > rows.count_rows()) {
            return Err(describe_row_counts(added_digest.row_count.to_string()));
        }

        let mut removed_digest = RowDigest::default();
        let digests =
            map_in_parallel(self.thread_count, &Vec::from_iter(removed_data()), |(block, data)| {
                let mut digest = RowDigest::default();
                for zone in self.view.open_data_block(block)?.iter_zones() {
                    digest += self.digest_kept_values(&zone?, data.row_offset_base, purged_rows.as_ref())?;
                }
                Ok(digest)
            })?;
        digests.into_iter().for_each(|digest| removed_digest += digest);
        if added_digest != removed_digest {
            return Err(Error::invalid_input(
                "the added blocks do not hold the same rows as the removed blocks; a reorganization must keep \
                 every row with its row offset and its exact values",
            ));
        }
        Ok(validated.into_iter().map(|(descriptor, _)| descriptor).collect())
    }

    /// Leaves out `purged_rows` and the dropped columns.
    fn digest_kept_values(
        &self,
        zone: &DecodedZone,
        row_offset_base: u64,
        purged_rows: Option<&PurgedRows>,
    ) -> Result<RowDigest> {
        let mut offsets = zone.row_offsets.clone();
        let mut columns = zone.columns.clone();
        columns.retain(|(id, _)| !self.view.schema.is_dropped(*id));
        if let Some(PurgedRows { container, rows }) = purged_rows {
            let is_kept =
                rows.create_live_filter(&offsets, container.get_first_row_id() + row_offset_base as i64);
            offsets = filter(&Int64Array::new(offsets, None), &is_kept)?
                .as_primitive::<Int64Type>()
                .values()
                .clone();
            for (_, array) in &mut columns {
                *array = filter(array, &is_kept)?;
            }
        }
        self.hasher.digest_rows(&offsets, row_offset_base, &columns)
    }

    /// Requires [`Self::verify_data_blocks`] to have passed, because it reads the added data blocks.
    fn verify_index(
        &self,
        block: &UploadedBlock,
        parts: &[&UploadedBlock],
    ) -> Result<(IndexDefinition, Vec<StoredEntries>)> {
        if block.covered_blocks.len() > MAX_COVERED_BLOCKS {
            return Err(Error::invalid_input(format!(
                "covered_blocks lists {} blocks and the limit is {MAX_COVERED_BLOCKS}; build several index blocks",
                block.covered_blocks.len()
            )));
        }
        let mut distinct_ids = BTreeSet::new();
        if let Some(id) = block.covered_blocks.iter().find(|id| !distinct_ids.insert(**id)) {
            return Err(Error::invalid_input(format!("covered_blocks lists block {id} twice")));
        }
        let checker =
            IndexChecker { schema: self.view.schema, hasher: &self.hasher, thread_count: self.thread_count };
        checker.check_index(
            &block.read_block()?,
            (parts.len(), &|index| parts[index].read_block()),
            (block.covered_blocks.len(), &|index| self.open_covered_block(block.covered_blocks[index])),
        )
    }

    fn open_covered_block(&self, id: BlockId) -> Result<CoveredBlock> {
        let create_error =
            || Error::invalid_input(format!("covered block {id} is removed, or is not a data block"));
        match self.added.get(&id) {
            Some(block) if !block.covered_blocks.is_empty() => Err(create_error()),
            Some(block) => {
                let reader = DataBlockReader::open(block.source.clone(), &block.fingerprint)?;
                Ok(CoveredBlock { reader, row_offset_base: 0 })
            }
            None => match self.find_live_block(id)? {
                block if block.as_data().is_none() || self.removed.contains_key(&id) => Err(create_error()),
                block => self.view.open_covered_block(block),
            },
        }
    }
}
