//! Data blocks: columns split into zones.
#![allow(unused_variables, dead_code)]

use std::ops::Range;
use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use restow_types::*;

use crate::*;

pub const MAX_ZONE_ROWS: usize = 8192;
pub const DEFAULT_ZONE_ROWS: usize = 4096;
/// The limit on one string or binary value.
pub const MAX_VALUE_BYTES: usize = 16 << 20;
/// The limit on the decoded size of one zone, and so of one row.
pub const MAX_ZONE_DECODED_BYTES: usize = 32 << 20;
pub const MAX_BLOCK_DECODED_BYTES: u64 = 512 << 20;
pub const MAX_BLOCK_ROWS: usize = 1 << 22;

/// A column of a block. `ColumnId::ROW_ID` (Int64, no nulls) stores local row offsets.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredColumn {
    pub id: ColumnId,
    pub column_type: ColumnType,
}
impl StoredColumn {
    pub fn for_row_offsets() -> Self {
        todo!()
    }
    /// Returns the columns of `schema`, without row offsets.
    pub fn list_from_schema(schema: &TableSchema) -> Vec<Self> {
        todo!()
    }
}
impl From<&Column> for StoredColumn {
    fn from(column: &Column) -> Self {
        todo!()
    }
}

/// Writes one block, zone by zone.
pub struct DataBlockWriter;
impl DataBlockWriter {
    /// `columns` have distinct ids, in any order.
    pub fn new(columns: Vec<StoredColumn>) -> Self {
        todo!()
    }
    /// Writes an index block in the data block layout. Column ids mean what the index defines, and
    /// `index_header` is stored in the footer.
    pub fn for_index(kind: BlockKind, columns: Vec<StoredColumn>, index_header: Vec<u8>) -> Self {
        todo!()
    }
    /// `arrays` match the columns in order and in `ColumnType::to_arrow`, and have 1 to `MAX_ZONE_ROWS` rows.
    pub fn write_zone(&mut self, arrays: &[ArrayRef]) -> Result<()> {
        todo!()
    }
    pub fn get_row_count(&self) -> usize {
        todo!()
    }
    pub fn get_encoded_size(&self) -> usize {
        todo!()
    }
    /// Fails if no zone was written.
    pub fn finish(self) -> Result<EncodedBlock> {
        todo!()
    }
}

#[derive(Clone, Copy, Debug)]
pub struct StreamOptions {
    pub zone_rows: usize,
    /// A block ends with the zone that brings it to this encoded size.
    pub block_bytes: usize,
    /// A block ends with the zone that brings it to this many rows.
    pub block_rows: usize,
}
impl Default for StreamOptions {
    fn default() -> Self {
        Self { zone_rows: DEFAULT_ZONE_ROWS, block_bytes: 8 << 20, block_rows: 1 << 20 }
    }
}

/// Cuts batches of any size into zones and blocks. The output does not depend on the batch boundaries.
pub struct BlockStreamWriter;
impl BlockStreamWriter {
    pub fn new(columns: Vec<StoredColumn>, options: StreamOptions) -> Self {
        todo!()
    }
    pub fn for_index(
        kind: BlockKind,
        columns: Vec<StoredColumn>,
        index_header: Vec<u8>,
        options: StreamOptions,
    ) -> Self {
        todo!()
    }
    /// Returns the blocks that these rows completed.
    pub fn write_batch(&mut self, arrays: &[ArrayRef]) -> Result<Vec<EncodedBlock>> {
        todo!()
    }
    /// Ends the current zone early. Returns the blocks that this completed.
    pub fn end_zone(&mut self) -> Result<Vec<EncodedBlock>> {
        todo!()
    }
    /// Ends the current block, and returns the blocks that hold every pending row. The writer stays usable.
    pub fn flush_blocks(&mut self) -> Result<Vec<EncodedBlock>> {
        todo!()
    }
}

/// The footer of a block and its lazily loaded zone statistics.
pub struct DataBlockMetadata;
impl DataBlockMetadata {
    pub fn read(source: &dyn BlockSource, fingerprint: &BlockFingerprint, kind: BlockKind) -> Result<Self> {
        todo!()
    }
    pub fn get_row_count(&self) -> usize {
        todo!()
    }
    pub fn get_zone_count(&self) -> usize {
        todo!()
    }
    /// Returns the positions in the block of the rows of `zone`.
    pub fn get_zone_rows(&self, zone: usize) -> Range<usize> {
        todo!()
    }
    /// Returns the zone that holds the row at `position`.
    pub fn find_zone(&self, position: usize) -> Option<usize> {
        todo!()
    }
    /// Sorted by id.
    pub fn get_columns(&self) -> &[StoredColumn] {
        todo!()
    }
    /// Returns `None` for a column that the block lacks, which reads as null.
    pub fn get_column_type(&self, column: ColumnId) -> Option<&ColumnType> {
        todo!()
    }
    /// Returns the size of the whole block as Arrow arrays, validity bitmaps excluded.
    pub fn get_decoded_size(&self) -> u64 {
        todo!()
    }
    pub fn get_index_header(&self) -> &[u8] {
        todo!()
    }
}
impl CacheEntry for DataBlockMetadata {
    fn get_memory_size(&self) -> usize {
        todo!()
    }
}

/// Metadata joined with a source. Cheap to clone; dereferences to the metadata.
#[derive(Clone)]
pub struct DataBlockReader {
    metadata: Arc<DataBlockMetadata>,
    source: Arc<dyn BlockSource>,
}
impl std::ops::Deref for DataBlockReader {
    type Target = DataBlockMetadata;
    fn deref(&self) -> &DataBlockMetadata {
        &self.metadata
    }
}
impl DataBlockReader {
    pub fn new(metadata: Arc<DataBlockMetadata>, source: Arc<dyn BlockSource>) -> Self {
        Self { metadata, source }
    }
    pub fn open(source: Arc<dyn BlockSource>, fingerprint: &BlockFingerprint) -> Result<Self> {
        todo!()
    }
    /// Opens a block in memory, of any kind that a `DataBlockWriter` writes.
    pub fn from_block(block: &EncodedBlock) -> Result<Self> {
        todo!()
    }
    /// Loads the zone statistics and chunk locations of `columns` with one read. Other methods load on demand.
    pub fn load_columns(&self, columns: &[ColumnId]) -> Result<()> {
        todo!()
    }
    /// Returns `None` for a column that the block lacks.
    pub fn get_zone_statistics(&self, column: ColumnId) -> Result<Option<&ZoneStatistics>> {
        todo!()
    }
    /// Reads `(zone, column)` chunks with one call to the source; `None` for a column that the block lacks.
    pub fn read_chunks(&self, chunks: &[(usize, ColumnId)]) -> Result<Vec<Option<Chunk>>> {
        todo!()
    }
    /// Reads and decodes every stored column of `zones` with one call to the source.
    pub fn read_zones(&self, zones: Range<usize>) -> Result<Vec<DecodedZone>> {
        todo!()
    }
    /// Decodes the block zone by zone, with reads of bounded size.
    pub fn iter_zones(&self) -> impl Iterator<Item = Result<DecodedZone>> + Send + use<> {
        std::iter::from_fn(|| todo!())
    }
}

/// Every stored column of one zone.
#[derive(Clone, Debug)]
pub struct DecodedZone {
    /// The position in the block of the first row.
    pub first_position: usize,
    /// The local offset of each row: stored, or else its position.
    pub row_offsets: ScalarBuffer<i64>,
    /// Sorted by id, without `ColumnId::ROW_ID`.
    pub columns: Vec<(ColumnId, ArrayRef)>,
}
impl DecodedZone {
    pub fn get_row_count(&self) -> usize {
        self.row_offsets.len()
    }
    pub fn get_column(&self, column: ColumnId) -> Option<&ArrayRef> {
        todo!()
    }
    /// Returns nulls for a column that the block lacks.
    pub fn get_column_or_nulls(&self, column: ColumnId, column_type: &ColumnType) -> ArrayRef {
        todo!()
    }
}

/// The bounds and null counts of one column in every zone of a block.
pub struct ZoneStatistics;
impl ZoneStatistics {
    pub fn get_zone(&self, zone: usize) -> ColumnStatistics {
        todo!()
    }
    pub fn get_null_count(&self, zone: usize) -> usize {
        todo!()
    }
    /// Returns one bit per zone, set if the zone may hold a value of `set`.
    pub fn find_overlapping_zones(&self, set: &ValueSet) -> BooleanBuffer {
        todo!()
    }
    /// Returns true if the bounds prove that every row of `zone` is non-null and in `set`.
    pub fn is_zone_contained(&self, zone: usize, set: &ValueSet) -> bool {
        todo!()
    }
}

/// Which row offsets a block may store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BlockOrigin {
    /// None, or a permutation of `0..row_count`.
    Append,
    /// Whole row offsets, which are required.
    Rewrite,
    /// Either, for a block that is already committed.
    Committed,
}

/// Decodes an untrusted block under limits and checks it (invariant I5). `row_offset_base` is 0 in the result.
///
/// `visit_zone` sees each zone once, in order, after that zone passed its checks.
pub fn validate_data_block(
    block: &EncodedBlock,
    schema: &TableSchema,
    origin: BlockOrigin,
    visit_zone: impl FnMut(&DecodedZone) -> Result<()>,
) -> Result<DataBlockInfo> {
    todo!()
}

/// Checks the structure, values and zone statistics of an untrusted block of `kind` in the data block layout.
///
/// `check_metadata` runs before any chunk is decoded. Returns statistics with `ColumnId::ROW_ID` left out.
pub fn validate_columnar_block(
    block: &EncodedBlock,
    kind: BlockKind,
    check_metadata: impl FnOnce(&DataBlockMetadata) -> Result<()>,
    visit_zone: impl FnMut(&DecodedZone) -> Result<()>,
) -> Result<Statistics> {
    todo!()
}
