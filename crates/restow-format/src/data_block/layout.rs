//! The stored structures of a data block, apart from its chunks.

use bytes::Bytes;
use restow_types::{
    Column, ColumnId, ColumnStatistics, ColumnType, MAX_COLUMN_COUNT, TableSchema, serialize,
};
use serde::{Deserialize, Serialize};

use crate::encoding::EncodedDictionary;
use crate::{
    BlockBuilder, BlockKind, EncodedBlock, MAX_BLOCK_DECODED_BYTES, MAX_BLOCK_ROWS, MAX_BLOCK_ZONES,
    MAX_BOUND_BYTES, MAX_DICTIONARY_DECODED_BYTES, MAX_ZONE_ROWS, Section,
};

/// A table's columns, and a few more for row offsets and the entries of an index.
const MAX_STORED_COLUMNS: usize = MAX_COLUMN_COUNT + 8;
/// Room for the key filter of an index, which takes up to 1 MiB.
pub(super) const MAX_FOOTER_BYTES: usize = 2 << 20;
/// The greatest serialized size of a [`DirectoryEntry`].
pub(super) const MAX_DIRECTORY_ENTRY_BYTES: usize = 2 * MAX_BOUND_BYTES + 32;

/// A column of a block.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredColumn {
    pub id: ColumnId,
    pub column_type: ColumnType,
}

impl StoredColumn {
    /// Returns the column that stores local row offsets. It has no nulls.
    pub fn for_row_offsets() -> Self {
        Self { id: ColumnId::ROW_ID, column_type: ColumnType::Int64 }
    }

    /// Returns the columns of `schema`, without row offsets.
    pub fn list_from_schema(schema: &TableSchema) -> Vec<Self> {
        schema.columns.iter().map(Self::from).collect()
    }
}

impl From<&Column> for StoredColumn {
    fn from(column: &Column) -> Self {
        Self { id: column.id, column_type: column.column_type.clone() }
    }
}

/// Describes one chunk. A column's directory is a list of these, one per zone.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct DirectoryEntry {
    pub length: u32,
    pub checksum: [u8; 8],
    pub statistics: ColumnStatistics,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ColumnLocation {
    /// The chunks of a column are contiguous from this offset. A striped block's directory lists one for each stripe.
    pub chunks_offset: u32,
    pub directory: Section,
    pub dictionary: Option<DictionaryLocation>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct DictionaryLocation {
    pub section: Section,
    pub entry_count: u16,
    pub decoded_size: u32,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Footer {
    pub zone_row_counts: Vec<u16>,
    pub decoded_size: u64,
    /// Sorted by id.
    pub columns: Vec<StoredColumn>,
    /// One for each of `columns`.
    pub locations: Vec<ColumnLocation>,
    /// In a data block it is empty, or the one byte of [`Self::get_stripe_shift`].
    pub index_header: Bytes,
}

impl Footer {
    /// A stripe has `1 << shift` zones. Returns `None` for a block without stripes.
    pub fn get_stripe_shift(&self, kind: BlockKind) -> Option<u32> {
        let (BlockKind::Data, &[shift]) = (kind, &self.index_header[..]) else { return None };
        Some(u32::from(shift).min(MAX_BLOCK_ZONES.ilog2()))
    }

    /// Checks every limit that does not need the chunks.
    pub fn check_limits(&self) -> Result<(), String> {
        let row_counts = self.zone_row_counts.iter().map(|row_count| usize::from(*row_count));
        let check_count = |name: &str, count: u64, limit: u64| match count {
            1.. if count <= limit => Ok(()),
            _ => Err(format!("the block has {count} {name}, expected 1 to {limit}")),
        };
        check_count("zones", row_counts.len() as u64, MAX_BLOCK_ZONES as u64)?;
        check_count("columns", self.columns.len() as u64, MAX_STORED_COLUMNS as u64)?;
        check_count("rows", row_counts.clone().sum::<usize>() as u64, MAX_BLOCK_ROWS as u64)?;
        check_count("decoded bytes", self.decoded_size, MAX_BLOCK_DECODED_BYTES)?;
        for row_count in row_counts {
            check_count("rows in a zone", row_count as u64, MAX_ZONE_ROWS as u64)?;
        }
        if !self.columns.is_sorted_by(|left, right| left.id < right.id) {
            return Err("the column ids of the block repeat or are out of order".to_owned());
        }
        if self.locations.len() != self.columns.len() {
            return Err(format!(
                "the block locates {} of {} columns",
                self.locations.len(),
                self.columns.len()
            ));
        }
        let dictionaries = self.locations.iter().filter_map(|location| location.dictionary.as_ref());
        if let Some(size) =
            dictionaries.map(|dictionary| u64::from(dictionary.decoded_size)).reduce(|sum, size| sum + size)
        {
            check_count("bytes of shared dictionaries", size, MAX_DICTIONARY_DECODED_BYTES as u64)?;
        }
        for column in &self.columns {
            column.column_type.validate().map_err(|error| format!("column {}: {error}", column.id))?;
            if column.id == ColumnId::ROW_ID && column.column_type != ColumnType::Int64 {
                return Err(format!("the row offsets have type {}, expected Int64", column.column_type));
            }
        }
        Ok(())
    }
}

#[derive(Clone, Default)]
pub(crate) struct EncodedColumn {
    pub dictionary: Option<EncodedDictionary>,
    /// In zone order.
    pub chunks: Vec<(Vec<u8>, ColumnStatistics)>,
}

/// Lays out a block, with `footer.locations` filled in. Checks nothing but the size of the block.
pub(crate) fn assemble_block(
    kind: BlockKind,
    mut footer: Footer,
    columns: Vec<EncodedColumn>,
) -> restow_types::Result<EncodedBlock> {
    let mut builder = BlockBuilder::new(kind);
    let chunks = columns.iter().flat_map(|column| &column.chunks);
    let dictionaries = columns.iter().filter_map(|column| column.dictionary.as_ref());
    builder.reserve_bytes(
        chunks.map(|(bytes, _)| bytes.len() + MAX_DIRECTORY_ENTRY_BYTES).sum::<usize>()
            + dictionaries.map(|dictionary| dictionary.bytes.len()).sum::<usize>(),
    );
    let add_dictionary = |builder: &mut BlockBuilder, column: &EncodedColumn| {
        let EncodedDictionary { ref bytes, entry_count, decoded_size } = *column.dictionary.as_ref()?;
        Some(DictionaryLocation { section: builder.add_section(bytes), entry_count, decoded_size })
    };
    let stripe_shift = footer.get_stripe_shift(kind);
    let zone_count = columns.iter().map(|column| column.chunks.len()).max().unwrap_or(0).max(1);
    let stripe_length = stripe_shift.map_or(zone_count, |shift| 1 << shift);
    let mut dictionaries = Vec::with_capacity(columns.len());
    // For each column, its entries and the offset of its chunks in each stripe.
    let mut directories = vec![(Vec::new(), Vec::new()); columns.len()];
    for first_zone in (0..zone_count).step_by(stripe_length) {
        for (column, (entries, offsets)) in columns.iter().zip(&mut directories) {
            if stripe_shift.is_none() {
                dictionaries.push(add_dictionary(&mut builder, column));
            }
            for (index, (bytes, statistics)) in
                column.chunks.iter().skip(first_zone).take(stripe_length).enumerate()
            {
                let Section { offset, length, checksum } = builder.add_section(bytes);
                offsets.extend((index == 0).then_some(offset));
                entries.push(DirectoryEntry {
                    length,
                    checksum: checksum.to_le_bytes(),
                    statistics: statistics.clone(),
                });
            }
        }
    }
    if stripe_shift.is_some() {
        dictionaries.extend(columns.iter().map(|column| add_dictionary(&mut builder, column)));
    }
    footer.locations = (directories.iter().zip(dictionaries))
        .map(|(directory @ (entries, offsets), dictionary)| ColumnLocation {
            chunks_offset: offsets.first().copied().unwrap_or(0),
            directory: builder.add_section(&if stripe_shift.is_some() {
                serialize(directory)
            } else {
                serialize(entries)
            }),
            dictionary,
        })
        .collect();
    builder.finish(&serialize(&footer))
}
