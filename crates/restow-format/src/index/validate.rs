//! Checks an uploaded index block against the data blocks that it claims to cover (invariant I5).

use arrow::array::{ArrayRef, AsArray};
use arrow::datatypes::Int64Type;
use restow_types::{ColumnId, Error, ErrorKind, IndexDefinition, Result, Statistics, TableSchema};

use super::distinct_keys::DistinctKeys;
use super::entries::EntryLayout;
use super::{
    CoveredBlock, FULL_KEY_FILTER, IndexHeader, SOURCE_ROW_COLUMN, SOURCE_ZONE_COLUMN,
    normalize_index_definition,
};
use crate::{
    BlockKind, DataBlockMetadata, DecodedZone, EncodedBlock, RowDigest, RowHasher, validate_columnar_block,
};

/// One untrusted block of an index, whose zone statistics and key filter admit every entry in it.
pub struct StoredEntries {
    pub definition: IndexDefinition,
    /// The expected entries must be derived with it, since an index of the first release has fewer columns.
    pub layout: EntryLayout,
    pub digest: RowDigest,
    /// Of the key, and of the table's other columns.
    pub statistics: Statistics,
}

/// Checks that the untrusted `block` alone has exactly the entries of `covered`, and returns its definition.
pub fn validate_index_block(
    block: &EncodedBlock,
    schema: &TableSchema,
    covered: &[CoveredBlock],
    hasher: &RowHasher,
) -> Result<IndexDefinition> {
    let stored = digest_stored_entries(block, schema, hasher)?;
    let mut expected_digest = RowDigest::default();
    for (source_index, block) in covered.iter().enumerate() {
        expected_digest += stored.layout.digest_covered_block(block, source_index, hasher)?;
    }
    check_entry_digests(stored.digest, expected_digest, covered.len())?;
    Ok(stored.definition)
}

/// The entries of an index and those derived from its covered blocks must have equal digests, so a missing,
/// repeated or altered entry is rejected.
pub fn check_entry_digests(stored: RowDigest, expected: RowDigest, covered_block_count: usize) -> Result<()> {
    if stored != expected {
        return Err(Error::invalid_input(format!(
            "the {} entries of the index block differ from the {} entries of the {covered_block_count} data blocks \
             that it covers; build the index from exactly those blocks, in that order",
            stored.row_count, expected.row_count
        )));
    }
    Ok(())
}

impl EntryLayout {
    /// Returns the digest of the entries that an index has for `block`, at `source_index` among its covered blocks.
    pub fn digest_covered_block(
        &self,
        block: &CoveredBlock,
        source_index: usize,
        hasher: &RowHasher,
    ) -> Result<RowDigest> {
        let mut digest = RowDigest::default();
        self.visit_entries(block, source_index, |arrays| {
            let columns = self.columns.iter().map(|column| column.id).zip(arrays);
            let (row_offsets, columns): (Vec<_>, Vec<_>) =
                columns.partition(|(id, _)| *id == ColumnId::ROW_ID);
            let row_offsets =
                row_offsets.first().map(|(_, array)| &array.as_primitive::<Int64Type>().values()[..]);
            digest += digest_entries(row_offsets, &columns, hasher)?;
            Ok(())
        })?;
        Ok(digest)
    }
}

/// Decodes and checks the untrusted `block`.
pub fn digest_stored_entries(
    block: &EncodedBlock,
    schema: &TableSchema,
    hasher: &RowHasher,
) -> Result<StoredEntries> {
    read_stored_entries(block, schema, hasher).map_err(|error| error.with_kind(ErrorKind::InvalidInput))
}

fn read_stored_entries(
    block: &EncodedBlock,
    schema: &TableSchema,
    hasher: &RowHasher,
) -> Result<StoredEntries> {
    let kind = block.get_kind()?;
    let metadata = DataBlockMetadata::read(&block.bytes, &block.fingerprint, kind)?;
    let IndexHeader { key, key_filter } = IndexHeader::parse(&metadata)?;
    let stored_ids = metadata.get_columns().iter().map(|column| column.id);
    let definition = match kind {
        BlockKind::SecondaryIndex if let Some(key) = key.get_hashed_column() => IndexDefinition::Hash { key },
        BlockKind::SecondaryIndex => IndexDefinition::Secondary { key },
        BlockKind::CoveringIndex => normalize_index_definition(&IndexDefinition::Covering {
            key,
            included: stored_ids.filter(|id| *id < SOURCE_ROW_COLUMN).collect(),
        }),
        _ => return Err(Error::invalid_input(format!("the block has kind {kind:?}, expected an index"))),
    };
    let mut layout = EntryLayout::new(&definition, schema)?;
    if metadata.get_column_type(SOURCE_ROW_COLUMN).is_none() {
        layout.columns.retain(|column| column.id != SOURCE_ROW_COLUMN);
    }
    if metadata.get_column_type(SOURCE_ZONE_COLUMN).is_none() {
        layout.omit_positions();
    }
    let mut expected_columns = layout.columns.clone();
    expected_columns.sort_by_key(|column| column.id);
    if metadata.get_columns() != expected_columns {
        return Err(Error::invalid_input(format!(
            "the index block has the columns {:?}, expected {expected_columns:?}",
            metadata.get_columns()
        )));
    }
    let admits_every_key = metadata.get_index_header()[size_of::<u32>()..] == FULL_KEY_FILTER;
    let mut digest = RowDigest::default();
    let check_zone = |zone: &DecodedZone| {
        let keys = zone.get_column_or_nulls(key, &layout.columns[0].column_type);
        if !admits_every_key
            && !DistinctKeys::find(&keys)?
                .compute_hashes()?
                .into_iter()
                .all(|hash| key_filter.may_contain(hash))
        {
            return Err(Error::invalid_input("the key filter of the index block omits a key of its entries"));
        }
        let row_offsets = (kind == BlockKind::CoveringIndex).then_some(&zone.row_offsets[..]);
        digest += digest_entries(row_offsets, &zone.columns, hasher)?;
        Ok(())
    };
    let mut statistics = validate_columnar_block(block, kind, |_| Ok(()), check_zone)?;
    let columns = statistics.columns.into_vec().into_iter();
    statistics.columns =
        columns.filter(|(id, _)| *id == key || schema.get_stored_column(*id).is_some()).collect();
    Ok(StoredEntries { definition, layout, digest, statistics })
}

/// The entries of a secondary index have no `row_offsets`.
fn digest_entries(
    row_offsets: Option<&[i64]>,
    columns: &[(ColumnId, ArrayRef)],
    hasher: &RowHasher,
) -> Result<RowDigest> {
    hasher.digest_rows(row_offsets.unwrap_or(&vec![0; columns[0].1.len()]), 0, columns)
}
