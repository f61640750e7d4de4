//! Derives the entries of an index from data blocks, for both building and validating.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int64Array, UInt16Array, UInt32Array, new_null_array};
use arrow::compute::take;
use restow_types::{ColumnId, ColumnType, Error, IndexDefinition, Result, TableSchema};

use super::distinct_keys::DistinctKeys;
use super::hashed_keys::{HASH_TYPE, hash_strings};
use super::{CoveredBlock, SOURCE_BLOCK_COLUMN, SOURCE_ROW_COLUMN, SOURCE_ZONE_COLUMN, get_index_key};
use crate::{BlockKind, Chunk, StoredColumn};

/// The number of zones that one call to a block's source reads.
const ZONES_PER_READ: usize = 32;
/// A key with more rows in a zone has one secondary entry there, since testing the zone then costs little per match.
/// This is part of the format.
const MAX_ROW_ENTRIES_PER_KEY: u16 = 8;

/// The columns of the entries of one index.
pub struct EntryLayout {
    pub kind: BlockKind,
    /// The key or its hash; for a covering index, the included columns and the row offset; the source row, block and zone.
    pub columns: Vec<StoredColumn>,
}

impl EntryLayout {
    /// `definition` is normalized.
    pub fn new(definition: &IndexDefinition, schema: &TableSchema) -> Result<Self> {
        let (kind, key) = get_index_key(definition).ok_or_else(|| {
            Error::invalid_input(format!("{definition:?} is not a secondary or covering index"))
        })?;
        let find_column = |id: &ColumnId| {
            schema.get_stored_column(*id).map(StoredColumn::from).ok_or_else(|| {
                Error::invalid_input(format!(
                    "the index has column {id}, which is not a stored column of the table"
                ))
            })
        };
        let mut columns = vec![find_column(&key)?];
        if let IndexDefinition::Hash { .. } = definition {
            if !columns[0].column_type.has_bytes() {
                return Err(Error::invalid_input(format!(
                    "the key of a hash index has the type {}, expected a string or binary column",
                    columns[0].column_type
                )));
            }
            columns[0] = StoredColumn { id: key.to_hash_column(), column_type: HASH_TYPE };
        }
        if let IndexDefinition::Covering { included, .. } = definition {
            columns.extend(included.iter().map(find_column).collect::<Result<Vec<_>>>()?);
            columns.push(StoredColumn::for_row_offsets());
        }
        columns.push(StoredColumn { id: SOURCE_ROW_COLUMN, column_type: ColumnType::UInt16 });
        let source_columns = [SOURCE_BLOCK_COLUMN, SOURCE_ZONE_COLUMN];
        columns.extend(source_columns.map(|id| StoredColumn { id, column_type: ColumnType::UInt32 }));
        Ok(Self { kind, columns })
    }

    /// Leaves out the source row and zone of a covering index. It is then smaller, but serves only the queries
    /// whose columns it has.
    pub fn omit_positions(&mut self) {
        if self.kind == BlockKind::CoveringIndex {
            self.columns.retain(|column| ![SOURCE_ROW_COLUMN, SOURCE_ZONE_COLUMN].contains(&column.id));
        }
    }

    /// Calls `visit` with the entries of each zone of `block`, which is at `source_index` among the covered
    /// blocks. The arrays correspond to `self.columns`.
    pub fn visit_entries(
        &self,
        block: &CoveredBlock,
        source_index: usize,
        visit: impl FnMut(Vec<ArrayRef>) -> Result<()>,
    ) -> Result<()> {
        self.visit_zones(block, source_index, &Vec::from_iter(0..block.reader.get_zone_count()), visit)
    }

    /// Like [`Self::visit_entries`], for only `zones`.
    pub fn visit_zones(
        &self,
        block: &CoveredBlock,
        source_index: usize,
        zones: &[usize],
        mut visit: impl FnMut(Vec<ArrayRef>) -> Result<()>,
    ) -> Result<()> {
        let copied_count = self.columns.iter().take_while(|column| column.id < SOURCE_ROW_COLUMN).count();
        let copied_columns = &self.columns[..copied_count];
        let has_source_rows = self.columns[copied_count].id == SOURCE_ROW_COLUMN;
        let source_ids =
            copied_columns.iter().map(|column| column.id.get_hashed_column().unwrap_or(column.id));
        let source_ids: Vec<_> = source_ids.collect();
        block.reader.load_columns(&source_ids)?;
        for zones in zones.chunks(ZONES_PER_READ) {
            let requests = zones.iter().flat_map(|zone| source_ids.iter().map(|id| (*zone, *id)));
            let chunks = block.reader.read_chunks(&requests.collect::<Vec<_>>())?;
            for (zone, chunks) in zones.iter().zip(chunks.chunks(copied_columns.len())) {
                let decode = |(column, chunk)| decode_column(block, *zone, column, Option::as_ref(chunk));
                let mut arrays: Vec<_> =
                    copied_columns.iter().zip(chunks).map(decode).collect::<Result<_>>()?;
                match (self.kind, has_source_rows) {
                    (BlockKind::SecondaryIndex, true) => arrays = list_secondary_entries(&arrays[0])?,
                    (BlockKind::SecondaryIndex, false) => {
                        arrays[0] = DistinctKeys::find(&arrays[0])?.take_keys()?
                    }
                    (_, true) => {
                        arrays.push(Arc::new(UInt16Array::from_iter_values(0..arrays[0].len() as u16)))
                    }
                    (_, false) => {}
                }
                let entry_count = arrays[0].len();
                for value in [source_index, *zone].into_iter().take(self.columns.len() - arrays.len()) {
                    arrays.push(Arc::new(UInt32Array::from_value(value as u32, entry_count)));
                }
                visit(arrays)?;
            }
        }
        Ok(())
    }
}

/// Returns the keys and the source rows of the entries of a zone with `keys`.
fn list_secondary_entries(keys: &ArrayRef) -> Result<Vec<ArrayRef>> {
    let distinct = DistinctKeys::find(keys)?;
    let mut row_counts = vec![0u16; distinct.get_count()];
    distinct.key_indices.iter().for_each(|key| row_counts[*key as usize] += 1);
    if row_counts.iter().all(|row_count| *row_count <= MAX_ROW_ENTRIES_PER_KEY) {
        return Ok(vec![keys.clone(), Arc::new(UInt16Array::from_iter_values(0..keys.len() as u16))]);
    }
    let mut rows = Vec::with_capacity(keys.len());
    let mut has_own_entry = Vec::with_capacity(keys.len());
    for (key, row) in distinct.key_indices.iter().zip(0..=u16::MAX) {
        let row_count = &mut row_counts[*key as usize];
        if *row_count > 0 {
            rows.push(row);
            has_own_entry.push(*row_count <= MAX_ROW_ENTRIES_PER_KEY);
        }
        if *row_count > MAX_ROW_ENTRIES_PER_KEY {
            *row_count = 0;
        }
    }
    let rows = UInt16Array::from(rows);
    let source_rows = UInt16Array::new(rows.values().clone(), Some(has_own_entry.into()));
    Ok(vec![take(keys, &rows, None)?, Arc::new(source_rows)])
}

fn decode_column(
    block: &CoveredBlock,
    zone: usize,
    column: &StoredColumn,
    chunk: Option<&Chunk>,
) -> Result<ArrayRef> {
    let mut array = chunk.map(Chunk::decode_all).transpose()?;
    if column.id.get_hashed_column().is_some() {
        array = array.map(|strings| hash_strings(&strings));
    }
    let positions = block.reader.get_zone_rows(zone);
    if column.id != ColumnId::ROW_ID {
        return Ok(array.unwrap_or_else(|| new_null_array(&column.column_type.to_arrow(), positions.len())));
    }
    let base = block.row_offset_base as i64;
    let offsets: Int64Array =
        match array.as_ref().and_then(|array| array.as_any().downcast_ref::<Int64Array>()) {
            Some(stored_offsets) => stored_offsets.unary(|offset| offset.wrapping_add(base)),
            None => Int64Array::from_iter_values(positions.map(|position| position as i64 + base)),
        };
    Ok(Arc::new(offsets))
}
