//! Compares the rows that a scan would read in each index with those that it would read in the data blocks.

use restow_format::{Bitmask, DataBlockReader, IndexHeader, SOURCE_ZONE_COLUMN};
use restow_types::{ColumnId, IndexDefinition, Result, Statistics};

use crate::columns::FIRST_STORED_SLOT;
use crate::manifest_summary::{IndexSummary, ManifestSummary, SourceBlock};
use crate::predicate::{ColumnTest, Predicate};
use crate::zone_pruning::ZoneBounds;
use crate::{CompiledScan, ScanCache, ScanTarget};

/// Opening a block and testing the bounds of its zones costs about as much as scanning this many rows.
const OPENED_BLOCK_ROWS: u64 = 1024;
/// An entry that leads to a data zone counts as this many rows of a data block or of a covering index.
const SECONDARY_ENTRY_ROWS: u64 = 4;
/// The entries of one key can straddle two zones, and reading two is always cheap.
const ALWAYS_USED_ZONE_COUNT: usize = 2;
/// An index is not opened if the bounds of its parts leave this many times the rows that those of its data leave.
const MAX_PART_ROW_RATIO: u64 = 2;

/// The zones of one block of an index that may have matching entries. There is at least one.
pub(crate) struct PartRead {
    /// The position in the manifest.
    pub position: usize,
    pub reader: DataBlockReader,
    pub zones: Vec<usize>,
}

pub(crate) struct IndexRead<'a> {
    pub index: &'a IndexSummary,
    /// The test of the key, if the index lacks a column that the scan reads and so only finds data zones.
    pub secondary_test: Option<&'a ColumnTest>,
    pub parts: Vec<PartRead>,
    /// The cost of reading `parts`, in scanned rows.
    cost: u64,
    /// The rows of the pending blocks that the index covers.
    source_row_count: u64,
}

pub(crate) struct IndexChooser<'a> {
    pub scan: &'a CompiledScan,
    pub target: &'a ScanTarget<'a>,
    pub cache: &'a ScanCache,
}

impl<'a> IndexChooser<'a> {
    /// Returns the usable indexes, in order of their cost for each row that they cover.
    pub fn list_index_reads(
        &self,
        summary: &'a ManifestSummary,
        pending: &[bool],
    ) -> Result<Vec<IndexRead<'a>>> {
        let mut reads = Vec::new();
        for index in &summary.indexes {
            reads.extend(self.find_index_read(summary, index, pending)?);
        }
        let scale_cost =
            |read: &IndexRead, other: &IndexRead| u128::from(read.cost) * u128::from(other.source_row_count);
        reads.sort_by(|left, right| scale_cost(left, right).cmp(&scale_cost(right, left)));
        Ok(reads)
    }

    /// Opens `sources` only until their cost exceeds that of the index.
    pub fn is_cheaper_than_scan(&self, read: &IndexRead, sources: &[SourceBlock]) -> Result<bool> {
        if read.parts.iter().map(|part| part.zones.len()).sum::<usize>() <= ALWAYS_USED_ZONE_COUNT {
            return Ok(true);
        }
        let mut scan_cost = 0;
        for source in sources {
            let block = &self.target.manifest.blocks[source.position as usize];
            let reader = self.cache.blocks.open_data_block(self.target.store, block)?;
            scan_cost += count_scanned_rows(&reader, &find_zones(&reader, self.iter_tests())?);
            if scan_cost > read.cost {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn find_index_read(
        &self,
        summary: &ManifestSummary,
        index: &'a IndexSummary,
        pending: &[bool],
    ) -> Result<Option<IndexRead<'a>>> {
        let key_test = self.scan.find_indexable_test(index.key);
        let is_covering = self.is_covering(index);
        // The bounds of parts show cheaply whether a test of another column prunes.
        let has_other_use =
            is_covering && !index.part_positions.is_empty() && self.iter_tests().next().is_some();
        if key_test.is_none() && !has_other_use {
            return Ok(None);
        }
        let blocks = &self.target.manifest.blocks;
        let get_row_count = |position: usize| summary.row_counts[position];
        let source_positions = index.sources.iter().map(|source| source.position as usize);
        let source_row_count: u64 = source_positions.filter(|it| pending[*it]).map(get_row_count).sum();
        if source_row_count == 0 {
            return Ok(None);
        }
        let may_match = |position: &usize| {
            pending[*position]
                && (!summary.needs_exact_test(self.scan, *position)
                    || blocks[*position].get_statistics().is_none_or(|it| self.may_match_part(it)))
        };
        let hash_test = key_test.map(|it| &it.test).filter(|test| test.column.get_hashed_column().is_some());
        let part_positions: Vec<_> = match hash_test {
            Some(test) => (index.part_positions.iter().zip(&index.hash_bounds))
                .filter_map(|(position, bounds)| test.may_match(bounds).then_some(*position))
                .collect(),
            None => index.part_positions.iter().copied().filter(may_match).collect(),
        };
        // A list of keys leaves every part, and only a few zones of each.
        let is_list = key_test.is_some_and(|indexable| indexable.test.set.get_ranges().len() > 1);
        let part_row_count: u64 = part_positions.iter().map(|it| get_row_count(*it)).sum();
        if !is_list && part_row_count > MAX_PART_ROW_RATIO * source_row_count {
            return Ok(None);
        }

        let secondary_test = key_test.filter(|_| !is_covering).map(|indexable| &indexable.test);
        let key_hashes = key_test.and_then(|indexable| indexable.key_hashes.as_ref());
        let mut parts = Vec::new();
        let mut cost = 0;
        for position in std::iter::once(index.position).chain(part_positions) {
            let reader =
                self.cache.blocks.open_columnar_block(self.target.store, &blocks[position], index.kind)?;
            if !is_covering && reader.get_column_type(SOURCE_ZONE_COLUMN).is_none() {
                return Ok(None);
            }
            let key_filter = IndexHeader::parse(&reader)?.key_filter;
            if key_hashes.is_some_and(|hashes| !hashes.iter().any(|hash| key_filter.may_contain(*hash))) {
                continue;
            }
            let tests = self.iter_tests().filter(|test| reader.get_column_type(test.column).is_some());
            let zones = find_zones(&reader, tests.chain(hash_test))?;
            if !zones.is_empty() {
                cost +=
                    count_scanned_rows(&reader, &zones) * if is_covering { 1 } else { SECONDARY_ENTRY_ROWS };
                parts.push(PartRead { position, reader, zones });
            }
        }
        Ok(Some(IndexRead { index, secondary_test, parts, cost, source_row_count }))
    }

    /// Returns true if `index` stores every column that the scan reads.
    fn is_covering(&self, index: &IndexSummary) -> bool {
        let definition =
            self.target.manifest.blocks[index.position].as_index().map(|index| &index.definition);
        let Some(IndexDefinition::Covering { key, included }) = definition else { return false };
        let is_stored = |column: &ColumnId| column == key || included.contains(column);
        self.scan.columns[FIRST_STORED_SLOT..].iter().all(|column| is_stored(&column.id))
    }

    fn may_match_part(&self, statistics: &Statistics) -> bool {
        self.iter_tests().all(|test| statistics.get_column(test.column).is_none_or(|it| test.may_match(&it)))
    }

    /// Returns the tests of stored columns that every matching row passes.
    fn iter_tests(&self) -> impl Iterator<Item = &'a ColumnTest> + use<'a> {
        self.scan
            .predicates
            .iter()
            .filter_map(Predicate::as_test)
            .filter(|test| test.column != ColumnId::ROW_ID)
    }
}

fn find_zones<'a>(
    reader: &DataBlockReader,
    tests: impl Iterator<Item = &'a ColumnTest>,
) -> Result<Vec<usize>> {
    let mut candidates = Bitmask::new_filled(reader.get_zone_count(), true);
    for test in tests {
        ZoneBounds::load(reader, test.column, 0)?.retain_zones(test, &mut candidates);
    }
    Ok(candidates.map_set_bits(|zone| zone))
}

fn count_scanned_rows(reader: &DataBlockReader, zones: &[usize]) -> u64 {
    OPENED_BLOCK_ROWS + zones.iter().map(|zone| reader.get_zone_rows(*zone).len() as u64).sum::<u64>()
}
