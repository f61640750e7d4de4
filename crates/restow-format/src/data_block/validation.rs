//! Checks of an uploaded data block (invariant I5).

use restow_types::{
    ColumnId, ColumnStatistics, DataBlockInfo, Error, ErrorKind, MAX_CONTAINER_ROWS, Result, Statistics,
    TableSchema,
};

use super::writer::{check_zone_size, compute_checked_statistics};
use crate::encoding::Bitmask;
use crate::values::{find_key_bounds, get_decoded_size};
use crate::{BlockKind, DataBlockMetadata, DataBlockReader, DecodedZone, EncodedBlock, check_section_layout};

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

/// Decodes an untrusted block under limits and checks it. `row_offset_base` is 0 in the result.
///
/// `visit_zone` sees each zone once, in order, after that zone passed its checks. Repeated row offsets in a
/// rewrite are left to the row digest, which compares them across blocks.
pub fn validate_data_block(
    block: &EncodedBlock,
    schema: &TableSchema,
    origin: BlockOrigin,
    mut visit_zone: impl FnMut(&DecodedZone) -> Result<()>,
) -> Result<DataBlockInfo> {
    let reader = open_upload(block, BlockKind::Data)?;
    check_columns(&reader, schema)?;
    let stores_row_offsets = reader.get_column_type(ColumnId::ROW_ID).is_some();
    if origin == BlockOrigin::Rewrite && !stores_row_offsets {
        return Err(Error::invalid_input("a rewritten block must store its row offsets"));
    }
    let is_append = origin == BlockOrigin::Append;
    let offset_limit = if is_append { reader.get_row_count() as u64 } else { MAX_CONTAINER_ROWS };
    let mut seen_offsets =
        (is_append && stores_row_offsets).then(|| Bitmask::new_unset(reader.get_row_count()));
    let (mut start, mut end) = (u64::MAX, 0);

    let statistics = validate_zones(&reader, |zone| {
        let (min, max) = find_key_bounds(&zone.row_offsets, |offset| offset).unwrap_or_default();
        if min < 0 || max as u64 >= offset_limit {
            return Err(Error::invalid_input(format!(
                "row offsets {min} to {max} are outside 0..{offset_limit}"
            )));
        }
        (start, end) = (start.min(min as u64), end.max(max as u64 + 1));
        if let Some(seen_offsets) = &mut seen_offsets {
            for offset in &zone.row_offsets {
                if seen_offsets.get_bit(*offset as usize) {
                    return Err(Error::invalid_input(format!(
                        "an appended block repeats row offset {offset}"
                    )));
                }
                seen_offsets.set_bit(*offset as usize, true);
            }
        }
        visit_zone(zone)
    })?;
    Ok(DataBlockInfo { statistics, row_offset_base: 0, row_offsets: start..end })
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
    let reader = open_upload(block, kind)?;
    check_metadata(&reader)?;
    validate_zones(&reader, visit_zone)
}

/// Bytes that a reader would call corrupt are the client's fault in an upload.
fn convert_to_invalid_input(error: Error) -> Error {
    error.with_kind(ErrorKind::InvalidInput)
}

/// Opens `block`, and checks its kind and that its sections tile it.
fn open_upload(block: &EncodedBlock, kind: BlockKind) -> Result<DataBlockReader> {
    let metadata =
        DataBlockMetadata::read(&block.bytes, &block.fingerprint, kind).map_err(convert_to_invalid_input)?;
    let mut sections: Vec<_> = metadata.footer.locations.iter().map(|location| location.directory).collect();
    // Directories that share bytes would be parsed many times before the layout is checked.
    if sections.iter().map(|section| u64::from(section.length)).sum::<u64>() > block.fingerprint.length {
        return Err(Error::invalid_input("the column directories are larger than the block"));
    }
    for index in 0..metadata.get_columns().len() {
        sections
            .extend(metadata.footer.locations[index].dictionary.as_ref().map(|location| location.section));
        metadata.get_statistics(&block.bytes, index).map_err(convert_to_invalid_input)?;
        sections
            .extend(&metadata.get_directory(&block.bytes, index).map_err(convert_to_invalid_input)?.chunks);
    }
    check_section_layout(&block.fingerprint, sections)?;
    Ok(DataBlockReader::new(metadata.into(), std::sync::Arc::new(block.bytes.clone())))
}

fn check_columns(metadata: &DataBlockMetadata, schema: &TableSchema) -> Result<()> {
    if !metadata.get_index_header().is_empty() {
        return Err(Error::invalid_input("a data block must not have an index header"));
    }
    for stored in metadata.get_columns().iter().filter(|column| column.id != ColumnId::ROW_ID) {
        let column = schema.get_stored_column(stored.id).ok_or_else(|| {
            Error::invalid_input(format!(
                "the block has column id {}, which the table does not have",
                stored.id
            ))
        })?;
        if column.column_type != stored.column_type {
            return Err(Error::invalid_input(format!(
                "column {:?} has type {} in the block, expected {}",
                column.name, stored.column_type, column.column_type
            )));
        }
    }
    Ok(())
}

fn validate_zones(
    reader: &DataBlockReader,
    mut visit_zone: impl FnMut(&DecodedZone) -> Result<()>,
) -> Result<Statistics> {
    let mut columns: Vec<_> =
        reader.get_columns().iter().map(|column| (column.id, ColumnStatistics::default())).collect();
    let mut decoded_size = 0;
    for zone in 0..reader.get_zone_count() {
        let (decoded, zone_size) = validate_zone(reader, zone, &mut columns)
            .map_err(|error| convert_to_invalid_input(error).with_context(format_args!("zone {zone}")))?;
        decoded_size += zone_size as u64;
        let is_last = zone + 1 == reader.get_zone_count();
        if decoded_size > reader.get_decoded_size() || is_last && decoded_size < reader.get_decoded_size() {
            return Err(Error::invalid_input(format!(
                "the block declares {} decoded bytes, and has {decoded_size} up to zone {zone}",
                reader.get_decoded_size()
            )));
        }
        visit_zone(&decoded)?;
    }
    columns.retain(|(id, _)| *id != ColumnId::ROW_ID);
    Ok(Statistics { row_count: reader.get_row_count() as u64, columns: columns.into() })
}

/// Returns the zone and its decoded size, and merges its statistics into `totals`.
fn validate_zone(
    reader: &DataBlockReader,
    zone: usize,
    totals: &mut [(ColumnId, ColumnStatistics)],
) -> Result<(DecodedZone, usize)> {
    let chunks = reader.read_stored_chunks(&reader.list_chunks(zone..zone + 1))?;
    let mut arrays = Vec::with_capacity(chunks.len());
    let mut zone_size = 0;
    for ((column, chunk), (_, total)) in reader.get_columns().iter().zip(chunks).zip(totals) {
        let array =
            chunk.decode_all().map_err(|error| error.with_context(format_args!("column {}", column.id)))?;
        zone_size += get_decoded_size(&column.column_type, &array);
        check_zone_size(zone_size, array.len(), &reader.get_columns()[..=arrays.len()])?;
        let actual = compute_checked_statistics(column, &array)?;
        let stored = reader.get_zone_statistics(column.id)?.map(|statistics| statistics.get_zone(zone));
        if stored.as_ref() != Some(&actual) {
            return Err(Error::invalid_input(format!(
                "column {} stores wrong statistics; its values have {actual:?}",
                column.id
            )));
        }
        total.merge(&actual);
        arrays.push((column.id, array));
    }
    Ok((DecodedZone::new(reader.get_zone_rows(zone), arrays)?, zone_size))
}
