//! Checks an uploaded index block against the data blocks that it claims to cover (invariant I5).

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::Int64Type;
use restow_types::{ColumnId, Error, ErrorKind, IndexDefinition, Result, TableSchema};

use super::entries::{DistinctKeys, EntryLayout};
use super::{CoveredBlock, IndexHeader, SOURCE_BLOCK_COLUMN, normalize_index_definition};
use crate::{
    BlockKind, DataBlockMetadata, DecodedZone, EncodedBlock, MAX_BLOCK_ROWS, RowDigest, RowHasher,
    validate_columnar_block,
};

/// Checks that the untrusted `block` has exactly the entries of `covered`, and returns its definition.
///
/// The entries in the block and those derived from `covered` must have equal digests, so a missing, repeated
/// or altered entry is refused. The zone statistics and the key filter must admit every entry.
pub fn validate_index_block(
    block: &EncodedBlock,
    schema: &TableSchema,
    covered: &[CoveredBlock],
    hasher: &RowHasher,
) -> Result<IndexDefinition> {
    let covered_row_count: usize = covered.iter().map(|block| block.reader.get_row_count()).sum();
    if covered_row_count > MAX_BLOCK_ROWS {
        return Err(Error::invalid_input(format!(
            "the index block covers {covered_row_count} rows and the limit is {MAX_BLOCK_ROWS}; build several"
        )));
    }
    let (definition, layout, stored_digest) = digest_stored_entries(block, schema, hasher)
        .map_err(|error| error.with_kind(ErrorKind::InvalidInput))?;
    let mut expected_digest = RowDigest::default();
    for (source_index, block) in covered.iter().enumerate() {
        layout.visit_entries(block, source_index, |arrays| {
            let (row_offsets, columns): (Vec<_>, Vec<_>) = layout
                .columns
                .iter()
                .map(|column| column.id)
                .zip(arrays)
                .partition(|(id, _)| *id == ColumnId::ROW_ID);
            let row_offsets =
                row_offsets.first().map(|(_, array)| &array.as_primitive::<Int64Type>().values()[..]);
            expected_digest += digest_entries(row_offsets, &columns, hasher)?;
            Ok(())
        })?;
    }
    if stored_digest != expected_digest {
        return Err(Error::invalid_input(format!(
            "the {} entries of the index block differ from the {} entries of the {} data blocks that it \
             covers; build the index from exactly those blocks, in that order",
            stored_digest.row_count,
            expected_digest.row_count,
            covered.len()
        )));
    }
    Ok(definition)
}

fn digest_stored_entries(
    block: &EncodedBlock,
    schema: &TableSchema,
    hasher: &RowHasher,
) -> Result<(IndexDefinition, EntryLayout, RowDigest)> {
    let kind = block.get_kind()?;
    let metadata = DataBlockMetadata::read(&block.bytes, &block.fingerprint, kind)?;
    let IndexHeader { key, key_filter } = IndexHeader::parse(&metadata)?;
    let stored_ids = metadata.get_columns().iter().map(|column| column.id);
    let definition = match kind {
        BlockKind::SecondaryIndex => IndexDefinition::Secondary { key },
        BlockKind::CoveringIndex => normalize_index_definition(&IndexDefinition::Covering {
            key,
            included: stored_ids.filter(|id| *id < SOURCE_BLOCK_COLUMN).collect(),
        }),
        _ => return Err(Error::invalid_input(format!("the block has kind {kind:?}, expected an index"))),
    };
    let layout = EntryLayout::new(&definition, schema)?;
    let mut expected_columns = layout.columns.clone();
    expected_columns.sort_by_key(|column| column.id);
    if metadata.get_columns() != expected_columns {
        return Err(Error::invalid_input(format!(
            "the index block has the columns {:?}, expected {expected_columns:?}",
            metadata.get_columns()
        )));
    }
    let mut digest = RowDigest::default();
    let check_zone = |zone: &DecodedZone| {
        let keys = zone.get_column_or_nulls(key, &layout.columns[0].column_type);
        if !DistinctKeys::find(&keys)?.compute_hashes()?.into_iter().all(|hash| key_filter.may_contain(hash))
        {
            return Err(Error::invalid_input("the key filter of the index block omits a key of its entries"));
        }
        let row_offsets = (kind == BlockKind::CoveringIndex).then_some(&zone.row_offsets[..]);
        digest += digest_entries(row_offsets, &zone.columns, hasher)?;
        Ok(())
    };
    validate_columnar_block(block, kind, |_| Ok(()), check_zone)?;
    Ok((definition, layout, digest))
}

/// The entries of a secondary index have no `row_offsets`.
fn digest_entries(
    row_offsets: Option<&[i64]>,
    columns: &[(ColumnId, ArrayRef)],
    hasher: &RowHasher,
) -> Result<RowDigest> {
    hasher.digest_rows(row_offsets.unwrap_or(&vec![0; columns[0].1.len()]), 0, columns)
}
