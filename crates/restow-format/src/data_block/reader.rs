//! Reads the chunks of a data block.

use std::ops::{Deref, Range};
use std::sync::{Arc, OnceLock};

use arrow::array::{Array, ArrayRef, AsArray, new_null_array};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::Int64Type;
use bytes::Bytes;
use restow_types::{BlockFingerprint, ColumnId, ColumnType, ContentHash, Error, Result};

use super::layout::DictionaryLocation;
use crate::chunk_cache::ChunkCache;
use crate::encoding::{EncodedDictionary, decode_shared_dictionary};
use crate::{
    BlockKind, BlockSource, Chunk, DataBlockMetadata, EncodedBlock, Section, ZoneStatistics, read_sections,
};

/// [`DataBlockReader::iter_zones`] reads about this many encoded bytes at a time.
const READ_AHEAD_BYTES: usize = 1 << 20;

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
    /// `columns` are sorted by id, and include the row offsets if the block stores them.
    pub(super) fn new(positions: Range<usize>, mut columns: Vec<(ColumnId, ArrayRef)>) -> Result<Self> {
        let row_offsets = if columns.first().is_some_and(|(id, _)| *id == ColumnId::ROW_ID) {
            let (_, array) = columns.remove(0);
            let array = array.as_primitive_opt::<Int64Type>().filter(|array| array.null_count() == 0);
            array.ok_or_else(|| Error::corruption("a stored row offset is null"))?.values().clone()
        } else {
            (positions.start as i64..positions.end as i64).collect()
        };
        Ok(Self { first_position: positions.start, row_offsets, columns })
    }

    pub fn get_row_count(&self) -> usize {
        self.row_offsets.len()
    }

    pub fn get_column(&self, column: ColumnId) -> Option<&ArrayRef> {
        Some(&self.columns[self.columns.binary_search_by_key(&column, |(id, _)| *id).ok()?].1)
    }

    /// Returns nulls for a column that the block lacks.
    pub fn get_column_or_nulls(&self, column: ColumnId, column_type: &ColumnType) -> ArrayRef {
        (self.get_column(column).cloned())
            .unwrap_or_else(|| new_null_array(&column_type.to_arrow(), self.get_row_count()))
    }
}

/// Metadata joined with a source. Cheap to clone; dereferences to the metadata.
#[derive(Clone)]
pub struct DataBlockReader {
    metadata: Arc<DataBlockMetadata>,
    pub(crate) source: Arc<dyn BlockSource>,
    /// The whole block, if it is in memory and known to be intact. Only a [`crate::ColumnReader`] uses it.
    pub(super) resident_bytes: Option<Bytes>,
    /// With the hash of the block. Only a [`crate::ColumnReader`] uses it.
    pub(super) chunk_cache: Option<(Arc<ChunkCache>, ContentHash)>,
    /// The shared dictionary of each column, once it is decoded.
    dictionaries: OnceLock<Arc<[OnceLock<ArrayRef>]>>,
}

impl Deref for DataBlockReader {
    type Target = DataBlockMetadata;

    fn deref(&self) -> &DataBlockMetadata {
        &self.metadata
    }
}

impl DataBlockReader {
    pub fn new(metadata: Arc<DataBlockMetadata>, source: Arc<dyn BlockSource>) -> Self {
        Self { metadata, source, resident_bytes: None, chunk_cache: None, dictionaries: OnceLock::new() }
    }

    pub(crate) fn with_chunk_cache(self, chunk_cache: Option<(Arc<ChunkCache>, ContentHash)>) -> Self {
        Self { chunk_cache, ..self }
    }

    pub fn open(source: Arc<dyn BlockSource>, fingerprint: &BlockFingerprint) -> Result<Self> {
        Ok(Self::new(
            Arc::new(DataBlockMetadata::read(source.as_ref(), fingerprint, BlockKind::Data)?),
            source,
        ))
    }

    /// Opens a block in memory, of any kind that a [`crate::DataBlockWriter`] writes.
    pub fn from_block(block: &EncodedBlock) -> Result<Self> {
        let metadata = DataBlockMetadata::read(&block.bytes, &block.fingerprint, block.get_kind()?)?;
        Ok(Self::new(Arc::new(metadata), Arc::new(block.bytes.clone())))
    }

    pub(crate) fn from_verified_block(block: &EncodedBlock) -> Result<Self> {
        Ok(Self { resident_bytes: Some(block.bytes.clone()), ..Self::from_block(block)? })
    }

    /// Loads the zone statistics and chunk locations of `columns` with one read. Other methods load on demand.
    pub fn load_columns(&self, columns: &[ColumnId]) -> Result<()> {
        self.load_directories(
            self.source.as_ref(),
            columns.iter().filter_map(|column| self.find_column(*column)),
            true,
        )
    }

    /// Like [`Self::load_columns`], but may leave out the zone statistics.
    pub fn load_chunk_locations(&self, columns: &[ColumnId]) -> Result<()> {
        self.load_directories(
            self.source.as_ref(),
            columns.iter().filter_map(|column| self.find_column(*column)),
            false,
        )
    }

    /// Returns `None` for a column that the block lacks.
    pub fn get_zone_statistics(&self, column: ColumnId) -> Result<Option<&ZoneStatistics>> {
        let Some(index) = self.find_column(column) else { return Ok(None) };
        self.get_statistics(self.source.as_ref(), index).map(Some)
    }

    /// Reads `(zone, column)` chunks with one call to the source. A column that the block lacks gives `None`.
    pub fn read_chunks(&self, chunks: &[(usize, ColumnId)]) -> Result<Vec<Option<Chunk>>> {
        let stored: Vec<_> =
            chunks.iter().filter_map(|(zone, column)| Some((*zone, self.find_column(*column)?))).collect();
        let mut stored_chunks = self.read_stored_chunks(&stored)?.into_iter();
        Ok(chunks
            .iter()
            .map(|(_, column)| self.find_column(*column).and_then(|_| stored_chunks.next()))
            .collect())
    }

    /// Returns the location of each `(zone, column index)` chunk.
    pub(super) fn locate_chunks(&self, chunks: &[(usize, usize)]) -> Result<Vec<Section>> {
        let source = self.source.as_ref();
        self.load_directories(source, chunks.iter().map(|(_, index)| *index), false)?;
        let locate_chunk = |&(zone, index): &(usize, usize)| {
            self.get_directory(source, index)?.chunks.get(zone).copied().ok_or_else(|| {
                Error::invalid_input(format!(
                    "zone {zone} is outside a block of {} zones",
                    self.get_zone_count()
                ))
            })
        };
        chunks.iter().map(locate_chunk).collect()
    }

    pub(super) fn read_stored_chunks(&self, chunks: &[(usize, usize)]) -> Result<Vec<Chunk>> {
        let buffers = read_sections(self.source.as_ref(), &self.locate_chunks(chunks)?)?;
        let build_chunk = |(&(zone, index), bytes): (&(usize, usize), _)| {
            Ok(Chunk {
                column_type: self.get_columns()[index].column_type.clone(),
                row_count: self.get_zone_rows(zone).len(),
                bytes,
                dictionary: self.get_dictionary(index)?,
            })
        };
        chunks.iter().zip(buffers).map(build_chunk).collect()
    }

    /// Returns the shared dictionary of the column at `index`, if it has one. The first call reads it.
    pub(super) fn get_dictionary(&self, index: usize) -> Result<Option<ArrayRef>> {
        if self.footer.locations[index].dictionary.is_none() {
            return Ok(None);
        }
        let slots =
            self.dictionaries.get_or_init(|| self.get_columns().iter().map(|_| OnceLock::new()).collect());
        if slots[index].get().is_none()
            && let Some(encoded) = self.read_dictionary(index)?
        {
            let array = decode_shared_dictionary(&self.get_columns()[index].column_type, &encoded)?;
            slots[index].get_or_init(|| array);
        }
        Ok(slots[index].get().cloned())
    }

    pub(crate) fn read_dictionary(&self, index: usize) -> Result<Option<EncodedDictionary>> {
        let Some(DictionaryLocation { section, entry_count, decoded_size }) =
            self.footer.locations[index].dictionary
        else {
            return Ok(None);
        };
        let bytes = read_sections(self.source.as_ref(), &[section])?.concat();
        Ok(Some(EncodedDictionary { bytes, entry_count, decoded_size }))
    }

    /// Lists every `(zone, column index)` of `zones`, zone by zone.
    pub(super) fn list_chunks(&self, zones: Range<usize>) -> Vec<(usize, usize)> {
        zones.flat_map(|zone| (0..self.get_columns().len()).map(move |index| (zone, index))).collect()
    }

    /// Reads and decodes every stored column of `zones` with one call to the source.
    pub fn read_zones(&self, zones: Range<usize>) -> Result<Vec<DecodedZone>> {
        // One zone past the end is enough for an error, and bounds the list.
        let zones = zones.start..zones.end.min(self.get_zone_count().max(zones.start).saturating_add(1));
        let chunks = self.read_stored_chunks(&self.list_chunks(zones.clone()))?;
        zones
            .zip(chunks.chunks(self.get_columns().len()))
            .map(|(zone, chunks)| self.decode_zone(zone, chunks))
            .collect()
    }

    fn decode_zone(&self, zone: usize, chunks: &[Chunk]) -> Result<DecodedZone> {
        let columns =
            self.get_columns().iter().zip(chunks).map(|(column, chunk)| Ok((column.id, chunk.decode_all()?)));
        DecodedZone::new(self.get_zone_rows(zone), columns.collect::<Result<_>>()?)
    }

    /// Decodes the block zone by zone, with reads of bounded size. The iterator ends after an error.
    pub fn iter_zones(&self) -> impl Iterator<Item = Result<DecodedZone>> + Send + use<> {
        let reader = self.clone();
        let mut zones = 0..self.get_zone_count();
        let mut buffered = Vec::new().into_iter();
        std::iter::from_fn(move || {
            let zone = zones.next()?;
            let mut decode_next = || {
                if buffered.len() == 0 {
                    buffered = reader.read_ahead(zone)?.into_iter();
                }
                reader.decode_zone(
                    zone,
                    &buffered.by_ref().take(reader.get_columns().len()).collect::<Vec<_>>(),
                )
            };
            Some(decode_next().inspect_err(|_| zones = 0..0))
        })
    }

    /// Reads the chunks of `first_zone` and of the zones after it, up to about [`READ_AHEAD_BYTES`].
    fn read_ahead(&self, first_zone: usize) -> Result<Vec<Chunk>> {
        let mut end = first_zone;
        let mut size = 0;
        while end < self.get_zone_count() && size < READ_AHEAD_BYTES {
            let sections = self.locate_chunks(&self.list_chunks(end..end + 1))?;
            size +=
                sections.iter().map(|section| section.length as usize + size_of::<Chunk>()).sum::<usize>();
            end += 1;
        }
        self.read_stored_chunks(&self.list_chunks(first_zone..end))
    }
}
