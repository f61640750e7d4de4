//! Finds the zones of data blocks that hold a key, through an index block.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use arrow::array::{AsArray, UInt32Array};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::UInt32Type;
use restow_format::{Chunk, DataBlockReader, KeyHash, SOURCE_BLOCK_COLUMN, SOURCE_ZONE_COLUMN};
use restow_types::{Error, Result};

use crate::ScanStatistics;
use crate::predicate::ColumnTest;
use crate::zone::filter_chunk;

/// With more keys than this, a false positive is likely and probing the key filter does not pay.
const MAX_FILTERED_KEY_COUNT: usize = 128;
const ZONES_PER_READ: usize = 64;

/// A test that every matching row passes, so an index on its column can find those rows.
pub(crate) struct IndexableTest {
    pub test: ColumnTest,
    /// Present if only a few distinct keys pass the test.
    pub key_hashes: Option<Vec<KeyHash>>,
}

impl IndexableTest {
    pub fn new(test: ColumnTest) -> Self {
        let ranges = test.set.get_ranges();
        let hashes = ranges.iter().map(|range| match range {
            (Bound::Included(min), Bound::Included(max)) if min == max => Some(KeyHash::compute(Some(min))),
            _ => None,
        });
        let hashes = hashes.chain(test.matches_null.then(|| Some(KeyHash::compute(None))));
        let key_hashes = if ranges.len() <= MAX_FILTERED_KEY_COUNT { hashes.collect() } else { None };
        Self { test, key_hashes }
    }
}

pub(crate) struct IndexLookup<'a> {
    pub reader: DataBlockReader,
    pub test: &'a ColumnTest,
    /// The zones of the index that may have matching entries.
    pub zones: BooleanBuffer,
    /// The matching zones of each source block.
    pub source_zones: OnceCell<BTreeMap<u32, BTreeSet<u32>>>,
}

impl IndexLookup<'_> {
    /// Returns the zones of a source block that have a matching row. The first call reads the entries.
    pub fn find_source_zones(
        &self,
        source_index: u32,
        statistics: &mut ScanStatistics,
    ) -> Result<Option<&BTreeSet<u32>>> {
        let source_zones = match self.source_zones.get() {
            Some(source_zones) => source_zones,
            None => {
                let source_zones = self.read_entries(statistics)?;
                self.source_zones.get_or_init(|| source_zones)
            }
        };
        Ok(source_zones.get(&source_index))
    }

    fn read_entries(&self, statistics: &mut ScanStatistics) -> Result<BTreeMap<u32, BTreeSet<u32>>> {
        let columns = [self.test.column, SOURCE_BLOCK_COLUMN, SOURCE_ZONE_COLUMN];
        self.reader.load_columns(&columns)?;
        let mut source_zones: BTreeMap<u32, BTreeSet<u32>> = BTreeMap::new();
        for zones in self.zones.set_indices().collect::<Vec<_>>().chunks(ZONES_PER_READ) {
            let requests: Vec<_> =
                zones.iter().flat_map(|zone| columns.map(|column| (*zone, column))).collect();
            let chunks = self.reader.read_chunks(&requests)?;
            for (zone, [keys, blocks, zones]) in zones.iter().zip(chunks.as_chunks().0) {
                let entry_count = self.reader.get_zone_rows(*zone).len();
                statistics.zones_read += 1;
                statistics.rows_scanned += entry_count as u64;
                let rows: Vec<u32> =
                    filter_chunk(self.test, keys.as_ref(), entry_count)?.set_indices_u32().collect();
                let (blocks, zones) =
                    (decode_source_column(blocks, &rows)?, decode_source_column(zones, &rows)?);
                for (block, zone) in blocks.values().iter().zip(zones.values()) {
                    source_zones.entry(*block).or_default().insert(*zone);
                }
            }
        }
        Ok(source_zones)
    }
}

fn decode_source_column(chunk: &Option<Chunk>, rows: &[u32]) -> Result<UInt32Array> {
    let array = chunk.as_ref().map(|chunk| chunk.decode_rows(rows)).transpose()?;
    let array = array.and_then(|array| array.as_primitive_opt::<UInt32Type>().cloned());
    array.ok_or_else(|| Error::corruption("an index block lacks the source columns of its entries"))
}
